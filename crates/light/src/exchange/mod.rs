//! Keeps each light link up to date: positions, the differences between them, offers, and answers to requests.
//!
//! It only reads. What a device does with the evidence that it is sent, and what it asks for, is its own affair.

mod cheats;
mod difference;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use cheats::Cheats;
pub(crate) use cheats::{MOST_CHEATS, add_cheats};
use difference::Watched;
pub(crate) use difference::{RETURNED_BLOCKS, add_past};
use kestrel_lattice::{Address, BlockId};
use kestrel_proof::{Builder, Progress, Prover, StateRoot};
use kestrel_sync::{Clock, Peer, Timer};

use crate::{Hello, Interest, Message, Position, Purpose, Request, Update};

/// The most bytes of a proof of funds that goes with a payment: about six seconds of a radio link. The payee asks for
/// the rest in pages, as far as she has room.
pub const PROOF_BYTES: usize = 128 << 10;
/// An update of carried accounts, or a page of a proof, ends after about this many bytes.
const PAGE_BYTES: usize = 24 << 10;
/// The most accounts, and the most offered payments, that are remembered for one link.
const MOST_WATCHED: usize = 8192;
/// The most accounts that one link may watch for their owners.
const MOST_OWNERS: usize = 512;
/// The most sends and bases that are remembered to have been proved to one link.
const MOST_PROGRESS: usize = 1 << 16;
/// The most requests of a peer that wait for an answer.
const MOST_REQUESTS: usize = 8;

/// What an [`Exchange`] needs to know of its device.
pub trait Host {
    /// What evidence is made from.
    type Prover: Prover;

    /// That.
    fn prover(&self) -> &Self::Prover;

    /// What it wants of an account from this peer, whose own position may be known.
    fn interest(&self, peer: Peer, account: u64, theirs: Option<&Position>) -> Interest;

    /// Whether a full node that has caught up holds no more of this account than this device does.
    fn is_confirmed(&self, account: u64) -> bool;

    /// See [`Position::is_overdue`].
    fn is_overdue(&self, _account: u64) -> bool {
        false
    }

    /// The payments that an account's owner may not know of, or not know to be rejected, each with whether it is.
    fn payments_to(&self, payee: &Address) -> Vec<(BlockId, bool)>;
}

/// All of one device's light links.
pub struct Exchange {
    is_light: bool,
    secret: [u8; 32],
    distance: Option<u8>,
    links: BTreeMap<Peer, Link>,
    cheats: Cheats,
    out: Vec<(Peer, Message)>,
}

struct Link {
    address: Address,
    salt: u64,
    theirs: Option<Hello>,
    ours: Option<Hello>,
    /// The version of the known cheats that our greeting covers.
    cheats_version: u64,
    /// The number of the last root that either end has told the other, and when we last did.
    root: (u64, Option<Duration>),
    accounts: BTreeMap<u64, Watched>,
    /// The accounts that it watches for their owners.
    owners: BTreeSet<u64>,
    /// The accounts to look at again.
    dirty: BTreeSet<u64>,
    /// See [`Position::serial`].
    serial: u64,
    /// Whether an update of carried accounts is on its way.
    is_paging: bool,
    /// When blocks were last sent to a full node, or a wallet with a path to one, that has yet to confirm them. It may have had no room or budget.
    unconfirmed_since: Option<Duration>,
    offered: BTreeMap<BlockId, bool>,
    requests: VecDeque<Request>,
    /// The pages of proofs of funds that it has been sent.
    progress: Progress,
    /// The last payment that it was asked to witness.
    asked_to_keep: Option<BlockId>,
}

impl Exchange {
    /// One with no links. `secret` is fresh at each start.
    pub fn new(is_light: bool, secret: [u8; 32]) -> Self {
        Self { is_light, secret, distance: None, links: BTreeMap::new(), cheats: Cheats::default(), out: Vec::new() }
    }

    /// Starts on a link, unless it has already. A light wallet does so at once, and a full node when it is greeted.
    pub fn link_up(&mut self, peer: Peer, address: Address) {
        let salt = blake3::keyed_hash(&self.secret, &peer.0.to_le_bytes());
        self.links.entry(peer).or_insert_with(|| Link {
            address,
            salt: Address(salt.into()).prefix(),
            theirs: None,
            ours: None,
            cheats_version: 0,
            root: (0, None),
            accounts: BTreeMap::new(),
            owners: BTreeSet::new(),
            dirty: BTreeSet::new(),
            serial: 0,
            is_paging: false,
            unconfirmed_since: None,
            offered: BTreeMap::new(),
            requests: VecDeque::new(),
            progress: Progress::default(),
            asked_to_keep: None,
        });
    }

    /// A link has gone down.
    pub fn link_down(&mut self, peer: Peer) {
        self.links.remove(&peer);
        self.cheats.link_down(peer);
    }

    /// The peers that have said who they are, with their addresses.
    pub fn peers(&self) -> impl Iterator<Item = (Peer, Address, Hello)> + Clone {
        self.links.iter().filter_map(|(peer, link)| Some((*peer, link.address, link.theirs?)))
    }

    /// What a peer has said of itself.
    pub fn hello(&self, peer: Peer) -> Option<Hello> {
        self.links.get(&peer)?.theirs
    }

    /// The last position that a peer gave for an account.
    pub fn position(&self, peer: Peer, account: u64) -> Option<&Position> {
        self.links.get(&peer)?.accounts.get(&account)?.theirs.as_ref()
    }

    /// The accounts that a peer watches for their owners.
    pub fn owners(&self, peer: Peer) -> impl Iterator<Item = u64> {
        self.links.get(&peer).into_iter().flat_map(|link| link.owners.iter().copied())
    }

    /// Whether a peer says that it holds this block.
    pub fn holds(&self, prover: &impl Prover, peer: Peer, id: &BlockId) -> bool {
        let Some((hello, position)) = self.hello(peer).zip(self.position(peer, id.account.prefix())) else {
            return false;
        };
        difference::resolve(prover, &id.account, hello.salt, position).flatten().any(|head| prover.leads_to(id, &head))
    }

    /// Whether a peer has answered for an account, and has nothing of it that is neither held here nor below a leaf.
    pub fn has_no_more(&self, prover: &impl Prover, peer: Peer, account: &Address) -> bool {
        let Some((hello, position)) = self.hello(peer).zip(self.position(peer, account.prefix())) else { return false };
        let base = prover.newest(account).map_or(0, |base| base.head.seq);
        let mut heads = difference::resolve(prover, account, hello.salt, position).zip(&position.heads);
        position.is_answer && heads.all(|(held, (seq, _))| held.is_some() || *seq <= base)
    }

    /// Sets what this device says of its distance from a full node.
    pub fn set_distance(&mut self, distance: Option<u8>) {
        self.distance = distance;
    }

    /// An account has changed. It is looked at again on the links where either end has spoken of it.
    pub fn touch(&mut self, account: u64) {
        self.links
            .values_mut()
            .filter(|it| it.accounts.contains_key(&account))
            .for_each(|it| _ = it.dirty.insert(account));
    }

    /// Any account may have changed.
    pub fn touch_all(&mut self) {
        self.links.values_mut().for_each(|link| link.dirty.extend(link.accounts.keys()));
    }

    /// This device may now want something of these accounts, from this peer.
    pub fn consider(&mut self, peer: Peer, accounts: impl IntoIterator<Item = u64>) {
        let Some(link) = self.links.get_mut(&peer) else { return };
        for account in accounts {
            // A peer that never asks for the next page must not make these pile up.
            if link.dirty.len() + link.accounts.len() < 4 * MOST_WATCHED || link.accounts.contains_key(&account) {
                link.dirty.insert(account);
            }
        }
    }

    /// The known cheats may have changed.
    pub fn update_cheats(&mut self, prover: &impl Prover) {
        self.cheats.update(prover);
    }

    /// Handles all of a message but its evidence, which the caller must have taken first.
    pub fn receive(&mut self, peer: Peer, message: Message) {
        let Some(link) = self.links.get_mut(&peer) else { return };
        match message {
            Message::Hello(hello) => {
                link.theirs = Some(Hello { distance: hello.distance, ..link.theirs.unwrap_or(hello) })
            }
            Message::Root(root) => link.root.0 = link.root.0.max(root.number),
            Message::WatchLeaves(_) => {}
            Message::Next => link.is_paging = false,
            Message::Offer { cheats, .. } => self.cheats.hear(peer, cheats),
            Message::Want(request) => link.requests.extend((link.requests.len() < MOST_REQUESTS).then_some(request)),
            Message::Update(update) => {
                match update.purpose {
                    Purpose::Carried => self.out.push((peer, Message::Next)),
                    Purpose::Cheats => self.cheats.answered(peer),
                    _ => {}
                }
                update.positions.into_iter().for_each(|position| link.hear(position));
            }
        }
    }

    /// Asks a peer to witness a payment of this device's owner, unless it has been asked already.
    pub fn ask_to_keep(&mut self, clock: &Clock, host: &impl Host, peer: Peer, id: BlockId) {
        let Some(link) = self.links.get_mut(&peer).filter(|link| link.asked_to_keep != Some(id)) else { return };
        let Some(hello) = link.theirs else { return };
        let (prover, mut builder) = (host.prover(), Builder::new(host.prover()));
        let watched = link.accounts.entry(id.account.prefix()).or_default();
        if !hello.is_light {
            // It will not answer before it has the whole chain, so there is nothing to gain by asking sooner.
            if watched.theirs.is_none() {
                return;
            }
            watched.send_branch(prover, &mut builder, hello.salt, &id);
        } else if builder.add_payment(&id, PROOF_BYTES).is_err() {
            // Its payee can at least see that it is waiting.
            _ = builder.add_alone(&id, PROOF_BYTES);
        } else {
            watched.note_sent(id);
        }
        link.asked_to_keep = Some(id);
        link.note_unconfirmed(clock);
        self.out.push((peer, update(Purpose::Keep(id), builder, Vec::new())));
    }

    /// The messages that are due. `root` is the newest that this device has.
    pub fn poll(&mut self, clock: &Clock, host: &impl Host, root: Option<StateRoot>) -> Vec<(Peer, Message)> {
        for (&peer, link) in &mut self.links {
            let mut send = |message| self.out.push((peer, message));
            if link.ours.is_none() {
                link.cheats_version = self.cheats.version();
            }
            let cheats = link.ours.map_or_else(|| self.cheats.digest(), |ours| ours.cheats);
            let hello = Hello { is_light: self.is_light, distance: self.distance, salt: link.salt, cheats };
            if link.ours.replace(hello) != Some(hello) {
                send(Message::Hello(hello));
            }
            let Some(theirs) = link.theirs else { continue };
            if let Some(root) = root.filter(|root| root.number > link.root.0)
                && link.root.1.is_none_or(|at| clock.expired(Timer::RootToWallet, at))
            {
                link.root = (root.number, Some(clock.now()));
                send(Message::Root(root));
            }
            let agreed = (theirs.cheats == hello.cheats).then_some(link.cheats_version);
            self.cheats.poll(peer, agreed, theirs.is_light, self.is_light, &mut send);
            while let Some(request) = link.requests.pop_front() {
                send(link.answer(host.prover(), &self.cheats, request));
            }
            link.poll(clock, host, peer, self.is_light, &mut send);
        }
        std::mem::take(&mut self.out)
    }
}

impl Link {
    fn hear(&mut self, mut position: Position) {
        let account = u64::from_be_bytes(position.account);
        if self.accounts.len() >= MOST_WATCHED && !self.accounts.contains_key(&account) {
            return;
        }
        if self.accounts.get(&account).and_then(|it| it.theirs.as_ref()).is_some_and(|it| it.serial > position.serial) {
            return;
        }
        position.gaps.truncate(difference::MOST_HEADS);
        position.heads.truncate(difference::MOST_HEADS * 2);
        if position.interest == Interest::Owner && self.owners.len() < MOST_OWNERS {
            self.owners.insert(account);
        } else if position.interest != Interest::Owner {
            self.owners.remove(&account);
        }
        self.accounts.entry(account).or_default().hear(position);
        self.dirty.insert(account);
    }

    fn note_unconfirmed(&mut self, clock: &Clock) {
        if self.theirs.is_some_and(|hello| !hello.is_light || hello.distance.is_some()) {
            clock.expired(Timer::HandOverAgain, *self.unconfirmed_since.insert(clock.now()));
        }
    }

    fn answer(&mut self, prover: &impl Prover, cheats: &Cheats, request: Request) -> Message {
        let mut builder = Builder::new(prover);
        let purpose = match request {
            Request::Payments { sends, head, continues } => {
                let progress =
                    Some(std::mem::take(&mut self.progress)).filter(|it| continues && it.size() < MOST_PROGRESS);
                let mut builder = Builder::resume(prover, progress.unwrap_or_default());
                builder.skip_chain(head);
                builder.add_page(&sends[..sends.len().min(4 * MOST_REQUESTS)], PAGE_BYTES, difference::CHAIN_BYTES);
                let evidence;
                (evidence, self.progress) = builder.finish_page();
                let purpose = Purpose::Payments(self.progress.has_more());
                return Message::Update(Box::new(Update { purpose, evidence, positions: Vec::new() }));
            }
            Request::Cheats(tags) => {
                cheats.prove(&mut builder, &tags);
                Purpose::Cheats
            }
            Request::Enrolment(account) => {
                builder.add_base((account, 0), &[], 0);
                Purpose::Enrolment(account)
            }
            Request::Past(id) => {
                add_past(&mut builder, &id);
                Purpose::Owners
            }
        };
        update(purpose, builder, Vec::new())
    }

    fn poll(&mut self, clock: &Clock, host: &impl Host, peer: Peer, is_light: bool, send: &mut impl FnMut(Message)) {
        let Some(hello) = self.theirs else { return };
        if self.unconfirmed_since.take_if(|since| clock.expired(Timer::HandOverAgain, *since)).is_some() {
            let unconfirmed = self.accounts.iter_mut().filter_map(|(account, it)| it.forget_sent().then_some(*account));
            self.dirty.extend(unconfirmed);
        }
        let is_owners =
            |account: &u64| self.owners.contains(account) || host.interest(peer, *account, None) == Interest::Owner;
        let owners: Vec<u64> = self.dirty.extract_if(.., is_owners).collect();
        let mut owners = owners.into_iter();
        for purpose in [Purpose::Owners, Purpose::Carried] {
            let (mut builder, mut positions) = (Builder::new(host.prover()), Vec::new());
            let is_paged = purpose == Purpose::Carried;
            while !(is_paged && self.is_paging)
                && builder.bytes() + 32 * positions.len() < PAGE_BYTES
                && let Some(account) = if is_paged { self.dirty.pop_first() } else { owners.next() }
            {
                let watched = self.accounts.entry(account).or_default();
                let interest = host.interest(peer, account, watched.theirs.as_ref());
                let ends = difference::Ends {
                    our_salt: self.salt,
                    their_salt: hello.salt,
                    is_light,
                    is_peer_light: hello.is_light,
                };
                let position = watched.visit(host, &mut builder, ends, account, interest);
                positions.extend(position.map(|position| Position { serial: self.serial, ..position }));
                if watched.is_over(ends) {
                    self.accounts.remove(&account);
                }
                if self.owners.contains(&account) {
                    self.offer(host, account, send);
                }
            }
            if builder.bytes() > 0 {
                self.note_unconfirmed(clock);
            }
            if builder.bytes() > 0 || !positions.is_empty() {
                self.serial += 1;
                self.is_paging |= is_paged;
                send(update(purpose, builder, positions));
            }
        }
        if owners.len() > 0 {
            self.dirty.extend(owners);
            clock.wake_after(Timer::FollowUp);
        }
    }

    fn offer(&mut self, host: &impl Host, account: u64, send: &mut impl FnMut(Message)) {
        if self.offered.len() > MOST_WATCHED {
            self.offered.clear();
        }
        let payments = host.prover().accounts(account).into_iter().flat_map(|payee| host.payments_to(&payee));
        let is_news =
            |(id, is_rejected): &(BlockId, bool)| self.offered.insert(*id, *is_rejected) != Some(*is_rejected);
        let payments: Vec<_> = payments.filter(is_news).collect();
        if !payments.is_empty() {
            send(Message::Offer { payments, cheats: Vec::new() });
        }
    }
}

pub(crate) fn update(purpose: Purpose, builder: Builder<impl Prover>, positions: Vec<Position>) -> Message {
    Message::Update(Box::new(Update { purpose, evidence: builder.finish(), positions }))
}
