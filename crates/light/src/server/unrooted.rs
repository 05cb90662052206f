//! The signed blocks and the leaves that a full node has been shown and could not take, since it lacks the blocks before them.
//!
//! A node that is cut off has no opinion of such a payment, so a payer who keeps his settled blocks from it could spend the
//! same money at every stall in its reach. But two of his blocks with one sequence number show a fork all the same. And a
//! payment that turns up after a leaf which has passed its sequence number replays an older state.
//!
//! They also tell an owner who starts on an old disk that her chain goes on, while the blocks between are still on their way.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use kestrel_lattice::{Address, BlockId, BlockStore, Body, Hash, Lattice, Ref};
use kestrel_proof::{Base, Conflict, Standings, Verified};

use super::verdict::head;

/// So many blocks are remembered, which takes about 25 MB. The oldest go first.
const MOST_BLOCKS: usize = 1 << 16;
/// The same for leaves.
const MOST_LEAVES: usize = 1 << 14;

#[derive(Default)]
pub(super) struct Unrooted {
    hashes: BTreeMap<(Address, u32), Hash>,
    order: VecDeque<(Address, u32)>,
    forked: BTreeSet<Address>,
    forks: Forks,
    /// How many blocks have been put in `hashes`.
    pub revision: u64,
    /// The heads of leaves, each with the first block that the lattice took after it.
    leaves: BTreeMap<BlockId, Ref>,
    leaf_order: VecDeque<BlockId>,
    /// The payees of those sends in `hashes` that came after a leaf which had passed them.
    replays: BTreeMap<(Address, u32), Address>,
}

/// Where exactly the blocks fork. Only that tells a new fork from one that a good standing has cleared.
#[derive(Default)]
struct Forks {
    first_children: BTreeMap<BlockId, Hash>,
    order: VecDeque<BlockId>,
    /// Each account's latest blocks that two blocks follow.
    latest: BTreeMap<Address, BTreeSet<BlockId>>,
}

impl Forks {
    /// Says whether this child of a block shows a new fork.
    fn note(&mut self, parent: BlockId, child: Hash) -> bool {
        let Some(first) = self.first_children.get(&parent) else {
            self.first_children.insert(parent, child);
            self.order.push_back(parent);
            if self.order.len() > MOST_BLOCKS
                && let Some(oldest) = self.order.pop_front()
            {
                self.first_children.remove(&oldest);
            }
            return false;
        };
        if *first == child {
            return false;
        }
        let latest = self.latest.entry(parent.account).or_default();
        let is_new = latest.insert(parent);
        if latest.len() > Conflict::MOST_AN_ACCOUNT {
            latest.pop_first();
        }
        is_new && latest.contains(&parent)
    }
}

impl Unrooted {
    /// Takes note of what the lattice could not take of some evidence. Says whether that is the first to show some fork.
    pub fn note(&mut self, lattice: &Lattice<impl BlockStore>, evidence: &Verified) -> bool {
        let (forks, mut has_new_fork) = (self.forked.len(), false);
        for run in evidence.runs().iter().filter(|run| run.run().proof.is_some()) {
            let Some(parent) = run.missing_parent(lattice) else { continue };
            self.note_block(lattice, &parent);
            for (id, block) in run.run().blocks(lattice.network()) {
                let is_new = self.note_block(lattice, &id);
                has_new_fork |= block.prev_id().is_some_and(|prev| self.forks.note(prev, id.hash));
                if let Body::Send { to, .. } = block.body
                    && is_new
                    && self.leaves_beyond(lattice, &id).next().is_some()
                {
                    self.replays.insert((id.account, id.seq), to);
                }
            }
        }
        for base in evidence.bases() {
            if let Base::Leaf(_, proof) = base {
                self.note_leaf(lattice, proof.leaf.head);
            }
        }
        has_new_fork || self.forked.len() > forks
    }

    /// The owner's signature covers this block. Says whether it is the first with its sequence number.
    fn note_block(&mut self, lattice: &Lattice<impl BlockStore>, id: &BlockId) -> bool {
        let slot = (id.account, id.seq);
        let held = lattice.account(&id.account).and_then(|account| lattice.winner(account, id.seq));
        let known = self.hashes.get(&slot).copied().or(held.map(|at| lattice.id(at).hash));
        if let Some(hash) = known {
            if hash != id.hash {
                self.forked.insert(id.account);
            }
            return false;
        }
        self.hashes.insert(slot, id.hash);
        self.order.push_back(slot);
        self.revision += 1;
        if self.order.len() > MOST_BLOCKS
            && let Some(oldest) = self.order.pop_front()
        {
            self.hashes.remove(&oldest);
            self.replays.remove(&oldest);
        }
        true
    }

    fn note_leaf(&mut self, lattice: &Lattice<impl BlockStore>, head: BlockId) {
        if lattice.find(&head).is_some() || self.leaves.contains_key(&head) {
            return;
        }
        self.leaves.insert(head, Ref(lattice.len()));
        self.leaf_order.push_back(head);
        if self.leaf_order.len() > MOST_LEAVES
            && let Some(oldest) = self.leaf_order.pop_front()
        {
            self.leaves.remove(&oldest);
        }
    }

    /// For each leaf that has passed a block, and whose head the lattice lacks: the first block that came after that leaf.
    fn leaves_beyond(&self, lattice: &Lattice<impl BlockStore>, id: &BlockId) -> impl Iterator<Item = Ref> {
        let first = BlockId { hash: Hash::default(), ..*id };
        let leaves = self.leaves.range(first..).take_while(|(head, _)| head.account == id.account);
        leaves.filter(move |(head, _)| *head != id && lattice.find(head).is_none()).map(|(_, next)| *next)
    }

    /// The accounts and sequence numbers of so many of the latest blocks.
    pub fn latest(&self, count: usize) -> impl Iterator<Item = (Address, u32)> {
        self.order.iter().rev().take(count).copied()
    }

    /// The highest block that an account is known to have signed, if the lattice lacks it and it is beyond the account's head.
    pub fn later_block(&self, lattice: &Lattice<impl BlockStore>, account: Address) -> Option<BlockId> {
        let (&(_, seq), &hash) = self.hashes.range((account, 0)..=(account, u32::MAX)).next_back()?;
        let id = BlockId { account, seq, hash };
        let is_later = head(lattice, &account).is_none_or(|head| head.seq < seq);
        if is_later && lattice.find(&id).is_none() { Some(id) } else { None }
    }

    /// Whether the owner of this block has a fork that is not cleared, or has signed another block in its place.
    pub fn shows_fork(&self, id: &BlockId, standings: &Standings) -> bool {
        if standings.finding(&id.account).is_some_and(|finding| finding.flag.is_none()) {
            let mut forks = self.forks.latest.get(&id.account).into_iter().flatten();
            return forks.any(|fork| !standings.clears(&Conflict::After(*fork)));
        }
        self.forked.contains(&id.account) || self.hashes.get(&(id.account, id.seq)).is_some_and(|hash| *hash != id.hash)
    }

    /// Whether an earlier leaf of a held block's account ends another branch. The node holds every block before this one.
    fn has_leaf_against(&self, lattice: &Lattice<impl BlockStore>, id: &BlockId) -> bool {
        let mut earlier = self.leaves.range(BlockId { account: id.account, ..BlockId::FIRST }..*id);
        earlier.any(|(head, _)| head.seq < id.seq && lattice.find(head).is_none())
    }

    /// Whether this is a send to `payee` that the node first saw after a leaf which had passed it, or that a leaf contradicts.
    ///
    /// Others are not told of that. A traveller's earlier payment often comes late, as the source of somebody else's money.
    pub fn is_replay_to(&self, lattice: &Lattice<impl BlockStore>, id: &BlockId, payee: &Address) -> bool {
        let first_after_leaf = self.leaves_beyond(lattice, id).min();
        if first_after_leaf.is_none() && !self.has_leaf_against(lattice, id) {
            return false;
        }
        match lattice.find(id) {
            Some(at) => {
                let is_replay = first_after_leaf.is_some_and(|first| at >= first) || self.has_leaf_against(lattice, id);
                is_replay && matches!(lattice.block(at).body, Body::Send { to, .. } if to == *payee)
            }
            None => first_after_leaf.is_some() && self.replays.get(&(id.account, id.seq)) == Some(payee),
        }
    }
}
