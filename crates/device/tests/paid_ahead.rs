//! Grants that are paid ahead: none is claimed before its day, and each is claimed once after it.

use kestrel_device::Message;
use kestrel_lattice::{BlockId, Body, Checkpoint, ClosingOrder, Estates};
use kestrel_sync::Config;
use kestrel_wallet::Refusal;
use kestrel_wallet::history::Advice;
use kestrel_wallet::names::{NamedOrder, PaymentName, Series};
use kestrel_wallet::page::Limit;

use crate::rig::{BALANCE, LEDGER, MINUTE, Mesh};

const AGENCY: usize = 1;
const KIOSK: usize = 2;
const OWNER: usize = 3;
const STALL: usize = 4;
const DAY: u32 = 24 * 60;
const DUE: u32 = MINUTE + 30 * DAY;
const GRANT: u64 = 500;
/// With light wallets, and with full nodes.
const KINDS: [&str; 2] = ["LAGll", "LAGFF"];

/// All are linked, and the agency has money.
fn programme(kinds: &str) -> Mesh {
    let mut mesh = Mesh::new(kinds);
    mesh.chain(&[AGENCY, LEDGER, KIOSK, OWNER, STALL]);
    mesh.join(KIOSK, STALL);
    await_agency(&mut mesh);
    let mint = named(&mut mesh, 0, 0, 100 * GRANT, None);
    mesh[AGENCY].pay_named(&[mint]).unwrap();
    mesh.wait(3);
    mesh
}

fn await_agency(mesh: &mut Mesh) {
    mesh.within(200, |mesh| mesh[AGENCY].agency_record().is_ok() && mesh[AGENCY].stopped_phones().is_ok());
    mesh.wait(10);
}

fn named(mesh: &mut Mesh, round: u8, payee: usize, cents: u64, due: Option<u32>) -> NamedOrder {
    let name = PaymentName { series: Series([100 + round; _]), ordinal: 0, approved: 1 };
    NamedOrder { due, ..NamedOrder::new(name, mesh.order(payee, cents)) }
}

/// None if the round has paid her already.
fn grant(mesh: &mut Mesh, round: u8, due: Option<u32>) -> Option<BlockId> {
    let order = named(mesh, round, OWNER, GRANT, due);
    mesh[AGENCY].pay_named(&[order]).unwrap().last
}

/// She has a final grant that is not due, and the valley is cut off.
fn valley(kinds: &str) -> (Mesh, BlockId) {
    let mut mesh = programme(kinds);
    let send = grant(&mut mesh, 1, Some(DUE)).unwrap();
    mesh.within(60, |mesh| mesh.is_final(OWNER, &send));
    mesh.wait(30);
    mesh.cut(LEDGER, KIOSK);
    mesh.wait(70);
    (mesh, send)
}

/// Her balance, and the grants that her page lists as not due.
fn shown(mesh: &mut Mesh, node: usize) -> (Option<u64>, Vec<(u32, u64)>) {
    while !mesh[node].review_history() {}
    let page = mesh[node].page(Limit { cents: 2 * BALANCE, written_off: 0 });
    (page.summary().money.map(|money| money.balance), page.paid_ahead())
}

fn is_waiting(mesh: &mut Mesh) -> bool {
    shown(mesh, OWNER) == (Some(BALANCE), vec![(DUE, GRANT)])
}

fn has_claimed(mesh: &mut Mesh) -> bool {
    shown(mesh, OWNER) == (Some(BALANCE + GRANT), Vec::new())
}

/// The uplink returns, and the ledger settles her at this balance, with no conflict.
#[track_caller]
fn settle_at(mesh: &mut Mesh, cents: u64) {
    mesh.join(LEDGER, KIOSK);
    mesh.wait(60);
    let lattice = mesh[LEDGER].lattice();
    assert_eq!(lattice.final_balance(lattice.account(&mesh.address(OWNER)).unwrap()), cents);
    mesh.assert_nobody_cheated();
}

#[test]
fn a_grant_falls_due_on_a_phone_that_is_alone_and_a_cut_off_stall_accepts_it() {
    for kinds in KINDS {
        let (mut mesh, send) = valley(kinds);
        mesh.cut_off(OWNER);
        mesh.cut_off(STALL);
        mesh[OWNER].set_minute(DUE - 1);
        mesh.throughout(130, is_waiting);
        assert_eq!(mesh[OWNER].claim_anyway(send), Err(Refusal::NotClaimable), "{kinds}");
        let too_much = mesh.order(STALL, BALANCE + 1);
        assert!(mesh[OWNER].pay(&too_much).is_err(), "{kinds}");

        mesh[OWNER].set_minute(DUE);
        mesh.within(61, has_claimed);
        mesh.join(OWNER, STALL);
        let sale = mesh.pay(OWNER, STALL, BALANCE + GRANT);
        mesh.within(90, |mesh| {
            while !mesh[STALL].review_history() {}
            let page = mesh[STALL].page(Limit { cents: 2 * BALANCE, written_off: 0 });
            page.number_of(&sale).and_then(|number| page.row(number).advice).is_some_and(|it| it.1 == Advice::Accept)
        });
        mesh.join(KIOSK, STALL);
        settle_at(&mut mesh, 0);
        assert!(mesh.is_final(STALL, &sale), "{kinds}");
    }
}

#[test]
fn a_phone_in_1970_gets_an_ordinary_grant_and_a_state_root_tells_it_of_the_day() {
    for kinds in KINDS {
        let mut mesh = programme(kinds);
        mesh[OWNER].set_minute(0);
        grant(&mut mesh, 1, Some(DUE));
        grant(&mut mesh, 2, None);
        mesh.within(60, |mesh| shown(mesh, OWNER) == (Some(BALANCE + GRANT), vec![(DUE, GRANT)]));
        mesh[LEDGER].set_minute(DUE);
        mesh.pay(STALL, KIOSK, 1);
        mesh.within(7200, |mesh| shown(mesh, OWNER) == (Some(BALANCE + 2 * GRANT), Vec::new()));
    }
}

#[test]
fn a_certified_node_tells_a_light_wallet_in_1970_of_the_day_and_no_other_node_does() {
    for (kinds, is_certified) in [("LAGll", true), ("LAFll", false)] {
        let (mut mesh, _) = valley(kinds);
        mesh[OWNER].set_minute(0);
        mesh[KIOSK].set_minute(DUE - 1);
        mesh.throughout(130, is_waiting);
        mesh[KIOSK].set_minute(DUE);
        if is_certified { mesh.within(70, has_claimed) } else { mesh.throughout(300, is_waiting) }
    }
}

#[test]
fn it_keeps_its_date_through_a_power_cut_a_lost_disk_a_compacted_log_and_a_change_of_role() {
    let faults: [fn(&mut Mesh); 4] = [
        |mesh| mesh.cut_power(OWNER),
        |mesh| mesh.lose_disk(OWNER),
        |mesh| mesh.change_role(OWNER),
        |mesh| {
            mesh.configure(OWNER, Config { light_slack_bytes: 1, ..Config::DEFAULT });
            for (payer, payee) in [(OWNER, STALL), (STALL, OWNER)].repeat(10) {
                let sale = mesh.pay(payer, payee, 1);
                mesh.within(90, |mesh| mesh.is_final(OWNER, &sale));
            }
            mesh.wait(5);
            mesh.cut_power(OWNER);
        },
    ];
    for kinds in KINDS {
        for fault in faults {
            let (mut mesh, _) = valley(kinds);
            mesh.join(LEDGER, KIOSK);
            fault(&mut mesh);
            mesh.join(KIOSK, OWNER);
            mesh.within(120, |mesh| mesh[OWNER].may_sign() && is_waiting(mesh));
            mesh.throughout(70, is_waiting);
            mesh.cut(LEDGER, KIOSK);
            mesh[OWNER].set_minute(DUE);
            mesh.within(61, has_claimed);
            settle_at(&mut mesh, BALANCE + GRANT);
        }
    }
}

#[test]
fn a_clock_that_was_ahead_gets_it_early_and_no_old_disk_gets_it_twice() {
    for kinds in KINDS {
        let (mut mesh, send) = valley(kinds);
        let before = mesh.backup(OWNER);
        mesh[OWNER].set_minute(DUE + DAY);
        mesh.within(61, has_claimed);
        mesh.pay(OWNER, STALL, 7);
        mesh.wait(5);
        mesh.start_from(OWNER, before);
        mesh.join(KIOSK, OWNER);
        mesh.within(120, |mesh| mesh[OWNER].may_sign() && mesh.is_claimed(OWNER, &send));
        assert_eq!(shown(&mut mesh, OWNER), (Some(BALANCE + GRANT - 7), Vec::new()), "{kinds}");
        mesh[OWNER].set_minute(DUE);
        mesh.wait(130);
        settle_at(&mut mesh, BALANCE + GRANT - 7);
    }
}

#[test]
fn the_date_is_no_part_of_a_grants_name_and_a_grant_that_is_signed_again_keeps_it() {
    for kinds in KINDS {
        let mut mesh = programme(kinds);
        let before = mesh.backup(AGENCY);
        mesh.cut_off(AGENCY);
        let lost = grant(&mut mesh, 1, Some(DUE)).unwrap();
        mesh.wait(1);
        let lost_branch = mesh.backup(AGENCY);
        for disk in [before, lost_branch] {
            mesh.start_from(AGENCY, disk);
            mesh.join(LEDGER, AGENCY);
            await_agency(&mut mesh);
            let other = named(&mut mesh, 2, STALL, 1, None);
            mesh[AGENCY].pay_named(&[other]).unwrap();
            mesh.wait(15);
        }
        assert!(!mesh.is_applied(AGENCY, &lost));
        assert_eq!([None, Some(DUE + DAY)].map(|due| grant(&mut mesh, 1, due)), [None; 2]);
        mesh.within(60, is_waiting);
        mesh[OWNER].set_minute(DUE + DAY);
        mesh.within(61, has_claimed);
        mesh.throughout(70, has_claimed);
    }
}

#[test]
fn many_grants_that_are_not_due_hide_no_ordinary_one_and_each_falls_due_in_turn() {
    let mut mesh = programme("LAGll");
    mesh.cut_off(OWNER);
    for round in 1..=70 {
        grant(&mut mesh, round, Some(DUE + u32::from(round) * DAY));
    }
    grant(&mut mesh, 71, None);
    mesh.wait(10);
    mesh.cut(LEDGER, KIOSK);
    mesh.wait(70);
    mesh.join(KIOSK, OWNER);
    mesh.within(120, |mesh| shown(mesh, OWNER).0 == Some(BALANCE + GRANT));
    for round in [1, 2, 24] {
        mesh[OWNER].set_minute(DUE + round * DAY);
        mesh.within(180, |mesh| shown(mesh, OWNER).0 == Some(BALANCE + u64::from(1 + round) * GRANT));
    }
}

/// The ledger closes her account to the stall's, and forwards all that it has.
fn close_to_stall(mesh: &mut Mesh) {
    let (network, account) = (mesh.town.fixture.network.clone(), mesh.address(OWNER));
    let mut order = Some(ClosingOrder::sign(&network, &mesh.town.keys[0], account, mesh.address(STALL), u64::MAX));
    loop {
        let lattice = mesh[LEDGER].lattice();
        let mut proposal = Estates::default().propose(lattice, 100);
        if let Some(order) = order.take() {
            assert!(proposal.close(account, order));
        }
        if proposal.is_empty() {
            return;
        }
        let (number, prev) = lattice.last_checkpoint();
        let checkpoint = Checkpoint::sign(&network, &mesh.town.fixture.ledger, number + 1, prev, proposal.heads());
        let blocks = proposal.into_blocks();
        mesh[LEDGER].admit(|lattice| {
            blocks.iter().for_each(|(block, posting)| _ = lattice.insert(&posting.id, block, None));
            lattice.insert_checkpoint(&checkpoint);
        });
    }
}

#[test]
fn an_heir_waits_for_the_day_even_if_the_news_of_the_closing_is_late() {
    for kinds in KINDS {
        let (mut mesh, _) = valley(kinds);
        mesh.cut_off(OWNER);
        mesh.join(LEDGER, KIOSK);
        mesh.meddle(
            |_, to, message| {
                if to == STALL && matches!(message, Message::Standings(_)) { vec![] } else { vec![message] }
            },
        );
        close_to_stall(&mut mesh);
        mesh.within(120, |mesh| shown(mesh, STALL).0 == Some(2 * BALANCE));
        mesh.throughout(120, |mesh| shown(mesh, STALL).0 == Some(2 * BALANCE));
        mesh.stop_meddling();
        mesh.cut(KIOSK, STALL);
        mesh.join(KIOSK, STALL);
        mesh.wait(700);
        assert_eq!(shown(&mut mesh, STALL), (Some(2 * BALANCE), vec![(DUE, GRANT)]), "{kinds}");
        mesh[STALL].set_minute(DUE);
        mesh.within(61, |mesh| shown(mesh, STALL) == (Some(2 * BALANCE + GRANT), Vec::new()));
    }
}

#[test]
fn a_date_that_an_ordinary_payer_has_written_locks_nothing_away() {
    // With no minute it looks like a send that the ledger has forwarded.
    for (kinds, minute, seconds) in [("LAGll", MINUTE, 30), ("LAGll", 0, 700), ("LAGFF", 0, 30)] {
        let mut mesh = programme(kinds);
        let cheat = STALL + 1;
        let body = Body::send(mesh.address(OWNER), GRANT.try_into().unwrap(), minute).with_due(Some(u32::MAX));
        mesh.town.sign(cheat, body);
        mesh.publish_to(LEDGER);
        mesh.within(seconds, |mesh| {
            assert_eq!(shown(mesh, OWNER).1, []);
            has_claimed(mesh)
        });
    }
}

#[test]
fn a_grant_that_waits_adds_no_traffic() {
    let bytes_in_an_hour = |due| {
        let mut mesh = programme("LAGll");
        grant(&mut mesh, 1, due);
        mesh.wait(600);
        let before: u64 = mesh[KIOSK].heard().values().chain(mesh[OWNER].heard().values()).sum();
        mesh.wait(3600);
        mesh[KIOSK].heard().values().chain(mesh[OWNER].heard().values()).sum::<u64>() - before
    };
    let (ordinary, ahead) = (bytes_in_an_hour(None), bytes_in_an_hour(Some(DUE)));
    assert!(ahead <= ordinary + ordinary / 20, "{ahead} bytes, against {ordinary}");
}
