//! Removing a household's details from the register.
//!
//! Invariant: an erased account has one blank record and is excluded, and no list, correction or restore gives it details again.
//! Its *tombstone* keeps hashes of its numbers and its name, under a key that only the agency has. A record that matches one is that
//! account's twin, so a household that enrols again waits for a decision, and is not paid what its erased account has had.

use std::collections::{BTreeMap, BTreeSet};

use kestrel_lattice::{Address, SecretKey};
use rusqlite::params;
use serde::{Deserialize, Serialize};

use super::households::parse;
use super::index::{self, COLUMNS, Entry};
use super::likeness::{Key, Likeness};
use super::{Books, Details, Error, Result, Status, candidates, records, second_households};

pub(super) const ERASED: Error =
    Error::Refused("erased", "that household's details have been erased: to come back, it enrols with a new key");
const SHARED_KEY: Error = Error::Refused(
    "shared-key",
    "another household is registered on that phone: exclude its record, or give it a phone of its own, first",
);
const AWAITS_BANK: Error =
    Error::Refused("cash-due", "that account has a cash-out that the bank has not paid yet: finish that first");

/// See [`Likeness::rough_keys`].
type RoughKeys = BTreeSet<(&'static str, String)>;

/// The agency's address, and the key of the hashes and the tombstones.
#[derive(Clone, Copy)]
pub(super) struct ErasureKey {
    pub agency: Address,
    secret: [u8; 32],
}

/// All that is kept of an erased household.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Erasure {
    pub(super) address: Address,
    erased_at: u64,
    /// These three are its record's, and keep its seniority.
    kiosk: Address,
    enrolled_at: u64,
    position: u64,
    is_stall: bool,
    hashes: Vec<i64>,
}

impl Erasure {
    /// Whether a kiosk's record is a later enrolment. The one that was erased may have any date, since a calendar can be fast.
    pub(super) fn is_followed_by(&self, kiosk: &str, time: u64) -> bool {
        time >= self.erased_at && (kiosk != self.kiosk.to_string() || time != self.enrolled_at)
    }
}

impl ErasureKey {
    pub fn of(agency: &SecretKey) -> Self {
        Self { agency: agency.public().address(), secret: blake3::derive_key("kestrel 2027 erasures", &agency.seed()) }
    }

    /// `purpose` keeps the uses of the key apart.
    pub fn mac(&self, purpose: &str, value: &impl Serialize) -> blake3::Hash {
        blake3::keyed_hash(&self.secret, &postcard::to_stdvec(&(purpose, value)).expect("plain data always serialises"))
    }

    fn hashes(&self, keys: Vec<Key>) -> BTreeSet<i64> {
        let hash = |key: Key| {
            let hash = self.mac("detail", &key);
            i64::from_le_bytes(std::array::from_fn(|at| hash.as_bytes()[at]))
        };
        keys.into_iter().filter(|key| !key.is_named()).map(hash).collect()
    }
}

impl Books {
    /// Gives the books the agency's key. Once they have an erasure, no record can be added without it.
    pub fn with_key(self, agency: &SecretKey) -> Self {
        Self { erasure_key: Some(ErasureKey::of(agency)), ..self }
    }

    pub(super) fn erasure_key(&self) -> Result<ErasureKey> {
        self.erasure_key.ok_or(Error::Refused("no-key", "books that have erasures need the agency's key"))
    }

    /// Every account that these households have had, and that is not erased yet.
    pub fn accounts_to_erase(&self, households: &[Address]) -> Result<BTreeSet<Address>> {
        let (statuses, mut accounts) = (self.statuses()?, BTreeSet::new());
        for household in households {
            let entry = index::entry(&self.db, &household.to_string())?.ok_or(records::UNKNOWN)?;
            if entry.shared_account.is_some() {
                return Err(SHARED_KEY);
            }
            let latest = parse(&self.latest_phone(&statuses, &entry.address)?)?;
            for account in self.earlier_phones(&latest)?.into_iter().chain([latest, *household]) {
                let address = account.to_string();
                if second_households::of(&self.db, &address)?
                    .iter()
                    .any(|it| statuses.of(&it.address) != Status::Excluded)
                {
                    return Err(SHARED_KEY);
                }
                if index::entry(&self.db, &address)?.is_some() && !self.is_erased(&address)? {
                    accounts.insert(account);
                }
            }
        }
        Ok(accounts)
    }

    /// Erases those accounts, all or none. `unpaid_batches` are the tags of the cash-outs that the bank has yet to pay.
    /// The file has traces of the details until [`Books::wipe`].
    pub fn erase(&mut self, accounts: &BTreeSet<Address>, unpaid_batches: &BTreeSet<u32>, time: u64) -> Result<()> {
        let (writing, mut erasures) = (self.db.unchecked_transaction()?, Vec::new());
        for account in accounts {
            let batches =
                self.list("SELECT tag FROM transfers WHERE address = ?", [account.to_string()], |row| row.get(0))?;
            if batches.iter().any(|tag| unpaid_batches.contains(tag)) {
                return Err(AWAITS_BANK);
            }
            erasures.push(self.tombstone(account, time)?);
        }
        self.apply_erasures(&erasures)?;
        Ok(writing.commit()?)
    }

    pub(super) fn tombstone(&self, account: &Address, time: u64) -> Result<Erasure> {
        let entry = index::entry(&self.db, &account.to_string())?.ok_or(records::UNKNOWN)?;
        let keys = self.versions(&entry.address)?.iter().flat_map(Likeness::filed_under).collect();
        Ok(Erasure {
            address: *account,
            erased_at: time,
            kiosk: parse(&entry.kiosk)?,
            enrolled_at: entry.time,
            position: entry.position,
            is_stall: entry.details.members == 0,
            hashes: self.erasure_key()?.hashes(keys).into_iter().collect(),
        })
    }

    /// A household may say again what it first told a kiosk, or what the agency has corrected that to.
    fn versions(&self, address: &str) -> Result<Vec<Likeness>> {
        let records = index::records(&self.db, address)?.into_iter().map(|(record, _)| record);
        Ok(records.chain(index::entry(&self.db, address)?).map(|it| Likeness::of(&it.details)).collect())
    }

    /// Whether any household has been erased.
    pub fn has_erasures(&self) -> Result<bool> {
        Ok(self.db.prepare_cached("SELECT 1 FROM erasures")?.exists([])?)
    }

    pub(super) fn is_erased(&self, address: &str) -> Result<bool> {
        Ok(self.db.prepare_cached("SELECT 1 FROM erasures WHERE address = ?")?.exists([address])?)
    }

    pub(super) fn erasure_of(&self, account: &Address) -> Result<Erasure> {
        let mut query = self.db.prepare_cached("SELECT tombstone FROM erasures WHERE address = ?")?;
        let tombstone: Vec<u8> = query.query_row([account.to_string()], |row| row.get(0))?;
        postcard::from_bytes(&tombstone).map_err(|_| Error::Damaged)
    }

    pub(super) fn erasures(&self) -> Result<Vec<Erasure>> {
        let tombstones = self.list("SELECT tombstone FROM erasures", [], |row| row.get::<_, Vec<u8>>(0))?;
        tombstones.iter().map(|bytes| postcard::from_bytes(bytes).map_err(|_| Error::Damaged)).collect()
    }

    /// Applies those that are new here. Call it in a transaction.
    pub(super) fn apply_erasures(&self, erasures: &[Erasure]) -> Result<()> {
        let mut new = BTreeMap::new();
        for erasure in erasures {
            if !self.is_erased(&erasure.address.to_string())? {
                new.insert(erasure.address.to_string(), erasure);
            }
        }
        if new.is_empty() {
            return Ok(());
        }
        let (statuses, mut by_hash) = (self.statuses()?, BTreeMap::<i64, Vec<String>>::new());
        let rough_keys = self.rough_keys(&new)?;
        for (address, erasure) in new {
            self.remove_details(erasure)?;
            let exclusion = params![address, erasure.erased_at, statuses.twins_of(&address).join(" ")];
            self.db.execute("INSERT INTO decisions VALUES (NULL, ?, ?, 0, ?)", exclusion)?;
            for hash in &erasure.hashes {
                self.db.execute("INSERT OR IGNORE INTO erased_hashes VALUES (?, ?)", params![hash, address])?;
                by_hash.entry(*hash).or_default().push(address.clone());
            }
        }
        self.find_erased_twins(&by_hash, rough_keys)?;
        self.erase_references()?;
        Ok(self.db.execute_batch(include_str!("erase_traces.sql"))?)
    }

    fn remove_details(&self, erasure: &Erasure) -> Result<()> {
        let (db, address, agency) = (&self.db, erasure.address.to_string(), self.erasure_key()?.agency.to_string());
        let tombstone = postcard::to_stdvec(erasure).expect("plain data always serialises");
        db.execute("INSERT INTO erasures VALUES (?, ?, ?)", params![address, erasure.address.0, tombstone])?;
        let at_kiosks = "INSERT OR IGNORE INTO unerased_at_kiosks SELECT kiosk, address FROM records WHERE address = ? AND kiosk != ?";
        db.execute(at_kiosks, [&address, &agency])?;
        for listed_as in second_households::note(db, &address)?.iter().chain([&address]) {
            for table in ["records", "corrections", "bank_accounts"] {
                db.execute(&format!("DELETE FROM {table} WHERE address = ?"), [listed_as])?;
            }
            let corrections =
                "UPDATE proposals SET summary = '{}', body = x'', state = iif(state = 'waiting', 'declined', state)
                               WHERE method = 'PUT' AND instr(lower(target), '/households/' || ?)";
            db.execute(corrections, [listed_as])?;
        }
        let blank =
            params![address, erasure.kiosk.to_string(), erasure.enrolled_at, !erasure.is_stall, erasure.position];
        db.execute("INSERT INTO records VALUES (?, ?, ?, '', '', '', '', ?, 0, 1, ?, 0, 0)", blank)?;
        index::refresh(db, &address)
    }

    /// Those of the details that these tombstones were made from. None unless the books have all those details.
    fn rough_keys(&self, erasures: &BTreeMap<String, &Erasure>) -> Result<Option<RoughKeys>> {
        let (key, mut rough_keys) = (self.erasure_key()?, RoughKeys::new());
        for (address, erasure) in erasures {
            let versions = self.versions(address)?;
            let known = key.hashes(versions.iter().flat_map(Likeness::filed_under).collect());
            if !erasure.hashes.iter().all(|hash| known.contains(hash)) {
                return Ok(None);
            }
            rough_keys.extend(versions.iter().flat_map(Likeness::rough_keys));
        }
        Ok(Some(rough_keys))
    }

    /// With no rough keys it reads the whole register, since the hashes of its records are stored nowhere.
    fn find_erased_twins(&self, by_hash: &BTreeMap<i64, Vec<String>>, rough_keys: Option<RoughKeys>) -> Result<()> {
        let key = self.erasure_key()?;
        let compare = |entry: Entry| -> Result<()> {
            for hash in key.hashes(Likeness::of(&entry.details).looks_for()) {
                for erased in by_hash.get(&hash).into_iter().flatten() {
                    self.db.execute("INSERT OR IGNORE INTO erased_twins VALUES (?, ?)", [&entry.address, erased])?;
                }
            }
            Ok(())
        };
        let Some(rough_keys) = rough_keys else {
            let mut all = self.db.prepare(&format!("SELECT {COLUMNS} FROM households"))?;
            return all.query_map([], Entry::read)?.try_for_each(|entry| compare(entry?));
        };
        for (column, key) in &rough_keys {
            candidates::with_rough_key(&self.db, (column, key), -1)?.into_iter().try_for_each(compare)?;
        }
        Ok(())
    }

    /// Compares an account that has a new record or a correction with the erased ones. So too for its second households.
    pub(super) fn compare_with_erased(&self, account: &str) -> Result<()> {
        if !self.has_erasures()? {
            return Ok(());
        }
        let key = self.erasure_key()?;
        for address in second_households::note(&self.db, account)?.iter().map(String::as_str).chain([account]) {
            self.db.prepare_cached("DELETE FROM erased_twins WHERE address = ?")?.execute([address])?;
            let details = index::entry(&self.db, address)?.map_or_else(Details::default, |entry| entry.details);
            let insert = "INSERT OR IGNORE INTO erased_twins SELECT ?, erased FROM erased_hashes WHERE hash = ?";
            for hash in key.hashes(Likeness::of(&details).looks_for()) {
                self.db.prepare_cached(insert)?.execute(params![address, hash])?;
            }
        }
        Ok(())
    }
}
