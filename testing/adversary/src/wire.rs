//! One link of an enrolled key to a real process, on which a test says what it likes and reads the answers.

use std::collections::VecDeque;

use kestrel_lattice::{BlockId, Network, PublicKey};
use kestrel_light::{Destination, Item, Message as Light, Query, Repeats, Route, Want};
use kestrel_link::{Event, Events, LinkId, Links};
use kestrel_node::Message;
use kestrel_proof::{Base, Evidence};
use kestrel_wallet::{HeadReply, Message as Owner};
use tokio::runtime::Runtime;

use crate::cheat::{hello, keep};
use crate::cluster::{Member, PATIENCE, Process, eventually};

/// The link. Dropping it hangs up.
pub struct Wire {
    links: Links,
    link: LinkId,
    events: Events<PublicKey>,
    unread: VecDeque<Message>,
    network: Network,
    repeats: Repeats,
    is_up: bool,
    runtime: Runtime,
}

impl Wire {
    /// Dials a node, and says nothing.
    pub fn dial(member: &Member, node: &Process) -> Self {
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
        let (links, link, events) = runtime.block_on(async {
            let (links, mut events) = Links::start(([127, 0, 0, 1], 0).into(), member.clone()).unwrap();
            links.dial(node.address.clone());
            let first = tokio::time::timeout(PATIENCE, events.recv()).await;
            let Ok(Some(Event::Up { link, .. })) = first else { panic!("the link never came up") };
            (links, link, events)
        });
        let (network, repeats) = (member.network.clone(), Repeats::default());
        Self { links, link, events, unread: VecDeque::new(), network, repeats, is_up: true, runtime }
    }

    /// Dials a node as a light wallet that holds nothing of the node's account.
    pub fn as_light_wallet(member: &Member, node: &Process) -> Self {
        let mut wire = Self::dial(member, node);
        wire.send(hello());
        wire.show(Evidence::default());
        wire
    }

    /// Sends a message, and does not wait.
    pub fn send(&self, message: impl Into<Message>) {
        let message = message.into();
        self.links.send(self.link, kestrel_node::lane(&message), message.encode());
    }

    /// Whether the node has not hung up, as far as has been read.
    pub fn is_up(&self) -> bool {
        self.is_up
    }

    /// Takes the first unread message of which `pick` makes something. The others stay unread.
    pub fn take<T>(&mut self, mut pick: impl FnMut(&Message) -> Option<T>) -> Option<T> {
        while let Ok(event) = self.events.try_recv() {
            match event {
                Event::Message { link, bytes } if link == self.link => self.hear(&bytes),
                Event::Down { .. } => self.is_up = false,
                _ => {}
            }
        }
        let (index, picked) = self.unread.iter().enumerate().find_map(|(index, it)| Some((index, pick(it)?)))?;
        self.unread.remove(index);
        Some(picked)
    }

    fn hear(&mut self, bytes: &[u8]) {
        match Message::decode(bytes) {
            Some(Message::Light(light)) => self.unread.push_back(self.repeats.lengthen(&self.network, light).into()),
            other => self.unread.extend(other),
        }
    }

    /// Waits for such a message. Returns None if the node hangs up first.
    #[track_caller]
    pub fn wait_for<T>(&mut self, mut pick: impl FnMut(&Message) -> Option<T>) -> Option<T> {
        let mut picked = None;
        eventually("the node says what the attacker waits for", || {
            picked = self.take(&mut pick);
            picked.is_some() || !self.is_up
        });
        picked
    }

    /// Waits until the node has handled all that was sent in the urgent lane, or has hung up.
    pub fn await_reading(&mut self) {
        self.send(Owner::HeadRequest(u32::MAX));
        self.wait_for(|message| matches!(message, Message::Owner(Owner::HeadReply(_))).then_some(()));
    }

    /// Makes the node check any evidence, unasked, by passing it off as an answer about the node's own chain.
    pub fn show(&mut self, evidence: Evidence) {
        self.send(Owner::HeadReply(HeadReply { is_caught_up: true, head: None, evidence, checkpoints: Vec::new() }));
        self.await_reading();
    }

    /// Asks the node to witness a block, as a payer does, and waits until it has read the request.
    pub fn keep(&mut self, id: BlockId, evidence: Evidence) {
        self.send(keep(id, evidence));
        self.await_reading();
    }

    /// Waits for the node's receipt for a block.
    #[track_caller]
    pub fn await_receipt(&mut self, id: BlockId) {
        let is_receipt = |message: &Message| matches!(message, Message::Owner(Owner::Receipt(it)) if it.id == id);
        self.wait_for(|message| is_receipt(message).then_some(())).expect("the node hung up");
    }

    /// Asks the node to prove something, as any light wallet may.
    pub fn ask(&mut self, item: Item) -> Evidence {
        self.send(Light::Want(Want { item, known: None }));
        let supply = self.wait_for(|message| match message {
            Message::Light(Light::Supply(supplied, evidence)) if *supplied == item => Some(evidence.clone()),
            _ => None,
        });
        supply.expect("the node hung up")
    }

    /// Asks until the node proves a leaf that has this head.
    pub fn leaf(&mut self, head: BlockId) -> Evidence {
        let mut evidence = Evidence::default();
        eventually("the block is a leaf's head", || {
            evidence = self.ask(Item::Leaf(head));
            evidence.bases.iter().any(|base| matches!(base, Base::Leaf(_, proof) if proof.leaf.head == head))
        });
        evidence
    }

    /// Announces a route that no honest one beats: it says that it is the ledger.
    pub fn claim_to_be_the_ledger(&self) {
        let route = Route { destination: Destination::Ledger, path: vec![[0; 4]] };
        self.send(Light::Route(Some(route)));
    }

    /// The next query that the node has sent this way, with its label.
    pub fn take_query(&mut self) -> Option<(u32, Box<Query>)> {
        self.take(|message| match message {
            Message::Light(Light::Query { label, query, .. }) => Some((*label, query.clone())),
            _ => None,
        })
    }
}

impl Drop for Wire {
    fn drop(&mut self) {
        self.runtime.block_on(self.links.shutdown());
    }
}
