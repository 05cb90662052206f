//! `floods KESTREL SECONDS [FLOOD]...` measures honest payments under each flood, on a fresh cluster each time.

use std::time::{Duration, Instant};

use kestrel_adversary::flood::Flood;
use kestrel_adversary::flood_test::FloodTest;

fn main() {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [binary, seconds, chosen @ ..] = &arguments[..] else { return eprintln!("floods KESTREL SECONDS [FLOOD]...") };
    let duration = Duration::from_secs(seconds.parse().expect("a number of seconds"));
    println!("| Flood | Offered | Blocks held | Saved p50, ms | p99, ms | Final, s | Agreed, s | Heap, MB |");
    let floods = [Flood::Nothing].into_iter().chain(Flood::ALL).chain(Flood::RELAYED);
    let is_chosen = |flood: &Flood| chosen.contains(&format!("{flood:?}"));
    for flood in floods.filter(|flood| is_chosen(flood) || chosen.is_empty() && !Flood::RELAYED.contains(flood)) {
        let mut test = FloodTest::new(binary.as_ref());
        let (outcome, stopped) = (test.run(flood, duration), Instant::now());
        let (held, agreed) = (test.agree(), stopped.elapsed().as_secs_f32());
        let [median, tail] = [50, 99].map(|rank| outcome.saved[outcome.saved.len() * rank / 100].as_millis());
        let (offered, settled, heap) = (outcome.offered, outcome.settled.as_secs_f32(), outcome.heap / 1_000_000);
        println!("| {flood:?} | {offered} | {held} | {median} | {tail} | {settled:.1} | {agreed:.1} | {heap} |");
    }
}
