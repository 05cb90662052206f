//! What names a large bundle, and how it is cut into pieces.
//!
//! Piece 0 is the *index*: the hashes of all the other pieces. The manifest holds the hash of the index, and the
//! bundle's id is the hash of the manifest without its packer. So every piece can be checked against the id, and any
//! phone that packs the same blocks arrives at the same id.

use std::fmt;
use std::ops::Range;

use kestrel_lattice::{Address, Domain, Enrolment, Network, SecretKey, Signature};
use serde::{Deserialize, Serialize};

use super::{Label, Sketch};

/// The size of a piece, outside tests. A cut wastes half of one, and each costs about 60 bytes to name, ask for and frame.
pub const PIECE: usize = 16 << 10;

/// The largest bundle, in bytes.
pub const LARGEST: usize = 256 << 20;

/// Half a hash. To displace an honest bundle or piece, a forger must match one that is given: 2^128 tries.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BundleId(pub [u8; 16]);

impl BundleId {
    pub(super) fn of(bytes: &[u8]) -> Self {
        let hash = blake3::hash(bytes);
        Self(std::array::from_fn(|i| hash.as_bytes()[i]))
    }
}

impl fmt::Debug for BundleId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0[..4].iter().try_for_each(|byte| write!(f, "{byte:02x}"))
    }
}

/// Describes a bundle, and says who answers for it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    pub(super) size: u32,
    pub(super) piece: u32,
    pub(super) index: BundleId,
    pub(super) sketch: Sketch,
    /// Only a bundle that light wallets carry has one.
    pub(crate) label: Option<Label>,
    /// The ledger has no enrolment.
    packer: Option<Enrolment>,
    signature: Signature,
}

impl Manifest {
    /// The bundle's id.
    pub fn id(&self) -> BundleId {
        BundleId::of(
            &postcard::to_stdvec(&(self.size, self.piece, self.index, &self.sketch, &self.label))
                .expect("these are plain data"),
        )
    }

    /// Who signed it.
    pub(super) fn packer(&self, network: &Network) -> Address {
        self.packer.as_ref().map_or(network.ledger(), |packer| &packer.key).address()
    }

    pub(super) fn is_authentic(&self, network: &Network) -> bool {
        let key = self.packer.as_ref().map_or(network.ledger(), |packer| &packer.key);
        (1..=PIECE).contains(&(self.piece as usize))
            && (1..=LARGEST / PIECE).contains(&(self.size.div_ceil(self.piece) as usize))
            && self.sketch.is_bounded()
            && self.label.is_none_or(|label| label.packer == key.address())
            && key.signed(Domain::Bundle, &network.subject(&self.id().0), &self.signature)
            && self.packer.as_ref().is_none_or(|packer| network.enrols(packer))
    }

    /// How many pieces there are, the index included.
    pub(super) fn pieces(&self) -> u32 {
        1 + self.size.div_ceil(self.piece)
    }

    /// Where a piece lies, if the index is followed by the bundle.
    pub(super) fn place(&self, piece: u32) -> Range<usize> {
        let index = size_of::<BundleId>() * (self.pieces() as usize - 1);
        let size = self.piece as usize;
        match piece as usize {
            0 => 0..index,
            piece => index + (piece - 1) * size..index + (piece * size).min(self.size as usize),
        }
    }
}

/// A bundle that was packed here, ready to be transferred.
pub struct SignedBundle {
    pub(super) manifest: Manifest,
    pub(super) packer: Address,
    pub(super) index: Vec<u8>,
    pub(super) bundle: Vec<u8>,
}

impl SignedBundle {
    /// Hashes and signs a bundle, unless it is empty or above [`LARGEST`].
    pub fn new(
        network: &Network,
        key: &SecretKey,
        packer: Option<Enrolment>,
        sketch: Sketch,
        bundle: Vec<u8>,
        piece: usize,
    ) -> Option<Self> {
        let size = (1..=LARGEST).contains(&bundle.len()).then_some(bundle.len() as u32)?;
        let index: Vec<u8> = bundle.chunks(piece).flat_map(|piece| BundleId::of(piece).0).collect();
        let mut manifest = Manifest {
            size,
            piece: piece as u32,
            index: BundleId::of(&index),
            sketch,
            label: None,
            packer,
            signature: Signature([0; 64]),
        };
        manifest.signature = key.sign(Domain::Bundle, &network.subject(&manifest.id().0));
        Some(Self { packer: manifest.packer(network), manifest, index, bundle })
    }

    /// The same, for light wallets to carry.
    pub(crate) fn labelled(mut self, network: &Network, key: &SecretKey, label: Label) -> Self {
        self.manifest.label = Some(label);
        self.manifest.signature = key.sign(Domain::Bundle, &network.subject(&self.id().0));
        self
    }

    /// The bundle's id.
    pub fn id(&self) -> BundleId {
        self.manifest.id()
    }
}
