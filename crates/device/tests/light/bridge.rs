//! A valley that was cut off meets the gateway's. What its bridge carries does not grow with the wallets behind it.

use std::cell::RefCell;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use kestrel_device::Message;
use kestrel_lattice::{BlockId, Body};
use kestrel_light::{Message as Light, Request};
use kestrel_sync::{Timer, session, transfer};
use kestrel_wallet::Check;

use crate::rig::{Dice, LEDGER, Mesh};

pub const GATEWAY: usize = 1;
/// The certified node at the valley's end of the bridge.
pub const FAR: usize = 2;
pub const FIRST: usize = 3;
pub const CROWD: usize = 40;
/// Enough blocks for a bundle that is fetched in pieces.
pub const LARGE: usize = 10_000;
/// The bytes a second of a bridge on which queries get their least, 500.
const NARROW: u32 = 1_000;

pub struct Valley {
    pub mesh: Mesh,
    pub wallets: Range<usize>,
    /// What each wallet paid while it was cut off.
    pub sends: Vec<(usize, BlockId)>,
}

/// What wallets have sent across the bridge, and got back.
#[derive(Debug, Default)]
pub struct Tally {
    pub watches: usize,
    pub head_queries: usize,
    floods: usize,
    pub query_bytes: usize,
    report_bytes: usize,
}

/// Each wallet is linked to the one that is `rows` before it, and the first of each row to the far node. They have traded
/// while cut off, and so many blocks have been settled on the gateway's side.
pub fn valley(size: usize, rows: usize, backlog: usize) -> Valley {
    valley_that_loses(size, rows, backlog, 3, |_| false)
}

/// The same, but its wallets have made no payment.
pub fn idle_valley(size: usize, rows: usize, backlog: usize) -> Valley {
    valley_that_loses(size, rows, backlog, 0, |_| false)
}

fn valley_that_loses(size: usize, rows: usize, backlog: usize, payments: u64, is_lost: fn(&Message) -> bool) -> Valley {
    let (mut mesh, wallets) = (Mesh::new(&format!("LGG{}", "l".repeat(size))), FIRST..FIRST + size);
    mesh.has_lanes = true;
    lose(&mut mesh, is_lost);
    for wallet in wallets.clone() {
        mesh.join(if wallet < FIRST + rows { FAR } else { wallet - rows }, wallet);
    }
    mesh.wait(20);
    let mut sends = Vec::new();
    for cents in 1..=payments {
        for payer in wallets.clone() {
            sends.push((payer, mesh.pay(payer, FIRST + (payer - FIRST + 1) % size, cents)));
        }
        mesh.wait(20);
    }
    let (mut dice, stranger) = (Dice::new(1), wallets.end);
    for _ in 0..backlog {
        // The dates do not compress.
        let body = Body::send(mesh.address(GATEWAY), 1.try_into().unwrap(), dice.roll(0..1 << 32) as u32);
        mesh.town.sign(stranger, body);
    }
    mesh.town.anchor();
    mesh.publish_to(LEDGER);
    mesh.publish_to(GATEWAY);
    mesh.join(LEDGER, GATEWAY);
    mesh.wait(60);
    Valley { mesh, wallets, sends }
}

fn lose(mesh: &mut Mesh, is_lost: fn(&Message) -> bool) {
    mesh.meddle(move |_, _, message| if is_lost(&message) { Vec::new() } else { vec![message] });
}

pub fn is_piece(message: &Message) -> bool {
    matches!(message, Message::Session(session::Message::Transfer(transfer::Message::Piece(..))))
}

fn is_relayed_shortcut(message: &Message) -> bool {
    matches!(message, Message::Light(Light::Shortcut(Some(route))) if route.links() > 0)
}

/// Raises the bridge. The bundle is on offer for as long as its pieces are `is_lost`.
pub fn meet(mesh: &mut Mesh, is_lost: fn(&Message) -> bool) -> Rc<RefCell<Tally>> {
    let tally = Rc::<RefCell<Tally>>::default();
    // The far node's own stand-in asks the gateway, as one wallet.
    let (shared, far) = (tally.clone(), mesh.address(FAR));
    mesh.on_send = Box::new(move |from, to, message, bytes| {
        let tally = &mut *shared.borrow_mut();
        match ((from, to), message) {
            ((FAR, GATEWAY), Message::Light(Light::Query { query, .. })) if query.question.asker != far => {
                tally.watches += usize::from(matches!(query.question.request, Request::Watch(_)));
                tally.head_queries += usize::from(query.question.is_head_query());
                tally.query_bytes += bytes;
            }
            ((FAR, GATEWAY), Message::Light(Light::FloodedQuery(it))) if it.query.question.asker != far => {
                tally.floods += 1
            }
            ((GATEWAY, FAR), Message::Light(Light::Report(..))) => tally.report_bytes += bytes,
            _ => {}
        }
    });
    lose(mesh, is_lost);
    mesh.join(GATEWAY, FAR);
    tally
}

pub fn are_final(mesh: &Mesh, sends: &[(usize, BlockId)]) -> bool {
    sends.iter().all(|(payer, send)| mesh.is_final(*payer, send))
}

fn time_to_catch_up(size: usize) -> Duration {
    let Valley { mut mesh, sends, .. } = valley(size, 4, 8 * LARGE);
    let (began, checkpoint) = (mesh.now, mesh[LEDGER].lattice().last_checkpoint().0);
    mesh.limit_rate(GATEWAY, FAR, 4_000);
    meet(&mut mesh, |_| false);
    mesh.within(900, |mesh| mesh[FAR].lattice().last_checkpoint().0 >= checkpoint);
    let took = mesh.now - began;
    mesh.within(60, |mesh| are_final(mesh, &sends));
    took
}

#[test]
fn a_crowd_slows_the_bundle_by_under_15_percent_and_has_its_payments_final_a_minute_later() {
    let (alone, with_crowd) = (time_to_catch_up(0), time_to_catch_up(CROWD));
    assert!(alone > Timer::StaleAge.period(), "{alone:?}");
    assert!(with_crowd < alone.mul_f64(1.15), "{with_crowd:?} against {alone:?}");
}

#[test]
fn no_watch_crosses_while_the_bundle_does_even_from_40_links_away() {
    for rows in [4, 1] {
        let mut mesh = valley(CROWD, rows, LARGE).mesh;
        let tally = meet(&mut mesh, is_piece);
        mesh.wait(10);
        tally.take();
        mesh.wait(600);
        let tally = tally.take();
        assert_eq!((tally.watches, tally.floods), (0, 0), "{rows} rows");
    }
}

#[test]
fn the_far_node_tells_a_stall_of_a_new_payment_and_the_gateway_passes_its_check() {
    let Valley { mut mesh, wallets, .. } = valley(CROWD, 4, LARGE);
    let (payer, stall) = (wallets.end - 1, wallets.end - 3);
    let tally = meet(&mut mesh, is_piece);
    mesh.wait(300);
    tally.take();
    let order = mesh.order(stall, 7);
    let send = mesh.submit_within(5, payer, &order).unwrap();
    mesh.within(10, |mesh| mesh.is_applied(stall, &send) && mesh.check(stall, &send) == Check::Passed);
    let tally = tally.take();
    assert!(tally.watches == 0 && tally.report_bytes > 0, "{tally:?}");
}

#[test]
fn a_backlog_that_never_comes_keeps_wallets_from_the_gateway_for_half_an_hour() {
    let Valley { mut mesh, sends, .. } = valley(CROWD, 4, LARGE);
    meet(&mut mesh, is_piece);
    mesh.wait(Timer::ClaimedCheckpoints.period().as_secs());
    mesh.within(600, |mesh| are_final(mesh, &sends));
}

#[test]
fn a_wallet_with_another_way_to_the_gateway_does_not_wait_for_the_backlog() {
    let Valley { mut mesh, wallets, sends } = valley(CROWD, 4, LARGE);
    // The row's last wallet is ten links from the far node, and gets a longer road of its own.
    let (walker, road) = (wallets.end - 1, Vec::from_iter(wallets.clone().step_by(4).skip(1)));
    meet(&mut mesh, is_piece);
    mesh.wait(120);
    let own = Vec::from_iter(sends.into_iter().filter(|(payer, _)| *payer == walker));
    assert!(!are_final(&mesh, &own));
    mesh.cut(FIRST, road[0]);
    mesh.join(GATEWAY, road[0]);
    mesh.join(road[road.len() - 1], walker);
    mesh.within(120, |mesh| are_final(mesh, &own));
}

/// Only the far node's neighbours hear of its shortcut, so the others' watches wait for the bridge.
fn crowd_on_the_route() -> (Valley, Rc<RefCell<Tally>>) {
    let mut valley = valley_that_loses(2 * CROWD, 8, LARGE, 3, is_relayed_shortcut);
    valley.sends.retain(|(payer, _)| *payer >= FIRST + 8);
    let tally = meet(&mut valley.mesh, |message| is_piece(message) || is_relayed_shortcut(message));
    valley.mesh.wait(5);
    tally.take();
    (valley, tally)
}

#[test]
fn watches_get_2_kb_a_second_of_the_bridge_and_none_is_flooded_or_starved() {
    let (Valley { mut mesh, sends, .. }, tally) = crowd_on_the_route();
    let mut floods = 0;
    for _ in 0..2 {
        mesh.wait(30);
        let tally = tally.take();
        assert!(tally.watches > 10 && tally.query_bytes.max(tally.report_bytes) < 30 * 2_200, "{tally:?}");
        floods += tally.floods;
    }
    assert_eq!(floods, 0);
    mesh.within(900, |mesh| are_final(mesh, &sends));
}

#[test]
fn a_check_and_a_head_query_go_ahead_of_the_watches() {
    let (Valley { mut mesh, wallets, sends }, _) = crowd_on_the_route();
    let (payer, stall, restarted) = (FIRST + 8, FIRST, wallets.end - 1);
    let send = mesh.pay(payer, stall, 7);
    mesh.cut_power(restarted);
    mesh.join(restarted - 8, restarted);
    mesh.within(10, |mesh| mesh.check(stall, &send) == Check::Passed);
    mesh.within(10, |mesh| mesh[restarted].may_sign());
    assert!(sends.iter().filter(|(payer, send)| mesh.is_final(*payer, send)).count() < sends.len() / 2);
}

#[test]
fn a_check_that_waits_its_turn_for_over_a_minute_is_still_pending_and_then_passes() {
    let Valley { mut mesh, wallets, .. } = valley(2 * CROWD, 8, 6 * LARGE);
    mesh.limit_rate(GATEWAY, FAR, NARROW);
    let tally = meet(&mut mesh, |_| false);
    mesh.wait(60);
    let sales = Vec::from_iter(wallets.skip(8).map(|stall| (stall, mesh.pay(stall - 8, stall, 7))));
    mesh.wait(2);
    let is_pending = |mesh: &Mesh| sales.iter().any(|(stall, send)| mesh.check(*stall, send) == Check::Pending);
    mesh.throughout(Timer::LongestCheck.period().as_secs(), |mesh| is_pending(mesh));
    // Minutes later a few do flood, since a relay may only be pleading overload.
    assert_eq!(tally.take().floods, 0);
    mesh.within(300, |mesh| !is_pending(mesh));
    assert!(sales.iter().all(|(stall, send)| mesh.check(*stall, send) == Check::Passed));
}
