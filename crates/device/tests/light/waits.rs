//! When an owner may sign. Each test runs with a light wallet and with a full phone, since the rule is the same for both.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use kestrel_device::{Message, SettlementReport, SettlementState};
use kestrel_lattice::fixture::send;
use kestrel_lattice::{Block, BlockId, Run};
use kestrel_light::{Destination, Message as Light, Query, Question, Route};
use kestrel_proof::Evidence;
use kestrel_store::MemoryDisk;
use kestrel_sync::{Config, Peer, gossip, session, transfer};
use kestrel_wallet::{HeadReply, Readiness, Refusal};

use crate::rig::{BALANCE, LEDGER, Mesh};

const GATEWAY: usize = 1;
/// A certified node with no uplink.
const KIOSK: usize = 2;
const RELAY: usize = 3;
const OWNER: usize = 4;
const NO_DEVICE: usize = 5;

fn for_both_roles(test: impl Fn(Mesh)) {
    for kinds in ["LGGll", "LGGlF"] {
        println!("{kinds}");
        test(Mesh::new(kinds));
    }
}

/// She pays at the gateway, and that becomes final. Returns her disk from before, and the payment.
fn pay_at_the_gateway(mesh: &mut Mesh) -> (MemoryDisk, BlockId) {
    let old = mesh.backup(OWNER);
    mesh.chain(&[LEDGER, GATEWAY, OWNER]);
    let paid = mesh.pay(OWNER, NO_DEVICE, 7);
    mesh.within(5, |mesh| mesh.is_final(OWNER, &paid));
    mesh.cut_off(OWNER);
    (old, paid)
}

#[track_caller]
fn pays_after(mesh: &mut Mesh, seconds: u64, last: &BlockId) {
    mesh.within(seconds, |mesh| mesh[OWNER].may_sign());
    assert_eq!(mesh.pay(OWNER, NO_DEVICE, 8).seq, last.seq + 1);
}

fn is_awaiting_ledger(mesh: &mut Mesh) -> bool {
    mesh[OWNER].readiness() == Some(Readiness::AwaitingLedger)
}

/// Holds back the messages that `is_held` picks, until the returned flag is set. They then go with that link's next message.
fn hold_back(mesh: &mut Mesh, is_held: impl Fn(usize, usize, &Message) -> bool + 'static) -> Rc<Cell<bool>> {
    let (is_released, held) = (Rc::new(Cell::new(false)), RefCell::new(Vec::new()));
    let flag = Rc::clone(&is_released);
    mesh.meddle(move |from, to, message| {
        let mut held = held.borrow_mut();
        if !is_released.get() && is_held(from, to, &message) {
            held.push((from, to, message));
            return Vec::new();
        }
        let due = held.extract_if(.., |it| is_released.get() && (it.0, it.1) == (from, to));
        due.map(|(.., message)| message).chain([message]).collect()
    });
    flag
}

fn is_piece(message: &Message) -> bool {
    matches!(message, Message::Session(session::Message::Transfer(transfer::Message::Piece(..))))
}

/// Lets a few blocks make a large bundle.
fn use_small_bundles(mesh: &mut Mesh, nodes: &[usize]) {
    for node in nodes {
        mesh.configure(*node, Config { large_blocks: 10, inline_bytes: 1, ..Config::DEFAULT });
    }
}

#[test]
fn a_lost_chain_waits_for_the_ledger_for_hours_and_across_restarts_and_claims_nothing() {
    for_both_roles(|mut mesh| {
        let (_, paid) = pay_at_the_gateway(&mut mesh);
        mesh.lose_disk(OWNER);
        mesh.join(KIOSK, OWNER);
        let income = mesh.pay(KIOSK, OWNER, 5);
        mesh.throughout(2 * 3600, is_awaiting_ledger);
        mesh.cut_power(OWNER);
        mesh.join(KIOSK, OWNER);
        mesh.throughout(200, is_awaiting_ledger);
        assert!(!mesh.is_claimed(OWNER, &income));

        mesh.chain(&[GATEWAY, RELAY, OWNER]);
        mesh.within(60, |mesh| mesh.is_claimed(OWNER, &income));
        assert_eq!(mesh.pay(OWNER, NO_DEVICE, 8).seq, paid.seq + 2);
        mesh.wait(60);
        mesh.assert_nobody_cheated();
    });
}

#[test]
fn an_overrule_outlasts_a_power_cut_and_she_still_needs_a_peer_that_has_caught_up() {
    for_both_roles(|mut mesh| {
        assert!(!mesh[OWNER].overrule_wait().unwrap() && mesh[OWNER].may_sign(), "there is nothing to overrule");
        mesh.join(KIOSK, OWNER);
        let paid = mesh.pay(OWNER, NO_DEVICE, 7);
        mesh.within(3, |mesh| mesh.is_saved(OWNER, &paid));
        mesh.lose_disk(OWNER);
        mesh.throughout(200, is_awaiting_ledger);
        assert!(mesh[OWNER].overrule_wait().unwrap());
        mesh.cut_power(OWNER);
        mesh.throughout(200, |mesh| mesh[OWNER].readiness() == Some(Readiness::Asking) && !mesh[OWNER].can_overrule());
        mesh.join(KIOSK, OWNER);
        pays_after(&mut mesh, 10, &paid);
    });
}

#[test]
fn a_lost_block_log_beside_a_sound_wallet_log_is_no_lost_chain() {
    for_both_roles(|mut mesh| {
        let paid = mesh.pay(OWNER, NO_DEVICE, 7);
        mesh.step();
        let disk = mesh.backup(OWNER);
        disk.tamper(|name, bytes, _| {
            if !name.starts_with("wallet-") {
                bytes.clear();
            }
        });
        mesh.start_from(OWNER, disk);
        mesh.join(KIOSK, OWNER);
        pays_after(&mut mesh, 15, &paid);
    });
}

#[test]
fn a_village_with_no_gateway_trades_after_all_its_phones_have_lost_power_together() {
    for kinds in ["LGlFlF", "Llllll", "LFFFFF"] {
        let mut mesh = Mesh::new(kinds);
        (1..6).for_each(|phone| mesh.cut_power(phone));
        mesh.chain(&[1, 2, 3, 4, 5]);
        mesh.within(8, |mesh| (1..6).all(|phone| mesh[phone].may_sign()));
        let paid = mesh.pay(5, 4, 7);
        mesh.within(10, |mesh| mesh.is_claimed(4, &paid));
    }
}

#[test]
fn the_ledger_s_answer_does_not_hide_a_block_that_waits_at_a_gateway_on_the_way() {
    for is_wiped in [true, false] {
        for_both_roles(|mut mesh| {
            let old = mesh.backup(OWNER);
            mesh.join(GATEWAY, OWNER);
            let paid = mesh.pay(OWNER, NO_DEVICE, 7);
            mesh.within(3, |mesh| mesh.is_saved(OWNER, &paid));
            mesh.start_from(OWNER, if is_wiped { MemoryDisk::default() } else { old });

            // The uplink carries queries, and none of the gateway's blocks.
            let (network, mut head_queries) = (mesh.town.fixture.network.clone(), Vec::new());
            mesh.meddle(move |from, to, message| match &message {
                Message::Gossip(_) | Message::Session(_) if (from, to) == (GATEWAY, LEDGER) => Vec::new(),
                Message::Light(Light::Query { query, .. }) if from == OWNER && query.question.is_head_query() => {
                    head_queries.push(query.digest(&network));
                    vec![message]
                }
                Message::Light(Light::Report(_, report)) if from == GATEWAY && to != LEDGER => {
                    let confirmation = &report.signed.confirmation;
                    assert!(!head_queries.contains(&confirmation.query) || confirmation.head == Some(paid));
                    vec![message]
                }
                _ => vec![message],
            });
            mesh.chain(&[LEDGER, GATEWAY, RELAY]);
            mesh.pay(GATEWAY, NO_DEVICE, 1);
            mesh.wait(40);
            mesh.join(RELAY, OWNER);
            mesh.within(30, |mesh| mesh[OWNER].may_sign());
            assert_eq!(mesh[LEDGER].payment(&paid), None);
            pays_after(&mut mesh, 0, &paid);
        });
    }
}

#[test]
fn a_gateway_that_has_just_met_the_ledger_again_does_not_speak_for_it() {
    for_both_roles(|mut mesh| {
        mesh.lose_disk(OWNER);
        let last = mesh.town.send(OWNER, GATEWAY, 1);
        mesh.publish_to(LEDGER);
        mesh.within(5, |mesh| mesh.is_final(LEDGER, &last));
        let ledger = mesh[LEDGER].identity().key.public();
        mesh.meddle(move |from, _, message| match &message {
            Message::Light(Light::Report(_, report)) => {
                let signed = &report.signed;
                assert!(signed.key == ledger || signed.confirmation.destination != Destination::Ledger);
                vec![message]
            }
            Message::Gossip(gossip::Message::Tip { .. }) | Message::Light(_) => vec![message],
            _ if from == LEDGER => Vec::new(),
            _ => vec![message],
        });
        mesh.chain(&[LEDGER, GATEWAY, OWNER]);
        mesh.throughout(200, |mesh| !mesh[OWNER].may_sign() || mesh[OWNER].view().unwrap().holds(&last));
        mesh.stop_meddling();
        mesh.cut(LEDGER, GATEWAY);
        mesh.join(LEDGER, GATEWAY);
        pays_after(&mut mesh, 20, &last);
    });
}

#[test]
fn head_queries_cannot_fill_an_uplink_and_a_level_gateway_s_answer_is_enough() {
    for_both_roles(|mut mesh| {
        let (_, paid) = pay_at_the_gateway(&mut mesh);
        mesh.wait(2);
        let passed = Rc::new(Cell::new(0));
        let counter = Rc::clone(&passed);
        mesh.meddle(move |_, to, message| {
            counter
                .set(counter.get() + u32::from(to == LEDGER && matches!(message, Message::Light(Light::Query { .. }))));
            vec![message]
        });
        let (flooder, key, open) = (Peer(1 << 20), mesh.town.keys[RELAY].clone(), mesh.town.heads[RELAY]);
        mesh[GATEWAY].link_up(flooder, key.public());
        mesh.lose_disk(OWNER);
        mesh.join(GATEWAY, OWNER);
        for label in 0..1500_u32 {
            let question = Question::for_head(u128::from(label).to_le_bytes(), open);
            let query = Box::new(Query::sign(&mesh.town.fixture.network, &key, question, Evidence::default()));
            let (message, now) = (Message::from(Light::Query { label, hops_left: u8::MAX, query }), mesh.now);
            mesh[GATEWAY].receive(flooder, &message.encode(), now);
            mesh.step();
        }
        assert!(passed.get() <= 16 + 15, "{} queries in 15 s", passed.get());
        pays_after(&mut mesh, 0, &paid);
    });
}

#[test]
fn an_old_disk_waits_for_a_gateway_that_takes_a_minute_and_a_half_to_answer() {
    for_both_roles(|mut mesh| {
        let (old, paid) = pay_at_the_gateway(&mut mesh);
        mesh.join(GATEWAY, RELAY);
        mesh.wait(30);
        mesh.start_from(OWNER, old);
        // However long she has been alone.
        mesh.wait(600);
        let is_released = hold_back(&mut mesh, |from, _, _| from == GATEWAY);
        mesh.join(RELAY, OWNER);
        mesh.throughout(90, |mesh| !mesh[OWNER].may_sign());
        is_released.set(true);
        pays_after(&mut mesh, 130, &paid);
    });
}

#[test]
fn a_route_that_forms_after_she_is_ready_is_waited_for_too() {
    for_both_roles(|mut mesh| {
        let (old, paid) = pay_at_the_gateway(&mut mesh);
        mesh.start_from(OWNER, old);
        mesh.join(RELAY, OWNER);
        mesh.within(7, |mesh| mesh[OWNER].may_sign());
        let is_route = |message: &Message| matches!(message, Message::Light(Light::Route(_) | Light::Hello(_)));
        let is_released = hold_back(&mut mesh, move |from, _, message| from == GATEWAY && !is_route(message));
        mesh.join(GATEWAY, RELAY);
        mesh.within(1, |mesh| mesh.route(OWNER).is_some_and(|(end, _)| end == Destination::Ledger));
        let order = mesh.order(NO_DEVICE, 8);
        mesh.throughout(30, |mesh| matches!(mesh[OWNER].pay(&order), Err(Refusal::Checking | Refusal::NotReady)));
        is_released.set(true);
        mesh.within(130, |mesh| mesh[OWNER].view().unwrap().holds(&paid));
        pays_after(&mut mesh, 130, &paid);
    });
}

#[test]
fn a_false_route_holds_her_up_once_for_two_minutes() {
    for_both_roles(|mut mesh| {
        let claim = Route { destination: Destination::Ledger, path: vec![[7; 4]] };
        mesh.meddle(move |from, _, message| match message {
            Message::Light(Light::Hello(_)) if from == RELAY => vec![message, Light::Route(Some(claim.clone())).into()],
            Message::Light(_) if from == RELAY => Vec::new(),
            _ => vec![message],
        });
        mesh.cut_power(OWNER);
        mesh.join(RELAY, OWNER);
        mesh.throughout(119, |mesh| !mesh[OWNER].may_sign());
        mesh.within(2, |mesh| mesh[OWNER].may_sign());
        mesh.cut(RELAY, OWNER);
        mesh.wait(5);
        mesh.join(RELAY, OWNER);
        mesh.throughout(300, |mesh| mesh[OWNER].may_sign());
        // A light wallet asks along that route whether a stranger is enrolled.
        let order = mesh.order(NO_DEVICE, 8);
        mesh.submit_within(61, OWNER, &order).unwrap();
    });
}

#[test]
fn silent_links_that_come_and_go_do_not_stop_her_for_good() {
    for_both_roles(|mut mesh| {
        mesh.cut_power(OWNER);
        mesh.join(KIOSK, OWNER);
        mesh.silence(RELAY);
        let order = mesh.order(KIOSK, 8);
        let churn = |mesh: &mut Mesh| {
            if mesh.now.as_millis().is_multiple_of(1500) {
                mesh.cut(RELAY, OWNER);
                mesh.join(RELAY, OWNER);
            }
        };
        mesh.within(121, |mesh| {
            churn(mesh);
            mesh[OWNER].may_sign()
        });
        mesh.within(30, |mesh| {
            churn(mesh);
            mesh.now.as_millis().is_multiple_of(1500)
        });
        mesh.within(4, |mesh| {
            churn(mesh);
            mesh[OWNER].pay(&order).is_ok()
        });
    });
}

#[test]
fn a_node_in_a_backlog_does_not_vouch_and_a_dripped_bundle_does_not_stop_it_for_good() {
    for_both_roles(|mut mesh| {
        (0..200).for_each(|_| _ = mesh.town.send(NO_DEVICE, RELAY, 1));
        mesh.publish_to(GATEWAY);
        use_small_bundles(&mut mesh, &[GATEWAY, KIOSK]);
        mesh.meddle(|_, _, message| if is_piece(&message) { Vec::new() } else { vec![message] });
        mesh.join(GATEWAY, KIOSK);
        mesh.within(10, |mesh| mesh[KIOSK].merge_progress().is_some());
        mesh.cut_power(OWNER);
        mesh.join(KIOSK, OWNER);
        mesh.throughout(20, |mesh| mesh[OWNER].readiness() == Some(Readiness::Asking));
        mesh.within(240, |mesh| mesh[OWNER].may_sign());
    });
}

#[test]
fn a_bundle_that_nobody_in_reach_can_supply_is_no_backlog() {
    for_both_roles(|mut mesh| {
        start_a_merge_that_never_ends(&mut mesh, KIOSK);
        mesh.cut(GATEWAY, KIOSK);
        mesh.cut_power(OWNER);
        mesh.join(KIOSK, OWNER);
        mesh.throughout(20, |mesh| !mesh[OWNER].may_sign());
        mesh.within(20, |mesh| mesh[OWNER].may_sign());
    });
}

#[test]
fn a_merge_that_has_had_its_time_is_not_waited_for_again_once_the_ledger_answers() {
    let mut mesh = Mesh::new("LGGlF");
    mesh.lose_disk(OWNER);
    mesh.join(KIOSK, OWNER);
    mesh.within(10, |mesh| mesh[OWNER].is_caught_up());
    mesh.cut(KIOSK, OWNER);
    start_a_merge_that_never_ends(&mut mesh, OWNER);
    mesh.throughout(125, is_awaiting_ledger);
    mesh.chain(&[LEDGER, KIOSK, RELAY, OWNER]);
    mesh.within(30, |mesh| mesh[OWNER].may_sign());
}

#[test]
fn a_neighbour_who_starts_merge_after_merge_does_not_keep_the_ledger_from_restoring_a_wallet() {
    let mut mesh = Mesh::new("LGGll");
    start_a_merge_that_never_ends(&mut mesh, LEDGER);
    mesh.lose_disk(OWNER);
    mesh.chain(&[LEDGER, RELAY, OWNER]);
    mesh.throughout(100, |mesh| !mesh[OWNER].may_sign());

    mesh.stop_meddling();
    mesh.cut(GATEWAY, LEDGER);
    mesh.join(GATEWAY, LEDGER);
    mesh.within(15, |mesh| mesh[LEDGER].merge_progress().is_none());
    mesh.cut(GATEWAY, LEDGER);
    start_a_merge_that_never_ends(&mut mesh, LEDGER);
    mesh.within(100, |mesh| mesh[OWNER].may_sign());
}

/// The gateway offers this node a large bundle, and sends no piece of it.
fn start_a_merge_that_never_ends(mesh: &mut Mesh, node: usize) {
    (0..200).for_each(|_| _ = mesh.town.send(NO_DEVICE, RELAY, 1));
    mesh.publish_to(GATEWAY);
    use_small_bundles(mesh, &[GATEWAY, node]);
    mesh.meddle(|_, _, message| if is_piece(&message) { Vec::new() } else { vec![message] });
    mesh.join(GATEWAY, node);
    mesh.within(10, |mesh| mesh[node].merge_progress().is_some());
}

#[test]
fn a_chain_that_she_has_been_given_back_is_missed_if_the_log_that_held_it_is_gone() {
    let lose_block_log = |mesh: &mut Mesh| {
        let disk = mesh.backup(OWNER);
        disk.tamper(|name, bytes, _| {
            if !name.starts_with("wallet-") {
                bytes.clear();
            }
        });
        mesh.start_from(OWNER, disk);
    };
    for (is_wiped, is_new_role) in [(true, true), (true, false), (false, true), (false, false)] {
        for_both_roles(|mut mesh| {
            let (old, paid) = pay_at_the_gateway(&mut mesh);
            mesh.start_from(OWNER, if is_wiped { MemoryDisk::default() } else { old });
            mesh.join(GATEWAY, OWNER);
            mesh.within(20, |mesh| mesh[OWNER].may_sign());
            if is_new_role {
                mesh.change_role(OWNER)
            } else {
                lose_block_log(&mut mesh)
            }

            // The kiosk has never heard of her payment.
            mesh.join(KIOSK, OWNER);
            mesh.throughout(200, |mesh| !mesh[OWNER].may_sign() && !mesh[OWNER].has_compared());
            assert!(mesh[OWNER].can_overrule());
            mesh.join(GATEWAY, OWNER);
            pays_after(&mut mesh, 20, &paid);
        });
    }
}

#[test]
fn an_old_disk_waits_for_a_neighbour_that_takes_a_minute_and_a_half_to_answer() {
    for_both_roles(|mut mesh| {
        let old = mesh.backup(OWNER);
        mesh.join(RELAY, OWNER);
        let saved = mesh.pay(OWNER, NO_DEVICE, 7);
        mesh.within(3, |mesh| mesh.is_saved(OWNER, &saved));
        mesh.start_from(OWNER, old);
        let is_released = hold_back(&mut mesh, |from, _, _| from == RELAY);
        mesh.join(RELAY, OWNER);
        mesh.join(KIOSK, OWNER);
        mesh.throughout(90, |mesh| !mesh[OWNER].may_sign());
        is_released.set(true);
        mesh.join(GATEWAY, RELAY);
        pays_after(&mut mesh, 40, &saved);
    });
}

#[test]
fn a_ledger_that_knows_that_it_has_lost_checkpoints_does_not_say_where_her_chain_ends() {
    for_both_roles(|mut mesh| {
        let old_ledger = mesh.backup(LEDGER);
        let (_, paid) = pay_at_the_gateway(&mut mesh);
        mesh.is_settling = false;
        mesh.start_from(LEDGER, old_ledger);
        mesh[LEDGER].set_settlement(SettlementState::Behind);
        mesh.lose_disk(OWNER);
        mesh.chain(&[LEDGER, KIOSK, OWNER]);
        mesh.throughout(200, is_awaiting_ledger);

        mesh.join(LEDGER, GATEWAY);
        mesh.within(10, |mesh| mesh.is_final(LEDGER, &paid));
        mesh[LEDGER].set_settlement(SettlementState::Signing);
        pays_after(&mut mesh, 140, &paid);
    });
}

/// The ledger lacks her last payment, and has this report. The kiosk is level with it. She has lost her disk.
fn lose_disk_beside_ledger_that_lacks_her_payment(mesh: &mut Mesh, report: SettlementReport) -> BlockId {
    let old_ledger = mesh.backup(LEDGER);
    mesh.join(LEDGER, GATEWAY);
    let other = mesh.pay(GATEWAY, NO_DEVICE, 1);
    mesh.within(5, |mesh| mesh.is_final(GATEWAY, &other));
    mesh.cut(LEDGER, GATEWAY);
    let (_, paid) = pay_at_the_gateway(mesh);
    mesh.is_settling = false;
    mesh.start_from(LEDGER, old_ledger);
    mesh[LEDGER].set_settlement(report);
    mesh.chain(&[LEDGER, KIOSK, RELAY]);
    mesh.wait(10);
    mesh.lose_disk(OWNER);
    paid
}

/// A passing phone brings the kiosk a checkpoint from the gateway, which anchors the gateway's own payment.
fn copy_checkpoint(mesh: &mut Mesh, number: u64) {
    let (from, id) = (mesh[GATEWAY].lattice(), mesh[GATEWAY].view().unwrap().head().unwrap());
    let (block, checkpoint) = (from.block(from.find(&id).unwrap()), from.checkpoints_numbered(number).next().unwrap());
    mesh[KIOSK].admit(|lattice| {
        lattice.insert(&id, &block, None);
        lattice.insert_checkpoint(&checkpoint);
    });
    mesh.step();
    assert_eq!(mesh[KIOSK].lattice().last_checkpoint().0, number);
}

fn restored() -> SettlementReport {
    SettlementReport { is_caught_up: true, may_be_restored: true, ..SettlementState::Listening.into() }
}

#[test]
fn a_restored_ledger_that_has_not_heard_its_gateways_does_not_say_where_her_chain_ends() {
    for_both_roles(|mut mesh| {
        let paid = lose_disk_beside_ledger_that_lacks_her_payment(&mut mesh, restored());
        mesh.join(KIOSK, OWNER);
        mesh.throughout(200, is_awaiting_ledger);

        mesh.join(LEDGER, GATEWAY);
        mesh.within(10, |mesh| mesh.is_final(LEDGER, &paid));
        mesh[LEDGER].set_settlement(SettlementState::Signing);
        pays_after(&mut mesh, 140, &paid);
    });
}

/// It answers for the ledger when there are more head queries than it may pass on. A checkpoint is no sign that the ledger would.
#[test]
fn a_busy_gateway_of_a_restored_ledger_does_not_say_where_her_chain_ends() {
    for_both_roles(|mut mesh| {
        lose_disk_beside_ledger_that_lacks_her_payment(&mut mesh, restored());
        let (flooder, key, open) = (Peer(1 << 20), mesh.town.keys[RELAY].clone(), mesh.town.heads[RELAY]);
        mesh[KIOSK].link_up(flooder, key.public());
        mesh.join(KIOSK, OWNER);
        for label in 0..2500_u32 {
            let question = Question::for_head(u128::from(label).to_le_bytes(), open);
            let query = Box::new(Query::sign(&mesh.town.fixture.network, &key, question, Evidence::default()));
            let (message, now) = (Message::from(Light::Query { label, hops_left: u8::MAX, query }), mesh.now);
            mesh[KIOSK].receive(flooder, &message.encode(), now);
            mesh.step();
            if label == 300 {
                let lost = mesh[KIOSK].lattice().last_checkpoint().0 + 1;
                copy_checkpoint(&mut mesh, lost);
            }
        }
        assert!(is_awaiting_ledger(&mut mesh));
    });
}

#[test]
fn a_ledger_process_that_cannot_read_its_shared_database_does_not_say_where_her_chain_ends() {
    let confirming =
        |questions| SettlementReport { confirmed_questions: Some(questions), ..SettlementState::Signing.into() };
    for_both_roles(|mut mesh| {
        let paid = lose_disk_beside_ledger_that_lacks_her_payment(&mut mesh, confirming(0));
        mesh.join(KIOSK, OWNER);
        mesh.throughout(200, is_awaiting_ledger);

        mesh.join(LEDGER, GATEWAY);
        mesh.within(10, |mesh| mesh.is_final(LEDGER, &paid));
        for _ in 2..140 {
            let questions = mesh[LEDGER].questions_about_heads();
            mesh[LEDGER].set_settlement(confirming(questions));
            mesh.wait(1);
        }
        pays_after(&mut mesh, 0, &paid);
    });
}

/// Its clock has stood still, so all that it had confirmed until then looks recent.
#[test]
fn a_ledger_that_is_resumed_from_a_memory_image_does_not_say_where_her_chain_ends() {
    for_both_roles(|mut mesh| {
        let confirming =
            |questions| SettlementReport { confirmed_questions: Some(questions), ..SettlementState::Signing.into() };
        lose_disk_beside_ledger_that_lacks_her_payment(&mut mesh, confirming(0));
        mesh.wait(30);
        let questions = mesh[LEDGER].questions_about_heads();
        mesh[LEDGER].set_settlement(confirming(questions));
        mesh.join(KIOSK, OWNER);
        mesh.throughout(200, is_awaiting_ledger);
        assert!(mesh[LEDGER].questions_about_heads() > questions);
    });
}

#[test]
fn a_process_that_has_lost_its_shared_database_offers_a_longer_route_than_another() {
    let mut mesh = Mesh::new("LG");
    mesh.join(LEDGER, GATEWAY);
    for (state, links) in
        [(SettlementState::Signing, 1), (SettlementState::Unavailable, 2), (SettlementState::Signing, 1)]
    {
        mesh[LEDGER].set_settlement(SettlementReport { confirmed_questions: Some(0), ..state.into() });
        mesh.within(5, |mesh| mesh.route(GATEWAY) == Some((Destination::Ledger, links)));
    }
}

#[test]
fn a_neighbour_that_gets_her_block_only_after_it_has_answered_tells_her() {
    const WITNESS: usize = 2;
    for kinds in ["LGlll", "LGllF"] {
        let mut mesh = Mesh::new(kinds);
        let old = mesh.backup(OWNER);
        mesh.join(WITNESS, OWNER);
        let saved = mesh.pay(OWNER, NO_DEVICE, 7);
        mesh.within(3, |mesh| mesh.is_saved(OWNER, &saved));
        mesh.start_from(OWNER, old);
        mesh.chain(&[LEDGER, GATEWAY, OWNER, RELAY]);
        mesh.wait(30);
        assert!(mesh[OWNER].may_sign());

        // Queries are slow, so the gateway cannot tell her in time.
        mesh.meddle(|_, _, message| match message {
            Message::Light(Light::Query { .. }) | Message::Expedited(_) => Vec::new(),
            _ => vec![message],
        });
        mesh.join(WITNESS, RELAY);
        mesh.wait(2);
        pays_after(&mut mesh, 0, &saved);
    }
}

/// The ledger tells its gateways of blocks only in checkpoints.
#[test]
fn a_ledger_that_gets_her_block_only_after_it_has_answered_tells_her_though_it_is_not_signing() {
    let mut mesh = Mesh::new("LGGlF");
    mesh.is_settling = false;
    let old = mesh.backup(OWNER);
    mesh.join(GATEWAY, OWNER);
    let saved = mesh.pay(OWNER, NO_DEVICE, 7);
    mesh.within(3, |mesh| mesh.is_saved(OWNER, &saved));
    mesh.start_from(OWNER, old);
    mesh.join(LEDGER, OWNER);
    mesh.within(15, |mesh| mesh[OWNER].may_sign());
    mesh.join(LEDGER, GATEWAY);
    mesh.within(3, |mesh| mesh.is_applied(LEDGER, &saved));
    mesh.wait(4);
    assert_ne!(mesh.pay(OWNER, NO_DEVICE, 8).seq, saved.seq, "she has signed one sequence number twice");
}

/// The same from any distance, however the block comes, and again for a second block.
#[test]
fn an_owner_stops_within_two_seconds_of_the_ledger_getting_a_block_that_she_has_forgotten() {
    for road in [&[LEDGER, OWNER][..], &[LEDGER, KIOSK, OWNER], &[LEDGER, KIOSK, RELAY, OWNER]] {
        for (in_bundle, kiosk_has_one) in [(false, false), (true, false), (false, true)] {
            for_both_roles(|mut mesh| {
                println!("{road:?}, in a bundle: {in_bundle}, the kiosk has one: {kiosk_has_one}");
                mesh.is_settling = false;
                let old = mesh.backup(OWNER);
                if kiosk_has_one {
                    mesh.join(KIOSK, OWNER);
                    let first = mesh.pay(OWNER, NO_DEVICE, 1);
                    mesh.within(3, |mesh| mesh.is_saved(OWNER, &first));
                    mesh.cut_off(OWNER);
                }
                mesh.join(GATEWAY, OWNER);
                let saved = (0..20).map(|_| mesh.pay(OWNER, NO_DEVICE, 7)).last().unwrap();
                mesh.within(5, |mesh| mesh.is_saved(OWNER, &saved));
                mesh.start_from(OWNER, old);
                if in_bundle {
                    use_small_bundles(&mut mesh, &[LEDGER, GATEWAY]);
                }
                mesh.chain(road);
                mesh.within(30, |mesh| mesh[OWNER].may_sign());
                mesh.wait(20);
                mesh.join(LEDGER, GATEWAY);
                mesh.within(10, |mesh| mesh.is_applied(LEDGER, &saved));
                mesh.wait(2);
                pays_after(&mut mesh, 60, &saved);
            });
        }
    }
}

/// A bundle brings only the last signature of a chain, and a light wallet takes no more than a page under one signature.
#[test]
fn a_light_wallet_gets_back_1500_unsettled_blocks_that_reached_the_kiosk_in_a_bundle() {
    let mut mesh = Mesh::new("LGGll");
    (0..1500).for_each(|_| _ = mesh.town.send(OWNER, NO_DEVICE, 1));
    let last = mesh.town.heads[OWNER];
    mesh.publish_to(GATEWAY);
    use_small_bundles(&mut mesh, &[GATEWAY, KIOSK]);
    mesh.join(GATEWAY, KIOSK);
    mesh.within(30, |mesh| mesh.is_applied(KIOSK, &last));
    mesh.cut(GATEWAY, KIOSK);
    mesh.cut_power(OWNER);
    mesh.join(KIOSK, OWNER);
    mesh.wait(300);
    assert!(mesh[OWNER].may_sign(), "she has not got her chain back");
}

/// The last signature is an aggregate, or her own. She is then the only one who can take those blocks to the ledger.
#[test]
fn a_light_wallet_with_an_empty_disk_gets_back_5000_unsettled_blocks_and_can_pass_them_on() {
    for (is_aggregated, settled) in [(false, 0), (true, 0), (true, 700)] {
        let mut mesh = Mesh::new("LGGll");
        (0..settled).for_each(|_| _ = mesh.town.send(OWNER, NO_DEVICE, 1));
        mesh.town.anchor();
        mesh.publish();
        mesh.chain(&[LEDGER, KIOSK]);
        mesh.wait(5);
        mesh.cut_off(LEDGER);
        let last = (0..5000).map(|_| mesh.town.send(OWNER, NO_DEVICE, 1)).last().unwrap();
        if is_aggregated {
            mesh.town.send(NO_DEVICE, GATEWAY, 1);
        }
        mesh.publish_to(GATEWAY);
        use_small_bundles(&mut mesh, &[GATEWAY, KIOSK]);
        mesh.join(GATEWAY, KIOSK);
        mesh.within(30, |mesh| mesh.is_applied(KIOSK, &last));
        mesh.cut_off(GATEWAY);
        mesh.lose_disk(OWNER);
        mesh.join(KIOSK, OWNER);
        mesh.within(60, |mesh| mesh.is_applied(OWNER, &last));
        assert!(mesh[OWNER].overrule_wait().unwrap());
        mesh.within(30, |mesh| mesh[OWNER].may_sign());
        assert_eq!(mesh.balance(OWNER), BALANCE - 5000 - settled);

        let next = mesh.pay(OWNER, GATEWAY, 1);
        mesh.step();
        mesh.cut_power(OWNER);
        mesh.join(LEDGER, OWNER);
        mesh.within(60, |mesh| mesh.is_final(LEDGER, &next));
        mesh.assert_nobody_cheated();
    }
}

#[test]
fn a_listening_ledger_says_where_her_chain_ends_unless_it_has_seen_a_root_beyond_its_checkpoints() {
    for has_seen_root in [false, true] {
        for_both_roles(|mut mesh| {
            let old_ledger = mesh.backup(LEDGER);
            mesh.chain(&[LEDGER, GATEWAY]);
            let paid = mesh.pay(GATEWAY, NO_DEVICE, 7);
            mesh.within(5, |mesh| mesh.is_final(GATEWAY, &paid));
            mesh.wait(5);
            mesh.is_settling = false;
            mesh.start_from(LEDGER, old_ledger);
            mesh[LEDGER].set_settlement(SettlementState::Listening);
            if has_seen_root {
                let (walker, key, now) = (Peer(1 << 20), mesh.town.keys[RELAY].public(), Duration::ZERO);
                let root = Message::from(Light::Root(mesh[GATEWAY].state_root().unwrap()));
                mesh[LEDGER].link_up(walker, key);
                mesh[LEDGER].receive(walker, &root.encode(), now);
                mesh[LEDGER].link_down(walker);
            }
            mesh.lose_disk(OWNER);
            mesh.chain(&[LEDGER, KIOSK, OWNER]);
            mesh.wait(200);
            assert_eq!(is_awaiting_ledger(&mut mesh), has_seen_root);
        });
    }
}

/// She is shown only the second of two blocks that she has forgotten, and no device has the first.
fn show_a_block_whose_parent_is_gone(mesh: &mut Mesh) {
    let (network, to) = (mesh.town.fixture.network.clone(), mesh.address(GATEWAY));
    let first = network.id(&Block::after(&mesh.town.heads[OWNER], send(to, 1)));
    let second = Block::after(&first, send(to, 2));
    let (id, key) = (network.id(&second), mesh.town.keys[OWNER].clone());
    let evidence = Evidence::of_run(Run::of_block(second, key.sign_block(&id)));
    let reply = HeadReply { is_caught_up: true, head: Some(id), evidence, checkpoints: Vec::new() };
    mesh.meddle(move |from, _, message| match message {
        Message::Owner(kestrel_wallet::Message::HeadReply(_)) if from == RELAY => {
            vec![kestrel_wallet::Message::HeadReply(reply.clone()).into()]
        }
        _ => vec![message],
    });
    mesh.join(RELAY, OWNER);
    mesh.wait(1);
}

#[test]
fn she_is_told_no_balance_while_she_knows_of_a_later_block() {
    for_both_roles(|mut mesh| {
        show_a_block_whose_parent_is_gone(&mut mesh);
        assert!(!mesh[OWNER].has_compared());
        assert!(mesh[OWNER].overrule_wait().unwrap());
        mesh.within(1, |mesh| mesh[OWNER].has_compared());
    });
}

#[test]
fn proof_of_a_later_block_stops_her_across_restarts_until_she_overrules() {
    for_both_roles(|mut mesh| {
        show_a_block_whose_parent_is_gone(&mut mesh);
        mesh.cut_power(OWNER);
        mesh.chain(&[LEDGER, GATEWAY, OWNER]);
        mesh.throughout(600, |mesh| !mesh[OWNER].may_sign());
        assert_eq!(mesh[OWNER].readiness(), Some(Readiness::MissingBlocks));
        assert!(mesh[OWNER].overrule_wait().unwrap());

        // It does not stop her again, though its holder goes on showing it.
        mesh.cut_power(OWNER);
        mesh.join(RELAY, OWNER);
        mesh.within(15, |mesh| mesh[OWNER].may_sign());
    });
}

#[test]
fn the_wait_for_hearsay_does_not_begin_again_when_she_overrules() {
    for_both_roles(|mut mesh| {
        show_a_block_whose_parent_is_gone(&mut mesh);
        mesh.cut_power(OWNER);
        mesh.silence(RELAY);
        mesh.chain(&[LEDGER, GATEWAY, OWNER, RELAY]);
        mesh.throughout(119, |mesh| !mesh[OWNER].can_overrule());
        mesh.within(3, |mesh| mesh[OWNER].overrule_wait().unwrap());
        mesh.within(7, |mesh| mesh[OWNER].may_sign());
    });
}

#[test]
fn the_wait_for_hearsay_runs_while_her_store_catches_up_with_the_ledger() {
    let mut mesh = Mesh::new("LGGlF");
    let (_, paid) = pay_at_the_gateway(&mut mesh);
    mesh.lose_disk(OWNER);
    hold_back(&mut mesh, |from, to, message| to == OWNER && (from == RELAY || matches!(message, Message::Session(_))));
    mesh.chain(&[GATEWAY, OWNER, RELAY]);
    mesh.throughout(110, |mesh| !mesh[OWNER].is_caught_up());
    mesh.silence(RELAY);
    mesh.cut(GATEWAY, OWNER);
    mesh.join(GATEWAY, OWNER);
    mesh.throughout(9, |mesh| !mesh[OWNER].may_sign());
    pays_after(&mut mesh, 3, &paid);
}

#[test]
fn a_block_that_she_has_been_given_back_outlasts_a_power_cut() {
    for_both_roles(|mut mesh| {
        let old = mesh.backup(OWNER);
        mesh.join(KIOSK, OWNER);
        let paid = mesh.pay(OWNER, NO_DEVICE, 7);
        mesh.within(3, |mesh| mesh.is_saved(OWNER, &paid));
        mesh.start_from(OWNER, old);
        mesh.join(KIOSK, OWNER);
        mesh.within(3, |mesh| mesh[OWNER].view().unwrap().holds(&paid));
        mesh.step();
        mesh.cut_power(OWNER);
        mesh.join(RELAY, OWNER);
        pays_after(&mut mesh, 7, &paid);
    });
}

#[test]
fn a_link_that_comes_up_after_her_first_signature_costs_no_wait() {
    for_both_roles(|mut mesh| {
        let (silent, key, order) = (Peer(1 << 20), mesh.town.keys[KIOSK].public(), mesh.order(RELAY, 2));
        mesh.join(RELAY, OWNER);
        mesh.wait(1);
        mesh.pay(OWNER, NO_DEVICE, 1);
        mesh[OWNER].link_up(silent, key);
        assert!(mesh[OWNER].pay(&order).is_ok());
        // A light wallet first asks a payee on such a link whether it could judge the payment: see `cut_off_stall.rs`.
        let order = mesh.order(KIOSK, 2);
        assert!(mesh[OWNER].may_sign());
        if mesh[OWNER].light_wallet().is_some() {
            assert_eq!(mesh[OWNER].pay(&order), Err(Refusal::Checking));
            mesh[OWNER].link_down(silent);
        }
        assert!(mesh[OWNER].pay(&order).is_ok());
    });
}

/// No rule can pass this: see `journal/b03-old-disk.md`.
#[test]
#[should_panic(expected = "she has signed one sequence number twice")]
fn an_old_disk_whose_only_witness_stays_away_does_not_fork() {
    let mut mesh = Mesh::new("LGGll");
    let old = mesh.backup(OWNER);
    mesh.join(RELAY, OWNER);
    let saved = mesh.pay(OWNER, NO_DEVICE, 7);
    mesh.within(3, |mesh| mesh.is_saved(OWNER, &saved));
    mesh.start_from(OWNER, old);
    mesh.chain(&[LEDGER, GATEWAY, OWNER]);
    mesh.within(200, |mesh| mesh[OWNER].may_sign());
    assert_ne!(mesh.pay(OWNER, NO_DEVICE, 8).seq, saved.seq, "she has signed one sequence number twice");
}

/// She has an old disk, and the ledger gets her last block 20 s after it has answered. Says whether she then waits or holds it.
fn follows_a_block_that_the_ledger_gets_late(kinds: &str, routes: Option<super::floor::Routes>) -> bool {
    let mut mesh = Mesh::new(kinds);
    mesh.is_settling = false;
    let old = mesh.backup(OWNER);
    mesh.join(GATEWAY, OWNER);
    let saved = mesh.pay(OWNER, NO_DEVICE, 7);
    mesh.within(5, |mesh| mesh.is_saved(OWNER, &saved));
    mesh.start_from(OWNER, old);
    if let Some(routes) = routes {
        super::floor::spoil(&mut mesh, NO_DEVICE, routes, 0);
    }
    mesh.chain(&[LEDGER, KIOSK, RELAY, OWNER]);
    mesh.within(200, |mesh| mesh[OWNER].may_sign());
    mesh.wait(20);
    mesh.join(LEDGER, GATEWAY);
    mesh.within(10, |mesh| mesh.is_applied(LEDGER, &saved));
    mesh.wait(60);
    !mesh[OWNER].may_sign() || mesh[OWNER].view().unwrap().holds(&saved)
}

/// A flooded query cannot be closed, so it is answered once more.
#[test]
fn a_ledger_that_gets_her_block_only_after_it_has_answered_a_flooded_query_tells_her() {
    let roles = ["LGGll", "LGGlF"];
    assert_eq!(roles.map(|kinds| follows_a_block_that_the_ledger_gets_late(kinds, None)), [true; 2]);
    let routes = Some(super::floor::Routes::BlackHole);
    let followed = roles.map(|kinds| follows_a_block_that_the_ledger_gets_late(kinds, routes));
    assert_eq!(followed, [true; 2], "she may sign one sequence number twice");
}

/// She starts from this disk just after the kiosk's uplink has gone silent. That link times out 10 s later.
fn start_as_the_uplink_fails(mesh: &mut Mesh, disk: MemoryDisk) {
    mesh.start_from(OWNER, disk);
    mesh.join(RELAY, OWNER);
    mesh.wait(10);
    mesh.cut(LEDGER, KIOSK);
    mesh.stop_meddling();
    mesh.within(10, |mesh| mesh.route(OWNER) == Some((Destination::Certified, 2)));
}

fn silence_the_kiosk_s_uplink(mesh: &mut Mesh) {
    mesh.chain(&[LEDGER, KIOSK, RELAY]);
    mesh.wait(30);
    let is_uplink = |ends| [(LEDGER, KIOSK), (KIOSK, LEDGER)].contains(&ends);
    mesh.meddle(move |from, to, message| if is_uplink((from, to)) { Vec::new() } else { vec![message] });
}

#[test]
fn an_old_disk_that_starts_as_the_uplink_fails_does_not_fork_if_that_is_back_in_100_s() {
    for_both_roles(|mut mesh| {
        silence_the_kiosk_s_uplink(&mut mesh);
        let (old, paid) = pay_at_the_gateway(&mut mesh);
        start_as_the_uplink_fails(&mut mesh, old);
        mesh.throughout(90, |mesh| !mesh[OWNER].may_sign() && !mesh[OWNER].view().unwrap().holds(&paid));
        assert_eq!(mesh[OWNER].owner().unwrap().later_block(), None);
        mesh.join(LEDGER, KIOSK);
        pays_after(&mut mesh, 60, &paid);
    });
}

/// Until the uplink is back she sees just what the old disk above does, so no rule can pass both.
#[test]
#[should_panic(expected = "she still waits for the ledger")]
fn a_sound_disk_that_starts_as_the_uplink_fails_can_pay_within_a_minute() {
    let mut mesh = Mesh::new("LGGll");
    silence_the_kiosk_s_uplink(&mut mesh);
    let sound = mesh.backup(OWNER);
    start_as_the_uplink_fails(&mut mesh, sound);
    mesh.wait(50);
    assert!(mesh[OWNER].may_sign(), "she still waits for the ledger");
}
