//! The blocks that a full node has reported as disputed since its start.
//!
//! A light wallet keeps a dispute until the same node calls it resolved. A node says that only of a block in this list, so one
//! that comes back on an old disk cannot end a dispute which it has forgotten.

use std::collections::{BTreeSet, VecDeque};

use kestrel_lattice::{Address, BlockId, BlockStore};

use super::Answerer;
use crate::{Destination, DisputeState, Standing};

/// So many are remembered, in about 5 MB. The dispute of an earlier one ends only when it is final.
const MOST_REPORTED: usize = 1 << 15;

#[derive(Default)]
pub(super) struct Disputed {
    reported: BTreeSet<BlockId>,
    by_age: VecDeque<BlockId>,
}

impl Disputed {
    /// Completes a standing that so far shows only a dispute of the money of a payment to the asker.
    pub fn mark<S: BlockStore>(&mut self, node: &Answerer<S>, asker: &Address, standing: Standing) -> Standing {
        let id = standing.id;
        if id.account == *asker || standing.judgement.is_some_and(|it| it.is_final) {
            return standing;
        }
        let was_reported = self.reported.contains(&id);
        let is_disputed = if standing.dispute.is_unresolved() {
            true
        } else if was_reported {
            node.lattice.awaits_word_on(&id)
        } else {
            // A gateway never says that it cannot judge, so its askers wait in any case.
            node.destination != Destination::Ledger && node.lattice.is_block_in_dispute(&id)
        };
        if is_disputed && !was_reported {
            self.remember(id);
        }
        let dispute = match (is_disputed, was_reported) {
            (true, _) if node.lag.is_waiting() => DisputeState::Open,
            (true, _) => DisputeState::Overdue,
            (false, true) => DisputeState::Resolved,
            (false, false) => DisputeState::Unknown,
        };
        Standing { dispute, ..standing }
    }

    fn remember(&mut self, id: BlockId) {
        self.reported.insert(id);
        self.by_age.push_back(id);
        if self.by_age.len() > MOST_REPORTED
            && let Some(oldest) = self.by_age.pop_front()
        {
            self.reported.remove(&oldest);
        }
    }
}
