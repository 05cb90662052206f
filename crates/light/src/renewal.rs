//! One signed message from a full node stands for the periodic queries of all its idle wallets.
//!
//! A wallet repeats its watch only because a relay may be withholding reports. So at fixed times the node signs a *renewal*,
//! which lists the watches that have had a report or have ended since the last. Relays copy it down the paths of the watches.
//! A wallet that has had every renewal since the one that listed its first report knows that it has missed nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kestrel_lattice::bounded::at_most;
use kestrel_lattice::{Domain, Hash, Network, PublicKey, SecretKey, Signature};
use kestrel_sync::{Clock, Timer};
use serde::{Deserialize, Serialize};

/// After more changes than this the node skips a renewal, and its wallets ask again.
const MOST_CHANGES: usize = 1024;
/// The same if the watches that have ended before any renewal listed them are counted too.
const MOST_NOTED: usize = 8 * MOST_CHANGES;
/// In place of a count of reports. It is more than any wallet has had.
const ENDED: u8 = u8::MAX;

/// The start of a query's digest.
type WatchId = [u8; 6];

/// A full node's word that all its watches stand as they did, but for these.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Renewal {
    /// One more than the last. It starts at random.
    pub(crate) serial: u64,
    /// Each watch with the number of its reports.
    #[serde(deserialize_with = "at_most::<_, _, MOST_CHANGES>")]
    changes: Vec<(WatchId, u8)>,
    signature: Signature,
}

/// The node's side.
pub(crate) struct Renewer {
    serial: u64,
    due_at: Option<Duration>,
    changes: BTreeMap<[u8; 32], u8>,
    /// The open watches that it has listed since it last skipped a renewal. No other wallet relies on the next.
    listed: BTreeSet<[u8; 32]>,
}

/// The wallet's side, for one watch.
#[derive(Default)]
pub(crate) struct Renewals {
    /// The serial of the last, and how many came before it with no gap.
    last: Option<(u64, u32)>,
    is_broken: bool,
}

fn watch_id(digest: &[u8; 32]) -> WatchId {
    std::array::from_fn(|index| digest[index])
}

/// It is hashed once more than a confirmation is, so that neither can pass for the other.
fn subject(network: &Network, serial: u64, changes: &[(WatchId, u8)]) -> Hash {
    let hash = network.subject(&postcard::to_stdvec(&(serial, changes)).expect("plain data always serialises"));
    Hash(blake3::derive_key("kestrel 2027 renewal", &hash.0))
}

impl Renewal {
    pub(crate) fn is_from(&self, network: &Network, key: &PublicKey) -> bool {
        key.signed(Domain::Confirmation, &subject(network, self.serial, &self.changes), &self.signature)
    }
}

impl Renewer {
    pub fn new(seed: &[u8; 32]) -> Self {
        let [a, b, c, d, e, f, ..] = blake3::derive_key("kestrel 2027 renewals", seed);
        let serial = u64::from_le_bytes([a, b, c, d, e, f, 0, 0]);
        Self { serial, due_at: None, changes: BTreeMap::new(), listed: BTreeSet::new() }
    }

    /// A watch has had so many reports.
    pub fn note_report(&mut self, digest: &Hash, reports: u32) {
        if self.changes.len() <= MOST_NOTED {
            let count = self.changes.entry(digest.0).or_default();
            *count = (reports as u8).max(*count);
        }
    }

    pub fn note_end(&mut self, digest: &Hash) {
        self.note_report(digest, ENDED.into());
    }

    /// The next renewal, if it is due. A node that `is_current` has made every report that it could.
    pub fn poll(&mut self, clock: &Clock, network: &Network, key: &SecretKey, is_current: bool) -> Option<Renewal> {
        let next = clock.now() + Timer::Renewal.period();
        if !clock.reached(*self.due_at.get_or_insert(next)) {
            return None;
        }
        (self.serial, self.due_at) = (self.serial + 1, Some(next));
        clock.wake_by(next);
        let mut changes = std::mem::take(&mut self.changes);
        let is_complete = changes.len() <= MOST_NOTED;
        changes.retain(|digest, reports| *reports != ENDED || self.listed.contains(digest));
        if !is_current || !is_complete || changes.len() > MOST_CHANGES {
            self.listed.clear();
            return None;
        }
        for (digest, reports) in &changes {
            if *reports == ENDED {
                self.listed.remove(digest);
            } else {
                self.listed.insert(*digest);
            }
        }
        let changes = Vec::from_iter(changes.iter().map(|(digest, reports)| (watch_id(digest), *reports)));
        let signature = key.sign(Domain::Confirmation, &subject(network, self.serial, &changes));
        Some(Renewal { serial: self.serial, changes, signature })
    }
}

impl Renewals {
    /// Takes an authentic renewal. The watch has this digest, and has had so many reports.
    pub fn hear(&mut self, renewal: &Renewal, digest: &Hash, reports: u32) {
        let id = watch_id(&digest.0);
        let hers = Vec::from_iter(renewal.changes.iter().filter(|(watch, _)| *watch == id).map(|(_, count)| *count));
        self.is_broken |= hers.iter().any(|count| u32::from(*count) > reports);
        match self.last {
            _ if self.is_broken => {}
            None if !hers.is_empty() => self.last = Some((renewal.serial, 0)),
            Some((serial, earlier)) if renewal.serial == serial + 1 => self.last = Some((renewal.serial, earlier + 1)),
            _ => {}
        }
    }

    /// For how long after the watch was sent it is known to have missed nothing. A relay that delays renewals adds nothing to that.
    pub fn covered(&self) -> Duration {
        Timer::Renewal.period() * self.last.map_or(0, |(_, earlier)| earlier)
    }
}
