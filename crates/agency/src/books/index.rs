//! The details that count for each account, kept in the table `households` so that they can be searched.
//!
//! They are a function of the account's records, the accounts that are closed to it, and what the agency has said of them. So the table can be
//! rebuilt at any time, and does not depend on the order in which those arrived.

use kestrel_lattice::debts::MOST_HEIRS;
use rusqlite::{Connection, OptionalExtension, Row, params};

use super::likeness::{Likeness, Phrase};
use super::{Correction, Details, Error, Result, candidates, heirs, second_households, spelling};

pub(super) const COLUMNS: &str = "address, kiosk, time, position, is_doubted, is_inherited, name, id_number, phone, place, members, lost_phone, is_backdated,
    (SELECT account FROM second_households WHERE listed_as = address)";
/// See `records.rank` in the schema.
pub(super) const COPY_FOR_HEIR: u8 = 2;
pub(super) const FROM_VERSION_4: u8 = 0;

/// See [`Entry::seniority`].
pub(super) type Seniority<'a> = (bool, bool, bool, bool, (u64, u64, &'a str));

/// One row of that table.
#[derive(Clone, Default, PartialEq)]
pub(super) struct Entry {
    pub address: String,
    /// See [`second_households`].
    pub shared_account: Option<String>,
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
            shared_account,
        ) = row.try_into()?;
        let details = Details { name, id_number, phone, place, members, bank: String::new(), lost_phone };
        Ok(Self { address, shared_account, kiosk, time, position, is_doubted, is_inherited, is_backdated, details })
    }

    pub fn enrolled(&self) -> (u64, u64, &str) {
        (self.time, self.position, &self.address)
    }

    /// Of two that are alike, the lower is taken for the original. A replacement is never that, whatever its kiosk's clock says.
    pub fn seniority(&self) -> Seniority<'_> {
        (self.shared_account.is_some(), self.details.lost_phone, self.is_doubted, self.is_backdated, self.enrolled())
    }

    /// The same for a phone that is known to be a household's next.
    pub fn seniority_once_joined(&self) -> Seniority<'_> {
        (self.shared_account.is_some(), false, self.is_doubted, self.is_backdated, self.enrolled())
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

/// Derives the row of an account again, and those of its second households and its heirs.
pub(super) fn refresh(db: &Connection, address: &str) -> Result<()> {
    for second in second_households::note(db, address)? {
        refresh_row(db, &second)?;
    }
    let mut address = address.to_owned();
    for _ in 0..=MOST_HEIRS {
        refresh_row(db, &address)?;
        let Some(heir) = heirs::heir_of(db, &address)? else { break };
        address = heir;
    }
    Ok(())
}

fn refresh_row(db: &Connection, address: &str) -> Result<()> {
    match derive(db, address)? {
        Some(entry) => write(db, &entry),
        None => remove(db, address),
    }
}

pub(super) fn entry(db: &Connection, address: &str) -> Result<Option<Entry>> {
    let mut query = db.prepare_cached(&format!("SELECT {COLUMNS} FROM households WHERE address = ?"))?;
    Ok(query.query_row([address], Entry::read).optional()?)
}

fn derive(db: &Connection, address: &str) -> Result<Option<Entry>> {
    if let Some(account) = second_households::account_of(db, address)? {
        return match second_households::of(db, &account)?.into_iter().find(|it| it.address == address) {
            Some(second) => corrected(db, address, Some(second)),
            None => Ok(None),
        };
    }
    let entry = match (first_record(db, address)?, predecessor(db, address)?) {
        (None | Some((_, COPY_FOR_HEIR)), Some(old)) => {
            Some(Entry { address: address.into(), is_inherited: true, ..old })
        }
        (Some((own, _)), Some(_)) => Some(with_earlier_phones(db, &own)?),
        (own, _) => own.map(|(own, _)| own),
    };
    corrected(db, address, entry)
}

/// Whether an heir has no record of its own, and so has that of this closed account.
pub(super) fn is_copy_of(db: &Connection, heir: &str, old: &Entry) -> Result<bool> {
    let has_record = first_record(db, heir)?.is_some_and(|(_, rank)| rank != COPY_FOR_HEIR);
    Ok(!has_record && predecessor(db, heir)?.is_some_and(|it| it.address == old.address))
}

fn corrected(db: &Connection, address: &str, mut entry: Option<Entry>) -> Result<Option<Entry>> {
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

/// A stall gets the members of its owner's household, if that is closed to it.
///
/// A household that tells a kiosk again what the agency has corrected on its earlier phone keeps the correction.
/// Only the members and the place decide what is paid. It is still compared under the earlier phone's other details.
fn with_earlier_phones(db: &Connection, heir: &Entry) -> Result<Entry> {
    let (mut entry, present) = (heir.clone(), corrected(db, &heir.address, Some(heir.clone()))?.unwrap_or_default());
    for old in closed_to(db, &heir.address)?.iter().filter(|old| old.details.members > 0) {
        if !heirs::are_one_household(db, old, &present)? {
            continue;
        }
        if heir.details.members == 0 {
            (entry.details.members, entry.is_inherited) = (old.details.members, true);
            break;
        }
        let Some(said) = uncorrected(db, old)? else { continue };
        if said.members != old.details.members && said.members == heir.details.members {
            entry.details.members = old.details.members;
        }
        if said.place != old.details.place && Phrase::of(&said.place).reads_as(&Phrase::of(&heir.details.place)) {
            entry.details.place.clone_from(&old.details.place);
        }
    }
    Ok(entry)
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

fn first_record(db: &Connection, address: &str) -> Result<Option<(Entry, u8)>> {
    Ok(records(db, address)?.into_iter().next())
}

/// Each with its rank. The one that counts comes first.
pub(super) fn records(db: &Connection, address: &str) -> Result<Vec<(Entry, u8)>> {
    let mut query = db.prepare_cached(&format!(
        "SELECT {COLUMNS}, rank FROM records, (SELECT 0 AS is_inherited) WHERE address = ?1
         ORDER BY rank, is_doubted, kiosk IS NOT (SELECT registrars.kiosk FROM registrars WHERE registrars.address = ?1),
             is_backdated, time, kiosk, position, name, id_number, phone, place, members, lost_phone"
    ))?;
    let records = query.query_map([address], |row| Ok((Entry::read(row)?, row.get("rank")?)))?;
    Ok(records.collect::<rusqlite::Result<_>>()?)
}

/// Of the accounts that are closed to this one, the most senior household, or else the most senior stall. Among those, one that an
/// officer has called the same household comes first, and one that was called another comes last.
fn predecessor(db: &Connection, heir: &str) -> Result<Option<Entry>> {
    let mut candidates = Vec::new();
    for old in closed_to(db, heir)? {
        let answer = heirs::answer(db, &old.address, heir)?;
        candidates.push(((old.details.members == 0, answer != Some(true), answer == Some(false)), old));
    }
    Ok(candidates.into_iter().min_by_key(|(order, _)| *order).map(|(_, old)| old))
}

/// The most senior first.
pub(super) fn closed_to(db: &Connection, heir: &str) -> Result<Vec<Entry>> {
    let mut query =
        db.prepare_cached(&format!("SELECT {COLUMNS} FROM closings JOIN households USING (address) WHERE heir = ?"))?;
    let mut closed = query.query_map([heir], Entry::read)?.collect::<rusqlite::Result<Vec<_>>>()?;
    closed.sort_by(|one, other| one.seniority().cmp(&other.seniority()));
    Ok(closed)
}

fn write(db: &Connection, entry: &Entry) -> Result<()> {
    let Entry { address, shared_account, kiosk, time, position, is_doubted, is_inherited, is_backdated, details } =
        entry;
    let Details { name, id_number, phone, place, members, lost_phone, .. } = details;
    remove(db, address)?;
    let likeness = Likeness::of(details);
    let (id_key, phone_key, name_key) = (likeness.id_number.as_deref(), likeness.rough_phone(), likeness.rough_name());
    let mut may_be_doubtful = *is_doubted || *lost_phone || shared_account.is_some();
    may_be_doubtful |= candidates::mark_twins(db, &likeness)?;
    let mut insert =
        db.prepare_cached("INSERT INTO households VALUES (NULL, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?)")?;
    let origin = params![address, kiosk, time, position, is_doubted, is_inherited];
    let said = params![name, id_number, phone, place, members, lost_phone];
    let rest = params![id_key, phone_key, name_key, may_be_doubtful, is_backdated];
    let id = insert.insert(&[origin, said, rest].concat()[..])?;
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
