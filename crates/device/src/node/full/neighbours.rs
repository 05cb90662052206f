//! A full node as its neighbours' witness, and as their memory of what they have signed.

use std::time::Duration;

use kestrel_lattice::{Address, BlockId, Ref};
use kestrel_light::{Item, Want};
use kestrel_proof::{Builder, Evidence, Forged, FullProver};
use kestrel_store::Disk;
use kestrel_sync::gossip::{self, MOST_HEADS, missing_funds};
use kestrel_sync::{Peer, Timer};
use kestrel_wallet::HeadReply;

use super::Full;
use crate::{Context, Offence};

/// A head reply brings at most so many of the blocks that their owner lacks, unless more are not yet durable.
const MOST_UNASKED_BLOCKS: u32 = 64;
/// A witness asks for so many sources on behalf of one link's requests.
const MOST_SOURCES: usize = 4096;

impl<D: Disk> Full<D> {
    /// Whether circuits may end here. The feed and the stamps need no state tree, which takes seconds to build after a start.
    pub fn can_end_circuits(&self, cx: &Context<D>) -> bool {
        self.can_claim_caught_up() && !cx.storage_full
    }

    /// Takes the blocks in a full node's request for a receipt. The gossip fetches whatever comes before them.
    pub(super) fn take_runs(&mut self, cx: &mut Context<D>, peer: Peer, evidence: Evidence) -> Result<(), Offence> {
        if evidence.runs.iter().any(|run| run.account != cx.address_of(peer)) {
            return Err(Offence::NotItsOwn);
        }
        if !evidence.fits_message() {
            return Err(Forged::Size.into());
        }
        for run in evidence.runs {
            let (sender, known) = (self.sender(cx, peer), self.lattice.len());
            if cx.storage_full || sender.allowance == 0 {
                break;
            }
            let received = self.gossip.receive_run(&cx.clock, &mut self.lattice, sender, run);
            self.budgets.charge(cx.clock.now(), &self.lattice, cx.address_of(peer), known);
            self.lattice.update();
            received.map_err(gossip::Offence::Run)?;
        }
        Ok(())
    }

    /// Asks the payer for the sends that a held payment's money comes from, so that the witness can pass on all that the
    /// payment rests on. Says whether the receipt should wait for them. The oldest open request came at `since`.
    pub(super) fn awaits_sources(&mut self, cx: &mut Context<D>, peer: Peer, id: BlockId, since: Duration) -> bool {
        let funds = missing_funds(&self.lattice, self.lattice.find(&id).expect("only a held block is kept"));
        if cx.is_light(peer) {
            // Her proof of funds may be large, or too large to come at all.
            if !funds.is_empty() {
                cx.exchange.fetch(peer, Item::Payment(id));
            }
            return false;
        }
        let is_coming = if self.gossip.is_paused(peer) {
            // A session with the payer brings her whole past. That is worth a short wait, unless it is a large bundle.
            !funds.is_empty()
                && !self.sessions.is_bringing(&cx.clock, peer)
                && !cx.clock.expired(Timer::WitnessSession, since)
        } else {
            let asked = self.sources.entry(peer).or_default();
            for source in &funds {
                if asked.len() < MOST_SOURCES && asked.insert(*source) {
                    self.gossip.fetch(peer, *source);
                }
            }
            funds.iter().any(|source| self.gossip.is_fetching(peer, *source))
        };
        if !is_coming {
            self.sources.remove(&peer);
        }
        is_coming
    }

    /// The evidence for a light wallet's request. None while the state tree is being moved.
    pub(crate) fn supply(&self, want: &Want, proof_bytes: usize) -> Option<Evidence> {
        if self.roots.is_busy(&self.lattice) {
            return None;
        }
        Some(want.evidence(&self.roots.prover(&self.lattice), proof_bytes))
    }

    /// The highest block that is held of an account, and what shows that its chain is longer than `height`.
    pub(super) fn held_of(&self, address: &Address, height: u32) -> HeadReply {
        let lattice = &self.lattice;
        let mut reply = HeadReply {
            is_caught_up: self.vouches(),
            head: None,
            evidence: Evidence::default(),
            checkpoints: Vec::new(),
        };
        let Some(account) = lattice.account(address) else { return reply };
        let seq = |at: &Ref| lattice.record(*at).seq;
        let last = [lattice.others(account).next_back(), lattice.winners(account).last()];
        let Some(head) = last.into_iter().flatten().max_by_key(seq) else { return reply };
        reply.head = Some(lattice.id(head));

        // The head itself has no proof while a large bundle is on its way in.
        let lowest = height.max(1).max(lattice.anchored(account).saturating_sub(1));
        let mut news = lattice.lineage(head).take_while(|at| seq(at) >= lowest);
        if let Some(proved) = news.find(|at| lattice.has_proof(*at)) {
            let unsynced = lattice.lineage(proved).take_while(|at| at.0 >= self.durable_len).count();
            let prover = FullProver::new(lattice, None);
            let mut builder = Builder::new(&prover, Evidence::MOST_BYTES);
            // An owner who asks by a QR code cannot fetch the blocks in between.
            let tail = (seq(&proved) + 1 - lowest).min(MOST_UNASKED_BLOCKS).max(unsynced as u32);
            _ = builder.whole(usize::MAX, |builder| builder.add_tail(&lattice.id(proved), tail));
            reply.evidence = builder.finish_message();
        } else if lattice.anchored(account) > height
            && let Some(chain) = lattice.last_anchor(account)
            && chain[0].heads.len() <= MOST_HEADS
        {
            // Settled blocks travel without their signatures.
            reply.checkpoints = chain;
        }
        reply
    }
}
