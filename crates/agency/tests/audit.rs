//! The totals, and the audit of an export, on lattices that are built by hand.

use kestrel_agency::audit::{Audit, Finding, PostingCheck};
use kestrel_agency::{Evidence, Forfeit, LossSearch, Money, Postings, forfeits_csv, losses_csv};
use kestrel_lattice::debts::WriteOff;
use kestrel_lattice::fixture::{Fixture, send};
use kestrel_lattice::town::Town;
use kestrel_lattice::{Block, Body, Checkpoint, ClosingOrder, Domain, Handover, Posting, Proof, SecretKey, Successor};

use crate::compensation::town;

const CHEAT: usize = 1;

fn evidence(town: &Town) -> Vec<u8> {
    let mut evidence = Evidence::start(&town.lattice);
    std::iter::from_fn(|| evidence.step(&town.lattice, 500)).flatten().collect()
}

fn audit_of_old_network(town: &Town) -> Audit {
    Audit::of(&town.fixture.network.clone().founded_before_debts(), &evidence(town)[..]).unwrap()
}

#[test]
fn an_earlier_versions_forfeits_pass_only_as_the_blocks_show_them() {
    let mut town = town();
    let late = Block::after(&town.heads[3], send(town.heads[4].account, 50));
    town.sign(4, Body::Receive { source: town.fixture.network.id(&late) });
    let forced = town.pay(4, 5, 40);
    town.anchor();
    town.sign(3, late.body);
    town.anchor();
    let audit = audit_of_old_network(&town);
    let [bystander, payee] = [3, 5].map(|account| town.heads[account].account.to_string());
    let row = format!("{forced},{payee},40,{payee},40\n");
    let file = format!("send,payee,forfeited,bearer,lost\n{row}");
    assert_eq!(audit.check_earlier_forfeits(&file), Ok(()));
    for (doctored, line) in [
        (file.replacen(",40,", ",41,", 1), 2),
        (file.replace(",40\n", ",41\n"), 2),
        (file.replacen(&payee, &bystander, 1), 2),
        (file.replace(&format!("40,{payee}"), &format!("40,{bystander}")), 2),
        (format!("{file}{row}"), 3),
        (file.replace(&row, ""), 2),
    ] {
        assert_eq!(audit.check_earlier_forfeits(&doctored), Err(Finding::UnfoundedForfeit(line)), "{doctored}");
    }
}

#[test]
fn an_audit_accepts_only_the_agencys_own_decisions() {
    let mut town = town();
    town.pay(CHEAT, 4, 100);
    town.anchor();
    let (network, [cheat, victim]) = (&town.fixture.network, [CHEAT, 4].map(|account| town.heads[account].account));
    let audit = Audit::of(network, &evidence(&town)[..]).unwrap();
    let subject = network.subject(&postcard::to_stdvec(&(victim, 100_u64, cheat, "Amal", "a, b", "May")).unwrap());
    let row = |signer: usize| {
        let signature = hex::encode(town.keys[signer].sign(Domain::Decision, &subject).0);
        format!("{victim},100,{cheat},Amal,\"a, b\",May,{signature}\n")
    };
    let file = |rows: String| format!("address,cents,double_spender,by,reason,time,signature\n{rows}");
    let check = |file: String| audit.check_decisions(file.as_bytes());
    assert_eq!(check(file(row(0))).unwrap()[0].reason, "a, b");
    for (honest, doctored) in
        [(",100,", ",99,"), ("Amal", "Badr"), ("address,cents,double_spender", "double_spender,cents,address")]
    {
        assert_eq!(check(file(row(0)).replace(honest, doctored)), Err(Finding::Decision(1)));
    }
    assert_eq!(check(file(row(4))), Err(Finding::Decision(1)));
    assert_eq!(check(file(row(0).repeat(2))), Err(Finding::Repeated(2)));

    let subject = network.subject(&postcard::to_stdvec(&(victim, 101_u64, cheat, "Amal", "a", "May")).unwrap());
    let signature = hex::encode(town.keys[0].sign(Domain::Decision, &subject).0);
    assert_eq!(check(file(format!("{victim},101,{cheat},Amal,a,May,{signature}\n"))), Err(Finding::Overpaid(1)));
}

#[test]
fn an_audit_holds_the_ledger_to_the_terms_of_each_closing() {
    let finding = |misdeed: fn(&mut Town)| {
        let mut town = Town::new(&[100, 0, 50]);
        town.close(1, 2);
        misdeed(&mut town);
        town.anchor();
        match Audit::of(&town.fixture.network, &evidence(&town)[..]) {
            Err(Finding::Closing(_, why)) => why,
            other => other.map(|_| "none").unwrap(),
        }
    };
    assert_eq!(finding(|town| _ = town.close(2, 3)), "none");
    assert_eq!(finding(|town| _ = town.send(1, 3, 1)), "a closed account pays only its heir");
    assert_eq!(finding(|town| _ = town.close(3, 1)), "its heir was closed");
    let late = |town: &mut Town| {
        let order =
            ClosingOrder::sign(&town.fixture.network, &town.keys[0], town.heads[3].account, town.heads[2].account, 2);
        town.sign(3, Body::Close(order.into()));
    };
    assert_eq!(finding(late), "its order had lapsed");
}

#[test]
fn an_audit_takes_no_signature_of_a_closed_key() {
    let mut town = Town::new(&[100, 0]);
    let block = Block::after(&town.close(1, 2), send(town.heads[2].account, 5));
    let (honest, id) = (evidence(&town), town.fixture.network.id(&block));
    let piece = postcard::to_stdvec(&(1_u8, &block, Some(Proof::Signed(town.keys[1].sign_block(&id))))).unwrap();
    let (body, end) = honest.split_at(honest.len() - 5);
    let doctored = [body, &(piece.len() as u32).to_le_bytes(), &piece, end].concat();
    assert_eq!(Audit::of(&town.fixture.network, &doctored[..]).err(), Some(Finding::Unproved(id)));
}

#[test]
fn an_audit_takes_a_write_off_only_from_the_agency() {
    let mut town = town();
    town.pay(CHEAT, 4, 100);
    town.anchor();
    let (network, write_off) = (&town.fixture.network, WriteOff::of(&town.lattice));
    let debtors = |signer: &SecretKey| {
        let signed = (write_off.clone(), signer.sign(Domain::WriteOff, &write_off.digest(network)));
        let evidence =
            Evidence::start(&town.lattice).with_write_off(Some(signed)).step(&town.lattice, usize::MAX).unwrap();
        Audit::of(network, &evidence[..]).map(|audit| audit.losses.debtors.len())
    };
    assert_eq!(
        [&town.keys[0], &town.fixture.ledger, &town.keys[CHEAT]].map(debtors),
        [Ok(0), Err(Finding::WriteOff), Err(Finding::WriteOff)]
    );
}

#[test]
fn the_parts_of_the_money_add_up() {
    let mut town = town();
    town.pay(2, 3, 30);
    town.sign(0, send(town.heads[4].account, 7));
    assert_eq!(
        Money::of(&town.lattice),
        Money {
            issued: 1150,
            reserve: 993,
            settled: 120,
            provisional: 30,
            unclaimed: 7,
            forfeited: 0,
            redeemed: 0,
            owed: 0
        }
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
    let losses = losses_csv(&LossSearch::whole(&town.lattice).rejected);
    assert!(rows.last().unwrap().ends_with(",-9,9,0") && losses.ends_with(",100,100\n"));

    let audit = Audit::of(network, &evidence[..]).unwrap();
    let check = |rows: &[String]| {
        audit.fill(&mut PostingCheck::start(rows.join("\n").as_bytes()).unwrap(), &|_, _| {}).map_err(drop)
    };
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
    let with_more_owed = losses.replace(",100,100\n", ",900,100\n");
    for doctored in [losses.replacen(",100,", ",900,", 1), with_more_owed, losses.repeat(2), losses_csv(&[])] {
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
fn an_audit_passes_the_forfeits_and_no_doctored_ones() {
    let mut town = town();
    town.pay(CHEAT, 6, 100);
    let late = Block::after(&town.heads[3], send(town.heads[4].account, 50));
    town.sign(4, Body::Receive { source: town.fixture.network.id(&late) });
    let forced = town.pay(4, 5, 40);
    town.pay(5, 6, 15);
    town.anchor_only([4, 5, 6]);
    assert_eq!(Forfeit::all(&town.lattice), []);
    town.sign(3, late.body);
    town.anchor();
    assert_eq!(Money::of(&town.lattice).forfeited, 40);

    let forfeits = Forfeit::all(&town.lattice);
    assert_eq!(forfeits, [Forfeit { send: forced, payee: town.heads[5].account, cents: 40, payable: 40 }]);
    let (audit, file) = (Audit::of(&town.fixture.network, &evidence(&town)[..]).unwrap(), forfeits_csv(&forfeits));
    assert_eq!(audit.check_forfeits(&file), Ok(()));
    for doctored in [file.replace(",40\n", ",41\n"), forfeits_csv(&[])] {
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
fn a_new_export_cannot_pass_for_an_earlier_versions() {
    let mut town = town();
    let header = "address,cents,double_spender,cap,lost\n";
    let is_earlier = |town: &Town| audit_of_old_network(town).is_from_before_debts(header);
    assert!(is_earlier(&town));
    assert!(!Audit::of(&town.fixture.network, &evidence(&town)[..]).unwrap().is_from_before_debts(header));
    let mut upgraded = audit_of_old_network(&town);
    upgraded.lattice.set_write_off(WriteOff::of(&town.lattice));
    assert!(!upgraded.is_from_before_debts(header));
    town.close(CHEAT, 0);
    assert!(!is_earlier(&town));
}

#[test]
fn an_earlier_versions_losses_pass_only_within_what_the_blocks_show() {
    let mut town = town();
    town.pay(CHEAT, 4, 100);
    town.anchor();
    let audit = audit_of_old_network(&town);
    let [cheat, bystander, victim] = [CHEAT, 3, 4].map(|account| town.heads[account].account.to_string());
    let row = format!("{victim},100,{cheat},100,100\n");
    let file = format!("address,cents,double_spender,cap,lost\n{row}");
    assert!(audit.is_from_before_debts(&file));
    let omitted = |cents| Err(Finding::OmittedLoss(town.heads[4].account, cents));
    let files = [file.clone(), file.replace(&row, ""), file.replace(",100", ",70")];
    assert_eq!(files.map(|file| audit.check_earlier_losses(&file)), [Ok(()), omitted(100), omitted(30)]);
    for (doctored, line) in [
        (file.replacen(",100,", ",101,", 1), 2),
        (file.replace(",100", ",101"), 2),
        (file.replace(&victim, &bystander), 2),
        (file.replace(&cheat, &bystander), 2),
        (format!("{file}{row}"), 3),
        (format!("{file}anything"), 3),
    ] {
        assert!(!audit.is_from_before_debts(&doctored), "{doctored}");
        assert_eq!(audit.check_losses(&doctored), Err(Finding::UnfoundedLoss(line)));
    }
}

#[test]
fn an_earlier_versions_losses_must_list_whoever_held_the_bad_money_last() {
    let mut town = town();
    town.pay(CHEAT, 4, 100);
    town.pay(CHEAT, 6, 9);
    town.pay(4, 5, 60);
    town.anchor();
    let audit = audit_of_old_network(&town);
    let [cheat, trader, stall] = [CHEAT, 4, 5].map(|account| town.heads[account].account);
    let file = |rows: &[(_, u64)]| {
        String::from_iter(rows.iter().map(|(victim, cents)| format!("{victim},{cents},{cheat},100,{cents}\n")))
    };
    assert_eq!(audit.check_earlier_losses(&file(&[(trader, 40), (stall, 60)])), Ok(()), "no branch covered the 9");
    assert_eq!(audit.check_earlier_losses(&file(&[(trader, 100)])), Err(Finding::OmittedLoss(stall, 60)));
}

#[test]
fn an_earlier_versions_losses_must_list_a_victim_who_awaits_another_payment() {
    let mut town = town();
    town.pay(CHEAT, 4, 100);
    let late = Block::after(&town.heads[3], send(town.heads[4].account, 50));
    town.sign(4, Body::Receive { source: town.fixture.network.id(&late) });
    town.anchor();
    let audit = audit_of_old_network(&town);
    assert_eq!(audit.unlisted_earlier_losses(""), [(town.heads[4].account, 100)].into());
    assert!(audit.check_earlier_losses("").is_err(), "the audit only warns");
}

fn town_with_a_victim_who_awaits_money() -> Town {
    let mut town = town();
    town.pay(CHEAT, 4, 100);
    let late = Block::after(&town.heads[3], send(town.heads[4].account, 50));
    town.sign(4, Body::Receive { source: town.fixture.network.id(&late) });
    town.anchor();
    town
}

#[test]
fn an_earlier_versions_losses_must_list_a_victim_whose_waiting_send_is_unclaimed() {
    let mut town = town_with_a_victim_who_awaits_money();
    town.send(4, 3, 20);
    assert!(audit_of_old_network(&town).check_earlier_losses("").is_err(), "the audit only warns");
}

#[test]
fn an_earlier_versions_losses_must_list_a_victim_whose_own_send_waits() {
    let mut town = town_with_a_victim_who_awaits_money();
    town.pay(4, 5, 20);
    let victim = town.heads[4].account;
    assert_eq!(audit_of_old_network(&town).check_earlier_losses(""), Err(Finding::OmittedLoss(victim, 100)));
    town.anchor();
    assert_eq!(audit_of_old_network(&town).check_earlier_losses(""), Err(Finding::OmittedLoss(victim, 80)));
}
