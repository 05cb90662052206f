//! How the ledger serves a settled backlog to many gateways: all get the same bundles.
//!
//! No two gateways lack quite the same blocks, and packing for each would keep the ledger busy for over an hour. So a
//! gateway that holds little of the backlog is sent all of it, as it stood when the first gateway asked. The session that
//! follows brings what has come since. `journal/uplinks.md` has the measurements.

use std::collections::VecDeque;
use std::sync::Arc;

use kestrel_lattice::{BlockStore, Lattice, Ref};

use crate::MissingSet;

/// A gateway that holds more than one block in so many of a backlog gets bundles of its own.
const MOST_HELD: usize = 4;
/// A backlog starts at a multiple of one part in so many of its length, so that a few live blocks do not move its start.
const START_STEPS: usize = 256;
/// Before a gateway's last checkpoint, so many blocks are looked through for each that it lacks.
const MOST_SEARCHED: usize = 8;
/// An `open` takes about as many bytes as this many other blocks.
const BLOCKS_AN_OPEN: usize = 24;
/// Gateways that were cut off at different times need different ones.
const MOST_KEPT: usize = 4;

/// The backlogs that have lately been offered, latest first.
#[derive(Default)]
pub(super) struct Backlogs(VecDeque<Arc<MissingSet>>);

impl Backlogs {
    /// What to send a gateway instead of just what it is missing, if it can share that with others.
    pub fn share(&mut self, lattice: &Lattice<impl BlockStore>, missing: &MissingSet) -> Option<Arc<MissingSet>> {
        let needs_own_names = !missing.forked.is_empty() || !missing.peer_only.is_empty();
        if needs_own_names || !missing.deferred.is_empty() || missing.most_checkpoints.is_some() {
            return None;
        }
        if let Some(backlog) = self.0.iter().find(|backlog| suits(lattice, backlog, missing)) {
            return Some(backlog.clone());
        }
        let backlog = Arc::new(around(lattice, missing)?);
        if !suits(lattice, &backlog, missing) {
            return None;
        }
        self.0.truncate(MOST_KEPT - 1);
        self.0.push_front(backlog.clone());
        Some(backlog)
    }
}

/// The missing blocks, and all that came after the first of them, except what the gateway's checkpoints anchor. That may have
/// no other proof.
fn around(lattice: &Lattice<impl BlockStore>, missing: &MissingSet) -> Option<MissingSet> {
    let first = missing.blocks.first()?.0;
    let step = (missing.blocks.len() / START_STEPS).next_power_of_two() as u32;
    let held_at = |number: u64| Some(lattice.store().blocks_before(lattice.checkpoints_after(number - 1).next()?));
    let mut start = first / step * step;
    let mut is_anchored = Vec::new();
    if missing.checkpoint > lattice.last_checkpoint().0 {
        return None;
    } else if missing.checkpoint > 0 {
        // The ledger admits a backlog well before it has anchored it. So a gateway that has part of one lacks blocks from
        // long before its last checkpoint.
        let end = held_at(missing.checkpoint)?;
        let earliest = (end as usize).saturating_sub(MOST_SEARCHED * missing.blocks.len()) as u32;
        start = start.max(earliest.max(lattice.store().archived()).min(end));
        is_anchored.resize(end.saturating_sub(start) as usize, false);
        for number in (1..=missing.checkpoint).rev().take_while(|number| held_at(*number) > Some(start)) {
            lattice
                .heads_anchored_by(number)
                .into_iter()
                .for_each(|head| mark_chain(lattice, head, start, &mut is_anchored));
        }
    }
    let older = missing.blocks.iter().copied().take_while(|at| at.0 < start);
    let is_wanted = |at: &Ref| !lattice.is_void(*at) && is_anchored.get((at.0 - start) as usize) != Some(&true);
    Some(missing.with(older.chain(lattice.refs(start..missing.mark).filter(is_wanted)).collect()))
}

/// Marks a block and those before it. `marks` begins with the block at `start`.
fn mark_chain(lattice: &Lattice<impl BlockStore>, head: Ref, start: u32, marks: &mut [bool]) {
    let chain = std::iter::successors(Some(head), |at| lattice.fields(*at).prev);
    for place in chain.map_while(|at| at.0.checked_sub(start)) {
        match marks.get_mut(place as usize) {
            Some(true) => return,
            Some(mark) => *mark = true,
            None => {}
        }
    }
}

/// Whether a gateway can read a backlog's bundles, and lacks most of what they have.
fn suits(lattice: &Lattice<impl BlockStore>, backlog: &MissingSet, missing: &MissingSet) -> bool {
    if backlog.checkpoint > missing.checkpoint || backlog.mark > missing.mark {
        return false;
    }
    let (older, newer) = missing.blocks.split_at(missing.blocks.partition_point(|at| at.0 < backlog.mark));
    let (mut lacked, mut held) = (older.iter().peekable(), 0);
    for at in &backlog.blocks {
        if lacked.next_if_eq(&at).is_none() {
            held += if lattice.fields(*at).seq == 0 { BLOCKS_AN_OPEN } else { 1 };
        }
        if held * MOST_HELD > backlog.blocks.len() {
            return false;
        }
    }
    // The bundles' short names know nothing of a later account or rival, which the gateway might take them to mean.
    let may_mislead = |at: Ref| {
        let fields = lattice.fields(at);
        fields.seq == 0 || lattice.is_forked(fields.account)
    };
    let mut held_since = lattice.refs(backlog.mark..missing.mark).filter(|at| newer.binary_search(at).is_err());
    lacked.peek().is_none() && newer.len() <= older.len() && !held_since.any(may_mislead)
}
