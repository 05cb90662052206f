//! No send of the agency's goes to a phone that a thief may have, or spends what a stall is owed.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use kestrel_device::{ClosingMessage, HeldOrder, Message};
use kestrel_lattice::{Address, Body, ClosingInstruction, ClosingOrder, ClosingTerms, Hash, LocalBody, Purpose};
use kestrel_wallet::Refusal;
use kestrel_wallet::lost_phones::{LostPhones, Report};
use kestrel_wallet::names::{NamedOrder, PaymentName, RETURN, Series};
use kestrel_wallet::succession::Stop;

use crate::rig::{BALANCE, Dice, LEDGER, Mesh};

const KIOSK: usize = 1;
const AGENCY: usize = 2;
const STALL: usize = 3;
const RELAY: usize = 4;
/// These two have no device.
const PHONE: usize = 5;
const NEIGHBOUR: usize = 6;
/// The agency's own account.
const RESERVE: usize = 0;

/// The agency's node reaches the ledger only through a kiosk, and has so many cents.
fn office(cents: u64) -> Mesh {
    let mut mesh = Mesh::new("LGAFl");
    mesh.chain(&[LEDGER, KIOSK, AGENCY]);
    mesh.join(KIOSK, STALL);
    await_agency(&mut mesh);
    let left_over = mesh[AGENCY].spendable();
    assert_eq!(grant(&mut mesh, KIOSK, left_over), Ok(1));
    mint(&mut mesh, cents);
    mesh
}

fn await_agency(mesh: &mut Mesh) {
    mesh.within(200, |mesh| mesh[AGENCY].agency_record().is_ok() && mesh[AGENCY].stopped_phones().is_ok());
    mesh.wait(2);
}

fn named(mesh: &mut Mesh, payee: usize, cents: u64) -> NamedOrder {
    let order = mesh.order(payee, cents);
    let series = Series(std::array::from_fn(|at| order.request.0[at]));
    NamedOrder::new(PaymentName { series, ordinal: 0, approved: 1 }, order)
}

fn mint(mesh: &mut Mesh, cents: u64) {
    assert_eq!(grant(mesh, RESERVE, cents), Ok(1));
    mesh.wait(3);
}

fn grant(mesh: &mut Mesh, payee: usize, cents: u64) -> Result<usize, Refusal> {
    let order = named(mesh, payee, cents);
    Ok(mesh[AGENCY].pay_named(&[order])?.signed)
}

/// The cents that the agency's winning chain has sent to an account since its first grant, as a node has it.
fn sent(mesh: &Mesh, node: usize, payee: usize) -> u64 {
    let (lattice, mut cents) = (mesh[node].lattice(), 0);
    for at in lattice.winners(lattice.account(&mesh.address(RESERVE)).unwrap()).iter_from(0) {
        if let LocalBody::Send { to, amount, .. } = lattice.fields(at).body
            && lattice.address(to) == mesh.address(payee)
        {
            cents += amount.cents();
        }
    }
    cents - BALANCE
}

/// The agency gives an order, and the ledger records it and leaves the account open, as it does beyond its quota.
fn order_closing(mesh: &mut Mesh, account: usize, heir: usize, uncollected: Option<u64>) {
    let (account, heir) = (mesh.address(account), mesh.address(heir));
    mesh[AGENCY].order_closing(account, heir, ClosingTerms { given: 1, uncollected }).unwrap();
    mesh.join(LEDGER, AGENCY);
    mesh.wait(2);
    let orders = mesh[LEDGER].take_closing_orders();
    record_at_ledger(mesh, orders);
    mesh.cut(LEDGER, AGENCY);
}

fn record_at_ledger(mesh: &mut Mesh, orders: Vec<impl Into<HeldOrder>>) {
    let mut report = mesh[LEDGER].settlement().unwrap().clone();
    for order in orders {
        let held = HeldOrder { until: u64::MAX, ..order.into() };
        Arc::make_mut(&mut report.closing_orders).insert(held.instruction.account, held);
    }
    mesh[LEDGER].set_settlement(report);
}

fn stop_of(mesh: &Mesh, account: usize) -> Option<Stop> {
    mesh[AGENCY].stopped_phones().unwrap().of(mesh[AGENCY].lattice(), &mesh.address(account))
}

/// The books say that a report holds, or that it has ended, and nothing of any other.
fn tell(mesh: &mut Mesh, report: Report, is_open: bool) {
    let mut in_books = LostPhones::default();
    if is_open { &mut in_books.open } else { &mut in_books.ended }.insert(report);
    mesh[AGENCY].set_lost_phones(in_books);
}

/// The agency signs these grants of 50 cents while only a relay hears, and is restored. It then grants 50 to the stall.
fn lose_grants(mesh: &mut Mesh, payees: &[usize]) -> kestrel_store::MemoryDisk {
    lose_branch(mesh, |mesh| payees.iter().for_each(|payee| assert_eq!(grant(mesh, *payee, 50), Ok(1))))
}

fn lose_branch(mesh: &mut Mesh, sign: impl FnOnce(&mut Mesh)) -> kestrel_store::MemoryDisk {
    let before = mesh.backup(AGENCY);
    mesh.cut_off(AGENCY);
    sign(mesh);
    mesh.wait(1);
    let lost_branch = mesh.backup(AGENCY);
    mesh.start_from(AGENCY, before);
    mesh.join(KIOSK, AGENCY);
    await_agency(mesh);
    assert_eq!(grant(mesh, STALL, 50), Ok(1));
    mesh.wait(5);
    lost_branch
}

fn bring_back(mesh: &mut Mesh, lost_branch: kestrel_store::MemoryDisk) {
    mesh.start_from(AGENCY, lost_branch);
    mesh.join(KIOSK, AGENCY);
    await_agency(mesh);
    mesh.wait(10);
}

#[test]
fn a_lost_grant_waits_for_a_mint_rather_than_spend_a_stalls_cash() {
    let mut mesh = office(50);
    let lost_branch = lose_grants(&mut mesh, &[PHONE]);
    mesh.pay(STALL, RESERVE, 50);
    mesh.wait(10);
    bring_back(&mut mesh, lost_branch);
    assert_eq!((sent(&mesh, LEDGER, PHONE), mesh.balance(AGENCY)), (0, 50));
    mint(&mut mesh, 50);
    assert_eq!((sent(&mesh, LEDGER, PHONE), mesh.balance(AGENCY)), (50, 50));
}

#[test]
fn a_lost_grant_to_a_stolen_phone_waits_and_holds_up_no_other() {
    let mut mesh = office(150);
    let lost_branch = lose_grants(&mut mesh, &[PHONE, NEIGHBOUR]);
    order_closing(&mut mesh, PHONE, RESERVE, None);
    bring_back(&mut mesh, lost_branch);
    assert_eq!([PHONE, NEIGHBOUR].map(|payee| sent(&mesh, LEDGER, payee)), [0, 50]);
}

#[test]
fn a_lost_return_is_signed_again_unless_its_balance_has_gone_to_another_key() {
    for has_gone_elsewhere in [false, true] {
        let mut mesh = office(150);
        let give_back = |mesh: &mut Mesh, payee| {
            let name = PaymentName { series: Series([RETURN; _]), ordinal: 0, approved: 1 };
            let order = NamedOrder::new(name, mesh.order(payee, 50));
            assert_eq!(mesh[AGENCY].pay_named(&[order]).unwrap().signed, 1);
        };
        let lost_branch = lose_branch(&mut mesh, |mesh| give_back(mesh, PHONE));
        if has_gone_elsewhere {
            give_back(&mut mesh, NEIGHBOUR);
            mesh.wait(5);
        }
        bring_back(&mut mesh, lost_branch);
        let right = if has_gone_elsewhere { [0, 50] } else { [50, 0] };
        assert_eq!([PHONE, NEIGHBOUR].map(|payee| sent(&mesh, LEDGER, payee)), right);
    }
}

#[test]
fn a_report_of_a_lost_phone_outlasts_a_fork_and_an_empty_disk_and_costs_nothing() {
    let mut mesh = office(150);
    let (minted, report) = (mesh[LEDGER].lattice().minted(), Report::new(mesh.address(PHONE), "replacement"));
    let lost_branch = lose_branch(&mut mesh, |mesh| tell(mesh, report, true));
    bring_back(&mut mesh, lost_branch);
    for is_open in [true, false] {
        mesh.lose_disk(AGENCY);
        mesh.join(KIOSK, AGENCY);
        await_agency(&mut mesh);
        assert_eq!((mesh[LEDGER].lattice().minted(), mesh[AGENCY].spendable()), (minted, 100));
        assert_eq!(grant(&mut mesh, PHONE, 1), Ok(usize::from(!is_open)));
        tell(&mut mesh, report, false);
        mesh.wait(8);
    }
}

#[test]
fn an_order_whose_heir_is_closed_is_named_as_lapsed_until_it_is_given_again() {
    let mut mesh = Mesh::new("LGAFl");
    let [phone, neighbour, stall] = [PHONE, NEIGHBOUR, STALL].map(|account| mesh.address(account));
    mesh[AGENCY].order_closing(phone, neighbour, ClosingTerms::default()).unwrap();
    assert_eq!(stop_of(&mesh, PHONE), Some(Stop::ClosingWaits));
    mesh.town.close(NEIGHBOUR, STALL);
    mesh.publish_to(AGENCY);
    assert_eq!([PHONE, NEIGHBOUR].map(|account| stop_of(&mesh, account)), [Some(Stop::ClosingLapsed), None]);
    mesh[AGENCY].order_closing(phone, stall, ClosingTerms::default()).unwrap();
    assert_eq!(stop_of(&mesh, PHONE), Some(Stop::ClosingWaits));

    tell(&mut mesh, Report::new(stall, "replacement"), true);
    assert_eq!(stop_of(&mesh, NEIGHBOUR), Some(Stop::ReportedLost), "its money would go on to that phone");
}

#[test]
fn an_emptied_agency_pays_nobody_until_a_relay_lets_all_the_ledgers_orders_through() {
    let mut mesh = office(100);
    order_closing(&mut mesh, PHONE, NEIGHBOUR, None);
    let (network, key) = (mesh.town.fixture.network.clone(), mesh.town.keys[0].clone());
    let others = Vec::from_iter((0..70).map(|number| Address([number * 3; 32])));
    let order = |account| ClosingOrder::sign(&network, &key, account, network.agency_address(), u64::MAX);
    record_at_ledger(&mut mesh, others.iter().map(|it| ClosingInstruction::without_terms(*it, order(*it))).collect());

    mesh.meddle(|from, _, message| match message {
        Message::Closing(ClosingMessage::Page(mut page)) if from == RELAY => {
            page.orders.pop();
            vec![Message::Closing(ClosingMessage::Page(page))]
        }
        message => vec![message],
    });
    mesh.lose_disk(AGENCY);
    for _start in 0..2 {
        mesh.cut_off(RELAY);
        mesh.chain(&[KIOSK, RELAY, AGENCY]);
        mesh.within(200, |mesh| mesh[AGENCY].agency_record().is_ok());
        mesh.wait(150);
        assert_eq!(grant(&mut mesh, STALL, 1), Err(Refusal::NotReady));
        mesh.cut_power(AGENCY);
    }

    mesh.stop_meddling();
    mesh.join(RELAY, AGENCY);
    await_agency(&mut mesh);
    assert_eq!([PHONE, STALL].map(|payee| grant(&mut mesh, payee, 1)), [Ok(0), Ok(1)]);
    mesh.cut_power(AGENCY);
    assert_eq!(mesh[AGENCY].stopped_phones().map(|stopped| stopped.0.len()), Ok(others.len() + 1));
}

#[test]
fn no_kind_of_send_pays_a_stopped_phone_or_spends_a_stalls_cash_and_all_others_are_paid() {
    for seed in 0..6 {
        let (mut mesh, mut dice) = (office(300), Dice::new(seed));
        let (mut spendable, mut owed, mut paid) = (300, 0, [0; NEIGHBOUR + 1]);
        let (mut ordered, mut reported, old_disk) = (BTreeSet::new(), BTreeMap::new(), mesh.backup(AGENCY));
        for step in 0..30 {
            let (payee, cents) = (dice.roll(STALL..NEIGHBOUR + 1), dice.roll(1..150) as u64);
            match dice.roll(0..12) {
                0 => {
                    mint(&mut mesh, cents);
                    spendable += cents;
                }
                1 => {
                    mesh.pay(STALL, RESERVE, cents);
                    owed += cents;
                }
                2 => {
                    order_closing(&mut mesh, payee, [RESERVE, KIOSK][dice.roll(0..2)], None);
                    ordered.insert(payee);
                }
                3 if !ordered.contains(&payee) => order_closing(&mut mesh, payee, RESERVE, Some(paid[payee])),
                // Recording a report takes a cent for a moment.
                4 if spendable + owed > 0 => match reported.remove(&payee) {
                    Some(report) => tell(&mut mesh, report, false),
                    None => {
                        reported.insert(payee, Report::new(mesh.address(payee), &step.to_string()));
                        tell(&mut mesh, reported[&payee], true);
                    }
                },
                5 => {
                    let disk = [Default::default(), old_disk.copy(), mesh.backup(AGENCY)];
                    mesh.start_from(AGENCY, disk[dice.roll(0..3)].copy());
                    mesh.join(KIOSK, AGENCY);
                    await_agency(&mut mesh);
                }
                _ => {
                    send_somehow(&mut mesh, dice.roll(0..3), payee, cents);
                    if !ordered.contains(&payee) && !reported.contains_key(&payee) && cents <= spendable {
                        (spendable, paid[payee]) = (spendable - cents, paid[payee] + cents);
                    }
                }
            }
            mesh.wait(8);
            for (payee, paid) in paid.iter().enumerate().skip(STALL) {
                assert_eq!(sent(&mesh, LEDGER, payee), *paid, "seed {seed}, step {step}, account {payee}");
            }
            assert_eq!(mesh.balance(AGENCY), spendable + owed, "seed {seed}, step {step}");
        }
    }
}

/// As a grant, as compensation, or as an ordinary payment.
fn send_somehow(mesh: &mut Mesh, how: usize, payee: usize, cents: u64) {
    let order = mesh.order(payee, cents);
    let purpose = Some(Box::new(Purpose::Name(Hash(order.request.0))));
    let refusal = match how {
        0 => grant(mesh, payee, cents).err(),
        1 => mesh[AGENCY]
            .pay_for_others(vec![Body::Send {
                to: order.to,
                amount: order.amount,
                minute: 0,
                purpose,
                tag: None,
                due: None,
            }])
            .err(),
        _ => {
            let earlier = mesh[AGENCY].maybe_paid(&order).unwrap();
            mesh[AGENCY].pay_distinct(&order, earlier).err()
        }
    };
    assert!(matches!(refusal, None | Some(Refusal::TooLittle { .. } | Refusal::PayeeStopped(_))), "{refusal:?}");
}
