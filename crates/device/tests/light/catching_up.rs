//! An owner should not have to wait for her full node's download of everybody else's history (B28).

use kestrel_device::{Lookup, Message, stand_in_log};
use kestrel_lattice::BlockId;
use kestrel_store::Disk;
use kestrel_sync::Config;
use kestrel_wallet::{Readiness, Refusal};

use crate::rig::{BALANCE, LEDGER, Mesh};

const GATEWAY: usize = 1;
const OWNER: usize = 2;
const OTHER: usize = 3;
const THIRD: usize = 4;

/// The owner starts with an empty disk beside a gateway. Other people's blocks are slow to come, as a month of them is.
fn pays(kinds: &str, is_download_held_up: bool) -> bool {
    let mut mesh = Mesh::new(kinds);
    mesh.lose_disk(OWNER);
    mesh.meddle(move |_, to, message| match message {
        Message::Session(_) | Message::Gossip(_) if to == OWNER && is_download_held_up => Vec::new(),
        _ => vec![message],
    });
    mesh.chain(&[LEDGER, GATEWAY, OWNER]);
    mesh.wait(120);
    let order = mesh.order(GATEWAY, 7);
    mesh.submit(OWNER, &order).is_ok()
}

#[test]
fn a_full_node_that_is_far_behind_serves_its_owner() {
    assert!(pays("LGF", true), "the owner cannot pay");
}

#[test]
fn control_a_light_wallet_does() {
    assert!(pays("LGl", true));
}

#[test]
fn control_a_full_node_does_once_it_has_the_blocks() {
    assert!(pays("LGF", false));
}

pub fn hold_up_download(mesh: &mut Mesh) {
    mesh.meddle(|_, to, message| match message {
        Message::Session(_) | Message::Gossip(_) | Message::Feed(_) if to == OWNER => Vec::new(),
        _ => vec![message],
    });
}

/// The link must start again, since its messages were lost.
pub fn finish_download(mesh: &mut Mesh) {
    mesh.stop_meddling();
    mesh.cut(GATEWAY, OWNER);
    mesh.join(GATEWAY, OWNER);
}

pub fn is_served(mesh: &mut Mesh) -> bool {
    mesh[OWNER].may_sign() && mesh[OWNER].has_compared()
}

fn has_log(mesh: &Mesh) -> bool {
    mesh.disk(OWNER).copy().names().unwrap().contains(&stand_in_log(&mesh.address(OWNER)))
}

/// A new node beside a gateway, whose owner is served by a stand-in.
pub fn new_node(kinds: &str) -> Mesh {
    let mut mesh = Mesh::new(kinds);
    mesh.lose_disk(OWNER);
    hold_up_download(&mut mesh);
    mesh.chain(&[LEDGER, GATEWAY, OWNER]);
    mesh.within(90, is_served);
    assert!(mesh[OWNER].has_stand_in());
    mesh
}

/// She pays 7 and is paid 20, and sees both final.
pub fn trade(mesh: &mut Mesh) -> [BlockId; 2] {
    let before = mesh.balance(OWNER);
    let sends = [mesh.pay(OWNER, GATEWAY, 7), mesh.pay(GATEWAY, OWNER, 20)];
    mesh.within(10, |mesh| sends.iter().all(|it| mesh.is_final(OWNER, it)) && mesh.is_claimed(OWNER, &sends[1]));
    assert!(mesh.is_saved(OWNER, &sends[0]));
    assert_eq!(mesh.balance(OWNER), before + 13);
    sends
}

/// The download ends, and at no moment is anything taken back.
fn go_back(mesh: &mut Mesh, sends: &[BlockId]) {
    let balance = mesh.balance(OWNER);
    finish_download(mesh);
    mesh.throughout(20, |mesh| {
        is_served(mesh) && mesh.balance(OWNER) == balance && sends.iter().all(|send| mesh.is_final(OWNER, send))
    });
    assert!(!mesh[OWNER].has_stand_in() && !has_log(mesh));
    trade(mesh);
    mesh.assert_nobody_cheated();
}

#[test]
fn the_owner_of_a_new_node_pays_is_paid_and_sees_finality_and_then_goes_back_to_the_lattice() {
    let mut mesh = new_node("LGF");
    let sends = trade(&mut mesh);
    assert!(!mesh[OWNER].is_caught_up());
    go_back(&mut mesh, &sends);
}

#[test]
fn the_owner_of_a_node_that_has_been_switched_off_for_long_trades_while_it_catches_up() {
    let mut mesh = Mesh::new("LGFF");
    mesh.chain(&[OTHER, LEDGER, GATEWAY, OWNER]);
    let earlier = trade(&mut mesh);
    mesh.cut_power(OWNER);
    let missed = mesh.pay(OTHER, OWNER, 100);
    mesh.wait(60);
    hold_up_download(&mut mesh);
    mesh.join(GATEWAY, OWNER);
    mesh.within(90, |mesh| is_served(mesh) && mesh.is_claimed(OWNER, &missed));
    assert_eq!(mesh.balance(OWNER), BALANCE + 113);
    let sends = trade(&mut mesh);
    go_back(&mut mesh, &[earlier, sends].concat());
}

#[test]
fn the_owner_of_a_new_gateway_trades_while_it_catches_up() {
    let mut mesh = Mesh::new("LGG");
    mesh.lose_disk(OWNER);
    hold_up_download(&mut mesh);
    mesh.chain(&[GATEWAY, LEDGER, OWNER]);
    mesh.within(90, is_served);
    trade(&mut mesh);
}

#[test]
fn a_power_cut_during_the_download_takes_back_nothing() {
    let mut mesh = new_node("LGF");
    let sends = trade(&mut mesh);
    assert!(mesh[OWNER].keep_final());
    mesh.cut_power(OWNER);
    mesh.throughout(30, |mesh| sends.iter().all(|send| mesh.is_final(OWNER, send)) && !mesh[OWNER].may_sign());
    mesh.join(GATEWAY, OWNER);
    mesh.within(15, is_served);
    go_back(&mut mesh, &sends);
}

#[test]
fn catching_up_with_a_node_that_is_itself_behind_takes_back_nothing() {
    let mut mesh = new_node("LGFF");
    let sends = trade(&mut mesh);
    assert!(mesh[OWNER].keep_final());
    mesh.cut_power(OWNER);
    mesh.stop_meddling();
    mesh.join(OWNER, OTHER);
    mesh.throughout(200, |mesh| sends.iter().all(|send| mesh.is_final(OWNER, send)));
    assert!(mesh[OWNER].is_caught_up() && mesh[OWNER].has_stand_in());

    // They can trade with no route to the ledger.
    let (paid, got) = (mesh.pay(OWNER, OTHER, 1), mesh.pay(OTHER, OWNER, 2));
    mesh.within(10, |mesh| mesh.is_applied(OWNER, &got) && mesh.is_applied(OWNER, &paid));
    finish_download(&mut mesh);
    mesh.within(60, |mesh| !mesh[OWNER].has_stand_in() && mesh.is_final(OWNER, &paid));
    mesh.assert_nobody_cheated();
}

#[test]
fn a_stand_in_still_waits_for_the_ledger_after_a_lost_disk() {
    let mut mesh = Mesh::new("LGF");
    mesh.lose_disk(OWNER);
    hold_up_download(&mut mesh);
    mesh.join(GATEWAY, OWNER);
    mesh.throughout(600, |mesh| mesh[OWNER].readiness() == Some(Readiness::AwaitingLedger));
    assert!(mesh[OWNER].has_stand_in());
    mesh.join(LEDGER, GATEWAY);
    mesh.within(130, is_served);
}

#[test]
fn a_stand_in_does_not_sign_over_a_block_that_only_a_neighbour_holds() {
    for kinds in ["LGFF", "LGFl"] {
        let mut mesh = Mesh::new(kinds);
        mesh.join(OWNER, OTHER);
        let first = mesh.pay(OWNER, OTHER, 5);
        mesh.within(5, |mesh| mesh.is_saved(OWNER, &first));
        mesh.lose_disk(OWNER);
        mesh.meddle(|from, to, message| match message {
            Message::Session(_) | Message::Gossip(_) | Message::Feed(_) if to == OWNER => Vec::new(),
            Message::Light(kestrel_light::Message::Query { .. } | kestrel_light::Message::FloodedQuery(_))
                if from == OTHER =>
            {
                Vec::new()
            }
            _ => vec![message],
        });
        mesh.chain(&[LEDGER, GATEWAY, OWNER, OTHER]);
        mesh.within(300, is_served);
        assert_eq!(mesh.pay(OWNER, GATEWAY, 7).seq, first.seq + 1);
    }
}

#[test]
fn a_stand_in_does_not_sign_over_a_block_that_only_its_own_lattice_holds() {
    let mut mesh = new_node("LGF");
    mesh.town.pay(OWNER, GATEWAY, 5);
    let later = mesh.town.heads[OWNER];
    mesh.publish_to(OWNER);
    mesh.wait(1);
    assert_eq!(mesh.pay(OWNER, GATEWAY, 7).seq, later.seq + 1);
}

#[test]
fn a_retry_is_not_paid_twice_across_either_change_of_store() {
    let mut mesh = Mesh::new("LGF");
    mesh.chain(&[LEDGER, GATEWAY, OWNER]);
    let (old, new) = (mesh.order(GATEWAY, 5), mesh.order(GATEWAY, 6));
    let forgotten = mesh.submit(OWNER, &old).unwrap();
    mesh.within(5, |mesh| mesh.is_final(OWNER, &forgotten));
    mesh.lose_disk(OWNER);
    hold_up_download(&mut mesh);
    mesh.join(GATEWAY, OWNER);
    mesh.within(90, is_served);
    let paid = mesh.submit(OWNER, &new).unwrap();
    for has_stand_in in [true, false] {
        mesh.within(20, |mesh| mesh[OWNER].has_stand_in() == has_stand_in);
        assert_eq!(mesh.submit(OWNER, &old), Err(Refusal::MaybePaid(forgotten)));
        assert_eq!(mesh.submit(OWNER, &new), Ok(paid));
        finish_download(&mut mesh);
    }
}

#[test]
fn a_new_node_does_not_deny_another_s_payment_or_vouch_while_it_catches_up() {
    let mut mesh = new_node("LGFF");
    mesh.join(LEDGER, OTHER);
    let theirs = mesh.pay(OTHER, GATEWAY, 1);
    mesh.throughout(60, |mesh| mesh[OWNER].look_up_payment(&theirs) == Lookup::Pending);
    mesh.cut_power(OTHER);
    mesh.cut(GATEWAY, OWNER);
    mesh.join(OWNER, OTHER);
    mesh.throughout(60, |mesh| !mesh[OTHER].may_sign());
}

#[test]
fn the_owner_of_a_node_that_has_traded_while_cut_off_sees_finality_during_its_download() {
    let mut mesh = Mesh::new("LGFF");
    mesh.join(OWNER, OTHER);
    let got = mesh.pay(OTHER, OWNER, 5);
    mesh.within(5, |mesh| mesh.is_claimed(OWNER, &got));
    mesh.chain(&[LEDGER, GATEWAY, OTHER]);
    hold_up_download(&mut mesh);
    mesh.join(GATEWAY, OWNER);
    mesh.throughout(90, |mesh| mesh.is_applied(OWNER, &got) && mesh.balance(OWNER) == BALANCE + 5 && is_served(mesh));
    assert!(mesh.is_final(OWNER, &got), "the owner sees no finality");
    let sends = trade(&mut mesh);
    go_back(&mut mesh, &sends);
}

/// The disk has a megabyte for the owner's own logs, which the download of a backlog takes first.
fn pays_when_out_of_room(kinds: &str) -> bool {
    let mut mesh = Mesh::new(kinds);
    mesh.chain(&[LEDGER, GATEWAY, OWNER]);
    mesh.wait(10);
    mesh.disk(OWNER).set_room(Some(1 << 20));
    for _ in 0..20_000 {
        mesh.town.send(0, OTHER, 1);
    }
    mesh.publish_to(GATEWAY);
    mesh.cut(GATEWAY, OWNER);
    mesh.join(GATEWAY, OWNER);
    mesh.wait(900);
    let order = mesh.order(GATEWAY, 7);
    mesh.submit(OWNER, &order).is_ok()
}

#[test]
#[should_panic(expected = "the owner cannot pay")]
fn a_full_node_that_is_out_of_room_serves_its_owner() {
    assert!(pays_when_out_of_room("LGFF"), "the owner cannot pay");
}

#[test]
#[should_panic(expected = "the owner cannot pay")]
fn a_certified_node_that_is_out_of_room_serves_its_owner() {
    assert!(pays_when_out_of_room("LGGF"), "the owner cannot pay");
}

/// The nodes behind it may depend on it.
#[test]
fn a_node_that_is_short_of_room_uses_all_of_that() {
    for (kinds, has_ledger) in [("LGGF", true), ("LGFF", false), ("LGFF", true)] {
        let mut mesh = Mesh::new(kinds);
        mesh.disk(OWNER).set_room(Some(8 << 20));
        mesh.join(GATEWAY, OWNER);
        if has_ledger {
            mesh.join(LEDGER, GATEWAY);
        }
        mesh.wait(200);
        let last = (0..20_000).map(|_| mesh.town.send(0, OTHER, 1)).last().unwrap();
        mesh.publish_to(GATEWAY);
        mesh.within(300, |mesh| mesh[OWNER].lattice().find(&last).is_some());
    }
}

/// A light wallet cannot pay then either.
#[test]
fn with_no_room_at_all_a_stand_in_signs_nothing_and_loses_nothing() {
    let mut mesh = new_node("LGF");
    let sends = trade(&mut mesh);
    assert!(mesh[OWNER].keep_final());
    mesh.disk(OWNER).set_room(Some(0));
    let order = mesh.order(GATEWAY, 7);
    assert_eq!(mesh.submit(OWNER, &order), Err(Refusal::StorageFull));
    mesh.cut_power(OWNER);
    mesh.disk(OWNER).set_room(None);
    mesh.join(GATEWAY, OWNER);
    mesh.within(15, is_served);
    go_back(&mut mesh, &sends);
}

/// Her lattice has shown it, and her stand-in gets her settled payments only a page at a time.
#[test]
fn a_payment_of_hers_that_only_the_lattice_holds_is_not_denied() {
    let mut mesh = Mesh::new("LGFF");
    mesh.chain(&[OTHER, LEDGER, GATEWAY, OWNER]);
    let (others, hers) = (mesh.pay(OTHER, GATEWAY, 1), Vec::from_iter((1..=60).map(|_| mesh.pay(OTHER, OWNER, 1))));
    mesh.wait(30);
    hold_up_download(&mut mesh);
    mesh.pay(OTHER, GATEWAY, 1);
    mesh.cut_power(OWNER);
    mesh.join(GATEWAY, OWNER);
    mesh.within(200, |mesh| mesh[OWNER].has_stand_in());
    assert!(hers.iter().all(|send| mesh[OWNER].payment_behind_stand_in(send).is_some_and(|it| it.is_final)));
    assert_eq!(mesh[OWNER].payment_behind_stand_in(&others), None);
}

/// All but the ledger and the gateway are new nodes with stand-ins, and have no links. No lattice of theirs has a checkpoint.
fn cut_off_with_stand_ins(mut mesh: Mesh, nodes: &[usize]) -> Mesh {
    let behind = nodes.to_vec();
    mesh.meddle(move |_, to, message| match message {
        Message::Session(_) | Message::Gossip(_) | Message::Feed(_) if behind.contains(&to) => Vec::new(),
        _ => vec![message],
    });
    mesh.join(LEDGER, GATEWAY);
    for &node in nodes {
        mesh.lose_disk(node);
        mesh.join(GATEWAY, node);
    }
    mesh.within(200, |mesh| nodes.iter().all(|it| mesh[*it].has_stand_in() && mesh[*it].may_sign()));
    mesh.cut_off(GATEWAY);
    mesh.stop_meddling();
    mesh
}

/// Neither lattice has the payment that brought the money.
#[test]
fn two_nodes_with_stand_ins_trade_when_they_are_cut_off() {
    let mut mesh = cut_off_with_stand_ins(Mesh::new("LGFF"), &[OWNER, OTHER]);
    mesh.join(OWNER, OTHER);
    mesh.wait(130);
    let send = mesh.pay(OTHER, OWNER, 7);
    mesh.within(2, |mesh| mesh.is_claimed(OWNER, &send) && mesh.is_saved(OTHER, &send));

    // The money goes round, and survives a power cut.
    let back = mesh.pay(OWNER, OTHER, BALANCE + 7);
    mesh.within(2, |mesh| mesh.is_claimed(OTHER, &back));
    mesh.cut_power(OTHER);
    assert!(mesh.is_applied(OTHER, &back));
    mesh.chain(&[LEDGER, GATEWAY, OWNER, OTHER]);
    mesh.within(200, |mesh| [OWNER, OTHER].iter().all(|it| !mesh[*it].has_stand_in() && mesh.is_final(*it, &back)));
    mesh.assert_nobody_cheated();
}

#[test]
fn two_stand_ins_trade_though_they_meet_only_after_the_payment() {
    let mut mesh = cut_off_with_stand_ins(Mesh::new("LGFFF"), &[OWNER, OTHER, THIRD]);
    mesh.join(OTHER, THIRD);
    mesh.wait(130);
    let send = mesh.pay(OTHER, OWNER, 7);
    mesh.wait(60);
    mesh.join(OWNER, OTHER);
    mesh.within(130, |mesh| mesh.is_claimed(OWNER, &send));
}

#[test]
fn two_stand_ins_trade_through_a_third() {
    let mut mesh = cut_off_with_stand_ins(Mesh::new("LGFFF"), &[OWNER, OTHER, THIRD]);
    mesh.chain(&[OTHER, THIRD, OWNER]);
    mesh.wait(130);
    let send = mesh.pay(OTHER, OWNER, 7);
    mesh.within(130, |mesh| mesh.is_claimed(OWNER, &send));
}

#[test]
fn two_stand_ins_trade_with_a_proof_that_is_too_large_for_one_message() {
    let mut mesh = cut_off_with_stand_ins(Mesh::new("LGFFF"), &[OWNER, OTHER, THIRD]);
    mesh.join(OTHER, THIRD);
    mesh.wait(130);
    for _ in 0..100 {
        let send = mesh.pay(THIRD, OTHER, 1);
        mesh.within(5, |mesh| mesh.is_claimed(OTHER, &send));
    }
    mesh.cut_off(THIRD);
    mesh.configure(OTHER, Config { proof_bytes: 2 << 10, ..Config::DEFAULT });
    mesh.join(OWNER, OTHER);
    mesh.wait(130);
    let send = mesh.pay(OTHER, OWNER, BALANCE + 100);
    mesh.within(60, |mesh| mesh.is_claimed(OWNER, &send));
}

/// No lattice has the blocks before the payer's leaf, so none can keep the payment.
#[test]
fn two_stand_ins_trade_though_the_payer_has_a_long_settled_chain() {
    let (mut mesh, send) = pay_after_long_settled_chain();
    mesh.within(2, |mesh| mesh.is_claimed(OWNER, &send));
}

fn pay_after_long_settled_chain() -> (Mesh, BlockId) {
    let mut mesh = Mesh::new("LGFF");
    mesh.chain(&[LEDGER, GATEWAY, OTHER]);
    for _ in 0..100 {
        mesh.pay(OTHER, GATEWAY, 1);
    }
    mesh.wait(30);
    mesh.cut_off(GATEWAY);
    let mut mesh = cut_off_with_stand_ins(mesh, &[OWNER, OTHER]);
    mesh.join(OWNER, OTHER);
    mesh.wait(130);
    let send = mesh.pay(OTHER, OWNER, 7);
    (mesh, send)
}

#[test]
#[should_panic(expected = "it is not saved")]
fn a_payment_between_stand_ins_after_a_long_settled_chain_is_saved() {
    let (mut mesh, send) = pay_after_long_settled_chain();
    mesh.wait(130);
    assert!(mesh.is_saved(OTHER, &send), "it is not saved");
}
