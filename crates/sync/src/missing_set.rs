//! What set reconciliation finds out, and what a bundle is packed from.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use kestrel_lattice::{Acct, BlockStore, Lattice, Ref, RollUp};

/// What a peer is missing of the blocks that were held here at some mark.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
pub struct MissingSet {
    /// The peer holds every block below this that is not listed, in `blocks` or in `deferred`. But see
    /// `most_checkpoints`.
    pub mark: u32,
    /// Ascending. The peer holds each one's prev, or it is listed too.
    pub blocks: Vec<Ref>,
    /// Accounts where the peer may hold a branch that we do not: a block that we lack, at a sequence number that we
    /// hold. Each has a sequence number below which there is no such block.
    pub forked: BTreeMap<Acct, u32>,
    /// The `Address::prefix` of enrolled accounts that only the peer has, ascending. If it has far more accounts than
    /// we do, only those that sort next to one of ours, which is enough to name ours without ambiguity.
    pub peer_only: Vec<u64>,
    /// The peer's last checkpoint that counts. It is missing those after.
    pub checkpoint: u64,
    /// Blocks that the peer may be missing too, and that are left for later. A bundle names them by their whole ids.
    pub deferred: BTreeSet<Ref>,
    /// More of those, ascending: the blocks that come in later slices of the same bundle.
    pub in_later_slices: Vec<Ref>,
    /// If this is set, the peer is far behind, and this is only a part of what it is missing: so many checkpoints,
    /// and the blocks that they anchor. Of the rest, `deferred` has just what those name.
    pub most_checkpoints: Option<usize>,
    /// The peer may hold any rival and any other account, so what it holds is named by whole hashes and long prefixes.
    pub has_long_names: bool,
    /// Set if the peer takes roll-ups. It is then sent these in the place of their checkpoints, and those of our own gaps.
    pub roll_ups: Option<Arc<[RollUp]>>,
}

impl MissingSet {
    /// Where in the store the checkpoints and roll-ups are that the peer is missing, of those that were held at the mark.
    pub(crate) fn checkpoints<'a>(&self, lattice: &'a Lattice<impl BlockStore>) -> impl Iterator<Item = u32> + 'a {
        let later = match self.roll_ups {
            Some(_) => lattice.checkpoints_and_roll_ups_after(self.checkpoint),
            None => Box::new(lattice.provable_checkpoints_after(self.checkpoint)),
        };
        let mark = self.mark;
        later.filter(move |index| lattice.store().blocks_before(*index) <= mark)
    }

    /// Defers each losing branch whose rival the peer is missing too, unless the ledger has decided between them.
    ///
    /// The ledger anchors a large bundle as it goes in, so it would make final whichever half of a fork came first. It gets
    /// these losers in the session that follows. See `journal/agreed-losers.md`.
    pub(crate) fn defer_losers(&mut self, lattice: &Lattice<impl BlockStore>) {
        let mut losers = BTreeSet::new();
        for account in lattice.accounts_with_others() {
            for at in lattice.others(account).filter(|at| self.blocks.binary_search(at).is_ok()) {
                let fields = lattice.fields(at);
                let Some(prev) = fields.prev else { continue };
                let is_awaited = |rival: Ref| !lattice.is_anchored(rival) && self.lacks(rival);
                let begins_branch =
                    lattice.is_winner(prev) && lattice.winner(account, fields.seq).is_some_and(is_awaited);
                if begins_branch || losers.contains(&prev) {
                    losers.insert(at);
                }
            }
        }
        self.blocks.retain(|at| !losers.contains(at));
        self.deferred.append(&mut losers);
    }

    /// The peer has since counted this checkpoint, and so holds all that it anchors. Returns how many blocks that leaves out.
    pub(crate) fn advance_to(&mut self, lattice: &Lattice<impl BlockStore>, checkpoint: u64) -> u32 {
        let checkpoint = checkpoint.min(lattice.last_checkpoint().0);
        let is_in_doubt = lattice.equivocation().is_some() || lattice.is_switching();
        if checkpoint <= self.checkpoint || self.most_checkpoints.is_some() || is_in_doubt {
            return 0;
        }
        let Some(later) = lattice.anchored_since(checkpoint).map(BTreeSet::from_iter) else { return 0 };
        let before = self.blocks.len();
        self.blocks.retain(|at| !lattice.is_anchored(*at) || later.contains(at));
        self.checkpoint = checkpoint;
        (before - self.blocks.len()) as u32
    }

    /// Whether the peer is missing a block, or may be.
    pub(crate) fn lacks(&self, at: Ref) -> bool {
        self.blocks.binary_search(&at).is_ok() || self.deferred.contains(&at)
    }
}
