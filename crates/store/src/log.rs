//! The log of blocks: the lattice's shelf, on a disk.
//!
//! It is a row of segments, of which only the last is written. A device that keeps everything has just that one. One
//! that prunes closes it now and then, so that a [`crate::Sweep`] can give up what is not needed, a little at a time.

use std::io;

use kestrel_lattice::{Acct, Address, Block, Checkpoint, Floor, Network, Proof, PublicKey, Record, Ref, Seal, Shelf};

use crate::brief::Brief;
use crate::entry::{self, Entry, RECORD, Tag, UNIT};
use crate::index::List;
use crate::recovery::{self, DRAFT, Found, OPEN};
use crate::segment::{Head, ROT, SPILL, Segment, units};
use crate::{Disk, Error, File, rest};

/// A signature covers its ancestors, so only heads need theirs. But a bundle is bounded, and can only end where every
/// head has a proof. So such a moment is noted about once in this many blocks, and its heads keep them. One bundle holds
/// that many of 400,000 accounts.
const STRETCH: u32 = 1 << 21;

/// A [`Shelf`] that outlasts a crash. Reads panic if a file changes underneath.
pub struct Log<F> {
    network: Network,
    pub(crate) closed: Vec<Segment<F>>,
    pub(crate) open: Segment<F>,
    /// Commits are partial for now.
    is_in_parts: bool,
    /// What recovery found of a bundle whose last part was never committed.
    rest: Option<Vec<u8>>,
    dropped: usize,
}

impl<F: File> Log<F> {
    /// Opens or starts the log of `network`, and cuts off whatever a crash or the disk has spoiled.
    pub fn open(disk: &mut impl Disk<File = F>, network: &Network) -> Result<Self, Error> {
        disk.remove(DRAFT);
        let Found { mut closed, mut open, leftovers, rest, dropped, is_corrupt } = recovery::find(disk, true)?;
        if let Some(first) = closed.iter().chain([&open]).find(|segment| segment.written > 0)
            && first.network()? != *network
        {
            return Err(Error::OtherNetwork);
        }
        if is_corrupt {
            tracing::error!(dropped, "the log of blocks is corrupt; repairing it from peers");
        }
        // From the end backwards, so that a crash on the way leaves the fault to be found again.
        open.cut_rubbish()?;
        leftovers.iter().for_each(|name| disk.remove(name));
        if is_corrupt && disk.names()?.iter().any(|name| leftovers.contains(name)) {
            return Err(io::Error::other("a spoiled part of the log cannot be deleted").into());
        }
        if let Some(last) = closed.last_mut().filter(|last| !last.rubbish().is_empty()) {
            last.file = disk.open(&recovery::name(last.head.id))?;
            last.cut_rubbish()?;
        }
        if open.written == 0 {
            open = Segment::start(open.file, network, closed.last().map(next_head).unwrap_or_default(), rest.is_some());
        }
        let mut log = Self { network: network.clone(), closed, open, is_in_parts: rest.is_some(), rest, dropped };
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
        let Found { closed, mut open, rest, dropped, .. } = recovery::find(disk, false)?;
        let network = closed.first().unwrap_or(&open).network()?;
        if let Some(last) = closed.last().filter(|_| open.written == 0) {
            open = Segment::start(open.file, &network, next_head(last), rest.is_some());
        }
        Ok((network.clone(), Self { network, closed, open, is_in_parts: rest.is_some(), rest, dropped }))
    }

    /// How many bytes it takes.
    pub fn size(&self) -> u64 {
        self.segments().map(|segment| segment.size() as u64).sum()
    }

    /// Writes all that was pushed, as one group. If that fails it stays in memory, for the next try.
    pub fn commit(&mut self) -> io::Result<()> {
        self.open.commit(self.is_in_parts)
    }

    /// Lets a large bundle be committed a part at a time. `rest` is what it takes to finish that after a crash, and is
    /// durable when this returns. The log must be synced. After an error, the bundle must go in as one group.
    pub fn begin_parts(&mut self, disk: &mut impl Disk, rest: &[u8]) -> io::Result<()> {
        if !self.is_durably_whole() {
            return Err(io::Error::other("the end of the last bundle is not durable yet"));
        }
        rest::write(disk, self.open.whole, rest).inspect_err(|_| rest::remove(disk))?;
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
        self.open.sync()
    }

    /// Closes the last segment and starts another, if it is committed and has `size` bytes or a floor, or ends a
    /// stretch. After an error the caller must stop.
    pub fn roll(&mut self, disk: &mut impl Disk<File = F>, size: u64) -> io::Result<()> {
        let (stretch, has_floor) = (self.end_of_stretch(), !self.open.list(List::Floors).starts.is_empty());
        let is_due = self.open.size() as u64 >= size || has_floor || stretch.is_some();
        if !is_due || self.open.written != self.open.size() || self.open.written != self.open.committed.0 {
            return Ok(());
        }
        self.sync()?;
        disk.rename(OPEN, &recovery::name(self.open.head.id))?;
        let mut head = next_head(&self.open);
        head.stretches.extend(stretch);
        let mut next = Segment::start(disk.open(OPEN)?, &self.network, head, self.is_in_parts);
        next.set_caught_up(self.open.caught_up);
        self.open.close();
        self.closed.push(std::mem::replace(&mut self.open, next));
        // On a full disk it waits for the next commit.
        self.commit().map_or(Ok(()), |()| self.sync())
    }

    /// Whether the node has once had all that a peer had, since it was empty or damaged.
    pub fn is_caught_up(&self) -> bool {
        self.open.caught_up
    }

    /// Changes that, as of the next commit.
    pub fn set_caught_up(&mut self, caught_up: bool) {
        self.open.set_caught_up(caught_up);
    }

    /// How many bytes recovery would not believe.
    pub fn dropped(&self) -> usize {
        self.dropped
    }

    /// If the stretch at hand is full, the last moment in it at which no bundle was partly in the log.
    fn end_of_stretch(&self) -> Option<u32> {
        let start = self.open.head.stretches.last().copied().unwrap_or(0);
        let (place, (end, _)) = recovery::last_whole(&self.closed, &self.open);
        let moment = || self.closed.get(place).unwrap_or(&self.open).blocks_before(units(end));
        (self.blocks().saturating_sub(start) >= STRETCH).then(moment).filter(|moment| *moment > start)
    }

    fn is_durably_whole(&self) -> bool {
        !self.is_in_parts && self.open.whole == self.open.committed && self.open.synced >= self.open.whole.0
    }

    fn segments(&self) -> impl Iterator<Item = &Segment<F>> {
        self.closed.iter().chain([&self.open])
    }

    /// An entry's segment, and where in that it starts.
    #[inline]
    fn locate(&self, list: List, number: u32) -> (&Segment<F>, u32) {
        let segment = match number >= self.open.list(list).first {
            true => &self.open,
            false => &self.closed[self.closed.partition_point(|segment| segment.list(list).end <= number)],
        };
        (segment, segment.list(list).start(number).expect("what is needed is never given up"))
    }

    #[inline]
    fn entry(&self, list: List, number: u32) -> Entry<'_> {
        let (segment, start) = self.locate(list, number);
        segment.entry(start)
    }

    fn brief(&self, checkpoint: u32) -> Brief {
        let (segment, start) = self.locate(List::Checkpoints, checkpoint);
        Brief::read(segment, segment.entry(start))
    }

    /// The entry with this tag, among those that follow a block's record.
    fn attachment(&self, block: Ref, tag: Tag) -> Option<Entry<'_>> {
        let (segment, start) = self.locate(List::Blocks, block.0);
        segment.attachments(start).find(|entry| entry.tag == tag)
    }

    /// The numbers of the entries of the last floor. Each entry says how many of those come before it.
    pub(crate) fn floor_parts(&self) -> std::ops::Range<u32> {
        let end = self.open.list(List::Floors).end;
        let first = |last: u32| last - self.entry(List::Floors, last).value::<u32>().expect(ROT);
        end.checked_sub(1).map_or(0, first)..end
    }
}

impl<F: File> Shelf for Log<F> {
    fn push_address(&mut self, address: &Address) {
        entry::write(self.open.push(List::Addresses), Tag::Address, &[&address.0]);
    }

    fn push_key(&mut self, account: Acct, key: &PublicKey) {
        entry::write_value(self.open.push(List::Keys), Tag::Key, &(account, key));
    }

    fn push_block(&mut self, record: &Record, whole: Option<&Block>, proof: Option<&Proof>) {
        let tail = self.open.push(List::Blocks);
        entry::write_record(tail, record);
        if let Some(proof) = proof {
            entry::write_value(tail, Tag::Proof, proof);
        }
        if let Some(whole) = whole {
            entry::write_value(tail, Tag::Whole, whole);
        }
    }

    fn push_checkpoint(&mut self, checkpoint: &Checkpoint) {
        self.open.push_value(List::Checkpoints, Tag::Checkpoint, checkpoint);
    }

    fn push_seal(&mut self, seal: &Seal) -> u32 {
        self.open.push_value(List::Seals, Tag::Seal, seal);
        self.open.list(List::Seals).end - 1
    }

    fn push_floor(&mut self, floor: &Floor) {
        for part in (0_u32..).zip(postcard::to_stdvec(floor).expect("plain data always serialises").chunks(SPILL)) {
            self.open.push_value(List::Floors, Tag::Floor, &part);
        }
    }

    fn addresses(&self) -> u32 {
        self.open.list(List::Addresses).end
    }

    fn keys(&self) -> u32 {
        self.open.list(List::Keys).end
    }

    fn blocks(&self) -> u32 {
        self.open.list(List::Blocks).end
    }

    fn checkpoints(&self) -> u32 {
        self.open.list(List::Checkpoints).end
    }

    fn stored_blocks(&self) -> impl Iterator<Item = Ref> {
        self.segments().flat_map(|segment| segment.list(List::Blocks).numbers()).map(Ref)
    }

    fn stored_checkpoints(&self) -> impl Iterator<Item = u32> {
        let floor = self.floor().map_or(0, |floor| floor.stamp.number);
        let stored = self.segments().flat_map(|segment| segment.list(List::Checkpoints).numbers());
        stored.filter(move |index| floor == 0 || !self.brief(*index).is_below(floor))
    }

    fn address(&self, account: Acct) -> Address {
        Address(self.entry(List::Addresses, account.0).array().expect(ROT))
    }

    fn key(&self, index: u32) -> (Acct, PublicKey) {
        self.entry(List::Keys, index).value().expect(ROT)
    }

    #[inline]
    fn record(&self, at: Ref) -> Record {
        self.entry(List::Blocks, at.0).record().expect(ROT)
    }

    fn warm(&self, blocks: &[Ref]) {
        let located = blocks.iter().map(|at| self.locate(List::Blocks, at.0));
        let records: Vec<&[u8]> = located.map(|(segment, start)| segment.bytes_from(start as usize * UNIT)).collect();
        std::hint::black_box(records.iter().fold(0, |sum, record| sum ^ record[0] ^ record[RECORD - 1]));
    }

    fn whole(&self, at: Ref) -> Option<Block> {
        self.attachment(at, Tag::Whole).map(|entry| entry.value().expect(ROT))
    }

    fn proof(&self, at: Ref) -> Option<Proof> {
        self.attachment(at, Tag::Proof).map(|entry| entry.value().expect(ROT))
    }

    fn seal(&self, index: u32) -> Seal {
        self.entry(List::Seals, index).value().expect(ROT)
    }

    fn checkpoint(&self, index: u32) -> Checkpoint {
        self.brief(index).spell_out(self)
    }

    fn blocks_before(&self, checkpoint: u32) -> u32 {
        let (segment, start) = self.locate(List::Checkpoints, checkpoint);
        segment.blocks_before(start)
    }

    fn floor(&self) -> Option<Floor> {
        let parts = self.floor_parts().map(|part| self.entry(List::Floors, part).value::<(u32, &[u8])>().expect(ROT).1);
        let bytes = parts.collect::<Vec<_>>().concat();
        (!bytes.is_empty()).then(|| postcard::from_bytes(&bytes).expect(ROT))
    }
}

/// The head of the segment that follows this one.
fn next_head<F: File>(last: &Segment<F>) -> Head {
    let stretches = last.head.stretches.clone();
    Head { id: last.head.next_id(), merged: 0, relies_on: 0, firsts: last.ends(), stretches }
}
