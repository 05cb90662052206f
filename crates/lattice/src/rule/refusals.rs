//! The accounts of which this node or another keeps authentic blocks out. No verdict depends on them, and a start forgets them.

use std::collections::BTreeMap;

use super::Lattice;
use crate::{Acct, Address, BlockStore, VerifiedRun};

/// A refusal is passed on only with a signed block of at least this sequence number. Nobody can prove a refusal, so a liar
/// could claim one of any account that has such a block. An honest one takes some months at 400 blocks a day.
pub const FAR_SEQ: u32 = 1 << 16;
/// A refusal lapses once so many more of the account's blocks are anchored. A hostile neighbour can make a merchant's long
/// history look like a flood, by leaving out its sources or its checkpoints, and that ends when honest ones bring them.
const ANCHORED_TO_LAPSE: u32 = 1 << 16;

#[derive(Default)]
pub(super) struct Refusals {
    by_account: BTreeMap<Acct, Refusal>,
    begun: usize,
}

#[derive(Default)]
struct Refusal {
    /// How many of the account's blocks were anchored at its latest refusal.
    anchored_then: u32,
    /// The block with which it is passed on. It also lapses if that is anchored.
    far_block: Option<VerifiedRun>,
}

impl<S: BlockStore> Lattice<S> {
    /// Notes that authentic blocks of an account are being kept out. They may be rivals of those that are held, so its
    /// provisional sends are not to be trusted.
    pub fn note_refusal(&mut self, address: &Address) {
        let account = self.intern(address);
        if !self.is_refused(account) {
            self.refusals.by_account.remove(&account);
            self.refusals.begun += 1;
            self.statuses.revisions += 1;
        }
        self.refusals.by_account.entry(account).or_default().anchored_then = self.anchored(account);
    }

    /// The same, given a refused run. Its last block is kept to be passed on, if it is the first that is far enough.
    /// A fork that is held needs none, since it spreads by itself.
    pub fn note_refused_run(&mut self, run: &VerifiedRun) {
        let last = run.last();
        self.note_refusal(&last.account);
        let account = self.intern(&last.account);
        if last.seq >= FAR_SEQ && run.run().proof.is_some() && !self.is_forked(account) {
            let far_block = run.last_block(self.network());
            self.refusals.by_account.entry(account).or_default().far_block.get_or_insert(far_block);
        }
    }

    /// Whether [`Lattice::note_refusal`] has been told of this account, and that has not lapsed.
    pub fn is_refused(&self, account: Acct) -> bool {
        let Some(refusal) = self.refusals.by_account.get(&account) else { return false };
        let far_block = refusal.far_block.as_ref().and_then(|run| self.find(&run.last()));
        self.anchored(account).saturating_sub(refusal.anchored_then) < ANCHORED_TO_LAPSE
            && far_block.is_none_or(|at| !self.is_anchored(at))
    }

    /// The accounts for which [`Lattice::is_refused`] holds.
    pub fn refused(&self) -> impl Iterator<Item = Acct> {
        self.refusals.by_account.keys().copied().filter(|account| self.is_refused(*account))
    }

    /// The blocks with which those are passed on.
    pub fn refused_blocks(&self) -> impl Iterator<Item = &VerifiedRun> {
        self.refused().filter_map(|account| self.refusals.by_account[&account].far_block.as_ref())
    }

    /// How often an account has become one of those.
    pub fn refusals(&self) -> usize {
        self.refusals.begun
    }
}
