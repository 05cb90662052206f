//! Clients' calls on their way to the device's thread.
//!
//! Orders have a queue of their own, so that a wallet which cannot keep up with them still answers its other calls.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use tokio::sync::mpsc;

use super::{Call, QUEUE};
use crate::awake::Stopwatch;

/// The device is behind once so many orders wait, and the first of them has waited this long.
const MANY_ORDERS: usize = 64;
const LONG_WAIT: Duration = Duration::from_secs(2);

/// The device's end of both queues.
pub struct Calls {
    orders: mpsc::Receiver<Call>,
    others: mpsc::Receiver<Call>,
    has_taken_order: bool,
}

/// The clients' end of the queue of orders.
#[derive(Clone)]
pub struct Orders {
    pub sender: mpsc::Sender<Call>,
    /// Since when each has waited for its answer, in order.
    waiting: Arc<Mutex<BTreeMap<u64, Stopwatch>>>,
}

/// An order counts as waiting for as long as this lives.
pub struct Ticket<'a> {
    orders: &'a Orders,
    number: u64,
}

pub fn queues() -> (Orders, mpsc::Sender<Call>, Calls) {
    let ((sender, orders), (other_sender, others)) = (mpsc::channel(QUEUE), mpsc::channel(QUEUE));
    (Orders { sender, waiting: Arc::default() }, other_sender, Calls { orders, others, has_taken_order: false })
}

impl Calls {
    pub fn is_empty(&self) -> bool {
        self.orders.is_empty() && self.others.is_empty()
    }

    /// The next call, if there is one. The two queues take turns.
    pub fn take(&mut self) -> Option<Call> {
        self.has_taken_order = !self.orders.is_empty() && (self.others.is_empty() || !self.has_taken_order);
        let queue = if self.has_taken_order { &mut self.orders } else { &mut self.others };
        queue.try_recv().ok()
    }

    /// Waits for a call.
    pub async fn next(&mut self) -> Option<Call> {
        tokio::select! {
            call = self.orders.recv() => call,
            call = self.others.recv() => call,
        }
    }
}

impl Orders {
    pub fn take_ticket(&self) -> Ticket<'_> {
        let mut waiting = self.waiting();
        let number = waiting.last_key_value().map_or(0, |(last, _)| last + 1);
        waiting.insert(number, Stopwatch::start());
        Ticket { orders: self, number }
    }

    /// Whether one more would wait for longer than its caller is likely to.
    pub fn are_backed_up(&self) -> bool {
        let waiting = self.waiting();
        waiting.len() >= MANY_ORDERS && waiting.values().next().is_some_and(|first| first.elapsed() > LONG_WAIT)
    }

    fn waiting(&self) -> MutexGuard<'_, BTreeMap<u64, Stopwatch>> {
        self.waiting.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Drop for Ticket<'_> {
    fn drop(&mut self) {
        self.orders.waiting().remove(&self.number);
    }
}
