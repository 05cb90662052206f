//! `kestrel notary` and `kestrel appoint-notaries`. See `docs/notaries.md`.

use std::io::ErrorKind;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use kestrel_lattice::Network;
use kestrel_ledger::{Member, Notary, Roster, RosterFile, Rosters, SqliteStore};
use kestrel_node::files;
use kestrel_store::Folder;

use crate::key;

pub const NONE_APPOINTED: &str = "the ledger must not sign without notaries. Start four with `kestrel notary`, each on a \
    machine of its own, have the agency run `kestrel appoint-notaries`, and name that roster with --notaries FILE. See \
    docs/notaries.md";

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
    // Gains a start when the earlier notaries are gone; there is no gain to measure. Off because a ledger that has lost
    // its database would then sign numbers again. Give it only if they never served the present ledger key, or
    // are gone for good. See journal/fresh-roster.md.
    /// Let the ledger begin with these notaries without asking the earlier ones, who never served its key or are gone for good
    #[arg(long)]
    forget_earlier: bool,
}

pub fn serve(Serve { network, key, data, listen }: &Serve) -> Result<()> {
    let (network, key) = (files::read_network(network)?, key.open()?.key);
    let in_folder = || data.display().to_string();
    let _lock = Folder::create(data).with_context(in_folder)?;
    let notary = Notary::open(&network, SqliteStore::open(data).with_context(in_folder)?).with_context(in_folder)?;
    Ok(kestrel_ledger::serve_notary(notary, key, *listen)?)
}

pub fn appoint(Appoint { roster: file, members, network, agency, forget_earlier }: &Appoint) -> Result<()> {
    let copy = agencys_copy(agency);
    let (network, agency) = (files::read_network(network)?, agency.open()?.key);
    ensure!(agency.public() == *network.agency(), "that is not the key of this network's agency");
    let in_file = || file.display().to_string();
    let mut files = Vec::from_iter(read_if_any(file, &network).with_context(in_file)?);
    files.extend(read_if_any(&copy, &network).with_context(|| copy.display().to_string())?);
    let mut forgotten_before = files.iter().filter_map(|rosters| rosters.forgotten_before).max();
    let mut earlier = Vec::from_iter(files.iter().flat_map(Rosters::all).cloned());
    earlier.sort_by_key(Roster::serial);
    earlier.dedup();
    // The time, so that a later roster wins even if no earlier one is at hand.
    let now = kestrel_node::api::since_1970().as_millis() as u64;
    let serial = earlier.last().map_or(now, |last| now.max(last.serial() + 1));
    if *forget_earlier {
        earlier.clear();
        forgotten_before = Some(serial);
    }
    let rosters = Rosters { latest: Roster::sign(&network, &agency, serial, members)?, earlier, forgotten_before };
    files::replace(file, 0o644, rosters.to_json().as_bytes()).with_context(in_file)?;
    if let Err(error) = files::replace(&copy, 0o644, rosters.to_json().as_bytes()) {
        eprintln!("{}: {error}. So write the next roster over {}.", copy.display(), file.display());
    }
    println!(
        "Wrote {}. {} of these {} notaries must store each checkpoint.",
        file.display(),
        rosters.latest.quorum(),
        members.len()
    );
    println!("Start the ledger with `--notaries` and that file, or copy it over the file of a running ledger.");
    Ok(())
}

/// The file that the operator has named, or else the one beside the network's file, if that exists.
pub fn roster_file(named: Option<PathBuf>, network_file: &Path) -> Option<PathBuf> {
    named.or(Some(network_file.with_file_name("notaries.json")).filter(|file| file.exists()))
}

/// Where the agency keeps its last roster, so that the next names it even if it is written to another file.
pub fn agencys_copy(agency: &key::Args) -> PathBuf {
    agency.path().with_added_extension("notaries")
}

pub fn read(file: &Path, network: &Network) -> Result<RosterFile> {
    RosterFile::read(file, network).map_err(anyhow::Error::msg)
}

fn read_if_any(file: &Path, network: &Network) -> Result<Option<Rosters>> {
    match std::fs::read(file) {
        Ok(json) => Ok(Some(Rosters::from_json(network, &json)?)),
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        Err(error) => Err(error.into()),
    }
}
