//! Adding or dropping `--light` takes back nothing that the other role has shown as final.

use kestrel_device::Lookup;
use kestrel_proof::Judgement;
use kestrel_wallet::Refusal;
use kestrel_wallet::page::Limit;

use crate::rig::{BALANCE, LEDGER, Mesh};

const GATEWAY: usize = 1;
const OWNER: usize = 2;
/// A certified node that is cut off from the ledger.
const STALE: usize = 3;
const NO_DEVICE: usize = 4;

fn change_role(mesh: &mut Mesh) {
    mesh[OWNER].sync().unwrap();
    mesh.change_role(OWNER);
}

#[test]
fn a_change_of_role_takes_nothing_back_across_restarts_and_stops_no_trade() {
    for (kinds, goes_back) in [("LGlG", false), ("LGFG", false), ("LGlG", true), ("LGFG", true)] {
        println!("{kinds}, and back: {goes_back}");
        let mut mesh = Mesh::new(kinds);
        if goes_back {
            change_role(&mut mesh);
        }
        mesh.chain(&[LEDGER, GATEWAY, OWNER]);
        mesh.within(30, |mesh| mesh[OWNER].may_sign() && mesh[OWNER].has_compared());
        let finals = [mesh.pay(OWNER, GATEWAY, 500), mesh.pay(GATEWAY, OWNER, 700)];
        mesh.within(10, |mesh| finals.iter().all(|id| mesh.is_final(OWNER, id)));
        mesh.wait(10);

        let takes_nothing_back = |mesh: &mut Mesh| {
            finals.iter().all(|id| match mesh[OWNER].look_up_payment(id) {
                Lookup::Found(judgement) => judgement.is_final || !mesh[OWNER].may_show_provisional(id),
                Lookup::Pending => true,
                Lookup::Absent => !mesh[OWNER].has_compared(),
            }) && (mesh.balance(OWNER) >= BALANCE + 200 || !mesh[OWNER].has_compared())
        };
        change_role(&mut mesh);
        for _ in 0..2 {
            mesh.cut_power(OWNER);
            mesh.join(OWNER, STALE);
            mesh.throughout(200, takes_nothing_back);
        }
        let funded = mesh.order(NO_DEVICE, BALANCE);
        assert_eq!(mesh.submit(OWNER, &funded), Err(Refusal::NotReady));
        let new = mesh.pay(STALE, OWNER, 3);
        mesh.within(5, |mesh| mesh.is_applied(OWNER, &new) && mesh[OWNER].may_show_provisional(&new));

        mesh.join(OWNER, GATEWAY);
        mesh.within(150, |mesh| {
            assert!(takes_nothing_back(mesh), "{:?}", finals.map(|id| mesh[OWNER].look_up_payment(&id)));
            mesh[OWNER].has_compared()
        });
        // The wait is over for good, even with no certified node in reach.
        assert!(mesh[OWNER].keep_final());
        mesh.cut_power(OWNER);
        mesh.start_as(STALE, 'F', mesh.backup(STALE));
        mesh.join(OWNER, STALE);
        mesh.within(150, |mesh| mesh[OWNER].has_compared());
        mesh.throughout(10, takes_nothing_back);
    }
}

/// No checkpoint has come since the full node last ran, and she is not the payment's witness.
#[test]
fn going_back_to_a_full_node_denies_no_provisional_payment() {
    let (relay, payer, stranger, nobody) = (3, 4, 5, 6);
    let mut mesh = Mesh::new("LGFFll");
    change_role(&mut mesh);
    mesh.chain(&[LEDGER, GATEWAY, OWNER]);
    mesh.within(30, |mesh| mesh[OWNER].may_sign() && mesh[OWNER].has_compared());
    mesh.cut_off(GATEWAY);
    mesh.chain(&[payer, relay, OWNER]);
    mesh.wait(30);
    let paid = mesh.pay(payer, OWNER, 2000);
    mesh.within(100, |mesh| mesh.is_claimed(OWNER, &paid));

    change_role(&mut mesh);
    mesh.join(OWNER, stranger);
    let is_counted = |mesh: &Mesh| mesh.is_applied(OWNER, &paid) && mesh.balance(OWNER) == BALANCE + 2000;
    mesh.throughout(200, |mesh| !mesh[OWNER].has_compared() || is_counted(mesh));
    let funded = mesh.order(nobody, BALANCE + 1000);
    if !is_counted(&mesh) {
        assert_eq!(mesh.submit(OWNER, &funded), Err(Refusal::NotReady));
    }
    mesh.join(OWNER, relay);
    mesh.within(60, |mesh| mesh[OWNER].has_compared());
    assert!(is_counted(&mesh));
    mesh.submit(OWNER, &funded).unwrap();
}

/// The payment's only other copies are gone, and the node is level with the ledger.
#[test]
fn going_back_to_a_full_node_does_not_withhold_her_balance_for_ever() {
    let (relay, payer) = (3, 4);
    let mut mesh = Mesh::new("LGFFll");
    change_role(&mut mesh);
    mesh.chain(&[LEDGER, GATEWAY, OWNER]);
    mesh.within(30, |mesh| mesh[OWNER].may_sign() && mesh[OWNER].has_compared());
    mesh.cut(GATEWAY, OWNER);
    mesh.chain(&[payer, relay, OWNER]);
    mesh.wait(30);
    let paid = mesh.pay(payer, OWNER, 2000);
    mesh.within(100, |mesh| mesh.is_claimed(OWNER, &paid));

    change_role(&mut mesh);
    mesh.join(GATEWAY, OWNER);
    mesh.within(200, |mesh| mesh[OWNER].may_sign());
    mesh.wait(600);
    assert!(mesh[OWNER].has_compared(), "her balance is still withheld");
    assert!(mesh.is_final(LEDGER, &paid) && mesh.balance(OWNER) == BALANCE + 2000);
}

/// The payment is not the first block of its branch, so the checkpoints do not show that it has lost.
#[test]
fn going_back_to_a_full_node_withholds_no_balance_for_a_payment_far_along_a_dead_branch() {
    let (relay, payer, stranger) = (3, 4, 5);
    let mut mesh = Mesh::new("LGFFll");
    change_role(&mut mesh);
    mesh.chain(&[LEDGER, GATEWAY, OWNER]);
    mesh.within(30, |mesh| mesh[OWNER].may_sign() && mesh[OWNER].has_compared());
    mesh.cut(GATEWAY, OWNER);
    mesh.chain(&[payer, relay, OWNER]);
    mesh.wait(30);
    (0..5).for_each(|_| _ = mesh.pay(payer, relay, 1));
    let paid = mesh.pay(payer, OWNER, 2000);
    mesh.within(100, |mesh| mesh.is_claimed(OWNER, &paid));
    mesh.cut_off(OWNER);
    mesh.town.send(payer, stranger, 1);
    mesh.town.anchor();
    mesh.publish_to(LEDGER);

    change_role(&mut mesh);
    mesh.join(GATEWAY, OWNER);
    mesh.within(200, |mesh| mesh[OWNER].has_compared());
    mesh.within(30, |mesh| mesh[OWNER].payment(&paid) == Some(Judgement::DEAD));
    assert_eq!((mesh.balance(OWNER), lost(&mut mesh)), (BALANCE, 2000));
}

fn lost(mesh: &mut Mesh) -> u64 {
    while !mesh[OWNER].review_history() {}
    mesh[OWNER].page(Limit { cents: 60, written_off: 0 }).summary().money.unwrap().lost
}

#[test]
fn a_loss_still_counts_after_a_change_of_role_or_on_a_full_nodes_empty_disk() {
    let mut counted = Vec::new();
    for (kinds, is_wiped) in [("LGFF", false), ("LGlF", false), ("LGFF", true)] {
        let (mut mesh, cheat) = (Mesh::new(kinds), 3);
        let old = mesh.backup(cheat);
        mesh.join(OWNER, cheat);
        mesh.wait(10);
        let send = mesh.pay(cheat, OWNER, 50);
        mesh.within(100, |mesh| mesh.is_claimed(OWNER, &send));
        mesh.start_from(cheat, old);
        mesh.chain(&[LEDGER, GATEWAY, cheat]);
        mesh.within(130, |mesh| mesh[cheat].may_sign());
        let rival = mesh.pay(cheat, GATEWAY, 1);
        mesh.within(10, |mesh| mesh.is_final(cheat, &rival));
        mesh.cut_off(cheat);
        mesh.join(OWNER, GATEWAY);
        mesh.wait(60);
        assert_eq!(lost(&mut mesh), 50);

        if is_wiped {
            mesh.lose_disk(OWNER)
        } else {
            change_role(&mut mesh)
        }
        for _ in 0..2 {
            mesh.join(OWNER, GATEWAY);
            mesh.wait(60);
            counted.push(lost(&mut mesh));
            mesh.cut_power(OWNER);
        }
    }
    assert_eq!(counted, [50; 6]);
}

/// The payment's proof starts from a leaf that a new ledger key voids, and the blocks behind that leaf have not come back.
#[test]
fn a_proof_that_the_lattice_cannot_hold_yet_is_not_dropped() {
    let (relay, payer) = (3, 4);
    for comes_back in [true, false] {
        let mut mesh = Mesh::new("LGFFl");
        change_role(&mut mesh);
        mesh.chain(&[LEDGER, relay, payer]);
        mesh.join(relay, OWNER);
        mesh.join(LEDGER, OWNER);
        mesh.join(LEDGER, payer);
        for _ in 0..3 {
            let settled = mesh.pay(payer, relay, 1);
            mesh.within(30, |mesh| mesh.is_final(payer, &settled));
            mesh.wait(70);
        }
        mesh.cut_off(LEDGER);
        mesh.wait(30);
        let paid = mesh.pay(payer, OWNER, 2000);
        mesh.within(100, |mesh| mesh.is_claimed(OWNER, &paid));
        let settled = mesh[relay].lattice();
        let before = (1..paid.seq).map(|seq| settled.winner(settled.account(&paid.account).unwrap(), seq).unwrap());
        let before = Vec::from_iter(before.map(|at| (settled.id(at), settled.block(at), settled.stored_proof(at))));

        change_role(&mut mesh);
        super::ledger_key::replace_ledger(&mut mesh);
        mesh.chain(&[LEDGER, GATEWAY, OWNER]);
        let is_honest = |mesh: &mut Mesh| !mesh[OWNER].has_compared() || mesh.balance(OWNER) == BALANCE + 2000;
        mesh.throughout(300, is_honest); // The block log had her chain, so the disk does not pass for an old one.
        if comes_back {
            mesh[OWNER].admit(|lattice| {
                before.iter().for_each(|(id, block, proof)| _ = lattice.insert(id, block, proof.as_ref()));
            });
            mesh.within(60, |mesh| mesh[OWNER].has_compared());
            assert_eq!(mesh.balance(OWNER), BALANCE + 2000);
        } else {
            assert!(mesh[OWNER].can_give_up_income() && mesh[OWNER].overrule_wait().unwrap());
            mesh.within(10, |mesh| mesh[OWNER].has_compared());
            assert_eq!(mesh[OWNER].look_up_payment(&paid), Lookup::Pending);
        }
    }
}
