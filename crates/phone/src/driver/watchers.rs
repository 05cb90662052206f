//! Callers that wait for something to become true of the device. Waiting wakes no thread.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use kestrel_device::Device;
use kestrel_store::Folder;
use tokio::sync::oneshot;

type Condition = Box<dyn Fn(&Device<Folder>) -> bool + Send>;

#[derive(Clone, Default)]
pub struct Watchers(Arc<Mutex<Vec<Watcher>>>);

struct Watcher {
    condition: Condition,
    bell: oneshot::Sender<()>,
}

impl Watchers {
    pub fn add(&self, condition: Condition) -> oneshot::Receiver<()> {
        let ((bell, rung), mut watchers) = (oneshot::channel(), self.lock());
        watchers.retain(|watcher| !watcher.bell.is_closed());
        watchers.push(Watcher { condition, bell });
        rung
    }

    /// Tells those whose conditions now hold, and forgets those who have left.
    pub fn ring(&self, device: &Device<Folder>) {
        for watcher in self.lock().extract_if(.., |it| it.bell.is_closed() || (it.condition)(device)) {
            _ = watcher.bell.send(());
        }
    }

    fn lock(&self) -> MutexGuard<'_, Vec<Watcher>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
