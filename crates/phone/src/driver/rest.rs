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
    /// None while the links rest.
    awake_until: Option<Duration>,
    payments_seen: u32,
    paid_at: Option<Duration>,
    is_in_use: Arc<AtomicBool>,
}

impl Rest {
    pub fn new(is_in_use: Arc<AtomicBool>) -> Self {
        Self { awake_until: Some(AWAKE_FOR), payments_seen: 0, paid_at: None, is_in_use }
    }

    pub fn wake_at(&self) -> Option<Duration> {
        self.awake_until
    }

    /// Call it before each flush, so that the probes leave with that flush's messages.
    pub fn poll(&mut self, now: Duration, device: &Device<Folder>, links: &Links) {
        let has_call = self.is_in_use.swap(false, Ordering::Relaxed);
        let has_payment = device.payments_seen() != self.payments_seen;
        let has_payment = has_payment && !(kestrel_sync::x("rest") && now < Duration::from_secs(2));
        self.payments_seen = device.payments_seen();
        let is_sparing = kestrel_sync::x("rest") && device.spares_work();
        if has_payment { self.paid_at = Some(now); }
        let has_call = has_call && !is_sparing;
        let is_over = self.awake_until.is_none_or(|until| until <= now) || is_sparing && self.paid_at.is_none_or(|at| at + AWAKE_FOR <= now);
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
