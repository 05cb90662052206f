//! Joins full nodes that are cut off from the ledger.
//!
//! Each of those is the end of its own routes, so none has a route to another. But a wallet on the border between two of
//! them sees a neighbour whose route ends elsewhere than its own. It opens a circuit along both routes at once. Many
//! wallets may do so, and the two full nodes keep only one circuit.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kestrel_sync::{Clock, Peer, Timer};

use super::{Leg, Switch};
use crate::{Destination, Router};

/// A wallet keeps at most so many circuits of this kind open.
const MOST_SPLICES: usize = 16;

/// One light wallet's circuits of this kind. A link has at most one.
#[derive(Default)]
pub struct Splicer {
    borders: BTreeMap<Peer, Border>,
}

struct Border {
    /// The two full nodes, each named as in a route.
    ends: [[u8; 4]; 2],
    /// The circuit, and when it was opened.
    circuit: Option<(Leg, Duration)>,
    due_at: Duration,
    /// How many circuits in a row have been closed at once.
    refusals: u32,
}

impl Splicer {
    /// Opens the circuits that are due. `is_full` says whether a neighbour is a full node.
    pub fn poll(&mut self, clock: &Clock, router: &Router, switch: &mut Switch, is_full: impl Fn(Peer) -> bool) {
        self.borders.retain(|peer, _| switch.has_link(*peer));
        let Some((ours, next_hop)) = router.route().zip(router.next_hop()) else { return };
        // There is one ledger, so of two routes that name different ones, one is false. A liar could change it without end.
        if ours.destination == Destination::Ledger {
            return;
        }
        let mut seen = BTreeSet::new();
        for (peer, theirs) in router.routed_neighbours() {
            let ends = [ours.path[0], theirs.path[0]];
            // Of two wallets that face each other, one is enough.
            let is_our_job = if is_full(peer) { ends[0] != ends[1] } else { ends[0] < ends[1] };
            if !is_our_job || theirs.destination != ours.destination {
                continue;
            }
            let open = self.borders.values().filter(|border| border.is_open(switch)).count();
            let first = || Border { ends, circuit: None, due_at: clock.now() + pause(0), refusals: 0 };
            let border = self.borders.entry(peer).or_insert_with(first);
            border.follow(clock, switch, ends);
            let is_first = seen.insert(ends);
            if is_first && border.circuit.is_none() && open < MOST_SPLICES && clock.reached(border.due_at) {
                border.circuit = Some((switch.splice(clock, next_hop, peer), clock.now()));
            }
        }
    }
}

impl Border {
    fn is_open(&self, switch: &Switch) -> bool {
        self.circuit.is_some_and(|(leg, _)| switch.is_open(&leg))
    }

    /// Takes note if the circuit has been closed, or the border now lies between other nodes.
    fn follow(&mut self, clock: &Clock, switch: &mut Switch, ends: [[u8; 4]; 2]) {
        if self.ends != ends {
            // Other nodes may accept at once, but a neighbour must not be able to skip the pause by changing its route.
            (self.ends, self.refusals) = (ends, self.refusals.min(1));
            self.due_at = self.due_at.min(clock.now() + pause(2));
            self.circuit.iter().for_each(|(leg, _)| switch.break_off(*leg));
        }
        if let Some((_, opened_at)) = self.circuit
            && !self.is_open(switch)
        {
            let was_used = clock.now() > opened_at + Timer::CircuitHandshake.period();
            self.refusals = if was_used { 0 } else { self.refusals + 1 };
            (self.circuit, self.due_at) = (None, clock.now() + pause(self.refusals));
        }
    }
}

fn pause(refusals: u32) -> Duration {
    Timer::Splice.period().saturating_mul(8u32.saturating_pow(refusals)).min(Timer::LongestSplice.period())
}
