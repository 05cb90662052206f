//! Finds the way to the ledger, or failing that to the nearest certified node, or failing that to any full node.
//!
//! It is a path-vector protocol, as BGP is: a route lists the devices on it, so none takes a route through itself. A route
//! is only its sender's word. What tests it is a query, whose answer a relay cannot forge. A neighbour through which
//! queries go unanswered is avoided for a while, by every honest device on the way.
//!
//! Congestion makes answers late, and each change of route adds queries, so lateness alone must not change routes. A
//! neighbour is penalised if it answers nothing at all in time, or if it leaves several queries of one asker unanswered in
//! a row. Only the answer to a query that was sent afterwards lifts the penalty early.
//!
//! A neighbour that is on a device's route is told the best route that avoids it, as with BGP's "best external". Otherwise
//! a false route would hide the true ones, since a full node that has been drawn to it sends no query that would test it.

use std::collections::BTreeMap;
use std::time::Duration;

use kestrel_lattice::Address;
use kestrel_lattice::bounded::at_most;
use kestrel_sync::{Clock, Peer, Timer};
use serde::{Deserialize, Serialize};

use crate::{Message, Query};

/// The most devices on a route.
const LONGEST: usize = u8::MAX as usize;
/// A query is given time for at most so many links, since a liar could claim any number.
const MOST_TIMED_HOPS: usize = 16;
/// It gets the time of one more link for each so many bytes, and a report with proofs is taken to have this many.
const BYTES_A_HOP: usize = 8 << 10;
const PROOFS_BYTES: usize = 64 << 10;
/// So many unanswered queries of one asker in a row are held against a neighbour that answers others.
pub(crate) const MOST_MISSES: u32 = 3;
/// The most keys whose silences are remembered.
const MOST_PENALTIES: usize = 256;

/// What lies at the end of a route. The best sorts first.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Destination {
    /// The ledger.
    Ledger,
    /// A certified node that is cut off from it.
    Certified,
    /// A full node that is not certified. It can supply proofs, and its word counts for nothing.
    Full,
}

/// One device's way to a full node.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Route {
    /// What lies at its end.
    pub destination: Destination,
    /// The first four bytes of each address on it, from that end to the sender.
    #[serde(deserialize_with = "at_most::<_, _, LONGEST>")]
    pub path: Vec<[u8; 4]>,
    /// Whether all those are full nodes that keep up with each other.
    pub is_all_full: bool,
    /// Changes whenever a link on it does, so that the wallets beyond repeat their queries.
    pub epoch: u32,
}

/// What a device can do for light wallets by itself.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Ability {
    /// What it is, if it is a full node that has caught up and has room.
    pub destination: Option<Destination>,
    /// Whether it is such a node, and keeps up with the next one on its route.
    pub is_in_step: bool,
}

/// One device's routes.
pub struct Router {
    me: [u8; 4],
    links: BTreeMap<Peer, Link>,
    penalties: BTreeMap<Address, Penalty>,
    /// When each neighbour that has been sent a query must have answered one. Neither a new route nor a new link moves that.
    answers_due: BTreeMap<Address, Duration>,
    selected: Option<Selected>,
    /// When its route was lost, and how good that was.
    hold_down: Option<(Duration, Metric)>,
    /// Since when it has had a route.
    routed_since: Duration,
    ability: Ability,
    /// When the routes must next be compared and announced. None if nothing has changed.
    review_at: Option<Duration>,
}

/// The lower, the better.
type Metric = (Destination, usize);

struct Link {
    address: Address,
    heard: Option<Route>,
    told: Option<Route>,
}

struct Penalty {
    silences: u32,
    since: Duration,
    until: Duration,
}

#[derive(Clone)]
struct Selected {
    /// None if this device is the end of the route.
    next_hop: Option<Peer>,
    route: Route,
    is_penalised: bool,
}

impl Destination {
    /// Its name over HTTP.
    pub fn name(self) -> &'static str {
        match self {
            Self::Ledger => "ledger",
            Self::Certified => "certified",
            Self::Full => "full",
        }
    }
}

impl Route {
    /// How many links it has.
    pub fn links(&self) -> usize {
        self.path.len() - 1
    }

    fn metric(&self) -> Metric {
        (self.destination, self.path.len())
    }

    /// Whether the device with this address is on it.
    pub fn passes(&self, address: &Address) -> bool {
        self.path.contains(&short(address))
    }
}

impl Router {
    /// The router of the device with this address.
    pub fn new(me: Address) -> Self {
        let (links, penalties, answers_due, selected, hold_down, routed_since, ability, review_at) = Default::default();
        Self { me: short(&me), links, penalties, answers_due, selected, hold_down, routed_since, ability, review_at }
    }

    /// A link has come up.
    pub fn link_up(&mut self, peer: Peer, address: Address) {
        self.links.insert(peer, Link { address, heard: None, told: None });
        self.review_at = Some(Duration::ZERO);
    }

    /// A link has gone down.
    pub fn link_down(&mut self, peer: Peer) {
        self.links.remove(&peer);
        self.review_at = Some(Duration::ZERO);
    }

    /// A neighbour has announced or withdrawn its route.
    pub fn hear(&mut self, peer: Peer, route: Option<Route>) {
        let is_usable = |route: &Route| (1..LONGEST).contains(&route.path.len()) && !route.path.contains(&self.me);
        if let Some(link) = self.links.get_mut(&peer) {
            link.heard = route.filter(is_usable);
            self.review_at = Some(Duration::ZERO);
        }
    }

    /// This device's route.
    pub fn route(&self) -> Option<&Route> {
        Some(&self.selected.as_ref()?.route)
    }

    /// The first link of that route.
    pub fn next_hop(&self) -> Option<Peer> {
        self.selected.as_ref()?.next_hop
    }

    /// Whether its route leads to a certified node or the ledger, and has not been silent lately.
    pub fn is_working(&self) -> bool {
        self.selected.as_ref().is_some_and(|it| it.route.destination <= Destination::Certified && !it.is_penalised)
    }

    /// Whether queries end here, or are passed on.
    pub fn answers(&self) -> bool {
        let is_certified = self.ability.destination.is_some_and(|it| it <= Destination::Certified);
        self.selected.as_ref().is_some_and(|it| it.next_hop.is_none() || is_certified && it.route.is_all_full)
    }

    /// A neighbour's route.
    pub fn heard(&self, peer: Peer) -> Option<&Route> {
        self.links.get(&peer)?.heard.as_ref()
    }

    /// The neighbours that have a route.
    pub fn routed_neighbours(&self) -> impl Iterator<Item = (Peer, &Route)> {
        self.links.iter().filter_map(|(peer, link)| Some((*peer, link.heard.as_ref()?)))
    }

    /// Whether one neighbour's queries end here. They do if the best route that avoids that neighbour does.
    pub fn answers_for(&self, now: Duration, from: Peer) -> bool {
        self.answers() || self.route_for(now, from).is_some_and(|it| it.next_hop.is_none())
    }

    /// The link on which to pass on a neighbour's query. It does not lead back to that neighbour.
    pub fn next_hop_for(&self, now: Duration, from: Peer) -> Option<Peer> {
        self.route_for(now, from)?.next_hop
    }

    /// How long the answer to a query on this link may take.
    pub fn timeout(&self, peer: Peer, query: &Query) -> Duration {
        let hops = self.heard(peer).map_or(1, |route| route.path.len()).min(MOST_TIMED_HOPS);
        let bytes = query.evidence.bytes() + if query.question.wants.is_empty() { 0 } else { PROOFS_BYTES };
        Timer::QueryTimeout.period() + Timer::QueryHop.period() * (hops * (1 + bytes / BYTES_A_HOP)) as u32
    }

    /// A query has been sent on this link, and should be answered by this time.
    pub fn note_query(&mut self, clock: &Clock, peer: Peer, due_at: Duration) {
        let Some(link) = self.links.get(&peer) else { return };
        let earliest = self.answers_due.entry(link.address).or_insert(due_at);
        *earliest = due_at.min(*earliest);
        clock.reached(*earliest);
    }

    /// A query that was sent on this link at `sent_at` has been answered by a node as good as its route claims.
    pub fn note_answer(&mut self, peer: Peer, sent_at: Duration) {
        let Some(address) = self.links.get(&peer).map(|link| link.address) else { return };
        self.answers_due.remove(&address);
        let Some(penalty) = self.penalties.get_mut(&address).filter(|penalty| penalty.since <= sent_at) else { return };
        penalty.silences = penalty.silences.saturating_sub(1);
        penalty.until = Duration::ZERO;
        if penalty.silences == 0 {
            self.penalties.remove(&address);
        }
        self.review_at = Some(Duration::ZERO);
    }

    /// An answer on this link has come from a worse node than its route claims, or one asker's answers do not come.
    pub fn note_silence(&mut self, now: Duration, peer: Peer) {
        if let Some(link) = self.links.get(&peer) {
            self.penalise(now, link.address);
        }
    }

    fn penalise(&mut self, now: Duration, address: Address) {
        if self.penalties.len() >= MOST_PENALTIES {
            self.penalties.retain(|_, penalty| penalty.until > now);
        }
        let penalty = self.penalties.entry(address).or_insert(Penalty { silences: 0, since: now, until: now });
        if penalty.until <= now {
            let period = Timer::RoutePenalty.period().saturating_mul(3u32.saturating_pow(penalty.silences));
            let until = now + period.min(Timer::LongestRoutePenalty.period());
            *penalty = Penalty { silences: (penalty.silences + 1).min(u8::MAX.into()), since: now, until };
            self.review_at = Some(Duration::ZERO);
        }
    }

    /// Chooses a route, and returns the announcements that are due.
    pub fn poll(&mut self, clock: &Clock, ability: Ability) -> Vec<(Peer, Message)> {
        for (address, _) in Vec::from_iter(self.answers_due.extract_if(.., |_, due_at| clock.reached(*due_at))) {
            self.penalise(clock.now(), address);
        }
        if self.ability == ability && self.review_at.is_none_or(|at| !clock.reached(at)) {
            return Vec::new();
        }
        self.ability = ability;
        self.select(clock.now());
        let out = self.announce(clock.now());

        let penalties = self.links.values().filter_map(|link| self.penalties.get(&link.address)).map(|it| it.until);
        let hold_down = self.hold_down.map(|(since, _)| since + Timer::RouteHoldDown.period());
        let timers = penalties.chain(hold_down).chain([self.routed_since + Timer::RouteAnnounce.period()]);
        self.review_at = timers.filter(|at| !clock.reached(*at)).min();
        out
    }

    /// A route that is longer than the one just lost may lead through a device that has not heard of the loss yet. So the
    /// loss is announced first, and only then is such a route taken. A route that has only grown longer, or whose next hop
    /// is penalised, is not lost. To withdraw it would cut off every device beyond, and silence their queries too.
    fn select(&mut self, now: Duration) {
        let old = self.selected.take();
        let current = old.as_ref().and_then(|it| it.next_hop);
        let rank = |it: &Selected| (it.is_penalised, it.route.metric(), it.next_hop != current);
        let mut candidates = Vec::from_iter(self.candidates(now));
        candidates.sort_by_key(rank);

        self.hold_down.take_if(|(since, _)| now >= *since + Timer::RouteHoldDown.period());
        if let Some(old) = &old
            && self.hold_down.is_none()
            && !candidates.iter().any(|it| it.next_hop == current && it.route.destination <= old.route.destination)
            && candidates.first().is_none_or(|best| best.route.metric() > old.route.metric())
        {
            self.hold_down = Some((now, old.route.metric()));
        }
        let is_feasible =
            |it: &Selected| it.next_hop.is_none() || self.hold_down.is_none_or(|(_, lost)| it.route.metric() <= lost);
        let wants_other = candidates.first().is_some_and(|best| !best.is_penalised);
        self.selected = candidates.into_iter().find(|it| is_feasible(it) && !(wants_other && it.is_penalised));
        if old.is_none() && self.selected.is_some() {
            self.routed_since = now;
        }
    }

    /// The route through each neighbour that has one, and the one that ends here.
    fn candidates(&self, now: Duration) -> impl Iterator<Item = Selected> {
        let own = self.ability.destination.map(|destination| {
            let route = Route { destination, path: vec![self.me], is_all_full: true, epoch: 0 };
            Selected { next_hop: None, route, is_penalised: false }
        });
        self.routed_neighbours().map(move |(peer, it)| self.via(now, peer, it)).chain(own)
    }

    /// The route that a neighbour is told of, and that its queries take: this device's own, unless that leads back.
    fn route_for(&self, now: Duration, neighbour: Peer) -> Option<Selected> {
        let address = self.links.get(&neighbour)?.address;
        let leads_on = |it: &Selected| {
            let is_other = |peer: Peer| self.heard(peer).is_some() && self.links[&peer].address != address;
            !it.route.passes(&address) && it.next_hop.is_none_or(is_other)
        };
        match &self.selected {
            Some(selected) if leads_on(selected) => Some(selected.clone()),
            _ => self.candidates(now).filter(|it| leads_on(it) && !it.is_penalised).min_by_key(|it| it.route.metric()),
        }
    }

    fn via(&self, now: Duration, peer: Peer, heard: &Route) -> Selected {
        let route = Route {
            destination: heard.destination,
            path: [heard.path.as_slice(), &[self.me]].concat(),
            is_all_full: heard.is_all_full && self.ability.is_in_step,
            epoch: heard.epoch.rotate_left(5) ^ (peer.0 as u32).wrapping_mul(2) ^ u32::from(self.ability.is_in_step),
        };
        Selected { next_hop: Some(peer), route, is_penalised: self.is_penalised(now, peer) }
    }

    fn announce(&mut self, now: Duration) -> Vec<(Peer, Message)> {
        let is_ripe = self.selected.is_some() && now >= self.routed_since + Timer::RouteAnnounce.period();
        let mut out = Vec::new();
        for peer in Vec::from_iter(self.links.keys().copied()) {
            let route = self.route_for(now, peer).map(|it| it.route);
            let link = self.links.get_mut(&peer).expect("it was just listed");
            // A route that the neighbour knows already is not withdrawn while it stands, or the two could flap for ever.
            let route = if is_ripe || link.told == route { route } else { None };
            if link.told != route {
                link.told = route.clone();
                out.push((peer, Message::Route(route)));
            }
        }
        out
    }

    fn is_penalised(&self, now: Duration, peer: Peer) -> bool {
        self.penalties.get(&self.links[&peer].address).is_some_and(|penalty| penalty.until > now)
    }
}

fn short(address: &Address) -> [u8; 4] {
    std::array::from_fn(|i| address.0[i])
}
