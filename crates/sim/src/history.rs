//! The record of a run: all that clients sent and were told, and all that was done to the nodes.
//!
//! It is one JSON object a line, in `history.jsonl`, so that any driver can write one. Lines may come in any order.
//! A node starts with all its neighbours in reach, and with a path to a ledger. Times are seconds on one clock, the driver's.

use std::fs::File;
use std::io::{BufRead, BufReader, LineWriter, Write};
use std::path::Path;
use std::sync::Mutex;
use std::time::Instant;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use crate::locked;
use crate::plan::Role;

/// The history's name inside a record's folder.
pub const FILE: &str = "history.jsonl";

/// One line of the history.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Entry {
    /// When it happened; for a call, when the answer came or was given up.
    pub t: f64,
    /// Whom it concerns; empty if the whole mesh.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub node: String,
    /// What happened.
    #[serde(flatten)]
    pub event: Event,
}

/// What can be recorded.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(tag = "event", rename_all = "kebab-case")]
pub enum Event {
    /// The node exists.
    Node {
        /// What it is.
        role: Role,
        /// Its account; empty for the ledger.
        #[serde(default)]
        address: String,
        /// Whether it is a light wallet.
        #[serde(default)]
        light: bool,
    },
    /// One try of `POST /v1/payments`.
    Pay(Pay),
    /// `GET /v1/payments/{id}`.
    Payment {
        /// The send asked about.
        id: String,
        /// The answer.
        #[serde(flatten)]
        call: Call<BlockStatus>,
    },
    /// `GET /v1/history/{id}`, asked of the payee.
    History {
        /// The send asked about.
        id: String,
        /// The answer.
        #[serde(flatten)]
        call: Call<Advice>,
    },
    /// `GET /v1/history`: one page of its owner's payments.
    Listing(Call<Page>),
    /// The agency's node was asked, perhaps many times, to pay this row of a file of grants.
    Grant {
        /// The payee's address.
        to: String,
        /// In cents.
        amount: u64,
    },
    /// This saved payment of the node's is a sample: the phones are asked about it until 99% have told of it.
    Sample {
        /// The send.
        id: String,
        /// When the load meant to make it.
        due: f64,
    },
    /// `GET /v1/accounts/{address}`.
    Account {
        /// The account asked about.
        address: String,
        /// The answer.
        #[serde(flatten)]
        call: Call<Account>,
    },
    /// `GET /v1/status`.
    Status(Call<Status>),
    /// The node's process was killed, or lost its power.
    Crash,
    /// The stopped node's disk was wiped, or replaced by an old copy.
    DiskLost {
        /// Wiped, not rolled back.
        #[serde(default)]
        empty: bool,
        /// It was the ledger's mirror, and the main disk is as it was.
        #[serde(default)]
        mirror: bool,
    },
    /// The node's neighbours are kept in reach whenever it loses its disk, so nothing excuses a fork.
    NoExcuse,
    /// The node's reach changed. Less reach is recorded after it took effect, and more reach before.
    Reach {
        /// What it is now.
        reach: Reach,
    },
    /// A path from the node to a ledger, over open links and running nodes, came or went. The node itself may be down.
    LedgerPath {
        /// Whether there is one now.
        open: bool,
    },
    /// The driver has first seen every node to be right, after the load and the faults.
    AtRest,
    /// Every fault is healed and all nodes agree, so each later answer must match the last dumps.
    Settled,
    /// A dump of the node's disk.
    Dump {
        /// Its path inside the record's folder. Nodes with equal dumps may share a file.
        file: String,
        /// Taken after the mesh settled, not from the disk that a crash left.
        last: bool,
        /// For the disk that a crash left: a time after the crash, when the node had not yet started again.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        down_at: Option<f64>,
    },
    /// What the links carried from the start of the load until the mesh settled, headers included. Each machine tells
    /// of its own.
    Traffic {
        /// How many links there are.
        links: usize,
        /// Over all links, both ways.
        bytes: u64,
        /// In the busiest direction of the busiest link.
        busiest: u64,
    },
    /// What the node used in one span of time. The spans run from the start of the load until the mesh is at rest.
    Usage(Usage),
    /// Something that fails the run and that only the driver can see, such as a process that died by itself.
    Trouble {
        /// In plain words.
        what: String,
    },
    /// For people to read.
    Note {
        /// In plain words.
        what: String,
    },
}

/// Whom a node can talk to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Reach {
    /// It is stopped or paused.
    Down,
    /// No running neighbour hears it, or it hears none.
    Alone,
    /// Some of its neighbours.
    Some,
    /// All of its neighbours, both ways.
    All,
}

/// An HTTP call and its answer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Call<T> {
    /// When the request left.
    pub sent: f64,
    /// The HTTP status, or 0 if no answer came.
    pub status: u16,
    /// The body of a 2xx answer.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub told: Option<T>,
    /// The body of any other answer, or why none came.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub error: String,
}

/// One try at a payment.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Pay {
    /// What was asked.
    #[serde(flatten)]
    pub order: Order,
    /// What was answered.
    #[serde(flatten)]
    pub call: Call<Paid>,
}

/// What a client asks a wallet to pay.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Order {
    /// The idempotency key.
    pub key: String,
    /// The payee's address.
    pub to: String,
    /// In cents.
    pub amount: u64,
    /// After a 409, the earlier payment that this one is no retry of.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub distinct_from: Option<String>,
    /// When the load meant to send it. Staged and deliberately bad payments have none, and are not timed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub due: Option<f64>,
}

/// A wallet's answer to a payment.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Paid {
    /// The block that it signed.
    pub id: String,
    /// Whether another device holds it.
    pub saved: bool,
    /// How it stands.
    #[serde(flatten)]
    pub status: BlockStatus,
}

/// How a block stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlockStatus {
    /// What the rule says.
    pub verdict: Verdict,
    /// Whether that can no longer change.
    #[serde(rename = "final")]
    pub is_final: bool,
    /// The cents that it moved. The answer to a `POST` need not say.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub moved: Option<u64>,
}

/// What the rule says of a block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Verdict {
    /// Its past, or money that it needs, is missing.
    Waiting,
    /// It took effect.
    Applied,
    /// Another block has its place.
    Lost,
    /// It spends more than there is, and moves what there was.
    Unfunded,
    /// It claims what is not there to claim.
    BadSource,
}

/// What a payee's page is told of a payment to her.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Advice {
    /// The payer's address.
    pub with: String,
    /// In cents.
    pub amount: u64,
    /// What the rule says.
    pub verdict: Verdict,
    /// What her page shows, which may rest on a certified node's confirmation.
    pub shown: Option<Verdict>,
    /// How a light wallet's check of it has gone, such as `passed`.
    pub check: Option<String>,
    /// Whether it is provisional.
    pub can_flip: bool,
    /// Whether her own disk has it.
    pub saved: Option<bool>,
    /// Whether the payer's standing is anything but good.
    pub payer_forked: bool,
    /// The cents that it moved.
    pub moved: Option<u64>,
    /// `clean`, `untraced`, or the flag of an account that the money passed through.
    pub origin: Option<String>,
    /// Such as `accept` or `refuse`.
    pub advice: Option<String>,
}

impl Advice {
    pub(crate) fn status(&self) -> BlockStatus {
        BlockStatus { verdict: self.verdict, is_final: !self.can_flip, moved: self.moved }
    }

    /// Whether she was told that it is saved, or to hand over the goods.
    pub(crate) fn is_confirmed(&self) -> bool {
        self.saved == Some(true) || self.advice.as_deref() == Some("accept")
    }
}

/// A page of an owner's payments.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Page {
    /// Whether the phone says that it is still fetching earlier payments.
    #[serde(default)]
    pub incomplete: bool,
    /// Latest first.
    pub payments: Vec<Listed>,
    /// Where the next page begins, if there is one.
    pub next: Option<String>,
}

/// One of them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Listed {
    /// Its send.
    pub id: String,
    /// What the rule says.
    pub verdict: Verdict,
    /// Whether it is provisional.
    pub can_flip: bool,
    /// The cents that it moved.
    pub moved: u64,
}

impl Listed {
    pub(crate) fn status(&self) -> BlockStatus {
        BlockStatus { verdict: self.verdict, is_final: !self.can_flip, moved: Some(self.moved) }
    }
}

/// What a node used.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Usage {
    /// When the span began.
    pub from: f64,
    /// When it ended.
    pub to: f64,
    /// In user and system mode.
    pub cpu_seconds: f64,
    /// The most anonymous resident memory that was seen.
    pub heap_bytes: u64,
    /// Sent and received on all its links, headers included.
    pub radio_bytes: u64,
}

/// A node's view of an account.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Account {
    /// Signed, so that a wrong answer can be recorded.
    pub balance: i64,
    /// What its owner can spend, with the money that is only confirmed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub shown: Option<i64>,
    /// From anchored blocks alone.
    pub final_balance: i64,
    /// Whether two blocks are held for one sequence number.
    pub forked: bool,
    /// Whether its provisional money is risky.
    #[serde(default)]
    pub standing: Standing,
}

/// See `docs/standing.md`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Standing {
    /// Nothing is known against it.
    #[default]
    Good,
    /// It has a conflict that is not cleared.
    Conflict,
    /// It owes money.
    Arrears,
    /// It has claimed one send twice.
    Cheat,
    /// The agency has closed it.
    Closed,
}

/// A node's view of all that it holds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    /// Blocks held.
    pub blocks: usize,
    /// How many are not final.
    pub provisional: usize,
    /// Equal on nodes that agree.
    pub digest: String,
    /// Beyond the contract: whether its wallet has caught up. A run's clock starts only when all have.
    pub may_sign: Option<bool>,
    /// Beyond the contract: set on a light wallet, whose counts are of its owner's payments and whose digest means nothing.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub light: Option<LightStatus>,
    /// Beyond the contract: what a ledger is doing.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub settlement: Option<String>,
    /// Beyond the contract: the large bundle that it is fetching.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub merge: Option<Download>,
    /// Beyond the contract, for the report only: blocks that it received and already held, since its start.
    #[serde(default)]
    pub repeats: u64,
    /// Likewise: the bytes that it received, by purpose.
    #[serde(default)]
    pub heard_bytes: std::collections::BTreeMap<String, u64>,
}

/// What only a light wallet tells.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LightStatus {
    /// How many flagged accounts it knows of.
    pub cheats: usize,
}

/// How far the download of a bundle has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Download {
    /// So far.
    pub bytes_held: u64,
    /// In all.
    pub bytes_total: u64,
}

impl Status {
    /// Whether a wallet has caught up and signs payments, or a ledger checkpoints.
    pub(crate) fn is_signing(&self) -> bool {
        self.may_sign == Some(true) || self.settlement.as_deref() == Some("signing")
    }
}

/// Writes a history as it happens, so that an interrupted run leaves one too.
pub struct Recorder {
    began: Instant,
    file: Mutex<Option<(LineWriter<File>, std::io::Result<()>)>>,
}

impl Recorder {
    /// Starts the history, and its clock, in this folder.
    pub fn create(folder: &Path) -> Result<Self> {
        let file = LineWriter::new(File::create_new(folder.join(FILE))?);
        Ok(Self { began: Instant::now(), file: Mutex::new(Some((file, Ok(())))) })
    }

    /// The time on the history's clock.
    pub fn now(&self) -> f64 {
        self.began.elapsed().as_micros() as f64 / 1e6
    }

    /// Adds a line. A failure to write is kept for [`Self::finish`].
    pub fn record(&self, node: &str, event: Event) {
        let entry = Entry { t: self.now(), node: node.to_owned(), event };
        if let Some((file, outcome @ Ok(()))) = &mut *locked(&self.file) {
            *outcome = serde_json::to_string(&entry).map_err(Into::into).and_then(|line| writeln!(file, "{line}"));
        }
    }

    /// Ends the history, so that it stays as it was judged. Fails if any line was not written.
    pub fn finish(&self) -> Result<()> {
        locked(&self.file).take().map_or(Ok(()), |(_, outcome)| outcome).context("writing the history")
    }
}

/// Reads the history in a folder, in order of time.
pub fn read(folder: &Path) -> Result<Vec<Entry>> {
    let path = folder.join(FILE);
    let file = File::open(&path).with_context(|| format!("opening {}", path.display()))?;
    let mut entries: Vec<Entry> = Vec::new();
    for (number, line) in (1..).zip(BufReader::new(file).lines()) {
        entries.push(serde_json::from_str(&line?).with_context(|| format!("{}, line {number}", path.display()))?);
    }
    entries.sort_by(|a, b| a.t.total_cmp(&b.t));
    Ok(entries)
}
