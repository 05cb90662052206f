//! What the ledger writes in its books for each block, and what an audit works out again.

use std::fmt;

use crate::BlockId;

/// What one anchored block did to its own account's balance. It prints as a row under [`Posting::HEADER`].
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Posting {
    /// The checkpoint that anchored it.
    pub checkpoint: u64,
    /// The block.
    pub id: BlockId,
    /// In cents; zero for an `open` or a rejected block.
    pub change: i64,
}

impl Posting {
    /// The first line of the CSV.
    pub const HEADER: &str = "checkpoint,account,seq,id,change";
}

impl fmt::Display for Posting {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { checkpoint, id: BlockId { account, seq, hash }, change } = self;
        let account = account.to_string();
        write!(f, "{checkpoint},{account},{seq},{account}.{seq}.{hash},{change}")
    }
}
