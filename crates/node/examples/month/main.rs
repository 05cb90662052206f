//! A full node for a month: its disk, its heap, what it writes, how it starts, and what it can still do.
//!
//!     cargo run --release -p kestrel-node --example month -- run DIR [DAYS ACCOUNTS PAYMENTS_A_DAY DAYS_BEHIND SEED]
//!     cargo run --release -p kestrel-node --example month -- check DIR
//!
//! It is one real device on the real disk. Blocks, hashes, checkpoints and the ledger's signatures are real. Residents'
//! keys and signatures are filler of the true size, and blocks are inserted directly, with no links and no verifying.
//! Every block comes alone with both signatures, and there is a checkpoint each second: the worst case for the disk.
#![allow(clippy::unwrap_used)]

mod check;
mod gauges;
mod valley;

use std::path::Path;
use std::time::{Duration, Instant};

use gauges::{Gauged, MOST_HEAP, MOST_ON_DISK, WRITTEN, take};
use kestrel_lattice::fixture::Fixture;
use kestrel_lattice::{Acct, BlockStore};
use kestrel_node::Device;
use kestrel_store::Folder;
use kestrel_wallet::Identity;
use valley::{DAY, OWNER, Valley};

fn main() {
    let args: Vec<String> = std::env::args().skip(1).collect();
    gauges::allocate_as_kestrel_does();
    std::thread::spawn(gauges::watch_heap);
    match &args[..] {
        [command, folder, numbers @ ..] if command == "run" => {
            let mut numbers = numbers.iter().map(|number| number.parse().unwrap());
            run(folder.as_ref(), [30, 400_000, 2_000_000, 3, 1].map(|usual| numbers.next().unwrap_or(usual)));
        }
        [command, folder] if command == "check" => check::check(folder.as_ref()),
        _ => eprintln!("usage: month run DIR [DAYS ACCOUNTS PAYMENTS_A_DAY DAYS_BEHIND SEED], then month check DIR"),
    }
}

fn open(folder: &Path, fixture: &Fixture) -> Device<Gauged> {
    let owner = Identity { key: fixture.key(OWNER), enrolment: Some(fixture.enrolment(OWNER)) };
    Device::open(Gauged(Folder::create(folder).unwrap()), &fixture.network, owner, [0; 32]).unwrap()
}

fn run(folder: &Path, [days, accounts, payments_a_day, behind, seed]: [u64; 5]) {
    let fixture = Fixture::new(1);
    std::fs::create_dir_all(folder).unwrap();
    let mut device = open(&folder.join("node"), &fixture);
    let now = std::cell::Cell::new(Duration::ZERO);
    let flush = |device: &mut Device<_>| {
        now.set(now.get() + Duration::from_secs(1));
        let (began, queued) = (Instant::now(), gauges::queued());
        device.flush(now.get()).unwrap();
        began.elapsed().saturating_sub(gauges::queued() - queued)
    };
    valley::enrol(&mut device, &fixture, accounts as u32, |device, step| {
        device.admit(step);
        flush(device);
    });
    let mut valley = Valley::new(device.lattice(), accounts as u32, payments_a_day, seed);
    let mut settled_balances = std::collections::VecDeque::new();

    println!("day     blocks   archived  most disk MB  most heap MB  written MB  longest flush  took");
    for day in 1..=days {
        let (began, mut longest) = (Instant::now(), Duration::ZERO);
        for second in (day - 1) * DAY..day * DAY {
            device.admit(|lattice| valley.pay(lattice, second, |lattice| lattice.store_mut().commit().unwrap()));
            if day > behind {
                device.admit(|lattice| valley.settle(lattice, &fixture));
            }
            longest = longest.max(flush(&mut device));
        }
        let lattice = device.lattice();
        check::check_accounts(lattice, &valley.expected);
        settled_balances.push_back(valley.expected.accounts.iter().map(|account| account.1).collect::<Vec<_>>());
        let settled = (day > behind).then(|| settled_balances.pop_front()).flatten().unwrap_or_default();
        assert!((0..).zip(settled).all(|(account, balance)| lattice.final_balance(Acct(account)) == balance));
        let (blocks, archived) = (lattice.len(), lattice.store().archived());
        let [disk, heap, written] = [&MOST_ON_DISK, &MOST_HEAP, &WRITTEN].map(take);
        println!(
            "{day:3} {blocks:10} {archived:10} {disk:13} {heap:13} {written:11} {longest:14.2?} {:5.0?}",
            began.elapsed()
        );
    }

    // The slowest start is the one just before a snapshot, so go on until then.
    let config = kestrel_sync::Config::DEFAULT;
    let stop = device.lattice().len().next_multiple_of(config.snapshot_blocks) - config.snapshot_blocks / 100;
    for second in (days * DAY..).take((DAY / 2) as usize) {
        if device.lattice().len() >= stop {
            break;
        }
        device.admit(|lattice| valley.pay(lattice, second, |_| {}));
        device.admit(|lattice| valley.settle(lattice, &fixture));
        flush(&mut device);
    }
    device.sync().unwrap();
    std::fs::write(folder.join("expected"), postcard::to_stdvec(&valley.expected).unwrap()).unwrap();
}
