//! Whose message the device's thread takes next: that of the key that has had least of its time.
//!
//! One message can cost a thousand times as much as another, so taking them in turn would not be fair.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use kestrel_lattice::Address;
use kestrel_link::LinkId;

/// While more than this waits for a key, its links are not read.
const ROOM: usize = 256 << 10;
/// What a waiting message costs beyond its bytes, so that a heap of empty ones is bounded too.
const BOOKKEEPING: usize = 256;

/// A message, or else the end of its link.
pub type Turn = (LinkId, Option<Vec<u8>>);

#[derive(Default)]
pub struct Turns {
    owners: BTreeMap<LinkId, Address>,
    queues: BTreeMap<Address, Queue>,
    /// The keys that have something waiting, by the time that they have had.
    ready: BTreeSet<(Duration, Address)>,
    /// The time of the key that was last served. One that has been quiet starts from here, and so saves nothing up.
    floor: Duration,
    /// Links to stop reading, or to read again.
    holds: Vec<(LinkId, bool)>,
}

#[derive(Default)]
struct Queue {
    links: BTreeSet<LinkId>,
    turns: VecDeque<Turn>,
    bytes: usize,
    had: Duration,
}

impl Turns {
    pub fn link_up(&mut self, link: LinkId, key: Address) {
        self.owners.insert(link, key);
        let queue = self.queues.entry(key).or_default();
        queue.links.insert(link);
        self.holds.extend((queue.bytes > ROOM).then_some((link, true)));
    }

    pub fn push(&mut self, turn: Turn) {
        let Some((&key, queue)) = self.owners.get(&turn.0).and_then(|key| Some((key, self.queues.get_mut(key)?)))
        else {
            return;
        };
        if queue.turns.is_empty() {
            queue.had = queue.had.max(self.floor);
            self.ready.insert((queue.had, key));
        }
        queue.resize(queue.bytes + size(&turn), &mut self.holds);
        queue.turns.push_back(turn);
    }

    pub fn is_empty(&self) -> bool {
        self.ready.is_empty()
    }

    /// Gives the next turn to `take`, which says how long it took.
    pub fn serve(&mut self, take: impl FnOnce(Turn) -> Duration) {
        let Some((had, key)) = self.ready.pop_first() else { return };
        let queue = self.queues.get_mut(&key).expect("a key that is ready has a queue");
        let turn = queue.turns.pop_front().expect("a key that is ready has a turn");
        if let (link, None) = turn {
            self.owners.remove(&link);
            queue.links.remove(&link);
        }
        queue.resize(queue.bytes - size(&turn), &mut self.holds);
        (self.floor, queue.had) = (had, had + take(turn));
        if !queue.turns.is_empty() {
            self.ready.insert((queue.had, key));
        } else if queue.links.is_empty() {
            self.queues.remove(&key);
        }
    }

    pub fn take_holds(&mut self) -> Vec<(LinkId, bool)> {
        std::mem::take(&mut self.holds)
    }
}

impl Queue {
    fn resize(&mut self, bytes: usize, holds: &mut Vec<(LinkId, bool)>) {
        if (bytes > ROOM) != (std::mem::replace(&mut self.bytes, bytes) > ROOM) {
            holds.extend(self.links.iter().map(|link| (*link, bytes > ROOM)));
        }
    }
}

fn size((_, message): &Turn) -> usize {
    BOOKKEEPING + message.as_ref().map_or(0, Vec::len)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_with_costly_messages_gets_its_share_of_time_on_however_many_links() {
        let (mut turns, honest) = (Turns::default(), LinkId(0));
        for link in 0..4 {
            turns.link_up(LinkId(link), Address([u8::from(link > 0); 32]));
            (0..100).for_each(|_| turns.push((LinkId(link), Some(vec![0; 1000]))));
        }
        assert_eq!(turns.take_holds(), [1, 2, 3].map(|link| (LinkId(link), true)));
        let mut served = Vec::new();
        while !turns.is_empty() {
            turns.serve(|(link, _)| {
                served.push(link);
                Duration::from_millis(if link == honest { 1 } else { 50 })
            });
        }
        assert_eq!(served.iter().rposition(|link| *link == honest), Some(101));
        assert_eq!(turns.take_holds(), [1, 2, 3].map(|link| (LinkId(link), false)));
    }
}
