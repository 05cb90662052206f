//! A month on one phone, with settlement days behind: its disk and heap, day by day.
//!
//! `cargo run --release -p kestrel-node --example month -- DIR [DAYS ACCOUNTS PAYMENTS_A_DAY DAYS_BEHIND BUDGET]`
//!
//! It is a real `Device` on a real folder, in one process, with no links. Nothing is signed or verified: keys and
//! signatures are filler of the true size. Every block arrives live, with its own signatures, and there is a checkpoint
//! each second. The heap is the process's anonymous memory as Linux reports it, so it includes the generator's 2 MB.

#![allow(clippy::unwrap_used)]

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use kestrel_lattice::fixture::{Fixture, mint, send};
use kestrel_lattice::{
    Acct, Block, BlockId, Body, Checkpoint, Enrolment, Lattice, Proof, Share, Shelf, Signature, Signed, Snapshot, Stamp,
};
use kestrel_node::{Device, Message, Retention};
use kestrel_store::Folder;
use kestrel_sync::{Peer, merge};
use kestrel_wallet::Identity;
use rand::prelude::*;

const DAY: u64 = 86_400;
const GRANT: u64 = 1 << 30;
/// One payment in so many is never claimed.
const UNCLAIMED: u32 = 10_000;

static PEAK_HEAP: AtomicU64 = AtomicU64::new(0);

/// The same seed gives the same payments, so the ledger can follow days later without remembering them.
struct Traffic {
    dice: StdRng,
    accounts: u32,
    a_day: u64,
}

impl Traffic {
    /// Payer, payee, and whether it is claimed. A few accounts are busy, and the phone's owner is among them.
    fn second(&mut self, second: u64) -> Vec<(Acct, Acct, bool)> {
        let count = self.a_day * (second + 1) / DAY - self.a_day * second / DAY;
        let Self { dice, accounts, .. } = self;
        let pick = |dice: &mut StdRng| Acct((dice.random::<f64>().powf(1.5) * f64::from(*accounts)) as u32);
        (0..count).map(|_| (pick(dice), pick(dice), dice.random_range(0..UNCLAIMED) > 0)).collect()
    }
}

fn main() {
    let mut args = std::env::args().skip(1);
    let folder = args.next().expect("an empty folder to work in");
    let [days, accounts, a_day, behind, budget] = [30, 400_000, 2_000_000, 3, 1_250_000_000]
        .map(|usual| args.next().map_or(usual, |n| n.parse::<u64>().unwrap()));
    std::thread::spawn(watch_heap);

    let fixture = Fixture::new(1);
    let owner = Identity { key: fixture.key(1), enrolment: Some(fixture.enrolment(1)) };
    let mut device = Device::open(Folder::create(folder.as_ref()).unwrap(), &fixture.network, owner, [0; 32]).unwrap();
    device.set_retention(Retention { budget: Some(budget), ..Retention::KEEP_ALL });
    let mut heights = device.admit(|lattice| enrol(lattice, &fixture, accounts as u32));
    let traffic = || Traffic { dice: StdRng::seed_from_u64(1), accounts: accounts as u32, a_day };
    let (mut phones, mut ledger) = (traffic(), traffic());

    println!("day   blocks     held  log MB (most)  with successor  heap MB (most)  prunings  longest flush");
    let (mut blocks, mut stamp) = (u64::from(device.lattice().len()), None::<Stamp>);
    for day in 0..days {
        let (mut largest, mut peak, mut prunings, mut longest) = (0, 0, 0, Duration::ZERO);
        for second in day * DAY..(day + 1) * DAY {
            blocks += device.admit(|lattice| pay(lattice, &phones.second(second)));
            if let Some(second) = second.checked_sub(behind * DAY) {
                device.admit(|lattice| settle(lattice, &ledger.second(second), &mut heights));
            }
            let (now, (milestone, settled)) = (Duration::from_secs(second), device.lattice().last_milestone());
            if settled >= stamp.map_or(0, |stamp| stamp.blocks) + Retention::KEEP_ALL.stamp_every {
                stamp = Stamp::sign(device.lattice(), &fixture.ledger, milestone);
                device.link_up(Peer(0), fixture.ledger.public());
                device.receive(Peer(0), &Message::Merge(merge::Message::Stamp(stamp.unwrap().into())).encode(), now);
            }
            let (era, size, began) = (device.lattice().era(), device.lattice().shelf().size(), Instant::now());
            device.flush(now).unwrap();
            device.link_down(Peer(0));
            let has_pruned = device.lattice().era() > era;
            (largest, longest) = (largest.max(size), longest.max(began.elapsed()));
            peak = peak.max(size + if has_pruned { device.lattice().shelf().size() } else { 0 });
            prunings += u32::from(has_pruned);
        }
        let [size, largest, peak, heap, most_heap] =
            [device.lattice().shelf().size(), largest, peak, heap(), PEAK_HEAP.swap(0, Ordering::Relaxed)]
                .map(|n| n / 1_000_000);
        let (day, held, longest) = (day + 1, device.lattice().len(), format!("{longest:.1?}"));
        println!(
            "{day:3} {blocks:9} {held:8} {size:6} ({largest:4}) {peak:15} {heap:8} ({most_heap:4}) {prunings:9} {longest:>14}"
        );
    }

    let lattice = device.lattice();
    assert_eq!(lattice.history(Acct(0)).count(), lattice.height(Acct(0)) as usize, "the owner's history is whole");
    assert_eq!(lattice.minted(), GRANT * accounts, "no money was made or lost");
    println!("the owner has all {} of her blocks", lattice.height(Acct(0)));
    if let Some(stamp) = stamp {
        let began = Instant::now();
        let bytes = Snapshot::take(lattice, &stamp).unwrap().into_bytes().len();
        println!("a snapshot has {bytes} bytes, and took {:.1?}", began.elapsed());
    }
}

/// Opens the accounts and pays each a grant, and anchors all that. Returns each account's height.
fn enrol(lattice: &mut Lattice<impl Shelf>, fixture: &Fixture, accounts: u32) -> Vec<u32> {
    let mut dice = StdRng::seed_from_u64(0);
    for _ in 1..accounts {
        let mut enrolment = Enrolment { voucher: Signature([1; 64]), ..Enrolment::default() };
        dice.fill(&mut enrolment.key.0);
        let open = Block::open(enrolment);
        lattice.insert(&lattice.network().id(&open), &open, None);
    }
    let agency = Acct(accounts);
    lattice.insert(&lattice.network().id(&fixture.open(0)), &fixture.open(0), None);
    append(lattice, agency, mint(GRANT * u64::from(accounts)));
    for account in (0..accounts).map(Acct) {
        let source = append(lattice, agency, send(lattice.address(account), GRANT));
        append(lattice, account, Body::Receive { source });
    }
    lattice.settle();
    while lattice.provisional() > 0 {
        anchor(lattice, lattice.propose(20_000).heads);
        lattice.settle();
    }
    (0..accounts).map(|account| lattice.height(Acct(account))).collect()
}

fn pay(lattice: &mut Lattice<impl Shelf>, payments: &[(Acct, Acct, bool)]) -> u64 {
    let before = lattice.len();
    for &(payer, payee, is_claimed) in payments {
        let source = append(lattice, payer, send(lattice.address(payee), 150));
        if is_claimed {
            append(lattice, payee, Body::Receive { source });
        }
    }
    u64::from(lattice.len() - before)
}

fn settle(lattice: &mut Lattice<impl Shelf>, payments: &[(Acct, Acct, bool)], heights: &mut [u32]) {
    let signers = payments.iter().flat_map(|&(payer, payee, is_claimed)| [Some(payer), is_claimed.then_some(payee)]);
    let mut signers: Vec<Acct> = signers.flatten().collect();
    signers.iter().for_each(|account| heights[account.0 as usize] += 1);
    signers.sort_unstable();
    signers.dedup();
    let head = |account: &Acct| lattice.id(lattice.winner(*account, heights[account.0 as usize] - 1).unwrap());
    let mut heads: Vec<BlockId> = signers.iter().map(head).collect();
    heads.sort_unstable();
    anchor(lattice, heads);
}

fn append(lattice: &mut Lattice<impl Shelf>, account: Acct, body: Body) -> BlockId {
    let block = Block::after(&lattice.id(*lattice.winners(account).last().unwrap()), body);
    let (id, signed) =
        (lattice.network().id(&block), Signed { signature: Signature([1; 64]), share: Some(Share([1; 48])) });
    lattice.insert(&id, &block, Some(&Proof::Signed(signed)));
    id
}

fn anchor(lattice: &mut Lattice<impl Shelf>, heads: Vec<BlockId>) {
    let (number, prev) = lattice.last_checkpoint();
    lattice.insert_checkpoint(&Checkpoint { number: number + 1, prev, heads, signature: Signature([1; 64]) });
}

fn watch_heap() -> ! {
    loop {
        PEAK_HEAP.fetch_max(heap(), Ordering::Relaxed);
        std::thread::sleep(Duration::from_millis(20));
    }
}

fn heap() -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let kilobytes =
        status.lines().find_map(|line| line.strip_prefix("RssAnon:")?.trim().strip_suffix(" kB")?.parse().ok());
    1024 * kilobytes.unwrap_or(0)
}
