//! A bundle's blocks as a graph that needs no lattice, and the walk that gives each block its hash.

use kestrel_coder::{Bodies, Step};
use kestrel_lattice::{
    Acct, Address, Amount, Block, BlockId, Body, Checkpoint, Enrolment, Hash, Network, PublicKey, Ref, StoredProof,
};

use super::Error;
use super::contents::{AggregateStub, CheckpointStub, NONE, Place, spans};
use crate::budget::Load;

/// [`super::contents::Contents`], with every name resolved.
#[derive(Debug)]
pub(super) struct Graph {
    pub network: Network,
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
}

#[derive(Debug)]
pub(super) struct Account {
    pub address: Address,
    pub here: Option<Acct>,
    /// Filled in where a proof needs it.
    pub key: Option<Box<PublicKey>>,
}

/// A block that is named, and is not a step.
#[derive(Debug)]
pub(super) struct Outside {
    pub place: Place,
    pub hash: Hash,
    pub here: Option<Ref>,
}

#[derive(Debug, Clone, Copy)]
pub(super) enum Target {
    Step(u32),
    Outside(u32),
}

/// A graph whose every block has its id.
#[derive(Debug)]
pub(super) struct Hashed {
    pub graph: Graph,
    pub lanes: Vec<Cursor>,
    /// The lanes in turn: each time that one is listed, its next step has all that it needs.
    pub order: Vec<u32>,
    /// Each step's lane. It only spares a search, and is empty once the hashing and checking are done.
    lane_of: Vec<u32>,
    pub hashes: Vec<Hash>,
    /// The steps that checkpoints name through their anchors, by checkpoint.
    named: Vec<(u32, u32)>,
}

/// A lane, and how far a walk has come along it.
#[derive(Debug, Clone)]
pub(super) struct Cursor {
    pub account: u32,
    first_seq: u32,
    pub start: u32,
    pub end: u32,
    pub next: u32,
    first_source: u32,
    next_source: u32,
}

impl Graph {
    /// What one account's owner has added unprompted: not what is anchored, and not the claims of what others sent it.
    pub fn load(&self, owner: &Address) -> Load {
        // A hostile roster may name an account more than once.
        let is_own: Vec<bool> = self.accounts.iter().map(|account| account.address == *owner).collect();
        let (mut blocks, mut lanes, mut prompted) = (0u64, 0u64, 0);
        for (lane, span) in self.bodies.lanes.iter().zip(spans(&self.bodies)) {
            if is_own[lane.account as usize] {
                let own = span.filter(|step| self.anchors.get(*step).is_none_or(|by| *by == NONE)).count() as u64;
                (blocks, lanes) = (blocks + own, lanes + u64::from(own > 0));
            } else {
                let is_to_owner = |step: &&Step| matches!(step, Step::Send { to, .. } if is_own[*to as usize]);
                prompted += self.bodies.steps[span].iter().filter(is_to_owner).count() as u64;
            }
        }
        Load { blocks: blocks.saturating_sub(prompted), branches: lanes.saturating_sub(1) }
    }
}

impl Cursor {
    /// What the next step follows.
    pub fn prev(&self, base: Target) -> Target {
        if self.next == self.start { base } else { Target::Step(self.next - 1) }
    }

    /// What the next step claims.
    pub fn source(&self, graph: &Graph) -> Option<Target> {
        match graph.bodies.steps[self.next as usize] {
            Step::Receive { source } => Some(Target::Step(source)),
            Step::ReceiveOutside => Some(graph.sources[self.next_source as usize]),
            Step::Send { .. } | Step::Mint { .. } => None,
        }
    }

    pub fn advance(&mut self, graph: &Graph) {
        self.next_source += u32::from(graph.bodies.steps[self.next as usize] == Step::ReceiveOutside);
        self.next += 1;
    }
}

impl Hashed {
    /// Hashes every step after those that it names, and leaves each cursor at the start of its lane.
    pub fn new(graph: Graph) -> Result<Self, Error> {
        let steps = graph.bodies.steps.len();
        let (order, lane_of) = (Vec::with_capacity(steps), Vec::with_capacity(steps));
        let hashes = vec![Hash::default(); steps];
        let mut this = Self { graph, lanes: Vec::new(), order, lane_of, hashes, named: Vec::new() };
        this.lay_lanes()?;
        this.walk()?;
        this.lanes.iter_mut().for_each(|lane| (lane.next, lane.next_source) = (lane.start, lane.first_source));
        Ok(this)
    }

    /// Frees what only checking needs, since the lattice is about to grow.
    pub fn shed(&mut self) {
        self.lane_of = Vec::new();
        self.graph.accounts.iter_mut().for_each(|account| account.key = None);
    }

    pub fn place(&self, target: Target) -> Place {
        match target {
            Target::Outside(index) => self.graph.outside[index as usize].place,
            Target::Step(step) => {
                let search = || self.lanes.partition_point(|lane| lane.end <= step);
                let lane = &self.lanes[self.lane_of.get(step as usize).map_or_else(search, |lane| *lane as usize)];
                Place { account: lane.account, seq: lane.first_seq + (step - lane.start) }
            }
        }
    }

    pub fn id(&self, target: Target) -> BlockId {
        let hash = match target {
            Target::Outside(index) => self.graph.outside[index as usize].hash,
            Target::Step(step) => self.hashes[step as usize],
        };
        let Place { account, seq } = self.place(target);
        BlockId { account: self.graph.accounts[account as usize].address, seq, hash }
    }

    /// The key of a head's owner.
    pub fn key(&self, head: Target) -> Option<&PublicKey> {
        self.graph.accounts[self.place(head).account as usize].key.as_deref()
    }

    /// The next block of a lane, once those that it names have their hashes.
    pub fn next_block(&self, lane: usize) -> Result<Block, Error> {
        let cursor = &self.lanes[lane];
        let amount = |cents: u64| Amount::try_from(cents).map_err(|_| Error::Corrupt);
        let body = match self.graph.bodies.steps[cursor.next as usize] {
            Step::Mint { amount: cents } => Body::Mint { amount: amount(cents)? },
            Step::Send { to, amount: cents, minute } => {
                Body::Send { to: self.graph.accounts[to as usize].address, amount: amount(cents)?, minute }
            }
            Step::Receive { .. } | Step::ReceiveOutside => {
                Body::Receive { source: self.id(cursor.source(&self.graph).expect("a receive has a source")) }
            }
        };
        Ok(Block::after(&self.id(cursor.prev(self.graph.bases[lane])), body))
    }

    /// One of the bundle's checkpoints, given its number and the hash before it.
    pub fn checkpoint(&self, index: usize, (number, prev): (u64, Hash)) -> Checkpoint {
        let stub = &self.graph.checkpoints[index];
        let first = self.named.partition_point(|(by, _)| (*by as usize) < index);
        let named = self.named[first..].iter().take_while(|(by, _)| *by as usize == index);
        let targets = named.map(|(_, step)| Target::Step(*step)).chain(stub.other_heads.iter().copied());
        let mut heads: Vec<BlockId> = targets.map(|target| self.id(target)).collect();
        heads.sort_unstable();
        Checkpoint { number, prev, heads, signature: stub.signature }
    }

    fn lay_lanes(&mut self) -> Result<(), Error> {
        let Graph { bodies, bases, anchors, .. } = &self.graph;
        let mut sources = 0;
        for ((lane, span), base) in bodies.lanes.iter().zip(spans(bodies)).zip(bases) {
            let base_seq = self.place(*base).seq;
            base_seq.checked_add(lane.len).ok_or(Error::Corrupt)?;
            let (start, end) = (span.start as u32, span.end as u32);
            self.lane_of.resize(span.end, self.lanes.len() as u32);
            self.lanes.push(Cursor {
                account: lane.account,
                first_seq: base_seq + 1,
                start,
                end,
                next: start,
                first_source: sources,
                next_source: sources,
            });
            sources += bodies.steps[span.clone()].iter().filter(|step| **step == Step::ReceiveOutside).count() as u32;
            let mut past = start;
            for stretch in anchors.get(span).unwrap_or_default().chunk_by(|a, b| a == b) {
                past += stretch.len() as u32;
                self.named.extend((stretch[0] != NONE).then_some((stretch[0], past - 1)));
            }
        }
        self.named.sort_unstable();
        Ok(())
    }

    /// Follows a lane until it needs a step of another, then follows that one as far as is needed, and so on.
    /// A lane also goes further while it needs nothing, since each change of lane misses the processor's caches.
    fn walk(&mut self) -> Result<(), Error> {
        let (mut stack, mut stacked) = (Vec::new(), vec![false; self.lanes.len()]);
        for first in 0..self.lanes.len() {
            stack.push((first, self.lanes[first].end));
            while let Some(&(lane, until)) = stack.last() {
                let cursor = &self.lanes[lane];
                stacked[lane] = cursor.next < cursor.end;
                if !stacked[lane] {
                    stack.pop();
                    continue;
                }
                let base = (cursor.next == cursor.start).then(|| self.graph.bases[lane]);
                let unhashed = |target| {
                    let Target::Step(step) = target else { return None };
                    let lane = self.lane_of[step as usize] as usize;
                    (self.lanes[lane].next <= step).then_some((lane, step + 1))
                };
                match base.and_then(unhashed).or_else(|| unhashed(cursor.source(&self.graph)?)) {
                    Some(_) if cursor.next >= until => {
                        stacked[lane] = false;
                        stack.pop();
                    }
                    Some((other, _)) if stacked[other] => return Err(Error::Corrupt),
                    Some(need) => stack.push(need),
                    None => {
                        let block = self.next_block(lane)?;
                        self.graph.network.admits(&block).map_err(|_| Error::Unproved)?;
                        self.hashes[cursor.next as usize] = self.graph.network.id(&block).hash;
                        self.lanes[lane].advance(&self.graph);
                        self.order.push(lane as u32);
                    }
                }
            }
        }
        Ok(())
    }
}
