//! Putting the ledger's roll-ups in the place of a bundle's single checkpoints.
//!
//! **Invariant:** a roll-up replaces checkpoints only if the bundle would have had them all, and leaves its reader with all their heads.

use std::collections::VecDeque;

use kestrel_lattice::{BlockStore, Lattice, ResolvedCheckpoint, RollUp};

use crate::MissingSet;

/// The checkpoints and roll-ups for a bundle, in order.
pub(super) fn checkpoints<'a>(
    lattice: &'a Lattice<impl BlockStore>,
    missing: &'a MissingSet,
) -> impl Iterator<Item = ResolvedCheckpoint> + 'a {
    let mut indices = missing.checkpoints(lattice).take(missing.most_checkpoints.unwrap_or(usize::MAX));
    let mut ahead = VecDeque::new();
    std::iter::from_fn(move || {
        let next = lattice.resolve_checkpoint(ahead.pop_front().or_else(|| indices.next())?);
        let Some(roll_up) = starting_at(missing, &next) else { return Some(next) };
        let others = (roll_up.last - roll_up.first) as usize;
        ahead.extend(indices.by_ref().take(others.saturating_sub(ahead.len())));
        let Some(rolled_up) = ahead.get(others - 1).and_then(|last| resolve(lattice, missing, roll_up, *last)) else {
            return Some(next);
        };
        ahead.drain(..others);
        Some(rolled_up)
    })
}

fn starting_at<'a>(missing: &'a MissingSet, first: &ResolvedCheckpoint) -> Option<&'a RollUp> {
    let roll_ups = missing.roll_ups.as_deref().filter(|_| first.roll_up.is_none())?;
    let place = roll_ups.binary_search_by_key(&first.checkpoint.number, |roll_up| roll_up.first).ok()?;
    Some(&roll_ups[place])
}

/// `last` is the place in the store of the checkpoint that the bundle would have where the roll-up ends.
fn resolve(
    lattice: &Lattice<impl BlockStore>,
    missing: &MissingSet,
    roll_up: &RollUp,
    last: u32,
) -> Option<ResolvedCheckpoint> {
    let is_ours = lattice.counts_singly(&roll_up.numbers()) && lattice.counted_hash(roll_up.last) == Some(roll_up.hash);
    if !is_ours || lattice.is_disputed() || lattice.counted_index(roll_up.last) != last {
        return None;
    }
    let heads = lattice.last_heads(roll_up.numbers());
    if heads.iter().any(|head| head.0 >= missing.mark || missing.deferred.contains(head)) {
        return None;
    }
    Some(ResolvedCheckpoint::of_roll_up(*roll_up, heads, Vec::new()))
}
