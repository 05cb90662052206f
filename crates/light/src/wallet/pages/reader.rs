//! The stretches of chains that a wallet is reading, and how far it has come with each.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use kestrel_lattice::{Block, BlockId, Body, Network, Run};
use kestrel_proof::Evidence;
use kestrel_sync::{Clock, Timer};
use serde::{Deserialize, Serialize};

use crate::query::MOST_WANTS;
use crate::{Item, Want};

/// Blocks of one chain that are still to be read.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Gap {
    /// The sequence number before the first of them.
    pub after: u32,
    /// The last of them.
    pub last: BlockId,
}

impl Gap {
    pub(crate) fn between(after: u32, last: BlockId) -> Option<Self> {
        if after < last.seq { Some(Self { after, last }) } else { None }
    }

    pub(crate) fn spans(&self, seq: u32) -> bool {
        self.after < seq && seq <= self.last.seq
    }

    /// Its highest page.
    pub(crate) fn page(&self, most_blocks: u16) -> Item {
        Item::Tail(self.last, u16::try_from(self.last.seq - self.after).unwrap_or(u16::MAX).min(most_blocks))
    }

    /// Those of its blocks that this page has, from the top down.
    pub(crate) fn blocks_in(&self, network: &Network, page: &Run) -> Vec<(BlockId, Block)> {
        let mut blocks = Vec::from_iter(page.blocks(network).filter(|(id, _)| id.seq > self.after));
        blocks.reverse();
        blocks
    }

    /// What is left once this page has been read.
    pub(crate) fn below(&self, page: &Run) -> Option<Self> {
        Self::between(self.after, page.prev_id()?)
    }
}

/// Why a stretch is read. The readings for one purpose take place one after another.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Purpose {
    /// To list the sends on a branch of the owner's that has lost.
    OwnBranch,
    /// To see whether a payment to her is on a branch that has lost.
    PayersBranch,
    /// To get back her unsettled blocks, when only the last has a signature.
    Descent,
    /// To find her receives of the payments that are being looked up.
    Search,
    /// To get the part of her leaf that speaks of these receives, which comes with their page.
    HiddenClaims,
    /// To learn what a send says that only her receive has named. Several go in one query.
    OldPayment,
    /// To carry the pages to an owner who has lost them.
    Errand,
}

pub struct Reading {
    /// The block at which it began.
    pub top: BlockId,
    pub left: Gap,
    /// For a branch, its account's anchored head when the first page came.
    pub anchored_head: Option<BlockId>,
    /// The blocks so far that matter once it has ended, from the top down.
    pub kept: Vec<(BlockId, Body)>,
    pub retry: Retry,
}

/// When to ask again, after answers that were of no use.
#[derive(Clone, Copy, Default)]
pub struct Retry {
    pub due_at: Duration,
    repeats: u32,
}

impl Retry {
    pub fn put_off(&mut self, clock: &Clock) {
        self.due_at = clock.now() + Timer::ProofRetry.backoff(Timer::IdleQuery, self.repeats);
        self.repeats += 1;
    }

    pub fn is_repeat(&self) -> bool {
        self.repeats > 0
    }
}

/// Nothing of it is kept on disk.
#[derive(Default)]
pub struct PageReader {
    readings: BTreeMap<Purpose, VecDeque<Reading>>,
}

impl PageReader {
    /// Whether a page for this purpose has been asked for in vain.
    pub fn is_repeating(&self, purpose: Purpose) -> bool {
        self.readings(purpose).any(|reading| reading.retry.is_repeat())
    }

    /// Queues the blocks from `top` down to the one after this sequence number, unless they are queued or are none.
    pub fn plan(&mut self, purpose: Purpose, top: BlockId, after: u32) {
        let queue = self.readings.entry(purpose).or_default();
        if let Some(left) = Gap::between(after, top)
            && queue.iter().all(|reading| reading.top != top)
        {
            queue.push_back(Reading { top, left, anchored_head: None, kept: Vec::new(), retry: Retry::default() });
        }
    }

    /// The first is the one under way.
    pub fn readings(&self, purpose: Purpose) -> impl Iterator<Item = &Reading> {
        self.readings.get(&purpose).into_iter().flatten()
    }

    pub fn current(&self, purpose: Purpose) -> Option<&Reading> {
        self.readings(purpose).next()
    }

    pub fn retain(&mut self, purpose: Purpose, is_wanted: impl FnMut(&Reading) -> bool) {
        self.readings.entry(purpose).or_default().retain(is_wanted);
    }

    pub fn cancel(&mut self, purpose: Purpose) {
        self.readings.remove(&purpose);
    }

    /// What the next query for this purpose asks for.
    pub fn next_wants(&self, clock: &Clock, purpose: Purpose, page_blocks: u16) -> Vec<Want> {
        let at_once = if purpose == Purpose::OldPayment { MOST_WANTS } else { 1 };
        let mut items = Vec::new();
        for reading in self.readings(purpose).take(at_once).filter(|reading| clock.reached(reading.retry.due_at)) {
            if purpose == Purpose::PayersBranch && reading.anchored_head.is_none() {
                items.push(Item::Leaf(reading.top));
            }
            items.push(reading.left.page(page_blocks));
        }
        items.into_iter().map(|item| Want { item, known: None }).collect()
    }

    /// Takes out the reading whose next page ends at this block. It is over unless it is resumed.
    pub fn take(&mut self, purpose: Purpose, last: BlockId) -> Option<Reading> {
        let queue = self.readings.get_mut(&purpose)?;
        queue.remove(queue.iter().position(|reading| reading.left.last == last)?)
    }

    pub fn resume(&mut self, purpose: Purpose, reading: Reading) {
        self.readings.entry(purpose).or_default().push_front(reading);
    }
}

/// Takes the run that ends at this block out of some evidence. The id vouches for all of it, signed or not.
pub fn take_run(network: &Network, evidence: &mut Evidence, id: &BlockId) -> Option<Run> {
    let ends_at_id = |run: &Run| {
        let is_as_long = run.seq > 0 && u64::from(run.seq) + run.bodies.len() as u64 == u64::from(id.seq) + 1;
        run.account == id.account && is_as_long && run.last_id(network).is_ok_and(|last| last == *id)
    };
    let index = evidence.runs.iter().position(ends_at_id)?;
    Some(evidence.runs.remove(index))
}
