//! Devices that are woken only when they ask to be, joined by links with a delay.

mod processors;

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use kestrel_device::{Action, Device, Lane, Message, SettlementState};
use kestrel_lattice::town::Town;
use kestrel_lattice::{Address, BlockId, BlockStore, Checkpoint, Hash, Network, NodeCertificate, Ref, Verdict};
use kestrel_light::{Destination, LinkQueue};
use kestrel_store::MemoryDisk;
use kestrel_sync::{Config, Peer};
use kestrel_wallet::{Check, Identity, Order, Refusal};

use self::processors::Processors;

/// Device 0 is always the ledger.
pub const LEDGER: usize = 0;
/// The settled cents with which every account starts.
pub const BALANCE: u64 = 10_000;
/// The ledger's clock.
pub const MINUTE: u32 = 1000;
const DELAY: Duration = Duration::from_millis(10);
const CHECKPOINT_INTERVAL: Duration = Duration::from_millis(500);

/// Sees a message with its sender and its receiver, and returns what goes instead.
type Meddler = Box<dyn FnMut(usize, usize, Message) -> Vec<Message>>;

/// Sees the same for each message that goes, and its bytes.
type Observer = Box<dyn FnMut(usize, usize, &Message, usize)>;

struct Node {
    device: Device<MemoryDisk>,
    disk: MemoryDisk,
    kind: char,
    config: Config,
    started_at: Duration,
    /// The real time that it has spent on orders, messages and flushes.
    busy: Duration,
}

#[derive(Default)]
struct SlowLink {
    bytes_a_second: u32,
    /// When the last message will have left, and the last urgent one.
    busy_until: Duration,
    urgent_until: Duration,
}

pub struct Mesh {
    /// The first history. Device `n` has account `n`, and two more accounts have no device.
    pub town: Town,
    pub now: Duration,
    /// Whether the ledger anchors what it gets.
    pub is_settling: bool,
    /// Whether a link that a device closes comes up again. If not, closing one fails the test.
    pub redials: bool,
    /// Whether an urgent message overtakes the others on a slow link.
    pub has_lanes: bool,
    pub on_send: Observer,
    /// With none, every device runs as soon as it wants to.
    pub processors: Option<Processors>,
    meddler: Meddler,
    nodes: Vec<Node>,
    links: BTreeMap<Peer, [usize; 2]>,
    flying: VecDeque<(Duration, Peer, usize, Vec<u8>)>,
    /// How much longer than usual a message takes, by its sender and its receiver.
    delays: BTreeMap<(usize, usize), Duration>,
    /// The slow links, by sender and receiver.
    rates: BTreeMap<(usize, usize), SlowLink>,
    settled_at: Duration,
    paused: Option<usize>,
    /// Counts links, starts and orders, so that each is new.
    serial: u64,
}

impl std::ops::Index<usize> for Mesh {
    type Output = Device<MemoryDisk>;

    fn index(&self, node: usize) -> &Self::Output {
        &self.nodes[node].device
    }
}

impl std::ops::IndexMut<usize> for Mesh {
    fn index_mut(&mut self, node: usize) -> &mut Self::Output {
        let Node { device, started_at, .. } = &mut self.nodes[node];
        device.set_time(self.now - *started_at);
        device
    }
}

/// Devices and links.
impl Mesh {
    /// A device for each letter: `L` is the ledger, `G` a certified node, `A` the agency's, `F` another full node, and `l` a light wallet.
    /// All have met the ledger and may sign, and none has had a link for a minute.
    pub fn new(kinds: &str) -> Self {
        let mut mesh = Self::just_cut_off(kinds);
        // Otherwise the wait for finality would hide what the checks say.
        mesh.wait(60);
        mesh
    }

    /// The same a second after the links to the ledger have gone.
    pub fn just_cut_off(kinds: &str) -> Self {
        let mut mesh = Self {
            town: Town::new(&vec![BALANCE; kinds.len() + 1]),
            now: Duration::ZERO,
            is_settling: true,
            redials: false,
            has_lanes: false,
            meddler: Box::new(|_, _, message| vec![message]),
            on_send: Box::new(|_, _, _, _| {}),
            processors: None,
            nodes: Vec::new(),
            links: BTreeMap::new(),
            flying: VecDeque::new(),
            delays: BTreeMap::new(),
            rates: BTreeMap::new(),
            settled_at: Duration::ZERO,
            paused: None,
            serial: 0,
        };
        for (node, kind) in kinds.chars().enumerate() {
            let (disk, network) = (MemoryDisk::default(), mesh.town.fixture.network.clone());
            let started = mesh.open(node, kind, disk, &network);
            mesh.nodes.push(started);
            mesh[node].declare_first_start();
        }
        mesh.publish();
        for batch in Vec::from_iter(1..kinds.len()).chunks(128) {
            batch.iter().for_each(|node| mesh.join(LEDGER, *node));
            mesh.within(15, |mesh| batch.iter().all(|node| mesh[*node].may_sign()));
            mesh.cut_off(LEDGER);
        }
        mesh.wait(1);
        mesh
    }

    fn open(&mut self, node: usize, kind: char, disk: MemoryDisk, network: &Network) -> Node {
        let seed = self.fresh_hash().0;
        let identity = match kind {
            'L' | 'S' => Identity { key: self.town.fixture.ledger.clone(), enrolment: None },
            _ => {
                let key = self.town.keys[if kind == 'A' { 0 } else { node }].clone();
                Identity { enrolment: Some(self.town.fixture.vouch(&key)), key }
            }
        };
        let open = if kind == 'l' { Device::open_light } else { Device::open };
        let mut device = open(disk.clone(), network, identity, seed).unwrap();
        let config = self.nodes.get(node).map_or(Config::DEFAULT, |old| old.config);
        device.set_config(config);
        device.set_minute(MINUTE);
        if kind == 'G' {
            device.certify(self.certificate(node, u32::MAX));
        } else if kind == 'L' {
            device.set_settlement(SettlementState::Signing);
        }
        Node { device, disk, kind, config, started_at: self.now, busy: Duration::ZERO }
    }

    pub fn certificate(&self, node: usize, expires: u32) -> NodeCertificate {
        NodeCertificate::sign(&self.town.fixture.network, &self.town.keys[0], &self.address(node), expires)
    }

    pub fn address(&self, account: usize) -> Address {
        self.town.heads[account].account
    }

    /// Gives every full node all that the town holds.
    pub fn publish(&mut self) {
        (0..self.nodes.len()).for_each(|node| self.publish_to(node));
    }

    pub fn publish_to(&mut self, node: usize) {
        let (town, node) = (&self.town.lattice, &mut self.nodes[node]);
        if node.kind == 'l' {
            return;
        }
        node.device.admit(|lattice| {
            for at in (0..town.len()).map(Ref) {
                lattice.insert(&town.id(at), &town.block(at), town.stored_proof(at).as_ref());
            }
            for index in 0..town.store().checkpoints() {
                lattice.insert_checkpoint(&town.store().checkpoint(index));
            }
        });
    }

    /// The configuration outlasts a restart, but a device reads its log back with the default one.
    pub fn configure(&mut self, node: usize, config: Config) {
        self.nodes[node].config = config;
        self[node].set_config(config);
    }

    /// A copy of what a power cut would leave on a device's disk.
    pub fn backup(&self, node: usize) -> MemoryDisk {
        let disk = self.nodes[node].disk.copy();
        disk.tamper(|_, bytes, synced| bytes.truncate(synced));
        disk
    }

    pub fn disk(&self, node: usize) -> &MemoryDisk {
        &self.nodes[node].disk
    }

    /// Starts a device again from this disk, with no links.
    pub fn start_from(&mut self, node: usize, disk: MemoryDisk) {
        self.start_in(node, disk, &self.town.fixture.network.clone());
    }

    pub fn start_in(&mut self, node: usize, disk: MemoryDisk, network: &Network) {
        self.cut_off(node);
        self.nodes[node] = self.open(node, self.nodes[node].kind, disk, network);
    }

    pub fn cut_power(&mut self, node: usize) {
        self.start_from(node, self.backup(node));
    }

    /// Starts a device again as another kind, from this disk.
    /// The kind `S` is the ledger as it really starts, before it has read its database.
    pub fn start_as(&mut self, node: usize, kind: char, disk: MemoryDisk) {
        self.nodes[node].kind = kind;
        self.start_from(node, disk);
    }

    /// Starts a light wallet's folder as a full node, or the reverse.
    pub fn change_role(&mut self, node: usize) {
        self.nodes[node].kind = if self.nodes[node].kind == 'l' { 'F' } else { 'l' };
        self.cut_power(node);
    }

    pub fn lose_disk(&mut self, node: usize) {
        self.start_from(node, MemoryDisk::default());
    }

    pub fn join(&mut self, a: usize, b: usize) {
        self.serial += 1;
        let peer = Peer(self.serial);
        for (near, far) in [(a, b), (b, a)] {
            let key = self[far].identity().key.public();
            self[near].link_up(peer, key);
        }
        self.links.insert(peer, [a, b]);
    }

    pub fn chain(&mut self, nodes: &[usize]) {
        nodes.windows(2).for_each(|pair| self.join(pair[0], pair[1]));
    }

    pub fn links(&self) -> Vec<[usize; 2]> {
        self.links.values().copied().collect()
    }

    /// The name that both ends have for their link.
    pub fn link_between(&self, a: usize, b: usize) -> Peer {
        *self.links.iter().find(|(_, ends)| ends.contains(&a) && ends.contains(&b)).expect("they are linked").0
    }

    pub fn cut(&mut self, a: usize, b: usize) {
        self.cut_where(|ends| ends.contains(&a) && ends.contains(&b));
    }

    pub fn cut_off(&mut self, node: usize) {
        self.cut_where(|ends| ends.contains(&node));
    }

    fn cut_where(&mut self, is_cut: impl Fn(&[usize; 2]) -> bool) {
        for (peer, ends) in Vec::from_iter(self.links.extract_if(.., |_, ends| is_cut(ends))) {
            ends.into_iter().for_each(|end| self[end].link_down(peer));
        }
    }

    /// Replaces each message on its way with any others. That ends the last such fault, as each of the next four does.
    pub fn meddle(&mut self, meddler: impl FnMut(usize, usize, Message) -> Vec<Message> + 'static) {
        self.meddler = Box::new(meddler);
    }

    /// Nothing that this device says arrives, though its links stay up.
    pub fn silence(&mut self, node: usize) {
        self.lose(move |from, _, _| from == node);
    }

    /// The same for what it says to one neighbour.
    pub fn silence_towards(&mut self, node: usize, neighbour: usize) {
        self.lose(move |from, to, _| (from, to) == (node, neighbour));
    }

    /// The same for all that is said to it.
    pub fn deafen(&mut self, node: usize) {
        self.lose(move |_, to, _| to == node);
    }

    /// No query leaves this device along a route. Floods still do.
    pub fn drop_routed_queries_from(&mut self, node: usize) {
        self.lose(move |from, _, message| {
            from == node && matches!(message, Message::Light(kestrel_light::Message::Query { .. }))
        });
    }

    fn lose(&mut self, is_lost: impl Fn(usize, usize, &Message) -> bool + 'static) {
        self.meddle(move |from, to, message| if is_lost(from, to, &message) { Vec::new() } else { vec![message] });
    }

    /// One device says this to a neighbour, unseen by the meddler and with no delay.
    pub fn say(&mut self, from: usize, to: usize, message: impl Into<Message>) {
        let (peer, now) = (self.link_between(from, to), self.uptime(to));
        self[to].receive(peer, &message.into().encode(), now);
    }

    /// Makes the messages from one device to another so much slower.
    pub fn delay(&mut self, from: usize, to: usize, delay: Duration) {
        self.delays.insert((from, to), delay);
    }

    /// Makes the link between two devices carry so many bytes a second each way, one message at a time.
    pub fn limit_rate(&mut self, a: usize, b: usize, bytes_a_second: u32) {
        for ends in [(a, b), (b, a)] {
            self.rates.entry(ends).or_default().bytes_a_second = bytes_a_second;
        }
    }

    /// Makes a slow link so many times as fast, for the messages that wait on it too.
    pub fn speed_up(&mut self, a: usize, b: usize, factor: u32) {
        let (peer, now) = (self.link_between(a, b), self.now);
        let hasten = |at: &mut Duration| *at = now + at.saturating_sub(now) / factor;
        for ends in [(a, b), (b, a)] {
            let link = self.rates.get_mut(&ends).expect("it is a slow link");
            link.bytes_a_second *= factor;
            [&mut link.busy_until, &mut link.urgent_until].into_iter().for_each(hasten);
        }
        self.flying.iter_mut().filter(|(_, on, ..)| *on == peer).for_each(|(at, ..)| hasten(at));
        self.flying.make_contiguous().sort_by_key(|(at, ..)| *at);
    }

    pub fn stop_meddling(&mut self) {
        self.meddle(|_, _, message| vec![message]);
    }

    fn fresh_hash(&mut self) -> Hash {
        self.serial += 1;
        Hash(blake3::hash(&self.serial.to_le_bytes()).into())
    }
}

/// Payments.
impl Mesh {
    pub fn order(&mut self, payee: usize, cents: u64) -> Order {
        Order { request: self.fresh_hash(), to: self.address(payee), amount: cents.try_into().unwrap(), minute: MINUTE }
    }

    /// Pays, once the device has finished any look-up.
    #[track_caller]
    pub fn pay(&mut self, payer: usize, payee: usize, cents: u64) -> BlockId {
        let order = self.order(payee, cents);
        self.submit(payer, &order).unwrap()
    }

    /// Allows the device's checks 6 s in all, since it waits 5 s for a route that has just gone.
    #[track_caller]
    pub fn submit(&mut self, payer: usize, order: &Order) -> Result<BlockId, Refusal> {
        self.submit_within(6, payer, order)
    }

    #[track_caller]
    pub fn submit_within(&mut self, seconds: u64, payer: usize, order: &Order) -> Result<BlockId, Refusal> {
        let pay = |mesh: &mut Self| mesh.timed(payer, |device| device.pay(order));
        self.within(seconds, |mesh| !matches!(pay(mesh), Err(Refusal::Checking | Refusal::CheckingPayee)));
        if self[payer].pay(order) == Err(Refusal::UncheckedPayee) {
            self.read_voucher(payer, order.to);
        }
        self[payer].pay(order)
    }

    /// The payer scans the payee's printed code, if that address is enrolled.
    pub fn read_voucher(&mut self, payer: usize, payee: kestrel_lattice::Address) {
        let lattice = &self.town.lattice;
        if let Some(enrolment) = lattice.account(&payee).and_then(|account| lattice.enrolment(account)) {
            self[payer].note_voucher(payee, enrolment.registrar.as_ref(), &enrolment.voucher);
        }
    }

    pub fn verdict(&self, node: usize, send: &BlockId) -> Option<Verdict> {
        Some(self[node].payment(send)?.verdict)
    }

    pub fn is_applied(&self, node: usize, send: &BlockId) -> bool {
        self.verdict(node, send) == Some(Verdict::Applied)
    }

    /// Whether a payment is applied and final on a device.
    pub fn is_final(&self, node: usize, send: &BlockId) -> bool {
        self[node].payment(send).is_some_and(|it| it.is_final && it.verdict == Verdict::Applied)
    }

    pub fn is_saved(&self, node: usize, send: &BlockId) -> bool {
        self[node].is_saved(send).unwrap()
    }

    pub fn is_claimed(&self, node: usize, send: &BlockId) -> bool {
        self[node].view().unwrap().payment(send).is_some_and(|it| it.claimed_at.is_some())
    }

    pub fn check(&self, node: usize, send: &BlockId) -> Check {
        self[node].view().unwrap().trace(send).check
    }

    pub fn balance(&self, node: usize) -> u64 {
        self[node].view().unwrap().balance().proved
    }

    /// How many blocks a light wallet keeps as a witness.
    pub fn witnessed(&self, node: usize) -> usize {
        self[node].light_wallet().unwrap().witnessed().len()
    }

    /// Where a device's route ends, and how many links it has.
    pub fn route(&self, node: usize) -> Option<(Destination, usize)> {
        self[node].route().map(|route| (route.destination, route.links()))
    }

    #[track_caller]
    pub fn assert_nobody_cheated(&self) {
        assert_eq!(self[LEDGER].lattice().conflicted().len(), 0);
    }
}

/// Time.
impl Mesh {
    /// Runs until something is so, which must take no more than so many seconds.
    #[track_caller]
    pub fn within(&mut self, seconds: u64, mut is_done: impl FnMut(&mut Self) -> bool) {
        let end = self.now + Duration::from_secs(seconds);
        while !is_done(self) {
            assert!(self.now < end, "it did not happen within {seconds} s");
            self.step();
        }
    }

    /// Runs for so many seconds, and something must be so all the time.
    #[track_caller]
    pub fn throughout(&mut self, seconds: u64, mut holds: impl FnMut(&mut Self) -> bool) {
        let start = self.now;
        while self.now < start + Duration::from_secs(seconds) {
            self.step();
            assert!(holds(self), "it stopped being so after {:?}", self.now - start);
        }
    }

    pub fn wait(&mut self, seconds: u64) {
        self.throughout(seconds, |_| true);
    }

    /// A device does not run for so long. Its links time out, and it learns of that when it wakes.
    pub fn pause(&mut self, node: usize, seconds: u64) {
        let links = Vec::from_iter(self.links.extract_if(.., |_, ends| ends.contains(&node)));
        for (peer, [a, b]) in &links {
            self[a + b - node].link_down(*peer);
        }
        self.paused = Some(node);
        self.wait(seconds);
        self.paused = None;
        links.into_iter().for_each(|(peer, _)| self[node].link_down(peer));
    }

    pub fn step(&mut self) {
        self.now += DELAY;
        if let Some(mut processors) = self.processors.take() {
            self.take_turns(&mut processors);
            self.processors = Some(processors);
            return self.settle_if_due();
        }
        while let Some((_, peer, to, bytes)) = self.flying.pop_front_if(|(at, ..)| *at <= self.now) {
            if self.links.contains_key(&peer) {
                let now = self.uptime(to);
                self.timed(to, |device| device.receive(peer, &bytes, now));
            }
        }
        self.settle_if_due();
        for node in 0..self.nodes.len() {
            let now = self.uptime(node);
            if self.paused != Some(node) && self[node].wake_at().is_some_and(|at| at <= now) {
                self.tell_link_queues(node);
                self.timed(node, |device| device.flush(now))
                    .unwrap()
                    .into_iter()
                    .for_each(|action| self.act(node, action));
            }
        }
    }

    fn tell_link_queues(&mut self, node: usize) {
        let mut queues = BTreeMap::new();
        for ((_, to), link) in self.rates.range((node, 0)..(node + 1, 0)) {
            let rate = u64::from(link.bytes_a_second);
            let bytes = link.busy_until.saturating_sub(self.now).as_millis() as u64 * rate / 1000;
            let peers = self.links.keys().filter(|peer| self.links[peer].contains(&node));
            let peers = peers.filter(|peer| self.other_end(**peer, node) == Some(*to));
            queues.extend(peers.map(|peer| (*peer, LinkQueue { bytes, rate })));
        }
        self[node].set_link_queues(|peer| queues.get(&peer).copied());
    }

    /// What a device's clock says.
    pub fn uptime(&self, node: usize) -> Duration {
        self.now - self.nodes[node].started_at
    }

    pub fn busy(&self, node: usize) -> Duration {
        self.nodes[node].busy
    }

    fn timed<T>(&mut self, node: usize, work: impl FnOnce(&mut Device<MemoryDisk>) -> T) -> T {
        let began = Instant::now();
        let result = work(&mut self[node]);
        self.nodes[node].busy += began.elapsed();
        result
    }

    /// Plays the database's part.
    fn settle_if_due(&mut self) {
        if !self.is_settling || self.now < self.settled_at + CHECKPOINT_INTERVAL {
            return;
        }
        self.settled_at = self.now;
        let lattice = self[LEDGER].lattice();
        let (heads, (number, prev)) = (lattice.propose(20_000).heads, lattice.last_checkpoint());
        if !heads.is_empty() {
            let checkpoint = Checkpoint::sign(lattice.network(), &self.town.fixture.ledger, number + 1, prev, heads);
            self[LEDGER].admit(|lattice| lattice.insert_checkpoint(&checkpoint));
        }
    }

    fn act(&mut self, from: usize, action: Action) {
        match action {
            Action::Send(peer, message) => {
                let Some(to) = self.other_end(peer, from) else { return };
                let delay = DELAY + self.delays.get(&(from, to)).copied().unwrap_or_default();
                for message in (self.meddler)(from, to, message) {
                    let (bytes, mut arrives_at) = (self[from].encode(peer, &message), self.now + delay);
                    (self.on_send)(from, to, &message, bytes.len());
                    if let Some(link) = self.rates.get_mut(&(from, to)) {
                        let sending = Duration::from_secs(bytes.len() as u64) / link.bytes_a_second;
                        link.busy_until = self.now.max(link.busy_until) + sending;
                        arrives_at = link.busy_until + delay;
                        if self.has_lanes && message.lane() == Lane::Urgent {
                            link.urgent_until = self.now.max(link.urgent_until) + sending;
                            arrives_at = link.urgent_until + delay;
                        }
                    }
                    let place = self.flying.partition_point(|(at, ..)| *at <= arrives_at);
                    self.flying.insert(place, (arrives_at, peer, to, bytes));
                }
            }
            Action::Close(peer) => {
                let Some(to) = self.other_end(peer, from) else { return };
                assert!(self.redials, "device {from} hung up on device {to}");
                self.cut(from, to);
                self.join(from, to);
            }
            Action::Saved(_) => {}
        }
    }

    fn other_end(&self, peer: Peer, node: usize) -> Option<usize> {
        self.links.get(&peer)?.iter().copied().find(|end| *end != node)
    }
}

/// Repeatable dice.
pub struct Dice(blake3::OutputReader);

impl Dice {
    pub fn new(seed: u64) -> Self {
        Self(blake3::Hasher::new().update(&seed.to_le_bytes()).finalize_xof())
    }

    pub fn roll(&mut self, range: std::ops::Range<usize>) -> usize {
        let mut bytes = [0; 4];
        self.0.fill(&mut bytes);
        range.start + u32::from_le_bytes(bytes) as usize % range.len()
    }
}
