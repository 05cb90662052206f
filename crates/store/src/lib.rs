//! What is durable, and recovery.
//!
//! The [`Log`] holds every block, and is the lattice's block store; peers can replace any of it. The [`Compactor`]
//! turns its older segments into a compact archive. The [`WalletLog`] holds what only this wallet knows, in
//! triplicate. Every other file is a [`ValueFile`] or a [`ListFile`]. All of them reach their files through a [`Disk`]. `docs/disk-format.md` describes the files.
#![cfg_attr(not(test), deny(clippy::disallowed_methods))]

mod archive;
#[cfg(feature = "folder")]
mod bundles;
mod checksum;
mod compaction;
mod disk;
#[cfg(feature = "folder")]
mod folder;
mod format;
mod log;
mod memory;
mod record_log;
mod recovery;
mod set_aside;
mod small_file;
mod snapshot;
mod wallet_log;
mod winners;

#[cfg(feature = "folder")]
pub use bundles::BundleFolder;
pub use compaction::Compactor;
pub use disk::{Disk, File};
#[cfg(feature = "folder")]
pub use folder::{Folder, MappedFile};
pub use format::{ACTIVE_LOG, FORMAT, OLDEST_FORMAT, UPGRADE_MARKER};
pub use log::Log;
pub use memory::{MemoryDisk, MemoryFile};
pub use record_log::{RecordLog, Records, ReplaceError};
pub use small_file::{ListFile, Stored, ValueFile, Written};
pub use wallet_log::{WalletLog, check_format, mark_upgraded, wallet_log_file};
pub use winners::{WINNERS_FILE, WinnersFile};

/// Why a store cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// Its lock is held.
    #[error("the data folder is in use by another process")]
    InUse,
    /// Its log names other keys.
    #[error("the data folder belongs to another network")]
    OtherNetwork,
    /// The wallet log's blocks were signed for other keys.
    #[error(
        "the wallet log in the data folder belongs to another network; start with an empty folder, or move that file away"
    )]
    OtherNetworkWalletLog,
    /// A light wallet ran here, and a full node would not deliver what it keeps.
    #[error(
        "a light wallet ran in this data folder, and keeps {0} saved payments that are not settled yet and may be on no \
         other device. Run it with --light within reach of a gateway until they are, and then start it without"
    )]
    UnsettledInLightLog(usize),
    /// A full node ran here, and a light wallet would not deliver what it holds.
    #[error(
        "a full node ran in this data folder, and holds {0} payments that are not settled yet and may be on no other \
         device. Run it without --light within reach of a gateway until they are, and then start it with --light"
    )]
    UnsettledInBlockLog(usize),
    /// It was to be read, and no node has written there.
    #[error("the data folder holds no log of blocks")]
    NoLog,
    /// One of its files has that other format.
    #[error(
        "the data folder was written in format {0}, and this version reads only formats {OLDEST_FORMAT} to {FORMAT}; \
         nothing in it was changed. Run the version that wrote it, or start with an empty folder and let peers fill it"
    )]
    OtherFormat(u32),
    /// A read, a write or a sync failed.
    #[error("the disk failed: {0}")]
    Disk(#[from] std::io::Error),
}
