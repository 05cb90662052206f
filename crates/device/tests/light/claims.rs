//! Money that a known cheat could take back stays unclaimed until it is final, on a light wallet as on a full node.

use kestrel_lattice::{BlockId, Verdict};
use kestrel_wallet::provenance::Origin;
use kestrel_wallet::{Check, Refusal};

use crate::rig::{BALANCE, LEDGER, Mesh};

const GATEWAY: usize = 1;
const STALL: usize = 2;
const HONEST: usize = 3;
/// These two have no device.
const CHEAT: usize = 4;
const MULE: usize = 5;

/// A cheat has forked, and has then paid the stall, directly or through a mule. The ledger anchors nothing yet.
fn risky_payments() -> impl Iterator<Item = (Mesh, BlockId)> {
    let cases = [("LGll", CHEAT), ("LGll", MULE), ("LGFl", CHEAT), ("LGFl", MULE)];
    cases.into_iter().map(|(kinds, payer)| {
        println!("{kinds}, paid by {payer}");
        let mut mesh = Mesh::new(kinds);
        mesh.is_settling = false;
        let loser = mesh.town.send(CHEAT, GATEWAY, 1);
        mesh.town.fork(CHEAT, &loser, true);
        if payer == MULE {
            mesh.town.pay(CHEAT, MULE, 5000);
        }
        let send = mesh.town.send(payer, STALL, if payer == MULE { BALANCE + 1000 } else { 1000 });
        mesh.chain(&[LEDGER, GATEWAY, STALL, HONEST]);
        mesh.publish();
        mesh.within(3, |mesh| mesh.is_applied(STALL, &send));
        mesh.throughout(30, |mesh| !mesh.is_claimed(STALL, &send) && mesh.balance(STALL) == BALANCE);
        (mesh, send)
    })
}

#[test]
fn risky_money_is_claimed_only_once_it_is_final_and_holds_up_no_other() {
    for (mut mesh, send) in risky_payments() {
        let honest = mesh.pay(HONEST, STALL, 7);
        mesh.within(2, |mesh| mesh.is_claimed(STALL, &honest));
        mesh.cut_power(STALL);
        mesh.chain(&[GATEWAY, STALL, HONEST]);
        mesh.throughout(30, |mesh| !mesh.is_claimed(STALL, &send));
        mesh.is_settling = true;
        mesh.within(3, |mesh| mesh.is_final(STALL, &send) && mesh.is_claimed(STALL, &send));
    }
}

#[test]
fn the_owner_may_claim_it_anyway_but_only_once() {
    for (mut mesh, send) in risky_payments() {
        let cents = mesh[STALL].payment(&send).unwrap().moved;
        mesh[STALL].claim_anyway(send).unwrap();
        assert_eq!(
            (mesh.balance(STALL), mesh[STALL].claim_anyway(send)),
            (BALANCE + cents, Err(Refusal::NotClaimable))
        );
        assert_eq!(mesh[HONEST].claim_anyway(send), Err(Refusal::NotClaimable));
        mesh.is_settling = true;
        mesh.within(3, |mesh| mesh[STALL].view().unwrap().balance().settled == BALANCE + cents);
        assert_eq!(mesh[LEDGER].lattice().conflicted().len(), 1);
    }
}

#[test]
fn a_payer_that_replays_an_old_state_fails_the_check_and_is_not_claimed() {
    const PAYER: usize = HONEST;
    let mut mesh = Mesh::new("LGll");
    let old = mesh.backup(PAYER);
    mesh.chain(&[LEDGER, GATEWAY, PAYER]);
    let spent = mesh.pay(PAYER, GATEWAY, BALANCE);
    mesh.within(3, |mesh| mesh.is_final(PAYER, &spent));

    mesh.start_from(PAYER, old);
    mesh.join(PAYER, STALL);
    mesh.within(7, |mesh| mesh[PAYER].may_sign());
    mesh.deafen(PAYER);
    mesh.join(GATEWAY, STALL);
    mesh.wait(1);
    let send = mesh.pay(PAYER, STALL, BALANCE);
    mesh.within(1, |mesh| mesh.is_applied(STALL, &send));
    assert_eq!(mesh.check(STALL, &send), Check::Pending);
    mesh.within(3, |mesh| mesh.verdict(STALL, &send) == Some(Verdict::Lost));
    mesh.throughout(10, |mesh| !mesh.is_claimed(STALL, &send));
    assert_eq!(mesh[STALL].claim_anyway(send), Err(Refusal::NotClaimable));
}

/// Her only neighbour afterwards has not heard of the cheat.
#[test]
fn a_change_of_role_does_not_make_a_cheats_money_clean() {
    let (neighbour, carrier, cheat, mule) = (3, 4, 5, 6);
    for (payer, gap) in [(cheat, 0), (mule, 0), (cheat, 3)] {
        println!("paid by {payer}, {gap} blocks after the fork");
        let mut mesh = Mesh::new("LGlFl");
        mesh.is_settling = false;
        let loser = mesh.town.send(cheat, GATEWAY, 1);
        mesh.town.fork(cheat, &loser, true);
        (0..gap).for_each(|_| _ = mesh.town.send(cheat, GATEWAY, 1));
        if payer == mule {
            mesh.town.pay(cheat, mule, 5000);
        }
        let send = mesh.town.send(payer, STALL, if payer == mule { BALANCE + 1000 } else { 1000 });
        mesh.chain(&[GATEWAY, STALL, carrier]);
        mesh.publish_to(GATEWAY);
        mesh.within(30, |mesh| mesh.is_applied(STALL, &send));
        mesh.wait(30);
        mesh[STALL].sync().unwrap();

        mesh.change_role(STALL);
        for _ in 0..2 {
            mesh.join(STALL, neighbour);
            mesh.within(130, |mesh| mesh[STALL].may_sign() && mesh.is_applied(STALL, &send));
            mesh.throughout(100, |mesh| {
                !mesh.is_claimed(STALL, &send) && mesh[STALL].view().unwrap().trace(&send).funds.origin != Origin::Clean
            });
            mesh[STALL].sync().unwrap();
            mesh.cut_power(STALL);
        }
        mesh.is_settling = true;
        mesh.chain(&[LEDGER, GATEWAY, STALL]);
        mesh.within(130, |mesh| mesh.is_final(STALL, &send) && mesh.is_claimed(STALL, &send));
    }
}

/// A client is answered with the payment, and would take the lack of that for a failure.
#[test]
fn she_does_not_claim_a_payment_that_she_may_not_be_shown() {
    let (mut mesh, send) = risky_payments().find(|(mesh, _)| mesh[STALL].light_wallet().is_none()).unwrap();
    mesh.cut_off(STALL);
    mesh[STALL].sync().unwrap();
    let old = mesh.backup(STALL);
    mesh.join(STALL, HONEST);
    let later = mesh.pay(STALL, HONEST, 1);
    mesh.within(5, |mesh| mesh.is_saved(STALL, &later));
    mesh.start_from(STALL, old);
    mesh.is_settling = true;
    mesh.join(GATEWAY, HONEST);
    mesh.wait(10);
    mesh.cut_off(HONEST);
    mesh.wait(10);
    mesh.join(STALL, HONEST);
    mesh.within(130, |mesh| mesh[STALL].may_sign());
    assert!(!mesh.is_final(STALL, &send) && !mesh[STALL].may_show_provisional(&send));
    assert_eq!((mesh[STALL].claim_anyway(send), mesh.is_claimed(STALL, &send)), (Err(Refusal::NotReady), false));
}
