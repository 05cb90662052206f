//! The bytes of reconciliations that between them have every kind of frame. `docs/versions.md` says what to do when
//! they change. The histories are random, so a new generator in `rand` changes them too.

use std::collections::BTreeSet;

use kestrel_sync::Config;
use kestrel_sync::reconcile::{Error, Message, Reconciliation};

use super::town;
use super::world::{Device, Wire};

fn parts(message: &Message) -> (bool, Vec<u8>) {
    postcard::from_bytes(&postcard::to_stdvec(message).unwrap()).unwrap()
}

/// A frame starts with its kind. One that exists can be read from some number of zeros.
fn is_a_kind(device: &Device, kind: u8) -> bool {
    (0..200).any(|zeros| {
        let bytes = postcard::to_stdvec(&(true, [vec![kind], vec![0; zeros]].concat())).unwrap();
        let answer = Reconciliation::follow(0).receive(device, postcard::from_bytes(&bytes).unwrap());
        answer != Err(Error::Malformed)
    })
}

#[test]
fn golden_reconciliations() {
    let (mut world, past) = town(6000, 20_000);
    let mut sides = |blocks| [(); 2].map(|()| [past.clone(), world.trade(0..6000, blocks, 0.001)].concat());
    let cases = [("the same", sides(0)), ("a few", sides(100)), ("many", sides(12_000))];
    let (mut text, mut kinds) = (String::new(), BTreeSet::new());
    for (what, held) in cases.into_iter().chain([("a new phone", [vec![0, 1], past.clone()])]) {
        let ends = held.map(|blocks| world.device(blocks));
        let mut wire = Wire::new(&ends, [1; 16], None);
        text += &format!("{what}\n");
        while let Some(to) = (0..2).find(|end| !wire.queues[*end].is_empty()) {
            let (ends_frame, bytes) = parts(&wire.queues[to][0]);
            assert!(ends_frame);
            kinds.insert(bytes[0]);
            let hash = &blake3::hash(&bytes).to_hex()[..16];
            text += &format!("    to {to}: kind {:2}, {:5} bytes, {hash}\n", bytes[0], bytes.len());
            wire.deliver(&ends, to).unwrap();
        }
    }
    let empty = world.device([]);
    assert!((0..100).all(|kind| kinds.contains(&kind) || !is_a_kind(&empty, kind)), "only {kinds:?} are covered");
    assert!(is_a_kind(&empty, 1));
    let golden = expect_test::expect_file![format!("../golden/reconciliations-{}.txt", Config::DEFAULT.newest_version)];
    golden.assert_eq(&text);
}
