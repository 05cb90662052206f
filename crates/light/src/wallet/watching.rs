//! Which blocks a light wallet watches, and what it does next about each.
//!
//! It watches every block whose future it must know: the last block of each unsettled branch that it holds, its owner's
//! open payments, the blocks that it has witnessed, and blocks of hers or to her that it has only heard of. A query asks
//! how the watched blocks stand. Where the node lacks one, the next query brings it. Where the node's verdict differs from
//! the wallet's, the next query asks for the proof. That goes on, more and more slowly, until a leaf settles the block.

use std::collections::BTreeMap;
use std::time::Duration;

use kestrel_lattice::{Address, BlockId, Keyring, Verdict};
use kestrel_proof::{Judgement, Prover};
use kestrel_sync::{Clock, Timer};

use super::confirmed::SMALL_PROOF_KB;
use super::sources::is_funded;
use super::watches::Watch;
use super::{Entry, LightWallet};
use crate::query::MOST_BLOCKS;
use crate::{Destination, Item, Want};

/// A run of more blocks than this is long. Many wallets may hold the same one of a busy payer's, and a route cannot bear it from each.
const SHORT_RUN: u32 = 32;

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

/// Which blocks are watched.
impl LightWallet {
    /// Watches a block if it matters.
    pub(super) fn watch(&mut self, clock: &Clock, id: BlockId) {
        if !self.matters(&id) {
            return;
        }
        let (due_at, is_sent_unasked) = match self.urgency(&id) {
            Urgency::Awaited => (Duration::ZERO, id.account == self.me || self.reach.claimed.is_some()),
            Urgency::Next => (clock.now(), false),
            Urgency::Soon => (clock.now() + Timer::OthersBlock.period() + self.queries.congestion(), false),
            Urgency::Idle => (clock.now() + self.watches.idle_pause(), false),
        };
        self.watches.add(id, due_at, is_sent_unasked);
    }

    /// The same, but a block that is watched already stays due when it was.
    pub(super) fn watch_if_new(&mut self, clock: &Clock, id: BlockId) {
        if self.watches.get(&id).is_none() {
            self.watch(clock, id);
        }
    }

    pub(super) fn watch_tips(&mut self, clock: &Clock, account: Address) {
        for tip in self.unsettled_tips(account) {
            if self.watches.get(&tip).is_none() {
                self.watch(clock, tip);
                self.spreading.note_unconfirmed(clock, account);
            }
        }
    }

    /// A tip that the history lists as a final payment need not be delivered again after a restart.
    pub(super) fn note_settled_tips(&mut self, account: Address) {
        for tip in self.holdings.held.tips(account) {
            if self.payments.is_settled_income(&tip) && !self.holdings.is_witnessed(&tip) {
                self.watches.called_final.insert(tip);
            }
        }
    }

    /// The owner's leaf shows only part of its lists. If that leaves a payment open, the next query asks about it.
    pub(super) fn ask_about_covered_payments(&mut self) {
        for (send, entry) in self.payments.open_entries() {
            let own_block = if send.account == self.me { Some(*send) } else { entry.claim };
            if own_block.is_some_and(|id| self.holdings.held.covered_since(&id).is_some()) {
                self.watches.add(*send, Duration::ZERO, false);
            }
        }
    }

    /// Asks about the claimed payments whose verdicts have changed, the losers first. `rejected` is a node's list of those that
    /// are rejected, in the owner's chain up to `head`.
    pub(super) fn ask_about_flips(&mut self, clock: &Clock, head: Option<BlockId>, rejected: &[(u32, Judgement)]) {
        let rejected = BTreeMap::from_iter(rejected.iter().copied());
        for (send, entry) in self.payments.open_entries() {
            let Some(claim) = entry.claim.filter(|claim| claim.account == self.me && Some(*claim) <= head) else {
                continue;
            };
            let (ours, theirs) = (self.shown_verdict(send, entry), rejected.get(&claim.seq));
            let has_changed = match theirs {
                Some(theirs) => *theirs != ours && entry.terms.is_some(),
                None => matches!(ours.verdict, Verdict::Lost | Verdict::Unfunded),
            };
            if has_changed && !ours.is_final {
                let has_lost = theirs.is_some_and(|theirs| theirs.verdict == Verdict::Lost);
                self.watches.add(*send, if has_lost { Duration::ZERO } else { clock.now() }, false);
            }
        }
    }

    /// Each send of the owner's is awaited when she signs it. If she has signed more before it is asked about, her tip delivers
    /// it and stands for it. Otherwise a busy payer would deliver only as many blocks a round trip as one query can name.
    pub(super) fn put_off_earlier_sends(&mut self, clock: &Clock) {
        for id in Vec::from_iter(self.watches.due(clock.now()).filter(|id| id.account == self.me)) {
            let is_unasked = self.watches.get(&id).is_some_and(|it| it.is_sent_unasked && it.standing.is_none());
            if is_unasked && self.held().covered_since(&id).is_none() && matches!(self.urgency(&id), Urgency::Idle) {
                self.watches.remove(&id);
                self.watch(clock, id);
            }
        }
    }

    /// Drops what it knows of the blocks that compaction has dropped.
    pub(super) fn forget_watches(&mut self) {
        for id in Vec::from_iter(self.watches.ids().filter(|id| !self.matters(id))) {
            self.watches.remove(&id);
        }
        self.watches.called_final.retain(|id| self.holdings.held.is_tip(id));
    }

    /// The last blocks of an account's branches that are not known to be final. An `open` can be one.
    pub(super) fn unsettled_tips(&self, account: Address) -> Vec<BlockId> {
        let tips = self.held().tips(account).chain([self.held().network().open_id(account)]);
        tips.filter(|tip| self.is_unsettled_tip(tip)).collect()
    }

    pub(super) fn is_unsettled_tip(&self, id: &BlockId) -> bool {
        self.held().is_tip(id) && !self.held().is_anchored(id) && !self.watches.is_called_final(id)
    }

    pub(super) fn matters(&self, id: &BlockId) -> bool {
        let is_open = self.open_entry(id).is_some_and(|entry| !self.only_awaits_its_day(id, entry));
        if is_open || self.is_only_heard_of(id) || self.lacks_own(id) {
            return true;
        }
        if self.is_unsettled_tip(id) || self.holdings.is_witnessed(id) || self.source_checks.awaits(id) {
            return true;
        }
        // The leaf of a block that was brought from where the ledger is out of reach may have to be taken back there.
        let needs_leaf = id.account == self.me || self.spreading.is_from_afar(&id.account);
        needs_leaf && self.held().is_tip(id) && self.held().covered_since(id).is_none()
    }

    /// Whether a watched block is the owner's, or a payment to her, and so is not only carried.
    pub(super) fn concerns_owner(&self, id: &BlockId) -> bool {
        id.account == self.me
            || self.payments.get(id).is_some()
            || self.is_only_heard_of(id)
            || self.source_checks.awaits(id)
    }

    fn urgency(&self, id: &BlockId) -> Urgency {
        // The owner cannot sign without this block, however settled the payment that it makes.
        if self.lacks_own(id) {
            return Urgency::Awaited;
        }
        if self.can_do_without_proof(id) && !self.is_unsettled_tip(id) {
            return Urgency::Idle;
        }
        match self.payments.get(id) {
            Some(entry) if id.account == self.me => self.urgency_of_own_send(id, entry),
            Some(entry) => self.urgency_of_incoming(id, entry),
            None if id.account == self.me || self.is_only_heard_of(id) => Urgency::Awaited,
            // Another account's block is probably being delivered by its own payer at this moment.
            None => Urgency::Soon,
        }
    }

    /// The proof of the owner's last send proves all before it, and her own leaf will settle them.
    fn urgency_of_own_send(&self, send: &BlockId, entry: &Entry) -> Urgency {
        if self.is_unsettled_tip(send) {
            return Urgency::Awaited;
        }
        if entry.judgement != Judgement::WAITING {
            return Urgency::Idle;
        }
        let is_last = self.payments.sent_from(send.seq + 1).next().is_none();
        if is_last { Urgency::Awaited } else { Urgency::Soon }
    }

    fn urgency_of_incoming(&self, send: &BlockId, entry: &Entry) -> Urgency {
        if entry.judgement.is_final || self.watches.is_confirmed(send) {
            return Urgency::Idle;
        }
        let may_bring_new_money =
            if entry.judgement == Judgement::WAITING { entry.claim.is_none() } else { entry.judgement.moved > 0 };
        if may_bring_new_money { Urgency::Awaited } else { Urgency::Next }
    }

    /// A payment's entry, if that is open.
    pub fn open_entry(&self, send: &BlockId) -> Option<&Entry> {
        self.payments.get(send).filter(|entry| entry.closed_at.is_none())
    }

    /// Whether a node has listed this as a payment to the owner, and the wallet has seen nothing of it yet.
    fn is_only_heard_of(&self, send: &BlockId) -> bool {
        self.watches.incoming.contains(send) && self.payments.get(send).is_none()
    }
}

/// What it does next about a watched block.
impl LightWallet {
    /// Whether the node is thought to lack a block that the wallet can give it.
    pub(super) fn must_deliver(&self, clock: &Clock, id: &BlockId, watch: &Watch) -> bool {
        let is_lacking = match watch.standing {
            Some(standing) => standing.judgement.is_none(),
            None => watch.is_sent_unasked && !self.is_far_from_proof(id),
        };
        let is_held = self.held().holds(id) || self.held().is_tip(id) || self.unrooted_runs(id).is_some();
        is_lacking && is_held && !self.held().is_anchored(id) && !self.is_being_delivered(clock, id, watch)
    }

    /// Whether another account's block could go only with a long run of those after it, up to one that has a signature.
    fn is_far_from_proof(&self, id: &BlockId) -> bool {
        id.account != self.me && self.held().proved_descendant(id).is_some_and(|last| last.seq - id.seq > SHORT_RUN)
    }

    /// What the node could prove about it, and the wallet has use for.
    pub(super) fn wants(&self, clock: &Clock, id: &BlockId, watch: &Watch) -> Vec<Want> {
        let held = self.held();
        let known = if held.holds(id) || self.holdings.unrooted().contains_key(id) { Some(*id) } else { None };
        if self.payments.memory.missing == Some(*id) {
            return vec![Want { item: Item::Tail(*id, self.config.light_tail_blocks), known }];
        }
        if let Some(gap) = self.payments.memory.gap.filter(|gap| gap.last == *id) {
            return vec![Want { item: gap.page(self.config.light_page_blocks), known }];
        }
        if self.lacks_own(id) {
            // The second shows at once that the block exists, however many pages lead up to it.
            let chain = Want { item: Item::Chain(*id), known: held.head(&self.me) };
            let mut wants = vec![chain, Want { item: Item::Tail(*id, 1), known }];
            if watch.repeats > 0 {
                wants.extend(self.descent_want());
            }
            return wants;
        }
        if self.open_entry(id).is_some() || self.watches.incoming.contains(id) {
            if let Some(last) = self.last_of_settled_heap(id, watch) {
                return vec![Want { item: Item::Leaf(last), known: Some(last) }];
            }
            if !self.wants_proof(clock, id, watch) {
                return Vec::new();
            }
            let mut wants = vec![Want { item: self.proof_item(id, watch), known: self.last_held_up_to(id) }];
            // The leaves have come and have not settled it, since the owner cannot tell whether she has claimed it.
            // That takes the blocks from the send to its payer's leaf, which may exceed the cap on a payment's proof.
            if held.is_unlisted(&self.me, id) && id.account != self.me {
                wants.push(Want { item: Item::Leaf(*id), known: Some(*id) });
            }
            return wants;
        }
        if self.wants_leaf(id, watch) { vec![Want { item: Item::Leaf(*id), known }] } else { Vec::new() }
    }

    /// If an unclaimed send is one of a heap that the ledger has begun to anchor, its payer's last held block. One leaf of the
    /// payer's settles them all, where the owner's leaf takes 150 bytes for each.
    fn last_of_settled_heap(&self, send: &BlockId, watch: &Watch) -> Option<BlockId> {
        let (held, payer) = (self.held(), send.account);
        let is_unclaimed = payer != self.me && self.open_entry(send)?.claim.is_none();
        if watch.repeats > 0 || !is_unclaimed || !held.holds(send) || held.covered_since(send).is_some() {
            return None;
        }
        let beyond_leaf = held.newest(&payer)?.head.seq + 1..=u32::MAX;
        let is_settling = self.payments.settled_incomes(payer, beyond_leaf).next().is_some();
        if is_settling && self.payments.open_from(payer).nth(MOST_BLOCKS).is_some() { held.head(&payer) } else { None }
    }

    /// The block of its payer's at which the proof of a send can start. A run with no base proves nothing, so it does not count.
    pub(super) fn last_held_up_to(&self, send: &BlockId) -> Option<BlockId> {
        if self.held().holds(send) {
            return Some(*send);
        }
        self.held().head(&send.account).filter(|head| self.held().holds(head) && head.seq < send.seq)
    }

    /// A certified node's verdict will do for a new payment whose proof is not small, so that is tried first.
    fn proof_item(&self, send: &BlockId, watch: &Watch) -> Item {
        let is_new = self.payments.get(send).is_none_or(|it| it.judgement == Judgement::WAITING && it.claim.is_none());
        let may_be_confirmed = match watch.theirs() {
            None => true,
            Some(theirs) => theirs.verdict == Verdict::Applied && !theirs.is_final && watch.repeats == 0,
        };
        if is_new && may_be_confirmed && send.account != self.me && self.reach.claimed.is_some() {
            Item::Proof(*send, SMALL_PROOF_KB)
        } else {
            Item::Payment(*send)
        }
    }

    /// Whether it wants something about a watched block, and has yet to hear that the node cannot give it.
    pub(super) fn has_untried_wants(&self, clock: &Clock, id: &BlockId) -> bool {
        self.watches.get(id).is_some_and(|watch| watch.repeats == 0 && !self.wants(clock, id, watch).is_empty())
    }

    /// How long to wait before a block that has just been reported on is due again.
    pub(super) fn pause(&self, clock: &Clock, id: &BlockId, watch: &Watch) -> Duration {
        if self.is_being_delivered(clock, id, watch) {
            // The owner is waiting for this payment, and its payer's phone may have died.
            if self.open_entry(id).is_some() && self.is_left_to_owner(clock, id, watch) {
                return Timer::StalledPayer.period() + self.queries.congestion();
            }
            return Timer::OthersDelivery.period();
        }
        if self.wants(clock, id, watch).is_empty() && !self.must_deliver(clock, id, watch) {
            if self.has_node_with_backlog(clock) && self.can_wait_for_backlog(id, watch) {
                return Timer::ClaimedCheckpoints.period();
            }
            // A report lists a claimed payment by itself if it is rejected, and the owner's sends follow from her tip.
            let is_claimed_or_own = self.payments.get(id).is_some_and(|it| it.claim.is_some() || id.account == self.me);
            if watch.confirmed_at.is_some() && is_claimed_or_own && !self.held().is_tip(id) {
                return self.watches.idle_pause();
            }
            // Every wallet of a cut-off village carries this block, and none is waiting for it.
            let is_only_carried = self.payments.get(id).is_none() && !self.is_answerable_for(&id.account);
            let is_stranded = watch.confirmed_at.is_some() && self.reach.claimed != Some(Destination::Ledger);
            if is_stranded && is_only_carried {
                return self.watches.idle_pause();
            }
            // Nothing becomes final there, and the node reports a rival by itself.
            let is_applied = watch.theirs().is_some_and(|theirs| theirs.verdict == Verdict::Applied);
            let is_unawaited = is_claimed_or_own || self.payments.get(id).is_none();
            if is_stranded && is_applied && is_unawaited && self.watches.are_many() {
                return self.watches.idle_pause();
            }
            // The nearest node reports finality by itself. A new query would only cancel that report on its way.
            let is_settling = is_applied && self.queries.is_on_shortcut();
            let pause = if is_settling { Timer::SettlementStall } else { Timer::QueryAgain };
            return pause.backoff(Timer::IdleQuery, watch.repeats) + self.queries.congestion();
        }
        // The owner's next leaf is likely to prove finality, and the blocks that are on their way to end a wait.
        let is_decided_here = self.payments.get(id).is_none_or(|entry| entry.judgement != Judgement::WAITING);
        let can_wait =
            is_decided_here && watch.theirs().is_some_and(|it| it.is_final || it.verdict == Verdict::Waiting);
        if watch.repeats == 0 && !can_wait {
            return Duration::ZERO;
        }
        Timer::ProofRetry.backoff(Timer::IdleQuery, watch.repeats.saturating_sub(1)) + self.queries.congestion()
    }

    /// Whether a proof of one of the owner's payments could change what the wallet shows.
    fn wants_proof(&self, clock: &Clock, send: &BlockId, watch: &Watch) -> bool {
        let entry = self.open_entry(send);
        let ours = entry.map_or(Judgement::WAITING, |entry| entry.judgement);
        // A payer can sign any number of payments whose proofs do not fit. Bad news and finality are always fetched.
        let is_metered = ours == Judgement::WAITING && !watch.theirs().is_some_and(|theirs| theirs.is_final);
        if is_metered && (self.wasted.left(clock.now(), &send.account) == 0 || self.can_do_without_proof(send)) {
            return false;
        }
        let Some(standing) = watch.standing else { return ours == Judgement::WAITING };
        let is_held = self.held().holds(send);
        match standing.judgement {
            Some(theirs) => (theirs != ours && !ours.is_final) || (!is_held && entry.is_none()),
            // The node lacks the send, but can show what has its sequence number.
            None => !is_held && standing.head.is_some_and(|head| head.seq >= send.seq),
        }
    }

    /// Whether a node has called another account's block final, and the wallet wants its leaf only to pass that on.
    pub(super) fn wants_only_carried_leaf(&self, id: &BlockId) -> bool {
        let Some(watch) = self.watches.get(id) else { return false };
        let is_for_owner = self.open_entry(id).is_some() || self.watches.incoming.contains(id);
        self.watches.is_called_final(id) && !is_for_owner && self.wants_leaf(id, watch)
    }

    /// Whether the leaf of another account would settle its watched block, or the blocks before it.
    fn wants_leaf(&self, id: &BlockId, watch: &Watch) -> bool {
        let Some(theirs) = watch.theirs() else { return false };
        // The ledger anchors an account up to a last block that goes on waiting, so that leaf is worth having too.
        let is_stuck = watch.repeats > 0 && theirs.verdict == Verdict::Waiting;
        // Every carrier of a block wants the same leaf, which a congested route cannot bear.
        let has_room = self.queries.congestion() < Timer::LongestCongestion.period() / 2;
        id.account != self.me && has_room && (theirs.is_final || is_stuck)
    }

    /// Whether somebody else is probably delivering a block that the node lacks, and no answer has shown otherwise.
    ///
    /// When a partition heals, a certified node that has confirmed it sends a whole village's blocks in a few bytes each. But if
    /// the wallet has come to a new neighbour since, it may have walked out of the partition itself. A witnessed block
    /// is left to that node only while its owner is a neighbour. It is never left to her: her phone may have died, and her link
    /// takes longer to time out than she waits after starting elsewhere.
    pub(super) fn is_being_delivered(&self, clock: &Clock, id: &BlockId, watch: &Watch) -> bool {
        if self.is_witnessed_for_absent_owner(id) {
            return false;
        }
        let has_stayed = watch.confirmed_at.zip(self.reach.next_hop_since).is_some_and(|(at, since)| since <= at);
        let is_left_to_node = has_stayed && watch.is_lacking() && watch.repeats == 0;
        if self.holdings.is_witnessed(id) {
            return is_left_to_node && !self.is_cheap_to_deliver(id, watch);
        }
        is_left_to_node || self.is_left_to_owner(clock, id, watch)
    }

    /// Whether a witnessed block ends a short run that needs no money from other blocks which the node may lack.
    /// Few wallets have witnessed it, so it costs the route little.
    fn is_cheap_to_deliver(&self, id: &BlockId, watch: &Watch) -> bool {
        let head = watch.standing.and_then(|standing| standing.head);
        let is_short = id.seq.saturating_sub(head.map_or(0, |head| head.seq)) <= SHORT_RUN;
        let is_known = |block: &BlockId| Some(*block) == head;
        let may_lack = |source: &BlockId| self.held().covered_since(source).is_none();
        is_short && is_funded(self.held(), *id, is_known, may_lack)
    }

    /// Whether a block that the node lacks ends a long run of another account's. That is left to its owner for a while,
    /// as long as she makes progress, unless the wallet has come to a new neighbour.
    pub(super) fn is_left_to_owner(&self, clock: &Clock, id: &BlockId, watch: &Watch) -> bool {
        let (Some(standing), Some(linked_at)) = (watch.standing, self.reach.next_hop_since) else { return false };
        if watch.repeats > 0 || standing.judgement.is_some() {
            return false;
        }
        let wait = Timer::OthersDelivery.period();
        let is_long = id.seq.saturating_sub(standing.head.map_or(0, |head| head.seq)) > SHORT_RUN;
        let may_wait = watch.lacked_at.is_some_and(|at| linked_at + wait <= at && clock.now() < at + 2 * wait);
        id.account != self.me && is_long && may_wait
    }
}
