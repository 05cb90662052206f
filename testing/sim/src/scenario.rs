//! The scenario file: who is where, how good the links are, how much is paid, and what goes wrong when.

use serde::Deserialize;
use toml::Spanned;

use crate::shape::Profile;

const MOST_SECONDS: f64 = 30.0 * 86_400.0;

/// A whole run. `docs/scenarios.md` describes the file.
#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Scenario {
    /// What the run shows, in a sentence.
    pub about: String,
    /// Tell the story of a double spend instead of running the load and the timeline.
    pub story: bool,
    /// How long the load lasts.
    #[serde(deserialize_with = "time_or_rate")]
    pub seconds: f64,
    /// How long the healed mesh may take to agree and settle.
    #[serde(deserialize_with = "time_or_rate")]
    pub settle_seconds: f64,
    /// Draw a random fault about this often, on top of the timeline. Zero draws none.
    #[serde(deserialize_with = "time_or_rate")]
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
    #[serde(deserialize_with = "time_or_rate")]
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
    #[serde(deserialize_with = "time_or_rate")]
    pub at: f64,
    /// How long it lasts.
    #[serde(rename = "for", deserialize_with = "time_or_rate")]
    pub lasts: f64,
    /// Payments a second meanwhile.
    #[serde(deserialize_with = "time_or_rate")]
    pub rate: f64,
}

/// One line of the timeline.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    /// Seconds after the load begins.
    #[serde(deserialize_with = "time_or_rate")]
    pub at: f64,
    /// What happens.
    #[serde(rename = "do")]
    pub action: Action,
    /// To whom: see [`crate::plan::Plan::select`].
    pub target: String,
    /// Only to this many of the target's nodes, drawn at random.
    pub pick: Option<usize>,
    /// Seconds until it is undone.
    #[serde(rename = "for", default, deserialize_with = "time_or_rate")]
    pub lasts: f64,
    /// Repeat this often until the load ends. Zero does it once.
    #[serde(default, deserialize_with = "time_or_rate")]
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
pub(crate) fn time_or_rate<'de, D: serde::Deserializer<'de>>(from: D) -> Result<f64, D::Error> {
    let value = f64::deserialize(from)?;
    let sane = (0.0..=MOST_SECONDS).contains(&value);
    sane.then_some(value).ok_or_else(|| serde::de::Error::custom(format!("must be from 0 to {MOST_SECONDS}")))
}
