//! A payer who has been shown that her debt is waived never pays it.

use kestrel_store::MemoryDisk;
use kestrel_wallet::Refusal;

use crate::debts::{GATEWAY, PAYER, PRICE, STALL, SUPPLIER, fork, hamlet_comes_to_town, rows, settled};
use crate::rig::{BALANCE, Mesh};

const KIOSK: usize = 5;
const KINDS: [&str; 2] = ["LGlllG", "LGFllG"];
const INCOME: u64 = 5000;

fn due(mesh: &mut Mesh) -> u64 {
    rows(mesh, PAYER);
    mesh[PAYER].owner().unwrap().debts().map(|debt| debt.due).sum()
}

/// The payer has no money, and hears in town of her debt and then of its waiver. The kiosk is cut off between the two.
/// Returns her disk of that time, and her guard.
fn debt_and_waiver(mesh: &mut Mesh, is_waived: bool) -> (MemoryDisk, MemoryDisk) {
    let ((_, lost), guard) = (fork(mesh, BALANCE), MemoryDisk::default());
    mesh[PAYER].open_guard(guard.clone(), &[]).unwrap();
    mesh.join(GATEWAY, KIOSK);
    hamlet_comes_to_town(mesh);
    assert_eq!(due(mesh), PRICE);
    assert!(mesh[PAYER].keep_all());
    let old = mesh.backup(PAYER);
    mesh.cut_off(KIOSK);
    if is_waived {
        rows(mesh, STALL);
        mesh[STALL].waive(&lost).unwrap();
    } else {
        mesh.pay(GATEWAY, SUPPLIER, 1);
    }
    mesh.wait(60);
    assert_eq!(due(mesh), if is_waived { 0 } else { PRICE });
    assert!(mesh[PAYER].keep_final() && mesh[PAYER].keep_all());
    mesh.cut_off(PAYER);
    mesh.cut_off(SUPPLIER);
    (old, guard)
}

fn earn_beside_the_kiosk(mesh: &mut Mesh) {
    mesh.chain(&[PAYER, KIOSK, SUPPLIER, PAYER]);
    mesh.within(300, |mesh| mesh[PAYER].may_sign());
    mesh.wait(60);
    let income = mesh.pay(SUPPLIER, PAYER, INCOME);
    mesh.within(120, |mesh| mesh.is_claimed(PAYER, &income));
    mesh.wait(60);
}

/// Returns the settled balances of the payer and the stall once the road is back.
fn settle(mesh: &mut Mesh) -> [u64; 2] {
    mesh.join(GATEWAY, KIOSK);
    mesh.wait(200);
    let [payer, stall, _] = settled(mesh);
    [payer, stall]
}

#[test]
fn a_kiosk_that_is_behind_does_not_take_a_waiver_back() {
    for kinds in KINDS {
        let mut mesh = Mesh::new(kinds);
        debt_and_waiver(&mut mesh, true);
        earn_beside_the_kiosk(&mut mesh);
        assert_eq!(settle(&mut mesh), [INCOME, BALANCE], "{kinds}");
    }
}

#[test]
fn an_old_disk_does_not_repay_what_was_waived_since() {
    for kinds in KINDS {
        let mut mesh = Mesh::new(kinds);
        let (old, guard) = debt_and_waiver(&mut mesh, true);
        mesh.start_from(PAYER, old);
        mesh[PAYER].open_guard(guard, &[]).unwrap();
        earn_beside_the_kiosk(&mut mesh);
        assert_eq!(settle(&mut mesh), [INCOME, BALANCE], "{kinds}");
    }
}

/// A leaf says nothing of waivers, but it ends the wait for finality.
#[test]
fn an_old_disk_that_only_a_walker_reaches_does_not_repay_what_was_waived_since() {
    let mut mesh = Mesh::new("LGlllG");
    let (old, guard) = debt_and_waiver(&mut mesh, true);
    mesh.start_from(PAYER, old);
    mesh[PAYER].open_guard(guard, &[]).unwrap();
    mesh.join(PAYER, SUPPLIER);
    mesh.within(300, |mesh| mesh[PAYER].may_sign());
    mesh.wait(60);
    mesh.pay(SUPPLIER, PAYER, INCOME);
    for next in [GATEWAY, PAYER, GATEWAY, PAYER] {
        mesh.wait(60);
        mesh.cut_off(SUPPLIER);
        mesh.wait(20);
        mesh.join(SUPPLIER, next);
    }
    mesh.wait(60);
    assert!(mesh[PAYER].has_compared());
    mesh.join(GATEWAY, PAYER);
    assert_eq!(settle(&mut mesh), [INCOME, BALANCE]);
}

#[test]
fn a_change_of_role_does_not_repay_what_was_waived() {
    for kinds in KINDS {
        let mut mesh = Mesh::new(kinds);
        let (_, guard) = debt_and_waiver(&mut mesh, true);
        mesh.change_role(PAYER);
        mesh[PAYER].open_guard(guard, &[]).unwrap();
        earn_beside_the_kiosk(&mut mesh);
        assert_eq!(settle(&mut mesh), [INCOME, BALANCE], "{kinds}");
    }
}

#[test]
fn an_old_disk_trades_without_what_is_due_and_repays_that_once_it_has_caught_up() {
    let mut mesh = Mesh::new("LGFllG");
    let (old, guard) = debt_and_waiver(&mut mesh, false);
    mesh.start_from(PAYER, old);
    mesh[PAYER].open_guard(guard, &[]).unwrap();
    earn_beside_the_kiosk(&mut mesh);
    let order = mesh.order(SUPPLIER, INCOME);
    assert_eq!(mesh.submit(PAYER, &order), Err(Refusal::HeldBack { available: INCOME - PRICE }));
    mesh.pay(PAYER, SUPPLIER, INCOME - PRICE);
    assert_eq!(settle(&mut mesh), [0, BALANCE + PRICE]);
}
