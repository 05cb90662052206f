//! The blocks that a light wallet keeps as a witness: when it takes one on, when it asks about one, and when it releases one.

use kestrel_lattice::{Address, BlockId, Keyring};
use kestrel_proof::Evidence;
use kestrel_sync::{Clock, Timer};
use kestrel_wallet::Keeping;

use super::{LightWallet, Record};
use crate::Router;

impl LightWallet {
    /// Whether the chain from its newest base up to this block could never fit, so that fetching it would be in vain.
    pub fn is_too_long_to_keep(&self, id: &BlockId) -> bool {
        self.holdings.is_too_long_to_witness(id, &self.config)
    }

    /// Binds itself to keep a held block and its chain as a witness, if there is room.
    pub fn keep(&mut self, clock: &Clock, id: BlockId) -> Keeping {
        // A block that a certified node has called final would be released at once, so it needs no room.
        if self.held().is_anchored(&id) || self.watches.is_called_final(&id) || self.holdings.is_witnessed(&id) {
            return Keeping::Kept;
        }
        let Some(bytes) = self.holdings.bytes_to_witness(&id, &self.config) else { return Keeping::Full };
        self.holdings.add_witnessed(id, bytes);
        self.records.push(Record::Witnessed(id, bytes));
        self.watch(clock, id);
        // Congestion does not put this off, since its owner may be about to start elsewhere on an old disk.
        self.watches.add(id, clock.now() + Timer::OthersBlock.period(), false);
        self.spreading.note_unconfirmed(clock, id.account);
        Keeping::Kept
    }

    /// Whether this is a witnessed block whose owner is not a neighbour. She may have lost it, and cannot ask this wallet.
    pub(super) fn is_witnessed_for_absent_owner(&self, id: &BlockId) -> bool {
        self.holdings.is_witnessed(id) && !self.contacts.is_neighbour(&id.account)
    }

    /// The witnessed blocks that no gateway has confirmed, although it is time for the wallet to ask about them.
    pub fn undelivered_witnessed(&self, clock: &Clock) -> Vec<BlockId> {
        let is_undelivered = |id: &BlockId| {
            let Some(watch) = self.watches.get(id).filter(|watch| !watch.is_at_gateway) else { return false };
            watch.standing.is_some() || self.watches.is_due(clock.now(), id)
        };
        self.holdings.witnessed().copied().filter(is_undelivered).collect()
    }

    /// A witnessed block that the node may lack is due as soon as its owner has gone.
    pub(super) fn follow_neighbours(&mut self, clock: &Clock, router: &Router) {
        let gone = self.contacts.follow_neighbours(router);
        if gone.is_empty() {
            return;
        }
        for account in &gone {
            self.forget_supplier(clock, account);
        }
        for id in self.holdings.witnessed() {
            let has_gone = gone.contains(&id.account);
            if has_gone && self.watches.get(id).is_some_and(|watch| watch.theirs().is_none() && watch.repeats == 0) {
                self.watches.add(*id, clock.now(), false);
            }
        }
    }

    /// The last gateway may have failed before it uploaded what it had confirmed, so a new one is asked about that at once.
    pub(super) fn follow_gateway(&mut self, clock: &Clock, router: &Router) {
        self.watches.can_settle = router.route().is_some_and(|route| route.gateway().is_some());
        if !self.contacts.follow_gateway(router) {
            return;
        }
        for id in self.holdings.witnessed() {
            if let Some(mut watch) = self.watches.get(id).copied()
                && watch.is_at_gateway
            {
                watch.is_at_gateway = false;
                self.watches.set(*id, watch, clock.now());
            }
        }
    }

    /// The signed runs of each witnessed chain that has lost its base, and of each confirmed send.
    pub fn unrooted(&self) -> impl Iterator<Item = &Evidence> {
        self.holdings.unrooted().values().chain(self.confirmations.signed_sends().values())
    }

    /// Those of one block, if they are all that the wallet can deliver of it.
    pub(super) fn unrooted_runs(&self, id: &BlockId) -> Option<&Evidence> {
        let confirmed = if self.held().holds(id) { None } else { self.confirmations.signed_sends().get(id) };
        self.holdings.unrooted().get(id).or(confirmed)
    }

    /// An account's highest such block, with as many of its last runs as fit in a message.
    pub fn unrooted_tip(&self, account: Address) -> Option<(BlockId, Evidence)> {
        let all = self.holdings.unrooted().iter().chain(self.confirmations.signed_sends());
        let (id, runs) = all.filter(|(id, _)| id.account == account).max_by_key(|(id, _)| **id)?;
        let evidence = if runs.fits_message() { runs.clone() } else { runs.page(runs.runs.last()?) };
        Some((*id, evidence))
    }

    /// If a witnessed block's chain has lost its base: the page of it that follows the one delivered last, and its end.
    pub(super) fn unrooted_page(&self, id: &BlockId, delivered: Option<BlockId>) -> Option<(BlockId, Evidence)> {
        let runs = self.unrooted_runs(id)?;
        let run = runs.runs.iter().find(|run| delivered.is_none_or(|end| run.seq > end.seq))?;
        let last = run.last_id(self.held().network()).ok()?;
        // The last run goes on to the block that has its proof.
        Some((if last.seq < id.seq { last } else { *id }, runs.page(run)))
    }

    pub(super) fn release_witnessed_if(&mut self, is_over: impl Fn(&Self, &BlockId) -> bool) {
        for id in Vec::from_iter(self.holdings.witnessed().copied().filter(|id| is_over(self, id))) {
            self.holdings.release_witnessed(&id);
            self.records.push(Record::Released(id));
        }
    }
}
