//! The agency's unnamed sends. An earlier version paid both grants and losses with them, so any may have made a loss good.

use std::collections::{BTreeMap, BTreeSet};

use crate::{Acct, BlockStore, Lattice, LocalBody, Ref};

/// For each of these payees, such sends to it in the order of arrival. Unless there is no payee, this reads every unclaimed send.
pub fn earlier_grants(lattice: &Lattice<impl BlockStore>, payees: &BTreeSet<Acct>) -> BTreeMap<Acct, BTreeSet<Ref>> {
    let mut grants = BTreeMap::<Acct, BTreeSet<Ref>>::new();
    if payees.is_empty() {
        return grants;
    }
    let agency = lattice.account(&lattice.network().agency_address());
    let blocks = payees.iter().flat_map(|payee| lattice.winners(*payee).iter_from(0));
    let claimed = blocks.filter_map(|at| lattice.source(at, &lattice.record(at)));
    for send in claimed.chain(lattice.unclaimed_sends()) {
        let fields = lattice.fields(send);
        if let LocalBody::Send { to, .. } = fields.body
            && Some(fields.account) == agency
            && payees.contains(&to)
            && lattice.purpose(send).is_none()
        {
            grants.entry(to).or_default().insert(send);
        }
    }
    grants
}
