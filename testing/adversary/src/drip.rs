//! A false bundle that arrives one byte a second, so that it always looks steady and is never found out.

use std::time::Instant;

use kestrel_lattice::Domain;
use kestrel_node::Message;
use kestrel_sync::session::{self, Delivery, Frame};
use kestrel_sync::transfer::{self, Manifest, Pieces, Sketch};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::cluster::Member;

/// The most that a bundle may have. Each is one zero byte.
const PIECES: u32 = 1 << 14;

/// The bundle, and how much of it has been sent.
pub struct Drip {
    manifest: Manifest,
    index: Vec<u8>,
    began: Option<Instant>,
    sent: u32,
}

impl Drip {
    /// A bundle that claims to have the blocks of this sketch.
    pub fn new(Member { network, identity }: &Member, sketch: Sketch) -> Self {
        let hash = |bytes: &[u8]| *blake3::hash(bytes).as_bytes().first_chunk::<16>().unwrap();
        let index = hash(&[0]).repeat(PIECES as usize);
        let content = (PIECES, 1u32, hash(&index), sketch, None::<u8>);
        let subject = network.subject(&hash(&postcard::to_stdvec(&content).unwrap()));
        let manifest = recode(&(content, &identity.enrolment, identity.key.sign(Domain::Bundle, &subject)));
        Self { manifest, index, began: None, sent: 0 }
    }

    /// Tells a node that the bundle is sought, so that it tells its neighbours that it has the blocks.
    pub fn rumour(&self) -> Message {
        let fetching = recode(&(0u8, None::<u8>, false));
        wrap(transfer::Message::Manifest(self.manifest.clone().into(), fetching, Pieces::default()))
    }

    /// How many pieces have been sent.
    pub fn sent(&self) -> u32 {
        self.sent
    }

    /// Makes the bundle the answer to the node's first request, and then adds a piece each second.
    pub fn tamper(&mut self, mut messages: Vec<Message>) -> Vec<Message> {
        messages.retain(|message| {
            self.began.is_none() && !matches!(message, Message::Session(session::Message::Transfer(_)))
        });
        for message in &mut messages {
            if let Message::Session(session::Message::Frame(_, Frame::Answer { bundle, .. })) = message {
                (*bundle, self.began) = (Delivery::Transfer(self.manifest.clone().into()), Some(Instant::now()));
            }
        }
        // The pieces travel in another lane, and must not overtake the manifest.
        if self.began.is_some_and(|began| began.elapsed().as_secs() > self.sent.into()) {
            let bytes = if self.sent == 0 { self.index.clone() } else { vec![0] };
            messages.push(wrap(transfer::Message::Piece(self.manifest.id(), self.sent, bytes)));
            self.sent += 1;
        }
        messages
    }
}

fn wrap(message: transfer::Message) -> Message {
    Message::Session(session::Message::Transfer(message))
}

/// Builds a value whose fields are private from its bytes on the wire.
fn recode<T: DeserializeOwned>(fields: &impl Serialize) -> T {
    postcard::from_bytes(&postcard::to_stdvec(fields).unwrap()).unwrap()
}
