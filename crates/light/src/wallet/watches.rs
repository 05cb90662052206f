//! The blocks that a light wallet asks full nodes about, and when it next asks about each.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kestrel_lattice::BlockId;
use kestrel_proof::Judgement;
use kestrel_sync::{Clock, Timer};

use crate::Standing;
use crate::query::MOST_BLOCKS;

/// A query is filled up to so many blocks with those that are not due.
pub(super) const IDLE_BLOCKS: usize = 8;

#[derive(Default)]
pub(super) struct Watches {
    watches: BTreeMap<BlockId, Watch>,
    schedule: BTreeSet<(Duration, BlockId)>,
    /// The held blocks that a certified node has called final.
    pub called_final: BTreeSet<BlockId>,
    /// The payments to the owner that the reports on the last query have listed.
    pub incoming: BTreeSet<BlockId>,
    /// Whether the route leads to the ledger, so that blocks can become final.
    pub can_settle: bool,
}

/// The watched blocks for one query.
#[derive(Default)]
pub(super) struct Batch {
    /// In order of urgency.
    pub due: Vec<BlockId>,
    /// Some that are not due, so that the node goes on reporting on them.
    pub idle: Vec<BlockId>,
    /// Those that were passed over, since they need no longer be watched.
    pub over: Vec<BlockId>,
}

#[derive(Clone, Copy)]
pub(super) struct Watch {
    /// What a full node last said of it, certified or not.
    pub standing: Option<Standing>,
    /// The number of that node's state root then.
    pub root: u64,
    /// When one first spoke of it.
    pub reported_at: Option<Duration>,
    /// When a certified node first said that it holds it.
    pub confirmed_at: Option<Duration>,
    /// Whether one that reaches the ledger has said so.
    pub is_at_gateway: bool,
    /// When a node first said that it lacks it.
    pub lacked_at: Option<Duration>,
    /// Whether it is handed over with the first question, before any node has said that it lacks it.
    pub is_sent_unasked: bool,
    /// The last block of the page of its chain that was delivered last, if more pages are to follow.
    pub page_end: Option<BlockId>,
    /// How many answers in a row have changed nothing.
    pub repeats: u32,
    due_at: Duration,
}

impl Watch {
    /// The verdict that a full node last gave it, if that held it.
    pub fn theirs(&self) -> Option<Judgement> {
        self.standing?.judgement
    }

    /// Whether the last node to speak of it said that it lacks it.
    pub fn is_lacking(&self) -> bool {
        self.standing.is_some_and(|standing| standing.judgement.is_none())
    }
}

impl Batch {
    /// Makes a due block the most urgent, in place of the least urgent if there is no room.
    pub fn put_first(&mut self, id: BlockId) {
        self.due.retain(|other| *other != id);
        self.due.insert(0, id);
        self.due.truncate(MOST_BLOCKS);
    }
}

impl Watches {
    pub fn ids(&self) -> impl Iterator<Item = BlockId> {
        self.watches.keys().copied()
    }

    pub fn is_called_final(&self, id: &BlockId) -> bool {
        self.called_final.contains(id)
    }

    /// Whether a certified node has said that it holds a watched block.
    pub fn is_confirmed(&self, id: &BlockId) -> bool {
        self.is_called_final(id) || self.get(id).is_some_and(|watch| watch.confirmed_at.is_some())
    }

    /// The watched blocks that a certified node has said that it holds.
    pub fn confirmed(&self) -> impl Iterator<Item = (&BlockId, &Watch)> {
        self.watches.iter().filter(|(_, watch)| watch.confirmed_at.is_some())
    }

    /// The watched blocks that are due, in order of urgency.
    pub fn due(&self, now: Duration) -> impl Iterator<Item = BlockId> {
        self.schedule.iter().take_while(move |(due_at, _)| *due_at <= now).map(|(_, id)| *id)
    }

    pub fn is_due(&self, now: Duration, id: &BlockId) -> bool {
        self.get(id).is_some_and(|watch| watch.due_at <= now)
    }

    pub fn get(&self, id: &BlockId) -> Option<&Watch> {
        self.watches.get(id)
    }

    /// Watches a block, and asks about it by `due_at` at the latest.
    pub fn add(&mut self, id: BlockId, due_at: Duration, is_sent_unasked: bool) {
        let watch = self.get(&id).copied();
        let watch = watch.unwrap_or(Watch {
            standing: None,
            root: 0,
            reported_at: None,
            confirmed_at: None,
            is_at_gateway: false,
            lacked_at: None,
            is_sent_unasked,
            page_end: None,
            repeats: 0,
            due_at,
        });
        self.set(
            id,
            Watch { is_sent_unasked: watch.is_sent_unasked || is_sent_unasked, ..watch },
            due_at.min(watch.due_at),
        );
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

    /// Whether there are enough to fill a query by themselves.
    pub fn are_many(&self) -> bool {
        self.watches.len() >= IDLE_BLOCKS
    }

    /// How long a block may go unmentioned when nothing is awaited of it. The more there are, the longer that is, so that
    /// a long partition does not cost ever more radio.
    pub fn idle_pause(&self) -> Duration {
        Timer::IdleQuery.period() * (1 + self.watches.len() / IDLE_BLOCKS) as u32
    }

    /// The blocks for the next query. `matters` says whether a block must still be watched.
    pub fn next_batch(&self, clock: &Clock, matters: impl Fn(&BlockId) -> bool) -> Batch {
        let mut batch = Batch::default();
        for (due_at, id) in &self.schedule {
            let is_due = clock.reached(*due_at);
            let most = if is_due { MOST_BLOCKS } else { IDLE_BLOCKS };
            // A few of many blocks that cannot change would only double the bytes of the query and of its report.
            let is_padding = !is_due && !batch.due.is_empty() && !self.can_settle && self.are_many();
            if is_padding || batch.due.len() + batch.idle.len() >= most {
                break;
            }
            if !matters(id) {
                batch.over.push(*id);
            } else if is_due {
                batch.due.push(*id);
            } else {
                batch.idle.push(*id);
            }
        }
        batch
    }

    /// Another kind of node has come in reach, so all are asked about afresh.
    pub fn restart(&mut self, now: Duration) {
        for (id, watch) in self.watches.clone() {
            self.set(id, Watch { repeats: 0, ..watch }, watch.due_at.min(now));
        }
    }

    pub fn remove(&mut self, id: &BlockId) {
        if let Some(watch) = self.watches.remove(id) {
            self.schedule.remove(&(watch.due_at, *id));
        }
    }
}
