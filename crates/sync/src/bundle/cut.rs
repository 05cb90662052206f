//! How much of a missing set goes into one bundle.

use std::collections::BTreeSet;

use kestrel_lattice::{Acct, BlockStore, Checkpoint, Hash, Lattice, Ref};

use crate::MissingSet;

/// A bundle may grow by one part in so many, to be of use to every device.
const WIDENING: usize = 32;
/// An `open` takes about as many bytes as this many other blocks.
const BLOCKS_AN_OPEN: usize = 24;

impl MissingSet {
    /// All that was held at the mark, if the peer holds next to none of it.
    ///
    /// A wiped phone has its own chain back, and some live news, before its first reconciliation ends. A bundle that
    /// built on those would look right to every other wiped phone nearby, and fail there once it had all been fetched.
    ///
    /// If that would be [cut](Self::cut) at `most` blocks by its checkpoints, the peer may hold all of the first part, and
    /// would be sent it after every reconciliation.
    pub fn widen(&self, lattice: &Lattice<impl BlockStore>, most: usize) -> Option<Self> {
        let held = (self.mark as usize).saturating_sub(self.blocks.len());
        if held > self.blocks.len() / WIDENING || self.most_checkpoints.is_some() {
            return None;
        }
        let weight = |at: &Ref| if lattice.fields(*at).seq == 0 { BLOCKS_AN_OPEN } else { 1 };
        let blocks: Vec<Ref> = (0..self.mark).map(Ref).filter(|at| !self.deferred.contains(at)).collect();
        let [lacked, all] = [&self.blocks, &blocks].map(|blocks| blocks.iter().map(weight).sum::<usize>());
        let wide = Self { checkpoint: 0, ..self.with(blocks) };
        let is_cut_by_checkpoints = wide.blocks.len() > most && wide.needs_checkpoints(lattice);
        if all - lacked > lacked / WIDENING || is_cut_by_checkpoints { None } else { Some(wide) }
    }

    /// The older part of this missing set, of at most `most` blocks. A later bundle brings the rest.
    ///
    /// It ends at a moment when every head had its proof, since a signature on a later head cannot vouch for less than
    /// all that leads to it. Such a moment follows every bundle admitted, and if the first is past `most`, it ends
    /// there.
    pub fn cut(&self, lattice: &Lattice<impl BlockStore>, most: usize) -> Self {
        let mut kept = self.blocks.len();
        if kept > most && self.needs_checkpoints(lattice) {
            return self.next_checkpoints(lattice, most);
        }
        if kept > most {
            let store = lattice.store();
            let mut checkpoints = match self.roll_ups {
                Some(_) if lattice.missing_checkpoints() > 0 => Vec::from_iter(self.checkpoints(lattice)),
                _ => Vec::from_iter(lattice.checkpoints_after(self.checkpoint)),
            };
            checkpoints.sort_unstable();
            let (mut checkpoints, mut unproved) = (checkpoints.into_iter().peekable(), BTreeSet::new());
            let (mut named_early, mut unsigned) = (BTreeSet::new(), Unsigned::default());
            for (count, &at) in self.blocks.iter().enumerate() {
                if count > most && kept < self.blocks.len() {
                    break;
                }
                while let Some(index) = checkpoints.next_if(|index| store.blocks_before(*index) <= at.0) {
                    let resolved = lattice.resolve_checkpoint(index);
                    unsigned.see(&resolved.checkpoint, resolved.hash);
                    for head in resolved.held {
                        if !unproved.remove(&head) && head >= at {
                            named_early.insert(head);
                        }
                    }
                }
                if unproved.is_empty() && unsigned.loose.is_empty() && count > 0 {
                    kept = count;
                }
                if let Some(prev) = lattice.fields(at).prev {
                    unproved.remove(&prev);
                    if !named_early.remove(&at) && lattice.stored_proof(at).is_none() {
                        unproved.insert(at);
                    }
                }
            }
        }
        let mark = self.blocks.get(kept).map_or(self.mark, |first_left_out| first_left_out.0);
        let mut cut = Self { mark, ..self.with(self.blocks[..kept].to_vec()) };
        // A rival that both ends hold may have come here after the cut, and to the peer first.
        let is_shared = |at: Ref| (mark..self.mark).contains(&at.0) && self.blocks.binary_search(&at).is_err();
        for account in lattice.accounts_with_others() {
            let mut places = lattice.others(account).map(|at| (at, lattice.record(at).seq));
            let has_one =
                |(at, seq): &(Ref, u32)| is_shared(*at) || lattice.winner(account, *seq).is_some_and(is_shared);
            if let Some((_, seq)) = places.find(has_one) {
                cut.forked.entry(account).and_modify(|lowest| *lowest = seq.min(*lowest)).or_insert(seq);
            }
        }
        // So may an account that starts like another.
        if mark < self.mark {
            let is_later = |(_, account): &(u64, Acct)| lattice.winner(*account, 0).is_some_and(is_shared);
            cut.peer_only.extend(lattice.accounts_in(0..=u64::MAX).filter(is_later).map(|(prefix, _)| prefix));
            cut.peer_only.sort_unstable();
        }
        cut
    }

    /// About `most` of these blocks that can be proved without the others, which are deferred: first the `open`s, then
    /// what checkpoints name, then what is signed, each with all that leads to it. There is always one at least.
    ///
    /// This works where [`MissingSet::cut`] finds no moment. It takes more bytes, since it parts receives from sources.
    pub fn oldest_proved(&self, lattice: &Lattice<impl BlockStore>, most: usize) -> Self {
        let blocks = || self.blocks.iter().copied();
        let named = self.checkpoints(lattice).flat_map(|at| lattice.resolve_checkpoint(at).held);
        let opens = blocks().filter(|at| lattice.fields(*at).seq == 0);
        let mut chosen = BTreeSet::new();
        for head in opens.chain(named).chain(blocks().filter(|at| lattice.stored_proof(*at).is_some())) {
            let is_new = |at: &Ref| self.blocks.binary_search(at).is_ok() && !chosen.contains(at);
            let run: Vec<Ref> = lattice.lineage(head).take_while(is_new).collect();
            if !chosen.is_empty() && chosen.len() + run.len() > most {
                break;
            }
            chosen.extend(run);
        }
        let deferred = blocks().filter(|at| !chosen.contains(at)).chain(self.deferred.iter().copied()).collect();
        Self { deferred, ..self.with(chosen.into_iter().collect()) }
    }

    /// The same, with other blocks.
    pub(crate) fn with(&self, blocks: Vec<Ref>) -> Self {
        Self {
            mark: self.mark,
            blocks,
            forked: self.forked.clone(),
            peer_only: self.peer_only.clone(),
            checkpoint: self.checkpoint,
            deferred: self.deferred.clone(),
            in_later_slices: self.in_later_slices.clone(),
            most_checkpoints: self.most_checkpoints,
            has_long_names: self.has_long_names,
            roll_ups: self.roll_ups.clone(),
        }
    }
}

/// A checkpoint that came without its signature proves nothing until the one that follows it is here too. Unlike a
/// [`kestrel_lattice::Chain`], this sees them in order of arrival, so that one may have come first.
#[derive(Default)]
struct Unsigned {
    /// Those that nothing follows yet.
    loose: BTreeSet<Hash>,
    /// Those that were followed before they came.
    followed_early: BTreeSet<Hash>,
    last: Hash,
}

impl Unsigned {
    fn see(&mut self, checkpoint: &Checkpoint, hash: Hash) {
        if !self.loose.remove(&checkpoint.prev) && checkpoint.prev != self.last {
            self.followed_early.insert(checkpoint.prev);
        }
        if !self.followed_early.remove(&hash) && !checkpoint.is_signed() {
            self.loose.insert(hash);
        }
        self.last = hash;
    }
}
