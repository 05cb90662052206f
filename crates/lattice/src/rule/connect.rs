//! Step 1. A block is connected when it is dead, or when each id that it names is dead, or held and connected.

use super::{Lattice, Verdict};
use crate::{Acct, BlockId, BlockStore, Hash, LocalBody, Record, Ref};

impl<S: BlockStore> Lattice<S> {
    /// Connects a block that has just arrived, and all that waited for it, or else leaves it waiting.
    pub(super) fn connect_or_wait(&mut self, at: Ref, record: &Record) {
        match self.missing(at, record) {
            Some(id) => {
                self.others.insert((record.account, record.seq, record.hash), at);
                self.wait(at, id);
            }
            None => {
                self.connect(at, record);
                let woken = self.waiting_for(at);
                self.wake(woken);
            }
        }
    }

    /// Looks again at each of these waiting blocks, and at whatever waited for those that connect.
    pub(super) fn wake(&mut self, mut queue: Vec<Ref>) {
        while let Some(at) = queue.pop() {
            let Some(awaited) = self.waiting.remove(&at) else { continue };
            self.awaited.remove(&(awaited, at));
            self.visits += 1;
            let record = self.record(at);
            if let Some(id) = self.missing(at, &record) {
                self.wait(at, id);
                continue;
            }
            self.woken += 1;
            self.late.insert(at, u64::from(self.len()) << 32 | u64::from(self.woken));
            self.connect(at, &record);
            queue.extend(self.waiting_for(at));
        }
    }

    /// A connected block's place in an order where each block comes after all that it needs.
    pub fn order(&self, at: Ref) -> u64 {
        self.late.get(&at).copied().unwrap_or(u64::from(at.0 + 1) << 32)
    }

    pub(super) fn is_connected(&self, at: Ref) -> bool {
        self.status(at).verdict != Verdict::Waiting
    }

    /// Whether that place is anchored to another block.
    pub(super) fn is_dead_in(&self, account: Acct, seq: u32, hash: &Hash) -> bool {
        seq < self.of(account).anchored && self.winner(account, seq).is_none_or(|at| self.record(at).hash != *hash)
    }

    /// Whether this id's place is anchored to another block. It need not be held.
    pub fn is_dead(&self, id: &BlockId) -> bool {
        self.account(&id.account).is_some_and(|account| self.is_dead_in(account, id.seq, &id.hash))
    }

    /// An id that keeps this block from connecting.
    fn missing(&self, at: Ref, record: &Record) -> Option<BlockId> {
        let connected = |held: Option<Ref>| held.is_some_and(|held| self.is_connected(held));
        let plainly_ready = match record.body {
            LocalBody::Open => true,
            LocalBody::Receive { source, .. } => connected(record.prev) && connected(source),
            _ => connected(record.prev),
        };
        if plainly_ready || self.is_dead_in(record.account, record.seq, &record.hash) {
            return None;
        }
        let block = self.block(at);
        [block.prev_id(), block.source_id()]
            .into_iter()
            .flatten()
            .find(|id| !connected(self.find(id)) && !self.is_dead(id))
    }

    fn connect(&mut self, at: Ref, record: &Record) {
        if let Some((send, _)) = self.offer(at, record) {
            self.claims.add(send, at);
        }
        self.compete(at, record);
    }

    fn wait(&mut self, at: Ref, id: BlockId) {
        self.waiting.insert(at, id);
        self.awaited.insert((id, at));
    }

    fn waiting_for(&self, at: Ref) -> Vec<Ref> {
        if self.awaited.is_empty() {
            return Vec::new();
        }
        let id = self.id(at);
        self.awaited.range((id, Ref(0))..=(id, Ref(u32::MAX))).map(|(_, waiter)| *waiter).collect()
    }
}
