//! A change of role or of store never makes the advice on a payment less wary. The store that the owner leaves may know of
//! conflicts and of failed checks, and the other may be unable to hold the proof of those. So it takes its own device's word.
//!
//! A light wallet's log stays in the folder, and is read at each start. What a store knew that is deleted, or is not read
//! again, is kept in a file of its own.
//!
//! On a full node a failed check stands until the payment is final, and an outdated proof until the lattice has the checkpoint
//! of the light wallet's newest root. A stand-in is given the conflicts and failed checks whenever it starts or resumes.

use std::io;

use kestrel_lattice::{Address, BlockId, Keyring};
use kestrel_light::LightWallet;
use kestrel_proof::Conflict;
use kestrel_store::{Disk, ListFile, Stored, ValueFile, WalletLog, Written};
use kestrel_wallet::advice::{RejectedBy, Warnings};
use kestrel_wallet::provenance::Origin;
use kestrel_wallet::{Check, LogEntry, View};
use serde::{Deserialize, Serialize};

use crate::{Context, Node};

/// Up to this format the file was a list, and one that was cut short could not be told from a whole one.
const LAST_LIST_FORMAT: u32 = 11;

/// See the fields of [`Warnings`].
#[derive(Serialize, Deserialize)]
enum Record {
    /// A conflict as formats up to 8 wrote it, with only its account named.
    Cheat(Address),
    Failed(BlockId),
    Outdated(BlockId, u64),
    Conflict(Conflict),
    Unanswered(BlockId),
    Rejected(BlockId, RejectedBy),
    Disputed(BlockId),
}

fn file_name(owner: &Address) -> String {
    format!("warnings-{owner}.log")
}

/// What a light wallet or a stand-in knows against payments.
pub(crate) fn of_wallet(wallet: &LightWallet) -> Warnings {
    let mut warnings = Warnings { conflicts: wallet.conflicts().collect(), ..Warnings::default() };
    let by = RejectedBy { checkpoint: wallet.held().last_root(), new_keys: wallet.held().network().successors().len() };
    warnings.rejected.extend(wallet.forgotten_rejections().map(|send| (send, by)));
    warnings.disputed.extend(wallet.disputed_blocks());
    for (send, _) in wallet.open_entries() {
        // A view for each, since the traces through one share a budget.
        let trace = wallet.view().trace_as_new(send);
        match trace.check {
            Check::Pending if trace.funds.origin == Origin::Disputed => _ = warnings.unanswered.insert(*send),
            Check::Failed => _ = warnings.failed.insert(*send),
            Check::Delayed | Check::Unanswered => _ = warnings.unanswered.insert(*send),
            Check::Outdated => _ = warnings.outdated.insert(*send, wallet.root().map_or(0, |root| root.number)),
            Check::Passed | Check::Pending | Check::Unchecked | Check::MaybeClaimed => {}
        }
    }
    warnings
}

fn read_records(disk: &mut impl Disk, owner: &Address) -> Stored<Vec<Record>> {
    let file = ValueFile::named(file_name(owner));
    if file.format(disk) > LAST_LIST_FORMAT { file.read(disk) } else { ListFile::read(disk, &file_name(owner)) }
}

/// A lost record may have been about any payment that has arrived so far, so each of those is Risky until it is final. New
/// sales go on.
fn repair(disk: &mut impl Disk, owner: &Address, mut records: Vec<Record>) -> Vec<Record> {
    let entries = WalletLog::open::<LogEntry>(disk, owner).map(|(_, entries)| entries);
    for entry in entries.unwrap_or_default() {
        if let LogEntry::Arrived(send, _) = entry {
            records.push(Record::Unanswered(send));
        }
    }
    // If this fails, the next start finds the damage again.
    _ = ValueFile::named(file_name(owner)).write(disk, &records);
    records
}

/// One that is damaged must not stop the start.
pub(crate) fn read(disk: &mut impl Disk, owner: &Address) -> Warnings {
    let records = match read_records(disk, owner) {
        Stored::Absent => Vec::new(),
        Stored::Value(records) => records,
        Stored::Damaged(salvaged) => repair(disk, owner, salvaged.unwrap_or_default()),
    };
    let mut warnings = Warnings::default();
    for record in records {
        match record {
            Record::Cheat(account) => _ = warnings.conflicts.insert(Conflict::somewhere_in(account)),
            Record::Conflict(conflict) => _ = warnings.conflicts.insert(conflict),
            Record::Failed(send) => _ = warnings.failed.insert(send),
            Record::Unanswered(send) => _ = warnings.unanswered.insert(send),
            Record::Disputed(id) => _ = warnings.disputed.insert(id),
            Record::Rejected(send, by) => _ = warnings.rejected.insert(send, by),
            Record::Outdated(send, number) => _ = warnings.outdated.insert(send, number),
        }
    }
    warnings
}

/// Durably adds these to the file. False if the disk has no room.
pub(crate) fn save(disk: &mut impl Disk, owner: &Address, warnings: &Warnings) -> io::Result<bool> {
    let saved = read(disk, owner);
    let mut all = saved.clone();
    all.extend(warnings.clone());
    if all == saved {
        return Ok(true);
    }
    let mut records = Vec::from_iter(all.conflicts.into_iter().map(Record::Conflict));
    records.extend(all.failed.into_iter().map(Record::Failed));
    records.extend(all.unanswered.into_iter().map(Record::Unanswered));
    records.extend(all.disputed.into_iter().map(Record::Disputed));
    records.extend(all.outdated.into_iter().map(|(send, number)| Record::Outdated(send, number)));
    records.extend(all.rejected.into_iter().map(|(send, by)| Record::Rejected(send, by)));
    Ok(ValueFile::named(file_name(owner)).write(disk, &records)? == Written::Done)
}

impl<D: Disk> Node<D> {
    /// Has each of its stores heed these, now and after a restart. False if the disk has no room, so that they last only for this run.
    pub(crate) fn add_warnings(&mut self, cx: &mut Context<D>, warnings: Warnings) -> bool {
        if warnings == Warnings::default() {
            return true;
        }
        let saved = save(&mut cx.disk, &cx.identity.address(), &warnings);
        if let Some(wallet) = self.role.wallet_mut() {
            wallet.heed(&warnings);
        }
        if let Some(full) = self.role.full_mut() {
            full.heed(warnings);
        }
        cx.note_written(saved.map(|is_saved| if is_saved { Written::Done } else { Written::NoRoom }))
    }
}
