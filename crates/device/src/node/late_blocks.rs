//! The blocks that this device should have got to the ledger by now.

use std::collections::BTreeMap;
use std::time::Duration;

use kestrel_lattice::{Address, BlockId, BlockStore, Lattice, Ref, Verdict};
use kestrel_sync::{Clock, Timer};

/// A full node whose circuit has no gossip searches so many of its newest blocks for those that are not anchored.
const SEARCHED_BLOCKS: u32 = 4096;

/// What is expedited of a block.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Part {
    Head,
    Chain,
}

impl Part {
    /// For a chain, how many blocks lead to this one from the last that is anchored.
    pub(crate) fn blocks(self, id: &BlockId, anchored: u32) -> Option<u32> {
        if self == Self::Chain { Some(id.seq.saturating_sub(anchored)) } else { None }
    }
}

/// A light wallet has the blocks that it has witnessed, until a gateway confirms them. A full node has those and its owner's
/// receives, which get no receipt, until they are anchored.
#[derive(Default)]
pub(crate) struct LateBlocks {
    /// The last of each account.
    blocks: BTreeMap<Address, Late>,
    /// The owner's send that has just paid a request. Its head goes at once.
    pub sale: Option<BlockId>,
    gateway: Option<[u8; 4]>,
    /// Since when a full node has had a route to the ledger and no gossip along it, and how many of its blocks it has searched.
    stalled: Option<(Duration, u32)>,
}

struct Late {
    id: BlockId,
    /// Since when some block of the account has waited with no head sent.
    since: Duration,
    is_witnessed: bool,
    sent: Option<Part>,
}

impl LateBlocks {
    /// This device has signed the block, or a receipt for it.
    pub fn add(&mut self, now: Duration, id: BlockId) {
        self.insert(Late { id, since: now, is_witnessed: true, sent: None });
    }

    fn insert(&mut self, mut late: Late) {
        if let Some(earlier) = self.blocks.get(&late.id.account) {
            if earlier.id >= late.id {
                return;
            }
            if earlier.sent.is_none() {
                late.since = earlier.since;
            }
        }
        self.blocks.insert(late.id.account, late);
    }

    /// A light wallet says which they are in each flush.
    pub(crate) fn replace_all(&mut self, now: Duration, blocks: Vec<BlockId>) {
        blocks.iter().for_each(|id| self.add(now, *id));
        self.blocks.retain(|_, late| blocks.contains(&late.id));
    }

    /// While gossip cannot leave, any block may wait here alone: its witness has left it to this node, or was this node before a restart.
    pub(crate) fn follow_lattice(&mut self, clock: &Clock, lattice: &Lattice<impl BlockStore>, has_no_gossip: bool) {
        self.blocks.retain(|_, late| lattice.find(&late.id).is_some_and(|at| is_unanchored_winner(lattice, at)));
        if !has_no_gossip {
            self.stalled = None;
            return;
        }
        let (since, searched) = *self.stalled.get_or_insert((clock.now(), 0));
        if !clock.expired(Timer::LateBlock, since) {
            return;
        }
        self.stalled = Some((since, lattice.len()));
        for at in (searched.max(lattice.len().saturating_sub(SEARCHED_BLOCKS))..lattice.len()).map(Ref) {
            if is_unanchored_winner(lattice, at) && lattice.stored_proof(at).is_some() {
                self.insert(Late { id: lattice.id(at), since, is_witnessed: false, sent: None });
            }
        }
    }

    /// The last gateway may have failed before it passed on what it was sent.
    pub(crate) fn follow_gateway(&mut self, gateway: Option<[u8; 4]>) {
        if gateway != self.gateway {
            self.gateway = gateway;
            self.blocks.values_mut().for_each(|late| late.sent = None);
        }
    }

    /// The usual way gets its time from when there is a route again.
    pub(crate) fn lose_route(&mut self) {
        (self.blocks, self.stalled) = (BTreeMap::new(), None);
    }

    /// What is to go now. An owner who is still a neighbour can deliver her chain herself.
    pub(crate) fn take_due(&mut self, clock: &Clock, is_absent: impl Fn(&BlockId) -> bool) -> Vec<(BlockId, Part)> {
        let mut due = Vec::new();
        for late in self.blocks.values_mut().filter(|late| clock.expired(Timer::LateBlock, late.since)) {
            let last = if late.is_witnessed && is_absent(&late.id) { Part::Chain } else { Part::Head };
            for part in [Part::Head, Part::Chain] {
                if late.sent < Some(part) && part <= last {
                    late.sent = Some(part);
                    due.push((late.id, part));
                }
            }
        }
        due
    }
}

fn is_unanchored_winner(lattice: &Lattice<impl BlockStore>, at: Ref) -> bool {
    !lattice.is_anchored(at) && lattice.status(at).verdict != Verdict::Lost
}
