//! The ledger's policy, judged for each checkpoint against what its signer held when it signed.
//!
//! Anchoring changes no verdict, so no send is rejected merely because its money is slow. The exceptions are the
//! waiting sends whose deadline, if one is set, has passed, each after all the waiting sends upstream of it, and one send a checkpoint
//! that the agency has named, or of a cheat or an account in arrears whose shorter deadline has. And a send is rejected for want of
//! money that has lost a fork only when that fork is anchored. Ten intervals after a cheat's deadline, neither that nor the
//! limit of one holds for his sends.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kestrel_lattice::{BlockId, Body, Posting, Verdict};
use kestrel_ledger::Entry;

use super::Outcome;
use super::standing::CheatsHours;
use crate::scenes::Scene;
use crate::world::World;
use crate::{Checked, Event};

/// See `docs/ledger.md`.
const INTERVALS_OF_GRACE: u32 = 10;

/// What a ledger held when it prepared a request.
pub struct View {
    host: usize,
    /// The number that it would sign.
    pub number: u64,
    /// Its blocks that were not final.
    outcomes: BTreeMap<BlockId, Outcome>,
    cheats: CheatsHours,
    /// See [`World::ledger_time`].
    time: Duration,
}

/// What a checkpoint commits the ledger to, beyond its anchors.
#[derive(Default)]
pub(super) struct Decision {
    pub forced: Vec<BlockId>,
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
        let mut cheats = CheatsHours::default();
        if outcomes.values().any(|outcome| outcome.verdict != Verdict::Applied) {
            let blocks: Vec<_> = lattice.refs(0..lattice.len()).map(|at| (lattice.id(at), lattice.block(at))).collect();
            cheats = self.oracle.accounts_with_cheats_hour(lattice);
            self.oracle.exposed.extend(blocks.iter().map(|(id, _)| *id));
        }
        let view = View { host, number: lattice.last_checkpoint().0 + 1, outcomes, cheats, time };
        let is_new = |id: &BlockId| !self.oracle.waiting_since.contains_key(id);
        let mut held_up = Vec::from_iter(view.outcomes.keys().copied().filter(|id| self.is_waiting_send(&view, id)));
        if view.outcomes.values().any(|outcome| outcome.verdict == Verdict::Lost) {
            // A clock starts only if the ledger does postpone the send, and has a reason to.
            let postponed = lattice.propose(self.plan.settings.most).postponed.into_iter().map(|at| lattice.id(at));
            held_up.extend(postponed.filter(|id| is_new(id) && self.rests_on_postponed_send(&view, &[], id)));
        }
        for id in held_up {
            self.oracle.waiting_since.entry(id).or_insert(time);
        }
        for id in self.held_up_fork_winners(&view) {
            self.oracle.waiting_since.entry(id).or_insert(time);
        }
        view
    }

    /// The blocks that have beaten a rival, in accounts with a block that has been held up and is not final.
    fn held_up_fork_winners(&self, view: &View) -> Vec<BlockId> {
        let (losers, others): (Vec<_>, Vec<_>) =
            view.outcomes.keys().partition(|id| view.outcomes[id].verdict == Verdict::Lost);
        let prev = |id: &BlockId| self.oracle.blocks.get(id).and_then(|block| block.prev_id());
        let forks = BTreeSet::from_iter(losers.into_iter().filter_map(prev));
        let held_up = others.iter().filter(|id| self.oracle.waiting_since.contains_key(id));
        let accounts = BTreeSet::from_iter(held_up.map(|id| id.account));
        let has_won = |id: &BlockId| accounts.contains(&id.account) && prev(id).is_some_and(|it| forks.contains(&it));
        others.into_iter().copied().filter(has_won).collect()
    }

    /// Checks an entry that the database has taken, unless it only restores an earlier checkpoint.
    pub fn check_policy(&mut self, view: &View, entry: &Entry) -> Checked {
        let (network, number) = (self.fixture.network.clone(), entry.checkpoint().number);
        // A gateway gives back a checkpoint without its entry's evidence.
        self.oracle.claimed_losers.split_off(&number);
        if number != view.number {
            return Ok(());
        }
        self.check_losers_stay_lost(view, entry)?;
        if self.touches_closed_account(entry) {
            return self.check_closing_entry(entry);
        }
        let postings: Vec<Posting> = entry.postings(&network).collect();
        let (mut decision, mut posted) = (Decision::default(), BTreeSet::new());
        let (mut forced_alone, mut are_past_grace) = (0, true);
        for Posting { id, change, .. } in &postings {
            let outcome = view.outcomes.get(id).filter(|outcome| outcome.verdict != Verdict::Lost);
            let Some((outcome, block)) = outcome.zip(self.oracle.blocks.get(id)) else {
                return Err(crate::Violation(format!(
                    "checkpoint {number} anchors {id:?}, which was no unsettled winner"
                )));
            };
            match block.body {
                Body::Send { .. } if outcome.is_waiting() => {
                    decision.forced.push(*id);
                    if !self.is_at_or_upstream_of_overdue(view, id) {
                        forced_alone += 1;
                        are_past_grace &= self.is_past_grace(view, id);
                        ensure!(
                            forced_alone == 1 || are_past_grace,
                            "checkpoint {number} forces two sends before their deadline"
                        );
                        self.coverage.note_if(forced_alone == 2, Event::ForcedTogether);
                    }
                    self.check_forced(view, id, &posted)?;
                }
                Body::Send { .. } => {
                    let receives = self.oracle.chain(id).filter(|_| outcome.verdict == Verdict::Unfunded);
                    let has_lost = |it: &BlockId| view.outcomes.get(it).is_some_and(|it| it.verdict == Verdict::Lost);
                    let mut losers =
                        Vec::from_iter(receives.filter_map(|(_, block)| block.source_id()).filter(has_lost));
                    let (cents, mut least) = (change.unsigned_abs(), outcome.moved);
                    if self.is_past_grace(view, id) {
                        let missing = self.postponed_money(view, &postings, id);
                        let open_losers = losers.extract_if(.., |loser| !self.is_beaten(&postings, loser)).count();
                        let is_forced = cents < outcome.moved
                            || open_losers > 0
                            || outcome.verdict == Verdict::Unfunded && missing.is_some();
                        if is_forced {
                            decision.forced.push(*id);
                            self.coverage.note(Event::ForcedThoughPostponed);
                        }
                        least = least.saturating_sub(missing.unwrap_or(0));
                    }
                    ensure!(
                        (least..=outcome.moved).contains(&cents),
                        "{id:?} was {outcome}, and is posted as {change}"
                    );
                    decision.written_off.extend(losers);
                }
                Body::Receive { source } if outcome.moved > 0 => {
                    let is_posted = posted.contains(&source) || self.oracle.is_anchored(&source);
                    let may_wait = || self.rests_on_postponed_send(view, &postings, &source);
                    ensure!(is_posted || may_wait(), "checkpoint {number} anchors {id:?} before its source");
                    self.coverage.note_if(!is_posted, Event::BeforePostponedSource);
                }
                _ => {}
            }
            posted.insert(*id);
        }
        for loser in &decision.written_off {
            ensure!(
                self.is_beaten(&postings, loser),
                "checkpoint {number} rejects a send for want of {loser:?}, which could still win"
            );
        }
        // Left to chance, a ledger would seldom lose its disk just after relying on a rival.
        let is_staged =
            self.plan.scene == Some(Scene::ForksAtTwoLedgers) && !self.oracle.claimed_losers[&number].is_empty();
        if (is_staged || !decision.written_off.is_empty()) && !self.is_healed && self.random.percent(70) {
            let (host, delay) = (view.host, Duration::from_millis(self.random.skewed(0..=1500)));
            self.after(delay, move |world| if world.is_healed { Ok(()) } else { world.wipe(host) });
        }
        self.oracle.decisions.insert(entry.tip(&network).hash, decision);
        Ok(())
    }

    /// A ledger signs only once it knows that each loser which an earlier entry's receives claim has lost.
    fn check_losers_stay_lost(&mut self, view: &View, entry: &Entry) -> Checked {
        let has_lost = |id: &BlockId| view.outcomes.get(id).is_some_and(|it| it.verdict == Verdict::Lost);
        let first_of_this_key = self.replicas.all()[0].first_entries + 1;
        for (earlier, losers) in self.oracle.claimed_losers.range(first_of_this_key..) {
            let unknown = losers.iter().find(|loser| !has_lost(loser) && !self.oracle.is_dead(loser));
            let number = view.number;
            ensure!(unknown.is_none(), "checkpoint {number} is signed as if {unknown:?} had not lost at {earlier}");
        }
        let anchored = entry.postings(&self.fixture.network).filter_map(|it| self.oracle.blocks.get(&it.id));
        let losers = anchored.filter_map(|block| block.source_id()).filter(has_lost).collect();
        self.oracle.claimed_losers.insert(view.number, losers);
        Ok(())
    }

    /// `posted` is what the same checkpoint has anchored before it.
    fn check_forced(&mut self, view: &View, id: &BlockId, posted: &BTreeSet<BlockId>) -> Checked {
        let (waited, settings) = (self.waited(view, id), self.plan.settings);
        let own_wait = view.time - self.oracle.waiting_since[id];
        if view.cheats.covers(id) && waited >= settings.cheat_deadline {
            self.coverage.note_if(own_wait < settings.cheat_deadline, Event::ForcedOnRivalsTime);
            self.coverage.note(Event::ForcedCheat);
            return Ok(());
        }
        // A send cannot be anchored without those before it, and one may have begun to wait since the order (seed 91000505).
        let needs_it = |named: &BlockId| named == id || !self.oracle.is_dead(named) && self.oracle.leads_to(id, named);
        if self.oracle.ordered.iter().any(needs_it) {
            self.coverage.note(Event::ForcedByAgency);
            return Ok(());
        }
        let deadline = settings.deadline.unwrap_or(Duration::MAX);
        ensure!(
            self.is_at_or_upstream_of_overdue(view, id),
            "{id:?} is forced after {waited:?}, and the deadline is {deadline:?}"
        );
        let left = self.waiting_upstream(view, id).into_iter().find(|send| send != id && !posted.contains(send));
        ensure!(left.is_none(), "{id:?} is forced while {left:?}, upstream of it, still waits");
        let is_honest = self.hosts.iter().any(|host| host.address == id.account);
        self.coverage.note(if is_honest { Event::ForcedHonest } else { Event::ForcedAccomplice });
        self.coverage.note_if(waited < deadline, Event::ForcedUpstream);
        self.coverage.note_if(own_wait < deadline && waited >= deadline, Event::ForcedOnRivalsTime);
        Ok(())
    }

    /// Whether a block's past has a rejected send that these postings leave out, after a claim of a loser that could still
    /// win. Such a block may have to wait for that fork, and its claim need not.
    fn rests_on_postponed_send(&self, view: &View, postings: &[Posting], id: &BlockId) -> bool {
        let has = |id: &BlockId, verdict| view.outcomes.get(id).is_some_and(|it| it.verdict == verdict);
        let (mut found, mut queue) = (BTreeSet::from([*id]), vec![*id]);
        while let Some(head) = queue.pop() {
            let mut is_before_rejection = false;
            for (id, block) in self.oracle.chain(&head) {
                let is_rejected = matches!(block.body, Body::Send { .. }) && has(id, Verdict::Unfunded);
                is_before_rejection |= is_rejected && postings.iter().all(|posting| posting.id != *id);
                let Some(source) = block.source_id().filter(|it| view.outcomes.contains_key(it)) else { continue };
                if is_before_rejection && has(&source, Verdict::Lost) {
                    return true;
                }
                if found.insert(source) {
                    queue.push(source);
                }
            }
        }
        false
    }

    /// Whether these postings anchor a rival of a block, or of one before it.
    fn is_beaten(&self, postings: &[Posting], loser: &BlockId) -> bool {
        let has_rival = |id: &BlockId| postings.iter().any(|it| it.id != *id && super::place(id).contains(&it.id));
        self.oracle.chain(loser).any(|(id, _)| has_rival(id))
    }

    /// How much of the money that was claimed before a send these postings lack, because its source is postponed or
    /// moves less than it did. None if no source is or does.
    fn postponed_money(&self, view: &View, postings: &[Posting], send: &BlockId) -> Option<u64> {
        let mut missing = None;
        for source in BTreeSet::from_iter(self.oracle.chain(send).filter_map(|(_, block)| block.source_id())) {
            let Some(outcome) = view.outcomes.get(&source).filter(|it| it.verdict != Verdict::Lost) else { continue };
            let is_paid = matches!(self.oracle.blocks[&source].body, Body::Send { to, .. } if to == send.account);
            let posted = postings.iter().find(|it| it.id == source).map(|it| it.change.unsigned_abs());
            let is_lacking = posted.is_none_or(|cents| cents < outcome.moved);
            if is_paid && is_lacking && self.rests_on_postponed_send(view, postings, &source) {
                missing = Some(missing.unwrap_or(0) + outcome.moved - posted.unwrap_or(0));
            }
        }
        missing
    }

    fn is_past_grace(&self, view: &View, id: &BlockId) -> bool {
        let settings = self.plan.settings;
        view.cheats.covers(id)
            && self.waited(view, id) >= settings.cheat_deadline + settings.interval * INTERVALS_OF_GRACE
    }

    /// No ledger can have seen this send wait or be postponed for longer, or a block on a branch that it has beaten.
    fn waited(&self, view: &View, id: &BlockId) -> Duration {
        let (blocks, waiting_since) = (&self.oracle.blocks, &self.oracle.waiting_since);
        let is_beaten = |other: &BlockId| {
            self.oracle.chain(other).any(|(rival, block)| rival != id && block.prev_id() == blocks[id].prev_id())
        };
        let later = waiting_since.range(*super::place(id).start()..).take_while(|(it, _)| it.account == id.account);
        let beaten = later.filter(|(other, _)| is_beaten(other));
        let own = waiting_since.get(id).map_or(view.time, |since| view.time.min(*since));
        view.time - beaten.fold(own, |first, (_, since)| first.min(*since))
    }

    fn is_at_or_upstream_of_overdue(&self, view: &View, id: &BlockId) -> bool {
        let waiting = view.outcomes.keys().filter(|send| self.is_waiting_send(view, send));
        let deadline = self.plan.settings.deadline.unwrap_or(Duration::MAX);
        let mut overdue = waiting.filter(|send| self.waited(view, send) >= deadline);
        overdue.any(|send| self.waiting_upstream(view, send).contains(id))
    }

    fn is_waiting_send(&self, view: &View, id: &BlockId) -> bool {
        view.outcomes.get(id).is_some_and(Outcome::is_waiting)
            && matches!(self.oracle.blocks[id].body, Body::Send { .. })
    }

    /// A send, and the waiting sends that its money depends on: those before it in its account, those that the
    /// receives before it are waiting for, and so on.
    fn waiting_upstream(&self, view: &View, send: &BlockId) -> BTreeSet<BlockId> {
        let (mut found, mut queue) = (BTreeSet::from([*send]), vec![*send]);
        while let Some(send) = queue.pop() {
            for (id, block) in self.oracle.chain(&send) {
                let is_paid = |source: &BlockId| {
                    let body = self.oracle.blocks.get(source).map(|send| &send.body);
                    matches!(body, Some(Body::Send { to, .. }) if *to == id.account)
                };
                let cause = block.source_id().filter(is_paid).unwrap_or(*id);
                if self.is_waiting_send(view, &cause) && found.insert(cause) {
                    queue.push(cause);
                }
            }
        }
        found
    }
}
