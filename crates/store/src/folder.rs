//! The real disk.

use std::fs::{self, TryLockError};
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use memmap2::{Mmap, MmapOptions};

use crate::{BundleFolder, Disk, Error, File};

/// So much unsynced data starts a sync on another thread, so that no payment has to wait for it later.
const WRITE_BEHIND: usize = 16 << 20;

/// A data folder, locked against other processes.
pub struct Folder {
    path: PathBuf,
    directory: fs::File,
}

impl Folder {
    /// Locks a folder that exists.
    pub fn lock(path: &Path) -> Result<Self, Error> {
        let directory = fs::File::open(path)?;
        match directory.try_lock() {
            Ok(()) => Ok(Self { path: path.into(), directory }),
            Err(TryLockError::WouldBlock) => Err(Error::InUse),
            Err(TryLockError::Error(error)) => Err(error.into()),
        }
    }

    /// Locks a folder, which is created if it is missing.
    pub fn create(path: &Path) -> Result<Self, Error> {
        if !path.exists() {
            fs::create_dir_all(path)?;
            fs::File::open(path.join(".."))?.sync_all()?;
        }
        Self::lock(path)
    }
}

impl Disk for Folder {
    type File = MappedFile;
    type Pieces = BundleFolder;

    fn pieces(&self) -> BundleFolder {
        BundleFolder(self.path.join("bundles"))
    }

    fn names(&self) -> io::Result<Vec<String>> {
        fs::read_dir(&self.path)?.map(|entry| Ok(entry?.file_name().to_string_lossy().into())).collect()
    }

    fn open(&mut self, name: &str) -> io::Result<MappedFile> {
        let path = self.path.join(name);
        let file = fs::File::options().read(true).write(true).create(true).truncate(false).mode(0o600).open(&path)?;
        self.directory.sync_all()?;
        let len = usize::try_from(file.metadata()?.len()).map_err(io::Error::other)?;
        let mut file = MappedFile { map: map(&file, len)?, file: Some(file), path, len, unsynced: len, behind: None };
        // Only a log can have been left with much that is unsynced, and a start opens hundreds of other files.
        if name.ends_with(".log") {
            file.write_behind();
        }
        Ok(file)
    }

    fn rename(&mut self, from: &str, to: &str) -> io::Result<()> {
        fs::rename(self.path.join(from), self.path.join(to))?;
        self.directory.sync_all()
    }

    fn overwrite(&mut self, name: &str, offset: usize, bytes: &[u8]) -> io::Result<()> {
        let file = fs::File::options().write(true).open(self.path.join(name))?;
        file.write_all_at(bytes, offset as u64)?;
        file.sync_data()
    }

    fn remove(&mut self, name: &str) {
        _ = fs::remove_file(self.path.join(name)).and_then(|()| self.directory.sync_all());
    }
}

/// A file that is read through a memory map, so that it costs no heap and the system may page it out.
pub struct MappedFile {
    file: Option<fs::File>,
    path: PathBuf,
    map: Mmap,
    len: usize,
    unsynced: usize,
    behind: Option<std::thread::JoinHandle<io::Result<()>>>,
}

impl MappedFile {
    fn file(&self) -> &fs::File {
        self.file.as_ref().expect("a closed file is only read")
    }

    fn write_behind(&mut self) {
        if self.unsynced >= WRITE_BEHIND && self.behind.as_ref().is_none_or(|thread| thread.is_finished()) {
            self.unsynced = 0;
            // On a descriptor of its own: a failure is reported once to each, and `sync` must still see it.
            let path = self.path.clone();
            self.behind = std::thread::Builder::new().spawn(move || fs::File::open(path)?.sync_data()).ok();
        }
    }
}

impl File for MappedFile {
    fn bytes(&self) -> &[u8] {
        &self.map[..self.len]
    }

    fn append(&mut self, bytes: &[u8]) -> io::Result<()> {
        if self.len + bytes.len() > self.map.len() {
            self.map = map(self.file(), self.len + bytes.len())?;
        }
        if let Err(error) = self.file().write_all_at(bytes, self.len as u64) {
            self.truncate(self.len).expect("a disk that cannot take back half a write is not safe to go on with");
            return Err(error);
        }
        self.len += bytes.len();
        self.unsynced += bytes.len();
        self.write_behind();
        Ok(())
    }

    fn truncate(&mut self, len: usize) -> io::Result<()> {
        self.len = len.min(self.len);
        self.file().set_len(self.len as u64)?;
        self.sync()
    }

    fn close(&mut self) {
        self.file = None;
    }

    fn sync(&mut self) -> io::Result<()> {
        self.unsynced = 0;
        self.file().sync_data()
    }
}

/// Maps well past the end, which costs only address space, so that appends seldom need a new map.
#[allow(unsafe_code)]
fn map(file: &fs::File, len: usize) -> io::Result<Mmap> {
    // SAFETY: the folder's lock keeps other processes of ours out. This one changes the file only through
    // `&mut MappedFile`, while nothing is borrowed from the map, and never reads past the file's end.
    unsafe { MmapOptions::new().len(len.saturating_mul(4).max(16 << 20)).map(file) }
}
