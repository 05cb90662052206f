//! `kestrel replace-ledger`: the agency names a new ledger key, and makes that key's ledger.

use std::fmt::Write;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use kestrel_lattice::{Lattice, Network, SecretKey};
use kestrel_ledger::{Change, DatabaseError, HandoverPlan, Postgres, Settings};
use kestrel_node::files::{self, KeyFile};
use kestrel_store::{Disk, Folder, Log};
use kestrel_wallet::Identity;

use crate::spinner::busy;
use crate::{folder, key};

/// The log is written out after this many blocks, so that it need not fit in memory.
const COMMIT_EVERY: u32 = 100_000;

type Stored = Lattice<Log<<Folder as Disk>::File>>;

#[derive(clap::Args)]
pub struct Args {
    /// An empty or missing folder, for the new key and its ledger
    dir: PathBuf,
    /// The data folder of a stopped gateway or ledger. Give one for each side; where they conflict, the earlier wins
    #[arg(long, value_name = "DIR", required = true)]
    side: Vec<PathBuf>,
    /// The network's public keys
    #[arg(long, value_name = "FILE")]
    network: PathBuf,
    #[command(flatten)]
    agency: key::Args,
    /// Ask for a passphrase to lock the new key under
    #[arg(long)]
    lock: bool,
    /// Keep the new ledger in this empty PostgreSQL database instead of in the folder
    #[arg(long, value_name = "URL")]
    database: Option<String>,
    /// Go on even if a checkpoint is known whose blocks no side has. What only it made final may then be lost
    #[arg(long)]
    even_if_incomplete: bool,
}

pub fn run(Args { dir, side, network, agency, lock, database, even_if_incomplete }: &Args) -> Result<()> {
    let (network, agency) = (files::read_network(network)?, agency.open()?.key);
    ensure!(agency.public() == *network.agency(), "that is not the key of this network's agency");
    folder::require_empty(dir)?;
    let passphrase = key::new_passphrase(None, *lock)?;
    let read = |data: &PathBuf| read_side(data, &network).with_context(|| data.display().to_string());
    let (sides, _locks): (Vec<_>, Vec<_>) = busy("reading the sides", || side.iter().map(read).collect())?;

    let data = dir.join("ledger");
    let mut new_folder = Folder::create(&data)?;
    let mut merged = Lattice::new(network.clone(), Log::open(&mut new_folder, &network)?);
    busy("merging their blocks", || sides.iter().try_for_each(|side| copy_blocks(side, &mut merged)))?;
    let plan = HandoverPlan::new(&sides, &merged);
    if let Some(number) = plan.incomplete.last().filter(|_| !even_if_incomplete) {
        fs::remove_dir_all(&data)?;
        bail!("no side has all that one checkpoint numbered {number} needs: add a --side that has counted it");
    }

    // The key is made here, so that it can never have signed anything else.
    let key = SecretKey::from_seed(rand::random());
    plan.sign(&mut merged, &agency, &key, std::time::UNIX_EPOCH.elapsed()?.as_secs());
    merged.store_mut().commit()?;
    merged.store_mut().sync()?;
    match database {
        Some(url) => Postgres::create(url, merged.network())?,
        None => kestrel_ledger::create(&data, merged.network())?,
    }
    let mut database = super::read(Some(&data), database.as_deref())?;
    busy("writing the database", || Ok(kestrel_ledger::record_checkpoints(&merged, &key, &mut *database)?))?;
    let changes = plan.changes(&merged);
    fs::write(dir.join("conflicts.csv"), conflicts_csv(&changes))?;
    // Last, so that an unfinished ledger cannot be started.
    let enrolment = Some(network.enrol(&agency, None, key.public()));
    KeyFile::new(&Identity { key, enrolment }, passphrase.as_deref()).create(&dir.join("ledger.key"))?;

    let (common, last) = (plan.common(), merged.last_checkpoint().0);
    println!("Made a new ledger in {}. It goes on from checkpoint {common}, and has {last} so far.", dir.display());
    println!("  ledger.key     signs checkpoints from now on; its node runs in ledger/");
    println!("  conflicts.csv  lists the {} payments that were final on one side and now change", changes.len());
    println!("No node knows of it yet. Stop the old ledger, and start this one where the gateways dial.");
    Ok(())
}

/// A ledger's log may lag behind its database, which is then read too. Nothing is written.
fn read_side(data: &Path, network: &Network) -> Result<(Stored, Folder)> {
    let mut folder = Folder::lock(data)?;
    let (theirs, log) = Log::inspect(&mut folder)?;
    ensure!(theirs == *network, "it belongs to another network");
    let mut lattice = Lattice::new(theirs, log);
    ensure!(!lattice.is_switching(), "it is still changing over to an earlier new key: let it finish, or give another");
    match super::read(Some(data), None) {
        Ok(mut database) => while kestrel_ledger::catch_up(&mut *database, &mut lattice, Settings::ALONE.most)? {},
        Err(DatabaseError::Missing(_)) => {}
        Err(error) => return Err(error.into()),
    }
    Ok((lattice, folder))
}

/// An anchored block needs no proof, since its checkpoint is kept or repeated.
fn copy_blocks(from: &Stored, to: &mut Stored) -> Result<()> {
    for at in from.refs(0..from.len()) {
        let proof = (!from.is_anchored(at)).then(|| from.proof(at)).flatten();
        to.insert_with_proof(&from.id(at), &from.block(at), proof.as_ref());
        if at.0 % COMMIT_EVERY == 0 {
            to.store_mut().commit()?;
        }
    }
    to.update();
    Ok(())
}

fn conflicts_csv(changes: &[Change]) -> String {
    let mut file = String::from("id,was,had_moved,verdict,moved\n");
    for Change { id, was, now } in changes {
        _ = writeln!(file, "{id},{},{},{},{}", was.0, was.1, now.0, now.1);
    }
    file
}
