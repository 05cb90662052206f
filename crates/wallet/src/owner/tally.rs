//! Which of the owner's lost sends with one payee and amount are still to be paid.
//!
//! Tags say which sends were for one order. The owner can only say how many purchases she made, so her answer may repay the loser
//! that was retried, and leave another. That is right in sum. So a payment that repeats an order is *spare*, and counts for any
//! other order at its price. The wallet repays unasked only if no payment can be spare.

use kestrel_lattice::debts::lost::{PaidOrders, Rival};
use kestrel_lattice::{BlockId, Discharge};

/// How the orders of two sends compare, the likeliest retry first.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Likeness {
    Same,
    Unknown,
    /// Her client made two orders. She may still say that they were for one purchase.
    OtherKey,
    /// The payee asked for two payments.
    OtherRequest,
}

/// What the wallet knows of the orders, beside the blocks.
pub(super) trait Evidence {
    fn compare(&mut self, one: &BlockId, other: &BlockId) -> Likeness;
    /// Whether nothing is known of a send's order.
    fn is_blank(&mut self, send: &BlockId) -> bool;
    /// Whether the owner has said that a loser was no further purchase.
    fn is_declined(&self, loser: &BlockId) -> bool;
    /// Whether an earlier version signed the winner. That took it for a retry and asked the owner, and the upgrade changes neither.
    fn predates_tags(&self, retry: &Rival) -> bool;
}

/// What becomes of a loser that nothing repays.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Finding {
    Unpaid,
    /// Only the owner, or more tags, can tell.
    Doubtful,
    Discharged,
    ToDischarge(Discharge),
}

/// The conclusion for one payee and amount.
pub(super) struct Findings {
    /// One for each loser, in order.
    pub losers: Vec<Finding>,
    /// Whether the tags prove that each discharged loser's order has a payment.
    pub are_discharges_proved: bool,
}

/// Judges the unrepaid losers with one payee and amount. `orders` takes in the discharges that are to be signed.
pub(super) fn judge(losers: &[BlockId], orders: &mut PaidOrders, evidence: &mut impl Evidence) -> Findings {
    let mut findings = vec![Finding::Unpaid; losers.len()];
    merge_retried_waivers(&losers[0], orders, evidence);
    let may_be_paid = |loser| orders.state(loser).retry().is_some() || orders.rivals(loser).any(|it| !it.is_taken);
    if !losers.iter().any(may_be_paid) {
        return Findings { losers: findings, are_discharges_proved: true };
    }
    let (discharged, open): (Vec<_>, Vec<_>) =
        losers.iter().enumerate().partition(|(_, loser)| orders.state(loser).retry().is_some());
    let mut tally = Tally::new(&losers[0], orders, evidence);
    for (index, loser) in open {
        findings[index] = tally.judge_open(loser);
    }
    for (index, loser) in discharged {
        findings[index] = tally.judge_discharged(loser);
    }
    Findings { losers: findings, are_discharges_proved: tally.fewest_spare >= 0 }
}

/// A payee may waive a loser just because its retry has paid her. If the tags show that, the waiver is no further payment.
fn merge_retried_waivers(loser: &BlockId, orders: &mut PaidOrders, evidence: &mut impl Evidence) {
    for waived in orders.waived_like(loser) {
        let is_retry = |rival: &Rival| !rival.is_taken && evidence.compare(&waived, &rival.send) == Likeness::Same;
        let retry = orders.rivals(&waived).find(is_retry);
        if let Some(retry) = retry {
            orders.merge_waived(&waived, &retry);
        }
    }
}

struct Tally<'a, E> {
    orders: &'a mut PaidOrders,
    evidence: &'a mut E,
    /// The bounds of the payments less the orders that count as paid. That is negative after a false discharge.
    fewest_spare: i64,
    most_spare: i64,
    /// How many of the repayments that are yet to be signed may be spare.
    coming_spare: i64,
    /// The sequence number of the last repayment that may repeat an order. It cannot have been meant for a later fork.
    last_repeat: Option<u32>,
    /// The discharged losers whose own orders no winner pays, each with its closest likeness to one that is paid.
    unmatched: Vec<(BlockId, Likeness)>,
}

impl<'a, E: Evidence> Tally<'a, E> {
    /// Counts what the winners have settled at the price of this loser.
    fn new(loser: &BlockId, orders: &'a mut PaidOrders, evidence: &'a mut E) -> Self {
        let settled = orders.settled_like(loser);
        let (fewest_spare, most_spare, coming_spare, last_repeat, unmatched) = Default::default();
        let mut tally = Self { orders, evidence, fewest_spare, most_spare, coming_spare, last_repeat, unmatched };
        for (send, paid_from) in settled.repaid {
            let closest = tally.closest_paid(&send, paid_from);
            if closest <= Likeness::Unknown {
                tally.fewest_spare += i64::from(closest == Likeness::Same);
                tally.most_spare += 1;
                tally.last_repeat = Some(paid_from);
            }
        }
        for send in settled.discharged {
            let closest = tally.closest(&send);
            tally.count_discharge(send, closest);
        }
        tally
    }

    fn judge_open(&mut self, loser: &BlockId) -> Finding {
        let closest = self.closest(loser);
        let free = self.orders.rivals(loser).filter(|rival| !rival.is_taken);
        let Some(retry) = free.min_by_key(|rival| self.evidence.compare(loser, &rival.send)) else {
            self.coming_spare += i64::from(closest <= Likeness::Unknown);
            return Finding::Unpaid;
        };
        let follows_fork = self.orders.rivals(loser).any(|rival| Some(rival.paid_from) == self.last_repeat);
        let (has_spare, may_have_spare) = (follows_fork && self.fewest_spare > 0, follows_fork && self.most_spare > 0);
        let is_doubtful = closest == Likeness::Unknown || may_have_spare;
        let is_declined = self.evidence.is_declined(loser) && (is_doubtful || closest == Likeness::OtherKey);
        let is_presumed = is_doubtful && self.evidence.predates_tags(&retry);
        if closest == Likeness::Same || has_spare || is_declined || is_presumed {
            let discharge = Discharge { loser: *loser, retry: retry.paid_from };
            self.orders.discharge(discharge);
            self.count_discharge(*loser, closest);
            return Finding::ToDischarge(discharge);
        }
        if is_doubtful { Finding::Doubtful } else { Finding::Unpaid }
    }

    /// Only another request overrides a discharge, and only while payments are surely too few.
    fn judge_discharged(&mut self, loser: &BlockId) -> Finding {
        if self.most_spare + self.coming_spare < 0 && self.unmatched.contains(&(*loser, Likeness::OtherRequest)) {
            self.coming_spare += 1;
            return Finding::Unpaid;
        }
        Finding::Discharged
    }

    fn count_discharge(&mut self, loser: BlockId, closest: Likeness) {
        self.fewest_spare -= i64::from(closest != Likeness::Same);
        self.most_spare -= i64::from(closest == Likeness::OtherRequest);
        if closest > Likeness::Unknown {
            self.unmatched.push((loser, closest));
        }
    }

    /// How like a loser is to the orders that count as paid.
    fn closest(&mut self, loser: &BlockId) -> Likeness {
        let paid = self.closest_paid(loser, u32::MAX);
        self.unmatched.iter().map(|(other, _)| self.evidence.compare(loser, other)).fold(paid, Likeness::min)
    }

    /// How like it is to those that winners pay between its fork and a sequence number.
    fn closest_paid(&mut self, loser: &BlockId, below: u32) -> Likeness {
        // She may have paid that price any number of times since, so the search ends as soon as it can.
        let best_possible = if self.evidence.is_blank(loser) { Likeness::Unknown } else { Likeness::Same };
        let mut closest = Likeness::OtherRequest;
        for rival in self.orders.rivals(loser).take_while(|rival| rival.paid_from < below) {
            let mut likeness = self.evidence.compare(loser, &rival.send);
            if self.orders.share_branch(loser, &rival.send) {
                likeness = likeness.max(Likeness::OtherKey);
            }
            closest = closest.min(likeness);
            if closest == best_possible {
                break;
            }
        }
        closest
    }
}
