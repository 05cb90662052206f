//! Step 3. Winners take effect in sequence order.
//!
//! When something in an account's past changes, its effects are rewound to that point and played again. Accounts are
//! played side by side in causal order, so one settling visits a block at most twice however many changes reach it.

use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap};

use super::{Lattice, Verdict};
use crate::{Acct, Amount, BlockStore, LocalBody, Record, Ref};

/// For each send, the connected receives in its payee's account that name it. There is nearly always just one.
#[derive(Default)]
pub(super) struct Claims {
    first: Vec<Ref>,
    more: BTreeSet<(Ref, Ref)>,
}

const NOBODY: Ref = Ref(u32::MAX);

impl Claims {
    pub fn grow(&mut self) {
        self.first.push(NOBODY);
    }

    pub fn add(&mut self, send: Ref, receive: Ref) {
        match &mut self.first[send.0 as usize] {
            first @ &mut NOBODY => *first = receive,
            _ => _ = self.more.insert((send, receive)),
        }
    }

    pub fn on(&self, send: Ref) -> impl Iterator<Item = Ref> {
        let first = Some(self.first[send.0 as usize]).filter(|first| *first != NOBODY);
        first.into_iter().flat_map(move |first| {
            let more = self.more.range((send, Ref(0))..=(send, NOBODY)).map(|(_, receive)| *receive);
            std::iter::once(first).chain(more)
        })
    }
}

impl<S: BlockStore> Lattice<S> {
    /// Plays every stale account forward to its head.
    pub(super) fn take_effect(&mut self) {
        let mut turns = BinaryHeap::new();
        loop {
            while let Some(account) = self.stale.pop() {
                turns.extend(self.next_to_apply(account).map(|at| Reverse((self.order(at), account))));
            }
            let Some(Reverse((_, account))) = turns.pop() else { return };
            while let Some(at) = self.next_to_apply(account) {
                let overtakes = turns.peek().is_some_and(|Reverse((next, _))| *next < self.order(at));
                if overtakes || !self.stale.is_empty() {
                    self.stale.push(account);
                    break;
                }
                self.apply(at, &self.record(at));
            }
        }
    }

    /// Decides the winner that is next in its account, and moves its money.
    pub(super) fn apply(&mut self, at: Ref, record: &Record) {
        self.visits += 1;
        let verdict = match record.body {
            LocalBody::Mint { amount } if amount.cents() > Amount::MOST - self.minted => Verdict::Unfunded,
            LocalBody::Send { amount, .. } if u128::from(amount.cents()) > self.of(record.account).balance => {
                Verdict::Unfunded
            }
            LocalBody::Receive { .. } if !self.offer(at, record).is_some_and(|(send, _)| self.is_claimable(send)) => {
                Verdict::BadSource
            }
            _ => Verdict::Applied,
        };
        self.of_mut(record.account).effected += 1;
        if verdict == Verdict::Applied {
            self.move_money(at, record, true);
        }
        self.judge(at, record, verdict);
    }

    /// Takes back the effects of an account's winners from `seq` on. They keep their verdicts until played again,
    /// so that only real changes spread.
    pub(super) fn rewind(&mut self, account: Acct, seq: u32) {
        if self.of(account).effected <= seq {
            return;
        }
        for seq in (seq..self.of(account).effected).rev() {
            self.visits += 1;
            let at = self.of(account).at(seq).expect("what took effect is a winner");
            if self.status(at).verdict == Verdict::Applied {
                self.move_money(at, &self.record(at), false);
            }
        }
        self.of_mut(account).effected = seq;
        self.stale.push(account);
    }

    /// Records a verdict. If a send starts or stops being applied, whoever claims it must be played again.
    pub(super) fn judge(&mut self, at: Ref, record: &Record, verdict: Verdict) {
        let was_applied = self.status(at).verdict == Verdict::Applied;
        self.statuses.set_verdict(at, &record.hash, verdict);
        if was_applied != (verdict == Verdict::Applied) {
            for claim in self.claims.on(at).collect::<Vec<_>>() {
                let Record { account, seq, .. } = self.record(claim);
                if self.of(account).at(seq) == Some(claim) {
                    self.rewind(account, seq);
                }
            }
        }
    }

    /// The body of a receive in `account` that names `source`.
    pub(super) fn claim_of(&self, account: Acct, source: Option<Ref>) -> LocalBody {
        LocalBody::Receive { source, offered: source.map_or(0, |source| self.sent_to(account, source)) }
    }

    /// If this is a receive of a held send to its own account: that send, and its amount.
    pub(super) fn offer(&self, at: Ref, record: &Record) -> Option<(Ref, u64)> {
        let (send, offered) = match record.body {
            LocalBody::Receive { source: Some(send), offered } => (send, offered),
            _ => self.source(at, record).map(|send| (send, self.sent_to(record.account, send)))?,
        };
        (offered > 0).then_some((send, offered))
    }

    /// What a block does to its account's balance if it is applied.
    pub(super) fn worth(&self, at: Ref, record: &Record) -> i64 {
        match record.body {
            LocalBody::Open => 0,
            LocalBody::Mint { amount } => amount.cents() as i64,
            LocalBody::Send { amount, .. } => -(amount.cents() as i64),
            LocalBody::Receive { .. } => self.offer(at, record).map_or(0, |(_, cents)| cents as i64),
        }
    }

    /// Whether this send is applied, and no winning receive has taken it.
    pub fn is_claimable(&self, send: Ref) -> bool {
        self.status(send).verdict == Verdict::Applied && !self.statuses.is_claimed(send)
    }

    fn move_money(&mut self, at: Ref, record: &Record, forward: bool) {
        let change = if forward { self.worth(at, record) } else { -self.worth(at, record) };
        let balance = &mut self.of_mut(record.account).balance;
        *balance = balance.checked_add_signed(change.into()).expect("no balance goes negative");
        if let LocalBody::Mint { .. } = record.body {
            self.minted = self.minted.checked_add_signed(change).expect("only what was minted is taken back");
        } else if let Some((send, _)) = self.offer(at, record) {
            self.statuses.set_claimed(send, forward);
        }
    }

    fn sent_to(&self, account: Acct, send: Ref) -> u64 {
        match self.record(send).body {
            LocalBody::Send { to, amount, .. } if to == account => amount.cents(),
            _ => 0,
        }
    }

    fn next_to_apply(&self, account: Acct) -> Option<Ref> {
        self.of(account).at(self.of(account).effected)
    }
}
