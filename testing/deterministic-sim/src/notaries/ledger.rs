//! A ledger's process, and its links to the notaries. A process is a pure function of its inputs, so a memory image is
//! the list of those, and resuming one replays it.

use std::collections::BTreeMap;
use std::time::Duration;

use kestrel_lattice::{Checkpoint, Lattice, MemoryStore, Signature, Signed, StoredProof};
use kestrel_ledger::{
    DatabaseError, Member, NotaryAnswer, NotaryRequest, Proposer, Request, Response, Rosters, Settlement,
};

use super::disks::MemoryDatabase;
use super::mesh::Mesh;
use super::{NOTARIES, World, index_of, member};
use crate::{Checked, Violation};

const TICK: Duration = Duration::from_millis(100);

pub struct Machine {
    pub database: usize,
    pub roster_file: Rosters,
    pub process: Option<Process>,
    /// By notary.
    pub cut_off_until: [Duration; NOTARIES],
}

pub struct Process {
    pub number: u64,
    pub lattice: Lattice<MemoryStore>,
    pub settlement: Settlement,
    pub paused_until: Duration,
    /// When it started or was resumed.
    pub since: Duration,
    /// What its clock read then.
    clock_then: Duration,
    first_roster: Rosters,
    inputs: Vec<(Duration, Input)>,
    /// For each question that it has been asked, how many checkpoints had been committed by then.
    pub questions: Vec<usize>,
    /// How many of its blocks each gateway has brought.
    brought: Vec<usize>,
    /// For each notary, the number of the link, and of the notary's process at its other end.
    links: BTreeMap<usize, (u64, u64)>,
    is_database_busy: bool,
}

/// A running machine at one moment.
#[derive(Clone)]
pub struct Image {
    pub database: MemoryDatabase,
    pub roster_file: Rosters,
    first_roster: Rosters,
    inputs: Vec<(Duration, Input)>,
}

#[derive(Clone)]
enum Input {
    Block { gateway: usize },
    Checkpoint(Box<Checkpoint>),
    Roster(Rosters),
    LinkUp(Member),
    LinkDown(Member),
    Answer(Member, Box<NotaryAnswer>),
    Question { committed: usize },
    Prepare,
    Release(Box<Response>),
    Poll,
}

enum Output {
    Nothing,
    Request(Request),
    Released(Result<(), DatabaseError>),
    NotaryRequests(Vec<(Member, NotaryRequest)>),
}

impl Machine {
    pub fn new(database: usize, roster_file: Rosters) -> Self {
        Self { database, roster_file, process: None, cut_off_until: Default::default() }
    }
}

impl Process {
    fn proposer(&mut self) -> &mut Proposer {
        self.settlement.notaries()
    }

    fn apply(&mut self, mesh: &Mesh, clock: Duration, input: Input) -> Output {
        self.inputs.push((clock, input.clone()));
        match input {
            Input::Block { gateway } => {
                let (id, block) = &mesh.blocks[mesh.gateways[gateway].carries[self.brought[gateway]]];
                // The settlement checks no owner's signature, and real ones would take most of the run's time.
                let proof = StoredProof::Signed(Signed { signature: Signature::default(), bls: None });
                self.lattice.insert(id, block, Some(&proof));
                self.brought[gateway] += 1;
            }
            Input::Checkpoint(checkpoint) => _ = self.lattice.insert_checkpoint(&checkpoint),
            Input::Roster(roster) => self.proposer().appoint(roster),
            Input::LinkUp(member) => self.proposer().link_up(&member),
            Input::LinkDown(member) => self.proposer().link_down(&member),
            Input::Answer(member, answer) => self.proposer().hear(&member, *answer, clock),
            Input::Question { committed } => {
                self.questions.push(committed);
                self.settlement.set_questions(self.questions.len() as u64);
            }
            Input::Prepare => {
                self.lattice.update();
                return self.settlement.prepare(&self.lattice, clock, false).map_or(Output::Nothing, Output::Request);
            }
            Input::Release(response) => {
                self.lattice.update();
                return Output::Released(self.settlement.release(&mut self.lattice, *response));
            }
            Input::Poll => return Output::NotaryRequests(self.proposer().poll(clock)),
        }
        Output::Nothing
    }
}

impl World {
    /// A process starts with no block log, so its database, its gateways and its notaries must supply everything.
    pub(super) fn start_ledger(&mut self, machine: usize) {
        if self.machines[machine].process.is_none() {
            trace!(self, "ledger {machine} starts");
            self.launch(machine, self.machines[machine].roster_file.clone(), Vec::new());
        }
    }

    pub(super) fn take_image(&self, machine: usize) -> Option<Image> {
        let Machine { database, roster_file, process, .. } = &self.machines[machine];
        let process = process.as_ref().filter(|process| !process.is_database_busy)?;
        Some(Image {
            database: self.databases[*database].clone(),
            roster_file: roster_file.clone(),
            first_roster: process.first_roster.clone(),
            inputs: process.inputs.clone(),
        })
    }

    /// Its clock goes on from where it stood, and it believes that its links are up until it uses them or they time out.
    pub(super) fn resume(&mut self, machine: usize, image: Image) {
        self.launch(machine, image.first_roster, image.inputs);
        for notary in 0..NOTARIES {
            let timeout = self.random.millis(0..=10_000);
            self.in_process(machine, timeout, move |world| {
                if !world.process(machine).links.contains_key(&notary) {
                    world.apply(machine, Input::LinkDown(member(notary)));
                }
                Ok(())
            });
        }
    }

    pub(super) fn give_roster(&mut self, machine: usize) {
        self.machines[machine].roster_file = self.roster.clone();
        self.in_process(machine, Duration::ZERO, move |world| {
            world.apply(machine, Input::Roster(world.machines[machine].roster_file.clone()));
            Ok(())
        });
    }

    fn launch(&mut self, machine: usize, first_roster: Rosters, inputs: Vec<(Duration, Input)>) {
        let settlement = Settlement::new(
            &self.fixture.network,
            self.fixture.ledger.clone(),
            first_roster.clone(),
            self.settings,
            Duration::ZERO,
        );
        let mut process = Process {
            number: self.serial(),
            lattice: Lattice::new(self.fixture.network.clone(), MemoryStore::default()),
            settlement,
            paused_until: self.now,
            since: self.now,
            clock_then: inputs.last().map_or(Duration::ZERO, |(clock, _)| *clock),
            first_roster,
            inputs: Vec::new(),
            questions: Vec::new(),
            brought: vec![0; self.mesh.gateways.len()],
            links: BTreeMap::new(),
            is_database_busy: false,
        };
        for (clock, input) in inputs {
            process.apply(&self.mesh, clock, input);
        }
        self.machines[machine].process = Some(process);
        let phase = self.random.millis(0..=100);
        self.in_process(machine, phase, move |world| world.tick(machine));
    }

    fn process(&mut self, machine: usize) -> &mut Process {
        self.machines[machine].process.as_mut().expect("the ledger is running")
    }

    fn apply(&mut self, machine: usize, input: Input) -> Output {
        let process = self.machines[machine].process.as_mut().expect("the ledger is running");
        process.apply(&self.mesh, process.clock_then + (self.now - process.since), input)
    }

    /// Something that happens in the machine's present process: never if that has died, and not while it is paused.
    fn in_process(&mut self, machine: usize, delay: Duration, event: impl FnOnce(&mut Self) -> Checked + 'static) {
        let Some(number) = self.machines[machine].process.as_ref().map(|process| process.number) else { return };
        self.after(delay, move |world| {
            match world.machines[machine].process.as_ref().filter(|process| process.number == number) {
                None => Ok(()),
                Some(process) if process.paused_until <= world.now => event(world),
                Some(process) => {
                    let event: super::Task = Box::new(event);
                    world.in_process(machine, process.paused_until - world.now, event);
                    Ok(())
                }
            }
        });
    }

    fn tick(&mut self, machine: usize) -> Checked {
        self.in_process(machine, TICK, move |world| world.tick(machine));
        self.hear_gateways(machine);
        for member in Vec::from_iter(self.process(machine).proposer().members().cloned()) {
            let notary = index_of(&member);
            if let Some((_, far_end)) = self.notaries[notary].process
                && self.machines[machine].cut_off_until[notary] <= self.now
                && !self.process(machine).proposer().is_linked(&member)
            {
                let link = self.serial();
                self.process(machine).links.insert(notary, (link, far_end));
                self.apply(machine, Input::LinkUp(member));
            }
        }
        self.prepare(machine)
    }

    fn hear_gateways(&mut self, machine: usize) {
        for gateway in 0..self.mesh.gateways.len() {
            while self.mesh.gateways[gateway].cut_off_until[machine] <= self.now && self.has_block_for(machine, gateway)
            {
                self.apply(machine, Input::Block { gateway });
            }
        }
        let lattice = &self.process(machine).lattice;
        let (counted, has_pending) = (lattice.last_checkpoint().0, lattice.pending_checkpoints().next().is_some());
        if self.mesh.returns_checkpoints
            && !has_pending
            && self.random.percent(30)
            && let Some(next) = self.oracle.checkpoint(counted + 1)
        {
            self.apply(machine, Input::Checkpoint(Box::new(next.clone())));
        }
    }

    fn has_block_for(&self, machine: usize, gateway: usize) -> bool {
        let process = self.machines[machine].process.as_ref().expect("the ledger is running");
        let Some(next) = self.mesh.gateways[gateway].carries.get(process.brought[gateway]) else { return false };
        self.mesh.blocks[*next].1.prev_id().is_none_or(|prev| process.lattice.find(&prev).is_some())
    }

    fn prepare(&mut self, machine: usize) -> Checked {
        let committed = self.oracle.committed.len();
        if self.process(machine).questions.last() != Some(&committed) {
            self.apply(machine, Input::Question { committed });
        }
        if let Output::Request(request) = self.apply(machine, Input::Prepare) {
            self.process(machine).is_database_busy = true;
            let delay = self.delay() / 4;
            self.in_process(machine, delay, move |world| world.run_request(machine, request));
        }
        self.check_process(machine)?;
        self.send_requests(machine);
        Ok(())
    }

    fn run_request(&mut self, machine: usize, request: Request) -> Checked {
        let fails = !self.is_calm && self.random.percent(self.database_failure_percent);
        let database = &mut self.databases[self.machines[machine].database];
        database.failure = if fails { Some(self.random.percent(50)) } else { None };
        let before = database.entries.len();
        let response = request.run(database);
        for entry in Vec::from(&database.entries[before..]) {
            self.check_commit(machine, entry.checkpoint())?;
        }
        let delay = self.delay() / 4;
        self.in_process(machine, delay, move |world| {
            world.process(machine).is_database_busy = false;
            if let Output::Released(Err(error)) = world.apply(machine, Input::Release(Box::new(response))) {
                ensure!(matches!(error, DatabaseError::Failed(_)), "the database answered {error:?}");
            }
            world.prepare(machine)
        });
        Ok(())
    }

    fn send_requests(&mut self, machine: usize) {
        let Output::NotaryRequests(requests) = self.apply(machine, Input::Poll) else { return };
        for (member, request) in requests {
            let link = self.process(machine).links.get(&index_of(&member)).copied();
            let (sender, delay) = (self.process(machine).number, self.delay());
            // A request arrives even if its sender has died meanwhile.
            self.after(delay, move |world| {
                let answer = world.deliver(machine, index_of(&member), link.map(|(_, far_end)| far_end), request)?;
                let delay = world.delay();
                world.in_process(machine, delay, move |world| {
                    let process = world.process(machine);
                    if process.number != sender || process.links.get(&index_of(&member)).copied() != link {
                        return Ok(());
                    }
                    match answer {
                        Some(answer) => world.apply(machine, Input::Answer(member, Box::new(answer))),
                        None => world.apply(machine, Input::LinkDown(member)),
                    };
                    world.prepare(machine)
                });
                Ok(())
            });
        }
    }

    /// The notary's answer, or None if the link has broken.
    fn deliver(
        &mut self,
        machine: usize,
        notary: usize,
        far_end: Option<u64>,
        request: NotaryRequest,
    ) -> Checked<Option<NotaryAnswer>> {
        let is_cut_off = self.machines[machine].cut_off_until[notary] > self.now;
        let host = &mut self.notaries[notary];
        let Some((process, number)) = &mut host.process else { return Ok(None) };
        if is_cut_off || Some(*number) != far_end {
            return Ok(None);
        }
        let process = match &mut host.twin {
            Some(twin) if machine == 1 => twin,
            _ => process,
        };
        let answer = process.handle(self.fixture.network.ledger(), request);
        self.oracle.note_saved(notary, process.store().saved_record());
        answer.map(Some).map_err(|error| Violation(format!("notary {notary} stops: {error}")))
    }
}
