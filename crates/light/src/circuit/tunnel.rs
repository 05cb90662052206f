//! One end of a circuit. The relays can read all that crosses it, as any full node can, but can change nothing.
//!
//! Each end first sends its key and a fresh X25519 key. Every later message is authenticated together with both of the latter,
//! its stream and its number in that stream, so none can be forged, replayed, reordered or left out. The first of each stream is
//! signed. The rest have a MAC under the key that the ends have agreed, since every relay pays for each circuit's bytes.

use curve25519_dalek::MontgomeryPoint;
use kestrel_lattice::{Domain, Enrolment, Hash, Network, PublicKey, SecretKey, Signature};
use serde::{Deserialize, Serialize};

use super::{Data, Stream};

/// The most bytes in a greeting, and in any later message.
const GREETING_BYTES: usize = 1 << 10;
const MESSAGE_BYTES: usize = 4 << 20;
/// A forger has one try on each circuit, so SRTP's 80 bits are enough.
const MAC_BYTES: usize = 10;

/// One end of a circuit.
pub struct Tunnel {
    ours: Terms,
    /// The secret half of our X25519 key, and the MACs' key once the far end's greeting has come.
    secret: [u8; 32],
    mac_key: [u8; 32],
    theirs: Option<Greeting>,
    /// How many messages each stream has had, and the part of the next that has come.
    sent: [u64; 2],
    received: [u64; 2],
    partial: [Vec<u8>; 2],
}

#[derive(Serialize, Deserialize)]
struct Greeting {
    key: PublicKey,
    /// The first ledger key has none.
    enrolment: Option<Enrolment>,
    terms: Terms,
}

/// The part of a greeting that every later message covers.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Terms {
    exchange_key: [u8; 32],
    /// Whether this end has opened the circuit as a probe.
    is_probe: bool,
}

/// One of a circuit's two ends.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Side {
    /// This one.
    Near,
    /// The other.
    Far,
}

/// What a cell has completed.
pub enum Heard {
    /// Nothing yet.
    Part,
    /// The far end claims to hold this enrolled key. Its first message will prove that.
    Greeting(Box<PublicKey>),
    /// The holder of that key has sent this.
    Message(Vec<u8>),
}

/// The circuit has carried something that its far end did not send. That may be any relay's doing.
#[derive(Debug)]
pub struct Broken;

impl Tunnel {
    /// Returns the greeting to send first on the control stream. `seed` must be fresh and secret.
    pub fn new(key: PublicKey, enrolment: Option<Enrolment>, seed: [u8; 16], is_probe: bool) -> (Self, Vec<u8>) {
        let secret = blake3::derive_key("kestrel 2027 circuit exchange key", &seed);
        let terms = Terms { exchange_key: MontgomeryPoint::mul_base_clamped(secret).0, is_probe };
        let greeting = postcard::to_stdvec(&Greeting { key, enrolment, terms }).expect("plain data always serialises");
        let (mac_key, theirs, sent, received, partial) = Default::default();
        (Self { ours: terms, secret, mac_key, theirs, sent, received, partial }, greeting)
    }

    /// The key in the far end's greeting.
    pub fn far_key(&self) -> Option<&PublicKey> {
        Some(&self.theirs.as_ref()?.key)
    }

    /// The end that has opened it as a probe, if one has. No relay can change that.
    pub fn prober(&self) -> Option<Side> {
        match &self.theirs {
            _ if self.ours.is_probe => Some(Side::Near),
            Some(theirs) if theirs.terms.is_probe => Some(Side::Far),
            _ => None,
        }
    }

    /// Authenticates the next message of a stream. The far end's greeting must have come.
    pub fn seal(&mut self, network: &Network, key: &SecretKey, stream: Stream, message: &[u8]) -> Vec<u8> {
        let theirs = self.theirs.as_ref().expect("nothing is sent before the greeting has come");
        let subject =
            subject(network, [self.ours, theirs.terms], &theirs.key, stream, self.sent[stream as usize], message);
        self.sent[stream as usize] += 1;
        if self.sent[stream as usize] > 1 {
            return [&self.mac(&subject)[..], message].concat();
        }
        let signature =
            postcard::to_stdvec(&key.sign(Domain::Circuit, &subject)).expect("plain data always serialises");
        [&signature, message].concat()
    }

    /// Takes a cell. `ours` is this end's key.
    pub fn hear(&mut self, network: &Network, ours: &PublicKey, data: Data) -> Result<Heard, Broken> {
        let stream = data.stream as usize;
        self.partial[stream].extend(data.bytes);
        let is_proved = self.received != [0; 2];
        if self.partial[stream].len() > if is_proved { MESSAGE_BYTES } else { GREETING_BYTES } {
            return Err(Broken);
        }
        if !data.is_last {
            return Ok(Heard::Part);
        }
        let bytes = std::mem::take(&mut self.partial[stream]);
        let Some(theirs) = &self.theirs else { return self.hear_greeting(network, ours, &bytes) };

        let number = self.received[stream];
        let subject_of = |message| subject(network, [theirs.terms, self.ours], ours, data.stream, number, message);
        let (is_authentic, message) = if number == 0 {
            let (signature, message) = postcard::take_from_bytes::<Signature>(&bytes).map_err(|_| Broken)?;
            (theirs.key.signed(Domain::Circuit, &subject_of(message), &signature), message)
        } else {
            let (mac, message) = bytes.split_first_chunk().ok_or(Broken)?;
            // A mismatch ends the circuit, so the time that the comparison takes tells a relay nothing that it can use.
            (*mac == self.mac(&subject_of(message)), message)
        };
        if !is_authentic {
            return Err(Broken);
        }
        self.received[stream] += 1;
        Ok(Heard::Message(message.to_vec()))
    }

    fn mac(&self, subject: &Hash) -> [u8; MAC_BYTES] {
        *blake3::keyed_hash(&self.mac_key, &subject.0).as_bytes().first_chunk().expect("a hash has 32 bytes")
    }

    fn hear_greeting(&mut self, network: &Network, ours: &PublicKey, bytes: &[u8]) -> Result<Heard, Broken> {
        let greeting: Greeting = postcard::from_bytes(bytes).map_err(|_| Broken)?;
        let is_enrolled = greeting.enrolment.as_ref().is_some_and(|it| it.key == greeting.key && network.enrols(it));
        if greeting.key == *ours || !is_enrolled && greeting.key != *network.ledger() {
            return Err(Broken);
        }
        let shared = MontgomeryPoint(greeting.terms.exchange_key).mul_clamped(self.secret);
        self.mac_key = blake3::derive_key("kestrel 2027 circuit MAC key", &shared.0);
        Ok(Heard::Greeting(Box::new(self.theirs.insert(greeting).key)))
    }
}

/// `terms` are the sender's and the receiver's.
fn subject(network: &Network, terms: [Terms; 2], to: &PublicKey, stream: Stream, number: u64, message: &[u8]) -> Hash {
    let header = postcard::to_stdvec(&(terms, to.address(), stream, number)).expect("plain data always serialises");
    network.subject(&[&header, message].concat())
}
