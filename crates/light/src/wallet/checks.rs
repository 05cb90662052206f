//! What certified nodes have said of the provisional payments to the owner. Silence never passes a check.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use kestrel_lattice::{BlockId, Verdict};
use kestrel_proof::Judgement;
use kestrel_sync::{Clock, Timer};
use kestrel_wallet::Check;

use super::Record;
use crate::{SignedConfirmation, Standing};

#[derive(Default)]
pub(super) struct Checks {
    /// The word that counts for each payment, and the statement that it is part of, which is kept for the agency.
    answers: BTreeMap<BlockId, (Standing, Arc<SignedConfirmation>)>,
    /// The payments that wait for an answer, and since when.
    pending: BTreeMap<BlockId, Duration>,
    /// Those that have not been asked about through every neighbour yet.
    unrepeated: BTreeSet<BlockId>,
    /// Those whose wait is over.
    ended: BTreeSet<BlockId>,
}

impl Checks {
    /// A payment counts while a certified node may be in reach. Nothing changes if one has been asked about it before.
    pub fn begin(&mut self, clock: &Clock, send: BlockId) {
        if self.pending.contains_key(&send) || self.ended.contains(&send) || self.answers.contains_key(&send) {
            return;
        }
        self.pending.insert(send, clock.now());
        self.unrepeated.insert(send);
        clock.wake_after(Timer::AskAround);
    }

    /// What is known of a provisional payment that has this verdict here. None if no certified node has answered.
    ///
    /// `base` is the sequence number from which its payer's chain is held here. A node that lacks the payment and is not
    /// that far has no opinion. Any other could take it, so the check has not passed until it does.
    pub fn of(&self, send: &BlockId, ours: Judgement, base: u32) -> Option<Check> {
        let standing = self.answers.get(send).map(|(standing, _)| standing);
        let theirs = standing.and_then(|standing| standing.judgement).map(|judgement| judgement.verdict);
        // A node that has the payment may still be taking in its sources.
        let is_undecided = theirs.is_none_or(|verdict| verdict == Verdict::Waiting);
        if is_undecided && self.pending.contains_key(send) {
            return Some(Check::Pending);
        }
        let standing = standing?;
        if theirs.is_none() && !standing.is_risky && standing.head.map_or(0, |head| head.seq) < base {
            return None;
        }
        Some(if theirs == Some(ours.verdict) && !standing.is_risky { Check::Passed } else { Check::Failed })
    }

    /// Takes a certified node's word on the payments that `is_open`. Returns those of which it is news.
    ///
    /// One node's warning is not undone by another's not knowing better, and no payer can check her own payment.
    pub fn hear(&mut self, signed: &SignedConfirmation, is_open: impl Fn(&BlockId) -> bool) -> Vec<BlockId> {
        let (shared, mut news) = (Arc::new(signed.clone()), Vec::new());
        let signer = signed.key.address();
        for standing in signed.confirmation.blocks.iter().filter(|it| is_open(&it.id) && it.id.account != signer) {
            let counts = match self.answers.get(&standing.id) {
                None => true,
                Some((old, _)) if old == standing => false,
                Some((_, by)) if by.key == signed.key => true,
                Some((old, _)) => !warns(old) && (standing.judgement.is_some() || standing.is_risky),
            };
            if counts {
                self.answers.insert(standing.id, (*standing, shared.clone()));
                news.push(standing.id);
            }
        }
        news
    }

    /// Ends the waits that are over. Returns those payments, and the ones to ask about through every neighbour now.
    pub fn poll(&mut self, clock: &Clock) -> (Vec<BlockId>, Vec<BlockId>) {
        let is_answered = |send: &BlockId| {
            let judgement = self.answers.get(send).and_then(|(standing, _)| standing.judgement);
            judgement.is_some_and(|judgement| judgement.verdict != Verdict::Waiting)
        };
        let ended = self.pending.extract_if(.., |send, since| is_answered(send) || clock.expired(Timer::Check, *since));
        let ended: Vec<BlockId> = ended.map(|(send, _)| send).collect();
        self.ended.extend(&ended);
        self.unrepeated.retain(|send| self.pending.contains_key(send));
        let slow = self.unrepeated.extract_if(.., |send| clock.expired(Timer::AskAround, self.pending[send]));
        (ended, slow.collect())
    }

    /// Forgets all but the payments that `matters`, and returns the records of those.
    pub fn compact(&mut self, matters: impl Fn(&BlockId) -> bool) -> Vec<Record> {
        self.answers.retain(|send, _| matters(send));
        self.ended.retain(|send| matters(send));
        let mut statements = BTreeMap::new();
        for (_, signed) in self.answers.values() {
            statements.insert((signed.confirmation.query, signed.confirmation.counter), signed);
        }
        statements.into_values().map(|signed| Record::Confirmation(Box::new((**signed).clone()))).collect()
    }
}

fn warns(standing: &Standing) -> bool {
    standing.is_risky || standing.judgement.is_some_and(|it| !matches!(it.verdict, Verdict::Applied | Verdict::Waiting))
}
