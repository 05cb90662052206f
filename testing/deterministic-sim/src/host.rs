//! A machine: its disk, its clocks, and the device that runs on it between one crash and the next.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kestrel_lattice::{Address, Block, BlockId, Hash, Network, NodeCertificate, PublicKey, StoredProof};
use kestrel_ledger::{DatabaseError, check_log};
use kestrel_node::{Action, Device};
use kestrel_store::{Log, MemoryDisk};
use kestrel_sync::{Peer, Timer};
use kestrel_wallet::{Identity, Order, Readiness};

use crate::check::{Backlogs, Guard, Heard, HeldDoubts, LightHistory, Memory, Observed};
use crate::ledger::Driver;
use crate::random::Random;
use crate::world::World;
use crate::{Checked, Event, Violation};

const TICK: Duration = Duration::from_millis(100);

pub struct Host {
    pub name: String,
    pub identity: Identity,
    pub key: PublicKey,
    pub address: Address,
    pub disk: MemoryDisk,
    pub guard: Guard,
    /// Old copies of the disk, each with its `lost_proofs`.
    pub backups: Vec<(MemoryDisk, BTreeSet<BlockId>)>,
    /// The archived blocks on this disk whose checkpoints a flipped bit has taken.
    pub lost_proofs: BTreeSet<BlockId>,
    pub process: Option<Process>,
    /// Blocks that its disk has been seen to hold durably.
    pub durable: BTreeSet<Hash>,
    /// Blocks that it once held durably, and that were destroyed.
    pub forgotten: BTreeSet<Hash>,
    pub memory: Memory,
    pub heard: Heard,
    pub doubts: HeldDoubts,
    /// For a light wallet, the blocks that it has signed or given a receipt for, unless a fault has destroyed them.
    pub witnessed: BTreeSet<BlockId>,
    /// For a light wallet, the verdicts that its page last showed, unless a fault has destroyed them.
    pub page: LightHistory,
    /// For a full node, the blocks that were final when its page was last shown, unless a fault has destroyed them.
    pub shown_final: Vec<BlockId>,
    /// The payments that it has called saved, unless a fault has destroyed them.
    pub shown_saved: BTreeSet<BlockId>,
    /// The same of its owner's payments, while a stand-in served her.
    pub shown_final_by_stand_in: Vec<BlockId>,
    /// What its clients have asked for.
    pub orders: Vec<Order>,
    /// Those that it has taken on, and not answered yet.
    pub unanswered: Vec<Order>,
    /// How keen its owner is to pay, and others to pay it.
    pub weights: [u64; 2],
    /// See [`crate::plan::Plan::poverty`].
    pub is_poor: bool,
    /// Until then, no state root that is sent by itself reaches it.
    pub rootless_until: Duration,
    /// Its calendar when the run began, in minutes.
    pub calendar: u64,
    /// It starts so many minutes behind that, and gains one each second.
    pub calendar_lag: u64,
    /// How far its clock goes in a hundred seconds.
    rate: u32,
}

pub struct Process {
    pub device: Device<MemoryDisk>,
    pub number: u64,
    /// The links that it believes are up, and their edges. A cheat's visit has none.
    pub links: BTreeMap<Peer, Option<usize>>,
    pub paused_until: Duration,
    /// The ledger's key, as its device knew it before its last flush.
    ledger_key: PublicKey,
    /// How many blocks were void after its last flush.
    void_blocks: u32,
    /// Its device has just learned of a new key, or dropped blocks because of one, and so starts all its links again.
    pub has_new_ledger_key: bool,
    leap: Duration,
    pub driver: Option<Driver>,
    pub observed: Observed,
    pub backlogs: Backlogs,
    started_at: Duration,
    is_flush_due: bool,
    /// Its clock is yet to leap over the time for which its wallet listens after the first answer.
    is_hasty: bool,
}

impl Host {
    pub fn new(name: String, identity: Identity, is_poor: bool, random: &mut Random) -> Self {
        Self {
            name,
            key: identity.key.public(),
            address: identity.address(),
            identity,
            disk: MemoryDisk::default(),
            guard: Guard::default(),
            backups: Vec::new(),
            lost_proofs: BTreeSet::new(),
            process: None,
            durable: BTreeSet::new(),
            forgotten: BTreeSet::new(),
            memory: Memory::default(),
            heard: Heard::default(),
            witnessed: BTreeSet::new(),
            page: LightHistory::default(),
            shown_final: Vec::new(),
            shown_saved: BTreeSet::new(),
            doubts: HeldDoubts::default(),
            shown_final_by_stand_in: Vec::new(),
            orders: Vec::new(),
            unanswered: Vec::new(),
            weights: [random.skewed(1..=30), random.skewed(1..=30)],
            is_poor,
            rootless_until: Duration::ZERO,
            calendar: 30_000_000 + random.within(0..=20 * 24 * 60),
            calendar_lag: 0,
            rate: random.within(90..=110) as u32,
        }
    }

    /// Gives its disk a history, as if it had been there.
    pub fn provision(&mut self, network: &Network, history: &[(BlockId, Block, Option<StoredProof>)]) {
        let opened = Device::open(self.disk.clone(), network, self.identity.clone(), [0; 32]);
        let mut device = opened.expect("an empty disk opens");
        device.admit(|lattice| {
            history.iter().for_each(|(id, block, proof)| _ = lattice.insert(id, block, proof.as_ref()));
            lattice.store_mut().set_caught_up(true);
        });
        device.flush(Duration::ZERO).and_then(|_| device.sync()).expect("a sound disk takes it");
        self.back_up();
    }

    pub fn back_up(&mut self) {
        self.backups.push((self.disk.copy(), self.lost_proofs.clone()));
    }

    pub fn process(&mut self) -> &mut Process {
        self.process.as_mut().expect("the host is running")
    }

    /// What its device believes the time to be.
    pub fn clock(&mut self, now: Duration) -> Duration {
        (now - self.process().started_at) * self.rate / 100 + self.process().leap
    }

    /// The same, in minutes since 1970.
    pub fn minute(&mut self, now: Duration) -> u32 {
        let lag = self.calendar_lag.saturating_sub(now.as_secs());
        (self.calendar.saturating_sub(lag) + self.clock(now).as_secs() / 60) as u32
    }
}

impl World {
    pub fn start(&mut self, host: usize) -> Checked {
        if self.hosts[host].process.is_some() {
            return Ok(());
        }
        // A ledger reads from its database which key is the ledger's now. All others know only the first.
        let network = if self.is_ledger(host) { self.replicas.database().network() } else { &self.fixture.network };
        let (network, Host { disk, identity, .. }) = (network.clone(), &self.hosts[host]);
        if !self.is_healed && self.now > Duration::from_secs(1) && self.random.percent(20) {
            disk.set_fuse(Some(self.random.within(0..=4) as u32));
        }
        let is_cut_short = Log::inspect(&mut disk.copy()).is_ok_and(|(_, mut log)| log.take_rest().is_some());
        let open = if self.plan.runs_light_wallet(host) { Device::open_light } else { Device::open };
        let mut opened = open(disk.clone(), &network, identity.clone(), self.random.bytes());
        if let Ok(device) = &mut opened {
            self.open_guard(host, device);
        }
        if self.hosts[host].disk.has_failed() {
            self.coverage.note(Event::CrashInRecovery);
            return self.crash(host);
        }
        let mut device =
            opened.map_err(|error| Violation(format!("{} cannot start: {error}", self.hosts[host].name)))?;
        if self.is_ledger(host)
            && let Err(DatabaseError::ContradictsLog(number)) = check_log(self.replicas.database(), device.lattice())
        {
            trace!(self, "{} REFUSES a log with another checkpoint {number}", self.hosts[host].name);
            self.coverage.note(Event::RefusedLog);
            self.forgets(host, |world| world.hosts[host].disk = MemoryDisk::default());
            return self.start(host);
        }
        self.coverage.note_if(is_cut_short, Event::Resumed);
        let Host { name, shown_saved, .. } = &self.hosts[host];
        let unsaved = shown_saved.iter().find(|id| device.is_saved(id) != Some(true));
        ensure!(unsaved.is_none(), "{name} has called {unsaved:?} saved, and starts without that");
        if let Some(lattice) = device.lattice_if_full() {
            self.check_proofs_at_start(host, lattice)?;
            let is_final = |id: &&BlockId| lattice.find(id).is_some_and(|at| lattice.status(at).is_final);
            let is_taken_back = |id: &&BlockId| match (device.payment(id), device.owners_wallet()) {
                (Some(judgement), _) => !judgement.is_final,
                // A full history forgets, and a client is then told to ask again (seed 44700257).
                (None, Some(stand_in)) => !self.may_have_left(stand_in, host, id),
                (None, None) => true,
            };
            // A stand-in that a new ledger key has made judge again is held to her page by `check_history`, as a light wallet is.
            let is_rejudging = device.has_stand_in() && device.network().handover().is_some();
            let mut hers = self.hosts[host].shown_final_by_stand_in.iter().filter(|_| !is_rejudging);
            let undone = self.hosts[host].shown_final.iter().find(|id| !is_final(id)).or(hers.find(is_taken_back));
            ensure!(
                undone.is_none(),
                "{} has shown {undone:?} as final, and starts without that",
                self.hosts[host].name
            );
            self.coverage.note_if(lattice.store().dropped() > 0, Event::CutLog);
            self.coverage.note_if(lattice.store().repaired() > 0, Event::RepairedFile);
            self.coverage.note_if(lattice.evicted() > 0, Event::StartFromArchive);
        }
        device.set_config(self.plan.config);
        // From now on it keeps them for the checks.
        device.take_sent_on_circuits();
        if self.plan.certified.contains(&host) {
            device.certify(self.certificate(host));
        }
        // A wallet listens for a while after each start. In so short a run that would leave it no time to pay.
        let is_hasty = self.plan.skips_listening && self.random.percent(80);
        let leap = if is_hasty { self.random.millis(10_000..=13_000) } else { Duration::ZERO };
        let blocks = device.light_wallet().map_or_else(|| device.lattice().len() as usize, |it| it.held().blocks());
        trace!(self, "{} starts with {blocks} blocks", self.hosts[host].name);
        self.coverage.note_if(self.now > Duration::from_secs(1), Event::Recovery);
        let observed = self.observe_start(host, &device);
        self.hosts[host].process = Some(Process {
            backlogs: Backlogs::default(),
            ledger_key: *device.network().ledger(),
            void_blocks: device.lattice_if_full().map_or(0, |lattice| lattice.void_blocks()),
            has_new_ledger_key: false,
            device,
            number: self.serial(),
            links: BTreeMap::new(),
            paused_until: self.now,
            leap: Duration::ZERO,
            driver: None,
            observed,
            started_at: self.now,
            is_flush_due: false,
            is_hasty,
        });
        self.leap(host, leap);
        if self.is_ledger(host) {
            self.start_settlement(host)?;
        }
        if !self.hosts[host].unanswered.is_empty() {
            self.on(host, TICK, move |world| world.retry_when_ready(host));
        }
        self.on(host, TICK, move |world| world.tick(host));
        Ok(())
    }

    /// The agency's certificate for a host. No clock in a run reaches its end.
    pub fn certificate(&self, host: usize) -> NodeCertificate {
        NodeCertificate::sign(&self.fixture.network, &self.fixture.key(0), &self.hosts[host].address, u32::MAX)
    }

    /// Moves a running host's clock forward.
    pub fn leap(&mut self, host: usize, by: Duration) {
        self.hosts[host].process().leap += by;
        if self.is_ledger(host) {
            // A ledger cannot tell a pause of a few intervals from its own work. The rest must not count.
            self.oracle.ledger_leaps += by.min(3 * self.plan.settings.interval);
        }
    }

    pub fn is_ledger(&self, host: usize) -> bool {
        (self.plan.wallets..self.plan.honest()).contains(&host)
    }

    /// Something that happens in a host's process: never if that has died, and not while it is paused.
    pub fn on(&mut self, host: usize, delay: Duration, event: impl FnOnce(&mut Self) -> Checked + 'static) {
        let Some(number) = self.hosts[host].process.as_ref().map(|process| process.number) else { return };
        self.after(delay, move |world| {
            match world.hosts[host].process.as_ref().filter(|process| process.number == number) {
                None => Ok(()),
                Some(process) if process.paused_until <= world.now => {
                    let now = world.hosts[host].clock(world.now);
                    let minute = world.hosts[host].minute(world.now);
                    world.hosts[host].process().device.set_time(now);
                    world.hosts[host].process().device.set_minute(minute);
                    event(world)
                }
                Some(process) => {
                    let event: Box<dyn FnOnce(&mut Self) -> Checked> = Box::new(event);
                    world.on(host, process.paused_until - world.now, event);
                    Ok(())
                }
            }
        });
    }

    /// Lets a few more events join the batch first, as the real loop does.
    pub fn flush_soon(&mut self, host: usize) {
        if !std::mem::replace(&mut self.hosts[host].process().is_flush_due, true) {
            let delay = self.random.millis(0..=10);
            self.on(host, delay, move |world| world.flush(host));
        }
    }

    /// If the disk's fuse blows, the host crashes there, and nothing leaves it.
    pub fn flush(&mut self, host: usize) -> Checked {
        self.note_held_before_flush(host);
        let now = self.hosts[host].clock(self.now);
        let process = self.hosts[host].process();
        process.is_flush_due = false;
        process.has_new_ledger_key = process.ledger_key != *process.device.network().ledger();
        process.ledger_key = *process.device.network().ledger();
        self.coverage.note_if(process.has_new_ledger_key, Event::FollowedLedgerKey);
        let flushed = process.device.flush(now);
        let void_blocks = process.device.lattice_if_full().map_or(0, |lattice| lattice.void_blocks());
        process.has_new_ledger_key |= std::mem::replace(&mut process.void_blocks, void_blocks) != void_blocks;
        self.coverage.note_if(process.device.is_storage_full(), Event::FullDisk);
        if self.hosts[host].disk.has_failed() {
            self.coverage.note(Event::CrashInFlush);
            return self.crash(host);
        }
        let actions = flushed.map_err(|error| Violation(format!("{} stopped: {error}", self.hosts[host].name)))?;
        let Host { unanswered, process, .. } = &mut self.hosts[host];
        unanswered.truncate(unanswered.len() - process.as_ref().map_or(0, |process| process.observed.answers.len()));
        self.check_device(host)?;
        self.check_named_without_key(host)?;
        self.check_circuits(host)?;
        self.hosts[host].doubts.note_actions(&actions);
        self.check_doubts(host)?;
        self.check_backlogs(host)?;
        self.take_jobs(host);
        actions.into_iter().try_for_each(|action| self.act(host, action))?;
        self.note_flushed(host);
        if host < self.plan.wallets && self.random.percent(self.plan.page_views) {
            self.check_page(host)?;
        }
        Ok(())
    }

    /// Each takes its own time, so they finish in any order, and after much else has happened.
    fn take_jobs(&mut self, host: usize) {
        for job in self.hosts[host].process().device.take_jobs() {
            self.coverage.note(Event::Job);
            let delay = Duration::from_millis(self.random.skewed(0..=if self.is_healed { 50 } else { 1500 }));
            self.on(host, delay, move |world| {
                world.hosts[host].doubts.has_bundle = true;
                world.hosts[host].process().device.finish(job.run());
                world.flush_soon(host);
                // Left to chance, a crash would seldom fall inside a merge.
                if !world.is_healed && host < world.plan.honest() && world.random.percent(1) {
                    world.crash_soon(host)
                } else {
                    Ok(())
                }
            });
        }
    }

    fn act(&mut self, host: usize, action: Action) -> Checked {
        match action {
            Action::Send(peer, message) => match self.plan.liar(host) {
                Some(liar) => self.send_as_liar(host, liar, peer, message),
                None if self.plan.certified_liar == Some(host) => self.send_as_certified_liar(host, peer, message),
                None => self.send(host, peer, &message),
            },
            Action::Close(peer) => self.close(host, peer),
            Action::Saved(id) => self.check_saved(host, &id),
        }
    }

    /// A wallet that holds all that its owner has signed has nothing to learn by listening. Any other gets its whole time.
    fn skip_listening(&mut self, host: usize) {
        let process = self.hosts[host].process();
        let is_listening = process.is_hasty && process.device.readiness() == Some(Readiness::Listening);
        if is_listening && self.forgotten_own_blocks(host).is_empty() {
            self.hosts[host].process().is_hasty = false;
            self.leap(host, Timer::HeadReplies.period());
            self.restart_offer_waits(host);
        }
    }

    /// The device is flushed only when it has asked to be, so that a forgotten wake-up shows as a stall.
    fn tick(&mut self, host: usize) -> Checked {
        self.on(host, TICK, move |world| world.tick(host));
        self.skip_listening(host);
        let now = self.hosts[host].clock(self.now);
        if self.hosts[host].process().device.wake_at().is_some_and(|at| at <= now) { self.flush(host) } else { Ok(()) }
    }
}
