//! A run is taken whole or not at all, and only under its owner's signature.

use kestrel_lattice::fixture::{Fixture, mint, send};
use kestrel_lattice::{Block, Body, Inadmissible, Lattice, MemoryStore, Ref, StoredProof};
use kestrel_sync::{BadRun, Run};

/// An account's open and three more blocks, under the signature of account `signer`.
fn run(fixture: &Fixture, account: u64, signer: u64, body: &Body) -> Run {
    let (mut lattice, mut block) =
        (Lattice::new(fixture.network.clone(), MemoryStore::default()), fixture.open(account));
    for _ in 0..4 {
        let id = fixture.network.id(&block);
        lattice.insert(&id, &block, Some(&StoredProof::Signed(fixture.key(signer).sign_block(&id))));
        block = Block::after(&id, body.clone());
    }
    Run::ending_at(&lattice, Ref(3), 0)
}

#[test]
fn a_bad_run_changes_nothing_and_does_not_spoil_its_batch() {
    let (ours, theirs) = (Fixture::new(1), Fixture::new(2));
    let pay = send(ours.address(0), 5);
    let good = run(&ours, 1, 1, &pay);
    let mut altered = run(&ours, 2, 2, &pay);
    altered.bodies[1] = send(ours.address(0), 6);
    for (bad, why) in [
        (altered, BadRun::Signature),
        (run(&ours, 2, 3, &pay), BadRun::Signature),
        (Run { proof: None, ..run(&ours, 2, 2, &pay) }, BadRun::Unproved),
        (run(&theirs, 2, 2, &pay), Inadmissible::NotEnrolled.into()),
        (run(&ours, 2, 2, &mint(5)), Inadmissible::NotAgency.into()),
        (Run { seq: 9, bodies: vec![pay.clone()], ..good.clone() }, BadRun::UnknownKeys(vec![good.account])),
        (Run { bodies: Vec::new(), ..good.clone() }, BadRun::Length),
    ] {
        let mut lattice = Lattice::new(ours.network.clone(), MemoryStore::default());
        let verified = Run::verify_all(&lattice, vec![bad, good.clone()], |_| false).into_iter();
        let inserted: Vec<_> = verified.map(|run| Ok(run?.insert(&mut lattice))).collect();
        assert_eq!(inserted, [Err(why), Ok(Ref(3))]);
        assert_eq!(lattice.len(), 4);
    }
}
