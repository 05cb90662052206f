//! Everything that there is, and the queue of what happens next.

use std::collections::BTreeMap;
use std::time::Duration;

use kestrel_lattice::fixture::{Fixture, mint, send};
use kestrel_lattice::{Block, BlockId, Body, StoredProof};
use kestrel_wallet::Identity;

use crate::cheat::Cheat;
use crate::check::Oracle;
use crate::database::Replicas;
use crate::host::Host;
use crate::liars::Liar;
use crate::light::Overheard;
use crate::net::Edge;
use crate::plan::Plan;
use crate::random::Random;
use crate::{Checked, Coverage, Event, Violation};

type Task = Box<dyn FnOnce(&mut World) -> Checked>;

/// What each account starts with, unless its owner is poor.
pub const GRANT: u64 = 1000;

pub struct World {
    pub random: Random,
    pub plan: Plan,
    pub fixture: Fixture,
    pub now: Duration,
    pub is_healed: bool,
    /// What was still undone when the time to settle ran out. The run has then failed, and goes on only to say how badly.
    pub overdue: Option<Violation>,
    pub hosts: Vec<Host>,
    pub edges: Vec<Edge>,
    /// The cheats, and then their accomplices.
    pub cheats: Vec<Cheat>,
    pub replicas: Replicas,
    /// The hosts without whose disks the ledger could not find out that its database has gone back in time.
    pub last_copies: Vec<usize>,
    pub overheard: Overheard,
    pub oracle: Oracle,
    pub coverage: Coverage,
    pub fingerprint: blake3::Hasher,
    pub is_traced: bool,
    events: BTreeMap<(Duration, u64), Task>,
    serial: u64,
}

impl World {
    pub fn new(seed: u64, is_traced: bool) -> Self {
        let ((plan, mut random), fixture) = (Plan::of(seed), Fixture::new(seed));
        let resident = |number| Identity { key: fixture.key(number), enrolment: Some(fixture.enrolment(number)) };
        let host = |index: usize| {
            let (role, identity) = match index {
                _ if plan.agency_node == Some(index) => ("agency", resident(0)),
                _ if index < plan.gateways => ("gateway", resident(1 + index as u64)),
                _ if plan.is_light(index) => ("light", resident(1 + index as u64)),
                _ if index < plan.wallets => ("phone", resident(1 + index as u64)),
                _ if index < plan.honest() => ("ledger", Identity { key: fixture.ledger.clone(), enrolment: None }),
                _ if plan.is_forger(index) => ("forger", resident(1 + index as u64)),
                _ => ("liar", resident(1 + index as u64)),
            };
            let is_poor = index < plan.wallets && random.percent(plan.poverty) && role != "agency";
            let mut host = Host::new(format!("{role}{index}"), identity, is_poor, &mut random);
            if plan.config.offer_day_after < kestrel_sync::Config::DEFAULT.offer_day_after {
                // A send is dated by the day only if both calendars show that day. It ends in a minute or two.
                host.calendar = u64::from(kestrel_lattice::Day(20_833).minute_in_send()) - host.calendar % 2;
                // Before that its payer must have paid in two different minutes.
                host.calendar_lag = 60;
            }
            host
        };
        let cheat = |index| Cheat::new(resident(if index == 0 && plan.agency_cheats { 0 } else { 100 + index }));
        Self {
            hosts: (0..plan.hosts()).map(host).collect(),
            edges: plan.edges.iter().map(|ends| Edge::new(*ends, &mut random)).collect(),
            cheats: (0..(plan.cheats + plan.accomplices) as u64).map(cheat).collect(),
            replicas: Replicas::new(&fixture.network, plan.is_mirrored),
            now: Duration::ZERO,
            is_healed: false,
            overdue: None,
            last_copies: Vec::new(),
            overheard: Overheard::default(),
            oracle: Oracle::default(),
            coverage: Coverage::default(),
            fingerprint: blake3::Hasher::new(),
            events: BTreeMap::new(),
            serial: 0,
            is_traced,
            random,
            plan,
            fixture,
        }
    }

    pub fn run(&mut self) -> Checked {
        trace!(self, "{:?}", self.plan);
        self.hosts.iter().for_each(|host| trace!(self, "{} is {:?}", host.name, host.address));
        self.cheats.iter().for_each(|cheat| trace!(self, "a cheat is {:?}", cheat.address));
        self.hand_out_money();
        for host in 0..self.hosts.len() {
            let delay = self.random.millis(0..=500);
            self.after(delay, move |world| world.start(host));
        }
        (0..self.edges.len()).for_each(|edge| self.keep_dialling(edge));
        self.scatter(self.plan.bursts, Self::burst);
        self.scatter(self.plan.cheatings, Self::cheat);
        self.scatter(self.plan.attacks, Self::attack);
        self.scatter(self.plan.has_long_branch.into(), Self::long_branch);
        self.scatter(self.plan.faults, Self::fault);
        self.scatter(if self.plan.has_forger { 4 } else { 0 }, Self::forge);
        self.scatter(self.plan.replays, Self::replay_evidence);
        self.scatter(self.plan.has_flood.into(), Self::flood);
        self.scatter(self.plan.movements, Self::movement);
        self.scatter(self.plan.returns, Self::return_elsewhere);
        self.scatter(self.plan.key_rotations, Self::rotate_ledger_key);
        self.scatter(self.plan.calendar_faults, Self::set_calendar_back);
        self.scatter(self.plan.shortages, Self::shorten_disk);
        self.scatter(self.plan.closings, Self::order_closing);
        self.scatter(if self.plan.agency_node.is_some() { 20 } else { 0 }, Self::compensate);
        if self.plan.withholds_receipts {
            self.after(Duration::from_secs(3), Self::part_full_nodes);
        }
        if let Some(scene) = self.plan.scene {
            self.stage(scene);
        }
        if self.plan.has_roll_ups {
            self.stage_roll_ups();
        }
        self.after(self.plan.fault_phase, Self::heal);
        self.watch_reach()?;
        while let Some(((at, _), event)) = self.events.pop_first() {
            self.now = at;
            event(self)?;
        }
        Ok(())
    }

    pub fn after(&mut self, delay: Duration, event: impl FnOnce(&mut Self) -> Checked + 'static) {
        let key = (self.now + delay, self.serial());
        self.events.insert(key, Box::new(event));
    }

    /// A number that has not been given out before.
    pub fn serial(&mut self) -> u64 {
        self.serial += 1;
        self.serial
    }

    pub fn end(&mut self) {
        self.events.clear();
    }

    fn scatter(&mut self, count: u64, event: fn(&mut Self) -> Checked) {
        for _ in 0..count {
            let delay = self.random.millis(1000..=self.plan.fault_phase.as_millis() as u64 - 1);
            self.after(delay, event);
        }
    }

    /// The history before the fault phase: the agency pays everybody. At least two full nodes have it.
    fn hand_out_money(&mut self) {
        let wallets = self.hosts[..self.plan.wallets].iter().map(|host| host.identity.clone());
        let agency = Identity { key: self.fixture.key(0), enrolment: Some(self.fixture.enrolment(0)) };
        let cheats = self.cheats.iter().skip(self.plan.agency_cheats.into()).map(|cheat| cheat.identity.clone());
        let residents: Vec<Identity> = wallets.chain(cheats).collect();
        let reserve = if self.plan.agency_node.is_some() { 1000 } else { 1 };

        let mut history = Vec::new();
        let mut sign = |world: &mut Self, owner: &Identity, block: Block| -> BlockId {
            let id = world.oracle.register(&world.fixture.network, &block);
            history.push((id, block, (id.seq > 0).then(|| StoredProof::Signed(owner.key.sign_block(&id)))));
            id
        };
        let open = |owner: &Identity| Block::open(owner.enrolment.clone().expect("a resident is enrolled"));
        let mut head = sign(self, &agency, open(&agency));
        head = sign(self, &agency, Block::after(&head, mint(GRANT * (reserve + residents.len() as u64))));
        for (index, resident) in residents.iter().enumerate().filter(|(_, it)| it.address() != agency.address()) {
            let is_poor = index < self.plan.wallets && self.hosts[index].is_poor;
            let grant = if is_poor { self.random.within(1..=20) } else { GRANT };
            let opened = sign(self, resident, open(resident));
            head = sign(self, &agency, Block::after(&head, send(opened.account, grant)));
            self.oracle.first_grants.push(head);
            if !self.plan.new_keys.contains(&index) {
                sign(self, resident, Block::after(&opened, Body::Receive { source: head }));
            }
        }
        for hostile in &self.hosts[self.plan.honest()..] {
            self.oracle.register(&self.fixture.network, &open(&hostile.identity));
        }
        let witness = 1 + self.random.below(self.plan.honest() - 1);
        let witness = if self.plan.is_light(witness) { self.plan.wallets } else { witness };
        let mut bare_keys = Vec::new();
        for (index, host) in self.hosts.iter_mut().enumerate() {
            if self.plan.new_keys.contains(&index) || self.plan.liar(index) == Some(Liar::Relay) {
                host.declare_new_key(&self.fixture.network);
            } else if index == 0 || index == witness || self.random.percent(80) {
                match self.plan.is_light(index) {
                    true => host.provision_light(&self.fixture.network, &history),
                    false => host.provision(&self.fixture.network, &history),
                }
            } else {
                // It starts empty, and so has forgotten what was signed in its name.
                host.forgotten.extend(history.iter().map(|(id, ..)| id.hash));
                bare_keys.push(index);
            }
        }
        for host in bare_keys {
            self.note_empty_disk(host);
            // Every host has started by then, and no fault has struck.
            if host < self.plan.wallets && self.random.percent(50) {
                self.after(Duration::from_millis(600), move |world| {
                    world.coverage.note(Event::BareKeyOverruled);
                    world.overrule(host);
                    Ok(())
                });
            }
        }
        for cheat in &mut self.cheats {
            cheat.remember(history.iter().map(|(id, ..)| *id));
        }
    }
}
