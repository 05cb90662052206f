//! "Saved": the payer asks every neighbour to keep its block, and the first receipt is enough.

use std::time::Duration;

use kestrel_lattice::{BlockId, Body, Ref};
use kestrel_store::Disk;
use kestrel_sync::gossip::{self, Item};
use kestrel_sync::{BadRun, Peer, Run};
use kestrel_wallet::{Note, Receipt};

use super::{Action, Device, Message, Offence};

const ASK_AGAIN: Duration = Duration::from_secs(2);
/// While a request is unanswered, the next waits this long, so that a busy stall's payments share one.
const GATHER: Duration = Duration::from_millis(100);
/// A neighbour that lacks much of our chain is sent it only if no other has answered in this long.
const LAST_RESORT: Duration = Duration::from_millis(400);
/// Gossip has usually given a neighbour our earlier blocks. Sending a few anyway often saves a round trip.
const SPARE_BLOCKS: u32 = 8;

/// How far one neighbour has got as our witness.
#[derive(Default)]
pub(super) struct Conversation {
    /// It is known to hold our chain below this.
    height: u32,
    /// It has said that it lacks all above that.
    is_behind: bool,
    asked: Option<(Ref, Duration)>,
    /// The oldest unsaved payment, and since when it has been that.
    oldest: Option<(BlockId, Duration)>,
}

impl Conversation {
    pub fn learn_height(&mut self, head: Option<u32>) {
        self.height = head.map_or(0, |seq| seq + 1);
    }
}

impl<D: Disk> Device<D> {
    /// Asks for the newest payment only, since its receipt covers those before it.
    pub(super) fn seek_witnesses(&mut self, now: Duration) {
        let Some(owner) = &self.owner else { return };
        let Some(newest) = owner.wallet.unsaved().iter().rev().find_map(|id| self.lattice.find(id)) else { return };
        let (me, seq) = (self.identity.address(), self.lattice.record(newest).seq);
        let oldest = owner.wallet.unsaved().first();
        let all_behind = self.neighbours.values().all(|neighbour| neighbour.witness.is_behind);
        let spare = seq.saturating_sub(SPARE_BLOCKS);
        for (&peer, neighbour) in &mut self.neighbours {
            let talk = &mut neighbour.witness;
            talk.oldest = talk.oldest.filter(|(id, _)| Some(id) == oldest).or(oldest.map(|id| (*id, now)));
            // Long runs go one at a time, or each new payment would add another to a link that is already full.
            let flying = talk.asked.map(|(asked, at)| (self.lattice.record(asked).seq, at));
            let flying = flying.filter(|(sent, at)| (talk.height..seq).contains(sent) && now < *at + ASK_AGAIN);
            let has_room = !talk.is_behind && flying.is_none_or(|(_, at)| now >= at + GATHER);
            let due = talk.asked.is_none_or(|(asked, at)| asked != newest && has_room || now >= at + ASK_AGAIN);
            let is_needed = !talk.is_behind || all_behind || talk.oldest.is_some_and(|(_, at)| now >= at + LAST_RESORT);
            if due && is_needed && neighbour.key.address() != me {
                talk.asked = Some((newest, now));
                // Sending again what is on its way would make each request longer the fuller the link is.
                let next = flying.map_or(talk.height.max(spare), |(sent, _)| sent + 1);
                let from = if talk.is_behind { talk.height } else { next };
                let run = Run::own(&self.lattice, newest, from, &self.identity.key);
                self.actions.extend(run.map(|run| Action::Send(peer, Message::Keep(run))));
            }
        }
    }

    pub(super) fn keep(&mut self, peer: Peer, run: &Run) -> Result<(), Offence> {
        if run.account != self.neighbours[&peer].key.address() {
            return Err(Offence::NotItsOwn);
        }
        let known = self.lattice.len();
        match Run::admit(&mut self.lattice, [run].into_iter())[0] {
            // It came in part of a large bundle, and the run's signature cannot be added to it now.
            Ok(last) if !self.lattice.is_provable(last) => {}
            Ok(last) => {
                if last.0 >= known {
                    self.gossip.announce(Item::head(&self.lattice, last), Some(peer));
                    self.press_payees(run);
                }
                let receipt = Receipt::sign(&self.identity.key, self.lattice.id(last));
                self.promises.push(Action::Send(peer, Message::Receipt(receipt)));
            }
            Err(BadRun::Unrooted) => self.send(peer, Message::KeepFrom(run.earlier_start(&self.lattice))),
            Err(BadRun::Unchecked) => {}
            Err(bad) => return Err(gossip::Offence::Run(bad).into()),
        }
        Ok(())
    }

    /// A payee who is out of the payer's range, but in ours, should not have to wait for the gossip's beat.
    fn press_payees(&mut self, run: &Run) {
        for (&peer, neighbour) in &self.neighbours {
            let address = neighbour.key.address();
            if run.bodies.iter().any(|body| matches!(body, Body::Send { to, .. } if *to == address)) {
                self.gossip.press(peer);
            }
        }
    }

    pub(super) fn resend_from(&mut self, peer: Peer, seq: u32) {
        let talk = self.neighbours.get_mut(&peer).map(|neighbour| &mut neighbour.witness);
        if let Some(talk) = talk.filter(|talk| !talk.is_behind || talk.height != seq) {
            (talk.height, talk.is_behind, talk.asked) = (seq, true, None);
        }
    }

    pub(super) fn take_receipt(&mut self, peer: Peer, receipt: Receipt) -> Result<(), Offence> {
        let (Some(owner), Some(neighbour)) = (&mut self.owner, self.neighbours.get_mut(&peer)) else { return Ok(()) };
        // The signature covers only the hash, so the rest of the id is checked against the block that we hold.
        let ours =
            self.lattice.find(&receipt.id).filter(|at| self.lattice.record(*at).account == owner.wallet.account());
        let Some(kept) = ours else { return Ok(()) };
        let talk = &mut neighbour.witness;
        talk.is_behind &= talk.asked.is_some_and(|(asked, _)| asked != kept);
        if talk.is_behind && talk.height <= receipt.id.seq {
            // A long chain goes in several runs, and the next need not wait.
            talk.asked = None;
        }
        talk.height = receipt.id.seq + 1;
        if owner.wallet.unsaved().first().is_none_or(|oldest| oldest.seq > receipt.id.seq) {
            return Ok(());
        }
        if !receipt.is_from(&neighbour.key) {
            return Err(Offence::Receipt);
        }
        let note = Note::Saved { witness: neighbour.key, receipt };
        // If this note is lost, the wallet just asks again after its next start.
        _ = owner.diary.write(&note);
        self.actions.extend(owner.wallet.record(&mut self.lattice, note).into_iter().map(Action::Saved));
        Ok(())
    }
}
