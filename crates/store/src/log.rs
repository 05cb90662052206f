//! The log of blocks: the lattice's store, on a disk.

use std::io;

use kestrel_lattice::{Acct, Address, Aggregate, Block, BlockStore, Checkpoint, Network, Record, Ref, StoredProof};

use crate::entry::{self, Entry, RECORD, Tag, UNIT};
use crate::log_file::{List, LogFile, ROT};
use crate::recovery::{self, Found};
use crate::{Disk, Error, File, rest};

/// A [`BlockStore`] that outlasts a crash. Reads panic if a file changes underneath.
pub struct Log<F> {
    file: LogFile<F>,
    /// Commits are partial for now.
    is_in_parts: bool,
    /// What recovery found of a bundle whose last part was never committed.
    rest: Option<Vec<u8>>,
    dropped: usize,
}

impl<F: File> Log<F> {
    /// Opens or starts the log of `network`, and cuts off whatever a crash or the disk has spoiled.
    pub fn open(disk: &mut impl Disk<File = F>, network: &Network) -> Result<Self, Error> {
        let Found { mut file, rest, dropped, is_corrupt } = recovery::find(disk)?;
        if file.written > 0 && file.network()? != *network {
            return Err(Error::OtherNetwork);
        }
        if is_corrupt {
            tracing::error!(dropped, "the log of blocks is corrupt; repairing it from peers");
        }
        file.cut_rubbish()?;
        if file.written == 0 {
            file.start(network);
        }
        let mut log = Self { file, is_in_parts: rest.is_some(), rest, dropped };
        // The cut has removed the evidence. If this waited for the first flush, a crash while the lattice is replayed
        // would leave a short log that passes for a whole one.
        if is_corrupt {
            log.set_caught_up(false);
            if log.commit().is_ok() {
                log.sync()?;
            }
        }
        Ok(log)
    }

    /// Opens a log in order to read it, and changes nothing.
    pub fn inspect(disk: &mut impl Disk<File = F>) -> Result<(Network, Self), Error> {
        let Found { file, rest, dropped, .. } = recovery::find(disk)?;
        Ok((file.network()?, Self { file, is_in_parts: rest.is_some(), rest, dropped }))
    }

    /// How many bytes it takes.
    pub fn size(&self) -> u64 {
        self.file.size() as u64
    }

    /// Writes all that was pushed, as one group. If that fails it stays in memory, for the next try.
    pub fn commit(&mut self) -> io::Result<()> {
        self.file.commit(self.is_in_parts)
    }

    /// Lets a large bundle be committed a part at a time. `rest` is what it takes to finish that after a crash, and is
    /// durable when this returns. The log must be synced. After an error, the bundle must go in as one group.
    pub fn begin_parts(&mut self, disk: &mut impl Disk, rest: &[u8]) -> io::Result<()> {
        if !self.is_durably_whole() {
            return Err(io::Error::other("the end of the last bundle is not durable yet"));
        }
        rest::write(disk, self.file.whole, rest).inspect_err(|_| rest::remove(disk))?;
        self.is_in_parts = true;
        Ok(())
    }

    /// What [`Log::begin_parts`] was given, if a crash came before the end. Push that, and end the parts.
    pub fn take_rest(&mut self) -> Option<Vec<u8>> {
        self.rest.take()
    }

    /// All of the bundle has been pushed, so the next commit is whole.
    pub fn end_parts(&mut self) {
        self.is_in_parts = false;
    }

    /// Deletes the rest of the last bundle, if no recovery can need it.
    pub fn forget_rest(&self, disk: &mut impl Disk) {
        if self.is_durably_whole() {
            rest::remove(disk);
        }
    }

    /// Makes all that was written durable. After an error the caller must stop.
    pub fn sync(&mut self) -> io::Result<()> {
        self.file.sync()
    }

    /// Whether the node has once had all that a peer had, since it was empty or damaged.
    pub fn is_caught_up(&self) -> bool {
        self.file.caught_up
    }

    /// Changes that, as of the next commit.
    pub fn set_caught_up(&mut self, caught_up: bool) {
        self.file.set_caught_up(caught_up);
    }

    /// How many bytes recovery would not believe.
    pub fn dropped(&self) -> usize {
        self.dropped
    }

    fn is_durably_whole(&self) -> bool {
        !self.is_in_parts && self.file.whole == self.file.committed && self.file.synced >= self.file.whole.0
    }

    #[inline]
    fn entry(&self, list: List, number: u32) -> Entry<'_> {
        self.file.entry(self.file.starts(list)[number as usize])
    }

    /// The entry with this tag, among those that follow a block's record.
    fn attachment(&self, block: Ref, tag: Tag) -> Option<Entry<'_>> {
        self.file.attachments(self.file.starts(List::Blocks)[block.0 as usize]).find(|entry| entry.tag == tag)
    }
}

impl<F: File> BlockStore for Log<F> {
    fn push_address(&mut self, address: &Address) {
        entry::write(self.file.push(List::Addresses), Tag::Address, &[&address.0]);
    }

    fn push_block(&mut self, record: &Record, whole: Option<&Block>, proof: Option<&StoredProof>) {
        let tail = self.file.push(List::Blocks);
        entry::write_record(tail, record);
        if let Some(proof) = proof {
            entry::write_value(tail, Tag::StoredProof, proof);
        }
        if let Some(whole) = whole {
            entry::write_value(tail, Tag::Whole, whole);
        }
    }

    fn push_checkpoint(&mut self, checkpoint: &Checkpoint) {
        self.file.push_value(List::Checkpoints, Tag::Checkpoint, checkpoint);
    }

    fn push_aggregate(&mut self, aggregate: &Aggregate) -> u32 {
        self.file.push_value(List::Aggregates, Tag::Aggregate, aggregate);
        self.file.count(List::Aggregates) - 1
    }

    fn addresses(&self) -> u32 {
        self.file.count(List::Addresses)
    }

    fn blocks(&self) -> u32 {
        self.file.count(List::Blocks)
    }

    fn checkpoints(&self) -> u32 {
        self.file.count(List::Checkpoints)
    }

    fn address(&self, account: Acct) -> Address {
        Address(self.entry(List::Addresses, account.0).array().expect(ROT))
    }

    #[inline]
    fn record(&self, at: Ref) -> Record {
        self.entry(List::Blocks, at.0).record().expect(ROT)
    }

    fn warm(&self, blocks: &[Ref]) {
        let starts = self.file.starts(List::Blocks);
        let records: Vec<&[u8]> =
            blocks.iter().map(|at| self.file.bytes_from(starts[at.0 as usize] as usize * UNIT)).collect();
        std::hint::black_box(records.iter().fold(0, |sum, record| sum ^ record[0] ^ record[RECORD - 1]));
    }

    fn whole(&self, at: Ref) -> Option<Block> {
        self.attachment(at, Tag::Whole).map(|entry| entry.value().expect(ROT))
    }

    fn stored_proof(&self, at: Ref) -> Option<StoredProof> {
        self.attachment(at, Tag::StoredProof).map(|entry| entry.value().expect(ROT))
    }

    fn aggregate(&self, index: u32) -> Aggregate {
        self.entry(List::Aggregates, index).value().expect(ROT)
    }

    fn checkpoint(&self, index: u32) -> Checkpoint {
        self.entry(List::Checkpoints, index).value().expect(ROT)
    }

    fn blocks_before(&self, checkpoint: u32) -> u32 {
        let start = self.file.starts(List::Checkpoints)[checkpoint as usize];
        self.file.starts(List::Blocks).partition_point(|block| *block < start) as u32
    }
}
