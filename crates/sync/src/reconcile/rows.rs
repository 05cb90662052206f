//! Finding where the suspects fork.
//!
//! A *row* is the prints of all of an account's blocks with one sequence number, so whoever reads it learns which of
//! its own the sender holds. An end sends the rows that it needs to hear, and the peer sends the same rows back unless
//! it has already. Two plain chains need the same rows, so that each step of their search takes half a round trip.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use kestrel_coder::{Coder, Number, Reader, Writer};
use kestrel_lattice::{BlockStore, Lattice, Ref};

use super::Error;
use super::findings::{Findings, Suspect};
use super::heights::is_above;
use super::rateless::Rateless;
use super::view::View;

/// Among more suspects than this, the forked ones are first sifted out by their top rows.
const FEW_SUSPECTS: usize = 3000;
/// About as many rows as can be sent in the time of a trip.
const ROWS_A_TRIP: usize = 640;
/// So many rivals for one place in one account fill the largest note.
const MOST_IN_A_ROW: u64 = 1 << 20;

/// An index into the suspects, and a sequence number.
type Place = (u32, u32);

pub(super) struct Search {
    pub findings: Findings,
    pub suspects: Vec<Suspect>,
    doubts: Vec<Doubt>,
    sent: BTreeSet<Place>,
    /// Rows that the peer sent and we have yet to, and the reverse.
    owed: BTreeSet<Place>,
    awaited: BTreeSet<Place>,
    asked_before: bool,
}

/// Consecutive blocks, of which the peer holds some number from the start.
struct Doubt {
    suspect: u32,
    first: u32,
    blocks: VecDeque<Ref>,
}

impl Search {
    pub fn new((findings, suspects): (Findings, Vec<Suspect>)) -> Self {
        let [sent, owed, awaited] = Default::default();
        Self { findings, suspects, doubts: Vec::new(), sent, owed, awaited, asked_before: false }
    }

    /// The highest row that both ends have of each suspect, to be compared in bulk, if there are many.
    pub fn sieve<S: BlockStore>(&self, lattice: &Lattice<S>, view: &View) -> Option<Rateless> {
        let top =
            |suspect: &Suspect| (view.prefix(suspect.slot), view.row_print(lattice, suspect.slot, suspect.common - 1));
        (self.suspects.len() > FEW_SUSPECTS)
            .then(|| Rateless::new(view.salt(), self.suspects.iter().map(top).collect(), 64))
    }

    /// If most suspects are forked, sifting saves nothing. Give up when it has cost a third as much as their rows.
    pub fn is_worth_sifting(&self, cells: usize) -> bool {
        cells < self.suspects.len() / 5
    }

    /// `sifted` is the prefixes of the suspects whose top rows differ, if that is known.
    pub fn begin<S: BlockStore>(&mut self, lattice: &Lattice<S>, view: &View, sifted: Option<&[u64]>) {
        for (index, suspect) in (0..).zip(&self.suspects) {
            let tops_agree = sifted.is_some_and(|sifted| sifted.binary_search(&view.prefix(suspect.slot)).is_err());
            if tops_agree && let Some(chain) = view.chain(lattice, suspect.slot) {
                self.findings.lacks(chain[suspect.common as usize..].iter().copied());
                continue;
            }
            for mut doubt in branches(lattice, view, index, suspect) {
                doubt.lacked_from(suspect.common, &mut self.findings);
                let is_held = tops_agree && doubt.at(suspect.common - 1).is_some();
                if !is_held && !doubt.blocks.is_empty() {
                    self.doubts.push(doubt);
                }
            }
        }
    }

    /// Whether every block of ours is decided, and no row is on its way in answer to ours.
    pub fn is_over(&self) -> bool {
        self.doubts.is_empty() && self.awaited.is_empty()
    }

    /// The rows that we owe, and those that we need next, if there are any.
    pub fn write<S: BlockStore>(&mut self, lattice: &Lattice<S>, view: &View) -> Option<Vec<u8>> {
        if self.awaited.is_empty() {
            self.awaited = self.needed();
            self.asked_before = true;
        }
        let mut places = std::mem::take(&mut self.owed);
        places.extend(self.awaited.difference(&self.sent));
        if places.is_empty() {
            return None;
        }
        let (mut writer, mut model) = (Writer::new(), Model::default());
        model.sizes.code(&mut writer, places.len() as u64);
        for place in &places {
            let suspect = model.place(&mut writer, &self.suspects, *place).expect("our own places are in range").1;
            let row: Vec<u64> = view.row(lattice, suspect.slot, place.1).collect();
            let names = names(model.counts.code(&mut writer, row.len() as u64));
            for print in row {
                writer.below(names, print % names);
            }
        }
        self.sent.append(&mut places);
        Some(writer.finish())
    }

    pub fn read<S: BlockStore>(&mut self, lattice: &Lattice<S>, view: &View, bytes: &[u8]) -> Result<(), Error> {
        let (mut reader, mut model) = (Reader::new(bytes), Model::default());
        let mut rows = BTreeMap::new();
        for _ in 0..model.sizes.code(&mut reader, 0) {
            let (place, suspect) = model.place(&mut reader, &self.suspects, (0, 0))?;
            let count = model.counts.code(&mut reader, 0);
            // Each row crosses once, which bounds the work by what we hold.
            let is_new = self.awaited.remove(&place) || !self.sent.contains(&place) && self.owed.insert(place);
            if !is_new || !(1..=MOST_IN_A_ROW).contains(&count) {
                return Err(Error::Malformed);
            }
            let mut row: Vec<u64> = (0..count).map(|_| reader.below(names(count), 0)).collect();
            reader.check()?;
            row.sort_unstable();
            if view.row(lattice, suspect.slot, place.1).filter(|print| has(&row, *print)).count() < row.len() {
                self.findings.found_branch(view, suspect.slot, place.1);
            }
            rows.insert(place, row);
        }
        self.doubts.retain_mut(|doubt| {
            for ((_, seq), row) in rows.range((doubt.suspect, doubt.first)..=(doubt.suspect, u32::MAX)) {
                match doubt.at(*seq) {
                    Some(at) if has(row, view.print(lattice, at)) => doubt.held_to(*seq),
                    Some(_) => doubt.lacked_from(*seq, &mut self.findings),
                    None => break,
                }
            }
            !doubt.blocks.is_empty()
        });
        Ok(())
    }

    /// At first only the ends of each doubt: most suspects are not forked, and most forks begin at the cut.
    fn needed(&self) -> BTreeSet<Place> {
        let parts = if self.asked_before { (ROWS_A_TRIP / self.doubts.len().max(1)).clamp(3, 64) as u64 } else { 1 };
        let mut places = BTreeSet::new();
        for Doubt { suspect, first, blocks } in &self.doubts {
            let span = blocks.len() as u64 - 1;
            // Unless there are twins, to ask about an `open` is a waste.
            let from = u64::from(*first == 0 && !self.asked_before);
            places.extend((from..=parts).map(|part| (*suspect, first + (span * part / parts) as u32)));
        }
        places
    }
}

/// A suspect's blocks outside a shared base, as runs.
fn branches<S: BlockStore>(lattice: &Lattice<S>, view: &View, index: u32, suspect: &Suspect) -> Vec<Doubt> {
    let in_doubt = |seq: u32, at: Ref| suspect.cut.is_none_or(|cut| is_above(cut, (seq, at)));
    let mut doubts = Vec::new();
    for account in view.accounts(lattice, suspect.slot) {
        let winners = view.winners(lattice, account);
        let first = suspect.cut.map_or(0, |cut| winners.partition_point(|at| at.0 < cut).max(1));
        doubts.push(Doubt { suspect: index, first: first as u32, blocks: winners[first..].iter().copied().collect() });

        let mut ends: BTreeMap<Ref, usize> = BTreeMap::new();
        for at in view.others(lattice, account) {
            let record = lattice.record(at);
            let seq = record.seq;
            if in_doubt(seq, at) {
                let run = lattice.prev(at, &record).and_then(|prev| ends.remove(&prev)).unwrap_or_else(|| {
                    doubts.push(Doubt { suspect: index, first: seq, blocks: VecDeque::new() });
                    doubts.len() - 1
                });
                doubts[run].blocks.push_back(at);
                ends.insert(at, run);
            }
        }
    }
    doubts
}

impl Doubt {
    fn at(&self, seq: u32) -> Option<Ref> {
        self.blocks.get(seq.checked_sub(self.first)? as usize).copied()
    }

    fn held_to(&mut self, seq: u32) {
        self.blocks.drain(..=(seq - self.first) as usize);
        self.first = seq + 1;
    }

    fn lacked_from(&mut self, seq: u32, findings: &mut Findings) {
        let kept = (seq.saturating_sub(self.first) as usize).min(self.blocks.len());
        findings.lacks(self.blocks.drain(kept..));
    }
}

/// How many short names a row of `count` blocks draws from: a block is taken for one of them once in 2^28 times.
fn names(count: u64) -> u64 {
    count << 28
}

fn has(row: &[u64], print: u64) -> bool {
    row.binary_search(&(print % names(row.len() as u64))).is_ok()
}

#[derive(Default)]
struct Model {
    sizes: Number,
    counts: Number,
    gaps: Number,
    /// After a gap, and within one suspect.
    kinds: [Number; 2],
    last: u32,
}

impl Model {
    /// Places ascend, and most are a suspect's floor or its top.
    fn place(
        &mut self,
        coder: &mut impl Coder,
        suspects: &[Suspect],
        (index, seq): Place,
    ) -> Result<(Place, Suspect), Error> {
        let gap = self.gaps.code(coder, index.saturating_sub(self.last).into());
        self.last = u32::try_from(gap.saturating_add(self.last.into())).map_err(|_| Error::Malformed)?;
        let suspect = *suspects.get(self.last as usize).ok_or(Error::Malformed)?;
        let usual = [suspect.common - 1, suspect.floor.min(suspect.common - 1)];
        let kind = usual.iter().position(|usual| *usual == seq).unwrap_or(usual.len());
        let seq = match usual.get(self.kinds[usize::from(gap == 0)].code(coder, kind as u64) as usize) {
            Some(usual) => *usual,
            None => coder.below(suspect.common.into(), seq.into()) as u32,
        };
        Ok(((self.last, seq), suspect))
    }
}
