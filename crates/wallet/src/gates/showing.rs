//! What a device may say while it may know less than it did before its start. That a payment is final may always be said.

/// How far a device has got back what it may have known before its start.
#[derive(Debug, Clone, Copy)]
pub struct Recovery {
    /// The owner has been ready to sign since the start, and does not know that her store lacks a block of hers.
    pub has_compared_chain: bool,
    /// The device lacks checkpoints, or proofs, by which it may have shown payments as final.
    pub lacks_earlier_finality: bool,
    /// It has changed between full node and light wallet, and does not yet know all that it did before.
    pub is_behind_other_role: bool,
    /// A receive of the owner's has come back without its money.
    pub awaits_income: bool,
}

/// What a device knows of one payment that it holds, and does not hold to be final.
#[derive(Debug, Clone, Copy, Default)]
pub struct PaymentFacts {
    /// It was final before the change of role.
    pub was_final_in_other_role: bool,
    /// It is `waiting`, perhaps only for want of what a lost disk had.
    pub may_have_been_decided: bool,
    /// A new ledger key has voided its proof.
    pub has_voided_proof: bool,
    /// It may have been shown as final under a checkpoint or a named winner that is now void.
    pub may_have_been_reopened: bool,
    /// A node has called it final, and the proof of that has not come.
    pub is_unproved_final: bool,
}

/// What a client would be told.
#[derive(Debug, Clone, Copy)]
pub enum Disclosure {
    /// That a payment is unknown.
    Absent,
    /// How much the owner has.
    Balance,
    /// That this payment is not final.
    Provisional(PaymentFacts),
    /// That, and its verdict too.
    Verdict {
        /// The payment.
        payment: PaymentFacts,
        /// It is only confirmed, and a lost disk may have had its proof.
        has_lost_proof: bool,
        /// The owner's account is closed, so the device will never hear how it ends.
        has_lost_touch: bool,
    },
}

/// Whether a disclosure may be made.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Showing {
    /// It may.
    Yes,
    /// It may if the payment has come since the owner became ready, so that trade goes on. Finding that out may take a walk
    /// along the payer's chain, so it is left to the caller.
    IfPaymentIsNew,
    /// It may not.
    No(Withheld),
}

/// Why a disclosure may not be made.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Withheld {
    /// The disk may be an old one.
    ChainNotCompared,
    /// More may have been shown as final than the device now knows to be.
    FinalityMissing,
    /// The owner was told of money that the device now knows nothing of.
    IncomeMissing,
    /// The payment's proof is void or lost.
    ProofMissing,
    /// A closing may have rejected the payment.
    OutOfTouch,
}

/// Whether a device may make this disclosure.
pub fn may_show(recovery: Recovery, disclosure: Disclosure) -> Showing {
    if !recovery.has_compared_chain {
        return Showing::No(Withheld::ChainNotCompared);
    }
    let is_behind = recovery.lacks_earlier_finality || recovery.is_behind_other_role;
    let payment = match disclosure {
        Disclosure::Absent | Disclosure::Balance if is_behind => return Showing::No(Withheld::FinalityMissing),
        Disclosure::Balance if recovery.awaits_income => return Showing::No(Withheld::IncomeMissing),
        // A receive names its send, so the payment of a missing income is never taken for absent.
        Disclosure::Absent | Disclosure::Balance => return Showing::Yes,
        Disclosure::Verdict { has_lost_proof: true, .. } => return Showing::No(Withheld::ProofMissing),
        Disclosure::Verdict { has_lost_touch: true, .. } => return Showing::No(Withheld::OutOfTouch),
        Disclosure::Provisional(payment) | Disclosure::Verdict { payment, .. } => payment,
    };
    if recovery.is_behind_other_role && payment.was_final_in_other_role {
        return Showing::No(Withheld::FinalityMissing);
    }
    if payment.may_have_been_decided {
        return Showing::No(Withheld::IncomeMissing);
    }
    if payment.has_voided_proof {
        return Showing::No(Withheld::ProofMissing);
    }
    if is_behind || payment.may_have_been_reopened || payment.is_unproved_final {
        return Showing::IfPaymentIsNew;
    }
    Showing::Yes
}

#[cfg(test)]
mod tests {
    use Showing::{IfPaymentIsNew, No, Yes};
    use Withheld::{ChainNotCompared, FinalityMissing, IncomeMissing, OutOfTouch, ProofMissing};

    use super::*;

    const LEVEL: Recovery = Recovery {
        has_compared_chain: true,
        lacks_earlier_finality: false,
        is_behind_other_role: false,
        awaits_income: false,
    };
    const JUST_STARTED: Recovery = Recovery { has_compared_chain: false, ..LEVEL };
    const OLD_DISK: Recovery = Recovery { lacks_earlier_finality: true, ..LEVEL };
    const NEW_ROLE: Recovery = Recovery { is_behind_other_role: true, ..LEVEL };
    const LOST_INCOME: Recovery = Recovery { awaits_income: true, ..LEVEL };

    fn verdict(payment: PaymentFacts) -> Disclosure {
        Disclosure::Verdict { payment, has_lost_proof: false, has_lost_touch: false }
    }

    #[test]
    fn device_says_no_more_than_it_has_recovered() {
        #[rustfmt::skip]
        let cases = [
            //             absent                balance               provisional
            (LEVEL,        Yes,                  Yes,                  Yes),
            (JUST_STARTED, No(ChainNotCompared), No(ChainNotCompared), No(ChainNotCompared)),
            (OLD_DISK,     No(FinalityMissing),  No(FinalityMissing),  IfPaymentIsNew),
            (NEW_ROLE,     No(FinalityMissing),  No(FinalityMissing),  IfPaymentIsNew),
            (LOST_INCOME,  Yes,                  No(IncomeMissing),    Yes),
        ];
        for (recovery, absent, balance, provisional) in cases {
            let payment = PaymentFacts::default();
            let disclosures =
                [Disclosure::Absent, Disclosure::Balance, Disclosure::Provisional(payment), verdict(payment)];
            let answers = disclosures.map(|disclosure| may_show(recovery, disclosure));
            assert_eq!(answers, [absent, balance, provisional, provisional], "{recovery:?}");
        }
    }

    #[test]
    fn payment_that_may_have_been_final_is_not_called_provisional() {
        let plain = PaymentFacts::default();
        #[rustfmt::skip]
        let cases = [
            (NEW_ROLE,    PaymentFacts { was_final_in_other_role: true, ..plain }, No(FinalityMissing)),
            (LEVEL,       PaymentFacts { was_final_in_other_role: true, ..plain }, Yes),
            (LOST_INCOME, PaymentFacts { may_have_been_decided: true, ..plain },   No(IncomeMissing)),
            (LEVEL,       PaymentFacts { has_voided_proof: true, ..plain },        No(ProofMissing)),
            (OLD_DISK,    PaymentFacts { has_voided_proof: true, ..plain },        No(ProofMissing)),
            (LEVEL,       PaymentFacts { may_have_been_reopened: true, ..plain },  IfPaymentIsNew),
            (LEVEL,       PaymentFacts { is_unproved_final: true, ..plain },       IfPaymentIsNew),
        ];
        for (recovery, payment, expected) in cases {
            for disclosure in [Disclosure::Provisional(payment), verdict(payment)] {
                assert_eq!(may_show(recovery, disclosure), expected, "{recovery:?} {disclosure:?}");
            }
        }
    }

    #[test]
    fn verdict_is_withheld_after_a_lost_proof_or_a_closing() {
        for (has_lost_proof, has_lost_touch, reason) in [(true, false, ProofMissing), (false, true, OutOfTouch)] {
            let disclosure = Disclosure::Verdict { payment: PaymentFacts::default(), has_lost_proof, has_lost_touch };
            assert_eq!(may_show(LEVEL, disclosure), No(reason));
        }
    }
}
