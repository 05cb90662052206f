//! What the model leaves out: the figures that clients see, and the bounds on the work.

use kestrel_lattice::debts::{Debts, LiabilityKind, MOST_LOSERS, Owing, WriteOff};
use kestrel_lattice::fixture::send;
use kestrel_lattice::town::Town;
use kestrel_lattice::{Block, BlockId, Body, Verdict};

const CHEAT: usize = 1;
const VICTIM: usize = 2;
const STALL: usize = 3;

pub fn owing(town: &Town, send: &BlockId) -> Owing {
    Debts::new(&town.lattice).owing(town.at(send))
}

/// Signs a repayment of so much of the payer's first due debt, and its payee's receive.
pub fn repay(town: &mut Town, payer: usize, payee: usize, cents: u64) {
    let debt = Debts::new(&town.lattice).due(town.account(payer))[0];
    let source = town.sign(payer, debt.repayment(&town.lattice, cents.try_into().unwrap(), 0));
    town.sign(payee, Body::Receive { source });
    town.anchor();
}

#[test]
fn a_victim_s_short_send_becomes_due_as_far_as_the_victim_is_repaid() {
    let mut town = Town::new(&[31, 0, 0]);
    let loser = town.pay(CHEAT, VICTIM, 30);
    let short = town.pay(VICTIM, STALL, 25);
    town.fork(CHEAT, &loser, true);
    town.anchor();
    assert_eq!(owing(&town, &loser), Owing { owed: 30, due: 30, repaid: 0 });
    assert_eq!(owing(&town, &short), Owing { owed: 25, due: 0, repaid: 0 });

    repay(&mut town, CHEAT, VICTIM, 10);
    assert_eq!(owing(&town, &loser), Owing { owed: 20, due: 20, repaid: 10 });
    let [liability] = Debts::new(&town.lattice).liabilities(town.account(VICTIM))[..] else { panic!() };
    assert_eq!(
        (liability.send, liability.kind, liability.due, liability.optional),
        (short, LiabilityKind::Short, 10, 15)
    );

    repay(&mut town, VICTIM, STALL, 10);
    assert_eq!(owing(&town, &short), Owing { owed: 15, due: 0, repaid: 10 });
}

#[test]
fn a_repayment_that_bounces_leaves_the_send_owed() {
    let mut town = Town::new(&[30, 0, 0]);
    let loser = town.pay(CHEAT, VICTIM, 30);
    town.fork(CHEAT, &loser, true);
    town.pay(CHEAT, STALL, 25);
    repay(&mut town, CHEAT, VICTIM, 30);
    assert_eq!(owing(&town, &loser), Owing { owed: 26, due: 26, repaid: 4 });
}

#[test]
fn an_heir_owes_nothing_from_an_income_of_the_closed_account_until_it_is_final() {
    const HEIR: usize = 4;
    let mut town = Town::new(&[5, 0, 0, 9]);
    town.pay(VICTIM, STALL, 7);
    town.pay(CHEAT, VICTIM, 5);
    town.anchor_only([VICTIM]);
    town.close(VICTIM, HEIR);
    let due = |town: &Town| Debts::new(&town.lattice).arrears(town.account(HEIR));
    assert_eq!(due(&town), 0);
    town.anchor();
    assert_eq!(due(&town), 5);
}

#[test]
fn a_write_off_covers_earlier_rejections_and_no_later_fork_at_an_earlier_place() {
    let mut town = Town::new(&[31, 0, 9]);
    let loser = town.pay(CHEAT, VICTIM, 30);
    let short = town.pay(VICTIM, STALL, 25);
    town.fork(CHEAT, &loser, true);
    let settled = town.pay(STALL, CHEAT, 2);
    town.anchor();
    town.lattice.set_write_off(WriteOff::of(&town.lattice));
    assert_eq!([loser, short].map(|send| owing(&town, &send)), [Owing::default(); 2]);
    let arrears = |town: &Town| [CHEAT, VICTIM, STALL].map(|it| Debts::new(&town.lattice).arrears(town.account(it)));
    assert_eq!(arrears(&town), [0; 3]);

    town.fork(STALL, &settled, true);
    town.pay(VICTIM, CHEAT, 4);
    town.anchor();
    assert_eq!(arrears(&town), [0, 4, 1], "the old loss must excuse nothing");
}

#[test]
fn a_write_off_spares_an_unclaimed_loser_and_covers_a_claimed_one_after_it() {
    let mut town = Town::new(&[40, 0, 0]);
    let unclaimed = town.send(CHEAT, VICTIM, 30);
    let claimed = town.pay(CHEAT, STALL, 5);
    town.fork(CHEAT, &unclaimed, true);
    town.anchor();
    town.lattice.set_write_off(WriteOff::of(&town.lattice));
    town.sign(VICTIM, Body::Receive { source: unclaimed });
    town.anchor();
    assert_eq!([unclaimed, claimed].map(|send| owing(&town, &send).due), [30, 0]);

    town.lattice.set_write_off(WriteOff::of(&town.lattice));
    assert_eq!(owing(&town, &unclaimed).due, 0, "a signer that saw the claim may have made it good");
}

/// An earlier version paid the victim only what she had kept, and set the rest aside until the stall's claim came.
#[test]
fn a_write_off_spares_a_loss_that_an_earlier_version_set_aside() {
    let mut town = Town::new(&[31, 0, 0]);
    let loser = town.pay(CHEAT, VICTIM, 30);
    let unclaimed = town.send(VICTIM, STALL, 20);
    town.fork(CHEAT, &loser, true);
    town.anchor();
    town.lattice.set_write_off(WriteOff::of(&town.lattice));
    town.sign(STALL, Body::Receive { source: unclaimed });
    town.anchor();
    assert_eq!(owing(&town, &unclaimed).owed, 20, "nobody owes the stall");
    assert_eq!([loser, unclaimed].map(|send| owing(&town, &send).due), [20, 0]);

    repay(&mut town, CHEAT, VICTIM, 20);
    assert_eq!([loser, unclaimed].map(|send| owing(&town, &send).due), [0, 20]);
    repay(&mut town, VICTIM, STALL, 20);
    assert_eq!([loser, unclaimed].map(|send| owing(&town, &send)), [Owing { owed: 0, due: 0, repaid: 20 }; 2]);
}

/// The ledger cannot know that, since the agency's payment of a later export might be on its way. A person can.
#[test]
fn a_loss_that_became_final_after_the_last_export_is_a_debt_once_a_person_says_so() {
    let mut town = Town::new(&[31, 0, 0]);
    let loser = town.pay(CHEAT, VICTIM, 30);
    town.fork(CHEAT, &loser, true);
    town.anchor();
    town.lattice.set_write_off(WriteOff::of(&town.lattice));
    let (at, mut amended) = (town.lattice.find(&loser).unwrap(), town.lattice.write_off().clone());
    assert_eq!((owing(&town, &loser).owed, amended.cents_of(&town.lattice, at)), (0, 30));
    assert!(amended.reinstate(&town.lattice, at, 30));
    assert!(amended.replaces(town.lattice.write_off()) && !town.lattice.write_off().replaces(&amended));
    town.lattice.set_write_off(amended);
    assert_eq!(owing(&town, &loser).owed, 30, "nobody owes the victim");
}

#[test]
fn an_undecided_loss_is_no_debt_and_any_decision_outlasts_the_list_that_lacks_it() {
    let mut town = Town::new(&[31, 0, 0]);
    let losers = [town.pay(CHEAT, VICTIM, 20), town.pay(CHEAT, STALL, 10)];
    town.fork(CHEAT, &losers[0], true);
    town.anchor();
    let undecided = WriteOff::of(&town.lattice).undecided();
    assert_eq!(postcard::from_bytes(&postcard::to_stdvec(&undecided).unwrap()), Ok(undecided.clone()));
    town.lattice.set_write_off(undecided.clone());
    assert_eq!(losers.map(|send| (owing(&town, &send).due, undecided.is_undecided(&send))), [(0, true); 2]);

    let [made_good, owed] = [(losers[0], 0), (losers[1], 10)].map(|(send, cents)| {
        let mut amended = undecided.clone();
        assert!(amended.reinstate(&town.lattice, town.at(&send), cents) && amended.replaces(&undecided));
        amended
    });
    let both = made_good.join(&owed);
    assert!(both.replaces(&made_good) && both.replaces(&owed));
    town.lattice.set_write_off(both.clone());
    assert_eq!(losers.map(|send| (owing(&town, &send).due, both.is_undecided(&send))), [(0, false), (10, false)]);
}

/// These are the bytes of one send, of which 5 cents are spared and 7 were forfeited.
#[test]
fn a_write_off_that_an_earlier_version_signed_keeps_its_bytes_and_stays_decided() {
    let signed = [3, 1, 9, 9, 9, 9, 9, 9, 9, 9, 5, 7, 2, 0];
    let write_off: WriteOff = postcard::from_bytes(&signed).unwrap();
    let send = BlockId { hash: kestrel_lattice::Hash([9; 32]), ..BlockId::FIRST };
    assert_eq!((write_off.spared(&send, 30), write_off.is_undecided(&send)), (5, false));
    assert_eq!(postcard::to_stdvec(&write_off).unwrap(), signed);
    assert!(write_off.replaces(&write_off.clone().undecided()), "an agency that signs again undoes no decision");
}

#[test]
fn a_write_off_covers_a_claimed_loser_that_its_maker_lacks() {
    let mut town = Town::new(&[40, 0, 0]);
    let payment = Body::send(town.heads[VICTIM].account, 30.try_into().unwrap(), 0);
    let fork = town.heads[CHEAT];
    let loser = town.fixture.network.id(&kestrel_lattice::Block::after(&fork, payment.clone()));
    town.send(CHEAT, STALL, 1);
    town.anchor();
    town.sign(VICTIM, Body::Receive { source: loser });
    town.lattice.update();
    assert_eq!(WriteOff::of(&town.lattice).spared(&loser, 30), 30);
    town.anchor();
    town.lattice.set_write_off(WriteOff::of(&town.lattice));

    town.heads[CHEAT] = fork;
    assert_eq!(town.sign(CHEAT, payment), loser);
    town.anchor();
    assert_eq!(Debts::new(&town.lattice).arrears(town.account(CHEAT)), 0);
}

/// A node that lacks the source of an income states this figure to a light wallet, which may have seen that money.
#[test]
fn nothing_is_held_back_for_a_send_that_only_waits() {
    let mut town = Town::new(&[0, 10, 30]);
    let late = Block::after(&town.heads[STALL], send(town.heads[CHEAT].account, 30));
    town.sign(CHEAT, Body::Receive { source: town.fixture.network.id(&late) });
    town.pay(CHEAT, VICTIM, 30);
    let waiting = town.send(VICTIM, STALL, 35);
    assert_eq!(town.lattice.status(town.at(&waiting)).verdict, Verdict::Waiting);
    assert_eq!(Debts::new(&town.lattice).held_back(town.account(VICTIM)), 0);
}

#[test]
fn an_account_with_no_rejection_costs_no_read() {
    let mut town = Town::new(&[100, 0, 0]);
    (0..20).for_each(|_| _ = town.pay(CHEAT, VICTIM, 1));
    let debts = Debts::new(&town.lattice);
    assert!(!debts.is_in_arrears(town.account(CHEAT)) && debts.liabilities(town.account(CHEAT)).is_empty());
    assert_eq!(debts.reads(), 0);
}

/// A long losing trunk with a branch at every block is the worst case for reading each branch by itself.
#[test]
fn each_loser_is_read_once_and_too_many_are_not_read_at_all() {
    let mut town = Town::new(&[100, 0, 0]);
    let (mut trunk, payee, cheat) = (town.heads[CHEAT], town.heads[VICTIM].account, town.account(CHEAT));
    town.pay(CHEAT, STALL, 7);
    town.anchor();
    let mut grow = |town: &mut Town, pairs: u32| {
        for _ in 0..pairs {
            for block in [2, 1].map(|cents| Block::after(&trunk, send(payee, cents))) {
                trunk = town.fixture.network.id(&block);
                town.lattice.insert(&trunk, &block, None);
            }
        }
        town.lattice.update();
    };

    grow(&mut town, MOST_LOSERS / 2);
    let debts = Debts::new(&town.lattice);
    assert_eq!(debts.arrears(cheat), 3 * u64::from(MOST_LOSERS / 2));
    assert_eq!(debts.reads(), u64::from(MOST_LOSERS) + 1);

    grow(&mut town, 1);
    let debts = Debts::new(&town.lattice);
    assert!(debts.is_in_arrears(cheat));
    assert_eq!(debts.reads(), 0);
    assert_eq!(debts.unbounded().arrears(cheat), 3 * u64::from(MOST_LOSERS / 2 + 1));
}

#[test]
fn a_payee_who_waives_a_lost_send_keeps_the_grant_for_it() {
    let mut town = Town::new(&[50, 0]);
    let lost = town.send(1, 2, 30);
    town.heads[1] = town.fork(1, &lost, true);
    let (payee, face) = (town.heads[2].account, 30.try_into().unwrap());
    town.sign(0, kestrel_lattice::debts::GrantForSend { send: lost, face }.body(payee, face, 1));
    town.sign(2, kestrel_lattice::Body::waiver(payee, lost));
    town.anchor();
    let debts = Debts::new(&town.lattice);
    assert!(debts.is_waived(town.at(&lost)));
    assert_eq!(debts.returns(town.account(2)), []);
}
