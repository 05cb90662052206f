//! The owner's own chain, with confirmed verdicts in place of the proofs that she lacks.

use std::collections::BTreeMap;

use kestrel_lattice::{Address, BlockId, Body, Outcome, Verdict};
use kestrel_proof::{Judgement, PartialLattice, ProvedBalance, Prover};

use super::Confirmations;
use crate::wallet::payments::Payments;

pub(super) struct Replay {
    /// After her last block.
    pub balance: ProvedBalance,
    /// The verdicts that this gives to her sends which are `waiting` by the evidence alone.
    pub sends: BTreeMap<BlockId, Judgement>,
    has_waiting_receive: bool,
}

impl Replay {
    /// From her newest leaf, or her `open`, to her head.
    pub fn of(held: &PartialLattice, payments: &Payments, owner: Address, confirmed: &Confirmations) -> Self {
        let base = held.newest(&owner).expect("a wallet holds its owner's open");
        let mut replay =
            Self { balance: held.balance_after(&base.head), sends: BTreeMap::new(), has_waiting_receive: false };
        if let Some(proof) = held.leaves(&owner).next() {
            replay.has_waiting_receive = !proof.leaf.shows_all_late_money();
        }
        for (source, lien) in &base.waiting {
            if held.judge_payment(&owner, source) == Judgement::WAITING {
                replay.receive(confirmed.verdict(source), *lien);
            }
        }

        let head = held.head(&owner).unwrap_or(base.head);
        let chain = Vec::from_iter(held.lineage(head).take_while(|id| id.seq > base.head.seq));
        for id in chain.into_iter().rev() {
            let proved = held.judge_block(&id);
            match held.block(&id).map(|block| block.body) {
                Some(Body::Send { amount, .. }) => replay.send(id, amount, proved),
                Some(Body::Receive { .. }) if proved != Judgement::WAITING => replay.receive(Some(proved), 0),
                Some(Body::Receive { source }) => {
                    let is_first = payments.get(&source).is_some_and(|entry| {
                        entry.claim == Some(id) && entry.terms.is_some_and(|terms| terms.to == owner)
                    });
                    let verdict = confirmed.verdict(&source).or(replay.sends.get(&source).copied());
                    replay.receive(if is_first { verdict } else { None }, 0);
                }
                _ => {}
            }
        }
        replay
    }

    fn receive(&mut self, verdict: Option<Judgement>, lien: u128) {
        match verdict {
            Some(verdict) => {
                let cents = u128::from(verdict.moved).saturating_sub(lien) as u64;
                self.balance.cents = self.balance.cents.saturating_add(cents);
            }
            None => self.has_waiting_receive = true,
        }
    }

    fn send(&mut self, id: BlockId, amount: kestrel_lattice::Amount, proved: Judgement) {
        let ProvedBalance { cents, has_waiting_send } = self.balance;
        let Outcome { verdict, moved } =
            Outcome::of_unanchored_send(amount, cents.into(), self.has_waiting_receive, has_waiting_send);
        let is_proved = proved != Judgement::WAITING;
        if !is_proved && verdict != Verdict::Waiting {
            self.sends.insert(id, Judgement { verdict, moved, is_final: false });
        }
        let has_waiting_send = !is_proved && verdict == Verdict::Waiting;
        self.balance = ProvedBalance { cents: cents.saturating_sub(amount.cents()), has_waiting_send };
    }
}
