//! Which households are excluded or erased, as the agency's chain records that.
//!
//! Invariant: of the steps that the chain and the office's books have for an account, the highest holds. So books that are old
//! can tell that they are, with no calendar. Each step is recorded like a [report of a lost phone](crate::lost_phones).

use std::collections::BTreeMap;

use kestrel_lattice::{Address, BlockStore, Lattice};

use crate::name_key::EXCLUSION;
use crate::names::{AgencyRecord, NameIndex, NamedOrder, Series};

/// As much of an address as a series has.
pub type AddressStart = [u8; 20];

/// An account's exclusions and their ends are numbered in turn, from 0 for its first exclusion. Its erasure comes after them all.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct ExclusionStep(pub u32);

impl ExclusionStep {
    /// Its details are erased, which excludes it too.
    pub const ERASED: Self = Self(u32::MAX - 1);

    /// Whether the account gets no grants after it.
    pub fn excludes(self) -> bool {
        self.0.is_multiple_of(2)
    }

    /// The step that follows an account's last one, if it has any.
    pub fn after(last: Option<Self>) -> Self {
        Self(last.map_or(0, |last| last.0.saturating_add(1)))
    }

    /// The order that records it for an account, unless the chain has it.
    pub fn order(self, record: &AgencyRecord<impl BlockStore>, account: &Address, minute: u32) -> Option<NamedOrder> {
        let mut series = Series([0; _]);
        series.0[0] = EXCLUSION;
        series.0[1..=size_of::<AddressStart>()].copy_from_slice(&start_of(account));
        record.record_order(series, self.0, minute)
    }
}

/// What the chain has.
#[derive(Debug, Clone, Default)]
pub struct RecordedExclusions {
    /// The last step of each account.
    pub steps: BTreeMap<AddressStart, ExclusionStep>,
    /// The same for those that are excluded and that the lattice knows, by their whole addresses.
    pub excluded: BTreeMap<Address, ExclusionStep>,
}

impl RecordedExclusions {
    /// Reads it.
    pub fn on_chain(index: &NameIndex, lattice: &Lattice<impl BlockStore>) -> Self {
        let mut recorded = Self::default();
        for (series, last) in index.last_ordinals(EXCLUSION) {
            let (start, step): (AddressStart, _) = (std::array::from_fn(|at| series.0[1 + at]), ExclusionStep(last));
            recorded.steps.insert(start, step);
            for account in lattice.accounts_starting(&start).map(|account| lattice.address(account)) {
                if step.excludes() && start_of(&account) == start {
                    recorded.excluded.insert(account, step);
                }
            }
        }
        recorded
    }
}

/// The part of an address that the chain has.
pub fn start_of(account: &Address) -> AddressStart {
    std::array::from_fn(|at| account.0[at])
}
