//! The log as a [`BlockStore`]. Each read finds its segment, and hides whether that has been compacted.

use kestrel_lattice::{
    Acct, Address, Aggregate, Block, BlockId, BlockStore, Checkpoint, Fields, Hash, LocalBody, Record, Ref, RollUp,
    RollUpHeads, StoredProof, StoredWinners,
};
use serde::de::DeserializeOwned;

use super::entry::{self, RECORD, Tag, UNIT};
use super::{Closed, Log, Segment};
use crate::archive::Archive;
use crate::archive::page::Decoded;
use crate::format::{CORRUPTED, List, StoredCheckpoint};
use crate::{File, snapshot};

/// The file that an item is in.
enum Place<'a, F> {
    Log(&'a Segment<F>),
    Archive(&'a Archive<F>),
}

impl<F: File> Log<F> {
    #[inline]
    fn place(&self, list: List, number: u32) -> Place<'_, F> {
        if number >= self.active.header.first(list) {
            return Place::Log(&self.active);
        }
        match &self.closed[self.ends.partition_point(|ends| ends[list as usize] <= number)] {
            Closed::Log(segment) => Place::Log(segment),
            Closed::Archive(archive) => Place::Archive(archive),
        }
    }

    #[inline]
    fn complete(&self, row: Decoded) -> Fields {
        match row {
            Decoded::Fields(fields) => fields,
            Decoded::Claim { seq, prev, send } => {
                let LocalBody::Send { to, amount, .. } = self.fields(send).body else { panic!("{CORRUPTED}") };
                Fields {
                    account: to,
                    seq,
                    prev,
                    body: LocalBody::Receive { source: Some(send), offered: amount.cents() },
                }
            }
        }
    }

    pub(super) fn stored_hash(&self, at: Ref) -> Option<Hash> {
        match self.place(List::Blocks, at.0) {
            Place::Log(segment) => Some(logged(segment, at).hash),
            Place::Archive(archive) => archive.block(at).hash(),
        }
    }

    pub(crate) fn stored_checkpoint(&self, index: u32) -> StoredCheckpoint {
        self.checkpoint_value(index)
    }

    /// As much of an item in the list of checkpoints as `T` covers.
    fn checkpoint_value<T: DeserializeOwned>(&self, index: u32) -> T {
        match self.place(List::Checkpoints, index) {
            Place::Log(segment) => segment.entry(List::Checkpoints, index).value().expect(CORRUPTED),
            Place::Archive(archive) => archive.value::<(u32, _)>(List::Checkpoints, index).1,
        }
    }

    /// None if compaction has dropped it.
    pub(crate) fn stored_aggregate(&self, index: u32) -> Option<Aggregate> {
        match self.place(List::Aggregates, index) {
            Place::Log(segment) => Some(segment.entry(List::Aggregates, index).value().expect(CORRUPTED)),
            Place::Archive(archive) => archive.value(List::Aggregates, index),
        }
    }
}

impl<F: File> BlockStore for Log<F> {
    fn push_address(&mut self, address: &Address) {
        entry::write(self.active.push(List::Addresses), Tag::Address, &[&address.0]);
    }

    fn push_block(&mut self, record: &Record, whole: Option<&Block>, proof: Option<&StoredProof>) {
        let tail = self.active.push(List::Blocks);
        entry::write_record(tail, record);
        if let Some(proof) = proof {
            entry::write_value(tail, Tag::StoredProof, proof);
        }
        if let Some(whole) = whole {
            entry::write_value(tail, Tag::Whole, whole);
        }
    }

    fn push_checkpoint(&mut self, checkpoint: &Checkpoint, heads: Option<&[Ref]>) {
        self.active.push_value(List::Checkpoints, Tag::Checkpoint, &StoredCheckpoint::new(checkpoint, heads));
    }

    fn push_roll_up(&mut self, roll_up: &RollUp, heads: RollUpHeads) {
        let stored = (StoredCheckpoint::for_roll_up(heads), roll_up);
        self.active.push_value(List::Checkpoints, Tag::Checkpoint, &stored);
    }

    fn push_aggregate(&mut self, aggregate: &Aggregate) -> u32 {
        // Its heads may come one by one.
        let (sum, end) = (aggregate.sum.0, self.active.end(List::Aggregates));
        if let Some(&index) = self.active.aggregates_by_sum.get(&sum)
            && index < end
            && self.aggregate(index) == *aggregate
        {
            return index;
        }
        self.active.push_value(List::Aggregates, Tag::Aggregate, aggregate);
        self.active.aggregates_by_sum.insert(sum, end);
        end
    }

    fn addresses(&self) -> u32 {
        self.active.end(List::Addresses)
    }

    fn blocks(&self) -> u32 {
        self.active.end(List::Blocks)
    }

    fn checkpoints(&self) -> u32 {
        self.active.end(List::Checkpoints)
    }

    #[inline]
    fn address(&self, account: Acct) -> Address {
        match self.place(List::Addresses, account.0) {
            Place::Log(segment) => Address(segment.entry(List::Addresses, account.0).array().expect(CORRUPTED)),
            Place::Archive(archive) => archive.address(account.0),
        }
    }

    #[inline]
    fn record(&self, at: Ref) -> Record {
        let row = match self.place(List::Blocks, at.0) {
            Place::Log(segment) => return logged(segment, at),
            Place::Archive(archive) => archive.block(at),
        };
        let (hash, fields) = (row.hash(), self.complete(row.decode()));
        fields.with_hash(hash.unwrap_or_else(|| self.recompute_hash(at, || fields)))
    }

    #[inline]
    fn fields(&self, at: Ref) -> Fields {
        match self.place(List::Blocks, at.0) {
            Place::Log(segment) => logged(segment, at).fields(),
            Place::Archive(archive) => self.complete(archive.block(at).decode()),
        }
    }

    #[inline]
    fn hash(&self, at: Ref) -> Hash {
        self.stored_hash(at).unwrap_or_else(|| self.recompute_hash(at, || self.fields(at)))
    }

    #[inline]
    fn previous(&self, at: Ref) -> Option<Ref> {
        match self.place(List::Blocks, at.0) {
            Place::Log(segment) => logged(segment, at).prev,
            Place::Archive(archive) => archive.block(at).prev(),
        }
    }

    fn warm(&self, blocks: &[Ref]) {
        let logged = |at: &Ref| match self.place(List::Blocks, at.0) {
            Place::Log(segment) => Some(segment.bytes_from(segment.locate(List::Blocks, at.0) as usize * UNIT)),
            Place::Archive(_) => None,
        };
        let records: Vec<&[u8]> = blocks.iter().filter_map(logged).collect();
        std::hint::black_box(records.iter().fold(0, |sum, record| sum ^ record[0] ^ record[RECORD - 1]));
    }

    fn whole(&self, at: Ref) -> Option<Block> {
        match self.place(List::Blocks, at.0) {
            Place::Log(segment) => segment.attachment(at.0, Tag::Whole).map(|it| it.value().expect(CORRUPTED)),
            Place::Archive(archive) => archive.block(at).attachments().0,
        }
    }

    fn stored_proof(&self, at: Ref) -> Option<StoredProof> {
        match self.place(List::Blocks, at.0) {
            Place::Log(segment) => segment.attachment(at.0, Tag::StoredProof).map(|it| it.value().expect(CORRUPTED)),
            Place::Archive(archive) => archive.block(at).attachments().1,
        }
    }

    fn aggregate(&self, index: u32) -> Aggregate {
        self.stored_aggregate(index).expect("an aggregate is kept for as long as a block names it")
    }

    fn checkpoint(&self, index: u32) -> Checkpoint {
        let stored = self.stored_checkpoint(index);
        // Addresses lie far apart. In a loop of their own, they come from memory together.
        let records: Vec<Record> = stored.held().map(|at| self.record(at)).collect();
        let id = |it: &Record| BlockId { account: self.address(it.account), seq: it.seq, hash: it.hash };
        let mut heads: Vec<BlockId> = records.iter().map(id).collect();
        heads.sort_unstable();
        if heads.is_empty() { stored.checkpoint } else { Checkpoint { heads, ..stored.checkpoint } }
    }

    fn checkpoint_by_refs(&self, index: u32) -> (Checkpoint, Vec<Ref>) {
        let stored = self.stored_checkpoint(index);
        let held = stored.held().collect();
        (stored.checkpoint, held)
    }

    fn roll_up(&self, index: u32) -> RollUp {
        self.checkpoint_value::<(StoredCheckpoint, RollUp)>(index).1
    }

    fn blocks_before(&self, checkpoint: u32) -> u32 {
        match self.place(List::Checkpoints, checkpoint) {
            Place::Log(segment) => segment.blocks_before(checkpoint),
            Place::Archive(archive) => archive.value(List::Checkpoints, checkpoint),
        }
    }

    fn archived(&self) -> u32 {
        self.settled_blocks()
    }

    fn compactions(&self) -> u64 {
        self.compactions
    }

    fn unfinished_merge(&self) -> Option<u32> {
        if self.rest.is_some() { Some(self.active.whole_blocks()) } else { None }
    }

    fn snapshot(&self) -> Option<&[u8]> {
        Some(snapshot::read(self.snapshot.as_ref()?)?.1)
    }

    fn named_winners(&self) -> &[StoredWinners] {
        &self.named_winners
    }
}

#[inline]
fn logged<F: File>(segment: &Segment<F>, at: Ref) -> Record {
    segment.entry(List::Blocks, at.0).record().expect(CORRUPTED)
}
