//! A light wallet as a state machine: what it asks of whom, what it witnesses, and what it carries.
//!
//! Each wallet tells its neighbours how far it is from a full node. While there is a path, blocks go up it and proofs
//! come down it, and nothing else moves unless it is overdue. While there is none, blocks spread to every neighbour who has room.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kestrel_lattice::{Address, BlockId, Chain, Checkpoint, Enrolment, Network, SecretKey, Verdict};
use kestrel_proof::{Forged, PartialLattice, Prover, StateRoot};
use kestrel_sync::{Clock, Config, Meter, Peer, Timer};
use kestrel_wallet::{LogEntry, Order, Refusal};

use crate::holdings::Holdings;
use crate::overdue::Overdue;
use crate::past::Pasts;
use crate::recall::{Answer, Recall};
use crate::requests::Wants;
use crate::{Entry, Exchange, Host, Interest, Message, Owner, Position, Purpose, Record};

/// A path to a full node may have so many links.
const FURTHEST: u8 = 8;
/// The kilobytes of others' blocks that a wallet fetches unasked by its owner: at once, and then in a day.
const CARRIED_KB: (u32, u32) = (8 << 10, 3 << 10);
/// The kilobytes of evidence that it takes from one key: at once, and then in a second.
const HEARD_KB: (u32, u32) = (8 << 10, 16);
/// So many bases, keys under aggregate signatures, and positions of one update are read, and four times as many runs.
/// An honest one has fewer.
const MOST_READ: usize = 1024;
/// It takes on no new payment to its owner past this much heap, nor more than so many unsettled ones from one payer.
const MOST_HEAP: usize = 64 << 20;
const MOST_OPEN_A_PAYER: usize = 256;
/// A leaf is fresh if no root that is known is more than this many minutes newer.
const FRESH_MINUTES: u32 = 10;
/// The most receives signed at a time.
const CLAIMS_AT_ONCE: usize = 64;

/// One light wallet.
pub struct LightWallet {
    enrolment: Enrolment,
    holdings: Holdings,
    owner: Owner,
    exchange: Exchange,
    wants: Wants,
    pasts: Pasts,
    overdue: Overdue,
    recall: Recall,
    links: BTreeMap<Peer, Address>,
    distance: Option<u8>,
    root: Option<StateRoot>,
    equivocation: Option<(u64, Vec<Checkpoint>)>,
    carried: Meter,
    heard: Meter,
    /// The blocks that neighbours have asked it to keep.
    to_witness: BTreeMap<Peer, BlockId>,
    /// The owner's newest payment with no witness, and since when it has had none.
    unsaved: Option<(BlockId, Duration)>,
    /// Whether the owner's history must be reviewed.
    has_changed: bool,
    has_signed: bool,
    records: Vec<Record>,
}

/// Where a peer lies.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Direction {
    /// Nearer a full node, or is one.
    Up,
    /// Further from one.
    Down,
    /// As far from one as this wallet.
    Level,
    /// Neither has a path to one.
    CutOff,
}

/// A wallet as its [`Exchange`] sees it.
struct View<'a> {
    holdings: &'a Holdings,
    me: Address,
    directions: BTreeMap<Peer, Direction>,
    /// The accounts that wallets further down watch for their owners.
    relayed: BTreeSet<u64>,
    confirmed: BTreeSet<u64>,
    overdue: &'a BTreeSet<u64>,
    may_carry: bool,
}

impl LightWallet {
    /// The wallet that its log and its owner's notes describe. `secret` is fresh at each start.
    pub fn open(
        network: &Network,
        key: SecretKey,
        enrolment: Enrolment,
        records: Vec<Record>,
        notes: &[LogEntry],
        secret: [u8; 32],
    ) -> Self {
        let me = enrolment.key.address();
        let mut wallet = Self {
            holdings: Holdings::new(PartialLattice::new(network.clone(), Some(me))),
            owner: Owner::new(key, network.open_id(me)),
            enrolment,
            exchange: Exchange::new(true, secret),
            wants: Wants::default(),
            pasts: Pasts::default(),
            overdue: Overdue::default(),
            recall: Recall::default(),
            links: BTreeMap::new(),
            distance: None,
            root: None,
            equivocation: None,
            carried: Meter::new(CARRIED_KB.0, Duration::from_hours(24) / CARRIED_KB.1),
            heard: Meter::new(HEARD_KB.0, Duration::from_secs(1) / HEARD_KB.1),
            to_witness: BTreeMap::new(),
            unsaved: None,
            has_changed: true,
            has_signed: false,
            records: Vec::from_iter(records.is_empty().then(|| Record::of_network(network))),
        };
        wallet.holdings.insert(&PartialLattice::own(&wallet.enrolment, None));
        records.into_iter().for_each(|record| wallet.replay(record));
        wallet.recall.started_restored = wallet.recall.is_restored;
        // The log may have lost its end, or be gone.
        let anchored = wallet.held().newest(&me).map_or(0, |base| base.head.seq);
        for note in notes {
            wallet.owner.record(&wallet.holdings.held, note);
            if let LogEntry::Signed { block, signature, .. } = note
                && block.seq > anchored
            {
                wallet.holdings.insert(&PartialLattice::own(&wallet.enrolment, Some((block, *signature))));
            }
        }
        wallet.exchange.update_cheats(&wallet.holdings.held);
        wallet.review();
        wallet
    }

    /// All the evidence that it holds.
    pub fn held(&self) -> &PartialLattice {
        &self.holdings.held
    }

    /// Its owner's history.
    pub fn owner(&self) -> &Owner {
        &self.owner
    }

    /// The newest state root that it has seen.
    pub fn root(&self) -> Option<StateRoot> {
        self.root
    }

    /// How many links lie between it and a full node, if there is a path.
    pub fn distance(&self) -> Option<u8> {
        self.distance
    }

    /// How many payers' blocks it keeps as a witness.
    pub fn witnessed(&self) -> usize {
        self.holdings.witnessed()
    }

    /// Whether a full node has once told it all that it knew of the owner's chain.
    pub fn is_restored(&self) -> bool {
        self.recall.is_restored
    }

    /// The owner's balance as far as it is proved, less her payments that wait for proof, and her settled balance as of her newest leaf.
    pub fn balances(&self) -> (u64, u64) {
        let settled = self.held().newest(&self.owner.address()).map_or(0, |base| base.balance);
        let is_waiting = |(send, entry): &(&BlockId, &Entry)| {
            send.account == self.owner.address() && entry.judgement.verdict == Verdict::Waiting
        };
        let promised = self.owner.open_entries().filter(is_waiting).filter_map(|(_, entry)| entry.payment);
        let proved = self.held().balance_after(&self.owner.head).0;
        (promised.fold(proved, |left, payment| left.saturating_sub(payment.amount.cents())), settled)
    }

    /// Whether a full node has lately confirmed that it holds this block, and no rival of it. The signer's own word does
    /// not count, and one liar cannot speak for the other full nodes in range.
    pub fn is_checked(&self, id: &BlockId) -> bool {
        let accuses = |peer| self.exchange.position(peer, id.account.prefix()).is_some_and(|it| it.is_cheat);
        let vouches = |peer| self.confirms(peer, id) && !accuses(peer);
        let mut checkers = self.checkers(id.account);
        checkers.clone().any(|(peer, _)| vouches(peer))
            && checkers.all(|(peer, distance)| distance > 0 || vouches(peer))
    }

    /// The neighbours through which a full node can check this account's blocks, with their distances from one.
    pub(crate) fn checkers(&self, account: Address) -> impl Iterator<Item = (Peer, u8)> + Clone {
        let others = self.exchange.peers().filter(move |(_, address, _)| *address != account);
        let others = others.filter_map(|(peer, _, hello)| Some((peer, hello.distance?)));
        others.filter(|(peer, _)| self.direction(*peer) == Some(Direction::Up))
    }

    /// Whether it has heard, since its start, what its neighbours hold of the owner's chain.
    pub(crate) fn has_recalled(&self) -> bool {
        self.recall.is_done
    }

    /// Whether one of the owner's sends waits for its money. She cannot pay until that is decided.
    pub fn has_waiting_send(&self) -> bool {
        self.held().balance_after(&self.owner.head).2
    }

    /// Whether it can sign now without a risk of forking that it could have known of.
    pub fn may_sign(&self) -> bool {
        let (held, head) = (self.held(), self.owner.head);
        let mut later = held.blocks_of(head.account).rev().take_while(|(id, _)| id.seq > head.seq);
        let is_current = self.recall.is_done && !self.has_changed && self.owner.gap.is_none();
        is_current && later.all(|(id, _)| held.judge(&id).verdict == Verdict::Lost)
    }

    /// A link has come up to a device that proved it owns this address.
    pub fn link_up(&mut self, peer: Peer, address: Address) {
        self.links.insert(peer, address);
        self.exchange.link_up(peer, address);
    }

    /// A link has gone down.
    pub fn link_down(&mut self, peer: Peer) {
        self.links.remove(&peer);
        self.exchange.link_down(peer);
        self.wants.link_down(peer);
        self.pasts.link_down(peer);
        self.to_witness.remove(&peer);
        self.reconsider();
    }

    /// Handles a message of so many bytes.
    pub fn receive(&mut self, clock: &Clock, peer: Peer, mut message: Message, bytes: usize) -> Result<(), Forged> {
        let Some(&from) = self.links.get(&peer) else { return Ok(()) };
        let (kilobytes, mut spoken_of) = (bytes.div_ceil(1 << 10) as u64, BTreeSet::new());
        let is_hello = matches!(message, Message::Hello(_));
        match &mut message {
            Message::Root(root)
                if self.root.is_none_or(|known| root.number > known.number)
                    && root.is_authentic(self.held().network()) =>
            {
                self.root = Some(*root);
                self.records.push(Record::Root(*root));
            }
            Message::Update(update) => {
                update.evidence.truncate(MOST_READ, 4 * MOST_READ, MOST_READ);
                update.positions.truncate(MOST_READ);
                if self.heard.left(clock.now(), &from) > 0 {
                    self.heard.spend(clock.now(), from, kilobytes);
                    match self.holdings.held.verify(std::mem::take(&mut update.evidence)) {
                        // It may be that of a ledger key that only one end knows.
                        Err(Forged::Root) => return Ok(()),
                        verified => self.take(verified?),
                    }
                }
                match update.purpose {
                    Purpose::Keep(id) if id.account == from => _ = self.to_witness.insert(peer, id),
                    Purpose::Carried => self.carried.spend(clock.now(), self.owner.address(), kilobytes),
                    _ => {}
                }
                let overdue = update.positions.iter().filter(|position| position.is_overdue);
                overdue.for_each(|position| self.overdue.adopt(u64::from_be_bytes(position.account)));
                spoken_of.extend(update.positions.iter().map(|position| u64::from_be_bytes(position.account)));
            }
            _ => {}
        }
        self.wants.hear(peer, &message, &self.holdings.held, &self.owner);
        self.pasts.hear(peer, &message, &self.holdings.held);
        self.exchange.receive(peer, message);
        if is_hello {
            self.reconsider();
        }
        for prefix in spoken_of {
            for account in self.held().accounts(prefix) {
                let heads = self.held().heads(&account);
                if !heads.is_empty() && heads.iter().all(|head| self.confirms(peer, head)) {
                    self.holdings.note_handed_over(account, heads, from);
                }
            }
            self.links.keys().for_each(|peer| self.exchange.consider(*peer, [prefix]));
        }
        Ok(())
    }

    /// Follows the agency to a new ledger key, if this checkpoint names one. The owner's leaf may be void with the old
    /// key's last checkpoints, so she signs nothing more until a full node has answered for her account.
    pub fn follow_handover(&mut self, carrier: &Checkpoint) -> bool {
        let network = self.held().network();
        let is_news = carrier.handover.as_ref().is_some_and(|it| it.replaces(network)) && carrier.is_authentic(network);
        if is_news {
            self.replay(Record::Handover(carrier.clone()));
            self.records.push(Record::Handover(carrier.clone()));
        }
        is_news
    }

    /// Takes note if these checkpoints prove that the ledger has signed one number twice. Returns whether that is news.
    pub fn note_equivocation(&mut self, checkpoints: &[Checkpoint]) -> bool {
        let network = self.held().network();
        let is_sound = |it: &Checkpoint| it.is_well_formed() && !it.is_forged(network);
        if self.equivocation.is_some() || !checkpoints.iter().all(is_sound) {
            return false;
        }
        // A checkpoint also says what the one before it was. A key that has been replaced can raise no alarm.
        let said = checkpoints.iter().flat_map(|it| [(it.number - 1, it.prev), (it.number, it.hash(network))]);
        let (first, mut hashes) = (network.handover().map_or(1, |carrier| carrier.number), BTreeMap::new());
        let twice = said.filter(|(number, hash)| *number >= first && *hashes.entry(*number).or_insert(*hash) != *hash);
        let number = twice.map(|(number, _)| number).min().filter(|_| Chain::uncovered(network, checkpoints).is_none());
        self.equivocation = number.map(|number| (number, checkpoints.to_vec()));
        self.records.extend(number.map(|number| Record::Equivocation(number, checkpoints.to_vec())));
        number.is_some()
    }

    /// The number that the ledger has signed twice, and the proof. Not even a final verdict is sure then.
    pub fn equivocation(&self) -> Option<&(u64, Vec<Checkpoint>)> {
        self.equivocation.as_ref()
    }

    /// Proposes the send for an order that is not paid already. Its caller makes the note durable, and then lets the
    /// wallet [`LightWallet::record`] it.
    pub fn pay(&mut self, clock: &Clock, order: &Order) -> Result<LogEntry, Refusal> {
        self.review();
        if !self.may_sign() {
            return Err(Refusal::NotReady);
        }
        let is_known = self.held().key(&order.to).is_some() || self.links.values().any(|it| *it == order.to);
        if !is_known {
            let full = self.exchange.peers().filter(|(.., hello)| hello.distance == Some(0)).map(|(peer, ..)| peer);
            self.wants.check_payee(clock, order.to, full.collect())?;
        }
        match self.owner.pay(&self.holdings.held, order) {
            // The proofs of her other money may be on their way.
            Err(Refusal::TooLittle { .. } | Refusal::Waiting) if self.wants.is_asking() => Err(Refusal::Checking),
            proposed => proposed,
        }
    }

    /// The sends that the owner should claim now, each with [`LightWallet::claim`].
    pub fn claimable(&mut self) -> Vec<BlockId> {
        self.review();
        let mut sends = if self.may_sign() { self.owner.claimable(&self.holdings.held) } else { Vec::new() };
        sends.truncate(CLAIMS_AT_ONCE);
        sends
    }

    /// Proposes a receive.
    pub fn claim(&self, send: BlockId) -> LogEntry {
        self.owner.claim(self.held(), send)
    }

    /// Takes in a note that is on the disk. Returns the payments that it saves.
    pub fn record(&mut self, note: &LogEntry) -> Vec<BlockId> {
        if let LogEntry::Signed { block, signature, .. } = note {
            self.take(PartialLattice::own(&self.enrolment, Some((block, *signature))));
            self.has_signed = true;
        }
        self.owner.record(&self.holdings.held, note)
    }

    /// The blocks that it now keeps as a witness. Their receipts may leave once its records are durable.
    pub fn witness(&mut self) -> Vec<(Peer, BlockId)> {
        self.review();
        self.holdings.release();
        let mut kept = Vec::new();
        // A block's past may still be on its way.
        let is_whole = |_: &Peer, id: &mut BlockId| self.holdings.settled_before(id).is_some();
        for (peer, id) in Vec::from_iter(self.to_witness.extract_if(.., is_whole)) {
            let is_hers = self.owner.entry(&id).is_some();
            if let Some(bytes) = self.holdings.can_witness(&id, is_hers) {
                self.holdings.witness(id, bytes);
                self.records.push(Record::Witnessed(id, bytes));
                kept.push((peer, id));
            }
        }
        kept
    }

    /// The messages that are due. They may leave once what the owner has signed is durable.
    pub fn poll(&mut self, clock: &Clock) -> Vec<(Peer, Message)> {
        self.review();
        self.poll_recall(clock);
        if self.distance.is_some() && self.exchange.peers().any(|(.., hello)| hello.is_light) {
            let changed = self.overdue.poll(clock, &self.holdings, self.owner.address(), self.recall.is_done);
            self.links.keys().for_each(|peer| self.exchange.consider(*peer, changed.iter().copied()));
        }
        let relayed = self.relayed();
        let is_confirmed = |prefix: &u64| {
            let has_all =
                |peer| self.held().accounts(*prefix).iter().all(|it| self.exchange.has_no_more(self.held(), peer, it));
            let says_so = |peer| self.exchange.position(peer, *prefix).is_some_and(|position| position.is_confirmed);
            self.peers(Direction::Up).any(|peer| says_so(peer) && has_all(peer))
        };
        let view = View {
            holdings: &self.holdings,
            me: self.owner.address(),
            directions: self.links.keys().filter_map(|peer| Some((*peer, self.direction(*peer)?))).collect(),
            confirmed: relayed.iter().copied().filter(is_confirmed).collect(),
            relayed,
            overdue: &self.overdue.accounts,
            may_carry: self.carried.left(clock.now(), &self.owner.address()) > 0,
        };
        if let Some(&id) = self.owner.unsaved().last() {
            let since = self.unsaved.filter(|(unsaved, _)| *unsaved == id).map_or(clock.now(), |(_, since)| since);
            self.unsaved = Some((id, since));
            let payee = self.owner.entry(&id).and_then(|entry| Some(entry.payment?.to));
            let is_first_choice =
                |peer: &Peer| Some(self.links[peer]) == payee || view.directions[peer] == Direction::Up;
            let has_choice = view.directions.keys().any(is_first_choice) && !clock.expired(Timer::MoreWitnesses, since);
            let witnesses = view.directions.keys().filter(|peer| !has_choice || is_first_choice(peer));
            for peer in witnesses.filter(|peer| self.links[peer] != id.account) {
                self.exchange.ask_to_keep(clock, &view, *peer, id);
            }
        }
        let mut out = self.exchange.poll(clock, &view, self.root);
        let sources: Vec<Peer> = self.peers(Direction::Up).chain(self.peers(Direction::CutOff)).collect();
        if self.distance.is_some() {
            self.wants.ask_again(clock, &self.holdings.held, &self.owner, self.root.map_or(0, |root| root.number));
        }
        out.extend(self.wants.poll(clock, &self.holdings.held, &self.owner, &sources));
        out.extend(self.pasts.poll(clock, &self.holdings.held, self.owner.gap, &sources));
        out
    }

    /// The records to append to its log.
    pub fn take_records(&mut self) -> Vec<Record> {
        std::mem::take(&mut self.records)
    }

    /// If it has grown enough, or `written` bytes are enough, forgets what it need not keep. Returns its whole log.
    pub fn compact(&mut self, written: usize, config: &Config) -> Option<Vec<Record>> {
        // A proof that is half here would be thrown away.
        let is_fetching = self.wants.is_asking() && self.held().heap() < MOST_HEAP / 2 && written < MOST_HEAP / 2;
        (self.holdings.is_overgrown(written, config.light_slack_bytes) && !is_fetching).then(|| {
            self.review();
            let mut records = vec![Record::of_network(self.held().network())];
            records.extend(self.held().network().handover().cloned().map(Record::Handover));
            records.extend(self.holdings.compact(&self.owner, config.light_carried_bytes));
            records.extend(self.owner.entries().map(|(send, entry)| Record::Entry(*send, *entry)));
            records.extend(self.root.map(Record::Root));
            records.extend(self.equivocation.clone().map(|(number, proof)| Record::Equivocation(number, proof)));
            records.extend(self.recall.is_restored.then_some(Record::Restored));
            records.push(Record::Memory(self.owner.read_to, self.owner.remembers_since));
            records.push(Record::Neighbours(self.recall.neighbours.clone()));
            records.push(Record::ForgottenLosses(self.owner.forgotten_losses));
            self.records.clear();
            self.wants.forget_pages();
            self.exchange.update_cheats(&self.holdings.held);
            self.exchange.touch_all();
            records
        })
    }

    fn replay(&mut self, record: Record) {
        match record {
            Record::Evidence(evidence) => _ = self.holdings.insert(&evidence),
            Record::Entry(send, entry) => self.owner.restore(send, entry),
            Record::Witnessed(id, bytes) => self.holdings.witness(id, bytes),
            Record::Root(root) => self.root = Some(root),
            Record::Restored => self.recall.is_restored = true,
            Record::Memory(head, since) => {
                (self.owner.head, self.owner.read_to) = (head, head);
                self.owner.remembers_since = since.max(self.owner.remembers_since);
            }
            Record::Network(_) => {}
            Record::ForgottenLosses(cents) => self.owner.forgotten_losses = cents,
            Record::Neighbours(neighbours) => self.recall.neighbours = neighbours,
            Record::Handover(carrier) => {
                self.holdings.held.follow(self.held().network().with_handover(Some(&carrier)));
                self.root.take_if(|root| root.number >= carrier.number);
                self.owner.reopen_after(carrier.number - 1);
                (self.recall, self.equivocation, self.has_changed) = (Recall::default(), None, true);
            }
            Record::Equivocation(number, proof) => self.equivocation = Some((number, proof)),
        }
    }

    fn take(&mut self, evidence: kestrel_proof::Verified) {
        let changed = self.holdings.insert(&evidence);
        if changed.is_empty() {
            return;
        }
        let held = &self.holdings.held;
        if changed.iter().any(|account| held.is_cheat(account)) {
            self.exchange.update_cheats(held);
        }
        for &peer in self.links.keys() {
            let owners: Vec<u64> = self.exchange.owners(peer).collect();
            self.exchange.consider(peer, changed.iter().map(Address::prefix).chain(owners));
        }
        let newest = evidence.evidence().roots.iter().copied().chain(self.root).max_by_key(|root| root.number);
        self.records.extend(newest.filter(|newest| self.root != Some(*newest)).map(Record::Root));
        self.records.push(Record::Evidence(evidence));
        (self.root, self.has_changed) = (newest, true);
    }

    /// Brings the owner's history up to date with the evidence.
    pub fn review(&mut self) {
        if !std::mem::take(&mut self.has_changed) {
            return;
        }
        let (held, before) = (&self.holdings.held, (self.owner.read_to, self.owner.remembers_since));
        let mut open: BTreeMap<Address, usize> = BTreeMap::new();
        self.owner.open_entries().for_each(|(send, _)| *open.entry(send.account).or_default() += 1);
        let admits = |send: &BlockId| {
            let count = open.entry(send.account).or_default();
            *count += 1;
            held.listed_at(&before.0.account, send).is_some() || *count <= MOST_OPEN_A_PAYER && held.heap() < MOST_HEAP
        };
        let changed = self.owner.review(held, admits);
        self.records.extend(changed.into_iter().map(|(send, entry)| Record::Entry(send, entry)));
        if before != (self.owner.read_to, self.owner.remembers_since) {
            self.records.push(Record::Memory(self.owner.read_to, self.owner.remembers_since));
        }
    }

    fn poll_recall(&mut self, clock: &Clock) {
        let (me, was_restored) = (self.owner.address(), self.recall.is_restored);
        if !self.recall.is_done {
            let answer = |(&peer, &from): (&Peer, &Address)| Answer {
                from,
                agrees: self.exchange.has_no_more(self.held(), peer, &me),
                is_confirmed: self.exchange.position(peer, me.prefix()).is_some_and(|position| position.is_confirmed),
            };
            let answers: Vec<Answer> = self.links.iter().map(answer).collect();
            let own = self.held().leaves(&me).next().and_then(|proof| self.held().root(proof.number));
            let is_fresh = own
                .zip(self.root)
                .is_none_or(|(own, newest)| newest.minute <= own.minute.saturating_add(FRESH_MINUTES));
            self.recall.poll(clock, &answers, is_fresh);
            if self.recall.is_done {
                clock.wake_after(Timer::FollowUp);
            }
        }
        self.records.extend((self.recall.is_restored && !was_restored).then_some(Record::Restored));
        if self.recall.note_neighbours(self.links.values().copied().collect(), std::mem::take(&mut self.has_signed)) {
            self.records.push(Record::Neighbours(self.recall.neighbours.clone()));
        }
    }

    /// Works out its distance again, and with that what it wants from each peer.
    fn reconsider(&mut self) {
        let nearest = self.exchange.peers().filter_map(|(.., hello)| hello.distance).min();
        self.distance = nearest.filter(|nearest| *nearest < FURTHEST).map(|nearest| nearest + 1);
        self.exchange.set_distance(self.distance);
        self.exchange.touch_all();
        let unsettled = self.held().addresses().filter(|account| self.holdings.has_unsettled(account));
        let accounts = unsettled.chain([self.owner.address()]).map(|account| account.prefix());
        let accounts: Vec<u64> = accounts.chain(self.relayed()).collect();
        self.links.keys().for_each(|peer| self.exchange.consider(*peer, accounts.iter().copied()));
    }

    fn direction(&self, peer: Peer) -> Option<Direction> {
        let hello = self.exchange.hello(peer)?;
        Some(match (hello.distance, self.distance) {
            _ if !hello.is_light => Direction::Up,
            (_, None) => Direction::CutOff,
            (Some(theirs), Some(ours)) if theirs < ours => Direction::Up,
            (Some(theirs), Some(ours)) if theirs == ours => Direction::Level,
            _ => Direction::Down,
        })
    }

    fn peers(&self, direction: Direction) -> impl Iterator<Item = Peer> {
        self.links.keys().copied().filter(move |peer| self.direction(*peer) == Some(direction))
    }

    fn relayed(&self) -> BTreeSet<u64> {
        let is_overdue = |peer, prefix: &u64| self.exchange.position(peer, *prefix).is_some_and(|it| it.is_overdue);
        let overdue = |peer| self.exchange.owners(peer).filter(move |prefix| is_overdue(peer, prefix));
        let below = self.peers(Direction::Down).flat_map(|peer| self.exchange.owners(peer));
        below.chain(self.peers(Direction::Level).flat_map(overdue)).collect()
    }

    /// Whether a peer is a full node or relays for one, and says that it holds this block.
    fn confirms(&self, peer: Peer, id: &BlockId) -> bool {
        let is_confirmed =
            self.exchange.position(peer, id.account.prefix()).is_some_and(|position| position.is_confirmed);
        is_confirmed && self.direction(peer) == Some(Direction::Up) && self.exchange.holds(self.held(), peer, id)
    }
}

impl Host for View<'_> {
    type Prover = PartialLattice;

    fn prover(&self) -> &PartialLattice {
        &self.holdings.held
    }

    fn interest(&self, peer: Peer, prefix: u64, theirs: Option<&Position>) -> Interest {
        let direction = self.directions.get(&peer).copied().unwrap_or(Direction::Level);
        if prefix == self.me.prefix() || direction == Direction::Up && self.relayed.contains(&prefix) {
            return Interest::Owner;
        }
        let accounts = self.prover().accounts(prefix);
        let is_unsettled = accounts.iter().any(|account| self.holdings.has_unsettled(account));
        let is_taken = !accounts.is_empty() && accounts.iter().all(|it| self.holdings.times_handed_over(it) > 1);
        let is_offered = theirs.is_some_and(|theirs| {
            let base = theirs.base.map_or(0, |(_, seq, _)| seq);
            let wants_it_carried =
                direction == Direction::Down || matches!(theirs.interest, Interest::Blocks | Interest::Owner);
            theirs.interest != Interest::None && wants_it_carried && theirs.heads.iter().any(|(seq, _)| *seq > base)
        });
        let is_duty = accounts.iter().any(|account| self.holdings.has_witnessed(account));
        match direction {
            _ if is_offered && self.may_carry && theirs.is_some_and(|theirs| theirs.is_overdue) => Interest::Blocks,
            Direction::Down | Direction::Level if is_unsettled && self.is_overdue(prefix) => Interest::Blocks,
            Direction::Down | Direction::CutOff if is_offered && self.may_carry => Interest::Blocks,
            Direction::CutOff if is_unsettled && (is_duty || self.may_carry && !is_taken) => Interest::Blocks,
            Direction::Up | Direction::CutOff if is_unsettled => Interest::Fate,
            _ => Interest::None,
        }
    }

    fn is_confirmed(&self, prefix: u64) -> bool {
        self.confirmed.contains(&prefix)
    }

    fn is_overdue(&self, prefix: u64) -> bool {
        self.overdue.contains(&prefix)
    }

    fn payments_to(&self, payee: &Address) -> Vec<(BlockId, bool)> {
        let held = self.prover();
        let judged = held.sends_to(*payee).map(|send| (send, held.judge_payment(payee, &send)));
        let is_rejected = |verdict| matches!(verdict, Verdict::Lost | Verdict::Unfunded);
        let news = judged.filter(|(send, it)| is_rejected(it.verdict) || held.claims(*payee, *send).next().is_none());
        let news = news.filter(|(send, _)| held.listed_at(payee, send).is_none());
        news.take(256).map(|(send, judged)| (send, is_rejected(judged.verdict))).collect()
    }
}
