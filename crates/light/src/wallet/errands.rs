//! The leaves that a wallet fetches for others when it next reaches the ledger.
//!
//! A walker fetches the leaf of every block that she carries, and of every account in her [lists](super::errand_lists). That leaves
//! out a neighbour whose block is older than the walker's own leaf of that account, and who needs the blocks between the two.

use std::collections::VecDeque;
use std::time::Duration;

use kestrel_lattice::{Address, BlockId, Keyring};
use kestrel_sync::{Clock, Meter, Timer};

use super::pages::Purpose;
use super::queries::Asked;
use super::{LightWallet, Record};
use crate::{Destination, Exchange, Item, Want};

/// So many errands are remembered. The oldest gives way.
const MOST_ERRANDS: usize = 256;
/// So many go in one query, so that the report has room for their leaves.
const ERRANDS_A_QUERY: usize = 8;
/// One neighbour's offers may add so many at once, and as many in a day. An offer proves nothing, and may be made up.
const ERRANDS_A_NEIGHBOUR: u32 = 16;

pub(super) struct Errands {
    /// Of each block's account the newest leaf is wanted, and the blocks between the two.
    open: VecDeque<BlockId>,
    offered_by: Meter,
    /// Since when the wallet has been cut off with a neighbour's list.
    listed_since: Option<Duration>,
}

impl Errands {
    pub fn new() -> Self {
        let offered_by = Meter::new(ERRANDS_A_NEIGHBOUR, Duration::from_hours(24) / ERRANDS_A_NEIGHBOUR);
        Self { open: VecDeque::new(), offered_by, listed_since: None }
    }

    pub fn add(&mut self, id: BlockId) {
        if self.open.len() == MOST_ERRANDS {
            self.open.pop_front();
        }
        self.open.push_back(id);
    }

    /// Returns whether there was such an errand.
    pub fn remove(&mut self, id: &BlockId) -> bool {
        let Some(index) = self.open.iter().position(|errand| errand == id) else { return false };
        self.open.remove(index);
        true
    }

    pub fn has(&self, id: &BlockId) -> bool {
        self.open.contains(id)
    }

    pub fn is_empty(&self) -> bool {
        self.open.is_empty()
    }

    pub fn records(&self) -> impl Iterator<Item = Record> {
        self.open.iter().copied().map(Record::Errand)
    }
}

impl LightWallet {
    /// A neighbour has offered a block that is older than the wallet's own leaf of that account.
    pub(super) fn add_errand_for_offer(&mut self, clock: &Clock, from: Address, id: BlockId) {
        // With the ledger in reach, the neighbour can ask by itself.
        if self.reaches_ledger() || self.errands.has(&id) {
            return;
        }
        if self.errands.offered_by.take(clock.now(), from) {
            self.errands.add(id);
            self.records.push(Record::Errand(id));
        }
    }

    /// Drops the errands for neighbours who have come in reach of the ledger together with this wallet. If all have, it needs
    /// no leaf for the blocks that it has offered them either. Call it after [`LightWallet::follow`].
    pub fn drop_needless_errands(&mut self, clock: &Clock, exchange: &Exchange) {
        if !self.reaches_ledger() {
            if !self.errand_lists.is_empty() {
                self.errands.listed_since.get_or_insert(clock.now());
            }
            return self.end_page_fetching();
        }
        let listed_since = self.errands.listed_since.take();
        if self.errand_lists.is_empty() {
            return;
        }
        for (_, neighbour) in exchange.light_links() {
            self.drop_errand_lists_of(neighbour);
        }
        // Nobody was left behind. A whole village would otherwise fetch each other's leaves, and fill its road for a minute.
        // Lists that have only just come do not show that: a wallet gives none until it has been cut off for a while.
        let were_kept = listed_since.is_some_and(|since| clock.now() >= since + Timer::LongestCheck.period());
        if were_kept && self.errand_lists.is_empty() {
            self.spreading.forget_all_from_afar();
        }
    }

    /// What the next query asks for.
    pub(super) fn ask_for_errands(&self, clock: &Clock) -> Asked {
        if !self.reaches_ledger() {
            return Asked::default();
        }
        let want = |id: BlockId| Want { item: Item::Leaf(id), known: if id.seq == 0 { None } else { Some(id) } };
        // The blocks up to a leaf can fill a report, and the node then leaves out the wants after them.
        let listed = self.errand_lists.accounts().map(|account| self.held().network().open_id(account));
        let mut wants = Vec::new();
        for want in listed.chain(self.errands.open.iter().copied()).map(want) {
            if wants.len() == ERRANDS_A_QUERY {
                break;
            }
            if !wants.contains(&want) {
                wants.push(want);
            }
        }
        if wants.is_empty() && self.lost_pages.may_fetch() {
            return self.ask_for_pages(clock, Purpose::Errand);
        }
        Asked { wants, ..Asked::default() }
    }

    /// A query with these wants has been answered. If that was in vain, the next meeting brings the errand again.
    pub(super) fn finish_errands(&mut self, wants: &[Want]) {
        for want in wants {
            let Item::Leaf(id) = want.item else { continue };
            if id.seq == 0 {
                Vec::from_iter(self.errand_lists.lacking(id.account)).into_iter().for_each(|it| self.plan_pages(it));
            }
            if self.end_errand(id) {
                self.spreading.note_from_afar(id.account);
            }
        }
    }

    fn end_errand(&mut self, id: BlockId) -> bool {
        let was_open = self.remove_errand(&id);
        if was_open {
            self.records.push(Record::ErrandEnded(id));
        }
        was_open
    }

    /// Returns whether there was such an errand, of its own or in a neighbour's list.
    pub(super) fn remove_errand(&mut self, id: &BlockId) -> bool {
        let was_listed = id.seq == 0 && self.errand_lists.remove(&id.account);
        self.errands.remove(id) || was_listed
    }

    /// Whether a node that reaches the ledger has lately answered, and a route to it is still claimed.
    pub(super) fn reaches_ledger(&self) -> bool {
        self.reach.proved == Some(Destination::Ledger)
    }
}
