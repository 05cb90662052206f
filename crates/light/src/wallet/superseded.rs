//! Evidence that a provisional send is on a branch which the ledger has left behind.
//!
//! A proof of funds may start from an old leaf, and the rule cannot see past that leaf. But the wallet may know of later
//! anchored blocks of the same account, without the blocks between. Its history remembers those that paid the owner long
//! after compaction has dropped their proofs. None of this changes a verdict, since no proof of it could be passed on.

use kestrel_lattice::{BlockId, Body, Purpose};
use kestrel_proof::Prover;

use super::LightWallet;

impl LightWallet {
    /// Whether the history lists a final payment that this send, or a block before it on its branch, is a rival of.
    pub(super) fn contradicts_final_payment(&self, send: &BlockId) -> bool {
        let Some(settled) = self.payments.settled_incomes(send.account, 0..=send.seq).next_back() else { return false };
        let is_after_base = self.held().start_before(send).is_some_and(|base| base.head.seq < settled.seq);
        is_after_base && !self.held().leads_to(&settled, send)
    }

    /// Whether the history lists a later final payment from the same payer, and nothing shows that this send led to it.
    pub(super) fn precedes_final_payment(&self, send: &BlockId) -> bool {
        let later = self.payments.settled_incomes(send.account, send.seq..=u32::MAX).next();
        later.is_some_and(|settled| !self.held().leads_to(send, &settled))
    }

    /// Whether a provisional send that funds another payment has lost, or may have been replaced by a repayment.
    ///
    /// A newer leaf of its payer is no reason by itself. Every traveller's earlier payments are behind her newest leaf.
    pub(super) fn is_superseded_source(&self, source: &BlockId) -> bool {
        let held = self.held();
        let Some(Body::Send { to, .. }) = held.block(source).map(|block| block.body) else { return false };
        if self.contradicts_final_payment(source) {
            return true;
        }
        // A repayment is on another branch. Unless a leaf stands between the two, the rule itself rejects the source.
        let repays_it = |body: &Body| matches!(body.purpose(), Some(Purpose::Repays { send, .. }) if send == *source);
        if held.covered_since(source).is_some() && held.blocks_of(source.account).any(|(_, body)| repays_it(body)) {
            return true;
        }
        // A leaf does not say what its unclaimed sends are for, so any later one from this payer may repay the source.
        let unclaimed = held.leaves(&to).flat_map(|proof| proof.leaf.unclaimed.items()).map(|item| item.send);
        let mut later = unclaimed.filter(|send| send.account == source.account && send.seq >= source.seq);
        later.any(|send| !held.leads_to(source, &send))
    }
}
