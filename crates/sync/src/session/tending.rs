//! The life of a talk with one neighbour: beginning it, and acting on its words until the round has an outcome.

use std::time::Duration;

use kestrel_lattice::{BlockStore, Lattice};

use super::message::{Wish, Word};
use super::neighbour::Us;
use super::talk::{Getting, Giving, Offer, Stage, Talk};
use super::{Event, Merge, desk, forks, give};
use crate::gossip::{Gossip, Item};
use crate::reconcile::{self, Asker, Reconciliation};
use crate::transfer::Depot;
use crate::{Peer, Role};

/// The live gossip has fallen behind once this much that a peer offered is still to be fetched.
const SWAMPED: usize = 1024;
/// A round between a device that has merged and one that has not is dear, so the first waits this long for the second.
const STRAGGLER: Duration = Duration::from_secs(120);

impl<D: Depot> Merge<D> {
    /// Begins, joins or gives up a talk.
    pub(super) fn tend<S: BlockStore>(
        &mut self,
        now: Duration,
        lattice: &Lattice<S>,
        gossip: &mut Gossip,
        us: Us,
        peer: Peer,
    ) {
        let must_wait = match self.desk {
            Some(_) => self.is_kept_waiting(now, lattice, peer),
            None => self.swarm.is_behind(peer) && self.merged_at.is_some_and(|at| now < at + STRAGGLER),
        };
        let is_bringing = self.swarm.is_bringing(now, peer);
        let Some(neighbour) = self.neighbours.get_mut(&peer) else { return };
        // While checkpoints flow, most of a backlog arrives with them, and never has to be fetched.
        let most = SWAMPED * if self.is_fed { 4 } else { 1 };
        neighbour.hush |= gossip.give_up_if_swamped(peer, most) || is_bringing;
        gossip.hold(peer, neighbour.has_hushed_us());
        if neighbour.talk.is_stuck(now) {
            neighbour.talk.stage = Stage::Over;
            neighbour.miss();
        }
        let blocked = is_bringing || must_wait || !self.has_room || self.swarm.is_unexplained(now, peer);
        let is_changing = self.is_admitting || neighbour.is_unpacking;
        neighbour.watch.look(now, lattice);
        if lattice.equivocation().is_none() {
            neighbour.skip_first_round(now, us);
        }
        let leads = neighbour.is_due(now, us, blocked || is_changing);
        let follows = matches!(neighbour.talk.stage, Stage::Invited) && neighbour.may_follow(now, us);
        let begins = leads || follows && !is_changing;
        if !begins || self.desk.as_mut().is_some_and(|desk| !desk.begins_round(now, lattice)) {
            return;
        }
        // If the peer has the blocks of a bundle that has stalled here, a round as of the moment when that was asked
        // for makes it pack the very same one. Even a fork point that has come since would change every byte.
        let earlier = self.swarm.asked_at(now, peer).filter(|mark| *mark < us.blocks && !neighbour.has_rewound);
        let mark = earlier.unwrap_or(us.blocks);
        if leads {
            let mut key = reconcile::Key::default();
            self.keys.fill(&mut key);
            let asker = match (self.role, Role::of(lattice.network(), &neighbour.key)) {
                (ours, _) if ours.answers_all() => Asker::Follower,
                (_, theirs) if theirs.answers_all() => Asker::Leader,
                _ => Asker::Both,
            };
            let (round, messages) = Reconciliation::lead(lattice, mark, key, asker);
            neighbour.talk = Talk::new(now, neighbour.next_talk());
            neighbour.begin(now, us, mark, round, true);
            self.out.extend(messages.into_iter().map(|message| (peer, neighbour.talk.say(Word::Round(message)))));
        } else {
            neighbour.begin(now, us, mark, Reconciliation::follow(mark), false);
        }
        if earlier.is_some() {
            return;
        }
        // A round compares checkpoints only by number, so it would miss two that the ledger signed with the same.
        let numbers = lattice.equivocation().into_iter().chain([lattice.last_checkpoint().0]);
        let checkpoints = numbers.flat_map(|number| lattice.checkpoints_numbered(number));
        gossip.cover(peer, checkpoints.map(|checkpoint| Item::checkpoint(lattice, &checkpoint)));
    }

    /// Acts on the words that have come, in order.
    pub(super) fn listen<S: BlockStore>(&mut self, now: Duration, lattice: &Lattice<S>, peer: Peer) {
        while let Some(neighbour) = self.neighbours.get_mut(&peer)
            && !matches!(neighbour.talk.stage, Stage::Invited)
            && let Some(word) = neighbour.talk.next_word()
        {
            let talk = &mut neighbour.talk;
            let made_sense = match (&mut talk.stage, word) {
                (Stage::Over, _) => true,
                (Stage::Comparing(round), Word::Round(message)) => {
                    round.receive(lattice, message).is_ok_and(|replies| {
                        self.out.extend(replies.into_iter().map(|reply| (peer, talk.say(Word::Round(reply)))));
                        true
                    })
                }
                (_, Word::Want(wish)) => talk.their_wish.replace(wish).is_none(),
                (_, Word::Answer { caught_up, bundle }) => self.take_answer(now, lattice, peer, caught_up, bundle),
                _ => false,
            };
            self.after_word(lattice, peer, made_sense);
        }
    }

    fn after_word<S: BlockStore>(&mut self, lattice: &Lattice<S>, peer: Peer, made_sense: bool) {
        let Some(neighbour) = self.neighbours.get_mut(&peer) else { return };
        if !made_sense {
            self.out.push((peer, neighbour.talk.say(Word::Stop)));
            neighbour.talk.stage = Stage::Over;
            return neighbour.miss();
        }
        if let (Stage::Comparing(round), Getting::Unknown) = (&neighbour.talk.stage, neighbour.talk.getting) {
            neighbour.talk.getting = round.wanted().map_or(Getting::Unknown, Getting::Undecided);
        }
        if let Stage::Comparing(round) = &mut neighbour.talk.stage
            && let Some(reconcile::Outcome { missing, wanted, fork_points }) = round.take_outcome()
        {
            self.events.push(Event::Compared { peer, giving: missing.blocks.len(), getting: wanted });
            let is_heavy = give::is_heavy(lattice, &missing, self.packer.config.large_blocks);
            let question = self.desk.as_ref().filter(|_| is_heavy).map(|_| desk::question(lattice, &missing));
            let offer = Box::new(Offer { missing, fork_points, is_heavy, question });
            neighbour.talk.stage = Stage::Trading(Giving::Unasked(offer));
        }
        if let (Stage::Trading(giving @ Giving::Unasked(_)), Some(wish)) =
            (&mut neighbour.talk.stage, neighbour.talk.their_wish)
            && let Giving::Unasked(offer) = std::mem::replace(giving, Giving::Done)
            && wish != Wish::Nothing
        {
            self.out.extend(forks::show(lattice, &offer, self.packer.config.large_blocks).map(|forks| (peer, forks)));
            *giving = Giving::Asked(offer);
        }
    }
}
