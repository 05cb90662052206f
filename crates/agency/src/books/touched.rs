//! Which statuses a change to the register can touch.
//!
//! Invariant: an account's status depends only on the accounts that it is *linked* to, directly or through others. So judging the linked
//! ones again gives what judging all would. Whatever else [`Statuses::derive`] comes to follow from one account to another needs a link here.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use rayon::prelude::*;

use super::likeness::Likeness;
use super::statuses::{Facts, Statuses};

/// One end of a link.
#[derive(Clone, PartialEq, Eq, Hash)]
enum End<'a> {
    Account(&'a str),
    /// See [`Likeness::rough_keys`].
    RoughKey((&'static str, String)),
}

impl Statuses {
    /// The statuses by `facts`, where these are the ones by `before`.
    pub fn updated(&self, before: &Facts, facts: &Facts) -> Self {
        let touched = touched(before, facts);
        self.with_replaced(&touched, Self::derive(&facts.about(&touched)))
    }
}

/// The accounts whose facts differ, and all that are linked to those or were.
fn touched<'a>(before: &'a Facts, facts: &'a Facts) -> BTreeSet<&'a str> {
    let accounts = facts.accounts();
    let mut unread = Vec::new();
    for &account in accounts.union(&before.accounts()).filter(|account| !facts.agree_on(before, account)) {
        unread.push(End::Account(account));
        unread.extend(before.links_of(account));
    }
    let mut links = HashMap::<End, Vec<End>>::new();
    for (account, ends) in accounts.into_par_iter().map(|it| (it, facts.links_of(it))).collect::<Vec<_>>() {
        for end in ends {
            links.entry(end.clone()).or_default().push(End::Account(account));
            links.entry(End::Account(account)).or_default().push(end);
        }
    }
    let mut touched = BTreeSet::new();
    while let Some(end) = unread.pop() {
        unread.extend(links.remove(&end).unwrap_or_default());
        if let End::Account(account) = end {
            touched.insert(account);
        }
    }
    touched
}

impl Facts {
    fn accounts(&self) -> BTreeSet<&str> {
        let all = self.entries.keys().chain(self.closings.keys()).chain(self.decisions.keys());
        all.chain(self.erased_twins.keys()).map(String::as_str).collect()
    }

    fn agree_on(&self, other: &Self, account: &str) -> bool {
        self.entries.get(account) == other.entries.get(account)
            && self.closings.get(account) == other.closings.get(account)
            && self.merged.contains(account) == other.merged.contains(account)
            && self.decisions.get(account) == other.decisions.get(account)
            && self.erased_twins.get(account) == other.erased_twins.get(account)
    }

    /// Its rough keys, its heir, the twins in its decisions, and the erased accounts that it matches.
    fn links_of(&self, account: &str) -> Vec<End<'_>> {
        let rough_keys = self.entries.get(account).map(|entry| Likeness::of(&entry.details).rough_keys());
        let heir = self.closings.get(account).into_iter().flatten();
        let shown = self.decisions.get(account).into_iter().flatten().flat_map(|decision| &decision.twins);
        let others = heir.chain(shown).chain(self.erased_twins.get(account).into_iter().flatten());
        rough_keys.into_iter().flatten().map(End::RoughKey).chain(others.map(|it| End::Account(it))).collect()
    }

    fn about(&self, accounts: &BTreeSet<&str>) -> Self {
        Self {
            entries: part_of(&self.entries, accounts),
            closings: part_of(&self.closings, accounts),
            merged: accounts.iter().filter_map(|account| self.merged.get(*account)).cloned().collect(),
            decisions: part_of(&self.decisions, accounts),
            erased_twins: part_of(&self.erased_twins, accounts),
        }
    }
}

fn part_of<T: Clone>(all: &BTreeMap<String, T>, accounts: &BTreeSet<&str>) -> BTreeMap<String, T> {
    accounts.iter().filter_map(|account| Some((account.to_string(), all.get(*account)?.clone()))).collect()
}
