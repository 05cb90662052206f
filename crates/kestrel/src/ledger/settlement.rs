//! `kestrel settlement`: what a running ledger waits for, and telling it to stop.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, bail};
use indicatif::HumanDuration;
use kestrel_lattice::{Address, BlockId};
use reqwest::Method;
use serde_json::{Value, json};

use crate::client::api::Api;
use crate::client::words::{amount, list, text};

#[derive(clap::Subcommand)]
pub enum Command {
    /// List the ledger's notaries, and the gateways and the sends that it waits for
    Show(Ledger),
    /// Have it sign without hearing the remaining gateways. If one has a later checkpoint, that is an equivocation
    Overrule(Ledger),
    /// Have it anchor a waiting send now. If the payer's settled money does not cover it, it is rejected for good
    Force {
        /// The send's id, or a payer's address for all of that account's sends that wait now
        #[arg(value_name = "ID|ADDRESS", value_parser = Forced::parse)]
        forced: Forced,
        #[command(flatten)]
        ledger: Ledger,
    },
}

#[derive(Clone)]
pub enum Forced {
    Send(BlockId),
    Account(Address),
}

impl Forced {
    fn parse(text: &str) -> Result<Self> {
        match (text.parse(), text.parse()) {
            (Ok(id), _) => Ok(Self::Send(id)),
            (_, Ok(address)) => Ok(Self::Account(address)),
            _ => bail!("it is neither a send's id nor an address; `kestrel settlement show` lists both"),
        }
    }
}

#[derive(clap::Args)]
pub struct Ledger {
    /// The ledger's data folder
    #[arg(long, value_name = "DIR", env = "KESTREL_DATA")]
    data: PathBuf,
}

pub fn run(command: Command) -> Result<()> {
    match command {
        Command::Show(ledger) => show(&Api::of(&ledger.data)?.get("settlement")?),
        Command::Overrule(ledger) => {
            let answer = ledger.post("settlement/overrule", &json!({}))?;
            list(&answer["forgotten_gateways"]).for_each(|gateway| println!("Gave up on {}.", text(gateway)));
            println!("The ledger signs from now on.");
        }
        Command::Force { forced: Forced::Send(id), ledger } => {
            ledger.post("settlement/forced-sends", &json!({ "id": id.to_string() }))?;
            println!("The ledger will anchor that send, and any before it in its account.");
        }
        Command::Force { forced: Forced::Account(payer), ledger } => {
            let answer = ledger.post("settlement/forced-sends", &json!({ "account": payer.to_string() }))?;
            println!("The ledger will anchor that account's waiting sends, up to {}.", text(&answer["id"]));
        }
    }
    Ok(())
}

impl Ledger {
    fn post(&self, path: &str, body: &Value) -> Result<Value> {
        let api = Api::of(&self.data)?;
        api.send(api.request(Method::POST, path).json(body))
    }
}

fn show(overview: &Value) {
    let time = |seconds: &Value| HumanDuration(Duration::from_secs(seconds.as_u64().unwrap_or_default()));
    let restored = if overview["restored"] == true { ", on a database that has gone back in time" } else { "" };
    println!("The ledger is {}{restored}.", text(&overview["state"]));
    for gateway in list(&overview["awaited_gateways"]).map(text) {
        match overview["later_numbers"][gateway].as_u64() {
            Some(number) => {
                println!("It waits for gateway {gateway}, which says that number {number} has been signed.")
            }
            None => println!("It waits for gateway {gateway}."),
        }
    }
    if list(&overview["awaited_gateways"]).next().is_some() {
        println!("If these hold nothing that the ledger lacks, `kestrel settlement overrule` gives them up.");
    }
    if overview["awaits_any_gateway"] == true {
        println!("Its database began empty, so it waits for a certified gateway that holds a checkpoint.");
        println!("If none is left, or the network is new, `kestrel settlement overrule` ends that wait.");
    }
    show_notaries(&overview["notaries"]);
    let deadline = &overview["deadline_seconds"];
    let of_deadline = if deadline.is_null() { String::new() } else { format!(" of {}", time(deadline)) };
    for send in list(&overview["waiting_sends"]) {
        println!("Send {} has waited {}{of_deadline}.", text(&send["id"]), time(&send["waited_seconds"]));
    }
    for payer in list(&overview["waiting_payers"]) {
        let (address, sum) = (text(&payer["address"]), amount(&payer["cents"]));
        let longest = time(&payer["waited_seconds"]);
        println!("Payer {address} has {} waiting sends, of {sum} in all, for up to {longest}.", payer["sends"]);
    }
}

fn show_notaries(notaries: &Value) {
    for notary in list(notaries) {
        let health = match (notary["checkpoint"].as_u64(), notary["missing_entries"].as_u64()) {
            _ if notary["present"] != true => "does not answer".into(),
            (Some(checkpoint), Some(missing @ 1..)) => {
                format!("is at checkpoint {checkpoint}, and is being sent {missing} that it lacks")
            }
            (checkpoint, _) => format!("is at checkpoint {}", checkpoint.unwrap_or(0)),
        };
        let standing = if notary["in_force"] == true { "" } else { ", and its roster has yet to take over" };
        println!("Notary {}@{} {health}{standing}.", text(&notary["address"]), text(&notary["host"]));
    }
    if !list(notaries).any(|notary| notary["awaited"] == true) {
        return;
    }
    let present = Vec::from_iter(list(notaries).filter(|notary| notary["present"] == true));
    if present.len() > 2 && present.iter().all(|notary| notary["checkpoint"] == 0) {
        println!(
            "None that answers knows this ledger, so it waits for the notaries of an earlier roster. See docs/notaries.md."
        );
    } else {
        println!("Nothing becomes final until more notaries have been heard.");
    }
}
