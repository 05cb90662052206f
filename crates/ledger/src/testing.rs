//! Notaries in memory, for tests and benchmarks that drive a [`Settlement`] by hand.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kestrel_lattice::fixture::Fixture;
use kestrel_lattice::{Address, BlockStore, Lattice, Network, PublicKey};

use crate::notary::net::Reassembly;
use crate::{DatabaseError, Member, Notary, NotaryStore, Request, Roster, Settings, Settlement};

/// A notary's disk, in memory.
#[derive(Default)]
pub struct MemoryDisk {
    record: Option<Vec<u8>>,
    entries: BTreeMap<(Address, u64), Vec<u8>>,
}

/// Numbered notaries, on links that take no time.
pub struct Notaries {
    network: Network,
    ledger: PublicKey,
    /// Each starts when it is first asked.
    started: BTreeMap<u8, Notary<MemoryDisk>>,
    in_reach: BTreeSet<u8>,
}

/// The agency's appointment of the notaries with these numbers.
pub fn roster(fixture: &Fixture, serial: u64, numbers: [u8; 4]) -> Roster {
    let members = numbers.map(|number| Member { address: Address([number; 32]), host: format!("notary{number}:1") });
    Roster::sign(&fixture.network, &fixture.key(0), serial, &members).expect("four notaries make a roster")
}

/// The roster of [`settlement`] and [`Notaries::new`].
pub fn first_roster(fixture: &Fixture) -> Roster {
    roster(fixture, 1, [0, 1, 2, 3])
}

/// A ledger that has just started.
pub fn settlement(fixture: &Fixture, settings: Settings, now: Duration) -> Settlement {
    Settlement::new(&fixture.network, fixture.ledger.clone(), first_roster(fixture).into(), settings, now)
}

/// The messages in the pieces that one link brings, up to the first that is garbled.
pub fn reassemble<T: serde::de::DeserializeOwned>(pieces: &[&[u8]]) -> Vec<T> {
    let mut reassembly = Reassembly::default();
    pieces.iter().map_while(|piece| reassembly.add(piece).ok()).flatten().collect()
}

impl Notaries {
    /// Four that know nothing.
    pub fn new(fixture: &Fixture) -> Self {
        let (network, ledger) = (fixture.network.clone(), fixture.ledger.public());
        Self { network, ledger, started: BTreeMap::new(), in_reach: (0..4).collect() }
    }

    /// From now on only these answer. Links to the others stay up, and lose every request.
    pub fn reach_only(&mut self, numbers: impl IntoIterator<Item = u8>) {
        self.in_reach = numbers.into_iter().collect();
    }

    /// Restarts one on an empty disk.
    pub fn lose_disk(&mut self, number: u8) {
        self.started.remove(&number);
    }

    /// [`Settlement::prepare`], with the vote on whatever that proposes.
    pub fn prepare<S: BlockStore>(
        &mut self,
        settlement: &mut Settlement,
        lattice: &Lattice<S>,
        now: Duration,
        is_admitting: bool,
    ) -> Option<Request> {
        self.answer(settlement, now);
        settlement.prepare(lattice, now, is_admitting).or_else(|| {
            self.answer(settlement, now);
            if settlement.notaries().has_chosen() { settlement.prepare(lattice, now, is_admitting) } else { None }
        })
    }

    /// Answers until the ledger asks no more.
    fn answer(&mut self, settlement: &mut Settlement, now: Duration) {
        let proposer = settlement.notaries();
        proposer.set_time(now);
        for notary in proposer.report(None) {
            if !notary.is_present && self.in_reach.contains(&notary.address.0[0]) {
                proposer.link_up(&Member { address: notary.address, host: notary.host });
            }
        }
        while self.answer_once(settlement, now) {}
    }

    /// Answers the requests that are due, and none that those answers cause. Returns whether there was any.
    pub fn answer_once(&mut self, settlement: &mut Settlement, now: Duration) -> bool {
        let proposer = settlement.notaries();
        let requests = proposer.poll(now);
        let has_asked = !requests.is_empty();
        for (member, request) in requests {
            let number = member.address.0[0];
            if !self.in_reach.contains(&number) {
                continue;
            }
            let empty = || Notary::open(&self.network, MemoryDisk::default()).expect("an empty disk opens");
            match self.started.entry(number).or_insert_with(empty).handle(&self.ledger, request) {
                Ok(answer) => proposer.hear(&member, answer, now),
                Err(_) => proposer.link_down(&member),
            }
        }
        has_asked
    }
}

impl NotaryStore for MemoryDisk {
    fn record(&mut self) -> Result<Option<Vec<u8>>, DatabaseError> {
        Ok(self.record.clone())
    }

    fn save(&mut self, record: &[u8], ledger: Address, entries: &[(u64, Vec<u8>)]) -> Result<(), DatabaseError> {
        self.record = Some(record.to_vec());
        self.entries.extend(entries.iter().map(|(number, entry)| ((ledger, *number), entry.clone())));
        Ok(())
    }

    fn entry(&mut self, ledger: Address, number: u64) -> Result<Vec<u8>, DatabaseError> {
        Ok(self.entries[&(ledger, number)].clone())
    }
}
