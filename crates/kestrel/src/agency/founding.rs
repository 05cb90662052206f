//! `kestrel create-network`, `kestrel certify` and `kestrel certify-node`. None needs a running node.

use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use kestrel_lattice::{KioskTerms, Network, NodeCertificate, SecretKey};
use kestrel_ledger::Postgres;
use kestrel_node::files::{self, KeyFile};
use kestrel_node::limit_copy;
use kestrel_phone::enrolment::EnrolmentText;
use kestrel_store::{Folder, Log};
use kestrel_wallet::Identity;

use crate::{folder, key};

const MINUTES_A_DAY: u32 = 24 * 60;

#[derive(clap::Args)]
pub struct Create {
    /// An empty or missing folder
    dir: PathBuf,
    // Gains keys that are useless to whoever copies the file; that was not measured. Off because every start then needs
    // the passphrase, so a node cannot come back by itself after a power cut. Turn it on where the disk may be stolen
    // and somebody is at hand. No journal entry weighs it: see docs/running-a-node.md.
    /// Ask for a passphrase to lock the two keys under. --passphrase-file locks them too
    #[arg(long)]
    lock: bool,
    /// Read that passphrase from this file
    #[arg(long, value_name = "FILE", env = "KESTREL_PASSPHRASE_FILE")]
    passphrase_file: Option<PathBuf>,
    /// Keep the ledger in this PostgreSQL database instead of in the folder
    #[arg(long, value_name = "URL")]
    database: Option<String>,
}

#[derive(clap::Args)]
pub struct Request {
    /// What `kestrel key public` printed for the key to certify, or a file that holds it
    #[arg(value_name = "PUBLIC_KEY", value_parser = key::enrolment_text)]
    applicant: EnrolmentText,
    /// The network's public keys
    #[arg(long, value_name = "FILE")]
    network: PathBuf,
    #[command(flatten)]
    agency: key::Args,
    /// How long the certificate lasts. It should outlast the longest partition
    #[arg(long, value_name = "N", default_value_t = 365, value_parser = clap::value_parser!(u32).range(1..=36_500))]
    days: u32,
}

#[derive(clap::Args)]
pub struct Certify {
    #[command(flatten)]
    request: Request,
    /// How many keys the kiosk may enrol in all, those under its earlier certificates included
    #[arg(long, value_name = "N", default_value_t = 10_000, value_parser = clap::value_parser!(u32).range(1..))]
    quota: u32,
}

#[derive(clap::Args)]
pub struct CertifyNode {
    #[command(flatten)]
    request: Request,
}

pub fn create(Create { dir, lock, passphrase_file, database }: &Create) -> Result<()> {
    let name = dir.display();
    folder::require_empty(dir)?;
    let passphrase = key::new_passphrase(passphrase_file.as_deref(), *lock)?;
    let [agency, ledger] = [(); 2].map(|()| SecretKey::from_seed(rand::random()));
    let network = Network::new(agency.public(), ledger.public());

    fs::create_dir_all(dir).with_context(|| name.to_string())?;
    match database {
        Some(url) => Postgres::create(url, &network)?,
        None => kestrel_ledger::create(&dir.join("ledger"), &network)?,
    }
    let enrolment = Some(network.enrol(&agency, None, agency.public()));
    KeyFile::new(&Identity { key: agency, enrolment }, passphrase.as_deref()).create(&dir.join("agency.key"))?;
    limit_copy::mark_default(&dir.join("agency.key"))?;
    KeyFile::new(&Identity { key: ledger, enrolment: None }, passphrase.as_deref()).create(&dir.join("ledger.key"))?;
    // Nothing has happened yet, so this folder lacks nothing. Every other must catch up from one that has.
    let mut log = Log::open(&mut Folder::create(&dir.join("agency"))?, &network)?;
    log.set_caught_up(true);
    log.commit()?;
    log.sync()?;
    // Last, so that a folder without it is plainly unfinished.
    files::write_network(&dir.join("network.json"), &network, None)?;

    println!("Made a network in {name}.");
    println!("  network.json  public: every device and auditor needs a copy");
    println!("  agency.key    mints, pays grants and certifies kiosks and nodes; its node runs in agency/");
    println!("  ledger.key    signs checkpoints; its node runs in ledger/");
    println!(
        "The agency's key cannot be replaced. Write down each key's words: kestrel key phrase --key {name}/agency.key"
    );
    Ok(())
}

pub fn certify(Certify { request, quota }: &Certify) -> Result<()> {
    let EnrolmentText::Key(kiosk) = request.applicant else {
        bail!("give what `kestrel key public` prints at the kiosk")
    };
    let (network, agency) = request.open_agency()?;
    let (address, days) = (kiosk.address(), request.days);
    let terms = KioskTerms::new(*quota, kestrel_node::api::minute(), days).context("those terms are out of range")?;
    eprintln!(
        "{address} may enrol {quota} phones within {days} days. It takes this certificate with `kestrel key accept`."
    );
    println!("{}", EnrolmentText::Certificate(network.certify_within(&agency, kiosk, terms)));
    Ok(())
}

pub fn certify_node(CertifyNode { request }: &CertifyNode) -> Result<()> {
    let days = request.days;
    let EnrolmentText::Key(key) = request.applicant else { bail!("give what `kestrel key public` prints at the node") };
    let (network, agency) = request.open_agency()?;
    let (node, expires) = (key.address(), kestrel_node::api::minute().saturating_add(days * MINUTES_A_DAY));
    eprintln!("Light wallets may rely on {node} for {days} days. It takes this certificate with `kestrel key accept`.");
    println!("{}", EnrolmentText::NodeCertificate(NodeCertificate::sign(&network, &agency, &node, expires)));
    Ok(())
}

impl Request {
    fn open_agency(&self) -> Result<(Network, SecretKey)> {
        let (network, agency) = (files::read_network(&self.network)?, self.agency.open()?.key);
        ensure!(agency.public() == *network.agency(), "that is not the key of this network's agency");
        Ok((network, agency))
    }
}
