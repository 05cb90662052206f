//! `kestrel replace-ledger`: the agency names a new ledger key, and makes that key's ledger.

mod quorum;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Write;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use kestrel_lattice::{Address, BlockId, Lattice, Network, Proof, Ref, SecretKey};
use kestrel_ledger::{
    Change, Database, DatabaseError, HandoverPlan, InheritedDecisions, NotaryFolder, NotaryHistory, Note, NoteChanges,
    Postgres, Settings, SqliteStore, Tip,
};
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
    /// The data folder of a stopped gateway, ledger or notary. Give one for each side; where they conflict, the earlier wins
    #[arg(long, value_name = "DIR", required = true)]
    side: Vec<PathBuf>,
    /// The PostgreSQL database of the old ledger. It is read together with each side that is a ledger's folder
    #[arg(long, value_name = "URL")]
    side_database: Option<String>,
    /// The network's public keys
    #[arg(long, value_name = "FILE")]
    network: PathBuf,
    #[command(flatten)]
    agency: key::Args,
    // Gains a key that is useless to whoever copies the file; that was not measured. Off because every start then needs
    // the passphrase, so a node cannot come back by itself after a power cut. Turn it on where the disk may be stolen
    // and somebody is at hand. No journal entry weighs it: see docs/running-a-node.md.
    /// Ask for a passphrase to lock the new key under
    #[arg(long)]
    lock: bool,
    /// Keep the new ledger in this empty PostgreSQL database instead of in the folder
    #[arg(long, value_name = "URL")]
    database: Option<String>,
    // Gains a new ledger when part of the old one's record is gone; there is no gain to measure. Off because it can
    // undo an anchor. Give it only when no disk, mirror, backup or gateway has what is missing. See
    // journal/b06-replace-ledger.md.
    /// Go on even if a checkpoint is known whose blocks no side has, a ledger's database is gone, or its first
    /// notaries have yet to take over. Final payments that no side has may then be lost
    #[arg(long)]
    even_if_incomplete: bool,
    // Gains back the payments of a side that an earlier `replace-ledger` missed; there is no gain to measure. Off because
    // those look just like the forgeries of a thief of the replaced key. Give it only if that key cannot have been
    // stolen. See journal/b01-replaced-ledger-key.md.
    /// Keep the blocks that only an already replaced ledger key has signed for, as on a side that was missed then. If
    /// that key was stolen, this makes the thief's forgeries final
    #[arg(long)]
    trust_replaced_key: bool,
    /// The roster of the old ledger's notaries, of whom a quorum must run or be sides [default: notaries.json beside the
    /// network's file, or the last that the agency's key has signed]
    #[arg(long, value_name = "FILE")]
    notaries: Option<PathBuf>,
    // Gains the checkpoints that no side has; there is no gain to measure. Off because a thief of the old key can write
    // to the notaries too. Give it if that key cannot have been stolen. See journal/replace-ledger-needs-a-quorum.md.
    /// Keep the checkpoints that only the notaries hold. To give a notary's folder as a side says the same
    #[arg(long)]
    trust_notaries: bool,
    // Gains a new ledger when the notaries are lost or hold forgeries; there is no gain to measure. Off because it can
    // undo final payments. Give it only then. See journal/replace-ledger-needs-a-quorum.md.
    /// Go on from the sides alone, because the notaries are gone for good, or a thief of the old key has written to them
    #[arg(long, conflicts_with = "trust_notaries")]
    ignore_notaries: bool,
}

pub fn run(args: &Args) -> Result<()> {
    let Args { dir, network, agency, lock, database, even_if_incomplete, trust_replaced_key, .. } = args;
    let (network, agency) = (files::read_network(network)?, agency.open()?);
    ensure!(agency.key.public() == *network.agency(), "that is not the key of this network's agency");
    folder::require_empty(dir)?;
    let passphrase = key::new_passphrase(None, *lock)?;
    let Sides { lattices: sides, gateways, notes, decisions, signatures, _locks, .. } =
        busy("reading the sides", || Sides::read(args, &network, &agency))?;
    if !trust_replaced_key {
        ensure!(
            !sides.iter().any(|side| rests_on_replaced_key(side, &sides)),
            "one side has yet to change over to the latest ledger key, so a thief of an earlier key may have forged its \
             blocks: leave it out, or if no key can have been stolen, give --trust-replaced-key"
        );
    }

    let data = dir.join("ledger");
    let mut new_folder = Folder::create(&data)?;
    let mut merged = Lattice::new(network.clone(), Log::open(&mut new_folder, &network)?);
    let signed_heads = signed_heads(&sides);
    let copy = |side| copy_blocks(side, &signed_heads, &signatures, &mut merged, *trust_replaced_key);
    busy("merging their blocks", || sides.iter().try_for_each(copy))?;
    let plan = HandoverPlan::new(&sides, &merged, *trust_replaced_key);
    if let Some(number) = plan.incomplete.last().filter(|_| !even_if_incomplete) {
        fs::remove_dir_all(&data)?;
        ensure!(
            *trust_replaced_key || sides.iter().all(|side| side.void_blocks() == 0),
            "no side has all that one checkpoint numbered {number} needs, and one side has dropped blocks that only a \
             replaced key had signed for. If that key cannot have been stolen, --trust-replaced-key keeps them. \
             Otherwise give another --side in its place, or --even-if-incomplete to go on without them"
        );
        bail!("no side has all that one checkpoint numbered {number} needs: add a --side that has counted it");
    }

    // The key is made here, so that it can never have signed anything else.
    let key = SecretKey::from_seed(rand::random());
    plan.sign(&mut merged, &agency.key, &key, kestrel_node::api::since_1970().as_secs());
    merged.store_mut().commit()?;
    merged.store_mut().sync()?;
    match database {
        // The folder must be empty for another try.
        Some(url) => Postgres::create(url, merged.network()).inspect_err(|_| _ = fs::remove_dir_all(&data))?,
        None => kestrel_ledger::create(&data, merged.network())?,
    }
    let mut database = super::read(Some(&data), database.as_deref())?;
    busy("writing the database", || {
        Ok(kestrel_ledger::record_checkpoints_with(&merged, &key, &mut *database, &decisions)?)
    })?;
    database.write_notes(&notes)?;
    let changes = plan.changes(&merged);
    fs::write(dir.join("conflicts.csv"), conflicts_csv(&changes))?;
    // Last, so that an unfinished ledger cannot be started.
    let enrolment = Some(network.enrol(&agency.key, None, key.public()));
    KeyFile::new(&Identity { key, enrolment }, passphrase.as_deref()).create(&dir.join("ledger.key"))?;

    let (common, last) = (plan.common(), merged.last_checkpoint().0);
    println!("Made a new ledger in {}. It goes on from checkpoint {common}, and has {last} so far.", dir.display());
    println!("  ledger.key     signs checkpoints from now on; its node runs in ledger/");
    println!("  conflicts.csv  lists the {} payments that were final on one side and now change", changes.len());
    if !gateways.is_empty() {
        println!(
            "The old ledger knew these gateways. If one has a later checkpoint than the sides, start again with it:"
        );
        gateways.iter().for_each(|gateway| println!("  {gateway}"));
    }
    println!("No node knows of it yet. Stop the old ledger, and start this one where the gateways dial.");
    Ok(())
}

/// What the old key has signed, as far as the operator has collected it. Nothing is written to any side.
#[derive(Default)]
struct Sides {
    lattices: Vec<Stored>,
    /// The gateways that their databases list.
    gateways: BTreeSet<Address>,
    /// The folders of notaries among them.
    notaries: Vec<NotaryFolder>,
    /// The serial number of the latest roster that their databases know to have taken over, or were made for.
    recorded_roster: Option<u64>,
    /// The notes that the new database inherits.
    notes: NoteChanges,
    decisions: InheritedDecisions,
    /// What those databases have of the signatures of last blocks that a side lacks.
    signatures: BTreeMap<BlockId, Arc<Proof>>,
    _locks: Vec<Folder>,
}

impl Sides {
    fn read(args: &Args, network: &Network, agency: &Identity) -> Result<Self> {
        let mut sides = Self::default();
        let mut postgres = args.side_database.as_deref().map(|url| super::read(None, Some(url))).transpose()?;
        for data in &args.side {
            sides.read_folder(args, data, network, &mut postgres).with_context(|| data.display().to_string())?;
        }
        // No side may have been a ledger's folder.
        if let Some(database) = &mut postgres {
            sides.add_database(args, &mut **database, network)?;
        }
        sides.hear_notaries(args, network, agency)?;
        if args.trust_replaced_key {
            sides.add_replaced_keys(args, network)?;
        }
        Ok(sides)
    }

    /// A ledger's log may lag behind its database, or be gone, so the database is read too.
    fn read_folder(
        &mut self,
        args: &Args,
        data: &Path,
        network: &Network,
        postgres: &mut Option<Box<dyn Database>>,
    ) -> Result<()> {
        let mut folder = Folder::lock(data)?;
        if SqliteStore::is_in(data) {
            let mut stopped = NotaryFolder::open(network, data)?;
            self.add_database(args, &mut NotaryHistory(&mut stopped.notary), network)?;
            self.notaries.push(stopped);
            self._locks.push(folder);
            return Ok(());
        }
        let mut own = match super::read(Some(data), None) {
            Ok(database) => Some(database),
            Err(DatabaseError::Missing(_)) => None,
            Err(error) => return Err(error.into()),
        };
        let mut database = own.as_mut();
        if database.is_none() && is_of_a_ledger(&mut folder)? {
            ensure!(
                postgres.is_some() || args.even_if_incomplete,
                "a ledger has run in this folder, and its database, which may have later checkpoints, is not there: \
                 name it with --side-database URL, or if it is lost, give --even-if-incomplete"
            );
            database = postgres.as_mut();
        }
        match Log::inspect(&mut folder) {
            Ok((theirs, log)) => {
                ensure!(theirs == *network, "it belongs to another network");
                let mut lattice = Lattice::new(theirs, log);
                ensure!(
                    !lattice.is_switching(),
                    "it is still changing over to an earlier new key: let it finish, or give another"
                );
                ensure!(
                    lattice.missing_checkpoints() == 0,
                    "it is still fetching some checkpoints that it has counted: let it finish, or give another"
                );
                if let Some(database) = &mut database {
                    catch_up(&mut ***database, &mut lattice, network)?;
                }
                self.lattices.push(lattice);
            }
            Err(kestrel_store::Error::NoLog) if database.is_some() => {}
            Err(error) => return Err(error.into()),
        }
        self._locks.push(folder);
        database.map_or(Ok(()), |database| self.add_database(args, &mut **database, network))
    }

    /// Makes a database a side of its own, unless one has its last checkpoint. The log beside it may contradict it.
    fn add_database(&mut self, args: &Args, database: &mut dyn Database, network: &Network) -> Result<()> {
        self.decisions.inherit(database)?;
        let notes = database.notes()?;
        self.gateways.extend(kestrel_ledger::gateways(&notes));
        let recorded = notes.get(&Note::Notaries).max(notes.get(&Note::EarliestRoster));
        self.recorded_roster = self.recorded_roster.max(recorded.copied());
        let inherited = notes.into_iter().filter(|(note, _)| matches!(note, Note::Forced(_) | Note::Waiting(_)));
        for (note, value) in inherited {
            let known = self.notes.entry(note).or_default();
            *known = Some(value).max(*known);
        }
        let tip = database.tip()?;
        let has_tip = |side: &Stored| has_counted(side, tip);
        if !self.lattices.iter().any(has_tip) {
            // This log is never committed, so its file is not needed once it is open.
            let scratch = args.dir.join("scratch");
            let log = Log::open(&mut Folder::create(&scratch)?, network)?;
            fs::remove_dir_all(scratch)?;
            let mut lattice = Lattice::new(database.network().clone(), log);
            catch_up(database, &mut lattice, network)?;
            self.lattices.push(lattice);
        }
        let side = self.lattices.iter().find(|side| has_tip(side));
        let side = side.with_context(|| format!("the database's checkpoint {} does not count", tip.number))?;
        let is_unsigned = |at: &Ref| side.stored_proof(*at).is_none() && side.fields(*at).seq > 0;
        let unsigned = last_blocks(side).filter(is_unsigned).map(|at| side.id(at)).collect();
        self.signatures.extend(kestrel_ledger::find_signatures(database, unsigned)?);
        Ok(())
    }
}

fn has_counted(side: &Stored, tip: Tip) -> bool {
    side.last_checkpoint().0 >= tip.number && (tip.number == 0 || side.holds_checkpoint(tip.number, &tip.hash))
}

fn has_later_key(sides: &[Stored], than: &Network) -> bool {
    let mut handovers = sides.iter().filter_map(|side| side.network().handover()?.handover.as_ref());
    handovers.any(|handover| handover.replaces(than))
}

fn catch_up(database: &mut dyn Database, lattice: &mut Stored, network: &Network) -> Result<()> {
    ensure!(database.network() == network, "the database belongs to another network");
    while kestrel_ledger::catch_up(database, lattice, Settings::DEFAULT.most)? {}
    Ok(())
}

/// Every node writes a token when it starts, and all but the ledger keep a wallet log.
fn is_of_a_ledger(folder: &mut Folder) -> Result<bool> {
    let names = folder.names()?;
    let is_wallet_log = |name: &String| name.starts_with("wallet-") && name != kestrel_store::UPGRADE_MARKER;
    Ok(names.iter().any(|name| name == "api-token") && !names.iter().any(is_wallet_log))
}

/// Whether a side has missed a handover that another knows, or has yet to drop the blocks that only the old key proves.
fn rests_on_replaced_key(side: &Stored, all: &[Stored]) -> bool {
    has_later_key(all, side.network()) || side.refs(0..side.len()).any(|at| side.may_become_void(at))
}

fn last_blocks(side: &Stored) -> impl Iterator<Item = Ref> {
    side.refs(0..side.len()).filter(|at| side.winners(side.fields(*at).account).last() == Some(*at))
}

/// For each account's last block on any side, a copy that has its proof.
fn signed_heads(sides: &[Stored]) -> BTreeMap<BlockId, (&Stored, Ref)> {
    let mut heads = BTreeMap::new();
    for side in sides {
        for id in last_blocks(side).map(|at| side.id(at)) {
            let mut copies = sides.iter().filter_map(|other| Some((other, other.find(&id)?)));
            heads.extend(copies.find(|(other, at)| other.stored_proof(*at).is_some()).map(|copy| (id, copy)));
        }
    }
    heads
}

/// An anchored block needs no proof, since its checkpoint is kept or repeated. A checkpoint that names a block which is
/// left out cannot be repeated. An account's last block keeps its proof all the same, for an owner who is on an old disk.
fn copy_blocks(
    from: &Stored,
    signed_heads: &BTreeMap<BlockId, (&Stored, Ref)>,
    signatures: &BTreeMap<BlockId, Arc<Proof>>,
    to: &mut Stored,
    with_void: bool,
) -> Result<()> {
    for at in from.refs(0..from.len()).filter(|at| with_void || !from.is_void(*at)) {
        let id = from.id(at);
        let proof = match signed_heads.get(&id) {
            Some((side, head)) => side.proof(*head),
            None if from.is_anchored(at) => None,
            None => from.proof(at),
        };
        to.insert_with_proof(&id, &from.block(at), proof.as_ref().or(signatures.get(&id).map(Arc::as_ref)));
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
