//! How an erasure reaches the kiosks, and the files that may still have the details.
//!
//! Invariant: a kiosk counts as having the details until its list shows the tombstone in their place. So an order may be lost, and a kiosk
//! that goes back to an old disk is told again. The lists then bring the erasure back to an agency that has lost it.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, PoisonError};

use kestrel_lattice::{Address, Network, SecretKey};
use rusqlite::params;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::erasure::{Erasure, ErasureKey};
use super::households::parse;
use super::{Books, Error, Result, files, sealing};

const ORDER: &[u8] = b"kestrel erasure order 1\n";
const TOMBSTONE: &str = "tombstone";
/// An order for one kiosk has so many at most, so that it fits a query by the uplink.
const MOST_FOR_ONE_KIOSK: i64 = 64;

/// One line of an order.
#[derive(Serialize, Deserialize)]
struct Replacement {
    kiosk: Address,
    account: Address,
    sealed_tombstone: Vec<u8>,
}

/// How far the erasures have got.
#[derive(Debug, Serialize, ToSchema)]
pub struct ErasureProgress {
    /// How many accounts are erased.
    pub erased: u64,
    /// Whether the data folder is free of their details, apart from `damaged_copies`. If not, the node tries again each minute.
    pub wiped: bool,
    /// The kiosks that still have some of their records, which only the agency's key opens.
    pub kiosks: Vec<UnerasedAtKiosk>,
    /// The earlier copies of the books in the data folder that could not be read or rewritten, and may have the details. A person must delete them.
    pub damaged_copies: Vec<String>,
}

/// One of those kiosks.
#[derive(Debug, Serialize, ToSchema)]
pub struct UnerasedAtKiosk {
    /// Its account.
    pub address: String,
    /// How many of them it has.
    pub records: u64,
}

impl Erasure {
    /// Anybody can encrypt to the agency, so it has a MAC.
    fn seal(&self, network: &Network, key: &ErasureKey) -> Result<Vec<u8>> {
        let plain =
            postcard::to_stdvec(&(self, key.mac(TOMBSTONE, self).as_bytes())).expect("plain data always serialises");
        let mut sealed = Vec::new();
        sealing::seal(network, TOMBSTONE, &plain[..], &mut sealed)?;
        Ok(sealed)
    }

    /// None unless the agency has made it.
    pub(super) fn open(network: &Network, agency: &SecretKey, sealed: &[u8]) -> Option<Self> {
        let mut plain = Vec::new();
        sealing::open(network, agency, TOMBSTONE, sealed, &mut plain).ok()?;
        let (erasure, mac): (Self, [u8; 32]) = postcard::from_bytes(&plain).ok()?;
        if ErasureKey::of(agency).mac(TOMBSTONE, &erasure) == mac { Some(erasure) } else { None }
    }
}

impl Books {
    /// At the agency, how far the erasures have got.
    pub fn erasure_progress(&self, folder: &Path) -> Result<ErasureProgress> {
        let _reading = self.one_moment()?;
        let mut damaged_copies = self.list("SELECT name FROM unerased_copies", [], |row| row.get::<_, String>(0))?;
        damaged_copies.retain(|name| folder.join(name).exists());
        Ok(ErasureProgress {
            erased: self.db.query_row("SELECT count(*) FROM erasures", [], |row| row.get(0))?,
            wiped: self.last_pending_wipe()?.is_none(),
            kiosks: self.list("SELECT kiosk, count(*) FROM unerased_at_kiosks GROUP BY kiosk", [], |row| {
                Ok(UnerasedAtKiosk { address: row.get(0)?, records: row.get(1)? })
            })?,
            damaged_copies,
        })
    }

    /// At the agency, a signed order to replace records with tombstones, if any kiosk still has such records. It has the next few for one
    /// `kiosk`, or with none, all for every kiosk.
    pub fn erasure_order(
        &self,
        network: &Network,
        agency: &SecretKey,
        kiosk: Option<&Address>,
    ) -> Result<Option<Vec<u8>>> {
        let query = "SELECT kiosk, tombstone FROM unerased_at_kiosks JOIN erasures USING (address) WHERE ?1 IS NULL OR kiosk = ?1 LIMIT ?2";
        let values = params![kiosk.map(Address::to_string), if kiosk.is_some() { MOST_FOR_ONE_KIOSK } else { -1 }];
        let (key, mut order) = (ErasureKey::of(agency), Vec::new());
        for (kiosk, tombstone) in self.list(query, values, |row| <(String, Vec<u8>)>::try_from(row))? {
            let erasure: Erasure = postcard::from_bytes(&tombstone).map_err(|_| Error::Damaged)?;
            order.push(Replacement {
                kiosk: parse(&kiosk)?,
                account: erasure.address,
                sealed_tombstone: erasure.seal(network, &key)?,
            });
        }
        if order.is_empty() {
            return Ok(None);
        }
        Ok(Some(sealing::signed_file(network, agency, ORDER, &order)))
    }

    /// Whether a kiosk has any such records.
    pub fn must_erase(&self, kiosk: &Address) -> Result<bool> {
        Ok(self.db.prepare_cached("SELECT 1 FROM unerased_at_kiosks WHERE kiosk = ?")?.exists([kiosk.to_string()])?)
    }

    /// Whether a file is meant as such an order.
    pub fn is_erasure_order(file: &[u8]) -> bool {
        file.starts_with(ORDER)
    }

    /// At the agency, whether an earlier order of its own erases an account that these books do not.
    pub(super) fn lacks_erasure_of(&self, network: &Network, order: &[u8]) -> Result<bool> {
        let order: Vec<Replacement> = sealing::read_signed_file(network, ORDER, order, |_| *network.agency())?;
        for line in order {
            if !self.is_erased(&line.account.to_string())? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// At a kiosk, how many records of an order it has yet to erase.
    pub fn unobeyed_erasures(&self, network: &Network, kiosk: &Address, order: &[u8]) -> Result<usize> {
        let order: Vec<Replacement> = sealing::read_signed_file(network, ORDER, order, |_| *network.agency())?;
        let mut count = 0;
        for line in order.iter().filter(|line| line.kiosk == *kiosk) {
            count += usize::from(!self.is_tombstoned(&line.account.to_string())?);
        }
        Ok(count)
    }

    /// At a kiosk, carries out its part of an order, and returns how many records that is. Each tombstone goes to the end of the list,
    /// so that the agency sees it. The file has traces of the records until [`Books::wipe`].
    pub fn obey_erasure_order(&mut self, network: &Network, kiosk: &Address, order: &[u8], time: u64) -> Result<usize> {
        let mut order: Vec<Replacement> = sealing::read_signed_file(network, ORDER, order, |_| *network.agency())?;
        order.retain(|line| line.kiosk == *kiosk);
        let db = self.db.unchecked_transaction()?;
        for Replacement { account, sealed_tombstone, .. } in &order {
            self.note_replaced_record(account)?;
            db.execute(
                "INSERT INTO enrolments (address, time, sealed) VALUES (?1, ?2, ?3)
                 ON CONFLICT DO UPDATE SET id = (SELECT max(id) + 1 FROM enrolments), identity_hash = NULL, sealed = ?3",
                params![account.to_string(), time, sealed_tombstone],
            )?;
            db.execute("INSERT OR IGNORE INTO tombstoned VALUES (?)", [account.to_string()])?;
            db.execute("INSERT INTO pending_wipes VALUES (NULL)", [])?;
        }
        db.commit()?;
        Ok(order.len())
    }

    /// Removes what erasures have left in the books' free space and log, and in the earlier copies that a restore has kept in `folder`.
    /// It does nothing if that is done already. Other writes wait meanwhile.
    pub fn wipe(&self, folder: &Path) -> Result<()> {
        // Of two at once, each would take the other's open copy for a damaged one.
        static WIPING: Mutex<()> = Mutex::new(());
        if self.last_pending_wipe()?.is_none() {
            return Ok(());
        }
        let _wiping = WIPING.lock().unwrap_or_else(PoisonError::into_inner);
        let Some(last) = self.last_pending_wipe()? else { return Ok(()) };
        let erasures = self.erasures()?;
        let mut unerased = Vec::new();
        for copy in earlier_files(folder, ".sqlite")? {
            let books = Self::open(&copy).map(|books| Self { erasure_key: self.erasure_key, ..books });
            if books.and_then(|books| books.adopt(&erasures)).is_err() {
                unerased.push(copy);
            }
        }
        // A log that is still there belongs to books that were damaged or deleted.
        unerased.extend(earlier_files(folder, "-wal")?);
        let writing = self.db.unchecked_transaction()?;
        self.db.execute("DELETE FROM unerased_copies", [])?;
        for name in unerased.iter().filter_map(|path| path.file_name()) {
            self.db.execute("INSERT INTO unerased_copies VALUES (?)", [name.to_string_lossy()])?;
        }
        writing.commit()?;
        self.rewrite_file()?;
        self.db.execute("DELETE FROM pending_wipes WHERE id <= ?", [last])?;
        Ok(())
    }

    /// Gives a draft that is about to replace the books in `folder` the erasures of those and of their earlier copies, as far as they can be read.
    pub(super) fn keep_erasures_of(&self, folder: &Path) -> Result<()> {
        let mut erasures = Vec::new();
        for path in earlier_files(folder, ".sqlite")?.into_iter().chain([folder.join(super::FILE)]) {
            // A restore is the cure for books that cannot be read.
            if path.exists() {
                erasures.extend(Self::open(&path).and_then(|books| books.erasures()).unwrap_or_default());
            }
        }
        self.adopt(&erasures)?;
        // The books that it replaces become a copy, and may lack some of its own.
        self.db.execute("INSERT INTO pending_wipes SELECT NULL FROM erasures LIMIT 1", [])?;
        Ok(())
    }

    /// For books that are not in use.
    fn adopt(&self, erasures: &[Erasure]) -> Result<()> {
        if erasures.is_empty() {
            return Ok(());
        }
        let writing = self.db.unchecked_transaction()?;
        self.apply_erasures(erasures)?;
        writing.commit()?;
        if self.last_pending_wipe()?.is_some() {
            self.rewrite_file()?;
            self.db.execute("DELETE FROM pending_wipes", [])?;
        }
        Ok(())
    }

    /// Call it when a proposal has ended. A file of grants may name a household that was erased while it waited, or before.
    pub(super) fn discard_file_if_any_erased(&self, proposal: u32) -> Result<()> {
        let discard =
            "UPDATE proposals SET body = x'' WHERE id = ? AND summary IS NULL AND EXISTS (SELECT 1 FROM erasures)";
        if self.db.execute(discard, [proposal])? > 0 {
            self.db.execute("INSERT INTO pending_wipes VALUES (NULL)", [])?;
        }
        Ok(())
    }

    fn last_pending_wipe(&self) -> Result<Option<i64>> {
        Ok(self.db.query_row("SELECT max(id) FROM pending_wipes", [], |row| row.get(0))?)
    }

    fn rewrite_file(&self) -> Result<()> {
        self.db.execute_batch("VACUUM")?;
        if self.db.query_row("PRAGMA wal_checkpoint(TRUNCATE)", [], |row| row.get::<_, bool>(0))? {
            return Err(Error::Refused("books-busy", "a long reading of the books keeps their log in use"));
        }
        Ok(())
    }
}

/// What restores have kept of earlier books.
fn earlier_files(folder: &Path, suffix: &str) -> Result<Vec<PathBuf>> {
    let mut copies = Vec::new();
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        let name = entry.file_name().to_string_lossy().into_owned();
        if name.starts_with(files::EARLIER) && name.ends_with(suffix) {
            copies.push(entry.path());
        }
    }
    Ok(copies)
}
