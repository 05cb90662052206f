//! One account's owner: what she has signed, and what she would sign next.

mod advising;
mod authorship;
mod batching;
mod chain;
mod declaring;
mod incomes;
mod losses;
mod named;
mod neighbours;
mod own_claims;
mod recoveries;
mod refunding;
mod repaying;
mod retries;
mod sales;
mod signing;
mod tally;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use kestrel_lattice::{Address, Block, BlockId, Body, Domain, Network, Run, SecretKey, Signed};

use self::authorship::Authorship;
use self::batching::Batching;
pub use self::batching::MOST_IN_BATCH;
pub(crate) use self::batching::day_of;
use self::incomes::Incomes;
pub use self::incomes::{Arrived, Served};
use self::losses::Losses;
pub use self::own_claims::OwnClaims;
use self::repaying::OwnDebts;
use self::retries::Retries;
pub use self::sales::SalePaid;
use self::sales::Sales;
use crate::advice::{Basis, Doubt};
use crate::claims::Claims;
use crate::history::{History, WithheldRepayments, observe};
use crate::order_tag::ShortHash;
use crate::orders::Orders;
use crate::readiness::Comparison;
use crate::witness::Witnesses;
use crate::{ChainState, Check, Listing, LogEntry, Repayment, View};

/// One account's signing and history.
pub struct Owner {
    key: SecretKey,
    address: Address,
    orders: Orders,
    sales: Sales,
    retries: Retries,
    declared: declaring::Declared,
    comparison: Comparison,
    claims: Claims,
    own_claims: OwnClaims,
    incomes: Incomes,
    batching: Batching,
    debts: OwnDebts,
    witnesses: Witnesses,
    /// The blocks in her wallet log that her store does not hold yet. She signs nothing until it does.
    not_yet_inserted: BTreeMap<BlockId, Run>,
    /// The block in the last [`LogEntry::Signed`].
    last_logged: Option<BlockId>,
    /// The highest of her blocks that a neighbour has given back, until the block before them is held. No disk may have them.
    returned: Option<Run>,
    /// The sends that were already rejected when she claimed them, and what each recovered then.
    recovered: BTreeMap<ShortHash, u64>,
    /// The latest of those in her wallet log, until the device takes their tags.
    untagged_recoveries: VecDeque<ShortHash>,
    /// As in the last [`LogEntry::Chain`].
    logged_state: Option<ChainState>,
    /// As in the last [`LogEntry::Overruled`].
    has_overruled: bool,
    /// As in the last [`LogEntry::Accepted`].
    accepted: Option<BlockId>,
    authorship: Authorship,
    /// The last block that her store has had back, if no leaf or checkpoint stood for it then.
    unlogged_head: Option<BlockId>,
    losses: Losses,
    /// Her head at the last [`Owner::review_head`], once her store has caught up.
    reviewed_head: Option<BlockId>,
    /// The last head that the ledger has named in answer to a head query of this run.
    ledger_head: Option<BlockId>,
    history: History,
}

/// Where a run of the owner's own blocks comes from.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum RunSource {
    /// Her wallet log, which has all that she has ever signed on this disk.
    WalletLog,
    /// A neighbour.
    Neighbour,
}

/// Starting, and the wallet log.
impl Owner {
    /// The owner that a wallet log describes. `is_caught_up` is [`View::is_caught_up`], and `now` the device's clock.
    pub fn open(key: SecretKey, network: &Network, entries: Vec<LogEntry>, is_caught_up: bool, now: Duration) -> Self {
        let mut owner = Self {
            address: key.public().address(),
            key,
            orders: Orders::default(),
            sales: Sales::default(),
            retries: Retries::default(),
            declared: declaring::Declared::default(),
            comparison: Comparison::new(now, !is_caught_up, ChainState::default()),
            claims: Claims::new(),
            own_claims: OwnClaims::default(),
            incomes: Incomes::default(),
            batching: Batching::default(),
            debts: OwnDebts::default(),
            witnesses: Witnesses::default(),
            not_yet_inserted: BTreeMap::new(),
            last_logged: None,
            returned: None,
            recovered: BTreeMap::new(),
            untagged_recoveries: VecDeque::new(),
            logged_state: None,
            has_overruled: false,
            accepted: None,
            authorship: Authorship::default(),
            unlogged_head: None,
            losses: Losses::default(),
            reviewed_head: None,
            ledger_head: None,
            history: History::default(),
        };
        for entry in entries {
            owner.record(network, entry);
        }
        owner.claims.waits.start(now);
        // A log that has her blocks has all that she signed on this disk, whatever has become of the device's other files.
        let is_lost = !is_caught_up && owner.last_logged.is_none();
        let state = owner.logged_state.unwrap_or(ChainState { is_lost, ..ChainState::default() });
        owner.comparison = Comparison::new(now, !is_caught_up, state);
        owner
    }

    /// Keeps what the same owner knew that she lacked of her chain, and the days that she had offered, before she was started
    /// afresh in the same run.
    pub fn inherit_chain_state(&mut self, earlier: &Self, is_caught_up: bool, now: Duration) {
        self.comparison = Comparison::new(now, !is_caught_up, earlier.comparison.state());
        self.recovered.extend(&earlier.recovered);
        self.batching.offered.clone_from(&earlier.batching.offered);
    }

    /// She reads her account from another store from now on. That store is offered the blocks in `entries`, which are her wallet
    /// log's, and lists her payments afresh. All else belongs to her and stays.
    pub fn change_store(&mut self, network: &Network, entries: Vec<LogEntry>) {
        for entry in entries {
            if let LogEntry::Signed { block, signature, .. } = entry {
                self.not_yet_inserted.insert(network.id(&block), Run::of_block(block, signature));
            }
        }
        self.history = History::default();
        self.claims.forget_listed();
        self.debts.invalidate();
        // That closes her batch, whose payments only the earlier store has checked.
        self.offer_day(None);
    }

    /// Goes on knowing of the last block that a light wallet had got back, since a new ledger key drops it if it rests on a
    /// void leaf. One that only a leaf vouched for may be a forgery, and is forgotten.
    pub fn inherit_unlogged_head(&mut self, earlier: &Self) {
        if let Some(head) = earlier.unlogged_head.filter(|_| !earlier.has_signed()) {
            self.comparison.prove(head);
        }
    }

    /// Her address.
    pub fn address(&self) -> Address {
        self.address
    }

    /// Takes in an entry that is on the disk. Returns the payments that it saves. After a block, [`Owner::insert_own_blocks`] is due.
    pub fn record(&mut self, network: &Network, entry: LogEntry) -> Vec<BlockId> {
        match entry {
            LogEntry::Signed { block, signature, request, recovered } => {
                let id = network.id(&block);
                if let Some((send, cents)) = block.source_id().zip(recovered) {
                    self.note_recovery(send.hash.into(), cents);
                }
                if let Some(send) = block.source_id() {
                    self.batching.accepted.remove(&send);
                    self.own_claims.note(&send);
                }
                match (request, &block.body) {
                    (Some(request), &Body::Send { to, amount, .. }) => self.orders.add(request, id, to, amount),
                    (Some(request), &Body::Mint { amount, .. }) => self.orders.add(request, id, id.account, amount),
                    (None, body @ &Body::Send { to, .. }) if Repayment::of(body.purpose()).is_some() => {
                        self.orders.add_repayment(id, to)
                    }
                    _ => {}
                }
                self.sales.note_signed(id);
                self.declared.note_signed(id, &block.body);
                self.last_logged = Some(id);
                self.authorship.note_logged(id, block.prev_id());
                self.comparison.note_signed();
                self.not_yet_inserted.insert(id, Run::of_block(block, signature));
            }
            LogEntry::Saved { id, except, .. } => {
                self.witnesses.note_saved();
                return self.orders.save(&id, &except);
            }
            LogEntry::Asked(sale, amount) => _ = self.sales.asked.insert(sale, Some(amount)),
            LogEntry::AskedAny(sale) => _ = self.sales.asked.entry(sale).or_default(),
            LogEntry::ForSale(sale, send, amount) => self.sales.announced = Some((sale, send, amount)),
            LogEntry::Tagging => self.retries.tagged_from = Some(self.first_tagged()),
            LogEntry::Neighbours(_) => {}
            LogEntry::Chain(state) => self.logged_state = Some(state),
            LogEntry::Overruled(has_overruled) => self.has_overruled = has_overruled,
            LogEntry::Accepted(id) => {
                self.accepted = Some(id);
                self.authorship.note_logged(id, None);
            }
            LogEntry::UncheckedPayee(request) => _ = self.orders.unchecked.insert(request),
            LogEntry::Declined(send) => {
                self.debts.declined.insert(send);
                self.debts.invalidate();
            }
            LogEntry::Nearby(nearby) => self.claims.waits.record(nearby),
            LogEntry::Doubt(send, doubt) => self.claims.doubts.record(send, doubt),
            LogEntry::Arrived(send, arrived) => self.incomes.record_arrival(send, arrived),
            LogEntry::Served(send, served) => self.incomes.record_served(send, served),
            LogEntry::Answered(send, request) => self.incomes.record_answer(send, request),
            LogEntry::SalesForgotten(_) => self.losses.has_forgotten_sales = true,
            LogEntry::BatchLost(send) => _ = self.losses.lost_batches.insert(send),
            LogEntry::Batched(send) => {
                self.batching.accepted.insert(send);
                self.own_claims.note(&send);
            }
            LogEntry::Lost(send, loss) => self.losses.record(send, loss),
            LogEntry::LostUnclaimed(send, loss) => self.losses.record_unclaimed(send, loss),
        }
        Vec::new()
    }

    /// Offers her store the blocks of hers that it may lack, lowest first. `insert` says whether it has dealt with a run.
    pub fn insert_own_blocks(&mut self, mut insert: impl FnMut(&Run, RunSource) -> bool) {
        // The runs of either kind may follow those of the other.
        self.not_yet_inserted.retain(|_, run| !insert(run, RunSource::WalletLog));
        let Some(run) = &self.returned else { return };
        let is_done = insert(run, RunSource::Neighbour);
        if is_done {
            self.returned = None;
            self.not_yet_inserted.retain(|_, run| !insert(run, RunSource::WalletLog));
        }
    }

    /// The entries to write before that of a new block, for the blocks before it that she did not sign on this disk.
    ///
    /// Her wallet log must lead back to an anchored block by itself. If it had a gap, and faults destroyed the other copies
    /// of the missing block, she would wait for that after every start, and never sign again.
    pub fn entries_before(&self, view: &dyn View, block: &Block) -> Vec<LogEntry> {
        let (mut entries, mut prev) = (Vec::new(), block.prev_id());
        while let Some(id) = prev
            && id.seq > 0
            && prev != self.last_logged
            && let Some(block) = view.unanchored(&id)
        {
            prev = block.prev_id();
            let signature = Signed { signature: self.key.sign(Domain::Block, &id.hash), bls: None };
            let claimed = block.source_id();
            entries.push(LogEntry::Signed { block, signature, request: None, recovered: None });
            // Once in the log, the receive would pass for one of this disk's.
            if let Some(send) = claimed
                && self.may_be_served_elsewhere(view, &send)
            {
                entries.push(LogEntry::Doubt(send, Doubt { check: Check::MaybeClaimed, basis: Basis::Nothing }));
            }
        }
        if self.retries.tagged_from.is_none() {
            entries.push(LogEntry::Tagging);
        }
        entries.reverse();
        entries
    }

    /// Whether her wallet log has blocks that her store has not taken, since it lacks those before them.
    pub fn has_unheld_blocks(&self) -> bool {
        !self.not_yet_inserted.is_empty()
    }

    /// The block to sign after.
    fn head(&self, view: &dyn View) -> Option<BlockId> {
        self.stored_head(view).filter(|head| !self.authorship.doubts(view, head))
    }

    /// The same, whether or not she can show that it is hers.
    fn stored_head(&self, view: &dyn View) -> Option<BlockId> {
        let head = view.head()?;
        // Her signature on the next block would make a forgery hers, or fork a chain that is on its way in.
        let is_doubtful = self.may_be_forged(view, head) || Some(head) != self.last_logged && view.is_in_merge(&head);
        if self.not_yet_inserted.is_empty() && !is_doubtful { Some(head) } else { None }
    }

    fn may_be_forged(&self, view: &dyn View, head: BlockId) -> bool {
        ![self.last_logged, self.accepted].contains(&Some(head)) && view.may_be_forged(&head)
    }
}

/// Her history, which is built only when somebody looks at it.
impl Owner {
    /// Her payments, as of the last review.
    pub fn history(&self) -> &History {
        &self.history
    }

    /// See [`History::note_change`].
    pub fn note_change(&mut self, number: u32) {
        self.history.note_change(number);
    }

    /// Takes over the history of the same owner, who is started afresh in the same run. Her store lists each payment only once.
    pub fn inherit_history(&mut self, earlier: &mut Self) {
        self.history = std::mem::take(&mut earlier.history);
    }

    /// Brings her history up to date. `is_durable` says whether all that the store knows of her payments is on its disk.
    pub fn review_history(&mut self, view: &dyn View, listing: Listing, is_durable: bool) {
        self.review_debts(view);
        self.claims.note_new_doubts(view);
        let mut history = std::mem::take(&mut self.history);
        history.list(view, self.address, listing);
        let losses = self.unlisted_losses(view);
        let withheld = WithheldRepayments::among(history.unsettled());
        history.review(view, losses, self.batched_cents(view), |number, entry| {
            observe(self, view, number, entry, &withheld, is_durable)
        });
        self.history = history;
        self.note_unclaimed_losses(view);
    }

    /// Whether she is about to claim this send.
    pub(crate) fn is_due(&self, send: &BlockId) -> bool {
        self.claims.is_due(send) && !self.has_accepted(send)
    }

    /// Whether she has left this send unclaimed because it is risky.
    pub(crate) fn is_withheld(&self, send: &BlockId) -> bool {
        self.claims.is_withheld(send) && !self.has_accepted(send)
    }
}
