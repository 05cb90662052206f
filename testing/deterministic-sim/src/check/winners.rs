//! Named winners: each is true and safe before any device has it, is durable before it counts, and kills on every full node that holds it,
//! until a new ledger key voids it. No owner signs at or before a place of hers that she knows to be named.

use std::collections::BTreeSet;

use kestrel_lattice::{Address, BlockId, Hash, StoredWinners, Verdict, WinnerBatch};
use kestrel_ledger::Tip;
use kestrel_store::{RecordLog, WINNERS_FILE};

use super::{Observed, Oracle};
use crate::world::World;
use crate::{Checked, Event};

/// The ledger names no more of one account's winners.
const MOST_AN_ACCOUNT: usize = 32;

/// What a device held of them after its last flush.
#[derive(Default)]
pub(super) struct SeenWinners {
    batches: BTreeSet<Hash>,
    /// The owner's last named place.
    own_seq: u32,
}

impl Observed {
    /// The accounts of which it holds a rival of one of these.
    pub(super) fn rivalled(&self, winners: impl Iterator<Item = BlockId>) -> Vec<Address> {
        let has_rival = |winner: &BlockId| self.index.range(super::place(winner)).any(|(id, _)| id != winner);
        winners.filter(has_rival).map(|winner| winner.account).collect()
    }
}

impl Oracle {
    /// Some block, other than an `open`, that an earlier checkpoint than this has anchored.
    pub fn anchored_before(&self, number: u64) -> Option<BlockId> {
        self.anchors.iter().find(|(id, at)| id.seq > 0 && **at < number).map(|(id, _)| *id)
    }
}

impl World {
    pub(super) fn check_winners(&mut self, host: usize) -> Checked {
        let (owner, released) = (self.hosts[host].address, self.oracle.released());
        let process = self.hosts[host].process();
        let (named, seen) = (process.device.named_winners(), &mut process.observed.winners);
        seen.own_seq = named.of(owner).next_back().map_or(0, |winner| winner.seq);
        if !seen.batches.iter().eq(named.batches().keys()) {
            let new = named.batches().iter().filter(|(hash, _)| !seen.batches.contains(hash));
            let new = Vec::from_iter(new.map(|(_, batch)| batch.clone()));
            // A ledger that crashes may leave a batch whose checkpoint only its database has. That one is checked again later.
            let released = named.batches().iter().filter(|(_, batch)| batch.checkpoint <= released);
            seen.batches = released.map(|(hash, _)| *hash).collect();
            new.iter().try_for_each(|batch| self.check_batch_of_winners(host, batch))?;
        }
        if self.plan.is_light(host) { Ok(()) } else { self.check_enforced(host) }
    }

    fn check_batch_of_winners(&mut self, host: usize, batch: &WinnerBatch) -> Checked {
        let (name, number) = (&self.hosts[host].name, batch.checkpoint);
        let is_void = self.oracle.void_checkpoints.contains_key(&batch.checkpoint_hash);
        let is_released = self.oracle.checkpoints.get(&number) == Some(&batch.checkpoint_hash);
        let tip = Tip { number, hash: batch.checkpoint_hash };
        let is_stored = self.replicas.all().iter().all(|it| it.tips.contains(&tip) || it.lost.contains(&tip));
        let is_unseen = number > self.oracle.released() && is_stored;
        ensure!(is_released || is_void || is_unseen, "{name} holds winners of a checkpoint {number} that is not safe");
        let ledger = self.hosts[host].process.as_ref().expect("it is running").device.network().ledger().address();
        for winner in &batch.winners {
            self.oracle.named.insert((ledger, *winner));
            let anchor = self.oracle.anchors.get(winner);
            let is_true = anchor.is_some_and(|at| *at <= number || is_void);
            ensure!(is_true || is_unseen, "{name} holds a false name: {winner:?}");
        }
        let mut disk = super::durable::synced(&self.hosts[host].disk);
        disk.set_fuse(None);
        let is_durable = RecordLog::read::<StoredWinners>(&mut disk, WINNERS_FILE)
            .is_ok_and(|read| read.dropped_bytes > 0 || read.sound.iter().any(|stored| stored.batch == *batch));
        ensure!(is_durable, "{name} goes by winners that a power cut would take");
        Ok(())
    }

    /// The plain rule is given the names that a lattice enforces, so those must be the ones that it holds.
    fn check_enforced(&mut self, host: usize) -> Checked {
        let name = &self.hosts[host].name;
        let lattice = self.hosts[host].process.as_ref().expect("it is running").device.lattice();
        let enforced = BTreeSet::from_iter(lattice.enforced_winners());
        self.coverage.note_if(lattice.is_switching() && !enforced.is_empty(), Event::VoidName);
        if lattice.is_switching() {
            return Ok(());
        }
        let held = lattice.named_winners().batches().values().flat_map(|batch| batch.winners.iter().copied());
        let due = BTreeSet::from_iter(held.filter(|id| !lattice.find(id).is_some_and(|at| lattice.is_anchored(at))));
        let ledger = lattice.network().ledger().address();
        let void = enforced.iter().find(|winner| !self.oracle.named.contains(&(ledger, **winner)));
        ensure!(void.is_none(), "{name} goes by {void:?}, which its ledger key has not named");
        if lattice.equivocation().is_none() && !lattice.is_changing_key() {
            ensure!(due.is_subset(&enforced), "{name} goes by {enforced:?}, and holds the names {due:?}");
        }
        for winner in &enforced {
            let rivals = lattice.account(&winner.account).into_iter().flat_map(|it| lattice.at_seq(it, winner.seq));
            for rival in rivals.filter(|at| lattice.id(*at) != *winner) {
                let status = lattice.status(rival);
                ensure!(status.is_final && status.verdict == Verdict::Lost, "on {name} a rival of {winner:?} lives");
                self.coverage.note(Event::KilledByName);
            }
        }
        Ok(())
    }

    /// An owner has just signed this block.
    pub(super) fn check_signed_after_names(&mut self, host: usize, id: BlockId) -> Checked {
        let named = self.hosts[host].process().observed.winners.own_seq;
        ensure!(id.seq > named, "{} signs {id:?}, and lacks her named winner at {named}", self.hosts[host].name);
        Ok(())
    }

    /// Fails until the ledger has named the winner of each fork that it holds, and every honest device has those names.
    pub(super) fn are_winners_named(&self) -> Checked {
        let ledger = &self.hosts[self.plan.wallets].process.as_ref().expect("all are up").device;
        let named = ledger.named_winners();
        for loser in self.observed_at_ledger().by_id().filter(|held| !self.oracle.is_anchored(&held.id)) {
            let begins_branch = loser.block.prev_id().is_some_and(|prev| self.oracle.is_anchored(&prev));
            let has_room = named.of(loser.id.account).count() < MOST_AN_ACCOUNT;
            if begins_branch && has_room && self.oracle.is_dead(&loser.id) {
                ensure!(named.kill(&loser.id), "the ledger has not named the winner against {:?}", loser.id);
            }
        }
        for host in &self.hosts[..self.plan.honest()] {
            let held = host.process.as_ref().expect("all are up").device.named_winners();
            ensure!(held.batches() == named.batches(), "{} lacks some named winners", host.name);
        }
        Ok(())
    }
}
