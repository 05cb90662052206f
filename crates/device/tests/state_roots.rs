//! State roots on their way from the ledger, through a gateway, to a light wallet.

use std::time::Duration;

use kestrel_device::{Action, Device, Message, SettlementState};
use kestrel_lattice::fixture::{Fixture, mint, send};
use kestrel_lattice::{
    Block, BlockId, Body, Checkpoint, Domain, Handover, Hash, NodeCertificate, SecretKey, StoredProof, Successor,
    Verdict,
};
use kestrel_proof::StateRoot;
use kestrel_store::MemoryDisk;
use kestrel_sync::{Peer, gossip};
use kestrel_wallet::{Identity, Order};

const LEDGER: usize = 0;
const GATEWAY: usize = 1;
const WALLET: usize = 2;

/// The three in a line. A device knows each neighbour by its index.
struct Line {
    fixture: Fixture,
    devices: Vec<Device<MemoryDisk>>,
    now: Duration,
    /// Whether the ledger's checkpoints and blocks are stuck behind a backlog on the way to the gateway.
    is_downloading: bool,
    /// Whether the ledger's roots are lost on the way to the gateway.
    loses_roots: bool,
}

impl Line {
    /// The wallet has 100 cents, and they are settled.
    fn new() -> Self {
        let fixture = Fixture::new(1);
        let id = |block: &Block| fixture.network.id(block);
        let opens = [0, 1, 2].map(|account| fixture.open(account));
        let minted = Block::after(&id(&opens[0]), mint(100));
        let grant = Block::after(&id(&minted), send(opens[2].account, 100));
        let claim = Block::after(&id(&opens[2]), Body::Receive { source: id(&grant) });
        let signers = [0, 1, 2, 0, 0, 2].map(|account| fixture.key(account));
        let blocks: Vec<Block> = opens.into_iter().chain([minted, grant, claim]).collect();

        let identity = |n| match n {
            0 => Identity { key: fixture.ledger.clone(), enrolment: None },
            n => Identity { key: fixture.key(n), enrolment: Some(fixture.enrolment(n)) },
        };
        let open = |n| Device::open(MemoryDisk::default(), &fixture.network, identity(n), [n as u8; 32]).unwrap();
        let mut devices = Vec::from([0, 1].map(open));
        devices.push(Device::open_light(MemoryDisk::default(), &fixture.network, identity(2), [9; 32]).unwrap());
        let certificate = NodeCertificate::sign(&fixture.network, &fixture.key(0), &fixture.address(1), u32::MAX);
        devices[GATEWAY].certify(certificate);
        devices[LEDGER].set_settlement(SettlementState::Signing);
        for (block, key) in blocks.iter().zip(signers) {
            let proof = StoredProof::Signed(key.sign_block(&id(block)));
            devices[LEDGER].admit(|lattice| lattice.insert(&id(block), block, Some(&proof)));
        }
        let mut line = Self { fixture, devices, now: Duration::ZERO, is_downloading: false, loses_roots: false };
        line.settle();
        line.link(LEDGER, GATEWAY);
        line.link(GATEWAY, WALLET);
        line.run(30);
        line
    }

    fn link(&mut self, a: usize, b: usize) {
        for (from, to) in [(a, b), (b, a)] {
            let key = self.devices[to].identity().key.public();
            self.devices[from].link_down(Peer(to as u64));
            self.devices[from].link_up(Peer(to as u64), key);
        }
    }

    fn settle(&mut self) {
        let Self { fixture, devices, .. } = self;
        devices[LEDGER].admit(|lattice| {
            let ((number, prev), heads) = (lattice.last_checkpoint(), lattice.propose(100).heads);
            lattice.insert_checkpoint(&Checkpoint::sign(&fixture.network, &fixture.ledger, number + 1, prev, heads))
        });
    }

    fn run(&mut self, seconds: u32) {
        for _ in 0..seconds * 10 {
            self.now += Duration::from_millis(100);
            for from in 0..self.devices.len() {
                for action in self.devices[from].flush(self.now).unwrap() {
                    let Action::Send(Peer(to), message) = action else { continue };
                    let is_small = matches!(message, Message::Light(_) | Message::Gossip(gossip::Message::Tip { .. }));
                    let is_root = matches!(message, Message::Light(kestrel_light::Message::Root(_)));
                    if self.loses_roots && from == LEDGER && is_root {
                        continue;
                    }
                    if !self.is_downloading || from != LEDGER || is_small {
                        self.devices[to as usize].receive(Peer(from as u64), &message.encode(), self.now);
                    }
                }
            }
        }
    }

    fn pay(&mut self, request: u8) -> BlockId {
        let (to, amount) = (self.fixture.address(1), 7.try_into().unwrap());
        self.devices[WALLET].pay(&Order { request: Hash([request; 32]), to, amount, minute: 0 }).unwrap()
    }

    fn status(&self, id: &BlockId) -> (Verdict, bool) {
        self.devices[WALLET].payment(id).map(|judged| (judged.verdict, judged.is_final)).unwrap()
    }
}

#[test]
fn a_payment_is_final_on_the_wallet_while_its_gateway_is_still_downloading() {
    let mut line = Line::new();
    line.is_downloading = true;
    (0..10).for_each(|_| line.settle());
    line.run(2);
    let id = line.pay(1);
    line.run(1);
    assert_eq!((line.status(&id), line.devices[WALLET].is_saved(&id)), ((Verdict::Applied, false), Some(true)));
    line.settle();
    line.run(1);
    assert_eq!((line.status(&id), line.devices[GATEWAY].lattice().last_checkpoint().0), ((Verdict::Applied, true), 1));
}

#[test]
fn a_gateway_that_lacks_its_last_root_starts_a_new_wallet_from_the_root_before() {
    let mut line = Line::new();
    line.loses_roots = true;
    let id = line.pay(1);
    line.run(1);
    line.settle();
    line.run(5);
    assert_eq!(line.devices[GATEWAY].lattice().last_checkpoint().0, 2);

    let identity = Identity { key: line.fixture.key(2), enrolment: Some(line.fixture.enrolment(2)) };
    line.devices[WALLET] = Device::open_light(MemoryDisk::default(), &line.fixture.network, identity, [8; 32]).unwrap();
    line.link(GATEWAY, WALLET);
    line.run(30);
    assert_eq!((line.devices[WALLET].may_sign(), line.status(&id)), (true, (Verdict::Applied, false)));

    line.loses_roots = false;
    line.link(LEDGER, GATEWAY);
    line.run(5);
    assert_eq!(line.status(&id), (Verdict::Applied, true));
}

#[test]
fn a_false_state_root_raises_the_alarm_and_is_not_passed_on() {
    let mut line = Line::new();
    let lie = StateRoot::sign(&line.fixture.network, &line.fixture.ledger, 2, Hash::MAX, 0);
    let now = line.now;
    line.devices[GATEWAY].receive(Peer(0), &Message::Light(kestrel_light::Message::Root(lie)).encode(), now);
    let id = line.pay(1);
    line.run(1);
    line.settle();
    line.run(10);
    assert_eq!((line.devices[GATEWAY].false_state_root(), line.status(&id).1), (Some(2), false));
    line.settle();
    line.run(10);
    assert_eq!(line.status(&id), (Verdict::Applied, true));
}

#[test]
fn a_wallet_that_learns_of_a_new_ledger_key_drops_the_old_key_s_leaves_and_signs_nothing() {
    let mut line = Line::new();
    line.pay(1);
    line.run(1);
    line.settle();
    line.run(5);
    let (network, key) = (line.fixture.network.clone(), SecretKey::from_seed([5; 32]));
    let leaves = |line: &Line| {
        let held = line.devices[WALLET].light_wallet().unwrap().held();
        held.leaves(&line.fixture.address(2)).map(|proof| proof.number).collect::<Vec<_>>()
    };
    let carrier = |agency: u64| {
        let successor = Successor { key: key.public(), after: 1, repeats_to: 3 };
        let handover = Handover::sign(&network, &line.fixture.key(agency), 1, successor);
        let unsigned = Checkpoint {
            handover: Some(Box::new(handover)),
            ..Checkpoint::sign(&network, &key, 2, Hash::MAX, Vec::new())
        };
        let carrier = Checkpoint { signature: key.sign(Domain::Checkpoint, &unsigned.hash(&network)), ..unsigned };
        Message::Gossip(gossip::Message::Checkpoints(vec![carrier])).encode()
    };
    let ([forged, true_one], now) = ([1, 0].map(carrier), line.now);
    line.devices[WALLET].receive(Peer(1), &forged, now);
    assert_eq!((leaves(&line), line.devices[WALLET].may_sign()), (vec![2, 1], true));
    line.devices[WALLET].receive(Peer(1), &true_one, now);
    assert!(!line.devices[WALLET].may_sign());
    // No certified node can answer for her account now.
    line.devices[WALLET].link_down(Peer(1));
    line.run(30);
    assert_eq!((leaves(&line), line.devices[WALLET].may_sign()), (vec![1], false));
}
