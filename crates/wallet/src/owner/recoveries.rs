//! The payments that were already rejected when the owner claimed what they had recovered.
//!
//! The rest of such a payment is no loss of hers. No block shows that, so she leaves [tags](crate::order_tag) with her
//! neighbours, which outlast her disk.

use kestrel_lattice::{BlockId, Verdict};

use super::Owner;
use crate::View;
use crate::order_tag::{OrderTag, ShortHash};

/// After a start she makes tags for so many of the latest in her wallet log.
const MOST_UNTAGGED: usize = 64;

impl Owner {
    pub(super) fn note_recovery(&mut self, send: ShortHash, cents: u64) {
        self.recovered.insert(send, cents);
        if self.untagged_recoveries.len() == MOST_UNTAGGED {
            self.untagged_recoveries.pop_front();
        }
        self.untagged_recoveries.push_back(send);
    }

    /// What a send recovered when she claimed it, if it was already rejected then.
    pub(crate) fn recovered_when_claimed(&self, send: &BlockId) -> Option<u64> {
        self.recovered.get(&send.hash.into()).copied()
    }

    /// The tags of those that have been logged since the last call.
    pub fn take_recovery_tags(&mut self) -> Vec<OrderTag> {
        let sends = self.untagged_recoveries.drain(..);
        sends.map(|send| OrderTag::of_recovery(&self.key, send, self.recovered[&send])).collect()
    }

    /// Takes in a tag that has outlasted her wallet log, unless it is not hers. [`Owner::review_history`] is then due.
    pub fn recall_recovery(&mut self, view: &dyn View, tag: &OrderTag) {
        if self.recovered.contains_key(&tag.send) || !tag.is_recovery_of(&self.key) {
            return;
        }
        self.recovered.extend(tag.recovered().map(|cents| (tag.send, cents)));
        let is_tagged = |number: &u32| {
            view.listed(*number).is_some_and(|payment| payment.shown().verdict != Verdict::Applied)
                && tag.send == view.id_of(*number).hash.into()
        };
        let tagged = self.history.unsettled().find(is_tagged);
        if let Some(number) = tagged {
            self.history.forget_reliance(number);
        }
    }
}
