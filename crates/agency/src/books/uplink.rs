//! What the agency asks a kiosk by the uplink, and the answer: its health, and the next page of its list.
//!
//! Invariant: reading a list in pages leaves the register as reading it whole does, so a page may be lost or repeated. The agency says
//! where it has got to. A kiosk that does not have that very record, as after an old disk, starts again from its first.

use std::collections::BTreeSet;

use kestrel_lattice::{Address, Network, SecretKey};
use kestrel_wallet::Identity;
use rusqlite::{OptionalExtension, params};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::desk::SignedList;
use super::records::ListPosition;
use super::sealing::{self, UNREADABLE};
use super::{Books, Imported, KioskList, Result};

const QUERY: &[u8] = b"kestrel kiosk query 1\n";
const ANSWER: &[u8] = b"kestrel kiosk answer 1\n";
/// A page ends with the record that takes it past so many bytes.
const PAGE_BYTES: usize = 32 << 10;
/// The most records that are fetched from a kiosk whose certificate has no quota.
const MOST_WITHOUT_QUOTA: u64 = 100_000;
const LONGEST_VERSION: usize = 40;

/// The last record of a kiosk's that the agency has read. The default is before the first.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cursor {
    id: u64,
    hash: [u8; 32],
}

/// The agency's question.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct KioskQuery {
    /// The answer repeats it, so that an old one does not pass for a sign of life.
    pub challenge: [u8; 16],
    /// See [`Books::cursor`].
    pub after: Cursor,
    /// Whether the answer is to have the next page.
    pub wants_page: bool,
    /// See [`Books::erasure_order`].
    pub erasure_order: Option<Vec<u8>>,
}

/// What a kiosk says of itself.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct KioskHealth {
    /// Its release of Kestrel.
    pub version: String,
    /// The blocks that it holds, and that are not final there.
    pub backlog: u32,
    /// On the disk of its data folder, if it can tell.
    pub free_bytes: Option<u64>,
}

/// The part of a kiosk's list that follows a [`Cursor`].
#[derive(Default)]
pub struct Page {
    /// The query's cursor, or the default if the kiosk lacks that record.
    start: Cursor,
    end: Cursor,
    records: Vec<Vec<u8>>,
    left: u64,
}

#[derive(Serialize, Deserialize)]
struct SignedAnswer {
    challenge: [u8; 16],
    health: KioskHealth,
    start: Cursor,
    end: Cursor,
    left: u64,
    list: SignedList,
}

/// A kiosk's answer, checked and decrypted.
pub struct KioskAnswer {
    /// That of the query.
    pub challenge: [u8; 16],
    /// By its own word.
    pub health: KioskHealth,
    /// The page, which may be empty.
    pub list: KioskList,
    /// How many records follow it.
    pub left: u64,
    start: Cursor,
    end: Cursor,
    most_records: u64,
}

impl KioskQuery {
    /// The bytes for the uplink.
    pub fn sign(&self, network: &Network, agency: &SecretKey) -> Vec<u8> {
        sealing::signed_file(network, agency, QUERY, self)
    }

    /// Reads those, if the agency has signed them.
    pub fn open(network: &Network, bytes: &[u8]) -> Result<Self> {
        sealing::read_signed_file(network, QUERY, bytes, |_| *network.agency())
    }

    /// A kiosk's answer. One whose books are damaged gives an empty page.
    pub fn answer(
        &self,
        network: &Network,
        kiosk: &Identity,
        health: KioskHealth,
        page: Page,
        time: u64,
    ) -> Result<Vec<u8>> {
        let Page { start, end, records, left } = page;
        let list = SignedList::new(network, kiosk, time, records)?;
        let answer = SignedAnswer { challenge: self.challenge, health, start, end, left, list };
        Ok(sealing::signed_file(network, &kiosk.key, ANSWER, &answer))
    }
}

impl KioskAnswer {
    /// Reads an answer that one of this agency's kiosks has signed.
    pub fn open(network: &Network, agency: &SecretKey, bytes: &[u8]) -> Result<Self> {
        let SignedAnswer { challenge, health, start, end, left, list } =
            sealing::read_signed_file(network, ANSWER, bytes, |it: &SignedAnswer| it.list.kiosk.key)?;
        let is_printable = health.version.bytes().all(|byte| byte.is_ascii_graphic());
        if !is_printable || health.version.len() > LONGEST_VERSION || i64::try_from(end.id).is_err() {
            return Err(UNREADABLE);
        }
        // Keys that another kiosk has enrolled use none of the quota.
        let terms = list.kiosk.registrar.as_ref().and_then(|certificate| certificate.terms);
        let most_records = terms.map_or(MOST_WITHOUT_QUOTA, |terms| 2 * u64::from(terms.quota));
        Ok(Self { challenge, health, list: list.open(network, agency)?, left, start, end, most_records })
    }

    /// Whether it has any record.
    pub fn has_page(&self) -> bool {
        self.start != self.end
    }
}

impl Books {
    /// At the agency, how far it has read a kiosk's list by the uplink.
    pub fn cursor(&self, kiosk: &Address) -> Result<Cursor> {
        Ok(self.cursor_and_position(kiosk)?.0)
    }

    fn cursor_and_position(&self, kiosk: &Address) -> Result<(Cursor, ListPosition)> {
        let mut query =
            self.db.prepare_cached("SELECT last_id, last_hash, position, time FROM list_cursors WHERE kiosk = ?")?;
        let row = query.query_row([kiosk.to_string()], |row| row.try_into()).optional()?;
        let (id, hash, position, time) = row.unwrap_or_default();
        Ok((Cursor { id, hash }, ListPosition { position, time }))
    }

    /// At the agency. A kiosk that lacks the last record which was read from it has gone back to old books, and those may have the
    /// details of any household that it had erased. So it must confirm all its erasures again.
    pub fn note_old_books(&self, answer: &KioskAnswer) -> Result<()> {
        if answer.start == Cursor::default() && self.cursor(&answer.list.kiosk)? != Cursor::default() {
            let its_erasures = "INSERT OR IGNORE INTO unerased_at_kiosks
                                SELECT kiosk, address FROM erasures CROSS JOIN records USING (address) WHERE kiosk = ?";
            self.db.execute(its_erasures, [answer.list.kiosk.to_string()])?;
        }
        Ok(())
    }

    /// At a kiosk, the page for a query. The records up to its cursor count as sent.
    pub fn page(&self, query: &KioskQuery) -> Result<Page> {
        let mut records = self.sealed_records(query.after.id.saturating_sub(1))?;
        let mut start = query.after;
        if !records.first().is_some_and(|(id, record)| *id == start.id && blake3::hash(record) == start.hash) {
            (start, records) = (Cursor::default(), self.sealed_records(0)?);
        }
        records.retain(|(id, _)| *id > start.id);
        let ids = BTreeSet::from_iter(records.iter().map(|(id, _)| *id));
        if start.id > self.setting("sent")?.and_then(|sent| sent.parse().ok()).unwrap_or(0) {
            self.set("sent", &start.id.to_string())?;
        }
        let (mut page, mut bytes) = (Page { start, end: start, ..Page::default() }, 0);
        if query.wants_page {
            for (id, record) in records {
                // A record whose two copies differ comes twice, and the table's own is the first.
                if id != page.end.id {
                    if bytes >= PAGE_BYTES {
                        break;
                    }
                    page.end = Cursor { id, hash: blake3::hash(&record).into() };
                }
                bytes += record.len();
                page.records.push(record);
            }
        }
        page.left = ids.iter().filter(|id| **id > page.end.id).count() as u64;
        Ok(page)
    }

    /// At the agency, adds a page as [`Books::import`] does. It returns `None`, and adds nothing, if the page does not follow what these
    /// books have, or if they have far more records of that kiosk's than its quota allows. Nobody looks at a page, and a thief may have the key.
    pub fn import_page(&mut self, answer: &KioskAnswer, is_kiosk_closed: bool) -> Result<Option<Imported>> {
        let (cursor, mut position) = self.cursor_and_position(&answer.list.kiosk)?;
        if answer.start == Cursor::default() {
            position = ListPosition::default();
        } else if answer.start != cursor {
            return Ok(None);
        }
        let kiosk = answer.list.kiosk.to_string();
        let held: u64 =
            self.db.query_row("SELECT count(*) FROM records WHERE kiosk = ?", [&kiosk], |row| row.get(0))?;
        if held > answer.most_records {
            return Ok(None);
        }
        let imported = self.import_from(&answer.list, is_kiosk_closed, true, position, |next| {
            let values = params![kiosk, answer.end.id, answer.end.hash, next.position, next.time];
            self.db.execute("INSERT OR REPLACE INTO list_cursors VALUES (?, ?, ?, ?, ?)", values)?;
            Ok(())
        });
        imported.map(Some)
    }
}
