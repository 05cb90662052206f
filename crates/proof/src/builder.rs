//! Gathers evidence within a budget of bytes, with no base or block twice. [`crate::funds`] adds proofs of funds.

use std::collections::{BTreeMap, BTreeSet};

use kestrel_lattice::{Address, Block, BlockId, Enrolment, Proof, Run};

use crate::{Base, BaseId, Evidence, Prover};

/// At most the bytes of a block, of a run's header and signature, and of each key under an aggregate signature.
pub(crate) const BLOCK_BYTES: usize = 72;
const RUN_BYTES: usize = 190;
const SIGNER_BYTES: usize = 460;
/// About the bytes of a leaf with its key and its root, of an `open`, and of an item in a leaf's list.
pub(crate) const LEAF_BYTES: usize = 1100;
const OPEN_BYTES: usize = 390;
pub(crate) const ITEM_BYTES: usize = 150;
/// So many items of each list of a leaf are shown unasked.
const SHOWN: usize = 4;
/// A chain is followed back this far to find the page that a reader needs next.
const LONGEST_CHAIN: usize = 1 << 17;

/// The evidence would be larger than was allowed, or some of it is not held.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct TooLarge;

/// Gathers evidence.
pub struct Builder<'a, P> {
    pub(crate) prover: &'a P,
    /// Whether the reader holds a block, and its chain back to a base.
    pub(crate) is_known: Box<dyn Fn(&BlockId) -> bool + 'a>,
    keeps_signatures: bool,
    most_bytes: usize,
    bytes: usize,
    bases: BTreeMap<BaseId, Shown>,
    blocks: BTreeMap<BlockId, Block>,
    /// The blocks at which runs end. One that a leaf anchors needs no proof.
    ends: BTreeMap<BlockId, Option<(Proof, Vec<Enrolment>)>>,
    /// The blocks that are shown with all before them, from some sequence number on.
    chains: BTreeSet<(BlockId, u32)>,
    /// The sends whose funds the reader holds already.
    pub(crate) known_funds: Option<&'a BTreeSet<BlockId>>,
    /// The sends whose funds are shown.
    pub(crate) proved: BTreeSet<BlockId>,
    /// All that has been added, in order, so that [`Builder::whole`] can take it back.
    added: Vec<Added>,
}

/// What a leaf's lists must show.
#[derive(Default)]
struct Shown {
    sends: BTreeSet<BlockId>,
    others: usize,
}

enum Added {
    Base(BaseId),
    Block(BlockId),
    End(BlockId),
    Chain(BlockId, u32),
    Proved(BlockId),
}

impl<'a, P: Prover> Builder<'a, P> {
    /// Starts with nothing, for a reader who holds nothing.
    pub fn new(prover: &'a P, most_bytes: usize) -> Self {
        Self {
            prover,
            is_known: Box::new(|_| false),
            keeps_signatures: false,
            most_bytes,
            bytes: 0,
            bases: BTreeMap::new(),
            blocks: BTreeMap::new(),
            ends: BTreeMap::new(),
            chains: BTreeSet::new(),
            known_funds: None,
            proved: BTreeSet::new(),
            added: Vec::new(),
        }
    }

    /// From now on, stops at the blocks that the reader holds.
    pub fn skip(&mut self, is_known: impl Fn(&BlockId) -> bool + 'a) {
        self.is_known = Box::new(is_known);
    }

    /// From now on, stops at these sends, whose proofs of funds the reader holds.
    pub fn skip_funds(&mut self, sends: &'a BTreeSet<BlockId>) {
        self.skip(|id| sends.contains(id));
        self.known_funds = Some(sends);
    }

    /// Keeps every block's own proof, as a wallet does on its disk. A message needs only one for each page.
    pub fn keeping_signatures(self) -> Self {
        Self { keeps_signatures: true, ..self }
    }

    /// About how many bytes it has.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// The sends whose funds it shows.
    pub fn proved(&self) -> &BTreeSet<BlockId> {
        &self.proved
    }

    /// How many of those the reader did not hold already.
    pub fn proved_anew(&self) -> usize {
        self.proved.iter().filter(|send| !self.known_funds.is_some_and(|known| known.contains(send))).count()
    }

    /// Adds all that `add` does, or nothing if that fails or takes over `most_bytes` more.
    pub fn whole<T>(
        &mut self,
        most_bytes: usize,
        add: impl FnOnce(&mut Self) -> Result<T, TooLarge>,
    ) -> Result<T, TooLarge> {
        let (bytes, count, limit) = (self.bytes, self.added.len(), self.most_bytes);
        self.most_bytes = limit.min(bytes.saturating_add(most_bytes));
        let result = add(self);
        self.most_bytes = limit;
        if result.is_err() {
            self.bytes = bytes;
            for added in self.added.split_off(count) {
                match added {
                    Added::Base(id) => _ = self.bases.remove(&id),
                    Added::Block(id) => _ = self.blocks.remove(&id),
                    Added::End(id) => _ = self.ends.remove(&id),
                    Added::Chain(id, first) => _ = self.chains.remove(&(id, first)),
                    Added::Proved(id) => _ = self.proved.remove(&id),
                }
            }
        }
        result
    }

    /// Adds a base. Its lists will speak of `sends`, and show up to `others` more items.
    pub fn add_base(&mut self, id: BaseId, sends: &[BlockId], others: usize) -> Result<(), TooLarge> {
        if !self.bases.contains_key(&id) {
            self.spend(if id.1 == 0 { OPEN_BYTES } else { LEAF_BYTES })?;
            self.bases.insert(id, Shown::default());
            self.added.push(Added::Base(id));
        }
        let new = sends.iter().filter(|send| !self.bases[&id].sends.contains(send)).count();
        self.spend(ITEM_BYTES * new)?;
        let shown = self.bases.get_mut(&id).expect("it was just added");
        shown.sends.extend(sends);
        shown.others = shown.others.max(others).max(SHOWN);
        Ok(())
    }

    /// Adds a block, with its account's chain back to a base or to a block that the reader holds.
    pub fn add_chain(&mut self, id: &BlockId) -> Result<(), TooLarge> {
        if id.seq == 0 {
            return self.add_base((id.account, 0), &[], 0);
        }
        let reached = self.add_signed(self.first_unanchored(id)?, id)?;
        if (self.is_known)(&reached) {
            return Ok(());
        }
        match self.prover.start_before(id) {
            Some(start) => self.add_base(start.id(), &[], 0),
            None => {
                // A full node takes a dead branch without this, so it is left out if the fork was long ago.
                let rival = self.prover.rival(id).ok_or(TooLarge)?;
                _ = self.add_links(&rival);
                Ok(())
            }
        }
    }

    /// Adds the first page that the reader lacks of [`Builder::add_chain`]. Returns the last block of that page.
    pub fn add_chain_page(&mut self, id: &BlockId) -> Result<BlockId, TooLarge> {
        let first = if id.seq == 0 { 0 } else { self.first_unanchored(id)? };
        let lineage = std::iter::successors(Some(*id), |id| self.prover.block(id)?.prev_id());
        let lacking = lineage.take_while(|id| id.seq >= first && !(self.is_known)(id));
        let lacking: Vec<BlockId> = lacking.take(LONGEST_CHAIN).collect();
        let page = &lacking[lacking.len().saturating_sub(Run::PAGE as usize)..];
        let last = match page.first() {
            Some(last) if last != id => *page.iter().find(|id| self.prover.proof(id).is_some()).ok_or(TooLarge)?,
            _ => *id,
        };
        self.add_chain(&last)?;
        Ok(last)
    }

    /// Adds a leaf, and the blocks from an anchored one up to that leaf's head, or nothing. They need no signature.
    pub fn add_links(&mut self, anchored: &BlockId) -> Result<(), TooLarge> {
        let leaf = self.prover.first_anchor(anchored).ok_or(TooLarge)?;
        self.whole(usize::MAX, |builder| {
            builder.spend_ahead((leaf.head.seq + 1 - anchored.seq) as usize)?;
            builder.add_base(leaf.id(), &[*anchored], 0)?;
            builder.add_end(leaf.head, None)?;
            let mut next = leaf.head;
            while next.seq >= anchored.seq.max(1) {
                if (leaf.head.seq - next.seq) % Run::PAGE == 0 {
                    builder.add_end(next, None)?;
                }
                next = builder.add_block(&next)?;
            }
            Ok(())
        })
    }

    /// Adds a block with no more than shows who signed it. That does not show its past.
    pub fn add_alone(&mut self, id: &BlockId) -> Result<(), TooLarge> {
        if self.prover.proved_descendant(id).is_none() {
            return self.add_links(id);
        }
        self.add_signed(id.seq, id)?;
        let has_open = self.prover.base((id.account, 0), &[], 0).is_some();
        let base = if has_open { (id.account, 0) } else { self.prover.newest(&id.account).ok_or(TooLarge)?.id() };
        self.add_base(base, &[], 0)
    }

    /// Adds the last `count` blocks up to `id`, with its own proof if it has one, for their owner to take back.
    pub fn add_tail(&mut self, id: &BlockId, count: u32) -> Result<(), TooLarge> {
        self.add_end(*id, self.prover.proof(id))?;
        let mut next = self.add_block(id)?;
        while next.seq > 0 && id.seq - next.seq < count.min(Run::PAGE) && self.prover.block(&next).is_some() {
            next = self.add_block(&next)?;
        }
        Ok(())
    }

    /// All that it has, or nothing if that is more than one message may have.
    pub fn finish_message(self) -> Evidence {
        let evidence = self.finish();
        if evidence.fits_message() { evidence } else { Evidence::default() }
    }

    /// All that it has.
    pub fn finish(mut self) -> Evidence {
        let (mut runs, mut signers) = (Vec::new(), BTreeMap::<Address, Enrolment>::new());
        for (last, proof) in self.ends {
            let (mut after, mut bodies) = (last, Vec::new());
            while let Some(block) = self.blocks.remove(&after) {
                after = block.prev_id().expect("an open is no block of a run");
                bodies.push(block.body);
            }
            bodies.reverse();
            let (proof, enrolments) = proof.unzip();
            signers.extend(enrolments.into_iter().flatten().map(|it| (it.key.address(), it)));
            if !bodies.is_empty() {
                runs.push(Run { account: last.account, seq: after.seq + 1, prev: after.hash, bodies, proof });
            }
        }

        let (mut roots, mut bases) = (BTreeMap::new(), Vec::new());
        for (id, shown) in self.bases {
            let Some((base, root)) = self.prover.base(id, &Vec::from_iter(shown.sends), shown.others) else { continue };
            match root {
                Some(root) => _ = roots.insert(root.number, root),
                None => _ = signers.remove(&id.0),
            }
            bases.push(base);
        }
        bases.extend(signers.into_values().map(|enrolment| Base::Open(Box::new(enrolment))));
        Evidence { roots: roots.into_values().collect(), bases, runs }
    }

    pub(crate) fn mark_proved(&mut self, send: BlockId) {
        if self.proved.insert(send) {
            self.added.push(Added::Proved(send));
        }
    }

    /// The sequence number at which a block's branch leaves its base, or the anchored chain.
    fn first_unanchored(&self, id: &BlockId) -> Result<u32, TooLarge> {
        match self.prover.start_before(id) {
            Some(start) => Ok(start.head.seq + 1),
            None => Ok(self.prover.rival(id).ok_or(TooLarge)?.seq),
        }
    }

    /// Adds the blocks from sequence number `first` to `id` that the reader lacks, and on to the next proof. No page goes
    /// without a proof. Returns the block before those.
    fn add_signed(&mut self, first: u32, id: &BlockId) -> Result<BlockId, TooLarge> {
        if (self.is_known)(id) {
            return Ok(*id);
        }
        let Some(last) = self.prover.proved_descendant(id) else {
            // Anchored blocks travel without their signatures.
            let mut lineage = std::iter::successors(Some(*id), |id| self.prover.block(id)?.prev_id());
            let lowest = lineage.find(|id| id.seq <= first).ok_or(TooLarge)?;
            self.prover.first_anchor(id).ok_or(TooLarge)?;
            self.add_links(&lowest)?;
            return self.add_block(&lowest);
        };
        self.add_end(last, self.prover.proof(&last))?;
        let (mut next, mut end, mut lowest_signed) = (last, last, last);
        while next.seq >= first && !(self.is_known)(&next) {
            if next.seq <= id.seq && self.chains.contains(&(next, first)) {
                break;
            }
            if self.ends.get(&next).is_some_and(Option::is_some) {
                (end, lowest_signed) = (next, next);
            } else if self.prover.proof(&next).is_some() {
                lowest_signed = next;
            }
            if lowest_signed != end && (self.keeps_signatures || end.seq - next.seq == Run::PAGE) {
                end = lowest_signed;
                self.add_end(end, self.prover.proof(&end))?;
            }
            if end.seq - next.seq == Run::PAGE {
                return Err(TooLarge);
            }
            next = self.add_block(&next)?;
        }
        if self.chains.insert((*id, first)) {
            self.added.push(Added::Chain(*id, first));
        }
        Ok(next)
    }

    /// Returns the block before it.
    fn add_block(&mut self, id: &BlockId) -> Result<BlockId, TooLarge> {
        if !self.blocks.contains_key(id) {
            self.spend(BLOCK_BYTES)?;
            self.blocks.insert(*id, self.prover.block(id).ok_or(TooLarge)?);
            self.added.push(Added::Block(*id));
        }
        self.blocks[id].prev_id().ok_or(TooLarge)
    }

    fn add_end(&mut self, id: BlockId, proof: Option<(Proof, Vec<Enrolment>)>) -> Result<(), TooLarge> {
        if !self.ends.contains_key(&id) {
            self.spend(RUN_BYTES + SIGNER_BYTES * proof.as_ref().map_or(0, |(_, signers)| signers.len()))?;
            self.ends.insert(id, proof);
            self.added.push(Added::End(id));
        }
        Ok(())
    }

    /// Fails at once if so many blocks could not fit.
    fn spend_ahead(&self, blocks: usize) -> Result<(), TooLarge> {
        if blocks * BLOCK_BYTES > self.most_bytes { Err(TooLarge) } else { Ok(()) }
    }

    fn spend(&mut self, bytes: usize) -> Result<(), TooLarge> {
        self.bytes += bytes;
        if self.bytes > self.most_bytes { Err(TooLarge) } else { Ok(()) }
    }
}
