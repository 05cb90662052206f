//! A node whose history is archived serves peers that are far behind.

use std::collections::VecDeque;

use kestrel_lattice::{Acct, Checkpoint, StoredProof, plain};
use kestrel_sync::Config;
use kestrel_sync::reconcile::{Asker, Outcome, Reconciliation};

use super::SHARED;
use super::rig::{FAST, Mesh, PEOPLE};

const KEEPER: usize = 0;

/// Anchors some more blocks of a few accounts, with no regard for what they need. So many a receive is anchored long
/// before its send, and many a send before its payee's `open`.
fn anchor_some(mesh: &mut Mesh, round: u32) {
    let fixture = &mesh.fixture;
    mesh.phones[KEEPER].admit(|lattice| {
        let accounts = (0..PEOPLE as u32).filter(|account| (account + round).is_multiple_of(7)).map(Acct);
        let heads = accounts.filter_map(|account| lattice.unanchored(account).iter().take(20).next_back());
        let mut heads: Vec<_> = heads.map(|head| lattice.id(*head)).collect();
        heads.sort_unstable();
        let (number, hash) = lattice.last_checkpoint();
        lattice.insert_checkpoint(&Checkpoint::sign(&fixture.network, &fixture.ledger, number + 1, hash, heads));
    });
}

/// The keeper's outcome of a reconciliation with phone 1, and how often it stopped to let other work go first. The peer's
/// messages come in the middle of that.
fn reconcile(mesh: &Mesh, slice: usize) -> (Outcome, usize) {
    let [keeper, peer] = [KEEPER, 1].map(|phone| mesh.phones[phone].lattice());
    let (ours, mut sent) = Reconciliation::lead(keeper, keeper.len(), [1; 16], Asker::Both);
    let (mut ours, mut theirs) = (ours.in_slices_of(slice), Reconciliation::follow(peer.len()));
    let (mut coming, mut stops) = (VecDeque::new(), 0);
    loop {
        coming.extend(sent.drain(..).flat_map(|message| theirs.receive(peer, message).unwrap()));
        if let Some(message) = coming.pop_front() {
            sent = ours.receive(keeper, message).unwrap();
        } else if ours.is_reading() {
            sent = ours.advance(keeper).unwrap();
            stops += 1;
        } else {
            return (ours.take_outcome().unwrap(), stops);
        }
    }
}

#[test]
fn an_archive_serves_an_empty_peer_an_old_one_and_one_that_has_forked_a_range_of_checkpoints_at_a_time() {
    let (whole, forked) = (SHARED.trade(0..50, 4000), SHARED.trade(45..60, 200));
    for (peer, bundle_blocks) in [(None, 1500), (Some(&*SHARED), Config::DEFAULT.bundle_blocks), (Some(&forked), 1500)]
    {
        let mut mesh = Mesh::new(&[Some(&whole), peer]);
        let config = Config { large_blocks: 400, slice_blocks: 500, bundle_blocks, ..Config::DEFAULT };
        mesh.phones.iter_mut().for_each(|phone| phone.set_config(config.with_segments_of(1000)));
        // A new configuration does not wake an idle phone.
        mesh.phones.iter_mut().for_each(|phone| _ = phone.flush(std::time::Duration::ZERO).unwrap());
        mesh.until(|mesh| !mesh.phones[KEEPER].is_compacting());
        let (blocks, fixture) = (mesh.phones[KEEPER].lattice().len(), mesh.fixture.clone());
        // A segment is archived only when some later blocks are final too.
        mesh.phones[KEEPER].admit(|lattice| {
            for (who, id, block) in &whole.trade(300..310, 200).blocks[blocks as usize..] {
                lattice.insert(id, block, Some(&StoredProof::Signed(fixture.key(*who).sign_block(id))));
            }
        });
        (0..200).for_each(|round| anchor_some(&mut mesh, round));
        mesh.until(|mesh| mesh.phones[KEEPER].lattice().evicted() >= blocks);
        let keeper = mesh.phones[KEEPER].lattice();
        assert!(keeper.winners(Acct(20)).archived() > 100);
        let [(whole, no_stops), (sliced, stops)] = [usize::MAX, 100].map(|slice| reconcile(&mesh, slice));
        assert!(whole == sliced && no_stops == 0 && stops > 30, "{stops} stops");

        mesh.join(KEEPER, 1, FAST);
        let took = mesh.until(|mesh| mesh.agrees() && mesh.phones[1].is_caught_up());
        println!("{} bytes in {took} s", mesh.bytes_to(1));
        let [keeper, peer] = [KEEPER, 1].map(|phone| plain::said_and_due(mesh.phones[phone].lattice()));
        assert!(keeper.0 == keeper.1 && peer.0 == keeper.1);
        assert!(took < 30.0, "no bundle waits for a timer");
    }
}
