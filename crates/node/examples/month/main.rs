//! A month on one phone, with settlement days behind: its disk and heap, day by day.
//!
//! `cargo run --release -p kestrel-node --example month -- DIR [DAYS ACCOUNTS PAYMENTS_A_DAY DAYS_BEHIND BUDGET SEED]`
//!
//! It is a real `Device` on a real folder, in one process, with one link that brings only stamps. Nothing is signed or
//! verified: keys and signatures are filler of the true size. Every block arrives live, with its own signatures, and
//! there is a checkpoint each second. The heap includes the books that the phone is checked against each day, 13 MB.
//! *Unqueued* times leave out the wait for a core on a busy machine, but not the wait for the disk.

#![allow(clippy::unwrap_used)]

mod gauges;
mod valley;

use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use gauges::{Gauged, MOST_HEAP, MOST_ON_DISK, WRITTEN};
use kestrel_lattice::fixture::Fixture;
use kestrel_lattice::{Snapshot, Stamp};
use kestrel_node::{Action, Device, Message, Retention};
use kestrel_store::Folder;
use kestrel_sync::{Peer, merge};
use kestrel_wallet::Identity;
use valley::{DAY, Valley};

fn main() {
    let mut args = std::env::args().skip(1);
    let folder = args.next().expect("an empty folder to work in");
    let [days, accounts, a_day, behind, budget, seed] = [30, 400_000, 2_000_000, 3, 1_250_000_000, 1]
        .map(|usual| args.next().map_or(usual, |n| n.parse::<u64>().unwrap()));
    gauges::allocate_as_kestrel_does();
    std::thread::spawn(gauges::watch_heap);

    let fixture = Fixture::new(1);
    let open = || {
        let owner = Identity { key: fixture.key(1), enrolment: Some(fixture.enrolment(1)) };
        Device::open(Gauged(Folder::create(folder.as_ref()).unwrap()), &fixture.network, owner, [0; 32]).unwrap()
    };
    let mut device = open();
    device.set_retention(Retention { budget: Some(budget), ..Retention::KEEP_ALL });
    let mut valley = Valley::enrol(&mut device, &fixture, accounts as u32, a_day, seed);
    device.link_up(Peer(0), fixture.ledger.public());

    println!(
        "day    blocks     held  files  disk MB (most)  heap MB (most)  written MB  prunings  longest flush (unqueued)"
    );
    let mut stamp = None::<Stamp>;
    for day in 1..=days {
        let (mut prunings, mut longest, mut unqueued) = (0, Duration::ZERO, Duration::ZERO);
        for second in (day - 1) * DAY..day * DAY {
            device.admit(|lattice| valley.pay(lattice, second));
            if let Some(second) = second.checked_sub(behind * DAY) {
                device.admit(|lattice| valley.settle(lattice, second));
            }
            let (now, (milestone, settled)) = (Duration::from_secs(second), device.lattice().last_milestone());
            if settled >= stamp.map_or(0, |stamp| stamp.blocks) + Retention::KEEP_ALL.stamp_every {
                stamp = Stamp::sign(device.lattice(), &fixture.ledger, milestone);
                device.receive(Peer(0), &Message::Merge(merge::Message::Stamp(stamp.unwrap().into())).encode(), now);
            }
            let (floor, began, queued) = (device.lattice().floor(), Instant::now(), gauges::queued());
            assert!(!device.flush(now).unwrap().contains(&Action::Close(Peer(0))), "the link stays up");
            let (queued, took) = (gauges::queued() - queued, began.elapsed());
            (longest, unqueued) = (longest.max(took), unqueued.max(took.saturating_sub(queued)));
            prunings += u32::from(device.lattice().floor() > floor);
        }
        valley.check(device.lattice());
        let (files, disk) = gauges::listing(&folder);
        let [most_disk, most_heap, written] = [&MOST_ON_DISK, &MOST_HEAP, &WRITTEN].map(|gauge| gauge.swap(0, Relaxed));
        let [disk, most_disk, heap, most_heap, written] =
            [disk, most_disk, gauges::heap(), most_heap, written].map(|bytes| bytes.div_ceil(1_000_000));
        let (blocks, held, longest) = (device.lattice().len(), device.lattice().held(), format!("{longest:.1?}"));
        print!("{day:3} {blocks:9} {held:8} {files:6} {disk:8} ({most_disk:4}) {heap:8} ({most_heap:4})");
        println!(" {written:11} {prunings:9} {longest:>14} ({unqueued:.1?})");
    }

    let before = (device.lattice().digest(), device.lattice().held());
    drop(device);
    let (began, queued) = (Instant::now(), gauges::queued());
    let device = open();
    let (queued, took, heap) = (gauges::queued() - queued, began.elapsed(), MOST_HEAP.load(Relaxed) / 1_000_000);
    println!("a restart took {took:.1?} ({:.1?} unqueued), and at most {heap} MB of heap", took - queued);
    assert_eq!((device.lattice().digest(), device.lattice().held()), before, "a restart changes nothing");
    valley.check(device.lattice());
    let (kept, rejected) = valley.keepsakes();
    println!("every balance is right, and it shows {rejected} rejected blocks and {} of the owner's", kept - rejected);
    if let Some(stamp) = stamp {
        let began = Instant::now();
        let bytes = Snapshot::take(device.lattice(), &stamp).unwrap().into_bytes().len();
        println!("a snapshot has {bytes} bytes, and took {:.1?}", began.elapsed());
    }
}
