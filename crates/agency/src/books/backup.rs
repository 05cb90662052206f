//! A copy of the books that the agency has signed, and that only its key opens.

use std::fs::File;
use std::io::{BufReader, Read, Seek, Write};
use std::path::Path;

use kestrel_lattice::{Domain, Network, SecretKey, Signature};
use tempfile::NamedTempFile;

use super::sealing::{self, UNREADABLE};
use super::{Books, Error, FILE, Result, files};

const MAGIC: &[u8] = b"kestrel books 1\n";
const KIND: &str = "books";
/// What the books never delete or change, but by an erasure. Books that lack one of these rows of a backup do not descend from it.
const LASTING_ROWS: &[(&str, &str)] = &[
    // Version 4 corrected these two in place, so what one kiosk has said of an account is only counted.
    (
        "address, kiosk, row_number() OVER (PARTITION BY address, kiosk)",
        "records WHERE address NOT IN (SELECT address FROM main.erasures)",
    ),
    (
        "address, reported_by, row_number() OVER (PARTITION BY address, reported_by)",
        "bank_accounts WHERE address NOT IN (SELECT address FROM main.erasures)",
    ),
    (
        "address, time",
        "corrections WHERE address NOT IN (SELECT address FROM main.erasures
             UNION SELECT listed_as FROM main.second_households WHERE account IN (SELECT address FROM main.erasures))",
    ),
    ("address", "erasures"),
    // Those with no time are made up by a migration, from statuses that could still change.
    ("address, time, is_paid", "decisions WHERE time > 0"),
    ("address, heir, time, is_same_household", "heirs WHERE time > 0"),
    ("address", "enrolments"),
    ("address", "kiosks"),
    ("kind, name", "names"),
    ("series, file_hash", "rounds"),
    ("name", "settings"),
    ("number, tag", "paid_batches"),
    ("tag, address", "transfers"),
    ("tag, address", "transfers WHERE currency IS NOT NULL"),
    ("number, tag, address", "withheld"),
    ("tag", "originals"),
    ("address, reference", "decided_overpayments"),
    ("send", "decided_kiosk_payments"),
    ("id", "changes"),
    ("name", "staff"),
    ("id, time, who", "log"),
];
const HAS_MORE: Error = Error::Refused(
    "backup-has-more",
    "the earlier backup has records that these books lack, so it is kept: restore it, or back up to another folder",
);

impl Books {
    /// A backup as of one moment, in a file with no name in `folder`. Other work on the books goes on meanwhile.
    pub fn back_up(&self, network: &Network, agency: &SecretKey, folder: &Path) -> Result<File> {
        self.check()?;
        let plain = files::draft(folder)?;
        self.db.execute("VACUUM INTO ?", [plain.path().to_string_lossy()])?;
        let mut backup = tempfile::tempfile_in(folder)?;
        backup.write_all(MAGIC)?;
        sealing::seal(network, KIND, plain.as_file(), &backup)?;
        backup.rewind()?;
        let signature = agency.sign(Domain::Books, &sealing::subject(network, &backup)?);
        backup.write_all(&signature.0)?;
        backup.rewind()?;
        Ok(backup)
    }

    /// Refuses unless these books have all that an earlier backup has, so that a new backup may replace it.
    pub fn check_supersedes(&self, network: &Network, agency: &SecretKey, earlier: &File, folder: &Path) -> Result<()> {
        if self.beside(unpack(network, agency, earlier, folder)?, Self::lack_any)? { Err(HAS_MORE) } else { Ok(()) }
    }

    /// Whether one person may restore a backup: it has what these books lack, and all that two people have approved in them.
    pub fn are_behind(&self, network: &Network, agency: &SecretKey, backup: &File, folder: &Path) -> Result<bool> {
        // A proposal whose call was refused waits again, and has done nothing.
        let undone = "SELECT id, time, who FROM main.log
                      WHERE action = 'approved' AND proposal IN (SELECT id FROM main.proposals WHERE state = 'approved')
                      EXCEPT SELECT id, time, who FROM backup.log";
        self.beside(unpack(network, agency, backup, folder)?, |books| {
            Ok(books.lack_any()? && !books.db.prepare(undone)?.exists([])?)
        })
    }

    /// Asks a question while other books are attached as `backup`.
    fn beside(&self, backup: NamedTempFile, ask: impl FnOnce(&Self) -> Result<bool>) -> Result<bool> {
        self.db.execute("ATTACH ? AS backup", [backup.path().to_string_lossy()])?;
        let answer = ask(self);
        self.db.execute("DETACH backup", [])?;
        answer
    }

    fn lack_any(&self) -> Result<bool> {
        self.has_any(|key, table| format!("SELECT {key} FROM backup.{table} EXCEPT SELECT {key} FROM main.{table}"))
    }

    /// Replaces the books in `folder`, which nobody may have open. The earlier ones are kept as `office-before-TIME.sqlite`.
    /// Their erasures stay in force.
    pub fn restore(network: &Network, agency: &SecretKey, backup: &File, folder: &Path, time: u64) -> Result<()> {
        let (draft, path) = (unpack(network, agency, backup, folder)?, folder.join(FILE));
        let has_rows = |path: &Path| Self::open(path)?.has_any(|_, table| format!("SELECT 1 FROM {table}"));
        let are_sound = || Self::open(&path).and_then(|books| books.check()).is_ok();
        if !has_rows(draft.path())? && are_sound() && has_rows(&path)? {
            return Err(Error::Refused("empty-backup", "that backup is empty, and the books are not: choose another"));
        }
        let mut restored = Self::open(draft.path())?.with_key(agency);
        restored.renew_register_version()?;
        restored.fail_restored_jobs(time)?;
        restored.keep_erasures_of(folder)?;
        drop(restored);
        files::install(draft, &path, time)
    }

    /// Whether a query, made from the key and the table of any of [`LASTING_ROWS`], finds a row.
    fn has_any(&self, query: impl Fn(&str, &str) -> String) -> Result<bool> {
        for (key, table) in LASTING_ROWS {
            if self.db.prepare(&query(key, table))?.exists([])? {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

/// The books in a backup, checked and migrated, as a draft in `folder`.
fn unpack(network: &Network, agency: &SecretKey, mut backup: &File, folder: &Path) -> Result<NamedTempFile> {
    let (mut signature, mut magic) = (Signature::default(), [0; MAGIC.len()]);
    let signed_bytes = backup.metadata()?.len().checked_sub(signature.0.len() as u64).ok_or(UNREADABLE)?;
    backup.rewind()?;
    let subject = sealing::subject(network, backup.take(signed_bytes))?;
    backup.read_exact(&mut signature.0)?;
    if !network.agency().signed(Domain::Books, &subject, &signature) {
        return Err(UNREADABLE);
    }
    backup.rewind()?;
    let mut signed = BufReader::new(backup.take(signed_bytes));
    signed.read_exact(&mut magic)?;
    if magic != MAGIC {
        return Err(UNREADABLE);
    }
    let draft = files::draft(folder)?;
    sealing::open(network, agency, KIND, signed, draft.as_file())?;
    Books::open(draft.path())?.db.pragma_update(None, "journal_mode", "WAL")?;
    Ok(draft)
}
