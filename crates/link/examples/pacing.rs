//! Goodput and urgent latency over shaped links, in simulated time: `cargo run --release -p kestrel-link --example pacing [SEED]`.

#[path = "../tests/rig/mod.rs"]
mod rig;

use kestrel_link::Lane;
use rig::*;

const RUNS: u64 = 10;

fn main() {
    let seed = std::env::args().nth(1).map_or(0, |seed| seed.parse().expect("the seed is a number"));
    let lossy = |loss| Profile { loss, ..STANDARD };
    let fast = |rate, delay, queue| Profile { rate, delay, queue, loss: 0.0, jitter: 0.0002 };
    println!("Means of {RUNS} runs, with the worst in brackets. Bulk flows both ways unless it says otherwise.\n");
    println!("| Link | Goodput, KB/s | Urgent p50, s | Urgent p95, s | Up after, s | First 3 s of bulk take, s |");
    println!("|---|---|---|---|---|---|");
    for (name, profile, senders, seconds) in [
        ("standard", STANDARD, 2, 300.0),
        ("standard, one way", STANDARD, 1, 300.0),
        ("no loss", lossy(0.0), 2, 300.0),
        ("5% loss", lossy(0.05), 2, 300.0),
        ("20% loss", lossy(0.2), 2, 300.0),
        ("30% loss", lossy(0.3), 2, 300.0),
        ("50 ms jitter", Profile { jitter: 0.05, ..STANDARD }, 2, 300.0),
        ("50 ms queue", Profile { queue: 0.05, ..STANDARD }, 2, 300.0),
        ("satellite", SATELLITE, 2, 300.0),
        ("2 KB/s", CRAWL, 2, 600.0),
        ("200 KB/s, 40 ms", Profile { rate: 200e3, delay: 0.02, ..STANDARD }, 2, 30.0),
        ("1 MB/s, 300 ms", fast(1e6, 0.15, 1.0), 2, 20.0),
        ("1 MB/s, 40 ms, 5 ms queue", fast(1e6, 0.02, 0.005), 2, 10.0),
        ("20 MB/s, 2 ms", fast(20e6, 0.001, 0.01), 2, 2.0),
    ] {
        let runs: Vec<_> = (0..RUNS).map(|run| measure(profile, senders, seconds, seed * RUNS + run)).collect();
        print!("| {name} |");
        for column in 0..5 {
            let figures = runs.iter().map(|run| run[column]);
            let worst = figures.clone().reduce(if column == 0 { f64::min } else { f64::max }).unwrap_or(f64::NAN);
            print!(" {:.2} ({worst:.2}) |", figures.sum::<f64>() / RUNS as f64);
        }
        println!();
    }
}

fn measure(profile: Profile, senders: usize, seconds: f64, seed: u64) -> [f64; 5] {
    let mut rig = Rig::connected(profile, seed);
    let up = rig.now;
    let outcome = Load::default().run(&mut rig, senders, seconds);

    let mut rig = Rig::connected(profile, seed + (1 << 32));
    let message = vec![0; (3.0 * profile.rate).min(4e6) as usize];
    (0..senders).for_each(|side| rig.send(side, Lane::Bulk, &message));
    let first = rig.until(600.0, |rig| (0..senders).all(|side| !rig.sides[1 - side].inbox.is_empty()));
    [outcome.goodput / 1000.0, outcome.urgent_at(0.5), outcome.urgent_at(0.95), up, first.unwrap_or(f64::INFINITY)]
}
