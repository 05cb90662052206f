//! What step 2 decides for one block. Full nodes and light wallets both decide by these functions.

use super::Verdict;
use crate::Amount;

/// A verdict, and the money that the block moved.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Outcome {
    /// The verdict.
    pub verdict: Verdict,
    /// The cents that it took or gave.
    pub moved: u64,
}

impl Outcome {
    /// Of a block that moves no money.
    pub fn nothing(verdict: Verdict) -> Self {
        Self { verdict, moved: 0 }
    }

    /// Of a send that does not wait. If the funds do not cover it, all of them are recovered for the payee.
    pub fn of_send(amount: Amount, funds: u128) -> Self {
        match u64::try_from(funds) {
            Ok(funds) if funds < amount.cents() => Self { verdict: Verdict::Unfunded, moved: funds },
            _ => Self { verdict: Verdict::Applied, moved: amount.cents() },
        }
    }

    /// Of a send that waits behind an earlier one, or if it is not covered and an earlier receive may yet bring money.
    pub fn of_unanchored_send(
        amount: Amount,
        balance: u128,
        has_waiting_receive: bool,
        has_waiting_send: bool,
    ) -> Self {
        match has_waiting_send || has_waiting_receive && u128::from(amount.cents()) > balance {
            true => Self::nothing(Verdict::Waiting),
            false => Self::of_send(amount, balance),
        }
    }

    /// Of an account's first receive of a block that had this outcome. `is_payment` if that is a send to the account.
    pub fn of_claim(source: Self, is_payment: bool) -> Self {
        match source.verdict {
            Verdict::Waiting => Self::nothing(Verdict::Waiting),
            _ if !is_payment => Self::nothing(Verdict::BadSource),
            Verdict::Applied => source,
            _ => Self { verdict: Verdict::BadSource, ..source },
        }
    }
}
