//! The commands of the agency and its kiosks. See `docs/operators-guide.md`.

pub mod books;
mod closing;
mod compensate;
mod erase;
mod export;
mod founding;
mod grants;
mod kiosks;
mod names;
mod notice;
mod overpayments;
mod programmes;
mod ranges;
mod write_off;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, anyhow, bail};
use kestrel_lattice::Amount;
use kestrel_phone::enrolment::EnrolmentText;
use reqwest::Method;
use serde_json::json;

use crate::client::api::{self, Api, Problem};
use crate::client::{self, words};
use crate::key;

/// A node that has just started reads its log, and then listens to its neighbours before it may sign.
const WAIT_UNTIL_READY: Duration = Duration::from_secs(60);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Start a network from nothing: its two keys, its ledger, and the agency's data folder
    CreateNetwork(founding::Create),
    /// As the agency, let a kiosk's key enrol phones. Prints its certificate
    Certify(founding::Certify),
    /// As the agency, let light wallets rely on a gateway or another full node. Prints its certificate
    CertifyNode(founding::CertifyNode),
    /// At a running kiosk, enrol a phone's key. Prints its voucher
    Enrol {
        /// What `kestrel key public` printed on the phone, or a file that holds it
        #[arg(value_name = "PUBLIC_KEY", value_parser = key::enrolment_text)]
        applicant: EnrolmentText,
        #[command(flatten)]
        node: Node,
    },
    /// At the agency's running node, make new money
    Mint {
        /// How much, in whole cents
        #[arg(value_parser = client::cents)]
        cents: Amount,
        /// Any text, such as a donor's reference. One name never mints twice
        #[arg(long, value_name = "TEXT")]
        name: String,
        // Gains a mint that only resembles an earlier one; there is no gain to measure. Off because a name that is typed
        // again a little differently would mint twice. Give it once `kestrel mints` has shown that this one is new.
        // See journal/named-grants.md.
        /// Mint even if the name looks like an earlier one, or an earlier version may have made this mint
        #[arg(long)]
        even_if_doubtful: bool,
        #[command(flatten)]
        node: Node,
    },
    /// At the agency's running node, list the mints
    Mints(Node),
    /// At the agency's running node, list the programmes of grants, or create one
    Programmes(programmes::Args),
    /// At the agency's running node, check a CSV file of grants, and with --pay pay it
    Grants(grants::Args),
    /// Show the agency's notice on a running node, or at the agency's, change it
    Notice(notice::Args),
    /// At the agency's running node, close an account for good, and forward its money to an heir
    Close(closing::Args),
    /// At the agency's running node, list the closed accounts and the orders that wait
    Closings(Node),
    /// At the agency's running node, show how each kiosk is, or fetch their lists of households
    Kiosks(kiosks::Args),
    /// At the agency's running node, erase households' details for good, or show how far that has got
    Erase(erase::Args),
    /// Review the losses from before an upgrade, which nobody repays unless you say so
    WriteOff(write_off::Args),
    /// Decide about the grants that an earlier version made for missing sends
    Overpayments(overpayments::Args),
    /// Copy the postings, the losses and their evidence out of a running ledger or gateway
    Export(export::Export),
    /// Check an export against the network's public keys alone
    Audit(export::Audit),
    /// At the agency's running node, repay the debts of accounts that are closed to the agency, and pay out forfeits
    Compensate(compensate::Args),
}

#[derive(clap::Args)]
pub struct Node {
    /// The node's data folder
    #[arg(long, value_name = "DIR", env = "KESTREL_DATA")]
    data: PathBuf,
}

pub fn run(command: Command) -> Result<()> {
    match command {
        Command::CreateNetwork(args) => founding::create(&args),
        Command::Certify(args) => founding::certify(&args),
        Command::CertifyNode(args) => founding::certify_node(&args),
        Command::Enrol { applicant, node } => enrol(&node.api()?, &applicant),
        Command::Mint { cents, name, even_if_doubtful, node } => mint(&node.api()?, cents, &name, even_if_doubtful),
        Command::Mints(node) => programmes::list_mints(&node.api()?),
        Command::Programmes(args) => programmes::run(&args),
        Command::Grants(args) => grants::run(&args),
        Command::Notice(args) => notice::run(args),
        Command::Close(args) => closing::close(&args),
        Command::Kiosks(args) => kiosks::run(&args),
        Command::Erase(args) => erase::run(&args),
        Command::WriteOff(args) => write_off::run(&args),
        Command::Overpayments(args) => overpayments::run(&args),
        Command::Closings(node) => closing::list_closings(&node.api()?),
        Command::Export(args) => export::export(&args),
        Command::Audit(args) => export::audit(&args),
        Command::Compensate(args) => compensate::run(&args),
    }
}

impl Node {
    fn api(&self) -> Result<Api> {
        let api = Api::of(&self.data)?;
        match api.get("console") {
            Err(error) if error.downcast_ref().is_some_and(|Problem(problem)| problem["status"] == 404) => {
                bail!("{} is a phone's: give the --data of the agency, a kiosk or the ledger", self.data.display())
            }
            answer => answer.map(|_| api),
        }
    }
}

fn enrol(api: &Api, applicant: &EnrolmentText) -> Result<()> {
    let enrolled = api.send(api.request(Method::POST, "enrolments").json(&json!({ "key": applicant.to_string() })))?;
    let how = if enrolled["new"] == true { "Enrolled" } else { "Already enrolled:" };
    eprintln!("{how} {}. Its phone takes this voucher with `kestrel key accept`.", words::text(&enrolled["address"]));
    println!("{}", words::text(&enrolled["voucher"]));
    Ok(())
}

fn mint(api: &Api, amount: Amount, name: &str, even_if_doubtful: bool) -> Result<()> {
    let order = json!({ "name": name, "amount": amount.cents(), "even_if_doubtful": even_if_doubtful });
    let minted = patiently(|| api.send(api.request(Method::POST, "mints").json(&order)));
    let minted = minted.map_err(|error| match api::code(&error) {
        Some("doubtful" | "similar-name") => anyhow!("{error}. If this is new money, add --even-if-doubtful"),
        _ => error,
    })?;
    let how = if minted["new"] == true { "Minted" } else { "Nothing new: that name has already minted" };
    println!("{how} {}. The agency holds {}.", words::money(amount.cents()), words::amount(&minted["reserve"]));
    if minted["saved"] != true {
        println!("No other device has it yet. It goes by itself.");
    }
    Ok(())
}

fn patiently<T>(call: impl FnMut() -> Result<T>) -> Result<T> {
    api::when_ready(WAIT_UNTIL_READY, "waiting for the node to catch up with the ledger or a peer", call)
}
