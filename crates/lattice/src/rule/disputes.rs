//! What peers say of blocks that this node still lacks. It is hearsay: no verdict depends on it, and a start forgets it.
//!
//! A peer can change a verdict here only by a rival or by a checkpoint that forces a send. It names those long before its
//! backlog has come, and the sends that they touch are *disputed* meanwhile. See `journal/disputes.md`.

use std::collections::BTreeMap;

use super::Lattice;
use crate::{Acct, BlockStore, Ref, Verdict};

/// A peer's word that an account's blocks may be rejected, from one sequence number on.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Dispute {
    /// That number.
    pub seq: u32,
    /// Whether the peer holds a rival there. If not, the ledger has forced that send.
    pub has_rival: bool,
    /// The peer's last checkpoint. Until that counts here, even a rival that is held may not show the winner.
    pub checkpoint: u64,
}

#[derive(Default)]
pub(super) struct Disputes {
    open: BTreeMap<Acct, Dispute>,
    backlog: Option<Backlog>,
    /// Whether the node is waiting for that backlog.
    is_awaited: bool,
    revision: u64,
}

/// What reconciliations have shown of a backlog.
struct Backlog {
    /// By account number, whether it has none of that account's blocks.
    is_untouched: Vec<bool>,
    /// The blocks from this number on were not compared with it.
    mark: u32,
}

impl<S: BlockStore> Lattice<S> {
    /// Notes a dispute, and says whether it is news.
    pub fn note_dispute(&mut self, account: Acct, mut dispute: Dispute) -> bool {
        if !self.is_undecided(account, &dispute) {
            return false;
        }
        let known = self.disputes.open.get(&account).copied().filter(|known| self.is_undecided(account, known));
        if let Some(known) = known {
            // One peer's word must not end another's dispute sooner.
            dispute.has_rival |= known.has_rival;
            dispute.checkpoint = dispute.checkpoint.max(known.checkpoint);
            dispute.seq = dispute.seq.min(known.seq);
        }
        if known != Some(dispute) {
            self.disputes.open.insert(account, dispute);
            self.revise_disputes();
        }
        known.is_none_or(|known| dispute.seq < known.seq)
    }

    /// Notes that a peer's backlog has no block of these accounts, as of a reconciliation of the blocks below `mark`. A later
    /// block of any other account may have a rival in it.
    pub fn note_backlog(&mut self, mut is_untouched: Vec<bool>, mut mark: u32) {
        if let Some(known) = &self.disputes.backlog {
            is_untouched = is_untouched.iter().zip(&known.is_untouched).map(|(new, old)| *new && *old).collect();
            mark = mark.min(known.mark);
        }
        self.disputes.backlog = Some(Backlog { is_untouched, mark });
        self.revise_disputes();
    }

    /// Says whether the node is waiting for that backlog. Only then does it put any send in dispute.
    pub fn await_backlog(&mut self, is_awaited: bool) {
        if self.disputes.is_awaited != is_awaited {
            self.disputes.is_awaited = is_awaited;
            self.revise_disputes();
        }
    }

    /// That backlog has come, or is no longer expected.
    pub fn forget_backlog(&mut self) {
        self.disputes.backlog = None;
        self.revise_disputes();
    }

    /// Says whether any dispute is still undecided, and drops the others as it meets them.
    pub fn review_disputes(&mut self) -> bool {
        while let Some((account, dispute)) = self.disputes.open.first_key_value() {
            if self.is_undecided(*account, dispute) {
                return true;
            }
            self.disputes.open.pop_first();
            self.revise_disputes();
        }
        false
    }

    /// The disputes have had their time, and may have been lies.
    pub fn forget_disputes(&mut self) {
        self.disputes.open.clear();
        self.revise_disputes();
    }

    /// Whether a provisional block may have a rival that a peer has yet to bring, or follows one that may be rejected.
    pub fn is_in_dispute(&self, at: Ref) -> bool {
        if self.dispute_revision().is_none() || self.status(at).is_final || self.status(at).verdict == Verdict::Lost {
            return false;
        }
        let (fields, Disputes { open, backlog, is_awaited, .. }) = (self.fields(at), &self.disputes);
        let is_named = |dispute: &Dispute| fields.seq >= dispute.seq && self.is_undecided(fields.account, dispute);
        let is_uncompared = |backlog: &Backlog| {
            at.0 >= backlog.mark && backlog.is_untouched.get(fields.account.0 as usize) != Some(&true)
        };
        open.get(&fields.account).is_some_and(is_named) || *is_awaited && backlog.as_ref().is_some_and(is_uncompared)
    }

    /// None if no block is in dispute. Otherwise it changes whenever one that is held may have become so.
    pub fn dispute_revision(&self) -> Option<u64> {
        let Disputes { open, backlog, is_awaited, revision } = &self.disputes;
        if open.is_empty() && !(*is_awaited && backlog.is_some()) { None } else { Some(*revision) }
    }

    /// The first send of each account that the ledger may have forced since this checkpoint, of those for which `is_shared` holds.
    /// A node that holds its money still calls it applied.
    pub fn forced_since(&self, checkpoint: u64, is_shared: impl Fn(Ref) -> bool) -> Vec<Ref> {
        let recent = self.liens.iter().filter(|(account, _)| u64::from(self.of(**account).anchored_by) > checkpoint);
        let first_forced = recent.filter_map(|(&account, lien)| {
            let awaits_money = self.unsettled_receives(account).next().is_some();
            let mut sends = lien.short_sends().filter_map(|seq| self.winner(account, seq));
            sends.find(|send| is_shared(*send) && (awaits_money || self.forfeited(*send) > 0))
        });
        first_forced.collect()
    }

    /// Whether what a dispute speaks of has yet to arrive.
    pub fn is_undecided(&self, account: Acct, dispute: &Dispute) -> bool {
        self.last_checkpoint().0 < dispute.checkpoint
            || dispute.has_rival && self.at_seq(account, dispute.seq).nth(1).is_none()
    }

    fn revise_disputes(&mut self) {
        self.disputes.revision += 1;
        self.statuses.revisions += 1;
    }
}
