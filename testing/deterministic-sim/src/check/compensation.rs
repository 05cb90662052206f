//! The agency's node compensates, under every fault that strikes a full node. It pays a closed cheat's payees at most once, no more
//! than the account had, and at least its grant. The checks use none of the product's arithmetic.

use std::collections::BTreeSet;
use std::time::Duration;

use kestrel_agency::compensation::{Plan, Terms};
use kestrel_agency::{CapSearch, sure_reserve};
use kestrel_lattice::debts::forfeit_name;
use kestrel_lattice::{Address, Amount, Block, BlockId, Body, Purpose, Verdict};
use kestrel_wallet::succession::{Stop, Succession};

use super::debts::{priced, repaid_by};
use super::{Held, Oracle};
use crate::world::{GRANT, World};
use crate::{Checked, Event, Violation};

impl Oracle {
    /// Whether this is the agency's repayment of a send of that account.
    pub(super) fn compensates(&self, id: &BlockId, debtor: Address) -> bool {
        self.compensations.get(id) == Some(&debtor)
    }
}

impl World {
    /// Somebody runs `kestrel compensate --pay`, with a budget that never binds.
    pub fn compensate(&mut self) -> Checked {
        let Some(host) = self.plan.agency_node else { return Ok(()) };
        self.on(host, Duration::ZERO, move |world| {
            let is_healed = world.is_healed;
            if is_healed {
                world.mint_for_top_ups(host)?;
                world.renew_lapsed_orders(host)?;
            }
            let device = &mut world.hosts[host].process().device;
            let spendable = device.spendable();
            let Ok(lattice) = device.agency_record().map(|record| record.lattice) else { return Ok(()) };
            let terms = Terms { budget: Some(u64::MAX), ..Terms::default() };
            let plan = Plan::of(lattice, &CapSearch::whole(lattice), &terms);
            if plan.payments.is_empty() || lattice.is_changing_key() {
                return Ok(());
            }
            let blocks = match Amount::try_from(plan.total().saturating_sub(spendable)) {
                // The command refuses a run that the reserve does not cover, and the officer then mints.
                Ok(lacking) if is_healed => vec![Body::mint(lacking)],
                Ok(_) => return Ok(()),
                Err(_) => plan.payments,
            };
            let signed = device.pay_for_others(blocks);
            trace!(world, "THE AGENCY COMPENSATES {:?}: {signed:?}", plan.cases);
            world.flush_soon(host);
            if !world.is_healed && world.random.percent(30) { world.crash_soon(host) } else { Ok(()) }
        });
        Ok(())
    }

    /// The agency's own repayments leave what stalls are owed. If only that holds one up, the officer mints.
    /// The node must keep back no more than others have sent the agency, or she would cure a needless hold.
    fn mint_for_top_ups(&mut self, host: usize) -> Checked {
        let device = &mut self.hosts[host].process().device;
        let due = device.owner().and_then(|owner| owner.debts().find(|debt| debt.due > 0)).map_or(0, |debt| debt.due);
        let balance = device.view().map_or(0, |view| view.balance().cents);
        if let Ok(amount) = Amount::try_from(due)
            && device.spendable() < due.min(balance)
        {
            let kept = sure_reserve(device.lattice()).saturating_sub(device.spendable());
            let handed_in = self.oracle.handed_in(self.fixture.network.agency_address());
            ensure!(kept <= handed_in, "the agency keeps {kept} cents for stalls, which have handed in {handed_in}");
            let signed = device.pay_for_others(vec![Body::mint(amount)]);
            self.coverage.note_if(signed.is_ok(), Event::MintedForTopUp);
            trace!(self, "THE AGENCY MINTS {due} for a repayment of its own: {signed:?}");
            self.flush_soon(host);
        }
        Ok(())
    }

    /// Only for the payees that the agency holds back for that reason, which must be true.
    fn renew_lapsed_orders(&mut self, host: usize) -> Checked {
        let device = &self.hosts[host].process().device;
        let (Ok(stopped), lattice) = (device.stopped_phones(), device.lattice()) else { return Ok(()) };
        if !stopped.0.values().any(|stop| *stop == Stop::ClosingLapsed) {
            return Ok(());
        }
        let terms = Terms { budget: Some(u64::MAX), ..Terms::default() };
        let mut payees = Vec::from_iter(Plan::of(lattice, &CapSearch::whole(lattice), &terms).payees().into_keys());
        payees.extend(device.owner().into_iter().flat_map(|owner| owner.debts()).map(|debt| debt.to));
        payees.retain(|payee| stopped.of(lattice, payee) == Some(Stop::ClosingLapsed));
        let last_heir =
            |payee: Address| Succession::of(lattice, &Default::default(), &payee).heirs.pop().unwrap_or(payee);
        for account in BTreeSet::from_iter(payees.into_iter().map(last_heir)) {
            ensure!(
                self.oracle.has_lapsed_order(account),
                "the agency holds {account:?}, and no order for it has lapsed"
            );
            self.renew_lapsed_order(account);
        }
        Ok(())
    }

    /// At most once. Runs when the agency has signed a repayment of another account's send.
    pub(super) fn check_compensation(&mut self, id: &BlockId, named: &BlockId) -> Checked {
        let (oracle, debtor) = (&self.oracle, named.account);
        let is_heir = oracle.closed_to(id.account).any(|closed| closed == debtor);
        ensure!(is_heir, "the agency repays {named:?} with {id:?}, and is not its heir");
        let terms = |send: &BlockId| oracle.blocks.get(send).and_then(priced).map(|(price, _)| price);
        ensure!(terms(id) == terms(named), "{id:?} does not have the payee and the amount of {named:?}");

        let repaid = |is_counted: &dyn Fn(BlockId) -> bool| -> u64 {
            let blocks = oracle.chain(id).map(|(_, block)| block);
            blocks.filter(|block| repaid_by(block).is_some_and(is_counted)).map(cents).sum()
        };
        let missing = cents(&oracle.blocks[named]) - oracle.finals.get(named).map_or(0, |outcome| outcome.moved);
        let paid = repaid(&|send| send == *named);
        ensure!(paid <= missing, "with {id:?}, the agency has paid {paid} cents of the {missing} that {named:?} lacks");

        let income_of = |account: Address| -> u64 {
            let is_income = |block: &Block| block.account == account && block.source_id().is_some();
            let incomes = oracle.finals.iter().filter(|(id, _)| oracle.blocks.get(id).is_some_and(is_income));
            incomes.map(|(_, outcome)| outcome.moved).sum()
        };
        // Its cap, and what it has left to the agency. If that came through an heir, it includes that heir's own money.
        let heirs = oracle.closed_to(id.account).filter(|heir| oracle.closed_to(*heir).any(|closed| closed == debtor));
        let had = income_of(debtor);
        let left = heirs.map(income_of).fold(had, u64::max);
        let paid = repaid(&|send| send.account == debtor);
        ensure!(paid <= had + left, "with {id:?}, the agency has paid {paid} cents for an account that had {had}");
        self.oracle.compensations.insert(*id, debtor);
        self.coverage.note(Event::Compensated);
        Ok(())
    }

    /// The payouts of a forced send's forfeit, together with its repayments, give its payee no more than it lacks.
    pub(super) fn check_payout(&self, prev: &BlockId, payout: &Block) -> Checked {
        let (oracle, name) = (&self.oracle, payout.body.purpose());
        let is_named = |send: &&BlockId| name == Some(Purpose::Name(forfeit_name(&self.fixture.network, send)));
        let Some(forced) = oracle.anchors.keys().find(is_named) else {
            return Err(Violation(format!("the agency pays out a forfeit of no anchored send: {payout:?}")));
        };
        // That of a send to the agency goes back to its payer.
        let agency = self.fixture.network.agency_address();
        let payee = oracle.terms(forced).map(|terms| if terms.to == agency { forced.account } else { terms.to });
        let pays_payee = matches!(payout.body, Body::Send { to, .. } if Some(to) == payee);
        // So may that of a payer who had claimed a rejected send, and may have passed its repayment on.
        let has_failed = |id: BlockId| oracle.finals.get(&id).is_some_and(|it| it.verdict != Verdict::Applied);
        let is_refund = matches!(payout.body, Body::Send { to, .. } if to == forced.account)
            && oracle.chain(forced).any(|(_, block)| block.source_id().is_some_and(has_failed));
        ensure!(pays_payee || is_refund, "the agency pays the forfeit of {forced:?} to another account");
        let blocks = oracle.chain(prev).map(|(_, block)| block).chain([payout]);
        let paid: u64 =
            blocks.filter(|it| it.body.purpose() == name || repaid_by(it) == Some(*forced)).map(cents).sum();
        let missing = cents(&oracle.blocks[forced]) - oracle.finals.get(forced).map_or(0, |outcome| outcome.moved);
        ensure!(paid <= missing, "the agency has paid out {paid} cents of the {missing} that {forced:?} lacks");
        Ok(())
    }

    /// At least once. Fails while a closed account's lost send is not repaid, unless the agency has paid out its grant.
    pub(super) fn is_compensation_done(&self) -> Checked {
        let (ledger, agency) = (self.observed_at_ledger(), self.fixture.network.agency_address());
        let has_lost = |held: &&Held| held.outcome.verdict == Verdict::Lost;
        let can_be_paid =
            |payee: Address| payee != agency && ledger.get(&self.fixture.network.open_id(payee)).is_some();
        for debtor in self.oracle.closed_to(agency).filter(|_| self.plan.agency_node.is_some()) {
            let (losers, winners): (Vec<_>, Vec<_>) =
                ledger.by_id().filter(|held| held.id.account == debtor).partition(has_lost);
            let is_for_debtor = |held: &&Held| repaid_by(&held.block).is_some_and(|named| named.account == debtor);
            let repayments = Vec::from_iter(ledger.by_id().filter(is_for_debtor));
            let paid: u64 = repayments.iter().map(|held| held.outcome.moved).sum();
            // Equal shares leave less than a cent for each payee.
            let payees =
                BTreeSet::from_iter(losers.iter().chain(&winners).filter_map(|it| Some(priced(&it.block)?.0.0)));
            let has_grant = winners.get(1).is_some_and(|first| first.outcome.moved == GRANT);
            let Some(head) = winners.last().filter(|_| has_grant && paid + (payees.len() as u64) < GRANT) else {
                continue;
            };
            for loser in losers {
                let Some((price, _)) = priced(&loser.block) else { continue };
                let at_price = repayments.iter().filter(|held| priced(&held.block).is_some_and(|it| it.0 == price));
                let made_good =
                    self.oracle.promised(&head.id, price) + at_price.map(|it| it.outcome.moved).sum::<u64>();
                let is_owed = price.0 != debtor && can_be_paid(price.0);
                ensure!(
                    !is_owed || made_good >= self.oracle.promised(&loser.id, price),
                    "the agency has paid only {paid} cents for a closed account, and has not repaid {:?}",
                    loser.id
                );
            }
        }
        Ok(())
    }
}

fn cents(block: &Block) -> u64 {
    if let Body::Send { amount, .. } = block.body { amount.cents() } else { 0 }
}
