//! Compensation, on lattices that are built by hand. The wallets here pay what is due, as real ones do.

mod returns;
mod written_off;

use kestrel_agency::compensation::{Mandate, Plan, Terms};
use kestrel_agency::{CapSearch, Forfeit, LossSearch};
use kestrel_lattice::debts::{Debt, Debts, GrantForSend, WriteOff, up_to};
use kestrel_lattice::fixture::{mint, send};
use kestrel_lattice::town::Town;
use kestrel_lattice::{Block, BlockId, Body, Estates, LocalBody, Purpose};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

const AGENCY: usize = 0;
const CHEAT: usize = 1;

/// The cheat has 100 and account 3 has 50. The cheat pays account 2 the 100, which is anchored, and is about to sign again.
pub fn town() -> Town {
    let mut town = Town::new(&[100, 0, 50, 0, 0, 0]);
    spend_for_good(&mut town, CHEAT, 2, 100);
    town
}

/// Has a payment anchored, so that whatever its payer signs next is a rival that has lost.
fn spend_for_good(town: &mut Town, payer: usize, payee: usize, cents: u64) {
    let before = town.heads[payer];
    town.pay(payer, payee, cents);
    town.anchor();
    town.heads[payer] = before;
}

/// Signs one more rival, and its claim.
fn pay_again(town: &mut Town, payer: usize, payee: usize, cents: u64) -> BlockId {
    let fork = town.heads[payer];
    let loser = town.pay(payer, payee, cents);
    town.heads[payer] = fork;
    loser
}

/// Adds a block that a later signature or checkpoint will cover, which is much quicker than signing it.
fn append(town: &mut Town, account: usize, body: Body) -> BlockId {
    let block = Block::after(&town.heads[account], body);
    town.heads[account] = town.fixture.network.id(&block);
    town.lattice.insert(&town.heads[account], &block, None);
    town.heads[account]
}

fn plan(town: &Town, terms: &Terms) -> Plan {
    let mut search = CapSearch::start(&town.lattice);
    while !search.step(&town.lattice, 1 + town.lattice.len() as usize / 1000) {}
    Plan::of(&town.lattice, &search.finish(), terms)
}

/// Pays a plan one payment at a time, planning again after each as if the agency had crashed. Returns the cents.
fn pay_plan(town: &mut Town, terms: &Terms) -> u64 {
    let whole = plan(town, terms);
    for payment in &whole.payments {
        assert_eq!(plan(town, terms).payments.first(), Some(payment));
        town.sign(AGENCY, payment.clone());
    }
    assert_eq!(plan(town, terms).payments, []);
    whole.total()
}

fn compensate(town: &mut Town, cheats: &[usize]) -> u64 {
    town.anchor();
    for cheat in cheats {
        town.close(*cheat, AGENCY);
    }
    let cents = pay_plan(town, &Terms::default());
    run_wallets(town, &[]);
    cents
}

fn approving(sends: impl IntoIterator<Item = BlockId>) -> Terms {
    Terms { approved: sends.into_iter().collect(), ..Terms::default() }
}

/// The ledger forwards, and every open wallet that is not `away` claims and repays, until nothing more happens.
fn run_wallets(town: &mut Town, away: &[usize]) {
    let mut blocks = 0;
    while blocks < town.lattice.len() {
        blocks = town.lattice.len();
        town.anchor();
        for (block, posting) in Estates::default().propose(&town.lattice, usize::MAX).into_blocks() {
            town.lattice.insert(&posting.id, &block, None);
        }
        town.anchor();
        for number in (0..town.heads.len()).filter(|number| !away.contains(number)) {
            let (account, lattice) = (town.account(number), &town.lattice);
            if lattice.heir(account).is_some() {
                continue;
            }
            let is_hers = |at: &_| matches!(lattice.fields(*at).body, LocalBody::Send { to, .. } if to == account);
            let income = lattice
                .unclaimed_sends()
                .filter(is_hers)
                .filter(|at| lattice.is_anchored(*at) && lattice.moved(*at) > 0);
            for source in Vec::from_iter(income.map(|at| lattice.id(at))) {
                append(town, number, Body::Receive { source });
            }
            town.lattice.update();
            if number != AGENCY {
                for debt in up_to(town.lattice.balance(account), Debts::new(&town.lattice).due(account)) {
                    append(town, number, debt.repayment(&town.lattice, debt.cents.try_into().unwrap(), 0));
                }
                town.lattice.update();
                let balance = town.lattice.balance(account);
                if let Some(debt) = Debts::new(&town.lattice).returns(account).into_iter().find(|debt| debt.due > 0)
                    && balance > 0
                {
                    let purpose = Purpose::Repays { send: debt.send, face: debt.face };
                    append(town, number, send(debt.to, debt.due.min(balance)).with_purpose(purpose));
                    town.lattice.update();
                }
            }
        }
    }
}

fn balances<const N: usize>(town: &Town, accounts: [usize; N]) -> [u64; N] {
    accounts.map(|account| town.lattice.final_balance(town.account(account)))
}

fn debtors(town: &Town) -> Vec<usize> {
    let debtors = LossSearch::whole(&town.lattice).debtors;
    (0..town.heads.len()).filter(|number| debtors.iter().any(|it| it.account == town.heads[*number].account)).collect()
}

/// The payer claims a send of the funder's that is not signed yet. Returns that send's body.
fn claim_early(town: &mut Town, payer: usize, funder: usize, cents: u64) -> Body {
    let late = Block::after(&town.heads[funder], send(town.heads[payer].account, cents));
    town.sign(payer, Body::Receive { source: town.fixture.network.id(&late) });
    late.body
}

#[test]
fn nothing_is_paid_for_an_open_account_and_then_the_money_reaches_the_last_bearer() {
    let mut town = town();
    town.pay(CHEAT, 4, 100);
    town.pay(4, 5, 70);
    town.pay(5, 6, 70);
    town.pay(6, 5, 10);
    town.anchor();
    assert_eq!((plan(&town, &Terms::default()).total(), debtors(&town)), (0, vec![CHEAT]));
    assert_eq!(compensate(&mut town, &[CHEAT]), 100);
    assert_eq!((balances(&town, [4, 5, 6]), debtors(&town)), ([30, 10, 60], vec![]));
    assert!(LossSearch::whole(&town.lattice).rejected.iter().all(|loss| loss.owing.owed == 0));
}

#[test]
fn a_payment_that_mixed_good_money_with_bad_is_topped_up_and_no_more() {
    let mut town = town();
    town.pay(CHEAT, 3, 100);
    town.pay(3, 2, 20);
    town.pay(3, 4, 120);
    assert_eq!(compensate(&mut town, &[CHEAT]), 100);
    assert_eq!(balances(&town, [2, 3, 4]), [120, 10, 120]);
}

#[test]
fn a_victim_who_had_spent_the_bad_money_in_a_cut_off_valley_passes_her_compensation_on() {
    let mut town = town();
    town.pay(CHEAT, 4, 100);
    town.anchor();
    town.close(CHEAT, AGENCY);
    pay_plan(&mut town, &Terms::default());
    town.anchor();
    town.send(4, 5, 70);
    assert_eq!(compensate(&mut town, &[]), 0);
    assert_eq!(balances(&town, [4, 5]), [30, 70]);
}

#[test]
fn a_cascade_of_ten_thousand_payments_is_made_good_by_one() {
    const HANDS: usize = 50;
    let mut town = Town::new(&[&[2500][..], &[0; 2 + 4 * HANDS]].concat());
    town.sign(AGENCY, mint(2500));
    spend_for_good(&mut town, CHEAT, 2, 2500);
    town.pay(CHEAT, 3, 2500);
    let hand = |layer: usize, index: usize| 4 + layer * HANDS + index % HANDS;
    for (layer, coin) in (0..4).flat_map(|layer| (0..2500).map(move |coin| (layer, coin))) {
        let payer = if layer == 0 { 3 } else { hand(layer - 1, coin / HANDS) };
        let payment = send(town.heads[hand(layer, coin)].account, 1);
        let source = append(&mut town, payer, payment);
        append(&mut town, hand(layer, coin), Body::Receive { source });
    }
    assert_eq!(compensate(&mut town, &[CHEAT]), 2500);
    let losses = LossSearch::whole(&town.lattice).rejected;
    assert_eq!((losses.len(), losses.iter().filter(|loss| loss.owing.owed > 0).count()), (10_001, 0));
    assert!((0..HANDS).all(|index| balances(&town, [hand(2, index), hand(3, index)]) == [0, 50]));
}

#[test]
fn compensation_stops_at_somebody_who_is_away_until_that_account_is_closed_too() {
    let mut town = town();
    town.pay(CHEAT, 4, 100);
    town.pay(4, 5, 70);
    town.anchor();
    town.close(CHEAT, AGENCY);
    pay_plan(&mut town, &Terms::default());
    run_wallets(&mut town, &[4]);
    assert_eq!((debtors(&town), balances(&town, [5])), (vec![4], [0]));

    town.close(4, AGENCY);
    run_wallets(&mut town, &[]);
    assert_eq!(plan(&town, &Terms::default()).cost, 0, "it is paid from what the agency has inherited");
    assert_eq!((compensate(&mut town, &[]), balances(&town, [5]), debtors(&town)), (70, [70], vec![]));
}

#[test]
fn the_cap_is_shared_equally_so_that_an_accomplice_cannot_crowd_a_victim_out() {
    let mut town = town();
    for (payee, cents) in
        [(4, 10), (5, 80), (6, 1_000_000), (CHEAT, 30)].into_iter().chain((81..100).map(|cents| (6, cents)))
    {
        pay_again(&mut town, CHEAT, payee, cents);
    }
    compensate(&mut town, &[CHEAT]);
    assert_eq!(balances(&town, [4, 5, 6]), [10, 45, 45]);
}

#[test]
fn a_later_victim_gets_what_is_left_of_the_cap_and_the_rest_by_an_approval() {
    let mut town = town();
    let fork = town.heads[CHEAT];
    town.pay(CHEAT, 4, 70);
    compensate(&mut town, &[CHEAT]);
    town.heads[CHEAT] = fork;
    let late = town.pay(CHEAT, 5, 80);
    assert_eq!(compensate(&mut town, &[]), 30);
    assert_eq!([(); 2].map(|()| pay_plan(&mut town, &approving([late]))), [50, 0]);
    assert_eq!(plan(&town, &Terms::default()).spent, 150);
}

#[test]
fn what_the_agency_inherits_is_paid_on_top_of_the_cap_and_outside_the_budget() {
    let mut town = town();
    pay_again(&mut town, CHEAT, 4, 100);
    pay_again(&mut town, CHEAT, 5, 100);
    town.send(3, CHEAT, 40);
    town.anchor();
    town.close(CHEAT, AGENCY);
    run_wallets(&mut town, &[]);
    let within = |budget| plan(&town, &Terms { budget: Some(budget), ..Terms::default() });
    assert_eq!((within(99).total(), within(99).is_over_budget(), within(100).is_over_budget()), (140, true, false));
}

#[test]
fn a_thiefs_purchase_is_paid_only_by_an_approval_and_only_once() {
    let mut town = Town::new(&[100, 0, 0]);
    let purchase = town.pay(1, 3, 60);
    town.close(1, 2);
    assert_eq!((compensate(&mut town, &[]), debtors(&town)), (0, vec![1]));
    assert_eq!(LossSearch::whole(&town.lattice).double_spends, [], "the stolen key has signed only once");
    assert_eq!([(); 2].map(|()| pay_plan(&mut town, &approving([purchase]))), [60, 0]);
    run_wallets(&mut town, &[]);
    assert_eq!((balances(&town, [2, 3]), debtors(&town)), ([100, 60], vec![]));
}

#[test]
fn money_that_is_inherited_through_an_heir_pays_her_debts_and_then_the_first_account_s() {
    let (heir, stall) = (3, 4);
    let mut town = Town::new(&[1, 0, 50, 0, 0, 0]);
    let before = [town.heads[CHEAT], town.heads[heir]];
    town.close(CHEAT, heir);
    town.close(heir, AGENCY);
    run_wallets(&mut town, &[]);
    [town.heads[CHEAT], town.heads[heir]] = before;
    town.pay(CHEAT, stall, 45);
    town.pay(heir, 5, 10);
    assert_eq!(compensate(&mut town, &[]), 10 + 41 + 1, "all that came, and the first account's cap");
    assert_eq!(balances(&town, [stall, 5]), [42, 10]);
    assert_eq!(plan(&town, &Terms::default()).spent, 1);
}

#[test]
fn an_heir_who_pays_while_the_agency_approves_does_not_pay_the_stall_twice() {
    let mut town = Town::new(&[100, 0, 0]);
    let purchase = town.pay(1, 3, 60);
    town.close(1, 2);
    run_wallets(&mut town, &[]);
    let [debt] = Debts::new(&town.lattice).lost(town.account(1))[..] else { panic!("one send has lost") };
    let tapped = debt.repayment(&town.lattice, debt.face, 0);
    assert_eq!(pay_plan(&mut town, &approving([purchase])), 60);
    town.sign(2, tapped);
    run_wallets(&mut town, &[]);
    assert_eq!((balances(&town, [2, 3]), debtors(&town)), ([100, 60], vec![]));
    assert_eq!(plan(&town, &approving([purchase])).total(), 0);
}

/// What a stall ends with, if an earlier version has made its loss of 100 good with a plain send.
fn balance_after_an_upgrade(was_final: bool) -> u64 {
    let mut town = town();
    pay_again(&mut town, CHEAT, 4, 100);
    if was_final {
        town.anchor();
    }
    town.pay(AGENCY, 4, 100);
    town.lattice.set_write_off(WriteOff::of(&town.lattice));
    compensate(&mut town, &[CHEAT]);
    balances(&town, [4])[0]
}

#[test]
fn a_loss_that_an_earlier_version_listed_is_not_paid_again() {
    assert_eq!(balance_after_an_upgrade(true), 100);
}

/// Its blocks are those of a grant that has nothing to do with the loss. See journal/upgrade-write-off.md.
#[test]
fn a_loss_that_was_paid_by_hand_before_it_was_final_is_not_paid_again() {
    assert_eq!(balance_after_an_upgrade(false), 100, "the stall is paid twice");
}

fn upgrade(town: &mut Town) {
    town.anchor();
    town.lattice.set_write_off(WriteOff::of(&town.lattice));
}

/// Bad money goes from hand to hand, and also in circles. Account 7 is cut off. Returns what each account believes that it has.
fn pass_bad_money_on(seed: u64, has_grants: bool) -> (Town, [u64; 8]) {
    let (mut town, mut random) = (Town::new(&[100, 0, 3, 0, 0, 0, 0]), ChaCha8Rng::seed_from_u64(seed));
    spend_for_good(&mut town, CHEAT, 2, 100);
    town.pay(CHEAT, 3, 60);
    town.pay(CHEAT, 4, 40);
    let mut believed = [0, 0, 100, 63, 40, 0, 0, 0];
    for _ in 0..12 {
        let (payer, payee) = (random.random_range(3..7), random.random_range(3..8));
        let cents = random.random_range(0..=believed[payer]);
        if cents > 0 && payer != payee {
            _ = if payee == 7 { town.send(payer, payee, cents) } else { town.pay(payer, payee, cents) };
            (believed[payer], believed[payee]) = (believed[payer] - cents, believed[payee] + cents);
        } else if has_grants {
            town.pay(AGENCY, payer, 5);
            believed[payer] += 5;
        }
    }
    (town, believed)
}

/// The earlier version pays all but account 7 what they kept.
#[test]
fn what_an_earlier_version_set_aside_is_paid_once() {
    for seed in 0..200 {
        let (mut town, believed) = pass_bad_money_on(seed, false);
        town.anchor();
        let mut paid = 0;
        for victim in [3, 4, 5, 6] {
            let kept = believed[victim] - balances(&town, [victim])[0];
            if kept > 0 {
                town.pay(AGENCY, victim, kept);
                paid += kept;
            }
        }
        upgrade(&mut town);
        assert!(debtors(&town).iter().all(|debtor| *debtor == CHEAT), "seed {seed}");
        assert_eq!(paid + compensate(&mut town, &[CHEAT]), 100, "seed {seed}");
        assert_eq!(balances(&town, [3, 4, 5, 6, 7]), believed[3..], "seed {seed}");
    }
}

/// The export lists the victim's whole loss until her send arrives. Only a payment in that time can be for the stall's part.
#[test]
fn a_victim_who_was_paid_the_stall_s_part_before_the_upgrade_passes_it_on() {
    for (is_early, is_claimed) in [(true, true), (true, false), (false, true), (false, false)] {
        let mut town = town();
        town.pay(CHEAT, 4, 30);
        town.anchor();
        let early = is_early.then(|| town.send(AGENCY, 4, 30));
        town.send(4, 5, 20);
        let source = early.unwrap_or_else(|| town.send(AGENCY, 4, 30));
        if is_claimed {
            town.sign(4, Body::Receive { source });
        }
        upgrade(&mut town);
        let wanted = if is_early { (0, [10, 20]) } else { (20, [30, 20]) };
        assert_eq!((compensate(&mut town, &[CHEAT]), balances(&town, [4, 5])), wanted);
    }
}

fn compensation_after_a_grant_before_her_late_send(grant: u64) -> u64 {
    let mut town = town();
    town.pay(CHEAT, 4, 30);
    town.anchor();
    town.send(AGENCY, 4, grant);
    town.send(4, 5, 20);
    upgrade(&mut town);
    compensate(&mut town, &[CHEAT])
}

#[test]
fn a_grant_that_is_larger_than_her_loss_is_not_taken_for_its_compensation() {
    assert_eq!(compensation_after_a_grant_before_her_late_send(31), 20);
}

#[test]
fn a_victim_who_paid_the_missing_money_by_hand_before_the_upgrade_keeps_her_repayment() {
    assert_eq!(balances_after_a_repeated_send(), [20, 20]);
}

fn balances_after_a_repeated_send() -> [u64; 2] {
    let mut town = town();
    town.pay(CHEAT, 4, 30);
    town.send(4, 5, 20);
    town.pay(3, 4, 20);
    town.send(4, 5, 20);
    upgrade(&mut town);
    assert_eq!(compensate(&mut town, &[CHEAT]), 20);
    balances(&town, [4, 5])
}

/// An earlier version paid a forfeit to the last payee even with no claim, but only once the money had come.
#[test]
fn a_forfeit_is_paid_once_whether_its_money_comes_before_or_after_the_upgrade() {
    for comes_before in [true, false] {
        let mut town = town();
        let late = claim_early(&mut town, 4, 3, 50);
        town.pay(4, 5, 40);
        town.send(5, 6, 15);
        town.anchor();
        if comes_before {
            town.sign(3, late);
            town.pay(AGENCY, 5, 25);
            town.send(AGENCY, 6, 15);
            upgrade(&mut town);
        } else {
            upgrade(&mut town);
            town.sign(3, late);
        }
        compensate(&mut town, &[]);
        assert_eq!(balances(&town, [4, 5, 6]), [10, 25, 15], "{comes_before}");
    }
}

#[test]
fn a_loss_that_was_set_aside_is_paid_though_the_ledger_lacked_the_loser_at_the_upgrade() {
    let mut town = town();
    let loser = claim_early(&mut town, 4, CHEAT, 30);
    town.send(4, 5, 20);
    town.pay(AGENCY, 4, 10);
    upgrade(&mut town);
    town.sign(CHEAT, loser);
    assert_eq!((compensate(&mut town, &[CHEAT]), balances(&town, [4, 5])), (20, [10, 20]));
}

fn compensation_for_a_send_that_was_missing_at_the_upgrade(has_later_grant: bool) -> u64 {
    let mut town = Town::new(&[100, 0]);
    let missing = claim_early(&mut town, 2, CHEAT, 30);
    if has_later_grant {
        town.pay(AGENCY, 2, 50);
    }
    upgrade(&mut town);
    let loser = town.sign(CHEAT, missing);
    town.fork(CHEAT, &loser, true);
    compensate(&mut town, &[CHEAT])
}

#[test]
fn a_send_that_was_missing_at_the_upgrade_and_then_loses_is_paid() {
    assert_eq!(compensation_for_a_send_that_was_missing_at_the_upgrade(false), 30);
}

#[test]
fn a_retry_is_not_compensated() {
    let mut town = town();
    let retry = Body::send(town.heads[2].account, 100.try_into().unwrap(), 1);
    let source = town.sign(CHEAT, retry);
    town.sign(2, Body::Receive { source });
    assert_eq!(compensate(&mut town, &[CHEAT]), 0);
}

#[test]
fn a_friend_who_pays_the_cheat_back_again_and_again_does_not_raise_the_cap() {
    let mut town = Town::new(&[100, 500, 0]);
    for _ in 0..5 {
        town.pay(CHEAT, 2, 100);
        town.pay(2, CHEAT, 100);
    }
    spend_for_good(&mut town, CHEAT, 2, 100);
    for cents in [100, 99, 98] {
        pay_again(&mut town, CHEAT, 3, cents);
    }
    assert_eq!(compensate(&mut town, &[CHEAT]), 100);
}

#[test]
fn a_history_of_over_two_million_blocks_does_not_lower_the_cap() {
    let mut town = Town::new(&[0, 500, 0, 0]);
    for (payer, payee) in [(2, 3), (3, 2)].repeat(550_000) {
        let to = town.heads[payee].account;
        let source = append(&mut town, payer, send(to, 500));
        append(&mut town, payee, Body::Receive { source });
    }
    town.pay(2, CHEAT, 100);
    spend_for_good(&mut town, CHEAT, 3, 100);
    town.pay(CHEAT, 4, 100);
    town.close(CHEAT, AGENCY);
    assert_eq!(plan(&town, &Terms::default()).total(), 100);
}

#[test]
fn a_ring_that_passes_one_sum_around_through_mules_has_one_cap() {
    // Cheats 1, 3 and 5 each hold all the money in turn, with 2 and 4 between them, and each "pays" it to 7 too.
    let mut town = Town::new(&[100, 0, 10, 0, 0, 0, 0]);
    for (cheat, cents) in [(1, 100), (3, 110), (5, 110)] {
        spend_for_good(&mut town, cheat, cheat + 1, cents);
        town.pay(cheat, 7, cents);
        town.pay(cheat + 1, cheat + 2, cents);
    }
    town.anchor();
    let paid = [5, 3, 1].map(|cheat| {
        town.close(cheat, AGENCY);
        pay_plan(&mut town, &Terms::default())
    });
    assert_eq!(paid, [0, 10, 100]);
}

#[test]
fn wages_from_an_owner_who_has_forked_and_repaid_count_towards_the_cap() {
    let mut town = Town::new(&[0, 500, 0, 0]);
    spend_for_good(&mut town, 2, CHEAT, 100);
    town.pay(2, 3, 7);
    town.heads[2] = town.lattice.id(town.lattice.winners(town.account(2)).last().unwrap());
    run_wallets(&mut town, &[]);
    spend_for_good(&mut town, CHEAT, 3, 100);
    town.pay(CHEAT, 4, 100);
    assert_eq!(compensate(&mut town, &[CHEAT]), 100);
}

#[test]
fn a_payment_that_two_cheats_made_fall_short_is_topped_up_as_each_is_paid_for() {
    let mut town = Town::new(&[10, 40, 0, 0, 0]);
    for (cheat, cents) in [(1, 10), (2, 40)] {
        spend_for_good(&mut town, cheat, 5, cents);
        town.pay(cheat, 3, cents);
        town.close(cheat, AGENCY);
    }
    town.pay(3, 4, 50);
    for (cheat, stall_has) in [(2, 40), (1, 50)] {
        let terms = Terms { account: Some(town.heads[cheat].account), ..Terms::default() };
        pay_plan(&mut town, &terms);
        run_wallets(&mut town, &[]);
        assert_eq!(balances(&town, [3, 4]), [0, stall_has]);
    }
}

#[test]
fn a_forfeit_is_paid_once_it_is_final_and_its_payee_passes_it_on() {
    let mut town = Town::new(&[0, 0, 50, 0, 0, 0]);
    let late = claim_early(&mut town, 4, 3, 50);
    let forced = town.pay(4, 5, 40);
    town.pay(5, 6, 15);
    town.anchor();
    town.sign(3, late);
    assert_eq!(plan(&town, &Terms::default()).total(), 0, "the late money can still lose");
    town.anchor();
    assert_eq!(
        Forfeit::all(&town.lattice),
        [Forfeit { send: forced, payee: town.heads[5].account, cents: 40, payable: 40 }]
    );
    assert_eq!([(); 2].map(|()| compensate(&mut town, &[])), [40, 0]);
    assert_eq!(balances(&town, [4, 5, 6]), [10, 25, 15]);
}

#[test]
fn the_agency_keeps_the_forfeit_of_a_forced_send_that_it_has_repaid() {
    let mut town = Town::new(&[0, 0, 50, 0, 0]);
    let late = claim_early(&mut town, 4, 3, 30);
    let forced = town.pay(4, 5, 40);
    assert_eq!((compensate(&mut town, &[4]), debtors(&town)), (0, vec![4]));
    assert_eq!(pay_plan(&mut town, &approving([forced])), 40);
    town.sign(3, late);
    assert_eq!((compensate(&mut town, &[]), balances(&town, [5])), (0, [40]));
}

#[test]
fn nothing_from_before_the_upgrade_is_paid() {
    let mut town = town();
    let loser = town.pay(CHEAT, 6, 100);
    let late = claim_early(&mut town, 4, 3, 50);
    town.pay(4, 5, 40);
    town.anchor();
    town.sign(3, late);
    town.anchor();
    town.lattice.set_write_off(WriteOff::of(&town.lattice));
    assert_eq!(compensate(&mut town, &[CHEAT, 4]) + pay_plan(&mut town, &approving([loser])), 0);
}

#[test]
fn in_any_order_and_though_the_agency_forks_everybody_ends_with_what_she_was_paid() {
    (0..500).into_par_iter().for_each(|seed| {
        let (town, believed) = random_flood(seed, false);
        assert_eq!(balances(&town, [4, 5, 6, 7]), believed[4..], "seed {seed}");
    });
}

#[test]
fn no_loss_is_paid_twice_among_unclaimed_sends_and_grants_for_missing_ones() {
    (500..800).into_par_iter().for_each(|seed| _ = random_flood(seed, true));
}

/// A loss was paid twice if the agency has paid some group of residents more than was paid to it from outside.
fn assert_nothing_is_paid_twice(town: &Town, payments: &[(usize, usize, u64)], seed: u64) {
    let mut paid = [0; 8];
    for at in town.lattice.winners(town.account(AGENCY)).iter_from(0) {
        if let LocalBody::Send { to, amount, .. } = town.lattice.fields(at).body {
            paid[(0..8).find(|account| town.account(*account) == to).unwrap()] += amount.cents();
        }
    }
    for group in 1..16 {
        let has = |account: usize| (group << 4) >> account & 1 == 1;
        let entered = payments.iter().filter(|(payer, payee, _)| !has(*payer) && has(*payee));
        let entered: u64 = entered.map(|(.., cents)| cents).sum();
        let paid: u64 = (4..8).filter(|account| has(*account)).map(|account| paid[account]).sum();
        assert!(paid <= entered, "seed {seed}: {paid} paid for {entered} to {group:b} after {payments:?}");
    }
}

/// Accounts 1 and 2 cheat, 3 funds forced sends late, and the others spend whatever they believe that they have.
/// Returns those beliefs too.
fn random_flood(seed: u64, has_stray_sends: bool) -> (Town, [u64; 8]) {
    let (mut rng, mut town) = (ChaCha8Rng::seed_from_u64(seed), Town::new(&[100, 60, 500, 20, 0, 0, 30]));
    let (mut believed, mut late) = ([0, 0, 0, 0, 20, 0, 0, 30], None);
    town.sign(AGENCY, mint(1_000_000));
    spend_for_good(&mut town, 1, 3, 100);
    spend_for_good(&mut town, 2, 3, 60);
    let forks = town.heads.clone();
    let mut payments = vec![(AGENCY, 4, 20), (AGENCY, 7, 30)];
    for turn in 1..40 {
        let (cheat, payer, payee) = (rng.random_range(1..3), rng.random_range(4..8), rng.random_range(4..8));
        match rng.random_range(0..if has_stray_sends { 12 } else { 10 }) {
            0 | 1 => {
                town.heads[cheat] = forks[cheat];
                town.pay(cheat, payee, turn);
                payments.push((cheat, payee, turn));
                believed[payee] += turn;
            }
            2..6 if believed[payer] > 0 && payer != payee => {
                let cents = rng.random_range(1..=believed[payer]);
                town.pay(payer, payee, cents);
                payments.push((payer, payee, cents));
                (believed[payer], believed[payee]) = (believed[payer] - cents, believed[payee] + cents);
            }
            6 => match late.take() {
                Some(body) => _ = town.sign(3, body),
                None => {
                    (late, believed[payer]) = (Some(claim_early(&mut town, payer, 3, 9)), believed[payer] + 9);
                    payments.push((3, payer, 9));
                }
            },
            7 if town.lattice.heir(town.account(cheat)).is_none() => _ = town.close(cheat, AGENCY),
            8 => {
                let restored_at = town.heads[AGENCY];
                let winner = town.sign(AGENCY, mint(turn));
                town.anchor();
                town.heads[AGENCY] = restored_at;
                plan(&town, &Terms::default()).payments.into_iter().for_each(|lost| _ = town.sign(AGENCY, lost));
                town.heads[AGENCY] = winner;
            }
            10 if believed[payer] > 0 && payer != payee => {
                let cents = rng.random_range(1..=believed[payer]);
                town.send(payer, payee, cents);
                payments.push((payer, payee, cents));
                believed[payer] -= cents;
            }
            11 => {
                let cents = 10 + turn;
                claim_early(&mut town, payer, 3, cents);
                town.send(AGENCY, payer, cents);
                payments.push((3, payer, cents));
                believed[payer] += cents;
            }
            _ => {
                town.anchor();
                pay_plan(&mut town, &Terms::default());
                run_wallets(&mut town, &[1, 2, 3, payer]);
            }
        }
        assert_nothing_is_paid_twice(&town, &payments, seed);
    }
    late.map(|body| town.sign(3, body));
    let open_cheats = Vec::from_iter((1..3).filter(|cheat| town.lattice.heir(town.account(*cheat)).is_none()));
    compensate(&mut town, &open_cheats);
    let everything = approving(LossSearch::whole(&town.lattice).rejected.iter().map(|loss| loss.send));
    pay_plan(&mut town, &everything);
    run_wallets(&mut town, &[]);
    assert_nothing_is_paid_twice(&town, &payments, seed);
    (town, believed)
}

/// Account 2 pays account 4 with 1 of its own, a missing send of 10, and 20 of a send that loses. These then come in every order:
/// the loser's repayment, account 2's top-up, that top-up's arrival, the missing send, and the payout of the forfeit.
#[test]
fn a_repayment_is_passed_on_once_though_another_source_is_missing() {
    let orders = (0..5usize.pow(5)).map(|number| [1, 5, 25, 125, 625].map(|place| number / place % 5));
    for order in orders.filter(|order| (0..5).all(|step| order.contains(&step))) {
        let mut town = Town::new(&[40, 1, 10, 0]);
        let late = claim_early(&mut town, 2, 3, 10);
        let fork = town.heads[1];
        let winner = town.send(1, AGENCY, 1);
        town.anchor();
        town.heads[1] = fork;
        town.pay(1, 2, 20);
        town.heads[1] = winner;
        town.pay(2, 4, 25);
        town.anchor();
        let (mut on_the_road, mut passed_on) = (Vec::new(), 0);
        for step in order {
            match step {
                0 => run_wallets(&mut town, &[2, 3]),
                1 => on_the_road = Debts::new(&town.lattice).early_top_ups(town.account(2)),
                2 => passed_on = top_up(&mut town, 2, std::mem::take(&mut on_the_road)),
                3 => _ = town.sign(3, late.clone()),
                _ => _ = pay_plan(&mut town, &Terms::default()),
            }
            town.anchor();
        }
        assert!(order[..3] != [0, 1, 2] || passed_on == 20, "{order:?}");
        top_up(&mut town, 2, on_the_road);
        compensate(&mut town, &[]);
        assert_eq!(balances(&town, [1, 2, 3, 4]), [19, 6, 0, 25], "{order:?}");
        assert_eq!((compensate(&mut town, &[]), debtors(&town)), (0, vec![]), "{order:?}");
    }
}

/// The payer claims account 1's last send, and pays these debts with it. Returns the cents.
fn top_up(town: &mut Town, payer: usize, debts: Vec<Debt>) -> u64 {
    for debt in &debts {
        town.sign(payer, Body::Receive { source: town.heads[1] });
        town.sign(payer, debt.repayment(&town.lattice, debt.cents.try_into().unwrap(), 0));
    }
    debts.iter().map(|debt| debt.cents).sum()
}

/// The agency makes good the send that an account has claimed last.
fn grant_last_claim(town: &mut Town, payee: usize, cents: u64) -> BlockId {
    let send = town.lattice.block(town.at(&town.heads[payee])).source_id().unwrap();
    let face = cents.try_into().unwrap();
    town.sign(AGENCY, GrantForSend { send, face }.body(town.heads[payee].account, face, 1))
}

#[test]
fn a_missing_send_that_comes_after_its_grant_is_not_had_twice() {
    for granted in [30, 50, 70] {
        let mut town = Town::new(&[50, 0]);
        let [reserve] = balances(&town, [AGENCY]);
        let late = claim_early(&mut town, 2, 1, 50);
        grant_last_claim(&mut town, 2, granted);
        run_wallets(&mut town, &[]);
        assert_eq!(balances(&town, [2]), [granted]);
        town.sign(1, late);
        compensate(&mut town, &[]);
        assert_eq!(balances(&town, [AGENCY, 2]), [reserve, 50], "the payee has both");
        let book = kestrel_agency::cash_out::CashBook::whole(&town.lattice);
        assert_eq!(book.owed(&Default::default()), [], "a return is no cash-out");
        crate::ranges::assert_agreement(&town, [town.lattice.last_checkpoint().0]);
    }
}

#[test]
fn a_grant_for_a_send_that_loses_is_returned_only_as_that_is_repaid_and_is_not_compensated_again() {
    for is_closed in [false, true] {
        let mut town = Town::new(&[50, 0, 0]);
        let (fork, late) = (town.heads[1], claim_early(&mut town, 2, 1, 50));
        grant_last_claim(&mut town, 2, 50);
        town.pay(1, 3, 30);
        run_wallets(&mut town, &[]);
        let ([reserve], head) = (balances(&town, [AGENCY]), std::mem::replace(&mut town.heads[1], fork));
        town.sign(1, late);
        town.heads[1] = head;
        run_wallets(&mut town, &[1]);
        assert_eq!(balances(&town, [AGENCY, 2]), [reserve, 50]);

        assert_eq!(compensate(&mut town, if is_closed { &[1] } else { &[] }), 0);
        assert_eq!(balances(&town, [AGENCY, 2]), [reserve + 20, 50], "{is_closed}");
    }
}

#[test]
fn a_return_that_moves_too_little_is_no_debt_of_its_own_and_an_heir_returns_the_rest() {
    let mut town = Town::new(&[50, 0, 0]);
    let [reserve] = balances(&town, [AGENCY]);
    let late = claim_early(&mut town, 2, 1, 50);
    let grant = grant_last_claim(&mut town, 2, 50);
    town.sign(1, late);
    town.anchor();
    town.send(2, 3, 30);
    town.sign(2, kestrel_lattice::fixture::repayment(grant.account, 50, grant));
    town.anchor();
    let (debts, payee) = (Debts::new(&town.lattice), town.account(2));
    assert_eq!((debts.liabilities(payee).len(), debts.returns(payee)[0].due, debts.arrears(payee)), (1, 30, 0));

    town.close(2, 3);
    run_wallets(&mut town, &[]);
    assert_eq!(balances(&town, [AGENCY, 3]), [reserve, 50]);
}

#[test]
fn a_missing_send_and_the_forced_send_that_spent_it_cost_the_agency_once() {
    for (is_granted_first, away) in [(true, &[][..]), (false, &[]), (true, &[2]), (false, &[2])] {
        let mut town = Town::new(&[50, 0, 0]);
        let reserve = town.lattice.balance(town.account(AGENCY));
        claim_early(&mut town, 2, 1, 50);
        if is_granted_first {
            town.send(AGENCY, 2, 50);
        }
        let forced = town.pay(2, 3, 50);
        town.anchor();
        if !is_granted_first {
            town.send(AGENCY, 2, 50);
        }
        run_wallets(&mut town, away);
        compensate(&mut town, &[2]);
        pay_plan(&mut town, &approving([forced]));
        run_wallets(&mut town, &[]);
        assert_eq!(balances(&town, [AGENCY, 2, 3]), [reserve - 50, 0, 50], "{is_granted_first} {away:?}");
    }
}

#[test]
fn a_closed_accounts_loser_that_looks_retried_is_paid_only_by_approval() {
    let mut town = town();
    let fork = town.heads[CHEAT];
    let loser = town.sign(CHEAT, Body::send(town.heads[2].account, 100.try_into().unwrap(), 777));
    town.heads[CHEAT] = fork;
    assert_eq!(compensate(&mut town, &[CHEAT]), 0);
    assert_eq!(pay_plan(&mut town, &approving([loser])), 100);
}

/// No block tells the friend from a victim.
#[test]
#[should_panic(expected = "the later victim gets nothing")]
fn a_cheats_friend_who_claims_first_leaves_some_of_the_cap() {
    let mut town = town();
    let fork = town.heads[CHEAT];
    pay_again(&mut town, CHEAT, 4, 100);
    assert_eq!(compensate(&mut town, &[CHEAT]), 100);
    town.heads[CHEAT] = fork;
    let loser = pay_again(&mut town, CHEAT, 5, 60);
    town.anchor();
    assert_eq!(plan(&town, &approving([loser])).total(), 60);
    assert!(plan(&town, &Terms::default()).total() > 0, "the later victim gets nothing");
}

/// No block tells her claim from an invented one.
#[test]
#[should_panic(expected = "nobody pays the payee")]
fn a_send_that_never_reaches_the_ledger_is_compensated() {
    let mut town = town();
    let drowned = Block::after(&town.heads[3], send(town.heads[4].account, 20));
    town.sign(4, Body::Receive { source: town.fixture.network.id(&drowned) });
    assert_eq!(compensate(&mut town, &[3]), 20, "nobody pays the payee");
}

/// No block tells her send from a thief's.
#[test]
#[should_panic(expected = "the heir is only asked")]
fn a_saved_payment_that_a_closing_rejects_is_due_from_the_heir() {
    let mut town = town();
    let fork = town.heads[3];
    town.close(3, 5);
    town.heads[3] = fork;
    town.pay(3, 4, 20);
    town.anchor();
    let [debt] = Debts::new(&town.lattice).liabilities(town.account(5))[..] else { panic!("there is no debt") };
    assert_eq!(debt.due, 20, "the heir is only asked");
}

#[test]
fn an_approved_run_pays_no_debt_that_comes_while_it_lasts() {
    let mut town = town();
    pay_again(&mut town, CHEAT, 4, 30);
    pay_again(&mut town, CHEAT, 5, 30);
    town.anchor();
    let fork = town.heads[CHEAT];
    town.close(CHEAT, AGENCY);
    let approved = plan(&town, &Terms::default());
    town.sign(AGENCY, approved.payments[0].clone());
    let covers_the_rest = |town: &Town| {
        let (mut mandate, rest) = (Mandate::of(&approved), plan(town, &Terms::default()).payments);
        assert!(mandate.spend(&approved.payments[..1]) && !rest.is_empty());
        mandate.spend(&rest)
    };
    assert!(covers_the_rest(&town));
    town.heads[CHEAT] = fork;
    pay_again(&mut town, CHEAT, 5, 7);
    town.anchor();
    assert!(!covers_the_rest(&town));
}
