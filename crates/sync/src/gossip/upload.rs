//! Sending the ledger a block without announcing it first, or while it is taking in a backlog.
//!
//! The first saves two datagrams and a round trip of the satellite. But several gateways in one mesh would each send every block.
//! So a gateway does it only while the ledger has lately wanted far more of its blocks than it has turned out to hold.

use std::collections::BTreeMap;

use kestrel_lattice::{Acct, BlockStore, Lattice, Ref};

use super::reannounce::{self, Reannouncer};
use super::{BACKLOG, Form, Name, Want};

/// A block that the ledger has asked for earns one point, up to this many.
const MOST_POINTS: u32 = 16;
/// One that it held already costs so many, which is also what it takes to send any unasked.
const DUPLICATE: u32 = 8;
/// A block passes the ledger's hold only if it brings no more blocks than this, with those that lead to it.
const LONGEST_PAST_HOLD: usize = 8;

/// How well one gateway's uploads have been received.
#[derive(Default)]
pub(super) struct Uploads {
    points: u32,
    pub reannouncer: Reannouncer,
    /// The last block of each account that the ledger has been told of. Those that are anchored are forgotten now and then.
    announced: BTreeMap<Acct, Ref>,
}

impl Uploads {
    pub fn note_wanted(&mut self, blocks: usize) {
        self.points = MOST_POINTS.min(self.points + blocks as u32);
    }

    pub fn note_duplicate(&mut self) {
        self.points = self.points.saturating_sub(DUPLICATE);
    }

    pub fn are_welcome(&self) -> bool {
        self.points >= DUPLICATE
    }

    pub fn note_announced(&mut self, lattice: &Lattice<impl BlockStore>, at: Ref) {
        if self.announced.len() == BACKLOG {
            self.announced.retain(|_, at| !lattice.is_anchored(*at));
            if self.announced.len() > BACKLOG / 2 {
                self.announced.clear();
            }
        }
        let last = self.announced.entry(lattice.fields(at).account).or_insert(at);
        *last = at.max(*last);
    }

    pub fn is_announced(&self, lattice: &Lattice<impl BlockStore>, at: Ref) -> bool {
        self.announced.get(&lattice.fields(at).account) >= Some(&at)
    }

    /// Whether the ledger has nearly all that leads to a block, so that the gossip would fetch no part of a backlog for it.
    pub fn may_pass_hold(&self, lattice: &Lattice<impl BlockStore>, at: Ref) -> bool {
        let is_at_ledger = |at: Ref| lattice.is_anchored(at) || self.is_announced(lattice, at);
        let is_short = lattice.lineage(at).take(LONGEST_PAST_HOLD + 1).any(is_at_ledger);
        if lattice.is_forked(lattice.fields(at).account) || !is_short {
            return false;
        }
        if lattice.provisional() > reannounce::LARGEST {
            return true;
        }
        // A small backlog is there in seconds. A receive that is anchored before its send takes thirty times the bytes on every downlink.
        let brought = lattice.lineage(at).take_while(|at| !is_at_ledger(*at));
        brought.filter_map(|at| lattice.source(at, &lattice.record(at))).all(is_at_ledger)
    }
}

/// The request that a peer would make for this block. `first` is the earliest of its account that it has not been told of.
pub(super) fn expected_want(lattice: &Lattice<impl BlockStore>, name: Name, first: Ref) -> Want {
    // A block that has no proof of its own is never announced.
    let is_unannounced = |at: &Ref| !lattice.is_anchored(*at) && lattice.stored_proof(*at).is_none();
    let from = lattice.lineage(first).skip(1).take_while(is_unannounced).last().unwrap_or(first);
    Want { name, from: lattice.fields(from).seq, form: Form::Compact }
}
