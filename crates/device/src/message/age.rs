//! Challenges, and the ledger's stamps on them.

use kestrel_lattice::bounded::at_most;
use kestrel_lattice::{Address, BlockId, Domain, Hash, Network, SecretKey, Signature};
use serde::{Deserialize, Serialize};

/// A challenge asks for the heads of at most so many accounts.
pub(crate) const MOST_ACCOUNTS: usize = 256;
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
}

/// A question for the ledger that nobody could have foreseen.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Challenge {
    pub(crate) digest: Digest,
    /// The owners who have asked a gateway for their heads, each with the last sequence number that the gateway holds.
    #[serde(deserialize_with = "at_most::<_, _, MOST_ACCOUNTS>")]
    pub(crate) accounts: Vec<(Address, u32)>,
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
}

/// The digests that one challenge stands for.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Batch(#[serde(deserialize_with = "at_most::<_, _, MOST_MERGED>")] pub Vec<Digest>);

/// What the ledger knew when a challenge came.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Stamp {
    pub checkpoint: u64,
    pub heads: Digest,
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
    ) -> Self {
        let heads_digest = heads.digest(&challenge.accounts);
        let signature = key.sign(Domain::Stamp, &subject(network, &challenge.digest, checkpoint, &heads_digest));
        let stamp = Stamp { checkpoint, heads: heads_digest, signature };
        Self { digest: challenge.digest, path: Vec::new(), stamp, heads }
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
        let Stamp { checkpoint, heads, signature } = &self.stamp;
        network.ledger().signed(Domain::Stamp, &subject(network, &digest, *checkpoint, heads), signature)
    }
}

fn subject(network: &Network, challenge: &Digest, checkpoint: u64, heads: &Digest) -> Hash {
    network.subject(&[&challenge[..], &checkpoint.to_le_bytes(), heads].concat())
}

fn digest_of(context: &str, value: &impl Serialize) -> Digest {
    let hash = blake3::derive_key(context, &postcard::to_stdvec(value).expect("plain data always serialises"));
    std::array::from_fn(|index| hash[index])
}
