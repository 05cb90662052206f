//! After the storm: all devices agree, every payment that any disk held is final, and every wallet can pay again.

use std::collections::BTreeSet;
use std::time::Duration;

use kestrel_lattice::{BlockId, Body, Hash, LocalBody, Ref, StoredProof, Verdict};

use super::cheating::proven_cheats;
use super::{Held, Watch};
use crate::host::Host;
use crate::world::World;
use crate::{Broken, Checked, Seen};

/// How long the calm may take. Most take a few seconds.
const PATIENCE: Duration = Duration::from_secs(300);
/// If all devices have agreed for this long, and nothing has changed, they are waiting for something from outside.
const QUIET: Duration = Duration::from_secs(15);

/// The state of the time after the storm.
#[derive(Default)]
struct Calm {
    /// What the disks of honest hosts held when it began.
    survivors: BTreeSet<Hash>,
    /// The blocks and the checkpoint that all agree on, and since when.
    agreed: Option<((u128, u64), Duration)>,
    /// The sends whose deadline has been made to pass.
    overdue: BTreeSet<BlockId>,
    /// The hosts that have been restarted, because they waited for a block that no disk holds.
    restarted: BTreeSet<usize>,
    /// Those of them that will see proof of such a block after every start: a later one in their own wallet log, or one
    /// that the forger shows and withholds. To sign would be to fork.
    stranded: BTreeSet<usize>,
}

impl World {
    pub fn expect_agreement(&mut self) {
        let survivors = (0..self.plan.honest()).flat_map(|host| self.on_disk(host)).collect();
        self.truth.stored = (0..self.plan.honest()).flat_map(|host| self.in_store(host)).collect();
        for host in 0..self.plan.wallets {
            self.on(host, Duration::ZERO, move |world| world.pay_when_ready(host));
        }
        self.await_rest(Calm { survivors, ..Calm::default() });
    }

    fn await_rest(&mut self, mut calm: Calm) {
        self.after(Duration::from_millis(500), |world| {
            let agreement = world.is_agreed(&calm.survivors);
            let state = (world.ledger_watch().sum, world.truth.released());
            calm.agreed =
                agreement.is_ok().then(|| calm.agreed.filter(|it| it.0 == state).unwrap_or((state, world.now)));
            match agreement.and_then(|()| world.is_settled(&calm.stranded)) {
                Ok(()) => {
                    world.end();
                    return world.check_ending();
                }
                Err(why) if world.now > world.plan.storm + PATIENCE => {
                    world.trace_differences();
                    return Err(Broken(format!("long after the storm, {why}")));
                }
                Err(_) if calm.agreed.is_some_and(|(_, since)| world.now >= since + QUIET) => {
                    world.pass_deadline(&mut calm.overdue);
                    world.overrule_liars();
                    world.restart_forgetful(&mut calm)?;
                }
                Err(_) => {}
            }
            world.await_rest(calm);
            Ok(())
        });
    }

    /// Moves the ledgers' clocks on by the deadline, once for each waiting send. A proven cheat's must not need that.
    fn pass_deadline(&mut self, overdue: &mut BTreeSet<BlockId>) {
        let watch = self.ledger_watch();
        let cheats = proven_cheats(watch.by_id().map(|held| (&held.id, &held.block.body)));
        let waits = |held: &&Held| held.outcome.is_waiting() && matches!(held.block.body, Body::Send { .. });
        let waiting: BTreeSet<BlockId> = watch.by_id().filter(waits).map(|held| held.id).collect();
        if !waiting.is_subset(overdue) && waiting.iter().all(|id| !cheats.contains(&id.account)) {
            trace!(self, "THE DEADLINE PASSES for {waiting:?}");
            overdue.extend(waiting);
            (self.plan.wallets..self.plan.honest()).for_each(|host| self.leap(host, self.plan.settings.deadline));
        }
    }

    /// A wallet that was shown a later block of its own waits for that block until its next start. It takes two faults
    /// to destroy every copy of one.
    fn restart_forgetful(&mut self, calm: &mut Calm) -> Checked {
        for host in 0..self.plan.wallets {
            let (owner, life) = (self.hosts[host].address, self.hosts[host].life.as_ref().expect("all are up"));
            let is_gone = |id: &BlockId| id.account == owner && life.watch.get(id).is_none();
            let is_waiting = !life.device.may_sign() && self.truth.blocks.keys().any(is_gone);
            if is_waiting && self.losses() >= 2 && calm.restarted.insert(host) {
                let on_disk = self.on_disk(host);
                let forger = self.hosts.get(self.plan.honest()).and_then(|forger| forger.life.as_ref());
                let is_withheld = |id| forger.is_some_and(|forger| forger.device.lattice().find(id).is_some());
                if self.truth.blocks.keys().any(|id| is_gone(id) && (on_disk.contains(&id.hash) || is_withheld(id))) {
                    self.coverage.note(Seen::Stranded);
                    calm.stranded.insert(host);
                }
                self.coverage.note(Seen::Forgetful);
                self.stop(host, false)?;
                self.start(host)?;
                self.on(host, Duration::ZERO, move |world| world.pay_when_ready(host));
            }
        }
        Ok(())
    }

    fn ledger_watch(&self) -> &Watch {
        &self.hosts[self.plan.wallets].life.as_ref().expect("all are up").watch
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

    /// Fails until every device holds all that outlived the storm, and the same verdicts.
    fn is_agreed(&self, survivors: &BTreeSet<Hash>) -> Checked {
        let lives = self.hosts[..self.plan.honest()].iter().map(|host| (host, host.life.as_ref().expect("all are up")));
        let (_, ledger) = lives.clone().next_back().expect("there is a ledger");
        for (host, life) in lives {
            let (name, lattice) = (&host.name, life.device.lattice());
            ensure!(life.watch.held.len() == lattice.len() as usize, "{name} has not flushed");
            ensure!(life.watch.sum == ledger.watch.sum, "{name} and the ledger hold different blocks");
            ensure!(
                lattice.digest() == ledger.device.lattice().digest(),
                "{name} and the ledger have different digests"
            );
            ensure!(lattice.last_checkpoint().0 == self.truth.released(), "{name} lacks a checkpoint");
        }
        let is_due = |id: &&BlockId| self.truth.chain(id).all(|(id, _)| survivors.contains(&id.hash));
        let absent = self.truth.saved.iter().filter(|id| ledger.watch.get(id).is_none()).find(is_due);
        ensure!(absent.is_none(), "nobody shows {absent:?}, which was saved and outlived the storm");
        let mut stored = self.truth.blocks.keys().filter(|id| self.truth.stored.contains(&id.hash));
        let absent = stored.find(|id| ledger.watch.get(id).is_none());
        ensure!(absent.is_none(), "the ledger lacks {absent:?}, which a disk held when the storm ended");
        Ok(())
    }

    /// Fails until every block is final but for receives whose source has never come, and every wallet is done.
    fn is_settled(&self, stranded: &BTreeSet<usize>) -> Checked {
        let may_wait = |held: &Held| held.outcome.is_waiting() && held.block.source_id().is_some();
        if let Some(Held { id, outcome, .. }) =
            self.ledger_watch().by_id().find(|it| !it.outcome.is_final && !may_wait(it))
        {
            return Err(Broken(format!("{id:?} is still {outcome}")));
        }
        for Host { name, life, .. } in &self.hosts[..self.plan.honest()] {
            ensure!(life.as_ref().is_some_and(|life| life.device.is_caught_up()), "{name} has not caught up");
        }
        for host in (0..self.plan.wallets).filter(|host| !stranded.contains(host)).map(|host| &self.hosts[host]) {
            let life = host.life.as_ref().expect("all are up");
            let (name, device, lattice) = (&host.name, &life.device, life.device.lattice());
            let mut own = life.watch.index.keys().filter(|id| id.account == host.address);
            let unsaved = own.find(|id| device.is_saved(id) == Some(false));
            ensure!(unsaved.is_none(), "{name} has not saved {unsaved:?}");
            ensure!(life.watch.has_resumed && device.may_sign(), "{name} may not sign");
            let account = lattice.account(&host.address);
            let is_ours =
                |at: &Ref| matches!(lattice.record(*at).body, LocalBody::Send { to, .. } if Some(to) == account);
            let unclaimed = lattice.refs(0..lattice.len()).filter(is_ours).find(|at| lattice.is_claimable(*at));
            ensure!(unclaimed.is_none(), "{name} has not claimed {:?}", unclaimed.map(|at| lattice.id(at)));
        }
        Ok(())
    }

    /// A forger's receipt is worth nothing, so it counts as a disk lost.
    fn losses(&self) -> u32 {
        self.truth.losses + u32::from(self.plan.has_forger)
    }

    fn check_ending(&mut self) -> Checked {
        let ledger = self.plan.wallets;
        self.check_rule(ledger)?;
        let (losses, watch) = (self.losses(), &self.hosts[ledger].life.as_ref().expect("all are up").watch);
        let wallet_of = |id: &BlockId| self.hosts[..ledger].iter().find(|host| host.address == id.account);
        for id in &self.truth.saved {
            let is_final = self.truth.finals.contains_key(id);
            ensure!(is_final || losses >= 2, "{id:?} was saved, and one fault has lost it");
            let was_forgotten = wallet_of(id).is_some_and(|host| host.forgotten.contains(&id.hash));
            self.coverage.note_if(is_final && was_forgotten, Seen::Outlived);
        }
        for Held { id, block, outcome } in watch.by_id() {
            if let Some(source) = block.source_id().filter(|_| outcome.is_waiting()) {
                let is_signed = self.truth.blocks.contains_key(&source);
                self.coverage.note(match wallet_of(id) {
                    Some(_) => Seen::SourceDestroyed,
                    None if is_signed => Seen::SourceWithheld,
                    None => Seen::SourceInvented,
                });
                // A cheat keeps no copy, so his block is gone with the first disk. An honest one takes two.
                let is_explained = wallet_of(id).is_none() || losses + u32::from(wallet_of(&source).is_none()) >= 2;
                ensure!(is_explained, "{id:?} waits for ever for {source:?}");
            }
            self.coverage.note_if(outcome.verdict == Verdict::Lost, Seen::Lost);
            self.coverage.note_if(outcome.verdict == Verdict::Unfunded, Seen::Unfunded);
            self.coverage.note_if(outcome.verdict == Verdict::BadSource, Seen::BadSource);
            self.coverage.note_if(outcome.verdict == Verdict::BadSource && outcome.moved > 0, Seen::Recovered);
            self.coverage.note_if(self.truth.written_off.contains(id), Seen::WrittenOff);
            let mut rivals =
                block.prev_id().into_iter().flat_map(|prev| self.truth.children(&prev).collect::<Vec<_>>());
            let has_lower_rival = rivals.any(|rival| rival < *id && watch.get(&rival).is_some());
            self.coverage.note_if(self.truth.is_anchored(id) && has_lower_rival, Seen::AgainstHash);
        }
        self.check_postings(ledger)
    }
}
