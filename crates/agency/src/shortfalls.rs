//! An upper bound on the losses and decisions that earlier versions recorded.

use std::collections::BTreeMap;

use kestrel_lattice::{Address, Lattice, LocalBody, MemoryStore, Verdict};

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

    /// Deducts a loss. False if the victim does not lack that much, or the cheat has no conflict.
    pub fn deduct(&mut self, victim: Address, cheat: Address, cents: u64) -> bool {
        let has_conflict = self.lattice.account(&cheat).is_some_and(|cheat| self.lattice.losers_of(cheat) > 0);
        match self.cents.get_mut(&victim) {
            Some(left) if has_conflict && cents <= *left => {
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
