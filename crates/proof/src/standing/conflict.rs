//! Finding conflicts, and proving them to a device that holds nothing else of the account.
//!
//! A conflict is named by the last block that both its branches are shown to share. That is all a device needs to tell
//! whether a standing clears it, and it gives one name to all the pairs of blocks that one fork makes.

use std::collections::BTreeMap;

use kestrel_lattice::{
    Acct, Address, Block, BlockId, BlockStore, Lattice, NamedWinners, Network, second_receive_among,
};
use serde::{Deserialize, Serialize};

use crate::{Builder, Evidence, PartialLattice, Prover, TooLarge, Verified};

/// The most bytes that are spent on showing how two blocks are related. Beyond that the bare pair is shown.
const LINKED_PROOF_BYTES: usize = 16 << 10;
/// So many pairs that are no siblings are traced back to their bases.
const MOST_TRACED_PAIRS: usize = 4;

/// What two blocks with one sequence number, or with one source, prove of their account. The graver of two is
/// the greater, and a later fork is graver, since it takes a later standing to clear.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Conflict {
    /// Both descend from this block. See also [`Conflict::somewhere_in`].
    After(BlockId),
    /// They are receives of one id, and one descends from the other.
    SecondReceive(Address),
}

/// A conflict, and two blocks that make it.
#[derive(Debug, Clone, Copy)]
pub struct ConflictingPair {
    /// The conflict.
    pub conflict: Conflict,
    /// The blocks. Of two receives on one branch, the earlier is first.
    pub blocks: [BlockId; 2],
}

impl Conflict {
    /// The most uncleared conflicts of one account that a device keeps and passes on. With only one, a harmless fork would
    /// hide a later fraud.
    pub const MOST_AN_ACCOUNT: usize = 4;

    /// A conflict of which nothing is known but the account. Any good standing clears it.
    pub fn somewhere_in(account: Address) -> Self {
        Self::After(BlockId { account, ..BlockId::FIRST })
    }

    /// The conflict that a named winner shows. The name does not say which block it follows.
    pub fn before(winner: &BlockId) -> Self {
        Self::After(BlockId { account: winner.account, seq: winner.seq.saturating_sub(1), ..BlockId::FIRST })
    }

    /// Whether the ledger has named its winner. That says all that its proof would.
    pub fn is_named_in(&self, named: &NamedWinners) -> bool {
        matches!(self, Self::After(fork) if named.at(&fork.account, fork.seq.saturating_add(1)).is_some())
    }

    /// Whose it is.
    pub fn account(&self) -> Address {
        match self {
            Self::After(fork) => fork.account,
            Self::SecondReceive(account) => *account,
        }
    }

    /// What it makes of its account while it is not cleared.
    pub fn flag(&self) -> super::Flag {
        match self {
            Self::After(_) => super::Flag::Conflict,
            Self::SecondReceive(_) => super::Flag::Cheat,
        }
    }

    /// The conflicts of an account that some evidence shows all by itself, the gravest first.
    pub fn proved_by(network: &Network, account: Address, evidence: &Verified) -> Vec<Self> {
        let runs = evidence.runs().iter().filter(|run| run.last().account == account);
        let blocks = runs.flat_map(|run| run.run().blocks(network)).collect();
        let mut held = PartialLattice::new(network.clone());
        held.insert(evidence);
        find(&blocks, &held).into_iter().map(|pair| pair.conflict).collect()
    }
}

impl ConflictingPair {
    /// The gravest of an account on a full node, in that order.
    pub fn in_lattice(lattice: &Lattice<impl BlockStore>, account: Acct) -> Vec<Self> {
        let mut pairs = Vec::from_iter(lattice.second_receive(account).map(Self::of_receives));
        for (parent, rivals) in lattice.forks(account).into_iter().rev().take(Conflict::MOST_AN_ACCOUNT - pairs.len()) {
            pairs.push(Self { conflict: Conflict::After(lattice.id(parent)), blocks: rivals.map(|at| lattice.id(at)) });
        }
        pairs
    }

    /// The same on a light wallet.
    pub fn in_partial_lattice(held: &PartialLattice, account: Address) -> Vec<Self> {
        if held.cheating(&account).is_none() {
            return Vec::new();
        }
        find(&held.blocks_of(account).filter_map(|(id, _)| Some((id, held.block(&id)?))).collect(), held)
    }

    fn of_receives(blocks: [BlockId; 2]) -> Self {
        Self { conflict: Conflict::SecondReceive(blocks[0].account), blocks }
    }

    /// Shows the two blocks, with no more of their past than the conflict takes. It is empty if even the blocks do not fit.
    pub fn evidence(&self, prover: &impl Prover) -> Evidence {
        let ([first, second], mut builder) = (&self.blocks, Builder::new(prover, Evidence::MOST_BYTES));
        let parent = |id| prover.block(id).and_then(|block| block.prev_id());
        let mut shown = Err(TooLarge);
        if let Conflict::SecondReceive(_) = self.conflict {
            shown = builder.whole(LINKED_PROOF_BYTES, |builder| builder.add_alone_from(first.seq, second));
        }
        if shown.is_err() && parent(first) != parent(second) {
            shown = builder.whole(LINKED_PROOF_BYTES, |builder| {
                self.blocks.iter().try_for_each(|id| builder.add_links(id).or_else(|_| builder.add_chain(id)))
            });
        }
        if shown.is_err() {
            shown = self.blocks.iter().try_for_each(|id| builder.add_alone(id));
        }
        if shown.is_ok() { builder.finish_message() } else { Evidence::default() }
    }
}

/// The conflicts among some blocks of one account. `held` has those of them that chain back to a base.
fn find(blocks: &BTreeMap<BlockId, Block>, held: &PartialLattice) -> Vec<ConflictingPair> {
    let mut found = Vec::from_iter(second_receive_among(blocks).map(ConflictingPair::of_receives));
    let (mut by_parent, mut by_seq, mut by_source) = (BTreeMap::new(), BTreeMap::new(), BTreeMap::new());
    let mut distant_pairs = Vec::new();
    for (&id, block) in blocks {
        let Some(parent) = block.prev_id() else { continue };
        let sibling = *by_parent.entry(parent).or_insert(id);
        let rival = *by_seq.entry(id.seq).or_insert(id);
        let earlier_receive = block.source_id().and_then(|source| by_source.insert(source, id));
        if sibling != id {
            found.push(ConflictingPair { conflict: Conflict::After(parent), blocks: [sibling, id] });
        } else if let Some(earlier) = earlier_receive {
            distant_pairs.push([earlier, id]);
        } else if rival != id {
            distant_pairs.push([rival, id]);
        }
    }
    for blocks in distant_pairs.into_iter().rev().take(MOST_TRACED_PAIRS) {
        let pair = trace(held, blocks);
        // Whatever clears a later fork clears this one too.
        if found.iter().all(|other| other.conflict < pair.conflict) {
            found.push(pair);
        }
    }
    found.sort_by_key(|pair| std::cmp::Reverse(pair.conflict));
    found.dedup_by_key(|pair| pair.conflict);
    found.truncate(Conflict::MOST_AN_ACCOUNT);
    found
}

/// What leaves show of two conflicting blocks, when the blocks between them may be missing.
fn trace(held: &PartialLattice, blocks: [BlockId; 2]) -> ConflictingPair {
    let [first, second] = blocks;
    if held.leads_to(&first, &second) {
        return ConflictingPair::of_receives(blocks);
    }
    // Anchored blocks form one chain, so the earlier of two is an ancestor of the later.
    let last_anchored = |id| held.lineage(id).find(|id| held.is_anchored(id));
    let conflict = match last_anchored(first).min(last_anchored(second)) {
        Some(ancestor) if ancestor.seq < first.seq => Conflict::After(ancestor),
        _ => Conflict::somewhere_in(first.account),
    };
    ConflictingPair { conflict, blocks }
}
