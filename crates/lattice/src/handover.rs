//! The agency's statement that a new key signs the checkpoints: the way on after the ledger has equivocated.
//!
//! The new key goes on from the last checkpoint that all sides have in common. Its first checkpoint is empty, and
//! carries the statement. The next ones repeat the heads of the old key's later checkpoints, one side after another.

use serde::{Deserialize, Serialize};

use crate::{Checkpoint, Domain, Hash, Network, PublicKey, SecretKey, Signature};

/// Names every ledger key after the network's first, so that a node needs no earlier statement.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Handover {
    /// The statement with the highest serial number replaces all others.
    pub serial: u64,
    /// In order. The last is the ledger's key now.
    pub successors: Vec<Successor>,
    signature: Signature,
    /// The numbers and hashes of some of the checkpoints that stand, in order. An earlier key's checkpoint is believed
    /// only if it leads to one of these or to the new key's first, so a long history is sent from one to the next.
    #[serde(skip)]
    pub milestones: Vec<(u64, Hash)>,
}

/// One ledger key, and the checkpoints that are its to sign.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Successor {
    /// The key.
    pub key: PublicKey,
    /// The last checkpoint that an earlier key may have signed.
    pub after: u64,
    /// The last checkpoint that repeats an earlier key's heads. Where two sides conflict, such a head is dead.
    pub repeats_to: u64,
}

impl Handover {
    /// Adds a successor to those that `network` knows, in the place of any that began no earlier.
    pub fn sign(network: &Network, agency: &SecretKey, serial: u64, successor: Successor) -> Self {
        Self::sign_with_milestones(network, agency, serial, successor, Vec::new())
    }

    /// The same, for a history that is too long for one bundle.
    pub fn sign_with_milestones(
        network: &Network,
        agency: &SecretKey,
        serial: u64,
        successor: Successor,
        milestones: Vec<(u64, Hash)>,
    ) -> Self {
        let mut successors = network.successors().to_vec();
        successors.retain(|earlier| earlier.after < successor.after);
        successors.push(successor);
        let unsigned = Self { serial, successors, signature: Signature::default(), milestones };
        Self { signature: agency.sign(Domain::Handover, &unsigned.subject(network)), ..unsigned }
    }

    /// Whether the agency signed it, and its new key signed `carrier` as its first checkpoint. One that has been
    /// replaced is authentic only if that checkpoint still stands.
    pub(crate) fn is_authentic(&self, network: &Network, carrier: &Checkpoint) -> bool {
        self.successors.last().is_some_and(|last| {
            carrier.heads.is_empty()
                && (self.replaces(network) || *network.ledger_for(carrier.number) == last.key)
                && last.after.checked_add(1) == Some(carrier.number)
                && network.agency().signed(Domain::Handover, &self.subject(network), &self.signature)
                && last.key.signed(Domain::Checkpoint, &carrier.hash(network), &carrier.signature)
        })
    }

    /// Whether it replaces the statement that `network` follows. Any two are ordered, so all nodes end with the same.
    pub fn replaces(&self, network: &Network) -> bool {
        let rank = |handover: &Self| (handover.serial, handover.successors.last().map(|last| last.key.0));
        network.handover().and_then(|carrier| carrier.handover.as_deref()).map(rank) < Some(rank(self))
    }

    fn subject(&self, network: &Network) -> Hash {
        let mut hasher = network.hasher(b'h');
        hasher.update(&self.serial.to_le_bytes());
        for Successor { key, after, repeats_to } in &self.successors {
            hasher.update(&key.0).update(&after.to_le_bytes()).update(&repeats_to.to_le_bytes());
        }
        if !self.milestones.is_empty() {
            let statement = hasher.finalize();
            hasher = network.hasher(b'H');
            hasher.update(statement.as_bytes());
            for (number, hash) in &self.milestones {
                hasher.update(&number.to_le_bytes()).update(&hash.0);
            }
        }
        Hash(hasher.finalize().into())
    }
}

/// How a checkpoint's handover is encoded. With no milestones the bytes are those of an `Option`, as older logs have them.
pub(crate) mod encoding {
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    use super::Handover;
    use crate::Hash;

    #[derive(Serialize, Deserialize)]
    enum Encoded {
        None,
        Plain(Box<Handover>),
        WithMilestones(Box<Handover>, Vec<(u64, Hash)>),
    }

    pub fn serialize<S: Serializer>(handover: &Option<Box<Handover>>, serializer: S) -> Result<S::Ok, S::Error> {
        let encoded = match handover {
            None => Encoded::None,
            Some(handover) if handover.milestones.is_empty() => Encoded::Plain(handover.clone()),
            Some(handover) => Encoded::WithMilestones(handover.clone(), handover.milestones.clone()),
        };
        encoded.serialize(serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<Box<Handover>>, D::Error> {
        Ok(match Encoded::deserialize(deserializer)? {
            Encoded::None => None,
            Encoded::Plain(handover) => Some(handover),
            Encoded::WithMilestones(handover, milestones) => Some(Box::new(Handover { milestones, ..*handover })),
        })
    }
}
