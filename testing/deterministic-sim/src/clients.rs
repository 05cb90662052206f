//! The load: a few people pay often and a few are paid often, in bursts, and clients retry.

use std::time::Duration;

use kestrel_lattice::{Amount, Hash};
use kestrel_wallet::note::RequestName;
use kestrel_wallet::{Order, Readiness, Refusal};

use crate::world::World;
use crate::{Checked, Event, Violation};

impl World {
    pub fn burst(&mut self) -> Checked {
        let payer = self.wallet(0);
        let gap = self.random.skewed(0..=1000);
        for _ in 0..self.random.skewed(1..=8) {
            let delay = self.random.millis(0..=gap);
            self.on(payer, delay, move |world| world.batch_of_orders(payer));
        }
        Ok(())
    }

    /// A new payment, which is tried until the wallet is ready for it.
    pub fn pay_when_ready(&mut self, host: usize) -> Checked {
        if self.hosts[host].process().device.may_sign() {
            let order = self.new_order(host);
            self.submit(host, order)?;
            self.hosts[host].process().observed.has_resumed = true;
            self.flush(host)
        } else {
            self.on(host, Duration::from_millis(500), move |world| world.pay_when_ready(host));
            Ok(())
        }
    }

    /// Clients that had no answer before a crash ask again, once the wallet is ready.
    pub fn retry_when_ready(&mut self, host: usize) -> Checked {
        if self.hosts[host].process().device.may_sign() {
            for order in std::mem::take(&mut self.hosts[host].unanswered) {
                self.submit(host, order)?;
            }
            self.flush(host)
        } else {
            self.on(host, Duration::from_millis(500), move |world| world.retry_when_ready(host));
            Ok(())
        }
    }

    /// The owner tells her wallet to stop waiting.
    pub fn overrule(&mut self, host: usize) {
        self.on(host, Duration::ZERO, move |world| {
            let device = &mut world.hosts[host].process().device;
            let was_awaiting_ledger = device.readiness() == Some(Readiness::AwaitingLedger);
            let later = device.owner().and_then(|owner| owner.later_block());
            // A disk that fails here is dealt with by the flush.
            if device.overrule_wait().unwrap_or(true) {
                trace!(world, "{}'S OWNER OVERRULES", world.hosts[host].name);
                world.note_overruled(host, was_awaiting_ledger, later);
            }
            world.flush(host)
        });
    }

    /// Orders that reach the device between two flushes.
    fn batch_of_orders(&mut self, host: usize) -> Checked {
        if self.is_healed {
            return Ok(());
        }
        // Left to chance, a crash would seldom fall inside a payment.
        if self.random.percent(4) {
            self.crash_soon(host)?;
        }
        for _ in 0..if self.random.percent(20) { self.random.within(2..=4) } else { 1 } {
            let order = match self.random.pick(&self.hosts[host].orders).copied() {
                Some(old) if self.random.percent(3) => Order { amount: self.amount(), ..old },
                Some(old) if self.random.percent(25) => old,
                _ => self.new_order(host),
            };
            self.submit(host, order)?;
        }
        self.flush(host)
    }

    pub fn submit(&mut self, host: usize, order: Order) -> Checked {
        let order = Order { minute: self.hosts[host].minute(self.now), ..order };
        let request = self.read_request(host, &order)?;
        let is_new = self.hosts[host].process().device.already_paid(&order) == Ok(None);
        let answer = self.hosts[host].process().device.pay_request(&order, None, request);
        trace!(self, "{} is asked for {order:?}: {answer:?}", self.hosts[host].name);
        match answer {
            Ok(id) => {
                self.hosts[host].unanswered.push(order);
                self.check_answer(host, &order, id)?;
                if is_new {
                    self.check_date(host, &id, request.is_some())?;
                }
            }
            Err(Refusal::NotReady) => self.coverage.note(Event::NotReady),
            Err(Refusal::Checking | Refusal::CheckingPayee) => {
                self.coverage.note(Event::Checking);
                self.on(host, Duration::from_millis(500), move |world| {
                    world.submit(host, order)?;
                    world.flush(host)
                });
            }
            Err(Refusal::UncheckedPayee) => {
                // The payee has had time to answer. If she has not, the payer reads her printed code.
                self.on(host, Duration::from_millis(200), move |world| {
                    world.read_voucher(host, order.to);
                    world.submit(host, order)?;
                    world.flush(host)
                });
            }
            Err(Refusal::StorageFull) => self.coverage.note(Event::RefusedFull),
            Err(Refusal::KeyReused) => self.coverage.note(Event::KeyReused),
            Err(Refusal::MaybePaid(id)) => {
                self.coverage.note(Event::MaybePaid);
                let device = &self.hosts[host].process().device;
                let is_short = device.payment(&id).is_some_and(|it| it.verdict == kestrel_lattice::Verdict::Unfunded);
                let is_owed = is_short && device.debt_of(&id).0.owed > 0;
                if !is_owed && !self.hosts[host].forgotten.contains(&id.hash) {
                    self.hosts[host].process().observed.named_without_key.push(id);
                }
            }
            Err(Refusal::Waiting) => self.coverage.note(Event::RefusedWaiting),
            Err(_) => {}
        }
        Ok(())
    }

    fn read_voucher(&mut self, payer: usize, payee: kestrel_lattice::Address) {
        let hosts = self.hosts.iter().map(|host| &host.identity);
        let mut everybody = hosts.chain(self.cheats.iter().map(|cheat| &cheat.identity));
        if let Some(enrolment) = everybody.find(|it| it.address() == payee).and_then(|it| it.enrolment.clone()) {
            self.hosts[payer].process().device.note_voucher(payee, enrolment.registrar.as_ref(), &enrolment.voucher);
        }
    }

    /// The payer reads a request of the payee's, if that is a wallet which is running and offers the day.
    fn read_request(&mut self, payer: usize, order: &Order) -> Result<Option<RequestName>, Violation> {
        let payee = (0..self.plan.wallets).find(|host| *host != payer && self.hosts[*host].address == order.to);
        let day = payee.and_then(|payee| self.hosts[payee].process.as_ref()?.device.owner()?.offered_day());
        let (Some(payee), Some(day)) = (payee, day) else { return Ok(None) };
        self.check_may_offer_day(payee)?;
        let name = RequestName::of_key(&order.request.0);
        self.hosts[payer].process().device.note_offered_day(order.to, name, day);
        Ok(Some(name))
    }

    pub fn new_order(&mut self, host: usize) -> Order {
        let payee = self.wallet(1);
        let cheat = self.random.pick(&self.cheats).filter(|_| self.random.percent(20));
        let to = cheat.map_or(self.hosts[payee].address, |cheat| cheat.address);
        let amount = if self.hosts[host].is_poor { self.most_of_balance(host) } else { self.amount() };
        if self.hosts[payee].is_poor && self.random.percent(50) {
            let delay = self.random.millis(200..=3000);
            self.on(payee, delay, move |world| world.batch_of_orders(payee));
        }
        let order = Order { request: Hash(self.random.bytes()), to, amount, minute: 0 };
        self.hosts[host].orders.push(order);
        order
    }

    fn most_of_balance(&mut self, host: usize) -> Amount {
        let balance = self.hosts[host].process().device.view().expect("a wallet has an owner").balance().cents;
        let cents = self.random.within(balance / 2..=balance).max(1);
        self.coverage.note_if(cents > 20, Event::SpentOnward);
        Amount::try_from(cents).expect("no balance exceeds all the money")
    }

    /// Often enough near all that somebody has, so that a lost payment leaves later ones unfunded.
    pub fn amount(&mut self) -> Amount {
        let cents = if self.random.percent(30) { self.random.within(300..=1200) } else { self.random.skewed(1..=300) };
        Amount::try_from(cents).expect("it is small and positive")
    }

    /// A wallet, by its weight as a payer (0) or as a payee (1).
    pub fn wallet(&mut self, role: usize) -> usize {
        let weights: Vec<u64> = self.hosts[..self.plan.wallets].iter().map(|host| host.weights[role]).collect();
        self.random.weighted(&weights).expect("every wallet has some weight")
    }
}
