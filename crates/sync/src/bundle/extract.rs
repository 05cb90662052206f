//! From a lattice and a peer's lack to the contents of a bundle.

use kestrel_coder::{Lane, Step};
use kestrel_lattice::{BlockId, Deed, Lattice, Proof, Ref, Shelf, Signed};

use super::contents::{CheckpointStub, Contents, NONE, Pointer, SealStub, first_steps, spans};
use super::names::Names;
use super::{MOST_BLOCKS, MOST_HEAP, format, heap, sealing};
use crate::Lack;

/// A bundle that is not coded yet.
#[derive(Debug)]
pub struct Draft {
    contents: Contents,
    mark: u32,
}

impl Draft {
    /// Copies out what the peer lacks, or the older part of that if it is more than one bundle holds.
    ///
    /// The result depends on the sets of blocks and proofs below the mark, and not on the order in which they came.
    pub fn extract<S: Shelf>(lattice: &Lattice<S>, lack: &Lack) -> Self {
        Self::within(lattice, lack, heap::AIM)
    }

    /// Tries fewer blocks until they take no more memory than `aim`, or cannot be cut any shorter.
    fn within<S: Shelf>(lattice: &Lattice<S>, lack: &Lack, aim: usize) -> Self {
        let mut most = MOST_BLOCKS;
        loop {
            let draft = Self::of_at_most(lattice, lack, most);
            let (heap, blocks) = (draft.heap(), lack.blocks.partition_point(|at| at.0 < draft.mark));
            if heap <= aim || blocks > most {
                return if heap <= MOST_HEAP { draft } else { Self { contents: Contents::default(), mark: 0 } };
            }
            let heads: usize = draft.contents.checkpoints.iter().map(|stub| 1 + stub.other_heads.len()).sum();
            most = (most.min(blocks.max(heads)) as u64 * aim as u64 / heap as u64) as usize * 9 / 10;
        }
    }

    fn of_at_most<S: Shelf>(lattice: &Lattice<S>, lack: &Lack, blocks: usize) -> Self {
        let cut = (lack.blocks.len() > blocks).then(|| lack.cut(lattice, blocks));
        let lack = cut.as_ref().unwrap_or(lack);
        let mut packer = Packer {
            lattice,
            lack,
            names: Names::new(lattice, lack),
            steps: Vec::new(),
            contents: Contents::default(),
        };
        let heads = packer.copy_checkpoints(2 * blocks);
        let lanes = packer.lay_lanes(&heads);
        packer.copy_bodies();
        packer.point_at_heads(heads);
        packer.copy_proofs(&lanes);
        Self { contents: packer.finish(), mark: lack.mark }
    }

    /// How many blocks it holds.
    pub fn blocks(&self) -> usize {
        self.contents.bodies.steps.len() + self.contents.roster.opens.len()
    }

    /// How much memory it is reckoned to take to unpack.
    pub fn heap(&self) -> usize {
        self.contents.heap()
    }

    /// It has the blocks lacked that are below this.
    pub fn mark(&self) -> u32 {
        self.mark
    }

    /// Whether it holds no block and no checkpoint.
    pub fn is_empty(&self) -> bool {
        self.blocks() == 0 && self.contents.checkpoints.is_empty()
    }

    /// The bytes.
    pub fn encode(self) -> Vec<u8> {
        self.encode_at(crate::Scale::REAL)
    }

    /// The bytes, with seals of another size.
    pub fn encode_at(mut self, scale: crate::Scale) -> Vec<u8> {
        sealing::seal(&mut self.contents, scale.seal);
        format::encode(self.contents)
    }
}

struct Packer<'a, S> {
    lattice: &'a Lattice<S>,
    lack: &'a Lack,
    names: Names<'a, S>,
    /// For each block lacked, its step. [`NONE`] for an `open`, and for a block that nothing proves.
    steps: Vec<u32>,
    contents: Contents,
}

/// A lane, as places in the list of blocks lacked.
#[derive(Clone, Copy)]
struct Stretch {
    first: usize,
    last: usize,
    len: u32,
}

impl<S: Shelf> Packer<'_, S> {
    /// Stops short of `most` checkpoints and heads. Returns the heads that are held here, each with its checkpoint.
    fn copy_checkpoints(&mut self, most: usize) -> Vec<(u32, Ref)> {
        let (shelf, mark) = (self.lattice.shelf(), self.lack.mark);
        let (mut held, mut last, mut size) = (Vec::new(), None, 0);
        for index in self.lattice.checkpoints_after(self.lack.checkpoint).filter(|at| shelf.blocks_before(*at) <= mark)
        {
            let checkpoint = shelf.checkpoint(index);
            size += 1 + checkpoint.heads.len();
            if size > most {
                break;
            }
            let start = Some((checkpoint.number, checkpoint.prev)).filter(|start| Some(*start) != last);
            last = Some((checkpoint.number.wrapping_add(1), checkpoint.hash(self.lattice.network())));
            let mut stub = CheckpointStub { start, other_heads: Vec::new(), signature: checkpoint.signature };
            for head in &checkpoint.heads {
                match self.lattice.find(head).filter(|at| at.0 < mark) {
                    Some(at) => held.push((self.contents.checkpoints.len() as u32, at)),
                    None => stub.other_heads.push(self.names.whole(head)),
                }
            }
            self.contents.checkpoints.push(stub);
        }
        held
    }

    /// Gives each block its step. At a fork, the lane goes on with the lowest hash.
    fn lay_lanes(&mut self, named: &[(u32, Ref)]) -> Vec<Stretch> {
        let (lattice, blocks) = (self.lattice, &self.lack.blocks);
        let hash = |index: usize| lattice.record(blocks[index]).hash;
        let mut proved = vec![false; blocks.len()];
        named.iter().filter_map(|(_, at)| self.index(*at)).for_each(|index| proved[index] = true);

        // A block arrives after the one before it, so this meets every child before its parent.
        let mut heirs = vec![NONE; blocks.len()];
        for (index, &at) in blocks.iter().enumerate().rev() {
            let record = lattice.record(at);
            let Some(prev) = record.prev else {
                proved[index] = false;
                self.names.account(record.account);
                continue;
            };
            proved[index] = proved[index] || lattice.proof(at).is_some();
            if let Some(parent) = self.index(prev).filter(|_| proved[index] && record.seq > 1) {
                proved[parent] = true;
                if heirs[parent] == NONE || record.hash < hash(heirs[parent] as usize) {
                    heirs[parent] = index as u32;
                }
            }
        }

        let (mut lanes, mut lane_of) = (Vec::new(), vec![NONE; blocks.len()]);
        for index in (0..blocks.len()).filter(|index| proved[*index]) {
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

        let mut order: Vec<_> = (lanes.iter().zip(0usize..))
            .map(|(lane, number)| {
                let record = lattice.record(blocks[lane.first]);
                let account = self.names.account(record.account);
                (*self.names.entry(account), record.seq, record.hash, account, number)
            })
            .collect();
        order.sort_unstable();
        let (mut next_step, mut total) = (vec![0; lanes.len()], 0);
        for &(.., account, number) in &order {
            self.contents.bodies.lanes.push(Lane { account, len: lanes[number].len });
            next_step[number] = total;
            total += lanes[number].len;
        }
        self.steps = lane_of;
        for lane_then_step in self.steps.iter_mut().filter(|lane| **lane != NONE) {
            let next = &mut next_step[*lane_then_step as usize];
            (*lane_then_step, *next) = (*next, *next + 1);
        }
        self.contents.bodies.steps = vec![Step::ReceiveOutside; total as usize];

        let lanes: Vec<Stretch> = order.iter().map(|(.., number)| lanes[*number]).collect();
        let bases = lanes.iter().filter_map(|lane| lattice.record(blocks[lane.first]).prev);
        self.contents.bases = bases.map(|base| self.point_at(base)).collect();
        lanes
    }

    fn copy_bodies(&mut self) {
        let mut sources = Vec::new();
        for (index, &at) in self.lack.blocks.iter().enumerate() {
            let (step, record) = (self.steps[index], self.lattice.record(at));
            if step == NONE {
                continue;
            }
            self.contents.bodies.steps[step as usize] = match record.deed {
                Deed::Open | Deed::Pruned => unreachable!("these follow nothing"),
                Deed::Mint { amount } => Step::Mint { amount: amount.cents() },
                Deed::Send { to, amount, minute } => {
                    Step::Send { to: self.names.account(to), amount: amount.cents(), minute }
                }
                Deed::Receive { .. } => {
                    let source = match self.lattice.source(at, &record) {
                        Some(source) => self.point_at(source),
                        None => self.names.whole(&self.source_id(at)),
                    };
                    if let Pointer::Step(source) = source {
                        Step::Receive { source }
                    } else {
                        sources.push((step, source));
                        Step::ReceiveOutside
                    }
                }
            };
        }
        sources.sort_unstable_by_key(|(step, _)| *step);
        self.contents.sources = sources.into_iter().map(|(_, source)| source).collect();
    }

    fn point_at_heads(&mut self, heads: Vec<(u32, Ref)>) {
        if self.contents.checkpoints.is_empty() {
            return;
        }
        let mut anchors = vec![NONE; self.contents.bodies.steps.len()];
        for (checkpoint, at) in heads {
            match self.point_at(at) {
                Pointer::Step(step) if anchors[step as usize] == NONE => anchors[step as usize] = checkpoint,
                other => self.contents.checkpoints[checkpoint as usize].other_heads.push(other),
            }
        }
        for step in spans(&self.contents.bodies).flat_map(|span| (span.start..span.end - 1).rev()) {
            if anchors[step] == NONE {
                anchors[step] = anchors[step + 1];
            }
        }
        self.contents.anchors = anchors;
    }

    fn copy_proofs(&mut self, lanes: &[Stretch]) {
        let (lattice, anchors) = (self.lattice, &self.contents.anchors);
        let heads = lanes.iter().map(|lane| (self.steps[lane.last], self.lack.blocks[lane.last]));
        let heads: Vec<_> =
            heads.filter(|(step, _)| anchors.get(*step as usize).is_none_or(|by| *by == NONE)).collect();
        let mut proofs = vec![None; heads.len()];
        for (index, &(_, head)) in heads.iter().enumerate() {
            if proofs[index].is_some() {
                continue;
            }
            match lattice.proof(head).expect("a lane ends at a block with a proof") {
                Proof::Signed(signed) => {
                    // Without its share it is never sealed, so the proof of the fork stays small.
                    let share = signed.share.filter(|_| !self.is_forked(head));
                    proofs[index] = Some(Proof::Signed(Signed { share, ..signed }));
                }
                Proof::Sealed(seal) => self.copy_seal(seal, &heads, &mut proofs),
            }
        }
        self.contents.proofs =
            proofs.into_iter().map(|proof| proof.expect("a seal names the heads it proves")).collect();
    }

    /// Passes a seal on whole, as the proof of those of `heads` that need it.
    fn copy_seal(&mut self, index: u32, heads: &[(u32, Ref)], proofs: &mut [Option<Proof>]) {
        let seal = self.lattice.shelf().seal(index);
        let mut stub = SealStub { other_heads: Vec::new(), sum: seal.sum };
        for id in &seal.heads {
            let pointer = match self.lattice.find(id) {
                Some(at) => self.point_at(at),
                None => self.names.whole(id),
            };
            let head = if let Pointer::Step(step) = pointer {
                heads.binary_search_by_key(&step, |head| head.0).ok()
            } else {
                None
            };
            match head.filter(|head| proofs[*head].is_none() && self.lattice.signed(heads[*head].1).is_none()) {
                Some(head) => proofs[head] = Some(Proof::Sealed(self.contents.seals.len() as u32)),
                None => stub.other_heads.push(pointer),
            }
        }
        self.contents.seals.push(stub);
    }

    fn is_forked(&self, head: Ref) -> bool {
        let account = self.lattice.record(head).account;
        self.lack.forked.contains(&account)
            || self.lattice.is_forked(account) && self.lattice.heads(account, self.lack.mark).count() > 1
    }

    /// Replaces each account's provisional number by its place in the roster.
    fn finish(self) -> Contents {
        let (roster, places) = self.names.finish();
        let mut contents = Contents { roster, ..self.contents };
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
        let sealed = contents.seals.iter_mut().map(|stub| &mut stub.other_heads);
        for heads in contents.checkpoints.iter_mut().map(|stub| &mut stub.other_heads).chain(sealed) {
            renumber_all(heads);
            heads.sort_by_cached_key(|head| head.account(&first_steps));
        }
        contents
    }

    fn point_at(&mut self, at: Ref) -> Pointer {
        match self.index(at).map(|index| self.steps[index]) {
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

#[cfg(test)]
mod tests {
    use kestrel_lattice::fixture::Fixture;
    use kestrel_lattice::{Block, Body, Hash, MemoryShelf};

    use super::*;

    #[test]
    fn a_packer_cuts_what_a_reader_has_no_memory_for() {
        let fixture = Fixture::new(1);
        let mut lattice = Lattice::new(fixture.network.clone(), MemoryShelf::default());
        let mut block = fixture.open(0);
        for _ in 0..1000 {
            let id = fixture.network.id(&block);
            lattice.insert(&id, &block, Some(&Proof::default()));
            block = Block::after(&id, Body::Receive { source: BlockId { hash: Hash::MAX, ..id } });
        }
        let lack = Lack { mark: 1000, blocks: (0..1000).map(Ref).collect(), ..Lack::default() };
        let [whole, cut] = [250_000, 100_000].map(|aim| Draft::within(&lattice, &lack, aim));
        assert_eq!(whole.blocks(), 1000);
        assert!((400..520).contains(&cut.blocks()) && cut.mark() as usize == cut.blocks());
        let read = |draft: Draft| format::decode(&draft.encode(), MOST_BLOCKS, 100_000).map(drop);
        assert_eq!([whole, cut].map(read), [Err(crate::bundle::Error::TooLarge), Ok(())]);
    }
}
