//! The accounts that share their money because one is, or is about to be, another's heir.

use std::collections::{BTreeMap, BTreeSet};

use kestrel_lattice::debts::MOST_HEIRS;
use kestrel_lattice::{Address, BlockStore, Lattice};

/// The closings that the agency has ordered, and whose `close` its node may lack. The ledger may have carried them out.
#[derive(Debug, Clone, Default)]
pub struct OrderedClosings {
    heirs: BTreeMap<Address, Address>,
    accounts_by_heir: BTreeMap<Address, Vec<Address>>,
}

/// From each account and its heir.
impl FromIterator<(Address, Address)> for OrderedClosings {
    fn from_iter<I: IntoIterator<Item = (Address, Address)>>(orders: I) -> Self {
        let mut closings = Self { heirs: orders.into_iter().collect(), ..Self::default() };
        for (account, heir) in &closings.heirs {
            closings.accounts_by_heir.entry(*heir).or_default().push(*account);
        }
        closings
    }
}

/// The accounts that closings join to a payee.
#[derive(Default)]
pub struct Succession {
    /// Its heir, that one's heir, and so on, short of the agency.
    pub heirs: Vec<Address>,
    /// Every other account whose money ends where the payee's does.
    pub others: BTreeSet<Address>,
}

impl Succession {
    /// Ordered closings count as if they were carried out.
    pub fn of(lattice: &Lattice<impl BlockStore>, ordered: &OrderedClosings, payee: &Address) -> Self {
        let heir_of = |account: &Address| match lattice.account(account).and_then(|account| lattice.heir(account)) {
            Some(heir) => Some(lattice.address(heir)),
            None => ordered.heirs.get(account).copied(),
        };
        // Accounts that are closed to the agency have nothing to do with each other, but each still has its earlier phones.
        let agency = lattice.network().agency_address();
        if *payee == agency {
            return Self::default();
        }
        let line = std::iter::successors(heir_of(payee), heir_of).take(MOST_HEIRS);
        let heirs = Vec::from_iter(line.take_while(|heir| *heir != agency));
        let (mut others, mut unread) = (BTreeSet::new(), vec![*heirs.last().unwrap_or(payee)]);
        while let Some(heir) = unread.pop() {
            if others.insert(heir) {
                let closed = lattice.account(&heir).into_iter().flat_map(|heir| lattice.closed_to(heir));
                unread.extend(closed.map(|account| lattice.address(account)));
                unread.extend(ordered.accounts_by_heir.get(&heir).into_iter().flatten());
            }
        }
        others.remove(payee);
        Self { heirs, others }
    }
}

/// Why the agency pays an account nothing for now: somebody other than its owner may have the phone.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum Stop {
    /// It is ordered closed, and is still open.
    #[error(
        "the ledger has yet to close that account or its heir, so whoever has its phone could spend the money: pay once it is closed"
    )]
    ClosingWaits,
    /// That order will never be carried out.
    #[error(
        "the order to close that account or its heir has lapsed, so whoever has its phone could spend the money: give the order again, with an heir that is open"
    )]
    ClosingLapsed,
    /// A household has enrolled a replacement for it, or its closing waits for approval.
    #[error(
        "the phone of that account or of its heir is reported lost, so whoever has it could spend the money: close it, or decide about its replacement on the console's Households page, and correct or exclude one with the same ID number"
    )]
    ReportedLost,
}

impl Stop {
    /// Its name over HTTP.
    pub fn code(self) -> &'static str {
        match self {
            Self::ClosingWaits => "closing-waits",
            Self::ClosingLapsed => "closing-lapsed",
            Self::ReportedLost => "reported-lost",
        }
    }
}

/// The accounts that have a [`Stop`].
#[derive(Debug, Clone, Default)]
pub struct StoppedPhones(pub BTreeMap<Address, Stop>);

impl StoppedPhones {
    /// That of the account at which a payment to this payee would end: its own, or that of its last heir.
    pub fn of(&self, lattice: &Lattice<impl BlockStore>, payee: &Address) -> Option<Stop> {
        if self.0.is_empty() {
            return None;
        }
        let heirs = Succession::of(lattice, &OrderedClosings::default(), payee).heirs;
        let recipient = heirs.last().unwrap_or(payee);
        if lattice.is_closed(recipient) {
            return None;
        }
        self.0.get(recipient).copied()
    }
}
