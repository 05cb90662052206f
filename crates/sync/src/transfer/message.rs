//! What neighbours say to each other about large bundles.

use serde::{Deserialize, Serialize};

use super::pieces::Pieces;
use super::{BundleId, Manifest};

/// One message about one bundle.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Message {
    /// What this bundle is to me, or `None` if I have dropped it. Sent when that changes.
    State(BundleId, Option<PeerState>, Pieces),
    /// I do not know the bundle that you speak of.
    WantManifest(BundleId),
    /// The answer, with my state.
    Manifest(Box<Manifest>, PeerState, Pieces),
    /// This piece is on its way to me, so you need not ask another valley for it.
    Coming(BundleId, u32),
    /// I now hold this piece.
    Have(BundleId, u32),
    /// Send me this piece.
    Want(BundleId, u32),
    /// The answer.
    Piece(BundleId, u32, Vec<u8>),
    /// I have admitted so many of this bundle's slices. To the ledger: whether you may fetch it, and admit those slices too.
    Slices(BundleId, Slices),
}

impl Message {
    pub(crate) fn bundle(&self) -> BundleId {
        match self {
            Self::Manifest(manifest, ..) => manifest.id(),
            Self::State(id, ..) | Self::WantManifest(id) | Self::Piece(id, ..) => *id,
            Self::Coming(id, _) | Self::Have(id, _) | Self::Want(id, _) | Self::Slices(id, _) => *id,
        }
    }
}

/// How far a device has got with a bundle's slices.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slices {
    pub(super) admitted: u8,
    /// From a gateway to the ledger: I have sent you the rival of each loser in those slices.
    pub(super) is_endorsed: bool,
}

/// What one bundle is to one device. It comes with the pieces that the device holds, unless that is all of them.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeerState {
    pub(super) interest: Interest,
    /// It can supply any piece, from a whole copy that is this many links away from it.
    pub(super) distance: Option<u8>,
    /// It asks this neighbour to keep a spare copy.
    pub(super) spare: bool,
}

impl PeerState {
    /// That of a bundle's packer.
    pub(super) const SEED: Self = Self { interest: Interest::Serve, distance: Some(0), spare: false };

    pub(super) fn is_whole(self) -> bool {
        self.distance == Some(0)
    }
}

/// What a device does about a bundle.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Interest {
    /// It needs the bundle, and is getting it.
    Fetch,
    /// It needs the blocks, but is getting them in another bundle.
    Wait,
    /// It has the blocks, and passes pieces on to those who ask.
    Serve,
    /// It lacks the blocks, and either lacks what they build on or is far from any copy.
    Ignore,
}

impl Interest {
    pub fn needs(self) -> bool {
        matches!(self, Self::Fetch | Self::Wait)
    }
}
