//! The debts of a full node's owner.

use std::collections::BTreeSet;
use std::hash::{DefaultHasher, Hash, Hasher};

use kestrel_lattice::debts::lost::PaidOrders;
use kestrel_lattice::debts::{Debts, Liability, MOST_LOSERS};
use kestrel_lattice::{Acct, BlockStore, Lattice};

use crate::Liabilities;

/// See [`crate::View::liabilities`].
pub(super) fn liabilities<S: BlockStore>(lattice: &Lattice<S>, debts: &Debts<S>, owner: Acct) -> Liabilities {
    let mut list = debts.liabilities(owner);
    let orders =
        if list.iter().any(Liability::may_be_retried) { debts.paid_orders(owner) } else { PaidOrders::default() };
    let listed = BTreeSet::from_iter(list.iter().map(|debt| debt.send));
    for debt in debts.unsettled_short(owner) {
        let send = lattice.id(debt.send);
        if !listed.contains(&send) {
            list.push(Liability::unpayable(send, lattice.address(debt.to), debt.face));
        }
    }
    Liabilities { list, held_back: debts.held_back(owner), orders }
}

/// See [`crate::View::debts_revision`]. Lost debts follow from her own blocks, and the others from anybody's.
pub(super) fn revision(lattice: &Lattice<impl BlockStore>, owner: Acct) -> u64 {
    let mut state = DefaultHasher::new();
    let losers = lattice.losers_of(owner).min(MOST_LOSERS + 1);
    (lattice.winners(owner).last(), losers, lattice.verdict_resets(), lattice.write_offs_set()).hash(&mut state);
    lattice.declaration_count(owner).hash(&mut state);
    let is_agency = lattice.address(owner) == lattice.network().agency_address();
    let is_heir = !is_agency && lattice.closed_to(owner).next().is_some();
    if is_heir || lattice.shortfall_before(owner, u32::MAX) > 0 || Debts::new(lattice).has_grant_for_send(owner) {
        (lattice.last_checkpoint().0, lattice.losers()).hash(&mut state);
    }
    if is_heir {
        Debts::new(lattice).inheritance_revision(owner).hash(&mut state);
    }
    if !lattice.unanchored(owner).is_empty() {
        lattice.revisions().hash(&mut state);
    }
    state.finish()
}
