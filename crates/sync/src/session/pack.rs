//! From the blocks that a peer lacks to a bundle: copy them out in slices, code them in a job, and offer the result.

use std::collections::{BTreeMap, VecDeque};
use std::hash::{Hash, Hasher};
use std::sync::{Arc, Weak};
use std::time::Duration;

use kestrel_lattice::{BlockStore, Enrolment, Ref, SecretKey};
use siphasher::sip::SipHasher13;

use super::backlog::Backlogs;
use super::job::{Job, Outcome, Permit};
use super::message::Delivery;
use super::roll_ups::RollUps;
use super::{Context, Output};
use crate::bundle::slices::{Slicer, Slicing};
use crate::bundle::{Draft, Extraction, blocks_in};
use crate::transfer::{BundleId, PieceStore, SignedBundle, Sketch, Sketcher, Transfers};
use crate::{MissingSet, Peer, Role, Timer};

/// So many blocks can be copied out in the time that it takes to admit one.
pub(super) const COPIES_AN_ADMISSION: usize = 8;
/// Checkpoints are large by themselves when they name this many times as many heads as a large bundle has blocks.
const HEADS_A_BLOCK: usize = 16;
const MOST_CACHED: usize = 64;
/// An offer counts as settled while the ledger's provisional blocks are fewer than one in so many of the offer's.
const SETTLED_ONE_IN: usize = 8;
/// A settled offer is cut at the first checkpoint past so many blocks. That must fit a reader's memory, or blocks would be
/// left out and their checkpoints sent with whole heads.
const SETTLED_PART: usize = crate::bundle::MOST_BLOCKS * 2 / 3;

/// What a peer lacks, until it is packed.
pub(super) struct Offer {
    /// Peers that lack the same share what is left of it.
    pub missing: Arc<MissingSet>,
    pub fork_points: Vec<Ref>,
    /// Packing it takes real time and memory, and so the job permit.
    pub is_large: bool,
    is_continuation: bool,
    /// It is the ledger's, and nearly all anchored. So it is cut between checkpoints, which are then its only proofs.
    is_settled: bool,
    /// It is a shared backlog, which leaves out the peer's latest missing blocks.
    is_shared: bool,
    /// Its key in the cache, once that has been worked out.
    key: Option<u64>,
}

impl Offer {
    pub fn new<S: BlockStore>(cx: &Context<S>, missing: MissingSet, fork_points: Vec<Ref>) -> Self {
        // A gateway that has brought a whole backlog lacks only its checkpoints.
        let (large, mut heads) = (cx.config.large_blocks, 0);
        let is_large = missing.blocks.len() > large
            || cx.lattice.checkpoints_and_roll_ups_after(missing.checkpoint).any(|index| {
                heads += cx.lattice.store().checkpoint(index).heads.len();
                heads > HEADS_A_BLOCK * large
            });
        let (missing, is_continuation, is_settled, is_shared) = (missing.into(), false, false, false);
        Self { missing, fork_points, is_large, is_continuation, is_settled, is_shared, key: None }
    }

    /// The peer takes roll-ups. Only many blocks gain from the ledger's, but a gap has no other proof than its own.
    pub fn allow_roll_ups<S: BlockStore>(&mut self, cx: &Context<S>, roll_ups: &RollUps) {
        if self.missing.roll_ups.is_none() && self.key.is_none() {
            let is_many = self.missing.blocks.len() > cx.config.large_blocks;
            Arc::make_mut(&mut self.missing).roll_ups =
                Some(if is_many { roll_ups.usable(cx.lattice) } else { Arc::default() });
        }
    }

    /// What its next bundle is to hold, if that is at most so many blocks.
    fn cut<S: BlockStore>(&self, cx: &Context<S>, most: usize) -> MissingSet {
        let settled_part = most.min(SETTLED_PART);
        if self.is_settled && self.missing.blocks.len() > settled_part {
            let part = self.missing.next_checkpoints(cx.lattice, settled_part);
            if part.most_checkpoints != Some(0) {
                return part;
            }
        }
        self.missing.cut(cx.lattice, most)
    }
}

/// The answer to a request.
pub(super) struct Packed {
    pub delivery: Delivery,
    /// Some blocks are neither in it nor in `rest`, since they have no proof here.
    pub omits_blocks: bool,
    pub rest: Option<Offer>,
}

impl Packed {
    pub const REFUSED: Self = Self { delivery: Delivery::Refused, omits_blocks: true, rest: None };
}

/// A bundle on its way out, and the session that it answers.
pub(super) struct Order {
    pub peer: Peer,
    pub session: u32,
    pub offer: Offer,
    /// The peer is to get a manifest, however few the bytes.
    pub needs_manifest: bool,
    pub may_slice: bool,
    pub _permit: Option<Permit>,
}

impl Order {
    /// How many blocks are read for it at a time.
    fn slice<S: BlockStore>(&self, cx: &Context<S>) -> usize {
        if self.offer.is_large { COPIES_AN_ADMISSION * cx.config.slice_blocks } else { usize::MAX }
    }

    /// What is left for a continuation, after a bundle of these blocks that has all below `mark`.
    fn rest(&self, blocks: &[Ref], mark: u32, checkpoints: u64) -> Option<Rest> {
        let all = &self.offer.missing.blocks;
        let covered = all.partition_point(|at| at.0 < mark);
        if self.offer.is_large && (1..all.len()).contains(&covered) {
            return Some(Rest::From(covered));
        }
        if !self.offer.is_settled || covered > 0 || checkpoints == 0 || blocks.len() == all.len() {
            return None;
        }
        let mut packed = blocks.iter().peekable();
        Some(Rest::Unless(all.iter().map(|at| packed.next_if_eq(&at).is_some()).collect()))
    }
}

/// Which of an offer's blocks its continuation has.
#[derive(Clone)]
enum Rest {
    /// Those from this index on.
    From(usize),
    /// Those whose places here are false.
    Unless(Arc<[bool]>),
}

impl Rest {
    fn of(&self, all: &[Ref]) -> Vec<Ref> {
        match self {
            Self::From(index) => all[*index..].to_vec(),
            Self::Unless(is_packed) => {
                all.iter().zip(is_packed.iter()).filter(|(_, is_packed)| !**is_packed).map(|(at, _)| *at).collect()
            }
        }
    }
}

/// How far an order has got.
#[allow(clippy::large_enum_variant, reason = "it is only ever boxed")]
pub(super) enum Step {
    Queued(Order),
    Copying(Order, Extraction),
    Slicing(Order, Slicer),
    Sketching(Order, Copied, Cut, Sketcher),
    Coded(Order, Cut, Coded),
}

impl Step {
    fn sketching(order: Order, copied: Copied) -> Self {
        let (cut, sketcher) = (copied.cut(&order), Sketcher::new(copied.blocks()));
        Self::Sketching(order, copied, cut, sketcher)
    }
}

/// A bundle that is out of the lattice.
#[allow(clippy::large_enum_variant, reason = "it is only ever boxed")]
pub(super) enum Copied {
    Whole(Extraction, Draft),
    Sliced(Slicer, Vec<u8>),
}

impl Copied {
    /// The blocks that it was to have.
    fn blocks(&self) -> &[Ref] {
        match self {
            Self::Whole(extraction, _) => extraction.blocks(),
            Self::Sliced(slicer, _) => &slicer.missing().blocks,
        }
    }

    /// How much of an order it holds.
    fn cut(&self, order: &Order) -> Cut {
        let (mark, blocks, checkpoints) = match self {
            Self::Whole(_, draft) => (draft.mark(), draft.blocks(), draft.checkpoints() as u64),
            Self::Sliced(slicer, _) => (slicer.missing().mark, slicer.missing().blocks.len(), 0),
        };
        let rest = order.rest(self.blocks(), mark, checkpoints);
        let covered = match rest {
            Some(Rest::From(index)) => index,
            Some(Rest::Unless(_)) => self.blocks().len(),
            None => order.offer.missing.blocks.len(),
        };
        Cut { blocks, checkpoints, rest, omits_blocks: blocks < covered || order.offer.is_shared }
    }
}

#[allow(clippy::large_enum_variant, reason = "it is only ever boxed")]
pub(super) enum Coded {
    Inline(Vec<u8>),
    /// `None` if it is too large for any reader.
    Signed(Option<SignedBundle>),
}

/// How much of a missing set one bundle holds.
#[derive(Clone)]
pub(super) struct Cut {
    blocks: usize,
    checkpoints: u64,
    rest: Option<Rest>,
    omits_blocks: bool,
}

struct Cached {
    key: u64,
    id: BundleId,
    cut: Cut,
    rest: Weak<MissingSet>,
}

pub(super) struct Packer {
    pub key: SecretKey,
    /// The ledger has none.
    pub enrolment: Option<Enrolment>,
    hasher: SipHasher13,
    /// The latest large bundles, by what they answered. Gateways that share a valley lack the same.
    cache: VecDeque<Cached>,
    backlogs: Backlogs,
    /// How many blocks each peer's last large bundle had, and until when it is not packed such another.
    limits: BTreeMap<Peer, (usize, Duration)>,
}

impl Packer {
    pub fn new(key: SecretKey, enrolment: Option<Enrolment>, secret: &[u8; 16]) -> Self {
        Self {
            key,
            enrolment,
            hasher: SipHasher13::new_with_key(secret),
            cache: VecDeque::new(),
            backlogs: Backlogs::default(),
            limits: BTreeMap::new(),
        }
    }

    pub fn link_down(&mut self, peer: Peer) {
        self.limits.remove(&peer);
    }

    /// The answer to a request for a large bundle, if that takes no packing.
    pub fn answer_at_once<S: BlockStore>(
        &mut self,
        cx: &Context<S>,
        transfers: &mut Transfers<impl PieceStore>,
        peer: Peer,
        offer: &mut Offer,
    ) -> Option<Packed> {
        if offer.key.is_none() {
            self.widen(cx, offer);
        }
        let cached = self.cache.iter().position(|cached| Some(cached.key) == offer.key);
        if let Some(packed) = cached.and_then(|index| self.deliver(cx, transfers, peer, offer, index)) {
            return Some(packed);
        }
        let is_too_soon = |(blocks, until): &(usize, Duration)| {
            !offer.is_continuation && 2 * offer.missing.blocks.len() > *blocks && !cx.clock.reached(*until)
        };
        self.limits.get(&peer).is_some_and(is_too_soon).then_some(Packed::REFUSED)
    }

    /// Makes an offer the same as other peers' if that costs little, and gives it its key.
    fn widen<S: BlockStore>(&mut self, cx: &Context<S>, offer: &mut Offer) {
        let is_ledger = Role::of(cx.lattice.network(), &self.key.public().address()).anchors();
        offer.is_settled = is_ledger
            && offer.missing.most_checkpoints.is_none()
            && cx.lattice.provisional() as usize * SETTLED_ONE_IN < offer.missing.blocks.len();
        if offer.is_settled
            && let Some(backlog) = self.backlogs.share(cx.lattice, &offer.missing)
        {
            (offer.key, offer.is_shared) = (Some(self.hash(&backlog)), true);
            offer.missing = backlog;
            return;
        }
        if let Some(wide) = offer.missing.widen(cx.lattice, cx.config.bundle_blocks) {
            offer.missing = Arc::new(wide);
        }
        offer.key = Some(self.hash((&offer.missing, cx.lattice.last_checkpoint().0, cx.lattice.missing_checkpoints())));
    }

    /// Takes an order one step on. Returns the peer, the session and the answer when there is one.
    pub fn advance<S: BlockStore>(
        &mut self,
        cx: &mut Context<S>,
        transfers: &mut Transfers<impl PieceStore>,
        step: Step,
    ) -> Option<(Peer, u32, Packed)> {
        match step {
            Step::Queued(order) => {
                let most = if order.offer.is_large { cx.config.bundle_blocks } else { usize::MAX };
                let missing = order.offer.cut(cx, most);
                let step = match order.may_slice && Slicer::may_gain(cx.lattice, &missing, cx.config) {
                    true => Step::Slicing(order, Slicer::new(cx.lattice, missing, *cx.config)),
                    false => Step::Copying(order, Extraction::new(cx.lattice, missing)),
                };
                self.advance(cx, transfers, step)
            }
            Step::Slicing(order, mut slicer) => match slicer.copy(cx.lattice, order.slice(cx)) {
                Slicing::Unfinished => {
                    cx.out.push(Output::Run(Job::new(1 + slicer.blocks_to_work_on() / 4096, || {
                        slicer.work();
                        Outcome::Pack(Step::Slicing(order, slicer))
                    })));
                    None
                }
                Slicing::Unprofitable => {
                    drop(slicer);
                    self.advance(cx, transfers, Step::Queued(Order { may_slice: false, ..order }))
                }
                Slicing::Packed(bytes) => {
                    self.advance(cx, transfers, Step::sketching(order, Copied::Sliced(slicer, bytes)))
                }
            },
            Step::Copying(order, mut extraction) => {
                match extraction.advance(cx.lattice, order.slice(cx)) {
                    Some(draft) if draft.is_empty() => {
                        let omits_blocks = !order.offer.missing.blocks.is_empty();
                        return Some((
                            order.peer,
                            order.session,
                            Packed { delivery: Delivery::Empty, omits_blocks, rest: None },
                        ));
                    }
                    Some(draft) => {
                        return self.advance(cx, transfers, Step::sketching(order, Copied::Whole(extraction, draft)));
                    }
                    None => cx.out.push(Output::Run(Job::yielding(Outcome::Pack(Step::Copying(order, extraction))))),
                }
                None
            }
            Step::Sketching(order, copied, cut, mut sketcher) => {
                let last = cut.rest.as_ref().and(order.offer.missing.blocks.last().copied());
                let slice = blocks_in(cx.lattice, copied.blocks(), order.slice(cx));
                match sketcher.advance(cx.lattice, copied.blocks(), last, slice) {
                    Some(sketch) => self.encode(cx, order, copied, cut, sketch),
                    None => {
                        let step = Step::Sketching(order, copied, cut, sketcher);
                        cx.out.push(Output::Run(Job::yielding(Outcome::Pack(step))));
                    }
                }
                None
            }
            Step::Coded(Order { peer, session, offer, .. }, cut, coded) => {
                let packed = match coded {
                    Coded::Inline(bytes) => {
                        Some(Packed { delivery: Delivery::Inline(bytes), omits_blocks: cut.omits_blocks, rest: None })
                    }
                    // It is kept even if the peer has gone: contacts are short, and it will be back.
                    Coded::Signed(bundle) => bundle.and_then(|bundle| {
                        transfers.add(cx.clock, &bundle, cut.blocks);
                        transfers.note_mark(bundle.id(), offer.missing.mark);
                        self.cache.truncate(MOST_CACHED - 1);
                        self.cache.push_front(Cached {
                            key: offer.key.unwrap_or(0),
                            id: bundle.id(),
                            cut,
                            rest: Weak::new(),
                        });
                        self.deliver(cx, transfers, peer, &offer, 0)
                    }),
                };
                Some((peer, session, packed.unwrap_or(Packed::REFUSED)))
            }
        }
    }

    fn encode<S: BlockStore>(&mut self, cx: &mut Context<S>, order: Order, copied: Copied, cut: Cut, sketch: Sketch) {
        let (blocks, is_large) = (copied.blocks().len(), order.offer.is_large);
        if is_large {
            let until = cx.clock.now() + Timer::Repack.period() * blocks as u32 / 1000;
            self.limits.retain(|_, (_, until)| cx.clock.now() < *until);
            self.limits.insert(order.peer, (blocks, until));
        }
        let may_inline =
            cut.rest.is_none() && matches!(copied, Copied::Whole(..)) && !(is_large && order.needs_manifest);
        let (network, key, enrolment, config) =
            (cx.lattice.network().clone(), self.key.clone(), self.enrolment.clone(), *cx.config);
        cx.out.push(Output::Run(Job::new(1 + cut.blocks / 4096, move || {
            let bytes = match copied {
                Copied::Whole(extraction, draft) => {
                    drop(extraction);
                    draft.encode_at(config)
                }
                Copied::Sliced(_, bytes) => bytes,
            };
            let coded = match bytes {
                bytes if may_inline && bytes.len() <= config.inline_bytes => Coded::Inline(bytes),
                bytes => Coded::Signed(SignedBundle::new(&network, &key, enrolment, sketch, bytes, config.piece_bytes)),
            };
            Outcome::Pack(Step::Coded(order, cut, coded))
        })));
    }

    /// Answers with the bundle at this place in the cache, if it is still on the disk.
    fn deliver<S: BlockStore>(
        &mut self,
        cx: &Context<S>,
        transfers: &mut Transfers<impl PieceStore>,
        peer: Peer,
        offer: &Offer,
        index: usize,
    ) -> Option<Packed> {
        let Cached { key, id, .. } = self.cache[index];
        let cut = self.cache[index].cut.clone();
        let manifest = transfers.offer(cx.clock, peer, id)?;
        let rest = cut.rest.map(|rest| {
            let missing = self.cache[index].rest.upgrade().unwrap_or_else(|| {
                let checkpoint = offer.missing.checkpoint + cut.checkpoints;
                MissingSet { checkpoint, ..offer.missing.with(rest.of(&offer.missing.blocks)) }.into()
            });
            self.cache[index].rest = Arc::downgrade(&missing);
            let key = Some(self.hash((key, id.0)));
            Offer { missing, fork_points: Vec::new(), is_continuation: true, key, ..*offer }
        });
        Some(Packed { delivery: Delivery::Transfer(manifest.into()), omits_blocks: cut.omits_blocks, rest })
    }

    fn hash(&self, value: impl Hash) -> u64 {
        let mut hasher = self.hasher;
        value.hash(&mut hasher);
        hasher.finish()
    }
}
