//! What a full node's owner must not lose when she changes store (B28).

use std::collections::BTreeSet;

use kestrel_device::{Device, Lookup, Message, stand_in_log};
use kestrel_lattice::{Address, Block, BlockId, Hash, Run, StoredProof, Verdict, fixture};
use kestrel_light::{Hello, Message as Light};
use kestrel_proof::Evidence;
use kestrel_store::{Disk, Error};
use kestrel_sync::{Config, Peer, gossip};
use kestrel_wallet::history::{Advice, Money};
use kestrel_wallet::page::Limit;
use kestrel_wallet::provenance::Origin;
use kestrel_wallet::{Keep, Message as Owner, Readiness, Refusal};

use super::catching_up::{finish_download, hold_up_download, is_served, new_node, trade};
use super::ledger_key::{replace_ledger, replace_ledger_with_repeats};
use crate::rig::{BALANCE, LEDGER, Mesh};

const GATEWAY: usize = 1;
const OWNER: usize = 2;
const OTHER: usize = 3;
/// In a mesh of four, this account has no device.
const STRANGER: usize = 4;
const LIMIT: Limit = Limit { cents: 10_000, written_off: 0 };

fn advice(mesh: &mut Mesh, send: &BlockId) -> Option<Advice> {
    while !mesh[OWNER].review_history() {}
    let page = mesh[OWNER].page(LIMIT);
    Some(page.row(page.number_of(send)?).advice?.1)
}

fn money(mesh: &mut Mesh) -> Money {
    while !mesh[OWNER].review_history() {}
    mesh[OWNER].page(LIMIT).summary().money.unwrap()
}

/// The ledger settles something that her lattice does not get.
fn fall_behind(mesh: &mut Mesh) {
    begin_to_fall_behind(mesh);
    mesh.wait(120);
}

fn begin_to_fall_behind(mesh: &mut Mesh) {
    mesh.cut_off(OWNER);
    mesh.join(LEDGER, GATEWAY);
    mesh.wait(5);
    mesh.pay(GATEWAY, OTHER, 1);
    mesh.wait(5);
    hold_up_download(mesh);
    mesh.join(GATEWAY, OWNER);
}

/// Only her lattice has the two blocks of the fork, and the blocks before them.
#[test]
fn no_money_is_accepted_from_a_cheat_whom_the_lattice_knows() {
    for (has_stand_in, depth) in [(false, 3), (true, 0), (true, 3)] {
        println!("stand-in: {has_stand_in}, depth: {depth}");
        let mut mesh = Mesh::new("LGFF");
        for _ in 0..depth {
            mesh.town.send(STRANGER, GATEWAY, 1);
        }
        if has_stand_in {
            fall_behind(&mut mesh);
        }
        assert_eq!(mesh[OWNER].has_stand_in(), has_stand_in);
        mesh.cut_off(OWNER);
        let first = mesh.town.send(STRANGER, GATEWAY, 5);
        mesh.town.fork(STRANGER, &first, true);
        mesh.publish_to(OWNER);
        mesh.wait(10);
        let send = mesh.town.send(STRANGER, OWNER, 50);
        mesh.publish_to(OWNER);
        mesh.throughout(30, |mesh| advice(mesh, &send) != Some(Advice::Accept));
        assert_eq!(advice(&mut mesh, &send), Some(Advice::Risky));
    }
}

/// The fork is settled, and the cheat's new payment rests on a later leaf.
#[test]
fn no_money_is_accepted_from_a_cheat_whose_fork_has_been_settled() {
    for has_stand_in in [false, true] {
        println!("stand-in: {has_stand_in}");
        let mut mesh = Mesh::new("LGFF");
        for _ in 0..3 {
            mesh.town.send(STRANGER, GATEWAY, 1);
        }
        let first = mesh.town.send(STRANGER, GATEWAY, 5);
        mesh.town.fork(STRANGER, &first, true);
        mesh.town.send(STRANGER, GATEWAY, 1);
        mesh.publish_to(LEDGER);
        mesh.chain(&[GATEWAY, LEDGER, OWNER]);
        mesh.wait(100);
        if has_stand_in {
            fall_behind(&mut mesh);
        }
        assert_eq!(mesh[OWNER].has_stand_in(), has_stand_in);
        mesh.cut_off(OWNER);
        mesh.wait(30);
        let send = mesh.town.send(STRANGER, OWNER, 50);
        mesh.publish_to(OWNER);
        mesh.throughout(30, |mesh| advice(mesh, &send) != Some(Advice::Accept));
        assert_eq!(advice(&mut mesh, &send), Some(Advice::Risky));
    }
}

/// She claims 500, a fork takes them, and her node falls behind.
fn fall_behind_after_loss(is_settled: bool) -> Mesh {
    let mut mesh = lose_payment(is_settled);
    fall_behind(&mut mesh);
    mesh
}

fn lose_payment(is_settled: bool) -> Mesh {
    let mut mesh = Mesh::new("LGFF");
    mesh.town.send(STRANGER, GATEWAY, 1);
    let send = mesh.town.send(STRANGER, OWNER, 500);
    mesh.publish_to(OWNER);
    mesh.within(5, |mesh| mesh.is_claimed(OWNER, &send));
    mesh.town.fork(STRANGER, &send, true);
    mesh.publish_to(OWNER);
    mesh.within(5, |mesh| mesh.verdict(OWNER, &send) == Some(Verdict::Lost));
    if is_settled {
        mesh.join(LEDGER, OWNER);
        mesh.wait(100);
    }
    assert_eq!(money(&mut mesh).at_risk, 500);
    mesh
}

#[test]
fn her_losses_still_count_against_her_limit() {
    for is_settled in [true, false] {
        assert_eq!(money(&mut fall_behind_after_loss(is_settled)).at_risk, 500);
    }
}

#[test]
fn an_owner_with_a_settled_loss_is_served_too() {
    assert!(fall_behind_after_loss(false)[OWNER].has_stand_in(), "the control has failed");
    let mut mesh = fall_behind_after_loss(true);
    assert!(mesh[OWNER].has_stand_in(), "no stand-in serves her");
    mesh.cut_power(OWNER);
    mesh.join(GATEWAY, OWNER);
    mesh.within(200, is_served);
    assert!(mesh[OWNER].has_stand_in());
    assert_eq!(money(&mut mesh).at_risk, 500);
}

/// The stand-in lists it only once it has fetched the send.
#[test]
fn she_can_write_off_a_loss_that_her_stand_in_does_not_list() {
    for is_fetched in [false, true] {
        let mut mesh = lose_payment(true);
        begin_to_fall_behind(&mut mesh);
        mesh.within(120, |mesh| mesh[OWNER].has_stand_in());
        if is_fetched {
            mesh.wait(120);
        }
        assert!(mesh[OWNER].has_stand_in() && money(&mut mesh).at_risk == 500);
        let page = mesh[OWNER].page(LIMIT);
        let losses = Vec::from_iter(BTreeSet::from_iter(page.final_losses()));
        let [send] = losses[..] else { panic!("there is no loss to write off") };
        assert_eq!((page.number_of(&send).is_some(), page.final_loss(&send)), (is_fetched, 500));
        drop(page);
        assert_eq!(mesh[OWNER].page(Limit { written_off: 500, ..LIMIT }).summary().money.unwrap().at_risk, 0);
    }
}

/// The marker outlasts a time as a light wallet, so the next full node starts with a stand-in that knows nothing of that time.
#[test]
fn a_stand_in_from_before_a_time_as_a_light_wallet_takes_nothing_back() {
    for (peer, is_other_level, is_held_up) in
        [(OTHER, false, false), (OTHER, true, false), (OTHER, true, true), (GATEWAY, false, true)]
    {
        println!("peer: {peer}, level: {is_other_level}, held up: {is_held_up}");
        let mut mesh = new_node("LGFF");
        let earlier = trade(&mut mesh);
        assert!(mesh[OWNER].keep_all());
        mesh.stop_meddling();
        mesh.change_role(OWNER);
        mesh.join(GATEWAY, OWNER);
        mesh.within(200, is_served);
        let sends = [earlier, trade(&mut mesh)].concat();
        if is_other_level {
            mesh.join(GATEWAY, OTHER);
        }
        mesh.wait(60);
        mesh.cut_off(OTHER);
        assert!(mesh[OWNER].keep_all());
        mesh.change_role(OWNER);
        assert!(mesh[OWNER].has_stand_in());

        let keeps_word = |mesh: &mut Mesh| {
            sends.iter().all(|send| takes_nothing_back(mesh, send))
                && (!mesh[OWNER].has_compared() || mesh.balance(OWNER) == BALANCE + 26)
        };
        if is_held_up {
            hold_up_download(&mut mesh);
        }
        mesh.join(peer, OWNER);
        mesh.throughout(200, keeps_word);
        finish_download(&mut mesh);
        mesh.throughout(200, keeps_word);
        assert!(!mesh[OWNER].has_stand_in() && is_served(&mut mesh));
        trade(&mut mesh);
        mesh.assert_nobody_cheated();
    }
}

#[test]
fn a_start_as_a_light_wallet_does_not_strand_a_payment_that_only_the_stand_in_holds() {
    let mut mesh = new_node("LGFl");
    mesh.cut_off(OWNER);
    mesh.join(OWNER, OTHER);
    mesh.wait(60);
    let send = mesh.pay(OTHER, OWNER, 50);
    mesh.within(20, |mesh| advice(mesh, &send) == Some(Advice::Accept));
    assert!(mesh[OWNER].lattice().find(&send).is_none());
    let start = |mesh: &Mesh| {
        let identity = mesh[OWNER].identity().clone();
        Device::open_light(mesh.backup(OWNER), &mesh.town.fixture.network, identity, [0; 32]).map(drop)
    };
    assert!(matches!(start(&mesh), Err(Error::UnsettledInBlockLog(1))));

    mesh.join(GATEWAY, OWNER);
    mesh.within(60, |mesh| mesh.is_final(OWNER, &send));
    assert!(mesh[OWNER].keep_all() && start(&mesh).is_ok());
}

/// The owner may not be told that a payment is unknown or provisional.
fn takes_nothing_back(mesh: &mut Mesh, send: &BlockId) -> bool {
    match mesh[OWNER].look_up_payment(send) {
        Lookup::Found(judgement) => judgement.is_final || !mesh[OWNER].may_show_provisional(send),
        Lookup::Absent => !mesh[OWNER].has_compared(),
        _ => true,
    }
}

/// The ledger's key is replaced, and a neighbour that is as far behind as she is brings the news.
fn hear_of_new_key(mesh: &mut Mesh) {
    mesh.cut_off(OWNER);
    mesh.cut_off(GATEWAY);
    mesh.stop_meddling();
    mesh.publish_to(OTHER);
    mesh.join(OWNER, OTHER);
    mesh.within(30, |mesh| mesh[OWNER].network().handover().is_some());
}

#[test]
fn a_new_ledger_key_does_not_send_her_back_to_a_lattice_that_lacks_what_was_final() {
    let mut mesh = Mesh::new("LGFF");
    fall_behind(&mut mesh);
    let sends = trade(&mut mesh);
    assert!(mesh[OWNER].has_stand_in());
    replace_ledger_with_repeats(&mut mesh, 5);
    hear_of_new_key(&mut mesh);
    mesh.throughout(300, |mesh| sends.iter().all(|send| takes_nothing_back(mesh, send)));
}

/// A new ledger key voids her leaf, and no certified node is in reach.
fn overrule_after_new_key(kinds: &str) -> Mesh {
    let mut mesh = Mesh::new(kinds);
    fall_behind(&mut mesh);
    trade_and_overrule_after_new_key(mesh)
}

fn trade_and_overrule_after_new_key(mut mesh: Mesh) -> Mesh {
    trade(&mut mesh);
    let balance = mesh.balance(OWNER);
    replace_ledger_with_repeats(&mut mesh, 5);
    hear_of_new_key(&mut mesh);
    mesh.wait(300);
    assert!(!mesh[OWNER].may_sign());
    assert!(mesh[OWNER].overrule_wait().unwrap());
    mesh.within(300, |mesh| mesh[OWNER].may_sign());
    assert!(mesh.balance(OWNER) == balance || !mesh[OWNER].has_compared(), "she is told a wrong balance");
    mesh
}

#[test]
fn she_can_overrule_the_wait_for_a_certified_node_after_a_new_ledger_key() {
    overrule_after_new_key("LGFF");
}

#[test]
fn her_stand_in_then_has_proof_of_her_money() {
    overrule_after_new_key("LGlF").pay(OWNER, OTHER, 1);
    let mut mesh = overrule_after_new_key("LGFF");
    let order = mesh.order(OTHER, 1);
    assert!(mesh.submit(OWNER, &order).is_ok(), "the owner cannot pay");
}

/// A new node's lattice had no leaf to give it when she went over, so all that it has had are void.
fn overrule_on_new_node() -> Mesh {
    let mut mesh = Mesh::new("LGFF");
    mesh.lose_disk(OWNER);
    fall_behind(&mut mesh);
    trade_and_overrule_after_new_key(mesh)
}

#[test]
fn the_stand_in_of_a_new_node_has_proof_of_her_money_after_an_overrule() {
    let mut mesh = overrule_on_new_node();
    let order = mesh.order(OTHER, 1);
    assert!(mesh.submit(OWNER, &order).is_ok(), "the owner cannot pay");
}

/// She has paid 7, and the 20 that she was paid have no proof here.
#[test]
fn a_stand_in_s_proof_is_of_no_more_than_she_has_and_outlasts_a_power_cut() {
    let mut mesh = overrule_on_new_node();
    let too_much = mesh.order(OTHER, BALANCE + 14);
    assert!(mesh.submit(OWNER, &too_much).is_err());
    assert!(mesh[OWNER].keep_all());
    mesh.cut_power(OWNER);
    mesh.join(OWNER, OTHER);
    mesh.wait(300);
    mesh[OWNER].overrule_wait().unwrap();
    mesh.within(300, |mesh| mesh[OWNER].may_sign());
    assert!(mesh[OWNER].has_stand_in());
    let send = mesh.pay(OWNER, OTHER, BALANCE - 7);
    mesh.within(10, |mesh| mesh.is_applied(OTHER, &send));

    mesh.chain(&[LEDGER, GATEWAY, OWNER]);
    mesh.within(300, |mesh| mesh.is_final(OWNER, &send) && mesh.balance(OWNER) == 20);
    mesh.assert_nobody_cheated();
}

/// Only void checkpoints had the blocks between that leaf and those in her wallet log, and no neighbour has them.
#[test]
fn a_stand_in_s_old_leaf_does_not_make_her_sign_over_her_later_blocks() {
    for has_signed in [true, false] {
        println!("has signed: {has_signed}");
        let mut mesh = Mesh::new("LGFF");
        mesh.chain(&[LEDGER, GATEWAY, OWNER]);
        trade(&mut mesh);
        mesh.wait(5);
        mesh.lose_disk(OWNER);
        fall_behind(&mut mesh);
        assert!(mesh[OWNER].has_stand_in());
        if has_signed {
            mesh.pay(OWNER, GATEWAY, 8);
            mesh.wait(10);
        }
        let head = mesh[OWNER].view().unwrap().head().unwrap();
        replace_ledger_with_repeats(&mut mesh, 5);
        hear_of_new_key(&mut mesh);
        mesh.wait(300);
        assert!(mesh[OWNER].overrule_wait().unwrap());
        mesh.wait(300);
        let order = mesh.order(OTHER, 1);
        assert!(mesh.submit(OWNER, &order).ok().is_none_or(|send| send.seq > head.seq), "she has forked");
    }
}

#[test]
fn a_second_new_key_does_not_take_that_proof_away() {
    let mut mesh = overrule_on_new_node();
    replace_ledger_with_repeats(&mut mesh, 5);
    mesh.publish_to(OTHER);
    mesh.wait(300);
    assert_eq!(*mesh[OWNER].network().ledger(), mesh.town.fixture.ledger.public());
    mesh[OWNER].overrule_wait().unwrap();
    mesh.within(300, |mesh| mesh[OWNER].may_sign());
    mesh.pay(OWNER, OTHER, 1);
}

#[test]
fn an_old_overrule_does_not_end_the_wait_that_a_new_ledger_key_begins() {
    for kinds in ["LGll", "LGFl"] {
        println!("{kinds}");
        let mut mesh = Mesh::new(kinds);
        mesh.lose_disk(OWNER);
        assert!(mesh[OWNER].overrule_wait().unwrap());
        hold_up_download(&mut mesh);
        mesh.chain(&[LEDGER, GATEWAY, OWNER]);
        mesh.within(200, is_served);
        trade(&mut mesh);
        mesh.cut_off(OWNER);
        replace_ledger(&mut mesh);
        mesh.join(LEDGER, OTHER);
        mesh.wait(10);
        mesh.cut_off(OTHER);
        mesh.stop_meddling();
        mesh.join(OWNER, OTHER);
        mesh.within(30, |mesh| mesh[OWNER].network().handover().is_some());
        mesh.throughout(300, |mesh| mesh[OWNER].readiness() == Some(Readiness::Asking));
    }
}

/// Only the stand-in has had her last block back, and then one of its files is lost or damaged.
#[test]
fn she_does_not_sign_over_a_block_that_only_a_lost_stand_in_held() {
    for fault in ["log", "marker", "damage"] {
        println!("{fault}");
        let mut mesh = Mesh::new("LGFF");
        let old = mesh.backup(OWNER);
        mesh.chain(&[LEDGER, GATEWAY, OWNER]);
        trade(&mut mesh);
        let last = mesh.pay(OWNER, GATEWAY, 5);
        mesh.wait(100);
        mesh.start_from(OWNER, old);
        hold_up_download(&mut mesh);
        mesh.join(GATEWAY, OWNER);
        mesh.within(200, is_served);
        assert!(mesh[OWNER].has_stand_in() && mesh[OWNER].lattice().find(&last).is_none());
        let (mut disk, log) = (mesh.backup(OWNER), stand_in_log(&mesh.address(OWNER)));
        match fault {
            "log" => disk.remove(&log),
            "marker" => disk.remove(&log.replace(".log", ".serving")),
            _ => disk.tamper(|name, bytes, _| {
                if name == log {
                    bytes[100] ^= 1;
                }
            }),
        }
        mesh.start_from(OWNER, disk);
        mesh.stop_meddling();
        mesh.join(OWNER, OTHER);
        mesh.throughout(300, |mesh| !mesh[OWNER].may_sign());
        finish_download(&mut mesh);
        mesh.within(200, is_served);
        assert_eq!(mesh.pay(OWNER, GATEWAY, 8).seq, last.seq + 1);
    }
}

/// Her lattice refuses some account's blocks, before she goes over or after. Its money is untraced, whoever passes it on.
#[test]
fn a_stand_in_serves_beside_a_lattice_that_has_refused_blocks_and_calls_that_money_untraced() {
    for (is_before, is_after) in [(true, false), (false, true), (false, false)] {
        println!("before: {is_before}, after: {is_after}");
        let mut mesh = Mesh::new("LGFF");
        let stranger = mesh.address(STRANGER);
        if is_before {
            mesh[OWNER].admit(|lattice| lattice.note_refusal(&stranger));
        }
        fall_behind(&mut mesh);
        assert!(mesh[OWNER].has_stand_in(), "no stand-in serves her");
        trade(&mut mesh);
        mesh.cut_off(OWNER);
        mesh.wait(30);
        if is_after {
            mesh[OWNER].admit(|lattice| lattice.note_refusal(&stranger));
        }
        let direct = mesh.town.send(STRANGER, OWNER, 50);
        mesh.publish_to(OWNER);
        mesh.wait(90);
        assert_eq!(advice(&mut mesh, &direct) == Some(Advice::Accept), !is_before && !is_after);
        mesh.town.pay(STRANGER, OTHER, 100);
        let passed_on = mesh.town.send(OTHER, OWNER, BALANCE + 100);
        mesh.publish_to(OWNER);
        mesh.wait(90);
        let origin = if is_before || is_after { Origin::Untraced } else { Origin::Clean };
        for send in [direct, passed_on] {
            assert!(mesh.is_applied(OWNER, &send));
            assert_eq!(mesh[OWNER].view().unwrap().trace(&send).funds.origin, origin);
        }
    }
}

/// Her lattice neither gets blocks nor passes any on.
fn hold_up_both_ways(from: usize, to: usize, message: Message) -> Vec<Message> {
    match message {
        Message::Session(_) | Message::Gossip(_) | Message::Feed(_) if [from, to].contains(&OWNER) => Vec::new(),
        _ => vec![message],
    }
}

/// Only her lattice holds a payment to her, and its proof is too large for a light wallet. So no stand-in will serve her.
fn begin_to_fall_behind_with_large_proof() -> (Mesh, BlockId) {
    let mut mesh = Mesh::new("LGFF");
    mesh.configure(OWNER, Config { proof_bytes: 2 << 10, ..Config::DEFAULT });
    mesh.chain(&[LEDGER, GATEWAY, OWNER]);
    trade(&mut mesh);
    mesh.wait(5);
    mesh.cut_off(OWNER);
    for _ in 0..200 {
        mesh.town.send(STRANGER, GATEWAY, 1);
    }
    let send = mesh.town.send(STRANGER, OWNER, 50);
    // She does not claim a cheat's payment, so the ledger can anchor all her chain.
    let forked = mesh.town.send(STRANGER, GATEWAY, 1);
    mesh.town.fork(STRANGER, &forked, true);
    mesh.publish_to(OWNER);
    mesh.wait(5);
    mesh.pay(GATEWAY, OTHER, 1);
    mesh.wait(5);
    mesh.meddle(hold_up_both_ways);
    mesh.join(GATEWAY, OWNER);
    (mesh, send)
}

fn fall_behind_with_large_proof() -> Mesh {
    let (mut mesh, send) = begin_to_fall_behind_with_large_proof();
    mesh.throughout(200, |mesh| mesh.is_applied(OWNER, &send));
    assert!(mesh[OWNER].runs_stand_in());
    mesh
}

#[test]
#[should_panic(expected = "she sees no finality")]
fn she_sees_finality_though_a_light_wallet_has_no_room_for_one_of_her_proofs() {
    let mut mesh = fall_behind_with_large_proof();
    let send = mesh.pay(GATEWAY, OWNER, 20);
    mesh.wait(200);
    assert!(mesh[OWNER].view().unwrap().payment(&send).is_some_and(|it| it.judgement.is_final), "she sees no finality");
}

/// Another phone with her key has paid, and the gateway tells the stand-in of that with a leaf.
#[test]
fn she_does_not_sign_in_the_lattice_over_a_block_that_only_a_stand_in_holds() {
    let mut mesh = fall_behind_with_large_proof();
    assert!(!mesh[OWNER].has_stand_in());
    let head = mesh[OWNER].view().unwrap().head().unwrap();
    let block = Block::after(&head, fixture::send(mesh.address(GATEWAY), 5));
    let later = mesh[OWNER].network().id(&block);
    let proof = StoredProof::Signed(mesh.town.keys[OWNER].sign_block(&later));
    mesh.cut_off(OWNER);
    mesh[LEDGER].admit(|lattice| lattice.insert(&later, &block, Some(&proof)));
    mesh.wait(100);
    assert!(mesh.is_final(GATEWAY, &later));
    mesh.join(GATEWAY, OWNER);
    mesh.wait(300);
    let order = mesh.order(GATEWAY, 7);
    assert!(mesh.submit(OWNER, &order).ok().is_none_or(|send| send.seq > later.seq), "she has forked");
}

/// A light neighbour shows that block when it has used up its budget with the lattice, and not yet that with the new stand-in.
/// A relay takes the evidence out of each report, so only the gateway's word can stop her.
#[test]
fn she_does_not_sign_in_the_lattice_over_a_block_that_only_a_certified_node_has_named() {
    let (mut mesh, _) = begin_to_fall_behind_with_large_proof();
    let (peer, key, id) = (Peer(u32::MAX.into()), mesh.town.keys[OTHER].public(), mesh.town.heads[OTHER]);
    let tell = |mesh: &mut Mesh, message: Message| {
        let now = mesh.uptime(OWNER);
        mesh[OWNER].receive(peer, &message.encode(), now);
    };
    let keep = |runs| Message::Owner(Owner::Keep(Keep { id, evidence: Evidence { runs, ..Evidence::default() } }));
    mesh[OWNER].link_up(peer, key);
    tell(&mut mesh, Light::Hello(Hello { is_light: true, conflicts: Hash::default() }).into());

    let head = mesh[OWNER].view().unwrap().head().unwrap();
    let block = Block::after(&head, fixture::send(mesh.address(GATEWAY), 5));
    let later = mesh[OWNER].network().id(&block);
    let signature = mesh.town.keys[OWNER].sign_block(&later);
    let run = Run::of_block(block.clone(), signature);
    // Nobody knows the key of these runs' account.
    let junk = keep(vec![Run { account: Address::default(), ..run.clone() }; 512]);
    mesh.wait(55);
    assert!(!mesh[OWNER].runs_stand_in());
    (0..200).for_each(|_| tell(&mut mesh, junk.clone()));
    mesh.wait(30);
    assert!(mesh[OWNER].runs_stand_in());
    (0..20).for_each(|_| tell(&mut mesh, junk.clone()));
    tell(&mut mesh, keep(vec![run]));
    mesh[OWNER].link_down(peer);
    assert!(mesh[OWNER].may_sign());

    mesh.meddle(|from, to, message| match message {
        Message::Owner(Owner::HeadReply(_)) | Message::Light(Light::FloodedReport(..)) if to == OWNER => Vec::new(),
        Message::Light(Light::Report(label, mut report)) if to == OWNER => {
            report.evidence = Evidence::default();
            vec![Light::Report(label, report).into()]
        }
        _ => hold_up_both_ways(from, to, message),
    });
    mesh[GATEWAY].admit(|lattice| lattice.insert(&later, &block, Some(&StoredProof::Signed(signature))));
    mesh.wait(300);
    assert!(!mesh[OWNER].has_stand_in() && mesh[OWNER].lattice().find(&later).is_none());
    let order = mesh.order(GATEWAY, 7);
    assert_eq!(mesh.submit(OWNER, &order), Err(Refusal::NotReady), "she has forked");
}

/// A payment to her has lost, and no full node has it.
#[test]
fn she_does_not_go_back_to_a_lattice_that_lacks_a_rejected_payment() {
    let mut mesh = new_node("LGFl");
    mesh.cut_off(OWNER);
    let old = mesh.backup(OTHER);
    mesh.join(OWNER, OTHER);
    mesh.wait(10);
    let send = mesh.pay(OTHER, OWNER, 50);
    mesh.within(20, |mesh| mesh.is_claimed(OWNER, &send));
    mesh.start_from(OTHER, old);
    mesh.join(OTHER, GATEWAY);
    mesh.within(130, |mesh| mesh[OTHER].may_sign());
    let rival = mesh.pay(OTHER, GATEWAY, 1);
    mesh.within(10, |mesh| mesh.is_final(OTHER, &rival));
    mesh.cut_off(OTHER);

    // The cheat's own newer leaf shows her the loss, and none of her queries then gets out.
    mesh.join(OWNER, OTHER);
    mesh.within(20, |mesh| mesh[OTHER].may_sign());
    let next = mesh.pay(OTHER, OWNER, 1);
    mesh.within(20, |mesh| mesh.verdict(OWNER, &send) == Some(Verdict::Lost));
    mesh.cut_off(OTHER);
    mesh.join(OTHER, GATEWAY);
    mesh.within(20, |mesh| mesh.is_final(GATEWAY, &next));
    mesh.cut_off(OTHER);
    mesh.meddle(|_, _, message| match message {
        Message::Light(Light::Query { .. } | Light::FloodedQuery(_)) => Vec::new(),
        _ => vec![message],
    });
    mesh.join(GATEWAY, OWNER);
    mesh.throughout(120, |mesh| mesh.verdict(OWNER, &send) == Some(Verdict::Lost));
    assert!(mesh[OWNER].is_caught_up());
    finish_download(&mut mesh);
    mesh.within(300, |mesh| !mesh[OWNER].has_stand_in());
    assert_eq!(money(&mut mesh).lost, 50);
}

/// Only her lattice holds the payment, and has archived it behind later blocks that are final (seed 9109193).
#[test]
fn an_archived_provisional_payment_keeps_its_verdict() {
    let mut mesh = Mesh::new("LGFF");
    mesh.configure(OWNER, Config { segment_blocks: 8, snapshot_blocks: 8, recent_blocks: 0, ..Config::DEFAULT });
    let send = mesh.town.send(STRANGER, OWNER, 50);
    mesh.publish_to(OWNER);
    mesh.meddle(|from, _, message| match message {
        Message::Session(_) | Message::Gossip(gossip::Message::Runs(_)) if from == OWNER => Vec::new(),
        _ => vec![message],
    });
    mesh.chain(&[LEDGER, GATEWAY, OWNER]);
    for _ in 0..100 {
        mesh.pay(GATEWAY, OTHER, 1);
        mesh.wait(1);
    }
    let lattice = mesh[OWNER].lattice();
    assert!(lattice.find(&send).unwrap().0 < lattice.evicted() && !mesh.is_final(OWNER, &send));
    mesh.cut_off(OWNER);
    mesh.pay(GATEWAY, OTHER, 1);
    mesh.wait(5);
    hold_up_download(&mut mesh);
    mesh.join(GATEWAY, OWNER);
    mesh.throughout(200, |mesh| mesh.balance(OWNER) == BALANCE + 50 && mesh.is_claimed(OWNER, &send));
    assert!(mesh[OWNER].has_stand_in());
}

/// Her lattice has these as provisional, and the stand-in has room for one of them once they are final (seed 3905102721650).
#[test]
fn a_rejected_payment_that_her_stand_in_has_forgotten_is_looked_up() {
    let mut mesh = Mesh::new("LGFF");
    mesh.configure(OWNER, Config { light_history: 1, ..Config::DEFAULT });
    mesh.town.send(STRANGER, OTHER, BALANCE);
    let sends = [1, 2, 3].map(|cents| mesh.town.send(STRANGER, OWNER, cents));
    mesh.publish_to(OWNER);
    mesh.publish_to(GATEWAY);
    mesh.wait(5);
    assert!(sends.iter().all(|send| mesh.verdict(OWNER, send) == Some(Verdict::Unfunded)));
    begin_to_fall_behind(&mut mesh);
    mesh.within(200, |mesh| mesh[OWNER].has_stand_in());
    mesh.within(30, |mesh| sends.iter().any(|send| mesh[OWNER].payment(send).is_none()));
    for send in sends {
        mesh.within(60, |mesh| match mesh[OWNER].look_up_payment(&send) {
            Lookup::Found(it) if it.is_final && it.verdict == Verdict::Unfunded => true,
            Lookup::Pending => false,
            other => panic!("she is told {other:?}"),
        });
    }
}

/// Her lattice gets every checkpoint, and none of those losers (seed 8420050997).
#[test]
fn a_lost_payment_that_her_stand_in_has_forgotten_stays_lost_in_a_lattice_that_lacks_it() {
    let mut mesh = Mesh::new("LGFF");
    mesh.configure(OWNER, Config { light_history: 1, ..Config::DEFAULT });
    fall_behind(&mut mesh);
    let mut losers = Vec::new();
    for cents in 1..4 {
        let loser = mesh.town.send(STRANGER, OWNER, cents);
        mesh.town.fork(STRANGER, &loser, true);
        losers.push(loser);
    }
    mesh.publish_to(LEDGER);
    mesh.publish_to(GATEWAY);
    mesh.wait(120);
    let forgotten = Vec::from_iter(mesh[OWNER].owners_wallet().unwrap().forgotten_rejections());
    losers.retain(|loser| forgotten.contains(loser) && mesh[OWNER].payment(loser).is_none());
    assert!(!losers.is_empty());

    let ledger = mesh[LEDGER].lattice();
    let others = ledger.refs(0..ledger.len()).filter(|at| !losers.contains(&ledger.id(*at)));
    let blocks = Vec::from_iter(others.map(|at| (ledger.id(at), ledger.block(at))));
    let checkpoints = Vec::from_iter((1..=ledger.last_checkpoint().0).flat_map(|it| ledger.checkpoints_numbered(it)));
    mesh[OWNER].admit(|lattice| {
        blocks.iter().for_each(|(id, block)| _ = lattice.insert(id, block, None));
        checkpoints.iter().for_each(|checkpoint| _ = lattice.insert_checkpoint(checkpoint));
    });
    mesh.within(200, |mesh| !mesh[OWNER].has_stand_in());
    for _ in 0..2 {
        for send in &losers {
            assert!(mesh[OWNER].lattice().find(send).is_none());
            let lookup = mesh[OWNER].look_up_payment(send);
            assert!(matches!(lookup, Lookup::Found(it) if it.is_final && it.verdict == Verdict::Lost), "{lookup:?}");
        }
        mesh.cut_power(OWNER);
    }
}

#[test]
fn a_stand_in_calls_her_settled_income_an_earlier_sale_and_never_risky() {
    let mut mesh = Mesh::new("LGFF");
    mesh.chain(&[LEDGER, GATEWAY, OWNER, OTHER]);
    mesh.wait(10);
    let income = mesh.pay(OTHER, OWNER, 500);
    mesh.wait(30);
    assert_eq!(advice(&mut mesh, &income), Some(Advice::Accept));
    begin_to_fall_behind(&mut mesh);
    let mut answers = Vec::new();
    for _ in 0..120 {
        mesh.wait(1);
        answers.extend(advice(&mut mesh, &income));
    }
    answers.dedup();
    assert!(mesh[OWNER].has_stand_in());
    assert!(!answers.contains(&Advice::Risky) && answers.last() == Some(&Advice::Earlier), "{answers:?}");
}

/// The stand-in gets her receive before the send, so by itself it cannot tell that the sale is new.
#[test]
fn a_sale_that_is_open_when_the_stand_in_begins_is_neither_risky_nor_an_earlier_one() {
    for is_settled_meanwhile in [false, true] {
        let mut mesh = Mesh::new("LGFl");
        mesh.join(OTHER, OWNER);
        mesh.wait(10);
        let sale = mesh.pay(OTHER, OWNER, 500);
        mesh.within(10, |mesh| advice(mesh, &sale) == Some(Advice::Accept));
        mesh.cut_off(OWNER);
        mesh.town.send(STRANGER, GATEWAY, 1);
        mesh.publish_to(LEDGER);
        mesh.join(LEDGER, GATEWAY);
        mesh.wait(10);
        mesh.is_settling = is_settled_meanwhile;
        hold_up_download(&mut mesh);
        mesh.join(GATEWAY, OWNER);
        let is_open = |mesh: &mut Mesh| matches!(advice(mesh, &sale), Some(Advice::Accept | Advice::Wait));
        mesh.throughout(180, is_open);
        assert!(mesh[OWNER].has_stand_in());
        assert_eq!(
            (mesh.is_final(OWNER, &sale), advice(&mut mesh, &sale)),
            (is_settled_meanwhile, Some(Advice::Accept))
        );
    }
}
