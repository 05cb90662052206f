//! Runs a ledger as a process: an ordinary node, and a thread that carries requests between it and the database.

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use kestrel_lattice::BlockId;
use kestrel_node::api::Site;
use kestrel_node::{Handle, Node, Options, SettlementReport, Stopped};
use tokio::sync::Notify;

use crate::notary::net::client::Client;
use crate::signatures::find_signature;
use crate::{Database, Request, RosterFile, Settings, Settlement, State, check_log};

/// A ledger that waits for a witness says so again after this long.
const REMIND_EVERY: Duration = Duration::from_secs(600);
/// The next interval's work waits at most this long for the notaries' answers.
const AWAIT_BALLOT: Duration = Duration::from_secs(1);
const OUTDATED_ROSTER: &str = "the roster's file is older than the roster in force, so it is ignored. If it was meant to \
    replace that, check the agency's clock, and run `kestrel appoint-notaries` again";

/// Serves until SIGTERM, Ctrl-C or a failure of the disk. The key that `options` names is the ledger's.
pub fn run(
    options: &Options,
    mut database: Box<dyn Database + Send>,
    settings: Settings,
    roster_file: RosterFile,
    site: impl FnOnce(Handle) -> Site,
) -> Result<(), kestrel_node::Error> {
    let node = Node::start_if(options, |device| {
        check_log(&mut *database, device.lattice()).map_err(|error| error.to_string())
    })?;
    let start = |settings| {
        Settlement::new(
            &options.network,
            options.identity.key.clone(),
            roster_file.rosters.clone(),
            settings,
            Duration::ZERO,
        )
    };
    let settlement = Shared(Arc::new(Mutex::new(start(Settings { listen: Duration::MAX, ..settings }))));
    let site = site(node.handle()).merge(crate::api::site(node.handle(), settlement.clone()));
    let wake_notaries = Arc::new(Notify::new());
    let mut driver = Driver {
        handle: node.handle(),
        database,
        settlement: settlement.clone(),
        started: Instant::now(),
        wake_notaries: wake_notaries.clone(),
        complaint: None,
    };

    // The device gets all that the database has before it answers any client. Only then can witnesses be heard.
    while driver.step().unwrap_or(false) {}
    *settlement.lock() = start(settings);
    let started = Instant::now();
    driver.started = started;
    // Nobody waits for this thread: it may be waiting for a database, and a crash at any step is harmless.
    let database_thread = std::thread::Builder::new().name("database".into()).spawn(move || driver.settle())?;
    let client = Client {
        settlement,
        started,
        network: options.network.clone(),
        identity: options.identity.clone(),
        local_ip: options.listen.ip(),
        roster_file,
        wake: wake_notaries,
        database_thread: database_thread.thread().clone(),
    };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    std::thread::Builder::new().name("notaries".into()).spawn(move || runtime.block_on(client.run()))?;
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
    wake_notaries: Arc<Notify>,
    /// The last error logged, so that a long outage takes one line.
    complaint: Option<String>,
}

impl Driver {
    fn settle(mut self) -> Result<(), Stopped> {
        let (mut logged, mut logged_at) = ((State::Restoring, None), Instant::now());
        loop {
            self.step()?;
            let mut settlement = self.settlement.lock();
            let mut warning = witness_warning(&settlement.report());
            if warning.is_none() && settlement.notaries().has_outdated_file() {
                warning = Some(OUTDATED_ROSTER.into());
            }
            let (news, due) = ((settlement.state(), warning), settlement.due());
            drop(settlement);
            // With a second process at work, there is a little to restore every second.
            let is_reminder_due = news.1.is_some() && logged_at.elapsed() >= REMIND_EVERY;
            if news.0 != State::Restoring && (news != logged || is_reminder_due) {
                log(news.0, news.1.as_deref());
                (logged, logged_at) = (news, Instant::now());
            }
            std::thread::park_timeout(due.saturating_sub(self.started.elapsed()));
            self.await_ballot();
        }
    }

    /// Each answer of a notary needs the settlement. If an interval's work holds that for longer than an interval, as
    /// beside a cheat's many waiting sends, a ballot would otherwise take one interval's work for each answer.
    fn await_ballot(&self) {
        let is_open = || {
            let mut settlement = self.settlement.lock();
            settlement.state() == State::Signing && settlement.notaries().has_open_ballot()
        };
        let began = Instant::now();
        while began.elapsed() < AWAIT_BALLOT && is_open() {
            std::thread::park_timeout(AWAIT_BALLOT / 20);
        }
    }

    fn next_request(&self) -> Result<Option<Request>, Stopped> {
        let now = self.started.elapsed();
        if let Some(request) = self.settlement.lock().work_for_notaries(now) {
            return Ok(Some(request));
        }
        let (shared, wake_notaries) = (self.settlement.clone(), self.wake_notaries.clone());
        self.handle.blocking_with(move |device| {
            let mut settlement = shared.lock();
            settlement.hear(device.linked_gateways());
            settlement.hear_rosters(device.take_kept_rosters());
            // After a flat battery the calendar is behind the last root.
            let minute = kestrel_node::api::minute().max(device.state_root().map_or(0, |root| root.minute));
            settlement.hear_closing_orders(device.take_closing_orders(), minute);
            // An agency that is out of reach may have lengthened the programme, and a recall can wait until it is heard.
            let cashing_out_ends = if device.knows_withheld_orders() { device.end_of_cashing_out() } else { None };
            settlement.hear_end_of_cashing_out(cashing_out_ends);
            settlement.hear_write_off(device.known_write_off());
            settlement.set_storage_full(device.is_storage_full());
            settlement.set_feed_congested(device.is_feed_congested());
            settlement.set_questions(device.questions_about_heads());
            let request = settlement.prepare(device.lattice(), now, device.is_admitting());
            device.set_settlement(settlement.report());
            wake_notaries.notify_one();
            request
        })
    }

    /// Runs one request, if one is due, and tells whether more checkpoints count than before.
    fn step(&mut self) -> Result<bool, Stopped> {
        let Some(request) = self.next_request()? else { return Ok(false) };
        let (response, shared) = (request.run(&mut *self.database), self.settlement.clone());
        let (released, advanced, wanted) = self.handle.blocking_with(move |device| {
            let before = device.lattice().last_checkpoint().0;
            let released = device.admit(|lattice| shared.lock().release(lattice, response));
            device.set_settlement(shared.lock().report());
            (released, device.lattice().last_checkpoint().0 > before, device.take_wanted_signature())
        })?;
        self.wake_notaries.notify_one();
        // The notaries may have finished while this request was away.
        if self.settlement.lock().notaries().has_work_for_database() {
            std::thread::current().unpark();
        }
        let complaint = released.err().map(|error| error.to_string());
        if let Some(news) = complaint.as_ref().filter(|_| complaint != self.complaint) {
            tracing::error!("{news}");
        }
        self.complaint = complaint;
        if let Some((id, number)) = wanted {
            self.supply_signature(id, number)?;
        }
        Ok(advanced)
    }

    /// A gateway brings settled blocks back without their signatures, and the log cannot add one later.
    fn supply_signature(&mut self, id: BlockId, number: u64) -> Result<(), Stopped> {
        let Some(proof) = find_signature(&mut *self.database, &id, number) else { return Ok(()) };
        self.handle.blocking_with(move |device| device.add_late_signature(id, Arc::unwrap_or_clone(proof)))
    }
}

fn witness_warning(report: &SettlementReport) -> Option<String> {
    let absent = Vec::from_iter(report.absent_notaries().map(|notary| notary.host.as_str())).join(", ");
    if !report.awaited_gateways.is_empty() {
        let awaited = Vec::from_iter(report.awaited_gateways.iter().map(ToString::to_string)).join(", ");
        Some(format!(
            "signing nothing until these gateways have been heard: {awaited}. If one is gone for good, \
             `kestrel settlement overrule` gives it up"
        ))
    } else if !report.is_caught_up {
        None
    } else if report.awaits_any_gateway {
        Some(
            "signing nothing until a certified gateway that holds a checkpoint has been heard, since this database began \
             empty. If none is left, or the network is new, run `kestrel settlement overrule`"
                .into(),
        )
    } else if report.awaits_notaries() && absent.is_empty() {
        Some("signing nothing until the notaries say how far the ledger had got: see `kestrel settlement show`".into())
    } else if report.awaits_notaries() {
        Some(format!("signing nothing until more notaries answer; these do not: {absent}"))
    } else if !absent.is_empty() {
        Some(format!("these notaries do not answer: {absent}"))
    } else {
        None
    }
}

fn log(state: State, witness_warning: Option<&str>) {
    if let (State::Listening | State::Signing, Some(warning)) = (state, witness_warning) {
        tracing::warn!("{warning}");
    }
    match state {
        State::Equivocation(number) => {
            tracing::error!(number, "ALARM: two checkpoints have one number; signing no more")
        }
        State::Replaced => tracing::error!("the agency has named another ledger key; signing no more"),
        State::Behind => tracing::warn!("shown checkpoints that the database lacks; signing none until it has them"),
        state => tracing::info!("settlement is {}", state.name()),
    }
}
