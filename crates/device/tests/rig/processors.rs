//! Devices that share too little processor time, on virtual time.
//!
//! They take turns as the threads of one machine do, and one that has had to wait is told so, as the driver tells it. The costs are
//! about those of a release build.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use kestrel_sync::Peer;

use super::{DELAY, Mesh};

/// What a wake-up costs, and what a timer and each message that is heard or sent add to it.
const WAKE_UP: Duration = Duration::from_micros(100);
const TIMER: Duration = Duration::from_micros(200);
const MESSAGE: Duration = Duration::from_micros(80);
/// All that costs a full node so many times as much.
const FULL_NODE: u32 = 4;
/// A device gives up its core after this long.
const SLICE: Duration = Duration::from_millis(3);
/// A device that waits longer than this so many times in a row is short of processor time.
const LONG_WAIT: Duration = Duration::from_millis(15);
const LONG_WAITS: u32 = 3;

#[derive(Default)]
pub struct Processors {
    /// How many cores there are. It may be a fraction.
    pub cores: f64,
    /// When the work that has been done will have had its time on them.
    busy_until: Duration,
    ready: VecDeque<usize>,
    threads: BTreeMap<usize, Thread>,
}

#[derive(Default)]
struct Thread {
    inbox: Vec<(Peer, Vec<u8>)>,
    /// Since when it has been in the queue for a core.
    ready_since: Option<Duration>,
    /// What is left of its last batch of work.
    work_left: Duration,
    long_waits: u32,
}

impl Mesh {
    /// Takes the place of a step in which every device runs at once.
    pub(super) fn take_turns(&mut self, processors: &mut Processors) {
        while let Some((_, peer, to, bytes)) = self.flying.pop_front_if(|(at, ..)| *at <= self.now) {
            processors.threads.entry(to).or_default().inbox.push((peer, bytes));
        }
        for node in 0..self.nodes.len() {
            let thread = processors.threads.entry(node).or_default();
            if thread.ready_since.is_none() && (!thread.inbox.is_empty() || self.is_due(node)) {
                thread.ready_since = Some(self.now);
                processors.ready.push_back(node);
            }
        }
        processors.busy_until = processors.busy_until.max(self.now);
        while processors.busy_until < self.now + DELAY
            && let Some(node) = processors.ready.pop_front()
        {
            let thread = processors.threads.get_mut(&node).expect("it is ready");
            let waited = self.now - thread.ready_since.take().expect("it is ready");
            thread.long_waits = if waited > LONG_WAIT { thread.long_waits + 1 } else { 0 };
            if thread.work_left.is_zero() {
                thread.work_left = self.run_batch(node, thread);
            }
            let slice = thread.work_left.min(SLICE);
            thread.work_left -= slice;
            processors.busy_until += slice.div_f64(processors.cores);
            if !thread.work_left.is_zero() {
                thread.ready_since = Some(self.now);
                processors.ready.push_back(node);
            }
        }
    }

    fn is_due(&self, node: usize) -> bool {
        self[node].wake_at().is_some_and(|at| at <= self.uptime(node))
    }

    /// Returns what it has cost.
    fn run_batch(&mut self, node: usize, thread: &mut Thread) -> Duration {
        let mut cost = if self.is_due(node) { WAKE_UP + TIMER } else { WAKE_UP };
        if thread.long_waits >= LONG_WAITS {
            self[node].note_overload();
        }
        let now = self.uptime(node);
        for (peer, bytes) in std::mem::take(&mut thread.inbox) {
            if self.links.contains_key(&peer) {
                self[node].receive(peer, &bytes, now);
                cost += MESSAGE;
            }
        }
        for action in self[node].flush(now).unwrap() {
            self.act(node, action);
            cost += MESSAGE;
        }
        if self.nodes[node].kind == 'l' { cost } else { cost * FULL_NODE }
    }
}
