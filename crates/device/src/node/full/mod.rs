//! The role of a full node: a lattice of every block, and the gossip, feed and sessions that replicate it. The ledger is
//! a full node with no owner.
//!
//! | Module | Is |
//! |---|---|
//! | `sessions`, `compaction` | its bulk transfers, and its background work on the log |
//! | `boat` | admitting the bundles of a file |
//! | `roots` | its state roots and its state tree |
//! | `lag` | whether it knows that it is behind |
//! | `age` | how long ago the ledger last answered it |
//! | `serving`, `conflicts`, `head_queries` | what it does for light wallets |
//! | `neighbours` | what it does for its neighbours' owners |
//! | `stand_in` | the light wallet that serves its owner while it is far behind |
//! | `settlement` | what a ledger knows of its database |

pub(crate) mod age;
mod boat;
mod bridge;
pub(crate) mod compaction;
pub(crate) mod conflicts;
mod doubts;
mod head_queries;
mod lag;
mod neighbours;
mod payees;
pub mod roots;
mod serving;
mod sessions;
pub mod settlement;
mod signature_requests;
pub(crate) mod stand_in;
mod starved;
mod statuses;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::time::Duration;

use kestrel_lattice::{
    Address, Block, BlockId, BlockStore, Checkpoint, Hash, Lattice, LocalBody, NamedWinners, Network, PublicKey, Run,
    WinnerBatch,
};
use kestrel_light::{Ability, Arrival, Hello, Item, Query};
use kestrel_proof::{
    AccountStanding, Evidence, Flags, FullProver, Judgement, Prover, Span, Standings, StateRoot, Verified,
};
use kestrel_store::{Disk, Error, Log, ReplaceError};
use kestrel_sync::feed::{self, Feed};
use kestrel_sync::gossip::{self, Gossip};
use kestrel_sync::session::{self, Job, Output, Sessions};
use kestrel_sync::{Budgets, Clock, Config, Peer, cap};
use kestrel_wallet::full::FullAccount;
use kestrel_wallet::{HeadReply, Identity, Keep, KeepRequest, Keeping, RunSource, View};

use self::roots::{FullNeighbour, Roots};
use self::serving::Source;
use self::stand_in::StandIn;
use crate::node::light::Light;
use crate::node::role::{NewPayments, Role};
use crate::node::room;
use crate::node::witness;
use crate::{Context, Message, Node, Offence};

/// The blocks that one look at the owner's page may read through, so that payments and links get their turns too.
const HISTORY_SLICE: u32 = 20_000;
/// The log and the state roots are synced once in so many blocks, which is five seconds of the peak. After a power cut every
/// full node fetches what it has lost, over the roads that the phones need just then.
const SYNC_EVERY: u32 = 2048;

pub(crate) struct Full<D: Disk> {
    pub lattice: Lattice<Log<D::File>>,
    pub standings: Standings,
    /// The ledger has none.
    account: Option<FullAccount>,
    pub stand_in: Option<Box<StandIn<D>>>,
    stand_ins: stand_in::StandIns,
    /// Only the ledger has one.
    ledger: Option<settlement::Ledger>,
    pub gossip: Gossip,
    pub feed: Feed,
    pub sessions: Sessions<D::Pieces>,
    /// What the sessions have asked for since the last flush.
    outputs: Vec<Output>,
    jobs: Vec<Job>,
    budgets: Budgets,
    roots: Roots<D::File>,
    serving: serving::Serving,
    age: age::Age,
    starvation: starved::Starvation,
    compaction: compaction::Compaction<D::File>,
    /// The sources that each full neighbour has been asked for, on behalf of its requests for receipts.
    sources: BTreeMap<Peer, BTreeSet<BlockId>>,
    /// The blocks below this are durable in the log, or are the owner's own and in her wallet log.
    durable_len: u32,
    /// The [`finality`] of what the log holds, and of what it held when it was last synced in this run.
    written_finality: (Hash, u32),
    durable_finality: Option<(Hash, u32)>,
    /// The log has a block of the owner's that may not be durable there. Tools read only the log.
    must_sync: bool,
    has_unsynced_own_block: bool,
    /// How many blocks it had at the last of those syncs, or at its start.
    len_at_periodic_sync: u32,
    /// The lattice's revisions when the owner's page was last durable.
    shown_revisions: u64,
    /// Its last checkpoint, and when that began to count if it was in this run.
    counted: (u64, Option<Duration>),
    backlog: sessions::Backlog,
    bridge: bridge::Bridge,
    lag_watch: lag::LagWatch,
    doubts: doubts::DoubtsFile,
    /// The uncounted checkpoint that was last logged.
    uncounted: Option<u64>,
    /// How many blocks were void when the owner's indexes were begun.
    void_blocks: u32,
    /// Whether its owner makes do with what light wallets have brought, though it has not caught up.
    is_restored_from_neighbours: bool,
    pub other_role: crate::node::other_role::OtherRole,
    /// The network under a new ledger key that the lattice is to follow once the disk has room.
    next_network: Option<Network>,
    /// A handover that a light neighbour has brought. It is followed once a bundle is on its way, since until then the node
    /// could prove nothing under the new key, and its light neighbours would no longer believe what it proves under the old.
    brought_handover: Option<Checkpoint>,
}

/// What only a full node can be asked.
impl<D: Disk> Node<D> {
    /// All that it holds, with the verdicts up to date. It must not be a light wallet.
    pub fn lattice(&self) -> &Lattice<Log<D::File>> {
        &self.full().expect("a light wallet has no lattice").lattice
    }

    /// The same, or None on a light wallet.
    pub fn lattice_if_full(&self) -> Option<&Lattice<Log<D::File>>> {
        Some(&self.full()?.lattice)
    }

    /// Lets the caller insert what it has verified. The feed carries any checkpoint that then counts. It must not be a
    /// light wallet.
    pub fn admit<T>(&mut self, cx: &mut Context<D>, insert: impl FnOnce(&mut Lattice<Log<D::File>>) -> T) -> T {
        cx.has_news = true;
        let lattice = &mut self.full_mut().expect("a light wallet has no lattice").lattice;
        let inserted = insert(lattice);
        lattice.update();
        inserted
    }

    /// Takes a run that the caller trusts, and gossips it as if a neighbour had brought it. It must not be a light wallet.
    pub fn publish(&mut self, cx: &mut Context<D>, run: &Run) {
        cx.has_news = true;
        let full = self.full_mut().expect("a light wallet has no lattice");
        full.insert_in_lattice(run, RunSource::Neighbour);
        full.lattice.update();
    }

    /// Whether checkpoints are arriving.
    pub fn is_fed(&self, cx: &Context<D>) -> bool {
        self.full().is_some_and(|full| full.feed.is_flowing(&cx.clock))
    }

    /// The number of the next checkpoint, if that or a later one has been held for some seconds and none has counted.
    /// Nothing more becomes final here until it does.
    pub fn uncounted_checkpoint(&self) -> Option<u64> {
        self.full()?.gossip.uncounted_checkpoint()
    }

    /// The number of a state root that the ledger signed, and that is not the root of its checkpoint's state.
    pub fn false_state_root(&self) -> Option<u64> {
        self.full()?.roots.false_root()
    }

    /// Whether it knows of a new ledger key, and its verdicts may still rest on checkpoints that are void.
    pub fn is_switching_ledger(&self) -> bool {
        self.full().is_some_and(|full| full.next_network.is_some() || full.lattice.is_switching())
    }

    pub(crate) fn full(&self) -> Option<&Full<D>> {
        self.role.full()
    }

    pub(crate) fn full_mut(&mut self) -> Option<&mut Full<D>> {
        self.role.full_mut()
    }

    /// Whether it is a full node with a certificate that has not expired, and is fit to answer light wallets.
    pub fn is_certified(&self) -> bool {
        self.full().is_some_and(|full| full.is_certified())
    }

    pub(crate) fn set_minute_of_roots(&mut self, minute: u32) {
        if let Some(full) = self.full_mut() {
            full.roots.set_minute(minute);
        }
    }
}

impl<D: Disk> Full<D> {
    pub fn open(disk: &mut D, network: &Network, identity: &Identity, seed: [u8; 32]) -> Result<Self, Error> {
        let mut log = Log::open(disk, network)?;
        let mut has_given_up = log.begin_resuming(disk);
        // A merge that was cut short ends under the ledger key that it began with.
        let known = if log.unfinished_merge().is_some() { network.with_handover(None) } else { network.clone() };
        let mut lattice = Lattice::new(known, log);
        if kestrel_sync::takes_roll_ups(network, &identity.address()) {
            lattice.take_roll_ups();
        }
        let mut other_role = crate::node::other_role::check_light_log(disk, &lattice, identity)?;
        let written_finality = finality(&lattice);
        if cap::holds_old_flood(&lattice) {
            has_given_up |= lattice.store_mut().give_up_rest();
        }
        if has_given_up {
            lattice.end_merge();
        }
        // A ledger key after the first has a voucher, so that nodes that do not know it yet will link to it.
        let is_ledger = identity.key.public() == *network.ledger();
        let unfinished = sessions::resume(&mut lattice, network, is_ledger);
        lattice.store_mut().end_resuming(disk, has_given_up)?;
        let (mut account, mut stand_in) = (None, None);
        if let Some(enrolment) = &identity.enrolment
            && !is_ledger
        {
            let open = Block::open(enrolment.clone());
            let open = lattice.insert(&network.id(&open), &open, None);
            let owners = account.insert(FullAccount::new(lattice.record(open).account));
            owners.warnings = crate::node::warnings::read(disk, &identity.address());
            if stand_in::keeps_light_log(disk, &identity.address(), other_role.awaits_backlog)? {
                other_role.warnings.unanswered.clear();
                other_role.warnings.disputed.clear();
            }
            owners.warnings.extend(std::mem::take(&mut other_role.warnings));
            lattice.update();
            stand_in = StandIn::resume(disk, &lattice, identity, &owners.warnings, &seed)?;
        }
        let role = kestrel_sync::Role::of(network, &identity.address());
        let mut sessions =
            Sessions::open(&lattice, disk.pieces(), identity.key.clone(), identity.enrolment.clone(), &seed);
        if has_given_up {
            tracing::error!("a merge that was cut short may need more memory than there is, so the rest is given up");
            sessions.give_up_merge();
        }
        if let Some(admission) = unfinished {
            sessions.resume(&lattice, admission);
        }
        // The disk may have had no room to end a merge, or a power cut may have left a new key in a stand-in's log alone.
        let keys = [network.handover(), stand_in.as_ref().and_then(|it| it.light.network().handover())];
        let next_key = keys.into_iter().flatten().find(|it| sessions::names_new_key(it, lattice.network()));
        let next_network = next_key.map(|it| network.with_handover(Some(it)));
        let (doubts, lag) = doubts::DoubtsFile::resume(disk, &mut lattice);
        Ok(Self {
            standings: Standings::default(),
            account,
            stand_in,
            stand_ins: stand_in::StandIns::default(),
            ledger: if is_ledger { Some(settlement::Ledger::new()) } else { None },
            gossip: Gossip::new(role, &seed),
            feed: Feed::new(role),
            sessions,
            outputs: Vec::new(),
            jobs: Vec::new(),
            budgets: Budgets::default(),
            roots: Roots::open(disk, &lattice)?,
            serving: serving::Serving::new(&seed),
            age: age::Age::new(&seed),
            starvation: starved::Starvation::new(&seed),
            compaction: compaction::Compaction::default(),
            sources: BTreeMap::new(),
            durable_len: 0,
            written_finality,
            durable_finality: None,
            must_sync: false,
            has_unsynced_own_block: false,
            len_at_periodic_sync: lattice.len(),
            shown_revisions: 0,
            counted: (lattice.last_checkpoint().0, None),
            backlog: sessions::Backlog::None,
            bridge: bridge::Bridge::default(),
            lag_watch: lag::LagWatch::new(lag, lattice.last_checkpoint().0),
            doubts,
            uncounted: None,
            void_blocks: lattice.void_blocks(),
            is_restored_from_neighbours: false,
            other_role,
            next_network,
            brought_handover: None,
            lattice,
        })
    }

    pub fn payment(&self, id: &BlockId) -> Option<Judgement> {
        let Some(at) = self.lattice.find(id) else { return self.loss_in_other_store(id) };
        let LocalBody::Send { .. } = self.lattice.fields(at).body else { return None };
        Some(FullProver::new(&self.lattice, None).judge(&id.account, id))
    }

    /// Which accounts are flagged, by all that it knows.
    pub fn flags(&self) -> Flags<'_, Log<D::File>> {
        let flags = Flags::new(&self.lattice, &self.standings);
        match &self.account {
            Some(account) => flags.with_conflicts(&account.warnings.conflicts),
            None => flags,
        }
    }

    /// Starts the owner's indexes afresh if blocks have become void, and says whether it did.
    pub fn forget_void_blocks(&mut self) -> bool {
        if self.void_blocks == self.lattice.void_blocks() {
            return false;
        }
        self.void_blocks = self.lattice.void_blocks();
        tracing::warn!(blocks = self.void_blocks, "dropped blocks that only a replaced ledger key vouched for");
        let Some(account) = &mut self.account else { return false };
        account.reset();
        self.is_restored_from_neighbours = false;
        true
    }

    fn insert_in_lattice(&mut self, run: &Run, source: RunSource) -> bool {
        let Some(run) = run.clone().trusted(self.lattice.network()) else { return true };
        if run.missing_parent(&self.lattice).is_some() {
            return false;
        }
        let known = self.lattice.len();
        let last = run.insert(&mut self.lattice);
        match source {
            RunSource::WalletLog if self.durable_len == known => self.durable_len = self.lattice.len(),
            RunSource::Neighbour if last.0 >= known => self.gossip.announce(last, None),
            _ => {}
        }
        self.has_unsynced_own_block |= source == RunSource::WalletLog;
        true
    }

    /// Whether its owner can go by what it holds. Only a node that has caught up tells others that they can.
    fn serves_owner(&self) -> bool {
        self.next_network.is_none() && (self.is_caught_up() || self.is_restored_from_neighbours)
    }

    /// Makes the lattice follow a new ledger key. That would refuse a bundle's checkpoints, which go in last, so the rest of
    /// the bundle goes in first. What a full disk refuses stays in memory, and only the ledger has enough for any bundle.
    ///
    /// This may write the log, so whatever the owner has signed must be durable in her wallet log.
    pub fn follow_next_network(&mut self, cx: &mut Context<D>) {
        while self.next_network.is_some() && self.sessions.has_rest() {
            if cx.failure.is_none() {
                self.write(cx);
            }
            if !cx.is_sound() && self.ledger.is_none() {
                return;
            }
            self.sessions.admit_slice(&mut self.lattice, cx.config.slice_blocks);
        }
        let Some(network) = self.next_network.take() else { return };
        self.lattice.insert_checkpoint(network.handover().expect("it has a new ledger key"));
        self.lattice.update();
    }

    fn account(&mut self) -> (&mut FullAccount, &Lattice<Log<D::File>>) {
        (self.account.as_mut().expect("the ledger has no owner"), &self.lattice)
    }

    fn sender(&self, cx: &Context<D>, peer: Peer) -> gossip::Sender {
        gossip::Sender { peer, allowance: self.budgets.allowance(cx.clock.now(), &self.lattice, &cx.address_of(peer)) }
    }

    fn dispatch(&mut self, cx: &mut Context<D>, peer: Peer, message: Message) -> Result<(), Offence> {
        let sender = self.sender(cx, peer);
        match message {
            // A reconciliation may still count on blocks that have just become void. The next flush restarts every link.
            _ if self.void_blocks != self.lattice.void_blocks() => {}
            // The agency's word counts whoever brings it, and a walker may be the only one who does.
            Message::Gossip(gossip::Message::Checkpoints(checkpoints))
                if checkpoints.iter().any(|it| sessions::names_new_key(it, self.network())) =>
            {
                if cx.is_light(peer) {
                    self.brought_handover =
                        checkpoints.into_iter().rfind(|it| sessions::names_new_key(it, self.network()));
                } else {
                    checkpoints.iter().for_each(|checkpoint| _ = self.follow_key_rotation(cx, checkpoint));
                }
            }
            Message::Feed(feed::Message::Push(..) | feed::Message::Delta(..))
            | Message::Gossip(gossip::Message::Runs(_) | gossip::Message::Checkpoints(_))
                if cx.storage_full => {}
            Message::Session(session::Message::Forks(_)) if sender.allowance == 0 => {}
            Message::Session(message) => self.with_sessions(cx, |sessions, cx| sessions.receive(cx, peer, message)),
            Message::Gossip(message) if !cx.is_light(peer) => {
                let known = self.lattice.len();
                self.gossip.receive(&cx.clock, &mut self.lattice, sender, message)?;
                self.feed.note_brought(&self.lattice, peer, known);
            }
            Message::Feed(message) if !cx.is_light(peer) => {
                self.feed.receive(&cx.clock, &mut self.lattice, peer, message)
            }
            _ => {}
        }
        Ok(())
    }

    fn poll_roots(&mut self, cx: &mut Context<D>) {
        let ledger_key = if self.may_sign_roots() { Some(&cx.identity.key) } else { None };
        self.roots
            .set_listening(self.settlement().is_some_and(|it| it.state == settlement::SettlementState::Listening));
        self.roots.update(&self.lattice, &cx.clock, ledger_key);
        let peers = cx.neighbours.iter().filter(|(peer, it)| !it.is_light && !self.feed.is_waiting(**peer));
        let neighbours = peers.map(|(&peer, _)| FullNeighbour {
            peer,
            counted: self.gossip.tip(peer).unwrap_or(0),
            is_fed: self.feed.is_feeding(peer),
        });
        for (peer, root) in self.roots.poll(&self.lattice, &cx.clock, neighbours) {
            cx.send(peer, kestrel_light::Message::Root(root));
        }
    }

    /// Syncs the log if that is due. The proving root is made durable now and then, after its checkpoint.
    fn sync_if_due(&mut self, cx: &mut Context<D>) {
        // A large bundle is synced when it ends.
        let is_periodic =
            self.lattice.len().saturating_sub(self.len_at_periodic_sync) >= SYNC_EVERY && !self.sessions.is_admitting();
        if cx.storage_full || !self.must_sync && !is_periodic && !self.roots.wants_saving() {
            return;
        }
        self.sync(cx);
        if is_periodic && cx.failure.is_none() {
            self.len_at_periodic_sync = self.lattice.len();
            cx.note_sync(self.roots.sync());
        }
        // After a harmless error the old file stays.
        if self.roots.wants_saving()
            && cx.failure.is_none()
            && let Err(ReplaceError::Fatal(error)) = self.roots.save(&mut cx.disk)
        {
            cx.failure = Some(error);
        }
    }

    /// A ledger that has gone back in time asks only its gateways what it has signed. So a gateway passes on no checkpoint
    /// or state root that a power cut could take from it.
    fn sync_as_gateway(&mut self, cx: &mut Context<D>) {
        let ledger = self.lattice.network().ledger();
        let is_gateway = cx.neighbours.iter().any(|(peer, neighbour)| !peer.is_circuit() && neighbour.key == *ledger);
        if !is_gateway || cx.storage_full {
            return;
        }
        let (counted, hash) = self.lattice.last_checkpoint();
        if self.durable_finality.is_none_or(|(durable, _)| durable != hash) {
            self.sync(cx);
        }
        if self.roots.newest().is_some_and(|root| root.number > counted) {
            cx.note_sync(self.roots.sync());
        }
    }

    fn log_uncounted(&mut self) {
        let uncounted = self.gossip.uncounted_checkpoint();
        match (self.uncounted, uncounted) {
            (before, Some(number)) if before != Some(number) => {
                tracing::warn!(number, "a checkpoint cannot be counted, so nothing more is final here until it is")
            }
            (Some(number), None) => tracing::info!(number, "the checkpoint has been counted"),
            _ => {}
        }
        self.uncounted = uncounted;
    }
}

/// The last checkpoint that counts, and how many blocks are final.
fn finality(lattice: &Lattice<impl BlockStore>) -> (Hash, u32) {
    (lattice.last_checkpoint().1, lattice.len() - lattice.provisional())
}

/// Evidence is checked under the newest ledger key, even if the lattice has yet to follow that.
impl<D: Disk> kestrel_lattice::Keyring for Full<D> {
    fn network(&self) -> &Network {
        Role::network(self)
    }

    fn key_of(&self, account: &Address) -> Option<PublicKey> {
        self.lattice.key(self.lattice.account(account)?)
    }

    fn holds(&self, id: &BlockId) -> bool {
        self.lattice.find(id).is_some()
    }
}

impl<D: Disk> Role<D> for Full<D> {
    fn network(&self) -> &Network {
        self.next_network.as_ref().unwrap_or(self.lattice.network())
    }

    fn newest_root(&self) -> Option<StateRoot> {
        self.roots.newest()
    }

    fn is_caught_up(&self) -> bool {
        self.lattice.store().is_caught_up()
    }

    fn ledger_keys(&self) -> u32 {
        self.lattice.resets() + self.stand_ins.ledger_keys
    }

    fn follow_key_rotation(&mut self, cx: &mut Context<D>, checkpoint: &Checkpoint) -> bool {
        let is_news = sessions::names_new_key(checkpoint, self.network());
        if is_news {
            self.next_network = Some(self.network().with_handover(Some(checkpoint)));
            self.follow_next_network(cx);
            self.share_ledger_key(&cx.clock);
        }
        is_news
    }

    fn equivocation(&self) -> Option<u64> {
        self.lattice.equivocation()
    }

    fn proof_of_equivocation(&self) -> Vec<Checkpoint> {
        gossip::rival_checkpoints(&self.lattice).take(3).flatten().collect()
    }

    fn standings(&self) -> &Standings {
        &self.standings
    }

    fn add_standing(&mut self, standing: &AccountStanding) -> bool {
        self.standings.insert(self.next_network.as_ref().unwrap_or(self.lattice.network()), standing)
    }

    fn named_winners(&self) -> &NamedWinners {
        self.lattice.named_winners()
    }

    fn add_winners(&mut self, clock: &Clock, batch: &WinnerBatch) {
        self.lattice.insert_winners(batch);
        self.lattice.update();
        self.share_ledger_key(clock);
        if let Some(stand_in) = &mut self.stand_in
            && stand_in.light.network().ledger() == self.lattice.network().ledger()
        {
            stand_in.light.add_winners(clock, batch);
        }
    }

    fn write(&mut self, cx: &mut Context<D>) {
        let written = self.lattice.store_mut().commit();
        if written.is_ok() {
            self.written_finality = finality(&self.lattice);
        }
        let stand_in = self.stand_in.as_mut().map_or(Ok(()), |stand_in| stand_in.light.try_write(cx));
        cx.note_write(written.and(stand_in));
    }

    fn begin_sync(&mut self) {
        self.lattice.store_mut().begin_sync();
        if let Some(stand_in) = &mut self.stand_in {
            stand_in.light.begin_sync();
        }
    }

    fn has_unsynced_own_block(&self) -> bool {
        self.has_unsynced_own_block
    }

    fn sync(&mut self, cx: &mut Context<D>) {
        cx.note_sync(self.lattice.store_mut().sync());
        self.durable_finality = Some(self.written_finality);
        if let Some(stand_in) = &mut self.stand_in {
            stand_in.light.sync(cx);
        }
        if cx.is_sound() {
            (self.durable_len, self.must_sync, self.has_unsynced_own_block) = (self.lattice.len(), false, false);
        }
    }

    fn is_durable(&self) -> bool {
        self.durable_len == self.lattice.len() && self.stand_in.as_ref().is_none_or(|it| it.light.is_durable())
    }

    fn has_unsynced_finality(&self) -> bool {
        self.durable_finality != Some(finality(&self.lattice))
            || self.stand_in.as_ref().is_some_and(|it| it.light.has_unsynced_finality())
            || self.next_network.is_some()
    }

    fn link_up(&mut self, cx: &mut Context<D>, peer: Peer) {
        let address = cx.address_of(peer);
        self.gossip.link_up(&cx.clock, peer, address, kestrel_sync::Role::of(self.lattice.network(), &address));
        self.feed.link_up(peer);
        self.sessions.link_up(&cx.clock, &self.lattice, peer, address);
        if let Some(stand_in) = &mut self.stand_in {
            stand_in.light.wallet.note_link(&cx.clock);
        }
    }

    fn link_down(&mut self, cx: &mut Context<D>, peer: Peer) {
        self.gossip.link_down(peer);
        self.feed.link_down(peer);
        self.sessions.link_down(&cx.clock, peer);
        self.roots.link_down(peer);
        self.serving.link_down(peer);
        self.age.link_down(peer);
        self.sources.remove(&peer);
    }

    fn receive(&mut self, cx: &mut Context<D>, peer: Peer, message: Message) -> Result<(), Offence> {
        let (known, is_charged) = (self.lattice.len(), message.has_runs());
        let handled = self.dispatch(cx, peer, message);
        if is_charged {
            self.budgets.charge(cx.clock.now(), &self.lattice, cx.address_of(peer), known);
        }
        self.lattice.update();
        self.share_ledger_key(&cx.clock);
        handled
    }

    fn catch_up(&mut self, cx: &mut Context<D>) {
        if self.brought_handover.is_some()
            && self.is_merging(cx)
            && let Some(checkpoint) = self.brought_handover.take()
        {
            self.follow_key_rotation(cx, &checkpoint);
        }
        self.poll_sessions(cx);
        self.review_lag(cx);
        self.inform_stand_in(cx);
        if let Some(stand_in) = &mut self.stand_in {
            stand_in.step(cx, Light::catch_up);
        }
    }

    fn poll(&mut self, cx: &mut Context<D>) -> io::Result<()> {
        self.sync_if_due(cx);
        self.sync_as_gateway(cx);
        cx.failure.take().map_or(Ok(()), Err)?;
        self.compact(cx)?;
        let pushes = self.feed.poll(&cx.clock, &self.lattice, &mut self.gossip);
        cx.send_all(self.gossip.poll(&cx.clock, &self.lattice, self.feed.upstream(&cx.clock)));
        cx.send_all(pushes);
        self.feed.take_left_behind().into_iter().for_each(|peer| self.sessions.owe(peer));
        self.poll_roots(cx);
        self.serve(cx);
        self.review_bridge(cx);
        self.poll_starvation(cx);
        self.log_uncounted();
        statuses::defer_statuses(cx, |clock, peer| self.feed.is_paced(clock, peer) || self.gossip.is_paced(peer));
        self.stand_in.as_mut().map_or(Ok(()), |stand_in| stand_in.step(cx, Light::poll))
    }

    fn has_owner(&self) -> bool {
        self.account.is_some()
    }

    fn view(&self) -> Box<dyn View + '_> {
        if let Some(stand_in) = self.serving_stand_in() {
            return stand_in.view();
        }
        let account = self.account.as_ref().expect("the ledger has no owner");
        Box::new(account.view(&self.lattice, self.serves_owner()).with_lag(self.lag()).with_standings(&self.standings))
    }

    /// What the lattice cannot take beside a stand-in, it is offered again when that ends.
    fn insert_own_run(&mut self, cx: &Context<D>, run: &Run, source: RunSource) -> bool {
        let is_done = self.insert_in_lattice(run, source);
        self.stand_in.as_mut().and_then(|stand_in| stand_in.insert_own_run(cx, run, source)).unwrap_or(is_done)
    }

    fn finish_inserting(&mut self, signed: Option<BlockId>) {
        self.lattice.update();
        if let Some(at) = signed.and_then(|id| self.lattice.find(&id)) {
            self.gossip.announce(at, None);
        }
    }

    fn look_up_payee(&mut self, cx: &Context<D>, payee: Address) -> bool {
        let is_enrolled = self.lattice.enrolled(&payee).is_some();
        let Some(stand_in) = self.serving_stand_in_mut() else { return false };
        if is_enrolled {
            stand_in.wallet.note_enrolled(payee);
            return false;
        }
        stand_in.look_up_payee(cx, payee)
    }

    fn take_claimable(&mut self) -> Vec<BlockId> {
        if let Some(stand_in) = self.serving_stand_in_mut() {
            return stand_in.take_claimable();
        }
        let (account, lattice) = self.account();
        account.take_claimable(lattice)
    }

    /// What came by gossip has been written, but not synced. That may be a new payment, or the money that an old one was
    /// waiting for, and the page must not rely on either before it is on the disk.
    fn list(&mut self) -> NewPayments {
        if let Some(stand_in) = self.serving_stand_in_mut() {
            return stand_in.list();
        }
        let (account, lattice) = self.account();
        let (listing, newest) = (account.list(lattice, HISTORY_SLICE), account.newest_listed());
        if self.is_durable() {
            self.shown_revisions = self.lattice.revisions();
        }
        let has_new_payment = newest.is_some_and(|at| at.0 >= self.durable_len);
        NewPayments { listing, needs_sync: has_new_payment || self.shown_revisions != self.lattice.revisions() }
    }

    fn fetch_own(&mut self, cx: &mut Context<D>, peer: Peer, id: BlockId) {
        if !cx.is_light(peer) {
            self.gossip.fetch(peer, id);
        } else if self.serves_owner() {
            cx.exchange.fetch(peer, Item::Chain(id));
        }
    }

    fn has_some_of_chain(&self) -> bool {
        if let Some(stand_in) = self.serving_stand_in() {
            return stand_in.has_some_of_chain();
        }
        self.lattice.last_checkpoint().0 > 0 || self.view().head().is_some_and(|head| head.seq > 0)
    }

    fn restore_from_neighbours(&mut self, lacks_later_block: bool) {
        if let Some(stand_in) = self.serving_stand_in_mut() {
            return stand_in.restore_from_neighbours(lacks_later_block);
        }
        let counted = self.lattice.last_checkpoint().0;
        let is_behind = self.roots.newest().is_some_and(|root| root.number > counted);
        // A full node can do nothing with a leaf, so only a bundle can bring her anchored blocks.
        let knows_chain = counted > 0 || !is_behind && self.view().head().is_some_and(|head| head.seq > 0);
        if knows_chain && !(is_behind && lacks_later_block) && !self.sessions.is_admitting() {
            self.is_restored_from_neighbours = true;
        }
    }

    fn proof_spans(&self, config: &Config, head: BlockId, cents: u64, sure_bytes: usize) -> Option<Vec<Span>> {
        if let Some(stand_in) = self.serving_stand_in() {
            return stand_in.proof_spans(config, head, cents, sure_bytes);
        }
        if self.roots.is_busy(&self.lattice) {
            return None;
        }
        let prover = self.roots.prover(&self.lattice);
        room::proof_spans((&prover, self.lattice.provisional() as usize), config, head, cents, sure_bytes)
    }

    fn evidence_for_witness(&self, cx: &Context<D>, request: &KeepRequest) -> Option<Evidence> {
        if let Some(stand_in) = self.serving_stand_in() {
            stand_in.evidence_for_witness(cx, request)
        } else if !cx.is_light(request.peer) {
            Some(witness::evidence(cx, &FullProver::new(&self.lattice, None), request))
        } else if self.roots.is_busy(&self.lattice) {
            None
        } else {
            Some(witness::evidence(cx, &self.roots.prover(&self.lattice), request))
        }
    }

    fn admit(&mut self, cx: &mut Context<D>, peer: Peer, evidence: Evidence) -> Result<Verified, Offence> {
        if let Some(stand_in) = &mut self.stand_in {
            // A forgery is found out below.
            _ = stand_in.light.admit(cx, peer, evidence.clone());
        }
        let known = self.lattice.len();
        let verified = self.take_evidence(cx, peer, Source::Neighbour(cx.address_of(peer)), evidence)?;
        self.feed.note_brought(&self.lattice, peer, known);
        Ok(verified)
    }

    fn admit_keep(&mut self, cx: &mut Context<D>, peer: Peer, keep: Keep) -> Result<Verified, Offence> {
        if cx.is_light(peer) {
            return self.admit(cx, peer, keep.evidence);
        }
        self.take_runs(cx, peer, keep.evidence)?;
        Ok(Verified::default())
    }

    /// A block that came in a slice of a large bundle has no proof until a later slice.
    fn holds_for_witness(&self, id: &BlockId) -> bool {
        self.lattice.find(id).is_some_and(|at| self.lattice.is_provable(at))
    }

    fn fetch_for_witness(&mut self, cx: &mut Context<D>, peer: Peer, id: BlockId) -> Keeping {
        let has_room = self.sender(cx, peer).allowance > 0 && !self.gossip.is_capped(&cx.clock, &id.account);
        if has_room && self.lattice.find(&id).is_none() {
            if cx.is_light(peer) { cx.exchange.fetch(peer, Item::Chain(id)) } else { self.gossip.fetch(peer, id) }
        }
        Keeping::Fetching
    }

    fn keep(&mut self, cx: &mut Context<D>, peer: Peer, id: BlockId, since: Duration) -> Keeping {
        if self.awaits_sources(cx, peer, id, since) { Keeping::Fetching } else { Keeping::Kept }
    }

    fn can_report_heads(&self) -> bool {
        self.vouches()
    }

    fn height_of(&self, address: &Address) -> u32 {
        let Some(account) = self.lattice.account(address) else { return 0 };
        let other = self.lattice.others(account).next_back();
        other.map_or(0, |at| self.lattice.fields(at).seq + 1).max(self.lattice.height(account))
    }

    fn head_reply(&self, cx: &Context<D>, peer: Peer, height: u32) -> HeadReply {
        self.held_of(&cx.address_of(peer), height)
    }

    fn ability(&mut self, cx: &Context<D>) -> Ability {
        self.review_ability(cx)
    }

    fn greet(&mut self, cx: &mut Context<D>, peer: Peer, theirs: &Hello) {
        self.gossip.link_down(peer);
        self.feed.link_down(peer);
        self.sessions.link_down(&cx.clock, peer);
        self.sessions.light_link_up(&cx.clock, peer, cx.address_of(peer));
        self.greet_light_wallet(cx, peer, theirs);
    }

    fn hear_root(&mut self, peer: Peer, root: StateRoot) {
        self.roots.receive(&self.lattice, peer, root);
    }

    fn cancel_query(&mut self, peer: Peer, label: u32) {
        self.serving.cancel(peer, label);
    }

    fn take_query(&mut self, cx: &mut Context<D>, arrival: Arrival, query: Box<Query>) -> Option<Box<Query>> {
        if self.answers(cx, arrival.peer, &query) {
            self.accept_query(cx, arrival, *query);
        } else {
            self.note_passing_query(cx, arrival.peer, &query);
            return Some(query);
        }
        None
    }
}
