//! A backlog that reaches the ledger bit by bit still ends with the winners that its gateway had.

use std::sync::LazyLock;

use kestrel_device::SettlementState;
use kestrel_lattice::{BlockId, Verdict};
use kestrel_sync::Config;

use super::SHARED;
use super::rig::{FAST, History, Mesh, SLOW};
use super::uplinks::anchor;

const LEDGER: usize = 0;
const GATEWAY: usize = 1;
const SMALL: Config = Config { large_blocks: 400, inline_bytes: 2000, piece_bytes: 2000, ..Config::DEFAULT };

/// Nearly everybody trades in both valleys, and so forks.
static VALLEYS: LazyLock<[History; 2]> = LazyLock::new(|| [SHARED.trade(0..400, 1500), SHARED.trade(1..400, 1500)]);

fn both_valleys() -> History {
    let mut both = VALLEYS[0].clone();
    both.blocks.extend_from_slice(&VALLEYS[1].blocks[SHARED.blocks.len()..]);
    both
}

fn with_ledger(histories: &[&History], config: Config) -> Mesh {
    let mut mesh = Mesh::new(&Vec::from_iter([&*SHARED].iter().chain(histories).map(|history| Some(*history))));
    mesh.make_ledger(LEDGER);
    mesh.phones[LEDGER].set_settlement(SettlementState::Signing);
    mesh.phones.iter_mut().for_each(|phone| phone.set_config(config));
    mesh
}

fn losers(mesh: &Mesh) -> Vec<BlockId> {
    let lattice = mesh.phones[GATEWAY].lattice();
    let lost = lattice.refs(0..lattice.len()).filter(|at| lattice.status(*at).verdict == Verdict::Lost);
    lost.map(|at| lattice.id(at)).collect()
}

/// Brings the uplink up, while the ledger signs at every chance.
fn assert_no_loser_is_anchored(mut mesh: Mesh) {
    let losers = losers(&mesh);
    assert!(losers.len() > 2000);
    mesh.join(LEDGER, GATEWAY, SLOW);
    mesh.until(|mesh| {
        anchor(mesh);
        mesh.agrees() && mesh.phones[LEDGER].lattice().provisional() == 0
    });
    let ledger = mesh.phones[LEDGER].lattice();
    let anchored = losers.iter().filter(|id| ledger.is_anchored(ledger.find(id).unwrap())).count();
    assert_eq!(anchored, 0, "agreed losers are final");
}

#[test]
fn no_loser_is_anchored_between_the_slices_of_a_bundle() {
    assert_no_loser_is_anchored(with_ledger(&[&both_valleys()], Config { slice_blocks: 100, ..SMALL }));
}

#[test]
fn no_loser_is_anchored_between_a_bundle_and_its_continuation() {
    assert_no_loser_is_anchored(with_ledger(&[&both_valleys()], Config { bundle_blocks: 3000, ..SMALL }));
}

#[test]
fn no_loser_is_anchored_from_a_bundle_that_one_valley_packed_for_the_other() {
    let mut mesh = with_ledger(&[&VALLEYS[0], &VALLEYS[1], &VALLEYS[1]], SMALL);
    mesh.join(2, 3, FAST);
    mesh.join(GATEWAY, 2, SLOW);
    mesh.until(|mesh| mesh.phones[GATEWAY].lattice().len() as usize == both_valleys().blocks.len());
    assert_no_loser_is_anchored(mesh);
}
