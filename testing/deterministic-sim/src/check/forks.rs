//! An honest wallet never forks, unless nothing that she could have asked would have told her of the block that she forgot.
//!
//! An old disk is byte for byte a restart, and a witness that stays away is the same to her as one that never was. Those
//! forks are allowed, and counted. Which case a fork is follows from what the simulation knows: who held the forgotten
//! block, who was in reach and for how long, whether it was anchored, and whether her disk was old or empty.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use kestrel_lattice::{Address, BlockId, Hash};
use kestrel_light::Destination;
use kestrel_node::Message;
use kestrel_sync::Peer;

use super::Oracle;
use crate::host::Host;
use crate::light::evidence_in;
use crate::world::World;
use crate::{Checked, Event};

/// A device that has been in reach for this long, and for [`EACH_LINK`] more for each link of the path, has had time to be
/// asked and to answer. A route or a circuit takes seconds to form.
const TIME_TO_ASK: Duration = Duration::from_secs(3);
const EACH_LINK: Duration = Duration::from_secs(3);
/// After a start she must hear every device within so many links that came into reach with the first to answer.
const NEAR: u32 = 4;

/// How a block is in reach. Each way has its own time, so that the longer does not excuse the shorter.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Reach {
    Asked,
    /// Its witness must tell the ledger, which she can ask.
    Witnessed,
}
const SAME_MOMENT: Duration = Duration::from_secs(1);

/// What a message tells its reader of her own chain.
#[derive(Clone, Copy, Default)]
pub struct Knowledge {
    answer: Option<Answer>,
    /// The sender's [`Contacts::ledger_news`].
    ledger_news: Option<Duration>,
}

/// Each has the last block of hers that its author could prove.
#[derive(Clone, Copy)]
pub(super) enum Answer {
    /// A neighbour's, when she asked it.
    HeadReply(Option<BlockId>),
    /// A certified node's, to the query with this digest.
    Reported(Hash, Option<BlockId>),
}

/// What one run of a wallet could have learned of its owner's chain.
#[derive(Default)]
pub struct Contacts {
    /// Since the last flush: who has asked about their own chain, and the last block of it that this host could then prove.
    pub asked: BTreeMap<Peer, Option<BlockId>>,
    /// When a neighbour or a certified node first answered for her chain.
    pub first_answer_at: Option<Duration>,
    /// The links on which a neighbour has.
    answered: BTreeSet<Peer>,
    has_signed: bool,
    /// The blocks that those answers have named.
    named: BTreeSet<BlockId>,
    /// For each block of hers that she lacks, since when she could have asked for it, and over how many links at most.
    in_reach: BTreeMap<(BlockId, Reach), (Duration, u32)>,
    /// The latest time from which a chain of messages leads here from a ledger.
    ledger_news: Option<Duration>,
    /// The blocks for which it has signed a receipt as a full node with a route to the ledger.
    witnessed: BTreeSet<BlockId>,
}

/// What a host's owner has to go by, across restarts.
#[derive(Default)]
pub struct Memory {
    /// Set from when her disk is wiped until she overrules, or is given an old disk.
    wiped: Option<Wiped>,
    /// The blocks that neighbours have proved to her since she last lost a disk or overruled.
    proved: BTreeSet<BlockId>,
    /// Every block of hers that a message has ever shown or named to her.
    shown: BTreeSet<BlockId>,
    /// The block that she has last chosen not to wait for. An answer that names it again tells her nothing.
    abandoned: Option<BlockId>,
}

struct Wiped {
    at: Duration,
    /// Her blocks that were anchored then, and that the ledger's database has had ever since.
    anchored: BTreeSet<BlockId>,
    has_heard_from_ledger: bool,
}

impl Oracle {
    pub(super) fn blocks_of(&self, account: Address) -> impl DoubleEndedIterator<Item = BlockId> {
        let first = BlockId { account, seq: 0, hash: Hash::default() };
        self.blocks.range(first..=BlockId { account, seq: u32::MAX, hash: Hash::MAX }).map(|(id, _)| *id)
    }

    /// Whether `id` is `head`, or comes before it in its chain.
    pub(super) fn leads_to(&self, id: &BlockId, head: &BlockId) -> bool {
        self.chain(head).any(|(block, _)| block == id)
    }
}

/// What is said on the links.
impl World {
    /// If these bytes are a wallet's question about its own chain, notes what this host can prove. Notes a report under
    /// the host's own key too, and any block of its owner's that they show.
    pub fn note_arrival(&mut self, host: usize, peer: Peer, bytes: &[u8]) {
        let Some(message) = Message::decode(bytes) else { return };
        self.note_shown(host, &message);
        self.note_heard(host, peer, &message);
        match message {
            Message::Owner(kestrel_wallet::Message::HeadRequest(_)) => {
                let known = self.peer_address(host, peer).and_then(|owner| self.provable_head(host, owner));
                self.hosts[host].process().observed.contacts.asked.entry(peer).or_insert(known);
            }
            Message::Light(kestrel_light::Message::Route(route)) => self.note_route_claim(host, peer, route),
            Message::Light(kestrel_light::Message::Report(_, it) | kestrel_light::Message::FloodedReport(_, it))
                if it.signed.key == self.hosts[host].key =>
            {
                self.hosts[host].process().observed.own_reports_heard.push(*it);
            }
            _ => {}
        }
    }

    fn note_shown(&mut self, host: usize, message: &Message) {
        let mut shown = Vec::new();
        if let Some(evidence) = evidence_in(message) {
            let own = evidence.runs.iter().filter(|run| run.account == self.hosts[host].address);
            shown.extend(own.filter_map(|run| run.last_id(&self.fixture.network).ok()));
        }
        match message {
            Message::Owner(kestrel_wallet::Message::HeadReply(reply)) => shown.extend(reply.head),
            Message::Light(
                kestrel_light::Message::Report(_, report) | kestrel_light::Message::FloodedReport(_, report),
            ) => shown.extend(report.signed.confirmation.head),
            _ => {}
        }
        shown.retain(|id| id.account == self.hosts[host].address);
        self.hosts[host].memory.shown.extend(shown);
    }

    /// If this message answers such a question: what its sender knew when it was asked. A host that had not caught up
    /// then answers again once it has, with what it knows by now.
    pub fn knowledge_in(&mut self, message: &Message, from: usize, peer: Peer) -> Knowledge {
        let answer = match message {
            Message::Owner(kestrel_wallet::Message::HeadReply(_)) => {
                let owner = self.peer_address(from, peer);
                let asked = self.hosts[from].process().observed.contacts.asked.get(&peer).copied();
                Some(Answer::HeadReply(asked.unwrap_or_else(|| self.provable_head(from, owner?))))
            }
            Message::Light(
                kestrel_light::Message::Report(_, report) | kestrel_light::Message::FloodedReport(_, report),
            ) => self.oracle.confirmations.answer_in(report),
            _ => None,
        };
        if let Message::Owner(kestrel_wallet::Message::Receipt(receipt)) = message
            && self.has_route_to_ledger(from)
        {
            self.hosts[from].process().observed.contacts.witnessed.insert(receipt.id);
        }
        let heard = self.hosts[from].process().observed.contacts.ledger_news;
        Knowledge { answer, ledger_news: if self.speaks_for_ledger(from) { Some(self.now) } else { heard } }
    }

    fn has_route_to_ledger(&self, host: usize) -> bool {
        let Some(process) = &self.hosts[host].process else { return false };
        process.device.route().is_some_and(|route| route.destination == Destination::Ledger)
    }

    /// A ledger does, and so does a gateway whose link to one is up.
    fn speaks_for_ledger(&self, host: usize) -> bool {
        let links = &self.hosts[host].process.as_ref().expect("it is running").links;
        let is_uplink = |edge: &usize| self.edges[*edge].ends.iter().any(|end| self.is_ledger(*end));
        self.is_ledger(host) || host < self.plan.gateways && links.values().flatten().any(is_uplink)
    }

    /// A host's device is about to be given a message.
    pub fn hear(&mut self, host: usize, peer: Peer, knowledge: Knowledge) {
        if let Some(wiped) = &mut self.hosts[host].memory.wiped {
            wiped.has_heard_from_ledger |= knowledge.ledger_news >= Some(wiped.at);
        }
        let abandoned = self.hosts[host].memory.abandoned;
        let observed = &mut self.hosts[host].process.as_mut().expect("it is running").observed;
        observed.contacts.ledger_news = observed.contacts.ledger_news.max(knowledge.ledger_news);
        let head = match knowledge.answer {
            Some(Answer::HeadReply(head)) => {
                observed.contacts.answered.insert(peer);
                head
            }
            Some(Answer::Reported(query, head)) if observed.light.queries.contains(&query) => {
                let height = head.map_or(1, |head| head.seq + 1);
                observed.light.least_reported = Some(height.min(observed.light.least_reported.unwrap_or(u32::MAX)));
                head
            }
            Some(Answer::Reported(..)) | None => return,
        };
        observed.contacts.first_answer_at.get_or_insert(self.now);
        observed.contacts.named.extend(head.filter(|head| Some(*head) != abandoned));
    }

    /// The last block of an account that an honest host can prove, unless it has two as late as each other.
    fn provable_head(&self, host: usize, owner: Address) -> Option<BlockId> {
        if host >= self.plan.honest() {
            return None;
        }
        let mut provable = self.oracle.blocks_of(owner).rev().filter(|id| self.can_prove(host, id));
        let head = provable.next()?;
        if provable.next().is_some_and(|rival| rival.seq == head.seq) { None } else { Some(head) }
    }
}

/// What happens to disks, and who is in reach.
impl World {
    /// A fault has taken these blocks from a host's disk, and perhaps more. If that disk had been wiped, its wallet must
    /// still wait for the ledger, and hold every anchored block but those that it had got back and has now lost again.
    pub fn note_damaged_disk(&mut self, host: usize, lost: &BTreeSet<Hash>) {
        let memory = &mut self.hosts[host].memory;
        memory.proved.clear();
        if let Some(wiped) = memory.wiped.as_mut().filter(|wiped| wiped.has_heard_from_ledger) {
            wiped.anchored.retain(|id| !lost.contains(&id.hash));
        }
    }

    /// A host has been given an old disk, on which nothing shows that a later one was wiped.
    pub fn note_old_disk(&mut self, host: usize) {
        self.hosts[host].memory.wiped = None;
        self.hosts[host].memory.abandoned = None;
    }

    /// An owner has taken on herself the risk that her wallet was waiting to rule out. `later` is the block that it lacked.
    pub fn note_overruled(&mut self, host: usize, was_awaiting_ledger: bool, later: Option<BlockId>) {
        let Host { memory, process, guard, .. } = &mut self.hosts[host];
        if was_awaiting_ledger {
            memory.wiped = None;
        } else {
            memory.abandoned = later;
            if later.is_some() {
                guard.signed.clear();
            }
            memory.proved.clear();
            process.as_mut().expect("it is running").observed.contacts.named.clear();
        }
    }

    /// A host's disk is empty, so its wallet can tell that it has lost its owner's chain.
    pub fn note_empty_disk(&mut self, host: usize) {
        let own = self.oracle.blocks_of(self.hosts[host].address);
        let anchored = own.filter(|id| self.oracle.is_anchored(id)).collect();
        self.hosts[host].memory.wiped = Some(Wiped { at: self.now, anchored, has_heard_from_ledger: false });
        self.hosts[host].memory.abandoned = None;
    }

    /// Runs after each flush. What the answers have proved is then on the disk, unless that is full.
    pub fn note_flushed(&mut self, host: usize) {
        let Host { process: Some(process), memory, .. } = &mut self.hosts[host] else { return };
        process.observed.contacts.asked.clear();
        if !process.device.is_storage_full() {
            memory.proved.extend(&process.observed.contacts.named);
        }
    }

    /// Notes, ten times a second, which of the blocks that each wallet lacks she could ask for.
    pub fn watch_reach(&mut self) -> Checked {
        let stored = self.replicas.all().iter().map(|replica| replica.tips.len() as u64).max().unwrap_or(0);
        for host in 0..self.plan.wallets {
            if let Some(wiped) = &mut self.hosts[host].memory.wiped {
                wiped.anchored.retain(|id| self.oracle.anchors.get(id).is_some_and(|number| *number <= stored));
            }
            if self.hosts[host].process.is_none() {
                continue;
            }
            let (now, in_reach) = (self.now, self.forgotten_in_reach(host));
            let contacts = &mut self.hosts[host].process().observed.contacts;
            // A witness's time goes on when the block can be asked for too.
            contacts
                .in_reach
                .retain(|key, _| in_reach.contains_key(key) || in_reach.contains_key(&(key.0, Reach::Asked)));
            for (id, links) in in_reach {
                let (_, most) = contacts.in_reach.entry(id).or_insert((now, links));
                *most = links.max(*most);
            }
        }
        self.after(Duration::from_millis(100), Self::watch_reach);
        Ok(())
    }

    /// The blocks of its owner's that a running host has lost and not got back, but for those that can no longer win.
    pub fn forgotten_own_blocks(&self, host: usize) -> Vec<BlockId> {
        let Host { address, forgotten, process, .. } = &self.hosts[host];
        let mut lacking = Vec::from_iter(self.oracle.blocks_of(*address).filter(|id| forgotten.contains(&id.hash)));
        if let Some(view) = process.as_ref().expect("it is running").device.view() {
            lacking.retain(|id| !view.holds(id) && !self.oracle.is_dead(id));
        }
        lacking
    }

    /// Whether a running host lacks blocks of its owner's, none of which any answer has named to it since its start.
    pub fn is_unaware_of_old_disk(&self, host: usize) -> bool {
        let named = &self.hosts[host].process.as_ref().expect("it is running").observed.contacts.named;
        let lacking = self.forgotten_own_blocks(host);
        let is_named = |id: &BlockId| named.iter().any(|head| self.oracle.leads_to(id, head));
        !lacking.is_empty() && !lacking.iter().any(is_named)
    }

    /// The blocks of its owner's that a host lacks and could ask for now, each with the links that the question must pass.
    ///
    /// She can ask her neighbours, the ledger, and whichever certified node her route leads to. A witness of either role
    /// must tell the ledger without waiting for a batch, so the links between those two are added.
    fn forgotten_in_reach(&self, host: usize) -> BTreeMap<(BlockId, Reach), u32> {
        let (owner, lacking) = (self.hosts[host].address, self.forgotten_own_blocks(host));
        if lacking.is_empty() {
            return BTreeMap::new();
        }

        let reached = self.reached_from(host);
        let mut asked = Vec::from_iter(reached.iter().map(|(other, links)| (*other, *links, None)));
        asked.retain(|(other, links, _)| *links == 1 || self.plan.is_trusted(*other));
        for (other, _, head) in &mut asked {
            *head = self.provable_head(*other, owner);
        }
        let links_to = |id: BlockId| {
            let knows = |head: &Option<BlockId>| head.is_some_and(|head| self.oracle.leads_to(&id, &head));
            if asked.iter().any(|(_, links, head)| *links == 1 && knows(head)) {
                return Some((Reach::Asked, 1));
            }
            let trusted = Vec::from_iter(asked.iter().filter(|(other, ..)| self.plan.is_trusted(*other)));
            let is_at_ledger = trusted.iter().any(|(other, _, head)| self.is_ledger(*other) && knows(head));
            let is_known = is_at_ledger || trusted.iter().all(|(.., head)| knows(head));
            let furthest = trusted.iter().map(|(_, links, _)| *links).max()?;
            if is_known {
                return Some((Reach::Asked, furthest));
            }
            let witnesses = reached.keys().filter_map(|other| self.links_from_witness_to_ledger(*other, &id));
            witnesses.min().map(|links| (Reach::Witnessed, furthest + links))
        };
        lacking.into_iter().filter_map(|id| links_to(id).map(|(reach, links)| ((id, reach), links))).collect()
    }

    fn links_from_witness_to_ledger(&self, host: usize, id: &BlockId) -> Option<u32> {
        let witnessed = &self.hosts[host].process.as_ref()?.observed.contacts.witnessed;
        let mut later = witnessed.range(*id..).take_while(|head| head.account == id.account);
        if !self.has_route_to_ledger(host) || !later.any(|head| self.oracle.leads_to(id, head)) {
            return None;
        }
        self.reached_from(host).into_iter().filter(|(other, _)| self.is_ledger(*other)).map(|(_, links)| links).max()
    }

    /// The honest hosts to which a path of sound links leads, and its length.
    fn reached_from(&self, from: usize) -> BTreeMap<usize, u32> {
        let sound = Vec::from_iter((0..self.edges.len()).filter(|edge| self.is_sound(*edge)));
        let (mut reached, mut queue) = (BTreeMap::new(), VecDeque::from([(from, 0)]));
        while let Some((host, links)) = queue.pop_front() {
            for [a, b] in sound.iter().map(|edge| self.edges[*edge].ends).filter(|ends| ends.contains(&host)) {
                let other = a + b - host;
                if other != from && other < self.plan.honest() && !reached.contains_key(&other) {
                    reached.insert(other, links + 1);
                    queue.push_back((other, links + 1));
                }
            }
        }
        reached
    }
}

/// The rule.
impl World {
    /// A wallet has signed `id`, which cannot stand together with `rival`, a block of hers that a fault took from her.
    pub(super) fn check_fork(&mut self, host: usize, id: BlockId, rival: BlockId) -> Checked {
        self.check_unknowable(host, id, rival)?;
        let is_in_reach = self.hosts[host].process().observed.contacts.in_reach.keys().any(|(id, _)| *id == rival);
        let is_held = self.oracle.is_anchored(&rival)
            || (0..self.plan.honest()).any(|other| other != host && self.holds_chain(other, &rival, false));
        if !is_held && self.oracle.saved.contains(&rival) {
            let is_explained = self.failed_witness(host, &rival).is_some();
            ensure!(is_explained, "{id:?} forks from {rival:?}, which was saved, and which one fault has lost");
        }
        let case = if is_in_reach {
            Event::ForkJustInReach
        } else if !is_held {
            Event::ForkOfLostBlock
        } else if self.hosts[host].memory.wiped.is_some() {
            Event::ForkOnEmptyDisk
        } else {
            Event::ForkOnOldDisk
        };
        trace!(self, "{id:?} FORKS from {rival:?}: {case:?}");
        self.coverage.note(case);
        self.oracle.unknowable_forks.extend([id, rival]);
        Ok(())
    }

    /// Fails if the wallet that has signed `id` could have known of `rival`.
    pub(super) fn check_unknowable(&self, host: usize, id: BlockId, rival: BlockId) -> Checked {
        let Host { name, memory, process, .. } = &self.hosts[host];
        let contacts = &process.as_ref().expect("it is running").observed.contacts;
        let signed = format!("{name} signed {id:?} over {rival:?}");
        let is_named = |heads: &BTreeSet<BlockId>| heads.iter().any(|head| self.oracle.leads_to(&rival, head));
        ensure!(!is_named(&contacts.named), "{signed}, though an answer had told it of that block");
        ensure!(!is_named(&memory.proved), "{signed}, though an answer had told it of that block before a restart");

        // Her first signature in a run is the one that can fork, so it waits for a question that is still open.
        let links = &process.as_ref().expect("it is running").links;
        let open = links.iter().filter(|(peer, _)| !contacts.has_signed && !contacts.answered.contains(peer));
        for edge in open.filter_map(|(_, edge)| *edge).filter(|edge| self.is_sound(*edge)) {
            let [a, b] = self.edges[edge].ends;
            let knows =
                self.provable_head(a + b - host, id.account).is_some_and(|it| self.oracle.leads_to(&rival, &it));
            ensure!(!knows, "{signed}, while its question to a neighbour that holds it was still open");
        }

        for (_, &(since, links)) in contacts.in_reach.iter().filter(|((id, _), _)| *id == rival) {
            let reach = format!("which has been in reach over {links} links since {:.1} s", since.as_secs_f64());
            ensure!(self.now < since + TIME_TO_ASK + EACH_LINK * links, "{signed}, {reach}");
            let was_there = contacts.first_answer_at.is_some_and(|first| since <= first + SAME_MOMENT);
            ensure!(!was_there || links > NEAR, "{signed}, {reach}, as early as its first answer");
        }
        Ok(())
    }

    /// A wallet has signed a block in this run, whether or not that forks.
    pub(super) fn check_may_sign(&mut self, host: usize, id: BlockId, prev: &BlockId) -> Checked {
        let Host { name, memory, process, .. } = &self.hosts[host];
        let contacts = &process.as_ref().expect("it is running").observed.contacts;
        ensure!(contacts.first_answer_at.is_some(), "{name} signed {id:?} before comparing its chain with a peer's");
        let has_heard = memory.wiped.as_ref().is_none_or(|wiped| wiped.has_heard_from_ledger);
        ensure!(has_heard, "{name} signed {id:?} on a wiped disk, with no word from the ledger or a gateway since");
        let mut anchored = memory.wiped.iter().flat_map(|wiped| &wiped.anchored);
        let missed = anchored.find(|anchor| !self.oracle.leads_to(anchor, prev));
        ensure!(
            missed.is_none(),
            "{name} signed {id:?} without {missed:?}, which was anchored before its disk was wiped"
        );
        let light = &process.as_ref().expect("it is running").observed.light;
        if light.has_lost_disk {
            // It needs only one answer, and may have replaced the queries of the others.
            let reported = light.least_reported;
            ensure!(reported.is_some(), "{name} lost its disk, and signed {id:?} before a certified node answered");
            ensure!(reported <= Some(id.seq), "{name} signed {id:?}, though every certified node knew a later block");
            self.coverage.note(Event::LightRestored);
        }
        Ok(())
    }

    pub(super) fn note_signed(&mut self, host: usize) {
        self.hosts[host].process().observed.contacts.has_signed = true;
    }

    /// Whether a wallet has proof that she signed a block which no honest disk holds with its past. Nobody can give it back.
    pub(super) fn is_stranded(&mut self, host: usize) -> bool {
        let (on_disk, shown) = (self.on_disk(host), &self.hosts[host].memory.shown);
        let own = self.oracle.blocks_of(self.hosts[host].address);
        let mut known = Vec::from_iter(own.filter(|id| shown.contains(id) || on_disk.contains(&id.hash)));
        // Her wallet log also names a block that only her other log held, and that a fault may have taken from there.
        let Host { process, forgotten, .. } = &self.hosts[host];
        let later = process.as_ref().and_then(|process| process.device.owner()?.later_block());
        known.extend(later.filter(|id| forgotten.contains(&id.hash)));
        // She may have lost the memory of such a block too, and be waiting for one that she can still get back.
        if later.is_some_and(|id| self.observed_at_ledger().get(&id).is_some()) {
            return false;
        }
        // Her guard may name a block that a crash kept from leaving, so that no other disk has ever had it.
        let has_never_left =
            |id: BlockId| self.oracle.unreleased.contains(&id) && !self.oracle.blocks.contains_key(&id);
        if self.plan.guarded.contains(&host) && later.is_some_and(has_never_left) {
            return true;
        }
        let is_gone = |id: &BlockId| {
            self.observed_at_ledger().get(id).is_none()
                && !(0..self.plan.honest()).any(|other| other != host && self.can_prove(other, id))
        };
        let past = known.iter().flat_map(|head| self.oracle.chain(head)).map(|(id, _)| id);
        past.filter(|id| !on_disk.contains(&id.hash)).any(is_gone)
    }
}
