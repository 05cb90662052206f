//! How a packer chooses the shortest name that its peer will read rightly.

use std::collections::BTreeMap;

use kestrel_lattice::{Acct, Address, BlockId, BlockStore, Fields, Lattice, Ref};

use super::accounts::{AccountTable, Prefix};
use super::contents::{Place, Pointer};
use crate::MissingSet;

/// Prefixes get a spare byte where there are so few that it costs little. It helps readers other than the peer.
const FEW_ACCOUNTS: usize = 64;
const SPARE_BITS: u32 = 8;

/// Chooses names, and notes the accounts in them.
pub(super) struct Names<'a, S> {
    lattice: &'a Lattice<S>,
    missing: &'a MissingSet,
    mentioned: &'a mut Mentioned,
}

/// The accounts mentioned so far, under provisional numbers.
#[derive(Default)]
pub(super) struct Mentioned {
    /// For each of the lattice's accounts, its number plus 1, or 0. Zeroed memory costs little until it is touched.
    numbers: Vec<u32>,
    /// The same for addresses that the lattice had no number for when the packing began.
    unheard_of: BTreeMap<Address, u32>,
    names: Vec<AccountName>,
}

/// Entries sort as the account table does.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum AccountName {
    /// With the number of bits that tell it from its neighbours.
    Known(u64, u32),
    Open(Address, Acct),
    Full(Address),
}

impl<'a, S: BlockStore> Names<'a, S> {
    pub fn new(lattice: &'a Lattice<S>, missing: &'a MissingSet, mentioned: &'a mut Mentioned) -> Self {
        if mentioned.numbers.is_empty() {
            mentioned.numbers = vec![0; lattice.store().addresses() as usize];
        }
        Self { lattice, missing, mentioned }
    }

    pub fn account(&mut self, account: Acct) -> u32 {
        if self.mentioned.numbers[account.0 as usize] == 0 {
            let name = self.choose(account);
            self.mentioned.names.push(name);
            self.mentioned.numbers[account.0 as usize] = self.mentioned.names.len() as u32;
        }
        self.mentioned.numbers[account.0 as usize] - 1
    }

    pub fn name_of(&self, number: u32) -> &AccountName {
        &self.mentioned.names[number as usize]
    }

    /// Names a block below the mark that is not an entry.
    pub fn held(&mut self, at: Ref) -> Pointer {
        let Fields { account, seq, .. } = self.lattice.fields(at);
        let place = Place { account: self.account(account), seq };
        let has_rival = || self.lattice.at_seq(account, seq).any(|other| other != at && other.0 < self.missing.mark);
        let peer_may_have_rival =
            self.missing.has_long_names || self.missing.forked.get(&account).is_some_and(|lowest| seq >= *lowest);
        let is_contested = seq > 0 && (peer_may_have_rival || self.lattice.is_forked(account) && has_rival());
        let is_unheld = self.missing.deferred.contains(&at) || self.missing.in_later_slices.binary_search(&at).is_ok();
        if is_contested || is_unheld {
            Pointer::Whole(place, Box::new(self.lattice.record(at).hash))
        } else {
            Pointer::First(place)
        }
    }

    /// Names any block.
    pub fn whole(&mut self, id: &BlockId) -> Pointer {
        let Mentioned { numbers, unheard_of, names } = &mut self.mentioned;
        let account = match self.lattice.account(&id.account).filter(|account| (account.0 as usize) < numbers.len()) {
            Some(account) => self.account(account),
            None => *unheard_of.entry(id.account).or_insert_with(|| {
                names.push(AccountName::Full(id.account));
                names.len() as u32 - 1
            }),
        };
        Pointer::Whole(Place { account, seq: id.seq }, Box::new(id.hash))
    }

    /// The account table, and each provisional number's place in it.
    pub fn finish(self) -> (AccountTable, Vec<u32>) {
        let Mentioned { names, .. } = std::mem::take(self.mentioned);
        let spare = if names.len() <= FEW_ACCOUNTS { SPARE_BITS } else { 0 };
        let mut order: Vec<(AccountName, usize)> = names.into_iter().zip(0..).collect();
        order.sort_unstable();
        let (mut table, mut places) = (AccountTable::default(), vec![0; order.len()]);
        for (name, number) in order {
            places[number] = table.len() as u32;
            match name {
                AccountName::Known(prefix, len) => {
                    let len = (len + spare).min(64);
                    table.known.push(Prefix { bits: prefix >> (64 - len), len });
                }
                AccountName::Open(_, account) => {
                    table.opens.push(self.lattice.enrolment(account).expect("its open is held"))
                }
                AccountName::Full(address) => table.full.push(address),
            }
        }
        (table, places)
    }

    fn choose(&self, account: Acct) -> AccountName {
        let address = self.lattice.address(account);
        match self.open(account) {
            None => AccountName::Full(address),
            Some(open) if self.missing.deferred.contains(&open) => AccountName::Full(address),
            Some(open) if self.missing.blocks.binary_search(&open).is_ok() => AccountName::Open(address, account),
            Some(_) => match self.bits_in_common(account, address.prefix()) {
                64 => AccountName::Full(address),
                _ if self.missing.has_long_names => AccountName::Known(address.prefix(), 64),
                common => AccountName::Known(address.prefix(), common + 1),
            },
        }
    }

    /// The most leading bits that an account shares with any other that either side has enrolled.
    fn bits_in_common(&self, account: Acct, prefix: u64) -> u32 {
        let is_rival = |(_, other): &(u64, Acct)| *other != account && self.open(*other).is_some();
        let below = self.lattice.accounts_in(0..=prefix).rfind(is_rival);
        let above = self.lattice.accounts_in(prefix..=u64::MAX).find(is_rival);
        let next = self.missing.peer_only.partition_point(|other| *other < prefix);
        let peer_only = self.missing.peer_only[next.saturating_sub(1)..].iter().take(2).copied();
        let neighbours = below.into_iter().chain(above).map(|(prefix, _)| prefix).chain(peer_only);
        neighbours.map(|other| (other ^ prefix).leading_zeros()).max().unwrap_or(0)
    }

    fn open(&self, account: Acct) -> Option<Ref> {
        self.lattice.winner(account, 0).filter(|open| open.0 < self.missing.mark)
    }
}
