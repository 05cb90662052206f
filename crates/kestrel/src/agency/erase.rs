//! `kestrel erase`.

use std::io::IsTerminal;
use std::time::Duration;

use anyhow::{Result, ensure};
use kestrel_lattice::Address;
use reqwest::Method;
use serde_json::json;

use super::closing::describe;
use super::names::Names;
use crate::client::agrees;
use crate::client::words::{list, text};

/// The node writes its books anew, and each earlier copy of them.
const LONGEST: Duration = Duration::from_secs(3600);

#[derive(clap::Args)]
pub struct Args {
    /// An address of each household, 200 at most. With none, nothing is erased
    accounts: Vec<Address>,
    /// Erase them without asking. This is needed where there is no terminal to ask on
    #[arg(long)]
    yes: bool,
    /// Erase a bank account although its owner still holds money, whose cash-out must then be settled in some other way
    #[arg(long)]
    even_if_money_left: bool,
    #[command(flatten)]
    node: super::Node,
}

pub fn run(Args { accounts, yes, even_if_money_left, node }: &Args) -> Result<()> {
    let api = node.api()?;
    if !accounts.is_empty() && !yes {
        for account in accounts {
            eprintln!("To erase: {}", describe(&api, *account));
        }
        eprintln!("An erasure cannot be undone. The household keeps its money, and gets no more grants.");
        ensure!(std::io::stdin().is_terminal(), "nothing was erased: add --yes");
        ensure!(agrees("Erase for good?")?, "nothing was erased");
    }
    let progress = if accounts.is_empty() {
        api.get("erasures")?
    } else {
        let accounts = Vec::from_iter(accounts.iter().map(Address::to_string));
        let order = json!({ "accounts": accounts, "even_if_money_left": even_if_money_left });
        super::patiently(|| api.send(api.request(Method::POST, "erasures").timeout(LONGEST).json(&order)))?
    };
    println!("{} accounts are erased from the register.", progress["erased"]);
    if progress["wiped"] != true {
        println!(
            "The data folder still has traces of them. The node tries again each minute, and needs room for two copies of the books."
        );
    }
    for copy in list(&progress["damaged_copies"]) {
        println!(
            "{} in the data folder is damaged, and may have their details. Delete it if you no longer need it.",
            text(copy)
        );
    }
    let names = Names::of(&api, list(&progress["kiosks"]).map(|kiosk| &kiosk["address"]));
    for kiosk in list(&progress["kiosks"]) {
        let name = names.get(text(&kiosk["address"]));
        println!(
            "The kiosk {name} has yet to confirm {} of them. It is told by the uplink, or by the next boat file.",
            kiosk["records"]
        );
    }
    if !accounts.is_empty() {
        println!("Earlier backups still have the details. Make a new one, and destroy the others.");
    }
    Ok(())
}
