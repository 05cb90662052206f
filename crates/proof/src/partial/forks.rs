//! Which branch of a fork wins. The ledger's choice stands where it is known, and otherwise the lowest hash wins.
//!
//! An account's own leaves show that choice. So does any send that a payee's leaf has settled, since only an anchored
//! send is settled, and all the blocks before it are anchored too. And the ledger may have named the winner.

use kestrel_lattice::{Address, BlockId, Body, Verdict};

use super::{Changes, PartialLattice};
use crate::Upset;

impl PartialLattice {
    /// The winner among the held blocks that follow an id directly.
    pub(super) fn winner_after(&self, parent: BlockId) -> Option<BlockId> {
        let chosen = self.children(parent).find(|id| self.is_anchored(id) || self.is_on_settled_branch(id));
        chosen.or_else(|| self.children(parent).find(|id| !self.named.kill(id)))
    }

    /// Notes the branches that these changes show to be settled. That revises their accounts.
    pub(super) fn note_settled_branches(&mut self, changes: &mut Changes) {
        let mut ids = Vec::from_iter(changes.blocks.iter().copied());
        for account in &changes.revised {
            ids.extend(self.sends_to(*account));
            if self.cheating(account).is_some() {
                ids.extend(self.blocks_of(*account).map(|(id, _)| id));
            }
        }
        for id in ids {
            let is_open_question = !self.is_anchored(&id) && !self.is_on_settled_branch(&id);
            if self.cheating(&id.account).is_some() && is_open_question && self.payee_of_settled(&id).is_some() {
                let branch = self.lineage(id).take_while(|id| !self.is_anchored(id) && !self.is_on_settled_branch(id));
                let branch = Vec::from_iter(branch.map(|id| (id.seq, id.hash)));
                let account = self.accounts.get_mut(&id.account).expect("a held block's account is held");
                account.settled_branch.extend(branch);
                changes.revise(id.account);
            }
        }
    }

    /// The forks on the way to a block, after sequence number `after`, that a rival with a lower hash has lost.
    pub(super) fn upsets_before(&self, last: &BlockId, after: u32) -> Vec<Upset> {
        if self.cheating(&last.account).is_none() {
            return Vec::new();
        }
        let has_lower_rival = |id: &BlockId| self.prev(id).is_some_and(|prev| self.children(prev).next() != Some(*id));
        let branch = self.lineage(*last).take_while(|id| id.seq > after);
        branch.filter(has_lower_rival).filter_map(|id| self.upset_by(id)).collect()
    }

    fn upset_by(&self, winner: BlockId) -> Option<Upset> {
        if self.is_anchored(&winner) {
            return Some(Upset::Anchored(winner));
        }
        let branch = std::iter::successors(Some(winner), |id| self.winner_after(*id));
        let mut settled_branch = branch.take_while(|id| self.is_on_settled_branch(id));
        settled_branch.find_map(|send| Some(Upset::Settled { payee: self.payee_of_settled(&send)?, send }))
    }

    fn is_on_settled_branch(&self, id: &BlockId) -> bool {
        self.accounts.get(&id.account).is_some_and(|account| account.settled_branch.contains(&(id.seq, id.hash)))
    }

    /// The payee of a held send, if leaves show that the send is anchored.
    fn payee_of_settled(&self, id: &BlockId) -> Option<Address> {
        let Body::Send { to, .. } = self.held(id)?.body else { return None };
        if self.settled(&to, id)?.verdict == Verdict::Lost { None } else { Some(to) }
    }
}
