//! Reading the agency's register of households and stalls.

use std::collections::{BTreeMap, BTreeSet};

use kestrel_lattice::Address;
use rusqlite::params;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::index::{self, COLUMNS, Entry};
use super::likeness::Likeness;
use super::statuses::{Decision, Facts, Statuses};
use super::{Books, Details, Error, Result, candidates, heirs, spelling};
use crate::grants::Fault;

const MOST_FOUND: usize = 50;

/// One account in the register.
#[derive(Debug, Clone, Serialize, ToSchema)]
pub struct Household {
    /// Its account, unless it has a `shared_account`. It is then an address that no key has, which only names this record.
    pub address: String,
    /// If another household had shown its key first: their account, which gets the grants of both.
    pub shared_account: Option<String>,
    /// The address of the kiosk that recorded it.
    pub kiosk: String,
    /// When, in seconds since 1970.
    pub time: u64,
    /// Whether it is paid.
    pub status: Status,
    /// Why it was doubtful: the same `id-number`, `phone` or `name` as `twin`; a `lost-phone` with no match; a `closed-kiosk`;
    /// a `shared-phone`, if its account is closed to `twin`, which may be another household's; `heir`, if `twin` is closed to it;
    /// a `closed-account`, if the two are alike only by way of an account that is closed to one; the `same-key` as `twin`;
    /// `erased`, if it has a number or the name that an erased `twin` had; or `erased-key`, if its own account is erased and has
    /// been enrolled again. That one cannot be paid, and a decision against it takes it off the list.
    /// `was-let-in` is an excluded household whose exclusion has ended by the agency's chain, and not by these books.
    pub doubt: Option<String>,
    /// The earlier household that it looks like.
    pub twin: Option<String>,
    /// Whether its details have been erased. They are then blank, and `members` says only whether it was a stall.
    pub erased: bool,
    /// What it said. Only [`Books::stalls`] fills in the bank account.
    pub details: Details,
}

/// Whether a household is paid.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[schema(as = HouseholdStatus)]
#[serde(rename_all = "lowercase")]
pub enum Status {
    /// It is.
    Ok,
    /// Not until a person has decided.
    Doubtful,
    /// A person has decided against it.
    Excluded,
    /// Its account has been closed, to the agency or to the household's next phone.
    Replaced,
}

/// How many the register has.
#[derive(Debug, Default, Serialize, ToSchema)]
pub struct Tally {
    /// The households that are paid.
    pub households: u64,
    /// Their members.
    pub people: u64,
    /// The stalls that get no grants.
    pub stalls: u64,
    /// The records that wait for a decision.
    pub doubtful: u64,
}

/// A record that waits for a decision.
#[derive(Debug, Serialize, ToSchema)]
pub struct Doubtful {
    /// The record.
    pub household: Household,
    /// The one that it looks like.
    pub twin: Option<Household>,
    /// The closing to order if the two are one household with a new phone. If that is closed already, this only says so.
    pub replacement: Option<Replacement>,
}

/// A body for `POST /v1/closings`.
#[derive(Debug, Serialize, ToSchema)]
pub struct Replacement {
    /// The old phone.
    pub account: String,
    /// The new one.
    pub heir: String,
    /// Always true.
    pub same_household: bool,
}

impl Books {
    /// The household that has this account.
    pub fn household(&self, address: &Address) -> Result<Option<Household>> {
        let Some(entry) = index::entry(&self.db, &address.to_string())? else { return Ok(None) };
        Ok(Some(self.statuses()?.household(entry)))
    }

    /// An account's details for a report, without the bank account. They name and count every household that is paid there.
    pub fn details(&self, address: &Address) -> Result<Option<Details>> {
        let account = address.to_string();
        let Some(Entry { mut details, .. }) = index::entry(&self.db, &account)? else { return Ok(None) };
        let query = "SELECT address, name, place, members FROM second_households JOIN households ON address = listed_as
                     WHERE account = ? ORDER BY time, position, address";
        for second in self.list(query, [&account], |row| row.try_into())? {
            let (listed_as, name, place, members): (String, String, String, _) = second;
            if self.statuses()?.of(&listed_as) != Status::Ok {
                continue;
            }
            details.name = format!("{} + {name}", details.name);
            if place != details.place {
                details.place = format!("{} + {place}", details.place);
            }
            details.members = details.members.saturating_add(members);
        }
        Ok(Some(details))
    }

    /// Up to 50 households with this address, ID number or phone number, or with words of their name and place that start so.
    pub fn find(&self, text: &str) -> Result<Vec<Household>> {
        if let Ok(address) = text.trim().parse() {
            return Ok(Vec::from_iter(self.household(&address)?));
        }
        // These words have no quotes, so none can end its own.
        let words = Vec::from_iter(spelling::words(text).iter().take(8).map(|word| format!("\"{word}\"*")));
        let found = if words.is_empty() {
            let latest = format!(
                "SELECT {COLUMNS} FROM households ORDER BY time DESC, position DESC, address LIMIT {MOST_FOUND}"
            );
            self.list(&latest, [], Entry::read)?
        } else {
            let number = Likeness::of(&Details { id_number: text.into(), phone: text.into(), ..Details::default() });
            let by_phone = format!("SELECT {COLUMNS} FROM households WHERE phone_key = ? LIMIT {MOST_FOUND}");
            let mut found = self.list(&by_phone, [number.rough_phone()], Entry::read)?;
            found.retain(|entry| number.has_phone_of(&Likeness::of(&entry.details)));
            let by_others = format!(
                "SELECT {COLUMNS} FROM households WHERE id_key = ?
                 OR id IN (SELECT rowid FROM household_words WHERE household_words MATCH ? LIMIT {MOST_FOUND}) LIMIT {MOST_FOUND}"
            );
            for entry in self.list(&by_others, params![number.id_number, words.join(" ")], Entry::read)? {
                if found.len() < MOST_FOUND && !found.contains(&entry) {
                    found.push(entry);
                }
            }
            found
        };
        let statuses = self.statuses()?;
        Ok(found.into_iter().map(|entry| statuses.household(entry)).collect())
    }

    /// The first 50 that wait for a decision. Lost phones come first.
    pub fn doubtful(&self) -> Result<Vec<Doubtful>> {
        let (_reading, statuses) = (self.one_moment()?, self.statuses()?);
        let mut entries = Vec::from_iter(statuses.with(Status::Doubtful));
        entries.sort_by_key(|entry| (!entry.details.lost_phone, entry.enrolled()));
        entries.extend(self.disputed_exclusions(&statuses)?);
        let mut doubtful = Vec::new();
        for entry in entries.into_iter().take(MOST_FOUND) {
            let mut household = statuses.household(entry.clone());
            if household.status == Status::Excluded {
                household.doubt = Some("was-let-in".into());
            }
            let twin = index::entry(&self.db, household.twin.as_deref().unwrap_or_default())?;
            let replacement = twin.as_ref().map(|twin| self.replacement(&statuses, entry, twin)).transpose()?.flatten();
            doubtful.push(Doubtful { household, twin: twin.map(|twin| statuses.household(twin)), replacement });
        }
        let returned = self.returned_keys()?.into_iter().take(MOST_FOUND - doubtful.len());
        doubtful.extend(returned.map(|household| Doubtful { household, twin: None, replacement: None }));
        Ok(doubtful)
    }

    /// The twin is the old phone, unless it has itself replaced one, and was enrolled later.
    pub(super) fn replacement(
        &self,
        statuses: &Statuses,
        doubtful: &Entry,
        twin: &Entry,
    ) -> Result<Option<Replacement>> {
        for (old, new) in [(doubtful, twin), (twin, doubtful)] {
            if let Some(heir) = heirs::heir_of(&self.db, &old.address)?
                && self.latest_phone(statuses, &heir)? == new.address
            {
                return Ok(Some(Replacement { account: old.address.clone(), heir, same_household: true }));
            }
        }
        let mut closed = self.db.prepare_cached("SELECT 1 FROM closings WHERE address IN (?, ?)")?;
        let is_shared = doubtful.shared_account.is_some() || twin.shared_account.is_some();
        if is_shared || closed.exists([&doubtful.address, &twin.address])? {
            return Ok(None);
        }
        let is_twin_an_heir =
            self.db.prepare_cached("SELECT 1 FROM closings WHERE heir = ?")?.exists([&twin.address])?;
        let is_known_to_be_new = doubtful.details.lost_phone && !twin.details.lost_phone && !is_twin_an_heir;
        let is_new = is_known_to_be_new || doubtful.enrolled() > twin.enrolled();
        let (old, new) = if is_new { (twin, doubtful) } else { (doubtful, twin) };
        Ok(Some(Replacement { account: old.address.clone(), heir: new.address.clone(), same_household: true }))
    }

    /// How many the register has.
    pub fn tally(&self) -> Result<Tally> {
        let (_reading, statuses) = (self.one_moment()?, self.statuses()?);
        let all =
            "SELECT count(*) FILTER (WHERE members > 0), coalesce(sum(members), 0), count(*) FILTER (WHERE members = 0)
                   FROM households";
        let (households, people, stalls) = self.db.query_row(all, [], |row| row.try_into())?;
        let questions = self.disputed_exclusions(&statuses)?.len() + self.returned_keys()?.len();
        let doubtful = (statuses.with(Status::Doubtful).count() + questions) as u64;
        let mut tally = Tally { households, people, stalls, doubtful };
        let unpaid = [Status::Doubtful, Status::Excluded, Status::Replaced];
        for members in unpaid.into_iter().flat_map(|status| statuses.with(status)).map(|entry| entry.details.members) {
            let count = if members > 0 { &mut tally.households } else { &mut tally.stalls };
            *count = count.checked_sub(1).ok_or(Error::Damaged)?;
            tally.people = tally.people.checked_sub(members.into()).ok_or(Error::Damaged)?;
        }
        Ok(tally)
    }

    /// By account, the accounts that are no longer paid and may be the same household.
    pub fn twins(&self) -> Result<BTreeMap<Address, Vec<Address>>> {
        let mut twins = BTreeMap::new();
        for (original, duplicates) in &self.statuses()?.duplicates {
            twins.insert(parse(original)?, duplicates.iter().map(|it| parse(it)).collect::<Result<_>>()?);
        }
        Ok(twins)
    }

    /// How many of these payees the register lacks. If it is empty, the agency does not use it, and none counts.
    pub fn count_strangers(&self, payees: &[Address]) -> Result<usize> {
        let registered =
            BTreeSet::from_iter(self.list("SELECT address FROM households", [], |row| row.get::<_, String>(0))?);
        if registered.is_empty() {
            return Ok(0);
        }
        Ok(payees.iter().filter(|payee| !registered.contains(&payee.to_string())).count())
    }

    /// The accounts that get no grant, whatever a file says.
    pub fn held_back(&self) -> Result<BTreeMap<Address, Fault>> {
        let (statuses, mut held_back) = (self.statuses()?, BTreeMap::new());
        for (address, status) in &statuses.held_back {
            let fault = if *status == Status::Doubtful { Fault::DoubtfulHousehold } else { Fault::ExcludedHousehold };
            held_back.insert(parse(address)?, fault);
        }
        Ok(held_back)
    }

    /// By address. It leaves out those that are in order whatever the others are, and that no other is compared with.
    fn entries_to_judge(&self) -> Result<BTreeMap<String, Entry>> {
        let named = "SELECT address FROM decisions UNION ALL SELECT address FROM closings
                     UNION ALL SELECT heir FROM closings WHERE heir IS NOT NULL UNION ALL SELECT address FROM erased_twins";
        let query = format!(
            "SELECT {COLUMNS} FROM households WHERE address IN (SELECT address FROM households WHERE may_be_doubtful UNION ALL {named})"
        );
        let marked = self.list(&query, [], Entry::read)?;
        let named = BTreeSet::from_iter(self.list(named, [], |row| row.get::<_, String>(0))?);
        let mut entries = BTreeMap::new();
        for (has_twin, entry) in candidates::have_twins(&marked).into_iter().zip(marked) {
            let has_own_doubt = entry.is_doubted || entry.details.lost_phone || entry.shared_account.is_some();
            if has_twin || has_own_doubt || named.contains(&entry.address) {
                entries.insert(entry.address.clone(), entry);
            }
        }
        Ok(entries)
    }

    /// Every table that it reads needs the triggers of `register_version`.
    pub(super) fn facts(&self) -> Result<Facts> {
        let entries = self.entries_to_judge()?;
        let closings = self.list("SELECT address, heir FROM closings", [], |row| row.try_into())?;
        let (closings, mut merged) = (BTreeMap::<String, Option<String>>::from_iter(closings), BTreeSet::new());
        for (account, heir) in &closings {
            if let Some(old) = entries.get(account)
                && let Some(heir) = heir.as_ref().and_then(|heir| entries.get(heir))
                && heirs::are_merged(&self.db, old, heir)?
            {
                merged.insert(account.clone());
            }
        }
        let mut decisions = BTreeMap::<String, Vec<_>>::new();
        let query = "SELECT address, is_paid, twins, time = 0 FROM decisions ORDER BY id";
        for (address, is_paid, twins, is_migrated) in self.list(query, [], |row| <(_, _, String, _)>::try_from(row))? {
            let twins = twins.split_whitespace().map(str::to_owned).collect();
            decisions.entry(address).or_default().push(Decision { is_paid, twins, is_migrated });
        }
        let mut erased_twins = BTreeMap::<String, Vec<String>>::new();
        for (address, erased) in self.list("SELECT address, erased FROM erased_twins", [], |row| row.try_into())? {
            erased_twins.entry(address).or_default().push(erased);
        }
        Ok(Facts { entries, closings, merged, decisions, erased_twins })
    }
}

pub(super) fn parse(address: &str) -> Result<Address> {
    address.parse().map_err(|_| Error::Damaged)
}
