//! What peers say of blocks that this node still lacks. It is hearsay: no verdict depends on it, and it is not in the store.
//!
//! A peer can change a verdict here only by a rival or by a checkpoint that forces a send. It names those long before its
//! backlog has come, and the sends that they touch are *disputed* meanwhile. See `journal/disputes.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use super::Lattice;
use super::backlogs::{Backlog, Comparison, CountedBacklog, ENDLESS, HeadKey, NamedHeads};
use crate::{Acct, Address, BlockId, BlockStore, Ref, Verdict};

/// So many peers' backlogs are told apart.
const MOST_BACKLOGS: usize = 16;
/// So many of their heads are kept, in 24 MB. The accounts of any more stay in dispute.
const MOST_HEADS: usize = 1 << 21;
/// So many disputes of one account are told apart. A further one is joined to the last.
const MOST_OF_ACCOUNT: usize = 4;

/// A peer's word that an account's blocks may be rejected, from one sequence number on.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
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
    open: BTreeSet<(Acct, Dispute)>,
    /// The same once their time has run out, each with the first block that it no longer covers.
    overdue: BTreeMap<(Acct, Dispute), Ref>,
    backlogs: Vec<Backlog>,
    revision: u64,
    /// How often a peer has added to them.
    pub additions: u64,
}

/// [`Disputes`] as format 10 stored them.
#[derive(Deserialize)]
pub struct CountedDisputes {
    open: BTreeSet<(Acct, Dispute)>,
    backlog: Option<CountedBacklog>,
    overdue: BTreeMap<(Acct, Dispute), Ref>,
    overdue_backlog: Option<(CountedBacklog, Ref)>,
    revision: u64,
    additions: u64,
}

impl From<CountedDisputes> for Disputes {
    fn from(old: CountedDisputes) -> Self {
        let mut backlogs = Vec::from_iter(old.overdue_backlog.map(|(backlog, end)| backlog.upgrade(Some(end))));
        backlogs.extend(old.backlog.map(|backlog| backlog.upgrade(None)));
        Self { open: old.open, overdue: old.overdue, backlogs, revision: old.revision, additions: old.additions }
    }
}

impl Disputes {
    /// The peers whose backlogs are awaited, each with the number of blocks that it held.
    pub fn peers(&self) -> impl Iterator<Item = (Address, u32)> {
        self.backlogs.iter().filter_map(Backlog::peer)
    }

    /// Whether heads that have arrived may be waiting for the end of a merge. See [`Lattice::set_merging`].
    pub fn await_end_of_merge(&self) -> bool {
        self.backlogs.iter().any(Backlog::is_merging)
    }
}

impl Dispute {
    fn all_of(account: Acct) -> RangeInclusive<(Acct, Self)> {
        let first = Self { seq: 0, has_rival: false, checkpoint: 0 };
        (account, first)..=(account, Self { seq: u32::MAX, has_rival: true, checkpoint: u64::MAX })
    }

    /// Which of an account's known disputes this one is to be joined to, if any. Each rival must be awaited by itself.
    fn partner_among(&self, known: &[Self]) -> Option<Self> {
        match known.iter().find(|other| other.seq == self.seq) {
            Some(same) => Some(*same),
            None => known.get(MOST_OF_ACCOUNT - 1).copied(),
        }
    }

    /// One peer's word must not end another's dispute sooner.
    fn and(self, other: &Self) -> Self {
        Self {
            seq: self.seq.min(other.seq),
            has_rival: self.has_rival || other.has_rival,
            checkpoint: self.checkpoint.max(other.checkpoint),
        }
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
        disputes.open.retain(|(account, _)| account.0 < accounts);
        disputes.overdue.retain(|(account, _), _| account.0 < accounts);
        disputes.overdue.values_mut().for_each(|end| *end = len.min(*end));
        for backlog in &mut disputes.backlogs {
            backlog.is_untouched.truncate(accounts as usize);
            backlog.open_from = backlog.open_from.map(|first| len.min(first));
            backlog.resume_merge();
            backlog.overdue =
                backlog.overdue.map(|(first, end)| (len.min(first), if end == ENDLESS { end } else { len.min(end) }));
        }
        self.disputes = disputes;
        self.revise_disputes();
    }

    /// Notes a dispute, and says whether it is news.
    pub fn note_dispute(&mut self, account: Acct, mut dispute: Dispute) -> bool {
        if !self.is_undecided(account, &dispute) {
            return false;
        }
        let of_account = self.disputes.open.range(Dispute::all_of(account)).map(|(_, known)| *known);
        let (undecided, decided): (Vec<_>, Vec<_>) = of_account.partition(|known| self.is_undecided(account, known));
        let known = dispute.partner_among(&undecided);
        if let Some(known) = known {
            dispute = dispute.and(&known);
        }
        if known != Some(dispute) {
            for old in decided.into_iter().chain(known) {
                self.disputes.open.remove(&(account, old));
            }
            self.disputes.open.insert((account, dispute));
            self.disputes.additions += 1;
            self.revise_disputes();
        }
        known.is_none_or(|known| dispute.seq < known.seq)
    }

    /// Notes a peer's large backlog. A later block of any account that it touches may have a rival in it.
    pub fn note_backlog(&mut self, comparison: Comparison) {
        let earlier = self.take_backlogs(|backlog, lattice| backlog.is_superseded_by(lattice, &comparison));
        let mut backlog = Backlog::new(comparison);
        earlier.iter().for_each(|earlier| backlog.take_over_from(earlier));
        let backlogs = &mut self.disputes.backlogs;
        backlogs.push(backlog);
        if backlogs.len() > MOST_BACKLOGS {
            let second = backlogs.remove(1);
            backlogs[0].fold(&second);
        }
        self.disputes.additions += 1;
        self.revise_disputes();
    }

    /// Notes that a peer has little or nothing that is not held. If it has left a backlog's heads unnamed, that backlog shrinks to
    /// the accounts of which it still has more. Says whether it should name their heads now.
    pub fn note_rest_of_backlog(&mut self, comparison: Comparison) -> bool {
        let mut earlier = self
            .take_backlogs(|backlog, lattice| !backlog.is_named() && backlog.is_superseded_by(lattice, &comparison));
        let Some(mut whole) = earlier.pop() else { return false };
        self.revise_disputes();
        if comparison.wanted == 0 {
            return false;
        }
        earlier.iter().for_each(|other| whole.fold(other));
        let mut rest = Backlog::new(comparison);
        rest.is_untouched.iter_mut().zip(&whole.is_untouched).for_each(|(is_now, was)| *is_now |= was);
        (rest.open_from, rest.overdue) = (whole.open_from, whole.overdue);
        self.disputes.backlogs.push(rest);
        true
    }

    /// Takes the next part of the list of heads that has this key. Says whether more parts are awaited.
    pub fn name_heads(&mut self, key: &HeadKey, part: NamedHeads) -> bool {
        let backlogs = &mut self.disputes.backlogs;
        let has_room = backlogs.iter().map(Backlog::heads).sum::<usize>() + part.heads.len() <= MOST_HEADS;
        let Some(backlog) = backlogs.iter_mut().rfind(|backlog| backlog.awaits_names_under(key)) else { return false };
        if !has_room || !backlog.add_names(part) {
            return false;
        }
        let is_named = backlog.is_named();
        self.revise_disputes();
        !is_named
    }

    /// Notes whether a large bundle is arriving. A backlog's accounts are cleared one by one only while none is.
    pub fn set_merging(&mut self, is_merging: bool) {
        let (next, mut has_ended) = (Ref(self.len()), false);
        for backlog in &mut self.disputes.backlogs {
            has_ended |= backlog.follow_merge(is_merging, next);
        }
        if has_ended {
            self.revise_disputes();
        }
    }

    /// These blocks were held up while disputes were ignored. They stay so in the accounts that a backlog still has more of.
    pub fn keep_in_dispute(&mut self, (first, end): (Ref, Ref)) {
        let blocks = (first, end.min(Ref(self.len())));
        for backlog in self.disputes.backlogs.iter_mut().filter(|backlog| backlog.open_from.is_none()) {
            backlog.add_overdue(Some(blocks));
        }
        self.disputes.additions += 1;
        self.revise_disputes();
    }

    /// The node is level with the ledger, which decides rivals from now on. So a backlog whose time has run out reaches no
    /// later block, and is dropped once those that it has disputed are final.
    pub fn drop_moot_backlogs(&mut self) {
        let (len, mut has_ended) = (Ref(self.len()), false);
        for (_, end) in self.disputes.backlogs.iter_mut().filter_map(|backlog| backlog.overdue.as_mut()) {
            has_ended |= *end > len;
            *end = len.min(*end);
        }
        if !self.take_backlogs(Backlog::is_moot).is_empty() || has_ended {
            self.revise_disputes();
        }
    }

    /// Says whether any dispute or backlog can still put a new block in dispute, and drops decided disputes as it meets them.
    pub fn review_disputes(&mut self) -> bool {
        let mut has_ended = false;
        let held = self.take_backlogs(|backlog, lattice| {
            has_ended |= backlog.end_if_probably_held(lattice);
            backlog.review(lattice)
        });
        if has_ended || !held.is_empty() {
            self.revise_disputes();
        }
        while let Some(((account, dispute), _)) = self.disputes.overdue.first_key_value()
            && !self.is_undecided(*account, dispute)
        {
            self.disputes.overdue.pop_first();
            self.revise_disputes();
        }
        while let Some((account, dispute)) = self.disputes.open.first() {
            if self.is_undecided(*account, dispute) {
                return true;
            }
            self.disputes.open.pop_first();
            self.revise_disputes();
        }
        self.disputes.backlogs.iter().any(|backlog| backlog.open_from.is_some())
    }

    /// The disputes have had their time. The blocks that are in dispute stay so. A backlog goes on to reach later ones, since
    /// its holder has described it here. A list of rivals reaches no more, since anybody in the valley may have made it up.
    pub fn close_disputes(&mut self) {
        let end = Ref(self.len());
        let Disputes { open, overdue, backlogs, .. } = &mut self.disputes;
        for (account, mut dispute) in std::mem::take(open) {
            let of_account = Vec::from_iter(overdue.range(Dispute::all_of(account)).map(|((_, known), _)| *known));
            if let Some(known) = dispute.partner_among(&of_account) {
                overdue.remove(&(account, known));
                dispute = dispute.and(&known);
            }
            overdue.insert((account, dispute), end);
        }
        backlogs.iter_mut().for_each(Backlog::stop_waiting);
        self.revise_disputes();
    }

    /// Drops the rivals that peers have listed since [`Lattice::close_disputes`], so that a liar cannot stop a valley's trade by
    /// repeating a list. A backlog that has been described since gets no wait.
    pub fn ignore_new_disputes(&mut self) {
        self.disputes.open.clear();
        self.disputes.backlogs.iter_mut().for_each(Backlog::stop_waiting);
        self.revise_disputes();
    }

    /// Whether a provisional block may have a rival that a peer has yet to bring, or follows one that may be rejected.
    pub fn is_in_dispute(&self, at: Ref) -> bool {
        if self.dispute_revision().is_none() || self.status(at).is_final || self.status(at).verdict == Verdict::Lost {
            return false;
        }
        let fields = self.fields(at);
        self.may_be_rejected(&self.address(fields.account), Some(fields.account), fields.seq, Some(at))
    }

    /// The same for a block that may not be held, and that then counts as the next to come.
    pub fn is_block_in_dispute(&self, id: &BlockId) -> bool {
        if self.dispute_revision().is_none() {
            return false;
        }
        match self.find(id) {
            Some(at) => self.is_in_dispute(at),
            None => self.may_be_rejected(&id.account, self.account(&id.account), id.seq, Some(Ref(self.len()))),
        }
    }

    /// Whether any dispute or backlog that could bear on a block is still undecided, even one whose time has run out.
    pub fn awaits_word_on(&self, id: &BlockId) -> bool {
        self.may_be_rejected(&id.account, self.account(&id.account), id.seq, None)
    }

    /// The peers that have offered blocks of this account which have not come. If none has, all that have offered any.
    pub fn holders_of_backlog(&self, address: &Address) -> Vec<Address> {
        let (account, backlogs) = (self.account(address), &self.disputes.backlogs);
        let (touching, others): (Vec<_>, Vec<_>) = backlogs.iter().partition(|it| it.awaits(self, address, account));
        let backlogs = if touching.is_empty() { others } else { touching };
        backlogs.into_iter().filter_map(|backlog| Some(backlog.peer()?.0)).collect()
    }

    /// `at` is the block's number here. With none, it does not matter when the block came.
    fn may_be_rejected(&self, address: &Address, account: Option<Acct>, seq: u32, at: Option<Ref>) -> bool {
        let Disputes { open, overdue, backlogs, .. } = &self.disputes;
        let is_named = |account: Acct| {
            let reaches = |dispute: &Dispute| seq >= dispute.seq && self.is_undecided(account, dispute);
            let mut overdue = overdue.range(Dispute::all_of(account));
            open.range(Dispute::all_of(account)).any(|(_, dispute)| reaches(dispute))
                || overdue.any(|((_, dispute), end)| at.is_none_or(|at| at < *end) && reaches(dispute))
        };
        let mut covering = backlogs.iter().filter(|backlog| at.is_none_or(|at| backlog.covers(at)));
        account.is_some_and(is_named) || covering.any(|backlog| backlog.awaits(self, address, account))
    }

    /// None if no block is in dispute. Otherwise it changes whenever one that is held may have become so.
    pub fn dispute_revision(&self) -> Option<u64> {
        let Disputes { open, overdue, backlogs, revision, .. } = &self.disputes;
        let has_none = open.is_empty() && overdue.is_empty() && backlogs.is_empty();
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

    fn take_backlogs(&mut self, mut is_taken: impl FnMut(&mut Backlog, &Self) -> bool) -> Vec<Backlog> {
        let mut backlogs = std::mem::take(&mut self.disputes.backlogs);
        let taken = backlogs.extract_if(.., |backlog| is_taken(backlog, self)).collect();
        self.disputes.backlogs = backlogs;
        taken
    }

    fn revise_disputes(&mut self) {
        self.disputes.revision += 1;
        self.statuses.revisions += 1;
    }
}
