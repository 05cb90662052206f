//! `kestrel close` and `kestrel closings`.

use std::io::IsTerminal;

use anyhow::{Result, anyhow, bail, ensure};
use kestrel_lattice::Address;
use reqwest::Method;
use serde_json::{Value, json};

use super::names::Names;
use crate::client::agrees;
use crate::client::api::{self, Api};
use crate::client::words::{amount, list, money, text};

#[derive(clap::Args)]
pub struct Args {
    /// The account whose phone is lost or stolen, or whose owner has cheated
    account: Address,
    /// Who gets its money: its owner's new address, or the word `agency`. Check that address with her by another channel
    #[arg(long, value_name = "ADDRESS")]
    heir: String,
    /// The heir is the same household, so the register merges the two records
    #[arg(long, conflicts_with = "other_household")]
    same_household: bool,
    /// The heir is another household, such as a neighbour who lends a phone, so both records stay
    #[arg(long)]
    other_household: bool,
    /// Its owner has reported the phone lost, so an unused account may be closed to the agency before cashing out has ended
    #[arg(long)]
    reported_lost: bool,
    /// Show both accounts, and close nothing
    #[arg(long)]
    dry_run: bool,
    /// Do not ask first, even on a terminal
    #[arg(long)]
    yes: bool,
    #[command(flatten)]
    node: super::Node,
}

pub fn close(args: &Args) -> Result<()> {
    let (api, account) = (args.node.api()?, args.account);
    let agency: Address = text(&api.get("console")?["agency"]).parse()?;
    let heir: Address = if args.heir == "agency" { agency } else { args.heir.parse()? };
    let mut same_household = if args.same_household || args.other_household { Some(args.same_household) } else { None };
    if args.dry_run {
        print!("{}", summary(&api, account, heir, agency));
        println!("Nothing was closed.");
        return Ok(());
    }
    if !args.yes && std::io::stdin().is_terminal() && std::io::stderr().is_terminal() {
        eprint!("{}", summary(&api, account, heir, agency));
        if same_household.is_none() && heir != agency {
            same_household = Some(agrees("Is the heir the same household?")?);
        }
        ensure!(agrees("Close it for good?")?, "nothing was closed");
    }
    let order = json!({
        "account": account.to_string(),
        "heir": heir.to_string(),
        "same_household": same_household,
        "reported_lost": args.reported_lost,
    });
    let closing = super::patiently(|| api.send(api.request(Method::POST, "closings").json(&order)));
    let closing = closing.map_err(|error| match api::code(&error) {
        Some("too-early") => anyhow!("{error}. If it is, add --reported-lost"),
        _ => error,
    })?;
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
        "withheld" => bail!("the heir's phone has just been reported lost, so the order waits: name another heir"),
        _ => bail!("the heir has just been closed itself, so name another"),
    }
    Ok(())
}

/// What a person should see before a closing.
fn summary(api: &Api, account: Address, heir: Address, agency: Address) -> String {
    let heir = if heir == agency { "the agency".to_owned() } else { describe(api, heir) };
    let warning = "A closing cannot be undone. The heir gets that money, and all that the account is paid later.";
    let mut closed = describe(api, account);
    for grant in list(&api.get(&format!("paid-ahead/{account}")).unwrap_or_default()["grants"]) {
        let (cents, day) = (amount(&grant["cents"]), text(&grant["due_on"]));
        closed += &format!("\n          It also has a grant of {cents} that is not due until {day}.");
    }
    format!("To close: {closed}\nHeir:     {heir}\n{warning}\n")
}

/// A closing must not wait for the books or for a peer, so this says what it can.
pub(super) fn describe(api: &Api, address: Address) -> String {
    let report = match api.get(&format!("households/{address}")) {
        Ok(report) => report,
        Err(error) => return format!("{address}, which cannot be looked up: {error}"),
    };
    let whose = match &report["household"]["details"] {
        Value::Null => "Not in the register".to_owned(),
        _ if report["household"]["erased"] == true => "Its details have been erased".to_owned(),
        details => {
            let [name, id_number, place] = ["name", "id_number", "place"].map(|name| text(&details[name]));
            format!("{name:?}, ID number {id_number:?}, place {place:?}, members {}", details["members"])
        }
    };
    let uncollected = list(&report["grants"]).filter(|it| matches!(text(&it["state"]), "sent" | "uncollected"));
    let uncollected: u64 = uncollected.filter_map(|grant| grant["cents"].as_u64()).sum();
    let state = match text(&report["account"]) {
        "unknown" => "This node does not know the account.".to_owned(),
        "closed" => format!("It is closed already, to {}.", text(&report["heir"])),
        "void-voucher" => format!("Its voucher is void. It holds {}.", amount(&report["balance"])),
        _ => format!("It holds {}, and has {} in grants to collect.", amount(&report["balance"]), money(uncollected)),
    };
    format!("{address}\n          {whose}. {state}")
}

pub fn list_closings(api: &Api) -> Result<()> {
    let answer = super::patiently(|| api.get("closings"))?;
    let names = Names::of(api, list(&answer["closings"]).flat_map(|it| [&it["account"], &it["heir"]]));
    for closing in list(&answer["closings"]) {
        let [state, account, heir] = ["state", "account", "heir"].map(|name| text(&closing[name]));
        println!("{state:<10} {account} to {heir} {:>12}", amount(&closing["forwarded"]));
        if names.has(account) || names.has(heir) {
            println!("{:<10} {} to {}", "", names.get(account), names.get(heir));
        }
    }
    println!("{} accounts are closed.", answer["closed"]);
    for account in list(&answer["void_vouchers"]) {
        println!("{} is open, and became known only after its kiosk was closed.", text(account));
    }
    Ok(())
}
