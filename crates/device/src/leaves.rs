//! Finality for light wallets behind a gateway that is far behind itself.
//!
//! Such a gateway can prove nothing new until it has downloaded the backlog, which may take an hour. So meanwhile it
//! passes its wallets' blocks straight to the ledger, and the ledger's leaves of their accounts straight back.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kestrel_lattice::Address;
use kestrel_light::{Message as Light, Purpose, Update};
use kestrel_proof::{Base, Builder, Evidence, Prover};
use kestrel_store::Disk;
use kestrel_sync::{Meter, Peer};

use super::{Action, Device, Message};

/// A gateway is behind once the ledger has signed so many checkpoints that it does not count.
const BEHIND: u64 = 4;
/// The most accounts that the ledger watches for one gateway.
const MOST_WATCHED: usize = 8192;
/// So many items of each list of a leaf are shown.
const SHOWN: usize = 16;

/// A message of leaves ends after about this many bytes.
const PAGE_BYTES: usize = 256 << 10;
/// The kilobytes of one wallet's blocks that a gateway passes on: at once, and then in a second. It cannot tell which
/// are new, and they go ahead of its own download.
const RELAYED_KB: (u32, u32) = (256, 1);

pub(super) struct Leaves {
    /// At a gateway: its uplink, and the accounts that it has asked the ledger to watch there.
    asked: Option<(Peer, BTreeSet<u64>)>,
    relayed: Meter,
    /// At the ledger: for each gateway, the checkpoint at which its accounts were last looked at, and the anchored height
    /// at which each one's leaf was last sent.
    watched: BTreeMap<Peer, (Option<u64>, BTreeMap<u64, u32>)>,
}

impl Default for Leaves {
    fn default() -> Self {
        let relayed = Meter::new(RELAYED_KB.0, Duration::from_secs(1) / RELAYED_KB.1);
        Self { asked: None, relayed, watched: BTreeMap::new() }
    }
}

impl Leaves {
    pub fn link_down(&mut self, peer: Peer) {
        self.watched.remove(&peer);
        self.asked.take_if(|(uplink, _)| *uplink == peer);
    }
}

fn update(evidence: Evidence) -> Message {
    Message::Light(Light::Update(Box::new(Update { purpose: Purpose::Owners, evidence, positions: Vec::new() })))
}

impl<D: Disk> Device<D> {
    /// The link to the ledger, if this device is far behind it.
    fn distant_uplink(&self) -> Option<Peer> {
        let is_far = |peer| self.gossip.tip(peer).is_some_and(|tip| tip > self.lattice.last_checkpoint().0 + BEHIND);
        let uplinks = self.neighbours.iter().filter(|(_, it)| it.key == *self.lattice.network().ledger());
        uplinks.map(|(peer, _)| *peer).find(|peer| is_far(*peer))
    }

    /// Passes on a light wallet's blocks, once they are verified.
    pub(super) fn relay_blocks(&mut self, from: Address, evidence: &Evidence) {
        let is_due = !evidence.runs.is_empty() && self.leaves.relayed.left(self.clock.now(), &from) > 0;
        if let Some(uplink) = self.distant_uplink().filter(|_| is_due) {
            let message = update(evidence.clone());
            self.leaves.relayed.spend(self.clock.now(), from, message.encode().len().div_ceil(1 << 10) as u64);
            self.send(uplink, message);
        }
    }

    /// Passes on the ledger's leaves to the wallets that watch them. They check them for themselves.
    pub(super) fn relay_leaves(&mut self, from: Peer, evidence: &Evidence) {
        if self.leaves.asked.as_ref().is_none_or(|(uplink, _)| *uplink != from) {
            return;
        }
        for (peer, ..) in self.serving.exchange.peers() {
            let owners: BTreeSet<u64> = self.serving.exchange.owners(peer).collect();
            let is_watched = |base: &&Base| owners.contains(&base.key().address().prefix());
            let bases: Vec<Base> = evidence.bases.iter().filter(is_watched).cloned().collect();
            if !bases.is_empty() {
                let theirs = Evidence { roots: evidence.roots.clone(), bases, runs: Vec::new() };
                self.actions.push(Action::Send(peer, update(theirs)));
            }
        }
    }

    /// A gateway wants more accounts watched, or with an empty list, none.
    pub(super) fn watch_leaves(&mut self, peer: Peer, accounts: &[[u8; 8]]) {
        if accounts.is_empty() || self.ledger.is_none() {
            self.leaves.watched.remove(&peer);
            return;
        }
        let (looked_at, watched) = self.leaves.watched.entry(peer).or_default();
        for account in accounts.iter().take(MOST_WATCHED.saturating_sub(watched.len())) {
            watched.entry(u64::from_be_bytes(*account)).or_default();
        }
        // The work counts against the asker's share of the thread.
        *looked_at = None;
        self.poll_leaves();
    }

    pub(super) fn poll_leaves(&mut self) {
        self.ask_for_leaves();
        if self.leaves.watched.is_empty() || !self.roots.is_ready(&self.lattice) {
            return;
        }
        let (lattice, prover) = (&self.lattice, self.roots.prover(&self.lattice));
        let number = self.roots.proving_root().map_or(0, |root| root.number);
        for (peer, (looked_at, watched)) in &mut self.leaves.watched {
            if looked_at.replace(number) == Some(number) {
                continue;
            }
            let mut builder = Builder::new(&prover);
            for (prefix, sent) in watched {
                let height = lattice.accounts_in(*prefix..=*prefix).map(|(_, account)| prover.anchored(account)).sum();
                if std::mem::replace(sent, height) != height {
                    let bases = prover.accounts(*prefix).into_iter().filter_map(|account| prover.newest(&account));
                    bases.for_each(|base| builder.add_base((base.head.account, base.number), &[], SHOWN));
                }
                if builder.bytes() > PAGE_BYTES {
                    let page = std::mem::replace(&mut builder, Builder::new(&prover)).finish();
                    self.actions.push(Action::Send(*peer, update(page)));
                }
            }
            self.actions.extend((builder.bytes() > 0).then(|| Action::Send(*peer, update(builder.finish()))));
        }
    }

    fn ask_for_leaves(&mut self) {
        let uplink = self.distant_uplink();
        if let Some((old, _)) = self.leaves.asked.take_if(|(old, _)| Some(*old) != uplink) {
            self.send(old, Message::Light(Light::WatchLeaves(Vec::new())));
        }
        let exchange = &self.serving.exchange;
        let Some(uplink) = uplink.filter(|_| exchange.peers().next().is_some()) else { return };
        let (_, asked) = self.leaves.asked.get_or_insert((uplink, BTreeSet::new()));
        let owners = exchange.peers().flat_map(|(peer, ..)| exchange.owners(peer));
        let room = MOST_WATCHED.saturating_sub(asked.len());
        let new: Vec<[u8; 8]> =
            owners.filter(|account| asked.insert(*account)).take(room).map(u64::to_be_bytes).collect();
        if !new.is_empty() {
            self.send(uplink, Message::Light(Light::WatchLeaves(new)));
        }
    }
}
