//! The stallholder's question: may I hand over the goods?
//!
//! [`Facts::advise`] is the only place that answers it, for full nodes and light wallets alike. Whatever counts against a
//! payment in those facts is durable, so no timer, restart or broken link improves the answer.

mod doubts;
mod waits;

pub(crate) use doubts::Doubts;
pub use doubts::{BacklogDoubts, Basis, Doubt, RejectedBy, Warnings};
use kestrel_lattice::Verdict;
pub(crate) use waits::Waits;
pub use waits::{FinalityWait, Nearby, Reach};

use crate::Check;
use crate::history::{Stage, State};
use crate::provenance::Origin;

/// The answer, for one payment to her.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Advice {
    /// It is final; or it is saved, its money depends on no flagged account, and it is within her limit.
    Accept,
    /// This device cannot judge it yet.
    Wait,
    /// It counts for now, but there is a reason to wait until it is final. Or else the programme has ended.
    Risky,
    /// It is rejected.
    Refuse,
    /// It is final, and she claimed it on this disk before the present store listed it. It is safe, and buys nothing now.
    Earlier,
}

/// What bears on the answer, beside the payment itself.
#[derive(Debug, Clone, Copy)]
pub struct Facts {
    /// If this device has not caught up, its not knowing of a cheat means nothing.
    pub caught_up: bool,
    /// Until a peer has answered, the disk may be an old one from before this payment was rejected.
    pub has_met_peer: bool,
    /// Her own account is closed. Nobody answers its checks or tells it of rivals, even with the ledger in reach.
    pub is_closed: bool,
    /// The device has just started or lacks blocks of hers, so an old disk may have forgotten her claim of this payment.
    pub may_have_claimed: bool,
    /// A block that she has signed has not come back, and may be this sale's refund.
    pub may_have_refunded: bool,
    /// The ledger has signed two checkpoints with one number, so not even a final payment is sure.
    pub equivocation: bool,
    /// The payment is new, and the ledger may well decide it within seconds.
    pub expects_finality: bool,
    /// A neighbour claims a way to the ledger now. A payer's newer leaf may then only have outrun the proof of her payment.
    pub has_road: bool,
    /// Only what is counted uses up her limit, so two payments that are not could each be accepted within it.
    pub is_counted: bool,
    /// See [`crate::history::Money::at_risk`]. It includes this payment.
    pub at_risk: u64,
    /// A receive has come back to an old disk without its send, so `at_risk` lacks a sale of unknown size.
    pub lacks_a_sale: bool,
    /// The last run ended on a full disk, and may have known of something against this payment or its payer.
    pub has_lost_warnings: bool,
    /// It arrived after the last day for selling in the agency's notice, so even if it is final, nobody may cash it.
    pub is_after_last_day: bool,
    /// How much of that she will bear.
    pub limit: u64,
}

impl Facts {
    /// `origin` is that of the payment's money. The answer is never [`Advice::Accept`] for want of knowing better.
    pub fn advise(&self, payment: &State, origin: Origin, check: Check) -> Advice {
        let stage = payment.stage();
        if stage == Stage::Rejected {
            return Advice::Refuse;
        }
        if self.equivocation || self.is_after_last_day || check == Check::MaybeClaimed {
            return Advice::Risky;
        }
        if stage == Stage::Final {
            return if self.may_have_claimed || self.may_have_refunded { Advice::Wait } else { Advice::Accept };
        }
        if payment.payer_flag.is_some() || matches!(origin, Origin::Flagged(_)) || check == Check::Failed {
            return Advice::Risky;
        }
        if stage == Stage::Sending || payment.status.verdict == Verdict::Waiting || !self.caught_up {
            return Advice::Wait;
        }
        if origin == Origin::Disputed && check != Check::Unanswered {
            return Advice::Wait;
        }
        if self.at_risk > self.limit {
            return Advice::Risky;
        }
        if matches!(check, Check::Pending | Check::Delayed) || self.may_have_claimed {
            return Advice::Wait;
        }
        if check == Check::Unanswered || check == Check::Outdated && !self.has_road {
            return Advice::Risky;
        }
        // With the ledger so near, what the trace lacks is most likely on its way.
        if self.expects_finality {
            return Advice::Wait;
        }
        if check == Check::Outdated || origin == Origin::Untraced || self.lacks_a_sale || self.has_lost_warnings {
            return Advice::Risky;
        }
        if self.is_counted && self.has_met_peer && !self.is_closed { Advice::Accept } else { Advice::Wait }
    }
}
