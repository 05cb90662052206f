//! Dead branches that rounds leave out, because they leave their account below the frame.
//!
//! They move no money. But a receive may name one of their blocks and wait for it, and a ledger keeps losers too. They
//! are few, so after each round their heads are simply listed, and fetched as runs.

use std::collections::BTreeSet;

use kestrel_lattice::{Lattice, Ref, Shelf};

use super::Message;
use crate::gossip::{Gossip, Item};
use crate::{BadRun, Lack, Peer, Run};

/// The most heads in a message, and so the most runs in an answer.
pub(super) const STRAYS_A_MESSAGE: usize = 32;

/// Lists the heads that could matter to the peer: all of them, if it `keeps_all`.
pub(super) fn offer<S: Shelf>(lattice: &Lattice<S>, lack: &Lack, keeps_all: bool) -> Vec<Message> {
    let heights = lattice.heights_at(lack.floor).unwrap_or_default();
    let matters = |at: &&Ref| {
        let record = lattice.record(**at);
        keeps_all || heights.get(record.account.0 as usize).is_none_or(|height| record.seq + 1 >= *height)
    };
    let followed: BTreeSet<Ref> = lack.strays.iter().filter_map(|at| lattice.prev(*at, &lattice.record(*at))).collect();
    let heads: Vec<Item> =
        lack.strays.difference(&followed).filter(matters).map(|at| Item::head(lattice, *at)).collect();
    heads.chunks(STRAYS_A_MESSAGE).map(|heads| Message::Strays(heads.to_vec())).collect()
}

/// Asks for those that are neither held nor pruned.
pub(super) fn want<S: Shelf>(lattice: &Lattice<S>, items: &[Item]) -> Option<Message> {
    let root = |item: &Item| {
        let Item::Head { account, .. } = *item else { return None };
        let prefix = u64::from_be_bytes(account);
        lattice.accounts_in(prefix..=prefix).map(|(_, account)| lattice.root(account)).min()
    };
    let lacked = items.iter().filter(|item| !item.is_held(lattice));
    wanting(lacked.filter_map(|item| Some((*item, root(item)?))).collect())
}

/// Answers with each branch from its first block held here, or from where it is wanted.
pub(super) fn give<S: Shelf>(lattice: &Lattice<S>, wants: &[(Item, u32)]) -> Option<Message> {
    let run = |&(item, from): &(Item, u32)| {
        let head = item.find_block(lattice)?;
        let branch = std::iter::successors(Some(head), |at| lattice.prev(*at, &lattice.record(*at)));
        let is_loser = |at: &Ref| lattice.winner(lattice.record(*at).account, lattice.record(*at).seq) != Some(*at);
        let seqs = branch.take_while(is_loser).map(|at| lattice.record(at).seq);
        Some((item, Run::towards(lattice, head, seqs.take_while(|seq| *seq >= from).last()?)?))
    };
    let runs: Vec<_> = wants.iter().filter_map(run).collect();
    (!runs.is_empty()).then_some(Message::StrayRuns(runs))
}

/// Inserts what is sound, and asks for the rest of each branch that has got further.
pub(super) fn take<S: Shelf>(
    lattice: &mut Lattice<S>,
    gossip: &mut Gossip,
    peer: Peer,
    runs: &[(Item, Run)],
) -> Result<Option<Message>, BadRun> {
    let (known, mut wants) = (lattice.len(), Vec::new());
    let admitted = Run::admit_with(lattice, runs.iter().map(|(_, run)| run), true);
    for ((item, _), admitted) in runs.iter().zip(admitted) {
        match admitted {
            Ok(last) if !item.is_held(lattice) => wants.push((*item, lattice.record(last).seq + 1)),
            Ok(last) if last.0 >= known => gossip.announce(Item::head(lattice, last), Some(peer)),
            Ok(_) | Err(BadRun::Unrooted | BadRun::Unchecked) => {}
            Err(bad) => return Err(bad),
        }
    }
    Ok(wanting(wants))
}

fn wanting(wants: Vec<(Item, u32)>) -> Option<Message> {
    (!wants.is_empty()).then_some(Message::WantStrays(wants))
}
