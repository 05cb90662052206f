//! The pages of anchored blocks that a wallet carries for an owner who has lost her chain, and has no route to a full node.
//!
//! She must read them all before she signs (see `gap`). A page needs no signature, since its owner knows the hash of its last
//! block. A walker fetches the pages from that block downwards, and they go back as any errand's results do.

use std::collections::VecDeque;

use kestrel_lattice::{BlockId, Body, Keyring, Network, Run};
use kestrel_proof::Evidence;
use kestrel_sync::Clock;

use super::pages::{Purpose, take_run};
use super::{LightWallet, Record};
use crate::Item;

/// A page has so many blocks at most.
pub(super) const PAGE_BLOCKS: u16 = 512;
/// So many pages are fetched on one visit to the ledger, and kept. As many again are kept of those that neighbours have
/// supplied, which may be made up. The oldest gives way.
const MOST_PAGES: usize = 32;

#[derive(Default)]
pub(super) struct LostPages {
    /// Each after the id of its last block.
    pages: VecDeque<(BlockId, Run)>,
    relayed: VecDeque<(BlockId, Run)>,
    /// How many pages have been asked for since the ledger came in reach.
    fetched: usize,
}

impl LostPages {
    pub fn add(&mut self, last: BlockId, page: Run, is_relayed: bool) {
        let pages = if is_relayed { &mut self.relayed } else { &mut self.pages };
        pages.retain(|(other, _)| *other != last);
        if pages.len() == MOST_PAGES {
            pages.pop_front();
        }
        pages.push_back((last, page));
    }

    /// The blocks of a page up to this one.
    fn up_to(&self, network: &Network, id: &BlockId) -> Option<Run> {
        let spanning = self
            .pages
            .iter()
            .chain(&self.relayed)
            .filter(|(last, page)| last.account == id.account && (page.seq..=last.seq).contains(&id.seq));
        for (last, page) in spanning {
            let bodies = page.bodies[..=(id.seq - page.seq) as usize].to_vec();
            let run = Run { bodies, proof: None, ..*page };
            if last == id || run.last_id(network).is_ok_and(|last| last == *id) {
                return Some(run);
            }
        }
        None
    }

    /// This block, and the one before each page that is held on the way down from it. The last is that of the first page not held.
    fn descent(&self, network: &Network, from: BlockId) -> Vec<BlockId> {
        std::iter::successors(Some(from), |id| self.up_to(network, id)?.prev_id()).collect()
    }

    pub fn may_fetch(&self) -> bool {
        self.fetched < MOST_PAGES
    }

    pub fn is_empty(&self) -> bool {
        self.pages.is_empty() && self.relayed.is_empty()
    }

    pub fn records(&self) -> impl Iterator<Item = Record> {
        let fetched = self.pages.iter().map(|(last, page)| Record::LostPage(*last, page.clone(), false));
        fetched.chain(self.relayed.iter().map(|(last, page)| Record::LostPage(*last, page.clone(), true)))
    }
}

/// The walker, at the ledger.
impl LightWallet {
    /// Notes that an owner lacks her chain from this block down, or from her leaf if it is her `open`.
    pub(super) fn plan_pages(&mut self, lacking: BlockId) {
        let head = self.held().leaves(&lacking.account).next().map(|proof| proof.leaf.head);
        let Some(first) = (if lacking.seq == 0 { head } else { Some(lacking) }) else { return };
        let next = *self.lost_pages.descent(self.held().network(), first).last().expect("it has the first");
        if self.pages.readings(Purpose::Errand).count() < MOST_PAGES {
            self.pages.plan(Purpose::Errand, next, 0);
        }
    }

    /// The rest of that chain goes to the back of the queue, so that the chains take turns.
    pub(super) fn keep_fetched_page(&mut self, last: BlockId, page: Option<Run>) {
        self.lost_pages.fetched += 1;
        if let Some(before) = page.and_then(|page| self.keep_page(last, page, false)).filter(|before| before.seq > 0) {
            self.plan_pages(before);
        }
    }

    /// The ledger is out of reach, so a visit is over.
    pub(super) fn end_page_fetching(&mut self) {
        if !self.lost_pages.may_fetch() {
            self.pages.cancel(Purpose::Errand);
        }
        self.lost_pages.fetched = 0;
    }

    /// Returns the block before the page.
    fn keep_page(&mut self, last: BlockId, page: Run, is_relayed: bool) -> Option<BlockId> {
        let page = Run { proof: None, ..page };
        // An `open` is far larger than any other block, and belongs in no page.
        if page.bodies.len() > PAGE_BLOCKS.into() || page.bodies.iter().any(|body| matches!(body, Body::Open(_))) {
            return None;
        }
        let before = page.prev_id();
        self.records.push(Record::LostPage(last, page.clone(), is_relayed));
        self.lost_pages.add(last, page, is_relayed);
        self.errand_lists.note_page();
        before
    }
}

/// On the way back.
impl LightWallet {
    /// The pages that it can supply from this block down. It may hold the first blocks as evidence.
    pub(super) fn page_offers(&self, lacking: BlockId) -> Vec<Item> {
        let mut ends = self.lost_pages.descent(self.held().network(), lacking);
        if ends.len() > 1 || !self.held().holds(&lacking) {
            ends.pop();
        }
        ends.into_iter().map(|last| Item::Tail(last, PAGE_BLOCKS)).collect()
    }

    /// Whether its owner, or one on its lists, may lack the page that ends at this block, and it has no such page.
    pub(super) fn wants_page(&self, last: &BlockId) -> bool {
        if last.account == self.me {
            return self.payments.memory.lacking().is_some_and(|lacking| last.seq <= lacking.seq);
        }
        self.errand_lists.lacking(last.account).any(|lacking| last.seq <= lacking.seq)
            && self.lost_pages.up_to(self.held().network(), last).is_none()
    }

    pub(super) fn page_evidence(&self, last: &BlockId) -> Option<Evidence> {
        self.lost_pages.up_to(self.held().network(), last).map(Evidence::of_run)
    }

    /// Takes a page out of a neighbour's evidence, if it follows from a block that is known to be lacking.
    pub(super) fn take_supplied_page(&mut self, clock: &Clock, last: BlockId, evidence: &mut Evidence) {
        if last.account == self.me {
            return self.read_gap(clock, evidence);
        }
        let is_next = |lacking| self.lost_pages.descent(self.held().network(), lacking).last() == Some(&last);
        if self.errand_lists.lacking(last.account).any(is_next)
            && let Some(page) = take_run(self.held().network(), evidence, &last)
        {
            self.keep_page(last, page, true);
        }
    }
}
