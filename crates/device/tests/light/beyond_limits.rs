//! The limits of docs/light-wallets.md, each from beyond it and at its shipped size. An answer may be slower, and never wrong.

use kestrel_device::{Lookup, Message};
use kestrel_lattice::fixture::{mint, send};
use kestrel_lattice::{Address, Block, BlockId, Body, Keyring, Proof, Run, Verdict};
use kestrel_light::{Message as Light, Query, Question, Record, Request, WatchRequest};
use kestrel_proof::{Base, Evidence, Judgement};
use kestrel_store::RecordLog;
use kestrel_sync::{Config, Peer};
use kestrel_wallet::HeadReply;
use kestrel_wallet::provenance::Origin;

use crate::rig::{BALANCE, LEDGER, Mesh};

const AGENCY: usize = 0;
const GATEWAY: usize = 1;
const STALL: usize = 2;
const PAYER: usize = 3;
const CARRIER: usize = 4;
/// This account has no device.
const STRANGER: usize = 5;
/// The accounts from here on are enrolled, and have nothing.
const MULES: u64 = 100;

/// A mule's chain of these blocks, in signed pages, and the ids of those blocks.
fn chain_of(mesh: &Mesh, mule: u64, bodies: &[Body]) -> (Vec<Evidence>, Vec<BlockId>) {
    let fixture = &mesh.town.fixture;
    let (mut head, mut pages, mut ids) = (fixture.network.open_id(fixture.address(mule)), Vec::new(), Vec::new());
    for bodies in bodies.chunks(Run::PAGE as usize) {
        let prev = head;
        for body in bodies {
            head = fixture.network.id(&Block::after(&head, body.clone()));
            ids.push(head);
        }
        let proof = Some(Proof::Signed(fixture.key(mule).sign_block(&head)));
        let run = Run { account: head.account, seq: prev.seq + 1, prev: prev.hash, bodies: bodies.to_vec(), proof };
        pages.push(Evidence { bases: vec![Base::Open(Box::new(fixture.enrolment(mule)))], ..Evidence::of_run(run) });
    }
    (pages, ids)
}

/// A mule comes by, and shows the stall some evidence.
fn show(mesh: &mut Mesh, mule: u64, pages: &[Evidence]) {
    let (peer, key) = (Peer(1 << 20), mesh.town.fixture.key(mule).public());
    for evidence in pages {
        let reply = HeadReply { is_caught_up: true, head: None, evidence: evidence.clone(), checkpoints: Vec::new() };
        let now = mesh.uptime(STALL);
        mesh[STALL].link_up(peer, key);
        mesh[STALL].receive(peer, &Message::Owner(kestrel_wallet::Message::HeadReply(reply)).encode(), now);
        mesh[STALL].link_down(peer);
        mesh.step();
    }
}

fn give_ledger(mesh: &mut Mesh, pages: &[Evidence]) {
    for page in pages {
        let verified = page.clone().trusted(&mesh.town.fixture.network);
        mesh[LEDGER].admit(|lattice| verified.insert_into(lattice, |_, _| true));
    }
}

fn assert_trades(mesh: &mut Mesh) -> BlockId {
    mesh.join(PAYER, STALL);
    let honest = mesh.pay(PAYER, STALL, 7);
    mesh.within(3, |mesh| mesh.is_saved(PAYER, &honest) && mesh.is_claimed(STALL, &honest));
    honest
}

#[test]
fn payments_that_wait_beyond_16_a_payer_and_1024_in_all_are_never_denied_and_all_arrive() {
    let mut mesh = Mesh::new("LGlll");
    let (mut sends, mut chains) = (Vec::new(), Vec::new());
    for mule in MULES..MULES + 70 {
        // The stall is not shown where the money comes from.
        let source = mesh.town.sign(STRANGER, send(mesh.town.fixture.address(mule), 20));
        let mut bodies = vec![Body::Receive { source }];
        bodies.extend(vec![send(mesh.address(STALL), 1); 20]);
        let (pages, ids) = chain_of(&mesh, mule, &bodies);
        show(&mut mesh, mule, &pages);
        sends.extend(&ids[1..]);
        chains.extend(pages);
    }
    let answers = Vec::from_iter(sends.iter().map(|send| mesh[STALL].look_up_payment(send)));
    let count = |answer| answers.iter().filter(|it| **it == answer).count();
    assert_eq!([count(Lookup::Found(Judgement::WAITING)), count(Lookup::Pending)], [1024, 1400 - 1024]);
    assert_trades(&mut mesh);

    give_ledger(&mut mesh, &chains);
    mesh.publish();
    mesh.chain(&[LEDGER, GATEWAY, STALL]);
    mesh.within(300, |mesh| mesh[STALL].view().unwrap().balance().settled == BALANCE + 1407);
    mesh.within(10, |mesh| sends.iter().all(|send| mesh.is_final(STALL, send)));
    mesh.assert_nobody_cheated();
}

#[test]
fn a_neighbour_that_brings_over_32768_blocks_of_its_own_only_waits_for_the_ledger() {
    let mut mesh = Mesh::new("LGlll");
    mesh.town.sign(AGENCY, mint(35_050));
    let source = mesh.town.sign(AGENCY, send(mesh.town.fixture.address(MULES), 35_050));
    let mut bodies = vec![Body::Receive { source }, send(mesh.address(STALL), 20)];
    bodies.extend(vec![send(mesh.address(STRANGER), 1); 35_000]);
    bodies.push(send(mesh.address(STALL), 30));
    let (pages, ids) = chain_of(&mesh, MULES, &bodies);
    show(&mut mesh, MULES, &pages);
    let (first, last) = (ids[1], *ids.last().unwrap());
    assert!(!mesh[STALL].light_wallet().unwrap().held().holds(&last));
    assert_trades(&mut mesh);
    assert_eq!(mesh.balance(STALL), BALANCE + 7);

    give_ledger(&mut mesh, &pages);
    mesh.publish();
    mesh.chain(&[LEDGER, GATEWAY, STALL]);
    mesh.within(300, |mesh| [first, last].iter().all(|send| mesh.is_final(STALL, send)));
    mesh.within(30, |mesh| mesh.balance(STALL) == BALANCE + 57);
}

#[test]
fn a_neighbour_that_has_brought_over_8_mb_is_heard_again_a_little_later_and_stops_nobody_else() {
    let mut mesh = Mesh::new("LGlll");
    let (filler, _) = chain_of(&mesh, MULES + 1, &vec![send(mesh.address(GATEWAY), 1); 1024]);
    let (payment, ids) = chain_of(&mesh, MULES, &[send(mesh.address(STALL), 1)]);
    show(&mut mesh, MULES, &vec![filler[0].clone(); 10_000_000 / filler[0].bytes()]);
    show(&mut mesh, MULES, &payment);
    assert_eq!(mesh.verdict(STALL, &ids[0]), None);
    assert_trades(&mut mesh);
    mesh.wait(10);
    show(&mut mesh, MULES, &payment);
    assert_eq!(mesh.verdict(STALL, &ids[0]), Some(Verdict::Unfunded));
}

/// The payer goes beyond her share of the witness's room, and beyond what a carrier fetches and keeps of one account.
#[test]
fn a_witness_delivers_all_that_it_signed_for_of_6000_payments_and_the_payer_the_rest() {
    let mut mesh = Mesh::new("LGlll");
    mesh.chain(&[PAYER, STALL, CARRIER]);
    let mut sends = Vec::new();
    for _ in 0..6000 {
        sends.push(mesh.pay(PAYER, STRANGER, 1));
        (0..3).for_each(|_| mesh.step());
        assert!(mesh[STALL].light_wallet().unwrap().usage().witnessed <= Config::DEFAULT.light_witnessed_bytes / 4);
    }
    mesh.wait(60);
    let saved = Vec::from_iter(sends.iter().copied().filter(|send| mesh.is_saved(PAYER, send)));
    assert!((1000..6000).contains(&saved.len()), "{} are saved", saved.len());

    mesh.cut_power(STALL);
    mesh.chain(&[LEDGER, GATEWAY, STALL]);
    mesh.within(60, |mesh| saved.iter().rev().all(|send| mesh.is_final(LEDGER, send)));
    mesh.chain(&[PAYER, CARRIER, STALL]);
    mesh.within(120, |mesh| sends.iter().rev().all(|send| mesh.is_final(PAYER, send) && mesh.is_saved(PAYER, send)));
    assert_eq!(mesh.balance(PAYER), BALANCE - 6000);
}

#[test]
fn queries_that_name_over_131072_blocks_do_not_keep_a_gateway_s_reports_from_another_neighbour() {
    let mut mesh = Mesh::new("LGlll");
    mesh.is_settling = false;
    mesh.chain(&[LEDGER, GATEWAY, STALL]);
    let honest = assert_trades(&mut mesh);
    mesh.wait(5);

    let (peer, key) = (Peer(1 << 20), mesh.town.keys[STRANGER].clone());
    mesh[GATEWAY].link_up(peer, key.public());
    for label in 0..2500u16 {
        let blocks = Vec::from_iter((1..=64).map(|seq| BlockId { seq, ..honest }));
        let request = Request::Watch(WatchRequest { pause_seconds: u8::MAX, blocks, ..WatchRequest::default() });
        let question =
            Question { challenge: u128::from(label).to_le_bytes(), asker: mesh.town.heads[STRANGER].account, request };
        let query = Box::new(Query::sign(&mesh.town.fixture.network, &key, question, Evidence::default()));
        let (message, now) = (Message::from(Light::Query { label: label.into(), hops_left: 9, query }), mesh.now);
        mesh[GATEWAY].receive(peer, &message.encode(), now);
        mesh.step();
    }
    mesh.is_settling = true;
    mesh.within(5, |mesh| mesh.is_final(STALL, &honest));
}

/// The stall knows of so many cheats already, and meets a gateway that has proof against the payer. The payer then pays her.
fn origin_of_a_new_cheat_s_payment(known_cheats: u32) -> Origin {
    let mut mesh = Mesh::new("LGlll");
    let mut disk = mesh.backup(STALL);
    let (mut log, _) = RecordLog::open::<Record>(&mut disk, format!("light-{}.log", mesh.address(STALL))).unwrap();
    let cheat = |number: u32| Record::Cheat(made_up_address(number), Evidence::default());
    log.append(&Vec::from_iter((0..known_cheats).map(cheat))).unwrap();
    log.sync().unwrap();
    mesh.start_from(STALL, disk);
    assert_eq!(mesh[STALL].light_wallet().unwrap().flagged().len(), known_cheats as usize);

    let spent = mesh.town.send(PAYER, STRANGER, 9000);
    mesh.town.fork(PAYER, &spent, false);
    mesh.publish_to(GATEWAY);
    mesh.join(GATEWAY, STALL);
    mesh.within(30, |mesh| mesh[STALL].may_sign());
    mesh.cut_off(STALL);
    mesh.wait(10);

    mesh.join(PAYER, STALL);
    let payment = mesh.pay(PAYER, STALL, 9000);
    mesh.within(3, |mesh| mesh.verdict(STALL, &payment).is_some());
    let origin = mesh[STALL].view().unwrap().trace(&payment).funds.origin;

    // Trade goes on, at the ledger's pace.
    let honest = mesh.pay(CARRIER, STALL, 7);
    mesh.chain(&[LEDGER, GATEWAY, STALL, CARRIER]);
    mesh.within(30, |mesh| mesh.is_final(STALL, &honest) && mesh.is_claimed(STALL, &honest));
    origin
}

fn made_up_address(number: u32) -> Address {
    let hash = blake3::hash(&number.to_le_bytes());
    postcard::take_from_bytes(hash.as_bytes()).unwrap().0
}

#[test]
fn the_money_of_a_cheat_is_not_clean_though_65536_others_are_known() {
    assert_eq!(origin_of_a_new_cheat_s_payment(65_535), Origin::Flagged(kestrel_proof::Flag::Conflict), "the control");
    assert_ne!(origin_of_a_new_cheat_s_payment(65_536), Origin::Clean);
}

/// Her leaf shows only some of her rejected blocks unless it is asked for one, and she has claimed 100 payments that then lost.
#[test]
fn a_restored_wallet_tells_each_loss_from_the_payments_around_it_however_many_its_leaf_lists() {
    let mut mesh = Mesh::new("LGlll");
    let (mut losers, mut winners) = (Vec::new(), Vec::new());
    for _ in 0..100 {
        losers.push(mesh.town.pay(STRANGER, STALL, 5));
        winners.push(mesh.town.pay(CARRIER, STALL, 3));
    }
    mesh.town.fork(STRANGER, &losers[0], true);
    (0..3000).for_each(|_| _ = [STRANGER, CARRIER].map(|payer| mesh.town.send(payer, GATEWAY, 1)));
    (0..100).for_each(|_| _ = mesh.town.send(STALL, GATEWAY, 1));
    mesh.town.anchor();
    mesh.publish();
    mesh.lose_disk(STALL);
    mesh.chain(&[LEDGER, GATEWAY, STALL]);
    mesh.within(60, |mesh| mesh[STALL].may_sign());
    let applied = Judgement { verdict: Verdict::Applied, moved: 3, is_final: true };
    let mut unanswered = Vec::from_iter(losers.iter().map(|send| (send, Judgement::DEAD)));
    unanswered.extend(winners.iter().map(|send| (send, applied)));
    mesh.within(300, |mesh| {
        unanswered.retain(|(send, due)| {
            let answer = mesh[STALL].look_up_payment(send);
            assert!([Lookup::Pending, Lookup::Found(*due)].contains(&answer), "{answer:?}");
            answer == Lookup::Pending
        });
        unanswered.is_empty()
    });
    assert_eq!(mesh.balance(STALL), BALANCE + 200);
}
