//! Signing a round, a batch in each turn on the device's thread.
//!
//! Invariant: a row is signed only if it is in the round's mandate, and [`Round::judge`] finds it due in the very turn that signs
//! it. So a closing, an exclusion or a report that is acknowledged while a round runs holds back every row that is not yet signed.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use kestrel_agency::grants::{Fault, Grant, Outcome, Round, SeenReasons};
use kestrel_lattice::Address;
use kestrel_node::Device;
use kestrel_node::api::Problem;
use kestrel_store::Folder;
use kestrel_wallet::Refusal;
use serde::{Deserialize, Serialize};
use tokio::sync::OwnedMutexGuard;
use utoipa::ToSchema;

use super::plan::{self, Plan};
use super::treasury::Register;
use super::{Console, days, paid_ahead, refuse};

/// About so many rows are signed in one turn, under one sync.
const BATCH: usize = 1000;
const LOOK_FOR_RECEIPTS: Duration = Duration::from_millis(250);

/// One line of the answer. The last has `done` or a `problem`, unless the node stopped.
#[derive(Serialize, ToSchema)]
pub(super) struct Progress {
    /// How many this call set out to pay, less any that another call has paid since.
    due: usize,
    /// How many of those are signed and on this node's disk.
    signed: usize,
    /// How many more it has left out, since they came to be held back while it ran, as when a phone is reported lost.
    held: usize,
    /// How many of the agency's payments no other device has yet.
    unsaved: usize,
    /// All are signed and saved.
    done: bool,
    problem: Option<Problem>,
}

impl Progress {
    pub fn is_last(&self) -> bool {
        self.done || self.problem.is_some()
    }
}

/// What a call has set out to pay. After a restart an approved one pays the rest of that, even if more has become due.
#[derive(Serialize, Deserialize)]
pub(super) struct Mandate {
    pub lines: BTreeSet<u64>,
    /// See [`Round::seen_reasons`].
    pub seen_reasons: SeenReasons,
    /// See [`Round::due`].
    pub due: Option<u32>,
}

impl Mandate {
    pub fn of(plan: &Plan) -> Self {
        let lines = plan.due.iter().map(|row| row.line).collect();
        Self { lines, seen_reasons: SeenReasons::of(&plan.overridden), due: plan.round.due }
    }
}

/// A [`Mandate`] in books of version 16 or earlier.
#[derive(Deserialize)]
pub(super) struct EarlierMandate {
    lines: BTreeSet<u64>,
    /// The stopped phones whose rows were confirmed. A confirmation covered every other reason, whenever it came.
    despite_stop: BTreeSet<Address>,
}

impl EarlierMandate {
    /// The `plan` must be on the call's own terms, with nothing agreed.
    pub fn upgrade(self, plan: &Plan) -> Mandate {
        let mut covered = plan.overridden.clone();
        for (_, row) in plan.unsigned.iter().filter(|(_, row)| !self.despite_stop.contains(&row.to)) {
            covered.entry(row.line).and_modify(|holds| holds.retain(|hold| !matches!(hold, Fault::Stopped(_))));
        }
        Mandate { lines: self.lines, seen_reasons: SeenReasons::of(&covered), due: plan.round.due }
    }
}

pub(super) struct Run {
    console: Arc<Console>,
    /// It is lent to each turn, and is gone if the node has stopped during one.
    unsigned: Option<Unsigned>,
    left: usize,
    signed: usize,
    held: usize,
    /// Until all are signed.
    paying: Option<OwnedMutexGuard<()>>,
}

/// The rows that are left, and the terms on which they are judged.
struct Unsigned {
    round: Round,
    /// The lines that are still to be paid.
    lines: BTreeSet<u64>,
    /// All the rows of their accounts, the last to be paid first. Those whose money ends at one account are together, with
    /// that account, and are judged in one turn. Otherwise paying one would hold back the next.
    rows: Vec<(Address, Grant)>,
    /// See [`Plan::unnamed_payments`].
    unnamed_payments: usize,
}

/// What became of the lines of one batch. The rest had been paid by another call.
struct Batch {
    lines: usize,
    signed: usize,
    held: usize,
}

impl Run {
    /// So many of the mandate's lines are `held` already. It sorts every row, so it blocks.
    pub fn new(console: Arc<Console>, plan: Plan, mandate: Mandate, held: usize, paying: OwnedMutexGuard<()>) -> Self {
        let (left, mut rows) = (plan.due.len(), plan.unsigned);
        let mut first_lines = BTreeMap::<Address, u64>::new();
        for (recipient, row) in &rows {
            let first = first_lines.entry(*recipient).or_insert(row.line);
            *first = row.line.min(*first);
        }
        rows.sort_by_cached_key(|(recipient, row)| (u64::MAX - first_lines[recipient], row.to, row.line));
        let round = Round { seen_reasons: Some(mandate.seen_reasons), ..Arc::unwrap_or_clone(plan.round) };
        let lines = plan.due.iter().map(|row| row.line).collect();
        let unsigned = Some(Unsigned { round, lines, rows, unnamed_payments: plan.unnamed_payments });
        let signed = mandate.lines.len().saturating_sub(left + held);
        Self { console, unsigned, left, signed, held, paying: Some(paying) }
    }

    pub async fn step(&mut self) -> Option<Progress> {
        let outcome = if self.left == 0 {
            self.paying = None;
            tokio::time::sleep(LOOK_FOR_RECEIPTS).await;
            Ok(())
        } else {
            self.pay_batch().await
        };
        let unsaved = self.console.handle.with(|device| device.unsaved()).await.ok()?;
        let Self { left, signed, held, .. } = *self;
        let (done, problem) = (left == 0 && unsaved == 0, outcome.err());
        Some(Progress { due: signed + left, signed, held, unsaved, done, problem })
    }

    async fn pay_batch(&mut self) -> Result<(), Problem> {
        let (mut unsigned, shared) = (self.unsigned.take().ok_or(Refusal::NotReady)?, self.console.register.clone());
        let turn = self.console.handle.with(move |device| {
            let register = shared.get();
            let is_current = register.closings == device.lattice().closed_accounts().count();
            let batch = if is_current { unsigned.sign_batch(device, register).map(Some) } else { Ok(None) };
            (batch, unsigned)
        });
        let (batch, unsigned) = turn.await?;
        self.unsigned = Some(unsigned);
        let Some(Batch { lines, signed, held }) = batch? else { return self.console.share_current_register().await };
        (self.left, self.signed, self.held) = (self.left - lines, self.signed + signed, self.held + held);
        Ok(())
    }
}

impl Unsigned {
    fn sign_batch(&mut self, device: &mut Device<Folder>, register: Register) -> Result<Batch, Problem> {
        let outdated = || refuse("the agency's payments have changed since the file was checked", "faults");
        if device.agency_record()?.unnamed_count() != self.unnamed_payments {
            return Err(outdated());
        }
        days::sure_minute(device)?;
        paid_ahead::require_selling(device, self.round.due)?;
        plan::refresh(&mut self.round, device, register)?;

        let ((recipients, rows), record) = (self.next_rows(), device.agency_record()?);
        let (mut orders, mut despite_stop, mut held, left) = (Vec::new(), BTreeSet::new(), 0, self.lines.len());
        let outcomes = rows.chunk_by(|one, other| one.to == other.to).flat_map(|rows| self.round.judge(&record, rows));
        for (row, outcome) in outcomes {
            match outcome {
                _ if !self.lines.contains(&row.line) => {}
                Outcome::Due(order, overridden) => {
                    if overridden.iter().any(|hold| matches!(hold, Fault::Stopped(_))) {
                        despite_stop.insert(row.to);
                    }
                    orders.push((row.line, order));
                }
                unsigned => {
                    self.lines.remove(&row.line);
                    held += usize::from(!matches!(unsigned, Outcome::Paid(_)));
                }
            }
        }
        // Grants with the same name go together, since a bundle then codes that name once.
        orders.sort_unstable_by_key(|(line, due)| (due.name.ordinal, due.name.approved, *line));
        // An account with thousands of rows takes several turns.
        if orders.len() > 2 * BATCH {
            orders.truncate(2 * BATCH);
            self.rows.extend(recipients.into_iter().zip(rows));
        }
        let (lines, orders): (Vec<_>, Vec<_>) = orders.into_iter().unzip();
        lines.iter().for_each(|line| _ = self.lines.remove(line));
        match device.pay_confirmed(&orders, despite_stop) {
            Ok(issued) => Ok(Batch { lines: left - self.lines.len(), signed: issued.signed, held: held + issued.held }),
            Err(Refusal::KeyReused) => Err(outdated()),
            Err(refusal) => Err(refusal.into()),
        }
    }

    fn next_rows(&mut self) -> (Vec<Address>, Vec<Grant>) {
        let mut first = self.rows.len().saturating_sub(BATCH);
        while first > 0 && self.rows[first - 1].0 == self.rows[first].0 {
            first -= 1;
        }
        self.rows.drain(first..).unzip()
    }
}
