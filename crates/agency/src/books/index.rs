//! The details that count for each account, kept in the table `households` so that they can be searched.
//!
//! They are a function of the account's records, the accounts that are closed to it, and what the agency has said of them. So the table can be
//! rebuilt at any time, and does not depend on the order in which those arrived.

use kestrel_lattice::debts::MOST_HEIRS;
use rusqlite::{Connection, OptionalExtension, Row, params};

use super::likeness::{Likeness, Phrase};
use super::{Correction, Details, Error, Result, spelling};

pub(super) const COLUMNS: &str = "address, kiosk, time, position, is_doubted, is_inherited, name, id_number, phone, place, members, lost_phone, is_backdated";
/// See `records.rank` in the schema.
const COPY_FOR_HEIR: u8 = 2;

/// One row of that table.
#[derive(Clone, Default, PartialEq)]
pub(super) struct Entry {
    pub address: String,
    pub kiosk: String,
    pub time: u64,
    pub position: u64,
    pub is_doubted: bool,
    pub is_inherited: bool,
    pub is_backdated: bool,
    /// Without the bank account.
    pub details: Details,
}

impl Entry {
    /// From a row with [`COLUMNS`].
    pub fn read(row: &Row) -> rusqlite::Result<Self> {
        let (
            address,
            kiosk,
            time,
            position,
            is_doubted,
            is_inherited,
            name,
            id_number,
            phone,
            place,
            members,
            lost_phone,
            is_backdated,
        ) = row.try_into()?;
        let details = Details { name, id_number, phone, place, members, bank: String::new(), lost_phone };
        Ok(Self { address, kiosk, time, position, is_doubted, is_inherited, is_backdated, details })
    }

    pub fn enrolled(&self) -> (u64, u64, &str) {
        (self.time, self.position, &self.address)
    }

    /// Of two that are alike, the lower is taken for the original. A replacement is never that, whatever its kiosk's clock says.
    pub fn seniority(&self) -> (bool, bool, bool, (u64, u64, &str)) {
        (self.details.lost_phone, self.is_doubted, self.is_backdated, self.enrolled())
    }
}

/// Derives the whole table.
pub(super) fn rebuild(db: &Connection) -> Result<()> {
    let mut addresses = db.prepare("SELECT address FROM records UNION SELECT address FROM corrections")?;
    for address in addresses.query_map([], |row| row.get::<_, String>(0))? {
        refresh(db, &address?)?;
    }
    Ok(())
}

/// Fails if a row is not what would be derived.
pub(super) fn check(db: &Connection) -> Result<()> {
    for entry in db.prepare(&format!("SELECT {COLUMNS} FROM households"))?.query_map([], Entry::read)? {
        let entry = entry?;
        if derive(db, &entry.address)? != Some(entry) {
            return Err(Error::Damaged);
        }
    }
    Ok(())
}

/// Derives the row of an account again, and those of its heirs.
pub(super) fn refresh(db: &Connection, address: &str) -> Result<()> {
    let mut address = address.to_owned();
    for _ in 0..=MOST_HEIRS {
        match derive(db, &address)? {
            Some(entry) => write(db, &entry)?,
            None => remove(db, &address)?,
        }
        let mut heir = db.prepare_cached("SELECT heir FROM closings WHERE address = ?")?;
        let Some(heir) = heir.query_row([&address], |row| row.get(0)).optional()?.flatten() else { break };
        address = heir;
    }
    Ok(())
}

pub(super) fn entry(db: &Connection, address: &str) -> Result<Option<Entry>> {
    let mut query = db.prepare_cached(&format!("SELECT {COLUMNS} FROM households WHERE address = ?"))?;
    Ok(query.query_row([address], Entry::read).optional()?)
}

fn derive(db: &Connection, address: &str) -> Result<Option<Entry>> {
    let mut entry = match (first_record(db, address)?, predecessor(db, address)?) {
        (None | Some((_, COPY_FOR_HEIR)), Some(old)) => {
            Some(Entry { address: address.into(), is_inherited: true, ..old })
        }
        (Some((mut stall, _)), Some(old)) if stall.details.members == 0 && old.details.members > 0 => {
            stall.details.members = old.details.members;
            Some(Entry { is_inherited: true, ..stall })
        }
        (Some((own, _)), Some(_)) => Some(with_earlier_corrections(db, &own)?),
        (own, _) => own.map(|(own, _)| own),
    };
    let mut corrections = db.prepare_cached(
        "SELECT agency, time, name, id_number, phone, place, members, lost_phone FROM corrections WHERE address = ? ORDER BY id",
    )?;
    for row in corrections.query_map([address], |row| row.try_into())? {
        let (kiosk, time, name, id_number, phone, place, members, lost_phone) = row?;
        let entry = entry.get_or_insert_with(|| Entry { address: address.into(), kiosk, time, ..Entry::default() });
        Correction { name, id_number, phone, place, members, bank: None, lost_phone }.apply_to(&mut entry.details);
    }
    Ok(entry)
}

/// A household that tells a kiosk again what the agency has corrected on its earlier phone keeps the correction.
/// Only the members and the place decide what is paid. It is still compared under the earlier phone's other details.
fn with_earlier_corrections(db: &Connection, heir: &Entry) -> Result<Entry> {
    let mut corrected = heir.clone();
    for old in closed_to(db, &heir.address)?.iter().filter(|old| old.details.members > 0) {
        let Some(said) = uncorrected(db, old)? else { continue };
        let is_own = is_earlier_phone(&said, &heir.details) || is_earlier_phone(&old.details, &heir.details);
        if !is_own || are_told_apart(db, old, heir)? {
            continue;
        }
        if said.members != old.details.members && said.members == heir.details.members {
            corrected.details.members = old.details.members;
        }
        if said.place != old.details.place && Phrase::of(&said.place).matches(&Phrase::of(&heir.details.place)) {
            corrected.details.place.clone_from(&old.details.place);
        }
    }
    Ok(corrected)
}

/// What a kiosk has recorded of an account, or else of the one whose place it has taken.
fn uncorrected(db: &Connection, account: &Entry) -> Result<Option<Details>> {
    let mut address = account.address.clone();
    for _ in 0..=MOST_HEIRS {
        if let Some((record, _)) = first_record(db, &address)? {
            return Ok(Some(record.details));
        }
        let Some(earlier) = predecessor(db, &address)? else { break };
        address = earlier.address;
    }
    Ok(None)
}

fn is_earlier_phone(old: &Details, heir: &Details) -> bool {
    let (likeness, other) = (Likeness::of(heir), Likeness::of(old));
    let [has_name, has_id_number, _] = likeness.closeness(&other);
    if heir.lost_phone { has_name || has_id_number } else { has_name && !likeness.contradicts(&other) }
}

fn are_told_apart(db: &Connection, one: &Entry, other: &Entry) -> Result<bool> {
    let mut query = db.prepare_cached(
        "SELECT 1 WHERE (SELECT is_paid FROM decisions WHERE address = ? AND instr(twins, ?) ORDER BY id DESC LIMIT 1)",
    )?;
    Ok(query.exists([&one.address, &other.address])? || query.exists([&other.address, &one.address])?)
}

/// With its rank.
fn first_record(db: &Connection, address: &str) -> Result<Option<(Entry, u8)>> {
    let mut query = db.prepare_cached(&format!(
        "SELECT {COLUMNS}, rank FROM records, (SELECT 0 AS is_inherited) WHERE address = ?1
         ORDER BY rank, is_doubted, kiosk IS NOT (SELECT registrars.kiosk FROM registrars WHERE registrars.address = ?1),
             is_backdated, time, kiosk, position, name, id_number, phone, place, members, lost_phone LIMIT 1"
    ))?;
    Ok(query.query_row([address], |row| Ok((Entry::read(row)?, row.get("rank")?))).optional()?)
}

/// Of the accounts that are closed to this one, the most senior household, or else the most senior stall.
fn predecessor(db: &Connection, heir: &str) -> Result<Option<Entry>> {
    Ok(closed_to(db, heir)?.into_iter().min_by_key(|old| old.details.members == 0))
}

/// The most senior first.
fn closed_to(db: &Connection, heir: &str) -> Result<Vec<Entry>> {
    let mut query =
        db.prepare_cached(&format!("SELECT {COLUMNS} FROM closings JOIN households USING (address) WHERE heir = ?"))?;
    let mut closed = query.query_map([heir], Entry::read)?.collect::<rusqlite::Result<Vec<_>>>()?;
    closed.sort_by(|one, other| one.seniority().cmp(&other.seniority()));
    Ok(closed)
}

fn write(db: &Connection, entry: &Entry) -> Result<()> {
    let Entry { address, kiosk, time, position, is_doubted, is_inherited, is_backdated, details } = entry;
    let Details { name, id_number, phone, place, members, lost_phone, .. } = details;
    remove(db, address)?;
    let likeness = Likeness::of(details);
    let (id_key, phone_key, name_key) = (likeness.id_number.as_deref(), likeness.rough_phone(), likeness.rough_name());
    let mut may_be_doubtful = *is_doubted || *lost_phone;
    for (column, key) in [("id_key", id_key), ("phone_key", phone_key), ("name_key", Some(&name_key))] {
        // If several other rows have this key, they are all marked already.
        let mark = format!(
            "UPDATE households SET may_be_doubtful = 1 WHERE id = (SELECT id FROM households WHERE {column} = ? LIMIT 1)"
        );
        may_be_doubtful |= db.prepare_cached(&mark)?.execute([key])? > 0;
    }
    let mut insert =
        db.prepare_cached("INSERT INTO households VALUES (NULL, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?)")?;
    let origin = params![address, kiosk, time, position, is_doubted, is_inherited];
    let said = params![name, id_number, phone, place, members, lost_phone];
    let id = insert
        .insert(&[origin, said, params![id_key, phone_key, name_key, may_be_doubtful, is_backdated]].concat()[..])?;
    let words = [spelling::words(name), spelling::words(place)].concat().join(" ");
    db.prepare_cached("INSERT INTO household_words (rowid, words) VALUES (?, ?)")?.execute(params![id, words])?;
    Ok(())
}

fn remove(db: &Connection, address: &str) -> Result<()> {
    let mut query = db.prepare_cached("SELECT id FROM households WHERE address = ?")?;
    if let Some(id) = query.query_row([address], |row| row.get::<_, i64>(0)).optional()? {
        db.execute("DELETE FROM households WHERE id = ?", [id])?;
        db.execute("DELETE FROM household_words WHERE rowid = ?", [id])?;
    }
    Ok(())
}
