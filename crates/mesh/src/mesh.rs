//! One device's part in the transport, as its host sees it.
//!
//! **Invariant.** Nothing is sent but by [`Mesh::poll`], which makes at most one frame for each link. So a host that hands over
//! all that has come before it polls pays for one wake-up, however much that was.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use crate::asking::Asking;
use crate::distances::Router;
use crate::entry::Slot;
use crate::heartbeats::Heartbeats;
use crate::pipe::Pipe;
use crate::planted::Bug;
use crate::table::{Context, Table};
use crate::timer::Clock;
use crate::wire::{CREDIT, Frame, Offence, Stream};
use crate::{Answer, Ask, Asker, Costs, Digest, Distances, Heard, Heartbeat, Host, Kind, Now, Question, Renewal, Tier};

/// The host's number for a link. It is never used again after the link has ended.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct LinkId(pub u64);

/// Who is at the other end of a link.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Neighbour {
    /// An enrolled key.
    Open,
    /// A key that the agency has closed. It relays as a last resort, and nothing that it brings is copied to all.
    Closed,
}

/// What a device can do for askers just now.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum Role {
    /// It answers nothing, as a light wallet, or a full node that is behind.
    #[default]
    Relay,
    /// It answers as a node of this tier.
    Node(Tier),
    /// It is a certified node that keeps up with the ledger beside it. It answers for the ledger, and passes on the ledger's distance.
    Gateway,
    /// It is the ledger, and signs heartbeats.
    Ledger,
}

/// What is known of the nodes in reach.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Reach {
    /// The best node that a neighbour claims to reach, or did a moment ago. It may be a lie.
    pub claimed: Option<Tier>,
    /// The ledger's newest heartbeat, unless that has lapsed.
    pub heartbeat: Option<Heartbeat>,
    /// Whether two have come in a row, which takes a path to the ledger.
    pub is_ledger_proved: bool,
    /// Whether any come at all, even if this device's calendar is too far off to believe them. That proves nothing.
    pub has_heartbeats: bool,
}

/// Names an ask that a server has been given.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Ticket {
    pub(crate) slot: Slot,
    pub(crate) subject: Digest,
}

/// Work for a full node's server.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Request {
    /// Answer this, or say that it is held. An ask that gets neither keeps a place in the window of each link on its way.
    /// A question that was answered before comes again when its asker has moved, and needs its present answer again.
    Asked {
        /// For [`Mesh::answer`].
        ticket: Ticket,
        /// The host has found it authentic.
        ask: Arc<Ask>,
        /// The link that it came by. The own wallet's asks go to other nodes.
        link: Option<LinkId>,
        /// How many links it has crossed, by the relays' word.
        links: u8,
    },
    /// No more answers are wanted under this ticket.
    Ended(Ticket),
}

/// What the host must do after a poll.
#[derive(Debug, Default)]
pub struct Output {
    /// Send these, in order and reliably.
    pub frames: Vec<(LinkId, Frame)>,
    /// Poll again at this uptime, if nothing happens sooner.
    pub wake_at: Option<Duration>,
}

/// What the transport holds.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Usage {
    /// The entries of its table.
    pub asks: usize,
    /// About the bytes of those, of their answers, and of what has partly crossed a link.
    pub bytes: usize,
    /// The most that `bytes` can be with the present links, whatever the neighbours do.
    pub most_bytes: usize,
}

/// A body or a signer is over its limit. See [`Kind::most_bytes`] and [`crate::MOST_CREDENTIAL_BYTES`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("it is too large for its kind of question")]
pub struct TooLarge;

/// One device's distances, heartbeats, open asks and credit. It keeps nothing over a restart.
pub struct Mesh {
    role: Role,
    router: Router,
    heartbeats: Heartbeats,
    table: Table,
    asking: Asking,
    pipes: BTreeMap<LinkId, Pipe>,
    costs: Costs,
}

/// For the device. After any call that takes `&mut self`, it must poll.
impl Mesh {
    /// `seed` must be secret, and new at each start.
    pub fn new(me: Asker, seed: &[u8; 32]) -> Self {
        let (role, heartbeats, table, pipes, costs) = Default::default();
        let router = Router::new(std::array::from_fn(|index| me.0[index]));
        Self { role, router, heartbeats, table, asking: Asking::new(me, seed), pipes, costs }
    }

    /// A link has come up.
    pub fn link_up(&mut self, now: Now, link: LinkId, neighbour: Neighbour) {
        self.link_down(now, link);
        self.pipes.insert(link, Pipe::default());
        self.router.link_up(now.uptime, link, neighbour);
        self.heartbeats.link_up(link);
        self.table.link_up(link, neighbour);
    }

    /// A link has ended.
    pub fn link_down(&mut self, now: Now, link: LinkId) {
        self.pipes.remove(&link);
        self.router.link_down(now.uptime, link);
        self.heartbeats.link_down(link);
        self.table.link_down(now.uptime, link);
    }

    /// A neighbour was told these distances before its link came up here. They are withdrawn if they are not true.
    pub fn note_announced(&mut self, link: LinkId, distances: Distances) {
        self.router.note_announced(link, distances);
    }

    /// Whether this phone has lately changed its neighbours, so that others should prefer another relay.
    pub fn set_moving(&mut self, is_moving: bool) {
        self.router.set_moving(is_moving);
    }

    /// Takes a neighbour's frame. After an offence the link counts as down, and the host should end it.
    pub fn receive(&mut self, now: Now, host: &mut dyn Host, link: LinkId, frame: Frame) -> Result<(), Offence> {
        self.costs.frames_received += 1;
        let outcome = self.read(&mut Clock::at(now), host, link, frame);
        if outcome.is_err() {
            self.link_down(now, link);
        }
        self.asking.take_events(now.uptime, &mut self.table);
        outcome
    }

    fn read(&mut self, clock: &mut Clock, host: &mut dyn Host, link: LinkId, frame: Frame) -> Result<(), Offence> {
        let Some(pipe) = self.pipes.get_mut(&link) else { return Ok(()) };
        let items = pipe.receive(clock.now, &frame)?;
        if let Some(distances) = frame.distances {
            self.router.hear(clock.now, link, distances)?;
        }
        if let Some(heartbeat) = frame.heartbeat {
            self.heartbeats.hear(clock, host, &mut self.costs, link, heartbeat);
        }
        let mut context = Context { clock, router: &mut self.router, host, costs: &mut self.costs };
        items.into_iter().try_for_each(|(stream, item)| self.table.hear(&mut context, link, stream, item))
    }

    /// Does what [`Self::poll`] does, but makes no frames. A host that calls it first can answer within the same wake-up.
    pub fn review(&mut self, now: Now, host: &mut dyn Host) {
        self.review_at(&mut Clock::at(now), host);
    }

    fn review_at(&mut self, clock: &mut Clock, host: &mut dyn Host) {
        if self.router.review(clock) {
            self.table.review_all();
        }
        if self.role == Role::Ledger {
            self.heartbeats.beat(clock, host);
        } else {
            self.heartbeats.review(clock, &self.router);
        }
        self.asking.poll(clock, host, &mut self.table, &self.router, self.heartbeats.are_coming());
        self.table.sweep(clock);
        self.table.schedule(clock, &self.router);
    }

    /// Does all that is due. Then [`Self::answers`] and [`Self::requests`] may have news.
    pub fn poll(&mut self, now: Now, host: &mut dyn Host) -> Output {
        self.costs.polls += 1;
        let clock = &mut Clock::at(now);
        self.review_at(clock, host);
        let mut frames = Vec::new();
        for (link, pipe) in &mut self.pipes {
            let (distances, heartbeat) = (self.router.take_due(clock, *link), self.heartbeats.take_due(*link));
            let frame = Frame { distances, heartbeat, ..Frame::default() };
            let frame = pipe.fill(now.uptime, frame, |stream, is_leaving| {
                crate::tap::next_item(*link, stream, || self.table.next_item(clock, *link, stream, is_leaving))
            });
            frames.extend(frame.map(|frame| (*link, frame)));
        }
        self.costs.frames_sent += frames.len() as u64;
        Output { frames, wake_at: if self.table.has_changes() { Some(now.uptime) } else { clock.wake_at } }
    }

    /// The link towards the nearest such node, for a circuit or a block that has come by the link `except`.
    pub fn next_hop(&self, tier: Tier, except: Option<LinkId>) -> Option<LinkId> {
        let [detour, nearest] = self.router.ways(tier).next_hops(except);
        detour.or(nearest)
    }

    /// All links whose neighbours claim to reach such a node, for a circuit that probes another way.
    pub fn links_towards(&self, tier: Tier) -> &[LinkId] {
        &self.router.ways(tier).claiming
    }

    /// How many links away the nearest such node is said to be.
    pub fn distance(&self, tier: Tier) -> Option<u8> {
        self.router.distance(tier)
    }

    /// Whether that distance has lately been counting to infinity, so that it most likely leads nowhere.
    pub fn is_losing(&self, tier: Tier) -> bool {
        self.router.is_losing(tier)
    }

    /// What the neighbour on a link last claimed.
    pub fn claimed_by(&self, link: LinkId) -> Option<Distances> {
        self.router.claimed_by(link)
    }

    /// Changes whenever the result of one of the last five calls may have.
    pub fn revision(&self) -> u64 {
        self.router.revision
    }

    /// Whether an ask of this asker and kind is here.
    pub fn holds(&self, asker: Asker, kind: Kind) -> bool {
        self.table.holds(asker, kind)
    }

    /// Whether anything waits for [`Self::requests`].
    pub fn has_requests(&self) -> bool {
        !self.table.requests.is_empty()
    }

    /// The open asks of owners who have lost their chains, each with every link that has brought it.
    pub fn lost_chains(&self) -> Vec<(LinkId, Arc<Ask>)> {
        self.table.lost_chains()
    }

    /// What it has cost so far.
    pub fn costs(&self) -> Costs {
        self.costs
    }

    /// What it holds.
    pub fn usage(&self) -> Usage {
        let crossing: usize = Stream::ALL.iter().map(|stream| 2 * stream.most_item_bytes() + CREDIT).sum();
        Usage {
            asks: self.table.len(),
            bytes: self.table.bytes() + self.pipes.values().map(Pipe::bytes).sum::<usize>(),
            most_bytes: Table::most_bytes(self.pipes.len()) + self.pipes.len() * crossing,
        }
    }
}

/// For the wallet.
impl Mesh {
    /// Opens a question in place of the last of its kind, and returns its [`crate::Question::digest`]. The transport keeps
    /// it open, whatever happens to links and nodes, until it has its last answer.
    pub fn ask(&mut self, now: Now, kind: Kind, needs: Tier, body: Vec<u8>) -> Result<Digest, TooLarge> {
        let question = self.asking.question(kind, needs, body);
        self.ask_question(now, question)
    }

    /// The same for a wallet that has drawn the challenge itself. It must be the asker.
    pub fn ask_question(&mut self, now: Now, question: Question) -> Result<Digest, TooLarge> {
        if question.body.len() > question.kind.most_bytes() {
            return Err(TooLarge);
        }
        Ok(self.asking.ask(now.uptime, &mut self.table, question))
    }

    /// Whether the question of this kind is open, and has missed no answer. One whose path has broken is signed again, and its
    /// answers then start afresh.
    pub fn stands(&self, kind: Kind) -> bool {
        self.asking.stands(kind)
    }

    /// Somebody has begun to wait for the answer to this question, so it widens as soon as any other would.
    pub fn hurry(&mut self, now: Now, kind: Kind) {
        self.asking.hurry(now.uptime, kind);
    }

    /// This device is short of processor time, so its neighbours may be too.
    pub fn note_overload(&mut self, now: Now) {
        self.table.crowd.note_load(now.uptime);
    }

    /// Closes a question with none to follow, as a head is closed once the owner has signed.
    pub fn withdraw(&mut self, now: Now, kind: Kind) {
        self.asking.withdraw(now.uptime, &mut self.table, kind);
    }

    /// What has been heard since the last call.
    pub fn answers(&mut self) -> Vec<Heard> {
        std::mem::take(&mut self.asking.heard)
    }

    /// What is claimed, and what is proved, as of the last poll.
    pub fn reach(&self) -> Reach {
        let claimed = Tier::ALL.into_iter().rfind(|tier| self.router.is_claimed(*tier));
        let is_believed = Bug::TrustsDistance.is_planted() && claimed == Some(Tier::Ledger);
        let is_ledger_proved = self.heartbeats.is_steady() || is_believed;
        Reach {
            claimed,
            heartbeat: self.heartbeats.live().cloned(),
            is_ledger_proved,
            has_heartbeats: self.heartbeats.are_coming(),
        }
    }
}

/// For a full node's server.
impl Mesh {
    /// Asks that the node can no longer answer go on to another.
    pub fn set_role(&mut self, now: Now, role: Role) {
        if role == self.role {
            return;
        }
        self.role = role;
        let tier = match role {
            Role::Relay => None,
            Role::Node(tier) => Some(tier),
            Role::Gateway | Role::Ledger => Some(Tier::Ledger),
        };
        self.router.set_own(if role == Role::Gateway { Some(Tier::Certified) } else { tier });
        self.table.set_serves(now.uptime, tier);
    }

    /// What has come since the last call.
    pub fn requests(&mut self) -> Vec<Request> {
        std::mem::take(&mut self.table.requests)
    }

    /// Sends an ask on to the ledger instead of answering it. It comes again if the ledger goes out of reach.
    pub fn pass_on(&mut self, ticket: Ticket) {
        self.table.pass_on(ticket);
    }

    /// Says whether this is a process of the ledger that a gateway should use only if it has no other.
    pub fn set_last_resort(&mut self, is_last_resort: bool) {
        self.router.is_last_resort = is_last_resort;
    }

    /// Ends an ask that has been answered. Its asker hears of that, and asks again.
    pub fn close(&mut self, now: Now, ticket: Ticket) {
        self.table.close(now.uptime, ticket);
    }

    /// Sends an answer. One under a ticket that has ended is dropped.
    pub fn answer(&mut self, now: Now, ticket: Ticket, answer: Answer) -> Result<(), TooLarge> {
        if !answer.fits(ticket.slot.kind) {
            return Err(TooLarge);
        }
        self.table.answer(now.uptime, ticket, answer);
        Ok(())
    }

    /// Sends a renewal to all whose watches this node has answered.
    pub fn renew(&mut self, renewal: Renewal) -> Result<(), TooLarge> {
        if !renewal.fits() {
            return Err(TooLarge);
        }
        self.table.spread_renewal(None, renewal);
        Ok(())
    }
}
