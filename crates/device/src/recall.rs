//! After every start, a wallet compares its own chain with its peers' before it signs. Its disk may be old or empty,
//! and signing a sequence number twice would brand an honest person a cheat.

use std::time::Duration;

use kestrel_lattice::{Aggregate, BlockId, BlockStore, Chain, Domain, Lattice, Proof, PublicKey, Ref};
use kestrel_store::Disk;
use kestrel_sync::gossip::Item;
use kestrel_sync::{Peer, Run};

use super::message::Evidence;
use super::{Device, Message, Offence};

/// The first peer to answer may not be the one that knows best, and that one may have to dial us, which can take five
/// seconds. An old disk looks like any other, so every start waits this long for links,
const GATHER: Duration = Duration::from_secs(6);
/// and this long if the disk is known to have forgotten something.
const GATHER_AFTER_LOSS: Duration = Duration::from_secs(12);
/// Peers then get this long to answer, and to back up what they say. A liar can hold the wallet up no longer.
const BENEFIT_OF_DOUBT: Duration = Duration::from_secs(8);
const ASK_AGAIN: Duration = Duration::from_millis(500);
/// A checkpoint with more heads than this is too large to be evidence.
const MOST_HEADS: usize = 20_000;
/// How far before a head a proof is looked for.
const LOOK_BACK: usize = 4096;

/// What the wallet has learned since it started.
pub(super) struct Memory {
    gather_until: Duration,
    /// When a peer that could be expected to know was first seen to hold nothing of ours that we lack.
    confirmed_at: Option<Duration>,
    has_compared: bool,
    /// The highest block of ours that a peer has proved to exist.
    proven: Option<BlockId>,
    /// The blocks that came as that proof, until the one before them is held. No disk may have them.
    returned: Option<Run>,
}

impl Memory {
    pub fn new(is_caught_up: bool) -> Self {
        let gather_until = if is_caught_up { GATHER } else { GATHER_AFTER_LOSS };
        Self { gather_until, confirmed_at: None, has_compared: false, proven: None, returned: None }
    }
}

/// What one peer has said.
#[derive(Default)]
pub(super) struct Conversation {
    asked_at: Option<Duration>,
    has_answered: bool,
    is_caught_up: bool,
    head: Option<Item>,
}

impl<D: Disk> Device<D> {
    /// Whether the wallet can sign now without a risk of forking that it could have known of.
    pub fn may_sign(&self) -> bool {
        self.owner.as_ref().is_some_and(|owner| {
            let proven = owner.memory.proven.filter(|id| self.lattice.find(id).is_none());
            let is_latest = |head: BlockId| proven.is_none_or(|proven| proven.seq <= head.seq);
            owner.memory.has_compared && owner.wallet.head(&self.lattice).is_some_and(is_latest)
        })
    }

    pub(super) fn recall(&mut self, now: Duration) {
        self.take_back();
        let height = self.owner.as_ref().map_or(0, |owner| self.lattice.height(owner.wallet.account()));
        for (&peer, neighbour) in &mut self.neighbours {
            let talk = &mut neighbour.recall;
            if !talk.is_caught_up
                && talk.asked_at.is_none_or(|at| now >= at + ASK_AGAIN * (1 + u32::from(talk.has_answered)))
            {
                talk.asked_at = Some(now);
                self.actions.push(super::Action::Send(peer, Message::Recall(height)));
            }
        }

        let Some(owner) = self.owner.as_mut().filter(|owner| !owner.memory.has_compared) else { return };
        if now < owner.memory.gather_until {
            return;
        }
        let talks = || self.neighbours.values().map(|neighbour| &neighbour.recall);
        let agrees =
            |talk: &Conversation| talk.has_answered && talk.head.is_none_or(|head| head.is_held(&self.lattice));
        if self.lattice.store().is_caught_up() && talks().any(|talk| talk.is_caught_up && agrees(talk)) {
            owner.memory.confirmed_at.get_or_insert(now);
        }
        let unanimous = talks().all(agrees);
        owner.memory.has_compared =
            owner.memory.confirmed_at.is_some_and(|at| unanimous || now >= at + BENEFIT_OF_DOUBT);
    }

    pub(super) fn return_voucher(&mut self, peer: Peer) {
        let account = self.lattice.account(&self.neighbours[&peer].key.address());
        if let Some(enrolment) = account.and_then(|account| self.lattice.enrolment(account)) {
            self.send(peer, Message::Voucher(enrolment.into()));
        }
    }

    pub(super) fn answer_recall(&mut self, peer: Peer, height: u32) {
        let lattice = &self.lattice;
        let head = lattice.account(&self.neighbours[&peer].key.address()).and_then(|account| {
            let last = [lattice.others(account).next_back(), lattice.winners(account).last().copied()];
            last.into_iter().flatten().max_by_key(|at| lattice.record(*at).seq)
        });
        let mut evidence = head.and_then(|head| evidence(lattice, head, height.max(1)));
        let (caught_up, head) = (self.vouches(), head.map(|at| Item::head(lattice, at)));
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
        let last = run.last_id(lattice).and_then(|id| lattice.find(&id)).expect("the evidence is a held block");
        let first = lattice.lineage(last).take_while(|at| at.0 >= self.grounded).take(LOOK_BACK).last().unwrap_or(last);
        Run::ending_at(lattice, last, lattice.record(first).seq)
    }

    /// Puts the blocks that came as evidence into the lattice, as soon as they follow one that is there.
    fn take_back(&mut self) {
        let Some(owner) = self.owner.as_mut().filter(|_| !self.storage_full) else { return };
        let (lattice, account) = (&mut self.lattice, owner.wallet.account());
        let follows = |run: &mut Run| run.seq == 0 || lattice.find_in(account, run.seq - 1, &run.prev).is_some();
        let Some(run) = owner.memory.returned.take_if(follows) else { return };
        let known = lattice.len();
        if let Some(last) = Run::admit(lattice, [&run].into_iter())[0].ok().filter(|last| last.0 >= known) {
            lattice.update();
            self.gossip.announce(Item::head(lattice, last), None);
        }
    }

    /// Answers can overtake each other, and one that comes late may know more. Only news is checked, and false news is
    /// an offence, since an aggregate takes long to check.
    fn weigh(&mut self, evidence: Evidence) -> Result<(), Offence> {
        let Some(owner) = &mut self.owner else { return Ok(()) };
        let (memory, network, me) = (&mut owner.memory, self.lattice.network(), self.identity.address());
        let (run, keys) = match evidence {
            Evidence::Signed(run) => (run, Vec::new()),
            Evidence::Aggregated(run, keys) => (run, keys),
            Evidence::Anchored(chain) => {
                let head = chain.first().and_then(|anchor| anchor.heads.iter().find(|head| head.account == me));
                let is_authentic = chain.len() as u64 <= Chain::SIGNED_EVERY
                    && Chain::uncovered(network, &chain).is_none()
                    && !chain.iter().any(|checkpoint| checkpoint.is_forged(network));
                memory.proven = memory.proven.max(head.copied().filter(|_| is_authentic));
                return Ok(());
            }
        };
        let id = run.last_id(&self.lattice).filter(|id| id.account == me).ok_or(Offence::Evidence)?;
        if Some(id) > memory.proven {
            let is_proved = match run.proof.as_ref().ok_or(Offence::Evidence)? {
                Proof::Signed(own) => self.identity.key.public().signed(Domain::Block, &id.hash, &own.signature),
                Proof::Aggregated(aggregate) => {
                    let is_named = aggregate.heads.contains(&id) && keys.len() <= Aggregate::MOST_HEADS;
                    is_named && keys.iter().all(PublicKey::is_sound) && aggregate.holds(&keys)
                }
            };
            memory.proven = Some(is_proved.then_some(id).ok_or(Offence::Evidence)?);
            // The keys of an aggregate may never be held here, and the wallet can sign its own block again.
            memory.returned = Some(Run { proof: Some(Proof::Signed(self.identity.key.sign_block(&id))), ..run });
        }
        Ok(())
    }

    pub(super) fn take_recalled(
        &mut self,
        peer: Peer,
        caught_up: bool,
        head: Option<Item>,
        evidence: Option<Evidence>,
    ) -> Result<(), Offence> {
        evidence.map_or(Ok(()), |evidence| self.weigh(evidence))?;
        let Some(neighbour) = self.neighbours.get_mut(&peer).filter(|neighbour| !neighbour.recall.is_caught_up) else {
            return Ok(());
        };
        neighbour.recall = Conversation { has_answered: true, is_caught_up: caught_up, head, ..neighbour.recall };
        neighbour
            .witness
            .learn_height(head.and_then(|head| head.find_block(&self.lattice)).map(|at| self.lattice.record(at).seq));
        self.gossip.offer(&self.lattice, peer, head.map(|head| (head, 0)));
        Ok(())
    }
}

/// What shows that an account's chain towards `head` reaches `height` at least. The head itself has no proof while a
/// large bundle is on its way in.
fn evidence(lattice: &Lattice<impl BlockStore>, head: Ref, height: u32) -> Option<Evidence> {
    let account = lattice.record(head).account;
    let chain = lattice.lineage(head);
    let news =
        chain.take_while(|at| lattice.record(*at).seq >= height.max(lattice.anchored(account).saturating_sub(1)));
    let Some(proved) = news.take(LOOK_BACK).find(|at| lattice.stored_proof(*at).is_some()) else {
        let chain = (lattice.anchored(account) > height).then(|| lattice.last_anchor(account))??;
        return (chain[0].heads.len() <= MOST_HEADS).then_some(Evidence::Anchored(chain));
    };
    let run = Run::towards(lattice, proved, u32::MAX)?;
    let Some(Proof::Aggregated(aggregate)) = &run.proof else { return Some(Evidence::Signed(run)) };
    let keys = aggregate.heads.iter().map(|head| lattice.key(lattice.account(&head.account)?));
    keys.collect::<Option<_>>().map(|keys| Evidence::Aggregated(run, keys))
}
