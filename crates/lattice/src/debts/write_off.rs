//! The rejections from before a network had debts. They are no debts, and leave no gaps.
//!
//! Earlier versions made losses good with ordinary sends, so nothing shows which of them were paid. A date alone cannot mark
//! them off: a cheat chooses his send's minute, and a phone that is restored today forks at a place that was anchored long ago.
//! So a write-off lists the accounts that had a rejection at the upgrade, and bounds both the place and the minute for each.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::Debts;
use crate::{Address, BlockId, BlockStore, Hash, Lattice, Network};

/// The sends that are written off. The default has none.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Rows", into = "Rows")]
pub struct WriteOff {
    /// By address prefix: the last sequence number at which a send was short or a lost branch forked, and the latest minute.
    accounts: BTreeMap<u64, (u32, u32)>,
    /// The lost sends whose payees had not been seen to claim them. No earlier version made those good, so they stay debts.
    unclaimed: BTreeSet<BlockId>,
}

/// A [`WriteOff`] as it is sent and stored.
type Rows = (Vec<(u64, (u32, u32))>, BTreeSet<BlockId>);

impl From<Rows> for WriteOff {
    fn from((rows, unclaimed): Rows) -> Self {
        Self { accounts: rows.into_iter().collect(), unclaimed }
    }
}

impl From<WriteOff> for Rows {
    fn from(write_off: WriteOff) -> Self {
        (write_off.accounts.into_iter().collect(), write_off.unclaimed)
    }
}

impl WriteOff {
    /// Covers every rejected send that a lattice holds, and spares the lost ones that are unclaimed.
    pub fn of(lattice: &Lattice<impl BlockStore>) -> Self {
        let mut write_off = Self::default();
        for account in BTreeSet::from_iter(lattice.accounts_with_others().chain(lattice.accounts_that_may_be_short())) {
            let (debts, prefix) = (Debts::new(lattice).unbounded(), lattice.address(account).prefix());
            let book = debts.book(account);
            for loser in &book.lost {
                write_off.add(prefix, book.fork_of(&loser.send), loser.send.minute);
                let (at, payee) = (loser.send.at, loser.send.to);
                if lattice.claim(at).or_else(|| lattice.claim_while_dead(at, payee)).is_none() {
                    write_off.unclaimed.insert(lattice.id(at));
                }
            }
            let Some(first_short) = lattice.first_short_send(account) else { continue };
            let short = debts.winners_from(account, first_short).filter(|at| debts.is_rejected(*at));
            for send in short.filter_map(|at| debts.send(at)) {
                write_off.add(prefix, send.seq, send.minute);
            }
        }
        write_off
    }

    /// Whether it covers a send with this minute. `seq` is that of a short send, or of the first block of a lost one's branch.
    pub fn covers(&self, account: &Address, seq: u32, minute: u32) -> bool {
        self.accounts
            .get(&account.prefix())
            .is_some_and(|(last_seq, last_minute)| seq <= *last_seq && minute <= *last_minute)
    }

    /// Whether a lost send is a debt even though it is covered.
    pub fn spares(&self, send: &BlockId) -> bool {
        self.unclaimed.contains(send)
    }

    /// What its signer signs.
    pub fn digest(&self, network: &Network) -> Hash {
        network.subject(&postcard::to_stdvec(self).expect("plain data always serialises"))
    }

    /// How many accounts it lists.
    pub fn accounts(&self) -> usize {
        self.accounts.len()
    }

    /// Covers what another does too. A send stays spared only if each that lists its account spares it.
    pub fn extend(&mut self, other: &Self) {
        let agrees = |it: &Self, send: &BlockId| it.spares(send) || !it.accounts.contains_key(&send.account.prefix());
        let either = self.unclaimed.union(&other.unclaimed);
        self.unclaimed = either.filter(|send| agrees(self, send) && agrees(other, send)).copied().collect();
        for (prefix, (seq, minute)) in &other.accounts {
            self.add(*prefix, *seq, *minute);
        }
    }

    fn add(&mut self, prefix: u64, seq: u32, minute: u32) {
        let (last_seq, last_minute) = self.accounts.entry(prefix).or_default();
        (*last_seq, *last_minute) = (seq.max(*last_seq), minute.max(*last_minute));
    }
}
