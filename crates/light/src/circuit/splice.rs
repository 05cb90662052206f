//! Joins full nodes that are cut off from the ledger.
//!
//! Each of those is the end of its own routes, so none has a route to another. But a wallet on the border between two of
//! them sees a neighbour whose route ends elsewhere than its own. It opens a circuit along both routes at once. Many
//! wallets may do so, and the two full nodes keep only one circuit.

use std::collections::BTreeMap;
use std::time::Duration;

use kestrel_sync::{Clock, Peer, Timer};

use super::{Leg, Switch};
use crate::Router;

/// One light wallet's circuits of this kind.
#[derive(Default)]
pub struct Splicer {
    /// By the two full nodes, each named as in a route.
    borders: BTreeMap<[[u8; 4]; 2], Border>,
}

struct Border {
    /// The circuit, and when it was opened.
    circuit: Option<(Leg, Duration)>,
    due_at: Duration,
    /// How many circuits in a row have been closed at once.
    refusals: u32,
}

impl Splicer {
    /// Opens the circuits that are due. `is_full` says whether a neighbour is a full node.
    pub fn poll(&mut self, clock: &Clock, router: &Router, switch: &mut Switch, is_full: impl Fn(Peer) -> bool) {
        let mut across = BTreeMap::new();
        if let Some(ours) = router.route() {
            for (peer, theirs) in router.routed_neighbours() {
                let ends = [ours.path[0], theirs.path[0]];
                // Of two wallets that face each other, one is enough.
                let is_our_job = if is_full(peer) { ends[0] != ends[1] } else { ends[0] < ends[1] };
                if is_our_job && theirs.destination == ours.destination {
                    across.insert(ends, peer);
                }
            }
        }
        self.borders.retain(|ends, border| across.contains_key(ends) || border.is_open(switch));

        let Some(next_hop) = router.next_hop() else { return };
        for (ends, peer) in across {
            let first = || Border { circuit: None, due_at: clock.now() + Timer::Splice.period(), refusals: 0 };
            let border = self.borders.entry(ends).or_insert_with(first);
            if border.is_open(switch) {
                continue;
            }
            if let Some((_, opened_at)) = border.circuit.take() {
                let was_used = clock.now() > opened_at + Timer::CircuitHandshake.period();
                border.refusals = if was_used { 0 } else { border.refusals + 1 };
                let pause = Timer::Splice.period().saturating_mul(8u32.saturating_pow(border.refusals));
                border.due_at = clock.now() + pause.min(Timer::LongestSplice.period());
            }
            if clock.reached(border.due_at) {
                border.circuit = Some((switch.splice(clock, next_hop, peer), clock.now()));
            }
        }
    }
}

impl Border {
    fn is_open(&self, switch: &Switch) -> bool {
        self.circuit.is_some_and(|(leg, _)| switch.is_open(&leg))
    }
}
