//! The protocol as a state machine: events and the time go in, actions come out.
//!
//! Nothing leaves but through [`Device::flush`], which first makes durable whatever was signed or promised. The crate
//! has no socket, clock, thread or mapped file: heavy work goes out as jobs, and [`Device::wake_at`] says when it next
//! wants a flush. `docs/protocol.md` describes what it says to its peers.

mod compaction;
mod handover;
mod issuing;
mod leaves;
mod light;
mod links;
mod message;
mod paying;
mod recall;
mod roots;
mod serving;
mod sessions;
mod settlement;
mod sleep;
mod uplink;
mod versions;
mod witness;

use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

use kestrel_lattice::{Block, BlockId, Lattice, Network, NodeCertificate, PublicKey};
use kestrel_proof::StateRoot;
use kestrel_store::{Disk, Log, WalletLog};
use kestrel_sync::feed::{self, Feed};
use kestrel_sync::gossip::{self, Gossip};
use kestrel_sync::session::{Job, Output, Sessions};
use kestrel_sync::{Budgets, Clock, Config, Meter, Peer, Role};
use kestrel_wallet::{Identity, Wallet};
pub use message::{Evidence, Lane, Message};
pub use roots::{FullNeighbour, ROOTS_FILE, Roots};
pub use settlement::{SettlementReport, SettlementState};
pub use uplink::Uplink;
pub use versions::Incompatible;

/// What the world is to do for a device.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Action {
    /// Send this.
    Send(Peer, Message),
    /// Hang up: the peer has broken the protocol.
    Close(Peer),
    /// Tell whoever waits that this payment is saved.
    Saved(BlockId),
}

/// One node's state. Times are measured from its start.
pub struct Device<D: Disk> {
    identity: Identity,
    certificate: Option<NodeCertificate>,
    lattice: Lattice<Log<D::File>>,
    /// The ledger has none.
    owner: Option<Owner<D>>,
    /// In the place of `owner`, if it runs as a light wallet.
    light: Option<light::Light<D::File>>,
    neighbours: BTreeMap<Peer, Neighbour>,
    roots: roots::Roots<D::File>,
    serving: serving::Serving,
    leaves: leaves::Leaves,
    /// How often each key has linked up lately.
    link_ups: Meter,
    refused: versions::Refused,
    gossip: Gossip,
    feed: Feed,
    sessions: Sessions<D::Pieces>,
    /// What the sessions have asked for since the last flush.
    outputs: Vec<Output>,
    budgets: Budgets,
    config: Config,
    jobs: Vec<Job>,
    compaction: compaction::Compaction<D::File>,
    clock: Clock,
    sleep: sleep::Sleep,
    actions: Vec<Action>,
    /// The blocks below this are durable in the log, or are this wallet's own and in its wallet log.
    durable_len: u32,
    /// The log has a block of this wallet's that may not be durable there. Tools read only the log.
    must_sync: bool,
    /// A sync that failed. The next flush reports it, and lets nothing out.
    failure: Option<io::Error>,
    storage_full: bool,
    alarm: handover::Alarm,
    /// The uncounted checkpoint that was last logged.
    uncounted: Option<u64>,
    heard: BTreeMap<&'static str, u64>,
    /// Only the ledger has one.
    ledger: Option<settlement::Ledger>,
    /// Last, so that the folder stays locked until its files are closed.
    disk: D,
}

struct Owner<D: Disk> {
    wallet: Wallet,
    wallet_log: WalletLog<D::File>,
    recall: recall::Recall,
    /// How many payments of each payer have been claimed lately.
    claimed: Meter,
    last_signed: Option<BlockId>,
    /// Whether a block has been signed since the wallet log was last synced.
    has_signed: bool,
}

struct Neighbour {
    key: PublicKey,
    recall: recall::Exchange,
    witness: witness::Witness,
    payer: witness::Payer,
    heard_at: Option<Duration>,
}

impl<D: Disk> Device<D> {
    /// Recovers a device from its disk. `seed` is secret, and fresh at each start.
    pub fn open(
        mut disk: D,
        network: &Network,
        identity: Identity,
        seed: [u8; 32],
    ) -> Result<Self, kestrel_store::Error> {
        let mut lattice = Lattice::new(network.clone(), Log::open(&mut disk, network)?);
        sessions::resume(&mut lattice);
        // A ledger key after the first has a voucher, so that nodes that do not know it yet will link to it.
        let is_ledger = identity.key.public() == *network.ledger();
        let (mut owner, mut must_sync) = (None, false);
        if let Some(open) = identity.enrolment.clone().filter(|_| !is_ledger).map(Block::open) {
            let open = lattice.insert(&network.id(&open), &open, None);
            let mut wallet = Wallet::new(identity.key.clone(), lattice.record(open).account);
            let (wallet_log, entries) = WalletLog::open(&mut disk, &identity.address())?;
            must_sync = !entries.is_empty();
            for entry in entries {
                wallet.record(&mut lattice, entry);
            }
            lattice.update();
            let recall = recall::Recall::new(lattice.store().is_caught_up());
            owner = Some(Owner {
                wallet,
                wallet_log,
                recall,
                claimed: paying::claims(),
                last_signed: None,
                has_signed: false,
            });
        }
        let ledger = is_ledger.then(settlement::Ledger::new);
        let role = Role::of(network, &identity.address());
        Ok(Self {
            outputs: Vec::new(),
            budgets: Budgets::default(),
            config: Config::DEFAULT,
            sessions: Sessions::open(&lattice, disk.pieces(), identity.key.clone(), identity.enrolment.clone(), &seed),
            gossip: Gossip::new(role, &seed),
            roots: roots::Roots::open(&mut disk, &lattice)?,
            serving: serving::Serving::new(seed),
            leaves: leaves::Leaves::default(),
            light: None,
            alarm: handover::Alarm::new(&lattice),
            identity,
            certificate: None,
            lattice,
            owner,
            neighbours: BTreeMap::new(),
            feed: Feed::new(role),
            link_ups: links::meter(),
            refused: BTreeMap::new(),
            jobs: Vec::new(),
            compaction: compaction::Compaction::default(),
            clock: Clock::default(),
            sleep: sleep::Sleep::new(),
            actions: Vec::new(),
            durable_len: 0,
            must_sync,
            failure: None,
            storage_full: false,
            uncounted: None,
            heard: BTreeMap::new(),
            ledger,
            disk,
        })
    }

    /// Makes it a certified node. The caller has checked that the agency signed this for the device's key.
    pub fn certify(&mut self, certificate: NodeCertificate) {
        self.certificate = Some(certificate);
    }

    /// A link has come up to a device that proved it holds `key`.
    pub fn link_up(&mut self, peer: Peer, key: PublicKey) {
        self.sleep.has_news = true;
        self.refused.remove(&key.address());
        if !self.accepts_link(&key) {
            return self.actions.push(Action::Close(peer));
        }
        let (recall, witness, payer) = Default::default();
        self.neighbours.insert(peer, Neighbour { key, recall, witness, payer, heard_at: None });
        self.tell_handover(peer);
        self.tell_equivocation(peer);
        if let Some(light) = &mut self.light {
            return light.wallet.link_up(peer, key.address());
        }
        self.gossip.link_up(&self.clock, peer, key.address(), Role::of(self.lattice.network(), &key.address()));
        self.feed.link_up(peer);
        self.sessions.link_up(&self.clock, &self.lattice, peer, key.address());
    }

    /// A link has gone down.
    pub fn link_down(&mut self, peer: Peer) {
        self.sleep.has_news = true;
        self.neighbours.remove(&peer);
        self.light.iter_mut().for_each(|light| light.wallet.link_down(peer));
        self.serving.exchange.link_down(peer);
        self.roots.link_down(peer);
        self.leaves.link_down(peer);
        self.gossip.link_down(peer);
        self.feed.link_down(peer);
        self.sessions.link_down(&self.clock, peer);
    }

    /// Handles a peer's bytes.
    pub fn receive(&mut self, peer: Peer, bytes: &[u8], now: Duration) {
        self.clock.advance(now);
        let Some(neighbour) = self.neighbours.get_mut(&peer) else { return };
        (neighbour.heard_at, self.sleep.has_news) = (Some(now), true);
        let key = neighbour.key;
        let message = Message::decode(bytes);
        *self.heard.entry(message.as_ref().map_or("garbled", Message::purpose)).or_default() += bytes.len() as u64;
        tracing::trace!(link = peer.0, bytes = bytes.len(), "heard {:.120}", format!("{message:?}"));
        let handled = message.ok_or(Offence::Garbled).and_then(|message| match self.light {
            Some(_) => self.receive_light(peer, message, bytes.len()),
            None => self.handle(peer, message),
        });
        self.lattice.update();
        if let Err(offence) = handled {
            tracing::warn!(peer = %key.address(), "hanging up on a peer that sent {offence}");
            self.ban(&key);
        }
    }

    /// Does what is due, makes it durable, and returns what the world is to do. Call it after each batch of events,
    /// and at [`Device::wake_at`]. After an error the device must not be used again.
    pub fn flush(&mut self, now: Duration) -> io::Result<Vec<Action>> {
        self.wake(now);
        self.watch_ledger();
        if self.light.is_some() { self.flush_light() } else { self.flush_full() }?;
        self.fall_asleep();
        Ok(std::mem::take(&mut self.actions))
    }

    fn flush_full(&mut self) -> io::Result<()> {
        self.poll_sessions();
        self.recall();
        self.claim();
        self.seek_witnesses();

        self.commit();
        if !self.storage_full {
            let receipts = self.take_due_receipts();
            if std::mem::take(&mut self.must_sync) || !receipts.is_empty() {
                self.sync_log();
                self.actions.extend(receipts);
            }
            self.save_roots();
        }
        self.failure.take().map_or(Ok(()), Err)?;
        self.compact()?;
        for (peer, message) in self.gossip.poll(&self.clock, &self.lattice, self.feed.upstream(&self.clock)) {
            self.send(peer, Message::Gossip(message));
        }
        for (peer, message) in self.feed.poll(&self.clock, &self.lattice, &self.gossip) {
            self.send(peer, Message::Feed(message));
        }
        self.feed.take_left_behind().into_iter().for_each(|peer| self.sessions.owe(peer));
        self.poll_roots();
        self.poll_light_peers();
        self.poll_leaves();
        self.log_uncounted();
        Ok(())
    }

    /// Makes durable all that has been written.
    pub fn sync(&mut self) -> io::Result<()> {
        if self.light.is_some() {
            return self.sync_light();
        }
        self.lattice.store_mut().sync()?;
        self.owner.as_mut().map_or(Ok(()), |owner| owner.wallet_log.sync())
    }

    /// Lets the caller insert what it has verified. The feed carries any checkpoint that then counts.
    pub fn admit<T>(&mut self, insert: impl FnOnce(&mut Lattice<Log<D::File>>) -> T) -> T {
        self.sleep.has_news = true;
        let inserted = insert(&mut self.lattice);
        self.lattice.update();
        inserted
    }

    /// All that it holds, with the verdicts up to date.
    pub fn lattice(&self) -> &Lattice<Log<D::File>> {
        &self.lattice
    }

    /// Who it is.
    pub fn identity(&self) -> &Identity {
        &self.identity
    }

    /// The keys at the other ends of its links.
    pub fn peers(&self) -> impl ExactSizeIterator<Item = &PublicKey> {
        self.neighbours.values().map(|neighbour| &neighbour.key)
    }

    /// The bytes received since the start, by [`Message::purpose`].
    pub fn heard(&self) -> &BTreeMap<&'static str, u64> {
        &self.heard
    }

    /// Whether checkpoints are arriving.
    pub fn is_fed(&self) -> bool {
        self.feed.is_flowing(&self.clock)
    }

    /// The number of the next checkpoint, if that or a later one has been held for some seconds and none has counted.
    /// Nothing more becomes final here until it does.
    pub fn uncounted_checkpoint(&self) -> Option<u64> {
        self.gossip.uncounted_checkpoint()
    }

    /// Whether the last write failed. The device then takes no blocks and signs none, until there is room.
    pub fn is_storage_full(&self) -> bool {
        self.storage_full
    }

    /// Tells it the time of day, in minutes since 1970. The ledger writes that in the state roots that it signs.
    pub fn set_minute(&mut self, minute: u32) {
        self.roots.set_minute(minute);
    }

    /// The newest state root that it has seen.
    pub fn state_root(&self) -> Option<StateRoot> {
        self.light.as_ref().map_or_else(|| self.roots.newest(), |light| light.wallet.root())
    }

    /// The number of a state root that the ledger signed, and that is not the root of its checkpoint's state.
    pub fn false_state_root(&self) -> Option<u64> {
        self.roots.false_root()
    }

    fn poll_roots(&mut self) {
        let is_signing = self.ledger.as_ref().is_some_and(|ledger| ledger.report.state == SettlementState::Signing);
        self.roots.update(&self.lattice, &self.clock, if is_signing { Some(&self.identity.key) } else { None });
        let peers = self.neighbours.keys().copied().filter(|peer| self.serving.exchange.hello(*peer).is_none());
        let neighbours = peers.map(|peer| FullNeighbour {
            peer,
            counted: self.gossip.tip(peer).unwrap_or(0),
            is_fed: self.feed.is_feeding(peer),
        });
        for (peer, root) in self.roots.poll(&self.lattice, &self.clock, neighbours) {
            self.send(peer, Message::Light(kestrel_light::Message::Root(root)));
        }
    }

    /// Makes the proving root durable now and then, after its checkpoint. If the disk refuses, the old file stays.
    fn save_roots(&mut self) {
        if !self.roots.wants_saving() {
            return;
        }
        self.sync_log();
        if self.failure.is_none() {
            _ = self.roots.save(&mut self.disk);
        }
    }

    fn handle(&mut self, peer: Peer, message: Message) -> Result<(), Offence> {
        let (key, known, is_charged) = (self.neighbours[&peer].key.address(), self.lattice.len(), message.has_runs());
        let handled = self.dispatch(peer, message);
        if is_charged {
            self.budgets.charge(self.clock.now(), &self.lattice, key, known);
        }
        handled
    }

    fn dispatch(&mut self, peer: Peer, message: Message) -> Result<(), Offence> {
        let sender = self.sender(peer);
        match message {
            Message::Feed(feed::Message::Push(..))
            | Message::Gossip(gossip::Message::Runs(_) | gossip::Message::Checkpoints(_))
                if self.storage_full => {}
            Message::Session(_) if message.has_runs() && sender.allowance == 0 => {}
            Message::Optional { .. } => {}
            Message::Light(message) => self.serve(peer, message)?,
            Message::Receipt(receipt) => self.take_receipt(peer, receipt)?,
            Message::Session(message) => self.with_sessions(|sessions, cx| sessions.receive(cx, peer, message)),
            _ if self.is_light_peer(peer) => {}
            Message::Keep(run) => self.keep(peer, run)?,
            Message::Recall(height) => self.answer_recall(peer, height),
            Message::Recalled { caught_up, head, evidence } => {
                self.take_recalled(peer, caught_up, head, evidence.map(|evidence| *evidence))?
            }
            Message::Gossip(message) => self.gossip.receive(&self.clock, &mut self.lattice, sender, message)?,
            Message::Feed(message) => self.feed.receive(&self.clock, &mut self.lattice, peer, message),
        }
        Ok(())
    }

    fn log_uncounted(&mut self) {
        match (std::mem::replace(&mut self.uncounted, self.gossip.uncounted_checkpoint()), self.uncounted) {
            (before, Some(number)) if before != Some(number) => {
                tracing::warn!(number, "a checkpoint cannot be counted, so nothing more is final here until it is")
            }
            (Some(number), None) => tracing::info!(number, "the checkpoint has been counted"),
            _ => {}
        }
    }

    fn sender(&self, peer: Peer) -> gossip::Sender {
        let key = self.neighbours[&peer].key.address();
        gossip::Sender { peer, allowance: self.budgets.allowance(self.clock.now(), &self.lattice, &key) }
    }

    /// Writes the log, once every block in it that was signed here is durable in the wallet log.
    fn commit(&mut self) {
        if let Some(owner) = self.owner.as_mut().filter(|owner| owner.has_signed) {
            owner.has_signed = false;
            self.failure = self.failure.take().or(owner.wallet_log.sync().err());
        }
        if self.failure.is_some() {
            return;
        }
        let failure = self.lattice.store_mut().commit().err();
        if let Some(error) = failure.as_ref().filter(|_| !self.storage_full) {
            tracing::error!("cannot write the log, so taking no more blocks for now: {error}");
        }
        self.storage_full = failure.is_some();
    }

    fn sync_log(&mut self) {
        self.failure = self.failure.take().or(self.lattice.store_mut().sync().err());
        if !self.storage_full {
            self.durable_len = self.lattice.len();
        }
    }

    fn send(&mut self, peer: Peer, message: Message) {
        self.actions.push(Action::Send(peer, message));
    }
}

/// What no honest peer sends.
#[derive(Debug, thiserror::Error)]
enum Offence {
    #[error("bytes that are no message")]
    Garbled,
    #[error("another account's blocks to witness")]
    NotItsOwn,
    #[error("a receipt that it did not sign")]
    Receipt,
    #[error("false evidence of what this wallet has signed")]
    Evidence,
    #[error(transparent)]
    Gossip(#[from] gossip::Offence),
    #[error(transparent)]
    Forged(#[from] kestrel_proof::Forged),
}
