//! Catching up in bulk: a round finds the difference, and each end answers with a bundle.
//!
//! A small bundle is sent as one message, and a large one by the [`crate::transfer`]. While a device is catching up with
//! a peer it *hushes* that peer's live gossip, which would spend forty times the bytes on each block. The next round
//! picks up what was skipped, so each bundle is smaller than the last until one fits a message.
//!
//! | File | Idea |
//! |---|---|
//! | `dispatch` | where messages and finished jobs go |
//! | `neighbour` | when to begin a talk |
//! | `watch` | when differing digests are a reason |
//! | `desk` | the ledger's say in that |
//! | `talk` | one round and its answers, in order |
//! | `tending` | beginning a talk, and acting on its words |
//! | `give`, `get` | the two halves of the trade |
//! | `sequel` | what did not fit one bundle |
//! | `forks` | the double spends, which go ahead of a large bundle |
//! | `plead` | what follows when an aggregate does not hold |
//! | `job` | what runs on other threads |

mod desk;
mod dispatch;
mod forks;
mod get;
mod give;
mod job;
mod message;
mod neighbour;
mod plead;
mod sequel;
mod talk;
mod tending;
mod watch;

use std::collections::BTreeMap;
use std::time::Duration;

pub use job::{Finished, Job};
use job::{Packer, Promise};
use kestrel_lattice::{Address, BlockStore, Enrolment, Lattice, SecretKey};
pub use message::{Delivery, Message, Pulse, Wish, Word};
use neighbour::{Neighbour, Us};
use plead::Pleas;

use crate::gossip::Gossip;
use crate::transfer::{Depot, Name, Progress, Swarm};
use crate::{Budgets, Config, Peer, Role, bundle};

const TICK: Duration = Duration::from_secs(1);

/// What the device should know of.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Event {
    /// We hold all that some peer held at a moment when it was caught up itself.
    CaughtUp,
    /// A round has found how many blocks each end lacks.
    Compared {
        /// With whom.
        peer: Peer,
        /// The peer lacks so many.
        giving: usize,
        /// We lack so many.
        getting: u32,
    },
    /// A bundle is in the lattice.
    Admitted(bundle::Admitted),
    /// That was a large one. Commit and sync the log, and then call [`Merge::synced`].
    WorthSyncing,
    /// A bundle was dropped, and another round will follow.
    Refused(bundle::Error),
}

/// How the device is, as far as merging cares.
#[derive(Debug, Clone, Copy)]
pub struct Health {
    /// It has once had all that a peer had.
    pub caught_up: bool,
    /// Peers may be told so.
    pub vouches: bool,
    /// Its disk can take more blocks.
    pub has_room: bool,
    /// The feed is bringing it checkpoints.
    pub is_fed: bool,
}

/// One device's merging with all its peers. Times are since any fixed moment, and never go back.
pub struct Merge<D> {
    packer: Packer,
    keys: blake3::OutputReader,
    neighbours: BTreeMap<Peer, Neighbour>,
    swarm: Swarm<D>,
    /// The large bundle that each peer last answered with.
    promised: BTreeMap<Peer, (Name, Promise)>,
    turns: BTreeMap<Peer, get::Turn>,
    role: Role,
    desk: Option<desk::Desk>,
    pleas: Pleas,
    budgets: Budgets,
    /// A large bundle is being packed or unpacked. There is memory for one.
    is_labouring: bool,
    /// Part of it is in the lattice, which is no state to begin a round in.
    is_admitting: bool,
    /// Its first slice is, and a crash would lose the rest.
    unsecured: Option<(Name, usize, bundle::Admission)>,
    /// Its packer, and how many blocks were held before it.
    to_charge: Option<(Address, u32)>,
    has_room: bool,
    is_fed: bool,
    /// The lattice's length after the last bundle that brought real news, and the time of the last large one.
    admitted_len: u32,
    merged_at: Option<Duration>,
    tick_at: Duration,
    out: Vec<(Peer, Message)>,
    jobs: Vec<Job>,
    events: Vec<Event>,
}

impl<D: Depot> Merge<D> {
    /// Takes up the bundles in `depot`, at time zero. `seed` is secret, and fresh at each start.
    pub fn open<S: BlockStore>(
        lattice: &Lattice<S>,
        depot: D,
        key: SecretKey,
        enrolment: Option<Enrolment>,
        seed: &[u8; 32],
    ) -> Self {
        let (mut keys, mut dice) = (blake3::Hasher::new_keyed(seed).update(b"merge").finalize_xof(), [0; 8]);
        keys.fill(&mut dice);
        let role = Role::of(lattice.network(), &key.public().address());
        Self {
            packer: Packer { network: lattice.network().clone(), key, enrolment, config: Config::DEFAULT },
            keys,
            neighbours: BTreeMap::new(),
            swarm: Swarm::open(Duration::ZERO, lattice, depot, u64::from_le_bytes(dice), role),
            promised: BTreeMap::new(),
            turns: BTreeMap::new(),
            role,
            desk: role.controls_admission().then(Default::default),
            pleas: Pleas::default(),
            budgets: Budgets::default(),
            is_labouring: false,
            is_admitting: false,
            unsecured: None,
            to_charge: None,
            has_room: true,
            is_fed: false,
            admitted_len: 0,
            merged_at: None,
            tick_at: Duration::ZERO,
            out: Vec::new(),
            jobs: Vec::new(),
            events: Vec::new(),
        }
    }

    /// Changes the sizes at which it changes its ways.
    pub fn set_config(&mut self, config: Config) {
        self.packer.config = config;
    }

    /// A link has come up.
    pub fn link_up(&mut self, now: Duration, peer: Peer, address: Address) {
        let watch = watch::Watch::between(self.role, Role::of(&self.packer.network, &address));
        self.neighbours.insert(peer, Neighbour::new(now, address, self.packer.key.public().address() < address, watch));
        self.swarm.link_up(now, peer, address);
    }

    /// This peer is known to lack much, so a round need not wait for the digests to show it.
    pub fn owe(&mut self, peer: Peer) {
        self.neighbours.entry(peer).and_modify(|neighbour| neighbour.is_owed = true);
    }

    /// A link has gone down.
    pub fn link_down(&mut self, now: Duration, peer: Peer) {
        self.neighbours.remove(&peer);
        self.promised.remove(&peer);
        self.turns.remove(&peer);
        self.swarm.link_down(now, peer);
    }

    /// Does what is due, and returns the messages to send. Call it after each batch of events, and ten times a second.
    pub fn poll<S: BlockStore>(
        &mut self,
        now: Duration,
        lattice: &Lattice<S>,
        gossip: &mut Gossip,
        health: Health,
    ) -> Vec<(Peer, Message)> {
        (self.has_room, self.is_fed) = (health.has_room, health.is_fed);
        if now >= self.tick_at {
            self.tick_at = now + TICK;
            self.swarm.tick(now, lattice);
        }
        self.collect_swarm();
        self.unpack(now);
        self.plead(now, lattice);
        self.keep_desk(now, lattice);
        let checksum = u64::from(lattice.dead_checksum()).to_le_bytes();
        let digest = lattice.digest().0.into_iter().zip(checksum).map(|(a, b)| a ^ b);
        let mut us = Us { digest: [0; 8], blocks: lattice.len(), caught_up: health.caught_up, vouches: health.vouches };
        us.digest.iter_mut().zip(digest).for_each(|(byte, value)| *byte = value);
        let mut peers: Vec<Peer> = self.neighbours.keys().copied().collect();
        if self.desk.is_some() {
            // Rounds begin one at a time there, so whoever has waited longest goes first.
            peers.sort_by_key(|peer| self.neighbours[peer].talked_at);
        }
        for peer in peers {
            self.tend(now, lattice, gossip, us, peer);
            self.listen(now, lattice, peer);
            self.request(now, lattice, peer);
            // What has just been said to it should leave before the loop is taken up with copying out a bundle.
            if !self
                .out
                .iter()
                .any(|(to, said)| *to == peer && matches!(said, Message::Word { .. } | Message::Forks(_)))
            {
                self.give(now, lattice, peer);
            }
        }
        self.pack_sequel(now, lattice);
        self.collect_swarm();
        let fed_to = self.is_fed.then(|| lattice.last_checkpoint().0);
        for (&peer, neighbour) in &mut self.neighbours {
            self.out.extend(neighbour.pulse(now, us, fed_to).map(|pulse| (peer, Message::Pulse(pulse))));
        }
        std::mem::take(&mut self.out)
    }

    /// All that has been admitted is durable.
    pub fn synced(&mut self) {
        self.swarm.synced();
    }

    /// The jobs to run. At most one is heavy, and each peer has at most two light ones.
    pub fn take_jobs(&mut self) -> Vec<Job> {
        std::mem::take(&mut self.jobs)
    }

    /// What each key may still bring. The live path draws on the same budgets.
    pub fn budgets(&mut self) -> &mut Budgets {
        &mut self.budgets
    }

    /// What has happened.
    pub fn take_events(&mut self) -> Vec<Event> {
        std::mem::take(&mut self.events)
    }

    /// Whether a large bundle is partly in the lattice, so that some heads have no proof yet.
    pub fn is_admitting(&self) -> bool {
        self.is_admitting
    }

    /// How the large bundles that we need are coming along, if there are any.
    pub fn progress(&self, now: Duration) -> Option<Progress> {
        self.swarm.progress(now)
    }

    fn collect_swarm(&mut self) {
        self.out.extend(self.swarm.take_messages().into_iter().map(|(peer, message)| (peer, Message::Swarm(message))));
    }
}
