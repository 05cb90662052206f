//! A change of role or of store never makes the advice on a payment less wary.

use kestrel_lattice::{BlockId, Body, Verdict};
use kestrel_wallet::Check;
use kestrel_wallet::history::Advice;
use kestrel_wallet::page::Limit;

use super::catching_up::{finish_download, hold_up_download};
use crate::rig::{BALANCE, LEDGER, MINUTE, Mesh};

pub const GATEWAY: usize = 1;
pub const OWNER: usize = 2;
/// A full node that has heard of nothing.
const UNAWARE: usize = 3;
/// A certified node that has the proof of the fork.
const AWARE: usize = 4;
/// These two accounts have no device.
const CHEAT: usize = 5;
const MULE: usize = 6;

fn advice(mesh: &mut Mesh, send: &BlockId) -> Option<Advice> {
    while !mesh[OWNER].review_history() {}
    let page = mesh[OWNER].page(Limit { cents: 1_000_000, written_off: 0 });
    Some(page.row(page.number_of(send)?).advice?.1)
}

fn change_role(mesh: &mut Mesh) {
    mesh[OWNER].sync().unwrap();
    mesh.change_role(OWNER);
}

/// She stays wary beside this neighbour, and after a power cut too.
fn assert_stays_risky(mesh: &mut Mesh, neighbour: usize, send: &BlockId) {
    for _ in 0..2 {
        mesh.join(OWNER, neighbour);
        mesh.throughout(150, |mesh| advice(mesh, send) != Some(Advice::Accept) && !mesh.is_claimed(OWNER, send));
        assert_eq!((advice(mesh, send), mesh.verdict(OWNER, send)), (Some(Advice::Risky), Some(Verdict::Applied)));
        mesh.cut_power(OWNER);
    }
}

/// Gives a full node one branch of an account, and nothing of its fork.
fn give_branch(mesh: &mut Mesh, node: usize, head: &BlockId) {
    let town = &mesh.town.lattice;
    let winners = (1..=head.seq).map(|seq| town.winner(town.account(&head.account).unwrap(), seq).unwrap());
    let blocks = Vec::from_iter(winners.map(|at| (town.id(at), town.block(at), town.stored_proof(at))));
    mesh[node]
        .admit(|lattice| blocks.iter().for_each(|(id, block, proof)| _ = lattice.insert(id, block, proof.as_ref())));
}

/// The cheat forks with a block that loses, and only `node` has that.
fn fork(mesh: &mut Mesh, node: usize) {
    let first = mesh.town.send(CHEAT, GATEWAY, 5);
    mesh.town.fork(CHEAT, &first, false);
    mesh.town.heads[CHEAT] = first;
    mesh.publish_to(node);
}

/// A light stall that has heard of the fork from a certified node, which has then gone.
fn stall_that_knows_the_cheat() -> Mesh {
    let mut mesh = Mesh::new("LGlFGl");
    fork(&mut mesh, AWARE);
    mesh.join(AWARE, OWNER);
    mesh.within(30, |mesh| mesh[OWNER].owners_wallet().unwrap().flagged().len() == 1);
    mesh
}

#[test]
fn a_cheat_s_withheld_payment_stays_so_on_a_full_node_until_it_is_final() {
    let mut mesh = stall_that_knows_the_cheat();
    let send = mesh.town.send(CHEAT, OWNER, 50);
    mesh.publish_to(AWARE);
    mesh.within(60, |mesh| mesh.is_applied(OWNER, &send) && advice(mesh, &send) == Some(Advice::Risky));
    change_role(&mut mesh);
    assert_stays_risky(&mut mesh, UNAWARE, &send);
    mesh.chain(&[LEDGER, GATEWAY, OWNER]);
    mesh.within(200, |mesh| mesh.is_claimed(OWNER, &send) && advice(mesh, &send) == Some(Advice::Accept));
}

#[test]
fn a_cheat_s_later_payment_stays_withheld_on_a_full_node_even_through_a_mule() {
    for has_mule in [false, true] {
        let mut mesh = stall_that_knows_the_cheat();
        change_role(&mut mesh);
        let mut send = if has_mule { mesh.town.pay(CHEAT, MULE, 50) } else { mesh.town.send(CHEAT, OWNER, 50) };
        give_branch(&mut mesh, UNAWARE, &send);
        if has_mule {
            send = mesh.town.send(MULE, OWNER, crate::rig::BALANCE + 50);
            give_branch(&mut mesh, UNAWARE, &send);
        }
        assert_stays_risky(&mut mesh, UNAWARE, &send);
    }
}

#[test]
fn a_light_wallet_knows_the_cheats_of_the_block_log() {
    let mut mesh = Mesh::new("LGFFGl");
    fork(&mut mesh, OWNER);
    mesh.town.anchor();
    mesh.publish_to(OWNER);
    mesh.wait(5);
    change_role(&mut mesh);
    for _ in 0..2 {
        assert_eq!(Vec::from_iter(mesh[OWNER].owners_wallet().unwrap().flagged()), [mesh.address(CHEAT)]);
        mesh.cut_power(OWNER);
    }
}

/// The certified node knows that the money is a cheat's, and its proof of the fork does not reach her.
fn stall_with_a_failed_check() -> (Mesh, BlockId) {
    let mut mesh = Mesh::new("LGlFGl");
    mesh.meddle(|_, _, message| match message {
        kestrel_device::Message::Light(kestrel_light::Message::Supply(kestrel_light::Item::Conflict(_), _)) => {
            Vec::new()
        }
        _ => vec![message],
    });
    fork(&mut mesh, AWARE);
    mesh.join(AWARE, OWNER);
    let send = mesh.town.send(CHEAT, OWNER, 50);
    mesh.publish_to(AWARE);
    mesh.within(60, |mesh| mesh.is_applied(OWNER, &send) && mesh.check(OWNER, &send) == Check::Failed);
    assert_eq!(mesh[OWNER].owners_wallet().unwrap().flagged().len(), 0);
    (mesh, send)
}

#[test]
fn a_failed_check_stays_failed() {
    let (mut mesh, send) = stall_with_a_failed_check();
    change_role(&mut mesh);
    assert_stays_risky(&mut mesh, UNAWARE, &send);
}

/// The gateway lacks the payment's source, and has said nothing against it.
#[test]
fn a_delayed_check_is_not_called_failed_after_a_change_of_role() {
    let mut mesh = Mesh::new("LGlFG");
    let source = BlockId { seq: 9, ..mesh.town.heads[UNAWARE] };
    mesh.town.sign(CHEAT, Body::Receive { source });
    let send = mesh.town.send(CHEAT, OWNER, BALANCE + 50);
    mesh.publish_to(GATEWAY);
    mesh.chain(&[LEDGER, GATEWAY, OWNER]);
    mesh.within(30, |mesh| mesh[OWNER].payment(&send).is_some() && mesh.check(OWNER, &send) == Check::Delayed);
    change_role(&mut mesh);
    mesh.join(GATEWAY, OWNER);
    mesh.within(200, |mesh| advice(mesh, &send).is_some());
    assert_eq!(mesh.check(OWNER, &send), Check::Unanswered);
}

#[test]
fn an_outdated_proof_is_risky_until_the_lattice_has_the_newer_checkpoint() {
    let (payer, walker) = (4, 5);
    let mut mesh = Mesh::new("LGlFll");
    mesh.chain(&[OWNER, UNAWARE, payer]);
    mesh[LEDGER].set_minute(MINUTE + 25 * 60);
    mesh.town.send(MULE, GATEWAY, 1);
    mesh.publish_to(LEDGER);
    mesh.wait(5);
    for host in [LEDGER, OWNER] {
        mesh.join(host, walker);
        mesh.wait(30);
        mesh.cut_off(walker);
    }
    let send = mesh.pay(payer, OWNER, 7);
    mesh.wait(30);
    assert_eq!(mesh.check(OWNER, &send), Check::Outdated);
    change_role(&mut mesh);
    assert_stays_risky(&mut mesh, UNAWARE, &send);

    mesh.join(LEDGER, GATEWAY);
    mesh.wait(10);
    mesh.cut_off(LEDGER);
    mesh.join(GATEWAY, OWNER);
    mesh.within(200, |mesh| mesh.is_claimed(OWNER, &send) && advice(mesh, &send) == Some(Advice::Accept));
    assert!(!mesh.is_final(OWNER, &send));
}

fn go_over_to_stand_in(mesh: &mut Mesh) {
    mesh.join(LEDGER, GATEWAY);
    mesh.wait(5);
    mesh.pay(GATEWAY, UNAWARE, 1);
    mesh.wait(5);
    hold_up_download(mesh);
    mesh.join(GATEWAY, OWNER);
    mesh.within(200, |mesh| mesh[OWNER].has_stand_in());
}

#[test]
fn a_stand_in_knows_the_cheats_of_the_light_log() {
    let mut mesh = stall_that_knows_the_cheat();
    change_role(&mut mesh);
    go_over_to_stand_in(&mut mesh);
    assert_eq!(mesh[OWNER].owners_wallet().unwrap().flagged().len(), 1);
}

/// The cheat is planted in the stand-in's log, as a proof would leave him that the lattice cannot hold.
pub fn paid_by_a_cheat_whom_only_a_stand_in_knew() -> (Mesh, BlockId) {
    let mut mesh = Mesh::new("LGFFGl");
    go_over_to_stand_in(&mut mesh);
    mesh[OWNER].sync().unwrap();
    mesh.cut_off(OWNER);
    let mut disk = mesh.backup(OWNER);
    let name = kestrel_device::stand_in_log(&mesh.address(OWNER));
    let (mut log, mut records) = kestrel_store::RecordLog::open::<kestrel_light::Record>(&mut disk, name).unwrap();
    records.push(kestrel_light::Record::Cheat(mesh.address(CHEAT), kestrel_proof::Evidence::default()));
    assert!(log.replace(&mut disk, &records).is_ok());
    mesh.start_from(OWNER, disk);
    assert_eq!(mesh[OWNER].owners_wallet().unwrap().flagged().len(), 1);

    mesh.join(GATEWAY, OWNER);
    finish_download(&mut mesh);
    mesh.within(200, |mesh| !mesh[OWNER].has_stand_in());
    mesh.cut_off(OWNER);
    let send = mesh.town.send(CHEAT, OWNER, 50);
    give_branch(&mut mesh, GATEWAY, &send);
    mesh.cut_off(LEDGER);
    (mesh, send)
}

#[test]
fn a_cheat_whom_only_a_stand_in_knows_is_kept_on_going_back() {
    let (mut mesh, send) = paid_by_a_cheat_whom_only_a_stand_in_knew();
    assert_stays_risky(&mut mesh, GATEWAY, &send);
}

/// The stand-in's files stay in the folder while the device is a light wallet.
#[test]
fn a_stand_in_that_resumes_knows_the_cheats_of_the_light_log() {
    let mut mesh = Mesh::new("LGFFGl");
    go_over_to_stand_in(&mut mesh);
    mesh.wait(30);
    change_role(&mut mesh);
    fork(&mut mesh, AWARE);
    mesh.join(AWARE, OWNER);
    mesh.within(30, |mesh| mesh[OWNER].owners_wallet().unwrap().flagged().len() == 1);
    change_role(&mut mesh);
    assert!(mesh[OWNER].has_stand_in());
    let send = mesh.town.send(CHEAT, OWNER, 50);
    give_branch(&mut mesh, GATEWAY, &send);
    mesh.cut_off(LEDGER);
    assert_stays_risky(&mut mesh, GATEWAY, &send);
}

/// The node that answers the stand-in knows nothing of the fork.
#[test]
fn a_failed_check_stays_failed_on_a_stand_in() {
    let (mut mesh, send) = stall_with_a_failed_check();
    change_role(&mut mesh);
    mesh.join(LEDGER, GATEWAY);
    mesh.wait(5);
    mesh.pay(GATEWAY, UNAWARE, 1);
    mesh.wait(5);
    mesh.cut_off(LEDGER);
    give_branch(&mut mesh, GATEWAY, &send);
    hold_up_download(&mut mesh);
    mesh.join(GATEWAY, OWNER);
    mesh.within(300, |mesh| mesh[OWNER].has_stand_in());
    assert_stays_risky(&mut mesh, GATEWAY, &send);
}

/// A payment that counts stops the change of role. This one waits for its source, and only the stand-in holds it.
#[test]
fn a_stand_in_s_failed_check_stays_failed_on_a_light_wallet() {
    use kestrel_device::Message;
    use kestrel_light::{Item, Message as Light, Report};

    let (shopper, forker) = (5, 6);
    let mut mesh = Mesh::new("LGFFGl");
    mesh.join(LEDGER, AWARE);
    mesh.lose_disk(OWNER);
    go_over_to_stand_in(&mut mesh);
    mesh.within(200, super::catching_up::is_served);
    mesh.cut_off(LEDGER);
    let (hidden, network, key) =
        (mesh.address(forker), mesh.town.fixture.network.clone(), mesh.town.keys[GATEWAY].clone());
    mesh.meddle(move |from, to, mut message| {
        match &mut message {
            _ if to != OWNER => {}
            Message::Light(Light::Supply(Item::Conflict(_), _)) => return Vec::new(),
            Message::Light(Light::Supply(_, evidence)) => evidence.runs.retain(|run| run.account != hidden),
            Message::Light(Light::Report(_, report)) if from == GATEWAY => {
                let Report { signed, .. } = (**report).clone();
                **report = Report::sign(&network, &key, signed.certificate, signed.confirmation, Default::default());
            }
            Message::Light(Light::Query { .. } | Light::FloodedQuery(_) | Light::Circuit(..)) => return Vec::new(),
            Message::Owner(kestrel_wallet::Message::Keep(keep)) => {
                keep.evidence.runs.retain(|run| run.account != hidden)
            }
            Message::Light(_) | Message::Owner(_) => {}
            _ => return Vec::new(),
        }
        vec![message]
    });
    let first = mesh.town.send(forker, GATEWAY, 5);
    mesh.town.fork(forker, &first, false);
    mesh.town.heads[forker] = first;
    let income = mesh.town.send(forker, shopper, 50);
    mesh.publish_to(GATEWAY);
    mesh.join(AWARE, shopper);
    give_branch(&mut mesh, AWARE, &income);
    mesh.within(200, |mesh| mesh.is_claimed(shopper, &income));
    mesh.join(shopper, OWNER);
    mesh.wait(5);
    let send = mesh.pay(shopper, OWNER, crate::rig::BALANCE + 10);
    mesh.within(200, |mesh| mesh.verdict(OWNER, &send).is_some());
    mesh.within(200, |mesh| mesh.check(OWNER, &send) == Check::Failed);
    assert_eq!(mesh.verdict(OWNER, &send), Some(Verdict::Waiting));
    assert_eq!(mesh[OWNER].owners_wallet().unwrap().flagged().len(), 0);

    change_role(&mut mesh);
    mesh.stop_meddling();
    mesh.cut_off(GATEWAY);
    mesh.join(shopper, OWNER);
    assert_stays_risky(&mut mesh, AWARE, &send);
}
