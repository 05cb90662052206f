//! Works out what paying a file would do, and signs nothing.

use std::sync::Arc;

use axum::body::Bytes;
use kestrel_agency::grants::{Concern, Fault, Grant, GrantFile, Kind, Layout, Name, Outcome, Round, Warnings};
use kestrel_lattice::Amount;
use kestrel_node::api::{Problem, minute};
use kestrel_wallet::names::NamedOrder;

use super::grants::Terms;
use super::programmes::{parse_name, record};
use super::{Console, SLICE, refuse};

/// So many rows are compared with other programmes' payments.
const SAMPLE: usize = 100;

/// What paying a file would do, as of the moment when it was checked.
pub(super) struct Plan {
    /// None if no sound row belongs to it.
    pub programme: Option<Name>,
    pub is_new_programme: bool,
    pub due: Vec<NamedOrder>,
    pub paid: Vec<Amount>,
    /// By line.
    pub faults: Vec<(u64, Fault)>,
    pub warnings: Warnings,
    pub layout: Option<Layout>,
    /// How many payments earlier versions had made. If a peer brings back more, any of them may be one of these rows.
    pub unnamed_payments: usize,
}

impl Plan {
    pub async fn of(console: &Console, terms: &Terms, file: Bytes) -> Result<Self, Problem> {
        console.require_agency()?;
        let programme = parse_name(Kind::Programme, &terms.programme)?;
        let confirmed = terms.confirm.parse().map_err(|why| refuse(why, "bad-lines"))?;
        let start =
            console.handle.with(|device| record(device).map(|it| (it.lattice.network().clone(), it.unnamed_count())));
        let (network, unnamed_payments) = start.await??;

        let name = terms.programme.clone();
        let file = super::aside(move || GrantFile::read(&network, &name, &file)).await?;
        let GrantFile { mut grants, faults, warnings, layout } = file.map_err(|why| refuse(&why, why.code()))?;
        let mut plan = Self {
            programme: None,
            is_new_programme: false,
            due: Vec::new(),
            paid: Vec::new(),
            faults,
            warnings,
            layout,
            unnamed_payments,
        };

        if !grants.is_empty() {
            let catalogue = console.catalogue.lock().await;
            plan.is_new_programme = catalogue.is_new(&programme, &console.chain_totals().await?)?;
            let is_all_named = terms.even_if_doubtful || catalogue.began_after_upgrade(&programme);
            drop(catalogue);
            plan.programme = Some(programme.clone());
            let unnamed_from = if is_all_named { None } else { Some(console.forged_blocks) };
            let by_account = super::aside(move || {
                grants.sort_unstable_by_key(|grant| (grant.to, grant.line));
                (grants.iter().map(|grant| (grant.to, grant.line)).collect(), grants)
            });
            let (payees, grants) = by_account.await?;
            let closings = console.handle.with(|device| device.unconfirmed_closings().collect()).await?;
            let round = Round { programme, confirmed, payees, unnamed_from, closings, minute: minute() };
            plan.add(console, round, grants).await?;
        }
        plan.faults.sort_by_key(|(line, _)| *line);
        Ok(plan)
    }

    pub fn due_amounts(&self) -> impl Iterator<Item = Amount> {
        self.due.iter().map(|due| due.order.amount)
    }

    /// Judges a programme's rows, which are sorted by account, a slice of its accounts in each turn.
    async fn add(&mut self, console: &Console, round: Round, mut grants: Vec<Grant>) -> Result<(), Problem> {
        let (round, mut due) = (Arc::new(round), Vec::new());
        while let Some(first) = grants.get(grants.len().saturating_sub(SLICE)).map(|grant| grant.to) {
            let (slice, round) = (grants.split_off(grants.partition_point(|grant| grant.to < first)), round.clone());
            let turn = console.handle.with(move |device| {
                let record = record(device)?;
                let outcomes = slice.chunk_by(|a, b| a.to == b.to).flat_map(|rows| round.judge(&record, rows));
                Ok::<_, Problem>(Vec::from_iter(outcomes.map(|(row, outcome)| (row.line, row.amount, outcome))))
            });
            for (line, amount, outcome) in turn.await?? {
                match outcome {
                    Outcome::Paid => self.paid.push(amount),
                    Outcome::Due(order) => due.push((line, order)),
                    Outcome::Fault(fault) => self.faults.push((line, fault)),
                }
            }
        }
        // Grants with the same name go together, since a bundle then codes that name once.
        due.sort_unstable_by_key(|(line, due)| (due.name.ordinal, due.name.approved, *line));
        self.due = due.into_iter().map(|(_, due)| due).collect();

        let sample = Vec::from_iter(self.due.iter().step_by(1 + self.due.len() / SAMPLE).copied());
        if console
            .handle
            .with(move |device| record(device).map(|record| round.repeats_another(&record, &sample)))
            .await??
        {
            self.warnings.add(Concern::Repeat, None);
        }
        Ok(())
    }
}
