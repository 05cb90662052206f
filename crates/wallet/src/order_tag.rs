//! Which order a send was for, in a form that its witness keeps for the payer.
//!
//! A block does not say that, since the bytes would slow every merge. It matters only once the send has lost, and by then the
//! payer's own record has usually gone with a disk. Only the payer can make a tag, check it, or learn anything from it.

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

/// A send's order, under the payer's message authentication code.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct OrderTag {
    /// The send.
    pub send: ShortHash,
    order: OrderIdentity,
    code: ShortHash,
}

impl OrderTag {
    /// The tag of a send that was signed for this idempotency key and request.
    pub fn new(payer: &SecretKey, send: &BlockId, key: ShortHash, request: Option<RequestName>) -> Self {
        let order = OrderIdentity::new(payer, Some(key), request);
        Self { send: send.hash.into(), order, code: keyed_hash(payer, &("tag", send, order)) }
    }

    /// None unless this payer made it for this send.
    pub(crate) fn open(&self, payer: &SecretKey, send: &BlockId) -> Option<OrderIdentity> {
        if self.code == keyed_hash(payer, &("tag", send, self.order)) { Some(self.order) } else { None }
    }
}

fn keyed_hash(payer: &SecretKey, value: &impl Serialize) -> ShortHash {
    let key = blake3::derive_key("kestrel 2027 order tag", &payer.seed());
    Hash(blake3::keyed_hash(&key, &postcard::to_stdvec(value).expect("plain data always serialises")).into()).into()
}
