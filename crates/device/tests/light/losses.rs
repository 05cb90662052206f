//! What the owner of a light wallet has lost comes back into her history after a lost disk, and counts against her limit.

use kestrel_lattice::{BlockId, Verdict};
use kestrel_sync::Config;
use kestrel_wallet::page::Limit;

use crate::rig::{BALANCE, LEDGER, Mesh};

const GATEWAY: usize = 1;
const CHEAT: usize = 2;
const STALL: usize = 3;
/// This account has no device.
const STRANGER: usize = 4;

fn lost(mesh: &mut Mesh) -> Option<u64> {
    while !mesh[STALL].review_history() {}
    Some(mesh[STALL].page(Limit { cents: 10_000, written_off: 0 }).summary().money?.lost)
}

/// She claims some payments of 50 cents. They lose, and so many honest ones follow.
fn lose(mesh: &mut Mesh, losses: u64, later_payments: u32) -> Vec<BlockId> {
    mesh.join(CHEAT, STALL);
    let losers = Vec::from_iter((0..losses).map(|_| mesh.pay(CHEAT, STALL, 50)));
    mesh.within(100, |mesh| losers.iter().all(|send| mesh.is_claimed(STALL, send)));
    mesh.cut_off(CHEAT);
    mesh.town.send(CHEAT, STRANGER, 1);
    (0..later_payments).for_each(|_| _ = mesh.town.send(STRANGER, STALL, 1));
    mesh.town.anchor();
    mesh.publish_to(LEDGER);
    mesh.chain(&[LEDGER, GATEWAY, STALL]);
    mesh.wait(120);
    assert_eq!(lost(mesh), Some(50 * losses));
    losers
}

#[test]
fn losses_come_back_to_an_empty_or_an_old_disk() {
    let small = Config { light_history: 8, light_page_blocks: 16, ..Config::DEFAULT };
    let cases = [(1, 0, Config::DEFAULT), (1, 200, Config::DEFAULT), (1, 200, small), (40, 200, small)];
    for (is_wiped, (losses, later_payments, config)) in [true, false].into_iter().flat_map(|it| cases.map(|c| (it, c)))
    {
        println!("wiped: {is_wiped}, {losses} losses, {later_payments} later, room for {}", config.light_history);
        let mut mesh = Mesh::new("LGll");
        let old = mesh.backup(STALL);
        let losers = lose(&mut mesh, losses, later_payments);
        mesh.configure(STALL, config);
        if is_wiped {
            mesh.lose_disk(STALL);
        } else {
            mesh.start_from(STALL, old);
        }
        for _ in 0..2 {
            mesh.join(GATEWAY, STALL);
            mesh.within(60, |mesh| lost(mesh) == Some(50 * losses));
            assert!(losers.iter().all(|send| mesh.verdict(STALL, send) == Some(Verdict::Lost)));
            assert!(mesh[STALL].keep_all());
            mesh.cut_power(STALL);
        }
    }
}

/// A payment comes already rejected, and she claims what it has recovered. Returns her losses after a lost disk.
fn lost_after_claiming_what_was_recovered(kinds: &str, spent_before: u64, cents: u64) -> Option<u64> {
    let mut mesh = Mesh::new(kinds);
    mesh.town.pay(STRANGER, CHEAT, spent_before);
    let send = mesh.town.send(STRANGER, STALL, cents);
    mesh.town.anchor();
    mesh.publish_to(LEDGER);
    mesh.chain(&[LEDGER, GATEWAY, STALL]);
    mesh.wait(60);
    assert!(mesh.is_claimed(STALL, &send) && mesh.verdict(STALL, &send) == Some(Verdict::Unfunded));
    assert_eq!(lost(&mut mesh), Some(0));
    mesh.lose_disk(STALL);
    mesh.join(GATEWAY, STALL);
    mesh.wait(60);
    lost(&mut mesh)
}

#[test]
fn a_lost_disk_adds_no_loss_of_money_that_the_payer_never_had() {
    assert_eq!(lost_after_claiming_what_was_recovered("LGlF", 1, 50 * BALANCE), Some(1));
}

#[test]
#[should_panic(expected = "a loss that she never had")]
fn nor_does_it_add_one_of_money_that_the_payer_had_spent() {
    let lost = lost_after_claiming_what_was_recovered("LGlF", BALANCE - 1, BALANCE);
    assert_eq!(lost, Some(0), "a loss that she never had");
}

#[test]
#[should_panic(expected = "a loss that she never had")]
fn nor_does_it_add_any_on_a_light_wallet() {
    let lost = lost_after_claiming_what_was_recovered("LGll", 1, 50 * BALANCE);
    assert!(lost <= Some(1), "a loss that she never had");
}
