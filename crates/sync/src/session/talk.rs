//! One round and its two answers, and the numbering that keeps their words in order.

use std::collections::BTreeMap;
use std::time::Duration;

use super::message::{Message, Pulse, Wish, Word};
use crate::MissingSet;
use crate::reconcile::Reconciliation;

/// How far ahead of a missing word others are kept.
const AHEAD: u32 = 8;
/// A talk is given up when the peer has said nothing for this long, or has dragged it out for that long.
const SILENCE: Duration = Duration::from_secs(120);
const LONGEST: Duration = Duration::from_secs(1800);

#[derive(Default)]
pub(super) struct Talk {
    /// Grows with each talk on a link. When both ends begin one at once, the higher goes on.
    pub id: u32,
    pub stage: Stage,
    /// Both of these can be settled just before the round ends, which saves half a round trip.
    pub getting: Getting,
    pub their_wish: Option<Wish>,
    /// How many blocks were held when the round began, how many of them it speaks of, and whether that is all that
    /// a device held which was caught up.
    pub mark: u32,
    pub round_mark: u32,
    pub caught_up: bool,
    began: Duration,
    heard_at: Duration,
    said: u32,
    heard: u32,
    /// Words that the peer is not known to have heard, and words that came early.
    unheard: BTreeMap<u32, Word>,
    early: BTreeMap<u32, Word>,
}

#[derive(Default)]
pub(super) enum Stage {
    /// The peer has begun it, and we have yet to look.
    Invited,
    Comparing(Box<Reconciliation>),
    Trading(Giving),
    #[default]
    Over,
}

/// How far we are with what the peer lacks.
pub(super) enum Giving {
    Unasked(Box<Offer>),
    Asked(Box<Offer>),
    Packing,
    Done,
}

pub(super) struct Offer {
    pub missing: MissingSet,
    pub fork_points: Vec<kestrel_lattice::Ref>,
    /// Packing it takes real time and memory.
    pub is_heavy: bool,
    /// Its name at the desk, if it is a heavy one.
    pub question: Option<blake3::Hash>,
}

/// How far we are with the blocks that we lack, and how many they are.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Getting {
    #[default]
    Unknown,
    Undecided(u32),
    Asked(u32),
    Done,
}

impl Talk {
    pub fn new(now: Duration, id: u32) -> Self {
        Self { id, stage: Stage::Invited, began: now, heard_at: now, ..Self::default() }
    }

    pub fn is_over(&self) -> bool {
        matches!((&self.stage, self.getting), (Stage::Over, _) | (Stage::Trading(Giving::Done), Getting::Done))
    }

    pub fn is_stuck(&self, now: Duration) -> bool {
        !self.is_over() && (now > self.heard_at + SILENCE || now > self.began + LONGEST)
    }

    /// The wait is not the peer's silence.
    pub fn bear_with(&mut self, now: Duration) {
        self.heard_at = now;
    }

    /// Whether pulses should be frequent, because they are how a lost word is noticed.
    pub fn is_lively(&self) -> bool {
        !self.is_over() || !self.unheard.is_empty()
    }

    pub fn counts(&self) -> (u32, u32) {
        (self.said, self.heard)
    }

    pub fn say(&mut self, word: Word) -> Message {
        self.unheard.insert(self.said, word.clone());
        self.said += 1;
        Message::Word { talk: self.id, number: self.said - 1, word }
    }

    pub fn hear(&mut self, now: Duration, number: u32, word: Word) {
        if (self.heard..self.heard + AHEAD).contains(&number) {
            self.early.insert(number, word);
            self.heard_at = now;
        }
    }

    /// The peer's next word, if it has come.
    pub fn next_word(&mut self) -> Option<Word> {
        self.early.remove(&self.heard).inspect(|_| self.heard += 1)
    }

    /// A pulse follows the words that it counts in their lane, so on a sound link nothing is ever asked for again.
    pub fn compare(&mut self, pulse: &Pulse) -> Vec<Message> {
        self.unheard.retain(|number, _| *number >= pulse.heard);
        let missing =
            (self.heard..pulse.said.min(self.heard + AHEAD)).filter(|number| !self.early.contains_key(number));
        missing.map(|number| Message::Again(self.id, number)).collect()
    }

    pub fn repeat(&self, number: u32) -> Option<Message> {
        Some(Message::Word { talk: self.id, number, word: self.unheard.get(&number)?.clone() })
    }
}
