//! Part of the migrations to versions 10 and 17 of the books. Earlier versions inferred which closings joined two records into one household.
//!
//! Those inferences are made once more and stored as answers, so that an upgrade changes no household's grants.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use rusqlite::Connection;

use super::index::{self, Entry};
use super::likeness::{Key, Likeness};
use super::statuses::{Facts, Kind, has};
use super::{Books, Result, heirs};

/// The rows of `pending_merges`, one for each rule that the books have had.
const BEFORE_VERSION_10: u8 = 1;
const BEFORE_VERSION_17: u8 = 2;

/// The books may lack the latest closings, so the merges wait for [`Books::set_closings`].
pub(super) fn note_migration(db: &Connection, from: usize, to: usize) -> Result<()> {
    if (10..17).contains(&from) && to >= 17 {
        db.execute("INSERT OR IGNORE INTO pending_merges VALUES (?)", [BEFORE_VERSION_17])?;
    }
    Ok(())
}

impl Books {
    /// It does nothing after the first call. The books must have the chain's closings.
    pub(super) fn keep_earlier_merges(&self) -> Result<()> {
        let rules = self.list("SELECT id FROM pending_merges", [], |row| row.get::<_, u8>(0))?;
        if rules.is_empty() {
            return Ok(());
        }
        let db = self.db.unchecked_transaction()?;
        if rules.contains(&BEFORE_VERSION_10) {
            for (old, heir) in merges(&self.facts()?) {
                keep(&db, old, heir)?;
            }
        }
        if rules.contains(&BEFORE_VERSION_17) {
            for heir in
                self.list("SELECT DISTINCT heir FROM closings WHERE heir NOT NULL", [], |row| row.get::<_, String>(0))?
            {
                keep_merges_by_number(&db, &heir)?;
            }
        }
        db.execute("DELETE FROM pending_merges", [])?;
        Ok(db.commit()?)
    }
}

fn keep(db: &Connection, old: &Entry, heir: &Entry) -> Result<()> {
    // An heir with no record may yet turn out to be a neighbour.
    let is_recorded = db.prepare_cached("SELECT 1 FROM records WHERE address = ?")?.exists([&heir.address])?;
    if is_recorded && heirs::answer(db, &old.address, &heir.address)?.is_none() {
        heirs::record(db, (&old.address, &heir.address), true, 0)?;
        index::refresh(db, &heir.address)?;
    }
    Ok(())
}

/// Versions 10 to 16 merged a replacement phone that had the same ID number, whatever its name.
fn keep_merges_by_number(db: &Connection, heir: &str) -> Result<()> {
    let Some(heir) = index::entry(db, heir)?.filter(|heir| heir.details.lost_phone) else { return Ok(()) };
    for old in index::closed_to(db, &heir.address)? {
        let [has_name, has_id_number, _] = Likeness::of(&heir.details).closeness(&Likeness::of(&old.details));
        if has_id_number && !has_name && !heirs::are_told_apart(db, &old, &heir)? {
            keep(db, &old, &heir)?;
        }
    }
    Ok(())
}

/// Each closed account that was merged, with its heir.
fn merges(facts: &Facts) -> Vec<(&Entry, &Entry)> {
    let (mut closed_to, mut unread) = (ClosedTo::new(), Vec::new());
    for entry in facts.entries.values() {
        match facts.closings.get(&entry.address) {
            Some(Some(heir)) if facts.entries.contains_key(heir) => closed_to.entry(heir).or_default().push(entry),
            _ => unread.push(entry),
        }
    }
    let (mut merges, first_holders) = (Vec::new(), facts.first_holders());
    while let Some(latest) = unread.pop() {
        let (mut own, mut next) = (vec![latest], 0);
        while let Some(&heir) = own.get(next) {
            let count = own.len();
            let others = take_earlier_phones(facts, &first_holders, heir, &mut closed_to, &mut own);
            merges.extend(own[count..].iter().map(|old| (*old, heir)));
            // A stall took the place of the most senior household that was closed to it.
            if Kind::of(heir) == Kind::Stall {
                let households = others.iter().filter(|old| Kind::of(old) == Kind::Household);
                merges.extend(households.min_by_key(|old| old.seniority()).map(|old| (*old, heir)));
            }
            unread.extend(others);
            next += 1;
        }
    }
    merges
}

impl Facts {
    /// Only for the keys that the parties to a closing look for.
    fn first_holders(&self) -> FirstHolders<'_> {
        let parties = self.closings.iter().filter_map(|(old, heir)| Some([old, heir.as_ref()?])).flatten();
        let parties = parties.filter_map(|address| self.entries.get(address));
        let wanted = BTreeSet::from_iter(parties.flat_map(|entry| Likeness::of(&entry.details).looks_for()));
        let mut holders = FirstHolders::new();
        for entry in self.entries.values() {
            for key in Likeness::of(&entry.details).filed_under().into_iter().filter(|key| wanted.contains(key)) {
                let first = holders.entry((Kind::of(entry), key)).or_insert(entry);
                *first = std::cmp::min_by_key(*first, entry, |it| it.seniority());
            }
        }
        holders
    }

    /// The twins that were shown when any of these accounts was last excluded.
    fn originals_of(&self, accounts: &[&Entry]) -> impl Iterator<Item = &String> {
        let latest = accounts.iter().filter_map(|entry| self.latest_decision(entry));
        latest.filter(|decision| !decision.is_paid).filter_map(|decision| decision.twins.first())
    }
}

/// By heir, the accounts that are closed to it.
type ClosedTo<'a> = BTreeMap<&'a str, Vec<&'a Entry>>;

/// The most senior record with each key. Every other one that has the key is shown beside it.
type FirstHolders<'a> = BTreeMap<(Kind, Key), &'a Entry>;

/// Moves an heir's own earlier phones into its succession, and returns the other accounts that are closed to it.
fn take_earlier_phones<'a>(
    facts: &Facts,
    first_holders: &FirstHolders,
    heir: &Entry,
    closed_to: &mut ClosedTo<'a>,
    own: &mut Vec<&'a Entry>,
) -> Vec<&'a Entry> {
    let (likeness, count) = (Likeness::of(&heir.details), own.len());
    let (mut closed, mut others) = (closed_to.remove(heir.address.as_str()).unwrap_or_default(), Vec::new());
    closed.sort_by_cached_key(|old| (Reverse(likeness.closeness(&Likeness::of(&old.details))), old.seniority()));
    let mut family = Vec::from_iter(own.iter().flat_map(|account| lineage(facts, account, closed_to)));
    for old in closed {
        let lineage = lineage(facts, old, closed_to);
        if is_one_household(facts, first_holders, (old, &lineage), (heir, &family)) {
            own.push(old);
            family.extend(lineage);
        } else {
            others.push(old);
        }
    }
    // An heir that says that it replaces a phone has the closest. Once a person has let it be paid as it is, that takes its name.
    let is_claim_open = !facts.latest_decision(heir).is_some_and(|decision| decision.is_paid);
    let may_be_own = |old: &&'a Entry| {
        let other = Likeness::of(&old.details);
        let is_claimed = (heir.is_inherited || (is_claim_open && !likeness.contradicts(&other)))
            && !facts.are_distinct(&lineage(facts, old, closed_to), own);
        Kind::of(old) == Kind::of(heir) && (likeness.has_name_of(&other) || is_claimed)
    };
    if own.len() == count
        && (heir.details.lost_phone || heir.is_inherited)
        && let Some(closest) = others.iter().position(may_be_own)
    {
        own.push(others.remove(closest));
    }
    others
}

/// Whether the records or an officer say that a closed account and its heir are one household. Each comes with its other phones.
fn is_one_household(
    facts: &Facts,
    first_holders: &FirstHolders,
    (old, lineage): (&Entry, &[&Entry]),
    (heir, family): (&Entry, &[&Entry]),
) -> bool {
    if !is_alike(old, heir) || are_strangers(old, heir) || facts.are_distinct(lineage, family) {
        return false;
    }
    if facts.originals_of(family).any(|original| has(lineage, original)) {
        return true;
    }
    // The closing is an officer's answer only if the register has asked about this pair.
    let is_shown_beside = |one: &Entry, others: &[&Entry]| {
        let keys = Likeness::of(&one.details).looks_for().into_iter();
        keys.filter_map(|key| first_holders.get(&(Kind::of(one), key))).any(|first| has(others, &first.address))
    };
    let was_asked = is_shown_beside(old, family) || is_shown_beside(heir, lineage);
    let has_third = |one, other| facts.originals_of(one).any(|original| !has(other, original));
    let (likeness, other) = (Likeness::of(&heir.details), Likeness::of(&old.details));
    match likeness.closeness(&other) {
        _ if likeness.contradicts(&other) => was_asked,
        [true, ..] => true,
        [_, has_id_number, _] => {
            was_asked && (has_id_number || !(has_third(lineage, family) || has_third(family, lineage)))
        }
    }
}

/// Whether they differ both in name and in ID number.
fn are_strangers(one: &Entry, other: &Entry) -> bool {
    let (one, other) = (Likeness::of(&one.details), Likeness::of(&other.details));
    one.contradicts(&other) && !one.has_name_of(&other)
}

/// An account, and those that look like its earlier phones.
fn lineage<'a>(facts: &Facts, account: &'a Entry, closed_to: &ClosedTo<'a>) -> Vec<&'a Entry> {
    let (mut lineage, mut next) = (vec![account], 0);
    while let Some(&heir) = lineage.get(next) {
        let closed = closed_to.get(heir.address.as_str()).into_iter().flatten();
        lineage.extend(closed.filter(|old| is_alike(old, heir) && !facts.are_distinct(&[old], &[heir])));
        next += 1;
    }
    lineage
}

fn is_alike(old: &Entry, heir: &Entry) -> bool {
    Kind::of(old) == Kind::of(heir) && Likeness::of(&heir.details).resembles(&Likeness::of(&old.details))
}
