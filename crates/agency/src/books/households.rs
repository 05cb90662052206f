//! Reading the agency's register of households and stalls.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use kestrel_lattice::Address;
use rusqlite::params;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::index::{self, COLUMNS, Entry};
use super::likeness::{Likeness, Phrase};
use super::statuses::{Decision, Facts, Statuses};
use super::{Books, Details, Error, Result, spelling};
use crate::grants::Fault;
use crate::spreadsheet::{self, Spreadsheet};

const MOST_FOUND: usize = 50;
const ADDRESS_TAG: &str = "#beneficiary+code";

/// It changes with every write: SQLite's counts for other connections, and for this one.
pub(super) type DataVersion = (u64, u64);

/// One account in the register.
#[derive(Debug, Clone, Serialize, ToSchema)]
pub struct Household {
    /// Its account.
    pub address: String,
    /// The address of the kiosk that recorded it.
    pub kiosk: String,
    /// When, in seconds since 1970.
    pub time: u64,
    /// Whether it is paid.
    pub status: Status,
    /// Why it was doubtful: the same `id-number`, `phone` or `name` as `twin`; a `lost-phone` with no match; a `closed-kiosk`; or a
    /// `shared-phone`, if its account is closed to `twin`, which is another household's.
    pub doubt: Option<String>,
    /// The earlier household that it looks like.
    pub twin: Option<String>,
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
    /// The closing to order if the two are one household with a new phone.
    pub replacement: Option<Replacement>,
}

/// A body for `POST /v1/closings`.
#[derive(Debug, Serialize, ToSchema)]
pub struct Replacement {
    /// The old phone.
    pub account: String,
    /// The new one.
    pub heir: String,
}

/// What each household is to get.
#[derive(Debug, Clone, Default)]
pub struct GrantScale {
    /// Cents for the household.
    pub each: u64,
    /// Further cents for each of its members.
    pub per_member: u64,
    /// Only the households of this place. If it is blank, all.
    pub place: String,
}

impl Books {
    /// The household that has this account.
    pub fn household(&self, address: &Address) -> Result<Option<Household>> {
        let Some(entry) = index::entry(&self.db, &address.to_string())? else { return Ok(None) };
        Ok(Some(self.statuses()?.household(entry)))
    }

    /// Only its details, without the bank account. No other record is compared with it.
    pub fn details(&self, address: &Address) -> Result<Option<Details>> {
        Ok(index::entry(&self.db, &address.to_string())?.map(|entry| entry.details))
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
            let query = format!(
                "SELECT {COLUMNS} FROM households WHERE id_key = ? OR phone_key = ?
                 OR id IN (SELECT rowid FROM household_words WHERE household_words MATCH ? LIMIT {MOST_FOUND}) LIMIT {MOST_FOUND}"
            );
            let number = Likeness::of(&Details { id_number: text.into(), phone: text.into(), ..Details::default() });
            self.list(&query, params![number.id_number, number.rough_phone(), words.join(" ")], Entry::read)?
        };
        let statuses = self.statuses()?;
        Ok(found.into_iter().map(|entry| statuses.household(entry)).collect())
    }

    /// The first 50 that wait for a decision. Lost phones come first.
    pub fn doubtful(&self) -> Result<Vec<Doubtful>> {
        let (_reading, statuses) = (self.one_moment()?, self.statuses()?);
        let mut entries = Vec::from_iter(statuses.with(Status::Doubtful));
        entries.sort_by_key(|entry| (!entry.details.lost_phone, entry.enrolled()));
        let mut doubtful = Vec::new();
        for entry in entries.into_iter().take(MOST_FOUND) {
            let household = statuses.household(entry.clone());
            let twin = index::entry(&self.db, household.twin.as_deref().unwrap_or_default())?;
            let replacement = twin.as_ref().map(|twin| self.replacement(entry, twin)).transpose()?.flatten();
            doubtful.push(Doubtful { household, twin: twin.map(|twin| statuses.household(twin)), replacement });
        }
        Ok(doubtful)
    }

    /// The twin is the old phone, unless it has itself replaced one, and was enrolled later.
    pub(super) fn replacement(&self, doubtful: &Entry, twin: &Entry) -> Result<Option<Replacement>> {
        let mut closed = self.db.prepare_cached("SELECT 1 FROM closings WHERE address IN (?, ?)")?;
        if closed.exists([&doubtful.address, &twin.address])? {
            return Ok(None);
        }
        let is_twin_an_heir =
            self.db.prepare_cached("SELECT 1 FROM closings WHERE heir = ?")?.exists([&twin.address])?;
        let is_known_to_be_new = doubtful.details.lost_phone && !twin.details.lost_phone && !is_twin_an_heir;
        let is_new = is_known_to_be_new || doubtful.enrolled() > twin.enrolled();
        let (old, new) = if is_new { (twin, doubtful) } else { (doubtful, twin) };
        Ok(Some(Replacement { account: old.address.clone(), heir: new.address.clone() }))
    }

    /// How many the register has.
    pub fn tally(&self) -> Result<Tally> {
        let (_reading, statuses) = (self.one_moment()?, self.statuses()?);
        let all =
            "SELECT count(*) FILTER (WHERE members > 0), coalesce(sum(members), 0), count(*) FILTER (WHERE members = 0)
                   FROM households";
        let (households, people, stalls) = self.db.query_row(all, [], |row| row.try_into())?;
        let mut tally = Tally { households, people, stalls, doubtful: statuses.with(Status::Doubtful).count() as u64 };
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

    /// A file of grants for the households. The doubtful ones are in it, so that the dry run shows them as held back.
    pub fn grants_file(&self, scale: &GrantScale) -> Result<Vec<u8>> {
        let (_reading, statuses) = (self.one_moment()?, self.statuses()?);
        let mut sheet = Spreadsheet::new(&[("address", ADDRESS_TAG), ("amount", "#value")]);
        let (wanted, mut is_wanted) = (Phrase::of(&scale.place), BTreeMap::new());
        let mut query = self.db.prepare(
            "SELECT address, members, place FROM households NOT INDEXED WHERE members > 0 ORDER BY time, position, address",
        )?;
        for row in query.query_map([], |row| <(String, u64, String)>::try_from(row))? {
            let (address, members, place) = row?;
            let is_there =
                wanted.is_blank() || *is_wanted.entry(place).or_insert_with_key(|it| Phrase::of(it).matches(&wanted));
            if is_there && matches!(statuses.of(&address), Status::Ok | Status::Doubtful) {
                let cents = scale.each.saturating_add(scale.per_member.saturating_mul(members));
                sheet.row([address, spreadsheet::amount(cents)]);
            }
        }
        Ok(sheet.finish())
    }

    /// Whether a file has the tags of [`Self::grants_file`]. A spreadsheet may have saved it again.
    pub fn is_grants_file(file: &[u8]) -> bool {
        let (start, ..) = encoding_rs::UTF_8.decode(&file[..file.len().min(512)]);
        start.split(['\r', '\n']).any(|line| line.trim_start_matches('"').starts_with(ADDRESS_TAG))
    }

    /// They are derived again after any write.
    pub(super) fn statuses(&self) -> Result<Arc<Statuses>> {
        let _reading = if self.db.is_autocommit() { Some(self.one_moment()?) } else { None };
        let by_others = self.db.prepare_cached("PRAGMA data_version")?.query_row([], |row| row.get(0))?;
        let version = (by_others, self.db.total_changes());
        if let Some((derived_at, statuses)) = &*self.statuses.borrow()
            && *derived_at == version
        {
            return Ok(statuses.clone());
        }
        let statuses = Arc::new(Statuses::derive(&self.facts()?));
        self.statuses.replace(Some((version, statuses.clone())));
        Ok(statuses)
    }

    fn facts(&self) -> Result<Facts> {
        let query = format!(
            "SELECT {COLUMNS} FROM households WHERE address IN (
                 SELECT address FROM households WHERE may_be_doubtful UNION ALL SELECT address FROM decisions
                 UNION ALL SELECT address FROM closings UNION ALL SELECT heir FROM closings)"
        );
        let entries = self.list(&query, [], Entry::read)?.into_iter().map(|it| (it.address.clone(), it)).collect();
        let closings = BTreeMap::from_iter(self.list("SELECT address, heir FROM closings", [], |row| row.try_into())?);
        let mut decisions = BTreeMap::<String, Vec<_>>::new();
        let query = "SELECT address, is_paid, twins, time = 0 FROM decisions ORDER BY id";
        for (address, is_paid, twins, is_migrated) in self.list(query, [], |row| <(_, _, String, _)>::try_from(row))? {
            let twins = twins.split_whitespace().map(str::to_owned).collect();
            decisions.entry(address).or_default().push(Decision { is_paid, twins, is_migrated });
        }
        Ok(Facts { entries, closings, decisions })
    }
}

fn parse(address: &str) -> Result<Address> {
    address.parse().map_err(|_| Error::Damaged)
}
