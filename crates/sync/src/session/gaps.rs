//! Filling the gaps that roll-ups have left: the oldest first, from one peer at a time.
//!
//! **Invariant:** while there is a gap, each peer is asked for it in turn, so one that is silent or lies only costs time.
//!
//! A peer that lacks those checkpoints says so, and says again when it has them. So a valley that has lost its link hardly asks at all.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use kestrel_lattice::{BlockStore, RollUp};

use super::{Context, Message};
use crate::bundle::singles;
use crate::{Peer, Timer};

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
    /// The first number of the request that it has yet to answer. Decoding is real work, so it gets one try for each.
    owed: Option<u64>,
    /// What it has asked for, and whether it has been told that those are not held here.
    wanted: Option<(RangeInclusive<u64>, bool)>,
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
        if RollUp::may_cover(cx.lattice.network(), &numbers) {
            self.links.entry(peer).and_modify(|link| link.wanted = Some((numbers, false)));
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
        self.awaited.take_if(|(awaited, _)| *awaited == peer);
        let roll_up = cx.lattice.unfilled_roll_ups().find(|roll_up| roll_up.first == first).copied();
        let (Some(link), Some(bytes)) = (self.links.get_mut(&peer), bytes) else { return false };
        if !cx.health.has_room || link.owed != Some(first) {
            return false;
        }
        link.owed = None;
        let Some(roll_up) = roll_up else {
            // Those checkpoints have come another way meanwhile, which is no fault of this peer's.
            link.asked_at = None;
            return false;
        };
        let Some(checkpoints) = singles::decode(cx.lattice, &roll_up, bytes) else {
            tracing::warn!(first, "a peer's checkpoints are not those of the roll-up");
            return false;
        };
        checkpoints.iter().for_each(|checkpoint| _ = cx.lattice.insert_checkpoint(checkpoint));
        cx.lattice.update();
        if !cx.lattice.is_in_gap(roll_up.last) {
            link.asked_at = None;
        }
        cx.lattice.missing_checkpoints() == 0
    }

    /// Serves the peers, and asks the next one unless a large bundle `is_admitting`.
    pub fn poll<S: BlockStore>(&mut self, cx: &mut Context<S>, is_admitting: bool) {
        for (peer, link) in &mut self.links {
            link.serve(cx, *peer);
        }
        let Some(&RollUp { first, last, .. }) = cx.lattice.unfilled_roll_ups().next() else { return };
        if is_admitting || !cx.health.has_room {
            return;
        }
        if self.awaited.is_some_and(|(_, since)| !cx.clock.expired(Timer::GapRequest, since)) {
            return;
        }
        let is_due =
            |link: &Link| link.has_news || link.asked_at.is_none_or(|at| cx.clock.expired(Timer::GapRetry, at));
        let due = self.links.iter_mut().filter(|(_, link)| is_due(link));
        let Some((&peer, link)) = due.min_by_key(|(_, link)| link.asked_at) else { return };
        (link.asked_at, link.has_news, link.owed) = (Some(cx.clock.now()), false, Some(first));
        self.awaited = Some((peer, cx.clock.now()));
        cx.clock.wake_after(Timer::GapRequest);
        cx.send(peer, Message::WantSingles(first, last));
    }
}

impl Link {
    fn serve<S: BlockStore>(&mut self, cx: &mut Context<S>, peer: Peer) {
        let Some((numbers, is_declined)) = &mut self.wanted else { return };
        let first = *numbers.start();
        if !cx.lattice.counts_singly(numbers) || cx.lattice.is_switching() {
            if !*is_declined {
                *is_declined = true;
                cx.send(peer, Message::Singles(first, None));
            }
        } else if *is_declined {
            self.wanted = None;
            cx.send(peer, Message::HasSingles);
        } else if self.served_at.is_none_or(|at| cx.clock.expired(Timer::GapAnswer, at)) {
            let bytes = singles::encode(cx.lattice, numbers.clone());
            (self.wanted, self.served_at) = (None, Some(cx.clock.now()));
            cx.send(peer, Message::Singles(first, bytes));
        }
    }
}

#[cfg(test)]
mod tests {
    use kestrel_lattice::town::Town;
    use kestrel_lattice::{Lattice, Ref, RollUpSigner};

    use super::*;
    use crate::session::{Health, Output};
    use crate::{Budgets, Clock, Config};

    #[test]
    fn a_peer_whose_answer_comes_after_its_gap_is_filled_is_asked_for_the_next() {
        let mut town = Town::new(&[500]);
        let mut reader = Lattice::new(town.fixture.network.clone(), town.lattice.store().clone());
        let mut heads = Vec::new();
        for number in 2..=2 * RollUp::STEP {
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
        assert_eq!(reader.missing_checkpoints(), 2 * RollUp::STEP - 1);

        let (mut gaps, peer, mut out) = (Gaps::default(), Peer(1), Vec::new());
        let (clock, config, budgets) = (&Clock::default(), &Config::DEFAULT, &mut Budgets::default());
        let health = Health {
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
        let mut cx = Context { clock, config, lattice: &mut reader, budgets, health, out: &mut out };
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
}
