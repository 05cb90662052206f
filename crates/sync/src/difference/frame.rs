//! Which blocks a round is about, when some device has pruned.
//!
//! Two ends that count the same milestone have the same *root* for each account: its head at that milestone. The
//! frame is the roots and all that follows them, so it is a forest just as a whole history is. With no milestone, the
//! roots are the `open`s.

use std::collections::BTreeSet;

use kestrel_lattice::{Acct, Lattice, Ref, Shelf, Standing, Verdict};

use crate::Lack;

pub(super) struct Frame {
    pub mark: u32,
    /// How many blocks are in it.
    pub blocks: u32,
    /// Accounts where a block outside it could be taken for one inside.
    pub rivalled: BTreeSet<Acct>,
    pub floor: u64,
    heights: Vec<u32>,
    /// The blocks on dead branches that do not follow a root.
    strays: BTreeSet<Ref>,
    /// A bit for each block below the mark, unless all are inside.
    inside: Option<Vec<u64>>,
}

impl Frame {
    /// The frame above a milestone, or above 0, of the blocks below `mark`. None if that is pruned or unknown here.
    pub fn new<S: Shelf>(lattice: &Lattice<S>, floor: u64, mark: u32) -> Option<Self> {
        let heights = if floor + lattice.floor() == 0 { Vec::new() } else { lattice.heights_at(floor)?.to_vec() };
        let (rivalled, strays) = Default::default();
        let mut frame = Self { mark, blocks: mark, rivalled, floor, heights, strays, inside: None };
        if frame.roots(lattice).any(|root| root.0 >= mark) {
            return None;
        }
        for account in lattice.accounts_with_others() {
            frame.find_strays(lattice, account);
        }
        if floor == 0 && frame.strays.is_empty() {
            return Some(frame);
        }
        let mut inside = vec![0_u64; mark.div_ceil(64) as usize];
        for account in (0..lattice.shelf().addresses()).map(Acct) {
            let winners = frame.winners(lattice, account);
            for at in winners.iter().copied().chain(lattice.others(account)).filter(|at| frame.shows(*at)) {
                inside[at.0 as usize / 64] |= 1 << (at.0 % 64);
            }
        }
        Some(Self { blocks: inside.iter().map(|word| word.count_ones()).sum(), inside: Some(inside), ..frame })
    }

    /// The sequence number of an account's root.
    pub fn root(&self, account: Acct) -> u32 {
        self.heights.get(account.0 as usize).map_or(0, |height| height.saturating_sub(1))
    }

    /// The roots that the milestone anchors.
    pub fn roots<S: Shelf>(&self, lattice: &Lattice<S>) -> impl Iterator<Item = Ref> {
        let anchored = (0..).map(Acct).zip(&self.heights).filter(|(_, height)| **height > 0);
        anchored.map(|(account, _)| self.winners(lattice, account)[0])
    }

    /// An account's winners from its root on, also past the mark.
    pub fn winners<'a, S: Shelf>(&self, lattice: &'a Lattice<S>, account: Acct) -> &'a [Ref] {
        lattice.winners_from(account, self.root(account))
    }

    /// Whether a block is inside, given that it is not a winner below its root.
    pub fn shows(&self, at: Ref) -> bool {
        at.0 < self.mark && !self.strays.contains(&at)
    }

    /// Shortens a table of all held blocks to one of those inside.
    pub fn keep_inside<S: Shelf, T>(&self, lattice: &Lattice<S>, table: &mut Vec<T>) {
        if let Some(inside) = &self.inside {
            let mut bits = lattice.refs(0..self.mark).map(|at| inside[at.0 as usize / 64] >> (at.0 % 64) & 1 == 1);
            table.retain(|_| bits.next() == Some(true));
            table.shrink_to_fit();
        }
    }

    /// The place in the log that has so many of the frame's blocks below it.
    pub fn place(&self, mut count: u32) -> u32 {
        let Some(inside) = &self.inside else { return count };
        for (start, word) in (0_u32..).step_by(64).zip(inside) {
            match count.checked_sub(word.count_ones()) {
                Some(rest) => count = rest,
                None => return start + (0..count).fold(*word, |word, _| word & (word - 1)).trailing_zeros(),
            }
        }
        self.mark
    }

    /// What a peer lacks that has all the frame.
    pub fn no_lack(&self, checkpoint: u64) -> Lack {
        Lack { mark: self.mark, checkpoint, floor: self.floor, strays: self.strays.clone(), ..Lack::default() }
    }

    fn find_strays<S: Shelf>(&mut self, lattice: &Lattice<S>, account: Acct) {
        let others = || lattice.others(account).filter(|at| at.0 < self.mark).map(|at| (at, lattice.record(at)));
        // A dead branch that came without its start is not joined to that later, and may have the only proof of it.
        let is_dead = |at| lattice.standing(at) == Standing { verdict: Verdict::Lost, is_final: true };
        let is_broken = others().any(|(_, record)| record.prev.is_none());
        let root = self.root(account);
        for (at, record) in others() {
            let follows_root = record.seq > root && record.prev.is_some_and(|prev| !self.strays.contains(&prev));
            if !follows_root || is_broken && is_dead(at) {
                self.strays.insert(at);
                self.rivalled.extend((record.seq >= root).then_some(account));
            }
        }
    }
}
