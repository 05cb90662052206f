//! What customers have paid the owner in each period, and what she has refunded.
//!
//! Money counts once, in the period in which it came: a rejected sale adds only what was recovered, and its repayment adds the rest.
//! A payment is dated as the history shows it, by the owner's clock or else by its payer's.

use std::collections::BTreeSet;
use std::ops::Range;

use kestrel_lattice::{BlockId, Day, Verdict};

use crate::date::SLACK_MINUTES;
use crate::history::{Direction, Stage};
use crate::note::RequestName;
use crate::owner::day_of;
use crate::view::repaid_sends;
use crate::{Owner, Payment, View};

/// One period's trade. Sums are in cents.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Takings {
    /// How many purchases have gone through, or have been repaid in whole or in part.
    pub sales: u32,
    /// What customers' payments have brought.
    pub taken: u64,
    /// The part of that which can still flip.
    pub provisional: u64,
    /// How many sales she has refunded.
    pub refunds: u32,
    /// What those customers have got back. Of a rejected refund, that is what was recovered or has been repaid.
    pub refunded: u64,
}

/// What the payments of one sale share.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Sale {
    Request(RequestName),
    Send(BlockId),
}

/// The takings from each of these rising minutes to the next. Her history must be up to date.
pub(crate) fn by_period(owner: &Owner, view: &dyn View, bounds: &[u32]) -> Vec<Takings> {
    let (Some(&from), Some(&to)) = (bounds.first(), bounds.last()) else { return Vec::new() };
    let entries = owner.history().entries();
    let mut periods = vec![Takings::default(); bounds.len() - 1];
    let mut sales = BTreeSet::new();
    for number in candidates(owner, view, from..to) {
        let (Some(entry), Some(payment)) = (entries.get(&number), view.listed(number)) else { continue };
        let id = view.id_of(number);
        let Some(minute) = date(owner, view, &id, &payment).filter(|minute| (from..to).contains(minute)) else {
            continue;
        };
        let index = bounds.partition_point(|bound| *bound <= minute) - 1;
        let period = &mut periods[index];
        if owner.is_from_customer(view, &payment) {
            let state = entry.state;
            let first_send = repaid_sends(view, &payment).last().unwrap_or(id);
            let sale = owner.answers().get(&first_send).map_or(Sale::Send(first_send), |name| Sale::Request(*name));
            if state.status.verdict == Verdict::Applied && sales.insert((index, sale)) {
                period.sales += 1;
            }
            period.taken = period.taken.saturating_add(state.moved);
            if !state.status.is_final {
                period.provisional = period.provisional.saturating_add(state.moved);
            }
        } else if entry.direction == Direction::Out
            && payment.refunds.is_some_and(|sale| owner.refund_of(view, &sale) == Some(id))
        {
            let given = entry.cents - owner.owing(view, &id).owed;
            period.refunds += u32::from(given > 0);
            period.refunded = period.refunded.saturating_add(given);
        }
    }
    periods
}

/// Reading a payment can take a disk access, so only those are read that either clock may put in these minutes.
fn candidates(owner: &Owner, view: &dyn View, minutes: Range<u32>) -> BTreeSet<u32> {
    // A send that is dated by the day has its last minute.
    let by_payer = minutes.start..=Day::of(minutes.end).minute_in_send();
    let entries = owner.history().entries().iter();
    let dated = entries.filter(|(_, entry)| entry.minute.is_none_or(|minute| by_payer.contains(&minute)));
    let is_served_within =
        |send: &&BlockId| owner.served(send).and_then(|it| it.minute).is_some_and(|it| minutes.contains(&it));
    let arrivals = owner.arrivals_in(minutes.clone()).chain(owner.arrivals_from(0).filter(is_served_within));
    let arrivals = arrivals.filter_map(|send| view.number_of(send));
    dated.map(|(number, _)| *number).chain(arrivals).collect()
}

/// Whether a sale or a refund may belong in one of these periods, and is dated outside it.
pub(crate) fn may_misdate(owner: &Owner, view: &dyn View, bounds: &[u32]) -> bool {
    let (Some(&from), Some(&to)) = (bounds.first(), bounds.last()) else { return false };
    let period = |minute: u32| bounds.partition_point(|bound| *bound <= minute);
    // A payment can arrive days after it is signed. But if it is dated before that, or after now, a calendar has been wrong.
    let is_misdated = |date: u32, signed: u32| {
        let is_possible =
            date.saturating_add(SLACK_MINUTES) >= signed && date.saturating_sub(SLACK_MINUTES) <= owner.today();
        !is_possible && period(date) != period(signed) && (from..to).contains(&signed)
    };
    candidates(owner, view, from..to).into_iter().any(|number| {
        let Some(sale) = view.listed(number).filter(|payment| owner.is_from_customer(view, payment)) else {
            return false;
        };
        let (id, Some(signed)) = (view.id_of(number), earliest_minute(view, &sale)) else { return false };
        let refunded = owner.refund_of(view, &id).and_then(|refund| view.payment(&refund)?.minute);
        let is_sale_in_doubt = match (own_date(owner, &id), day_of(view, &sale)) {
            (Some(arrived), _) => is_misdated(arrived, signed),
            (None, Some(day)) => period(day.start()) != period(day.minute_in_send()),
            (None, None) => false,
        };
        is_sale_in_doubt || refunded.is_some_and(|refunded| is_misdated(refunded, signed))
    })
}

/// Whether the oldest final payments to her in the history came before a minute. Any one payer's clock may be wrong, so most of
/// them must say so.
pub(crate) fn has_settled_income_before(owner: &Owner, view: &dyn View, minute: u32) -> bool {
    const OLDEST: usize = 31;
    let entries = owner.history().entries().iter();
    let incomes = entries.filter(|(_, it)| it.direction == Direction::In && it.state.stage() == Stage::Final);
    let mut oldest = Vec::from_iter(incomes.map(|(number, entry)| (entry.turn, *number)));
    oldest.sort_unstable();
    oldest.truncate(OLDEST);
    let came_before = |number: u32| {
        let date = view.listed(number).and_then(|payment| date(owner, view, &view.id_of(number), &payment));
        date.is_some_and(|date| date < minute)
    };
    2 * oldest.iter().filter(|(_, number)| came_before(*number)).count() > oldest.len()
}

/// A repayment has no date of its own, so after a lost disk it has its sale's.
fn date(owner: &Owner, view: &dyn View, id: &BlockId, payment: &Payment) -> Option<u32> {
    match (own_date(owner, id), payment.repays) {
        (Some(minute), _) => Some(minute),
        (None, Some(repays)) => earliest_minute(view, &view.payment(&repays.send)?),
        (None, None) => earliest_minute(view, payment),
    }
}

/// By the owner's clock, when a payment reached her as news, or else when she served it.
fn own_date(owner: &Owner, send: &BlockId) -> Option<u32> {
    owner.arrived(send)?.date().or_else(|| owner.served(send)?.minute)
}

/// By its payer's clock.
fn earliest_minute(view: &dyn View, payment: &Payment) -> Option<u32> {
    day_of(view, payment).map(Day::start).or(payment.minute)
}
