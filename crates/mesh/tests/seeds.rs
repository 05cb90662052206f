//! One seed draws a small catchment, its liars, its trade and its faults. Then the faults end and the liars stay. Every wallet
//! with an honest path must be answered, every watch must work, and in the end no device may hold anything.
//!
//! `MESH_SEEDS=FIRST,COUNT` sweeps other seeds.

use std::collections::BTreeSet;
use std::time::Duration;

use kestrel_mesh::{Kind, Role, Tier};
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::sim::maps::{GATEWAY, LEDGER, Map};
use crate::sim::{Conduct, LEAF_BYTES, Radio, Sim};

const KINDS: [Kind; 5] = [Kind::Watch, Kind::Head, Kind::Check, Kind::Payee, Kind::Page];

struct Run {
    sim: Sim,
    map: Map,
    wallets: Vec<usize>,
}

impl Run {
    fn new(seed: u64) -> Self {
        let map = Map::new(seed, 60, 15, 34);
        let (mut sim, mut wallets) = (Sim::switched_off(seed, &map.kinds), map.wallets());
        sim.free_cores = Some(1);
        for _ in 0..seed % 4 {
            let liar = wallets.swap_remove(sim.rng.random_range(0..wallets.len()));
            let shuns = Conduct::Shuns(wallets[0]);
            let conducts = [Conduct::Silent, Conduct::Mute, Conduct::BlackHole, Conduct::Flaps, Conduct::Forges, shuns];
            let more = [Conduct::PassesOnlyHeld, Conduct::GivesNoCredit];
            sim[liar].conduct = *[&conducts[..], &more].concat().choose(&mut sim.rng).expect("there are some");
        }
        sim[wallets[1]].calendar_lag = Duration::from_secs(3600);
        map.start_all(&mut sim, Duration::from_secs(seed % 20), !seed.is_multiple_of(3));
        Self { sim, map, wallets }
    }

    fn do_something(&mut self) {
        let sim = &mut self.sim;
        let wallet = *self.wallets.choose(&mut sim.rng).expect("there are some");
        let phone = sim.rng.random_range(GATEWAY..sim.devices.len());
        match sim.rng.random_range(0..20) {
            0 | 1 => self.restart(phone),
            2 | 3 => {
                sim.neighbours(wallet).into_iter().for_each(|other| sim.lose(wallet, other));
                sim.call(wallet, |mesh, _| mesh.set_moving(true));
                let village = self.map.villages.choose(&mut sim.rng).expect("there are some");
                let near = Vec::from_iter(village.choose_multiple(&mut sim.rng, 3).filter(|other| **other != wallet));
                near.into_iter().for_each(|other| sim.connect(wallet, *other, Radio::VILLAGE));
            }
            4 if sim[GATEWAY].role == Role::Node(Tier::Ledger) && sim.neighbours(GATEWAY).contains(&LEDGER) => {
                sim.lose(LEDGER, GATEWAY);
                sim.set_role(GATEWAY, Role::Node(Tier::Certified));
            }
            4 | 5 => self.restore_uplink(),
            6..10 => sim.change_account(wallet),
            _ => {
                let kind = *KINDS.choose(&mut sim.rng).expect("there are some");
                let needs = if kind == Kind::Watch {
                    Tier::Certified
                } else {
                    *[Tier::Full, Tier::Certified, Tier::Ledger].choose(&mut sim.rng).expect("there are some")
                };
                let answer_bytes = sim.rng.random_range(100..if kind == Kind::Page { 20_000 } else { LEAF_BYTES });
                sim.ask_for(wallet, kind, needs, 200, answer_bytes);
            }
        }
    }

    fn restart(&mut self, phone: usize) {
        self.sim.cut_power(phone);
        let pause = self.sim.rng.random_range(0..4);
        self.sim.wait(pause);
        self.map.start(&mut self.sim, phone);
        if self.wallets.contains(&phone) {
            self.sim.ask_as_at_start(phone, true);
        }
    }

    fn restore_uplink(&mut self) {
        self.sim.connect(LEDGER, GATEWAY, Radio::UPLINK);
        self.sim.set_role(GATEWAY, Role::Node(Tier::Ledger));
    }

    /// The wallets that honest devices join to the gateway.
    fn joined(&self) -> Vec<usize> {
        let (mut joined, mut next) = (BTreeSet::new(), vec![GATEWAY]);
        while let Some(device) = next.pop() {
            if self.sim[device].conduct == Conduct::Honest && joined.insert(device) {
                next.extend(self.sim.neighbours(device));
            }
        }
        self.wallets.iter().copied().filter(|wallet| joined.contains(wallet)).collect()
    }
}

/// Says how long after the last fault all were answered.
fn run(seed: u64) -> Duration {
    let mut run = Run::new(seed);
    for _ in 0..150 {
        run.do_something();
        let pause = Duration::from_millis(run.sim.rng.random_range(0..1500));
        run.sim.run_until(run.sim.now + pause);
    }
    run.restore_uplink();
    run.sim.wait(9);
    let (joined, mut sim) = (run.joined(), run.sim);
    let took = sim.within(291, |sim| joined.iter().all(|wallet| sim.is_answered(*wallet)));

    // A liar that has brought a watch's first answer can withhold the next. Only the wallet can see that, from renewals.
    if seed.is_multiple_of(4) {
        for wallet in &joined {
            (0..sim.devices.len()).for_each(|node| sim[node].server.set_version(*wallet, 199));
            sim.change_account(*wallet);
        }
        sim.within(60, |sim| joined.iter().all(|wallet| sim.asked(*wallet, Kind::Watch).version == 200));
    }
    for device in 0..sim.devices.len() {
        sim[device].questions.clear();
        sim.call(device, |mesh, now| KINDS.into_iter().for_each(|kind| mesh.withdraw(now, kind)));
    }
    let is_empty = |sim: &Sim, device| sim[device].conduct != Conduct::Honest || sim.mesh(device).usage().asks == 0;
    sim.within(1700, |sim| {
        sim.wait(20);
        (0..sim.devices.len()).all(|device| is_empty(sim, device))
    });
    took + Duration::from_secs(9)
}

#[test]
fn all_are_answered_whatever_a_seed_draws() {
    let sweep = std::env::var("MESH_SEEDS").unwrap_or("0,32".into());
    let (first, count) = sweep.split_once(',').expect("MESH_SEEDS is FIRST,COUNT");
    let (first, count): (u64, u64) = (first.parse().unwrap(), count.parse().unwrap());
    let mut failed = Vec::new();
    for seed in first..first + count {
        match std::panic::catch_unwind(|| run(seed)) {
            Ok(took) => println!("seed {seed}: all answered {took:?} after the last fault"),
            Err(_) => failed.push(seed),
        }
    }
    assert!(failed.is_empty(), "these seeds failed: {failed:?}");
}

#[test]
fn a_seed_gives_the_same_run_each_time() {
    let bytes = || {
        let mut run = Run::new(3);
        for _ in 0..30 {
            run.do_something();
            run.sim.wait(1);
        }
        Vec::from_iter(run.sim.devices.iter().map(|device| device.sent_bytes))
    };
    assert_eq!(bytes(), bytes());
}
