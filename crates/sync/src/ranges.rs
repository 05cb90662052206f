//! Anti-entropy by ranges: walk down a 16-way tree over addresses to where a peer's heads differ from ours.
//!
//! Each end walks the other's tree for itself, and hands the heads that it finds to the gossip to fetch.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;
use std::time::Duration;

use kestrel_lattice::{Hash, Lattice, Ref, Shelf};
use serde::{Deserialize, Serialize};

use crate::Peer;
use crate::gossip::{Gossip, Item};

/// The pause between one walk and the next.
const REST: Duration = Duration::from_secs(2);
const PATIENCE: Duration = Duration::from_secs(20);
/// A range with this many accounts or fewer is listed, not split.
const LIST: usize = 16;
const RANGES_A_QUESTION: usize = 256;
const CHECKPOINTS_A_WALK: u64 = 1024;
/// The walk pauses while the gossip has this much left to fetch.
const BACKLOG: usize = 1024;

/// The addresses that start with the first `depth` hex digits of `start`.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Range {
    start: u16,
    depth: u8,
}

/// What is in a range.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Content {
    /// Its heads.
    Heads(Vec<Item>),
    /// A keyed fingerprint of the heads in each sixteenth of it.
    Parts([[u8; 8]; 16]),
}

/// What peers say to each other.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Message {
    /// What have you got, unless it is the same as I have?
    Ask {
        /// Keys the fingerprints, and tells this question from others.
        key: [u8; 8],
        /// The asker's digest and last checkpoint, at the start of a walk.
        state: Option<(Hash, u64)>,
        /// Where to look.
        ranges: Vec<Range>,
    },
    /// The answer.
    Tell {
        /// The question's key.
        key: [u8; 8],
        /// One for each range, or none if the digests are the same.
        contents: Vec<Content>,
        /// Checkpoints that the asker lacks.
        checkpoints: Vec<Item>,
    },
}

/// One node's walks of all its peers.
pub struct Ranges {
    walks: BTreeMap<Peer, Walk>,
    keys: blake3::OutputReader,
}

#[derive(Default)]
struct Walk {
    due: Duration,
    begun: bool,
    todo: VecDeque<Range>,
    asked: Option<([u8; 8], Vec<Range>)>,
    /// What the peer was seen to hold in this walk, and we did not.
    found: Vec<Item>,
    cut_short: bool,
}

impl Range {
    fn prefixes(self) -> RangeInclusive<u64> {
        let start = u64::from(self.start) << 48;
        start..=start | u64::MAX >> (4 * self.depth.min(4))
    }

    fn part(self, index: u16) -> Self {
        Self { start: self.start | index << (12 - 4 * self.depth), depth: self.depth + 1 }
    }

    fn heads(self, lattice: &Lattice<impl Shelf>) -> impl Iterator<Item = Ref> {
        lattice.accounts_in(self.prefixes()).flat_map(|(_, account)| lattice.heads(account, lattice.len()))
    }

    fn fingerprint(self, lattice: &Lattice<impl Shelf>, key: [u8; 8]) -> [u8; 8] {
        let mut hasher = blake3::Hasher::new();
        hasher.update(&key);
        self.heads(lattice).for_each(|head| _ = hasher.update(&lattice.record(head).hash.0));
        let hash = hasher.finalize();
        std::array::from_fn(|i| hash.as_bytes()[i])
    }

    fn content(self, lattice: &Lattice<impl Shelf>, key: [u8; 8]) -> Content {
        if self.depth >= 4 || lattice.accounts_in(self.prefixes()).nth(LIST).is_none() {
            Content::Heads(self.heads(lattice).map(|head| Item::head(lattice, head)).collect())
        } else {
            Content::Parts(std::array::from_fn(|index| self.part(index as u16).fingerprint(lattice, key)))
        }
    }
}

impl Ranges {
    /// `seed` is secret, and fresh at each start.
    pub fn new(seed: &[u8; 32]) -> Self {
        Self { walks: BTreeMap::new(), keys: blake3::Hasher::new_keyed(seed).finalize_xof() }
    }

    /// A link has come up.
    pub fn meet(&mut self, peer: Peer) {
        self.walks.insert(peer, Walk::default());
    }

    /// A link has gone down.
    pub fn part(&mut self, peer: Peer) {
        self.walks.remove(&peer);
    }

    /// Handles a peer's message, and returns the answer to it.
    pub fn receive(
        &mut self,
        lattice: &Lattice<impl Shelf>,
        gossip: &mut Gossip,
        peer: Peer,
        message: Message,
    ) -> Option<Message> {
        match message {
            Message::Ask { key, state, mut ranges } => {
                ranges.truncate(if state.is_some_and(|(digest, _)| digest == lattice.digest()) {
                    0
                } else {
                    RANGES_A_QUESTION
                });
                let numbers = state
                    .into_iter()
                    .flat_map(|(_, last)| (1..=CHECKPOINTS_A_WALK).map(move |n| last.saturating_add(n)));
                let checkpoints =
                    numbers.chain(lattice.schism()).flat_map(|number| lattice.checkpoints_numbered(number));
                Some(Message::Tell {
                    key,
                    contents: ranges.iter().map(|range| range.content(lattice, key)).collect(),
                    checkpoints: checkpoints.map(|checkpoint| Item::checkpoint(lattice, &checkpoint)).collect(),
                })
            }
            Message::Tell { key, contents, checkpoints: mut items } => {
                let walk = self.walks.get_mut(&peer)?;
                let (_, ranges) = walk.asked.take_if(|(asked, _)| *asked == key)?;
                walk.cut_short |= items.len() as u64 >= CHECKPOINTS_A_WALK;
                for (range, content) in ranges.into_iter().zip(contents) {
                    match content {
                        Content::Heads(heads) => items.extend(heads),
                        Content::Parts(_) if range.depth >= 4 => {}
                        Content::Parts(prints) => {
                            let parts = (0..).map(|index| range.part(index));
                            let differ = prints
                                .iter()
                                .zip(parts)
                                .filter(|(print, part)| **print != part.fingerprint(lattice, key));
                            walk.todo.extend(differ.map(|(_, part)| part));
                        }
                    }
                }
                items.retain(|item| !item.is_held(lattice));
                walk.found.extend(&items);
                gossip.offer(lattice, peer, items);
                None
            }
        }
    }

    /// The questions that are due, and the peers of whom we now have all that they had when their walk began.
    pub fn poll(
        &mut self,
        lattice: &Lattice<impl Shelf>,
        gossip: &Gossip,
        now: Duration,
    ) -> (Vec<(Peer, Message)>, Vec<Peer>) {
        let (mut questions, mut matched) = (Vec::new(), Vec::new());
        for (&peer, walk) in &mut self.walks {
            let state = if now >= walk.due && (!walk.begun || walk.asked.is_some()) {
                *walk = Walk { begun: true, todo: [Range::default()].into(), ..Walk::default() };
                Some((lattice.digest(), lattice.last_checkpoint().0))
            } else if !walk.begun || walk.asked.is_some() || gossip.backlog(peer) > BACKLOG {
                continue;
            } else if walk.todo.is_empty() {
                while walk.found.pop_if(|item| item.is_held(lattice)).is_some() {}
                if walk.found.is_empty() && !walk.cut_short {
                    matched.push(peer);
                }
                if walk.found.is_empty() || gossip.backlog(peer) == 0 {
                    *walk = Walk { due: now + REST, ..Walk::default() };
                }
                continue;
            } else {
                None
            };
            let ranges: Vec<Range> = walk.todo.drain(..walk.todo.len().min(RANGES_A_QUESTION)).collect();
            let mut key = [0; 8];
            self.keys.fill(&mut key);
            (walk.asked, walk.due) = (Some((key, ranges.clone())), now + PATIENCE);
            questions.push((peer, Message::Ask { key, state, ranges }));
        }
        (questions, matched)
    }
}
