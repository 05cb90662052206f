//! What one enrolled key can do with errands, with requests for pages, and with the room for proofs.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use kestrel_device::Message;
use kestrel_lattice::{Address, Aggregate, BlockId, BlsSignature, Body, Hash, Proof, Run, Verdict};
use kestrel_light::{Errand, ErrandKind, Hello, Item, Message as Light, Want};
use kestrel_proof::{Base, Evidence};
use kestrel_sync::{Config, Peer};
use kestrel_wallet::Keep;

use super::valley::{GATEWAY, Valley, WALKER};
use crate::rig::{BALANCE, Mesh};

/// The attacker's link, which is a wallet's oldest. What is sent on it goes nowhere.
pub const LINK: Peer = Peer(0);

/// Links an account that has no device to a wallet.
pub fn link_attacker(mesh: &mut Mesh, attacker: usize, wallet: usize) {
    let key = mesh.town.keys[attacker].public();
    mesh[wallet].link_up(LINK, key);
    let conflicts = mesh[wallet].light_wallet().map_or(Hash::default(), |wallet| wallet.hello().conflicts);
    say(mesh, wallet, Message::Light(Light::Hello(Hello { is_light: true, conflicts })));
}

pub fn say(mesh: &mut Mesh, wallet: usize, message: Message) {
    let now = mesh.uptime(wallet);
    mesh[wallet].receive(LINK, &message.encode(), now);
    mesh.step();
}

/// An id that nobody has signed.
pub fn made_up(mesh: &Mesh, account: usize, seq: u32, number: u32) -> BlockId {
    BlockId { account: mesh.address(account), seq, hash: Hash(blake3::hash(&number.to_le_bytes()).into()) }
}

/// Bob waits for a grant. Somebody offers the walker blocks that are far below her leaf of their account: perhaps a real
/// one before she meets Bob, and so many made-up ones afterwards.
fn a_grant_arrives_despite(is_real_one_offered: bool, made_up_offers: u32) {
    let (bob, attacker) = (3, 4);
    let mut valley = Valley::new("l");
    valley.mesh.join(WALKER, GATEWAY);
    valley.mesh.wait(5);
    let sends = [(); 1500].map(|()| valley.mesh.pay(WALKER, attacker, 1));
    valley.mesh.within(60, |mesh| mesh.is_final(WALKER, &sends[1499]));
    valley.mesh.cut_off(WALKER);
    valley.mesh.lose_disk(WALKER);
    valley.meet(WALKER, GATEWAY);

    let grant = valley.mesh.pay(GATEWAY, bob, 6000);
    let offer = |mesh: &mut Mesh, items: Vec<Item>| {
        link_attacker(mesh, attacker, WALKER);
        items.chunks(256).for_each(|items| say(mesh, WALKER, Message::Light(Light::Offer(items.to_vec()))));
        mesh[WALKER].link_down(LINK);
    };
    if is_real_one_offered {
        offer(&mut valley.mesh, vec![Item::Chain(sends[0])]);
    }
    valley.meet(WALKER, bob);
    let items = (0..made_up_offers).map(|number| Item::Chain(made_up(&valley.mesh, WALKER, 1, number))).collect();
    offer(&mut valley.mesh, items);
    valley.round_trip(&[], 12);
    valley.meet(WALKER, bob);
    assert!(valley.mesh.is_final(bob, &grant), "the payee has not heard of the grant");
}

#[test]
fn made_up_offers_do_not_displace_a_walkers_errand_for_a_neighbour() {
    a_grant_arrives_despite(false, 1024);
}

#[test]
fn the_long_answer_to_one_errand_does_not_crowd_a_neighbours_leaf_out_of_the_report() {
    a_grant_arrives_despite(true, 0);
}

#[test]
fn control_a_walker_runs_her_errand_after_one_made_up_offer() {
    a_grant_arrives_despite(false, 1);
}

/// A key beside the payee's neighbour lists made-up errands all the time, and lies about the payee's.
#[test]
fn made_up_lists_neither_keep_a_grant_from_a_distant_payee_nor_cost_a_link_much() {
    let (stall, alice, bob, attacker) = (3, 4, 5, 6);
    let mut valley = Valley::new("lll");
    valley.mesh.chain(&[stall, alice, bob]);
    let bytes = Rc::new(Cell::new(0));
    let counter = bytes.clone();
    valley.mesh.meddle(move |from, to, message| {
        if (from, to) == (alice, stall) && matches!(message, Message::Light(Light::Errands(..))) {
            counter.set(counter.get() + message.encode().len());
        }
        vec![message]
    });
    let grant = valley.mesh.pay(GATEWAY, bob, 6000);
    link_attacker(&mut valley.mesh, attacker, alice);
    for round in 0..360 {
        let mesh = &mut valley.mesh;
        let ids = (0..255).map(|number| made_up(mesh, 0, 1, 255 * round + number));
        let mut errands = vec![Errand { root: u64::MAX, ..Errand::own(mesh.address(bob)) }];
        errands.extend(ids.map(|id| Errand { lacks: Some((9, id.hash)), ..Errand::own(Address(id.hash.0)) }));
        for kind in [ErrandKind::Payments, ErrandKind::LostChain] {
            say(mesh, alice, Message::Light(Light::Errands(kind, errands.clone())));
        }
        mesh.wait(10);
    }
    assert!(bytes.get() < 400 << 10, "an hour of it has cost a link {} bytes", bytes.get());
    valley.round_trip(&[stall], 12);
    valley.meet(WALKER, stall);
    assert!(valley.mesh.is_final(bob, &grant), "the payee has not heard of the grant");
}

/// A payer signs each of 200 blocks by itself and then pays the wallet. Any block may have an aggregate signature, to which
/// she can add the shares that others have put on their own blocks. Returns the bytes on the wallet's disk after compaction.
fn kept_for_a_proof(other_signers: u64) -> usize {
    let (wallet, payer) = (1, 2);
    let mut mesh = Mesh::new("Ll");
    let room = Config { light_proved_bytes: 80 << 10, light_witnessed_bytes: 0, ..Config::DEFAULT };
    mesh.configure(wallet, room);
    let fixture = &mesh.town.fixture;
    let keys = Vec::from_iter((100..100 + other_signers).map(|account| fixture.key(account)));
    let mut bases = Vec::from_iter(keys.iter().map(|key| Base::Signer(Box::new(fixture.vouch(key)))));
    bases.extend([0, payer].map(|account| Base::Open(Box::new(fixture.enrolment(account as u64)))));
    let theirs = keys.iter().map(|key| (BlockId { account: key.public().address(), seq: 1, hash: Hash([7; 32]) }, key));
    let shares = Vec::from_iter(theirs.map(|(id, key)| (id, key.sign_block(&id).bls.unwrap())));

    link_attacker(&mut mesh, payer, wallet);
    let show = |mesh: &mut Mesh, run: Run| {
        let evidence = Evidence { bases: bases.clone(), ..Evidence::of_run(run) };
        let keep = Keep { id: mesh.town.heads[payer], evidence };
        say(mesh, wallet, Message::Owner(kestrel_wallet::Message::Keep(keep)));
    };
    for account in [0, payer] {
        let run = Run::ending_at(&mesh.town.lattice, mesh.town.at(&mesh.town.heads[account]), 1);
        show(&mut mesh, run);
    }
    for payee in [[0; 200].as_slice(), &[wallet]].concat() {
        let id = mesh.town.send(payer, payee, 1);
        let mut run = Run::ending_at(&mesh.town.lattice, mesh.town.at(&id), id.seq);
        if payee != wallet && other_signers > 0 {
            let mut shares = [&shares[..], &[(id, mesh.town.keys[payer].sign_block(&id).bls.unwrap())]].concat();
            shares.sort_by_key(|(id, _)| *id);
            let (heads, shares): (Vec<_>, Vec<_>) = shares.into_iter().unzip();
            run.proof = Some(Proof::Aggregated(Aggregate { heads, sum: BlsSignature::sum(shares).unwrap() }));
        }
        show(&mut mesh, run);
    }
    let verdict = mesh.verdict(wallet, &mesh.town.heads[payer]);
    assert!(verdict == Some(Verdict::Applied) || other_signers > 0 && verdict == Some(Verdict::Waiting));

    mesh.configure(wallet, Config { light_slack_bytes: 0, light_carried_bytes: 0, ..room });
    mesh[wallet].link_down(LINK);
    mesh.wait(1);
    let mut bytes = 0;
    mesh.disk(wallet).tamper(|_, file, _| bytes += file.len());
    bytes
}

/// A payer may take a quarter of the room, and a block's own signature makes it at most four times as large.
#[test]
fn aggregate_signatures_do_not_make_a_wallet_keep_more_than_its_room_for_proofs() {
    let kept = kept_for_a_proof(15);
    assert!(kept < 80 << 10, "one payer has made it keep {kept} bytes");
}

#[test]
fn control_a_proof_with_a_signature_on_every_block_is_kept_within_the_room() {
    assert!((20 << 10..80 << 10).contains(&kept_for_a_proof(0)));
}

const VILLAGE: [usize; 5] = [1, 2, 3, 4, 5];
const ATTACKER: usize = 6;

/// The wallets between a payer and her payee do not carry the sources of her payment, so the requests for them must be passed on.
/// `attack` runs before the payment, and all the time after it.
fn a_source_is_fetched_across_a_village(attack: impl Fn(&mut Mesh)) {
    let [first_payer, payer, .., payee] = VILLAGE;
    let mut mesh = Mesh::new("Llllll");
    mesh.chain(&VILLAGE);
    mesh.wait(3);
    let not_carried = mesh.address(first_payer);
    mesh.meddle(move |from, _, mut message| {
        if let Message::Light(Light::Offer(items)) = &mut message
            && from == payer
        {
            items.retain(|item| item.account() != not_carried);
        }
        vec![message]
    });
    let sources = [(); 4].map(|()| mesh.pay(first_payer, payer, 25));
    mesh.within(3, |mesh| sources.iter().all(|source| mesh.is_claimed(payer, source)));
    link_attacker(&mut mesh, ATTACKER, payee);
    attack(&mut mesh);
    mesh.wait(3);
    let send = mesh.pay(payer, payee, BALANCE + 100);
    let end = mesh.now + Duration::from_mins(10);
    while mesh.now < end {
        attack(&mut mesh);
        mesh.step();
    }
    assert!(mesh.is_claimed(payee, &send), "the payment is still waiting after ten minutes");
}

fn ask_for(mesh: &mut Mesh, wallet: usize, id: BlockId) {
    say(mesh, wallet, Message::Light(Light::Want(Want { item: Item::Chain(id), known: None })));
}

#[test]
fn a_silent_neighbour_does_not_keep_a_payee_from_asking_the_others() {
    a_source_is_fetched_across_a_village(|_| {});
}

#[test]
fn a_request_for_a_made_up_block_does_not_hide_the_real_ones_of_that_account() {
    a_source_is_fetched_across_a_village(|mesh| ask_for(mesh, VILLAGE[4], made_up(mesh, VILLAGE[0], u32::MAX, 0)));
}

fn flood_of_requests_to(mesh: &mut Mesh, wallet: usize) {
    for number in 0..300 {
        let id = made_up(mesh, 0, 1, number + 300 * mesh.now.as_secs() as u32);
        ask_for(mesh, wallet, BlockId { account: Address(id.hash.0), ..id });
    }
}

#[test]
fn a_flood_of_requests_does_not_stop_a_village_from_passing_on_honest_ones() {
    a_source_is_fetched_across_a_village(|mesh| flood_of_requests_to(mesh, VILLAGE[4]));
}

/// The attacker's own receives name the blocks that it asks for, and the whole village carries those.
#[test]
fn a_flood_of_requests_for_claimed_blocks_uses_up_only_the_claimant_s_budget() {
    a_source_is_fetched_across_a_village(|mesh| {
        let named = Vec::from_iter((0..600).map(|number| made_up(mesh, 0, 9, number)));
        if mesh.town.heads[ATTACKER].seq < 600 {
            named.iter().for_each(|source| _ = mesh.town.sign(ATTACKER, Body::Receive { source: *source }));
            let id = mesh.town.heads[ATTACKER];
            let bases = vec![Base::Open(Box::new(mesh.town.fixture.enrolment(ATTACKER as u64)))];
            let run = Run::ending_at(&mesh.town.lattice, mesh.town.at(&id), 1);
            let keep = Keep { id, evidence: Evidence { bases, ..Evidence::of_run(run) } };
            say(mesh, VILLAGE[4], Message::Owner(kestrel_wallet::Message::Keep(keep)));
            mesh.wait(30);
        }
        named.into_iter().for_each(|id| ask_for(mesh, VILLAGE[4], id));
    });
}

#[test]
fn a_flood_of_requests_costs_each_link_of_a_village_little_and_dies_out() {
    let mut mesh = Mesh::new("Llllll");
    mesh.chain(&[1, 2, 3, 4, 5, 1, 3]);
    mesh.wait(3);
    let wants = Rc::new(Cell::new(0));
    let counter = wants.clone();
    mesh.meddle(move |from, to, message| {
        let is_want = matches!(message, Message::Light(Light::Want(_)));
        counter.set(counter.get() + usize::from(is_want && [from, to].iter().all(|end| [1, 2].contains(end))));
        vec![message]
    });
    link_attacker(&mut mesh, ATTACKER, VILLAGE[4]);
    for _ in 0..20 {
        flood_of_requests_to(&mut mesh, VILLAGE[4]);
        mesh.wait(27);
    }
    assert!((1..2 * (256 + 10)).contains(&wants.take()));
    mesh.wait(300);
    assert_eq!(wants.get(), 0);
}

/// A payment waits for a source that only its payer has, and she has left. Others come and go for an hour. The payer then
/// comes back for a few seconds, and the payee must fetch the pages.
fn the_payer_comes_back(is_busy: bool) {
    const SOURCES: std::ops::Range<usize> = 4..16;
    let (payee, payer, passer_by) = (1, 2, 3);
    let mut mesh = Mesh::new(&format!("L{}", "l".repeat(SOURCES.end - 1)));
    mesh.configure(payer, Config { proof_bytes: 4 << 10, ..Config::DEFAULT });
    for source in SOURCES {
        mesh.join(source, payer);
        let send = mesh.pay(source, payer, 100);
        mesh.within(5, |mesh| mesh.is_claimed(payer, &send));
        mesh.cut_off(source);
    }
    mesh.meddle(|_, _, it| if matches!(it, Message::Light(Light::Offer(_))) { Vec::new() } else { vec![it] });
    mesh.join(payer, payee);
    mesh.wait(1);
    let send = mesh.pay(payer, payee, mesh.balance(payer));
    mesh.wait(1);
    mesh.cut_off(payer);
    assert_eq!(mesh.verdict(payee, &send), Some(Verdict::Waiting));
    for _ in 0..120 {
        if is_busy {
            mesh.join(passer_by, payee);
        }
        mesh.wait(30);
        mesh.cut_off(passer_by);
    }
    mesh.join(payer, payee);
    mesh.wait(40);
    assert_eq!(mesh.verdict(payee, &send), Some(Verdict::Applied));
}

#[test]
fn passers_by_who_lack_the_pages_do_not_use_up_the_budget_for_them() {
    the_payer_comes_back(true);
}

#[test]
fn control_a_payee_fetches_the_pages_when_the_payer_comes_back() {
    the_payer_comes_back(false);
}

/// A payer with a long chain makes a payment that waits for ever, and keeps linking up. The payee has no room to carry that
/// chain, so every search fetches it again from a full node that is cut off.
#[test]
fn every_page_of_a_long_chain_counts_against_the_budget_for_pages() {
    let (full_node, payee, payer) = (1, 2, 3);
    let mut mesh = Mesh::new("LFl");
    mesh.configure(payee, Config { light_slack_bytes: 32 << 20, light_witnessed_bytes: 0, ..Config::DEFAULT });
    link_attacker(&mut mesh, payer, payee);
    mesh.town.sign(payer, Body::Receive { source: made_up(&mesh, 0, 99, 0) });
    (0..6000).for_each(|_| _ = mesh.town.send(payer, 0, 1));
    let send = mesh.town.send(payer, payee, BALANCE);
    mesh.publish_to(full_node);
    for first in (1..=send.seq).step_by(1000) {
        let lattice = &mesh.town.lattice;
        let last = lattice.winner(mesh.town.account(payer), send.seq.min(first + 999)).unwrap();
        let bases = vec![Base::Open(Box::new(mesh.town.fixture.enrolment(payer as u64)))];
        let keep =
            Keep { id: send, evidence: Evidence { bases, ..Evidence::of_run(Run::ending_at(lattice, last, first)) } };
        say(&mut mesh, payee, Message::Owner(kestrel_wallet::Message::Keep(keep)));
    }
    mesh.within(1, |mesh| mesh.verdict(payee, &send) == Some(Verdict::Waiting));

    let supplied = Rc::new(Cell::new(0));
    let counter = supplied.clone();
    mesh.meddle(move |_, to, message| {
        match &message {
            Message::Light(Light::Offer(_)) => return Vec::new(),
            Message::Light(Light::Supply(_, evidence)) if to == payee => counter.set(counter.get() + evidence.bytes()),
            _ => {}
        }
        vec![message]
    });
    mesh.configure(payee, Config { light_slack_bytes: 0, light_carried_bytes: 0, ..Config::DEFAULT });
    mesh.join(full_node, payee);
    for _ in 0..30 {
        mesh[payee].link_down(LINK);
        link_attacker(&mut mesh, payer, payee);
        mesh.wait(60);
    }
    assert!((1 << 19..3 << 19).contains(&supplied.get()), "it has fetched {} bytes", supplied.get());
}

#[test]
fn offers_and_requests_of_any_id_do_no_harm_to_a_walker() {
    let (bob, attacker) = (3, 4);
    let mut valley = Valley::new("l");
    let grant = valley.mesh.pay(GATEWAY, bob, 6000);
    valley.mesh.join(WALKER, bob);
    link_attacker(&mut valley.mesh, attacker, WALKER);
    for account in 0..=attacker {
        for seq in [0, 1, 2, 1 << 31, u32::MAX] {
            let (id, mesh) = (made_up(&valley.mesh, account, seq, 0), &mut valley.mesh);
            say(mesh, WALKER, Message::Light(Light::Offer(vec![Item::Chain(id), Item::Leaf(id), Item::Payment(id)])));
            ask_for(mesh, WALKER, id);
        }
    }
    valley.mesh.cut_off(WALKER);
    valley.restart(WALKER);
    (0..2).for_each(|_| valley.round_trip(&[bob], 1));
    assert!(valley.mesh.is_final(bob, &grant));
    assert!(valley.mesh[WALKER].may_sign() && valley.mesh[bob].may_sign());
}

#[test]
fn wallets_that_reach_the_ledger_pass_on_no_requests_and_run_no_errands() {
    let mut mesh = Mesh::new("LGlllll");
    let extra = Rc::new(Cell::new(0));
    let counter = extra.clone();
    let accounts = Vec::from_iter((0..7).map(|account| mesh.address(account)));
    mesh.meddle(move |_, _, message| {
        let is_errand = |want: &Want| matches!(want.item, Item::Leaf(id) if id.seq == 0);
        let is_extra = match &message {
            Message::Light(Light::Want(want)) => !accounts.contains(&want.item.account()),
            Message::Light(Light::Query { query, .. }) => query.question.wants().iter().any(is_errand),
            _ => false,
        };
        counter.set(counter.get() + usize::from(is_extra));
        vec![message]
    });
    mesh.chain(&[0, 1, 2, 3, 4, 5, 6]);
    mesh.wait(10);
    link_attacker(&mut mesh, 7, 6);
    for (payer, payee) in [(2, 6), (6, 3), (3, 5), (5, 2)] {
        flood_of_requests_to(&mut mesh, 6);
        let send = mesh.pay(payer, payee, mesh.balance(payer));
        mesh.within(10, |mesh| mesh.is_final(payee, &send) && mesh.is_claimed(payee, &send));
        mesh.wait(300);
    }
    assert_eq!(extra.get(), 0);
}
