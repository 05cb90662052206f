//! Two sets of accounts that are changed for nearly every block. A B-tree of 400,000 would miss the cache at each level.

use std::ops::RangeInclusive;

use crate::Acct;

/// The buckets of a [`PrefixIndex`] are doubled once they have so many accounts on average.
const MOST_A_BUCKET: usize = 16;

/// Accounts in the order of their addresses' prefixes, in sorted buckets by the first bits.
///
/// Prefixes are hashes, so the buckets are even. Whoever grinds enrolled keys into one makes only that one's insertions slower.
pub(super) struct PrefixIndex {
    /// Their number is a power of two.
    buckets: Vec<Vec<(u64, Acct)>>,
    len: usize,
}

impl PrefixIndex {
    /// An empty one, which need not grow until it has so many accounts.
    pub fn with_capacity(accounts: usize) -> Self {
        Self { buckets: vec![Vec::new(); accounts.div_ceil(MOST_A_BUCKET).next_power_of_two()], len: 0 }
    }

    /// Adds an account that it does not have.
    pub fn insert(&mut self, prefix: u64, account: Acct) {
        if self.len == MOST_A_BUCKET * self.buckets.len() {
            let old = std::mem::replace(self, Self::with_capacity(2 * self.len));
            old.buckets.into_iter().flatten().for_each(|(prefix, account)| self.insert(prefix, account));
        }
        let number = self.bucket_of(prefix);
        let bucket = &mut self.buckets[number];
        if bucket.len() == bucket.capacity() {
            bucket.reserve_exact(MOST_A_BUCKET / 2 + bucket.len() / 8);
        }
        bucket.insert(bucket.partition_point(|held| *held < (prefix, account)), (prefix, account));
        self.len += 1;
    }

    /// Those whose prefixes are in this range, in order.
    pub fn range(&self, prefixes: RangeInclusive<u64>) -> impl DoubleEndedIterator<Item = (u64, Acct)> {
        let (first, last) = prefixes.into_inner();
        let buckets = self.buckets.get(self.bucket_of(first)..=self.bucket_of(last)).unwrap_or_default();
        let in_range = buckets.iter().flat_map(move |bucket| {
            let from_first = &bucket[bucket.partition_point(|(prefix, _)| *prefix < first)..];
            &from_first[..from_first.partition_point(|(prefix, _)| *prefix <= last)]
        });
        in_range.copied()
    }

    fn bucket_of(&self, prefix: u64) -> usize {
        ((u128::from(prefix) * self.buckets.len() as u128) >> u64::BITS) as usize
    }
}

/// A bit for each account.
#[derive(Default)]
pub(super) struct AccountSet(Vec<u64>);

impl AccountSet {
    pub fn insert(&mut self, account: Acct) {
        let word = (account.0 / u64::BITS) as usize;
        if word >= self.0.len() {
            self.0.resize(word + 1, 0);
        }
        self.0[word] |= 1 << (account.0 % u64::BITS);
    }

    pub fn remove(&mut self, account: &Acct) {
        if let Some(word) = self.0.get_mut((account.0 / u64::BITS) as usize) {
            *word &= !(1 << (account.0 % u64::BITS));
        }
    }

    /// In order of number.
    pub fn iter(&self) -> impl Iterator<Item = Acct> {
        let words = (0..).zip(&self.0).filter(|(_, word)| **word != 0);
        words.flat_map(|(index, word)| {
            (0..u64::BITS).filter(move |bit| word >> bit & 1 == 1).map(move |bit| Acct(index * u64::BITS + bit))
        })
    }
}

impl FromIterator<Acct> for AccountSet {
    fn from_iter<I: IntoIterator<Item = Acct>>(accounts: I) -> Self {
        let mut set = Self::default();
        accounts.into_iter().for_each(|account| set.insert(account));
        set
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::*;

    /// Many are equal, or at the edge of a bucket.
    fn prefix() -> impl Strategy<Value = u64> {
        prop_oneof![any::<u64>(), (0..16u64, 0..2u64).prop_map(|(high, less)| (high << 60).wrapping_sub(less))]
    }

    proptest! {
        #[test]
        fn an_index_gives_the_ranges_of_a_sorted_set(
            prefixes in prop::collection::vec(prefix(), 0..300),
            ranges in prop::collection::vec((prefix(), prefix()), 20),
        ) {
            let model = BTreeSet::from_iter(prefixes.iter().copied().zip((0..).map(Acct)));
            let mut index = PrefixIndex::with_capacity(0);
            prefixes.into_iter().zip(0..).for_each(|(prefix, number)| index.insert(prefix, Acct(number)));
            for (first, last) in ranges.into_iter().flat_map(|(first, last)| [(first, last), (first, first)]) {
                let due = Vec::from_iter(model.iter().copied().filter(|(prefix, _)| (first..=last).contains(prefix)));
                prop_assert_eq!(&Vec::from_iter(index.range(first..=last)), &due);
                prop_assert!(index.range(first..=last).rev().eq(due.into_iter().rev()));
            }
        }

        #[test]
        fn a_set_has_what_a_sorted_set_has(changes: Vec<(u8, bool)>) {
            let (mut set, mut model) = (AccountSet::default(), BTreeSet::new());
            for (account, is_added) in changes.into_iter().map(|(number, is_added)| (Acct(number.into()), is_added)) {
                if is_added {
                    set.insert(account);
                    model.insert(account);
                } else {
                    set.remove(&account);
                    model.remove(&account);
                }
            }
            prop_assert!(set.iter().eq(model));
        }
    }
}
