//! What has been decided so far, and how that becomes an outcome.

use std::collections::{BTreeMap, BTreeSet};

use kestrel_lattice::{Acct, BlockStore, Fields, Lattice, Ref};

use super::frame::{Confirm, Hello, Start};
use super::view::View;
use super::{Error, Lead, Outcome};
use crate::MissingSet;
use crate::bundle::NextCheckpoints;

/// A peer that is missing archived blocks is offered about this many at a time. A store remembers as many hashes.
const ARCHIVED_AT_ONCE: usize = 1 << 20;

#[derive(Default)]
pub(super) struct Findings {
    /// A bit for each block: the peer is missing it, or it is deferred.
    unshared: Vec<u64>,
    /// For each slot whose missing blocks are too old to list, and so have no bits: how many of its blocks the peer
    /// has, and their fingerprint if that is known. Finding it takes up to 15 reads from the archive.
    far_behind: BTreeMap<usize, (u32, Option<u64>)>,
    pub deferred: BTreeSet<Ref>,
    /// The prefixes of accounts that only the peer has.
    pub peer_only: Vec<u64>,
    pub fork_points: Vec<Ref>,
    /// [`Outcome::is_untouched`], but for the peer's rivals.
    pub is_untouched: Vec<bool>,
    /// [`Outcome::our_leads`] by slot, each with its height, but for our rivals.
    pub our_leads: Vec<(usize, u32)>,
    pub their_leads: Vec<Lead>,
    /// [`Confirm::forked`], by slot.
    pub forked: Vec<(usize, u32)>,
}

/// The listing of the first part of what a peer is missing, if that is in the archive.
pub(super) struct Listing {
    /// [`Findings::unshared`].
    unshared: Vec<u64>,
    /// By account number, the sequence number from which the peer is missing all, if that is archived.
    heights: Vec<u32>,
    search: NextCheckpoints,
}

impl Listing {
    /// Reads about so many more blocks. Once that is all it fills in `missing`, and says so.
    pub fn advance(&mut self, lattice: &Lattice<impl BlockStore>, missing: &mut MissingSet, slice: usize) -> bool {
        let is_missing =
            |at, fields: &Fields| has_bit(&self.unshared, at) || fields.seq >= self.heights[fields.account.0 as usize];
        let Some(part) = self.search.advance(lattice, missing, is_missing, slice) else { return false };
        *missing = part;
        true
    }
}

fn has_bit(bits: &[u64], at: Ref) -> bool {
    bits[at.0 as usize / 64] >> (at.0 % 64) & 1 == 1
}

impl Findings {
    pub fn new(mark: u32, peer_only: Vec<u64>) -> Self {
        Self { unshared: vec![0; mark.div_ceil(64) as usize], peer_only, ..Self::default() }
    }

    pub fn unshare(&mut self, blocks: impl IntoIterator<Item = Ref>) {
        for at in blocks {
            self.unshared[at.0 as usize / 64] |= 1 << (at.0 % 64);
        }
    }

    /// The peer is missing all of a slot's blocks from this sequence number on, and no others.
    pub fn unshare_from(&mut self, lattice: &Lattice<impl BlockStore>, view: &View, slot: usize, seq: u32) {
        match view.chain(lattice, slot) {
            Some(chain) if seq < chain.archived() => _ = self.far_behind.insert(slot, (seq, None)),
            _ => self.unshare(view.blocks_from(lattice, slot, seq).map(|(_, at)| at)),
        }
    }

    /// Notes the fingerprint of the blocks that [`Findings::unshare_from`] has left shared.
    pub fn note_shared(&mut self, slot: usize, fingerprint: u64) {
        self.far_behind.entry(slot).and_modify(|(_, known)| *known = Some(fingerprint));
    }

    pub fn is_unshared(&self, at: Ref) -> bool {
        has_bit(&self.unshared, at)
    }

    /// What we believe that both ends hold, and the outcome if the peer believes the same. That lists no block yet if there is a
    /// listing to do.
    pub fn conclude(
        mut self,
        lattice: &Lattice<impl BlockStore>,
        view: &View,
        peer: &Hello,
    ) -> (Confirm, Outcome, Option<Listing>) {
        let unshared: u32 = self.unshared.iter().map(|word| word.count_ones()).sum();
        let unlisted: u32 = self.far_behind.iter().map(|(slot, (seq, _))| view.height(lattice, *slot) - seq).sum();
        let shared = |slot| match self.far_behind.get(&slot) {
            Some((height, known)) => known.unwrap_or_else(|| view.below(lattice, slot, *height)),
            None => view.part(lattice, slot, |at| !self.is_unshared(at)).fingerprint,
        };
        let confirm = Confirm {
            blocks: view.blocks - unshared - unlisted,
            digest: (0..view.len()).map(shared).fold(0, u64::wrapping_add),
            forked: self.forked.iter().map(|(slot, seq)| (view.start(*slot), *seq)).collect(),
        };

        let peer_only = std::mem::take(&mut self.peer_only);
        let mut missing =
            MissingSet { mark: view.mark, peer_only, checkpoint: peer.checkpoint, ..MissingSet::default() };
        let mut listing = None;
        if self.far_behind.is_empty() {
            (missing.blocks, missing.deferred) = (self.list(unshared), self.deferred);
        } else {
            let mut heights = vec![u32::MAX; lattice.store().addresses() as usize];
            for (slot, (height, _)) in &self.far_behind {
                view.accounts(lattice, *slot).for_each(|Acct(account)| heights[account as usize] = *height);
            }
            let search = NextCheckpoints::new(&missing, ARCHIVED_AT_ONCE);
            listing = Some(Listing { unshared: self.unshared, heights, search });
        }
        self.fork_points.sort_unstable();
        let wanted = peer.blocks.saturating_sub(confirm.blocks);
        self.our_leads.extend(self.forked.iter().map(|(slot, _)| (*slot, 0)));
        // The sort is stable, so a lead that has a height is the one to stay.
        self.our_leads.sort_by_key(|(slot, _)| *slot);
        self.our_leads.dedup_by_key(|(slot, _)| *slot);
        let outcome = Outcome {
            missing,
            wanted,
            fork_points: self.fork_points,
            is_untouched: self.is_untouched,
            peer_blocks: peer.blocks,
            key: view.key,
            our_leads: self.our_leads.into_iter().map(|(slot, height)| view.lead(slot, height)).collect(),
            their_leads: self.their_leads,
        };
        (confirm, outcome, listing)
    }

    /// The blocks that have bits and are not deferred. There are at most `count`.
    fn list(&self, count: u32) -> Vec<Ref> {
        let mut blocks = Vec::with_capacity(count as usize);
        for (start, word) in (0u32..).step_by(64).zip(&self.unshared).filter(|(_, word)| **word != 0) {
            let unshared = (0..64).filter(|bit| word >> bit & 1 == 1).map(|bit| Ref(start + bit));
            blocks.extend(unshared.filter(|at| !self.deferred.contains(at)));
        }
        blocks
    }
}

impl Confirm {
    /// Compares the peer's with ours, and adds to the outcome what it says of the peer's own branches.
    pub fn check(
        &self,
        theirs: &Self,
        lattice: &Lattice<impl BlockStore>,
        view: &View,
        Outcome { missing, is_untouched, .. }: &mut Outcome,
    ) -> Result<(), Error> {
        // Each end digests a subset of its own blocks. If those are equal, both hold all of that subset.
        if (theirs.blocks, theirs.digest) != (self.blocks, self.digest) {
            return Err(Error::Disagreement);
        }
        let named = |&(start, seq): &(Start, u32)| view.starting_with(start).map(move |slot| (slot, seq));
        for (slot, seq) in theirs.forked.iter().flat_map(named) {
            for account in view.accounts(lattice, slot) {
                missing.forked.entry(account).and_modify(|lowest| *lowest = seq.min(*lowest)).or_insert(seq);
                is_untouched[account.0 as usize] = false;
            }
            // An account has one `open`, so a rival of that is a twin's.
            missing.peer_only.extend((seq == 0).then(|| view.prefix(slot)));
        }
        missing.peer_only.sort_unstable();
        missing.peer_only.dedup();
        Ok(())
    }
}
