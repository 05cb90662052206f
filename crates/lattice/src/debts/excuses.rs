//! How much of a short send is excused: the cents that it lacks only because somebody still owes them to its payer.
//!
//! A receive that brought less than its send's amount leaves a *gap*. The gap is *open* as far as that send is still
//! owed, and the rest is *filled*. Each short send is charged to earlier gaps, filled ones first, and only the part that
//! is charged to open gaps is excused. Charging open gaps first would let a ring launder a repayment.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use super::Debts;
use super::sends::Send;
use crate::{Acct, BlockStore, LocalBody, Ref, Verdict};

/// A claim shrinks only so many of the latest filled gaps. That bounds the work, and errs only by money that came back.
const MOST_SHRINKING: usize = 256;

/// What a winner claims.
#[derive(Clone, Copy)]
pub(super) enum Claim {
    /// It is its account's first receive of this send to that account.
    First(Send),
    /// It is a receive of an id that is not held.
    Unheld,
    Nothing,
}

#[derive(Default)]
struct Gaps {
    open: u64,
    /// Each with the send that left it, oldest first.
    filled: VecDeque<(Send, u64)>,
    /// Those whose money was in a send to the account itself, until that is claimed. No send in between can have relied on it.
    parked: BTreeMap<Ref, Vec<(Send, u64)>>,
}

/// The cents of a short send that gaps of each kind cover.
pub(super) struct Charge {
    pub send: Send,
    pub to_filled: u64,
    pub to_open: u64,
}

impl Gaps {
    fn charge(&mut self, send: Send, cents: u64) -> Charge {
        let to_filled = self.take_filled(cents).iter().map(|(_, cents)| cents).sum();
        let to_open = self.open.min(cents - to_filled);
        self.open -= to_open;
        Charge { send, to_filled, to_open }
    }

    /// Takes up to so many cents of the oldest filled gaps.
    fn take_filled(&mut self, mut cents: u64) -> Vec<(Send, u64)> {
        let mut taken = Vec::new();
        while cents > 0
            && let Some((failed, filled)) = self.filled.front_mut()
        {
            let part = cents.min(*filled);
            taken.push((*failed, part));
            (cents, *filled) = (cents - part, *filled - part);
            if *filled == 0 {
                self.filled.pop_front();
            }
        }
        taken
    }
}

impl<S: BlockStore> Debts<'_, S> {
    /// The excused cents of one of an account's short sends.
    pub(super) fn excused(&self, account: Acct, send: Ref) -> u64 {
        self.book(account).excused.get_or_init(|| self.read_excuses(account)).get(&send).copied().unwrap_or(0)
    }

    fn read_excuses(&self, account: Acct) -> BTreeMap<Ref, u64> {
        let book = self.book(account);
        let blocks = book.shortfalls.last().map_or(0, |(last, _)| last.seq + 1);
        let charges = self.charges(account, blocks, |send| self.lacks(send)).into_iter();
        // A refund gives back money that was final, so no cheat has kept that from its payer.
        let may_be_excused = |send: &Send| !book.is_stand_in(send) && !send.is_refund();
        charges.filter(|it| it.to_open > 0 && may_be_excused(&it.send)).map(|it| (it.send.at, it.to_open)).collect()
    }

    /// Charges so many `cents` of each send among an account's first winners to the gaps before it.
    pub(super) fn charges(&self, account: Acct, blocks: u32, cents: impl Fn(&Send) -> u64) -> Vec<Charge> {
        let lattice = self.lattice;
        let (mut gaps, mut charges, mut claimed) = (Gaps::default(), Vec::new(), BTreeSet::new());
        let winners = self.winners_from(account, 0).take(blocks as usize);
        let winners = winners.inspect(|_| self.reads.set(self.reads.get() + 1));
        for at in winners.skip_while(|at| lattice.status(*at).verdict == Verdict::Applied) {
            match (self.claim(at, &mut claimed), self.send(at)) {
                (Claim::First(source), _) => self.note_claim(&mut gaps, source, lattice.moved(at)),
                // A node that lacks the loser must not flag its victim.
                (Claim::Unheld, _) => gaps.open = u64::MAX,
                (Claim::Nothing, Some(send)) if send.to == account => {
                    let unmoved = send.amount.cents() - lattice.moved(at);
                    let taken = gaps.take_filled(unmoved.saturating_sub(self.taken_by_lien(&send)));
                    gaps.parked.insert(at, taken);
                }
                (Claim::Nothing, Some(send)) => match cents(&send) {
                    0 => {}
                    cents => charges.push(gaps.charge(send, cents)),
                },
                (Claim::Nothing, None) => {}
            }
        }
        charges
    }

    fn note_claim(&self, gaps: &mut Gaps, source: Send, moved: u64) {
        let mut parked = gaps.parked.remove(&source.at).unwrap_or_default();
        // The rest come back as one, so that parking them again and again takes no quadratic time.
        let rest: u64 = parked.drain(parked.len().min(MOST_SHRINKING)..).map(|(_, cents)| cents).sum();
        for gap in parked.into_iter().chain([(source, rest)]).filter(|(_, cents)| *cents > 0).rev() {
            gaps.filled.push_front(gap);
        }
        if moved > 0 && !gaps.filled.is_empty() {
            let chain = self.repayment_chain(source);
            for (failed, cents) in gaps.filled.iter_mut().rev().take(MOST_SHRINKING) {
                if *cents > 0 && self.makes_good(&chain, failed) {
                    *cents = cents.saturating_sub(moved);
                }
            }
            self.shrink_waived_gaps(gaps, &source, moved);
        }
        let gap = self.missing(&source);
        if gap == 0 {
            return;
        }
        let repays_unheld = source.repays().is_some_and(|named| self.find(&named).is_none());
        let open = if repays_unheld { gap } else { gap.min(self.outstanding(&source)) };
        gaps.open = gaps.open.saturating_add(open);
        if open < gap {
            gaps.filled.push_back((source, gap - open));
        }
    }

    /// A waiver does not say whether a retry has paid its order. But no device shows both a loser and a winner since its fork as
    /// applied, so whatever that winner is for, a later send cannot have relied on both.
    fn shrink_waived_gaps(&self, gaps: &mut Gaps, winner: &Send, mut moved: u64) {
        for (failed, cents) in gaps.filled.iter_mut().rev().take(MOST_SHRINKING) {
            if failed.account != winner.account || *cents == 0 {
                continue;
            }
            let book = self.book(winner.account);
            let is_waived_rival = book.loser(failed.at).is_some_and(|it| it.is_waived && it.fork <= winner.seq);
            if is_waived_rival && !book.is_stand_in(winner) {
                let part = moved.min(*cents);
                (moved, *cents) = (moved - part, *cents - part);
            }
        }
    }

    /// `claimed` gathers the sends that the account's earlier winners have claimed, and that are not applied.
    pub(super) fn claim(&self, winner: Ref, claimed: &mut BTreeSet<Ref>) -> Claim {
        let (lattice, fields) = (self.lattice, self.lattice.fields(winner));
        let LocalBody::Receive { source, .. } = fields.body else { return Claim::Nothing };
        let source = source.or_else(|| lattice.source(winner, &lattice.record(winner)));
        let Some(source) = source.filter(|source| self.sees(*source)) else { return Claim::Unheld };
        let Some(send) = self.send(source).filter(|send| send.to == fields.account) else { return Claim::Nothing };
        let is_applied = |at| lattice.status(at).verdict == Verdict::Applied;
        let is_first = if is_applied(source) { is_applied(winner) } else { claimed.insert(source) };
        if is_first { Claim::First(send) } else { Claim::Nothing }
    }
}
