//! The hashes that a settled archive file leaves out.
//!
//! A block's hash follows from its fields, the hash before it and, for a receive, its source's hash. So most can be
//! recomputed from a few that are stored whole. Nothing is ever compared by a truncated hash.

use std::cell::{Cell, OnceCell};

use kestrel_lattice::{Block, BlockId, BlockStore, Body, Fields, Hash, LocalBody, Ref};

use super::Log;
use crate::File;
use crate::format::CORRUPTED;

/// A receive's hash is stored if recomputing it would take more hashes than this. That bounds the recursion here.
const MOST_FOR_A_RECEIVE: u8 = 24;
/// The limit for any other block. It is lower because two blocks build on a send, so storing its hash saves more.
const MOST_FOR_A_SEND: u8 = 12;
/// Enough for the latest block of every active account, so that reading in order takes about one hash a block.
const MOST_CACHED: usize = 1 << 20;

type Slot = Cell<Option<(Ref, Hash)>>;

/// Recomputed hashes, each in the slot that its block's number picks. It takes no memory until one is needed.
#[derive(Default)]
pub(super) struct Cache {
    len: usize,
    slots: OnceCell<Vec<Slot>>,
}

impl Cache {
    /// Sizes it for so many settled blocks.
    pub fn fit(&mut self, blocks: u32) {
        let len = (blocks as usize / 4).next_power_of_two().min(MOST_CACHED);
        if len != self.len {
            *self = Self { len, slots: OnceCell::new() };
        }
    }

    fn slot(&self, at: Ref) -> &Slot {
        &self.slots.get_or_init(|| vec![Cell::new(None); self.len])[at.0 as usize & (self.len - 1)]
    }
}

impl<F: File> Log<F> {
    /// The hash of a block whose hash is not stored.
    pub(super) fn recompute_hash(&self, at: Ref, fields: impl FnOnce() -> Fields) -> Hash {
        if let Some((_, hash)) = self.hashes.slot(at).get().filter(|(cached, _)| *cached == at) {
            return hash;
        }
        let hash = self.hash_of(&fields());
        self.hashes.slot(at).set(Some((at, hash)));
        hash
    }

    /// Hashes a block that needs no whole copy to be rebuilt.
    pub(crate) fn hash_of(&self, fields: &Fields) -> Hash {
        let body = match fields.body {
            LocalBody::Open | LocalBody::Close { .. } => panic!("{CORRUPTED}"),
            LocalBody::Mint { amount } => Body::mint(amount),
            LocalBody::Send { to, amount, minute } => Body::send(self.address(to), amount, minute),
            LocalBody::Receive { source, .. } => Body::Receive { source: self.id(source.expect(CORRUPTED)) },
        };
        let prev = self.hash(fields.prev.expect(CORRUPTED));
        self.network.id(&Block { account: self.address(fields.account), seq: fields.seq, prev, body }).hash
    }

    pub(super) fn id(&self, at: Ref) -> BlockId {
        let record = self.record(at);
        BlockId { account: self.address(record.account), seq: record.seq, hash: record.hash }
    }

    /// How many hashes it takes to recompute that of an archived block: 0 if it is stored.
    pub(crate) fn hashing_cost(&self, at: Ref) -> u8 {
        if self.stored_hash(at).is_some() {
            return 0;
        }
        1 + inputs(&self.fields(at)).map(|input| self.hashing_cost(input)).sum::<u8>()
    }
}

/// What a block's hash would cost to recompute, given the cost of each earlier one; or None if it must be stored.
pub(crate) fn cost_if_left_out(fields: &Fields, cost: impl Fn(Ref) -> u8) -> Option<u8> {
    let most = match fields.body {
        _ if fields.prev.is_none() => return None,
        LocalBody::Open | LocalBody::Close { .. } | LocalBody::Receive { source: None, .. } => return None,
        LocalBody::Receive { .. } => MOST_FOR_A_RECEIVE,
        LocalBody::Mint { .. } | LocalBody::Send { .. } => MOST_FOR_A_SEND,
    };
    Some(1 + inputs(fields).map(cost).sum::<u8>()).filter(|total| *total <= most)
}

fn inputs(fields: &Fields) -> impl Iterator<Item = Ref> {
    let source = if let LocalBody::Receive { source, .. } = fields.body { source } else { None };
    fields.prev.into_iter().chain(source)
}
