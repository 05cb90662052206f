//! What a reconciliation costs on a trace, with the cut that it chooses and with each extreme.
//!
//!     cargo run --release -p kestrel-sync --example reconcile -- TRACE.csv a b [--jitter N] [--strangers N]
//!
//! Each end holds the side `all`, and then the sides named, in that order: `a,b:1000` is all of `a` and the first
//! thousand blocks of `b`. Every answer is checked.

use std::collections::{BTreeMap, VecDeque};
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use clap::Parser;
use kestrel_lattice::fixture::{Fixture, mint, send};
use kestrel_lattice::{Address, Block, BlockId, Body, Hash, Lattice, MemoryStore, Ref};
use kestrel_sync::reconcile::{Asker, Message, Reconciliation};
use rand::Rng;

const BYTES_A_SECOND: f64 = 20_000.0;
const ONE_WAY_S: f64 = 0.15;

type Device = Lattice<MemoryStore>;
type Sides = BTreeMap<String, Vec<(BlockId, Block)>>;

#[derive(Parser)]
struct Args {
    trace: String,
    /// What the leader holds, and what the follower holds.
    #[arg(num_args = 2, required = true)]
    ends: Vec<String>,
    /// Each block arrives up to this many places late, as if by gossip.
    #[arg(long, default_value_t = 0)]
    jitter: usize,
    /// Each end has enrolled this many accounts by itself.
    #[arg(long, default_value_t = 0)]
    strangers: usize,
    /// Reconciliations for each method, each with a new key. The median is shown.
    #[arg(long, default_value_t = 5)]
    repeats: usize,
}

#[derive(Default)]
struct Cost {
    bytes: [usize; 2],
    /// One-way trips in the longest chain of cause and effect.
    trips: u32,
    cpu_s: [f64; 2],
    /// When each end last finished working.
    clock_s: [f64; 2],
}

fn main() -> Result<()> {
    let (args, fixture) = (Args::parse(), Fixture::new(0));
    let sides = read(&args.trace, &fixture)?;
    let ends = [device(&sides, &args.ends[0], &args, &fixture)?, device(&sides, &args.ends[1], &args, &fixture)?];
    drop(sides);
    let lacks = [0, 1].map(|end| {
        let blocks = (0..ends[end].len()).map(Ref);
        blocks.filter(|at| ends[1 - end].find(&ends[end].id(*at)).is_none()).collect::<Vec<_>>()
    });
    let mut accounts: Vec<_> =
        (0..2).flat_map(|end| lacks[end].iter().map(|at| ends[end].id(*at).account).collect::<Vec<_>>()).collect();
    accounts.sort_unstable();
    accounts.dedup();
    println!("{} + {} blocks differ, in {} accounts", lacks[0].len(), lacks[1].len(), accounts.len());

    println!("method      leader's bytes  follower's  round trips  CPU s (busier)  seconds (least - most)");
    for (method, cut) in [("chosen cut", None), ("heights", Some(0)), ("IBLT", Some(u32::MAX))] {
        let mut costs = (0..args.repeats).map(|_| reconcile(&ends, cut, &lacks)).collect::<Result<Vec<_>>>()?;
        let seconds = |cost: &Cost| cost.clock_s[0].max(cost.clock_s[1]);
        costs.sort_by(|a, b| seconds(a).total_cmp(&seconds(b)));
        let median @ Cost { bytes: [leader, follower], trips, cpu_s, .. } =
            costs.get(args.repeats / 2).context("no repeats")?;
        let (trips, cpu_s) = (f64::from(*trips) / 2.0, cpu_s[0].max(cpu_s[1]));
        let [least, median, most] = [&costs[0], median, &costs[args.repeats - 1]].map(seconds);
        println!(
            "{method:11} {leader:14} {follower:11} {trips:12.1} {cpu_s:15.3} {median:8.2} ({least:.2} - {most:.2})"
        );
    }
    Ok(())
}

/// Runs a reconciliation over a modelled link without loss or headers. Work takes the time that it takes here.
fn reconcile(ends: &[Device; 2], cut: Option<u32>, lacks: &[Vec<Ref>; 2]) -> Result<Cost> {
    let (mut began, key) = (Instant::now(), rand::random());
    let (leader, mut said) = cut.map_or_else(
        || Reconciliation::lead(&ends[0], ends[0].len(), key, Asker::Both),
        |cut| Reconciliation::lead_at(&ends[0], key, cut),
    );
    let mut sides = [leader, Reconciliation::follow(ends[1].len())];
    let mut queues: [VecDeque<(f64, u32, Message)>; 2] = Default::default();
    let (mut cost, mut link_free_s, mut end, mut trips) = (Cost::default(), [0f64; 2], 0, 0);
    loop {
        let worked_s = began.elapsed().as_secs_f64();
        cost.cpu_s[end] += worked_s;
        cost.clock_s[end] += worked_s;
        for message in said {
            let bytes = postcard::to_stdvec(&message)?.len();
            cost.bytes[end] += bytes;
            link_free_s[end] = link_free_s[end].max(cost.clock_s[end]) + bytes as f64 / BYTES_A_SECOND;
            queues[1 - end].push_back((link_free_s[end] + ONE_WAY_S, trips + 1, message));
        }
        end = usize::from(queues[0].is_empty());
        let Some((arrives_s, trips_so_far, message)) = queues[end].pop_front() else { break };
        (trips, cost.trips) = (trips_so_far, cost.trips.max(trips_so_far));
        cost.clock_s[end] = cost.clock_s[end].max(arrives_s);
        began = Instant::now();
        said = sides[end].receive(&ends[end], message)?;
    }
    for (side, missing) in sides.iter_mut().zip(lacks) {
        ensure!(
            side.take_outcome().context("the reconciliation stalled")?.missing.blocks == *missing,
            "a wrong answer"
        );
    }
    Ok(cost)
}

fn device(sides: &Sides, parts: &str, args: &Args, fixture: &Fixture) -> Result<Device> {
    let mut blocks = Vec::new();
    for part in std::iter::once("all").chain(parts.split(',')) {
        let (side, most) = part
            .split_once(':')
            .map_or(Ok((part, usize::MAX)), |(side, most)| most.parse().map(|most| (side, most)))?;
        blocks.extend(sides.get(side).with_context(|| format!("no side {side}"))?.iter().take(most));
    }
    if args.jitter > 0 {
        // A block never overtakes its prev.
        let (mut rng, mut latest, mut place) = (rand::rng(), BTreeMap::new(), 0);
        blocks.sort_by_cached_key(|(id, _)| {
            place += 1;
            let arrives = latest.entry(id.account.prefix()).or_insert(0);
            *arrives = (place + rng.random_range(0..=args.jitter)).max(*arrives);
            *arrives
        });
    }
    let (mut lattice, body) = (Lattice::new(fixture.network.clone(), MemoryStore::default()), fixture.open(0).body);
    for (id, block) in blocks {
        lattice.insert(id, block, None);
    }
    for block in (0..args.strangers).map(|_| open(Address(rand::random()), &body)) {
        lattice.insert(&fixture.network.id(&block), &block, None);
    }
    lattice.update();
    Ok(lattice)
}

fn read(trace: &str, fixture: &Fixture) -> Result<Sides> {
    let rows = csv::Reader::from_path(trace)?.into_deserialize();
    let rows: Vec<(u64, String, usize, usize, u64, u8)> = rows.collect::<Result<_, _>>()?;
    let accounts = rows.iter().map(|row| row.2.max(row.3) + 1).max().context("an empty trace")?;
    let body = fixture.open(0).body;
    let opens = (0..accounts).map(|_| open(Address(rand::random()), &body));
    let opens: Vec<_> = opens.map(|block| (fixture.network.id(&block), block)).collect();

    let mut heads = BTreeMap::from([("all", opens.iter().map(|(id, _)| *id).collect::<Vec<_>>())]);
    let mut sides = Sides::from([("all".into(), opens)]);
    let funds = (0, "all".to_string(), 0, 0, 0, 0);
    for (_, side, payer, payee, amount, received) in std::iter::once(&funds).chain(&rows) {
        if !sides.contains_key(side) {
            heads.insert(side, heads["all"].clone());
            sides.insert(side.clone(), Vec::new());
        }
        let (heads, blocks) = heads.get_mut(side.as_str()).zip(sides.get_mut(side)).context("just inserted")?;
        let body = if *amount == 0 { mint(1 << 62) } else { send(heads[*payee].account, *amount) };
        let mut sign = |account: usize, body| {
            let block = Block::after(&heads[account], body);
            heads[account] = fixture.network.id(&block);
            blocks.push((heads[account], block));
            heads[account]
        };
        let source = sign(*payer, body);
        if *received == 1 {
            sign(*payee, Body::Receive { source });
        }
    }
    Ok(sides)
}

/// A lattice checks no voucher, so one will do for all.
fn open(account: Address, body: &Body) -> Block {
    Block { account, seq: 0, prev: Hash::default(), body: body.clone() }
}
