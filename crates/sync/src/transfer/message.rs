//! What neighbours say to each other about large bundles.

use serde::{Deserialize, Serialize};

use super::pieces::Pieces;
use super::{Manifest, Name};

/// Any of these may be lost, repeated or overtaken.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Message {
    /// Where I stand on a bundle, and the pieces that I hold unless it is all of them.
    Stance(Name, Stance, Pieces),
    /// I do not know the bundle that you speak of.
    Which(Name),
    /// A stance, with the manifest.
    Offer(Box<Manifest>, Stance, Pieces),
    /// I no longer have anything to do with that bundle.
    Gone(Name),
    /// This piece is on its way to me, so you need not ask another valley for it.
    Coming(Name, u32),
    /// I now hold this piece.
    Got(Name, u32),
    /// Send me this piece.
    Ask(Name, u32),
    /// Here it is.
    Piece(Name, u32, Vec<u8>),
}

/// Where a device stands on one bundle.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stance {
    pub(super) role: Interest,
    /// It can supply any piece, from a whole copy that is this many links away from it.
    pub(super) distance: Option<u8>,
    /// It asks this neighbour to keep a spare copy.
    pub(super) spare: bool,
}

/// What a bundle is to a device.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Interest {
    /// It needs the bundle, and is getting it.
    Fetch,
    /// It needs the blocks, but is getting them in another bundle.
    Wait,
    /// It has the blocks, and passes pieces on to those who ask.
    Serve,
    /// It lacks the blocks, and also what they build on.
    Ignore,
}

impl Interest {
    pub fn needs(self) -> bool {
        matches!(self, Self::Fetch | Self::Wait)
    }
}
