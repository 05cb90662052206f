//! A second simulation, of the ledger and its notaries alone. It runs the real settlement and the real notaries message by
//! message, and reduces gateways to the blocks and checkpoints that they bring, so that it can afford far worse faults.
//!
//! Two ledgers run at once, on one database or on two. Either may come back from a snapshot, with no database, or from a
//! memory image of itself or of the other. One notary may lose its disk again and again, or be cloned,
//! and any may die or be replaced.

mod checks;
mod disks;
mod faults;
mod ledger;
mod mesh;

use std::collections::{BTreeMap, BTreeSet};
use std::panic::{self, AssertUnwindSafe};
use std::time::Duration;

use kestrel_lattice::fixture::Fixture;
use kestrel_lattice::{Address, SecretKey};
use kestrel_ledger::{Member, Notary, Roster, Rosters, Settings};
use rayon::prelude::*;

use self::checks::Oracle;
use self::disks::{MemoryDatabase, NotaryDisk};
use self::ledger::{Image, Machine};
use self::mesh::Mesh;
use crate::random::Random;
use crate::{Checked, Violation};

/// Four are appointed at first, and the others may replace them.
const NOTARIES: usize = 6;
/// The first roster takes over from the gateways before any fault strikes.
const CALM_START: Duration = Duration::from_secs(9);

/// What came of some seeds.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Outcome {
    /// Those that broke a promise, in order.
    pub failures: Vec<(u64, Violation)>,
    /// In how many seeds each kind of thing happened.
    pub coverage: BTreeMap<String, u64>,
}

/// Runs one seed. With `is_traced`, prints all that happens.
pub fn run(seed: u64, is_traced: bool) -> Outcome {
    let mut world = World::new(seed, is_traced);
    let outcome = panic::catch_unwind(AssertUnwindSafe(|| world.run())).unwrap_or_else(Violation::of_panic);
    let failure = outcome.err().map(|why| (seed, Violation(format!("at {:.3} s, {why}", world.now.as_secs_f64()))));
    Outcome { failures: Vec::from_iter(failure), coverage: world.seen.into_iter().map(|kind| (kind, 1)).collect() }
}

/// Runs seeds on so many threads, and starts no more once `most_failures` have failed.
pub fn sweep(seeds: &[u64], threads: usize, most_failures: usize) -> Outcome {
    let pool = rayon::ThreadPoolBuilder::new().num_threads(threads).build().expect("threads can be started");
    let mut all = Outcome::default();
    for batch in seeds.chunks(16 * threads) {
        let outcomes: Vec<Outcome> = pool.install(|| batch.par_iter().map(|seed| run(*seed, false)).collect());
        for Outcome { failures, coverage } in outcomes {
            all.failures.extend(failures);
            coverage.into_iter().for_each(|(kind, count)| *all.coverage.entry(kind).or_default() += count);
        }
        if all.failures.len() >= most_failures {
            break;
        }
    }
    all
}

type Task = Box<dyn FnOnce(&mut World) -> Checked>;

struct World {
    random: Random,
    fixture: Fixture,
    agency: SecretKey,
    settings: Settings,
    fault_phase: Duration,
    /// While faults last, the longest that a message or a step of the database takes.
    longest_delay_ms: u64,
    database_failure_percent: u64,
    now: Duration,
    is_calm: bool,
    machines: Vec<Machine>,
    databases: Vec<MemoryDatabase>,
    images: Vec<Image>,
    notaries: Vec<NotaryHost>,
    /// The one notary that may lose its disk.
    forgetful: usize,
    /// The agency's latest roster.
    roster: Rosters,
    mesh: Mesh,
    oracle: Oracle,
    seen: BTreeSet<String>,
    is_traced: bool,
    events: BTreeMap<(Duration, u64), Task>,
    serial: u64,
}

struct NotaryHost {
    disk: NotaryDisk,
    old_disks: Vec<NotaryDisk>,
    /// Its process, and a number that no other process has had.
    process: Option<(Notary<NotaryDisk>, u64)>,
    /// A copy of the running notary that serves the second ledger. Neither knows what the other has been told.
    twin: Option<Notary<NotaryDisk>>,
}

/// A notary's address begins with its index.
fn member(index: usize) -> Member {
    Member { address: Address([index as u8; 32]), host: format!("notary{index}:1") }
}

fn index_of(member: &Member) -> usize {
    member.address.0[0].into()
}

impl World {
    fn new(seed: u64, is_traced: bool) -> Self {
        let (mut random, fixture) = (Random::new(seed), Fixture::new(seed));
        let (agency, members) = (fixture.key(0), Vec::from_iter((0..4).map(member)));
        let roster = Roster::sign(&fixture.network, &agency, 1, &members).expect("four notaries make a roster");
        let roster = Rosters::from(roster);
        let machines = 1 + usize::from(random.percent(75));
        let is_shared = machines > 1 && random.percent(25);
        let is_peak = random.percent(2);
        let most = if is_peak { Settings::DEFAULT.most } else { random.skewed(20..=2000) as usize };
        let mut world = Self {
            settings: Settings { most, ..Settings::DEFAULT },
            fault_phase: random.millis(10_000..=60_000),
            longest_delay_ms: random.skewed(20..=1500),
            database_failure_percent: random.sometimes(1..=20),
            now: Duration::ZERO,
            is_calm: true,
            machines: (0..machines).map(|at| Machine::new(if is_shared { 0 } else { at }, roster.clone())).collect(),
            databases: vec![MemoryDatabase::new(&fixture.network, is_shared); machines],
            images: Vec::new(),
            notaries: Vec::from_iter((0..NOTARIES).map(|_| NotaryHost {
                disk: NotaryDisk::default(),
                old_disks: Vec::new(),
                process: None,
                twin: None,
            })),
            forgetful: random.below(NOTARIES - 1),
            mesh: Mesh::new(&fixture, is_peak, &mut random),
            oracle: Oracle::default(),
            seen: BTreeSet::new(),
            events: BTreeMap::new(),
            serial: 0,
            roster,
            is_traced,
            random,
            fixture,
            agency,
        };
        if is_peak {
            world.note("peak load through 60 gateways");
        }
        world
    }

    fn run(&mut self) -> Checked {
        (0..NOTARIES).try_for_each(|notary| self.start_notary(notary))?;
        (0..self.machines.len()).for_each(|machine| self.start_ledger(machine));
        self.run_mesh()?;
        self.after(CALM_START, Self::begin_faults);
        self.after(CALM_START + self.fault_phase, Self::heal);
        while let Some(((at, _), event)) = self.events.pop_first() {
            self.now = at;
            event(self)?;
        }
        Ok(())
    }

    fn after(&mut self, delay: Duration, event: impl FnOnce(&mut Self) -> Checked + 'static) {
        let key = (self.now + delay, self.serial());
        self.events.insert(key, Box::new(event));
    }

    fn serial(&mut self) -> u64 {
        self.serial += 1;
        self.serial
    }

    /// How long one message or one step of a database takes.
    fn delay(&mut self) -> Duration {
        Duration::from_millis(self.random.skewed(1..=if self.is_calm { 20 } else { self.longest_delay_ms }))
    }

    fn note(&mut self, what: impl Into<String>) {
        let what = what.into();
        trace!(self, "{}", what.to_uppercase());
        self.seen.insert(what);
    }

    fn start_notary(&mut self, notary: usize) -> Checked {
        if self.notaries[notary].process.is_none() {
            let opened = Notary::open(&self.fixture.network, self.notaries[notary].disk.clone());
            let opened = opened.map_err(|error| Violation(format!("notary {notary} cannot start: {error}")))?;
            self.notaries[notary].process = Some((opened, self.serial()));
        }
        Ok(())
    }
}
