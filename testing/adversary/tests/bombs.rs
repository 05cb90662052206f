//! A bundle's limit is on what it is reckoned to take, so the reckoning must hold. One test, because the allocator
//! counts for the whole process.
#![allow(clippy::unwrap_used)]

use kestrel_adversary::bomb::{Bomb, Shape};
use kestrel_lattice::fixture::Fixture;
use kestrel_lattice::{Lattice, MemoryStore};
use kestrel_sync::bundle::{Decoded, Error};
use peak_alloc::PeakAlloc;

#[global_allocator]
static HEAP: PeakAlloc = PeakAlloc;

#[test]
fn no_false_bundle_takes_more_memory_than_it_is_reckoned_to() {
    let fixture = Fixture::new(1);
    let mut victim = Lattice::new(fixture.network.clone(), MemoryStore::default());
    victim.insert(&fixture.network.id(&fixture.open(1)), &fixture.open(1), None);
    for shape in Shape::ALL {
        let draft = Bomb::new(Lattice::new(fixture.network.clone(), victim.store().clone()), shape, 65_000).draft();
        let (reckoned, bytes) = (draft.heap(), draft.encode());
        let before = HEAP.current_usage() - bytes.capacity();
        HEAP.reset_peak_usage();
        let decoded = Decoded::decode(&bytes).unwrap();
        drop(bytes);
        assert_eq!(decoded.resolve(&victim).unwrap().verify().unwrap_err(), Error::Unproved);
        let took = HEAP.peak_usage() - before;
        assert!(took <= reckoned, "{shape:?} took {took} bytes, and was reckoned at {reckoned}");
    }
}
