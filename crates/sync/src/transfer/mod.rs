//! Moving large bundles as BitTorrent moves files: in verifiable pieces, over any number of links and contacts.
//!
//! A bundle is opaque bytes here, with a MinHash sketch of its blocks. Neighbours tell each other what each bundle is
//! to them. Whoever needs one asks for pieces on every link that can supply them. Whoever has its blocks but not its
//! bytes passes requests on towards a copy. `journal/swarm.md` has the measurements.
//!
//! | File | Idea |
//! |---|---|
//! | `manifest`, `sketch` | naming a bundle, and judging it unseen |
//! | `catalogue` | which bundles are known, and which of them are worth fetching |
//! | `swarm` | one bundle, and what each neighbour has of it |
//! | `schedule` | which piece to ask of whom |
//! | `file`, `pieces` | pieces on disk, and sets of them |
//! | `carried` | bundles that cross light wallets |
//! | `forwarding` | bundles that a gateway passes on to the ledger |
//! | `queries` | what the sessions need to know |

mod carried;
mod catalogue;
mod file;
mod forwarding;
mod manifest;
mod message;
mod pieces;
mod queries;
mod schedule;
mod sketch;
mod swarm;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use carried::ADVERTS;
pub(crate) use carried::{Duty, LARGEST_CARRIED, Label, Mark};
use catalogue::Failure;
pub use file::{HEAVY, PieceStore};
use file::{Memo, PieceFile};
pub use forwarding::Forwardable;
use kestrel_lattice::{Address, BlockStore, Lattice};
pub use manifest::{BundleId, LARGEST, Manifest, PIECE, SignedBundle};
use message::Interest;
pub use message::{Message, PeerState, Slices};
pub use pieces::Pieces;
pub use queries::{Fate, Progress, Upload};
pub(crate) use sketch::ShortId;
pub use sketch::Sketch;
pub use sketch::Sketcher;
use swarm::Swarm;

use crate::{Clock, Meter, Peer, Requests, Role, Timer};

type Outbox = Vec<(Peer, Message)>;

/// The most manifests that one peer is asked for at a time.
const MOST_MANIFEST_REQUESTS: usize = 64;
/// The rate of arrival is measured over this many pieces.
const RECENT_PIECES: usize = 32;

/// All the large bundles that one device knows of.
pub struct Transfers<D> {
    store: D,
    seed: u64,
    role: Role,
    /// The device is a light wallet.
    is_carrier: bool,
    swarms: BTreeMap<BundleId, Swarm>,
    links: BTreeMap<Peer, Link>,
    /// The bundles that did not unpack, latest first.
    failures: VecDeque<Failure>,
    /// The packers whose manifests are not taken just now.
    declined: Meter,
    arrivals: VecDeque<Duration>,
    review: Review,
    /// When the carried bundles were last synced.
    synced_at: Option<Duration>,
    out: Outbox,
}

struct Link {
    address: Address,
    /// It has a light wallet at one end or both.
    is_light: bool,
    /// When it came up, if we were then part of the way through a bundle that the peer may be able to go on with.
    introduced_at: Option<Duration>,
    manifests: Requests<BundleId>,
    /// The carried bundles whose manifests it has shown before their requests were known here, oldest first.
    early: VecDeque<(BundleId, Label)>,
    /// Since when it has been waiting for bundles that others supply. See [`Transfers::is_bringing`].
    waiting_since: Option<Duration>,
}

/// Judging every bundle against the lattice is too dear for every poll, so it is done only when something has changed.
#[derive(Default)]
struct Review {
    at: Duration,
    blocks: u32,
    next_timer: Option<Duration>,
    is_stale: bool,
}

impl<D: PieceStore> Transfers<D> {
    /// Takes up whatever an earlier run left in `store`. Neighbours should have different seeds.
    pub fn open<S: BlockStore>(clock: &Clock, lattice: &Lattice<S>, store: D, seed: u64, role: Role) -> Self {
        let mut transfers = Self {
            store,
            seed,
            role,
            is_carrier: false,
            swarms: BTreeMap::new(),
            links: BTreeMap::new(),
            failures: VecDeque::new(),
            declined: Meter::new(1, Timer::DeclinedPacker.period()),
            arrivals: VecDeque::new(),
            review: Review::default(),
            synced_at: None,
            out: Vec::new(),
        };
        for id in BTreeSet::from_iter(transfers.store.ids().into_iter().filter(|id| *id != ADVERTS)) {
            match PieceFile::recover(&transfers.store, lattice.network(), id) {
                Some(mut file) => {
                    // A power cut may have shortened the log.
                    let packed_at = file.memo.packed_at.map(|mark| mark.min(lattice.len()));
                    file.remember(&mut transfers.store, Memo { packed_at, ..file.memo });
                    let packer = file.manifest.packer(lattice.network());
                    // Its sketch cannot tell the slices that are in from blocks that another bundle has brought.
                    let is_begun = file.memo.is_due && file.slices() > 1 && file.has_slice(0);
                    let swarm = transfers.insert(clock, file, packer);
                    (swarm.steady_until, swarm.is_requested) = (clock.now(), is_begun);
                }
                None => transfers.store.remove(id),
            }
        }
        transfers.choose(clock, lattice);
        transfers
    }

    /// A link has come up.
    pub fn link_up(&mut self, clock: &Clock, peer: Peer, address: Address) {
        self.add_link(clock, peer, address, false);
    }

    fn add_link(&mut self, clock: &Clock, peer: Peer, address: Address, is_light: bool) {
        let is_fetching = self.swarms.values().any(|it| it.interest == Interest::Fetch && it.file.held.count() > 1);
        let (introduced_at, manifests) = (is_fetching.then(|| clock.now()), Requests::new(Timer::Introduction));
        let early = VecDeque::new();
        self.links.insert(peer, Link { address, is_light, introduced_at, manifests, early, waiting_since: None });
        self.swarms.values_mut().filter(|it| !is_light || it.duty.is_some()).for_each(|swarm| swarm.link_up(peer));
        self.advance(clock);
    }

    /// A link has ended. What was asked of it is asked of others.
    pub fn link_down(&mut self, clock: &Clock, peer: Peer) {
        self.links.remove(&peer);
        self.swarms.values_mut().for_each(|swarm| swarm.link_down(clock, peer));
        self.advance(clock);
    }

    /// Handles a peer's message.
    pub fn receive<S: BlockStore>(&mut self, clock: &Clock, lattice: &Lattice<S>, peer: Peer, message: Message) {
        let Some(link) = self.links.get_mut(&peer) else { return };
        self.review.is_stale = true;
        let id = message.bundle();
        if let Message::Manifest(manifest, ..) = &message {
            link.manifests.answered(clock, &id);
            self.learn(clock, lattice, peer, manifest, false);
        }
        let sender = self.links[&peer].address;
        let Some(swarm) = self.swarms.get_mut(&id) else { return self.hear_of_unknown(clock, peer, id, &message) };
        let pieces = swarm.file.manifest.pieces();
        match message {
            Message::State(_, Some(state), held) | Message::Manifest(_, state, held) => {
                swarm.hear_state(peer, state, &held);
                return self.choose(clock, lattice);
            }
            Message::State(_, None, _) => {
                swarm.hear_dropped(peer);
                // A gateway withdraws a bundle whose blocks have since lost, and the last pieces may be on their way.
                let is_withdrawn = swarm.packer == sender && !swarm.states().any(|(_, state)| state.is_whole());
                if self.role.anchors() && swarm.interest.needs() && is_withdrawn {
                    self.remove(id);
                    return self.choose(clock, lattice);
                }
            }
            Message::Slices(_, slices) => {
                swarm.members.entry(peer).or_default().slices = slices;
                return self.choose(clock, lattice);
            }
            Message::WantManifest(_) => swarm.send_manifest(peer, &mut self.out),
            Message::Coming(_, piece) | Message::Have(_, piece) | Message::Want(_, piece) if piece >= pieces => {}
            Message::Coming(_, piece) => swarm.hear_coming(clock, peer, piece, &mut self.out),
            Message::Have(_, piece) => swarm.hear_have(peer, piece),
            Message::Want(_, piece) => swarm.hear_want(peer, piece),
            Message::Piece(_, piece, bytes) => {
                let is_new = swarm.take_piece(clock, &mut self.store, peer, (piece, &bytes), &mut self.out);
                if is_new && swarm.interest.needs() {
                    let has_stalled = self.arrivals.back().is_some_and(|at| clock.expired(Timer::SteadySlack, *at));
                    self.arrivals
                        .drain(..self.arrivals.len().saturating_sub(if has_stalled { 0 } else { RECENT_PIECES }));
                    self.arrivals.push_back(clock.now());
                }
            }
        }
        swarm.advance(clock, &self.store, &mut self.out);
    }

    /// Does what is due, and returns the messages to send.
    pub fn poll<S: BlockStore>(&mut self, clock: &Clock, lattice: &Lattice<S>) -> Vec<(Peer, Message)> {
        self.links.values_mut().for_each(|link| _ = link.manifests.expired(clock));
        let waiting: Vec<Peer> =
            self.links.keys().copied().filter(|peer| self.is_brought_by_others(clock, *peer)).collect();
        for peer in waiting {
            self.links.entry(peer).and_modify(|link| _ = link.waiting_since.get_or_insert(clock.now()));
        }
        let Review { at, blocks, next_timer, is_stale } = self.review;
        let is_due = || is_stale || blocks != lattice.len() || next_timer.is_some_and(|at| clock.reached(at));
        if !self.swarms.is_empty() && is_due() && clock.expired(Timer::TransferReview, at) {
            let timers = Clock::at(clock.now());
            self.swarms.values_mut().for_each(|swarm| swarm.review(&timers));
            self.expire(&timers);
            self.choose(&timers, lattice);
            self.review =
                Review { at: clock.now(), blocks: lattice.len(), next_timer: timers.wake_at(), is_stale: false };
            timers.wake_at().into_iter().for_each(|at| _ = clock.reached(at));
        }
        self.tell_neighbours_of_slices(lattice);
        self.sync_carried(clock);
        std::mem::take(&mut self.out)
    }

    /// Keeps a bundle of so many blocks that was packed here, unless the disk has no room for it.
    pub fn add(&mut self, clock: &Clock, bundle: &SignedBundle, blocks: usize) {
        let id = bundle.manifest.id();
        if !self.swarms.contains_key(&id) {
            self.insert(clock, PieceFile::empty(bundle.manifest.clone()), bundle.packer);
        }
        let swarm = self.swarms.get_mut(&id).expect("it was just inserted");
        // The same bytes may be known under the signature of a packer that peers have declined.
        (swarm.file.manifest, swarm.packer) = (bundle.manifest.clone(), bundle.packer);
        if swarm.file.fill(&mut self.store, bundle).is_err() {
            return self.remove(id);
        }
        (swarm.interest, swarm.admitted, swarm.moved_at) = (Interest::Serve, Some(blocks), clock.now());
        self.advance(clock);
    }

    /// Notes that a bundle was packed here from the blocks below `mark`.
    pub fn note_mark(&mut self, id: BundleId, mark: u32) {
        if let Some(swarm) = self.swarms.get_mut(&id) {
            swarm.file.remember(&mut self.store, Memo { packed_at: Some(mark), ..swarm.file.memo });
        }
    }

    /// Gives the manifest with which to answer this peer, if the bundle is all here, and tells the peer our state.
    pub fn offer(&mut self, clock: &Clock, peer: Peer, id: BundleId) -> Option<Manifest> {
        let swarm = self.swarms.get_mut(&id).filter(|swarm| swarm.file.is_complete())?;
        swarm.offer(clock, peer, &mut self.out);
        Some(swarm.file.manifest.clone())
    }

    /// Takes a manifest that a peer has answered with. If `mark` is given, the bundle is known to hold news as of that
    /// length of the lattice, and is fetched whatever its sketch suggests, until any bundle is admitted.
    pub fn fetch<S: BlockStore>(
        &mut self,
        clock: &Clock,
        lattice: &Lattice<S>,
        peer: Peer,
        manifest: &Manifest,
        mark: Option<u32>,
    ) {
        let id = self.learn(clock, lattice, peer, manifest, mark.is_some());
        if let Some(swarm) = self.swarms.get_mut(&id) {
            swarm.hear_state(peer, PeerState::SEED, &Pieces::default());
            swarm.is_answer = true;
            if mark.is_some() && swarm.admitted.is_none() {
                swarm.is_requested = true;
                swarm.file.remember(&mut self.store, Memo { requested_at: mark, ..swarm.file.memo });
            }
        }
        self.choose(clock, lattice);
    }

    /// The next slice of a bundle, if that is needed and all here, with its packer. Unpack it, and then call [`Transfers::admitted`],
    /// [`Transfers::failed`] or [`Transfers::decline`]. `may_unpack` may pass a packer over.
    pub fn next_complete(
        &mut self,
        clock: &Clock,
        may_unpack: impl Fn(&Address) -> bool,
    ) -> Option<(BundleId, Address, Vec<u8>)> {
        let failed_at = |swarm: &Swarm| self.failures.iter().find(|it| it.packer == swarm.packer).map(|it| it.at);
        let complete = self.swarms.values_mut().filter(|swarm| swarm.is_ready());
        let rested = complete.filter(|swarm| failed_at(swarm).is_none_or(|at| clock.expired(Timer::FailedPacker, at)));
        let swarm = rested.filter(|swarm| may_unpack(&swarm.packer)).min_by_key(|swarm| failed_at(swarm))?;
        // If the disk has spoiled a piece, that must be asked for again.
        self.review.is_stale = true;
        let bytes = swarm.file.read_slice(&self.store, swarm.slices_in)?;
        swarm.file.set_unpacking(&mut self.store, true);
        Some((swarm.file.id, swarm.packer, bytes))
    }

    /// Drops the bundles that are all here and have yet to be unpacked.
    pub fn drop_complete(&mut self) {
        let complete = self.swarms.values().filter(|swarm| swarm.is_ready());
        Vec::from_iter(complete.map(|swarm| swarm.file.id)).into_iter().for_each(|id| self.remove(id));
    }

    /// The bytes of the slice that is being unpacked, if they are all still here.
    pub fn bytes(&mut self, id: BundleId) -> Option<Vec<u8>> {
        let swarm = self.swarms.get_mut(&id)?;
        swarm.file.read_slice(&self.store, swarm.slices_in)
    }

    /// The slice that has just been unpacked has brought many new blocks.
    pub fn note_much_news(&mut self, clock: &Clock, id: BundleId) {
        self.swarms.entry(id).and_modify(|swarm| swarm.news_at = Some(clock.now()));
    }

    /// A bundle's next slice, of so many blocks, is now in the lattice. The bundle is kept for others.
    pub fn admitted<S: BlockStore>(&mut self, clock: &Clock, lattice: &Lattice<S>, id: BundleId, blocks: usize) {
        self.swarms.values_mut().for_each(|swarm| swarm.is_requested = false);
        match self.swarms.get_mut(&id) {
            Some(swarm) if swarm.slices_in + 1 < swarm.file.slices() => {
                (swarm.slices_in, swarm.blocks_in) = (swarm.slices_in + 1, swarm.blocks_in + blocks);
                // Its sketch now says that little is missing, but few pieces are too.
                swarm.is_requested = true;
                swarm.file.set_unpacking(&mut self.store, false);
            }
            // Its sketch was a lie.
            Some(swarm) if swarm.sketch().missing_percent(lattice) > 0 => return self.failed(clock, lattice, id),
            Some(swarm) => {
                swarm.admitted = Some(swarm.blocks_in + blocks);
                swarm.file.set_unpacking(&mut self.store, false);
            }
            None => {}
        }
        self.choose(clock, lattice);
    }

    /// A session has brought all that this peer had, so it may be made to wait for another bundle.
    pub fn caught_up_with(&mut self, clock: &Clock, peer: Peer) {
        if !self.is_brought_by_others(clock, peer) {
            self.links.entry(peer).and_modify(|link| link.waiting_since = None);
        }
    }

    /// The bundles that have been admitted need not be unpacked again after a crash.
    pub fn synced(&mut self) {
        for swarm in self.swarms.values_mut().filter(|swarm| swarm.interest == Interest::Serve) {
            swarm.file.remember(&mut self.store, Memo { packed_at: swarm.file.memo.packed_at, ..Memo::default() });
        }
    }

    /// Gives the store back.
    pub fn close(self) -> D {
        self.store
    }

    fn hear_of_unknown(&mut self, clock: &Clock, peer: Peer, id: BundleId, message: &Message) {
        let is_refused = self.is_refused(clock, id);
        let Some(Link { manifests, .. }) = self.links.get_mut(&peer) else { return };
        match message {
            Message::State(_, Some(state), _) if state.interest != Interest::Ignore && !is_refused => {
                // Beyond the bound it is still asked for, since a state is not sent twice; but nothing waits for it.
                let is_new = manifests.len() >= MOST_MANIFEST_REQUESTS || manifests.ask(clock, id);
                self.out.extend(is_new.then_some((peer, Message::WantManifest(id))));
            }
            Message::WantManifest(_) | Message::Want(..) => {
                self.out.push((peer, Message::State(id, None, Pieces::default())))
            }
            _ => {}
        }
    }

    fn advance(&mut self, clock: &Clock) {
        self.review.is_stale = true;
        self.swarms.values_mut().for_each(|swarm| swarm.advance(clock, &self.store, &mut self.out));
    }
}
