//! Bringing a payment's note to its payee.
//!
//! A payer who has scanned a code stands beside the payee, though their phones need not have a link. So a note goes
//! straight to the payee if it can, and is otherwise flooded across a few relays. The payer's device keeps it on disk, and
//! tries again until the payee's signed receipt comes back. Notes cross no circuit and no uplink.

mod book;
mod relay;

use std::collections::VecDeque;
use std::time::Duration;

use kestrel_lattice::{Address, BlockId, Network};
use kestrel_store::{Disk, Error, File};
use kestrel_sync::{Meter, Peer, Timer};
use kestrel_wallet::note::{Note, NoteReceipt, RequestName, SignedNote};
use serde::{Deserialize, Serialize};

use self::book::{Delivery, NoteBook};
use self::relay::RelayedNotes;
use crate::{Context, Message};

/// How many relays a note may cross on its first try, and on later ones.
const FIRST_RELAYS: u8 = 3;
const MOST_RELAYS: u8 = 8;
/// These take about six minutes.
const MOST_TRIES: u32 = 12;
/// Only so many of the owner's latest undelivered notes are sent.
const MOST_OUTGOING: usize = 32;
/// A neighbour may bring so many notes and receipts at once, and then one in each [`Timer::NoteRefill`].
const BURST: u32 = 128;

/// What devices say about notes.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum NoteMessage {
    /// Keep this if you are its payee, and otherwise pass it on.
    Note {
        /// How many more devices may pass it on.
        relays_left: u8,
        /// The note.
        signed: Box<SignedNote>,
    },
    /// The payee has it. This goes back the way that the note came.
    Receipt(Box<NoteReceipt>),
}

pub(crate) struct Notes<F> {
    owner: Address,
    book: NoteBook<F>,
    /// Oldest first.
    outgoing: VecDeque<Outgoing>,
    /// The notes to answer with a receipt once they are durable, and the links that they came by.
    unanswered: Vec<(Peer, BlockId)>,
    relayed: RelayedNotes,
    budgets: Meter,
}

struct Outgoing {
    send: BlockId,
    tries: u32,
    next_try: Duration,
    /// The link to the payee on which it last went.
    link: Option<Peer>,
}

impl<F: File> Notes<F> {
    pub fn open(disk: &mut impl Disk<File = F>, owner: Address) -> Result<Self, Error> {
        let book = NoteBook::open(disk, &owner)?;
        let undelivered = book.sends_where(|entry| entry.delivery != Delivery::Done);
        let mut notes = Self {
            owner,
            book,
            outgoing: VecDeque::new(),
            unanswered: Vec::new(),
            relayed: RelayedNotes::default(),
            budgets: Meter::new(BURST, Timer::NoteRefill.period()),
        };
        undelivered.into_iter().for_each(|send| notes.queue(send));
        Ok(notes)
    }

    pub fn get(&self, send: &BlockId) -> Option<&Note> {
        Some(&self.book.note(send)?.note)
    }

    /// The request that a payment to the owner has answered.
    pub fn answered(&self, send: &BlockId) -> Option<RequestName> {
        self.book.get(send)?.answered
    }

    pub fn answers_to(&self, request: RequestName) -> Vec<BlockId> {
        self.book.sends_where(|entry| entry.answered == Some(request))
    }

    pub fn set_answered(&mut self, send: BlockId, request: RequestName) {
        self.book.edit(send).answered = Some(request);
    }

    /// Keeps and sends a note of the owner's, unless its payment has one.
    pub fn send(&mut self, signed: SignedNote) {
        let send = signed.note.send;
        if self.get(&send).is_none() {
            let entry = self.book.edit(send);
            (entry.signed, entry.delivery) = (Some(Box::new(signed)), Delivery::Trying);
            self.queue(send);
        }
    }

    pub fn hear<D>(&mut self, cx: &mut Context<D>, network: &Network, peer: Peer, message: NoteMessage) {
        if !self.budgets.take(cx.clock.now(), cx.address_of(peer)) {
            return;
        }
        match message {
            NoteMessage::Note { signed, .. } if signed.note.send.account == self.owner => {}
            NoteMessage::Note { signed, .. } if signed.note.payee == self.owner => self.keep(network, peer, signed),
            NoteMessage::Note { relays_left, signed } => {
                let relays_left = relays_left.min(MOST_RELAYS);
                let is_wanted =
                    relays_left > 0 && !self.relayed.is_duplicate(&cx.clock, &signed.note.send, relays_left);
                if is_wanted && signed.is_authentic(network) {
                    self.relayed.insert(&cx.clock, &signed.note, peer, relays_left);
                    forward(cx, network, &signed, cx.address_of(peer), relays_left - 1);
                }
            }
            NoteMessage::Receipt(receipt) if receipt.send.account == self.owner => self.take_receipt(&receipt),
            NoteMessage::Receipt(receipt) => {
                if let Some(back) = self.relayed.take_way_back(&receipt)
                    && cx.neighbours.contains_key(&back)
                {
                    cx.send(back, Message::Note(NoteMessage::Receipt(receipt)));
                }
            }
        }
    }

    /// Sends what is due, and makes every change durable. `is_held` says whether the wallet has a payment.
    pub fn poll<D: Disk<File = F>>(
        &mut self,
        cx: &mut Context<D>,
        network: &Network,
        is_held: impl Fn(&BlockId) -> bool,
    ) {
        for outgoing in &mut self.outgoing {
            outgoing.poll(cx, network, &mut self.book);
        }
        let committed = self.book.commit(&mut cx.disk, is_held);
        cx.note_sync(committed);
        for (peer, send) in std::mem::take(&mut self.unanswered) {
            if self.book.is_durable() && cx.neighbours.contains_key(&peer) {
                let receipt = NoteReceipt::sign(&cx.identity.key, send);
                cx.send(peer, Message::Note(NoteMessage::Receipt(Box::new(receipt))));
            }
        }
    }

    fn queue(&mut self, send: BlockId) {
        if self.get(&send).is_some_and(|note| note.payee == self.owner) {
            return;
        }
        if self.outgoing.len() == MOST_OUTGOING {
            self.outgoing.pop_front();
        }
        self.outgoing.push_back(Outgoing { send, tries: 0, next_try: Duration::ZERO, link: None });
    }

    /// The first note for a payment stands, so that its payer cannot move it to another request.
    fn keep(&mut self, network: &Network, peer: Peer, signed: Box<SignedNote>) {
        if !signed.is_authentic(network) {
            return;
        }
        let send = signed.note.send;
        if self.get(&send).is_none() {
            self.book.edit(send).signed = Some(signed);
        }
        self.unanswered.push((peer, send));
    }

    fn take_receipt(&mut self, receipt: &NoteReceipt) {
        let Some(index) = self.outgoing.iter().position(|it| it.send == receipt.send) else { return };
        if self.get(&receipt.send).is_some_and(|note| receipt.is_from(&note.payee)) {
            self.outgoing.remove(index);
            self.book.edit(receipt.send).delivery = Delivery::Done;
        }
    }
}

impl Outgoing {
    fn poll<D: Disk>(&mut self, cx: &mut Context<D>, network: &Network, book: &mut NoteBook<D::File>) {
        let Some(signed) = book.note(&self.send) else { return };
        let is_trying = book.get(&self.send).is_some_and(|entry| entry.delivery == Delivery::Trying);
        let link = link_to(cx, &signed.note.payee);
        let is_new_link = link.is_some() && link != self.link;
        let is_due = is_trying && !cx.neighbours.is_empty() && cx.clock.reached(self.next_try);
        if !is_new_link && !is_due {
            return;
        }
        forward(cx, network, signed, self.send.account, if self.tries == 0 { FIRST_RELAYS } else { MOST_RELAYS });
        self.link = link;
        self.next_try = cx.clock.now() + Timer::NoteRetry.backoff(Timer::LongestNoteRetry, self.tries.min(MOST_TRIES));
        self.tries += 1;
        if self.tries == MOST_TRIES {
            book.edit(self.send).delivery = Delivery::OnContact;
        } else if is_trying {
            cx.clock.wake_by(self.next_try);
        }
    }
}

/// The newest link to a device. An older one may be dead.
fn link_to<D>(cx: &Context<D>, address: &Address) -> Option<Peer> {
    cx.neighbours.iter().rfind(|(peer, it)| it.address == *address && !peer.is_circuit()).map(|(peer, _)| *peer)
}

/// Sends a note to its payee if that is a neighbour, and otherwise to each neighbour but the one that it is `from`.
fn forward<D>(cx: &mut Context<D>, network: &Network, signed: &SignedNote, from: Address, relays_left: u8) {
    let message = |relays_left| Message::Note(NoteMessage::Note { relays_left, signed: Box::new(signed.clone()) });
    if let Some(link) = link_to(cx, &signed.note.payee) {
        return cx.send(link, message(0));
    }
    if relays_left == 0 {
        return;
    }
    let skipped = [from, signed.note.send.account, network.ledger().address()];
    let mut messages = Vec::new();
    for (&peer, neighbour) in &cx.neighbours {
        if !skipped.contains(&neighbour.address) && link_to(cx, &neighbour.address) == Some(peer) {
            messages.push((peer, message(relays_left)));
        }
    }
    cx.send_all(messages);
}
