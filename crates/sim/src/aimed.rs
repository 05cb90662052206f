//! Aimed faults. A random fault seldom lands in the second in which a bundle is admitted, so these watch a node's status
//! and strike when they see such a moment.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use anyhow::Result;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::task::{JoinSet, block_in_place};

use crate::client::sleep;
use crate::faults;
use crate::history::{Event, Status};
use crate::mesh::{Disk, Mesh};
use crate::scenario::{Action, Aimed, Fault, Moment};

const POLL_SECONDS: f64 = 0.01;
/// Only a bundle brings this many blocks between two polls.
const SLICE_BLOCKS: usize = 500;
const BACKLOG_BLOCKS: usize = 5000;

/// The aimed faults of one run.
struct Aims {
    mesh: Arc<Mesh>,
    is_over: Arc<AtomicBool>,
    turns: tokio::sync::Mutex<Turns>,
}

/// The promises bind only if a node that has lost its disk can reach its neighbours. So it is struck only while no
/// other is, and until it has caught up no neighbour is struck and no other disk is lost.
#[derive(Default)]
struct Turns {
    struck: BTreeSet<usize>,
    recovering: Option<usize>,
}

/// Strikes this machine's nodes until the load is over, `elapsed` seconds of which have passed. Returns each `needed`
/// strike that found no moment.
pub(crate) async fn strike(
    mesh: &Arc<Mesh>,
    aimed: &[Aimed],
    elapsed: f64,
    seed: u64,
    is_over: &Arc<AtomicBool>,
) -> Result<Vec<String>> {
    let aims = Arc::new(Aims { mesh: mesh.clone(), is_over: is_over.clone(), turns: Default::default() });
    let (rng, here, mut watchers) = (&mut ChaCha8Rng::seed_from_u64(seed), mesh.here(), JoinSet::new());
    for (number, aim) in aimed.iter().enumerate() {
        let all = mesh.plan.select(&aim.target)?;
        for &node in all.choose_multiple(rng, aim.pick.unwrap_or(all.len())) {
            let (aims, aim, rng) = (aims.clone(), aim.clone(), ChaCha8Rng::seed_from_u64(rng.random()));
            if here.contains(&node) {
                watchers.spawn(async move { (number, aims.follow(node, &aim, elapsed, rng).await) });
            }
        }
    }
    let made = watchers.join_all().await;
    let missed = aimed.iter().enumerate().filter_map(|(number, aim)| {
        let most = made.iter().filter(|(of, _)| *of == number).map(|(_, strikes)| *strikes).max()?;
        let strike = aim.strikes[most..].iter().find(|strike| strike.needed)?;
        Some(format!("a fault found no moment at which {} was {}", aim.target, strike.when))
    });
    Ok(missed.collect())
}

impl Aims {
    /// Makes the strikes one after another, and returns how many it made.
    async fn follow(&self, node: usize, aim: &Aimed, elapsed: f64, mut rng: ChaCha8Rng) -> usize {
        let (mesh, began) = (&self.mesh, self.mesh.history.now() - elapsed);
        sleep(aim.at - elapsed).await;
        for (made, strike) in aim.strikes.iter().enumerate() {
            let action = strike.actions[rng.random_range(0..strike.actions.len())];
            let stall = if matches!(action, Action::Pause | Action::Suspend | Action::Cut) {
                rng.random_range(1.0..8.0)
            } else {
                0.0
            };
            let fault = Fault::once(0.0, action, mesh.name(node), strike.lasts.unwrap_or(stall));
            let delay = match strike.when {
                Moment::Starting => rng.random_range(0.0..1.0),
                Moment::Running => rng.random_range(1.0..15.0),
                Moment::Signing => 3.0,
                Moment::Downloading | Moment::Admitting | Moment::Settling => 0.0,
            };
            sleep(delay).await;
            if !self.await_turn(node, strike.when, action).await {
                return made;
            }
            let what = format!("{}, while {}", faults::describe(mesh, &fault, &[node]), strike.when);
            println!("{:6.1} s  {what}", mesh.history.now() - began);
            mesh.history.record("", Event::Note { what: what.clone() });
            if let Err(error) = self.inflict(node, &fault, &mut rng).await {
                mesh.history.record("", Event::Trouble { what: format!("{what}: {error:#}") });
            }
            if !action.is_on_the_database() {
                self.turns.lock().await.struck.remove(&node);
            }
        }
        aim.strikes.len()
    }

    /// Waits until the moment is seen and the node may be struck. False if the load ended first.
    async fn await_turn(&self, node: usize, moment: Moment, action: Action) -> bool {
        let mut before = None;
        while !self.is_over.load(SeqCst) {
            let now = if moment == Moment::Starting { None } else { self.mesh.status(node).await.told };
            if self.is_moment(moment, before.as_ref(), now.as_ref()) && self.take_turn(node, action).await {
                return true;
            }
            before = now;
            sleep(if matches!(moment, Moment::Admitting | Moment::Settling) { POLL_SECONDS } else { 0.05 }).await;
        }
        false
    }

    fn is_moment(&self, moment: Moment, before: Option<&Status>, now: Option<&Status>) -> bool {
        let Some(now) = now else { return moment == Moment::Starting };
        match moment {
            Moment::Starting | Moment::Running => true,
            Moment::Signing => now.is_signing(),
            Moment::Downloading => now
                .merge
                .is_some_and(|merge| (0.2..0.9).contains(&(merge.bytes_held as f64 / merge.bytes_total as f64))),
            Moment::Admitting => {
                // A node that holds whole backlogs, and the load's blocks, has finished admitting.
                let (forged, load) = (&self.mesh.forged, 2 * self.mesh.keys_used.load(SeqCst) + SLICE_BLOCKS);
                let is_whole = |size: &usize| (*size..size + load).contains(&now.blocks);
                let is_partial = now.blocks < forged.blocks && !forged.sizes.iter().any(is_whole);
                is_partial && before.is_some_and(|before| now.blocks >= before.blocks + SLICE_BLOCKS)
            }
            Moment::Settling => {
                now.provisional > BACKLOG_BLOCKS
                    && before.is_some_and(|before| before.provisional >= now.provisional + SLICE_BLOCKS)
            }
        }
    }

    async fn take_turn(&self, node: usize, action: Action) -> bool {
        if action.is_on_the_database() {
            return true;
        }
        let (mesh, turns) = (&self.mesh, &mut *self.turns.lock().await);
        let may_harm =
            |other: &usize| *other != node && (action.loses_a_disk() || mesh.plan.neighbours(node).contains(other));
        if let Some(other) = turns.recovering.filter(may_harm) {
            if turns.struck.contains(&other) || !mesh.status(other).await.told.is_some_and(|told| told.is_signing()) {
                return false;
            }
            turns.recovering = None;
        }
        if action.loses_a_disk() {
            if !turns.struck.is_empty() {
                return false;
            }
            // A newcomer that has yet to start can know nothing.
            for other in mesh.plan.neighbours(node).into_iter().filter(|&other| !mesh.plan.nodes[other].is_newcomer()) {
                if mesh.status(other).await.told.is_none() {
                    return false;
                }
            }
            turns.recovering = Some(node);
            mesh.record(node, Event::NoExcuse);
        }
        turns.struck.insert(node)
    }

    async fn inflict(&self, node: usize, fault: &Fault, rng: &mut ChaCha8Rng) -> Result<()> {
        let mesh = &self.mesh;
        if fault.action != Action::RollBack {
            return faults::happen(mesh, fault, &[node]).await;
        }
        let old = mesh.earlier_disks(node).choose(rng).cloned();
        block_in_place(|| mesh.replace_disk(node, Disk::Main, old.as_deref()).and_then(|()| mesh.restart(node)))
    }
}
