//! Whose votes count, and how that changes.
//!
//! Two ledgers may begin different changes at once, and each may reach some notaries first. Neither can simply win,
//! since the other may have taken over with a notary that has since forgotten it. So configurations are partially
//! ordered, and a ledger that hears of two with no order goes on with their [`Configuration::join`], which needs a
//! quorum of every roster in either. This is reconfiguration by lattice agreement.

use std::cmp::Ordering;

use serde::{Deserialize, Serialize};

use super::Roster;

/// Whose votes count.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Configuration {
    /// Rises whenever a roster is added, so that later ballots outrank those that its notaries never saw.
    pub epoch: u64,
    /// The latest roster.
    pub roster: Roster,
    /// Present in a *joint* configuration, in which the witnesses that the roster replaces must agree as well.
    pub outgoing: Option<Outgoing>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Outgoing {
    Gateways,
    Notaries(Roster),
    /// Changes that overlapped. The rosters are oldest first.
    Several {
        has_gateways: bool,
        rosters: Vec<Roster>,
    },
}

impl Configuration {
    /// Each roster of which a quorum is needed, oldest first.
    pub fn rosters(&self) -> Vec<&Roster> {
        match &self.outgoing {
            Some(Outgoing::Several { rosters, .. }) => rosters.iter().chain([&self.roster]).collect(),
            Some(Outgoing::Notaries(outgoing)) => vec![outgoing, &self.roster],
            Some(Outgoing::Gateways) | None => vec![&self.roster],
        }
    }

    /// Whether the gateways are witnesses too.
    pub fn has_gateways(&self) -> bool {
        matches!(self.outgoing, Some(Outgoing::Gateways | Outgoing::Several { has_gateways: true, .. }))
    }

    /// The later of the two, or if they have no order, one that is later than both.
    pub fn join(&self, other: &Self) -> Self {
        if self.covers(other) {
            return self.clone();
        }
        if other.covers(self) {
            return other.clone();
        }
        let mut rosters = Vec::from_iter(self.rosters().into_iter().chain(other.rosters()).cloned());
        rosters.retain(|roster| !self.has_retired(roster) && !other.has_retired(roster));
        rosters.sort_by(Roster::cmp_age);
        rosters.dedup();
        let roster = rosters.pop().expect("neither has retired the latest roster");
        let outgoing = match (self.has_gateways() && other.has_gateways(), &rosters[..]) {
            (false, []) => None,
            (true, []) => Some(Outgoing::Gateways),
            (false, [only]) => Some(Outgoing::Notaries(only.clone())),
            (has_gateways, _) => Some(Outgoing::Several { has_gateways, rosters }),
        };
        Self { epoch: self.epoch.max(other.epoch).saturating_add(1), roster, outgoing }
    }

    /// Whether a later roster than this one has taken over.
    fn has_retired(&self, roster: &Roster) -> bool {
        !self.has_gateways() && roster.cmp_age(self.rosters()[0]).is_lt()
    }

    fn knows_all_rosters_of(&self, other: &Self) -> bool {
        other.rosters().into_iter().all(|roster| self.has_retired(roster) || self.rosters().contains(&roster))
    }

    /// Whether it has added and retired all that `other` has.
    fn covers(&self, other: &Self) -> bool {
        let has_retired_as_much =
            (other.has_gateways() || !self.has_gateways()) && !other.has_retired(self.rosters()[0]);
        let has_epoch =
            if other.knows_all_rosters_of(self) { self.epoch >= other.epoch } else { self.epoch > other.epoch };
        self.knows_all_rosters_of(other) && has_retired_as_much && has_epoch
    }
}

impl PartialOrd for Configuration {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        match (self.covers(other), other.covers(self)) {
            (true, true) => Some(Ordering::Equal),
            (true, false) => Some(Ordering::Greater),
            (false, true) => Some(Ordering::Less),
            (false, false) => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use kestrel_lattice::fixture::Fixture;
    use rand_chacha::ChaCha8Rng;
    use rand_chacha::rand_core::{RngCore, SeedableRng};

    use super::*;
    use crate::testing::roster;

    /// Any two quorums of a roster share a sound notary, so each roster is modelled as one notary that forgets nothing.
    /// Any ledger may act on any configuration that was ever made.
    #[test]
    fn configurations_that_get_a_quorum_form_one_chain_and_each_fences_those_before_it() {
        let fixture = Fixture::new(0);
        let rosters = Vec::from_iter((0..5).map(|serial| roster(&fixture, serial, [0, 1, 2, 3])));
        let mut joins_that_took_over = 0;
        for seed in 0..2000 {
            let mut random = ChaCha8Rng::seed_from_u64(seed);
            let mut below = |bound: usize| random.next_u32() as usize % bound;
            let first = |index: usize| Configuration {
                epoch: 1,
                roster: rosters[index].clone(),
                outgoing: Some(Outgoing::Gateways),
            };
            // Two ledgers may begin with different rosters of the same notaries.
            let last_first = below(2);
            let mut made = vec![first(0), first(last_first)];
            let mut stored: [Vec<Configuration>; 5] = Default::default();
            let mut with_quorum: Vec<Configuration> = Vec::new();
            for _ in 0..150 {
                let known = made[made.len() - 1 - below(made.len()).min(below(made.len()))].clone();
                let places =
                    Vec::from_iter(known.rosters().iter().map(|roster| last_first.max(roster.serial() as usize)));
                for history in stored.iter_mut().enumerate().filter(|(at, _)| places.contains(at)).map(|it| it.1) {
                    if below(3) > 0 && history.last().is_none_or(|last| known >= *last) {
                        history.push(known.clone());
                    }
                }
                let mut next = Vec::new();
                if places.iter().all(|place| stored[*place].contains(&known)) {
                    assert!(with_quorum.iter().all(|other| other.partial_cmp(&known).is_some()), "seed {seed}");
                    joins_that_took_over += usize::from(places.len() > 2);
                    with_quorum.push(known.clone());
                    next.push(Configuration { outgoing: None, ..known.clone() });
                }
                if places.iter().all(|place| stored[*place].last() == Some(&known)) {
                    let overlaps = |alone: &Configuration| known.knows_all_rosters_of(alone);
                    assert!(made.iter().filter(|it| it.outgoing.is_none()).all(overlaps), "seed {seed}");
                }
                let (appointed, other) = (&rosters[below(rosters.len())], &made[below(made.len())]);
                if known.outgoing.is_none() && appointed.serial() > known.roster.serial() {
                    let outgoing = Some(Outgoing::Notaries(known.roster.clone()));
                    next.push(Configuration { epoch: known.epoch + 1, roster: appointed.clone(), outgoing });
                }
                let join = known.join(other);
                assert!(join >= known && join >= *other && join == other.join(&known), "seed {seed}");
                for configuration in next.into_iter().chain([join]) {
                    if !made.contains(&configuration) {
                        made.push(configuration);
                    }
                }
            }
        }
        assert!(joins_that_took_over > 100);
    }
}
