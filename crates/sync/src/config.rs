//! All that makes one device's protocol differ from another's: the sizes that it chooses, and the role that its key
//! gives it. The times are in [`crate::Timer`].

use std::time::Duration;

use kestrel_lattice::{Address, Network};

use crate::Timer;

/// The sizes at which the protocol changes its ways. Each device chooses for itself, and peers need not know.
///
/// Tests choose small ones, so that a few dozen blocks take the paths of millions.
#[derive(Debug, Clone, Copy)]
pub struct Config {
    /// The oldest version of the protocol that the device speaks. `docs/versions.md` says when these two change.
    pub oldest_version: u16,
    /// The newest.
    pub newest_version: u16,
    /// A bundle of up to this many bytes is sent as one message. The default is five seconds of a radio link.
    pub inline_bytes: usize,
    /// A larger one is transferred in pieces of this size. A cut wastes half of one, and each costs about 60 bytes.
    pub piece_bytes: usize,
    /// A bundle of more blocks than this is large: it needs the job permit, and is relayed as it arrives.
    pub large_blocks: usize,
    /// Up to this many blocks and checkpoints from a bundle are gossiped on. More start a session with each peer.
    pub gossip_blocks: u32,
    /// One key's open reconciliations may cover so many accounts between them, unless it has only one.
    pub reconciled_accounts: u32,
    /// A large bundle is admitted this many blocks at a time, so that no payment waits for it (`journal/merge.md`).
    pub slice_blocks: usize,
    /// A large bundle holds about this many blocks at most. The default is what a phone has memory for.
    pub bundle_blocks: usize,
    /// A slice of a bundle has at most so many blocks, unless they cannot be parted. It bounds a reader's memory.
    pub bundle_slice_blocks: usize,
    /// A bundle goes in slices only if those add no more than a byte for so many blocks.
    pub blocks_a_slicing_byte: u64,
    /// How many heads go under one aggregate signature, or twice as many in a large bundle (`journal/signatures.md`).
    pub aggregate_heads: usize,
    /// The ledger ends a roll-up at each multiple of this checkpoint, which is itself a multiple of 64 (`journal/roll-ups.md`).
    pub roll_up_checkpoints: u64,
    /// A segment of the log is closed, and then compacted, once it has this many blocks. The default is eight hours
    /// of the target load: less would write too much, and more would start too slowly (`journal/archive.md`).
    pub segment_blocks: u32,
    /// The lattice is saved once in this many blocks, so a start replays no more than these.
    pub snapshot_blocks: u32,
    /// The latest so many blocks are not archived even if they are settled, so that a peer that has been away for a day
    /// or two is served at full speed.
    pub recent_blocks: u32,
    /// A full node that has been behind for this long starts a light wallet for its owner.
    pub stand_in_after: Duration,
    /// A wallet that is cut off lets its payers date their sends by the day once it has run for this long.
    pub offer_day_after: Duration,
    /// A backlog that arrives at this many bytes a second, or faster, goes on holding up the checks of new payments.
    pub least_backlog_rate: u32,
    /// A light wallet compacts once it has taken on this much heap, or written this many bytes, since it last did.
    pub light_slack_bytes: usize,
    /// It then keeps this many bytes of the blocks that it only carries for others.
    pub light_carried_bytes: usize,
    /// It keeps this many bytes of the chains for which it has signed receipts, until they are confirmed.
    pub light_witnessed_bytes: usize,
    /// It keeps this many bytes of the proofs of its owner's provisional payments.
    pub light_proved_bytes: usize,
    /// It remembers this many settled payments to its owner, and all that she has made.
    pub light_history: usize,
    /// After a lost disk it gets back this many of her last anchored blocks, to hold.
    pub light_tail_blocks: u16,
    /// It then reads the rest of her chain in pages of this many blocks.
    pub light_page_blocks: u16,
    /// A proof of funds of over this many bytes is not sent at all.
    pub proof_bytes: usize,
}

impl Config {
    /// What every real device uses.
    pub const DEFAULT: Self = Self {
        oldest_version: 7,
        newest_version: 7,
        inline_bytes: 96 << 10,
        piece_bytes: crate::transfer::PIECE,
        large_blocks: 4096,
        gossip_blocks: 256,
        reconciled_accounts: 400_000,
        slice_blocks: 25_000,
        bundle_blocks: crate::bundle::MOST_BLOCKS,
        bundle_slice_blocks: 1_000_000,
        blocks_a_slicing_byte: 8,
        aggregate_heads: 64,
        roll_up_checkpoints: kestrel_lattice::RollUp::MOST_CHECKPOINTS,
        segment_blocks: 4_000_000 / 3,
        snapshot_blocks: 4_000_000 / 3,
        recent_blocks: 8_000_000,
        stand_in_after: Timer::StandIn.period(),
        offer_day_after: Timer::ExactMinutes.period(),
        least_backlog_rate: 2000,
        light_slack_bytes: 3 << 20,
        light_carried_bytes: 1 << 20,
        light_witnessed_bytes: 2 << 20,
        light_proved_bytes: 4 << 20,
        light_history: 8192,
        light_tail_blocks: 64,
        light_page_blocks: 512,
        proof_bytes: 128 << 10,
    };

    /// The same, but with segments of this size, a snapshot at each, and all that is settled archived.
    pub const fn with_segments_of(self, blocks: u32) -> Self {
        Self { segment_blocks: blocks, snapshot_blocks: blocks, recent_blocks: 0, ..self }
    }
}

/// Whether the full node with this address counts roll-ups. The ledger and the agency read every checkpoint, and so wait for them singly.
pub fn takes_roll_ups(network: &Network, address: &Address) -> bool {
    !Role::of(network, address).anchors() && *address != network.agency_address()
}

/// What a node spends its links on. Its peers know this from its key, and go along with it.
///
/// The methods list every way in which the ledger differs from a phone. `journal/uplinks.md` has the measurements.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Role {
    /// A phone or a gateway. Radio is free, and contacts are short.
    Mesh,
    /// The ledger. Its links are many, and are paid for by the byte.
    Ledger,
}

impl Role {
    /// The role of the node with this address.
    pub fn of(network: &Network, address: &Address) -> Self {
        if network.ledger().address() == *address { Self::Ledger } else { Self::Mesh }
    }

    /// It passes on the live blocks that nobody contests. Without that, they reach its peers anchored, by the feed.
    pub fn relays_blocks(self) -> bool {
        self == Self::Mesh
    }

    /// What wins there soon becomes final. So it takes only bundles that were packed for it, in which no loser comes first.
    pub fn anchors(self) -> bool {
        self == Self::Ledger
    }

    /// It fetches any checkpoint that it hears of, since it must see one that it has forgotten.
    pub fn chases_checkpoints(self) -> bool {
        self == Self::Ledger
    }

    /// It has a use for the BLS signature that comes beside an Ed25519 one.
    pub fn aggregates(self) -> bool {
        self == Self::Mesh
    }

    /// It decides when each peer may have a session, and asks for a manifest even of a small bundle.
    pub fn controls_admission(self) -> bool {
        self == Self::Ledger
    }

    /// It gives all the heights in a reconciliation, so that its peer sends little.
    pub fn answers_all(self) -> bool {
        self == Self::Ledger
    }

    /// It tells of a bundle even peers who have not spoken of it.
    pub fn advertises(self) -> bool {
        self == Self::Mesh
    }

    /// It keeps a spare copy of a bundle that a neighbour is serving to somebody else.
    pub fn keeps_spares(self) -> bool {
        self == Self::Mesh
    }

    /// A bundle waits for another that shares a tenth of its blocks, and not only for one that has most of them.
    pub fn shuns_overlap(self) -> bool {
        self == Self::Ledger
    }

    /// How soon a piece may be asked of a second link.
    pub fn second_request(self) -> Timer {
        if self == Self::Mesh { Timer::SecondRequest } else { Timer::PieceRequest }
    }

    /// How many large bundles it knows of.
    pub fn most_bundles(self) -> usize {
        if self == Self::Mesh { 32 } else { 512 }
    }

    /// How many of the largest bundles would fill its room for pieces.
    pub fn room(self) -> usize {
        if self == Self::Mesh { 2 } else { 16 }
    }
}
