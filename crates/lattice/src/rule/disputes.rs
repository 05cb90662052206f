//! What peers say of blocks that this node still lacks. It is hearsay: no verdict depends on it, and it is not in the store.
//!
//! A peer can change a verdict here only by a rival or by a checkpoint that forces a send. It names those long before its
//! backlog has come, and the sends that they touch are *disputed* meanwhile. See `journal/disputes.md`.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::Lattice;
use crate::{Acct, BlockStore, Ref, Verdict};

/// A peer's word that an account's blocks may be rejected, from one sequence number on.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Dispute {
    /// That number.
    pub seq: u32,
    /// Whether the peer holds a rival there. If not, the ledger has forced that send.
    pub has_rival: bool,
    /// The peer's last checkpoint. Until that counts here, even a rival that is held may not show the winner.
    pub checkpoint: u64,
}

/// All that is in dispute.
#[derive(Default, Serialize, Deserialize)]
pub struct Disputes {
    open: BTreeMap<Acct, Dispute>,
    backlog: Option<Backlog>,
    /// The same once their time has run out, each with the first block that it no longer covers.
    overdue: BTreeMap<Acct, (Dispute, Ref)>,
    overdue_backlog: Option<(Backlog, Ref)>,
    revision: u64,
    /// How often a peer has added to them.
    pub additions: u64,
}

/// What reconciliations have shown of a backlog.
#[derive(Serialize, Deserialize)]
struct Backlog {
    /// By account number, whether it has none of that account's blocks.
    is_untouched: Vec<bool>,
    /// The blocks from this number on were not compared with it.
    mark: u32,
    /// It has so many blocks that were not held below the mark.
    blocks: u32,
}

impl Dispute {
    /// One peer's word must not end another's dispute sooner.
    fn and(self, other: &Self) -> Self {
        Self {
            seq: self.seq.min(other.seq),
            has_rival: self.has_rival || other.has_rival,
            checkpoint: self.checkpoint.max(other.checkpoint),
        }
    }
}

impl Backlog {
    fn add(&mut self, other: &Self) {
        self.is_untouched = self.is_untouched.iter().zip(&other.is_untouched).map(|(one, two)| *one && *two).collect();
        let end = self.end().max(other.end());
        self.mark = self.mark.min(other.mark);
        self.blocks = end - self.mark;
    }

    /// A lattice that holds it has at least so many blocks.
    fn end(&self) -> u32 {
        self.mark.saturating_add(self.blocks)
    }
}

impl<S: BlockStore> Lattice<S> {
    /// What [`Lattice::resume_disputes`] needs after a restart.
    pub fn disputes(&self) -> &Disputes {
        &self.disputes
    }

    /// Takes over the disputes of an earlier run. A power cut may have taken that run's last blocks, whose numbers will be reused.
    pub fn resume_disputes(&mut self, mut disputes: Disputes) {
        let (accounts, len) = (self.store().addresses(), Ref(self.len()));
        disputes.open.retain(|account, _| account.0 < accounts);
        disputes.overdue.retain(|account, _| account.0 < accounts);
        disputes.overdue.values_mut().for_each(|(_, end)| *end = len.min(*end));
        disputes.overdue_backlog.iter_mut().for_each(|(_, end)| *end = len.min(*end));
        for backlog in disputes.backlog.iter_mut().chain(disputes.overdue_backlog.as_mut().map(|(it, _)| it)) {
            backlog.is_untouched.truncate(accounts as usize);
            backlog.mark = backlog.mark.min(len.0);
        }
        self.disputes = disputes;
        self.revise_disputes();
    }

    /// Notes a dispute, and says whether it is news.
    pub fn note_dispute(&mut self, account: Acct, mut dispute: Dispute) -> bool {
        if !self.is_undecided(account, &dispute) {
            return false;
        }
        let known = self.disputes.open.get(&account).copied().filter(|known| self.is_undecided(account, known));
        if let Some(known) = known {
            dispute = dispute.and(&known);
        }
        if known != Some(dispute) {
            self.disputes.open.insert(account, dispute);
            self.disputes.additions += 1;
            self.revise_disputes();
        }
        known.is_none_or(|known| dispute.seq < known.seq)
    }

    /// Notes that a peer's backlog has no block of these accounts, as of a reconciliation of the blocks below `mark`. A later
    /// block of any other account may have a rival in it. It has so many `blocks` that were not among those.
    pub fn note_backlog(&mut self, is_untouched: Vec<bool>, mark: u32, blocks: u32) {
        let mut backlog = Backlog { is_untouched, mark, blocks };
        if let Some(known) = &self.disputes.backlog {
            backlog.add(known);
        }
        self.disputes.backlog = Some(backlog);
        self.disputes.additions += 1;
        self.revise_disputes();
    }

    /// Whether too few blocks have come since for that backlog to be among them. That enough have come proves nothing.
    pub fn surely_lacks_backlog(&self) -> bool {
        let Disputes { backlog, overdue_backlog, .. } = &self.disputes;
        let latest = backlog.as_ref().or(overdue_backlog.as_ref().map(|(backlog, _)| backlog));
        latest.is_some_and(|backlog| self.len() < backlog.end())
    }

    /// That backlog has come.
    pub fn forget_backlog(&mut self) {
        if self.disputes.backlog.is_some() || self.disputes.overdue_backlog.is_some() {
            (self.disputes.backlog, self.disputes.overdue_backlog) = (None, None);
            self.revise_disputes();
        }
    }

    /// Says whether any dispute or backlog can still put a new block in dispute, and drops decided disputes as it meets them.
    pub fn review_disputes(&mut self) -> bool {
        while let Some((account, (dispute, _))) = self.disputes.overdue.first_key_value()
            && !self.is_undecided(*account, dispute)
        {
            self.disputes.overdue.pop_first();
            self.revise_disputes();
        }
        while let Some((account, dispute)) = self.disputes.open.first_key_value() {
            if self.is_undecided(*account, dispute) {
                return true;
            }
            self.disputes.open.pop_first();
            self.revise_disputes();
        }
        self.disputes.backlog.is_some()
    }

    /// The disputes have had their time, and may have been lies. The blocks that are in dispute stay so, and no later one will be.
    pub fn close_disputes(&mut self) {
        let end = Ref(self.len());
        let Disputes { open, backlog, overdue, overdue_backlog, .. } = &mut self.disputes;
        for (account, dispute) in std::mem::take(open) {
            let dispute = overdue.get(&account).map_or(dispute, |(known, _)| dispute.and(known));
            overdue.insert(account, (dispute, end));
        }
        if let Some(mut backlog) = backlog.take() {
            if let Some((known, _)) = overdue_backlog {
                backlog.add(known);
            }
            *overdue_backlog = Some((backlog, end));
        }
        self.revise_disputes();
    }

    /// While a backlog that has had its time is still on offer, it also reaches the new blocks of the accounts that it touches.
    pub fn set_backlog_on_offer(&mut self, is_on_offer: bool) {
        let len = Ref(self.len());
        let Some((_, end)) = &mut self.disputes.overdue_backlog else { return };
        let new_end = if is_on_offer { Ref(u32::MAX) } else { len.min(*end) };
        if *end != new_end {
            *end = new_end;
            self.disputes.additions += 1;
            self.revise_disputes();
        }
    }

    /// Drops what peers have said since [`Lattice::close_disputes`], so that a liar cannot stop trade by repeating it.
    pub fn ignore_new_disputes(&mut self) {
        self.disputes.open.clear();
        self.disputes.backlog = None;
        self.revise_disputes();
    }

    /// Whether a provisional block may have a rival that a peer has yet to bring, or follows one that may be rejected.
    pub fn is_in_dispute(&self, at: Ref) -> bool {
        if self.dispute_revision().is_none() || self.status(at).is_final || self.status(at).verdict == Verdict::Lost {
            return false;
        }
        let (fields, Disputes { open, backlog, overdue, overdue_backlog, .. }) = (self.fields(at), &self.disputes);
        let is_named = |dispute: &Dispute| fields.seq >= dispute.seq && self.is_undecided(fields.account, dispute);
        let is_uncompared = |backlog: &Backlog| {
            at.0 >= backlog.mark && backlog.is_untouched.get(fields.account.0 as usize) != Some(&true)
        };
        open.get(&fields.account).is_some_and(is_named)
            || overdue.get(&fields.account).is_some_and(|(dispute, end)| at < *end && is_named(dispute))
            || backlog.as_ref().is_some_and(is_uncompared)
            || overdue_backlog.as_ref().is_some_and(|(backlog, end)| at < *end && is_uncompared(backlog))
    }

    /// None if no block is in dispute. Otherwise it changes whenever one that is held may have become so.
    pub fn dispute_revision(&self) -> Option<u64> {
        let Disputes { open, backlog, overdue, overdue_backlog, revision, .. } = &self.disputes;
        let has_none = open.is_empty() && overdue.is_empty() && backlog.is_none() && overdue_backlog.is_none();
        if has_none { None } else { Some(*revision) }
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
