//! A closing order on its way to the ledger, with what decides whether it is still to be carried out.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::{Address, BlockStore, ClosingOrder, Domain, Hash, Lattice, Network, SecretKey, Signature};

/// Tells the ledger to close an account. The `close` block keeps only the order.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClosingInstruction {
    /// The account to close.
    pub account: Address,
    /// What its `close` is to carry.
    pub order: ClosingOrder,
    /// With the agency's signature. An order from an earlier version, or from a voided `close`, has none.
    terms: Option<(ClosingTerms, Signature)>,
}

/// When an order was given, and on what condition.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClosingTerms {
    /// The agency's clock in milliseconds since 1970, raised past that of the order which this one corrects.
    pub given: u64,
    /// Makes it a recall, which holds only while the account is unused and has been granted no more than these cents.
    pub uncollected: Option<u64>,
}

impl ClosingInstruction {
    /// Signs the terms of an order.
    pub fn sign(
        network: &Network,
        agency: &SecretKey,
        account: Address,
        order: ClosingOrder,
        terms: ClosingTerms,
    ) -> Self {
        let signature = agency.sign(Domain::ClosingTerms, &subject(network, &account, &order, &terms));
        Self { account, order, terms: Some((terms, signature)) }
    }

    /// An order with no date and no condition.
    pub fn without_terms(account: Address, order: ClosingOrder) -> Self {
        Self { account, order, terms: None }
    }

    /// Its terms, or the default if it has none.
    pub fn terms(&self) -> ClosingTerms {
        self.terms.map(|(terms, _)| terms).unwrap_or_default()
    }

    /// Whether it only takes back uncollected grants.
    pub fn is_recall(&self) -> bool {
        self.terms().uncollected.is_some()
    }

    /// Whether it is a recall that was given while money could still be cashed out, and so must not be carried out.
    /// `cashing_out_ends` is from the agency's latest notice, in minutes since 1970.
    pub fn is_early_recall(&self, cashing_out_ends: Option<u32>) -> bool {
        self.is_recall() && cashing_out_ends.is_none_or(|ends| self.terms().given / 60_000 < u64::from(ends))
    }

    /// Whether the agency has signed all of it.
    pub fn is_authentic(&self, network: &Network) -> bool {
        let are_signed = |(terms, signature)| {
            network.agency().signed(
                Domain::ClosingTerms,
                &subject(network, &self.account, &self.order, &terms),
                &signature,
            )
        };
        self.order.closes(network, &self.account) && self.terms.is_none_or(are_signed)
    }

    /// Whether it takes the place of another for the same account. The later one does, except that a recall replaces only
    /// a recall: an agency on an old disk may take a lost phone for an unused one.
    pub fn replaces(&self, other: &Self) -> bool {
        let is_stripped_copy = self.terms.is_none() && self.order == other.order;
        let adds_terms = self.terms.is_some() && other.terms.is_none() && self.order == other.order;
        let rank = |it: &Self| (!it.is_recall(), it.terms().given, it.order.last_checkpoint, it.order);
        adds_terms || !is_stripped_copy && rank(self) > rank(other)
    }
}

fn subject(network: &Network, account: &Address, order: &ClosingOrder, terms: &ClosingTerms) -> Hash {
    network.subject(&postcard::to_stdvec(&(account, order, terms)).expect("plain data always serialises"))
}

impl<S: BlockStore> Lattice<S> {
    /// The accounts whose recalls no longer hold, since they have signed a block or have been paid again.
    /// If there is any recall, this reads every unclaimed send.
    pub fn outdated_recalls<'a>(
        &self,
        instructions: impl IntoIterator<Item = &'a ClosingInstruction>,
    ) -> BTreeSet<Address> {
        let (mut outdated, mut grants_seen) = (BTreeSet::new(), BTreeMap::new());
        for instruction in instructions {
            let Some((cents, account)) = instruction.terms().uncollected.zip(self.account(&instruction.account)) else {
                continue;
            };
            if self.height(account) > 1 {
                outdated.insert(instruction.account);
            } else {
                grants_seen.insert(account, cents);
            }
        }
        if grants_seen.is_empty() {
            return outdated;
        }
        let agency = self.account(&self.network().agency_address());
        for send in self.unclaimed_sends() {
            let fields = self.fields(send);
            let crate::LocalBody::Send { to, .. } = fields.body else { continue };
            let Some(cents) = grants_seen.get_mut(&to) else { continue };
            if Some(fields.account) == agency && self.moved(send) <= *cents {
                *cents -= self.moved(send);
            } else {
                outdated.insert(self.address(to));
            }
        }
        outdated
    }
}
