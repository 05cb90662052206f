//! Telling peers of new blocks.
//!
//! In a small mesh every peer is told of every block. In a wide one a block that was signed far away would reach a
//! node later than its checkpoint does, and at twenty times the bytes. So while checkpoints flow there, such a block
//! is announced only towards the ledger, and is *deferred* for the other peers. See `journal/thousand-phones.md`.
//!
//! Every relay on a circuit pays for what crosses it. So while checkpoints flow, circuits that lead away from the ledger have
//! every block deferred, however small the mesh is. The circuit towards the ledger gets new blocks unasked, since it is long, and
//! its far end seldom has them. To announce them and be asked would cross it three times.
//!
//! A peer that is catching up in bulk is told of nothing. But the ledger is still told of the new blocks in accounts that are not
//! part of the backlog, or none would become final for as long as that takes to upload.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use kestrel_lattice::{Acct, Address, BlockStore, Lattice, LocalBody, Ref};

use super::upload::{Uploads, expected_want};
use super::{BACKLOG, Message, Name, WINDOW, Want, serve};
use crate::feed::SeenPace;
use crate::{Clock, Peer, Role, Timer};

/// A block that has made no more hops than this is near, and is never deferred.
const NEAR: u8 = 2;
/// While checkpoints flow, an announcement names at most this many far blocks: somewhat more than an ordinary day brings.
const MOST_FAR: usize = 20;
/// Whether the mesh is wide is judged afresh after so many new blocks.
const SAMPLE: u32 = 128;
/// In a wide mesh, fewer than one new block in so many is near. That is from about a hundred phones up.
const ONE_IN: u32 = 3;

/// A block to announce.
pub(super) struct News {
    pub at: Ref,
    pub hops: u8,
    /// The peers that are known to hold it.
    pub holders: Vec<Peer>,
}

pub(super) struct Announcer {
    role: Role,
    /// The secret from which salts are drawn.
    salt_key: [u8; 32],
    links: BTreeMap<Peer, Link>,
    fresh: Vec<News>,
    /// Each with its hops, and the time at which it came.
    deferred: BTreeMap<Ref, (u8, Duration)>,
    width: Width,
}

struct Link {
    address: Address,
    role: Role,
    /// The blocks that it has yet to be told of, with their hops.
    queue: BTreeMap<Ref, u8>,
    /// Those of them that wait for its hold to end.
    held_back: BTreeMap<Ref, u8>,
    /// On a circuit, the blocks that are left to the feed, each with its hops and the time at which it came. Oldest first.
    left_to_feed: VecDeque<(Ref, u8, Duration)>,
    /// Some of the queued blocks are on their way to the ledger or to their payee, or show a fork.
    is_urgent: bool,
    is_on_hold: bool,
    /// When it was last told of any, and how many checkpoints counted at the last poll.
    told_at: Option<Duration>,
    counted: u64,
    /// How its checkpoints have lately come, if it is the ledger.
    pace: SeenPace,
    /// If it is the ledger.
    uploads: Option<Uploads>,
}

/// Whether the mesh is wide, judged by how few of the new blocks are near.
#[derive(Default)]
struct Width {
    blocks: u32,
    near: u32,
    is_wide: bool,
}

impl Announcer {
    pub fn new(role: Role, seed: &[u8; 32]) -> Self {
        let (links, fresh, deferred, width) = Default::default();
        Self { role, salt_key: blake3::derive_key("kestrel 2027 gossip salts", seed), links, fresh, deferred, width }
    }

    pub fn link_up(&mut self, peer: Peer, address: Address, role: Role) {
        let (queue, held_back, left_to_feed, is_urgent, is_on_hold, told_at, counted, pace) = Default::default();
        let uploads = if role == Role::Ledger { Some(Uploads::default()) } else { None };
        let link = Link {
            address,
            role,
            queue,
            held_back,
            left_to_feed,
            is_urgent,
            is_on_hold,
            told_at,
            counted,
            pace,
            uploads,
        };
        self.links.insert(peer, link);
    }

    pub fn link_down(&mut self, peer: Peer) {
        self.links.remove(&peer);
    }

    pub fn add(&mut self, news: News) {
        self.width.near = self.width.near.saturating_add(u32::from(news.hops <= NEAR));
        self.fresh.push(news);
    }

    /// A peer has shown that it holds this block.
    pub fn cancel(&mut self, peer: Peer, at: Ref, name: &Name) {
        let Some(link) = self.links.get_mut(&peer) else { return };
        link.queue.remove(&at);
        link.held_back.remove(&at);
        if let (Some(uploads), Name::Short { .. }) = (&mut link.uploads, name) {
            uploads.note_duplicate();
        }
    }

    pub fn note_wanted(&mut self, peer: Peer, blocks: usize) {
        if let Some(uploads) = self.links.get_mut(&peer).and_then(|link| link.uploads.as_mut()) {
            uploads.note_wanted(blocks);
        }
    }

    pub fn hold(&mut self, peer: Peer, is_on_hold: bool) {
        self.links.entry(peer).and_modify(|link| link.is_on_hold = is_on_hold);
    }

    pub fn note_kept_waiting(&mut self, clock: &Clock, peer: Peer, is_waiting: bool) {
        if let Some(uploads) = self.links.get_mut(&peer).and_then(|link| link.uploads.as_mut()) {
            uploads.reannouncer.set_waiting(clock.now(), is_waiting && !peer.is_circuit());
        }
    }

    pub fn drop_held(&mut self, peer: Peer) {
        if let Some(link) = self.links.get_mut(&peer).filter(|link| link.is_on_hold) {
            link.held_back.clear();
            if link.uploads.is_none() {
                link.queue.clear();
            }
        }
    }

    pub fn is_paced(&self, peer: Peer) -> bool {
        self.links.get(&peer).is_some_and(|link| link.pace.is_paced())
    }

    pub fn is_sent_past_hold(&self, lattice: &Lattice<impl BlockStore>, peer: Peer, at: Ref) -> bool {
        let Some(uploads) = self.links.get(&peer).and_then(|link| link.uploads.as_ref()) else { return false };
        let is_told = uploads.is_announced(lattice, at) || self.fresh.iter().any(|news| news.at == at);
        is_told && uploads.are_welcome() && uploads.may_pass_hold(lattice, at)
    }

    pub fn is_deferred(&self, at: Ref) -> bool {
        self.deferred.contains_key(&at)
    }

    /// Sends the announcements that are due. `upstream` is the peer that checkpoints are arriving from, if they are.
    pub fn poll<S: BlockStore>(
        &mut self,
        clock: &Clock,
        lattice: &Lattice<S>,
        upstream: Option<Peer>,
        out: &mut Vec<(Peer, Message)>,
    ) {
        let most_far = if upstream.is_some() { MOST_FAR } else { usize::MAX };
        for news in std::mem::take(&mut self.fresh) {
            self.route(clock, lattice, upstream, &news);
        }
        self.links.values_mut().for_each(|link| link.release(clock, lattice, upstream.is_some()));
        let is_wide = upstream.is_some() && self.width.is_wide;
        self.release(clock, lattice, is_wide);
        self.width.judge(lattice.len());

        let counted = lattice.last_checkpoint().0;
        for (&peer, link) in &mut self.links {
            let has_new_tip = link.counted != counted;
            if has_new_tip {
                if link.role == Role::Ledger && link.counted > 0 {
                    link.pace.note_push(link.counted, counted);
                }
                link.counted = counted;
            }
            if upstream.is_none() {
                link.pace = SeenPace::default();
            }
            // What is not urgent shares a datagram with the `Tip` of the next checkpoint.
            let is_parent = upstream == Some(peer) && peer.is_circuit();
            let timer = match (link.is_urgent, link.pace.is_paced(), is_wide) {
                // This wait comes again at each level of the tree.
                (true, ..) if is_parent => Timer::FollowUp,
                (false, true, _) => Timer::LazyUpload,
                (false, false, true) => Timer::LazyAnnounce,
                _ => Timer::Announce,
            };
            let has_company = has_new_tip && (is_wide || link.pace.is_paced());
            if link.is_on_hold {
                let again = link.uploads.as_mut().map_or(Vec::new(), |it| it.reannouncer.take_due(clock, lattice));
                again.into_iter().for_each(|at| link.add(at, 0, true));
                link.set_aside_backlog(lattice);
            } else {
                link.queue.append(&mut link.held_back);
            }
            if link.queue.is_empty() {
                continue;
            }
            if has_company || link.told_at.is_none_or(|at| clock.expired(timer, at)) {
                let is_unasked = is_parent || link.uploads.as_ref().is_some_and(Uploads::are_welcome);
                let (names, wants) = link.take(lattice, &self.salt_key, most_far, is_unasked);
                (link.told_at, link.is_urgent) = (Some(clock.now()), !link.queue.is_empty());
                out.extend((!names.is_empty()).then_some((peer, Message::Have(names))));
                out.extend(serve::answer(lattice, &wants, link.role).into_iter().map(|runs| (peer, runs)));
            }
        }
    }

    fn route(&mut self, clock: &Clock, lattice: &Lattice<impl BlockStore>, upstream: Option<Peer>, news: &News) {
        let record = lattice.record(news.at);
        let is_fork = lattice.is_forked(record.account);
        if !is_fork && !self.role.relays_blocks() {
            return;
        }
        let is_far = self.width.is_wide && news.hops > NEAR;
        let is_deferred = !is_fork && is_far && upstream.is_some() && self.deferred.len() < BACKLOG;
        if is_deferred {
            self.deferred.insert(news.at, (news.hops, clock.now()));
        }
        let payee = if let LocalBody::Send { to, .. } = record.body { Some(lattice.address(to)) } else { None };
        for (peer, link) in self.links.iter_mut().filter(|(peer, _)| !news.holders.contains(peer)) {
            let is_upward = !link.role.relays_blocks() || Some(*peer) == upstream;
            let is_urgent = is_fork || is_upward || payee == Some(link.address);
            if is_urgent {
                // Nobody waits for a receive to be final.
                let can_wait = link.pace.is_paced() && !is_fork && matches!(record.body, LocalBody::Receive { .. });
                link.add(news.at, news.hops, !can_wait);
            } else if is_deferred {
                continue;
            } else if !peer.is_circuit() || upstream.is_none() {
                link.add(news.at, news.hops, false);
            } else if link.left_to_feed.len() < BACKLOG {
                link.left_to_feed.push_back((news.at, news.hops, clock.now()));
            }
        }
    }

    /// Announces the deferred blocks that have not become final in time, or all of them if checkpoints have stopped.
    fn release(&mut self, clock: &Clock, lattice: &Lattice<impl BlockStore>, is_fed: bool) {
        while let Some(oldest) = self.deferred.first_entry() {
            let (at, (hops, since)) = (*oldest.key(), *oldest.get());
            if is_fed && !clock.expired(Timer::DeferredAnnounce, since) {
                return;
            }
            oldest.remove();
            let links = self.links.values_mut().filter(|link| link.role.relays_blocks() && is_news(lattice, at));
            links.for_each(|link| link.add(at, hops, true));
        }
    }
}

impl Link {
    fn add(&mut self, at: Ref, hops: u8, is_urgent: bool) {
        if self.queue.len() + self.held_back.len() < BACKLOG {
            self.queue.insert(at, hops);
            self.is_urgent |= is_urgent;
        }
    }

    /// Leaves in the queue only what may pass a hold.
    fn set_aside_backlog(&mut self, lattice: &Lattice<impl BlockStore>) {
        let Some(uploads) = &mut self.uploads else { return self.held_back.append(&mut self.queue) };
        for (at, hops) in std::mem::take(&mut self.queue) {
            if uploads.may_pass_hold(lattice, at) {
                uploads.note_announced(lattice, at);
                self.queue.insert(at, hops);
            } else {
                self.held_back.insert(at, hops);
            }
        }
    }

    /// Queues the blocks that the feed has not brought in time, or all that were left to it if checkpoints have stopped.
    fn release(&mut self, clock: &Clock, lattice: &Lattice<impl BlockStore>, is_fed: bool) {
        let is_due = |(.., since): &mut (Ref, u8, Duration)| !is_fed || clock.expired(Timer::DeferredAnnounce, *since);
        while let Some((at, hops, _)) = self.left_to_feed.pop_front_if(is_due) {
            if is_news(lattice, at) {
                self.add(at, hops, true);
            }
        }
    }

    /// Names every block of a forked account in full, and of any other only the last, which brings the rest with it.
    /// Far blocks past `most_far` stay queued, the furthest first, and most are anchored before their turn comes.
    /// Those that go unasked are returned apart.
    fn take(
        &mut self,
        lattice: &Lattice<impl BlockStore>,
        salt_key: &[u8; 32],
        most_far: usize,
        is_unasked: bool,
    ) -> (Vec<(Name, u8)>, Vec<Want>) {
        let (mut names, mut wants) = (Vec::new(), Vec::new());
        let (mut heads, mut firsts) = (BTreeMap::<Acct, _>::new(), BTreeMap::new());
        for (at, hops) in std::mem::take(&mut self.queue).into_iter().filter(|(at, _)| is_news(lattice, *at)) {
            let account = lattice.fields(at).account;
            if lattice.is_forked(account) {
                names.push((Name::Whole(lattice.id(at)), hops));
            } else {
                heads.insert(account, (hops, at));
                firsts.entry(account).or_insert(at);
            }
        }
        let mut heads: Vec<_> = heads.into_values().collect();
        heads.sort_unstable();
        let near = heads.partition_point(|(hops, _)| *hops <= NEAR);
        let later = heads.split_off(near.saturating_add(most_far).min(heads.len()));
        self.queue.extend(later.into_iter().map(|(hops, at)| (at, hops)));
        // A bundle is the cheaper way for a backlog, and a peer asks for one if it hears of many blocks.
        let is_unasked = is_unasked && heads.len() <= WINDOW && names.is_empty();
        for (hops, at) in heads {
            self.uploads.iter_mut().for_each(|uploads| uploads.note_announced(lattice, at));
            let id = lattice.id(at);
            let name = Name::short(&id, blake3::keyed_hash(salt_key, &id.hash.0).as_bytes()[0]);
            if is_unasked {
                wants.push(expected_want(lattice, name, firsts[&lattice.fields(at).account]));
            } else {
                names.push((name, hops));
            }
        }
        (names, wants)
    }
}

impl Width {
    fn judge(&mut self, blocks: u32) {
        let new = blocks.saturating_sub(self.blocks);
        if new >= SAMPLE {
            *self = Self { blocks, near: 0, is_wide: self.near < new / ONE_IN };
        }
    }
}

/// Checkpoints bring what they anchor, but not the rivals that have lost.
fn is_news(lattice: &Lattice<impl BlockStore>, at: Ref) -> bool {
    !lattice.is_anchored(at) || lattice.is_forked(lattice.fields(at).account)
}
