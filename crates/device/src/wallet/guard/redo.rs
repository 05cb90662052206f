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
use kestrel_store::Disk;
use kestrel_sync::Timer;
use kestrel_wallet::LogEntry;
use serde::{Deserialize, Serialize};

use crate::{Context, Node, Wallet};

/// A sector has no room for more.
const MOST_ENTRIES: usize = 4;

/// The entries of the wallet log that one sync was to make durable.
#[derive(Serialize, Deserialize)]
pub(super) struct Redo {
    /// How many entries the log had before them. None once a start has found that they fit there, and had no room for them.
    first: Option<u32>,
    /// The first bytes of the hash of the log's last block before them.
    after: [u8; 8],
    entries: Vec<Entry>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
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

    fn is_block(&self) -> bool {
        matches!(self, Self::Signed { .. })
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

    /// None unless these are few, and have one block, which is not the log's first.
    pub(super) fn redo(&self, unsynced: Range<u32>) -> Option<Redo> {
        let skipped = self.entries.len().checked_sub(unsynced.len())?;
        let (Some(after), _) = self.entries.get(skipped)? else { return None };
        let entries = Vec::from_iter(self.entries.range(skipped..).map(|(_, entry)| entry.clone()));
        if entries.iter().filter(|entry| entry.is_block()).count() == 1 {
            Some(Redo { first: Some(unsynced.start), after: prefix(after), entries })
        } else {
            None
        }
    }
}

fn prefix(id: &BlockId) -> [u8; 8] {
    *id.hash.0.first_chunk().expect("a hash is longer")
}

impl Redo {
    /// Those of its entries that a log lacks, which had `at_start` entries when it was opened and `added` more since.
    /// None unless the log ends where they begin, or among them.
    fn lost_from(&self, log: &[LogEntry], at_start: u32, added: usize, network: &Network) -> Option<&[Entry]> {
        let (mut before, mut lost) = (log, &self.entries[..]);
        if let Some(first) = self.first {
            let kept;
            (kept, lost) = self.entries.split_at_checked(at_start.checked_sub(first)? as usize)?;
            let tail;
            (before, tail) =
                log[..log.len().checked_sub(added)?].split_at_checked(log.len().checked_sub(added + kept.len())?)?;
            if !tail.iter().map(Entry::of).eq(kept.iter().cloned()) {
                return None;
            }
        }
        let last_block = before.iter().rev().find_map(|entry| match entry {
            LogEntry::Signed { block, .. } => Some(network.id(block)),
            _ => None,
        });
        if prefix(&last_block?) == self.after && !lost.is_empty() { Some(lost) } else { None }
    }

    /// What is kept of these entries until the log has room. Others may overtake them, and would outdate all but the payment.
    fn postponed(&self, entries: &[Entry]) -> Option<Self> {
        let is_of_payment = |entry: &&Entry| entry.is_block() || matches!(entry, Entry::Other(LogEntry::ForSale(..)));
        let entries = Vec::from_iter(entries.iter().filter(is_of_payment).cloned());
        if entries.iter().any(Entry::is_block) { Some(Self { first: None, after: self.after, entries }) } else { None }
    }
}

impl<D: Disk> Wallet<D> {
    /// Gives the wallet log those of these entries that a power cut has taken from its end, and starts the owner afresh from it.
    /// Returns what the disk has no room for. The device must have no links.
    pub(super) fn redo(&mut self, node: &mut Node<D>, cx: &mut Context<D>, redo: &Redo) -> io::Result<Option<Redo>> {
        let (log, network) = (self.read_wallet_log(cx)?, node.role.network());
        let account = self.account.as_mut().expect("only an owner has a guard");
        let at_start = account.latest.at_start;
        let added = account.log.unsynced().end.saturating_sub(at_start) as usize;
        let Some(lost) = redo.lost_from(&log, at_start, added, network) else { return Ok(None) };

        tracing::info!("a crash took the last entries of the wallet log, and the guard has them");
        let refused =
            lost.iter().position(|entry| account.log.write(&entry.for_log(network, &cx.identity.key)).is_err());
        account.sync()?;
        self.account = None;
        self.open_account(node, cx)?;
        Ok(refused.and_then(|first| redo.postponed(&lost[first..])))
    }

    /// Writes the entries that the start had no room for, unless the owner no longer waits for their block.
    pub(crate) fn retry_redo(&mut self, node: &mut Node<D>, cx: &mut Context<D>) {
        let (Some(guard), Some(account)) = (&mut self.guard, &mut self.account) else { return };
        let Some(redo) = &mut guard.unlogged else { return };
        if account.owner.later_block() != guard.record.block {
            (guard.unlogged, guard.is_incomplete) = (None, true);
            return;
        }
        while let Some(entry) = redo.entries.first() {
            let network = node.role.network();
            if account.write(network, entry.for_log(network, &cx.identity.key)).is_err() {
                cx.clock.wake_after(Timer::Retry);
                return;
            }
            redo.entries.remove(0);
        }
        cx.note_sync(account.sync());
        (guard.unlogged, cx.has_news) = (None, true);
        self.insert_own_blocks(node, cx, None);
        self.count_last_block_as_on_disk(node);
        // It is no block of this run, and does not show that she has heard her peers.
        self.compare_again(node, cx);
    }
}
