//! What the agency owes stalls, its batches, and the grants that it can take back.

mod voided;

use std::collections::BTreeMap;

use kestrel_agency::Money;
use kestrel_agency::cash_out::{CashBook, Redemption, Withheld};
use kestrel_agency::ending::recallable;
use kestrel_agency::paid_ahead::NotDue;
use kestrel_lattice::debts::{Debts, WriteOff};
use kestrel_lattice::town::Town;
use kestrel_lattice::{BlockId, Body, Purpose};
use kestrel_lattice::{Checkpoint, Estates};
use kestrel_wallet::name_key::NameKey;
use kestrel_wallet::names::{NameIndex, NamedOrder};

fn sign(town: &mut Town, NamedOrder { name, order, .. }: NamedOrder) -> BlockId {
    let purpose = Some(Box::new(Purpose::Name(name.into())));
    town.sign(0, Body::Send { to: order.to, amount: order.amount, minute: order.minute, purpose, tag: None, due: None })
}

fn retire(town: &mut Town, redemption: &Redemption, tag: u32) -> BlockId {
    sign(town, redemption.retirement(&town.fixture.network, tag, 0))
}

/// The cents that are owed and redeemed, by a book that has followed the chain a block at a time.
fn totals(town: &Town, book: &mut CashBook) -> (u64, u64) {
    while !book.update(&town.lattice, 1) {}
    let money = Money::with_cash(&town.lattice, book);
    assert_eq!(money, Money::with_cash(&town.lattice, &CashBook::whole(&town.lattice)));
    let Money { issued, reserve, settled, provisional, unclaimed, forfeited, redeemed, owed } = money;
    assert_eq!(issued, reserve + settled + provisional + unclaimed + forfeited + redeemed);
    (owed, redeemed)
}

#[test]
fn only_what_a_final_payment_moved_is_owed() {
    let (mut town, mut book) = (Town::new(&[100, 100, 100, 100]), CashBook::default());
    town.pay(1, 0, 30);
    town.pay(2, 0, 150);
    let lost = town.pay(3, 0, 70);
    assert_eq!(totals(&town, &mut book), (0, 0));
    let rival = town.fork(3, &lost, true);
    town.sign(0, Body::Receive { source: rival });
    town.sign(0, Body::Receive { source: rival });
    town.anchor();
    let inherited = town.close(4, 0);
    town.sign(0, Body::Receive { source: inherited });
    town.anchor();
    assert_eq!(totals(&town, &mut book), (30 + 100 + 1, 0));

    for redemption in book.owed(&Withheld::new()) {
        retire(&mut town, &redemption, 7);
    }
    assert_eq!(totals(&town, &mut book), (0, 131));
    assert!(!book.batches()[0].is_final(&town.lattice));
    town.anchor();
    assert!(book.batches()[0].is_final(&town.lattice));
    let payout = book.payouts(&town.lattice, &book.batches()[0], &Withheld::new()).unwrap()[&town.heads[2].account];
    assert_eq!((payout.retired, payout.voided), (100, 0));
    assert_eq!(book.first_unfounded(&town.lattice), None);
}

#[test]
fn a_short_retirement_counts_only_as_far_as_it_was_funded() {
    let (mut town, mut book) = (Town::new(&[100, 100]), CashBook::default());
    let send = town.pay(1, 0, 10);
    town.sign(2, Body::send(send.account, 7.try_into().unwrap(), 0));
    town.anchor();
    let reserve = town.lattice.balance(town.account(0));
    retire(
        &mut town,
        &Redemption { send, amount: (reserve + 30).try_into().unwrap(), ordinal: send.seq, received: 0 },
        7,
    );
    assert_eq!(totals(&town, &mut book), (0, reserve));
    town.anchor();
    assert_eq!(totals(&town, &mut book), (0, reserve));
    assert_eq!(Money::with_cash(&town.lattice, &book).unclaimed, 7);
}

#[test]
fn a_restored_agency_that_forks_retires_each_payment_once_and_adds_to_no_earlier_batch() {
    let (mut town, mut book) = (Town::new(&[100, 100]), CashBook::default());
    let mut names = NameIndex::new(NameKey::of(&town.keys[0]));
    for (stall, cents) in [(1, 10), (1, 10), (2, 40)] {
        town.pay(stall, 0, cents);
    }
    town.anchor();
    totals(&town, &mut book);
    let (owed, backup) = (book.owed(&Withheld::new()), town.heads[0]);
    let paid = retire(&mut town, &owed[0], 1);
    town.anchor();

    town.heads[0] = backup;
    owed.iter().for_each(|redemption| _ = retire(&mut town, redemption, 2));
    town.heads[0] = paid;
    loop {
        names.update(&town.lattice, town.account(0));
        let Some(order) = names.next_lost(&town.lattice, &Default::default()) else { break };
        sign(&mut town, order);
    }
    town.anchor();
    assert_eq!(totals(&town, &mut book), (0, 60));
    assert_eq!(Vec::from_iter(book.batches().iter().map(|batch| batch.cents)), [10, 50]);
    assert_eq!(book.first_unfounded(&town.lattice), None);
}

#[test]
fn an_audit_finds_money_that_is_retired_twice_or_was_never_handed_in() {
    for (seq, cents) in [(0, 10), (0, 11), (1, 10)] {
        let mut town = Town::new(&[100]);
        town.pay(1, 0, 10);
        town.anchor();
        let real = CashBook::whole(&town.lattice).owed(&Withheld::new())[0];
        if (seq, cents) == (0, 10) {
            retire(&mut town, &real, 1);
        }
        let send = BlockId { seq: real.send.seq + seq, ..real.send };
        let wrong =
            retire(&mut town, &Redemption { send, ordinal: send.seq, amount: cents.try_into().unwrap(), ..real }, 2);
        town.anchor();
        assert_eq!(CashBook::whole(&town.lattice).first_unfounded(&town.lattice), Some(wrong.seq));
    }
}

#[test]
fn only_what_was_final_at_the_upgrade_may_have_been_paid_by_hand() {
    let mut town = Town::new(&[100, 100]);
    town.pay(1, 0, 10);
    let unclaimed = town.send(1, 0, 20);
    town.anchor();
    town.pay(2, 0, 30);
    town.lattice.update();
    let owed = |town: &Town| {
        let book = CashBook::whole(&town.lattice);
        BTreeMap::from_iter(
            book.owed(&Withheld::new()).iter().map(|it| (it.amount.cents(), it.may_be_settled(&town.lattice))),
        )
    };
    assert_eq!(owed(&town), [(10, false)].into());
    town.lattice.set_write_off(WriteOff::of(&town.lattice));
    town.pay(1, 0, 40);
    town.sign(0, Body::Receive { source: unclaimed });
    town.anchor();
    assert_eq!(owed(&town), [(10, true), (20, true), (30, false), (40, false)].into());
}

#[test]
fn a_grant_is_taken_back_only_from_an_account_that_nobody_uses() {
    let mut town = Town::new(&[0, 0, 0, 50]);
    for payee in 1..=4 {
        town.send(0, payee, 20);
    }
    town.send(4, 2, 5);
    town.anchor();
    town.send(0, 3, 20);
    assert_eq!(Vec::from_iter(recallable(&town.lattice, u64::MAX, 0)), [(town.heads[1].account, 20)]);
    assert!(recallable(&town.lattice, 0, 0).is_empty());
}

/// No repayment counts for a named send, so the agency's wallet would top it up until the reserve was empty.
#[test]
fn the_agencys_wallet_tops_up_no_named_send() {
    let mut town = Town::new(&[100]);
    town.pay(1, 0, 10);
    town.anchor();
    let owed = CashBook::whole(&town.lattice).owed(&Withheld::new())[0];
    let reserve = town.lattice.balance(town.account(0));
    let unnamed = town.send(0, 1, reserve + 5);
    let retirement = retire(&mut town, &owed, 1);
    town.anchor();
    assert_eq!(town.lattice.moved(town.at(&retirement)), 0);
    let liabilities = Debts::new(&town.lattice).liabilities(town.account(0));
    assert_eq!(Vec::from_iter(liabilities.iter().map(|it| (it.send, it.due))), [(unnamed, 5)]);
}

#[test]
fn a_grant_that_is_paid_ahead_is_not_taken_back_until_it_has_been_due_for_as_long_as_any_other() {
    let mut town = Town::new(&[0, 0, 50]);
    let [waiting, other] = [1, 2].map(|account| town.heads[account].account);
    town.sign(0, kestrel_lattice::fixture::mint(100));
    town.sign(0, kestrel_lattice::fixture::send(waiting, 30).with_due(Some(900)));
    town.send(0, 1, 20);
    town.send(0, 2, 20);
    town.anchor();
    let recalled =
        |before_minute: u64, today| Vec::from_iter(recallable(&town.lattice, 60 * before_minute, today).into_keys());
    assert_eq!([recalled(5000, 899), recalled(900, 2000)], [[other]; 2]);
    assert!(recalled(901, 2000).contains(&waiting));

    let not_due = |today| {
        let balances = kestrel_agency::ending::closing_balances(&town.lattice, today);
        balances.iter().find(|it| it.address == waiting).map(|it| (it.uncollected, it.not_due))
    };
    assert_eq!([not_due(899), not_due(900)], [Some((50, 30)), Some((50, 0))]);

    // A closing to the agency does take it, which the dry runs say.
    assert_eq!(NotDue::unclaimed_by(&town.lattice, town.account(1), 899), [NotDue { date: 900, cents: 30 }]);
    town.close(1, 0);
    let proposal = Estates::default().propose(&town.lattice, 10);
    let (heads, (number, prev)) = (proposal.heads(), town.lattice.last_checkpoint());
    for (block, posting) in proposal.into_blocks() {
        town.lattice.insert(&posting.id, &block, None);
    }
    town.lattice.insert_checkpoint(&Checkpoint::sign(
        &town.fixture.network,
        &town.fixture.ledger,
        number + 1,
        prev,
        heads,
    ));
    town.lattice.update();
    assert_eq!([899, 900].map(|today| NotDue::cents_forwarded_from(&town.lattice, town.account(1), today)), [30, 0]);
}
