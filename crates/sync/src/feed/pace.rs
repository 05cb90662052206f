//! When the ledger pushes to one gateway.
//!
//! Signatures, headers and acknowledgements cost about 400 bytes a push, and a second of an ordinary day's payments only 140.
//! Every byte of an uplink is paid for. So while checkpoints keep coming, they go several at a time. See `journal/thin-uplink.md`.
//! But a stall waits for each send that the gateway has brought, so the checkpoint that anchors one goes at once.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use kestrel_lattice::{BlockStore, Lattice, LocalBody, Ref};

use crate::{Clock, Meter, Timer};

/// A gateway gets so many pushes without waiting, so that a quiet network is not slowed.
const PROMPT_PUSHES: u32 = 64;
/// Nor does it wait once it has brought so many blocks since its last push. Enough of its people are then waiting.
const ENOUGH_BROUGHT: u32 = 8;
/// The same if it has brought one in so many of the push's blocks. There are then few uplinks to pay for.
const ONE_IN: usize = 4;
/// So many of its latest sends are awaited.
const MOST_AWAITED: usize = 32;
/// So many checkpoints at once show that the ledger is pacing its pushes,
const PACED: u64 = 3;
/// until so many more have counted. Some pushes in between are short, since they did not wait.
const PACED_FOR: u64 = 24;

/// Whether the pushes that come to a node are paced.
#[derive(Default, Clone, Copy)]
pub(crate) struct SeenPace {
    until_checkpoint: u64,
    is_paced: bool,
}

impl SeenPace {
    /// One push has taken the count from `before` to `counted`.
    pub fn note_push(&mut self, before: u64, counted: u64) {
        if counted >= before + PACED {
            self.until_checkpoint = counted + PACED_FOR;
        }
        self.is_paced = counted < self.until_checkpoint;
    }

    pub fn is_paced(self) -> bool {
        self.is_paced
    }
}

pub(super) struct Pace {
    prompt: Meter<()>,
    pushed_at: Duration,
    /// The checkpoint of the last push that had waited, and whether the next one is waiting.
    waited_at: Option<u64>,
    is_waiting: bool,
    brought: u32,
    /// The sends that it has brought, and that no push has shown it anchored.
    awaited: VecDeque<Ref>,
    /// How many checkpoints counted at the last call of [`Pace::is_due`].
    counted: u64,
}

impl Default for Pace {
    fn default() -> Self {
        let prompt = Meter::new(PROMPT_PUSHES, Timer::PromptPush.period());
        let (pushed_at, waited_at, is_waiting, brought, awaited, counted) = Default::default();
        Self { prompt, pushed_at, waited_at, is_waiting, brought, awaited, counted }
    }
}

impl Pace {
    pub fn note_brought(&mut self, lattice: &Lattice<impl BlockStore>, blocks: Range<u32>) {
        self.brought = self.brought.saturating_add(blocks.len() as u32);
        let is_send = |at: &Ref| matches!(lattice.fields(*at).body, LocalBody::Send { .. });
        self.awaited.extend(blocks.map(Ref).filter(is_send));
        self.awaited.drain(..self.awaited.len().saturating_sub(MOST_AWAITED));
    }

    /// Whether the next push is likely to wait, and to come soon.
    pub fn is_paced(&self, clock: &Clock) -> bool {
        let has_waited = self.waited_at.is_some_and(|number| self.counted < number + PACED_FOR);
        (has_waited || self.is_waiting) && !clock.expired(Timer::LastPush, self.pushed_at)
    }

    /// Whether to push the checkpoints that the gateway lacks, which anchor so many blocks. If so, the caller must.
    pub fn is_due(&mut self, clock: &Clock, lattice: &Lattice<impl BlockStore>, blocks: usize) -> bool {
        let (counted, awaited) = (lattice.last_checkpoint().0, self.awaited.len());
        self.awaited.retain(|send| !lattice.is_anchored(*send));
        // A push that leaves just before a checkpoint would make that one wait longest.
        let timer = if counted == self.counted { Timer::LastPush } else { Timer::PacedPush };
        self.counted = counted;
        let is_due = self.awaited.len() < awaited
            || self.brought >= ENOUGH_BROUGHT
            || self.brought as usize * ONE_IN >= blocks
            || clock.expired(timer, self.pushed_at)
            || self.prompt.take(clock.now(), ());
        if is_due {
            self.pushed_at = clock.now();
            // A heap of blocks is anchored by the checkpoints after this push, so it earns those too.
            self.brought = self.brought.saturating_sub(ENOUGH_BROUGHT).min(2 * ENOUGH_BROUGHT);
            if self.is_waiting {
                self.waited_at = Some(counted);
            }
        }
        self.is_waiting = !is_due;
        is_due
    }
}

#[cfg(test)]
mod tests {
    use kestrel_lattice::town::Town;

    use super::*;

    /// Whether the checkpoint that anchors one of twenty payments is pushed at once. The gateway has brought some of its blocks.
    fn is_pushed_at_once(brought: Range<u32>) -> bool {
        let (mut town, mut pace, clock) = (Town::new(&[500, 500]), Pace::default(), Clock::default());
        town.anchor();
        assert!((0..PROMPT_PUSHES).all(|_| pace.is_due(&clock, &town.lattice, 40)));
        let first = town.lattice.len();
        town.pay(1, 2, 1);
        pace.note_brought(&town.lattice, first + brought.start..first + brought.end);
        assert!(!pace.is_due(&clock, &town.lattice, 40));
        town.anchor();
        pace.is_due(&clock, &town.lattice, 40)
    }

    #[test]
    fn a_push_waits_unless_it_anchors_a_send_that_the_gateway_has_brought() {
        let (nothing, send, receive) = (0..0, 0..1, 1..2);
        assert_eq!([nothing, send, receive].map(is_pushed_at_once), [false, true, false]);
    }

    #[test]
    fn short_pushes_between_paced_ones_do_not_end_the_pacing() {
        let mut pace = SeenPace::default();
        pace.note_push(0, 1);
        assert!(!pace.is_paced());
        pace.note_push(1, 5);
        let paced_for = (5..100).take_while(|before| {
            pace.note_push(*before, before + 1);
            pace.is_paced()
        });
        assert_eq!(paced_for.count() as u64, PACED_FOR - 1);
    }
}
