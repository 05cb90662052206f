//! When the owner's requests offer the day, and the offers in the requests that she has read.

use std::time::Duration;

use kestrel_lattice::{Address, BlockId, Day};
use kestrel_light::Destination;
use kestrel_store::Disk;
use kestrel_sync::Timer;
use kestrel_wallet::note::RequestName;
use kestrel_wallet::{LogEntry, Order, Refusal};

use crate::{Context, Node, Wallet};

#[derive(Default)]
pub(crate) struct Calendar {
    /// None until the device has been told the time of day.
    pub today: Option<Day>,
    /// The same in minutes since 1970.
    pub minute: Option<u32>,
    /// The first day that this run has seen.
    started_on: Option<Day>,
    /// The last request that the owner has read, if it offers a day.
    read: Option<(Address, RequestName, Day)>,
}

impl Calendar {
    /// Today, once `wait` has passed since the start. A lost disk may have accepted sends of the day of the start, so the
    /// calendar must show that too, even if it has been set back.
    fn day_after(&mut self, wait: Duration, uptime: Duration) -> Option<Day> {
        let today = self.today?;
        let days_run = today.0.checked_sub(self.started_on.get_or_insert(today).0)?;
        let days_to_wait = wait.as_secs() / (24 * 60 * 60);
        if uptime >= wait && u64::from(days_run) >= days_to_wait { Some(today) } else { None }
    }
}

impl<D: Disk> Wallet<D> {
    /// The day for a new request of the owner's to offer. With none, it asks for the exact minute.
    pub fn day_to_offer(&mut self, cx: &Context<D>) -> Option<Day> {
        self.update_offered_day(cx);
        self.owner()?.offered_day()
    }

    /// The owner has read a request that offers this day.
    pub fn note_offered_day(&mut self, payee: Address, request: RequestName, day: Day) {
        self.calendar.read = Some((payee, request, day));
    }

    /// The cents that she has accepted and not yet claimed. They are part of her balance, though not of the rule's.
    pub fn batched_cents(&self, node: &Node<D>) -> u64 {
        self.owner().map_or(0, |owner| owner.batched_cents(&*node.role.view()))
    }

    /// The day that this request of a payee offers.
    pub(crate) fn day_offered_by(&self, payee: Address, request: Option<RequestName>) -> Option<Day> {
        let (address, name, day) = self.calendar.read?;
        if (address, Some(name)) == (payee, request) { Some(day) } else { None }
    }

    /// The day is offered only while the ledger is out of reach.
    pub(crate) fn update_offered_day(&mut self, cx: &Context<D>) {
        let destination = cx.transport.router.route().map(|route| route.destination);
        let is_cut_off = ![destination, cx.transport.best_node_in_reach()].contains(&Some(Destination::Ledger));
        let day = self.calendar.day_after(cx.config.offer_day_after, cx.clock.now());
        let Some(account) = &mut self.account else { return };
        account.owner.offer_day(if is_cut_off { day } else { None });
        if account.owner.has_batch() {
            cx.clock.wake_after(Timer::EndOfDay);
        }
    }

    /// Claims her batch if this order needs its money. A large one takes a few calls.
    pub(crate) fn claim_batch_for(
        &mut self,
        node: &mut Node<D>,
        cx: &mut Context<D>,
        order: &Order,
    ) -> Result<(), Refusal> {
        if !self.is_batch_needed_for(node, order) {
            return Ok(());
        }
        self.claim_some(node, cx);
        cx.has_news = true;
        if self.may_sign(node) && self.is_batch_needed_for(node, order) { Err(Refusal::Checking) } else { Ok(()) }
    }

    fn is_batch_needed_for(&mut self, node: &Node<D>, order: &Order) -> bool {
        self.account.as_mut().is_some_and(|account| account.owner.close_batch_for(&*node.role.view(), order))
    }

    /// Records that she has accepted a send. The send is durable first, and the entry before any client hears of it.
    pub(crate) fn log_batched(
        &mut self,
        node: &mut Node<D>,
        cx: &mut Context<D>,
        send: BlockId,
    ) -> Result<(), Refusal> {
        if self.is_guard_unwritable() {
            return Err(Refusal::StorageFull);
        }
        if !node.role.is_durable() {
            self.keep_all(node, cx);
        }
        let account = self.account.as_mut().expect("only an owner accepts");
        if !cx.is_sound() || account.write(node.role.network(), LogEntry::Batched(send)).is_err() {
            return Err(Refusal::StorageFull);
        }
        (account.has_signed, cx.has_news) = (true, true);
        self.guard_batched(Some(send.hash));
        cx.clock.wake_after(Timer::EndOfDay);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_day_of_the_start_is_never_offered() {
        let wait = kestrel_sync::Config::DEFAULT.offer_day_after;
        let mut calendar = Calendar::default();
        // The day that the calendar shows, the hours since the start, and the day offered.
        for (today, hours, offered) in [(7, 0, None), (8, 23, None), (7, 25, None), (6, 50, None), (8, 51, Some(8))] {
            calendar.today = Some(Day(today));
            assert_eq!(calendar.day_after(wait, Duration::from_secs(3600 * hours)), offered.map(Day), "{hours}");
        }
    }
}
