//! Filling the gaps that roll-ups have left: the oldest first, from one peer at a time.
//!
//! **Invariant:** while there is a gap, each peer is asked for it in turn, so one that is silent or lies only costs time.
//!
//! A peer that lacks those checkpoints says so, and says again when it has them. So a valley that has lost its link hardly asks at all.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::RangeInclusive;
use std::time::Duration;

use kestrel_lattice::{BlockStore, RollUp};

use super::{Context, Message};
use crate::bundle::singles;
use crate::{Peer, Timer};

/// So many gaps are asked of a peer that is filling them. One answer then crosses the link while another is coded or checked.
const WINDOW: usize = 2;

#[derive(Default)]
pub(super) struct Gaps {
    links: BTreeMap<Peer, Link>,
    /// The peer whose answer is awaited, and since when.
    awaited: Option<(Peer, Duration)>,
}

#[derive(Default)]
struct Link {
    /// When it was last asked, unless it then gave what was asked for. The peer that has waited longest is next.
    asked_at: Option<Duration>,
    /// Whether it may be asked again before [`Timer::GapRetry`].
    has_news: bool,
    /// The first number of each request that it has yet to answer. Decoding is real work, so it gets one try for each.
    owed: BTreeSet<u64>,
    /// Whether it has given what was asked for since it was last asked.
    has_supplied: bool,
    /// What it has asked for, and the oldest range of which it has been told that it is not held here.
    wanted: VecDeque<RangeInclusive<u64>>,
    declined: Option<RangeInclusive<u64>>,
    served_at: Option<Duration>,
}

impl Gaps {
    pub fn link_up(&mut self, peer: Peer) {
        self.links.insert(peer, Link::default());
    }

    pub fn link_down(&mut self, peer: Peer) {
        self.links.remove(&peer);
        self.awaited.take_if(|(awaited, _)| *awaited == peer);
    }

    pub fn hear_want<S: BlockStore>(&mut self, cx: &Context<S>, peer: Peer, numbers: RangeInclusive<u64>) {
        if let Some(link) = self.links.get_mut(&peer)
            && RollUp::may_cover(cx.lattice.network(), &numbers)
        {
            if link.wanted.len() == WINDOW {
                link.wanted.pop_front();
            }
            link.wanted.push_back(numbers);
        }
    }

    /// This peer now has the checkpoints that it lacked.
    pub fn hear_news(&mut self, peer: Peer) {
        self.links.entry(peer).and_modify(|link| link.has_news = true);
    }

    /// Takes a peer's answer about the roll-up that begins at `first`. Returns whether that has filled the last gap.
    pub fn hear_answer<S: BlockStore>(
        &mut self,
        cx: &mut Context<S>,
        peer: Peer,
        first: u64,
        bytes: Option<&[u8]>,
    ) -> bool {
        let was_awaited = self.awaited.take_if(|(awaited, _)| *awaited == peer).is_some();
        let roll_up = cx.lattice.unfilled_roll_ups().find(|roll_up| roll_up.first == first).copied();
        let (Some(link), Some(bytes)) = (self.links.get_mut(&peer), bytes) else { return false };
        if !cx.health.has_room || !link.owed.remove(&first) {
            return false;
        }
        // With none, those checkpoints have come another way meanwhile, which is no fault of this peer's.
        if let Some(roll_up) = roll_up {
            let Some(checkpoints) = singles::decode(cx.lattice, &roll_up, bytes) else {
                tracing::warn!(first, "a peer's checkpoints are not those of the roll-up");
                return false;
            };
            checkpoints.iter().for_each(|checkpoint| _ = cx.lattice.insert_checkpoint(checkpoint));
            cx.lattice.update();
            if cx.lattice.is_in_gap(roll_up.last) {
                return false;
            }
        }
        link.has_supplied = true;
        if was_awaited && !link.owed.is_empty() {
            self.awaited = Some((peer, cx.clock.now()));
        } else {
            link.asked_at = None;
        }
        roll_up.is_some() && cx.lattice.missing_checkpoints() == 0
    }

    /// Serves the peers, and asks the next one unless a large bundle `is_admitting`.
    pub fn poll<S: BlockStore>(&mut self, cx: &mut Context<S>, is_admitting: bool) {
        for (peer, link) in &mut self.links {
            link.serve(cx, *peer);
        }
        if cx.lattice.unfilled_roll_ups().next().is_none() || is_admitting || !cx.health.has_room {
            return;
        }
        if let Some((peer, since)) = self.awaited
            && !cx.clock.expired(Timer::GapRequest, since)
        {
            if let Some(link) = self.links.get_mut(&peer).filter(|link| link.has_supplied) {
                link.ask(cx, peer);
            }
            return;
        }
        let is_due =
            |link: &Link| link.has_news || link.asked_at.is_none_or(|at| cx.clock.expired(Timer::GapRetry, at));
        let due = self.links.iter_mut().filter(|(_, link)| is_due(link));
        let Some((&peer, link)) = due.min_by_key(|(_, link)| link.asked_at) else { return };
        link.owed.clear();
        link.ask(cx, peer);
        self.awaited = Some((peer, cx.clock.now()));
        cx.clock.wake_after(Timer::GapRequest);
    }
}

impl Link {
    /// Asks for the oldest gap, and for the next too if the peer has just filled one.
    fn ask<S: BlockStore>(&mut self, cx: &mut Context<S>, peer: Peer) {
        let window = if self.has_supplied { WINDOW } else { 1 };
        (self.asked_at, self.has_news, self.has_supplied) = (Some(cx.clock.now()), false, false);
        for RollUp { first, last, .. } in Vec::from_iter(cx.lattice.unfilled_roll_ups().take(window).copied()) {
            if self.owed.len() < window && self.owed.insert(first) {
                cx.send(peer, Message::WantSingles(first, last));
            }
        }
    }

    fn serve<S: BlockStore>(&mut self, cx: &mut Context<S>, peer: Peer) {
        let lattice = &*cx.lattice;
        let is_held = |numbers: &RangeInclusive<u64>| lattice.counts_singly(numbers) && !lattice.is_switching();
        let mut messages = Vec::new();
        if self.declined.take_if(|numbers| is_held(numbers)).is_some() {
            messages.push(Message::HasSingles);
        }
        while let Some(numbers) = self.wanted.front().cloned() {
            if !is_held(&numbers) {
                messages.push(Message::Singles(*numbers.start(), None));
                // Gaps are filled oldest first.
                self.declined.take_if(|declined| declined.start() > numbers.start());
                self.declined.get_or_insert(numbers);
            } else if self.served_at.is_none_or(|at| cx.clock.expired(Timer::GapAnswer, at)) {
                self.served_at = Some(cx.clock.now());
                messages.push(Message::Singles(*numbers.start(), singles::encode(lattice, numbers)));
            } else {
                break;
            }
            self.wanted.pop_front();
        }
        messages.into_iter().for_each(|message| cx.send(peer, message));
    }
}

#[cfg(test)]
mod tests {
    use kestrel_lattice::town::Town;
    use kestrel_lattice::{Lattice, MemoryStore, Ref, RollUpSigner};

    use super::*;
    use crate::session::{Health, Output};
    use crate::{Budgets, Clock, Config};

    const HEALTH: Health = Health {
        caught_up: true,
        vouches: false,
        has_room: true,
        is_fed: false,
        is_paced: false,
        is_settling: false,
        is_behind: false,
        is_opening_circuit: false,
        is_village_starting: false,
    };

    /// A town, its roll-ups, and a reader that has counted them.
    fn with_gaps(gaps: u64) -> (Town, Vec<RollUp>, Lattice<MemoryStore>) {
        let mut town = Town::new(&[500]);
        let mut reader = Lattice::new(town.fixture.network.clone(), town.lattice.store().clone());
        let mut heads = Vec::new();
        for number in 2..=gaps * RollUp::STEP {
            let last = town.send(1, 0, 1);
            town.anchor();
            if number % RollUp::STEP == 0 {
                heads.push(if heads.is_empty() { town.heads.clone() } else { vec![last] });
            }
        }
        for at in (reader.len()..town.lattice.len()).map(Ref) {
            reader.insert(&town.lattice.id(at), &town.lattice.block(at), town.lattice.stored_proof(at).as_ref());
        }
        reader.take_roll_ups();
        let roll_ups = RollUpSigner::new(RollUp::STEP).advance(&town.lattice, &town.fixture.ledger, usize::MAX);
        for (roll_up, mut heads) in roll_ups.iter().zip(heads) {
            heads.sort();
            assert!(reader.insert_roll_up(roll_up, &heads));
            reader.update();
        }
        assert_eq!(reader.missing_checkpoints(), gaps * RollUp::STEP - 1);
        (town, roll_ups, reader)
    }

    #[test]
    fn a_peer_whose_answer_comes_after_its_gap_is_filled_is_asked_for_the_next() {
        let (town, roll_ups, mut reader) = with_gaps(2);
        let (mut gaps, peer, mut out) = (Gaps::default(), Peer(1), Vec::new());
        let (clock, config, budgets) = (&Clock::default(), &Config::DEFAULT, &mut Budgets::default());
        let mut cx = Context { clock, config, lattice: &mut reader, budgets, health: HEALTH, out: &mut out };
        gaps.link_up(peer);
        gaps.poll(&mut cx, false);
        let answer = singles::encode(&town.lattice, roll_ups[0].numbers()).unwrap();
        for checkpoint in singles::decode(cx.lattice, &roll_ups[0], &answer).unwrap() {
            cx.lattice.insert_checkpoint(&checkpoint);
        }
        cx.lattice.update();
        gaps.hear_answer(&mut cx, peer, 1, Some(&answer));
        gaps.poll(&mut cx, false);
        assert!(matches!(out[..], [_, Output::Send(_, Message::WantSingles(65, 128))]), "{} requests", out.len());
    }

    #[test]
    fn a_peer_is_asked_for_two_gaps_at_once_while_it_fills_them_and_loses_its_turn_by_a_false_answer() {
        let (town, roll_ups, mut reader) = with_gaps(5);
        let (mut gaps, mut out) = (Gaps::default(), Vec::new());
        let (clock, config, budgets) = (&Clock::default(), &Config::DEFAULT, &mut Budgets::default());
        let mut cx = Context { clock, config, lattice: &mut reader, budgets, health: HEALTH, out: &mut out };
        let asked = |gaps: &mut Gaps, cx: &mut Context<MemoryStore>| {
            gaps.poll(cx, false);
            let request = |output| match output {
                Output::Send(Peer(peer), Message::WantSingles(first, _)) => (peer, first),
                _ => panic!("it only asks"),
            };
            Vec::from_iter(cx.out.drain(..).map(request))
        };
        let answer = |gap: usize| singles::encode(&town.lattice, roll_ups[gap].numbers()).unwrap();
        [1, 2].into_iter().for_each(|peer| gaps.link_up(Peer(peer)));
        assert_eq!(asked(&mut gaps, &mut cx), [(1, 1)]);
        gaps.hear_answer(&mut cx, Peer(1), 1, Some(&answer(0)));
        assert_eq!(asked(&mut gaps, &mut cx), [(1, 65), (1, 129)]);
        assert_eq!(asked(&mut gaps, &mut cx), []);
        gaps.hear_answer(&mut cx, Peer(1), 65, Some(&answer(1)));
        assert_eq!(asked(&mut gaps, &mut cx), [(1, 193)]);
        gaps.hear_answer(&mut cx, Peer(1), 129, Some(&answer(0)));
        assert_eq!(asked(&mut gaps, &mut cx), [(2, 129)]);
    }
}
