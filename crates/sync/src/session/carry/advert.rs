//! Advertisements, by which full nodes find each other across light wallets. They are flooded as OSPF floods its
//! link-state advertisements: each is signed and numbered by its origin, and the highest number replaces the others.

use std::collections::BTreeMap;
use std::time::Duration;

use kestrel_lattice::{Address, Domain, Enrolment, Hash, Network, SecretKey, Signature};
use serde::{Deserialize, Serialize};

use crate::session::Message;
use crate::transfer::{Mark, ShortId};
use crate::{Clock, Meter, Peer, Timer};

/// A node has so many requests open at most, and lists so many of its blocks.
pub(super) const MOST_REQUESTS: usize = 3;
const MOST_SAMPLES: usize = 20;
/// A device keeps the advertisements of so many origins.
const MOST_ORIGINS: usize = 16;
/// An advertisement crosses so many light wallets. Pieces are relayed by no more.
const MOST_HOPS: u8 = 6;
/// A neighbour may bring so many new ones at once, and then one in each [`Timer::NeighbourAdvertRefill`].
const NEIGHBOUR_BURST: u32 = 64;

/// What one full node holds, and what it wants of others.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Advert {
    pub(super) body: Body,
    origin: Enrolment,
    signature: Signature,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Body {
    pub serial: u64,
    /// It has something to settle or to learn, and no checkpoints are reaching it.
    pub is_cut_off: bool,
    pub digest: [u8; 8],
    /// Its last checkpoint that counts. A bundle for it is based on that.
    pub checkpoint: u64,
    pub mark: Mark,
    /// Some of its blocks, more of them recent than old.
    pub samples: Vec<ShortId>,
    pub requests: Vec<Request>,
}

/// Asks one full node for a bundle.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Request {
    /// The serial number of the first advertisement that had it.
    pub number: u64,
    pub packer: Address,
    /// The asker holds all the packer's blocks below this.
    pub since: Option<Mark>,
    /// How many of this packer's bundles in a row have not unpacked.
    pub failures: u8,
}

impl Advert {
    pub(super) fn sign(network: &Network, key: &SecretKey, origin: Enrolment, body: Body) -> Self {
        Self { signature: key.sign(Domain::Advert, &body.subject(network)), body, origin }
    }

    pub(super) fn origin(&self) -> Address {
        self.origin.key.address()
    }

    pub(super) fn is_authentic(&self, network: &Network) -> bool {
        self.body.requests.len() <= MOST_REQUESTS
            && self.body.samples.len() <= MOST_SAMPLES
            && self.origin.key.signed(Domain::Advert, &self.body.subject(network), &self.signature)
            && network.enrols(&self.origin)
    }

    /// A node that has restarted may use a serial number again, so the signature breaks ties.
    pub(super) fn version(&self) -> Version {
        (self.body.serial, self.signature.0)
    }
}

impl Body {
    pub fn request_to(&self, packer: &Address) -> Option<&Request> {
        self.requests.iter().find(|request| request.packer == *packer)
    }

    fn subject(&self, network: &Network) -> Hash {
        network.subject(&postcard::to_stdvec(self).expect("an advertisement is plain data"))
    }
}

type Version = (u64, [u8; 64]);

/// How an advertisement came to whoever passes it on.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Path {
    /// How many light wallets it has crossed.
    pub(super) hops: u8,
    /// Each of them still had its link to the one before when it passed it on. A walker has not.
    pub(super) is_unbroken: bool,
}

pub(super) struct Held {
    pub advert: Advert,
    pub path: Path,
    /// The neighbour that it came from.
    via: Address,
    pub heard_at: Duration,
}

/// The advertisements that one device holds, and its light links.
pub(super) struct Flood {
    pub held: BTreeMap<Address, Held>,
    /// Each link's key, and the versions that its other end is known to have.
    links: BTreeMap<Peer, (Address, BTreeMap<Address, Version>)>,
    brought: Meter,
}

impl Flood {
    pub fn new() -> Self {
        let brought = Meter::new(NEIGHBOUR_BURST, Timer::NeighbourAdvertRefill.period());
        Self { held: BTreeMap::new(), links: BTreeMap::new(), brought }
    }

    pub fn link_up(&mut self, peer: Peer, address: Address) {
        self.links.insert(peer, (address, BTreeMap::new()));
    }

    pub fn link_down(&mut self, peer: Peer) {
        self.links.remove(&peer);
    }

    pub fn has_link(&self, peer: Peer) -> bool {
        self.links.contains_key(&peer)
    }

    pub fn has_links(&self) -> bool {
        !self.links.is_empty()
    }

    /// Whether the links that it came by may all still be up.
    pub fn has_path(&self, held: &Held) -> bool {
        held.path.is_unbroken && self.links.values().any(|(address, _)| *address == held.via)
    }

    /// Takes a neighbour's advertisement, and says whether it was news.
    pub fn hear(&mut self, clock: &Clock, network: &Network, peer: Peer, advert: Advert, path: Path) -> bool {
        let Some(&(via, _)) = self.links.get(&peer) else { return false };
        let (origin, version) = (advert.origin(), advert.version());
        let path = Path { hops: path.hops.saturating_add(1), ..path };
        let ours = self.held.get(&origin).map(|held| (held.advert.version(), self.has_path(held)));
        let is_news = ours.is_none_or(|(ours, _)| ours < version)
            && self.brought.take(clock.now(), via)
            && advert.is_authentic(network);
        if is_news {
            self.keep(Held { advert, path, via, heard_at: clock.now() });
        } else if ours == Some((version, false)) && path.is_unbroken {
            self.held.entry(origin).and_modify(|held| (held.path, held.via) = (path, via));
        }
        if self.held.contains_key(&origin) {
            self.links.entry(peer).and_modify(|(_, known)| _ = known.insert(origin, version));
        }
        is_news
    }

    /// Starts this node's own advertisement on its way.
    pub fn issue(&mut self, clock: &Clock, advert: Advert) {
        let (path, via) = (Path { hops: 0, is_unbroken: true }, advert.origin());
        self.keep(Held { advert, path, via, heard_at: clock.now() });
    }

    /// Forgets the old ones, and returns what the neighbours lack of those that `passes_on` chooses. Whoever has shown
    /// an older version gets the newer however far that has come, so that an origin which has restarted learns of it.
    pub fn poll(&mut self, clock: &Clock, passes_on: impl Fn(&Address) -> bool) -> Vec<(Peer, Message)> {
        let old = self.held.iter().filter(|(_, held)| clock.expired(Timer::BundleKept, held.heard_at));
        old.map(|(origin, _)| *origin).collect::<Vec<_>>().iter().for_each(|origin| self.forget(origin));
        let mut out = Vec::new();
        for (origin, held) in self.held.iter().filter(|(origin, _)| passes_on(origin)) {
            let path = Path { is_unbroken: held.path.hops == 0 || self.has_path(held), ..held.path };
            let version = held.advert.version();
            for (&peer, (_, known)) in &mut self.links {
                if known.get(origin).map_or(path.hops <= MOST_HOPS, |known| *known < version) {
                    known.insert(*origin, version);
                    out.push((peer, Message::Advert(Box::new(held.advert.clone()), path)));
                }
            }
        }
        out
    }

    /// With no room, the one that has been quiet longest goes, and one with requests only after all others.
    fn keep(&mut self, held: Held) {
        let origin = held.advert.origin();
        if self.held.len() >= MOST_ORIGINS && !self.held.contains_key(&origin) {
            let worth = |held: &Held| (held.path.hops == 0, !held.advert.body.requests.is_empty(), held.heard_at);
            let victim = self.held.iter().min_by_key(|(_, held)| worth(held)).map(|(origin, _)| *origin);
            victim.iter().for_each(|victim| self.forget(victim));
        }
        self.held.insert(origin, held);
    }

    fn forget(&mut self, origin: &Address) {
        self.held.remove(origin);
        self.links.values_mut().for_each(|(_, known)| _ = known.remove(origin));
    }
}
