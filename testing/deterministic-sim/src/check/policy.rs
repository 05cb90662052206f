//! The ledger's policy, judged for each checkpoint against what its signer held when it signed.
//!
//! Anchoring changes no verdict, so no send is rejected merely because its money is slow. The exception is one waiting
//! send a checkpoint, whose owner is a proven cheat or whose deadline has passed. And once the ledger has anchored a
//! receive whose source had lost, that source never wins.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kestrel_lattice::{Address, BlockId, Body, Posting, Verdict};
use kestrel_ledger::Entry;

use super::Outcome;
use super::cheating::proven_cheats;
use crate::world::World;
use crate::{Checked, Event};

/// What a ledger held when it prepared a request.
pub struct View {
    host: usize,
    /// The number that it would sign.
    number: u64,
    /// Its blocks that were not final.
    outcomes: BTreeMap<BlockId, Outcome>,
    cheats: BTreeSet<Address>,
    /// See [`World::ledger_time`].
    time: Duration,
}

/// What a checkpoint commits the ledger to, beyond its anchors.
#[derive(Default)]
pub(super) struct Decision {
    pub forced: Option<BlockId>,
    /// The sources that had lost, of the receives that it anchors or relies on.
    pub written_off: Vec<BlockId>,
}

impl World {
    /// No ledger's clocks can have advanced by more than this.
    fn ledger_time(&self) -> Duration {
        self.now * 11 / 10 + self.oracle.ledger_leaps
    }

    /// Notes what a ledger holds, just before it may sign.
    pub fn view(&mut self, host: usize) -> View {
        let time = self.ledger_time();
        let lattice = self.hosts[host].process.as_ref().expect("it is running").device.lattice();
        let open = lattice.refs(0..lattice.len()).filter(|at| !lattice.status(*at).is_final);
        let outcomes: BTreeMap<_, _> = open.map(|at| (lattice.id(at), Outcome::of(lattice, at))).collect();
        let mut cheats = BTreeSet::new();
        if outcomes.values().any(|outcome| outcome.verdict != Verdict::Applied) {
            let blocks: Vec<_> = lattice.refs(0..lattice.len()).map(|at| (lattice.id(at), lattice.block(at))).collect();
            cheats = proven_cheats(blocks.iter().map(|(id, block)| (id, &block.body)));
            self.oracle.exposed.extend(blocks.iter().map(|(id, _)| *id));
        }
        for (id, _) in outcomes.iter().filter(|(_, outcome)| outcome.is_waiting()) {
            self.oracle.waiting_since.entry(*id).or_insert(time);
        }
        View { host, number: lattice.last_checkpoint().0 + 1, outcomes, cheats, time }
    }

    /// Checks an entry that the database has taken, unless it only restores an earlier checkpoint.
    pub fn check_policy(&mut self, view: &View, entry: &Entry) -> Checked {
        let (network, number) = (self.fixture.network.clone(), entry.checkpoint().number);
        if number != view.number {
            return Ok(());
        }
        let postings: Vec<Posting> = entry.postings(&network).collect();
        let (mut decision, mut posted) = (Decision::default(), BTreeSet::new());
        for Posting { id, change, .. } in &postings {
            let outcome = view.outcomes.get(id).filter(|outcome| outcome.verdict != Verdict::Lost);
            let Some((outcome, block)) = outcome.zip(self.oracle.blocks.get(id)) else {
                return Err(crate::Violation(format!(
                    "checkpoint {number} anchors {id:?}, which was no unsettled winner"
                )));
            };
            match block.body {
                Body::Send { .. } if outcome.is_waiting() => {
                    ensure!(decision.forced.replace(*id).is_none(), "checkpoint {number} forces two sends");
                    self.check_forced(view, id)?;
                }
                Body::Send { .. } => {
                    ensure!(change.unsigned_abs() == outcome.moved, "{id:?} was {outcome}, and is posted as {change}");
                    let receives = self.oracle.chain(id).filter(|_| outcome.verdict == Verdict::Unfunded);
                    let has_lost = |it: &BlockId| view.outcomes.get(it).is_some_and(|it| it.verdict == Verdict::Lost);
                    decision.written_off.extend(receives.filter_map(|(_, block)| block.source_id()).filter(has_lost));
                }
                Body::Receive { source } if outcome.moved > 0 => {
                    let is_posted = posted.contains(&source) || self.oracle.is_anchored(&source);
                    ensure!(is_posted, "checkpoint {number} anchors {id:?} before its source");
                }
                _ => {}
            }
            posted.insert(*id);
        }
        // Left to chance, a ledger would seldom lose its disk between relying on a rival and anchoring it.
        let is_open = |id: &BlockId| posted.range(super::place(id)).next().is_none();
        if decision.written_off.iter().any(is_open) && !self.is_healed && self.random.percent(70) {
            let (host, delay) = (view.host, Duration::from_millis(self.random.skewed(0..=1500)));
            self.after(delay, move |world| if world.is_healed { Ok(()) } else { world.wipe(host) });
        }
        self.oracle.decisions.insert(entry.tip(&network).hash, decision);
        Ok(())
    }

    fn check_forced(&mut self, view: &View, id: &BlockId) -> Checked {
        let (waited, deadline) = (view.time - self.oracle.waiting_since[id], self.plan.settings.deadline);
        let is_cheats = view.cheats.contains(&id.account);
        ensure!(is_cheats || waited >= deadline, "{id:?} is forced after {waited:?}, and the deadline is {deadline:?}");
        self.coverage.note(match self.hosts.iter().any(|host| host.address == id.account) {
            _ if is_cheats => Event::ForcedCheat,
            true => Event::ForcedHonest,
            false => Event::ForcedAccomplice,
        });
        Ok(())
    }
}
