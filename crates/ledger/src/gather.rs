//! Finds the blocks that belong in a checkpoint's entry.

use std::collections::{BTreeMap, BTreeSet};

use kestrel_lattice::{Acct, BlockStore, Checkpoint, Lattice, Posting, Ref, Verdict};

use crate::entry::{Anchored, Content};
use crate::signatures::Signatures;

/// The unanchored blocks that are in the database with their past, and how each stood when it was written.
pub type Kept = BTreeMap<Ref, Standing>;

/// A loser is written with the rival that beat it, and a winner without one.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Standing {
    Winner,
    Loser,
}

/// The content of the entry for `checkpoint`, and the unanchored blocks whose whole past it puts in the database.
///
/// `postings` lists what it anchors, in the order applied. `before` tells how many of an account's blocks earlier
/// checkpoints anchor. Blocks that are `kept` in that way already are left out, unless they have lost since.
///
/// No checkpoint needs a loser. But where a receive's source has lost, the ledger has stopped waiting for that money,
/// and may be forcing a send for want of it. So the entry keeps that source and the rival that beat it: a ledger
/// that is rebuilt from its entries must never let the source win.
pub fn gather<S: BlockStore>(
    lattice: &Lattice<S>,
    checkpoint: Checkpoint,
    postings: &[(Ref, Posting)],
    before: impl Fn(Acct) -> u32,
    kept: &Kept,
    signatures: &Signatures,
) -> (Content, Kept) {
    let records = postings.iter().map(|(at, _)| lattice.record(*at));
    let advanced: BTreeMap<Acct, u32> = records.map(|record| (record.account, record.seq + 1)).collect();
    let earlier = advanced.keys().flat_map(|account| lattice.unsettled_receives_of_held(*account));
    let unpaid = postings.iter().filter(|(_, posting)| posting.change == 0).map(|(at, _)| *at).chain(earlier);
    let sources = unpaid.filter_map(|at| lattice.source(at, &lattice.record(at)));
    let mut queue: Vec<Ref> = sources.filter(|source| lattice.status(*source).verdict == Verdict::Lost).collect();
    if lattice.network().is_repeat(checkpoint.number) {
        // A head that lost to the other side of an equivocation must be held too, before its checkpoint counts.
        queue
            .extend(checkpoint.heads.iter().filter_map(|head| lattice.find(head)).filter(|at| !lattice.is_winner(*at)));
    }

    let mut past = Kept::new();
    while let Some(at) = queue.pop() {
        let record = lattice.record(at);
        let height = advanced.get(&record.account).copied().unwrap_or_else(|| before(record.account));
        let is_anchored = record.seq < height && lattice.is_winner(at);
        let standing = if lattice.is_winner(at) { Standing::Winner } else { Standing::Loser };
        if is_anchored || kept.get(&at) == Some(&standing) || past.contains_key(&at) {
            continue;
        }
        past.insert(at, standing);
        let prev = lattice.prev(at, &record);
        queue.extend(prev);
        if !lattice.is_winner(at) && prev.is_some_and(|prev| lattice.is_winner(prev)) {
            let rival = lattice.winner(record.account, record.seq);
            queue.extend(rival.filter(|rival| !is_proved_only_by_checkpoint(lattice, *rival)));
        }
    }

    let mut evidence = proofs_of(lattice, &past);
    evidence.extend(past.keys());
    let mut parents_first: Vec<Ref> = evidence.into_iter().collect();
    parents_first.sort_by_key(|at| lattice.record(*at).seq);
    let mut evidence = Vec::from_iter(parents_first.into_iter().map(|at| (lattice.block(at), lattice.proof(at))));
    evidence.extend(signatures.missing(lattice, postings));
    let anchored = |(at, posting): &(Ref, Posting)| Anchored::new(lattice.block(*at), posting);
    let content = Content {
        checkpoint,
        anchored: postings.iter().map(anchored).collect(),
        evidence,
        trailer: Default::default(),
    };
    (content, past)
}

/// An entry that is written afterwards may find that a later checkpoint has anchored the rival, which has given up its
/// signature since. A ledger could not pass that on from this entry, and it reads the later checkpoint before it signs.
fn is_proved_only_by_checkpoint<S: BlockStore>(lattice: &Lattice<S>, at: Ref) -> bool {
    lattice.is_anchored(at) && signed_descendant(lattice, at).is_none()
}

/// What leads from each head of `past` to a signature, so that a device restored from the database can pass it on.
fn proofs_of<S: BlockStore>(lattice: &Lattice<S>, past: &Kept) -> BTreeSet<Ref> {
    let prev = |at: &Ref| lattice.prev(*at, &lattice.record(*at));
    let proof =
        |head: Ref| std::iter::successors(signed_descendant(lattice, head), prev).take_while(move |at| *at != head);
    heads_of(lattice, past).flat_map(proof).collect()
}

/// Whether there is such a signature for each.
pub fn is_proved<S: BlockStore>(lattice: &Lattice<S>, past: &Kept) -> bool {
    heads_of(lattice, past).all(|head| signed_descendant(lattice, head).is_some())
}

fn heads_of<S: BlockStore>(lattice: &Lattice<S>, past: &Kept) -> impl Iterator<Item = Ref> {
    let followed: BTreeSet<Ref> = past.keys().filter_map(|at| lattice.prev(*at, &lattice.record(*at))).collect();
    past.keys().copied().filter(move |at| !followed.contains(at))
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
