//! How much of her own chain the owner of a light wallet remembers, and so whether she can be sure that she has not
//! claimed a send. Two receives of one send would brand her a cheat.
//!
//! A wallet that has lost its disk starts again from a leaf, which hides her earlier blocks. Those are a [`Gap`], which she
//! reads before she signs again. Until then she is sure only of a send that her own leaf lists as unclaimed, or that a leaf
//! of its payer, at least as new, ends before.
//!
//! The history has no room for every claim. But the wallet remembers how far along each payer's chain the claims outside the
//! history reach, so any later send of that payer's is known to be new, however old its proof is.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use kestrel_lattice::{Address, BlockId, Keyring};
use kestrel_proof::{PartialLattice, Prover};

use super::Gap;

/// Stands for a leaf that has not been seen yet.
const NO_ROOT: u64 = u64::MAX;
/// A statement names 32 rejected payments. An older one is listed again only if a client asks for it.
const MOST_FORGOTTEN_REJECTIONS: usize = 256;

pub(super) struct Memory {
    /// Her history reflects her chain up to this block.
    pub read_to: BlockId,
    /// She remembers every claim of a send that was not yet anchored at the root with this number.
    pub since: u64,
    /// The latest block that she must get back before she reads on.
    pub missing: Option<BlockId>,
    /// The blocks before `read_to` that her history does not reflect after all.
    pub gap: Option<Gap>,
    /// By payer, the highest sequence number of a send that she has claimed in a gap, or that her history has forgotten.
    /// None if her log had left out claims before it began to record this.
    pub claimed_up_to: Option<BTreeMap<Address, u32>>,
    /// The latest unclaimed payments that her history has forgotten, so that they are not listed as news again.
    pub forgotten_rejections: VecDeque<BlockId>,
}

/// What she has learned of her own chain.
#[derive(Default)]
pub(super) struct Reading {
    /// Her blocks that are new to her history, in order.
    pub blocks: Vec<BlockId>,
    /// Whether there are blocks before those that she will never hold.
    pub has_skipped: bool,
    /// The sources of her anchored receives that still wait, each with her leaf's head in place of the receive.
    pub waiting: Vec<(BlockId, BlockId)>,
}

impl Memory {
    pub fn new(open: BlockId) -> Self {
        Self {
            read_to: open,
            since: 0,
            missing: None,
            gap: None,
            claimed_up_to: None,
            forgotten_rejections: VecDeque::new(),
        }
    }

    /// A new ledger key has voided leaves that she has relied on.
    pub fn start_again(&mut self, open: BlockId) {
        (self.read_to, self.since, self.missing, self.gap) = (open, NO_ROOT, None, None);
    }

    /// The block of hers that she must be shown next. She signs nothing while there is one.
    pub fn lacking(&self) -> Option<BlockId> {
        self.missing.or(self.gap.map(|gap| gap.last))
    }

    /// Whether she would remember having claimed this send.
    pub fn would_remember(&self, held: &PartialLattice, send: &BlockId) -> bool {
        let ends_before =
            |proof: &kestrel_proof::AccountProof| proof.number >= self.since && proof.leaf.head.seq < send.seq;
        self.missing.is_none() && (self.since == 0 || held.leaves(&send.account).any(ends_before))
    }

    /// Whether she has read her whole chain, and any claim of this send would therefore be in her history.
    pub fn follows_old_claims(&self, send: &BlockId) -> bool {
        let Some(claimed_up_to) = &self.claimed_up_to else { return false };
        let has_read_all = self.lacking().is_none() && self.since != NO_ROOT;
        has_read_all && claimed_up_to.get(&send.account).is_none_or(|seq| *seq < send.seq)
    }

    /// Takes note of claims that her history may not keep. Each is named by its send's account and sequence number.
    pub fn note_old_claims(&mut self, claims: &[(Address, u32)]) {
        let Some(claimed_up_to) = &mut self.claimed_up_to else { return };
        for &(payer, seq) in claims {
            let highest = claimed_up_to.entry(payer).or_default();
            *highest = seq.max(*highest);
        }
    }

    pub fn forget_rejection(&mut self, send: BlockId) {
        if self.forgotten_rejections.len() == MOST_FORGOTTEN_REJECTIONS {
            self.forgotten_rejections.pop_front();
        }
        self.forgotten_rejections.push_back(send);
    }

    /// She no longer remembers a payment that was over by the root with this number.
    pub fn forget(&mut self, closed_at: u64) {
        self.since = self.since.max(closed_at);
    }

    /// Reads on to her head, once she holds the last `tail_blocks` up to her leaf.
    pub fn read(&mut self, held: &PartialLattice, tail_blocks: u16) -> Reading {
        let me = self.read_to.account;
        let (head, leaf) = (held.head(&me).unwrap_or(self.read_to), held.leaves(&me).next());
        let mut reading = Reading::default();
        self.missing = None;
        if head != self.read_to {
            let is_extension =
                held.lineage(head).take_while(|id| id.seq >= self.read_to.seq).any(|id| id == self.read_to);
            let read: BTreeSet<BlockId> =
                held.lineage(self.read_to).take(if is_extension { 1 } else { usize::MAX }).collect();
            reading.blocks = held.lineage(head).take_while(|id| id.seq > 0 && !read.contains(id)).collect();
            if let Some(&lacking) = reading.blocks.last()
                && !held.holds(&lacking)
            {
                reading.blocks.pop();
                if lacking.seq + u32::from(tail_blocks) > held.newest(&me).map_or(0, |base| base.head.seq) {
                    self.missing = Some(lacking);
                    return Reading::default();
                }
                (self.since, reading.has_skipped) = (NO_ROOT, true);
                self.gap = Gap::between(self.last_read_anchor(held), lacking);
            }
            reading.blocks.reverse();
            self.read_to = head;
        }
        if let Some(proof) = leaf {
            reading.waiting = proof.leaf.waiting.items().map(|waiting| (waiting.source, proof.leaf.head)).collect();
            // A receive that waits is a claim too, and later leaves will no longer show it.
            if self.since == NO_ROOT && proof.leaf.waiting.is_complete() {
                self.since = proof.number;
            }
        }
        reading
    }

    /// The sequence number up to which her history is known to reflect the anchored chain, and not a branch that has lost.
    fn last_read_anchor(&self, held: &PartialLattice) -> u32 {
        if let Some(gap) = self.gap {
            return gap.after;
        }
        let mut heads = held.leaves(&self.read_to.account).map(|proof| proof.leaf.head);
        heads.find(|head| held.leads_to(head, &self.read_to)).map_or(0, |head| head.seq)
    }
}
