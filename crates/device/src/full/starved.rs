//! A full node's way to the ledger when its circuits bring nothing. It reads no route.
//!
//! A node is *starved* if the distance to the ledger is finite, it has long had something to settle or to learn, and it has made
//! no [`Progress`]. It then floods a query with its owner's blocks, and asks those who answer for a carried bundle. Wallets
//! take that request as far as the query has gone.
//!
//! A node that has never caught up does so with a gateway's bundle, if that reaches the state root in the gateway's answer.

use std::collections::BTreeMap;
use std::time::Duration;

use kestrel_lattice::{Address, Hash};
use kestrel_light::{Destination, Purpose, Query, Question, Report};
use kestrel_proof::{Builder, Evidence};
use kestrel_store::Disk;
use kestrel_sync::Timer;

use super::Full;
use crate::Context;
use crate::progress::Progress;

#[derive(Default)]
pub(super) struct Starvation {
    progress: Progress,
    /// Since when it has waited in vain.
    since: Option<Duration>,
    flooded: Option<Flooded>,
    /// The nodes that have answered and are yet to be asked for a bundle, and when each did.
    answerers: Vec<(Address, Duration)>,
    /// Those that have been asked.
    asked: Vec<Address>,
    /// The number of the state root that each gateway has named in its first answer.
    gateway_roots: BTreeMap<Address, u64>,
    /// Secret, and fresh at each start.
    seed: [u8; 32],
}

impl Starvation {
    pub fn new(seed: &[u8; 32]) -> Self {
        Self { seed: blake3::derive_key("kestrel 2027 starved challenges", seed), ..Self::default() }
    }
}

#[derive(Clone, Copy)]
struct Flooded {
    digest: Hash,
    at: Duration,
    /// How many went before it in this wait.
    repeats: u32,
}

impl<D: Disk> Full<D> {
    pub(super) fn poll_starvation(&mut self, cx: &mut Context<D>) {
        let newest_root = self.roots.newest().map_or(0, |root| root.number);
        let has_progress = self.starvation.progress.observe(&cx.clock, &self.lattice, newest_root);
        if has_progress || !self.awaits_ledger(cx, newest_root) {
            (self.starvation.since, self.starvation.flooded) = (None, None);
            self.starvation.answerers.clear();
        }
        // A liar who drips checkpoints must not be able to cancel a bundle that is arriving.
        if self.starvation.since.is_none() {
            self.starvation.asked.retain(|packer| !self.sessions.withdraw_idle_request(&cx.clock, packer));
        }
        if !self.awaits_ledger(cx, newest_root) {
            return;
        }
        let since = *self.starvation.since.get_or_insert(cx.clock.now());
        if !cx.clock.expired(Timer::SilentRoute, since) {
            return;
        }

        // The bundle should have the checkpoint that settles the blocks in the query.
        let is_due = |(_, at): &mut (Address, Duration)| cx.clock.expired(Timer::FarRequest, *at);
        for (packer, _) in Vec::from_iter(self.starvation.answerers.extract_if(.., is_due)) {
            self.sessions.request_from_afar(&cx.clock, packer, self.lattice.last_checkpoint().0);
            self.starvation.asked.retain(|other| *other != packer);
            self.starvation.asked.push(packer);
            cx.clock.wake_after(Timer::NextSlice);
        }
        let is_lost =
            |last: Flooded| cx.clock.reached(last.at + Timer::SilentRoute.backoff(Timer::LongestFlood, last.repeats));
        if self.starvation.flooded.is_none_or(is_lost)
            && !self.is_in_backlog()
            && !self.roots.is_busy(&self.lattice)
            && cx.floor.may_flood(&cx.clock, Purpose::Watch)
        {
            self.flood_own_blocks(cx);
        }
    }

    /// Whether it has something to settle or to learn, and only light wallets may join it to the ledger.
    fn awaits_ledger(&self, cx: &Context<D>, newest_root: u64) -> bool {
        let (lattice, ledger) = (&self.lattice, self.lattice.network().ledger());
        let has_need =
            lattice.provisional() as usize > lattice.waiting().len() || newest_root > lattice.last_checkpoint().0;
        (has_need || !lattice.store().is_caught_up())
            && !cx.storage_full
            && cx.floor.better_node() == Some(Destination::Ledger)
            && cx.neighbours.values().any(|neighbour| neighbour.is_light)
            && cx.neighbours.values().all(|neighbour| neighbour.key != *ledger)
    }

    fn flood_own_blocks(&mut self, cx: &mut Context<D>) {
        let (network, me) = (self.lattice.network(), cx.identity.address());
        let head = self.provable_head(&me).unwrap_or(network.open_id(me));
        let prover = self.roots.prover(&self.lattice);
        let mut builder = Builder::new(&prover, Evidence::MOST_BYTES * 3 / 4);
        _ = builder.whole(usize::MAX, |builder| builder.add_chain_page(&head));

        let (now, mut challenge) = (cx.clock.now().as_nanos().to_le_bytes(), [0; 16]);
        challenge.copy_from_slice(&blake3::keyed_hash(&self.starvation.seed, &now).as_bytes()[..16]);
        let question = Question::watching(challenge, me, vec![head]);
        let query = Query::sign(network, &cx.identity.key, question, builder.finish_message().for_full_node());
        let repeats = self.starvation.flooded.map_or(0, |last| last.repeats + 1);
        self.starvation.flooded = Some(Flooded { digest: query.digest(network), at: cx.clock.now(), repeats });
        cx.floor.flood(&cx.clock, network, query);
    }

    /// Takes a trusted node's answer to a flooded query. The ledger packs no carried bundles.
    pub(crate) fn hear_flooded_report(&mut self, cx: &Context<D>, report: &Report) {
        let (signer, confirmation) = (report.signed.key, &report.signed.confirmation);
        let is_awaited = self.starvation.flooded.is_some_and(|flooded| flooded.digest == confirmation.query);
        let may_be_ahead =
            confirmation.destination == Destination::Ledger || confirmation.root > self.lattice.last_checkpoint().0;
        if is_awaited && may_be_ahead && signer != *self.lattice.network().ledger() {
            self.starvation.answerers.push((signer.address(), cx.clock.now()));
            if confirmation.destination == Destination::Ledger {
                self.starvation.gateway_roots.entry(signer.address()).or_insert(confirmation.root);
            }
        }
    }

    /// Whether the packer of a bundle that has just gone in is a gateway, and all that it had settled when it answered counts
    /// here. Otherwise the bundle may be an old one, or only the first part of its history.
    pub(super) fn has_all_of_gateway(&self, packer: &Address) -> bool {
        self.starvation.gateway_roots.get(packer).is_some_and(|root| *root <= self.lattice.last_checkpoint().0)
    }
}
