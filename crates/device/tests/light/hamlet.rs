//! Three days' trade in a hamlet with no full node, and then a walker's trips to a gateway. Run it with
//! `cargo test -p kestrel-device --test main light::hamlet -- --ignored --nocapture`. `HAMLET` sets the number of wallets.
//!
//! The days are compressed to a payment a second, so the daily budgets for carrying do not refill.

use std::time::Duration;

use kestrel_lattice::BlockId;
use kestrel_wallet::Order;
use kestrel_wallet::history::Advice;
use kestrel_wallet::page::Limit;

use crate::rig::{Dice, LEDGER, Mesh};

const GATEWAY: usize = 1;
const WALKER: usize = 2;
const FIRST: usize = 3;
const PAYMENTS_EACH: usize = 15;
const GIVE_UP: Duration = Duration::from_secs(30);

/// A customer at a stall.
struct Sale {
    payer: usize,
    payee: usize,
    order: Order,
    began: Duration,
    /// Whether the two are linked only for this.
    is_visit: bool,
}

pub(super) fn join_by_radio(mesh: &mut Mesh, a: usize, b: usize) -> bool {
    if a == b || mesh.links().iter().any(|ends| ends.contains(&a) && ends.contains(&b)) {
        return false;
    }
    mesh.join(a, b);
    mesh.limit_rate(a, b, 20_000);
    mesh.delay(a, b, Duration::from_millis(140));
    mesh.delay(b, a, Duration::from_millis(140));
    true
}

/// Seven sales in ten are at the stalls, which are the first tenth of the wallets.
fn begin_sale(mesh: &mut Mesh, dice: &mut Dice, wallets: usize) -> Option<Sale> {
    let sellers = if dice.roll(0..10) < 7 { wallets / 10 } else { wallets };
    let (payer, payee) = (FIRST + dice.roll(0..wallets), FIRST + dice.roll(0..sellers));
    let cents = mesh.balance(payer) * dice.roll(2..25) as u64 / 100;
    if payer == payee || cents == 0 {
        return None;
    }
    let is_visit = join_by_radio(mesh, payer, payee);
    Some(Sale { payer, payee, order: mesh.order(payee, cents), began: mesh.now, is_visit })
}

fn is_accepted(mesh: &mut Mesh, payee: usize, send: &BlockId) -> bool {
    while !mesh[payee].review_history() {}
    let page = mesh[payee].page(Limit { cents: u64::MAX, written_off: 0 });
    page.number_of(send).and_then(|number| page.row(number).advice).is_some_and(|(_, it)| it == Advice::Accept)
}

/// Returns each payment with its payee.
fn trade(mesh: &mut Mesh, dice: &mut Dice, wallets: usize) -> Vec<(BlockId, usize)> {
    let (mut open, mut paid, mut waits) = (Vec::<Sale>::new(), Vec::new(), Vec::new());
    while waits.len() < wallets * PAYMENTS_EACH {
        if waits.len() + open.len() < wallets * PAYMENTS_EACH && dice.roll(0..10) == 0 {
            open.extend(begin_sale(mesh, dice, wallets));
        }
        (0..10).for_each(|_| mesh.step());
        for sale in std::mem::take(&mut open) {
            let (send, waited) = (mesh[sale.payer].pay(&sale.order).ok(), mesh.now - sale.began);
            if waited < GIVE_UP && !send.is_some_and(|send| is_accepted(mesh, sale.payee, &send)) {
                open.push(sale);
                continue;
            }
            waits.push(waited);
            paid.extend(send.map(|send| (send, sale.payee)));
            if sale.is_visit {
                mesh.cut(sale.payer, sale.payee);
            }
            if waits.len().is_multiple_of(wallets * PAYMENTS_EACH / 3) {
                let prompt = waits.iter().filter(|wait| wait.as_secs_f32() <= 5.0).count();
                let never = waits.iter().filter(|wait| **wait >= GIVE_UP).count();
                println!("{} sales: {prompt} accepted within 5 s, {never} not within {GIVE_UP:?}", waits.len());
            }
        }
    }
    paid
}

#[test]
#[ignore = "a measurement"]
fn a_hamlet_trades_for_three_days_and_a_walker_settles_them() {
    let wallets = std::env::var("HAMLET").map_or(200, |wallets| wallets.parse().unwrap());
    let (mut mesh, mut dice) = (Mesh::new(&format!("LGl{}", "l".repeat(wallets))), Dice::new(1));
    mesh.has_lanes = true;
    mesh.join(LEDGER, GATEWAY);
    for wallet in 0..wallets {
        join_by_radio(&mut mesh, FIRST + wallet, FIRST + (wallet + 1) % wallets);
        join_by_radio(&mut mesh, FIRST + wallet, FIRST + (wallet + dice.roll(2..15)) % wallets);
    }
    mesh.wait(30);
    let paid = trade(&mut mesh, &mut dice, wallets);
    for trip in 1..=10 {
        for stop in [FIRST + dice.roll(0..wallets), GATEWAY] {
            join_by_radio(&mut mesh, WALKER, stop);
            mesh.wait(40);
            mesh.cut_off(WALKER);
            mesh.wait(120);
        }
        let settled = paid.iter().filter(|(send, _)| mesh.is_final(LEDGER, send)).count();
        let known = paid.iter().filter(|(send, payee)| mesh.is_final(*payee, send)).count();
        println!("trip {trip}: of {} payments, {settled} are final, and {known} of their payees know", paid.len());
        if known == paid.len() {
            break;
        }
    }
    mesh.assert_nobody_cheated();
}
