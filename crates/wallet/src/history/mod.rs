//! One account's payments as its owner sees them: those it made, and those made to it, claimed or not.
//!
//! The lattice has no index by payee, and a phone that nobody looks at should not pay for one. So a [`History`] is
//! built on demand, a slice at a time, from her own chain and the sends that nobody has claimed. Afterwards it looks
//! only at new blocks and at payments that can still change.

mod advice;
mod backlog;

use std::collections::BTreeSet;

pub use advice::{Advice, AdviceContext};
use backlog::Backlog;
use kestrel_lattice::{Acct, BlockStatus, BlockStore, Lattice, LocalBody, Ref, Verdict};

use crate::Wallet;
use crate::inbox::should_claim;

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
    /// It does not count, except for what was recovered. [`State::status`] says why, and whether that can flip.
    Rejected,
}

/// All that can change about a payment.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct State {
    /// The rule's word on the send.
    pub status: BlockStatus,
    /// The cents that it took from its payer. Of a rejected payment, that is what was recovered for the payee.
    pub moved: u64,
    /// Whether it is durable on two devices. For a payment to the owner, this device must be one of them. Unknown for
    /// a payment of the owner's that was made on a device since lost.
    pub saved: Option<bool>,
    /// Whether what it moved is in the payee's balance.
    pub claimed: bool,
    /// Whether the payer is known to have cheated, ever.
    pub payer_cheated: bool,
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
    /// For a payment to the owner, the most of it that she has had reason to count on.
    relied_on: u64,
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
    /// Paid to the owner, and about to be claimed. A known cheat's provisional money is not.
    pub unclaimed: u64,
    /// What she has counted on and flips have taken, less what was recovered.
    pub lost: u64,
    /// The part of `lost` that is final.
    pub lost_for_good: u64,
    /// `provisional`, what she counts on that is unclaimed and can flip, and `lost`. This is what a limit is set on.
    pub at_risk: u64,
}

/// One account's payments, each with a number that counts them in order of arrival.
pub struct History {
    account: Acct,
    /// Those of the blocks held at the first look that concern her, until they have been looked at.
    backlog: Backlog,
    /// Every other block below this has been looked at. None before the first look.
    scanned: Option<u32>,
    /// The owner's highest sequence number among them.
    height: u32,
    /// In order of arrival.
    entries: Vec<Entry>,
    /// The turn and the number of each.
    order: BTreeSet<(u32, u32)>,
    /// The numbers of those that can still change.
    unsettled: Vec<u32>,
    money: Money,
    /// What was lost in the payments that are not among those.
    lost_in_closed: u64,
    /// [`Lattice::resets`]. After a new ledger key, even a final payment may have changed.
    resets: u32,
    version: u64,
}

impl History {
    /// Comes after every payment, for [`History::before`].
    pub const END: (u32, u32) = (u32::MAX, u32::MAX);

    /// A history that has looked at no block yet.
    pub fn new(account: Acct) -> Self {
        let (entries, order, unsettled) = Default::default();
        let (backlog, money) = Default::default();
        Self {
            account,
            backlog,
            scanned: None,
            height: 0,
            entries,
            order,
            unsettled,
            money,
            lost_in_closed: 0,
            resets: 0,
            version: 0,
        }
    }

    /// Looks at up to `most` more blocks, and says whether that was all of them. Then [`History::review`] is due.
    pub fn scan(&mut self, lattice: &Lattice<impl BlockStore>, most: u32) -> bool {
        let from = *self.scanned.get_or_insert(lattice.len());
        if let Some(slice) = self.backlog.next_slice(lattice, self.account, from, most) {
            self.add(lattice, slice);
            return false;
        }
        let end = lattice.len().min(from.saturating_add(most));
        self.add(lattice, lattice.refs(from..end));
        self.scanned = Some(end);
        end == lattice.len()
    }

    /// Lists those of these blocks that are her payments. They come in order of arrival.
    fn add(&mut self, lattice: &Lattice<impl BlockStore>, blocks: impl IntoIterator<Item = Ref>) {
        for at in blocks {
            let record = lattice.fields(at);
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
            let status = lattice.status(at);
            let state = State { status, moved: 0, saved: Some(false), claimed: false, payer_cheated: false };
            let (number, changed, cents) = (self.entries.len() as u32, self.version + 1, amount.cents());
            self.unsettled.push(number);
            self.order.insert((turn, number));
            self.entries.push(Entry { at, turn, direction, other, cents, state, relied_on: 0, changed, flipped: 0 });
        }
    }

    /// Brings the payments that can change up to date. Blocks below `durable` are on this device's disk.
    pub fn review(&mut self, lattice: &Lattice<impl BlockStore>, durable: u32, wallet: &Wallet) {
        if std::mem::replace(&mut self.resets, lattice.resets()) != lattice.resets() {
            (self.unsettled, self.lost_in_closed) = ((0..self.entries.len() as u32).collect(), 0);
        }
        let (next, mut money) = (self.version + 1, Money::default());
        self.unsettled.retain(|number| {
            let entry = &mut self.entries[*number as usize];
            let claim = lattice.claim(entry.at);
            let state = entry.observe(lattice, claim, durable, wallet);
            if entry.direction == Direction::In {
                // Nearly every payment is fully relied on after its first review, and is then not read again.
                if let Some(claim) = claim.filter(|_| !entry.state.claimed || entry.relied_on < entry.cents) {
                    self.order.remove(&(entry.turn, *number));
                    entry.turn = lattice.record(claim).seq;
                    self.order.insert((entry.turn, *number));
                    let credited = wallet.recovered_when_claimed(&lattice.id(entry.at)).unwrap_or(entry.cents);
                    entry.relied_on = entry.relied_on.max(credited);
                }
                if state.status.verdict == Verdict::Applied && !state.payer_cheated {
                    entry.relied_on = entry.cents;
                }
            }
            entry.update(state, next);
            self.version = self.version.max(entry.changed);

            let is_due = entry.direction == Direction::In && claim.is_none() && should_claim(lattice, entry.at);
            let is_open = !state.status.is_final || is_due || state.saved == Some(false);
            if is_open {
                money.count(entry, is_due);
            } else {
                self.lost_in_closed = self.lost_in_closed.saturating_add(entry.lost());
            }
            is_open
        });
        self.money = money.complete(lattice.balance(self.account), self.lost_in_closed);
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

impl Money {
    /// Adds a payment that can still change. `is_due` says whether the wallet is about to claim it.
    fn count(&mut self, entry: &Entry, is_due: bool) {
        let State { status, moved, claimed, .. } = entry.state;
        let add = |sum: &mut u64, cents: u64, counts: bool| *sum = sum.saturating_add(if counts { cents } else { 0 });
        match entry.direction {
            Direction::Out => add(&mut self.provisional, entry.cents - moved, !status.is_final),
            Direction::In | Direction::Mint => add(&mut self.provisional, moved, claimed && !status.is_final),
        }
        add(&mut self.unclaimed, moved, is_due);
        add(&mut self.at_risk, moved, (is_due || entry.relied_on > 0 && !claimed) && !status.is_final);
        add(&mut self.lost, entry.lost(), true);
        add(&mut self.lost_for_good, entry.lost(), status.is_final);
    }

    fn complete(self, balance: u64, lost_in_closed: u64) -> Self {
        let (provisional, lost) = (self.provisional.min(balance), self.lost.saturating_add(lost_in_closed));
        let at_risk = self.at_risk.saturating_add(provisional).saturating_add(lost);
        let lost_for_good = self.lost_for_good.saturating_add(lost_in_closed);
        Self { balance, provisional, lost, lost_for_good, at_risk, ..self }
    }
}

impl Entry {
    fn lost(&self) -> u64 {
        self.relied_on.saturating_sub(self.state.moved)
    }

    /// How it stands now.
    fn observe(&self, lattice: &Lattice<impl BlockStore>, claim: Option<Ref>, durable: u32, wallet: &Wallet) -> State {
        let status = lattice.status(self.at);
        let moved = if status.verdict == Verdict::Applied { self.cents } else { lattice.moved(self.at) };
        let claimed = moved > 0 && (self.direction == Direction::Mint || claim.is_some());
        let saved = match self.direction {
            // A block is on its payer's disk before it leaves there.
            Direction::In => Some(self.at.0 < durable),
            // The ledger, or a payee that claims, first makes the send durable.
            _ if status.is_final || claimed && self.other != wallet.account() => Some(true),
            _ if self.state.saved == Some(false) => wallet.is_saved(&lattice.id(self.at)),
            _ => self.state.saved,
        };
        let payer = if self.direction == Direction::In { self.other } else { wallet.account() };
        State { status, moved, saved, claimed, payer_cheated: lattice.is_cheat(payer) }
    }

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
