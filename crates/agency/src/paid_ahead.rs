//! Grants that are paid ahead: signed and final now, and left unclaimed by their wallets until a due date.
//!
//! Every `today` here is in minutes since 1970.

use jiff::Timestamp;
use jiff::tz::TimeZone;
use kestrel_lattice::{Acct, BlockStore, Day, Lattice, LocalBody, Ref};

/// So many programmes may be paid ahead at once, and each may pay one account so many grants. A light wallet keeps 256 unclaimed sends,
/// so those take at most half of that room, and hide no later grant.
pub const MOST_PROGRAMMES: usize = 8;
/// See [`MOST_PROGRAMMES`].
pub const MOST_AHEAD: usize = 16;

/// A send whose day has not come.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct NotDue {
    /// When it falls due, in minutes since 1970.
    pub date: u32,
    /// What it moves.
    pub cents: u64,
}

impl NotDue {
    /// That of a send, if it is one.
    pub fn of(lattice: &Lattice<impl BlockStore>, send: Ref, today: u32) -> Option<Self> {
        let (date, cents) = (lattice.due_date(send)?, lattice.moved(send));
        if date > today && cents > 0 { Some(Self { date, cents }) } else { None }
    }

    /// Those that an account has not claimed, the earliest first. This reads every unclaimed send.
    pub fn unclaimed_by(lattice: &Lattice<impl BlockStore>, payee: Acct, today: u32) -> Vec<Self> {
        let is_to_payee = |at: &Ref| matches!(lattice.fields(*at).body, LocalBody::Send { to, .. } if to == payee);
        let sends = lattice.unclaimed_sends().filter(is_to_payee);
        let mut grants = Vec::from_iter(sends.filter_map(|send| Self::of(lattice, send, today)));
        grants.sort_unstable();
        grants
    }

    /// The cents of those that the ledger has forwarded from a closed account.
    pub fn cents_forwarded_from(lattice: &Lattice<impl BlockStore>, closed: Acct, today: u32) -> u64 {
        let after_close = lattice.winners(closed).iter().rev().take_while(|at| lattice.is_past_close(*at));
        let incomes = after_close.filter_map(|at| lattice.source(at, &lattice.record(at)));
        crate::sum(incomes.filter_map(|send| Self::of(lattice, send, today)).map(|grant| grant.cents))
    }
}

/// The day that begins in a due minute, as `2027-06-01`. One that was given before the first notice is a day of UTC, and stays that.
pub fn day_of(minute: u32, zone: &TimeZone) -> String {
    let time = Timestamp::from_second(i64::from(minute) * 60).unwrap_or(Timestamp::MAX);
    let local = time.to_zoned(zone.clone());
    let is_day_of_utc = Day::of(minute).start() == minute && local.start_of_day().is_ok_and(|start| start != local);
    if is_day_of_utc { time.to_zoned(TimeZone::UTC).date() } else { local.date() }.to_string()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_due_day_from_before_the_first_notice_stays_in_every_zone() {
        let first_minute = |zone: &TimeZone| {
            (jiff::civil::date(2027, 2, 1).to_zoned(zone.clone()).unwrap().timestamp().as_second() / 60) as u32
        };
        for name in ["America/Port-au-Prince", "Pacific/Auckland", "UTC"] {
            let zone = TimeZone::get(name).unwrap();
            assert_eq!(
                [&TimeZone::UTC, &zone].map(|given_in| day_of(first_minute(given_in), &zone)),
                ["2027-02-01"; 2]
            );
        }
    }
}
