//! What is measured: the disk at every write, and the heap fifty times a second.

use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use kestrel_store::{BundleFolder, Disk, File, Folder, MappedFile};

static ON_DISK: AtomicU64 = AtomicU64::new(0);
pub static MOST_ON_DISK: AtomicU64 = AtomicU64::new(0);
pub static WRITTEN: AtomicU64 = AtomicU64::new(0);
pub static MOST_HEAP: AtomicU64 = AtomicU64::new(0);

/// A folder whose files count in whole pages for as long as they are open, even if they have been deleted.
pub struct Gauged(pub Folder);

impl Disk for Gauged {
    type File = Counted;
    type Pieces = BundleFolder;

    fn pieces(&self) -> BundleFolder {
        self.0.pieces()
    }

    fn names(&self) -> io::Result<Vec<String>> {
        self.0.names()
    }

    fn open(&mut self, name: &str) -> io::Result<Self::File> {
        let mut file = Counted(self.0.open(name)?, 0);
        file.recount();
        Ok(file)
    }

    fn rename(&mut self, from: &str, to: &str) -> io::Result<()> {
        self.0.rename(from, to)
    }

    fn overwrite(&mut self, name: &str, offset: usize, bytes: &[u8]) -> io::Result<()> {
        self.0.overwrite(name, offset, bytes)
    }

    fn remove(&mut self, name: &str) {
        self.0.remove(name);
    }
}

/// A file, and how much it has added to the count.
pub struct Counted(MappedFile, u64);

impl Counted {
    fn recount(&mut self) {
        let size = self.0.bytes().len().next_multiple_of(4096) as u64;
        ON_DISK.fetch_add(size.wrapping_sub(std::mem::replace(&mut self.1, size)), Relaxed);
        MOST_ON_DISK.fetch_max(ON_DISK.load(Relaxed), Relaxed);
    }
}

impl Drop for Counted {
    fn drop(&mut self) {
        ON_DISK.fetch_sub(self.1, Relaxed);
    }
}

impl File for Counted {
    fn bytes(&self) -> &[u8] {
        self.0.bytes()
    }

    fn append(&mut self, bytes: &[u8]) -> io::Result<()> {
        WRITTEN.fetch_add(bytes.len() as u64, Relaxed);
        self.0.append(bytes).map(|()| self.recount())
    }

    fn truncate(&mut self, len: usize) -> io::Result<()> {
        self.0.truncate(len).map(|()| self.recount())
    }

    fn close(&mut self) {
        self.0.close();
    }

    fn sync(&mut self) -> io::Result<()> {
        self.0.sync()
    }
}

/// Makes the system forget what it has cached of a folder's files, as after a reboot.
#[allow(unsafe_code)]
pub fn drop_cache(folder: &Path) {
    for entry in std::fs::read_dir(folder).unwrap() {
        let file = std::fs::File::open(entry.unwrap().path()).unwrap();
        file.sync_all().unwrap();
        #[cfg(target_os = "linux")]
        // SAFETY: it only gives advice about a file that is open.
        unsafe {
            libc::posix_fadvise(std::os::fd::AsRawFd::as_raw_fd(&file), 0, 0, libc::POSIX_FADV_DONTNEED);
        }
    }
}

/// A gauge in megabytes, which then starts again from 0.
pub fn take(gauge: &AtomicU64) -> u64 {
    gauge.swap(0, Relaxed) / 1_000_000
}

/// How long this thread has waited for a core that others had, as Linux reports it.
pub fn queued() -> Duration {
    thread_local!(static REPORT: Option<std::fs::File> = std::fs::File::open("/proc/thread-self/schedstat").ok());
    let mut text = [0; 64];
    let length = REPORT.with(|file| file.as_ref().map_or(0, |file| file.read_at(&mut text, 0).unwrap()));
    Duration::from_nanos(str::from_utf8(&text[..length]).unwrap().split(' ').nth(1).map_or(0, |n| n.parse().unwrap()))
}

/// The one setting that `kestrel` gives its allocator, in `memory.rs`.
#[allow(unsafe_code)]
pub fn allocate_as_kestrel_does() {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    // SAFETY: it sets one number in the allocator, and no other thread exists yet.
    unsafe {
        libc::mallopt(libc::M_MMAP_THRESHOLD, 256 << 10);
    }
}

pub fn watch_heap() -> ! {
    loop {
        MOST_HEAP.fetch_max(heap(), Relaxed);
        std::thread::sleep(Duration::from_millis(20));
    }
}

/// The process's anonymous memory, as Linux reports it.
fn heap() -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let kilobytes =
        status.lines().find_map(|line| line.strip_prefix("RssAnon:")?.trim().strip_suffix(" kB")?.parse().ok());
    1024 * kilobytes.unwrap_or(0)
}
