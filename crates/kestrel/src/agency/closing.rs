//! `kestrel close` and `kestrel closings`.

use anyhow::{Result, bail, ensure};
use kestrel_lattice::Address;
use reqwest::Method;
use serde_json::json;

use crate::client::api::Api;
use crate::client::words::{amount, list, text};

#[derive(clap::Args)]
pub struct Args {
    /// The account whose phone is lost or stolen, or whose owner has cheated
    account: Address,
    /// Who gets its money: its owner's new address, or the word `agency`. Check that address with her by another channel
    #[arg(long, value_name = "ADDRESS")]
    heir: String,
    #[command(flatten)]
    node: super::Node,
}

pub fn close(Args { account, heir, node }: &Args) -> Result<()> {
    let api = node.api()?;
    let heir: Address = if heir == "agency" { text(&api.get("console")?["agency"]).parse()? } else { heir.parse()? };
    let order = json!({ "account": account.to_string(), "heir": heir.to_string() });
    let closing = super::patiently(|| api.send(api.request(Method::POST, "closings").json(&order)))?;
    ensure!(closing["heir"] == order["heir"], "an earlier order has closed that account to {}", text(&closing["heir"]));
    match text(&closing["state"]) {
        "closed" => {
            println!("Closed. {} has gone to {heir}, and so will all later payments.", amount(&closing["forwarded"]))
        }
        "no-uplink" => println!(
            "Ordered, and not closed yet. The order goes when this node has a link to the ledger. Until then the \
             ledger may carry out an earlier order for that account."
        ),
        "over-quota" => println!(
            "Ordered, and not closed yet. The ledger has closed as many accounts as it may in a day. It goes on when that \
             day has passed, or when its operator raises --daily-closings."
        ),
        "sent" => println!("Ordered, and not closed yet. The ledger has the order: see `kestrel closings`."),
        "correcting" => bail!(
            "the ledger has yet to record this correction, so it may still close the account to the earlier heir. The order \
             stays on this node: see `kestrel closings`"
        ),
        _ => bail!("the heir has just been closed itself, so name another"),
    }
    Ok(())
}

pub fn list_closings(api: &Api) -> Result<()> {
    let answer = super::patiently(|| api.get("closings"))?;
    for closing in list(&answer["closings"]) {
        let [state, account, heir] = ["state", "account", "heir"].map(|name| text(&closing[name]));
        println!("{state:<10} {account} to {heir} {:>12}", amount(&closing["forwarded"]));
    }
    println!("{} accounts are closed.", answer["closed"]);
    for account in list(&answer["void_vouchers"]) {
        println!("{} is open, and became known only after its kiosk was closed.", text(account));
    }
    Ok(())
}
