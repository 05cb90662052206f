//! How checkpoints spread: each node follows one neighbour, who pushes them as they start to count.
//!
//! Whoever counts a checkpoint holds all that it anchors. So the next one can be packed as a bundle with no comparing
//! first, and under no signature but the ledger's. That is a few bytes a block, which a satellite link can carry at a
//! peak that the live gossip cannot. Like the gossip, this is only an effort, and a merge finds what it drops.

use std::collections::BTreeMap;
use std::time::Duration;

use kestrel_lattice::{Lattice, Shelf};
use serde::{Deserialize, Serialize};

use crate::bundle::{self, Draft};
use crate::{Lack, Peer};

/// How long the neighbour that we follow may bring nothing while somebody is known to be ahead.
const PATIENCE: Duration = Duration::from_secs(5);
/// A neighbour that is this many checkpoints ahead of the one that we follow is nearer the ledger.
const CLEAR_LEAD: u64 = 3;
/// A follower is pushed no more while it is this many checkpoints behind what it was sent.
const WINDOW: u64 = 8;
/// After this many deliveries in a row that had no new block, the live gossip is clearly ahead, and names will do.
const NEEDLESS: u32 = 3;

/// How much a follower wants.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Form {
    /// The checkpoints, and the blocks that they anchor.
    WithBlocks,
    /// Only the checkpoints, which can be read if their blocks are held already.
    Bare,
}

/// What peers say to each other.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Message {
    /// This many checkpoints count here.
    Counted(u64),
    /// Push me those after my count, in this form; or stop.
    Follow(Option<Form>),
    /// A push.
    Settled(Delivery),
}

/// The checkpoints after some number.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delivery {
    after: u64,
    form: Form,
    bundle: Vec<u8>,
}

/// One node's part in the spread of checkpoints.
#[derive(Default)]
pub struct Feed {
    peers: BTreeMap<Peer, Neighbour>,
    source: Option<Source>,
    /// Our count when we were first seen to be behind, and the time then.
    stuck: Option<(u64, Duration)>,
    /// Followers mostly want the same bytes, so the last few are kept, each with the count that it reaches.
    packed: Vec<(u64, Delivery)>,
    left_behind: Vec<Peer>,
    outbox: Vec<(Peer, Message)>,
}

struct Source {
    peer: Peer,
    form: Form,
    needless: u32,
}

#[derive(Default)]
struct Neighbour {
    counted: u64,
    told: u64,
    /// If it follows us: in which form, and how far it has been sent.
    follows: Option<(Form, u64)>,
    /// Its count when it was last found too far behind to be fed.
    left_at: Option<u64>,
    /// When following it last came to nothing. Anybody can claim to be ahead.
    failed_at: Option<Duration>,
}

impl Feed {
    /// A link has come up.
    pub fn meet(&mut self, peer: Peer) {
        self.peers.insert(peer, Neighbour::default());
    }

    /// A link has gone down.
    pub fn part(&mut self, peer: Peer) {
        self.peers.remove(&peer);
        self.source.take_if(|source| source.peer == peer);
    }

    /// Handles a peer's message. Whatever is new and authentic in it is inserted.
    pub fn receive(&mut self, lattice: &mut Lattice<impl Shelf>, peer: Peer, message: Message) {
        let Some(neighbour) = self.peers.get_mut(&peer) else { return };
        match message {
            Message::Counted(number) => neighbour.counted = neighbour.counted.max(number),
            Message::Follow(form) => neighbour.follows = form.map(|form| (form, neighbour.counted)),
            Message::Settled(delivery) => {
                let counted = lattice.last_checkpoint().0;
                let is_ours = |source: &&mut Source| source.peer == peer && delivery.after <= counted;
                let Some(source) = self.source.as_mut().filter(is_ours) else { return };
                let admitted = bundle::admit_settled(lattice, &delivery.bundle);
                if lattice.last_checkpoint().0 > counted {
                    neighbour.failed_at = None;
                }
                source.needless = if admitted.is_ok_and(|new| new.blocks == 0) { source.needless + 1 } else { 0 };
                let form = if source.needless < NEEDLESS { Form::WithBlocks } else { Form::Bare };
                if std::mem::replace(&mut source.form, form) != form {
                    self.tell_count(lattice, peer);
                    self.outbox.push((peer, Message::Follow(Some(form))));
                }
            }
        }
    }

    /// The messages that are due.
    pub fn poll(&mut self, lattice: &Lattice<impl Shelf>, now: Duration) -> Vec<(Peer, Message)> {
        for peer in self.peers.keys().copied().collect::<Vec<_>>() {
            self.tell_count(lattice, peer);
            self.push(lattice, peer);
        }
        self.choose_source(lattice.last_checkpoint().0, now);
        std::mem::take(&mut self.outbox)
    }

    /// The followers that have fallen too far behind, and need a round. One burst of blocks is enough for that.
    pub fn take_left_behind(&mut self) -> Vec<Peer> {
        std::mem::take(&mut self.left_behind)
    }

    fn tell_count(&mut self, lattice: &Lattice<impl Shelf>, peer: Peer) {
        let counted = lattice.last_checkpoint().0;
        if let Some(neighbour) = self.peers.get_mut(&peer).filter(|neighbour| neighbour.told < counted) {
            neighbour.told = counted;
            self.outbox.push((peer, Message::Counted(counted)));
        }
    }

    fn push(&mut self, lattice: &Lattice<impl Shelf>, peer: Peer) {
        let Some(Neighbour { counted: theirs, follows: Some((form, sent)), left_at, .. }) = self.peers.get_mut(&peer)
        else {
            return;
        };
        let (ours, after, form) = (lattice.last_checkpoint().0, *theirs.max(sent), *form);
        if after >= ours || after - *theirs >= WINDOW {
            return;
        }
        // A follower that is further behind than this is better served by a merge.
        let Some(anchored) = lattice.anchored_since(after) else {
            return self.left_behind.extend((left_at.replace(after) != Some(after)).then_some(peer));
        };
        *sent = ours;
        self.packed.retain(|(reach, _)| *reach == ours);
        let known = self.packed.iter().find(|(_, packed)| (packed.after, packed.form) == (after, form));
        let delivery = known.map(|(_, delivery)| delivery.clone()).unwrap_or_else(|| {
            let mut blocks: Vec<_> = anchored.filter(|_| form == Form::WithBlocks).collect();
            blocks.sort_unstable();
            let lack = Lack { mark: lattice.len(), blocks, checkpoint: after, ..Lack::default() };
            let delivery = Delivery { after, form, bundle: Draft::extract(lattice, &lack).encode() };
            self.packed.truncate(WINDOW as usize);
            self.packed.push((ours, delivery.clone()));
            delivery
        });
        self.outbox.push((peer, Message::Settled(delivery)));
    }

    fn choose_source(&mut self, counted: u64, now: Duration) {
        if self.peers.values().all(|neighbour| neighbour.counted <= counted) {
            self.stuck = None;
            return;
        }
        self.stuck.take_if(|(count, _)| *count < counted);
        let is_stuck = now >= self.stuck.get_or_insert((counted, now)).1 + PATIENCE;
        let current = self.source.as_ref().map(|source| source.peer);
        if let Some(neighbour) = current.filter(|_| is_stuck).and_then(|peer| self.peers.get_mut(&peer)) {
            neighbour.failed_at = Some(now);
        }
        let ahead = self.peers.iter().filter(|(_, neighbour)| neighbour.counted > counted);
        let best = ahead.min_by_key(|(_, neighbour)| (neighbour.failed_at, std::cmp::Reverse(neighbour.counted)));
        let Some((&peer, best)) = best else { return };
        let is_nearer = |current: Peer| {
            best.failed_at.is_none() && best.counted.saturating_sub(self.peers[&current].counted) >= CLEAR_LEAD
        };
        if is_stuck || current.is_none_or(is_nearer) {
            self.outbox
                .extend(current.filter(|current| *current != peer).map(|current| (current, Message::Follow(None))));
            self.outbox.push((peer, Message::Follow(Some(Form::WithBlocks))));
            self.source = Some(Source { peer, form: Form::WithBlocks, needless: 0 });
            self.stuck = None;
        }
    }
}
