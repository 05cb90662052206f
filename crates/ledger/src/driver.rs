//! Runs a ledger as a process: an ordinary node, and a thread that carries requests between it and the database.

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use kestrel_lattice::Address;
use kestrel_node::api::Site;
use kestrel_node::{Handle, Node, Options, Stopped};

use crate::{Database, Settings, Settlement, State, check_log};

/// A ledger that waits for a gateway says so again after this long.
const REMIND_EVERY: Duration = Duration::from_secs(600);

/// Serves until SIGTERM, Ctrl-C or a failure of the disk. The key that `options` names is the ledger's.
pub fn run(
    options: &Options,
    mut database: Box<dyn Database + Send>,
    settings: Settings,
    site: impl FnOnce(Handle) -> Site,
) -> Result<(), kestrel_node::Error> {
    let node = Node::start_if(options, |device| {
        check_log(&mut *database, device.lattice()).map_err(|error| error.to_string())
    })?;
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
        let (mut logged, mut logged_at) = ((State::Restoring, Vec::new()), Instant::now());
        loop {
            self.step()?;
            let settlement = self.settlement.lock();
            let (news, due) = ((settlement.state(), settlement.awaited_gateways()), settlement.due());
            drop(settlement);
            // With a second process at work, there is a little to restore every second.
            let is_reminder_due = news.0 == State::Listening && logged_at.elapsed() >= REMIND_EVERY;
            if news.0 != State::Restoring && (news != logged || is_reminder_due) {
                log(news.0, &news.1);
                (logged, logged_at) = (news, Instant::now());
            }
            std::thread::sleep(due.saturating_sub(self.started.elapsed()));
        }
    }

    /// Runs one request, if one is due, and tells whether more checkpoints count than before.
    fn step(&mut self) -> Result<bool, Stopped> {
        let (now, shared) = (self.started.elapsed(), self.settlement.clone());
        let request = self.handle.blocking_with(move |device| {
            let mut settlement = shared.lock();
            settlement.hear(device.linked_gateways());
            settlement.set_storage_full(device.is_storage_full());
            let request = settlement.prepare(device.lattice(), now, device.is_admitting());
            device.set_settlement(settlement.report());
            request
        })?;
        let Some(request) = request else { return Ok(false) };
        let (response, shared) = (request.run(&mut *self.database), self.settlement.clone());
        let (released, advanced) = self.handle.blocking_with(move |device| {
            let before = device.lattice().last_checkpoint().0;
            let released = device.admit(|lattice| shared.lock().release(lattice, response));
            device.set_settlement(shared.lock().report());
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

fn log(state: State, awaited: &[Address]) {
    match state {
        State::Listening if !awaited.is_empty() => tracing::warn!(
            "signing nothing until these gateways have been heard: {}. If one is gone for good, \
             `kestrel settlement overrule` gives it up",
            awaited.iter().map(Address::to_string).collect::<Vec<_>>().join(", ")
        ),
        State::Equivocation(number) => {
            tracing::error!(number, "ALARM: two checkpoints have one number; signing no more")
        }
        State::Replaced => tracing::error!("the agency has named another ledger key; signing no more"),
        State::Behind => tracing::warn!("shown checkpoints that the database lacks; signing none until it has them"),
        state => tracing::info!("settlement is {}", state.name()),
    }
}
