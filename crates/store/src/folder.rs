//! The real disk.

use std::fs;
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::thread::JoinHandle;

use memmap2::{Mmap, MmapOptions};
use rustix::fs::{FlockOperation, flock};
use rustix::io::Errno;

use crate::{BundleFolder, Disk, Error, File};

/// So much unsynced data starts a sync on another thread, so that no payment has to wait for it later.
const WRITE_BEHIND: usize = 16 << 20;
const PAGE: usize = 4096;
/// The error of a bad sector, on every Unix.
const EIO: i32 = 5;

/// A data folder, locked against other processes.
pub struct Folder {
    path: PathBuf,
    directory: fs::File,
    /// Whether every name is known to be durable. The last run may have stopped before it synced one.
    are_names_synced: bool,
}

impl Folder {
    /// Locks a folder that exists.
    pub fn lock(path: &Path) -> Result<Self, Error> {
        let directory = fs::File::open(path)?;
        match flock(&directory, FlockOperation::NonBlockingLockExclusive) {
            Ok(()) => Ok(Self { path: path.into(), directory, are_names_synced: false }),
            Err(Errno::WOULDBLOCK) => Err(Error::InUse),
            Err(error) => Err(Error::Disk(error.into())),
        }
    }

    /// Locks a folder, which is created if it is missing.
    pub fn create(path: &Path) -> Result<Self, Error> {
        let missing = path.ancestors().take_while(|folder| !folder.as_os_str().is_empty() && !folder.exists());
        let missing: Vec<&Path> = missing.collect();
        fs::create_dir_all(path)?;
        // A folder's name is durable only once the folder that holds it is synced.
        for folder in missing {
            fs::File::open(folder.join(".."))?.sync_all()?;
        }
        Self::lock(path)
    }

    fn sync_names(&mut self) -> io::Result<()> {
        let synced = self.directory.sync_all();
        self.are_names_synced = synced.is_ok();
        synced
    }
}

impl Drop for Folder {
    /// Closing the directory would not be enough: a child that another thread has just forked shares the lock until its exec.
    fn drop(&mut self) {
        _ = flock(&self.directory, FlockOperation::Unlock);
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
        self.are_names_synced &= path.exists();
        let file = fs::File::options().read(true).write(true).create(true).truncate(false).mode(0o600).open(&path)?;
        if !self.are_names_synced {
            self.sync_names()?;
        }
        let len = usize::try_from(file.metadata()?.len()).map_err(io::Error::other)?;
        let map = map(&file, len)?;
        let copy = copy_if_unreadable(&file, &map, len)?;
        if copy.is_some() {
            tracing::error!(file = name, "the disk cannot read part of a file, which is taken for damaged");
        }
        let (file, behind, begun) = (Some(file), None, None);
        let mut file = MappedFile { map, copy, file, path, len, synced_len: 0, unsynced: len, behind, begun };
        // Only a log can have been left with much that is unsynced, and a start opens hundreds of other files.
        if name.ends_with(".log") {
            file.write_behind();
        }
        Ok(file)
    }

    fn rename(&mut self, from: &str, to: &str) -> io::Result<()> {
        fs::rename(self.path.join(from), self.path.join(to))?;
        self.sync_names()
    }

    fn overwrite(&mut self, name: &str, offset: usize, bytes: &[u8]) -> io::Result<()> {
        let file = fs::File::options().write(true).open(self.path.join(name))?;
        file.write_all_at(bytes, offset as u64)?;
        file.sync_data()
    }

    fn remove(&mut self, name: &str) {
        _ = fs::remove_file(self.path.join(name)).and_then(|()| self.sync_names());
    }
}

/// A file that is read through a memory map, so that it costs no heap and the system may page it out.
pub struct MappedFile {
    file: Option<fs::File>,
    path: PathBuf,
    map: Mmap,
    /// Its bytes, if the disk cannot read some page. Reading that through the map would end the process.
    copy: Option<Vec<u8>>,
    len: usize,
    /// How much of it this process has synced.
    synced_len: usize,
    /// The bytes since the last sync began, on either thread.
    unsynced: usize,
    behind: Option<JoinHandle<io::Result<()>>>,
    /// The thread of [`File::begin_sync`], and the length that it makes durable.
    begun: Option<(JoinHandle<io::Result<()>>, usize)>,
}

impl MappedFile {
    fn file(&self) -> &fs::File {
        self.file.as_ref().expect("a closed file is only read")
    }

    /// After a failed sync, Linux takes the pages for written. The next process would read them from the cache and sync
    /// them with success, although the disk lacks them. Writing them again makes that sync a real one.
    fn write_again(&self) {
        let chunks = self.bytes()[self.synced_len..].chunks(16 * PAGE);
        for (at, chunk) in (self.synced_len as u64..).step_by(16 * PAGE).zip(chunks) {
            _ = self.file().write_all_at(&Vec::from(chunk), at);
        }
    }

    /// Takes the result of a sync that began at this length.
    fn note_sync(&mut self, synced: io::Result<()>, len: usize) -> io::Result<()> {
        match synced {
            Ok(()) => self.synced_len = len,
            Err(_) => self.write_again(),
        }
        synced
    }

    /// Waits for a sync that has been begun, and says whether there was one.
    fn finish_sync(&mut self) -> io::Result<bool> {
        let Some((thread, len)) = self.begun.take() else { return Ok(false) };
        self.note_sync(thread.join().expect("a system call does not panic"), len)?;
        Ok(true)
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
        &self.copy.as_deref().unwrap_or(&self.map)[..self.len]
    }

    fn append(&mut self, bytes: &[u8]) -> io::Result<()> {
        if self.len + bytes.len() > self.map.len() {
            self.map = map(self.file(), self.len + bytes.len())?;
        }
        if let Err(error) = self.file().write_all_at(bytes, self.len as u64) {
            self.truncate(self.len).expect("a disk that cannot take back half a write is not safe to go on with");
            return Err(error);
        }
        if let Some(copy) = &mut self.copy {
            copy.extend(bytes);
        }
        self.len += bytes.len();
        self.unsynced += bytes.len();
        self.write_behind();
        Ok(())
    }

    fn truncate(&mut self, len: usize) -> io::Result<()> {
        self.finish_sync()?;
        self.len = len.min(self.len);
        self.synced_len = self.synced_len.min(self.len);
        self.file().set_len(self.len as u64)?;
        if self.copy.is_some() {
            // The bad page may have been cut off.
            self.map = map(self.file(), self.len)?;
            self.copy = copy_if_unreadable(self.file(), &self.map, self.len)?;
        }
        self.sync()
    }

    fn close(&mut self) {
        // It will not grow, and a 32-bit process has no addresses to spare for a month of files. The old map works too.
        if let Some(Ok(map)) = self.file.take().map(|file| map_exactly(&file, self.len)) {
            self.map = map;
        }
    }

    fn page_size(&self) -> usize {
        rustix::param::page_size()
    }

    /// With no thread or descriptor to spare, [`File::sync`] does all the work.
    fn begin_sync(&mut self) {
        if self.begun.is_none() {
            let thread =
                self.file().try_clone().and_then(|file| std::thread::Builder::new().spawn(move || file.sync_data()));
            self.begun = thread.ok().map(|thread| (thread, self.len));
        }
    }

    fn sync(&mut self) -> io::Result<()> {
        self.unsynced = 0;
        if self.finish_sync()? && self.synced_len == self.len {
            return Ok(());
        }
        self.note_sync(self.file().sync_data(), self.len)
    }
}

/// The file's bytes with zeros for the pages that the disk cannot read, if there are any.
fn copy_if_unreadable(file: &fs::File, map: &Mmap, len: usize) -> io::Result<Option<Vec<u8>>> {
    // This reports a bad page as an error. Older systems do not have it, and always take the slower way.
    #[cfg(target_os = "linux")]
    if len == 0 || map.advise_range(memmap2::Advice::PopulateRead, 0, len).is_ok() {
        return Ok(None);
    }
    let mut chunk = vec![0; 16 * PAGE];
    let mut starts = (0..len).step_by(chunk.len());
    if starts.all(|at| file.read_exact_at(&mut chunk[..(len - at).min(16 * PAGE)], at as u64).is_ok()) {
        return Ok(None);
    }
    let mut copy = vec![0; len];
    for (at, page) in (0..).step_by(PAGE).zip(copy.chunks_mut(PAGE)) {
        match file.read_exact_at(page, at) {
            Ok(()) => {}
            Err(error) if error.raw_os_error() == Some(EIO) => page.fill(0),
            Err(error) => return Err(error),
        }
    }
    Ok(Some(copy))
}

/// Maps well past the end, which costs only address space, so that appends seldom need a new map.
fn map(file: &fs::File, len: usize) -> io::Result<Mmap> {
    map_exactly(file, len.saturating_mul(4).max(16 << 20))
}

#[allow(unsafe_code)]
fn map_exactly(file: &fs::File, len: usize) -> io::Result<Mmap> {
    // SAFETY: the folder's lock keeps other processes of ours out. This one changes the file only through
    // `&mut MappedFile`, while nothing is borrowed from the map, and never reads past the file's end.
    unsafe { MmapOptions::new().len(len).map(file) }
}
