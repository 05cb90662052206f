//! An account's caps, between honest phones. Each holds what two colluding keys have given it.

use std::cell::Cell;
use std::rc::Rc;
use std::time::{Duration, Instant};

use kestrel_device::{Message, SettlementState};
use kestrel_lattice::fixture::send;
use kestrel_lattice::{Acct, Block, BlockId, Body, Checkpoint, Domain, Hash, Ref, Run, Signed, StoredProof, Verdict};
use kestrel_sync::cap::{LONGEST_CLAIMED_BRANCH, MOST_CLAIMS_A_PAYER, MOST_LOSERS, MOST_UNHELD_CLAIMS};

use super::SHARED;
use super::rig::{FAST, Mesh, PEOPLE};

const AGENCY: u64 = 0;
pub const CHEAT: u64 = PEOPLE - 1;
pub const MULE: u64 = PEOPLE - 2;
pub const VICTIM: u64 = PEOPLE - 3;

/// Gives a phone blocks of `who` after `prev`, with a signature on each page and on the last. Returns their ids.
pub fn give(
    mesh: &mut Mesh,
    phone: usize,
    who: u64,
    prev: BlockId,
    bodies: impl IntoIterator<Item = Body>,
) -> Vec<BlockId> {
    let (key, mut bodies, mut ids) = (mesh.fixture.key(who), bodies.into_iter().peekable(), Vec::new());
    mesh.phones[phone].admit(|lattice| {
        while let Some(body) = bodies.next() {
            let block = Block::after(ids.last().unwrap_or(&prev), body);
            let id = lattice.network().id(&block);
            let is_signed = bodies.peek().is_none() || id.seq % Run::PAGE == 0;
            lattice.insert(&id, &block, is_signed.then(|| StoredProof::Signed(key.sign_block(&id))).as_ref());
            ids.push(id);
        }
    });
    ids
}

pub fn invented(count: u32, salt: u8) -> impl Iterator<Item = Body> {
    let account = SHARED.heads[&MULE].account;
    (0..count).map(move |it| Body::Receive { source: BlockId { account, seq: u32::MAX - it, hash: Hash([salt; 32]) } })
}

pub fn cents(count: u32, to: u64, cents: u64) -> impl Iterator<Item = Body> {
    std::iter::repeat_n(send(SHARED.heads[&to].account, cents), count as usize)
}

/// A phone gets a checkpoint of the shared history, with `head` in its account.
pub fn anchor(mesh: &mut Mesh, phone: usize, head: BlockId) {
    let heads = SHARED.heads.values().map(|it| if it.account == head.account { head } else { *it });
    let mut heads = Vec::from_iter(heads);
    heads.sort();
    let checkpoint = Checkpoint::sign(&mesh.fixture.network, &mesh.fixture.ledger, 1, Hash::default(), heads);
    mesh.phones[phone].admit(|lattice| lattice.insert_checkpoint(&checkpoint));
}

pub fn account(mesh: &Mesh, phone: usize, who: u64) -> Acct {
    mesh.phones[phone].lattice().account(&SHARED.heads[&who].account).unwrap()
}

pub fn holds(mesh: &Mesh, phone: usize, id: &BlockId) -> bool {
    mesh.phones[phone].lattice().find(id).is_some()
}

pub fn wait(mesh: &mut Mesh, seconds: u64) {
    let end = mesh.now + Duration::from_secs(seconds);
    mesh.until(|mesh| mesh.now >= end);
}

/// Once two phones have had time to compare, they say next to nothing.
#[track_caller]
fn assert_falls_quiet(mesh: &mut Mesh) {
    wait(mesh, 90);
    let before = mesh.bytes_to(0) + mesh.bytes_to(1);
    wait(mesh, 300);
    let bytes = mesh.bytes_to(0) + mesh.bytes_to(1) - before;
    assert!(bytes < 5000, "{bytes} bytes in five idle minutes");
}

#[test]
fn a_flood_that_an_older_build_took_goes_no_further_and_a_new_phone_catches_up_from_that_node() {
    let mut mesh = Mesh::new(&[Some(&SHARED.trade(0..100, 3000)), None]);
    let honest = mesh.phones[0].lattice().len();
    give(&mut mesh, 0, CHEAT, SHARED.heads[&CHEAT], invented(5 * MOST_UNHELD_CLAIMS, 1));
    mesh.join(0, 1, FAST);
    mesh.until(|mesh| mesh.phones[1].may_sign());
    assert!((honest - 2..=honest).contains(&mesh.phones[1].lattice().len()), "{}", mesh.phones[1].lattice().len());
    assert!(mesh.bytes_to(1) < 500_000);
    assert_falls_quiet(&mut mesh);
}

#[test]
fn a_flood_within_the_caps_reaches_everybody_and_the_agency_has_no_cap() {
    let mut mesh = Mesh::new(&[Some(&SHARED), Some(&SHARED)]);
    give(&mut mesh, 0, CHEAT, SHARED.heads[&CHEAT], invented(MOST_UNHELD_CLAIMS, 1));
    give(&mut mesh, 0, AGENCY, SHARED.heads[&AGENCY], invented(MOST_UNHELD_CLAIMS + 1, 1));
    mesh.join(0, 1, FAST);
    mesh.until(|mesh| mesh.agrees());
}

/// Two valleys have traded, and each holds two long branches of the cheat's that the other lacks.
fn valleys_with_different_branches() -> (Mesh, [BlockId; 2]) {
    let valleys = [SHARED.trade(0..100, 3000), SHARED.trade(100..200, 3000)];
    let mut mesh = Mesh::new(&valleys.each_ref().map(Some));
    let heads = [0, 1].map(|phone| {
        let branches = [1, 2].map(|branch| {
            let bodies = cents(MOST_LOSERS * 3 / 4, MULE, branch + 2 * phone as u64);
            *give(&mut mesh, phone, CHEAT, SHARED.heads[&CHEAT], bodies).last().unwrap()
        });
        branches[0]
    });
    (mesh, heads)
}

#[test]
fn phones_with_different_dead_branches_exchange_all_else_fall_quiet_and_take_what_is_anchored() {
    let (mut mesh, heads) = valleys_with_different_branches();
    let before = mesh.phones[0].lattice().len();
    mesh.join(0, 1, FAST);
    assert_falls_quiet(&mut mesh);
    for phone in &mesh.phones {
        assert_eq!(phone.lattice().len(), before + 6000);
    }

    let payment = mesh.pay(0).unwrap();
    mesh.until(|mesh| mesh.unsaved.is_empty() && holds(mesh, 1, &payment));
    anchor(&mut mesh, 0, heads[0]);
    mesh.until(|mesh| mesh.phones[1].lattice().last_checkpoint().0 == 1);
    assert_falls_quiet(&mut mesh);
}

#[test]
fn phones_with_different_dead_branches_deny_no_block_of_that_account() {
    let (mut mesh, heads) = valleys_with_different_branches();
    mesh.join(0, 1, FAST);
    assert_falls_quiet(&mut mesh);
    for phone in [0, 1] {
        let [cheats, mules] = [heads[0], SHARED.heads[&MULE]].map(|head| BlockId { seq: head.seq + 1, ..head });
        assert_eq!(mesh.phones[phone].look_up_payment(&cheats), kestrel_device::Lookup::Pending);
        assert!(!mesh.phones[phone].refuses_blocks_of(&mules.account));
    }
}

/// B27 in docs/known-issues.md.
#[test]
#[should_panic(expected = "the digests differ")]
fn phones_with_different_dead_branches_end_with_one_digest() {
    let (mut mesh, _) = valleys_with_different_branches();
    mesh.join(0, 1, FAST);
    wait(&mut mesh, 300);
    assert!(mesh.phones[0].lattice().digest() == mesh.phones[1].lattice().digest(), "the digests differ");
}

/// The control is `a_flood_within_the_caps_reaches_everybody…`.
#[test]
fn phones_with_different_dead_branches_end_with_one_digest_once_the_account_is_closed() {
    let (mut mesh, _) = valleys_with_different_branches();
    let head = SHARED.heads[&CHEAT];
    let close = mesh.fixture.close(head.account, mesh.fixture.address(AGENCY));
    let closed = give(&mut mesh, 0, CHEAT, head, [close])[0];
    anchor(&mut mesh, 0, closed);
    mesh.join(0, 1, FAST);
    wait(&mut mesh, 300);
    assert_eq!(mesh.phones[0].lattice().digest(), mesh.phones[1].lattice().digest());
}

#[test]
fn a_start_in_mid_merge_leaves_out_what_the_merge_would_have() {
    let (mut mesh, _) = valleys_with_different_branches();
    let before = mesh.phones[0].lattice().len();
    mesh.join(0, 1, FAST);
    mesh.until(|mesh| mesh.phones[0].is_admitting());
    mesh.restart(0);
    let lattice = mesh.phones[0].lattice();
    assert!(lattice.len() <= before + 6000 && lattice.losers_of(account(&mesh, 0, CHEAT)) <= MOST_LOSERS);
    assert!((before..lattice.len()).all(|at| lattice.is_provable(Ref(at))));
}

#[test]
fn a_start_gives_up_at_once_a_merge_in_which_an_older_build_was_flooded() {
    let mut mesh = Mesh::new(&[Some(&SHARED), Some(&super::VALLEYS[0])]);
    mesh.join(0, 1, FAST);
    mesh.until(|mesh| mesh.phones[0].is_admitting());
    give(&mut mesh, 0, CHEAT, SHARED.heads[&CHEAT], invented(5 * MOST_UNHELD_CLAIMS, 1));
    mesh.phones[0].admit(|lattice| lattice.store_mut().commit().unwrap());
    let held = mesh.phones[0].lattice().len();
    mesh.restart(0);
    wait(&mut mesh, 5);
    assert_eq!(mesh.phones[0].lattice().len(), held);
}

#[test]
fn claims_of_sends_that_are_left_out_count_against_their_own_account() {
    let (mut mesh, head) = valleys_with_different_branches();
    let lattice = mesh.phones[0].lattice();
    let sends = lattice.lineage(lattice.find(&head[0]).unwrap()).take(MOST_UNHELD_CLAIMS as usize + 1);
    let claims = Vec::from_iter(sends.map(|at| Body::Receive { source: lattice.id(at) }));
    give(&mut mesh, 0, MULE, SHARED.heads[&MULE], claims);
    mesh.join(0, 1, FAST);
    wait(&mut mesh, 60);
    let lattice = mesh.phones[1].lattice();
    assert!(lattice.unheld_claims(account(&mesh, 1, MULE)) <= MOST_UNHELD_CLAIMS);
    assert!(lattice.losers_of(account(&mesh, 1, CHEAT)) <= MOST_LOSERS);
}

/// The cheat pays the victim far along a branch, and she spends that money. Two hops away his caps are full, and another
/// branch is anchored. Says whether what she has spent is rejected everywhere within two minutes.
fn is_decided_with_a_source_after(blocks: u32) -> bool {
    let mut mesh = Mesh::new(&[Some(&SHARED), Some(&SHARED), Some(&SHARED)]);
    let (fork, victim) = (SHARED.heads[&CHEAT], SHARED.heads[&VICTIM]);
    let bodies = cents(blocks, MULE, 1).chain(cents(1, VICTIM, 100)).chain(cents(10, MULE, 1));
    let source = give(&mut mesh, 0, CHEAT, fork, bodies)[blocks as usize];
    let spending = [Body::Receive { source }].into_iter().chain(cents(1, 20, (1 << 52) + 100));
    let spent = give(&mut mesh, 0, VICTIM, victim, spending)[1];
    for phone in [1, 2] {
        let winner = give(&mut mesh, phone, CHEAT, fork, cents(1, MULE, 2))[0];
        anchor(&mut mesh, phone, winner);
        give(&mut mesh, phone, CHEAT, fork, cents(MOST_LOSERS, MULE, 3));
    }
    mesh.join(1, 2, FAST);
    mesh.join(0, 1, FAST);
    let verdict = |mesh: &Mesh, phone: usize| {
        let lattice = mesh.phones[phone].lattice();
        lattice.find(&spent).map(|at| lattice.status(at).verdict)
    };
    let is_decided = |mesh: &Mesh| (0..3).all(|phone| verdict(mesh, phone) == Some(Verdict::Unfunded));
    mesh.until(|mesh| is_decided(mesh) || mesh.now.as_secs() >= 120) < 120.0
}

#[test]
fn a_cheat_who_has_filled_his_caps_cannot_leave_his_payee_waiting() {
    assert!(is_decided_with_a_source_after(5000));
}

#[test]
#[should_panic(expected = "her payment is still waiting")]
fn a_source_on_a_branch_longer_than_her_reserve_does_not_leave_a_payee_waiting() {
    assert!(is_decided_with_a_source_after(70_000), "her payment is still waiting");
}

#[test]
fn a_cheat_cannot_make_a_wallet_fill_its_own_cap_with_claims() {
    let mut mesh = Mesh::new(&[Some(&SHARED), Some(&SHARED)]);
    mesh.join(0, 1, FAST);
    mesh.until(|mesh| mesh.phones[0].may_sign());
    mesh.cut_off(0);
    // The wallet has claimed all but a few of what she may, one payment at a time.
    let (owner, most) = (SHARED.heads[&1], MOST_CLAIMS_A_PAYER as usize);
    let sends = give(&mut mesh, 0, CHEAT, SHARED.heads[&CHEAT], cents(MOST_CLAIMS_A_PAYER + 2000, 1, 1));
    let claims = sends[..most - 100].iter().map(|source| Body::Receive { source: *source });
    give(&mut mesh, 0, 1, owner, claims);
    mesh.join(0, 1, FAST);
    wait(&mut mesh, 120);
    let height = |mesh: &Mesh| mesh.phones[0].lattice().height(account(mesh, 0, 1)) as usize;
    assert!((most..most + 256).contains(&height(&mesh)), "{}, where one batch more is allowed", height(&mesh));

    anchor(&mut mesh, 0, *sends.last().unwrap());
    mesh.until(|mesh| height(mesh) > sends.len());
}

/// Each payer stays below what she claims of one. Together they are more than her cap, wherever their sends are refused.
#[test]
fn nine_cheats_cannot_make_a_wallet_fill_its_own_cap_with_claims() {
    let mut mesh = Mesh::new(&[Some(&SHARED), Some(&SHARED)]);
    mesh.join(0, 1, FAST);
    mesh.until(|mesh| mesh.phones[0].may_sign());
    mesh.cut_off(0);
    let pay = |cheat| give(&mut mesh, 0, cheat, SHARED.heads[&cheat], cents(MOST_CLAIMS_A_PAYER - 1000, 1, 1));
    let sends = Vec::from_iter((PEOPLE - 9..PEOPLE).flat_map(pay));
    // The wallet has claimed all but a few of what she may.
    let most = LONGEST_CLAIMED_BRANCH as usize;
    give(&mut mesh, 0, 1, SHARED.heads[&1], sends[..most - 100].iter().map(|source| Body::Receive { source: *source }));
    mesh.join(0, 1, FAST);
    wait(&mut mesh, 120);
    let height = mesh.phones[0].lattice().height(account(&mesh, 0, 1)) as usize;
    assert!((most..most + 256).contains(&height), "{height}, where one batch more is allowed");
}

/// The cheat's other branch is too long for the stall's phone to take, so that never sees the fork.
#[test]
fn a_wallet_does_not_trust_a_payer_of_whom_it_has_refused_blocks() {
    let mut mesh = Mesh::new(&[Some(&SHARED), Some(&SHARED)]);
    let fork = SHARED.heads[&CHEAT];
    let head = give(&mut mesh, 0, CHEAT, fork, invented(1, 1))[0];
    let (key, mut rival) = (mesh.fixture.key(CHEAT), fork);
    mesh.phones[1].admit(|lattice| {
        for (left, body) in (0..MOST_UNHELD_CLAIMS).rev().zip(invented(MOST_UNHELD_CLAIMS, 2)) {
            let block = Block::after(&rival, body);
            rival = lattice.network().id(&block);
            lattice.insert(&rival, &block, (left == 0).then(|| StoredProof::Signed(key.sign_block(&rival))).as_ref());
        }
    });
    anchor(&mut mesh, 0, fork);
    mesh.join(0, 1, FAST);
    wait(&mut mesh, 60);
    assert!(mesh.phones[0].may_sign() && !mesh.phones[0].lattice().is_forked(account(&mesh, 0, CHEAT)));

    let payment = give(&mut mesh, 0, CHEAT, head, cents(1, 1, 100))[0];
    wait(&mut mesh, 10);
    let lattice = mesh.phones[0].lattice();
    assert!(lattice.is_claimable(lattice.find(&payment).unwrap()), "she has claimed it");
}

#[test]
fn no_receipt_is_signed_for_a_block_that_the_caps_refuse() {
    let mut mesh = Mesh::new(&[Some(&SHARED), Some(&SHARED)]);
    mesh.join(0, 1, FAST);
    mesh.until(|mesh| mesh.phones[0].may_sign());
    give(&mut mesh, 0, 1, SHARED.heads[&1], invented(MOST_UNHELD_CLAIMS + 1, 1));
    mesh.until(|mesh| mesh.pay(0).is_ok());
    let payment = *mesh.unsaved.keys().next().unwrap();
    wait(&mut mesh, 120);
    assert!(mesh.unsaved.contains_key(&payment) && !holds(&mesh, 1, &payment));
    assert!(mesh.phones[1].lattice().unheld_claims(account(&mesh, 1, 1)) <= MOST_UNHELD_CLAIMS);
    let before = mesh.bytes_to(1);
    wait(&mut mesh, 60);
    assert!(mesh.bytes_to(1) - before < 500_000, "{} bytes a minute", mesh.bytes_to(1) - before);
}

/// A packer looks for a signature near each fork point, among the rivals at each next place.
#[test]
fn thousands_of_branches_with_far_signatures_take_no_longer_to_merge_than_with_near_ones() {
    let merge = |length: u32| {
        let mut mesh = Mesh::new(&[Some(&SHARED), Some(&SHARED)]);
        let (fork, key) = (SHARED.heads[&CHEAT], mesh.fixture.key(CHEAT));
        mesh.phones[0].admit(|lattice| {
            for branch in 0..15_000 {
                let mut id = fork;
                for left in (0..length).rev() {
                    let block = Block::after(&id, send(fork.account, 2 + branch));
                    id = lattice.network().id(&block);
                    let sign =
                        || StoredProof::Signed(Signed { signature: key.sign(Domain::Block, &id.hash), bls: None });
                    lattice.insert(&id, &block, (left == 0).then(sign).as_ref());
                }
            }
        });
        give(&mut mesh, 1, CHEAT, fork, cents(length, MULE, 1));
        let began = Instant::now();
        mesh.join(0, 1, FAST);
        mesh.until(|mesh| mesh.agrees());
        began.elapsed()
    };
    let (near, far) = (merge(16), merge(17));
    println!("{far:?} against {near:?}");
    assert!(far < 5 * near + Duration::from_secs(5), "{far:?} against {near:?}");
}

/// A long chain has no proof until the last slice of its bundle is in. A relay that passes on the answer to its owner's head
/// query meanwhile looks for the last block of hers that it could give back.
#[test]
fn a_head_query_takes_a_relay_no_longer_while_its_asker_s_chain_is_partly_merged() {
    let ask_with_part_of = |who: u64| {
        let mut mesh = Mesh::new(&[Some(&*SHARED); 3]);
        mesh.make_ledger(2);
        mesh.phones[2].set_settlement(SettlementState::Signing);
        mesh.join(1, 2, FAST);
        wait(&mut mesh, 30);
        mesh.phones[1].admit(|lattice| {
            let mut id = SHARED.heads[&who];
            for body in cents(50_000, MULE, 1) {
                let block = Block::after(&id, body);
                id = lattice.network().id(&block);
                lattice.insert(&id, &block, None);
            }
        });
        let reports = Rc::new(Cell::new(0));
        let relayed = reports.clone();
        mesh.meddler = Box::new(move |from, message| {
            let is_report = matches!(message, Message::Light(kestrel_light::Message::Report(..)));
            relayed.set(relayed.get() + u32::from(from == 1 && is_report));
            vec![message]
        });
        mesh.restart(0);
        mesh.join(0, 1, FAST);
        let began = Instant::now();
        mesh.until(|_| reports.get() > 0);
        began.elapsed()
    };
    let (other, own) = (ask_with_part_of(CHEAT), ask_with_part_of(1));
    println!("{own:?} against {other:?}");
    assert!(own < 5 * other + Duration::from_secs(5), "{own:?} against {other:?}");
}
