//! The lien of step 3. An anchored send moves only what the settled balance covered, but it takes from its payer all
//! that her earlier receives bring, however late, up to its amount. The difference is forfeited.
//!
//! Late money therefore passes every later *short* send (one that was anchored as `unfunded`) before it reaches the
//! balance. It can also be taken back while its source is provisional. Walking the short sends each time would let a
//! cheat with many of both make the work quadratic, so each account keeps them in segment trees.

use serde::{Deserialize, Serialize};

use super::Lattice;
use super::clamped_sum::ClampedSum;
use crate::{Acct, BlockStore, LocalBody, Ref, Verdict};

/// The short sends of one account. It exists from the first of them on.
///
/// Each has one change in either tree: the net of all the account's blocks since the short send before it, counting
/// sends at their full amounts. A tree's total is then the balance just after the last short send.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Lien {
    sends: Vec<ShortSend>,
    /// Counts only the money whose source is anchored.
    settled: ClampedSum,
    /// Counts provisional money too.
    current: ClampedSum,
    /// The provisional money of the anchored receives that follow the last short send.
    provisional_since: i128,
}

#[derive(Serialize, Deserialize)]
struct ShortSend {
    seq: u32,
    /// The sum of `amount - moved` over this send and those before it.
    total_shortfall: u128,
}

/// Money for an anchored receive, from a send that is anchored later.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct LateMoney {
    /// The receive's sequence number.
    pub seq: u32,
    pub cents: u64,
}

impl Lien {
    /// Their sequence numbers.
    pub fn short_sends(&self) -> impl Iterator<Item = u32> {
        self.sends.iter().map(|send| send.seq)
    }

    /// How many short sends come before this sequence number.
    fn count_before(&self, seq: u32) -> usize {
        self.sends.partition_point(|send| send.seq < seq)
    }

    fn shortfall_of_first(&self, count: usize) -> u128 {
        self.sends[..count].last().map_or(0, |send| send.total_shortfall)
    }

    /// Adds a send that has just been anchored, and has emptied the settled balance.
    fn push(&mut self, seq: u32, shortfall: u64) {
        let change = -i128::from(shortfall) - self.settled.total();
        self.settled.push(change);
        self.current.push(change + self.provisional_since);
        self.provisional_since = 0;
        let total_shortfall = self.shortfall_of_first(self.sends.len()) + u128::from(shortfall);
        self.sends.push(ShortSend { seq, total_shortfall });
    }

    /// What the send with this sequence number has forfeited so far.
    fn forfeited(&self, seq: u32) -> u64 {
        self.forfeited_of(&self.current, seq)
    }

    /// The same, of the money that one of the two trees counts.
    fn forfeited_of(&self, money: &ClampedSum, seq: u32) -> u64 {
        let Ok(index) = self.sends.binary_search_by_key(&seq, |send| send.seq) else { return 0 };
        let shortfall = self.shortfall_of_first(index + 1) - self.shortfall_of_first(index);
        let left_over = money.run(0, 0..index) + money.change(index);
        let still_missing = left_over.min(0).unsigned_abs();
        u64::try_from(shortfall - still_missing).expect("a send forfeits no more than its amount")
    }

    /// Changes what an anchored receive brings, and returns what that does to the balance.
    fn change_receive(&mut self, seq: u32, cents: i128) -> i128 {
        let index = self.count_before(seq);
        if index == self.sends.len() {
            self.provisional_since += cents;
            return cents;
        }
        self.current.add(index, cents)
    }

    /// Makes a receive's money settled, and returns how much of it reaches the settled balance.
    fn settle_receive(&mut self, LateMoney { seq, cents }: LateMoney) -> u64 {
        let index = self.count_before(seq);
        if index == self.sends.len() {
            self.provisional_since -= i128::from(cents);
            return cents;
        }
        u64::try_from(self.settled.add(index, cents.into())).expect("no more reaches the balance than came")
    }

    /// How much of this money, which is in order, would reach the settled balance.
    fn would_credit(&self, late: &[LateMoney]) -> u64 {
        let (mut balance, mut passed) = (0, 0);
        for money in late {
            let index = self.count_before(money.seq);
            balance = self.settled.run(balance, passed..index) + i128::from(money.cents);
            passed = index;
        }
        let credit = self.settled.run(balance, passed..self.sends.len()) - self.settled.total();
        u64::try_from(credit).expect("no more reaches the balance than came")
    }
}

impl<S: BlockStore> Lattice<S> {
    /// What an anchored send has taken from its payer beyond what it moved. No account gets that money.
    ///
    /// It is not final with the send: it follows the receives before it, which may still be waiting or provisional.
    pub fn forfeited(&self, at: Ref) -> u64 {
        if !self.is_anchored(at) {
            return 0;
        }
        let fields = self.fields(at);
        self.liens.get(&fields.account).map_or(0, |lien| lien.forfeited(fields.seq))
    }

    /// The part of [`Self::forfeited`] that came from anchored sends. It can grow, and never falls.
    pub fn forfeited_for_good(&self, at: Ref) -> u64 {
        if !self.is_anchored(at) {
            return 0;
        }
        let fields = self.fields(at);
        self.liens.get(&fields.account).map_or(0, |lien| lien.forfeited_of(&lien.settled, fields.seq))
    }

    /// The sends that have forfeited something, by account and sequence number, each with the cents.
    pub fn forfeits(&self) -> impl Iterator<Item = (Ref, u64)> {
        let sends = self.liens.iter().flat_map(|(account, lien)| {
            lien.sends.iter().map(move |send| (*account, send.seq, lien.forfeited(send.seq)))
        });
        sends
            .filter(|(.., cents)| *cents > 0)
            .map(|(account, seq, cents)| (self.winner(account, seq).expect("an anchored send is a winner"), cents))
    }

    /// The accounts that have a short send and a receive that is anchored and not final. Only they can forfeit more.
    pub fn may_forfeit_more(&self) -> impl Iterator<Item = Acct> {
        self.liens.keys().copied().filter(|account| self.unsettled_receives(*account).next().is_some())
    }

    /// The sum of `amount - moved` over an account's anchored sends before this sequence number.
    pub fn shortfall_before(&self, account: Acct, seq: u32) -> u128 {
        self.liens.get(&account).map_or(0, |lien| lien.shortfall_of_first(lien.count_before(seq)))
    }

    /// The sequence number of an account's first winning send that is not applied.
    pub fn first_short_send(&self, account: Acct) -> Option<u32> {
        if let Some(anchored) = self.liens.get(&account).and_then(|lien| lien.sends.first()) {
            return Some(anchored.seq);
        }
        let unapplied = self.unanchored(account).iter().filter(|at| self.status(**at).verdict != Verdict::Applied);
        let mut unapplied = unapplied.map(|at| self.fields(*at));
        unapplied.find(|fields| matches!(fields.body, LocalBody::Send { .. })).map(|send| send.seq)
    }

    /// How much of an unsettled receive's money would get past the lien if no other late money came.
    pub fn sure_credit(&self, receive: Ref) -> u64 {
        let (fields, cents) = (self.fields(receive), self.moved(receive));
        cents - self.would_withhold(fields.account, &[LateMoney { seq: fields.seq, cents }])
    }

    /// What the lien kept from settled balances in the checkpoints after `from`, up to and including `to`.
    pub fn withheld_between(&self, from: u64, to: u64) -> impl Iterator<Item = (Acct, u64)> {
        let later = self.withheld.range((from + 1, Acct(0))..);
        later.take_while(move |((number, _), _)| *number <= to).map(|((_, account), cents)| (*account, *cents))
    }

    /// Notes a send that has just been anchored short, and takes what it forfeits of the provisional money before it.
    pub(super) fn add_short_send(&mut self, account: Acct, seq: u32, shortfall: u64) {
        let mut lien = self.liens.remove(&account).unwrap_or_else(|| {
            let provisional_since = self.unsettled_receives_of_held(account).map(|at| i128::from(self.moved(at))).sum();
            Lien { provisional_since, ..Lien::default() }
        });
        lien.push(seq, shortfall);
        self.add_to_balance(account, -i128::from(lien.forfeited(seq)));
        self.liens.insert(account, lien);
    }

    /// Changes what an anchored receive brings, and returns how much of that change gets past the lien.
    pub(super) fn pass_through_lien(&mut self, account: Acct, seq: u32, cents: i128) -> i128 {
        self.liens.get_mut(&account).map_or(cents, |lien| lien.change_receive(seq, cents))
    }

    /// Credits the settled balance for an anchored receive whose source has become final.
    pub(super) fn settle_receive(&mut self, account: Acct, seq: u32, cents: u64) {
        let credit = self.liens.get_mut(&account).map_or(cents, |lien| lien.settle_receive(LateMoney { seq, cents }));
        self.of_mut(account).settled_balance += credit;
        if credit < cents {
            let checkpoint = self.last_checkpoint().0 + 1;
            *self.withheld.entry((checkpoint, account)).or_default() += cents - credit;
        }
    }

    /// How much of this money, which is in order, the lien would keep back if the next checkpoint brought it.
    pub(super) fn would_withhold(&self, account: Acct, late: &[LateMoney]) -> u64 {
        let Some(lien) = self.liens.get(&account) else { return 0 };
        late.iter().map(|money| money.cents).sum::<u64>() - lien.would_credit(late)
    }
}
