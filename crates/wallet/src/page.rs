//! What an owner's page shows. The web pages and a phone library read this, and need not know the kind of device.

use std::collections::BTreeSet;

use kestrel_lattice::debts::Liability;
use kestrel_lattice::{Address, BlockId, Day, Purpose, Verdict};
use kestrel_proof::Flag;
use serde::Serialize;

use crate::advice::{Advice, Facts};
use crate::claims::is_safe_to_claim;
use crate::history::{Direction, History, LostCents, Money, Stage, State};
use crate::owner::day_of;
use crate::takings::{self, Takings};
use crate::{Check, Owner, Readiness, Trace, Unsaved, View};

/// How much the owner will risk on provisional money, in cents.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Limit {
    /// The limit.
    pub cents: u64,
    /// The [`Page::final_loss`] of the payments that she wrote off when she set it. Those no longer count against it, or one
    /// bad day would use it up for good.
    pub written_off: u64,
}

/// An owner's money and payments as of one moment. A payment is named by its number in the history.
pub struct Page<'a> {
    owner: &'a Owner,
    view: Box<dyn View + 'a>,
    limit: Limit,
    /// The part of [`Limit::written_off`] that she only may have lost.
    possible_written_off: u64,
    /// See [`Facts::lacks_a_sale`].
    unknown_sales: Vec<BlockId>,
    /// See [`Facts::has_lost_warnings`].
    has_lost_warnings: bool,
    /// If the programme's last day for selling is over: when it ended, and the agency.
    end_of_selling: Option<(u32, Address)>,
}

/// The account as a whole.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Summary {
    /// Missing until the device has caught up, since it would be wrong. The losses that she has written off are left out.
    pub money: Option<Money>,
    /// See [`crate::Balance::proved`].
    pub proved_balance: u64,
    /// The cents that she owes, apart from the lost sends that she is asked about.
    pub owed: u64,
    /// The part of that which is due.
    pub due: u64,
    /// Whether she may sign.
    pub readiness: Readiness,
    /// Whether one of her payments waits for its money. She cannot pay until that is decided.
    pub has_waiting_send: bool,
    /// If one of her payments is not saved, why that is.
    pub unsaved: Option<Unsaved>,
    /// Whether her account has two blocks with one sequence number.
    pub is_forked: bool,
    /// Why payees find her provisional money risky, if they do.
    pub flag: Option<Flag>,
    /// Whether the ledger has contradicted itself.
    pub is_disputed: bool,
    /// The number that the next payment will get.
    pub next_number: u32,
}

/// One payment.
#[derive(Debug, Clone, Copy)]
pub struct Row {
    /// Its send or mint.
    pub id: BlockId,
    /// Counts payments as they reach this device, from 0.
    pub number: u32,
    /// See [`crate::history::Entry::turn`].
    pub turn: u32,
    /// Which way it goes.
    pub direction: Direction,
    /// The address at its other end.
    pub with: Address,
    /// How much.
    pub cents: u64,
    /// The payer's clock, in minutes since 1970. A mint or a repayment has none.
    pub minute: Option<u32>,
    /// Its day, if the send says no more than that. Its note has the exact time.
    pub day: Option<Day>,
    /// The rejected send that it makes good, if it is a repayment.
    pub repays: Option<BlockId>,
    /// The sale whose price it gives back, if it is a refund.
    pub refunds: Option<BlockId>,
    /// If it is a sale that its payee has refunded, that refund.
    pub refund: Option<BlockId>,
    /// Whether it is a sale that she may refund.
    pub is_refundable: bool,
    /// How it stands.
    pub state: State,
    /// Whether it has gone from applied to rejected, or back, since the history was first looked at in this run.
    pub has_flipped: bool,
    /// For a payment to the owner: what is known of its money, and whether to hand over the goods. A refund buys nothing, so it has
    /// none. Nor has a repayment, unless it is rejected.
    pub advice: Option<(Trace, Advice)>,
    /// Whether the wallet has left it unclaimed because it is risky, and [`Owner::claim_anyway`] is the owner's choice.
    pub is_withheld: bool,
    /// Whether the advice is to wait because the ledger may well decide it within seconds.
    pub awaits_finality: bool,
    /// Whether it is risky, and [`Facts::lacks_a_sale`] is a reason.
    pub lacks_a_sale: bool,
    /// See [`Facts::is_after_last_day`].
    pub is_after_last_day: bool,
    /// See [`Owner::awaited_date`].
    pub awaited_date: Option<u32>,
}

/// The [`Facts`] about a whole account that can change the advice on a final payment.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
pub struct FinalAdviceBasis {
    equivocation: bool,
    may_have_refunded: bool,
    end_of_selling: Option<u32>,
}

/// How a purchase from the owner stands that has lost for good.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Loss {
    /// Its payer owes it. She may waive that.
    Owed,
    /// Its payer has discharged it, though the till shows that nothing has paid its sale. She may contest that, or waive it.
    Unpaid,
    /// Nothing is owed, as far as her wallet can tell. She may still contest that.
    Settled,
    /// She has waived it on this disk. That counts once it is final.
    Waived,
}

impl<'a> Page<'a> {
    /// Call it straight after [`Owner::review_history`], with a view of the same moment.
    pub fn new(owner: &'a Owner, view: Box<dyn View + 'a>, limit: Limit, unknown_sales: Vec<BlockId>) -> Self {
        Self {
            owner,
            view,
            limit,
            possible_written_off: 0,
            unknown_sales,
            has_lost_warnings: false,
            end_of_selling: None,
        }
    }

    /// Makes every purchase risky that has arrived in this minute or later. A payment from or to the agency is no purchase.
    pub fn end_selling(&mut self, minute: u32, agency: Address) {
        self.end_of_selling = Some((minute, agency));
    }

    /// See [`Facts::has_lost_warnings`].
    pub fn note_lost_warnings(&mut self) {
        self.has_lost_warnings = true;
    }

    /// Counts these of her [`Page::final_losses`] and unknown sales against her limit no longer.
    pub fn write_off(&mut self, sends: &BTreeSet<BlockId>) {
        let losses: LostCents = sends.iter().map(|send| self.final_loss_parts(send)).sum();
        (self.limit.written_off, self.possible_written_off) = (losses.total(), losses.possible);
        self.unknown_sales.retain(|send| !sends.contains(send));
    }

    /// Her limit, with what she has written off.
    pub fn limit(&self) -> Limit {
        self.limit
    }

    /// The order of the payments, and what has changed.
    pub fn history(&self) -> &History {
        self.owner.history()
    }

    /// The account as a whole.
    pub fn summary(&self) -> Summary {
        let (is_caught_up, flag) = (self.view.is_caught_up(), self.view.own_flag());
        let money = match flag {
            // The heir has it all. No peer gives a closed wallet the blocks that say so.
            Some(Flag::Closed) => Some(Money::default()),
            _ if self.view.is_balance_known() => Some(self.money()),
            _ => None,
        };
        Summary {
            money,
            proved_balance: if flag == Some(Flag::Closed) {
                0
            } else {
                self.view.balance().proved.saturating_add(self.owner.batched_cents(&*self.view))
            },
            owed: self.debts().map(Liability::owed).fold(0, u64::saturating_add),
            due: self.debts().map(|debt| debt.due).fold(0, u64::saturating_add),
            readiness: self.owner.readiness(&*self.view),
            has_waiting_send: is_caught_up && self.view.balance().has_waiting_send,
            unsaved: self.owner.why_unsaved(),
            is_forked: self.view.is_forked(),
            flag,
            is_disputed: self.view.is_disputed(),
            next_number: self.view.next_number(),
        }
    }

    /// See [`Owner::debts`].
    pub fn debts(&self) -> impl Iterator<Item = &Liability> {
        self.owner.debts()
    }

    /// See [`Owner::paid_ahead`]. A closed account's have gone to its heir.
    pub fn paid_ahead(&self) -> Vec<(u32, u64)> {
        if self.view.own_flag() == Some(Flag::Closed) { Vec::new() } else { self.owner.paid_ahead(&*self.view) }
    }

    /// See [`Owner::paid_alike`].
    pub fn paid_alike(&self, send: &BlockId) -> usize {
        self.owner.paid_alike(send)
    }

    /// See [`Owner::waived_alike`].
    pub fn waived_alike(&self, send: &BlockId) -> usize {
        self.owner.waived_alike(send)
    }

    /// If a payment is a purchase from her that has lost for good, what she can do about it.
    pub fn loss(&self, send: &BlockId, owed: u64) -> Option<Loss> {
        self.owner.lost_income(&*self.view, send)?;
        // A block that has yet to come back may be her waiver.
        if self.owner.lacks_own_block(&*self.view) {
            return None;
        }
        Some(match owed {
            _ if self.owner.has_declared(Purpose::Waives(*send)) => Loss::Waived,
            _ if self.owner.is_unpaid_sale(send) => Loss::Unpaid,
            0 => Loss::Settled,
            _ => Loss::Owed,
        })
    }

    /// See [`Takings`].
    pub fn takings(&self, bounds: &[u32]) -> Vec<Takings> {
        takings::by_period(self.owner, &*self.view, bounds)
    }

    /// Whether those takings may have a sale or a refund in the wrong period, or lack it, because its date is in doubt.
    pub fn may_misdate_trade(&self, bounds: &[u32]) -> bool {
        takings::may_misdate(self.owner, &*self.view, bounds)
    }

    /// Whether the history reaches back to final payments to her that came before a minute.
    pub fn has_settled_income_before(&self, minute: u32) -> bool {
        takings::has_settled_income_before(self.owner, &*self.view, minute)
    }

    /// The number of a payment, if it is in the history.
    pub fn number_of(&self, id: &BlockId) -> Option<u32> {
        self.view.number_of(id).filter(|number| self.history().entries().contains_key(number))
    }

    /// The payments in which she has lost money for good.
    pub fn final_losses(&self) -> Vec<BlockId> {
        let losses = self.history().entries().iter().filter(|(_, entry)| entry.lost_for_good().total() > 0);
        losses.map(|(number, _)| self.view.id_of(*number)).chain(self.owner.noted_losses().copied()).collect()
    }

    /// What one payment adds to her final losses. That is nothing once her device has forgotten it.
    pub fn final_loss(&self, id: &BlockId) -> u64 {
        self.final_loss_parts(id).total()
    }

    fn final_loss_parts(&self, id: &BlockId) -> LostCents {
        let listed = self.number_of(id).map(|number| self.history().entries()[&number].lost_for_good());
        listed.unwrap_or_default().plus(self.owner.unlisted_loss(&*self.view, id))
    }

    /// The address at the other end of a payment in the history. That costs far less than its [`Page::row`].
    pub fn other_party(&self, number: u32) -> Address {
        let payment = self.view.listed(number).expect("the history has just been reviewed");
        if payment.payer == self.owner.address() { payment.payee } else { payment.payer }
    }

    /// How a payment in the history stands. That costs far less than its [`Page::row`].
    pub fn state(&self, number: u32) -> State {
        let state = self.history().entries()[&number].state;
        let payment = self.view.listed(number).expect("the history has just been reviewed");
        // The history stops following a payment that is final, and these two can change later.
        let claimed = state.claimed || state.moved > 0 && payment.claimed_at.is_some();
        // Nor does it follow every debt, which can end with no payment to her.
        let owing =
            if state.owing.owed > 0 { self.owner.owing(&*self.view, &self.view.id_of(number)) } else { state.owing };
        State { claimed, owing, payer_flag: self.owner.payer_flag(&*self.view, &payment.payer), ..state }
    }

    /// A payment in the history.
    pub fn row(&self, number: u32) -> Row {
        let (entry, id) = (self.history().entries()[&number], self.view.id_of(number));
        let payment = self.view.listed(number).expect("the history has just been reviewed");
        let (state, repays) = (self.state(number), payment.repays.map(|repays| repays.send));
        let has_advice = payment.refunds.is_none() && (repays.is_none() || state.stage() == Stage::Rejected);
        let refund = self.owner.refund_of(&*self.view, &id);
        let advice = match entry.direction {
            Direction::In if refund.is_some() => Some((self.owner.trace(&*self.view, &id), Advice::Refuse)),
            Direction::In if has_advice => Some(self.advise(&id, &state)),
            Direction::In | Direction::Out | Direction::Mint => None,
        };
        let is_her_choice = advice.is_some_and(|(trace, _)| is_owners_choice(&trace));
        let is_withheld = is_her_choice && state.moved > 0 && !state.claimed && self.owner.is_withheld(&id);
        let (turn, direction, cents, minute) = (entry.turn, entry.direction, entry.cents, entry.minute);
        Row {
            id,
            number,
            turn,
            direction,
            with: self.other_party(number),
            cents,
            minute,
            day: day_of(&*self.view, &payment),
            repays,
            refunds: payment.refunds,
            refund,
            is_refundable: refund.is_none()
                && self.owner.check_refundable(&*self.view, &payment).is_ok()
                && !self.owner.lacks_own_block(&*self.view),
            state,
            has_flipped: entry.flipped > 0,
            advice,
            is_withheld,
            awaits_finality: matches!(advice, Some((_, Advice::Wait)))
                && !state.status.is_final
                && self.owner.expects_finality(&id),
            lacks_a_sale: matches!(advice, Some((_, Advice::Risky)))
                && !state.status.is_final
                && !self.unknown_sales.is_empty(),
            awaited_date: if direction == Direction::In && !state.claimed {
                self.owner.awaited_date(&*self.view, &id)
            } else {
                None
            },
            is_after_last_day: advice.is_some() && self.is_after_last_day(&id, &state),
        }
    }

    /// What the advice on every final payment that she has claimed rests on, beside the payment itself.
    pub fn final_advice_basis(&self) -> FinalAdviceBasis {
        FinalAdviceBasis {
            equivocation: self.view.is_disputed(),
            may_have_refunded: self.may_have_refunded(),
            end_of_selling: self.end_of_selling.map(|(minute, _)| minute),
        }
    }

    /// See [`Facts::may_have_refunded`].
    pub fn may_have_refunded(&self) -> bool {
        self.owner.readiness(&*self.view) != Readiness::Ready && self.owner.lacks_own_block(&*self.view)
    }

    fn advise(&self, send: &BlockId, state: &State) -> (Trace, Advice) {
        let mut trace = self.owner.trace(&*self.view, send);
        // A final grant that her wallet log has is safe, whichever disk has claimed it.
        if trace.check == Check::MaybeClaimed && state.stage() == Stage::Final && self.owner.has_claimed_as_new(send) {
            trace.check = Check::Passed;
        }
        let may_lack_blocks = self.owner.readiness(&*self.view) != Readiness::Ready;
        // What she has claimed or is about to claim is counted already.
        let is_counted = state.claimed || self.owner.is_due(send) || state.status.verdict != Verdict::Applied;
        let at_risk = self.money().at_risk.saturating_add(if is_counted { 0 } else { state.moved });
        let facts = Facts {
            has_met_peer: self.owner.has_met_peer(),
            is_closed: self.view.own_flag() == Some(Flag::Closed),
            expects_finality: self.owner.expects_finality(send),
            has_road: self.owner.has_road(),
            is_counted,
            caught_up: self.view.is_caught_up(),
            may_have_claimed: may_lack_blocks && !state.claimed,
            may_have_refunded: self.may_have_refunded(),
            equivocation: self.view.is_disputed(),
            // Spending a payment's money does not make that payment any safer.
            at_risk: at_risk.max(state.moved),
            lacks_a_sale: !self.unknown_sales.is_empty(),
            has_lost_warnings: self.has_lost_warnings,
            is_after_last_day: self.is_after_last_day(send, state),
            limit: self.limit.cents,
        };
        let advice = facts.advise(state, trace.funds.origin, trace.check);
        // A till counts an earlier sale as accepted, so that answer takes the place of no other.
        if advice == Advice::Accept && state.stage() == Stage::Final && self.owner.is_earlier_sale(&*self.view, send) {
            return (trace, Advice::Earlier);
        }
        (trace, advice)
    }

    fn is_after_last_day(&self, send: &BlockId, state: &State) -> bool {
        let Some((end, agency)) = self.end_of_selling else { return false };
        if [send.account, self.owner.address()].contains(&agency) {
            return false;
        }
        match self.owner.arrived(send) {
            Some(arrived) => arrived.minute.is_none_or(|minute| minute >= end),
            None => !state.claimed,
        }
    }

    fn money(&self) -> Money {
        let money = self.history().money();
        let for_good = money.lost_for_good;
        let known = (self.limit.written_off - self.possible_written_off).min(for_good.known);
        let possible = self.possible_written_off.min(for_good.possible);
        Money {
            lost: money.lost - known,
            may_have_lost: money.may_have_lost - possible,
            lost_for_good: LostCents { known: for_good.known - known, possible: for_good.possible - possible },
            at_risk: money.at_risk.saturating_sub(known).saturating_sub(possible),
            ..money
        }
    }
}

/// Whether only the owner's word would have a payment with this trace claimed now. A pending check ends within seconds,
/// and she cannot force the claim of a payment that she may have claimed before.
fn is_owners_choice(trace: &Trace) -> bool {
    !is_safe_to_claim(trace) && !matches!(trace.check, Check::Pending | Check::MaybeClaimed)
}
