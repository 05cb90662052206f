//! Files of losses, decisions and forfeits from one export after another, and what each pays.

use kestrel_agency::compensation::{DECISIONS_HEADER, Decision, losses_csv};
use kestrel_agency::grants::{Fault, GrantFile, Purpose};
use kestrel_agency::payout::{Payouts, Totals};
use kestrel_agency::{LossSearch, forfeits_csv};
use kestrel_lattice::fixture::send;
use kestrel_lattice::town::Town;
use kestrel_lattice::{Address, Amount, Block, BlockId, Body, Hash};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// The agency's record of what it has paid.
#[derive(Default)]
struct Agency {
    /// Each payment's key, payee and amount, as in its wallet log.
    signed: Vec<(Hash, Address, Amount)>,
}

impl Agency {
    /// Pays a file, and returns each new payment or fault with its payee's number.
    fn pay(&mut self, town: &Town, file: &str) -> Vec<(usize, Result<u64, Fault>)> {
        let rows = GrantFile::read(&town.fixture.network, "losses", file.as_bytes()).unwrap();
        assert_eq!(rows.faults, []);
        let (lost, mut outcomes) = (Totals::lost(&rows.grants, &LossSearch::whole(&town.lattice)), Vec::new());
        let mut payouts = self.payouts(&lost);
        for grant in rows.grants {
            let Purpose::Compensation(row) = grant.purpose else { panic!("it was read as an ordinary grant") };
            let payee = town.heads.iter().position(|head| head.account == grant.to).unwrap();
            match payouts.due(&row, grant.to, grant.amount, &lost) {
                Ok(None) => {}
                Ok(Some((request, amount))) => {
                    assert!(Payouts::is_compensation(&request, &grant.to));
                    payouts.add(&request, grant.to, amount, None);
                    self.signed.push((request, grant.to, amount));
                    outcomes.push((payee, Ok(amount.cents())));
                }
                Err(fault) => outcomes.push((payee, Err(fault))),
            }
        }
        outcomes.sort_by_key(|(payee, _)| *payee);
        outcomes
    }

    /// Pays a grant whose reference is a send, unless it has been paid.
    fn grant(&mut self, town: &Town, send: BlockId, payee: usize, cents: u64) -> Result<(), Fault> {
        let file = format!("address,cents,reference\n{},{cents},{send}\n", town.heads[payee].account);
        let grant = GrantFile::read(&town.fixture.network, "any name", file.as_bytes()).unwrap().grants.remove(0);
        let Purpose::Programme(keys) = grant.purpose else { panic!("it was read as compensation") };
        if self.signed.iter().all(|(request, ..)| *request != keys.current) {
            let lost = totals(town);
            self.payouts(&lost).check_grant(&keys.send.unwrap(), grant.to, grant.amount, &lost, &town.lattice)?;
            self.signed.push((keys.current, grant.to, grant.amount));
        }
        Ok(())
    }

    fn payouts(&self, lost: &Totals) -> Payouts {
        let mut payouts = Payouts::default();
        for (request, to, amount) in &self.signed {
            if Payouts::is_compensation(request, to) {
                payouts.add(request, *to, *amount, None);
            } else {
                payouts.add_grant(request, *to, *amount, lost);
            }
        }
        payouts.trace(lost);
        payouts
    }

    fn paid_to(&self, town: &Town, account: usize) -> u64 {
        let payments = self.signed.iter().filter(|(_, to, _)| *to == town.heads[account].account);
        payments.map(|(.., amount)| amount.cents()).sum()
    }

    fn pay_losses(&mut self, town: &Town) -> Vec<(usize, Result<u64, Fault>)> {
        self.pay(town, &losses_csv(&LossSearch::whole(&town.lattice).claims))
    }

    fn pay_forfeits(&mut self, town: &Town) -> Vec<(usize, Result<u64, Fault>)> {
        self.pay(town, &forfeits_csv(&LossSearch::whole(&town.lattice).forfeits))
    }
}

/// The cheat pays all that he has to the agency for good, and then pays `cents` of it to the victim too.
fn cheat(town: &mut Town, cheat: usize, victim: usize, cents: u64) {
    let before = town.heads[cheat];
    town.pay(cheat, 0, town.lattice.balance(town.account(cheat)));
    town.anchor();
    town.heads[cheat] = before;
    town.pay(cheat, victim, cents);
}

/// The account claims a send of the payer's that is not known yet. Returns what the payer is to sign.
fn claim_early(town: &mut Town, account: usize, payer: usize, cents: u64) -> Body {
    let late = Block::after(&town.heads[payer], send(town.heads[account].account, cents));
    town.sign(account, Body::Receive { source: town.fixture.network.id(&late) });
    late.body
}

fn decision(town: &Town, victim: usize, cheat: usize, cents: u64, signer: usize) -> String {
    let [victim, cheat] = [victim, cheat].map(|account| town.heads[account].account);
    let decision =
        Decision { victim, cents, cheat, by: " Amal ".into(), reason: "a,\n\"b\"".into(), time: "May".into() };
    let row = decision.signed_row(&town.fixture.network, &town.keys[signer]);
    format!("{DECISIONS_HEADER}\n{}", String::from_utf8(row).unwrap())
}

#[test]
fn a_late_claim_is_paid_to_its_payee_and_nobody_else_is_paid_for_it() {
    let (mut town, mut agency) = (Town::new(&[200, 200, 0, 0, 0]), Agency::default());
    cheat(&mut town, 1, 3, 50);
    cheat(&mut town, 2, 3, 50);
    let source = town.send(3, 4, 50);
    town.pay(3, 5, 50);
    town.anchor();
    assert_eq!(agency.pay_losses(&town), [(5, Ok(50))]);
    town.sign(4, Body::Receive { source });
    town.anchor();
    assert_eq!(agency.pay_losses(&town), [(4, Ok(50))]);
}

#[test]
fn a_loss_that_moves_on_after_it_was_paid_needs_a_decision_even_below_the_cap() {
    let (mut town, mut agency) = (Town::new(&[200, 0, 0]), Agency::default());
    cheat(&mut town, 1, 2, 50);
    town.anchor();
    assert_eq!(agency.pay_losses(&town), [(2, Ok(50))]);
    town.pay(2, 3, 50);
    town.anchor();
    assert_eq!(agency.pay_losses(&town), [(3, Err(Fault::OverLoss))]);
    assert_eq!(agency.pay(&town, &decision(&town, 3, 1, 50, 0)), [(3, Ok(50))]);
}

/// To pay the rest of the cap to whoever comes first in the file would leave nothing for the others.
#[test]
fn rows_above_what_is_left_of_a_cap_are_reported_and_left_to_a_decision() {
    let (mut town, mut agency) = (Town::new(&[90, 0, 0, 0]), Agency::default());
    let before = town.heads[1];
    cheat(&mut town, 1, 2, 70);
    town.anchor();
    assert_eq!(agency.pay_losses(&town), [(2, Ok(70))]);
    for victim in [3, 4] {
        town.heads[1] = before;
        town.pay(1, victim, 70);
    }
    town.anchor();
    assert_eq!(agency.pay_losses(&town), [(3, Err(Fault::OverCap)), (4, Err(Fault::OverCap))]);
    assert_eq!(agency.pay(&town, &decision(&town, 3, 1, 10, 0)), [(3, Ok(10))]);
}

#[test]
fn a_victim_of_two_cheats_is_paid_for_both_and_no_more() {
    let (mut town, mut agency) = (Town::new(&[200, 200, 200, 0]), Agency::default());
    cheat(&mut town, 1, 4, 50);
    town.anchor();
    assert_eq!(agency.pay_losses(&town), [(4, Ok(50))]);
    cheat(&mut town, 2, 4, 70);
    town.anchor();
    assert_eq!(agency.pay(&town, &decision(&town, 4, 2, 70, 0)), [(4, Ok(70))]);
    assert_eq!(agency.pay_losses(&town), []);
    assert_eq!(agency.pay(&town, &decision(&town, 4, 3, 50, 0)), [(4, Err(Fault::OverLoss))]);
}

#[test]
fn a_loss_that_a_forfeit_explains_later_is_not_paid_again() {
    let (mut town, mut agency) = (Town::new(&[200, 50, 0, 0]), Agency::default());
    cheat(&mut town, 1, 3, 50);
    let late = claim_early(&mut town, 3, 2, 50);
    town.pay(3, 4, 50);
    town.anchor();
    assert_eq!(agency.pay(&town, &decision(&town, 4, 1, 50, 0)), [(4, Ok(50))]);
    town.sign(2, late);
    town.anchor();
    assert_eq!(agency.pay_forfeits(&town), [(4, Err(Fault::OverLoss))]);
}

#[test]
fn a_forfeit_is_paid_out_once_as_it_grows_and_moves_on() {
    let (mut town, mut agency) = (Town::new(&[20, 30, 0, 0, 0]), Agency::default());
    let (first, second) = (claim_early(&mut town, 3, 1, 20), claim_early(&mut town, 3, 2, 30));
    let source = town.send(3, 4, 50);
    town.anchor();
    town.sign(1, first);
    town.anchor();
    assert_eq!(agency.pay_forfeits(&town), [(4, Ok(20))], "it was meant for account 4, which has not claimed it");
    town.sign(4, Body::Receive { source });
    town.sign(2, second);
    town.anchor();
    assert_eq!(agency.pay_forfeits(&town), [(4, Ok(30))]);
    assert_eq!(agency.pay_forfeits(&town), []);
    town.pay(4, 5, 50);
    town.anchor();
    assert_eq!(agency.pay_forfeits(&town), [(5, Err(Fault::OverLoss))]);
}

#[test]
fn forfeited_money_that_was_sent_on_is_paid_to_its_payee_before_she_claims_it() {
    let (mut town, mut agency) = (Town::new(&[50, 0, 0, 0]), Agency::default());
    let late = claim_early(&mut town, 2, 1, 50);
    town.pay(2, 3, 50);
    let source = town.send(3, 4, 20);
    town.anchor();
    town.sign(1, late);
    town.anchor();
    assert_eq!(agency.pay_forfeits(&town), [(3, Ok(30)), (4, Ok(20))]);
    town.sign(4, Body::Receive { source });
    town.anchor();
    assert_eq!(agency.pay_forfeits(&town), []);
}

#[test]
fn a_row_with_no_cap_must_be_a_decision_that_the_agency_signed() {
    let town = Town::new(&[200, 0]);
    let signed = decision(&town, 2, 1, 50, 0);
    let bare = format!("address,cents,double_spender\n{},50,{}\n", town.heads[2].account, town.heads[1].account);
    for file in [signed.replace(",50,", ",500,"), signed.replace("Amal", "Badr"), decision(&town, 2, 1, 50, 2), bare] {
        let rows = GrantFile::read(&town.fixture.network, "losses", file.as_bytes()).unwrap();
        assert_eq!((rows.grants.len(), rows.faults), (0, vec![(2, Fault::Unapproved)]), "{file}");
    }
}

#[test]
fn an_old_file_does_not_pay_a_victim_who_is_known_by_now_to_have_spent_the_money() {
    for is_claimed in [true, false] {
        let (mut town, mut agency) = (Town::new(&[200, 0, 0, 0]), Agency::default());
        cheat(&mut town, 1, 2, 50);
        town.pay(1, 4, 30);
        town.anchor();
        let (old, approved) = (losses_csv(&LossSearch::whole(&town.lattice).claims), decision(&town, 2, 1, 50, 0));
        let source = town.send(2, 3, 50);
        if is_claimed {
            town.sign(3, Body::Receive { source });
        }
        town.anchor();
        assert_eq!(agency.pay(&town, &old), [(2, Err(Fault::Moved)), (4, Ok(30))]);
        if !is_claimed {
            town.sign(3, Body::Receive { source });
            town.anchor();
        }
        assert_eq!(agency.pay(&town, &approved), [(2, Err(Fault::Moved))]);
        assert_eq!(agency.pay_losses(&town), [(3, Ok(50))]);
    }
}

#[test]
fn an_old_file_of_forfeits_does_not_pay_a_bearer_who_is_known_by_now_to_have_spent_the_money() {
    let (mut town, mut agency) = (Town::new(&[50, 0, 0, 0]), Agency::default());
    let late = claim_early(&mut town, 2, 1, 50);
    town.pay(2, 3, 50);
    town.anchor();
    town.sign(1, late);
    town.anchor();
    let old = forfeits_csv(&LossSearch::whole(&town.lattice).forfeits);
    town.pay(3, 4, 50);
    town.anchor();
    assert_eq!(agency.pay(&town, &old), [(3, Err(Fault::Moved))]);
    assert_eq!(agency.pay_forfeits(&town), [(4, Ok(50))]);
}

/// Holding compensation until the victim has claimed a cent is no cure: her next block can still be the one that spends.
#[test]
fn a_victim_who_has_claimed_a_cent_since_the_loss_can_still_pass_it_on() {
    let (mut town, mut agency) = (Town::new(&[200, 0, 0]), Agency::default());
    cheat(&mut town, 1, 2, 50);
    town.anchor();
    town.pay(0, 2, 1);
    town.anchor();
    assert_eq!(agency.pay_losses(&town), [(2, Ok(50))]);
    town.pay(2, 3, 51);
    town.anchor();
    assert_eq!(agency.pay_losses(&town), [(3, Err(Fault::OverLoss))], "the loss has moved, and is not paid twice");
}

/// When the agency pays, this run and one in which the victim has kept the money have the same blocks.
#[test]
#[should_panic(expected = "paid for a loss that it had passed on")]
fn a_victim_who_has_spent_the_money_in_a_cut_off_valley_is_not_compensated() {
    let paid_to_victim = |is_cut_off: bool| {
        let (mut town, mut agency, mut paid) = (Town::new(&[200, 0, 0]), Agency::default(), Vec::new());
        cheat(&mut town, 1, 2, 50);
        town.anchor();
        if is_cut_off {
            paid.extend(agency.pay_losses(&town));
        }
        town.pay(2, 3, 50);
        town.anchor();
        paid.extend(agency.pay_losses(&town));
        paid.contains(&(2, Ok(50)))
    };
    assert!(!paid_to_victim(false));
    assert!(!paid_to_victim(true), "account 2 was paid for a loss that it had passed on");
}

/// Account 3 has lost 100 to the cheat. It claims `late` cents that have not arrived, and its 70 to account 4 is forced.
fn forced_after_a_loss(late: u64, is_claimed: bool) -> (Town, Body) {
    let mut town = Town::new(&[100, 70, 0, 0, 0]);
    cheat(&mut town, 1, 3, 100);
    town.anchor();
    let late = claim_early(&mut town, 3, 2, late);
    let source = town.send(3, 4, 70);
    if is_claimed {
        town.sign(4, Body::Receive { source });
    }
    town.anchor();
    (town, late)
}

#[test]
fn a_forced_send_is_not_charged_to_an_earlier_loss_while_its_money_may_still_come() {
    for is_claimed in [true, false] {
        let ((mut town, late), mut agency) = (forced_after_a_loss(70, is_claimed), Agency::default());
        assert_eq!(agency.pay_losses(&town), [(3, Ok(30))]);
        assert_eq!(LossSearch::whole(&town.lattice).claims[0].lost, 100);
        town.sign(2, late);
        assert_eq!(agency.pay_losses(&town), [], "the late money is provisional");
        town.anchor();
        assert_eq!(agency.pay_losses(&town), [(3, Ok(70))]);
        assert_eq!(agency.pay_forfeits(&town), [(4, Ok(70))]);
    }
}

/// Until the money comes, this run and the last have the same blocks but for one hash.
#[test]
fn what_the_late_money_does_not_cover_is_charged_to_the_earlier_loss() {
    let ((mut town, late), mut agency) = (forced_after_a_loss(20, true), Agency::default());
    assert_eq!(agency.pay_losses(&town), [(3, Ok(30))]);
    town.sign(2, late);
    town.anchor();
    assert_eq!(agency.pay_losses(&town), [(3, Ok(20)), (4, Ok(50))]);
    assert_eq!(agency.pay_forfeits(&town), [(4, Ok(20))]);
}

#[test]
fn nor_is_a_payment_from_a_forced_sends_money_charged_to_its_own_payers_earlier_loss() {
    let (mut town, mut agency) = (Town::new(&[100, 70, 0, 0, 0]), Agency::default());
    cheat(&mut town, 1, 4, 100);
    let late = claim_early(&mut town, 3, 2, 70);
    town.pay(3, 4, 70);
    town.pay(4, 5, 70);
    town.anchor();
    assert_eq!(agency.pay_losses(&town), [(4, Ok(100))]);
    town.sign(2, late);
    town.anchor();
    assert_eq!(agency.pay_losses(&town), []);
    assert_eq!(agency.pay_forfeits(&town), [(5, Ok(70))]);
}

#[test]
fn nor_is_a_forced_send_charged_to_an_earlier_forfeit() {
    for (second, to_bearer, to_next) in [(50, 50, 50), (10, 10, 50)] {
        let (mut town, mut agency) = (Town::new(&[50, 50, 0, 0, 0]), Agency::default());
        let first = claim_early(&mut town, 3, 1, 50);
        town.pay(3, 4, 50);
        let second = claim_early(&mut town, 4, 2, second);
        town.pay(4, 5, 50);
        town.anchor();
        town.sign(1, first);
        town.anchor();
        assert_eq!(agency.pay_forfeits(&town), []);
        town.sign(2, second);
        town.anchor();
        let paid = agency.pay_forfeits(&town);
        let total = |payee| paid.iter().filter(|row| row.0 == payee).map(|row| row.1.unwrap()).sum::<u64>();
        assert_eq!((total(4), total(5)), (to_bearer, to_next));
    }
}

#[test]
fn a_cheat_cannot_keep_a_loss_from_his_payee_by_inventing_a_source() {
    let (mut town, mut agency) = (Town::new(&[100, 10, 0, 0]), Agency::default());
    cheat(&mut town, 1, 3, 100);
    let invented = town.fixture.network.id(&Block::after(&town.heads[2], send(town.heads[3].account, 1)));
    for _ in 0..2 {
        town.sign(3, Body::Receive { source: invented });
    }
    town.pay(3, 4, 100);
    town.anchor();
    assert_eq!(agency.pay_losses(&town), [(4, Ok(100))]);
}

#[test]
fn an_old_file_does_not_pay_from_a_cap_that_has_fallen_since() {
    let (mut town, mut agency) = (Town::new(&[100, 0, 0, 0]), Agency::default());
    let source = town.pay(1, 2, 100);
    town.anchor();
    cheat(&mut town, 2, 3, 100);
    town.anchor();
    let old = losses_csv(&LossSearch::whole(&town.lattice).claims);
    // All that account 2 had now turns out to have come from another cheat.
    town.fork(1, &source, false);
    assert_eq!(agency.pay(&town, &old), [(3, Err(Fault::Unconfirmed))]);
}

#[test]
fn an_edited_row_pays_no_more_than_the_node_finds() {
    let (mut town, mut agency) = (Town::new(&[100, 50, 0, 0, 0]), Agency::default());
    let before = town.heads[1];
    cheat(&mut town, 1, 3, 100);
    town.anchor();
    let at = Vec::from_iter(town.heads.iter().map(|head| head.account));
    let row = |victim: usize, cents: u64, cheat: usize| {
        format!("address,cents,double_spender,cap,lost\n{},{cents},{},5000,5000\n", at[victim], at[cheat])
    };
    for (victim, cents, cheat) in [(3, 5000, 1), (4, 100, 1), (3, 100, 2)] {
        assert_eq!(agency.pay(&town, &row(victim, cents, cheat)), [(victim, Err(Fault::Unconfirmed))]);
    }
    assert_eq!(agency.pay_losses(&town), [(3, Ok(100))]);
    town.heads[1] = before;
    town.pay(1, 4, 100);
    town.anchor();
    assert_eq!(agency.pay(&town, &row(4, 50, 1)), [(4, Err(Fault::OverCap))]);

    let late = claim_early(&mut town, 4, 2, 50);
    town.pay(4, 5, 50);
    town.anchor();
    town.sign(2, late);
    town.anchor();
    let edited = forfeits_csv(&LossSearch::whole(&town.lattice).forfeits).replace(",50", ",5000");
    assert_eq!(agency.pay(&town, &edited), [(5, Err(Fault::Unconfirmed))]);
    assert_eq!(agency.pay_forfeits(&town), [(5, Ok(50))]);
}

#[test]
fn a_loss_that_was_paid_from_a_cap_is_not_paid_again_from_a_forfeit() {
    let (mut town, mut agency) = (Town::new(&[100, 70, 0, 0]), Agency::default());
    cheat(&mut town, 1, 3, 100);
    let late = claim_early(&mut town, 3, 2, 70);
    // A second claim of one send makes account 3 a cheat, so its forced send is charged to the bad money.
    claim_early(&mut town, 3, 2, 70);
    town.pay(3, 4, 70);
    town.anchor();
    assert_eq!(agency.pay_losses(&town), [(4, Ok(70))]);
    town.sign(2, late);
    town.anchor();
    assert_eq!(agency.pay_forfeits(&town), [(4, Err(Fault::OverLoss))]);
}

/// Until its source comes, a real claim of a cheat's looks like an invented one.
#[test]
#[should_panic(expected = "paid under an unrelated cheat")]
fn a_cheats_forced_send_is_not_charged_to_his_earlier_loss_if_its_source_is_real() {
    let (mut town, mut agency) = (Town::new(&[100, 70, 0, 0]), Agency::default());
    cheat(&mut town, 1, 3, 100);
    let late = claim_early(&mut town, 3, 2, 70);
    claim_early(&mut town, 3, 2, 70);
    town.pay(3, 4, 70);
    town.anchor();
    agency.pay_losses(&town);
    town.sign(2, late);
    town.anchor();
    assert_eq!(agency.pay_forfeits(&town), [(4, Ok(70))], "the payee was paid under an unrelated cheat");
}

#[test]
fn what_is_set_aside_keeps_its_share_of_the_cap() {
    for is_forced in [true, false] {
        let (mut town, mut agency) = (Town::new(&[100, 100, 0, 0, 0]), Agency::default());
        let before = town.heads[1];
        cheat(&mut town, 1, 3, 100);
        town.heads[1] = before;
        town.pay(1, 5, 100);
        town.anchor();
        let late = is_forced.then(|| claim_early(&mut town, 3, 2, 100));
        let source = town.send(3, 4, 100);
        town.anchor();
        assert_eq!(agency.pay_losses(&town), [(5, Ok(50))]);
        town.sign(4, Body::Receive { source });
        if let Some(late) = late {
            town.sign(2, late);
        }
        town.anchor();
        assert_eq!(agency.pay_losses(&town), [(if is_forced { 3 } else { 4 }, Ok(50))]);
    }
}

#[test]
fn a_waiting_send_sets_aside_what_it_may_have_spent() {
    for (cents, late, expected) in [(120, 20, vec![(4, Ok(100))]), (70, 70, vec![(3, Ok(70))])] {
        let (mut town, mut agency) = (Town::new(&[100, 70, 0, 0]), Agency::default());
        cheat(&mut town, 1, 3, 100);
        town.anchor();
        let old = losses_csv(&LossSearch::whole(&town.lattice).claims);
        let late = claim_early(&mut town, 3, 2, late);
        town.pay(3, 4, cents);
        assert_eq!(agency.pay(&town, &old), [(3, Err(Fault::Moved))]);
        assert_eq!(agency.pay_losses(&town), if cents < 100 { vec![(3, Ok(100 - cents))] } else { vec![] });
        town.sign(2, late);
        town.anchor();
        assert_eq!(agency.pay_losses(&town), expected);
    }
}

#[test]
fn a_grant_for_a_forced_send_is_not_paid_again_when_its_money_comes() {
    for (granted, from_cap, from_forfeit) in
        [(70, Err(Fault::OverLoss), Err(Fault::OverLoss)), (20, Ok(50), Err(Fault::OverLoss))]
    {
        let ((mut town, late), mut agency) = (forced_after_a_loss(20, true), Agency::default());
        let (send, stall) = (town.heads[3], town.heads[4].account);
        let file = format!("address,cents,reference\n{stall},{granted},{send}\n");
        let grant = GrantFile::read(&town.fixture.network, "any name", file.as_bytes()).unwrap().grants.remove(0);
        let Purpose::Programme(keys) = grant.purpose else { panic!("it was read as compensation") };
        town.sign(2, late);
        town.anchor();
        let lost = Totals::lost(&[], &LossSearch::whole(&town.lattice));
        assert!(lost.is_made_good_by(&keys.current));
        agency.signed.push((keys.current, stall, grant.amount));
        assert_eq!(agency.pay_losses(&town), [(3, Ok(50)), (4, from_cap)]);
        assert_eq!(agency.pay_forfeits(&town), [(4, from_forfeit)]);
    }
}

#[test]
fn a_forfeit_that_is_all_set_aside_is_listed_and_pays_nothing() {
    let (mut town, mut agency) = (Town::new(&[50, 50, 0, 0, 0]), Agency::default());
    let first = claim_early(&mut town, 3, 1, 50);
    let send = town.pay(3, 4, 50);
    claim_early(&mut town, 4, 2, 50);
    town.pay(4, 5, 50);
    town.anchor();
    town.sign(1, first);
    town.anchor();
    let (file, payee) = (forfeits_csv(&LossSearch::whole(&town.lattice).forfeits), town.heads[4].account);
    assert!(file.ends_with(&format!("\n{send},{payee},50,{payee},0\n")), "{file}");
    assert_eq!(agency.pay_forfeits(&town), []);
}

/// A grant to account 4 for account 3's last send.
fn grant_for_last_send(town: &Town, cents: u64) -> (Hash, Amount) {
    let file = format!("address,cents,reference\n{},{cents},{}\n", town.heads[4].account, town.heads[3]);
    let grant = GrantFile::read(&town.fixture.network, "any name", file.as_bytes()).unwrap().grants.remove(0);
    let Purpose::Programme(keys) = grant.purpose else { panic!("it was read as compensation") };
    assert_eq!(keys.send, Some(town.heads[3]));
    (keys.current, grant.amount)
}

fn totals(town: &Town) -> Totals {
    Totals::lost(&[], &LossSearch::whole(&town.lattice))
}

#[test]
fn a_grant_for_a_send_is_refused_once_its_loss_is_in_the_export() {
    let ((mut town, late), mut agency) = (forced_after_a_loss(20, true), Agency::default());
    let (send, stall, amount) = (town.heads[3], town.heads[4].account, grant_for_last_send(&town, 70).1);
    assert_eq!(agency.payouts(&totals(&town)).check_grant(&send, stall, amount, &totals(&town), &town.lattice), Ok(()));
    town.sign(2, late);
    town.anchor();
    assert_eq!(agency.pay_losses(&town), [(3, Ok(50)), (4, Ok(50))]);
    assert_eq!(agency.pay_forfeits(&town), [(4, Ok(20))]);
    assert_eq!(
        agency.payouts(&totals(&town)).check_grant(&send, stall, amount, &totals(&town), &town.lattice),
        Err(Fault::InExport)
    );
}

/// Accounts 3 and 5 each lose 100 under a cap of 100. Account 3's 120 to account 4 is forced, and then its late 20 comes.
fn two_victims_and_a_grant(cents: u64) -> (Town, (Hash, Amount)) {
    let mut town = Town::new(&[100, 20, 0, 0, 0, 0]);
    let before = town.heads[1];
    cheat(&mut town, 1, 3, 100);
    town.heads[1] = before;
    town.pay(1, 5, 100);
    town.anchor();
    let late = claim_early(&mut town, 3, 2, 20);
    town.pay(3, 4, 120);
    town.anchor();
    let grant = grant_for_last_send(&town, cents);
    town.sign(2, late);
    town.anchor();
    (town, grant)
}

#[test]
fn a_grant_for_a_send_counts_against_the_share_of_whoever_bears_its_loss() {
    for (granted, rest) in [(20, Ok(50)), (40, Ok(30)), (70, Err(Fault::OverLoss)), (120, Err(Fault::OverLoss))] {
        for bearer in [4, 6] {
            let ((mut town, (request, amount)), mut agency) = (two_victims_and_a_grant(granted), Agency::default());
            if bearer == 6 {
                town.pay(4, 6, 120);
                town.anchor();
            }
            agency.signed.push((request, town.heads[4].account, amount));
            let mut expected = [(bearer, rest), (5, Ok(50))];
            expected.sort_by_key(|(payee, _)| *payee);
            assert_eq!(agency.pay_losses(&town), expected, "{granted} granted");
        }
    }
}

#[test]
fn a_grant_for_a_send_counts_against_the_cap() {
    let ((mut town, (request, amount)), mut agency) = (two_victims_and_a_grant(70), Agency::default());
    agency.signed.push((request, town.heads[4].account, amount));
    assert_eq!(agency.pay_losses(&town), [(4, Err(Fault::OverLoss)), (5, Ok(50))]);
    // Account 5 passes on half of a loss that has been paid, so there are three shares of a cap that is used up.
    town.pay(5, 6, 50);
    town.anchor();
    assert_eq!(agency.pay_losses(&town), [(4, Err(Fault::OverLoss)), (6, Err(Fault::OverCap))]);
}

#[test]
fn a_new_victim_is_paid_and_a_loss_that_has_moved_on_is_not_paid_in_her_place() {
    for is_decided in [false, true] {
        let (mut town, mut agency) = (Town::new(&[1000, 0, 0, 0]), Agency::default());
        let before = town.heads[1];
        cheat(&mut town, 1, 2, 100);
        town.anchor();
        assert_eq!(agency.pay_losses(&town), [(2, Ok(100))]);
        town.pay(2, 3, 100);
        town.anchor();
        let mut expected = vec![(3, Err(Fault::OverLoss))];
        assert_eq!(agency.pay_losses(&town), expected);
        if is_decided {
            assert_eq!(agency.pay(&town, &decision(&town, 3, 1, 100, 0)), [(3, Ok(100))]);
            expected.clear();
        }
        town.heads[1] = before;
        town.pay(1, 4, 150);
        town.anchor();
        expected.push((4, Ok(150)));
        assert_eq!(agency.pay_losses(&town), expected);
    }
}

#[test]
fn whoever_takes_over_a_paid_loss_is_still_paid_for_her_own() {
    let (mut town, mut agency) = (Town::new(&[1000, 0, 0]), Agency::default());
    let before = town.heads[1];
    cheat(&mut town, 1, 2, 100);
    town.anchor();
    assert_eq!(agency.pay_losses(&town), [(2, Ok(100))]);
    town.pay(2, 3, 60);
    town.heads[1] = before;
    town.pay(1, 3, 30);
    town.anchor();
    assert_eq!(agency.pay_losses(&town), [(3, Ok(30))]);
    assert_eq!(agency.pay_losses(&town), [(3, Err(Fault::OverLoss))]);
    assert_eq!(agency.pay(&town, &decision(&town, 3, 1, 90, 0)), [(3, Ok(60))]);
}

#[test]
fn a_grant_for_a_send_goes_only_to_its_payee_and_only_for_what_she_has_kept() {
    let ((mut town, late), mut agency) = (forced_after_a_loss(20, true), Agency::default());
    let (forced, onward) = (town.heads[3], town.pay(4, 5, 60));
    town.anchor();
    assert_eq!(agency.grant(&town, forced, 5, 60), Err(Fault::NotPayee));
    assert_eq!(agency.grant(&town, forced, 4, 70), Err(Fault::PassedOn));
    assert_eq!(agency.grant(&town, forced, 4, 10), Ok(()));
    assert_eq!(agency.grant(&town, onward, 5, 60), Ok(()));
    town.sign(2, late);
    town.anchor();
    agency.pay_losses(&town);
    agency.pay_forfeits(&town);
    assert_eq!([3, 4, 5].map(|account| agency.paid_to(&town, account)), [50, 10, 60]);
}

#[test]
fn a_grant_to_an_earlier_holder_stops_another_grant_and_the_rows_but_not_a_decision() {
    let ((mut town, late), mut agency) = (forced_after_a_loss(20, true), Agency::default());
    assert_eq!(agency.grant(&town, town.heads[3], 4, 70), Ok(()));
    let onward = town.pay(4, 5, 70);
    town.anchor();
    assert_eq!(agency.grant(&town, onward, 5, 70), Err(Fault::OverLoss));
    town.sign(2, late);
    town.anchor();
    assert_eq!(agency.pay_losses(&town), [(3, Ok(50)), (5, Err(Fault::OverLoss))]);
    assert_eq!(agency.pay_forfeits(&town), [(5, Err(Fault::OverLoss))]);
    assert_eq!(agency.pay(&town, &decision(&town, 5, 1, 50, 0)), [(5, Ok(50))]);
}

#[test]
fn a_grant_for_a_forced_send_is_refused_if_it_may_have_spent_a_loss_that_was_paid() {
    let (mut town, mut agency) = (Town::new(&[100, 20, 0, 0]), Agency::default());
    cheat(&mut town, 1, 3, 100);
    town.anchor();
    assert_eq!(agency.pay_losses(&town), [(3, Ok(100))]);
    claim_early(&mut town, 3, 2, 20);
    let forced = town.pay(3, 4, 120);
    town.anchor();
    assert_eq!(agency.grant(&town, forced, 4, 120), Err(Fault::OverLoss));
    assert_eq!(agency.grant(&town, forced, 4, 20), Ok(()));
}

#[test]
fn a_grant_for_a_send_that_has_arrived_is_refused_unless_it_fell_short_for_good() {
    let (mut town, mut agency) = (Town::new(&[50, 50, 0, 0]), Agency::default());
    let late = claim_early(&mut town, 3, 1, 50);
    let applied = town.sign(1, late);
    assert_eq!(agency.grant(&town, applied, 3, 50), Err(Fault::NotShort));
    town.anchor();
    assert_eq!(agency.grant(&town, applied, 3, 1), Err(Fault::NotShort));
    claim_early(&mut town, 3, 2, 50);
    let waiting = town.pay(3, 4, 100);
    assert_eq!(agency.grant(&town, waiting, 4, 50), Err(Fault::NotShort));
    town.anchor();
    assert_eq!(agency.grant(&town, waiting, 4, 51), Err(Fault::NotShort));
    assert_eq!(agency.grant(&town, waiting, 4, 50), Ok(()));
}

#[test]
fn a_missing_send_and_the_forced_send_that_spent_it_are_not_both_granted() {
    for is_grant_first in [true, false] {
        let (mut town, mut agency) = (Town::new(&[50, 0, 0]), Agency::default());
        let late = claim_early(&mut town, 2, 1, 50);
        let missing = town.fixture.network.id(&Block::after(&town.heads[1], late));
        let forced = town.pay(2, 3, 50);
        if is_grant_first {
            assert_eq!(agency.grant(&town, missing, 2, 50), Ok(()));
            town.anchor();
            assert_eq!(agency.grant(&town, forced, 3, 50), Err(Fault::OverLoss));
        } else {
            town.anchor();
            assert_eq!(agency.grant(&town, missing, 2, 50), Err(Fault::PassedOn));
            assert_eq!(agency.grant(&town, forced, 3, 50), Ok(()));
        }
    }
}

#[test]
fn nor_is_a_second_forced_send_that_spent_the_firsts_money() {
    let (mut town, mut agency) = (Town::new(&[50, 10, 0, 0, 0]), Agency::default());
    let late = claim_early(&mut town, 3, 1, 50);
    let missing = town.fixture.network.id(&Block::after(&town.heads[1], late));
    assert_eq!(agency.grant(&town, missing, 3, 50), Ok(()));
    town.pay(3, 4, 50);
    claim_early(&mut town, 4, 2, 10);
    let second = town.pay(4, 5, 60);
    town.anchor();
    assert_eq!(agency.grant(&town, second, 5, 60), Err(Fault::OverLoss));
    assert_eq!(agency.grant(&town, second, 5, 10), Ok(()));
}

/// When the agency pays, this run and one in which the send never comes have the same blocks.
#[test]
#[should_panic(expected = "has the grant and the send")]
fn a_missing_send_that_comes_after_its_grant_is_not_had_twice() {
    let (mut town, mut agency) = (Town::new(&[50, 0]), Agency::default());
    let late = claim_early(&mut town, 2, 1, 50);
    let missing = town.fixture.network.id(&Block::after(&town.heads[1], late.clone()));
    assert_eq!(agency.grant(&town, missing, 2, 50), Ok(()));
    town.sign(1, late);
    town.anchor();
    let has = town.lattice.balance(town.account(2)) + agency.paid_to(&town, 2);
    assert_eq!(has, 50, "the payee has the grant and the send");
}

#[test]
fn a_forced_send_whose_money_comes_in_part_is_made_good_in_either_order() {
    for is_grant_first in [true, false] {
        let (mut town, mut agency) = (Town::new(&[20, 100, 0, 0]), Agency::default());
        let late = claim_early(&mut town, 3, 1, 20);
        claim_early(&mut town, 3, 2, 100);
        let forced = town.pay(3, 4, 120);
        town.anchor();
        if is_grant_first {
            assert_eq!(agency.grant(&town, forced, 4, 100), Ok(()));
        }
        town.sign(1, late);
        town.anchor();
        assert_eq!(agency.pay_forfeits(&town), [(4, Ok(20))]);
        if !is_grant_first {
            assert_eq!(agency.grant(&town, forced, 4, 101), Err(Fault::InExport));
            assert_eq!(agency.grant(&town, forced, 4, 100), Ok(()));
        }
        assert_eq!(agency.paid_to(&town, 4), 120);
    }
}

/// The grant matches the forced send, so account 5's shortfall is charged to cheat 1 until the late money splits that send in two.
#[test]
fn paid_losses_that_swap_their_causes_are_not_paid_again() {
    for (has_new_victim, has_passed_on_another) in [(false, false), (true, false), (false, true), (true, true)] {
        let (mut town, mut agency) = (Town::new(&[1000, 100, 20, 0, 0, 0, 0, 0, 0]), Agency::default());
        let (shopper, stall, wholesaler, carter) = (7, 4, 5, 6);
        let before = town.heads[1];
        cheat(&mut town, 1, stall, 200);
        if has_passed_on_another {
            town.heads[1] = before;
            town.pay(1, wholesaler, 80);
            town.pay(wholesaler, 9, 80);
        }
        cheat(&mut town, 2, shopper, 100);
        let late = claim_early(&mut town, shopper, 3, 20);
        let forced = town.pay(shopper, stall, 120);
        town.anchor();
        assert_eq!(agency.grant(&town, forced, stall, 120), Ok(()));
        town.pay(0, stall, 120);
        town.pay(stall, wholesaler, 200);
        town.anchor();
        assert_eq!(agency.pay_losses(&town)[..2], [(stall, Ok(120)), (wholesaler, Ok(80))]);

        town.sign(3, late);
        town.pay(stall, carter, 120);
        if has_new_victim {
            town.heads[1] = before;
            town.pay(1, 8, 90);
        }
        town.anchor();
        let mut outcomes = agency.pay_losses(&town);
        outcomes.extend(agency.pay_forfeits(&town));
        assert!(outcomes.contains(&(carter, Err(Fault::OverLoss))), "{outcomes:?}");
        outcomes.retain(|(_, outcome)| outcome.is_ok());
        assert_eq!(outcomes, Vec::from_iter(has_new_victim.then_some((8, Ok(90)))));
    }
}

#[test]
fn a_loss_that_a_decision_has_paid_again_takes_nothing_from_another_cheats_victim() {
    let (mut town, mut agency) = (Town::new(&[200, 200, 0, 0, 0]), Agency::default());
    cheat(&mut town, 1, 3, 100);
    town.anchor();
    assert_eq!(agency.pay_losses(&town), [(3, Ok(100))]);
    town.pay(3, 4, 100);
    town.anchor();
    assert_eq!(agency.pay(&town, &decision(&town, 4, 1, 100, 0)), [(4, Ok(100))]);
    cheat(&mut town, 2, 3, 50);
    town.pay(3, 5, 50);
    town.anchor();
    assert_eq!(agency.pay_losses(&town), [(5, Ok(50))]);
}

/// It compares the trace with the search, so that it holds on a slow machine too.
#[test]
fn a_paid_loss_that_has_gone_to_many_payees_is_traced_in_about_the_time_that_it_takes_to_find_it() {
    const PAYEES: usize = 2000;
    let mut balances = vec![0; PAYEES + 2];
    balances[0] = PAYEES as u64;
    let (mut town, mut agency) = (Town::new(&balances), Agency::default());
    cheat(&mut town, 1, 2, PAYEES as u64);
    town.anchor();
    assert_eq!(agency.pay_losses(&town), [(2, Ok(PAYEES as u64))]);
    for payee in 3..3 + PAYEES {
        town.pay(2, payee, 1);
    }
    town.anchor();
    let fastest = |work: &dyn Fn()| {
        let times = (0..5).map(|_| {
            let start = std::time::Instant::now();
            work();
            start.elapsed()
        });
        times.min().unwrap()
    };
    let lost = totals(&town);
    let (search, trace) = (fastest(&|| _ = totals(&town)), fastest(&|| _ = agency.payouts(&lost)));
    assert!(trace < 3 * search, "the trace took {trace:?}, and the search {search:?}");
    assert_eq!(agency.pay_losses(&town), Vec::from_iter((3..3 + PAYEES).map(|payee| (payee, Err(Fault::OverLoss)))));
}

/// Account 2 has spent one cent twice. It pays account 3 out of a missing send, whose id comes first, and that is forced.
fn forced_send_of_a_cheat() -> (Town, BlockId, BlockId) {
    let mut town = Town::new(&[120, 1, 0, 0, 0]);
    let before = town.heads[2];
    let winner = town.pay(2, 0, 1);
    town.anchor();
    town.heads[2] = before;
    town.pay(2, 5, 1);
    town.heads[2] = winner;
    let late = claim_early(&mut town, 2, 1, 120);
    let missing = town.fixture.network.id(&Block::after(&town.heads[1], late));
    let forced = town.pay(2, 3, 120);
    assert!(town.lattice.has_conflict(town.account(2)));
    (town, missing, forced)
}

#[test]
fn a_cheats_forced_send_is_not_granted_at_every_hand() {
    for is_grant_first in [true, false] {
        let ((mut town, missing, forced), mut agency) = (forced_send_of_a_cheat(), Agency::default());
        town.anchor();
        assert_eq!(agency.grant(&town, missing, 2, 120), Err(Fault::PassedOn));
        if is_grant_first {
            assert_eq!(agency.grant(&town, forced, 3, 120), Ok(()));
        }
        let onward = town.pay(3, 4, 100);
        town.anchor();
        if is_grant_first {
            assert_eq!(agency.grant(&town, onward, 4, 100), Err(Fault::OverLoss));
        } else {
            assert_eq!(agency.grant(&town, forced, 3, 120), Err(Fault::PassedOn));
            assert_eq!(agency.grant(&town, forced, 3, 20), Ok(()));
            assert_eq!(agency.grant(&town, onward, 4, 100), Ok(()));
        }
    }
}

#[test]
fn a_cheats_missing_money_does_not_keep_another_loss_out_of_the_export() {
    let (mut town, mut agency) = (Town::new(&[50, 50, 120, 0, 0]), Agency::default());
    cheat(&mut town, 1, 4, 50);
    // A second claim of one send makes account 2 a cheat.
    claim_early(&mut town, 2, 3, 120);
    claim_early(&mut town, 2, 3, 120);
    let forced = town.pay(2, 4, 170);
    let onward = town.pay(4, 5, 170);
    town.anchor();
    assert_eq!(agency.pay_losses(&town), [(5, Ok(50))]);
    assert_eq!(agency.grant(&town, forced, 4, 51), Err(Fault::PassedOn));
    assert_eq!(agency.grant(&town, forced, 4, 50), Ok(()));
    assert_eq!(agency.grant(&town, onward, 5, 71), Err(Fault::InExport));
    assert_eq!(agency.grant(&town, onward, 5, 70), Ok(()));
}

/// The residents of a [`Flood`]. Accounts 1 and 2 cheat, and each of the accounts after these makes one late payment.
const RESIDENTS: std::ops::Range<usize> = 3..8;
const LATE_PAYERS: std::ops::Range<usize> = 8..12;

/// A random history in which every payment to a resident is bad or late. It keeps its own books, from the sends alone.
struct Flood {
    town: Town,
    agency: Agency,
    random: ChaCha8Rng,
    /// Each cheat's head before the send that won.
    forks: Vec<BlockId>,
    /// What each account's phone shows.
    believed: Vec<u64>,
    /// The payer, the payee and the cents of every payment to a resident.
    payments: Vec<(usize, usize, u64)>,
    /// Those that the agency holds.
    sends: Vec<(BlockId, usize, u64)>,
    unclaimed: Vec<(BlockId, usize, u64)>,
    unused_payers: std::ops::Range<usize>,
    late: Vec<(usize, Body)>,
    files: Vec<String>,
}

impl Flood {
    fn new(seed: u64) -> Self {
        let mut town = Town::new(&[10_000, 10_000, 0, 0, 0, 0, 0, 100, 100, 100, 100]);
        let forks = town.heads.clone();
        town.pay(1, 0, 10_000);
        town.pay(2, 0, 10_000);
        town.anchor();
        Self {
            town,
            agency: Agency::default(),
            random: ChaCha8Rng::seed_from_u64(seed),
            forks,
            believed: vec![0; LATE_PAYERS.end],
            payments: Vec::new(),
            sends: Vec::new(),
            unclaimed: Vec::new(),
            unused_payers: LATE_PAYERS,
            late: Vec::new(),
            files: Vec::new(),
        }
    }

    fn step(&mut self) {
        let (resident, cents) = (self.random.random_range(RESIDENTS), 10 * self.random.random_range(1..=10));
        match self.random.random_range(0..12) {
            0 | 1 => {
                let cheat = self.random.random_range(1..=2);
                self.town.heads[cheat] = self.forks[cheat];
                self.send(cheat, resident, cents);
            }
            2..=4 => self.spend(resident, cents.min(self.believed[resident])),
            5 => {
                let Some(payer) = self.unused_payers.next() else { return };
                self.late.push((payer, claim_early(&mut self.town, resident, payer, cents)));
                self.payments.push((payer, resident, cents));
                self.believed[resident] += cents;
                let missing = Block::after(&self.town.heads[payer], self.late[self.late.len() - 1].1.clone());
                let missing = self.town.fixture.network.id(&missing);
                if self.random.random_ratio(1, 4) && self.agency.grant(&self.town, missing, resident, cents).is_ok() {
                    self.late.pop();
                }
                let spent = self.random.random_range(cents..=self.believed[resident]);
                self.spend(resident, spent);
            }
            6 if !self.late.is_empty() => {
                let (payer, body) = self.late.remove(self.random.random_range(0..self.late.len()));
                self.town.sign(payer, body);
            }
            7 => self.claim(),
            8 | 9 if !self.sends.is_empty() => {
                let (send, payee, sent) = self.sends[self.random.random_range(0..self.sends.len())];
                let (payee, cents) = if self.random.random() { (payee, sent) } else { (resident, cents) };
                _ = self.agency.grant(&self.town, send, payee, cents);
            }
            _ => {
                let losses = LossSearch::whole(&self.town.lattice);
                self.files.extend([losses_csv(&losses.claims), forfeits_csv(&losses.forfeits)]);
                for _ in 0..2 {
                    let age = self.random.random_range(1..=self.files.len().min(4));
                    self.agency.pay(&self.town, &self.files[self.files.len() - age]);
                }
            }
        }
        self.town.anchor();
    }

    fn spend(&mut self, payer: usize, cents: u64) {
        let payee = self.random.random_range(RESIDENTS);
        if cents > 0 && payee != payer {
            self.believed[payer] -= cents;
            self.send(payer, payee, cents);
        }
    }

    fn send(&mut self, payer: usize, payee: usize, cents: u64) {
        let send = self.town.send(payer, payee, cents);
        // A cheat who signs the same payment again has signed one block.
        if self.sends.iter().all(|(known, ..)| *known != send) {
            self.payments.push((payer, payee, cents));
            self.sends.push((send, payee, cents));
            self.unclaimed.push((send, payee, cents));
        }
        if self.random.random_ratio(4, 5) {
            self.claim();
        }
    }

    fn claim(&mut self) {
        if let Some((source, payee, cents)) = self.unclaimed.pop() {
            self.town.sign(payee, Body::Receive { source });
            self.believed[payee] += cents;
        }
    }

    /// A loss that was paid twice is one for which some group of residents has had more than was paid to it from outside.
    fn assert_nothing_is_paid_twice(&self, seed: u64) {
        let paid = Vec::from_iter((0..RESIDENTS.end).map(|account| self.agency.paid_to(&self.town, account)));
        for group in 1..1u32 << RESIDENTS.len() {
            let has = |account: usize| (group << RESIDENTS.start) >> account & 1 == 1;
            let entered = self.payments.iter().filter(|(payer, payee, _)| !has(*payer) && has(*payee));
            let entered: u64 = entered.map(|(.., cents)| cents).sum();
            let paid: u64 = RESIDENTS.filter(|account| has(*account)).map(|account| paid[account]).sum();
            assert!(paid <= entered, "seed {seed}: {paid} paid for {entered} to {group:b} after {:?}", self.payments);
        }
    }

    /// Whether this account has been paid, or anybody whose money can have reached it.
    fn may_have_been_paid(&self, account: usize) -> bool {
        let mut upstream = vec![account];
        while let Some((payer, ..)) =
            self.payments.iter().find(|(payer, payee, _)| upstream.contains(payee) && !upstream.contains(payer))
        {
            upstream.push(*payer);
        }
        upstream.iter().any(|account| self.agency.paid_to(&self.town, *account) > 0)
    }
}

#[test]
fn in_any_order_no_loss_is_paid_twice_no_refusal_is_untrue_and_a_decision_pays_the_rest() {
    let seeds = std::env::var("KESTREL_SEEDS").map_or(500, |seeds| seeds.parse().unwrap());
    for seed in 0..seeds {
        let mut flood = Flood::new(seed);
        for _ in 0..10 + seed % 30 {
            flood.step();
            flood.assert_nothing_is_paid_twice(seed);
        }
        let mut outcomes = flood.agency.pay_losses(&flood.town);
        outcomes.extend(flood.agency.pay_forfeits(&flood.town));
        flood.assert_nothing_is_paid_twice(seed);
        for (account, _) in outcomes.iter().filter(|(_, outcome)| outcome.is_err()) {
            assert!(flood.may_have_been_paid(*account), "seed {seed}: {outcomes:?}");
        }

        let Flood { town, mut agency, .. } = flood;
        let number = |address| town.heads.iter().position(|head| head.account == address).unwrap();
        let (claims, mut owed) = (LossSearch::whole(&town.lattice).claims, [0; RESIDENTS.end]);
        for loss in claims.iter().filter(|loss| loss.kept > 0) {
            agency.pay(&town, &decision(&town, number(loss.victim), number(loss.cheat), loss.kept, 0));
            owed[number(loss.victim)] += loss.kept;
        }
        for account in RESIDENTS {
            assert!(agency.paid_to(&town, account) >= owed[account], "seed {seed}: account {account} stays short");
        }
    }
}

/// Residents claim and spend what the agency pays, which changes the cause that their later payments are charged to.
#[test]
fn nor_is_a_loss_paid_twice_if_residents_spend_what_they_are_paid() {
    let seeds = std::env::var("KESTREL_SEEDS").map_or(300, |seeds| seeds.parse().unwrap());
    for seed in 0..seeds {
        let mut flood = Flood::new(seed);
        for _ in 0..20 + seed % 30 {
            let known = flood.agency.signed.len();
            flood.step();
            for (_, to, amount) in &flood.agency.signed[known..] {
                let payee = flood.town.heads.iter().position(|head| head.account == *to).unwrap();
                flood.town.pay(0, payee, amount.cents());
                flood.believed[payee] += amount.cents();
            }
            flood.town.anchor();
            flood.assert_nothing_is_paid_twice(seed);
        }
    }
}
