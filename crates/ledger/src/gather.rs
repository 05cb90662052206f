//! Finds the blocks that belong in a checkpoint's entry.

use std::collections::{BTreeMap, BTreeSet};

use kestrel_lattice::{Acct, BlockStore, Checkpoint, Lattice, LocalBody, Record, Ref};

use crate::entry::Content;

/// The content of the entry for `checkpoint`, and the unanchored blocks whose whole past it puts in the books.
///
/// `anchored` lists what it anchors, in the order applied, with each change. `before` tells how many of an account's blocks earlier
/// checkpoints anchor. Blocks that are `kept` in that way already are left out.
pub fn gather<S: BlockStore>(
    lattice: &Lattice<S>,
    checkpoint: Checkpoint,
    anchored: &[(Ref, i64)],
    before: impl Fn(Acct) -> u32,
    kept: &BTreeSet<Ref>,
) -> (Content, BTreeSet<Ref>) {
    // An applied receive claims a send that is anchored no later than it, so only the rejected ones lead further.
    let rejected = anchored.iter().filter(|(_, change)| *change == 0);
    let claimed: Vec<Ref> = rejected.filter_map(|(at, _)| lattice.source(*at, &lattice.record(*at))).collect();
    let mut past = BTreeSet::new();
    if !claimed.is_empty() {
        let records = anchored.iter().map(|(at, _)| lattice.record(*at));
        let advanced: BTreeMap<Acct, u32> = records.map(|record| (record.account, record.seq + 1)).collect();
        let is_settled = |record: &Record| {
            record.seq < advanced.get(&record.account).copied().unwrap_or_else(|| before(record.account))
        };
        past = past_of(lattice, claimed, is_settled, kept);
    }

    let mut parents_first: Vec<Ref> = past.union(&proofs_of(lattice, &past)).copied().collect();
    parents_first.sort_by_key(|at| lattice.record(*at).seq);
    let content = Content {
        checkpoint,
        anchored: anchored.iter().map(|(at, change)| (lattice.block(*at), *change)).collect(),
        evidence: parents_first.into_iter().map(|at| (lattice.block(at), lattice.proof(at))).collect(),
    };
    (content, past)
}

/// These blocks and what they need in order to connect, short of what is anchored.
fn past_of<S: BlockStore>(
    lattice: &Lattice<S>,
    mut queue: Vec<Ref>,
    is_settled: impl Fn(&Record) -> bool,
    kept: &BTreeSet<Ref>,
) -> BTreeSet<Ref> {
    let mut past = BTreeSet::new();
    while let Some(at) = queue.pop() {
        let record = lattice.record(at);
        let is_anchored = is_settled(&record) && lattice.winners(record.account)[record.seq as usize] == at;
        if is_anchored || kept.contains(&at) || !past.insert(at) {
            continue;
        }
        // The rule does not need a dead block, but a device takes no block without the one before it.
        queue.extend(lattice.prev(at, &record));
        if matches!(record.body, LocalBody::Receive { .. }) && !is_settled(&record) {
            queue.extend(lattice.source(at, &record));
        }
    }
    past
}

/// What leads from each head of `past` to a signature, so that a device restored from the books can pass it on.
fn proofs_of<S: BlockStore>(lattice: &Lattice<S>, past: &BTreeSet<Ref>) -> BTreeSet<Ref> {
    let prev = |at: &Ref| lattice.prev(*at, &lattice.record(*at));
    let proof =
        |head: Ref| std::iter::successors(signed_descendant(lattice, head), prev).take_while(move |at| *at != head);
    heads_of(lattice, past).flat_map(proof).collect()
}

/// Whether there is such a signature for each.
pub fn is_proved<S: BlockStore>(lattice: &Lattice<S>, past: &BTreeSet<Ref>) -> bool {
    heads_of(lattice, past).all(|head| signed_descendant(lattice, head).is_some())
}

fn heads_of<S: BlockStore>(lattice: &Lattice<S>, past: &BTreeSet<Ref>) -> impl Iterator<Item = Ref> {
    let followed: BTreeSet<Ref> = past.iter().filter_map(|at| lattice.prev(*at, &lattice.record(*at))).collect();
    past.iter().copied().filter(move |at| !followed.contains(at))
}

fn signed_descendant<S: BlockStore>(lattice: &Lattice<S>, of: Ref) -> Option<Ref> {
    let mut queue = vec![of];
    while let Some(at) = queue.pop() {
        if lattice.stored_proof(at).is_some() {
            return Some(at);
        }
        queue.extend(lattice.children(at));
    }
    None
}

/// How many of each account's blocks were anchored at some past checkpoint, which the lattice does not remember.
#[derive(Default)]
pub struct Heights {
    through: u64,
    heights: BTreeMap<Acct, u32>,
}

impl Heights {
    /// Moves towards checkpoint `number`, which counts, by about `most` heads. True once it is there.
    pub fn seek<S: BlockStore>(&mut self, lattice: &Lattice<S>, number: u64, most: usize) -> bool {
        if self.through > number {
            *self = Self::default();
        }
        let mut work = 0;
        while self.through < number && work < most {
            self.through += 1;
            for (account, seq) in heads(lattice, &counted(lattice, self.through)) {
                self.heights.insert(account, seq + 1);
                work += 1;
            }
        }
        self.through == number
    }

    pub fn of(&self, account: Acct) -> u32 {
        self.heights.get(&account).copied().unwrap_or(0)
    }

    /// The next checkpoint, which counts, and the blocks that it anchored, in an order to apply them in.
    pub fn next<S: BlockStore>(&self, lattice: &Lattice<S>) -> (Checkpoint, Vec<(Ref, i64)>) {
        let checkpoint = counted(lattice, self.through + 1);
        let mut anchored: Vec<Ref> = heads(lattice, &checkpoint)
            .flat_map(|(account, seq)| &lattice.winners(account)[self.of(account) as usize..=seq as usize])
            .copied()
            .collect();
        anchored.sort_unstable_by_key(|at| lattice.order(*at));
        (checkpoint, anchored.into_iter().map(|at| (at, lattice.change(at))).collect())
    }
}

fn counted<S: BlockStore>(lattice: &Lattice<S>, number: u64) -> Checkpoint {
    lattice.checkpoints_numbered(number).next().expect("a checkpoint that counts is held")
}

fn heads<S: BlockStore>(lattice: &Lattice<S>, counted: &Checkpoint) -> impl Iterator<Item = (Acct, u32)> {
    counted.heads.iter().map(|head| (lattice.account(&head.account).expect("an anchored block is held"), head.seq))
}
