//! A bundle before it is coded, and the copying of one out of the lattice, at once or a slice at a time.

use kestrel_lattice::{BlockStore, Lattice, Ref};

use super::contents::Contents;
use super::extract::{Copied, Packer, Pass};
use super::names::Mentioned;
use super::{MOST_BLOCKS, aggregation, format, heap, thinning};
use crate::MissingSet;

/// An archived block takes as long to copy as this many others, since its hash has to be recomputed.
const READS_AN_ARCHIVED_BLOCK: usize = 16;

/// A bundle that is not coded yet.
#[derive(Debug)]
pub struct Draft {
    contents: Contents,
    mark: u32,
    /// The peer's last checkpoint before it.
    after: u64,
}

/// A draft that is being copied out a slice at a time, so that the device can do other things in between.
///
/// The lattice may grow meanwhile.
pub struct Extraction {
    missing: MissingSet,
    /// Fewer blocks are tried until they take no more memory than this, or little more if they cannot be cut.
    aim: usize,
    most_blocks: usize,
    /// Whether it has fallen back on [`MissingSet::oldest_proved`].
    is_subset: bool,
    mentioned: Mentioned,
    copied: Copied,
    /// Which pass it is in, and how far along.
    pass: usize,
    done: usize,
    /// [`BlockStore::compactions`] when it began.
    compactions: u64,
}

/// How many of these blocks can be read in the time of so many that are not archived.
pub fn blocks_in(lattice: &Lattice<impl BlockStore>, blocks: &[Ref], slice: usize) -> usize {
    let is_archived = blocks.first().is_some_and(|at| at.0 < lattice.store().archived());
    if is_archived { slice.div_ceil(READS_AN_ARCHIVED_BLOCK) } else { slice }
}

impl Extraction {
    /// Starts on what the peer is missing, or the older part of that if it is more than one bundle holds.
    pub fn new(lattice: &Lattice<impl BlockStore>, missing: MissingSet) -> Self {
        Self::within(lattice, missing, heap::AIM, MOST_BLOCKS, false)
    }

    fn within(
        lattice: &Lattice<impl BlockStore>,
        mut missing: MissingSet,
        aim: usize,
        most_blocks: usize,
        is_subset: bool,
    ) -> Self {
        if missing.blocks.len() > most_blocks && !is_subset {
            missing = missing.cut(lattice, most_blocks);
        }
        let is_subset = is_subset || missing.blocks.len() > MOST_BLOCKS;
        if is_subset {
            missing = missing.oldest_proved(lattice, most_blocks);
        }
        missing.peer_only.sort_unstable();
        let (mentioned, copied) = Default::default();
        Self {
            missing,
            aim,
            most_blocks,
            is_subset,
            mentioned,
            copied,
            pass: 0,
            done: 0,
            compactions: lattice.store().compactions(),
        }
    }

    /// The blocks that it is trying to fit in.
    pub fn blocks(&self) -> &[Ref] {
        &self.missing.blocks
    }

    /// Does about as much work as reading so many blocks. Returns the draft when that is all.
    pub fn advance(&mut self, lattice: &Lattice<impl BlockStore>, slice: usize) -> Option<Draft> {
        // The proofs that it had chosen may have been dropped.
        if lattice.store().compactions() != self.compactions {
            *self =
                Self::within(lattice, std::mem::take(&mut self.missing), self.aim, self.most_blocks, self.is_subset);
        }
        let mut slice = blocks_in(lattice, &self.missing.blocks, slice);
        while slice > 0 {
            let mut packer = Packer::new(lattice, &self.missing, &mut self.mentioned, &mut self.copied);
            if let Some(&pass) = Pass::ALL.get(self.pass) {
                let (len, cost) = packer.size(pass);
                let end = len.min(self.done.saturating_add(slice.div_ceil(cost)));
                packer.work(pass, self.done..end, self.most_blocks);
                slice = slice.saturating_sub((end - self.done) * cost);
                (self.pass, self.done) = if end == len { (self.pass + 1, 0) } else { (self.pass, end) };
                continue;
            }
            let mark = if self.is_subset || self.missing.most_checkpoints.is_some() { 0 } else { self.missing.mark };
            let milestones = Vec::from_iter(lattice.network().milestones().map(|(number, _)| number));
            let mut draft = Draft { contents: packer.finish(), mark, after: self.missing.checkpoint };
            thinning::thin(&mut draft.contents, &milestones);
            let (heap, blocks) = (draft.heap(), self.missing.blocks.len());
            let is_uncut = blocks > self.most_blocks;
            if heap <= self.aim || is_uncut && heap <= heap::with_margin(self.aim) {
                return Some(draft);
            } else if self.most_blocks == 0 {
                // Only blocks that were never admitted from a peer can have so few proofs.
                return Some(Draft { contents: Contents::default(), mark: 0, after: 0 });
            }
            let heads: usize = draft.contents.checkpoints.iter().map(|stub| 1 + stub.other_heads.len()).sum();
            let fewer = self.most_blocks.min(blocks.max(heads)) as u64 * self.aim as u64 / heap as u64;
            let missing = std::mem::take(&mut self.missing);
            *self = Self::within(lattice, missing, self.aim, fewer as usize * 9 / 10, self.is_subset || is_uncut);
        }
        None
    }
}

impl Draft {
    /// An [`Extraction`] in one slice.
    ///
    /// The result depends on the sets of blocks and proofs below the mark, and not on the order in which they came.
    pub fn extract(lattice: &Lattice<impl BlockStore>, missing: &MissingSet) -> Self {
        Extraction::new(lattice, missing.clone())
            .advance(lattice, usize::MAX)
            .expect("that slice has room for everything")
    }

    /// How many blocks it holds.
    pub fn blocks(&self) -> usize {
        self.contents.bodies.entries.len() + self.contents.table.opens.len()
    }

    /// How many checkpoints it holds, singly or in roll-ups. The peer may have the first of a roll-up's, and those are left out.
    pub fn checkpoints(&self) -> usize {
        let stubs = &self.contents.checkpoints;
        let first_roll_up = stubs.first().filter(|stub| stub.roll_up.is_some()).and_then(|stub| stub.start.as_deref());
        let held = first_roll_up.map_or(0, |(first, _)| self.after.saturating_sub(first - 1));
        stubs.iter().map(|stub| 1 + stub.others()).sum::<u64>().saturating_sub(held) as usize
    }

    /// How much memory it is estimated to take to unpack.
    pub fn heap(&self) -> usize {
        self.contents.heap()
    }

    /// It has the missing blocks that are below this. It is 0 if they could not be cut at any one place in the log.
    pub fn mark(&self) -> u32 {
        self.mark
    }

    /// Whether it holds no block and no checkpoint.
    pub fn is_empty(&self) -> bool {
        self.blocks() == 0 && self.contents.checkpoints.is_empty()
    }

    /// The bytes.
    pub fn encode(self) -> Vec<u8> {
        self.encode_at(crate::Config::DEFAULT)
    }

    /// The bytes, with aggregates of another size.
    pub fn encode_at(mut self, config: crate::Config) -> Vec<u8> {
        aggregation::aggregate(&mut self.contents, config.aggregate_heads);
        format::encode(self.contents)
    }
}

#[cfg(test)]
mod tests {
    use kestrel_lattice::fixture::Fixture;
    use kestrel_lattice::{Block, BlockId, Body, Hash, MemoryStore, StoredProof};

    use super::*;
    use crate::bundle::contents::{Place, Pointer};

    #[test]
    fn a_packer_cuts_what_a_reader_has_no_memory_for() {
        let fixture = Fixture::new(1);
        let mut lattice = Lattice::new(fixture.network.clone(), MemoryStore::default());
        let mut block = fixture.open(0);
        for _ in 0..10_000 {
            let id = fixture.network.id(&block);
            lattice.insert(&id, &block, Some(&StoredProof::default()));
            block = Block::after(&id, Body::Receive { source: BlockId { hash: Hash::MAX, ..id } });
        }
        let missing = MissingSet { mark: 10_000, blocks: (0..10_000).map(Ref).collect(), ..MissingSet::default() };
        let [whole, cut] = [2_500_000, 1_000_000].map(|aim| {
            Extraction::within(&lattice, missing.clone(), aim, MOST_BLOCKS, false)
                .advance(&lattice, usize::MAX)
                .unwrap()
        });
        assert_eq!(whole.blocks(), 10_000);
        assert!((4000..5200).contains(&cut.blocks()) && cut.mark() as usize == cut.blocks());
        let read = |draft: Draft| format::decode(&draft.encode(), MOST_BLOCKS, 1_000_000).map(drop);
        assert_eq!([whole, cut].map(read), [Err(crate::bundle::Error::TooLarge), Ok(())]);
    }

    /// No packer makes such a segment, so the test lengthens one.
    #[test]
    fn no_reader_takes_more_blocks_under_one_proof_than_it_could_pass_on() {
        let fixture = Fixture::new(1);
        let mut lattice = Lattice::new(fixture.network.clone(), MemoryStore::default());
        let open = fixture.network.id(&fixture.open(0));
        let block = Block::after(&open, kestrel_lattice::fixture::mint(1));
        lattice.insert(&open, &fixture.open(0), None);
        lattice.insert(&fixture.network.id(&block), &block, Some(&StoredProof::default()));
        let longest = crate::bundle::LONGEST_SEGMENT;
        for (len, result) in [(longest, Ok(())), (longest + 1, Err(crate::bundle::Error::TooLarge))] {
            let missing = MissingSet { mark: 2, blocks: vec![Ref(1)], ..MissingSet::default() };
            let mut draft = Draft::extract(&lattice, &missing);
            draft.contents.bodies.segments[0].len = len;
            draft.contents.bodies.entries.resize(len as usize, kestrel_coder::Entry::Mint { amount: 1 });
            assert_eq!(crate::bundle::Decoded::decode(&draft.encode()).map(drop), result);
        }
    }

    /// No packer names an account twice, so the test gives the second of two segments a name of its own. Two different
    /// blocks are the control.
    #[test]
    fn a_second_name_for_an_account_does_not_let_a_bundle_list_a_block_twice() {
        for (second_cents, result) in [(2, Ok(2)), (1, Err(crate::bundle::Error::Corrupt))] {
            let fixture = Fixture::new(1);
            let open = fixture.network.id(&fixture.open(1));
            let mut reader = Lattice::new(fixture.network.clone(), MemoryStore::default());
            reader.insert(&open, &fixture.open(1), None);
            let mut packer = Lattice::new(fixture.network.clone(), reader.store().clone());
            let payment = |cents| Block::after(&open, kestrel_lattice::fixture::send(open.account, cents));
            let proof = |cents| StoredProof::Signed(fixture.key(1).sign_block(&fixture.network.id(&payment(cents))));
            for cents in [1, 2] {
                packer.insert(&fixture.network.id(&payment(cents)), &payment(cents), Some(&proof(cents)));
            }
            packer.update();
            let missing = MissingSet { mark: 3, blocks: vec![Ref(1), Ref(2)], ..MissingSet::default() };
            let mut draft = Draft::extract(&packer, &missing);

            let Contents { table, bodies, bases, proofs, .. } = &mut draft.contents;
            table.full.push(open.account);
            (bodies.accounts, bodies.segments[1].account) = (2, 1);
            bases[1] = Pointer::First(Place { account: 1, seq: 0 });
            for (index, cents) in [1, second_cents].into_iter().enumerate() {
                let kestrel_coder::Entry::Send { amount, .. } = &mut bodies.entries[index] else { panic!("a send") };
                (*amount, proofs[index]) = (cents, proof(cents));
            }
            assert_eq!(crate::bundle::admit_small(&mut reader, &draft.encode(), 9).map(|new| new.blocks), result);
        }
    }

    /// A cheat's bundle may be as large as any reader allows, and take more than that once a relay has packed it.
    #[test]
    fn blocks_that_came_as_one_bundle_go_on_in_parts_if_they_must() {
        let fixture = Fixture::new(1);
        let [mut relay, mut peer] = [(); 2].map(|()| Lattice::new(fixture.network.clone(), MemoryStore::default()));
        let mut heads: Vec<BlockId> = (0..10).map(|who| fixture.network.id(&fixture.open(who))).collect();
        (0..10).for_each(|who| _ = relay.insert(&heads[who], &fixture.open(who as u64), None));
        // Each account claims the last one's block in turn, and has no proof until its last.
        for count in 0..5000 {
            let (who, source) = (count % 10, heads[(count + 9) % 10]);
            let block = Block::after(&heads[who], Body::Receive { source });
            heads[who] = fixture.network.id(&block);
            let proof = (count >= 4990).then(|| StoredProof::Signed(fixture.key(who as u64).sign_block(&heads[who])));
            relay.insert(&heads[who], &block, proof.as_ref());
        }
        relay.update();
        let mut bundles = 0;
        while peer.len() < relay.len() {
            let blocks = (0..relay.len()).map(Ref).filter(|at| peer.find(&relay.id(*at)).is_none()).collect();
            let missing = MissingSet { mark: relay.len(), blocks, ..MissingSet::default() };
            let draft = Extraction::within(&relay, missing, 250_000, MOST_BLOCKS, false).advance(&relay, usize::MAX);
            let bytes = draft.unwrap().encode();
            assert!(format::decode(&bytes, MOST_BLOCKS, heap::with_margin(250_000)).is_ok());
            assert!(crate::bundle::admit_small(&mut peer, &bytes, 10).unwrap().blocks > 0);
            bundles += 1;
        }
        assert!(bundles > 2 && peer.digest() == relay.digest());
    }
}
