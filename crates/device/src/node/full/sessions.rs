//! A full node's part in its sessions: the jobs that it hands out, the disk, and how they bear on the gossip.

use std::time::Duration;

use kestrel_lattice::{Checkpoint, Lattice, Network};
use kestrel_light::Destination;
use kestrel_store::{Disk, File, Log};
use kestrel_sync::bundle::{Admission, Error};
use kestrel_sync::session::{self, Finished, Health, Job, Output, Sessions};
use kestrel_sync::transfer::Progress;
use kestrel_sync::{Config, Timer};

use super::Full;
use super::settlement::SettlementState;
use crate::node::role::Role;
use crate::{Context, Node};

/// The gossip has fallen behind once this much that a peer has announced is still to be fetched.
const MOST_BACKLOG: usize = 1024;

/// Whether a node is taking in a large bundle.
#[derive(Clone, Copy)]
pub(super) enum Backlog {
    None,
    Since(Duration),
    /// It has been for so long that a liar may be dripping the bundle.
    Overdue,
}

/// Finishes the large bundle that a crash left partly in the log, if it left one. If the room runs out, returns the rest.
/// Otherwise follows any new ledger key that `network` names. The ledger needs its key, so its bundle ends even on a full disk.
pub(super) fn resume(lattice: &mut Lattice<Log<impl File>>, network: &Network, is_ledger: bool) -> Option<Admission> {
    let unfinished = resume_merge(lattice);
    let Some(carrier) = network.handover().filter(|it| names_new_key(it, lattice.network())) else { return unfinished };
    if let Some(mut rest) = unfinished {
        if !is_ledger {
            return Some(rest);
        }
        _ = rest.complete(lattice);
        lattice.store_mut().end_parts();
    }
    lattice.insert_checkpoint(carrier);
    lattice.update();
    None
}

/// Whether this checkpoint has the agency's word for a ledger key that `network` does not know.
pub(super) fn names_new_key(checkpoint: &Checkpoint, network: &Network) -> bool {
    checkpoint.handover.as_ref().is_some_and(|it| it.replaces(network)) && checkpoint.is_authentic(network)
}

fn resume_merge(lattice: &mut Lattice<Log<impl File>>) -> Option<Admission> {
    let rest = lattice.store_mut().take_rest()?;
    let admission = Admission::resume(lattice, &rest);
    drop(rest);
    match admission.and_then(|admission| admit_while_there_is_room(lattice, admission)) {
        Ok(Some(admission)) => return Some(admission),
        Ok(None) => tracing::info!("finished a merge that was cut short"),
        Err(error) => tracing::error!("cannot finish a merge that was cut short: {error}"),
    }
    lattice.end_merge();
    lattice.store_mut().end_parts();
    None
}

fn admit_while_there_is_room(
    lattice: &mut Lattice<Log<impl File>>,
    mut admission: Admission,
) -> Result<Option<Admission>, Error> {
    while admission.advance(lattice, Config::DEFAULT.slice_blocks)?.is_none() {
        if lattice.store_mut().commit().is_err() {
            return Ok(Some(admission));
        }
    }
    Ok(None)
}

impl<D: Disk> Node<D> {
    /// The heavy work that the last flush left, to run on other threads. The next flush runs any that is not taken.
    pub fn take_jobs(&mut self) -> Vec<Job> {
        self.full_mut().map_or(Vec::new(), |full| std::mem::take(&mut full.jobs))
    }

    /// How far a large merge has got, if one is under way.
    pub fn merge_progress(&self, cx: &Context<D>) -> Option<Progress> {
        self.full()?.sessions.progress(cx.clock.now())
    }

    /// Whether a large bundle is partly in the lattice, so that some heads have no proof yet.
    pub fn is_admitting(&self) -> bool {
        self.full().is_some_and(|full| full.sessions.is_admitting())
    }
}

impl<D: Disk> Full<D> {
    pub fn has_jobs(&self) -> bool {
        !self.jobs.is_empty()
    }

    /// Whether a large bundle is arriving, or is partly in the lattice.
    pub(super) fn is_merging(&self, cx: &Context<D>) -> bool {
        self.sessions.is_admitting() || self.sessions.expects_bundle(&cx.clock)
    }

    /// Whether it is taking in a large bundle, and that has not yet had all its time.
    pub fn is_in_backlog(&self) -> bool {
        matches!(self.backlog, Backlog::Since(_))
    }

    /// Whether it tells peers that it has caught up. A restart or a newer state root does not stop that, or a village that
    /// was without power for a night could never trade again.
    pub(super) fn vouches(&self) -> bool {
        self.can_claim_caught_up() && !self.is_in_backlog()
    }

    fn review_backlog(&mut self, cx: &Context<D>) {
        if !self.is_merging(cx) {
            self.backlog = Backlog::None;
        } else if matches!(self.backlog, Backlog::None) {
            self.backlog = Backlog::Since(cx.clock.now());
        }
        if matches!(self.backlog, Backlog::Since(since) if cx.clock.expired(Timer::Hearsay, since)) {
            self.backlog = Backlog::Overdue;
        }
    }

    pub(super) fn poll_sessions(&mut self, cx: &mut Context<D>) {
        for job in std::mem::take(&mut self.jobs) {
            self.finish(cx, job.run());
        }
        if self.counted.0 != self.lattice.last_checkpoint().0 {
            self.counted = (self.lattice.last_checkpoint().0, Some(cx.clock.now()));
        }
        // While checkpoints flow, most of a backlog arrives with them, and never has to be fetched.
        let most = MOST_BACKLOG * if self.feed.is_flowing(&cx.clock) { 4 } else { 1 };
        for (&peer, neighbour) in &cx.neighbours {
            if self.gossip.drop_backlog(peer, most) {
                self.sessions.fall_behind(peer);
            }
            let apart = self.gossip.tip(peer).map_or(0, |tip| tip.abs_diff(self.counted.0));
            let role = kestrel_sync::Role::of(self.lattice.network(), &neighbour.address);
            let is_levelling = self.feed.is_levelling(&cx.clock, peer, role, apart);
            let is_draining =
                self.gossip.tip(peer).is_some_and(|tip| self.feed.is_draining(&cx.clock, &self.lattice, peer, tip));
            self.sessions.leave_to_feed(peer, is_levelling || is_draining);
            if self.ledger.is_some() || role.anchors() {
                self.sessions.note_counted(peer, self.gossip.tip(peer).unwrap_or(0));
            }
            self.feed.note_held(peer, self.sessions.brought_and_held_by(peer));
            self.gossip.note_kept_waiting(&cx.clock, peer, self.sessions.is_kept_waiting_by(peer));
            self.gossip.hold(peer, self.sessions.is_paused_by(peer));
            self.gossip.pause(peer, cx.storage_full || self.sessions.is_catching_up(&cx.clock, peer));
        }
        self.sessions.allow_signing(self.settlement().is_some_and(|it| it.state == SettlementState::Signing));
        self.gossip.awaits_slice = self.sessions.is_between_slices(&cx.clock);
        self.take_outputs(cx);
        self.review_backlog(cx);
        self.with_sessions(cx, |sessions, cx| sessions.poll(cx));
        self.take_outputs(cx);
    }

    pub(super) fn with_sessions(
        &mut self,
        cx: &Context<D>,
        work: impl FnOnce(&mut Sessions<D::Pieces>, &mut session::Context<Log<D::File>>),
    ) {
        let (health, Self { sessions, lattice, budgets, outputs: out, .. }) = (self.health(cx), self);
        work(sessions, &mut session::Context { clock: &cx.clock, config: &cx.config, lattice, budgets, health, out });
    }

    /// Once a large bundle is durable in the log, the copy that was kept against a crash can go.
    pub(super) fn sync_bundle(&mut self, cx: &mut Context<D>) {
        if cx.failure.is_none() {
            self.write(cx);
            self.sync(cx);
        }
        if cx.is_sound() {
            self.sessions.synced();
            self.lattice.store().forget_rest(&mut cx.disk);
        }
    }

    pub fn finish(&mut self, cx: &mut Context<D>, finished: Finished) {
        let (health, Self { sessions, lattice, budgets, outputs: out, .. }) = (self.health(cx), self);
        let Context { clock, config, failure, disk, .. } = cx;
        let mut cx = session::Context { clock, config, lattice, budgets, health, out };
        sessions.finish(&mut cx, finished, |log, rest| {
            *failure = failure.take().or(log.sync().err());
            failure.is_none() && log.begin_parts(disk, rest).is_ok()
        });
        if !sessions.is_admitting() {
            lattice.store_mut().end_parts();
        }
    }

    pub(super) fn health(&self, cx: &Context<D>) -> Health {
        let is_fed = self.feed.is_flowing(&cx.clock);
        let has_circuit = cx.neighbours.keys().next_back().is_some_and(|peer| peer.is_circuit());
        let reaches_ledger = cx.transport.router.route().is_some_and(|route| route.destination == Destination::Ledger);
        let has_counted_lately = || self.counted.1.is_some_and(|at| !cx.clock.expired(Timer::NoProgress, at));
        Health {
            caught_up: self.lattice.store().is_caught_up(),
            vouches: self.vouches(),
            has_room: !cx.storage_full,
            is_fed,
            is_paced: self.feed.is_flowing_paced(&cx.clock),
            is_settling: is_fed || has_circuit && reaches_ledger && has_counted_lately(),
            is_behind: self.roots.newest().is_some_and(|root| root.number > self.lattice.last_checkpoint().0),
            is_opening_circuit: cx.is_opening_circuit,
            // A lone neighbour may be a walker, whose visit is over before the wait would be.
            is_village_starting: cx.neighbours.len() > 1 && cx.start_up.is_village_starting(&cx.clock),
        }
    }

    fn take_outputs(&mut self, cx: &mut Context<D>) {
        for output in std::mem::take(&mut self.outputs) {
            match output {
                Output::Send(peer, message) => cx.send(peer, message),
                Output::Run(job) => self.jobs.push(job),
                Output::Started(peer) => self.gossip.drop_held(peer),
                Output::Announce(peer, at) => self.gossip.announce(at, Some(peer)),
                Output::Withheld(peer) => self.gossip.ask_again_for_sources(peer),
                Output::Sync => {
                    self.lag_watch.has_bundle = true;
                    self.sync_bundle(cx);
                }
                Output::Carried(packer) if !self.has_all_of_gateway(&packer) => {}
                Output::CaughtUp | Output::Carried(_) => {
                    // After a power cut there may be no node in reach to catch up with again.
                    self.must_sync |= !self.is_caught_up();
                    self.lattice.store_mut().set_caught_up(true);
                }
            }
        }
    }
}
