//! Two hubs and a shaped link between them, in simulated time. The link behaves like the one in `bench/rig.py`.
#![allow(dead_code, reason = "the tests and the benchmark each use a part")]

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use kestrel_link::{Event, Gate, Hub, Lane, LinkId, Route, Versions};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// A gate whose proofs have a real one's size. It knows a peer by one byte, and takes all but the `STRANGER`.
#[derive(Clone, Copy)]
pub struct Badge(pub u8, pub Versions);

pub const FIRST: Versions = Versions::only(1);

pub const STRANGER: Badge = Badge(0xff, FIRST);

impl Gate for Badge {
    type Peer = u8;

    fn prove(&self, link_key: &[u8; 32]) -> Vec<u8> {
        [&link_key[..], &[self.0; 368]].concat()
    }

    fn check(&self, link_key: &[u8; 32], proof: &[u8]) -> Option<u8> {
        proof.strip_prefix(link_key)?.first().copied().filter(|&name| name != STRANGER.0)
    }

    fn versions(&self) -> Versions {
        self.1
    }
}

/// One direction of a link. Times are in seconds.
#[derive(Clone, Copy, Debug)]
pub struct Profile {
    pub rate: f64,
    pub delay: f64,
    pub loss: f64,
    pub jitter: f64,
    pub queue: f64,
}

pub const STANDARD: Profile = Profile { rate: 20_000.0, delay: 0.15, loss: 0.02, jitter: 0.002, queue: 1.0 };
pub const SATELLITE: Profile = Profile { rate: 10_000.0, delay: 0.7, ..STANDARD };
pub const CRAWL: Profile = Profile { rate: 2_000.0, ..STANDARD };

/// A drop-tail queue, then loss, then delay.
pub struct Shaper {
    pub profile: Profile,
    /// Bytes that took their turn on the link, lost or not.
    pub carried: usize,
    pub up: bool,
    /// Larger packets are dropped.
    pub mtu: usize,
    busy_until: f64,
    flying: VecDeque<(f64, Vec<u8>)>,
    random: ChaCha8Rng,
}

impl Shaper {
    pub fn new(profile: Profile, seed: u64) -> Self {
        let random = ChaCha8Rng::seed_from_u64(seed);
        Self { profile, carried: 0, up: true, mtu: 1500, busy_until: 0.0, flying: VecDeque::new(), random }
    }

    pub fn put(&mut self, now: f64, datagram: &[u8]) {
        let size = datagram.len() + 28;
        assert!(datagram.len() + 48 <= 1280, "a datagram of {size} bytes would not fit the least MTU of IPv6");
        if !self.up || size > self.mtu || self.busy_until - now > self.profile.queue {
            return;
        }
        self.busy_until = self.busy_until.max(now) + size as f64 / self.profile.rate;
        self.carried += size;
        if !self.random.random_bool(self.profile.loss) {
            let jitter = self.profile.jitter * self.random.random::<f64>();
            self.flying.push_back((self.busy_until + self.profile.delay + jitter, datagram.to_vec()));
        }
    }

    pub fn due(&self) -> Option<f64> {
        self.flying.front().map(|(at, _)| *at)
    }

    pub fn take(&mut self, now: f64) -> Option<Vec<u8>> {
        self.flying.pop_front_if(|(at, _)| *at <= now).map(|(_, datagram)| datagram).filter(|_| self.up)
    }
}

/// A hub, and what its owner has seen.
pub struct Side {
    pub hub: Hub,
    pub badge: Badge,
    pub link: Option<LinkId>,
    pub version: Option<u16>,
    /// The versions of each peer that had none in common.
    pub incompatible: Vec<Versions>,
    pub ups: usize,
    pub downs: usize,
    pub inbox: VecDeque<Vec<u8>>,
    pub reading: bool,
    /// How much faster this side's clock runs than true time.
    pub drift: f64,
}

impl Side {
    pub fn new(badge: Badge) -> Self {
        let hub = Hub::new(&badge).expect("a hub");
        Self {
            hub,
            badge,
            link: None,
            version: None,
            incompatible: Vec::new(),
            ups: 0,
            downs: 0,
            inbox: VecDeque::new(),
            reading: true,
            drift: 0.0,
        }
    }

    fn read(&mut self, now: Instant) {
        while let Some(event) = self.reading.then(|| self.hub.event(now, &self.badge)).flatten() {
            match event {
                Event::Up { link, version, .. } => {
                    (self.link, self.version, self.ups) = (Some(link), Some(version), self.ups + 1)
                }
                Event::Incompatible { versions, .. } => self.incompatible.push(versions),
                Event::Message { bytes, .. } => self.inbox.push_back(bytes),
                Event::Down { link } => (self.link, self.downs) = (self.link.filter(|&l| l != link), self.downs + 1),
            }
        }
    }
}

/// Side 0 dials side 1. `ways[n]` carries what side `n` sends.
pub struct Rig {
    pub now: f64,
    pub sides: [Side; 2],
    pub ways: [Shaper; 2],
    epoch: Instant,
}

pub fn route_to(side: usize) -> Route {
    Route { remote: SocketAddr::from(([127, 0, 0, 1], 1000 + side as u16)), local: None }
}

impl Rig {
    pub fn new(profile: Profile, seed: u64) -> Self {
        let ways = [0, 1].map(|way| Shaper::new(profile, 2 * seed + way));
        let mut rig = Self { now: 0.0, sides: [0, 1].map(|n| Side::new(Badge(n, FIRST))), ways, epoch: Instant::now() };
        rig.restart(0, Badge(0, FIRST));
        rig
    }

    pub fn connected(profile: Profile, seed: u64) -> Self {
        let mut rig = Self::new(profile, seed);
        rig.until(60.0, Self::is_up).expect("a link");
        rig
    }

    /// Kills a side and starts it afresh.
    pub fn restart(&mut self, side: usize, badge: Badge) {
        self.sides[side] = Side::new(badge);
        if side == 0 {
            let now = self.clock(0);
            let dial = self.sides[0].hub.dial(now);
            self.sides[0].hub.resolved(dial, vec![route_to(1).remote]);
        }
    }

    pub fn is_up(&self) -> bool {
        self.sides.iter().all(|side| side.link.is_some())
    }

    pub fn set_up(&mut self, up: bool) {
        self.ways.iter_mut().for_each(|way| way.up = up);
    }

    pub fn clock(&self, side: usize) -> Instant {
        self.epoch + Duration::from_secs_f64(self.now * (1.0 + self.sides[side].drift))
    }

    pub fn send(&mut self, side: usize, lane: Lane, message: &[u8]) {
        let now = self.clock(side);
        if let Some(link) = self.sides[side].link {
            self.sides[side].hub.send(now, link, lane, message);
        }
    }

    pub fn run(&mut self, seconds: f64) {
        self.until(seconds, |_| false);
    }

    /// Runs until `done`, and says how long that took; or for `limit` seconds.
    pub fn until(&mut self, limit: f64, done: impl Fn(&Self) -> bool) -> Option<f64> {
        let began = self.now;
        loop {
            let wakes = [0, 1].map(|side| self.serve(side));
            if done(self) {
                return Some(self.now - began);
            } else if self.now >= began + limit {
                return None;
            }
            let arrivals = self.ways.iter().map(Shaper::due);
            self.now = arrivals.chain(wakes).flatten().fold(began + limit, f64::min).max(self.now + 1e-6);
        }
    }

    /// Does all that a side can do now, and says when its timer fires: a millisecond late, like a real one.
    fn serve(&mut self, n: usize) -> Option<f64> {
        let now = self.clock(n);
        let (side, mut buffer) = (&mut self.sides[n], Vec::new());
        while let Some(datagram) = self.ways[1 - n].take(self.now) {
            side.hub.receive(now, route_to(1 - n), &datagram);
        }
        side.hub.tick(now);
        side.read(now);
        while side.hub.transmit(now, &mut buffer).is_some() {
            self.ways[n].put(self.now, &buffer);
        }
        side.hub.deadline(now).map(|at| self.now + (at - now).as_secs_f64() + 0.001)
    }
}

pub const BULK: usize = 16_000;
const URGENT: usize = 100;

/// What a period of load achieved, over both directions.
pub struct Outcome {
    /// Message bytes a second, in the worse direction that carried bulk.
    pub goodput: f64,
    /// How long each urgent message took, in order of size.
    pub urgent: Vec<f64>,
}

impl Outcome {
    pub fn urgent_at(&self, share: f64) -> f64 {
        self.urgent.get((self.urgent.len() as f64 * share) as usize).copied().unwrap_or(f64::INFINITY)
    }
}

/// Keeps bulk waiting at the first `senders` sides, while both send an urgent message about twice a second.
#[derive(Default)]
pub struct Load {
    outstanding: [usize; 2],
}

impl Load {
    pub fn run(&mut self, rig: &mut Rig, senders: usize, seconds: f64) -> Outcome {
        let (began, mut next_urgent) = (rig.now, rig.now);
        let (mut bytes, mut last, mut urgent) = ([0; 2], [began + seconds; 2], Vec::new());
        while rig.now < began + seconds {
            for side in 0..senders {
                let Profile { rate, delay, .. } = rig.ways[side].profile;
                while self.outstanding[side] < 4 + (rate * delay * 8.0) as usize / BULK {
                    rig.send(side, Lane::Bulk, &[0; BULK]);
                    self.outstanding[side] += 1;
                }
            }
            if rig.now >= next_urgent {
                let message = [&rig.now.to_le_bytes()[..], &[0; URGENT - 8]].concat();
                (0..2).for_each(|side| rig.send(side, Lane::Urgent, &message));
                next_urgent += 0.487;
            }
            rig.until(next_urgent - rig.now, |rig| rig.sides.iter().any(|side| !side.inbox.is_empty()));
            for from in 0..2 {
                while let Some(message) = rig.sides[1 - from].inbox.pop_front() {
                    bytes[from] += message.len();
                    match message.first_chunk().filter(|_| message.len() == URGENT) {
                        Some(&sent) => urgent.push(rig.now - f64::from_le_bytes(sent)),
                        None => (self.outstanding[from], last[from]) = (self.outstanding[from] - 1, rig.now),
                    }
                }
            }
        }
        urgent.sort_by(f64::total_cmp);
        let goodput = (0..senders).map(|from| bytes[from] as f64 / (last[from] - began)).fold(f64::INFINITY, f64::min);
        Outcome { goodput, urgent }
    }
}
