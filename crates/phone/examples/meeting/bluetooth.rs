//! A model of one Bluetooth Low Energy connection that carries each datagram as an L2CAP SDU.
//!
//! At each connection event, each side sends a few packets. The link layer repeats lost ones, so while the phones are in range
//! loss only lowers the rate.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use kestrel_phone::RadioId;

use crate::village::{Datagram, Medium};

const INTERVAL: Duration = Duration::from_millis(30);
/// An SDU begins with its length.
const SDU_HEADER: usize = 2;
const MOST_QUEUED: usize = 8;

#[derive(Clone, Copy, Debug)]
pub struct Profile {
    /// What one packet carries.
    pub payload: usize,
    /// How many each side sends at one connection event.
    pub packets: usize,
}

/// What has crossed since the phones met.
#[derive(Clone, Copy, Debug, Default)]
pub struct Carried {
    pub bytes: [usize; 2],
    pub packets: usize,
    /// The longest chain of datagrams of which each was sent after the one before had arrived. Two make a round trip.
    pub flights: usize,
}

struct Queued {
    datagram: Datagram,
    packets_left: usize,
    flight: usize,
}

#[derive(Default)]
struct State {
    queues: [VecDeque<Queued>; 2],
    /// The latest flight that each side has received.
    heard: [usize; 2],
    carried: Carried,
    /// They part after so many more packets.
    packets_left: usize,
}

/// It joins two phones. All others' datagrams arrive at once.
#[derive(Clone)]
pub struct Bluetooth {
    ends: [RadioId; 2],
    profile: Profile,
    state: Arc<Mutex<State>>,
}

impl Bluetooth {
    /// The phones begin apart. Call it inside a runtime.
    pub fn new(ends: [RadioId; 2], profile: Profile) -> Self {
        let bluetooth = Self { ends, profile, state: Arc::default() };
        let (events, mut interval) = (bluetooth.clone(), tokio::time::interval(INTERVAL));
        tokio::spawn(async move {
            loop {
                interval.tick().await;
                events.connection_event().into_iter().for_each(Datagram::deliver);
            }
        });
        bluetooth
    }

    pub fn medium(&self) -> Medium {
        let bluetooth = self.clone();
        Arc::new(move |datagram| bluetooth.send(datagram))
    }

    /// Brings the phones in range, for so many packets.
    pub fn meet(&self, packets: usize) {
        *self.state() = State { packets_left: packets, ..State::default() };
    }

    pub fn carried(&self) -> Carried {
        self.state().carried
    }

    fn send(&self, datagram: Datagram) {
        let [first, second] = self.ends;
        let Some(side) = [(first, second), (second, first)].iter().position(|way| *way == (datagram.from, datagram.to))
        else {
            return datagram.deliver();
        };
        let mut state = self.state();
        if state.queues[side].len() < MOST_QUEUED {
            let packets_left = (datagram.bytes.len() + SDU_HEADER).div_ceil(self.profile.payload);
            let flight = state.heard[side] + 1;
            state.queues[side].push_back(Queued { datagram, packets_left, flight });
        }
    }

    fn connection_event(&self) -> Vec<Datagram> {
        let (state, mut arrived) = (&mut *self.state(), Vec::new());
        for side in [0, 1].repeat(self.profile.packets) {
            let Some(queued) = state.queues[side].front_mut().filter(|_| state.packets_left > 0) else { continue };
            queued.packets_left -= 1;
            state.packets_left -= 1;
            state.carried.packets += 1;
            if let Some(Queued { datagram, flight, .. }) = state.queues[side].pop_front_if(|it| it.packets_left == 0) {
                state.carried.bytes[side] += datagram.bytes.len();
                state.carried.flights = state.carried.flights.max(flight);
                state.heard[1 - side] = state.heard[1 - side].max(flight);
                arrived.push(datagram);
            }
        }
        arrived
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no radio panics")
    }
}
