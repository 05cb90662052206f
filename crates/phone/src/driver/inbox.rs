//! Events on their way to the device's thread, and whether they are worth waking it for.
//!
//! A wake-up costs more than most messages do. So on a busy mesh routine messages wait for up to a tenth of a second.

use std::sync::Arc;

use kestrel_device::Message;
use kestrel_lattice::PublicKey;
use kestrel_link::{Event, Events};
use tokio::sync::{Notify, mpsc};

/// Each can be a message of the largest size.
const ROOM: usize = 16;
/// A larger message is not worth decoding twice.
const LARGEST_PATIENT: usize = 2048;

pub struct Inbox {
    events: Events<PublicKey>,
    bell: Arc<Notify>,
}

impl Inbox {
    /// Must be called inside the links' runtime, where the sorting then wakes no thread.
    pub fn start(mut arriving: Events<PublicKey>) -> Self {
        let ((sorted, events), bell) = (mpsc::channel(ROOM), Arc::new(Notify::new()));
        let inbox = Self { events, bell: bell.clone() };
        tokio::spawn(async move {
            while let Some(event) = arriving.recv().await {
                let is_patient = can_wait(&event);
                if sorted.send(event).await.is_err() {
                    return;
                }
                if !is_patient || sorted.capacity() == 0 {
                    bell.notify_one();
                }
            }
        });
        inbox
    }

    /// For a device that is never patient.
    pub fn unsorted(events: Events<PublicKey>) -> Self {
        Self { events, bell: Arc::default() }
    }

    /// Waits for an event. With `is_patient`, only for one that cannot wait, and then gives those before it first.
    pub async fn next(&mut self, is_patient: bool) -> Option<Event<PublicKey>> {
        if !is_patient {
            return self.events.recv().await;
        }
        loop {
            self.bell.notified().await;
            if let Ok(event) = self.events.try_recv() {
                return Some(event);
            }
        }
    }

    /// All that have come so far.
    pub fn take(&mut self) -> Vec<Event<PublicKey>> {
        (0..self.events.len()).map_while(|_| self.events.try_recv().ok()).collect()
    }
}

fn can_wait(event: &Event<PublicKey>) -> bool {
    let Event::Message { bytes, .. } = event else { return false };
    bytes.len() <= LARGEST_PATIENT && Message::decode(bytes).is_some_and(|message| message.can_wait())
}
