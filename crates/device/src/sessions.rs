//! The device's part in its sessions: the jobs that it hands out, the disk, and how they bear on the gossip.

use kestrel_lattice::Lattice;
use kestrel_store::{Disk, File, Log};
use kestrel_sync::Config;
use kestrel_sync::bundle::Admission;
use kestrel_sync::session::{Context, Finished, Health, Job, Output, Sessions};
use kestrel_sync::transfer::Progress;

use super::{Device, Message};

/// The gossip has fallen behind once this much that a peer has announced is still to be fetched.
const MOST_BACKLOG: usize = 1024;

/// Finishes the large bundle that a crash left partly in the log, if it left one.
pub(super) fn resume(lattice: &mut Lattice<Log<impl File>>) {
    let Some(rest) = lattice.store_mut().take_rest() else { return };
    match Admission::resume(lattice, &rest) {
        Ok(new) => tracing::info!(new.blocks, new.checkpoints, "finished a merge that was cut short"),
        Err(error) => tracing::error!("cannot finish a merge that another version began: {error}"),
    }
    lattice.store_mut().end_parts();
}

impl<D: Disk> Device<D> {
    /// The heavy work that the last flush left, to run on other threads. The next flush runs any that is not taken.
    pub fn take_jobs(&mut self) -> Vec<Job> {
        std::mem::take(&mut self.jobs)
    }

    /// Takes the result of a job.
    pub fn finish(&mut self, finished: Finished) {
        self.sleep.has_news = true;
        let health = self.health();
        let Self { sessions, clock, config, lattice, budgets, outputs: out, failure, disk, .. } = self;
        let mut cx = Context { clock, config, lattice, budgets, health, out };
        sessions.finish(&mut cx, finished, |log, rest| {
            *failure = failure.take().or(log.sync().err());
            failure.is_none() && log.begin_parts(disk, rest).is_ok()
        });
        if !self.sessions.is_admitting() {
            self.lattice.store_mut().end_parts();
        }
    }

    /// For tests, which have few blocks and want them to take every path.
    pub fn set_config(&mut self, config: Config) {
        self.config = config;
    }

    /// Whether it has once had all that a peer had, and has no [`Device::uncounted_checkpoint`].
    pub fn is_caught_up(&self) -> bool {
        match self.light_wallet() {
            Some(light) => light.is_restored(),
            None => self.lattice.store().is_caught_up() && self.uncounted_checkpoint().is_none(),
        }
    }

    /// How far a large merge has got, if one is under way.
    pub fn merge_progress(&self) -> Option<Progress> {
        self.sessions.progress(self.clock.now()).filter(|_| self.light.is_none())
    }

    /// Whether a large bundle is partly in the lattice, so that some heads have no proof yet.
    pub fn is_admitting(&self) -> bool {
        self.sessions.is_admitting()
    }

    pub(super) fn poll_sessions(&mut self) {
        for job in self.take_jobs() {
            self.finish(job.run());
        }
        // While checkpoints flow, most of a backlog arrives with them, and never has to be fetched.
        let most = MOST_BACKLOG * if self.is_fed() { 4 } else { 1 };
        for &peer in self.neighbours.keys() {
            if self.gossip.drop_backlog(peer, most) {
                self.sessions.fall_behind(peer);
            }
            self.gossip.hold(peer, self.sessions.is_paused_by(peer));
            self.gossip.pause(peer, self.storage_full || self.sessions.is_catching_up(&self.clock, peer));
        }
        self.take_outputs();
        self.with_sessions(|sessions, cx| sessions.poll(cx));
        self.take_outputs();
    }

    pub(super) fn with_sessions(&mut self, work: impl FnOnce(&mut Sessions<D::Pieces>, &mut Context<Log<D::File>>)) {
        let (health, Self { sessions, clock, config, lattice, budgets, outputs: out, .. }) = (self.health(), self);
        work(sessions, &mut Context { clock, config, lattice, budgets, health, out });
    }

    fn health(&self) -> Health {
        let (caught_up, vouches) = (self.lattice.store().is_caught_up(), self.vouches());
        let is_behind = self.roots.newest().is_some_and(|root| root.number > self.lattice.last_checkpoint().0);
        Health { caught_up, vouches, has_room: !self.storage_full, is_fed: self.is_fed(), is_behind }
    }

    pub(super) fn take_outputs(&mut self) {
        for output in std::mem::take(&mut self.outputs) {
            match output {
                Output::Send(peer, message) => self.send(peer, Message::Session(message)),
                Output::Run(job) => self.jobs.push(job),
                Output::Started(peer) => self.gossip.drop_held(peer),
                Output::Announce(peer, at) => self.gossip.announce(at, Some(peer)),
                Output::Sync => self.sync_admitted(),
                Output::CaughtUp => self.lattice.store_mut().set_caught_up(true),
            }
        }
    }

    /// Once a large bundle is durable in the log, the copy that was kept against a crash can go.
    fn sync_admitted(&mut self) {
        if self.keep_all() {
            self.sessions.synced();
            self.lattice.store().forget_rest(&mut self.disk);
        }
    }
}
