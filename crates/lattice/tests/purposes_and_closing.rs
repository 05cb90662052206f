//! What a purpose and a `close` may say, and that the rule reads neither.

use std::collections::BTreeSet;

use kestrel_lattice::fixture::{Fixture, named_send, repayment, send};
use kestrel_lattice::town::Town;
use kestrel_lattice::{Block, Body, ClosingOrder, Hash, Inadmissible, Verdict, plain};

#[test]
fn a_hash_covers_the_purpose_and_the_heir() {
    let town = Town::new(&[50, 50]);
    let (payee, other) = (town.heads[1], town.heads[2]);
    let bodies = [
        send(payee.account, 5),
        repayment(payee.account, 5, payee),
        repayment(payee.account, 5, other),
        named_send(payee.account, 5, Hash::default()),
        named_send(payee.account, 5, Hash::MAX),
        town.fixture.close(payee.account, other.account),
        town.fixture.close(payee.account, town.heads[0].account),
    ];
    let ids = bodies.clone().map(|body| town.fixture.network.id(&Block::after(&payee, body)));
    assert_eq!(BTreeSet::from(ids).len(), bodies.len());
}

#[test]
fn only_the_agency_names_a_payment_and_only_a_send_repays() {
    let town = Town::new(&[50]);
    let admits = |who: usize, body| town.fixture.network.admits(&Block::after(&town.heads[who], body));
    let (grant, repaid) =
        (named_send(town.heads[1].account, 5, Hash::MAX), repayment(town.heads[0].account, 5, town.heads[1]));
    let mint = Body::Mint { amount: 5.try_into().unwrap(), purpose: repaid.purpose().map(Box::new) };
    assert_eq!(admits(0, grant.clone()), Ok(()));
    assert_eq!(admits(1, grant), Err(Inadmissible::NotAgency));
    assert_eq!(admits(1, repaid), Ok(()));
    assert_eq!(admits(0, mint), Err(Inadmissible::MintRepays));
}

#[test]
fn a_close_needs_the_agency_s_order_for_that_account_and_heir() {
    let town = Town::new(&[50, 50, 50]);
    let (network, [agency, owner, heir, thief]) = (&town.fixture.network, [0, 1, 2, 3].map(|n| town.heads[n].account));
    let admits = |who: usize, order| network.admits(&Block::after(&town.heads[who], Body::Close(Box::new(order))));
    let order = ClosingOrder::sign(network, &town.keys[0], owner, heir, 9);
    assert_eq!(admits(1, order), Ok(()));
    for (who, bad) in [
        (3, order),
        (1, ClosingOrder { heir: thief, ..order }),
        (1, ClosingOrder { last_checkpoint: 10, ..order }),
        (1, ClosingOrder::sign(network, &town.fixture.ledger, owner, heir, 9)),
        (1, ClosingOrder::sign(&Fixture::new(2).network, &town.keys[0], owner, heir, 9)),
        (1, ClosingOrder::sign(network, &town.keys[0], owner, owner, 9)),
        (0, ClosingOrder::sign(network, &town.keys[0], agency, heir, 9)),
    ] {
        assert_eq!(admits(who, bad), Err(Inadmissible::NotOrdered));
    }
}

#[test]
fn a_close_moves_nothing_and_beats_what_the_old_key_had_not_settled() {
    let mut town = Town::new(&[50, 0, 0]);
    let stolen = town.send(1, 3, 20);
    assert_eq!(town.lattice.heir(town.account(1)), None);
    let forwarded = town.close(1, 2);
    town.sign(2, Body::Receive { source: forwarded });

    let lattice = &town.lattice;
    assert_eq!(lattice.status(town.at(&stolen)).verdict, Verdict::Lost);
    assert_eq!([1, 2].map(|who| lattice.balance(town.account(who))), [0, 50]);
    assert_eq!(lattice.heir(town.account(1)), Some(town.account(2)));
    assert_eq!(Vec::from_iter(lattice.closed_accounts()), [town.account(1)]);
    assert_eq!([stolen, forwarded].map(|id| lattice.is_past_close(town.at(&id))), [false, true]);
    let (said, due) = plain::said_and_due(lattice);
    assert_eq!(said, due);
}
