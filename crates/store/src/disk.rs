//! All that the store asks of a disk.
//!
//! A crash may keep, drop or garble any part of what was written since the last `sync`. At any time a bit may flip.

use std::io;

use kestrel_sync::transfer::PieceStore;

/// A flat folder of append-only files.
pub trait Disk: 'static {
    /// An open file.
    type File: File;
    /// Where large bundles are kept.
    type Pieces: PieceStore;

    /// The large bundles on this disk.
    fn pieces(&self) -> Self::Pieces;

    /// The names of its files.
    fn names(&self) -> io::Result<Vec<String>>;

    /// Opens a file, which is created if it is missing. Its name is durable once its content is.
    fn open(&mut self, name: &str) -> io::Result<Self::File>;

    /// Puts a file in the place of another, durably. A crash leaves the one or the other there. Either can still
    /// be read where it is open, but not written.
    fn rename(&mut self, from: &str, to: &str) -> io::Result<()>;

    /// Overwrites part of a file that is not open, durably. It takes no room.
    fn overwrite(&mut self, name: &str, offset: usize, bytes: &[u8]) -> io::Result<()>;

    /// Deletes a file if it is there, durably.
    fn remove(&mut self, name: &str);
}

/// An append-only file that is read in place.
pub trait File {
    /// All of it.
    fn bytes(&self) -> &[u8];

    /// Adds to the end. After an error, such as a full disk, nothing was added, even if the power then fails.
    fn append(&mut self, bytes: &[u8]) -> io::Result<()>;

    /// Cuts it short, durably.
    fn truncate(&mut self, len: usize) -> io::Result<()>;

    /// It will only be read from now on, and need not count against the system's limit on open files.
    fn close(&mut self) {}

    /// The most that one bad sector makes unreadable. Newer phones have pages of 16 KB.
    fn page_size(&self) -> usize {
        4096
    }

    /// Lets the disk begin on the next [`File::sync`], so that other files can be synced meanwhile. It promises nothing.
    fn begin_sync(&mut self) {}

    /// Makes all of it durable. After an error nothing is known about what is, so the caller must stop.
    fn sync(&mut self) -> io::Result<()>;
}
