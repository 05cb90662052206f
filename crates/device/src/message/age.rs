//! Challenges, and the ledger's stamps on them.

use std::ops::RangeInclusive;

use kestrel_lattice::bounded::at_most;
use kestrel_lattice::{Address, BlockId, Domain, Hash, Network, SecretKey, Signature};
use serde::{Deserialize, Serialize};

/// A challenge asks for the heads of at most so many accounts.
pub(crate) const MOST_ACCOUNTS: usize = 256;
/// It has at most so many askers in all its asks. Once a second, they would fill two thirds of an uplink.
pub(crate) const MOST_ASKERS: usize = 1024;
/// A node's challenge stands for at most so many digests: its own nonce, and its children's challenges.
pub(crate) const MOST_MERGED: usize = 64;
/// A stamp passes at most so many full nodes.
pub(crate) const LONGEST_PATH: usize = 64;

/// A nonce, or the start of a hash.
pub(crate) type Digest = [u8; 16];

/// What full nodes say to learn their age.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum AgeMessage {
    /// Get me the ledger's stamp on this.
    Challenge(Challenge),
    /// Here it is.
    Response(Box<Response>),
    /// These askers, whom you have named, have later blocks.
    Outdated(#[serde(deserialize_with = "at_most::<_, _, MOST_ASKERS>")] Vec<Asker>),
}

/// A question for the ledger that nobody could have foreseen.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Challenge {
    pub(crate) digest: Digest,
    /// The owners who have asked a gateway for their heads, each with the last sequence number that the gateway holds.
    #[serde(deserialize_with = "at_most::<_, _, MOST_ACCOUNTS>")]
    pub(crate) accounts: Vec<(Address, u32)>,
    /// The same for the other certified nodes whose challenges this stands for.
    #[serde(deserialize_with = "at_most::<_, _, MOST_MERGED>")]
    pub(crate) asks: Vec<Ask>,
}

/// The owners who have asked one node for their heads.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Ask(#[serde(deserialize_with = "at_most::<_, _, MOST_ACCOUNTS>")] pub Vec<Asker>);

/// An account, and how far its chain is known to go. It is *outdated* if any account with that name has a later block, so
/// whoever grinds an address can only send its owner to the gateway.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Asker {
    /// The start of the address.
    name: [u8; 6],
    pub(crate) seq: u32,
}

/// What the ledger says of the asks in a challenge.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Coverage {
    /// Their digests. A node that does not find its own here learns nothing.
    #[serde(deserialize_with = "at_most::<_, _, MOST_MERGED>")]
    pub asks: Vec<Digest>,
    /// No other of their askers has a later block.
    #[serde(deserialize_with = "at_most::<_, _, MOST_ASKERS>")]
    pub outdated: Vec<Asker>,
}

/// The ledger's answer to a challenge.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Response {
    /// That of the challenge.
    pub(crate) digest: Digest,
    /// The batches into which the challenge was merged on its way, the gateway's first.
    #[serde(deserialize_with = "at_most::<_, _, LONGEST_PATH>")]
    pub(crate) path: Vec<Batch>,
    pub(crate) stamp: Stamp,
    /// What [`Stamp::heads`] stands for. Only the gateway gets it.
    pub(crate) heads: Heads,
    /// What [`Stamp::coverage`] stands for. Only a node that has sent asks gets it.
    pub(crate) coverage: Option<Coverage>,
}

/// The digests that one challenge stands for.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Batch(#[serde(deserialize_with = "at_most::<_, _, MOST_MERGED>")] pub Vec<Digest>);

/// What the ledger knew when a challenge came.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Stamp {
    pub checkpoint: u64,
    pub heads: Digest,
    pub coverage: Option<Digest>,
    signature: Signature,
}

/// What the ledger says of the accounts in a challenge.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Heads {
    /// Nothing, since it may lack blocks.
    Unknown,
    /// These are the only heads that are later than the gateway's.
    Later(#[serde(deserialize_with = "at_most::<_, _, MOST_ACCOUNTS>")] Vec<BlockId>),
}

impl Challenge {
    /// Whether its stamp is to say anything of some accounts.
    pub(crate) fn names_askers(&self) -> bool {
        !self.asks.is_empty() || !self.accounts.is_empty()
    }

    /// What its asks cost an uplink, in askers. The digest of each comes back with the stamp.
    pub(crate) fn weight(&self) -> usize {
        self.askers().count() + 2 * self.asks.len()
    }

    pub(crate) fn askers(&self) -> impl Iterator<Item = Asker> {
        self.asks.iter().flat_map(|ask| ask.0.iter().copied())
    }
}

impl Ask {
    pub fn digest(&self) -> Digest {
        digest_of("kestrel 2027 ask", self)
    }
}

impl Asker {
    pub(crate) fn new(account: &Address, seq: u32) -> Self {
        Self { name: std::array::from_fn(|index| account.0[index]), seq }
    }

    /// Each [`Address::prefix`] that starts with its name.
    pub(crate) fn prefixes(&self) -> RangeInclusive<u64> {
        let padded = |byte| u64::from_be_bytes(std::array::from_fn(|index| *self.name.get(index).unwrap_or(&byte)));
        padded(0)..=padded(u8::MAX)
    }
}

impl Coverage {
    pub fn digest(&self) -> Digest {
        digest_of("kestrel 2027 coverage", self)
    }
}

impl Batch {
    pub fn digest(&self) -> Digest {
        digest_of("kestrel 2027 challenge", self)
    }
}

impl Heads {
    pub(crate) fn digest(&self, accounts: &[(Address, u32)]) -> Digest {
        digest_of("kestrel 2027 later heads", &(accounts, self))
    }
}

impl Response {
    pub(crate) fn sign(
        network: &Network,
        key: &SecretKey,
        challenge: &Challenge,
        checkpoint: u64,
        heads: Heads,
        coverage: Option<Coverage>,
    ) -> Self {
        let mut stamp = Stamp {
            checkpoint,
            heads: heads.digest(&challenge.accounts),
            coverage: coverage.as_ref().map(Coverage::digest),
            signature: Signature::default(),
        };
        stamp.signature = key.sign(Domain::Stamp, &stamp.subject(network, &challenge.digest));
        Self { digest: challenge.digest, path: Vec::new(), stamp, heads, coverage }
    }

    /// Whether the ledger signed its stamp after the challenge was made.
    pub(crate) fn is_authentic(&self, network: &Network) -> bool {
        let mut digest = self.digest;
        for batch in self.path.iter().rev() {
            if !batch.0.contains(&digest) {
                return false;
            }
            digest = batch.digest();
        }
        network.ledger().signed(Domain::Stamp, &self.stamp.subject(network, &digest), &self.stamp.signature)
    }
}

impl Stamp {
    fn subject(&self, network: &Network, challenge: &Digest) -> Hash {
        let coverage = self.coverage.as_ref().map_or(&[][..], |digest| digest);
        network.subject(&[&challenge[..], &self.checkpoint.to_le_bytes(), &self.heads, coverage].concat())
    }
}

fn digest_of(context: &str, value: &impl Serialize) -> Digest {
    let hash = blake3::derive_key(context, &postcard::to_stdvec(value).expect("plain data always serialises"));
    std::array::from_fn(|index| hash[index])
}
