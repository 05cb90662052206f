//! When a light wallet may sign. Its disk may be old or empty, and signing one place twice would brand its owner.
//!
//! After a restart it waits for the neighbours that it knew, who are the ones that can have seen its last blocks. A wallet
//! with no disk of its own needs a full node as well, since a true but old leaf would make it sign an old place again.

use std::collections::BTreeSet;
use std::time::Duration;

use kestrel_lattice::Address;
use kestrel_sync::{Clock, Timer};

/// The most neighbours that are remembered across a restart.
const MOST_NEIGHBOURS: usize = 32;

#[derive(Default)]
pub(crate) struct Recall {
    /// Whether a full node has told this wallet all that it knew of the owner's chain, in this run or an earlier one.
    pub is_restored: bool,
    /// Whether it was so at the start.
    pub started_restored: bool,
    /// The neighbours of the last run, until it may sign, and from then on those of this run.
    pub neighbours: BTreeSet<Address>,
    /// Those who have answered since the start, and had nothing that it lacks.
    agreed: BTreeSet<Address>,
    /// When it first had all that it needs, but for the other neighbours' word.
    confirmed_at: Option<Duration>,
    pub is_done: bool,
}

/// What one neighbour has said of the owner's account.
#[derive(Clone, Copy)]
pub(crate) struct Answer {
    pub from: Address,
    /// It has answered, and has nothing that this wallet lacks.
    pub agrees: bool,
    /// It is a full node that has caught up, or relays for one.
    pub is_confirmed: bool,
}

impl Recall {
    /// `has_fresh_leaf` is false if a neighbour has shown a state root that is much newer than the owner's leaf.
    pub fn poll(&mut self, clock: &Clock, answers: &[Answer], has_fresh_leaf: bool) {
        if self.is_done {
            return;
        }
        self.agreed.extend(answers.iter().filter(|answer| answer.agrees).map(|answer| answer.from));
        let is_confirmed = self.started_restored || answers.iter().any(|answer| answer.agrees && answer.is_confirmed);
        if is_confirmed && !self.agreed.is_empty() {
            self.confirmed_at.get_or_insert(clock.now());
        }
        let Some(confirmed_at) = self.confirmed_at else { return };
        let wait = if self.started_restored { Timer::RecallLinks } else { Timer::RecallLinksAfterLoss };
        let has_heard_all =
            self.started_restored && !self.neighbours.is_empty() && self.neighbours.is_subset(&self.agreed);
        let is_unanimous = answers.iter().all(|answer| answer.agrees) && (has_fresh_leaf || self.started_restored);
        self.is_done = (has_heard_all || clock.expired(wait, Duration::ZERO))
            && (is_unanimous || clock.expired(Timer::RecallProof, confirmed_at.max(wait.period())));
        self.is_restored |= self.is_done;
    }

    /// These neighbours are in range. Any who come may learn the owner's head, and those who have left are forgotten
    /// only when she signs a new one. Returns whether the set to remember has changed.
    pub fn note_neighbours(&mut self, mut present: BTreeSet<Address>, has_signed: bool) -> bool {
        if !has_signed || present.is_empty() {
            present.extend(&self.neighbours);
        }
        let is_news = self.is_done && present != self.neighbours && present.len() <= MOST_NEIGHBOURS;
        if is_news {
            self.neighbours = present;
        }
        is_news
    }
}
