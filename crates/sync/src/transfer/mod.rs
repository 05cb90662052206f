//! Large bundles outlive contacts: they move in verifiable pieces, over any number of links, and are relayed as is.
//!
//! Neighbours tell each other where they stand on each bundle that is on the move. Whoever needs one asks for pieces
//! on every link that can supply them. Whoever has its blocks but not its bytes passes requests on towards a copy.
//!
//! | File | Idea |
//! |---|---|
//! | `mod`, `questions` | what happens to the swarm, and what is asked of it |
//! | `known` | which bundles are kept in mind |
//! | `roles` | which of them are worth fetching |
//! | `series` | the sequels of an answer that has no news |
//! | `transfer` | which piece to ask of whom |
//! | `manifest`, `sample` | naming a bundle, and judging it unseen |
//! | `stock` | pieces on disk |

mod known;
mod manifest;
mod message;
mod pieces;
mod questions;
mod roles;
mod sample;
mod schedule;
mod series;
mod stock;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use kestrel_lattice::{Address, BlockStore, Lattice};
pub use manifest::{LARGEST, Manifest, Name, PIECE, Parcel};
use message::Interest;
pub use message::{Message, Stance};
pub use pieces::Pieces;
pub use questions::Progress;
pub use sample::Sample;
use schedule::Transfer;
use series::Series;
pub use stock::Depot;
use stock::{Memo, Stock};

use crate::{Meter, Peer, Role};

type Outbox = Vec<(Peer, Message)>;

/// How long pieces are kept after any last moved, and how long a bundle of which we hold none is remembered.
const KEPT: Duration = Duration::from_secs(24 * 3600);
const REMEMBERED: Duration = Duration::from_secs(600);
const DECLINED: Duration = Duration::from_secs(60);
const MOST_FAILURES: usize = 256;
/// How long a peer takes to learn of a bundle and say where it stands.
const EXPLANATION: Duration = Duration::from_secs(3);
/// After a bundle has failed, the next of its packer waits this long, so that there is time for other work.
const DISGRACE: Duration = Duration::from_secs(10);
const REPEAT: Duration = Duration::from_secs(20);
/// The rate of arrival is measured over this long.
const RECENT: Duration = Duration::from_secs(20);

/// All the large bundles that one device knows of. Times are since any fixed moment, and never go back.
pub struct Swarm<D> {
    depot: D,
    seed: u64,
    policy: Role,
    transfers: BTreeMap<Name, Transfer>,
    peers: BTreeMap<Peer, Contact>,
    /// Bundles that did not unpack (unless a round has asked for one since), who packed them, and when that was found.
    failures: VecDeque<(Option<Name>, Option<Address>, Duration)>,
    /// The packers whose word for a bundle is not taken just now.
    declined: Meter,
    arrivals: VecDeque<Duration>,
    repeat_at: Duration,
    out: Outbox,
}

struct Contact {
    address: Address,
    /// One of us has spoken of a bundle that the other may not know yet, and has until then to learn of it.
    unexplained_until: Duration,
    /// The bundle that it has answered a round with, if that came before the manifest.
    answer: Option<Name>,
    series: Series,
}

impl<D: Depot> Swarm<D> {
    /// Takes up whatever an earlier run left in `depot`. Neighbours should have different seeds.
    pub fn open<S: BlockStore>(now: Duration, lattice: &Lattice<S>, depot: D, seed: u64, policy: Role) -> Self {
        let mut swarm = Self {
            depot,
            seed,
            policy,
            transfers: BTreeMap::new(),
            peers: BTreeMap::new(),
            failures: VecDeque::new(),
            declined: Meter::new(1, DECLINED),
            arrivals: VecDeque::new(),
            repeat_at: now + REPEAT,
            out: Vec::new(),
        };
        for name in BTreeSet::from_iter(swarm.depot.names()) {
            match Stock::recover(&swarm.depot, lattice.network(), name) {
                Some(stock) => swarm.know(now, stock),
                None => swarm.depot.remove(name),
            }
        }
        swarm.transfers.values_mut().for_each(|transfer| transfer.brisk_until = now);
        swarm.review(now, lattice);
        swarm
    }

    /// A link has come up.
    pub fn link_up(&mut self, now: Duration, link: Peer, address: Address) {
        let is_fetching = self.transfers.values().any(|one| one.role == Interest::Fetch && one.stock.held.count() > 1);
        let unexplained_until = now + EXPLANATION * u32::from(is_fetching);
        self.peers.insert(link, Contact { address, unexplained_until, answer: None, series: Series::default() });
        for transfer in self.transfers.values_mut() {
            transfer.neighbours.entry(link).or_default();
            transfer.advance(now, &self.depot, &mut self.out);
        }
    }

    /// A link has ended. What was asked of it is asked of others.
    pub fn link_down(&mut self, now: Duration, link: Peer) {
        self.peers.remove(&link);
        for transfer in self.transfers.values_mut() {
            transfer.link_down(now, link);
            transfer.advance(now, &self.depot, &mut self.out);
        }
    }

    /// A neighbour has said something.
    pub fn receive<S: BlockStore>(&mut self, now: Duration, lattice: &Lattice<S>, link: Peer, message: Message) {
        let Some(peer) = self.peers.get_mut(&link) else { return };
        let name = match &message {
            Message::Offer(manifest, ..) => {
                let is_answer = peer.answer.take_if(|name| *name == manifest.name()).is_some();
                let (sender, insisted) = (peer.address, is_answer || peer.series.goes_on_with(manifest));
                self.learn(now, lattice, sender, manifest, insisted)
            }
            Message::Stance(name, ..) | Message::Which(name) | Message::Gone(name) => *name,
            Message::Coming(name, _) | Message::Got(name, _) | Message::Ask(name, _) | Message::Piece(name, ..) => {
                *name
            }
        };
        let Some(transfer) = self.transfers.get_mut(&name) else { return self.hear_of_unknown(now, link, &message) };
        let pieces = transfer.stock.manifest.pieces();
        match message {
            Message::Stance(_, stance, held) | Message::Offer(_, stance, held) => {
                transfer.hear(link, stance, &held);
                return self.review(now, lattice);
            }
            Message::Which(_) => transfer.offer(link, &mut self.out),
            Message::Gone(_) => transfer.hear_gone(link),
            Message::Coming(_, piece) | Message::Got(_, piece) | Message::Ask(_, piece) if piece >= pieces => {}
            Message::Coming(_, piece) => transfer.hear_coming(now, link, piece, &mut self.out),
            Message::Got(_, piece) => transfer.hear_got(link, piece),
            Message::Ask(_, piece) => transfer.hear_ask(link, piece),
            Message::Piece(_, piece, bytes) => {
                if transfer.take(now, &mut self.depot, link, (piece, &bytes), &mut self.out) && transfer.role.needs() {
                    self.arrivals.push_back(now);
                }
            }
        }
        transfer.advance(now, &self.depot, &mut self.out);
    }

    /// Call about once a second.
    pub fn tick<S: BlockStore>(&mut self, now: Duration, lattice: &Lattice<S>) {
        self.failures.retain(|(_, _, at)| now < *at + KEPT);
        self.arrivals.retain(|at| now < *at + RECENT);
        self.transfers.values_mut().for_each(|transfer| transfer.tick(now));
        if now >= self.repeat_at {
            self.repeat_at = now + REPEAT;
            self.transfers.values_mut().for_each(|transfer| transfer.repeat(now));
        }
        let is_stale = |transfer: &Transfer| {
            let is_spoken_of = transfer.neighbours.values().any(|them| them.stance.is_some());
            now > transfer.moved_at + if is_spoken_of || transfer.stock.held.count() > 0 { KEPT } else { REMEMBERED }
        };
        while let Some(name) = self.transfers.iter().find(|(_, transfer)| is_stale(transfer)).map(|(name, _)| *name) {
            self.forget(name);
        }
        let most_pieces = (self.policy.room() * (LARGEST / PIECE)) as u32;
        while self.transfers.values().map(|transfer| transfer.stock.held.count()).sum::<u32>() > most_pieces {
            self.evict(now, |transfer| transfer.stock.held.count());
        }
        self.review(now, lattice);
    }

    /// Offers a bundle that was packed here for the peer on `link`. Returns false if the disk has no room for it.
    pub fn add(&mut self, now: Duration, link: Peer, parcel: &Parcel) -> bool {
        let name = parcel.name();
        if !self.transfers.contains_key(&name) {
            self.know(now, Stock::empty(parcel.manifest.clone()));
        }
        let transfer = self.transfers.get_mut(&name).expect("it was just added");
        // The same bytes may be known under the name of a packer that the peer has declined.
        transfer.stock.manifest = parcel.manifest.clone();
        if transfer.stock.fill(&mut self.depot, parcel).is_err() {
            self.forget(name);
            return false;
        }
        (transfer.role, transfer.admitted, transfer.moved_at) = (Interest::Serve, true, now);
        if self.peers.contains_key(&link) {
            transfer.pledge(link, &mut self.out);
        }
        transfer.advance(now, &self.depot, &mut self.out);
        true
    }

    /// Offers a bundle and its sequels to one more peer. Returns false unless all of the first is here.
    pub fn offer(&mut self, link: Peer, name: Name) -> bool {
        let whole = |name: Name| self.transfers.get(&name).filter(|transfer| transfer.stock.is_complete());
        let series = std::iter::successors(whole(name), |one| whole(one.sequel?)).take(self.transfers.len());
        let names: Vec<Name> = series.map(|one| one.stock.name).collect();
        for name in &names {
            self.transfers.entry(*name).and_modify(|transfer| transfer.pledge(link, &mut self.out));
        }
        !names.is_empty()
    }

    /// This peer is to get a new answer, so it awaits nothing of the last.
    pub fn release(&mut self, link: Peer) {
        let dealings = self.transfers.values_mut().filter_map(|transfer| transfer.neighbours.get_mut(&link));
        dealings.for_each(|them| them.awaits = false);
    }

    /// One bundle was packed to follow another, so it is offered to all who lack that one.
    pub fn chain(&mut self, first: Name, sequel: Name) {
        let Some(transfer) = self.transfers.get_mut(&first) else { return };
        transfer.sequel = Some(sequel);
        let lacks = |link: &Peer| transfer.stance_of(*link).is_some_and(|stance| stance.role != Interest::Serve);
        for link in self.peers.keys().copied().filter(lacks).collect::<Vec<_>>() {
            self.offer(link, sequel);
        }
    }

    /// Fetches this bundle whatever its sample suggests, until any is admitted: it answers our round at `mark`.
    pub fn insist<S: BlockStore>(&mut self, now: Duration, lattice: &Lattice<S>, link: Peer, name: Name, mark: u32) {
        // It may have failed only for want of blocks that are here by now, and every neighbour would pack the same.
        self.failures.iter_mut().for_each(|(failed, ..)| _ = failed.take_if(|failed| *failed == name));
        self.peers.entry(link).and_modify(|peer| peer.series.begin(name, self.transfers.get(&name)));
        match self.transfers.get_mut(&name) {
            Some(transfer) if transfer.admitted => {}
            Some(transfer) => {
                transfer.insisted = true;
                transfer.stock.remember(&mut self.depot, Memo { asked_at: Some(mark), ..transfer.stock.memo });
            }
            None => {
                self.peers.entry(link).and_modify(|peer| peer.answer = Some(name));
                self.enquire(now, link, name);
            }
        }
        self.review(now, lattice);
    }

    /// A bundle that is needed and all here. Unpack it, and then call [`Swarm::admitted`] or [`Swarm::failed`].
    ///
    /// `has_turn` is given each one's packer, and may pass it over. The ledger is `None`.
    pub fn ripe(
        &mut self,
        now: Duration,
        has_turn: impl Fn(Option<Address>) -> bool,
    ) -> Option<(Name, Option<Address>, Vec<u8>)> {
        let failed_at = |one: &Transfer| {
            self.failures.iter().find(|(_, packer, _)| *packer == one.stock.manifest.packer()).map(|(.., at)| *at)
        };
        let whole = self.transfers.values_mut().filter(|one| one.role.needs() && one.stock.is_complete());
        let rested = whole.filter(|one| failed_at(one).is_none_or(|at| now >= at + DISGRACE));
        let transfer = rested.filter(|one| has_turn(one.stock.manifest.packer())).min_by_key(|one| failed_at(one))?;
        Some((transfer.stock.name, transfer.stock.manifest.packer(), transfer.stock.read_bundle(&self.depot)?))
    }

    /// A bundle's bytes, if they are all still here.
    pub fn bytes(&mut self, name: Name) -> Option<Vec<u8>> {
        self.transfers.get_mut(&name)?.stock.read_bundle(&self.depot)
    }

    /// A bundle's blocks are now in the lattice. It is kept for others.
    pub fn admitted<S: BlockStore>(&mut self, now: Duration, lattice: &Lattice<S>, name: Name) {
        self.transfers.values_mut().for_each(|transfer| transfer.insisted = false);
        if let Some(transfer) = self.transfers.get_mut(&name) {
            transfer.admitted = true;
            if transfer.stock.manifest.sample.lacking(lattice) > 0 {
                return self.failed(now, lattice, name);
            }
        }
        self.review(now, lattice);
    }

    /// The bundles that have been admitted need not be unpacked again after a crash.
    pub fn synced(&mut self) {
        for transfer in self.transfers.values_mut().filter(|one| one.role == Interest::Serve) {
            transfer.stock.remember(&mut self.depot, Memo::default());
        }
    }

    /// A bundle did not unpack. It is refused for a while, and nothing waits for its packer's bundles again.
    pub fn failed<S: BlockStore>(&mut self, now: Duration, lattice: &Lattice<S>, name: Name) {
        if let Some(transfer) = self.transfers.get(&name) {
            self.failures.truncate(MOST_FAILURES - 1);
            self.failures.push_front((Some(name), transfer.stock.manifest.packer(), now));
            self.forget(name);
            self.review(now, lattice);
        }
    }

    /// A bundle was over its packer's budget, or its keys were not to be had. The same bytes are still welcome from
    /// any other packer.
    pub fn decline<S: BlockStore>(&mut self, now: Duration, lattice: &Lattice<S>, name: Name, packer: Address) {
        self.declined.take(now, packer);
        self.forget(name);
        self.review(now, lattice);
    }

    /// What to send. Pieces belong in the slowest lane, and requests for them in the fastest.
    pub fn take_messages(&mut self) -> Vec<(Peer, Message)> {
        std::mem::take(&mut self.out)
    }

    /// Gives the depot back.
    pub fn close(self) -> D {
        self.depot
    }
}
