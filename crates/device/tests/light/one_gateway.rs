//! A benchmark on virtual time: what one gateway's villages cost its roads, and how soon their payments are final.
//!
//!     VILLAGES=3 cargo test -p kestrel-device one_gateway -- --ignored --nocapture
//!
//! [`Settings`] lists the environment variables. Bytes are those of messages, without the links' headers.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use kestrel_lattice::BlockId;
use kestrel_wallet::Order;

use crate::rig::{Dice, LEDGER, Mesh};

const GATEWAY: usize = 1;
/// It stands for the other catchments, whose payments keep the ledger signing.
const OTHER_GATEWAY: usize = 2;
const FIRST_PHONE: usize = 3;
/// A village's first two phones are relays on its road, and the third is its entrance.
const VILLAGE: usize = 100;
const ENTRANCE: usize = 2;
const TICK: Duration = Duration::from_millis(100);
const IDLE_SECONDS: usize = 120;
/// The time that the last payments get to become final.
const TAIL_SECONDS: usize = 90;

struct Settings {
    /// `VILLAGES`, of 100 phones each. They form a tree.
    villages: usize,
    /// `FAN`: the roads that lead on from the gateway and from each village.
    fan: usize,
    /// `FULL`: the certified full nodes of a village. They stand at random places in it.
    full_nodes: usize,
    /// `CHURN`: with 1, each link in a village lasts 40 s on average. With 2, so does each link of a road.
    churn: usize,
    /// `RATE`: payments a minute in these villages. A gateway's peak is 230.
    rate: usize,
    /// `FULL_PAYERS`: the percentage of those that full nodes make.
    full_payers: usize,
    /// `ELSEWHERE`: payments a second in the other catchments.
    elsewhere: usize,
    /// `SECONDS_PAID`.
    seconds: usize,
    /// `SEED`.
    seed: usize,
}

impl Settings {
    fn from_environment() -> Self {
        let read = |name, default| std::env::var(name).map_or(default, |text| text.parse().expect("a whole number"));
        Self {
            villages: read("VILLAGES", 3),
            fan: read("FAN", 1),
            full_nodes: read("FULL", 1),
            churn: read("CHURN", 0),
            rate: read("RATE", 60),
            full_payers: read("FULL_PAYERS", 20),
            elsewhere: read("ELSEWHERE", 1),
            seconds: read("SECONDS_PAID", 120),
            seed: read("SEED", 1),
        }
    }
}

/// Bytes by where they were counted, and by the purpose of their messages.
type Tally = BTreeMap<(&'static str, &'static str), usize>;

struct Catchment {
    settings: Settings,
    mesh: Mesh,
    dice: Dice,
    full_nodes: Vec<usize>,
    streets: Vec<(usize, usize)>,
    roads: Vec<(usize, usize)>,
    tally: Rc<RefCell<Tally>>,
    ticks: usize,
}

struct Payment {
    payer: usize,
    payee: usize,
    order: Order,
    ordered_at: Duration,
    id: Option<BlockId>,
    claimed_after: Option<Duration>,
    final_after: Option<Duration>,
}

fn entrance(village: usize) -> usize {
    FIRST_PHONE + VILLAGE * village + ENTRANCE
}

fn residents(village: usize) -> std::ops::Range<usize> {
    entrance(village) + 1..FIRST_PHONE + VILLAGE * (village + 1)
}

fn village_of(phone: usize) -> usize {
    (phone - FIRST_PHONE) / VILLAGE
}

impl Catchment {
    fn new(settings: Settings) -> Self {
        let mut dice = Dice::new(settings.seed as u64);
        let villages = (0..settings.villages).cycle().take(settings.villages * settings.full_nodes);
        let full_nodes = Vec::from_iter(villages.map(|village| dice.roll(residents(village))));
        let phones = FIRST_PHONE..FIRST_PHONE + VILLAGE * settings.villages;
        let kinds = String::from_iter(phones.map(|phone| if full_nodes.contains(&phone) { 'G' } else { 'l' }));
        let mut mesh = Mesh::new(&format!("LGG{kinds}"));
        mesh.redials = true;
        mesh.chain(&[GATEWAY, LEDGER, OTHER_GATEWAY]);
        let (streets, roads, tally) = Default::default();
        let mut catchment = Self { settings, mesh, dice, full_nodes, streets, roads, tally, ticks: 0 };
        catchment.count_bytes();
        (0..catchment.settings.villages).for_each(|village| catchment.build_village(village));
        catchment
    }

    fn count_bytes(&mut self) {
        let tally = self.tally.clone();
        self.mesh.meddle(move |from, to, message| {
            let count = |place| {
                *tally.borrow_mut().entry((place, message.purpose())).or_default() += message.encode().len();
            };
            count("all links");
            match (from, to) {
                (GATEWAY, FIRST_PHONE..) => count("roads, outward"),
                (FIRST_PHONE.., GATEWAY) => count("roads, inward"),
                _ => {}
            }
            vec![message]
        });
    }

    fn build_village(&mut self, village: usize) {
        let (fan, gate) = (self.settings.fan, entrance(village));
        let parent = if village < fan { GATEWAY } else { entrance(village / fan - 1) };
        for (near, far) in [(parent, gate - 2), (gate - 2, gate - 1), (gate - 1, gate)] {
            self.link(near, far);
            self.roads.push((near, far));
        }
        for phone in residents(village).flat_map(|phone| [phone; 2]) {
            let neighbour = self.dice.roll(gate..phone);
            if !self.streets.contains(&(phone, neighbour)) {
                self.link(phone, neighbour);
                self.streets.push((phone, neighbour));
            }
        }
        self.mesh.wait(2);
    }

    fn link(&mut self, one: usize, other: usize) {
        self.mesh.limit_rate(one, other, 20_000);
        self.mesh.delay(one, other, Duration::from_millis(20));
        self.mesh.delay(other, one, Duration::from_millis(20));
        self.mesh.join(one, other);
    }

    fn tick(&mut self) {
        if self.settings.churn > 0 {
            self.change_links();
        }
        if self.ticks.is_multiple_of(10) {
            let absent_payee = self.mesh.town.heads.len() - 1;
            (0..self.settings.elsewhere).for_each(|_| _ = self.mesh.pay(OTHER_GATEWAY, absent_payee, 1));
        }
        self.ticks += 1;
        let end = self.mesh.now + TICK;
        while self.mesh.now < end {
            self.mesh.step();
        }
    }

    fn change_links(&mut self) {
        for index in 0..self.streets.len() {
            if self.dice.roll(0..400) == 0 {
                let (phone, old) = self.streets[index];
                let drawn = self.dice.roll(entrance(village_of(phone))..phone);
                let new = if self.streets.contains(&(phone, drawn)) { old } else { drawn };
                self.mesh.cut(phone, old);
                self.link(phone, new);
                self.streets[index] = (phone, new);
            }
        }
        for (near, far) in self.roads.clone() {
            if self.settings.churn > 1 && self.dice.roll(0..400) == 0 {
                self.mesh.cut(near, far);
                self.link(near, far);
            }
        }
    }

    /// Four payments in five stay in their village.
    fn draw_payment(&mut self) -> Payment {
        let village = self.dice.roll(0..self.settings.villages);
        let mut payer = self.dice.roll(residents(village));
        if self.dice.roll(0..100) < self.settings.full_payers && !self.full_nodes.is_empty() {
            payer = self.full_nodes[self.dice.roll(0..self.full_nodes.len())];
        }
        let mut payee = payer;
        while payee == payer {
            let is_far = self.dice.roll(0..5) == 0;
            let village = if is_far { self.dice.roll(0..self.settings.villages) } else { village_of(payer) };
            payee = self.dice.roll(residents(village));
        }
        let (order, ordered_at) = (self.mesh.order(payee, 10), self.mesh.now);
        Payment { payer, payee, order, ordered_at, id: None, claimed_after: None, final_after: None }
    }

    fn idle(&mut self, seconds: usize) -> Tally {
        (0..10 * seconds).for_each(|_| self.tick());
        self.tally.take()
    }

    fn trade(&mut self) -> (Vec<Payment>, Tally) {
        let (mut payments, paid_ticks) = (Vec::new(), 10 * self.settings.seconds);
        for tick in 1..=paid_ticks + 10 * TAIL_SECONDS {
            while payments.len() < tick.min(paid_ticks) * self.settings.rate / 600 {
                payments.push(self.draw_payment());
            }
            payments.iter_mut().for_each(|payment| payment.follow(&mut self.mesh));
            self.tick();
        }
        (payments, self.tally.take())
    }
}

impl Payment {
    fn follow(&mut self, mesh: &mut Mesh) {
        let Some(id) = &self.id else {
            self.id = mesh[self.payer].pay(&self.order).ok();
            return;
        };
        if self.claimed_after.is_none() && mesh.is_claimed(self.payee, id) {
            self.claimed_after = Some(mesh.now - self.ordered_at);
        }
        if self.final_after.is_none() && mesh.is_final(self.payer, id) {
            self.final_after = Some(mesh.now - self.ordered_at);
        }
    }
}

fn print_times(name: &str, times: Vec<Option<Duration>>) {
    let mut known = Vec::from_iter(times.iter().flatten());
    known.sort();
    let [median, p99] = [50, 99].map(|percent| match known.get(times.len() * percent / 100) {
        Some(time) => format!("{:.1} s", time.as_secs_f64()),
        None => "never".into(),
    });
    println!("{name}: {} of {}, median {median}, p99 {p99}", known.len(), times.len());
}

#[test]
#[ignore = "a measurement"]
fn one_gateway_serves_its_villages() {
    let mut catchment = Catchment::new(Settings::from_environment());
    catchment.idle(150);
    let idle = catchment.idle(IDLE_SECONDS);
    let (payments, busy) = catchment.trade();

    let busy_seconds = (catchment.settings.seconds + TAIL_SECONDS) as f64;
    println!("{:16}{:10}{:>10}{:>20}", "", "", "idle B/s", "more B a payment");
    for ((place, purpose), bytes) in busy {
        let idle_rate = idle.get(&(place, purpose)).copied().unwrap_or(0) as f64 / IDLE_SECONDS as f64;
        let each = (bytes as f64 - idle_rate * busy_seconds) / payments.len() as f64;
        println!("{place:16}{purpose:10}{idle_rate:10.0}{each:20.0}");
    }
    for (name, is_full) in [("final on a light payer", false), ("final on a full payer", true)] {
        let theirs = payments.iter().filter(|payment| catchment.full_nodes.contains(&payment.payer) == is_full);
        print_times(name, theirs.map(|payment| payment.final_after).collect());
    }
    print_times("claimed", payments.iter().map(|payment| payment.claimed_after).collect());
}
