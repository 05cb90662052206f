//! The scenario file: who is where, how good the links are, how much is paid, and what goes wrong when.

use std::fmt;
use std::num::NonZeroUsize;
use std::path::PathBuf;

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
    /// Faults that wait for a moment on a node.
    pub aimed: Vec<Spanned<Aimed>>,
    /// What the valleys signed apart before the run.
    pub backlog: Option<Backlog>,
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
    /// If given, only so many of those are full nodes. The rest are light wallets, as are walkers, newcomers and cheats.
    pub full_nodes: Option<usize>,
    /// The same as a ratio, which holds however many phones there are. `full_nodes` overrides it.
    pub phones_per_full_node: Option<NonZeroUsize>,
    /// So many villages, spread evenly, have neither a full phone nor a gateway.
    pub light_villages: usize,
    /// Whether bridges join full phones where there are any, and each valley's full nodes have links of their own.
    pub backbone: bool,
    /// So many of the full nodes among `phones`, counted from the last, have no certificate from the agency.
    pub uncertified: usize,
    /// More honest phones, whose only links are those of the contact trace.
    pub walkers: usize,
    /// More honest phones, each with one neighbour, an empty disk and an unclaimed grant.
    pub newcomers: usize,
    /// Whether the agency runs a node, next to the first gateway.
    pub agency: bool,
    /// Whether the phones stand in one line, from the first gateway to the last valley's end.
    pub line: bool,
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
    /// Whether a second ledger runs too, with the same key and notaries, on a database of its own.
    pub rival_ledger: bool,
    /// More flags for every node and ledger.
    pub flags: Vec<String>,
    /// A script that runs replicated PostgreSQL. Two ledger processes then share that database.
    pub postgres: Option<PathBuf>,
    /// On many machines, each of these targets has one to itself.
    pub apart: Vec<String>,
}

/// Payments among the idle accounts that each valley has and the others lack. The run then begins with nothing settled.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Backlog {
    /// How many, for each valley.
    pub payments: Vec<usize>,
    /// Accounts that pay a phone in every valley, and then trade in every valley.
    pub cheats: usize,
    /// Accounts in the last valley that are paid by a cheat, and spend the money onward.
    pub victims: usize,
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
    /// From the ledger to each notary. Unless given, those links are not shaped.
    pub notary: Option<Profile>,
}

/// Payments arrive at random, whether or not earlier ones were answered.
#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Load {
    /// Payments a second, on average.
    #[serde(deserialize_with = "time_or_rate")]
    pub rate: f64,
    /// The target that pays. All of its nodes but the cheats are paid too.
    pub payers: String,
    /// Spells with another rate.
    pub peaks: Vec<Peak>,
    /// Spells in which one phone pays very often, on top of the rest.
    pub bursts: Vec<Burst>,
    /// The cents that each account starts with.
    pub grant: u32,
    /// A deadline for finality that falls while the faults still last.
    pub must_be_final: Option<Deadline>,
}

/// Each payment that was due before one time, and is saved, must be final on its payer's phone by another.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Deadline {
    /// The first time.
    #[serde(deserialize_with = "time_or_rate")]
    pub made_before: f64,
    /// The second.
    #[serde(deserialize_with = "time_or_rate")]
    pub by: f64,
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

/// A spell in which one phone pays very often.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Burst {
    /// When it begins.
    #[serde(deserialize_with = "time_or_rate")]
    pub at: f64,
    /// How long it lasts.
    #[serde(rename = "for", deserialize_with = "time_or_rate")]
    pub lasts: f64,
    /// Its payments a second.
    #[serde(deserialize_with = "time_or_rate")]
    pub rate: f64,
    /// A target, whose first honest phone pays.
    pub payer: String,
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
    /// Do it to the ledger's notary with this number, from 1 to 4, and not to the ledger.
    pub notary: Option<usize>,
    /// For `must-settle`, or after a fault of the database, the seconds in which a new payment must be final.
    pub within: Option<u32>,
}

/// Faults that strike a node one after another, each as soon as its moment is seen.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Aimed {
    /// When to start watching.
    #[serde(default, deserialize_with = "time_or_rate")]
    pub at: f64,
    /// The nodes, each of which is watched by itself.
    pub target: String,
    /// Only this many of them, drawn at random.
    pub pick: Option<usize>,
    /// In order.
    pub strikes: Vec<Strike>,
}

/// One aimed fault.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Strike {
    /// What to wait for.
    pub when: Moment,
    /// One of these is drawn.
    #[serde(rename = "do")]
    pub actions: Vec<Action>,
    /// Seconds until it is undone. Unless given, 1 to 8 for a pause or a cut, and none for the others.
    #[serde(rename = "for")]
    pub lasts: Option<f64>,
    /// The run fails unless this struck at least one node.
    #[serde(default)]
    pub needed: bool,
}

/// What a node is doing, as its status shows it.
#[derive(Clone, Copy, Debug, Deserialize, PartialEq, Eq)]
#[serde(rename_all = "kebab-case")]
pub enum Moment {
    /// Within a second of the strike before, when it may be recovering from that.
    Starting,
    /// Answering, 1 to 15 s after the strike before.
    Running,
    /// It has caught up, and signs payments or checkpoints.
    Signing,
    /// Part of a large bundle has arrived.
    Downloading,
    /// Part of a large bundle is in its lattice.
    Admitting,
    /// Part of a large backlog has just turned final.
    Settling,
}

impl fmt::Display for Moment {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str(&format!("{self:?}").to_lowercase())
    }
}

/// What can go wrong.
#[derive(Clone, Copy, Debug, Deserialize, PartialEq, Eq)]
#[serde(rename_all = "kebab-case")]
pub enum Action {
    /// SIGKILL, then a restart.
    Kill,
    /// SIGSTOP, then SIGCONT.
    Pause,
    /// The same with its links cut and its monotonic clock stopped, as when a phone sleeps.
    Suspend,
    /// SIGKILL, then a restart with an empty disk.
    Wipe,
    /// Copy the disk and run on; then SIGKILL, and a restart from the copy.
    RollBack,
    /// A wipe that takes the key too, which is then restored from its phrase.
    Restore,
    /// SIGKILL, then a restart with one bit flipped in one file.
    Corrupt,
    /// `kestrel backup`, and run on; then SIGKILL, lose both of the ledger's disks, and `kestrel restore`.
    RestoreBackup,
    /// The same, but both folders are copied and put back by hand, so that nothing tells the ledger.
    RollBackBoth,
    /// SIGKILL, lose both of the ledger's disks with no backup, and `kestrel create-ledger`.
    LoseDatabase,
    /// No fault: a payment that is made now must be final in time.
    MustSettle,
    /// End the database's primary server, then start it again.
    KillPrimary,
    /// Stop it without closing its connections, then wake it.
    FreezePrimary,
    /// The agency pays grants to the idle accounts, while its command and its node fail.
    PayGrants,
    /// Cut links, then heal them.
    Cut,
    /// Leave a phone with one neighbour, pay, and destroy the sender's disk the moment after "saved".
    LoseSender,
    /// The same, but destroy the witness's disk.
    LoseWitness,
    /// The same, but destroy both disks, which no payment outlives.
    LoseBoth,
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

impl Action {
    pub(crate) fn loses_a_disk(self) -> bool {
        matches!(self, Self::Wipe | Self::RollBack | Self::Restore | Self::Corrupt)
    }

    pub(crate) fn is_on_the_database(self) -> bool {
        matches!(self, Self::KillPrimary | Self::FreezePrimary)
    }
}

impl Scenario {
    /// Whether any of its faults may suspend a node.
    pub(crate) fn suspends(&self) -> bool {
        let mut strikes = self.aimed.iter().flat_map(|aimed| &aimed.get_ref().strikes);
        self.faults.iter().any(|fault| fault.get_ref().action == Action::Suspend)
            || strikes.any(|strike| strike.actions.contains(&Action::Suspend))
    }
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
            aimed: Vec::new(),
            backlog: None,
            contacts: None,
            partings: Vec::new(),
        }
    }
}

impl Default for Topology {
    fn default() -> Self {
        Self {
            phones: 12,
            full_nodes: None,
            phones_per_full_node: None,
            light_villages: 0,
            backbone: true,
            uncertified: 0,
            walkers: 0,
            newcomers: 0,
            agency: false,
            line: false,
            flags: Vec::new(),
            postgres: None,
            gateways: 2,
            cheats: 0,
            idle_accounts: 0,
            valleys: 2,
            villages: None,
            neighbours: 4,
            bridges: 2,
            mirror: true,
            rival_ledger: false,
            apart: Vec::new(),
        }
    }
}

impl Default for Load {
    fn default() -> Self {
        Self {
            rate: 23.0,
            payers: "phones".into(),
            peaks: Vec::new(),
            bursts: Vec::new(),
            grant: 5_000_000,
            must_be_final: None,
        }
    }
}

impl Topology {
    /// How many of the phones are full nodes, if there are light wallets.
    pub fn full_phones(&self) -> Option<usize> {
        self.full_nodes.or(self.phones_per_full_node.map(|phones| self.phones.div_ceil(phones.get())))
    }
}

impl Load {
    /// Payments a second at this time.
    pub fn rate_at(&self, time: f64) -> f64 {
        let peak = self.peaks.iter().find(|peak| (peak.at..peak.at + peak.lasts).contains(&time));
        peak.map_or(self.rate, |peak| peak.rate)
    }

    /// The burst on which `draw` falls, when the rates of those that are under way at this time are laid end to end.
    pub(crate) fn burst_at(&self, time: f64, mut draw: f64) -> Option<&Burst> {
        for burst in self.bursts.iter().filter(|burst| (burst.at..burst.at + burst.lasts).contains(&time)) {
            if draw < burst.rate {
                return Some(burst);
            }
            draw -= burst.rate;
        }
        None
    }
}

impl Fault {
    /// A fault that happens once, to all of its target.
    pub fn once(at: f64, action: Action, target: &str, lasts: f64) -> Self {
        let target = target.to_owned();
        Self {
            at,
            action,
            target,
            pick: None,
            lasts,
            every: 0.0,
            from: None,
            one_way: false,
            mirror: false,
            notary: None,
            within: None,
        }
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
        self.aimed.iter_mut().for_each(|aim| aim.get_mut().at *= factor);
        if let Some(Deadline { made_before, by }) = &mut self.load.must_be_final {
            (*made_before, *by) = (*made_before * factor, *by * factor);
        }
        for peak in &mut self.load.peaks {
            (peak.at, peak.lasts) = (peak.at * factor, peak.lasts * factor);
        }
        for burst in &mut self.load.bursts {
            (burst.at, burst.lasts) = (burst.at * factor, burst.lasts * factor);
        }
    }
}

/// A time or a rate, refused while the parser still knows its line.
pub(crate) fn time_or_rate<'de, D: serde::Deserializer<'de>>(from: D) -> Result<f64, D::Error> {
    let value = f64::deserialize(from)?;
    let sane = (0.0..=MOST_SECONDS).contains(&value);
    sane.then_some(value).ok_or_else(|| serde::de::Error::custom(format!("must be from 0 to {MOST_SECONDS}")))
}
