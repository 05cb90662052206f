//! What a full node still has after a power cut, of the blocks that it has only relayed.

use crate::rig::{LEDGER, Mesh};

const PHONE: usize = 2;

/// It would otherwise fetch them again, over the roads that every phone needs just then. With an old state root, it would also
/// have to scan its whole history for its tree.
#[test]
fn a_full_node_keeps_all_but_its_latest_blocks_and_a_recent_state_root() {
    let mut mesh = Mesh::new("LGFll");
    mesh.chain(&[LEDGER, 1, PHONE]);
    mesh.wait(10);
    for _ in 0..50 {
        for _ in 0..25 {
            mesh.town.pay(3, 4, 1);
            mesh.town.pay(4, 3, 1);
        }
        mesh.publish_to(LEDGER);
        mesh.wait(6);
    }
    let (blocks, root) = (mesh[LEDGER].lattice().len(), mesh[LEDGER].state_root().unwrap().number);
    assert_eq!(mesh[PHONE].lattice().len(), blocks);

    mesh.cut_power(PHONE);
    assert!(mesh[PHONE].lattice().len() + 2048 >= blocks, "{} of {blocks}", mesh[PHONE].lattice().len());
    let kept_root = mesh[PHONE].state_root().unwrap().number;
    assert!(kept_root > root / 2, "{kept_root} of {root}");
}
