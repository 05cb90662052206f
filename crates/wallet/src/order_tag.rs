//! Which order a send was for, in a form that its witness keeps for the payer.
//!
//! A block does not say that, since the bytes would slow every merge. It matters only once the send has lost, and by then the
//! payer's own record has usually gone with a disk. Only the payer can make a tag, check it, or learn anything from it.
//!
//! A payee leaves a tag too, for a send that was already rejected when she claimed it.

use kestrel_lattice::{BlockId, Hash, SecretKey};
use serde::{Deserialize, Serialize};

use crate::note::RequestName;

/// The start of a hash.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ShortHash(pub [u8; 8]);

impl From<Hash> for ShortHash {
    fn from(hash: Hash) -> Self {
        Self(std::array::from_fn(|index| hash.0[index]))
    }
}

/// What is known of a send's order. Each part is hashed under the payer's secret key.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct OrderIdentity {
    /// Its idempotency key.
    pub key: Option<ShortHash>,
    /// The request that it answers.
    pub request: Option<ShortHash>,
}

impl OrderIdentity {
    pub fn new(payer: &SecretKey, key: Option<ShortHash>, request: Option<RequestName>) -> Self {
        Self {
            key: key.map(|key| keyed_hash(payer, &("key", key))),
            request: request.map(|request| keyed_hash(payer, &("request", request))),
        }
    }

    pub fn or(self, other: Self) -> Self {
        Self { key: self.key.or(other.key), request: self.request.or(other.request) }
    }
}

/// What the owner knows of a send that its blocks do not say, under her message authentication code.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct OrderTag {
    /// What a search names: the send, or else the seal.
    pub send: ShortHash,
    fact: TaggedFact,
    code: ShortHash,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
enum TaggedFact {
    /// It was already rejected when she claimed it, and recovered so many cents. She never counted on the rest.
    Recovered(u64),
    /// She signed it for this [`OrderIdentity`].
    Order { key: ShortHash, request: Option<ShortHash> },
    /// The secret of its order, which only its payee gets, and never passes on.
    OrderSecret(ShortHash),
    /// Nothing more. The code is made under the secret of its order, so the payee of any send for that order can check it.
    Seal,
}

impl OrderTag {
    /// The tag of a send that was signed for this idempotency key and request.
    pub fn new(payer: &SecretKey, send: &BlockId, key: ShortHash, request: Option<RequestName>) -> Self {
        let order = OrderIdentity::new(payer, Some(key), request);
        let fact = TaggedFact::Order { key: order.key.expect("it was given"), request: order.request };
        Self { send: send.hash.into(), fact, code: keyed_hash(payer, &("tag", send, order)) }
    }

    /// None unless this payer made it for this send.
    pub(crate) fn open(&self, payer: &SecretKey, send: &BlockId) -> Option<OrderIdentity> {
        let TaggedFact::Order { key, request } = self.fact else { return None };
        let order = OrderIdentity { key: Some(key), request };
        if self.code == keyed_hash(payer, &("tag", send, order)) { Some(order) } else { None }
    }

    /// The tags by which a payee can tell a retry: a seal for any witness, and the secret for the payee alone.
    pub(crate) fn for_payee(
        payer: &SecretKey,
        send: &BlockId,
        key: ShortHash,
        request: Option<RequestName>,
    ) -> [Self; 2] {
        let secret = keyed_hash(payer, &("secret", key, request));
        let seal = Self::seal(secret, send);
        [seal, Self { send: send.hash.into(), fact: TaggedFact::OrderSecret(secret), ..seal }]
    }

    /// Whether it is for its keeper alone.
    pub fn is_secret(&self) -> bool {
        matches!(self.fact, TaggedFact::OrderSecret(_))
    }

    /// If it has an order's secret, the seal that this send has if it is for the same order.
    pub fn seal_of_retry(&self, retry: &BlockId) -> Option<Self> {
        if let TaggedFact::OrderSecret(secret) = self.fact { Some(Self::seal(secret, retry)) } else { None }
    }

    /// A seal is filed under a name of its own, so that a payer's search does not bring it.
    fn seal(secret: ShortHash, send: &BlockId) -> Self {
        let hash =
            |context| ShortHash::from(Hash(blake3::derive_key(context, &[&secret.0[..], &send.hash.0].concat())));
        Self { send: hash("kestrel 2027 seal name"), fact: TaggedFact::Seal, code: hash("kestrel 2027 seal") }
    }

    pub(crate) fn of_recovery(payee: &SecretKey, send: ShortHash, cents: u64) -> Self {
        Self { send, fact: TaggedFact::Recovered(cents), code: keyed_hash(payee, &("recovered", send, cents)) }
    }

    /// If it is a payee's tag for a send that she claimed once it was rejected, the cents that it says were recovered.
    pub fn recovered(&self) -> Option<u64> {
        if let TaggedFact::Recovered(cents) = self.fact { Some(cents) } else { None }
    }

    /// Whether it is such a tag, and this payee made it.
    pub fn is_recovery_of(&self, payee: &SecretKey) -> bool {
        self.recovered().is_some_and(|cents| *self == Self::of_recovery(payee, self.send, cents))
    }
}

fn keyed_hash(payer: &SecretKey, value: &impl Serialize) -> ShortHash {
    let key = blake3::derive_key("kestrel 2027 order tag", &payer.seed());
    Hash(blake3::keyed_hash(&key, &postcard::to_stdvec(value).expect("plain data always serialises")).into()).into()
}
