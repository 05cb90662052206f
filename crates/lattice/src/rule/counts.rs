//! A count for each account, of something that most accounts have none of.

use std::collections::BTreeMap;

use crate::Acct;

#[derive(Default)]
pub(super) struct Counts(BTreeMap<Acct, u32>);

impl Counts {
    pub fn get(&self, account: Acct) -> u32 {
        self.0.get(&account).copied().unwrap_or(0)
    }

    pub fn add(&mut self, account: Acct) {
        *self.0.entry(account).or_default() += 1;
    }

    pub fn subtract(&mut self, account: Acct) {
        let count = self.0.get_mut(&account).expect("only what was counted is taken back");
        *count -= 1;
        if *count == 0 {
            self.0.remove(&account);
        }
    }

    /// The accounts whose count is not zero.
    pub fn accounts(&self) -> impl Iterator<Item = Acct> {
        self.0.keys().copied()
    }
}

impl FromIterator<Acct> for Counts {
    fn from_iter<I: IntoIterator<Item = Acct>>(accounts: I) -> Self {
        let mut counts = Self::default();
        accounts.into_iter().for_each(|account| counts.add(account));
        counts
    }
}
