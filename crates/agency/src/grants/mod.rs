//! Grants: from the file that an office saves to the payments that are still due.
//!
//! | Module | Job |
//! |---|---|
//! | `sheet` | finds the table in the file, and gives its rows with their line numbers |
//! | `columns` | decides which columns hold the payee, the amount and the reference |
//! | `amounts` | reads numbers as people write them, and refuses those that could mean two things |
//! | `file` | turns the rows into grants and faults |
//! | `warnings` | notices what can be paid, but looks like a mistake |
//! | `names` | derives the names on the chain and the idempotency keys from a programme's name |
//! | `round` | compares the grants with what the agency has paid |
//!
//! An export's files of losses, decisions and forfeits are read by `export`. Their rows make losses good: see [`crate::payout`].

mod amounts;
mod columns;
mod export;
mod fault;
mod file;
mod names;
mod round;
mod sheet;
mod warnings;

use kestrel_lattice::{Address, Amount};

pub use self::fault::{BadFile, Fault};
pub use self::file::{GrantFile, Layout};
pub use self::names::{Kind, Name, RequestKeys};
pub use self::round::{ConfirmedLines, Outcome, Round};
pub use self::warnings::{Concern, Warning, Warnings};
use crate::payout::Compensation;

/// One sound row.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Grant {
    /// Where it starts in the file, from 1.
    pub line: u64,
    /// The payee.
    pub to: Address,
    /// How much. For compensation this is a total, of which some may have been paid.
    pub amount: Amount,
    /// What it is paid for.
    pub purpose: Purpose,
}

/// What a row is paid for.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Purpose {
    /// An ordinary grant.
    Programme(RequestKeys),
    /// A loss.
    Compensation(Compensation),
}

impl Grant {
    /// Whether it belongs to a programme. Any other row makes a loss good, and is the same in every programme.
    pub fn is_of_programme(&self) -> bool {
        matches!(&self.purpose, Purpose::Programme(keys) if keys.send.is_none())
    }
}
