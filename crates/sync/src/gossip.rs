//! The live path: tell every neighbour what is new in a few bytes, and fetch each thing from just one of them.
//!
//! It is only an effort. Whatever it drops, or is tricked into ignoring, a [`crate::merge`] finds.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use kestrel_lattice::{Checkpoint, Hash, Lattice, Ref, Shelf};
use serde::{Deserialize, Serialize};

use crate::run::height;
use crate::{BadRun, Peer, Run};

/// News waits this long after the last that a peer was sent, so that a busy mesh sends few, full packets.
const TELL_EVERY: Duration = Duration::from_millis(150);
/// How long a peer may leave all our questions unanswered before they go to others.
const PATIENCE: Duration = Duration::from_secs(4);
/// The most items asked of one peer at a time.
const WINDOW: usize = 128;
/// The most items remembered of one peer's news, and the most kept for it.
const BACKLOG: usize = 8192;
/// An answer is sent once it holds this many blocks or checkpoint heads.
const ANSWER_SIZE: usize = 64;

/// A short name for something that a node holds.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Item {
    /// A block, and all before it in its account.
    Head {
        /// The start of the address.
        account: [u8; 8],
        /// The block's place.
        seq: u32,
        /// The start of its hash.
        hash: [u8; 4],
    },
    /// A checkpoint.
    Checkpoint {
        /// Its number.
        number: u64,
        /// The start of its hash.
        hash: [u8; 4],
    },
}

/// What peers say to each other.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Message {
    /// I hold these.
    Have(Vec<Item>),
    /// Send me these; for a head, from this sequence number on.
    Want(Vec<(Item, u32)>),
    /// Blocks towards each head that was wanted, unless I cannot vouch for any.
    Runs(Vec<(Item, Option<Run>)>),
    /// A checkpoint that was wanted.
    Checkpoint(Checkpoint),
}

/// What no honest peer sends.
#[derive(Debug, thiserror::Error)]
pub enum Offence {
    /// See the message.
    #[error("a bad run of blocks: {0}")]
    Run(#[from] BadRun),
    /// See the message.
    #[error("a checkpoint that the ledger did not sign")]
    Checkpoint,
}

/// One node's gossip with all its peers.
#[derive(Default)]
pub struct Gossip {
    peers: BTreeMap<Peer, Neighbour>,
    /// What is being fetched, and who else has it.
    fetching: BTreeMap<Item, Vec<Peer>>,
    outbox: Vec<(Peer, Message)>,
}

#[derive(Default)]
struct Neighbour {
    untold: BTreeSet<Item>,
    told_at: Option<Duration>,
    is_on_hold: bool,
    /// What it has and we have not asked for yet, with where to start if that is known.
    offered: VecDeque<(Item, Option<u32>)>,
    asked: BTreeSet<Item>,
    answered_at: Duration,
}

impl Item {
    /// The name of a held block.
    pub fn head(lattice: &Lattice<impl Shelf>, at: Ref) -> Self {
        let id = lattice.id(at);
        Self::Head { account: id.account.prefix().to_be_bytes(), seq: id.seq, hash: short(&id.hash) }
    }

    /// The name of a checkpoint.
    pub fn checkpoint(lattice: &Lattice<impl Shelf>, checkpoint: &Checkpoint) -> Self {
        Self::Checkpoint { number: checkpoint.number, hash: short(&checkpoint.hash(lattice.network())) }
    }

    /// Whether something of this name is held.
    pub fn is_held(&self, lattice: &Lattice<impl Shelf>) -> bool {
        self.find_block(lattice).is_some() || self.find_checkpoint(lattice).is_some()
    }

    /// The held block of this name.
    pub fn find_block(&self, lattice: &Lattice<impl Shelf>) -> Option<Ref> {
        let Self::Head { account, seq, hash } = *self else { return None };
        let accounts = lattice.accounts_in(u64::from_be_bytes(account)..=u64::from_be_bytes(account));
        accounts
            .flat_map(|(_, account)| lattice.at_seq(account, seq))
            .find(|at| short(&lattice.record(*at).hash) == hash)
    }

    fn find_checkpoint(&self, lattice: &Lattice<impl Shelf>) -> Option<Checkpoint> {
        let Self::Checkpoint { number, .. } = *self else { return None };
        lattice.checkpoints_numbered(number).find(|held| Self::checkpoint(lattice, held) == *self)
    }

    /// Where our copy of that account ends: the right place to start, unless it has forked.
    fn first_missing(&self, lattice: &Lattice<impl Shelf>) -> u32 {
        let Self::Head { account, seq, .. } = *self else { return 0 };
        let accounts = lattice.accounts_in(u64::from_be_bytes(account)..=u64::from_be_bytes(account));
        accounts.map(|(_, account)| height(lattice, account)).max().unwrap_or(0).min(seq)
    }
}

impl Gossip {
    /// A link has come up.
    pub fn meet(&mut self, peer: Peer) {
        self.peers.insert(peer, Neighbour::default());
    }

    /// A link has gone down.
    pub fn part(&mut self, peer: Peer) {
        let Some(gone) = self.peers.remove(&peer) else { return };
        let begun = gone.offered.into_iter().filter(|(_, from)| from.is_some()).map(|(item, _)| item);
        for item in gone.asked.into_iter().chain(begun) {
            self.ask_another(item);
        }
    }

    /// Tells every peer, but the one that it came from, of something new.
    pub fn announce(&mut self, item: Item, from: Option<Peer>) {
        let holders = self.fetching.remove(&item).unwrap_or_default();
        for (peer, neighbour) in &mut self.peers {
            if Some(*peer) != from && !holders.contains(peer) && neighbour.untold.len() < BACKLOG {
                neighbour.untold.insert(item);
            }
        }
    }

    /// Keeps news from a peer for now, or lets it go again.
    pub fn hold(&mut self, peer: Peer, is_on_hold: bool) {
        self.peers.entry(peer).and_modify(|neighbour| neighbour.is_on_hold = is_on_hold);
    }

    /// A round with this peer begins, and covers any news that is on hold. It does not cover `besides`.
    pub fn cover(&mut self, peer: Peer, besides: impl Iterator<Item = Item>) {
        let Some(neighbour) = self.peers.get_mut(&peer) else { return };
        if neighbour.is_on_hold {
            neighbour.untold.clear();
        }
        neighbour.untold.extend(besides);
    }

    /// Notes that a peer holds these, and will fetch those that we lack.
    pub fn offer(&mut self, lattice: &Lattice<impl Shelf>, peer: Peer, items: impl IntoIterator<Item = Item>) {
        let Some(neighbour) = self.peers.get_mut(&peer) else { return };
        for item in items {
            neighbour.untold.remove(&item);
            if neighbour.offered.len() < BACKLOG && !item.is_held(lattice) {
                neighbour.offered.push_back((item, None));
            }
        }
    }

    /// How many items that this peer offered are still to be fetched from it.
    pub fn backlog(&self, peer: Peer) -> usize {
        self.peers.get(&peer).map_or(0, |neighbour| neighbour.offered.len() + neighbour.asked.len())
    }

    /// Handles a peer's message. Whatever is new and authentic in it is inserted.
    pub fn receive(
        &mut self,
        lattice: &mut Lattice<impl Shelf>,
        peer: Peer,
        message: Message,
        now: Duration,
    ) -> Result<(), Offence> {
        match message {
            Message::Have(items) => self.offer(lattice, peer, items),
            Message::Want(wants) => self.answer(lattice, peer, &wants),
            Message::Runs(runs) => {
                runs.iter().for_each(|(item, _)| self.answered(peer, item, now));
                self.take_runs(lattice, peer, &runs)?;
            }
            Message::Checkpoint(checkpoint) => {
                if !checkpoint.is_authentic(lattice.network()) {
                    return Err(Offence::Checkpoint);
                }
                let item = Item::checkpoint(lattice, &checkpoint);
                self.answered(peer, &item, now);
                if lattice.insert_checkpoint(&checkpoint) {
                    self.announce(item, Some(peer));
                }
                self.fetching.remove(&item);
            }
        }
        Ok(())
    }

    /// The messages that are due.
    pub fn poll(&mut self, lattice: &Lattice<impl Shelf>, now: Duration) -> Vec<(Peer, Message)> {
        let silent = self.peers.values_mut().filter(|neighbour| now > neighbour.answered_at + PATIENCE);
        for item in silent.flat_map(|neighbour| std::mem::take(&mut neighbour.asked)).collect::<Vec<_>>() {
            self.ask_another(item);
        }
        for (&peer, neighbour) in &mut self.peers {
            let may_tell = !neighbour.is_on_hold && neighbour.told_at.is_none_or(|at| now >= at + TELL_EVERY);
            if may_tell && !neighbour.untold.is_empty() {
                neighbour.told_at = Some(now);
                self.outbox.push((peer, Message::Have(std::mem::take(&mut neighbour.untold).into_iter().collect())));
            }
            if neighbour.asked.is_empty() {
                neighbour.answered_at = now;
            }
            let mut wants = Vec::new();
            while neighbour.asked.len() < WINDOW
                && let Some((item, from)) = neighbour.offered.pop_front()
            {
                if item.is_held(lattice) {
                    if from.is_some() {
                        self.fetching.remove(&item);
                    }
                } else if let (Some(holders), None) = (self.fetching.get_mut(&item), from) {
                    if !holders.contains(&peer) && !neighbour.asked.contains(&item) {
                        holders.push(peer);
                    }
                } else {
                    self.fetching.entry(item).or_default();
                    neighbour.asked.insert(item);
                    wants.push((item, from.unwrap_or_else(|| item.first_missing(lattice))));
                }
            }
            if !wants.is_empty() {
                self.outbox.push((peer, Message::Want(wants)));
            }
        }
        std::mem::take(&mut self.outbox)
    }

    fn answer(&mut self, lattice: &Lattice<impl Shelf>, peer: Peer, wants: &[(Item, u32)]) {
        let (mut runs, mut size) = (Vec::new(), 0);
        for &(item, from) in wants.iter().take(WINDOW) {
            if let Some(checkpoint) = item.find_checkpoint(lattice) {
                self.outbox.push((peer, Message::Checkpoint(checkpoint)));
                continue;
            }
            let run = item.find_block(lattice).and_then(|head| Run::towards(lattice, head, from));
            size += run.as_ref().map_or(0, |run| run.bodies.len());
            runs.push((item, run));
            if size >= ANSWER_SIZE {
                self.outbox.push((peer, Message::Runs(std::mem::take(&mut runs))));
                size = 0;
            }
        }
        if !runs.is_empty() {
            self.outbox.push((peer, Message::Runs(runs)));
        }
    }

    /// An answer that comes after our patience has run out is still taken, or a very slow link would carry nothing.
    fn answered(&mut self, peer: Peer, item: &Item, now: Duration) {
        if let Some(neighbour) = self.peers.get_mut(&peer)
            && neighbour.asked.remove(item)
        {
            neighbour.answered_at = now;
        }
    }

    fn take_runs(
        &mut self,
        lattice: &mut Lattice<impl Shelf>,
        peer: Peer,
        runs: &[(Item, Option<Run>)],
    ) -> Result<(), BadRun> {
        let known = lattice.len();
        let mut results = Run::admit(lattice, runs.iter().filter_map(|(_, run)| run.as_ref())).into_iter();
        let mut outcome = Ok(());
        for (item, run) in runs {
            let again_from = match run.as_ref().and_then(|run| Some((run, results.next()?))) {
                Some((run, Ok(last))) => {
                    if last.0 >= known {
                        self.announce(Item::head(lattice, last), Some(peer));
                    }
                    Some(run.seq + run.bodies.len() as u32)
                }
                Some((run, Err(BadRun::Unrooted))) => Some(run.earlier_start(lattice)),
                Some((_, Err(BadRun::Unchecked))) => None,
                Some((_, Err(offence))) => {
                    outcome = Err(offence);
                    None
                }
                None => None,
            };
            match (again_from, self.peers.get_mut(&peer)) {
                _ if item.is_held(lattice) => _ = self.fetching.remove(item),
                (Some(from), Some(neighbour)) if neighbour.offered.len() < 2 * BACKLOG => {
                    neighbour.offered.push_front((*item, Some(from)))
                }
                _ => self.ask_another(*item),
            }
        }
        outcome
    }

    fn ask_another(&mut self, item: Item) {
        for peer in self.fetching.remove(&item).unwrap_or_default() {
            if let Some(neighbour) = self.peers.get_mut(&peer) {
                neighbour.offered.push_front((item, None));
            }
        }
    }
}

fn short(hash: &Hash) -> [u8; 4] {
    std::array::from_fn(|i| hash.0[i])
}
