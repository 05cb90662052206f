//! Whether a closed account and its heir are one household. An account can be closed to a neighbour's phone too.
//!
//! The officer who orders the closing says. With no answer they stay two records, and the register asks, unless both records name one person.

use std::collections::{BTreeMap, BTreeSet};

use kestrel_lattice::Address;
use kestrel_lattice::debts::MOST_HEIRS;
use rusqlite::{Connection, OptionalExtension, params};

use super::households::parse;
use super::index::{self, Entry};
use super::likeness::Likeness;
use super::statuses::{Kind, Statuses};
use super::{Books, Details, Error, Household, Result, Status};

impl Books {
    /// Records an officer's answer. It counts once the account is closed to that heir, and a later answer replaces it.
    pub fn say_same_household(&self, account: &Address, heir: &Address, is_same: bool, time: u64) -> Result<()> {
        let (db, account, heir) = (self.db.unchecked_transaction()?, account.to_string(), heir.to_string());
        record(&db, (&account, &heir), is_same, time)?;
        index::refresh(&db, &heir)?;
        Ok(db.commit()?)
    }

    /// The accounts that are closed to this one, and to those, except other households'.
    pub fn earlier_phones(&self, account: &Address) -> Result<Vec<Address>> {
        let (_reading, statuses) = (self.one_moment()?, self.statuses()?);
        let (mut phones, mut next) = (vec![account.to_string()], 0);
        while let Some(heir) = phones.get(next) {
            let closed =
                self.list("SELECT address FROM closings WHERE heir = ?", [heir], |row| row.get::<_, String>(0))?;
            for old in closed {
                let is_own = statuses.of(&old) == Status::Replaced || index::entry(&self.db, &old)?.is_none();
                if is_own && !phones.contains(&old) {
                    phones.push(old);
                }
            }
            next += 1;
        }
        phones[1..].iter().map(|phone| phone.parse().map_err(|_| Error::Damaged)).collect()
    }

    /// The records of these accounts. A number or a bank account that one lacks, and that no correction has erased, is taken
    /// from its household's earlier phones, the latest first. `records` must have those too.
    pub fn with_earlier_details(
        &self,
        accounts: &BTreeSet<Address>,
        records: &BTreeMap<Address, Household>,
    ) -> Result<BTreeMap<Address, Household>> {
        let mut households = BTreeMap::new();
        for account in accounts {
            let Some(mut household) = records.get(account).cloned() else { continue };
            let mut phone = household.address.clone();
            let mut blanks = vec![("id_number", &mut household.details.id_number)];
            blanks.extend([("phone", &mut household.details.phone), ("bank", &mut household.details.bank)]);
            for _ in 0..MOST_HEIRS {
                let replaced = self.records_replaced_by(&phone, records)?;
                let Some((earlier, others)) = replaced.split_last() else { break };
                // Only kiosks' calendars say which of those is the latest, and that is too little to send money by.
                if others.iter().any(|it| !it.details.bank.is_empty() && it.details.bank != earlier.details.bank) {
                    blanks.retain(|(column, _)| *column != "bank");
                }
                let mut inherited = Vec::new();
                for (column, value) in blanks {
                    let corrected = format!("SELECT 1 FROM corrections WHERE address = ? AND {column} IS NOT NULL");
                    if value.is_empty() && !self.db.prepare_cached(&corrected)?.exists([&phone])? {
                        let Details { id_number, phone, bank, .. } = &earlier.details;
                        value.clone_from(match column {
                            "id_number" => id_number,
                            "phone" => phone,
                            _ => bank,
                        });
                        inherited.push((column, value));
                    }
                }
                (blanks, phone) = (inherited, earlier.address.clone());
            }
            households.insert(*account, household);
        }
        Ok(households)
    }

    /// The records of the phones that this one has replaced in its own household. The latest comes last.
    fn records_replaced_by<'a>(
        &self,
        heir: &str,
        records: &'a BTreeMap<Address, Household>,
    ) -> Result<Vec<&'a Household>> {
        let mut replaced = Vec::new();
        for old in index::closed_to(&self.db, heir)? {
            if let Some(heir) = index::entry(&self.db, heir)?
                && !heir.details.are_erased()
                && are_one_household(&self.db, &old, &heir)?
            {
                replaced.extend(records.get(&parse(&old.address)?));
            }
        }
        Ok(replaced)
    }

    /// The account that a household uses now, if it has replaced the phone of this one.
    pub(super) fn latest_phone(&self, statuses: &Statuses, address: &str) -> Result<String> {
        let mut address = address.to_owned();
        for _ in 0..MOST_HEIRS {
            match heir_of(&self.db, &address)? {
                Some(heir) if statuses.of(&address) == Status::Replaced => address = heir,
                _ => break,
            }
        }
        Ok(address)
    }
}

pub(super) fn heir_of(db: &Connection, address: &str) -> Result<Option<String>> {
    let mut query = db.prepare_cached("SELECT heir FROM closings WHERE address = ?")?;
    Ok(query.query_row([address], |row| row.get(0)).optional()?.flatten())
}

pub(super) fn record(db: &Connection, (account, heir): (&str, &str), is_same: bool, time: u64) -> Result<()> {
    db.execute("INSERT INTO heirs VALUES (NULL, ?, ?, ?, ?)", params![account, heir, time, is_same])?;
    Ok(())
}

pub(super) fn answer(db: &Connection, account: &str, heir: &str) -> Result<Option<bool>> {
    let query = "SELECT is_same_household FROM heirs WHERE address = ? AND heir = ? ORDER BY id DESC LIMIT 1";
    Ok(db.prepare_cached(query)?.query_row([account, heir], |row| row.get(0)).optional()?)
}

/// Whether an heir continues a closed account's record. A stall that is closed to its owner's household does not become that.
pub(super) fn are_merged(db: &Connection, old: &Entry, heir: &Entry) -> Result<bool> {
    if Kind::of(old) != Kind::of(heir) {
        return Ok(false);
    }
    if heir.is_inherited && index::is_copy_of(db, &heir.address, old)? {
        return Ok(true);
    }
    are_one_household(db, old, heir)
}

pub(super) fn are_one_household(db: &Connection, old: &Entry, heir: &Entry) -> Result<bool> {
    if let Some(is_same) = answer(db, &old.address, &heir.address)? {
        return Ok(is_same);
    }
    let [has_name, has_id_number, _] = Likeness::of(&heir.details).closeness(&Likeness::of(&old.details));
    Ok(has_id_number && has_name && !are_told_apart(db, old, heir)?)
}

pub(super) fn are_told_apart(db: &Connection, one: &Entry, other: &Entry) -> Result<bool> {
    let mut query = db.prepare_cached(
        "SELECT 1 WHERE (SELECT is_paid FROM decisions WHERE address = ? AND instr(twins, ?) ORDER BY id DESC LIMIT 1)",
    )?;
    Ok(query.exists([&one.address, &other.address])? || query.exists([&other.address, &one.address])?)
}
