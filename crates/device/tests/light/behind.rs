//! What a full node says while it knows that it is behind.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use kestrel_device::{Lookup, Message};
use kestrel_lattice::{Block, BlockId, Body, Dispute};
use kestrel_light::Message as Light;
use kestrel_sync::{Config, Timer, session, transfer};
use kestrel_wallet::history::Advice;
use kestrel_wallet::page::Limit;
use kestrel_wallet::{Check, Order, Refusal};

use crate::rig::{BALANCE, Dice, LEDGER, Mesh};

/// An uncertified full node that has all the checkpoints.
pub const TOWN: usize = 1;
pub const NODE: usize = 2;
pub const PAYER: usize = 3;
pub const LIGHT_STALL: usize = 4;
/// This account has no device.
pub const STRANGER: usize = 5;

pub fn advice(mesh: &mut Mesh, stall: usize, send: &BlockId) -> Option<Advice> {
    while !mesh[stall].review_history() {}
    let page = mesh[stall].page(Limit { cents: BALANCE, written_off: 0 });
    Some(page.row(page.number_of(send)?).advice?.1)
}

pub fn is_accepted(mesh: &mut Mesh, stall: usize, send: &BlockId) -> bool {
    advice(mesh, stall, send) == Some(Advice::Accept)
}

/// A village whose full node is of this kind. `meanwhile` is settled elsewhere, in one checkpoint.
pub fn village(kind: char, meanwhile: impl FnOnce(&mut Mesh)) -> Mesh {
    let mut mesh = Mesh::new(&format!("LF{kind}ll"));
    mesh.configure(TOWN, Config { inline_bytes: 1024, ..Config::DEFAULT });
    mesh.chain(&[PAYER, NODE, LIGHT_STALL]);
    mesh.wait(10);
    let first = [mesh.pay(NODE, LIGHT_STALL, 1), mesh.pay(LIGHT_STALL, NODE, 1)];
    mesh.within(10, |mesh| mesh.is_claimed(LIGHT_STALL, &first[0]) && mesh.is_claimed(NODE, &first[1]));
    meanwhile(&mut mesh);
    mesh.town.send(STRANGER, TOWN, 1);
    mesh.town.anchor();
    mesh.publish_to(LEDGER);
    mesh.join(LEDGER, TOWN);
    mesh.wait(20);
    mesh.cut_off(LEDGER);
    mesh.wait(20);
    mesh
}

pub fn spend_all(mesh: &mut Mesh) {
    mesh.town.pay(PAYER, STRANGER, BALANCE);
}

pub fn make_backlog(mesh: &mut Mesh) {
    let (mut dice, to) = (Dice::new(1), mesh.address(STRANGER + 1));
    // The dates keep the bundle from being packed into one piece.
    for _ in 0..2 * Config::DEFAULT.large_blocks {
        let minute = dice.roll(0..1 << 32) as u32;
        mesh.town.sign(STRANGER, Body::send(to, 1.try_into().unwrap(), minute));
    }
}

/// The town's node says what it has, and sends no block.
fn meet_without_blocks(mesh: &mut Mesh) {
    mesh.meddle(|from, _, message| match message {
        Message::Session(_) | Message::Feed(_) if from == TOWN => Vec::new(),
        Message::Gossip(kestrel_sync::gossip::Message::Runs(_)) if from == TOWN => Vec::new(),
        _ => vec![message],
    });
    mesh.join(TOWN, NODE);
    mesh.wait(1);
}

/// It offers a large bundle, whose pieces do not come.
pub fn begin_download(mesh: &mut Mesh) {
    mesh.meddle(|_, _, message| match message {
        Message::Session(session::Message::Transfer(transfer::Message::Piece(..))) => Vec::new(),
        _ => vec![message],
    });
    mesh.join(TOWN, NODE);
    mesh.within(20, |mesh| mesh[NODE].merge_progress().is_some());
}

pub fn finish_download(mesh: &mut Mesh) {
    mesh.stop_meddling();
    mesh.cut(TOWN, NODE);
    mesh.join(TOWN, NODE);
}

fn village_with_backlog(kind: char, meanwhile: impl FnOnce(&mut Mesh)) -> Mesh {
    let mut mesh = village(kind, |mesh| {
        make_backlog(mesh);
        meanwhile(mesh);
    });
    begin_download(&mut mesh);
    mesh
}

/// The village has all the checkpoints. The town has a backlog since, in which the payer has spent all.
pub fn village_with_unanchored_backlog() -> Mesh {
    let mut mesh = village('F', |_| {});
    mesh.join(TOWN, NODE);
    mesh.wait(30);
    mesh.cut(TOWN, NODE);
    make_backlog(&mut mesh);
    spend_all(&mut mesh);
    mesh.publish_to(TOWN);
    mesh
}

#[test]
fn a_stall_that_is_taking_in_a_backlog_does_not_accept_spent_money() {
    let mut mesh = village_with_backlog('F', spend_all);
    let send = mesh.pay(PAYER, NODE, 49);
    mesh.throughout(300, |mesh| !is_accepted(mesh, NODE, &send) && !mesh.is_claimed(NODE, &send));
    assert_eq!(advice(&mut mesh, NODE, &send), Some(Advice::Wait));
    assert!(!mesh[NODE].is_caught_up());
    finish_download(&mut mesh);
    mesh.within(90, |mesh| advice(mesh, NODE, &send) == Some(Advice::Refuse));
}

/// She knows of a newer root, and her road has just healed. The gateway restarts before its checkpoints have come.
#[test]
fn a_stall_that_is_behind_does_not_accept_spent_money_while_its_gateway_restarts() {
    for kind in ['F', 'G'] {
        let mut mesh = village(kind, spend_all);
        mesh.cut_off(PAYER);
        let order = mesh.order(NODE, 500);
        let send = mesh.submit_within(70, PAYER, &order).unwrap();
        meet_without_blocks(&mut mesh);
        mesh.cut(TOWN, NODE);
        mesh.join(LEDGER, TOWN);
        mesh.meddle(|_, _, message| match message {
            Message::Light(Light::Circuit(..)) | Message::Session(_) => Vec::new(),
            _ => vec![message],
        });
        mesh.join(TOWN, LIGHT_STALL);
        mesh.within(30, |mesh| mesh.route(NODE).is_some_and(|(to, _)| to == kestrel_light::Destination::Ledger));
        assert!(mesh[NODE].is_behind());
        mesh.cut_off(TOWN);
        mesh.wait(1);
        mesh.join(PAYER, NODE);
        mesh.throughout(3, |mesh| !is_accepted(mesh, NODE, &send));
        assert!(mesh.is_applied(NODE, &send));

        mesh.stop_meddling();
        mesh.chain(&[LEDGER, TOWN, LIGHT_STALL]);
        mesh.throughout(60, |mesh| !is_accepted(mesh, NODE, &send));
        assert!(!mesh.is_applied(NODE, &send));
    }
}

#[test]
fn a_stall_that_is_behind_accepts_no_spent_money_after_its_own_restart() {
    let mut mesh = village_with_backlog('F', spend_all);
    let send = mesh.pay(PAYER, NODE, 49);
    mesh.within(5, |mesh| mesh.is_saved(PAYER, &send));
    mesh.cut_power(NODE);
    mesh.chain(&[TOWN, NODE, PAYER]);
    mesh.throughout(300, |mesh| !is_accepted(mesh, NODE, &send) && !mesh.is_claimed(NODE, &send));
}

#[test]
fn a_stall_that_lacks_one_checkpoint_of_a_neighbour_s_accepts_no_spent_money() {
    let mut mesh = village('F', spend_all);
    meet_without_blocks(&mut mesh);
    let send = mesh.pay(PAYER, NODE, 49);
    mesh.throughout(100, |mesh| !is_accepted(mesh, NODE, &send));
    assert_eq!(advice(&mut mesh, NODE, &send), Some(Advice::Wait));
}

#[test]
fn a_stall_that_is_behind_accepts_no_spent_money_after_a_pause_as_long_as_its_wait() {
    let mut mesh = village('F', spend_all);
    meet_without_blocks(&mut mesh);
    mesh.wait(15);
    mesh.pause(NODE, 130);
    meet_without_blocks(&mut mesh);
    mesh.join(PAYER, NODE);
    let send = mesh.pay(PAYER, NODE, 49);
    mesh.throughout(60, |mesh| !is_accepted(mesh, NODE, &send));
    assert_eq!(advice(&mut mesh, NODE, &send), Some(Advice::Wait));
}

#[test]
fn a_pause_that_ends_a_stall_s_links_does_not_end_the_wait_of_a_payment() {
    for is_downloading in [true, false] {
        println!("downloading: {is_downloading}");
        let mut mesh = if is_downloading { village_with_backlog('F', spend_all) } else { village('F', spend_all) };
        if !is_downloading {
            meet_without_blocks(&mut mesh);
        }
        let send = mesh.pay(PAYER, NODE, 49);
        mesh.wait(15);
        for _ in 0..2 {
            mesh.pause(NODE, 40);
            mesh.throughout(8, |mesh| !is_accepted(mesh, NODE, &send) && !mesh.is_claimed(NODE, &send));
        }
        finish_download(&mut mesh);
        mesh.within(90, |mesh| {
            assert!(!is_accepted(mesh, NODE, &send));
            advice(mesh, NODE, &send) == Some(Advice::Refuse)
        });
    }
}

#[test]
fn a_stall_whose_backlog_has_no_checkpoint_accepts_no_spent_money() {
    let mut mesh = village_with_unanchored_backlog();
    begin_download(&mut mesh);
    let send = mesh.pay(PAYER, NODE, 49);
    mesh.throughout(300, |mesh| !is_accepted(mesh, NODE, &send));
}

#[test]
fn a_broken_link_ends_no_dispute_and_a_dispute_that_runs_out_is_risky() {
    let mut mesh = village_with_unanchored_backlog();
    begin_download(&mut mesh);
    let send = mesh.pay(PAYER, NODE, 49);
    mesh.wait(2);
    mesh.cut_off(TOWN);
    mesh.throughout(120, |mesh| advice(mesh, NODE, &send) == Some(Advice::Wait));
    mesh.wait(Timer::ClaimedCheckpoints.period().as_secs());
    assert_eq!(advice(&mut mesh, NODE, &send), Some(Advice::Risky));
    assert!(!mesh.is_claimed(NODE, &send));
}

#[test]
fn a_full_node_s_restart_ends_no_dispute() {
    let mut mesh = village_with_unanchored_backlog();
    begin_download(&mut mesh);
    let send = mesh.pay(PAYER, NODE, 49);
    mesh.within(5, |mesh| mesh.is_saved(PAYER, &send));
    mesh.cut_off(TOWN);
    mesh.cut_power(NODE);
    mesh.join(NODE, PAYER);
    mesh.wait(200);
    assert!(!is_accepted(&mut mesh, NODE, &send), "spent money is accepted");
}

/// The disk has room for the payment, and none for the dispute (seed 8420102453).
fn dispute_that_a_full_disk_has_refused() -> (Mesh, BlockId) {
    let mut mesh = village_with_unanchored_backlog();
    let send = mesh.pay(PAYER, NODE, 49);
    mesh.within(70, |mesh| is_accepted(mesh, NODE, &send));
    assert!(mesh[NODE].keep_all());
    mesh.disk(NODE).set_room(Some(0));
    mesh.meddle(|_, _, message| match message {
        Message::Session(session::Message::Forks(_) | session::Message::Transfer(_)) | Message::Gossip(_) => Vec::new(),
        _ => vec![message],
    });
    mesh.join(TOWN, NODE);
    mesh.within(20, |mesh| mesh[NODE].is_in_dispute(&send));
    mesh.cut_off(TOWN);
    mesh.disk(NODE).set_room(None);
    (mesh, send)
}

#[test]
fn a_restart_ends_no_dispute_that_a_full_disk_has_refused() {
    let (mut mesh, send) = dispute_that_a_full_disk_has_refused();
    for _ in 0..2 {
        mesh.cut_power(NODE);
        mesh.join(NODE, PAYER);
        mesh.throughout(200, |mesh| !is_accepted(mesh, NODE, &send));
    }
}

#[test]
fn later_payments_are_doubted_too_after_a_full_disk_has_refused_a_dispute() {
    let (mut mesh, _) = dispute_that_a_full_disk_has_refused();
    for _ in 0..2 {
        mesh.cut_power(NODE);
        mesh.join(NODE, PAYER);
        mesh.wait(10);
        let later = mesh.pay(PAYER, NODE, 48);
        mesh.throughout(200, |mesh| !is_accepted(mesh, NODE, &later));
        assert!(mesh.is_applied(NODE, &later));
    }
}

#[test]
fn owner_or_a_checkpoint_ends_the_doubt_of_new_sales_after_lost_disputes() {
    for overrules in [true, false] {
        let (mut mesh, send) = dispute_that_a_full_disk_has_refused();
        mesh.cut_power(NODE);
        mesh.join(NODE, PAYER);
        mesh.within(60, |mesh| mesh[NODE].has_lost_warnings() && mesh[NODE].can_overrule());
        if overrules {
            assert!(mesh[NODE].overrule_wait().unwrap());
        } else {
            mesh.stop_meddling();
            mesh.chain(&[TOWN, LEDGER, NODE]);
            mesh.within(200, |mesh| !mesh[NODE].has_lost_warnings());
            mesh.wait(5);
        }
        mesh.cut_power(NODE);
        assert!(!mesh[NODE].has_lost_warnings() && !mesh[NODE].can_overrule());
        if overrules {
            mesh.join(NODE, PAYER);
            mesh.wait(10);
            let later = mesh.pay(PAYER, NODE, 48);
            mesh.within(100, |mesh| is_accepted(mesh, NODE, &later));
            assert!(!is_accepted(&mut mesh, NODE, &send));
        }
    }
}

/// The bundle stalls, and its blocks come by another way (seed 8420074301).
#[test]
fn a_dispute_ends_with_its_blocks_though_their_bundle_is_still_awaited() {
    let mut mesh = village_with_unanchored_backlog();
    begin_download(&mut mesh);
    mesh.publish_to(NODE);
    mesh.within(1, |mesh| mesh[NODE].lattice().dispute_revision().is_none());
}

/// The payer's head has come by another way, and the bundle is on its way again in the start's first flush (seed 1500000030).
#[test]
fn a_restart_during_a_merge_ends_no_dispute() {
    let mut mesh = village_with_unanchored_backlog();
    begin_download(&mut mesh);
    let town = mesh[TOWN].lattice();
    let head = town.winners(town.account(&mesh.address(PAYER)).unwrap()).last().unwrap();
    let (id, block, proof) = (town.id(head), town.block(head), town.stored_proof(head));
    mesh[NODE].admit(|lattice| lattice.insert(&id, &block, proof.as_ref()));
    mesh.wait(10);
    mesh[NODE].admit(|lattice| {
        let stored = postcard::to_stdvec(lattice.disputes()).unwrap();
        lattice.resume_disputes(postcard::from_bytes(&stored).unwrap());
        lattice.set_merging(true);
        assert!(lattice.is_block_in_dispute(&id));
        lattice.set_merging(false);
        assert!(!lattice.is_block_in_dispute(&id));
    });
}

#[test]
fn a_kiosk_s_restart_ends_no_dispute_for_a_light_stall() {
    let mut mesh = village_with_backlog('G', spend_all);
    let send = mesh.pay(PAYER, LIGHT_STALL, 49);
    mesh.wait(10);
    mesh.cut_off(TOWN);
    mesh.cut_power(NODE);
    mesh.chain(&[PAYER, NODE, LIGHT_STALL]);
    mesh.throughout(300, |mesh| !is_accepted(mesh, LIGHT_STALL, &send));
}

#[test]
fn the_backlog_ends_a_dispute_that_has_outlasted_a_restart() {
    let mut mesh = village_with_backlog('F', |_| {});
    let send = mesh.pay(PAYER, NODE, 49);
    mesh.wait(10);
    mesh.cut_power(NODE);
    mesh.stop_meddling();
    mesh.chain(&[TOWN, NODE, PAYER]);
    mesh.within(90, |mesh| is_accepted(mesh, NODE, &send) && mesh[NODE].lattice().dispute_revision().is_none());
}

#[test]
fn a_certified_node_that_is_taking_in_a_backlog_passes_no_check() {
    let mut mesh = village_with_backlog('G', spend_all);
    let send = mesh.pay(PAYER, LIGHT_STALL, 49);
    mesh.throughout(300, |mesh| !is_accepted(mesh, LIGHT_STALL, &send) && !mesh.is_claimed(LIGHT_STALL, &send));
    assert!(mesh.is_saved(PAYER, &send));
    finish_download(&mut mesh);
    mesh.within(90, |mesh| advice(mesh, LIGHT_STALL, &send) == Some(Advice::Refuse));
}

#[test]
fn honest_payments_are_accepted_once_the_backlog_has_come() {
    let mut mesh = village_with_backlog('G', |_| {});
    let sends = [NODE, LIGHT_STALL].map(|stall| (stall, mesh.pay(PAYER, stall, 49)));
    mesh.wait(60);
    finish_download(&mut mesh);
    mesh.within(90, |mesh| sends.iter().all(|(stall, send)| is_accepted(mesh, *stall, send)));
    assert_eq!(mesh.check(LIGHT_STALL, &sends[1].1), Check::Passed);
}

#[test]
fn a_backlog_takes_back_no_earlier_advice() {
    let mut mesh = village('G', make_backlog);
    let sends = [NODE, LIGHT_STALL].map(|stall| (stall, mesh.pay(PAYER, stall, 49)));
    mesh.wait(10);
    begin_download(&mut mesh);
    mesh.throughout(30, |mesh| sends.iter().all(|(stall, send)| is_accepted(mesh, *stall, send)));
}

#[test]
fn a_root_that_a_walker_has_brought_delays_nothing() {
    let mut mesh = village('G', |_| {});
    meet_without_blocks(&mut mesh);
    mesh.cut_off(TOWN);
    assert!(mesh[NODE].state_root().unwrap().number > mesh[NODE].lattice().last_checkpoint().0);
    for stall in [NODE, LIGHT_STALL] {
        let send = mesh.pay(PAYER, stall, 49);
        mesh.within(1, |mesh| is_accepted(mesh, stall, &send));
    }
}

/// The payer has spent most of his money in town. He pays the light stall from the rest, and she shows the kiosk his leaf.
/// He then goes back to an old disk, and signs so many blocks before he pays.
fn replay_at_a_kiosk_that_has_seen_the_leaf(padding: u64, stall: usize) -> (Mesh, BlockId) {
    let mut mesh = Mesh::new("LGGlll");
    let (old, other_stall) = (mesh.backup(PAYER), 5);
    mesh.chain(&[LEDGER, TOWN, PAYER]);
    mesh.wait(10);
    let spent = mesh.pay(PAYER, TOWN, BALANCE - 10);
    mesh.within(30, |mesh| mesh.is_final(PAYER, &spent));
    mesh.wait(30);
    mesh.cut_off(PAYER);
    mesh.wait(130);
    mesh.chain(&[LIGHT_STALL, NODE, other_stall, PAYER]);
    mesh.wait(10);
    mesh.drop_routed_queries_from(PAYER);
    let honest = mesh.pay(PAYER, other_stall, 5);
    mesh.within(70, |mesh| is_accepted(mesh, other_stall, &honest));
    mesh.wait(10);
    mesh.cut_off(other_stall);

    mesh.start_from(PAYER, old);
    mesh.join(PAYER, LIGHT_STALL);
    mesh.cut_off(NODE);
    mesh.within(200, |mesh| mesh[PAYER].may_sign());
    mesh.cut_off(PAYER);
    (1..=padding).for_each(|cents| _ = mesh.pay(PAYER, LIGHT_STALL, cents));
    let order = mesh.order(stall, 49);
    let send = mesh.submit_within(70, PAYER, &order).unwrap();
    mesh.join(PAYER, NODE);
    mesh.within(10, |mesh| mesh.is_applied(NODE, &send));
    (mesh, send)
}

#[test]
fn a_full_stall_that_has_seen_the_payers_newer_leaf_accepts_no_older_state() {
    for padding in [0, 3] {
        let (mut mesh, send) = replay_at_a_kiosk_that_has_seen_the_leaf(padding, NODE);
        for _ in 0..2 {
            mesh.throughout(70, |mesh| !is_accepted(mesh, NODE, &send));
            assert_eq!(
                (advice(&mut mesh, NODE, &send), mesh.check(NODE, &send)),
                (Some(Advice::Risky), Check::Outdated)
            );
            mesh.cut_power(NODE);
            mesh.join(PAYER, NODE);
        }
        let next = mesh.pay(PAYER, NODE, 48);
        mesh.throughout(70, |mesh| !is_accepted(mesh, NODE, &next));
        assert!(mesh.is_applied(NODE, &next));
    }
}

#[test]
fn a_light_stall_that_was_told_of_a_replay_does_not_accept_the_next_sale_unchecked() {
    let (mut mesh, send) = replay_at_a_kiosk_that_has_seen_the_leaf(0, LIGHT_STALL);
    mesh.join(NODE, LIGHT_STALL);
    mesh.within(20, |mesh| mesh.is_applied(LIGHT_STALL, &send) && mesh.check(LIGHT_STALL, &send) == Check::Failed);
    mesh.cut_off(NODE);
    mesh.wait(70);
    mesh.join(PAYER, LIGHT_STALL);
    let next = mesh.pay(PAYER, LIGHT_STALL, 48);
    mesh.throughout(70, |mesh| !is_accepted(mesh, LIGHT_STALL, &next));
    assert!(mesh.is_applied(LIGHT_STALL, &next));
}

#[test]
fn a_claim_to_have_the_checkpoints_gets_one_wait_however_often_it_is_made() {
    let mut mesh = village('G', |_| {});
    for _ in 0..4 {
        mesh.cut_off(TOWN);
        mesh.wait(10);
        meet_without_blocks(&mut mesh);
        mesh.wait(Timer::Hearsay.period().as_secs() / 4);
    }
    for stall in [NODE, LIGHT_STALL] {
        let send = mesh.pay(PAYER, stall, 49);
        mesh.within(1, |mesh| is_accepted(mesh, stall, &send));
    }
}

/// A stall is paid as a download begins that never ends. Says whether she is told to accept within the longest wait.
fn accepts_during_endless_download(meanwhile: impl FnOnce(&mut Mesh)) -> bool {
    let mut mesh = village_with_backlog('F', meanwhile);
    let send = mesh.pay(PAYER, NODE, 49);
    mesh.wait((Timer::ClaimedCheckpoints.period() + Timer::Hearsay.period()).as_secs() + 5);
    is_accepted(&mut mesh, NODE, &send)
}

#[test]
fn a_bundle_that_never_ends_gets_a_bounded_wait() {
    assert!(accepts_during_endless_download(|_| {}));
}

#[test]
fn spent_money_is_not_accepted_after_half_an_hour_in_which_no_piece_of_the_backlog_has_come() {
    assert!(!accepts_during_endless_download(spend_all), "spent money is accepted");
}

fn village_with_stalled_download(kind: char, meanwhile: impl FnOnce(&mut Mesh)) -> Mesh {
    let mut mesh = village_with_backlog(kind, meanwhile);
    mesh.wait((Timer::ClaimedCheckpoints.period() + Timer::Hearsay.period()).as_secs() + 5);
    mesh
}

#[test]
fn spent_money_that_comes_after_half_an_hour_of_a_stalled_download_is_not_accepted() {
    for (kind, stall) in [('F', NODE), ('G', LIGHT_STALL)] {
        let mut mesh = village_with_stalled_download(kind, spend_all);
        let send = mesh.pay(PAYER, stall, 49);
        mesh.throughout(70, |mesh| !is_accepted(mesh, stall, &send));
        assert_eq!(
            (advice(&mut mesh, stall, &send), mesh.check(stall, &send)),
            (Some(Advice::Risky), Check::Unanswered)
        );
        mesh.cut_off(TOWN);
        mesh.cut_power(NODE);
        mesh.chain(&[PAYER, NODE, LIGHT_STALL]);
        mesh.throughout(200, |mesh| !is_accepted(mesh, stall, &send));
    }
}

#[test]
fn a_stalled_download_spares_other_accounts() {
    let mut mesh = village_with_stalled_download('G', |_| {});
    for stall in [NODE, LIGHT_STALL] {
        let send = mesh.pay(PAYER, stall, 49);
        mesh.within(10, |mesh| is_accepted(mesh, stall, &send));
    }
}

/// The download has stalled for over half an hour, and the town's node has left. The node has then been restarted.
fn village_with_abandoned_download(meanwhile: impl FnOnce(&mut Mesh)) -> (Mesh, [(usize, BlockId); 2]) {
    let mut mesh = village_with_stalled_download('G', meanwhile);
    mesh.cut_off(TOWN);
    mesh.wait(200);
    mesh.cut_power(NODE);
    mesh.chain(&[PAYER, NODE, LIGHT_STALL]);
    mesh.wait(2 * Timer::ClaimedCheckpoints.period().as_secs());
    let sends = [NODE, LIGHT_STALL].map(|stall| (stall, mesh.pay(PAYER, stall, 49)));
    mesh.throughout(70, |mesh| !sends.iter().any(|(stall, send)| is_accepted(mesh, *stall, send)));
    assert_eq!(sends.map(|(stall, send)| advice(&mut mesh, stall, &send)), [Some(Advice::Risky); 2]);
    (mesh, sends)
}

#[test]
fn spent_money_is_not_accepted_once_its_backlog_is_no_longer_offered() {
    village_with_abandoned_download(spend_all);
}

#[test]
fn an_honest_payer_whom_an_abandoned_backlog_touches_is_accepted_once_it_has_come() {
    let (mut mesh, sends) = village_with_abandoned_download(|mesh| {
        mesh.join(PAYER, TOWN);
        mesh.cut(PAYER, NODE);
        let earlier = mesh.pay(PAYER, TOWN, 1);
        mesh.within(30, |mesh| mesh.is_applied(TOWN, &earlier));
        mesh.cut_off(PAYER);
    });
    finish_download(&mut mesh);
    mesh.within(150, |mesh| sends.iter().all(|(stall, send)| is_accepted(mesh, *stall, send)));
}

#[test]
fn a_backlog_is_heeded_though_an_earlier_one_has_used_up_the_wait() {
    let mut mesh = village_with_unanchored_backlog();
    let lie = Dispute { seq: 1, has_rival: true, checkpoint: u64::MAX };
    let account = mesh[NODE].lattice().account(&mesh.address(TOWN)).unwrap();
    mesh[NODE].admit(|lattice| lattice.note_dispute(account, lie));
    mesh.wait(Timer::ClaimedCheckpoints.period().as_secs() + 5);
    begin_download(&mut mesh);
    mesh.cut_off(TOWN);
    mesh.wait(200);
    let send = mesh.pay(PAYER, NODE, 49);
    mesh.throughout(70, |mesh| !is_accepted(mesh, NODE, &send));
    assert!(mesh.is_applied(NODE, &send));
}

#[test]
fn a_new_link_to_the_peer_does_not_pass_for_the_delivery_of_its_backlog() {
    let mut mesh = village_with_unanchored_backlog();
    mesh.meddle(|from, _, message| match message {
        Message::Session(session::Message::Frame(_, session::Frame::Answer { .. })) if from == TOWN => Vec::new(),
        Message::Session(session::Message::Transfer(_)) | Message::Gossip(_) => Vec::new(),
        _ => vec![message],
    });
    mesh.join(TOWN, NODE);
    mesh.within(20, |mesh| mesh[NODE].lattice().dispute_revision().is_some());
    mesh.silence(TOWN);
    let send = mesh.pay(PAYER, NODE, 49);
    mesh.within(2, |mesh| mesh[NODE].is_in_dispute(&send));
    mesh.cut(TOWN, NODE);
    mesh.join(TOWN, NODE);
    mesh.throughout(200, |mesh| mesh[NODE].is_in_dispute(&send) && !is_accepted(mesh, NODE, &send));
}

#[test]
fn a_delivered_backlog_ends_its_dispute_though_an_earlier_link_is_still_unanswered() {
    let mut mesh = village('F', |_| {});
    mesh.join(TOWN, NODE);
    mesh.wait(30);
    mesh.cut(TOWN, NODE);
    make_backlog(&mut mesh);
    mesh.publish_to(TOWN);
    mesh.meddle(|from, _, message| match message {
        Message::Session(session::Message::Frame(_, session::Frame::Answer { .. })) if from == TOWN => Vec::new(),
        Message::Session(session::Message::Transfer(_)) | Message::Gossip(_) => Vec::new(),
        _ => vec![message],
    });
    mesh.join(TOWN, NODE);
    mesh.within(20, |mesh| mesh[NODE].lattice().dispute_revision().is_some());
    mesh.wait(Timer::OtherAnswer.period().as_secs());

    // Only the town's node has noticed that the first link is dead.
    let dead_link = mesh.link_between(TOWN, NODE);
    mesh[TOWN].link_down(dead_link);
    mesh.stop_meddling();
    mesh.join(TOWN, NODE);
    mesh.within(20, |mesh| {
        let has_backlog = mesh[NODE].lattice().len() == mesh[TOWN].lattice().len();
        assert!(has_backlog || mesh[NODE].lattice().dispute_revision().is_some());
        has_backlog
    });
    mesh.within(10, |mesh| mesh[NODE].lattice().dispute_revision().is_none());
}

pub const NEIGHBOUR: usize = 4;

/// The node meets two peers with one backlog, to which `diverge` adds. It has begun to fetch the neighbour's.
pub fn meet_two_with_one_backlog<T>(diverge: impl FnOnce(&mut Mesh) -> T) -> (Mesh, T) {
    let mut mesh = Mesh::new("LFFlF");
    for node in [TOWN, NEIGHBOUR] {
        mesh.configure(node, Config { inline_bytes: 1024, ..Config::DEFAULT });
        mesh.join(node, NODE);
    }
    mesh.join(PAYER, NODE);
    mesh.wait(30);
    [TOWN, NEIGHBOUR].into_iter().for_each(|node| mesh.cut_off(node));
    make_backlog(&mut mesh);
    mesh.publish_to(NEIGHBOUR);
    mesh.publish_to(TOWN);
    let added = diverge(&mut mesh);
    mesh.wait(1);

    mesh.limit_rate(NEIGHBOUR, NODE, 20_000);
    mesh.delay(TOWN, NODE, Duration::from_millis(100));
    mesh.chain(&[NEIGHBOUR, NODE, TOWN]);
    (mesh, added)
}

pub fn spend_in_town(mesh: &mut Mesh) -> BlockId {
    let spent = mesh.town.pay(PAYER, STRANGER, BALANCE);
    mesh.publish_to(TOWN);
    spent
}

/// The neighbour's backlog is the town's and one block more. Both touch the neighbour's account.
fn add_to_neighbours_backlog(mesh: &mut Mesh) {
    mesh.town.send(NEIGHBOUR, STRANGER, 2);
    mesh.publish_to(TOWN);
    mesh.publish_to(NEIGHBOUR);
    mesh.pay(NEIGHBOUR, STRANGER, 1);
}

pub fn await_neighbours_bundle(mesh: &mut Mesh) {
    mesh.within(60, |mesh| mesh[NODE].lattice().len() >= mesh[NEIGHBOUR].lattice().len());
}

#[test]
fn a_neighbours_bundle_of_about_the_same_size_does_not_pass_for_the_delivery_of_a_backlog() {
    let (mut mesh, spent) = meet_two_with_one_backlog(spend_in_town);
    await_neighbours_bundle(&mut mesh);
    assert!(mesh[NODE].lattice().find(&spent).is_none() && mesh[NODE].lattice().disputes().additions >= 2);
    mesh.delay(TOWN, NODE, Duration::from_secs(4));
    let send = mesh.pay(PAYER, NODE, 49);
    mesh.within(120, |mesh| {
        assert!(!is_accepted(mesh, NODE, &send), "spent money is accepted");
        mesh[NODE].lattice().find(&spent).is_some()
    });
    mesh.within(120, |mesh| mesh[NODE].lattice().dispute_revision().is_none());
}

/// The node has had the neighbour's bundle, and then one of the two peers leaves.
fn is_dispute_of_equal_backlogs_over(leaving: usize) -> bool {
    let (mut mesh, ()) = meet_two_with_one_backlog(|_| {});
    await_neighbours_bundle(&mut mesh);
    assert!(mesh[NODE].lattice().disputes().additions >= 2);
    mesh.cut_off(leaving);
    mesh.wait(120);
    mesh[NODE].lattice().dispute_revision().is_none()
}

#[test]
fn one_bundle_ends_the_dispute_of_two_equal_backlogs_though_the_other_peer_leaves() {
    assert!(is_dispute_of_equal_backlogs_over(TOWN), "it is still in dispute");
}

#[test]
fn one_bundle_ends_the_dispute_of_two_equal_backlogs_though_its_own_peer_leaves() {
    assert!(is_dispute_of_equal_backlogs_over(NEIGHBOUR), "it is still in dispute");
}

/// The two peers have equally many blocks, and only the town's has the payer's.
#[test]
fn a_bundle_does_not_end_the_dispute_of_a_backlog_with_as_many_blocks_but_others() {
    let (mut mesh, spent) = meet_two_with_one_backlog(|mesh| {
        let spent = spend_in_town(mesh);
        [1, 2].into_iter().for_each(|cents| _ = mesh.pay(NEIGHBOUR, STRANGER, cents));
        mesh.wait(1);
        assert_eq!(mesh[TOWN].lattice().len(), mesh[NEIGHBOUR].lattice().len());
        spent
    });
    await_neighbours_bundle(&mut mesh);
    mesh.cut_off(TOWN);
    let send = mesh.pay(PAYER, NODE, 49);
    mesh.throughout(300, |mesh| !is_accepted(mesh, NODE, &send));
    assert!(mesh[NODE].lattice().find(&spent).is_none() && mesh[NODE].is_in_dispute(&send));
}

/// The town's link breaks and the node is paid, and only then does the neighbour's bundle come.
pub fn merge_after_broken_link<T>(diverge: impl FnOnce(&mut Mesh) -> T, payer: usize) -> (Mesh, BlockId) {
    let (mut mesh, _) = meet_two_with_one_backlog(diverge);
    mesh.meddle(|_, _, message| match message {
        Message::Session(session::Message::Transfer(transfer::Message::Piece(..))) => Vec::new(),
        _ => vec![message],
    });
    mesh.within(20, |mesh| mesh[NODE].lattice().disputes().additions >= 2);
    mesh.cut_off(TOWN);
    let send = mesh.pay(payer, NODE, 49);
    mesh.within(2, |mesh| mesh[NODE].is_in_dispute(&send));
    mesh.wait(60);
    mesh.stop_meddling();
    mesh.cut(NEIGHBOUR, NODE);
    mesh.join(NEIGHBOUR, NODE);
    await_neighbours_bundle(&mut mesh);
    mesh.wait(30);
    (mesh, send)
}

#[test]
fn honest_sales_go_on_once_a_neighbour_has_brought_more_than_a_backlog_whose_link_has_broken() {
    let (mut mesh, send) = merge_after_broken_link(add_to_neighbours_backlog, NEIGHBOUR);
    assert!(is_accepted(&mut mesh, NODE, &send));
}

fn add_to_towns_backlog(mesh: &mut Mesh) {
    (1..10).for_each(|cents| _ = mesh.town.send(STRANGER, STRANGER + 1, cents));
    mesh.publish_to(TOWN);
}

#[test]
fn honest_sales_go_on_once_a_backlog_s_peer_has_come_back_with_a_small_rest() {
    let diverge = |mesh: &mut Mesh| {
        add_to_neighbours_backlog(mesh);
        add_to_towns_backlog(mesh);
    };
    let (mut mesh, send) = merge_after_broken_link(diverge, NEIGHBOUR);
    mesh.join(TOWN, NODE);
    mesh.within(60, |mesh| mesh[NODE].lattice().find(&mesh.town.heads[STRANGER]).is_some());
    mesh.within(60, |mesh| is_accepted(mesh, NODE, &send));
}

#[test]
fn a_smaller_bundle_does_not_end_the_dispute_of_a_backlog_whose_link_has_broken() {
    let diverge = |mesh: &mut Mesh| {
        add_to_towns_backlog(mesh);
        spend_in_town(mesh)
    };
    let (mut mesh, send) = merge_after_broken_link(diverge, PAYER);
    assert!(!is_accepted(&mut mesh, NODE, &send), "spent money is accepted");
}

/// The node has begun to fetch the town's backlog, from the town or through a bridge. It is paid, and that link breaks.
/// A neighbour then brings a checkpoint that has none of the backlog.
fn accepts_after_unrelated_checkpoint(is_beside_bridge: bool, cuts_power: bool) -> bool {
    const BRIDGE: usize = 7;
    let mut mesh = Mesh::new("LFFlFllF");
    mesh.configure(TOWN, Config { inline_bytes: 1024, ..Config::DEFAULT });
    mesh.chain(&[PAYER, NODE, BRIDGE]);
    mesh.wait(30);
    mesh.town.send(STRANGER, STRANGER + 1, 1);
    mesh.town.anchor();
    mesh.publish_to(LEDGER);
    mesh.join(LEDGER, NEIGHBOUR);
    mesh.wait(20);
    mesh.cut_off(LEDGER);
    make_backlog(&mut mesh);
    spend_all(&mut mesh);
    mesh.publish_to(TOWN);
    mesh.wait(100);

    mesh.meddle(|_, _, message| match message {
        Message::Session(session::Message::Transfer(transfer::Message::Piece(..))) | Message::Feed(_) => Vec::new(),
        Message::Gossip(_) => Vec::new(),
        _ => vec![message],
    });
    mesh.join(TOWN, if is_beside_bridge { BRIDGE } else { NODE });
    mesh.within(20, |mesh| mesh[NODE].merge_progress().is_some());
    assert_eq!(mesh[NODE].lattice().dispute_revision().is_none(), is_beside_bridge);
    let send = mesh.pay(PAYER, NODE, 49);
    mesh.wait(5);
    [TOWN, BRIDGE].into_iter().for_each(|node| mesh.cut_off(node));
    if cuts_power {
        mesh.cut_power(NODE);
        mesh.join(PAYER, NODE);
    }
    mesh.throughout(45, |mesh| !is_accepted(mesh, NODE, &send));

    mesh.stop_meddling();
    let counted = mesh[NODE].lattice().last_checkpoint().0;
    mesh.join(NEIGHBOUR, NODE);
    mesh.within(20, |mesh| mesh[NODE].lattice().last_checkpoint().0 > counted);
    mesh.wait(30);
    is_accepted(&mut mesh, NODE, &send)
}

#[test]
fn an_unrelated_checkpoint_does_not_end_the_dispute_of_a_backlog() {
    assert!(!accepts_after_unrelated_checkpoint(false, false) && !accepts_after_unrelated_checkpoint(false, true));
}

#[test]
fn an_unrelated_checkpoint_does_not_end_the_doubt_of_a_node_that_has_not_reconciled() {
    assert!(!accepts_after_unrelated_checkpoint(true, false));
}

/// The backlog and the rates are both about a thousandth of real ones.
#[test]
fn spent_money_is_not_accepted_during_a_download_that_takes_over_half_an_hour() {
    const PIECES_IN_30_S: u32 = 3;
    let mut mesh = village('F', |mesh| {
        make_backlog(mesh);
        spend_all(mesh);
    });
    mesh.configure(TOWN, Config { inline_bytes: 1024, piece_bytes: 128, ..Config::DEFAULT });
    mesh.configure(NODE, Config { least_backlog_rate: 2, ..Config::DEFAULT });
    let allowance = Rc::new(Cell::new(PIECES_IN_30_S));
    let pieces_left = allowance.clone();
    mesh.meddle(move |_, _, message| {
        if let Message::Session(session::Message::Transfer(transfer::Message::Piece(..))) = message {
            if pieces_left.get() == 0 {
                return Vec::new();
            }
            pieces_left.set(pieces_left.get() - 1);
        }
        vec![message]
    });
    mesh.join(TOWN, NODE);
    mesh.within(20, |mesh| mesh[NODE].merge_progress().is_some());
    let (began, send) = (mesh.now, mesh.pay(PAYER, NODE, 49));
    while advice(&mut mesh, NODE, &send) != Some(Advice::Refuse) {
        allowance.set(PIECES_IN_30_S);
        mesh.wait(30);
        assert!(!is_accepted(&mut mesh, NODE, &send) && !mesh.is_claimed(NODE, &send), "after {:?}", mesh.now - began);
        assert!(mesh.now < began + Duration::from_hours(3), "the download does not end");
    }
    assert!(mesh.now > began + Duration::from_mins(40), "the download took only {:?}", mesh.now - began);
}

/// The ledger was in reach for long enough to start a stand-in. It has gone, and the backlog is still arriving.
fn village_with_stand_in(meanwhile: impl FnOnce(&mut Mesh)) -> Mesh {
    let mut mesh = village_with_backlog('F', meanwhile);
    mesh.cut_off(PAYER);
    mesh.join(LEDGER, TOWN);
    mesh.within(200, |mesh| mesh[NODE].has_stand_in());
    mesh.cut_off(LEDGER);
    mesh.wait(200);
    mesh
}

/// The town's node sends no more pieces, and answers no light wallet.
fn pay_stand_in(mesh: &mut Mesh) -> BlockId {
    mesh.meddle(|from, _, message| match message {
        Message::Session(session::Message::Transfer(transfer::Message::Piece(..))) => Vec::new(),
        Message::Light(Light::Report(..)) if from == TOWN => Vec::new(),
        _ => vec![message],
    });
    mesh.join(PAYER, NODE);
    mesh.wait(10);
    mesh.pay(PAYER, NODE, 49)
}

#[test]
fn a_stand_in_does_not_accept_spent_money_unchecked_while_the_backlog_arrives() {
    for cuts_power in [false, true] {
        let mut mesh = village_with_stand_in(spend_all);
        let send = pay_stand_in(&mut mesh);
        if cuts_power {
            mesh.within(5, |mesh| mesh.is_saved(PAYER, &send));
            mesh.cut_power(NODE);
            mesh.chain(&[TOWN, NODE, PAYER]);
        }
        mesh.throughout(300, |mesh| !is_accepted(mesh, NODE, &send) && !mesh.is_claimed(NODE, &send));
        assert!(mesh[NODE].has_stand_in());
        assert_eq!(advice(&mut mesh, NODE, &send), Some(Advice::Wait));
        // The link stays up, since a stall that is cut off does not wait.
        mesh.stop_meddling();
        mesh.throughout(200, |mesh| !is_accepted(mesh, NODE, &send) && !mesh.is_claimed(NODE, &send));
        assert_eq!(advice(&mut mesh, NODE, &send), Some(Advice::Refuse));
    }
}

#[test]
fn a_stand_in_does_not_accept_spent_money_once_the_link_to_the_backlog_has_broken() {
    let mut mesh = village_with_stand_in(spend_all);
    let send = pay_stand_in(&mut mesh);
    mesh.wait(60);
    mesh.cut_off(TOWN);
    mesh.wait(150);
    assert!(!is_accepted(&mut mesh, NODE, &send), "spent money is accepted");
}

const STALL: usize = 4;

/// A kiosk tells a stall's stand-in that a payment is in dispute. The stall's own node can then catch up with the kiosk.
/// An honest payer has been paid in the town, by somebody who has gone on trading there. The other has spent all there.
fn end_stand_in_during_dispute(is_honest: bool) -> (Mesh, BlockId) {
    let hold_up = |mesh: &mut Mesh, holds_up_stall: bool| {
        mesh.meddle(move |from, to, message| match message {
            Message::Session(_) | Message::Gossip(_) | Message::Feed(_) if to == STALL && holds_up_stall => Vec::new(),
            Message::Session(session::Message::Transfer(_)) => Vec::new(),
            Message::Session(session::Message::Frame(_, session::Frame::Answer { .. })) if from == TOWN => Vec::new(),
            _ => vec![message],
        });
    };
    let mut mesh = Mesh::new("LFGlF");
    mesh.town.send(STRANGER, TOWN, 1);
    mesh.town.anchor();
    mesh.publish_to(LEDGER);
    hold_up(&mut mesh, true);
    mesh.chain(&[TOWN, LEDGER, NODE, STALL]);
    mesh.join(PAYER, NODE);
    mesh.within(200, |mesh| mesh[STALL].has_stand_in());
    mesh.cut_off(LEDGER);
    mesh.wait(200);
    if is_honest {
        mesh.cut_off(PAYER);
        mesh.join(PAYER, TOWN);
        let income = mesh.town.send(STRANGER, PAYER, 100);
        mesh.publish_to(TOWN);
        mesh.within(70, |mesh| mesh.is_claimed(PAYER, &income));
        let earlier = mesh.pay(PAYER, TOWN, BALANCE);
        mesh.within(10, |mesh| mesh.is_applied(TOWN, &earlier));
        mesh.cut_off(PAYER);
    }
    make_backlog(&mut mesh);
    if !is_honest {
        spend_all(&mut mesh);
    }
    mesh.publish_to(TOWN);
    mesh.join(TOWN, NODE);
    mesh.within(20, |mesh| mesh[NODE].lattice().dispute_revision().is_some());
    mesh.cut_off(TOWN);
    if is_honest {
        mesh.join(PAYER, NODE);
    }

    let send = mesh.pay(PAYER, STALL, 49);
    mesh.within(10, |mesh| mesh[STALL].owners_wallet().unwrap().is_in_dispute(&send));
    hold_up(&mut mesh, false);
    mesh.cut(NODE, STALL);
    mesh.join(NODE, STALL);
    (mesh, send)
}

#[test]
fn a_kiosks_dispute_stands_when_the_owner_goes_back_from_her_stand_in() {
    let (mut mesh, send) = end_stand_in_during_dispute(false);
    mesh.throughout(Timer::ClaimedCheckpoints.period().as_secs() + 100, |mesh| !is_accepted(mesh, STALL, &send));
    assert!(!mesh[STALL].has_stand_in());
}

/// A merge of the kiosk's is held up, and has disputed a payment to the light stall. Its payer has spent only a cent elsewhere.
fn honest_payment_in_dispute() -> (Mesh, BlockId) {
    let mut mesh = Mesh::new("LFGll");
    mesh.configure(TOWN, Config { inline_bytes: 1024, ..Config::DEFAULT });
    mesh.join(NODE, LIGHT_STALL);
    make_backlog(&mut mesh);
    mesh.publish_to(TOWN);
    mesh.join(PAYER, TOWN);
    let earlier = mesh.pay(PAYER, TOWN, 1);
    mesh.within(30, |mesh| mesh.is_claimed(TOWN, &earlier));
    mesh.cut_off(PAYER);
    begin_download(&mut mesh);
    mesh.join(PAYER, NODE);
    let send = mesh.pay(PAYER, LIGHT_STALL, 49);
    mesh.within(20, |mesh| mesh[LIGHT_STALL].owners_wallet().unwrap().is_in_dispute(&send));
    mesh.throughout(5, |mesh| advice(mesh, LIGHT_STALL, &send) == Some(Advice::Wait));
    assert!(mesh[LIGHT_STALL].keep_all());
    (mesh, send)
}

#[test]
fn an_honest_payment_is_accepted_once_the_merge_that_disputed_it_is_over() {
    let (mut mesh, send) = honest_payment_in_dispute();
    finish_download(&mut mesh);
    mesh.within(150, |mesh| is_accepted(mesh, LIGHT_STALL, &send));
}

#[test]
fn an_honest_payment_is_accepted_though_the_role_changes_during_the_merge() {
    let (mut mesh, send) = honest_payment_in_dispute();
    mesh.change_role(LIGHT_STALL);
    mesh.join(NODE, LIGHT_STALL);
    finish_download(&mut mesh);
    mesh.wait(300);
    assert_eq!(mesh[LIGHT_STALL].lattice().len(), mesh[TOWN].lattice().len());
    assert!(mesh.is_applied(LIGHT_STALL, &send));
    assert_eq!(advice(&mut mesh, LIGHT_STALL, &send), Some(Advice::Accept), "the merge is over");
    assert!(!mesh[LIGHT_STALL].has_stand_in());
    mesh.cut_power(LIGHT_STALL);
    mesh.join(NODE, LIGHT_STALL);
    mesh.within(70, |mesh| is_accepted(mesh, LIGHT_STALL, &send) && !mesh[LIGHT_STALL].has_stand_in());
}

#[test]
fn a_restart_after_a_change_of_role_neither_ends_a_dispute_nor_makes_it_last() {
    let (mut mesh, send) = honest_payment_in_dispute();
    mesh.change_role(LIGHT_STALL);
    for _ in 0..2 {
        mesh.join(NODE, LIGHT_STALL);
        mesh.throughout(100, |mesh| !is_accepted(mesh, LIGHT_STALL, &send));
        mesh.cut_power(LIGHT_STALL);
    }
    mesh.join(NODE, LIGHT_STALL);
    finish_download(&mut mesh);
    mesh.within(300, |mesh| is_accepted(mesh, LIGHT_STALL, &send) && !mesh[LIGHT_STALL].has_stand_in());
}

#[test]
fn the_backlog_ends_a_dispute_that_a_stand_in_has_heard_of() {
    let (mut mesh, send) = end_stand_in_during_dispute(true);
    mesh.throughout(100, |mesh| advice(mesh, STALL, &send) == Some(Advice::Wait));
    mesh.stop_meddling();
    mesh.join(TOWN, NODE);
    mesh.within(200, |mesh| mesh[STALL].lattice().len() >= mesh[TOWN].lattice().len());
    mesh.wait(120);
    assert!(!mesh[NODE].is_in_dispute(&send));
    assert!(is_accepted(&mut mesh, STALL, &send), "an honest payment stays risky");
    assert!(!mesh[STALL].has_stand_in());
}

#[test]
fn a_stall_accepts_honest_money_once_the_backlog_has_come_or_stopped_or_the_wait_is_over() {
    let endings: [fn(&mut Mesh); 3] = [
        finish_download,
        |mesh| mesh.cut_off(TOWN),
        |mesh| mesh.wait((Timer::ClaimedCheckpoints.period() + Timer::Hearsay.period()).as_secs()),
    ];
    for end_wait in endings {
        let mut mesh = village_with_stand_in(|_| {});
        let send = pay_stand_in(&mut mesh);
        mesh.throughout(60, |mesh| !is_accepted(mesh, NODE, &send));
        end_wait(&mut mesh);
        mesh.within(150, |mesh| is_accepted(mesh, NODE, &send) && mesh.is_claimed(NODE, &send));
    }
}

#[test]
fn a_backlog_takes_back_no_advice_of_a_stand_in_s() {
    let mut mesh = village_with_stand_in(|_| {});
    mesh.cut_off(TOWN);
    mesh.wait(200);
    let send = pay_stand_in(&mut mesh);
    mesh.within(10, |mesh| mesh.is_claimed(NODE, &send));
    begin_download(&mut mesh);
    mesh.throughout(60, |mesh| mesh[NODE].has_stand_in() && is_accepted(mesh, NODE, &send));
}

/// Every checkpoint reaches the node a second after its state root.
#[test]
fn a_busy_mesh_that_is_always_some_checkpoints_behind_delays_nothing() {
    let mut mesh = Mesh::new("LGFlF");
    mesh.chain(&[4, LEDGER, TOWN, NODE, PAYER]);
    mesh.join(4, NODE);
    mesh.wait(20);
    mesh.delay(TOWN, NODE, Duration::from_secs(1));
    mesh.meddle(|from, to, message| match message {
        Message::Light(Light::Root(_)) => vec![message],
        _ if (from, to) == (4, NODE) => Vec::new(),
        _ => vec![message],
    });
    let mut was_behind = false;
    for second in 0..70 {
        mesh.pay(4, TOWN, 1);
        let send = mesh.pay(PAYER, NODE, 1);
        mesh.throughout(1, |mesh| {
            was_behind |= mesh[NODE].state_root().unwrap().number > mesh[NODE].lattice().last_checkpoint().0;
            second < 10 || mesh.verdict(NODE, &send).is_none() || mesh.check(NODE, &send) == Check::Passed
        });
    }
    assert!(was_behind);
}

/// An order to an account that is enrolled while the village is cut off.
fn village_that_lacks_an_account(kind: char) -> (Mesh, Order) {
    let mut mesh = village_with_backlog(kind, |mesh| {
        let open: Block = mesh.town.fixture.open(99);
        mesh.town.lattice.insert(&mesh.town.fixture.network.id(&open), &open, None);
    });
    let order = Order { to: mesh.town.fixture.address(99), ..mesh.order(TOWN, 7) };
    (mesh, order)
}

#[test]
fn a_node_that_is_behind_denies_no_payee_and_no_payment() {
    let (mut mesh, order) = village_that_lacks_an_account('F');
    mesh.throughout(200, |mesh| mesh[NODE].pay(&order) == Err(Refusal::NotReady));
    let settled = mesh.town.heads[STRANGER];
    assert_eq!(mesh[NODE].look_up_payment(&settled), Lookup::Pending);
    finish_download(&mut mesh);
    mesh.within(90, |mesh| mesh[NODE].pay(&order).is_ok());
    mesh.wait(1);
    let typo = Order { to: mesh.town.fixture.address(98), ..mesh.order(TOWN, 7) };
    assert_eq!(mesh[NODE].pay(&typo), Err(Refusal::UnknownPayee));
}

#[test]
fn a_node_that_is_behind_denies_no_payee_once_its_download_is_cut_off() {
    let (mut mesh, order) = village_that_lacks_an_account('F');
    mesh.cut_off(TOWN);
    mesh.wait(200);
    assert_eq!(mesh[NODE].pay(&order), Err(Refusal::NotReady));
}

#[test]
fn a_certified_node_that_is_behind_does_not_deny_a_light_wallet_s_payee() {
    let (mut mesh, order) = village_that_lacks_an_account('G');
    mesh.throughout(100, |mesh| mesh[PAYER].pay(&order) != Err(Refusal::UnknownPayee));
    finish_download(&mut mesh);
    mesh.within(150, |mesh| mesh[PAYER].pay(&order).is_ok());
}

/// A walker has brought the village a newer state root. The node cannot tell whether its checkpoint enrols the payee.
#[test]
fn after_a_newer_root_an_unknown_payee_is_neither_denied_nor_paid_until_the_node_has_caught_up() {
    for is_enrolled in [true, false] {
        let mut mesh = village('G', |mesh| {
            if is_enrolled {
                let open: Block = mesh.town.fixture.open(99);
                mesh.town.lattice.insert(&mesh.town.fixture.network.id(&open), &open, None);
            }
        });
        meet_without_blocks(&mut mesh);
        mesh.cut_off(TOWN);
        let order = Order { to: mesh.town.fixture.address(99), ..mesh.order(TOWN, 7) };
        let answers = |mesh: &mut Mesh| [NODE, PAYER].map(|payer| mesh[payer].pay(&order).err());
        mesh.throughout(59, |mesh| answers(mesh) == [Some(Refusal::NotReady), Some(Refusal::CheckingPayee)]);
        mesh.wait(2);
        // A client waits for as long as it is told that the payee is being checked.
        mesh.throughout(600, |mesh| answers(mesh) == [Some(Refusal::NotReady); 2]);
        mesh.pay(PAYER, STRANGER, 1);

        mesh.stop_meddling();
        mesh.join(TOWN, NODE);
        let expected = if is_enrolled { None } else { Some(Refusal::UnknownPayee) };
        mesh.wait(20);
        mesh.within(90, |mesh| mesh[NODE].pay(&order).err() == expected);
        mesh.within(90, |mesh| mesh[PAYER].pay(&order).err() == expected);
    }
}
