//! How checkpoints spread: each node follows one neighbour, who pushes them as they start to count.
//!
//! Whoever counts a checkpoint holds all that it anchors. So the next one can be packed as a bundle with no comparing
//! first, and under no signature but the ledger's. That is a few bytes a block, which a satellite link can carry at a
//! peak that the live gossip cannot. Like the gossip, this is only an effort, and a merge finds what it drops.

use std::collections::BTreeMap;
use std::time::Duration;

use kestrel_lattice::{BlockStore, Lattice, Ref};
use serde::{Deserialize, Serialize};

use crate::bundle::{self, Draft};
use crate::{MissingSet, Peer, Role};

/// How long the neighbour that we follow may bring nothing while somebody is known to be ahead.
const PATIENCE: Duration = Duration::from_secs(5);
/// A neighbour that is this many checkpoints ahead of the one that we follow is nearer the ledger.
const CLEAR_LEAD: u64 = 3;
/// A follower is pushed no more while it is this many checkpoints behind what it was sent.
const WINDOW: u64 = 8;
/// A larger delivery would hold up the link for seconds, with blocks that the follower may well have.
const LARGEST: usize = 32 << 10;
/// A live block that has been here this long has been offered to every neighbour, and most likely fetched.
const HEARD: Duration = Duration::from_secs(1);
/// When that guess fails, so many deliveries come with all their blocks before it is tried again.
const CAUTION: u32 = 10;

/// How much a follower wants.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Form {
    /// The checkpoints, and all the blocks that they anchor.
    Full,
    /// Without the blocks that the live gossip should have brought.
    Lean,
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
    /// Followers have been offered the live blocks that came here.
    relays_blocks: bool,
    peers: BTreeMap<Peer, Neighbour>,
    source: Option<Source>,
    /// Our count when we were first seen to be behind, and the time then.
    stuck: Option<(u64, Duration)>,
    /// Followers mostly want the same bytes, so the last few are kept, each with the count that it reaches.
    packed: Vec<(u64, Delivery)>,
    left_behind: Vec<Peer>,
    /// When a delivery last made a checkpoint count.
    fed_at: Option<Duration>,
    marks: Marks,
    outbox: Vec<(Peer, Message)>,
}

/// How many blocks were held at two recent moments, [`HEARD`] apart.
#[derive(Default)]
struct Marks {
    earlier: u32,
    later: u32,
    later_at: Duration,
}

struct Source {
    peer: Peer,
    /// How many more deliveries should be full.
    caution: u32,
}

#[derive(Default)]
struct Neighbour {
    counted: u64,
    has_spoken: bool,
    told: Option<u64>,
    /// If it follows us: in which form, and how far it has been sent.
    follows: Option<(Form, u64)>,
    /// Its count when it was last found too far behind to be fed.
    left_at: Option<u64>,
    /// When following it last came to nothing. Anybody can claim to be ahead.
    failed_at: Option<Duration>,
}

impl Source {
    fn form(&self) -> Form {
        if self.caution == 0 { Form::Lean } else { Form::Full }
    }
}

impl Feed {
    /// A feed with no peers.
    pub fn new(role: Role) -> Self {
        Self { relays_blocks: role.relays_blocks(), ..Self::default() }
    }

    /// A link has come up.
    pub fn link_up(&mut self, peer: Peer) {
        self.peers.insert(peer, Neighbour::default());
    }

    /// A link has gone down.
    pub fn link_down(&mut self, peer: Peer) {
        self.peers.remove(&peer);
        self.source.take_if(|source| source.peer == peer);
    }

    /// Handles a peer's message. Whatever is new and authentic in it is inserted.
    pub fn receive(&mut self, now: Duration, lattice: &mut Lattice<impl BlockStore>, peer: Peer, message: Message) {
        let Some(neighbour) = self.peers.get_mut(&peer) else { return };
        match message {
            Message::Counted(number) => {
                (neighbour.counted, neighbour.has_spoken) = (neighbour.counted.max(number), true)
            }
            Message::Follow(form) => neighbour.follows = form.map(|form| (form, neighbour.counted)),
            Message::Settled(delivery) => {
                let counted = lattice.last_checkpoint().0;
                let is_ours = |source: &&mut Source| source.peer == peer && delivery.after <= counted;
                let Some(source) = self.source.as_mut().filter(is_ours) else { return };
                let admitted = bundle::admit_small(lattice, &delivery.bundle, 0);
                if lattice.last_checkpoint().0 > counted {
                    (neighbour.failed_at, self.fed_at) = (None, Some(now));
                }
                let before = source.form();
                source.caution = if admitted.is_ok() { source.caution.saturating_sub(1) } else { CAUTION };
                let form = source.form();
                if form != before {
                    self.tell_count(lattice, peer);
                    self.outbox.push((peer, Message::Follow(Some(form))));
                }
            }
        }
    }

    /// The messages that are due. A block that the gossip `withholds` is not taken to have been heard.
    pub fn poll(
        &mut self,
        now: Duration,
        lattice: &Lattice<impl BlockStore>,
        withholds: impl Fn(Ref) -> bool,
    ) -> Vec<(Peer, Message)> {
        if now >= self.marks.later_at + HEARD {
            self.marks = Marks { earlier: self.marks.later, later: lattice.len(), later_at: now };
        }
        for peer in self.peers.keys().copied().collect::<Vec<_>>() {
            self.tell_count(lattice, peer);
            self.push(lattice, peer, &withholds);
        }
        self.choose_source(lattice.last_checkpoint().0, now);
        std::mem::take(&mut self.outbox)
    }

    /// The peers that need a round, since one end has fallen too far behind to be fed. One burst is enough for that.
    pub fn take_left_behind(&mut self) -> Vec<Peer> {
        std::mem::take(&mut self.left_behind)
    }

    /// How many checkpoints a neighbour says it has counted, once it has said.
    pub fn claimed_by(&self, peer: Peer) -> Option<u64> {
        self.peers.get(&peer).filter(|neighbour| neighbour.has_spoken).map(|neighbour| neighbour.counted)
    }

    /// Whether checkpoints are arriving.
    pub fn is_flowing(&self, now: Duration) -> bool {
        self.fed_at.is_some_and(|at| now < at + PATIENCE)
    }

    /// The neighbour that they are arriving from.
    pub fn upstream(&self, now: Duration) -> Option<Peer> {
        self.source.as_ref().filter(|_| self.is_flowing(now)).map(|source| source.peer)
    }

    fn tell_count(&mut self, lattice: &Lattice<impl BlockStore>, peer: Peer) {
        let counted = lattice.last_checkpoint().0;
        if let Some(neighbour) = self.peers.get_mut(&peer).filter(|neighbour| neighbour.told < Some(counted)) {
            neighbour.told = Some(counted);
            self.outbox.push((peer, Message::Counted(counted)));
        }
    }

    fn push(&mut self, lattice: &Lattice<impl BlockStore>, peer: Peer, withholds: impl Fn(Ref) -> bool) {
        let Some(Neighbour { counted: theirs, follows: Some((form, sent)), left_at, .. }) = self.peers.get_mut(&peer)
        else {
            return;
        };
        let (ours, after, form) = (lattice.last_checkpoint().0, *theirs.max(sent), *form);
        if after >= ours || after - *theirs >= WINDOW || *left_at == Some(after) {
            return;
        }
        // A follower that is further behind than this is better served by a merge.
        let Some(anchored) = lattice.anchored_since(after) else {
            *left_at = Some(after);
            return self.left_behind.push(peer);
        };
        self.packed.retain(|(reach, _)| *reach == ours);
        let known = self.packed.iter().find(|(_, packed)| (packed.after, packed.form) == (after, form));
        let delivery = known.map(|(_, delivery)| delivery.clone()).unwrap_or_else(|| {
            let heard_below = if form == Form::Lean && self.relays_blocks { self.marks.earlier } else { 0 };
            let mut blocks = unheard(lattice, anchored.collect(), |at| at.0 < heard_below && !withholds(at));
            blocks.sort_unstable();
            let missing = MissingSet { mark: lattice.len(), blocks, checkpoint: after, ..MissingSet::default() };
            let delivery = Delivery { after, form, bundle: Draft::extract(lattice, &missing).encode() };
            self.packed.truncate(WINDOW as usize);
            self.packed.push((ours, delivery.clone()));
            delivery
        });
        if delivery.bundle.len() > LARGEST {
            *left_at = Some(after);
            return self.left_behind.push(peer);
        }
        *sent = ours;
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
            self.left_behind.extend(current);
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
            self.outbox.push((peer, Message::Follow(Some(Form::Full))));
            self.source = Some(Source { peer, caution: 1 });
            self.stuck = None;
        }
    }
}

/// Drops each account's blocks up to the last that came live and `was_told`, since its signature carried them all.
fn unheard(lattice: &Lattice<impl BlockStore>, mut blocks: Vec<Ref>, was_told: impl Fn(Ref) -> bool) -> Vec<Ref> {
    let heard = blocks.iter().filter(|at| was_told(**at) && lattice.signed(**at).is_some());
    // An account's blocks come in order, so its last one stays in the map.
    let heads: BTreeMap<_, _> = heard.map(|at| (lattice.record(*at).account, *at)).collect();
    blocks.retain(|at| heads.get(&lattice.record(*at).account).is_none_or(|head| at > head));
    blocks
}
