//! `kestrel backup` and `kestrel restore`.

use std::num::NonZeroU64;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use kestrel_lattice::{Address, Lattice, Network};
use kestrel_ledger::{Database, DatabaseError, Sqlite};
use kestrel_store::{Folder, Log};

use super::{Place, read};
use crate::agency::books;
use crate::spinner::measured;

const REPLACED_KEY: &str = "that backup is of a ledger key that the agency has replaced, so the present key cannot run on it. \
    Restore a later backup, or make an empty database with `kestrel create-ledger` for the notaries to fill";

#[derive(clap::Args)]
pub struct Backup {
    /// The backup's folder. If it holds an earlier backup, only what is new is copied
    to: PathBuf,
    // Gains a backup whose time grows only with what is new. Off because rot in the older part then goes unnoticed.
    // Give it for the hourly backups of a large ledger, and leave it out once a day. See journal/ranges.md.
    /// Check and copy only the checkpoints after this one, such as the last that the previous backup printed
    #[arg(long, value_name = "NUMBER")]
    after: Option<u64>,
    /// Copy none after this checkpoint
    #[arg(long, value_name = "NUMBER")]
    through: Option<NonZeroU64>,
    #[command(flatten)]
    place: Place,
}

#[derive(clap::Args)]
pub struct Restore {
    /// The backup's folder. Leave it out if you have put the database back yourself, as from a disk snapshot
    from: Option<PathBuf>,
    #[command(flatten)]
    place: Place,
    /// Wait for this gateway too, since it has linked after the backup was made, which does not list it; may be repeated
    #[arg(long, value_name = "ADDRESS")]
    gateway: Vec<Address>,
    // Gains a restore that waits only for the gateways in the backup; there is no gain to measure. Off because a newer
    // gateway may hold the only copy of a checkpoint, whose number would be signed twice. Give it once you know that
    // none has linked since the backup. See journal/b05-ledger-signs-twice.md.
    /// Confirm that no other gateway has linked since then. A backup from before the notaries needs this or --gateway
    #[arg(long, env = "KESTREL_NO_NEW_GATEWAYS")]
    no_new_gateways: bool,
}

pub fn back_up(Backup { to, after, through, place }: &Backup) -> Result<()> {
    if let Some(data) = place.data.as_deref().filter(|data| is_office(data)) {
        ensure!(after.is_none() && through.is_none(), "the agency's books have no checkpoints, and are copied whole");
        return books::back_up(data, to);
    }
    let mut database = read(place.data.as_deref(), place.database.as_deref())?;
    // A folder that a ledger runs in is locked, and so is never taken for a backup's.
    let _lock = Folder::create(to).with_context(|| to.display().to_string())?;
    let range = after.unwrap_or(0).saturating_add(1)..=through.map_or(u64::MAX, NonZeroU64::get);
    let tip = measured("backing up", |progress| kestrel_ledger::back_up_range(&mut *database, to, range, progress))?;
    println!("The backup in {} has all checkpoints up to number {}.", to.display(), tip.number);
    Ok(())
}

pub fn restore(Restore { from, place, gateway, no_new_gateways }: &Restore) -> Result<()> {
    if let (Some(from), Some(data)) = (from, &place.data) {
        // One folder may have both backups.
        if books::is_backup(from) && (is_office(data) || !has_ledger(from)) {
            return books::restore(from, data);
        }
        ensure!(
            !is_office(data),
            "{} is no ledger's folder, and {} has no backup of the books",
            data.display(),
            from.display()
        );
    }
    let mut backup = from.as_deref().map(Sqlite::in_folder).transpose()?;
    let lock = |dir: &PathBuf| Folder::create(dir).with_context(|| dir.display().to_string());
    let mut folder = place.data.as_ref().map(lock).transpose()?;
    if let (Some(backup), Some(dir), Some(folder)) = (&backup, &place.data, &mut folder) {
        ensure!(!follows_later_key(dir, folder, backup.network()), REPLACED_KEY);
    }
    let newer = if gateway.is_empty() && !no_new_gateways { None } else { Some(&gateway[..]) };
    let gateways = match (&mut backup, &place.data, &place.database) {
        (Some(backup), _, Some(url)) => kestrel_ledger::restore_postgres(url, backup, newer)?,
        (Some(backup), Some(dir), None) => kestrel_ledger::restore_folder(dir, backup, newer)?,
        _ => kestrel_ledger::restore(&mut *read(place.data.as_deref(), place.database.as_deref())?, None, newer)?,
    };
    let mut database = read(place.data.as_deref(), place.database.as_deref())?;
    println!("The database has all checkpoints up to number {}.", database.tip()?.number);
    if kestrel_ledger::has_notaries(&database.notes()?) {
        println!("Once started, the ledger fetches all later ones from its notaries.");
        return Ok(());
    }
    println!("Once started, the ledger signs nothing until it has heard these gateways:");
    gateways.iter().for_each(|gateway| println!("  {gateway}"));
    Ok(())
}

/// Whether a ledger's folder shows that the agency has replaced this network's ledger key. Its database may be gone or damaged.
fn follows_later_key(dir: &Path, folder: &mut Folder, network: &Network) -> bool {
    let is_later = |known: &Network| {
        let handover = known.handover().and_then(|carrier| carrier.handover.as_ref());
        known == network && handover.is_some_and(|handover| handover.replaces(network))
    };
    if Sqlite::in_folder(dir).is_ok_and(|database| is_later(database.network())) {
        return true;
    }
    Log::inspect(folder).is_ok_and(|(first, log)| is_later(Lattice::new(first, log).network()))
}

/// Whether a data folder is the agency's or a kiosk's, even if that node is stopped.
fn is_office(data: &Path) -> bool {
    (data.join(kestrel_agency::books::FILE).exists() && !has_ledger(data)) || books::is_agency(data)
}

fn has_ledger(folder: &Path) -> bool {
    !matches!(Sqlite::in_folder(folder), Err(DatabaseError::Missing(_)))
}
