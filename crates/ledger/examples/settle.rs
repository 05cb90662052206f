//! Measures how many blocks a second the ledger settles, and how that changes as history grows.
//!
//! `cargo run --release -p kestrel-ledger --example settle -- --help`

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::Parser;
use kestrel_lattice::fixture::{Fixture, mint, send};
use kestrel_lattice::{Block, BlockId, Body, Enrolment, Lattice, MemoryStore, PublicKey};
use kestrel_ledger::{Database, Postgres, Replication, Settings};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// Settles one backlog after another. Timed: proposing, signing, committing and releasing. Not timed: the blocks' arrival.
#[derive(Parser)]
struct Args {
    #[arg(long, default_value_t = 400_000)]
    accounts: usize,
    /// The blocks in each backlog.
    #[arg(long, default_value_t = 2_000_000)]
    backlog: usize,
    #[arg(long, default_value_t = 6)]
    rounds: usize,
    /// The blocks in each checkpoint.
    #[arg(long, default_value_t = Settings::DEFAULT.most)]
    most: usize,
    /// Where to put the SQLite files for the length of the run.
    #[arg(long, default_value = ".")]
    dir: PathBuf,
    /// Keeps a second copy.
    #[arg(long)]
    mirror: bool,
    /// An empty PostgreSQL database to use instead.
    #[arg(long)]
    database: Option<String>,
}

struct Valley {
    lattice: Lattice<MemoryStore>,
    heads: Vec<BlockId>,
    rng: ChaCha8Rng,
}

impl Valley {
    fn new(fixture: &Fixture, accounts: usize) -> Self {
        let lattice = Lattice::new(fixture.network.clone(), MemoryStore::default());
        let mut valley = Self { lattice, heads: Vec::new(), rng: ChaCha8Rng::from_os_rng() };
        // Settlement checks no voucher, so made-up keys cost it the same as real ones.
        let agency = fixture.enrolment(0);
        for account in 0..accounts {
            let key = if account == 0 { agency.key } else { PublicKey(std::array::from_fn(|_| valley.rng.random())) };
            let head = valley.insert(&Block::open(Enrolment { key, ..agency.clone() }));
            valley.heads.push(head);
        }
        valley.add(0, mint(1 << 50));
        (1..accounts).for_each(|account| valley.pay(0, account, 100_000));
        valley
    }

    /// Anyone pays, which is the worst case for the database. Stalls are paid, and a few take most of the trade.
    fn trade(&mut self, payments: usize) {
        for _ in 0..payments {
            let payer = self.rng.random_range(1..self.heads.len());
            let stall = (self.rng.random::<f64>().powi(4) * self.heads.len() as f64) as usize;
            let cents = self.rng.random_range(1..2000);
            self.pay(payer, stall, cents);
        }
    }

    fn pay(&mut self, payer: usize, payee: usize, cents: u64) {
        self.add(payer, send(self.heads[payee].account, cents));
        self.add(payee, Body::Receive { source: self.heads[payer] });
    }

    fn add(&mut self, account: usize, body: Body) {
        self.heads[account] = self.insert(&Block::after(&self.heads[account], body));
    }

    fn insert(&mut self, block: &Block) -> BlockId {
        let id = self.lattice.network().id(block);
        self.lattice.insert(&id, block, None);
        id
    }
}

fn main() -> Result<()> {
    let (args, fixture) = (Args::parse(), Fixture::new(rand::random()));
    let root = tempfile::tempdir_in(&args.dir)?;
    let (dir, mirror) = (root.path().join("main"), root.path().join("mirror"));
    let mut database: Box<dyn Database> = if let Some(url) = &args.database {
        Postgres::create(url, &fixture.network)?;
        Box::new(Postgres::open(url, Replication::Waived)?)
    } else {
        kestrel_ledger::create(&dir, &fixture.network)?;
        kestrel_ledger::open(&dir, args.mirror.then_some(&mirror), &fixture.network)?
    };
    let settings = Settings { most: args.most, listen: Duration::ZERO, ..Settings::DEFAULT };
    let mut settlement = kestrel_ledger::testing::settlement(&fixture, settings, Duration::ZERO);
    let mut notaries = kestrel_ledger::testing::Notaries::new(&fixture);
    let mut now = Duration::ZERO;
    let mut valley = Valley::new(&fixture, args.accounts);

    println!("   history  blocks/s  prepare  commit  release (µs a block)  longest hold (ms)");
    for _ in 0..=args.rounds {
        valley.lattice.update();
        let (blocks, mut spent, mut longest) = (valley.lattice.provisional(), [Duration::ZERO; 3], Duration::ZERO);
        while valley.lattice.provisional() > 0 {
            now += settings.interval;
            let start = Instant::now();
            let Some(request) = notaries.prepare(&mut settlement, &valley.lattice, now, false) else { continue };
            let prepared = Instant::now();
            let response = request.run(&mut *database);
            let committed = Instant::now();
            settlement.release(&mut valley.lattice, response)?;
            let steps = [prepared - start, committed - prepared, committed.elapsed()];
            spent = std::array::from_fn(|step| spent[step] + steps[step]);
            longest = longest.max(steps[0]).max(steps[2]);
        }
        let history = valley.lattice.len();
        ensure!(database.postings(u64::from(history) - 1, 2)?.len() == 1, "not every block was posted once");
        let [prepare, commit, release] = spent.map(|time| time.as_secs_f64() * 1e6 / f64::from(blocks));
        let (rate, longest) = (1e6 / (prepare + commit + release), longest.as_millis());
        println!("{history:10} {rate:9.0} {prepare:8.1} {commit:7.1} {release:8.1} {longest:31}");
        valley.trade(args.backlog / 2);
    }
    Ok(())
}
