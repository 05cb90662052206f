//! Grants: from the file that an office saves to the payments that are still due.
//!
//! | Module | Job |
//! |---|---|
//! | `sheet` | finds the table in the file, and gives its rows with their line numbers |
//! | `columns` | decides which columns hold the payee, the amount and the reference |
//! | `amounts` | reads numbers as people write them, and refuses those that could mean two things |
//! | `currency` | tells a currency from any other short word, and one currency from another |
//! | `file` | turns the rows into grants and faults |
//! | `warnings` | notices what looks like a mistake |
//! | `repeats` | notices a file that has just been paid under another name |
//! | `names` | derives the names on the chain and the idempotency keys from a programme's name |
//! | `kiosk_payments` | finds what kiosks have paid by hand, perhaps in place of a grant |
//! | `round` | compares the grants with what the agency has paid |

mod amounts;
mod columns;
mod currency;
mod fault;
mod file;
mod for_sends;
mod kiosk_payments;
mod names;
mod repeats;
mod round;
mod sheet;
mod totals;
mod warnings;

use kestrel_lattice::{Address, Amount};

pub use self::fault::{BadFile, Fault};
pub use self::file::{GrantFile, Layout};
pub use self::kiosk_payments::KioskPayments;
pub use self::names::{Kind, Name, RequestKeys};
pub(crate) use self::names::{fold_case, is_invisible};
pub use self::repeats::{RepeatSearch, Repeated};
pub use self::round::{ConfirmedLines, Outcome, Round, SeenReasons};
pub use self::warnings::{Concern, Median, Warning, Warnings};

/// One sound row.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Grant {
    /// Where it starts in the file, from 1.
    pub line: u64,
    /// The payee.
    pub to: Address,
    /// How much.
    pub amount: Amount,
    /// The office's own reference, which may be empty.
    pub reference: String,
    /// What identifies it in the agency's wallet log.
    pub keys: RequestKeys,
}

impl Grant {
    /// A row of this programme's file.
    pub fn new(programme: &Name, line: u64, to: Address, amount: Amount, reference: &str) -> Self {
        Self { line, to, amount, reference: reference.to_owned(), keys: programme.keys(&to, reference) }
    }
}
