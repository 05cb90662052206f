//! What a device says in a QR code, when it has no radio. The reader takes it as a link that lasts for one flush, so a code has
//! no messages and no rules of its own.

use kestrel_lattice::{BlockId, PublicKey};
use kestrel_light::{Hello, Item, Want, conflicts_digest};
use kestrel_store::Disk;
use kestrel_sync::Peer;
use kestrel_wallet::Keep;
use kestrel_wallet::note::SignedNote;

use crate::{Device, Message, NoteMessage};

impl<D: Disk> Device<D> {
    /// One of the owner's payments, for a payee who holds nothing of its proof. None if that cannot be made now.
    pub fn keep_for_payee(&self, id: BlockId) -> Option<Keep> {
        let (want, most_bytes) = (Want { item: Item::Payment(id), known: None }, self.cx.config.proof_bytes);
        let evidence = match self.role.wallet() {
            Some(wallet) => want.evidence(wallet.held(), most_bytes),
            None => self.full()?.supply(&want, most_bytes)?,
        };
        if evidence.is_empty() { None } else { Some(Keep { id, evidence }) }
    }

    /// The note of one of her payments, as it goes to a payee in range.
    pub fn note_for_payee(&self, id: &BlockId) -> Option<NoteMessage> {
        let signed = SignedNote::sign(self.network(), &self.cx.identity.key, self.note(id)?.clone());
        Some(NoteMessage::Note(Box::new(signed)))
    }

    /// Begins a link to the author of a code, and hears its messages. The answers leave with the next flush.
    ///
    /// The author counts as a light wallet, whatever it is, since it can follow up with no gossip.
    pub fn hear_code(&mut self, link: Peer, author: PublicKey, messages: Vec<Message>) {
        self.link_up(link, author);
        let hello = kestrel_light::Message::Hello(Hello { is_light: true, conflicts: conflicts_digest([]) });
        for message in [hello.into()].iter().chain(&messages) {
            self.receive(link, &Message::encode(message), self.cx.clock.now());
        }
    }
}
