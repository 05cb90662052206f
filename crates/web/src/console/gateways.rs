//! Each gateway's last contact and backlog. A device forgets a peer with its link, so the console keeps this itself.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use kestrel_node::{Handle, Uplink};
use kestrel_phone::checked_file;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

const LOOK_EVERY: Duration = Duration::from_secs(1);
const WRITE_EVERY_S: u64 = 60;
/// Any enrolled key can dial the ledger. Past this many, the longest silent is forgotten.
const MOST: usize = 1024;

#[derive(Clone, Serialize, Deserialize, ToSchema)]
pub(super) struct Gateway {
    address: String,
    /// Whether its uplink is up.
    linked: bool,
    /// In seconds since 1970, by this node's clock.
    last_contact: u64,
    /// The blocks that it said it held, and that were not final there.
    backlog: Option<u32>,
}

#[derive(Clone)]
pub(super) struct Watch(Arc<Mutex<BTreeMap<String, Gateway>>>);

impl Watch {
    /// Watches until the node stops. A file that cannot be read or written costs only some history.
    pub fn start(handle: Handle, file: PathBuf) -> Self {
        let known = checked_file::read(&file, |bytes| serde_json::from_slice::<Vec<Gateway>>(bytes).ok()).readable();
        let known = known.into_iter().flatten().map(|it| (it.address.clone(), Gateway { linked: false, ..it }));
        let watch = Self(Arc::new(Mutex::new(known.collect())));
        let watcher = watch.clone();
        std::thread::spawn(move || {
            let mut written = (0, 0);
            while let Ok(uplinks) = handle.blocking_with(|device| device.uplinks().collect::<Vec<_>>()) {
                watcher.note(&uplinks);
                if uplinks.len() != written.0 || !uplinks.is_empty() && super::now() >= written.1 + WRITE_EVERY_S {
                    written = (uplinks.len(), super::now());
                    _ = checked_file::write(&file, &serde_json::to_vec(&watcher.list()).unwrap_or_default());
                }
                std::thread::sleep(LOOK_EVERY);
            }
        });
        watch
    }

    /// Those that need attention first: the longest silent, and then the linked ones by address.
    pub fn list(&self) -> Vec<Gateway> {
        let mut gateways: Vec<Gateway> = self.lock().values().cloned().collect();
        gateways.sort_by_key(|it| if it.linked { u64::MAX } else { it.last_contact });
        gateways
    }

    fn note(&self, uplinks: &[Uplink]) {
        let mut known = self.lock();
        known.values_mut().for_each(|gateway| gateway.linked = false);
        for &Uplink { gateway, silent_for, backlog } in uplinks {
            let (address, before) = (gateway.to_string(), known.get(&gateway.to_string()));
            let last_contact = super::now().saturating_sub(silent_for.as_secs());
            let backlog = backlog.or(before.and_then(|it| it.backlog));
            known.insert(address.clone(), Gateway { address, linked: true, last_contact, backlog });
        }
        while known.len() > MOST
            && let Some(oldest) = known.values().min_by_key(|it| it.last_contact).map(|it| it.address.clone())
        {
            known.remove(&oldest);
        }
    }

    fn lock(&self) -> MutexGuard<'_, BTreeMap<String, Gateway>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
