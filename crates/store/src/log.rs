//! The log of blocks: the lattice's shelf, on a disk.
//!
//! Entries count in groups, each closed by a commit. Recovery keeps the groups before the first bad one, so what is
//! left is always a state that the node was once in: no block without its past, no run without its signature.
//! Only a large bundle goes in over several groups. Those before its last are *partial*: see [`Log::begin_parts`].

use std::io;

use kestrel_lattice::{Acct, Address, Block, Checkpoint, Floor, Network, Proof, PublicKey, Record, Ref, Seal, Shelf};

use crate::entry::{self, Entry, Tag, UNIT};
use crate::{Disk, Error, File, rest};

const NAME: &str = "blocks.log";
/// A pruned log has this name until it is whole and durable.
const SUCCESSOR: &str = "blocks.new";
const FORMAT: u32 = 2;
/// How a commit ends, if it is whole and if it is partial.
const COMMIT_MARKS: [[u8; 8]; 2] = [*b"kestrel\n", *b"kestrel+"];
/// A large group goes to the file in pieces of this size, so that it needs no heap.
const SPILL: usize = 1 << 20;
const ROT: &str = "the log of blocks was corrupted while in use; start again, and it is repaired from peers";

/// See the module's notes. Reads panic if the file changes underneath.
pub struct Log<F> {
    file: F,
    /// How much of the file is ours. A log that is only being read may have rubbish after it.
    written: usize,
    /// What comes after that, and is not in the file yet.
    tail: Vec<u8>,
    /// Where the last commit ends, and its CRC.
    committed: (usize, u32),
    /// The same for the last that was not partial.
    whole: rest::Base,
    /// Commits are partial for now.
    is_in_parts: bool,
    /// What recovery found of a bundle whose last part was never committed.
    rest: Option<Vec<u8>>,
    synced: usize,
    index: Index,
    dropped: usize,
}

/// Where each entry starts, in units.
#[derive(Default)]
struct Index {
    addresses: Vec<u32>,
    keys: Vec<u32>,
    blocks: Vec<u32>,
    checkpoints: Vec<u32>,
    seals: Vec<u32>,
    floor: Vec<u32>,
    caught_up: bool,
}

impl<F: File> Log<F> {
    /// Opens or starts the log of `network`, and cuts off whatever a crash or the disk has spoiled.
    pub fn open(disk: &mut impl Disk<File = F>, network: &Network) -> Result<Self, Error> {
        Self::abandon(disk);
        let mut log = Self::read(disk)?;
        if log.written == 0 {
            log.start(network);
        } else if log.network()? != *network {
            return Err(Error::OtherNetwork);
        }
        // A write torn by a crash is the end of the file. With a commit after the fault, the disk may have lost
        // what it had promised to keep.
        let rest = &log.file.bytes()[log.written..];
        let is_corrupt =
            rest.as_chunks::<UNIT>().0.iter().any(|unit| COMMIT_MARKS.iter().any(|mark| unit.ends_with(mark)));
        if is_corrupt {
            tracing::error!(
                at = log.written,
                dropped = log.dropped,
                "the log of blocks is corrupt; repairing it from peers"
            );
            log.set_caught_up(false);
        }
        if log.dropped > 0 {
            log.file.truncate(log.written)?;
        }
        // The cut has removed the evidence. If this waited for the first flush, a crash while the lattice is replayed
        // would leave a short log that passes for a whole one.
        if is_corrupt && log.commit().is_ok() {
            log.sync()?;
        }
        Ok(log)
    }

    /// Opens a log in order to read it, and changes nothing.
    pub fn inspect(disk: &mut impl Disk<File = F>) -> Result<(Network, Self), Error> {
        let log = Self::read(disk)?;
        Ok((log.network()?, log))
    }

    /// Starts an empty log beside the one in use. It means nothing until [`Log::succeed`].
    pub fn successor(disk: &mut impl Disk<File = F>, network: &Network) -> io::Result<Self> {
        let mut file = disk.open(SUCCESSOR)?;
        file.truncate(0)?;
        let mut log = Self::recover(file, usize::MAX);
        log.start(network);
        Ok(log)
    }

    /// Puts a successor that is committed and synced in the place of the log in use, which must not be written again.
    pub fn succeed(self, disk: &mut impl Disk<File = F>) -> io::Result<Self> {
        drop(self);
        disk.rename(SUCCESSOR, NAME)?;
        let log = Self::read(disk)?;
        if log.dropped > 0 { Err(io::Error::other(ROT)) } else { Ok(log) }
    }

    /// Deletes any successor.
    pub fn abandon(disk: &mut impl Disk<File = F>) {
        disk.remove(SUCCESSOR);
    }

    /// How many bytes it takes.
    pub fn size(&self) -> u64 {
        (self.written + self.tail.len()) as u64
    }

    /// Writes all that was pushed, as one group. If that fails it stays in memory, for the next try.
    pub fn commit(&mut self) -> io::Result<()> {
        if self.written + self.tail.len() > self.committed.0 || !self.is_in_parts && self.whole != self.committed {
            self.close_group();
        }
        self.write_tail()
    }

    /// Lets a large bundle be committed a part at a time. `rest` is what it takes to finish that after a crash, and is
    /// durable when this returns. The log must be synced. After an error, the bundle must go in as one group.
    pub fn begin_parts(&mut self, disk: &mut impl Disk, rest: &[u8]) -> io::Result<()> {
        if !self.is_durably_whole() {
            return Err(io::Error::other("the end of the last bundle is not durable yet"));
        }
        rest::write(disk, self.whole, rest).inspect_err(|_| rest::remove(disk))?;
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

    /// Writes all that was pushed, and leaves its group open.
    pub fn write_tail(&mut self) -> io::Result<()> {
        if !self.tail.is_empty() {
            self.file.append(&self.tail)?;
            self.written += self.tail.len();
            self.tail.clear();
            self.tail.shrink_to(2 * SPILL);
        }
        Ok(())
    }

    /// Makes all that was written durable. After an error the caller must stop.
    pub fn sync(&mut self) -> io::Result<()> {
        if self.synced < self.written {
            self.file.sync()?;
            self.synced = self.written;
        }
        Ok(())
    }

    /// Whether the node has once had all that a peer had, since it was empty or damaged.
    pub fn is_caught_up(&self) -> bool {
        self.index.caught_up
    }

    /// Changes that, as of the next commit.
    pub fn set_caught_up(&mut self, caught_up: bool) {
        if self.index.caught_up != caught_up {
            self.index.caught_up = caught_up;
            entry::write_value(&mut self.tail, Tag::CaughtUp, &caught_up);
        }
    }

    /// How many bytes recovery would not believe.
    pub fn dropped(&self) -> usize {
        self.dropped
    }

    fn is_durably_whole(&self) -> bool {
        !self.is_in_parts && self.whole == self.committed && self.synced >= self.whole.0
    }

    /// Part of a bundle counts only together with its rest. To lose that takes a damaged disk, and costs the part too.
    fn read(disk: &mut impl Disk<File = F>) -> io::Result<Self> {
        let log = Self::recover(disk.open(NAME)?, usize::MAX);
        if log.whole == log.committed {
            return Ok(log);
        }
        Ok(match rest::read(disk, log.whole)? {
            None => Self::recover(log.file, log.whole.0),
            rest => Self { rest, is_in_parts: true, ..log },
        })
    }

    /// Believes nothing past `end`.
    fn recover(file: F, end: usize) -> Self {
        let (bytes, mut index) = (file.bytes(), Index::default());
        let (mut at, mut committed, mut whole, mut caught_up) = (0, (0, 0), (0, 0), false);
        while let Some(entry) = Entry::at(&bytes[at..]).filter(|_| at < end) {
            match entry.tag {
                Tag::Commit => {
                    let sum = crc(committed.1, &bytes[committed.0..at]);
                    let fits = |is_partial: &bool| entry.is_intact() && entry.array() == Some(commit(sum, *is_partial));
                    let Some(is_partial) = [false, true].into_iter().find(fits) else { break };
                    committed = (at + entry.bytes.len(), sum);
                    whole = if is_partial { whole } else { committed };
                    index.caught_up = caught_up;
                }
                Tag::CaughtUp => caught_up = entry.value() == Some(true),
                Tag::Address => index.addresses.push(units(at)),
                Tag::Key => index.keys.push(units(at)),
                Tag::Checkpoint => index.checkpoints.push(units(at)),
                Tag::Floor => index.floor.push(units(at)),
                Tag::Seal => index.seals.push(units(at)),
                Tag::Open | Tag::Mint | Tag::Send | Tag::Receive | Tag::Pruned => index.blocks.push(units(at)),
                Tag::Start | Tag::Proof | Tag::Whole => {}
            }
            at += entry.bytes.len();
        }
        for list in [
            &mut index.addresses,
            &mut index.keys,
            &mut index.blocks,
            &mut index.checkpoints,
            &mut index.seals,
            &mut index.floor,
        ] {
            list.truncate(list.partition_point(|start| *start < units(committed.0)));
        }
        let dropped = bytes.len() - committed.0;
        // What a killed process wrote may still be only in the page cache, so none of it counts as synced.
        let (written, tail) = (committed.0, Vec::new());
        Self { file, written, tail, committed, whole, is_in_parts: false, rest: None, synced: 0, index, dropped }
    }

    fn start(&mut self, network: &Network) {
        entry::write_value(&mut self.tail, Tag::Start, &(FORMAT, network.agency(), network.ledger()));
        self.close_group();
    }

    fn network(&self) -> Result<Network, Error> {
        let start = Entry::at(self.bytes_from(0)).filter(|entry| entry.tag == Tag::Start).ok_or(Error::NoLog)?;
        match start.value::<(u32, PublicKey, PublicKey)>() {
            Some((FORMAT, agency, ledger)) => Ok(Network::new(agency, ledger)),
            _ => Err(Error::OtherFormat(start.value().unwrap_or(0))),
        }
    }

    fn close_group(&mut self) {
        let (from, before) = self.committed;
        let in_file = &self.file.bytes()[from.min(self.written)..self.written];
        let sum = crc(crc(before, in_file), &self.tail[from.saturating_sub(self.written)..]);
        entry::write(&mut self.tail, Tag::Commit, &[&commit(sum, self.is_in_parts)]);
        self.committed = (self.written + self.tail.len(), sum);
        self.whole = if self.is_in_parts { self.whole } else { self.committed };
    }

    /// Where the next entry will start.
    fn next_entry(&mut self) -> u32 {
        // A full disk is not tried again for every block: the tail soon outgrows this range, and `commit` reports it.
        if (SPILL..SPILL + 1024).contains(&self.tail.len()) {
            _ = self.write_tail();
        }
        units(self.written + self.tail.len())
    }

    #[inline]
    fn bytes_from(&self, at: usize) -> &[u8] {
        match at.checked_sub(self.written) {
            Some(in_tail) => &self.tail[in_tail..],
            None => &self.file.bytes()[at..self.written],
        }
    }

    #[inline]
    fn entry(&self, start: u32) -> Entry<'_> {
        Entry::at(self.bytes_from(start as usize * UNIT)).filter(Entry::is_intact).expect(ROT)
    }

    /// The entry with this tag, among those that follow a block's record.
    fn attachment(&self, block: Ref, tag: Tag) -> Option<Entry<'_>> {
        let mut start = self.index.blocks[block.0 as usize];
        let mut entry = self.entry(start);
        loop {
            start += units(entry.bytes.len());
            if self.bytes_from(start as usize * UNIT).is_empty() {
                return None;
            }
            entry = self.entry(start);
            if entry.tag == tag || !matches!(entry.tag, Tag::Proof | Tag::Whole) {
                return (entry.tag == tag).then_some(entry);
            }
        }
    }
}

impl<F: File> Shelf for Log<F> {
    fn push_address(&mut self, address: &Address) {
        let start = self.next_entry();
        self.index.addresses.push(start);
        entry::write(&mut self.tail, Tag::Address, &[&address.0]);
    }

    fn push_key(&mut self, account: Acct, key: &PublicKey) {
        let start = self.next_entry();
        self.index.keys.push(start);
        entry::write_value(&mut self.tail, Tag::Key, &(account, key));
    }

    fn push_block(&mut self, record: &Record, whole: Option<&Block>, proof: Option<&Proof>) {
        let start = self.next_entry();
        self.index.blocks.push(start);
        entry::write_record(&mut self.tail, record);
        if let Some(proof) = proof {
            entry::write_value(&mut self.tail, Tag::Proof, proof);
        }
        if let Some(whole) = whole {
            entry::write_value(&mut self.tail, Tag::Whole, whole);
        }
    }

    fn push_checkpoint(&mut self, checkpoint: &Checkpoint) {
        let start = self.next_entry();
        self.index.checkpoints.push(start);
        entry::write_value(&mut self.tail, Tag::Checkpoint, checkpoint);
        if self.tail.len() >= SPILL {
            _ = self.write_tail();
        }
    }

    fn push_seal(&mut self, seal: &Seal) -> u32 {
        let start = self.next_entry();
        self.index.seals.push(start);
        entry::write_value(&mut self.tail, Tag::Seal, seal);
        if self.tail.len() >= SPILL {
            _ = self.write_tail();
        }
        self.index.seals.len() as u32 - 1
    }

    fn push_floor(&mut self, floor: &Floor) {
        for part in postcard::to_stdvec(floor).expect("plain data always serialises").chunks(SPILL) {
            let start = self.next_entry();
            self.index.floor.push(start);
            entry::write_value(&mut self.tail, Tag::Floor, &part);
        }
    }

    fn addresses(&self) -> u32 {
        self.index.addresses.len() as u32
    }

    fn keys(&self) -> u32 {
        self.index.keys.len() as u32
    }

    fn blocks(&self) -> u32 {
        self.index.blocks.len() as u32
    }

    fn checkpoints(&self) -> u32 {
        self.index.checkpoints.len() as u32
    }

    fn address(&self, account: Acct) -> Address {
        Address(self.entry(self.index.addresses[account.0 as usize]).array().expect(ROT))
    }

    fn key(&self, index: u32) -> (Acct, PublicKey) {
        self.entry(self.index.keys[index as usize]).value().expect(ROT)
    }

    #[inline]
    fn record(&self, at: Ref) -> Record {
        self.entry(self.index.blocks[at.0 as usize]).record().expect(ROT)
    }

    fn whole(&self, at: Ref) -> Option<Block> {
        self.attachment(at, Tag::Whole).map(|entry| entry.value().expect(ROT))
    }

    fn proof(&self, at: Ref) -> Option<Proof> {
        self.attachment(at, Tag::Proof).map(|entry| entry.value().expect(ROT))
    }

    fn seal(&self, index: u32) -> Seal {
        self.entry(self.index.seals[index as usize]).value().expect(ROT)
    }

    fn checkpoint(&self, index: u32) -> Checkpoint {
        self.entry(self.index.checkpoints[index as usize]).value().expect(ROT)
    }

    fn blocks_before(&self, checkpoint: u32) -> u32 {
        self.index.blocks.partition_point(|start| *start < self.index.checkpoints[checkpoint as usize]) as u32
    }

    fn floor(&self) -> Option<Floor> {
        let parts = self.index.floor.iter().map(|start| self.entry(*start).value::<Vec<u8>>().expect(ROT));
        let bytes = parts.collect::<Vec<_>>().concat();
        (!bytes.is_empty()).then(|| postcard::from_bytes(&bytes).expect(ROT))
    }
}

fn units(bytes: usize) -> u32 {
    u32::try_from(bytes / UNIT).expect("a log is under 64 GiB")
}

/// Each CRC goes on from the last, so that a stale group left by a crash cannot pass for a new one.
fn crc(before: u32, bytes: &[u8]) -> u32 {
    let mut hasher = crc32fast::Hasher::new_with_initial(before);
    hasher.update(bytes);
    hasher.finalize()
}

fn commit(crc: u32, is_partial: bool) -> [u8; 12] {
    std::array::from_fn(|i| if i < 4 { crc.to_le_bytes()[i] } else { COMMIT_MARKS[usize::from(is_partial)][i - 4] })
}
