//! The light wallet that serves a full node's owner while the node takes in everybody else's history.
//!
//! The owner reads her account from one store at a time. Once the lattice has been behind for a minute, the node starts a
//! *stand-in*: an ordinary [`LightWallet`] with a log of its own, which asks along the node's route. She goes over to it
//! when it has been restored and says all that the lattice has said of her account. She goes back on the same terms, when
//! the lattice is level and no payment waits for a kiosk's backlog. So neither change takes back a block of hers, a verdict or
//! finality. A light wallet that becomes a full node during such a wait goes on as the stand-in, with its own log.
//!
//! Her wallet log and her comparison of chains are the same throughout, so no rule on signing changes. To its neighbours the
//! device stays a full node: only the lattice witnesses, answers queries and vouches.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::time::Duration;

use kestrel_lattice::{Acct, Address, BlockId, BlockStore, Lattice, LocalBody, Ref, Run, Signature, Verdict};
use kestrel_light::{Destination, Exchange, Item, LightWallet, Want};
use kestrel_proof::{
    Builder, ConflictingPair, Evidence, FullProver, Judgement, Prover, Sources, State, StateRoot, Verified,
};
use kestrel_store::{Disk, Error, File};
use kestrel_sync::{Clock, Peer, Timer, gossip};
use kestrel_wallet::advice::{BacklogDoubts, Warnings};
use kestrel_wallet::{Identity, LogEntry, Loss, RunSource, View};

use super::Full;
use super::conflicts::{self, OpenConflicts};
use super::roots::ACCOUNTS_A_SLICE;
use super::serving::Source;
use crate::node::light::Light;
use crate::node::role::Role;
use crate::node::role_files::{log_name, stand_in_log};
use crate::node::warnings;
use crate::{Context, Node, Offence};

pub(crate) struct StandIn<D: Disk> {
    pub light: Light<D>,
    /// Whether the owner reads her account from it yet.
    is_serving: bool,
    /// Until she does: the runs of her wallet log that it has yet to take.
    pending: BTreeMap<BlockId, Run>,
    /// Its links are to the full neighbours, whose stand-ins may have what neither lattice has. The lattice exchanges
    /// evidence with the light ones.
    exchange: Exchange,
    /// The conflicts of the lattice that it has been told of, and those of them whose blocks it has yet to be shown.
    conflicts: OpenConflicts,
    unshown_conflicts: Vec<ConflictingPair>,
    /// The revision of the node's standings that it has been given.
    standings_revision: u64,
    /// The owner's last block in the lattice that it has been shown, and when.
    shown_head: Option<(BlockId, Duration)>,
    /// When it may next be compared with the lattice.
    compare_at: Duration,
    standing_state: Option<StandingState>,
}

/// What the owner's wallet must take part in.
pub(crate) enum Step {
    Start,
    GoOver,
    GoBack,
}

/// The lattice's state at the last checkpoint before the newest ledger key.
struct StandingState {
    /// The lattice's resets, and whether it was switching keys. A change of either voids the tree.
    history: (u32, bool),
    /// None once the stand-in has been given the owner's leaf in it, if she has one.
    tree: Option<State>,
}

/// What a node knows of its stand-ins in this run.
#[derive(Default)]
pub(super) struct StandIns {
    /// Since when the lattice has been behind, and the number of the newest state root then.
    behind: Option<(Duration, u64)>,
    /// How often the owner has changed her store.
    changes: u32,
    /// How many new ledger keys they have followed while they served her.
    pub ledger_keys: u32,
}

/// While this file exists, the owner may have been shown what only the stand-in's log has.
fn marker(owner: &Address) -> String {
    format!("stand-in-{owner}.serving")
}

/// While this one does, the light wallet's own log is the stand-in's.
fn light_log_marker(owner: &Address) -> String {
    format!("light-{owner}.serving")
}

/// The name of the log of the stand-in that was serving when the node last stopped, if one was.
fn serving_log(disk: &impl Disk, owner: &Address) -> io::Result<Option<String>> {
    let names = disk.names()?;
    Ok(if names.contains(&marker(owner)) {
        Some(stand_in_log(owner))
    } else if names.contains(&light_log_marker(owner)) {
        Some(log_name(owner))
    } else {
        None
    })
}

/// Whether the stand-in is to go on from the light wallet's log. It begins to if that wallet `awaits_backlog`.
pub(super) fn keeps_light_log(disk: &mut impl Disk, owner: &Address, awaits_backlog: bool) -> io::Result<bool> {
    if awaits_backlog
        && serving_log(disk, owner)?.is_none()
        && let Ok(mut file) = disk.open(&light_log_marker(owner))
    {
        file.sync()?;
    }
    Ok(serving_log(disk, owner)? == Some(log_name(owner)))
}

/// The marker goes first, so that a crash leaves a log which the next start deletes.
fn remove_files(disk: &mut impl Disk, owner: &Address) {
    disk.remove(&light_log_marker(owner));
    disk.remove(&marker(owner));
    disk.remove(&stand_in_log(owner));
}

/// Whether a store that says `new` of a payment takes back nothing, after one that has said `old`.
fn keeps_word(old: Judgement, new: Option<Judgement>) -> bool {
    match new {
        Some(new) if new.is_final || old.is_final => new.is_final,
        Some(new) => old.verdict == Verdict::Waiting || new == old,
        None => old.verdict == Verdict::Waiting,
    }
}

/// The sends from and to an account that are not final. Even an archived block may be one.
fn provisional_payments(lattice: &Lattice<impl BlockStore>, account: Acct) -> BTreeSet<BlockId> {
    let anchored = lattice.anchored_exceptions().filter(|at| lattice.fields(*at).account == account);
    let own =
        Vec::from_iter(lattice.unanchored(account).iter().copied().chain(lattice.others(account)).chain(anchored));
    let claimed = own.iter().filter_map(|at| lattice.source(*at, &lattice.record(*at)));
    let is_hers = |at: &Ref| {
        let fields = lattice.fields(*at);
        matches!(fields.body, LocalBody::Send { to, .. } if to == account || fields.account == account)
    };
    let candidates = own.iter().copied().chain(claimed).chain(lattice.unclaimed_sends());
    let provisional = candidates.filter(|at| !lattice.status(*at).is_final && !lattice.is_void(*at));
    provisional.filter(is_hers).map(|at| lattice.id(at)).collect()
}

impl<D: Disk> StandIn<D> {
    /// The stand-in that was serving when the node last stopped, if one was.
    pub(super) fn resume(
        disk: &mut D,
        lattice: &Lattice<impl BlockStore>,
        identity: &Identity,
        warnings: &Warnings,
        seed: &[u8; 32],
    ) -> Result<Option<Box<Self>>, Error> {
        let Some(name) = serving_log(disk, &identity.address())? else {
            remove_files(disk, &identity.address());
            return Ok(None);
        };
        let mut stand_in = Self::open(disk, lattice, identity, name, seed)?;
        stand_in.light.wallet.heed(warnings);
        stand_in.is_serving = true;
        Ok(Some(stand_in))
    }

    fn open(
        disk: &mut D,
        lattice: &Lattice<impl BlockStore>,
        identity: &Identity,
        name: String,
        seed: &[u8; 32],
    ) -> Result<Box<Self>, Error> {
        let network = lattice.network().with_handover(None);
        let mut light = Light::open_log(disk, &network, identity, name, blake3::keyed_hash(seed, b"stand-in").into())?;
        if let Some(checkpoint) = lattice.network().handover() {
            light.wallet.follow_key_rotation(&Clock::default(), checkpoint);
        }
        let (is_serving, pending, exchange, shown_head, compare_at, standing_state) = Default::default();
        let (conflicts, unshown_conflicts, standings_revision) = Default::default();
        Ok(Box::new(Self {
            light,
            is_serving,
            pending,
            exchange,
            conflicts,
            unshown_conflicts,
            standings_revision,
            shown_head,
            compare_at,
            standing_state,
        }))
    }

    /// Offers it a run of the owner's. Says whether it is done with that, or None if she does not wait for it.
    pub(super) fn insert_own_run(&mut self, cx: &Context<D>, run: &Run, source: RunSource) -> Option<bool> {
        if self.is_serving {
            return Some(self.light.insert_own_run(cx, run, source));
        }
        if source == RunSource::WalletLog
            && let Ok(id) = run.last_id(self.light.network())
        {
            self.pending.insert(id, run.clone());
        }
        None
    }

    /// Runs one of the light role's steps, with the stand-in's own exchange.
    pub(super) fn step<T>(&mut self, cx: &mut Context<D>, step: impl FnOnce(&mut Light<D>, &mut Context<D>) -> T) -> T {
        std::mem::swap(&mut self.exchange, &mut cx.exchange);
        let result = step(&mut self.light, cx);
        std::mem::swap(&mut self.exchange, &mut cx.exchange);
        result
    }

    fn show(&mut self, clock: &Clock, evidence: Evidence) {
        // What it cannot check, it asks for on the route.
        _ = self.light.wallet.admit_unmetered(clock, evidence);
    }
}

/// Trading with the neighbours' stand-ins, as two light wallets do. A full node that has none ignores these messages.
impl<D: Disk> StandIn<D> {
    fn update_links(&mut self, cx: &Context<D>) {
        let is_linked = |peer: &Peer| self.is_serving && cx.neighbours.get(peer).is_some_and(|it| !it.is_light);
        for (peer, _) in Vec::from_iter(self.exchange.links().filter(|(peer, _)| !is_linked(peer))) {
            self.exchange.link_down(peer);
        }
        // A neighbour's first reply comes after its hello, so it is known by then whether it is light.
        for (&peer, _) in cx.neighbours.iter().filter(|(_, it)| it.head_exchange.has_answered()) {
            self.link_up(cx, peer);
        }
    }

    fn link_up(&mut self, cx: &Context<D>, peer: Peer) {
        let neighbour = &cx.neighbours[&peer];
        let is_phone = !peer.is_circuit() && neighbour.key != *self.light.network().ledger();
        if !self.is_serving || !is_phone || neighbour.is_light || self.exchange.has_link(peer) {
            return;
        }
        self.exchange.link_up(peer, neighbour.address, true);
        // Lattices tell each other of cheats, so the first offers name none.
        let hello = self.light.wallet.hello();
        self.light.wallet.greet(&cx.clock, &mut self.exchange, peer, neighbour.address, &hello);
    }

    pub(crate) fn hear_offer(&mut self, cx: &Context<D>, peer: Peer, items: &[Item]) {
        self.link_up(cx, peer);
        if self.exchange.has_link(peer) {
            self.exchange.hear_offer(peer, items);
            self.light.wallet.hear_offer(&cx.clock, &mut self.exchange, (peer, cx.address_of(peer)), items);
        }
    }

    pub(crate) fn hear_want(&mut self, cx: &Context<D>, peer: Peer, want: Want) {
        self.link_up(cx, peer);
        if self.exchange.has_link(peer) {
            self.exchange.hear_want(peer, want);
            self.light.wallet.hear_want(&cx.clock, &mut self.exchange, (peer, cx.address_of(peer)), want.item);
        }
    }
}

impl<D: Disk> Full<D> {
    /// Takes the answer of a neighbour's stand-in, if it was asked for. The lattice holds what it can of that too.
    pub(crate) fn hear_supply_for_stand_in(
        &mut self,
        cx: &mut Context<D>,
        peer: Peer,
        (item, page_end): (&Item, Option<BlockId>),
        evidence: Evidence,
    ) -> Result<Verified, Offence> {
        let Some(stand_in) = &mut self.stand_in else { return Ok(Verified::default()) };
        let Some(is_needed) = stand_in.exchange.hear_supply(peer, item, page_end) else {
            return Ok(Verified::default());
        };
        let verified = stand_in.light.hear_supply(cx, peer, item, is_needed, evidence.clone())?;
        self.take_evidence(cx, peer, Source::Neighbour(cx.address_of(peer)), evidence)?;
        Ok(verified)
    }
}

/// What the lattice tells the stand-in.
impl<D: Disk> Full<D> {
    pub fn share_ledger_key(&mut self, clock: &Clock) {
        self.standings.follow(self.next_network.as_ref().unwrap_or(self.lattice.network()));
        let Some(stand_in) = &mut self.stand_in else { return };
        let wallet = &mut stand_in.light.wallet;
        if let Some(checkpoint) = self.next_network.as_ref().unwrap_or(self.lattice.network()).handover()
            && wallet.follow_key_rotation(clock, checkpoint)
        {
            self.stand_ins.ledger_keys += u32::from(stand_in.is_serving);
            // It may have dropped blocks of hers. One that does not serve her yet is simply begun again.
            if !stand_in.is_serving {
                self.stand_in = None;
                return;
            }
        }
        if self.lattice.equivocation().is_some() && wallet.equivocation().is_none() {
            wallet.note_equivocation(&Vec::from_iter(gossip::rival_checkpoints(&self.lattice).take(3).flatten()));
        }
    }

    /// One that serves has the lattice's doubts of a backlog, unless a certified node that knows better answers.
    pub(crate) fn share_lag(&mut self) {
        let (Some(stand_in), Some(account), lattice) = (self.serving_stand_in(), &self.account, &self.lattice) else {
            return;
        };
        let (lag, mut doubts) = (self.lag(), BacklogDoubts::default());
        if lag.may_delay_checks() || lattice.dispute_revision().is_some() {
            let view = account.view(lattice, true).with_lag(lag);
            for (send, entry) in stand_in.wallet.open_entries().filter(|(_, entry)| !entry.judgement.is_final) {
                view.add_backlog_doubt(&mut doubts, send, entry.claim.is_some());
            }
        }
        if let Some(stand_in) = self.serving_stand_in_mut() {
            stand_in.wallet.set_backlog_doubts(doubts);
        }
    }

    /// Shows it what a light wallet would hear from its neighbours: the ledger's clock, standings, conflicts, refusals and payments to the owner.
    pub(super) fn inform_stand_in(&mut self, cx: &Context<D>) {
        self.share_ledger_key(&cx.clock);
        self.share_standing_leaf(cx);
        let (Some(stand_in), Some(account), lattice) = (&mut self.stand_in, &mut self.account, &self.lattice) else {
            return;
        };
        stand_in.update_links(cx);
        stand_in.pending.retain(|_, run| !stand_in.light.insert_own_run(cx, run, RunSource::WalletLog));
        if let Some(root) = self.roots.newest()
            && stand_in.light.wallet.root().is_none_or(|known| known.minute < root.minute)
        {
            stand_in.light.wallet.hear_root(root);
        }
        stand_in.light.wallet.set_refused(lattice.refused().map(|account| lattice.address(account)).collect());
        // Blocks have no proofs while a bundle is partly in.
        let has_proofs = !self.sessions.is_admitting();
        if stand_in.standings_revision != self.standings.revision() {
            stand_in.standings_revision = self.standings.revision();
            self.standings.iter().for_each(|standing| _ = stand_in.light.wallet.add_standing(standing));
        }
        for pair in stand_in.conflicts.update(lattice, &self.standings) {
            stand_in.light.wallet.add_conflict(pair.conflict, Evidence::default());
            stand_in.unshown_conflicts.push(pair);
        }
        if has_proofs {
            // It holds the two blocks only if it holds their past. One of them may then beat a payment to her.
            for pair in std::mem::take(&mut stand_in.unshown_conflicts) {
                stand_in.show(&cx.clock, pair.evidence(&FullProver::new(lattice, None)));
            }
        }
        if has_proofs && stand_in.is_serving && lattice.store().is_caught_up() && !self.roots.is_busy(lattice) {
            account.take_claimable(lattice).iter().for_each(|send| self.share_payment(cx, send));
        }
    }

    /// The owner's last block in the lattice, if the stand-in lacks it even after being shown it.
    pub fn share_own_chain(&mut self, clock: &Clock) -> Option<BlockId> {
        let (stand_in, lattice) = (self.stand_in.as_mut()?, &self.lattice);
        let at = lattice.winners(self.account.as_ref()?.account()).last()?;
        let head = lattice.id(at);
        if stand_in.light.view().holds(&head) || lattice.may_become_void(at) {
            return None;
        }
        // Her settled blocks come with her leaf, when the stand-in is restored.
        let known = stand_in.light.wallet.held().newest(&head.account).map_or(0, |base| base.head.seq);
        let is_due = |(shown, at)| shown != head || clock.expired(Timer::OwnBlockRefetch, at);
        if stand_in.light.is_caught_up() && head.seq > known && stand_in.shown_head.is_none_or(is_due) {
            stand_in.shown_head = Some((head, clock.now()));
            let prover = FullProver::new(lattice, None);
            let mut builder = Builder::new(&prover, Evidence::MOST_BYTES);
            _ = builder.whole(usize::MAX, |builder| builder.add_tail(&head, head.seq - known));
            stand_in.show(clock, builder.finish_message());
        }
        if stand_in.light.view().holds(&head) { None } else { Some(head) }
    }

    /// A new ledger key may void every later leaf of hers, and this one can be checked only until that key is known.
    fn share_own_leaf(&mut self, cx: &Context<D>) {
        let prover = self.roots.prover(&self.lattice);
        let (Some(stand_in), Some(base)) = (&mut self.stand_in, prover.newest(&cx.identity.address())) else { return };
        let mut builder = Builder::new(&prover, Evidence::MOST_BYTES);
        _ = builder.add_base(base.id(), &[], 0);
        stand_in.show(&cx.clock, builder.finish_message());
    }

    /// Gives it her leaf at the last checkpoint before a new ledger key, if that key has voided all of hers that it had.
    ///
    /// No root of a replaced key is believed, but the new key's first checkpoint names the one before it by hash, so the lattice
    /// can work that state out. The root has no signature and no date. Like any of a replaced key, it proves nothing to others.
    fn share_standing_leaf(&mut self, cx: &Context<D>) {
        let (Some(stand_in), Some(account), lattice) = (&mut self.stand_in, &self.account, &self.lattice) else {
            return;
        };
        let (wallet, owner) = (&mut stand_in.light.wallet, cx.identity.address());
        if !stand_in.is_serving || wallet.held().leaves(&owner).next().is_some() {
            stand_in.standing_state = None;
            return;
        }
        let Some(first) = lattice.network().handover() else { return };
        let is_tied = lattice.last_checkpoint().0 >= first.number && lattice.equivocation().is_none();
        let is_busy = self.next_network.is_some() || self.sessions.is_admitting();
        if !is_tied || is_busy || first.number == 1 || lattice.anchored(account.account()) == 0 {
            return;
        }
        let (number, history) = (first.number - 1, (lattice.resets(), lattice.is_switching()));
        stand_in.standing_state.take_if(|state| state.history != history);
        let begin = || StandingState { history, tree: Some(State::at(lattice, number)) };
        let state = stand_in.standing_state.get_or_insert_with(begin);
        let Some(tree) = &mut state.tree else { return };
        let Some(hash) = tree.work(lattice, ACCOUNTS_A_SLICE) else { return cx.clock.wake_after(Timer::NextSlice) };

        let root = StateRoot { number: tree.number(), hash, minute: 0, signature: Signature::default() };
        let prover = FullProver::new(lattice, Some((tree, root)));
        let mut builder = Builder::new(&prover, Evidence::MOST_BYTES);
        if let Some(base) = prover.newest(&owner) {
            _ = builder.add_base(base.id(), &[], 0);
        }
        wallet.admit_trusted(&cx.clock, builder.finish_message());
        state.tree = None;
    }

    fn share_payment(&mut self, cx: &Context<D>, send: &BlockId) {
        let Some(stand_in) = &mut self.stand_in else { return };
        let (prover, owner) = (self.roots.prover(&self.lattice), cx.identity.address());
        let mut builder = Builder::new(&prover, Evidence::MOST_BYTES);
        _ = builder.whole(cx.config.proof_bytes, |builder| builder.add_payment(&owner, send, Sources::Fewest));
        stand_in.show(&cx.clock, builder.finish_message());
    }
}

/// Comparing the two stores.
impl<D: Disk> Full<D> {
    /// The agency mints, which takes a lattice.
    pub(super) fn may_have_stand_in(&self, cx: &Context<D>) -> bool {
        self.account.is_some() && cx.identity.key.public() != *self.lattice.network().agency()
    }

    /// The stand-in, if the owner reads her account from it.
    pub fn serving_stand_in(&self) -> Option<&Light<D>> {
        self.stand_in.as_ref().filter(|it| it.is_serving).map(|it| &it.light)
    }

    pub fn serving_stand_in_mut(&mut self) -> Option<&mut Light<D>> {
        self.stand_in.as_mut().filter(|it| it.is_serving).map(|it| &mut it.light)
    }

    /// Whether going over to the stand-in would gain her something, and take back nothing.
    fn stand_in_can_serve(&mut self, cx: &Context<D>) -> bool {
        let has_served = self.serves_owner();
        if self.share_own_chain(&cx.clock).is_some() {
            return false;
        }
        let (Some(stand_in), Some(account), lattice) = (&mut self.stand_in, &self.account, &self.lattice) else {
            return false;
        };
        let (wallet, account) = (&stand_in.light.wallet, account.account());
        let is_restored = wallet.view().is_balance_known() && wallet.view().head().is_some();
        if !is_restored || !stand_in.pending.is_empty() || !wallet.has_first_verdicts(&cx.clock, u32::MAX) {
            return false;
        }
        let is_busy = self.sessions.is_admitting() || self.roots.is_busy(lattice);
        let is_ahead = wallet.held().last_root() > lattice.last_checkpoint().0;
        if has_served && (is_busy || !is_ahead) || !cx.clock.reached(stand_in.compare_at) {
            return false;
        }
        // The search below reads every send that nobody has claimed.
        stand_in.compare_at = cx.clock.now() + Timer::OwnBlockRefetch.period();
        cx.clock.wake_after(Timer::OwnBlockRefetch);
        let settled = wallet.held().newest(&cx.identity.address()).map_or(0, |base| base.head.seq);
        let is_final_here = |send: &BlockId| lattice.find(send).is_some_and(|at| lattice.status(at).is_final);
        let lacks_finality =
            wallet.open_entries().any(|(send, entry)| !entry.judgement.is_final && is_final_here(send));
        if settled + 1 < lattice.anchored(account) || lacks_finality {
            return false;
        }
        // A lattice that has not served her has shown nothing but what is final.
        if !has_served {
            return true;
        }
        let mut sends = provisional_payments(lattice, account);
        sends.retain(|send| !self.stand_in_keeps_word(send));
        if !self.sessions.is_admitting() {
            sends.iter().for_each(|send| self.share_payment(cx, send));
        }
        sends.iter().all(|send| self.stand_in_keeps_word(send))
    }

    /// The payments from and to her that are not final in the lattice.
    pub fn unsettled_payments(&self) -> BTreeSet<BlockId> {
        self.account.as_ref().map(|account| provisional_payments(&self.lattice, account.account())).unwrap_or_default()
    }

    /// What she has lost for good counts against her limit, and a stand-in may never list those payments.
    pub fn settled_losses(&self) -> BTreeMap<BlockId, Loss> {
        self.account.as_ref().map(|account| account.losses(&self.lattice)).unwrap_or_default()
    }

    /// The verdict of a payment that the lattice lacks, if her other store has had it as rejected for good. It is not anchored, or
    /// the lattice would hold it, so it has lost.
    pub(super) fn loss_in_other_store(&self, send: &BlockId) -> Option<Judgement> {
        let (by, lattice) = (self.account.as_ref()?.warnings.rejected.get(send)?, &self.lattice);
        let counts =
            by.checkpoint <= lattice.last_checkpoint().0 && by.new_keys == lattice.network().successors().len();
        if counts { Some(Judgement { verdict: Verdict::Lost, moved: 0, is_final: true }) } else { None }
    }

    fn stand_in_keeps_word(&self, send: &BlockId) -> bool {
        let theirs = self.stand_in.as_ref().and_then(|it| it.light.wallet.view().payment(send));
        self.payment(send).is_none_or(|ours| keeps_word(ours, theirs.map(|payment| payment.judgement)))
    }

    /// Whether going back to the lattice would take back nothing. What void checkpoints had made final in the stand-in is so
    /// again at `last_repeat`.
    fn lattice_can_serve(&mut self, cx: &Context<D>, last_repeat: u64) -> bool {
        let (Some(stand_in), lattice) = (&mut self.stand_in, &self.lattice) else { return false };
        let held = stand_in.light.wallet.held();
        let has_chain = held.head(&cx.identity.address()).is_none_or(|head| lattice.find(&head).is_some());
        let has_checkpoints = lattice.last_checkpoint().0 >= held.last_root().max(last_repeat);
        if !has_chain || !has_checkpoints || self.sessions.is_admitting() || !cx.clock.reached(stand_in.compare_at) {
            return false;
        }
        stand_in.compare_at = cx.clock.now() + Timer::Retry.period();
        cx.clock.wake_after(Timer::Retry);
        // The lattice would never hear that a kiosk's dispute has ended. But a stand-in that has been set back cannot sign.
        if stand_in.light.is_caught_up() && stand_in.light.wallet.awaits_backlog() {
            return false;
        }
        let mut entries = self.serving_stand_in().into_iter().flat_map(|light| light.wallet.entries());
        entries.all(|(send, entry)| keeps_word(entry.judgement, self.payment(send)))
    }
}

/// Starting and ending.
impl<D: Disk> Node<D> {
    /// The light wallet that its owner reads her account from: the device's own, or a full node's stand-in.
    pub fn owners_wallet(&self) -> Option<&LightWallet> {
        self.role.wallet()
    }

    /// Whether it is a full node whose owner reads her account from a stand-in.
    pub fn has_stand_in(&self) -> bool {
        self.full().is_some_and(|full| full.serving_stand_in().is_some())
    }

    /// While one does: how the lattice has a payment from or to her. The stand-in may not list that yet.
    pub fn payment_behind_stand_in(&self, cx: &Context<D>, send: &BlockId) -> Option<Judgement> {
        let full = self.full().filter(|full| full.serving_stand_in().is_some())?;
        let payment = full.account.as_ref()?.view(&full.lattice, true).payment(send)?;
        if [payment.payer, payment.payee].contains(&cx.identity.address()) { Some(payment.judgement) } else { None }
    }

    /// Whether it runs one, even if that does not serve her yet.
    pub fn runs_stand_in(&self) -> bool {
        self.full().is_some_and(|full| full.stand_in.is_some())
    }

    /// The stand-in that it runs, even if that does not serve her yet.
    pub fn stand_in_wallet(&self) -> Option<&LightWallet> {
        Some(&self.full()?.stand_in.as_ref()?.light.wallet)
    }

    /// Changes whenever the owner's history begins again from another store.
    pub fn store_changes(&self) -> u32 {
        self.full().map_or(0, |full| full.stand_ins.changes)
    }

    /// Whether its two stores can be compared in this flush.
    pub(crate) fn may_review_stand_in(&self, cx: &Context<D>) -> bool {
        // They cannot while the lattice has yet to follow a new ledger key.
        if !self.full().is_some_and(|full| full.may_have_stand_in(cx) && full.next_network.is_none()) {
            return false;
        }
        // A new ledger key has come in this flush. The next one notes what that has dropped from the store that she reads.
        if self.has_unheeded_ledger_key() {
            cx.clock.wake_after(Timer::NextSlice);
            return false;
        }
        true
    }

    /// Drops a stand-in that is not needed after all, and says what else is due.
    pub(crate) fn review_stand_in(&mut self, cx: &mut Context<D>, is_level: bool) -> Option<Step> {
        let (is_long_behind, can_ask) = (self.is_long_behind(cx, is_level), can_ask_for_more(cx, is_level));
        let last_repeat = self.last_repeat();
        let full = self.role.full_mut()?;
        let Some(stand_in) = &full.stand_in else {
            return if is_long_behind && can_ask && cx.is_sound() { Some(Step::Start) } else { None };
        };
        if stand_in.is_serving {
            // A new ledger key or a damaged log has set the stand-in back, and it may find nobody to restore it.
            let is_set_back = !stand_in.light.is_caught_up() && full.is_caught_up();
            if (is_level || is_set_back) && full.lattice_can_serve(cx, last_repeat) {
                return Some(Step::GoBack);
            }
        } else if !is_long_behind {
            full.stand_in = None;
            remove_files(&mut cx.disk, &cx.identity.address());
        } else if full.stand_in_can_serve(cx) {
            full.share_own_leaf(cx);
            return Some(Step::GoOver);
        }
        None
    }

    /// Whether the lattice has long not been level, or has long lacked the checkpoint of a state root.
    fn is_long_behind(&mut self, cx: &Context<D>, is_level: bool) -> bool {
        let root = self.state_root().map_or(0, |root| root.number);
        let (Some(full), clock) = (self.role.full_mut(), &cx.clock) else { return false };
        // After an equivocation it counts no checkpoint on purpose, and must not show their verdicts in another way.
        if full.lattice.equivocation().is_some() {
            return false;
        }
        let (counted, behind) = (full.lattice.last_checkpoint().0, &mut full.stand_ins.behind);
        // A new ledger key may have voided the earlier root.
        if behind.is_none_or(|(_, awaited)| is_level && counted >= awaited.min(root)) {
            *behind = if is_level && counted >= root { None } else { Some((clock.now(), root)) };
        }
        behind.is_some_and(|(since, _)| clock.reached(since + cx.config.stand_in_after))
    }

    /// `entries` are those of the wallet log.
    pub(crate) fn start_stand_in(&mut self, cx: &mut Context<D>, entries: Vec<LogEntry>) {
        let mut seed = [0; 32];
        cx.challenges.fill(&mut seed);
        let Some(full) = self.role.full_mut() else { return };
        remove_files(&mut cx.disk, &cx.identity.address());
        let name = stand_in_log(&cx.identity.address());
        let mut stand_in = match StandIn::open(&mut cx.disk, &full.lattice, &cx.identity, name, &seed) {
            Ok(stand_in) => stand_in,
            Err(error) => {
                tracing::error!("cannot begin the log of a light wallet for the owner: {error}");
                full.stand_ins.behind = None;
                return;
            }
        };
        stand_in.light.wallet.set_config(cx.config);
        if let Some(account) = &full.account {
            stand_in.light.wallet.heed(&account.warnings);
        }
        for entry in entries {
            if let LogEntry::Signed { block, signature, .. } = entry {
                stand_in.pending.insert(full.lattice.network().id(&block), Run::of_block(block, signature));
            }
        }
        full.stand_in = Some(stand_in);
        full.inform_stand_in(cx);
        cx.has_news = true;
    }

    /// Says whether it has. Both stores must be durable.
    pub(crate) fn go_over_to_stand_in(&mut self, cx: &mut Context<D>) -> io::Result<bool> {
        let name = marker(&cx.identity.address());
        let written = cx.disk.open(&name).and_then(|mut file| file.append(b"1").map(|()| file));
        let Ok(mut file) = written else {
            cx.disk.remove(&name);
            return Ok(false);
        };
        file.sync()?;
        let Some(full) = self.role.full_mut() else { return Ok(false) };
        tracing::info!("this node is far behind, so a light wallet serves its owner until it has caught up");
        full.stand_in.as_mut().expect("it was just compared").is_serving = true;
        full.stand_ins.changes += 1;
        Ok(true)
    }

    /// Says whether it has. Both stores must be durable.
    pub(crate) fn go_back_to_lattice(&mut self, cx: &mut Context<D>) -> io::Result<bool> {
        let Some(full) = self.role.full_mut() else { return Ok(false) };
        let (Some(stand_in), Some(account), lattice) = (&mut full.stand_in, &mut full.account, &full.lattice) else {
            return Ok(false);
        };
        // The lattice has its own doubts, and can tell when they end.
        stand_in.light.wallet.set_backlog_doubts(BacklogDoubts::default());
        let mut known = warnings::of_wallet(&stand_in.light.wallet);
        known.conflicts.retain(|conflict| !conflicts::is_shown(lattice, conflict));
        known.rejected.retain(|send, _| lattice.find(send).is_none());
        if !warnings::save(&mut cx.disk, &cx.identity.address(), &known)? {
            return Ok(false);
        }
        account.warnings.extend(known);
        account.reset();
        tracing::info!("this node serves its owner from its own blocks again");
        (full.stand_in, full.stand_ins.behind) = (None, None);
        full.stand_ins.changes += 1;
        remove_files(&mut cx.disk, &cx.identity.address());
        Ok(true)
    }
}

/// A node that is level has nothing to learn from a certified node that is cut off, though a walker has brought a root.
fn can_ask_for_more<D>(cx: &Context<D>, is_level: bool) -> bool {
    let best = cx.transport.best_node_in_reach();
    best.is_some_and(|best| best == Destination::Ledger || best.is_trusted() && !is_level)
}
