//! What lets the guard and the wallet log be synced at the same time.
//!
//! A power cut may then keep the guard's write and lose the log's. That looks just like an old disk, and the owner would wait
//! for a block that no device has. So the guard's sector also carries the log's unsynced entries, and a start writes them again.
//! The result is what the cut would have left if it had kept both.
//!
//! **Invariant.** They are written again only to a log that ends exactly where they begin, or among them. Any other log is an
//! old one, and its owner waits. The guard drops them as soon as the block has left.

use std::collections::VecDeque;
use std::io;
use std::ops::Range;

use kestrel_lattice::{Block, BlockId, Hash, Network, SecretKey};
use kestrel_store::{Disk, Written};
use kestrel_wallet::LogEntry;
use serde::{Deserialize, Serialize};

use crate::{Context, Node, Wallet};

/// A sector has no room for more.
const MOST_ENTRIES: usize = 4;

/// The entries of the wallet log that one sync was to make durable.
#[derive(Serialize, Deserialize)]
pub(super) struct Redo {
    /// How many entries the log had before them, and the first bytes of the hash of its last block.
    first: u32,
    after: [u8; 8],
    entries: Vec<Entry>,
}

#[derive(Clone, Serialize, Deserialize)]
enum Entry {
    /// Signatures would fill a quarter of the sector, and signing again gives the same ones.
    Signed {
        block: Block,
        request: Option<Hash>,
        recovered: Option<u64>,
    },
    Other(LogEntry),
}

impl Entry {
    fn of(entry: &LogEntry) -> Self {
        match entry.clone() {
            LogEntry::Signed { block, request, recovered, .. } => Self::Signed { block, request, recovered },
            other => Self::Other(other),
        }
    }

    fn for_log(&self, network: &Network, key: &SecretKey) -> LogEntry {
        match self.clone() {
            Self::Signed { block, request, recovered } => {
                LogEntry::Signed { signature: key.sign_block(&network.id(&block)), block, request, recovered }
            }
            Self::Other(entry) => entry,
        }
    }
}

/// The last few entries that were written to the wallet log.
pub(crate) struct LatestEntries {
    /// How many the log had when it was opened.
    at_start: u32,
    /// Each comes with the last block that the log had before it.
    entries: VecDeque<(Option<BlockId>, Entry)>,
}

impl LatestEntries {
    pub fn after(at_start: u32) -> Self {
        Self { at_start, entries: VecDeque::new() }
    }

    pub fn push(&mut self, last_logged: Option<BlockId>, entry: &LogEntry) {
        if self.entries.len() == MOST_ENTRIES {
            self.entries.pop_front();
        }
        self.entries.push_back((last_logged, Entry::of(entry)));
    }

    /// None unless these are few, and end in a block that is not the log's first.
    pub(super) fn redo(&self, unsynced: Range<u32>) -> Option<Redo> {
        let skipped = self.entries.len().checked_sub(unsynced.len())?;
        let (Some(after), _) = self.entries.get(skipped)? else { return None };
        let entries = Vec::from_iter(self.entries.range(skipped..).map(|(_, entry)| entry.clone()));
        let is_signed = |entry: &Entry| matches!(entry, Entry::Signed { .. });
        if entries.iter().any(is_signed) {
            Some(Redo { first: unsynced.start, after: prefix(after), entries })
        } else {
            None
        }
    }
}

fn prefix(id: &BlockId) -> [u8; 8] {
    *id.hash.0.first_chunk().expect("a hash is longer")
}

impl<D: Disk> Wallet<D> {
    /// Gives the wallet log those of these entries that a power cut has taken from its end, and starts the owner afresh from it.
    /// The device must have no links.
    pub(super) fn redo(&mut self, node: &mut Node<D>, cx: &mut Context<D>, redo: &Redo) -> io::Result<Written> {
        let at_start = self.account.as_ref().expect("only an owner has a guard").latest.at_start;
        let Some(kept) = at_start.checked_sub(redo.first).filter(|kept| (*kept as usize) < redo.entries.len()) else {
            return Ok(Written::Done);
        };
        let (logged, network) = (self.read_wallet_log(cx)?, node.role.network());
        let account = self.account.as_mut().expect("it was just read");
        let entries = Vec::from_iter(redo.entries.iter().map(|entry| entry.for_log(network, &cx.identity.key)));
        let (kept, lost) = entries.split_at(kept as usize);

        // This start may have added entries of its own.
        let added = account.log.unsynced().end.saturating_sub(at_start) as usize;
        let Some(before) = logged[..logged.len().saturating_sub(added)].strip_suffix(kept) else {
            return Ok(Written::Done);
        };
        let last_block = before.iter().rev().find_map(|entry| match entry {
            LogEntry::Signed { block, .. } => Some(network.id(block)),
            _ => None,
        });
        if last_block.is_none_or(|id| prefix(&id) != redo.after) {
            return Ok(Written::Done);
        }

        tracing::info!("a crash took the last entries of the wallet log, and the guard has given them back");
        let has_room = lost.iter().all(|entry| account.log.write(entry).is_ok());
        account.sync()?;
        self.account = None;
        self.open_account(node, cx)?;
        Ok(if has_room { Written::Done } else { Written::NoRoom })
    }
}
