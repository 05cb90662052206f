//! Runs a ledger as a process: an ordinary node, and a thread that carries requests between it and the database.

use std::time::{Duration, Instant};

use kestrel_lattice::SecretKey;
use kestrel_node::api::Site;
use kestrel_node::{Handle, Node, Options, Stopped};

use crate::{Database, Settings, Settlement, State};

/// Serves until SIGTERM, Ctrl-C or a failure of the disk. `key` is the ledger's, as is the one that `config` names.
pub fn run(
    config: &Options,
    database: Box<dyn Database + Send>,
    settings: Settings,
    site: impl FnOnce(Handle) -> Site,
) -> Result<(), kestrel_node::Error> {
    let node = Node::start(config)?;
    let (key, site) = (config.identity.key.clone(), site(node.handle()));
    let mut driver = Driver { handle: node.handle(), database, key, started: Instant::now(), complaint: None };
    if driver.restore(settings).is_err() {
        return node.run(site);
    }
    // Nobody waits for this thread: it may be waiting for a database, and a crash at any step is harmless.
    std::thread::Builder::new().name("database".into()).spawn(move || driver.settle(settings))?;
    node.run(site)
}

struct Driver {
    handle: Handle,
    database: Box<dyn Database + Send>,
    key: SecretKey,
    started: Instant,
    /// The last error logged, so that a long outage takes one line.
    complaint: Option<String>,
}

impl Driver {
    /// Gives the device all that the database has, before it answers any client.
    fn restore(&mut self, settings: Settings) -> Result<(), Stopped> {
        let never_signs = Settings { listen: Duration::MAX, ..settings };
        let (mut settlement, mut advanced) = (Settlement::new(self.key.clone(), never_signs, Duration::ZERO), true);
        while advanced {
            (settlement, advanced) = self.step(settlement)?;
        }
        Ok(())
    }

    fn settle(mut self, settings: Settings) -> Result<(), Stopped> {
        let mut settlement = Settlement::new(self.key.clone(), settings, self.started.elapsed());
        let mut logged = settlement.state();
        loop {
            (settlement, _) = self.step(settlement)?;
            // With a second process at work, there is a little to restore every second.
            let state = Some(settlement.state()).filter(|state| *state != State::Restoring).unwrap_or(logged);
            match state {
                _ if state == std::mem::replace(&mut logged, state) => {}
                State::Equivocation(number) => {
                    tracing::error!(number, "ALARM: two checkpoints have one number; signing no more")
                }
                State::Behind => {
                    tracing::warn!("shown checkpoints that the database lacks; signing none until it has them")
                }
                state => tracing::info!("settlement is {}", state.name()),
            }
            std::thread::sleep(settlement.due().saturating_sub(self.started.elapsed()));
        }
    }

    /// Runs one request, if one is due, and tells whether more checkpoints count than before.
    fn step(&mut self, mut settlement: Settlement) -> Result<(Settlement, bool), Stopped> {
        let now = self.started.elapsed();
        let (mut settlement, request) = self.handle.blocking_with(move |device| {
            let request = settlement.prepare(device.lattice(), now, device.is_admitting());
            device.set_settlement(settlement.state());
            (settlement, request)
        })?;
        let Some(request) = request else { return Ok((settlement, false)) };
        let response = request.run(&mut *self.database);
        let (settlement, released, advanced) = self.handle.blocking_with(move |device| {
            let before = device.lattice().last_checkpoint().0;
            let released = device.admit(|lattice| settlement.release(lattice, response));
            (settlement, released, device.lattice().last_checkpoint().0 > before)
        })?;
        let complaint = released.err().map(|error| error.to_string());
        if let Some(news) = complaint.as_ref().filter(|_| complaint != self.complaint) {
            tracing::error!("{news}");
        }
        self.complaint = complaint;
        Ok((settlement, advanced))
    }
}
