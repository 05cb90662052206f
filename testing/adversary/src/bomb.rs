//! False bundles that take as much memory as they can before anything shows them to be false.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use kestrel_lattice::fixture::{Fixture, send};
use kestrel_lattice::{
    Address, Block, BlockId, Body, Checkpoint, Hash, Lattice, MemoryStore, Ref, Signature, StoredProof,
};
use kestrel_link::{Event, LinkId, Links};
use kestrel_node::Message;
use kestrel_sync::bundle::Draft;
use kestrel_sync::transfer::{PIECE, SignedBundle, Sketch, Transfers};
use kestrel_sync::{Clock, MissingSet, Peer, Role, session};

use crate::cluster::Member;

/// What a bomb is full of.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Shape {
    /// One long chain of payments.
    Chain,
    /// Payments of as many amounts, at as many times.
    Amounts,
    /// The same, to as many strangers.
    Strangers,
    /// Claims of sends that nobody holds.
    Claims,
    /// Claims of the block before, of which most fit.
    Echoes,
    /// Rivals of one block, each with a signature.
    Rivals,
    /// Enrolments, each with a payment.
    Opens,
    /// Checkpoints that name one head each.
    Checkpoints,
    /// Rivals of one block, each proved only by its own checkpoint in a chain that has few signatures.
    Anchors,
}

impl Shape {
    /// All of them.
    pub const ALL: [Self; 9] = [
        Self::Chain,
        Self::Amounts,
        Self::Strangers,
        Self::Claims,
        Self::Echoes,
        Self::Rivals,
        Self::Opens,
        Self::Checkpoints,
        Self::Anchors,
    ];
}

/// Forgeries in the account of the first `open`, which is all that a victim needs to hold.
pub struct Bomb(Lattice<MemoryStore>);

impl Bomb {
    /// Makes so many of whatever it is full of.
    pub fn new(mut lattice: Lattice<MemoryStore>, shape: Shape, count: u32) -> Self {
        let (open, network) = (lattice.id(Ref(0)), lattice.network().clone());
        let (mut head, mut stranger) = (open, Fixture::new(0).enrolment(1));
        let mut last_checkpoint = Hash::MAX;
        for serial in 1..=count {
            let mut add = |block: Block| {
                let is_head = matches!(shape, Shape::Rivals | Shape::Opens) || serial % 1000 == 0;
                let at = lattice.insert(&network.id(&block), &block, is_head.then_some(&StoredProof::default()));
                lattice.id(at)
            };
            let unknown = BlockId { hash: Hash(rand::random()), ..open };
            match shape {
                Shape::Chain => head = add(Block::after(&head, send(open.account, 1))),
                Shape::Amounts | Shape::Strangers => {
                    let to = if shape == Shape::Amounts { open.account } else { Address(rand::random()) };
                    let amount = rand::random_range(1..1 << 62).try_into().unwrap();
                    head = add(Block::after(&head, Body::send(to, amount, rand::random())));
                }
                Shape::Claims => head = add(Block::after(&head, Body::Receive { source: unknown })),
                Shape::Echoes => head = add(Block::after(&head, Body::Receive { source: head })),
                Shape::Rivals => _ = add(Block::after(&open, send(open.account, serial.into()))),
                Shape::Opens => {
                    stranger.key.0[..4].copy_from_slice(&serial.to_le_bytes());
                    let opened = add(Block::open(stranger.clone()));
                    add(Block::after(&opened, send(open.account, 1)));
                }
                Shape::Anchors => {
                    let heads = vec![add(Block::after(&open, send(open.account, serial.into())))];
                    let (number, prev, signature) = (u64::from(serial) + 1, last_checkpoint, Signature([1; 64]));
                    let checkpoint = Checkpoint { number, prev, heads, signature, handover: None };
                    last_checkpoint = checkpoint.hash(&network);
                    lattice.insert_checkpoint(&checkpoint);
                }
                Shape::Checkpoints => {
                    let (number, prev, signature) = (u64::from(serial) << 1, unknown.hash, Signature([1; 64]));
                    lattice.insert_checkpoint(&Checkpoint {
                        number,
                        prev,
                        heads: vec![unknown],
                        signature,
                        handover: None,
                    });
                    if serial % 1000 == 0 {
                        let block = Block::after(&head, send(open.account, 1));
                        head = network.id(&block);
                        lattice.insert(&head, &block, Some(&StoredProof::default()));
                    }
                }
            }
        }
        Self(lattice)
    }

    /// As much of it as an honest packer would put in one bundle.
    pub fn draft(&self) -> Draft {
        Draft::extract(&self.0, &MissingSet { mark: self.0.len(), blocks: self.forgeries(), ..MissingSet::default() })
    }

    /// Offers `bundle` to a node, and serves it for as long as `goes_on`. False if it is too large to offer.
    pub fn deliver(&self, bundle: Vec<u8>, member: Member, victim: &str, mut goes_on: impl FnMut() -> bool) -> bool {
        let (lattice, identity, sketch) = (&self.0, &member.identity, Sketch::of(&self.0, &self.forgeries(), None));
        let signed =
            SignedBundle::new(&member.network, &identity.key, identity.enrolment.clone(), sketch, bundle, PIECE);
        let Some(signed) = signed else { return false };
        let (mut transfers, began) =
            (Transfers::open(&Clock::default(), lattice, BTreeMap::new(), 0, Role::Mesh), Instant::now());
        tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(async {
            let (links, mut events) = Links::start(([127, 0, 0, 1], 0).into(), member).unwrap();
            links.dial(victim.to_owned());
            while goes_on() {
                let clock = Clock::at(began.elapsed());
                while let Ok(event) = events.try_recv() {
                    match event {
                        Event::Up { link, peer, .. } => {
                            transfers.link_up(&clock, Peer(link.0), peer.address());
                            transfers.add(&clock, &signed, 0);
                        }
                        Event::Message { link, bytes } => {
                            if let Some(Message::Session(session::Message::Transfer(message))) = Message::decode(&bytes)
                            {
                                transfers.receive(&clock, lattice, Peer(link.0), message);
                            }
                        }
                        Event::Incompatible { .. } => unreachable!("every node is of this build"),
                        Event::Down { link } => transfers.link_down(&clock, Peer(link.0)),
                    }
                }
                for (peer, message) in transfers.poll(&clock, lattice) {
                    let message = Message::Session(session::Message::Transfer(message));
                    links.send(LinkId(peer.0), kestrel_node::lane(&message), message.encode());
                }
                tokio::time::sleep(Duration::from_millis(1)).await;
            }
        });
        true
    }

    fn forgeries(&self) -> Vec<Ref> {
        (1..self.0.len()).map(Ref).collect()
    }
}
