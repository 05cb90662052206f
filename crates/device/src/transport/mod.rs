//! Joins a device to [`kestrel_mesh`], in a network that uses it in place of routes, relays and the floor.
//!
//! **Invariant.** A device runs one transport from its start. Under `mesh` the old one is told of no link, so it says nothing.
//! Frames leave only at the end of a flush, when the blocks in the asks and answers are durable.
//!
//! | Module | Is |
//! |---|---|
//! | `host` | every signature that the transport needs made or checked |
//! | `head` | when the owner asks where her chain ends |
//! | `serving` | the asks that a full node has taken on |

mod head;
mod host;
mod serving;

use std::collections::BTreeSet;
use std::io;
use std::sync::LazyLock;
use std::time::Duration;

use kestrel_lattice::Address;
use kestrel_light::{Answer, Destination, Errand, Heartbeats, Nearest, Query, wire};
use kestrel_mesh::wire::Frame;
use kestrel_mesh::{Asker, Distances, Heard, Kind, LinkId, Mesh, Neighbour, Now, Role, Tier};
use kestrel_store::Disk;
use kestrel_sync::{Clock, Peer, Timer};

pub(crate) use self::head::HeadAsk;
use self::host::Host;
use self::serving::Tickets;
use crate::any_role::AnyRole;
use crate::{Context, Device, Message, Offence};

/// Chooses the transport of every device that this process opens: `routes`, which is the default, or `mesh`. All the devices of
/// a network must use the same.
///
/// `mesh` has one table of asks in place of routes, hedges and floods, and bounds what a crowd can queue on a road. It is off
/// until it has passed every fault test and has done as well in the benchmarks, so turn it on only to compare the two. One of
/// them will then be deleted, and this setting with it. See `journal/mesh-in-the-product.md`.
pub const TRANSPORT_VARIABLE: &str = "KESTREL_TRANSPORT";

/// It is this crate's one reading of the world, so that no rig or command needs an option that is soon to go.
static SETTING: LazyLock<Option<std::ffi::OsString>> = LazyLock::new(|| std::env::var_os(TRANSPORT_VARIABLE));

pub(crate) struct Transport {
    pub mesh: Mesh,
    /// The calendar's last reading, and the uptime then.
    calendar: (Duration, Duration),
    /// The askers whose vouchers have been checked.
    enrolled: BTreeSet<Address>,
    certificates: kestrel_light::CheckedCertificates,
    tickets: Tickets,
    /// The mesh's revision when the neighbours' claims were last noted.
    revision: u64,
}

impl Transport {
    pub fn now(&self, clock: &Clock) -> Now {
        let (reading, read_at) = self.calendar;
        let end_of_minute = Duration::from_secs(reading.as_secs() / 60 * 60 + 59);
        Now { uptime: clock.now(), calendar: (reading + (clock.now() - read_at)).min(end_of_minute) }
    }
}

/// What the rest of the device reads, whichever transport it has.
impl<D> Context<D> {
    /// The best certified node that may be in reach, if that is better than this device itself.
    pub(crate) fn better_node(&self) -> Option<Destination> {
        self.router.nearest.as_ref().map_or_else(|| self.floor.better_node(), |it| it.better_node())
    }

    /// Whether heartbeats prove that the ledger is in reach.
    pub(crate) fn hears_ledger(&self) -> bool {
        self.router.nearest.as_ref().map_or_else(|| self.floor.hears_ledger(), |it| it.heartbeats().are_steady)
    }

    /// The ledger's last checkpoint, by a heartbeat that has not lapsed.
    pub(crate) fn ledger_checkpoint(&self) -> Option<u64> {
        self.router.nearest.as_ref().map_or_else(|| self.floor.ledger_checkpoint(), |it| it.heartbeats().checkpoint)
    }

    /// Whether this full node has lately asked, through this device, for want of news from the ledger.
    pub(crate) fn is_starved(&self, node: Address) -> bool {
        match &self.transport {
            Some(transport) => transport.mesh.holds(Asker(node.0), Kind::Starved),
            None => self.floor.is_starved(&self.clock, node),
        }
    }

    /// An errand for each owner who has asked all around for her lost chain, with each link on which that has come.
    pub(crate) fn lost_chain_errands(&self) -> Vec<(Peer, Errand)> {
        let Some(transport) = &self.transport else { return self.floor.lost_chain_errands() };
        let errand =
            |ask: &kestrel_mesh::Ask| Errand { nonce: ask.serial as u32, ..Errand::own(Address(ask.question.asker.0)) };
        transport.mesh.lost_chains().iter().map(|(link, ask)| (Peer(link.0), errand(ask))).collect()
    }

    pub(crate) fn set_transport_minute(&mut self, minute: u32) {
        self.floor.set_minute(minute);
        if let Some(transport) = self.transport.as_mut().filter(|it| it.calendar.0.as_secs() / 60 != minute.into()) {
            transport.calendar = (Duration::from_mins(minute.into()), self.clock.now());
        }
    }

    pub(crate) fn transport_link_up(&mut self, peer: Peer, address: Address, neighbour: Neighbour) {
        if let (Some(transport), Some(nearest)) = (&mut self.transport, &mut self.router.nearest) {
            transport.mesh.link_up(transport.now(&self.clock), LinkId(peer.0), neighbour);
            return nearest.link_up(&self.clock, peer, address);
        }
        self.router.link_up(peer, address);
        self.relay.link_up(peer, address);
        if neighbour == Neighbour::Open {
            self.shortcuts.link_up(peer, address);
            self.floor.link_up(&self.clock, peer, address);
        }
    }

    pub(crate) fn transport_link_down(&mut self, peer: Peer) {
        if let (Some(transport), Some(nearest)) = (&mut self.transport, &mut self.router.nearest) {
            transport.mesh.link_down(transport.now(&self.clock), LinkId(peer.0));
            return nearest.link_down(peer);
        }
        self.router.link_down(&self.clock, peer);
        self.shortcuts.link_down(&self.clock, peer);
        self.relay.link_down(peer);
        self.floor.link_down(peer);
    }

    /// Tells a link that the transport does not have yet that this is the ledger.
    pub(crate) fn announce_ledger(&mut self, peer: Peer) {
        if self.transport.is_some() {
            self.send(peer, Message::Mesh(Frame { distances: Some(Distances::AT_LEDGER), ..Frame::default() }));
        } else {
            self.send(peer, kestrel_light::Message::Distances(kestrel_light::Distances::AT_LEDGER));
        }
    }

    /// The transport has that link now.
    pub(crate) fn note_ledger_announced(&mut self, peer: Peer) {
        match &mut self.transport {
            Some(transport) => transport.mesh.note_announced(LinkId(peer.0), Distances::AT_LEDGER),
            None => self.floor.note_announced(peer, kestrel_light::Distances::AT_LEDGER),
        }
    }

    /// Opens a question of the device's own, and returns the digest that its reports will name. None under the old transport.
    pub(crate) fn ask(
        &mut self,
        network: &kestrel_lattice::Network,
        what: (Kind, Tier),
        query: &Query,
    ) -> Option<kestrel_lattice::Hash> {
        let transport = self.transport.as_mut()?;
        let now = transport.now(&self.clock);
        Some(wire::ask(&mut transport.mesh, now, network, what, query))
    }

    pub(crate) fn withdraw(&mut self, kind: Kind) {
        if let Some(transport) = &mut self.transport {
            transport.mesh.withdraw(transport.now(&self.clock), kind);
        }
    }
}

impl<D: Disk> Device<D> {
    /// Makes it use `mesh`, whatever [`TRANSPORT_VARIABLE`] says. Call it before any link comes up.
    pub fn use_mesh(&mut self) {
        if self.uses_mesh() {
            return;
        }
        let (me, mut seed) = (self.cx.identity.address(), [0; 32]);
        self.challenges.fill(&mut seed);
        let calendar = (Duration::from_mins(self.calendar.minute.unwrap_or(0).into()), self.cx.clock.now());
        let (mesh, enrolled, tickets) = (Mesh::new(Asker(me.0), &seed), BTreeSet::new(), Tickets::default());
        self.cx.transport = Some(Box::new(Transport {
            mesh,
            calendar,
            enrolled,
            certificates: Default::default(),
            tickets,
            revision: 0,
        }));
        self.cx.router.nearest = Some(Box::new(Nearest::new(&me)));
    }

    /// As [`Device::set_minute`], to the second. Its asks then outrank those from before a restart in the same minute.
    pub fn set_calendar(&mut self, seconds: u64) {
        self.set_minute(u32::try_from(seconds / 60).unwrap_or(u32::MAX));
        if let Some(transport) = &mut self.cx.transport {
            transport.calendar = (Duration::from_secs(seconds), self.cx.clock.now());
        }
    }

    /// Whether it uses `mesh`.
    pub fn uses_mesh(&self) -> bool {
        self.cx.router.nearest.is_some()
    }

    pub(crate) fn choose_transport(&mut self) -> io::Result<()> {
        match SETTING.as_deref() {
            Some(name) if name == "mesh" => self.use_mesh(),
            Some(name) if name != "routes" => {
                return Err(io::Error::other(format!("{TRANSPORT_VARIABLE} must be routes or mesh, and is {name:?}")));
            }
            _ => {}
        }
        Ok(())
    }

    /// Calls the mesh, with this device as its host.
    fn with_mesh<T>(&mut self, call: impl FnOnce(&mut Mesh, Now, &mut Host<D>) -> T) -> Option<T> {
        let mut transport = self.cx.transport.take()?;
        let now = transport.now(&self.cx.clock);
        let result = call(
            &mut transport.mesh,
            now,
            &mut Host { device: self, enrolled: &mut transport.enrolled, certificates: &mut transport.certificates },
        );
        self.cx.transport = Some(transport);
        Some(result)
    }

    pub(crate) fn hear_frame(&mut self, peer: Peer, frame: Frame) -> Result<(), Offence> {
        let before = self.owners_part();
        let heard = self.with_mesh(|mesh, now, host| (mesh.receive(now, host, LinkId(peer.0), frame), mesh.answers()));
        let Some((outcome, heard)) = heard else { return Ok(()) };
        self.sleep.has_news |= !heard.is_empty() || self.owners_part() != before || self.has_unheeded_ledger_key();
        for heard in heard {
            match heard {
                Heard::Answer { kind, answer, .. } => self.hear_answer(peer, kind, &answer),
                Heard::Renewal(renewal) => {
                    if let Some((renewal, wallet)) = wire::unwrap_renewal(&renewal).zip(self.role.asking_wallet()) {
                        wallet.hear_renewal(&self.cx.clock, &renewal);
                    }
                }
                // The wallet counts silence itself, since the time that it was paused must not count.
                Heard::Silence { .. } => {}
            }
        }
        Ok(outcome?)
    }

    /// What a frame can change for the owner, besides bringing her an answer.
    fn owners_part(&self) -> Option<impl PartialEq + use<D>> {
        let mesh = &self.cx.transport.as_ref()?.mesh;
        Some((mesh.revision(), [Kind::Watch, Kind::Head].map(|kind| mesh.stands(kind)), self.cx.lost_chain_errands()))
    }

    /// Takes a good answer to one of this device's own questions.
    fn hear_answer(&mut self, peer: Peer, kind: Kind, answer: &kestrel_mesh::Answer) {
        let Some(report) = wire::report_of(self.role.network(), answer) else { return };
        match (kind, &mut self.role) {
            (Kind::Head | Kind::LostChain, _) => return self.hear_head_answer(peer, &report),
            (Kind::Starved, AnyRole::Full(full)) => return full.hear_flooded_report(&self.cx, &report),
            _ => {}
        }
        let destination = report.destination(self.role.network(), self.ledger_minute());
        if let Some(account) = &mut self.account {
            _ = account.owner.look_for_signature(&*self.role.view(), &report.evidence);
        }
        let Some(wallet) = self.role.asking_wallet() else { return };
        wallet.overhear_report(&self.cx.clock, &report);
        let (signed, answer) = (report.signed.clone(), Answer { report: Box::new(report), destination });
        let received = wallet.hear_answer(&self.cx.clock, self.cx.address_of(peer), answer);
        self.take_received(received);
        self.route_settled_blocks(&signed);
    }

    /// Begins a flush. The mesh learns what this device can do, and the device what is in reach and what it is asked.
    pub(crate) fn review_mesh(&mut self) {
        let ability = self.role.ability(&self.cx);
        let role = self.mesh_role(ability);
        let reach = self.with_mesh(|mesh, now, host| {
            mesh.set_role(now, role);
            mesh.set_last_resort(ability.is_last_resort);
            mesh.review(now, host);
            mesh.reach()
        });
        let cx = &mut self.cx;
        let (Some(reach), Some(transport), Some(nearest)) = (reach, &mut cx.transport, &mut cx.router.nearest) else {
            return;
        };
        let checkpoint = reach.heartbeat.as_ref().and_then(host::checkpoint_of);
        let heartbeats =
            Heartbeats { checkpoint, are_steady: reach.is_ledger_proved, are_coming: reach.has_heartbeats };
        nearest.set_gateway(role == Role::Gateway);
        nearest.follow(&cx.clock, &mut transport.mesh, ability.destination, heartbeats);
        if transport.revision != transport.mesh.revision() {
            transport.revision = transport.mesh.revision();
            for (peer, route) in Vec::from_iter(cx.router.routed_neighbours().map(|(peer, it)| (peer, it.destination)))
            {
                cx.note_claim(peer, route);
            }
        }
        if self.role.asking_wallet().is_none() {
            for kind in [Kind::Watch, Kind::Page, Kind::Check, Kind::Payee] {
                self.cx.withdraw(kind);
            }
        }
        self.take_requests();
    }

    fn mesh_role(&mut self, ability: kestrel_light::Ability) -> Role {
        // Such a ledger puts off head queries, perhaps for days. An owner who heard its heartbeats would wait for its answer.
        let is_silent = self.has_gone_back_in_time();
        let AnyRole::Full(full) = &mut self.role else { return Role::Relay };
        let is_fresh_enough = full.review_shortcut(&mut self.cx).destination.is_some();
        if ability.destination == Some(Destination::Ledger) || full.is_starting_ledger(&self.cx) {
            return if is_silent { Role::Node(Tier::Ledger) } else { Role::Ledger };
        }
        // A node that lags leaves its wallets to a better one, but only if that is proved to be in reach.
        let has_better_node = self.cx.ledger_checkpoint().is_some() && self.cx.router.healed_at().is_some();
        match ability.destination {
            Some(_) if ability.uplink.is_some() => Role::Gateway,
            Some(own) if is_fresh_enough || !has_better_node => Role::Node(own.into()),
            _ => Role::Relay,
        }
    }

    /// Ends a flush.
    pub(crate) fn poll_mesh(&mut self) {
        self.give_answers();
        let polled = self.with_mesh(|mesh, now, host| (mesh.poll(now, host), mesh.has_requests()));
        let Some((output, has_requests)) = polled else { return };
        if has_requests {
            self.cx.clock.wake_after(Timer::NextSlice);
        }
        if let Some(at) = output.wake_at {
            self.cx.clock.wake_by(at);
        }
        for (link, mut frame) in output.frames {
            // Each stream keeps to one lane, so that checks and heartbeats overtake what comes in crowds.
            let [_, routine, bulk] = &mut frame.chunks;
            let rest =
                Frame { chunks: [Vec::new(), std::mem::take(routine), std::mem::take(bulk)], ..Frame::default() };
            let has_only_credit = frame == Frame { credit: frame.credit, ..Frame::default() };
            if rest.stream_bytes() > 0 && has_only_credit {
                self.cx.send(Peer(link.0), Message::Mesh(Frame { credit: frame.credit, ..rest }));
                continue;
            }
            self.cx.send(Peer(link.0), Message::Mesh(frame));
            if rest.stream_bytes() > 0 {
                self.cx.send(Peer(link.0), Message::Mesh(rest));
            }
        }
    }
}
