//! A block that is held cannot be given a proof afterwards, so a cheat gains by bringing it without one first.

use kestrel_lattice::fixture::{Fixture, send};
use kestrel_lattice::{Block, BlockStore, Lattice, MemoryStore, Ref, StoredProof};
use kestrel_sync::MissingSet;
use kestrel_sync::bundle::{Draft, Error, LONGEST_SEGMENT, admit_small};

/// A chain for each of these lengths, signed only at its end.
fn chains(fixture: &Fixture, lengths: &[u32]) -> Lattice<MemoryStore> {
    let mut lattice = Lattice::new(fixture.network.clone(), MemoryStore::default());
    for (who, &length) in (1..).zip(lengths) {
        let mut block = fixture.open(who);
        for seq in 0..=length {
            let id = fixture.network.id(&block);
            let proof = (seq == length).then(|| StoredProof::Signed(fixture.key(who).sign_block(&id)));
            lattice.insert(&id, &block, proof.as_ref());
            block = Block::after(&id, send(id.account, 1));
        }
    }
    lattice.update();
    lattice
}

fn pack_all(lattice: &Lattice<MemoryStore>) -> Vec<u8> {
    let missing = MissingSet { mark: lattice.len(), blocks: lattice.refs(0..u32::MAX).collect(), ..Default::default() };
    Draft::extract(lattice, &missing).encode()
}

#[test]
fn a_stretch_that_is_too_long_for_any_reader_is_left_out_and_the_rest_goes() {
    let fixture = Fixture::new(1);
    let bundle = pack_all(&chains(&fixture, &[LONGEST_SEGMENT + 1, 3]));
    assert_eq!(admit_small(&mut chains(&fixture, &[]), &bundle, 9).map(|new| new.blocks), Ok(2 + 3));
}

#[test]
fn a_bundle_that_lists_a_block_twice_is_refused() {
    let fixture = Fixture::new(1);
    let lattice = chains(&fixture, &[3]);
    let (mut store, id) = (lattice.store().clone(), lattice.id(Ref(2)));
    store.push_block(&lattice.record(Ref(2)), None, Some(&StoredProof::Signed(fixture.key(1).sign_block(&id))));
    let bundle = pack_all(&Lattice::new(fixture.network.clone(), store));
    assert_eq!(admit_small(&mut chains(&fixture, &[]), &bundle, 9), Err(Error::Corrupt));
}
