//! The commands of the agency and its kiosks. See `docs/operators-guide.md`.

mod export;
mod founding;
mod grants;

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use indicatif::{ProgressBar, ProgressFinish};
use kestrel_agency::paper::Paper;
use kestrel_lattice::Amount;
use reqwest::Method;
use serde_json::json;

use crate::client::api::{Api, Problem};
use crate::client::{self, words};

/// A node that has just started reads its log, and then listens to its neighbours before it may sign.
const WAIT_UNTIL_READY: Duration = Duration::from_secs(60);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Start a network from nothing: its two keys, its ledger, and the agency's data folder
    CreateNetwork(founding::Create),
    /// As the agency, let a kiosk's key enrol phones. Prints its certificate
    Certify(founding::Certify),
    /// At a running kiosk, enrol a phone's key. Prints its voucher
    Enrol {
        /// What `kestrel key public` printed on the phone, or a file that holds it
        #[arg(value_name = "PUBLIC_KEY", value_parser = paper)]
        applicant: Paper,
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
        /// Mint even if that amount was minted under a name that this data folder does not know
        #[arg(long)]
        even_if_doubtful: bool,
        #[command(flatten)]
        node: Node,
    },
    /// At the agency's running node, check a CSV file of grants, and with --pay pay it
    Grants(grants::Args),
    /// Copy the postings, the losses and their evidence out of a running ledger or gateway
    Export(export::Export),
    /// Check an export against the network's public keys alone
    Audit(export::Audit),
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
        Command::Enrol { applicant, node } => enrol(&node.api()?, &applicant),
        Command::Mint { cents, name, even_if_doubtful, node } => mint(&node.api()?, cents, &name, even_if_doubtful),
        Command::Grants(args) => grants::run(&args),
        Command::Export(args) => export::export(&args),
        Command::Audit(args) => export::audit(&args),
    }
}

/// A paper on the command line, or in the file that is named there.
pub fn paper(text: &str) -> Result<Paper> {
    let is_inline = text.trim_start().starts_with("kestrel-") && !Path::new(text).is_file();
    Ok(if is_inline { text.parse()? } else { std::fs::read_to_string(text).context("no such file")?.parse()? })
}

impl Node {
    fn api(&self) -> Result<Api> {
        let api = Api::of(&self.data)?;
        match api.get("console") {
            Err(error) if error.downcast_ref().is_some_and(|Problem(problem)| problem["status"] == 404) => {
                anyhow::bail!(
                    "{} is a phone's: give the --data of the agency, a kiosk or the ledger",
                    self.data.display()
                )
            }
            answer => answer.map(|_| api),
        }
    }
}

fn enrol(api: &Api, applicant: &Paper) -> Result<()> {
    let enrolled = api.send(api.request(Method::POST, "enrolments").json(&json!({ "key": applicant.to_string() })))?;
    let how = if enrolled["new"] == true { "Enrolled" } else { "Already enrolled:" };
    eprintln!("{how} {}. Its phone takes this voucher with `kestrel key accept`.", words::text(&enrolled["address"]));
    println!("{}", words::text(&enrolled["voucher"]));
    Ok(())
}

fn mint(api: &Api, amount: Amount, name: &str, even_if_doubtful: bool) -> Result<()> {
    let order = json!({ "name": name, "amount": amount.cents(), "even_if_doubtful": even_if_doubtful });
    let minted = patiently(|| api.send(api.request(Method::POST, "mints").json(&order)));
    let minted = minted.map_err(|error| match code(&error) {
        Some("doubtful") => anyhow::anyhow!("{error}. If this is new money, add --even-if-doubtful"),
        _ => error,
    })?;
    let how = if minted["new"] == true { "Minted" } else { "Nothing new: that name has already minted" };
    println!("{how} {}. The agency holds {}.", words::money(amount.cents()), words::amount(&minted["reserve"]));
    if minted["saved"] != true {
        println!("No other device has it yet. It goes by itself.");
    }
    Ok(())
}

/// Calls again while the node says that it is not ready.
fn patiently<T>(mut call: impl FnMut() -> Result<T>) -> Result<T> {
    let deadline = Instant::now() + WAIT_UNTIL_READY;
    let spinner = ProgressBar::new_spinner().with_finish(ProgressFinish::AndClear);
    let spinner = spinner.with_message("waiting for the node to catch up with the ledger or a peer");
    loop {
        match call() {
            Err(error) if code(&error) == Some("not-ready") && Instant::now() < deadline => spinner.tick(),
            outcome => return outcome,
        }
        std::thread::sleep(Duration::from_millis(500));
    }
}

fn code(error: &anyhow::Error) -> Option<&str> {
    error.downcast_ref().and_then(|Problem(problem)| problem["code"].as_str())
}
