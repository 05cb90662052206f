//! One account's payments as its owner sees them: those it made, and those made to it, claimed or not.
//!
//! The lattice has no index by payee, and a phone that nobody looks at should not pay for one. So a [`History`] is
//! built on demand, a slice at a time, and afterwards looks only at new blocks and at payments that can still change.

mod advice;

use std::collections::BTreeSet;

pub use advice::{Advice, Outlook};
use kestrel_lattice::{Acct, BlockStatus, BlockStore, Lattice, LocalBody, Ref, Verdict};

/// Which way the money goes.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Direction {
    /// From the owner.
    Out,
    /// To the owner.
    In,
    /// The owner is the agency, and made it.
    Mint,
}

/// How far a payment has got, in the words that people see.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Stage {
    /// It is on one disk only.
    Sending,
    /// It is on two, and is not yet in the payee's balance.
    Saved,
    /// It counts, and can still flip.
    Provisional,
    /// It counts for good.
    Final,
    /// It does not count. [`State::status`] says why, and whether that can flip.
    Rejected,
}

/// All that can change about a payment.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct State {
    /// The rule's word on the send.
    pub status: BlockStatus,
    /// Whether it is durable on two devices. For a payment to the owner, this device must be one of them. Unknown for
    /// a payment of the owner's that was made on a device since lost.
    pub saved: Option<bool>,
    /// Whether it is in the payee's balance.
    pub claimed: bool,
    /// Whether the payer is known to have forked, ever.
    pub payer_forked: bool,
}

impl State {
    /// The one word for it.
    pub fn stage(&self) -> Stage {
        match (self.status.verdict, self.saved) {
            (Verdict::Lost | Verdict::Unfunded | Verdict::BadSource, _) => Stage::Rejected,
            _ if self.status.is_final => Stage::Final,
            (_, Some(false)) => Stage::Sending,
            (_, Some(true)) if !self.claimed => Stage::Saved,
            _ => Stage::Provisional,
        }
    }
}

/// One payment.
#[derive(Debug, Clone, Copy)]
pub struct Entry {
    /// Its send, or mint.
    pub at: Ref,
    /// Where it falls in the owner's own chain: the sequence number of her send or her receive, or until she claims
    /// it, of her last block when it arrived. That is the same on a restored phone, and trusts nobody's clock.
    pub turn: u32,
    /// Which way it goes.
    pub direction: Direction,
    /// The account at its other end.
    pub other: Acct,
    /// How much.
    pub cents: u64,
    /// How it stood at the last review.
    pub state: State,
    /// The [`History::version`] at which it appeared or last changed.
    pub changed: u64,
    /// The version at which it last went from applied to rejected or back, or 0.
    pub flipped: u64,
}

/// The owner's money, in cents.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Money {
    /// What can be spent.
    pub balance: u64,
    /// The part of it that flips could take: by rejecting payments to the owner, or by reviving her rejected ones.
    pub provisional: u64,
    /// Paid to the owner, and not yet in the balance.
    pub unclaimed: u64,
    /// `provisional`, and what can flip of `unclaimed`. This is what a limit is set on.
    pub at_risk: u64,
}

/// One account's payments, each with a number that counts them in order of arrival.
pub struct History {
    account: Acct,
    /// Every block below this has been looked at.
    scanned: u32,
    /// The owner's highest sequence number among them.
    height: u32,
    /// In order of arrival.
    entries: Vec<Entry>,
    /// The turn and the number of each.
    order: BTreeSet<(u32, u32)>,
    /// The numbers of those that can still change.
    unsettled: Vec<u32>,
    money: Money,
    version: u64,
}

impl History {
    /// Comes after every payment, for [`History::before`].
    pub const END: (u32, u32) = (u32::MAX, u32::MAX);

    /// A history that has looked at no block yet.
    pub fn new(account: Acct) -> Self {
        let (entries, order, unsettled) = Default::default();
        Self { account, scanned: 0, height: 0, entries, order, unsettled, money: Money::default(), version: 0 }
    }

    /// Looks at up to `most` more blocks, and says whether that was all of them. Then [`History::review`] is due.
    pub fn scan(&mut self, lattice: &Lattice<impl BlockStore>, most: u32) -> bool {
        let end = lattice.refs(self.scanned..lattice.len()).nth(most as usize).map_or(lattice.len(), |at| at.0);
        for at in lattice.refs(self.scanned..end) {
            let record = lattice.record(at);
            let is_own = record.account == self.account;
            self.height = self.height.max(if is_own { record.seq } else { 0 });
            let (direction, other, amount, turn) = match record.body {
                LocalBody::Send { to, amount, .. } if is_own => (Direction::Out, to, amount, record.seq),
                LocalBody::Mint { amount } if is_own => (Direction::Mint, self.account, amount, record.seq),
                LocalBody::Send { to, amount, .. } if to == self.account => {
                    (Direction::In, record.account, amount, self.height)
                }
                _ => continue,
            };
            let state = State { status: lattice.status(at), saved: Some(false), claimed: false, payer_forked: false };
            let (number, changed) = (self.entries.len() as u32, self.version + 1);
            self.unsettled.push(number);
            self.order.insert((turn, number));
            self.entries.push(Entry { at, turn, direction, other, cents: amount.cents(), state, changed, flipped: 0 });
        }
        self.scanned = end;
        end == lattice.len()
    }

    /// Brings the payments that can change up to date, at a few bytes' reading for each that has not. Blocks below
    /// `durable` are on this device's disk, and `witnessed` knows of the owner's own.
    pub fn review(
        &mut self,
        lattice: &Lattice<impl BlockStore>,
        durable: u32,
        witnessed: impl Fn(Ref) -> Option<bool>,
    ) {
        let next = self.version + 1;
        let (mut flippable, mut unclaimed, mut unclaimed_flippable) = (0u64, 0u64, 0u64);
        self.unsettled.retain(|number| {
            let entry = &mut self.entries[*number as usize];
            let status = lattice.status(entry.at);
            let applied = status.verdict == Verdict::Applied;
            let claimed = applied && (entry.direction == Direction::Mint || !lattice.is_claimable(entry.at));
            let saved = match entry.direction {
                // A block is on its payer's disk before it leaves there.
                Direction::In => Some(entry.at.0 < durable),
                // The ledger, or a payee that claims, first makes the send durable.
                _ if status.is_final || claimed && entry.other != self.account => Some(true),
                _ if entry.state.saved == Some(false) => witnessed(entry.at),
                _ => entry.state.saved,
            };
            let payer = if entry.direction == Direction::In { entry.other } else { self.account };
            if claimed && !entry.state.claimed && entry.direction == Direction::In {
                let claim = lattice.claim(entry.at);
                self.order.remove(&(entry.turn, *number));
                entry.turn = claim.map_or(entry.turn, |claim| lattice.record(claim).seq);
                self.order.insert((entry.turn, *number));
            }
            entry.update(State { status, saved, claimed, payer_forked: lattice.is_forked(payer) }, next);
            self.version = self.version.max(entry.changed);

            let gains = applied && entry.direction != Direction::Out;
            let add = |sum: &mut u64, counts: bool| *sum = sum.saturating_add(if counts { entry.cents } else { 0 });
            add(&mut flippable, gains && claimed && !status.is_final);
            add(&mut flippable, entry.direction == Direction::Out && !applied && !status.is_final);
            add(&mut unclaimed, gains && !claimed);
            add(&mut unclaimed_flippable, gains && !claimed && !status.is_final);
            !status.is_final || gains && !claimed || saved == Some(false)
        });
        let balance = lattice.balance(self.account);
        let provisional = flippable.min(balance);
        self.money =
            Money { balance, provisional, unclaimed, at_risk: provisional.saturating_add(unclaimed_flippable) };
    }

    /// Whose it is.
    pub fn account(&self) -> Acct {
        self.account
    }

    /// The numbers of the payments that come before a turn and a number, latest first.
    pub fn before(&self, end: (u32, u32)) -> impl Iterator<Item = usize> {
        self.order.range(..end).rev().map(|(_, number)| *number as usize)
    }

    /// Every payment, in order of arrival. A payment never changes its number.
    pub fn entries(&self) -> &[Entry] {
        &self.entries
    }

    /// The number of a block, if it is one of the payments.
    pub fn number_of(&self, at: Ref) -> Option<usize> {
        self.entries.binary_search_by_key(&at, |entry| entry.at).ok()
    }

    /// As of the last review.
    pub fn money(&self) -> Money {
        self.money
    }

    /// Grows with each review that finds something new.
    pub fn version(&self) -> u64 {
        self.version
    }
}

impl Entry {
    fn update(&mut self, state: State, version: u64) {
        let counts = |state: State| state.status.verdict == Verdict::Applied;
        if counts(self.state) != counts(state) && self.state.status.verdict != Verdict::Waiting {
            self.flipped = version;
        }
        if self.state != state {
            (self.state, self.changed) = (state, version);
        }
    }
}

#[cfg(test)]
mod tests;
