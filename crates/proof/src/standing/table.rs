//! The latest standing of each account that has one.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use kestrel_lattice::{Address, Network, PublicKey};

use super::{AccountStanding, Conflict, Finding, Flag};

/// The standings that a device holds. All are signed by one ledger key.
#[derive(Debug, Default)]
pub struct Standings {
    latest: BTreeMap<Address, AccountStanding>,
    signer: Option<PublicKey>,
    revision: u64,
}

impl Standings {
    /// The most accounts that it has room for. They take about 30 MB.
    pub const MOST: usize = 1 << 17;

    /// An empty table, for a caller who goes by blocks alone.
    pub fn none() -> &'static Self {
        static NONE: Standings = Standings { latest: BTreeMap::new(), signer: None, revision: 0 };
        &NONE
    }

    /// Drops them all if the ledger's key has been replaced.
    pub fn follow(&mut self, network: &Network) {
        if self.signer.as_ref() != Some(network.ledger()) {
            self.signer = Some(*network.ledger());
            self.revision += self.latest.len() as u64;
            self.latest.clear();
        }
    }

    /// Whether [`Standings::insert`] would keep this.
    pub fn is_news(&self, standing: &AccountStanding) -> bool {
        self.get(&standing.account()).map_or(!self.is_full(), |held| standing.replaces(held))
    }

    /// Keeps a standing that is authentic in this network, if it is news. Says whether it is.
    pub fn insert(&mut self, network: &Network, standing: &AccountStanding) -> bool {
        self.follow(network);
        if !self.is_news(standing) {
            return false;
        }
        self.latest.insert(standing.account(), standing.clone());
        self.revision += 1;
        true
    }

    /// Grows with every change.
    pub fn revision(&self) -> u64 {
        self.revision
    }

    /// Whether there is room for no more, so that any other account may have a bad standing.
    pub fn is_full(&self) -> bool {
        self.latest.len() >= Self::MOST
    }

    /// An account's standing.
    pub fn get(&self, account: &Address) -> Option<&AccountStanding> {
        self.latest.get(account)
    }

    /// What that says.
    pub fn finding(&self, account: &Address) -> Option<&Finding> {
        Some(&self.get(account)?.finding)
    }

    /// Its flag, if it is bad.
    pub fn flag(&self, account: &Address) -> Option<Flag> {
        self.finding(account)?.flag
    }

    /// See [`Finding::clears`].
    pub fn clears(&self, conflict: &Conflict) -> bool {
        self.finding(&conflict.account()).is_some_and(|finding| finding.clears(conflict))
    }

    /// Whether the ledger says that an account is closed.
    pub fn is_closed(&self, account: &Address) -> bool {
        self.flag(account) == Some(Flag::Closed)
    }

    /// The accounts of which it says that.
    pub fn closed(&self) -> impl Iterator<Item = Address> {
        self.iter().filter(|it| it.finding.flag == Some(Flag::Closed)).map(AccountStanding::account)
    }

    /// The accounts whose standing is bad.
    pub fn flagged(&self) -> impl Iterator<Item = Address> {
        self.iter().filter(|it| it.finding.flag.is_some()).map(AccountStanding::account)
    }

    /// All, in order of address.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = &AccountStanding> {
        self.latest.values()
    }

    /// Those of a range of addresses, in order.
    pub fn range(&self, accounts: RangeInclusive<Address>) -> impl Iterator<Item = &AccountStanding> {
        self.latest.range(accounts).map(|(_, standing)| standing)
    }
}
