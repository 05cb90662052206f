//! Gathers evidence within a budget of bytes, with no base or block twice. [`crate::funds`] adds proofs of funds.

use std::collections::{BTreeMap, BTreeSet};

use kestrel_lattice::{Address, BlockId, Enrolment, Hash, Proof, Run};
use serde::{Deserialize, Serialize};

use crate::{Base, BaseId, Evidence, Prover, Start};

/// At most the bytes of a block in evidence.
pub const BLOCK_BYTES: usize = 72;
/// The same for a run's header and signature, and for each key under an aggregate signature.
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

/// The blocks of one account in a proof.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Span {
    /// The account.
    pub account: Address,
    /// The sequence number of the first.
    pub first: u32,
    /// That of the last.
    pub last: u32,
}

impl Span {
    /// The bytes that it adds for a reader who keeps the blocks up to this sequence number, or nothing of the account.
    pub fn bytes_after(&self, kept: Option<u32>) -> usize {
        let blocks = self.last.saturating_sub(self.first.saturating_sub(1).max(kept.unwrap_or(0))) as usize;
        let base = if kept.is_none() { LEAF_BYTES } else { 0 };
        base + blocks.saturating_mul(BLOCK_BYTES) + RUN_BYTES * blocks.div_ceil(Run::PAGE as usize)
    }
}

/// Gathers evidence.
pub struct Builder<'a, P> {
    pub(crate) prover: &'a P,
    /// Whether the reader holds a block, and its chain back to a base.
    pub(crate) is_known: Box<dyn Fn(&BlockId) -> bool + 'a>,
    kept_proofs: KeptProofs,
    most_bytes: usize,
    bytes: usize,
    bases: BTreeMap<BaseId, Shown>,
    blocks: BTreeSet<BlockId>,
    /// The blocks at which runs end. One that a leaf anchors needs no proof.
    ends: BTreeMap<BlockId, Option<(Proof, Vec<Enrolment>)>>,
    /// The blocks that are shown with all before them, from some sequence number on, and the block before those.
    chains: BTreeMap<(BlockId, u32), BlockId>,
    /// The sends whose funds the reader holds already.
    pub(crate) known_funds: Option<&'a BTreeSet<BlockId>>,
    /// The bases that take no bytes, since the reader holds them already.
    free_bases: Option<&'a BTreeSet<BaseId>>,
    /// The sends whose funds are shown.
    pub(crate) proved: BTreeSet<BlockId>,
    proved_anew: usize,
    /// All that has been added, in order, so that [`Builder::whole`] can take it back.
    added: Vec<Added>,
}

/// Which of the blocks' own proofs it takes, beyond the one that each page needs.
#[derive(Clone, Copy)]
enum KeptProofs {
    OneAPage,
    Aggregates,
    All,
}

/// What a leaf's lists must show.
#[derive(Default)]
struct Shown {
    sends: BTreeSet<BlockId>,
    others: usize,
}

enum Added {
    Base(BaseId),
    Item(BaseId, BlockId),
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
            kept_proofs: KeptProofs::OneAPage,
            most_bytes,
            bytes: 0,
            bases: BTreeMap::new(),
            blocks: BTreeSet::new(),
            ends: BTreeMap::new(),
            chains: BTreeMap::new(),
            known_funds: None,
            free_bases: None,
            proved: BTreeSet::new(),
            proved_anew: 0,
            added: Vec::new(),
        }
    }

    /// From now on, stops at the blocks that the reader holds.
    pub fn skip(&mut self, is_known: impl Fn(&BlockId) -> bool + 'a) {
        self.is_known = Box::new(is_known);
    }

    /// From now on, stops at these sends, whose proofs of funds the reader holds, and counts no bytes for their bases.
    pub fn skip_funds(&mut self, sends: &'a BTreeSet<BlockId>, bases: &'a BTreeSet<BaseId>) {
        self.skip(|id| sends.contains(id));
        (self.known_funds, self.free_bases) = (Some(sends), Some(bases));
    }

    /// Keeps every block's own proof, as a wallet does on its disk. A message needs only one for each page.
    pub fn keeping_signatures(self) -> Self {
        Self { kept_proofs: KeptProofs::All, ..self }
    }

    /// Keeps every aggregate signature, and otherwise one signature for each page.
    pub fn keeping_aggregates(self) -> Self {
        Self { kept_proofs: KeptProofs::Aggregates, ..self }
    }

    /// About how many bytes it has.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// The sends whose funds it shows.
    pub fn proved(&self) -> &BTreeSet<BlockId> {
        &self.proved
    }

    /// The bases that it shows.
    pub fn bases(&self) -> impl Iterator<Item = BaseId> {
        self.bases.keys().copied()
    }

    /// How many of those sends the reader did not hold already.
    pub fn proved_anew(&self) -> usize {
        self.proved_anew
    }

    /// Marks what it has so far, for [`Builder::signed_bytes_since`].
    pub fn mark(&self) -> usize {
        self.added.len()
    }

    /// The bytes of the blocks and signatures that have been added since a mark, by account.
    pub fn signed_bytes_since(&self, mark: usize) -> BTreeMap<Address, usize> {
        let mut bytes = BTreeMap::new();
        for added in &self.added[mark..] {
            match added {
                Added::Block(id) => *bytes.entry(id.account).or_default() += BLOCK_BYTES,
                Added::End(id) => *bytes.entry(id.account).or_default() += end_bytes(&self.ends[id]),
                _ => {}
            }
        }
        bytes
    }

    /// For each account of which it has blocks, the sequence numbers of the first and the last.
    pub fn spans(&self) -> Vec<Span> {
        let mut spans: Vec<Span> = Vec::new();
        for id in &self.blocks {
            match spans.last_mut() {
                Some(span) if span.account == id.account => span.last = id.seq,
                _ => spans.push(Span { account: id.account, first: id.seq, last: id.seq }),
            }
        }
        spans
    }

    /// Adds all that `add` does, or nothing if that fails or takes over `most_bytes` more.
    pub fn whole<T>(
        &mut self,
        most_bytes: usize,
        add: impl FnOnce(&mut Self) -> Result<T, TooLarge>,
    ) -> Result<T, TooLarge> {
        let (bytes, proved_anew, count, limit) = (self.bytes, self.proved_anew, self.added.len(), self.most_bytes);
        self.most_bytes = limit.min(bytes.saturating_add(most_bytes));
        let result = add(self);
        self.most_bytes = limit;
        if result.is_err() {
            (self.bytes, self.proved_anew) = (bytes, proved_anew);
            for added in self.added.split_off(count) {
                match added {
                    Added::Base(id) => _ = self.bases.remove(&id),
                    Added::Item(id, send) => _ = self.bases.get_mut(&id).map(|shown| shown.sends.remove(&send)),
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
            if !self.free_bases.is_some_and(|free| free.contains(&id)) {
                self.spend(if id.1 == 0 { OPEN_BYTES } else { LEAF_BYTES })?;
            }
            self.bases.insert(id, Shown::default());
            self.added.push(Added::Base(id));
        }
        let new: BTreeSet<&BlockId> = sends.iter().filter(|send| !self.bases[&id].sends.contains(send)).collect();
        self.spend(ITEM_BYTES * new.len())?;
        self.added.extend(new.iter().map(|send| Added::Item(id, **send)));
        let shown = self.bases.get_mut(&id).expect("it was just added");
        shown.sends.extend(new);
        shown.others = shown.others.max(others).max(SHOWN);
        Ok(())
    }

    /// Adds a block, with its account's chain back to a base or to a block that the reader holds.
    pub fn add_chain(&mut self, id: &BlockId) -> Result<(), TooLarge> {
        if id.seq == 0 {
            return self.add_base((id.account, 0), &[], 0);
        }
        let first = self.first_unanchored(id)?;
        let reached = self.add_signed(first, id)?;
        if (self.is_known)(&reached) {
            return Ok(());
        }
        if let Some(start) = self.prover.start_before(id).filter(|start| start.head.seq + 1 == first) {
            return self.add_base(start.id(), &[], 0);
        }
        let leaf = self.prover.first_anchor(&reached).filter(|leaf| leaf.head == reached);
        match leaf {
            Some(leaf) => self.add_base(leaf.id(), &[], 0),
            None => {
                // A full node takes a dead branch without this, so it is left out if the fork was long ago.
                let rival = self.prover.rival(id).ok_or(TooLarge)?;
                _ = self.add_links(&rival);
                Ok(())
            }
        }
    }

    /// The same back to this base, though a newer one may lie between.
    pub(crate) fn add_chain_from(&mut self, start: &Start, id: &BlockId) -> Result<(), TooLarge> {
        self.add_signed(start.head.seq + 1, id)?;
        self.add_base(start.id(), &[], 0)
    }

    /// Adds the first page that the reader lacks of [`Builder::add_chain`]. Returns the last block of that page.
    pub fn add_chain_page(&mut self, id: &BlockId) -> Result<BlockId, TooLarge> {
        self.add_chain_page_within(id, u32::MAX)
    }

    /// The same for a reader who holds nothing after sequence number `most_known`. The page is then sought from just above
    /// that, so that a long chain is not read again for each of its pages.
    pub fn add_chain_page_within(&mut self, id: &BlockId, most_known: u32) -> Result<BlockId, TooLarge> {
        let first = if id.seq == 0 { 0 } else { self.first_unanchored(id)? };
        let above_page = self.prover.ancestor(id, first.max(most_known).saturating_add(Run::PAGE)).unwrap_or(*id);
        let lacking = self.lineage(above_page).take_while(|id| id.seq >= first && !(self.is_known)(id));
        let lacking: Vec<BlockId> = lacking.take(LONGEST_CHAIN).collect();
        let page = &lacking[lacking.len().saturating_sub(Run::PAGE as usize)..];
        let last = match page {
            [highest, ..] if highest != id => self.end_of_page(page).ok_or(TooLarge)?,
            // The proof that covers `id` may be too far on to cover the start of the page as well.
            [_, .., lowest] if self.prover.proved_descendant(id).is_some_and(|it| it.seq - lowest.seq >= Run::PAGE) => {
                self.end_of_page(page).unwrap_or(*id)
            }
            _ => *id,
        };
        self.add_chain(&last)?;
        Ok(last)
    }

    /// Adds a leaf, and the blocks from an anchored one up to that leaf's head, or nothing. They need no signature.
    pub fn add_links(&mut self, anchored: &BlockId) -> Result<(), TooLarge> {
        self.add_links_to(&self.prover.first_anchor(anchored).ok_or(TooLarge)?, anchored)
    }

    fn add_links_to(&mut self, leaf: &Start, anchored: &BlockId) -> Result<(), TooLarge> {
        self.whole(usize::MAX, |builder| {
            builder.spend_ahead((leaf.head.seq + 1 - anchored.seq) as usize)?;
            builder.add_base(leaf.id(), &[*anchored], 0)?;
            // A block that is not held may be known to be anchored all the same, since the next one names it.
            let first = anchored.seq + u32::from(builder.prover.block(anchored).is_none());
            let mut next = leaf.head;
            while next.seq >= first {
                if (leaf.head.seq - next.seq).is_multiple_of(Run::PAGE) {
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
        self.add_alone_from(id.seq, id)
    }

    /// The same, with the blocks before it from sequence number `first` on.
    pub(crate) fn add_alone_from(&mut self, first: u32, id: &BlockId) -> Result<(), TooLarge> {
        self.add_signed(first, id)?;
        let has_open = self.prover.base((id.account, 0), &[], 0).is_some();
        let base = if has_open { (id.account, 0) } else { self.prover.newest(&id.account).ok_or(TooLarge)?.id() };
        self.add_base(base, &[], 0)
    }

    /// Adds a block and the signed, unanchored blocks before it, with no base. A full node needs none.
    pub fn add_unrooted(&mut self, id: &BlockId) -> Result<(), TooLarge> {
        let is_unanchored = |id: &BlockId| self.prover.block(id).is_some() && self.prover.first_anchor(id).is_none();
        let first = self.lineage(*id).take_while(is_unanchored).last().ok_or(TooLarge)?.seq;
        let mut next = *id;
        while next.seq >= first
            && let Some(last) = self.prover.proved_descendant(&next)
        {
            next = self.add_run(first, &next, &last)?;
        }
        Ok(())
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

    /// Adds a block alone and with no proof, if it is held, for a reader who knows its id to be authentic.
    pub fn add_unsigned(&mut self, id: &BlockId) -> Result<(), TooLarge> {
        if self.prover.block(id).is_none() {
            return Ok(());
        }
        self.add_block(id)?;
        self.add_end(*id, None)
    }

    /// Adds a block alone with its own proof, if that is held and takes no more than `most_bytes`.
    pub fn add_signature(&mut self, id: &BlockId, most_bytes: usize) {
        if self.prover.proof(id).is_some() {
            _ = self.whole(most_bytes, |builder| builder.add_tail(id, 1));
        }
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
            while self.blocks.remove(&after)
                && let Some(block) = self.prover.block(&after)
            {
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
        bases.extend(signers.into_values().map(|enrolment| Base::Signer(Box::new(enrolment))));
        Evidence { roots: roots.into_values().collect(), bases, runs }
    }

    pub(crate) fn mark_proved(&mut self, send: BlockId) {
        if self.proved.insert(send) {
            self.added.push(Added::Proved(send));
            self.proved_anew += usize::from(!self.known_funds.is_some_and(|known| known.contains(&send)));
        }
    }

    /// A block and those before it, as far back as the prover's blocks name them.
    fn lineage(&self, id: BlockId) -> impl Iterator<Item = BlockId> {
        std::iter::successors(Some(id), |id| self.prover.block(id)?.prev_id())
    }

    /// The sequence number at which a block's branch leaves its base, or the anchored chain.
    fn first_unanchored(&self, id: &BlockId) -> Result<u32, TooLarge> {
        let Some(start) = self.prover.start_before(id) else { return Ok(self.prover.rival(id).ok_or(TooLarge)?.seq) };
        let is_anchored = |id: &BlockId| self.prover.first_anchor(id).is_some();
        let has_newer_leaf = self.prover.newest(&id.account).is_some_and(|newest| newest.head.seq > start.head.seq);
        let mut last_anchored = start.head;
        if has_newer_leaf && !is_anchored(id) {
            last_anchored = self.lineage(*id).find(|id| *id == start.head || is_anchored(id)).unwrap_or(start.head);
        }
        Ok(last_anchored.seq + 1)
    }

    /// The highest of these blocks, which are listed from the top down, that one run can bring to a reader.
    fn end_of_page(&self, page: &[BlockId]) -> Option<BlockId> {
        if let Some(signed) = page.iter().find(|id| self.prover.proof(id).is_some()) {
            return Some(*signed);
        }
        // Then the lowest came with the proof of a block on another branch.
        let signed = self.prover.proved_descendant(page.last()?)?;
        let branch: BTreeSet<BlockId> = self.lineage(signed).take(Run::PAGE as usize).collect();
        page.iter().find(|id| branch.contains(id)).copied()
    }

    /// Adds the blocks from sequence number `first` to `id` that the reader lacks, and on to the next proof. No page goes
    /// without a proof. Returns the block before those.
    fn add_signed(&mut self, first: u32, id: &BlockId) -> Result<BlockId, TooLarge> {
        if let Some(reached) = self.start_of_chain_through(first, id) {
            return Ok(reached);
        }
        let mut next = *id;
        while self.lacks(first, &next) {
            next = match self.prover.proved_descendant(&next) {
                Some(last) => self.add_run(first, &next, &last)?,
                None => self.add_anchored(first, &next)?,
            };
        }
        if let Some(reached) = self.chains.get(&(next, first)) {
            next = *reached;
        }
        if !(self.is_known)(id) && self.chains.insert((*id, first), next).is_none() {
            self.added.push(Added::Chain(*id, first));
        }
        Ok(next)
    }

    /// If a later block's chain from sequence number `first` on has this block: the block before that chain. A stall may have
    /// thousands of one payer's sends, and must not read that payer's chain once for each.
    fn start_of_chain_through(&self, first: u32, id: &BlockId) -> Option<BlockId> {
        let rivals = self.blocks.range(BlockId { hash: Hash::default(), ..*id }..=BlockId { hash: Hash::MAX, ..*id });
        if !rivals.eq([id]) || !self.lacks(first, id) {
            return None;
        }
        let mut later = self.chains.range((*id, 0)..).take_while(|((last, _), _)| last.account == id.account);
        later.find(|((_, from), reached)| *from == first && reached.seq < id.seq).map(|(_, reached)| *reached)
    }

    /// Whether a chain that is shown from sequence number `first` on has yet to take in this block.
    fn lacks(&self, first: u32, id: &BlockId) -> bool {
        id.seq >= first && !(self.is_known)(id) && !self.chains.contains_key(&(*id, first))
    }

    /// Adds up to a page of blocks under the proof of `last`, and `id` among them. Returns the block before those.
    fn add_run(&mut self, first: u32, id: &BlockId, last: &BlockId) -> Result<BlockId, TooLarge> {
        self.add_end(*last, self.prover.proof(last))?;
        let mut next = *last;
        while next.seq >= id.seq {
            next = self.add_block(&next)?;
        }
        while last.seq - next.seq < Run::PAGE && self.lacks(first, &next) {
            if self.keeps_proof_of(&next) {
                break;
            }
            next = self.add_block(&next)?;
        }
        Ok(next)
    }

    fn keeps_proof_of(&self, id: &BlockId) -> bool {
        match self.kept_proofs {
            KeptProofs::OneAPage => false,
            KeptProofs::Aggregates => matches!(self.prover.proof(id), Some((Proof::Aggregated(_), _))),
            KeptProofs::All => self.prover.proof(id).is_some(),
        }
    }

    /// Adds anchored blocks that have no signatures, with the leaf that vouches for them. Returns the block before them.
    fn add_anchored(&mut self, first: u32, id: &BlockId) -> Result<BlockId, TooLarge> {
        let leaf = self.prover.first_anchor(id).ok_or(TooLarge)?;
        let mut lowest = *id;
        for earlier in self.lineage(*id).take_while(|earlier| earlier.seq >= first).take(self.most_bytes / BLOCK_BYTES)
        {
            lowest = earlier;
        }
        self.add_links_to(&leaf, &lowest)?;
        self.add_block(&lowest)
    }

    /// Returns the block before it.
    fn add_block(&mut self, id: &BlockId) -> Result<BlockId, TooLarge> {
        let block = self.prover.block(id).ok_or(TooLarge)?;
        if !self.blocks.contains(id) {
            // A repayment names a send as well as its payee.
            let is_repayment = matches!(block.body.purpose(), Some(kestrel_lattice::Purpose::Repays { .. }));
            self.spend(if is_repayment { 2 * BLOCK_BYTES } else { BLOCK_BYTES })?;
            self.blocks.insert(*id);
            self.added.push(Added::Block(*id));
        }
        block.prev_id().ok_or(TooLarge)
    }

    fn add_end(&mut self, id: BlockId, proof: Option<(Proof, Vec<Enrolment>)>) -> Result<(), TooLarge> {
        if !self.ends.contains_key(&id) {
            self.spend(end_bytes(&proof))?;
            self.ends.insert(id, proof);
            self.added.push(Added::End(id));
        }
        Ok(())
    }

    /// Fails at once if so many blocks could not fit.
    pub(crate) fn spend_ahead(&self, blocks: usize) -> Result<(), TooLarge> {
        if blocks * BLOCK_BYTES > self.most_bytes { Err(TooLarge) } else { Ok(()) }
    }

    fn spend(&mut self, bytes: usize) -> Result<(), TooLarge> {
        self.bytes += bytes;
        if self.bytes > self.most_bytes { Err(TooLarge) } else { Ok(()) }
    }
}

fn end_bytes(proof: &Option<(Proof, Vec<Enrolment>)>) -> usize {
    RUN_BYTES + SIGNER_BYTES * proof.as_ref().map_or(0, |(_, signers)| signers.len())
}
