use kestrel_lattice::fixture::send;
use kestrel_lattice::town::Town;
use kestrel_lattice::{Block, Body, Checkpoint, Domain, Handover, Successor, Verdict};
use kestrel_proof::Flag;
use kestrel_wallet::advice::Facts;
use kestrel_wallet::history::{Advice, Entry, History, LostCents, Money, Stage};
use kestrel_wallet::provenance::Origin;
use kestrel_wallet::{Check, View};

use super::signing::order;
use super::{Wallet, claim_all, record, wallet};

const CONTEXT: Facts = Facts {
    caught_up: true,
    has_met_peer: true,
    is_closed: false,
    expects_finality: false,
    has_road: true,
    is_counted: true,
    may_have_claimed: false,
    may_have_refunded: false,
    equivocation: false,
    at_risk: 0,
    lacks_a_sale: false,
    has_lost_warnings: false,
    is_after_last_day: false,
    limit: 100,
};

/// Brings her history up to date, and returns its newest payment.
fn look(town: &Town, wallet: &mut Wallet, is_durable: bool) -> Entry {
    wallet.wait(town);
    let mut is_complete = false;
    while !is_complete {
        let listing = wallet.account.list(&town.lattice, 2);
        is_complete = listing.is_complete;
        wallet.owner.review_history(&wallet.account.view(&town.lattice, true), listing, is_durable);
    }
    *wallet.owner.history().entries().values().last().unwrap()
}

/// What her page would show if it were first opened after a restart.
fn money(town: &Town, account: usize, old: &Wallet) -> Money {
    let mut restarted = Wallet::start(town, account, old.log.clone());
    look(town, &mut restarted, true);
    restarted.owner.history().money()
}

#[test]
fn a_payment_to_the_owner_is_saved_only_once_it_is_on_her_own_disk() {
    let mut town = Town::new(&[0]);
    let mut stall = wallet(&town, 1);
    town.send(0, 1, 60);
    let state = look(&town, &mut stall, false).state;
    assert_eq!((state.stage(), CONTEXT.advise(&state, Origin::Clean, Check::Passed)), (Stage::Sending, Advice::Wait));
    let state = look(&town, &mut stall, true).state;
    assert_eq!((state.stage(), CONTEXT.advise(&state, Origin::Clean, Check::Passed)), (Stage::Saved, Advice::Accept));
    assert_eq!(stall.owner.history().money(), Money { unclaimed: 60, at_risk: 60, ..Money::default() });

    claim_all(&mut town, &mut stall);
    let state = look(&town, &mut stall, true).state;
    assert_eq!(state.stage(), Stage::Provisional);
    assert_eq!(stall.owner.history().money(), Money { balance: 60, provisional: 60, at_risk: 60, ..Money::default() });
    assert_eq!(Facts { at_risk: 101, ..CONTEXT }.advise(&state, Origin::Clean, Check::Passed), Advice::Risky);
    assert_eq!(Facts { caught_up: false, ..CONTEXT }.advise(&state, Origin::Clean, Check::Passed), Advice::Wait);
    assert_eq!(
        [Origin::Untraced, Origin::Flagged(Flag::Arrears)].map(|origin| CONTEXT.advise(&state, origin, Check::Passed)),
        [Advice::Risky; 2]
    );

    let version = stall.owner.history().version();
    look(&town, &mut stall, true);
    assert_eq!(stall.owner.history().version(), version);
}

#[test]
fn the_owners_payment_is_sending_until_a_witness_has_it() {
    let mut town = Town::new(&[60, 0]);
    let mut owner = wallet(&town, 1);
    let signed = owner.pay(&town, &order(&town, 1, 2, 60)).unwrap();
    record(&mut town, &mut owner, signed);
    assert_eq!(look(&town, &mut owner, true).state.stage(), Stage::Sending);
    let saved = owner.owner.saved_entry(&owner.view(&town), town.heads[1], town.heads[2].account).unwrap();
    record(&mut town, &mut owner, saved);
    assert_eq!(look(&town, &mut owner, true).state.stage(), Stage::Saved);
    assert_eq!(look(&town, &mut wallet(&town, 1), true).state.saved, None);
}

#[test]
fn a_fork_is_a_warning_and_losing_it_is_a_flip_that_counts_against_her_limit() {
    let mut town = Town::new(&[60, 0]);
    let mut stall = wallet(&town, 2);
    let paid = town.pay(1, 2, 60);
    assert_eq!(look(&town, &mut stall, true).flipped, 0);
    town.fork(1, &paid, false);
    let entry = look(&town, &mut stall, true);
    assert_eq!((CONTEXT.advise(&entry.state, Origin::Clean, Check::Passed), entry.flipped), (Advice::Risky, 0));
    town.fork(1, &paid, true);
    let entry = look(&town, &mut stall, true);
    assert_eq!(
        (CONTEXT.advise(&entry.state, Origin::Clean, Check::Passed), entry.flipped),
        (Advice::Refuse, stall.owner.history().version())
    );
    assert_eq!(stall.owner.history().money(), Money { lost: 60, at_risk: 60, ..Money::default() });

    town.anchor();
    for _ in 0..2 {
        look(&town, &mut stall, true);
        assert_eq!(
            stall.owner.history().money(),
            Money { lost: 60, lost_for_good: LostCents { known: 60, possible: 0 }, at_risk: 60, ..Money::default() }
        );
    }
    assert_eq!(money(&town, 2, &stall), stall.owner.history().money());
}

#[test]
fn a_loss_is_net_of_what_was_recovered() {
    let mut town = Town::new(&[1, 5000, 0]);
    let mut stall = wallet(&town, 3);
    let cent = town.pay(1, 2, 1);
    town.send(2, 3, 5001);
    claim_all(&mut town, &mut stall);
    town.fork(1, &cent, true);
    let expected = Money { balance: 5000, provisional: 5000, lost: 1, at_risk: 5001, ..Money::default() };
    assert_eq!(money(&town, 3, &stall), expected);
}

#[test]
fn a_payment_that_never_counted_cannot_use_up_her_limit() {
    let mut town = Town::new(&[5, 90, 0]);
    let mut stall = wallet(&town, 3);
    town.send(1, 3, 1_000_000);
    let from_a_cheat = town.send(2, 3, 90);
    town.fork(2, &from_a_cheat, false);
    claim_all(&mut town, &mut stall);
    assert_eq!(money(&town, 3, &stall), Money { balance: 5, provisional: 5, at_risk: 5, ..Money::default() });
    town.fork(2, &from_a_cheat, true);
    assert_eq!(money(&town, 3, &stall).at_risk, 5);
}

#[test]
fn a_restored_phone_lists_payments_in_the_order_of_its_own_chain() {
    let mut town = Town::new(&[0]);
    let grant = Block::after(&town.heads[0], send(town.heads[1].account, 60));
    town.sign(1, Body::Receive { source: town.fixture.network.id(&grant) });
    town.send(1, 0, 5);
    town.sign(0, grant.body);
    let mut stall = wallet(&town, 1);
    look(&town, &mut stall, true);
    let latest_first: Vec<u64> = stall.owner.history().before(History::END).map(|(_, entry)| entry.cents).collect();
    assert_eq!(latest_first, [5, 60]);
}

#[test]
fn a_history_that_is_begun_late_has_the_same_payments() {
    let mut town = Town::new(&[50, 50, 50]);
    let mut early = wallet(&town, 1);
    look(&town, &mut early, true);
    for cents in 1..5 {
        town.pay(2, 1, cents);
        town.pay(1, 3, cents);
        town.send(3, 2, cents);
    }
    town.anchor();
    let [unclaimed, own] = [(3, 1), (1, 2)].map(|(payer, payee)| town.send(payer, payee, 7));
    town.pay(2, 1, 8);
    town.fork(3, &unclaimed, true);
    town.fork(1, &own, true);
    let mut late = wallet(&town, 1);
    let payments = [&mut early, &mut late].map(|wallet| {
        look(&town, wallet, true);
        let (view, entries) = (wallet.view(&town), wallet.owner.history().entries());
        entries.iter().map(|(number, entry)| (view.id_of(*number), entry.turn, entry.state)).collect::<Vec<_>>()
    });
    assert_eq!((payments[0].len(), &payments[0]), (13, &payments[1]));
}

#[test]
fn after_a_new_ledger_key_final_payments_and_anchored_claims_are_looked_at_again() {
    let mut town = Town::new(&[60, 0, 5]);
    let mut stall = wallet(&town, 2);
    let (after, prev) = town.lattice.last_checkpoint();
    town.send(3, 2, 5);
    claim_all(&mut town, &mut stall);
    let (claim, paid) = (town.heads[2], town.send(1, 2, 60));
    claim_all(&mut town, &mut stall);
    town.anchor();
    claim_all(&mut town, &mut stall);
    assert_eq!(look(&town, &mut stall, true).state.stage(), Stage::Final);

    // The other side of the equivocation has a rival of the payment, and one of her first claim.
    town.fork(1, &paid, true);
    town.fork(2, &claim, true);
    let (network, key) = (&town.fixture.network, town.fixture.key(99));
    let successor = Successor { key: key.public(), after, repeats_to: after + 1 };
    let handover = Some(Box::new(Handover::sign(network, &town.keys[0], 1, successor)));
    let mut carrier = Checkpoint { handover, ..Checkpoint::sign(network, &key, after + 1, prev, Vec::new()) };
    carrier.signature = key.sign(Domain::Checkpoint, &carrier.hash(network));
    town.lattice.insert_checkpoint(&carrier);
    town.lattice.update();
    assert_eq!(look(&town, &mut stall, true).state.stage(), Stage::Rejected);
    stall.compare_again(&town);
    assert_eq!((claim_all(&mut town, &mut stall), town.lattice.balance(town.account(2))), (1, 5));
}

#[test]
fn a_payment_that_a_newer_leaf_has_passed_waits_for_finality_before_it_is_risky() {
    let mut town = Town::new(&[0]);
    let mut stall = wallet(&town, 1);
    town.send(0, 1, 60);
    let state = look(&town, &mut stall, true).state;
    let advise =
        |expects_finality| Facts { expects_finality, ..CONTEXT }.advise(&state, Origin::Clean, Check::Outdated);
    assert_eq!([true, false].map(advise), [Advice::Wait, Advice::Risky]);
}

#[test]
fn a_payment_that_may_have_been_claimed_before_is_not_accepted_even_when_it_is_final() {
    let mut town = Town::new(&[0]);
    let mut stall = wallet(&town, 1);
    let mut advice = |town: &Town| {
        let state = look(town, &mut stall, true).state;
        let just_started = Facts { may_have_claimed: true, ..CONTEXT };
        assert_eq!(just_started.advise(&state, Origin::Clean, Check::Passed), Advice::Wait);
        let checks =
            [Check::Unchecked, Check::Pending, Check::Delayed, Check::Outdated, Check::Failed, Check::MaybeClaimed];
        checks.map(|check| CONTEXT.advise(&state, Origin::Clean, check))
    };
    town.send(0, 1, 60);
    assert_eq!(
        advice(&town),
        [Advice::Accept, Advice::Wait, Advice::Wait, Advice::Risky, Advice::Risky, Advice::Risky]
    );
    town.anchor();
    assert_eq!(
        advice(&town),
        [Advice::Accept, Advice::Accept, Advice::Accept, Advice::Accept, Advice::Accept, Advice::Risky]
    );
}

#[test]
fn a_payment_to_the_owner_stays_saved_if_it_loses_while_her_disk_is_full() {
    let mut town = Town::new(&[60, 0]);
    let mut stall = wallet(&town, 2);
    let paid = town.send(1, 2, 60);
    assert_eq!(look(&town, &mut stall, true).state.saved, Some(true));
    town.fork(1, &paid, true);
    look(&town, &mut stall, false);
    let state = stall.owner.history().entries()[&0].state;
    assert_eq!((state.stage(), state.saved), (Stage::Rejected, Some(true)));
}

/// The payment loses a fork, and the winner loses in its turn when the ledger anchors the first block of the payment's branch.
#[test]
fn a_rejected_payment_that_waits_before_it_is_applied_has_flipped() {
    let mut town = Town::new(&[5, 60, 0]);
    let mut stall = wallet(&town, 3);
    let (network, payer) = (town.fixture.network.clone(), town.heads[1].account);
    let late = Block::after(&town.heads[2], send(payer, 60));
    let first = town.send(1, 2, 1);
    town.sign(1, Body::Receive { source: network.id(&late) });
    town.send(1, 3, 60);
    let entry = look(&town, &mut stall, true);
    assert_eq!((entry.state.status.verdict, entry.flipped), (Verdict::Waiting, 0));
    town.fork(1, &first, true);
    let lost = look(&town, &mut stall, true);
    assert_eq!((lost.state.status.verdict, lost.flipped), (Verdict::Lost, 0));

    let (number, prev) = town.lattice.last_checkpoint();
    town.lattice.insert_checkpoint(&Checkpoint::sign(&network, &town.fixture.ledger, number + 1, prev, vec![first]));
    town.lattice.update();
    let entry = look(&town, &mut stall, true);
    assert_eq!((entry.state.status.verdict, entry.flipped), (Verdict::Waiting, 0));
    town.sign(2, late.body);
    let entry = look(&town, &mut stall, true);
    assert_eq!((entry.state.status.verdict, entry.flipped), (Verdict::Applied, stall.owner.history().version()));
}
