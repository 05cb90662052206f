//! A payee hands notes back to a payer who may have lost them with a disk. See [`crate::wallet::unpaid_sales`].

use kestrel_lattice::{BlockId, Network};
use kestrel_store::File;
use kestrel_sync::Peer;
use kestrel_wallet::note::SignedNote;

use super::{Notes, link_to};
use crate::{Context, Message, NoteMessage};

/// A note that goes back once on each link to its payer.
pub(super) struct Returning {
    send: BlockId,
    /// The link on which it last went.
    link: Option<Peer>,
}

impl<F: File> Notes<F> {
    /// A payment's note under its payer's signature.
    pub fn signed(&self, send: &BlockId) -> Option<&SignedNote> {
        self.book.note(send)
    }

    /// From now on, hands back the notes of these payments to the owner.
    pub fn hand_back(&mut self, sends: Vec<BlockId>) {
        let last_link = |send| self.returning.iter().find(|it| it.send == send)?.link;
        self.returning = sends.into_iter().map(|send| Returning { send, link: last_link(send) }).collect();
    }

    pub(super) fn poll_returning<D>(&mut self, cx: &mut Context<D>) {
        for returning in &mut self.returning {
            if let Some(link) = link_to(cx, &returning.send.account)
                && returning.link != Some(link)
                && let Some(signed) = self.book.note(&returning.send)
            {
                returning.link = Some(link);
                cx.send(link, Message::Note(NoteMessage::Note(Box::new(signed.clone()))));
            }
        }
    }

    /// Keeps a note of the owner's own that has come back.
    pub(super) fn keep_returned(&mut self, network: &Network, signed: SignedNote) {
        if signed.is_authentic(network) {
            self.store(signed);
        }
    }
}
