//! A payment that the owner has claimed before never looks new, whoever shows it to her again and in whatever order.

use std::time::Duration;

use kestrel_device::Message;
use kestrel_lattice::{BlockId, Run};
use kestrel_proof::{Base, Evidence};
use kestrel_store::MemoryDisk;
use kestrel_sync::{Config, Peer};
use kestrel_wallet::Keep;
use kestrel_wallet::history::Advice;
use kestrel_wallet::page::Limit;

use super::ledger_key::replace_ledger;
use crate::rig::{BALANCE, LEDGER, Mesh};

const GATEWAY: usize = 1;
const CHEAT: usize = 2;
const STALL: usize = 3;
const NEIGHBOUR: usize = 4;

/// An honest sale, and what its payer keeps of it.
struct Sale {
    send: BlockId,
    payment: Evidence,
    /// Her receive of it.
    receive: Evidence,
    /// Her disk from before.
    old_disk: MemoryDisk,
}

fn sell(mesh: &mut Mesh) -> Sale {
    let old_disk = mesh.backup(STALL);
    mesh.chain(&[CHEAT, GATEWAY, STALL]);
    let send = mesh.pay(CHEAT, STALL, 5000);
    mesh.within(10, |mesh| mesh.is_claimed(STALL, &send));
    mesh.wait(2);
    assert_eq!(advice(mesh, &send, 0), Some(Advice::Accept));

    let lattice = mesh[GATEWAY].lattice();
    let at = lattice.find(&send).unwrap();
    let [payment, receive] = [(CHEAT, at), (STALL, lattice.claim(at).unwrap())].map(|(account, at)| {
        let mut evidence = Evidence::of_run(Run::ending_at(lattice, at, 1));
        evidence.bases.push(Base::Open(Box::new(mesh.town.fixture.enrolment(account as u64))));
        evidence
    });
    let mut proof = kestrel_proof::prove(mesh[CHEAT].light_wallet().unwrap().held(), &send, 1 << 16).unwrap();
    proof.runs.extend(payment.runs);
    mesh.cut_off(CHEAT);
    Sale { send, payment: proof, receive, old_disk }
}

/// What she is told of a payment, if it has come since her till was waiting for the number `from`.
fn advice(mesh: &mut Mesh, send: &BlockId, from: u32) -> Option<Advice> {
    assert!(mesh[STALL].review_history());
    let page = mesh[STALL].page(Limit { cents: 10_000, written_off: 0 });
    let number = page.number_of(send).filter(|number| *number >= from)?;
    Some(page.row(number).advice?.1)
}

fn show(mesh: &mut Mesh, started_at: Duration, id: BlockId, evidence: &Evidence) {
    let (peer, key, now) = (Peer(1 << 20), mesh.town.keys[CHEAT].public(), mesh.now - started_at);
    let keep = Keep { id, evidence: evidence.clone() };
    mesh[STALL].link_up(peer, key);
    mesh[STALL].receive(peer, &Message::Owner(kestrel_wallet::Message::Keep(keep)).encode(), now);
    mesh[STALL].link_down(peer);
}

#[track_caller]
fn assert_never_accepted(mesh: &mut Mesh, send: &BlockId, from: u32) {
    mesh.throughout(20, |mesh| advice(mesh, send, from) != Some(Advice::Accept));
}

#[test]
fn an_old_disk_does_not_accept_a_payment_that_comes_with_her_forgotten_claim() {
    for is_receive_first in [false, true] {
        let mut mesh = Mesh::new("LGlll");
        let sale = sell(&mut mesh);
        mesh.start_from(STALL, sale.old_disk);
        let started_at = mesh.now;
        mesh.join(STALL, NEIGHBOUR);
        mesh.within(60, |mesh| mesh[STALL].may_sign());

        let from = mesh[STALL].view().unwrap().next_number();
        let shown = if is_receive_first { [&sale.receive, &sale.payment] } else { [&sale.payment, &sale.receive] };
        shown.into_iter().for_each(|evidence| show(&mut mesh, started_at, sale.send, evidence));
        assert!(mesh.is_applied(STALL, &sale.send) && mesh.is_claimed(STALL, &sale.send));
        assert_never_accepted(&mut mesh, &sale.send, from);

        // Nor once it is final, nor after a restart.
        mesh.chain(&[LEDGER, GATEWAY, STALL]);
        mesh.within(30, |mesh| mesh.is_final(STALL, &sale.send));
        assert_never_accepted(&mut mesh, &sale.send, from);
        mesh.cut_power(STALL);
        mesh.join(GATEWAY, STALL);
        assert_never_accepted(&mut mesh, &sale.send, from);
    }
}

#[test]
fn an_old_disk_accepts_nothing_while_she_knows_that_it_lacks_blocks_of_hers() {
    let mut mesh = Mesh::new("LGlll");
    let sale = sell(&mut mesh);
    let later = mesh.pay(STALL, GATEWAY, 1);
    mesh.within(5, |mesh| mesh.is_applied(GATEWAY, &later));
    let lattice = mesh[GATEWAY].lattice();
    let later = Evidence::of_run(Run::ending_at(lattice, lattice.find(&later).unwrap(), later.seq));
    mesh.start_from(STALL, sale.old_disk);
    let started_at = mesh.now;
    mesh.join(STALL, NEIGHBOUR);
    mesh.within(60, |mesh| mesh[STALL].may_sign());

    [&later, &sale.payment].into_iter().for_each(|evidence| show(&mut mesh, started_at, sale.send, evidence));
    assert!(mesh.is_applied(STALL, &sale.send) && !mesh[STALL].may_sign());
    assert_never_accepted(&mut mesh, &sale.send, 0);
}

#[test]
fn an_empty_disk_does_not_accept_a_payment_that_is_shown_before_her_chain_is_back() {
    let mut mesh = Mesh::new("LGlll");
    let sale = sell(&mut mesh);
    mesh.lose_disk(STALL);
    let started_at = mesh.now;
    show(&mut mesh, started_at, sale.send, &sale.payment);
    mesh.chain(&[LEDGER, GATEWAY, STALL]);
    assert_never_accepted(&mut mesh, &sale.send, 0);
    mesh.within(60, |mesh| mesh[STALL].may_sign() && mesh.is_final(STALL, &sale.send));
    assert_never_accepted(&mut mesh, &sale.send, 0);
}

/// The new key has her read her chain again, and so list the claims that her history had forgotten.
#[test]
fn a_new_ledger_key_does_not_make_a_forgotten_payment_new() {
    let mut mesh = Mesh::new("LGlll");
    mesh.configure(STALL, Config { light_history: 8, ..Config::DEFAULT });
    let sale = sell(&mut mesh);
    mesh.join(LEDGER, GATEWAY);
    (0..20).for_each(|_| _ = mesh.pay(GATEWAY, STALL, 1));
    mesh.within(30, |mesh| mesh[STALL].view().unwrap().balance().settled == BALANCE + 5020);
    mesh.within(30, |mesh| mesh.verdict(STALL, &sale.send).is_none());

    let from = mesh[STALL].view().unwrap().next_number();
    mesh.configure(STALL, Config::DEFAULT);
    mesh.is_settling = false;
    replace_ledger(&mut mesh);
    mesh.join(LEDGER, GATEWAY);
    assert_never_accepted(&mut mesh, &sale.send, from);
    mesh.within(60, |mesh| mesh.is_applied(STALL, &sale.send));
    assert_never_accepted(&mut mesh, &sale.send, from);
}

/// A compaction has dropped her receive, and none follows the forgetting. So only the log's record of what was forgotten shows the earlier claim.
#[test]
fn a_forgotten_payment_that_is_listed_again_is_not_claimed_after_a_restart() {
    let mut mesh = Mesh::new("LGlll");
    let sale = sell(&mut mesh);
    mesh.join(LEDGER, GATEWAY);
    let compacting = Config { light_slack_bytes: 0, light_carried_bytes: 0, light_tail_blocks: 4, ..Config::DEFAULT };
    for config in [compacting, Config { light_history: 8, ..Config::DEFAULT }] {
        mesh.configure(STALL, config);
        for _ in 0..20 {
            mesh.pay(GATEWAY, STALL, 1);
            mesh.wait(3);
        }
    }
    mesh.within(30, |mesh| mesh.verdict(STALL, &sale.send).is_none());
    mesh.cut_off(STALL);
    let (last, started_at) = (mesh[STALL].view().unwrap().last_block(), mesh.now - mesh.uptime(STALL));
    show(&mut mesh, started_at, sale.send, &sale.payment);
    mesh.within(2, |mesh| mesh.verdict(STALL, &sale.send).is_some());

    mesh[STALL].sync().unwrap();
    mesh.cut_power(STALL);
    mesh.join(STALL, NEIGHBOUR);
    mesh.within(130, |mesh| mesh[STALL].may_sign());
    mesh.wait(130);
    assert_eq!(mesh[STALL].view().unwrap().last_block(), last, "the stall has signed a second receive");
}

/// An honest payer pays the absent stall, has that settled in town, and pays again. The stall is cut off when both proofs come.
fn advice_on_a_late_payment(is_overtaken: bool) -> Option<Advice> {
    let mut mesh = Mesh::new("LGlll");
    let pay = |mesh: &mut Mesh, cents| {
        let send = mesh.pay(CHEAT, STALL, cents);
        (send, kestrel_proof::prove(mesh[CHEAT].light_wallet().unwrap().held(), &send, 1 << 16).unwrap())
    };
    let first = pay(&mut mesh, 100);
    mesh.chain(&[LEDGER, GATEWAY, CHEAT]);
    let in_town = mesh.pay(CHEAT, GATEWAY, 1);
    mesh.within(30, |mesh| mesh.is_final(CHEAT, &in_town));
    mesh.cut_off(CHEAT);
    let second = pay(&mut mesh, 200);
    let started_at = mesh.now - mesh.uptime(STALL);
    for (send, proof) in [&second, &first].into_iter().skip(usize::from(!is_overtaken)) {
        show(&mut mesh, started_at, *send, proof);
        mesh.within(2, |mesh| mesh.is_applied(STALL, send));
    }
    mesh.join(STALL, NEIGHBOUR);
    mesh.wait(70);
    advice(&mut mesh, &first.0, 0)
}

#[test]
#[should_panic(expected = "honest money is risky")]
fn an_honest_payment_that_comes_after_its_payers_newer_leaf_is_not_risky() {
    assert_eq!(advice_on_a_late_payment(false), Some(Advice::Accept), "the control");
    assert_ne!(advice_on_a_late_payment(true), Some(Advice::Risky), "honest money is risky");
}

#[test]
fn a_payment_that_she_has_just_claimed_is_still_accepted_after_a_power_cut() {
    let mut mesh = Mesh::new("LGlll");
    mesh.join(CHEAT, STALL);
    let send = mesh.pay(CHEAT, STALL, 5000);
    mesh.within(10, |mesh| mesh.is_claimed(STALL, &send));
    mesh.cut_power(STALL);
    mesh.join(CHEAT, STALL);
    mesh.within(30, |mesh| advice(mesh, &send, 0) == Some(Advice::Accept));
}

/// Her disk and all that she is shown are the same as if she had never had the payment, and a new one must be accepted.
#[test]
#[should_panic(expected = "she took an old payment for a new one")]
fn an_old_disk_does_not_accept_a_payment_whose_claim_nobody_in_reach_has() {
    let is_accepted = |met: usize| {
        let mut mesh = Mesh::new("LGlll");
        let sale = sell(&mut mesh);
        mesh.start_from(STALL, sale.old_disk);
        let started_at = mesh.now;
        mesh.join(STALL, met);
        mesh.within(60, |mesh| mesh[STALL].may_sign());
        let from = mesh[STALL].view().unwrap().next_number();
        show(&mut mesh, started_at, sale.send, &sale.payment);
        mesh.wait(20);
        advice(&mut mesh, &sale.send, from) == Some(Advice::Accept)
    };
    assert!(!is_accepted(GATEWAY), "the control");
    assert!(!is_accepted(NEIGHBOUR), "she took an old payment for a new one");
}
