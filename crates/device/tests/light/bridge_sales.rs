//! Sales go on in a valley while its backlog and the gateway's cross the bridge.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use kestrel_device::{Lane, Message, WinnerMessage};
use kestrel_lattice::{Address, BlockId, Body, Hash, Verdict, WinnerBatch, fixture};
use kestrel_light::{Item, Message as Light, Query, Question, Request, Standing, Way};
use kestrel_proof::Evidence;
use kestrel_sync::session;
use kestrel_wallet::Check;

use super::bridge::{CROWD, FAR, FIRST, GATEWAY, LARGE, Valley, idle_valley, is_piece, meet, valley};
use crate::rig::{Dice, LEDGER, Mesh};

const ROWS: usize = 4;
/// Two wallets in the first row, which are not linked to each other.
const PAYER: usize = FIRST + 3 * ROWS;
const STALL: usize = FIRST + ROWS;
/// An account that has no device, and no part in either backlog.
const STRANGER: usize = FIRST + CROWD + 1;

/// The far node and the gateway each hold a large backlog that the other lacks.
fn valley_with_own_backlog() -> Mesh {
    let mut mesh = valley(CROWD, ROWS, LARGE).mesh;
    add_own_backlog(&mut mesh, FAR);
    mesh
}

pub fn add_own_backlog(mesh: &mut Mesh, payee: usize) {
    let mut dice = Dice::new(2);
    for _ in 0..LARGE {
        let body = Body::send(mesh.address(payee), 1.try_into().unwrap(), dice.roll(0..1 << 32) as u32);
        sign_at(mesh, FAR, 0, body);
    }
    mesh.wait(60);
}

/// Gives one node the next block of an account that has no device.
fn sign_at(mesh: &mut Mesh, node: usize, account: usize, body: Body) -> BlockId {
    let id = mesh.town.sign(account, body);
    let at = mesh.town.at(&id);
    let (block, proof) = (mesh.town.lattice.block(at), mesh.town.lattice.stored_proof(at));
    mesh[node].admit(|lattice| lattice.insert(&id, &block, proof.as_ref()));
    id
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

/// The ledger goes on signing, but gets no block from the gateway. It would anchor the sale, and so end the delay by itself.
#[test]
fn a_delayed_check_passes_once_the_gateway_has_the_valley_s_heads() {
    let mut mesh = valley_with_own_backlog();
    meet(&mut mesh, is_piece);
    let kept = Rc::new(RefCell::new(Some(Vec::new())));
    let shared = kept.clone();
    mesh.meddle(move |from, to, message| {
        if let (FAR, Message::Session(session::Message::Heads(..)), Some(kept)) =
            (from, &message, &mut *shared.borrow_mut())
        {
            kept.push(message);
            return Vec::new();
        }
        let brings_blocks = ["runs", "expedited", "session", "transfer"].contains(&message.purpose());
        if to == LEDGER && brings_blocks || is_piece(&message) { Vec::new() } else { vec![message] }
    });
    let trade_elsewhere = |mesh: &mut Mesh, seconds| {
        for _ in 0..seconds {
            sign_at(mesh, LEDGER, STRANGER, fixture::send(mesh.address(0), 1));
            mesh.wait(1);
        }
    };
    trade_elsewhere(&mut mesh, 20);
    let (words, order) = (record_gateway_s_words(&mut mesh), mesh.order(STALL, 7));
    let send = mesh.submit_within(15, PAYER, &order).unwrap();
    trade_elsewhere(&mut mesh, 7);
    assert!(words.take().iter().any(|word| word.id == send && word.is_disputed()));
    assert_eq!(mesh.check(STALL, &send), Check::Delayed);

    kept.take().unwrap().into_iter().for_each(|heads| mesh.say(FAR, GATEWAY, heads));
    trade_elsewhere(&mut mesh, 30);
    assert_eq!(mesh.check(STALL, &send), Check::Passed);
    let word = words.take().into_iter().rfind(|word| word.id == send).unwrap();
    assert!(word.judgement.is_some_and(|it| it.verdict == Verdict::Applied && !it.is_final), "{word:?}");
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

/// The road has 40 wallets, and as many bytes a second for each as a real one that has 400. Their leaves alone take it 25 s.
#[test]
fn a_sale_goes_on_while_a_crowd_learns_that_its_payments_are_final() {
    let Valley { mut mesh, sends, .. } = valley(CROWD, 1, LARGE);
    let (payer, stall) = (FIRST + 3, FIRST + 1);
    meet(&mut mesh, is_piece);
    mesh.wait(130);
    mesh.limit_rate(FAR, FIRST, 1_600);
    mesh.stop_meddling();
    mesh.within(300, |mesh| sends.iter().any(|(payer, send)| mesh.is_final(*payer, send)));

    let (began, order) = (mesh.now, mesh.order(stall, 7));
    let send = mesh.submit_within(60, payer, &order).unwrap();
    mesh.within(60, |mesh| mesh.is_applied(stall, &send));
    assert!(mesh.now - began < Duration::from_secs(13), "{:?}", mesh.now - began);
    mesh.within(30, |mesh| mesh.check(stall, &send) == Check::Passed);
    mesh.within(60, |mesh| sends.iter().all(|(payer, send)| mesh.is_final(*payer, send)));
}

/// The backlog of an idle crowd has just ended. The map says of each wallet whether it was last told of a backlog.
fn idle_crowd_after_backlog(is_lost: fn(usize, &Message) -> bool) -> (Mesh, Rc<RefCell<BTreeMap<Address, bool>>>) {
    let mut mesh = idle_valley(CROWD, 1, LARGE).mesh;
    meet(&mut mesh, is_piece);
    mesh.wait(30);
    let said = Rc::new(RefCell::new(BTreeMap::new()));
    let shared = said.clone();
    mesh.on_send = Box::new(move |from, _, message, _| {
        if let (FAR, Message::Light(Light::Report(_, report))) = (from, message)
            && let Some(head) = report.signed.confirmation.head
        {
            shared.borrow_mut().insert(head.account, report.has_backlog());
        }
    });
    let count = |has_backlog| said.borrow().values().filter(|it| **it == has_backlog).count();
    mesh.within(130, |_| count(true) == CROWD);
    mesh.meddle(move |from, _, message| if is_lost(from, &message) { Vec::new() } else { vec![message] });
    mesh.within(300, |_| count(false) > 0);
    (mesh, said)
}

#[test]
fn wallets_with_nothing_to_ask_do_not_hold_up_the_end_of_a_backlog() {
    let (mut mesh, said) = idle_crowd_after_backlog(|_, _| false);
    mesh.within(15, |_| !said.borrow().values().any(|has_backlog| *has_backlog));
}

/// No wallet can free its place, so most stay in the queue.
#[test]
fn a_wallet_that_waits_its_turn_hears_of_a_payment_that_is_final_already() {
    let (mut mesh, said) = idle_crowd_after_backlog(|from, message| {
        from == FIRST && matches!(message, Message::Light(Light::Query { .. } | Light::Cancel(_)))
    });
    let waiting = (FIRST..FIRST + CROWD).find(|wallet| said.borrow()[&mesh.address(*wallet)]).unwrap();
    let body = fixture::send(mesh.address(waiting), 7);
    let send = sign_at(&mut mesh, LEDGER, STRANGER, body);
    mesh.within(10, |mesh| mesh.is_final(waiting, &send));
}

/// The stall has only the far node's word for the payment, so the name alone does not show that it has lost.
#[test]
fn a_cheated_stall_has_its_rejection_ahead_of_the_reports_that_fill_its_road() {
    let mut mesh = valley(CROWD, ROWS, LARGE).mesh;
    let [to_far, to_stall] = [FAR, STALL].map(|payee| fixture::send(mesh.address(payee), 1));
    for _ in 0..3_000 {
        sign_at(&mut mesh, FAR, STRANGER, to_far.clone());
    }
    let send = sign_at(&mut mesh, FAR, STRANGER, to_stall);
    mesh.wait(10);
    meet(&mut mesh, is_piece);
    mesh.wait(30);
    let shown = |mesh: &Mesh| mesh[STALL].view().unwrap().payment(&send).unwrap().confirmed.map(|it| it.verdict);
    assert_eq!(shown(&mesh), Some(Verdict::Applied));

    mesh.meddle(|from, to, message| {
        let is_queued = (from, to) == (FAR, FIRST) && message.lane() == Lane::News;
        if is_queued || is_piece(&message) { Vec::new() } else { vec![message] }
    });
    let fixture = &mesh.town.fixture;
    let winner = BlockId { seq: send.seq - 100, hash: Hash::default(), ..send };
    let batch = WinnerBatch::sign(&fixture.network, &fixture.ledger, (99, Hash::default()), vec![winner]);
    let name = WinnerMessage::of(&fixture.network, batch);
    mesh.say(GATEWAY, FAR, name);
    mesh.within(2, |mesh| shown(mesh) == Some(Verdict::Lost));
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
