//! How one payment stands for its owner, from what her store says of it and what she has done.

use std::cell::OnceCell;
use std::collections::BTreeMap;

use kestrel_lattice::debts::Owing;
use kestrel_lattice::{BlockId, BlockStatus, Verdict};
use kestrel_proof::Judgement;

use super::{Direction, Entry, Observation, State};
use crate::owner::day_of;
use crate::view::repaid_sends;
use crate::{Owner, Payment, View};

/// The provisional repayments to the owner that she has not claimed. They are not in her balance, so they end no loss.
pub(crate) struct WithheldRepayments {
    /// The numbers of her payments that can still change.
    unsettled: Vec<u32>,
    /// The cents for each rejected send. Most reviews never need them.
    cents: OnceCell<BTreeMap<BlockId, u64>>,
}

impl WithheldRepayments {
    pub fn among(unsettled: impl Iterator<Item = u32>) -> Self {
        Self { unsettled: unsettled.collect(), cents: OnceCell::new() }
    }

    fn of(&self, owner: &Owner, view: &dyn View, rejected: &BlockId) -> u64 {
        self.cents.get_or_init(|| self.add_up(owner, view)).get(rejected).copied().unwrap_or(0)
    }

    fn add_up(&self, owner: &Owner, view: &dyn View) -> BTreeMap<BlockId, u64> {
        let mut sums = BTreeMap::<BlockId, u64>::new();
        for payment in self.unsettled.iter().filter_map(|number| view.listed(*number)) {
            let Judgement { moved, is_final, .. } = payment.shown();
            if payment.payee != owner.address() || is_final || payment.claimed_at.is_some() {
                continue;
            }
            for rejected in repaid_sends(view, &payment) {
                let sum = sums.entry(rejected).or_default();
                *sum = sum.saturating_add(moved);
            }
        }
        sums
    }
}

/// `entry` is how it stood at the last review. `is_durable` says whether all that the store says is on its disk.
pub(crate) fn observe(
    owner: &Owner,
    view: &dyn View,
    number: u32,
    entry: &Entry,
    withheld: &WithheldRepayments,
    is_durable: bool,
) -> Observation {
    let payment = view.listed(number).expect("a forgotten payment is dropped from the history first");
    let (Judgement { verdict, moved, is_final }, Payment { claimed_at, confirmed, .. }) = (payment.shown(), payment);
    let is_batched = entry.direction == Direction::In && owner.has_batch() && owner.has_accepted(&view.id_of(number));
    let claimed = moved > 0 && (entry.direction == Direction::Mint || claimed_at.is_some() || is_batched);
    let saved = if entry.direction == Direction::In {
        // A block is on its payer's disk before it leaves there.
        let was_saved = entry.state.saved == Some(true) && moved <= entry.state.moved;
        Some(is_durable || was_saved)
    } else {
        // The ledger, or a payee that claims, first makes the send durable.
        let is_anchored = is_final && verdict != Verdict::Lost;
        let is_claimed_by_other = claimed && payment.payee != owner.address();
        // A retry of the order goes by her wallet log, and so must the history. The first test spares working out most ids.
        let may_be_unsaved = owner.unsaved().next().is_some_and(|first| first.seq <= entry.turn);
        if may_be_unsaved && owner.is_saved(&view.id_of(number)) == Some(false) {
            Some(false)
        } else if is_anchored || is_claimed_by_other {
            Some(true)
        } else if entry.state.saved == Some(false) {
            owner.is_saved(&view.id_of(number))
        } else {
            entry.state.saved
        }
    };
    let is_rejected = matches!(verdict, Verdict::Lost | Verdict::Unfunded);
    let owing = if is_rejected { owner.owing(view, &view.id_of(number)) } else { Owing::default() };
    let repaid_withheld =
        if owing.repaid > 0 { withheld.of(owner, view, &view.id_of(number)).min(owing.repaid) } else { 0 };
    let payer_flag = owner.payer_flag(view, &payment.payer);
    let (status, is_confirmed) = (BlockStatus { verdict, is_final }, confirmed.is_some());
    let state = State { status, is_confirmed, moved, owing, repaid_withheld, saved, claimed, payer_flag };
    let mut observation = Observation { state, turn: entry.turn, relied_on: 0, is_in_doubt: false, is_due: false };
    if entry.direction != Direction::In {
        return observation;
    }
    // A payment that only may have been served counts once it is final. A cheat can send her any number of provisional
    // losers, and she could not write those off.
    let counts_as_served = |send: &BlockId| is_final || owner.was_in_lost_batch(send);
    match claimed_at {
        Some(seq) => {
            // A batch is in order of payer, which would shuffle a day's sales.
            if day_of(view, &payment).is_none() {
                observation.turn = seq;
            }
            // Nearly every payment is fully relied on after its first review, and its id is then not worked out again.
            if entry.relied_on < entry.cents || entry.is_in_doubt {
                let send = view.id_of(number);
                let mut relied_on = owner.recovered_when_claimed(&send);
                if relied_on == Some(entry.cents) && !counts_as_served(&send) {
                    relied_on = Some(moved);
                }
                // That record may have been lost with a disk.
                if relied_on.is_none() && verdict != Verdict::Applied {
                    relied_on = view.most_ever_moved(&send);
                }
                observation.relied_on = relied_on.unwrap_or(entry.cents);
                // What a waiting send will move is not known.
                let may_move = if verdict == Verdict::Waiting { entry.cents } else { moved };
                observation.is_in_doubt =
                    verdict != Verdict::Applied && owner.is_claim_in_doubt(&send, entry.cents, may_move);
            }
        }
        None if is_rejected
            && owner.may_have_served(&view.id_of(number), &payment)
            && counts_as_served(&view.id_of(number)) =>
        {
            observation.is_due = moved > 0 && owner.is_due(&view.id_of(number));
            observation.relied_on = owing.owed.saturating_add(owing.repaid).saturating_add(moved);
            observation.is_in_doubt = !owner.was_in_lost_batch(&view.id_of(number));
        }
        None if is_batched => observation.relied_on = entry.cents,
        None if moved > 0 && owner.is_due(&view.id_of(number)) => {
            // Until she has compared her chain she is shown no advice, and a start has forgotten which checks were pending.
            (observation.is_due, observation.relied_on) = (true, if owner.has_compared() { moved } else { 0 });
        }
        None => {}
    }
    observation
}
