//! What set reconciliation finds out, and what a bundle is packed from.

use std::collections::{BTreeMap, BTreeSet};

use kestrel_lattice::{Acct, Ref};

/// What a peer is missing of the blocks that were held here at some mark.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
pub struct MissingSet {
    /// The peer holds every block below this that is not listed, in `blocks` or in `deferred`. But see
    /// `most_checkpoints`.
    pub mark: u32,
    /// Ascending. The peer holds each one's prev, or it is listed too.
    pub blocks: Vec<Ref>,
    /// Accounts where the peer may hold a branch that we do not: a block that we lack, at a sequence number that we
    /// hold. Each has a sequence number below which there is no such block.
    pub forked: BTreeMap<Acct, u32>,
    /// The `Address::prefix` of enrolled accounts that only the peer has, ascending. If it has far more accounts than
    /// we do, only those that sort next to one of ours, which is enough to name ours without ambiguity.
    pub peer_only: Vec<u64>,
    /// The peer's last checkpoint that counts. It is missing those after.
    pub checkpoint: u64,
    /// Blocks that the peer may be missing too, and that are left for later. A bundle names them by their whole ids.
    pub deferred: BTreeSet<Ref>,
    /// If this is set, the peer is far behind, and this is only a part of what it is missing: so many checkpoints,
    /// and the blocks that they anchor. Of the rest, `deferred` has just what those name.
    pub most_checkpoints: Option<usize>,
    /// The peer may hold any rival and any other account, so what it holds is named by whole hashes and long prefixes.
    pub has_long_names: bool,
}
