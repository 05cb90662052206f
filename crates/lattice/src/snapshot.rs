//! The settled state at a milestone, and the ledger's word for it.
//!
//! Every device that counts the milestone computes the same bytes. So the ledger signs only their hash, and a snapshot
//! need never cross a satellite link.

use serde::{Deserialize, Serialize};

use crate::rule::Survey;
use crate::{
    Address, Amount, Block, BlockId, Body, Census, Domain, Hash, Lattice, Network, SecretKey, Shelf, Signature,
};

/// The ledger's signature on a snapshot.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    /// The number of the milestone.
    pub number: u64,
    /// The hash of that checkpoint.
    pub checkpoint: Hash,
    /// How many blocks were anchored by then.
    pub blocks: u64,
    /// The hash of the state.
    pub state: Hash,
    /// The top of its [`Census`].
    pub census: Hash,
    /// On all of the above.
    pub signature: Signature,
}

/// A state that is known to be the one that the ledger stamped.
pub struct Snapshot {
    stamp: Stamp,
    /// The stamp, and then each account's [`Holding`] in order of address.
    bytes: Vec<u8>,
    start: usize,
}

/// One account in a snapshot: about 71 bytes. The stamp stands for its voucher, and its key, which would take 128 more,
/// is fetched when a proof needs it.
#[derive(Serialize, Deserialize)]
pub(crate) struct Holding {
    pub address: Address,
    /// Its last anchored block, unless that is its `open`.
    pub head: Option<(u32, Hash)>,
    pub balance: u64,
    /// Its anchored blocks that moved no money, so that an owner who was away can still tell which did.
    /// With each, whether it is a receive.
    pub rejected: Vec<(u32, bool)>,
    pub unclaimed: Vec<Unclaimed>,
}

/// An applied send that no anchored receive has taken.
#[derive(Serialize, Deserialize)]
pub(crate) struct Unclaimed {
    seq: u32,
    prev: Hash,
    to: Address,
    amount: Amount,
    minute: u32,
}

impl Stamp {
    /// Stamps the state at a milestone that counts.
    pub fn sign(lattice: &Lattice<impl Shelf>, ledger: &SecretKey, number: u64) -> Option<Self> {
        let ((checkpoint, blocks), mut hasher) = (lattice.milestone(number)?, state_hasher(lattice.network()));
        Survey::begin(lattice, number)?.holdings(lattice).for_each(|holding| holding.add_to(&mut hasher));
        let state = Hash(hasher.finalize().into());
        let census = Census::take(lattice, number)?.top();
        let unsigned = Self { number, checkpoint, blocks, state, census, signature: Signature::default() };
        Some(Self { signature: ledger.sign(Domain::Stamp, &unsigned.subject(lattice.network())), ..unsigned })
    }

    /// Whether this network's ledger signed it.
    pub fn is_authentic(&self, network: &Network) -> bool {
        network.ledger().signed(Domain::Stamp, &self.subject(network), &self.signature)
    }

    fn subject(&self, network: &Network) -> Hash {
        network.subject(&append(&(self.number, self.checkpoint, self.blocks, self.state, self.census), Vec::new()))
    }
}

impl Snapshot {
    /// Computes the state that `stamp` is for, unless its milestone does not count here, is pruned, or differs.
    pub fn take(lattice: &Lattice<impl Shelf>, stamp: &Stamp) -> Option<Self> {
        let holdings =
            Survey::begin(lattice, stamp.number).filter(|_| lattice.knows_milestone(stamp))?.holdings(lattice);
        Self::read(lattice.network(), holdings.fold(append(stamp, Vec::new()), |bytes, one| append(&one, bytes)))
    }

    /// Checks a peer's bytes.
    pub fn read(network: &Network, bytes: Vec<u8>) -> Option<Self> {
        let (stamp, state): (Stamp, _) = postcard::take_from_bytes(&bytes).ok()?;
        let is_stamped = state_hasher(network).update(state).finalize() == stamp.state.0 && stamp.is_authentic(network);
        is_stamped.then_some(Self { stamp, start: bytes.len() - state.len(), bytes })
    }

    /// The ledger's word for it.
    pub fn stamp(&self) -> Stamp {
        self.stamp
    }

    /// The bytes for a peer.
    pub fn into_bytes(self) -> Vec<u8> {
        self.bytes
    }

    /// The last anchored block of each account that has more than its `open`.
    pub fn heads(&self) -> impl Iterator<Item = BlockId> {
        let mut rest = &self.bytes[self.start..];
        let holdings = std::iter::from_fn(move || {
            let holding: Holding;
            (holding, rest) = postcard::take_from_bytes(rest).ok()?;
            Some(holding)
        });
        holdings.filter_map(|it| it.head.map(|(seq, hash)| BlockId { account: it.address, seq, hash }))
    }

    /// Takes out the next account.
    pub(crate) fn next_holding(&mut self) -> Option<Holding> {
        let rest = Some(&self.bytes[self.start..]).filter(|rest| !rest.is_empty())?;
        let (holding, rest) = postcard::take_from_bytes(rest).expect("the ledger stamps only what it has written");
        self.start = self.bytes.len() - rest.len();
        Some(holding)
    }
}

impl Holding {
    pub fn add_to(&self, hasher: &mut blake3::Hasher) {
        hasher.update(&append(self, Vec::new()));
    }
}

impl Unclaimed {
    pub fn of(block: &Block) -> Self {
        let Body::Send { to, amount, minute } = block.body else { panic!("only a send is unclaimed") };
        Self { seq: block.seq, prev: block.prev, to, amount, minute }
    }

    pub fn block(&self, account: Address) -> Block {
        let Self { seq, prev, to, amount, minute } = *self;
        Block { account, seq, prev, body: Body::Send { to, amount, minute } }
    }
}

pub(crate) fn state_hasher(network: &Network) -> blake3::Hasher {
    network.hasher(b'z')
}

fn append(value: &impl Serialize, bytes: Vec<u8>) -> Vec<u8> {
    postcard::to_extend(value, bytes).expect("plain data always serialises")
}
