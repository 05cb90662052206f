//! Finding a scenario, by name or by path, and reading it so that every error names its line.

use std::path::Path;

use anyhow::{Context, Result, anyhow, ensure};

use crate::contacts;
use crate::mesh::NOTARIES;
use crate::plan::{Plan, Role};
use crate::scenario::{Action, Aimed, Backlog, Fault, Scenario, Topology};

macro_rules! built_in {
    ($($name:literal)*) => { &[$(($name, include_str!(concat!("../scenarios/", $name, ".toml")))),*] };
}

/// The scenarios that ship inside the binary, by name.
pub const BUILT_IN: &[(&str, &str)] = built_in!(
    "story" "steady" "flood" "walker" "chaos" "chaos-far"
    "lost-sender" "lost-witness" "alone" "forgetful" "hasty" "hasty-old" "hasty-lossy" "stale-valleys"
    "gateway-storm" "higher-hash" "ledger-disks" "ledger-backup" "drain" "grants" "failover" "failover-bulk"
    "failover-margin" "failover-process" "notaries" "two-ledgers"
    "merge" "merge-wipe" "returning-valley" "far" "far-bulk" "far-archive"
    "light" "light-chaos" "light-disks" "light-village" "road" "sleepy" "long-outage"
    "peak" "power-cuts" "power-cuts-bulk" "whole-valley"
);

/// Their contact traces, by the path that they give.
const BUILT_IN_CONTACTS: &[(&str, &str)] = &[("contacts/walker.csv", include_str!("../scenarios/contacts/walker.csv"))];

const MOST_FAULTS: f64 = 100_000.0;

/// A scenario's text, and the name to blame in an error.
pub struct Source {
    name: String,
    text: String,
}

impl Source {
    /// A built-in scenario by its name, or else a file by its path.
    pub fn find(name: &str) -> Result<Self> {
        let text = match BUILT_IN.iter().find(|(known, _)| *known == name) {
            Some((_, text)) => (*text).to_owned(),
            None => std::fs::read_to_string(name).with_context(|| {
                let known: Vec<_> = BUILT_IN.iter().map(|(name, _)| *name).collect();
                format!("{name} is neither a readable file nor one of: {}", known.join(", "))
            })?,
        };
        Ok(Self { name: name.to_owned(), text })
    }

    /// Reads the scenario, lets `adjust` change it, and lays out its mesh.
    pub fn plan(&self, seed: u64, adjust: impl FnOnce(&mut Scenario)) -> Result<(Scenario, Plan)> {
        let mut scenario: Scenario = toml::from_str(&self.text)
            .map_err(|error| self.blame(error.span().map_or(0, |span| span.start), error.message()))?;
        let written = scenario.seconds.max(f64::MIN_POSITIVE);
        adjust(&mut scenario);
        let blame_topology = |error| self.blame(self.text.find("[topology]").unwrap_or(0), error);
        let mut plan = Plan::new(&scenario.topology, &scenario.links, seed).map_err(blame_topology)?;
        if let Some(path) = &scenario.contacts {
            let trace = self.beside(path.get_ref()).map_err(|error| self.blame(path.span().start, error))?;
            scenario.partings = contacts::replay(&trace, scenario.seconds / written, &scenario, &mut plan)
                .map_err(|error| anyhow!("{path}, {error:#}"))?;
        }
        plan.check_whole().map_err(blame_topology)?;
        for fault in &scenario.faults {
            check(fault.get_ref(), &plan, &scenario).map_err(|error| self.blame(fault.span().start, error))?;
        }
        for aim in &scenario.aimed {
            check_aim(aim.get_ref(), &plan, &scenario).map_err(|error| self.blame(aim.span().start, error))?;
        }
        let blame = |table, error| self.blame(self.text.find(table).unwrap_or(0), error);
        plan.select(&scenario.load.payers).map_err(|error| blame("[load]", error))?;
        for burst in &scenario.load.bursts {
            plan.first_phone(&burst.payer).map_err(|error| blame("[load]", error))?;
        }
        check_backlog(&scenario).map_err(|error| blame("[backlog]", error))?;
        plan.backlog = scenario.backlog.clone();
        plan.suspends = scenario.suspends();
        Ok((scenario, plan))
    }

    fn beside(&self, path: &str) -> Result<String> {
        let is_built_in = BUILT_IN.iter().any(|(name, _)| *name == self.name);
        match BUILT_IN_CONTACTS.iter().find(|(known, _)| is_built_in && *known == path) {
            Some((_, text)) => Ok((*text).to_owned()),
            None => std::fs::read_to_string(Path::new(&self.name).with_file_name(path))
                .map_err(|error| anyhow!("cannot read {path}: {error}")),
        }
    }

    fn blame(&self, offset: usize, what: impl std::fmt::Display) -> anyhow::Error {
        let line = 1 + self.text.bytes().take(offset).filter(|&byte| byte == b'\n').count();
        anyhow!("{}, line {line}: {what}", self.name)
    }
}

fn check_backlog(scenario: &Scenario) -> Result<()> {
    let Some(Backlog { payments, cheats, victims }) = &scenario.backlog else { return Ok(()) };
    let Topology { valleys, idle_accounts, .. } = scenario.topology;
    ensure!(payments.len() == valleys, "`payments` needs one number for each valley");
    ensure!(idle_accounts >= cheats + victims + 2 * valleys, "there are too few `idle_accounts` for this backlog");
    ensure!(!scenario.story, "the story has no backlog");
    Ok(())
}

fn check_aim(aim: &Aimed, plan: &Plan, scenario: &Scenario) -> Result<()> {
    for strike in &aim.strikes {
        ensure!(!strike.actions.is_empty(), "`do` needs at least one fault");
        ensure!(
            strike.lasts.is_none_or(|lasts| (0.0..=scenario.settle_seconds).contains(&lasts)),
            "`for` is out of range"
        );
        for &action in &strike.actions {
            check(&Fault { pick: aim.pick, ..Fault::once(aim.at, action, &aim.target, 0.0) }, plan, scenario)?;
        }
    }
    Ok(())
}

fn check(fault: &Fault, plan: &Plan, scenario: &Scenario) -> Result<()> {
    let nodes = plan.select(&fault.target)?;
    fault.from.as_deref().map(|from| plan.select(from)).transpose()?;
    ensure!(fault.at < scenario.seconds, "`at` is after the load ends");
    ensure!(fault.every == 0.0 || scenario.seconds / fault.every < MOST_FAULTS, "`every` is too short");
    ensure!(fault.pick != Some(0), "`pick` must be at least 1");
    ensure!(fault.action == Action::Cut || (fault.from.is_none() && !fault.one_way), "only a cut has two sides");
    let loses_disk = fault.action.loses_a_disk();
    ensure!(!fault.mirror || (loses_disk && nodes == [Plan::LEDGER]), "only the ledger has a mirror to lose");
    if let Some(number) = fault.notary {
        ensure!(nodes == [Plan::LEDGER], "the target must be the ledger");
        ensure!((1..=NOTARIES).contains(&number), "`notary` must be from 1 to {NOTARIES}");
        let is_possible = matches!(fault.action, Action::Kill | Action::Pause | Action::Wipe | Action::RollBack);
        ensure!(is_possible, "a notary can only be killed, paused, wiped or rolled back");
    }
    let loses_ledger = loses_disk && fault.notary.is_none() && nodes.contains(&Plan::LEDGER);
    ensure!(!loses_ledger || plan.mirror, "a ledger without a mirror cannot outlive its disk");
    let may_have_limit = fault.action.is_on_the_database() || fault.action == Action::MustSettle;
    ensure!(fault.within.is_none() || may_have_limit, "only `must-settle` and a fault of the database have `within`");
    match fault.action {
        Action::MustSettle => ensure!(fault.within.is_some(), "`must-settle` needs `within`"),
        Action::LoseDatabase => {
            let can_refill = nodes == [Plan::LEDGER] && plan.mirror;
            ensure!(can_refill, "the target must be a ledger with a mirror");
        }
        Action::DoubleSpend | Action::AnchorHigher => {
            ensure!(nodes.iter().all(|&node| plan.twin(node).is_some()), "the target must be a cheat");
        }
        Action::KillPrimary | Action::FreezePrimary => ensure!(plan.postgres.is_some(), "there is no `postgres`"),
        Action::RestoreBackup | Action::RollBackBoth => {
            ensure!(nodes == [Plan::LEDGER] && plan.mirror, "the target must be a ledger with a mirror");
        }
        Action::PayGrants => {
            ensure!(nodes.iter().all(|&node| plan.nodes[node].role == Role::Agency), "the target must be the agency");
        }
        Action::LoseSender
        | Action::Restore
        | Action::LoseWitness
        | Action::LoseBoth
        | Action::ReturnInHaste
        | Action::RollBackInHaste
        | Action::PayAlone => {
            ensure!(nodes.iter().all(|&node| plan.nodes[node].is_honest_phone()), "the target must be phones");
        }
        _ => {}
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_shipped_scenario_is_built_in_and_sound() {
        for (name, _) in BUILT_IN {
            Source::find(name).unwrap().plan(1, |_| {}).unwrap();
        }
        let folder = concat!(env!("CARGO_MANIFEST_DIR"), "/scenarios");
        let files = std::fs::read_dir(folder).unwrap().filter(|entry| entry.as_ref().unwrap().path().is_file());
        assert_eq!(files.count(), BUILT_IN.len());
    }

    #[test]
    fn an_error_names_its_line() {
        for (text, line, word) in [
            ("seconds = 5\nsecs = 6", 2, "unknown field"),
            ("\n\nseconds = -1", 3, "must be from 0"),
            ("\n[links.ridge]\nloss = 1.5", 3, "below 1"),
            ("\n[topology]\nphones = 1", 2, "phones"),
            ("\n[topology]\nwalkers = 1", 2, "walker-1 could never reach the ledger"),
            ("\ncontacts = 'missing.csv'", 2, "cannot read missing.csv"),
            ("\n\n[[fault]]\nat = 1\ndo = 'melt'\ntarget = 'ledger'", 5, "unknown variant"),
            ("\n\n[[fault]]\nat = 1\ndo = 'kill'\ntarget = 'phone-99'", 3, "phone-99"),
            ("\n[backlog]\npayments = [5, 5]", 2, "idle_accounts"),
            ("\n[[aimed]]\ntarget = 'ledger'\nstrikes = [{ when = 'signing', do = ['restore'] }]", 2, "phones"),
            ("\n[[fault]]\nat = 1\ndo = 'double-spend'\ntarget = 'phone-1'", 2, "cheat"),
        ] {
            let source = Source { name: "a.toml".into(), text: text.into() };
            let error = source.plan(1, |_| {}).unwrap_err().to_string();
            assert!(error.starts_with(&format!("a.toml, line {line}:")) && error.contains(word), "{error}");
        }
    }
}
