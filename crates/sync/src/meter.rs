//! How much of something each account has used up lately.

use std::collections::BTreeMap;
use std::time::Duration;

use kestrel_lattice::Address;

/// A token bucket for each account, or for each of some other key. Only those that are not full take memory.
pub struct Meter<K = Address> {
    burst: u32,
    refill: Duration,
    full_at: BTreeMap<K, Duration>,
}

impl<K: Ord + Copy> Meter<K> {
    /// Each account starts with `burst` tokens, and regains one in each `refill`.
    pub fn new(burst: u32, refill: Duration) -> Self {
        Self { burst, refill, full_at: BTreeMap::new() }
    }

    /// How many tokens an account has.
    pub fn left(&self, now: Duration, account: &K) -> u64 {
        let wait = self.full_at.get(account).map_or(Duration::ZERO, |at| at.saturating_sub(now));
        u128::from(self.burst).saturating_sub(wait.as_nanos().div_ceil(self.refill.as_nanos())) as u64
    }

    /// Takes tokens, and leaves the account in debt if it has too few.
    pub fn spend(&mut self, now: Duration, account: K, tokens: u64) {
        self.full_at.retain(|_, at| *at > now);
        let cost = self.refill.saturating_mul(u32::try_from(tokens).unwrap_or(u32::MAX));
        let full_at = self.full_at.entry(account).or_insert(now);
        *full_at = full_at.saturating_add(cost);
    }

    /// Takes one token, if there is one.
    pub fn take(&mut self, now: Duration, account: K) -> bool {
        let has_one = self.left(now, &account) > 0;
        self.spend(now, account, has_one.into());
        has_one
    }

    /// Gives one token back.
    pub fn refund(&mut self, account: K) {
        self.full_at.entry(account).and_modify(|at| *at = at.saturating_sub(self.refill));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_debt_is_repaid_before_anything_more_is_given() {
        let (mut meter, second, [one, other]) =
            (Meter::new(2, Duration::from_secs(1)), Duration::from_secs, [Address([1; 32]), Address([2; 32])]);
        assert_eq!([0; 3].map(|_| meter.take(second(0), one)), [true, true, false]);
        meter.spend(second(0), one, 3);
        assert_eq!([3, 4, 5, 99].map(|now| meter.left(second(now), &one)), [0, 1, 2, 2]);
        assert!(meter.take(second(5), other) && meter.full_at.len() == 1);
    }
}
