//! Honest phones go on paying while a cheat floods two of them.
//!
//! ```text
//! cheat ─┬─ phone 1 ── phone 2 ── phone 3 ── gateway 4 ── ledger
//!        └────────────────┘
//! ```

use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use crate::cluster::{self, Cluster, Process, eventually};
use crate::flood::{self, Flood};

const PAY_EVERY: Duration = Duration::from_millis(100);

/// The honest nodes.
pub struct FloodTest {
    nodes: Vec<Process>,
    cluster: Cluster,
    cheats: usize,
}

/// How the honest nodes fared.
#[derive(Debug, Default)]
pub struct Outcome {
    /// How many messages, blocks or links the cheat came up with.
    pub offered: u32,
    /// For each honest payment, how long it took to be saved. In order.
    pub saved: Vec<Duration>,
    /// How long after the last of them all were final at the phone that is furthest from the ledger.
    pub settled: Duration,
    /// The highest heap of any node, in bytes.
    pub heap: u64,
}

impl FloodTest {
    /// Starts them, and waits until they may pay.
    pub fn new(binary: &Path) -> Self {
        let cluster = Cluster::new(binary);
        let nodes: Vec<_> =
            (0..).zip([&[][..], &[2], &[3], &[4], &[0]]).map(|(node, dials)| cluster.start(node, dials)).collect();
        eventually("all may sign", || nodes[1..].iter().all(|node| node.status()["may_sign"] == true));
        Self { nodes, cluster, cheats: 0 }
    }

    /// A new cheat floods. Phones pay for this long, and the flood goes on until all their payments are final.
    pub fn run(&mut self, flood: Flood, duration: Duration) -> Outcome {
        self.cheats += 1;
        let (members, victims) = (
            [4, 5].map(|first| self.cluster.member(first + self.cheats)),
            [1, 2].map(|node| self.nodes[node].address.clone()),
        );
        let (this, stop) = (&*self, &AtomicBool::new(false));
        thread::scope(|scope| {
            let cheat = scope.spawn(move || {
                flood::run(members, &this.cluster.log(), flood, &victims, this.cluster.addresses[1], stop)
            });
            let heap = scope.spawn(|| {
                let sample = || {
                    thread::sleep(Duration::from_millis(5));
                    this.nodes.iter().map(Process::heap).max().filter(|_| !stop.load(Ordering::Relaxed))
                };
                std::iter::from_fn(sample).max().unwrap_or(0)
            });
            let honest = scope
                .spawn(move || {
                    let refusals = this.refusals();
                    let outcome = this.trade(duration);
                    let is_bundled = matches!(flood, Flood::BundledForks | Flood::BundledDust | Flood::BundledOrphans);
                    eventually("a bundle is over its budget", || !is_bundled || this.refusals() > refusals);
                    outcome
                })
                .join();
            stop.store(true, Ordering::Relaxed);
            let outcome = honest.unwrap_or_else(|_| panic!("under {flood:?}: {:#?}", this.statuses()));
            Outcome { offered: cheat.join().unwrap(), heap: heap.join().unwrap(), ..outcome }
        })
    }

    /// Waits until all agree, and returns how many blocks they hold.
    pub fn agree(&self) -> u64 {
        cluster::agree(&self.nodes.iter().collect::<Vec<_>>());
        self.nodes[0].status()["blocks"].as_u64().unwrap()
    }

    fn refusals(&self) -> usize {
        self.nodes.iter().map(|node| node.log().matches("budget").count()).sum()
    }

    fn statuses(&self) -> Vec<String> {
        self.nodes.iter().map(|node| node.status().to_string()).collect()
    }

    fn trade(&self, duration: Duration) -> Outcome {
        let payments: Vec<_> = thread::scope(|scope| {
            let payers = [1, 2, 3].map(|payer| scope.spawn(move || self.pay(payer, duration)));
            payers.into_iter().flat_map(|payer| payer.join().unwrap()).collect()
        });
        let paid_at = Instant::now();
        for (id, _) in &payments {
            eventually("an honest payment is final", || {
                let (_, payment) = self.nodes[1].get(&format!("payments/{id}"));
                payment["final"] == true && payment["verdict"] == "applied"
            });
        }
        let mut saved: Vec<_> = payments.into_iter().map(|(_, took)| took).collect();
        saved.sort();
        Outcome { saved, settled: paid_at.elapsed(), ..Outcome::default() }
    }

    /// Each payment is timed from when it was due, so one that stalls counts against those behind it too.
    fn pay(&self, payer: usize, duration: Duration) -> Vec<(String, Duration)> {
        let (began, to) = (Instant::now(), self.cluster.addresses[payer % 3 + 1]);
        let pay = |number: u32| {
            let due = began + PAY_EVERY * number;
            thread::sleep(due.saturating_duration_since(Instant::now()));
            let mut id = None;
            eventually("an honest payment is saved", || {
                let (status, payment) = self.nodes[payer].pay(format!("{}-{number}", self.cheats), to);
                assert!(matches!(status, 201 | 202), "{payment}");
                id = payment["id"].as_str().map(String::from);
                status == 201
            });
            (id.unwrap(), due.elapsed())
        };
        (0..duration.div_duration_f32(PAY_EVERY) as u32).map(pay).collect()
    }
}
