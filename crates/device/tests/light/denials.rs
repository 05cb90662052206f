//! A wallet denies a payment only on evidence, and never because an answer is slow.

use std::time::Duration;

use kestrel_device::Lookup;
use kestrel_lattice::{BlockId, Body, Verdict};
use kestrel_proof::Judgement;
use kestrel_sync::Config;

use crate::rig::{BALANCE, LEDGER, Mesh};

const GATEWAY: usize = 1;
const WALLET: usize = 2;
/// This account has no device.
const STRANGER: usize = 3;

/// Whether a client would get 404.
fn denies(mesh: &mut Mesh, send: &BlockId) -> bool {
    mesh[WALLET].look_up_payment(send) == Lookup::Absent && mesh[WALLET].may_answer_look_ups()
}

fn join_by_slow_road(mesh: &mut Mesh) {
    mesh.delay(GATEWAY, WALLET, Duration::from_millis(1500));
    mesh.chain(&[LEDGER, GATEWAY, WALLET]);
}

fn lost_send(mesh: &mut Mesh, payer: usize, payee: usize) -> BlockId {
    let loser = mesh.town.send(payer, payee, 7);
    mesh.town.fork(payer, &loser, true);
    loser
}

#[test]
fn a_payee_denies_none_of_the_payments_that_her_leaf_hides_even_once_she_is_cut_off() {
    let mut mesh = Mesh::new("LGl");
    let sends = Vec::from_iter((0..600).map(|_| mesh.town.send(STRANGER, WALLET, 1)));
    mesh.publish();
    mesh.wait(5);
    join_by_slow_road(&mut mesh);
    mesh.within(60, |mesh| mesh.balance(WALLET) > BALANCE);
    let hidden = Vec::from_iter(sends.into_iter().filter(|send| mesh[WALLET].payment(send).is_none()));
    mesh.throughout(2, |mesh| !denies(mesh, hidden.last().unwrap()));

    mesh.cut_off(WALLET);
    mesh.wait(120);
    assert!(hidden.iter().any(|send| mesh[WALLET].payment(send).is_none()));
    assert!(!hidden.iter().any(|send| denies(&mut mesh, send)));
}

#[test]
fn silence_on_the_route_is_no_denial() {
    let mut mesh = Mesh::new("LGl");
    mesh.chain(&[LEDGER, GATEWAY, WALLET]);
    mesh.wait(10);
    mesh.deafen(WALLET);
    let send = mesh.town.send(STRANGER, WALLET, 7);
    let never_signed = BlockId { seq: 9, ..send };
    mesh.publish();
    mesh.throughout(100, |mesh| !denies(mesh, &send) && !denies(mesh, &never_signed));

    mesh.stop_meddling();
    mesh.within(130, |mesh| mesh.is_final(WALLET, &send) && denies(mesh, &never_signed));
}

#[test]
fn a_wallet_that_is_cut_off_denies_what_it_has_never_heard_of() {
    let mut mesh = Mesh::new("LGl");
    join_by_slow_road(&mut mesh);
    mesh.wait(10);
    let never_signed = BlockId { seq: 9, ..mesh.town.heads[STRANGER] };
    assert!(!denies(&mut mesh, &never_signed));
    mesh.cut_off(WALLET);
    mesh.within(15, |mesh| denies(mesh, &never_signed));
}

#[test]
fn a_restored_wallet_lists_rejected_payments_both_ways_and_never_denies_them() {
    for (later_blocks, asks) in [(0, false), (200, false), (200, true)] {
        let mut mesh = Mesh::new("LGl");
        let rejected = [lost_send(&mut mesh, WALLET, STRANGER), lost_send(&mut mesh, STRANGER, WALLET)];
        for _ in 0..later_blocks {
            mesh.town.send(WALLET, GATEWAY, 1);
        }
        mesh.publish();
        mesh.wait(5);
        mesh.lose_disk(WALLET);
        join_by_slow_road(&mut mesh);
        mesh.within(120, |mesh| {
            assert!(!asks || !rejected.iter().any(|send| denies(mesh, send)));
            rejected.iter().all(|send| mesh[WALLET].payment(send) == Some(Judgement::DEAD))
        });
        let never_signed = BlockId { hash: rejected[0].hash, ..rejected[1] };
        mesh.within(30, |mesh| denies(mesh, &never_signed));
        // A lost disk may have signed an id of her own account, and nobody in reach need know of it.
        let unheld = BlockId { hash: rejected[1].hash, ..rejected[0] };
        mesh.throughout(30, |mesh| !denies(mesh, &unheld));
    }
}

#[test]
fn a_payment_that_is_dead_on_arrival_is_listed_though_it_was_denied_before() {
    let mut mesh = Mesh::new("LGl");
    mesh.chain(&[LEDGER, GATEWAY, WALLET]);
    mesh.wait(10);
    let loser = lost_send(&mut mesh, STRANGER, WALLET);
    mesh.within(1, |mesh| denies(mesh, &loser));
    mesh.town.anchor();
    mesh.publish();
    mesh.within(10, |mesh| mesh[WALLET].payment(&loser) == Some(Judgement::DEAD));
}

#[test]
fn a_history_that_has_overflowed_lists_a_payment_that_was_rejected_while_she_was_away() {
    let mut mesh = Mesh::new("LGl");
    mesh.configure(WALLET, Config { light_history: 8, ..Config::DEFAULT });
    let loser = lost_send(&mut mesh, STRANGER, WALLET);
    let sends = Vec::from_iter((0..20).map(|_| mesh.town.send(GATEWAY, WALLET, 1)));
    for send in sends {
        mesh.town.sign(WALLET, Body::Receive { source: send });
    }
    mesh.town.anchor();
    mesh.publish();
    mesh.chain(&[LEDGER, GATEWAY, WALLET]);
    mesh.wait(120);
    mesh.within(5, |mesh| mesh[WALLET].look_up_payment(&loser) == Lookup::Found(Judgement::DEAD));
    assert!(mesh[WALLET].payment(&loser).is_some(), "her history lacks it");
}

#[test]
fn a_rejected_payment_that_the_history_has_forgotten_is_not_listed_again() {
    let mut mesh = Mesh::new("LGl");
    mesh.configure(WALLET, Config { light_history: 8, ..Config::DEFAULT });
    mesh.chain(&[LEDGER, GATEWAY, WALLET]);
    let loser = lost_send(&mut mesh, STRANGER, WALLET);
    mesh.town.anchor();
    mesh.publish();
    mesh.within(30, |mesh| mesh[WALLET].payment(&loser).is_some());
    for _ in 0..20 {
        mesh.town.send(STRANGER + 1, WALLET, 1);
    }
    mesh.publish();
    mesh.within(120, |mesh| mesh[WALLET].payment(&loser).is_none());

    let later = lost_send(&mut mesh, STRANGER, WALLET);
    mesh.town.anchor();
    mesh.publish();
    mesh.within(120, |mesh| mesh[WALLET].payment(&later).is_some());
    mesh.within(5, |mesh| mesh[WALLET].look_up_payment(&loser) == Lookup::Found(Judgement::DEAD));
    mesh.throughout(120, |mesh| mesh[WALLET].payment(&loser).is_none());
}

#[test]
fn a_history_that_has_overflowed_lists_a_rejected_payment_that_precedes_a_forgotten_one() {
    let mut mesh = Mesh::new("LGl");
    mesh.configure(WALLET, Config { light_history: 8, ..Config::DEFAULT });
    let loser = lost_send(&mut mesh, STRANGER, WALLET);
    mesh.town.anchor();
    let later = Vec::from_iter((0..20).map(|_| mesh.town.send(STRANGER, WALLET, 1)));
    for send in later {
        mesh.town.sign(WALLET, Body::Receive { source: send });
    }
    mesh.town.anchor();
    mesh.publish();
    mesh.chain(&[LEDGER, GATEWAY, WALLET]);
    mesh.within(120, |mesh| mesh[WALLET].payment(&loser) == Some(Judgement::DEAD));
}

/// She gets her receives back, and then asks for their sends at a kiosk that is behind. A client would be told that a
/// payment has left the history if a look-up found it, and the history did not list it.
#[test]
fn a_restored_wallet_whose_history_has_room_lists_a_payment_that_a_look_up_finds() {
    const KIOSK: usize = 3;
    let mut mesh = Mesh::new("LGlG");
    let send = mesh.town.send(KIOSK + 1, WALLET, 7);
    mesh.town.sign(WALLET, Body::Receive { source: send });
    mesh.town.anchor();
    [LEDGER, GATEWAY].into_iter().for_each(|node| mesh.publish_to(node));
    mesh.lose_disk(WALLET);
    mesh.chain(&[LEDGER, GATEWAY, WALLET]);
    mesh.within(30, |mesh| mesh[WALLET].light_wallet().unwrap().entries().count() > 0 && mesh[WALLET].is_caught_up());
    mesh.cut_off(WALLET);
    mesh.join(KIOSK, WALLET);
    mesh.wait(60);
    assert_eq!(mesh[WALLET].payment(&send), None);

    mesh.cut_off(WALLET);
    mesh.join(GATEWAY, WALLET);
    mesh.within(30, |mesh| matches!(mesh[WALLET].look_up_payment(&send), Lookup::Found(_)));
    assert!(mesh[WALLET].payment(&send).is_some(), "her history lacks it");
    assert!(!mesh[WALLET].light_wallet().unwrap().has_history_overflowed());
}

/// A whole village may be asked at once, and has one road to its node.
#[test]
fn a_hundred_wallets_behind_one_link_deny_a_stranger_s_payment_within_three_seconds() {
    let (mut mesh, hub, wallets) = (Mesh::new(&format!("LG{}", "l".repeat(101))), 2, 3..103);
    let send = mesh.town.send(103, 104, 7);
    mesh.town.anchor();
    mesh.publish();
    mesh.chain(&[LEDGER, 1, hub]);
    wallets.clone().for_each(|wallet| mesh.join(hub, wallet));
    mesh.wait(10);
    mesh.limit_rate(1, hub, 20_000);
    mesh.within(3, |mesh| {
        let answers = wallets.clone().map(|wallet| mesh[wallet].look_up_payment(&send));
        answers.filter(|answer| *answer == Lookup::Absent).count() == wallets.len()
    });
}

/// Her chain comes back from a neighbour, and says nothing of a payment that she never claimed.
#[test]
fn a_cut_off_old_disk_does_not_deny_a_rejected_income_that_it_had_shown() {
    let (neighbour, payer) = (3, 4);
    let mut mesh = Mesh::new("LGll");
    let old = mesh.backup(WALLET);
    mesh.join(WALLET, neighbour);
    let paid = mesh.pay(WALLET, neighbour, 1);
    mesh.within(10, |mesh| mesh.is_saved(WALLET, &paid));
    mesh.cut_off(WALLET);
    let loser = lost_send(&mut mesh, payer, WALLET);
    mesh.publish_to(GATEWAY);
    mesh.join(GATEWAY, WALLET);
    mesh.within(30, |mesh| matches!(mesh[WALLET].look_up_payment(&loser), Lookup::Found(_)));

    mesh.start_from(WALLET, old);
    mesh.join(WALLET, neighbour);
    mesh.throughout(200, |mesh| !denies(mesh, &loser));
    assert!(mesh[WALLET].has_compared());
}

/// Nothing shows that the disk is old: those in range have never heard of the payment either.
#[test]
fn an_old_disk_denies_no_payment_until_it_has_heard_the_ledger() {
    for kinds in ["LGll", "LGlG"] {
        let (mut mesh, neighbour) = (Mesh::new(kinds), 3);
        let old = mesh.backup(WALLET);
        mesh.chain(&[LEDGER, GATEWAY, WALLET]);
        let income = mesh.pay(GATEWAY, WALLET, 7);
        let never_signed = BlockId { seq: 9, ..income };
        mesh.within(30, |mesh| mesh.is_final(WALLET, &income) && mesh.is_claimed(WALLET, &income));

        mesh.start_from(WALLET, old);
        mesh.join(WALLET, neighbour);
        mesh.throughout(200, |mesh| !denies(mesh, &income));
        assert!(mesh[WALLET].has_compared());
        mesh.join(GATEWAY, WALLET);
        mesh.within(130, |mesh| mesh.is_final(WALLET, &income) && denies(mesh, &never_signed));
    }
}

#[test]
fn every_income_that_was_rejected_while_she_was_away_is_listed() {
    for (count, payers) in [(20, 1), (40, 1), (64, 2), (150, 3)] {
        let mut mesh = Mesh::new("LGllll");
        let rejected = Vec::from_iter((0..count).map(|n| lost_send(&mut mesh, STRANGER + n % payers, WALLET)));
        mesh.town.anchor();
        mesh.publish();
        mesh.chain(&[LEDGER, GATEWAY, WALLET]);
        mesh.within(5, |mesh| is_incomplete(mesh));
        mesh.within(600, |mesh| !is_incomplete(mesh));
        assert!(rejected.iter().all(|send| mesh[WALLET].payment(send) == Some(Judgement::DEAD)), "of {count}");
    }
}

/// He can sign any number for free, so they come at the rate of his budget.
#[test]
fn a_history_says_that_it_is_incomplete_while_one_payer_s_rejected_payments_are_put_off() {
    let mut mesh = Mesh::new("LGl");
    let rejected = Vec::from_iter((0..66).map(|_| lost_send(&mut mesh, STRANGER, WALLET)));
    let listed = |mesh: &Mesh| rejected.iter().filter(|send| mesh[WALLET].payment(send).is_some()).count();
    mesh.town.anchor();
    mesh.publish();
    mesh.chain(&[LEDGER, GATEWAY, WALLET]);
    mesh.wait(600);
    assert!(listed(&mesh) < rejected.len() && is_incomplete(&mesh));
    mesh.within(3 * 3600, |mesh| !is_incomplete(mesh));
    assert_eq!(listed(&mesh), rejected.len());
}

/// The gateway is serving a neighbour already, so it follows that receive as it arrives.
#[test]
fn a_rejected_income_is_listed_though_her_other_phone_has_claimed_it_on_a_losing_branch() {
    for is_beaten in [false, true] {
        println!("beaten: {is_beaten}");
        let (mut mesh, neighbour) = (Mesh::new("LGlll"), STRANGER + 1);
        mesh.chain(&[LEDGER, GATEWAY, neighbour]);
        mesh.wait(10);
        let other = mesh.pay(neighbour, GATEWAY, 1);
        mesh.within(30, |mesh| mesh.is_final(neighbour, &other));
        mesh.town.pay(STRANGER, 0, BALANCE);
        let unfunded = mesh.town.send(STRANGER, WALLET, 7);
        let income = mesh.town.send(0, WALLET, 1);
        let first = mesh.town.sign(WALLET, Body::Receive { source: income });
        mesh.town.sign(WALLET, Body::Receive { source: unfunded });
        if is_beaten {
            mesh.town.fork(WALLET, &first, true);
            (0..2).for_each(|_| _ = mesh.town.send(WALLET, 0, 1));
        }
        mesh.publish();
        mesh.wait(30);
        mesh.join(neighbour, WALLET);
        mesh.wait(300);
        assert!(!is_incomplete(&mesh));
        assert_eq!(mesh.verdict(WALLET, &unfunded), Some(Verdict::Unfunded));
    }
}

/// A node repeats no statement that she has had, and a look-up lasts only an hour.
#[test]
fn a_rejected_income_is_listed_though_a_long_cut_has_interrupted_its_look_up() {
    let mut mesh = Mesh::new("LGl");
    let loser = lost_send(&mut mesh, STRANGER, WALLET);
    mesh.town.anchor();
    mesh.publish();
    join_by_slow_road(&mut mesh);
    mesh.within(30, |mesh| is_incomplete(mesh));
    mesh.cut_off(WALLET);
    mesh.wait(3700);
    mesh.join(GATEWAY, WALLET);
    mesh.within(300, |mesh| !is_incomplete(mesh));
    assert_eq!(mesh[WALLET].payment(&loser), Some(Judgement::DEAD));
}

fn is_incomplete(mesh: &Mesh) -> bool {
    mesh[WALLET].light_wallet().unwrap().is_refilling_history()
}
