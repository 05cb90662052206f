//! What the owner knows that her device lacks of her chain, and her right to overrule the waits that follow from that.

use std::time::Duration;

use kestrel_lattice::BlockId;
use kestrel_sync::Clock;

use super::Owner;
use crate::gates::{self, ChainFacts};
use crate::{LogEntry, Readiness, View};

impl Owner {
    /// Whether she may sign without a risk of forking that she could have known of.
    pub fn readiness(&self, view: &dyn View) -> Readiness {
        gates::may_sign(ChainFacts {
            is_head_unproved: self.stored_head(view).is_some_and(|head| self.is_unproved(view, head)),
            is_overtaken: self.is_overtaken(view),
            ..self.comparison.facts(view, self.head(view))
        })
    }

    /// Whether she knows that she has signed a block which her store lacks. It may be the refund of any sale.
    pub(crate) fn lacks_own_block(&self, view: &dyn View) -> bool {
        self.comparison.facts(view, self.head(view)).lacks_own_block
    }

    /// Begins the wait for the ledger if her store has been given a head that may be a forgery.
    pub fn review_head(&mut self, view: &dyn View) {
        let Some(head) = self.stored_head(view).filter(|_| view.is_caught_up()) else { return };
        if Some(head) != self.last_logged && view.is_signed(&head) {
            self.authorship.note_signature(head);
        }
        if self.is_unproved(view, head) {
            self.comparison.await_ledger();
        }
        self.reviewed_head = Some(head);
    }

    /// Whether a head is new, and rests only on what somebody has passed on of the ledger key's word. That key may have been
    /// stolen and replaced, and her signature on the next block would make a forgery hers. The ledger's own answer would name
    /// the new key. A store that is being restored has a wait of its own.
    fn is_unproved(&self, view: &dyn View, head: BlockId) -> bool {
        let is_new = self.reviewed_head.is_some_and(|reviewed| reviewed != head) && Some(head) != self.last_logged;
        let is_named = |named: BlockId| named == head || named.seq > head.seq && !view.holds(&named);
        is_new && head.seq > 0 && !view.is_signed(&head) && !self.ledger_head.is_some_and(is_named)
    }

    /// Whether a block that she had forgotten has become her head since she last signed. More of its branch may exist, so
    /// she must [compare her chain again](Self::compare_again).
    pub fn is_overtaken(&self, view: &dyn View) -> bool {
        self.has_signed() && self.stored_head(view).is_some_and(|head| Some(head) != self.last_logged)
    }

    /// Begins the comparison afresh, as after a start. Every link and circuit is to be sent [`crate::Message::HeadRequest`].
    pub fn compare_again(&mut self, now: Duration) {
        self.comparison.begin_again(now);
    }

    /// Her device has not run for a while. `postpone` moves the start of each time that others are given to answer.
    pub fn postpone_waits(&mut self, postpone: impl Fn(&mut Duration)) {
        self.comparison.postpone(postpone);
    }

    /// Whether she has been ready to sign since the start. Until then her device's disk may be an old one.
    pub fn has_compared(&self) -> bool {
        self.comparison.has_passed()
    }

    /// Whether a peer that has caught up has answered since the start, and her store has caught up too.
    pub fn has_met_peer(&self) -> bool {
        self.comparison.has_met_peer()
    }

    /// The same, and nobody who may know better is still to answer: the ledger has, or the others have had their time.
    pub fn has_heard_peers(&self) -> bool {
        self.comparison.has_heard_peers()
    }

    /// Whether she has signed a block since the comparison began.
    pub fn has_signed(&self) -> bool {
        self.comparison.has_signed()
    }

    /// Whether the device has lost her chain or doubts its last block, and waits for the ledger to say where that ends.
    pub fn has_lost_chain(&self) -> bool {
        self.comparison.state().is_lost
    }

    /// Whether she has overruled that wait, and her store has not caught up since.
    pub fn has_overruled(&self) -> bool {
        self.has_overruled && !self.has_lost_chain()
    }

    /// Whether her wallet log has any block.
    pub fn has_logged_block(&self) -> bool {
        self.last_logged.is_some()
    }

    /// The last block in her wallet log.
    pub fn last_logged(&self) -> Option<BlockId> {
        self.last_logged
    }

    /// The highest block of hers that is known to exist, and is not held.
    pub fn later_block(&self) -> Option<BlockId> {
        self.comparison.state().later
    }

    /// Says that her key has never signed, so that she has no chain to lose.
    pub fn declare_new_key(&mut self) {
        self.comparison.declare_new_key();
    }

    /// Takes the word of a certified node, or of the ledger, in answer to a head query of this run.
    pub fn hear_certified_head(&mut self, view: &dyn View, head: Option<BlockId>, is_from_ledger: bool) {
        if let Some(head) = head {
            self.note_certified_block(view, head);
        }
        if is_from_ledger {
            self.ledger_head = head;
        }
        self.comparison.hear_certified(is_from_ledger);
    }

    /// Takes the word of a certified node, or of her guard, that she has signed this block.
    pub fn note_certified_block(&mut self, view: &dyn View, id: BlockId) {
        if id.account == self.address && !view.holds(&id) {
            self.comparison.prove(id);
        }
    }

    /// A neighbour has named a later block of hers, and may be unable to prove it. She waits for the ledger's word, unless
    /// she has had that or a proof, or has signed.
    pub fn hear_unprovable_block(&mut self, id: BlockId) {
        let state = self.comparison.state();
        let is_known = state.later.max(state.abandoned).is_some_and(|known| known.seq >= id.seq);
        if !is_known && !self.has_signed() && self.ledger_head.is_none() {
            self.comparison.await_ledger();
        }
    }

    /// Whether she waits for the ledger, for a block or a signature that nobody has given back, or for the repeats of a new ledger key.
    pub fn can_overrule(&self, view: &dyn View) -> bool {
        self.comparison.can_overrule(view, self.head(view)) || self.acceptance_entry(view).is_some()
    }

    /// If she waits for a signature or for the repeats to show whether her head is a forgery, the entry that overrules that.
    pub fn acceptance_entry(&self, view: &dyn View) -> Option<LogEntry> {
        if let Some(head) = self.doubted_head(view) {
            let is_waiting = matches!(self.readiness(view), Readiness::AwaitingLedger | Readiness::MissingBlocks);
            return if is_waiting && view.is_caught_up() { Some(LogEntry::Accepted(head)) } else { None };
        }
        let head = view.head().filter(|head| self.may_be_forged(view, *head) && !view.is_in_merge(head))?;
        if self.readiness(view) == Readiness::MissingBlocks { Some(LogEntry::Accepted(head)) } else { None }
    }

    /// Ends the wait for the ledger, or else for a later block, and says whether there was one. Only a person may decide this.
    pub fn overrule(&mut self, view: &dyn View) -> bool {
        let can_overrule = self.comparison.can_overrule(view, self.head(view));
        if can_overrule {
            self.comparison.overrule();
        }
        can_overrule
    }

    /// Whether her store has caught up, and she has waited two minutes for a first answer from a peer.
    pub fn is_answer_overdue(&self, clock: &Clock, view: &dyn View) -> bool {
        self.readiness(view) == Readiness::Asking && self.comparison.is_answer_overdue(clock, view)
    }

    /// Ends that wait, until the comparison begins again. All the others still follow. Only a person may decide this.
    pub fn waive_answer(&mut self) {
        self.comparison.waive_answer();
    }

    /// The entry to write if her wallet log does not say what she knows that she lacks. Her store must be durable first,
    /// since the entry may end a wait for a block that it has just taken.
    pub fn chain_entry(&self) -> Option<LogEntry> {
        let state = self.comparison.state_to_log();
        if self.logged_state == Some(state) { None } else { Some(LogEntry::Chain(state)) }
    }
}
