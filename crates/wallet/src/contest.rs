//! A payee's case against a discharge, and what the agency's blocks make of it.
//!
//! The payer has signed a note for each payment, which names the request that it answers. Notes for more requests at one price than
//! there are payments show that a sale is unpaid. A count is needed, since an honest payer may repay one loser and discharge another.

use std::collections::BTreeSet;

use kestrel_lattice::bounded::at_most;
use kestrel_lattice::debts::Debts;
use kestrel_lattice::debts::lost::OrderState;
use kestrel_lattice::{Address, Amount, BlockId, BlockStore, Body, Lattice, Purpose, Verdict};
use serde::{Deserialize, Serialize};

use crate::note::{Note, SignedNote};

/// What a payee hands to the agency.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Contest {
    /// The lost payment that she says is still owed.
    pub loser: BlockId,
    /// Its payer's notes for it, and for the other payments to her at its price.
    #[serde(deserialize_with = "at_most::<_, _, { Contest::MOST_NOTES }>")]
    pub notes: Vec<SignedNote>,
}

/// Why a contest cannot be judged.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum BadContest {
    /// The send is not held, has not lost for good, or is no purchase.
    #[error("that payment is not known here as a purchase that has lost for good")]
    NotLost,
    /// A note is not the payer's.
    #[error("one of those notes was not signed by the payer")]
    FalseNote,
}

/// How a contested payment stands.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum DebtState {
    /// It is discharged, so only a ruling can make it a debt.
    Discharged,
    /// It is owed with no ruling.
    Owed,
    /// The agency's ruling is final, and it is owed.
    Upheld,
    /// It has been repaid, waived or written off.
    Settled,
}

/// What the blocks and the notes show together.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Findings {
    /// Whom the loser was to pay.
    pub payee: Address,
    /// How much.
    pub amount: Amount,
    /// How it stands.
    pub state: DebtState,
    /// The notes that count: those of losers with its payee and amount, and of the winners that may have retried them.
    pub notes: Vec<Note>,
    /// How many different requests those name.
    pub sales: usize,
    /// How many payments at that price have gone through since those losers' forks, or are waived or owed already.
    pub payments: usize,
}

impl Findings {
    /// Whether the payer has signed for more sales than are paid or owed.
    pub fn is_proved(&self) -> bool {
        self.sales > self.payments
    }
}

impl Contest {
    /// As text, so many of the longest notes fit in one call to the console.
    pub const MOST_NOTES: usize = 8;

    /// Checks it against a full node's blocks.
    pub fn judge(&self, lattice: &Lattice<impl BlockStore>) -> Result<Findings, BadContest> {
        let terms = lost_purchase(lattice, &self.loser).ok_or(BadContest::NotLost)?;
        let at = lattice.find(&self.loser).filter(|at| lattice.status(*at).is_final).ok_or(BadContest::NotLost)?;
        let is_payers =
            |it: &SignedNote| it.note.send.account == self.loser.account && it.is_authentic(lattice.network());
        if !self.notes.iter().all(is_payers) {
            return Err(BadContest::FalseNote);
        }
        let (debts, payer) = (Debts::new(lattice).unbounded(), lattice.fields(at).account);
        let (orders, is_alike) =
            (debts.paid_orders(payer), |send: &BlockId| lost_purchase(lattice, send) == Some(terms));
        let noted = self.notes.iter().map(|signed| signed.note.send);
        let losers = BTreeSet::from_iter(noted.filter(is_alike).chain([self.loser]));
        let mut paid = BTreeSet::from_iter(losers.iter().flat_map(|loser| orders.rivals(loser)).map(|it| it.send));
        paid.extend(debts.lost(payer).iter().map(|debt| lattice.id(debt.send)).filter(is_alike));

        // A payer can sign any number of notes for one send, and it is still one sale.
        let (mut notes, mut unnoted) = (Vec::new(), &losers | &paid);
        for signed in &self.notes {
            if unnoted.remove(&signed.note.send) {
                notes.push(signed.note.clone());
            }
        }
        // A waiver may be for cash, or for the very retry that is counted. Either way it settles its own sale and no other.
        let is_settled_by_waiver = |send: &BlockId| match orders.state(send) {
            OrderState::Waived(Some(retry)) => !is_short(lattice, &retry.send),
            OrderState::Waived(None) => orders.rivals(send).any(|it| it.send == *send && it.is_by_waiver),
            _ => false,
        };
        paid.retain(|send| !is_settled_by_waiver(send));
        let requests_where = |is_wanted: &dyn Fn(&BlockId) -> bool| {
            BTreeSet::from_iter(notes.iter().filter(|note| is_wanted(&note.send)).filter_map(|note| note.request))
        };
        let waived = &requests_where(&is_settled_by_waiver) - &requests_where(&|send| paid.contains(send));
        let (sales, payments) = (requests_where(&|_| true).len(), paid.len() + waived.len());
        let is_discharged = match orders.state(&self.loser) {
            OrderState::Waived(retry) => retry.is_some_and(|retry| is_short(lattice, &retry.send)),
            _ => debts.is_discharged(at),
        };
        let state = match debts.owing(at).owed {
            _ if is_discharged => DebtState::Discharged,
            0 => DebtState::Settled,
            _ if debts.is_upheld(at) => DebtState::Upheld,
            _ => DebtState::Owed,
        };
        Ok(Findings { payee: terms.0, amount: terms.1, state, notes, sales, payments })
    }
}

fn is_short(lattice: &Lattice<impl BlockStore>, send: &BlockId) -> bool {
    lattice.find(send).is_some_and(|at| lattice.status(at).verdict == Verdict::Unfunded)
}

/// The payee and amount of an ordinary send that has lost.
fn lost_purchase(lattice: &Lattice<impl BlockStore>, send: &BlockId) -> Option<(Address, Amount)> {
    let at = lattice.find(send).filter(|at| lattice.status(*at).verdict == Verdict::Lost)?;
    match lattice.block(at).body {
        Body::Send { to, amount, .. } if Purpose::is_ordinary(lattice.purpose(at)) => Some((to, amount)),
        _ => None,
    }
}
