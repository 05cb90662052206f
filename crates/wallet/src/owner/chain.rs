//! What the owner knows that her device lacks of her chain, and her right to overrule the waits that follow from that.

use kestrel_lattice::BlockId;

use super::Owner;
use crate::{LogEntry, Readiness, View};

impl Owner {
    /// Whether she may sign without a risk of forking that she could have known of.
    pub fn readiness(&self, view: &dyn View) -> Readiness {
        self.comparison.readiness(view, self.head(view))
    }

    /// Whether she has been ready to sign since the start. Until then her device's disk may be an old one.
    pub fn has_compared(&self) -> bool {
        self.comparison.has_passed()
    }

    /// Whether a peer that has caught up has answered since the start, and her store has caught up too.
    pub fn has_met_peer(&self) -> bool {
        self.comparison.has_met_peer()
    }

    /// Whether she has signed a block since the start.
    pub fn has_signed(&self) -> bool {
        self.comparison.has_signed()
    }

    /// Whether the device has lost her chain, and waits for the ledger to say where that ends.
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
        self.comparison.hear_certified(is_from_ledger);
    }

    /// Takes a certified node's word that she has signed this block.
    pub fn note_certified_block(&mut self, view: &dyn View, id: BlockId) {
        if id.account == self.address && !view.holds(&id) {
            self.comparison.prove(id);
        }
    }

    /// Whether she waits for the ledger, or for a block that nobody has given back.
    pub fn can_overrule(&self, view: &dyn View) -> bool {
        self.comparison.can_overrule(view, self.head(view))
    }

    /// Ends the first of those waits, and says whether there was one. Only a person may decide this.
    pub fn overrule(&mut self, view: &dyn View) -> bool {
        let can_overrule = self.can_overrule(view);
        if can_overrule {
            self.comparison.overrule();
        }
        can_overrule
    }

    /// The entry to write if her wallet log does not say what she knows that she lacks. Her store must be durable first,
    /// since the entry may end a wait for a block that it has just taken.
    pub fn chain_entry(&self) -> Option<LogEntry> {
        let state = self.comparison.state_to_log();
        if self.logged_state == Some(state) { None } else { Some(LogEntry::Chain(state)) }
    }
}
