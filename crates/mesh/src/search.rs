//! How far an ask may spread.
//!
//! **Invariant.** Only the asker can begin a round. Her ask names the end of a hash chain, and each round reveals the preimage
//! of the last. A liar can claim no more radius than the round allows, and cannot take away what an honest neighbour gives.

use serde::{Deserialize, Serialize};

use crate::{Ask, Kind};

/// One link of the hash chain.
pub type Key = [u8; 16];

/// The radius of each round. Later rounds keep the last.
const RADII: [u8; 5] = [0, 1, 4, 16, 64];
const LOST_CHAIN_RADIUS: u8 = 16;
/// The first round with the greatest radius.
pub(crate) const WIDEST_ROUND: u8 = 4;
/// From this round on, an ask goes past a node that only holds it, and each round renews it wherever it has been.
pub(crate) const INSISTING_ROUND: u8 = 5;
pub(crate) const LAST_ROUND: u8 = 32;

/// A round of an ask, at one device.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Search {
    /// It is 0 until the asker widens.
    pub round: u8,
    /// Hashed `round` times, it gives the ask's anchor.
    pub key: Key,
    /// For how many more links every neighbour gets a copy. After those, the ask goes only towards a node.
    pub radius: u8,
}

impl Search {
    /// A round at the asker, who knows the start of the chain.
    pub(crate) fn begin(kind: Kind, secret: Key, round: u8) -> Self {
        Self { round, key: hash(secret, LAST_ROUND - round), radius: radius(kind, round) }
    }

    /// What is known of an ask before any neighbour's word.
    pub(crate) fn unwidened(ask: &Ask) -> Self {
        Self { round: 0, key: ask.anchor, radius: 0 }
    }

    /// Takes in a neighbour's word, as far as that is proved.
    pub(crate) fn merge(&mut self, kind: Kind, theirs: Self) {
        if theirs.round > self.round {
            if theirs.round > LAST_ROUND || hash(theirs.key, theirs.round - self.round) != self.key {
                return;
            }
            (self.round, self.key) = (theirs.round, theirs.key);
        }
        self.radius = self.radius.max(theirs.radius.min(radius(kind, theirs.round).saturating_sub(1)));
    }

    pub(crate) fn insists(self) -> bool {
        self.round >= INSISTING_ROUND
    }
}

fn radius(kind: Kind, round: u8) -> u8 {
    if kind == Kind::LostChain { LOST_CHAIN_RADIUS } else { RADII[usize::from(round.min(WIDEST_ROUND))] }
}

fn hash(mut key: Key, times: u8) -> Key {
    for _ in 0..times {
        let hash = blake3::hash(&key);
        key = std::array::from_fn(|index| hash.as_bytes()[index]);
    }
    key
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_neighbour_can_claim_no_round_or_radius_that_the_asker_has_not_revealed() {
        let round = |round| Search::begin(Kind::Check, [7; 16], round);
        let mut search = round(0);
        search.merge(Kind::Check, Search { radius: 64, ..round(0) });
        search.merge(Kind::Check, Search { round: 4, ..round(2) });
        search.merge(Kind::Check, Search { round: u8::MAX, ..round(2) });
        assert_eq!(search, round(0));
        search.merge(Kind::Check, Search { radius: 64, ..round(2) });
        assert_eq!((search.round, search.radius), (2, 3));
        search.merge(Kind::Check, Search { radius: 0, ..round(3) });
        assert_eq!((search.round, search.radius), (3, 3));
    }
}
