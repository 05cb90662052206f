//! Merging through light wallets, which carry full nodes' bundles unopened. `docs/carried-bundles.md` walks through it.
//!
//! There may be hours between a question and its answer, so there is no reconciliation. A full node that is cut off
//! advertises what it holds. Another that lacks some of that requests a bundle, in its own advertisement. The bundle is
//! based on the reader's last checkpoint, and travels as any other [`crate::transfer`].
//!
//! Any enrolled key can be a packer, a reader or a relay, and nobody can tell a false bundle before it has all come. So
//! two invariants hold throughout. **No wait can be prolonged by the party that is waited for.** And **no budget is shared:**
//! what one key wastes never comes out of what two others need.
//!
//! | File | Idea |
//! |---|---|
//! | `advert` | advertisements, and how they are flooded |
//! | `reader` | when a full node advertises, and what it requests |
//! | `packer` | how it answers a request |
//! | `carrier` | what a light wallet relays and carries, and its budget for that |

mod advert;
mod carrier;
mod packer;
mod reader;

use advert::Flood;
pub use advert::{Advert, Path};
use carrier::Carrier;
use kestrel_lattice::{Address, BlockStore, Network};
use packer::Answers;
pub(super) use packer::Step;
use reader::Reader;

use super::{Context, Message, Sessions};
use crate::transfer::{Duty, Label, PieceStore};
use crate::{Clock, Peer};

/// One device's part in it.
pub(super) struct Carry {
    flood: Flood,
    /// Drawn at each start, to tell this run's marks from an earlier one's.
    incarnation: u64,
    pub reader: Reader,
    pub answers: Answers,
    /// Only a light wallet has it.
    carrier: Option<Carrier>,
}

impl Carry {
    /// `saved` are the advertisements of an earlier run. A full node's own has the requests that it had open.
    pub fn new(incarnation: u64, network: &Network, me: &Address, saved: &[u8]) -> Self {
        let (mut flood, mut reader) = (Flood::new(), Reader::new());
        flood.restore(network, me, saved);
        if let Some(own) = flood.held.get(me) {
            reader.recall(&Clock::default(), own.advert.body.clone());
        }
        Self { flood, incarnation, reader, answers: Answers::new(), carrier: None }
    }

    pub fn link_down(&mut self, peer: Peer) {
        self.flood.link_down(peer);
    }

    /// A full node fetches what it has requested, and gives what has been requested of it.
    fn duty_to(&self, me: &Address, label: &Label) -> Option<Duty> {
        match self.reader.awaits(me, label) {
            true => Some(Duty::Fetch),
            false => (label.packer == *me && self.flood.is_requested(label) != Some(false)).then_some(Duty::Relay),
        }
    }
}

impl Flood {
    /// Whether a bundle answers its reader's newest advertisement. `None` if the one held is too old to tell.
    fn is_requested(&self, label: &Label) -> Option<bool> {
        let body = &self.held.get(&label.reader).filter(|held| held.advert.body.serial >= label.request)?.advert.body;
        Some(body.request_to(&label.packer).is_some_and(|request| request.number == label.request))
    }
}

impl<D: PieceStore> Sessions<D> {
    /// A link that has no session is known to have a light wallet at one end or both. It does no harm to say so twice.
    pub fn light_link_up(&mut self, clock: &Clock, peer: Peer, address: Address) {
        if !self.carry.flood.has_link(peer) {
            self.carry.flood.link_up(peer, address);
            self.transfers.light_link_up(clock, peer, address);
        }
    }

    /// Handles a message from such a link.
    pub(super) fn receive_light<S: BlockStore>(&mut self, cx: &mut Context<S>, peer: Peer, message: Message) {
        if !self.carry.flood.has_link(peer) {
            return;
        }
        if let Message::Transfer(message) = &message
            && !self.pay_for(cx.clock, peer, message)
        {
            return;
        }
        let (carry, me) = (&mut self.carry, self.address);
        match message {
            Message::Advert(advert, path) => {
                let own = (advert.origin() == me).then(|| advert.body.clone());
                if carry.flood.hear(cx.clock, cx.lattice.network(), peer, *advert, path) {
                    own.into_iter().for_each(|body| carry.reader.recall(cx.clock, body));
                }
            }
            Message::Transfer(message) => {
                let duty_to = |label: &Label| match &carry.carrier {
                    Some(_) => carry.flood.carrier_duty(label, false),
                    None => carry.duty_to(&me, label).filter(|duty| *duty == Duty::Fetch),
                };
                self.transfers.receive_light(cx.clock, cx.lattice, peer, message, duty_to)
            }
            _ => {}
        }
    }

    /// Whether this node packed a bundle for a request that no longer stands. It keeps none of those, or one reader who
    /// asks again and again would push out the bundles that wait for others.
    pub(super) fn is_withdrawn(&self, label: &Label) -> bool {
        label.packer == self.address && self.carry.flood.is_requested(label) == Some(false)
    }

    fn save_adverts(&mut self, clock: &Clock) {
        if let Some(bytes) = self.carry.flood.take_unsaved(clock) {
            self.transfers.save_adverts(&bytes);
        }
    }

    /// Does a full node's part. Its advertisement leaves before any news of the bundles that this concerns.
    pub(super) fn poll_carry<S: BlockStore>(&mut self, cx: &mut Context<S>, digest: [u8; 8]) {
        // Part of a bundle is no state to speak of, and the ledger has no enrolment to sign with.
        if !self.is_admitting && self.packer.enrolment.is_some() {
            self.review_requests(cx, digest);
            self.advertise(cx, digest);
            self.begin_answering(cx);
        }
        for (peer, message) in self.carry.flood.poll(cx.clock, |origin| *origin == self.address) {
            cx.send(peer, message);
        }
        self.save_adverts(cx.clock);
        for it in self.transfers.carried().collect::<Vec<_>>() {
            if self.is_withdrawn(&it.label) {
                self.transfers.remove(it.id);
            } else {
                self.transfers.assign(cx.clock, cx.lattice, it.id, self.carry.duty_to(&self.address, &it.label));
            }
        }
        self.transfers.ask_again_for_manifests(|label| self.carry.reader.awaits(&self.address, label));
    }
}
