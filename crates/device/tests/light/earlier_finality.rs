//! A device on an old disk does not show as provisional what it had shown as final, and a village still trades.

use kestrel_device::Message;
use kestrel_lattice::BlockId;
use kestrel_light::Message as Light;

use crate::rig::{LEDGER, Mesh};

const GATEWAY: usize = 1;
const RELAY: usize = 2;
const OWNER: usize = 3;
const STALL: usize = 4;
const NO_DEVICE: usize = 5;

/// The owner sees a payment become final, and restarts from a disk on which it is not.
fn go_back_to_before_finality(kinds: &str) -> (Mesh, BlockId) {
    let mut mesh = Mesh::new(kinds);
    let paid = mesh.pay(OWNER, NO_DEVICE, 7);
    mesh[OWNER].sync().unwrap();
    let old = mesh.backup(OWNER);
    mesh.chain(&[LEDGER, GATEWAY, OWNER]);
    mesh.within(5, |mesh| mesh.is_final(OWNER, &paid));
    mesh.join(GATEWAY, RELAY);
    mesh.wait(10);
    mesh.start_from(OWNER, old);
    (mesh, paid)
}

/// Lets head queries through, and nothing that could make a payment final.
fn withhold_finality(mesh: &mut Mesh) {
    mesh.meddle(|from, to, message| match &message {
        _ if from != OWNER && to != OWNER || from == STALL || to == STALL => vec![message],
        Message::Light(Light::Query { query, .. }) if !query.question.is_head_query() => Vec::new(),
        Message::Light(Light::FloodedQuery(flooded)) if !flooded.query.question.is_head_query() => Vec::new(),
        Message::Light(Light::Circuit(..) | Light::Offer(_) | Light::Supply(..)) => Vec::new(),
        Message::Session(_) | Message::Feed(_) => Vec::new(),
        Message::Gossip(kestrel_sync::gossip::Message::Checkpoints(_)) => Vec::new(),
        Message::Light(Light::Report(_, report)) if !report.evidence.is_empty() => Vec::new(),
        _ => vec![message],
    });
}

fn takes_nothing_back(mesh: &Mesh, paid: &BlockId) -> bool {
    mesh.is_final(OWNER, paid) || !mesh[OWNER].may_show_provisional(paid) && !mesh[OWNER].has_compared()
}

#[test]
fn an_old_disk_that_the_ledger_has_answered_shows_only_new_payments_as_provisional_until_it_is_level() {
    for kinds in ["LGlFl", "LGlll"] {
        println!("{kinds}");
        let (mut mesh, paid) = go_back_to_before_finality(kinds);
        withhold_finality(&mut mesh);
        mesh.join(RELAY, OWNER);
        mesh.throughout(300, |mesh| takes_nothing_back(mesh, &paid));
        assert!(mesh[OWNER].may_sign() && !mesh.is_final(OWNER, &paid));

        mesh.cut_off(OWNER);
        mesh.join(OWNER, STALL);
        mesh.throughout(300, |mesh| takes_nothing_back(mesh, &paid));
        for new in [mesh.pay(OWNER, STALL, 3), mesh.pay(STALL, OWNER, 2)] {
            mesh.within(5, |mesh| mesh.is_applied(OWNER, &new) && mesh[OWNER].may_show_provisional(&new));
        }

        mesh.stop_meddling();
        mesh.join(RELAY, OWNER);
        mesh.within(120, |mesh| {
            assert!(takes_nothing_back(mesh, &paid));
            mesh[OWNER].has_compared()
        });
    }
}

#[test]
fn an_old_disk_tells_no_stale_balance_of_another_account_while_a_better_peer_is_linking_up() {
    let final_balance = |mesh: &Mesh, node: usize| {
        let lattice = mesh[node].lattice();
        lattice.final_balance(lattice.enrolled(&mesh.address(STALL)).unwrap())
    };
    for are_checkpoints_slow in [false, true] {
        let mut mesh = Mesh::new("LGlFl");
        mesh[OWNER].sync().unwrap();
        let old = mesh.backup(OWNER);
        let paid = mesh.pay(STALL, NO_DEVICE, 7);
        mesh.chain(&[LEDGER, GATEWAY, OWNER, STALL]);
        mesh.within(30, |mesh| mesh.is_final(OWNER, &paid));
        mesh.wait(10);
        let told = final_balance(&mesh, OWNER);
        mesh.start_from(OWNER, old);
        assert_ne!(final_balance(&mesh, OWNER), told);
        let is_right = |mesh: &mut Mesh| !mesh[OWNER].may_tell_others_balances() || final_balance(mesh, OWNER) == told;

        mesh.join(RELAY, OWNER);
        mesh.throughout(2, is_right);
        assert!(mesh[OWNER].has_met_peer());
        if are_checkpoints_slow {
            withhold_finality(&mut mesh);
        }
        mesh.join(GATEWAY, OWNER);
        mesh.throughout(30, is_right);
        assert_eq!(mesh[OWNER].may_tell_others_balances(), !are_checkpoints_slow);
        mesh.stop_meddling();
        mesh.cut(GATEWAY, OWNER);
        mesh.join(GATEWAY, OWNER);
        mesh.within(30, |mesh| mesh[OWNER].may_tell_others_balances() && is_right(mesh));
    }
}

#[test]
fn an_old_disk_waits_for_the_checkpoints_of_an_uncertified_neighbour() {
    let (mut mesh, paid) = go_back_to_before_finality("LGFFl");
    mesh.cut_off(RELAY);
    withhold_finality(&mut mesh);
    // A walker has brought the root.
    mesh.join(GATEWAY, STALL);
    mesh.wait(10);
    mesh.cut_off(STALL);
    mesh.chain(&[RELAY, OWNER, STALL]);
    mesh.throughout(300, |mesh| takes_nothing_back(mesh, &paid));
    assert!(mesh[OWNER].may_sign() && !mesh.is_final(OWNER, &paid));
}

#[test]
fn a_disk_that_is_proved_old_takes_nothing_back_once_it_holds_a_newer_root() {
    for kinds in ["LGlFl", "LGlll"] {
        println!("{kinds}");
        let (mut mesh, paid) = go_back_to_before_finality(kinds);
        let old = mesh.backup(OWNER);
        mesh.join(GATEWAY, OWNER);
        mesh.within(20, |mesh| mesh[OWNER].may_sign() && mesh.is_final(OWNER, &paid));
        mesh.cut_off(OWNER);
        mesh.join(OWNER, STALL);
        let later = mesh.pay(OWNER, NO_DEVICE, 1);
        mesh.within(5, |mesh| mesh.is_saved(OWNER, &later));

        mesh.start_from(OWNER, old);
        mesh.wait(10);
        mesh.join(OWNER, STALL);
        mesh.throughout(300, |mesh| takes_nothing_back(mesh, &paid));
        let new = mesh.pay(OWNER, STALL, 3);
        assert!(new.seq == later.seq + 1 && mesh[OWNER].may_show_provisional(&new));

        mesh.join(GATEWAY, OWNER);
        mesh.within(20, |mesh| mesh[OWNER].has_compared() && mesh.is_final(OWNER, &paid));
    }
}

#[test]
fn an_old_disk_takes_nothing_back_on_the_word_of_a_certified_node_that_is_behind_its_root() {
    const KIOSK: usize = RELAY;
    /// It has never heard of the payment. If she meets it first, she is ready before she learns that her disk is old.
    const OTHER_KIOSK: usize = 5;
    for (kinds, is_ready_first) in [("LGGFlG", false), ("LGGllG", false), ("LGGFlG", true), ("LGGllG", true)] {
        println!("{kinds}, ready first: {is_ready_first}");
        let mut mesh = Mesh::new(kinds);
        mesh.chain(&[LEDGER, GATEWAY, OWNER, KIOSK, STALL, OWNER]);
        mesh.join(KIOSK, OTHER_KIOSK);
        let first = mesh.pay(OWNER, GATEWAY, 1);
        mesh.within(120, |mesh| mesh.is_final(KIOSK, &first));
        mesh.wait(60);
        mesh[OWNER].sync().unwrap();
        let old = mesh.backup(OWNER);
        mesh.cut_off(OTHER_KIOSK);
        mesh.is_settling = false;
        let paid = mesh.pay(OWNER, KIOSK, 7);
        mesh.within(10, |mesh| mesh.is_applied(KIOSK, &paid));
        mesh.cut_off(KIOSK);
        mesh.is_settling = true;
        mesh.within(20, |mesh| mesh.is_final(OWNER, &paid));
        let last = mesh.pay(GATEWAY, STALL, 7);
        mesh.within(20, |mesh| mesh.is_final(STALL, &last));

        mesh.start_from(OWNER, old);
        mesh.wait(12);
        mesh.join(OWNER, STALL);
        if is_ready_first {
            mesh.join(OWNER, OTHER_KIOSK);
            mesh.within(130, |mesh| mesh[OWNER].may_sign());
            mesh.wait(10);
        }
        mesh.chain(&[OWNER, KIOSK, STALL]);
        if is_ready_first {
            mesh.within(10, |mesh| mesh.verdict(OWNER, &paid).is_some());
        }
        mesh.throughout(300, |mesh| takes_nothing_back(mesh, &paid));
        assert!(mesh[OWNER].may_sign());

        mesh.join(GATEWAY, KIOSK);
        mesh.within(130, |mesh| mesh[OWNER].has_compared() && mesh.is_final(OWNER, &paid));
    }
}

#[test]
fn a_village_with_only_a_newer_root_shows_everything_after_all_its_phones_restart() {
    for kinds in ["LGlFF", "LGlll"] {
        let mut mesh = Mesh::new(kinds);
        mesh.join(OWNER, STALL);
        let paid = mesh.pay(OWNER, STALL, 7);
        mesh.chain(&[LEDGER, GATEWAY, RELAY]);
        let far = mesh.pay(RELAY, NO_DEVICE, 1);
        mesh.within(10, |mesh| mesh.is_final(RELAY, &far));
        mesh.cut_off(RELAY);
        for node in [OWNER, STALL] {
            mesh[node].sync().unwrap();
            mesh.cut_power(node);
        }
        mesh.chain(&[RELAY, OWNER, STALL]);
        mesh.join(RELAY, STALL);
        // The walker's route takes a moment to be withdrawn, and its claim is then waited for.
        mesh.within(130, |mesh| [OWNER, STALL].iter().all(|node| mesh[*node].may_sign()));
        assert_eq!(mesh[OWNER].state_root(), mesh[RELAY].state_root());
        assert!(
            [OWNER, STALL].iter().all(|node| mesh[*node].has_compared() && mesh[*node].may_show_provisional(&paid))
        );
    }
}

/// Nothing tells this phone from those of the village above.
#[test]
#[should_panic(expected = "a final payment is shown as provisional")]
fn an_old_disk_that_meets_only_a_newer_root_takes_nothing_back() {
    let (mut mesh, paid) = go_back_to_before_finality("LGlFl");
    mesh.cut_off(RELAY);
    mesh.wait(10);
    mesh.join(RELAY, OWNER);
    mesh.within(130, |mesh| mesh[OWNER].may_sign());
    assert!(takes_nothing_back(&mesh, &paid), "a final payment is shown as provisional");
}

/// A block of hers comes back to an old disk, which then withholds its answers. Says whether it later tells a stale
/// balance, and whether it shows a final payment as provisional.
fn wrong_answers_once_proved_old(kinds: &str, restart: impl Fn(&mut Mesh)) -> [bool; 2] {
    let (mut mesh, paid) = go_back_to_before_finality(kinds);
    let settled = |mesh: &Mesh| mesh[OWNER].view().unwrap().balance().settled;
    let old = mesh.backup(OWNER);
    mesh.join(GATEWAY, OWNER);
    mesh.within(20, |mesh| mesh[OWNER].may_sign() && mesh.is_final(OWNER, &paid));
    let told = settled(&mesh);
    mesh.cut_off(OWNER);
    mesh.join(OWNER, STALL);
    let later = mesh.pay(OWNER, NO_DEVICE, 1);
    mesh.within(5, |mesh| mesh.is_saved(OWNER, &later));

    mesh.start_from(OWNER, old);
    mesh.wait(10);
    mesh.join(OWNER, STALL);
    mesh.throughout(300, |mesh| takes_nothing_back(mesh, &paid));
    assert!(mesh[OWNER].may_sign() && !mesh[OWNER].has_compared());
    assert!(mesh[OWNER].keep_all());
    restart(&mut mesh);
    mesh.wait(130);
    assert!(mesh[OWNER].may_sign());
    let is_stale = mesh[OWNER].has_compared() && settled(&mesh) != told;
    let wrong = [is_stale, !mesh.is_final(OWNER, &paid) && mesh[OWNER].may_show_provisional(&paid)];

    // Once it has caught up, the wait is over for good, even if a walker then brings a newer root.
    mesh.join(GATEWAY, OWNER);
    mesh.within(60, |mesh| mesh[OWNER].has_compared() && mesh.is_final(OWNER, &later));
    mesh.cut_off(OWNER);
    mesh.join(GATEWAY, STALL);
    mesh.pay(GATEWAY, NO_DEVICE, 1);
    mesh.wait(30);
    mesh.cut_off(STALL);
    mesh.cut_power(OWNER);
    mesh.join(OWNER, STALL);
    mesh.within(130, |mesh| mesh[OWNER].has_compared());
    wrong
}

#[test]
fn a_further_restart_does_not_make_a_disk_forget_that_it_is_old() {
    let restart = |mesh: &mut Mesh| {
        mesh.cut_power(OWNER);
        mesh.join(OWNER, STALL);
    };
    let sign_and_restart_twice = |mesh: &mut Mesh| {
        mesh.pay(OWNER, STALL, 2);
        mesh.wait(5);
        restart(mesh);
        mesh.wait(130);
        restart(mesh);
    };
    for kinds in ["LGlFl", "LGlll"] {
        assert_eq!(wrong_answers_once_proved_old(kinds, |_| {}), [false; 2], "the control: {kinds}");
        assert_eq!(wrong_answers_once_proved_old(kinds, restart), [false; 2], "a restart has ended the wait: {kinds}");
        assert_eq!(wrong_answers_once_proved_old(kinds, sign_and_restart_twice), [false; 2], "{kinds}");
    }
}

const WALKER: usize = RELAY;

fn walk_to_the_gateway_and_back(mesh: &mut Mesh) {
    mesh.cut_off(WALKER);
    mesh.join(WALKER, GATEWAY);
    mesh.wait(10);
    mesh.pay(WALKER, GATEWAY, 1);
    mesh.wait(40);
    mesh.cut_off(WALKER);
    mesh.wait(10);
    mesh.chain(&[OWNER, WALKER, STALL]);
    mesh.wait(40);
}

/// Only a light walker visits the hamlet. She has brought a newer root, and a payment comes back to the owner's old disk.
fn prove_disk_old_in_a_hamlet(kinds: &str) -> (Mesh, BlockId) {
    let mut mesh = Mesh::new(kinds);
    mesh.join(LEDGER, GATEWAY);
    mesh.join(OWNER, STALL);
    mesh[OWNER].sync().unwrap();
    let old = mesh.backup(OWNER);
    walk_to_the_gateway_and_back(&mut mesh);
    let paid = mesh.pay(OWNER, STALL, 500);
    mesh.wait(10);
    mesh.start_from(OWNER, old);
    mesh.join(OWNER, STALL);
    mesh.join(OWNER, WALKER);
    mesh.within(130, |mesh| mesh[OWNER].may_sign());
    assert!(!mesh[OWNER].has_compared() && !mesh[OWNER].can_overrule());
    (mesh, paid)
}

#[test]
fn a_walker_who_brings_her_leaf_ends_the_wait_of_an_old_disk() {
    let (mut mesh, paid) = prove_disk_old_in_a_hamlet("LGlll");
    walk_to_the_gateway_and_back(&mut mesh);
    assert!(mesh.is_final(OWNER, &paid) && mesh[OWNER].has_compared());
    walk_to_the_gateway_and_back(&mut mesh);
    mesh.cut_power(OWNER);
    mesh.join(OWNER, STALL);
    mesh.within(130, |mesh| mesh[OWNER].has_compared());
}

#[test]
fn she_may_overrule_the_wait_of_an_old_disk_for_good() {
    for kinds in ["LGlFl", "LGlll"] {
        let (mut mesh, paid) = prove_disk_old_in_a_hamlet(kinds);
        mesh.within(130, |mesh| mesh[OWNER].can_overrule());
        assert!(!mesh[OWNER].has_compared() && mesh[OWNER].overrule_wait().unwrap());
        for _ in 0..2 {
            mesh.within(130, |mesh| mesh[OWNER].has_compared() && mesh[OWNER].may_show_provisional(&paid));
            assert!(!mesh[OWNER].can_overrule());
            mesh.cut_power(OWNER);
            mesh.join(OWNER, STALL);
        }
    }
}
