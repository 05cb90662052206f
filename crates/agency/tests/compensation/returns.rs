//! Money that the agency must not keep or take back.

use kestrel_agency::ending::recallable;

use super::*;

#[test]
fn the_forfeit_of_a_forced_cash_out_goes_back_to_the_stall_once() {
    let mut town = Town::new(&[0, 0, 50, 0]);
    let late = claim_early(&mut town, 4, 3, 50);
    town.pay(4, AGENCY, 40);
    town.anchor();
    town.sign(3, late);
    assert_eq!([(); 2].map(|()| compensate(&mut town, &[])), [40, 0]);
    assert_eq!(balances(&town, [4]), [50]);
}

#[test]
fn a_recall_leaves_an_heir_who_has_yet_to_collect_a_reimbursement() {
    let mut town = town();
    let loser = pay_again(&mut town, CHEAT, 4, 30);
    town.anchor();
    town.close(CHEAT, 6);
    assert_eq!(pay_plan(&mut town, &approving([loser])), 30);
    town.anchor();
    assert_eq!(town.lattice.height(town.account(6)), 1);
    assert!(recallable(&town.lattice, 1, 0).is_empty());
}
