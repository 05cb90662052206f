//! How questions find the ledger, and its rulings come back.
//!
//! Every device holds a question until it has the ruling, and passes it to a neighbour that is nearer the ledger. With
//! no such neighbour it passes it to all, since any of them may walk to a gateway. Nobody need be trusted on the way.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Bound;
use std::time::Duration;

use kestrel_lattice::{Hash, Lattice, Shelf};
use serde::{Deserialize, Serialize};

use super::{Merge, Message};
use crate::Peer;
use crate::bounded::at_most;
use crate::doubt::{Question, Ruling};
use crate::swarm::Depot;

/// So many questions are named to a neighbour in one turn, and it fetches at most so many of them.
const NAMES_A_TURN: usize = 16;
const FETCHES_A_TURN: usize = 4;
/// Turns come this often while they lead to something, and otherwise ever more seldom.
const SHORTEST_GAP: Duration = Duration::from_secs(1);
const LONGEST_GAP: Duration = Duration::from_secs(30);
/// A neighbour may only claim to be near the ledger. After this long with no ruling, the next is tried.
const PATIENCE: Duration = Duration::from_secs(20);
/// At most 12 MB of questions are held, and 1 MB of rulings. Whoever asked one that is dropped asks again.
const MOST_QUESTIONS: usize = 1024;
const MOST_RULINGS: usize = 4096;
/// What a question costs its bringer, besides a token for each block: its ruling crosses a satellite link too.
const QUESTION: u64 = 16;

/// What peers say to each other about rulings.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Appeal {
    /// I need rulings on the questions with these names.
    Asking(#[serde(deserialize_with = "at_most::<_, _, NAMES_A_TURN>")] Vec<Hash>),
    /// I do not know this one.
    Which(Hash),
    /// Here it is.
    Question(Question),
    /// The answer.
    Ruling(Ruling),
}

#[derive(Default)]
pub(super) struct Rulings {
    /// Each with the peers that wait for its ruling.
    questions: BTreeMap<Hash, (Question, BTreeSet<Peer>)>,
    known: BTreeMap<Hash, Ruling>,
    /// The names in those two, oldest first.
    question_order: VecDeque<Hash>,
    ruling_order: VecDeque<Hash>,
    /// How many neighbours have been passed over, and since when the present one has brought nothing.
    detours: usize,
    waiting_since: Option<Duration>,
}

/// How far we are with naming our questions to one peer.
#[derive(Default)]
pub(super) struct Conversation {
    last_named: Option<Hash>,
    turn_at: Option<Duration>,
    gap: Duration,
}

impl<D: Depot> Merge<D> {
    /// The ruling on the question with this name, if it has come. It is authentic.
    pub fn ruling(&self, name: Hash) -> Option<Ruling> {
        self.rulings.known.get(&name).cloned()
    }

    /// Whether that question is being asked. It may be dropped to make room for others.
    pub fn seeks_ruling(&self, name: Hash) -> bool {
        self.rulings.questions.contains_key(&name)
    }

    /// Asks a question, which has that name.
    pub fn seek_ruling(&mut self, name: Hash, question: Question) {
        self.hold_question(name, question, None);
    }

    pub(super) fn take_appeal<S: Shelf>(&mut self, now: Duration, lattice: &Lattice<S>, peer: Peer, appeal: Appeal) {
        let is_ledger = self.packer.is_ledger();
        let Some(neighbour) = self.neighbours.get_mut(&peer) else { return };
        let Rulings { questions, known, .. } = &mut self.rulings;
        let has_budget = is_ledger || self.budgets.doubts.left(now, &neighbour.key) > 0;
        let mut say = |appeal| self.out.push((peer, Message::Appeal(appeal)));
        match appeal {
            Appeal::Asking(names) => {
                let mut fetches = 0;
                for name in names {
                    if let Some(ruling) = known.get(&name) {
                        say(Appeal::Ruling(ruling.clone()));
                    } else if let Some((_, askers)) = questions.get_mut(&name) {
                        askers.insert(peer);
                    } else if has_budget && fetches < FETCHES_A_TURN {
                        fetches += 1;
                        say(Appeal::Which(name));
                    }
                }
            }
            Appeal::Which(name) => {
                questions.get(&name).into_iter().for_each(|(question, _)| say(Appeal::Question(question.clone())));
                neighbour.rulings.gap = SHORTEST_GAP;
            }
            // One that speaks of a checkpoint still to come might never be answered.
            Appeal::Question(question) if has_budget && question.number() <= lattice.last_checkpoint().0 => {
                self.budgets.doubts.spend(now, neighbour.key, QUESTION + question.blocks() as u64);
                let name = question.name(lattice.network());
                let signed = || Ruling::sign(lattice, &self.packer.key, &question);
                match known.get(&name).cloned().or_else(|| is_ledger.then(signed)?) {
                    Some(ruling) => say(Appeal::Ruling(ruling)),
                    None if is_ledger => {}
                    None => self.hold_question(name, question, Some(peer)),
                }
            }
            Appeal::Ruling(ruling)
                if questions.contains_key(&ruling.question()) && ruling.is_authentic(lattice.network()) =>
            {
                neighbour.rulings.gap = SHORTEST_GAP;
                self.keep_ruling(ruling);
            }
            Appeal::Question(_) | Appeal::Ruling(_) => {}
        }
    }

    /// Names some questions to each neighbour whose turn it is.
    pub(super) fn appeal(&mut self, now: Duration) {
        if self.rulings.questions.is_empty() {
            return;
        }
        if now >= *self.rulings.waiting_since.get_or_insert(now) + PATIENCE {
            (self.rulings.detours, self.rulings.waiting_since) = (self.rulings.detours + 1, None);
        }
        let ways = self.ways_to_ledger();
        let chosen = ways.get(self.rulings.detours % ways.len().max(1));
        for (peer, neighbour) in self.neighbours.iter_mut().filter(|(peer, _)| !self.tunnels.leads_to(**peer)) {
            let talk = &mut neighbour.rulings;
            if chosen.is_some_and(|chosen| chosen != peer) || talk.turn_at.is_some_and(|at| now < at + talk.gap) {
                continue;
            }
            let after = talk.last_named.map_or(Bound::Unbounded, Bound::Excluded);
            let all = &self.rulings.questions;
            let in_turn = all.range((after, Bound::Unbounded)).chain(all).take(all.len().min(NAMES_A_TURN));
            let names: Vec<Hash> = in_turn.map(|(name, _)| *name).collect();
            let gap = (talk.gap * 5 / 4).clamp(SHORTEST_GAP, LONGEST_GAP);
            *talk = Conversation { last_named: names.last().copied(), turn_at: Some(now), gap };
            self.out.push((*peer, Message::Appeal(Appeal::Asking(names))));
        }
    }

    pub(super) fn forget_asker(&mut self, peer: Peer) {
        self.rulings.questions.values_mut().for_each(|(_, askers)| _ = askers.remove(&peer));
    }

    fn hold_question(&mut self, name: Hash, question: Question, asker: Option<Peer>) {
        let Rulings { questions, question_order, .. } = &mut self.rulings;
        if !questions.contains_key(&name) {
            // The first need not wait for a turn at all.
            let gap = if questions.is_empty() { Duration::ZERO } else { SHORTEST_GAP };
            self.neighbours.values_mut().for_each(|neighbour| neighbour.rulings.gap = gap);
            question_order.push_back(name);
        }
        questions.entry(name).or_insert((question, BTreeSet::new())).1.extend(asker);
        question_order
            .drain(..question_order.len().saturating_sub(MOST_QUESTIONS))
            .for_each(|oldest| _ = questions.remove(&oldest));
    }

    fn keep_ruling(&mut self, ruling: Ruling) {
        let (name, Rulings { questions, known, question_order, ruling_order, detours, waiting_since }) =
            (ruling.question(), &mut self.rulings);
        let askers = questions.remove(&name).into_iter().flat_map(|(_, askers)| askers);
        self.out.extend(askers.map(|asker| (asker, Message::Appeal(Appeal::Ruling(ruling.clone())))));
        (*detours, *waiting_since) = (if questions.is_empty() { 0 } else { *detours }, None);
        known.insert(name, ruling);
        question_order.retain(|other| *other != name);
        ruling_order.push_back(name);
        ruling_order
            .drain(..ruling_order.len().saturating_sub(MOST_RULINGS))
            .for_each(|oldest| _ = known.remove(&oldest));
    }
}
