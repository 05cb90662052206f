//! The five invariants of a light wallet: one admission, rooted, accepted means kept, released only on proof, and everything
//! is bounded. The first three are checked after every flush that has changed its evidence, and the others after all.

use std::collections::BTreeSet;

use kestrel_lattice::{Address, Block, BlockId, Keyring, Lattice, MemoryStore};
use kestrel_light::Item;
use kestrel_node::Message;
use kestrel_proof::{Builder, Evidence, Judgement, PartialLattice, Prover, Sources};
use kestrel_sync::Peer;

use super::Outcome;
use super::light::wallet;
use crate::world::World;
use crate::{Checked, Event, Violation};

/// The most bytes of a message with evidence, apart from that evidence.
const HEADER_BYTES: usize = 32 << 10;
/// The kilobytes that one key may be supplied with: at once, and then in a second. Each answer counts as one at least.
const SUPPLIED_KB: (u64, u64) = (8 << 10, 16);
/// A neighbour gets its own blocks until they would fill a message. One answer may overshoot that, and be owed a second.
const HEAD_REPLY_BYTES: usize = 2 * Evidence::MOST_BYTES + HEADER_BYTES;

impl World {
    /// Invariant 1. A full node takes every block that the wallet holds, from the wallet alone. It is the worst full node
    /// that could be asked to: it has nothing but the account's anchored blocks, as far as the wallet's newest leaf.
    pub(super) fn check_admissible(&mut self, host: usize) -> Checked {
        let held = wallet(&self.hosts[host]).held();
        for account in held.addresses() {
            let leaf = held.leaves(&account).next().map(|proof| proof.leaf.head);
            for tip in held.tips(account).filter(|tip| !held.is_anchored(tip)) {
                let mut builder = Builder::new(held, Evidence::MOST_BYTES);
                ensure!(builder.add_chain(&tip).is_ok(), "{tip:?} is held, and cannot be passed on");
                let evidence = builder.finish_message().for_full_node();
                let message = Message::Light(kestrel_light::Message::Supply(Item::Chain(tip), evidence.clone()));
                let known = blake3::hash(&[message.encode(), leaf.map_or(Vec::new(), |it| it.hash.0.into())].concat());
                if !self.oracle.admitted.insert(known.into()) {
                    continue;
                }

                let mut lattice = Lattice::new(self.fixture.network.clone(), MemoryStore::default());
                let anchored: Vec<(&BlockId, &Block)> = leaf.iter().flat_map(|head| self.oracle.chain(head)).collect();
                for (id, block) in anchored.into_iter().rev() {
                    lattice.insert(id, block, None);
                }
                let verified = evidence.verify(&lattice, |_| false);
                let verified = verified.map_err(|why| Violation(format!("a full node takes {tip:?} for {why}")))?;
                verified.insert_into(&mut lattice, |_, _| true);
                ensure!(lattice.find(&tip).is_some(), "{tip:?} is held in a form that no full node takes");
                self.coverage.note(Event::HandedOver);
            }
        }
        Ok(())
    }

    /// Invariant 2. Every held block follows its account's `open`, or leads to or from the head of a held leaf, by
    /// blocks that are held too.
    pub(super) fn check_rooted(&self, host: usize) -> Checked {
        let held = wallet(&self.hosts[host]).held();
        let prev = |id: &BlockId| if held.holds(id) { self.oracle.blocks[id].prev_id() } else { None };
        for account in held.addresses() {
            let mut rooted = BTreeSet::new();
            if held.base((account, 0), &[], 0).is_some() {
                rooted.insert(held.network().open_id(account));
            }
            for proof in held.leaves(&account) {
                ensure!(self.oracle.is_anchored(&proof.leaf.head), "no checkpoint has anchored {:?}", proof.leaf.head);
                rooted.extend(std::iter::successors(Some(proof.leaf.head), prev));
            }
            for (id, _) in held.blocks_of(account) {
                ensure!(prev(&id).is_some_and(|prev| rooted.contains(&prev)), "{id:?} is held, and is not rooted");
                rooted.insert(id);
            }
        }
        Ok(())
    }

    /// Invariant 3, for payments. Of each that has a provisional verdict, the wallet can show a stranger a proof that gives
    /// the same, given the named winners that every device gets. [`World::check_receipt`] and [`World::check_witnessed`] have the part on receipts.
    pub(super) fn check_proofs_are_kept(&mut self, host: usize) -> Checked {
        let wallet = wallet(&self.hosts[host]);
        let (held, owner) = (wallet.held(), self.hosts[host].address);
        for (send, entry) in wallet.entries().filter(|(_, entry)| !entry.judgement.is_final) {
            let payee = entry.terms.map_or(owner, |terms| terms.to);
            if entry.judgement == Judgement::WAITING {
                self.coverage.note_if(held.judge_payment(&payee, send).moved > 0, Event::NoRoomForProof);
                continue;
            }
            let mut builder = Builder::new(held, usize::MAX);
            let mut stranger = PartialLattice::new(held.network().clone());
            held.named_winners().batches().values().for_each(|batch| _ = stranger.insert_winners(batch));
            if builder.add_payment(&payee, send, Sources::Fewest).is_ok() {
                stranger.insert(&builder.finish().trusted(held.network()));
            }
            let (said, proved) = (Outcome::from(entry.judgement), Outcome::from(stranger.judge_payment(&payee, send)));
            let is_same = (said.verdict, said.moved) == (proved.verdict, proved.moved);
            ensure!(is_same, "{send:?} is shown as {said}, and its proof gives {proved}");
            self.coverage.note(Event::ProofChecked);
        }
        Ok(())
    }

    /// Invariant 4. It goes on as the witness of a block until the ledger has decided that.
    pub(super) fn check_witnessed(&mut self, host: usize) -> Checked {
        let (wallet, owner) = (wallet(&self.hosts[host]), self.hosts[host].address);
        let kept: BTreeSet<&BlockId> = wallet.witnessed().flat_map(|id| self.oracle.chain(id)).map(|it| it.0).collect();
        let ended = self.hosts[host].witnessed.iter().filter(|block| block.account != owner && !kept.contains(block));
        for block in ended {
            let is_decided = self.oracle.is_anchored(block) || self.oracle.is_dead(block);
            ensure!(is_decided, "the witnessed block {block:?} was released with no proof");
        }
        Ok(())
    }

    /// Invariant 5, for what it stores.
    pub(super) fn check_limits(&mut self, host: usize) -> Checked {
        let (usage, config) = (wallet(&self.hosts[host]).usage(), &self.plan.config);
        let at_start = self.hosts[host].process().observed.light.usage_at_start.as_mut().expect("it is a light wallet");
        let fits = usage.proved <= config.light_proved_bytes.max(at_start.proved)
            && usage.witnessed <= config.light_witnessed_bytes.max(at_start.witnessed);
        ensure!(fits, "{usage:?} is over the limits");
        // Room that it gives back may not be taken again.
        at_start.proved = at_start.proved.min(usage.proved);
        at_start.witnessed = at_start.witnessed.min(usage.witnessed);
        Ok(())
    }

    /// Invariant 5, for what any honest host sends: one budget for each message, each proof of funds and each key.
    pub(super) fn check_bounded(&mut self, host: usize, peer: Peer, message: &Message, bytes: usize) -> Checked {
        let Some(evidence) = crate::light::evidence_in(message) else { return Ok(()) };
        let name = self.hosts[host].name.clone();
        let fits = evidence.fits_message() && bytes <= Evidence::MOST_BYTES + HEADER_BYTES;
        ensure!(fits, "{name} sends a message of {bytes} bytes");
        if matches!(message, Message::Owner(kestrel_wallet::Message::HeadReply(_))) && !evidence.is_empty() {
            let supplied = self.hosts[host].process().observed.head_reply_bytes.entry(peer).or_default();
            ensure!(*supplied < HEAD_REPLY_BYTES, "{name} has sent one neighbour {supplied} bytes of its own blocks");
            *supplied += bytes;
        }
        let Message::Light(kestrel_light::Message::Supply(item, _)) = message else { return Ok(()) };

        if let Item::Payment(send) = item {
            // The cap is on the proof. The payer's own chain is no proof of funds, and nor are anchored blocks.
            let is_proof = evidence.runs.iter().any(|run| run.account != send.account && run.proof.is_some());
            let (size, cap) = (evidence.bytes(), self.plan.config.proof_bytes);
            ensure!(
                !is_proof || size <= cap,
                "{name} sends a proof of {size} bytes for {send:?}, and the cap is {cap}"
            );
            if let Some(held) = self.hosts[host].process().device.light_wallet().map(|wallet| wallet.held()) {
                let is_over = held.holds(send) && kestrel_proof::prove(held, send, cap).is_err();
                self.coverage.note_if(is_over, Event::ProofTooLarge);
            }
        }

        // A visitor has no edge, and one link.
        let visitor = Address(std::array::from_fn(|i| peer.0.to_le_bytes()[i % 8]));
        let (key, now) = (self.peer_address(host, peer).unwrap_or(visitor), self.hosts[host].clock(self.now));
        let (supplied, since) = self.hosts[host].process().observed.supplied.entry(key).or_insert((0, now));
        let most = SUPPLIED_KB.0 + SUPPLIED_KB.1 * ((now - *since).as_secs() + 1);
        ensure!(*supplied < most, "{name} has supplied one key with {supplied} KB in {:?}", now - *since);
        *supplied += evidence.bytes().div_ceil(1 << 10).max(1) as u64;
        self.coverage.note_if(*supplied == SUPPLIED_KB.0, Event::BudgetSpent);
        Ok(())
    }
}
