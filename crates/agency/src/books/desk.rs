//! A kiosk's record of whom it has enrolled.
//!
//! Details are encrypted to the agency as they are typed, so a kiosk that is stolen gives away no names. The whole record goes
//! to the agency as one signed file, by any means, or [in pages](super::uplink). It can be sent as often as one likes.

use std::collections::BTreeSet;

use kestrel_lattice::{Address, Enrolment, Network, SecretKey};
use kestrel_wallet::Identity;
use rayon::iter::Either;
use rayon::prelude::*;
use rusqlite::{OptionalExtension, params};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::erasure::ERASED;
use super::sealing::{self, UNREADABLE};
use super::{Books, Details, Erasure, Error, Result, likeness};

const MAGIC: &[u8] = b"kestrel households 1\n";
const RECORD: &str = "household";
/// The setting that lists the records which erasures have replaced.
const REPLACED: &str = "replaced";
const LATEST: usize = 10;

/// A household, as a kiosk has recorded it.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Registration {
    /// Its account.
    pub address: Address,
    /// By the kiosk's clock, in seconds since 1970.
    pub time: u64,
    /// What it said.
    pub details: Details,
}

/// What a kiosk has done so far.
#[derive(Debug, Serialize, ToSchema)]
pub struct Desk {
    /// How many keys it has enrolled.
    pub enrolled: u32,
    /// How many of their records have been in no list yet.
    pub unsent: u32,
    /// The last ten.
    pub latest: Vec<Enrolled>,
}

/// One of those keys.
#[derive(Debug, Serialize, ToSchema)]
#[schema(as = EnrolledKey)]
pub struct Enrolled {
    /// Its account.
    pub address: String,
    /// In seconds since 1970.
    pub time: u64,
}

#[derive(Serialize, Deserialize)]
pub(super) struct SignedList {
    pub kiosk: Enrolment,
    time: u64,
    records: Vec<Vec<u8>>,
}

/// A kiosk's list, checked and decrypted.
pub struct KioskList {
    /// Who signed it.
    pub kiosk: Address,
    /// When, by its own clock.
    pub time: u64,
    /// When its certificate ends, if it does.
    pub ends: Option<u64>,
    /// In the order of their enrolment.
    pub registrations: Vec<Registration>,
    /// How many more records it has that do not decrypt. The signature shows that they were damaged at the kiosk.
    pub damaged: usize,
    /// The tombstones that it has in place of records.
    pub erasures: Vec<Erasure>,
}

impl Books {
    /// Records an enrolment at this kiosk. A key keeps the first details that it was given.
    ///
    /// Returns the other account that this kiosk has enrolled with the same ID number, if there is one.
    pub fn record_enrolment(
        &mut self,
        network: &Network,
        kiosk: &SecretKey,
        (address, time): (Address, u64),
        details: Option<Details>,
    ) -> Result<Option<String>> {
        let (mut sealed, mut identity) = (None, None);
        if let Some(details) = details {
            if self.is_tombstoned(&address.to_string())? {
                return Err(ERASED);
            }
            let details = details.checked()?;
            identity = likeness::id_key(&details.id_number).map(|key| identity_hash(kiosk, &key));
            let record = postcard::to_stdvec(&Registration { address, time, details });
            sealing::seal(network, RECORD, &record.expect("plain data always serialises")[..], sealed.insert(vec![]))?;
        }
        // A new `id` marks the record as unsent.
        self.db.execute(
            "INSERT INTO enrolments (address, time, identity_hash, sealed) VALUES (?1, ?2, ?3, ?4) ON CONFLICT DO UPDATE
             SET id = (SELECT max(id) + 1 FROM enrolments), identity_hash = ?3, sealed = ?4
             WHERE sealed IS NULL AND ?4 IS NOT NULL",
            params![address.to_string(), time, identity, sealed],
        )?;
        let twin = "SELECT address FROM enrolments WHERE identity_hash = ? AND address != ?";
        Ok(self.db.query_row(twin, params![identity, address.to_string()], |row| row.get(0)).optional()?)
    }

    /// Whether this kiosk has recorded details for an account.
    pub fn has_enrolled(&self, address: &Address) -> Result<bool> {
        let query = "SELECT 1 FROM enrolments WHERE address = ? AND sealed IS NOT NULL";
        Ok(self.db.prepare(query)?.exists([address.to_string()])?)
    }

    /// What this kiosk has done so far.
    pub fn desk(&self) -> Result<Desk> {
        let sent = self.setting("sent")?.unwrap_or_default();
        let counts =
            "SELECT count(*), count(*) FILTER (WHERE sealed IS NOT NULL AND id > CAST(? AS INTEGER)) FROM enrolments";
        let (enrolled, unsent) = self.db.query_row(counts, [sent], |row| row.try_into())?;
        let latest = self.list("SELECT address, time FROM enrolments ORDER BY id DESC LIMIT ?", [LATEST], |row| {
            Ok(Enrolled { address: row.get(0)?, time: row.get(1)? })
        })?;
        Ok(Desk { enrolled, unsent, latest })
    }

    /// The file for the agency. It has every record, so a list that is lost on its way needs no remedy.
    pub fn kiosk_list(&self, network: &Network, kiosk: &Identity, time: u64) -> Result<Vec<u8>> {
        let rows = self.sealed_records(0)?;
        let last = rows.last().map_or(0, |(id, _)| *id);
        let list = SignedList::new(network, kiosk, time, rows.into_iter().map(|(_, sealed)| sealed).collect())?;
        self.set("sent", &last.to_string())?;
        Ok(sealing::signed_file(network, &kiosk.key, MAGIC, &list))
    }

    /// Whether this node's own earlier list, or the agency's own order, has anything that these books have lost.
    pub fn lacks_part_of(&self, network: &Network, file: &[u8]) -> Result<bool> {
        if Self::is_erasure_order(file) {
            return self.lacks_erasure_of(network, file);
        }
        let list: SignedList = sealing::read_signed_file(network, MAGIC, file, |list: &SignedList| list.kiosk.key)?;
        let mut known = self.replaced_records()?;
        known.extend(self.sealed_records(0)?.iter().map(|(_, sealed)| record_name(sealed)));
        Ok(list.records.iter().any(|sealed| !known.contains(&record_name(sealed))))
    }

    /// The names of the records that a tombstone has replaced.
    fn replaced_records(&self) -> Result<BTreeSet<String>> {
        let names = self.setting(REPLACED)?.unwrap_or_default();
        Ok(names.split_whitespace().map(str::to_owned).collect())
    }

    /// Call this before a tombstone replaces an account's record, so that the record does not later count as lost.
    pub(super) fn note_replaced_record(&self, account: &Address) -> Result<()> {
        let query = "SELECT CAST(sealed AS BLOB) FROM enrolments WHERE address = ? AND sealed IS NOT NULL";
        let sealed = self.db.query_row(query, [account.to_string()], |row| row.get::<_, Vec<u8>>(0)).optional()?;
        let Some(sealed) = sealed else { return Ok(()) };
        let names = self.setting(REPLACED)?.unwrap_or_default();
        self.set(REPLACED, &format!("{names} {}", record_name(&sealed)))
    }

    /// Those with a higher id than this, in order, each with its id.
    pub(super) fn sealed_records(&self, after: u64) -> Result<Vec<(u64, Vec<u8>)>> {
        let read = |source: &str| {
            let query =
                format!("SELECT id, CAST(sealed AS BLOB) FROM enrolments {source} WHERE sealed IS NOT NULL AND id > ?");
            self.list(&query, [after], |row| <(u64, Vec<u8>)>::try_from(row))
        };
        let (mut rows, mut copies) = match (read("NOT INDEXED"), read("INDEXED BY copy_of_enrolments")) {
            (Err(Error::Damaged), Ok(copies)) => (copies, Vec::new()),
            (rows, copies) => (rows?, copies.unwrap_or_default()),
        };
        // If a record's two copies differ, only the agency's key can tell which is sound.
        let listed = BTreeSet::from_iter(rows.iter().map(|(_, sealed)| sealed));
        copies.retain(|(_, sealed)| !listed.contains(sealed));
        rows.extend(copies);
        rows.sort_by_key(|(id, _)| *id);
        Ok(rows)
    }
}

impl SignedList {
    pub fn new(network: &Network, kiosk: &Identity, time: u64, records: Vec<Vec<u8>>) -> Result<Self> {
        match &kiosk.enrolment {
            Some(enrolment) if kiosk.is_registrar(network) => Ok(Self { kiosk: enrolment.clone(), time, records }),
            _ => Err(Error::Refused("not-a-kiosk", "this node is not a kiosk")),
        }
    }

    /// Checks that its signer is one of this agency's kiosks, and decrypts it.
    pub fn open(self, network: &Network, agency: &SecretKey) -> Result<KioskList> {
        let Self { kiosk, time, records } = self;
        if !kiosk.registrar.as_ref().is_some_and(|it| it.key == kiosk.key) || !network.enrols(&kiosk) {
            return Err(UNREADABLE);
        }
        let open = |sealed: &Vec<u8>| {
            let mut record = Vec::new();
            match sealing::open(network, agency, RECORD, &sealed[..], &mut record) {
                Ok(()) => Some(Either::Left(record)),
                Err(_) => Erasure::open(network, agency, sealed).map(Either::Right),
            }
        };
        let parse = |record: Vec<u8>| {
            let registration: Registration = postcard::from_bytes(&record).map_err(|_| UNREADABLE)?;
            Ok(Registration { details: registration.details.checked()?, ..registration })
        };
        let (opened, erasures): (Vec<_>, Vec<_>) = records.par_iter().filter_map(open).collect();
        let registrations = opened.into_par_iter().map(parse).collect::<Result<Vec<_>>>()?;
        let ends = kiosk.registrar.and_then(|certificate| certificate.terms).map(|terms| u64::from(terms.ends) * 60);
        let damaged = records.len() - registrations.len() - erasures.len();
        Ok(KioskList { kiosk: kiosk.key.address(), time, ends, damaged, registrations, erasures })
    }
}

impl KioskList {
    /// What tells it from every other list. It says nothing of any household's details.
    pub(super) fn fingerprint(&self) -> [u8; 32] {
        let subject = (self.kiosk, self.time, self.registrations.len(), self.erasures.len());
        blake3::hash(&postcard::to_stdvec(&subject).expect("plain data always serialises")).into()
    }

    /// Reads a file that one of this agency's kiosks has signed.
    pub fn open(network: &Network, agency: &SecretKey, file: &[u8]) -> Result<Self> {
        sealing::read_signed_file(network, MAGIC, file, |list: &SignedList| list.kiosk.key)?.open(network, agency)
    }
}

/// A record is encrypted with a key of its own, so this says nothing of its details.
fn record_name(sealed: &[u8]) -> String {
    blake3::hash(sealed).to_hex()[..16].to_owned()
}

/// A thief of the kiosk's key can test whether a number was enrolled there, and learns no more.
fn identity_hash(kiosk: &SecretKey, id_key: &str) -> i64 {
    let hash = blake3::keyed_hash(&blake3::derive_key("kestrel 2027 ID numbers", &kiosk.seed()), id_key.as_bytes());
    i64::from_le_bytes(std::array::from_fn(|at| hash.as_bytes()[at]))
}
