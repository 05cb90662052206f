//! From a lattice and a peer's lack to the contents of a bundle, in passes that can each be interrupted.

use std::ops::Range;

use kestrel_coder::{Lane, Step};
use kestrel_lattice::{BlockId, BlockStore, Chain, Hash, Lattice, LocalBody, Ref, Signed, StoredProof};

use super::contents::{AggregateStub, CheckpointStub, Contents, NONE, Pointer, first_steps, spans};
use super::names::{Entry, Mentioned, Names};
use crate::Lack;

/// A lane takes about as long to look up as this many blocks, which are read in order.
const BLOCKS_A_LANE: usize = 16;

#[derive(Clone, Copy)]
pub(super) enum Pass {
    Checkpoints,
    Heirs,
    Lanes,
    Owners,
    Steps,
    Bases,
    Bodies,
    Anchors,
    Proofs,
}

impl Pass {
    pub const ALL: [Self; 9] = {
        use Pass::*;
        [Checkpoints, Heirs, Lanes, Owners, Steps, Bases, Bodies, Anchors, Proofs]
    };
}

/// What the passes so far have made. Blocks go by their place in the list of those lacked.
#[derive(Default)]
pub(super) struct Copied {
    /// The heads that checkpoints name and that are held here, each with its checkpoint.
    named: Vec<(u32, Ref)>,
    /// For each block, whether some proof covers it, and the block that goes on with its lane.
    proved: Vec<bool>,
    heirs: Vec<u32>,
    /// For each block its lane, and later its step. [`NONE`] for an `open`, and for a block that nothing proves.
    steps: Vec<u32>,
    lanes: Vec<Stretch>,
    /// What the lanes are sorted by, and then each one's account and number.
    order: Vec<(Entry, u32, Hash, u32, usize)>,
    sources: Vec<(u32, Pointer)>,
    /// The step and the block of each head that needs a proof, and the proof.
    heads: Vec<(u32, Ref)>,
    proofs: Vec<Option<StoredProof>>,
    contents: Contents,
}

#[derive(Clone, Copy)]
struct Stretch {
    first: usize,
    last: usize,
    len: u32,
}

pub(super) struct Packer<'a, S> {
    lattice: &'a Lattice<S>,
    lack: &'a Lack,
    names: Names<'a, S>,
    copied: &'a mut Copied,
}

impl<'a, S: BlockStore> Packer<'a, S> {
    pub fn new(lattice: &'a Lattice<S>, lack: &'a Lack, mentioned: &'a mut Mentioned, copied: &'a mut Copied) -> Self {
        Self { lattice, lack, names: Names::new(lattice, lack, mentioned), copied }
    }

    /// How many parts a pass has, and as how many blocks each counts.
    pub fn size(&self, pass: Pass) -> (usize, usize) {
        match pass {
            Pass::Checkpoints | Pass::Steps | Pass::Anchors => (1, self.lack.blocks.len().max(1)),
            Pass::Heirs | Pass::Lanes | Pass::Bodies => (self.lack.blocks.len(), 1),
            Pass::Owners | Pass::Bases => (self.copied.lanes.len(), BLOCKS_A_LANE),
            Pass::Proofs => (self.copied.heads.len(), BLOCKS_A_LANE),
        }
    }

    /// Does some parts of a pass.
    pub fn work(&mut self, pass: Pass, parts: Range<usize>, most_blocks: usize) {
        match pass {
            Pass::Checkpoints => self.copy_checkpoints(2 * most_blocks),
            // A block arrives after the one before it, so this meets every child before its parent.
            Pass::Heirs => parts.for_each(|part| self.offer_as_heir(self.lack.blocks.len() - 1 - part)),
            Pass::Lanes => parts.for_each(|index| self.join_lane(index)),
            Pass::Owners => parts.for_each(|lane| self.name_owner(lane)),
            Pass::Steps => self.number_steps(),
            Pass::Bases => parts.for_each(|lane| self.point_at_base(lane)),
            Pass::Bodies => parts.for_each(|index| self.copy_body(index)),
            Pass::Anchors => self.point_at_heads(),
            Pass::Proofs => parts.for_each(|head| self.copy_proof(head)),
        }
    }

    /// Stops short of `most` checkpoints and heads, but not of the first signature, without which no block is proved.
    fn copy_checkpoints(&mut self, most: usize) {
        let (store, mark) = (self.lattice.store(), self.lack.mark);
        let (mut last, mut size) = (None, 0);
        // How many checkpoints and heads had been copied when all of them last led up to a signature.
        let (mut chain, mut closed) = (Chain::default(), (0, 0));
        for index in self.lattice.checkpoints_after(self.lack.checkpoint).filter(|at| store.blocks_before(*at) <= mark)
        {
            let checkpoint = store.checkpoint(index);
            size += 1 + checkpoint.heads.len();
            if size > most && closed.0 > 0 {
                break;
            }
            let start = Some((checkpoint.number, checkpoint.prev)).filter(|start| Some(*start) != last);
            let hash = checkpoint.hash(self.lattice.network());
            last = Some((checkpoint.number.wrapping_add(1), hash));
            chain.add(&checkpoint, hash);
            let mut stub = CheckpointStub { start, other_heads: Vec::new(), signature: checkpoint.signature };
            for head in &checkpoint.heads {
                match self.lattice.find(head).filter(|at| at.0 < mark) {
                    Some(at) => self.copied.named.push((self.copied.contents.checkpoints.len() as u32, at)),
                    None => stub.other_heads.push(self.names.whole(head)),
                }
            }
            self.copied.contents.checkpoints.push(stub);
            if chain.is_closed() {
                closed = (self.copied.contents.checkpoints.len(), self.copied.named.len());
            }
        }
        self.copied.contents.checkpoints.truncate(closed.0);
        self.copied.named.truncate(closed.1);
        let blocks = self.lack.blocks.len();
        let mut proved = vec![false; blocks];
        self.copied.named.iter().filter_map(|(_, at)| self.index(*at)).for_each(|index| proved[index] = true);
        (self.copied.proved, self.copied.heirs, self.copied.steps) = (proved, vec![NONE; blocks], vec![NONE; blocks]);
    }

    /// At a fork, the lane goes on with the lowest hash.
    fn offer_as_heir(&mut self, index: usize) {
        let (lattice, blocks) = (self.lattice, &self.lack.blocks);
        let record = lattice.record(blocks[index]);
        let Some(prev) = record.prev else {
            self.copied.proved[index] = false;
            self.names.account(record.account);
            return;
        };
        let parent = self.index(prev);
        let Copied { proved, heirs, .. } = self.copied;
        proved[index] = proved[index] || lattice.stored_proof(blocks[index]).is_some();
        if let Some(parent) = parent.filter(|_| proved[index] && record.seq > 1) {
            proved[parent] = true;
            if heirs[parent] == NONE || record.hash < lattice.record(blocks[heirs[parent] as usize]).hash {
                heirs[parent] = index as u32;
            }
        }
    }

    fn join_lane(&mut self, index: usize) {
        let Copied { proved, heirs, steps: lane_of, lanes, .. } = self.copied;
        if !proved[index] {
            return;
        }
        if lane_of[index] == NONE {
            lane_of[index] = lanes.len() as u32;
            lanes.push(Stretch { first: index, last: index, len: 0 });
        }
        let lane = &mut lanes[lane_of[index] as usize];
        (lane.last, lane.len) = (index, lane.len + 1);
        if heirs[index] != NONE {
            lane_of[heirs[index] as usize] = lane_of[index];
        }
    }

    fn name_owner(&mut self, lane: usize) {
        let record = self.lattice.record(self.lack.blocks[self.copied.lanes[lane].first]);
        let account = self.names.account(record.account);
        self.copied.order.push((*self.names.entry(account), record.seq, record.hash, account, lane));
    }

    /// Sorts the lanes, and gives each block its step.
    fn number_steps(&mut self) {
        let Copied { proved, heirs, steps, lanes, order, contents, .. } = self.copied;
        (*proved, *heirs) = Default::default();
        let mut order = std::mem::take(order);
        order.sort_unstable();
        let (mut next_step, mut total) = (vec![0; lanes.len()], 0);
        for &(.., account, number) in &order {
            contents.bodies.lanes.push(Lane { account, len: lanes[number].len });
            next_step[number] = total;
            total += lanes[number].len;
        }
        for lane_then_step in steps.iter_mut().filter(|lane| **lane != NONE) {
            let next = &mut next_step[*lane_then_step as usize];
            (*lane_then_step, *next) = (*next, *next + 1);
        }
        contents.bodies.steps = vec![Step::ReceiveOutside; total as usize];
        *lanes = order.iter().map(|(.., number)| lanes[*number]).collect();
    }

    fn point_at_base(&mut self, lane: usize) {
        let base = self.lattice.record(self.lack.blocks[self.copied.lanes[lane].first]).prev;
        let base = self.point_at(base.expect("only a block that follows another is in a lane"));
        self.copied.contents.bases.push(base);
    }

    fn copy_body(&mut self, index: usize) {
        let (at, step) = (self.lack.blocks[index], self.copied.steps[index]);
        if step == NONE {
            return;
        }
        let record = self.lattice.record(at);
        self.copied.contents.bodies.steps[step as usize] = match record.body {
            LocalBody::Open => unreachable!("an open follows nothing"),
            LocalBody::Mint { amount } => Step::Mint { amount: amount.cents() },
            LocalBody::Send { to, amount, minute } => {
                Step::Send { to: self.names.account(to), amount: amount.cents(), minute }
            }
            LocalBody::Receive { .. } => {
                let source = match self.lattice.source(at, &record) {
                    Some(source) => self.point_at(source),
                    None => self.names.whole(&self.source_id(at)),
                };
                if let Pointer::Step(source) = source {
                    Step::Receive { source }
                } else {
                    self.copied.sources.push((step, source));
                    Step::ReceiveOutside
                }
            }
        };
    }

    /// Gives checkpoints their heads, and lists the lanes' heads that are left to prove.
    fn point_at_heads(&mut self) {
        let has_checkpoints = !self.copied.contents.checkpoints.is_empty();
        let mut anchors = vec![NONE; if has_checkpoints { self.copied.contents.bodies.steps.len() } else { 0 }];
        for (checkpoint, at) in std::mem::take(&mut self.copied.named) {
            match self.point_at(at) {
                Pointer::Step(step) if anchors[step as usize] == NONE => anchors[step as usize] = checkpoint,
                other => self.copied.contents.checkpoints[checkpoint as usize].other_heads.push(other),
            }
        }
        let Copied { steps, lanes, heads, proofs, contents, .. } = self.copied;
        for step in
            spans(&contents.bodies).filter(|_| has_checkpoints).flat_map(|span| (span.start..span.end - 1).rev())
        {
            if anchors[step] == NONE {
                anchors[step] = anchors[step + 1];
            }
        }
        let lasts = lanes.iter().map(|lane| (steps[lane.last], self.lack.blocks[lane.last]));
        *heads = lasts.filter(|(step, _)| anchors.get(*step as usize).is_none_or(|by| *by == NONE)).collect();
        (*proofs, contents.anchors) = (vec![None; heads.len()], anchors);
    }

    fn copy_proof(&mut self, index: usize) {
        if self.copied.proofs[index].is_some() {
            return;
        }
        let (_, head) = self.copied.heads[index];
        match self.lattice.stored_proof(head).expect("a lane ends at a block with a proof") {
            StoredProof::Signed(signed) => {
                // Without its share it is never aggregated, so the proof of the fork stays small.
                let share = signed.bls.filter(|_| !self.is_forked(head));
                self.copied.proofs[index] = Some(StoredProof::Signed(Signed { bls: share, ..signed }));
            }
            StoredProof::Aggregated(aggregate) => self.copy_aggregate(aggregate),
        }
    }

    /// Passes an aggregate on whole, as the proof of the heads that need it.
    fn copy_aggregate(&mut self, index: u32) {
        let aggregate = self.lattice.store().aggregate(index);
        let mut stub = AggregateStub { other_heads: Vec::new(), sum: aggregate.sum };
        for id in &aggregate.heads {
            let pointer = match self.lattice.find(id) {
                Some(at) => self.point_at(at),
                None => self.names.whole(id),
            };
            let Copied { heads, proofs, contents, .. } = self.copied;
            let head = if let Pointer::Step(step) = pointer {
                heads.binary_search_by_key(&step, |head| head.0).ok()
            } else {
                None
            };
            match head.filter(|head| proofs[*head].is_none() && self.lattice.signed(heads[*head].1).is_none()) {
                Some(head) => proofs[head] = Some(StoredProof::Aggregated(contents.aggregates.len() as u32)),
                None => stub.other_heads.push(pointer),
            }
        }
        self.copied.contents.aggregates.push(stub);
    }

    fn is_forked(&self, head: Ref) -> bool {
        let account = self.lattice.record(head).account;
        self.lack.forked.contains_key(&account)
            || self.lattice.is_forked(account) && self.lattice.heads(account, self.lack.mark).count() > 1
    }

    /// After the last pass. Replaces each account's provisional number by its place in the roster.
    pub fn finish(self) -> Contents {
        let (roster, places) = self.names.finish();
        let Copied { mut sources, proofs, contents, .. } = std::mem::take(self.copied);
        sources.sort_unstable_by_key(|(step, _)| *step);
        let sources = sources.into_iter().map(|(_, source)| source).collect();
        let proofs = proofs.into_iter().map(|proof| proof.expect("an aggregate names the heads it proves")).collect();
        let mut contents = Contents { roster, sources, proofs, ..contents };
        let renumber = |account: &mut u32| *account = places[*account as usize];
        contents.bodies.accounts = places.len() as u32;
        contents.bodies.lanes.iter_mut().for_each(|lane| renumber(&mut lane.account));
        for step in &mut contents.bodies.steps {
            if let Step::Send { to, .. } = step {
                renumber(to);
            }
        }
        let renumber_all = |pointers: &mut Vec<Pointer>| {
            pointers.iter_mut().filter_map(Pointer::place_mut).for_each(|place| renumber(&mut place.account));
        };
        renumber_all(&mut contents.bases);
        renumber_all(&mut contents.sources);
        let first_steps = first_steps(&contents.bodies);
        let aggregated = contents.aggregates.iter_mut().map(|stub| &mut stub.other_heads);
        for heads in contents.checkpoints.iter_mut().map(|stub| &mut stub.other_heads).chain(aggregated) {
            renumber_all(heads);
            heads.sort_by_cached_key(|head| head.account(&first_steps));
        }
        contents
    }

    fn point_at(&mut self, at: Ref) -> Pointer {
        match self.index(at).map(|index| self.copied.steps[index]) {
            Some(NONE) if self.lattice.record(at).seq > 0 => self.names.whole(&self.lattice.id(at)),
            Some(NONE) | None if at.0 < self.lack.mark => self.names.held(at),
            Some(step) => Pointer::Step(step),
            None => self.names.whole(&self.lattice.id(at)),
        }
    }

    fn source_id(&self, receive: Ref) -> BlockId {
        self.lattice.block(receive).source_id().expect("a receive has a source")
    }

    /// A block's place among those lacked. They are mostly consecutive, which leaves little to search.
    fn index(&self, at: Ref) -> Option<usize> {
        let blocks = &self.lack.blocks;
        let (from_first, to_last) = (at.0.checked_sub(blocks.first()?.0)?, blocks.last()?.0.checked_sub(at.0)?);
        let (low, high) =
            ((blocks.len() - 1).saturating_sub(to_last as usize), (blocks.len() - 1).min(from_first as usize));
        blocks[low..=high].binary_search(&at).ok().map(|offset| low + offset)
    }
}
