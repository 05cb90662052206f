//! A kiosk answers the agency's queries. See [`super::kiosk_watch`].

use std::sync::Arc;
use std::time::Duration;

use kestrel_agency::books::{Error, KioskHealth, KioskQuery};
use kestrel_node::Dispatch;
use kestrel_wallet::Identity;

use super::books::Office;
use super::{Console, now};

const LOOK_EVERY: Duration = Duration::from_secs(1);

/// Runs until the node stops.
pub(super) fn start(console: &Console) {
    let (handle, office) = (console.handle.clone(), console.office.clone());
    std::thread::spawn(move || {
        // The ledger passes on one answer, so only the latest query gets one. The certificate may have been renewed since the start.
        while let Ok(latest) = handle.blocking_with(|device| {
            let query = device.take_dispatches().pop()?;
            Some((query, device.identity().clone(), device.lattice_if_full()?.provisional()))
        }) {
            if let Some((query, kiosk, backlog)) = latest
                && let Ok(bytes) = answer(&office, &kiosk, backlog, &query.bytes)
            {
                _ = handle
                    .blocking_with(move |device| device.send_dispatch(&Dispatch { kiosk: kiosk.address(), bytes }));
            }
            std::thread::sleep(LOOK_EVERY);
        }
    });
}

/// A kiosk whose books cannot be used still says how it is.
fn answer(office: &Arc<Office>, kiosk: &Identity, backlog: u32, query: &[u8]) -> Result<Vec<u8>, Error> {
    let query = KioskQuery::open(&office.network, query)?;
    if let Some(order) = &query.erasure_order {
        _ = office.obey_erasure_order(order);
    }
    let page = office.if_readable(|books| books.page(&query)).unwrap_or_default();
    let disk = rustix::fs::statvfs(&office.folder).ok();
    let free_bytes = disk.map(|disk| disk.f_bavail.saturating_mul(disk.f_frsize));
    let health = KioskHealth { version: env!("CARGO_PKG_VERSION").into(), backlog, free_bytes };
    query.answer(&office.network, kiosk, health, page, now())
}
