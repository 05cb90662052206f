//! What goes into the register: kiosks' records, the agency's corrections and decisions, and the closings on the chain.

use std::collections::{BTreeMap, BTreeSet};

use kestrel_lattice::Address;
use rusqlite::{Connection, params};
use serde::Serialize;
use utoipa::ToSchema;

use super::erasure::ERASED;
use super::{Books, Correction, Details, Error, KioskList, Registration, Result, Status, index, second_households};

pub(super) const UNKNOWN: Error = Error::Refused("no-household", "the books have no household with that address");
const LATEST_TIME: u64 = i64::MAX as u64;

/// What reading a kiosk's list has done.
#[derive(Debug, Default, PartialEq, Eq, Serialize, ToSchema)]
pub struct Imported {
    /// The households that had no record before.
    pub added: usize,
    /// How many more accounts wait for a decision. A new record can also show that one from another list is its duplicate.
    pub doubtful: usize,
    /// The households that had a record already.
    pub known: usize,
    /// The records that were damaged at the kiosk, and are left out. The list may have a sound copy of each too.
    pub damaged: usize,
}

/// Where a record comes from. See `records` in the schema.
struct Source<'a> {
    kiosk: &'a str,
    position: u64,
    is_doubted: bool,
    is_backdated: bool,
}

/// Where in a kiosk's list a record stands.
#[derive(Clone, Copy, Default)]
pub(super) struct ListPosition {
    pub position: u64,
    /// The latest time of the records before it.
    pub time: u64,
}

impl Books {
    /// Adds a kiosk's new records. If it is closed or its certificate has ended, a thief may have its key, so they are all doubtful.
    pub fn import(&mut self, list: &KioskList, is_kiosk_closed: bool) -> Result<Imported> {
        let file = [list.fingerprint()];
        let was_read = self.db.prepare("SELECT 1 FROM read_lists WHERE fingerprint = ?")?.exists(file)?;
        self.import_from(list, is_kiosk_closed, !was_read, ListPosition::default(), |_| {
            self.db.execute("INSERT OR IGNORE INTO read_lists VALUES (?)", file)?;
            Ok(())
        })
    }

    /// The same for the part of a list that begins at `next`. In the same transaction, `note_end` is told where that part ends.
    /// Only a list that `is_news` says which erased details its kiosk has now.
    pub(super) fn import_from(
        &self,
        list: &KioskList,
        is_kiosk_closed: bool,
        is_news: bool,
        mut next: ListPosition,
        note_end: impl FnOnce(ListPosition) -> Result<()>,
    ) -> Result<Imported> {
        let (before, returned_before) = (self.statuses()?, self.returned_keys()?.len());
        let (db, kiosk) = (self.db.unchecked_transaction()?, list.kiosk.to_string());
        let mut imported = Imported { damaged: list.damaged, ..Imported::default() };
        let latest = "SELECT coalesce(max(time), 0) FROM records WHERE kiosk = ? AND NOT is_doubted";
        let latest: u64 = db.query_row(latest, [&kiosk], |row| row.get(0))?;
        for registration in &list.registrations {
            // A kiosk's clock may have gone back, but its list is in the order of enrolment.
            let (position, time) = (next.position, registration.time.clamp(next.time, LATEST_TIME));
            next = ListPosition { position: position + 1, time };
            let (address, households) =
                (registration.address.to_string(), count_households(&db, &registration.address)?);
            if !self.is_erased(&address)? {
                let source =
                    Source { kiosk: &kiosk, position, is_doubted: is_kiosk_closed, is_backdated: time < latest };
                self.add_record(&Registration { time, ..registration.clone() }, source)?;
            } else if is_news {
                db.execute("INSERT OR IGNORE INTO unerased_at_kiosks VALUES (?, ?)", [&kiosk, &address])?;
                self.note_returned_key(&kiosk, &Registration { time, ..registration.clone() })?;
            }
            if count_households(&db, &registration.address)? > households {
                imported.added += 1;
            } else {
                imported.known += 1;
            }
        }
        self.apply_erasures(&list.erasures)?;
        for erasure in &list.erasures {
            let confirm = "DELETE FROM unerased_at_kiosks WHERE kiosk = ? AND address = ?";
            if is_news && db.execute(confirm, [&kiosk, &erasure.address.to_string()])? > 0 {
                // Old books are noticed by the uplink's cursor, so that must not stand before this tombstone. A page sets it anew.
                db.execute("DELETE FROM list_cursors WHERE kiosk = ?", [&kiosk])?;
            }
        }
        note_end(next)?;
        db.execute(
            "INSERT INTO kiosks (address, last_list) VALUES (?1, ?2)
             ON CONFLICT DO UPDATE SET last_list = max(coalesce(last_list, 0), ?2)",
            params![kiosk, list.time.min(LATEST_TIME)],
        )?;
        db.commit()?;
        let after = self.statuses()?;
        imported.doubtful =
            after.with(Status::Doubtful).filter(|it| before.of(&it.address) != Status::Doubtful).count();
        imported.doubtful += self.returned_keys()?.len().saturating_sub(returned_before);
        Ok(imported)
    }

    /// Records an enrolment at the agency's own desk. Returns false, and records nothing, if the account has a record.
    pub fn record_at_agency(&mut self, registration: Registration, agency: Address) -> Result<bool> {
        let (db, agency) = (self.db.unchecked_transaction()?, agency.to_string());
        self.refuse_if_erased(&registration.address.to_string())?;
        if has_record(&db, &registration.address)? {
            return Ok(false);
        }
        let next = "SELECT coalesce(max(position) + 1, 0) FROM households WHERE kiosk = ?";
        let position = db.query_row(next, [&agency], |row| row.get(0))?;
        self.add_record(
            &Registration { details: registration.details.checked()?, ..registration },
            Source { kiosk: &agency, position, is_doubted: false, is_backdated: false },
        )?;
        db.commit()?;
        Ok(true)
    }

    /// Corrects some of a household's details. They outrank every kiosk's. An account that the register lacks is added.
    pub fn correct(
        &mut self,
        address: &Address,
        correction: impl Into<Correction>,
        (agency, time): (Address, u64),
    ) -> Result<()> {
        let address = address.to_string();
        self.change_register(|| {
            self.refuse_if_erased(&address)?;
            let present = index::entry(&self.db, &address)?.unwrap_or_default().details;
            let was_replacement = present.lost_phone;
            let Correction { name, id_number, phone, place, members, bank, lost_phone } =
                correction.into().checked(present)?;
            self.db.execute(
                "INSERT INTO corrections VALUES (NULL, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?)",
                params![address, agency.to_string(), time, name, id_number, phone, place, members, bank, lost_phone],
            )?;
            if was_replacement && lost_phone == Some(false) {
                self.end_reports_of(&address, time)?;
            }
            index::refresh(&self.db, &address)?;
            self.compare_with_erased(&address)
        })
    }

    /// Records a person's decision that a household is to be paid, or not. One to pay covers only the twin that is shown.
    pub fn decide(&self, address: &Address, is_paid: bool, time: u64) -> Result<()> {
        self.decide_as_shown(address, is_paid, None, time)
    }

    /// The same, but one to pay is refused unless its twin is still the one that was `shown`, which is empty for none.
    pub fn decide_as_shown(&self, address: &Address, is_paid: bool, shown: Option<&str>, time: u64) -> Result<()> {
        if !is_paid && self.answer_returned_key(&address.to_string())? {
            return Ok(());
        }
        let household = self.household(address)?.filter(|it| it.status != Status::Replaced).ok_or(UNKNOWN)?;
        let mut twins = if is_paid {
            household.twin.unwrap_or_default()
        } else {
            self.statuses()?.twins_of(&household.address).join(" ")
        };
        if is_paid && shown.is_some_and(|shown| shown != twins) {
            return Err(Error::Refused(
                "twin-changed",
                "that household now looks like another one: compare them first",
            ));
        }
        if is_paid && household.status == Status::Excluded {
            twins = format!("{twins} {}", household.address);
        }
        self.change_register(|| {
            self.refuse_if_erased(&household.address)?;
            self.end_dispute(&household.address)?;
            self.db.execute(
                "INSERT INTO decisions VALUES (NULL, ?, ?, ?, ?)",
                params![household.address, time, is_paid, twins],
            )?;
            if !is_paid {
                self.end_reports_of(&household.address, time)?;
            }
            index::refresh(&self.db, &household.address)
        })
    }

    /// The accounts that several kiosks have recorded, and whose own kiosk the books do not know yet.
    pub fn contested(&self) -> Result<Vec<Address>> {
        let accounts =
            self.list("SELECT address FROM registrars WHERE kiosk IS NULL", [], |row| row.get::<_, String>(0))?;
        accounts.iter().map(|account| account.parse().map_err(|_| Error::Damaged)).collect()
    }

    /// Takes note of who has enrolled some of those. Its record outranks any other's, whatever their dates.
    pub fn set_registrars(&mut self, registrars: &[(Address, Address)]) -> Result<()> {
        let db = self.db.transaction()?;
        for (account, kiosk) in registrars {
            db.execute("INSERT OR REPLACE INTO registrars VALUES (?, ?)", [account.to_string(), kiosk.to_string()])?;
            index::refresh(&db, &account.to_string())?;
        }
        Ok(db.commit()?)
    }

    /// Takes note of all the closings on the chain, each with its heir unless that is the agency. Any others are forgotten.
    pub fn set_closings(&mut self, closings: &BTreeMap<Address, Option<Address>>) -> Result<()> {
        let text = |(account, heir): (&Address, &Option<Address>)| (account.to_string(), heir.map(|it| it.to_string()));
        let on_chain = BTreeSet::from_iter(closings.iter().map(text));
        let noted = BTreeSet::from_iter(self.list("SELECT address, heir FROM closings", [], |row| row.try_into())?);
        if noted == on_chain {
            return self.keep_earlier_merges();
        }
        let db = self.db.transaction()?;
        for (account, _) in noted.difference(&on_chain) {
            db.execute("DELETE FROM closings WHERE address = ?", [account])?;
        }
        for (account, heir) in on_chain.difference(&noted) {
            db.execute("INSERT INTO closings VALUES (?, ?)", params![account, heir])?;
        }
        for heir in noted.symmetric_difference(&on_chain).filter_map(|(_, heir)| heir.as_ref()) {
            index::refresh(&db, heir)?;
        }
        db.commit()?;
        self.keep_earlier_merges()
    }

    /// The address may be that of a second household on an erased account.
    pub fn refuse_if_erased(&self, address: &str) -> Result<()> {
        let account = second_households::account_of(&self.db, address)?;
        if self.is_erased(account.as_deref().unwrap_or(address))? { Err(ERASED) } else { Ok(()) }
    }

    fn add_record(&self, registration: &Registration, source: Source) -> Result<()> {
        if insert_record(&self.db, registration, source)? {
            self.compare_with_erased(&registration.address.to_string())?;
        }
        Ok(())
    }
}

/// How many have shown this account's key.
fn count_households(db: &Connection, address: &Address) -> Result<usize> {
    if !has_record(db, address)? {
        return Ok(0);
    }
    Ok(1 + second_households::of(db, &address.to_string())?.len())
}

fn has_record(db: &Connection, address: &Address) -> Result<bool> {
    Ok(db.prepare_cached("SELECT 1 FROM records WHERE address = ? AND rank < 2")?.exists([address.to_string()])?)
}

/// Says whether that has changed anything but a bank account.
fn insert_record(
    db: &Connection,
    registration: &Registration,
    Source { kiosk, position, is_doubted, is_backdated }: Source,
) -> Result<bool> {
    let Details { name, id_number, phone, place, members, bank, lost_phone } = &registration.details;
    let (address, time) = (registration.address.to_string(), registration.time);
    if !bank.is_empty() {
        let report = "INSERT INTO bank_accounts VALUES (?1, ?2, ?3, ?4) ON CONFLICT DO UPDATE SET is_doubted = 0 WHERE is_doubted > ?4";
        db.prepare_cached(report)?.execute(params![address, kiosk, bank, is_doubted])?;
    }
    let mut upsert = db.prepare_cached(
        "INSERT INTO records VALUES (?1, ?2, ?3, ?4, ?5, ?6, ?7, ?8, ?9, 1, ?10, ?11, ?12) ON CONFLICT DO UPDATE
         SET rank = min(rank, 1), position = min(position, ?10), is_doubted = min(is_doubted, ?11)
         WHERE rank > 1 OR position > ?10 OR is_doubted > ?11",
    )?;
    let values = params![
        address,
        kiosk,
        time,
        name,
        id_number,
        phone,
        place,
        members,
        lost_phone,
        position,
        is_doubted,
        is_backdated
    ];
    let is_changed = upsert.execute(values)? > 0;
    if is_changed {
        let contested =
            "INSERT OR IGNORE INTO registrars SELECT address, NULL FROM records WHERE address = ? AND kiosk != ?";
        db.prepare_cached(contested)?.execute([&address, kiosk])?;
        index::refresh(db, &address)?;
    }
    Ok(is_changed)
}
