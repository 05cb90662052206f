//! `kestrel notary` and `kestrel appoint-notaries`. See `docs/notaries.md`.

use std::io::ErrorKind;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use kestrel_lattice::Network;
use kestrel_ledger::{Member, Notary, Roster, SqliteStore};
use kestrel_node::files;
use kestrel_store::Folder;

use crate::key;

#[derive(clap::Args)]
pub struct Serve {
    /// The network's public keys
    #[arg(long, value_name = "FILE")]
    network: PathBuf,
    #[command(flatten)]
    key: key::Args,
    /// Where it keeps the ledger's entries
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
    /// The UDP address that the ledger dials
    #[arg(long, value_name = "IP:PORT")]
    listen: SocketAddr,
}

#[derive(clap::Args)]
pub struct Appoint {
    /// The file to write the roster to, for `kestrel ledger --notaries`. An earlier roster there is replaced
    roster: PathBuf,
    /// All the notaries from now on: four or more
    #[arg(value_name = "ADDRESS@HOST:PORT", required = true)]
    members: Vec<Member>,
    /// The network's public keys
    #[arg(long, value_name = "FILE")]
    network: PathBuf,
    #[command(flatten)]
    agency: key::Args,
}

pub fn serve(Serve { network, key, data, listen }: &Serve) -> Result<()> {
    let (network, key) = (files::read_network(network)?, key.open()?.key);
    let in_folder = || data.display().to_string();
    let _lock = Folder::create(data).with_context(in_folder)?;
    let notary = Notary::open(&network, SqliteStore::open(data).with_context(in_folder)?).with_context(in_folder)?;
    Ok(kestrel_ledger::serve_notary(notary, key, *listen)?)
}

pub fn appoint(Appoint { roster: file, members, network, agency }: &Appoint) -> Result<()> {
    let (network, agency) = (files::read_network(network)?, agency.open()?.key);
    ensure!(agency.public() == *network.agency(), "that is not the key of this network's agency");
    let in_file = || file.display().to_string();
    let roster = Roster::sign(&network, &agency, next_serial(file, &network).with_context(in_file)?, members)?;
    files::replace(file, 0o644, roster.to_json().as_bytes()).with_context(in_file)?;
    println!(
        "Wrote {}. {} of these {} notaries must store each checkpoint.",
        file.display(),
        roster.quorum(),
        members.len()
    );
    println!("Start the ledger with `--notaries` and that file, or copy it over the file of a running ledger.");
    Ok(())
}

/// The time, so that a later roster wins even if the earlier file is not at hand.
fn next_serial(file: &Path, network: &Network) -> Result<u64> {
    let now = std::time::UNIX_EPOCH.elapsed()?.as_millis() as u64;
    match std::fs::read(file) {
        Ok(json) => Ok(now.max(Roster::from_json(network, &json)?.serial() + 1)),
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(now),
        Err(error) => Err(error.into()),
    }
}
