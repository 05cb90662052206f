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

/// The search for a peer's next checkpoints and the blocks that they anchor. It reads the archive, so it can go in slices.
pub(crate) struct NextCheckpoints {
    /// It ends once they anchor so many blocks that the peer is missing.
    most: usize,
    /// Or once they have so many heads, or are so many.
    most_heads: usize,
    most_checkpoints: usize,
    blocks: Vec<Ref>,
    /// A bit for each block below the mark: it is one of `blocks`.
    taken: Vec<u64>,
    /// The sources that those name, and by account number whether they name that account.
    sources: Vec<Ref>,
    accounts: Vec<bool>,
    chain: Chain,
    checkpoints: usize,
    heads: usize,
}

impl NextCheckpoints {
    pub fn new(missing: &MissingSet, most: usize) -> Self {
        let taken = vec![0; missing.mark.div_ceil(u64::BITS) as usize];
        let (blocks, sources, accounts, chain, checkpoints, heads) = Default::default();
        let (most_heads, most_checkpoints) = (MOST_HEADS, usize::MAX);
        Self { most, most_heads, most_checkpoints, blocks, taken, sources, accounts, chain, checkpoints, heads }
    }

    /// It also ends at the first signature after so many heads, or so many checkpoints.
    pub fn within(self, most_heads: usize, most_checkpoints: usize) -> Self {
        Self { most_heads, most_checkpoints, ..self }
    }

    /// Reads about `slice` more blocks, and returns the part of `missing` that it has found once that is all.
    /// `is_missing` says that of any block below the mark, whether or not `missing` lists it.
    pub fn advance(
        &mut self,
        lattice: &Lattice<impl BlockStore>,
        missing: &MissingSet,
        is_missing: impl Fn(Ref, &Fields) -> bool,
        slice: usize,
    ) -> Option<MissingSet> {
        let is_missing = |at: Ref, fields: &Fields| at.0 < missing.mark && is_missing(at, fields);
        let end = (self.blocks.len() + self.heads).saturating_add(slice);
        self.accounts.resize(lattice.store().addresses() as usize, false);
        for index in missing.checkpoints(lattice).skip(self.checkpoints) {
            if self.blocks.len() + self.heads >= end {
                return None;
            }
            let resolved = lattice.resolve_checkpoint(index);
            resolved.held.iter().for_each(|head| self.take_chain(lattice, *head, is_missing));
            self.chain.add_resolved(&resolved);
            self.checkpoints += 1;
            self.heads += 1 + resolved.held.len();
            let may_end = self.chain.is_closed() && lattice.network().may_end_chain(resolved.checkpoint.number);
            let has_enough_heads = self.heads >= self.most_heads || self.checkpoints >= self.most_checkpoints;
            if may_end && (self.blocks.len() >= self.most || has_enough_heads) {
                break;
            }
        }
        let deferred = self.named_and_left_out(lattice, is_missing);
        self.blocks.sort_unstable();
        let part = missing.with(std::mem::take(&mut self.blocks));
        Some(MissingSet { deferred, most_checkpoints: Some(self.checkpoints), ..part })
    }

    fn take_chain(&mut self, lattice: &Lattice<impl BlockStore>, head: Ref, is_missing: impl Fn(Ref, &Fields) -> bool) {
        let mut next = Some(head);
        while let Some((at, fields)) = next.map(|at| (at, lattice.fields(at)))
            && is_missing(at, &fields)
            && !self.is_taken(at)
        {
            self.taken[(at.0 / u64::BITS) as usize] |= 1 << (at.0 % u64::BITS);
            self.blocks.push(at);
            match fields.body {
                LocalBody::Send { to, .. } => self.accounts[to.0 as usize] = true,
                LocalBody::Receive { source: Some(source), .. } => self.sources.push(source),
                LocalBody::Receive { source: None, .. } => {
                    let source = lattice.block(at).source_id().expect("a receive has a source");
                    if let Some(account) = lattice.account(&source.account) {
                        self.accounts[account.0 as usize] = true;
                    }
                    self.sources.extend(lattice.find(&source));
                }
                LocalBody::Open | LocalBody::Mint { .. } | LocalBody::Close { .. } => {}
            }
            next = fields.prev;
        }
    }

    /// A source or an account that is missing and stays so must be named in full.
    fn named_and_left_out(
        &mut self,
        lattice: &Lattice<impl BlockStore>,
        is_missing: impl Fn(Ref, &Fields) -> bool,
    ) -> BTreeSet<Ref> {
        let mut left_out = BTreeSet::new();
        for source in std::mem::take(&mut self.sources) {
            if !self.is_taken(source) {
                let fields = lattice.fields(source);
                self.accounts[fields.account.0 as usize] = true;
                if is_missing(source, &fields) {
                    left_out.insert(source);
                }
            }
        }
        let named = (0..).map(Acct).zip(&self.accounts).filter(|(_, is_named)| **is_named);
        let opens = named.filter_map(|(account, _)| lattice.winner(account, 0));
        left_out.extend(opens.filter(|at| !self.is_taken(*at) && is_missing(*at, &lattice.fields(*at))));
        left_out
    }

    fn is_taken(&self, at: Ref) -> bool {
        self.taken.get((at.0 / u64::BITS) as usize).is_some_and(|word| word >> (at.0 % u64::BITS) & 1 == 1)
    }
}

impl MissingSet {
    /// The peer's next checkpoints, until they anchor `most` of these blocks, and those blocks.
    pub(crate) fn next_checkpoints(&self, lattice: &Lattice<impl BlockStore>, most: usize) -> Self {
        let part = NextCheckpoints::new(self, most).advance(lattice, self, |at, _| self.lacks(at), usize::MAX);
        part.expect("that slice has room for everything")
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
