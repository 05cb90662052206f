//! The ledger's word on which block it has anchored where an account has forked.
//!
//! A named winner only kills its rivals. It anchors nothing, so a device needs neither that block nor its checkpoint. Under one
//! ledger key the names only accumulate, and no place is ever given two.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use crate::bounded::at_most;
use crate::{Address, BlockId, Domain, Hash, Network, SecretKey, Signature};

/// Some anchored blocks that have rivals, under the ledger's signature.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct WinnerBatch {
    /// The number of a checkpoint by which all of them were anchored.
    pub checkpoint: u64,
    /// Its hash.
    pub checkpoint_hash: Hash,
    /// In order.
    #[serde(deserialize_with = "at_most::<_, _, { WinnerBatch::MOST }>")]
    pub winners: Vec<BlockId>,
    signature: Signature,
}

/// A batch as a device keeps it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredWinners {
    /// The address of the ledger key that signed it.
    pub ledger: Address,
    /// False if it came after an equivocation, or showed one. A start then reads it last, so that it kills nothing this time either.
    pub was_enforced: bool,
    /// The batch.
    pub batch: WinnerBatch,
}

/// The batches that a device holds. All are signed by one ledger key.
#[derive(Debug, Default)]
pub struct NamedWinners {
    batches: BTreeMap<Hash, WinnerBatch>,
    /// These two leave out any batch that contradicts an earlier one.
    by_place: BTreeMap<(Address, u32), Hash>,
    by_checkpoint: BTreeMap<u64, Vec<Hash>>,
    /// How many winners the batches have in all, with repeats.
    total: usize,
}

impl WinnerBatch {
    /// The most winners in one. It then takes 2.2 KB, and crosses a slow link in a tenth of a second.
    pub const MOST: usize = 32;

    /// Signs that these blocks are anchored by a checkpoint. The notaries must have stored that.
    pub fn sign(network: &Network, ledger: &SecretKey, checkpoint: (u64, Hash), mut winners: Vec<BlockId>) -> Self {
        winners.sort();
        let (checkpoint, checkpoint_hash) = checkpoint;
        let unsigned = Self { checkpoint, checkpoint_hash, winners, signature: Signature::default() };
        Self { signature: ledger.sign(Domain::Winners, &unsigned.hash(network)), ..unsigned }
    }

    /// Covers everything but the signature.
    pub fn hash(&self, network: &Network) -> Hash {
        let mut hasher = network.hasher(b'w');
        hasher.update(&self.checkpoint.to_le_bytes()).update(&self.checkpoint_hash.0);
        for winner in &self.winners {
            hasher.update(&winner.account.0).update(&winner.seq.to_le_bytes()).update(&winner.hash.0);
        }
        Hash(hasher.finalize().into())
    }

    /// Whether it is well formed, and the ledger's present key signed it. A replaced key may have been stolen.
    pub fn is_authentic(&self, network: &Network) -> bool {
        let has_distinct_places = self.winners.is_sorted_by(|a, b| (a.account, a.seq) < (b.account, b.seq));
        // An `open` has no rival.
        let is_well_formed = self.checkpoint > 0
            && (1..=Self::MOST).contains(&self.winners.len())
            && has_distinct_places
            && self.winners.iter().all(|winner| winner.seq > 0);
        is_well_formed && network.ledger().signed(Domain::Winners, &self.hash(network), &self.signature)
    }
}

impl StoredWinners {
    /// Whether the ledger's present key signed it.
    pub fn stands(&self, network: &Network) -> bool {
        self.ledger == network.ledger().address()
    }
}

impl NamedWinners {
    /// One ledger key names no more winners than this, which take about 20 MB on every device. Later forks wait for their checkpoints.
    pub const MOST: usize = 1 << 16;

    /// Whether [`NamedWinners::insert`] would keep this batch. Two ledger processes may each name a winner, so there is room to spare.
    pub fn is_news(&self, network: &Network, batch: &WinnerBatch) -> bool {
        self.total < 4 * Self::MOST && !self.batches.contains_key(&batch.hash(network))
    }

    /// Whether a batch gives a place or a checkpoint another hash than the held ones do. That is an equivocation.
    pub fn contradict(&self, batch: &WinnerBatch) -> bool {
        let mut of_same_number = self.of_checkpoints(batch.checkpoint..=batch.checkpoint);
        of_same_number.next().is_some_and(|held| held.checkpoint_hash != batch.checkpoint_hash)
            || batch.winners.iter().any(|winner| self.kill(winner))
    }

    /// Keeps an authentic batch that is news. One that contradicts the others is kept only as the proof of that.
    pub fn insert(&mut self, network: &Network, batch: &WinnerBatch) {
        let hash = batch.hash(network);
        if !self.contradict(batch) {
            self.by_place.extend(batch.winners.iter().map(|winner| ((winner.account, winner.seq), winner.hash)));
            self.by_checkpoint.entry(batch.checkpoint).or_default().push(hash);
        }
        self.total += batch.winners.len();
        self.batches.insert(hash, batch.clone());
    }

    /// Whether another block is named at this id's place.
    pub fn kill(&self, id: &BlockId) -> bool {
        self.at(&id.account, id.seq).is_some_and(|winner| winner != *id)
    }

    /// The winner that is named at a place.
    pub fn at(&self, account: &Address, seq: u32) -> Option<BlockId> {
        self.by_place.get(&(*account, seq)).map(|hash| BlockId { account: *account, seq, hash: *hash })
    }

    /// An account's named winners, in order.
    pub fn of(&self, account: Address) -> impl DoubleEndedIterator<Item = BlockId> {
        let places = self.by_place.range((account, 0)..=(account, u32::MAX));
        places.map(|(&(account, seq), &hash)| BlockId { account, seq, hash })
    }

    /// How many places have a name.
    pub fn places(&self) -> usize {
        self.by_place.len()
    }

    /// The highest checkpoint that a batch names, or 0.
    pub fn last_checkpoint(&self) -> u64 {
        self.by_checkpoint.keys().next_back().copied().unwrap_or(0)
    }

    /// The batches that name these checkpoints, and contradict no earlier batch.
    pub fn of_checkpoints(&self, numbers: RangeInclusive<u64>) -> impl DoubleEndedIterator<Item = &WinnerBatch> {
        self.by_checkpoint.range(numbers).flat_map(|(_, hashes)| hashes).map(|hash| &self.batches[hash])
    }

    /// All the batches, by their hashes.
    pub fn batches(&self) -> &BTreeMap<Hash, WinnerBatch> {
        &self.batches
    }
}
