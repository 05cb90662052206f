//! The guard: the owner's last signed block and the finality that she has been shown, kept outside the data folder.
//!
//! A restored data folder looks like any other. If the guard names a block that the folder lacks, the owner waits for that
//! block and does not fork. If it names a later checkpoint, or winners that the folder lacks, no earlier payment is shown as
//! provisional until the device has those back. A guard that is missing, torn or old itself shows nothing, so it never shortens a wait.
//!
//! Unless the device is waiting for it, the guard follows the data folder, also downwards. So a plain restart adds no wait.
//! Only the finality serial never falls. The folder's is raised to it, so that every earlier backup stays below.

mod file;
mod redo;
mod shown;

use std::collections::BTreeSet;
use std::io;

use kestrel_lattice::{BlockId, Hash, Network, Run};
use kestrel_store::Disk;
use kestrel_sync::Timer;
use kestrel_wallet::{LogEntry, Owner, Readiness, RunSource};

pub use self::file::guard_file;
use self::file::{GuardFile, Receives, Record};
pub(crate) use self::redo::LatestEntries;
use self::redo::Redo;
use self::shown::{Finality, Shown};
use crate::wallet::advising::LostSales;
use crate::{Context, Node, Wallet};

pub(crate) struct Guard<D> {
    file: GuardFile<D>,
    network: Network,
    record: Record,
    receives: Receives,
    /// The record of the last write that worked.
    written: Record,
    /// Whether the file still has a [`Redo`] that the wallet log no longer needs, or lacks the latest receives.
    is_incomplete: bool,
    /// One for which the wallet log had no room at the start. It stays in the file, and each flush tries again.
    unlogged: Option<Redo>,
    /// Whether a write has failed since the last one, and may have torn the file.
    is_unwritable: bool,
    /// The last block of the wallet log that has been compared with the record's.
    logged: Option<BlockId>,
    /// Whether the data folder has been behind the record's finality since the start, and the owner has not overruled that.
    is_ahead: bool,
    /// The sends that a lost disk had accepted for a batch, until they are claimed or rejected here.
    lost_batch: Vec<BlockId>,
}

impl<D: Disk> Wallet<D> {
    /// Keeps the guard on this disk from now on, and waits for whatever it shows the data folder to lack. `others` are the
    /// contents of [`guard_file`] wherever else earlier runs may have kept it. Call this before any link comes up.
    pub fn open_guard(
        &mut self,
        node: &mut Node<D>,
        cx: &mut Context<D>,
        disk: D,
        others: &[Vec<u8>],
    ) -> io::Result<()> {
        let Some(address) = self.owner().map(Owner::address) else { return Ok(()) };
        let network = node.role.network().clone();
        let (mut file, bytes) = GuardFile::open(disk, &address)?;
        let (mut unlogged, mut has_redo) = (None, false);
        for redo in others.iter().chain([&bytes]).filter_map(|bytes| file::decode_redo(&network, bytes)) {
            has_redo = true;
            unlogged = self.redo(node, cx, &redo)?.or(unlogged);
        }
        let owner = self.owner().expect("it was just read");
        let logged = owner.last_logged();
        let (mut record, mut receives) = merge(&network, owner.address(), &bytes, others);
        let lost_batch = Vec::from_iter(receives.batch.iter().copied().filter(|send| !owner.batch().contains(send)));
        let unclaimed =
            Vec::from_iter(lost_batch.iter().copied().filter(|send| owner.own_claims().rank(send).is_none()));
        // The last run may have stopped between writing the wallet log and the guard, or before it wrote the receives.
        if let Some(logged) = logged
            && (has_redo && record.block == Some(logged) || self.is_logged_after(node, cx, logged, record.block)?)
        {
            record.block = Some(logged);
            receives.end_in(&*node.role.view(), logged);
        }
        let in_folder = Shown::of(node);
        if record.names.are_missing_from(&network, in_folder.winners) {
            record.lost_names = Some(record.lost_names.map_or(record.names, |earlier| earlier.and(record.names)));
            record.names = Default::default();
        }
        record.names.follow(&network, in_folder.winners);
        file.write(sector_of(&network, &record, unlogged.as_ref()), Some(&receives))?;

        if let (Some(block), Some(account)) = (record.block, &mut self.account)
            && record.block != logged
        {
            account.owner.note_certified_block(&*node.role.view(), block);
        }
        let has_old_light_log = in_folder.serial.is_some_and(|serial| serial < record.finality_serial);
        let is_ahead = has_old_light_log || record.finality.checkpoint_in(&network) > in_folder.checkpoint_in_folder;
        self.guard = Some(Guard {
            file,
            network,
            record,
            receives,
            written: record,
            is_incomplete: false,
            unlogged,
            is_unwritable: false,
            logged,
            is_ahead,
            lost_batch,
        });
        self.await_guarded_finality(node);
        if has_old_light_log {
            self.distrust_root_at_start(node, cx);
        }
        self.await_lost_batch(node, cx, record.batched, &unclaimed)
    }

    /// Waits if the wallet log lacks the `last` send that she has batched, or others that are still `unclaimed`.
    /// If the wallet log knows of the loss, an earlier run has begun that wait, and this folder says whether it has ended.
    fn await_lost_batch(
        &mut self,
        node: &mut Node<D>,
        cx: &mut Context<D>,
        last: Option<Hash>,
        unclaimed: &[BlockId],
    ) -> io::Result<()> {
        if last.is_none() && unclaimed.is_empty() {
            return Ok(());
        }
        let mut unlogged = BTreeSet::from_iter(unclaimed.iter().map(|send| send.hash).chain(last));
        for entry in self.read_wallet_log(cx)? {
            if let LogEntry::Batched(send) | LogEntry::BatchLost(send) = entry {
                unlogged.remove(&send.hash);
            }
        }
        if !unlogged.is_empty() {
            let is_list_whole = last.is_none_or(|last| self.guard.as_ref().is_some_and(|it| it.receives.names(last)));
            self.lost_sales = LostSales::Batch { is_list_whole };
            self.await_income(node, cx);
        }
        Ok(())
    }

    /// Notes the send that she has just added to her batch. With none, the wallet log lacks nothing of any batch.
    pub(crate) fn guard_batched(&mut self, send: Option<kestrel_lattice::Hash>) {
        if let Some(guard) = &mut self.guard {
            guard.record.batched = send;
        }
    }

    /// See [`Guard::lost_batch`].
    pub(crate) fn lost_batch(&self) -> &[BlockId] {
        self.guard.as_ref().map_or(&[], |guard| &guard.lost_batch)
    }

    fn update_guarded_batch(&mut self, node: &Node<D>) {
        let (Some(guard), Some(account)) = (&mut self.guard, &self.account) else { return };
        let is_back = |send: &BlockId| {
            let payment = node.role.view().payment(send);
            payment.is_some_and(|it| it.claimed_at.is_some() || it.judgement.is_final && it.judgement.moved == 0)
        };
        guard.lost_batch.retain(|send| !is_back(send));
        if guard.written != guard.record || guard.logged != account.owner.last_logged() {
            // She signs no receive of a lost batch's send that has moved nothing, so another restore would forget that loss.
            let is_unclaimed_loss = |send: &&BlockId| {
                let view = node.role.view();
                let is_unclaimed = view.payment(send).is_some_and(|it| it.claimed_at.is_none());
                is_unclaimed && is_back(send) && view.owing(send).owed > 0
            };
            let batch = account.owner.batch();
            let losses = guard.receives.batch.iter().filter(|send| !batch.contains(send)).filter(is_unclaimed_loss);
            guard.receives.batch = guard.lost_batch.iter().chain(batch).chain(losses).copied().collect();
        }
    }

    /// Whether the wallet log's last block is a later one than the guard's.
    fn is_logged_after(
        &mut self,
        node: &Node<D>,
        cx: &mut Context<D>,
        logged: BlockId,
        guarded: Option<BlockId>,
    ) -> io::Result<bool> {
        let Some(guarded) = guarded else { return Ok(true) };
        if guarded == logged || guarded.seq < logged.seq && node.role.view().holds(&guarded) {
            return Ok(guarded != logged);
        }
        // Sequence numbers do not say, since she goes on from a lower one after a branch of hers has lost.
        let (entries, network) = (self.read_wallet_log(cx)?, node.role.network());
        Ok(entries.iter().any(|entry| matches!(entry, LogEntry::Signed { block, .. } if network.id(block) == guarded)))
    }

    /// Begins the wait for the guard's checkpoint and winners, if the data folder lacks those. Call it again after a new ledger key.
    pub(crate) fn await_guarded_finality(&mut self, node: &Node<D>) {
        let (Some(guard), Some(account)) = (&self.guard, &mut self.account) else { return };
        let (guarded, network) = (&mut account.earlier_finality.guarded, node.role.network());
        if guard.is_ahead {
            guarded.checkpoint = guard.record.finality.max(guard.record.waivers.stated_at).checkpoint_in(network);
        }
        guarded.names = guard.record.lost_names.map_or(0, |names| names.settled_by.checkpoint_in(network));
    }

    /// Whether the device again holds all the named winners that a lost disk did.
    pub(crate) fn has_lost_names_back(&self, node: &Node<D>) -> bool {
        let lost = self.guard.as_ref().and_then(|guard| guard.record.lost_names);
        lost.is_some_and(|names| names.are_in(node.named_winners()))
    }

    /// Whether the owner has been shown a waiver of a debt of hers that her store may lack.
    pub(crate) fn lacks_guarded_waiver(&self, node: &Node<D>) -> bool {
        self.guard.as_ref().is_some_and(|guard| guard.record.waivers.are_missing(node))
    }

    /// The owner has chosen not to wait for the guard's checkpoint. The next flush takes that back to the data folder's.
    pub(crate) fn overrule_guarded_finality(&mut self) {
        if let Some(guard) = &mut self.guard {
            guard.is_ahead = false;
        }
    }

    /// Signs again the receives that only the guard knows of. They are the very same blocks, so that is no fork.
    ///
    /// It waits until she has compared her chain, since her key may have gone on from the same parent on another phone.
    pub(crate) fn restore_guarded_receives(&mut self, node: &mut Node<D>, cx: &mut Context<D>) {
        let (Some(guard), Some(later)) = (&self.guard, self.owner().and_then(|owner| owner.later_block())) else {
            return;
        };
        let (Some(Readiness::MissingBlocks), Some(head)) = (self.readiness(node), node.role.view().head()) else {
            return;
        };
        let blocks = guard.receives.between(node.role.network(), head, later);
        if blocks.is_empty() {
            return;
        }
        for block in blocks {
            let signature = cx.identity.key.sign_block(&node.role.network().id(&block));
            // Like any block that comes back, it shows that the disk is old, and its send may be missing.
            node.role.insert_own_run(cx, &Run::of_block(block, signature), RunSource::Neighbour);
        }
        node.role.finish_inserting(None);
        if node.role.view().holds(&later) {
            tracing::info!(block = ?later, "the owner's last receives have been restored from the guard");
            self.poll_earlier_finality(node, cx);
            cx.has_news = true;
            cx.clock.wake_after(Timer::NextSlice);
        }
    }

    /// Begins the sync of a new block's entries in the wallet log, and meanwhile records the block with a [`Redo`] of them.
    /// If that cannot be done, [`Wallet::update_guard`] records it after that sync.
    pub(crate) fn guard_beside_wallet_log(&mut self, cx: &mut Context<D>) {
        let (Some(guard), Some(account)) = (&mut self.guard, &mut self.account) else { return };
        if !account.has_signed || guard.is_unwritable || guard.written != guard.record || cx.failure.is_some() {
            return;
        }
        let Some(redo) = account.latest.redo(account.log.unsynced()) else { return };
        let record = Record { block: account.owner.last_logged(), ..guard.record };
        let Some(sector) = file::sector(&guard.network, &record, Some(&redo)) else { return };
        account.log.begin_sync();
        (guard.record, guard.unlogged, guard.is_incomplete) = (record, None, true);
        _ = guard.write(sector, false);
    }

    /// See [`Guard::is_incomplete`].
    pub(crate) fn is_guard_incomplete(&self) -> bool {
        self.guard.as_ref().is_some_and(|guard| guard.is_incomplete && !guard.is_unwritable)
    }

    /// Call it after [`Wallet::update_guard`]. If it fails, nothing more is signed until a later flush has done it.
    pub(crate) fn complete_guard(&mut self) {
        if self.is_guard_incomplete()
            && let Some(guard) = &mut self.guard
        {
            _ = guard.rewrite();
        }
    }

    /// Records the last block in the wallet log, which is durable by then. Call it before that block leaves.
    pub(crate) fn update_guard(&mut self, node: &mut Node<D>, cx: &mut Context<D>) {
        if self.guard.is_none() || cx.failure.is_some() {
            return;
        }
        self.update_guarded_batch(node);
        if let (Some(guard), Some(light)) = (&self.guard, node.role.serving_light_mut()) {
            light.raise_finality_serial(guard.record.finality_serial);
        }
        let logged = self.owner().and_then(|owner| owner.last_logged());
        let (in_folder, awaits_names) = (Shown::of(node).checkpoint_in_folder, self.awaits_lost_names());
        let (Some(guard), network) = (&mut self.guard, node.role.network()) else { return };
        if let Some(block) = logged
            && guard.logged != logged
        {
            (guard.logged, guard.record.block) = (logged, logged);
            guard.receives.end_in(&*node.role.view(), block);
            (guard.unlogged, guard.is_incomplete) = (None, true);
        }
        if let Err(error) = guard.save()
            && guard.lacks_sale_or_block()
        {
            // That must not leave, and nothing else would hold it back.
            cx.note_sync(Err(io::Error::new(error.kind(), format!("cannot write the guard: {error}"))));
            return;
        }

        let is_beyond_folder = guard.record.finality.checkpoint_in(network) > in_folder;
        guard.is_ahead &= is_beyond_folder;
        // An overrule, a new ledger key or the end of a stand-in has left the folder behind, and it is no old one.
        if is_beyond_folder && !guard.is_ahead || guard.record.lost_names.is_some() && !awaits_names {
            self.keep_final(node, cx);
        }
    }

    /// Records the device's finality, which is durable by then. No client is told of it unless this succeeds.
    pub(crate) fn guard_finality(&mut self, node: &Node<D>) -> bool {
        let (shown, awaits_names) = (Shown::of(node), self.awaits_lost_names());
        let (Some(guard), network) = (&mut self.guard, node.role.network()) else { return true };
        let record = &mut guard.record;
        let guarded = record.finality.checkpoint_in(network);
        if guarded < shown.checkpoint || guarded > shown.checkpoint_in_folder && !guard.is_ahead {
            record.finality = Finality::at(network, shown.checkpoint);
        }
        record.finality_serial = record.finality_serial.max(shown.serial.unwrap_or(0));
        record.names.follow(network, shown.winners);
        record.waivers.follow(node, shown.checkpoint_in_folder);
        if !awaits_names {
            record.lost_names = None;
        }
        guard.save().is_ok()
    }

    fn awaits_lost_names(&self) -> bool {
        self.account.as_ref().is_some_and(|account| account.earlier_finality.guarded.names > 0)
    }

    /// Whether the last write of the guard has failed. The owner then signs and accepts nothing, and each flush tries again.
    pub(crate) fn is_guard_unwritable(&self) -> bool {
        self.guard.as_ref().is_some_and(|guard| guard.is_unwritable)
    }
}

impl<D: Disk> Guard<D> {
    fn lacks_sale_or_block(&self) -> bool {
        (self.written.block, self.written.batched) != (self.record.block, self.record.batched)
    }

    /// Brings the file's record up to date.
    fn save(&mut self) -> io::Result<()> {
        if self.written == self.record && !self.is_unwritable { Ok(()) } else { self.rewrite() }
    }

    fn rewrite(&mut self) -> io::Result<()> {
        let has_receives = self.is_incomplete || self.is_unwritable || self.lacks_sale_or_block();
        self.write(sector_of(&self.network, &self.record, self.unlogged.as_ref()), has_receives)?;
        self.is_incomplete = false;
        Ok(())
    }

    /// Writes a sector that has the present record.
    fn write(&mut self, sector: Vec<u8>, has_receives: bool) -> io::Result<()> {
        let result = self.file.write(sector, if has_receives { Some(&self.receives) } else { None });
        match &result {
            Ok(()) => self.written = self.record,
            Err(_) if self.is_unwritable => {}
            Err(error) => tracing::error!("cannot write the guard, so nothing is signed or called final: {error}"),
        }
        self.is_unwritable = result.is_err();
        result
    }
}

/// The record may have outgrown the room beside the redo.
fn sector_of(network: &Network, record: &Record, redo: Option<&Redo>) -> Vec<u8> {
    let sector = file::sector(network, record, redo).or_else(|| file::sector(network, record, None));
    sector.expect("a record is far smaller than a sector")
}

/// The latest of what a guard's own file and its other ones say.
fn merge(network: &Network, owner: kestrel_lattice::Address, own: &[u8], others: &[Vec<u8>]) -> (Record, Receives) {
    let (mut record, mut receives) = file::decode(network, owner, own).unwrap_or_default();
    let digest = network.subject(&others.concat());
    if record.merged == digest {
        return (record, receives);
    }
    record.merged = digest;
    for (other, other_receives) in others.iter().filter_map(|bytes| file::decode(network, owner, bytes)) {
        record.finality = record.finality.max(other.finality);
        record.finality_serial = record.finality_serial.max(other.finality_serial);
        record.names = record.names.max(other.names);
        record.waivers = record.waivers.max(other.waivers);
        record.lost_names = record.lost_names.max(other.lost_names);
        if other.block > record.block {
            (record.block, record.batched, receives) = (other.block, other.batched, other_receives);
        } else if other.block == record.block {
            // A batch signs no block, so nothing says which of the two is the later.
            if other.batched.is_some_and(|last| !receives.names(last)) {
                record.batched = other.batched;
            }
            let more = Vec::from_iter(other_receives.batch.into_iter().filter(|send| !receives.names(send.hash)));
            receives.batch.extend(more);
        }
    }
    (record, receives)
}
