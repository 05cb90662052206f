//! Every answer is right or withheld, and none is withheld for good, whatever relays and strangers do.

use std::time::Duration;

use kestrel_device::{Lookup, Message};
use kestrel_lattice::fixture::send;
use kestrel_lattice::{BlockId, Verdict};
use kestrel_light::Message as Light;
use kestrel_proof::Judgement;
use kestrel_sync::{Config, gossip};

use super::floor::{Routes, spoil};
use super::ledger_key::replace_ledger_with_repeats;
use crate::rig::{LEDGER, Mesh};

const GATEWAY: usize = 1;
const WALKER: usize = 2;
const OWNER: usize = 3;
const STALL: usize = 4;
const NO_DEVICE: usize = 5;

/// The walker brings a newer root to the owner and the stall, who have restarted. Returns their earlier payment.
fn restart_village_after_newer_root(mesh: &mut Mesh) -> BlockId {
    mesh.join(OWNER, STALL);
    let paid = mesh.pay(OWNER, STALL, 7);
    mesh.chain(&[LEDGER, GATEWAY, WALKER]);
    let far = mesh.pay(WALKER, NO_DEVICE, 1);
    mesh.within(10, |mesh| mesh.is_final(WALKER, &far));
    mesh.cut_off(WALKER);
    mesh.wait(20);
    mesh.chain(&[OWNER, WALKER, STALL]);
    mesh.wait(20);
    assert_eq!(mesh[OWNER].state_root(), mesh[WALKER].state_root());
    for node in [OWNER, STALL] {
        assert!(mesh[node].keep_all());
        mesh.cut_power(node);
    }
    paid
}

#[test]
fn a_village_with_a_kiosk_shows_everything_after_a_newer_root_and_a_restart() {
    for kinds in ["LGlFG", "LGllG", "LGlFF"] {
        println!("{kinds}");
        let mut mesh = Mesh::new(kinds);
        let paid = restart_village_after_newer_root(&mut mesh);
        mesh.join(OWNER, STALL);
        mesh.within(130, |mesh| mesh[OWNER].has_compared() && mesh[OWNER].may_show_provisional(&paid));
    }
}

#[test]
fn a_neighbour_that_only_claims_later_checkpoints_does_not_withhold_a_balance_for_good() {
    for lies in [false, true] {
        println!("lies: {lies}");
        let mut mesh = Mesh::new("LGlFF");
        let paid = restart_village_after_newer_root(&mut mesh);
        mesh.redials = true;
        mesh.meddle(move |from, _, message| match message {
            Message::Gossip(gossip::Message::Tip { hash, .. }) if lies && from == STALL => {
                vec![gossip::Message::Tip { number: 1000, hash }.into()]
            }
            _ => vec![message],
        });
        mesh.chain(&[WALKER, OWNER, STALL]);
        mesh.wait(30);
        assert!(mesh[OWNER].state_root().unwrap().number > mesh[OWNER].lattice().last_checkpoint().0);
        let shows_all = |mesh: &mut Mesh| mesh[OWNER].has_compared() && mesh[OWNER].may_show_provisional(&paid);
        mesh.within(if lies { 1800 } else { 0 }, shows_all);
        mesh.cut_off(STALL);
        mesh.join(OWNER, STALL);
        mesh.throughout(60, shows_all);
    }
}

/// She has seen a payment become final, and restarts from a disk on which it is not.
#[test]
fn an_old_disk_takes_nothing_back_while_a_relay_drops_the_queries_for_proofs() {
    for (drops, is_incoming, has_floor) in
        [(false, true, true), (true, false, true), (true, true, true), (true, false, false), (true, true, false)]
    {
        println!("drops: {drops}, incoming: {is_incoming}, floor: {has_floor}");
        let mut mesh = Mesh::new("LGlll");
        mesh.join(OWNER, STALL);
        let paid = if is_incoming { mesh.pay(STALL, OWNER, 7) } else { mesh.pay(OWNER, STALL, 7) };
        mesh.wait(2);
        assert!(mesh[OWNER].keep_all());
        let old = mesh.backup(OWNER);
        mesh.chain(&[LEDGER, GATEWAY, OWNER]);
        mesh.within(10, |mesh| mesh.is_final(OWNER, &paid));
        (0..100).for_each(|_| _ = mesh.pay(OWNER, NO_DEVICE, 1));
        mesh.join(GATEWAY, WALKER);
        mesh.wait(10);
        mesh.start_from(OWNER, old);
        mesh.meddle(move |from, _, message| match &message {
            _ if !drops || from != OWNER => vec![message],
            Message::Light(Light::Query { query, .. }) if !query.question.wants().is_empty() => Vec::new(),
            Message::Light(Light::FloodedQuery(_)) if !has_floor => Vec::new(),
            _ => vec![message],
        });
        mesh.join(WALKER, OWNER);
        mesh.throughout(900, |mesh| mesh.is_final(OWNER, &paid) || !mesh[OWNER].may_show_provisional(&paid));
        assert!(!has_floor || mesh.is_final(OWNER, &paid) && mesh[OWNER].has_compared());
    }
}

/// The payment has lost, and she has not claimed it, so her own leaf says nothing of it.
#[test]
fn an_old_disk_does_not_show_as_provisional_what_a_certified_node_calls_final() {
    for drops in [false, true] {
        println!("drops: {drops}");
        let mut mesh = Mesh::new("LGlll");
        mesh.cut_power(OWNER);
        mesh.join(OWNER, STALL);
        let paid = mesh.pay(STALL, OWNER, 7);
        mesh.within(2, |mesh| mesh.is_applied(OWNER, &paid));
        mesh.cut_off(STALL);
        assert!(mesh[OWNER].keep_all() && !mesh.is_claimed(OWNER, &paid));
        let old = mesh.backup(OWNER);
        mesh.town.send(STALL, NO_DEVICE, 1);
        mesh.town.anchor();
        mesh.publish();
        mesh.chain(&[LEDGER, GATEWAY, OWNER]);
        mesh.within(30, |mesh| mesh[OWNER].payment(&paid) == Some(Judgement::DEAD));
        mesh.join(GATEWAY, WALKER);
        mesh.wait(10);
        mesh.start_from(OWNER, old);
        mesh.meddle(move |from, _, message| match &message {
            _ if !drops || from != OWNER => vec![message],
            Message::Light(Light::Query { query, .. }) if !query.question.wants().is_empty() => Vec::new(),
            _ => vec![message],
        });
        mesh.join(WALKER, OWNER);
        mesh.throughout(900, |mesh| {
            mesh[OWNER].payment(&paid) == Some(Judgement::DEAD) || !mesh[OWNER].may_show_provisional(&paid)
        });
        assert!(mesh[OWNER].has_compared());
    }
}

/// The same payment is reopened by a new ledger key, and she restarts at some moment while it is being judged again.
#[test]
fn a_restart_after_a_new_ledger_key_takes_back_no_rejection() {
    for (steps, compacts) in (0..12).flat_map(|steps| [(steps, false), (steps, true)]) {
        println!("{steps} steps, compacts: {compacts}");
        let mut mesh = Mesh::new("LGlll");
        if compacts {
            mesh.configure(OWNER, Config { light_slack_bytes: 0, light_carried_bytes: 0, ..Config::DEFAULT });
        }
        mesh.cut_power(OWNER);
        mesh.join(OWNER, STALL);
        let paid = mesh.pay(STALL, OWNER, 7);
        mesh.within(2, |mesh| mesh.is_applied(OWNER, &paid));
        mesh.cut_off(STALL);
        mesh.lose_disk(STALL);
        let rival = mesh.town.sign(STALL, send(mesh.address(NO_DEVICE), 1));
        mesh.publish();
        mesh.join(LEDGER, GATEWAY);
        mesh.within(10, |mesh| mesh.is_final(GATEWAY, &rival));
        mesh.join(GATEWAY, OWNER);
        mesh.within(30, |mesh| mesh[OWNER].payment(&paid) == Some(Judgement::DEAD));
        let takes_nothing_back = |mesh: &mut Mesh| {
            mesh[OWNER].payment(&paid) == Some(Judgement::DEAD) || !mesh[OWNER].may_show_provisional(&paid)
        };
        mesh.cut_off(OWNER);
        replace_ledger_with_repeats(&mut mesh, 1);
        mesh.within(10, |mesh| mesh.is_final(LEDGER, &rival));
        mesh.join(LEDGER, GATEWAY);
        mesh.wait(10);
        mesh.join(GATEWAY, OWNER);
        for _ in 0..steps {
            mesh.step();
            assert!(takes_nothing_back(&mut mesh));
        }
        assert!(mesh[OWNER].keep_all());
        mesh.cut_power(OWNER);
        mesh.join(WALKER, OWNER);
        mesh.throughout(60, takes_nothing_back);
        mesh.join(GATEWAY, OWNER);
        mesh.within(30, |mesh| mesh[OWNER].payment(&paid) == Some(Judgement::DEAD) && mesh[OWNER].has_compared());
    }
}

/// The walker goes to the gateway and back, so many times.
fn walk(mesh: &mut Mesh, trips: usize) {
    for _ in 0..trips {
        mesh.join(GATEWAY, WALKER);
        mesh.wait(60);
        mesh.cut_off(WALKER);
        mesh.wait(20);
        mesh.chain(&[OWNER, WALKER, STALL]);
        mesh.wait(200);
        mesh.cut_off(WALKER);
    }
}

/// Light wallets with no kiosk wait for a certified node, until their owners overrule that.
#[test]
fn a_village_trades_and_shows_balances_after_a_walker_has_brought_a_new_ledger_key() {
    for kinds in ["LGlFF", "LGllG", "LGlll"] {
        for (repeats, restarts) in [(0, false), (0, true), (1, false), (1, true)] {
            println!("{kinds}, {repeats} repeats, restarts: {restarts}");
            let mut mesh = Mesh::new(kinds);
            // The new key voids the checkpoint of the first payment, and the second has not left the village.
            mesh.chain(&[LEDGER, GATEWAY, OWNER, STALL]);
            let voided = mesh.pay(OWNER, STALL, 1);
            mesh.wait(10);
            assert!(mesh.is_final(STALL, &voided));
            mesh.cut(GATEWAY, OWNER);
            mesh.wait(20);
            mesh.pay(OWNER, STALL, 2);
            mesh.wait(2);
            replace_ledger_with_repeats(&mut mesh, repeats);
            mesh.join(LEDGER, GATEWAY);
            mesh.wait(10);
            mesh.pay(GATEWAY, NO_DEVICE, 1);
            walk(&mut mesh, 3);
            if kinds == "LGlll" {
                for node in [OWNER, STALL] {
                    assert!(!mesh[node].may_sign() && mesh[node].can_overrule());
                    assert!(mesh[node].overrule_wait().unwrap() && !mesh[node].overrule_wait().unwrap());
                }
                walk(&mut mesh, 1);
            }
            if restarts {
                for node in [OWNER, STALL] {
                    assert!(mesh[node].keep_all());
                    mesh.cut_power(node);
                }
                mesh.join(OWNER, STALL);
            }
            mesh.within(130, |mesh| [OWNER, STALL].iter().all(|it| mesh[*it].may_sign() && mesh[*it].has_compared()));
            let new = mesh.pay(OWNER, STALL, 3);
            mesh.within(30, |mesh| mesh.is_applied(STALL, &new) && mesh[STALL].may_show_provisional(&new));
        }
    }
}

/// Settled blocks reach a restored full node without their signatures.
#[test]
fn a_restored_full_node_whose_last_block_stands_may_sign_while_the_repeats_are_far_away() {
    for is_restored in [false, true] {
        println!("restored: {is_restored}");
        let mut mesh = Mesh::new("LGlFF");
        (0..2000).for_each(|_| _ = mesh.town.send(OWNER, NO_DEVICE, 1));
        mesh.town.anchor();
        mesh.publish();
        if is_restored {
            mesh.lose_disk(OWNER);
        }
        mesh.chain(&[LEDGER, GATEWAY, OWNER, STALL]);
        mesh.wait(30);
        assert!(mesh[OWNER].may_sign());
        mesh.cut(GATEWAY, OWNER);
        replace_ledger_with_repeats(&mut mesh, 1);
        mesh.join(LEDGER, GATEWAY);
        walk(&mut mesh, 1);
        assert!(mesh[OWNER].network().handover().is_some());
        mesh.within(300, |mesh| mesh[OWNER].may_sign());
    }
}

/// The owner's history has forgotten the payment that this returns.
fn forget_a_payment(mesh: &mut Mesh, later: usize) -> BlockId {
    mesh.configure(OWNER, Config { light_history: 8, ..Config::DEFAULT });
    let sends = Vec::from_iter((0..20).map(|_| mesh.town.send(NO_DEVICE, OWNER, 1)));
    mesh.publish();
    mesh.chain(&[LEDGER, GATEWAY, WALKER, OWNER]);
    mesh.wait(120);
    (0..later).for_each(|_| _ = mesh.town.send(NO_DEVICE, OWNER, 1));
    mesh.publish();
    mesh.wait(300);
    *sends.iter().find(|send| mesh[OWNER].payment(send).is_none()).unwrap()
}

const SETTLED: Lookup = Lookup::Found(Judgement { verdict: Verdict::Applied, moved: 1, is_final: true });

#[track_caller]
fn assert_found(mesh: &mut Mesh, seconds: u64, send: &BlockId) {
    let began = mesh.now;
    mesh.within(seconds, |mesh| mesh[OWNER].look_up_payment(send) != Lookup::Pending);
    assert_eq!(mesh[OWNER].look_up_payment(send), SETTLED);
    println!("found after {:?}", mesh.now - began);
}

#[test]
fn a_look_up_ends_whatever_the_routes() {
    for routes in [Routes::Off, Routes::BlackHole, Routes::Random, Routes::NoProofs] {
        println!("{routes:?}");
        let mut mesh = Mesh::new("LGlll");
        let forgotten = forget_a_payment(&mut mesh, 2500);
        spoil(&mut mesh, NO_DEVICE, routes, 0);
        mesh.cut_off(OWNER);
        mesh.join(WALKER, OWNER);
        assert_found(&mut mesh, 600, &forgotten);
    }
}

#[test]
fn a_look_up_ends_on_a_slow_route_while_the_owner_trades() {
    for (delay, pause) in [(0, 20), (5, 20), (5, 5), (15, 20)] {
        println!("delay {delay}, pause {pause}");
        let mut mesh = Mesh::new("LGlll");
        let forgotten = forget_a_payment(&mut mesh, 0);
        mesh.delay(WALKER, OWNER, Duration::from_secs(delay));
        mesh.join(OWNER, STALL);
        let began = mesh.now;
        loop {
            mesh.pay(OWNER, STALL, 1);
            mesh.wait(pause);
            if mesh[OWNER].look_up_payment(&forgotten) == SETTLED {
                break;
            }
            assert!(mesh.now < began + Duration::from_secs(900), "the look-up is starved");
        }
        println!("found after {:?}", mesh.now - began);
    }
}

#[test]
fn a_client_s_endless_look_ups_do_not_hold_up_a_payment() {
    let mut mesh = Mesh::new("LGlll");
    let forgotten = forget_a_payment(&mut mesh, 0);
    let mut seq = 1000;
    let mut ask = |mesh: &mut Mesh| {
        for _ in 0..20 {
            seq += 1;
            mesh[OWNER].look_up_payment(&BlockId { seq, ..forgotten });
        }
        true
    };
    mesh.throughout(60, &mut ask);
    let paid = mesh.pay(OWNER, GATEWAY, 1);
    mesh.within(5, |mesh| ask(mesh) && mesh.is_final(OWNER, &paid));
    let income = mesh.pay(GATEWAY, OWNER, 1);
    mesh.within(10, |mesh| ask(mesh) && mesh.is_final(OWNER, &income));
    assert_found(&mut mesh, 60, &forgotten);
}
