//! The roll-ups that a gateway packs in the place of its checkpoints, and how it gets them from the ledger.
//!
//! **Invariant:** each is authentic under the ledger's present key, and they are in order with no overlap.
//!
//! They are kept only in memory. A gateway that starts asks for them again, and without them it packs single checkpoints.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use kestrel_lattice::{BlockStore, Lattice, RollUp, RollUpSigner, SecretKey};

use super::{Context, Message};
use crate::{Peer, Timer};

/// A node keeps the latest so many, and a message has no more. At the target load they cover eight days.
pub(super) const MOST_ROLL_UPS: usize = 512;

#[derive(Default)]
pub(super) struct RollUps {
    held: VecDeque<RollUp>,
    /// [`Lattice::verdict_resets`] when those were checked.
    resets: u32,
    /// Only the ledger has one.
    signer: Option<RollUpSigner>,
    /// Whether this is the ledger, and may sign now.
    pub may_sign: bool,
    /// For each gateway that has asked the ledger, the last checkpoint of the last roll-up that it has.
    subscribers: BTreeMap<Peer, u64>,
    /// The links to the ledger, and whether it has been asked on each.
    uplinks: BTreeMap<Peer, bool>,
}

impl RollUps {
    /// Those that a packer may use now.
    pub fn usable(&self, lattice: &Lattice<impl BlockStore>) -> Arc<[RollUp]> {
        if self.resets != lattice.verdict_resets() || lattice.is_disputed() {
            return Arc::default();
        }
        self.held.iter().copied().collect()
    }

    pub fn uplink_up(&mut self, ledger: Peer) {
        self.uplinks.insert(ledger, false);
    }

    pub fn link_down(&mut self, peer: Peer) {
        self.subscribers.remove(&peer);
        self.uplinks.remove(&peer);
    }

    /// On the ledger: this gateway wants every roll-up that ends after that checkpoint.
    pub fn subscribe(&mut self, gateway: Peer, after: u64) {
        self.subscribers.entry(gateway).or_insert(after);
    }

    pub fn hear(&mut self, lattice: &Lattice<impl BlockStore>, peer: Peer, roll_ups: &[RollUp]) {
        self.follow_new_key(lattice);
        if self.uplinks.contains_key(&peer) {
            roll_ups.iter().filter(|it| it.is_authentic(lattice.network())).for_each(|it| self.keep(*it));
        }
    }

    pub fn poll<S: BlockStore>(&mut self, cx: &mut Context<S>, key: &SecretKey) {
        self.follow_new_key(cx.lattice);
        if cx.lattice.last_checkpoint().0 >= cx.config.roll_up_checkpoints {
            let after = self.last();
            for (peer, is_asked) in self.uplinks.iter_mut().filter(|(_, is_asked)| !**is_asked) {
                *is_asked = true;
                cx.send(*peer, Message::WantRollUps(after));
            }
        }
        if self.may_sign && !self.subscribers.is_empty() {
            self.sign(cx, key);
        }
        let last = self.last();
        for (peer, after) in self.subscribers.iter_mut().filter(|(_, after)| **after < last) {
            cx.send(*peer, Message::RollUps(self.held.iter().filter(|it| it.last > *after).copied().collect()));
            *after = last;
        }
    }

    fn sign<S: BlockStore>(&mut self, cx: &Context<S>, key: &SecretKey) {
        if key.public() != *cx.lattice.network().ledger() {
            return;
        }
        let signer = self.signer.get_or_insert_with(|| RollUpSigner::new(cx.config.roll_up_checkpoints));
        let signed = signer.advance(cx.lattice, key, cx.config.slice_blocks);
        if signer.has_work(cx.lattice) {
            cx.clock.wake_after(Timer::NextSlice);
        }
        signed.into_iter().for_each(|roll_up| self.keep(roll_up));
    }

    fn follow_new_key(&mut self, lattice: &Lattice<impl BlockStore>) {
        if self.resets != lattice.verdict_resets() {
            self.held.retain(|roll_up| roll_up.is_authentic(lattice.network()));
            (self.resets, self.signer) = (lattice.verdict_resets(), None);
        }
    }

    fn keep(&mut self, roll_up: RollUp) {
        if roll_up.first > self.last() {
            self.held.push_back(roll_up);
        }
        if self.held.len() > MOST_ROLL_UPS {
            self.held.pop_front();
        }
    }

    fn last(&self) -> u64 {
        self.held.back().map_or(0, |roll_up| roll_up.last)
    }
}
