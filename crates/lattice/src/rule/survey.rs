//! The state at a milestone, worked out one account at a time, so that the lattice can be used and grow meanwhile.

use std::collections::BTreeSet;
use std::ops::ControlFlow;

use super::Lattice;
use crate::snapshot::{Holding, Unclaimed};
use crate::{Acct, Record, Ref, Shelf};

/// It goes through the accounts twice: to take back what has been anchored since, and then in order of address.
pub(crate) struct Survey {
    heights: Vec<u32>,
    /// Of the accounts that the first pass has reached.
    balances: Vec<u64>,
    unclaimed: BTreeSet<(Acct, u32)>,
    /// The accounts that share the prefix at hand, last first, and the lowest prefix after that.
    alike: Vec<Acct>,
    next_prefix: Option<u64>,
}

impl Survey {
    /// Begins on a milestone that counts and is not pruned, and must stay so.
    pub fn begin<S: Shelf>(lattice: &Lattice<S>, milestone: u64) -> Option<Self> {
        let (heights, (balances, unclaimed, alike)) = (lattice.heights_at(milestone)?.to_vec(), Default::default());
        let mut survey = Self { heights, balances, unclaimed, alike, next_prefix: Some(0) };
        lattice.settled.unclaimed.iter().for_each(|send| survey.note_unclaimed(lattice, *send));
        Some(survey)
    }

    /// Does one account's work, which may give its holding. It breaks when there is none left.
    pub fn step<S: Shelf>(&mut self, lattice: &Lattice<S>) -> ControlFlow<(), Option<Holding>> {
        if self.balances.len() < lattice.accounts.len() {
            self.take_back(lattice, Acct(self.balances.len() as u32));
            return ControlFlow::Continue(None);
        }
        if self.alike.is_empty() {
            let mut rest = self.next_prefix.into_iter().flat_map(|from| lattice.accounts_in(from..=u64::MAX));
            let Some((prefix, first)) = rest.next() else { return ControlFlow::Break(()) };
            self.alike.push(first);
            self.alike.extend(rest.take_while(|(other, _)| *other == prefix).map(|(_, account)| account));
            self.alike.sort_by_key(|account| std::cmp::Reverse(lattice.address(*account)));
            self.next_prefix = prefix.checked_add(1);
        }
        let account = self.alike.pop().filter(|account| self.height(*account) > 0);
        ControlFlow::Continue(account.map(|account| self.holding(lattice, account)))
    }

    /// All the holdings, in order of address.
    pub fn holdings<S: Shelf>(mut self, lattice: &Lattice<S>) -> impl Iterator<Item = Holding> {
        std::iter::from_fn(move || self.step(lattice).continue_value()).flatten()
    }

    fn height(&self, account: Acct) -> u32 {
        self.heights.get(account.0 as usize).copied().unwrap_or(0)
    }

    fn take_back<S: Shelf>(&mut self, lattice: &Lattice<S>, account: Acct) {
        let (from, mut balance) = (self.height(account), i128::from(lattice.final_balance(account)));
        for &at in &lattice.winners_from(account, from)[..(lattice.anchored(account) - from) as usize] {
            let change = lattice.change(at);
            balance -= i128::from(change);
            if let Some(send) = (change > 0).then(|| lattice.source(at, &lattice.record(at))).flatten() {
                self.note_unclaimed(lattice, send);
            }
        }
        self.balances.push(u64::try_from(balance).expect("no balance was ever negative"));
    }

    /// No receive had taken this send by the milestone.
    fn note_unclaimed<S: Shelf>(&mut self, lattice: &Lattice<S>, send: Ref) {
        let Record { account, seq, .. } = lattice.shelf.record(send);
        self.unclaimed.extend((seq < self.height(account)).then_some((account, seq)));
    }

    fn holding<S: Shelf>(&self, lattice: &Lattice<S>, account: Acct) -> Holding {
        let (seq, below) = (self.height(account) - 1, (account, 0)..(account, self.height(account)));
        let winner = |seq| lattice.winner(account, seq).expect("heads and unclaimed sends are never pruned");
        let send = |(_, seq): &(Acct, u32)| Unclaimed::of(&lattice.block(winner(*seq)));
        Holding {
            address: lattice.address(account),
            head: (seq > 0).then(|| (seq, lattice.shelf.record(winner(seq)).hash)),
            balance: self.balances[account.0 as usize],
            rejected: lattice.settled.rejected.range(below.clone()).map(|((_, seq), kind)| (*seq, *kind)).collect(),
            unclaimed: self.unclaimed.range(below).map(send).collect(),
        }
    }
}
