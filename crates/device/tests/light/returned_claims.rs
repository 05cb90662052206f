//! The owner's receive can come back to an old disk without the send that it names. She is then told no balance that leaves
//! that payment out, and it is not denied.

use kestrel_device::Lookup;
use kestrel_lattice::BlockId;
use kestrel_wallet::Refusal;

use crate::rig::{BALANCE, LEDGER, Mesh};

const GATEWAY: usize = 1;
const OWNER: usize = 2;
const PAYER: usize = 3;
const WITNESS: usize = 4;
const TOLD: u64 = BALANCE + 272 - 389;

/// She is paid, claims and pays. Her chain comes back from her witness, and only the payer has the send.
fn get_claim_back(kinds: &str, has_ledger: bool) -> (Mesh, BlockId) {
    println!("{kinds}, with the ledger: {has_ledger}");
    let mut mesh = Mesh::just_cut_off(kinds);
    let old = mesh.backup(OWNER);
    mesh.join(PAYER, OWNER);
    let income = mesh.pay(PAYER, OWNER, 272);
    mesh.within(100, |mesh| mesh.is_claimed(OWNER, &income));
    mesh.cut_off(PAYER);
    mesh.join(OWNER, WITNESS);
    let paid = mesh.pay(OWNER, WITNESS, 389);
    mesh.within(10, |mesh| mesh.is_saved(OWNER, &paid));
    assert_eq!(mesh.balance(OWNER), TOLD);

    mesh.start_from(OWNER, old);
    mesh.join(OWNER, WITNESS);
    if has_ledger {
        mesh.chain(&[LEDGER, GATEWAY, OWNER]);
    }
    mesh.within(130, |mesh| mesh[OWNER].may_sign());
    assert_eq!(mesh.verdict(OWNER, &income), None);
    (mesh, income)
}

fn denies_nothing(mesh: &mut Mesh, income: &BlockId) -> bool {
    let is_denied = mesh[OWNER].may_answer_look_ups() && mesh[OWNER].look_up_payment(income) == Lookup::Absent;
    !is_denied && (!mesh[OWNER].has_compared() || mesh.balance(OWNER) == TOLD)
}

#[test]
fn her_balance_waits_for_the_send_even_across_a_restart() {
    for (kinds, has_ledger) in [("LGFll", true), ("LGFll", false), ("LGlll", true), ("LGlll", false)] {
        let (mut mesh, income) = get_claim_back(kinds, has_ledger);
        mesh.throughout(200, |mesh| denies_nothing(mesh, &income));
        mesh.cut_power(OWNER);
        mesh.join(OWNER, WITNESS);
        mesh.throughout(200, |mesh| denies_nothing(mesh, &income));

        mesh.join(PAYER, OWNER);
        mesh.within(130, |mesh| {
            assert!(denies_nothing(mesh, &income));
            mesh[OWNER].has_compared()
        });
        assert!(!mesh[OWNER].can_overrule());
    }
}

#[test]
fn damage_ends_no_wait_of_an_old_disk() {
    for kinds in ["LGFll", "LGlll"] {
        let (mut mesh, income) = get_claim_back(kinds, false);
        assert!(mesh[OWNER].keep_all());
        let disk = mesh.backup(OWNER);
        disk.tamper(|name, bytes, _| bytes.truncate(if name.starts_with("old-disk-") { 20 } else { usize::MAX }));
        mesh.start_from(OWNER, disk);
        mesh.join(OWNER, WITNESS);
        mesh.throughout(200, |mesh| denies_nothing(mesh, &income));
        assert!(!mesh[OWNER].has_compared() && mesh[OWNER].overrule_wait().unwrap(), "{kinds}");
        mesh.within(5, |mesh| mesh[OWNER].has_compared());
    }
}

/// The disk is older than her settled blocks, so what her witness gives back leaves a gap in her chain.
#[test]
fn her_balance_waits_if_she_restarts_while_her_returned_chain_has_a_gap() {
    let mut mesh = Mesh::new("LGlFl");
    let old = mesh.backup(OWNER);
    mesh.chain(&[LEDGER, GATEWAY, OWNER]);
    for (payer, payee) in [(GATEWAY, OWNER), (OWNER, GATEWAY)] {
        let settled = mesh.pay(payer, payee, 7);
        mesh.within(130, |mesh| mesh.is_final(OWNER, &settled) && mesh.is_claimed(payee, &settled));
    }
    mesh.wait(30);
    mesh.cut_off(GATEWAY);
    mesh.join(PAYER, OWNER);
    let income = mesh.pay(PAYER, OWNER, 272);
    mesh.within(100, |mesh| mesh.is_claimed(OWNER, &income));
    mesh.cut_off(PAYER);
    mesh.join(OWNER, WITNESS);
    let paid = mesh.pay(OWNER, WITNESS, 389);
    mesh.within(10, |mesh| mesh.is_saved(OWNER, &paid));

    mesh.start_from(OWNER, old);
    mesh.join(OWNER, WITNESS);
    mesh.wait(4);
    assert!(!mesh[OWNER].may_sign() && mesh[OWNER].keep_all());
    mesh.cut_power(OWNER);
    mesh.join(OWNER, WITNESS);
    mesh.wait(3);
    mesh.join(GATEWAY, OWNER);
    mesh.throughout(200, |mesh| denies_nothing(mesh, &income));
    assert!(mesh[OWNER].may_sign() && mesh.verdict(OWNER, &income).is_none());

    mesh.join(PAYER, OWNER);
    mesh.within(130, |mesh| mesh[OWNER].has_compared());
    assert_eq!(mesh.balance(OWNER), TOLD);
}

#[test]
fn she_trades_meanwhile_and_may_give_up_on_a_send_that_never_comes() {
    for kinds in ["LGFll", "LGlll"] {
        let (mut mesh, income) = get_claim_back(kinds, true);
        assert!(!mesh[OWNER].overrule_wait().unwrap(), "the send may be on its way");
        for new in [mesh.pay(OWNER, WITNESS, 3), mesh.pay(WITNESS, OWNER, 3)] {
            mesh.within(5, |mesh| mesh.is_applied(OWNER, &new) && mesh[OWNER].may_show_provisional(&new));
        }
        mesh.within(130, |mesh| mesh[OWNER].can_overrule());
        assert!(!mesh[OWNER].has_compared() && mesh[OWNER].overrule_wait().unwrap());

        for _ in 0..2 {
            mesh.within(130, |mesh| mesh[OWNER].has_compared());
            assert_eq!(mesh.balance(OWNER), TOLD - 272);
            mesh.throughout(20, |mesh| mesh[OWNER].look_up_payment(&income) == Lookup::Pending);
            mesh.cut_power(OWNER);
            mesh.join(GATEWAY, OWNER);
        }
    }
}

#[test]
fn an_order_is_not_refused_for_good_while_her_balance_is_withheld() {
    for kinds in ["LGFll", "LGlll"] {
        let (mut mesh, _) = get_claim_back(kinds, true);
        let (funded, unfunded) = (mesh.order(WITNESS, TOLD), mesh.order(WITNESS, TOLD + 1));
        assert_eq!(mesh.submit_within(130, OWNER, &funded), Err(Refusal::NotReady));
        mesh.join(PAYER, OWNER);
        mesh.within(130, |mesh| mesh[OWNER].has_compared());
        assert!(matches!(mesh.submit_within(130, OWNER, &unfunded), Err(Refusal::TooLittle { .. })));
        mesh.submit(OWNER, &funded).unwrap();
    }
}

/// The wallet log has her receive, and the role's log is damaged or cut short just before the send.
#[test]
fn her_balance_also_waits_for_a_send_that_a_damaged_log_has_lost() {
    let is_role_log = |name: &str| name.starts_with("light-") || name == "blocks.log";
    for (kinds, is_cut) in [("LGFll", false), ("LGlll", false), ("LGFll", true), ("LGlll", true)] {
        println!("{kinds}, cut short: {is_cut}");
        let (mut mesh, mut sound) = (Mesh::new(kinds), 0);
        mesh[OWNER].sync().unwrap();
        mesh.backup(OWNER).tamper(|name, bytes, _| {
            if is_role_log(name) {
                sound = bytes.len();
            }
        });
        mesh.join(PAYER, OWNER);
        let income = mesh.pay(PAYER, OWNER, 272);
        mesh.within(100, |mesh| mesh.is_claimed(OWNER, &income));
        mesh.cut_off(PAYER);
        mesh.pay(OWNER, GATEWAY, 389);
        mesh[OWNER].sync().unwrap();
        let damaged = mesh.backup(OWNER);
        damaged.tamper(|name, bytes, _| match is_role_log(name) {
            true if is_cut => bytes.truncate(sound),
            // A light wallet keeps the sound records after a bad one.
            true => (sound + 20..bytes.len() - 20).step_by(50).for_each(|at| bytes[at] ^= 1),
            false => {}
        });

        mesh.start_from(OWNER, damaged);
        mesh.join(LEDGER, GATEWAY);
        for _ in 0..2 {
            mesh.join(GATEWAY, OWNER);
            mesh.throughout(200, |mesh| denies_nothing(mesh, &income));
            assert!(mesh[OWNER].may_sign() && mesh[OWNER].can_overrule() && mesh[OWNER].keep_all());
            mesh.cut_power(OWNER);
        }
        mesh.chain(&[PAYER, OWNER, GATEWAY]);
        mesh.within(130, |mesh| mesh[OWNER].has_compared());
        assert_eq!(mesh.balance(OWNER), TOLD);
    }
}

#[test]
fn she_answers_other_look_ups_while_an_income_never_comes() {
    for kinds in ["LGFll", "LGlll"] {
        let (mut mesh, income) = get_claim_back(kinds, true);
        let never_signed = BlockId { seq: 9, ..income };
        mesh.within(30, |mesh| {
            mesh[OWNER].may_answer_look_ups() && mesh[OWNER].look_up_payment(&never_signed) == Lookup::Absent
        });
        mesh.throughout(200, |mesh| !mesh[OWNER].has_compared() && denies_nothing(mesh, &income));
    }
}
