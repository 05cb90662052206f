//! The role of a light wallet: a [`LightWallet`], its log, and the bundles that it carries unopened for full nodes.

use std::io;
use std::time::Duration;

use kestrel_lattice::{
    Address, BlockId, Checkpoint, Keyring, Lattice, MemoryStore, NamedWinners, Network, Run, WinnerBatch,
};
use kestrel_light::{Ability, Hello, Item, LightWallet, Record};
use kestrel_proof::{AccountStanding, Builder, Evidence, Prover, Span, Standings, StateRoot, Verified};
use kestrel_store::{Disk, Error, RecordLog, ReplaceError, WinnersFile};
use kestrel_sync::session::{self, Health, Output, Sessions};
use kestrel_sync::{Budgets, Clock, Config, Peer, Timer, gossip};
use kestrel_wallet::{HeadReply, Identity, KeepRequest, Keeping, RunSource, View};

use crate::node::other_role;
use crate::node::role::{NewPayments, Role};
use crate::node::role_files::{ReadLog, log_name, read_log};
use crate::node::room;
use crate::node::witness;
use crate::{Context, Message, Node, Offence};

pub(crate) struct Light<D: Disk> {
    pub wallet: LightWallet,
    log: RecordLog<D::File>,
    /// How many bytes of that the start would not believe.
    pub dropped_bytes: usize,
    /// Records for which the disk has had no room yet. Compaction bounds them, as it does the wallet's heap.
    unwritten: Vec<Record>,
    /// Whether any record since the last sync says more than the wallet log does.
    needs_sync: bool,
    /// Whether any record that makes a payment final, or has a leaf, is still to be written; and whether one may be in the
    /// file and not synced.
    has_unwritten_finality: bool,
    has_unsynced_finality: bool,
    /// The newest state root when this run last made such a record, or followed a new ledger key. Until then, its newest leaf's.
    pub root_of_finality: u64,
    /// Since when blocks that it carries for others may have been unsynced.
    carried_unsynced_since: Option<Duration>,
    ledger_keys: u32,
    /// A full node's stand-in has none.
    bundle_relay: Option<BundleRelay<D>>,
    pub other_role: other_role::OtherRole,
}

/// A light wallet's part in sessions. It has no lattice of its own, so they are given an empty one.
struct BundleRelay<D: Disk> {
    sessions: Sessions<D::Pieces>,
    lattice: Lattice<MemoryStore>,
}

impl<D: Disk> Node<D> {
    /// The light wallet, if it is one.
    pub fn light_wallet(&self) -> Option<&LightWallet> {
        Some(&self.role.light()?.wallet)
    }
}

impl<D: Disk> Light<D> {
    pub fn open(disk: &mut D, network: &Network, identity: &Identity, seed: [u8; 32]) -> Result<Self, Error> {
        let enrolment = identity.enrolment.clone().expect("a light wallet's owner is enrolled");
        let names = disk.names()?;
        kestrel_store::check_format(disk, &names)?;
        let name = log_name(&identity.address());
        let read = read_log(disk, network, &name)?;
        let mut other_role = other_role::check_block_log(disk, network, identity)?;
        let mut light = Self::with_log(disk, network, identity, (name, read), seed)?;
        for (conflict, proof) in std::mem::take(&mut other_role.conflicts) {
            light.wallet.add_conflict(conflict, proof);
        }
        light.wallet.add_waivers(std::mem::take(&mut other_role.waived));
        light.wallet.heed(&std::mem::take(&mut other_role.warnings));
        light.wallet.heed(&crate::node::warnings::read(disk, &identity.address()));
        let lattice = Lattice::new(network.clone(), MemoryStore::default());
        let mut sessions = Sessions::open(&lattice, disk.pieces(), identity.key.clone(), Some(enrolment), &seed);
        sessions.become_carrier();
        (light.bundle_relay, light.other_role) = (Some(BundleRelay { sessions, lattice }), other_role);
        Ok(light)
    }

    /// A wallet with this log, which carries no bundles.
    pub fn open_log(
        disk: &mut D,
        network: &Network,
        identity: &Identity,
        name: String,
        seed: [u8; 32],
    ) -> Result<Self, Error> {
        let read = read_log(disk, network, &name)?;
        Self::with_log(disk, network, identity, (name, read), seed)
    }

    fn with_log(
        disk: &mut D,
        network: &Network,
        identity: &Identity,
        (name, ReadLog { records, dropped_bytes, is_damaged }): (String, ReadLog),
        seed: [u8; 32],
    ) -> Result<Self, Error> {
        let enrolment = identity.enrolment.clone().expect("a light wallet's owner is enrolled");
        let (log, unwritten) = if is_damaged {
            tracing::error!(dropped = dropped_bytes, "the light wallet's log is corrupt; repairing it from peers");
            (RecordLog::open_damaged(disk, name)?, records.clone())
        } else {
            (RecordLog::open::<Record>(disk, name)?.0, Vec::new())
        };
        let wallet =
            LightWallet::open(network, identity.key.clone(), enrolment, records, &WinnersFile::read(disk), seed);
        let root_of_finality = wallet.held().last_root().min(wallet.root().map_or(0, |root| root.number));
        Ok(Self {
            wallet,
            log,
            dropped_bytes,
            unwritten,
            needs_sync: true,
            has_unwritten_finality: false,
            has_unsynced_finality: true,
            root_of_finality,
            carried_unsynced_since: None,
            ledger_keys: 0,
            bundle_relay: None,
            other_role: other_role::OtherRole::default(),
        })
    }

    pub fn log_format(&self) -> u32 {
        self.log.format()
    }

    /// Moves the wallet's new records to those that are to be written.
    fn gather(&mut self) {
        self.needs_sync |= self.wallet.has_records();
        let mut records = self.wallet.take_records();
        if records.iter().any(Record::is_guarded) {
            records.push(self.wallet.set_finality_serial(self.wallet.finality_serial().saturating_add(1)));
            self.has_unwritten_finality = true;
            self.root_of_finality = self.wallet.root().map_or(0, |root| root.number);
        }
        self.unwritten.extend(records);
    }

    /// Makes the log count on from this serial, unless it is further.
    pub fn raise_finality_serial(&mut self, serial: u64) {
        if self.wallet.finality_serial() < serial {
            self.unwritten.push(self.wallet.set_finality_serial(serial));
            (self.has_unwritten_finality, self.needs_sync) = (true, true);
        }
    }

    pub fn try_write(&mut self, cx: &mut Context<D>) -> io::Result<()> {
        self.gather();
        if self.log.is_damaged() {
            self.repair(cx)?
        } else {
            self.log.append(&self.unwritten)?
        }
        self.unwritten.clear();
        self.has_unsynced_finality |= std::mem::take(&mut self.has_unwritten_finality);
        Ok(())
    }

    /// Replaces a damaged log. Until that works, all its records count as unwritten.
    fn repair(&mut self, cx: &mut Context<D>) -> io::Result<()> {
        match self.log.replace(&mut cx.disk, &self.unwritten) {
            Ok(()) => Ok(()),
            Err(ReplaceError::Harmless(error)) => Err(error),
            Err(ReplaceError::Fatal(error)) => {
                let kind = error.kind();
                cx.note_sync(Err(error));
                Err(kind.into())
            }
        }
    }

    /// No promise waits for what a walker carries, but she may be the only way out, and her battery may not last.
    fn sync_carried(&mut self, cx: &mut Context<D>) {
        if self.is_durable() || !self.wallet.is_carrying() || cx.storage_full {
            self.carried_unsynced_since = None;
            return;
        }
        let since = *self.carried_unsynced_since.get_or_insert(cx.clock.now());
        if cx.clock.expired(Timer::SyncCarried, since) {
            self.carried_unsynced_since = None;
            self.keep_now(cx);
        }
    }

    /// Only the next [`Role::write`] says that there is room again, since a stand-in shares the disk with a lattice.
    fn keep_now(&mut self, cx: &mut Context<D>) {
        if let Err(error) = self.try_write(cx) {
            cx.note_write(Err(error));
        }
        self.sync(cx);
    }

    fn compact(&mut self, cx: &mut Context<D>) {
        self.gather();
        let Some(records) = self.wallet.compact(&cx.clock, self.log.grown()) else { return };
        match self.log.replace(&mut cx.disk, &records) {
            Ok(()) => (self.unwritten, self.needs_sync) = (Vec::new(), false),
            Err(ReplaceError::Fatal(error)) => cx.failure = Some(error),
            Err(ReplaceError::Harmless(error)) => {
                tracing::warn!("cannot rewrite the light wallet's log, so it goes on growing: {error}");
                // Either list brings the old file up to date. On a full disk the shorter one bounds the heap.
                if records.len() < self.unwritten.len() {
                    (self.unwritten, self.needs_sync) = (records, true);
                }
            }
        }
    }
}

impl<D: Disk> BundleRelay<D> {
    fn work(
        &mut self,
        cx: &mut Context<D>,
        work: impl FnOnce(&mut Sessions<D::Pieces>, &mut session::Context<MemoryStore>),
    ) {
        let health = Health {
            caught_up: false,
            vouches: false,
            has_room: !cx.storage_full,
            is_fed: false,
            is_paced: false,
            is_settling: false,
            is_behind: false,
            is_opening_circuit: false,
            is_village_starting: false,
        };
        let (lattice, budgets, mut out) = (&mut self.lattice, &mut Budgets::default(), Vec::new());
        let (clock, config) = (&cx.clock, &cx.config);
        work(&mut self.sessions, &mut session::Context { clock, config, lattice, budgets, health, out: &mut out });
        for output in out {
            if let Output::Send(peer, message) = output {
                cx.send(peer, message);
            }
        }
    }
}

impl<D: Disk> Role<D> for Light<D> {
    fn network(&self) -> &Network {
        self.wallet.held().network()
    }

    fn newest_root(&self) -> Option<StateRoot> {
        self.wallet.root()
    }

    fn is_caught_up(&self) -> bool {
        self.wallet.view().is_caught_up()
    }

    fn ledger_keys(&self) -> u32 {
        self.ledger_keys
    }

    fn follow_key_rotation(&mut self, cx: &mut Context<D>, checkpoint: &Checkpoint) -> bool {
        let is_news = self.wallet.follow_key_rotation(&cx.clock, checkpoint);
        self.ledger_keys += u32::from(is_news);
        is_news
    }

    fn equivocation(&self) -> Option<u64> {
        self.wallet.equivocation().map(|(number, _)| *number)
    }

    fn proof_of_equivocation(&self) -> Vec<Checkpoint> {
        self.wallet.equivocation().map_or(Vec::new(), |(_, proof)| proof.clone())
    }

    fn standings(&self) -> &Standings {
        self.wallet.standings()
    }

    fn add_standing(&mut self, standing: &AccountStanding) -> bool {
        self.wallet.add_standing(standing)
    }

    fn named_winners(&self) -> &NamedWinners {
        self.wallet.held().named_winners()
    }

    fn add_winners(&mut self, clock: &Clock, batch: &WinnerBatch) {
        self.wallet.add_winners(clock, batch);
    }

    fn write(&mut self, cx: &mut Context<D>) {
        let written = self.try_write(cx);
        cx.note_write(written);
    }

    fn begin_sync(&mut self) {
        self.log.begin_sync();
    }

    fn sync(&mut self, cx: &mut Context<D>) {
        cx.note_sync(self.log.sync());
        self.needs_sync &= !cx.is_sound();
        self.has_unsynced_finality &= cx.failure.is_some();
    }

    fn is_durable(&self) -> bool {
        !self.needs_sync && !self.wallet.has_records()
    }

    fn has_unsynced_finality(&self) -> bool {
        self.has_unwritten_finality || self.has_unsynced_finality || self.wallet.has_records()
    }

    fn link_up(&mut self, cx: &mut Context<D>, peer: Peer) {
        self.wallet.note_link(&cx.clock);
        cx.send(peer, kestrel_light::Message::Hello(self.wallet.hello()));
    }

    fn link_down(&mut self, cx: &mut Context<D>, peer: Peer) {
        if let Some(relay) = &mut self.bundle_relay {
            relay.sessions.link_down(&cx.clock, peer);
        }
    }

    fn receive(&mut self, cx: &mut Context<D>, peer: Peer, message: Message) -> Result<(), Offence> {
        match message {
            Message::Session(message) => {
                let Some(relay) = &mut self.bundle_relay else { return Ok(()) };
                // An advertisement shows that the neighbour has had our hello, and may overtake its own.
                if let session::Message::Advert(..) = message {
                    relay.sessions.light_link_up(&cx.clock, peer, cx.address_of(peer));
                }
                relay.work(cx, |sessions, cx| sessions.receive(cx, peer, message));
            }
            Message::Gossip(gossip::Message::Checkpoints(checkpoints)) => {
                let is_key_rotation =
                    checkpoints.first().is_some_and(|checkpoint| self.follow_key_rotation(cx, checkpoint));
                if !is_key_rotation {
                    self.wallet.note_equivocation(&checkpoints);
                }
            }
            // A full node sends these until it has had our hello.
            _ => {}
        }
        Ok(())
    }

    fn catch_up(&mut self, cx: &mut Context<D>) {
        self.wallet.follow(&cx.clock, &cx.transport);
        self.wallet.set_village_starting(cx.start_up.is_village_starting(&cx.clock));
        self.wallet.drop_needless_errands(&cx.clock, &cx.exchange);
    }

    fn poll(&mut self, cx: &mut Context<D>) -> io::Result<()> {
        let was_restored = self.is_caught_up();
        self.wallet.set_awaiting_stamp(cx.start_up.awaits_stamp());
        self.wallet.ask(&cx.clock, &mut cx.transport, &mut cx.exchange);
        if !was_restored && self.is_caught_up() && cx.failure.is_none() {
            // After a power cut there may be no certified node in reach to restore it again.
            self.keep_now(cx);
        }
        let messages = self.wallet.spread(&cx.clock, &cx.transport.router, &mut cx.exchange);
        cx.send_all(messages);
        if let Some(relay) = &mut self.bundle_relay {
            relay.sessions.set_far_readers(|origin| cx.transport.floor.is_starved(&cx.clock, *origin));
            relay.work(cx, |sessions, cx| sessions.poll_carrier(cx));
        }
        if cx.failure.is_none() {
            self.compact(cx);
            self.sync_carried(cx);
        }
        cx.failure.take().map_or(Ok(()), Err)
    }

    fn has_owner(&self) -> bool {
        true
    }

    fn view(&self) -> Box<dyn View + '_> {
        Box::new(self.wallet.view())
    }

    fn insert_own_run(&mut self, cx: &Context<D>, run: &Run, source: RunSource) -> bool {
        self.gather();
        let is_done = self.wallet.insert_own_run(&cx.clock, run, source);
        if source == RunSource::WalletLog {
            // A restart would make these records again from the wallet log.
            self.unwritten.extend(self.wallet.take_records());
        }
        is_done
    }

    fn finish_inserting(&mut self, _: Option<BlockId>) {}

    fn look_up_payee(&mut self, cx: &Context<D>, payee: Address) -> bool {
        if cx.is_enrolled_neighbour(self.network(), &payee) {
            self.wallet.note_enrolled(payee);
            return false;
        }
        self.wallet.look_up_payee(&cx.clock, &cx.transport.router, payee);
        true
    }

    fn take_claimable(&mut self) -> Vec<BlockId> {
        self.wallet.take_claimable()
    }

    fn list(&mut self) -> NewPayments {
        // A restart would find her own payments again in the wallet log, but might number them otherwise than the page has.
        let listing = self.wallet.list();
        self.needs_sync |= !listing.payments.is_empty();
        NewPayments { listing, needs_sync: !self.is_durable() }
    }

    fn fetch_own(&mut self, cx: &mut Context<D>, peer: Peer, id: BlockId) {
        cx.exchange.fetch(peer, Item::Leaf(id));
        cx.exchange.fetch(peer, Item::Chain(id));
    }

    fn has_some_of_chain(&self) -> bool {
        self.wallet.has_some_of_chain()
    }

    fn restore_from_neighbours(&mut self, _: bool) {
        self.wallet.restore_from_neighbours();
    }

    fn proof_spans(&self, config: &Config, head: BlockId, cents: u64, sure_bytes: usize) -> Option<Vec<Span>> {
        let held = self.wallet.held();
        if room::most_proof_bytes(held, head) <= sure_bytes {
            return None;
        }
        room::proof_spans((held, held.blocks()), config, head, cents, sure_bytes)
    }

    fn evidence_for_witness(&self, cx: &Context<D>, request: &KeepRequest) -> Option<Evidence> {
        Some(witness::evidence(cx, self.wallet.held(), request))
    }

    fn admit(&mut self, cx: &mut Context<D>, peer: Peer, evidence: Evidence) -> Result<Verified, Offence> {
        Ok(self.wallet.admit(&cx.clock, cx.address_of(peer), evidence)?)
    }

    fn holds_for_witness(&self, id: &BlockId) -> bool {
        self.wallet.held().holds(id)
    }

    fn fetch_for_witness(&mut self, cx: &mut Context<D>, peer: Peer, id: BlockId) -> Keeping {
        if self.wallet.is_too_long_to_keep(&id) {
            return Keeping::Full;
        }
        cx.exchange.fetch(peer, Item::Chain(id));
        Keeping::Fetching
    }

    fn keep(&mut self, cx: &mut Context<D>, _: Peer, id: BlockId, _: Duration) -> Keeping {
        let keeping = self.wallet.keep(&cx.clock, id);
        // Even an anchored block, for which it writes nothing new, may not have been synced.
        self.needs_sync |= keeping == Keeping::Kept;
        keeping
    }

    fn can_report_heads(&self) -> bool {
        true
    }

    fn height_of(&self, address: &Address) -> u32 {
        let held = self.wallet.held();
        let head = held.tips(*address).next().max(held.newest(address).map(|base| base.head));
        head.map_or(0, |head| head.seq + 1)
    }

    fn head_reply(&self, cx: &Context<D>, peer: Peer, height: u32) -> HeadReply {
        let (held, account) = (self.wallet.held(), cx.address_of(peer));
        let (base, tip) = (held.newest(&account), held.tips(account).next());
        let head = tip.max(base.as_ref().map(|base| base.head));
        if let Some((tip, evidence)) = self.wallet.unrooted_tip(account)
            && Some(tip) > head
        {
            let evidence = if tip.seq >= height { evidence } else { Evidence::default() };
            return HeadReply { is_caught_up: true, head: Some(tip), evidence, checkpoints: Vec::new() };
        }
        let mut builder = Builder::new(held, Evidence::MOST_BYTES);
        if let Some(base) = base.filter(|base| base.head.seq >= height) {
            _ = builder.add_base(base.id(), &[], 0);
        }
        // All that she lacks goes at once, since a carried block may not be kept for long.
        if let Some(tip) = tip.filter(|tip| tip.seq >= height && Some(*tip) == head) {
            _ = builder.whole(usize::MAX, |builder| builder.add_tail(&tip, tip.seq + 1 - height));
        }
        HeadReply { is_caught_up: true, head, evidence: builder.finish_message(), checkpoints: Vec::new() }
    }

    fn ability(&mut self, _: &Context<D>) -> Ability {
        Ability::default()
    }

    fn greet(&mut self, cx: &mut Context<D>, peer: Peer, theirs: &Hello) {
        let address = cx.address_of(peer);
        if let Some(relay) = &mut self.bundle_relay {
            relay.sessions.light_link_up(&cx.clock, peer, address);
        }
        self.wallet.greet(&cx.clock, &mut cx.exchange, peer, address, theirs);
    }

    fn hear_root(&mut self, _: Peer, root: StateRoot) {
        self.wallet.hear_root(root);
    }

    fn hear_supply(
        &mut self,
        cx: &mut Context<D>,
        peer: Peer,
        item: &Item,
        is_needed: bool,
        evidence: Evidence,
    ) -> Result<Verified, Offence> {
        Ok(self.wallet.hear_supply(&cx.clock, cx.address_of(peer), item, is_needed, evidence)?)
    }
}
