//! A rejected send is repaid exactly once. These checks use the clients' own orders, and none of the product's arithmetic.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kestrel_lattice::debts::{Liability, LiabilityKind, is_forfeit_payout};
use kestrel_lattice::{Address, Amount, Block, BlockId, Body, Discharge, Purpose, Verdict};

use super::{Held, Oracle};
use crate::world::World;
use crate::{Checked, Event, Violation};

/// A payee, and the amount of an order.
type Price = (Address, Amount);

impl World {
    /// No client has a key for a repayment, or for the agency's grants. One that has just been signed is registered only by a flush that writes it.
    pub fn check_named_without_key(&mut self, host: usize) -> Checked {
        if self.hosts[host].process().device.is_storage_full() {
            return Ok(());
        }
        for id in std::mem::take(&mut self.hosts[host].process().observed.named_without_key) {
            let name = &self.hosts[host].name;
            let is_grant = self.plan.agency_node == Some(host) && !self.oracle.requests.contains_key(&id);
            ensure!(
                is_grant || self.oracle.is_repayment(&id),
                "{name} has lost the key of {id:?}, though no fault took it"
            );
        }
        Ok(())
    }

    /// At most once. Runs when an honest wallet has signed a send, and the oracle has registered that.
    pub(super) fn check_paid_at_most_once(&mut self, name: &str, id: &BlockId) -> Checked {
        let oracle = &self.oracle;
        if let Some(named) = repaid_by(&oracle.blocks[id]).filter(|named| named.account != id.account) {
            if id.account == self.fixture.network.agency_address() {
                return self.check_compensation(id, &named);
            }
            return self.check_inherited_repayment(name, id, &named);
        }
        let Some((price, _)) = priced(&oracle.blocks[id]) else { return Ok(()) };
        let at_price = |send: &BlockId| priced(&oracle.blocks[send]).is_some_and(|(other, _)| other == price);
        let sends = oracle.blocks_of(id.account).filter(at_price);
        let keys = BTreeSet::from_iter(sends.flat_map(|send| oracle.requests.get(&send)).flatten());
        // No client has ordered the agency's first grants (seed 2305843009219694878).
        let orders =
            keys.len() + oracle.first_grants.iter().filter(|it| it.account == id.account && at_price(it)).count();
        let (promised, ordered) = (oracle.promised(id, price), orders as u64 * price.1.cents());
        ensure!(promised <= ordered, "with {id:?}, {name} has paid {promised} cents for orders of {ordered}");

        let Some(named) = repaid_by(&oracle.blocks[id]) else { return Ok(()) };
        let terms = oracle.blocks.get(&named).and_then(priced);
        let Some((_, mut missing)) = terms.filter(|(other, _)| *other == price) else {
            return Err(Violation(format!("{name} repays {named:?} with {id:?}, and made no such payment")));
        };
        if oracle.leads_to(&named, id) {
            ensure!(oracle.is_anchored(&named), "{name} tops up {named:?} with {id:?} before it is anchored");
            missing -= oracle.finals.get(&named).map_or(0, |outcome| outcome.moved);
            self.coverage.note(Event::ToppedUp);
        } else {
            ensure!(repaid_by(&oracle.blocks[&named]).is_none(), "{name} repays a lost repayment with {id:?}");
            self.coverage.note(Event::Repaid);
        }
        let repayments = oracle.chain(id).filter(|(_, block)| repaid_by(block) == Some(named));
        let repaid: u64 = repayments.filter_map(|(_, block)| priced(block)).map(|(_, cents)| cents).sum();
        ensure!(
            repaid <= missing,
            "with {id:?}, {name} has repaid {repaid} cents of the {missing} that {named:?} lacks"
        );
        Ok(())
    }

    /// An honest wallet discharges only a loser whose order the branch that it extends has paid. A payee does so only if the
    /// winner that she names is anchored, and is for the loser's order.
    pub(super) fn check_discharge(&mut self, name: &str, prev: &BlockId, discharge: Discharge) -> Checked {
        self.coverage.note(Event::Discharged);
        let (loser, oracle) = (discharge.loser, &self.oracle);
        if loser.account != prev.account {
            let mut named = oracle.blocks_of(loser.account).filter(|id| id.seq == discharge.retry);
            let keys = |send: &BlockId| oracle.requests.get(send).into_iter().flatten();
            let is_retry = |id| oracle.is_anchored(&id) && keys(&id).any(|key| keys(&loser).any(|other| other == key));
            ensure!(named.any(is_retry), "{name} discharges {loser:?} as its payee, for a send that is no retry");
            return Ok(());
        }
        ensure!(self.oracle.is_retried(&loser, prev), "{name} discharges {loser:?}, whose order nothing has paid");
        Ok(())
    }

    /// Each owner gives the true answer to one question that her wallet has been unable to answer. A light wallet
    /// pays an inherited debt only at a tap, which its owner gives while she is flagged.
    pub(super) fn answer_questions(&mut self) {
        for host in 0..self.plan.wallets {
            self.on(host, Duration::ZERO, move |world| {
                let (address, is_light) = (world.hosts[host].address, world.plan.is_light(host));
                // Her own wallet hears of arrears by short sends only after an hour.
                let ledger = world.plan.wallets;
                let needs_tap = is_light && world.hosts[ledger].process().device.flag(&address).is_some();
                let device = &mut world.hosts[host].process().device;
                let is_asked = |debt: &&Liability| match debt.kind {
                    LiabilityKind::Lost => debt.is_question(),
                    kind => needs_tap && kind == LiabilityKind::InheritedDue,
                };
                let debt = device.owner().and_then(|owner| owner.debts().find(is_asked).copied());
                let Some((debt, head)) = debt.zip(device.view().and_then(|view| view.head())) else { return Ok(()) };
                let loser = debt.send;
                while !device.review_history() {}
                let is_retried = debt.is_question() && world.oracle.is_retried(&loser, &head);
                let answered = if is_retried { device.decline_debt(&loser) } else { device.repay(&loser).map(drop) };
                trace!(
                    world,
                    "{}'S OWNER SAYS OF {loser:?}: retried {is_retried}, {answered:?}", world.hosts[host].name
                );
                world.coverage.note_if(answered.is_ok(), Event::OwnerAskedAboutRetry);
                world.flush(host)
            });
        }
    }

    /// At least once. Fails while an honest wallet has money, and its winners pay less at some price than a losing branch did,
    /// or than its client has ordered in all the sends that the ledger holds.
    pub(super) fn are_lost_sends_repaid(&self) -> Checked {
        let ledger = self.observed_at_ledger();
        for host in &self.hosts[..self.plan.wallets] {
            let has_lost = |held: &&Held| held.outcome.verdict == Verdict::Lost;
            let (losers, winners): (Vec<_>, Vec<_>) =
                ledger.by_id().filter(|held| held.id.account == host.address).partition(has_lost);
            let forfeited = |held: &Held| ledger.forfeited.get(&held.id).map_or(0, |cents| *cents as i64);
            let balance: i64 = winners.iter().map(|held| held.change() - forfeited(held)).sum();
            let Some(head) = winners.last().filter(|_| balance > 0) else { continue };
            let (mut keys, mut ordered) = (BTreeSet::new(), BTreeMap::<Price, u64>::new());
            for send in winners.iter().chain(&losers) {
                if let Some(((price, cents), its_keys)) = priced(&send.block).zip(self.oracle.requests.get(&send.id)) {
                    *ordered.entry(price).or_default() += if its_keys.is_disjoint(&keys) { cents } else { 0 };
                    keys.extend(its_keys);
                }
            }
            for loser in losers {
                let Some((price, _)) = priced(&loser.block) else { continue };
                if price.0 == host.address {
                    continue;
                }
                let owed = self.oracle.promised(&loser.id, price).max(ordered.get(&price).copied().unwrap_or(0));
                let is_paid = self.oracle.promised(&head.id, price) >= owed;
                ensure!(is_paid, "{} has {balance} cents, and has not repaid {:?}", host.name, loser.id);
            }
        }
        Ok(())
    }
}

impl Oracle {
    pub fn is_repayment(&self, id: &BlockId) -> bool {
        self.blocks.get(id).and_then(repaid_by).is_some()
    }

    /// Whether a branch pays a loser's order by another send, or by repaying another.
    fn is_retried(&self, loser: &BlockId, tip: &BlockId) -> bool {
        let Some(keys) = self.requests.get(loser) else { return false };
        let sends = self.chain(tip).map(|(id, block)| repaid_by(block).unwrap_or(*id));
        sends.filter(|send| send != loser).any(|send| self.requests.get(&send).is_some_and(|it| !it.is_disjoint(keys)))
    }

    /// The cents that a branch sends at a price, apart from the top-ups of short sends.
    pub(super) fn promised(&self, tip: &BlockId, price: Price) -> u64 {
        let branch = BTreeSet::from_iter(self.chain(tip).map(|(id, _)| *id));
        let is_own_loser = |named: BlockId| named.account == tip.account && !branch.contains(&named);
        let sends = self.chain(tip).filter(|(_, block)| repaid_by(block).is_none_or(is_own_loser));
        sends.filter_map(|(_, block)| priced(block)).filter(|(other, _)| *other == price).map(|(_, cents)| cents).sum()
    }
}

pub(super) fn repaid_by(block: &Block) -> Option<BlockId> {
    if let Some(Purpose::Repays { send, .. }) = block.body.purpose() { Some(send) } else { None }
}

/// A send's price and its amount. A payout of a forfeit has none, nor has a discharge.
pub(super) fn priced(block: &Block) -> Option<(Price, u64)> {
    let Body::Send { to, amount, .. } = block.body else { return None };
    let face = match block.body.purpose() {
        Some(Purpose::Repays { face, .. }) => face,
        Some(purpose) if purpose.declared_loser().is_some() => return None,
        Some(purpose) if is_forfeit_payout(&purpose) => return None,
        _ => amount,
    };
    Some(((to, face), amount.cents()))
}
