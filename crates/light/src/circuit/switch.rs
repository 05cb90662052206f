//! Opens circuits, and passes their cells on.
//!
//! Each hop has its own flow control: a neighbour may send only a window of bytes that this device has not yet passed on.
//! So a slow link holds back the sender, and no circuit can fill a relay's memory.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use kestrel_lattice::Address;
use kestrel_sync::{Clock, Meter, Peer, Timer};

use super::tree::Branch;
use super::{CELL_BYTES, Cell, CircuitId, Data, Join, Salt, Stream, probe};
use crate::{Message, Router};

/// The window of each stream, in bytes. Control cells share a lane with queries, so theirs is smaller.
const WINDOWS: [usize; 2] = [16 << 10, 32 << 10];
/// Each cell counts as this many bytes more than it has, so that a window bounds the number of cells too.
const CELL_COST: usize = 64;
/// A part of up to so many bytes, such as a push at the peak, goes in cells of the second size. A relay then passes its first
/// datagram on while the next is arriving.
const SMALL_PART: (usize, usize) = (4 << 10, 500);
/// The neighbours may have opened so many circuits in all, and any one of them half as many.
const MOST_CIRCUITS: usize = 64;
/// A neighbour may open so many at once, and then one in a second.
const OPENS: u32 = 64;
/// The kilobytes that are relayed on the circuits that one key opens: at once, and then in a second. The feed takes
/// about 2.5 KB a second at the peak, and one neighbour may bring the circuits of several full nodes.
const RELAYED_KB: (u32, u32) = (256 << 10, 8);

/// A circuit's stretch over one of this device's links.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Leg {
    /// The link.
    pub peer: Peer,
    number: u32,
    is_ours: bool,
}

/// What happens on the circuits that end at this device.
#[derive(Debug)]
pub enum Event {
    /// Another device has opened one, with this cell.
    Opened(Leg, Cell),
    /// A relay on one that this device has opened knows of a nearer full node.
    Rejoin(Leg),
    /// Part of a message has come.
    Data(Leg, Data),
    /// Another device has closed one, or its link has gone down.
    Closed(Leg),
}

/// One device's circuits.
pub struct Switch {
    links: BTreeMap<Peer, Address>,
    legs: BTreeMap<Leg, State>,
    next_number: u32,
    opens: Meter,
    relayed: Meter,
    events: Vec<Event>,
    out: Vec<(Peer, Message)>,
}

struct State {
    /// The circuit's other leg. None if it ends here.
    other: Option<Leg>,
    /// The neighbour whose budget pays for relaying it.
    payer: Address,
    streams: [Flow; 2],
    heard_at: Duration,
    /// Its salt, if it is a probe.
    salt: Option<Salt>,
    /// Set on the leg by which a circuit has come, if that has been extended towards the ledger.
    branch: Option<Branch>,
    /// Whether [`Cell::Rejoin`] has been sent on it. No budget pays for that, so it goes only once.
    has_sent_rejoin: bool,
}

/// One stream of one leg, in both directions.
#[derive(Default)]
struct Flow {
    queue: VecDeque<Data>,
    queued: usize,
    /// The bytes that have been sent, and for which no credit has come back.
    in_flight: usize,
    /// The same for the bytes that have been received, and how many of those have been passed on.
    received: usize,
    passed_on: usize,
    /// The bytes that have been relayed and are not paid for yet, since a meter counts kilobytes.
    unpaid: usize,
}

impl Default for Switch {
    fn default() -> Self {
        Self {
            links: BTreeMap::new(),
            legs: BTreeMap::new(),
            next_number: 0,
            opens: Meter::new(OPENS, Duration::from_secs(1)),
            relayed: Meter::new(RELAYED_KB.0, Duration::from_secs(1) / RELAYED_KB.1),
            events: Vec::new(),
            out: Vec::new(),
        }
    }
}

impl State {
    fn new(clock: &Clock, payer: Address, other: Option<Leg>, opening: &Cell) -> Self {
        let salt = if let Cell::Probe(_, salt) = opening { Some(*salt) } else { None };
        let (streams, heard_at) = (Default::default(), clock.now());
        Self { other, payer, streams, heard_at, salt, branch: None, has_sent_rejoin: false }
    }
}

impl Leg {
    fn message(self, cell: Cell) -> (Peer, Message) {
        (self.peer, Message::Circuit(CircuitId { number: self.number, is_senders: self.is_ours }, cell))
    }
}

impl Switch {
    /// A link has come up.
    pub fn link_up(&mut self, peer: Peer, address: Address) {
        self.links.insert(peer, address);
    }

    /// A link has gone down, and with it the circuits that crossed it.
    pub fn link_down(&mut self, peer: Peer) {
        self.links.remove(&peer);
        for leg in Vec::from_iter(self.legs.keys().copied().filter(|leg| leg.peer == peer)) {
            self.lose(leg);
        }
        self.out.retain(|(to, _)| *to != peer);
    }

    /// Opens a circuit that ends here, by sending a neighbour a cell that opens one.
    pub fn open(&mut self, clock: &Clock, peer: Peer, opening: Cell) -> Leg {
        self.extend(clock, peer, opening, self.links[&peer], None)
    }

    /// Tells the relays on a circuit that this device has opened that they may lead other full nodes here.
    pub fn offer_to_serve(&mut self, leg: Leg) {
        self.out.push(leg.message(Cell::Serving));
    }

    /// Opens a circuit from the middle: along the routes of two neighbours. Returns one of its legs.
    pub(super) fn splice(&mut self, clock: &Clock, one: Peer, other: Peer) -> Leg {
        let payer = self.links[&other];
        let first = self.extend(clock, one, Cell::Open(u8::MAX), payer, None);
        self.extend(clock, other, Cell::Open(u8::MAX), payer, Some(first))
    }

    pub(super) fn has_link(&self, peer: Peer) -> bool {
        self.links.contains_key(&peer)
    }

    /// Whether the circuit of this leg is still open.
    pub fn is_open(&self, leg: &Leg) -> bool {
        self.legs.contains_key(leg)
    }

    /// Sends a message on a circuit that ends here, with each of its parts in cells of its own. Returns how many bytes of that
    /// stream wait to be sent.
    pub fn send(&mut self, leg: &Leg, stream: Stream, parts: &[&[u8]]) -> usize {
        let Some(state) = self.legs.get_mut(leg) else { return 0 };
        let flow = &mut state.streams[stream as usize];
        let cell_bytes = |part: &[u8]| {
            if stream == Stream::Control && part.len() <= SMALL_PART.0 { SMALL_PART.1 } else { CELL_BYTES }
        };
        let mut cells = parts.iter().flat_map(|part| part.chunks(cell_bytes(part))).peekable();
        while let Some(bytes) = cells.next() {
            flow.push(Data { stream, is_last: cells.peek().is_none(), bytes: bytes.to_vec() });
        }
        flow.queued
    }

    /// Closes a circuit that ends here.
    pub fn close(&mut self, leg: &Leg) {
        if self.legs.remove(leg).is_some() {
            self.out.push(leg.message(Cell::Close));
        }
    }

    /// Takes a neighbour's cell. `can_end` says whether a new circuit may end here.
    pub fn hear(&mut self, clock: &Clock, router: &Router, peer: Peer, id: CircuitId, cell: Cell, can_end: bool) {
        let leg = Leg { peer, number: id.number, is_ours: !id.is_senders };
        match cell {
            Cell::Open(_) | Cell::Probe(..) | Cell::Join(_) | Cell::Follow(_) => {
                self.hear_open(clock, router, leg, cell, can_end)
            }
            Cell::Serving => self.hear_serving(leg),
            Cell::Rejoin => match self.legs.get(&leg).map(|state| state.other) {
                Some(Some(other)) => self.send_rejoin(other),
                Some(None) => self.events.push(Event::Rejoin(leg)),
                None => {}
            },
            Cell::Data(data) => self.hear_data(clock, leg, data),
            Cell::Credit(stream, bytes) => {
                if let Some(state) = self.legs.get_mut(&leg) {
                    let flow = &mut state.streams[stream as usize];
                    flow.in_flight = flow.in_flight.saturating_sub(bytes as usize);
                }
            }
            Cell::Close => self.lose(leg),
            // The link has turned every true one back into data.
            Cell::Repeat(_) => self.break_off(leg),
        }
    }

    /// What has happened on the circuits that end here, since the last call.
    pub fn take_events(&mut self) -> Vec<Event> {
        std::mem::take(&mut self.events)
    }

    /// The cells that are due.
    pub fn poll(&mut self, clock: &Clock) -> Vec<(Peer, Message)> {
        // The circuits take turns, a cell each, since those of one neighbour share a budget.
        let mut turns = VecDeque::new();
        for (leg, state) in &self.legs {
            let streams = [Stream::Control, Stream::Bulk].into_iter();
            turns.extend(streams.filter(|it| !state.streams[*it as usize].queue.is_empty()).map(|it| (*leg, it)));
        }
        turns.make_contiguous().sort_by_key(|(leg, stream)| (*stream as usize, self.legs[leg].heard_at));
        while let Some((leg, stream)) = turns.pop_front() {
            if self.send_cell(clock, leg, stream) {
                turns.push_back((leg, stream));
            }
        }
        std::mem::take(&mut self.out)
    }

    fn hear_open(&mut self, clock: &Clock, router: &Router, leg: Leg, opening: Cell, can_end: bool) {
        if leg.is_ours || self.is_open(&leg) {
            return;
        }
        let payer = self.links[&leg.peer];
        let onward = if can_end { None } else { self.next_hop(router, leg, &opening) };
        if !can_end && onward.is_none() || !self.opens.take(clock.now(), payer) {
            return self.out.push(leg.message(Cell::Close));
        }
        self.make_room(leg.peer);
        let mut state = State::new(clock, payer, None, &opening);
        if let (Cell::Join(join), Some((_, Cell::Join(_)))) = (&opening, &onward) {
            state.branch = Some(Branch { leg, join: *join, is_serving: false });
        }
        self.legs.insert(leg, state);
        match onward {
            Some((peer, cell)) => _ = self.extend(clock, peer, cell, payer, Some(leg)),
            None => self.events.push(Event::Opened(leg, opening)),
        }
    }

    /// The link on which to extend a circuit that has come by this leg, and the cell to send there.
    fn next_hop(&self, router: &Router, leg: Leg, opening: &Cell) -> Option<(Peer, Cell)> {
        match *opening {
            Cell::Open(hops_left) => Some((router.next_hop_for(leg.peer)?, Cell::Open(hops_left.checked_sub(1)?))),
            // The probe has gone round a loop.
            Cell::Probe(_, salt) if self.legs.values().any(|state| state.salt == Some(salt)) => None,
            Cell::Probe(hops_left, salt) => {
                let peer = probe::next_hop(router, &self.links, self.links[&leg.peer], salt)?;
                Some((peer, Cell::Probe(hops_left.checked_sub(1)?, salt)))
            }
            Cell::Join(join) => {
                if let Some(parent) = (Branch { leg, join, is_serving: false }).parent(self.branches()) {
                    return Some((parent.leg.peer, Cell::Follow(parent.leg.number)));
                }
                let hops_left = join.hops_left.checked_sub(1)?;
                Some((router.next_hop_for(leg.peer)?, Cell::Join(Join { hops_left, ..join })))
            }
            Cell::Follow(number) => {
                let earlier = self.legs.get(&Leg { peer: leg.peer, number, is_ours: true })?.other?;
                let branch = self.legs[&earlier].branch?;
                Some((branch.leg.peer, Cell::Follow(branch.leg.number)))
            }
            _ => None,
        }
    }

    fn branches(&self) -> impl Iterator<Item = Branch> {
        self.legs.values().filter_map(|state| state.branch)
    }

    /// Passes the offer on, and tells the openers of the circuits that came too early to be led to that node.
    fn hear_serving(&mut self, leg: Leg) {
        let Some(State { branch: Some(branch), other: Some(onward), .. }) = self.legs.get_mut(&leg) else { return };
        if branch.is_serving {
            return;
        }
        branch.is_serving = true;
        self.out.push(onward.message(Cell::Serving));
        let server = *branch;
        for further in Vec::from_iter(self.branches().filter(|other| server.is_near() && server.can_serve(other))) {
            self.send_rejoin(further.leg);
        }
    }

    fn send_rejoin(&mut self, leg: Leg) {
        if let Some(state) = self.legs.get_mut(&leg)
            && !state.has_sent_rejoin
        {
            state.has_sent_rejoin = true;
            self.out.push(leg.message(Cell::Rejoin));
        }
    }

    /// Room is taken back from the neighbour that has opened most. It loses the circuit that has been quiet longest.
    fn make_room(&mut self, opener: Peer) {
        let mut opened: BTreeMap<Peer, Vec<(Duration, Leg)>> = BTreeMap::new();
        for (leg, state) in self.legs.iter().filter(|(leg, _)| !leg.is_ours) {
            opened.entry(leg.peer).or_default().push((state.heard_at, *leg));
        }
        let is_full = opened.values().map(Vec::len).sum::<usize>() >= MOST_CIRCUITS;
        let greediest = match opened.get(&opener) {
            Some(own) if own.len() >= MOST_CIRCUITS / 2 => Some(own),
            _ if is_full => opened.values().max_by_key(|legs| legs.len()),
            _ => None,
        };
        if let Some(&(_, quietest)) = greediest.and_then(|legs| legs.iter().min()) {
            self.break_off(quietest);
        }
    }

    fn extend(&mut self, clock: &Clock, peer: Peer, opening: Cell, payer: Address, other: Option<Leg>) -> Leg {
        self.next_number = self.next_number.wrapping_add(1);
        let leg = Leg { peer, number: self.next_number, is_ours: true };
        self.legs.insert(leg, State::new(clock, payer, other, &opening));
        if let Some(other) = other.and_then(|other| self.legs.get_mut(&other)) {
            other.other = Some(leg);
        }
        self.out.push(leg.message(opening));
        leg
    }

    fn hear_data(&mut self, clock: &Clock, leg: Leg, data: Data) {
        let Some(state) = self.legs.get_mut(&leg) else { return };
        let (stream, cost) = (data.stream, cost(&data));
        state.heard_at = clock.now();
        state.streams[stream as usize].received += cost;
        if state.streams[stream as usize].received > WINDOWS[stream as usize] {
            return self.break_off(leg);
        }
        match state.other {
            Some(other) => self.legs.get_mut(&other).expect("legs end together").streams[stream as usize].push(data),
            None => {
                self.events.push(Event::Data(leg, data));
                self.note_passed_on(leg, stream, cost);
            }
        }
    }

    /// Sends a stream's next cell, if there is one and the window and the budget allow. Says whether it did.
    fn send_cell(&mut self, clock: &Clock, leg: Leg, stream: Stream) -> bool {
        let state = self.legs.get_mut(&leg).expect("only a leg has a turn");
        let flow = &mut state.streams[stream as usize];
        let Some(cost) = flow.queue.front().map(cost) else { return false };
        if flow.in_flight + cost > WINDOWS[stream as usize] {
            return false;
        }
        if state.other.is_some() {
            if self.relayed.left(clock.now(), &state.payer) == 0 {
                clock.wake_after(Timer::Retry);
                return false;
            }
            flow.unpaid += cost;
            self.relayed.spend(clock.now(), state.payer, (flow.unpaid >> 10) as u64);
            flow.unpaid %= 1 << 10;
        }
        (flow.in_flight, flow.queued) = (flow.in_flight + cost, flow.queued - cost);
        self.out.extend(flow.queue.pop_front().map(|data| leg.message(Cell::Data(data))));
        if let Some(from) = state.other {
            self.note_passed_on(from, stream, cost);
        }
        true
    }

    /// Credit goes back a quarter of a window at a time.
    fn note_passed_on(&mut self, from: Leg, stream: Stream, cost: usize) {
        let flow = &mut self.legs.get_mut(&from).expect("legs end together").streams[stream as usize];
        flow.passed_on += cost;
        if flow.passed_on >= WINDOWS[stream as usize] / 4 {
            self.out.push(from.message(Cell::Credit(stream, flow.passed_on as u32)));
            flow.received -= flow.passed_on;
            flow.passed_on = 0;
        }
    }

    /// Ends a circuit, and tells both sides.
    pub(super) fn break_off(&mut self, leg: Leg) {
        if self.is_open(&leg) {
            self.lose(leg);
            self.out.push(leg.message(Cell::Close));
        }
    }

    /// Ends a circuit whose neighbour on this leg knows that already.
    fn lose(&mut self, leg: Leg) {
        match self.legs.remove(&leg).map(|state| state.other) {
            Some(Some(other)) => self.close(&other),
            Some(None) => self.events.push(Event::Closed(leg)),
            None => {}
        }
    }
}

impl Flow {
    fn push(&mut self, data: Data) {
        self.queued += cost(&data);
        self.queue.push_back(data);
    }
}

fn cost(data: &Data) -> usize {
    data.bytes.len() + CELL_COST
}
