//! Who has had both a missing send and the grant that made it good. No block can take either back, so the account's next
//! grant or cash waits for a person.

use std::collections::{BTreeMap, BTreeSet};

use kestrel_agency::books::GrantForSend;
use kestrel_lattice::{Address, BlockId};
use kestrel_node::api::Problem;
use kestrel_wallet::succession::Succession;

use super::Console;

/// The grants whose sends have arrived, under their payee and under each of its heirs.
#[derive(Default)]
pub(super) struct Overpayments(BTreeMap<Address, BTreeMap<BlockId, GrantForSend>>);

impl Overpayments {
    pub fn of(&self, accounts: impl IntoIterator<Item = Address>) -> Vec<GrantForSend> {
        let grants = BTreeSet::from_iter(accounts).into_iter().filter_map(|account| self.0.get(&account));
        grants.flat_map(BTreeMap::values).copied().collect()
    }

    pub fn cents(&self, account: &Address) -> u64 {
        self.0.get(account).into_iter().flat_map(BTreeMap::values).map(|grant| grant.cents).fold(0, u64::saturating_add)
    }

    pub fn cents_by_account(&self) -> BTreeMap<Address, u64> {
        self.0.keys().map(|account| (*account, self.cents(account))).collect()
    }
}

impl Console {
    pub(super) async fn overpayments(&self) -> Result<Overpayments, Problem> {
        let mut grants = self.office.books(|books, _| books.grants_for_sends()).await?;
        let found = self.handle.with(move |device| {
            grants.retain(|grant| device.lattice().find(&grant.send).is_some());
            // A round is recorded before it is signed, and may have been interrupted.
            if !grants.is_empty()
                && let Ok(record) = device.agency_record()
            {
                grants.retain(|grant| !record.payments(&grant.series, &grant.payee).is_empty());
            }
            let (mut found, closings) = (Overpayments::default(), device.unconfirmed_closings().collect());
            for grant in grants {
                for account in
                    Succession::of(device.lattice(), &closings, &grant.payee).heirs.into_iter().chain([grant.payee])
                {
                    found.0.entry(account).or_default().insert(grant.send, grant);
                }
            }
            found
        });
        Ok(found.await?)
    }
}
