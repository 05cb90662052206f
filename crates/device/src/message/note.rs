//! A payment's note, on its way to the payee.

use kestrel_lattice::{Address, Enrolment, PublicKey};
use kestrel_wallet::note::{NoteReceipt, SignedNote};
use kestrel_wallet::sealed_note::SealedNote;
use serde::{Deserialize, Serialize};

/// What devices say about notes.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum NoteMessage {
    /// From a payer to her neighbour, who is the payee.
    Note(Box<SignedNote>),
    /// The payee has it.
    Receipt(Box<NoteReceipt>),
    /// About a note between two devices that are not neighbours.
    Relayed(NoteTag, NoteStep),
}

/// Names one try at delivering one note.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct NoteTag {
    /// Tells nobody but the payer which note it is.
    pub note: [u8; 8],
    /// How many tries went before.
    pub attempt: u8,
}

/// The steps of a try, in their order.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum NoteStep {
    /// Pass it on to all, unless this payee is a neighbour.
    Search {
        /// The payee.
        payee: Address,
        /// How many more devices may pass it on.
        relays_left: u8,
    },
    /// The payee's key, back the way that the search came.
    Found(Box<PublicKey>),
    /// The note, the way that the key came.
    Sealed(SealedNote),
    /// The payee has it.
    Receipt(Box<NoteReceipt>),
    /// In place of a note, from a payer who cannot otherwise show that the payee is enrolled.
    WantVoucher,
    /// The answer, in place of a receipt.
    Voucher(Box<Enrolment>),
}
