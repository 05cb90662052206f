//! What a bundle says, in its own numbers: accounts by their place in its account table, blocks by their place in its
//! bodies.

use kestrel_coder::Bodies;
use kestrel_lattice::{BlsSignature, Hash, Signature, StoredProof};

use super::accounts::AccountTable;
use super::extras::Extra;
use super::send_fields::SendFields;

/// In a table of indices: none.
pub(super) const NONE: u32 = u32::MAX;
/// The work of unpacking a bundle is counted in *items*. An entry is one. These are for an account, a pointer or a
/// checkpoint.
pub(super) const ITEMS_A_NAME: usize = 2;
/// An aggregated head takes little memory, but much time to check.
pub(super) const ITEMS_A_PAIRING: usize = 8;

#[derive(Debug, Default)]
pub(super) struct Contents {
    pub table: AccountTable,
    pub bodies: Bodies,
    /// For each segment, the block that it follows.
    pub bases: Vec<Pointer>,
    /// For each `ReceiveOutside`, in order, the block that it claims.
    pub sources: Vec<Pointer>,
    pub checkpoints: Vec<CheckpointStub>,
    /// For each entry, the checkpoint that names it or else the next entry of its segment that is named, or [`NONE`].
    /// This gives checkpoints most of their heads. Empty if there are no checkpoints.
    pub anchors: Vec<u32>,
    /// One for each segment whose last entry is not anchored.
    pub proofs: Vec<StoredProof>,
    /// In the order in which `proofs` first names them.
    pub aggregates: Vec<AggregateStub>,
    /// In order of entry.
    pub extras: Vec<Extra>,
    pub send_fields: SendFields,
}

/// An aggregate without the heads that it is the proof of.
#[derive(Debug, Clone, Default)]
pub(super) struct AggregateStub<P = Pointer> {
    /// In order of account. An aggregate has these when it is passed on to a peer that has some of it, or after it was
    /// overtaken.
    pub other_heads: Vec<P>,
    pub sum: BlsSignature,
}

/// A checkpoint without the heads that [`Contents::anchors`] gives it. A day has 86,400, so what few of them have is boxed.
#[derive(Debug, Default)]
pub(super) struct CheckpointStub<P = Pointer> {
    /// Its number and the hash before it, unless it follows the one before it in the bundle.
    pub start: Option<Box<(u64, Hash)>>,
    /// In order of account.
    pub other_heads: Vec<P>,
    /// None if a later one covers it.
    pub signature: Option<Box<Signature>>,
    /// If it is a roll-up, how many checkpoints follow its first, and the hash of the last.
    pub roll_up: Option<Box<(u64, Hash)>>,
}

impl<P> CheckpointStub<P> {
    /// How many checkpoints it stands for, besides the first.
    pub fn others(&self) -> u64 {
        self.roll_up.as_ref().map_or(0, |roll_up| roll_up.0)
    }
}

/// Names a block.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(super) enum Pointer {
    /// One of the bundle's own.
    Entry(u32),
    /// The first that arrived at that place. Only one `open` is possible, so it may be in the account table.
    First(Place),
    /// One that has rivals, or that the reader may not hold.
    Whole(Place, Box<Hash>),
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Place {
    pub account: u32,
    pub seq: u32,
}

impl Default for Pointer {
    fn default() -> Self {
        Self::Entry(0)
    }
}

impl Pointer {
    pub fn place(&self) -> Option<Place> {
        match self {
            Self::Entry(_) => None,
            Self::First(place) | Self::Whole(place, _) => Some(*place),
        }
    }

    /// Whose block it is, given the [`first_entries`].
    pub fn account(&self, first_entries: &[u32]) -> u32 {
        match self {
            Self::Entry(entry) => first_entries.partition_point(|first| first <= entry) as u32 - 1,
            Self::First(place) | Self::Whole(place, _) => place.account,
        }
    }

    pub fn place_mut(&mut self) -> Option<&mut Place> {
        match self {
            Self::Entry(_) => None,
            Self::First(place) | Self::Whole(place, _) => Some(place),
        }
    }
}

impl Contents {
    /// What it takes to unpack.
    pub fn items(&self) -> usize {
        let heads: usize = self.checkpoints.iter().map(|stub| 1 + stub.other_heads.len()).sum();
        let other_aggregated: usize = self.aggregates.iter().map(|stub| stub.other_heads.len()).sum();
        let aggregated =
            other_aggregated + self.proofs.iter().filter(|proof| matches!(proof, StoredProof::Aggregated(_))).count();
        let pointers = self.bases.len() + self.sources.len() + heads + other_aggregated;
        self.bodies.entries.len()
            + (self.table.len() + pointers + self.extras.len() + self.send_fields.spans()) * ITEMS_A_NAME
            + aggregated * ITEMS_A_PAIRING
    }
}

/// Each segment's entries.
pub(super) fn spans(bodies: &Bodies) -> impl Iterator<Item = std::ops::Range<usize>> {
    bodies.segments.iter().scan(0, |end, segment| {
        *end += segment.len as usize;
        Some(*end - segment.len as usize..*end)
    })
}

/// The last entry of each segment that no checkpoint vouches for.
pub(super) fn unanchored_heads(bodies: &Bodies, anchors: &[u32]) -> impl Iterator<Item = u32> {
    spans(bodies)
        .map(|span| span.end - 1)
        .filter(|last| anchors.get(*last).is_none_or(|by| *by == NONE))
        .map(|last| last as u32)
}

/// The first entry of each account, and then the end of the last.
pub(super) fn first_entries(bodies: &Bodies) -> Vec<u32> {
    let mut firsts = vec![0; bodies.accounts as usize + 1];
    bodies.segments.iter().for_each(|segment| firsts[segment.account as usize + 1] += segment.len);
    for account in 1..firsts.len() {
        firsts[account] += firsts[account - 1];
    }
    firsts
}
