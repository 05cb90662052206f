//! A light wallet that starts again from its own disk, an old one or an empty one never signs a sequence number twice.

use kestrel_device::Message;
use kestrel_lattice::fixture::send;
use kestrel_lattice::{Block, Run, StoredProof, Verdict};
use kestrel_light::{Destination, Message as Light, Route};
use kestrel_proof::Evidence;
use kestrel_sync::{Config, Peer};
use kestrel_wallet::{HeadReply, Refusal};

use crate::rig::{BALANCE, LEDGER, Mesh};

const GATEWAY: usize = 1;
const NEIGHBOUR: usize = 2;
const WALLET: usize = 3;

#[test]
fn after_a_power_cut_a_light_neighbour_s_word_is_enough_and_a_retry_pays_once() {
    let mut mesh = Mesh::new("LGll");
    mesh.join(WALLET, NEIGHBOUR);
    let (order, income) = (mesh.order(NEIGHBOUR, 7), mesh.pay(NEIGHBOUR, WALLET, 100));
    let send = mesh.submit(WALLET, &order).unwrap();
    mesh.within(3, |mesh| mesh.is_saved(WALLET, &send) && mesh.is_claimed(WALLET, &income));
    mesh.cut_power(WALLET);
    assert_eq!((mesh[WALLET].pay(&order), mesh.balance(WALLET)), (Ok(send), BALANCE + 93));
    mesh.throughout(60, |mesh| !mesh[WALLET].may_sign());
    mesh.join(WALLET, NEIGHBOUR);
    mesh.throughout(6, |mesh| !mesh[WALLET].may_sign());
    mesh.within(1, |mesh| mesh[WALLET].may_sign());
    assert_eq!(mesh.pay(WALLET, NEIGHBOUR, 8).seq, send.seq + 2);
}

#[test]
fn a_wallet_with_an_old_disk_gets_its_later_blocks_from_a_light_neighbour_before_it_signs() {
    let mut mesh = Mesh::new("LGll");
    mesh.join(WALLET, NEIGHBOUR);
    let old = mesh.backup(WALLET);
    let last = (1..=20).map(|cents| mesh.pay(WALLET, GATEWAY, cents)).last().unwrap();
    mesh.within(2, |mesh| mesh.is_saved(WALLET, &last));
    mesh.start_from(WALLET, old);
    mesh.join(WALLET, NEIGHBOUR);
    mesh.within(7, |mesh| mesh[WALLET].may_sign());
    assert_eq!((mesh.balance(WALLET), mesh.pay(WALLET, GATEWAY, 99).seq), (BALANCE - 210, last.seq + 1));
}

#[test]
fn a_wallet_that_has_lost_its_disk_waits_for_a_certified_node_and_claims_nothing_twice() {
    const UNCERTIFIED: usize = 4;
    let mut mesh = Mesh::new("LGllF");
    mesh.chain(&[UNCERTIFIED, LEDGER, GATEWAY, NEIGHBOUR, WALLET]);
    let mut order = mesh.order(NEIGHBOUR, 1);
    for (cents, is_settling) in [(100, true), (2000, false)] {
        mesh.is_settling = is_settling;
        order = mesh.order(NEIGHBOUR, cents / 100);
        mesh.submit(WALLET, &order).unwrap();
        mesh.pay(NEIGHBOUR, WALLET, cents);
        mesh.wait(5);
    }
    let (balance, head) = (mesh.balance(WALLET), mesh[WALLET].view().unwrap().head());
    assert_eq!(balance, BALANCE + 2079);

    mesh.lose_disk(WALLET);
    mesh.cut_off(NEIGHBOUR);
    mesh.cut_off(UNCERTIFIED);
    mesh.chain(&[NEIGHBOUR, WALLET, UNCERTIFIED]);
    mesh.throughout(100, |mesh| !mesh[WALLET].may_sign());
    mesh.join(NEIGHBOUR, GATEWAY);
    mesh.within(5, |mesh| mesh[WALLET].may_sign() && mesh.balance(WALLET) == balance);
    assert!(matches!(mesh.submit(WALLET, &order), Err(Refusal::MaybePaid(_))));

    mesh.is_settling = true;
    mesh.throughout(20, |mesh| mesh[WALLET].view().unwrap().head() == head);
    let income = mesh.pay(NEIGHBOUR, WALLET, 5);
    mesh.within(3, |mesh| mesh.is_final(WALLET, &income) && mesh.balance(WALLET) == balance + 5);
    mesh.assert_nobody_cheated();
}

#[test]
fn a_restored_wallet_claims_what_was_paid_to_it_while_it_was_lost() {
    let mut mesh = Mesh::new("LGll");
    mesh.chain(&[LEDGER, GATEWAY, NEIGHBOUR]);
    mesh.lose_disk(WALLET);
    for is_settling in [true, false] {
        mesh.is_settling = is_settling;
        (0..50).for_each(|_| _ = mesh.pay(NEIGHBOUR, WALLET, 1));
        mesh.wait(3);
    }
    mesh.join(WALLET, GATEWAY);
    mesh.within(20, |mesh| mesh.balance(WALLET) >= BALANCE + 50);
    mesh.is_settling = true;
    mesh.within(20, |mesh| mesh.balance(WALLET) == BALANCE + 100);
    mesh.wait(2);
    mesh.assert_nobody_cheated();
}

#[test]
fn a_new_key_needs_no_certified_node_even_after_a_power_cut() {
    let mut mesh = Mesh::new("LGll");
    let newcomer = mesh.town.fixture.key(99);
    mesh.town.heads[WALLET] = mesh.town.fixture.network.open_id(newcomer.public().address());
    mesh.town.keys[WALLET] = newcomer;
    mesh.lose_disk(WALLET);
    mesh[WALLET].declare_new_key().unwrap();
    mesh.cut_power(WALLET);
    mesh.join(WALLET, NEIGHBOUR);
    mesh.pay(NEIGHBOUR, WALLET, 7);
    mesh.within(7, |mesh| mesh.balance(WALLET) == 7);
    let send = mesh.pay(WALLET, GATEWAY, 7);
    mesh.chain(&[LEDGER, GATEWAY, NEIGHBOUR]);
    mesh.within(5, |mesh| mesh.is_final(WALLET, &send));
}

#[test]
fn three_thousand_unsettled_blocks_outlast_a_power_cut_and_a_lost_disk() {
    let mut mesh = Mesh::new("LGll");
    mesh.is_settling = false;
    let last = (0..3000).map(|_| mesh.pay(WALLET, NEIGHBOUR + 2, 1)).last().unwrap();
    mesh.step();
    mesh.cut_power(WALLET);
    assert_eq!((mesh.balance(WALLET), mesh[WALLET].unsaved()), (BALANCE - 3000, 3000));
    mesh.join(WALLET, NEIGHBOUR);
    mesh.within(10, |mesh| mesh[WALLET].may_sign() && mesh[WALLET].unsaved() == 0);

    // The witness alone brings them to the gateway.
    mesh.lose_disk(WALLET);
    mesh.chain(&[LEDGER, GATEWAY, NEIGHBOUR]);
    mesh.within(10, |mesh| mesh.is_applied(GATEWAY, &last));
    mesh.join(WALLET, GATEWAY);
    mesh.within(15, |mesh| mesh[WALLET].may_sign());
    assert_eq!(mesh.balance(WALLET), BALANCE - 3000);
    let next = mesh.pay(WALLET, NEIGHBOUR, 2);
    assert_eq!(next.seq, last.seq + 1);

    mesh.is_settling = true;
    mesh.within(15, |mesh| mesh.is_final(WALLET, &next) && mesh.is_final(NEIGHBOUR, &next));
    mesh.within(15, |mesh| mesh[WALLET].light_wallet().unwrap().open_entries().count() == 0);
    mesh.assert_nobody_cheated();
}

#[test]
fn the_wallet_log_has_the_blocks_that_came_back_from_a_neighbour_once_she_signs_after_them() {
    let mut mesh = Mesh::new("LGll");
    mesh.join(WALLET, NEIGHBOUR);
    let old = mesh.backup(WALLET);
    let first = mesh.pay(WALLET, GATEWAY, 7);
    mesh.within(3, |mesh| mesh.is_saved(WALLET, &first));
    mesh.start_from(WALLET, old);
    mesh.join(WALLET, NEIGHBOUR);
    mesh.within(10, |mesh| mesh[WALLET].may_sign());
    mesh.cut_off(WALLET);
    let second = mesh.pay(WALLET, GATEWAY, 8);
    mesh.step();

    // Every other copy of the first payment is destroyed.
    let disk = mesh.backup(WALLET);
    disk.tamper(|name, bytes, _| {
        if name.starts_with("light-") {
            bytes.clear();
        }
    });
    mesh.start_from(WALLET, disk);
    mesh.lose_disk(NEIGHBOUR);
    mesh.chain(&[LEDGER, GATEWAY, WALLET]);
    mesh.within(30, |mesh| mesh[WALLET].may_sign() && mesh.is_final(WALLET, &second));
    mesh.assert_nobody_cheated();
}

#[test]
fn a_wallet_that_is_shown_the_end_of_a_dead_branch_of_its_own_fetches_that_branch_and_signs_again() {
    let mut mesh = Mesh::new("LGll");
    let (fork, key) = (mesh.town.heads[WALLET], mesh.town.keys[WALLET].clone());
    mesh.chain(&[LEDGER, GATEWAY, WALLET]);
    let winner = mesh.pay(WALLET, GATEWAY, 7);
    mesh.within(5, |mesh| mesh.is_final(WALLET, &winner));

    // An earlier disk of hers had signed another branch, which reaches the gateway only now.
    let (mut head, mut last) = (fork, Evidence::default());
    for cents in 1..=3 {
        let block = Block::after(&head, send(mesh.address(GATEWAY), cents));
        head = mesh.town.fixture.network.id(&block);
        let signed = key.sign_block(&head);
        mesh[GATEWAY].admit(|lattice| lattice.insert(&head, &block, Some(&StoredProof::Signed(signed))));
        last = Evidence::of_run(Run::of_block(block, signed));
    }
    let (stranger, now) = (Peer(1 << 20), mesh.now);
    let reply = HeadReply { is_caught_up: true, head: None, evidence: last, checkpoints: Vec::new() };
    let stranger_key = mesh.town.keys[NEIGHBOUR].public();
    mesh[WALLET].link_up(stranger, stranger_key);
    mesh[WALLET].receive(stranger, &Message::Owner(kestrel_wallet::Message::HeadReply(reply)).encode(), now);
    assert!(!mesh[WALLET].may_sign());
    mesh.within(5, |mesh| mesh[WALLET].may_sign());
}

/// The relay goes on waiting for the ledger's answer, and does not take the gateway's in its place.
#[test]
fn a_later_block_in_a_certified_report_stops_the_owner_even_if_a_better_node_is_claimed() {
    let mut mesh = Mesh::new("LGll");
    mesh.is_settling = false;
    let old = mesh.backup(WALLET);
    mesh.join(GATEWAY, WALLET);
    let forgotten = mesh.pay(WALLET, GATEWAY, 7);
    mesh.within(2, |mesh| mesh.is_saved(WALLET, &forgotten));

    mesh.start_from(WALLET, old);
    mesh.join(WALLET, NEIGHBOUR);
    mesh.within(20, |mesh| mesh[WALLET].may_sign());
    let claim = Route { destination: Destination::Ledger, path: vec![[7; 4]] };
    mesh.meddle(move |from, _, message| match message {
        Message::Light(Light::Route(_)) if from == GATEWAY => vec![Light::Route(Some(claim.clone())).into()],
        Message::Owner(_) => Vec::new(),
        _ => vec![message],
    });
    mesh.join(GATEWAY, WALLET);
    mesh.wait(1);
    let order = mesh.order(NEIGHBOUR, 8);
    assert_ne!(mesh[WALLET].pay(&order).map(|send| send.seq), Ok(forgotten.seq));

    mesh.stop_meddling();
    mesh.join(LEDGER, GATEWAY);
    mesh.within(70, |mesh| mesh[WALLET].may_sign());
    assert!(mesh[WALLET].view().unwrap().holds(&forgotten));
}

#[test]
fn a_node_that_is_half_way_through_a_bundle_names_no_block_before_it_can_prove_it() {
    let mut mesh = Mesh::new("LGll");
    mesh.is_settling = false;
    let sends = Vec::from_iter((0..200).map(|_| mesh.town.send(WALLET, NEIGHBOUR, 1)));
    mesh.publish_to(LEDGER);
    for node in [LEDGER, GATEWAY] {
        mesh.configure(node, Config { large_blocks: 10, inline_bytes: 1, slice_blocks: 2, ..Config::DEFAULT });
    }
    mesh.join(LEDGER, GATEWAY);
    mesh.within(30, |mesh| mesh[GATEWAY].lattice().find(&sends[0]).is_some());
    assert!(mesh[GATEWAY].is_admitting());

    // The answer is all that the wallet hears.
    mesh.meddle(|_, to, message| match message {
        Message::Owner(_) => vec![message],
        _ if to == WALLET => Vec::new(),
        _ => vec![message],
    });
    mesh.join(GATEWAY, WALLET);
    mesh.within(30, |mesh| !mesh[GATEWAY].is_admitting());
    mesh.within(1, |mesh| !mesh[WALLET].may_sign());
}

#[test]
fn a_payment_that_has_lost_is_still_listed_after_the_light_log_has_lost_its_entry() {
    let mut mesh = Mesh::new("LGll");
    mesh.chain(&[LEDGER, GATEWAY]);
    let losers = [1, 2].map(|cents| mesh.pay(WALLET, NEIGHBOUR, cents));
    mesh.step();
    let wallet_log = mesh.backup(WALLET);

    // Another disk of hers signs a longer branch, which the ledger anchors.
    (3..6).for_each(|cents| _ = mesh.town.send(WALLET, NEIGHBOUR, cents));
    mesh.town.anchor();
    mesh.publish();
    mesh.lose_disk(WALLET);
    mesh.join(GATEWAY, WALLET);
    mesh.within(20, |mesh| mesh[WALLET].may_sign());
    assert!(mesh[WALLET].keep_all());

    // That leaves a light log with her leaf and no entry for the losers, beside a wallet log that has them.
    let mut light_log = Vec::new();
    mesh.backup(WALLET).tamper(|name, bytes, _| {
        if name.starts_with("light-") {
            light_log = bytes.clone();
        }
    });
    wallet_log.tamper(|name, bytes, _| {
        if name.starts_with("light-") {
            *bytes = light_log.clone();
        }
    });
    mesh.start_from(WALLET, wallet_log);
    mesh.join(GATEWAY, WALLET);
    mesh.within(20, |mesh| losers.iter().all(|send| mesh.verdict(WALLET, send) == Some(Verdict::Lost)));
}
