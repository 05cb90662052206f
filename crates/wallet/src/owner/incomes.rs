//! When each payment to the owner reached this disk, which request it has answered, and whether a screen has told her to
//! hand over goods for it.
//!
//! All are entries of her wallet log, so a restart, a change of role or another browser does not change the answer.
//! A payment with no arrival was already claimed when this log first saw it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use kestrel_lattice::{BlockId, Hash};
use serde::{Deserialize, Serialize};

use super::Owner;
use crate::note::RequestName;
use crate::{Listing, LogEntry, View};

/// How a payment to the owner first reached this disk.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Arrived {
    /// Counts arrivals from 0, across restarts.
    pub number: u64,
    /// This device's clock, in minutes since 1970, if it had been told the time.
    pub minute: Option<u32>,
    /// Whether the wallet was catching up. A payment from before a lost disk would come back then.
    pub was_catching_up: bool,
}

impl Arrived {
    /// Its minute, unless a lost disk may have had the payment long before.
    pub fn date(&self) -> Option<u32> {
        if self.was_catching_up { None } else { self.minute }
    }
}

/// The answer that a screen has shown for a payment, after which the owner may have handed over the goods.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Served {
    /// The hash of the key that the screen has chosen.
    pub screen: Hash,
    /// This device's clock, in minutes since 1970, if it is known when that was.
    pub minute: Option<u32>,
    /// Whether the answer was only "Risky".
    pub was_risky: bool,
}

#[derive(Default)]
pub(super) struct Incomes {
    arrived: BTreeMap<BlockId, Arrived>,
    /// Those that the wallet log lacks.
    unlogged: BTreeSet<BlockId>,
    next_number: u64,
    served: BTreeMap<BlockId, Served>,
    answered: BTreeMap<BlockId, RequestName>,
}

impl Incomes {
    pub fn record_arrival(&mut self, send: BlockId, arrived: Arrived) {
        self.next_number = self.next_number.max(arrived.number + 1);
        self.arrived.insert(send, arrived);
        self.unlogged.remove(&send);
    }

    pub fn record_served(&mut self, send: BlockId, served: Served) {
        self.served.insert(send, served);
    }

    pub fn is_served(&self, send: &BlockId) -> bool {
        self.served.contains_key(send)
    }

    pub fn record_answer(&mut self, send: BlockId, request: RequestName) {
        self.answered.insert(send, request);
    }

    pub fn unlogged(&self) -> impl Iterator<Item = LogEntry> {
        self.unlogged.iter().map(|send| LogEntry::Arrived(*send, self.arrived[send]))
    }
}

impl Owner {
    /// How a payment to her first reached this disk.
    pub fn arrived(&self, send: &BlockId) -> Option<Arrived> {
        self.incomes.arrived.get(send).copied()
    }

    /// The payments that reached her as news in these minutes of her device's clock.
    pub(crate) fn arrivals_in(&self, minutes: Range<u32>) -> impl Iterator<Item = &BlockId> {
        let is_within = move |arrived: &Arrived| arrived.date().is_some_and(|minute| minutes.contains(&minute));
        self.incomes.arrived.iter().filter(move |(_, arrived)| is_within(arrived)).map(|(send, _)| send)
    }

    /// The number of the next arrival.
    pub fn next_arrival(&self) -> u64 {
        self.incomes.next_number
    }

    /// The payments whose arrivals have this number or a later one.
    pub fn arrivals_from(&self, number: u64) -> impl Iterator<Item = &BlockId> {
        self.incomes.arrived.iter().filter(move |(_, arrived)| arrived.number >= number).map(|(send, _)| send)
    }

    /// The last answer that a screen has recorded for a payment to her.
    pub fn served(&self, send: &BlockId) -> Option<Served> {
        self.incomes.served.get(send).copied()
    }

    /// The request that each payment to her has answered.
    pub fn answers(&self) -> &BTreeMap<BlockId, RequestName> {
        &self.incomes.answered
    }

    /// Whether a send is her own, or her wallet log says that it has reached her. No store has a say in that.
    pub fn has_logged_payment(&self, send: &BlockId) -> bool {
        send.account == self.address || self.arrived(send).is_some() || self.own_claims.rank(send).is_some()
    }

    /// Takes note of the sends that arrive now. [`Owner::unlogged_for_advice`] then has their entries.
    pub fn note_arrivals(&mut self, view: &dyn View, sends: &[BlockId], minute: Option<u32>, was_catching_up: bool) {
        for &send in sends {
            let is_known = self.incomes.arrived.contains_key(&send) || self.own_claims.rank(&send).is_some();
            if !is_known && view.payment(&send).is_some_and(|payment| payment.is_unclaimed_income(&self.address)) {
                self.incomes.record_arrival(send, Arrived { number: self.next_arrival(), minute, was_catching_up });
                self.incomes.unlogged.insert(send);
            }
        }
    }

    /// The sends in a listing that may be arrivals. Some move nothing, and so never come up to be claimed.
    pub fn unclaimed_incomes(&self, view: &dyn View, listing: &Listing) -> Vec<BlockId> {
        let is_unclaimed = |number: &u32| view.listed(*number).is_some_and(|it| it.is_unclaimed_income(&self.address));
        let numbers = listing.payments.iter().map(|(number, _)| *number).filter(is_unclaimed);
        numbers.map(|number| view.id_of(number)).collect()
    }

    /// Forgets the arrivals of the payments that she has neither claimed nor served, and that her store has dropped.
    /// A cheat can send her any number of those. The latest stays, so that no number is used twice.
    pub fn forget_dropped_arrivals(&mut self, view: &dyn View) {
        let Incomes { arrived, unlogged, next_number, served, .. } = &mut self.incomes;
        arrived.retain(|send, arrived| {
            let has_mattered = self.own_claims.rank(send).is_some() || served.contains_key(send);
            has_mattered || arrived.number + 1 == *next_number || view.payment(send).is_some()
        });
        unlogged.retain(|send| arrived.contains_key(send));
    }
}
