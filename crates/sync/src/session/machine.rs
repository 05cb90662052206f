//! The state machine of the exchange with one peer.
//!
//! It is three small machines: the [`Phase`] of the reconciliation, and then a [`Download`] and an [`Upload`] side by side.
//! Every transition is in this file. Whatever depends on the other peers is decided in [`super::Sessions`].
//! Capitalised labels are frames that arrive, and those after a slash are frames that are sent.
//!
//! ```text
//! PHASE                    a session is due / Reconcile
//!           ┌──────┐ ────────────────────────────────────────▶ ┌─────────────┐ ◀─┐ Reconcile
//!           │ Idle │ ── Reconcile ─▶ ┌─────────┐ ── ready ───▶ │ Reconciling │ ──┘ / Reconcile
//!           └──────┘                 │ Invited │               └─────────────┘
//!              ▲                     └─────────┘                  │       │
//!              └───────────────────── the outcome is known ───────┘       │ we know how many blocks we lack
//!                                           │                             │
//! UPLOAD                                    ▼                 DOWNLOAD    ▼
//!           ┌──────┐ ◀─ Request(Nothing) ─ ┌─────────┐                ┌─────────┐ ── others bring them ──▶ ┌──────┐
//!           │ Idle │                       │ Offered │                │ Missing │    / Request(Nothing)    │ Idle │
//!           └──────┘                       └─────────┘                └─────────┘                          └──────┘
//!              ▲                                │ Request / Forks          │ / Request                       ▲  ▲
//!              │                                ▼                          ▼                                 │  │
//!              │ / Answer   ┌────────┐     ┌────────┐                 ┌───────────┐   Answer   ┌───────────┐ │  │
//!              │            │ Paused │ ──▶ │ Queued │             ┌─▶ │ Requested │ ─(inline)▶ │ Unpacking │─┘  │
//!              │            └────────┘     └────────┘             │   └───────────┘            └───────────┘    │
//!              │   / Answer     ▲   Request     │ job permit      │        │ Answer (manifest)       admitted   │
//!              │   (has more)   │               ▼                 │        ▼                         or dropped │
//!              │                └───────── ┌─────────┐            │   ┌──────────────┐                          │
//!              └────────────────────────── │ Packing │            └── │ Transferring │ ─────────────────────────┘
//!                                          └─────────┘   admitted,    └──────────────┘
//!                                                        and it has more / Request
//! ```

use std::time::Duration;

use kestrel_lattice::{Address, BlockStore};

use super::disputes::{self, Description};
use super::heads::{HeadList, Listener, Namer};
use super::message::{Delivery, Frame, Message, Request};
use super::pack::{Offer, Packed};
use super::{Context, forks};
use crate::reconcile::{self, Asker, Reconciliation};
use crate::transfer::BundleId;
use crate::{Clock, Peer, Requests, Role, Timer};

/// The most frames that are kept of a session which we have not joined yet. An honest peer sends one.
const MOST_EARLY_FRAMES: usize = 8;

pub(super) struct Session {
    pub peer: Peer,
    pub address: Address,
    /// The latest session's number. When both ends start one at once, the higher goes on.
    pub id: u32,
    /// The sessions that we start have odd numbers, or else even ones.
    is_odd: bool,
    pub phase: Phase,
    pub download: Download,
    pub upload: Upload,
    /// The lattice's length at the start, plus all that this session has brought since.
    pub known: u32,
    /// The session speaks of the blocks below this, and whether that is all that a caught-up device held.
    pub mark: u32,
    vouches: bool,
    /// The accounts that the peer says it has capped.
    pub capped: Vec<Address>,
    /// On an uplink, the last checkpoint that the peer says it has counted.
    pub counted: u64,
    /// Whether either end has withheld blocks in the latest session.
    pub has_withheld: bool,
    /// The heads that the peer may ask for, and those that we are asking it for.
    namer: Option<Namer>,
    pub listener: Option<Listener>,
    /// Open while the next move is the peer's.
    next_frame: Requests<()>,
}

#[derive(Default)]
pub(super) enum Phase {
    #[default]
    Idle,
    /// The peer has started a session, and we are not ready to join it yet.
    Invited {
        early: Vec<reconcile::Message>,
        /// The lattice's length then.
        held: u32,
    },
    Reconciling {
        reconciliation: Box<Reconciliation>,
        /// Whether this end started it. The session's number does not say, since a peer can choose any.
        leads: bool,
        /// How many blocks we lack is known half a round trip before the outcome, and so a request can come early.
        has_counted: bool,
        early_request: Option<Request>,
    },
}

/// How far we are with the blocks that we lack.
#[derive(Clone, Copy, Default)]
pub(super) enum Download {
    #[default]
    Idle,
    /// We lack so many, and are waiting to see whether another peer brings them.
    Missing(u32),
    /// We asked for so many at that time.
    Requested(u32, Duration),
    Unpacking(Answered),
    Transferring(BundleId, Answered),
}

/// What a peer has said of the bundle that it answered with.
#[derive(Clone, Copy)]
pub(super) struct Answered {
    session: u32,
    pub at: Duration,
    /// We lacked so many blocks.
    pub blocks: u32,
    caught_up: bool,
    has_more: bool,
}

/// How far we are with the blocks that the peer lacks.
#[derive(Default)]
pub(super) enum Upload {
    #[default]
    Idle,
    /// The peer has not said yet whether it wants them.
    Offered(Offer),
    /// It does, and they wait for the job permit.
    Queued(Offer, Request),
    Packing,
    /// They did not fit one bundle. This is the rest, which it will request once that one is in.
    Paused(Offer),
}

/// How a download ended.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Ending {
    /// We hold all that the peer held, and whether it was caught up.
    Complete { caught_up: bool },
    /// Some of it was refused, left out or spoiled.
    Incomplete,
}

/// A frame came that no honest peer sends in this state, or the reconciliation failed.
pub(super) struct Unexpected;

impl Session {
    pub fn new(peer: Peer, address: Address, is_odd: bool) -> Self {
        let (id, phase, download, upload, known, mark, vouches, capped, has_withheld) = Default::default();
        let next_frame = Requests::new(Timer::Frame);
        Self {
            peer,
            address,
            id,
            is_odd,
            phase,
            download,
            upload,
            known,
            mark,
            vouches,
            capped,
            counted: 0,
            has_withheld,
            namer: None,
            listener: None,
            next_frame,
        }
    }

    /// Whether another session could start without cutting this one short.
    pub fn is_idle(&self) -> bool {
        matches!(
            (&self.phase, self.download, &self.upload),
            (Phase::Idle, Download::Idle, Upload::Idle | Upload::Paused(_))
        )
    }

    /// Whether the peer may still send a frame of this session. Any other was on its way when the session ended.
    pub fn is_open(&self) -> bool {
        !matches!((&self.phase, &self.upload), (Phase::Idle, Upload::Idle))
            || matches!(self.download, Download::Missing(_) | Download::Requested(..))
    }

    /// Whether it is reconciling, and if so whether this end started that.
    pub fn leads_reconciliation(&self) -> Option<bool> {
        match self.phase {
            Phase::Reconciling { leads, .. } => Some(leads),
            Phase::Idle | Phase::Invited { .. } => None,
        }
    }

    /// Whether the peer has answered with this bundle, and we are fetching it.
    pub fn awaits(&self, bundle: BundleId) -> bool {
        matches!(self.download, Download::Transferring(id, _) if id == bundle)
    }

    /// Starts a session about the blocks below `mark`.
    pub fn start<S: BlockStore>(&mut self, cx: &mut Context<S>, mark: u32, key: reconcile::Key, asker: Asker) {
        let next = self.id.saturating_add(1);
        self.reset(next.saturating_add(u32::from((next % 2 == 1) != self.is_odd)));
        let (reconciliation, messages) =
            Reconciliation::lead_in_slices(cx.lattice, mark, key, asker, cx.config.slice_blocks);
        self.begin(cx, mark, reconciliation, true);
        messages.into_iter().for_each(|message| self.send(cx, Frame::Reconcile(message)));
    }

    /// Joins the session that the peer has started, and returns the messages that have waited for that.
    pub fn join<S: BlockStore>(&mut self, cx: &mut Context<S>, mark: u32) -> Vec<reconcile::Message> {
        let Phase::Invited { early, .. } = std::mem::take(&mut self.phase) else { return Vec::new() };
        self.begin(cx, mark, Reconciliation::follow(mark), false);
        early
    }

    /// Leaves the current session, and awaits nothing more of it. A bundle that is on its way in carries on.
    pub fn reset(&mut self, id: u32) {
        (self.id, self.phase, self.upload) = (id, Phase::Idle, Upload::Idle);
        (self.namer, self.listener) = (None, None);
        if let Download::Missing(_) | Download::Requested(..) = self.download {
            self.download = Download::Idle;
        }
    }

    pub fn abort<S: BlockStore>(&mut self, cx: &mut Context<S>) {
        self.send(cx, Frame::Abort);
        self.reset(self.id);
    }

    /// The peer has started the session with this number.
    pub fn invite<S: BlockStore>(&mut self, cx: &Context<S>, id: u32) {
        self.reset(id);
        self.phase = Phase::Invited { early: Vec::new(), held: cx.lattice.len() };
    }

    /// How many blocks have come while the peer has waited for us to join.
    pub fn blocks_since_invitation<S: BlockStore>(&self, cx: &Context<S>) -> usize {
        let Phase::Invited { held, .. } = self.phase else { return 0 };
        cx.lattice.len().saturating_sub(held) as usize
    }

    /// Notes that a frame of the current session has come.
    pub fn heard(&mut self, clock: &Clock) {
        self.next_frame.answered(clock, &());
    }

    /// Whether the peer has kept us waiting for too long.
    pub fn has_timed_out(&mut self, clock: &Clock, is_peer_busy: bool) -> bool {
        let awaits_peer = matches!(self.phase, Phase::Reconciling { .. }) && !self.is_reading()
            || matches!(self.download, Download::Requested(..))
            || matches!(self.upload, Upload::Offered(_));
        if awaits_peer && !is_peer_busy {
            self.next_frame.ask(clock, ());
        } else {
            self.next_frame.take_all();
        }
        !self.next_frame.expired(clock).is_empty()
    }

    /// Whether the reconciliation has more of the archive to read, so that the next move is ours.
    pub fn is_reading(&self) -> bool {
        matches!(&self.phase, Phase::Reconciling { reconciliation, .. } if reconciliation.is_reading())
    }

    /// Takes the peer's message, or with none reads a slice of the archive. Returns what the reconciliation has shown, if it
    /// has ended.
    pub fn reconcile<S: BlockStore>(
        &mut self,
        cx: &mut Context<S>,
        message: Option<reconcile::Message>,
    ) -> Result<Option<Description>, Unexpected> {
        let (reconciliation, has_counted, early_request) = match &mut self.phase {
            Phase::Invited { early, .. } if early.len() < MOST_EARLY_FRAMES => {
                early.extend(message);
                return Ok(None);
            }
            Phase::Reconciling { reconciliation, has_counted, early_request, .. } => {
                (reconciliation, has_counted, *early_request)
            }
            Phase::Idle | Phase::Invited { .. } => return Err(Unexpected),
        };
        let replies = match message {
            Some(message) => reconciliation.receive(cx.lattice, message),
            None => reconciliation.advance(cx.lattice),
        };
        let replies = replies.map_err(|error| {
            tracing::debug!(link = self.peer.0, "a reconciliation failed: {error}");
            Unexpected
        })?;
        let (mut wanted, mut short_list) = (None, None);
        if !*has_counted && let Some(forecast) = reconciliation.forecast() {
            (wanted, *has_counted) = (Some(forecast.wanted), true);
            if !Role::of(cx.lattice.network(), &self.address).anchors() {
                let leads = std::mem::take(&mut forecast.our_leads);
                let namer = self.namer.insert(Namer::new(cx.lattice, forecast.key, self.mark, leads));
                // So a contact that ends with the warnings has also said what ends them.
                if forecast.missing.blocks.len() > cx.config.large_blocks {
                    short_list = namer.if_short(cx.lattice);
                }
            }
        }
        let outcome = reconciliation.take_outcome();
        replies.into_iter().for_each(|reply| self.send(cx, Frame::Reconcile(reply)));
        short_list.into_iter().for_each(|list| cx.send(self.peer, Message::Heads(self.id, list)));
        match (wanted, self.download) {
            (Some(blocks), Download::Idle) => self.download = Download::Missing(blocks),
            (Some(_), _) => self.send(cx, Frame::Request(Request::Nothing)),
            (None, _) => {}
        }
        let Some(mut outcome) = outcome else { return Ok(None) };
        let description = Description::take_from(self.address, &mut outcome);
        // At the peak the feed brings a large bundle's worth in nine seconds, and a large bundle calls for another session.
        let fed = outcome.missing.advance_to(cx.lattice, self.counted);
        if fed > 0 {
            outcome.fork_points.retain(|at| outcome.missing.lacks(*at));
        }
        let withheld = fed + outcome.missing.withhold(cx.lattice, &self.capped);
        let is_large = outcome.missing.blocks.len() > cx.config.large_blocks;
        if is_large && Role::of(cx.lattice.network(), &self.address).anchors() {
            outcome.missing.defer_losers(cx.lattice);
            outcome.fork_points.clear();
        } else if is_large {
            disputes::send_forced(cx, self.peer, &outcome);
        }
        outcome.fork_points.retain(|at| !outcome.missing.deferred.contains(at));
        if withheld > 0 {
            self.has_withheld = true;
            self.send(cx, Frame::Withheld(withheld));
        }
        if outcome.missing.blocks.len() > 1000 || outcome.wanted > 1000 {
            let (giving, getting) = (outcome.missing.blocks.len(), outcome.wanted);
            tracing::info!(link = self.peer.0, giving, getting, "compared blocks with a peer");
        }
        (self.phase, self.upload) =
            (Phase::Idle, Upload::Offered(Offer::new(cx, outcome.missing, outcome.fork_points)));
        if let Some(request) = early_request {
            self.hear_request(cx, request)?;
        }
        Ok(Some(description))
    }

    pub fn ask_for_heads<S: BlockStore>(&mut self, cx: &mut Context<S>) {
        for _ in 0..self.listener.as_mut().map_or(0, Listener::take_wants) {
            cx.send(self.peer, Message::WantHeads(self.id));
        }
    }

    pub fn name_heads<S: BlockStore>(&mut self, cx: &mut Context<S>) {
        let Some(namer) = &mut self.namer else { return };
        let (list, is_last) = namer.next_part(cx.lattice);
        cx.send(self.peer, Message::Heads(self.id, list));
        if is_last {
            self.namer = None;
        }
    }

    /// After a part that makes no sense, the rest of the accounts stay in dispute until another session names their heads.
    pub fn hear_heads<S: BlockStore>(&mut self, cx: &mut Context<S>, list: &HeadList) {
        let Some(listener) = self.listener.as_mut().filter(|listener| listener.awaits(list)) else { return };
        let has_more = listener.read(cx.lattice, list).is_some_and(|part| cx.lattice.name_heads(&listener.key, part));
        if !has_more {
            self.listener = None;
        }
    }

    /// The download will be complete without so many of the blocks that we lack.
    pub fn hear_withheld(&mut self, withheld: u32) {
        self.has_withheld = true;
        if let Download::Missing(blocks) | Download::Requested(blocks, _) = &mut self.download {
            *blocks = blocks.saturating_sub(withheld);
        }
    }

    pub fn hear_request<S: BlockStore>(&mut self, cx: &mut Context<S>, request: Request) -> Result<(), Unexpected> {
        if let Phase::Reconciling { early_request, .. } = &mut self.phase {
            return early_request.replace(request).map_or(Ok(()), |_| Err(Unexpected));
        }
        self.upload = match (std::mem::take(&mut self.upload), request) {
            (Upload::Offered(_) | Upload::Paused(_), Request::Nothing) => Upload::Idle,
            (Upload::Offered(offer), _) => {
                let forks = forks::pack(cx.lattice, &offer.missing, &offer.fork_points, cx.config.large_blocks);
                forks.into_iter().for_each(|bundle| cx.send(self.peer, Message::Forks(bundle)));
                Upload::Queued(offer, request)
            }
            (Upload::Paused(offer), _) => Upload::Queued(offer, request),
            (Upload::Idle | Upload::Queued(..) | Upload::Packing, _) => return Err(Unexpected),
        };
        Ok(())
    }

    /// Takes the upload that is queued, to pack it.
    pub fn begin_packing(&mut self) -> (Offer, Request) {
        match std::mem::replace(&mut self.upload, Upload::Packing) {
            Upload::Queued(offer, request) => (offer, request),
            _ => unreachable!("only a queued upload is packed"),
        }
    }

    /// Answers the request of the session with this number, unless that has ended meanwhile.
    pub fn answer<S: BlockStore>(&mut self, cx: &mut Context<S>, id: u32, packed: Packed) {
        if id == self.id && matches!(self.upload, Upload::Packing) {
            self.vouches &= !packed.omits_blocks;
            let has_more = packed.rest.is_some();
            self.upload = packed.rest.map_or(Upload::Idle, Upload::Paused);
            self.send(cx, Frame::Answer { caught_up: self.vouches, has_more, bundle: packed.delivery });
        }
    }

    /// Says whether to send the blocks that we lack.
    pub fn request<S: BlockStore>(&mut self, cx: &mut Context<S>, blocks: u32, request: Request) {
        let is_wanted = request != Request::Nothing;
        self.download = if is_wanted { Download::Requested(blocks, cx.clock.now()) } else { Download::Idle };
        self.send(cx, Frame::Request(request));
    }

    /// The caller goes on with the bundle, and then calls [`Session::finish_download`].
    pub fn hear_answer(
        &mut self,
        clock: &Clock,
        caught_up: bool,
        has_more: bool,
        bundle: &Delivery,
    ) -> Result<Answered, Unexpected> {
        let (Phase::Idle, Download::Requested(blocks, _)) = (&self.phase, self.download) else {
            return Err(Unexpected);
        };
        let answered = Answered { session: self.id, at: clock.now(), blocks, caught_up, has_more };
        self.download = match bundle {
            Delivery::Transfer(manifest) => Download::Transferring(manifest.id(), answered),
            Delivery::Empty | Delivery::Inline(_) | Delivery::Refused => Download::Unpacking(answered),
        };
        Ok(answered)
    }

    /// The answer had so many blocks and is in the lattice, or it never will be. Returns `None` if there is more to come.
    pub fn finish_download<S: BlockStore>(&mut self, cx: &mut Context<S>, blocks: Option<usize>) -> Option<Ending> {
        let (Download::Unpacking(answered) | Download::Transferring(_, answered)) = self.download else { return None };
        self.download = Download::Idle;
        let left = blocks.map(|blocks| answered.blocks.saturating_sub(blocks as u32));
        if answered.has_more && answered.session == self.id {
            self.known = self.known.saturating_add(blocks.unwrap_or(0) as u32);
            self.request(cx, left.unwrap_or(0), if left.is_some() { Request::Manifest } else { Request::Nothing });
            return left.is_none().then_some(Ending::Incomplete);
        }
        let is_complete = left == Some(0) && !answered.has_more;
        Some(if is_complete { Ending::Complete { caught_up: answered.caught_up } } else { Ending::Incomplete })
    }

    fn begin<S: BlockStore>(&mut self, cx: &Context<S>, mark: u32, reconciliation: Reconciliation, leads: bool) {
        (self.known, self.mark, self.has_withheld) = (cx.lattice.len(), mark, false);
        self.vouches = cx.health.vouches && mark == cx.lattice.len();
        self.phase = Phase::Reconciling {
            reconciliation: reconciliation.in_slices_of(cx.config.slice_blocks).into(),
            leads,
            has_counted: false,
            early_request: None,
        };
    }

    fn send<S: BlockStore>(&self, cx: &mut Context<S>, frame: Frame) {
        cx.send(self.peer, Message::Frame(self.id, frame));
    }
}
