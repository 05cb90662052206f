//! May the owner sign? Her disk may be old or empty, and signing one sequence number twice would brand her a cheat. So
//! after every start she compares her chain with her neighbours' first.
//!
//! ```text
//!            a node that has caught up agrees,          all have agreed,
//!            and her own store has caught up            or have had their time
//! Asking ──────────────────────────────────▶ Listening ───────────────────────▶ Ready ◀─────▶ MissingBlocks
//!                                                                               a later block of hers is proved to
//!                                                                               exist, and is not held yet
//! ```

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kestrel_lattice::{Address, BlockId};
use kestrel_sync::{Clock, Peer, Timer};

use crate::{CertifiedAnswer, View};

/// Whether the owner may sign, and if not, what she waits for.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Readiness {
    /// No device that could be expected to know has yet agreed that she holds her latest block.
    Asking,
    /// One has. She waits a little for the others, since the first to answer may not be the one that knows best.
    Listening,
    /// She knows of a later block of her own, and waits to get it back.
    MissingBlocks,
    /// She may.
    Ready,
}

#[derive(Clone, Copy)]
enum Stage {
    Asking,
    /// Since when.
    Listening(Duration),
    Compared,
}

/// What one neighbour holds of her account.
#[derive(Clone, Copy)]
struct Answer {
    is_caught_up: bool,
    head: Option<BlockId>,
}

/// The comparison of her chain with her neighbours'.
pub(crate) struct Comparison {
    stage: Stage,
    started_at: Duration,
    /// An old disk looks like any other, so every start waits. One that is known to have lost something waits longer.
    has_lost_disk: bool,
    answers: BTreeMap<Peer, (Address, Option<Answer>)>,
    /// Those who were in range when she last signed, and have not agreed yet. None if she remembers none.
    awaited: Option<BTreeSet<u64>>,
    /// The highest block of hers that has been proved to exist, until she has it back.
    proven: Option<BlockId>,
}

impl Comparison {
    pub fn new(now: Duration, has_lost_disk: bool, known_neighbours: &[u64]) -> Self {
        let remembers = !has_lost_disk && !known_neighbours.is_empty();
        let awaited = if remembers { Some(known_neighbours.iter().copied().collect()) } else { None };
        Self { stage: Stage::Asking, started_at: now, has_lost_disk, answers: BTreeMap::new(), awaited, proven: None }
    }

    /// `head` is that of her store, unless she knows it to lack some of her blocks.
    pub fn readiness(&self, view: &dyn View, head: Option<BlockId>) -> Readiness {
        // A new ledger key sets a light wallet back at once, and an order may come before the comparison is started again.
        if !view.is_caught_up() {
            return Readiness::Asking;
        }
        let is_latest = |head: BlockId| self.proven.is_none_or(|proven| proven.seq <= head.seq || view.holds(&proven));
        match self.stage {
            Stage::Asking => Readiness::Asking,
            Stage::Listening(_) => Readiness::Listening,
            Stage::Compared if head.is_some_and(is_latest) => Readiness::Ready,
            Stage::Compared => Readiness::MissingBlocks,
        }
    }

    pub fn link_up(&mut self, peer: Peer, address: Address) {
        self.answers.insert(peer, (address, None));
    }

    pub fn link_down(&mut self, peer: Peer) {
        self.answers.remove(&peer);
    }

    /// Takes a neighbour's answer, and says whether it counts. Only the first of one that has caught up does.
    pub fn hear(&mut self, peer: Peer, is_caught_up: bool, head: Option<BlockId>) -> bool {
        let Some((_, answer)) = self.answers.get_mut(&peer) else { return false };
        if answer.is_some_and(|earlier| earlier.is_caught_up) {
            return false;
        }
        *answer = Some(Answer { is_caught_up, head });
        true
    }

    /// Takes note that she has signed this block, and says whether it is the highest so far.
    pub fn prove(&mut self, id: BlockId) -> bool {
        let is_highest = Some(id) > self.proven;
        if is_highest {
            self.proven = Some(id);
        }
        is_highest
    }

    pub fn proven(&self) -> Option<BlockId> {
        self.proven
    }

    /// Moves on, if the answers and the time allow.
    pub fn poll(&mut self, clock: &Clock, view: &dyn View) {
        // She has that block back. If its branch has lost, a light wallet will drop it again, and must not wait for it then.
        if self.proven.is_some_and(|proven| view.holds(&proven)) {
            self.proven = None;
        }
        if matches!(self.stage, Stage::Compared) {
            return;
        }
        let certified = view.certified_answer();
        let (mut is_confirmed, mut is_unanimous) = (certified == CertifiedAnswer::Agrees, true);
        for (address, answer) in self.answers.values() {
            let Some(answer) = answer.filter(|answer| answer.head.is_none_or(|head| view.holds(&head))) else {
                is_unanimous = false;
                continue;
            };
            if answer.is_caught_up {
                is_confirmed = true;
                if let Some(awaited) = &mut self.awaited {
                    awaited.remove(&address.prefix());
                }
            }
        }

        if matches!(self.stage, Stage::Asking) && is_confirmed && view.is_caught_up() {
            self.stage = Stage::Listening(clock.now());
        }
        let Stage::Listening(since) = self.stage else { return };
        let wait = if self.has_lost_disk { Timer::HeadRepliesAfterLoss } else { Timer::HeadReplies };
        let has_heard_all = self.awaited.as_ref().is_some_and(BTreeSet::is_empty);
        let has_waited = match certified {
            CertifiedAnswer::None | CertifiedAnswer::Agrees => has_heard_all || clock.expired(wait, self.started_at),
            CertifiedAnswer::Pending => {
                clock.expired(wait, self.started_at) && clock.expired(Timer::CertifiedHead, since)
            }
            CertifiedAnswer::Required => false,
        };
        // A neighbour that is silent, or claims a block and does not prove it, can hold her up for only so long.
        let patient_from = since.max(self.started_at + wait.period());
        if has_waited && (is_unanimous || clock.expired(Timer::HeadProof, patient_from)) {
            self.stage = Stage::Compared;
        }
    }
}
