//! Which checkpoint each peer has reached, and the way to reach it that no cheat can spoil.
//!
//! Checkpoints usually come in a compressed form, which relies on guesses. If a peer stays ahead all the same, its
//! checkpoints are fetched whole, and then each head that they name by its whole id.

use std::collections::BTreeMap;
use std::time::Duration;

use kestrel_lattice::{BlockStore, Chain, Checkpoint, Hash, Lattice};

use super::fetch::Fetcher;
use super::{BACKLOG, Message, Offence};
use crate::{Clock, Peer, Requests, Role, Timer};

/// The most checkpoints in a message.
pub(super) const MOST_CHECKPOINTS: usize = 64;
/// So many heads fit a message. The ledger puts fewer in a checkpoint.
pub const MOST_HEADS: usize = 50_000;
/// A whole head costs thirty times as much as a compressed one, and a large backlog is sure to be on its way in that
/// form. So a request is for this many heads for each second that no checkpoint has counted.
const HEADS_A_SECOND: u64 = 50;

pub(super) struct Checkpoints {
    role: Role,
    links: BTreeMap<Peer, Link>,
    stall: Option<Stall>,
    /// How many checkpoints counted when a later one was first held, and when that was.
    uncounted: Option<(u64, Duration)>,
    is_overdue: bool,
}

struct Link {
    /// The last number that it has claimed, and the last that it was told.
    tip: Option<u64>,
    told: Option<u64>,
    is_tip_withheld: bool,
    /// The number signed twice that it has been shown.
    shown: Option<u64>,
    requests: Requests<()>,
    /// When it was last asked. Anybody can claim to be ahead, so peers take turns, and a new link waits for its own.
    tried_at: Duration,
}

/// A peer is ahead, and the count here has not moved.
struct Stall {
    counted: u64,
    since: Duration,
    tried_at: Duration,
}

impl Checkpoints {
    pub fn new(role: Role) -> Self {
        Self { role, links: BTreeMap::new(), stall: None, uncounted: None, is_overdue: false }
    }

    pub fn link_up(&mut self, now: Duration, peer: Peer) {
        let requests = Requests::new(Timer::CheckpointRequest);
        self.links
            .insert(peer, Link { tip: None, told: None, is_tip_withheld: false, shown: None, requests, tried_at: now });
    }

    pub fn link_down(&mut self, peer: Peer) {
        self.links.remove(&peer);
    }

    pub fn tip(&self, peer: Peer) -> Option<u64> {
        self.links.get(&peer)?.tip
    }

    pub fn withhold_tip(&mut self, peer: Peer, is_withheld: bool) {
        self.links.entry(peer).and_modify(|link| link.is_tip_withheld = is_withheld);
    }

    pub fn uncounted(&self) -> Option<u64> {
        self.uncounted.filter(|_| self.is_overdue).map(|(counted, _)| counted + 1)
    }

    /// Asks for a peer's last checkpoint if it may be a rival of ours, or one that the ledger here has forgotten.
    pub fn hear_tip(
        &mut self,
        clock: &Clock,
        lattice: &Lattice<impl BlockStore>,
        peer: Peer,
        (number, hash): (u64, [u8; 4]),
    ) -> Option<Message> {
        let link = self.links.get_mut(&peer)?;
        link.tip = link.tip.max(Some(number));
        let (counted, last_hash) = lattice.last_checkpoint();
        let is_held = || {
            (number, hash) == (counted, short(&last_hash))
                || lattice.checkpoints_numbered(number).any(|held| short(&held.hash(lattice.network())) == hash)
        };
        let is_of_interest = number > 0 && (number <= counted || self.role.chases_checkpoints());
        (is_of_interest && !is_held() && link.requests.ask(clock, ()))
            .then_some(Message::WantCheckpoints { from: number, most_heads: MOST_HEADS as u32 })
    }

    /// Inserts a peer's checkpoints, and asks it for the blocks that they need.
    pub fn take(
        &mut self,
        clock: &Clock,
        lattice: &mut Lattice<impl BlockStore>,
        fetcher: &mut Fetcher,
        peer: Peer,
        checkpoints: &[Checkpoint],
    ) -> Result<(), Offence> {
        let network = lattice.network();
        // A handover changes which key may sign which number, so nothing is taken together with it.
        let is_news = |it: &&Checkpoint| it.handover.as_ref().is_some_and(|handover| handover.replaces(network));
        let checkpoints = checkpoints.iter().find(is_news).map_or(checkpoints, std::slice::from_ref);
        let is_sound = |checkpoint: &Checkpoint| checkpoint.is_well_formed() && !checkpoint.is_forged(network);
        if !checkpoints.iter().all(is_sound) || Chain::uncovered(network, checkpoints).is_some() {
            // A peer that has yet to hear of a handover still believes the old key.
            return network.handover().map(drop).ok_or(Offence::Checkpoint);
        }
        self.links.entry(peer).and_modify(|link| _ = link.requests.answered(clock, &()));
        let links = Vec::from_iter(checkpoints.iter().map(|it| (it.number, it.prev, it.hash(network))));
        let mut has_news = false;
        for (checkpoint, is_believed) in checkpoints.iter().zip(lattice.believes_checkpoints(&links)) {
            // A new handover is the agency's word, whatever its number.
            if is_believed || checkpoint.handover.as_ref().is_some_and(|it| it.replaces(lattice.network())) {
                has_news |= lattice.insert_checkpoint(checkpoint);
            }
        }
        if has_news {
            lattice.update();
            fetch_heads(lattice, fetcher, peer);
        }
        Ok(())
    }

    /// Tells peers of a new tip, and acts on a stall. A peer that `is_bringing` blocks in bulk is left to do so.
    pub fn poll(
        &mut self,
        clock: &Clock,
        lattice: &Lattice<impl BlockStore>,
        fetcher: &mut Fetcher,
        is_bringing: impl Fn(Peer) -> bool,
        out: &mut Vec<(Peer, Message)>,
    ) {
        let (counted, hash) = lattice.last_checkpoint();
        for (&peer, link) in &mut self.links {
            link.requests.expired(clock);
            if !link.is_tip_withheld && link.told != Some(counted) {
                link.told = Some(counted);
                out.push((peer, Message::Tip { number: counted, hash: short(&hash) }));
            }
            if lattice.equivocation().is_some_and(|number| link.shown.replace(number) != Some(number)) {
                out.extend(rival_checkpoints(lattice).map(|chain| (peer, Message::Checkpoints(chain))));
            }
        }
        let is_pending = lattice.pending_checkpoints().next().is_some();
        self.uncounted.take_if(|(then, _)| !is_pending || *then != counted);
        self.is_overdue = is_pending && {
            let (_, since) = *self.uncounted.get_or_insert((counted, clock.now()));
            clock.expired(Timer::Uncounted, since)
        };
        if !is_pending {
            fetcher.anchored.clear();
        }

        let is_ahead = |link: &Link| link.tip > Some(counted);
        let is_behind = self.links.values().any(is_ahead) && lattice.equivocation().is_none();
        self.stall.take_if(|stall| !is_behind || stall.counted != counted);
        if !is_behind {
            return;
        }
        let stall = self.stall.get_or_insert(Stall { counted, since: clock.now(), tried_at: clock.now() });
        let free = self.links.iter_mut().filter(|(peer, link)| is_ahead(link) && !is_bringing(**peer));
        let Some((&peer, link)) = free.min_by_key(|(_, link)| link.tried_at) else { return };
        if !clock.expired(Timer::CheckpointStall, stall.tried_at) {
            return;
        }
        (stall.tried_at, link.tried_at) = (clock.now(), clock.now());
        clock.expired(Timer::CheckpointStall, stall.tried_at);
        if lattice.pending_checkpoints().any(|(number, _)| number == counted + 1) {
            fetch_heads(lattice, fetcher, peer);
        } else if link.requests.ask(clock, ()) {
            let most_heads = ((clock.now() - stall.since).as_secs() * HEADS_A_SECOND).min(MOST_HEADS as u64) as u32;
            out.push((peer, Message::WantCheckpoints { from: next_to_fetch(lattice), most_heads }));
        }
    }
}

/// The checkpoint after the last that counts. A replaced ledger key's are fetched backwards instead, starting with the
/// first whose hash is known.
fn next_to_fetch(lattice: &Lattice<impl BlockStore>) -> u64 {
    let next = lattice.last_checkpoint().0 + 1;
    if !lattice.network().is_before_handover(next) {
        return next;
    }
    let milestones = lattice.network().milestones().map(|(number, _)| number);
    let named_by_pending = lattice.pending_checkpoints().map(|(number, _)| number - 1);
    milestones.chain(named_by_pending).filter(|number| *number >= next).min().unwrap_or(next)
}

/// A replaced ledger key's checkpoint with this number, and as many before it as fit.
fn answer_backwards(lattice: &Lattice<impl BlockStore>, last: u64, most_heads: usize) -> Vec<Checkpoint> {
    let last = lattice.checkpoints_numbered(last).next().and_then(|last| with_signature(lattice, last));
    let mut answer = last.unwrap_or_default();
    let mut heads: usize = answer.iter().map(|checkpoint| checkpoint.heads.len()).sum();
    if heads > most_heads {
        return Vec::new();
    }
    while answer.len() < MOST_CHECKPOINTS
        && let Some(before) = answer.first().and_then(|first| lattice.checkpoints_numbered(first.number - 1).next())
        && heads + before.heads.len() <= most_heads
    {
        heads += before.heads.len();
        answer.insert(0, before);
    }
    answer
}

/// The present ledger key's last checkpoint up to this number that is held, whether or not it counts.
fn answer_last_held(lattice: &Lattice<impl BlockStore>, highest: u64, most_heads: usize) -> Vec<Checkpoint> {
    let pending = lattice.pending_checkpoints().rev().map(|(number, _)| number).find(|number| *number <= highest);
    let number = pending.unwrap_or(lattice.last_checkpoint().0);
    if lattice.network().handover().is_some_and(|carrier| number <= carrier.number) {
        return Vec::new();
    }
    let chain = lattice.checkpoints_numbered(number).next().and_then(|last| with_signature(lattice, last));
    let fits = |chain: &Vec<Checkpoint>| chain.iter().map(|it| it.heads.len()).sum::<usize>() <= most_heads;
    chain.filter(fits).unwrap_or_default()
}

/// The answer to [`Message::WantCheckpoints`].
pub(super) fn answer(lattice: &Lattice<impl BlockStore>, from: u64, most_heads: u32) -> Message {
    if lattice.network().is_before_handover(from) {
        return Message::Checkpoints(answer_backwards(lattice, from, MOST_HEADS.min(most_heads as usize)));
    }
    if from > lattice.last_checkpoint().0 {
        return Message::Checkpoints(answer_last_held(lattice, from, MOST_HEADS.min(most_heads as usize)));
    }
    let (mut answer, mut heads, mut number) = (Vec::new(), 0, from);
    while number <= lattice.last_checkpoint().0
        && let Some(chain) = lattice.checkpoints_numbered(number).next().and_then(|next| with_signature(lattice, next))
    {
        heads += chain.iter().map(|checkpoint| checkpoint.heads.len()).sum::<usize>();
        if heads > MOST_HEADS.min(most_heads as usize) || answer.len() + chain.len() > MOST_CHECKPOINTS {
            break;
        }
        number += chain.len() as u64;
        answer.extend(chain);
    }
    Message::Checkpoints(answer)
}

/// A checkpoint, and those after it as far as one that is signed.
fn with_signature(lattice: &Lattice<impl BlockStore>, first: Checkpoint) -> Option<Vec<Checkpoint>> {
    let mut chain = vec![first];
    while let Some(last) = chain.last().filter(|last| !last.is_signed()) {
        let hash = last.hash(lattice.network());
        let mut next = lattice.checkpoints_numbered(last.number + 1);
        chain.push(next.find(|next| next.prev == hash && next.heads.len() <= Chain::FEW_HEADS)?);
    }
    Some(chain)
}

/// The checkpoints that prove an equivocation, each with those that lead from it to a signature. Three are enough.
pub fn rival_checkpoints(lattice: &Lattice<impl BlockStore>) -> impl Iterator<Item = Vec<Checkpoint>> {
    let numbers = lattice.equivocation().into_iter().flat_map(|number| number..=number + 1);
    let rivals = numbers.flat_map(|number| lattice.checkpoints_numbered(number).take(2));
    rivals.filter_map(|rival| with_signature(lattice, rival))
}

/// Asks a peer for the missing heads of the checkpoints that could count next.
fn fetch_heads(lattice: &Lattice<impl BlockStore>, fetcher: &mut Fetcher, peer: Peer) {
    let numbers = (lattice.last_checkpoint().0 + 1..).take(MOST_CHECKPOINTS);
    let next = numbers.map_while(|number| lattice.checkpoints_numbered(number).next());
    let missing = next.flat_map(|checkpoint| checkpoint.heads).filter(|head| lattice.find(head).is_none());
    let missing: Vec<_> = missing.filter(|_| lattice.equivocation().is_none()).take(BACKLOG).collect();
    missing.iter().for_each(|head| fetcher.fetch(peer, *head));
    fetcher.forget_void_checkpoints(lattice);
    fetcher.anchored = missing.into_iter().collect();
}

fn short(hash: &Hash) -> [u8; 4] {
    std::array::from_fn(|i| hash.0[i])
}
