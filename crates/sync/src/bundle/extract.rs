//! From a lattice and a peer's missing set to the contents of a bundle, in passes that can each be interrupted.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use kestrel_coder::{Entry, Segment};
use kestrel_lattice::{Acct, BlockId, BlockStore, Body, Chain, Hash, Lattice, LocalBody, Ref, Signed, StoredProof};

use super::contents::{AggregateStub, CheckpointStub, Contents, NONE, Pointer, first_entries, spans};
use super::extras::{self, CLOSE_ENTRY, Says};
use super::names::{AccountName, Mentioned, Names};
use super::{LONGEST_SEGMENT, rolling};
use crate::MissingSet;
use crate::cap::LONGEST_CLAIMED_BRANCH;

/// A segment takes about as long to look up as this many blocks, which are read in order.
const BLOCKS_A_SEGMENT: usize = 16;

#[derive(Clone, Copy)]
pub(super) enum Pass {
    Checkpoints,
    Heirs,
    Segments,
    Owners,
    Entries,
    Bases,
    Bodies,
    Anchors,
    Proofs,
}

impl Pass {
    pub const ALL: [Self; 9] = {
        use Pass::*;
        [Checkpoints, Heirs, Segments, Owners, Entries, Bases, Bodies, Anchors, Proofs]
    };
}

/// What the passes so far have made. Blocks go by their place in the list of those missing.
#[derive(Default)]
pub(super) struct Copied {
    /// For each 32 of the lattice's blocks from the first missing one on: how many before them are missing, and which of
    /// them are. Empty if the missing blocks are so sparse that a search is quicker.
    ranks: Vec<(u32, u32)>,
    /// The heads that checkpoints name and that are held here, each with its checkpoint.
    named: Vec<(u32, Ref)>,
    /// For each block, how far it is to a proof that covers it or else [`NONE`], and the block that goes on with its segment.
    to_proof: Vec<u32>,
    heirs: Vec<u32>,
    /// Some block is too far from any proof for a reader, who would refuse the whole bundle. It is left out, with all
    /// that follows it.
    has_overlong_stretch: bool,
    /// For each block its segment, and later its entry. [`NONE`] for an `open`, and for a block that nothing proves.
    entries: Vec<u32>,
    segments: Vec<Stretch>,
    /// What the segments are sorted by, and then each one's account and number.
    order: Vec<(AccountName, u32, Hash, u32, usize)>,
    sources: Vec<(u32, Pointer)>,
    /// The entry and the block of each head that needs a proof, and the proof.
    heads: Vec<(u32, Ref)>,
    proofs: Vec<Option<StoredProof>>,
    /// Whether an account has several heads, for those that may. Finding out takes as long as it has rivals.
    has_many_heads: BTreeMap<Acct, bool>,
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
    missing: &'a MissingSet,
    names: Names<'a, S>,
    copied: &'a mut Copied,
}

impl<'a, S: BlockStore> Packer<'a, S> {
    pub fn new(
        lattice: &'a Lattice<S>,
        missing: &'a MissingSet,
        mentioned: &'a mut Mentioned,
        copied: &'a mut Copied,
    ) -> Self {
        Self { lattice, missing, names: Names::new(lattice, missing, mentioned), copied }
    }

    /// How many parts a pass has, and as how many blocks each counts.
    pub fn size(&self, pass: Pass) -> (usize, usize) {
        match pass {
            Pass::Checkpoints | Pass::Entries | Pass::Anchors => (1, self.missing.blocks.len().max(1)),
            Pass::Heirs | Pass::Segments | Pass::Bodies => (self.missing.blocks.len(), 1),
            Pass::Owners | Pass::Bases => (self.copied.segments.len(), BLOCKS_A_SEGMENT),
            Pass::Proofs => (self.copied.heads.len(), BLOCKS_A_SEGMENT),
        }
    }

    /// Does some parts of a pass.
    pub fn work(&mut self, pass: Pass, parts: Range<usize>, most_blocks: usize) {
        match pass {
            Pass::Checkpoints => self.copy_checkpoints(2 * most_blocks),
            // A block arrives after the one before it, so this meets every child before its parent.
            Pass::Heirs => parts.for_each(|part| self.offer_as_heir(self.missing.blocks.len() - 1 - part)),
            Pass::Segments => parts.for_each(|index| self.join_segment(index)),
            Pass::Owners => parts.for_each(|segment| self.name_owner(segment)),
            Pass::Entries => self.number_entries(),
            Pass::Bases => parts.for_each(|segment| self.point_at_base(segment)),
            Pass::Bodies => parts.for_each(|index| self.copy_body(index)),
            Pass::Anchors => self.point_at_heads(),
            Pass::Proofs => parts.for_each(|head| self.copy_proof(head)),
        }
    }

    /// Stops short of `most` checkpoints and heads, but not of the first signature, without which no block is proved.
    fn copy_checkpoints(&mut self, most: usize) {
        let mark = self.missing.mark;
        self.copied.ranks = ranks(&self.missing.blocks);
        let (mut last, mut size) = (None, 0);
        // How many checkpoints and heads had been copied when all of them last led up to a signature.
        let (mut chain, mut closed) = (Chain::default(), (0, 0));
        for resolved in rolling::checkpoints(self.lattice, self.missing) {
            let checkpoint = &resolved.checkpoint;
            size += 1 + checkpoint.heads.len() + resolved.held.len();
            if size > most && closed.0 > 0 {
                break;
            }
            let start = Some((checkpoint.number, checkpoint.prev)).filter(|start| Some(*start) != last).map(Box::new);
            let roll_up = resolved.roll_up.map(|it| Box::new((it.last - it.first, it.hash)));
            last = Some((resolved.roll_up.map_or(checkpoint.number, |it| it.last).wrapping_add(1), resolved.hash));
            chain.add_resolved(&resolved);
            let signature = checkpoint.is_signed().then(|| Box::new(checkpoint.signature));
            let mut stub = CheckpointStub { start, other_heads: Vec::new(), signature, roll_up };
            stub.other_heads.extend(checkpoint.heads.iter().map(|head| self.names.whole(head)));
            for &at in &resolved.held {
                match at.0 < mark {
                    true => self.copied.named.push((self.copied.contents.checkpoints.len() as u32, at)),
                    false => stub.other_heads.push(self.names.whole(&self.lattice.id(at))),
                }
            }
            self.copied.contents.checkpoints.push(stub);
            if chain.is_closed() && self.lattice.network().may_end_chain(checkpoint.number) {
                closed = (self.copied.contents.checkpoints.len(), self.copied.named.len());
            }
        }
        self.copied.contents.checkpoints.truncate(closed.0);
        self.copied.named.truncate(closed.1);
        let blocks = self.missing.blocks.len();
        let mut to_proof = vec![NONE; blocks];
        self.copied.named.iter().filter_map(|(_, at)| self.index(*at)).for_each(|index| to_proof[index] = 0);
        (self.copied.to_proof, self.copied.heirs, self.copied.entries) =
            (to_proof, vec![NONE; blocks], vec![NONE; blocks]);
    }

    /// At a fork, the segment goes on towards the nearest proof, and then with the lowest hash. A cheat can put all his
    /// signatures on side branches, and a segment that passed them by would be too long for any reader.
    fn offer_as_heir(&mut self, index: usize) {
        let (lattice, blocks) = (self.lattice, &self.missing.blocks);
        let record = lattice.fields(blocks[index]);
        let Some(prev) = record.prev else {
            self.copied.to_proof[index] = NONE;
            self.names.account(record.account);
            return;
        };
        let parent = self.index(prev);
        let Copied { to_proof, heirs, has_overlong_stretch, .. } = self.copied;
        // Reading a proof is slow, and the exact distance matters only at a fork and in a very long chain.
        let is_needed = to_proof[index] == NONE
            || lattice.is_forked(record.account)
            || lattice.height(record.account) > LONGEST_SEGMENT;
        if is_needed && lattice.stored_proof(blocks[index]).is_some() {
            to_proof[index] = 0;
        }
        if to_proof[index] != NONE && to_proof[index] >= LONGEST_SEGMENT {
            (to_proof[index], *has_overlong_stretch) = (NONE, true);
        }
        if let Some(parent) = parent.filter(|_| to_proof[index] != NONE && record.seq > 1) {
            to_proof[parent] = to_proof[parent].min(to_proof[index] + 1);
            let rank = |index: usize| (to_proof[index], lattice.record(blocks[index]).hash);
            if heirs[parent] == NONE || rank(index) < rank(heirs[parent] as usize) {
                heirs[parent] = index as u32;
            }
        }
    }

    fn join_segment(&mut self, index: usize) {
        if self.copied.has_overlong_stretch {
            let fields = self.lattice.fields(self.missing.blocks[index]);
            let parent = fields.prev.and_then(|prev| self.index(prev));
            if fields.seq > 1 && parent.is_some_and(|parent| self.copied.to_proof[parent] == NONE) {
                self.copied.to_proof[index] = NONE;
            }
        }
        let Copied { to_proof, heirs, entries: segment_of, segments, .. } = self.copied;
        if to_proof[index] == NONE {
            return;
        }
        if segment_of[index] == NONE {
            segment_of[index] = segments.len() as u32;
            segments.push(Stretch { first: index, last: index, len: 0 });
        }
        let segment = &mut segments[segment_of[index] as usize];
        (segment.last, segment.len) = (index, segment.len + 1);
        if heirs[index] != NONE {
            segment_of[heirs[index] as usize] = segment_of[index];
        }
        let (lattice, len, number) = (self.lattice, segment.len, self.copied.entries[index] as usize);
        if len == LONGEST_SEGMENT + 1 {
            self.split_segment(number, |_| true);
        } else if len == LONGEST_CLAIMED_BRANCH + 1 {
            // A reader who has capped this account takes a claimed send only if its segment fits in the claimant's reserve.
            let is_claimed_send =
                |at| matches!(lattice.fields(at).body, LocalBody::Send { .. }) && lattice.claim(at).is_some();
            self.split_segment(number, |at| !lattice.is_anchored(at) && is_claimed_send(at));
        }
    }

    /// Ends a segment that has grown too long at its last block with a proof where it `may_end`, and moves the rest to a new one.
    fn split_segment(&mut self, number: usize, may_end: impl Fn(Ref) -> bool) {
        let Copied { named, heirs, entries: segment_of, segments, .. } = self.copied;
        let (Stretch { first, last, len }, blocks) = (segments[number], &self.missing.blocks);
        let heir = |index: &usize| Some(heirs[*index] as usize).filter(|heir| *heir != NONE as usize);
        let chain: Vec<usize> = std::iter::successors(Some(first), heir).take(len as usize + 1).collect();
        let named: BTreeSet<Ref> = named.iter().map(|(_, at)| *at).collect();
        let has_proof = |at: Ref| named.contains(&at) || self.lattice.stored_proof(at).is_some();
        let is_end = |index: &usize| may_end(blocks[*index]) && has_proof(blocks[*index]);
        let Some(end) = chain[..len as usize - 1].iter().rposition(is_end) else { return };
        chain[end + 1..].iter().for_each(|index| segment_of[*index] = segments.len() as u32);
        segments[number] = Stretch { first, last: chain[end], len: end as u32 + 1 };
        segments.push(Stretch { first: chain[end + 1], last, len: len - 1 - end as u32 });
    }

    fn name_owner(&mut self, segment: usize) {
        let record = self.lattice.record(self.missing.blocks[self.copied.segments[segment].first]);
        let account = self.names.account(record.account);
        self.copied.order.push((*self.names.name_of(account), record.seq, record.hash, account, segment));
    }

    /// Sorts the segments, and gives each block its entry.
    fn number_entries(&mut self) {
        let Copied { to_proof, heirs, entries, segments, order, contents, .. } = self.copied;
        (*to_proof, *heirs) = Default::default();
        let mut order = std::mem::take(order);
        order.sort_unstable();
        let (mut next_entry, mut total) = (vec![0; segments.len()], 0);
        for &(.., account, number) in &order {
            contents.bodies.segments.push(Segment { account, len: segments[number].len });
            next_entry[number] = total;
            total += segments[number].len;
        }
        for segment_then_entry in entries.iter_mut().filter(|segment| **segment != NONE) {
            let next = &mut next_entry[*segment_then_entry as usize];
            (*segment_then_entry, *next) = (*next, *next + 1);
        }
        contents.bodies.entries = vec![Entry::ReceiveOutside; total as usize];
        *segments = order.iter().map(|(.., number)| segments[*number]).collect();
    }

    fn point_at_base(&mut self, segment: usize) {
        let base = self.lattice.fields(self.missing.blocks[self.copied.segments[segment].first]).prev;
        let base = self.point_at(base.expect("only a block that follows another is in a segment"));
        self.copied.contents.bases.push(base);
    }

    fn copy_body(&mut self, index: usize) {
        let (at, entry) = (self.missing.blocks[index], self.copied.entries[index]);
        if entry == NONE {
            return;
        }
        let record = self.lattice.record(at);
        if !matches!(record.body, LocalBody::Receive { .. }) {
            self.copy_optional_fields(at, entry);
        }
        self.copied.contents.bodies.entries[entry as usize] = match record.body {
            LocalBody::Open => unreachable!("an open follows nothing"),
            LocalBody::Close { .. } => CLOSE_ENTRY,
            LocalBody::Mint { amount } => Entry::Mint { amount: amount.cents() },
            LocalBody::Send { to, amount, minute } => {
                Entry::Send { to: self.names.account(to), amount: amount.cents(), minute }
            }
            LocalBody::Receive { .. } => {
                let source = match self.lattice.source(at, &record) {
                    Some(source) => self.point_at(source),
                    None => self.names.whole(&self.source_id(at)),
                };
                if let Pointer::Entry(source) = source {
                    Entry::Receive { source }
                } else {
                    self.copied.sources.push((entry, source));
                    Entry::ReceiveOutside
                }
            }
        };
    }

    fn copy_optional_fields(&mut self, at: Ref, entry: u32) {
        let Some(block) = self.lattice.store().whole(at) else { return };
        self.copied.contents.send_fields.add(entry, &block.body);
        let says = match block.body {
            Body::Close(order) => Some(Says::Close(*order)),
            other => other.purpose().map(Says::Purpose),
        };
        if let Some(says) = says {
            extras::add(&mut self.copied.contents.extras, entry, says);
        }
    }

    /// Gives checkpoints their heads, and lists the segments' heads that are left to prove.
    fn point_at_heads(&mut self) {
        let has_checkpoints = !self.copied.contents.checkpoints.is_empty();
        let mut anchors = vec![NONE; if has_checkpoints { self.copied.contents.bodies.entries.len() } else { 0 }];
        for (checkpoint, at) in std::mem::take(&mut self.copied.named) {
            match self.point_at(at) {
                Pointer::Entry(entry) if anchors[entry as usize] == NONE => anchors[entry as usize] = checkpoint,
                other => self.copied.contents.checkpoints[checkpoint as usize].other_heads.push(other),
            }
        }
        let Copied { entries, segments, heads, proofs, contents, has_many_heads, .. } = self.copied;
        for entry in
            spans(&contents.bodies).filter(|_| has_checkpoints).flat_map(|span| (span.start..span.end - 1).rev())
        {
            if anchors[entry] == NONE {
                anchors[entry] = anchors[entry + 1];
            }
        }
        let lasts = segments.iter().map(|segment| (entries[segment.last], self.missing.blocks[segment.last]));
        *heads = lasts.filter(|(entry, _)| anchors.get(*entry as usize).is_none_or(|by| *by == NONE)).collect();
        // Even with no fork an account has several, if its chain was split or the reader holds a stretch in the middle of it.
        for pair in heads.windows(2) {
            let [account, next] = [pair[0].1, pair[1].1].map(|head| self.lattice.fields(head).account);
            if account == next {
                has_many_heads.insert(account, true);
            }
        }
        (*proofs, contents.anchors) = (vec![None; heads.len()], anchors);
    }

    fn copy_proof(&mut self, index: usize) {
        if self.copied.proofs[index].is_some() {
            return;
        }
        let (_, head) = self.copied.heads[index];
        match self.lattice.stored_proof(head).expect("a segment ends at a block with a proof") {
            StoredProof::Signed(signed) => {
                // An aggregate has one head of an account at most, and the proof of a fork should stay small.
                let bls = signed.bls.filter(|_| !self.has_many_heads(head));
                self.copied.proofs[index] = Some(StoredProof::Signed(Signed { bls, ..signed }));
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
            let head = if let Pointer::Entry(entry) = pointer {
                heads.binary_search_by_key(&entry, |head| head.0).ok()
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

    fn has_many_heads(&mut self, head: Ref) -> bool {
        let (lattice, account) = (self.lattice, self.lattice.record(head).account);
        if lattice.is_forked(account) {
            let has_many = || lattice.heads(account, self.missing.mark).count() > 1;
            self.copied.has_many_heads.entry(account).or_insert_with(has_many);
        }
        self.missing.forked.contains_key(&account) || self.copied.has_many_heads.get(&account) == Some(&true)
    }

    /// After the last pass. Replaces each account's provisional number by its place in the account table.
    pub fn finish(self) -> Contents {
        let (table, places) = self.names.finish();
        let Copied { mut sources, proofs, contents, .. } = std::mem::take(self.copied);
        sources.sort_unstable_by_key(|(entry, _)| *entry);
        let sources = sources.into_iter().map(|(_, source)| source).collect();
        let proofs = proofs.into_iter().map(|proof| proof.expect("an aggregate names the heads it proves")).collect();
        let mut contents = Contents { table, sources, proofs, ..contents };
        extras::sort(&mut contents.extras);
        contents.send_fields.sort();
        let renumber = |account: &mut u32| *account = places[*account as usize];
        contents.bodies.accounts = places.len() as u32;
        contents.bodies.segments.iter_mut().for_each(|segment| renumber(&mut segment.account));
        for entry in &mut contents.bodies.entries {
            if let Entry::Send { to, .. } = entry {
                renumber(to);
            }
        }
        let renumber_all = |pointers: &mut Vec<Pointer>| {
            pointers.iter_mut().filter_map(Pointer::place_mut).for_each(|place| renumber(&mut place.account));
        };
        renumber_all(&mut contents.bases);
        renumber_all(&mut contents.sources);
        let first_entries = first_entries(&contents.bodies);
        let aggregated = contents.aggregates.iter_mut().map(|stub| &mut stub.other_heads);
        for heads in contents.checkpoints.iter_mut().map(|stub| &mut stub.other_heads).chain(aggregated) {
            renumber_all(heads);
            heads.sort_by_cached_key(|head| head.account(&first_entries));
        }
        contents
    }

    fn point_at(&mut self, at: Ref) -> Pointer {
        match self.index(at).map(|index| self.copied.entries[index]) {
            Some(NONE) if self.lattice.record(at).seq > 0 => self.names.whole(&self.lattice.id(at)),
            Some(NONE) | None if at.0 < self.missing.mark => self.names.held(at),
            Some(entry) => Pointer::Entry(entry),
            None => self.names.whole(&self.lattice.id(at)),
        }
    }

    fn source_id(&self, receive: Ref) -> BlockId {
        self.lattice.block(receive).source_id().expect("a receive has a source")
    }

    /// A block's place among those missing.
    fn index(&self, at: Ref) -> Option<usize> {
        let (blocks, ranks) = (&self.missing.blocks, &self.copied.ranks);
        if ranks.is_empty() {
            return blocks.binary_search(&at).ok();
        }
        let offset = at.0.checked_sub(blocks[0].0)?;
        let (before, bits) = *ranks.get(offset as usize / 32)?;
        let (bit, lower) = (1 << (offset % 32), (1 << (offset % 32)) - 1);
        if bits & bit == 0 { None } else { Some((before + (bits & lower).count_ones()) as usize) }
    }
}

/// See [`Copied::ranks`].
fn ranks(blocks: &[Ref]) -> Vec<(u32, u32)> {
    let (Some(first), Some(last)) = (blocks.first(), blocks.last()) else { return Vec::new() };
    let words = (last.0 - first.0) as usize / 32 + 1;
    if words > blocks.len() {
        return Vec::new();
    }
    let mut ranks = vec![(0, 0); words];
    for (index, at) in blocks.iter().enumerate().rev() {
        let (before, bits) = &mut ranks[(at.0 - first.0) as usize / 32];
        (*before, *bits) = (index as u32, *bits | 1 << ((at.0 - first.0) % 32));
    }
    ranks
}
