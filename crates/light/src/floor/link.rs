//! The floor's share of one link, and the order in which the slots use it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kestrel_sync::{Clock, Meter, Peer, Timer};

use super::distances::Announcer;
use super::slot::Slot;
use super::{Age, Distances, Purpose, SMALL_BYTES, SlotKey};
use crate::Message;

/// The bytes that each queue may send: at once, and then in a second.
const QUEUE_BYTES: (u32, u32) = (16 << 10, 2 << 10);
/// The rate of the virtual clock, which is a slot's share of a queue among sixteen.
const VIRTUAL_BYTES_A_SECOND: u32 = QUEUE_BYTES.1 / 16;

pub(super) struct Link {
    pub heard: Distances,
    pub announcer: Announcer,
    /// The slots that may have something to send, and since when.
    waiting: BTreeMap<SlotKey, Duration>,
    queues: Meter<Queue>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Queue {
    Small(Age, Purpose),
    Large(Age),
}

impl Link {
    pub fn new() -> Self {
        Self {
            heard: Distances::default(),
            announcer: Announcer::new(),
            waiting: BTreeMap::new(),
            queues: Meter::new(QUEUE_BYTES.0, Duration::from_secs(1) / QUEUE_BYTES.1),
        }
    }

    /// A slot may have something new for this link.
    pub fn wake(&mut self, clock: &Clock, key: SlotKey) {
        self.waiting.entry(key).or_insert(clock.now());
    }

    /// The queries and answers that there is room for.
    ///
    /// They go in the order in which they would end if each slot had a small rate of its own (Zhang's virtual clock). So a
    /// message waits for about as many bytes of each other slot as it has itself.
    pub fn poll(&mut self, clock: &Clock, peer: Peer, slots: &mut BTreeMap<SlotKey, Slot>) -> Vec<Message> {
        let (now, in_reach, mut ready) = (clock.now(), self.heard.best(), Vec::new());
        self.waiting.retain(|key, since| {
            let Some((due, bytes)) = slots.get(key).and_then(|slot| slot.due(clock, peer, in_reach)) else {
                return false;
            };
            let ends_at = *since + Duration::from_secs(bytes as u64) / VIRTUAL_BYTES_A_SECOND;
            ready.push((ends_at, *key, due, bytes));
            true
        });
        ready.sort_unstable();

        let (mut out, mut blocked) = (Vec::new(), BTreeSet::new());
        for (_, key, due, bytes) in ready {
            let slot = slots.get_mut(&key).expect("it has something to send");
            let queue = Queue::of(slot.age, key.purpose, bytes);
            if blocked.contains(&queue) || self.queues.left(now, &queue) < bytes.min(SMALL_BYTES) as u64 {
                blocked.insert(queue);
                continue;
            }
            self.queues.spend(now, queue, bytes as u64);
            self.waiting.insert(key, now);
            out.push(slot.send(peer, due));
        }
        if !self.waiting.is_empty() {
            clock.wake_after(Timer::FollowUp);
        }
        out
    }
}

impl Queue {
    fn of(age: Age, purpose: Purpose, bytes: usize) -> Self {
        if bytes > SMALL_BYTES { Self::Large(age) } else { Self::Small(age, purpose) }
    }
}
