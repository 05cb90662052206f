//! Large bundles on the real disk. All of it can be fetched again, so errors only lose pieces.

use std::fs;
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::PathBuf;

use kestrel_sync::transfer::{BundleId, PieceStore};

/// A folder with one file for each bundle. It is made when the first arrives.
pub struct BundleFolder(pub(crate) PathBuf);

impl BundleFolder {
    fn try_write(&self, name: BundleId, offset: usize, bytes: &[u8]) -> io::Result<()> {
        fs::create_dir_all(&self.0)?;
        let path = self.0.join(hex::encode(name.0));
        let file = fs::File::options().write(true).create(true).truncate(false).mode(0o600).open(path)?;
        file.write_all_at(bytes, offset as u64)
    }

    /// The file may be new, and so may the folder.
    fn try_sync(&self, name: BundleId) -> io::Result<()> {
        let path = self.0.join(hex::encode(name.0));
        path.ancestors().take(3).try_for_each(|path| fs::File::open(path)?.sync_all())
    }
}

impl PieceStore for BundleFolder {
    fn ids(&self) -> Vec<BundleId> {
        let entries = fs::read_dir(&self.0).into_iter().flatten().flatten();
        entries.filter_map(|entry| hex::FromHex::from_hex(entry.file_name().to_str()?).ok().map(BundleId)).collect()
    }

    fn read(&self, name: BundleId, offset: usize, length: usize) -> Option<Vec<u8>> {
        let mut bytes = vec![0; length];
        fs::File::open(self.0.join(hex::encode(name.0))).ok()?.read_exact_at(&mut bytes, offset as u64).ok()?;
        Some(bytes)
    }

    fn write(&mut self, name: BundleId, offset: usize, bytes: &[u8]) -> bool {
        self.try_write(name, offset, bytes).inspect_err(|error| tracing::warn!("cannot keep a bundle: {error}")).is_ok()
    }

    fn sync(&mut self, name: BundleId) {
        if let Err(error) = self.try_sync(name) {
            tracing::warn!("cannot sync a carried bundle: {error}");
        }
    }

    fn remove(&mut self, name: BundleId) {
        _ = fs::remove_file(self.0.join(hex::encode(name.0)));
    }
}
