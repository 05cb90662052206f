//! What is durable, and recovery.
//!
//! A data folder has append-only files. The [`Log`] holds every block, and is the lattice's store; peers can
//! replace any of it. The [`Diary`] holds what only this wallet knows, in triplicate. Large bundles that are on
//! their way lie in a [`BundleFolder`] beside them.

#[cfg(feature = "folder")]
mod depot;
mod diary;
mod disk;
mod entry;
#[cfg(feature = "folder")]
mod folder;
mod log;
mod log_file;
mod memory;
mod recovery;
mod rest;

#[cfg(feature = "folder")]
pub use depot::BundleFolder;
pub use diary::Diary;
pub use disk::{Disk, File};
#[cfg(feature = "folder")]
pub use folder::{Folder, MappedFile};
pub use log::Log;
pub use memory::{MemoryDisk, MemoryFile};

/// Why a store cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// Its lock is held.
    #[error("the data folder is in use by another process")]
    InUse,
    /// Its log names other keys.
    #[error("the data folder belongs to another network")]
    OtherNetwork,
    /// It was to be read, and no node has written there.
    #[error("the data folder holds no log of blocks")]
    NoLog,
    /// Its log has that other format.
    #[error("the data folder was written in format {0}, which this version cannot read")]
    OtherFormat(u32),
    /// A read, a write or a sync failed.
    #[error("the disk failed: {0}")]
    Disk(#[from] std::io::Error),
}
