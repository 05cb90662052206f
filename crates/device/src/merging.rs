//! The device's part in a merge: what it learns from one, and the jobs that it hands out.

use kestrel_lattice::Lattice;
use kestrel_store::{Disk, File, Log};
use kestrel_sync::Config;
use kestrel_sync::bundle::Admission;
use kestrel_sync::session::{Event, Finished, Health, Job};
use kestrel_sync::transfer::Progress;

use super::{Device, Message};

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
        self.merge.finish(self.clock.now(), &mut self.lattice, &mut self.gossip, finished);
        self.merge.secure(self.clock.now(), &mut self.lattice, |log, rest| {
            self.failure = self.failure.take().or(log.sync().err());
            self.failure.is_none() && log.begin_parts(&mut self.disk, rest).is_ok()
        });
        if !self.merge.is_admitting() {
            self.lattice.store_mut().end_parts();
        }
    }

    /// For tests, which have few blocks and want them to take every path.
    pub fn set_config(&mut self, config: Config) {
        self.merge.set_config(config);
    }

    /// Whether it has once had all that a peer had.
    pub fn is_caught_up(&self) -> bool {
        self.lattice.store().is_caught_up()
    }

    /// How far a large merge has got, if one is under way.
    pub fn merge_progress(&self) -> Option<Progress> {
        self.merge.progress(self.clock.now())
    }

    fn sync_merge(&mut self) {
        self.commit();
        self.sync_log();
        if !self.storage_full && self.failure.is_none() {
            self.merge.synced();
            self.lattice.store().forget_rest(&mut self.disk);
        }
    }

    /// Whether a large bundle is partly in the lattice, so that some heads have no proof yet.
    pub fn is_admitting(&self) -> bool {
        self.merge.is_admitting()
    }

    pub(super) fn keep_up(&mut self) {
        for job in self.take_jobs() {
            self.finish(job.run());
        }
        let health = Health {
            caught_up: self.lattice.store().is_caught_up(),
            vouches: self.vouches(),
            has_room: !self.storage_full,
            is_fed: self.feed.is_flowing(self.clock.now()),
        };
        for (peer, message) in self.merge.poll(self.clock.now(), &self.lattice, &mut self.gossip, health) {
            self.send(peer, Message::Session(message));
        }
        self.jobs = self.merge.take_jobs();
        for event in self.merge.take_events() {
            match event {
                Event::CaughtUp => self.lattice.store_mut().set_caught_up(true),
                Event::Compared { peer, giving, getting } if giving > 1000 || getting > 1000 => {
                    tracing::info!(link = peer.0, giving, getting, "compared blocks with a peer");
                }
                Event::Admitted(new) if new.blocks > 1000 => tracing::info!(new.blocks, new.checkpoints, "merged"),
                Event::WorthSyncing => self.sync_merge(),
                Event::Refused(error) => tracing::warn!("dropped a bundle: {error}"),
                Event::Compared { .. } | Event::Admitted(_) => tracing::debug!(?event),
            }
        }
    }
}
