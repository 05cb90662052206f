//! The ledger's policy: what to anchor next.
//!
//! It anchors winners oldest first, each after the send that it claims, and each account only up to its first waiting
//! send. So anchoring changes no verdict, and no payment is rejected merely because its money was slow to arrive.
//! The exception is a waiting send that is *forced*: anchored all the same, and judged by the money that has come.
//! Blocks that came in a large bundle go after the others, so that no new payment waits behind a backlog.
//! A send that is rejected because its money has lost a fork waits until that fork is anchored: see `postpone`.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};
use std::ops::Range;

use super::lien::LateMoney;
use super::order::CausalOrder;
use super::postpone::Postponed;
use super::{Lattice, Verdict};
use crate::{Acct, BlockId, BlockStore, LocalBody, Posting, Ref};

/// A large bundle takes a range for each 25,000 blocks at most, so these cover a month of trade.
const MOST_BULK_RANGES: usize = 4096;

/// The content of a checkpoint that would count at once.
#[derive(Debug, Default)]
pub struct Proposal {
    /// The new heads, in order of address.
    pub heads: Vec<BlockId>,
    /// The blocks that they anchor, in an order to apply them in, and their postings.
    pub postings: Vec<(Ref, Posting)>,
    /// The sends among them that are waiting, or that would otherwise have been postponed.
    pub forced: Vec<Ref>,
    /// The sends that it postpones, and those after them in their accounts.
    pub postponed: Vec<Ref>,
    /// Whether it may stop short of winners that could be anchored next.
    pub is_partial: bool,
}

/// Whether the ledger is to anchor a send that is still waiting, or is postponed.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Forcing {
    /// It may go on waiting.
    NotYet,
    /// It is forced, but the sends whose money it waits for keep their own time.
    Alone,
    /// The same, but in this very checkpoint, with all others of its kind, and even if it would be postponed. Otherwise a cheat
    /// could gain a checkpoint for each such send, and his accomplices could postpone one for ever.
    AtOnce,
    /// It is overdue. Every waiting send upstream of it was signed even earlier, and is forced first, in the same
    /// checkpoint. Otherwise a cheat could reveal those one by one, and stall it for ever.
    WithUpstream,
}

impl<S: BlockStore> Lattice<S> {
    /// Says that these blocks, which are the latest, came in a large bundle. A restart forgets that.
    pub fn note_bulk(&mut self, blocks: Range<u32>) {
        self.bulk.push(blocks);
        self.bulk.keep_last(MOST_BULK_RANGES);
    }

    /// Proposes up to `most` winners that are not anchored yet, and forces none.
    pub fn propose(&self, most: usize) -> Proposal {
        self.propose_forcing(most, |_| Forcing::NotYet)
    }

    /// The same, but first it forces all the sends that are overdue or to be forced at once, or else one that is to be forced alone.
    pub fn propose_forcing(&self, most: usize, forcing: impl Fn(Ref) -> Forcing) -> Proposal {
        let (mut postponed, mut is_partial) = (Postponed::default(), false);
        let (blocks, mut heads) = loop {
            let (blocks, heads) = self.choose(most, &forcing, &postponed);
            is_partial |= blocks.len() >= most;
            if !postponed.extend(self, &blocks, &forcing) {
                break (blocks, heads);
            }
        };
        heads.sort_unstable();
        let number = self.last_checkpoint().0 + 1;
        let is_forced = |at: &Ref| self.is_waiting_send(*at) || postponed.is_overruled(*at);
        let forced: Vec<Ref> = blocks.iter().copied().filter(is_forced).collect();
        let predicted = if forced.is_empty() { BTreeMap::new() } else { self.predict_sends(&blocks, |_, _| true) };
        let moved = |at| predicted.get(&at).copied().unwrap_or_else(|| self.moved(at));
        let withheld = |payee, late: &[LateMoney]| self.would_withhold(payee, late);
        let postings = self.postings(number, blocks, |account| self.anchored(account), moved, withheld);
        Proposal { heads, postings, forced, postponed: postponed.sends(self), is_partial }
    }

    /// The blocks to anchor, in causal order, and their heads.
    fn choose(&self, most: usize, forcing: impl Fn(Ref) -> Forcing, postponed: &Postponed) -> (Vec<Ref>, Vec<BlockId>) {
        let forcing = |send| if postponed.contains(self, send) { Forcing::NotYet } else { forcing(send) };
        let overdue: Vec<Ref> = self.waiting_sends().filter(|send| forcing(*send) == Forcing::WithUpstream).collect();
        let at_once = self.first_waiting_sends(|send| forcing(send) == Forcing::AtOnce);
        let upstream = self.waiting_upstream(&overdue);
        // Whatever a decided send needs is decided too, or is a waiting receive, which can be anchored before its source.
        // So the search meets no waiting send but those that are forced.
        let is_decided = |send| matches!(self.status(send).verdict, Verdict::Applied | Verdict::Unfunded);
        let is_forced = |send| upstream.contains(&send) || at_once.contains(&send);
        let is_included = |send| (is_decided(send) || is_forced(send)) && !postponed.contains(self, send);
        let mut order = CausalOrder::after_anchored(self, is_included);
        for &send in overdue.iter().chain(&at_once) {
            let fields = self.fields(send);
            order.extend_to(fields.account, fields.seq + 1, most);
        }

        if order.len() == 0
            && let Some(send) = self.next_to_force_alone(|send| forcing(send) == Forcing::Alone)
        {
            let fields = self.fields(send);
            order.extend_to(fields.account, fields.seq + 1, most);
        }

        // In a backlog most accounts get no turn, so where an account must stop is worked out only at its first.
        let turn = |at: Ref, end: Option<u32>| Reverse((self.bulk.contains(at), at, end));
        let first_turn = |account| Some(turn(*self.unanchored(account).first()?, None));
        let mut turns: BinaryHeap<_> = self.unanchored.iter().filter_map(first_turn).collect();
        while order.len() < most
            && let Some(Reverse((_, at, end))) = turns.pop()
        {
            let record = self.record(at);
            let end = end.unwrap_or_else(|| self.decided_height(record.account).min(postponed.limit(record.account)));
            order.extend_to(record.account, end.min(record.seq + 1), most);
            let next = order.height(record.account);
            turns.extend(self.winner(record.account, next).filter(|_| next < end).map(|at| turn(at, Some(end))));
        }

        let heads = order.heads().map(|head| self.id(head)).collect();
        (order.into_blocks(), heads)
    }

    /// The winning sends that are waiting, oldest first.
    pub fn waiting_sends(&self) -> impl Iterator<Item = Ref> {
        // One key can leave any number of anchored receives waiting, so the search goes by account.
        let accounts = self.unanchored.iter().filter(|account| self.of(*account).waiting_sends > 0);
        let winners = accounts.flat_map(|account| self.unanchored(account)).copied();
        let mut sends: Vec<Ref> = winners.filter(|at| self.is_waiting_send(*at)).collect();
        sends.sort_unstable();
        sends.into_iter()
    }

    /// Each account's waiting sends, up to the first that is not due.
    fn first_waiting_sends(&self, is_due: impl Fn(Ref) -> bool) -> BTreeSet<Ref> {
        let mut sends = BTreeSet::new();
        for account in self.unanchored.iter().filter(|account| self.of(*account).waiting_sends > 0) {
            let waiting = self.unanchored(account).iter().copied().filter(|at| self.is_waiting_send(*at));
            sends.extend(waiting.take_while(|send| is_due(*send)));
        }
        sends
    }

    fn is_waiting_send(&self, at: Ref) -> bool {
        self.status(at).verdict == Verdict::Waiting && matches!(self.fields(at).body, LocalBody::Send { .. })
    }

    /// How many of an account's winners there are up to the last decided one before its first waiting send. In a forked
    /// account the waiting receives after that count too, or a rival that waits for ever would keep a loser provisional.
    fn decided_height(&self, account: Acct) -> u32 {
        let is_waiting = |at: &Ref| self.status(*at).verdict == Verdict::Waiting;
        let mut unanchored = self.unanchored(account);
        if self.of(account).waiting_sends > 0 {
            unanchored = unanchored.split(|at| self.is_waiting_send(*at)).next().unwrap_or_default();
        }
        let is_due = |at: &Ref| !is_waiting(at) || self.is_forked(account);
        self.anchored(account) + unanchored.iter().rposition(is_due).map_or(0, |last| last as u32 + 1)
    }

    /// A send to be forced alone that is the first to wait in its account. Accounts take turns, or a cheat with a hundred
    /// thousand such sends would hold up everybody else's. But one that waits for another such send is passed over,
    /// since what that one moves may cover it.
    fn next_to_force_alone(&self, is_due: impl Fn(Ref) -> bool) -> Option<Ref> {
        let mut first_waiting: BTreeMap<Acct, Ref> = BTreeMap::new();
        for send in self.waiting_sends() {
            let record = self.record(send);
            let first = first_waiting.entry(record.account).or_insert(send);
            *first = if record.seq < self.record(*first).seq { send } else { *first };
        }
        let due = first_waiting.iter().filter(|(_, send)| is_due(**send));
        let turns: BTreeSet<(u32, Ref)> = due.map(|(account, send)| (self.of(*account).anchored_by, *send)).collect();

        let waits_for_another = |send: &Ref| {
            let (mut queue, mut seen) = (vec![*send], BTreeSet::from([*send]));
            while let Some(send) = queue.pop() {
                let causes = self.waiting_sources(send).map(|source| first_waiting[&self.record(source).account]);
                for cause in causes.filter(|cause| seen.insert(*cause)) {
                    if is_due(cause) {
                        return true;
                    }
                    queue.push(cause);
                }
            }
            false
        };
        turns.into_iter().map(|(_, send)| send).find(|send| !waits_for_another(send))
    }

    /// These waiting sends, those whose money they wait for, and theirs in turn. Each account is searched only once.
    fn waiting_upstream(&self, sends: &[Ref]) -> BTreeSet<Ref> {
        let (mut found, mut queue) = (BTreeSet::new(), sends.to_vec());
        let mut searched: BTreeMap<Acct, u32> = BTreeMap::new();
        while let Some(send) = queue.pop() {
            if !found.insert(send) {
                continue;
            }
            let (account, seq) = (self.record(send).account, self.record(send).seq);
            if !searched.contains_key(&account) {
                queue.extend(self.unsettled_receives_of_held(account).filter_map(|at| self.waiting_source(at)));
            }
            let height = searched.entry(account).or_insert(self.anchored(account));
            let earlier = (*height..seq).filter_map(|seq| self.winner(account, seq));
            for at in earlier {
                queue.extend(if self.is_waiting_send(at) { Some(at) } else { self.waiting_source(at) });
            }
            *height = seq.max(*height);
        }
        found
    }

    /// The winning sends whose money the receives before this send are waiting for.
    fn waiting_sources(&self, send: Ref) -> impl Iterator<Item = Ref> {
        let (account, seq) = (self.record(send).account, self.record(send).seq);
        let unanchored = (self.anchored(account)..seq).filter_map(move |seq| self.winner(account, seq));
        self.unsettled_receives_of_held(account).chain(unanchored).filter_map(|at| self.waiting_source(at))
    }

    /// The winning send that this block waits for, if it is a waiting receive.
    fn waiting_source(&self, at: Ref) -> Option<Ref> {
        if self.status(at).verdict != Verdict::Waiting {
            return None;
        }
        self.claimed_send(at).filter(|source| self.is_winner(*source))
    }

    /// What each send among these blocks, which are in causal order, will move if the next checkpoint anchors them.
    ///
    /// Each block is first shown to `is_kept`, a send with what it would move. One that is refused is left out.
    pub(super) fn predict_sends(
        &self,
        blocks: &[Ref],
        mut is_kept: impl FnMut(Ref, Option<u64>) -> bool,
    ) -> BTreeMap<Ref, u64> {
        let mut moved = BTreeMap::new();
        let mut balances: BTreeMap<Acct, u64> = BTreeMap::new();
        let mut late: BTreeMap<Acct, Vec<LateMoney>> = BTreeMap::new();
        for &at in blocks {
            let fields = self.fields(at);
            // The order has all of an account's late money before the first of its own blocks.
            let balance = balances.entry(fields.account).or_insert_with(|| {
                let mut late = late.remove(&fields.account).unwrap_or_default();
                late.sort_unstable();
                let arrived: u64 = late.iter().map(|money| money.cents).sum();
                self.final_balance(fields.account) + arrived - self.would_withhold(fields.account, &late)
            });
            let sent = match fields.body {
                LocalBody::Send { amount, .. } => Some(amount.cents().min(*balance)),
                _ => None,
            };
            if !is_kept(at, sent) {
                continue;
            }
            match fields.body {
                LocalBody::Open | LocalBody::Mint { .. } | LocalBody::Close { .. } => *balance += self.moved(at),
                LocalBody::Receive { .. } => match self.claimed_send(at) {
                    Some(send) if self.is_anchored(send) => *balance += self.moved(send),
                    Some(send) => *balance += moved.get(&send).copied().unwrap_or(0),
                    None => {}
                },
                LocalBody::Send { to, amount, .. } => {
                    let cents = amount.cents().min(*balance);
                    *balance -= cents;
                    moved.insert(at, cents);
                    if let Some(claim) = self.claim(at).filter(|claim| self.is_anchored(*claim)) {
                        late.entry(to).or_default().push(LateMoney { seq: self.fields(claim).seq, cents });
                    }
                }
            }
        }
        moved
    }
}
