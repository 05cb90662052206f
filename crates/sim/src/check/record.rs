//! A record's folder, read into memory: the history, the dumps and the postings.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::Deserialize;
use serde::de::DeserializeOwned;

use crate::history::{self, BlockStatus, Entry, Event, Pay, Reach, Verdict};
use crate::plan::Role;

/// Every forged block that some node started with.
pub const BEFORE: &str = "before.csv";
/// The ledger's last dump.
pub const DUMP: &str = "dump.csv";
/// The ledger's postings.
pub const POSTINGS: &str = "postings.csv";

/// A dump's rows, by id.
pub(crate) type Dump = BTreeMap<String, Block>;

#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub(crate) struct Block {
    pub id: String,
    pub account: String,
    pub seq: u64,
    pub prev: Option<String>,
    pub kind: Kind,
    pub to: Option<String>,
    pub amount: Option<u64>,
    pub source: Option<String>,
    pub anchored: Option<u64>,
    pub verdict: Verdict,
    #[serde(rename = "final")]
    pub is_final: u8,
    pub moved: u64,
    /// A light wallet leaves it empty.
    pub forfeited: Option<u64>,
    /// For a repayment, the send that it names and the amount of the original order.
    #[serde(default)]
    pub repays: Option<String>,
    #[serde(default)]
    pub face: Option<u64>,
    #[serde(default)]
    pub name: Option<String>,
    /// The named winners that bear on it and are not anchored here yet, with spaces between their ids.
    #[serde(default)]
    pub winners: Option<String>,
}

/// The ids that a dump gives as named by the ledger.
pub(crate) fn named_winners(dump: &Dump) -> impl Iterator<Item = &str> {
    dump.values().flat_map(|block| &block.winners).flat_map(|ids| ids.split_whitespace())
}

/// All that the rule says of a block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Outcome {
    pub verdict: Verdict,
    pub is_final: bool,
    pub moved: i128,
    pub forfeited: i128,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub(crate) enum Kind {
    Open,
    Mint,
    Send,
    Receive,
}

#[derive(Clone, Debug, Deserialize)]
pub(crate) struct Posting {
    pub checkpoint: u64,
    pub account: String,
    pub seq: u64,
    pub id: String,
    pub change: i64,
    pub late: Option<i64>,
    pub forfeited: Option<i64>,
}

/// What happened to one node, in order of time.
pub(crate) struct NodeLog {
    pub role: Role,
    pub address: String,
    pub is_light: bool,
    pub crashes: Vec<f64>,
    pub disks_lost: Vec<f64>,
    /// Those of them that left the disk empty.
    pub wipes: Vec<f64>,
    pub reach: Vec<(f64, Reach)>,
    /// Whether a path led to the ledger, from each time on.
    pub ledger_paths: Vec<(f64, bool)>,
    /// False if the driver kept its neighbours in reach whenever it lost its disk.
    pub has_excuse: bool,
}

/// A node's answer on how a block stands.
pub(crate) struct Observation<'a> {
    pub node: &'a str,
    pub id: &'a str,
    pub sent: f64,
    pub t: f64,
    pub status: BlockStatus,
    /// Whether it came from the owner's history, which may lag a moment behind the other calls.
    pub is_history: bool,
}

/// All the evidence of one run.
pub struct Record {
    pub(crate) history: Vec<Entry>,
    pub(crate) before: Dump,
    pub(crate) ledger: Dump,
    pub(crate) postings: Vec<Posting>,
    folder: PathBuf,
    pub(crate) nodes: BTreeMap<String, NodeLog>,
    /// The accounts for which the ledger holds two blocks with one sequence number.
    pub(crate) forked: BTreeSet<String>,
    /// Those, and the accounts that signed two receives of one send.
    pub(crate) cheats: BTreeSet<String>,
    pub(crate) settled: Option<f64>,
}

impl Record {
    /// Reads the record in a folder. Fails only if it is malformed.
    pub fn read(folder: &Path) -> Result<Self> {
        let (history, ledger) = (history::read(folder)?, dump(&folder.join(DUMP))?);
        let (mut nodes, mut settled) = (BTreeMap::new(), None);
        for entry in &history {
            if let Event::Node { role, address, light: is_light } = entry.event.clone() {
                let log = NodeLog {
                    role,
                    address,
                    is_light,
                    crashes: vec![],
                    disks_lost: vec![],
                    wipes: vec![],
                    reach: vec![],
                    ledger_paths: vec![],
                    has_excuse: true,
                };
                nodes.insert(entry.node.clone(), log);
            }
        }
        for Entry { t, node, event } in &history {
            match event {
                Event::Settled => settled = Some(*t),
                Event::AtRest | Event::Traffic { .. } | Event::Trouble { .. } | Event::Note { .. } => {}
                _ => {
                    let log = nodes.get_mut(node).with_context(|| format!("no `node` event names {node:?}"))?;
                    match event {
                        Event::Crash => log.crashes.push(*t),
                        Event::DiskLost { empty, .. } => {
                            log.disks_lost.push(*t);
                            if *empty {
                                log.wipes.push(*t);
                            }
                        }
                        Event::LedgerPath { open } => log.ledger_paths.push((*t, *open)),
                        Event::Reach { reach } => log.reach.push((*t, *reach)),
                        Event::NoExcuse => log.has_excuse = false,
                        _ => {}
                    }
                }
            }
        }
        let mut places = BTreeSet::new();
        let rivals = ledger.values().filter(|block| !places.insert((&block.account, block.seq)));
        let forked: BTreeSet<_> = rivals.map(|block| block.account.clone()).collect();
        let mut claims = BTreeSet::new();
        let repeats =
            ledger.values().filter(|block| block.source.is_some() && !claims.insert((&block.account, &block.source)));
        let cheats = repeats.map(|block| block.account.clone()).chain(forked.iter().cloned()).collect();
        let (before, postings) = (dump(&folder.join(BEFORE))?, rows(&folder.join(POSTINGS))?);
        Ok(Self { history, before, ledger, postings, folder: folder.to_owned(), nodes, forked, cheats, settled })
    }

    pub(crate) fn pays(&self) -> impl Iterator<Item = (&Entry, &Pay)> {
        self.history
            .iter()
            .filter_map(|entry| if let Event::Pay(pay) = &entry.event { Some((entry, pay)) } else { None })
    }

    pub(crate) fn observations(&self) -> impl Iterator<Item = Observation<'_>> {
        self.history.iter().filter_map(|Entry { t, node, event }| {
            let (id, sent, status) = match event {
                Event::Pay(pay) => pay.call.told.as_ref().map(|paid| (&paid.id, pay.call.sent, paid.status))?,
                Event::Payment { id, call } => (id, call.sent, call.told?),
                Event::History { id, call } => (id, call.sent, call.told.as_ref()?.status()),
                _ => return None,
            };
            Some(Observation { node, id, sent, t: *t, status, is_history: matches!(event, Event::History { .. }) })
        })
    }

    /// The node, the time and the payment of each answer which means that the node's own disk has that payment.
    pub(crate) fn confirmations(&self) -> impl Iterator<Item = (&str, f64, &str)> {
        self.history.iter().filter_map(|Entry { t, node, event }| {
            let id = match event {
                Event::Pay(pay) => &pay.call.told.as_ref()?.id,
                Event::History { id, call } if call.told.as_ref()?.is_confirmed() => id,
                _ => return None,
            };
            Some((node.as_str(), *t, id.as_str()))
        })
    }

    /// For each node and idempotency key, when it was first sent.
    pub(crate) fn key_times(&self) -> BTreeMap<(&String, &String), f64> {
        let mut first_asked = BTreeMap::<_, f64>::new();
        for (entry, pay) in self.pays() {
            let first = first_asked.entry((&entry.node, &pay.order.key)).or_insert(pay.call.sent);
            *first = first.min(pay.call.sent);
        }
        first_asked
    }

    /// For each payment, when its key was first sent.
    pub(crate) fn order_times(&self) -> BTreeMap<&str, f64> {
        let (first_asked, mut times) = (self.key_times(), BTreeMap::new());
        for (entry, pay) in self.pays() {
            if let Some(paid) = &pay.call.told {
                times.entry(paid.id.as_str()).or_insert(first_asked[&(&entry.node, &pay.order.key)]);
            }
        }
        times
    }

    /// Reads one of the dumps that the history names.
    pub(crate) fn dump(&self, file: &str) -> Result<Dump> {
        dump(&self.folder.join(file))
    }

    /// Whether a node must keep track of this payment. A light wallet need do so only for those from and to its owner.
    pub(crate) fn answers_for(&self, node: &str, id: &str) -> bool {
        let NodeLog { is_light, address, .. } = &self.nodes[node];
        let is_payee = || self.ledger.get(id).is_some_and(|send| send.to.as_ref() == Some(address));
        !is_light || id.split('.').next() == Some(address) || is_payee()
    }

    /// Whether a request left after the mesh had settled.
    pub(crate) fn is_late(&self, sent: f64) -> bool {
        self.settled.is_some_and(|settled| sent >= settled)
    }
}

impl Block {
    /// The lost send that it discharges, if it is a discharge.
    pub fn discharges(&self) -> Option<&str> {
        Some(self.name.as_ref()?.strip_prefix("discharge:")?.split_once(':')?.0)
    }

    pub fn amount(&self) -> i128 {
        self.amount.unwrap_or(0).into()
    }

    pub fn outcome(&self) -> Outcome {
        let forfeited = self.forfeited.unwrap_or(0).into();
        Outcome { verdict: self.verdict, is_final: self.is_final == 1, moved: self.moved.into(), forfeited }
    }

    /// Whether an answer says just what this row does.
    pub fn is_as_told(&self, told: BlockStatus) -> bool {
        (told.verdict, told.is_final, told.moved.unwrap_or(self.moved))
            == (self.verdict, self.is_final == 1, self.moved)
    }
}

impl fmt::Display for Outcome {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(
            out,
            "{:?}, {}, moved {}",
            self.verdict,
            if self.is_final { "final" } else { "provisional" },
            self.moved
        )?;
        write!(out, ", forfeited {}", self.forfeited)
    }
}

impl NodeLog {
    /// If a ledger lost both its disks just after `t`, with its uplinks cut, the length of that last spell. A checkpoint
    /// that it signed then, or in the second before, may have reached no other disk. The same blocks may then be anchored
    /// again under other numbers, with the same outcomes.
    pub fn unshared_spell(&self, t: f64) -> Option<f64> {
        let is_at_once = |lost: &&[f64]| self.reaches(lost[0], lost[1]).all(|reach| reach == Reach::Down);
        let lost = self.disks_lost.windows(2).filter(is_at_once).map(|lost| lost[0]).find(|lost| t <= *lost)?;
        let (cut, _) =
            self.reach.iter().rfind(|(at, reach)| *reach == Reach::Alone && (lost - 3.0..lost).contains(at))?;
        if self.role == Role::Ledger && t >= cut - 1.0 { Some(lost - cut + 1.0) } else { None }
    }

    /// Every reach that the node had from one time to another.
    pub fn reaches(&self, from: f64, to: f64) -> impl Iterator<Item = Reach> {
        states_between(&self.reach, Reach::All, from, to)
    }

    /// Whether a path led to the ledger, for each spell from one time to another.
    pub fn paths_to_ledger(&self, from: f64, to: f64) -> impl Iterator<Item = bool> {
        states_between(&self.ledger_paths, true, from, to)
    }

    /// Whether the node could exchange nothing with anyone for this whole time.
    pub fn was_cut_off(&self, from: f64, to: f64) -> bool {
        self.reaches(from, to).all(|reach| reach <= Reach::Alone)
    }

    /// Whether one call ended before another began, with no crash during either or between them. A call is a pair of times.
    pub fn must_remember(&self, earlier: (f64, f64), later: (f64, f64)) -> bool {
        earlier.1 < later.0
            && !self.crashes.iter().chain(&self.disks_lost).any(|crash| (earlier.0..later.1).contains(crash))
    }

    /// How many disks the node had lost by this time.
    pub fn disk_at(&self, t: f64) -> usize {
        self.disks_lost.partition_point(|lost| *lost <= t)
    }
}

/// Every state that held from one time to another, given the first and the times of its changes.
fn states_between<T: Copy>(changes: &[(f64, T)], first: T, from: f64, to: f64) -> impl Iterator<Item = T> {
    let (earlier, later) = changes.split_at(changes.partition_point(|(t, _)| *t <= from));
    let first = earlier.last().map_or(first, |(_, state)| *state);
    std::iter::once(first).chain(later.iter().take_while(move |(t, _)| *t <= to).map(|(_, state)| *state))
}

/// An id's account and sequence number.
pub(crate) fn place(id: &str) -> &str {
    id.rsplit_once('.').map_or("", |(place, _)| place)
}

pub(crate) fn dump(path: &Path) -> Result<Dump> {
    let mut blocks = Dump::new();
    for block in rows::<Block>(path)? {
        ensure!(!blocks.contains_key(&block.id), "{} lists {} twice", path.display(), block.id);
        blocks.insert(block.id.clone(), block);
    }
    Ok(blocks)
}

fn rows<T: DeserializeOwned>(path: &Path) -> Result<Vec<T>> {
    let read = || csv::Reader::from_path(path)?.deserialize().collect::<csv::Result<_>>();
    read().with_context(|| format!("reading {}", path.display()))
}
