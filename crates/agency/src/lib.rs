//! What the agency needs to know and to prove. No sockets or clocks, and only the books and the exports are files.
//!
//! | Module | Idea |
//! |---|---|
//! | [`books`] | households, kiosks and rounds, in SQLite |
//! | [`Allowance`] | how many more a kiosk may enrol |
//! | [`grants`] | reading a file of grants, and finding which are due |
//! | [`PaidGrant`], [`Statement`], [`spreadsheet`] | what has become of each grant, and writing reports |
//! | [`catalogue`] | the names of programmes and mints |
//! | [`Money`] | where all the money is |
//! | [`cash_out`] | what stalls have handed back, and retiring it |
//! | [`ending`] | closing balances, and uncollected grants |
//! | [`returns`] | giving back what a recall took from an account in use |
//! | [`LossSearch`] | the rejected payments, and who owes what for them |
//! | [`Forfeit`] | what the lien took |
//! | [`compensation`], [`CapSearch`] | what the agency pays for closed accounts and forfeits |
//! | [`Postings`], [`PaymentTable`], [`Evidence`] | the parts of an export |
//! | [`audit`] | checking one against the network's public keys |
//! | [`range`] | exporting and auditing only some checkpoints |
//!
//! Whatever grows with the number of blocks is read in steps, so that a device can do its other work in between.

#![cfg_attr(not(test), deny(clippy::disallowed_methods))]

mod allowance;
pub mod audit;
pub mod books;
mod caps;
pub mod catalogue;
pub mod compensation;
mod decisions;
mod earlier_losses;
pub mod ending;
mod evidence;
mod forfeits;
mod grant_states;
pub mod grants;
mod losses;
mod money;
pub mod paid_ahead;
mod payments;
mod postings;
pub mod range;
pub mod returns;
mod shortfalls;
pub mod spreadsheet;
mod statement;
pub mod written_off;

pub use allowance::{Allowance, Exhausted};
pub use caps::{CapSearch, Caps};
pub use decisions::Decision;
pub use evidence::Evidence;
pub use forfeits::{Forfeit, forfeits_csv};
pub use grant_states::{PaidGrant, RowState, TakenBack, round_report};
pub use kestrel_wallet::cash_out;
pub use losses::{Debtor, DoubleSpend, Loss, LossSearch, Losses, losses_csv};
pub use money::{Money, sure_reserve};
pub use payments::{Labels, PaymentTable};
pub use postings::Postings;
pub use statement::{Statement, StatementRow};

/// A cheat can owe more than all the money there is.
fn sum(cents: impl IntoIterator<Item = u64>) -> u64 {
    cents.into_iter().fold(0, u64::saturating_add)
}
