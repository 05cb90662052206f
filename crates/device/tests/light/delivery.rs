//! A block that a full node has witnessed does not wait for the batches of the circuits between that and the ledger.

use std::cell::Cell;
use std::rc::Rc;

use kestrel_device::Message;
use kestrel_lattice::BlockId;
use kestrel_light::{AccountFilter, Destination, Message as Light};
use kestrel_store::MemoryDisk;
use kestrel_sync::Peer;

use crate::rig::{LEDGER, Mesh};

const GATEWAY: usize = 1;
const OWNER: usize = 2;
const TRADER: usize = 3;
const WITNESS: usize = 4;
/// In the meshes that have no trader.
const OTHER_GATEWAY: usize = 3;
/// In the meshes whose witness is not on the trader's road.
const FAR_TRADER: usize = 5;

/// The witness is at the end of a road of these kinds of device, and trade has used up the early sessions of its circuits.
fn busy_road(owner: char, road: &str) -> Mesh {
    let mut mesh = Mesh::new(&format!("LG{owner}FF{road}"));
    let road = (WITNESS + 1..).take(road.len());
    mesh.chain(&Vec::from_iter([TRADER, WITNESS].into_iter().chain(road).chain([GATEWAY, LEDGER])));
    mesh.join(OWNER, WITNESS);
    mesh.wait(20);
    for _ in 0..40 {
        mesh.pay(TRADER, WITNESS, 1);
        mesh.wait(2);
    }
    mesh
}

#[test]
fn a_payer_who_loses_her_disk_and_comes_back_elsewhere_does_not_sign_over_what_a_full_node_has_witnessed() {
    for (owner, road) in [('F', "ll"), ('F', "Fll"), ('F', "lFl"), ('F', "lFFl"), ('l', "ll")] {
        for is_old in [false, true] {
            println!("{owner} behind {road}, old disk: {is_old}");
            let mut mesh = busy_road(owner, road);
            // A light wallet's own query may still be waiting for the answer to her last.
            mesh.meddle(|from, _, message| match message {
                Message::Light(Light::Query { .. }) if from == OWNER => Vec::new(),
                message => vec![message],
            });
            mesh[OWNER].sync().unwrap();
            let disk = if is_old { mesh.backup(OWNER) } else { Default::default() };
            let paid = mesh.pay(OWNER, WITNESS, 500);
            mesh.within(1, |mesh| mesh.is_saved(OWNER, &paid));
            mesh.start_from(OWNER, disk);
            mesh.stop_meddling();
            mesh.join(OWNER, GATEWAY);
            mesh.within(5, |mesh| mesh[LEDGER].lattice().find(&paid).is_some());
            mesh.within(60, |mesh| mesh[OWNER].may_sign());
            assert_eq!(mesh.pay(OWNER, GATEWAY, 7).seq, paid.seq + 1);
        }
    }
}

#[test]
fn nothing_is_sent_for_that_among_full_nodes_alone_or_for_a_light_payer_whose_query_has_left() {
    for (owner, road) in [('F', "FF"), ('l', "Fll")] {
        let (mut mesh, sent) = (busy_road(owner, road), Rc::new(Cell::new(0)));
        let counter = sent.clone();
        mesh.meddle(move |_, _, message| {
            let is_delivery = matches!(message, Message::Owner(kestrel_wallet::Message::Witnessed(_)));
            counter.set(counter.get() + u32::from(is_delivery));
            vec![message]
        });
        // The payee is not behind the circuit, since its receive would be sent ahead.
        let paid = mesh.pay(OWNER, GATEWAY, 500);
        mesh.within(5, |mesh| mesh[LEDGER].lattice().find(&paid).is_some());
        mesh.throughout(10, |_| sent.get() == 0);
    }
}

/// A receive gets no receipt. She would claim the same payments again, in another order.
#[test]
fn nor_does_a_full_stall_sign_over_her_receives() {
    for (road, sales, pause) in [("ll", 3, 1), ("lFl", 3, 1), ("ll", 12, 0)] {
        println!("{sales} sales behind {road}");
        let mut mesh = busy_road('F', road);
        mesh[OWNER].sync().unwrap();
        let disk = mesh.backup(OWNER);
        let mut paid = Vec::new();
        for payer in [TRADER, WITNESS].into_iter().cycle().take(sales) {
            mesh.wait(pause);
            paid.push(mesh.pay(payer, OWNER, 5));
        }
        mesh.within(5, |mesh| paid.iter().all(|id| mesh.is_claimed(OWNER, id)));
        let last = mesh[OWNER].view().unwrap().head().unwrap();
        mesh.within(5, |mesh| mesh[WITNESS].lattice().find(&last).is_some());
        mesh.start_from(OWNER, disk);
        mesh.join(OWNER, GATEWAY);
        mesh.within(5, |mesh| mesh[LEDGER].lattice().find(&last).is_some());
        mesh.within(60, |mesh| mesh[OWNER].may_sign());
        assert_eq!(mesh.pay(OWNER, GATEWAY, 7).seq, last.seq + 1);
    }
}

/// Her block waits its turn behind those of all the others.
#[test]
fn nor_does_a_payer_behind_a_crowd_of_others() {
    const CROWD: usize = 128;
    let (relays, first) = ([WITNESS + 1, WITNESS + 2], WITNESS + 3);
    let mut mesh = Mesh::new(&format!("LGFFFll{}", "F".repeat(CROWD)));
    mesh.chain(&[TRADER, WITNESS, relays[0], relays[1], GATEWAY, LEDGER]);
    (first..first + CROWD).chain([OWNER]).for_each(|payer| mesh.join(payer, WITNESS));
    mesh.wait(20);
    let mut traded = Vec::new();
    for _ in 0..40 {
        traded.push(mesh.pay(WITNESS, mesh.town.heads.len() - 1, 1));
        mesh.wait(2);
    }
    mesh.within(60, |mesh| traded.iter().all(|id| mesh[LEDGER].lattice().find(id).is_some()));
    mesh[OWNER].sync().unwrap();
    let disk = mesh.backup(OWNER);
    let crowd = Vec::from_iter((first..first + CROWD).map(|payer| (payer, mesh.pay(payer, TRADER, 1))));
    mesh.within(2, |mesh| crowd.iter().all(|(payer, id)| mesh.is_saved(*payer, id)));
    let paid = mesh.pay(OWNER, WITNESS, 500);
    mesh.within(1, |mesh| mesh.is_saved(OWNER, &paid));
    mesh.start_from(OWNER, disk);
    mesh.join(OWNER, GATEWAY);
    mesh.within(60, |mesh| mesh[OWNER].may_sign());
    assert!(mesh.pay(OWNER, GATEWAY, 7).seq > paid.seq, "she has signed over her saved payment");
}

/// The ledger has two gateways, 1 and 3. The witness is at the end of a road from the first, with a crowd and the owner around it.
/// Returns the crowd too.
fn crowded_road(owner: char, road: &str, crowd: usize) -> (Mesh, std::ops::Range<usize>) {
    let first = WITNESS + 1 + road.len();
    let mut mesh = Mesh::new(&format!("LG{owner}GF{road}{}", "F".repeat(crowd)));
    mesh.chain(&Vec::from_iter((WITNESS..first).chain([GATEWAY, LEDGER, OTHER_GATEWAY])));
    (first..first + crowd).chain([OWNER]).for_each(|payer| mesh.join(payer, WITNESS));
    mesh.wait(20);
    let mut traded = Vec::new();
    for _ in 0..40 {
        traded.push(mesh.pay(WITNESS, mesh.town.heads.len() - 1, 1));
        mesh.wait(2);
    }
    mesh.within(120, |mesh| traded.iter().all(|id| mesh[LEDGER].lattice().find(id).is_some()));
    (mesh, first..first + crowd)
}

/// So many of the crowd pay before her, and so many after. She then starts on an old disk beside the other gateway.
fn pay_in_crowd(owner: char, road: &str, before: usize, after: usize) {
    let (mut mesh, mut crowd) = crowded_road(owner, road, before + after);
    mesh.meddle(|from, _, message| match message {
        Message::Light(Light::Query { .. }) if from == OWNER => Vec::new(),
        message => vec![message],
    });
    mesh[OWNER].sync().unwrap();
    let disk = mesh.backup(OWNER);
    let nobody = mesh.town.heads.len() - 1;
    let earlier = Vec::from_iter(crowd.by_ref().take(before).map(|payer| (payer, mesh.pay(payer, nobody, 1))));
    mesh.within(2, |mesh| earlier.iter().all(|(payer, id)| mesh.is_saved(*payer, id)));
    let paid = mesh.pay(OWNER, WITNESS, 500);
    mesh.within(1, |mesh| mesh.is_saved(OWNER, &paid));
    crowd.for_each(|payer| _ = mesh.pay(payer, nobody, 1));
    mesh.start_from(OWNER, disk);
    mesh.stop_meddling();
    mesh.join(OWNER, OTHER_GATEWAY);
    mesh.within(125, |mesh| mesh[OWNER].may_sign());
    assert_eq!(mesh.pay(OWNER, GATEWAY, 7).seq, paid.seq + 1, "she has signed over her saved payment");
}

#[test]
fn nor_does_a_light_payer_who_comes_back_at_another_gateway() {
    pay_in_crowd('l', "Fll", 144, 0);
}

#[test]
fn nor_does_a_payer_behind_a_crowd_and_two_circuits() {
    pay_in_crowd('F', "lFl", 144, 0);
}

#[test]
fn nor_does_a_payer_whom_the_crowd_has_pushed_out_of_the_queue() {
    pay_in_crowd('F', "ll", 24, 264);
}

/// A full witness with no links but to the owner, and a busy road of these kinds of device from a trader to the first gateway.
/// The owner makes so many payments. Returns her disk from before them, and the last.
fn pay_beside_cut_off_witness(road: &str, payments: usize) -> (Mesh, MemoryDisk, BlockId) {
    let mut mesh = Mesh::new(&format!("LGFGFF{road}"));
    mesh.chain(&Vec::from_iter((FAR_TRADER..=FAR_TRADER + road.len()).chain([GATEWAY, LEDGER, OTHER_GATEWAY])));
    mesh.join(OWNER, WITNESS);
    mesh.wait(20);
    mesh[OWNER].sync().unwrap();
    let disk = mesh.backup(OWNER);
    let paid = (0..payments).map(|_| mesh.pay(OWNER, GATEWAY, 5)).last().unwrap();
    mesh.within(2, |mesh| mesh.is_saved(OWNER, &paid));
    mesh.cut_off(OWNER);
    (mesh, disk, paid)
}

/// Uses up the early sessions of the circuits on the trader's road. A batch has just left.
fn trade(mesh: &mut Mesh) {
    let (mut last, nobody) = (None, mesh.town.heads.len() - 1);
    for _ in 0..80 {
        last = Some(mesh.pay(FAR_TRADER, nobody, 1));
        mesh.wait(2);
    }
    mesh.within(120, |mesh| mesh[LEDGER].lattice().find(&last.unwrap()).is_some());
}

#[track_caller]
fn assert_next_payment_follows(mesh: &mut Mesh, paid: BlockId) {
    mesh.within(125, |mesh| mesh[OWNER].may_sign());
    assert_eq!(mesh.pay(OWNER, GATEWAY, 7).seq, paid.seq + 1, "she has signed over her saved payment");
}

/// The witness then joins the road at the trader, or opens a circuit to a full node that has a circuit of its own.
#[test]
fn nor_does_a_payer_whose_witness_gets_a_route_minutes_after_its_receipt() {
    for (road, joined, payments) in [("ll", 0, 1), ("ll", 0, 50), ("lFl", 0, 3), ("lFl", 1, 3)] {
        for has_long_run in [false, true] {
            println!("{payments} payments, joining {road} at {joined}, she started long before: {has_long_run}");
            let (mut mesh, disk, paid) = pay_beside_cut_off_witness(road, payments);
            mesh.start_from(OWNER, disk);
            if has_long_run {
                mesh.join(OWNER, OTHER_GATEWAY);
            }
            trade(&mut mesh);
            mesh.join(WITNESS, FAR_TRADER + joined);
            if has_long_run {
                mesh.wait(6);
            } else {
                mesh.join(OWNER, OTHER_GATEWAY);
            }
            assert_next_payment_follows(&mut mesh, paid);
        }
    }
}

/// The witness's circuit takes 20 s to open, while all else on its road is prompt.
#[test]
fn nor_does_a_payer_whose_witness_is_still_opening_its_circuit() {
    let (mut mesh, disk, paid) = pay_beside_cut_off_witness("ll", 1);
    let is_open = Rc::new(Cell::new(false));
    let passes = is_open.clone();
    mesh.meddle(move |from, _, message| match message {
        Message::Light(Light::Circuit(..)) if from == WITNESS && !passes.get() => Vec::new(),
        message => vec![message],
    });
    mesh.join(WITNESS, FAR_TRADER + 1);
    mesh.start_from(OWNER, disk);
    mesh.join(OWNER, OTHER_GATEWAY);
    mesh.wait(20);
    is_open.set(true);
    assert_next_payment_follows(&mut mesh, paid);
}

/// The block has been sent ahead to a full node that then dies.
#[test]
fn nor_does_a_payer_whose_witness_has_to_change_its_road() {
    const DOOMED: usize = FAR_TRADER + 3;
    let mut mesh = Mesh::new("LGFGFFllFl");
    mesh.chain(&[FAR_TRADER, FAR_TRADER + 1, FAR_TRADER + 2, GATEWAY, LEDGER, OTHER_GATEWAY]);
    mesh.chain(&[OWNER, WITNESS, DOOMED, DOOMED + 1, GATEWAY]);
    mesh.wait(20);
    trade(&mut mesh);
    mesh[OWNER].sync().unwrap();
    let disk = mesh.backup(OWNER);
    mesh.meddle(|from, to, message| if (from, to) == (DOOMED, DOOMED + 1) { Vec::new() } else { vec![message] });
    let paid = mesh.pay(OWNER, GATEWAY, 5);
    mesh.wait(2);
    assert!(mesh.is_saved(OWNER, &paid));
    mesh.cut_off(DOOMED);
    mesh.join(WITNESS, FAR_TRADER);
    mesh.start_from(OWNER, disk);
    mesh.join(OWNER, OTHER_GATEWAY);
    assert_next_payment_follows(&mut mesh, paid);
}

#[test]
fn nor_does_a_payer_whose_witness_has_restarted() {
    let (mut mesh, disk, paid) = pay_beside_cut_off_witness("lFl", 1);
    mesh.cut_power(WITNESS);
    trade(&mut mesh);
    mesh.join(WITNESS, FAR_TRADER);
    mesh.start_from(OWNER, disk);
    mesh.join(OWNER, OTHER_GATEWAY);
    assert_next_payment_follows(&mut mesh, paid);
}

/// After her, so many light wallets pay beside the witness while it is cut off, and take their own payments to the gateway.
/// The witness then gets a route.
fn pay_before_crowd_beside_cut_off_witness(crowd: usize) {
    let first = FAR_TRADER + 3;
    let mut mesh = Mesh::new(&format!("LGFGFFll{}", "l".repeat(crowd)));
    mesh.chain(&[FAR_TRADER, FAR_TRADER + 1, FAR_TRADER + 2, GATEWAY, LEDGER, OTHER_GATEWAY]);
    (first..first + crowd).chain([OWNER]).for_each(|payer| mesh.join(payer, WITNESS));
    mesh.wait(20);
    mesh[OWNER].sync().unwrap();
    let (disk, nobody) = (mesh.backup(OWNER), mesh.town.heads.len() - 1);
    let paid = mesh.pay(OWNER, GATEWAY, 5);
    mesh.within(2, |mesh| mesh.is_saved(OWNER, &paid));
    mesh.start_from(OWNER, disk);
    let later = Vec::from_iter((first..first + crowd).map(|payer| (payer, mesh.pay(payer, nobody, 1))));
    mesh.within(2, |mesh| later.iter().all(|(payer, id)| mesh.is_saved(*payer, id)));
    for (payer, _) in &later {
        mesh.cut_off(*payer);
        mesh.join(*payer, GATEWAY);
    }
    mesh.within(60, |mesh| later.iter().all(|(_, id)| mesh.is_final(FAR_TRADER, id)));
    (first..first + crowd).for_each(|payer| mesh.cut_off(payer));
    trade(&mut mesh);
    mesh.join(WITNESS, FAR_TRADER);
    mesh.join(OWNER, OTHER_GATEWAY);
    assert_next_payment_follows(&mut mesh, paid);
}

#[test]
fn nor_does_a_payer_whose_cut_off_witness_has_255_other_payers() {
    pay_before_crowd_beside_cut_off_witness(255);
}

/// The witness remembers 256 accounts, so her block is neither sent ahead nor announced.
#[test]
#[should_panic(expected = "she has signed over her saved payment")]
fn nor_does_one_whose_cut_off_witness_has_more() {
    pay_before_crowd_beside_cut_off_witness(256);
}

/// Her gateway answers her itself, since it has passed on all the head queries that it may.
#[test]
#[should_panic(expected = "she has signed over her saved payment")]
fn nor_does_a_payer_who_starts_with_many_others_at_another_gateway() {
    const STARTERS: usize = 24;
    let (mut mesh, mut crowd) = crowded_road('F', "ll", 200 + STARTERS);
    let starters = Vec::from_iter(crowd.by_ref().take(STARTERS));
    starters.iter().for_each(|phone| mesh.cut_power(*phone));
    mesh[OWNER].sync().unwrap();
    let (disk, nobody) = (mesh.backup(OWNER), mesh.town.heads.len() - 1);
    let earlier = Vec::from_iter(crowd.map(|payer| (payer, mesh.pay(payer, nobody, 1))));
    mesh.within(2, |mesh| earlier.iter().all(|(payer, id)| mesh.is_saved(*payer, id)));
    let paid = mesh.pay(OWNER, WITNESS, 500);
    mesh.within(1, |mesh| mesh.is_saved(OWNER, &paid));
    mesh.start_from(OWNER, disk);
    starters.iter().for_each(|phone| mesh.join(*phone, OTHER_GATEWAY));
    (0..10).for_each(|_| mesh.step());
    mesh.join(OWNER, OTHER_GATEWAY);
    assert_next_payment_follows(&mut mesh, paid);
}

/// Runs until the owner may sign. Meanwhile a full node tells the gateway, for so many seconds, that these accounts' blocks wait.
/// Returns the seconds that she has waited, and how many announcements have reached the ledger.
fn start_beside_liar(accounts: &[u8], seconds: u64, is_wiped: bool) -> (u64, u64) {
    let (mut mesh, announced) = (Mesh::new("LGlGF"), Rc::new(Cell::new(0)));
    let counter = announced.clone();
    mesh.meddle(move |_, to, message| {
        counter.set(counter.get() + u64::from(to == LEDGER && matches!(message, Message::Optional { .. })));
        vec![message]
    });
    mesh.chain(&[GATEWAY, LEDGER, OTHER_GATEWAY]);
    let (link, key) = (Peer(1 << 20), mesh[WITNESS].identity().key.public());
    mesh[GATEWAY].link_up(link, key);
    mesh.wait(5);
    if is_wiped {
        mesh.lose_disk(OWNER);
    } else {
        mesh.cut_power(OWNER);
    }
    mesh.join(OWNER, OTHER_GATEWAY);
    let lie = Message::Optional { kind: Message::WAITING_BLOCKS, body: accounts.to_vec() }.encode();
    mesh.within(125, |mesh| {
        if mesh.uptime(OWNER).as_secs() < seconds {
            let now = mesh.uptime(GATEWAY);
            mesh[GATEWAY].receive(link, &lie, now);
        }
        mesh[OWNER].may_sign()
    });
    assert_eq!(mesh.route(OWNER), Some((Destination::Ledger, 2)));
    let paid = mesh.pay(OWNER, GATEWAY, 7);
    let waited = mesh.uptime(OWNER).as_secs();
    mesh.within(5, |mesh| mesh.is_final(OWNER, &paid));
    (waited, announced.get())
}

#[test]
fn a_false_announcement_of_waiting_blocks_holds_up_a_start_no_longer_than_any_hearsay() {
    for is_wiped in [false, true] {
        let (waited, announced) = start_beside_liar(&[0xff; 256], 1000, is_wiped);
        assert_eq!(waited, 120);
        assert!(announced <= 2 * (waited + 1), "{announced} announcements");
    }
}

#[test]
fn the_wait_ends_soon_after_the_announcements_and_is_only_for_the_accounts_in_them() {
    let (waited, _) = start_beside_liar(&[0xff; 256], 5, false);
    assert!((15..=26).contains(&waited), "{waited} s");

    let mesh = Mesh::new("LGlGF");
    let mut others = AccountFilter::default();
    [GATEWAY, OTHER_GATEWAY, WITNESS].iter().for_each(|node| others.insert(&mesh.address(*node)));
    assert_eq!(start_beside_liar(others.as_bytes(), 1000, false).0, 6);
    assert_eq!(start_beside_liar(&[0xff; 7], 1000, false), (6, 0));
}
