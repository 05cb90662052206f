//! A ledger and four notaries in memory. What one of those hears and says is changed on the way.

use std::path::Path;
use std::time::Duration;

use kestrel_ledger::testing::MemoryDisk;
use kestrel_ledger::{Member, Notary, Roster, Settings, Settlement, Sqlite};

use super::peer::mutated;
use crate::input::Input;
use crate::world::WORLD;

pub fn roster() -> Roster {
    let members =
        [50, 51, 52, 53].map(|key| Member { address: WORLD.fixture.address(key), host: format!("localhost:{key}") });
    Roster::sign(&WORLD.fixture.network, &WORLD.people[0].key, 1, &members).unwrap()
}

/// The other three are a quorum, so the ledger must settle every block all the same.
pub fn one_strays(bytes: &[u8]) {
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
            match notaries[notary].handle(&key.public(), mutated(changes, request)) {
                Ok(answer) => proposer.hear(&member, mutated(changes, answer), now),
                Err(_) => proposer.link_down(&member),
            }
        }
    }
    panic!("one notary has stopped the ledger, which is in {:?}", settlement.state());
}
