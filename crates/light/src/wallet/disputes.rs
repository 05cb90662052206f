//! The disputes that certified nodes have reported, of payments to the owner and of their sources.
//!
//! **Invariant.** Only the node that has reported a dispute can call it resolved. Another knows nothing of that backlog.
//! Its word on a block stands for the later blocks of that account, until it disputes or passes one of those.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use kestrel_lattice::{Address, BlockId, Hash, Verdict};

use crate::{DisputeState, SignedConfirmation, Standing};

/// Each node's last word on each block that it has disputed.
#[derive(Default)]
pub(super) struct Disputes(BTreeMap<BlockId, BTreeMap<Address, Word>>);

struct Word {
    state: DisputeState,
    /// The statement that it is part of, and that statement's place in the order of hearing.
    signed: Arc<SignedConfirmation>,
    number: u64,
}

/// The ids of an account's blocks, up to this one.
pub(super) fn up_to(id: &BlockId) -> RangeInclusive<BlockId> {
    BlockId { account: id.account, seq: 0, hash: Hash::default() }..=*id
}

impl Disputes {
    /// Takes one standing of a statement, and says whether it is news. A new dispute is noted only if it `matters`.
    pub fn hear(&mut self, standing: &Standing, matters: bool, signed: &Arc<SignedConfirmation>, number: u64) -> bool {
        let signer = signed.key.address();
        let known = self.0.get(&standing.id).and_then(|words| words.get(&signer));
        let is_applied = standing.judgement.is_some_and(|it| it.verdict == Verdict::Applied);
        let state = match standing.dispute {
            DisputeState::Unknown if known.is_none() && is_applied => DisputeState::Resolved,
            DisputeState::Unknown => return false,
            state => state,
        };
        let is_news = match known {
            Some(known) => known.state != state,
            // No payer can check her own payment.
            None if matters && standing.id.account != signer => {
                state.is_unresolved() || self.last_disputed(&standing.id).contains_key(&signer)
            }
            None => false,
        };
        if is_news {
            self.0.entry(standing.id).or_default().insert(signer, Word { state, signed: signed.clone(), number });
        }
        is_news
    }

    /// What the nodes that have disputed this block say of it now.
    pub fn of(&self, id: &BlockId) -> impl Iterator<Item = DisputeState> {
        self.0.get(id).into_iter().flat_map(BTreeMap::values).map(|word| word.state)
    }

    /// For each node, the last of an account's blocks up to this one that it has spoken of, if it still disputes that.
    pub fn last_disputed(&self, id: &BlockId) -> BTreeMap<Address, BlockId> {
        let mut disputed = BTreeMap::new();
        for (block, words) in self.0.range(up_to(id)) {
            for (node, word) in words {
                if word.state.is_unresolved() {
                    disputed.insert(*node, *block);
                } else {
                    disputed.remove(node);
                }
            }
        }
        disputed
    }

    /// The blocks that some node still disputes.
    pub fn unresolved(&self) -> impl Iterator<Item = &BlockId> {
        self.0.keys().filter(|id| self.of(id).any(DisputeState::is_unresolved))
    }

    pub fn retain(&mut self, matters: impl Fn(&BlockId) -> bool) {
        self.0.retain(|id, _| matters(id));
    }

    /// The statements that a log must keep, with their numbers. A resolution is among them, since the statement that
    /// reported its dispute may be kept for another block.
    pub fn statements(&self) -> impl Iterator<Item = (u64, &Arc<SignedConfirmation>)> {
        self.0.values().flat_map(BTreeMap::values).map(|word| (word.number, &word.signed))
    }
}
