//! Step 2. Winners take effect in sequence order.
//!
//! When a claim's source changes, the claim's account is rewound to it and played again, and only the sends whose
//! outcome really changes spread that further. Anchored blocks are never rewound: see `anchor`.
//!
//! A receive can take effect before its source arrives, so the order of arrival is no causal order, and a cheat can
//! make it the worst one. Rewound accounts therefore take turns, one block each. After `n` turns, every block with no
//! longer chain of causes than `n` has its last outcome, so no account is played for more turns than the longest such
//! chain has blocks. Playing each account to its end instead would be quadratic in a ring of three.

use super::claims::Source;
use super::outcome::Outcome;
use super::{Lattice, Verdict};
use crate::{Acct, Amount, BlockStore, Fields, LocalBody, Record, Ref};

/// So many blocks after a claim are read to find out that its new verdict cannot change theirs.
const LOOK_AHEAD: usize = 16;

impl<S: BlockStore> Lattice<S> {
    /// Plays every rewound account forward to its head.
    pub(super) fn take_effect(&mut self) {
        self.review_claims();
        while let Some(account) = self.rewound.pop_front() {
            match self.winner(account, self.of(account).effective) {
                Some(at) => {
                    self.rewound.push_back(account);
                    self.apply(at, &self.record(at));
                    self.review_claims();
                }
                None => self.of_mut(account).is_rewound = false,
            }
        }
    }

    /// Decides the winner that is next in its account, and moves its money.
    pub(super) fn apply(&mut self, at: Ref, record: &Record) {
        let account = self.of(record.account);
        let outcome = match record.body {
            LocalBody::Open | LocalBody::Close { .. } => Outcome::nothing(Verdict::Applied),
            LocalBody::Mint { amount } if amount.cents() > Amount::MOST - self.minted => {
                Outcome::nothing(Verdict::Unfunded)
            }
            LocalBody::Mint { amount } => Outcome { verdict: Verdict::Applied, moved: amount.cents() },
            LocalBody::Send { amount, .. } => {
                let (has_waiting_receive, has_waiting_send) = (account.waiting_receives > 0, account.waiting_sends > 0);
                Outcome::of_unanchored_send(amount, account.balance, has_waiting_receive, has_waiting_send)
            }
            LocalBody::Receive { .. } => self.judge_receive(at, record, self.source_of(at, &record.fields())).0,
        };
        self.apply_as(at, record, outcome);
    }

    /// [`Lattice::apply`], with the outcome given.
    pub(super) fn apply_as(&mut self, at: Ref, record: &Record, outcome: Outcome) {
        self.of_mut(record.account).effective += 1;
        self.book(record, outcome, 1);
        self.set_outcome(at, record, outcome);
    }

    /// A winning receive's outcome, and whether nothing that can happen to its source would change that.
    fn judge_receive(&self, at: Ref, record: &Record, source: Option<Source>) -> (Outcome, bool) {
        let claimed = source.filter(|source| self.claim_by(*source, record.account) == Some(at));
        let (source, amount) = match claimed {
            None | Some(Source::Dead(_)) => return (Outcome::nothing(Verdict::BadSource), true),
            Some(Source::Missing(_)) => return (Outcome::nothing(Verdict::Waiting), false),
            Some(Source::Payment { send, amount }) => (send, Some(amount)),
            Some(Source::Other(block)) => (block, None),
        };
        let status = self.status(source);
        let moved = amount.filter(|_| status.verdict == Verdict::Applied);
        let moved = moved.unwrap_or_else(|| self.statuses.recovered(source));
        (Outcome::of_claim(Outcome { verdict: status.verdict, moved }, amount.is_some()), status.is_final)
    }

    /// Looks again at each claim whose source has changed.
    pub(super) fn review_claims(&mut self) {
        while let Some(at) = self.to_review.pop() {
            let record = self.record(at);
            let (account, is_anchored) = (record.account, self.is_anchored(at));
            let has_taken_effect = record.seq < self.of(account).effective && self.is_winner(at);
            if !has_taken_effect || self.status(at).is_final {
                continue;
            }
            self.visits += 1;
            let (old, source) = (self.outcome(at, &record.fields()), self.source_of(at, &record.fields()));
            let (new, source_is_final) = self.judge_receive(at, &record, source);
            if new != old {
                self.revise_receive(at, &record, old, new);
            }
            if !is_anchored {
                continue;
            }
            if source_is_final {
                self.unsettled_receives.remove(&(account, at));
                self.unsettled_of_held.remove(&(account, at));
                self.settle_receive(account, record.seq, new.moved);
                self.set_final(at, &record);
            } else {
                self.unsettled_receives.insert((account, at));
                if !matches!(source, Some(Source::Missing(_))) {
                    self.unsettled_of_held.insert((account, at));
                }
            }
        }
    }

    /// Gives a receive its new outcome, and rewinds the blocks that this may change. An anchored one is revised in place,
    /// since anchored blocks are never played again.
    fn revise_receive(&mut self, at: Ref, record: &Record, old: Outcome, new: Outcome) {
        if new.moved != old.moved || self.may_hold_up_a_send(record) {
            self.rewind(record.account, record.seq.max(self.anchored(record.account)));
            if !self.is_anchored(at) {
                return;
            }
            let cents = i128::from(new.moved) - i128::from(old.moved);
            let change = self.pass_through_lien(record.account, record.seq, cents);
            self.add_to_balance(record.account, change);
        }
        self.book(record, Outcome::nothing(old.verdict), -1);
        self.book(record, Outcome::nothing(new.verdict), 1);
        self.set_outcome(at, record, new);
    }

    /// Whether a send that has taken effect may depend on whether this receive waits. None does that follows another
    /// waiting receive, so a checkpoint that ends the first waits of a long chain does not have the rest played again.
    fn may_hold_up_a_send(&self, receive: &Record) -> bool {
        let account = receive.account;
        let later = (receive.seq + 1).max(self.anchored(account))..self.of(account).effective;
        for seq in later.clone().take(LOOK_AHEAD) {
            let at = self.winner(account, seq).expect("what took effect is a winner");
            if let LocalBody::Send { .. } = self.fields(at).body {
                return true;
            }
            if self.status(at).verdict == Verdict::Waiting {
                return false;
            }
        }
        later.len() > LOOK_AHEAD
    }

    pub(super) fn add_to_balance(&mut self, account: Acct, cents: i128) {
        let account = self.of_mut(account);
        account.balance = account.balance.checked_add_signed(cents).expect("no balance goes negative");
    }

    /// Takes back the effects of an account's winners from `seq` on. They keep their outcomes until played again,
    /// so that only real changes spread.
    pub(super) fn rewind(&mut self, account: Acct, seq: u32) {
        if self.of(account).effective <= seq {
            return;
        }
        for seq in (seq..self.of(account).effective).rev() {
            let at = self.winner(account, seq).expect("what took effect is a winner");
            let record = self.record(at);
            self.book(&record, self.outcome(at, &record.fields()), -1);
        }
        self.of_mut(account).effective = seq;
        if !std::mem::replace(&mut self.of_mut(account).is_rewound, true) {
            self.rewound.push_back(account);
        }
    }

    /// Adds an outcome to its account's totals if `sign` is 1, or takes it out again if that is -1.
    fn book(&mut self, record: &Record, outcome: Outcome, sign: i32) {
        self.visits += 1;
        let (is_send, cents) = (matches!(record.body, LocalBody::Send { .. }), outcome.moved as i64 * i64::from(sign));
        self.add_to_balance(record.account, if is_send { -cents } else { cents }.into());
        if outcome.verdict == Verdict::Waiting {
            let account = self.of_mut(record.account);
            let count = if is_send { &mut account.waiting_sends } else { &mut account.waiting_receives };
            *count = count.checked_add_signed(sign).expect("only what was counted is taken back");
        }
        if let LocalBody::Mint { .. } = record.body {
            self.minted = self.minted.checked_add_signed(cents).expect("only what was minted is taken back");
        }
    }

    /// The outcome that a block was last given.
    pub(super) fn outcome(&self, at: Ref, fields: &Fields) -> Outcome {
        let verdict = self.status(at).verdict;
        let moved = match fields.body {
            _ if verdict != Verdict::Applied => self.statuses.recovered(at),
            LocalBody::Mint { amount } | LocalBody::Send { amount, .. } => amount.cents(),
            _ => match self.source_of(at, fields) {
                Some(Source::Payment { amount, .. }) => amount,
                _ => 0,
            },
        };
        Outcome { verdict, moved }
    }

    pub(super) fn set_outcome(&mut self, at: Ref, record: &Record, outcome: Outcome) {
        if self.statuses.set_outcome(at, &record.hash, outcome) {
            self.to_review.extend(self.claims.of(at));
        }
    }

    pub(super) fn set_final(&mut self, at: Ref, record: &Record) {
        self.statuses.set_final(at, &record.hash);
        self.to_review.extend(self.claims.of(at));
    }
}
