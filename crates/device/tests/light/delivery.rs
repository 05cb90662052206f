//! A block that a full node has witnessed crosses the circuits to the ledger before its payer, on an old disk, can sign over it.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use kestrel_device::{Lane, Message};
use kestrel_lattice::BlockId;
use kestrel_light::Message as Light;
use kestrel_store::MemoryDisk;

use crate::rig::{LEDGER, Mesh};

const GATEWAY: usize = 1;
const OWNER: usize = 2;
const TRADER: usize = 3;
const WITNESS: usize = 4;
/// In the meshes that have no trader.
const OTHER_GATEWAY: usize = 3;
/// In the meshes whose witness is not on the trader's road.
const FAR_TRADER: usize = 5;

/// The witness is at the end of a road of these kinds of device, whose circuits are busy with trade.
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
            mesh.drop_routed_queries_from(OWNER);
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
fn a_full_witness_whose_gossip_flows_sends_no_blocks_in_a_query() {
    for (owner, road) in [('F', "FF"), ('l', "Fll"), ('F', "ll"), ('l', "ll")] {
        let (mut mesh, sent) = (busy_road(owner, road), Rc::new(Cell::new(0)));
        let (counter, witness) = (sent.clone(), mesh.address(WITNESS));
        mesh.meddle(move |_, _, message| {
            let is_delivery = matches!(&message, Message::Light(Light::Query { query, .. })
                if query.question.asker == witness && !query.evidence.is_empty());
            counter.set(counter.get() + u32::from(is_delivery || matches!(message, Message::Expedited(_))));
            vec![message]
        });
        let paid = mesh.pay(OWNER, GATEWAY, 500);
        mesh.within(5, |mesh| mesh[LEDGER].lattice().find(&paid).is_some());
        mesh.throughout(10, |_| sent.get() == 0);
    }
}

/// A receive gets no receipt. She would claim the same payments again, in another order.
#[test]
fn a_full_stall_does_not_sign_over_her_receives() {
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
fn a_payer_behind_a_crowd_of_others_does_not_fork() {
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
    mesh.drop_routed_queries_from(OWNER);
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
fn a_light_payer_who_comes_back_at_another_gateway_does_not_fork() {
    pay_in_crowd('l', "Fll", 144, 0);
}

#[test]
fn a_payer_behind_a_crowd_and_two_circuits_does_not_fork() {
    pay_in_crowd('F', "lFl", 144, 0);
}

#[test]
fn a_payer_whom_the_crowd_has_pushed_out_of_the_queue_does_not_fork() {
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

/// Keeps the circuits on the trader's road busy for some minutes.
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
fn a_payer_whose_witness_gets_a_route_minutes_after_its_receipt_does_not_fork() {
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
fn a_payer_whose_witness_is_still_opening_its_circuit_does_not_fork() {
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

/// Until the returned flag is set, only the urgent lane moves towards the gateway.
fn jam_road(mesh: &mut Mesh) -> Rc<Cell<bool>> {
    let is_clear = Rc::new(Cell::new(false));
    let (passes, stuck) = (is_clear.clone(), RefCell::new(Vec::new()));
    mesh.meddle(move |from, to, message| {
        if to != GATEWAY || from == LEDGER || message.lane() == Lane::Urgent {
            return vec![message];
        }
        stuck.borrow_mut().push(message);
        if passes.get() { stuck.take() } else { Vec::new() }
    });
    is_clear
}

/// She starts on an old disk beside the other gateway, and the road clears a minute later.
fn come_back_during_jam(mesh: &mut Mesh, disk: MemoryDisk, is_clear: &Cell<bool>, paid: BlockId) {
    mesh.start_from(OWNER, disk);
    mesh.join(OWNER, OTHER_GATEWAY);
    mesh.throughout(60, |mesh| !mesh[OWNER].may_sign() || mesh[OWNER].view().unwrap().holds(&paid));
    is_clear.set(true);
    assert_next_payment_follows(mesh, paid);
}

#[test]
fn a_full_witness_behind_a_congested_road_stops_an_owner_on_an_old_disk() {
    for (owner, payments) in [('F', 1), ('l', 1), ('F', 400), ('l', 400)] {
        println!("{payments} payments by {owner}");
        let (mut mesh, _) = crowded_road(owner, "ll", 0);
        mesh[OWNER].sync().unwrap();
        let (disk, is_clear) = (mesh.backup(OWNER), jam_road(&mut mesh));
        let paid = (0..payments).map(|_| mesh.pay(OWNER, WITNESS, 5)).last().unwrap();
        mesh.within(2, |mesh| mesh.is_saved(OWNER, &paid));
        come_back_during_jam(&mut mesh, disk, &is_clear, paid);
    }
}

/// The witness has restarted, or has passed the blocks to another full node and gone. That node's circuit is slow to open.
#[test]
fn a_full_node_that_has_not_witnessed_a_block_stops_its_owner_while_its_circuit_opens() {
    for (holder, payments) in [(WITNESS, 1), (WITNESS, 400), (FAR_TRADER, 1), (FAR_TRADER, 3)] {
        println!("{payments} payments wait at {holder}");
        let (mut mesh, disk, paid) = pay_beside_cut_off_witness("ll", payments);
        mesh.cut_off(FAR_TRADER);
        if holder == WITNESS {
            mesh.cut_power(WITNESS);
        }
        mesh.join(WITNESS, FAR_TRADER);
        mesh.within(20, |mesh| mesh[FAR_TRADER].lattice().find(&paid).is_some());
        mesh.wait(10);
        mesh.cut_off(WITNESS);
        let is_clear = jam_road(&mut mesh);
        mesh.join(holder, FAR_TRADER + 1);
        come_back_during_jam(&mut mesh, disk, &is_clear, paid);
    }
}

/// The block has been gossiped to a full node that then dies.
#[test]
fn a_payer_whose_witness_has_to_change_its_road_does_not_fork() {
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
fn a_payer_whose_witness_has_restarted_does_not_fork() {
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
fn a_payer_whose_cut_off_witness_has_255_other_payers_does_not_fork() {
    pay_before_crowd_beside_cut_off_witness(255);
}

#[test]
fn a_payer_whose_cut_off_witness_has_256_other_payers_does_not_fork() {
    pay_before_crowd_beside_cut_off_witness(256);
}

/// Her gateway answers her itself, since it has passed on all the head queries that it may.
#[test]
fn a_payer_who_starts_with_many_others_at_another_gateway_does_not_fork() {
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
