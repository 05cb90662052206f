//! Devices on virtual time, joined by links with a rate, a delay and lanes.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use kestrel_device::{Action, Device, Message};
use kestrel_lattice::fixture::{Fixture, mint, send};
use kestrel_lattice::{Amount, Block, BlockId, BlsSignature, Body, Domain, Hash, SecretKey, Signed, StoredProof};
use kestrel_proof::Evidence;
use kestrel_store::MemoryDisk;
use kestrel_sync::Peer;
use kestrel_wallet::{HeadReply, Identity, Keep, Order, Readiness, Refusal};

pub const SLOW: usize = 20_000;
pub const FAST: usize = 2_000_000;
/// Accounts below this are the phones', and sign nothing in a made-up history.
const PHONES: u64 = 10;
pub const PEOPLE: u64 = 400;
/// The phones have been on for this long when a test begins, so their wallets have done listening.
const AWAKE: Duration = Duration::from_secs(20);
const STEP: Duration = Duration::from_millis(50);

/// A made-up set of signed blocks.
#[derive(Clone)]
pub struct History {
    fixture: Fixture,
    pub blocks: Vec<(u64, BlockId, Block)>,
    pub heads: BTreeMap<u64, BlockId>,
    /// If set, heads carry shares, and these people's are garbled.
    pub garbled: Option<Vec<u64>>,
}

impl History {
    /// Everybody is enrolled and rich.
    pub fn shared() -> Self {
        let mut history = Self { fixture: Fixture::new(1), blocks: Vec::new(), heads: BTreeMap::new(), garbled: None };
        (0..PEOPLE).for_each(|who| _ = history.push(who, history.fixture.open(who)));
        history.sign(0, mint(1 << 62));
        (1..PEOPLE).for_each(|who| history.pay(0, who, 1 << 52));
        history
    }

    /// Goes on with payments among these people, of amounts that do not compress.
    pub fn trade(&self, people: std::ops::Range<u64>, payments: u64) -> Self {
        let (mut history, start) = (self.clone(), people.start.max(PHONES));
        for number in 0..payments {
            let dice = blake3::hash(&[number, people.start].map(u64::to_le_bytes).concat());
            let roll = |index: usize| u64::from_le_bytes(dice.as_bytes().as_chunks().0[index]);
            let person = |index| start + roll(index) % (people.end - start);
            history.pay(person(0), person(1), 1 + (roll(2) >> 20));
        }
        history
    }

    /// Goes on with rivals for one person's next place, which differ in their amounts.
    pub fn rivals(&self, who: u64, amounts: std::ops::Range<u64>) -> Self {
        let (mut history, prev) = (self.clone(), self.heads[&who]);
        amounts.for_each(|cents| _ = history.push(who, Block::after(&prev, send(prev.account, cents))));
        history
    }

    fn share(&self, who: u64, id: &BlockId, keys: &[SecretKey]) -> Option<BlsSignature> {
        let garbled = self.garbled.as_ref().filter(|_| self.heads[&who] == *id)?;
        keys[if garbled.contains(&who) { 0 } else { who as usize }].sign_block(id).bls
    }

    fn pay(&mut self, payer: u64, payee: u64, cents: u64) {
        let source = self.sign(payer, send(self.heads[&payee].account, cents));
        self.sign(payee, Body::Receive { source });
    }

    fn sign(&mut self, who: u64, body: Body) -> BlockId {
        self.push(who, Block::after(&self.heads[&who], body))
    }

    fn push(&mut self, who: u64, block: Block) -> BlockId {
        let id = self.fixture.network.id(&block);
        self.heads.insert(who, id);
        self.blocks.push((who, id, block));
        id
    }
}

/// The request for a receipt, if the message is one.
pub fn as_keep(message: &Message) -> Option<&Keep> {
    match message {
        Message::Owner(kestrel_wallet::Message::Keep(keep)) => Some(keep),
        _ => None,
    }
}

/// Gives an owner the first answer, from which her listening is counted.
fn meet_passer_by(device: &mut Device<MemoryDisk>, fixture: &Fixture) {
    let peer = Peer(1 << 20);
    let reply = HeadReply { is_caught_up: true, head: None, evidence: Evidence::default(), checkpoints: Vec::new() };
    device.link_up(peer, fixture.key(PEOPLE).public());
    device.receive(peer, &Message::from(kestrel_wallet::Message::HeadReply(reply)).encode(), Duration::ZERO);
    device.flush(Duration::ZERO).unwrap();
    device.link_down(peer);
}

#[derive(Default)]
struct Way {
    lanes: [VecDeque<(usize, Vec<u8>)>; 4],
    flying: VecDeque<(Duration, Vec<u8>)>,
    bytes: usize,
}

struct Wire {
    ends: [usize; 2],
    rate: usize,
    ways: [Way; 2],
}

/// Sees who sends what, and returns what goes instead.
type Meddler = Box<dyn FnMut(usize, Message) -> Vec<Message>>;

pub struct Mesh {
    pub fixture: Fixture,
    pub phones: Vec<Device<MemoryDisk>>,
    pub disks: Vec<MemoryDisk>,
    wires: Vec<Wire>,
    pub now: Duration,
    pub meddler: Meddler,
    /// Whether circuits get through. If not, only carried bundles join full nodes through light wallets.
    pub has_circuits: bool,
    /// How often any phone has been woken.
    pub flushes: usize,
    orders: u64,
    pub unsaved: BTreeMap<BlockId, Duration>,
    pub longest_wait: Duration,
}

impl Mesh {
    /// A phone for each history. One with none starts empty.
    pub fn new(histories: &[Option<&History>]) -> Self {
        let fixture = Fixture::new(1);
        let keys: Vec<_> = (0..PEOPLE).map(|who| fixture.key(who)).collect();
        let disks: Vec<_> = histories.iter().map(|_| MemoryDisk::default()).collect();
        let mut signatures = BTreeMap::new();
        let phone = |(history, who): (&Option<&History>, u64)| {
            let identity = Identity { key: fixture.key(who), enrolment: Some(fixture.enrolment(who)) };
            let mut device =
                Device::open(disks[who as usize - 1].clone(), &fixture.network, identity, [who as u8; 32]).unwrap();
            device.admit(|lattice| {
                for (who, id, block) in history.iter().flat_map(|history| &history.blocks) {
                    let signature =
                        *signatures.entry(id.hash).or_insert_with(|| keys[*who as usize].sign(Domain::Block, &id.hash));
                    lattice.insert(
                        id,
                        block,
                        Some(&StoredProof::Signed(Signed {
                            signature,
                            bls: history.and_then(|history| history.share(*who, id, &keys)),
                        })),
                    );
                }
                lattice.store_mut().set_caught_up(history.is_some());
            });
            // These are set up from bare keys, with no ledger in reach.
            assert_eq!(device.readiness(), Some(Readiness::AwaitingLedger));
            device.overrule_wait().unwrap();
            if history.is_some() {
                meet_passer_by(&mut device, &fixture);
            }
            // One leap of the clock would be a pause, which does not count as listening.
            for second in 1..=AWAKE.as_secs() {
                device.flush(Duration::from_secs(second)).unwrap();
            }
            device
        };
        Self {
            phones: histories.iter().zip(1..).map(phone).collect(),
            fixture,
            disks,
            wires: Vec::new(),
            now: Duration::ZERO,
            meddler: Box::new(|_, message| vec![message]),
            has_circuits: true,
            flushes: 0,
            orders: 0,
            unsaved: BTreeMap::new(),
            longest_wait: Duration::ZERO,
        }
    }

    pub fn join(&mut self, a: usize, b: usize, rate: usize) {
        for (near, far) in [(a, b), (b, a)] {
            let key = self.phones[far].identity().key.public();
            self.phones[near].set_time(AWAKE + self.now);
            self.phones[near].link_up(Peer(self.wires.len() as u64), key);
        }
        self.wires.push(Wire { ends: [a, b], rate, ways: Default::default() });
    }

    /// Kills a phone, and starts it again with no links.
    pub fn restart(&mut self, phone: usize) {
        self.cut_off(phone);
        let identity = self.phones[phone].identity().clone();
        let open = if self.phones[phone].light_wallet().is_some() { Device::open_light } else { Device::open };
        self.phones[phone] = open(self.disks[phone].clone(), &self.fixture.network, identity, [0; 32]).unwrap();
    }

    /// Starts a phone with no links again, as a light wallet with an empty disk.
    pub fn make_light(&mut self, phone: usize) {
        let (identity, disk) = (self.phones[phone].identity().clone(), MemoryDisk::default());
        self.phones[phone] = Device::open_light(disk.clone(), &self.fixture.network, identity, [7; 32]).unwrap();
        self.disks[phone] = disk;
    }

    pub fn cut_off(&mut self, phone: usize) {
        for (wire, peer) in self.wires.iter_mut().zip((0..).map(Peer)).filter(|(wire, _)| wire.ends.contains(&phone)) {
            wire.ends.iter().for_each(|end| self.phones[*end].link_down(peer));
            wire.ways = wire.ways.each_ref().map(|way| Way { bytes: way.bytes, ..Way::default() });
        }
    }

    /// Starts a phone with no links again, under the ledger's key.
    pub fn make_ledger(&mut self, phone: usize) {
        let identity = Identity { key: self.fixture.ledger.clone(), enrolment: None };
        self.phones[phone] = Device::open(self.disks[phone].clone(), &self.fixture.network, identity, [0; 32]).unwrap();
    }

    pub fn pay(&mut self, phone: usize) -> Result<BlockId, Refusal> {
        self.orders += 1;
        let request = Hash(blake3::hash(&self.orders.to_le_bytes()).into());
        let order =
            Order { request, to: self.fixture.address(PHONES), amount: Amount::try_from(1).unwrap(), minute: 0 };
        self.phones[phone].pay(&order).inspect(|id| _ = self.unsaved.insert(*id, self.now))
    }

    pub fn agrees(&self) -> bool {
        let view = |phone: &Device<MemoryDisk>| (phone.lattice().len(), phone.lattice().digest());
        self.phones.iter().all(|phone| view(phone) == view(&self.phones[0]))
    }

    /// The bytes that have been sent to a phone.
    pub fn bytes_to(&self, phone: usize) -> usize {
        let ways = self.wires.iter().flat_map(|wire| wire.ends.iter().zip(&wire.ways));
        ways.filter(|(end, _)| **end == phone).map(|(_, way)| way.bytes).sum()
    }

    /// Returns the time, in seconds.
    #[track_caller]
    pub fn until(&mut self, mut done: impl FnMut(&mut Self) -> bool) -> f64 {
        while !done(self) {
            assert!(self.now < Duration::from_secs(1800), "it never happened");
            self.step();
        }
        self.now.as_secs_f64()
    }

    fn step(&mut self) {
        self.now += STEP;
        self.phones.iter_mut().for_each(|phone| phone.set_time(AWAKE + self.now));
        for (wire, peer) in self.wires.iter_mut().zip((0..).map(Peer)) {
            let delay = if wire.rate == SLOW { 2 * STEP } else { Duration::ZERO };
            for (way, to) in wire.ways.iter_mut().zip(wire.ends) {
                let mut room = wire.rate * STEP.as_millis() as usize / 1000;
                for lane in &mut way.lanes {
                    while let Some((left, _)) = lane.front_mut().filter(|_| room > 0) {
                        (*left, room) = (left.saturating_sub(room), room.saturating_sub(*left));
                        way.flying.extend(
                            lane.pop_front_if(|(left, _)| *left == 0).map(|(_, bytes)| (self.now + delay, bytes)),
                        );
                    }
                }
                while let Some((_, bytes)) = way.flying.pop_front_if(|(at, _)| *at <= self.now) {
                    self.phones[to].receive(peer, &bytes, AWAKE + self.now);
                }
            }
        }
        for from in 0..self.phones.len() {
            if self.phones[from].wake_at().is_none_or(|at| at > AWAKE + self.now) {
                continue;
            }
            self.flushes += 1;
            for action in self.phones[from].flush(AWAKE + self.now).unwrap() {
                match action {
                    Action::Send(peer, message) => self.send(from, peer, message),
                    Action::Saved(id) => {
                        self.longest_wait = self.longest_wait.max(self.now - self.unsaved.remove(&id).unwrap())
                    }
                    other => panic!("nobody here gives cause for {other:?}"),
                }
            }
        }
    }

    fn send(&mut self, from: usize, peer: Peer, message: Message) {
        if !self.has_circuits && matches!(message, Message::Light(kestrel_light::Message::Circuit(..))) {
            return;
        }
        let wire = &mut self.wires[peer.0 as usize];
        let way = &mut wire.ways[usize::from(wire.ends[0] == from)];
        for message in (self.meddler)(from, message) {
            let bytes = message.encode();
            way.bytes += bytes.len();
            way.lanes[message.lane() as usize].push_back((bytes.len(), bytes));
        }
    }
}
