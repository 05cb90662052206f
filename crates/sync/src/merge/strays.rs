//! Dead branches that rounds leave out, because they leave their account below the frame.
//!
//! They move no money. But they are the evidence of a double spend, and a receive may name one of their blocks and
//! wait for it. They are few, so their heads are simply listed, and they are fetched as runs. A pruned phone cannot
//! tell whether what lies below its roots is dead, so it takes that part as a [`crate::doubt`].

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kestrel_lattice::{Lattice, Ref, Shelf, Standing, Verdict};

use super::message::Reach;
use super::{Merge, Message, want_keys};
use crate::gossip::{Gossip, Item};
use crate::swarm::Depot;
use crate::{BadRun, Peer, Run};

/// The most heads in a message, and so the most runs in an answer.
pub(super) const STRAYS_A_MESSAGE: usize = 32;
/// So few blocks are fetched again rather than guessed at.
const FEW: u32 = 4;
const MOST_GUESSES: usize = 1024;
const DEAD: Standing = Standing { verdict: Verdict::Lost, is_final: true };

#[derive(Default)]
pub(super) struct Strays {
    /// The dead blocks below this have been listed to the neighbours.
    told: u32,
    /// Sound runs with blocks below our roots, until the device takes them.
    doubted: Vec<Run>,
    /// The head and the start of each that has yet to be ruled on.
    carried: BTreeSet<(Item, u32)>,
    /// Heads that were taken to follow a branch held here. That is tried once.
    guessed: BTreeSet<Item>,
}

impl Strays {
    pub fn new<S: Shelf>(lattice: &Lattice<S>) -> Self {
        Self { told: lattice.len(), ..Self::default() }
    }
}

impl<D: Depot> Merge<D> {
    /// Sound runs that peers call dead, with blocks below the roots here.
    pub fn take_doubted(&mut self) -> Vec<Run> {
        std::mem::take(&mut self.strays.doubted)
    }

    /// None of those is kept any longer, so any that is still lacked is worth fetching again.
    pub fn forget_doubted(&mut self) {
        self.strays.carried.clear();
    }

    /// Lists at once the new dead blocks that a neighbour's gossip would take for pruned history.
    pub(super) fn tell_strays<S: Shelf>(&mut self, lattice: &Lattice<S>) {
        if self.is_admitting {
            return;
        }
        let new = lattice.refs(std::mem::replace(&mut self.strays.told, lattice.len())..lattice.len());
        if lattice.floor() == 0 && self.neighbours.values().all(|it| it.reach().is_none_or(|reach| reach.floor == 0)) {
            return;
        }
        let branches = branches(lattice, &new.filter(|at| lattice.standing(*at) == DEAD).collect());
        for peer in self.neighbours.keys().copied().filter(|_| !branches.is_empty()).collect::<Vec<_>>() {
            let floor = self.neighbours[&peer].reach().map_or(0, |reach| reach.floor).max(lattice.floor());
            let heights = lattice.heights_at(floor).unwrap_or_default();
            let is_stray = |(head, from): &&(Ref, u32)| {
                heights.get(lattice.record(*head).account.0 as usize).is_some_and(|height| from < height)
            };
            self.out.extend(list(lattice, branches.iter().filter(is_stray)).into_iter().map(|list| (peer, list)));
        }
    }

    /// Asks for those of which some part is lacked, and could be kept.
    pub(super) fn want_strays<S: Shelf>(
        &mut self,
        now: Duration,
        lattice: &Lattice<S>,
        peer: Peer,
        listed: &[(Item, u32)],
    ) {
        let may_doubt = self.has_room_for_doubts && self.budgets.doubts.left(now, &self.neighbours[&peer].key) > 0;
        let Strays { carried, guessed, .. } = &mut self.strays;
        let want = |&(item, from): &(Item, u32)| {
            let Item::Head { account, seq, .. } = item else { return None };
            let account = lattice.accounts_starting(&account).min_by_key(|it| lattice.root(*it))?;
            let is_wanted_whole = may_doubt && !carried.contains(&(item, from));
            let from = if is_wanted_whole { from } else { from.max(lattice.root(account)) };
            // A dead branch may still grow, so this is most likely the one that is held here, with more on top.
            let top = lattice.others(account).rev().find(|at| lattice.record(*at).seq <= seq);
            let top = top.filter(|at| start(lattice, *at).is_some_and(|start| start <= from));
            let guess =
                top.map(|at| lattice.record(at).seq + 1).filter(|next| (from.saturating_add(FEW)..=seq).contains(next));
            if guessed.len() >= MOST_GUESSES {
                guessed.clear();
            }
            let guess = guess.filter(|_| item.find_block(lattice).is_none() && guessed.insert(item));
            is_lacked_at(lattice, item, from).then_some((item, guess.unwrap_or(from)))
        };
        let wants: Vec<_> = listed.iter().filter_map(want).collect();
        self.out.extend(want_keys(lattice, wants.iter().map(|(item, _)| item)).map(|keys| (peer, keys)));
        self.out.extend((!wants.is_empty()).then_some((peer, Message::WantStrays(wants))));
    }

    /// Answers with each branch from its first block held here, or from where it is wanted.
    pub(super) fn give_strays<S: Shelf>(&mut self, lattice: &Lattice<S>, peer: Peer, wants: &[(Item, u32)]) {
        let run = |&(item, from): &(Item, u32)| {
            let head = item.find_block(lattice)?;
            Some((item, Run::towards(lattice, head, start(lattice, head)?.max(from))?))
        };
        let runs: Vec<_> = wants.iter().filter_map(run).collect();
        self.out.extend((!runs.is_empty()).then_some((peer, Message::StrayRuns(runs))));
    }

    /// Inserts or doubts what is sound, and asks for the rest of each branch.
    pub(super) fn take_strays<S: Shelf>(
        &mut self,
        now: Duration,
        lattice: &mut Lattice<S>,
        gossip: &mut Gossip,
        (peer, runs): (Peer, Vec<(Item, Run)>),
    ) -> Result<(), BadRun> {
        let (known, key, mut wants) = (lattice.len(), self.neighbours[&peer].key, Vec::new());
        self.seek_keys_of(lattice, peer, runs.iter().map(|(_, run)| run));
        let admitted = Run::admit_with(lattice, runs.iter().map(|(_, run)| run), true);
        for ((item, run), admitted) in runs.into_iter().zip(admitted) {
            match admitted {
                Ok(Some(last)) if last.0 >= known => gossip.announce(Item::head(lattice, last), Some(peer)),
                Ok(_) => {}
                Err(BadRun::Unrooted | BadRun::Unchecked) => {
                    wants.extend(self.strays.guessed.remove(&item).then_some((item, 0)));
                    continue;
                }
                Err(bad) => return Err(bad),
            }
            let next = run.seq + run.bodies.len() as u32;
            wants.extend(is_lacked_at(lattice, item, next).then_some((item, next)));
            let is_doubtful = run.blocks(lattice)?.iter().any(|(id, _)| lattice.is_pruned(id));
            let may_doubt = self.has_room_for_doubts && self.budgets.doubts.left(now, &key) > 0;
            if is_doubtful && may_doubt && self.strays.carried.insert((item, run.seq)) {
                self.budgets.charge_doubt(now, key, &run);
                self.strays.doubted.push(run);
            }
        }
        self.out.extend((!wants.is_empty()).then_some((peer, Message::WantStrays(wants))));
        Ok(())
    }
}

/// Lists what a round has left out. If the peer has the same dead blocks, that leaves only those that wait.
pub(super) fn offer<S: Shelf>(lattice: &Lattice<S>, strays: &BTreeSet<Ref>, theirs: Option<Reach>) -> Vec<Message> {
    let differs = theirs.is_none_or(|theirs| theirs.dead != lattice.dead_checksum());
    list(lattice, branches(lattice, strays).iter().filter(|(head, _)| differs || !lattice.standing(*head).is_final))
}

fn list<'a, S: Shelf>(lattice: &Lattice<S>, branches: impl Iterator<Item = &'a (Ref, u32)>) -> Vec<Message> {
    let heads: Vec<_> = branches.map(|(head, from)| (Item::head(lattice, *head), *from)).collect();
    heads.chunks(STRAYS_A_MESSAGE).map(|heads| Message::Strays(heads.to_vec())).collect()
}

/// The heads above these losers, each with the sequence number of the first of them on its branch. A block with no
/// proof is no head, since it cannot travel without the one that follows it.
fn branches<S: Shelf>(lattice: &Lattice<S>, blocks: &BTreeSet<Ref>) -> Vec<(Ref, u32)> {
    let accounts: BTreeSet<_> = blocks.iter().map(|at| lattice.record(*at).account).collect();
    let mut heads = BTreeMap::new();
    for account in accounts {
        // For each block above one of them: that first sequence number, and the last block with a proof.
        let mut above = BTreeMap::<Ref, (u32, Option<Ref>)>::new();
        for (at, record) in lattice.others(account).map(|at| (at, lattice.record(at))) {
            let before = lattice.prev(at, &record).and_then(|prev| above.get(&prev).copied());
            let Some((from, mut proved)) = before.or(blocks.contains(&at).then_some((record.seq, None))) else {
                continue;
            };
            if lattice.proof(at).is_some() {
                proved.replace(at).into_iter().for_each(|followed| _ = heads.remove(&followed));
                heads.insert(at, from);
            }
            above.insert(at, (from, proved));
        }
    }
    heads.into_iter().collect()
}

/// Whether the block with this sequence number, on the way to this head, is not known to be held.
fn is_lacked_at<S: Shelf>(lattice: &Lattice<S>, head: Item, seq: u32) -> bool {
    match head.find_block(lattice) {
        Some(held) => start(lattice, held).is_some_and(|start| seq < start),
        None => matches!(head, Item::Head { seq: last, .. } if seq <= last),
    }
}

/// The sequence number from which the losing branch of this block is held, unless it is a winner.
fn start<S: Shelf>(lattice: &Lattice<S>, head: Ref) -> Option<u32> {
    let is_loser = |at: &Ref| lattice.winner(lattice.record(*at).account, lattice.record(*at).seq) != Some(*at);
    lattice.lineage(head).take_while(is_loser).last().map(|first| lattice.record(first).seq)
}
