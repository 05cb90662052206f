//! A bundle gives its memory back as the lattice takes its blocks. One test, because the allocator counts for the whole process.
#![allow(clippy::unwrap_used)]

use kestrel_lattice::fixture::{Fixture, mint};
use kestrel_lattice::{Block, Lattice, MemoryStore, StoredProof};
use kestrel_sync::MissingSet;
use kestrel_sync::bundle::{Checked, Decoded, Draft};
use peak_alloc::PeakAlloc;

#[global_allocator]
static HEAP: PeakAlloc = PeakAlloc;

const BLOCKS: usize = 40_000;

#[test]
fn a_bundle_that_is_nearly_in_has_freed_a_third_of_its_memory() {
    let fixture = Fixture::new(1);
    let (open, mut head) = (fixture.open(0), fixture.network.id(&fixture.open(0)));
    let enrolled = || {
        let mut lattice = Lattice::new(fixture.network.clone(), MemoryStore::default());
        lattice.insert(&fixture.network.id(&open), &open, None);
        lattice
    };
    let (mut giver, mut blocks) = (enrolled(), Vec::new());
    for number in 1..=BLOCKS {
        let block = Block::after(&head, mint(1 + u64::from(head.hash.0[0])));
        head = fixture.network.id(&block);
        let proof = if number == BLOCKS { Some(StoredProof::Signed(fixture.key(0).sign_block(&head))) } else { None };
        blocks.push(giver.insert(&head, &block, proof.as_ref()));
    }
    giver.update();
    let bytes = Draft::extract(&giver, &MissingSet { mark: giver.len(), blocks, ..MissingSet::default() }).encode();

    let [at_first, at_last] = [1, 39].map(|slices| {
        let mut reader = enrolled();
        let checked = Decoded::decode(&bytes).unwrap().resolve(&reader).unwrap().verify().unwrap();
        let Checked::Verified(verified) = checked else { panic!("it has no aggregate") };
        let mut admission = verified.begin(&mut reader).unwrap();
        (0..slices).for_each(|_| assert_eq!(admission.advance(&mut reader, BLOCKS / 40), Ok(None)));
        let with_it = HEAP.current_usage();
        drop(admission);
        with_it - HEAP.current_usage()
    });
    assert!(at_last < at_first * 2 / 3, "{at_first} bytes after the first slice, and {at_last} before the last");
}
