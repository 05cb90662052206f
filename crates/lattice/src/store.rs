//! Where the lattice keeps what never changes, so that only verdicts and chains need memory.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{
    Address, Aggregate, Amount, Block, BlockId, Checkpoint, Hash, RollUp, RollUpHeads, StoredProof, StoredWinners,
};

/// A block, numbered in order of arrival. It means nothing on another device.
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
    pub body: LocalBody,
}

/// A [`Record`] without its hash, which an archive may have to recompute.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Fields {
    /// Whose chain it is in.
    pub account: Acct,
    /// Its place there.
    pub seq: u32,
    /// The block before it, if that was held when this one arrived.
    pub prev: Option<Ref>,
    /// What it does.
    pub body: LocalBody,
}

impl Record {
    /// All but its hash.
    #[inline]
    pub fn fields(self) -> Fields {
        Fields { account: self.account, seq: self.seq, prev: self.prev, body: self.body }
    }
}

impl Fields {
    /// The record of the block that has these fields and this hash.
    #[inline]
    pub fn with_hash(self, hash: Hash) -> Record {
        Record { hash, account: self.account, seq: self.seq, prev: self.prev, body: self.body }
    }
}

/// A [`crate::Body`] in local numbers. It leaves out the optional fields, which [`crate::Lattice::block`] has.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum LocalBody {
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
    /// Takes the account from its key.
    Close {
        /// The account that gets the money.
        heir: Acct,
    },
}

/// Append-only storage for a lattice. Addresses, blocks, checkpoints and aggregates are each numbered from 0.
///
/// Pushing cannot fail: a store on a disk holds back what it cannot write yet, and tells its owner.
///
/// All reads give what was pushed, for good, except that a store may drop a proof that a later one or a checkpoint
/// has made needless.
pub trait BlockStore {
    /// Adds an address.
    fn push_address(&mut self, address: &Address);
    /// Adds a block. `whole` is given when the record alone cannot rebuild it: an `open`, a `close`, a block with
    /// an optional field, or a block that names one that is not held.
    fn push_block(&mut self, record: &Record, whole: Option<&Block>, proof: Option<&StoredProof>);
    /// Adds a checkpoint. `heads` is where its heads are, if all are held.
    fn push_checkpoint(&mut self, checkpoint: &Checkpoint, heads: Option<&[Ref]>);
    /// Adds a roll-up, which is numbered among the checkpoints and reads as [`Checkpoint::for_roll_up`].
    fn push_roll_up(&mut self, roll_up: &RollUp, heads: RollUpHeads);
    /// Adds an aggregate, and returns its number.
    fn push_aggregate(&mut self, aggregate: &Aggregate) -> u32;

    /// How many addresses there are.
    fn addresses(&self) -> u32;
    /// How many blocks have been pushed.
    fn blocks(&self) -> u32;
    /// How many checkpoints have been pushed.
    fn checkpoints(&self) -> u32;

    /// Reads an address.
    fn address(&self, account: Acct) -> Address;
    /// Reads a block's record.
    fn record(&self, at: Ref) -> Record;
    /// Reads all of that but the hash, which is much quicker for an archived block.
    #[inline]
    fn fields(&self, at: Ref) -> Fields {
        self.record(at).fields()
    }
    /// Reads only the hash.
    fn hash(&self, at: Ref) -> Hash {
        self.record(at).hash
    }
    /// Reads only [`Record::prev`].
    fn previous(&self, at: Ref) -> Option<Ref> {
        self.record(at).prev
    }
    /// Says that these records are about to be read, so that they can be fetched from memory all at once.
    fn warm(&self, _blocks: &[Ref]) {}
    /// Reads the whole block, if it was pushed with one.
    fn whole(&self, at: Ref) -> Option<Block>;
    /// Reads a block's proof, if it was pushed with one and that has been kept.
    fn stored_proof(&self, at: Ref) -> Option<StoredProof>;
    /// Reads an aggregate.
    fn aggregate(&self, index: u32) -> Aggregate;
    /// Reads a checkpoint.
    fn checkpoint(&self, index: u32) -> Checkpoint;
    /// Reads the roll-up at a place whose checkpoint [is one](Checkpoint::is_roll_up).
    fn roll_up(&self, index: u32) -> RollUp;
    /// How many blocks had been pushed before that checkpoint was.
    fn blocks_before(&self, checkpoint: u32) -> u32;
    /// Reads a checkpoint without those of its heads whose places the store knows, and gives these places. That
    /// spares recomputing their hashes.
    fn checkpoint_by_refs(&self, index: u32) -> (Checkpoint, Vec<Ref>) {
        (self.checkpoint(index), Vec::new())
    }

    /// How many of the first blocks are archived: old, mostly settled, and not worth keeping on the heap.
    fn archived(&self) -> u32 {
        0
    }
    /// Grows whenever proofs have been dropped.
    fn compactions(&self) -> u64 {
        0
    }
    /// If a crash has left a large bundle partly in the store, how many blocks came before that.
    fn unfinished_merge(&self) -> Option<u32> {
        None
    }
    /// The bytes of a snapshot that the lattice gave earlier, if they were kept. See [`crate::Lattice::begin_snapshot`].
    fn snapshot(&self) -> Option<&[u8]> {
        None
    }
    /// The batches of named winners that the device had kept when the store was opened, in order of arrival.
    fn named_winners(&self) -> &[StoredWinners] {
        &[]
    }
}

/// A store on the heap, for tests and tools.
#[derive(Debug, Clone, Default)]
pub struct MemoryStore {
    addresses: Vec<Address>,
    blocks: Vec<(Record, Option<Box<Block>>, Option<StoredProof>)>,
    checkpoints: Vec<(Checkpoint, u32)>,
    roll_ups: BTreeMap<u32, RollUp>,
    aggregates: Vec<Aggregate>,
    /// What [`BlockStore::archived`] says.
    pub archived: u32,
    /// What [`BlockStore::snapshot`] gives.
    pub snapshot: Option<Vec<u8>>,
    /// What [`BlockStore::named_winners`] gives.
    pub named_winners: Vec<StoredWinners>,
}

impl BlockStore for MemoryStore {
    fn push_address(&mut self, address: &Address) {
        self.addresses.push(*address);
    }

    fn push_block(&mut self, record: &Record, whole: Option<&Block>, proof: Option<&StoredProof>) {
        self.blocks.push((*record, whole.cloned().map(Box::new), proof.copied()));
    }

    fn push_checkpoint(&mut self, checkpoint: &Checkpoint, _: Option<&[Ref]>) {
        self.checkpoints.push((checkpoint.clone(), self.blocks()));
    }

    fn push_roll_up(&mut self, roll_up: &RollUp, heads: RollUpHeads) {
        let id = |it: Record| BlockId { account: self.address(it.account), seq: it.seq, hash: it.hash };
        let mut heads = match heads {
            RollUpHeads::Held(held) => held.iter().map(|at| id(self.record(*at))).collect(),
            RollUpHeads::Named(heads) => heads.to_vec(),
        };
        heads.sort_unstable();
        self.roll_ups.insert(self.checkpoints(), *roll_up);
        self.push_checkpoint(&Checkpoint::for_roll_up(&heads), None);
    }

    fn push_aggregate(&mut self, aggregate: &Aggregate) -> u32 {
        self.aggregates.push(aggregate.clone());
        self.aggregates.len() as u32 - 1
    }

    fn addresses(&self) -> u32 {
        self.addresses.len() as u32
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

    fn record(&self, at: Ref) -> Record {
        self.blocks[at.0 as usize].0
    }

    fn whole(&self, at: Ref) -> Option<Block> {
        self.blocks[at.0 as usize].1.as_deref().cloned()
    }

    fn stored_proof(&self, at: Ref) -> Option<StoredProof> {
        self.blocks[at.0 as usize].2
    }

    fn aggregate(&self, index: u32) -> Aggregate {
        self.aggregates[index as usize].clone()
    }

    fn checkpoint(&self, index: u32) -> Checkpoint {
        self.checkpoints[index as usize].0.clone()
    }

    fn roll_up(&self, index: u32) -> RollUp {
        self.roll_ups[&index]
    }

    fn blocks_before(&self, checkpoint: u32) -> u32 {
        self.checkpoints[checkpoint as usize].1
    }

    fn archived(&self) -> u32 {
        self.archived
    }

    fn snapshot(&self) -> Option<&[u8]> {
        self.snapshot.as_deref()
    }

    fn named_winners(&self) -> &[StoredWinners] {
        &self.named_winners
    }
}
