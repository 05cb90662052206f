//! The ledger's policy: what to anchor next.
//!
//! It anchors winners oldest first, each after the send that it claims, and each account only up to its first waiting
//! send. So anchoring changes no verdict, and no payment is rejected merely because its money was slow to arrive.
//! The exception is a waiting send that is overdue, which is *forced*: judged by the money that has come.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};

use super::order::CausalOrder;
use super::{Lattice, Verdict};
use crate::{Acct, BlockId, BlockStore, LocalBody, Posting, Ref};

/// The content of a checkpoint that would count at once.
#[derive(Debug, Default)]
pub struct Proposal {
    /// The new heads, in order of address.
    pub heads: Vec<BlockId>,
    /// The blocks that they anchor, in an order to apply them in, and their postings.
    pub postings: Vec<(Ref, Posting)>,
    /// The waiting send among them, if one is forced.
    pub forced: Option<Ref>,
    /// Whether it may stop short of winners that could be anchored next.
    pub is_partial: bool,
}

impl<S: BlockStore> Lattice<S> {
    /// Proposes up to `most` winners that are not anchored yet, and forces none.
    pub fn propose(&self, most: usize) -> Proposal {
        self.propose_forcing(most, |_| false)
    }

    /// The same, but first it forces one waiting send for which `is_overdue` holds, if there is any.
    pub fn propose_forcing(&self, most: usize, is_overdue: impl Fn(Ref) -> bool) -> Proposal {
        // Whatever a decided send needs is decided too, or is a waiting receive. So the search meets no waiting send.
        let is_decided = |send| matches!(self.status(send).verdict, Verdict::Applied | Verdict::Unfunded);
        let mut order = CausalOrder::after_anchored(self, is_decided);

        let mut forced = self.next_to_force(is_overdue);
        if let Some(record) = forced.map(|send| self.record(send)) {
            order.extend_to(record.account, record.seq + 1, most);
            forced = forced.filter(|_| order.height(record.account) > record.seq);
        }

        // In a backlog most accounts get no turn, so where an account must stop is worked out only at its first.
        let first_turn = |&account| Some(Reverse((*self.unanchored(account).first()?, None)));
        let mut turns: BinaryHeap<_> = self.unanchored.iter().filter_map(first_turn).collect();
        while order.len() < most
            && let Some(Reverse((at, end))) = turns.pop()
        {
            let record = self.record(at);
            let end = end.unwrap_or_else(|| self.decided_height(record.account));
            order.extend_to(record.account, end.min(record.seq + 1), most);
            let next = order.height(record.account);
            turns.extend(self.winner(record.account, next).filter(|_| next < end).map(|at| Reverse((at, Some(end)))));
        }

        let mut heads: Vec<BlockId> = order.heads().map(|head| self.id(head)).collect();
        heads.sort_unstable();
        let recovered = forced.map(|send| self.balance_before(send));
        let moved = |at| recovered.filter(|_| forced == Some(at)).unwrap_or_else(|| self.moved(at));
        let (number, is_partial) = (self.last_checkpoint().0 + 1, order.len() >= most);
        let postings = self.postings(number, order.into_blocks(), |account| self.anchored(account), moved);
        Proposal { heads, postings, forced, is_partial }
    }

    /// The winning sends that are waiting, oldest first.
    pub fn waiting_sends(&self) -> impl Iterator<Item = Ref> {
        self.waiting().filter(|at| matches!(self.record(*at).body, LocalBody::Send { .. }) && self.is_winner(*at))
    }

    /// How many of an account's winners there are up to the last decided one before its first waiting send. In a forked
    /// account the waiting receives after that count too, or a rival that waits for ever would keep a loser provisional.
    fn decided_height(&self, account: Acct) -> u32 {
        let is_waiting = |at: &Ref| self.status(*at).verdict == Verdict::Waiting;
        let is_waiting_send = |at: &Ref| is_waiting(at) && matches!(self.record(*at).body, LocalBody::Send { .. });
        let mut unanchored = self.unanchored(account);
        if self.of(account).waiting_sends > 0 {
            unanchored = unanchored.split(is_waiting_send).next().unwrap_or_default();
        }
        let is_due = |at: &Ref| !is_waiting(at) || self.is_forked(account);
        self.anchored(account) + unanchored.iter().rposition(is_due).map_or(0, |last| last as u32 + 1)
    }

    /// An overdue send that is the first to wait in its account. Accounts take turns, or a cheat with a hundred
    /// thousand such sends would hold up everybody else's. But one that waits for another such send is passed over,
    /// since what that one moves may cover it.
    fn next_to_force(&self, is_overdue: impl Fn(Ref) -> bool) -> Option<Ref> {
        let mut first_waiting: BTreeMap<Acct, Ref> = BTreeMap::new();
        for send in self.waiting_sends() {
            let record = self.record(send);
            let first = first_waiting.entry(record.account).or_insert(send);
            *first = if record.seq < self.record(*first).seq { send } else { *first };
        }
        let overdue = first_waiting.iter().filter(|(_, send)| is_overdue(**send));
        let turns: BTreeSet<(u32, Ref)> =
            overdue.map(|(account, send)| (self.of(*account).anchored_by, *send)).collect();

        let waits_for_another = |send: &Ref| {
            let (mut queue, mut seen) = (vec![*send], BTreeSet::from([*send]));
            while let Some(send) = queue.pop() {
                let causes = self.waiting_sources(send).map(|source| first_waiting[&self.record(source).account]);
                for cause in causes.filter(|cause| seen.insert(*cause)) {
                    if is_overdue(cause) {
                        return true;
                    }
                    queue.push(cause);
                }
            }
            false
        };
        turns.into_iter().map(|(_, send)| send).find(|send| !waits_for_another(send))
    }

    /// The winning sends whose money the receives before this send are waiting for.
    fn waiting_sources(&self, send: Ref) -> impl Iterator<Item = Ref> {
        let (account, seq) = (self.record(send).account, self.record(send).seq);
        let unanchored = (self.anchored(account)..seq).filter_map(move |seq| self.winner(account, seq));
        let receives = self.unsettled_receives(account).chain(unanchored);
        let waiting = receives.filter(|at| self.status(*at).verdict == Verdict::Waiting);
        waiting.filter_map(|at| self.claimed_send(at)).filter(|source| self.is_winner(*source))
    }

    /// An account's balance just before one of its winners.
    fn balance_before(&self, at: Ref) -> u64 {
        let record = self.record(at);
        let since: i128 =
            self.winners(record.account).iter_from(record.seq).map(|at| i128::from(self.change(at))).sum();
        u64::try_from(i128::from(self.balance(record.account)) - since).expect("no balance is ever negative")
    }
}
