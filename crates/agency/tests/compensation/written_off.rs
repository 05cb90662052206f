//! Where the blocks cannot show whether a loss was made good before the upgrade, it waits for a person's decision.

use kestrel_agency::written_off::{Refusal, WrittenOff, still_owed};

use super::*;

fn listed(town: &Town, send: BlockId) -> u64 {
    let all = WrittenOff::all(&town.lattice, &LossSearch::whole(&town.lattice).rejected);
    all.iter().find(|it| it.send == send).map_or(0, |it| it.written_off)
}

/// Decides twice, as after a crash.
fn decide(town: &mut Town, decisions: &[(BlockId, Option<u64>)]) -> Result<(), Refusal> {
    for is_first in [true, false] {
        let rejected = LossSearch::whole(&town.lattice).rejected;
        let amended = still_owed(&town.lattice, &rejected, &decisions.iter().copied().collect())?;
        assert_eq!(amended.replaces(town.lattice.write_off()), is_first);
        town.lattice.set_write_off(amended);
    }
    Ok(())
}

#[test]
fn the_grants_since_a_loss_do_not_depend_on_its_payers_calendar() {
    for minute in [0, 2_000_000] {
        let mut town = town();
        let payee = town.heads[4].account;
        let grant = |town: &mut Town, cents: u64| town.sign(AGENCY, Body::send(payee, cents.try_into().unwrap(), 1000));
        grant(&mut town, 7);
        let loser = town.sign(CHEAT, Body::send(payee, 30.try_into().unwrap(), minute));
        town.sign(4, Body::Receive { source: loser });
        town.anchor();
        grant(&mut town, 30);
        upgrade(&mut town);
        let all = WrittenOff::all(&town.lattice, &LossSearch::whole(&town.lattice).rejected);
        assert_eq!(all.iter().find(|it| it.send == loser).unwrap().granted_since, 30, "{minute}");
    }
}

#[test]
fn a_smaller_grant_is_not_taken_for_compensation() {
    let mut town = town();
    let loser = town.pay(CHEAT, 4, 30);
    town.anchor();
    town.send(AGENCY, 4, 25);
    town.send(4, 5, 20);
    upgrade(&mut town);
    assert!(listed(&town, loser) >= 10);
    decide(&mut town, &[(loser, Some(20))]).unwrap();
    assert_eq!((compensate(&mut town, &[CHEAT]), balances(&town, [4, 5])), (20, [25, 20]));
    assert_eq!(listed(&town, loser), 10);
}

#[test]
fn a_second_purchase_before_the_upgrade_is_not_taken_for_a_top_up() {
    let mut town = town();
    let loser = town.pay(CHEAT, 4, 30);
    let short = town.send(4, 5, 20);
    town.pay(3, 4, 20);
    town.send(4, 5, 20);
    upgrade(&mut town);
    assert_eq!([loser, short].map(|send| listed(&town, send)), [10, 20]);
    assert_eq!(decide(&mut town, &[(short, None)]), Err(Refusal::SourceUndecided(short.account, loser)));
    decide(&mut town, &[(short, None), (loser, Some(0))]).unwrap();
    assert_eq!((compensate(&mut town, &[CHEAT]), balances(&town, [4, 5])), (20, [0, 40]));
}

#[test]
fn a_missing_send_is_paid_though_its_payee_has_had_a_grant_since() {
    let mut town = Town::new(&[100, 0]);
    let missing = claim_early(&mut town, 2, CHEAT, 30);
    let grant = town.pay(AGENCY, 2, 50);
    upgrade(&mut town);
    let loser = town.sign(CHEAT, missing);
    town.fork(CHEAT, &loser, true);
    town.anchor();
    assert_eq!(listed(&town, loser), 30);
    assert_eq!(decide(&mut town, &[(loser, Some(31))]), Err(Refusal::TooMuch(loser, 30)));
    assert_eq!(decide(&mut town, &[(grant, None)]), Err(Refusal::NotListed(grant)));
    decide(&mut town, &[(loser, None)]).unwrap();
    assert_eq!(compensate(&mut town, &[CHEAT]), 30);
}

#[test]
fn a_grant_that_only_looked_like_a_payment_by_hand_costs_the_victim_nothing() {
    let mut town = town();
    let loser = pay_again(&mut town, CHEAT, 4, 100);
    town.pay(AGENCY, 4, 60);
    town.lattice.set_write_off(WriteOff::of(&town.lattice));
    assert_eq!((compensate(&mut town, &[CHEAT]), listed(&town, loser)), (40, 60));
    decide(&mut town, &[(loser, None)]).unwrap();
    assert_eq!((compensate(&mut town, &[]), balances(&town, [4])), (60, [160]));
}

#[test]
fn a_forfeit_after_the_last_export_is_paid_once() {
    let mut town = town();
    let late = claim_early(&mut town, 4, 3, 50);
    let forced = town.pay(4, 5, 40);
    town.anchor();
    town.sign(3, late);
    upgrade(&mut town);
    assert_eq!((compensate(&mut town, &[]), listed(&town, forced)), (0, 40));
    decide(&mut town, &[(forced, None)]).unwrap();
    assert_eq!((compensate(&mut town, &[]), balances(&town, [4, 5])), (40, [10, 40]));
}

/// The earlier version has paid nothing, and bad money has gone from hand to hand.
#[test]
fn everybody_is_paid_once_if_a_person_reinstates_all_that_is_listed() {
    for seed in 0..100 {
        let (mut town, believed) = pass_bad_money_on(seed, true);
        upgrade(&mut town);
        let all = WrittenOff::all(&town.lattice, &LossSearch::whole(&town.lattice).rejected);
        if !all.is_empty() {
            decide(&mut town, &Vec::from_iter(all.iter().map(|it| (it.send, None)))).unwrap();
        }
        assert_eq!(compensate(&mut town, &[CHEAT]), 100, "seed {seed}");
        assert_eq!(balances(&town, [3, 4, 5, 6, 7]), believed[3..], "seed {seed}");
    }
}
