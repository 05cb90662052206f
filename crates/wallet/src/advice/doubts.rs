//! Only evidence removes a doubt.
//!
//! A store works most of a payment's check out from durable evidence. Some doubts also rest on a moment that passes: on
//! heartbeats that were arriving, or on the payment being unclaimed. The owner keeps those in her wallet log.

use std::collections::{BTreeMap, BTreeSet};

use kestrel_lattice::{Address, BlockId, Hash};
use kestrel_proof::Conflict;
use serde::{Deserialize, Serialize};

use crate::{Check, LogEntry, View};

/// What a store's check of a payment rests on.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Basis {
    /// No certified node has spoken of it.
    Nothing,
    /// What certified nodes have said of it and its sources, which has this hash.
    Words(Hash),
    /// A full node's own blocks. Such a node keeps its doubts itself, since it answers light wallets by them too.
    Lattice,
    /// The same as [`Basis::Words`], while the payment is unclaimed and a node has yet to look at one of its sources.
    AwaitsSource(Hash),
}

impl Basis {
    /// A store awaits no source of a claimed payment, so her own claim would otherwise look like news of it.
    pub fn once_claimed(self) -> Self {
        match self {
            Self::AwaitsSource(words) => Self::Words(words),
            Self::Nothing | Self::Words(_) | Self::Lattice => self,
        }
    }
}

/// A check that has spoken against a payment.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Doubt {
    /// What it found.
    pub check: Check,
    /// The doubt stands for as long as the store has nothing newer than this.
    pub basis: Basis,
}

#[derive(Default)]
pub(crate) struct Doubts {
    held: BTreeMap<BlockId, Doubt>,
    /// Those that the wallet log lacks.
    unlogged: BTreeSet<BlockId>,
}

impl Doubts {
    /// The check that counts, if the store's own is `check`.
    pub fn weigh(&self, view: &dyn View, send: &BlockId, check: Check) -> Check {
        let Some(doubt) = self.held.get(send) else { return check };
        // Finality does not show whether she has handed over goods for it before.
        if doubt.check == Check::MaybeClaimed {
            return doubt.check;
        }
        let is_final = view.payment(send).is_some_and(|payment| payment.judgement.is_final);
        let has_news = is_final || view.basis(send) != doubt.basis;
        if check.allows_accepting() && !has_news { doubt.check } else { check }
    }

    /// Keeps what a check has found.
    pub fn note(&mut self, basis: Basis, send: BlockId, check: Check) {
        let doubt = Doubt { check, basis };
        if doubt.basis == Basis::Lattice && check != Check::MaybeClaimed {
            return;
        }
        if self.held.get(&send).is_none_or(|held| *held != doubt && held.check != Check::MaybeClaimed) {
            self.held.insert(send, doubt);
            self.unlogged.insert(send);
        }
    }

    /// Takes in an entry of the wallet log.
    pub fn record(&mut self, send: BlockId, doubt: Doubt) {
        self.held.insert(send, doubt);
        self.unlogged.remove(&send);
    }

    /// The entries that the wallet log lacks.
    pub fn unlogged(&self) -> impl Iterator<Item = LogEntry> {
        self.unlogged.iter().map(|send| LogEntry::Doubt(*send, self.held[send]))
    }

    pub fn is_maybe_claimed(&self, send: &BlockId) -> bool {
        self.held.get(send).is_some_and(|doubt| doubt.check == Check::MaybeClaimed)
    }
}

/// What a stand-in's own node has against payments, since a backlog that it awaits may have spent their money.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct BacklogDoubts {
    /// Each payment's check, unless a certified node has judged it.
    pub checks: BTreeMap<BlockId, Check>,
    /// The payments that are in dispute, each with the peers that have offered the missing blocks.
    pub disputed: BTreeMap<BlockId, Vec<Address>>,
}

impl BacklogDoubts {
    /// Whether a node that is cut off has passed a payment, and may lack the blocks for which that is in dispute.
    pub fn outweigh(&self, send: &BlockId, node: &Address) -> bool {
        self.disputed.get(send).is_some_and(|holders| !holders.contains(node))
    }
}

/// What another store of the same device has known against payments, and this one may hold no proof of.
#[derive(Debug, Default, Clone, PartialEq, Eq)]
pub struct Warnings {
    /// Each of these counts until a good standing clears it.
    pub conflicts: BTreeSet<Conflict>,
    /// The payments whose check has failed. That stands until they are final.
    pub failed: BTreeSet<BlockId>,
    /// Those whose check was delayed or unanswered. No other store can tell when that ends, so it stands until they are final.
    pub unanswered: BTreeSet<BlockId>,
    /// The blocks that a certified node has disputed. No other store can tell when that ends either.
    pub disputed: BTreeSet<BlockId>,
    /// Those whose proof was much older than a state root, and its number. A lattice with that checkpoint sees a replay itself.
    pub outdated: BTreeMap<BlockId, u64>,
    /// Those that were rejected for good, and that a bounded history has since forgotten.
    pub rejected: BTreeMap<BlockId, RejectedBy>,
}

/// The ledger's word by which a payment is rejected for good.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct RejectedBy {
    /// A checkpoint that decides it.
    pub checkpoint: u64,
    /// How many keys had replaced the ledger's first. Another may void that checkpoint.
    pub new_keys: usize,
}

impl Warnings {
    /// Adds another store's.
    pub fn extend(&mut self, other: Self) {
        self.conflicts.extend(other.conflicts);
        self.failed.extend(other.failed);
        self.unanswered.extend(other.unanswered);
        self.disputed.extend(other.disputed);
        self.outdated.extend(other.outdated);
        self.rejected.extend(other.rejected);
    }

    /// What they say of a provisional payment, in a store that has all the blocks up to this checkpoint.
    /// A failed check, a dispute or an outdated proof also counts against its account's later blocks, until it `is_settled`.
    pub fn check(&self, send: &BlockId, checkpoint: u64, is_settled: impl Fn(&BlockId) -> bool) -> Option<Check> {
        let earlier = BlockId { account: send.account, seq: 0, hash: Hash::default() }..*send;
        let mut doubted = self.failed.range(earlier.clone()).chain(self.disputed.range(earlier.clone()));
        if self.failed.contains(send) {
            Some(Check::Failed)
        } else if self.unanswered.contains(send) || doubted.any(|id| !is_settled(id)) {
            Some(Check::Unanswered)
        } else if self
            .outdated
            .range(earlier.start..=*send)
            .any(|(id, root)| checkpoint < *root && (id == send || !is_settled(id)))
        {
            Some(Check::Outdated)
        } else {
            None
        }
    }
}
