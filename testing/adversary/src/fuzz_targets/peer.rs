//! A live device, and a neighbour with an enrolled key who says what it likes.

use std::time::Duration;

use kestrel_lattice::fixture::send;
use kestrel_lattice::{Amount, Block, BlockId, Body, Hash, NodeCertificate, Proof, Ref, StoredProof};
use kestrel_light::{Query, Report};
use kestrel_node::{Action, Device, GatewayMessage, Message};
use kestrel_proof::Evidence;
use kestrel_store::MemoryDisk;
use kestrel_sync::gossip::{self, Answer, Form, Name, Want};
use kestrel_sync::{Peer, Run, Timer, session};
use kestrel_wallet::{Identity, Order, Readiness};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::cheat::keep;
use crate::input::Input;
use crate::world::{CHEAT, PEOPLE, VICTIM, WITNESS, WORLD};

const STEP: Duration = Duration::from_millis(400);
const UPLINK: Peer = Peer(1 << 32);

/// The victim and one neighbour at a time.
pub struct Pair {
    pub devices: [Device<MemoryDisk>; 2],
    /// An honest node on the victim's other side.
    pub upstream: Option<Device<MemoryDisk>>,
    /// Whether the cheat signs the queries and reports that it has mutated, so that they get past their signatures.
    pub signs_again: bool,
    /// All that the victim has had from its neighbour.
    pub heard: Vec<Vec<u8>>,
    /// All that the victim has sent it.
    pub said: Vec<Message>,
    link: Peer,
    now: Duration,
    /// What a cheat that is a light wallet has signed behind its own device's back.
    signed: Vec<BlockId>,
}

/// A certified node with all of the world's history, and the ledger's last root.
fn certified(who: usize) -> Device<MemoryDisk> {
    let mut device = WORLD.device(who, MemoryDisk::default(), usize::MAX);
    device.certify(certificate(who));
    let root = kestrel_light::Message::Root(WORLD.tree(device.lattice()).1);
    device.link_up(UPLINK, WORLD.fixture.ledger.public());
    device.receive(UPLINK, &Message::Light(root).encode(), Duration::ZERO);
    device.link_down(UPLINK);
    device.flush(Duration::ZERO).unwrap();
    device
}

fn certificate(who: usize) -> NodeCertificate {
    NodeCertificate::sign(&WORLD.fixture.network, &WORLD.people[0].key, &WORLD.people[who].address(), u32::MAX)
}

fn sent(device: &mut Device<MemoryDisk>, now: Duration) -> Vec<(Peer, Message)> {
    let sent = |action| if let Action::Send(link, message) = action { Some((link, message)) } else { None };
    device.flush(now).unwrap().into_iter().filter_map(sent).collect()
}

impl Pair {
    /// The victim has the shared history, and its neighbour all of the world's.
    pub fn new(disk: MemoryDisk, neighbour: usize) -> Self {
        let devices =
            [WORLD.device(VICTIM, disk, WORLD.shared), WORLD.device(neighbour, MemoryDisk::default(), usize::MAX)];
        Self::of(devices, Duration::from_secs(6))
    }

    /// The victim is a light wallet, and its neighbour is certified.
    pub fn light(disk: MemoryDisk, neighbour: usize) -> Self {
        Self::of([WORLD.open_light(VICTIM, disk).unwrap(), certified(neighbour)], Duration::from_secs(12))
    }

    /// The cheat is a light wallet. The victim is certified, or else is a light wallet with this disk, and a relay to an
    /// honest certified node.
    pub fn with_light_cheat(disk: Option<MemoryDisk>) -> Self {
        let mut cheat = WORLD.open_light(CHEAT, MemoryDisk::default()).unwrap();
        cheat.declare_new_key().unwrap();
        let Some(disk) = disk else { return Self::of([certified(VICTIM), cheat], Duration::from_secs(12)) };
        let (mut victim, mut upstream) = (WORLD.open_light(VICTIM, disk).unwrap(), certified(WITNESS));
        victim.link_up(UPLINK, WORLD.people[WITNESS].key.public());
        upstream.link_up(UPLINK, WORLD.people[VICTIM].key.public());
        Self { upstream: Some(upstream), ..Self::of([victim, cheat], Duration::from_secs(12)) }
    }

    /// The victim has an empty disk, and its owner has not overruled the wait for the ledger. The cheat is certified.
    pub fn wiped(is_light: bool) -> Self {
        let disk = MemoryDisk::default();
        let victim = if is_light { WORLD.open_light(VICTIM, disk) } else { WORLD.open_device(VICTIM, disk) };
        let mut cheat = certified(CHEAT);
        cheat.overrule_wait().unwrap();
        Self::linked([victim.unwrap(), cheat], Duration::from_secs(12))
    }

    fn of(mut devices: [Device<MemoryDisk>; 2], now: Duration) -> Self {
        // They are set up from bare keys, and no ledger runs.
        for device in &mut devices {
            device.overrule_wait().unwrap();
        }
        Self::linked(devices, now)
    }

    fn linked(devices: [Device<MemoryDisk>; 2], now: Duration) -> Self {
        let (heard, said, signed) = Default::default();
        let mut pair = Self { devices, upstream: None, signs_again: false, link: Peer(0), now, heard, said, signed };
        pair.relink();
        pair
    }

    /// All do what is due. `tamper` says what the victim gets in place of each of its neighbour's messages.
    pub fn step(&mut self, mut tamper: impl FnMut(Message) -> Vec<Vec<u8>>) {
        self.now += STEP;
        for (_, message) in self.upstream.iter_mut().flat_map(|upstream| sent(upstream, self.now)) {
            self.devices[0].receive(UPLINK, &message.encode(), self.now);
        }
        for (_, message) in sent(&mut self.devices[1], self.now) {
            tamper(message).into_iter().for_each(|bytes| self.tell(bytes));
        }
        for (link, message) in sent(&mut self.devices[0], self.now) {
            let upstream = self.upstream.as_mut().filter(|_| link == UPLINK);
            upstream.unwrap_or(&mut self.devices[1]).receive(link, &message.encode(), self.now);
            if link != UPLINK {
                self.said.push(message);
            }
        }
    }

    pub fn run(&mut self, steps: usize) {
        (0..steps).for_each(|_| self.step(|message| vec![message.encode()]));
    }

    pub fn pay(&mut self, device: usize, request: u8) {
        // Few inputs are long enough to sit out the listening after a start.
        if self.devices[device].readiness() == Some(Readiness::Listening) {
            self.now += Timer::HeadReplies.period();
            self.run(1);
        }
        // Some payments are to the other end of the link.
        let payee = if request < 0x80 { PEOPLE - 2 } else { [CHEAT, VICTIM][device] };
        let (to, amount) = (WORLD.people[payee].address(), Amount::try_from(1).unwrap());
        _ = self.devices[device].pay(&Order { request: Hash([request; 32]), to, amount, minute: 0 });
    }

    /// The cheat does as the input says.
    pub fn stray(&mut self, input: &mut Input) {
        let signs_again = self.signs_again;
        for _ in 0..60 {
            match input.below(16) {
                _ if input.is_empty() => break,
                0..=2 => self.sign(input),
                3 => self.pay(input.below(2), input.byte()),
                4 => self.relink(),
                5 => self.now += STEP * input.below(256) as u32,
                6 => self.heard.get(input.below(self.heard.len())).cloned().into_iter().for_each(|old| self.tell(old)),
                _ => self.step(|message| match input.below(16) {
                    15 => Vec::new(),
                    14 => vec![message.encode(); 2],
                    8.. if signs_again => vec![mutate_and_sign(input, message)],
                    11.. => vec![mutate(input, message)],
                    _ => vec![message.encode()],
                }),
            }
        }
    }

    pub fn tell(&mut self, bytes: Vec<u8>) {
        self.devices[0].receive(self.link, &bytes, self.now);
        self.heard.push(bytes);
    }

    pub fn relink(&mut self) {
        self.devices.iter_mut().for_each(|device| device.link_down(self.link));
        self.link.0 += 1;
        for end in [0, 1] {
            let key = self.devices[1 - end].identity().key.public();
            self.devices[end].link_up(self.link, key);
        }
    }

    /// The cheat signs a block after any of its own, and may ask the victim to keep it.
    fn sign(&mut self, input: &mut Input) {
        let (cheat, is_light) = (&WORLD.people[CHEAT], self.devices[1].light_wallet().is_some());
        let held: Vec<BlockId> = match self.devices[1].lattice_if_full() {
            Some(lattice) => (0..lattice.len()).rev().map(|at| lattice.id(Ref(at))).collect(),
            None => WORLD.blocks.iter().map(|(id, ..)| id).chain(&self.signed).rev().copied().collect(),
        };
        let own: Vec<_> = held.iter().filter(|id| id.account == cheat.address()).collect();
        let (prev, other) = (*own[input.below(own.len())], held[input.below(held.len())]);
        let body = match input.below(5) {
            0 => send(other.account, input.edge().clamp(1, Amount::MOST)),
            1 => send(WORLD.people[[VICTIM, CHEAT][input.below(2)]].address(), 1 + input.below(9) as u64),
            2 => Body::send(kestrel_lattice::Address([input.byte(); 32]), 1.try_into().unwrap(), input.edge() as u32),
            3 => Body::Receive { source: other },
            _ => {
                Body::Receive { source: BlockId { seq: input.edge() as u32, hash: Hash([input.byte(); 32]), ..other } }
            }
        };
        let block = Block::after(&prev, body.clone());
        let id = WORLD.fixture.network.id(&block);
        let mut signed = cheat.key.sign_block(&id);
        signed.bls.iter_mut().for_each(|share| share.0[0] ^= input.byte() & 0x20);
        if is_light {
            self.signed.push(id);
        } else {
            self.devices[1].admit(|lattice| lattice.insert(&id, &block, Some(&StoredProof::Signed(signed))));
        }
        if is_light || input.below(2) == 1 {
            let proof = Some(Proof::Signed(signed));
            let run = Run { account: id.account, seq: id.seq, prev: prev.hash, bodies: vec![body], proof };
            self.tell(keep(id, Evidence::of_run(run)).encode());
        }
    }
}

/// Any bytes, at the start of a merge.
pub fn message(bytes: &[u8]) {
    if Message::decode(bytes).is_some() {
        let mut pair = Pair::new(MemoryDisk::default(), CHEAT);
        pair.run(1);
        pair.tell(bytes.to_vec());
        pair.run(2);
    }
}

pub fn message_seeds() -> Vec<Vec<u8>> {
    let mut pair = Pair::new(MemoryDisk::default(), CHEAT);
    for request in 0..3 {
        pair.run(20);
        [0, 1].into_iter().for_each(|device| pair.pay(device, request));
    }
    pair.heard.into_iter().chain(rare_messages().iter().map(Message::encode)).collect()
}

/// What two honest devices seldom say, with ordinary numbers and with the largest.
pub fn rare_messages() -> Vec<Message> {
    let (lattice, checkpoints) = (WORLD.lattice(usize::MAX), WORLD.checkpoints.iter().map(|(_, it)| it.clone()));
    let mut gossip = vec![gossip::Message::Checkpoints(checkpoints.collect())];
    for (at, number) in [(WORLD.shared - 1, 1), (WORLD.blocks.len() - 2, u64::MAX)] {
        let (at, from) = (Ref(at as u32), number as u32);
        let names = [Name::Whole(lattice.id(at)), Name::short(&BlockId { seq: from, ..lattice.id(at) }, 0)];
        let orphan = Run::ending_at(&lattice, at, u32::MAX);
        let opens = vec![Run::ending_at(&lattice, Ref(0), 0)];
        gossip.push(gossip::Message::Refused { opens, block: Box::new(Run { seq: 1 << 16, ..orphan.clone() }) });
        let answers =
            [Answer::Full(Run { proof: None, ..orphan.clone() }), Answer::Full(orphan), Answer::Again, Answer::Nothing];
        gossip.extend([
            gossip::Message::Have(names.map(|name| (name, number as u8)).into()),
            gossip::Message::Want(names.map(|name| Want { name, from, form: Form::Trusted }).into()),
            gossip::Message::Runs(names.into_iter().cycle().zip(answers).collect()),
            gossip::Message::Tip { number, hash: [0; 4] },
            gossip::Message::WantCheckpoints { from: number, most_heads: u32::MAX },
        ]);
    }
    let list = vec![(lattice.id(Ref(0)).account, u32::MAX)];
    let of_gateways = [
        GatewayMessage::List(list.clone()),
        GatewayMessage::Ask { with_list: true },
        GatewayMessage::Record(u64::MAX),
        GatewayMessage::Recorded(u64::MAX),
        GatewayMessage::Held { highest: u64::MAX, list, certificate: None, is_caught_up: true },
        GatewayMessage::KeptRoster(Some(kestrel_node::EncodedRoster { serial: u64::MAX, bytes: vec![0; 300] })),
    ];
    let restarts = [1, u32::MAX].map(|epoch| Message::Restart { epoch, lane: kestrel_node::Lane::Urgent });
    gossip.into_iter().map(Message::Gossip).chain(of_gateways.map(Message::Gateway)).chain(restarts).collect()
}

/// The cheat runs a real device, so that it is always in step with the victim, and the input says how it strays.
/// Afterwards the victim must hold nothing forged, and must come to agree with an honest neighbour.
pub fn cheat(bytes: &[u8]) {
    let (mut input, mut pair) = (Input(bytes), Pair::new(MemoryDisk::default(), CHEAT));
    pair.stray(&mut input);
    pair.devices[1] = WORLD.device(WITNESS, MemoryDisk::default(), usize::MAX);
    pair.relink();
    let view = |device: &Device<MemoryDisk>| (device.lattice().len(), device.lattice().digest());
    let agrees = (0..1000).any(|_| {
        pair.run(1);
        view(&pair.devices[0]) == view(&pair.devices[1])
    });
    assert!(agrees, "the cheat has kept two honest devices apart");
    WORLD.check(pair.devices[0].lattice(), &[VICTIM, WITNESS, CHEAT]);
}

/// A gateway, and a ledger that settles more and more, and whose messages are changed on the way.
pub fn uplink(bytes: &[u8]) {
    let identity = Identity { key: WORLD.fixture.ledger.clone(), enrolment: None };
    let mut ledger = Device::open(MemoryDisk::default(), &WORLD.fixture.network, identity, [0; 32]).unwrap();
    ledger.admit(|lattice| WORLD.fill(lattice, WORLD.shared));
    ledger.set_settlement(kestrel_node::SettlementState::Signing);
    let mut gateway = WORLD.device(VICTIM, MemoryDisk::default(), WORLD.shared);
    gateway.certify(certificate(VICTIM));
    let mut pair = Pair::of([gateway, ledger], Duration::from_secs(6));
    pair.run(20);
    pair.devices[1].admit(|lattice| WORLD.fill(lattice, WORLD.checkpoints[1].0));
    pair.stray(&mut Input(bytes));
    pair.run(4);
    WORLD.check(pair.devices[0].lattice(), &[VICTIM, CHEAT]);
}

/// Most of the bytes of a query or a report are evidence, so the rest is mutated by itself.
fn mutate_and_sign(input: &mut Input, message: Message) -> Vec<u8> {
    let (network, key) = (&WORLD.fixture.network, &WORLD.people[CHEAT].key);
    let message = match message {
        Message::Light(kestrel_light::Message::Query { label, hops_left, query }) => {
            let (question, evidence) = (mutated(input, query.question), mutated(input, query.evidence));
            let (label, hops_left) = mutated(input, (label, hops_left));
            kestrel_light::Message::Query {
                label,
                hops_left,
                query: Query::sign(network, key, question, evidence).into(),
            }
        }
        Message::Light(kestrel_light::Message::Report(label, report)) => {
            let (confirmation, evidence) =
                (mutated(input, report.signed.confirmation), mutated(input, report.evidence));
            let report = Report::sign(network, key, Some(certificate(CHEAT)), confirmation, evidence);
            kestrel_light::Message::Report(label, report.into())
        }
        _ => return mutate(input, message),
    };
    Message::Light(message).encode()
}

/// A value after up to three changes to its bytes, each of which leaves it readable.
pub fn mutated<T: Serialize + DeserializeOwned>(input: &mut Input, mut value: T) -> T {
    for _ in 0..input.below(4) {
        let mut bytes = postcard::to_stdvec(&value).unwrap();
        input.mutate(&mut bytes);
        value = postcard::from_bytes(&bytes).unwrap_or(value);
    }
    value
}

/// Bytes that are no message would only end the link, so they are not sent.
fn mutate(input: &mut Input, mut message: Message) -> Vec<u8> {
    if let Message::Session(session::Message::Frame(_, session::Frame::Answer { bundle, .. })) = &mut message
        && let session::Delivery::Inline(bytes) = bundle
    {
        input.mutate(bytes);
        return message.encode();
    }
    let mut bytes = message.encode();
    input.mutate(&mut bytes);
    Message::decode(&bytes).unwrap_or(message).encode()
}
