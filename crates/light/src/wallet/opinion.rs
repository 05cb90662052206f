//! What a certified node's word means for a payment to the owner.
//!
//! A check fails only for something that the node holds against the payment, and never for something that it lacks. A node that
//! is cut off lacks whatever has been settled elsewhere since, and no wallet can give it that. It may still hold a rival of a
//! provisional send that funds the payment. So if it cannot judge a payment, the wallet asks it about each of those *sources*.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kestrel_lattice::{BlockId, Keyring, Verdict};
use kestrel_proof::{Builder, Evidence, Prover};
use kestrel_sync::{Clock, Timer};
use kestrel_wallet::Check;
use kestrel_wallet::advice::Basis;
use kestrel_wallet::provenance::{Search, TRACE_BUDGET};

use super::checks::{Objection, base_of};
use super::provenance::LightChains;
use super::{Entry, LightWallet};
use crate::{Destination, DisputeState, SignedConfirmation, Standing};

/// A query has so many bytes of leaves for a node that is behind them.
const LEAVES_BYTES: usize = 8 << 10;

/// What a certified node has said of one send.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Opinion {
    /// It knows something against the payer or the money.
    Risky,
    /// It has only seen a newer leaf of the payer's first. That says nothing of a payment which the owner had before.
    Overtaken,
    /// It gives the send this verdict, which is not `waiting`.
    Decided(Verdict),
    /// It has yet to get the send or the money for it, and can get them.
    NotYet,
    /// It is waiting for a backlog, for as long as its own owner must.
    AwaitsBacklog,
    /// It is cut off, lacks blocks that the send rests on, and knows nothing against the payer.
    CannotJudge,
}

impl Opinion {
    /// `base` is the sequence number from which the wallet could give the node the payer's chain.
    pub fn of(standing: &Standing, signed: &SignedConfirmation, base: u32) -> Self {
        let is_cut_off = signed.confirmation.destination != Destination::Ledger;
        match standing.judgement.map(|judgement| judgement.verdict) {
            _ if standing.is_overtaken() => Self::Overtaken,
            _ if standing.is_risky => Self::Risky,
            None if is_cut_off && standing.head.map_or(0, |head| head.seq) < base => Self::CannotJudge,
            Some(Verdict::Waiting) if is_cut_off && standing.head.is_some() => Self::CannotJudge,
            Some(Verdict::Waiting) if is_cut_off => Self::AwaitsBacklog,
            None | Some(Verdict::Waiting) => Self::NotYet,
            Some(verdict) => Self::Decided(verdict),
        }
    }
}

/// The sources of the payments that a certified node cannot judge.
#[derive(Default)]
pub(super) struct SourceChecks {
    /// For each payment, the last source from each account. That stands for the account's earlier ones.
    by_payment: BTreeMap<BlockId, Vec<BlockId>>,
    /// All those sources.
    sources: BTreeSet<BlockId>,
    /// Those that the node has not looked at since a payment needed them.
    awaited: BTreeSet<BlockId>,
}

impl SourceChecks {
    pub fn contains(&self, source: &BlockId) -> bool {
        self.sources.contains(source)
    }

    pub fn awaits(&self, source: &BlockId) -> bool {
        self.awaited.contains(source)
    }

    /// Forgets all but the payments that are still provisional.
    pub fn retain(&mut self, is_provisional: impl Fn(&BlockId) -> bool) {
        self.by_payment.retain(|send, _| is_provisional(send));
        self.sources = self.by_payment.values().flatten().copied().collect();
        self.awaited.retain(|source| self.sources.contains(source));
    }
}

/// The unclaimed or disputed payments that a certified node has yet to judge. A stall is told to wait for each for a limited time.
#[derive(Default)]
pub(super) struct Delays {
    /// When each one's check began, or None once its time is up.
    since: BTreeMap<BlockId, Option<Duration>>,
    /// The wallet's revision when they were last looked for.
    revision: u64,
}

impl Delays {
    /// Each payment, with when its check began unless its time is up.
    pub fn iter(&self) -> impl Iterator<Item = (BlockId, Option<Duration>)> {
        self.since.iter().map(|(send, since)| (*send, *since))
    }
}

impl LightWallet {
    /// Ends the delays that have lasted as long as a check may. A later word still counts.
    pub(super) fn end_delays(&mut self, clock: &Clock) {
        if self.delays.revision != self.revision {
            let mut since = BTreeMap::new();
            for (send, entry) in self.payments.open_entries() {
                let is_bounded = entry.claim.is_none() || self.rests_on_dispute(send);
                if is_bounded && self.check_by_opinion(send, entry) == Some(Check::Delayed) {
                    let began = self.checks.pending_since(send).unwrap_or(clock.now());
                    since.insert(*send, self.delays.since.get(send).copied().unwrap_or(Some(began)));
                }
            }
            self.delays = Delays { since, revision: self.revision };
        }
        let is_over = |since: &Option<Duration>| since.is_some_and(|at| clock.has_listened(Timer::LongestCheck, at));
        let over = self.delays.since.iter().filter(|(_, since)| is_over(since)).map(|(send, _)| *send);
        for send in Vec::from_iter(over) {
            // A node in reach that awaits a backlog gets as long as its own owner gives it.
            let awaits_backlog = self.node_awaits_backlog(&send) && self.reach.proved.is_some();
            let since = self.delays.since[&send];
            if !awaits_backlog || since.is_some_and(|at| clock.has_listened(Timer::ClaimedCheckpoints, at)) {
                self.delays.since.insert(send, None);
                self.revision += 1;
            }
        }
    }

    /// Whether a cut-off node is still waiting for a backlog that bears on a payment.
    fn node_awaits_backlog(&self, send: &BlockId) -> bool {
        if !self.rests_on_dispute(send) {
            return self.opinion(send) == Some(Opinion::AwaitsBacklog);
        }
        let is_cut_off = self.checks.word(send).is_some_and(|(_, by)| by != Destination::Ledger);
        let mut states = self.with_sources(send).flat_map(|id| self.checks.disputes.of(id));
        is_cut_off && states.any(|state| state == DisputeState::Open)
    }

    /// Whether a certified node has disputed a payment or one of its sources, and nothing has ended that.
    fn rests_on_dispute(&self, send: &BlockId) -> bool {
        !self.checks.has_gateways_verdict(send) && self.with_sources(send).any(|id| self.checks.is_disputed(id))
    }

    /// Whether a node's dispute or warning still stands against an earlier block of the payer's, or against a source's account.
    /// Whatever rejects one block can reject all that follow it, and only the ledger can tell otherwise.
    pub(super) fn inherits_doubt(&self, send: &BlockId) -> bool {
        if self.checks.has_gateways_verdict(send) {
            return false;
        }
        self.objections(send).any(|objection| objection.block.seq < send.seq)
            || self.with_sources(send).skip(1).any(|source| self.is_source_doubted(source, send))
    }

    /// A word against a later block counts too, since its cause may lie further back. Only that node can tell how far.
    fn is_source_doubted(&self, source: &BlockId, send: &BlockId) -> bool {
        let (last, speaker) = (BlockId { seq: u32::MAX, ..*source }, self.checks.cut_off_speaker(send));
        self.objections(source).next().is_some() || self.objections(&last).any(|it| Some(it.node) != speaker)
    }

    /// Those of [`super::checks::Checks::objections`] that the ledger has not decided. To be overtaken counts only against
    /// a payment that it has kept the owner from claiming.
    fn objections(&self, id: &BlockId) -> impl Iterator<Item = Objection> {
        let is_unclaimed = |block: &BlockId| self.payments.get(block).is_some_and(|entry| entry.claim.is_none());
        let undecided = self.checks.objections(id).filter(|it| !self.is_settled_past(&it.block));
        undecided.filter(move |it| !it.is_overtaken || is_unclaimed(&it.block))
    }

    /// Whether the ledger is known to have decided this sequence number of the block's account.
    pub(super) fn is_settled_past(&self, id: &BlockId) -> bool {
        self.payments.get(id).is_some_and(|entry| entry.judgement.is_final)
            || self.held().covered_since(id).is_some()
            || self.held().judge_block(id).is_final
    }

    /// The blocks whose disputes still count against the later blocks of their accounts.
    pub fn disputed_blocks(&self) -> impl Iterator<Item = BlockId> {
        let unresolved = self.checks.disputes.unresolved().copied();
        unresolved.filter(|id| self.checks.is_disputed(id) && !self.is_settled_past(id))
    }

    /// A payment, and those of its sources that it has asked about and that are still provisional.
    fn with_sources<'a>(&'a self, send: &'a BlockId) -> impl Iterator<Item = &'a BlockId> {
        let sources = self.source_checks.by_payment.get(send).into_iter().flatten();
        [send].into_iter().chain(sources.filter(|source| !self.held().judge_block(source).is_final))
    }

    /// Whether some payment waits until a certified node has a backlog. That wait is bounded, and the payment is then unanswered.
    pub fn awaits_backlog(&self) -> bool {
        self.payments.open_entries().any(|(send, entry)| {
            let is_held_up = self.rests_on_dispute(send)
                || entry.claim.is_none() && self.opinion(send) == Some(Opinion::AwaitsBacklog);
            let is_waiting = || matches!(self.certified_check(send, entry), Some(Check::Pending | Check::Delayed));
            is_held_up && !entry.judgement.is_final && is_waiting()
        })
    }

    /// The check that certified nodes' words give a provisional payment. None if they leave it unchecked.
    pub(super) fn certified_check(&self, send: &BlockId, entry: &Entry) -> Option<Check> {
        if self.checks.is_pending(send) {
            let is_late = self.checks.is_late(send) && entry.claim.is_none();
            return Some(if is_late { Check::Unanswered } else { Check::Pending });
        }
        match self.check_by_opinion(send, entry) {
            // Only a gateway sees the payments of every village. Two kiosks could each pass one half of a double spend.
            None | Some(Check::Passed) if self.checks.is_unanswered(send) && entry.claim.is_none() => {
                Some(Check::Unanswered)
            }
            None | Some(Check::Passed) if self.inherits_doubt(send) => Some(Check::Unanswered),
            Some(Check::Delayed) if self.delays.since.get(send) == Some(&None) => Some(Check::Unanswered),
            check => check,
        }
    }

    fn check_by_opinion(&self, send: &BlockId, entry: &Entry) -> Option<Check> {
        match self.check_apart_from_disputes(send, entry) {
            None | Some(Check::Passed) if self.rests_on_dispute(send) => Some(Check::Delayed),
            check => check,
        }
    }

    fn check_apart_from_disputes(&self, send: &BlockId, entry: &Entry) -> Option<Check> {
        let ours = self.shown_verdict(send, entry).verdict;
        match self.opinion(send)? {
            Opinion::Decided(theirs) if theirs == ours => Some(Check::Passed),
            // This wallet only lacks the proof. The node has not disagreed, and the payment waits for that anyway.
            Opinion::Decided(Verdict::Applied) if ours == Verdict::Waiting => None,
            Opinion::Overtaken if entry.claim.is_some() => self.check_of_sources(send, entry),
            Opinion::Risky | Opinion::Overtaken | Opinion::Decided(_) => Some(Check::Failed),
            Opinion::NotYet | Opinion::AwaitsBacklog => Some(Check::Delayed),
            // The sources that it once rested on say nothing of a payment that waits here too.
            Opinion::CannotJudge if ours == Verdict::Waiting => None,
            Opinion::CannotJudge => self.check_of_sources(send, entry),
        }
    }

    fn check_of_sources(&self, send: &BlockId, entry: &Entry) -> Option<Check> {
        let mut check = None;
        for source in self.source_checks.by_payment.get(send)? {
            if self.held().judge_block(source).is_final {
                continue;
            }
            match self.opinion(source) {
                None | Some(Opinion::NotYet | Opinion::AwaitsBacklog | Opinion::CannotJudge) => {}
                Some(Opinion::Decided(Verdict::Applied) | Opinion::Overtaken) => {}
                Some(Opinion::Risky | Opinion::Decided(_)) => return Some(Check::Failed),
            }
            // A later payment may need the same source, and must not take back the advice on one that is claimed.
            if entry.claim.is_none() && self.source_checks.awaits(source) {
                check = Some(Check::Delayed);
            }
        }
        check
    }

    /// What the check of a payment rests on.
    pub(super) fn basis(&self, send: &BlockId) -> Basis {
        let Some(word) = self.checks.word(send) else { return Basis::Nothing };
        // A start does not look for the sources of a claimed payment again.
        let is_claimed = self.payments.get(send).is_none_or(|entry| entry.claim.is_some());
        let mut sources = self.source_checks.by_payment.get(send).into_iter().flatten();
        let awaits_source = !is_claimed && sources.any(|source| self.source_checks.awaits(source));
        // Wallet logs have hashes of this pair.
        let rests_on_doubt = self.rests_on_dispute(send) || self.inherits_doubt(send);
        let bytes = postcard::to_stdvec(&(word, rests_on_doubt)).expect("plain data always serialises");
        let words = self.held().network().subject(&bytes);
        if awaits_source { Basis::AwaitsSource(words) } else { Basis::Words(words) }
    }

    pub(super) fn opinion(&self, send: &BlockId) -> Option<Opinion> {
        self.checks.opinion(send, base_of(self.held(), send))
    }

    /// Follows up a report that [`super::checks::Checks`] has just heard.
    pub(super) fn hear_of_sources(&mut self, signed: &SignedConfirmation) {
        for standing in &signed.confirmation.blocks {
            if self.payments.get(&standing.id).is_some_and(|entry| entry.claim.is_none()) {
                self.ask_about_sources(standing.id);
            }
        }
        for Standing { id, .. } in &signed.confirmation.blocks {
            if self.source_checks.awaits(id)
                && !matches!(self.opinion(id), Some(Opinion::NotYet | Opinion::AwaitsBacklog))
            {
                self.source_checks.awaited.remove(id);
                self.revision += 1;
            }
        }
    }

    /// Finds the sources again after a start. Those of a claimed payment matter only if a node has warned of something.
    pub(super) fn resume_source_checks(&mut self) {
        let has_warning = self.checks.has_warning();
        let open = self.payments.open_entries().filter(|(_, entry)| has_warning || entry.claim.is_none());
        for send in Vec::from_iter(open.map(|(send, _)| *send)) {
            self.ask_about_sources(send);
        }
    }

    /// Begins to ask about the sources of a payment, if it counts here and the node cannot judge it. So it does if any
    /// node has spoken against the account of one of them, since no word on the payment alone is then enough.
    pub(super) fn ask_about_sources(&mut self, send: BlockId) {
        let counts = self.payments.get(&send).is_some_and(|it| it.judgement.moved > 0 && !it.judgement.is_final);
        if !counts || self.source_checks.by_payment.contains_key(&send) {
            return;
        }
        let cannot_judge = self.opinion(&send) == Some(Opinion::CannotJudge);
        if !cannot_judge && !self.checks.doubts_others_than(&send.account) {
            return;
        }
        let mut search = Search::through(LightChains(self), TRACE_BUDGET);
        search.of(send);
        let mut last_of_each = BTreeMap::from_iter(search.sources().iter().map(|source| (source.account, *source)));
        last_of_each.retain(|account, _| ![self.me, send.account].contains(account));
        let sources = Vec::from_iter(last_of_each.into_values());
        let is_doubted = |source| self.checks.is_disputed(source) || self.is_source_doubted(source, &send);
        if !cannot_judge && !sources.iter().any(is_doubted) {
            return;
        }
        for source in &sources {
            self.watches.add(*source, Duration::ZERO, true);
        }
        self.source_checks.sources.extend(&sources);
        self.source_checks.awaited.extend(&sources);
        self.source_checks.by_payment.insert(send, sources);
        self.revision += 1;
    }

    /// The payers' leaves, for those of these payments that a cut-off node has just been unable to take. It cannot judge by
    /// them, but they show it if one of those payers goes on to replay an older state at another stall.
    pub(super) fn leaves_beyond_node<'a>(&self, sends: impl Iterator<Item = &'a BlockId>) -> Evidence {
        let mut builder = Builder::new(self.held(), LEAVES_BYTES);
        for send in sends {
            let is_just_lacking = self.watches.get(send).is_some_and(|watch| watch.is_lacking() && watch.repeats == 0);
            if is_just_lacking
                && self.opinion(send) == Some(Opinion::CannotJudge)
                && let Some(base) = self.held().start_before(send)
            {
                _ = builder.whole(usize::MAX, |builder| builder.add_base(base.id(), &[], 0));
            }
        }
        builder.finish_message()
    }
}
