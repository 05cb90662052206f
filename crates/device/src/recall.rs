//! After every start, a wallet compares its own chain with its peers' before it signs. Its disk may be old or empty,
//! and signing a sequence number twice would brand an honest person a cheat.

use std::time::Duration;

use kestrel_lattice::{Aggregate, BlockId, BlockStore, Chain, Domain, Lattice, Proof, PublicKey, Ref};
use kestrel_proof::{Base, Forged, StateRoot};
use kestrel_store::Disk;
use kestrel_sync::gossip::MOST_HEADS;
use kestrel_sync::{Peer, Run, Timer};

use super::message::Evidence;
use super::{Action, Device, Message, Offence};

/// What the wallet has learned since it started.
pub(super) struct Recall {
    /// How long it waits for links. The first peer to answer may not be the one that knows best.
    wait: Timer,
    /// When a peer that could be expected to know was first seen to hold nothing of ours that we lack.
    confirmed_at: Option<Duration>,
    has_compared: bool,
    /// The highest block of ours that a peer has proved to exist.
    proven: Option<BlockId>,
    /// The blocks that came as that proof, until the one before them is held. No disk may have them.
    returned: Option<Run>,
}

impl Recall {
    /// An old disk looks like any other, so every start waits.
    pub fn new(is_caught_up: bool) -> Self {
        let wait = if is_caught_up { Timer::RecallLinks } else { Timer::RecallLinksAfterLoss };
        Self { wait, confirmed_at: None, has_compared: false, proven: None, returned: None }
    }
}

/// The questions and answers on one link.
#[derive(Default)]
pub(super) struct Exchange {
    is_asked: bool,
    /// Whether the peer had caught up, and the highest block of ours that it held.
    answer: Option<(bool, Option<BlockId>)>,
    /// The peer's own question, while this node has not caught up and so owes it a second answer.
    question: Option<u32>,
}

impl Exchange {
    /// A light wallet has said that it holds nothing of ours that we lack.
    pub fn agree(&mut self) {
        self.answer = Some((true, None));
    }
}

impl<D: Disk> Device<D> {
    /// Whether the wallet can sign now without a risk of forking that it could have known of.
    pub fn may_sign(&self) -> bool {
        if let Some(light) = self.light_wallet() {
            return light.may_sign();
        }
        self.owner.as_ref().is_some_and(|owner| {
            let proven = owner.recall.proven.filter(|id| self.lattice.find(id).is_none());
            let is_latest = |head: BlockId| proven.is_none_or(|proven| proven.seq <= head.seq);
            owner.recall.has_compared && owner.wallet.head(&self.lattice).is_some_and(is_latest)
        })
    }

    pub(super) fn recall(&mut self) {
        self.take_back();
        if self.vouches() {
            let owed = self.neighbours.iter().filter_map(|(peer, it)| Some((*peer, it.recall.question?)));
            owed.collect::<Vec<_>>().into_iter().for_each(|(peer, height)| self.answer_recall(peer, height));
        }
        let Some(owner) = &mut self.owner else { return };
        for (&peer, neighbour) in self.neighbours.iter_mut().filter(|(_, it)| !it.recall.is_asked) {
            neighbour.recall.is_asked = true;
            self.actions.push(Action::Send(peer, Message::Recall(self.lattice.height(owner.wallet.account()))));
        }

        let recall = &mut owner.recall;
        if recall.has_compared || !self.clock.expired(recall.wait, Duration::ZERO) {
            return;
        }
        // For each peer that holds nothing of ours that we lack: whether it has caught up.
        let agreement = |(caught_up, head): (bool, Option<BlockId>)| {
            head.is_none_or(|head| self.lattice.find(&head).is_some()).then_some(caught_up)
        };
        let agreements = || self.neighbours.values().map(|neighbour| neighbour.recall.answer.and_then(agreement));
        if self.lattice.store().is_caught_up() && agreements().any(|it| it == Some(true)) {
            recall.confirmed_at.get_or_insert(self.clock.now());
        }
        let is_unanimous = agreements().all(|it| it.is_some());
        recall.has_compared =
            recall.confirmed_at.is_some_and(|at| is_unanimous || self.clock.expired(Timer::RecallProof, at));
    }

    pub(super) fn answer_recall(&mut self, peer: Peer, height: u32) {
        let lattice = &self.lattice;
        let head = lattice.account(&self.neighbours[&peer].key.address()).and_then(|account| {
            let last = [lattice.others(account).next_back(), lattice.winners(account).last()];
            last.into_iter().flatten().max_by_key(|at| lattice.record(*at).seq)
        });
        let mut evidence = head.and_then(|head| evidence(lattice, head, height.max(1)));
        let (caught_up, head) = (self.vouches(), head.map(|at| lattice.id(at)));
        self.neighbours.entry(peer).and_modify(|it| it.recall.question = (!caught_up).then_some(height));
        // The wallet will wait until it has that block, so a power cut here must not lose the last copy.
        if evidence.is_some()
            && !self.keep_all()
            && let Some(Evidence::Signed(run) | Evidence::Aggregated(run, _)) = &mut evidence
        {
            *run = self.with_unkept_past(run);
        }
        self.send(peer, Message::Recalled { caught_up, head, evidence: evidence.map(Box::new) });
    }

    /// A run of one held block, and before it those that may not be durable here.
    fn with_unkept_past(&self, run: &Run) -> Run {
        let lattice = &self.lattice;
        let last =
            run.last_id(lattice.network()).ok().and_then(|id| lattice.find(&id)).expect("the evidence is a held block");
        let first = lattice.lineage(last).take_while(|at| at.0 >= self.durable_len).last().unwrap_or(last);
        Run::ending_at(lattice, last, lattice.record(first).seq)
    }

    /// Puts the blocks that came as evidence into the lattice, as soon as they follow one that is there.
    fn take_back(&mut self) {
        let Some(owner) = self.owner.as_mut().filter(|_| !self.storage_full) else { return };
        let (lattice, account) = (&mut self.lattice, owner.wallet.account());
        let follows = |run: &mut Run| run.seq == 0 || lattice.find_in(account, run.seq - 1, &run.prev).is_some();
        let Some(run) = owner.recall.returned.take_if(follows) else { return };
        if let Some(run) = run.verify(lattice, |_| false).ok().filter(|run| lattice.find(&run.last()).is_none()) {
            self.gossip.announce(run.insert(lattice), None);
            lattice.update();
        }
    }

    /// Only evidence of a higher block is checked. False evidence is an offence,
    /// since an aggregate takes long to check.
    fn weigh(&mut self, evidence: Evidence) -> Result<(), Offence> {
        let Some(owner) = &mut self.owner else { return Ok(()) };
        let (recall, network, me) = (&mut owner.recall, self.lattice.network(), self.identity.address());
        let (run, keys) = match evidence {
            Evidence::Signed(run) => (run, Vec::new()),
            Evidence::Aggregated(run, keys) => (run, keys),
            Evidence::Anchored(chain) => {
                let head = chain.first().and_then(|anchor| anchor.heads.iter().find(|head| head.account == me));
                let is_authentic = chain.len() as u64 <= Chain::SIGNED_EVERY
                    && Chain::uncovered(network, &chain).is_none()
                    && !chain.iter().any(|checkpoint| checkpoint.is_forged(network));
                recall.proven = recall.proven.max(head.copied().filter(|_| is_authentic));
                return Ok(());
            }
        };
        let id = run.last_id(network).ok().filter(|id| id.account == me).ok_or(Offence::Evidence)?;
        if Some(id) > recall.proven {
            let is_proved = match run.proof.as_ref().ok_or(Offence::Evidence)? {
                Proof::Signed(own) => self.identity.key.public().signed(Domain::Block, &id.hash, &own.signature),
                Proof::Aggregated(aggregate) => {
                    let is_named = aggregate.heads.contains(&id) && keys.len() <= Aggregate::MOST_HEADS;
                    is_named && keys.iter().all(PublicKey::is_sound) && aggregate.holds(&keys)
                }
            };
            recall.proven = Some(is_proved.then_some(id).ok_or(Offence::Evidence)?);
            // The keys of an aggregate may never be held here, and the wallet can sign its own block again.
            recall.returned = Some(Run { proof: Some(Proof::Signed(self.identity.key.sign_block(&id))), ..run });
        }
        Ok(())
    }

    /// A light wallet's evidence of a higher block counts too, even if the blocks before it are not held here yet.
    pub(super) fn weigh_light(&mut self, evidence: &kestrel_proof::Evidence) -> Result<(), Offence> {
        let Some(owner) = &mut self.owner else { return Ok(()) };
        let (network, me) = (self.lattice.network(), self.identity.key.public());
        let known = self.lattice.height(owner.wallet.account()).max(owner.recall.proven.map_or(0, |id| id.seq + 1));
        let end = |run: &&kestrel_proof::Run| u64::from(run.after.seq) + run.bodies.len() as u64;
        let runs = evidence.runs.iter().filter(|run| run.after.account == self.identity.address());
        let run = runs.filter(|run| run.proof.is_some() && end(run) >= known.into()).max_by_key(end);
        let is_higher = |base: &&Base| matches!(base, Base::Leaf(key, it) if **key == me && it.leaf.head.seq >= known);
        let leaf = evidence.bases.iter().find(is_higher);
        let is_leafs = |root: &&StateRoot| matches!(leaf, Some(Base::Leaf(_, proof)) if proof.number == root.number);
        let own = kestrel_proof::Evidence {
            roots: Vec::from_iter(evidence.roots.iter().find(is_leafs).copied()),
            bases: Vec::from_iter(leaf.cloned()),
            runs: Vec::from_iter(run.cloned()),
        };
        match own.verify(network, |_| Some(me), |_| false) {
            // It may be that of a ledger key that only one end knows.
            Err(Forged::Root) => return Ok(()),
            verified => _ = verified?,
        }
        let head = if let Some(Base::Leaf(_, proof)) = leaf { Some(proof.leaf.head) } else { None };
        let last = run.and_then(|run| run.blocks(network).last()).map(|(id, _)| id);
        owner.recall.proven = owner.recall.proven.max(head).max(last);
        if let Some((run, last)) = run.zip(last) {
            let BlockId { account, seq, hash: prev } = run.after;
            let proof = Some(Proof::Signed(self.identity.key.sign_block(&last)));
            owner.recall.returned = Some(Run { account, seq: seq + 1, prev, bodies: run.bodies.clone(), proof });
        }
        Ok(())
    }

    pub(super) fn take_recalled(
        &mut self,
        peer: Peer,
        caught_up: bool,
        head: Option<BlockId>,
        evidence: Option<Evidence>,
    ) -> Result<(), Offence> {
        evidence.map_or(Ok(()), |evidence| self.weigh(evidence))?;
        let is_first = |it: &&mut super::Neighbour| !matches!(it.recall.answer, Some((true, _)));
        let Some(neighbour) = self.neighbours.get_mut(&peer).filter(is_first) else { return Ok(()) };
        neighbour.recall.answer = Some((caught_up, head));
        let ours = self.owner.as_ref().map_or(0, |owner| self.lattice.height(owner.wallet.account()));
        match head.filter(|head| head.account == self.identity.address()) {
            Some(head) if self.lattice.find(&head).is_none() => self.gossip.fetch(peer, head),
            head => neighbour.witness.holds(head.map_or(0, |head| head.seq + 1), ours),
        }
        Ok(())
    }
}

/// What shows that an account's chain towards `head` reaches `height` at least. The head itself has no proof while a
/// large bundle is on its way in.
fn evidence(lattice: &Lattice<impl BlockStore>, head: Ref, height: u32) -> Option<Evidence> {
    let account = lattice.record(head).account;
    let chain = lattice.lineage(head);
    let mut news =
        chain.take_while(|at| lattice.record(*at).seq >= height.max(lattice.anchored(account).saturating_sub(1)));
    let Some(proved) = news.find(|at| lattice.stored_proof(*at).is_some()) else {
        let chain = (lattice.anchored(account) > height).then(|| lattice.last_anchor(account))??;
        return (chain[0].heads.len() <= MOST_HEADS).then_some(Evidence::Anchored(chain));
    };
    let run = Run::ending_at(lattice, proved, u32::MAX);
    let Some(Proof::Aggregated(aggregate)) = &run.proof else { return Some(Evidence::Signed(run)) };
    let keys = aggregate.heads.iter().map(|head| lattice.key(lattice.account(&head.account)?));
    keys.collect::<Option<_>>().map(|keys| Evidence::Aggregated(run, keys))
}
