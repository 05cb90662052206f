//! What a light wallet asks full nodes, and what it makes of their reports.
//!
//! It watches every block whose future it must know: the last block of each unsettled branch that it holds, its owner's
//! open payments, the blocks that it has witnessed, and blocks of hers or to her that it has only heard of. A query asks
//! how the watched blocks stand. Where the node lacks one, the next query brings it. Where the node's verdict differs from
//! the wallet's, the next query asks for the proof. That goes on, more and more slowly, until a leaf settles the block.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kestrel_lattice::{Address, BlockId, Hash, Keyring, Verdict};
use kestrel_proof::{Base, Builder, Evidence, Judgement, PartialLattice, Verified};
use kestrel_sync::{Clock, Meter, Peer, Timer};
use kestrel_wallet::View;

use super::memory::RETURNED_BLOCKS;
use super::queries::{Asked, Queries, Turn};
use super::watch::{Watch, Watches};
use super::{LightWallet, Record};
use crate::query::{MOST_BLOCKS, MOST_WANTS};
use crate::relay::kilobytes;
use crate::{Answer, Confirmation, Destination, Item, Query, Question, Reach, Relay, Report, Router, Standing, Want};

/// A query takes no further page of a chain once it has this many bytes.
const ENOUGH_BYTES: usize = 32 << 10;
/// So many blocks go before one that is sent unasked.
const GUESSED_BLOCKS: u32 = 3;
/// A certified node's state root is fresh if no root that the wallet knows is more than this many minutes newer.
const FRESH_MINUTES: u32 = 10;
/// The owner's leaf is fetched again once it is this many minutes old, so that her payees see a recent proof.
const LEAF_MINUTES: u32 = 60;
/// The kilobytes that may be fetched in vain for one payer's payments: at once, and then in a day.
const WASTED_KB: (u32, u32) = (1 << 10, 1 << 10);

/// What the wallet has asked and been told since it started.
pub(super) struct Asking {
    seed: [u8; 32],
    challenges: u64,
    queries: Queries,
    watches: Watches,
    /// The held blocks that a certified node has called final.
    finished: BTreeSet<BlockId>,
    /// The payments to the owner that the reports on the last query have listed.
    incoming: BTreeSet<BlockId>,
    /// The owner's last block at the node that answered last, unless her account is not open there.
    reported_head: Option<BlockId>,
    /// The number of the root of the owner's last leaf that came in a report, and whether a certified node sent it.
    reported_leaf: Option<(u64, bool)>,
    /// The owner's highest block at any certified node, and when the first of them answered.
    certified_head: Option<(BlockId, Duration)>,
    /// Whether it has been restored in this run, and has yet to ask for the proof of some payment that she has claimed.
    is_fetching_first_proofs: bool,
    /// Whether a certified node has answered that has a fresh state root, and is as good as any that a route claims.
    has_fresh_answer: bool,
    /// What the router last said.
    reach: Reach,
    /// When a certified node last answered.
    answered_at: Option<Duration>,
    wasted: Meter,
}

/// How soon a newly watched block is asked about.
enum Urgency {
    /// Somebody is waiting for it. It goes first, and is sent to the node unasked.
    Awaited,
    /// After those.
    Next,
    /// In a few seconds, by when something else may have settled the question.
    Soon,
    /// Only now and then.
    Idle,
}

/// What a report has brought for the owner.
#[derive(Default)]
pub struct Received {
    /// What it proved.
    pub evidence: Verified,
    /// Her blocks that the node holds durably, the highest first, each with that node's address.
    pub confirmed: Vec<(BlockId, Address)>,
}

impl Asking {
    pub fn new(seed: [u8; 32]) -> Self {
        Self {
            seed,
            challenges: 0,
            queries: Queries::default(),
            watches: Watches::default(),
            finished: BTreeSet::new(),
            incoming: BTreeSet::new(),
            reported_head: None,
            reported_leaf: None,
            certified_head: None,
            is_fetching_first_proofs: false,
            has_fresh_answer: false,
            reach: Reach::default(),
            answered_at: None,
            wasted: Meter::new(WASTED_KB.0, Duration::from_hours(24) / WASTED_KB.1),
        }
    }

    /// Forgets all that it was told.
    pub fn start_again(&mut self) {
        *self = Self { challenges: self.challenges, ..Self::new(self.seed) };
    }

    pub fn is_finished(&self, id: &BlockId) -> bool {
        self.finished.contains(id)
    }

    /// Whether a certified node has said that it holds a watched block.
    pub fn is_confirmed(&self, id: &BlockId) -> bool {
        self.is_finished(id) || self.watches.get(id).is_some_and(|watch| watch.confirmed_at.is_some())
    }

    pub fn certified_head(&self) -> Option<BlockId> {
        self.certified_head.map(|(head, _)| head)
    }

    pub fn may_reach_certified_node(&self) -> bool {
        self.reach.claimed.is_some()
    }

    pub fn has_working_route(&self) -> bool {
        self.reach.is_working
    }

    /// Whether a certified node has answered lately, so that the route is at worst slow.
    pub fn is_served(&self, clock: &Clock) -> bool {
        self.answered_at.is_some_and(|at| clock.now() < at + Timer::LongestCheck.period())
    }

    pub fn is_fetching_first_proofs(&self) -> bool {
        self.is_fetching_first_proofs
    }

    pub fn awaits_proof_of_funds(&self) -> bool {
        self.queries.awaited().any(|want| matches!(want.item, Item::Payment(_)))
    }

    fn challenge(&mut self) -> [u8; 16] {
        self.challenges += 1;
        let hash = blake3::keyed_hash(
            &blake3::derive_key("kestrel 2027 query challenge", &self.seed),
            &self.challenges.to_le_bytes(),
        );
        std::array::from_fn(|i| hash.as_bytes()[i])
    }
}

/// Which blocks are watched.
impl LightWallet {
    /// Watches a block if it matters.
    pub(super) fn watch(&mut self, clock: &Clock, id: BlockId) {
        if !self.matters(&id) {
            return;
        }
        let (due_at, is_sent_unasked) = match self.urgency(&id) {
            Urgency::Awaited => (Duration::ZERO, id.account == self.me || self.asking.may_reach_certified_node()),
            Urgency::Next => (clock.now(), false),
            Urgency::Soon => (clock.now() + Timer::OthersBlock.period(), false),
            Urgency::Idle => (clock.now() + self.asking.watches.idle_pause(), false),
        };
        self.asking.watches.add(id, due_at, is_sent_unasked);
    }

    fn urgency(&self, id: &BlockId) -> Urgency {
        let Some(entry) = self.payments.get(id) else {
            // Another account's block is probably being delivered by its own payer at this moment.
            let is_hers = id.account == self.me || self.asking.incoming.contains(id);
            return if is_hers { Urgency::Awaited } else { Urgency::Soon };
        };
        let is_waiting = entry.judgement == Judgement::WAITING;
        if id.account == self.me {
            // The proof of her last send proves all before it, and her own leaf will settle them.
            let is_last = self.payments.sent_from(id.seq + 1).next().is_none();
            return match (self.is_unsettled_tip(id) || is_waiting && is_last, is_waiting) {
                (true, _) => Urgency::Awaited,
                (false, true) => Urgency::Soon,
                (false, false) => Urgency::Idle,
            };
        }
        if entry.judgement.is_final || self.asking.is_confirmed(id) {
            Urgency::Idle
        } else if entry.claim.is_some() && is_waiting || entry.judgement.moved == 0 && !is_waiting {
            Urgency::Next
        } else {
            Urgency::Awaited
        }
    }

    pub(super) fn watch_tips(&mut self, clock: &Clock, account: Address) {
        for tip in self.unsettled_tips(account) {
            if self.asking.watches.get(&tip).is_none() {
                self.watch(clock, tip);
                self.spreading.note_unconfirmed(clock, account);
            }
        }
    }

    /// The owner's leaf shows only part of its lists. If that leaves a payment open, the next query asks about it.
    pub(super) fn ask_about_covered_payments(&mut self) {
        for (send, entry) in self.payments.open_entries() {
            let own_block = if send.account == self.me { Some(*send) } else { entry.claim };
            if own_block.is_some_and(|id| self.holdings.held.covered_since(&id).is_some()) {
                self.asking.watches.add(*send, Duration::ZERO, false);
            }
        }
    }

    /// Drops what it knows of the blocks that compaction has dropped.
    pub(super) fn forget_watches(&mut self) {
        let mut watches = std::mem::take(&mut self.asking.watches);
        watches.retain(|id| self.matters(id));
        self.asking.watches = watches;
        self.asking.finished.retain(|id| self.holdings.held.is_tip(id));
    }

    /// The last blocks of an account's branches that are not known to be final. An `open` can be one.
    pub(super) fn unsettled_tips(&self, account: Address) -> Vec<BlockId> {
        let tips = self.held().tips(account).chain([self.held().network().open_id(account)]);
        tips.filter(|tip| self.is_unsettled_tip(tip)).collect()
    }

    pub(super) fn is_unsettled_tip(&self, id: &BlockId) -> bool {
        self.held().is_tip(id) && !self.held().is_anchored(id) && !self.asking.is_finished(id)
    }

    fn matters(&self, id: &BlockId) -> bool {
        match self.payments.get(id) {
            Some(entry) if entry.closed_at.is_none() => return true,
            None if self.asking.incoming.contains(id) => return true,
            _ => {}
        }
        // The leaf of a block that was brought from where the ledger is out of reach may have to be taken back there.
        let is_uncovered_tip = self.held().is_tip(id) && self.held().covered_since(id).is_none();
        let awaits_leaf = is_uncovered_tip && (id.account == self.me || self.spreading.is_from_afar(&id.account));
        awaits_leaf || self.is_unsettled_tip(id) || self.holdings.is_duty(id) || self.lacks_own(id)
    }

    /// Whether this is a block of the owner's that she must get back.
    fn lacks_own(&self, id: &BlockId) -> bool {
        let is_reported =
            [self.asking.reported_head, self.asking.certified_head(), self.unrooted_own].contains(&Some(*id));
        Some(*id) == self.payments.memory.missing || is_reported && !self.view().holds(id)
    }

    /// Whether the node is thought to lack a block that the wallet can give it.
    fn must_deliver(&self, id: &BlockId, watch: &Watch) -> bool {
        let is_lacking = watch.standing.map_or(watch.is_news, |standing| standing.judgement.is_none());
        let is_held = self.held().holds(id) || self.held().is_tip(id);
        is_lacking && is_held && !self.held().is_anchored(id) && !self.is_being_delivered(watch)
    }

    /// Whether another certified node has confirmed a block that this one lacks, and has not had long to deliver it.
    ///
    /// When a partition heals, that node sends a whole village's blocks in a few bytes each. But if the wallet has come to
    /// a new neighbour since, it may have walked out of the partition itself.
    fn is_being_delivered(&self, watch: &Watch) -> bool {
        let has_stayed =
            watch.confirmed_at.zip(self.asking.reach.next_hop_since).is_some_and(|(at, since)| since <= at);
        has_stayed && watch.repeats == 0 && watch.standing.is_some_and(|standing| standing.judgement.is_none())
    }

    /// What the node could prove about a watched block, and the wallet has use for.
    fn wants(&self, clock: &Clock, id: &BlockId, watch: &Watch) -> Vec<Want> {
        let held = self.held();
        let known = if held.holds(id) { Some(*id) } else { None };
        if Some(*id) == self.payments.memory.missing {
            return vec![Want { item: Item::Tail(*id, RETURNED_BLOCKS), known }];
        }
        if self.lacks_own(id) {
            // The second shows at once that the block exists, however many pages lead up to it.
            return vec![
                Want { item: Item::Chain(*id), known: held.head(&self.me) },
                Want { item: Item::Tail(*id, 1), known },
            ];
        }
        let theirs = watch.standing.and_then(|standing| standing.judgement);
        let entry = self.payments.get(id).filter(|entry| entry.closed_at.is_none());
        if entry.is_none() && !self.asking.incoming.contains(id) {
            // The ledger anchors an account up to a last block that goes on waiting, so that leaf is worth having too.
            let is_stuck = watch.repeats > 0 && theirs.is_some_and(|theirs| theirs.verdict == Verdict::Waiting);
            let wants_leaf = id.account != self.me && (is_stuck || theirs.is_some_and(|theirs| theirs.is_final));
            return if wants_leaf { vec![Want { item: Item::Leaf(*id), known }] } else { Vec::new() };
        }

        let ours = entry.map_or(Judgement::WAITING, |entry| entry.judgement);
        let differs = match (watch.standing, theirs) {
            (_, Some(theirs)) => theirs != ours && !ours.is_final || known.is_none() && entry.is_none(),
            (Some(standing), None) => known.is_none() && standing.head.is_some_and(|head| head.seq >= id.seq),
            (None, None) => ours == Judgement::WAITING,
        };
        // A payer can sign any number of payments whose proofs do not fit. Bad news and finality are always fetched.
        let is_metered = ours == Judgement::WAITING && !theirs.is_some_and(|theirs| theirs.is_final);
        let has_budget = !is_metered || self.asking.wasted.left(clock.now(), &id.account) > 0;
        let known = known.or(held.head(&id.account).filter(|head| head.seq > 0 && head.seq < id.seq));
        if differs && has_budget { vec![Want { item: Item::Payment(*id), known }] } else { Vec::new() }
    }
}

/// Queries.
impl LightWallet {
    /// Begins to ask whether an address is enrolled, if a certified node is in reach and the wallet does not know.
    pub fn look_up_payee(&mut self, clock: &Clock, router: &Router, payee: Address) {
        if router.is_working() && self.held().key_of(&payee).is_none() {
            self.payees.look_up(clock, payee);
        }
    }

    /// Takes note of the router's latest choice.
    pub fn follow_route(&mut self, clock: &Clock, router: &Router) {
        if self.asking.queries.follow_route(router) {
            self.asking.watches.restart(clock.now());
        }
        self.asking.reach = router.reach(clock);
        self.checks.follow_routes(clock, self.asking.reach);
    }

    /// Gives the relay the queries that are due. They may leave once the owner's wallet log is synced.
    pub fn ask(&mut self, clock: &Clock, router: &Router, relay: &mut Relay) {
        self.payees.poll(clock);
        self.poll_restoring(clock);
        if self.checks.end_waits(clock) {
            self.revision += 1;
        }
        let slow = self.checks.take_slow(clock);
        for send in &slow {
            self.asking.watches.add(*send, Duration::ZERO, true);
        }

        self.ask_on_route(clock, router, relay);
        let neighbours = if slow.is_empty() { Vec::new() } else { self.asking.queries.free_for_retry(clock, router) };
        if !neighbours.is_empty() {
            let slow = Vec::from_iter(slow.into_iter().take(MOST_BLOCKS).map(|send| (send, true)));
            let (query, asked) = self.sign_query(clock, &slow, true);
            self.asking.queries.retry(clock, self.holdings.held.network(), relay, &neighbours, query, asked);
        }
    }

    fn ask_on_route(&mut self, clock: &Clock, router: &Router, relay: &mut Relay) {
        let turn = self.asking.queries.turn(clock, router, relay);
        if turn == Turn::Wait {
            return;
        }
        let mut watches = std::mem::take(&mut self.asking.watches);
        let blocks = watches.first(clock, |id| self.matters(id));
        self.asking.watches = watches;
        let has_question = blocks.iter().any(|(_, is_due)| *is_due) || self.payees.unanswered().next().is_some();
        if turn == Turn::Due || has_question {
            let (query, asked) = self.sign_query(clock, &blocks, false);
            self.asking.queries.send(clock, self.holdings.held.network(), relay, query, asked);
        }
    }

    /// `blocks` are those to ask about, each with whether it is due.
    fn sign_query(&mut self, clock: &Clock, blocks: &[(BlockId, bool)], is_retry: bool) -> (Query, Asked) {
        let due = Vec::from_iter(blocks.iter().filter(|(_, is_due)| *is_due).map(|(id, _)| *id));
        let (mut asked, evidence) = self.gather(clock, &due);
        if is_retry {
            // It goes through every neighbour, and most often because links are congested, so its answer must be small.
            asked.wants.clear();
        }
        let question = Question {
            challenge: self.asking.challenge(),
            asker: self.me,
            is_retry,
            pause_seconds: self.asking.queries.congestion().as_secs() as u8,
            leaf: self.recent_leaf(),
            blocks: blocks.iter().map(|(id, _)| *id).collect(),
            wants: asked.wants.clone(),
            payees: asked.payees.clone(),
        };
        (Query::sign(self.held().network(), &self.key, question, evidence), asked)
    }

    /// The wants and the blocks to deliver for as many of the due watches as one query has room for.
    fn gather(&self, clock: &Clock, due: &[BlockId]) -> (Asked, Evidence) {
        let watched = due.iter().filter_map(|id| Some((*id, *self.asking.watches.get(id)?)));
        let watched = Vec::from_iter(watched);
        let mut delivered = BTreeSet::from_iter(self.asking.reported_head);
        for (_, watch) in &watched {
            delivered.extend(watch.page_end.into_iter().chain(watch.standing.and_then(|standing| standing.head)));
        }
        let mut builder: Builder<PartialLattice> = Builder::new(self.held(), Evidence::MOST_BYTES * 3 / 4);
        // Of a block that goes unasked, the node most likely lacks only the last few before it.
        let mut guessed = BTreeMap::new();
        for (id, _) in watched.iter().filter(|(_, watch)| watch.standing.is_none()) {
            let is_known = id.account == self.me && self.asking.reported_head.is_some();
            if !is_known {
                guessed.insert(id.account, id.seq.saturating_sub(GUESSED_BLOCKS));
            }
        }
        builder.skip(move |id| delivered.contains(id) || guessed.get(&id.account).is_some_and(|first| id.seq < *first));

        let mut asked = Asked { payees: self.payees.unanswered().take(MOST_WANTS).collect(), ..Asked::default() };
        for (id, watch) in watched {
            let (wants, must_deliver) = (self.wants(clock, &id, &watch), self.must_deliver(&id, &watch));
            if asked.wants.len() + wants.len() > MOST_WANTS || must_deliver && builder.bytes() >= ENOUGH_BYTES {
                continue;
            }
            let page_end =
                if must_deliver { builder.whole(usize::MAX, |it| it.add_chain_page(&id)).ok() } else { None };
            asked.blocks.insert(id, page_end);
            asked.wants.extend(wants);
        }
        // A node takes blocks only from an asker that it knows to be enrolled.
        if builder.bytes() > 0 && self.asking.reported_head.is_none() {
            _ = builder.add_base((self.me, 0), &[], 0);
        }
        let evidence = builder.finish_message().for_full_node();
        (asked, evidence)
    }

    /// The digest of the owner's newest leaf, unless she wants it again: under a newer root, or showing more.
    fn recent_leaf(&self) -> Option<Hash> {
        let proof = self.held().leaves(&self.me).next()?;
        // Any neighbour can show her the leaf with its lists hidden, and the digest is the same.
        let is_reported = self.asking.reported_leaf.is_some_and(|(number, is_certified)| {
            number == proof.number && (is_certified || !self.asking.may_reach_certified_node())
        });
        if !is_reported && !proof.leaf.is_complete() {
            return None;
        }
        let age = self.minute().saturating_sub(self.held().root(proof.number)?.minute);
        if age <= LEAF_MINUTES { Some(proof.leaf.digest()) } else { None }
    }

    /// The ledger's clock, as far as the wallet knows.
    pub(super) fn minute(&self) -> u32 {
        self.root.map_or(0, |root| root.minute)
    }
}

/// Reports.
impl LightWallet {
    /// Takes a report that has come through the neighbour with this address.
    pub fn hear_report(&mut self, clock: &Clock, (peer, from): (Peer, Address), answer: Answer) -> Received {
        let Some(asked) = self.asking.queries.hear(clock, peer, &answer) else { return Received::default() };
        let (Report { signed, evidence }, destination) = (*answer.report, answer.destination);
        let (confirmation, is_certified) = (&signed.confirmation, destination.is_trusted());
        let bytes = evidence.bytes();
        // False evidence is the signer's doing, and the neighbour may be an honest relay.
        let evidence =
            if is_certified { self.admit_certified(clock, evidence) } else { self.admit(clock, from, evidence) };
        let mut received = Received { evidence: evidence.unwrap_or_default(), confirmed: Vec::new() };

        for base in received.evidence.bases() {
            if let Base::Leaf(_, proof) = base
                && proof.account() == self.me
            {
                self.asking.reported_leaf = Some((proof.number, is_certified));
            }
        }
        self.hear_account(clock, confirmation, destination);
        for (payee, is_enrolled) in asked.payees.iter().zip(&confirmation.payees) {
            self.payees.hear(*payee, *is_enrolled, is_certified);
        }
        for standing in &confirmation.blocks {
            // A payer's word that she holds her own block is no second copy, so it must not end a witness's duty.
            let is_payers_word =
                standing.id.account == signed.key.address() && !standing.judgement.is_some_and(|it| it.is_final);
            self.hear_standing(clock, standing, &asked, is_certified && !is_payers_word);
        }
        self.charge_for_waste(clock, &asked, bytes);
        // Any enrolled device can be a witness.
        let mut enrolments = received.evidence.bases().iter().filter_map(Base::enrolment);
        if is_certified || enrolments.any(|enrolment| enrolment.key == signed.key) {
            let held = confirmation.blocks.iter().filter(|it| it.id.account == self.me && it.judgement.is_some());
            received.confirmed = held.map(|standing| (standing.id, signed.key.address())).collect();
            received.confirmed.sort_by(|one, other| other.cmp(one));
        }
        if !is_certified {
            return received;
        }

        self.checks.note_report(clock);
        self.asking.answered_at = Some(clock.now());
        self.release_duties(|wallet, duty| wallet.asking.is_finished(duty));
        let is_open = |send: &BlockId| {
            send.account != self.me && self.payments.get(send).is_some_and(|it| !it.judgement.is_final)
        };
        if !self.checks.hear(&signed, is_open).is_empty() {
            self.records.push(Record::Confirmation(Box::new(signed.clone())));
            self.revision += 1;
        }
        received
    }

    /// The wallet asked for this, and no relay can have added to it, so nobody's budget pays for it.
    fn admit_certified(&mut self, clock: &Clock, evidence: Evidence) -> Result<Verified, kestrel_proof::Forged> {
        let verified = self.held().verify(evidence)?;
        self.take(clock, &verified);
        Ok(verified)
    }

    fn hear_account(&mut self, clock: &Clock, confirmation: &Confirmation, destination: Destination) {
        let head = confirmation.account.map(|account| account.head).filter(|head| head.account == self.me);
        self.asking.reported_head = head;
        if destination.is_trusted() {
            let head = head.unwrap_or(self.held().network().open_id(self.me));
            let is_behind =
                self.asking.certified_head().is_some_and(|old| old.seq > head.seq && !self.view().holds(&old));
            let since = self.asking.certified_head.map_or(clock.now(), |(_, since)| since);
            if !is_behind {
                self.asking.certified_head = Some((head, since));
            }
            let is_fresh = confirmation.minute.saturating_add(FRESH_MINUTES) >= self.minute();
            self.asking.has_fresh_answer |=
                is_fresh && self.asking.reach.claimed.is_none_or(|best| destination <= best);
        }
        if confirmation.counter == 1 {
            self.asking.incoming.clear();
        }
        self.asking.incoming.extend(&confirmation.incoming);
        for id in confirmation.incoming.iter().copied().chain(head) {
            if self.asking.watches.get(&id).is_none() {
                self.watch(clock, id);
            }
        }
        // It lists a payment that is not among the blocks asked about only if she has not claimed it, or it is rejected.
        for send in &confirmation.incoming {
            if self.payments.get(send).is_some_and(|it| it.claim.is_some() && it.judgement.verdict == Verdict::Applied)
            {
                self.asking.watches.add(*send, clock.now() + Timer::ProofRetry.period(), false);
            }
        }
    }

    fn hear_standing(&mut self, clock: &Clock, standing: &Standing, asked: &Asked, is_certified: bool) {
        let id = standing.id;
        let Some(&old) = self.asking.watches.get(&id) else { return };
        let mut watch = old;
        watch.standing = Some(*standing);
        if let Some(theirs) = standing.judgement
            && is_certified
        {
            if watch.confirmed_at.is_none() {
                watch.confirmed_at = Some(clock.now());
                self.spreading.note_confirmed(clock, id.account);
            }
            if theirs.is_final && (self.held().is_tip(&id) || self.holdings.is_duty(&id)) {
                self.asking.finished.insert(id);
            }
        }

        let page_end = asked.blocks.get(&id);
        if let Some(page_end) = page_end {
            // After the last page it starts again from what the node says that it has.
            watch.page_end = page_end.filter(|end| *end != id);
        }
        let has_changed = old.standing.map(|it| (it.judgement, it.head)) != Some((standing.judgement, standing.head));
        if has_changed {
            watch.repeats = 0;
        } else if page_end.is_none() {
            return self.asking.watches.update(id, watch);
        } else if watch.page_end.is_none() && !self.is_getting_own_chain(&id, asked) {
            watch.repeats += 1;
        }
        let pause = self.pause(clock, &id, &watch);
        self.asking.watches.set(id, watch, clock.now() + pause);
    }

    /// Whether the report has brought another page of the owner's lost chain.
    fn is_getting_own_chain(&self, id: &BlockId, asked: &Asked) -> bool {
        let asked = asked.wants.iter().find(|want| want.item == Item::Chain(*id));
        asked.is_some_and(|want| want.known != self.held().head(&self.me))
    }

    /// How long to wait before a block that has just been reported on is due again.
    fn pause(&self, clock: &Clock, id: &BlockId, watch: &Watch) -> Duration {
        let (wants, must_deliver) = (self.wants(clock, id, watch), self.must_deliver(id, watch));
        if self.is_being_delivered(watch) {
            return Timer::LongestBatch.period();
        }
        if wants.is_empty() && !must_deliver {
            // A report lists a claimed payment by itself if it is rejected, and the owner's sends follow from her tip.
            let is_claimed_or_own = self.payments.get(id).is_some_and(|it| it.claim.is_some() || id.account == self.me);
            if watch.confirmed_at.is_some() && is_claimed_or_own && !self.held().is_tip(id) {
                return self.asking.watches.idle_pause();
            }
            return Timer::QueryAgain.backoff(Timer::IdleQuery, watch.repeats);
        }
        // The owner's next leaf is likely to prove finality, and the blocks that are on their way to end a wait.
        let theirs = watch.standing.and_then(|standing| standing.judgement);
        let is_decided_here = self.payments.get(id).is_none_or(|entry| entry.judgement != Judgement::WAITING);
        let can_wait = is_decided_here && theirs.is_some_and(|it| it.is_final || it.verdict == Verdict::Waiting);
        match watch.repeats {
            0 if !can_wait => Duration::ZERO,
            repeats => Timer::ProofRetry.backoff(Timer::IdleQuery, repeats.saturating_sub(1)),
        }
    }

    /// The payers whose payments are still waiting after their proofs were asked for share the cost of the report.
    fn charge_for_waste(&mut self, clock: &Clock, asked: &Asked, bytes: usize) {
        for want in &asked.wants {
            if let Item::Payment(send) = want.item
                && self.payments.get(&send).is_none_or(|entry| entry.judgement == Judgement::WAITING)
            {
                self.asking.wasted.spend(clock.now(), send.account, kilobytes(bytes / asked.wants.len()));
            }
        }
    }

    /// A wallet that has lost its disk knows its owner's chain once a certified node has nothing more of it.
    fn poll_restoring(&mut self, clock: &Clock) {
        let Some((head, since)) = self.asking.certified_head else { return };
        let has_chain = self.view().holds(&head) && self.payments.memory.missing.is_none();
        if !self.is_restored && has_chain && (self.asking.has_fresh_answer || clock.expired(Timer::FreshRoot, since)) {
            self.restore();
            self.asking.is_fetching_first_proofs = true;
        }
        if self.asking.is_fetching_first_proofs {
            let is_untried = |send: &BlockId| {
                let watch = self.asking.watches.get(send);
                watch.is_some_and(|watch| watch.repeats == 0 && !self.wants(clock, send, watch).is_empty())
            };
            let has_untried = self.payments.unproved_claims().any(is_untried);
            self.asking.is_fetching_first_proofs = has_untried && self.asking.reach.is_working;
        }
    }
}
