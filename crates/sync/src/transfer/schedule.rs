//! Which piece to ask of whom, and whom to ask to keep a spare copy.

use std::collections::VecDeque;
use std::time::Duration;

use super::swarm::Member;
use super::{Interest, Message, Outbox, PeerState, Pieces, Swarm};
use crate::{Clock, Peer, Requests, Timer};

pub(super) const WIDEST_WINDOW: usize = 64;
const PIECES_A_RELAY: usize = 2;
/// Piece 1 says where the slices are, so it is fetched first if a bundle has so many bytes that it may have some.
const LEAST_SLICED: u32 = 256 << 10;

/// The pieces that one neighbour has been asked for, and how quickly it has answered.
pub(super) struct Pipeline {
    pub requests: Requests<u32>,
    arrivals: VecDeque<Duration>,
    /// When it last supplied a piece that was new here.
    pub supplied_at: Option<Duration>,
    /// The smoothed time that a piece takes, and the least that a full one has taken.
    latency: Duration,
    quickest: Option<Duration>,
}

impl Default for Pipeline {
    fn default() -> Self {
        let (arrivals, supplied_at, latency, quickest) = Default::default();
        Self { requests: Requests::new(Timer::PieceRequest), arrivals, supplied_at, latency, quickest }
    }
}

impl Pipeline {
    pub fn answered(&mut self, clock: &Clock, piece: u32, is_full_size: bool) {
        let Some(took) = self.requests.answered(clock, &piece) else { return };
        // An answer that took far longer met a sleeping device, and says nothing of the link.
        let took = took.min(2 * Timer::PieceRequest.period());
        self.latency = (3 * self.latency + took) / 4;
        self.quickest = self.quickest.into_iter().chain(is_full_size.then_some(took)).min();
        self.arrivals.push_back(clock.now());
    }

    /// As many pieces as it has lately delivered, and two more. That covers a round trip and the repair of a lost
    /// packet, so the link never idles, and yet little is tied to one that stops. It needs no knowledge of the rate.
    fn window(&mut self, now: Duration) -> usize {
        let slowest_round_trip = self.quickest.unwrap_or_default() * 5 / 2;
        let lately = slowest_round_trip.clamp(Timer::PieceWindow.period(), Timer::LongestPieceWindow.period());
        while self.arrivals.len() > WIDEST_WINDOW || self.arrivals.front().is_some_and(|at| now - *at > lately) {
            self.arrivals.pop_front();
        }
        (2 + self.arrivals.len()).min(WIDEST_WINDOW)
    }
}

/// The neighbour that was asked to keep a spare copy.
pub(super) struct Spare {
    pub peer: Peer,
    since: Duration,
    served_before: u32,
}

impl Swarm {
    /// Gives up on old requests, and looks after the spare copy.
    pub fn review(&mut self, clock: &Clock) {
        for pipeline in self.members.values_mut().map(|member| &mut member.pipeline) {
            if !pipeline.requests.expired(clock).is_empty() {
                pipeline.latency = pipeline.latency.max(Timer::PieceRequest.period() / 2);
            }
        }
        self.uses_all_routes |= self.first_asked.keys().any(|piece| self.is_late(clock, *piece));
        self.choose_spare(clock);
    }

    /// Whether a piece of a carried bundle is to be asked of every neighbour. The time runs from the first request to
    /// anybody, so links that hand a request to each other cannot keep it from an honest one.
    fn is_late(&self, clock: &Clock, piece: u32) -> bool {
        self.first_asked.get(&piece).is_some_and(|at| clock.expired(Timer::LatePiece, *at))
    }

    pub fn request_pieces(&mut self, clock: &Clock, out: &mut Outbox) {
        for peer in self.members.keys().copied().collect::<Vec<_>>() {
            self.fill_window(clock, peer, out);
            if !self.file.held.contains(0) {
                // That was for the index, and this is for what follows it.
                self.fill_window(clock, peer, out);
            }
        }
    }

    fn fill_window(&mut self, clock: &Clock, peer: Peer, out: &mut Outbox) {
        let Some(mut free) = self.wanted_from(peer) else { return };
        // A piece is asked of a second link only when the first is taking far longer than this one would.
        let overdue = self.role.second_request().period().max(4 * self.members[&peer].pipeline.latency);
        for (other, member) in &self.members {
            let requests = member.pipeline.requests.iter();
            let pending = requests.filter(|(piece, asked_at)| {
                *other == peer || !clock.reached(*asked_at + overdue) && !self.is_late(clock, **piece)
            });
            pending.for_each(|(piece, _)| free.remove(*piece));
        }
        let member = self.members.entry(peer).or_default();
        // A piece has to arrive whole at each light wallet on its way, so each of those takes more to keep busy.
        let relays = member.state().and_then(|state| state.distance).filter(|_| self.duty.is_some()).unwrap_or(0);
        // A circuit passes pieces on in small cells, but its round trip is long.
        let relays = relays.max(peer.is_circuit().into());
        let window = (member.pipeline.window(clock.now()) + PIECES_A_RELAY * usize::from(relays)).min(WIDEST_WINDOW);
        let (room, is_source) = (member.pipeline.requests.len()..window, !member.needs());
        if is_source {
            let coming = self.coming.iter().filter(|(_, (at, via))| *via != peer && !clock.reached(*at + overdue));
            coming.filter(|(piece, _)| !self.is_late(clock, **piece)).for_each(|(piece, _)| free.remove(*piece));
        }
        for _ in room {
            let Some(piece) = self.pick(&free) else { return };
            free.remove(piece);
            self.members.entry(peer).or_default().pipeline.requests.ask(clock, piece);
            out.push((peer, Message::Want(self.file.id, piece)));
            if self.duty.is_some() {
                self.first_asked.entry(piece).or_insert(clock.now());
            }
            if is_source && self.interest == Interest::Fetch {
                self.tell_needy(peer, piece, Message::Coming, out);
            }
        }
    }

    /// A piece of the earliest slice. It is picked at random, so that two links which choose at one moment seldom choose alike.
    fn pick(&mut self, free: &Pieces) -> Option<u32> {
        self.dice = self.dice.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
        if self.file.manifest.size >= LEAST_SLICED && free.contains(1) && !free.contains(0) {
            return Some(1);
        }
        let earliest = |slice| free.and(&Pieces::all(self.file.pieces_of(slice).end)).pick((self.dice >> 32) as u32);
        (0..self.file.slices()).find_map(earliest)
    }

    /// The pieces that we want and this neighbour can supply.
    fn wanted_from(&self, peer: Peer) -> Option<Pieces> {
        let member = &self.members[&peer];
        let state = member.state().filter(|_| !self.file.is_complete())?;
        let all = Pieces::all(self.file.manifest.pieces());
        let mut wanted = Pieces::default();
        match self.interest {
            Interest::Fetch if state.distance.is_none() => wanted = member.held.clone(),
            Interest::Fetch => wanted = all,
            Interest::Serve if state.spare && state.is_whole() && self.role.keeps_spares() => wanted = all,
            Interest::Serve if self.duty.is_some() => {
                let askers = self.members.iter().filter(|(asker, _)| self.is_route_for(**asker, peer));
                askers.flat_map(|(_, member)| &member.owed).for_each(|piece| wanted.insert(*piece));
            }
            Interest::Serve if self.upstream()?.1 == peer => {
                self.members.values().flat_map(|member| &member.owed).for_each(|piece| wanted.insert(*piece));
            }
            _ => return None,
        }
        // A piece cannot be checked before the index has come. From a whole copy, it comes straight behind that.
        let follows_index =
            self.interest == Interest::Fetch && state.is_whole() && member.pipeline.requests.contains(&0);
        if !self.file.held.contains(0) && wanted.count() > 0 && !follows_index {
            return Some(Pieces::all(1)).filter(|_| state.distance.is_some() || wanted.contains(0));
        }
        Some(wanted.without(&self.file.held))
    }

    /// Whether the pieces of a carried bundle that `asker` wants are to be asked of `peer`.
    fn is_route_for(&self, asker: Peer, peer: Peer) -> bool {
        if self.uses_all_routes {
            return asker != peer && self.routes().any(|(_, route)| route == peer);
        }
        self.upstream_for(asker).is_some_and(|(_, upstream)| upstream == peer)
    }

    /// While a slow transfer depends on our copy alone, has a neighbour keep another, so that it can take over.
    fn choose_spare(&mut self, clock: &Clock) {
        let is = |member: &Member, interest| member.state().is_some_and(|state| state.interest == interest);
        let is_whole = |member: &Member| member.state().is_some_and(PeerState::is_whole);
        let fetchers = self.members.values().filter(|member| is(member, Interest::Fetch) && !is_whole(member));
        let served = fetchers.map(|member| member.served).max().unwrap_or(0);
        let is_copied = self.members.values().any(|member| is(member, Interest::Serve) && is_whole(member));
        if is_copied
            || served == 0
            || self.duty.is_some()
            || self.interest != Interest::Serve
            || !self.file.is_complete()
        {
            self.spare = None;
            return;
        }
        // A copy that is not made much faster than the transfer would be of little use, and may take a slow link.
        let keeps_up = |spare: &Spare| {
            let outpaces = |member: &Member| member.served >= 2 * served.saturating_sub(spare.served_before);
            self.members
                .get(&spare.peer)
                .is_some_and(|it| outpaces(it) || !clock.expired(Timer::SpareTrial, spare.since))
        };
        if !self.spare.as_ref().is_some_and(keeps_up) {
            let untried = self.members.iter_mut().find(|(_, member)| is(member, Interest::Serve) && !member.was_spare);
            self.spare = untried.map(|(&peer, member)| {
                member.was_spare = true;
                Spare { peer, since: clock.now(), served_before: served }
            });
        }
    }
}
