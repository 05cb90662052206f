//! What the distances and heartbeats of [`kestrel_mesh`] say of the nodes in reach, in the terms that the rest of a device uses.
//!
//! **Invariant.** A distance is a neighbour's word, so it chooses a link and lengthens a wait. Only a heartbeat or a signed
//! answer counts as proof. A claim of the ledger that neither has borne out in a minute no longer hides the nearest kiosk.

use std::collections::BTreeMap;
use std::time::Duration;

use kestrel_lattice::Address;
use kestrel_mesh::{LinkId, Mesh, Name, Tier};
use kestrel_sync::{Clock, Peer, Timer};

use crate::mobility::Mobility;
use crate::route::short;
use crate::{Destination, Distances, Reach, Route};

/// A certified node is preferred to a nearer full node that is not, up to so many links. That is about three villages.
const LONGEST_SHORTCUT: u8 = 24;
const TIERS: [Tier; 3] = [Tier::Ledger, Tier::Certified, Tier::Full];

/// One device's view of the mesh, as of its last flush.
pub struct Nearest {
    me: Name,
    links: BTreeMap<Peer, Link>,
    mobility: Mobility,
    /// What the route was chosen from.
    inputs: Option<Inputs>,
    route: Option<Route>,
    /// Its first link, and the link for what has come by that.
    next_hops: [Option<Peer>; 2],
    /// The links to each tier by way of a neighbour.
    distances: [Option<u8>; 3],
    is_gateway: bool,
    /// Since when the ledger has been claimed, and when it was last lost. A short gap does not count.
    healed_at: Duration,
    cut_off_at: Option<Duration>,
    is_losing_ledger: bool,
    /// When the ledger last answered through this device, and when any certified node did.
    answered_at: [Option<Duration>; 2],
    /// Since when an ask of this device's has had no word from a certified node, and whether that is long.
    silent_since: Option<Duration>,
    has_failed: bool,
    heartbeats: Heartbeats,
}

/// What the ledger's heartbeats show.
#[derive(Debug, Clone, Copy, Default)]
pub struct Heartbeats {
    /// The checkpoint in the newest, unless that has lapsed.
    pub checkpoint: Option<u64>,
    /// Whether they prove that the ledger is in reach.
    pub are_steady: bool,
    /// Whether any come, even if this device's calendar is too far off to believe them.
    pub are_coming: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
struct Inputs {
    revision: u64,
    own: Option<Destination>,
    doubts_ledger: bool,
}

struct Link {
    address: Address,
    up_at: Duration,
    heard: Option<Route>,
    /// The certified node that it claimed before its claim last grew worse, when that was, and how far away.
    lost: Option<(Destination, Duration, u32)>,
}

/// Events.
impl Nearest {
    /// That of the device with this address.
    pub fn new(me: &Address) -> Self {
        Self {
            me: short(me),
            links: BTreeMap::new(),
            mobility: Mobility::default(),
            inputs: None,
            route: None,
            next_hops: [None; 2],
            distances: [None; 3],
            is_gateway: false,
            healed_at: Duration::ZERO,
            cut_off_at: None,
            is_losing_ledger: false,
            answered_at: [None; 2],
            silent_since: None,
            has_failed: false,
            heartbeats: Heartbeats::default(),
        }
    }

    /// A link has come up.
    pub fn link_up(&mut self, clock: &Clock, peer: Peer, address: Address) {
        self.links.insert(peer, Link { address, up_at: clock.now(), heard: None, lost: None });
    }

    /// A link has gone down.
    pub fn link_down(&mut self, peer: Peer) {
        self.mobility.link_down(self.links.remove(&peer).map(|link| link.up_at));
    }

    /// This device has asked a certified node.
    pub fn note_asked(&mut self, clock: &Clock) {
        self.silent_since.get_or_insert(clock.now());
    }

    /// This kind of node has answered an ask that has passed here, or has said that it holds it.
    pub fn note_answer(&mut self, clock: &Clock, by: Destination) {
        if by.is_trusted() {
            self.answered_at[by as usize..].fill(Some(clock.now()));
            (self.silent_since, self.has_failed) = (None, false);
        }
    }

    /// Says whether this device is a gateway that answers for the ledger.
    pub fn set_gateway(&mut self, is_gateway: bool) {
        self.is_gateway = is_gateway;
    }

    /// Reads the mesh. `own` is what this device is itself.
    pub fn follow(&mut self, clock: &Clock, mesh: &mut Mesh, own: Option<Destination>, heartbeats: Heartbeats) {
        self.heartbeats = heartbeats;
        self.mobility.review(clock.now(), self.links.values().map(|link| link.up_at));
        self.mobility.poll(clock);
        mesh.set_moving(self.mobility.padding() > 0);
        if self.inputs.is_none_or(|inputs| inputs.revision != mesh.revision()) {
            self.read_distances(clock, mesh);
        }
        if self.claimed().is_none() || heartbeats.checkpoint.is_some() {
            self.silent_since = None;
        }
        self.has_failed = self.silent_since.is_some_and(|since| clock.has_listened(Timer::RouteFailure, since));
        let is_unproved = self.claimed() == Some(Destination::Ledger) && !self.has_sign_of_ledger(clock);
        let doubts_ledger = is_unproved && clock.has_listened(Timer::LiveHeartbeat, self.healed_at);
        let inputs = Inputs { revision: mesh.revision(), own, doubts_ledger };
        if self.inputs != Some(inputs) {
            self.inputs = Some(inputs);
            self.choose(mesh, inputs);
        }
    }

    fn read_distances(&mut self, clock: &Clock, mesh: &Mesh) {
        let (now, before) = (clock.now(), self.claimed());
        self.is_losing_ledger = mesh.is_losing(Tier::Ledger);
        for (peer, link) in &mut self.links {
            let claimed = mesh.claimed_by(LinkId(peer.0));
            let best = claimed.and_then(|claimed| Some((claimed.best()?, claimed.end)));
            let heard = best.map(|((tier, links), end)| route_of(tier.into(), links, end, short(&link.address)));
            if let Some(old) = link.heard.as_ref().filter(|old| old.destination.is_trusted())
                && heard.as_ref().is_none_or(|new| new.destination > old.destination)
            {
                link.lost = Some((old.destination, now, old.links() as u32 + 1));
            }
            link.heard = heard;
        }
        for tier in TIERS {
            let claims = mesh.links_towards(tier).iter().filter_map(|link| mesh.claimed_by(*link));
            self.distances[tier as usize] = claims.map(|claimed| claimed.links[tier as usize] + 1).min();
        }
        let after = self.claimed();
        let [had_ledger, has_ledger] = [before, after].map(|claimed| claimed == Some(Destination::Ledger));
        if had_ledger && !has_ledger {
            self.cut_off_at = Some(now);
        } else if has_ledger && !had_ledger && self.cut_off_at.is_none_or(|at| now >= at + Timer::CutOff.period()) {
            self.healed_at = now;
        }
    }

    /// Takes the way to the best node, unless this device is as good.
    fn choose(&mut self, mesh: &Mesh, Inputs { own, doubts_ledger, .. }: Inputs) {
        let is_better = |tier: &Tier| own.is_none_or(|own| *tier > own.into());
        let mut tiers = TIERS.into_iter().skip(doubts_ledger.into()).filter(is_better);
        let Some((tier, first)) = tiers.find_map(|tier| Some((tier, mesh.next_hop(tier, None)?))) else {
            self.route = own.map(|destination| Route { destination, path: vec![self.me] });
            self.next_hops = [None; 2];
            return;
        };
        self.next_hops = [Some(first), mesh.next_hop(tier, Some(first))].map(|link| Some(Peer(link?.0)));
        self.route = self.links.get(&Peer(first.0)).zip(mesh.claimed_by(first)).map(|(link, claimed)| {
            let mut route = route_of(tier.into(), claimed.links[tier as usize], claimed.end, short(&link.address));
            route.path.push(self.me);
            route
        });
    }
}

/// What it knows.
impl Nearest {
    /// The best certified node that a neighbour claims to reach.
    pub fn claimed(&self) -> Option<Destination> {
        self.distances().best()
    }

    /// The same, if that is better than this device itself.
    pub fn better_node(&self) -> Option<Destination> {
        let own = self.inputs.and_then(|inputs| inputs.own);
        self.claimed().filter(|best| own.is_none_or(|own| *best < own))
    }

    /// Whether the distance to the ledger has lately been counting to infinity.
    pub fn is_losing_ledger(&self) -> bool {
        self.is_losing_ledger
    }

    /// What the ledger's heartbeats show.
    pub fn heartbeats(&self) -> Heartbeats {
        self.heartbeats
    }

    /// Whether a heartbeat has come, or an answer in the ledger's name. A mere distance must not keep a question from a kiosk.
    pub fn has_sign_of_ledger(&self, clock: &Clock) -> bool {
        let is_recent = |at: Duration| at >= self.healed_at && !clock.expired(Timer::QueryLifetime, at);
        self.claimed() == Some(Destination::Ledger)
            && (self.heartbeats.are_coming || self.answered_at[Destination::Ledger as usize].is_some_and(is_recent))
    }

    /// Whether silence is more likely to be congestion than a cut. A device that has just started goes by its distance.
    pub fn expects_answers(&self, clock: &Clock) -> bool {
        let is_starting = self.claimed() == Some(Destination::Ledger) && self.cut_off_at.is_none();
        self.heartbeats.checkpoint.is_some() || is_starting && !clock.expired(Timer::LiveHeartbeat, Duration::ZERO)
    }

    /// The least kind of node to ask. A full node's neighbours would lead an ask for its own kind back here.
    pub fn least_to_ask(&self) -> Tier {
        match self.inputs.and_then(|inputs| inputs.own) {
            None => Tier::Full,
            Some(Destination::Full) => Tier::Certified,
            Some(Destination::Certified | Destination::Ledger) => Tier::Ledger,
        }
    }

    /// The best node that is worth waiting for with a watch. None if that would be this device.
    pub fn best_to_ask(&self, clock: &Clock) -> Option<Tier> {
        let tier = Tier::from(self.route.as_ref().filter(|_| self.next_hops[0].is_some())?.destination);
        let has_long_failed = self.silent_since.is_some_and(|since| clock.has_listened(Timer::LostQuery, since));
        let lesser = if has_long_failed { Tier::Full } else { Tier::Certified };
        Some(if self.has_sign_of_ledger(clock) { tier } else { tier.min(lesser).max(self.least_to_ask()) })
    }

    /// The kind of node that can stand in for the gateway, if the ledger is in reach and one is nearer than that.
    pub fn shortcut(&self) -> Option<Destination> {
        let route = self.route.as_ref().filter(|route| route.destination == Destination::Ledger)?;
        let most = route.links().saturating_sub(2).min(LONGEST_SHORTCUT.into());
        let is_near = |tier: &Tier| self.distances[*tier as usize].is_some_and(|links| usize::from(links) <= most);
        let mut tiers = [Tier::Certified, Tier::Full].into_iter().filter(|tier| *tier >= self.least_to_ask());
        tiers.find(is_near).map(Destination::from)
    }

    pub(crate) fn distances(&self) -> Distances {
        Distances { ledger: self.distances[Tier::Ledger as usize], certified: self.distances[Tier::Certified as usize] }
    }

    pub(crate) fn route(&self) -> Option<&Route> {
        self.route.as_ref()
    }

    pub(crate) fn next_hop(&self, from: Option<Peer>) -> Option<Peer> {
        let [first, second] = self.next_hops;
        let next_hop = if from.is_some() && first == from { second } else { first };
        next_hop.filter(|peer| self.links.contains_key(peer))
    }

    pub(crate) fn healed_at(&self) -> Option<Duration> {
        if self.route()?.destination == Destination::Ledger { Some(self.healed_at) } else { None }
    }

    pub(crate) fn is_working(&self) -> bool {
        self.route().is_some_and(|route| route.destination.is_trusted()) && !self.has_failed
    }

    pub(crate) fn answers(&self) -> bool {
        self.route.is_some() && (self.next_hops[0].is_none() || self.is_gateway)
    }

    pub(crate) fn heard(&self, peer: Peer) -> Option<&Route> {
        self.links.get(&peer)?.heard.as_ref()
    }

    pub(crate) fn routed_neighbours(&self) -> impl Iterator<Item = (Peer, &Route)> {
        self.links.iter().filter_map(|(peer, link)| Some((*peer, link.heard.as_ref()?)))
    }

    pub(crate) fn neighbours(&self) -> impl Iterator<Item = &Address> {
        self.links.values().map(|link| &link.address)
    }

    pub(crate) fn reach(&self, clock: &Clock) -> Reach {
        let is_recent = |at: &Option<Duration>| at.is_some_and(|at| clock.now() < at + Timer::QueryLifetime.period());
        let trusted = [Destination::Ledger, Destination::Certified];
        let answerer = trusted.into_iter().find(|by| is_recent(&self.answered_at[*by as usize]));
        let mut reach = Reach {
            claimed: self.claimed(),
            has_route_to_try: self.claimed().is_some() && !self.has_failed,
            is_working: self.is_working(),
            next_hop_since: self.next_hop(None).map(|peer| self.links[&peer].up_at),
            ..Reach::default()
        };
        for (lost, at, links) in self.links.values().filter_map(|link| link.lost) {
            if !clock.expired(Timer::RouteMemory, at) {
                reach = reach.claiming(Some(lost));
            }
            // Each relay holds its distance down in turn. A mere claim gets no time for its length.
            let links = if answerer.is_some() { links } else { 0 };
            let gap = Timer::RouteMemory.period() + Timer::QueryHop.period() * links;
            let until = at + gap.clamp(Timer::Check.period(), Timer::LongestCheck.period());
            reach.is_changing |= self.claimed().is_none() && !clock.reached(until);
            reach.is_proved_changing = reach.is_changing && answerer.is_some();
        }
        reach.proved = reach.claimed.zip(answerer).map(|(claimed, answerer)| claimed.max(answerer));
        reach
    }
}

/// A neighbour's route as far as its distance names it: the end or the gateway, and that neighbour. The rest is left blank.
fn route_of(destination: Destination, links: u8, end: Name, neighbour: Name) -> Route {
    let mut path = vec![Name::default(); usize::from(links) + 1];
    path[usize::from(destination == Destination::Ledger).min(links.into())] = end;
    path[usize::from(links)] = neighbour;
    Route { destination, path }
}
