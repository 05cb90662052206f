//! One node's challenges, from when they leave until their stamps count.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use kestrel_lattice::{Address, Network};
use kestrel_sync::{Clock, Meter, Peer, Timer};

use super::leases::Leases;
use crate::message::age::{
    Ask, Batch, Challenge, Coverage, Digest, Heads, LONGEST_PATH, MOST_ASKERS, MOST_MERGED, Response,
};

/// So many of one child's challenges wait for this node's next. A kiosk sends one in a second while a crowd's queries come.
const CHALLENGES_A_CHILD: usize = 16;
/// The askers that one key may name: at once, which is a whole catchment twice over, and then in a second, which is a fiftieth of an uplink.
const ASKERS: (u32, u32) = (1 << 14, 24);

/// How long ago the ledger last answered a full node.
pub(crate) struct Age {
    nonces: blake3::OutputReader,
    /// Its challenges that can still refresh it, oldest first.
    rounds: VecDeque<Round>,
    /// The link on which it last sent one, and when.
    last_sent: Option<(Peer, Duration)>,
    /// The last whose checkpoint has counted here.
    counted: Option<Contact>,
    /// The challenges that others have sent it.
    children: BTreeMap<Peer, VecDeque<Challenge>>,
    /// The first child whose challenge had no room in its last. That goes first in the next.
    passed_over: Option<Peer>,
    /// Whether its last had an ask of its own.
    has_asked_last: bool,
    pub(super) leases: Leases,
    pub(super) askers: Meter,
    /// How many blocks, held and unrooted, have been compared with the leases.
    pub(super) reviewed: (u32, u64),
}

struct Round {
    peer: Peer,
    sent_at: Duration,
    challenge: Challenge,
    /// This node's nonce, and then the digests of these challenges of its children.
    batch: Batch,
    children: Vec<(Peer, Challenge)>,
    /// The digest of the ask for the head queries that end here.
    own_ask: Option<Digest>,
    /// The checkpoint in its stamp, once that has come.
    checkpoint: Option<u64>,
}

#[derive(Clone, Copy)]
struct Contact {
    peer: Peer,
    sent_at: Duration,
    checkpoint: u64,
}

/// What an authentic response has brought.
pub(super) struct Answered {
    /// When its challenge left.
    pub sent_at: Duration,
    pub heads: Heads,
    pub coverage: Option<Coverage>,
    /// The stamp's checkpoint, if it covers this node's own ask.
    pub covered_at: Option<u64>,
    pub for_children: Vec<(Peer, Response)>,
}

impl Age {
    pub fn new(seed: &[u8; 32]) -> Self {
        Self {
            nonces: blake3::Hasher::new_keyed(seed).update(b"challenges of the ledger").finalize_xof(),
            rounds: VecDeque::new(),
            last_sent: None,
            counted: None,
            children: BTreeMap::new(),
            passed_over: None,
            has_asked_last: false,
            leases: Leases::default(),
            askers: Meter::new(ASKERS.0, Duration::from_secs(1) / ASKERS.1),
            reviewed: (0, 0),
        }
    }

    /// It runs from when the challenge left, so a relay that holds the stamp back can only add to it.
    pub fn get(&self, now: Duration) -> Option<Duration> {
        Some(now.saturating_sub(self.counted?.sent_at))
    }

    /// The link that has brought the last stamp, unless that is stale.
    pub fn fresh_through(&self, clock: &Clock) -> Option<Peer> {
        let Contact { peer, sent_at, .. } = self.counted?;
        if clock.expired(Timer::StaleAge, sent_at) { None } else { Some(peer) }
    }

    pub fn link_down(&mut self, peer: Peer) {
        self.children.remove(&peer);
        self.rounds.iter_mut().for_each(|round| round.children.retain(|(child, _)| *child != peer));
        self.leases.link_down(peer);
    }

    /// Contact is not knowledge, so a stamp refreshes the age only once the node has counted its checkpoint.
    pub fn count(&mut self, clock: &Clock, last_checkpoint: u64) {
        self.counted.take_if(|contact| contact.checkpoint > last_checkpoint);
        self.rounds.retain(|round| clock.now() < round.sent_at + Timer::StaleAge.period());
        for &Round { peer, sent_at, checkpoint, .. } in &self.rounds {
            if let Some(checkpoint) = checkpoint.filter(|number| *number <= last_checkpoint) {
                self.counted = Some(Contact { peer, sent_at, checkpoint });
            }
        }
        self.rounds.retain(|round| self.counted.is_none_or(|contact| round.sent_at > contact.sent_at));
    }

    pub(super) fn hear_challenge(&mut self, peer: Peer, challenge: Challenge) {
        let waiting = self.children.entry(peer).or_default();
        if waiting.len() == CHALLENGES_A_CHILD {
            // A later stamp does all that an earlier one would, except cover its askers.
            let spare = waiting.iter().position(|it| !it.names_askers());
            waiting.remove(spare.unwrap_or(0));
        }
        waiting.push_back(challenge);
    }

    /// Puts the children's unanswered asks back in the queue, since no stamp may come on the link that they left by. The children
    /// would learn of that only from a later stamp, and every level of the tree would then ask again in turn.
    fn take_back_asks(&mut self, old_upstream: Peer) {
        let open = self.rounds.iter().rev().filter(|round| round.peer == old_upstream && round.checkpoint.is_none());
        for (child, challenge) in open.flat_map(|round| round.children.iter().rev()).filter(|(_, it)| it.names_askers())
        {
            let waiting = self.children.entry(*child).or_default();
            if waiting.len() < CHALLENGES_A_CHILD && !waiting.contains(challenge) {
                waiting.push_front(challenge.clone());
            }
        }
    }

    /// All the children's challenges.
    pub(super) fn take_challenges(&mut self) -> Vec<(Peer, Challenge)> {
        let children = std::mem::take(&mut self.children).into_iter();
        children.flat_map(|(peer, waiting)| waiting.into_iter().map(move |challenge| (peer, challenge))).collect()
    }

    /// As many of them as fit in one challenge beside these asks, to which it adds theirs. The children take turns.
    fn merge_challenges(&mut self, asks: &mut Vec<Ask>) -> Vec<(Peer, Challenge)> {
        let mut turns = VecDeque::from_iter(self.children.keys().copied());
        let first = self.passed_over.take();
        turns.rotate_left(turns.partition_point(|peer| Some(*peer) < first));
        let (mut taken, mut askers) = (Vec::new(), asks.iter().map(|ask| ask.0.len()).sum::<usize>());
        while let Some(peer) = turns.pop_front() {
            let waiting = self.children.get_mut(&peer).expect("it was just listed");
            let Some(next) = waiting.front() else { continue };
            let has_room = taken.len() + 1 < MOST_MERGED
                && asks.len() + next.asks.len() <= MOST_MERGED
                && askers + next.askers().count() <= MOST_ASKERS;
            if !has_room {
                self.passed_over.get_or_insert(peer);
                continue;
            }
            askers += next.askers().count();
            asks.extend_from_slice(&next.asks);
            taken.extend(waiting.pop_front().map(|challenge| (peer, challenge)));
            turns.push_back(peer);
        }
        self.children.retain(|_, waiting| !waiting.is_empty());
        taken
    }

    /// Whether its next challenge may have an ask of its own. That must not keep a child's out for ever, nor be kept out.
    pub(super) fn has_turn_to_ask(&self) -> bool {
        self.passed_over.is_none() || !self.has_asked_last
    }

    pub(super) fn has_children_waiting(&self) -> bool {
        !self.children.is_empty()
    }

    /// Whether so long has passed since its last challenge. On a new link the shortest pause will do.
    pub(super) fn is_due(&self, clock: &Clock, upstream: Peer, pause: Timer) -> bool {
        match self.last_sent {
            Some((peer, at)) if peer == upstream => clock.expired(pause, at),
            Some((_, at)) => clock.expired(Timer::NextSlice, at),
            None => true,
        }
    }

    /// A challenge that stands for those of the children too. One that comes later must wait for the next.
    pub(super) fn challenge(
        &mut self,
        clock: &Clock,
        peer: Peer,
        accounts: Vec<(Address, u32)>,
        own_ask: Option<Ask>,
    ) -> Challenge {
        if let Some((old, _)) = self.last_sent.filter(|(old, _)| *old != peer) {
            self.take_back_asks(old);
        }
        let mut nonce = Digest::default();
        self.nonces.fill(&mut nonce);
        let (mut batch, mut children) = (Batch(vec![nonce]), Vec::new());
        let (own_ask, mut asks) = (own_ask.as_ref().map(Ask::digest), Vec::from_iter(own_ask));
        self.has_asked_last = own_ask.is_some();
        for (child, theirs) in self.merge_challenges(&mut asks) {
            batch.0.push(theirs.digest);
            children.push((child, theirs));
        }
        if asks.is_empty() && self.leases.has_unsent() {
            asks.push(Ask(self.leases.take_unsent()));
        }
        let (challenge, sent_at) = (Challenge { digest: batch.digest(), accounts, asks }, clock.now());
        challenge.askers().for_each(|asker| self.leases.note_sent(&asker));
        self.last_sent = Some((peer, sent_at));
        let round = Round { peer, sent_at, challenge: challenge.clone(), batch, children, own_ask, checkpoint: None };
        self.rounds.push_back(round);
        challenge
    }

    /// A challenge gets one response, so false ones cost no more signature checks than true ones.
    pub(super) fn hear_response(&mut self, network: &Network, peer: Peer, response: Response) -> Option<Answered> {
        let is_its = |it: &Round| it.peer == peer && it.challenge.digest == response.digest && it.checkpoint.is_none();
        let index = self.rounds.iter().position(is_its)?;
        if !response.is_authentic(network) {
            self.rounds.remove(index);
            return None;
        }
        let (round, Response { mut path, stamp, mut heads, mut coverage, .. }) = (&mut self.rounds[index], response);
        round.checkpoint = Some(stamp.checkpoint);
        if heads.digest(&round.challenge.accounts) != stamp.heads {
            heads = Heads::Unknown;
        }
        if coverage.as_ref().map(Coverage::digest) != stamp.coverage {
            coverage = None;
        }
        let is_covered = round.own_ask.zip(coverage.as_ref()).is_some_and(|(own, it)| it.asks.contains(&own));
        let covered_at = if is_covered { Some(stamp.checkpoint) } else { None };
        let mut for_children = Vec::new();
        if path.len() < LONGEST_PATH {
            path.push(round.batch.clone());
            for (child, Challenge { digest, asks, .. }) in &round.children {
                let (digest, path, coverage) =
                    (*digest, path.clone(), if asks.is_empty() { None } else { coverage.clone() });
                for_children.push((*child, Response { digest, path, stamp, heads: Heads::Unknown, coverage }));
            }
        }
        Some(Answered { sent_at: round.sent_at, heads, coverage, covered_at, for_children })
    }
}
