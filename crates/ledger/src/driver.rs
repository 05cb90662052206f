//! Runs a ledger as a process: an ordinary node, and a thread that carries requests between it and the database.

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use kestrel_node::api::Site;
use kestrel_node::{Handle, Node, Options, Stopped};

use crate::{Database, Settings, Settlement, State};

/// Serves until SIGTERM, Ctrl-C or a failure of the disk. The key that `options` names is the ledger's.
pub fn run(
    options: &Options,
    database: Box<dyn Database + Send>,
    settings: Settings,
    site: impl FnOnce(Handle) -> Site,
) -> Result<(), kestrel_node::Error> {
    let node = Node::start(options)?;
    let start = |settings| Settlement::new(options.identity.key.clone(), settings, Duration::ZERO);
    let settlement = Shared(Arc::new(Mutex::new(start(Settings { listen: Duration::MAX, ..settings }))));
    let site = site(node.handle()).merge(crate::api::site(node.handle(), settlement.clone()));
    let mut driver = Driver { handle: node.handle(), database, settlement, started: Instant::now(), complaint: None };

    // The device gets all that the database has before it answers any client. Only then can gateways be heard.
    while driver.step().unwrap_or(false) {}
    (*driver.settlement.lock(), driver.started) = (start(settings), Instant::now());
    // Nobody waits for this thread: it may be waiting for a database, and a crash at any step is harmless.
    std::thread::Builder::new().name("database".into()).spawn(move || driver.settle())?;
    node.run(site)
}

/// The settlement, which the driver and the API's handlers both reach.
#[derive(Clone)]
pub(crate) struct Shared(Arc<Mutex<Settlement>>);

impl Shared {
    pub fn lock(&self) -> MutexGuard<'_, Settlement> {
        self.0.lock().expect("a panic during settlement ends the process")
    }
}

struct Driver {
    handle: Handle,
    database: Box<dyn Database + Send>,
    settlement: Shared,
    started: Instant,
    /// The last error logged, so that a long outage takes one line.
    complaint: Option<String>,
}

impl Driver {
    fn settle(mut self) -> Result<(), Stopped> {
        let mut logged = State::Restoring;
        loop {
            self.step()?;
            let settlement = self.settlement.lock();
            let (state, due) = (settlement.state(), settlement.due());
            drop(settlement);
            // With a second process at work, there is a little to restore every second.
            if state != State::Restoring && state != std::mem::replace(&mut logged, state) {
                log(state);
            }
            std::thread::sleep(due.saturating_sub(self.started.elapsed()));
        }
    }

    /// Runs one request, if one is due, and tells whether more checkpoints count than before.
    fn step(&mut self) -> Result<bool, Stopped> {
        let (now, shared) = (self.started.elapsed(), self.settlement.clone());
        let request = self.handle.blocking_with(move |device| {
            let mut settlement = shared.lock();
            settlement.hear(device.peer_checkpoints());
            let request = settlement.prepare(device.lattice(), now, device.is_admitting());
            device.set_settlement(settlement.report());
            request
        })?;
        let Some(request) = request else { return Ok(false) };
        let (response, shared) = (request.run(&mut *self.database), self.settlement.clone());
        let (released, advanced) = self.handle.blocking_with(move |device| {
            let before = device.lattice().last_checkpoint().0;
            let released = device.admit(|lattice| shared.lock().release(lattice, response));
            (released, device.lattice().last_checkpoint().0 > before)
        })?;
        let complaint = released.err().map(|error| error.to_string());
        if let Some(news) = complaint.as_ref().filter(|_| complaint != self.complaint) {
            tracing::error!("{news}");
        }
        self.complaint = complaint;
        Ok(advanced)
    }
}

fn log(state: State) {
    match state {
        State::Equivocation(number) => {
            tracing::error!(number, "ALARM: two checkpoints have one number; signing no more")
        }
        State::Replaced => tracing::error!("the agency has named another ledger key; signing no more"),
        State::Behind => tracing::warn!("shown checkpoints that the database lacks; signing none until it has them"),
        state => tracing::info!("settlement is {}", state.name()),
    }
}
