//! Where the lattice keeps what never changes, so that only verdicts and chains need memory.

use serde::{Deserialize, Serialize};

use crate::{Address, Amount, Block, Checkpoint, Hash, Proof, PublicKey, Seal, Stamp};

/// A block, numbered in order of arrival. It keeps its number when others are pruned. It means nothing on another device.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Ref(pub u32);

/// An address, numbered in the order first seen. It means nothing on another device.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Acct(pub u32);

/// A block with its long names replaced by local numbers.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Record {
    /// The block's hash.
    pub hash: Hash,
    /// Whose chain it is in.
    pub account: Acct,
    /// Its place there.
    pub seq: u32,
    /// The block before it, if that was held when this one arrived. See [`crate::Lattice::prev`].
    pub prev: Option<Ref>,
    /// What it does.
    pub deed: Deed,
}

/// A [`crate::Body`] in local numbers.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Deed {
    /// Starts an account.
    Open,
    /// New money.
    Mint {
        /// How much.
        amount: Amount,
    },
    /// A payment.
    Send {
        /// The payee.
        to: Acct,
        /// How much.
        amount: Amount,
        /// The signer's clock.
        minute: u32,
    },
    /// Claims a payment.
    Receive {
        /// The block claimed, if that was held when this one arrived. See [`crate::Lattice::source`].
        source: Option<Ref>,
        /// What that block sends to this account, or 0. A copy, to spare a walk along a chain a second read a block.
        offered: u64,
    },
    /// Not known: this is an account's `open` or head in a snapshot, of which only the id is kept.
    Pruned,
}

/// What a pruned shelf has in place of settled history. *Relics* are anchored blocks that outlive the pruning. An
/// account's highest relic is its *root*: its head in the snapshot.
///
/// Of the blocks that came before the floor, only those are held that it lists, or that are above their roots.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Floor {
    /// That of the snapshot.
    pub stamp: Stamp,
    /// How many blocks had been pushed before it.
    pub mark: u32,
    /// The relics that are kept as they are, in order.
    pub relics: Vec<Ref>,
    /// The other roots, of which only the id is kept, in order.
    pub named: Vec<Ref>,
    /// The blocks at or below their roots that are kept and are no relics, in order.
    pub losers: Vec<Ref>,
    /// Each account's balance after its root.
    pub balances: Vec<u64>,
    /// The places of all anchored blocks that moved no money, relics or not, and whether each is a receive.
    pub rejected: Vec<((Acct, u32), bool)>,
    /// The relics that are sends still to be claimed.
    pub unclaimed: Vec<Ref>,
}

/// Append-only storage for a lattice. Addresses, keys, blocks, checkpoints and seals are each numbered from 0.
///
/// A shelf may give up what [`crate::Needs`] says is not needed. All else keeps its number.
///
/// Pushing cannot fail: a shelf on a disk holds back what it cannot write yet, and tells its owner.
pub trait Shelf {
    /// Adds an address.
    fn push_address(&mut self, address: &Address);
    /// Adds the key of an account whose `open` is not held whole.
    fn push_key(&mut self, account: Acct, key: &PublicKey);
    /// Adds a block. `whole` is given when the record alone cannot rebuild it: an `open`, or a block that names
    /// one that is not held.
    fn push_block(&mut self, record: &Record, whole: Option<&Block>, proof: Option<&Proof>);
    /// Adds a checkpoint.
    fn push_checkpoint(&mut self, checkpoint: &Checkpoint);
    /// Adds a seal, and returns its number.
    fn push_seal(&mut self, seal: &Seal) -> u32;
    /// Adds a floor, in the place of any earlier one.
    fn push_floor(&mut self, floor: &Floor);

    /// How many addresses there are.
    fn addresses(&self) -> u32;
    /// How many keys there are.
    fn keys(&self) -> u32;
    /// How many blocks have been pushed.
    fn blocks(&self) -> u32;
    /// How many checkpoints have been pushed.
    fn checkpoints(&self) -> u32;
    /// The blocks that have not been given up, in order.
    fn stored_blocks(&self) -> impl Iterator<Item = Ref> {
        (0..self.blocks()).map(Ref)
    }
    /// The checkpoints that have not been given up, in order.
    fn stored_checkpoints(&self) -> impl Iterator<Item = u32> {
        0..self.checkpoints()
    }

    /// Reads an address.
    fn address(&self, account: Acct) -> Address;
    /// Reads a key, and whose it is.
    fn key(&self, index: u32) -> (Acct, PublicKey);
    /// Reads a block's record.
    fn record(&self, at: Ref) -> Record;
    /// Says that these records are about to be read, so that they can be fetched from memory all at once.
    fn warm(&self, _blocks: &[Ref]) {}
    /// Reads the whole block, if it was pushed with one.
    fn whole(&self, at: Ref) -> Option<Block>;
    /// Reads a block's proof, if it was pushed with one.
    fn proof(&self, at: Ref) -> Option<Proof>;
    /// Reads a seal.
    fn seal(&self, index: u32) -> Seal;
    /// Reads a checkpoint.
    fn checkpoint(&self, index: u32) -> Checkpoint;
    /// How many blocks had been pushed before that checkpoint was.
    fn blocks_before(&self, checkpoint: u32) -> u32;
    /// Reads the floor, if the shelf is a pruned one.
    fn floor(&self) -> Option<Floor>;
}

/// A shelf on the heap, for tests and tools.
#[derive(Debug, Clone, Default)]
pub struct MemoryShelf {
    addresses: Vec<Address>,
    keys: Vec<(Acct, PublicKey)>,
    blocks: Vec<(Record, Option<Box<Block>>, Option<Proof>)>,
    checkpoints: Vec<(Checkpoint, u32)>,
    seals: Vec<Seal>,
    floor: Option<Floor>,
}

impl Shelf for MemoryShelf {
    fn push_address(&mut self, address: &Address) {
        self.addresses.push(*address);
    }

    fn push_key(&mut self, account: Acct, key: &PublicKey) {
        self.keys.push((account, *key));
    }

    fn push_block(&mut self, record: &Record, whole: Option<&Block>, proof: Option<&Proof>) {
        self.blocks.push((*record, whole.cloned().map(Box::new), proof.copied()));
    }

    fn push_checkpoint(&mut self, checkpoint: &Checkpoint) {
        self.checkpoints.push((checkpoint.clone(), self.blocks()));
    }

    fn push_seal(&mut self, seal: &Seal) -> u32 {
        self.seals.push(seal.clone());
        self.seals.len() as u32 - 1
    }

    fn push_floor(&mut self, floor: &Floor) {
        self.floor = Some(floor.clone());
    }

    fn addresses(&self) -> u32 {
        self.addresses.len() as u32
    }

    fn keys(&self) -> u32 {
        self.keys.len() as u32
    }

    fn blocks(&self) -> u32 {
        self.blocks.len() as u32
    }

    fn checkpoints(&self) -> u32 {
        self.checkpoints.len() as u32
    }

    fn address(&self, account: Acct) -> Address {
        self.addresses[account.0 as usize]
    }

    fn key(&self, index: u32) -> (Acct, PublicKey) {
        self.keys[index as usize]
    }

    fn record(&self, at: Ref) -> Record {
        self.blocks[at.0 as usize].0
    }

    fn whole(&self, at: Ref) -> Option<Block> {
        self.blocks[at.0 as usize].1.as_deref().cloned()
    }

    fn proof(&self, at: Ref) -> Option<Proof> {
        self.blocks[at.0 as usize].2
    }

    fn seal(&self, index: u32) -> Seal {
        self.seals[index as usize].clone()
    }

    fn checkpoint(&self, index: u32) -> Checkpoint {
        self.checkpoints[index as usize].0.clone()
    }

    fn blocks_before(&self, checkpoint: u32) -> u32 {
        self.checkpoints[checkpoint as usize].1
    }

    fn floor(&self) -> Option<Floor> {
        self.floor.clone()
    }
}
