//! After the storm: all devices agree, all that any disk held is settled, and every wallet can pay again.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kestrel_lattice::{Address, BlockId, Hash, LocalBody, Posting, Ref, StoredProof, Verdict};

use crate::world::World;
use crate::{Broken, Checked, Seen};

/// How long the calm may take. Most take a few seconds.
const PATIENCE: Duration = Duration::from_secs(300);

impl World {
    pub fn expect_agreement(&mut self) {
        let survivors = (0..self.plan.honest()).flat_map(|host| self.on_disk(host)).collect();
        self.truth.stored = (0..self.plan.honest()).flat_map(|host| self.in_store(host)).collect();
        for host in 0..self.plan.wallets {
            self.on(host, Duration::ZERO, move |world| world.pay_when_ready(host));
        }
        self.await_agreement(survivors);
    }

    fn await_agreement(&mut self, survivors: BTreeSet<Hash>) {
        self.after(Duration::from_millis(500), |world| {
            match world.is_at_rest(&survivors) {
                Ok(stranded) => {
                    world.end();
                    return world.check_ending(&stranded);
                }
                Err(why) if world.now > world.plan.storm + PATIENCE => {
                    world.trace_differences();
                    return Err(Broken(format!("long after the storm, {why}")));
                }
                Err(_) => world.await_agreement(survivors),
            }
            Ok(())
        });
    }

    fn trace_differences(&self) {
        let lives = || self.hosts.iter().filter_map(|host| Some((&host.name, host.life.as_ref()?.device.lattice())));
        for id in self.truth.blocks.keys() {
            let held = lives().filter_map(|(name, lattice)| {
                let at = lattice.find(id)?;
                let proof = lattice.stored_proof(at).map(|proof| matches!(proof, StoredProof::Signed(_)));
                let proof = proof.map_or("unproved", |is_own| if is_own { "signed" } else { "aggregated" });
                Some(format!("{name} ({}, {proof})", lattice.status(at).verdict))
            });
            let held: Vec<String> = held.collect();
            if (1..self.plan.honest()).contains(&held.len()) {
                trace!(self, "{id:?} is held only by {}", held.join(", "));
            }
        }
    }

    /// Fails while something is still to happen. Gives the blocks that wallets wait for in vain.
    fn is_at_rest(&self, survivors: &BTreeSet<Hash>) -> Checked<Vec<BlockId>> {
        let lives = self.hosts[..self.plan.honest()].iter().map(|host| (host, host.life.as_ref().expect("all are up")));
        let (_, ledger) = lives.clone().next_back().expect("there is a ledger");
        let mut stranded = Vec::new();
        for (host, life) in lives {
            let (name, device, lattice) = (&host.name, &life.device, life.device.lattice());
            ensure!(life.watch.held.len() == lattice.len() as usize, "{name} has not flushed");
            ensure!(life.watch.sum == ledger.watch.sum, "{name} and the ledger hold different blocks");
            ensure!(
                lattice.digest() == ledger.device.lattice().digest(),
                "{name} and the ledger have different digests"
            );
            ensure!(lattice.last_checkpoint().0 == self.truth.released(), "{name} lacks a checkpoint");
            ensure!(lattice.provisional() as usize == lattice.waiting().len(), "{name} has unsettled blocks");
            ensure!(device.is_caught_up(), "{name} has not caught up");
            let Some(account) = lattice.account(&host.address) else { continue };

            let own = life.watch.held.iter().filter(|(id, _)| id.account == host.address);
            let unsaved = own.clone().find(|(id, _)| device.is_saved(id) == Some(false));
            ensure!(unsaved.is_none(), "{name} has not saved {unsaved:?}");
            let waiting = own.filter(|(_, status)| status.verdict == Verdict::Waiting);
            let mut missing: Vec<_> = waiting.filter_map(|(id, _)| self.missing_past(id, &ledger.watch.held)).collect();
            if !device.may_sign() && self.losses() >= 2 && self.now > self.plan.storm + PATIENCE / 10 {
                // It may know of a block of its own that every disk has lost since.
                let own = self.truth.blocks.keys().filter(|id| id.account == host.address);
                missing.extend(own.filter(|id| lattice.find(id).is_none()));
            }
            if missing.is_empty() {
                ensure!(life.watch.has_resumed && device.may_sign(), "{name} may not sign");
                let is_ours =
                    |at: &Ref| matches!(lattice.record(*at).body, LocalBody::Send { to, .. } if to == account);
                let unclaimed = lattice.refs(0..lattice.len()).filter(is_ours).find(|at| lattice.is_claimable(*at));
                ensure!(unclaimed.is_none(), "{name} has not claimed {:?}", unclaimed.map(|at| lattice.id(at)));
            }
            stranded.extend(missing.first());
        }
        let held: BTreeSet<Hash> = ledger.watch.held.iter().map(|(id, _)| id.hash).collect();
        let is_due = |id: &&BlockId| {
            self.truth.saved.contains(id) && self.truth.chain(id).all(|(id, _)| survivors.contains(&id.hash))
        };
        let absent = self.truth.blocks.keys().filter(is_due).find(|id| !held.contains(&id.hash));
        ensure!(absent.is_none(), "nobody shows {absent:?}, which was saved and outlived the storm");
        let absent =
            self.truth.blocks.keys().find(|id| self.truth.stored.contains(&id.hash) && !held.contains(&id.hash));
        ensure!(absent.is_none(), "the ledger lacks {absent:?}, which a disk held when the storm ended");
        Ok(stranded)
    }

    /// A forger's receipt is worth nothing, so it counts as a disk lost.
    fn losses(&self) -> u32 {
        self.truth.losses + u32::from(self.plan.has_forger)
    }

    /// A block in this one's past that is not held.
    fn missing_past<T>(&self, id: &BlockId, held: &[(BlockId, T)]) -> Option<BlockId> {
        let held: BTreeSet<BlockId> = held.iter().map(|(id, _)| *id).collect();
        let is_dead = |id: &BlockId| {
            let rivals = BlockId { hash: Hash::default(), ..*id }..=BlockId { hash: Hash::MAX, ..*id };
            held.range(rivals).any(|rival| rival != id && self.truth.is_anchored(rival))
        };
        let (mut queue, mut seen) = (vec![*id], BTreeSet::new());
        while let Some(id) = queue.pop() {
            if !is_dead(&id) && seen.insert(id) {
                let Some(block) = self.truth.blocks.get(&id).filter(|_| held.contains(&id)) else { return Some(id) };
                queue.extend([block.prev_id(), block.source_id()].into_iter().flatten());
            }
        }
        None
    }

    fn check_ending(&mut self, stranded: &[BlockId]) -> Checked {
        let ledger = self.plan.wallets;
        self.check_rule(ledger)?;
        let losses = self.losses();
        for id in stranded {
            self.coverage.note(Seen::Stranded);
            // A cheat keeps no copy, so its block is gone with the first disk. An honest one takes two.
            let is_cheats = self.cheats.iter().any(|cheat| cheat.address == id.account);
            ensure!(losses + u32::from(is_cheats) >= 2, "a wallet waits for ever for {id:?}");
        }
        for id in &self.truth.saved {
            let is_final = self.truth.finals.contains_key(id);
            let held = &self.hosts[ledger].life.as_ref().expect("all are up").watch.held;
            let waits = || self.missing_past(id, held).is_some_and(|missing| missing.account != id.account);
            ensure!(
                is_final || losses >= 2 || !stranded.is_empty() && waits(),
                "{id:?} was saved, and one fault has lost it"
            );
            let payer = self.hosts.iter().find(|host| host.address == id.account);
            self.coverage
                .note_if(is_final && payer.is_some_and(|host| host.forgotten.contains(&id.hash)), Seen::Outlived);
        }
        for (id, verdict) in &self.truth.finals {
            self.coverage.note_if(*verdict == Verdict::Lost, Seen::Lost);
            self.coverage.note_if(*verdict == Verdict::Unfunded, Seen::Unfunded);
            self.coverage.note_if(*verdict == Verdict::BadSource, Seen::BadSource);
            let mut rivals = self.truth.blocks[id].prev_id().into_iter().flat_map(|prev| {
                self.truth.children(&prev).filter(|rival| self.truth.finals.contains_key(rival)).collect::<Vec<_>>()
            });
            self.coverage.note_if(*verdict != Verdict::Lost && rivals.any(|rival| rival < *id), Seen::AgainstHash);
        }
        self.check_postings(ledger)
    }

    /// Promise 4: each anchored block is posted once, in its account's order, for what it did.
    fn check_postings(&mut self, ledger: usize) -> Checked {
        let postings = self.vault.database().postings(0, u32::MAX).map_err(|error| Broken(error.to_string()))?;
        let lattice = self.hosts[ledger].life().device.lattice();
        let mut accounts: BTreeMap<Address, (u32, i64)> = BTreeMap::new();
        for posting @ Posting { id, change, .. } in &postings {
            self.coverage.note(Seen::Posting);
            let (height, balance) = accounts.entry(id.account).or_default();
            ensure!(id.seq == *height, "{posting:?} is a repeat, or out of order");
            (*height, *balance) = (*height + 1, *balance + change);
            let due = lattice.find(id).filter(|_| self.truth.is_anchored(id)).map(|at| lattice.change(at));
            ensure!(due == Some(*change) && *balance >= 0, "{posting:?} should be of {due:?}, and leaves {balance}");
        }
        let anchored = self.truth.finals.keys().filter(|id| self.truth.is_anchored(id)).count();
        ensure!(anchored == postings.len(), "{anchored} blocks were anchored, and {} posted", postings.len());
        Ok(())
    }
}
