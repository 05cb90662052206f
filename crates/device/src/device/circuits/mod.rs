//! A full node's circuits to other full nodes, through light wallets. Each appears to the role as one more link.
//!
//! A full node whose route starts at a light wallet opens one along that route. It ends at a full node that is nearer the
//! ledger, which is this node's *parent*. So the full nodes form a tree, in which gossip goes up and the feed comes down.
//!
//! | Module | Is |
//! |---|---|
//! | `parent` | when a node opens the circuit to its parent |
//! | `opening`, `progress` | the probes that it opens when nothing shows that the tree works |

mod opening;
mod parent;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use kestrel_lattice::{Address, PublicKey};
use kestrel_light::circuit::{Broken, Cell, Data, Event, Heard, Leg, Side, Splicer, Stream, Switch, Tunnel};
use kestrel_store::Disk;
use kestrel_sync::{Peer, Timer};

use self::opening::Opener;
use self::parent::Parent;
use crate::{Action, Device, Lane, Message};

/// A circuit is closed once this many bytes wait to be sent on one of its streams.
const MOST_QUEUED: usize = 8 << 20;
/// The messages of one flush share a MAC, up to this many bytes. None can be read before all have come.
const SEALED_TOGETHER: usize = 4 << 10;

/// One device's circuits: those that it relays, and those that end at it.
pub(crate) struct Circuits {
    pub switch: Switch,
    splicer: Splicer,
    ends: BTreeMap<Leg, End>,
    seeds: blake3::OutputReader,
    next_peer: u64,
    parent: Parent,
    opener: Opener,
    /// What it has sent on circuits, if a test is watching.
    watched: Option<Vec<Message>>,
}

struct End {
    tunnel: Tunnel,
    /// The link that it is, once the far end has proved its key.
    peer: Option<Peer>,
    opened_at: Duration,
    heard_at: Duration,
    /// Whether it was opened between two nodes that were cut off from the ledger.
    is_from_partition: bool,
    /// The far end's last [`Message::Depth`], and the last that it was sent.
    far_depth: Option<u8>,
    told_depth: Option<u8>,
    /// Whether the far end has opened it to find a parent.
    is_child: bool,
    /// How many more circuits may be opened to find the nearer parent that one of its relays knows of.
    rejoins_left: u8,
    /// At the ledger, the messages that wait until the first relay has recorded a checkpoint's number, and their bytes.
    unrecorded: VecDeque<(u64, Stream, Vec<u8>)>,
    unrecorded_bytes: usize,
}

impl Circuits {
    pub fn new(seed: &[u8; 32]) -> Self {
        Self {
            switch: Switch::default(),
            splicer: Splicer::default(),
            ends: BTreeMap::new(),
            seeds: blake3::Hasher::new_keyed(seed).update(b"circuits").finalize_xof(),
            next_peer: Peer::FIRST_CIRCUIT.0,
            parent: Parent::default(),
            opener: Opener::default(),
            watched: None,
        }
    }

    /// Closes the circuit that is this link, if it is one.
    pub fn close_link(&mut self, peer: Peer) {
        for (leg, _) in self.ends.extract_if(.., |_, end| end.peer == Some(peer)) {
            self.switch.close(&leg);
        }
    }
}

impl End {
    fn far_address(&self) -> Option<Address> {
        Some(self.tunnel.far_key()?.address())
    }
}

/// Opening and closing.
impl<D: Disk> Device<D> {
    /// How many full nodes it is joined to through light wallets.
    pub fn circuits(&self) -> usize {
        self.circuits.ends.values().filter(|end| end.peer.is_some()).count()
    }

    /// For tests and tallies, which see only cells on the links: the messages that it has sent on circuits since the last call. None
    /// are kept before the first call.
    pub fn take_sent_on_circuits(&mut self) -> Vec<Message> {
        self.circuits.watched.replace(Vec::new()).unwrap_or_default()
    }

    /// Begins a flush.
    pub(crate) fn poll_circuits(&mut self) {
        self.take_circuit_events();
        if self.node.full().is_none() {
            let (Circuits { splicer, switch, .. }, cx) = (&mut self.circuits, &self.cx);
            return splicer.poll(&cx.clock, &cx.transport.router, switch, |peer| !cx.is_light(peer));
        }
        for leg in Vec::from_iter(self.circuits.ends.keys().copied()) {
            let (end, clock) = (&self.circuits.ends[&leg], &self.cx.clock);
            // Behind a queue, a new circuit would only begin the same wait again.
            let delay = clock.overload_delay();
            let is_unanswered = end.peer.is_none() && clock.expired(Timer::CircuitHandshake, end.opened_at + delay);
            let has_direct_link = end.far_address().is_some_and(|far| self.peers().any(|key| key.address() == far));
            // A node that probes has no link to this one, so the link is to another device with the same key.
            let is_needless = has_direct_link && end.tunnel.prober() != Some(Side::Far) || self.is_left_over(end);
            if is_unanswered || is_needless || clock.expired(Timer::IdleCircuit, end.heard_at) {
                self.close_circuit(leg);
            }
        }
        self.find_parent();
        self.tell_children_of_depth();
        self.probe();
        self.cx.is_opening_circuit = self.circuits.ends.values().any(|end| end.peer.is_none());
    }

    /// Whether a circuit has outlived the partition that it was for. It would carry gossip and news of every checkpoint for ever.
    fn is_left_over(&self, end: &End) -> bool {
        let (Some(full), Some(peer), clock) = (self.node.full(), end.peer, &self.cx.clock) else { return false };
        end.is_from_partition
            && full.feed.upstream(clock).is_some_and(|source| source != peer || self.circuits.is_in_tree())
            && !full.feed.is_feeding(peer)
            && clock.expired(Timer::CircuitHandshake, end.opened_at)
    }

    /// Sends a neighbour a cell that opens a circuit.
    fn open_circuit(&mut self, peer: Peer, opening: Cell) -> Leg {
        let leg = self.circuits.switch.open(&self.cx.clock, peer, opening.clone());
        self.greet_far_end(leg, &opening, Side::Near);
        leg
    }

    fn greet_far_end(&mut self, leg: Leg, opening: &Cell, opener: Side) {
        let is_probe = opener == Side::Near && matches!(opening, Cell::Probe(..));
        let (identity, now, mut seed) = (&self.cx.identity, self.cx.clock.now(), [0; 16]);
        self.circuits.seeds.fill(&mut seed);
        let (tunnel, greeting) = Tunnel::new(identity.key.public(), identity.enrolment.clone(), seed, is_probe);
        self.circuits.switch.send(&leg, Stream::Control, &[&greeting]);
        let end = End {
            tunnel,
            peer: None,
            opened_at: now,
            heard_at: now,
            is_from_partition: matches!(opening, Cell::Open(_)),
            far_depth: None,
            told_depth: None,
            is_child: opener == Side::Far && matches!(opening, Cell::Join(_) | Cell::Follow(_)),
            rejoins_left: 0,
            unrecorded: VecDeque::new(),
            unrecorded_bytes: 0,
        };
        self.circuits.ends.insert(leg, end);
        self.cx.clock.wake_after(Timer::CircuitHandshake);
    }

    fn close_circuit(&mut self, leg: Leg) {
        self.circuits.switch.close(&leg);
        if let Some(peer) = self.circuits.ends.remove(&leg).and_then(|end| end.peer) {
            self.link_down(peer);
        }
    }
}

/// Messages.
impl<D: Disk> Device<D> {
    pub(crate) fn take_circuit_events(&mut self) {
        for event in self.circuits.switch.take_events() {
            match event {
                Event::Opened(leg, opening) => self.greet_far_end(leg, &opening, Side::Far),
                Event::Rejoin(leg) => self.circuits.hear_rejoin(leg),
                Event::Data(leg, data) => {
                    if self.hear_far_end(leg, data).is_err() {
                        self.close_circuit(leg);
                    }
                }
                Event::Closed(leg) => self.close_circuit(leg),
            }
        }
    }

    /// Ends a flush. What the role has said on circuits is authenticated and cut into cells, and the cells that are due go out.
    pub(crate) fn send_on_circuits(&mut self) {
        let is_on_circuit =
            |action: &mut Action| matches!(action, Action::Send(peer, _) | Action::Close(peer) if peer.is_circuit());
        let mut batches = BTreeMap::<(Leg, Stream), Vec<u8>>::new();
        for action in Vec::from_iter(self.cx.actions.extract_if(.., is_on_circuit)) {
            let Action::Send(peer, message) = action else { continue };
            let Some((&leg, _)) = self.circuits.ends.iter().find(|(_, end)| end.peer == Some(peer)) else { continue };
            let stream = if message.lane() == Lane::Bulk { Stream::Bulk } else { Stream::Control };
            let (mut batch, bytes) = (batches.remove(&(leg, stream)).unwrap_or_default(), message.encode());
            if !batch.is_empty() && batch.len() + bytes.len() > SEALED_TOGETHER {
                self.seal(leg, stream, std::mem::take(&mut batch));
            }
            batches.insert((leg, stream), postcard::to_extend(&bytes, batch).expect("bytes always serialise"));
            if let Some(watched) = &mut self.circuits.watched {
                watched.push(message);
            }
        }
        for ((leg, stream), batch) in batches {
            self.seal(leg, stream, batch);
        }
        for leg in Vec::from_iter(self.circuits.ends.keys().copied()) {
            self.seal_recorded(leg);
        }
        let cells = self.circuits.switch.poll(&self.cx.clock);
        self.cx.send_all(cells);
    }

    /// `bytes` are some messages, each after its length.
    fn seal(&mut self, leg: Leg, stream: Stream, bytes: Vec<u8>) {
        if self.settlement().is_none() {
            return self.seal_bytes(leg, stream, &bytes);
        }
        let number = self.lattice().last_checkpoint().0;
        let Some(end) = self.circuits.ends.get_mut(&leg) else { return };
        end.unrecorded_bytes += bytes.len();
        end.unrecorded.push_back((number, stream, bytes));
    }

    /// A ledger that has gone back in time asks only its gateways what it has signed, and the far end is none. So nothing
    /// leaves the ledger on a circuit before the first relay can answer for every checkpoint that it may carry.
    fn seal_recorded(&mut self, leg: Leg) {
        let recorded = self.cx.other_end_mut(leg.peer).map_or(0, |relay| relay.gateway.recorded);
        while let Some(end) = self.circuits.ends.get_mut(&leg) {
            if let Some((_, stream, bytes)) = end.unrecorded.pop_front_if(|(number, ..)| *number <= recorded) {
                end.unrecorded_bytes -= bytes.len();
                self.seal_bytes(leg, stream, &bytes);
            } else if end.unrecorded_bytes > MOST_QUEUED {
                self.close_circuit(leg);
            } else if end.unrecorded.is_empty() {
                return;
            } else {
                return self.node.ask_to_record(&mut self.cx, leg.peer);
            }
        }
    }

    fn seal_bytes(&mut self, leg: Leg, stream: Stream, messages: &[u8]) {
        let Some(end) = self.circuits.ends.get_mut(&leg) else { return };
        let sealed = end.tunnel.seal(self.node.role.network(), &self.cx.identity.key, stream, messages);
        // Other circuits carry some of these messages too, and a link sends equal cells only once.
        let (mac, mut rest) = sealed.split_at(sealed.len() - messages.len());
        let mut parts = vec![mac];
        while let Ok((_, after)) = postcard::take_from_bytes::<&[u8]>(rest) {
            parts.push(&rest[..rest.len() - after.len()]);
            rest = after;
        }
        if self.circuits.switch.send(&leg, stream, &parts) > MOST_QUEUED {
            self.close_circuit(leg);
        }
    }

    /// After the greetings, each end proves its key with an empty message. The end with the lower address goes second,
    /// and only if it has no other circuit to that key. So of several circuits that open at once, both keep the same one.
    /// A circuit of the tree replaces one that is left from a partition.
    /// Probes are counted apart: one is always taken, and replaces only the same end's last probe.
    fn hear_far_end(&mut self, leg: Leg, data: Data) -> Result<(), Broken> {
        let (ours, now) = (self.cx.identity.key.public(), self.cx.clock.now());
        let Some(end) = self.circuits.ends.get_mut(&leg) else { return Ok(()) };
        match end.tunnel.hear(self.node.role.network(), &ours, data)? {
            Heard::Part => {}
            Heard::Greeting(theirs) if ours.address() > theirs.address() => self.seal_bytes(leg, Stream::Control, &[]),
            Heard::Greeting(_) => {}
            Heard::Message(bytes) => {
                end.heard_at = now;
                let theirs = *end.tunnel.far_key().expect("a message follows the greeting");
                let peer = match end.peer {
                    Some(peer) => peer,
                    None => self.establish(leg, theirs)?,
                };
                let mut rest = bytes.as_slice();
                while !rest.is_empty() {
                    let message: &[u8];
                    (message, rest) = postcard::take_from_bytes(rest).map_err(|_| Broken)?;
                    self.receive(peer, message, now);
                }
            }
        }
        Ok(())
    }

    fn establish(&mut self, leg: Leg, theirs: PublicKey) -> Result<Peer, Broken> {
        let prober = self.circuits.ends[&leg].tunnel.prober();
        let is_alike =
            |end: &End| end.peer.is_some() && end.tunnel.far_key() == Some(&theirs) && end.tunnel.prober() == prober;
        let other = self.circuits.ends.iter().find(|(_, end)| is_alike(end)).map(|(leg, _)| *leg);
        let is_from_partition = |leg: Leg| self.circuits.ends[&leg].is_from_partition;
        let joins_tree = other.is_some_and(is_from_partition) && !is_from_partition(leg);
        let is_needless = prober.is_none() && other.is_some() && !joins_tree;
        let decides = self.cx.identity.address() < theirs.address();
        let has_direct_link = prober != Some(Side::Far) && self.peers().any(|key| *key == theirs);
        if decides && (is_needless || has_direct_link) {
            return Err(Broken);
        }
        if decides {
            self.seal_bytes(leg, Stream::Control, &[]);
        }
        if let Some(other) = other {
            self.close_circuit(other);
        }
        self.circuits.next_peer += 1;
        let peer = Peer(self.circuits.next_peer);
        self.link_up(peer, theirs);
        let is_up = self.cx.neighbours.contains_key(&peer) || self.tip_check.is_unchecked(peer);
        match self.circuits.ends.get_mut(&leg) {
            Some(end) if is_up => Ok(*end.peer.insert(peer)),
            _ => Err(Broken),
        }
    }
}
