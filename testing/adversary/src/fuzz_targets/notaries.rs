//! A ledger and four notaries in memory. What one of those hears and says is changed on the way.

use std::collections::BTreeSet;
use std::path::Path;
use std::time::Duration;

use kestrel_ledger::testing::{self, MemoryDisk};
use kestrel_ledger::{Member, Notary, NotaryAnswer, NotaryRequest, Roster, Settings, Settlement, Sqlite};

use super::peer::mutated;
use crate::input::Input;
use crate::world::{CHEAT, WORLD};

pub fn roster() -> Roster {
    let members =
        [50, 51, 52, 53].map(|key| Member { address: WORLD.fixture.address(key), host: format!("localhost:{key}") });
    Roster::sign(&WORLD.fixture.network, &WORLD.people[0].key, 1, &members).unwrap()
}

/// The input is the pieces that a link brings, each after a byte with its length.
pub fn pieces(mut bytes: &[u8]) {
    let mut pieces = Vec::new();
    while let Some(length) = bytes.split_off_first() {
        pieces.extend(bytes.split_off(..bytes.len().min((*length).into())));
    }
    testing::reassemble::<NotaryAnswer>(&pieces);
    let mut notary = Notary::open(&WORLD.fixture.network, MemoryDisk::default()).unwrap();
    for request in testing::reassemble::<NotaryRequest>(&pieces) {
        assert!(notary.handle(&WORLD.people[CHEAT].key.public(), request.clone()).is_err(), "it obeys a stranger");
        _ = notary.handle(&WORLD.fixture.ledger.public(), request);
    }
}

/// What a ledger and its notaries say as they settle the first blocks.
pub fn piece_seeds() -> Vec<Vec<u8>> {
    let in_pieces = |message: Vec<u8>| {
        let pieces = message.chunks(200).map(|piece| [&[piece.len() as u8 + 1, 0], piece].concat());
        pieces.flatten().chain([1, 1]).collect()
    };
    let mut seeds = BTreeSet::new();
    settle(&[], |message| _ = seeds.insert(message));
    seeds.into_iter().take(24).map(in_pieces).collect()
}

/// The other three are a quorum, so the ledger must settle every block all the same.
pub fn one_strays(bytes: &[u8]) {
    settle(bytes, drop);
}

fn settle(bytes: &[u8], mut overhear: impl FnMut(Vec<u8>)) {
    let (mut input, network, key) = (Input(bytes), &WORLD.fixture.network, &WORLD.fixture.ledger);
    let (roster, settings) = (roster(), Settings { most: 8, ..Settings::DEFAULT });
    let members = Vec::from_iter(roster.members().cloned());
    let mut notaries = [(); 4].map(|()| Notary::open(network, MemoryDisk::default()).unwrap());
    let mut database = Sqlite::create(Path::new(":memory:"), network).unwrap();
    let mut lattice = WORLD.lattice(WORLD.shared - 1);
    let mut settlement = Settlement::new(network, key.clone(), roster.into(), settings, Duration::ZERO);

    for now in (0..600).map(Duration::from_secs) {
        if let Some(request) = settlement.prepare(&lattice, now, false) {
            settlement.release(&mut lattice, request.run(&mut database)).unwrap();
            lattice.update();
        }
        if lattice.refs(0..lattice.len()).all(|at| lattice.is_anchored(at)) {
            return;
        }
        let proposer = settlement.notaries();
        for member in &members {
            if !proposer.is_linked(member) {
                proposer.link_up(member);
            }
        }
        for (member, request) in proposer.poll(now) {
            let notary = members.iter().position(|other| *other == member).unwrap();
            let changes = if notary == 0 { &mut input } else { &mut Input(&[]) };
            overhear(postcard::to_stdvec(&request).unwrap());
            match notaries[notary].handle(&key.public(), mutated(changes, request)) {
                Ok(answer) => {
                    overhear(postcard::to_stdvec(&answer).unwrap());
                    proposer.hear(&member, mutated(changes, answer), now);
                }
                Err(_) => proposer.link_down(&member),
            }
        }
    }
    panic!("one notary has stopped the ledger, which is in {:?}", settlement.state());
}
