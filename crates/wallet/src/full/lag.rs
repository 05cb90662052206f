//! What a full node may not say while it knows that it is behind.

use kestrel_lattice::{BlockStore, Lattice, Ref};

/// What a full node knows of the blocks that it lacks. The default is that it knows of none.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Lag {
    /// Whether it knows that it lacks some, so that an account which it does not hold may be enrolled.
    pub is_behind: bool,
    /// While it waits for them: the first block that it took in after it began to.
    pub waits_from: Option<Ref>,
    /// Whether it knows which accounts they touch, so that [`Lattice::is_in_dispute`] says which payments must wait.
    is_described: bool,
    /// If such a wait has ended and the blocks have not come: the first block of that wait, and the first after it.
    unresolved: Option<(Ref, Ref)>,
    /// Whether it still waits for the blocks that would decide its disputes.
    pub awaits_disputes: bool,
    /// Whether its last run ended on a full disk, and may have known of a rival that this one lacks.
    pub has_lost_warnings: bool,
    /// Whether the ledger is out of reach, or was in the last minute.
    is_cut_off: bool,
    /// How often that has changed.
    pub(super) changes: u64,
}

impl Lag {
    /// What is [in doubt](Lag::in_doubt) on a node that has lost the record of its disputes. It covers later blocks too.
    pub const EVERY_BLOCK: (Ref, Ref) = (Ref(0), Ref(u32::MAX));

    /// Takes note of how the node stands now.
    pub fn update(&mut self, is_behind: bool, waits_from: Option<Ref>, is_described: bool, awaits_disputes: bool) {
        self.change_to(Self { is_behind, waits_from, is_described, awaits_disputes, ..*self });
    }

    /// The wait is about to end, and `end` is the next block that the node will take in. The payments that it has held up stay in doubt.
    pub fn give_up(&mut self, end: Ref) {
        if let Some(first) = self.waits_from
            && !self.is_described
        {
            let blocks = self.unresolved.map_or((first, end), |(earlier, earlier_end)| (earlier, end.max(earlier_end)));
            self.change_to(Self { unresolved: Some(blocks), ..*self });
        }
    }

    /// Takes note of whether the ledger is out of reach, or was in the last minute.
    pub fn set_cut_off(&mut self, is_cut_off: bool) {
        self.change_to(Self { is_cut_off, ..*self });
    }

    /// Whether an honest receive may well wait here for a send that is held only elsewhere.
    pub fn may_lack_sources(&self) -> bool {
        self.is_behind || self.is_cut_off
    }

    /// The payment that this block claims has not had its advice yet, so a wait that is running covers it too.
    pub fn extend_wait_to(&mut self, claim: Ref) {
        self.change_to(Self { waits_from: self.waits_from.map(|first| first.min(claim)), ..*self });
    }

    /// The blocks that would stay in doubt after [`Lag::give_up`]: the first, and the first after them.
    pub fn in_doubt(mut self, end: Ref) -> Option<(Ref, Ref)> {
        self.give_up(end);
        self.unresolved
    }

    /// That of a node whose last run had these [`Lag::in_doubt`].
    pub fn resumed(unresolved: Option<(Ref, Ref)>) -> Self {
        Self { unresolved, ..Self::default() }
    }

    /// Whether [`Lag::EVERY_BLOCK`] is in doubt.
    pub fn doubts_every_block(&self) -> bool {
        self.unresolved == Some(Self::EVERY_BLOCK)
    }

    /// No block from this one on is in doubt for what has happened so far.
    pub fn end_doubt_at(&mut self, end: Ref) {
        self.change_to(Self { unresolved: self.unresolved.map(|(first, old)| (first, old.min(end))), ..*self });
    }

    /// The bundles and checkpoints that it has waited for have come. Returns the blocks that were [in doubt](Lag::in_doubt).
    pub fn resolve(&mut self) -> Option<(Ref, Ref)> {
        let blocks = self.unresolved;
        self.change_to(Self { unresolved: None, ..*self });
        blocks
    }

    /// Whether a payment cannot pass its check, since the missing blocks may have spent its money. A payment that was claimed
    /// before the wait began has had its advice.
    pub fn delays_check(&self, lattice: &Lattice<impl BlockStore>, send: Ref) -> bool {
        let was_open_at = |first: Ref| lattice.claim(send).is_none_or(|claim| claim >= first);
        let is_awaited = !self.is_described && self.waits_from.is_some_and(was_open_at);
        let is_unresolved = self.unresolved.is_some_and(|(first, end)| send < end && was_open_at(first));
        (is_awaited || is_unresolved) && !lattice.status(send).is_final
    }

    /// Whether that holds for any payment.
    pub fn may_delay_checks(&self) -> bool {
        self.waits_from.is_some() || self.unresolved.is_some()
    }

    /// Whether the blocks that would settle its doubts may still come soon.
    pub fn is_waiting(&self) -> bool {
        self.waits_from.is_some() || self.awaits_disputes
    }

    fn change_to(&mut self, new: Self) {
        if *self != new {
            *self = Self { changes: self.changes + 1, ..new };
        }
    }
}
