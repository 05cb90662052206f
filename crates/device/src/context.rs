//! What the rooms of a device share: its identity, clock and disk, its neighbours, and all that waits to leave.

use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

use kestrel_lattice::{Address, Network, PublicKey};
use kestrel_light::{Destination, Exchange, Transport};
use kestrel_sync::{Clock, Config, Peer};
use kestrel_wallet::{Identity, Witnessing};

use crate::node::gateways::GatewayLink;
use crate::wallet::own_chain;
use crate::{Action, Message, start_up};

/// What the device, its [`Wallet`](crate::Wallet) and its [`Node`](crate::Node) all work with.
pub struct Context<D> {
    pub(crate) identity: Identity,
    pub(crate) config: Config,
    pub(crate) clock: Clock,
    pub(crate) neighbours: BTreeMap<Peer, Neighbour>,
    /// See [`crate::device::closed_relays`].
    pub(crate) closed_links: BTreeMap<Peer, Neighbour>,
    pub(crate) transport: Transport,
    pub(crate) exchange: Exchange,
    pub(crate) start_up: start_up::StartUp,
    /// The source of its challenges and other secret random bytes.
    pub(crate) challenges: blake3::OutputReader,
    /// Something has happened since the last flush.
    pub(crate) has_news: bool,
    /// The same for messages that only [pass through](crate::device::transit).
    pub(crate) has_transit: bool,
    /// See [`crate::Device::await_callers`].
    pub(crate) callers_due_at: Duration,
    pub(crate) actions: Vec<Action>,
    /// The receipts and reports that may leave once the role's log is synced.
    pub(crate) promises: Vec<Action>,
    pub(crate) storage_full: bool,
    /// Whether one of its circuits was in its handshake when this flush began.
    pub(crate) is_opening_circuit: bool,
    /// A sync that failed. The next flush reports it, and lets nothing out.
    pub(crate) failure: Option<io::Error>,
    pub(crate) disk: D,
}

/// The device at the other end of one link.
pub(crate) struct Neighbour {
    pub key: PublicKey,
    pub address: Address,
    /// Whether it has said that it is a light wallet.
    pub is_light: bool,
    pub linked_at: Duration,
    pub heard_at: Option<Duration>,
    pub head_exchange: own_chain::HeadExchange,
    pub witnessing: Witnessing,
    pub gateway: GatewayLink,
    pub room: crate::node::room::RoomExchange,
    pub repeats_told: kestrel_light::Repeats,
    pub repeats_heard: kestrel_light::Repeats,
    pub deferred: kestrel_light::Deferred,
    /// See [`crate::Device::set_link_queues`].
    pub queue: Option<kestrel_light::LinkQueue>,
}

impl Neighbour {
    pub fn new(key: PublicKey, linked_at: Duration) -> Self {
        let (head_exchange, witnessing, gateway, room, repeats_told, repeats_heard) = Default::default();
        Self {
            key,
            address: key.address(),
            is_light: false,
            linked_at,
            heard_at: None,
            head_exchange,
            witnessing,
            gateway,
            room,
            repeats_told,
            repeats_heard,
            deferred: kestrel_light::Deferred::default(),
            queue: None,
        }
    }
}

impl<D> Context<D> {
    pub(crate) fn new(disk: D, identity: Identity, seed: &[u8; 32]) -> Self {
        Self {
            transport: Transport::new(identity.key.clone(), identity.enrolment.clone()),
            identity,
            config: Config::DEFAULT,
            clock: Clock::default(),
            neighbours: BTreeMap::new(),
            closed_links: BTreeMap::new(),

            exchange: Exchange::default(),
            start_up: start_up::StartUp::default(),
            challenges: blake3::Hasher::new_keyed(seed).update(b"head queries").finalize_xof(),
            has_news: true,
            has_transit: false,
            callers_due_at: Duration::ZERO,
            actions: Vec::new(),
            promises: Vec::new(),
            storage_full: false,
            is_opening_circuit: false,
            failure: None,
            disk,
        }
    }

    pub(crate) fn send(&mut self, peer: Peer, message: impl Into<Message>) {
        self.actions.push(Action::Send(peer, message.into()));
    }

    pub(crate) fn send_all(&mut self, messages: Vec<(Peer, impl Into<Message>)>) {
        self.actions.extend(messages.into_iter().map(|(peer, message)| Action::Send(peer, message.into())));
    }

    /// Makes the next flush a whole one.
    pub(crate) fn count_transit_as_news(&mut self) {
        self.has_news |= self.has_transit;
        self.has_transit = false;
    }

    /// Whether all that it has tried to write is written.
    pub(crate) fn is_sound(&self) -> bool {
        !self.storage_full && self.failure.is_none()
    }

    pub(crate) fn note_write(&mut self, written: io::Result<()>) {
        if let Err(error) = &written
            && !self.storage_full
        {
            tracing::error!("cannot write the log, so taking no more blocks for now: {error}");
        }
        self.storage_full = written.is_err();
    }

    pub(crate) fn note_sync(&mut self, synced: io::Result<()>) {
        if self.failure.is_none() {
            self.failure = synced.err();
        }
    }
}

/// The links.
impl<D> Context<D> {
    /// The other end of a link, whether that is a neighbour or a [closed relay](crate::device::closed_relays).
    fn other_end(&self, peer: Peer) -> &Neighbour {
        self.neighbours.get(&peer).unwrap_or_else(|| &self.closed_links[&peer])
    }

    pub(crate) fn other_end_mut(&mut self, peer: Peer) -> Option<&mut Neighbour> {
        self.neighbours.get_mut(&peer).or(self.closed_links.get_mut(&peer))
    }

    /// The best node to which the other end of any link has claimed a route.
    pub(crate) fn best_claimed_route(&self) -> Option<Destination> {
        self.neighbours.values().chain(self.closed_links.values()).filter_map(|it| it.head_exchange.best_route).min()
    }

    pub(crate) fn address_of(&self, peer: Peer) -> Address {
        self.other_end(peer).address
    }

    pub(crate) fn is_light(&self, peer: Peer) -> bool {
        self.other_end(peer).is_light
    }

    pub(crate) fn neighbour(&mut self, peer: Peer) -> &mut Neighbour {
        self.other_end_mut(peer).expect("no other link is heard")
    }

    /// A link needs an enrolled key, or else the ledger's.
    pub(crate) fn is_enrolled_neighbour(&self, network: &Network, address: &Address) -> bool {
        *address != network.ledger().address() && self.neighbours.values().any(|it| it.address == *address)
    }

    /// Whether a neighbour claims no route to the ledger, or has not done so yet.
    pub(crate) fn may_be_cut_off(&self, peer: Peer) -> bool {
        !peer.is_circuit()
            && self.transport.router.heard(peer).is_none_or(|route| route.destination != Destination::Ledger)
    }

    /// Whether it is also known to be a full node, which will then get no checkpoint.
    pub(crate) fn is_cut_off_full_node(&self, peer: Peer) -> bool {
        // A neighbour's first reply comes after its hello, so it is known by then whether it is light.
        let is_full = self.neighbours.get(&peer).is_some_and(|it| it.head_exchange.has_answered() && !it.is_light);
        is_full && self.may_be_cut_off(peer)
    }
}
