//! The scenario file: who is where, how good the links are, how much is paid, and what goes wrong when.

use std::path::Path;

use anyhow::{Context, Result, anyhow, ensure};
use serde::Deserialize;
use toml::Spanned;

use crate::contacts;
use crate::plan::Plan;
use crate::shape::Profile;

/// The scenarios that ship inside the binary, by name.
pub const BUILT_IN: &[(&str, &str)] = &[
    ("story", include_str!("../../../scenarios/story.toml")),
    ("steady", include_str!("../../../scenarios/steady.toml")),
    ("flood", include_str!("../../../scenarios/flood.toml")),
    ("lost-sender", include_str!("../../../scenarios/lost-sender.toml")),
    ("lost-witness", include_str!("../../../scenarios/lost-witness.toml")),
    ("alone", include_str!("../../../scenarios/alone.toml")),
    ("gateway-storm", include_str!("../../../scenarios/gateway-storm.toml")),
    ("higher-hash", include_str!("../../../scenarios/higher-hash.toml")),
    ("forgetful", include_str!("../../../scenarios/forgetful.toml")),
    ("hasty", include_str!("../../../scenarios/hasty.toml")),
    ("hasty-old", include_str!("../../../scenarios/hasty-old.toml")),
    ("hasty-lossy", include_str!("../../../scenarios/hasty-lossy.toml")),
    ("ledger-disks", include_str!("../../../scenarios/ledger-disks.toml")),
    ("walker", include_str!("../../../scenarios/walker.toml")),
    ("chaos", include_str!("../../../scenarios/chaos.toml")),
    ("peak", include_str!("../../../scenarios/peak.toml")),
    ("power-cuts", include_str!("../../../scenarios/power-cuts.toml")),
    ("whole-valley", include_str!("../../../scenarios/whole-valley.toml")),
];

/// Their contact traces, by the path that they give.
const BUILT_IN_CONTACTS: &[(&str, &str)] =
    &[("contacts/walker.csv", include_str!("../../../scenarios/contacts/walker.csv"))];

const MOST_SECONDS: f64 = 30.0 * 86_400.0;
const MOST_FAULTS: f64 = 100_000.0;

/// A whole run. `docs/scenarios.md` describes the file.
#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Scenario {
    /// What the run shows, in a sentence.
    pub about: String,
    /// Tell the story of a double spend instead of running the load and the timeline.
    pub story: bool,
    /// How long the load lasts.
    #[serde(deserialize_with = "amount")]
    pub seconds: f64,
    /// How long the healed mesh may take to agree and settle.
    #[serde(deserialize_with = "amount")]
    pub settle_seconds: f64,
    /// Draw a random fault about this often, on top of the timeline. Zero draws none.
    #[serde(deserialize_with = "amount")]
    pub chaos_every: f64,
    /// Who is where.
    pub topology: Topology,
    /// How good each kind of link is.
    pub links: Links,
    /// How much is paid.
    pub load: Load,
    /// The timeline.
    #[serde(rename = "fault")]
    pub faults: Vec<Spanned<Fault>>,
    /// The path of a contact trace, from the scenario's folder.
    pub contacts: Option<Spanned<String>>,
    /// The cuts that replay it.
    #[serde(skip)]
    pub partings: Vec<Fault>,
}

/// Phones and gateways are dealt out evenly over the villages.
#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Topology {
    /// Honest phones, each with its own account.
    pub phones: usize,
    /// More honest phones, whose only links are those of the contact trace.
    pub walkers: usize,
    /// Nodes with an uplink to the ledger.
    pub gateways: usize,
    /// Accounts whose key runs on two more phones, in the first valley and in the last.
    pub cheats: usize,
    /// Enrolled and funded accounts that have no running phone.
    pub idle_accounts: usize,
    /// Valleys stand in a line.
    pub valleys: usize,
    /// Villages in each valley. Unless given, a village has about 16 phones.
    pub villages: Option<usize>,
    /// About how many neighbours a phone has in its village.
    pub neighbours: usize,
    /// Links between two neighbouring villages, and between two neighbouring valleys.
    pub bridges: usize,
    /// Whether the ledger keeps a second copy of its log.
    pub mirror: bool,
    /// On many machines, each of these targets has one to itself.
    pub apart: Vec<String>,
}

/// One profile for each kind of link.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Links {
    /// Inside a village.
    pub village: Profile,
    /// Between the villages of a valley.
    pub road: Profile,
    /// Between valleys.
    pub ridge: Profile,
    /// From a gateway to the ledger.
    pub uplink: Profile,
    /// Between two nodes that the contact trace brings together.
    pub contact: Profile,
}

/// Payments arrive at random, whether or not earlier ones were answered.
#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Load {
    /// Payments a second, on average.
    #[serde(deserialize_with = "amount")]
    pub rate: f64,
    /// Spells with another rate.
    pub peaks: Vec<Peak>,
    /// The cents that each account starts with.
    pub grant: u32,
}

/// A spell with another rate of payments.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Peak {
    /// When it begins.
    #[serde(deserialize_with = "amount")]
    pub at: f64,
    /// How long it lasts.
    #[serde(rename = "for", deserialize_with = "amount")]
    pub lasts: f64,
    /// Payments a second meanwhile.
    #[serde(deserialize_with = "amount")]
    pub rate: f64,
}

/// One line of the timeline.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    /// Seconds after the load begins.
    #[serde(deserialize_with = "amount")]
    pub at: f64,
    /// What happens.
    #[serde(rename = "do")]
    pub action: Action,
    /// To whom: see [`Plan::select`].
    pub target: String,
    /// Only to this many of the target's nodes, drawn at random.
    pub pick: Option<usize>,
    /// Seconds until it is undone.
    #[serde(rename = "for", default, deserialize_with = "amount")]
    pub lasts: f64,
    /// Repeat this often until the load ends. Zero does it once.
    #[serde(default, deserialize_with = "amount")]
    pub every: f64,
    /// The other side of a cut; unless given, everyone else.
    pub from: Option<String>,
    /// Cut only what the target sends.
    #[serde(default)]
    pub one_way: bool,
    /// Wipe or roll back the ledger's mirror, not its main copy.
    #[serde(default)]
    pub mirror: bool,
}

/// What can go wrong.
#[derive(Clone, Copy, Debug, Deserialize, PartialEq, Eq)]
#[serde(rename_all = "kebab-case")]
pub enum Action {
    /// SIGKILL, then a restart.
    Kill,
    /// SIGSTOP, then SIGCONT.
    Pause,
    /// SIGKILL, then a restart with an empty disk.
    Wipe,
    /// Copy the disk and run on; then SIGKILL, and a restart from the copy.
    RollBack,
    /// Cut links, then heal them.
    Cut,
    /// Leave a phone with one neighbour, pay, and destroy the sender's disk the moment after "saved".
    LoseSender,
    /// The same, but destroy the witness's disk.
    LoseWitness,
    /// Leave a phone with one neighbour and pay; then wipe it, and at once let it meet all, of whom one knows better.
    ReturnInHaste,
    /// The same, but with the disk that it had before the cut.
    RollBackInHaste,
    /// Cut a phone off and pay on it.
    PayAlone,
    /// A cheat spends all on both phones, and both payees spend it onward.
    DoubleSpend,
    /// A double spend in which only the branch with the higher hash reaches the ledger before the valleys meet.
    AnchorHigher,
}

impl Default for Scenario {
    fn default() -> Self {
        Self {
            about: String::new(),
            story: false,
            seconds: 30.0,
            settle_seconds: 120.0,
            chaos_every: 0.0,
            topology: Topology::default(),
            links: Links::default(),
            load: Load::default(),
            faults: Vec::new(),
            contacts: None,
            partings: Vec::new(),
        }
    }
}

impl Default for Topology {
    fn default() -> Self {
        Self {
            phones: 12,
            walkers: 0,
            gateways: 2,
            cheats: 0,
            idle_accounts: 0,
            valleys: 2,
            villages: None,
            neighbours: 4,
            bridges: 2,
            mirror: true,
            apart: Vec::new(),
        }
    }
}

impl Default for Load {
    fn default() -> Self {
        Self { rate: 23.0, peaks: Vec::new(), grant: 5_000_000 }
    }
}

impl Load {
    /// Payments a second at this time.
    pub fn rate_at(&self, time: f64) -> f64 {
        let peak = self.peaks.iter().find(|peak| (peak.at..peak.at + peak.lasts).contains(&time));
        peak.map_or(self.rate, |peak| peak.rate)
    }
}

impl Fault {
    /// A fault that happens once, to all of its target.
    pub fn once(at: f64, action: Action, target: &str, lasts: f64) -> Self {
        let target = target.to_owned();
        Self { at, action, target, pick: None, lasts, every: 0.0, from: None, one_way: false, mirror: false }
    }

    fn check(&self, plan: &Plan, scenario: &Scenario) -> Result<()> {
        let nodes = plan.select(&self.target)?;
        self.from.as_deref().map(|from| plan.select(from)).transpose()?;
        ensure!(self.at < scenario.seconds, "`at` is after the load ends");
        ensure!(self.every == 0.0 || scenario.seconds / self.every < MOST_FAULTS, "`every` is too short");
        ensure!(self.pick != Some(0), "`pick` must be at least 1");
        ensure!(self.action == Action::Cut || (self.from.is_none() && !self.one_way), "only a cut has two sides");
        let loses_disk = matches!(self.action, Action::Wipe | Action::RollBack);
        ensure!(!self.mirror || (loses_disk && nodes == [Plan::LEDGER]), "only the ledger has a mirror to lose");
        let loses_ledger = loses_disk && nodes.contains(&Plan::LEDGER);
        ensure!(!loses_ledger || scenario.topology.mirror, "a ledger without a mirror cannot outlive its disk");
        match self.action {
            Action::DoubleSpend | Action::AnchorHigher => {
                ensure!(nodes.iter().all(|&node| plan.twin(node).is_some()), "the target must be a cheat");
            }
            Action::LoseSender
            | Action::LoseWitness
            | Action::ReturnInHaste
            | Action::RollBackInHaste
            | Action::PayAlone => {
                ensure!(nodes.iter().all(|&node| plan.nodes[node].is_honest_phone()), "the target must be phones");
            }
            _ => {}
        }
        Ok(())
    }
}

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
            fault.get_ref().check(&plan, &scenario).map_err(|error| self.blame(fault.span().start, error))?;
        }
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

impl Scenario {
    /// Makes the run last this long, and its timeline keep its proportions.
    pub fn stretch(&mut self, seconds: f64) {
        let factor = seconds / self.seconds.max(f64::MIN_POSITIVE);
        self.seconds = seconds;
        for fault in self.faults.iter_mut().map(Spanned::get_mut) {
            (fault.at, fault.lasts, fault.every) = (fault.at * factor, fault.lasts * factor, fault.every * factor);
        }
        for peak in &mut self.load.peaks {
            (peak.at, peak.lasts) = (peak.at * factor, peak.lasts * factor);
        }
    }
}

/// A time or a rate, refused while the parser still knows its line.
pub(crate) fn amount<'de, D: serde::Deserializer<'de>>(from: D) -> Result<f64, D::Error> {
    let value = f64::deserialize(from)?;
    let sane = (0.0..=MOST_SECONDS).contains(&value);
    sane.then_some(value).ok_or_else(|| serde::de::Error::custom(format!("must be from 0 to {MOST_SECONDS}")))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_shipped_scenario_is_built_in_and_sound() {
        for (name, _) in BUILT_IN {
            Source::find(name).unwrap().plan(1, |_| {}).unwrap();
        }
        let folder = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scenarios");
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
            ("\n[[fault]]\nat = 1\ndo = 'double-spend'\ntarget = 'phone-1'", 2, "cheat"),
        ] {
            let source = Source { name: "a.toml".into(), text: text.into() };
            let error = source.plan(1, |_| {}).unwrap_err().to_string();
            assert!(error.starts_with(&format!("a.toml, line {line}:")) && error.contains(word), "{error}");
        }
    }
}
