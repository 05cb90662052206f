//! What a purpose and a `close` may say, and that the rule reads neither.

use std::collections::BTreeSet;

use kestrel_lattice::debts::Debts;
use kestrel_lattice::fixture::{Fixture, named_send, repayment, send, sends_with_optional_fields};
use kestrel_lattice::town::Town;
use kestrel_lattice::{Block, Body, ClosingOrder, Discharge, Hash, Inadmissible, Purpose, Verdict, plain};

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

#[test]
fn a_hash_and_the_stored_bytes_cover_each_optional_field() {
    let town = Town::new(&[50]);
    let (agency, payer) = (town.heads[0], town.heads[1]);
    let mut bodies = sends_with_optional_fields(payer.account, agency.account, agency);
    bodies.extend([send(agency.account, 1), send(payer.account, 1)]);
    let blocks = Vec::from_iter(bodies.into_iter().map(|body| Block::after(&payer, body)));
    for block in &blocks {
        assert_eq!(town.fixture.network.admits(block), Ok(()));
        assert_eq!(postcard::from_bytes::<Block>(&postcard::to_stdvec(block).unwrap()).as_ref(), Ok(block));
    }
    assert_eq!(BTreeSet::from_iter(blocks.iter().map(|block| town.fixture.network.id(block))).len(), blocks.len());
}

#[test]
fn a_waiver_and_a_due_date_are_admitted_only_where_they_mean_something() {
    let town = Town::new(&[50, 50]);
    let (payee, other) = (town.heads[1], town.heads[2]);
    let admits = |body| town.fixture.network.admits(&Block::after(&payee, body));
    for bad in [
        Body::waiver(payee.account, payee),
        Body::waiver(other.account, other),
        Body::waiver(payee.account, other).with_tag(Some(1)),
        send(payee.account, 2).with_purpose(Purpose::Waives(other)),
    ] {
        assert_eq!(admits(bad), Err(Inadmissible::Waiver));
    }
    assert_eq!(admits(repayment(other.account, 2, payee).with_due(Some(1))), Err(Inadmissible::DueRepayment));
    let mint = kestrel_lattice::fixture::mint(5).with_purpose(Purpose::Refunds(other));
    assert_eq!(town.fixture.network.admits(&Block::after(&town.heads[0], mint)), Err(Inadmissible::MintRepays));
}

#[test]
fn a_declaration_counts_for_the_account_whose_send_it_names_once_it_is_anchored() {
    let mut town = Town::new(&[50, 50]);
    let lost = town.send(1, 2, 5);
    town.sign(2, Body::waiver(town.heads[2].account, lost));
    let counts = |town: &Town| [1, 2].map(|who| town.lattice.declaration_count(town.account(who)));
    assert_eq!(counts(&town), [0, 0]);
    town.anchor();
    assert_eq!(counts(&town), [1, 0]);
}

#[test]
fn only_the_agency_rules_and_no_declaration_pays_anybody() {
    let town = Town::new(&[50, 50]);
    let (agency, payee, loser) = (town.heads[0], town.heads[1], town.heads[2]);
    let admits = |head, body| town.fixture.network.admits(&Block::after(&head, body));
    let (ruling, discharge) = (Purpose::Upholds(loser), Purpose::Discharges(Discharge { loser, retry: 1 }));
    assert_eq!(admits(agency, Body::declaration(agency.account, ruling)), Ok(()));
    assert_eq!(admits(payee, Body::declaration(payee.account, ruling)), Err(Inadmissible::Ruling));
    assert_eq!(admits(agency, Body::declaration(payee.account, ruling)), Err(Inadmissible::Ruling));
    assert_eq!(admits(payee, Body::declaration(payee.account, discharge)), Ok(()));
    assert_eq!(admits(payee, Body::declaration(loser.account, discharge)), Err(Inadmissible::Discharge));
}

#[test]
fn a_lost_refund_or_send_with_a_tag_or_due_date_is_owed_and_discharged_like_any_other() {
    for kind in 0..3 {
        let mut town = Town::new(&[50, 50]);
        let plain = send(town.heads[2].account, 5);
        let body = match kind {
            0 => plain.with_purpose(Purpose::Refunds(town.heads[2])),
            1 => plain.with_tag(Some(3)),
            _ => plain.with_due(Some(3)),
        };
        let loser = town.sign(1, body.clone());
        town.heads[1] = town.fork(1, &loser, true);
        let owed =
            |town: &Town| Debts::new(&town.lattice).lost(town.account(1)).iter().map(|debt| debt.cents).sum::<u64>();
        let retry = town.sign(1, body);
        assert_eq!(owed(&town), 5);
        town.sign(1, Body::discharge(Discharge { loser, retry: retry.seq }));
        assert_eq!(owed(&town), 0);
    }
}
