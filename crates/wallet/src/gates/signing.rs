//! Whether the owner may sign. `readiness.rs` gathers the answers and keeps the times.

use crate::Readiness;

/// What an owner knows of the end of her chain.
#[derive(Debug, Clone, Copy)]
pub struct ChainFacts {
    /// Her device has lost the chain, and the ledger has not said since where that ends.
    pub is_lost: bool,
    /// Her store has a new head that she may not have signed.
    pub is_head_unproved: bool,
    /// A block that she had forgotten has become her head since she last signed.
    pub is_overtaken: bool,
    /// Her store has all that some peer had of her account.
    pub is_store_caught_up: bool,
    /// She knows of a block of hers that her store lacks, or lacks the signature of her last.
    pub lacks_own_block: bool,
    /// How far the comparison with her peers has got.
    pub peers: Peers,
    /// A route has appeared since that comparison. It has not answered, and has not had its time.
    pub awaits_new_route: bool,
    /// Her wait for a ledger whose heartbeats she hears.
    pub ledger: LedgerAnswer,
}

/// How far an owner has compared her chain with what her peers hold of it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Peers {
    /// None that could be expected to know has agreed.
    Asking,
    /// One has, and others are still awaited.
    Listening,
    /// All have answered, or have had their time.
    Compared,
}

/// Whether an owner waits for the ledger's answer because heartbeats prove that it could give one.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum LedgerAnswer {
    /// It has answered, or is not heard, or she has overruled the wait.
    NotAwaited,
    /// It is heard and has not answered.
    Awaited,
    /// That has lasted so long that she may overrule it.
    Overdue,
}

/// Whether she may sign, or else the first thing that she waits for.
pub fn may_sign(chain: ChainFacts) -> Readiness {
    if chain.is_head_unproved {
        return Readiness::AwaitingLedger;
    }
    if chain.is_overtaken {
        return Readiness::Asking;
    }
    if chain.is_lost {
        return Readiness::AwaitingLedger;
    }
    // A new ledger key sets a light wallet back at once, and an order may come before the comparison is started again.
    if !chain.is_store_caught_up {
        return Readiness::Asking;
    }
    match chain.peers {
        Peers::Asking => Readiness::Asking,
        Peers::Listening => Readiness::Listening,
        Peers::Compared if chain.lacks_own_block => Readiness::MissingBlocks,
        Peers::Compared if chain.awaits_new_route => Readiness::Listening,
        Peers::Compared => match chain.ledger {
            LedgerAnswer::Awaited => Readiness::Listening,
            LedgerAnswer::Overdue => Readiness::AwaitingLedger,
            LedgerAnswer::NotAwaited => Readiness::Ready,
        },
    }
}

#[cfg(test)]
mod tests {
    use Readiness::{Asking, AwaitingLedger, Listening, MissingBlocks, Ready};

    use super::*;

    const SOUND: ChainFacts = ChainFacts {
        is_lost: false,
        is_head_unproved: false,
        is_overtaken: false,
        is_store_caught_up: true,
        lacks_own_block: false,
        peers: Peers::Compared,
        awaits_new_route: false,
        ledger: LedgerAnswer::NotAwaited,
    };

    #[test]
    fn owner_waits_for_the_first_thing_that_she_lacks() {
        let overdue = ChainFacts { ledger: LedgerAnswer::Overdue, ..SOUND };
        let lacking = ChainFacts { lacks_own_block: true, ..SOUND };
        let overtaken = ChainFacts { is_overtaken: true, ..SOUND };
        let lost = ChainFacts { is_lost: true, ..SOUND };
        #[rustfmt::skip]
        let cases = [
            ("nothing is lacking",                   SOUND,                                                  Ready),
            ("no peer has agreed",                   ChainFacts { peers: Peers::Asking, ..SOUND },           Asking),
            ("other peers are awaited",              ChainFacts { peers: Peers::Listening, ..SOUND },        Listening),
            ("an empty disk, whatever peers say",    lost,                                                   AwaitingLedger),
            ("an empty disk, not yet restored",      ChainFacts { is_store_caught_up: false, ..lost },       AwaitingLedger),
            ("a new ledger key has set her back",    ChainFacts { is_store_caught_up: false, ..SOUND },      Asking),
            ("a later block is known",               lacking,                                                MissingBlocks),
            ("peers may still bring that block",     ChainFacts { peers: Peers::Listening, ..lacking },      Listening),
            ("that block goes before a new route",   ChainFacts { awaits_new_route: true, ..lacking },       MissingBlocks),
            ("that block goes before the ledger",    ChainFacts { lacks_own_block: true, ..overdue },        MissingBlocks),
            ("her head may be a forgery",            ChainFacts { is_head_unproved: true, ..SOUND },         AwaitingLedger),
            ("a forgotten branch has overtaken her", overtaken,                                              Asking),
            ("that branch may be a forgery",         ChainFacts { is_head_unproved: true, ..overtaken },     AwaitingLedger),
            ("a new route has not answered",         ChainFacts { awaits_new_route: true, ..SOUND },         Listening),
            ("the ledger is heard",                  ChainFacts { ledger: LedgerAnswer::Awaited, ..SOUND },  Listening),
            ("the ledger has long been heard",       overdue,                                                AwaitingLedger),
            ("a new route may bring its answer",     ChainFacts { awaits_new_route: true, ..overdue },       Listening),
        ];
        for (case, chain, expected) in cases {
            assert_eq!(may_sign(chain), expected, "{case}");
        }
    }
}
