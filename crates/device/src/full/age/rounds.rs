//! One node's challenges, from when they leave until their stamps count.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use kestrel_lattice::{Address, Network};
use kestrel_sync::{Clock, Peer, Timer};

use crate::message::age::{Batch, Challenge, Digest, Heads, LONGEST_PATH, MOST_MERGED, Response};

/// So many of one child's challenges wait for this node's next.
const CHALLENGES_A_CHILD: usize = 4;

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
}

struct Round {
    peer: Peer,
    sent_at: Duration,
    challenge: Challenge,
    /// This node's nonce, and then a challenge of each of these children.
    batch: Batch,
    children: Vec<Peer>,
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
            waiting.pop_front();
        }
        waiting.push_back(challenge);
    }

    /// At most so many of the children's challenges. The children take turns.
    pub(super) fn take_challenges(&mut self, most: usize) -> Vec<(Peer, Challenge)> {
        let mut taken = Vec::new();
        while taken.len() < most && !self.children.is_empty() {
            let turns = self.children.iter_mut().take(most - taken.len());
            taken.extend(turns.filter_map(|(peer, waiting)| Some((*peer, waiting.pop_front()?))));
            self.children.retain(|_, waiting| !waiting.is_empty());
        }
        taken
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
    pub(super) fn challenge(&mut self, clock: &Clock, peer: Peer, accounts: Vec<(Address, u32)>) -> Challenge {
        let mut nonce = Digest::default();
        self.nonces.fill(&mut nonce);
        let (mut batch, mut children) = (Batch(vec![nonce]), Vec::new());
        for (child, theirs) in self.take_challenges(MOST_MERGED - 1) {
            batch.0.push(theirs.digest);
            children.push(child);
        }
        let (challenge, sent_at) = (Challenge { digest: batch.digest(), accounts }, clock.now());
        self.last_sent = Some((peer, sent_at));
        self.rounds.push_back(Round { peer, sent_at, challenge: challenge.clone(), batch, children, checkpoint: None });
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
        let (round, Response { mut path, stamp, mut heads, .. }) = (&mut self.rounds[index], response);
        round.checkpoint = Some(stamp.checkpoint);
        if heads.digest(&round.challenge.accounts) != stamp.heads {
            heads = Heads::Unknown;
        }
        let mut for_children = Vec::new();
        if path.len() < LONGEST_PATH {
            path.push(round.batch.clone());
            for (&child, &digest) in round.children.iter().zip(&round.batch.0[1..]) {
                for_children.push((child, Response { digest, path: path.clone(), stamp, heads: Heads::Unknown }));
            }
        }
        Some(Answered { sent_at: round.sent_at, heads, for_children })
    }
}
