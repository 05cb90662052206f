//! The ways in which the ledger keeps in step differently from a phone. Nothing else in this crate asks which is which.

use std::time::Duration;

use kestrel_lattice::{Address, Network};

/// What a node spends its links on. Its peers know it from its key, and go along with it.
#[derive(Debug, Clone, Copy)]
pub struct Policy {
    /// It passes on the live blocks that nobody contests. Without that, they reach its peers anchored, by the feed.
    pub relays_blocks: bool,
    /// It fetches any checkpoint that it hears of, and does not leave those ahead to the feed.
    pub chases_checkpoints: bool,
    /// It has a use for the share that comes beside a signature.
    pub aggregates: bool,
    /// It decides when each peer may talk, and has even a small bundle described first, to compare it with others'.
    pub keeps_desk: bool,
    /// It gives all the heights in a round, so that its peer sends little.
    pub answers_all: bool,
    /// It tells of a bundle even peers who have not spoken of it.
    pub advertises: bool,
    /// A bundle waits for another that shares a tenth of its blocks, and not only for one that has most of them.
    pub shuns_overlap: bool,
    /// How soon a piece may be asked of a second link.
    pub second_ask: Duration,
    /// How many large bundles it knows of,
    pub most_bundles: usize,
    /// and how many of the largest would fill its room for pieces.
    pub room: usize,
}

impl Policy {
    /// Radio is free, and contacts are short.
    pub const MESH: Self = Self {
        relays_blocks: true,
        chases_checkpoints: false,
        aggregates: true,
        keeps_desk: false,
        answers_all: false,
        advertises: true,
        shuns_overlap: false,
        second_ask: Duration::from_secs(2),
        most_bundles: 32,
        room: 2,
    };

    /// Its links are many, and are paid for by the byte. It must also see any checkpoint that it has forgotten.
    pub const LEDGER: Self = Self {
        relays_blocks: false,
        chases_checkpoints: true,
        aggregates: false,
        keeps_desk: true,
        answers_all: true,
        advertises: false,
        shuns_overlap: true,
        second_ask: Duration::from_secs(15),
        most_bundles: 512,
        room: 16,
    };

    /// The policy of the node with this address.
    pub fn of(network: &Network, address: &Address) -> Self {
        if network.ledger().address() == *address { Self::LEDGER } else { Self::MESH }
    }
}
