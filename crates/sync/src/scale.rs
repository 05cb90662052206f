//! The sizes at which a merge changes its ways.

/// Each device chooses for itself, and peers need not know. Only tests choose smaller ones than [`Scale::REAL`], so
/// that a few dozen blocks take the paths of millions.
#[derive(Debug, Clone, Copy)]
pub struct Scale {
    /// A bundle of up to this many bytes is sent as one message.
    pub inline: usize,
    /// A larger one moves in pieces of this many.
    pub piece: usize,
    /// Packing more blocks than this takes real memory, so it waits its turn.
    pub heavy: usize,
    /// This many new blocks, or checkpoints, are passed on as live news. More are worth a round with each neighbour.
    pub few: u32,
    /// A large bundle is admitted so many blocks at a time, so that no payment waits for it.
    pub slice: usize,
    /// A large bundle holds about this many blocks at most.
    pub bundle: usize,
    /// How many heads go under one aggregate, or twice as many in a large bundle.
    pub aggregate: usize,
}

impl Scale {
    /// Inline is five seconds of a radio link.
    pub const REAL: Self = Self {
        inline: 96 << 10,
        piece: crate::swarm::PIECE,
        heavy: 4096,
        few: 256,
        slice: 25_000,
        bundle: crate::bundle::MOST_BLOCKS,
        aggregate: 64,
    };
}
