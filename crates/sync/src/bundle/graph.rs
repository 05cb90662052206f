//! A bundle's blocks as a graph that needs no lattice, and the walk that gives each block its hash.

use kestrel_coder::{Bodies, Entry};
use kestrel_lattice::{
    Acct, Address, Amount, Block, BlockId, Body, Checkpoint, Enrolment, Hash, Network, PublicKey, Ref, StoredProof,
};

use super::Error;
use super::contents::{AggregateStub, CheckpointStub, NONE, Place, spans};
use super::extras::{self, Extra, Says};
use super::send_fields::SendFields;
use crate::budget::Load;

/// The search for an entry's segment starts at most so many entries before it.
const INDEX_STEP: usize = 16;

/// [`super::contents::Contents`], with every name resolved.
#[derive(Debug)]
pub(super) struct Graph {
    pub network: Network,
    /// [`kestrel_lattice::Lattice::void_blocks`] when the names were resolved.
    pub void_blocks: u32,
    pub accounts: Vec<Account>,
    pub opens: Vec<Enrolment>,
    pub bodies: Bodies,
    pub outside: Vec<Outside>,
    pub bases: Vec<Target>,
    pub sources: Vec<Target>,
    pub checkpoints: Vec<CheckpointStub<Target>>,
    pub anchors: Vec<u32>,
    pub proofs: Vec<StoredProof>,
    pub aggregates: Vec<AggregateStub<Target>>,
    pub extras: Vec<Extra>,
    pub send_fields: SendFields,
}

#[derive(Debug)]
pub(super) struct Account {
    pub address: Address,
    pub here: Option<Acct>,
    /// Filled in where a proof needs it.
    pub key: Option<Box<PublicKey>>,
}

/// A block that is named, and is not an entry.
#[derive(Debug)]
pub(super) struct Outside {
    pub place: Place,
    pub hash: Hash,
    pub here: Option<Ref>,
}

#[derive(Debug, Clone, Copy)]
pub(super) enum Target {
    Entry(u32),
    Outside(u32),
}

/// A graph whose every block has its id.
#[derive(Debug)]
pub(super) struct Hashed {
    pub graph: Graph,
    pub segments: Vec<Cursor>,
    /// The segments in turn: each time that one is listed, its next entry has all that it needs.
    pub order: Vec<u32>,
    /// The segment of one entry in each [`INDEX_STEP`].
    index: Vec<u32>,
    pub hashes: Vec<Hash>,
    /// The entries that checkpoints name through their anchors, by checkpoint.
    named: Vec<u32>,
    /// Where each checkpoint's begin among those, and then where the last one's end.
    named_starts: Vec<u32>,
}

/// A segment, and how far a walk has come along it.
#[derive(Debug, Clone)]
pub(super) struct Cursor {
    pub account: u32,
    first_seq: u32,
    pub start: u32,
    pub end: u32,
    pub next: u32,
    first_source: u32,
    next_source: u32,
    /// How many entries before its next one [`Hashed::drop_walked_entries`] has dropped.
    dropped: u32,
}

impl Graph {
    /// What one account's owner has added unprompted: not what is anchored, and not the claims of what others sent it.
    pub fn load(&self, owner: &Address) -> Load {
        // A hostile account table may name an account more than once.
        let is_own: Vec<bool> = self.accounts.iter().map(|account| account.address == *owner).collect();
        let (mut blocks, mut segments, mut claimed) = (0u64, 0u64, Vec::new());
        let mut own_spans = Vec::new();
        for (segment, span) in self.bodies.segments.iter().zip(spans(&self.bodies)) {
            if !is_own[segment.account as usize] {
                continue;
            }
            let before = blocks;
            for entry in span.clone().filter(|entry| self.anchors.get(*entry).is_none_or(|by| *by == NONE)) {
                blocks += 1;
                if let Entry::Receive { source } = self.bodies.entries[entry] {
                    claimed.push(source as usize);
                }
            }
            segments += u64::from(blocks > before);
            own_spans.push(span);
        }
        claimed.sort_unstable();
        claimed.dedup();
        let is_from_another = |entry: usize| {
            let span = own_spans.get(own_spans.partition_point(|span| span.end <= entry));
            span.is_none_or(|span| !span.contains(&entry))
        };
        let is_to_owner = |entry: usize| matches!(self.bodies.entries.get(entry), Some(Entry::Send { to, .. }) if is_own[*to as usize]);
        let prompted = claimed.into_iter().filter(|source| is_from_another(*source) && is_to_owner(*source)).count();
        // The sends may be old ones that were claimed long ago, so a key that is in debt gets nothing in for free.
        Load { blocks: (blocks - prompted as u64).max(blocks.min(1)), branches: segments.saturating_sub(1) }
    }
}

impl Cursor {
    /// The next entry.
    pub fn entry(&self, graph: &Graph) -> Entry {
        graph.bodies.entries[(self.next - self.dropped) as usize]
    }

    /// The next so many entries. The segment must have them.
    pub fn entries<'a>(&self, graph: &'a Graph, count: usize) -> &'a [Entry] {
        &graph.bodies.entries[(self.next - self.dropped) as usize..][..count]
    }

    /// What the next entry follows.
    pub fn prev(&self, base: Target) -> Target {
        if self.next == self.start { base } else { Target::Entry(self.next - 1) }
    }

    /// What the next entry claims.
    pub fn source(&self, graph: &Graph) -> Option<Target> {
        match self.entry(graph) {
            Entry::Receive { source } => Some(Target::Entry(source)),
            Entry::ReceiveOutside => Some(graph.sources[self.next_source as usize]),
            Entry::Send { .. } | Entry::Mint { .. } => None,
        }
    }

    pub fn advance(&mut self, graph: &Graph) {
        self.next_source += u32::from(self.entry(graph) == Entry::ReceiveOutside);
        self.next += 1;
    }
}

impl Hashed {
    /// Hashes every entry after those that it names, and leaves each cursor at the start of its segment.
    pub fn new(graph: Graph) -> Result<Self, Error> {
        let entries = graph.bodies.entries.len();
        let (order, index) = (Vec::with_capacity(entries), Vec::with_capacity(entries.div_ceil(INDEX_STEP)));
        let hashes = vec![Hash::default(); entries];
        let segments = Vec::with_capacity(graph.bodies.segments.len());
        let mut this = Self { graph, segments, order, index, hashes, named: Vec::new(), named_starts: Vec::new() };
        this.lay_segments()?;
        this.walk()?;
        if !this.graph.anchors.is_empty() {
            this.list_named();
        }
        let start = |index| this.named.partition_point(|entry| this.graph.anchors[*entry as usize] < index) as u32;
        this.named_starts = (0..=this.graph.checkpoints.len() as u32).map(start).collect();
        this.segments
            .iter_mut()
            .for_each(|segment| (segment.next, segment.next_source) = (segment.start, segment.first_source));
        Ok(this)
    }

    /// Frees what only checking needs, since the lattice is about to grow.
    pub fn shed(&mut self) {
        self.graph.accounts.iter_mut().for_each(|account| account.key = None);
        self.graph.anchors = Vec::new();
    }

    /// Frees the entries that the cursors have passed. No other walk can follow.
    pub fn drop_walked_entries(&mut self) {
        let (entries, mut kept) = (&mut self.graph.bodies.entries, 0);
        for cursor in &mut self.segments {
            let (first, left) = (cursor.next - cursor.dropped, cursor.end - cursor.next);
            entries.copy_within(first as usize..(first + left) as usize, kept as usize);
            cursor.dropped = cursor.next - kept;
            kept += left;
        }
        entries.truncate(kept as usize);
        entries.shrink_to_fit();
    }

    pub fn segment_with(&self, entry: u32) -> usize {
        let first = self.index[entry as usize / INDEX_STEP] as usize;
        first + self.segments[first..].iter().take_while(|segment| segment.end <= entry).count()
    }

    /// What the bundle's checkpoints name.
    pub fn checkpoint_heads(&self) -> impl Iterator<Item = Target> {
        let others = self.graph.checkpoints.iter().flat_map(|stub| stub.other_heads.iter().copied());
        self.named.iter().map(|entry| Target::Entry(*entry)).chain(others)
    }

    pub fn place(&self, target: Target) -> Place {
        match target {
            Target::Outside(index) => self.graph.outside[index as usize].place,
            Target::Entry(entry) => {
                let segment = &self.segments[self.segment_with(entry)];
                Place { account: segment.account, seq: segment.first_seq + (entry - segment.start) }
            }
        }
    }

    pub fn id(&self, target: Target) -> BlockId {
        let hash = match target {
            Target::Outside(index) => self.graph.outside[index as usize].hash,
            Target::Entry(entry) => self.hashes[entry as usize],
        };
        let Place { account, seq } = self.place(target);
        BlockId { account: self.graph.accounts[account as usize].address, seq, hash }
    }

    /// The key of a head's owner.
    pub fn key(&self, head: Target) -> Option<&PublicKey> {
        self.graph.accounts[self.place(head).account as usize].key.as_deref()
    }

    /// The next block of a segment, once those that it names have their hashes.
    pub fn next_block(&self, segment: usize) -> Result<Block, Error> {
        self.block_at(segment, &self.segments[segment])
    }

    /// A segment's last block.
    pub fn last_block(&self, segment: usize) -> Result<Block, Error> {
        let mut cursor = self.segments[segment].clone();
        while cursor.next + 1 < cursor.end {
            cursor.advance(&self.graph);
        }
        self.block_at(segment, &cursor)
    }

    fn block_at(&self, segment: usize, cursor: &Cursor) -> Result<Block, Error> {
        let amount = |cents: u64| Amount::try_from(cents).map_err(|_| Error::Corrupt);
        let prev = self.id(cursor.prev(self.graph.bases[segment]));
        let purpose = match extras::of(&self.graph.extras, cursor.next) {
            None => None,
            Some(Says::Purpose(purpose)) => Some(Box::new(*purpose)),
            Some(Says::Close(order)) => return Ok(Block::after(&prev, Body::Close(Box::new(*order)))),
        };
        let body = match cursor.entry(&self.graph) {
            Entry::Mint { amount: cents } => Body::Mint { amount: amount(cents)?, purpose },
            Entry::Send { to, amount: cents, minute } => {
                let (tag, due) = (self.graph.send_fields.tag(cursor.next), self.graph.send_fields.due(cursor.next));
                Body::Send {
                    to: self.graph.accounts[to as usize].address,
                    amount: amount(cents)?,
                    minute,
                    purpose,
                    tag: tag.map(u64::to_le_bytes),
                    due,
                }
            }
            Entry::Receive { .. } | Entry::ReceiveOutside => {
                Body::Receive { source: self.id(cursor.source(&self.graph).expect("a receive has a source")) }
            }
        };
        Ok(Block::after(&prev, body))
    }

    /// One of the bundle's checkpoints, given its number and the hash before it.
    pub fn checkpoint(&self, index: usize, (number, prev): (u64, Hash)) -> Checkpoint {
        let signature = self.graph.checkpoints[index].signature.as_deref().copied().unwrap_or_default();
        Checkpoint { number, prev, heads: self.head_ids(index), signature, handover: None }
    }

    /// What one checkpoint or roll-up names.
    pub fn heads(&self, index: usize) -> impl Iterator<Item = Target> {
        let named = self.named[self.named_starts[index] as usize..self.named_starts[index + 1] as usize].iter();
        named.map(|entry| Target::Entry(*entry)).chain(self.graph.checkpoints[index].other_heads.iter().copied())
    }

    /// Their ids, in order.
    pub fn head_ids(&self, index: usize) -> Vec<BlockId> {
        let mut heads = Vec::from_iter(self.heads(index).map(|target| self.id(target)));
        heads.sort_unstable();
        heads
    }

    fn lay_segments(&mut self) -> Result<(), Error> {
        let Graph { bodies, bases, .. } = &self.graph;
        let mut sources = 0;
        for ((segment, span), base) in bodies.segments.iter().zip(spans(bodies)).zip(bases) {
            let base_seq = self.place(*base).seq;
            base_seq.checked_add(segment.len).ok_or(Error::Corrupt)?;
            let (start, end) = (span.start as u32, span.end as u32);
            self.index.resize(span.end.div_ceil(INDEX_STEP), self.segments.len() as u32);
            self.segments.push(Cursor {
                account: segment.account,
                first_seq: base_seq + 1,
                start,
                end,
                next: start,
                first_source: sources,
                next_source: sources,
                dropped: 0,
            });
            sources += bodies.entries[span].iter().filter(|entry| **entry == Entry::ReceiveOutside).count() as u32;
        }
        Ok(())
    }

    fn list_named(&mut self) {
        let Graph { bodies, anchors, .. } = &self.graph;
        self.named = Vec::with_capacity(anchors.len());
        for span in spans(bodies) {
            let mut past = span.start as u32;
            for stretch in anchors[span].chunk_by(|a, b| a == b) {
                past += stretch.len() as u32;
                if stretch[0] != NONE {
                    self.named.push(past - 1);
                }
            }
        }
        self.named.sort_unstable_by_key(|entry| anchors[*entry as usize]);
    }

    /// Follows a segment until it needs an entry of another, then follows that one as far as is needed, and so on.
    /// A segment also goes further while it needs nothing, since each change of segment misses the processor's caches.
    fn walk(&mut self) -> Result<(), Error> {
        let (mut stack, mut stacked) = (Vec::new(), vec![false; self.segments.len()]);
        for first in 0..self.segments.len() {
            stack.push((first, self.segments[first].end));
            while let Some(&(segment, until)) = stack.last() {
                let cursor = &self.segments[segment];
                stacked[segment] = cursor.next < cursor.end;
                if !stacked[segment] {
                    stack.pop();
                    continue;
                }
                let base = (cursor.next == cursor.start).then(|| self.graph.bases[segment]);
                let unhashed = |target| {
                    let Target::Entry(entry) = target else { return None };
                    let segment = self.segment_with(entry);
                    (self.segments[segment].next <= entry).then_some((segment, entry + 1))
                };
                match base.and_then(unhashed).or_else(|| unhashed(cursor.source(&self.graph)?)) {
                    Some(_) if cursor.next >= until => {
                        stacked[segment] = false;
                        stack.pop();
                    }
                    Some((other, _)) if stacked[other] => return Err(Error::Corrupt),
                    Some(need) => stack.push(need),
                    None => {
                        let block = self.next_block(segment)?;
                        self.graph.network.admits(&block).map_err(|_| Error::Unproved)?;
                        self.hashes[cursor.next as usize] = self.graph.network.id(&block).hash;
                        self.segments[segment].advance(&self.graph);
                        self.order.push(segment as u32);
                    }
                }
            }
        }
        Ok(())
    }
}
