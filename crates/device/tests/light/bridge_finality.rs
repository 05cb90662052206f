//! When the ledger anchors a valley's backlog, its wallets get their leaves as fast as their road allows.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use kestrel_device::Message;
use kestrel_lattice::{BlockId, Checkpoint};
use kestrel_light::{Item, Message as Light};

use super::bridge::{CROWD, FAR, FIRST, LARGE, Valley, are_final, is_piece, meet, valley};
use super::bridge_sales::add_own_backlog;
use crate::rig::{LEDGER, Mesh};

/// The wallets' three sends and three receives.
const BLOCKS: u32 = 6;
/// If the nodes agree within so many seconds, each wallet still has its first watch, which names blocks. Later ones name none.
const SOON: u64 = 30;
const IDLE: u64 = 130;

/// A line of wallets. The ledger holds their blocks and has anchored none, and the far node says that it has a backlog.
fn unsettled_valley(seconds_apart: u64) -> (Mesh, Vec<(usize, BlockId)>) {
    let Valley { mut mesh, sends, .. } = valley(CROWD, 1, LARGE);
    add_own_backlog(&mut mesh, FIRST + CROWD + 1);
    mesh.is_settling = false;
    meet(&mut mesh, is_piece);
    mesh.wait(seconds_apart);
    mesh.stop_meddling();
    mesh.within(300, |mesh| mesh[LEDGER].lattice().len() == mesh[FAR].lattice().len());
    mesh.wait(10);
    (mesh, sends)
}

/// Anchors all but the last so many blocks of each wallet.
fn anchor_all_but(mesh: &mut Mesh, blocks: u32) {
    let lattice = mesh[LEDGER].lattice();
    let accounts = (FIRST..FIRST + CROWD).map(|wallet| lattice.account(&mesh.address(wallet)).unwrap());
    let heads = accounts.map(|it| lattice.id(lattice.winner(it, lattice.height(it) - 1 - blocks).unwrap()));
    let (mut heads, (number, prev)) = (Vec::from_iter(heads), lattice.last_checkpoint());
    heads.sort();
    let checkpoint = Checkpoint::sign(lattice.network(), &mesh.town.fixture.ledger, number + 1, prev, heads);
    mesh[LEDGER].admit(|lattice| lattice.insert_checkpoint(&checkpoint));
}

/// The bytes of each report with a leaf that the far node sends.
fn record_leaves(mesh: &mut Mesh) -> Rc<RefCell<Vec<usize>>> {
    let leaves = Rc::<RefCell<Vec<usize>>>::default();
    let shared = leaves.clone();
    mesh.on_send = Box::new(move |from, _, message, bytes| {
        if let (FAR, Message::Light(Light::Report(_, report))) = (from, message)
            && !report.evidence.bases.is_empty()
        {
            shared.borrow_mut().push(bytes);
        }
    });
    leaves
}

#[test]
fn a_wallet_gets_only_the_leaf_that_decides_all_its_blocks_and_before_the_backlog_is_over() {
    let (mut mesh, sends) = unsettled_valley(SOON);
    let leaves = record_leaves(&mut mesh);
    for blocks in (0..BLOCKS).rev() {
        anchor_all_but(&mut mesh, blocks);
        mesh.wait(20);
    }
    assert!(are_final(&mesh, &sends) && mesh[FAR].lattice().provisional() as usize >= LARGE);
    assert_eq!(leaves.borrow().len(), CROWD);
}

/// Eight wallets for each round trip would take 20 s.
#[test]
fn a_long_road_brings_a_crowd_s_leaves_at_its_own_rate() {
    let (mut mesh, sends) = unsettled_valley(SOON);
    mesh.limit_rate(FAR, FIRST, 20_000);
    mesh.delay(FAR, FIRST, Duration::from_secs(2));
    mesh.delay(FIRST, FAR, Duration::from_secs(2));
    mesh.is_settling = true;
    mesh.within(10, |mesh| sends.iter().all(|(_, send)| mesh.is_final(FAR, send)));
    mesh.within(6, |mesh| are_final(mesh, &sends));
}

/// The road is beyond the far node's own link, and the leaves take it over 20 s.
#[test]
fn a_payment_passes_the_leaves_that_wait_for_a_slow_road() {
    let (mut mesh, sends) = unsettled_valley(SOON);
    let (payer, stall) = (FIRST, FIRST + 5);
    mesh.limit_rate(FIRST + 1, FIRST + 2, 600);
    anchor_all_but(&mut mesh, 0);
    mesh.within(10, |mesh| sends.iter().any(|(payer, send)| mesh.is_final(*payer, send)));
    let send = mesh.pay(payer, stall, 7);
    mesh.within(10, |mesh| mesh.is_applied(stall, &send));
    assert!(!are_final(&mesh, &sends));
    mesh.within(60, |mesh| are_final(mesh, &sends));
}

#[test]
fn a_road_that_other_messages_keep_full_still_brings_the_leaves() {
    let (mut mesh, sends) = unsettled_valley(IDLE);
    mesh.limit_rate(FAR, FIRST, 4_000);
    anchor_all_but(&mut mesh, 0);
    // Each report takes 7 KB of offers with it, so the queue never drains.
    mesh.meddle(|from, _, message| match message {
        Message::Light(Light::Report(..)) if from == FAR => {
            vec![Light::Offer(vec![Item::Chain(BlockId::FIRST); 100]).into(), message]
        }
        _ => vec![message],
    });
    let leaves = record_leaves(&mut mesh);
    mesh.within(40, |_| leaves.borrow().len() == CROWD);
    mesh.within(120, |mesh| are_final(mesh, &sends));
}

/// Alone, each would take about 700 bytes in so small a tree.
#[test]
fn a_crowd_s_leaves_share_their_root_and_their_paths() {
    let (mut mesh, sends) = unsettled_valley(IDLE);
    let leaves = record_leaves(&mut mesh);
    anchor_all_but(&mut mesh, 0);
    mesh.within(10, |mesh| are_final(mesh, &sends));
    let bytes: usize = leaves.borrow().iter().sum();
    assert!(bytes < 350 * CROWD, "{bytes}");
}
