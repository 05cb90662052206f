//! Choosing the cut: a number of blocks such that the two logs hardly differ up to there, in whatever order.
//!
//! One end sends count sketches (Alon, Matias and Szegedy) of its log at several cuts. The other compares its own,
//! which estimates how many blocks differ at each. It takes the cheapest cut, or answers with finer cuts just above it.

use std::hint::black_box;

use kestrel_lattice::{BlockStore, Lattice, Ref};
use serde::{Deserialize, Serialize};

use super::Error;
use super::frame::Hello;
use super::view::{BATCH, View, mix};

/// An estimate is then good to about a third.
const COUNTERS: usize = 16;
const FINER_CUTS: u32 = 64;
/// Cutting this much too low costs about as much as finer sketches and their trip.
const CLOSE_ENOUGH: u32 = 1024;
/// Each end sends at most this many lists of finer sketches.
const MOST_FINER: u32 = 2;
/// The bytes that it costs for a block to differ below the cut. An account that changed above it costs about one.
const COST_BELOW: u64 = 30;
/// The bytes that it costs to list a newcomer, and for the IBLT to find an account.
const COST_LISTED: u64 = 8;
const COST_FOUND: u64 = 25;
/// Up to this many changed accounts, telling of them all takes less time than the trip that it saves.
const FEW_CHANGED: u32 = 4096;

/// Where to cut, and what to expect there.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(super) struct Cut {
    pub blocks: u32,
    /// About how many blocks of the two bases differ.
    pub distance: u32,
    /// The *newcomers*, accounts opened above the cut, are listed instead of having their `open` in the base. That is
    /// cheaper if they are mostly at one end only.
    pub lists_newcomers: bool,
    /// The end that chose it has changed so few accounts that it tells of them all at once, heights included.
    pub is_brief: bool,
}

/// A count sketch: each block adds 1 or -1 to one counter.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
struct Sketch([i16; COUNTERS]);

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Sketches {
    /// Of every `open`, wherever it is.
    opens: Sketch,
    /// Ascending cuts, each with a sketch of the blocks between it and the cut before.
    parts: Vec<(u32, Sketch)>,
}

pub(super) enum Choice {
    Finer(Sketches),
    Cut(Cut),
}

/// The log, reduced to what sketches need.
pub(super) struct Log {
    /// The lattice has evicted the blocks below this, so only how many have each value is known. No cut is chosen
    /// among them.
    evicted: u32,
    evicted_counts: Box<[u32; 256]>,
    /// For each later block a value: its counter and sign, and the flags below.
    blocks: Vec<u8>,
    opens: Sketch,
    slots: u32,
    finer: u32,
    /// How many blocks are final. In whatever order each got them, two logs often begin with just those of one.
    settled: u32,
}

/// Part of the log, and how many of its blocks have each flag.
#[derive(Default)]
struct Stretch {
    sketch: Sketch,
    opens: u32,
    lasts: u32,
}

const COUNTER: u8 = 2 * COUNTERS as u8 - 1;
/// Another block had its place first. Counting it would make k rivals look like k * k differences.
const RIVAL: u8 = 1 << 5;
const OPENS: u8 = 1 << 6;
/// Nothing later in the log is in its account.
const LAST: u8 = 1 << 7;

/// The leader's cuts. Nothing is known yet, so they lie at doubling distances from the end of its log. Where they are
/// close enough to need no finer ones, there is one more between each two.
pub(super) fn first_cuts(mark: u32) -> Vec<u32> {
    let further = |back: &u32| match back.is_power_of_two() {
        true if (128..4 * CLOSE_ENOUGH).contains(back) => Some(back + back / 2),
        _ => (back + 1).checked_next_power_of_two(),
    };
    let distances: Vec<u32> = std::iter::successors(Some(32), further).take_while(|back| *back < mark).collect();
    let inner = distances.into_iter().rev().map(|back| mark - back);
    std::iter::once(0).chain(inner).chain([u32::MAX]).collect()
}

impl Log {
    /// A block is sketched by its account and sequence number, which needs no read from the store.
    pub fn new(lattice: &Lattice<impl BlockStore>, view: &View) -> Self {
        let evicted = lattice.evicted().min(view.mark);
        let mut log = Self {
            evicted,
            evicted_counts: Box::new([0; 256]),
            blocks: vec![0; (view.mark - evicted) as usize],
            opens: Sketch::default(),
            slots: view.len() as u32,
            finer: 0,
            settled: view.mark.saturating_sub(lattice.provisional()),
        };
        let (salt, mut chains) = (view.salt(), Vec::new());
        for start in (0..view.len()).step_by(BATCH) {
            chains.extend((start..view.len()).take(BATCH).map(|slot| view.chain(lattice, slot)));
            // Fetches all these chains from memory at once, where the loop below would wait for each in turn.
            black_box(chains.iter().flatten().flat_map(|chain| [chain.first(), chain.last()]).max());
            for (slot, chain) in (start..).zip(chains.drain(..)) {
                let seed = mix(view.prefix(slot) ^ salt);
                match chain {
                    Some(chain) => {
                        // Those that are not on the heap are all evicted, so their numbers are not needed.
                        let archived = (0..chain.archived()).map(|seq| (seq, Ref(0)));
                        log.add(seed, archived.chain((chain.archived()..).zip(chain.iter_from(chain.archived()))));
                    }
                    None => {
                        let mut blocks: Vec<(u32, Ref)> = view.blocks_from(lattice, slot, 0).collect();
                        blocks.sort_unstable();
                        log.add(seed, blocks.into_iter());
                    }
                }
            }
        }
        log
    }

    /// Sketches at these cuts, and at one where the final blocks end if that is far from the end of the log.
    pub fn sketches_about(&self, mut cuts: Vec<u32>) -> Sketches {
        // Finer cuts go between the best one and the next, so no two may be equal.
        if self.mark() - self.settled > 4 * CLOSE_ENOUGH && !cuts.contains(&self.settled) {
            cuts.insert(cuts.partition_point(|cut| *cut < self.settled), self.settled);
        }
        cuts.retain(|cut| self.can_cut_at(*cut));
        self.sketches(&cuts)
    }

    pub fn sketches(&self, cuts: &[u32]) -> Sketches {
        let starts = std::iter::once(&0).chain(cuts);
        let parts = starts.zip(cuts).map(|(start, cut)| (*cut, self.between(*start, *cut).sketch)).collect();
        Sketches { opens: self.opens, parts }
    }

    pub fn choose(&mut self, theirs: &Sketches, peer: &Hello) -> Result<Choice, Error> {
        let parts = &theirs.parts;
        if parts.len() > FINER_CUTS as usize + 2 || !parts.is_sorted_by_key(|(cut, _)| cut) {
            return Err(Error::Malformed);
        }
        let mark = self.mark();
        let (mut apart, mut start, mut saved) = (Sketch::default(), 0, 0);
        let mut costs = Vec::new();
        for (index, (cut, their_part)) in parts.iter().enumerate() {
            let ours = self.between(start, *cut);
            apart = apart.plus(&ours.sketch, 1).plus(their_part, -1);
            saved += u64::from(ours.lasts);
            // A block above the cut costs a little even in an account that has changed anyway.
            let worth = saved + u64::from(mark.min(*cut) / 8);
            let cost = if self.can_cut_at(*cut) { (COST_BELOW * apart.size()) as i64 - worth as i64 } else { i64::MAX };
            costs.push((cost, index, apart.size()));
            start = *cut;
        }
        let (_, best, distance) = costs.into_iter().min().ok_or(Error::Malformed)?;

        let cut = parts[best].0;
        let width = parts.get(best + 1).map_or(0, |(next, _)| mark.min(peer.blocks).min(*next).saturating_sub(cut));
        if width > CLOSE_ENOUGH && self.finer < MOST_FINER {
            self.finer += 1;
            let step = |index| cut + (u64::from(width) * u64::from(index) / u64::from(FINER_CUTS)) as u32;
            return Ok(Choice::Finer(self.sketches_about((0..=FINER_CUTS).map(step).collect())));
        }
        let peer_only = self.opens.plus(&theirs.opens, -1).size();
        let newcomers = self.slots.max(peer.slots).saturating_sub(self.between(0, cut).opens);
        let lists_newcomers = COST_LISTED * u64::from(newcomers) < COST_FOUND * peer_only;
        let distance = (distance + if lists_newcomers { 0 } else { peer_only }).try_into().unwrap_or(u32::MAX);
        let is_brief = self.between(cut, mark).lasts <= FEW_CHANGED;
        Ok(Choice::Cut(Cut { blocks: cut, distance, lists_newcomers, is_brief }))
    }

    fn add(&mut self, seed: u64, blocks: impl Iterator<Item = (u32, Ref)>) {
        let (mut last, mut last_seq) = ((Ref(0), 0), None);
        blocks.for_each(|(seq, at)| {
            let mut block = mix(seed.wrapping_add(seq.into())) as u8 & COUNTER;
            if last_seq.replace(seq) == Some(seq) {
                block = RIVAL;
            } else if seq == 0 {
                self.opens.add(block, 1);
                block |= OPENS;
            }
            match at.0.checked_sub(self.evicted) {
                Some(index) => self.blocks[index as usize] = block,
                None => self.evicted_counts[usize::from(block)] += 1,
            }
            last = if at >= last.0 { (at, block) } else { last };
        });
        match last.0.0.checked_sub(self.evicted) {
            Some(index) => self.blocks[index as usize] |= LAST,
            None => {
                self.evicted_counts[usize::from(last.1)] -= 1;
                self.evicted_counts[usize::from(last.1 | LAST)] += 1;
            }
        }
    }

    fn mark(&self) -> u32 {
        self.evicted + self.blocks.len() as u32
    }

    fn can_cut_at(&self, cut: u32) -> bool {
        cut == 0 || cut >= self.evicted
    }

    fn between(&self, start: u32, end: u32) -> Stretch {
        let mut counts = if start < self.evicted && self.evicted <= end { *self.evicted_counts } else { [0; 256] };
        let [start, end] = [start, end].map(|cut| cut.saturating_sub(self.evicted) as usize);
        for block in self.blocks.iter().take(end).skip(start) {
            counts[usize::from(*block)] += 1;
        }
        let mut stretch = Stretch::default();
        for (block, count) in (0..=u8::MAX).zip(counts) {
            stretch.sketch.add(block & COUNTER, if block & RIVAL == 0 { count as i16 } else { 0 });
            stretch.opens += if block & OPENS == 0 { 0 } else { count };
            stretch.lasts += if block & LAST == 0 { 0 } else { count };
        }
        stretch
    }
}

impl Sketch {
    fn add(&mut self, counter_and_sign: u8, count: i16) {
        let counter = &mut self.0[usize::from(counter_and_sign >> 1)];
        *counter = if counter_and_sign & 1 == 0 { counter.wrapping_add(count) } else { counter.wrapping_sub(count) };
    }

    fn plus(self, other: &Self, sign: i16) -> Self {
        Self(std::array::from_fn(|index| self.0[index].wrapping_add(other.0[index].wrapping_mul(sign))))
    }

    /// About how many blocks were added. Those in both of two sketches cancel in their difference.
    fn size(&self) -> u64 {
        self.0.iter().map(|counter| u64::from(counter.unsigned_abs()).pow(2)).sum()
    }
}
