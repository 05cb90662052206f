//! A stall's history remembers a final payment after compaction has dropped its proof.

use kestrel_lattice::BlockId;
use kestrel_sync::Config;
use kestrel_wallet::Check;
use kestrel_wallet::history::Advice;

use super::behind::advice;
use crate::rig::{BALANCE, LEDGER, Mesh};

const GATEWAY: usize = 1;
const STALL: usize = 2;
const PAYER: usize = 3;
const NEIGHBOUR: usize = 4;
const CUT_OFF_KIOSK: usize = 5;

/// The payer makes a backup, pays others so many times, and then pays the stall. All that becomes final, and the stall compacts
/// its log with so much room for others' blocks. Both then start far from the gateway, the payer from the backup.
fn payer_on_old_disk(other_payments: usize, light_carried_bytes: usize) -> Mesh {
    let mut mesh = Mesh::new("LGlllG");
    mesh.chain(&[LEDGER, GATEWAY, STALL, PAYER, GATEWAY]);
    mesh.wait(10);
    let backup = mesh.backup(PAYER);
    for _ in 0..other_payments {
        mesh.pay(PAYER, GATEWAY, 1);
    }
    let send = mesh.pay(PAYER, STALL, 500);
    mesh.wait(20);
    assert!(mesh.is_final(STALL, &send));
    mesh.cut_off(PAYER);

    mesh.configure(STALL, Config { light_slack_bytes: 0, light_carried_bytes, ..Config::DEFAULT });
    for _ in 0..5 {
        mesh.pay(GATEWAY, STALL, 1);
        mesh.wait(3);
    }
    mesh.configure(STALL, Config::DEFAULT);
    assert!(mesh[STALL].keep_all());
    mesh.cut_power(STALL);
    mesh.wait(60);
    mesh.start_from(PAYER, backup);
    mesh
}

fn meet_and_pay(mesh: &mut Mesh, payer: usize, payee: usize, cents: u64) -> BlockId {
    mesh.join(payer, payee);
    mesh.wait(15);
    mesh.pay(payer, payee, cents)
}

#[track_caller]
fn assert_outdated(mesh: &mut Mesh, send: &BlockId) {
    mesh.throughout(20, |mesh| advice(mesh, STALL, send) != Some(Advice::Accept) && !mesh.is_claimed(STALL, send));
    assert_eq!((advice(mesh, STALL, send), mesh.check(STALL, send)), (Some(Advice::Risky), Check::Outdated));
}

#[test]
fn compacted_stall_gives_a_customer_on_an_old_disk_her_last_payment_back() {
    let mut mesh = payer_on_old_disk(0, Config::DEFAULT.light_carried_bytes);
    let send = meet_and_pay(&mut mesh, PAYER, STALL, 700);
    mesh.within(10, |mesh| advice(mesh, STALL, &send) == Some(Advice::Accept));
    mesh.join(GATEWAY, STALL);
    mesh.within(60, |mesh| mesh.is_final(STALL, &send));
    mesh.assert_nobody_cheated();
}

#[test]
fn rival_of_a_final_payment_is_risky_once_its_proof_is_dropped() {
    for (other_payments, has_kiosk) in [(0, false), (0, true), (3, false), (3, true)] {
        let mut mesh = payer_on_old_disk(other_payments, 0);
        if has_kiosk {
            mesh.join(STALL, CUT_OFF_KIOSK);
        }
        let send = meet_and_pay(&mut mesh, PAYER, STALL, 700);
        assert_outdated(&mut mesh, &send);
        let next = mesh.pay(PAYER, STALL, 800);
        assert_outdated(&mut mesh, &next);
    }
}

#[test]
fn money_from_a_rival_of_a_final_payment_is_risky_in_other_hands() {
    let mut mesh = payer_on_old_disk(0, 0);
    let rival = meet_and_pay(&mut mesh, PAYER, NEIGHBOUR, 700);
    mesh.within(10, |mesh| mesh.is_claimed(NEIGHBOUR, &rival));
    mesh.pay(NEIGHBOUR, PAYER, BALANCE - 100);
    mesh.wait(2);
    mesh.cut_off(PAYER);
    let own_money = meet_and_pay(&mut mesh, NEIGHBOUR, STALL, 100);
    mesh.within(10, |mesh| advice(mesh, STALL, &own_money) == Some(Advice::Accept));
    let send = mesh.pay(NEIGHBOUR, STALL, 700);
    assert_outdated(&mut mesh, &send);
}
