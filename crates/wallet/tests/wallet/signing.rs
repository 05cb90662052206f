use kestrel_lattice::town::Town;
use kestrel_lattice::{BlockId, Body, Hash};
use kestrel_wallet::{Order, Refusal};

use super::{claim_all, record, wallet};

pub fn order(town: &Town, key: u8, payee: usize, cents: u64) -> Order {
    Order { request: Hash([key; 32]), to: town.heads[payee].account, amount: cents.try_into().unwrap(), minute: 0 }
}

#[test]
fn recovered_money_is_claimed_once_whatever_its_send_moves_later() {
    let mut town = Town::new(&[30, 50, 0]);
    let mut stall = wallet(&town, 3);
    let bad = town.pay(1, 2, 30);
    town.send(2, 3, 80);
    town.send(2, 3, 5);
    town.fork(1, &bad, true);
    assert_eq!(claim_all(&mut town, &mut stall), 1, "the second send recovered nothing");
    assert_eq!(town.lattice.balance(town.account(3)), 50);

    // The ledger chooses the first branch after all.
    let (number, prev) = town.lattice.last_checkpoint();
    let fixture = &town.fixture;
    let checkpoint = kestrel_lattice::Checkpoint::sign(&fixture.network, &fixture.ledger, number + 1, prev, vec![bad]);
    town.lattice.insert_checkpoint(&checkpoint);
    town.lattice.update();
    assert_eq!((claim_all(&mut town, &mut stall), town.lattice.balance(town.account(3))), (0, 80));
    let mut restored = wallet(&town, 3);
    assert_eq!(claim_all(&mut town, &mut restored), 0, "nor after its log is lost");
}

#[test]
fn a_known_cheats_money_is_claimed_only_once_it_is_final() {
    let mut town = Town::new(&[50, 0]);
    let mut stall = wallet(&town, 2);
    let paid = town.send(1, 2, 50);
    town.fork(1, &paid, false);
    assert_eq!(claim_all(&mut town, &mut stall), 0);
    town.anchor();
    assert_eq!(claim_all(&mut town, &mut stall), 1);
}

#[test]
fn a_waiting_receive_stops_nothing_and_a_waiting_send_stops_only_sends() {
    let mut town = Town::new(&[50, 50]);
    let mut owner = wallet(&town, 1);
    town.sign(1, Body::Receive { source: BlockId { seq: 9, ..town.heads[2] } });
    assert_eq!(owner.pay(&town, &order(&town, 1, 2, 51)), Err(Refusal::TooLittle { balance: 50 }));
    let entry = owner.pay(&town, &order(&town, 1, 2, 10)).unwrap();
    record(&mut town, &mut owner, entry);

    town.send(1, 2, 41);
    owner.compare_again(&town);
    assert_eq!(owner.pay(&town, &order(&town, 2, 2, 1)), Err(Refusal::Waiting));
    town.send(2, 1, 5);
    assert_eq!(claim_all(&mut town, &mut owner), 1);
}

#[test]
fn only_a_winning_payment_that_the_wallet_has_not_logged_can_be_repeated_by_a_retry() {
    let mut town = Town::new(&[50, 0, 0]);
    let mut owner = wallet(&town, 1);
    let entry = owner.pay(&town, &order(&town, 1, 2, 7)).unwrap();
    record(&mut town, &mut owner, entry);
    assert_eq!(owner.maybe_paid(&town, &order(&town, 2, 2, 7)), None);

    // Its disk was put back to here, and peers have returned two more.
    let [first, second] = [(); 2].map(|()| town.send(1, 2, 7));
    owner.compare_again(&town);
    let found = [(2, 7), (2, 8), (3, 7)].map(|(to, cents)| owner.maybe_paid(&town, &order(&town, 2, to, cents)));
    assert_eq!(found, [Some(second), None, None]);
    town.fork(1, &second, true);
    assert_eq!(owner.maybe_paid(&town, &order(&town, 2, 2, 7)), Some(first));
}
