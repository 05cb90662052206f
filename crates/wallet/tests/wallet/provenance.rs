use kestrel_lattice::fixture::send;
use kestrel_lattice::town::Town;
use kestrel_lattice::{Block, BlockId, Body, Verdict};
use kestrel_proof::Flag;
use kestrel_wallet::provenance::{Funds, Horizon, Origin, Provenance};
use proptest::prelude::*;

fn trace(town: &Town, send: &BlockId, budget: u32) -> Funds {
    Provenance::new(&town.lattice, Horizon::Checkpoint, budget).of(town.at(send))
}

#[test]
fn a_cheats_money_is_recognised_after_any_number_of_hops_until_it_is_final() {
    let mut town = Town::new(&[50, 0, 0, 20, 0]);
    let first = town.pay(1, 2, 50);
    (0..300).for_each(|hop| _ = town.pay(2 + hop % 2, 3 - hop % 2, 50));
    town.pay(2, 4, 50);
    let [covered, mixed] = [15, 30].map(|cents| town.send(4, 5, cents));
    assert_eq!(trace(&town, &mixed, 10_000), Funds { settled: 5, clean: 30, ..Funds::none(Origin::Clean) });
    assert_eq!(trace(&town, &mixed, 100).origin, Origin::Clean, "with no cheat known, there is nothing to find");

    town.fork(1, &first, false);
    assert_eq!(trace(&town, &mixed, 100), Funds { settled: 5, clean: 5, ..Funds::none(Origin::Untraced) });
    assert_eq!(trace(&town, &covered, 100), Funds { settled: 15, clean: 15, ..Funds::none(Origin::Clean) });
    assert_eq!(
        trace(&town, &mixed, 10_000),
        Funds { settled: 5, clean: 5, ..Funds::none(Origin::Flagged(Flag::Arrears)) }
    );
    town.anchor_only([1]);
    assert_eq!(trace(&town, &mixed, 10_000).origin, Origin::Clean);
}

/// It wins in the end here, but he could still sign a rival of it.
#[test]
fn money_that_a_cheat_sent_before_he_forked_is_recognised_until_it_is_final() {
    let mut town = Town::new(&[60, 0, 0]);
    town.pay(1, 2, 50);
    let (later, honest) = (town.send(1, 3, 10), town.send(2, 3, 50));
    town.fork(1, &later, false);
    assert_eq!(trace(&town, &honest, 100).origin, Origin::Flagged(Flag::Arrears));
    town.anchor_only([1]);
    assert_eq!(trace(&town, &honest, 100).origin, Origin::Clean);
}

#[test]
fn a_cent_with_a_long_past_spoils_only_a_payment_that_needs_it() {
    let mut town = Town::new(&[1, 0, 50, 0, 0, 9]);
    let elsewhere = town.send(6, 0, 9);
    town.fork(6, &elsewhere, false);
    (0..200).for_each(|hop| _ = town.pay(1 + hop % 2, 2 - hop % 2, 1));
    town.pay(1, 4, 1);
    town.pay(3, 4, 50);
    let origins = [50, 1].map(|cents| town.send(4, 5, cents)).map(|send| trace(&town, &send, 100).origin);
    assert_eq!(origins, [Origin::Clean, Origin::Untraced]);
}

#[test]
fn a_mule_cannot_hide_a_cheats_money_by_having_its_receive_anchored_first() {
    let mut town = Town::new(&[50, 0, 0]);
    let withheld = Block::after(&town.heads[1], send(town.heads[2].account, 50));
    town.sign(2, Body::Receive { source: town.fixture.network.id(&withheld) });
    town.anchor();
    let source = town.sign(1, withheld.body);
    let paid = town.send(2, 3, 50);
    assert_eq!(trace(&town, &paid, 100), Funds { settled: 0, clean: 50, ..Funds::none(Origin::Clean) });
    town.fork(1, &source, false);
    assert_eq!(trace(&town, &paid, 100).origin, Origin::Flagged(Flag::Arrears));
}

/// Account 3 claims these payments of account 1 before they are signed, and is forced to anchor a send of 30 cents with
/// no money. Then the payments come, and 50 cents from account 2, who is a cheat.
fn town_with_lien(late: &[u64]) -> Town {
    let mut town = Town::new(&[100, 50, 0, 0]);
    let (mut prev, payee) = (town.heads[1], town.heads[3].account);
    for cents in late {
        prev = town.fixture.network.id(&Block::after(&prev, send(payee, *cents)));
        town.sign(3, Body::Receive { source: prev });
    }
    town.send(3, 0, 30);
    town.anchor();
    late.iter().for_each(|cents| _ = town.send(1, 3, *cents));
    let from_a_cheat = town.pay(2, 3, 50);
    town.fork(2, &from_a_cheat, false);
    town
}

#[test]
fn late_money_is_clean_only_as_far_as_it_gets_past_the_lien() {
    // Each of several late payments must cover the lien by itself.
    for (late, clean) in [(&[50][..], 20), (&[10, 40], 10), (&[45, 5], 15), (&[25, 25], 0)] {
        let mut town = town_with_lien(late);
        assert_eq!(town.lattice.balance(town.account(3)), 70);
        let paid = town.send(3, 4, 40);
        let funds = trace(&town, &paid, 100);
        assert_eq!((funds.clean, funds.origin), (clean, Origin::Flagged(Flag::Arrears)), "{late:?}");
    }
}

#[test]
fn the_lien_takes_clean_money_if_the_cheats_money_that_paid_it_flips() {
    let mut town = Town::new(&[30, 30, 0, 0]);
    let payee = town.heads[3].account;
    for payer in [1, 2] {
        let source = town.fixture.network.id(&Block::after(&town.heads[payer], send(payee, 30)));
        town.sign(3, Body::Receive { source });
    }
    town.send(3, 0, 30);
    town.anchor();
    let [from_a_cheat, _] = [1, 2].map(|payer| town.send(payer, 3, 30));
    let paid = town.send(3, 4, 30);
    town.fork(1, &from_a_cheat, false);
    let funds = trace(&town, &paid, 100);
    assert_eq!(
        (town.lattice.moved(town.at(&paid)), funds.clean, funds.origin),
        (30, 0, Origin::Flagged(Flag::Arrears))
    );
    town.fork(1, &from_a_cheat, true);
    assert_eq!(town.lattice.moved(town.at(&paid)), 0);
}

#[test]
fn clean_money_behind_a_send_that_a_cheat_can_make_wait_is_not_clean() {
    let mut town = Town::new(&[1, 0, 50, 0]);
    town.sign(2, Body::Receive { source: BlockId { seq: 99, ..town.heads[3] } });
    let cent = town.pay(1, 2, 1);
    town.send(2, 0, 1);
    town.pay(3, 2, 50);
    let paid = town.send(2, 4, 50);
    town.fork(1, &cent, false);
    assert_eq!(
        (town.lattice.moved(town.at(&paid)), trace(&town, &paid, 100).origin),
        (50, Origin::Flagged(Flag::Arrears))
    );
    town.fork(1, &cent, true);
    assert_eq!(town.lattice.status(town.at(&paid)).verdict, Verdict::Waiting);
}

#[test]
fn money_that_rests_on_a_block_without_its_signature_is_untraced() {
    let mut town = Town::new(&[50, 0, 0]);
    let unsigned = Block::after(&town.heads[1], send(town.heads[2].account, 50));
    town.heads[1] = town.fixture.network.id(&unsigned);
    town.lattice.insert(&town.heads[1], &unsigned, None);
    town.sign(2, Body::Receive { source: town.heads[1] });
    let paid = town.send(2, 3, 50);
    assert_eq!([0, 100].map(|budget| trace(&town, &paid, budget).origin), [Origin::Untraced; 2]);
    town.send(1, 0, 1);
    assert_eq!(trace(&town, &paid, 100).origin, Origin::Clean);
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(32))]

    /// The plain way is to play all payments forward, with those of the cheat moving nothing, nor any that follow a short one.
    #[test]
    fn clean_money_is_what_would_move_without_the_cheat(
        payments in prop::collection::vec((1..6usize, 1..6usize, 1..60u64), 1..60),
    ) {
        let mut clean = [0, 100, 40, 10, 0, 0];
        let mut town = Town::new(&clean[1..]);
        let mut was_short = [false; 6];
        let (first, mut expected) = (town.send(1, 0, 1), Vec::new());
        for (payer, payee, cents) in payments {
            let moved = if payer == 1 || was_short[payer] { 0 } else { cents.min(clean[payer]) };
            clean[payer] -= moved;
            clean[payee] += moved;
            let send = town.pay(payer, payee, cents);
            was_short[payer] |= moved < town.lattice.moved(town.at(&send));
            expected.push((send, moved));
        }
        town.fork(1, &first, false);
        let mut shared = Provenance::new(&town.lattice, Horizon::Checkpoint, 1000);
        for (send, moved) in expected.into_iter().rev() {
            let (funds, is_whole) = (shared.of(town.at(&send)), moved == town.lattice.moved(town.at(&send)));
            prop_assert_eq!((funds.clean, funds.origin), (moved, if is_whole { Origin::Clean } else { Origin::Flagged(Flag::Arrears) }));
            prop_assert_eq!(funds, trace(&town, &send, 1000));
        }
    }
}
