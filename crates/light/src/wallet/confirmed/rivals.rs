//! Two cut-off nodes can each confirm one half of a double spend, and the rule sees neither half. So the wallet compares a payer's
//! signed sends with each other and with her held blocks, and asks the node that confirms one about the payer's others.

use std::time::Duration;

use kestrel_lattice::{Address, BlockId, Keyring, Verdict};
use kestrel_proof::{Builder, Conflict, Evidence, Judgement, Prover};

use super::is_displaced;
use crate::wallet::LightWallet;

/// So many of a payer's provisional payments are asked about with a new one, the highest first.
const MOST_COMPARED: usize = 2;

impl LightWallet {
    /// Flags a payer if a signed send of hers has a rival here.
    pub(in crate::wallet) fn note_signed_rivals(&mut self, payer: Address) {
        let signed = self.confirmations.signed_sends.range(BlockId { account: payer, ..BlockId::FIRST }..);
        for send in Vec::from_iter(signed.map(|(send, _)| *send).take_while(|send| send.account == payer)) {
            let Some(rival) = self.best_rival(&send) else { continue };
            let (network, proof) = (self.held().network(), self.proof_of_rivals([send, rival]));
            let Some(&conflict) = Conflict::proved_by(network, payer, &proof.clone().trusted(network)).first() else {
                continue;
            };
            if self.conflicts.wants(&conflict) {
                self.add_conflict(conflict, proof);
            }
            let has_same_parent = matches!(conflict, Conflict::After(parent) if parent.seq + 1 == send.seq);
            let lost = Judgement { verdict: Verdict::Lost, moved: 0, is_final: false };
            if has_same_parent && rival < send && self.confirmations.verdicts.get(&send) != Some(&lost) {
                self.set_confirmed(send, lost);
            }
        }
    }

    /// The lowest other block with this sequence number.
    fn best_rival(&self, send: &BlockId) -> Option<BlockId> {
        let signed = self.confirmations.signed_sends.range(BlockId { hash: Default::default(), ..*send }..);
        let signed = signed.map(|(id, _)| *id).take_while(|id| (id.account, id.seq) == (send.account, send.seq));
        signed.chain(self.held().ids_at(&send.account, send.seq)).filter(|id| id != send).min()
    }

    /// Both blocks under their signatures, with a base that has the key.
    fn proof_of_rivals(&self, rivals: [BlockId; 2]) -> Evidence {
        let mut builder = Builder::new(self.held(), usize::MAX);
        if let Some(base) = self.held().newest(&rivals[0].account) {
            _ = builder.add_base(base.id(), &[], 0);
        }
        let mut proof = builder.finish();
        for id in &rivals {
            let signed = self.confirmations.signed_sends.get(id).cloned();
            proof.append(signed.or_else(|| self.held_signed(id)).unwrap_or_default());
        }
        proof
    }

    /// Makes the query about a new payment name its payer's others.
    pub(in crate::wallet) fn ask_about_payers_others(&mut self, send: &BlockId) {
        for other in self.payers_others(send) {
            self.watches.add(other, Duration::ZERO, false);
        }
    }

    /// Whether a send has a rival here, or the node has shown that it follows another branch than another payment of its payer's.
    pub(in crate::wallet) fn may_be_double_spent(&self, send: &BlockId) -> bool {
        let mut words = self.payers_others(send).into_iter().filter_map(|other| self.watches.get(&other)?.standing);
        self.best_rival(send).is_some() || words.any(|word| is_displaced(&word))
    }

    fn payers_others(&self, send: &BlockId) -> Vec<BlockId> {
        let others =
            self.payments.open_from(send.account).rev().filter(|(id, it)| *id != send && !it.judgement.is_final);
        others.map(|(id, _)| *id).take(MOST_COMPARED).collect()
    }
}
