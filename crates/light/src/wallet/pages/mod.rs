//! How a light wallet reads a stretch of a chain that it cannot hold as evidence.
//!
//! A block's id names every block before it. So a stretch is fetched a page at a time from the top down, no page needs a
//! signature, and nothing rests on the word of the node that sent it. [`PageReader`] has the place of every reading.
//!
//! | Module | Reads |
//! |---|---|
//! | `gap` | the owner's anchored blocks that a lost or old disk has hidden. Its place is in the log, and anybody may bring a page |
//! | `descent` | her unsettled blocks, when only the last has a signature |
//! | `branches` | a branch that has lost, hers or a payer's |
//! | `backfill` | what her restored history still lacks about settled payments to her |
//!
//! `lookups` and `lost_pages` use the same reader.

mod backfill;
mod branches;
mod descent;
mod gap;
mod reader;

use kestrel_lattice::{BlockId, Keyring, Run};
use kestrel_proof::Evidence;
use kestrel_sync::Clock;

pub(super) use self::backfill::Backfill;
pub use self::reader::Gap;
pub(super) use self::reader::{PageReader, Purpose, Reading, Retry, take_run};
use super::LightWallet;
use super::lost_pages::PAGE_BLOCKS;
use super::queries::Asked;
use crate::Item;

/// The pages that a report has brought.
#[derive(Default)]
pub(super) struct Pages {
    of_gap: Vec<Run>,
    /// Those that were asked for, each after its last block.
    asked: Vec<(Purpose, BlockId, Option<Run>)>,
    report_bytes: usize,
}

impl LightWallet {
    /// A query for the next pages of one purpose. It has no wants if there are none.
    pub(super) fn ask_for_pages(&self, clock: &Clock, purpose: Purpose) -> Asked {
        let wants = match self.holdable_branch() {
            Some(want) if purpose == Purpose::OwnBranch => vec![want],
            _ if purpose == Purpose::Errand => self.pages.next_wants(clock, purpose, PAGE_BLOCKS),
            _ => self.pages.next_wants(clock, purpose, self.config.light_page_blocks),
        };
        Asked { pages: wants.iter().map(|want| (purpose, want.item)).collect(), wants, ..Asked::default() }
    }

    /// Takes the pages out of a report's evidence, so that they are not held.
    pub(super) fn take_pages(&self, asked: Option<&Asked>, evidence: &mut Evidence) -> Pages {
        let (network, report_bytes) = (self.held().network(), evidence.bytes());
        let mut pages = Pages { of_gap: self.take_gap_pages(evidence), asked: Vec::new(), report_bytes };
        let Some(asked) = asked else { return pages };
        let descent = self.descent_want().filter(|want| asked.wants.contains(want) && evidence.fits_message());
        for (purpose, item) in asked.pages.iter().copied().chain(descent.map(|want| (Purpose::Descent, want.item))) {
            match item {
                Item::Tail(last, _) => {
                    let is_believed = purpose != Purpose::OwnBranch || self.is_own_branch_signed(last, evidence);
                    let page = take_run(network, evidence, &last);
                    pages.asked.push((purpose, last, if is_believed { page } else { None }));
                }
                Item::Chain(tip) => pages.asked.push((purpose, tip, None)),
                _ => {}
            }
        }
        pages
    }

    /// Reads them. The rest of the report must be held first, since its leaves say what the pages mean.
    pub(super) fn read_pages(&mut self, clock: &Clock, pages: Pages) {
        self.read_gap_pages(clock, &pages.of_gap);
        let is_empty = pages.asked.iter().all(|(.., page)| page.is_none());
        let has_shortcut = !self.queries.shortcut.has_failed(clock);
        for (purpose, last, page) in pages.asked {
            let Some(mut reading) = self.pages.take(purpose, last) else { continue };
            match (purpose, page) {
                (Purpose::OwnBranch | Purpose::PayersBranch, Some(page)) => self.read_branch(clock, reading, &page),
                // The nearest node may lack a branch that a certified one has named, and no statement comes twice. A repeat goes to the gateway.
                (Purpose::OwnBranch, None)
                    if has_shortcut && !reading.retry.is_repeat() && !self.held().holds(&last) =>
                {
                    reading.retry.put_off(clock);
                    self.pages.resume(purpose, reading);
                }
                (Purpose::Descent, Some(page)) => self.descend(clock, reading, &page),
                (Purpose::Descent, None) => self.pages.resume(purpose, reading),
                (Purpose::Search, page) => self.search_page(clock, reading, page, pages.report_bytes),

                (Purpose::OldPayment, Some(page)) => self.list_old_payment(last, &page),
                // A report that has some may have had no room for the rest.
                (Purpose::OldPayment, None) if !is_empty => self.pages.resume(purpose, reading),
                (Purpose::Errand, page) => self.keep_fetched_page(last, page),
                (Purpose::OwnBranch | Purpose::PayersBranch | Purpose::OldPayment, None)
                | (Purpose::HiddenClaims, _) => {}
            }
        }
    }
}
