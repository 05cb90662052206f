//! The winners that the ledger has named, on their way to every device. Both roles keep all of them, and pass them on.
//!
//! A batch makes rejections final. So it is written before the role has it, and synced before the flush ends.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use kestrel_lattice::{Address, Body, Hash, LocalBody, NamedWinners, StoredWinners, WinnerBatch};
use kestrel_store::{Disk, WinnersFile};
use kestrel_sync::{Peer, Timer};

use super::gossip::{Gossip, Key, Table};
use super::naming::Naming;
use crate::message::standing::key_tag;
use crate::node::any_role::AnyRole;
use crate::{Context, Offence, WinnerMessage};

/// A neighbour gets so many batches at once, which covers the forks of a large merge.
const BURST: u32 = 64;
/// A new neighbour is first sent those of the latest so many batches that touch its owner's money.
const RECENT_BATCHES: usize = 64;
/// So many of an account's losers are read to find their payees.
const LOSERS_READ: usize = 256;

pub(super) struct WinnerService<D: Disk> {
    pub gossip: Gossip,
    file: WinnersFile<D::File>,
    /// The authentic batches that have yet to be written, each with its signer and the link that brought it.
    unwritten: BTreeMap<Hash, (Address, WinnerBatch, Option<Peer>)>,
    naming: Naming,
}

impl Table for NamedWinners {
    type Item = WinnerBatch;

    fn range(&self, keys: RangeInclusive<Key>) -> impl Iterator<Item = (Key, &WinnerBatch)> {
        self.batches().range(Hash(*keys.start())..=Hash(*keys.end())).map(|(hash, batch)| (hash.0, batch))
    }

    fn fingerprint(key: &Key, _: &WinnerBatch) -> u64 {
        u64::from_le_bytes(*key.last_chunk().expect("a key is longer"))
    }
}

impl<D: Disk> WinnerService<D> {
    /// The role has read the file by itself.
    pub fn open(disk: &mut D) -> std::io::Result<Self> {
        let (gossip, file) = (Gossip::new(BURST, Timer::WinnerRefill), WinnersFile::open(disk)?);
        Ok(Self { gossip, file, unwritten: BTreeMap::new(), naming: Naming::default() })
    }

    pub fn hear(&mut self, role: &AnyRole<D>, peer: Peer, message: WinnerMessage) -> Result<(), Offence> {
        let network = role.network();
        if message.key != key_tag(network) {
            return Ok(());
        }
        if let Some(batch) = message.batch {
            let hash = batch.hash(network);
            self.gossip.note_held(peer, &hash.0, batch.checkpoint);
            if role.named_winners().is_news(network, &batch) && self.unwritten.len() < NamedWinners::MOST {
                if !batch.is_authentic(network) {
                    return Err(Offence::Winners);
                }
                self.unwritten.insert(hash, (network.ledger().address(), batch, Some(peer)));
            }
        }
        self.gossip.hear_summaries(peer, message.summaries);
        Ok(())
    }

    pub fn poll(&mut self, role: &mut AnyRole<D>, cx: &mut Context<D>) {
        self.sign(role, cx);
        // The lattice still has the old key's batches while it waits for room to follow a new one.
        if role.full().is_some_and(|full| full.lattice.network().ledger() != role.network().ledger()) {
            return;
        }
        self.write(role, cx);
        let table = role.named_winners();
        let first_for = |neighbour: &Address| {
            let recent = table.of_checkpoints(0..=u64::MAX).rev().take(RECENT_BATCHES);
            let touching = recent.filter(|batch| touched_by(role, batch).contains(neighbour));
            touching.map(|batch| batch.hash(role.network()).0).collect()
        };
        for (peer, part) in self.gossip.poll(&cx.clock, table, first_for) {
            for batch in part.items {
                cx.send(peer, WinnerMessage::of(role.network(), batch));
            }
            if !part.summaries.is_empty() {
                cx.send(peer, WinnerMessage { key: key_tag(role.network()), batch: None, summaries: part.summaries });
            }
        }
    }

    fn sign(&mut self, role: &AnyRole<D>, cx: &Context<D>) {
        let Some(full) = role.full().filter(|full| full.may_name_winners()) else { return };
        let (lattice, key) = (&full.lattice, &cx.identity.key);
        if *lattice.network().ledger() != key.public() {
            return;
        }
        for winners in self.naming.poll(&cx.clock, lattice).chunks(WinnerBatch::MOST) {
            let batch = WinnerBatch::sign(lattice.network(), key, lattice.last_checkpoint(), winners.to_vec());
            self.unwritten.insert(batch.hash(lattice.network()), (key.public().address(), batch, None));
        }
    }

    /// Gives the role the batches for which the disk has room.
    fn write(&mut self, role: &mut AnyRole<D>, cx: &mut Context<D>) {
        while let Some((hash, (ledger, batch, from))) = self.unwritten.pop_first() {
            let was_enforced = role.full().is_none_or(|full| full.lattice.would_enforce(&batch));
            let stored = StoredWinners { ledger, was_enforced, batch };
            if !stored.stands(role.network()) || !role.named_winners().is_news(role.network(), &stored.batch) {
                continue;
            }
            let written = self.file.append(&mut cx.disk, &stored);
            if !cx.note_written(written) {
                self.unwritten.insert(hash, (ledger, stored.batch, from));
                break;
            }
            let batch = stored.batch;
            role.add_winners(&cx.clock, &batch);
            let touched = touched_by(role, &batch);
            self.gossip.announce(&hash.0, batch.checkpoint, |neighbour| touched.contains(neighbour));
            if let Some(peer) = from {
                self.gossip.note_held(peer, &hash.0, batch.checkpoint);
            }
        }
        cx.note_sync(self.file.sync());
    }
}

/// The accounts whose winners a batch names, and those that their rivals pay, as far as this device holds them.
fn touched_by<D: Disk>(role: &AnyRole<D>, batch: &WinnerBatch) -> BTreeSet<Address> {
    let mut touched = BTreeSet::from_iter(batch.winners.iter().map(|winner| winner.account));
    for winner in &batch.winners {
        match role {
            AnyRole::Full(full) => {
                let lattice = &full.lattice;
                let losers = lattice.account(&winner.account).into_iter().flat_map(|account| lattice.others(account));
                for loser in losers.take(LOSERS_READ) {
                    if let LocalBody::Send { to, .. } = lattice.fields(loser).body {
                        touched.insert(lattice.address(to));
                    }
                }
            }
            AnyRole::Light(light) => {
                for (id, body) in light.wallet.held().blocks_of(winner.account).rev().take(LOSERS_READ) {
                    if let Body::Send { to, .. } = body
                        && id.seq >= winner.seq
                    {
                        touched.insert(*to);
                    }
                }
            }
        }
    }
    touched
}
