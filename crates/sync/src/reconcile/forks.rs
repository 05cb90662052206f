//! Finding where the suspects fork, by range-based set reconciliation (Meyer, 2023).
//!
//! A suspect's blocks are ordered by sequence number and then by fingerprint. In each step both ends summarise the same
//! ranges of that order, so a step takes half a round trip. A range with few blocks lists them, and is then decided.
//! A larger one gives the sum of their fingerprints, and is split if the sums differ.
//!
//! A cheat can sign any number of rivals, so the search is bounded. Each suspect has an equal share of each step, and
//! spends it on its lowest ranges. What is undecided after the last step is *deferred* to a later reconciliation. So
//! every other account is always settled, and each reconciliation makes progress in the cheat's too.

use std::ops::Range;

use kestrel_coder::{Coder, Number, Reader, Writer};
use kestrel_lattice::{BlockStore, Lattice, Ref};

use super::Error;
use super::findings::Findings;
use super::heights::is_above;
use super::iblt::{Found, Iblt};
use super::view::View;

/// With more suspects than this, or more of their blocks to read, an IBLT first filters out those that have not forked.
const FEW_SUSPECTS: usize = 3000;
const FEW_IN_DOUBT: u64 = 1 << 16;
/// A range with up to this many blocks lists them. In the first step it is one, since that most often decides the rest.
const LISTED: usize = 8;
/// A range is split into this many, unless the suspect's share of a step is fewer.
const PARTS: usize = 16;
/// The suspects share so many ranges in a step, which take about as long to send as a trip. Each gets a few at least.
const RANGES_A_STEP: usize = 256;
const LEAST_SHARE: usize = 4;
/// At the least share, this is enough to reach one block among a million rivals in a chain of a billion.
const MOST_STEPS: u32 = 32;
/// The most archived blocks to search. A peer that claims to have forked everywhere would have all history on the heap.
const MOST_ARCHIVED: u32 = 1 << 22;
/// Finding an archived block by its sequence number, and recomputing its hash, takes about as long as reading so many in order.
const READS_A_LOOK_UP: usize = 16;

/// An account that both ends have, and that flags could not settle.
#[derive(Clone, Copy)]
pub(super) struct Suspect {
    pub slot: usize,
    /// The cut, if the peer has the same base.
    pub cut: Option<u32>,
    /// The height of that base, or 0.
    pub base_height: u32,
    /// The lower of the two ends' heights: at least 1.
    pub common: u32,
}

pub(super) struct Search {
    findings: Findings,
    suspects: Vec<Suspect>,
    /// Each suspect's fingerprint below the common height, if the filter has needed them.
    fingerprints: Vec<u64>,
    /// How many suspects have been settled or given a tree, and how many archived blocks those trees have.
    begun: usize,
    archived: u32,
    trees: Vec<Tree>,
    /// How many steps we have written.
    pub steps: u32,
}

/// One suspect's search.
struct Tree {
    suspect: Suspect,
    /// Its blocks outside a shared base, in order, so that each comes after its prev.
    blocks: Vec<Node>,
    /// The ranges that are undecided, in order. Both ends have the same.
    ranges: Vec<Range<Position>>,
    /// How many of them this step asks about. Of the others it only says whether they have become empty.
    asked: usize,
}

/// A sequence number in the upper half, and a fingerprint in the lower.
type Position = u128;

#[derive(Clone, Copy)]
struct Node {
    position: Position,
    at: Ref,
    prev: Option<Ref>,
}

/// What an end has in a range, of the blocks that it does not know the peer to be missing.
enum Summary {
    List(Vec<u32>),
    Sum(u32),
    /// Something, in a range that is not asked about.
    NotEmpty,
}

impl Search {
    pub fn new((findings, suspects): (Findings, Vec<Suspect>)) -> Self {
        Self { findings, suspects, fingerprints: Vec::new(), begun: 0, archived: 0, trees: Vec::new(), steps: 0 }
    }

    /// Whether an IBLT of what each suspect has below the common height is cheaper than ranges.
    pub fn needs_filter(&self) -> bool {
        let in_doubt =
            self.suspects.iter().map(|suspect| u64::from(suspect.common.saturating_sub(suspect.base_height)));
        self.suspects.len() > FEW_SUSPECTS || in_doubt.sum::<u64>() > FEW_IN_DOUBT
    }

    /// Reads about so many more archived blocks for that IBLT, and returns it once that is all.
    pub fn filter(&mut self, lattice: &Lattice<impl BlockStore>, view: &View, mut slice: usize) -> Option<Iblt> {
        for suspect in &self.suspects[self.fingerprints.len()..] {
            if slice == 0 {
                return None;
            }
            if suspect.common <= view.archived(lattice, suspect.slot) {
                slice = slice.saturating_sub(READS_A_LOOK_UP);
            }
            self.fingerprints.push(view.below(lattice, suspect.slot, suspect.common));
        }
        let prefixes = self.suspects.iter().map(|suspect| view.prefix(suspect.slot));
        Some(Iblt::new(view.salt(), prefixes.zip(self.fingerprints.iter().copied()).collect(), 64))
    }

    /// If many of the suspects are forked, the filter costs more than it saves.
    pub fn is_worth_filtering(&self, cells: usize) -> bool {
        cells < self.suspects.len() / 5
    }

    /// Reads about so many more archived blocks of the suspects that may have forked, and says whether that is all.
    /// `filtered` has the suspects that differ below the common height, if that is known.
    pub fn begin(
        &mut self,
        lattice: &Lattice<impl BlockStore>,
        view: &View,
        filtered: Option<&Found>,
        slice: usize,
    ) -> Result<bool, Error> {
        let archived_before = self.archived;
        while let Some(&suspect) = self.suspects.get(self.begun) {
            if (self.archived - archived_before) as usize >= slice {
                return Ok(false);
            }
            let prefix = view.prefix(suspect.slot);
            if filtered.is_none_or(|found| found.different.binary_search(&prefix).is_ok()) {
                let archived = view.chain(lattice, suspect.slot).map_or(0, |chain| chain.archived());
                self.archived += archived.saturating_sub(suspect.base_height);
                if self.archived > MOST_ARCHIVED {
                    return Err(Error::TooLong);
                }
                self.trees.push(Tree::new(lattice, view, suspect));
            } else {
                self.findings.unshare_from(lattice, view, suspect.slot, suspect.common);
                self.findings.note_shared(suspect.slot, self.fingerprints[self.begun]);
            }
            self.begun += 1;
        }
        (self.suspects, self.fingerprints) = Default::default();
        Ok(true)
    }

    /// Our half of the next step. There is none if the search is over, or we have nothing left in any range.
    pub fn write(&mut self) -> Option<Vec<u8>> {
        if self.steps == MOST_STEPS {
            return None;
        }
        let is_empty = |tree: &Tree| tree.ranges.iter().all(|range| tree.within(range, &self.findings).is_empty());
        if self.trees.iter().all(is_empty) {
            self.decide_all();
            return None;
        }
        self.steps += 1;
        let (mut writer, mut counts) = (Writer::new(), Number::default());
        for tree in &self.trees {
            for (index, range) in tree.ranges.iter().enumerate() {
                Summary::of(&tree.within(range, &self.findings), tree.listed(index, self.steps))
                    .code(&mut writer, &mut counts);
            }
        }
        Some(writer.finish())
    }

    /// Takes the peer's half of the step.
    pub fn read(&mut self, bytes: &[u8]) -> Result<(), Error> {
        let (mut reader, mut counts) = (Reader::new(bytes), Number::default());
        for tree in self.trees.iter_mut().filter(|tree| !tree.ranges.is_empty()) {
            for (index, range) in std::mem::take(&mut tree.ranges).into_iter().enumerate() {
                let theirs = Summary::NotEmpty.code(&mut reader, &mut counts);
                if !tree.decide(&range, tree.listed(index, self.steps), &theirs, &mut self.findings) {
                    tree.ranges.push(range);
                }
            }
            reader.check()?;
            tree.unshare_descendants(&mut self.findings);
        }
        let active = self.trees.iter().filter(|tree| !tree.ranges.is_empty()).count();
        let share = (RANGES_A_STEP / active.max(1)).max(LEAST_SHARE);
        // At first only the lowest range is split: if it holds a plain fork, that empties all the others.
        let (most, parts) = (1 << self.steps.saturating_sub(3), PARTS.min(share));
        self.trees.iter_mut().for_each(|tree| tree.split((share / parts).min(most), parts));
        Ok(())
    }

    /// One end has nothing left in any range, which decides them all.
    pub fn decide_all(&mut self) {
        for tree in &mut self.trees {
            for range in std::mem::take(&mut tree.ranges) {
                tree.decide(&range, 0, &Summary::List(Vec::new()), &mut self.findings);
            }
            tree.unshare_descendants(&mut self.findings);
        }
    }

    /// Decides or defers every block that is left.
    pub fn finish(mut self) -> Findings {
        self.trees.iter().for_each(|tree| tree.finish(&mut self.findings));
        self.findings
    }
}

impl Tree {
    fn new(lattice: &Lattice<impl BlockStore>, view: &View, suspect: Suspect) -> Self {
        let Suspect { slot, cut, base_height, common } = suspect;
        // In a chain, the base is all that is below its height.
        let from = if view.chain(lattice, slot).is_some() { base_height } else { 0 };
        let in_doubt =
            view.blocks_from(lattice, slot, from).filter(|block| cut.is_none_or(|cut| is_above(cut, *block)));
        let node = |(seq, at)| {
            let position = start_of(seq) | Position::from(view.fingerprint(lattice, at));
            Node { position, at, prev: lattice.fields(at).prev }
        };
        let mut blocks: Vec<Node> = in_doubt.map(node).collect();
        blocks.sort_unstable_by_key(|node| node.position);

        // Most forks begin just above the base.
        let bounds = [0, base_height + 1, common].map(|seq| start_of(seq.min(common)));
        let ranges: Vec<_> = bounds.windows(2).map(|pair| pair[0]..pair[1]).filter(|range| !range.is_empty()).collect();
        Self { suspect, blocks, asked: ranges.len(), ranges }
    }

    /// How many blocks a range may list in this step, or 0 if it is not asked about.
    fn listed(&self, range: usize, step: u32) -> usize {
        if range >= self.asked {
            0
        } else if step == 1 {
            1
        } else {
            LISTED
        }
    }

    fn within(&self, range: &Range<Position>, findings: &Findings) -> Vec<Node> {
        let [start, end] =
            [range.start, range.end].map(|bound| self.blocks.partition_point(|node| node.position < bound));
        self.blocks[start..end].iter().copied().filter(|node| !findings.is_unshared(node.at)).collect()
    }

    /// Decides a range if the two summaries are enough for both ends to do so.
    fn decide(&self, range: &Range<Position>, listed: usize, theirs: &Summary, findings: &mut Findings) -> bool {
        let nodes = self.within(range, findings);
        let held = match (Summary::of(&nodes, listed), theirs) {
            (Summary::Sum(ours), Summary::Sum(theirs)) => return ours == *theirs,
            (Summary::List(_), Summary::List(theirs)) => theirs,
            (_, Summary::List(theirs)) if theirs.is_empty() => theirs,
            _ => return nodes.is_empty(),
        };
        findings.unshare(nodes.iter().filter(|node| !held.contains(&node.short())).map(|node| node.at));
        true
    }

    /// A device holds the prev of every block that it holds. This is why a long branch takes few steps.
    fn unshare_descendants(&self, findings: &mut Findings) {
        for node in &self.blocks {
            if node.prev.is_some_and(|prev| findings.is_unshared(prev)) {
                findings.unshare([node.at]);
            }
        }
    }

    /// Splits the lowest ranges, up to `most` of them. The next step asks about their parts.
    fn split(&mut self, most: usize, parts: usize) {
        let split = |&Range { start, end }: &Range<Position>| {
            let bound = move |part: usize| start + (end - start) * part as Position / parts as Position;
            (0..parts).map(move |part| bound(part)..bound(part + 1))
        };
        let (lowest, rest) = self.ranges.split_at(self.ranges.len().min(most));
        (self.asked, self.ranges) =
            (lowest.len() * parts, lowest.iter().flat_map(split).chain(rest.to_vec()).collect());
    }

    /// Only blocks below the first undecided range count as shared, since both ends must name the same.
    fn finish(&self, findings: &mut Findings) {
        let (Suspect { slot, common, .. }, undecided) = (self.suspect, self.ranges.first().map(|range| range.start));
        for &Node { position, at, prev } in &self.blocks {
            let is_missing = findings.is_unshared(at) || seq_of(position) >= common;
            let is_undecided = !is_missing && undecided.is_some_and(|start| position >= start);
            if prev.is_some_and(|prev| findings.deferred.contains(&prev)) || is_undecided {
                findings.deferred.insert(at);
            } else if !is_missing {
                continue;
            } else if seq_of(position) < common && prev.is_some_and(|prev| !findings.is_unshared(prev)) {
                findings.fork_points.push(at);
            }
            findings.unshare([at]);
        }
        let lowest = self.blocks.iter().find(|node| findings.is_unshared(node.at)).map(|node| seq_of(node.position));
        findings.forked.extend(lowest.filter(|seq| *seq < common).map(|seq| (slot, seq)));
    }
}

impl Node {
    /// The fingerprint as it is sent. The upper bits say little, since a narrow range nearly fixes them.
    fn short(&self) -> u32 {
        self.position as u32
    }
}

impl Summary {
    fn of(nodes: &[Node], listed: usize) -> Self {
        let shorts = nodes.iter().map(Node::short);
        if nodes.len() <= listed {
            Self::List(shorts.collect())
        } else if listed > 0 {
            Self::Sum(shorts.fold(0, u32::wrapping_add))
        } else {
            Self::NotEmpty
        }
    }

    /// Writes this summary, or reads another.
    fn code(&self, coder: &mut impl Coder, counts: &mut Number) -> Self {
        let (count, given) = match self {
            Self::List(list) => (list.len(), &list[..]),
            Self::Sum(sum) => (LISTED + 1, std::slice::from_ref(sum)),
            Self::NotEmpty => (LISTED + 2, &[][..]),
        };
        let count = counts.code(coder, count as u64);
        let mut short =
            |index: u64| coder.below(1 << 32, given.get(index as usize).map_or(0, |it| (*it).into())) as u32;
        match count.saturating_sub(LISTED as u64) {
            0 => Self::List((0..count).map(short).collect()),
            1 => Self::Sum(short(0)),
            _ => Self::NotEmpty,
        }
    }
}

fn start_of(seq: u32) -> Position {
    Position::from(seq) << u64::BITS
}

fn seq_of(position: Position) -> u32 {
    (position >> u64::BITS) as u32
}
