//! The payments that the owner had claimed before she lost her disk. Her receive names each by its hash, and she signed that
//! only after seeing its payer's signature. So the bare sends and their verdicts will do, some hundreds to a query.

use std::collections::BTreeMap;

use kestrel_lattice::{BlockId, Body, Keyring};
use kestrel_proof::{Evidence, Judgement, Prover, Terms};
use kestrel_sync::Clock;

use super::is_unproved;
use crate::wallet::{Entry, LightWallet};
use crate::{Item, SignedConfirmation, Want};

impl LightWallet {
    /// Takes note of an entry that has changed.
    pub(in crate::wallet) fn note_unproved(&mut self, send: &BlockId, entry: &Entry) {
        self.confirmations.note_entry(send, entry);
        let Some(claim) = entry.claim.filter(|claim| claim.account == self.me && send.account != self.me) else {
            return;
        };
        if is_unproved(entry) && entry.terms.is_none() && !self.held().is_anchored(&claim) {
            self.confirmations.unasked_claims.insert(claim.seq, claim);
        } else {
            self.confirmations.unasked_claims.remove(&claim.seq);
        }
    }

    /// The next page of them to ask for, if a certified node may answer.
    pub(in crate::wallet) fn claims_want(&self) -> Option<Want> {
        self.reach.claimed?;
        let (_, last) = self.confirmations.unasked_claims.last_key_value()?;
        Some(Want { item: Item::Claims(*last), known: None })
    }

    /// Whether an unproved payment has a confirmed verdict, or a page that is still to come may give it one. Nobody is then
    /// waiting for its proof.
    pub(in crate::wallet) fn can_do_without_proof(&self, send: &BlockId) -> bool {
        let Some(entry) = self.payments.get(send).filter(|entry| is_unproved(entry)) else { return false };
        let is_in_page = send.account == self.me
            || entry.claim.is_some_and(|claim| self.confirmations.unasked_claims.contains_key(&claim.seq));
        is_in_page && self.claims_want().is_some()
            || self.confirmed_verdict(send).is_some()
            || self.is_unknown_to_ledger(send)
    }

    /// Whether a certified node in reach makes a neighbour's offer of a proof needless. A payer who gets her chain back offers
    /// all her old payments again, and can seldom prove them.
    pub(in crate::wallet) fn is_left_to_node(&self, send: &BlockId) -> bool {
        self.reach.claimed.is_some() && (!self.is_restored || self.can_do_without_proof(send))
    }

    /// Takes the sends of a page out of a report's evidence. `verdicts` are a certified node's, or empty.
    pub(in crate::wallet) fn read_claims(
        &mut self,
        clock: &Clock,
        wants: &[Want],
        (by, verdicts): (&SignedConfirmation, Vec<Judgement>),
        evidence: &mut Evidence,
    ) {
        let Some(Want { item: Item::Claims(last), .. }) = wants.first().copied() else { return };
        let mut sends = BTreeMap::new();
        for run in evidence.runs.extract_if(.., |run| run.proof.is_none() && run.account != self.me) {
            sends.extend(run.blocks(self.holdings.held.network()).map(|(id, block)| (id, block.body)));
        }
        let page = self.held().lineage(last).take(Item::CLAIM_PAGE);
        let sources = Vec::from_iter(page.filter_map(|id| Some((id.seq, self.held().block(&id)?.source_id()?))));
        let mut asked = Vec::new();
        self.confirmations.unasked_claims.remove(&last.seq);
        for (index, (seq, send)) in sources.into_iter().enumerate() {
            if self.confirmations.unasked_claims.remove(&seq).is_none() && seq != last.seq {
                continue;
            }
            asked.push(send);
            if let Some(body @ &Body::Send { to, amount, minute, .. }) = sends.get(&send)
                && let Some(verdict) = verdicts.get(index)
                && let Some(record) = self.payments.name_claimed(send, Terms { to, amount, minute })
            {
                self.records.extend(self.debts.note_block(send, body));
                self.records.push(record);
                self.confirm(clock, send, *verdict, by);
            }
        }
        self.revision += 1;
        self.confirmations.proofs.is_first_pass = true;
        if self.confirmations.unasked_claims.is_empty() {
            let own = self.payments.sent_from(0).filter(|(_, entry)| is_unproved(entry));
            asked.extend(own.map(|(send, _)| *send));
        }
        // Those that are still waiting need their proofs after all.
        for send in asked {
            self.watch(clock, send);
        }
    }
}
