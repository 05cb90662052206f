//! Codes each side of a trace, checks that it decodes, and prints the bytes, times and memory.
//!
//!     cargo run --release -p kestrel-coder --example trace -- TRACE.csv [SIDES...]
//!
//! Set `RAYON_NUM_THREADS=1` for the time on one core.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::time::Instant;

use anyhow::{Result, ensure};
use clap::Parser;
use kestrel_coder::{Bodies, Entry, STREAMS, Segment, decode, encode, end_of_day, stream_sizes};
use peak_alloc::PeakAlloc;

#[global_allocator]
static HEAP: PeakAlloc = PeakAlloc;

/// Time, side, payer, payee, amount, received.
type Row = (u64, String, u32, u32, u64, u8);

#[derive(Parser)]
struct Args {
    trace: PathBuf,
    /// `a+b` is both in one bundle, as a phone that has met both would pack them. The default is each side alone.
    sides: Vec<String>,
    /// Each receive comes up to this many minutes after its send, whatever the others do.
    #[arg(long, default_value_t = 0)]
    lag: u64,
    /// Each wallet takes in its money only once in this many minutes.
    #[arg(long, default_value_t = 0)]
    sleep: u64,
    /// The percentage of clocks that are wrong.
    #[arg(long, default_value_t = 0)]
    wrong_clocks: u64,
    /// A wrong clock is up to this many minutes fast or slow.
    #[arg(long, default_value_t = 1440)]
    skew: u64,
    /// The percentage of payments that are dated by the day and claimed in batches, apart from each payer's first.
    #[arg(long, default_value_t = 0)]
    by_day: u64,
    /// The most claims in a batch.
    #[arg(long, default_value_t = usize::MAX)]
    batch: usize,
}

fn main() -> Result<()> {
    let args = Args::parse();
    let rows: Vec<Row> = csv::Reader::from_path(&args.trace)?.deserialize().collect::<Result<_, _>>()?;
    let mut sides: BTreeSet<String> = args.sides.iter().cloned().collect();
    if sides.is_empty() {
        sides.extend(rows.iter().filter(|row| row.1 != "all").map(|row| row.1.clone()));
    }
    for side in sides {
        let mut balances = BTreeMap::new();
        for (_, _, payer, payee, amount, received) in rows.iter().filter(|row| row.1 == "all") {
            *balances.entry(*payer).or_default() -= i128::from(*amount);
            *balances.entry(*payee).or_default() += i128::from(*amount) * i128::from(*received);
        }
        let rows: Vec<&Row> = rows.iter().filter(|row| side.split('+').any(|name| name == row.1)).collect();
        let bodies = bodies_of(&rows, balances, &args);
        let (bytes, encoding) = measure(|| encode(&bodies));
        let (decoded, decoding) = measure(|| decode(&bytes, bodies.entries.len()));
        ensure!(decoded? == bodies, "side {side} decodes to other bodies");
        let bits = |bytes: usize| 8.0 * bytes as f64 / rows.len() as f64;
        print!("side {side}: {} payments, {} bytes, {:.2} bits each:", rows.len(), bytes.len(), bits(bytes.len()));
        STREAMS.iter().zip(stream_sizes(&bytes)?).for_each(|(name, size)| print!(" {name} {:.3}", bits(size)));
        let output = size_of_val(&bodies.entries[..]) as f64 / 1e6;
        println!("\n  encode {encoding}; decode {decoding}, of which {output:.0} MB are the entries");
    }
    Ok(())
}

fn measure<T>(work: impl FnOnce() -> T) -> (T, String) {
    HEAP.reset_peak_usage();
    let (start, before) = (Instant::now(), HEAP.current_usage());
    let result = work();
    (result, format!("{:.3} s, {:.0} MB", start.elapsed().as_secs_f64(), (HEAP.peak_usage() - before) as f64 / 1e6))
}

/// A segment for each account on each side. Accounts are shuffled, as their addresses would be.
fn bodies_of(rows: &[&Row], balances: BTreeMap<u32, i128>, args: &Args) -> Bodies {
    let mut accounts = Vec::from_iter(rows.iter().flat_map(|row| [row.2, row.3]).collect::<BTreeSet<_>>());
    accounts.sort_by_cached_key(|&account| dice(0, account.into()));
    let numbers: BTreeMap<u32, u32> = accounts.iter().copied().zip(0..).collect();

    let mut segments: BTreeMap<(u32, &str), Vec<(usize, bool)>> = BTreeMap::new();
    for (index, (_, side, payer, payee, _, received)) in rows.iter().enumerate() {
        segments.entry((numbers[payer], side)).or_default().push((index, true));
        if *received == 1 {
            segments.entry((numbers[payee], side)).or_default().push((index, false));
        }
    }
    let mut is_by_day = vec![false; rows.len()];
    for blocks in segments.values() {
        for &(index, _) in blocks.iter().filter(|block| block.1).skip(1) {
            is_by_day[index] = rows[index].5 == 1 && dice(5, index as u64) % 100 < args.by_day;
        }
    }
    for (&(account, _), blocks) in &mut segments {
        let balance = balances.get(&accounts[account as usize]).copied().unwrap_or(0);
        let payer_of = |index: usize| numbers[&rows[index].2];
        *blocks = in_batches(blocks, rows, &is_by_day, balance, args.batch, payer_of);
    }
    if args.lag + args.sleep > 0 {
        let delay = |index: usize| {
            let (time, sleep) = (rows[index].0, 60 * args.sleep + 1);
            dice(1, index as u64) % (60 * args.lag + 1) + (dice(2, rows[index].3.into()) - time) % sleep
        };
        let time = |&(index, is_send): &(usize, bool)| rows[index].0 + if is_send { 0 } else { delay(index) };
        segments.values_mut().for_each(|blocks| blocks.sort_by_cached_key(time));
    }
    let minute = |time: u64, payer: u32| {
        let wrong = dice(3, payer.into()) % 100 < args.wrong_clocks;
        (time / 60 + if wrong { dice(4, payer.into()) % (2 * args.skew + 1) } else { args.skew }) as u32
    };
    let mut send_entries = vec![0; rows.len()];
    (0..)
        .zip(segments.values().flatten())
        .filter(|(_, block)| block.1)
        .for_each(|(entry, block)| send_entries[block.0] = entry);
    let entry = |&(index, is_send): &(usize, bool)| match *rows[index] {
        (time, _, _, to, amount, _) if is_send && is_by_day[index] => {
            Entry::Send { to: numbers[&to], amount, minute: end_of_day(minute(time, 0)) }
        }
        (time, _, payer, to, amount, _) if is_send => {
            Entry::Send { to: numbers[&to], amount, minute: minute(time, payer) }
        }
        _ => Entry::Receive { source: send_entries[index] },
    };
    Bodies {
        accounts: accounts.len() as u32,
        segments: segments
            .iter()
            .map(|(&(account, _), blocks)| Segment { account, len: blocks.len() as u32 })
            .collect(),
        entries: segments.values().flatten().map(entry).collect(),
    }
}

/// One account's blocks, if it claims what is dated by the day when that day is over, or the batch is full or needed.
fn in_batches(
    blocks: &[(usize, bool)],
    rows: &[&Row],
    is_by_day: &[bool],
    mut balance: i128,
    most: usize,
    payer_of: impl Fn(usize) -> u32,
) -> Vec<(usize, bool)> {
    let (mut signed, mut batch) = (Vec::new(), Vec::<(usize, bool)>::new());
    let (day, cents) =
        (|index: usize| end_of_day((rows[index].0 / 60) as u32), |index: usize| i128::from(rows[index].4));
    for block in blocks.iter().map(Some).chain([None]) {
        let is_due = block.is_none_or(|&(index, is_send)| {
            let is_over = batch.first().is_some_and(|first| day(first.0) != day(index));
            is_over || batch.len() == most || is_send && balance < cents(index)
        });
        if is_due {
            batch.sort_by_key(|claim| payer_of(claim.0));
            balance += batch.iter().map(|claim| cents(claim.0)).sum::<i128>();
            signed.append(&mut batch);
        }
        match block {
            Some(&(index, false)) if is_by_day[index] => batch.push((index, false)),
            Some(&(index, is_send)) => {
                balance += if is_send { -cents(index) } else { cents(index) };
                signed.push((index, is_send));
            }
            None => {}
        }
    }
    signed
}

/// A large number that looks random, and is the same for the same purpose and subject.
fn dice(purpose: u64, subject: u64) -> u64 {
    let hash = blake3::hash([purpose, subject].map(u64::to_le_bytes).as_flattened());
    u64::from_le_bytes(std::array::from_fn(|at| hash.as_bytes()[at])) | 1 << 63
}
