//! How checkpoints spread: each node subscribes to one peer, which pushes them as they start to count.
//!
//! Whoever counts a checkpoint holds all that it anchors. So the next one can be packed with no comparing
//! first, and under no signature but the ledger's. That is a few bytes a block, which a satellite link can carry at a
//! peak that gossip cannot. It is only a shortcut: [`crate::gossip`] fetches whatever does not come this way.
//!
//! On a circuit or an uplink, a backlog of some minutes comes this way too, in *steps*. Each node passes a step on as soon as
//! it counts, where a session would take several round trips at each level of the tree. See `journal/healing.md`.
//! So do the checkpoints of a backlog of any length, on any link, if the subscriber holds its blocks.

mod backlog;
mod delta;
mod pace;
mod past;
mod steps;

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use kestrel_lattice::{BlockStore, Lattice, RECENTLY_ANCHORED, Ref, RefRanges};
use serde::{Deserialize, Serialize};

use self::backlog::{BacklogStep, BacklogSteps};
use self::pace::Pace;
pub(crate) use self::pace::SeenPace;
use self::steps::{SharedSteps, Step};
use crate::bundle::{self, Draft};
use crate::gossip::Gossip;
use crate::{Clock, MissingSet, Peer, Role, Timer};

/// A peer that is this many checkpoints ahead of our source is nearer the ledger.
const CLEAR_LEAD: u64 = 3;
/// A subscriber is pushed no more while it is this many checkpoints behind what it was sent.
const WINDOW: u64 = 8;
/// A step has so many checkpoints, and then any up to one that has kept its signature.
const STEP: u64 = 8;
/// The window for steps, which keeps a long circuit busy.
const STEP_WINDOW: u64 = 6 * STEP;
/// So many of a backlog's checkpoints cover an uplink's round trip. Any more are queued on it.
pub(crate) const IN_FLIGHT: u64 = 4;
/// A paced push can be longer than a step, so an uplink takes steps only if its ends are further apart than this.
const UPLINK_LEAD: u64 = 2 * STEP;
/// A larger push would hold up the link for seconds, with blocks that the subscriber may well have.
const LARGEST: usize = 32 << 10;
/// A checkpoint cannot be split, so a step may be this large if the session that it saves would cost more.
const LARGEST_STEP: usize = 3 * LARGEST;
/// A push that is larger than a paced one at the peak is part of a backlog. The next may take a second for each so many more bytes,
/// since it shares its road with others. To take that for silence would start a session, which would fetch the same blocks.
const USUAL_PUSH: usize = 12 << 10;
const LEAST_RATE: usize = 1 << 10;
/// While pushes come down a circuit, their source hears of one checkpoint in so many. Every relay pays for that news.
const TOLD_EVERY: u64 = 6;
/// After a push has failed, so many come with all their blocks.
const FULL_PUSHES: u32 = 10;

/// Which blocks a subscriber wants with its checkpoints.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Form {
    /// All that they anchor.
    Full,
    /// Only those that gossip is unlikely to have brought.
    Lean,
}

/// What peers say to each other.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Message {
    /// Push me the checkpoints after this number, in this form; or stop.
    Subscribe(Option<(u64, Form)>),
    /// The checkpoints after this number, and their blocks, as a bundle.
    Push(u64, Vec<u8>),
    /// The same, in the smaller form that suits ordinary payments.
    Delta(u64, Vec<u8>),
}

/// One node's part in the spread of checkpoints.
pub struct Feed {
    role: Role,
    links: BTreeMap<Peer, Link>,
    source: Option<Source>,
    /// Our count when we were first seen to be behind, and the time then.
    behind: Option<(u64, Duration)>,
    /// Subscribers mostly want the same bytes, so those that reach the present count are kept.
    packed: BTreeMap<(u64, Form), Message>,
    packed_to: u64,
    shared_steps: SharedSteps,
    backlog_steps: BacklogSteps,
    left_behind: Vec<Peer>,
    /// From when the next push is due, after one has made a checkpoint count, and the silence after it that shows that they have stopped.
    fed_at: Option<(Duration, Timer)>,
    /// The blocks below this came over a [`Timer::Gossiped`] ago. The next such mark follows, with its time.
    gossiped: u32,
    mark: (u32, Duration),
    out: Vec<(Peer, Message)>,
}

struct Source {
    peer: Peer,
    /// How many more pushes should be full.
    full_pushes: u32,
    pace: SeenPace,
    /// The count of which it has last been told.
    told: u64,
    /// Until when the next push may still be crossing the link, if the last was large.
    crossing_until: Duration,
}

#[derive(Default)]
struct Link {
    /// The form that it wants, while it is subscribed.
    form: Option<Form>,
    /// The last checkpoint that it has been pushed, and the last that went as a bundle.
    sent: u64,
    bundled_to: u64,
    /// Whether this node has ever subscribed to it.
    was_source: bool,
    /// Its count when it was last found too far behind for a push, unless one has brought it level since.
    left_at: Option<u64>,
    /// The blocks that large bundles have brought here, and that it holds too.
    held: RefRanges,
    /// The last checkpoint that it has been pushed without those.
    stepped_to: u64,
    /// When subscribing to it last came to nothing. Anybody can claim to be ahead.
    failed_at: Option<Duration>,
    pace: Pace,
    /// Whether it lacks checkpoints that are waiting for its next push.
    is_waiting: bool,
    /// While the ends are far enough apart for steps: the least number of checkpoints between them, and when they reached that.
    closest: Option<(u64, Duration)>,
    /// While the ledger has more than a step's blocks for it: its count, and since when it has had that.
    draining: Option<(u64, Duration)>,
    /// See [`Source::crossing_until`].
    crossing_until: Duration,
}

impl Message {
    /// How much longer than an ordinary push one of this size may take to arrive.
    fn crossing_time(&self) -> Duration {
        let (Self::Push(_, bytes) | Self::Delta(_, bytes)) = self else { return Duration::ZERO };
        let seconds = bytes.len().saturating_sub(USUAL_PUSH) / LEAST_RATE;
        Duration::from_secs(seconds as u64).min(Timer::LongestQueue.period())
    }
}

impl Link {
    /// A link loses nothing, and only a bundle can fail for what its reader lacks. So no delta is sent twice. The copies would
    /// queue ahead of all news, and their silence would make the subscriber ask for more.
    fn subscribe(&mut self, wanted: Option<(u64, Form)>) {
        if let Some((after, form)) = wanted {
            let may_have_failed = after < self.bundled_to && form == Form::Full && self.form != Some(form);
            self.sent = if may_have_failed { after } else { self.sent.max(after) };
            self.bundled_to = self.bundled_to.min(self.sent);
        }
        self.form = wanted.map(|(_, form)| form);
    }
}

impl Source {
    /// Gossip does not come down a circuit while the feed does.
    fn form(&self) -> Form {
        if self.full_pushes == 0 && !self.peer.is_circuit() { Form::Lean } else { Form::Full }
    }
}

impl Feed {
    /// A feed with no peers.
    pub fn new(role: Role) -> Self {
        Self {
            role,
            links: BTreeMap::new(),
            source: None,
            behind: None,
            packed: BTreeMap::new(),
            packed_to: 0,
            shared_steps: SharedSteps::default(),
            backlog_steps: BacklogSteps::default(),
            left_behind: Vec::new(),
            fed_at: None,
            gossiped: 0,
            mark: (0, Duration::ZERO),
            out: Vec::new(),
        }
    }

    /// A link has come up.
    pub fn link_up(&mut self, peer: Peer) {
        self.links.insert(peer, Link::default());
    }

    /// A link has gone down.
    pub fn link_down(&mut self, peer: Peer) {
        self.links.remove(&peer);
        self.source.take_if(|source| source.peer == peer);
    }

    /// Handles a peer's message. Whatever is new and authentic in it is inserted.
    pub fn receive(&mut self, clock: &Clock, lattice: &mut Lattice<impl BlockStore>, peer: Peer, message: Message) {
        let Some(link) = self.links.get_mut(&peer) else { return };
        let counted = lattice.last_checkpoint().0;
        let source = self.source.as_mut().filter(|source| source.peer == peer);
        let crossing = message.crossing_time();
        let (source, is_admitted) = match (message, source) {
            (Message::Subscribe(subscription), _) => return link.subscribe(subscription),
            (Message::Push(after, bytes), Some(source)) if after <= counted => {
                (source, bundle::admit_push(lattice, &bytes).is_ok())
            }
            (Message::Delta(after, bytes), Some(source)) if after <= counted => {
                (source, admit_delta(lattice, after, &bytes))
            }
            // A source that was given up may only have been slow. To drop its steps would make each link wait for its own copies.
            (Message::Delta(after, bytes), None) if after <= counted && link.was_source => {
                _ = admit_delta(lattice, after, &bytes);
                return;
            }
            _ => return,
        };
        self.backlog_steps.follow(lattice);
        let (form, now_counted) = (source.form(), lattice.last_checkpoint().0);
        source.full_pushes = if is_admitted { source.full_pushes.saturating_sub(1) } else { FULL_PUSHES };
        if now_counted > counted {
            source.pace.note_push(counted, now_counted);
            let silence = if source.pace.is_paced() { Timer::PacedSilence } else { Timer::FeedSilence };
            source.crossing_until = source.crossing_until.max(clock.now() + crossing);
            (link.failed_at, self.fed_at) = (None, Some((source.crossing_until, silence)));
        }
        if source.form() != form {
            self.out.push((peer, Message::Subscribe(Some((now_counted, source.form())))));
        }
    }

    /// A peer has brought the lattice's blocks from this number on.
    pub fn note_brought(&mut self, lattice: &Lattice<impl BlockStore>, peer: Peer, first: u32) {
        if self.role == Role::Ledger {
            self.links.entry(peer).and_modify(|link| link.pace.note_brought(lattice, first..lattice.len()));
        }
    }

    /// Whether checkpoints are arriving, with pauses of up to [`Timer::LastPush`].
    pub fn is_flowing_paced(&self, clock: &Clock) -> bool {
        self.is_flowing(clock) && self.source.as_ref().is_some_and(|source| source.pace.is_paced())
    }

    /// A circuit along which pushes come, unless it is time to tell that of this count.
    fn source_to_spare(&mut self, clock: &Clock, counted: u64) -> Option<Peer> {
        let peer = self.upstream(clock).filter(|peer| peer.is_circuit())?;
        let source = self.source.as_mut()?;
        if counted < source.told + TOLD_EVERY {
            return Some(peer);
        }
        source.told = counted;
        None
    }

    /// Of the blocks that large bundles have brought here, a peer holds these. A push that was too large may fit without them.
    pub fn note_held(&mut self, peer: Peer, blocks: RefRanges) {
        if let Some(link) = self.links.get_mut(&peer).filter(|link| link.held != blocks) {
            (link.held, link.left_at) = (blocks, None);
        }
    }

    /// Whether the newest checkpoints of a backlog are queuing on some link. A new payment's would wait behind them.
    /// A subscriber that stops is soon pushed no more, and then no longer counts.
    pub fn is_congested(&self, counted: u64, gossip: &Gossip) -> bool {
        self.links.iter().any(|(peer, link)| {
            link.stepped_to + IN_FLIGHT > counted
                && link.stepped_to > gossip.tip(*peer).unwrap_or(0).saturating_add(IN_FLIGHT)
        })
    }

    /// Whether a peer's pushes have several checkpoints each.
    pub fn is_paced(&self, clock: &Clock, peer: Peer) -> bool {
        self.links.get(&peer).is_some_and(|link| link.pace.is_paced(clock))
    }

    /// Whether a peer is to hear of the newest checkpoints only with its next push.
    pub fn is_waiting(&self, peer: Peer) -> bool {
        self.links.get(&peer).is_some_and(|link| link.is_waiting)
    }

    /// The messages that are due. `gossip` knows how far each peer has counted, and which blocks it has been told of.
    pub fn poll(
        &mut self,
        clock: &Clock,
        lattice: &Lattice<impl BlockStore>,
        gossip: &mut Gossip,
    ) -> Vec<(Peer, Message)> {
        let is_pushing = self.role.relays_blocks() && self.links.values().any(|link| link.form.is_some());
        if is_pushing && self.gossiped < lattice.len() && clock.expired(Timer::Gossiped, self.mark.1) {
            (self.gossiped, self.mark) = (self.mark.0, (lattice.len(), clock.now()));
        }
        self.backlog_steps.follow(lattice);
        let spared = self.source_to_spare(clock, lattice.last_checkpoint().0);
        for peer in self.links.keys().copied().collect::<Vec<_>>() {
            self.push(clock, lattice, gossip, peer);
            gossip.withhold_tip(peer, self.is_waiting(peer) || spared == Some(peer));
        }
        self.choose_source(clock, lattice.last_checkpoint().0, |peer| gossip.tip(peer).unwrap_or(0));
        for (peer, message) in &self.out {
            if let Some(link) = self.links.get_mut(peer).filter(|_| !message.crossing_time().is_zero()) {
                link.crossing_until = link.crossing_until.max(clock.now() + message.crossing_time());
            }
        }
        std::mem::take(&mut self.out)
    }

    /// Whether steps are likely to bring this node and the peer level in some seconds, or are bringing a backlog. A session would fetch the same blocks.
    pub fn is_levelling(&mut self, clock: &Clock, peer: Peer, theirs: Role, checkpoints_apart: u64) -> bool {
        let Some(link) = self.links.get_mut(&peer) else { return false };
        let source = self.source.as_ref().filter(|source| source.peer == peer);
        let crossing_until = link.crossing_until.max(source.map_or(Duration::ZERO, |source| source.crossing_until));
        if peer.is_circuit() && link.left_at.is_none() && !clock.reached(crossing_until) {
            return true;
        }
        let is_uplink = [self.role, theirs].contains(&Role::Ledger);
        if !takes_steps(peer, is_uplink, checkpoints_apart) {
            link.closest = None;
            return false;
        }
        // A satellite link has no room for a bundle beside the steps, so the session waits for as long as those gain.
        link.closest.take_if(|(apart, _)| is_uplink && checkpoints_apart < *apart);
        let (_, since) = *link.closest.get_or_insert((checkpoints_apart, clock.now()));
        link.left_at.is_none() && link.failed_at.is_none() && !clock.expired(Timer::UsualLag, since)
    }

    /// Whether this is the ledger, and the gateway with this count is taking a burst of blocks in steps. The ledger may still be
    /// signing that burst, so it is enough that the count rises.
    pub fn is_draining(&mut self, clock: &Clock, lattice: &Lattice<impl BlockStore>, peer: Peer, theirs: u64) -> bool {
        let Some(link) = self.links.get_mut(&peer) else { return false };
        if self.role != Role::Ledger || link.left_at.is_some() || !steps::exceeds_a_step(lattice, theirs) {
            link.draining = None;
            return false;
        }
        link.draining.take_if(|(count, _)| *count < theirs);
        let (_, since) = *link.draining.get_or_insert((theirs, clock.now()));
        !clock.expired(Timer::UsualLag, since.max(link.crossing_until))
    }

    /// The peers that need a session, since one end has fallen too far behind for a push. One burst is enough for that.
    pub fn take_left_behind(&mut self) -> Vec<Peer> {
        std::mem::take(&mut self.left_behind)
    }

    /// Whether this peer gets its checkpoints from here.
    pub fn is_feeding(&self, peer: Peer) -> bool {
        self.links.get(&peer).is_some_and(|link| link.form.is_some())
    }

    /// Whether checkpoints are arriving.
    pub fn is_flowing(&self, clock: &Clock) -> bool {
        self.fed_at.is_some_and(|(at, silence)| !clock.expired(silence, at))
    }

    /// The peer that they are arriving from, which is therefore nearer the ledger.
    pub fn upstream(&self, clock: &Clock) -> Option<Peer> {
        self.source.as_ref().filter(|_| self.is_flowing(clock)).map(|source| source.peer)
    }

    fn push(&mut self, clock: &Clock, lattice: &Lattice<impl BlockStore>, gossip: &Gossip, peer: Peer) {
        let Some(Link { form, sent, bundled_to, left_at, held, stepped_to, pace, is_waiting, .. }) =
            self.links.get_mut(&peer)
        else {
            return;
        };
        *is_waiting = false;
        let Some(form) = form else { return };
        let (ours, theirs) = (lattice.last_checkpoint().0, gossip.tip(peer).unwrap_or(0));
        let wanted @ (after, form) = (theirs.max(*sent), *form);
        let is_ledger = self.role == Role::Ledger;
        // One that has been left behind is likely to have a bundle on its way.
        if after < ours && left_at.is_none() && backlog::takes_steps(lattice, after, held) {
            if after - theirs >= STEP_WINDOW {
                return;
            }
            if let Some(BacklogStep { last, bundle }) = self.backlog_steps.after(lattice, after, held) {
                // Like a delta, it is never sent twice. A copy would fail in the same way.
                (*sent, *stepped_to) = (last, last);
                self.out.push((peer, Message::Push(after, bundle)));
                return clock.wake_after(Timer::NextSlice);
            }
        }
        let has_burst = (is_ledger || peer.is_circuit()) && left_at.is_none() && steps::exceeds_a_step(lattice, after);
        let is_stepping = has_burst || takes_steps(peer, is_ledger, ours.saturating_sub(after));
        let window = if peer.is_circuit() || is_stepping { STEP_WINDOW } else { WINDOW };
        if after >= ours || after - theirs >= window || *left_at == Some(after) {
            return;
        }
        if is_stepping {
            let step =
                if is_ledger { self.shared_steps.after(lattice, after) } else { Step::for_circuit(lattice, after) };
            if let Some(Step { last, delta }) = step {
                *sent = last;
                self.out.push((peer, Message::Delta(after, delta)));
                return clock.wake_after(Timer::NextSlice);
            }
        }
        if is_ledger && !pace.is_due(clock, lattice, steps::blocks_after(lattice, after)) {
            *is_waiting = true;
            return;
        }
        if self.packed_to != ours || self.packed.len() > WINDOW as usize {
            (self.packed, self.packed_to) = (BTreeMap::new(), ours);
        }
        let push = self.packed.get(&wanted).cloned().or_else(|| {
            let was_gossiped = |at: Ref| form == Form::Lean && at.0 < self.gossiped && !gossip.is_deferred(at);
            let push = pack(lattice, after, was_gossiped)?;
            self.packed.insert(wanted, push.clone());
            Some(push)
        });
        if let Some(push) = push {
            (*sent, *left_at) = (ours, None);
            if matches!(push, Message::Push(..)) {
                *bundled_to = ours;
            }
            self.out.push((peer, push));
        } else if is_ledger
            && left_at.is_none()
            && let Some(Step { last, delta }) = self.shared_steps.after(lattice, after)
        {
            *sent = last;
            self.out.push((peer, Message::Delta(after, delta)));
            clock.wake_after(Timer::NextSlice);
        } else {
            *left_at = Some(after);
            self.left_behind.push(peer);
        }
    }

    /// Subscribes to the peer that is furthest ahead, and to another if that one brings nothing.
    fn choose_source(&mut self, clock: &Clock, counted: u64, tip: impl Fn(Peer) -> u64) {
        if self.links.keys().all(|peer| tip(*peer) <= counted) {
            self.behind = None;
            return;
        }
        self.behind.take_if(|(count, _)| *count < counted);
        let (_, behind_since) = *self.behind.get_or_insert((counted, clock.now()));
        let crossing_until = self.source.as_ref().map_or(Duration::ZERO, |source| source.crossing_until);
        let has_failed = clock.expired(Timer::FeedSilence, behind_since.max(crossing_until));
        let current = self.source.as_ref().map(|source| source.peer);
        if let Some(link) = current.filter(|_| has_failed).and_then(|peer| self.links.get_mut(&peer)) {
            link.failed_at = Some(clock.now());
            self.left_behind.extend(current);
        }
        let ahead = self.links.iter().filter(|(peer, _)| tip(**peer) > counted);
        let Some((&best, link)) = ahead.min_by_key(|(peer, link)| (link.failed_at, Reverse(tip(**peer)))) else {
            return;
        };
        let is_nearer = |current| link.failed_at.is_none() && tip(best).saturating_sub(tip(current)) >= CLEAR_LEAD;
        if has_failed || current.is_none_or(is_nearer) {
            self.out.extend(current.filter(|peer| *peer != best).map(|peer| (peer, Message::Subscribe(None))));
            self.source.take_if(|source| source.peer != best);
            let source = self.source.get_or_insert(Source {
                peer: best,
                full_pushes: 1,
                pace: SeenPace::default(),
                told: 0,
                crossing_until: Duration::ZERO,
            });
            self.out.push((best, Message::Subscribe(Some((counted, source.form())))));
            self.links.entry(best).and_modify(|link| link.was_source = true);
            self.behind = Some((counted, clock.now()));
            clock.expired(Timer::FeedSilence, clock.now());
        }
    }
}

fn admit_delta(lattice: &mut Lattice<impl BlockStore>, after: u64, bytes: &[u8]) -> bool {
    bytes.len() <= LARGEST_STEP && delta::admit(lattice, after, bytes).is_some()
}

fn takes_steps(peer: Peer, is_uplink: bool, checkpoints_apart: u64) -> bool {
    if peer.is_circuit() { checkpoints_apart > STEP } else { is_uplink && checkpoints_apart > UPLINK_LEAD }
}

/// The checkpoints after a number, unless that is too far back or too much. Each account's blocks are left out up to the last one
/// that `was_gossiped` under its own signature, since that brought them all.
fn pack(lattice: &Lattice<impl BlockStore>, after: u64, was_gossiped: impl Fn(Ref) -> bool) -> Option<Message> {
    let mut blocks: Vec<Ref> = lattice.anchored_since(after)?.collect();
    let last = lattice.last_checkpoint().0;
    if blocks.len() > RECENTLY_ANCHORED || last - after > delta::MOST_CHECKPOINTS {
        return None;
    }
    blocks.sort_unstable();
    let gossiped = blocks.iter().filter(|at| was_gossiped(**at) && lattice.signed(**at).is_some());
    let heads: BTreeMap<_, _> = gossiped.map(|at| (lattice.fields(*at).account, *at)).collect();
    if heads.is_empty()
        && let Some(delta) = delta::encode(lattice, after, last).filter(|delta| delta.len() <= LARGEST)
    {
        return Some(Message::Delta(after, delta));
    }
    blocks.retain(|at| heads.get(&lattice.fields(*at).account).is_none_or(|head| at > head));
    // A receive can be anchored before its send, which the subscriber may then lack.
    let sources = blocks.iter().filter_map(|at| lattice.source(*at, &lattice.record(*at)));
    let deferred = sources.filter(|send| !lattice.is_anchored(*send)).collect();
    let missing = MissingSet { mark: lattice.len(), blocks, deferred, checkpoint: after, ..MissingSet::default() };
    let bundle = Draft::extract(lattice, &missing).encode();
    if bundle.len() <= LARGEST { Some(Message::Push(after, bundle)) } else { None }
}
