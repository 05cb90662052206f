//! "Saved": the payer asks her neighbours to keep her block, and the first receipt is enough.
//!
//! She asks each link once for each block. From then on it is the witness that fetches whatever it lacks.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use kestrel_lattice::{Address, BlockId};
use kestrel_sync::{Clock, Peer, Timer};

/// A neighbour has usually had her earlier blocks from elsewhere. Sending a few anyway often saves a round trip.
const SPARE_BLOCKS: u32 = 8;
/// She looks this far back among her unsaved payments for one to a neighbour.
const LOOK_BACK: usize = 256;
/// Each end remembers so many of one link's requests.
const MOST_REQUESTS: usize = 64;

/// A neighbour that is to be sent a [`crate::Keep`].
#[derive(Debug, Clone, Copy)]
pub struct KeepRequest {
    /// The neighbour.
    pub peer: Peer,
    /// The block.
    pub id: BlockId,
    /// The first block of its chain that the neighbour is not known to hold, or to have been sent.
    pub lacks_from: u32,
    /// Whether the block pays that neighbour.
    pub is_payee: bool,
}

impl KeepRequest {
    /// The first block to send to a full node, which fetches any others that it lacks.
    pub fn first_for_full_node(&self) -> u32 {
        self.lacks_from.max(self.id.seq.saturating_sub(SPARE_BLOCKS)).clamp(1, self.id.seq)
    }
}

/// Why the owner's latest payment is not saved yet.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Unsaved {
    /// No other device is in range.
    Alone,
    /// Every neighbour has said that it has no room. A certified node anywhere on her route can still save it.
    NoRoom,
    /// Her neighbours have been asked, and have not answered yet.
    Asking,
}

/// The payer's side: how far each neighbour has got as her witness.
#[derive(Default)]
pub(crate) struct Witnesses(BTreeMap<Peer, Witness>);

struct Witness {
    address: Address,
    is_light: bool,
    /// Whether it has greeted or answered her, so that she knows which kind of device it is.
    has_spoken: bool,
    /// It is known to hold her chain below this.
    height: u32,
    /// It has shown that it lacks little of her chain, and so can be a witness at little cost.
    is_current: bool,
    /// Its last answer was that it has no room.
    has_no_room: bool,
    /// Since when a payment has waited that it was not asked to keep.
    spared_since: Option<Duration>,
    /// The last block that it was asked to keep, and when.
    asked: Option<(BlockId, Duration)>,
    /// The sequence numbers of the requests that have no receipt yet, oldest first.
    in_flight: Vec<u32>,
    /// The last payment to it that it was sent.
    paid: Option<BlockId>,
}

impl Witnesses {
    pub fn link_up(&mut self, peer: Peer, address: Address) {
        let witness = Witness {
            address,
            is_light: false,
            has_spoken: false,
            height: 0,
            is_current: false,
            has_no_room: false,
            spared_since: None,
            asked: None,
            in_flight: Vec::new(),
            paid: None,
        };
        self.0.insert(peer, witness);
    }

    pub fn link_down(&mut self, peer: Peer) {
        self.0.remove(&peer);
    }

    fn neighbours(&self) -> impl Iterator<Item = &Witness> {
        self.0.iter().filter(|(peer, _)| !peer.is_circuit()).map(|(_, witness)| witness)
    }

    pub fn note_light(&mut self, peer: Peer) {
        self.0.entry(peer).and_modify(|witness| (witness.is_light, witness.has_spoken) = (true, true));
    }

    /// A neighbour holds her chain, which is `ours` long, below `height`.
    pub fn note_height(&mut self, peer: Peer, height: u32, ours: u32) {
        if let Some(witness) = self.0.get_mut(&peer) {
            (witness.height, witness.has_no_room, witness.has_spoken) = (height, false, true);
            witness.is_current = height.saturating_add(SPARE_BLOCKS) >= ours;
            witness.in_flight.retain(|seq| *seq >= height);
        }
    }

    pub fn note_no_room(&mut self, peer: Peer) {
        self.0.entry(peer).and_modify(|witness| witness.has_no_room = true);
    }

    pub fn why_unsaved(&self) -> Unsaved {
        if self.0.is_empty() {
            Unsaved::Alone
        } else if self.neighbours().all(|witness| witness.has_no_room) {
            Unsaved::NoRoom
        } else {
            Unsaved::Asking
        }
    }

    pub fn note_saved(&mut self) {
        self.0.values_mut().for_each(|witness| witness.spared_since = None);
    }

    /// Asks for the newest payment only, since its receipt covers those before it. `next_hop` is her way to a full node.
    ///
    /// The first to be asked are the full nodes that lack little, the next hop, and a payee that is a light wallet. The
    /// last are the full nodes at the far ends of circuits, since relays pay for that.
    pub fn seek(
        &mut self,
        clock: &Clock,
        newest: BlockId,
        unsaved: &BTreeMap<BlockId, Address>,
        next_hop: Option<Peer>,
    ) -> Vec<KeepRequest> {
        let is_first_choice = |peer: Peer, witness: &Witness| {
            if witness.has_no_room || peer.is_circuit() {
                return false;
            }
            if !witness.is_light {
                return witness.is_current;
            }
            let is_payee = unsaved.get(&newest) == Some(&witness.address);
            is_payee || Some(peer) == next_hop
        };
        let has_choice = self.0.iter().any(|(peer, witness)| is_first_choice(*peer, witness));
        let mut requests = Vec::new();
        for (&peer, witness) in self.0.iter_mut().filter(|(_, it)| it.address != newest.account) {
            if let Some(id) = witness.unsent_payment(newest, unsaved) {
                witness.paid = Some(id);
                requests.push(witness.ask(clock, peer, id, true));
            }
            if witness.asked.is_some_and(|(asked, _)| asked == newest) {
                continue;
            }
            // A light payee would sign a receipt for the bare send, and its payer might then leave before the proof had gone.
            if !witness.has_spoken && unsaved.get(&newest) == Some(&witness.address) {
                let since = *witness.spared_since.get_or_insert(clock.now());
                if !clock.expired(Timer::NewLink, since) {
                    continue;
                }
            }
            if peer.is_circuit() || has_choice && !is_first_choice(peer, witness) {
                let since = *witness.spared_since.get_or_insert(clock.now());
                let wait = if peer.is_circuit() { Timer::DistantWitness } else { Timer::LastResortWitness };
                if !clock.expired(wait, since) {
                    continue;
                }
            }
            // A busy stall's payments share one request.
            if witness.unanswered(newest).is_none_or(|(_, at)| clock.reached(at + witness.pause())) {
                requests.push(witness.ask(clock, peer, newest, false));
            }
        }
        requests
    }
}

impl Witness {
    /// Her newest payment to this neighbour, if it needs a proof of funds and has not been sent one.
    fn unsent_payment(&self, newest: BlockId, unsaved: &BTreeMap<BlockId, Address>) -> Option<BlockId> {
        if !self.is_light {
            return None;
        }
        let unsent = unsaved.range(..=newest).rev().take(LOOK_BACK).take_while(|(id, _)| Some(**id) != self.paid);
        unsent.into_iter().find(|(_, payee)| **payee == self.address).map(|(id, _)| *id)
    }

    /// The request for a block before `id` that has no receipt yet, if there is one.
    fn unanswered(&self, id: BlockId) -> Option<(BlockId, Duration)> {
        self.asked.filter(|(asked, _)| (self.height..id.seq).contains(&asked.seq))
    }

    /// How long the next request waits behind an unanswered one. Requests are urgent, so a queue of them on a slow link
    /// would hold up her look-ups of payees.
    fn pause(&self) -> Duration {
        let repeats = self.in_flight.len().saturating_sub(1) as u32;
        Timer::WitnessBatch.backoff(Timer::WitnessRefetch, repeats)
    }

    fn ask(&mut self, clock: &Clock, peer: Peer, id: BlockId, is_payee: bool) -> KeepRequest {
        let lacks_from = self.unanswered(id).map_or(self.height, |(asked, _)| asked.seq + 1);
        self.asked = Some((id, clock.now()));
        // Any others are on a branch that she has left.
        self.in_flight.retain(|seq| *seq < id.seq);
        self.in_flight.truncate(MOST_REQUESTS - 1);
        self.in_flight.push(id.seq);
        KeepRequest { peer, id, lacks_from, is_payee }
    }
}

/// A witness's store, as far as one neighbour's requests concern it.
pub trait Store {
    /// The time.
    fn clock(&self) -> &Clock;

    /// Whether it holds this block, and could show another device that it is authentic.
    fn holds(&self, id: &BlockId) -> bool;

    /// Asks the neighbour for a block and its chain, unless there would be no room to keep them.
    fn fetch(&mut self, id: BlockId) -> Keeping;

    /// Undertakes to keep a held block. The oldest unanswered request came at `since`.
    fn keep(&mut self, id: BlockId, since: Duration) -> Keeping;
}

/// Whether a store keeps a block as a witness.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Keeping {
    /// It does. The receipt may leave once the store is synced.
    Kept,
    /// It is fetching the block, or the sends that the payment's money comes from.
    Fetching,
    /// It has no room.
    Full,
}

/// A witness's answer.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Answer {
    /// A receipt for this block is due, once the store is synced.
    Receipt(BlockId),
    /// It has no room now. It will answer again if it gets some.
    NoRoom,
}

/// The witness's side: what one neighbour has asked it to keep, and has no receipt for yet.
#[derive(Default)]
pub struct Witnessing {
    /// Oldest first, each with the time at which it came.
    requests: VecDeque<(BlockId, Duration)>,
    /// When it last asked for a block that it lacks, and when it last had no room.
    fetched_at: Option<Duration>,
    full_at: Option<Duration>,
}

impl Witnessing {
    /// The neighbour wants a receipt for this block.
    pub fn add(&mut self, clock: &Clock, id: BlockId) {
        if self.requests.is_empty() {
            self.fetched_at = None;
        }
        self.requests.truncate(MOST_REQUESTS - 1);
        self.requests.push_back((id, clock.now()));
    }

    /// Whether it has no request.
    pub fn is_idle(&self) -> bool {
        self.requests.is_empty()
    }

    /// Answers the latest request that can be met, if any can. Otherwise it asks for what is lacking.
    pub fn answer(&mut self, store: &mut impl Store) -> Option<Answer> {
        let (&(_, since), &(newest, _)) = self.requests.front().zip(self.requests.back())?;
        let clock = store.clock();
        let has_paused = |since: Option<Duration>| since.is_none_or(|at| clock.expired(Timer::WitnessRefetch, at));
        if !has_paused(self.full_at) {
            return None;
        }
        let held = self.requests.iter().rposition(|(id, _)| store.holds(id));
        let keeping = match held {
            Some(index) => store.keep(self.requests[index].0, since),
            None if has_paused(self.fetched_at) => {
                self.fetched_at = Some(clock.now());
                clock.wake_after(Timer::WitnessRefetch);
                store.fetch(newest)
            }
            None => Keeping::Fetching,
        };
        match keeping {
            Keeping::Kept => {
                (self.fetched_at, self.full_at) = (None, None);
                let index = held?;
                let (id, _) = self.requests[index];
                self.requests.drain(..=index);
                Some(Answer::Receipt(id))
            }
            Keeping::Fetching => None,
            Keeping::Full => {
                let is_news = self.full_at.is_none();
                self.full_at = Some(store.clock().now());
                store.clock().wake_after(Timer::WitnessRefetch);
                if is_news { Some(Answer::NoRoom) } else { None }
            }
        }
    }
}
