//! Deciding which block to ask which peer for. Every request for a block is made here, whatever its reason.
//!
//! A block that several peers have announced is asked of one at a time. A block that is *needed* is asked of the peer
//! that the caller names, ahead of all announcements. Each answer brings the blocks before it too, so a link has only
//! one request by whole id open for an account.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Bound::{Excluded, Unbounded};
use std::time::Duration;

use kestrel_lattice::{Address, BlockId, BlockStore, Hash, Lattice};

use super::name::Slot;
use super::orphans::Orphans;
use super::{BACKLOG, Form, Message, Name, WINDOW, Want};
use crate::cap::{Capped, Reserves};
use crate::{Clock, Peer, Requests, Run, Timer};

/// An answer with so many blocks can take a slow link longer than [`Timer::BlockRequest`].
const LONG_RUN: u32 = 128;

#[derive(Default)]
pub(super) struct Fetcher {
    pub links: BTreeMap<Peer, Link>,
    claims: BTreeMap<Slot, Claim>,
    /// The heads of the checkpoints that are held and do not count. They need no proof.
    pub anchored: BTreeSet<BlockId>,
    /// [`Lattice::resets`] when those were named.
    resets: u32,
    /// The accounts of which a run was refused lately. Their announcements are ignored. What is needed of them is
    /// fetched newest first, since only its hashes can show that a block leads to an anchored or a claimed one.
    pub capped: Capped,
    pub reserves: Reserves,
}

pub(super) struct Link {
    pub address: Address,
    pub orphans: Orphans,
    /// Each with the sequence number to start from, if an earlier answer has shown that.
    needed: BTreeMap<Name, Option<u32>>,
    /// For each account, the needed block that was last asked for by its whole id.
    asking: BTreeMap<Address, BlockId>,
    /// What the peer has announced, with its hops, and has not been asked for yet.
    offered: VecDeque<(Name, u8)>,
    pub requests: Requests<Name>,
    /// The long runs that have been asked for and have not come, by their first slot. These outlast their requests.
    long_runs: BTreeMap<Slot, LongRun>,
}

struct LongRun {
    name: Name,
    asked_at: Duration,
    /// The requests that were not sent, since their answers would have begun with the same blocks.
    postponed: BTreeSet<Name>,
}

/// An announced slot that is being fetched.
struct Claim {
    since: Duration,
    hops: u8,
    /// Who has announced it, and by what name. The first is being asked.
    offers: VecDeque<(Peer, Name)>,
}

impl Link {
    /// Queues a block that is needed.
    pub fn need(&mut self, name: Name, from: Option<u32>) {
        if self.needed.len() < BACKLOG {
            self.needed.insert(name, from);
        }
    }

    /// Closes a request, and queues those that have waited for its answer.
    pub fn answered(&mut self, clock: &Clock, name: &Name) {
        self.requests.answered(clock, name);
        let account = name.slot().0;
        let come = self.long_runs.extract_if((account, 0)..=(account, u32::MAX), |_, run| run.name == *name);
        for postponed in Vec::from_iter(come.flat_map(|(_, run)| run.postponed)) {
            self.requests.answered(clock, &postponed);
            self.need(postponed, None);
        }
    }

    /// Opens a request, and says whether to send it. A link loses nothing, so a second copy of a long run would only queue
    /// behind the first, and make every later request time out too.
    fn ask(&mut self, clock: &Clock, want: &Want) -> bool {
        if !self.requests.ask(clock, want.name) {
            return false;
        }
        let (account, seq) = want.name.slot();
        if let Some(run) = self.long_runs.get_mut(&(account, want.from)) {
            if want.name != run.name && run.postponed.len() < WINDOW {
                run.postponed.insert(want.name);
            }
            return false;
        }
        if seq.saturating_sub(want.from) >= LONG_RUN && self.long_runs.len() < WINDOW {
            let run = LongRun { name: want.name, asked_at: clock.now(), postponed: BTreeSet::new() };
            self.long_runs.insert((account, want.from), run);
        }
        true
    }

    /// Takes the next needed block that may be asked for now.
    fn next_needed(&mut self, anchored: &BTreeSet<BlockId>) -> Option<(Name, Option<u32>)> {
        let mut first = *self.needed.keys().next()?;
        while let Name::Whole(BlockId { account, .. }) = first {
            let end = Name::Whole(BlockId { account, seq: u32::MAX, hash: Hash::MAX });
            if self.asking.contains_key(&account) {
                first = *self.needed.range((Excluded(end), Unbounded)).next()?.0;
                continue;
            }
            // A stretch that is under way goes on. Then come the heads of checkpoints in their order, and then the
            // highest block, which most likely brings the others.
            let urgency = |name: &&Name| match name {
                Name::Whole(id) if self.orphans.awaits(id) => (2, 0),
                Name::Whole(id) if anchored.contains(id) => (1, u32::MAX - id.seq),
                _ => (0, name.slot().1),
            };
            first = *self.needed.range(first..=end).map(|(name, _)| name).max_by_key(urgency)?;
            break;
        }
        self.needed.remove_entry(&first)
    }

    /// Whether the block is queued, asked for, or on its way page by page.
    pub fn is_fetching(&self, name: &Name) -> bool {
        self.requests.contains(name) || self.needed.contains_key(name) || self.orphans.has_account_of(name)
    }
}

impl Fetcher {
    /// A checkpoint that a handover has voided no longer vouches for its heads, or for the orphans that lead to them.
    pub fn forget_void_checkpoints(&mut self, lattice: &Lattice<impl BlockStore>) {
        if self.resets != lattice.resets() {
            self.resets = lattice.resets();
            self.anchored.clear();
            self.links.values_mut().for_each(|link| link.orphans = Orphans::default());
        }
    }

    pub fn link_up(&mut self, peer: Peer, address: Address) {
        let (orphans, needed, asking, offered, long_runs) = Default::default();
        self.links.insert(
            peer,
            Link { address, orphans, needed, asking, offered, long_runs, requests: Requests::new(Timer::BlockRequest) },
        );
    }

    /// Notes that a peer has announced a block that is not held.
    pub fn offer(&mut self, now: Duration, peer: Peer, name: Name, hops: u8) {
        if self.capped.accounts(now).any(|account| account.prefix().to_be_bytes() == name.slot().0) {
            return;
        }
        if let Some(link) = self.links.get_mut(&peer).filter(|link| link.offered.len() < BACKLOG) {
            link.offered.push_back((name, hops));
        }
    }

    /// Asks a peer for a block by its whole id, unless it is being asked already.
    pub fn fetch(&mut self, peer: Peer, id: BlockId) {
        let name = Name::Whole(id);
        if let Some(link) =
            self.links.get_mut(&peer).filter(|link| !link.requests.contains(&name) && !link.needed.contains_key(&name))
        {
            link.need(name, None);
        }
    }

    pub fn is_fetching(&self, peer: Peer, id: BlockId) -> bool {
        self.links.get(&peer).is_some_and(|link| link.is_fetching(&Name::Whole(id)))
    }

    /// Stops asking a peer for the heads of checkpoints.
    pub fn drop_anchored(&mut self, peer: Peer) {
        let Some(link) = self.links.get_mut(&peer) else { return };
        link.needed.retain(|name, _| !matches!(name, Name::Whole(id) if self.anchored.contains(id)));
    }

    /// Forgets a peer's announcements if more than `most` are unfetched, and says whether it did.
    pub fn drop_backlog(&mut self, peer: Peer, most: usize) -> bool {
        let link = self.links.get_mut(&peer).filter(|link| link.offered.len() + link.requests.len() > most);
        link.map(|link| link.offered.clear()).is_some()
    }

    /// How many hops an announced block has made, and which peers are known to hold it.
    pub fn provenance(&self, id: &BlockId) -> Option<(u8, Vec<Peer>)> {
        let Claim { hops, offers, .. } = self.claims.get(&Name::Whole(*id).slot())?;
        Some((*hops, offers.iter().filter(|(_, name)| name.matches(id)).map(|(peer, _)| *peer).collect()))
    }

    /// Gives up on what has timed out, and sends the requests that there is room for.
    pub fn poll(&mut self, clock: &Clock, lattice: &Lattice<impl BlockStore>, out: &mut Vec<(Peer, Message)>) {
        for link in self.links.values_mut() {
            // An answer that comes later is still taken, or a very slow link would carry nothing.
            link.requests.expired(clock);
            link.long_runs.retain(|_, run| !clock.expired(Timer::LongRun, run.asked_at));
            link.asking.retain(|_, id| link.requests.contains(&Name::Whole(*id)));
            if link.orphans.weight() > 0 && clock.expired(Timer::Orphans, link.orphans.added_at) {
                link.orphans = Orphans::default();
            }
        }
        self.pass_claims_on(clock, lattice);
        for (&peer, link) in &mut self.links {
            let mut wants = Vec::new();
            while link.requests.len() < WINDOW {
                let want = if let Some((name, from)) = link.next_needed(&self.anchored) {
                    let from = match name {
                        Name::Whole(id) if self.capped.contains(clock.now(), &id.account) => {
                            Some(id.seq.saturating_sub(if link.orphans.awaits(&id) { Run::PAGE - 1 } else { 0 }))
                        }
                        _ => from,
                    };
                    let want = needed(lattice, link, &self.anchored, name, from);
                    if let (Name::Whole(id), Some(_)) = (name, want) {
                        link.asking.insert(id.account, id);
                    }
                    want
                } else if let Some((name, hops)) = link.offered.pop_front() {
                    claim(clock, lattice, &mut self.claims, peer, name, hops)
                } else {
                    break;
                };
                wants.extend(want.filter(|want| link.ask(clock, want)));
            }
            out.extend((!wants.is_empty()).then_some((peer, Message::Want(wants))));
        }
    }

    /// Where the peer that was asked has finished or failed, asks the next that announced a block which is not held.
    /// Anybody can announce any slot, so after a while all are asked at once.
    fn pass_claims_on(&mut self, clock: &Clock, lattice: &Lattice<impl BlockStore>) {
        self.claims.retain(|_, claim| {
            let (peer, name) = claim.offers[0];
            let is_overdue = claim.offers.len() > 1 && clock.expired(Timer::AskEverybody, claim.since);
            if !is_overdue && self.links.get(&peer).is_some_and(|link| link.is_fetching(&name)) {
                return true;
            }
            claim.offers.pop_front();
            claim.offers.retain(|(peer, name)| self.links.contains_key(peer) && name.find(lattice).is_none());
            for (peer, name) in claim.offers.iter().take(if is_overdue { usize::MAX } else { 1 }) {
                self.links.entry(*peer).and_modify(|link| link.need(*name, None));
            }
            !is_overdue && !claim.offers.is_empty()
        });
    }
}

/// The request for a needed block, unless it has come meanwhile.
fn needed(
    lattice: &Lattice<impl BlockStore>,
    link: &Link,
    anchored: &BTreeSet<BlockId>,
    name: Name,
    from: Option<u32>,
) -> Option<Want> {
    // Orphans go in when their parent comes on this link, so that is asked for even if it has come on another.
    let (has_orphans, is_anchored) = match &name {
        Name::Whole(id) => (link.orphans.awaits(id), anchored.contains(id)),
        Name::Short { .. } => (false, false),
    };
    let form = if has_orphans || is_anchored { Form::Trusted } else { Form::Full };
    (has_orphans || name.find(lattice).is_none()).then(|| Want {
        name,
        from: from.unwrap_or_else(|| name.height_held(lattice)),
        form,
    })
}

/// The request for an announced block, unless it has come meanwhile or another peer is being asked for its slot.
fn claim(
    clock: &Clock,
    lattice: &Lattice<impl BlockStore>,
    claims: &mut BTreeMap<Slot, Claim>,
    peer: Peer,
    name: Name,
    hops: u8,
) -> Option<Want> {
    if name.find(lattice).is_some() {
        return None;
    }
    let slot = name.slot();
    if let Some(claim) = claims.get_mut(&slot) {
        // A peer's second name for one slot is a rival's, and does not wait for the first.
        if claim.offers.iter().any(|(other, _)| *other == peer) {
            return Some(Want { name, from: name.height_held(lattice), form: Form::Full });
        }
        claim.offers.push_back((peer, name));
        clock.expired(Timer::AskEverybody, claim.since);
        return None;
    }
    // Answers come in order, so an earlier part of the account that this peer is sending need not be asked for again.
    let earlier = claims.range((slot.0, 0)..slot).rev().take(WINDOW).find(|(_, claim)| claim.offers[0].0 == peer);
    let from = name.height_held(lattice).max(earlier.map_or(0, |((_, seq), _)| seq + 1));
    claims.insert(slot, Claim { since: clock.now(), hops, offers: [(peer, name)].into() });
    Some(Want { name, from, form: Form::Compact })
}
