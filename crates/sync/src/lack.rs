//! What a round finds, and a bundle answers.

use std::collections::BTreeSet;

use kestrel_lattice::{Acct, Ref};

/// What a peer lacks of the blocks that were held here at some mark.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Lack {
    /// The peer holds every block below this that is not listed.
    pub mark: u32,
    /// Ascending. The peer holds each one's prev, or it is listed too.
    pub blocks: Vec<Ref>,
    /// Accounts where the peer holds a branch that we do not.
    pub forked: BTreeSet<Acct>,
    /// `Address::prefix` of enrolled accounts that only the peer has.
    pub strangers: Vec<u64>,
    /// The peer's last checkpoint that counts; it lacks those after.
    pub checkpoint: u64,
}
