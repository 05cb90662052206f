//! The agency's register of households and stalls.
//!
//! A household that looks like an earlier one is *doubtful*, and gets no grant until a person has decided. The earlier one is
//! paid as usual, so nobody can stop a neighbour's grant by giving her number.

use std::collections::{BTreeMap, BTreeSet};

use kestrel_lattice::Address;
use rusqlite::{Connection, OptionalExtension, Row, named_params, params};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::details::{id_key, phone_key, place_key};
use super::{Books, Details, Error, KioskList, Registration, Result};
use crate::grants::{Fault, bare_words};
use crate::spreadsheet::{self, Spreadsheet};

const MOST_FOUND: usize = 50;
const COLUMNS: &str = "address, kiosk, time, status, doubt, twin, name, id_number, phone, place, members, lost_phone";
const UNKNOWN: Error = Error::Refused("no-household", "the books have no household with that address");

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
    /// Why it was doubtful: the same `id-number`, `phone` or `name` as `twin`; a `lost-phone` with no match; or a `closed-kiosk`.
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
    /// Its account has been closed, and the household has another.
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

/// What reading a kiosk's list has done.
#[derive(Debug, Default, PartialEq, Eq, Serialize, ToSchema)]
pub struct Imported {
    /// The records that were new.
    pub added: usize,
    /// Those of them that wait for a decision.
    pub doubtful: usize,
    /// The records whose accounts were in the register already.
    pub known: usize,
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

impl Status {
    const ALL: [Self; 4] = [Self::Ok, Self::Doubtful, Self::Excluded, Self::Replaced];

    fn name(self) -> &'static str {
        ["ok", "doubtful", "excluded", "replaced"][self as usize]
    }
}

impl Books {
    /// Adds a kiosk's new records. If it is closed or its certificate has ended, a thief may have its key, so they are all doubtful.
    pub fn import(&mut self, list: &KioskList, is_kiosk_closed: bool) -> Result<Imported> {
        let (db, kiosk, mut imported) = (self.db.transaction()?, list.kiosk.to_string(), Imported::default());
        for registration in &list.registrations {
            let (address, details) = (registration.address.to_string(), &registration.details);
            let is_known = household(&db, &address)?.is_some();
            if !(is_known && is_kiosk_closed) {
                let report = "INSERT OR IGNORE INTO bank_accounts VALUES (?, ?, ?)";
                db.prepare_cached(report)?.execute([&address, &kiosk, &details.bank])?;
            }
            if is_known {
                imported.known += 1;
                continue;
            }
            let (doubt, twin) = match find_twin(&db, &address, details)? {
                Some((_, twin)) if is_kiosk_closed => (Some("closed-kiosk"), Some(twin)),
                Some((doubt, twin)) => (Some(doubt), Some(twin)),
                None if is_kiosk_closed => (Some("closed-kiosk"), None),
                None if details.lost_phone => (Some("lost-phone"), None),
                None => (None, None),
            };
            let status = if doubt.is_some() { Status::Doubtful } else { Status::Ok };
            let time = registration.time.min(i64::MAX as u64);
            let (kiosk, doubt, details) = (kiosk.clone(), doubt.map(str::to_owned), details.clone());
            write(&db, &Household { address, kiosk, time, status, doubt, twin, details })?;
            imported.added += 1;
            imported.doubtful += usize::from(status == Status::Doubtful);
        }
        db.execute(
            "INSERT INTO kiosks (address, last_list) VALUES (?1, ?2)
             ON CONFLICT DO UPDATE SET last_list = max(coalesce(last_list, 0), ?2)",
            params![kiosk, list.time.min(i64::MAX as u64)],
        )?;
        db.commit()?;
        Ok(imported)
    }

    /// The household that has this account.
    pub fn household(&self, address: &Address) -> Result<Option<Household>> {
        household(&self.db, &address.to_string())
    }

    /// Corrects a household's details. If it then looks like another for the first time, it becomes doubtful.
    ///
    /// An account that the register lacks is added, as if this kiosk had recorded it at this time.
    pub fn correct(&mut self, address: &Address, details: Details, (kiosk, time): (Address, u64)) -> Result<()> {
        let (db, details) = (self.db.transaction()?, details.checked()?);
        let Some(mut household) = household(&db, &address.to_string())? else {
            drop(db);
            let registrations = vec![Registration { address: *address, time, details }];
            return self.import(&KioskList { kiosk, time, ends: None, registrations }, false).map(drop);
        };
        if let Some((doubt, twin)) = find_twin(&db, &household.address, &details)?
            && household.status == Status::Ok
            && find_twin(&db, &household.address, &household.details)?.is_none_or(|(_, before)| before != twin)
        {
            (household.status, household.doubt, household.twin) = (Status::Doubtful, Some(doubt.into()), Some(twin));
        }
        let values = [&household.address, &kiosk.to_string(), &details.bank];
        db.execute("INSERT OR REPLACE INTO bank_accounts VALUES (?, ?, ?)", values)?;
        write(&db, &Household { details, ..household })?;
        Ok(db.commit()?)
    }

    /// Records a person's decision that a household is to be paid, or not.
    pub fn decide(&self, address: &Address, is_paid: bool) -> Result<()> {
        let status = if is_paid { Status::Ok } else { Status::Excluded };
        let update = "UPDATE households SET status = ? WHERE address = ? AND status != 'replaced'";
        if self.db.execute(update, [status.name(), &address.to_string()])? == 0 { Err(UNKNOWN) } else { Ok(()) }
    }

    /// Records that accounts have been closed, in that order. An heir that is the account's twin, or has no record, takes its place.
    pub fn record_closings(&mut self, closings: &[(Address, Option<Address>)]) -> Result<()> {
        let db = self.db.transaction()?;
        for (account, heir) in closings {
            let Some(old) = household(&db, &account.to_string())?.filter(|old| old.status != Status::Replaced) else {
                continue;
            };
            if let Some(heir) = heir.map(|heir| heir.to_string()) {
                let (status, doubt, twin) = (old.status, old.doubt.clone(), old.twin.clone());
                let takes_place = match household(&db, &heir)? {
                    None => write(&db, &Household { address: heir.clone(), ..old.clone() }).map(|()| true)?,
                    Some(new)
                        if new.status == Status::Doubtful && new.twin.as_ref().is_none_or(|it| *it == old.address) =>
                    {
                        write(&db, &Household { status, doubt, twin, ..new }).map(|()| true)?
                    }
                    Some(new) => new.twin.as_ref() == Some(&old.address),
                };
                if takes_place {
                    let update = "UPDATE households SET twin = ?1
                                  WHERE status IN ('doubtful', 'excluded') AND twin = ?2 AND address != ?1";
                    db.prepare_cached(update)?.execute([&heir, &old.address])?;
                }
            }
            write(&db, &Household { status: Status::Replaced, ..old })?;
        }
        Ok(db.commit()?)
    }

    /// Up to 50 households with this address, ID number or phone number, or with words of their name and place that start so.
    pub fn find(&self, text: &str) -> Result<Vec<Household>> {
        if let Ok(address) = text.trim().parse() {
            return Ok(Vec::from_iter(self.household(&address)?));
        }
        // Bare words have no quotes, so none can end its own.
        let words = Vec::from_iter(bare_words(text).iter().take(8).map(|word| format!("\"{word}\"*")));
        if words.is_empty() {
            return self.list(
                &format!("SELECT {COLUMNS} FROM households ORDER BY id DESC LIMIT {MOST_FOUND}"),
                [],
                read,
            );
        }
        let query = format!(
            "SELECT {COLUMNS} FROM households WHERE id_key = ? OR phone_key = ?
             OR id IN (SELECT rowid FROM household_words WHERE household_words MATCH ? LIMIT {MOST_FOUND}) LIMIT {MOST_FOUND}"
        );
        self.list(&query, params![id_key(text), phone_key(text), words.join(" ")], read)
    }

    /// The first 50 that wait for a decision, each with its twin. Lost phones come first.
    pub fn doubtful(&self) -> Result<Vec<(Household, Option<Household>)>> {
        let query = format!(
            "SELECT {COLUMNS} FROM households WHERE status = 'doubtful' ORDER BY lost_phone DESC, id LIMIT {MOST_FOUND}"
        );
        let with_twin = |new: Household| Ok((new.clone(), household(&self.db, &new.twin.unwrap_or_default())?));
        self.list(&query, [], read)?.into_iter().map(with_twin).collect()
    }

    /// How many the register has.
    pub fn tally(&self) -> Result<Tally> {
        let mut tally = Tally::default();
        let query = "SELECT status, members, count(*) FROM households GROUP BY status, members";
        for (status, members, count) in self.list(query, [], |row| <(String, u64, u64)>::try_from(row))? {
            match (status.as_str(), members) {
                ("doubtful", _) => tally.doubtful += count,
                ("ok", 0) => tally.stalls += count,
                ("ok", _) => {
                    (tally.households, tally.people) = (tally.households + count, tally.people + members * count)
                }
                _ => {}
            }
        }
        Ok(tally)
    }

    /// By account, the records that look like it and are not paid. Which of two is first depends on the order in which lists were read.
    pub fn twins(&self) -> Result<BTreeMap<Address, Vec<Address>>> {
        let query =
            "SELECT twin, address FROM households WHERE status IN ('doubtful', 'excluded') AND twin IS NOT NULL";
        let mut twins = BTreeMap::<_, Vec<_>>::new();
        for (first, twin) in self.list(query, [], |row| <(String, String)>::try_from(row))? {
            let (Ok(first), Ok(twin)) = (first.parse(), twin.parse()) else { return Err(Error::Damaged) };
            twins.entry(first).or_default().push(twin);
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
        let query = "SELECT address, status = 'doubtful' FROM households WHERE status IN ('doubtful', 'excluded')";
        let rows = self.list(query, [], |row| <(String, bool)>::try_from(row))?;
        let fault = |is_doubtful| if is_doubtful { Fault::DoubtfulHousehold } else { Fault::ExcludedHousehold };
        rows.into_iter().map(|(address, it)| Ok((address.parse().map_err(|_| Error::Damaged)?, fault(it)))).collect()
    }

    /// A file of grants for the households. The doubtful ones are in it, so that the dry run shows them as held back.
    pub fn grants_file(&self, scale: &GrantScale) -> Result<Vec<u8>> {
        let mut sheet = Spreadsheet::new(&[("address", "#beneficiary+code"), ("amount", "#value")]);
        let mut query = self.db.prepare(
            "SELECT address, members FROM households NOT INDEXED
             WHERE status IN ('ok', 'doubtful') AND members > 0 AND (?1 = '' OR place_key = ?1) ORDER BY id",
        )?;
        for row in query.query_map([place_key(&scale.place)], |row| <(String, u64)>::try_from(row))? {
            let (address, members) = row?;
            sheet.row([
                address,
                spreadsheet::amount(scale.each.saturating_add(scale.per_member.saturating_mul(members))),
            ]);
        }
        Ok(sheet.finish())
    }
}

fn household(db: &Connection, address: &str) -> Result<Option<Household>> {
    let mut query = db.prepare_cached(&format!("SELECT {COLUMNS} FROM households WHERE address = ?"))?;
    Ok(query.query_row([address], read).optional()?)
}

/// Two people with different ID numbers may share a name. A stall's owner may have a household too.
fn find_twin(db: &Connection, address: &str, details: &Details) -> Result<Option<(&'static str, String)>> {
    let (id, phone) = (id_key(&details.id_number), phone_key(&details.phone));
    let (name, place) = (details.name_key(), place_key(&details.place));
    for (doubt, condition) in [
        ("id-number", "id_key = ?3"),
        ("phone", "phone_key = ?4"),
        ("name", "name_key = ?5 AND place_key = ?6 AND (id_key IS NULL OR ?3 IS NULL)"),
    ] {
        // One that is paid comes first, then the earliest.
        let mut query = db.prepare_cached(&format!(
            "SELECT address FROM households WHERE {condition} AND address != ?1 AND (members > 0) = ?2
             AND +status != 'replaced' AND ?6 IS NOT NULL ORDER BY status != 'ok', id LIMIT 1"
        ))?;
        let values = params![address, details.members > 0, id, phone, name, place];
        if let Some(twin) = query.query_row(values, |row| row.get(0)).optional()? {
            return Ok(Some((doubt, twin)));
        }
    }
    Ok(None)
}

fn write(db: &Connection, household: &Household) -> Result<()> {
    let Household { address, kiosk, time, status, doubt, twin, details } = household;
    let mut upsert = db.prepare_cached(&format!(
        "INSERT OR REPLACE INTO households (id, {COLUMNS}, id_key, phone_key, name_key, place_key)
         VALUES ((SELECT id FROM households WHERE address = :address), :address, :kiosk, :time, :status, :doubt, :twin,
             :name, :id_number, :phone, :place, :members, :lost_phone, :id_key, :phone_key, :name_key, :place_key)"
    ))?;
    let id = upsert.insert(named_params! {
        ":address": address, ":kiosk": kiosk, ":time": time, ":status": status.name(), ":doubt": doubt, ":twin": twin,
        ":name": details.name, ":id_number": details.id_number, ":phone": details.phone, ":place": details.place,
        ":members": details.members, ":lost_phone": details.lost_phone,
        ":id_key": id_key(&details.id_number), ":phone_key": phone_key(&details.phone),
        ":name_key": details.name_key(), ":place_key": place_key(&details.place),
    })?;
    let words = [bare_words(&details.name), bare_words(&details.place)].concat().join(" ");
    db.prepare_cached("INSERT OR REPLACE INTO household_words (rowid, words) VALUES (?, ?)")?
        .execute(params![id, words])?;
    Ok(())
}

fn read(row: &Row) -> rusqlite::Result<Household> {
    let (address, kiosk, time, status, doubt, twin, name, id_number, phone, place, members, lost_phone) =
        <(_, _, _, String, _, _, _, _, _, _, _, _)>::try_from(row)?;
    let status = Status::ALL.into_iter().find(|it| it.name() == status).unwrap_or(Status::Doubtful);
    let details = Details { name, id_number, phone, place, members, bank: String::new(), lost_phone };
    Ok(Household { address, kiosk, time, status, doubt, twin, details })
}
