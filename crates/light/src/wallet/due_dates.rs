//! The due dates of the sends to the owner. Each is kept for as long as its send is unclaimed, whatever evidence is dropped.

use std::collections::BTreeMap;

use kestrel_lattice::{Address, BlockId, Body, FORWARDING_MINUTE, Keyring};
use kestrel_proof::{PartialLattice, Verified};
use kestrel_wallet::DueDate;

use super::payments::Payments;
use super::{Entry, LightWallet, Record};

#[derive(Default)]
pub(super) struct DueDates {
    dates: BTreeMap<BlockId, u32>,
    /// See [`crate::Statement::due_by`].
    pub reported: u32,
}

impl DueDates {
    pub fn insert(&mut self, send: BlockId, date: u32) {
        self.dates.insert(send, date);
    }

    /// Takes note of an authentic send to the owner. Returns a record if its date is news.
    pub fn note_send(&mut self, send: BlockId, body: &Body) -> Option<Record> {
        let date = body.due()?;
        if self.dates.insert(send, date) == Some(date) { None } else { Some(Record::DueDate(send, date)) }
    }

    /// The same for what is held of some evidence. The log has that evidence, so it needs no record.
    pub fn note_held(&mut self, owner: Address, held: &PartialLattice, evidence: &Verified) {
        if evidence.bases().iter().any(|base| base.key().address() == owner) {
            let listed = held.leaves(&owner).flat_map(|proof| proof.leaf.unclaimed.items());
            self.dates.extend(listed.filter_map(|item| Some((item.send, item.due?))));
        }
        let is_dated_income = |body: &Body| matches!(body, Body::Send { to, due: Some(_), .. } if *to == owner);
        for run in evidence.runs().iter().map(|run| run.run()).filter(|run| run.bodies.iter().any(is_dated_income)) {
            for (id, block) in run.blocks(held.network()) {
                if is_dated_income(&block.body) && held.holds(&id) {
                    self.note_send(id, &block.body);
                }
            }
        }
    }

    /// Forgets the sends that are claimed for good or have left her history, and returns the records of the rest.
    pub fn compact(&mut self, owner: Address, held: &PartialLattice, payments: &Payments) -> Vec<Record> {
        self.dates.retain(|send, _| match payments.get(send) {
            Some(entry) => entry.claim.is_none() || entry.closed_at.is_none(),
            None => held.terms(&owner, send).is_some(),
        });
        self.dates.iter().map(|(send, date)| Record::DueDate(*send, *date)).collect()
    }
}

impl LightWallet {
    /// Whether a payment is a final grant that is paid ahead, and unclaimed. It may stay so for weeks, in which no node has news of it.
    pub(super) fn only_awaits_its_day(&self, send: &BlockId, entry: &Entry) -> bool {
        entry.judgement.is_final && entry.claim.is_none() && matches!(self.due_date(send), Some(DueDate::Verified(_)))
    }

    pub(super) fn due_date(&self, send: &BlockId) -> Option<DueDate> {
        let date = *self.due_dates.dates.get(send)?;
        if send.account == self.held().network().agency_address() {
            return Some(DueDate::Verified(date));
        }
        let entry = self.payments.get(send)?;
        if entry.terms?.minute != FORWARDING_MINUTE {
            return None;
        }
        match self.conflicts.standings().finding(&send.account).and_then(|finding| finding.order.as_ref()) {
            Some(order) if order.heir == self.me => Some(DueDate::Verified(date)),
            Some(_) => None,
            None => Some(DueDate::Unverified(date)),
        }
    }
}
