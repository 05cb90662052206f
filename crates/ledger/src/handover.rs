//! The way on after an equivocation: one chain of checkpoints, under a new key, that anchors what every side did.

use std::collections::{BTreeMap, BTreeSet};

use kestrel_lattice::{
    Acct, BlockId, BlockStore, Chain, Checkpoint, Handover, Hash, Lattice, LocalBody, PostingHistory, SecretKey,
    Successor, Verdict, line_of_heirs,
};

use crate::decisions::InheritedDecisions;
use crate::gather::{Kept, gather};
use crate::signatures::Signatures;
use crate::{Database, DatabaseError};

/// A bundle holds several times as many.
const MILESTONE_BLOCKS: u64 = 1 << 19;

/// Which old checkpoints the new key repeats. Each *side* is the lattice of a stopped node. Where two conflict, what
/// the earlier side has counted wins.
pub struct HandoverPlan<'a, S> {
    sides: &'a [Lattice<S>],
    /// The last checkpoint that is left as it is.
    common: u64,
    /// Each one's side, and its place in that side's store.
    repeats: Vec<(usize, u32)>,
    /// The numbers of checkpoints that cannot be repeated, since no side has all their blocks or the one before them.
    pub incomplete: Vec<u64>,
    /// About how many blocks are anchored between one of the handover's milestones and the next.
    pub milestone_blocks: u64,
}

/// A payment that was final on some side, and has another outcome after the handover.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Change {
    /// The send.
    pub id: BlockId,
    /// Its verdict there, and the cents that it moved.
    pub was: (Verdict, u64),
    /// The same from now on.
    pub now: (Verdict, u64),
}

impl<'a, S: BlockStore> HandoverPlan<'a, S> {
    /// Plans for at least one side, of which none has a gap. `merged` holds the blocks of them all, and no checkpoint.
    ///
    /// A checkpoint that an earlier handover has voided may be a thief's, so it is repeated only `with_void`.
    pub fn new(sides: &'a [Lattice<S>], merged: &Lattice<impl BlockStore>, with_void: bool) -> Self {
        let (first, network) = (&sides[0], sides[0].network());
        let kept = counted(first);
        let mut known: BTreeSet<Hash> = kept.iter().map(|at| first.store().checkpoint(*at).hash(network)).collect();
        known.insert(Hash::default());

        // Each side's counted chain, and then all else that it has stored, since that may have counted elsewhere.
        let stored =
            |(side, lattice): (usize, &'a Lattice<S>)| (0..lattice.store().checkpoints()).map(move |at| (side, at));
        let mut rest: Vec<(usize, u32)> = sides.iter().enumerate().flat_map(stored).collect();
        rest.retain(|(side, at)| !sides[*side].store().checkpoint_by_refs(*at).0.is_roll_up());
        rest.sort_by_cached_key(|(side, at)| sides[*side].store().checkpoint(*at).number);
        let chains = sides.iter().enumerate().flat_map(|(side, it)| counted(it).into_iter().map(move |at| (side, at)));
        let standing: Vec<BTreeSet<u32>> = sides.iter().map(|side| side.checkpoints_after(0).collect()).collect();

        let (mut common, mut others, mut incomplete) = (kept.len() as u64, Vec::new(), BTreeMap::new());
        // One that is known only from the notaries' votes has no signature, so the new key repeats it.
        if kept.last().is_some_and(|last| !first.store().checkpoint(*last).is_signed()) {
            common -= 1;
        }
        for (side, at) in chains.chain(rest) {
            let checkpoint = sides[side].store().checkpoint(at);
            let (number, hash) = (checkpoint.number, checkpoint.hash(network));
            if known.contains(&hash) {
                continue;
            }
            // One that an earlier handover has voided is in nobody's way, and has most likely been repeated already.
            if standing[side].contains(&at) && sides[side].network().ledger_for(number) == network.ledger_for(number) {
                common = common.min(number - 1);
            }
            let is_news = checkpoint.heads.iter().any(|head| !first.find(head).is_some_and(|at| first.is_anchored(at)));
            if known.contains(&checkpoint.prev) && checkpoint.heads.iter().all(|head| merged.find(head).is_some()) {
                known.insert(hash);
                if is_news && (with_void || standing[side].contains(&at)) {
                    others.push((side, at));
                }
            } else if is_news {
                incomplete.insert(hash, number);
            }
        }
        let repeats = kept[common as usize..].iter().map(|at| (0, *at)).chain(others).collect();
        let incomplete = Vec::from_iter(BTreeSet::from_iter(incomplete.into_values()));
        Self { sides, common, repeats, incomplete, milestone_blocks: MILESTONE_BLOCKS }
    }

    /// The last checkpoint that is left as it is.
    pub fn common(&self) -> u64 {
        self.common
    }

    /// Signs the handover and the repeats into `merged`. `serial` should be the time, so that a later handover wins.
    pub fn sign(&self, merged: &mut Lattice<impl BlockStore>, agency: &SecretKey, key: &SecretKey, serial: u64) {
        let (first, network) = (&self.sides[0], self.sides[0].network());
        let earlier = self.sides.iter().filter_map(|side| Some(side.network().handover()?.handover.as_ref()?.serial));
        let serial = earlier.fold(serial, |serial, earlier| serial.max(earlier + 1));
        let repeats_to = self.common + 1 + self.repeats.len() as u64;
        let successor = Successor { key: key.public(), after: self.common, repeats_to };
        let handover =
            Some(Box::new(Handover::sign_with_milestones(network, agency, serial, successor, self.milestones())));

        let numbered = |number| first.checkpoints_numbered(number).next();
        let prev = numbered(self.common).map_or(Hash::default(), |common| common.hash(network));
        merged.insert_checkpoint(&Checkpoint {
            handover,
            ..Checkpoint::sign(network, key, self.common + 1, prev, Vec::new())
        });
        for checkpoint in (1..=self.common).filter_map(numbered) {
            merged.insert_checkpoint(&checkpoint);
            merged.update();
        }
        merged.update();
        for (side, at) in &self.repeats {
            let ((number, prev), heads) = (merged.last_checkpoint(), self.sides[*side].store().checkpoint(*at).heads);
            let heads = without_circular_closings(merged, heads);
            merged.insert_checkpoint(&Checkpoint::sign(network, key, number + 1, prev, heads));
            merged.update();
        }
        assert_eq!(merged.last_checkpoint().0, repeats_to, "every repeat counts");
    }

    /// Some of the checkpoints that stand. Each is one that is always sent with its signature.
    fn milestones(&self) -> Vec<(u64, Hash)> {
        let first = &self.sides[0];
        let (mut milestones, mut heights, mut blocks) = (Vec::new(), BTreeMap::new(), 0);
        for (number, index) in (1..self.common).zip(counted(first)) {
            // A checkpoint takes a reader about as much memory as a few blocks do.
            blocks += 8;
            let heads = first.heads_anchored_by(number);
            let is_always_signed = number.is_multiple_of(Chain::SIGNED_EVERY) || heads.len() > Chain::FEW_HEADS;
            for head in heads {
                let fields = first.fields(head);
                let before = heights.insert(fields.account, fields.seq + 1).unwrap_or(0);
                blocks += u64::from((fields.seq + 1).saturating_sub(before));
            }
            if blocks >= self.milestone_blocks && is_always_signed {
                milestones.push((number, first.resolve_checkpoint(index).hash));
                blocks = 0;
            }
        }
        milestones
    }

    /// The payments that the handover, which `merged` has counted, has changed although they were final.
    pub fn changes(&self, merged: &Lattice<impl BlockStore>) -> Vec<Change> {
        let mut changes = BTreeMap::new();
        for side in self.sides {
            let is_send = |at: &_| matches!(side.record(*at).body, LocalBody::Send { .. });
            for at in
                side.refs(0..side.len()).filter(|at| side.status(*at).is_final && !side.is_void(*at)).filter(is_send)
            {
                let (id, was) = (side.id(at), (side.status(at).verdict, side.moved(at)));
                let now = match merged.find(&id) {
                    Some(here) => (merged.status(here).verdict, merged.moved(here)),
                    // Only a checkpoint that cannot be repeated vouched for it.
                    None => (Verdict::Lost, 0),
                };
                changes.extend((was != now).then_some((id, Change { id, was, now })));
            }
        }
        changes.into_values().collect()
    }
}

/// Two sides may have closed accounts to each other, and their money would then reach nobody. The closing that would
/// complete the circle is not repeated, so its account stays open and inherits from the others.
fn without_circular_closings(merged: &Lattice<impl BlockStore>, heads: Vec<BlockId>) -> Vec<BlockId> {
    let (mut repeated, mut new_heirs) = (Vec::new(), BTreeMap::new());
    for head in heads {
        if let Some(at) = merged.find(&head)
            && let Some(heir) = merged.heir_on_branch(at)
            && !merged.is_closed(&head.account)
        {
            let account = merged.fields(at).account;
            let heir_of = |closed: Acct| merged.heir(closed).or_else(|| new_heirs.get(&closed).copied());
            if line_of_heirs(heir, heir_of).contains(&account) {
                continue;
            }
            if !merged.status(at).is_final {
                new_heirs.insert(account, heir);
            }
        }
        repeated.push(head);
    }
    repeated
}

/// Writes all the checkpoints that `merged` counts into an empty database.
pub fn record_checkpoints(
    merged: &Lattice<impl BlockStore>,
    key: &SecretKey,
    database: &mut dyn Database,
) -> Result<(), DatabaseError> {
    record_checkpoints_with(merged, key, database, &InheritedDecisions::default())
}

/// The same, and the last entry records the decisions that the ledger has inherited.
pub fn record_checkpoints_with(
    merged: &Lattice<impl BlockStore>,
    key: &SecretKey,
    database: &mut dyn Database,
    inherited: &InheritedDecisions,
) -> Result<(), DatabaseError> {
    let (mut history, mut kept) = (PostingHistory::default(), Kept::new());
    let mut signatures = Signatures::default();
    database.append_all(&mut std::iter::from_fn(|| {
        let next = history.next(merged)?;
        let postings = history.postings(merged, &next);
        let (mut content, keeps) =
            gather(merged, next.clone(), &postings, |account| history.height(account), &kept, &signatures);
        kept.extend(keeps);
        if next.number == merged.last_checkpoint().0 {
            *content.trailer.decisions = inherited.record(next.number);
        }
        history.pass(merged, &next);
        let entry = content.sign(merged.network(), key);
        signatures.note_written(merged, &entry);
        Some(Ok(entry))
    }))
}

/// Where in its store the checkpoints are that a lattice counts.
fn counted(lattice: &Lattice<impl BlockStore>) -> Vec<u32> {
    lattice.checkpoints_after(0).take(lattice.last_checkpoint().0 as usize).collect()
}
