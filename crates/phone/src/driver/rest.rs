//! When the links rest.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use kestrel_device::Device;
use kestrel_link::Links;
use kestrel_store::Folder;

/// The links stay awake for this long after a start, a client's call or a payment.
const AWAKE_FOR: Duration = Duration::from_secs(60);

pub struct Rest {
    /// Until when the start or a client's call keeps the links awake, and until when a payment does.
    in_use_until: Duration,
    paying_until: Duration,
    is_awake: bool,
    payments_seen: u32,
    is_in_use: Arc<AtomicBool>,
}

impl Rest {
    pub fn new(device: &Device<Folder>, is_in_use: Arc<AtomicBool>) -> Self {
        let payments_seen = device.payments_seen();
        Self { in_use_until: AWAKE_FOR, paying_until: Duration::ZERO, is_awake: true, payments_seen, is_in_use }
    }

    pub fn wake_at(&self) -> Option<Duration> {
        if self.is_awake { Some(self.awake_until()) } else { None }
    }

    fn awake_until(&self) -> Duration {
        self.in_use_until.max(self.paying_until)
    }

    /// Call it before each flush, so that the probes leave with that flush's messages.
    pub fn poll(&mut self, now: Duration, device: &Device<Folder>, links: &Links) {
        let has_call = self.is_in_use.swap(false, Ordering::Relaxed);
        if device.should_spare_pings() {
            self.in_use_until = now;
        } else if has_call {
            self.in_use_until = now + AWAKE_FOR;
        }
        let has_payment = device.payments_seen() != self.payments_seen;
        self.payments_seen = device.payments_seen();
        if has_payment || self.awake_until() <= now && !device.may_rest() {
            self.paying_until = now + AWAKE_FOR;
        }
        let should_be_awake = now < self.awake_until();
        if should_be_awake && !self.is_awake {
            tracing::debug!("the links wake");
            links.wake();
        } else if self.is_awake && !should_be_awake {
            tracing::debug!("the links rest");
            links.rest();
        }
        self.is_awake = should_be_awake;
    }
}
