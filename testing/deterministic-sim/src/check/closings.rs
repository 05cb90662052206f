//! Closing: only on the agency's order and in time, after the anchored head, and with every cent going to the heir.

use std::collections::BTreeSet;

use kestrel_lattice::{Address, Block, BlockId, Body, ClosingOrder};
use kestrel_ledger::Entry;

use super::debts::repaid_by;
use super::{Held, Oracle};
use crate::world::World;
use crate::{Checked, Event, Violation};

impl Oracle {
    /// The agency's latest order for each account.
    pub fn latest_closing_orders(&self) -> impl Iterator<Item = (Address, ClosingOrder)> {
        self.closing_orders.iter().filter_map(|(account, orders)| Some((*account, *orders.last()?)))
    }

    /// The heir that a branch names, if it has a `close`.
    fn heir_on(&self, head: &BlockId) -> Option<Address> {
        self.chain(head)
            .find_map(|(_, block)| if let Body::Close(order) = &block.body { Some(order.heir) } else { None })
    }

    /// The heir of an account that a released checkpoint has closed.
    fn heir_of(&self, account: Address) -> Option<Address> {
        self.closing_orders.get(&account)?;
        self.heir_on(&self.blocks_of(account).rfind(|id| self.is_anchored(id))?)
    }

    /// Whether an order to close an account that is still open can no longer be carried out.
    pub(super) fn has_lapsed_order(&self, account: Address) -> bool {
        let has_lapsed =
            |order: &ClosingOrder| self.released() >= order.last_checkpoint || self.heir_of(order.heir).is_some();
        self.heir_of(account).is_none() && self.closing_orders.get(&account).into_iter().flatten().any(has_lapsed)
    }

    /// The cents of all that other owners have sent the agency. What the ledger forwards from a closed account is owed to nobody.
    pub(super) fn handed_in(&self, agency: Address) -> u64 {
        let mut cents = 0;
        for (id, block) in self.blocks().filter(|(id, _)| id.account != agency) {
            if let Body::Send { to, amount, .. } = block.body
                && to == agency
                && self.heir_on(id).is_none()
            {
                cents = amount.cents().saturating_add(cents);
            }
        }
        cents
    }

    /// The final money in a closed account that the ledger has yet to pass on.
    fn unforwarded(&self, closed: Address) -> u64 {
        let Some(head) = self.blocks_of(closed).rfind(|id| self.heir_on(id).is_some()) else { return 0 };
        let mut cents = 0;
        for (id, block) in Vec::from_iter(self.chain(&head)).into_iter().rev() {
            match block.body {
                Body::Send { amount, .. } => cents -= amount.cents().min(cents),
                _ => cents += self.finals.get(id).map_or(0, |outcome| outcome.moved),
            }
        }
        cents
    }

    /// The closed accounts whose money has come to this one, directly or through others.
    pub(super) fn closed_to(&self, heir: Address) -> impl Iterator<Item = Address> {
        let heirs = move |closed: Address| std::iter::successors(self.heir_of(closed), move |it| self.heir_of(*it));
        self.closing_orders.keys().copied().filter(move |closed| heirs(*closed).any(|it| it == heir))
    }
}

impl World {
    /// Whether an entry closes an account, or anchors a block in one that is closed.
    pub(super) fn touches_closed_account(&self, entry: &Entry) -> bool {
        let is_closed = |block: &Block| self.oracle.heir_of(block.account).is_some();
        entry.blocks().any(|block| matches!(block.body, Body::Close(_)) || is_closed(block))
    }

    /// Checks such an entry, and takes note of its blocks, which no owner has signed.
    pub(super) fn check_closing_entry(&mut self, entry: &Entry) -> Checked {
        let (network, number) = (self.fixture.network.clone(), entry.checkpoint().number);
        let mut added = BTreeSet::new();
        for block in entry.blocks() {
            let id = self.oracle.register(&network, block);
            self.oracle.exposed.insert(id);
            trace!(self, "checkpoint {number} adds {id:?}: {:?}", block.body);
            let (oracle, prev) = (&self.oracle, block.prev_id().unwrap_or(id));
            let follows_head = added.contains(&prev) || oracle.is_anchored(&prev) && !oracle.is_dead(&id);
            ensure!(follows_head, "checkpoint {number} adds {id:?}, which does not follow the anchored head");
            let Some(heir) = oracle.heir_on(&id) else {
                return Err(Violation(format!("checkpoint {number} anchors {id:?} along with a closing")));
            };
            match &block.body {
                Body::Close(order) => self.check_close(number, &id, order)?,
                Body::Send { to, .. } => ensure!(*to == heir, "{id:?} follows a close, and does not pay the heir"),
                Body::Receive { source } => {
                    ensure!(oracle.is_anchored(source), "{id:?} claims for a closed account what is not anchored");
                    self.coverage.note(Event::ClaimedForHeir);
                    self.coverage.note_if(oracle.heir_on(source).is_some(), Event::InheritedTwice);
                }
                body => return Err(Violation(format!("{id:?} follows a close, and is {body:?}"))),
            }
            added.insert(id);
        }
        self.oracle.expect_empty_checkpoint(entry.tip(&network).hash);
        Ok(())
    }

    fn check_close(&mut self, number: u64, id: &BlockId, order: &ClosingOrder) -> Checked {
        let oracle = &self.oracle;
        let is_ordered = oracle.closing_orders.get(&id.account).is_some_and(|orders| orders.contains(order));
        ensure!(is_ordered, "{id:?} is a close that the agency did not order");
        ensure!(number <= order.last_checkpoint, "checkpoint {number} anchors {id:?}, whose order has lapsed");
        ensure!(oracle.heir_of(id.account).is_none(), "{id:?} closes an account for the second time");
        ensure!(oracle.heir_of(order.heir).is_none(), "{id:?} leaves an account to a closed one");
        self.coverage.note(Event::Closed);
        self.coverage.note_if(oracle.exposed.range(super::place(id)).any(|rival| rival != id), Event::BeatenByClose);
        Ok(())
    }

    /// An honest wallet has repaid another account's send unasked. She must be its heir, and pay only with what she has inherited.
    pub(super) fn check_inherited_repayment(&mut self, name: &str, id: &BlockId, named: &BlockId) -> Checked {
        let oracle = &self.oracle;
        let is_heir = oracle.closed_to(id.account).any(|closed| closed == named.account);
        ensure!(is_heir, "{name} repays {named:?} with {id:?}, and is not its heir");
        ensure!(oracle.is_anchored(named), "{name} repays {named:?} unasked, which a thief may have signed");

        let cents = |block: &Block| if let Body::Send { amount, .. } = block.body { amount.cents() } else { 0 };
        let repaid = |is_counted: &dyn Fn(BlockId) -> bool| -> u64 {
            let blocks = oracle.chain(id).map(|(_, block)| block);
            blocks.filter(|block| repaid_by(block).is_some_and(is_counted)).map(cents).sum()
        };
        let missing = cents(&oracle.blocks[named]) - oracle.finals.get(named).map_or(0, |outcome| outcome.moved);
        ensure!(repaid(&|send| send == *named) <= missing, "with {id:?}, {name} has repaid more than {named:?} lacks");
        let is_hers = |block: &Block| matches!(block.body, Body::Send { to, .. } if to == id.account);
        let forwarded = oracle.blocks().filter(|(send, block)| is_hers(block) && oracle.heir_on(send).is_some());
        // The next checkpoint forwards what this one has brought to the closed account (seed 90761107).
        let inherited = forwarded.map(|(_, block)| cents(block)).sum::<u64>() + oracle.unforwarded(named.account);
        let spent = repaid(&|send| send.account != id.account);
        ensure!(spent <= inherited, "with {id:?}, {name} has repaid {spent} cents, and inherited only {inherited}");
        self.coverage.note(Event::RepaidByHeir);
        Ok(())
    }

    /// Fails until every order that can be is carried out, and each closed account has passed on all that it was ever paid.
    pub(super) fn are_closings_done(&self) -> Checked {
        let observed = self.observed_at_ledger();
        for (account, order) in self.oracle.latest_closing_orders() {
            if self.oracle.heir_of(account).is_none() {
                let has_lapsed = self.oracle.released() >= order.last_checkpoint;
                // Faults may have destroyed every honest copy of an `open`.
                let is_unknown = |address| observed.get(&self.fixture.network.open_id(address)).is_none();
                let has_no_heir = is_unknown(order.heir) || self.oracle.heir_of(order.heir).is_some();
                ensure!(has_lapsed || has_no_heir || is_unknown(account), "{account:?} has not been closed");
                continue;
            }
            let cents_kept = |held: &Held| match held.block.body {
                Body::Send { to, .. } => {
                    let moved = held.outcome.moved as i64;
                    let taken = moved + observed.forfeited.get(&held.id).map_or(0, |cents| *cents as i64);
                    moved * i64::from(to == account) - taken * i64::from(held.id.account == account)
                }
                _ => 0,
            };
            let kept: i64 = observed.by_id().map(cents_kept).sum();
            ensure!(kept == 0, "{kept} cents of the closed account {account:?} have not gone to its heir");
            for host in &self.hosts[..self.plan.honest()] {
                let knows = host.process.as_ref().expect("all are up").device.is_closed(&account);
                ensure!(knows, "{} has not heard that {account:?} is closed", host.name);
            }
        }
        Ok(())
    }
}
