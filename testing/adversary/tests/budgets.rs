//! Budgets hold back a cheat at its neighbour's door, and nobody else. Two devices, on virtual time.
#![allow(clippy::unwrap_used)]

use std::time::Duration;

use kestrel_lattice::fixture::{Fixture, mint, send};
use kestrel_lattice::{Block, BlockId, Body, Checkpoint, Domain, Hash, Signed, StoredProof};
use kestrel_node::{Action, Device};
use kestrel_store::MemoryDisk;
use kestrel_sync::Peer;
use kestrel_wallet::Identity;

const AGENCY: u64 = 0;
const HEAVY: u64 = 1;
const RELAY: u64 = 2;
/// Well past what one key may bring of its own.
const MANY: usize = 150_000;

struct Giver(Fixture, Device<MemoryDisk>);

fn device(fixture: &Fixture, who: u64) -> Device<MemoryDisk> {
    let identity = Identity { key: fixture.key(who), enrolment: Some(fixture.enrolment(who)) };
    Device::open(MemoryDisk::default(), &fixture.network, identity, [who as u8; 32]).unwrap()
}

impl Giver {
    fn new(who: u64) -> Self {
        let fixture = Fixture::new(1);
        Self(fixture.clone(), device(&fixture, who))
    }

    /// Signs a branch from an account's `open`.
    fn sign(&mut self, who: u64, bodies: Vec<Body>) -> Vec<BlockId> {
        let (Self(fixture, device), count) = (self, bodies.len());
        let (key, open) = (fixture.key(who), fixture.open(who));
        device.admit(|lattice| {
            let mut head = fixture.network.id(&open);
            lattice.insert(&head, &open, None);
            let sign = |(number, body)| {
                let block = Block::after(&head, body);
                head = fixture.network.id(&block);
                let signed = || Signed { signature: key.sign(Domain::Block, &head.hash), bls: None };
                lattice.insert(&head, &block, (number == count).then(signed).map(StoredProof::Signed).as_ref());
                head
            };
            (1..).zip(bodies).map(sign).collect()
        })
    }

    fn dust(&mut self) -> BlockId {
        *self.sign(HEAVY, vec![send(self.0.address(7), 1); MANY]).last().unwrap()
    }

    fn rivals(&mut self) {
        let payee = self.0.address(7);
        (1..=1000).for_each(|cents| _ = self.sign(HEAVY, vec![send(payee, cents)]));
    }

    /// Whether an empty device has all its blocks after ten seconds.
    fn gets_through(self) -> bool {
        let mut ends = [device(&self.0, 9), self.1];
        let (keys, blocks) = (ends.each_ref().map(|end| end.identity().key.public()), ends[1].lattice().len());
        [0, 1].into_iter().for_each(|end| ends[end].link_up(Peer(0), keys[1 - end]));
        (0..200).map(|step| Duration::from_millis(50 * step)).any(|now| {
            for from in [0, 1] {
                for action in ends[from].flush(now).unwrap() {
                    let Action::Send(peer, message) = action else { continue };
                    ends[1 - from].receive(peer, &message.encode(), now);
                }
            }
            ends[0].lattice().len() > blocks
        })
    }
}

#[test]
fn a_heap_of_dust_or_rivals_is_refused_from_its_signer_and_taken_from_anybody_else() {
    for heap in [|giver: &mut Giver| _ = giver.dust(), Giver::rivals] {
        for (who, is_taken) in [(HEAVY, false), (RELAY, true)] {
            let mut giver = Giver::new(who);
            heap(&mut giver);
            assert_eq!(giver.gets_through(), is_taken);
        }
    }
}

#[test]
fn the_agency_s_grants_and_a_merchant_s_takings_are_not_held_up() {
    for who in [AGENCY, HEAVY] {
        let mut giver = Giver::new(who);
        let grants = giver.sign(AGENCY, [vec![mint(1 << 40)], vec![send(giver.0.address(HEAVY), 5); MANY]].concat());
        giver.sign(HEAVY, grants[1..].iter().map(|source| Body::Receive { source: *source }).collect());
        assert!(giver.gets_through());
    }
}

#[test]
fn what_a_checkpoint_anchors_is_taken_even_from_its_signer() {
    let mut giver = Giver::new(HEAVY);
    let head = giver.dust();
    let checkpoint = Checkpoint::sign(&giver.0.network, &giver.0.ledger, 1, Hash::default(), vec![head]);
    giver.1.admit(|lattice| lattice.insert_checkpoint(&checkpoint));
    assert!(giver.gets_through());
}
