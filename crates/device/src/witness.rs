//! "Saved": the payer asks every neighbour to keep her block, and the first receipt is enough.
//!
//! She asks each link once. From then on it is the witness that fetches whatever it lacks, by whole id: the blocks
//! before hers, and the sends that her money comes from. So a witness can pass on all that the payment rests on.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use kestrel_lattice::{BlockId, Proof, Ref};
use kestrel_store::Disk;
use kestrel_sync::gossip::{self, missing_funds};
use kestrel_sync::{Peer, Run, Timer};
use kestrel_wallet::{LogEntry, Receipt};

use super::{Action, Device, Message, Offence};

/// Gossip has usually given a neighbour our earlier blocks. Sending a few anyway often saves a round trip.
const SPARE_BLOCKS: u32 = 8;
/// A witness remembers so many of one link's requests, and asks for so many sources on their behalf.
const MOST_REQUESTS: usize = 64;
const MOST_SOURCES: usize = 4096;

/// How far one neighbour has got as our witness.
#[derive(Default)]
pub(super) struct Witness {
    /// It is known to hold our chain below this.
    height: u32,
    /// It has shown that it lacks little of our chain, and so can be a witness at little cost.
    is_current: bool,
    /// Since when a payment has waited that it was not asked to keep.
    spared_since: Option<Duration>,
    /// The last block that it was asked to keep, and when.
    asked: Option<(Ref, Duration)>,
}

/// What one neighbour has asked us to keep, and has no receipt for yet.
#[derive(Default)]
pub(super) struct Payer {
    /// Oldest first, each with the time at which it came.
    requests: VecDeque<(BlockId, Duration)>,
    /// When the last came, or was asked for again.
    heard_at: Duration,
    /// The sources that it has been asked for.
    sources: BTreeSet<BlockId>,
}

impl Witness {
    /// It holds our chain, which is `ours` long, below `height`.
    pub fn holds(&mut self, height: u32, ours: u32) {
        (self.height, self.is_current) = (height, height + SPARE_BLOCKS >= ours);
    }
}

/// The payer's side.
impl<D: Disk> Device<D> {
    /// Asks for the newest payment only, since its receipt covers those before it.
    pub(super) fn seek_witnesses(&mut self) {
        let Some(owner) = &self.owner else { return };
        let Some(newest) = owner.wallet.unsaved().iter().rev().find_map(|id| self.lattice.find(id)) else { return };
        let has_choice = self.neighbours.values().any(|neighbour| neighbour.witness.is_current);
        let id = self.lattice.id(newest);
        let is_full = |peer: &Peer| self.serving.exchange.hello(*peer).is_none();
        for (&peer, neighbour) in
            self.neighbours.iter_mut().filter(|(peer, it)| is_full(peer) && it.key.address() != id.account)
        {
            let witness = &mut neighbour.witness;
            if witness.asked.is_some_and(|(asked, _)| asked == newest) {
                continue;
            }
            // One that would have to fetch much of our chain is asked only if the others do not answer.
            if has_choice && !witness.is_current {
                let since = *witness.spared_since.get_or_insert(self.clock.now());
                if !self.clock.expired(Timer::LastResortWitness, since) {
                    continue;
                }
            }
            let unanswered = witness.asked.map(|(asked, at)| (self.lattice.record(asked).seq, at));
            let from = match unanswered.filter(|(seq, _)| (witness.height..id.seq).contains(seq)) {
                // A busy stall's payments share one request.
                Some((_, at)) if !self.clock.expired(Timer::WitnessBatch, at) => continue,
                Some((seq, _)) => seq + 1,
                None => witness.height.max(id.seq.saturating_sub(SPARE_BLOCKS)),
            };
            witness.asked = Some((newest, self.clock.now()));
            // The block may have come back from a peer without its signature.
            let signed = self.lattice.signed(newest).unwrap_or_else(|| self.identity.key.sign_block(&id));
            let run = Run { proof: Some(Proof::Signed(signed)), ..Run::ending_at(&self.lattice, newest, from) };
            self.actions.push(Action::Send(peer, Message::Keep(run)));
        }
    }

    pub(super) fn take_receipt(&mut self, peer: Peer, receipt: Receipt) -> Result<(), Offence> {
        let (Some(owner), Some(neighbour)) = (&mut self.owner, self.neighbours.get_mut(&peer)) else { return Ok(()) };
        // The signature covers only the hash, so the rest of the id is checked against the block that we hold.
        if receipt.id.account != self.identity.address() || self.lattice.find(&receipt.id).is_none() {
            return Ok(());
        }
        neighbour.witness.holds(receipt.id.seq + 1, receipt.id.seq + 1);
        if owner.wallet.unsaved().first().is_none_or(|oldest| oldest.seq > receipt.id.seq) {
            return Ok(());
        }
        if !receipt.is_from(&neighbour.key) {
            return Err(Offence::Receipt);
        }
        let entry = LogEntry::Saved { witness: neighbour.key, receipt };
        // If this entry is lost, the wallet just asks again after its next start.
        _ = owner.wallet_log.write(&entry);
        self.actions.extend(owner.wallet.record(&mut self.lattice, entry).into_iter().map(Action::Saved));
        self.neighbours.values_mut().for_each(|neighbour| neighbour.witness.spared_since = None);
        Ok(())
    }
}

/// The witness's side.
impl<D: Disk> Device<D> {
    pub(super) fn keep(&mut self, peer: Peer, run: Run) -> Result<(), Offence> {
        if run.account != self.neighbours[&peer].key.address() {
            return Err(Offence::NotItsOwn);
        }
        let sender = self.sender(peer);
        let id = if self.storage_full || sender.allowance == 0 {
            run.last_id(self.lattice.network())
        } else {
            self.gossip.receive_run(&self.clock, &mut self.lattice, sender, run)
        };
        self.note_request(peer, id.map_err(gossip::Offence::Run)?);
        Ok(())
    }

    /// A neighbour wants a receipt for this block of hers.
    pub(super) fn note_request(&mut self, peer: Peer, id: BlockId) {
        let payer = &mut self.neighbours.get_mut(&peer).expect("only a neighbour is heard").payer;
        payer.requests.truncate(MOST_REQUESTS - 1);
        payer.requests.push_back((id, self.clock.now()));
        payer.heard_at = self.clock.now();
    }

    /// The receipts that are due. They may leave only once the log, which has just been written, is synced.
    pub(super) fn take_due_receipts(&mut self) -> Vec<Action> {
        let asking = self.neighbours.iter().filter(|(_, it)| !it.payer.requests.is_empty()).map(|(peer, _)| *peer);
        let asking: Vec<Peer> = asking.collect();
        let receipt = |peer| {
            let id = self.take_kept(peer)?;
            Some(Action::Send(peer, Message::Receipt(Receipt::sign(&self.identity.key, id))))
        };
        asking.into_iter().filter_map(receipt).collect()
    }

    /// The latest request of a peer that has been met, if any has. Otherwise it asks for what is lacking.
    fn take_kept(&mut self, peer: Peer) -> Option<BlockId> {
        let (has_budget, lattice) = (self.sender(peer).allowance > 0, &self.lattice);
        let payer = &mut self.neighbours.get_mut(&peer)?.payer;
        // A block that came in a slice of a large bundle has no proof until a later slice.
        let held = |(index, (id, _)): (usize, &(BlockId, Duration))| {
            Some((index, lattice.find(id).filter(|at| lattice.is_provable(*at))?))
        };
        let Some((index, at)) = payer.requests.iter().enumerate().rev().find_map(held) else {
            // The run may have come when there was no room or budget for it.
            if self.clock.expired(Timer::WitnessRefetch, payer.heard_at) {
                payer.heard_at = self.clock.now();
                self.clock.expired(Timer::WitnessRefetch, payer.heard_at);
                let missing =
                    payer.requests.back().map(|(id, _)| id).filter(|id| has_budget && lattice.find(id).is_none());
                self.gossip.fetch(peer, *missing?);
            }
            return None;
        };
        let funds = missing_funds(lattice, at);
        let is_coming = if self.gossip.is_paused(peer) {
            // A session with the payer brings her whole past. That is worth a short wait, unless it is a large bundle.
            !funds.is_empty()
                && !self.sessions.is_bringing(&self.clock, peer)
                && !self.clock.expired(Timer::WitnessSession, payer.requests[0].1)
        } else {
            let unasked =
                funds.iter().filter(|source| payer.sources.len() < MOST_SOURCES && payer.sources.insert(**source));
            unasked.for_each(|source| self.gossip.fetch(peer, *source));
            funds.iter().any(|source| self.gossip.is_fetching(peer, *source))
        };
        if is_coming {
            return None;
        }
        let id = payer.requests.drain(..=index).next_back().map(|(id, _)| id);
        if payer.requests.is_empty() {
            payer.sources.clear();
        }
        id
    }
}
