//! Giving up what the lattice does not need, one closed segment at a time.
//!
//! What stays of it is copied to a draft, which is synced and renamed over it. Nothing is renumbered, so a crash leaves
//! the same log either way, and the disk needs room for one segment more, whatever the size of the log.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;

use kestrel_lattice::{Acct, Lattice, Need, Needs, Ref};

use crate::brief::Brief;
use crate::entry::{self, Tag, UNIT};
use crate::index::List;
use crate::recovery::{self, DRAFT};
use crate::segment::{Head, ROT, SPILL, Segment};
use crate::{Disk, File, Log};

/// So many entries of a list are looked at, to guess how much of it is needed.
const SAMPLES: usize = 128;
/// A segment goes along with its neighbour's sweep if it is under one part in so many of a full one.
const SCRAP: u64 = 16;

/// Which closed segments to sweep. It holds until the floor or the closed segments change.
pub struct Plan {
    sieve: Sieve,
    places: Range<usize>,
    relies_on: u32,
    /// About how many hundredths of the best of them would go.
    pub gain: u64,
}

/// A sweep under way. The log is used and grows between its steps, but must not get a new floor.
pub struct Sweep<F> {
    plan: Plan,
    draft: Segment<F>,
    /// The segment at hand, and how many of each of its lists' entries have been looked at.
    place: usize,
    seen: [usize; List::ALL.len()],
    kept: Vec<u8>,
}

/// How large a sweep would leave each segment, by its id and size and the floor and the mark that this depends on.
/// So once its stretch has ended, a segment is looked into only after a new floor.
#[derive(Default)]
pub struct Guesses(BTreeMap<(u32, usize, u32, u32), u64>);

struct Sieve {
    needs: Needs,
    /// The numbers of the entries of the last floor.
    floor: Range<u32>,
}

impl Plan {
    /// Finds the segment with the largest share to give up, and the scraps beside it that fit in `size` bytes too.
    /// The heads among the blocks below `mark` keep their proofs.
    pub fn best<F: File>(
        lattice: &Lattice<Log<F>>,
        owner: Option<Acct>,
        mark: u32,
        size: u64,
        guesses: &mut Guesses,
    ) -> Option<Self> {
        let log = lattice.shelf();
        // Only what is closed is relied on, since only that can be mended. A bundle that is going in is left alone.
        let sweepable = &log.closed[..recovery::last_whole(&log.closed, &log.open).0];
        let (last, floor) = (sweepable.last()?, log.floor_parts());
        if last.list(List::Floors).end < floor.end {
            return None;
        }
        let mark = mark.min(last.list(List::Blocks).end);
        let marks = log.open.head.stretches.iter().copied().filter(|end| *end < mark).chain([mark]).collect();
        let sieve = Sieve { needs: Needs { owner, marks }, floor };

        let known = std::mem::take(&mut guesses.0);
        let mut guess = |segment: &Segment<F>| {
            let own_mark = sieve.needs.marks.iter().find(|mark| **mark >= segment.list(List::Blocks).end);
            let key = (segment.head.id, segment.size(), sieve.floor.end, own_mark.copied().unwrap_or(mark));
            *guesses.0.entry(key).or_insert(known.get(&key).copied().unwrap_or_else(|| sieve.guess(lattice, segment)))
        };
        let sizes: Vec<_> = sweepable.iter().map(|segment| (segment.size() as u64, guess(segment))).collect();
        let gains = sizes.iter().map(|(before, after)| 100 * before.saturating_sub(*after) / before);
        let (best, gain) = gains.enumerate().max_by_key(|(place, gain)| (*gain, std::cmp::Reverse(*place)))?;
        let (mut places, mut total) = (best..best + 1, sizes[best].1);
        // Without merging, there would be a file for every hour of the past.
        let mut joins = |(_, after): &&(u64, u64)| {
            let joins = *after <= size / SCRAP && total + after <= size;
            total += if joins { *after } else { 0 };
            joins
        };
        places.start -= sizes[..best].iter().rev().take_while(&mut joins).count();
        places.end += sizes[best + 1..].iter().take_while(&mut joins).count();
        Some(Self { sieve, places, relies_on: last.head.next_id(), gain })
    }
}

impl<F: File> Sweep<F> {
    /// Starts the draft.
    pub fn begin(disk: &mut impl Disk<File = F>, lattice: &Lattice<Log<F>>, plan: Plan) -> io::Result<Self> {
        let old = &lattice.shelf().closed[plan.places.clone()];
        let (first, last) = (&old[0].head, &old[old.len() - 1].head);
        let head = Head {
            id: first.id,
            merged: last.next_id() - first.id - 1,
            relies_on: plan.relies_on,
            firsts: first.firsts,
            stretches: last.stretches.clone(),
        };
        let mut file = disk.open(DRAFT)?;
        file.truncate(0)?;
        let draft = Segment::start(file, lattice.network(), head, true);
        Ok(Self { place: plan.places.start, plan, draft, seen: Default::default(), kept: Vec::new() })
    }

    /// Looks at about so many bytes. True once the draft has all that it should, and is durable.
    pub fn step(&mut self, lattice: &Lattice<Log<F>>, bytes: usize) -> io::Result<bool> {
        let mut work = 0;
        while work < bytes {
            let old = &lattice.shelf().closed[self.place];
            let next = |list: List| Some((*old.list(list).starts.get(self.seen[list as usize])?, list));
            if let Some((start, list)) = List::ALL.into_iter().filter_map(next).min_by_key(|(start, _)| *start) {
                work += self.copy(lattice, old, list, start)?;
            } else if self.place + 1 < self.plan.places.end {
                (self.place, self.seen) = (self.place + 1, Default::default());
            } else {
                List::ALL.into_iter().zip(old.ends()).for_each(|(list, end)| self.draft.skip_to(list, end));
                self.draft.commit(old.whole != old.committed)?;
                return self.draft.sync().map(|()| true);
            }
        }
        Ok(false)
    }

    /// Puts the draft in the place of what it was copied from. After an error the caller must stop.
    pub fn finish(mut self, disk: &mut impl Disk<File = F>, log: &mut Log<F>) -> io::Result<()> {
        // What made the rest needless may not be durable yet.
        log.sync()?;
        disk.rename(DRAFT, &recovery::name(self.draft.head.id))?;
        self.draft.close();
        log.closed
            .splice(self.plan.places, [self.draft])
            .skip(1)
            .for_each(|old| disk.remove(&recovery::name(old.head.id)));
        Ok(())
    }

    /// Deletes the draft.
    pub fn abandon(disk: &mut impl Disk<File = F>) {
        disk.remove(DRAFT);
    }

    /// Copies what is needed of a list's next entry. Returns about how much work that was.
    fn copy(&mut self, lattice: &Lattice<Log<F>>, old: &Segment<F>, list: List, start: u32) -> io::Result<usize> {
        let number = old.list(list).number(self.seen[list as usize]);
        self.seen[list as usize] += 1;
        self.kept.clear();
        self.plan.sieve.sift(lattice, old, (list, number, start), &mut self.kept);
        if !self.kept.is_empty() {
            self.draft.skip_to(list, number);
            self.draft.push(list).extend_from_slice(&self.kept);
        }
        // In a small group, a flipped bit is found sooner and more surely.
        if self.draft.size() - self.draft.committed.0 >= SPILL {
            self.draft.commit(true)?;
        }
        Ok(old.entry(start).bytes.len())
    }
}

impl Sieve {
    /// Writes what is needed of a numbered entry and of those that belong to it.
    fn sift<F: File>(
        &self,
        lattice: &Lattice<Log<F>>,
        segment: &Segment<F>,
        (list, number, start): (List, u32, u32),
        out: &mut Vec<u8>,
    ) {
        let entry = segment.entry(start);
        match list {
            List::Blocks => {
                let need = self.needs.block(lattice, Ref(number));
                out.extend_from_slice(if need > Need::Nothing { entry.bytes } else { &[] });
                let is_needed = |tag| need >= if tag == Tag::Proof { Need::All } else { Need::Unproved };
                segment
                    .attachments(start)
                    .filter(|it| is_needed(it.tag))
                    .for_each(|it| out.extend_from_slice(it.bytes));
            }
            List::Checkpoints => {
                let brief = Brief::read(segment, entry);
                if !brief.is_below(lattice.floor()) && self.needs.checkpoint(lattice, &brief.checkpoint) {
                    entry::write_value(out, Tag::Checkpoint, &brief.shorten(lattice, self.mark()));
                }
            }
            List::Seals if !self.needs.seal(lattice, number, &entry.value().expect(ROT)) => {}
            List::Floors if number < self.floor.start => {}
            List::Addresses | List::Keys | List::Seals | List::Floors => out.extend_from_slice(entry.bytes),
        }
    }

    fn mark(&self) -> u32 {
        *self.needs.marks.last().expect("a plan has a last mark")
    }

    /// About how large a segment would be after a sweep. It errs on the large side, since a gap may take an entry too.
    fn guess<F: File>(&self, lattice: &Lattice<Log<F>>, segment: &Segment<F>) -> u64 {
        let mut after = segment.size() as u64;
        for list in [List::Blocks, List::Checkpoints, List::Seals, List::Floors] {
            let index = segment.list(list);
            let samples = index.starts.len().min(if list == List::Blocks { SAMPLES } else { SAMPLES / 16 });
            let mut saved = 0;
            for sample in 0..samples {
                // Sends and receives alternate, so an even stride could see only one kind.
                let place = sample * index.starts.len() / samples + sample % (index.starts.len() / samples);
                let start = index.starts[place];
                let attachments = (list == List::Blocks).then(|| segment.attachments(start)).into_iter().flatten();
                let before: usize = attachments.chain([segment.entry(start)]).map(|entry| entry.bytes.len()).sum();
                let mut kept = Vec::new();
                self.sift(lattice, segment, (list, index.number(place), start), &mut kept);
                saved += before.saturating_sub(kept.len().max(UNIT)) as u64;
            }
            after = after.saturating_sub((saved * index.starts.len() as u64).checked_div(samples as u64).unwrap_or(0));
        }
        after
    }
}
