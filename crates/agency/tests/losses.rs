//! Losses, and the audit of an export, on lattices that are built by hand.

use kestrel_agency::audit::{Audit, Finding};
use kestrel_agency::compensation::{DECISIONS_HEADER, Decision, losses_csv};
use kestrel_agency::{Evidence, Fate, Forfeit, LossSearch, Money, Postings, forfeits_csv};
use kestrel_lattice::fixture::{Fixture, send};
use kestrel_lattice::town::Town;
use kestrel_lattice::{Block, Body, Checkpoint, Handover, Posting, SecretKey, Successor};

const CHEAT: usize = 1;

/// The cheat has 100 and account 3 has 50. He pays 2 the 100, which is anchored, and is about to sign again.
fn town() -> Town {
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

/// The file of losses as (victim, lost, payable). The search must give the same in the smallest steps.
fn claims(town: &Town) -> Vec<(usize, u64, u64)> {
    let mut search = LossSearch::start(&town.lattice);
    while !search.step(&town.lattice, 1) {}
    let losses = search.finish();
    assert_eq!(losses, LossSearch::whole(&town.lattice));
    let number = |address| town.heads.iter().position(|head| head.account == address).unwrap();
    let mut rows: Vec<_> = losses.claims.iter().map(|loss| (number(loss.victim), loss.lost, loss.payable)).collect();
    rows.sort_unstable();
    rows
}

/// Those, when all are within the cap.
fn payable(town: &Town) -> Vec<(usize, u64)> {
    let rows = claims(town).into_iter().inspect(|(_, lost, payable)| assert_eq!(lost, payable));
    rows.map(|(victim, lost, _)| (victim, lost)).collect()
}

fn evidence(town: &Town) -> Vec<u8> {
    let mut evidence = Evidence::start(&town.lattice);
    std::iter::from_fn(|| evidence.step(&town.lattice, 500)).flatten().collect()
}

#[test]
fn a_loss_moves_on_with_the_money_and_is_payable_once_final() {
    let mut town = town();
    town.pay(CHEAT, 4, 100);
    town.pay(4, 5, 70);
    town.pay(5, 6, 70);
    assert_eq!((LossSearch::whole(&town.lattice).double_spends[0].lost(), payable(&town)), (100, vec![]));
    town.anchor();
    assert_eq!(payable(&town), [(4, 30), (6, 70)]);
    town.pay(6, 5, 10);
    assert_eq!(payable(&town), [(4, 30)]);
    town.anchor();
    assert_eq!(payable(&town), [(4, 30), (5, 10), (6, 60)]);
}

#[test]
fn a_payment_that_mixed_good_money_with_bad_loses_only_the_bad() {
    let mut town = town();
    town.pay(CHEAT, 3, 100);
    town.pay(3, 2, 20);
    town.pay(3, 4, 120);
    town.anchor();
    assert_eq!(payable(&town), [(3, 10), (4, 90)]);
}

#[test]
fn a_cheat_cannot_sign_a_loss_that_no_phone_would_have_believed() {
    let mut town = town();
    town.pay(CHEAT, CHEAT, 30);
    town.send(CHEAT, 2, 10);
    town.pay(CHEAT, 5, 40);
    town.pay(CHEAT, 4, 1_000_000);
    town.pay(CHEAT, 6, 60);
    town.pay(5, 6, 1_000_000);
    town.anchor();
    assert_eq!(payable(&town), [(4, 50), (6, 40)]);
    let fates: Vec<Fate> =
        LossSearch::whole(&town.lattice).double_spends[0].flows.iter().map(|flow| flow.fate).collect();
    use Fate::*;
    assert_eq!(fates, [Unclaimed, Unclaimed, Taken, Taken, Uncovered, Taken]);
}

#[test]
fn the_cap_is_shared_equally_so_that_an_accomplice_cannot_crowd_a_victim_out() {
    let mut town = town();
    let fork = town.heads[CHEAT];
    for (payee, cents) in [(4, 10), (5, 80)].into_iter().chain((81..100).map(|cents| (6, cents))) {
        town.heads[CHEAT] = fork;
        town.pay(CHEAT, payee, cents);
    }
    town.anchor();
    assert_eq!(claims(&town), [(4, 10, 10), (5, 80, 45), (6, 1710, 45)]);
}

#[test]
fn a_friend_who_pays_the_cheat_back_again_and_again_does_not_raise_his_cap() {
    let mut town = Town::new(&[100, 500, 0]);
    for _ in 0..5 {
        town.pay(CHEAT, 2, 100);
        town.pay(2, CHEAT, 100);
    }
    spend_for_good(&mut town, CHEAT, 2, 100);
    let fork = town.heads[CHEAT];
    for cents in [100, 99, 98] {
        town.heads[CHEAT] = fork;
        town.pay(CHEAT, 3, cents);
    }
    town.anchor();
    assert_eq!(claims(&town), [(3, 297, 100)]);
}

#[test]
fn wages_from_an_account_with_a_long_history_count_towards_the_cap() {
    let mut town = Town::new(&[0, 500, 0, 0]);
    for _ in 0..10_100 {
        town.pay(2, 3, 1);
        town.pay(3, 2, 1);
    }
    town.pay(2, CHEAT, 100);
    spend_for_good(&mut town, CHEAT, 3, 100);
    town.pay(CHEAT, 4, 100);
    town.anchor();
    assert_eq!(payable(&town), [(4, 100)]);
}

#[test]
fn a_history_of_over_two_million_blocks_does_not_lower_the_cap() {
    let mut town = Town::new(&[0, 500, 0, 0]);
    // The signatures of the later payments cover these blocks.
    let append = |town: &mut Town, account: usize, body| {
        let block = Block::after(&town.heads[account], body);
        town.heads[account] = town.fixture.network.id(&block);
        town.lattice.insert(&town.heads[account], &block, None);
        town.heads[account]
    };
    for (payer, payee) in [(2, 3), (3, 2)].repeat(550_000) {
        let to = town.heads[payee].account;
        let source = append(&mut town, payer, send(to, 500));
        append(&mut town, payee, Body::Receive { source });
    }
    town.pay(2, CHEAT, 100);
    spend_for_good(&mut town, CHEAT, 3, 100);
    town.pay(CHEAT, 4, 100);
    town.anchor();
    assert_eq!(payable(&town), [(4, 100)]);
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
    assert_eq!(claims(&town), [(7, 100, 100), (7, 110, 0), (7, 110, 10)]);
}

#[test]
fn a_payment_that_two_cheats_made_fall_short_is_charged_to_each_for_his_part() {
    let mut town = Town::new(&[10, 40, 0, 0, 0]);
    for (cheat, cents) in [(1, 10), (2, 40)] {
        spend_for_good(&mut town, cheat, 5, cents);
        town.pay(cheat, 3, cents);
    }
    town.pay(3, 4, 50);
    town.anchor();
    assert_eq!(payable(&town), [(4, 10), (4, 40)]);
}

#[test]
fn an_audit_accepts_only_the_agencys_own_decisions_within_a_loss() {
    let mut town = town();
    town.pay(CHEAT, 4, 100);
    town.anchor();
    let (network, [cheat, victim]) = (&town.fixture.network, [CHEAT, 4].map(|account| town.heads[account].account));
    let audit = Audit::of(network, &evidence(&town)[..]).unwrap();
    let decision =
        Decision { victim, cents: 100, cheat, by: "Amal".into(), reason: "a, \"b\"".into(), time: "May".into() };
    let file = |decision: &Decision, signer: usize| {
        format!("{DECISIONS_HEADER}\n{}", String::from_utf8(decision.signed_row(network, &town.keys[signer])).unwrap())
    };
    let check = |file: String| audit.check_decisions(file.as_bytes());
    assert_eq!(check(file(&decision, 0)), Ok(vec![decision.clone()]));
    assert_eq!(check(file(&Decision { cents: 101, ..decision.clone() }, 0)), Err(Finding::Overpaid(1)));
    for (honest, doctored) in
        [(",100,", ",99,"), ("Amal", "Badr"), ("address,cents,double_spender", "double_spender,cents,address")]
    {
        assert_eq!(check(file(&decision, 0).replace(honest, doctored)), Err(Finding::Decision(1)));
    }
    assert_eq!(check(file(&decision, 4)), Err(Finding::Decision(1)));
    for again in [decision.clone(), Decision { cents: 99, ..decision.clone() }] {
        let row = String::from_utf8(again.signed_row(network, &town.keys[0])).unwrap();
        assert_eq!(check(file(&decision, 0) + &row), Err(Finding::Repeated(2)));
    }
}

/// A decision is made after the export, so the folder without it is just the folder as it was before.
#[test]
#[should_panic(expected = "the audit passes without the decision")]
fn an_audit_fails_if_a_decision_has_been_taken_out() {
    let mut town = town();
    town.pay(CHEAT, 4, 100);
    town.anchor();
    let (network, [cheat, victim]) = (&town.fixture.network, [CHEAT, 4].map(|account| town.heads[account].account));
    let audit = Audit::of(network, &evidence(&town)[..]).unwrap();
    let decision = Decision { victim, cents: 100, cheat, by: "Amal".into(), reason: "b".into(), time: "May".into() };
    let header = format!("{DECISIONS_HEADER}\n").into_bytes();
    assert!(audit.check_decisions(&[header.clone(), decision.signed_row(network, &town.keys[0])].concat()).is_ok());
    assert!(audit.check_decisions(&header).is_err(), "the audit passes without the decision");
}

#[test]
fn the_parts_of_the_money_add_up() {
    let mut town = town();
    town.pay(2, 3, 30);
    town.sign(0, send(town.heads[4].account, 7));
    assert_eq!(
        Money::of(&town.lattice),
        Money { issued: 1150, reserve: 993, settled: 120, provisional: 30, unclaimed: 7, forfeited: 0 }
    );
}

#[test]
fn the_sure_reserve_has_mints_and_final_money_and_nothing_provisional() {
    let mut town = town();
    let reserve = |town: &Town| kestrel_agency::sure_reserve(&town.lattice);
    town.sign(0, kestrel_lattice::fixture::mint(5));
    town.send(0, 4, 1000);
    town.pay(3, 0, 20);
    assert_eq!(reserve(&town), 5);
    town.anchor_only([0]);
    assert_eq!(reserve(&town), 5, "the receive is anchored, and its send is not");
    let source = town.send(3, 0, 30);
    town.anchor();
    town.sign(0, Body::Receive { source });
    assert_eq!(reserve(&town), 55);
}

#[test]
fn an_audit_passes_an_export_and_no_doctored_one() {
    let mut town = town();
    town.pay(CHEAT, 4, 100);
    town.anchor();
    let late = Block::after(&town.heads[2], send(town.heads[5].account, 9));
    town.sign(5, Body::Receive { source: town.fixture.network.id(&late) });
    town.anchor();
    town.sign(2, late.body);
    town.anchor();
    town.pay(2, 3, 5);
    let (evidence, network) = (evidence(&town), &town.fixture.network);
    let mut reader = Postings::start(&town.lattice);
    let rows = std::iter::from_fn(|| reader.step(&town.lattice)).flatten().map(|row| row.to_string());
    let rows: Vec<String> = [Posting::HEADER.into()].into_iter().chain(rows).collect();
    let losses = losses_csv(&LossSearch::whole(&town.lattice).claims);
    assert!(rows.last().unwrap().ends_with(",-9,9,0") && losses.ends_with(",100,100\n"));

    let audit = Audit::of(network, &evidence[..]).unwrap();
    let check = |rows: &[String]| audit.check_postings(rows.join("\n").as_bytes());
    assert_eq!((check(&rows), audit.check_losses(&losses)), (Ok(17), Ok(())));
    for at in 1..rows.len() {
        let (mut changed, mut dropped, mut repeated) = (rows.clone(), rows.clone(), rows.clone());
        changed[at].push('1');
        dropped.remove(at);
        repeated.insert(at, rows[at].clone());
        assert!([changed, dropped, repeated].iter().all(|rows| check(rows).is_err()), "line {at}");
    }
    let mut swapped = rows.clone();
    let [open, mint] = [0, 1].map(|seq| format!(",{},{seq},", town.heads[0].account));
    let [open, mint] = [open, mint].map(|place| rows.iter().position(|row| row.contains(&place)).unwrap());
    swapped.swap(open, mint);
    assert!(check(&swapped).is_err());
    let with_a_higher_cap = losses.replace(",100,100\n", ",900,100\n");
    for doctored in [losses.replacen(",100,", ",900,", 1), with_a_higher_cap, losses.repeat(2), losses_csv(&[])] {
        assert!(audit.check_losses(&doctored).is_err());
    }

    assert_eq!(Audit::of(&Fixture::new(2).network, &evidence[..]).err(), Some(Finding::Forged(1)));
    assert_eq!(Audit::of(network, &evidence[..evidence.len() - 5]).err(), Some(Finding::Garbled));
    for at in (0..evidence.len()).step_by(7) {
        let mut flipped = evidence.clone();
        flipped[at] ^= 1;
        assert!(Audit::of(network, &flipped[..]).is_err(), "byte {at}");
    }
}

#[test]
fn a_forfeit_follows_the_shortfall_to_whoever_bore_it_last_and_is_not_payable_under_a_cap() {
    let mut town = town();
    town.pay(CHEAT, 6, 100);
    let late = Block::after(&town.heads[3], send(town.heads[4].account, 50));
    town.sign(4, Body::Receive { source: town.fixture.network.id(&late) });
    let forced = town.pay(4, 5, 40);
    town.pay(5, 6, 15);
    town.anchor_only([4, 5, 6]);
    assert_eq!(LossSearch::whole(&town.lattice).forfeits, []);
    town.sign(3, late.body);
    town.anchor();
    assert_eq!((payable(&town), Money::of(&town.lattice).forfeited), (vec![(6, 100)], 40));

    let forfeits = LossSearch::whole(&town.lattice).forfeits;
    let bearers = [(town.heads[5].account, 25), (town.heads[6].account, 15)].into();
    assert_eq!(forfeits, [Forfeit { send: forced, payee: town.heads[5].account, cents: 40, bearers, is_final: true }]);
    let (audit, file) = (Audit::of(&town.fixture.network, &evidence(&town)[..]).unwrap(), forfeits_csv(&forfeits));
    assert_eq!(audit.check_forfeits(&file), Ok(()));
    for doctored in [file.replace(",25\n", ",26\n"), forfeits_csv(&[])] {
        assert!(audit.check_forfeits(&doctored).is_err());
    }
}

#[test]
fn a_claim_is_listed_for_as_long_as_its_send_is_missing() {
    let mut town = town();
    let late = Block::after(&town.heads[3], send(town.heads[4].account, 50));
    let source = town.fixture.network.id(&late);
    let receive = town.sign(4, Body::Receive { source });
    town.anchor();
    let audit = |town: &Town| Audit::of(&town.fixture.network, &evidence(town)[..]).unwrap();
    let header = "payee,payer,receive,send,verdict\n";
    let file = format!("{header}{},{},{receive},{source},waiting\n", receive.account, source.account);
    assert_eq!(audit(&town).missing_sends_csv(), file);
    assert!(audit(&town).check_missing_sends(Some(header)).is_err());
    assert_eq!(audit(&town).check_missing_sends(Some(&file)), Ok(None));
    assert_eq!(audit(&town).check_missing_sends(None), Ok(Some(file)), "deleting the file must hide nothing");
    town.sign(3, late.body);
    assert_eq!(audit(&town).check_missing_sends(None), Ok(None));
    assert_eq!(audit(&town).missing_sends_csv(), header);
}

#[test]
fn an_audit_refuses_a_fork_that_the_account_did_not_sign() {
    let mut town = town();
    town.keys[CHEAT] = town.keys[4].clone();
    town.pay(CHEAT, 4, 100);
    let finding = Audit::of(&town.fixture.network, &evidence(&town)[..]).err();
    assert_eq!(finding, Some(Finding::Unproved(town.heads[CHEAT])));
}

#[test]
fn an_audit_takes_no_proof_from_the_thief_of_a_replaced_ledger_key() {
    let mut town = town();
    let (network, stolen) = (town.fixture.network.clone(), town.fixture.ledger.clone());
    let ((after, prev), key) = (town.lattice.last_checkpoint(), SecretKey::from_seed([1; 32]));
    let successor = Successor { key: key.public(), after, repeats_to: after + 1 };
    let handover = Some(Handover::sign(&network, &town.keys[0], 1, successor).into());
    town.lattice
        .insert_checkpoint(&Checkpoint { handover, ..Checkpoint::sign(&network, &key, after + 1, prev, Vec::new()) });
    town.lattice.update();
    let honest = evidence(&town);
    assert!(Audit::of(&network, &honest[..]).is_ok());

    // The thief makes account 3 a cheat, and his friend its victim.
    let spent = town.lattice.winner(town.account(3), 0).unwrap();
    let forged = Block::after(&town.lattice.id(spent), send(town.heads[4].account, 50));
    let last = town.lattice.checkpoints_numbered(after).next().unwrap();
    let rival = Checkpoint::sign(&network, &stolen, after, last.prev, vec![network.id(&forged)]);
    let piece = |bytes: Vec<u8>| [&(bytes.len() as u32).to_le_bytes()[..], &bytes].concat();
    let checkpoint = |it: &Checkpoint| piece(postcard::to_stdvec(&(0_u8, it)).unwrap());
    let block = piece(postcard::to_stdvec(&(1_u8, &forged, None::<()>)).unwrap());
    let (body, end) = honest.split_at(honest.len() - 5);
    let beside = [body, &checkpoint(&rival), &block, end].concat();
    let genuine = checkpoint(&last);
    let at = body.windows(genuine.len()).position(|it| it == genuine).unwrap();
    let before = [&body[..at], &checkpoint(&rival), &body[at..], &block, end].concat();
    for doctored in [beside, before] {
        assert_eq!(Audit::of(&network, &doctored[..]).err(), Some(Finding::ReplacedKey(after)));
    }
}

#[test]
fn a_forfeit_is_exported_only_once_it_and_its_bearers_are_final() {
    let mut town = town();
    let rows = |town: &Town| forfeits_csv(&LossSearch::whole(&town.lattice).forfeits).lines().count() - 1;
    let late = Block::after(&town.heads[3], send(town.heads[4].account, 50));
    town.sign(4, Body::Receive { source: town.fixture.network.id(&late) });
    town.pay(4, 5, 40);
    town.anchor_only([4, 5]);
    town.sign(3, late.body);
    assert_eq!(rows(&town), 0, "the late money can still lose");
    town.anchor();
    assert_eq!(rows(&town), 1);
    town.pay(5, 6, 15);
    assert_eq!(rows(&town), 0, "the payment that moves the shortfall is provisional");
    town.anchor();
    assert_eq!(rows(&town), 2);
}

/// The file of losses as (victim, cheat, lost).
fn causes(town: &Town) -> Vec<(usize, usize, u64)> {
    let number = |address| town.heads.iter().position(|head| head.account == address).unwrap();
    let losses = LossSearch::whole(&town.lattice).claims;
    let mut rows: Vec<_> = losses.iter().map(|loss| (number(loss.victim), number(loss.cheat), loss.lost)).collect();
    rows.sort_unstable();
    rows
}

/// Account 3 has taken a bad 100 from cheat 1, and then a bad 50 from cheat 2.
fn twice_a_victim() -> Town {
    let mut town = Town::new(&[100, 50, 0, 0, 0]);
    for (cheat, cents) in [(1, 100), (2, 50)] {
        spend_for_good(&mut town, cheat, 5, cents);
        town.pay(cheat, 3, cents);
        town.anchor();
    }
    town
}

#[test]
fn a_payment_that_falls_short_is_charged_to_its_payers_latest_loss() {
    let mut town = twice_a_victim();
    town.pay(3, 4, 50);
    town.anchor();
    assert_eq!(causes(&town), [(3, 1, 100), (4, 2, 50)]);
}

#[test]
fn but_not_to_one_that_the_agency_has_made_good() {
    let mut town = twice_a_victim();
    town.pay(0, 3, 50);
    town.pay(3, 5, 50);
    town.pay(3, 4, 100);
    town.anchor();
    assert_eq!(causes(&town), [(3, 2, 50), (4, 1, 100)]);
}

/// The agency's second payment is an ordinary grant that happens to equal her second loss.
#[test]
fn a_grant_that_equals_her_latest_loss_does_not_bring_back_one_that_was_made_good() {
    let mut town = Town::new(&[100, 50, 0, 0, 0]);
    for (cheat, cents) in [(1, 100), (2, 50)] {
        spend_for_good(&mut town, cheat, 5, cents);
        town.pay(cheat, 3, cents);
        town.pay(0, 3, cents);
        town.pay(3, 5, cents);
        town.anchor();
    }
    town.pay(3, 4, 50);
    town.anchor();
    assert_eq!(causes(&town), [(3, 1, 100), (4, 2, 50)]);
}

/// She had learnt of the later loss, and spent the first cheat's money. Her blocks are those of the other case.
#[test]
#[should_panic(expected = "the stall had the first cheat's money")]
fn nor_to_one_that_she_had_learnt_of_and_was_not_paid_for() {
    let mut town = twice_a_victim();
    town.pay(3, 4, 50);
    town.anchor();
    assert_eq!(causes(&town), [(3, 1, 50), (3, 2, 50), (4, 1, 50)], "the stall had the first cheat's money");
}

#[test]
fn an_earlier_builds_export_passes_as_such_and_not_if_it_is_doctored() {
    for is_forced in [true, false] {
        let mut town = town();
        town.pay(CHEAT, 4, 100);
        town.anchor();
        let late = Block::after(&town.heads[3], send(town.heads[4].account, 50));
        town.sign(4, Body::Receive { source: town.fixture.network.id(&late) });
        town.pay(4, 5, 30);
        if is_forced {
            town.anchor();
        }
        let [cheat, shopper, stall] = [CHEAT, 4, 5].map(|account| town.heads[account].account);
        let rows = match is_forced {
            true => format!("{stall},30,{cheat},100,30\n{shopper},70,{cheat},100,70\n"),
            false => format!("{shopper},100,{cheat},100,100\n"),
        };
        let (earlier, forfeits) = (losses_csv(&[]) + &rows, forfeits_csv(&[]));
        let mut audit = Audit::of(&town.fixture.network, &evidence(&town)[..]).unwrap();
        for file in [losses_csv(&audit.losses.claims), earlier.replace(",100,", ",101,")] {
            assert!(!audit.adopt_earlier_losses(&file, &forfeits));
        }
        assert!(audit.check_losses(&earlier).is_err());
        assert!(audit.adopt_earlier_losses(&earlier, &forfeits));
        assert_eq!(audit.check_losses(&earlier), Ok(()));
    }
}
