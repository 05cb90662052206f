//! Reports of lost phones, as the agency's chain records them.
//!
//! Invariant: a report that the chain has stops the agency's payments to that phone until the chain has its withdrawal, whatever
//! becomes of the office's books. Each is a cent from the agency to itself, under an [encrypted](crate::name_key) name. Both only
//! accumulate, so their order does not matter, and a fork has them signed again like any named payment.

use std::collections::BTreeSet;

use kestrel_lattice::{Address, BlockStore, Lattice};

use crate::name_key::LOST_PHONE;
use crate::names::{AgencyRecord, NameIndex, NamedOrder, Series};

/// A series holds its kind, so many bytes of the account, the source and the revision.
const ACCOUNT_BYTES: usize = 11;

/// That one phone is lost, and who has said so.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Report {
    /// The phone's account.
    pub account: Address,
    /// A hash of the replacement's address, of the proposal to close the account, or of a word for the order to do so.
    pub source: [u8; 8],
    /// It grows with each change that a person makes to the records of the two phones. Only books that have a later change can
    /// withdraw the report.
    pub revision: u32,
}

/// What the chain can say of a report. The number is its payment's ordinal.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Step {
    /// It has been made.
    Made = 0,
    /// The books have shown that it no longer holds.
    Withdrawn = 1,
}

/// What the office's books say.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct LostPhones {
    /// The reports that hold.
    pub open: BTreeSet<Report>,
    /// Those on the chain that a person has ended since. One that the books merely lack is in neither set.
    pub ended: BTreeSet<Report>,
}

impl Report {
    /// `source` is any text that stays the same for one report.
    pub fn new(account: Address, source: &str) -> Self {
        Self { account, source: Self::source_of(source), revision: 0 }
    }

    /// What stands for that text in a report.
    pub fn source_of(text: &str) -> [u8; 8] {
        let hash = blake3::derive_key("kestrel 2027 report of a lost phone", text.as_bytes());
        std::array::from_fn(|at| hash[at])
    }

    /// The reports that the chain has, and has not withdrawn, of the accounts that are known and open.
    pub fn on_chain(index: &NameIndex, lattice: &Lattice<impl BlockStore>) -> Vec<Self> {
        let mut reports = Vec::new();
        for (series, _) in index.last_ordinals(LOST_PHONE).filter(|(_, last)| *last == Step::Made as u32) {
            let (start, rest) = series.0[1..].split_at(ACCOUNT_BYTES);
            let source: [u8; 8] = std::array::from_fn(|at| rest[at]);
            let revision = u32::from_be_bytes(std::array::from_fn(|at| rest[source.len() + at]));
            for account in lattice.accounts_starting(start).map(|account| lattice.address(account)) {
                if account.0.starts_with(start) && !lattice.is_closed(&account) {
                    reports.push(Self { account, source, revision });
                }
            }
        }
        reports
    }

    /// The order that records a step, unless the chain has it.
    pub fn order(&self, record: &AgencyRecord<impl BlockStore>, step: Step, minute: u32) -> Option<NamedOrder> {
        record.record_order(self.series(), step as u32, minute)
    }

    fn series(&self) -> Series {
        let bytes =
            [&[LOST_PHONE], &self.account.0[..ACCOUNT_BYTES], &self.source, &self.revision.to_be_bytes()].concat();
        Series(bytes.try_into().expect("the parts add up to 24 bytes"))
    }
}
