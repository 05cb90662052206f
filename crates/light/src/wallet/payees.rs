//! Whether an address that the owner is about to pay is enrolled. A light wallet does not know every account, so it pays
//! any address unless a certified node next to it says no.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kestrel_lattice::Address;
use kestrel_sync::{Clock, Timer};

/// So many enrolled payees are remembered.
const MOST_ENROLLED: usize = 4096;

#[derive(Default)]
pub(super) struct Payees {
    enrolled: BTreeSet<Address>,
    /// The others that she has lately tried to pay, and when she first did.
    recent: BTreeMap<Address, (Lookup, Duration)>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Lookup {
    Unanswered,
    TimedOut,
    NotEnrolled,
}

impl Payees {
    /// Begins to ask, unless it knows or has just asked.
    pub fn look_up(&mut self, clock: &Clock, payee: Address) {
        self.poll(clock);
        if !self.enrolled.contains(&payee) {
            self.recent.entry(payee).or_insert((Lookup::Unanswered, clock.now()));
        }
    }

    /// None while it is asking.
    pub fn may_pay(&self, payee: &Address) -> Option<bool> {
        match self.recent.get(payee) {
            Some((Lookup::Unanswered, _)) => None,
            Some((Lookup::NotEnrolled, _)) => Some(false),
            Some((Lookup::TimedOut, _)) | None => Some(true),
        }
    }

    pub fn unanswered(&self) -> impl Iterator<Item = Address> {
        self.recent.iter().filter(|(_, (lookup, _))| *lookup == Lookup::Unanswered).map(|(payee, _)| *payee)
    }

    /// Only a certified node's "no" counts.
    pub fn hear(&mut self, payee: Address, is_enrolled: bool, is_certified: bool) {
        if is_certified && !is_enrolled {
            self.recent.entry(payee).and_modify(|(lookup, _)| *lookup = Lookup::NotEnrolled);
            return;
        }
        if !is_certified {
            self.recent.entry(payee).and_modify(|(lookup, _)| *lookup = Lookup::TimedOut);
            return;
        }
        if self.enrolled.len() == MOST_ENROLLED {
            self.enrolled.clear();
        }
        self.recent.remove(&payee);
        self.enrolled.insert(payee);
    }

    pub fn poll(&mut self, clock: &Clock) {
        self.recent.retain(|_, (_, since)| clock.now() < *since + Timer::PayeeAnswer.period());
        for (lookup, since) in self.recent.values_mut() {
            if *lookup == Lookup::Unanswered && clock.expired(Timer::PayeeRequest, *since) {
                *lookup = Lookup::TimedOut;
            }
        }
    }
}
