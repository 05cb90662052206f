//! How a full node answers a request that light wallets have brought.
//!
//! The reader holds what her last checkpoint anchors, what earlier bundles of this node brought her, and what hers
//! brought here since she last started. All else goes in the bundle, under short names that are guesses. If she has
//! failed to unpack one, the next has long names and no new aggregate signature, since there is nobody to ask for a repair.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::time::Duration;

use kestrel_lattice::{Acct, Address, BlockStore, Lattice, LocalBody, Ref};

use super::advert::Request;
use crate::bundle::Extraction;
use crate::cap::LONGEST_CLAIMED_BRANCH;
use crate::session::job::{Job, Outcome, Permit};
use crate::session::pack::COPIES_AN_ADMISSION;
use crate::session::{Context, Output, Sessions};
use crate::transfer::{LARGEST_CARRIED, Label, Mark, PieceStore, SignedBundle, Sketch};
use crate::{Config, Meter, MissingSet, Timer};

/// A node packs so many thousand blocks for one reader at once, and then a thousand in each [`Timer::CarriedRefill`].
/// All readers together get four times as much.
const READER_BURST: u32 = 4_000;
const READERS: u32 = 4;
/// A bundle counts as so many thousand blocks at least, since every account is looked at.
const LEAST_COST: u64 = 100;
/// It remembers who brought so many stretches of its log.
const MOST_STRETCHES: usize = 4096;

/// A full node, from one start to the next. What it held then says nothing of a later start, which may be on another disk.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Incarnation(Address, u64);

pub(in crate::session) struct Answers {
    /// Each reader's last request that was taken up. It is packed again only if its bundle has been lost, and then once a
    /// day, or once for each start of the reader's. She may be on an old disk that still has that request open.
    answered: BTreeMap<Address, Answered>,
    /// The stretches of the log that carried bundles brought, in order, each with its packer.
    brought: VecDeque<(Range<u32>, Incarnation)>,
    each: Meter,
    all: Meter,
}

struct Answered {
    number: u64,
    /// The reader's.
    incarnation: u64,
    at: Duration,
}

/// A bundle on its way out.
pub(in crate::session) struct Order {
    label: Label,
    request: Request,
    reader: Incarnation,
    /// The reader's last checkpoint.
    checkpoint: u64,
    floods: FloodsPacked,
    _permit: Permit,
}

/// What a bundle has of the accounts that flood. If it comes out too large to carry, it is packed again with less.
#[derive(Clone, Copy, PartialEq, Eq)]
enum FloodsPacked {
    All,
    ClaimedSends,
    Nothing,
}

/// How far an order has got.
#[allow(clippy::large_enum_variant, reason = "it is only ever boxed")]
pub(in crate::session) enum Step {
    /// How many of each account's blocks the first so many checkpoints anchor.
    Scanning(Order, Vec<u32>, u64),
    Copying(Order, Extraction),
    /// The bundle, unless it is too large, and how many blocks it has.
    Coded(Order, Option<SignedBundle>, usize),
}

impl Answers {
    pub fn new() -> Self {
        let meter = |share: u32| Meter::new(share * READER_BURST, Timer::CarriedRefill.period() / share);
        Self { answered: BTreeMap::new(), brought: VecDeque::new(), each: meter(1), all: meter(READERS) }
    }

    /// A bundle has brought a stretch of the log, which need not go back to its packer.
    pub fn note_brought(&mut self, stretch: Range<u32>, label: &Label) {
        let packer = Incarnation(label.packer, label.mark.incarnation);
        match self.brought.back_mut() {
            _ if stretch.is_empty() => {}
            Some((last, of)) if last.end == stretch.start && *of == packer => last.end = stretch.end,
            _ => self.brought.push_back((stretch, packer)),
        }
        self.brought.drain(..self.brought.len().saturating_sub(MOST_STRETCHES));
    }

    /// The place of the last block that came before a carried bundle, whose own blocks would hide it from samples.
    pub(super) fn before_last_bundle(&self) -> Option<u32> {
        self.brought.back()?.0.start.checked_sub(1)
    }

    fn is_from(&self, at: Ref, packer: &Incarnation) -> bool {
        let stretch = self.brought.get(self.brought.partition_point(|(stretch, _)| stretch.end <= at.0));
        stretch.is_some_and(|(stretch, of)| stretch.contains(&at.0) && of == packer)
    }

    /// What the reader may lack, given the heights that her checkpoint anchors.
    fn missing(&self, lattice: &Lattice<impl BlockStore>, order: &Order, heights: &[u32]) -> MissingSet {
        let (Order { label, request, checkpoint, .. }, mut blocks) = (order, Vec::new());
        let since = request.since.filter(|it| it.incarnation == label.mark.incarnation).map_or(0, |it| it.blocks);
        // After two failures she may have lost what she brought.
        let is_hers = |at: Ref| request.failures < 2 && self.is_from(at, &order.reader);
        for (account, &height) in (0..).map(Acct).zip(heights) {
            let winners = lattice.winners(account);
            let later = winners.iter_from(height.min(winners.len())).chain(lattice.others(account));
            blocks.extend(later.filter(|at| (since..label.mark.blocks).contains(&at.0) && !is_hers(*at)));
        }
        blocks.sort_unstable();
        let (mark, checkpoint, has_long_names) = (label.mark.blocks, *checkpoint, request.failures > 0);
        let mut missing = MissingSet { mark, blocks, checkpoint, has_long_names, ..MissingSet::default() };
        let floods = if order.floods == FloodsPacked::All { Vec::new() } else { floods(lattice) };
        missing.withhold(lattice, &floods);
        if order.floods == FloodsPacked::ClaimedSends {
            let claimed = claimed_branches(lattice, &floods, mark);
            missing.deferred.retain(|at| !claimed.contains(at));
            missing.blocks.extend(claimed);
            missing.blocks.sort_unstable();
            missing.blocks.dedup();
        }
        missing
    }
}

impl<D: PieceStore> Sessions<D> {
    /// Takes up the request of the reader who was served longest ago, if the budgets and the job permit allow.
    pub(super) fn begin_answering<S: BlockStore>(&mut self, cx: &mut Context<S>) {
        let (answers, held, me, now) = (&mut self.carry.answers, &self.carry.flood.held, self.address, cx.clock.now());
        answers.answered.retain(|reader, _| held.contains_key(reader));
        let requests = held.iter().filter(|(reader, _)| **reader != me).filter_map(|(&reader, held)| {
            let request = *held.advert.body.request_to(&me)?;
            let is_it = |it: Label| (it.packer, it.reader, it.request) == (me, reader, request.number);
            let is_recent = |last: &Answered| {
                (last.number, last.incarnation) == (request.number, held.advert.body.mark.incarnation)
                    && !cx.clock.expired(Timer::BundleKept, last.at)
            };
            let is_answered = answers.answered.get(&reader).is_some_and(is_recent)
                || self.transfers.carried().any(|it| is_it(it.label));
            let can_pay = answers.each.left(now, &reader) > 0 && answers.all.left(now, &me) > 0;
            if !is_answered && !can_pay {
                cx.clock.wake_after(Timer::Advert);
            }
            (!is_answered && can_pay).then_some((reader, request, &held.advert.body))
        });
        let next = requests.min_by_key(|(reader, ..)| answers.answered.get(reader).map(|last| last.at));
        let Some((reader, request, body)) = next.filter(|_| cx.health.has_room) else { return };
        let Some(permit) = self.permits.acquire() else { return };
        answers
            .answered
            .insert(reader, Answered { number: request.number, incarnation: body.mark.incarnation, at: now });

        let mark = Mark { incarnation: self.carry.incarnation, blocks: cx.lattice.len() };
        let label = Label { packer: me, reader, request: request.number, mark };
        let (reader, checkpoint) = (Incarnation(reader, body.mark.incarnation), body.checkpoint);
        begin_scanning(cx, Order { label, request, reader, checkpoint, floods: FloodsPacked::All, _permit: permit });
    }

    /// Takes an order one step on.
    pub(in crate::session) fn answer<S: BlockStore>(&mut self, cx: &mut Context<S>, step: Step) {
        let slice = COPIES_AN_ADMISSION * cx.config.slice_blocks;
        match step {
            Step::Scanning(order, mut heights, mut passed) if passed < order.checkpoint => {
                let (mut checkpoints, mut work) = (cx.lattice.checkpoints_after(0).skip(passed as usize), 0);
                let reads_past_gaps =
                    cx.lattice.missing_checkpoints() > 0 && cx.lattice.knows_state_at(order.checkpoint);
                while passed < order.checkpoint && work < slice {
                    let heads = if reads_past_gaps && passed < cx.lattice.last_checkpoint().0 {
                        cx.lattice.heads_anchored_by(passed + 1)
                    } else {
                        checkpoints.next().map_or(Vec::new(), |at| cx.lattice.resolve_checkpoint(at).held)
                    };
                    for head in heads.iter().map(|at| cx.lattice.fields(*at)) {
                        heights.get_mut(head.account.0 as usize).into_iter().for_each(|it| *it = head.seq + 1);
                    }
                    (passed, work) = (passed + 1, work + COPIES_AN_ADMISSION + heads.len());
                }
                drop(checkpoints);
                yield_to(cx, Step::Scanning(order, heights, passed));
            }
            Step::Scanning(order, heights, _) => {
                let answers = &mut self.carry.answers;
                let missing = answers.missing(cx.lattice, &order, &heights).cut(cx.lattice, cx.config.bundle_blocks);
                let cost = LEAST_COST + missing.blocks.len() as u64 / 1000;
                answers.each.spend(cx.clock.now(), order.label.reader, cost);
                answers.all.spend(cx.clock.now(), self.address, cost);
                let extraction = Extraction::new(cx.lattice, missing);
                yield_to(cx, Step::Copying(order, extraction));
            }
            Step::Copying(mut order, mut extraction) => {
                let Some(draft) = extraction.advance(cx.lattice, slice) else {
                    return yield_to(cx, Step::Copying(order, extraction));
                };
                order.label.mark.blocks = draft.mark();
                let (sketch, blocks) = (Sketch::of(cx.lattice, extraction.blocks(), None), draft.blocks());
                let (network, key, enrolment) =
                    (cx.lattice.network().clone(), self.packer.key.clone(), self.packer.enrolment.clone());
                let aggregate_heads = if order.request.failures > 0 { usize::MAX } else { cx.config.aggregate_heads };
                let config = Config { aggregate_heads, ..*cx.config };
                cx.out.push(Output::Run(Job::new(1 + blocks / 4096, move || {
                    let bytes = Some(draft.encode_at(config)).filter(|bytes| bytes.len() <= LARGEST_CARRIED);
                    let sign = |bytes| SignedBundle::new(&network, &key, enrolment, sketch, bytes, config.piece_bytes);
                    let bundle = bytes.and_then(sign).map(|bundle| bundle.labelled(&network, &key, order.label));
                    Outcome::Carry(Step::Coded(order, bundle, blocks))
                })));
            }
            Step::Coded(_, Some(bundle), blocks) => self.transfers.add(cx.clock, &bundle, blocks),
            Step::Coded(mut order, None, _)
                if order.floods != FloodsPacked::Nothing && !floods(cx.lattice).is_empty() =>
            {
                let is_first = order.floods == FloodsPacked::All;
                order.floods = if is_first { FloodsPacked::ClaimedSends } else { FloodsPacked::Nothing };
                order.label.mark.blocks = cx.lattice.len();
                begin_scanning(cx, order);
            }
            Step::Coded(Order { label, .. }, None, blocks) => {
                tracing::warn!(reader = %label.reader, blocks, "a full node lacks more than light wallets can carry")
            }
        }
    }
}

/// The accounts that have so many blocks which are not anchored that a few of them can fill a carried bundle.
fn floods(lattice: &Lattice<impl BlockStore>) -> Vec<Address> {
    let is_flood = |it: &Acct| lattice.unanchored(*it).len() as u32 + lattice.losers_of(*it) > LONGEST_CLAIMED_BRANCH;
    (0..lattice.store().addresses()).map(Acct).filter(is_flood).map(|account| lattice.address(account)).collect()
}

/// The branches that lead to those sends of `floods` that other accounts have claimed, as far as they came before `mark`.
///
/// They have at most [`LONGEST_CLAIMED_BRANCH`] blocks in all. A mule can claim too, so each pair of a claimant and a payer
/// gets an equal share. An earlier bundle may have left out the start of a branch, so each goes whole.
fn claimed_branches(lattice: &Lattice<impl BlockStore>, floods: &[Address], mark: u32) -> BTreeSet<Ref> {
    let floods = BTreeSet::from_iter(floods.iter().filter_map(|address| lattice.account(address)));
    let mut ends = BTreeMap::<(Acct, Acct), BTreeSet<(u32, Ref)>>::new();
    for &payer in &floods {
        for (claimant, end) in claimed_ends(lattice, payer, mark) {
            if !floods.contains(&claimant) {
                ends.entry((claimant, payer)).or_default().insert(end);
            }
        }
    }
    let (share, mut kept) = (LONGEST_CLAIMED_BRANCH as usize / ends.len().max(1), BTreeSet::new());
    for ends in ends.into_values() {
        let mut left = share;
        for (_, end) in ends {
            let is_new = |at: &Ref| lattice.fields(*at).seq > 0 && !lattice.is_anchored(*at) && !kept.contains(at);
            let branch = Vec::from_iter(lattice.lineage(end).take_while(is_new).take(left + 1));
            let Some(rest) = left.checked_sub(branch.len()) else { break };
            left = rest;
            kept.extend(branch);
        }
    }
    kept
}

/// For each claimed send of a payer's that is not anchored: its claimant, and the first block from there on that has a
/// proof, after that block's sequence number.
fn claimed_ends(lattice: &Lattice<impl BlockStore>, payer: Acct, mark: u32) -> Vec<(Acct, (u32, Ref))> {
    let blocks = lattice.unanchored(payer).iter().copied().chain(lattice.others(payer));
    let mut blocks = Vec::from_iter(blocks.filter(|at| at.0 < mark));
    blocks.sort_unstable();
    let (mut end_after, mut claimed) = (BTreeMap::<Ref, (u32, Ref)>::new(), Vec::new());
    // A block arrives after the one before it, so this meets every child before its parent.
    for at in blocks.into_iter().rev() {
        let (fields, later) = (lattice.fields(at), end_after.remove(&at));
        let end = if lattice.stored_proof(at).is_some() { Some((fields.seq, at)) } else { later };
        let (Some(end), Some(prev)) = (end, fields.prev) else { continue };
        end_after.entry(prev).and_modify(|other| *other = end.min(*other)).or_insert(end);
        if let LocalBody::Send { to, .. } = fields.body
            && lattice.claim(at).is_some()
        {
            claimed.push((to, end));
        }
    }
    claimed
}

fn begin_scanning<S: BlockStore>(cx: &mut Context<S>, order: Order) {
    let (accounts, is_level) = (cx.lattice.store().addresses(), order.checkpoint >= cx.lattice.last_checkpoint().0);
    let heights = (0..accounts).map(|account| if is_level { cx.lattice.anchored(Acct(account)) } else { 0 });
    let passed = if is_level { order.checkpoint } else { 0 };
    yield_to(cx, Step::Scanning(order, heights.collect(), passed));
}

fn yield_to<S: BlockStore>(cx: &mut Context<S>, step: Step) {
    cx.out.push(Output::Run(Job::yielding(Outcome::Carry(step))));
}
