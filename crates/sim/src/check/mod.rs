//! The check: holds a record against each promise of the design and the contract. It has no clock and runs nothing.

mod advice;
mod answers;
mod cheating;
mod crashes;
mod debts;
mod dumps;
mod forks;
mod funds;
mod left_behind;
mod light;
mod memory;
mod payments;
pub mod record;
mod rule;
mod settlement;
mod standing;
#[cfg(test)]
mod tests;

use std::fmt;

use crate::history::Event;
use record::Record;

const BREACHES_SHOWN: usize = 5;

/// What can be broken.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Promise {
    /// Promise 1.
    Saved,
    /// Promise 2.
    Agreement,
    /// Promise 3.
    Balances,
    /// Promise 4.
    Settlement,
    /// Promise 5.
    Finality,
    /// Promise 6.
    Stability,
    /// Promise 7.
    Losses,
    /// The contract's terms for `POST /v1/payments`.
    Contract,
    /// A rejected send is repaid exactly once.
    Debts,
    /// What a payee's page tells her.
    Advice,
    /// A wallet catches up before it signs.
    NoFork,
    /// The end reaches every phone.
    NobodyBehind,
    /// Who is flagged in the end.
    Standing,
    /// The run itself.
    Running,
}

const PROMISES: [(Promise, &str); 14] = [
    (Promise::Saved, "A saved payment is on two devices, and is never lost"),
    (Promise::Agreement, "All nodes report the same winners and balances: those of the rule"),
    (Promise::Balances, "No balance goes negative, and no block is silently dropped"),
    (Promise::Settlement, "The ledger applies each winner once and in order, and an anchor stands"),
    (Promise::Finality, "What was shown as final never changes"),
    (Promise::Stability, "Where nobody cheated, a verdict only ever changes from waiting"),
    (Promise::Losses, "A bounce enriches nobody, and costs others no more than the cheats failed to pay"),
    (Promise::Contract, "One key or grant signs at most one block, and a refusal signs nothing"),
    (Promise::Debts, "A lost send is repaid once its payer has the money, and no debt is paid twice"),
    (Promise::Advice, "A payee is told to hand over the goods only when that is safe"),
    (Promise::NoFork, "An honest wallet that can meet a knowing peer never forks"),
    (Promise::NobodyBehind, "Every phone ends with the final verdict on all its own payments, and its balance"),
    (Promise::Standing, "An unpaid purchase flags its payer, and no solvent honest owner stays flagged"),
    (Promise::Running, "No process dies, and the healed mesh settles"),
];

/// What the check found.
#[derive(Debug, Default)]
pub struct Findings {
    /// Each broken promise, with the evidence.
    pub breaches: Vec<(Promise, String)>,
    /// The forks of honest accounts that had lost a disk, and can have met nobody who knew better. That has no cure.
    pub excused_forks: usize,
    /// The saved payments that lost to those forks.
    pub excused_losses: usize,
    /// The anchors and balances that only a ledger showed, of checkpoints that were destroyed with both its disks.
    pub renumbered: usize,
    /// The crashes of a ledger that had lost its main disk, and had yet to copy some anchor back to it.
    pub unrepaired_ledgers: usize,
    /// How often each other excuse was granted.
    pub excuses: std::collections::BTreeMap<&'static str, usize>,
}

impl Findings {
    /// Whether an excuse applies to what would otherwise be a breach. Each one that does is counted.
    fn excuse(&mut self, applies: bool, why: &'static str) -> bool {
        if applies {
            *self.excuses.entry(why).or_default() += 1;
        }
        applies
    }

    fn require(&mut self, holds: bool, promise: Promise, evidence: impl FnOnce() -> String) {
        if !holds {
            self.breaches.push((promise, evidence()));
        }
    }
}

/// Judges a record.
pub fn check(record: &Record) -> Findings {
    let mut findings = Findings::default();
    for entry in &record.history {
        if let Event::Trouble { what } = &entry.event {
            findings.breaches.push((Promise::Running, format!("at {:.1} s: {} {what}", entry.t, entry.node)));
        }
    }
    findings.require(record.settled.is_some(), Promise::Running, || "the record never says `settled`".into());
    let outcomes = rule::check(record::DUMP, &record.ledger, &mut findings);
    let balances = settlement::check(record, &outcomes, &mut findings);
    let (funds, untainted) = (funds::Funds::of(record), cheating::Untainted::of(record));
    let holdings = dumps::check(record, &untainted, &mut findings);
    crashes::check(record, &holdings, &mut findings);
    payments::check(record, &funds, &mut findings);
    debts::check(record, &mut findings);
    forks::check(record, &mut findings);
    answers::check(record, &balances, &funds, &mut findings);
    left_behind::check(record, &mut findings);
    memory::check(record, &mut findings);
    advice::check(record, &mut findings);
    standing::check(record, &mut findings);
    untainted.check_answers(record, &mut findings);
    if record.settled.is_some() {
        cheating::losses_are_bounded(record, &balances, &mut findings);
    }
    findings
}

impl fmt::Display for Findings {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        for (promise, words) in PROMISES {
            let found: Vec<_> = self.breaches.iter().filter(|(broken, _)| *broken == promise).collect();
            writeln!(out, "{}  {words}.", if found.is_empty() { "  held" } else { "BROKEN" })?;
            for (_, evidence) in found.iter().take(BREACHES_SHOWN) {
                writeln!(out, "          {evidence}")?;
            }
            if found.len() > BREACHES_SHOWN {
                writeln!(out, "          and {} more", found.len() - BREACHES_SHOWN)?;
            }
        }
        for (why, times) in &self.excuses {
            writeln!(out, "Excused {times} times: {why}.")?;
        }
        Ok(())
    }
}
