//! Giving back what a recall has taken from an account that was in use after all.
//!
//! Its owner had collected her grants where the ledger could not hear. Her blocks show that once they arrive. What she has spent is
//! [compensated](crate::compensation), and the rest is returned to a new key of hers. Each return is named by the closed account,
//! so the agency's chain is the only record, and no restart or lost disk returns anything twice.

use std::collections::BTreeMap;

use kestrel_lattice::debts::Debts;
use kestrel_lattice::{Acct, Address, Amount, BlockStore, Hash};
use kestrel_wallet::Order;
use kestrel_wallet::names::{AgencyPayment, AgencyRecord, NamedOrder, PaymentName, RETURN, Series};

use crate::compensation::can_be_paid;
use crate::sum;

/// An account that was closed to the agency as an unused one, and has signed blocks. All figures are in cents.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct UsedAccount {
    /// Its address.
    pub account: Address,
    /// What the ledger has forwarded from it.
    pub taken: u64,
    /// What its rejected payments to other accounts were for, whether or not the agency has compensated them yet.
    pub spent: u64,
    /// What has been given back.
    pub returned: u64,
    /// In how many payments.
    returns: u32,
}

impl UsedAccount {
    /// All of them. The chain does not say whether a closing was a recall.
    pub fn all(record: &AgencyRecord<impl BlockStore>) -> BTreeMap<Address, Self> {
        let lattice = record.lattice;
        let (debts, agency) = (Debts::new(lattice).unbounded(), lattice.account(&lattice.network().agency_address()));
        let mut all = BTreeMap::new();
        for closed in lattice.accounts_with_others() {
            let was_unused = lattice.close(closed).is_some_and(|close| lattice.fields(close).seq == 1);
            if !was_unused || lattice.heir(closed) != agency {
                continue;
            }
            let account = lattice.address(closed);
            let total = record.total(&series(&account)).unwrap_or_default();
            let mut payments = debts.lost(closed);
            // No compensation pays for the others, such as a cash-out, so their money is still the owner's.
            payments.retain(|debt| debt.to != closed && can_be_paid(lattice, &lattice.address(debt.to)));
            payments.extend(debts.paid_by_agency(closed));
            let spent = sum(payments.iter().map(|debt| debt.cents));
            let (taken, returns) = (lattice.forwarded(closed), total.payments as u32);
            all.insert(account, Self { account, taken, spent, returned: total.cents, returns });
        }
        all
    }

    /// What is left to give back.
    pub fn balance(&self) -> u64 {
        self.taken.saturating_sub(self.spent).saturating_sub(self.returned)
    }

    /// Whether any of it has gone to this heir.
    pub fn was_returned_to(&self, record: &AgencyRecord<impl BlockStore>, heir: &Address) -> bool {
        !record.payments(&series(&self.account), heir).is_empty()
    }

    /// The order that gives the balance back, if there is one.
    pub fn order(&self, heir: Address, minute: u32) -> Option<NamedOrder> {
        let name = PaymentName { series: series(&self.account), ordinal: self.returns, approved: 1 };
        let request = Hash(blake3::derive_key("kestrel 2027 return", &[Hash::from(name).0, heir.0].concat()));
        Some(NamedOrder {
            name,
            order: Order { request, to: heir, amount: Amount::try_from(self.balance()).ok()?, minute },
            for_send: None,
            due: None,
        })
    }
}

/// By recalled account, the sequence number of the agency's last return of its balance. If compensation has paid out all of that,
/// it is the highest number.
#[derive(Debug, Clone, Default)]
pub struct LastReturns(BTreeMap<Acct, u32>);

impl LastReturns {
    /// Those of all accounts.
    pub fn all(record: &AgencyRecord<impl BlockStore>) -> Self {
        let agency = record.lattice.account(&record.lattice.network().agency_address());
        Self::of(record, agency.into_iter().flat_map(|agency| record.lattice.closed_to(agency)))
    }

    /// Those of some accounts.
    pub fn of(record: &AgencyRecord<impl BlockStore>, accounts: impl IntoIterator<Item = Acct>) -> Self {
        let (lattice, mut last_returns) = (record.lattice, BTreeMap::new());
        let agency = lattice.account(&lattice.network().agency_address());
        for account in accounts.into_iter().filter(|account| lattice.heir(*account) == agency) {
            if let Some(total) = record.total(&series(&lattice.address(account))) {
                last_returns.insert(account, total.last_seq);
                continue;
            }
            let compensated =
                sum(Debts::new(lattice).unbounded().paid_by_agency(account).iter().map(|debt| debt.cents));
            if compensated > 0 && compensated >= lattice.forwarded(account) {
                last_returns.insert(account, u32::MAX);
            }
        }
        Self(last_returns)
    }

    /// Whether an account's balance has been given back since this grant.
    pub fn covers(&self, account: Acct, grant: &AgencyPayment) -> bool {
        self.0.get(&account).is_some_and(|seq| *seq > grant.seq)
    }
}

/// By recalled account, the cents that have been given back.
pub fn given_back(record: &AgencyRecord<impl BlockStore>) -> BTreeMap<Address, u64> {
    let total = |(account, _): (Address, _)| Some((account, record.total(&series(&account))?.cents));
    heirs(record).into_iter().filter_map(total).collect()
}

/// Each recalled account whose balance has been given back, with the key that got it. That key has had the account's grants.
pub fn heirs(record: &AgencyRecord<impl BlockStore>) -> Vec<(Address, Address)> {
    let (lattice, mut heirs) = (record.lattice, Vec::new());
    let Some(agency) = lattice.account(&lattice.network().agency_address()) else { return heirs };
    for account in lattice.closed_to(agency).map(|closed| lattice.address(closed)) {
        heirs.extend(record.payees(&series(&account)).map(|heir| (account, heir)));
    }
    heirs
}

fn series(account: &Address) -> Series {
    Series(std::array::from_fn(|at| if at == 0 { RETURN } else { account.0[at - 1] }))
}
