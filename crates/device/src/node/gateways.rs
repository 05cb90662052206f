//! What the ledger and its gateways tell each other, so that a ledger whose disk has gone back in time finds that out.
//!
//! A listening ledger asks each gateway for the highest number that it holds under the ledger's signature. An old disk
//! also has an old list of gateways, so each gateway keeps a copy of that list, and gives it back with its first answer.
//!
//! A ledger that has lost its database may not have been given the roster of the notaries that served it. So each gateway
//! keeps that too, and shows it first on every link. The ledger replaces it only once it has accounted for that roster.
//!
//! A gateway that is a light wallet holds no checkpoint, but relays them on circuits. So the ledger has it record each number first.

mod second_process;
mod signatures;

use std::collections::BTreeMap;
use std::time::Duration;

use kestrel_lattice::Address;
use kestrel_store::{Disk, Stored, ValueFile};
use kestrel_sync::{Peer, Timer, session};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::message::gateway::{EncodedRoster, GatewayList, GatewayMessage, MOST_GATEWAYS};
use crate::node::any_role::AnyRole;
use crate::node::full::Full;
use crate::node::rivals::SentRivals;
use crate::{Context, Halt, Node};

/// The file in which a gateway keeps its copy of the ledger's list.
pub const GATEWAYS_FILE: &str = "gateways.log";
/// The file in which it records the last checkpoint that the ledger may have sent through it on a circuit.
const RELAYED_FILE: &str = "relayed-checkpoint.log";
/// The file in which it keeps the roster of the ledger's notaries.
const ROSTER_FILE: &str = "roster.log";

/// What a gateway has told a listening ledger.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct GatewayAnswer {
    /// The highest number of a checkpoint or state root that it holds, whether or not that counts there, or has relayed.
    pub highest: u64,
    /// Its copy of the ledger's list.
    pub list: GatewayList,
    /// Whether it has shown a node's certificate from the agency.
    pub is_certified: bool,
    /// Whether its folder is as old as the network, or has caught up from one that is.
    pub is_caught_up: bool,
}

/// The state of that exchange on one link.
#[derive(Default)]
pub(crate) struct GatewayLink {
    /// At the ledger: the entries that it has sent, when it last asked, and the answer.
    told: GatewayList,
    told_roster: Option<u64>,
    asked_at: Option<Duration>,
    answer: Option<GatewayAnswer>,
    /// The highest number that the gateway has recorded, and when it was last asked to record a higher one.
    pub recorded: u64,
    record_asked_at: Option<Duration>,
    pub rivals: SentRivals,
    /// How many more signatures the gateway may send.
    pub signatures_asked: usize,
    told_unanchored: Option<second_process::Told>,
    has_asked_for_unanchored: bool,
    /// At a gateway: the entries that came while its disk was full, and an open question's `with_list`.
    unsaved: GatewayList,
    unsaved_roster: Option<EncodedRoster>,
    question: Option<bool>,
    /// At both ends: the last [`GatewayMessage::Halt`].
    pub halt: Option<Halt>,
    /// At both ends: whether the gateway has sent [`GatewayMessage::KeptRoster`].
    has_shown_roster: bool,
    /// See [`crate::node::uplink::defer_statuses`].
    pub deferred_status: Option<session::Status>,
    pub was_calm: bool,
}

/// The gateways whose links have ended before the settlement has listed them. That looks only once an interval, and a
/// shorter link is enough to fetch checkpoints.
#[derive(Default)]
pub(crate) struct DepartedGateways(pub BTreeMap<Address, Option<GatewayAnswer>>);

impl DepartedGateways {
    pub fn add(&mut self, gateway: Address, answer: Option<GatewayAnswer>) {
        let known = self.0.entry(gateway).or_default();
        *known = answer.or(known.take());
    }

    pub fn forget_listed(&mut self, list: &GatewayList) {
        self.0.retain(|gateway, _| list.get(gateway).is_none_or(|version| is_given_up(*version)));
    }
}

impl<D: Disk> Node<D> {
    /// Call this before a link is forgotten.
    pub(crate) fn note_departing_gateway(&mut self, cx: &Context<D>, peer: Peer) {
        if let Some((gateway, answer)) = self.gateway_at(cx, peer)
            && let Some(full) = self.full_mut()
        {
            full.add_departed_gateway(gateway, answer);
        }
    }

    pub(crate) fn gateway_at(&self, cx: &Context<D>, peer: Peer) -> Option<(Address, Option<GatewayAnswer>)> {
        let neighbour = cx.neighbours.get(&peer)?;
        let has_tip = self.full().is_some_and(|full| full.gossip.tip(peer).is_some());
        let is_node = neighbour.is_light || neighbour.gateway.answer.is_some() || has_tip;
        if !is_node || peer.is_circuit() || neighbour.address == cx.identity.address() {
            return None;
        }
        Some((neighbour.address, neighbour.gateway.answer.clone()))
    }

    pub(crate) fn hear_gateway_message(&mut self, cx: &mut Context<D>, peer: Peer, message: GatewayMessage) {
        let is_listening = self.settlement().is_some_and(|report| report.is_listening);
        let is_full = cx.storage_full;
        let neighbour = cx.neighbour(peer);
        let (is_from_ledger, address) = (neighbour.key == *self.role.network().ledger(), neighbour.address);
        let link = &mut neighbour.gateway;
        match message {
            GatewayMessage::List(entries) if is_from_ledger && is_full => merge(&mut link.unsaved, entries),
            GatewayMessage::List(entries) if is_from_ledger => _ = self.update_list(cx, entries.into_iter().collect()),
            GatewayMessage::Roster(roster) if is_from_ledger => link.unsaved_roster = Some(roster),
            GatewayMessage::Ask { with_list } if is_from_ledger => link.question = link.question.max(Some(with_list)),
            GatewayMessage::Record(number) if is_from_ledger => self.record_relayed(cx, peer, number),
            GatewayMessage::Halt(halt) if is_from_ledger => link.halt = halt,
            GatewayMessage::Recorded(number) if number > link.recorded => {
                (link.recorded, link.record_asked_at) = (number, None);
            }
            GatewayMessage::Held { highest, list, certificate, is_caught_up } if is_listening => {
                let answer = link.answer.get_or_insert_default();
                answer.highest = answer.highest.max(highest);
                merge(&mut answer.list, list);
                answer.is_caught_up |= is_caught_up;
                answer.is_certified |= certificate.is_some_and(|it| it.is_signed_for(self.role.network(), &address));
            }
            GatewayMessage::KeptRoster(roster) if !link.has_shown_roster && !peer.is_circuit() => {
                link.has_shown_roster = true;
                if let (Some(full), Some(roster)) = (self.full_mut(), roster) {
                    full.add_kept_roster(roster);
                }
            }
            GatewayMessage::WantUnanchored if self.settlement().is_some() => self.hear_want_unanchored(cx, peer),
            GatewayMessage::Unanchored(chains) if !self.role.has_owner() => _ = self.role.admit(cx, peer, chains),
            GatewayMessage::Unanchored(chains) if is_from_ledger => self.pass_on_unanchored(cx, peer, &chains),
            GatewayMessage::WantSignature(id) if is_from_ledger => self.send_signature(cx, peer, id),

            GatewayMessage::Rival(chain) if !self.role.has_owner() => _ = self.role.admit(cx, peer, chain),
            _ => {}
        }
    }

    pub(crate) fn poll_gateways(&mut self, cx: &mut Context<D>) {
        if self.settlement().is_some() {
            self.poll_as_ledger(cx);
            self.ask_gateways_for_signatures(cx);
            self.poll_unanchored(cx);
        } else {
            self.poll_as_gateway(cx);
            self.ask_for_unanchored(cx);
        }
    }

    /// On the ledger, asks a gateway to record the last checkpoint, for which a message on a circuit through it waits.
    pub(crate) fn ask_to_record(&self, cx: &mut Context<D>, peer: Peer) {
        let number = self.lattice().last_checkpoint().0;
        let Some(link) = cx.neighbours.get_mut(&peer).or(cx.closed_links.get_mut(&peer)).map(|it| &mut it.gateway)
        else {
            return;
        };
        if link.record_asked_at.is_none_or(|at| cx.clock.expired(Timer::AskGateways, at)) {
            link.record_asked_at = Some(cx.clock.now());
            cx.clock.wake_after(Timer::AskGateways);
            cx.send(peer, GatewayMessage::Record(number));
        }
    }

    fn poll_as_ledger(&self, cx: &mut Context<D>) {
        let AnyRole::Full(full) = &self.role else { return };
        let Some(report) = full.settlement() else { return };
        let (halt, mut due) = (self.halt(cx), Vec::new());
        let roster = full.roster_for_gateways();
        for (&peer, neighbour) in cx.neighbours.iter_mut().filter(|(peer, _)| !peer.is_circuit()) {
            let link = &mut neighbour.gateway;
            // A gateway's list shows that it has met a ledger that knew the past.
            if link.told != report.gateways && !report.may_be_restored {
                let news = news(&link.told, &report.gateways);
                due.extend(news.chunks(MOST_GATEWAYS).map(|part| (peer, GatewayMessage::List(part.to_vec()))));
                link.told.clone_from(&report.gateways);
            }
            if let Some(roster) = roster
                && link.has_shown_roster
                && link.told_roster != Some(roster.serial)
            {
                link.told_roster = Some(roster.serial);
                due.push((peer, GatewayMessage::Roster(roster.clone())));
            }
            if link.halt != halt {
                link.halt = halt;
                due.push((peer, GatewayMessage::Halt(halt)));
            }
            if !report.is_listening {
                (link.asked_at, link.answer) = (None, None);
            } else if link.asked_at.is_none_or(|at| cx.clock.expired(Timer::AskGateways, at)) {
                due.push((peer, GatewayMessage::Ask { with_list: link.answer.is_none() }));
                link.asked_at = Some(cx.clock.now());
                cx.clock.wake_after(Timer::AskGateways);
            }
        }
        cx.send_all(due);
    }

    fn poll_as_gateway(&self, cx: &mut Context<D>) {
        // The rest of a bundle may have later checkpoints.
        let may_answer = !self.is_admitting();
        let mut unsaved = GatewayList::new();
        let (mut new_links, mut questions, mut rosters) = (Vec::new(), Vec::new(), Vec::new());
        for (&peer, neighbour) in &mut cx.neighbours {
            let link = &mut neighbour.gateway;
            if !link.has_shown_roster && !peer.is_circuit() && neighbour.key == *self.role.network().ledger() {
                link.has_shown_roster = true;
                new_links.push(peer);
            }
            if !cx.storage_full {
                merge(&mut unsaved, std::mem::take(&mut link.unsaved));
                rosters.extend(link.unsaved_roster.take());
            }
            if may_answer && let Some(with_list) = link.question.take() {
                questions.push((peer, with_list));
            }
        }
        for peer in new_links {
            let kept = self.read_for_ledger(cx, ROSTER_FILE).readable();
            cx.send(peer, GatewayMessage::KeptRoster(kept));
        }
        for roster in rosters {
            self.keep_roster(cx, &roster);
        }
        if unsaved.is_empty() && questions.is_empty() {
            return;
        }
        let has_use_for_list = !unsaved.is_empty() || questions.iter().any(|(_, with_list)| *with_list);
        let list = if has_use_for_list { self.update_list(cx, unsaved) } else { GatewayList::new() };
        if questions.is_empty() || self.has_lost_evidence(cx) {
            return;
        }
        let highest = self.highest_held().max(self.highest_relayed(cx));
        for (peer, with_list) in questions {
            let list = if with_list { list.clone().into_iter().collect() } else { Vec::new() };
            let certificate = if with_list { self.full().and_then(Full::certificate) } else { None };
            cx.send(peer, GatewayMessage::Held { highest, list, certificate, is_caught_up: self.role.is_caught_up() });
        }
    }

    pub(crate) fn highest_held(&self) -> u64 {
        let root = self.state_root().map_or(0, |root| root.number);
        let Some(lattice) = self.lattice_if_full() else { return root };
        let pending = lattice.pending_checkpoints().next_back().map_or(0, |(number, _)| number);
        root.max(pending).max(lattice.last_checkpoint().0)
    }

    /// An answer would say that it has no roster, or has relayed no later checkpoint. So the ledger waits for this gateway
    /// as for one that is cut off, until it has sent the roster or a number again, or its operator overrules.
    fn has_lost_evidence(&self, cx: &mut Context<D>) -> bool {
        self.read_for_ledger::<u64>(cx, RELAYED_FILE).is_damaged()
            || self.read_for_ledger::<EncodedRoster>(cx, ROSTER_FILE).is_damaged()
    }

    fn highest_relayed(&self, cx: &mut Context<D>) -> u64 {
        self.read_for_ledger(cx, RELAYED_FILE).readable().unwrap_or(0)
    }

    /// If the disk is full it says nothing, and the ledger asks again.
    fn record_relayed(&self, cx: &mut Context<D>, peer: Peer, number: u64) {
        if number <= self.highest_relayed(cx) || self.save_for_ledger(cx, RELAYED_FILE, &number) {
            cx.send(peer, GatewayMessage::Recorded(number));
        }
    }

    /// A ledger on an old disk may give an earlier roster than the one that is kept.
    fn keep_roster(&self, cx: &mut Context<D>, roster: &EncodedRoster) {
        let kept = self.read_for_ledger::<EncodedRoster>(cx, ROSTER_FILE).readable();
        if kept.is_none_or(|kept| kept.serial < roster.serial) && !self.save_for_ledger(cx, ROSTER_FILE, roster) {
            tracing::error!("cannot save the roster of the ledger's notaries");
        }
    }

    /// What a file holds for the present ledger key.
    fn read_for_ledger<T: DeserializeOwned>(&self, cx: &mut Context<D>, file: &str) -> Stored<T> {
        let ledger = self.role.network().ledger().address();
        match ValueFile::<(Address, T)>::named(file).read(&mut cx.disk) {
            Stored::Value((key, _)) if key != ledger => Stored::Absent,
            stored => stored.map(|(_, value)| value),
        }
    }

    /// Replaces that, and says whether the new value is durable.
    fn save_for_ledger(&self, cx: &mut Context<D>, file: &str, value: &impl Serialize) -> bool {
        let written = ValueFile::named(file).write(&mut cx.disk, &(self.role.network().ledger().address(), value));
        cx.note_written(written)
    }

    /// Adds entries to this gateway's copy of the list, durably, and returns the whole. A new ledger key starts a new list.
    /// The ledger sends all of its list on each link, which repairs a damaged copy.
    fn update_list(&self, cx: &mut Context<D>, entries: GatewayList) -> GatewayList {
        let saved: GatewayList = self.read_for_ledger(cx, GATEWAYS_FILE).readable().unwrap_or_default();
        let mut list = saved.clone();
        merge(&mut list, entries);
        if list != saved && !self.save_for_ledger(cx, GATEWAYS_FILE, &list) {
            tracing::error!("cannot save the list of the ledger's gateways");
        }
        list
    }
}

fn is_given_up(version: u32) -> bool {
    version % 2 == 1
}

/// What to send a gateway that was `told` an earlier list. A liar's inventions may have filled its copy, so those that
/// are given up go first, and then all that there may have been no room for.
fn news(told: &GatewayList, list: &GatewayList) -> Vec<(Address, u32)> {
    let is_new = |(address, version): &(Address, u32)| told.get(address) != Some(version);
    let (mut news, awaited): (Vec<_>, Vec<_>) =
        list.clone().into_iter().partition(|(_, version)| is_given_up(*version));
    news.retain(is_new);
    let makes_room = !news.is_empty();
    news.extend(awaited.into_iter().filter(|entry| makes_room || is_new(entry)));
    news
}

/// A list that is full drops the gateways that have been given up.
fn merge(list: &mut GatewayList, entries: impl IntoIterator<Item = (Address, u32)>) {
    let mut added = Vec::new();
    for (address, version) in entries {
        match list.get_mut(&address) {
            Some(known) => *known = version.max(*known),
            None => added.push((address, version)),
        }
    }
    if list.len() + added.len() > MOST_GATEWAYS {
        list.retain(|_, version| !is_given_up(*version));
        added.retain(|(_, version)| !is_given_up(*version));
    }
    added.truncate(MOST_GATEWAYS.saturating_sub(list.len()));
    list.extend(added);
}
