//! When the links rest, and what must be remembered so that they can.

use std::collections::BTreeSet;
use std::net::{IpAddr, SocketAddr};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use kestrel_device::Device;
use kestrel_link::{Links, Route};
use kestrel_store::Folder;

/// The links stay awake for this long after a start, a client's call or a payment.
const AWAKE_FOR: Duration = Duration::from_secs(60);

pub struct Rest {
    /// None while the links rest.
    awake_until: Option<Duration>,
    payments_seen: u32,
    is_in_use: Arc<AtomicBool>,
}

impl Rest {
    pub fn new(is_in_use: Arc<AtomicBool>) -> Self {
        Self { awake_until: Some(AWAKE_FOR), payments_seen: 0, is_in_use }
    }

    pub fn wake_at(&self) -> Option<Duration> {
        self.awake_until
    }

    /// Call it before each flush, so that the probes leave with that flush's messages.
    pub fn poll(&mut self, now: Duration, device: &Device<Folder>, links: &Links) {
        let has_call = self.is_in_use.swap(false, Ordering::Relaxed);
        let has_payment = device.payments_seen() != self.payments_seen;
        self.payments_seen = device.payments_seen();
        let is_over = self.awake_until.is_none_or(|until| until <= now);
        if has_call || has_payment || is_over && !device.may_rest() {
            if self.awake_until.is_none() {
                tracing::debug!("the links wake");
                links.wake();
            }
            self.awake_until = Some(now + AWAKE_FOR);
        } else if is_over && self.awake_until.is_some() {
            tracing::debug!("the links rest");
            links.rest();
            self.awake_until = None;
        }
    }
}

/// The peers that have dialled this device. Any of them may rest, and would then miss its restart for half a minute. After an old
/// disk it may be the only one that has the owner's last block, so the file belongs beside the key.
pub struct Callers {
    /// The first that can be written is used.
    files: Vec<PathBuf>,
    written: BTreeSet<Route>,
}

type Stored = Vec<(SocketAddr, Option<IpAddr>)>;

impl Callers {
    /// Knocks at those of the last run.
    pub fn recall(files: Vec<PathBuf>, links: &Links) -> Self {
        for bytes in files.iter().flat_map(std::fs::read) {
            for (remote, local) in postcard::from_bytes::<Stored>(&bytes).unwrap_or_default() {
                links.knock(Route { remote, local });
            }
        }
        Self { files, written: BTreeSet::new() }
    }

    /// It needs no sync, since the callers give their links up in less time than a phone takes to boot.
    pub fn record(&mut self, links: &Links) {
        let callers = links.callers();
        if callers.is_subset(&self.written) {
            return;
        }
        let stored = Stored::from_iter(callers.iter().map(|caller| (caller.remote, caller.local)));
        let bytes = postcard::to_stdvec(&stored).expect("plain data always serialises");
        if self.files.iter().any(|file| std::fs::write(file, &bytes).is_ok()) {
            self.written = callers;
        }
    }
}
