//! A large bundle as *slices*: bundles of whole accounts, which a reader checks and admits while the next is arriving.
//!
//! The bytes are [`SLICED`], the number of slices, the length of each in four bytes, and the slices. A slice names the
//! blocks of earlier ones as held, and those of later ones by their whole ids. `journal/slices.md` has the measurements.

use std::ops::Range;

use kestrel_lattice::{BlockStore, Lattice, Ref};

use super::grouping::Trade;
use super::{Draft, Extraction, blocks_in};
use crate::{Config, MissingSet};

/// No other bundle starts with this.
const SLICED: u8 = 0x80;
pub(super) const MOST_SLICES: usize = 8;
/// A bundle is sliced only if it has one part in so many of the blocks that a slice may have.
const LEAST_PART: usize = 11;

/// Where each slice is in a bundle of this size that starts with these bytes. None unless it is sliced.
pub fn places(start: &[u8], size: usize) -> Option<Vec<Range<usize>>> {
    let [SLICED, count, rest @ ..] = start else { return None };
    let lengths = rest.as_chunks().0.get(..usize::from(*count)).filter(|it| (2..=MOST_SLICES).contains(&it.len()))?;
    let (mut places, mut at) = (Vec::new(), 2 + size_of_val(lengths));
    for length in lengths {
        let end = at.checked_add(u32::from_le_bytes(*length) as usize).filter(|end| *end > at)?;
        places.push(at..end);
        at = end;
    }
    if at == size { Some(places) } else { None }
}

/// Packs a missing set in slices. Call [`Slicer::copy`] and [`Slicer::work`] in turn until it has ended.
pub struct Slicer {
    missing: MissingSet,
    config: Config,
    /// The slice of each missing block.
    slice_of: Vec<u8>,
    coded: Vec<Vec<u8>>,
    stage: Stage,
}

enum Stage {
    Reading(Trade),
    Grouping(Trade),
    /// The next slice is due, if there is one.
    Between,
    /// With the number of blocks that the slice must have.
    Copying(Box<Extraction>, usize),
    Coding(Box<Draft>),
    /// Slices would take too many more bytes.
    Unprofitable,
}

/// How far a [`Slicer`] has got.
pub enum Slicing {
    /// More is to be done.
    Unfinished,
    /// These blocks are better packed as one.
    Unprofitable,
    /// The bundle.
    Packed(Vec<u8>),
}

impl Slicer {
    /// False if the blocks are too few, or need checkpoints, each of which would name blocks of every slice.
    pub fn may_gain(lattice: &Lattice<impl BlockStore>, missing: &MissingSet, config: &Config) -> bool {
        let has_checkpoints = lattice.checkpoints_and_roll_ups_after(missing.checkpoint).next().is_some();
        !has_checkpoints && missing.blocks.len() > config.bundle_slice_blocks / LEAST_PART
    }

    /// Starts on blocks that may gain.
    pub fn new(lattice: &Lattice<impl BlockStore>, missing: MissingSet, config: Config) -> Self {
        let stage = Stage::Reading(Trade::new(lattice));
        Self { missing, config, slice_of: Vec::new(), coded: Vec::new(), stage }
    }

    /// The blocks that it packs, and the mark below which those are all that the peer is missing.
    pub fn missing(&self) -> &MissingSet {
        &self.missing
    }

    /// Does about as much work on the lattice as reading so many blocks.
    pub fn copy(&mut self, lattice: &Lattice<impl BlockStore>, blocks: usize) -> Slicing {
        self.stage = match std::mem::replace(&mut self.stage, Stage::Unprofitable) {
            Stage::Reading(mut trade) => {
                match trade.read(lattice, &self.missing.blocks, blocks_in(lattice, &self.missing.blocks, blocks)) {
                    true => Stage::Grouping(trade),
                    false => Stage::Reading(trade),
                }
            }
            Stage::Between => match self.next_slice() {
                Some(slice) => {
                    let count = slice.blocks.len();
                    Stage::Copying(Box::new(Extraction::new(lattice, slice)), count)
                }
                None => return Slicing::Packed(self.join()),
            },
            Stage::Copying(mut extraction, count) => match extraction.advance(lattice, blocks) {
                Some(draft) if draft.blocks() == count => Stage::Coding(Box::new(draft)),
                // A later slice would name the blocks that this one has left out as held.
                Some(_) => return Slicing::Unprofitable,
                None => Stage::Copying(extraction, count),
            },
            Stage::Unprofitable => return Slicing::Unprofitable,
            heavy => heavy,
        };
        Slicing::Unfinished
    }

    /// How many blocks the next [`Slicer::work`] has to deal with.
    pub fn blocks_to_work_on(&self) -> usize {
        match &self.stage {
            Stage::Grouping(_) => self.missing.blocks.len(),
            Stage::Coding(draft) => draft.blocks(),
            _ => 0,
        }
    }

    /// Does the heavy work that is due, which needs no lattice.
    pub fn work(&mut self) {
        self.stage = match std::mem::replace(&mut self.stage, Stage::Unprofitable) {
            Stage::Grouping(trade) => match trade.slices(&self.config) {
                Some(slice_of) => {
                    self.slice_of = slice_of;
                    Stage::Between
                }
                None => Stage::Unprofitable,
            },
            Stage::Coding(draft) => {
                self.coded.push(draft.encode_at(self.config));
                Stage::Between
            }
            light => light,
        };
    }

    fn next_slice(&self) -> Option<MissingSet> {
        let number = self.coded.len() as u8;
        let those = |is_chosen: &dyn Fn(u8) -> bool| -> Vec<Ref> {
            let blocks = self.missing.blocks.iter().zip(&self.slice_of);
            blocks.filter(|(_, slice)| is_chosen(**slice)).map(|(at, _)| *at).collect()
        };
        let blocks = those(&|slice| slice == number);
        if blocks.is_empty() {
            return None;
        }
        Some(MissingSet { in_later_slices: those(&|slice| slice > number), ..self.missing.with(blocks) })
    }

    fn join(&mut self) -> Vec<u8> {
        let mut bytes = vec![SLICED, self.coded.len() as u8];
        bytes.extend(self.coded.iter().flat_map(|slice| (slice.len() as u32).to_le_bytes()));
        bytes.extend(std::mem::take(&mut self.coded).into_iter().flatten());
        bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_lengths_that_add_up_make_slices() {
        let start = |lengths: &[u32]| -> Vec<u8> {
            [SLICED, lengths.len() as u8].into_iter().chain(lengths.iter().flat_map(|it| it.to_le_bytes())).collect()
        };
        assert_eq!(places(&start(&[5, 7]), 22), Some(vec![10..15, 15..22]));
        for (lengths, size) in [(&[5, 7][..], 23), (&[12], 18), (&[0, 12], 22), (&[1; 9], 47), (&[u32::MAX; 2], 8)] {
            assert_eq!(places(&start(lengths), size), None, "{lengths:?}");
        }
        assert_eq!(places(&start(&[5, 7])[..9], 22), None);
    }
}
