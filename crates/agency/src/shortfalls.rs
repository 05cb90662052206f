//! An upper bound on the losses, forfeits and decisions that earlier versions recorded.

use std::collections::BTreeMap;

use kestrel_lattice::{Address, BlockId, Lattice, LocalBody, MemoryStore, Verdict};

use crate::Forfeit;

const EARLIER_FORFEITS_HEADER: &str = "send,payee,forfeited,bearer,lost";

/// What the rejected sends to each payee lack, less the losses that have been deducted so far.
pub(crate) struct Shortfalls<'a> {
    lattice: &'a Lattice<MemoryStore>,
    cents: BTreeMap<Address, u64>,
}

impl<'a> Shortfalls<'a> {
    pub fn of(lattice: &'a Lattice<MemoryStore>) -> Self {
        let mut cents = BTreeMap::<Address, u64>::new();
        for at in lattice.refs(0..lattice.len()) {
            if matches!(lattice.status(at).verdict, Verdict::Lost | Verdict::Unfunded)
                && let LocalBody::Send { to, amount, .. } = lattice.fields(at).body
            {
                let total = cents.entry(lattice.address(to)).or_default();
                *total = total.saturating_add(amount.cents().saturating_sub(lattice.moved(at)));
            }
        }
        Self { lattice, cents }
    }

    /// Those of the payees that have no rejected send of their own, less forfeits, which have a file of their own.
    pub fn of_last_holders(mut self) -> BTreeMap<Address, u64> {
        let lattice = self.lattice;
        for forfeit in Forfeit::all(lattice) {
            self.take(forfeit.payee, forfeit.cents);
        }
        let has_rejection = |payee| lattice.losers_of(payee) > 0 || lattice.first_short_send(payee).is_some();
        self.cents.retain(|payee, cents| *cents > 0 && !lattice.account(payee).is_some_and(has_rejection));
        self.cents
    }

    /// Deducts a loss. False if the victim does not lack that much, or the cheat has no conflict.
    pub fn deduct(&mut self, victim: Address, cheat: Address, cents: u64) -> bool {
        let has_conflict = self.lattice.account(&cheat).is_some_and(|cheat| self.lattice.losers_of(cheat) > 0);
        has_conflict && self.take(victim, cents)
    }

    fn take(&mut self, victim: Address, cents: u64) -> bool {
        match self.cents.get_mut(&victim) {
            Some(left) if cents <= *left => {
                *left -= cents;
                true
            }
            _ => false,
        }
    }

    /// The same for a row of an earlier version's file of losses.
    pub fn deduct_row(&mut self, row: &str) -> bool {
        let [victim, payable, cheat, cap, lost] = Vec::from_iter(row.split(','))[..] else { return false };
        let [Ok(victim), Ok(cheat)] = [victim, cheat].map(str::parse::<Address>) else { return false };
        let [Ok(payable), Ok(cap), Ok(lost)] = [payable, cap, lost].map(str::parse::<u64>) else { return false };
        payable <= lost.min(cap) && self.deduct(victim, cheat, lost)
    }
}

/// The error is the number of the first line that is wrong or missing. Such a file has a row for each bearer of a forfeit.
pub(crate) fn check_earlier_forfeits(lattice: &Lattice<MemoryStore>, file: &str) -> Result<(), usize> {
    let mut rows = file.lines();
    if rows.next() != Some(EARLIER_FORFEITS_HEADER) {
        return Err(1);
    }
    let forfeits = BTreeMap::from_iter(Forfeit::all(lattice).into_iter().map(|forfeit| (forfeit.send, forfeit)));
    let (mut shortfalls, mut borne) = (Shortfalls::of(lattice), BTreeMap::<BlockId, u64>::new());
    let mut is_founded = |row: &str| {
        let [send, payee, cents, bearer, lost] = Vec::from_iter(row.split(','))[..] else { return false };
        let Some(forfeit) = send.parse().ok().and_then(|send| forfeits.get(&send)) else { return false };
        let Ok(lost) = lost.parse::<u64>() else { return false };
        let total = borne.entry(forfeit.send).or_default();
        *total = total.saturating_add(lost);
        let is_borne = lost == 0 || bearer.parse().is_ok_and(|bearer| shortfalls.take(bearer, lost));
        payee == forfeit.payee.to_string() && cents == forfeit.cents.to_string() && *total <= forfeit.cents && is_borne
    };
    if let Some(index) = rows.position(|row| !is_founded(row)) {
        return Err(index + 2);
    }
    // A forfeit was left out while any payment that its shortfall had reached was provisional.
    if borne.len() < forfeits.len() && lattice.provisional() == 0 {
        return Err(file.lines().count() + 1);
    }
    Ok(())
}
