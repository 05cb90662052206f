//! Finds one account's payments in a lattice.
//!
//! The lattice has no index by payee, and a phone that nobody looks at should not pay for one. So a [`FullHistory`] is
//! built on demand, a slice at a time, from her own chain and the sends that nobody has claimed. Afterwards it looks
//! only at new blocks and at payments that can still change.

use kestrel_lattice::{Acct, BlockStore, Lattice, LocalBody, Ref, Verdict};

use super::backlog::Backlog;
use super::{Direction, Entry, History, Observation, State};
use crate::Wallet;
use crate::inbox::should_claim;

/// A [`History`] on a full node.
pub struct FullHistory {
    history: History,
    /// By its number: each payment's send or mint, and the account at its other end.
    sends: Vec<(Ref, Acct)>,
    account: Acct,
    /// Those of the blocks held at the first look that concern her, until they have been looked at.
    backlog: Backlog,
    /// Every other block below this has been looked at. None before the first look.
    scanned: Option<u32>,
    /// The owner's highest sequence number among them.
    height: u32,
    /// [`Lattice::resets`]. After a new ledger key, even a final payment may have changed.
    resets: u32,
}

impl FullHistory {
    /// A history that has looked at no block yet.
    pub fn new(account: Acct) -> Self {
        let (history, sends, backlog) = Default::default();
        Self { history, sends, account, backlog, scanned: None, height: 0, resets: 0 }
    }

    /// Looks at up to `most` more blocks, and says whether that was all of them. Then [`Self::review`] is due.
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
            self.history.add(self.sends.len() as u32, turn, direction, amount.cents(), lattice.status(at));
            self.sends.push((at, other));
        }
    }

    /// Brings the payments that can change up to date. Blocks below `durable` are on this device's disk.
    pub fn review(&mut self, lattice: &Lattice<impl BlockStore>, durable: u32, wallet: &Wallet) {
        if std::mem::replace(&mut self.resets, lattice.resets()) != lattice.resets() {
            self.history.reopen(|_| true, 0);
        }
        let observe = |number, entry: &Entry| observe(lattice, self.sends[number as usize], entry, durable, wallet);
        self.history.review(lattice.balance(self.account), observe);
    }

    /// The payments, as of the last review.
    pub fn history(&self) -> &History {
        &self.history
    }

    /// Whose they are.
    pub fn account(&self) -> Acct {
        self.account
    }

    /// By its number: each payment's send or mint, and the account at its other end.
    pub fn sends(&self) -> &[(Ref, Acct)] {
        &self.sends
    }

    /// The number of a block, if it is one of the payments.
    pub fn number_of(&self, at: Ref) -> Option<u32> {
        self.sends.binary_search_by_key(&at, |(at, _)| *at).ok().map(|number| number as u32)
    }
}

fn observe(
    lattice: &Lattice<impl BlockStore>,
    (at, other): (Ref, Acct),
    entry: &Entry,
    durable: u32,
    wallet: &Wallet,
) -> Observation {
    let (status, claim, is_incoming) = (lattice.status(at), lattice.claim(at), entry.direction == Direction::In);
    let moved = if status.verdict == Verdict::Applied { entry.cents } else { lattice.moved(at) };
    let claimed = moved > 0 && (entry.direction == Direction::Mint || claim.is_some());
    let saved = match entry.direction {
        // A block is on its payer's disk before it leaves there.
        Direction::In => Some(at.0 < durable),
        // The ledger, or a payee that claims, first makes the send durable.
        _ if status.is_final || claimed && other != wallet.account() => Some(true),
        _ if entry.state.saved == Some(false) => wallet.is_saved(&lattice.id(at)),
        _ => entry.state.saved,
    };
    let payer_cheated = lattice.is_cheat(if is_incoming { other } else { wallet.account() });

    let (mut turn, mut relied_on) = (entry.turn, 0);
    // Nearly every payment is fully relied on after its first review, and is then not read again.
    if let Some(claim) = claim.filter(|_| is_incoming && (!entry.state.claimed || entry.relied_on < entry.cents)) {
        turn = lattice.record(claim).seq;
        relied_on = wallet.recovered_when_claimed(&lattice.id(at)).unwrap_or(entry.cents);
    }
    if is_incoming && status.verdict == Verdict::Applied && !payer_cheated {
        relied_on = entry.cents;
    }
    let is_due = is_incoming && claim.is_none() && should_claim(lattice, at);
    Observation { state: State { status, moved, saved, claimed, payer_cheated }, turn, relied_on, is_due }
}
