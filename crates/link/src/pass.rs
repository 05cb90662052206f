//! Getting a handshake while strangers hold every place for one.
//!
//! A stranger who never uses an address twice looks like a crowd of honest callers on slow links. Only an enrolled key tells
//! them apart, and TLS shows that too late. So a listener that is full sends a challenge, and keeps nothing. A dialler that
//! answers with its proof gets a pass, which is good for one of the places that are reserved for enrolled keys.
//!
//! The proof covers a cookie with the caller's address and the time. A key must answer a later cookie each time, so a
//! response that is overheard is of no use again.

use std::collections::VecDeque;
use std::hash::{BuildHasher, RandomState};
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use ring::{digest, hmac, rand};

use crate::{DATAGRAM, Gate};

/// First bytes that no QUIC packet has, and no probe.
const CHALLENGE: u8 = 0x03;
const RESPONSE: u8 = 0x04;

/// Bounds on the responses that have yet to be checked, and on the passes that are remembered.
const MOST_UNCHECKED: usize = 64;
const MOST_PASSES: usize = 512;
/// A response must come within this time of its challenge.
const COOKIE_LIFETIME: Duration = Duration::from_secs(30);

/// The nanoseconds since the listener's first challenge, and a tag over those and the caller's address as the listener sees it.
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
    let mut datagram = [&[RESPONSE][..], cookie, &(proof.len() as u16).to_le_bytes(), &proof].concat();
    datagram.resize(DATAGRAM, 0);
    datagram
}

/// The cookie and the proof, if this is a response.
pub(crate) fn response_in(datagram: &[u8]) -> Option<(&Cookie, &[u8])> {
    if datagram.len() != DATAGRAM {
        return None;
    }
    let (cookie, rest) = datagram.strip_prefix(&[RESPONSE])?.split_first_chunk()?;
    let (length, rest) = rest.split_first_chunk()?;
    Some((cookie, rest.get(..u16::from_le_bytes(*length).into())?))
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
    first_challenge_at: Option<Instant>,
    /// The time in the last cookie.
    last_stamp: u64,
    unchecked: VecDeque<(SocketAddr, Cookie, Vec<u8>)>,
    /// The last of each key. The oldest is first.
    passes: VecDeque<Pass>,
}

struct Pass {
    address: SocketAddr,
    caller: Caller,
    /// The time in the cookie that it was given for.
    stamp: u64,
    is_used: bool,
}

impl Passes {
    pub(crate) fn new() -> Self {
        let secret = hmac::Key::generate(hmac::HMAC_SHA256, &rand::SystemRandom::new());
        let secret = secret.expect("the system has given random bytes for the TLS key");
        let (first_challenge_at, last_stamp, unchecked, passes) = Default::default();
        Self { secret, hasher: RandomState::new(), first_challenge_at, last_stamp, unchecked, passes }
    }

    /// The challenge in answer to a caller's first flight.
    pub(crate) fn challenge(&mut self, now: Instant, caller: SocketAddr, flight: &[u8]) -> Vec<u8> {
        self.first_challenge_at.get_or_insert(now);
        self.last_stamp = self.stamp(now).max(self.last_stamp + 1);
        let cookie = self.cookie(caller, self.last_stamp);
        Challenge { echo: flight.last_chunk().copied().unwrap_or_default(), cookie }.encode()
    }

    /// Keeps a response for checking, if it is to a recent challenge to that address.
    pub(crate) fn hear(&mut self, now: Instant, caller: SocketAddr, cookie: &Cookie, proof: &[u8]) {
        let stamp = stamp_in(cookie);
        let is_recent = Duration::from_nanos(self.stamp(now).saturating_sub(stamp)) <= COOKIE_LIFETIME;
        // Compared by their hashes, so that the time taken says nothing of the tag.
        let is_ours = subject(cookie) == subject(&self.cookie(caller, stamp));
        if is_recent && is_ours && self.unchecked.len() < MOST_UNCHECKED {
            self.unchecked.push_back((caller, *cookie, proof.to_vec()));
        }
    }

    /// Gives a pass for each good response.
    pub(crate) fn check(&mut self, gate: &impl Gate) {
        while let Some((address, cookie, proof)) = self.unchecked.pop_front() {
            let Some(peer) = gate.check(&subject(&cookie), &proof) else { continue };
            let (caller, stamp) = (self.hasher.hash_one(peer), stamp_in(&cookie));
            if self.passes.iter().any(|pass| pass.caller == caller && pass.stamp >= stamp) {
                continue;
            }
            self.passes.retain(|pass| pass.caller != caller);
            if self.passes.len() == MOST_PASSES {
                self.passes.pop_front();
            }
            self.passes.push_back(Pass { address, caller, stamp, is_used: false });
        }
    }

    /// Uses up the pass of this address, if it has one.
    pub(crate) fn take(&mut self, address: SocketAddr) -> Option<Caller> {
        let pass = self.passes.iter_mut().find(|pass| pass.address == address && !pass.is_used)?;
        pass.is_used = true;
        Some(pass.caller)
    }

    fn stamp(&self, now: Instant) -> u64 {
        self.first_challenge_at.map_or(0, |first| now.saturating_duration_since(first).as_nanos() as u64)
    }

    fn cookie(&self, caller: SocketAddr, stamp: u64) -> Cookie {
        let stamp = stamp.to_le_bytes();
        let tag = hmac::sign(&self.secret, &[&stamp[..], caller.to_string().as_bytes()].concat());
        [&stamp[..], &tag.as_ref()[..24]].concat().try_into().expect("8 and 24 bytes make a cookie")
    }
}

fn stamp_in(cookie: &Cookie) -> u64 {
    u64::from_le_bytes(*cookie.first_chunk().expect("a cookie has 32 bytes"))
}
