//! A retry pays nothing more, however long ago its payment was made and whatever has become of the payer's disk.

use std::cell::Cell;
use std::rc::Rc;

use kestrel_device::Message;
use kestrel_lattice::{BlockId, Verdict};
use kestrel_light::{Item, Message as Light, Record};
use kestrel_store::{Disk, File, MemoryDisk, RecordLog};
use kestrel_sync::Config;
use kestrel_wallet::{Order, Refusal};

use crate::rig::{BALANCE, LEDGER, Mesh};

const GATEWAY: usize = 1;
const WALLET: usize = 2;
/// These have no device.
const SHOP: usize = 3;
const CUSTOMER: usize = 4;

/// It compacts at every flush, and keeps no block that it need not.
const FORGETFUL: Config = Config { light_slack_bytes: 0, light_carried_bytes: 0, light_history: 8, ..Config::DEFAULT };

/// She pays the shop 50.00, and then signs so many more blocks. Returns the order, its send, and her disk from before.
fn pay_and_go_on(mesh: &mut Mesh, later_blocks: usize) -> (Order, BlockId, MemoryDisk) {
    mesh.chain(&[LEDGER, GATEWAY, WALLET]);
    let (old, order) = (mesh.backup(WALLET), mesh.order(SHOP, 5000));
    let send = mesh.submit(WALLET, &order).unwrap();
    go_on(mesh, later_blocks);
    (order, send, old)
}

fn go_on(mesh: &mut Mesh, blocks: usize) {
    let last = (0..blocks).map(|_| mesh.pay(WALLET, GATEWAY, 1)).last().unwrap();
    mesh.within(300, |mesh| mesh.is_final(WALLET, &last));
}

/// Until she may sign the retry is turned away, and then it is recognised.
#[track_caller]
fn assert_retry_is_recognised(mesh: &mut Mesh, order: &Order, send: BlockId) {
    mesh.within(200, |mesh| mesh[WALLET].pay(order) != Err(Refusal::NotReady));
    assert_eq!(mesh[WALLET].pay(order), Err(Refusal::MaybePaid(send)));
    assert!(mesh.is_final(WALLET, &send));
}

fn light_log(mesh: &Mesh) -> String {
    format!("light-{}.log", mesh.address(WALLET))
}

/// Each of her blocks is synced alone, which takes a page until the wallet log is compacted.
#[test]
fn a_wallet_log_keeps_every_key_and_receipt_in_under_a_kilobyte_a_block() {
    let mut mesh = Mesh::new("LGl");
    mesh.chain(&[LEDGER, GATEWAY, WALLET]);
    let name = format!("wallet-{}.log", mesh.address(WALLET));
    let (mut paid, mut sizes) = (Vec::new(), Vec::new());
    for _ in 0..150 {
        let (order, income) = (mesh.order(GATEWAY, 1), mesh.pay(GATEWAY, WALLET, 1));
        let send = mesh.submit(WALLET, &order).unwrap();
        mesh.within(30, |mesh| mesh.is_claimed(WALLET, &income) && mesh.is_final(WALLET, &send));
        paid.push((order, send));
        sizes.push(mesh.disk(WALLET).copy().open(&name).unwrap().bytes().len());
    }
    let blocks = (2..).step_by(2);
    let compacted = sizes.iter().zip(blocks.clone()).skip(100).map(|(size, blocks)| size / blocks).min().unwrap();
    println!("{compacted} bytes a block");
    assert!(compacted < 1000);
    assert!(sizes.iter().zip(blocks).all(|(size, blocks)| *size < 200_000 + 1000 * blocks), "{sizes:?}");

    mesh.cut_power(WALLET);
    for (order, send) in paid {
        assert_eq!(mesh[WALLET].pay(&order), Ok(send));
        assert!(mesh.is_saved(WALLET, &send));
    }
}

#[test]
fn a_retry_is_recognised_after_an_empty_or_an_old_disk() {
    for (later_blocks, is_empty) in [63, 64, 65, 576, 1200].into_iter().flat_map(|it| [(it, true), (it, false)]) {
        println!("{later_blocks} later blocks, empty: {is_empty}");
        let mut mesh = Mesh::new("LGl");
        let (order, send, old) = pay_and_go_on(&mut mesh, later_blocks);
        mesh.start_from(WALLET, if is_empty { MemoryDisk::default() } else { old });
        mesh.join(GATEWAY, WALLET);
        assert_retry_is_recognised(&mut mesh, &order, send);

        // Only a match is refused, and the client can say that it is another payment.
        mesh.pay(WALLET, SHOP, 49);
        let order = mesh.order(GATEWAY, 1);
        let Err(Refusal::MaybePaid(earlier)) = mesh[WALLET].pay(&order) else { panic!("she has paid that") };
        assert_eq!(earlier.seq, send.seq + later_blocks as u32);
        mesh[WALLET].pay_distinct(&order, Some(earlier)).unwrap();
    }
}

#[test]
fn a_payment_to_herself_is_recognised_if_only_its_claim_is_among_her_last_blocks() {
    for later_blocks in 62..=64 {
        println!("{later_blocks} later blocks");
        let mut mesh = Mesh::new("LGl");
        mesh.chain(&[LEDGER, GATEWAY, WALLET]);
        let order = mesh.order(WALLET, 5000);
        let send = mesh.submit(WALLET, &order).unwrap();
        mesh.within(10, |mesh| mesh.is_claimed(WALLET, &send));
        go_on(&mut mesh, later_blocks);
        mesh.lose_disk(WALLET);
        mesh.join(GATEWAY, WALLET);
        assert_retry_is_recognised(&mut mesh, &order, send);
    }
}

#[test]
fn what_she_has_read_outlasts_compaction_a_full_history_and_a_restart() {
    let mut mesh = Mesh::new("LGl");
    let (order, send, _) = pay_and_go_on(&mut mesh, 100);
    mesh.configure(WALLET, FORGETFUL);
    mesh.lose_disk(WALLET);
    mesh.join(GATEWAY, WALLET);
    assert_retry_is_recognised(&mut mesh, &order, send);
    for cents in 2..100 {
        mesh.pay(WALLET, SHOP, cents % 7 + 2);
        mesh.pay(GATEWAY, WALLET, 1);
    }
    mesh.wait(30);

    mesh.cut_power(WALLET);
    mesh.meddle(|_, _, message| if asks_for_page(&message) { panic!("she has read it all") } else { vec![message] });
    mesh.join(GATEWAY, WALLET);
    assert_retry_is_recognised(&mut mesh, &order, send);
}

fn asks_for_page(message: &Message) -> bool {
    let query = match message {
        Message::Light(Light::Query { query, .. }) => query,
        Message::Light(Light::FloodedQuery(flooded)) => &flooded.query,
        _ => return false,
    };
    query.question.wants().iter().any(|want| matches!(want.item, Item::Tail(_, blocks) if blocks > 64))
}

#[test]
fn a_wallet_that_restarts_with_pages_still_to_read_signs_nothing_until_it_has_read_them() {
    for config in [Config::DEFAULT, FORGETFUL] {
        let mut mesh = Mesh::new("LGl");
        let (order, send, _) = pay_and_go_on(&mut mesh, 1200);
        mesh.configure(WALLET, config);
        mesh.lose_disk(WALLET);
        let pages = Rc::new(Cell::new(0));
        let counter = Rc::clone(&pages);
        mesh.meddle(move |_, _, message| {
            counter.set(counter.get() + usize::from(asks_for_page(&message)));
            if asks_for_page(&message) && counter.get() > 1 { Vec::new() } else { vec![message] }
        });
        mesh.join(GATEWAY, WALLET);
        mesh.throughout(30, |mesh| mesh[WALLET].pay(&order) == Err(Refusal::NotReady));
        assert!(pages.get() > 1 && mesh[WALLET].keep_all());
        mesh.cut_power(WALLET);
        mesh.join(GATEWAY, WALLET);
        mesh.throughout(300, |mesh| mesh[WALLET].pay(&order) == Err(Refusal::NotReady));

        mesh.stop_meddling();
        mesh.cut_off(WALLET);
        mesh.join(GATEWAY, WALLET);
        assert_retry_is_recognised(&mut mesh, &order, send);
    }
}

/// Only the wallet log has the keys, and it may be lost by itself.
#[test]
fn a_retry_is_recognised_however_many_payments_have_come_since() {
    let mut mesh = Mesh::new("LGl");
    mesh.configure(WALLET, FORGETFUL);
    let (order, send, _) = pay_and_go_on(&mut mesh, 100);
    assert_eq!((mesh[WALLET].pay(&order), mesh.is_final(WALLET, &send)), (Ok(send), true));

    let disk = mesh.backup(WALLET);
    disk.tamper(|name, bytes, _| {
        if name.starts_with("wallet-") {
            bytes.clear();
        }
    });
    mesh.start_from(WALLET, disk);
    mesh.join(GATEWAY, WALLET);
    assert_retry_is_recognised(&mut mesh, &order, send);
}

#[test]
fn a_wallet_that_an_earlier_build_restored_reads_the_blocks_that_it_skipped() {
    let mut mesh = Mesh::new("LGl");
    let (order, send, _) = pay_and_go_on(&mut mesh, 100);
    mesh.lose_disk(WALLET);
    mesh.join(GATEWAY, WALLET);
    assert_retry_is_recognised(&mut mesh, &order, send);
    assert!(mesh[WALLET].keep_all());

    let mut disk = mesh.backup(WALLET);
    let (mut log, mut records) = RecordLog::open::<Record>(&mut disk, light_log(&mesh)).unwrap();
    records.retain(|record| match record {
        Record::Gap(_) | Record::Anchored(..) => false,
        Record::Entry(id, _) => *id != send,
        _ => true,
    });
    log.replace(&mut disk, &records).unwrap();
    mesh.start_from(WALLET, disk);
    mesh.join(GATEWAY, WALLET);
    assert_retry_is_recognised(&mut mesh, &order, send);
}

/// The blocks from those payments up to a leaf would not fit in a page.
#[test]
fn payments_that_are_provisional_on_an_old_disk_become_final_however_much_has_been_signed_since() {
    let mut mesh = Mesh::new("LGl");
    mesh.join(GATEWAY, WALLET);
    let income = mesh.town.send(CUSTOMER, WALLET, 900);
    mesh.publish();
    mesh.within(10, |mesh| mesh.is_claimed(WALLET, &income));
    let send = mesh.pay(WALLET, SHOP, 70);
    mesh.wait(2);
    assert!(mesh[WALLET].keep_all());
    let old = mesh.backup(WALLET);

    (0..2500).for_each(|_| _ = mesh.town.send(CUSTOMER, SHOP, 1));
    mesh.publish();
    mesh.join(LEDGER, GATEWAY);
    go_on(&mut mesh, 2500);
    mesh.start_from(WALLET, old);
    mesh.join(GATEWAY, WALLET);
    mesh.within(60, |mesh| mesh.is_final(WALLET, &send) && mesh.is_final(WALLET, &income));
    mesh.within(60, |mesh| mesh[WALLET].light_wallet().unwrap().open_entries().count() == 0);
    assert_eq!(mesh.balance(WALLET), BALANCE + 900 - 70 - 2500);
}

#[test]
fn a_payment_on_an_old_disk_is_lost_if_the_gap_has_its_rival() {
    let mut mesh = Mesh::new("LGl");
    let loser = mesh.pay(WALLET, SHOP, 70);
    mesh.step();
    let rival = mesh.town.send(WALLET, SHOP, 71);
    (0..2500).for_each(|_| _ = mesh.town.send(WALLET, CUSTOMER, 1));
    mesh.town.anchor();
    mesh.publish();
    mesh.chain(&[LEDGER, GATEWAY, WALLET]);
    mesh.within(60, |mesh| mesh.is_final(WALLET, &rival));
    mesh.within(60, |mesh| mesh[WALLET].payment(&loser).is_some_and(|it| it.verdict == Verdict::Lost && it.is_final));
}

/// Her receive is among the blocks that she gets back, and names the send before the gap has told her what that says.
#[test]
fn a_retry_of_a_payment_to_herself_is_recognised() {
    for later_blocks in [62, 63, 64] {
        println!("{later_blocks} later blocks");
        let mut mesh = Mesh::new("LGl");
        mesh.chain(&[LEDGER, GATEWAY, WALLET]);
        let order = mesh.order(WALLET, 5000);
        let send = mesh.submit(WALLET, &order).unwrap();
        mesh.within(10, |mesh| mesh.is_claimed(WALLET, &send));
        go_on(&mut mesh, later_blocks);
        mesh.lose_disk(WALLET);
        mesh.join(GATEWAY, WALLET);
        assert_retry_is_recognised(&mut mesh, &order, send);
    }
}

/// Her first receives come back before her leaf does, and each of those has her ask for a proof.
#[test]
fn pages_of_the_gap_do_not_wait_behind_the_proofs_of_old_payments() {
    let (mut mesh, relay, owner) = (Mesh::new("LGll"), 2, 3);
    (0..9000).for_each(|_| _ = mesh.town.pay(CUSTOMER, owner, 1));
    mesh.town.anchor();
    mesh.publish();
    mesh.lose_disk(owner);
    mesh.chain(&[LEDGER, GATEWAY, relay, owner]);
    mesh.within(60, |mesh| mesh[owner].may_sign());
}
