//! One bundle on the move: which piece to ask of whom, and what to tell each neighbour.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use kestrel_lattice::{BlockStore, Lattice};

use super::message::{Interest, Message, Stance};
use super::pieces::Pieces;
use super::stock::{Depot, Stock, Unkept};
use super::{Name, Outbox, REMEMBERED};
use crate::{Peer, Role};

/// A link is asked for as many pieces as it delivered in this long, and two more. That covers a round trip and the
/// repair of a lost packet, so it never idles, and yet little is tied to a link that stops.
const LOOKAHEAD: Duration = Duration::from_secs(3);
/// Over a satellite both of those take longer, and requests leave only every few seconds.
const LONGEST_LOOKAHEAD: Duration = Duration::from_secs(8);
/// The least time after which a request is given up.
const PATIENCE: Duration = Duration::from_secs(15);
/// An answer that took longer met a sleeping device, and says nothing of the link.
const SLOWEST: Duration = Duration::from_secs(30);
const WIDEST_WINDOW: usize = 64;
/// The farthest copy that pieces are passed on from.
const FARTHEST: u8 = 6;
/// Through more relays than this, on slow links, a piece takes about `LOOKAHEAD` or longer, and the window stays shut.
const NEAR: u8 = 1;
/// A transfer is *brisk* while a piece comes this often on average (8 KB/s), with `SLACK` to spare.
const BRISK_PIECE: Duration = Duration::from_secs(2);
const SLACK: Duration = Duration::from_secs(10);
/// New neighbours hear of a bundle until this long after it last moved.
const TOPICAL: Duration = Duration::from_secs(300);
/// How long a neighbour has to show that it can copy a bundle quickly.
const TRIAL: Duration = Duration::from_secs(3);

pub(super) struct Transfer {
    pub stock: Stock,
    pub role: Interest,
    /// A round has shown that it holds news, whatever its sample suggests.
    pub insisted: bool,
    pub admitted: bool,
    /// The bundle that was packed here to follow it.
    pub sequel: Option<Name>,
    pub brisk_until: Duration,
    /// When a piece last came or went, or else when the bundle was first heard of.
    pub moved_at: Duration,
    pub neighbours: BTreeMap<Peer, Neighbour>,
    /// When we first heard that a piece was on its way to a neighbour, and from whom.
    coming: BTreeMap<u32, (Duration, Peer)>,
    /// When we were last fetching it.
    fetched_at: Option<Duration>,
    spare: Option<Spare>,
    policy: Role,
    dice: u64,
}

/// Our dealings with one neighbour over this bundle.
#[derive(Default)]
pub(super) struct Neighbour {
    pub stance: Option<Stance>,
    held: Pieces,
    /// Our stance as it knows it.
    told: Option<Stance>,
    asked: BTreeMap<u32, Duration>,
    arrivals: VecDeque<Duration>,
    supplied_at: Option<Duration>,
    latency: Duration,
    /// The least time that a full piece has taken.
    quickest: Option<Duration>,
    forges: bool,
    /// The bundle was offered in answer to it, and it has not yet said that it has the blocks.
    pub awaits: bool,
    /// Pieces that it asked for, and that we have to get first.
    owed: BTreeSet<u32>,
    served: u32,
    tried_as_spare: bool,
}

impl Neighbour {
    /// Whether it needs the bundle.
    pub fn is_fellow(&self) -> bool {
        self.stance.is_some_and(|stance| stance.role.needs())
    }
}

/// The neighbour that was asked to keep a spare copy.
struct Spare {
    link: Peer,
    since: Duration,
    served_before: u32,
}

impl Transfer {
    pub fn new(now: Duration, stock: Stock, seed: u64, policy: Role) -> Self {
        Self {
            stock,
            role: Interest::Ignore,
            insisted: false,
            admitted: false,
            sequel: None,
            brisk_until: now + SLACK,
            moved_at: now,
            neighbours: BTreeMap::new(),
            coming: BTreeMap::new(),
            fetched_at: None,
            spare: None,
            policy,
            dice: seed,
        }
    }

    /// How many pieces are here, or next door with a neighbour who needs them too.
    pub fn progress(&self) -> u32 {
        let fellows = self.neighbours.values().filter(|them| them.is_fellow());
        fellows.map(|them| them.held.count()).fold(self.stock.held.count(), u32::max)
    }

    /// Its progress, so coarsely that neighbours who have heard different things still agree, and yet so finely that
    /// little is thrown away for a rival that is level with it.
    pub fn lead(&self) -> u32 {
        match (self.stock.manifest.pieces() / 16).min(4) {
            // What has been asked for is then much of the whole.
            0 | 1 => {
                let asked: usize = self.neighbours.values().map(|them| them.asked.len()).sum();
                self.progress().max(self.stock.held.count() + asked as u32)
            }
            step => self.progress() / step * step,
        }
    }

    /// Whether pieces are arriving fast enough for other things to wait for them.
    pub fn is_brisk(&self, now: Duration) -> bool {
        self.role == Interest::Fetch && (now < self.brisk_until || self.stock.is_complete())
    }

    /// Whether it has been begun, here or next door, or a copy is near. If not, a neighbour had better pack another.
    pub fn is_within_reach(&self) -> bool {
        let helps = |stance: Stance| stance.role == Interest::Fetch || stance.distance.is_some_and(|far| far <= NEAR);
        self.progress() > 0 || self.neighbours.keys().filter_map(|link| self.stance_of(*link)).any(helps)
    }

    /// Whether its blocks seem to be here.
    pub fn is_held(&self, lattice: &Lattice<impl BlockStore>) -> bool {
        self.admitted || self.stock.manifest.sample.lacking(lattice) == 0
    }

    /// Whether they do, and those of its sequels too.
    pub fn is_spent(&self, lattice: &Lattice<impl BlockStore>) -> bool {
        self.is_held(lattice) && !self.stock.manifest.sample.has_rest(lattice)
    }

    /// Whether a neighbour was lately answered with it, and may yet come for it.
    pub fn is_awaited(&self, now: Duration) -> bool {
        now < self.moved_at + REMEMBERED && self.neighbours.values().any(|them| them.awaits)
    }

    pub fn is_whole_at(&self, link: Peer) -> bool {
        self.stance_of(link).is_some_and(|stance| stance.distance == Some(0))
    }

    /// Whether this neighbour can supply a piece that is not here.
    pub fn has_more_at(&self, link: Peer) -> bool {
        let has_piece = || self.neighbours[&link].held.clone().without(&self.stock.held).count() > 0;
        self.stance_of(link).is_some_and(|stance| stance.distance.is_some() || has_piece())
    }

    /// Whether this neighbour has lately supplied a piece.
    pub fn is_coming_over(&self, now: Duration, link: Peer) -> bool {
        self.neighbours.get(&link).and_then(|them| them.supplied_at).is_some_and(|at| now < at + SLACK)
    }

    pub fn stance_of(&self, link: Peer) -> Option<Stance> {
        self.neighbours.get(&link).filter(|them| !them.forges)?.stance
    }

    /// Without a link that it was coming over, it has to show afresh that it is brisk.
    pub fn link_down(&mut self, now: Duration, link: Peer) {
        if self.neighbours.remove(&link).is_some_and(|them| !them.asked.is_empty()) {
            self.brisk_until = self.brisk_until.min(now + BRISK_PIECE);
        }
    }

    pub fn hear(&mut self, link: Peer, stance: Stance, held: &Pieces) {
        let all = Pieces::all(self.stock.manifest.pieces());
        let them = self.neighbours.entry(link).or_default();
        if stance.role.needs() && !them.is_fellow() && !self.stock.is_complete() {
            // It has not been told of pieces as they came.
            them.told = them.told.filter(|_| self.stock.held.count() == 0);
        }
        them.held = if stance.distance == Some(0) { all } else { held.and(&all) };
        them.stance = Some(stance);
        them.awaits &= stance.role != Interest::Serve;
        if stance.distance.is_none() {
            them.asked.retain(|piece, _| them.held.contains(*piece));
        }
    }

    /// It is not told again what it has chosen to forget.
    pub fn hear_gone(&mut self, link: Peer) {
        let them = self.neighbours.entry(link).or_default();
        *them = Neighbour { told: them.told, ..Neighbour::default() };
    }

    pub fn hear_got(&mut self, link: Peer, piece: u32) {
        self.neighbours.entry(link).or_default().held.insert(piece);
    }

    pub fn hear_coming(&mut self, now: Duration, link: Peer, piece: u32, out: &mut Outbox) {
        if self.role == Interest::Fetch && !self.stock.held.contains(piece) && !self.coming.contains_key(&piece) {
            self.coming.insert(piece, (now, link));
            self.tell_fellows(link, piece, Message::Coming, out);
        }
    }

    pub fn hear_ask(&mut self, link: Peer, piece: u32) {
        let them = self.neighbours.entry(link).or_default();
        if them.owed.len() < WIDEST_WINDOW {
            them.owed.insert(piece);
        }
    }

    /// Returns whether the piece was new.
    pub fn take(
        &mut self,
        now: Duration,
        depot: &mut impl Depot,
        link: Peer,
        piece: (u32, &[u8]),
        out: &mut Outbox,
    ) -> bool {
        let ((piece, bytes), them) = (piece, self.neighbours.entry(link).or_default());
        let (asked_at, was_held) = (them.asked.get(&piece).copied(), self.stock.held.contains(piece));
        if asked_at.is_none() && !self.role.needs() {
            return false;
        }
        match self.stock.keep(depot, piece, bytes) {
            Ok(()) => {}
            Err(Unkept::Forged) => {
                *them = Neighbour { forges: true, stance: them.stance, told: them.told, ..Neighbour::default() };
                return false;
            }
            // It stays asked for, so a full disk costs one window of pieces for each time-out.
            Err(Unkept::NoIndex | Unkept::NoRoom) => return false,
        }
        if let Some(asked_at) = asked_at {
            them.asked.remove(&piece);
            them.latency = (3 * them.latency + (now - asked_at).min(SLOWEST)) / 4;
            if piece > 0 && piece + 1 < self.stock.manifest.pieces() {
                them.quickest = Some((now - asked_at).min(them.quickest.unwrap_or(SLOWEST)));
            }
            them.arrivals.push_back(now);
        }
        them.held.insert(piece);
        if was_held {
            return false;
        }
        them.supplied_at = Some(now);
        (self.moved_at, self.brisk_until) = (now, (self.brisk_until.max(now) + BRISK_PIECE).min(now + SLACK));
        self.coming.remove(&piece);
        self.tell_fellows(link, piece, Message::Got, out);
        true
    }

    /// Does whatever has become possible.
    pub fn advance(&mut self, now: Duration, depot: &impl Depot, out: &mut Outbox) {
        if self.role == Interest::Fetch {
            self.fetched_at = Some(now);
        }
        self.serve(now, depot, out);
        self.tell(now, out);
        for link in self.neighbours.keys().copied().collect::<Vec<_>>() {
            self.ask(now, link, out);
            if !self.stock.held.contains(0) {
                // That was for the index, and this is for what follows it.
                self.ask(now, link, out);
            }
        }
    }

    /// Gives up on old requests, and looks after the spare copy.
    pub fn tick(&mut self, now: Duration) {
        for them in self.neighbours.values_mut() {
            let (patience, before) = (PATIENCE.max(4 * them.latency), them.asked.len());
            them.asked.retain(|_, asked_at| now - *asked_at < patience);
            if them.asked.len() < before {
                them.latency = (patience / 2).min(SLOWEST);
            }
        }
        self.choose_spare(now);
    }

    /// Makes good any lost word, among those to whom it matters. That we have stopped fetching matters to all.
    pub fn repeat(&mut self, now: Duration) {
        let is_news = self.fetched_at.is_some_and(|at| now < at + TOPICAL);
        for them in self.neighbours.values_mut() {
            if is_news || them.stance.is_some_and(|stance| stance.role == Interest::Fetch) {
                them.told = None;
            }
        }
    }

    pub fn offer(&mut self, link: Peer, out: &mut Outbox) {
        let stance = self.stance_towards(link);
        self.neighbours.entry(link).or_default().told = Some(stance);
        out.push((link, Message::Offer(Box::new(self.stock.manifest.clone()), stance, self.listed())));
    }

    /// Offers it as an answer, or part of one.
    pub fn pledge(&mut self, link: Peer, out: &mut Outbox) {
        self.offer(link, out);
        let them = self.neighbours.entry(link).or_default();
        them.awaits = them.stance.is_none_or(|stance| stance.role != Interest::Serve);
    }

    pub fn withdraw(&self, out: &mut Outbox) {
        let informed = self.neighbours.iter().filter(|(_, them)| them.told.is_some() || them.stance.is_some());
        out.extend(informed.map(|(link, _)| (*link, Message::Gone(self.stock.name))));
    }

    /// The neighbour nearest to a whole copy, if we are to pass pieces on from there.
    fn upstream(&self) -> Option<(u8, Peer)> {
        let routes = self.neighbours.keys().filter_map(|link| Some((self.stance_of(*link)?.distance?, *link)));
        routes.min().filter(|(distance, _)| self.role == Interest::Serve && *distance < FARTHEST)
    }

    fn stance_towards(&self, link: Peer) -> Stance {
        let through = self.upstream().filter(|(_, upstream)| *upstream != link).map(|(distance, _)| distance + 1);
        let spare = self.spare.as_ref().is_some_and(|spare| spare.link == link);
        Stance { role: self.role, distance: if self.stock.is_complete() { Some(0) } else { through }, spare }
    }

    fn listed(&self) -> Pieces {
        if self.stock.is_complete() { Pieces::default() } else { self.stock.held.clone() }
    }

    fn tell(&mut self, now: Duration, out: &mut Outbox) {
        let sought =
            self.neighbours.values().any(|them| them.stance.is_some_and(|stance| stance.role == Interest::Fetch));
        let at_hand = self.stock.is_complete() || self.upstream().is_some();
        let topical = match self.role {
            Interest::Fetch => true,
            Interest::Serve => sought || at_hand && now < self.moved_at + TOPICAL,
            Interest::Wait | Interest::Ignore => false,
        };
        for link in self.neighbours.keys().copied().collect::<Vec<_>>() {
            let (stance, them) = (self.stance_towards(link), &self.neighbours[&link]);
            let is_news = topical && self.policy.advertises();
            if them.told != Some(stance) && (is_news || them.told.is_some() || them.stance.is_some()) {
                out.push((link, Message::Stance(self.stock.name, stance, self.listed())));
                self.neighbours.entry(link).or_default().told = Some(stance);
            }
        }
    }

    /// Tells those who need a piece, apart from the one on `link`, something about it.
    fn tell_fellows(&self, link: Peer, piece: u32, message: fn(Name, u32) -> Message, out: &mut Outbox) {
        let fellows = self.neighbours.iter().filter(|(_, them)| them.is_fellow() && !them.held.contains(piece));
        out.extend(fellows.filter(|(to, _)| **to != link).map(|(to, _)| (*to, message(self.stock.name, piece))));
    }

    fn serve(&mut self, now: Duration, depot: &impl Depot, out: &mut Outbox) {
        let upstream = self.upstream();
        for (&link, them) in &mut self.neighbours {
            for piece in std::mem::take(&mut them.owed) {
                if !self.stock.held.contains(piece) {
                    them.owed.extend(upstream.map(|_| piece));
                } else if let Some(bytes) = self.stock.read(depot, piece) {
                    out.push((link, Message::Piece(self.stock.name, piece, bytes)));
                    (them.served, self.moved_at) = (them.served + 1, now);
                } else {
                    them.told = None;
                }
            }
        }
    }

    fn ask(&mut self, now: Duration, link: Peer, out: &mut Outbox) {
        let Some(mut free) = self.wanted_from(link) else { return };
        // A piece is asked of a second link only when the first is taking far longer than this one would.
        let overdue = self.policy.second_ask().max(4 * self.neighbours[&link].latency);
        for (other, them) in &self.neighbours {
            let pending = them.asked.iter().filter(|(_, asked_at)| *other == link || now - **asked_at < overdue);
            pending.for_each(|(piece, _)| free.remove(*piece));
        }
        let them = self.neighbours.entry(link).or_default();
        let lookahead = (them.quickest.unwrap_or_default() * 5 / 2).clamp(LOOKAHEAD, LONGEST_LOOKAHEAD);
        while them.arrivals.len() > WIDEST_WINDOW || them.arrivals.front().is_some_and(|at| now - *at > lookahead) {
            them.arrivals.pop_front();
        }
        let (window, is_source) = ((2 + them.arrivals.len()).min(WIDEST_WINDOW), !them.is_fellow());
        if is_source {
            self.coming
                .iter()
                .filter(|(_, (at, via))| now - *at < overdue && *via != link)
                .for_each(|(piece, _)| free.remove(*piece));
        }
        for _ in them.asked.len()..window {
            // At random, so that two links which choose at the same moment seldom choose alike.
            self.dice = self.dice.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
            let Some(piece) = free.pick((self.dice >> 32) as u32) else { return };
            free.remove(piece);
            self.neighbours.entry(link).or_default().asked.insert(piece, now);
            out.push((link, Message::Ask(self.stock.name, piece)));
            if is_source && self.role == Interest::Fetch {
                self.tell_fellows(link, piece, Message::Coming, out);
            }
        }
    }

    /// The pieces that we want and this neighbour can supply.
    fn wanted_from(&self, link: Peer) -> Option<Pieces> {
        let stance = self.stance_of(link).filter(|_| !self.stock.is_complete())?;
        let all = Pieces::all(self.stock.manifest.pieces());
        let mut wanted = Pieces::default();
        match self.role {
            Interest::Fetch if stance.distance.is_none() => wanted = self.neighbours[&link].held.clone(),
            Interest::Fetch => wanted = all,
            Interest::Serve if stance.spare && stance.distance == Some(0) => wanted = all,
            Interest::Serve if self.upstream()?.1 == link => {
                self.neighbours.values().flat_map(|them| &them.owed).for_each(|piece| wanted.insert(*piece));
            }
            _ => return None,
        }
        // A piece cannot be checked before the index has come. From a whole copy, it comes straight behind that.
        let follows_index =
            (self.role, stance.distance) == (Interest::Fetch, Some(0)) && self.neighbours[&link].asked.contains_key(&0);
        if !self.stock.held.contains(0) && wanted.count() > 0 && !follows_index {
            return Some(Pieces::all(1)).filter(|_| stance.distance.is_some() || wanted.contains(0));
        }
        Some(wanted.without(&self.stock.held))
    }

    /// While a slow transfer depends on our copy alone, has a neighbour keep another, so that it can take over.
    fn choose_spare(&mut self, now: Duration) {
        let is = |them: &Neighbour, role| them.stance.is_some_and(|stance| stance.role == role);
        let is_whole = |them: &Neighbour| them.stance.is_some_and(|stance| stance.distance == Some(0));
        let fetchers = || self.neighbours.values().filter(|them| is(them, Interest::Fetch) && !is_whole(them));
        let served = fetchers().map(|them| them.served).max().unwrap_or(0);
        let copied = self.neighbours.values().any(|them| is(them, Interest::Serve) && is_whole(them));
        if copied || served == 0 || self.role != Interest::Serve || !self.stock.is_complete() {
            self.spare = None;
            return;
        }
        // A copy that is not made much faster than the transfer would be of little use, and may take a slow link.
        let keeps_up = |spare: &Spare| {
            let outpaces = |them: &Neighbour| them.served >= 2 * served.saturating_sub(spare.served_before);
            self.neighbours.get(&spare.link).is_some_and(|them| now < spare.since + TRIAL || outpaces(them))
        };
        if !self.spare.as_ref().is_some_and(keeps_up) {
            let untried =
                self.neighbours.iter_mut().find(|(_, them)| is(them, Interest::Serve) && !them.tried_as_spare);
            self.spare = untried.map(|(&link, them)| {
                them.tried_as_spare = true;
                Spare { link, since: now, served_before: served }
            });
        }
    }
}
