//! Applies a test's faults to the traffic of [`kestrel_mesh`], so that one test runs unchanged on both transports.
//!
//! A meddler matches whole queries and reports, but a frame holds pieces of byte streams. So each item is shown to it before
//! it enters a stream, as the message that has the same job. What the meddler returns is turned back into items.
//!
//! | `mesh` sends | The meddler sees |
//! |---|---|
//! | an ask | `Query` |
//! | a widened ask, or the widening of one | `FloodedQuery` |
//! | an answer | `Report`, or `FloodedReport` once its ask has been widened on that link |
//! | "held" | `Overloaded` |
//! | distances | `Distances`, and then `Route`. A false route or shortcut becomes a false distance. To drop a route does nothing. |
//! | a heartbeat, a renewal, a cancellation or a closing | the message of that name |
//!
//! An ask and its answers cross a link only once. So those that were dropped are shown again when the ask is widened.
//!
//! **Invariant.** No fault is skipped. If a meddler returns what has no counterpart, the test fails and says so.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use kestrel_device::Message;
use kestrel_lattice::{Enrolment, Network, SecretKey, Signature};
use kestrel_light::{Destination, FloodedQuery, Heartbeat, Message as Light, Query, Route, wire};
use kestrel_mesh::wire::{Frame, Item, Label, Search, Stream};
use kestrel_mesh::{Answer, Ask, Distances, Tier};
use kestrel_sync::Peer;

use super::Meddler;

/// One direction of a link.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Way {
    pub peer: Peer,
    pub from: usize,
    pub to: usize,
}

pub struct Tap {
    pub meddler: Meddler,
    /// The network of the device that is sending.
    pub network: Network,
    /// Signs the flooded queries that are shown, which nobody checks.
    stand_in: (SecretKey, Enrolment),
    ways: BTreeMap<Way, Traffic>,
    wake_ups: BTreeSet<usize>,
    /// What the meddler has made that is no item, and must still be sent.
    pub made: Vec<(Way, Message)>,
    /// What each item that has been sent was shown as, and its bytes.
    pub sent: Vec<(Way, Message, usize)>,
}

#[derive(Default)]
struct Traffic {
    asks: BTreeMap<Label, OpenAsk>,
    /// What the meddler has let through, and the stream has yet to take.
    queues: [VecDeque<(Light, Item)>; 3],
    /// The last signer that the device has named in each stream, and the last that the stream has carried.
    named: [Vec<u8>; 3],
    carried: [Vec<u8>; 3],
    /// What was dropped, since a meddler may give it back later.
    withheld: Vec<(Light, Stream, Item)>,
    distances: Option<Distances>,
}

struct OpenAsk {
    ask: Ask,
    query: Query,
    is_widened: bool,
    /// The ask itself, if the meddler has dropped it.
    withheld: Option<Item>,
}

impl Way {
    fn back(self) -> Self {
        Self { peer: self.peer, from: self.to, to: self.from }
    }
}

impl Tap {
    pub fn new(network: Network, stand_in: (SecretKey, Enrolment)) -> Self {
        let meddler: Meddler = Box::new(|_, _, message| vec![message]);
        Self {
            meddler,
            network,
            stand_in,
            ways: BTreeMap::new(),
            wake_ups: BTreeSet::new(),
            made: Vec::new(),
            sent: Vec::new(),
        }
    }

    /// Whether a device must flush, to send items that the meddler has given back.
    pub fn take_wake_up(&mut self, node: usize) -> bool {
        self.wake_ups.remove(&node)
    }

    pub fn link_down(&mut self, peer: Peer) {
        self.ways.retain(|way, _| way.peer != peer);
    }

    /// The next item that the meddler lets through.
    pub fn next_item(&mut self, way: Way, stream: Stream, next: &mut dyn FnMut() -> Option<Item>) -> Option<Item> {
        loop {
            let traffic = self.ways.entry(way).or_default();
            let Some((shown, mut item)) = traffic.queues[stream as usize].pop_front() else {
                self.show(way, stream, next()?);
                continue;
            };
            if let Item::Answer { signer, .. } = &mut item {
                let (whole, carried) = (signer.take().unwrap(), &mut traffic.carried[stream as usize]);
                if whole != *carried {
                    carried.clone_from(&whole);
                    *signer = Some(whole);
                }
            }
            self.sent.push((way, shown.into(), item.to_bytes().len()));
            return Some(item);
        }
    }

    /// What goes in place of a message. A frame's credit and streams always go, since its items have been shown.
    pub fn meddle(&mut self, way: Way, message: Message) -> Vec<Message> {
        let Message::Mesh(mut frame) = message else {
            let messages = (self.meddler)(way.from, way.to, message);
            return messages.into_iter().filter_map(|message| self.translate(way, message)).collect();
        };
        let mut others = Vec::new();
        if let Some(heartbeat) = frame.heartbeat.take() {
            let (checkpoint, signature): (u64, Signature) = postcard::from_bytes(&heartbeat.body).unwrap();
            let (minute, serial) = (heartbeat.minute.try_into().unwrap(), heartbeat.serial);
            others
                .extend(self.meddle(way, Light::Heartbeat(Heartbeat { minute, serial, checkpoint, signature }).into()));
        }
        if let Some(distances) = frame.distances.take() {
            let [claim, route] = [Light::Distances(floor_distances(&distances)), Light::Route(route_of(&distances))];
            for shown in [claim, route].map(Message::from) {
                for message in (self.meddler)(way.from, way.to, shown.clone()) {
                    if message != shown {
                        others.extend(self.translate(way, message));
                    } else if matches!(message, Message::Light(Light::Distances(_))) {
                        others.push(self.claim(way, distances));
                    }
                }
            }
        }
        let mut messages = Vec::new();
        for message in others {
            match message {
                Message::Mesh(Frame { distances: Some(distances), .. }) => frame.distances = Some(distances),
                Message::Mesh(Frame { heartbeat: Some(heartbeat), .. }) if frame.heartbeat.is_none() => {
                    frame.heartbeat = Some(heartbeat);
                }
                other => messages.push(other),
            }
        }
        if frame != Frame::default() {
            messages.insert(0, Message::Mesh(frame));
        }
        messages
    }

    /// What a message of a test's making is under `mesh`. If that is an item, it waits for its stream.
    pub fn translate(&mut self, way: Way, message: Message) -> Option<Message> {
        let Message::Light(light) = message else { return Some(message) };
        let told = self.ways.entry(way).or_default().distances.unwrap_or(Distances::NONE);
        match light {
            Light::Distances(claim) => {
                let [ledger, certified] =
                    [claim.ledger, claim.certified].map(|it| it.unwrap_or(Distances::NONE.links[0]));
                let nearest = ledger.min(certified);
                Some(self.claim(way, Distances { links: [nearest, nearest, ledger], ..told }))
            }
            Light::Route(None) => Some(self.claim(way, Distances::NONE)),
            Light::Route(Some(route)) | Light::Shortcut(Some(route)) => {
                let mut links = told.links;
                for told in &mut links[..=Tier::from(route.destination) as usize] {
                    *told = u8::try_from(route.path.len() - 1).unwrap();
                }
                Some(self.claim(way, Distances { links, end: route.path[0] }))
            }
            Light::Heartbeat(Heartbeat { minute, serial, checkpoint, signature }) => {
                let body = postcard::to_stdvec(&(checkpoint, signature)).unwrap();
                let heartbeat = Some(kestrel_mesh::Heartbeat { minute: minute.into(), serial, body });
                Some(Message::Mesh(Frame { heartbeat, ..Frame::default() }))
            }
            Light::Query { .. }
            | Light::FloodedQuery(_)
            | Light::Report(..)
            | Light::FloodedReport(..)
            | Light::Overloaded { .. }
            | Light::Renewal(..)
            | Light::Cancel(_)
            | Light::Closed(_) => {
                self.give_back(way, light);
                None
            }
            Light::BrokenLink(_) | Light::Shortcut(None) | Light::ShortReport(_) => no_counterpart(&light),
            other => Some(other.into()),
        }
    }

    fn claim(&mut self, way: Way, distances: Distances) -> Message {
        self.ways.entry(way).or_default().distances = Some(distances);
        Message::Mesh(Frame { distances: Some(distances), ..Frame::default() })
    }

    /// Queues what the meddler makes of one item.
    fn show(&mut self, way: Way, stream: Stream, mut item: Item) {
        let traffic = self.ways.entry(way).or_default();
        let mut widened = None;
        match &mut item {
            Item::Ask { label, ask, search, .. } => {
                let (ask, query) = (ask.clone(), wire::query_of(&ask.question).unwrap());
                traffic.asks.insert(*label, OpenAsk { ask, query, is_widened: search.is_some(), withheld: None });
            }
            Item::Widen(label, search) => {
                widened = Some(*label);
                item = traffic.widen(*label, *search);
            }
            Item::Answer { signer, .. } => {
                let named = &mut traffic.named[stream as usize];
                *named = signer.get_or_insert_with(|| named.clone()).clone();
            }
            _ => {}
        }
        let has_passed = self.offer(way, stream, item);
        if has_passed && let Some(label) = widened {
            let is_answer =
                |item: &Item| matches!(item, Item::Answer { label: it, is_held: false, .. } if *it == label);
            let withheld = &mut self.ways.entry(way.back()).or_default().withheld;
            for (_, stream, answer) in Vec::from_iter(withheld.extract_if(.., |(_, _, item)| is_answer(item))) {
                self.offer(way.back(), stream, answer);
                self.wake_ups.insert(way.to);
            }
        }
    }

    /// Says whether the meddler has let the item through as it is.
    fn offer(&mut self, way: Way, stream: Stream, item: Item) -> bool {
        let (shown, mut has_passed) = (self.message_for(way, &item), false);
        for message in (self.meddler)(way.from, way.to, shown.clone().into()) {
            let queue = &mut self.ways.entry(way).or_default().queues[stream as usize];
            match (message, &item) {
                (Message::Light(same), _) if same == shown => {
                    has_passed = true;
                    queue.push_back((same, item.clone()));
                }
                (Message::Light(changed), Item::Answer { label, is_last, .. }) if is_same_answer(&shown, &changed) => {
                    let item = answer_item(&self.network, *label, *is_last, &changed);
                    queue.push_back((changed, item));
                }
                (other, _) => {
                    let message = self.translate(way, other);
                    self.made.extend(message.map(|message| (way, message)));
                }
            }
        }
        if !has_passed {
            self.ways.entry(way).or_default().withhold(shown, stream, item);
        }
        has_passed
    }

    fn message_for(&mut self, way: Way, item: &Item) -> Light {
        match item {
            Item::Ask { label, links, search: None, .. } => {
                let query = Box::new(self.ways[&way].asks[label].query.clone());
                Light::Query { label: *label as u32, hops_left: u8::MAX - links, query }
            }
            Item::Ask { label, .. } | Item::Widen(label, _) => {
                Light::FloodedQuery(Box::new(self.flooded(&self.ways[&way].asks[label])))
            }
            Item::Answer { is_held: true, .. } => Light::Overloaded { millis: u16::MAX },
            Item::Answer { label, follows, signer, body, .. } => {
                let (signer, body) = (signer.clone().unwrap(), body.clone());
                let answer = Answer { is_held: false, follows: *follows, signer, body };
                let report = Box::new(wire::report_of(&self.network, &answer).unwrap());
                let open = &self.ways[&way.back()].asks[label];
                if open.is_widened {
                    Light::FloodedReport(self.flooded(open).key(), report)
                } else {
                    Light::Report(*label as u32, report)
                }
            }
            Item::Renewal(renewal) => {
                let (key, _) = wire::signer_of(&renewal.signer).unwrap();
                Light::Renewal(*key.address().0.first_chunk().unwrap(), wire::unwrap_renewal(renewal).unwrap())
            }
            Item::Cancel(label) => Light::Cancel(*label as u32),
            Item::Closed(label) => Light::Closed(*label as u32),
        }
    }

    fn flooded(&self, open: &OpenAsk) -> FloodedQuery {
        let (key, enrolment) = &self.stand_in;
        FloodedQuery::sign(&self.network, key, enrolment.clone(), open.ask.serial, super::MINUTE, open.query.clone())
    }

    /// Queues a message that the meddler has kept back, or a report that it has made or replays.
    fn give_back(&mut self, way: Way, message: Light) {
        let withheld = &mut self.ways.entry(way).or_default().withheld;
        let (stream, item) = if let Some(index) = withheld.iter().position(|(shown, ..)| *shown == message) {
            let (_, stream, item) = withheld.remove(index);
            (stream, item)
        } else {
            let mut asks = self.ways.entry(way.back()).or_default().asks.iter().rev();
            let found = match &message {
                Light::Report(label, _) => asks.find(|(asked, _)| **asked as u32 == *label),
                Light::FloodedReport(key, _) => asks.find(|(_, open)| open.query.question.asker == key.asker),
                _ => None,
            };
            let Some((label, open)) = found else { no_counterpart(&message) };
            (open.ask.question.kind.stream(), answer_item(&self.network, *label, false, &message))
        };
        let traffic = self.ways.entry(way).or_default();
        if let Item::Ask { label, .. } = &item
            && traffic.asks.get_mut(label).unwrap().withheld.take().is_none()
        {
            // It has crossed since, widened.
            return;
        }
        traffic.queues[stream as usize].push_back((message, item));
        self.wake_ups.insert(way.from);
    }
}

impl Traffic {
    /// The widening of an ask, or the whole ask if the other end has not had it.
    fn widen(&mut self, label: Label, wider: Search) -> Item {
        let open = self.asks.get_mut(&label).unwrap();
        open.is_widened = true;
        match open.withheld.take() {
            Some(Item::Ask { links, idle_seconds, ask, .. }) => {
                Item::Ask { label, links, idle_seconds, ask, search: Some(wider) }
            }
            _ => Item::Widen(label, wider),
        }
    }

    fn withhold(&mut self, shown: Light, stream: Stream, item: Item) {
        if let Item::Ask { label, .. } = item {
            self.asks.get_mut(&label).unwrap().withheld = Some(item.clone());
        }
        self.withheld.push((shown, stream, item));
    }
}

fn is_same_answer(shown: &Light, changed: &Light) -> bool {
    match (shown, changed) {
        (Light::Report(ours, _), Light::Report(theirs, _)) => ours == theirs,
        (Light::FloodedReport(ours, _), Light::FloodedReport(theirs, _)) => ours == theirs,
        _ => false,
    }
}

fn answer_item(network: &Network, label: Label, is_last: bool, message: &Light) -> Item {
    let (Light::Report(_, report) | Light::FloodedReport(_, report)) = message else { no_counterpart(message) };
    let Answer { is_held, follows, signer, body } = wire::answer_of(network, report);
    Item::Answer { label, is_last, is_held, follows, signer: Some(signer), body }
}

fn links_to(distances: &Distances, tier: Tier) -> Option<u8> {
    let links = distances.links[tier as usize];
    if links < Distances::NONE.links[0] { Some(links) } else { None }
}

fn floor_distances(distances: &Distances) -> kestrel_light::Distances {
    kestrel_light::Distances {
        ledger: links_to(distances, Tier::Ledger),
        certified: links_to(distances, Tier::Certified),
    }
}

/// A route of the right length to the best node. Only its end is known.
fn route_of(distances: &Distances) -> Option<Route> {
    let best_first = [Tier::Ledger, Tier::Certified, Tier::Full];
    let (tier, links) = best_first.into_iter().find_map(|tier| Some((tier, links_to(distances, tier)?)))?;
    Some(Route { destination: Destination::from(tier), path: vec![distances.end; usize::from(links) + 1] })
}

fn no_counterpart(message: &Light) -> ! {
    let name: String = format!("{message:?}").chars().take_while(char::is_ascii_alphabetic).collect();
    panic!("this test makes up a {name}, which has no counterpart under `mesh`: port it")
}
