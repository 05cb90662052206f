//! One account in the state tree: what the rule makes of it from the anchored blocks alone.

use std::borrow::Cow;
use std::fmt;

use kestrel_lattice::{Address, Amount, BlockId, Hash, Purpose, Verdict};
use serde::de::{self, SeqAccess, Visitor};
use serde::ser::SerializeStruct;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::merkle::{self, Item, MerkleProof, hash_item};

/// An account whose `open` is anchored. Its three lists are trees of their own, so a leaf is small however long they are.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Leaf {
    /// Its last anchored block.
    pub head: BlockId,
    /// Its settled balance.
    pub balance: u64,
    /// The sum of `amount - moved` over its anchored sends.
    pub shortfall: u128,
    /// What its anchored mints moved. Only the agency has any.
    pub minted: u64,
    /// Whether its `close` is anchored, so that its key can sign nothing more.
    pub is_closed: bool,
    /// The anchored sends that moved money for it, and that none of its anchored receives names.
    pub unclaimed: MerkleProof<Unclaimed>,
    /// What its anchored receives still wait for: ids whose places are not anchored yet, and receives that wait in turn.
    pub waiting: MerkleProof<Waiting>,
    /// Its other anchored sends and receives that are not applied.
    pub rejected: MerkleProof<Rejected>,
}

/// A [`Leaf`] as it is stored and sent.
#[derive(Serialize, Deserialize)]
#[serde(rename = "Leaf")]
struct EncodedLeaf<'a> {
    head: BlockId,
    balance: u64,
    shortfall: u128,
    /// With [`CLOSED`] set if the account is.
    minted: u64,
    unclaimed: Cow<'a, MerkleProof<Unclaimed>>,
    waiting: Cow<'a, MerkleProof<Waiting>>,
    rejected: Cow<'a, MerkleProof<Rejected>>,
}

/// No sum of money has this bit. Using it keeps an open account's bytes and digest, and so every stored root, valid.
const CLOSED: u64 = Amount::MOST + 1;

/// The same bit in [`Unclaimed::moved`] says that a [`Detail`] follows, so other sends keep their bytes too.
const HAS_DETAIL: u64 = CLOSED;

/// What few unclaimed sends have. A repayment with a due date is inadmissible, and a refund with one is listed as no refund.
#[derive(Serialize, Deserialize)]
enum Detail {
    Repays { send: BlockId, face: Amount },
    Due(u32),
    Refunds(BlockId),
}

/// A final send that its payee may still claim.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Unclaimed {
    /// The send.
    pub send: BlockId,
    /// What it says.
    pub amount: Amount,
    /// Its signer's clock.
    pub minute: u32,
    /// What it moved. If that is less than the amount, it is `unfunded`.
    pub moved: u64,
    /// Its purpose, if it is a repayment or a refund. A payee who has only this leaf must not take either for a sale.
    pub purpose: Option<Purpose>,
    /// Its due date, if it has one.
    pub due: Option<u32>,
}

/// An anchored receive whose money may come late.
///
/// The lien lets the sends after it take some of that money: at most [`Leaf::shortfall`] less `shortfall_before`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Waiting {
    /// The id that it names.
    pub source: BlockId,
    /// [`Leaf::shortfall`] as it stood at the account's first receive of that id.
    pub shortfall_before: u128,
}

/// An anchored block that is not applied.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rejected {
    /// Its place.
    pub seq: u32,
    /// Its hash.
    pub hash: Hash,
    /// The verdict on the send that it is, or that it names. For a receive that names no send, `bad-source`.
    pub verdict: Verdict,
    /// What that send moved.
    pub moved: u64,
}

/// A leaf, and its path to a [`crate::StateRoot`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct AccountProof {
    /// The number of that root.
    pub number: u64,
    /// The leaf.
    pub leaf: Leaf,
    /// The siblings, from the root down.
    pub path: Vec<Hash>,
}

impl AccountProof {
    /// Whose it is.
    pub fn account(&self) -> Address {
        self.leaf.head.account
    }

    /// The root that it leads to.
    pub fn root(&self) -> Option<Hash> {
        merkle::root_of_path(&self.leaf, &self.path)
    }
}

impl Leaf {
    /// Covers all of it, and is the same whatever its lists show.
    pub fn digest(&self) -> Hash {
        let lists = (self.unclaimed.root(), self.waiting.root(), self.rejected.root());
        hash_item(&(b'l', self.head, self.balance, self.shortfall, self.minted_and_closed(), lists))
    }

    fn minted_and_closed(&self) -> u64 {
        if self.is_closed { self.minted | CLOSED } else { self.minted }
    }

    /// Whether it shows all of its three lists.
    pub fn is_complete(&self) -> bool {
        self.unclaimed.is_complete() && self.waiting.is_complete() && self.rejected.is_complete()
    }

    /// The most that the lien can take of the money that a waiting receive brings.
    pub fn lien_on(&self, waiting: &Waiting) -> u128 {
        self.shortfall.saturating_sub(waiting.shortfall_before)
    }

    /// Whether the balance that late money gives can be worked out exactly from what it shows.
    pub fn shows_all_late_money(&self) -> bool {
        self.waiting.is_complete() && self.waiting.items().all(|waiting| self.lien_on(waiting) == 0)
    }

    /// The key of a send in [`Leaf::unclaimed`] and [`Leaf::waiting`].
    pub fn key_of_send(send: &BlockId) -> Hash {
        hash_item(&(b's', send))
    }

    /// The key of a place in [`Leaf::rejected`]. Neighbouring places share their paths.
    pub fn key_of_place(seq: u32) -> Hash {
        let mut key = [0; 32];
        key[..4].copy_from_slice(&seq.to_be_bytes());
        Hash(key)
    }
}

impl Serialize for Leaf {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let encoded = EncodedLeaf {
            head: self.head,
            balance: self.balance,
            shortfall: self.shortfall,
            minted: self.minted_and_closed(),
            unclaimed: Cow::Borrowed(&self.unclaimed),
            waiting: Cow::Borrowed(&self.waiting),
            rejected: Cow::Borrowed(&self.rejected),
        };
        encoded.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Leaf {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let encoded = EncodedLeaf::deserialize(deserializer)?;
        Ok(Self {
            head: encoded.head,
            balance: encoded.balance,
            shortfall: encoded.shortfall,
            minted: encoded.minted & !CLOSED,
            is_closed: encoded.minted & CLOSED != 0,
            unclaimed: encoded.unclaimed.into_owned(),
            waiting: encoded.waiting.into_owned(),
            rejected: encoded.rejected.into_owned(),
        })
    }
}

impl Serialize for Unclaimed {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let detail = match self.purpose {
            Some(Purpose::Repays { send, face }) => Some(Detail::Repays { send, face }),
            Some(Purpose::Refunds(sale)) => Some(Detail::Refunds(sale)),
            _ => self.due.map(Detail::Due),
        };
        let mut fields = serializer.serialize_struct("Unclaimed", 4 + usize::from(detail.is_some()))?;
        fields.serialize_field("send", &self.send)?;
        fields.serialize_field("amount", &self.amount)?;
        fields.serialize_field("minute", &self.minute)?;
        if let Some(detail) = &detail {
            fields.serialize_field("moved", &(self.moved | HAS_DETAIL))?;
            fields.serialize_field("detail", detail)?;
        } else {
            fields.serialize_field("moved", &self.moved)?;
        }
        fields.end()
    }
}

impl<'de> Deserialize<'de> for Unclaimed {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_struct("Unclaimed", &["send", "amount", "minute", "moved", "detail"], UnclaimedVisitor)
    }
}

struct UnclaimedVisitor;

impl<'de> Visitor<'de> for UnclaimedVisitor {
    type Value = Unclaimed;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("an unclaimed send")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<Unclaimed, A::Error> {
        let missing = de::Error::missing_field;
        let send = fields.next_element()?.ok_or_else(|| missing("send"))?;
        let amount = fields.next_element()?.ok_or_else(|| missing("amount"))?;
        let minute = fields.next_element()?.ok_or_else(|| missing("minute"))?;
        let moved: u64 = fields.next_element()?.ok_or_else(|| missing("moved"))?;
        let (mut purpose, mut due) = (None, None);
        if moved & HAS_DETAIL != 0 {
            match fields.next_element()?.ok_or_else(|| missing("detail"))? {
                Detail::Repays { send, face } => purpose = Some(Purpose::Repays { send, face }),
                Detail::Refunds(sale) => purpose = Some(Purpose::Refunds(sale)),
                Detail::Due(minute) => due = Some(minute),
            }
        }
        Ok(Unclaimed { send, amount, minute, moved: moved & !HAS_DETAIL, purpose, due })
    }
}

impl Item for Leaf {
    fn key(&self) -> Hash {
        Hash(self.head.account.0)
    }

    fn hash(&self) -> Hash {
        self.digest()
    }
}

impl Item for Unclaimed {
    fn key(&self) -> Hash {
        Leaf::key_of_send(&self.send)
    }

    fn hash(&self) -> Hash {
        hash_item(&(b'u', self))
    }
}

impl Item for Waiting {
    fn key(&self) -> Hash {
        Leaf::key_of_send(&self.source)
    }

    fn hash(&self) -> Hash {
        hash_item(&(b'w', self))
    }
}

impl Item for Rejected {
    fn key(&self) -> Hash {
        Leaf::key_of_place(self.seq)
    }

    fn hash(&self) -> Hash {
        hash_item(&(b'r', self))
    }
}
