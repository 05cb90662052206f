//! Sends that share a payee and an amount, and are different purchases.

use kestrel_lattice::debts::{Debts, Owing};
use kestrel_lattice::fixture::send;
use kestrel_lattice::town::Town;
use kestrel_lattice::{Block, BlockId, Body, Discharge, Verdict};

use super::cases::{owing, repay};

const PAYER: usize = 1;
const STALL: usize = 2;
const NEIGHBOUR: usize = 3;

fn arrears(town: &Town) -> u64 {
    Debts::new(&town.lattice).arrears(town.account(PAYER))
}

/// The payer's purchases lose to a fork that costs one cent.
fn lose_purchases(town: &mut Town, count: usize, cents: u64) -> Vec<BlockId> {
    let losers = Vec::from_iter((0..count).map(|_| town.pay(PAYER, STALL, cents)));
    town.fork(PAYER, &losers[0], true);
    town.anchor();
    losers
}

/// Adds a purchase on a branch that has lost for good.
fn add_loser(town: &mut Town, after: &BlockId, cents: u64, minute: u32) -> BlockId {
    let block = Block::after(after, Body::send(town.heads[STALL].account, cents.try_into().unwrap(), minute));
    let id = town.fixture.network.id(&block);
    town.lattice.insert(&id, &block, None);
    town.lattice.update();
    assert_eq!(town.lattice.status(town.at(&id)).verdict, Verdict::Lost);
    id
}

fn discharge(town: &mut Town, loser: BlockId, retry: BlockId) {
    town.sign(PAYER, Body::discharge(Discharge { loser, retry: retry.seq }));
    town.lattice.update();
}

fn claim_missing_send(town: &mut Town) {
    let late = Block::after(&town.heads[NEIGHBOUR], send(town.heads[PAYER].account, 20));
    town.sign(PAYER, Body::Receive { source: town.fixture.network.id(&late) });
}

#[test]
fn a_waiting_send_at_the_price_of_a_repaid_loser_is_no_arrears() {
    for has_duplicate in [false, true] {
        let mut town = Town::new(&[21, 0, 20]);
        let fork = town.heads[PAYER];
        lose_purchases(&mut town, 1, 20);
        repay(&mut town, PAYER, STALL, 20);
        if has_duplicate {
            let (duplicate, repayment) = (add_loser(&mut town, &fork, 20, 777), town.heads[PAYER]);
            discharge(&mut town, duplicate, repayment);
        }
        claim_missing_send(&mut town);
        let waiting = town.send(PAYER, STALL, 20);
        assert_eq!(town.lattice.status(town.at(&waiting)).verdict, Verdict::Waiting);
        assert_eq!(arrears(&town), 0);
    }
}

#[test]
fn of_two_waiting_sends_at_the_price_of_one_loser_only_the_retry_is_arrears() {
    let mut town = Town::new(&[20, 0, 20]);
    let loser = lose_purchases(&mut town, 1, 20)[0];
    claim_missing_send(&mut town);
    let retry = town.send(PAYER, STALL, 20);
    discharge(&mut town, loser, retry);
    town.send(PAYER, STALL, 20);
    assert_eq!(arrears(&town), 20);
}

/// Seed 91032558 of the deterministic simulation.
#[test]
fn a_stuck_send_from_before_the_fork_is_no_retry() {
    let mut town = Town::new(&[0, 0, 20]);
    claim_missing_send(&mut town);
    town.send(PAYER, STALL, 20);
    let loser = town.send(PAYER, STALL, 20);
    town.fork(PAYER, &loser, true);
    assert_eq!(arrears(&town), 20, "only the loser is due");
}

#[test]
fn a_later_purchase_that_bounces_reopens_no_repaid_loss() {
    let mut town = Town::new(&[7, 0, 2]);
    let repaid = lose_purchases(&mut town, 3, 2);
    (0..3).for_each(|_| repay(&mut town, PAYER, STALL, 2));
    let income = town.pay(NEIGHBOUR, PAYER, 2);
    let bounced = town.pay(PAYER, STALL, 2);
    town.fork(NEIGHBOUR, &income, true);
    town.anchor();
    for loser in &repaid {
        assert_eq!(owing(&town, loser), Owing { owed: 0, due: 0, repaid: 2 });
    }
    assert_eq!((owing(&town, &bounced), arrears(&town)), (Owing { owed: 2, due: 0, repaid: 0 }, 0));
}

#[test]
fn one_retry_that_bounces_reopens_one_loss() {
    let mut town = Town::new(&[5, 0, 0]);
    let losers = lose_purchases(&mut town, 3, 2);
    let retries = [(); 3].map(|()| town.pay(PAYER, STALL, 2));
    losers.iter().zip(retries).for_each(|(loser, retry)| discharge(&mut town, *loser, retry));
    town.anchor();
    assert_eq!(Vec::from_iter(losers.iter().map(|loser| owing(&town, loser).owed)), [0, 0, 2]);
}

#[test]
fn a_debt_is_booked_on_the_loser_that_has_no_retry() {
    let mut town = Town::new(&[100, 0, 0]);
    let fork = town.heads[PAYER];
    let retry = town.pay(PAYER, STALL, 30);
    town.anchor();
    let retried = add_loser(&mut town, &fork, 30, 777);
    discharge(&mut town, retried, retry);
    let unpaid = lose_purchases(&mut town, 1, 30)[0];
    assert_eq!([retried, unpaid].map(|loser| owing(&town, &loser).due), [0, 30]);
}

#[test]
fn a_rejected_payment_to_oneself_is_no_debt() {
    let mut town = Town::new(&[50, 0, 0]);
    let lost = town.pay(PAYER, PAYER, 50);
    town.fork(PAYER, &lost, true);
    let short = town.pay(PAYER, PAYER, 70);
    town.anchor();
    assert_eq!([lost, short].map(|send| owing(&town, &send)), [Owing::default(); 2]);
    assert_eq!(Debts::new(&town.lattice).liabilities(town.account(PAYER)), []);
    assert_eq!(arrears(&town), 0);
}

#[test]
fn a_winner_at_a_losers_price_settles_nothing_until_a_discharge_that_can_be_true_names_both() {
    let mut town = Town::new(&[100, 0, 0]);
    let earlier = town.pay(PAYER, STALL, 10);
    let losers = lose_purchases(&mut town, 2, 10);
    let [cheaper, elsewhere, retry] = [(STALL, 9), (NEIGHBOUR, 10), (STALL, 10)].map(|it| town.pay(PAYER, it.0, it.1));
    for winner in [earlier, cheaper, elsewhere] {
        discharge(&mut town, losers[0], winner);
    }
    assert_eq!(arrears(&town), 20);
    assert_eq!(Debts::new(&town.lattice).surely_lost(town.account(PAYER)).len(), 1);

    discharge(&mut town, losers[1], retry);
    discharge(&mut town, losers[0], retry);
    assert_eq!([0, 1].map(|index| owing(&town, &losers[index]).owed), [10, 0]);
}
