//! How the circuits towards the ledger come to form a tree, so that few of them cross any one road.
//!
//! A full node seldom stands on another's route, so nearly every circuit would run all the way to the gateway. Instead, where
//! two meet at a relay, only that of the nearer full node goes on. The other follows it backwards, and ends at that node.
//! Nothing is announced for this, and a relay remembers nothing but its circuits. See `journal/live-circuits.md`.

use std::cmp::Reverse;

use kestrel_lattice::Address;
use serde::{Deserialize, Serialize};

use super::Leg;

/// The feed takes each level's detour twice, so a parent stands at most so many links from where the circuits meet,
const LONGEST_DETOUR: u8 = 6;
/// unless so many circuits go on from there already. Each costs the road a MAC for every push.
const MOST_PARALLEL: usize = 6;

/// A request for a circuit towards the ledger.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Join {
    /// It starts at 255, and falls by one at each link.
    pub hops_left: u8,
    /// The start of its opener's address, which decides between two that are equally near.
    pub opener: [u8; 4],
    /// Whether it is to keep to the route. Its opener asks for that after a detour has come to nothing.
    pub is_direct: bool,
}

/// A circuit that a relay has extended towards the ledger.
#[derive(Clone, Copy)]
pub(super) struct Branch {
    /// The leg on its opener's side.
    pub leg: Leg,
    pub join: Join,
    /// Whether its opener has said that it can serve others.
    pub is_serving: bool,
}

impl Join {
    /// The request that the full node with this address sends.
    pub fn new(opener: &Address, is_direct: bool) -> Self {
        Self { hops_left: u8::MAX, opener: crate::route::short(opener), is_direct }
    }

    /// The lower, the nearer its opener is to this relay, and so to the ledger.
    fn rank(self) -> impl Ord {
        (Reverse(self.hops_left), self.opener)
    }
}

impl Branch {
    /// Whether the other circuit should end at this one's opener. Two that share a link have met at an earlier relay.
    pub fn can_serve(&self, other: &Self) -> bool {
        let meet_here = self.leg.peer != other.leg.peer && self.join.opener != other.join.opener;
        self.is_serving && meet_here && self.join.rank() < other.join.rank()
    }

    /// Whether its opener is only a short detour from this relay.
    pub fn is_near(&self) -> bool {
        u8::MAX - self.join.hops_left < LONGEST_DETOUR
    }

    /// The branch that this new one should follow backwards, if any.
    pub fn parent(&self, branches: impl Iterator<Item = Self>) -> Option<Self> {
        if self.join.is_direct {
            return None;
        }
        let branches = Vec::from_iter(branches);
        let nearest =
            branches.iter().filter(|branch| branch.can_serve(self)).min_by_key(|branch| branch.join.rank())?;
        if nearest.is_near() || branches.len() >= MOST_PARALLEL { Some(*nearest) } else { None }
    }
}
