//! Getting a handshake while strangers hold every place for one.
//!
//! A stranger who never uses an address twice looks like a crowd of honest callers on slow links. Only an enrolled key tells
//! them apart, and TLS shows that too late. So a listener that is full sends a challenge, and keeps nothing. A dialler that
//! answers with its proof gets a pass, which is good for one of the places that are reserved for enrolled keys.

use std::collections::VecDeque;
use std::hash::{BuildHasher, RandomState};
use std::net::SocketAddr;

use ring::{digest, hmac, rand};

use crate::{DATAGRAM, Gate};

/// First bytes that no QUIC packet has, and no probe.
const CHALLENGE: u8 = 0x03;
const RESPONSE: u8 = 0x04;

/// Bounds on the responses that have yet to be checked, and on the passes that have yet to be used.
const MOST_UNCHECKED: usize = 64;
const MOST_PASSES: usize = 512;

/// Stands for the caller's address, as the listener sees it.
pub(crate) type Cookie = [u8; 32];

/// Stands for an enrolled key.
pub(crate) type Caller = u64;

pub(crate) struct Challenge {
    /// The last bytes of the datagram that it answers, which keep out challenges from those who did not see that.
    pub(crate) echo: [u8; 8],
    pub(crate) cookie: Cookie,
}

impl Challenge {
    pub(crate) fn decode(bytes: &[u8]) -> Option<Self> {
        let (echo, cookie) = bytes.strip_prefix(&[CHALLENGE])?.split_first_chunk()?;
        Some(Self { echo: *echo, cookie: cookie.try_into().ok()? })
    }

    fn encode(&self) -> Vec<u8> {
        [&[CHALLENGE][..], &self.echo, &self.cookie].concat()
    }
}

/// A dialler's response. It fills a datagram, so that checking it costs no more for each byte than a handshake does.
pub(crate) fn respond(cookie: &Cookie, gate: &impl Gate) -> Vec<u8> {
    let proof = gate.prove(&subject(cookie));
    let mut datagram = [&[RESPONSE][..], &(proof.len() as u16).to_le_bytes(), &proof].concat();
    datagram.resize(DATAGRAM, 0);
    datagram
}

/// The proof, if this is a response.
pub(crate) fn proof_in(datagram: &[u8]) -> Option<&[u8]> {
    if datagram.len() != DATAGRAM {
        return None;
    }
    let (length, rest) = datagram.strip_prefix(&[RESPONSE])?.split_first_chunk()?;
    rest.get(..u16::from_le_bytes(*length).into())
}

/// What is proved in place of a TLS key. It is a hash, or a listener could have a key of its own choice vouched for.
fn subject(cookie: &Cookie) -> [u8; 32] {
    let hash = digest::digest(&digest::SHA256, &[&b"kestrel handshake pass"[..], cookie].concat());
    hash.as_ref().try_into().expect("SHA-256 has 32 bytes")
}

/// A listener's half.
pub(crate) struct Passes {
    secret: hmac::Key,
    hasher: RandomState,
    unchecked: VecDeque<(SocketAddr, Vec<u8>)>,
    /// One at most for each key. The oldest is first.
    passes: VecDeque<(SocketAddr, Caller)>,
}

impl Passes {
    pub(crate) fn new() -> Self {
        let secret = hmac::Key::generate(hmac::HMAC_SHA256, &rand::SystemRandom::new());
        let secret = secret.expect("the system has given random bytes for the TLS key");
        Self { secret, hasher: RandomState::new(), unchecked: VecDeque::new(), passes: VecDeque::new() }
    }

    /// The challenge in answer to a caller's first flight.
    pub(crate) fn challenge(&self, caller: SocketAddr, flight: &[u8]) -> Vec<u8> {
        Challenge { echo: flight.last_chunk().copied().unwrap_or_default(), cookie: self.cookie(caller) }.encode()
    }

    pub(crate) fn hear(&mut self, caller: SocketAddr, proof: &[u8]) {
        if self.unchecked.len() < MOST_UNCHECKED {
            self.unchecked.push_back((caller, proof.to_vec()));
        }
    }

    /// Gives a pass for each good response.
    pub(crate) fn check(&mut self, gate: &impl Gate) {
        while let Some((address, proof)) = self.unchecked.pop_front() {
            let Some(peer) = gate.check(&subject(&self.cookie(address)), &proof) else { continue };
            let caller = self.hasher.hash_one(peer);
            self.passes.retain(|(_, other)| *other != caller);
            if self.passes.len() == MOST_PASSES {
                self.passes.pop_front();
            }
            self.passes.push_back((address, caller));
        }
    }

    /// Uses up the pass of this address, if it has one.
    pub(crate) fn take(&mut self, address: SocketAddr) -> Option<Caller> {
        let index = self.passes.iter().position(|(holder, _)| *holder == address)?;
        self.passes.remove(index).map(|(_, caller)| caller)
    }

    fn cookie(&self, caller: SocketAddr) -> Cookie {
        hmac::sign(&self.secret, caller.to_string().as_bytes()).as_ref().try_into().expect("SHA-256 has 32 bytes")
    }
}
