//! Lists the payments to the owner that were rejected before she saw them.
//!
//! No leaf has those. A certified node's statement names the latest few, and counts them all. If there are more, the wallet
//! reads their ids in pages, in order of id since nodes have no other order in common. It repeats that until a whole pass
//! finds none that the history lacks.
//!
//! A node does not repeat a statement. So a pass is also made if the look-up of a named payment was put off, or has expired.

use std::time::Duration;

use kestrel_lattice::BlockId;
use kestrel_lattice::debts::Owing;
use kestrel_sync::{Clock, Timer};

use super::LightWallet;
use super::debts::DebtRecord;
use crate::{Item, Statement, Want};

/// All of it is forgotten at a restart.
#[derive(Default)]
pub(super) struct RejectedIncomes {
    /// How many the last statement counted and did not name.
    unnamed: u32,
    /// The value of that for which a pass has found nothing lacking.
    checked: u32,
    pass: Option<Pass>,
    /// How many passes have ended, or have been interrupted.
    passes: u32,
    due_at: Duration,
}

#[derive(Clone, Copy)]
struct Pass {
    /// The last id that has been read.
    after: BlockId,
    /// [`RejectedIncomes::unnamed`] when it began.
    unnamed: u32,
    has_found_any: bool,
}

impl RejectedIncomes {
    fn put_off(&mut self, clock: &Clock) {
        self.due_at = clock.now() + Timer::ProofRetry.backoff(Timer::LongestUnconfirmed, self.passes);
        self.passes = self.passes.saturating_add(1);
    }
}

impl LightWallet {
    /// Looks up the rejected payments that a certified node's statement names.
    pub(super) fn hear_rejected_incomes(&mut self, clock: &Clock, statement: &Statement) {
        self.rejected_incomes.unnamed = statement.rejected_count.saturating_sub(statement.rejected.len() as u32);
        self.look_up_rejected(clock, &statement.rejected);
    }

    /// Whether the history has room for more rejected payments, and may lack some.
    pub(super) fn may_lack_rejected_incomes(&self) -> bool {
        let RejectedIncomes { unnamed, checked, .. } = self.rejected_incomes;
        let lacks_named = self.debts.rejected_incomes().iter().any(|send| self.payments.get(send).is_none());
        (lacks_named || unnamed > 0 && unnamed != checked) && !self.has_history_overflowed()
    }

    /// The next page to ask for, once the payments of the last one have been looked up.
    pub(super) fn rejected_incomes_want(&self, clock: &Clock) -> Option<Want> {
        let RejectedIncomes { pass, due_at, .. } = self.rejected_incomes;
        let is_wanted = self.may_lack_rejected_incomes() && self.reach.claimed.is_some();
        if !is_wanted || self.lookups.is_fetching_any() || !clock.reached(due_at) {
            return None;
        }
        Some(Want { item: Item::RejectedIncomes(pass.map_or(BlockId::FIRST, |pass| pass.after)), known: None })
    }

    /// Takes the answer to that. There is no page if the node was not certified.
    pub(super) fn read_rejected_incomes(&mut self, clock: &Clock, wants: &[Want], page: Option<Vec<(BlockId, Owing)>>) {
        let Some(Want { item: Item::RejectedIncomes(after), .. }) = wants.first().copied() else { return };
        let Some(page) = page else { return self.rejected_incomes.put_off(clock) };
        let first = Pass { after, unnamed: self.rejected_incomes.unnamed, has_found_any: false };
        let mut pass = self.rejected_incomes.pass.take().unwrap_or(first);
        for &(send, owing) in &page {
            pass.after = send;
            if self.payments.get(&send).is_some() {
                continue;
            }
            pass.has_found_any = true;
            self.look_up_rejected(clock, &[send]);
            if self.lookups.has(&send) {
                self.records.push(self.debts.apply(DebtRecord::Owing(send, owing)));
            }
        }
        let incomes = &mut self.rejected_incomes;
        if page.len() == Item::REJECTED_PAGE {
            incomes.pass = Some(pass);
            return;
        }
        if !pass.has_found_any {
            incomes.checked = pass.unnamed;
        }
        incomes.put_off(clock);
    }
}
