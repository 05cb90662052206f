//! Two households can show one key at two kiosks, as when they share a phone.
//!
//! The account's first record is paid as usual, so that no kiosk can stop a grant by reporting its account. Each further household gets
//! an entry of its own, under an address that no key has. It is searched, compared, corrected and decided about like any other.

use kestrel_lattice::Address;
use rusqlite::{Connection, OptionalExtension};

use super::index::{self, COPY_FOR_HEIR, Entry, FROM_VERSION_4};
use super::likeness::Likeness;
use super::statuses::Kind;
use super::{Details, Result, spelling};

/// The entries of the households that have shown this account's key, besides the first, without corrections.
pub(super) fn of(db: &Connection, account: &str) -> Result<Vec<Entry>> {
    let mut records = index::records(db, account)?.into_iter().filter(|(_, rank)| *rank != COPY_FOR_HEIR);
    let Some((first, rank)) = records.next() else { return Ok(Vec::new()) };
    let mut others = Vec::<Entry>::new();
    for (record, _) in records {
        let is_corrected = rank == FROM_VERSION_4 && (&record.kiosk, record.time) == (&first.kiosk, first.time);
        if !is_corrected && !others.iter().chain([&first]).any(|known| is_repeat(&record, known)) {
            let address = address_for(account, &record.details).to_string();
            others.push(Entry { address, shared_account: Some(account.to_owned()), ..record });
        }
    }
    Ok(others)
}

/// Notes the addresses of those entries, and returns all that the account has ever had.
pub(super) fn note(db: &Connection, account: &str) -> Result<Vec<String>> {
    for entry in of(db, account)? {
        db.execute("INSERT OR IGNORE INTO second_households VALUES (?, ?)", [&entry.address, account])?;
    }
    let mut query = db.prepare_cached("SELECT listed_as FROM second_households WHERE account = ?")?;
    Ok(query.query_map([account], |row| row.get(0))?.collect::<rusqlite::Result<_>>()?)
}

/// The account of such an address. None for any other address.
pub(super) fn account_of(db: &Connection, address: &str) -> Result<Option<String>> {
    let mut query = db.prepare_cached("SELECT account FROM second_households WHERE listed_as = ?")?;
    Ok(query.query_row([address], |row| row.get(0)).optional()?)
}

/// Whether one household has given its details again.
fn is_repeat(record: &Entry, known: &Entry) -> bool {
    let (likeness, other) = (Likeness::of(&record.details), Likeness::of(&known.details));
    let [has_name, has_id_number, _] = likeness.closeness(&other);
    Kind::of(record) == Kind::of(known) && (has_id_number || (has_name && !likeness.contradicts(&other)))
}

fn address_for(account: &str, details: &Details) -> Address {
    let subject = (account, spelling::words(&details.name), Likeness::of(details).id_number, details.members > 0);
    let subject = postcard::to_stdvec(&subject).expect("plain data always serialises");
    Address(blake3::derive_key("kestrel 2027 second household", &subject))
}
