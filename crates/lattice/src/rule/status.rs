//! The one byte that the rule keeps for each block, and a running digest of them all.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use serde::{Deserialize, Serialize};

use super::column::Column;
use super::outcome::Outcome;
use super::snapshot::{put, take};
use crate::{Hash, Ref};

/// What the rule makes of a block.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Verdict {
    /// It cannot be decided until more blocks arrive.
    Waiting,
    /// It moves its money.
    Applied,
    /// Another block has its place, or that of a block before it.
    Lost,
    /// It keeps its place, but there is not that much money. A send moves whatever its account had.
    Unfunded,
    /// It keeps its place, but is not the first to claim an applied send to its account. The first to claim an
    /// unfunded one gets what that moved.
    BadSource,
}

impl Verdict {
    const ALL: [Self; 5] = [Self::Waiting, Self::Applied, Self::Lost, Self::Unfunded, Self::BadSource];

    /// Its name in dumps and over HTTP.
    pub fn name(self) -> &'static str {
        ["waiting", "applied", "lost", "unfunded", "bad-source"][self as usize]
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.name())
    }
}

/// A verdict, and whether it can still flip.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct BlockStatus {
    /// The verdict.
    pub verdict: Verdict,
    /// True once no block or checkpoint can change it.
    pub is_final: bool,
}

const VERDICT: u8 = 0b111;
const FINAL: u8 = 1 << 3;
const ANCHORED: u8 = 1 << 4;
/// It has been given an outcome, so any other from now on is a revision.
const JUDGED: u8 = 1 << 5;
/// The whole byte of a void block. No other block has its highest bit.
const VOID: u8 = Verdict::Lost as u8 | FINAL | JUDGED | 1 << 6;
/// The byte of nearly every old block.
const USUAL: u8 = Verdict::Applied as u8 | FINAL | ANCHORED | JUDGED;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Statuses {
    bytes: Column<u8>,
    /// What each rejected block moved, unless that is zero.
    recovered: BTreeMap<Ref, u64>,
    pub waiting: BTreeSet<Ref>,
    /// The sum, over provisional blocks, of the hash weighted by the verdict. Order does not matter to a sum.
    pub sum: [u64; 4],
    /// The sum of the hashes of the blocks that have lost for good.
    pub lost_sum: [u64; 4],
    pub provisional: u32,
    pub revisions: u64,
}

impl Statuses {
    /// Adds a block, as waiting.
    pub fn push(&mut self, hash: &Hash) {
        self.bytes.push(Verdict::Waiting as u8);
        self.provisional += 1;
        add(&mut self.sum, hash, weight(Verdict::Waiting));
    }

    /// Adds a void block, which is in neither sum.
    pub fn push_void(&mut self) {
        self.bytes.push(VOID);
    }

    pub fn void(&self) -> BTreeSet<Ref> {
        self.bytes.kept().filter(|(_, byte)| *byte == VOID).map(|(at, _)| at).collect()
    }

    pub fn len(&self) -> u32 {
        self.bytes.len()
    }

    pub fn evicted(&self) -> u32 {
        self.bytes.evicted()
    }

    /// The blocks that are anchored, and are rejected or not final.
    pub fn anchored_exceptions(&self) -> impl Iterator<Item = Ref> {
        self.bytes.kept().filter(|(_, byte)| byte & ANCHORED != 0 && *byte != USUAL).map(|(at, _)| at)
    }

    /// Evicts the next block.
    pub fn evict(&mut self) {
        self.bytes.evict(self.byte(Ref(self.evicted())) == USUAL);
    }

    /// The recent bytes are encoded as runs of equal ones.
    pub fn encode(&self, out: &mut Vec<u8>) {
        let (older, newer) = self.bytes.recent.as_slices();
        let runs = older.chunk_by(|a, b| a == b).chain(newer.chunk_by(|a, b| a == b));
        put(out, &(self, runs.map(|run| (run[0], run.len() as u32)).collect::<Vec<_>>()));
    }

    pub fn decode(bytes: &mut &[u8]) -> Option<Self> {
        let (mut statuses, runs): (Self, Vec<(u8, u32)>) = take(bytes)?;
        runs.into_iter().for_each(|(byte, len)| statuses.bytes.recent.extend(std::iter::repeat_n(byte, len as usize)));
        Some(statuses)
    }

    pub fn get(&self, at: Ref) -> BlockStatus {
        let byte = self.byte(at);
        BlockStatus { verdict: Verdict::ALL[usize::from(byte & VERDICT)], is_final: byte & FINAL != 0 }
    }

    pub fn recovered(&self, at: Ref) -> u64 {
        self.recovered.get(&at).copied().unwrap_or(0)
    }

    /// Returns whether that is news.
    pub fn set_outcome(&mut self, at: Ref, hash: &Hash, Outcome { verdict, moved }: Outcome) -> bool {
        let (old, was_judged) = (self.get(at), self.byte(at) & JUDGED != 0);
        let recovered = if verdict == Verdict::Applied { 0 } else { moved };
        if was_judged && old.verdict == verdict && (verdict == Verdict::Applied || self.recovered(at) == recovered) {
            return false;
        }
        assert!(!old.is_final, "what is final never changes");
        if was_judged {
            self.revisions += 1;
            self.recovered.remove(&at);
            self.waiting.remove(&at);
        }
        self.recovered.extend((recovered > 0).then_some((at, recovered)));
        self.waiting.extend((verdict == Verdict::Waiting).then_some(at));
        add(&mut self.sum, hash, weight(verdict).wrapping_sub(weight(old.verdict)));
        let byte = self.byte_mut(at);
        *byte = *byte & !VERDICT | verdict as u8 | JUDGED;
        true
    }

    pub fn set_final(&mut self, at: Ref, hash: &Hash) {
        let old = self.get(at);
        if !old.is_final {
            add(&mut self.sum, hash, weight(old.verdict).wrapping_neg());
            self.provisional -= 1;
            if old.verdict == Verdict::Lost {
                add(&mut self.lost_sum, hash, 1);
            }
            *self.byte_mut(at) |= FINAL;
        }
    }

    pub fn is_anchored(&self, at: Ref) -> bool {
        self.byte(at) & ANCHORED != 0
    }

    pub fn set_anchored(&mut self, at: Ref) {
        *self.byte_mut(at) |= ANCHORED;
    }

    #[inline]
    fn byte(&self, at: Ref) -> u8 {
        self.bytes.get(at).unwrap_or(USUAL)
    }

    #[inline]
    fn byte_mut(&mut self, at: Ref) -> &mut u8 {
        self.bytes.get_mut(at)
    }
}

fn add(sums: &mut [u64; 4], hash: &Hash, weight: u64) {
    for (sum, word) in sums.iter_mut().zip(hash.0.as_chunks().0) {
        *sum = sum.wrapping_add(u64::from_le_bytes(*word).wrapping_mul(weight));
    }
}

/// Odd, so that multiplying loses nothing of the hash.
fn weight(verdict: Verdict) -> u64 {
    2 * verdict as u64 + 1
}
