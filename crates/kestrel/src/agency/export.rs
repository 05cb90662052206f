//! `kestrel export` and `kestrel audit`.

use std::fs::{self, File};
use std::io::{BufReader, BufWriter, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use kestrel_agency::audit::{self, Summary};
use kestrel_agency::{Postings, losses_csv};
use kestrel_lattice::Posting;
use kestrel_node::files;
use reqwest::Method;

use crate::client::words::money;
use crate::folder;
use crate::spinner::busy;

const EVIDENCE: &str = "evidence.bin";
const POSTINGS: &str = "postings.csv";
const LOSSES: &str = "losses.csv";

#[derive(clap::Args)]
pub struct Export {
    /// An empty or missing folder for the three files
    dir: PathBuf,
    /// The network's public keys
    #[arg(long, value_name = "FILE")]
    network: PathBuf,
    #[command(flatten)]
    node: super::Node,
}

#[derive(clap::Args)]
pub struct Audit {
    /// The folder that `kestrel export` wrote
    dir: PathBuf,
    /// The network's public keys. Get them from the agency or any phone, and not with the export
    #[arg(long, value_name = "FILE")]
    network: PathBuf,
}

/// The two tables are worked out from the copy, so that all three files are of one moment while the node goes on.
pub fn export(Export { dir, network, node }: &Export) -> Result<()> {
    folder::require_empty(dir)?;
    let api = node.api()?;
    let mut answer = super::patiently(|| api.open(api.request(Method::GET, "export/evidence.bin")))?;
    fs::create_dir_all(dir).with_context(|| dir.display().to_string())?;
    busy("copying the evidence", || Ok(answer.copy_to(&mut File::create(dir.join(EVIDENCE))?)?))?;

    let audit = examine(dir, network)?;
    fs::write(dir.join(LOSSES), losses_csv(&audit.double_spends))?;
    busy("writing the postings", || {
        let mut file = BufWriter::with_capacity(1 << 16, File::create(dir.join(POSTINGS))?);
        writeln!(file, "{}", Posting::HEADER)?;
        let mut postings = Postings::start(&audit.lattice);
        for posting in std::iter::from_fn(|| postings.step(&audit.lattice)).flatten() {
            writeln!(file, "{posting}")?;
        }
        Ok(file.flush()?)
    })?;
    let through = audit.lattice.last_checkpoint().0;
    println!("Wrote {POSTINGS}, {LOSSES} and {EVIDENCE} in {}, through checkpoint {through}.", dir.display());
    Ok(())
}

pub fn audit(Audit { dir, network }: &Audit) -> Result<()> {
    let audit = examine(dir, network)?;
    let postings = busy("checking the postings", || audit.check_postings(open(dir, POSTINGS)?).context("FAILED"))?;
    audit.check_losses(&std::io::read_to_string(open(dir, LOSSES)?)?).context("FAILED")?;

    let Summary { checkpoint: (number, hash), uncounted, unexplained, money: all } = audit.summary();
    println!("Passed: {number} checkpoints, {postings} postings, {} double spends.", audit.double_spends.len());
    let parts = [all.issued, all.reserve, all.settled, all.provisional, all.unclaimed];
    for (name, cents) in ["issued", "reserve", "settled", "provisional", "unclaimed"].iter().zip(parts) {
        println!("{name:<12}{:>15}", money(cents));
    }
    for spend in &audit.double_spends {
        println!("{} signed block {} twice; others lost {}", spend.account, spend.seq, money(spend.lost()));
    }
    if uncounted > 0 {
        println!("Warning: {uncounted} later checkpoints are signed, but the evidence lacks what they need.");
    }
    if unexplained > 0 {
        println!(
            "Warning: {unexplained} rejected claims name a payment that the evidence lacks. Losses may be missing."
        );
    }
    println!(
        "It ends at checkpoint {number}, {hash}.\nNo key can show that there is no later one: compare it with a console or a phone."
    );
    Ok(())
}

fn examine(dir: &Path, network: &Path) -> Result<audit::Audit> {
    let (network, evidence) = (files::read_network(network)?, open(dir, EVIDENCE)?);
    busy("checking the evidence", || audit::Audit::of(&network, evidence).context("FAILED"))
}

fn open(dir: &Path, name: &str) -> Result<BufReader<File>> {
    File::open(dir.join(name)).map(BufReader::new).with_context(|| dir.join(name).display().to_string())
}
