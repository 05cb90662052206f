//! Sales go on in a valley while its backlog and the gateway's cross the bridge.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use kestrel_device::{Message, WinnerMessage};
use kestrel_lattice::{Address, BlockId, Body, Hash, Verdict, WinnerBatch};
use kestrel_light::{Item, Message as Light, Query, Question, Request, Standing, Way};
use kestrel_proof::Evidence;
use kestrel_sync::session;
use kestrel_wallet::Check;

use super::bridge::{CROWD, FAR, FIRST, GATEWAY, LARGE, Valley, is_piece, meet, valley};
use crate::rig::{Dice, LEDGER, Mesh};

const ROWS: usize = 4;
/// Two wallets in the first row, which are not linked to each other.
const PAYER: usize = FIRST + 3 * ROWS;
const STALL: usize = FIRST + ROWS;

/// The far node and the gateway each hold a large backlog that the other lacks.
fn valley_with_own_backlog() -> Mesh {
    let (mut mesh, mut dice) = (valley(CROWD, ROWS, LARGE).mesh, Dice::new(2));
    for _ in 0..LARGE {
        let body = Body::send(mesh.address(FAR), 1.try_into().unwrap(), dice.roll(0..1 << 32) as u32);
        let id = mesh.town.sign(0, body);
        let at = mesh.town.at(&id);
        let (block, proof) = (mesh.town.lattice.block(at), mesh.town.lattice.stored_proof(at));
        mesh[FAR].admit(|lattice| lattice.insert(&id, &block, proof.as_ref()));
    }
    mesh.wait(60);
    mesh
}

/// The gateway's own valley trades too. A gateway that counts no checkpoint passes no check while it takes in a bundle.
fn sell(mesh: &mut Mesh, payer: usize, stall: usize) -> BlockId {
    mesh.pay(GATEWAY, FIRST + CROWD, 1);
    mesh.wait(2);
    let order = mesh.order(stall, 7);
    mesh.submit_within(15, payer, &order).unwrap()
}

/// The gateway's answers to checks. The ledger soon makes a sale final, which would pass its check in any case.
fn record_gateway_s_words(mesh: &mut Mesh) -> Rc<RefCell<Vec<Standing>>> {
    let words = Rc::<RefCell<Vec<Standing>>>::default();
    let shared = words.clone();
    mesh.on_send = Box::new(move |from, _, message, _| {
        if let (GATEWAY, Message::Light(Light::Report(_, report))) = (from, message) {
            shared.borrow_mut().extend(&report.signed.confirmation.blocks);
        }
    });
    words
}

/// Gives the stall's neighbour a query as if the stall had relayed it.
fn relay(mesh: &mut Mesh, label: u32, way: Way, question: Question) {
    let (network, key) = (&mesh.town.fixture.network, &mesh.town.keys[STALL]);
    let query = Box::new(Query::sign_for(way, network, key, question, Evidence::default()));
    mesh.say(STALL, FIRST, Light::Query { label: 1_000_000 + label, hops_left: 200, query });
}

/// More than a relay's window of them. The far node holds them for the first two minutes.
fn relay_head_queries(mesh: &mut Mesh) {
    for owner in 0..300u32 {
        let account = Address(blake3::hash(&owner.to_le_bytes()).into());
        relay(mesh, owner, Way::Shortcut, Question::for_head([0; 16], BlockId { account, ..BlockId::FIRST }));
    }
}

#[test]
fn a_check_passes_before_the_valley_s_backlog_has_reached_the_gateway() {
    let mut mesh = valley_with_own_backlog();
    meet(&mut mesh, is_piece);
    mesh.wait(30);
    let words = record_gateway_s_words(&mut mesh);
    let send = sell(&mut mesh, PAYER, STALL);
    mesh.within(5, |mesh| mesh.is_applied(STALL, &send) && mesh.check(STALL, &send) == Check::Passed);
    let word = words.take().into_iter().find(|word| word.id == send).unwrap();
    assert!(word.judgement.is_some_and(|it| it.verdict == Verdict::Applied && !it.is_final), "{word:?}");
    assert!(mesh[GATEWAY].merge_progress().is_some());
}

#[test]
fn the_far_node_sends_ahead_a_chain_that_is_too_long_for_a_check() {
    let mut mesh = valley_with_own_backlog();
    for _ in 0..90 {
        mesh.pay(PAYER, PAYER + ROWS, 1);
        mesh.wait(1);
    }
    meet(&mut mesh, is_piece);
    mesh.wait(30);
    // Her witness would send it too.
    mesh.meddle(|_, to, message| match message {
        Message::Expedited(_) if to == FAR => Vec::new(),
        _ if is_piece(&message) => Vec::new(),
        _ => vec![message],
    });
    let words = record_gateway_s_words(&mut mesh);
    let send = sell(&mut mesh, PAYER, STALL);
    mesh.within(20, |mesh| mesh.is_applied(STALL, &send) && mesh.check(STALL, &send) == Check::Passed);
    assert!(words.borrow().iter().any(|word| word.id == send && word.judgement.is_none()), "{words:?}");
}

#[test]
fn head_queries_that_a_node_holds_do_not_delay_a_sale() {
    let mut mesh = valley(CROWD, ROWS, LARGE).mesh;
    meet(&mut mesh, is_piece);
    mesh.wait(20);
    relay_head_queries(&mut mesh);
    mesh.wait(2);
    let send = sell(&mut mesh, PAYER, STALL);
    mesh.within(5, |mesh| mesh.is_applied(STALL, &send) && mesh.check(STALL, &send) == Check::Passed);
}

#[test]
fn a_stall_asks_again_if_the_gateway_could_not_yet_judge_its_sale() {
    let mut mesh = valley_with_own_backlog();
    meet(&mut mesh, |message| is_piece(message) || matches!(message, Message::Session(session::Message::Heads(..))));
    mesh.wait(20);
    let words = record_gateway_s_words(&mut mesh);
    let send = sell(&mut mesh, PAYER, STALL);
    mesh.wait(3);
    assert!(words.borrow().iter().any(|word| word.id == send && word.is_disputed()), "{words:?}");
    assert_eq!(mesh.check(STALL, &send), Check::Pending);
    mesh.within(10, |mesh| mesh.check(STALL, &send) == Check::Passed);
}

#[test]
fn the_far_node_answers_a_check_itself_if_it_knows_that_the_payer_has_forked() {
    let Valley { mut mesh, wallets, .. } = valley(CROWD, ROWS, LARGE);
    let cheat = wallets.end - 1;
    let tally = meet(&mut mesh, is_piece);
    mesh.wait(30);
    let held = sell(&mut mesh, cheat, PAYER);
    mesh.wait(10);
    tally.take();

    let rival = BlockId { hash: Hash::default(), ..held };
    let request = Request::Check { blocks: vec![rival], payees: Vec::new() };
    let question = Question { challenge: [1; 16], asker: mesh.address(STALL), request };
    let is_answered = Rc::new(Cell::new(false));
    let shared = is_answered.clone();
    mesh.meddle(move |from, _, message| {
        if let (FAR, Message::Light(Light::Report(_, report))) = (from, &message) {
            shared.set(shared.get() || report.signed.confirmation.blocks.iter().any(|it| it.id == rival));
        }
        if is_piece(&message) { Vec::new() } else { vec![message] }
    });
    relay(&mut mesh, 0, Way::Route, question);
    mesh.within(2, |_| is_answered.get());
    assert_eq!(tally.take().query_bytes, 0);
}

#[test]
fn a_slow_look_up_takes_no_watch_across_the_bridge() {
    let Valley { mut mesh, wallets, .. } = valley(CROWD, ROWS, LARGE);
    let tally = meet(&mut mesh, is_piece);
    mesh.wait(60);
    mesh.delay(FIRST, FAR, Duration::from_secs(4));
    tally.take();
    sell(&mut mesh, PAYER, wallets.end - 1);
    mesh.wait(10);
    assert_eq!(tally.take().watches, 0);
}

#[test]
fn an_idle_wallet_asks_a_node_with_a_backlog_once_in_two_minutes_and_names_no_block() {
    let mut mesh = valley(CROWD, ROWS, LARGE).mesh;
    meet(&mut mesh, is_piece);
    let named = Rc::new(RefCell::new(Vec::new()));
    let shared = named.clone();
    mesh.on_send = Box::new(move |_, to, message, _| {
        if let (FAR, Message::Light(Light::Query { query, .. })) = (to, message)
            && matches!(query.question.request, Request::Watch(_))
        {
            shared.borrow_mut().push(query.question.blocks().len());
        }
    });
    // The far node is only one checkpoint behind, so it answers the first watches before it knows of a backlog.
    mesh.wait(10);
    assert!(named.take().iter().filter(|blocks| **blocks == 0).count() >= CROWD);
    mesh.wait(290);
    assert_eq!(named.take(), [0; 2 * CROWD]);
}

#[test]
fn the_far_node_answers_a_crowd_s_head_queries_by_a_stamp_before_it_has_caught_up() {
    let Valley { mut mesh, wallets, .. } = valley(CROWD, ROWS, LARGE);
    wallets.clone().for_each(|wallet| mesh.cut_power(wallet));
    for wallet in wallets.clone() {
        mesh.join(if wallet < FIRST + ROWS { FAR } else { wallet - ROWS }, wallet);
    }
    mesh.wait(15);
    let tally = meet(&mut mesh, is_piece);
    mesh.wait(10);
    mesh.within(140, |mesh| wallets.clone().all(|wallet| mesh[wallet].may_sign()));
    mesh.wait(300);
    assert_eq!(tally.take().head_queries, 0);
    assert!(mesh[FAR].lattice().last_checkpoint().0 < mesh[LEDGER].lattice().last_checkpoint().0);
}

#[test]
fn named_winners_overtake_other_news_on_a_full_road() {
    let mut mesh = valley(CROWD, 1, LARGE).mesh;
    mesh.limit_rate(FAR, FIRST, 1_000);
    meet(&mut mesh, is_piece);
    mesh.wait(30);
    mesh.meddle(|from, _, message| match message {
        Message::Winners(_) if from == FAR => {
            vec![Light::Offer(vec![Item::Chain(BlockId::FIRST); 200]).into(), message]
        }
        _ if is_piece(&message) => Vec::new(),
        _ => vec![message],
    });
    let fixture = &mesh.town.fixture;
    let winner = BlockId { account: mesh.address(0), seq: 1_000_000, ..BlockId::FIRST };
    let batch = WinnerBatch::sign(&fixture.network, &fixture.ledger, (99, Hash::default()), vec![winner]);
    let name = WinnerMessage::of(&fixture.network, batch);
    mesh.say(GATEWAY, FAR, name);
    mesh.within(2, |mesh| mesh[FIRST + 1].heard().contains_key("winners"));
}
