//! A whole catchment starts again after a power cut, on virtual time, with only the transport running.
//!
//! ```sh
//! cargo run -p kestrel-mesh --example power_cut -- [NAME=NUMBER]...
//! ```
//!
//! | Name | Default | |
//! |---|---|---|
//! | `phones` | 6667 | |
//! | `seed` | 1 | It draws the map, the order of starts and the lost packets. |
//! | `cores` | 16 | The processors that all phones share. |
//! | `starts` | 67 | The seconds over which the phones start. |
//! | `kiosks` | 25 | How many of every 67 villages have a certified node. |
//! | `disks` | 1 | With 0, every wallet also needs its leaf. |
//! | `limit` | 300 | The seconds after the last start at which it gives up, and exits with 1. |

#[allow(dead_code, reason = "the tests use the rest")]
#[path = "../tests/sim/mod.rs"]
mod sim;

use std::collections::{BTreeMap, VecDeque};
use std::process::ExitCode;
use std::time::Duration;

use kestrel_mesh::{Costs, Mesh};

use crate::sim::maps::Map;
use crate::sim::server::STAMP;
use crate::sim::{Device, LEAF_BYTES, REPORT_BYTES, Radio, Sim};

/// A head and a watch, with their seals.
const ASK_BYTES: usize = 2 * (sim::keys::SEAL_BYTES + 75) + 45 + 80;

fn main() -> ExitCode {
    let defaults =
        [("phones", 6667), ("seed", 1), ("cores", 16), ("starts", 67), ("kiosks", 25), ("disks", 1), ("limit", 300)];
    let mut options = BTreeMap::from(defaults);
    for argument in std::env::args().skip(1) {
        let pair = argument.split_once('=').and_then(|(name, value)| Some((name, value.parse::<usize>().ok()?)));
        let Some((value, (_, option))) =
            pair.and_then(|(name, value)| Some((value, options.iter_mut().find(|(known, _)| **known == name)?)))
        else {
            eprintln!("`{argument}` is not NAME=NUMBER with one of these names: {defaults:?}");
            return ExitCode::from(2);
        };
        *option = value;
    }
    if options["phones"] < 2 || options["cores"] == 0 {
        eprintln!("it takes at least two phones and one core");
        return ExitCode::from(2);
    }
    println!("{options:?}");
    let map = Map::new(options["seed"] as u64, options["phones"], 100, options["kiosks"]);
    let (mut sim, wallets) = (Sim::switched_off(options["seed"] as u64, &map.kinds), map.wallets());
    (sim.is_checked, sim.free_cores) = (false, Some(options["cores"]));
    map.start_all(&mut sim, Duration::from_secs(options["starts"] as u64), options["disks"] > 0);
    let last_start = sim.now;
    let waiting = |sim: &Sim| wallets.iter().filter(|wallet| !sim.is_answered(**wallet)).count();
    while waiting(&sim) > 0 && sim.now < last_start + Duration::from_secs(options["limit"] as u64) {
        sim.wait(1);
    }
    report(&sim, &wallets, last_start);
    report_floor(&map, options["disks"] > 0);
    if waiting(&sim) == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn report(sim: &Sim, wallets: &[usize], last_start: Duration) {
    let ready_after = |wallet: &usize| {
        let times =
            sim[*wallet].questions.values().map(|asked| asked.answered_at.map(|at| at.saturating_sub(last_start)));
        times.map(|time| time.map_or(f64::INFINITY, |time| time.as_secs_f64())).fold(0.0, f64::max)
    };
    let mut times = Vec::from_iter(wallets.iter().map(ready_after));
    times.sort_by(f64::total_cmp);
    let [median, p99, worst] = [50, 99, 100].map(|percent| times[(times.len() - 1) * percent / 100]);
    let missed = times.iter().filter(|time| time.is_infinite()).count();
    println!(
        "answered, in seconds from the last start: median {median:.1}, p99 {p99:.1}, all {worst:.1}; {missed} never"
    );

    let mean = |figure: &dyn Fn(&Device) -> usize| sim.total(figure) / sim.devices.len();
    let cost = |part: fn(Costs) -> u64| mean(&|it| it.mesh.as_ref().map(Mesh::costs).map_or(0, part) as usize);
    println!(
        "each phone until then: {} bytes and {} frames sent, {} of them with distances; {} wake-ups; {} asks and {} answers checked; {} ms",
        mean(&|it| it.sent_bytes),
        cost(|it| it.frames_sent),
        mean(&|it| it.announcements),
        cost(|it| it.polls),
        cost(|it| it.asks_checked),
        cost(|it| it.answers_checked),
        sim.busy.as_millis() / sim.devices.len() as u128,
    );
    let most = |figure: fn(&Device) -> usize| sim.devices.iter().map(figure).max().unwrap_or(0);
    let (sent, asks, held) = (most(|it| it.sent_bytes), most(|it| it.most_asks), most(|it| it.most_bytes));
    println!("the busiest: {sent} bytes sent, and at most {asks} asks and {held} bytes held");
}

/// What it takes if every wallet's two asks and two answers go once along a shortest path, with no headers and no loss.
fn report_floor(map: &Map, have_disks: bool) {
    let answer_bytes = REPORT_BYTES + if have_disks { REPORT_BYTES } else { LEAF_BYTES };
    let mut reached = Vec::from_iter(map.kinds.chars().map(|kind| "LGK".contains(kind)));
    let mut queue = VecDeque::from_iter((0..reached.len()).filter(|device| reached[*device]));
    let mut tree: Vec<(usize, usize, Radio)> = Vec::new();
    while let Some(parent) = queue.pop_front() {
        for (child, radio) in &map.links[parent] {
            if !std::mem::replace(&mut reached[*child], true) {
                tree.push((*child, parent, *radio));
                queue.push_back(*child);
            }
        }
    }
    let mut behind = Vec::from_iter(map.kinds.chars().map(|kind| usize::from(kind == 'l')));
    let (mut crossings, mut slowest) = (0, (0.0, 0));
    for (child, parent, radio) in tree.into_iter().rev() {
        behind[parent] += behind[child];
        crossings += behind[child];
        let seconds = (behind[child] * ASK_BYTES.max(answer_bytes)) as f64 / f64::from(radio.bytes_a_second);
        if seconds > slowest.0 {
            slowest = (seconds, behind[child]);
        }
    }
    let links = crossings as f64 / map.kinds.len() as f64;
    println!(
        "floor on shortest paths: {:.0} bytes and {:.0} asks checked for each phone; {:.1} s of the slowest link, for {} wallets, which may begin before the last start; {STAMP:?} for a stamp",
        links * (ASK_BYTES + answer_bytes) as f64,
        2.0 * links,
        slowest.0,
        slowest.1,
    );
}
