//! What a device may have shown as final, in the form that the guard records.
//!
//! **Invariant.** Whatever can make a verdict final, in either role, is read by [`Shown::of`]. The guard is written from
//! that before any client hears of the verdict, and a start compares it with the same reading of the data folder.

use kestrel_lattice::{NamedWinners, Network};
use kestrel_store::Disk;
use serde::{Deserialize, Serialize};

use crate::Node;

/// The evidence on which a device's final verdicts rest.
pub(super) struct Shown<'a> {
    /// The last checkpoint or roll-up that a full node has counted, or state root by which a light wallet or a stand-in has judged.
    pub checkpoint: u64,
    /// The last that the data folder knows of, in the log of either role or of a stand-in.
    pub checkpoint_in_folder: u64,
    /// See [`kestrel_light::Record::FinalitySerial`]. None if no light wallet serves the owner.
    pub serial: Option<u64>,
    /// These reject their rivals for good, without any checkpoint.
    pub winners: &'a NamedWinners,
}

impl<'a> Shown<'a> {
    pub fn of<D: Disk>(node: &'a Node<D>) -> Self {
        let counted = node.full().map_or(0, |full| full.lattice.last_checkpoint().0);
        let light = node.role.light().or_else(|| node.full()?.serving_stand_in());
        let checkpoint = counted.max(light.map_or(0, |light| light.root_of_finality));
        let root = node.role.wallet().and_then(|wallet| wallet.root()).map_or(0, |root| root.number);
        Self {
            checkpoint,
            checkpoint_in_folder: checkpoint.max(root).max(node.role.other_role().awaited(node.role.network())),
            serial: node.role.wallet().map(|wallet| wallet.finality_serial()),
            winners: node.named_winners(),
        }
    }
}

/// How far a device knew the ledger's checkpoints. A later ledger key counts for more than any number.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Finality {
    /// The serial number of the last rotation of the ledger's key.
    pub key_rotation: Option<u64>,
    pub checkpoint: u64,
}

impl Finality {
    pub fn at(network: &Network, checkpoint: u64) -> Self {
        Self { key_rotation: key_rotation(network), checkpoint }
    }

    /// The checkpoint that settles as much under the ledger key that this network knows.
    pub fn checkpoint_in(self, network: &Network) -> u64 {
        let known = key_rotation(network);
        if self.key_rotation > known {
            return u64::MAX;
        }
        match network.successors().last() {
            // A new key may never reach the old one's numbers, but it repeats what they settled.
            Some(key) if self.key_rotation < known && self.checkpoint > key.after => key.repeats_to.max(key.after),
            _ => self.checkpoint,
        }
    }
}

fn key_rotation(network: &Network) -> Option<u64> {
    Some(network.handover()?.handover.as_ref()?.serial)
}

/// Stands for the waivers of her debts that the owner has been shown. No overrule ends the wait for those. No leaf shows them,
/// and a light wallet may hold no root of their time.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Waivers {
    /// The state root of the node that told of the last one.
    pub stated_at: Finality,
    /// A lattice counts the rulings on her debts too.
    count: usize,
}

impl Waivers {
    /// Whether the owner's store may lack one of them. A node with a later root has told a light wallet of all that are real.
    pub fn are_missing<D: Disk>(&self, node: &Node<D>) -> bool {
        let root = self.stated_at.checkpoint_in(node.role.network());
        match node.role.wallet() {
            Some(wallet) => wallet.waiver_count() < self.count && wallet.certified_root() <= root,
            None => node.lattice().last_checkpoint().0 < root,
        }
    }

    /// Makes it stand for the waivers in the owner's store, unless that lacks some.
    pub fn follow<D: Disk>(&mut self, node: &Node<D>, checkpoint_in_folder: u64) {
        let (count, stated_by) = match node.role.wallet() {
            Some(wallet) => (wallet.waiver_count(), wallet.statement_root()),
            None => (node.full().map_or(0, |full| full.declarations_about_owner()), 0),
        };
        if count != self.count && !self.are_missing(node) {
            *self = Self { stated_at: Finality::at(node.role.network(), stated_by.max(checkpoint_in_folder)), count };
        }
    }
}

/// Stands for a set of batches of named winners. They arrive in any order, so their highest checkpoint does not identify them.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Names {
    /// Their highest checkpoint, which settles all that they do.
    pub settled_by: Finality,
    batches: usize,
    digest: u64,
}

impl Names {
    /// Makes it stand for these batches. A device's set only grows under one ledger key, so an equal count spares the digest.
    pub fn follow(&mut self, network: &Network, held: &NamedWinners) {
        let (settled_by, batches) = (Finality::at(network, held.last_checkpoint()), held.batches().len());
        if (settled_by, batches) != (self.settled_by, self.batches) {
            *self = Self { settled_by, batches, digest: digest(held, settled_by.checkpoint) };
        }
    }

    /// Whether a folder with these batches may lack one of the set. One that is ahead of the guard does not.
    pub fn are_missing_from(&self, network: &Network, held: &NamedWinners) -> bool {
        let is_ahead = (key_rotation(network), held.batches().len()) > (self.settled_by.key_rotation, self.batches);
        self.batches > 0 && !is_ahead && !self.are_in(held)
    }

    /// Whether these batches are sure to include the set.
    pub fn are_in(&self, held: &NamedWinners) -> bool {
        held.batches().len() >= self.batches && digest(held, self.settled_by.checkpoint) == self.digest
    }

    /// Stands for both sets. If they differ, their union's digest is not known, and only a checkpoint will do.
    pub fn and(self, other: Self) -> Self {
        if self == other {
            return self;
        }
        Self { settled_by: self.settled_by.max(other.settled_by), batches: usize::MAX, digest: 0 }
    }
}

/// Covers the batches up to a checkpoint. Later ones may have come since the guard was written.
fn digest(held: &NamedWinners, checkpoint: u64) -> u64 {
    let hashes = held.batches().iter().filter(|(_, batch)| batch.checkpoint <= checkpoint).map(|(hash, _)| hash);
    hashes.fold(0, |sum, hash| sum ^ u64::from_le_bytes(*hash.0.first_chunk().expect("a hash is longer")))
}
