//! What is different about a phone that prunes: what it must keep, and how its verdicts are checked without its past.

use std::collections::{BTreeMap, BTreeSet};

use kestrel_lattice::{
    Address, Block, BlockId, Body, Checkpoint, Hash, Lattice, Ref, Shelf, Signature, Verdict, plain,
};

use super::durable::{doubts_on, synced};
use super::{Truth, Watch};
use crate::world::World;
use crate::{Checked, Seen};

impl World {
    /// If the host has pruned since the last look, checks what it has dropped, and starts to watch it afresh.
    pub(super) fn check_pruning(&mut self, host: usize) -> Checked {
        let (name, owner) = (self.hosts[host].name.clone(), self.hosts[host].address);
        let disk = self.hosts[host].disk.clone();
        let life = self.hosts[host].life();
        let (lattice, watch) = (life.device.lattice(), &mut life.watch);
        let has_just_adopted = watch.era != lattice.era();
        (watch.has_just_pruned, watch.has_just_adopted) = (watch.floor != lattice.floor(), has_just_adopted);
        if !watch.has_just_pruned {
            return Ok(());
        }
        ensure!(host >= self.plan.gateways && host < self.plan.wallets, "{name} has pruned, and is no phone");
        let doubted = doubts_on(synced(&disk), lattice.network());
        self.coverage.note_if(!doubted.is_empty(), Seen::Doubted);
        let Watch { held, counted, .. } = watch;
        for (id, standing) in held.iter().filter(|(id, _)| lattice.find(id).is_none()) {
            ensure!(lattice.is_pruned(id), "{name} has dropped {id:?}, whose place is not settled");
            let is_kept = self.truth.is_anchored(id) || doubted.contains(&id.hash);
            ensure!(is_kept, "{name} has dropped {id:?}, which is not anchored");
            let has_rival =
                held.iter().any(|(other, _)| (other.account, other.seq) == (id.account, id.seq) && other != id);
            let is_forked = lattice.account(&id.account).is_some_and(|account| lattice.is_forked(account));
            ensure!(is_forked || !has_rival, "{name} has forgotten the fork at {id:?}");
            let is_paid = matches!(self.truth.blocks[id].body, Body::Send { to, .. } if to == owner);
            let matters = id.account == owner || is_paid || standing.verdict != Verdict::Applied;
            let was_named = watch.named.contains(id);
            ensure!(!standing.is_final || !matters || was_named, "{name} has dropped {id:?}, which was {standing:?}");
        }
        if !held.is_empty() {
            self.coverage.note(if *counted < lattice.floor() { Seen::Adopted } else { Seen::Pruned });
        }
        trace!(self, "{name} has pruned to checkpoint {}", lattice.floor());
        let (told, answers, has_resumed) = (watch.told, std::mem::take(&mut watch.answers), watch.has_resumed);
        let (era, floor, asked) = (lattice.era(), lattice.floor(), std::mem::take(&mut watch.asked));
        *watch = Watch {
            era,
            floor,
            asked,
            has_just_pruned: true,
            has_just_adopted,
            told,
            answers,
            has_resumed,
            ..Watch::default()
        };
        Ok(())
    }

    /// Promise 2 between pruned and full devices: one digest, one balance for each account.
    pub(super) fn check_digest(&mut self, host: usize) -> Checked {
        let name = self.hosts[host].name.clone();
        let life = self.hosts[host].life();
        let lattice = life.device.lattice();
        life.watch.counted = lattice.last_checkpoint().0;
        let ours = balances(lattice);
        let known = self.truth.balances.entry(lattice.digest()).or_insert_with(|| ours.clone());
        ensure!(*known == ours, "{name} has balances {ours:?}, and a device with its digest had {known:?}");
        Ok(())
    }

    /// Gives the plain rule what the host holds and the anchored blocks that it has pruned, under one checkpoint.
    pub(super) fn check_pruned_rule(&mut self, host: usize) -> Checked {
        let name = self.hosts[host].name.clone();
        let lattice = self.hosts[host].life().device.lattice();
        let heads = self.truth.heads_at(lattice.floor());
        let held: Vec<(BlockId, Ref)> = lattice.refs(0..lattice.len()).map(|at| (lattice.id(at), at)).collect();
        let settled = heads.iter().flat_map(|head| self.truth.chain(head)).map(|(id, _)| id);
        let ids = settled.chain(held.iter().map(|(id, _)| id));
        let blocks = ids.map(|id| (*id, self.truth.blocks[id].clone())).collect();
        let first = Checkpoint { number: 1, prev: Hash::default(), heads, signature: Signature::default() };
        let later = (lattice.floor() + 1..).map_while(|number| lattice.checkpoints_numbered(number).next());
        let due = plain::decide(&blocks, &std::iter::once(first).chain(later).collect::<Vec<_>>());
        if due.counted == 0 {
            // A pruned receive names a block on a dead branch, which this phone has never had.
            return Ok(());
        }
        self.coverage.note(Seen::RecomputedPruned);
        let counted = lattice.floor() + due.counted - 1;
        ensure!(lattice.last_checkpoint().0 == counted, "{name} should count {counted} checkpoints");
        for (id, at) in held {
            let (said, due) = (lattice.standing(at), due.standings[&id]);
            ensure!(said == due, "{name} calls {id:?} {said:?}, and the rule says {due:?}");
        }
        let said = balances(lattice);
        ensure!(said == due.balances, "{name} has balances {said:?}, and the rule says {:?}", due.balances);
        Ok(())
    }
}

impl Truth {
    /// The blocks that a snapshot at this checkpoint stands for.
    pub fn below(&self, floor: u64) -> BTreeSet<Hash> {
        self.heads_at(floor).iter().flat_map(|head| self.chain(head)).map(|(id, _)| id.hash).collect()
    }

    /// Whether a block or one before it is at a place that is anchored to another.
    pub fn is_on_dead_branch(&self, id: &BlockId) -> bool {
        let has_lost = |(id, block): (&BlockId, &Block)| {
            let mut rivals = block.prev_id().into_iter().flat_map(|prev| self.children(&prev).collect::<Vec<_>>());
            rivals.any(|rival| rival != *id && self.is_anchored(&rival))
        };
        self.chain(id).any(has_lost)
    }

    fn heads_at(&self, number: u64) -> Vec<BlockId> {
        let heads = self.heads.range(..=number).flat_map(|(_, heads)| heads);
        heads.map(|head| (head.account, *head)).collect::<BTreeMap<_, _>>().into_values().collect()
    }
}

/// The balance and final balance of each account that has a winner.
fn balances(lattice: &Lattice<impl Shelf>) -> BTreeMap<Address, (u64, u64)> {
    let accounts = lattice.accounts_in(0..=u64::MAX).map(|(_, account)| account);
    let both = |account| (lattice.address(account), (lattice.balance(account), lattice.final_balance(account)));
    accounts.filter(|account| lattice.height(*account) > 0).map(both).collect()
}
