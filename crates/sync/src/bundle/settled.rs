//! Serving a peer that is far behind, a range of checkpoints at a time.
//!
//! An archived block has lost its signature, and only its checkpoint shows that it is authentic. That may have arrived
//! days later. So the older part of a long history cannot be cut off in order of arrival, as `cut` does it. Instead a
//! bundle has the peer's next checkpoints, and the blocks that they anchor. The next reconciliation finds the rest.

use std::collections::BTreeSet;

use kestrel_lattice::{Acct, BlockStore, Chain, Fields, Lattice, LocalBody, Ref};

use crate::MissingSet;

/// Checkpoints may name blocks that the peer holds, so their heads are limited too.
const MOST_HEADS: usize = 1 << 21;

impl MissingSet {
    /// The peer's next checkpoints, until they anchor `most` blocks that it is missing, and those blocks.
    /// `is_missing` says that of any block below the mark, whether or not this set lists it.
    pub(crate) fn next_checkpoints(
        &self,
        lattice: &Lattice<impl BlockStore>,
        most: usize,
        is_missing: impl Fn(Ref, &Fields) -> bool,
    ) -> Self {
        let store = lattice.store();
        let is_missing = |at: Ref, fields: &Fields| at.0 < self.mark && is_missing(at, fields);
        let mut taken = vec![0u64; self.mark.div_ceil(u64::BITS) as usize];
        let bit = |at: Ref| ((at.0 / u64::BITS) as usize, 1 << (at.0 % u64::BITS));
        let (mut blocks, mut named, mut accounts) = (Vec::new(), Vec::new(), vec![false; store.addresses() as usize]);

        let (mut chain, mut checkpoints, mut heads) = (Chain::default(), 0, 0);
        for index in
            lattice.provable_checkpoints_after(self.checkpoint).filter(|at| store.blocks_before(*at) <= self.mark)
        {
            let resolved = lattice.resolve_checkpoint(index);
            for &head in &resolved.held {
                let mut next = Some(head);
                while let Some((at, fields)) = next.map(|at| (at, lattice.fields(at)))
                    && is_missing(at, &fields)
                    && taken[bit(at).0] & bit(at).1 == 0
                {
                    taken[bit(at).0] |= bit(at).1;
                    blocks.push(at);
                    match fields.body {
                        LocalBody::Send { to, .. } => accounts[to.0 as usize] = true,
                        LocalBody::Receive { source: Some(source), .. } => named.push(source),
                        LocalBody::Receive { source: None, .. } => {
                            let source = lattice.block(at).source_id().expect("a receive has a source");
                            lattice.account(&source.account).into_iter().for_each(|it| accounts[it.0 as usize] = true);
                            named.extend(lattice.find(&source));
                        }
                        LocalBody::Open | LocalBody::Mint { .. } | LocalBody::Close { .. } => {}
                    }
                    next = fields.prev;
                }
            }
            chain.add_resolved(&resolved);
            (checkpoints, heads) = (checkpoints + 1, heads + 1 + resolved.held.len());
            let may_end = chain.is_closed() && lattice.network().may_end_chain(resolved.checkpoint.number);
            if may_end && (blocks.len() >= most || heads >= MOST_HEADS) {
                break;
            }
        }

        // A source or an account that is missing and stays so must be named in full.
        let is_taken = |at: &Ref| at.0 < self.mark && taken[bit(*at).0] & bit(*at).1 != 0;
        named.retain(|at| !is_taken(at));
        named.iter().for_each(|at| accounts[lattice.fields(*at).account.0 as usize] = true);
        let opens =
            (0..).zip(accounts).filter(|(_, is_named)| *is_named).filter_map(|it| lattice.winner(Acct(it.0), 0));
        let left_out = named.into_iter().chain(opens).filter(|at| !is_taken(at));
        let deferred: BTreeSet<Ref> = left_out.filter(|at| is_missing(*at, &lattice.fields(*at))).collect();
        blocks.sort_unstable();
        Self { deferred, most_checkpoints: Some(checkpoints), ..self.with(blocks) }
    }

    /// Whether only [`MissingSet::next_checkpoints`] can cut it.
    pub(super) fn needs_checkpoints(&self, lattice: &Lattice<impl BlockStore>) -> bool {
        let mut archived = self.blocks.iter().take_while(|at| at.0 < lattice.store().archived());
        // A replaced ledger key's checkpoints prove nothing until they reach a milestone.
        let lacks_old_checkpoints = lattice.network().is_before_handover(self.checkpoint.saturating_add(1))
            && self.checkpoint < lattice.last_provable_checkpoint();
        self.most_checkpoints.is_some() || lacks_old_checkpoints || archived.any(|at| lattice.is_anchored(*at))
    }
}
