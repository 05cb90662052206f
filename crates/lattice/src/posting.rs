//! What the ledger writes in its database for each block, and what an audit works out again.

use std::fmt;

use crate::{Address, BlockId};

/// What one anchored block did to settled balances. It prints as a row under [`Posting::HEADER`].
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Posting {
    /// The checkpoint that anchored it.
    pub checkpoint: u64,
    /// The block.
    pub id: BlockId,
    /// What it did to its own account's balance, in cents. A receive that is posted before its send changes nothing.
    pub change: i64,
    /// What a send gave its payee, whose receive was posted before it.
    pub late: Option<LateCredit>,
}

/// Money that reaches a payee with the posting of the send, and not with that of her receive.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct LateCredit {
    /// Whose balance it changes.
    pub payee: Address,
    /// What it adds to that balance.
    pub cents: u64,
    /// What the lien on her account kept back. The two add up to what the send moved, which is never zero.
    pub forfeited: u64,
}

impl Posting {
    /// The first line of the CSV.
    pub const HEADER: &str = "checkpoint,account,seq,id,change,late,forfeited";
}

impl fmt::Display for Posting {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { checkpoint, id: BlockId { account, seq, hash }, change, late } = self;
        let (account, late) = (account.to_string(), late.map_or(0, |late| late.cents));
        let forfeited = self.late.map_or(0, |late| late.forfeited);
        write!(f, "{checkpoint},{account},{seq},{account}.{seq}.{hash},{change},{late},{forfeited}")
    }
}
