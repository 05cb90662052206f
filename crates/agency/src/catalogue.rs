//! The names of the agency's programmes and mints.
//!
//! The chain has only their hashes. So the catalogue is what lets a person choose a programme from a list, but nothing
//! that prevents a second payment is kept here alone. If it is lost, a name comes back when it is next used.

use std::collections::BTreeMap;

use kestrel_wallet::names::{Series, SeriesTotal};

use crate::grants::{Kind, Name};

/// All the names that one data folder knows.
#[derive(Debug, Clone, Default)]
pub struct Catalogue {
    pub(crate) entries: Vec<Entry>,
}

#[derive(Debug, Clone)]
pub(crate) struct Entry {
    pub kind: Kind,
    pub name: String,
    /// In seconds since 1970.
    pub created: u64,
    /// A person's word on whether it began after the last version that did not name its payments.
    pub began_after_upgrade: Option<bool>,
}

/// A programme or a mint, for a list.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Summary {
    /// It on the chain.
    pub series: Series,
    /// None if only the chain knows of it.
    pub name: Option<String>,
    /// What it has paid.
    pub total: SeriesTotal,
    /// When it last paid, or else when it was entered here, in seconds since 1970.
    pub time: Option<u64>,
}

/// A new name is probably this earlier one, typed again. It holds None if only the chain knows the earlier one.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct LookAlike(pub Option<String>);

impl Catalogue {
    /// Whether a name is new to both the catalogue and the chain. A new name that looks like an earlier one is an error.
    pub fn is_new(&self, name: &Name, chain: &BTreeMap<Series, SeriesTotal>) -> Result<bool, LookAlike> {
        if chain.contains_key(&name.series()) || self.position(name).is_some() {
            return Ok(false);
        }
        let mut names = self.entries.iter().filter(|entry| entry.kind == name.kind()).map(Entry::name);
        if let Some(earlier) = names.find(|earlier| name.looks_like(&earlier.series()) || name.is_slip_for(earlier)) {
            return Err(LookAlike(Some(earlier.text().to_owned())));
        }
        if chain.keys().any(|series| name.looks_like(series)) {
            return Err(LookAlike(None));
        }
        Ok(true)
    }

    /// Enters a name, unless it is there already. Returns whether it did.
    pub fn add(&mut self, name: &Name, now: u64) -> bool {
        if self.position(name).is_some() {
            return false;
        }
        let (kind, name) = (name.kind(), name.text().to_owned());
        self.entries.push(Entry { kind, name, created: now, began_after_upgrade: None });
        true
    }

    /// Enters a programme, with a person's word on whether it began after the agency's payments were first named.
    /// Returns its name as it is listed.
    pub fn create(&mut self, name: &Name, began_after_upgrade: bool, now: u64) -> &str {
        self.add(name, now);
        let position = self.position(name).expect("it has just been added");
        let entry = &mut self.entries[position];
        entry.began_after_upgrade = Some(began_after_upgrade);
        &entry.name
    }

    /// Whether a person has said that none of the agency's unnamed payments belongs to this programme.
    pub fn began_after_upgrade(&self, name: &Name) -> bool {
        self.position(name).is_some_and(|position| self.entries[position].began_after_upgrade == Some(true))
    }

    /// All of one kind that the catalogue or the chain has: those that have paid nothing, and then the latest first.
    pub fn list(&self, kind: Kind, mut chain: BTreeMap<Series, SeriesTotal>) -> Vec<Summary> {
        let summary = |entry: Option<&Entry>, series, total: SeriesTotal| Summary {
            series,
            name: entry.map(|entry| entry.name.clone()),
            total,
            time: total.last_minute.map(|minute| u64::from(minute) * 60).or(entry.map(|entry| entry.created)),
        };
        let mut list = Vec::new();
        for entry in self.entries.iter().filter(|entry| entry.kind == kind) {
            let series = entry.name().series();
            list.push(summary(Some(entry), series, chain.remove(&series).unwrap_or_default()));
        }
        chain.retain(|series, _| kind.includes(series));
        list.extend(chain.into_iter().map(|(series, total)| summary(None, series, total)));
        list.sort_by_key(|summary| (summary.total.last_seq == 0, summary.total.last_seq));
        list.reverse();
        list
    }

    /// The name of a series, if it is known.
    pub fn name_of(&self, series: &Series) -> Option<String> {
        self.entries.iter().find(|entry| entry.name().series() == *series).map(|entry| entry.name.clone())
    }

    fn position(&self, name: &Name) -> Option<usize> {
        self.entries.iter().position(|entry| entry.name().series() == name.series())
    }
}

impl Entry {
    fn name(&self) -> Name {
        Name::new(self.kind, &self.name)
    }
}
