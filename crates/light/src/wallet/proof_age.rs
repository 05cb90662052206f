//! How new a proof of funds the owner can expect where she is.
//!
//! An old proof may replay a state whose money has since been spent. But a place that is cut off has only old leaves, and a
//! visitor's newer state root does not change that. So a proof is measured against the newest root only if nothing shows that
//! this place is behind that root. The payer's own word never shows it.

use std::collections::BTreeSet;

use kestrel_lattice::Address;
use kestrel_proof::StateRoot;
use serde::{Deserialize, Serialize};

use super::asking::LEAF_MINUTES;
use super::{LightWallet, Record};
use crate::{Confirmation, Destination};

/// A proof is outdated if it is more than this many minutes older than can be expected here.
pub(super) const OUTDATED_MINUTES: u32 = 24 * 60;

/// The accounts that were known in a wallet's place before a much newer state root came there.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Residents {
    /// The ledger's clock as the place knew it until then.
    minute: u32,
    accounts: BTreeSet<Address>,
}

/// What shows how far a wallet's place is behind the ledger, beside its neighbours' lists of errands.
#[derive(Default)]
pub(super) struct ProofAge {
    pub residents: Residents,
    /// The ledger's clock in the state of the last certified node to report.
    pub node_minute: u32,
    /// The same for the last one that was cut off, and whether no other has reported since.
    cut_off_node_minute: Option<u32>,
    is_node_cut_off: bool,
    /// The same when the wallet last sent a query just to get the owner a newer leaf.
    asked_at_minute: u32,
}

impl ProofAge {
    /// Takes note of a certified node's report.
    pub fn hear(&mut self, confirmation: &Confirmation) {
        self.node_minute = confirmation.minute;
        self.is_node_cut_off = confirmation.destination != Destination::Ledger && confirmation.root > 0;
        if self.is_node_cut_off {
            self.cut_off_node_minute = Some(confirmation.minute);
        }
    }
}

impl LightWallet {
    /// Whether a proof of this date is much older than its payer could be expected to have.
    ///
    /// For a payment that `is_claimed`, neighbours who have left and a node that has caught up still count, so that its advice stays.
    pub(super) fn is_proof_outdated(&self, payer: &Address, proof_date: u32, is_claimed: bool) -> bool {
        let explains_age = |minute: u32| minute.saturating_sub(proof_date) <= OUTDATED_MINUTES;
        let node_counts = is_claimed || self.proof_age.is_node_cut_off;
        if explains_age(self.minute()) || node_counts && self.proof_age.cut_off_node_minute.is_some_and(explains_age) {
            return false;
        }
        if self.proof_age.residents.accounts.contains(payer) && explains_age(self.residents_minute()) {
            return false;
        }
        for (neighbour, said) in self.errand_lists.leaf_dates() {
            let counts = neighbour != *payer && (is_claimed || self.contacts.is_neighbour(&neighbour));
            let minute = said.max(self.leaf_date(&neighbour));
            // A neighbour with no leaf may simply be new.
            if counts && minute > 0 && explains_age(minute) {
                return false;
            }
        }
        true
    }

    /// Whether to ask at once for a newer leaf of the owner's, since her visit to this node may be short. It says so only once.
    pub(super) fn take_leaf_query(&mut self) -> bool {
        let (own, offered) = (self.leaf_date(&self.me), self.proof_age.node_minute);
        let is_due = own > 0 && offered.saturating_sub(own.max(self.proof_age.asked_at_minute)) > 2 * LEAF_MINUTES;
        if is_due {
            self.proof_age.asked_at_minute = offered;
        }
        is_due
    }

    /// Call it before taking a newer root. If that is the first to outdate the owner's own leaf, this notes who is here already.
    pub(super) fn note_residents_before(&mut self, newer: &StateRoot) {
        let Some(known) = self.root else { return };
        let minute = if self.residents_minute() > 0 { self.residents_minute() } else { known.minute };
        let outdates = |root: &StateRoot| root.minute.saturating_sub(minute) > OUTDATED_MINUTES;
        if outdates(&known) || !outdates(newer) {
            return;
        }
        let traders = self.held().addresses().filter(|account| !self.unsettled_tips(*account).is_empty());
        let accounts = traders.chain(self.errand_lists.accounts()).collect();
        self.proof_age.residents = Residents { minute, accounts };
        self.records.push(Record::Residents(self.proof_age.residents.clone()));
    }

    /// A walker who has brought the owner's leaf has had the errands of her neighbours too.
    fn residents_minute(&self) -> u32 {
        self.proof_age.residents.minute.max(self.leaf_date(&self.me))
    }

    /// The ledger's clock in an account's newest held leaf, or 0.
    fn leaf_date(&self, account: &Address) -> u32 {
        let root = self.held().leaves(account).next().and_then(|proof| self.held().root(proof.number));
        root.map_or(0, |root| root.minute)
    }
}
