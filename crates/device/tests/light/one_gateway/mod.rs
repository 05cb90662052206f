//! A benchmark on virtual time: what one gateway's villages cost its roads, and how soon their payments are final.
//!
//!     VILLAGES=5 PHASES=idle,peak,cut cargo test -p kestrel-device one_gateway -- --ignored --nocapture
//!
//! The map and the phases are those of `bench/catchment.py`. [`Settings`] lists the environment variables. Bytes are those
//! of messages, without the links' headers. Links lose nothing, and their urgent lane goes first. The phases `power`, `overload`, `slow`
//! and `valley` run only if they are named.

mod map;
mod starved;
mod stress;

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use kestrel_device::Message;
use kestrel_lattice::BlockId;
use kestrel_light::{Message as Light, Request, Way};
use kestrel_wallet::{Order, Readiness};

use self::map::{GATEWAY, Map, OTHER_GATEWAY, VILLAGE, village_of};
use crate::rig::{Dice, Mesh};

const TICKS_A_SECOND: usize = 10;
/// What a phase has not done so long after its load has ended is a miss.
const LIMIT_SECONDS: usize = 150;
/// All phones start within so long, as a whole catchment's do in `bench/catchment.py`.
const START_SECONDS: usize = 67;
/// A village's first phones are stalls, and get most payments.
const STALLS: usize = 5;

const STAGES: [&str; 6] = ["saved", "told", "claimed", "final", "at the gateway", "final there"];

struct Settings {
    /// `VILLAGES`, of 100 phones each.
    villages: usize,
    /// `FULL`: how many phones in a thousand are full nodes.
    full_nodes: usize,
    /// `CERTIFIED`: the percentage of those that are certified.
    certified: usize,
    /// `RATE`: payments a minute at the peak.
    rate: usize,
    /// `ELSEWHERE`: payments a second in the other catchments.
    elsewhere: usize,
    /// `SECONDS_PAID`.
    seconds: usize,
    /// `SECONDS_IDLE`.
    idle_seconds: usize,
    /// `SEED`.
    seed: usize,
}

impl Settings {
    fn from_environment() -> Self {
        let read = |name, default| std::env::var(name).map_or(default, |text| text.parse().expect("a whole number"));
        Self {
            villages: read("VILLAGES", 5),
            full_nodes: read("FULL", 10),
            certified: read("CERTIFIED", 50),
            rate: read("RATE", 230),
            elsewhere: read("ELSEWHERE", 1),
            seconds: read("SECONDS_PAID", 45),
            idle_seconds: read("SECONDS_IDLE", 240),
            seed: read("SEED", 1),
        }
    }
}

/// The bytes of one phase.
#[derive(Default)]
struct Tally {
    /// By kind of message: outward on the trunks, inward on them, and on all links. Last comes the number of messages.
    by_kind: BTreeMap<&'static str, [usize; 4]>,
    /// By sender and receiver.
    by_road: BTreeMap<(usize, usize), usize>,
    /// Sent and heard.
    by_phone: BTreeMap<usize, usize>,
}

struct Catchment {
    settings: Settings,
    map: Map,
    mesh: Mesh,
    dice: Dice,
    tally: Rc<RefCell<Tally>>,
    ticks: usize,
    /// Payments a second elsewhere, in this phase.
    elsewhere: usize,
    payments: Vec<Payment>,
    starts: Vec<Start>,
}

struct Payment {
    payer: usize,
    payee: usize,
    order: Order,
    ordered_at: Duration,
    id: Option<BlockId>,
    /// When it reached each of the [`STAGES`].
    times: [Option<Duration>; STAGES.len()],
}

struct Start {
    phone: usize,
    at: Duration,
    /// When it last became ready. One that is ready while it is cut off waits again when its route comes.
    ready_at: Option<Duration>,
}

fn kind_of(message: &Message) -> &'static str {
    match message {
        Message::Light(Light::Query { query, .. }) => match query.question.request {
            Request::Head { .. } if query.way == Way::Shortcut => "head queries, nearby",
            Request::Head { .. } => "head queries",
            Request::Check { .. } | Request::Sale(_) => "checks",
            Request::Watch(_) if query.way == Way::Shortcut => "watches, nearby",
            Request::Watch(_) => "watches",
        },
        Message::Light(Light::Report(_, report)) if report.evidence.is_empty() => "bare reports",
        Message::Light(Light::Report(..)) => "reports with proofs",
        Message::Light(Light::Renewal(..)) => "renewals",
        Message::Light(Light::Cancel(_) | Light::Closed(_)) => "cancels",
        Message::Light(Light::Offer(_)) => "offers",
        Message::Light(Light::Want(_) | Light::Supply(..)) => "supplies",
        Message::Light(Light::Errands(..)) => "errands",
        _ => message.purpose(),
    }
}

/// Time and load.
impl Catchment {
    fn new(settings: Settings) -> Self {
        let mut dice = Dice::new(settings.seed as u64);
        let map = Map::draw(&mut dice, settings.villages, settings.full_nodes, settings.certified);
        let mut mesh = Mesh::new(&map.kinds);
        (mesh.redials, mesh.has_lanes) = (true, true);
        let (tally, roads, trunks) = (Rc::<RefCell<Tally>>::default(), map.roads.clone(), map.trunks.clone());
        let shared = tally.clone();
        mesh.on_send = Box::new(move |from, to, message, bytes| {
            let tally = &mut *shared.borrow_mut();
            let counts = tally.by_kind.entry(kind_of(message)).or_default();
            counts[2] += bytes;
            counts[3] += 1;
            [from, to].into_iter().for_each(|phone| *tally.by_phone.entry(phone).or_default() += bytes);
            if village_of(from) != village_of(to) && (roads.contains(&(from, to)) || roads.contains(&(to, from))) {
                counts[0] += if trunks.contains(&(from, to)) { bytes } else { 0 };
                counts[1] += if trunks.contains(&(to, from)) { bytes } else { 0 };
                *tally.by_road.entry((from, to)).or_default() += bytes;
            }
        });
        map.link_all(&mut mesh);
        Self { settings, map, mesh, dice, tally, ticks: 0, elsewhere: 0, payments: Vec::new(), starts: Vec::new() }
    }

    fn tick(&mut self) {
        if self.ticks.is_multiple_of(TICKS_A_SECOND) {
            let absent_payee = self.mesh.town.heads.len() - 1;
            (0..self.elsewhere).for_each(|_| _ = self.mesh.pay(OTHER_GATEWAY, absent_payee, 1));
        }
        self.ticks += 1;
        self.payments.iter_mut().for_each(|payment| payment.follow(&mut self.mesh));
        for start in &mut self.starts {
            let is_ready = self.mesh[start.phone].readiness() == Some(Readiness::Ready);
            start.ready_at = if is_ready { start.ready_at.or(Some(self.mesh.now)) } else { None };
        }
        let end = self.mesh.now + Duration::from_secs(1) / TICKS_A_SECOND as u32;
        while self.mesh.now < end {
            self.mesh.step();
        }
    }

    /// People pay at this rate a minute. `each_tick` is told how many ticks have passed.
    fn trade(&mut self, rate: usize, seconds: usize, mut each_tick: impl FnMut(&mut Self, usize)) {
        self.elsewhere = if rate > 0 { self.settings.elsewhere } else { 0 };
        for tick in 0..seconds * TICKS_A_SECOND {
            if self.dice.roll(0..60 * TICKS_A_SECOND) < rate {
                self.draw_payment();
            }
            each_tick(self, tick);
            self.tick();
        }
    }

    fn draw_payment(&mut self) {
        let home = self.dice.roll(0..self.settings.villages);
        let there = if self.dice.roll(0..100) < 85 { home } else { self.dice.roll(0..self.settings.villages) };
        let among = if self.dice.roll(0..100) < 70 { STALLS } else { VILLAGE };
        let payee = GATEWAY + VILLAGE * there + self.dice.roll(0..among);
        let payer = GATEWAY + VILLAGE * home + self.dice.roll(0..VILLAGE);
        if payer != payee {
            self.order(payer, payee);
        }
    }

    fn order(&mut self, payer: usize, payee: usize) {
        let (order, ordered_at) = (self.mesh.order(payee, 1), self.mesh.now);
        self.payments.push(Payment { payer, payee, order, ordered_at, id: None, times: Default::default() });
    }

    /// Starts these phones again, evenly over so many seconds, while people pay at this rate.
    fn restart(&mut self, phones: &[usize], seconds: usize, rate: usize, restart: fn(&mut Mesh, usize)) {
        let ticks = seconds * TICKS_A_SECOND;
        let due = |tick: usize| phones.len() * tick.min(ticks) / ticks;
        self.trade(rate, seconds + 1, |this, tick| {
            for &phone in &phones[due(tick)..due(tick + 1)] {
                restart(&mut this.mesh, phone);
                this.map.off.insert(phone);
                this.starts.push(Start { phone, at: this.mesh.now, ready_at: None });
            }
            // A start and a handshake take about a second.
            if let Some(then) = tick.checked_sub(TICKS_A_SECOND) {
                phones[due(then)..due(then + 1)].iter().for_each(|phone| this.map.link_phone(&mut this.mesh, *phone));
            }
        });
    }

    fn shuffled(&mut self, mut phones: Vec<usize>) -> Vec<usize> {
        phones.sort_by_cached_key(|_| self.dice.roll(0..1 << 30));
        phones
    }

    fn finish(&mut self) {
        for _ in 0..LIMIT_SECONDS * TICKS_A_SECOND {
            let are_final = self.payments.iter().all(|payment| payment.times[3].is_some());
            if are_final && self.starts.iter().all(|start| start.ready_at.is_some()) {
                return;
            }
            self.tick();
        }
    }
}

/// The phases.
impl Catchment {
    fn run(&mut self, phase: &str) {
        let Settings { rate, seconds, idle_seconds, .. } = self.settings;
        let (mut began, phones) = (self.mesh.now, Vec::from_iter(GATEWAY + 1..self.map.kinds.len()));
        self.tally.take();
        match phase {
            "idle" => self.trade(0, idle_seconds, |_, _| {}),
            "peak" => self.trade(rate, seconds, |_, _| {}),
            "aid" => {
                for batch in phones.chunks(20) {
                    batch.iter().for_each(|phone| self.order(OTHER_GATEWAY, *phone));
                    self.tick();
                }
            }
            "cut" => {
                let road = self.map.trunks[..2].to_vec();
                road.iter().for_each(|(near, far)| self.mesh.cut(*near, *far));
                self.trade(rate, seconds, |_, _| {});
                self.print("while cut", began);
                began = self.mesh.now;
                road.iter().for_each(|(near, far)| self.mesh.join(*near, *far));
                self.payments.retain(|payment| payment.times[3].is_none());
                self.payments.iter_mut().for_each(|payment| payment.ordered_at = began);
            }
            "join" => {
                let lights = phones.into_iter().filter(|phone| self.map.kinds.as_bytes()[*phone] == b'l').collect();
                let lights = self.shuffled(lights);
                lights.iter().for_each(|phone| self.mesh.cut_off(*phone));
                self.map.off.extend(&lights);
                self.trade(0, 60, |_, _| {});
                (began, _) = (self.mesh.now, self.tally.take());
                self.restart(&lights, START_SECONDS, 0, Mesh::lose_disk);
            }
            "power" => {
                self.trade(rate, 10, |_, _| {});
                let phones = self.shuffled(Vec::from_iter(GATEWAY..self.map.kinds.len()));
                phones.iter().for_each(|phone| self.mesh.cut_off(*phone));
                self.map.off.extend(&phones);
                (began, _) = (self.mesh.now, self.tally.take());
                self.restart(&phones, START_SECONDS, 0, Mesh::cut_power);
                self.trade(0, 20, |_, _| {});
            }
            "morning" => {
                let phones = self.shuffled(phones);
                self.restart(&phones[..phones.len() / 3], 60, rate / 10, Mesh::cut_power);
            }
            "move" => self.trade(rate / 10, 120, |this, tick| this.map.move_phones(&mut this.mesh, tick, 400)),
            "overload" => return self.overload(2, 1),
            "slow" => return self.overload(1, 10),
            "valley" => return self.trade_in_valley(),
            _ => panic!("there is no phase {phase}"),
        }
        self.finish();
        self.print(phase, began);
        (self.payments, self.starts) = Default::default();
        self.trade(0, 30, |_, _| {});
    }

    fn print(&self, phase: &str, began: Duration) {
        let (tally, seconds) = (self.tally.take(), (self.mesh.now - began).as_secs_f64());
        let busiest = tally.by_road.values().max().copied().unwrap_or(0) as f64 / seconds;
        let relay = tally.by_phone.range(GATEWAY + 1..).map(|(_, bytes)| *bytes).max().unwrap_or(0) as f64 / seconds;
        println!("== {phase}: {seconds:.0} s, busiest road link {busiest:.0} B/s, busiest relay {relay:.0} B/s");
        println!("{:20}{:>12}{:>12}{:>12}{:>16}", "B/s", "trunks out", "trunks in", "a phone", "its messages");
        let phones = self.map.kinds.len() as f64;
        let total = tally.by_kind.values().fold([0; 4], |sum, row| std::array::from_fn(|i| sum[i] + row[i]));
        for (kind, counts) in tally.by_kind.into_iter().chain([("all", total)]) {
            let [outward, inward, all, _] = counts.map(|bytes| bytes as f64 / seconds);
            println!("{kind:20}{outward:12.0}{inward:12.0}{:12.1}{:16.1}", all / phones, counts[3] as f64 / phones);
        }
        for (index, name) in STAGES.into_iter().enumerate() {
            print_times(name, self.payments.iter().map(|it| Some(it.times[index]?.saturating_sub(it.ordered_at))));
        }
        let wait = |start: &Start| Some(start.ready_at? - start.at);
        print_times("can pay", self.starts.iter().map(wait));
        let last_start = self.starts.last().map_or(began, |start| start.at);
        let wait_after_last = |start: &Start| Some(start.ready_at?.saturating_sub(last_start));
        print_times("can pay, from the last start", self.starts.iter().map(wait_after_last));
        let full_nodes = self.starts.iter().filter(|start| self.mesh[start.phone].lattice_if_full().is_some());
        print_times("can pay on a full node", full_nodes.map(wait));
    }
}

impl Payment {
    fn follow(&mut self, mesh: &mut Mesh) {
        let Some(id) = &self.id else {
            self.id = mesh[self.payer].pay(&self.order).ok();
            return;
        };
        let steps: [&dyn Fn() -> bool; STAGES.len()] = [
            &|| mesh[self.payer].is_saved(id).unwrap_or(false),
            &|| mesh[self.payee].view().unwrap().payment(id).is_some_and(|it| it.shown().moved > 0),
            &|| mesh.is_claimed(self.payee, id),
            &|| mesh.is_final(self.payer, id) && mesh.is_final(self.payee, id),
            &|| mesh.is_applied(GATEWAY, id),
            &|| mesh.is_final(GATEWAY, id),
        ];
        for (time, is_done) in self.times.iter_mut().zip(steps) {
            if time.is_none() && is_done() {
                *time = Some(mesh.now);
            }
        }
    }
}

fn print_times(name: &str, times: impl Iterator<Item = Option<Duration>>) {
    let mut times = Vec::from_iter(times.map(|time| time.map_or(f64::INFINITY, |time| time.as_secs_f64())));
    times.sort_by(f64::total_cmp);
    if let Some(worst) = times.last() {
        let [median, p99] = [50, 99].map(|percent| times[times.len() * percent / 100]);
        println!("{name}: {} in all, median {median:.1} s, p99 {p99:.1} s, worst {worst:.1} s", times.len());
    }
}

#[test]
#[ignore = "a measurement"]
fn one_gateway_serves_its_villages() {
    let mut catchment = Catchment::new(Settings::from_environment());
    catchment.trade(0, 60, |_, _| {});
    let phases = std::env::var("PHASES").unwrap_or("idle,peak,aid,cut,morning,move,join".into());
    phases.split(',').for_each(|phase| catchment.run(phase));
    catchment.mesh.assert_nobody_cheated();
}
