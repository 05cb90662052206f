//! The most memory that a bundle takes before it is known to be true or false. See `journal/false-bundles.md`.
//!
//! A reader estimates it as it reads, and stops at the limit. A packer estimates the same, and packs no more.

use kestrel_coder::Entry;
use kestrel_lattice::StoredProof;

use super::contents::Contents;

/// With the 130 MB that a phone needs for five million blocks, this is its allowance of 500 MB.
pub const MOST_HEAP: usize = 370_000_000;
/// A packer aims lower, since whoever passes the blocks on cannot cut them cheaply, and may need a little more.
pub(super) const AIM: usize = MOST_HEAP - MOST_HEAP / 32;

/// The limit that goes with an aim.
pub(super) const fn with_margin(aim: usize) -> usize {
    aim + aim / 31
}

/// The coder's models, and threads.
pub(super) const FIXED: usize = 1 << 16;
pub(super) const ENTRY: usize = 24;
/// An entry's hash, and its places in the order and in its checkpoint.
/// The bundle's bytes are gone by then, so only the larger counts.
pub(super) const HASHING: usize = 40;
/// More for an entry, in a bundle with checkpoints.
pub(super) const ANCHOR: usize = 4;
/// With its base.
pub(super) const SEGMENT: usize = POINTER + 72;
/// More for a segment that no checkpoint proves: its proof, and its owner's key.
pub(super) const PROOF: usize = 192;
pub(super) const ACCOUNT: usize = 72;
pub(super) const FULL_ADDRESS: usize = 96;
pub(super) const OPEN: usize = 608;
pub(super) const POINTER: usize = 128;
/// With its owner's key.
pub(super) const AGGREGATED_POINTER: usize = POINTER + 144;
pub(super) const CHECKPOINT: usize = 128;
/// More for a checkpoint that does not follow the one before, and for one that is signed.
pub(super) const CHAIN_START: usize = 48;
pub(super) const LEDGER_SIGNATURE: usize = 112;
/// And for a roll-up.
pub(super) const ROLL_UP: usize = 48;
pub(super) const AGGREGATE: usize = 160;
/// With the room to spare in a list that grows.
pub(super) const EXTRA: usize = 256;
/// An order tag, or a due date that consecutive sends share. Likewise.
pub(super) const SPAN: usize = 48;

impl Contents {
    /// No less than a reader will estimate, whichever heads are aggregated.
    pub fn heap(&self) -> usize {
        let Self { table, bodies, sources, checkpoints, anchors, proofs, aggregates, extras, send_fields, .. } = self;
        let pointers = sources.len() + checkpoints.iter().map(|stub| stub.other_heads.len()).sum::<usize>();
        let aggregated: usize = aggregates.iter().map(|stub| stub.other_heads.len()).sum();
        let signatures =
            proofs.iter().filter(|proof| matches!(proof, StoredProof::Signed(signed) if signed.bls.is_some()));
        let (entries, segments, opens) = (bodies.entries.len(), bodies.segments.len(), table.opens.len());
        let (known, full) = (table.known.len(), table.full.len());
        let starts = checkpoints.iter().filter(|stub| stub.start.is_some()).count();
        let signed = checkpoints.iter().filter(|stub| stub.signature.is_some()).count();
        let roll_ups = checkpoints.iter().filter(|stub| stub.roll_up.is_some()).count();
        let aggregates = aggregates.len() + signatures.count().div_ceil(16);
        let sends =
            bodies.entries.iter().filter(|entry| matches!(entry, Entry::Send { .. } | Entry::Mint { .. })).count();

        // What these come to when nothing compresses.
        let bytes = entries * 4 + sends * 12 + segments * 136 + opens * 200 + aggregates * 50;
        let bytes = bytes + checkpoints.len() * 24 + (starts + roll_ups) * 48 + signed * 64;
        let bytes = bytes + full * 34 + known * 10 + (pointers + aggregated) * 40 + extras.len() * 128;
        let bytes = bytes + send_fields.spans() * 16;

        let names = segments * SEGMENT
            + known * ACCOUNT
            + full * FULL_ADDRESS
            + opens * OPEN
            + pointers * POINTER
            + aggregated * AGGREGATED_POINTER;
        let rest = names
            + anchors.len() * ANCHOR
            + proofs.len() * PROOF
            + checkpoints.len() * CHECKPOINT
            + starts * CHAIN_START
            + signed * LEDGER_SIGNATURE
            + roll_ups * ROLL_UP
            + aggregates * AGGREGATE
            + extras.len() * EXTRA
            + send_fields.spans() * SPAN;
        FIXED + (entries * ENTRY + (entries * HASHING).max(bytes) + rest).max(bytes + kestrel_coder::heap(bodies))
    }
}
