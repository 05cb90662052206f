//! When one end has far fewer accounts, as a new phone does, it lists them. No cut is needed, and it need not hear of
//! all the rest.

use serde::{Deserialize, Serialize};

use super::Error;
use super::frame::Prefix;
use super::iblt::Found;
use super::view::View;

/// The answer to a list.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct ListReply {
    /// Places in the list of the accounts that the sender lacks.
    unknown: Vec<u32>,
    /// The sender's other accounts that sort next to one in the list.
    neighbours: Vec<Prefix>,
}

pub(super) fn is_far_smaller(slots: usize, than: usize) -> bool {
    slots < than.div_ceil(2)
}

pub(super) fn list(view: &View) -> Vec<Prefix> {
    (0..view.len()).map(|slot| view.prefix(slot).to_be_bytes()).collect()
}

/// At the larger end: which accounts are at one end only, and what to tell the other.
pub(super) fn compare(view: &View, list: &[Prefix]) -> Result<(Found, ListReply), Error> {
    if !is_far_smaller(list.len(), view.len()) {
        return Err(Error::Malformed);
    }
    let theirs = ascending(list)?;
    let unknown: Vec<u32> = (0..theirs.len() as u32).filter(|at| view.find(theirs[*at as usize]).is_none()).collect();
    let only_theirs = unknown.iter().map(|at| theirs[*at as usize]).collect();
    let ours = (0..view.len()).map(|slot| view.prefix(slot));
    let only_ours: Vec<u64> = ours.filter(|prefix| theirs.binary_search(prefix).is_err()).collect();

    let mut neighbours = Vec::new();
    for prefix in &theirs {
        let after = only_ours.partition_point(|ours| ours < prefix);
        neighbours
            .extend(only_ours.iter().take(after + 1).skip(after.saturating_sub(1)).map(|ours| ours.to_be_bytes()));
    }
    neighbours.sort_unstable();
    neighbours.dedup();
    Ok((Found { only_ours, only_theirs, different: Vec::new() }, ListReply { unknown, neighbours }))
}

/// At the smaller end.
pub(super) fn read(view: &View, reply: &ListReply) -> Result<Found, Error> {
    if reply.neighbours.len() > 2 * view.len() || reply.unknown.iter().any(|at| *at as usize >= view.len()) {
        return Err(Error::Malformed);
    }
    let only_ours = reply.unknown.iter().map(|at| view.prefix(*at as usize)).collect();
    Ok(Found { only_ours, only_theirs: ascending(&reply.neighbours)?, different: Vec::new() })
}

fn ascending(prefixes: &[Prefix]) -> Result<Vec<u64>, Error> {
    if !prefixes.is_sorted_by(|a, b| a < b) {
        return Err(Error::Malformed);
    }
    Ok(prefixes.iter().copied().map(u64::from_be_bytes).collect())
}
