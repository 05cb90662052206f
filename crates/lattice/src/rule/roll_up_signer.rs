//! Which ranges of checkpoints the ledger rolls up.
//!
//! **Invariant:** nothing in such a range depends on which of its checkpoints anchored a block. A send that its settled balance
//! covered is still covered when more money is anchored with it. So only these depend on order, and their checkpoints travel singly:
//!
//! - a send that is anchored as `unfunded`, which a forced send is;
//! - late money that a lien keeps back, since that is listed by checkpoint;
//! - a closing;
//! - an `open` that may be beyond its registrar's quota.

use std::ops::{Range, RangeInclusive};

use super::Lattice;
use crate::{Acct, BlockStore, Ref, RollUp, SecretKey};

/// Older checkpoints are only read, and not rolled up. This is twelve days' worth.
const HORIZON: u64 = 1 << 20;

/// Reads the checkpoints that count, from the first on, and signs their roll-ups. The same history gives the same roll-ups.
///
/// Make a new one when [`Lattice::verdict_resets`] changes.
pub struct RollUpSigner {
    /// A roll-up ends at each multiple of this.
    period: u64,
    /// The last checkpoint that has been read.
    passed: u64,
    /// How many of each account's blocks were anchored by then.
    heights: Vec<u32>,
    /// The first checkpoint of the next roll-up, and how many blocks have been anchored from there on.
    first: u64,
    blocks: usize,
}

impl RollUpSigner {
    /// `period` is a multiple of [`RollUp::STEP`], up to [`RollUp::MOST_CHECKPOINTS`].
    pub fn new(period: u64) -> Self {
        Self { period, passed: 0, heights: Vec::new(), first: 1, blocks: 0 }
    }

    /// Whether [`RollUpSigner::advance`] has checkpoints to read.
    pub fn has_work(&self, lattice: &Lattice<impl BlockStore>) -> bool {
        !lattice.is_disputed() && lattice.counts_singly(&self.next_step())
    }

    /// Reads about so many more blocks' checkpoints, and returns the roll-ups that end among them.
    pub fn advance(&mut self, lattice: &Lattice<impl BlockStore>, key: &SecretKey, slice: usize) -> Vec<RollUp> {
        self.heights.resize(lattice.store().addresses() as usize, 0);
        let (mut signed, mut work) = (Vec::new(), 0);
        while work < slice && self.has_work(lattice) {
            let step = self.next_step();
            let (blocks, may_roll_up) = self.read(lattice, &step);
            if !may_roll_up || self.blocks + blocks > RollUp::MOST_BLOCKS {
                signed.extend(self.finish(lattice, key));
            }
            (self.passed, self.blocks) = (*step.end(), self.blocks + blocks);
            if !may_roll_up {
                (self.first, self.blocks) = (self.passed + 1, 0);
            } else if self.passed.is_multiple_of(self.period) {
                signed.extend(self.finish(lattice, key));
            }
            work += RollUp::STEP as usize + blocks;
        }
        signed
    }

    fn next_step(&self) -> RangeInclusive<u64> {
        self.passed + 1..=self.passed + RollUp::STEP
    }

    /// Returns how many blocks these checkpoints anchor, and whether they may be in a roll-up.
    fn read(&mut self, lattice: &Lattice<impl BlockStore>, numbers: &RangeInclusive<u64>) -> (usize, bool) {
        let mut blocks = 0;
        let mut depends_on_order = lattice.withheld_between(self.passed, *numbers.end()).next().is_some();
        for head in numbers.clone().flat_map(|number| lattice.heads_anchored_by(number)) {
            let fields = lattice.fields(head);
            let height = &mut self.heights[fields.account.0 as usize];
            let places = *height..(fields.seq + 1).max(*height);
            (*height, blocks) = (places.end, blocks + places.len());
            depends_on_order |= lattice.depends_on_order(fields.account, places, head);
        }
        let fits = blocks <= RollUp::MOST_BLOCKS && RollUp::may_cover(lattice.network(), numbers);
        (blocks, fits && !depends_on_order)
    }

    /// Ends the next roll-up at the last checkpoint that has been read.
    fn finish(&mut self, lattice: &Lattice<impl BlockStore>, key: &SecretKey) -> Option<RollUp> {
        let numbers = self.first..=self.passed;
        (self.first, self.blocks) = (self.passed + 1, 0);
        if numbers.is_empty() || self.passed + HORIZON < lattice.last_checkpoint().0 {
            return None;
        }
        let hashes = [lattice.counted_hash(numbers.start() - 1)?, lattice.counted_hash(*numbers.end())?];
        let mut heads = Vec::from_iter(lattice.last_heads(numbers.clone()).into_iter().map(|at| lattice.id(at)));
        heads.sort_unstable();
        Some(RollUp::sign(lattice.network(), key, numbers, hashes, &heads))
    }
}

impl<S: BlockStore> Lattice<S> {
    /// Whether it matters which checkpoint anchored these places of an account, of which `head` is the last.
    fn depends_on_order(&self, account: Acct, places: Range<u32>, head: Ref) -> bool {
        let has_short_send = self.shortfall_before(account, places.start) != self.shortfall_before(account, places.end);
        has_short_send || self.is_past_close(head) || places.start == 0 && self.may_exceed_quota(account)
    }
}
