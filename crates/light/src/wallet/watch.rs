//! The blocks that a light wallet asks full nodes about, and when it next asks about each.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kestrel_lattice::BlockId;
use kestrel_sync::{Clock, Timer};

use crate::Standing;
use crate::query::MOST_BLOCKS;

/// A query is filled up to so many blocks with those that are not due, so that the node goes on reporting on them.
const IDLE_BLOCKS: usize = 8;

#[derive(Default)]
pub(super) struct Watches {
    watches: BTreeMap<BlockId, Watch>,
    schedule: BTreeSet<(Duration, BlockId)>,
}

#[derive(Clone, Copy)]
pub(super) struct Watch {
    /// What a full node last said of it, certified or not.
    pub standing: Option<Standing>,
    /// When a certified node first said that it holds it.
    pub confirmed_at: Option<Duration>,
    /// Whether it is handed over with the first question, before any node has said that it lacks it.
    pub is_news: bool,
    /// The last block of the page of its chain that was delivered last, if more pages are to follow.
    pub page_end: Option<BlockId>,
    /// How many answers in a row have changed nothing.
    pub repeats: u32,
    due_at: Duration,
}

impl Watches {
    pub fn get(&self, id: &BlockId) -> Option<&Watch> {
        self.watches.get(id)
    }

    /// Watches a block, and asks about it by `due_at` at the latest.
    pub fn add(&mut self, id: BlockId, due_at: Duration, is_news: bool) {
        let watch = self.get(&id).copied();
        let watch =
            watch.unwrap_or(Watch { standing: None, confirmed_at: None, is_news, page_end: None, repeats: 0, due_at });
        self.set(id, Watch { is_news: watch.is_news || is_news, ..watch }, due_at.min(watch.due_at));
    }

    pub fn set(&mut self, id: BlockId, watch: Watch, due_at: Duration) {
        self.remove(&id);
        self.schedule.insert((due_at, id));
        self.watches.insert(id, Watch { due_at, ..watch });
    }

    /// Changes a watch, and leaves it due when it was.
    pub fn update(&mut self, id: BlockId, watch: Watch) {
        self.set(id, watch, watch.due_at);
    }

    /// How long a block may go unmentioned when nothing is awaited of it. The more there are, the longer that is, so that
    /// a long partition does not cost ever more radio.
    pub fn idle_pause(&self) -> Duration {
        Timer::IdleQuery.period() * (1 + self.watches.len() / IDLE_BLOCKS) as u32
    }

    /// The blocks for the next query in order of urgency, each with whether it is due. Those that no longer `matter` go.
    pub fn first(&mut self, clock: &Clock, matters: impl Fn(&BlockId) -> bool) -> Vec<(BlockId, bool)> {
        let (mut first, mut over) = (Vec::new(), Vec::new());
        for (due_at, id) in &self.schedule {
            if first.len() >= if clock.reached(*due_at) { MOST_BLOCKS } else { IDLE_BLOCKS } {
                break;
            } else if matters(id) {
                first.push((*id, clock.reached(*due_at)));
            } else {
                over.push(*id);
            }
        }
        over.iter().for_each(|id| self.remove(id));
        first
    }

    pub fn retain(&mut self, matters: impl Fn(&BlockId) -> bool) {
        self.watches.retain(|id, _| matters(id));
        self.schedule.retain(|(_, id)| self.watches.contains_key(id));
    }

    /// Another kind of node has come in reach, so all are asked about afresh.
    pub fn restart(&mut self, now: Duration) {
        for (id, watch) in self.watches.clone() {
            self.set(id, Watch { repeats: 0, ..watch }, watch.due_at.min(now));
        }
    }

    fn remove(&mut self, id: &BlockId) {
        if let Some(watch) = self.watches.remove(id) {
            self.schedule.remove(&(watch.due_at, *id));
        }
    }
}
