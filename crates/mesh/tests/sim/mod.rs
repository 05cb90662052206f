//! Devices that run only the transport, on virtual time: links with rates, delay and loss, and processors that they share.
//!
//! One seed draws everything. A small wallet and a small server stand for the real ones, with bodies of the real sizes.

mod checks;
pub mod keys;
pub mod maps;
pub mod server;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use kestrel_mesh::wire::{Frame, Item};
use kestrel_mesh::{Costs, Digest, Distances, Heard, Kind, LinkId, Mesh, Neighbour, Now, Role, Tier};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use self::checks::Record;
use self::keys::Keys;
use self::server::Server;
pub use self::server::{LEAF_BYTES, REPORT_BYTES, body};

/// The calendar when the simulation begins.
pub const EPOCH: Duration = Duration::from_secs(1_800_000_000);
/// Processor time in microseconds, as measured on real processes: a cold wake-up, each frame in or out, and a signature check.
/// An ask has two signatures.
const WAKE_UP_MICROS: u64 = 160;
const FRAME_MICROS: u64 = 95;
const CHECK_MICROS: u64 = 60;
const PACKET_BYTES: usize = 1200;

/// A kind of link.
#[derive(Debug, Clone, Copy)]
pub struct Radio {
    pub bytes_a_second: u32,
    pub delay: Duration,
    /// The share of packets that must be sent again.
    pub loss: f64,
    pub header_bytes: usize,
}

/// How a device behaves.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Conduct {
    Honest,
    /// It tells the truth about distances, and passes on no ask or answer.
    Silent,
    /// The same, but it claims no distance.
    Mute,
    /// The same, but it claims to be the ledger.
    BlackHole,
    /// It claims to be the ledger and takes that back, by turns.
    Flaps,
    /// It claims to be the ledger, and answers with bad signatures.
    Forges,
    /// It refuses the asks of one device.
    Shuns(usize),
    /// It passes on that an ask is held, and no full answer.
    PassesOnlyHeld,
    /// A node that holds every ask for ever.
    NeverAnswers,
    /// It reads all, and gives no credit.
    GivesNoCredit,
    /// It says only what the test makes it say, and gives credit.
    Puppet,
    /// The same with no credit.
    DeafPuppet,
}

/// A wallet's open question.
#[derive(Debug, Clone)]
pub struct Asked {
    digest: Digest,
    pub at: Duration,
    pub held_at: Option<Duration>,
    pub answered_at: Option<Duration>,
    pub silence_at: Option<Duration>,
    /// Of the latest full answer.
    pub version: u8,
    pub bytes: usize,
}

pub struct Device {
    pub mesh: Option<Mesh>,
    pub role: Role,
    pub conduct: Conduct,
    pub is_closed: bool,
    /// How far its calendar is behind.
    pub calendar_lag: Duration,
    pub questions: BTreeMap<Kind, Asked>,
    pub renewals: usize,
    pub sent_bytes: usize,
    pub announcements: usize,
    pub most_asks: usize,
    pub most_bytes: usize,
    pub server: Server,
    started_at: Duration,
    links: BTreeMap<usize, LinkId>,
    inbox: Vec<Input>,
    wake_at: Option<Duration>,
    is_runnable: bool,
    record: Record,
}

/// One direction of a link.
#[derive(Debug, Default, Clone)]
pub struct Traffic {
    pub asks: usize,
    pub bytes: usize,
    /// The most bytes that have been on their way at once, frames and all.
    pub longest_queue: usize,
    queued: usize,
    stream_bytes: usize,
    busy_until: Duration,
    last_arrival: Duration,
}

struct Link {
    ends: [usize; 2],
    radio: Radio,
    traffic: [Traffic; 2],
    /// Whether it loses all, and its ends do not know yet.
    is_dead: bool,
}

enum Input {
    Frame(LinkId, Frame, Vec<Item>),
    LinkDown(LinkId),
    Call,
}

enum Event {
    Arrives { link: LinkId, side: usize, frame: Frame, items: Vec<Item>, bytes: usize },
    Wakes(usize),
    CoreIsFree,
    TimesOut(LinkId),
}

pub struct Sim {
    pub now: Duration,
    pub rng: ChaCha8Rng,
    pub devices: Vec<Device>,
    /// Whether the invariants are checked, which takes most of the time.
    pub is_checked: bool,
    /// The cores that are free. With None, work takes no time.
    pub free_cores: Option<usize>,
    pub busy: Duration,
    /// The links that honest devices have ended for an offence.
    pub offences: usize,
    links: BTreeMap<LinkId, Link>,
    events: BTreeMap<(Duration, u64), Event>,
    runnable: VecDeque<usize>,
    serial: u64,
}

impl Radio {
    /// As the links of the device's tests, which count no headers.
    pub const FAST: Self =
        Self { bytes_a_second: 1 << 30, delay: Duration::from_millis(10), loss: 0.0, header_bytes: 0 };
    /// These three are those of `bench/catchment_mesh.py`.
    pub const VILLAGE: Self = Self::real(100_000, 20, 0.02);
    pub const ROAD: Self = Self::real(20_000, 100, 0.05);
    pub const UPLINK: Self = Self::real(10_000, 350, 0.02);

    const fn real(bytes_a_second: u32, delay_millis: u64, loss: f64) -> Self {
        Self { bytes_a_second, delay: Duration::from_millis(delay_millis), loss, header_bytes: 60 }
    }
}

impl std::ops::Index<usize> for Sim {
    type Output = Device;

    fn index(&self, device: usize) -> &Device {
        &self.devices[device]
    }
}

impl std::ops::IndexMut<usize> for Sim {
    fn index_mut(&mut self, device: usize) -> &mut Device {
        &mut self.devices[device]
    }
}

/// What a test does.
impl Sim {
    /// Devices that are switched off: `L` is the ledger, `G` a gateway, `K` a certified node, `F` a full node, `l` a wallet.
    pub fn switched_off(seed: u64, kinds: &str) -> Self {
        let devices = kinds.chars().map(Device::new).collect();
        let (now, busy, links, events, runnable) = Default::default();
        let (rng, is_checked, free_cores) = (ChaCha8Rng::seed_from_u64(seed), true, None);
        Self { now, rng, devices, is_checked, free_cores, busy, offences: 0, links, events, runnable, serial: 0 }
    }

    pub fn new(kinds: &str) -> Self {
        let mut sim = Self::switched_off(1, kinds);
        (0..kinds.len()).for_each(|device| sim.start(device));
        sim
    }

    pub fn start(&mut self, device: usize) {
        let (seed, now) = (self.rng.random(), self.now);
        let it = &mut self.devices[device];
        (it.mesh, it.started_at) = (Some(Mesh::new(keys::asker(device), &seed)), now);
        self.call(device, |_, _| ());
    }

    /// Its neighbours find out only when their links time out.
    pub fn cut_power(&mut self, device: usize) {
        self.neighbours(device).into_iter().for_each(|other| self.lose(device, other));
        let it = &mut self.devices[device];
        (it.mesh, it.inbox, it.wake_at, it.questions, it.server, it.record) = Default::default();
    }

    /// Calls a device's transport, which is then polled.
    pub fn call<T>(&mut self, device: usize, call: impl FnOnce(&mut Mesh, Now) -> T) -> T {
        let now = self.time_of(device);
        self.deliver(device, Input::Call);
        call(self.mesh_mut(device), now)
    }

    pub fn set_conduct(&mut self, device: usize, conduct: Conduct) {
        self.devices[device].conduct = conduct;
        self.deliver(device, Input::Call);
    }

    pub fn set_role(&mut self, device: usize, role: Role) {
        self.devices[device].role = role;
        self.deliver(device, Input::Call);
    }

    pub fn connect(&mut self, one: usize, other: usize, radio: Radio) {
        self.cut(one, other);
        self.serial += 1;
        let id = LinkId(self.serial);
        self.links.insert(id, Link { ends: [one, other], radio, traffic: Default::default(), is_dead: false });
        for (me, peer) in [(one, other), (other, one)] {
            let neighbour = if self[peer].is_closed { Neighbour::Closed } else { Neighbour::Open };
            self[me].links.insert(peer, id);
            self.call(me, |mesh, now| mesh.link_up(now, id, neighbour));
        }
    }

    pub fn chain(&mut self, devices: &[usize]) {
        devices.windows(2).for_each(|pair| self.connect(pair[0], pair[1], Radio::FAST));
    }

    pub fn limit_rate(&mut self, one: usize, other: usize, bytes_a_second: u32) {
        self.link_mut(self.link_between(one, other)).radio.bytes_a_second = bytes_a_second;
    }

    /// Ends a link, and both ends know at once.
    pub fn cut(&mut self, one: usize, other: usize) {
        if let Some(id) = self[one].links.get(&other).copied() {
            self.end(id);
        }
    }

    /// A link falls silent, and times out after 8 s.
    pub fn lose(&mut self, one: usize, other: usize) {
        let id = self.link_between(one, other);
        self.link_mut(id).is_dead = true;
        self.schedule(self.now + Duration::from_secs(8), Event::TimesOut(id));
    }

    /// Asks with a body of so many bytes, for an answer of so many.
    pub fn ask_for(&mut self, device: usize, kind: Kind, needs: Tier, bytes: usize, answer_bytes: usize) {
        let body = body(bytes, answer_bytes);
        let digest = self.call(device, |mesh, now| mesh.ask(now, kind, needs, body)).expect("it fits");
        let (at, held_at, answered_at, silence_at) = (self.now, None, None, None);
        self[device]
            .questions
            .insert(kind, Asked { digest, at, held_at, answered_at, silence_at, version: 0, bytes: 0 });
    }

    pub fn ask(&mut self, device: usize, kind: Kind) {
        self.ask_for(device, kind, Tier::Certified, 80, REPORT_BYTES);
    }

    /// What a wallet asks before it may sign. With an empty disk its watch brings a leaf.
    pub fn ask_as_at_start(&mut self, device: usize, has_disk: bool) {
        self.ask_for(device, Kind::Head, Tier::Certified, 45, REPORT_BYTES);
        self.ask_for(device, Kind::Watch, Tier::Certified, 80, if has_disk { REPORT_BYTES } else { LEAF_BYTES });
    }

    /// Every node learns something new of an account, and so answers its open watch and head again.
    pub fn change_account(&mut self, owner: usize) {
        for node in 0..self.devices.len() {
            if self[node].role != Role::Relay && self[node].mesh.is_some() {
                let now = self.now;
                self[node].server.change(now, keys::asker(owner));
                self.deliver(node, Input::Call);
            }
        }
    }

    /// A puppet sends a frame.
    pub fn say(&mut self, from: usize, to: usize, frame: Frame) {
        self.send(self.now, from, self.link_between(from, to), frame);
    }

    pub fn wait(&mut self, seconds: u64) {
        self.run_until(self.now + Duration::from_secs(seconds));
    }

    /// Runs until something is so, and says how long that took.
    #[track_caller]
    pub fn within(&mut self, seconds: u64, mut is_done: impl FnMut(&mut Self) -> bool) -> Duration {
        let start = self.now;
        while !is_done(self) {
            assert!(self.now < start + Duration::from_secs(seconds), "it did not happen within {seconds} s");
            self.run_until(self.now + Duration::from_millis(50));
        }
        self.now - start
    }

    pub fn run_until(&mut self, end: Duration) {
        loop {
            while self.free_cores != Some(0)
                && let Some(device) = self.runnable.pop_front()
            {
                self.step(device);
            }
            let Some(next) = self.events.first_entry().filter(|next| next.key().0 <= end) else { break };
            let ((at, _), event) = next.remove_entry();
            self.now = at;
            self.handle(event);
        }
        self.now = end;
    }
}

/// What a test reads.
impl Sim {
    pub fn mesh(&self, device: usize) -> &Mesh {
        self[device].mesh.as_ref().expect("it is running")
    }

    pub fn asked(&self, device: usize, kind: Kind) -> &Asked {
        &self[device].questions[&kind]
    }

    /// Whether all its questions have had a full answer.
    pub fn is_answered(&self, device: usize) -> bool {
        self[device].questions.values().all(|asked| asked.answered_at.is_some())
    }

    pub fn neighbours(&self, device: usize) -> Vec<usize> {
        self[device].links.keys().copied().collect()
    }

    pub fn link_between(&self, one: usize, other: usize) -> LinkId {
        self[one].links[&other]
    }

    pub fn traffic(&self, from: usize, to: usize) -> &Traffic {
        let link = &self.links[&self.link_between(from, to)];
        &link.traffic[usize::from(link.ends[0] != from)]
    }

    /// The sum of some figure over all devices.
    pub fn total(&self, figure: impl Fn(&Device) -> usize) -> usize {
        self.devices.iter().map(figure).sum()
    }

    pub fn time_of(&self, device: usize) -> Now {
        Now { uptime: self.now - self[device].started_at, calendar: EPOCH + self.now - self[device].calendar_lag }
    }
}

/// The machinery.
impl Sim {
    fn mesh_mut(&mut self, device: usize) -> &mut Mesh {
        self.devices[device].mesh.as_mut().expect("it is running")
    }

    fn link_mut(&mut self, id: LinkId) -> &mut Link {
        self.links.get_mut(&id).expect("it is up")
    }

    fn schedule(&mut self, at: Duration, event: Event) {
        self.serial += 1;
        self.events.insert((at, self.serial), event);
    }

    fn deliver(&mut self, device: usize, input: Input) {
        if self[device].mesh.is_some() {
            self[device].inbox.push(input);
            self.wake(device);
        }
    }

    fn wake(&mut self, device: usize) {
        if !std::mem::replace(&mut self[device].is_runnable, true) {
            self.runnable.push_back(device);
        }
    }

    fn end(&mut self, id: LinkId) {
        let Some(Link { ends: [one, other], .. }) = self.links.remove(&id) else { return };
        for (me, peer) in [(one, other), (other, one)] {
            self[me].links.remove(&peer);
            self.deliver(me, Input::LinkDown(id));
        }
    }

    fn handle(&mut self, event: Event) {
        match event {
            Event::Arrives { link: id, side, frame, items, bytes } => {
                let Some(link) = self.links.get_mut(&id).filter(|link| !link.is_dead) else { return };
                link.traffic[side].queued -= bytes;
                link.traffic[side].stream_bytes -= frame.stream_bytes();
                let to = link.ends[1 - side];
                self.deliver(to, Input::Frame(id, frame, items));
            }
            Event::Wakes(device) if self[device].wake_at == Some(self.now) => {
                self[device].wake_at = None;
                self.wake(device);
            }
            Event::Wakes(_) => {}
            Event::CoreIsFree => self.free_cores = self.free_cores.map(|cores| cores + 1),
            Event::TimesOut(id) => self.end(id),
        }
    }

    /// One wake-up of a device, which takes in all that has come.
    fn step(&mut self, me: usize) {
        let (now, time) = (self.now, self.time_of(me));
        self[me].is_runnable = false;
        let Some(mut mesh) = self[me].mesh.take() else { return };
        let (before, conduct) = (mesh.costs(), self[me].conduct);
        let (mut host, inbox) = (Keys { me, conduct }, std::mem::take(&mut self[me].inbox));
        let (had_input, is_checked) = (!inbox.is_empty(), self.is_checked && conduct == Conduct::Honest);
        let mut offenders = BTreeSet::new();
        for input in inbox {
            match input {
                Input::Frame(link, frame, _) if conduct == Conduct::Puppet && frame.stream_bytes() > 0 => {
                    self.send(now, me, link, Frame { credit: frame.stream_bytes() as u32, ..Frame::default() });
                }
                Input::Frame(..) if matches!(conduct, Conduct::Puppet | Conduct::DeafPuppet) => {}
                Input::Frame(link, frame, items) => {
                    self[me].record.note_received(now, link, &frame, &items);
                    if let Err(offence) = mesh.receive(time, &mut host, link, frame) {
                        offenders.insert(link);
                        self.note_offence(me, link, offence);
                    }
                }
                Input::LinkDown(link) => {
                    mesh.link_down(time, link);
                    self[me].record.note_link_down(link);
                }
                Input::Call => {}
            }
        }
        let device = &mut self.devices[me];
        let is_posing = matches!(conduct, Conduct::BlackHole | Conduct::Forges)
            || (conduct == Conduct::Flaps && (now.as_millis() / 300) % 2 == 0);
        let role = if is_posing { Role::Node(Tier::Ledger) } else { device.role };
        mesh.set_role(time, role);
        device.server.answer_what_is_due(now, time, &mut mesh, me, role, conduct);
        let output = mesh.poll(time, &mut host);
        device.server.take_requests(now, &mut mesh);
        mesh.answers().into_iter().for_each(|heard| device.hear(now, heard));

        let flap_at = if conduct == Conduct::Flaps { Some(now + Duration::from_millis(300)) } else { None };
        let wake_at = [output.wake_at.map(|at| at + device.started_at), device.server.due_at(), flap_at];
        let wake_at = wake_at.into_iter().flatten().min().map(|at| at.max(now));
        if wake_at != std::mem::replace(&mut device.wake_at, wake_at)
            && let Some(at) = wake_at
        {
            self.schedule(at, Event::Wakes(me));
        }
        let done_at = now + self.occupy_core(before, mesh.costs());
        if is_checked {
            self[me].record.check_ways(now, me, &mesh, had_input);
            self[me].record.check_state(now, me, &mesh, &self[me]);
        }
        let (usage, device) = (mesh.usage(), &mut self.devices[me]);
        (device.most_asks, device.most_bytes) = (device.most_asks.max(usage.asks), device.most_bytes.max(usage.bytes));
        device.mesh = Some(mesh);
        for (link, frame) in output.frames {
            if let Some(frame) = conduct.tamper(frame) {
                self.send(done_at, me, link, frame);
            }
        }
        offenders.into_iter().for_each(|link| self.end(link));
    }

    fn note_offence(&mut self, me: usize, link: LinkId, offence: kestrel_mesh::wire::Offence) {
        let Some(link) = self.links.get(&link) else { return };
        let is_honest = link.ends.iter().all(|end| self[*end].conduct == Conduct::Honest);
        assert!(!is_honest, "device {me} took an honest neighbour for an offender: {offence}");
        self.offences += 1;
    }

    fn occupy_core(&mut self, before: Costs, after: Costs) -> Duration {
        let Some(cores) = &mut self.free_cores else { return Duration::ZERO };
        let work = |it: Costs| {
            FRAME_MICROS * (it.frames_sent + it.frames_received)
                + CHECK_MICROS * (2 * it.asks_checked + it.answers_checked)
        };
        let time = Duration::from_micros(WAKE_UP_MICROS + work(after) - work(before));
        *cores -= 1;
        self.busy += time;
        self.schedule(self.now + time, Event::CoreIsFree);
        time
    }

    /// A link is reliable and ordered, so a lost packet costs its bytes again and holds up all behind it.
    fn send(&mut self, at: Duration, from: usize, id: LinkId, frame: Frame) {
        let Some(link) = self.links.get_mut(&id) else { return };
        let (device, side, radio) = (&mut self.devices[from], usize::from(link.ends[0] != from), link.radio);
        let length = postcard::to_stdvec(&frame).expect("plain data always serialises").len();
        let packets = length.div_ceil(PACKET_BYTES);
        let lost = (0..packets).filter(|_| self.rng.random_bool(radio.loss)).count();
        let bytes = (length + packets * radio.header_bytes) * (packets + lost) / packets;
        let items = if self.is_checked { device.record.decode(id, &frame) } else { Vec::new() };
        device.sent_bytes += bytes;
        device.announcements += usize::from(frame.distances.is_some());

        let traffic = &mut link.traffic[side];
        traffic.asks += items.iter().filter(|item| matches!(item, Item::Ask { .. })).count();
        (traffic.bytes, traffic.queued) = (traffic.bytes + bytes, traffic.queued + bytes);
        traffic.stream_bytes += frame.stream_bytes();
        traffic.longest_queue = traffic.longest_queue.max(traffic.queued);
        traffic.busy_until = traffic.busy_until.max(at) + Duration::from_secs(bytes as u64) / radio.bytes_a_second;
        let delay = if lost > 0 { 4 * radio.delay } else { radio.delay };
        traffic.last_arrival = traffic.last_arrival.max(traffic.busy_until + delay);
        if self.is_checked && device.conduct == Conduct::Honest {
            device.record.check_sent(from, id, &items, traffic.stream_bytes);
        }
        let arrival = traffic.last_arrival;
        self.schedule(arrival, Event::Arrives { link: id, side, frame, items, bytes });
    }
}

impl Conduct {
    fn tamper(self, frame: Frame) -> Option<Frame> {
        match self {
            Self::Silent | Self::BlackHole | Self::Flaps => Some(Frame { chunks: Default::default(), ..frame }),
            Self::Mute => Some(Frame { credit: frame.credit, distances: Some(Distances::NONE), ..Frame::default() }),
            Self::GivesNoCredit => Some(Frame { credit: 0, ..frame }),
            Self::Puppet | Self::DeafPuppet => None,
            _ => Some(frame),
        }
    }
}

impl Device {
    fn new(kind: char) -> Self {
        let role = match kind {
            'L' => Role::Ledger,
            'G' => Role::Node(Tier::Ledger),
            'K' => Role::Node(Tier::Certified),
            'F' => Role::Node(Tier::Full),
            _ => Role::Relay,
        };
        Self {
            mesh: None,
            role,
            conduct: Conduct::Honest,
            is_closed: false,
            calendar_lag: Duration::ZERO,
            questions: BTreeMap::new(),
            renewals: 0,
            sent_bytes: 0,
            announcements: 0,
            most_asks: 0,
            most_bytes: 0,
            server: Server::default(),
            started_at: Duration::ZERO,
            links: BTreeMap::new(),
            inbox: Vec::new(),
            wake_at: None,
            is_runnable: false,
            record: Record::default(),
        }
    }

    fn hear(&mut self, now: Duration, heard: Heard) {
        match heard {
            _ if self.conduct == Conduct::Forges => {}
            Heard::Answer { kind, question, answer } => {
                assert!(keys::is_signed(&question, &answer), "invariant 4: a wallet was given an unsigned answer");
                let Some(asked) = self.questions.get_mut(&kind).filter(|asked| asked.digest == question) else {
                    return;
                };
                if answer.is_held {
                    asked.held_at.get_or_insert(now);
                } else {
                    asked.answered_at.get_or_insert(now);
                    (asked.version, asked.bytes) = (answer.body[answer.body.len() - 1], answer.body.len());
                }
            }
            Heard::Silence { kind, question } => {
                let Some(asked) = self.questions.get_mut(&kind).filter(|asked| asked.digest == question) else {
                    return;
                };
                assert!(asked.silence_at.replace(now).is_none(), "a wallet was told of silence twice");
            }
            Heard::Renewal(_) => self.renewals += 1,
        }
    }
}
