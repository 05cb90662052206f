//! A copy of the books that the agency has signed, and that only its key opens.

use std::fs::{self, File};
use std::io::{BufReader, Read, Seek, Write};
use std::path::Path;

use kestrel_lattice::{Domain, Network, SecretKey, Signature};

use super::sealing::{self, UNREADABLE};
use super::{Books, FILE, Result};

const MAGIC: &[u8] = b"kestrel books 1\n";
const KIND: &str = "books";

impl Books {
    /// A backup as of one moment, in a file with no name in `folder`. Other work on the books goes on meanwhile.
    pub fn back_up(&self, network: &Network, agency: &SecretKey, folder: &Path) -> Result<File> {
        let plain = tempfile::Builder::new().prefix(".draft-").tempfile_in(folder)?;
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

    /// Replaces the books in `folder`, which nobody may have open. The earlier ones are kept as `office-before-TIME.sqlite`.
    pub fn restore(network: &Network, agency: &SecretKey, mut backup: &File, folder: &Path, time: u64) -> Result<()> {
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
        let draft = tempfile::Builder::new().prefix(".draft-").tempfile_in(folder)?;
        sealing::open(network, agency, KIND, signed, draft.as_file())?;
        draft.as_file().sync_all()?;
        // This migrates it, or shows that it cannot be used.
        Self::open(draft.path())?.db.pragma_update(None, "journal_mode", "WAL")?;

        let is_free = |name: &String| !folder.join(name).exists();
        let earlier = (time..).map(|time| format!("office-before-{time}.sqlite")).find(is_free).unwrap_or_default();
        // With a link first, a crash leaves either the earlier books or the new ones in place.
        if folder.join(FILE).exists() {
            fs::hard_link(folder.join(FILE), folder.join(&earlier))?;
        }
        for suffix in ["-wal", "-shm"] {
            let journal = folder.join(format!("{FILE}{suffix}"));
            if journal.exists() {
                fs::rename(journal, folder.join(format!("{earlier}{suffix}")))?;
            }
        }
        draft.persist(folder.join(FILE)).map_err(|failed| failed.error)?;
        Ok(File::open(folder)?.sync_all()?)
    }
}
