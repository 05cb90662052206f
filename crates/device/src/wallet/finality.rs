//! When a device may say that a payment is not final.
//!
//! Any start may be from an old disk, and before it the device may have shown as final whatever the ledger had settled by
//! then. Comparing the owner's chain does not bring that back: a full node needs the checkpoints, and a light wallet the
//! proofs. So a device that knows that it lacks some says nothing of an earlier payment but that it is final.
//!
//! That stops no trade. The owner may sign, and payments that are new since she could are shown as usual. Only her repayments
//! wait, since what is missing may have ended a debt.
//!
//! This module gathers the facts, and [`gates::may_show`] decides.

mod old_disk;
mod returned_claims;

use std::collections::BTreeSet;
use std::time::Duration;

use kestrel_lattice::{BlockId, Ref};
use kestrel_proof::Judgement;
use kestrel_store::Disk;
use kestrel_sync::Timer;
use kestrel_wallet::View;
use kestrel_wallet::gates::{self, Disclosure, PaymentFacts, Recovery, Showing};

use crate::node::full::Full;
use crate::wallet::paying::Account;
use crate::{Context, Node, Wallet};

/// What a device has learnt, since its start, of what it may have shown before.
#[derive(Default)]
pub(crate) struct EarlierFinality {
    /// The highest state root that a certified node or the ledger has named in answer to a head query.
    pub certified_root: u64,
    /// What that was when the owner first could sign. A full node may have told any balance by that root before its start.
    pub first_certified_root: u64,
    /// The same as `certified_root` from an uncertified node, which is only hearsay.
    pub claimed_root: u64,
    /// The numbers of the owner's last block and of the newest state root that the disk had. The first moves on as her blocks
    /// come back.
    seq_at_start: u32,
    root_at_start: u64,
    /// Whether a light wallet's disk had no leaf of hers that takes the place of the void ones.
    is_judging_again: bool,
    /// Whether blocks of hers have come back since, which proves that the disk was an old one. Her leaf or her overrule ends that.
    is_old_disk: bool,
    /// Whether the run began on an empty disk.
    was_empty: bool,
    /// Some while that withholds her balance, and she may sign.
    awaits_root: Option<returned_claims::Wait>,
    /// Some from then until no receive of hers waits for its money.
    awaits_income: Option<returned_claims::Wait>,
    /// The root that an earlier run on this old disk was waiting for.
    inherited_root: u64,
    /// What the disk says of all that.
    recorded: Option<old_disk::Record>,
    pub guarded: Guarded,
    /// Whether she has overruled the wait for the ledger, and so goes on with what the devices in reach know.
    pub has_overruled: bool,
    /// None while the owner may not sign.
    at_ready: Option<AtReady>,
    /// Whether she has signed in this run, even if her comparison has begun again since.
    has_signed: bool,
    /// Whether a light wallet has had its first verdicts.
    has_verdicts: bool,
    /// The payments that a node had called final by then, though no proof had come. A relay may have dropped that.
    unproved: BTreeSet<BlockId>,
    /// A full node's last checkpoint, and since when it has waited there for later ones that others claim to have.
    stalled: Option<(u64, Duration)>,
    /// Whether it has given up on such claims. They are hearsay, and get one bounded wait for each start.
    ignores_claims: bool,
}

/// The finality that the guard shows the owner to have been told of, and that the disk lacked. Each is a checkpoint, or zero.
#[derive(Clone, Copy, Default)]
pub(crate) struct Guarded {
    pub checkpoint: u64,
    /// The one that settles as much as some named winners did. It is no longer needed once those are back.
    pub names: u64,
}

impl Guarded {
    fn root(self) -> u64 {
        self.checkpoint.max(self.names)
    }
}

/// How things stood when the owner became ready to sign.
#[derive(Clone, Copy)]
struct AtReady {
    /// The highest number of a state root or checkpoint that was held.
    highest_signed: u64,
    /// The number that the next block of a full node, or the next payment of a light wallet, was to get.
    first_new: u32,
}

impl EarlierFinality {
    /// Any other device may have had its newest root from a walker, and what that settles may be weeks away.
    fn awaits_any_root(&self) -> bool {
        self.is_old_disk && !self.has_overruled || self.guarded.root() > 0
    }

    /// The verdicts of a node that is behind this state root may be out of date. It is that of the node which answered her head
    /// query, the guard's, or a newer one that an old disk has come by. Zero if there is none.
    fn root_of_first_verdicts<D: Disk>(&self, node: &Node<D>) -> u64 {
        let signed = self.highest_signed(node);
        let has_newer_root = self.awaits_any_root() && signed > self.root_at_start;
        self.certified_root.max(self.guarded.root()).max(if has_newer_root { signed } else { 0 })
    }

    fn highest_signed<D: Disk>(&self, node: &Node<D>) -> u64 {
        self.highest_root(node).max(self.guarded.names)
    }

    /// The same without the named winners, which only the guard remembers across a restart.
    fn highest_root<D: Disk>(&self, node: &Node<D>) -> u64 {
        let held = self.at_ready.map_or(u64::MAX, |it| it.highest_signed).min(node.highest_held());
        let held = held.max(self.guarded.checkpoint);
        if self.has_overruled { held } else { held.max(self.inherited_root) }
    }

    /// From now on it waits only as any other disk would.
    fn forget_old_disk(&mut self) {
        (self.is_old_disk, self.awaits_root, self.certified_root, self.inherited_root) = (false, None, 0, 0);
        self.guarded = Guarded::default();
    }

    /// The numbers that the old ledger key signed may never count.
    pub fn follow_key_rotation(&mut self) {
        (self.certified_root, self.claimed_root, self.inherited_root, self.first_certified_root) = (0, 0, 0, 0);
        self.guarded = Guarded::default();
    }
}

impl<D: Disk> Wallet<D> {
    /// Whether it may say what its owner has, and that any payment is not final. The ledger has no owner,
    /// and may unless it knows that it has gone back in time.
    pub fn has_compared(&self, node: &Node<D>, cx: &Context<D>) -> bool {
        gates::may_show(self.recovery(node, cx), Disclosure::Balance) == Showing::Yes
    }

    /// Whether it may say that a payment is unknown. That need not wait for the money of a receive that has come back, since
    /// the receive names its send, and [`Wallet::look_up_payment`] never denies that.
    pub fn may_answer_look_ups(&self, node: &Node<D>, cx: &Context<D>) -> bool {
        gates::may_show(self.recovery(node, cx), Disclosure::Absent) == Showing::Yes
    }

    /// Whether its disk has been proved old, and it still lacks checkpoints by which it may have told others' balances.
    pub fn lacks_lost_checkpoints(&self, node: &Node<D>, cx: &Context<D>) -> bool {
        self.account.as_ref().is_some_and(|it| it.earlier_finality.awaits_any_root())
            && self.lacks_earlier_finality(node, cx)
    }

    /// Whether a full node may say what other accounts have. Nothing need show that its disk is old, so it first hears its peers,
    /// and counts the checkpoints that they name. A ledger that it meets only later does not stop it.
    pub fn may_tell_others_balances(&self, node: &Node<D>, cx: &Context<D>) -> bool {
        let Some(Account { owner, earlier_finality, .. }) = &self.account else { return true };
        let counted = node.lattice_if_full().map_or(0, |lattice| lattice.last_checkpoint().0);
        owner.has_heard_peers() && (counted >= earlier_finality.first_certified_root || self.is_level(node, cx))
    }

    /// Whether it is a full node, and its guard names a checkpoint that it lacks. That proves an old disk without any peer.
    pub fn lacks_guarded_checkpoint(&self, node: &Node<D>) -> bool {
        let (Some(full), Some(account)) = (node.full(), &self.account) else { return false };
        // No checkpoint counts after an equivocation.
        full.lattice.equivocation().is_none()
            && full.lattice.last_checkpoint().0 < account.earlier_finality.guarded.root()
    }

    /// Whether it may say that this payment, which it holds, is not final.
    pub fn may_show_provisional(&self, node: &Node<D>, cx: &Context<D>, send: &BlockId) -> bool {
        self.may_show_of(node, cx, send, Disclosure::Provisional(self.payment_facts(node, cx, send)))
    }

    /// Whether it may tell this verdict of a payment, which is the one that it has.
    pub fn may_tell_verdict(&self, node: &Node<D>, cx: &Context<D>, send: &BlockId, judgement: Judgement) -> bool {
        if judgement.is_final {
            return true;
        }
        let disclosure = Disclosure::Verdict {
            payment: self.payment_facts(node, cx, send),
            has_lost_proof: node.has_lost_verdict(send),
            has_lost_touch: self.has_lost_touch(node, cx),
        };
        self.may_show_of(node, cx, send, disclosure)
    }

    /// Whether it will never hear how its owner's unsettled payments end. Nobody links to a closed account's phone, and the
    /// closing may have rejected them.
    pub fn has_lost_touch(&self, node: &Node<D>, cx: &Context<D>) -> bool {
        let owner = cx.identity.address();
        self.is_owner_closed(node) && !node.lattice_if_full().is_some_and(|lattice| lattice.is_closed(&owner))
    }

    fn may_show_of(&self, node: &Node<D>, cx: &Context<D>, send: &BlockId, disclosure: Disclosure) -> bool {
        match gates::may_show(self.recovery(node, cx), disclosure) {
            Showing::Yes => true,
            Showing::IfPaymentIsNew => self.is_new_payment(node, send),
            Showing::No(_) => false,
        }
    }

    fn recovery(&self, node: &Node<D>, cx: &Context<D>) -> Recovery {
        Recovery {
            has_compared_chain: self.has_compared_chain(node),
            lacks_earlier_finality: self.lacks_earlier_finality(node, cx),
            is_behind_other_role: node.is_behind_other_role(),
            awaits_income: self.awaits_income(),
        }
    }

    fn payment_facts(&self, node: &Node<D>, cx: &Context<D>, send: &BlockId) -> PaymentFacts {
        PaymentFacts {
            was_final_in_other_role: node.was_final_in_other_role(send),
            may_have_been_decided: self.may_have_been_decided(node, cx, send),
            has_voided_proof: node.role.wallet().is_some_and(|wallet| wallet.has_voided_proof(send)),
            may_have_been_reopened: self.may_have_been_reopened(node, send),
            is_unproved_final: self.account.as_ref().is_some_and(|it| it.earlier_finality.unproved.contains(send)),
        }
    }

    /// Whether a light wallet may have shown a payment as final under a void checkpoint or a void named winner: it has reopened
    /// that payment, or had it when it became ready, and no node that has counted the new key's first checkpoint and its
    /// repeats has since called it anything but final.
    fn may_have_been_reopened(&self, node: &Node<D>, send: &BlockId) -> bool {
        let (Some(account), Some(wallet)) = (&self.account, node.role.wallet()) else { return false };
        let EarlierFinality { is_judging_again, at_ready, .. } = account.earlier_finality;
        let number = node.role.view().number_of(send);
        let is_earlier = at_ready.zip(number).is_none_or(|(at_ready, number)| number < at_ready.first_new);
        let root = node.last_repeat().max(node.network().handover().map_or(0, |first| first.number));
        (wallet.is_reopened(send) || is_judging_again && is_earlier) && !wallet.is_called_provisional(send, root)
    }

    /// Call it once the role has the blocks of the wallet log.
    pub(crate) fn note_what_disk_had(&mut self, node: &Node<D>, cx: &mut Context<D>) {
        let seq = node.role.view().last_block().map_or(0, |last| last.seq);
        let root = node.state_root().map_or(0, |root| root.number);
        let (is_judging_again, was_empty) = (lacks_repeated_leaf(node), seq == 0 && root == 0);
        if let Some(Account { earlier_finality: earlier, owner, .. }) = &mut self.account {
            (earlier.is_judging_again, earlier.has_overruled) = (is_judging_again, owner.has_overruled());
            (earlier.seq_at_start, earlier.root_at_start, earlier.was_empty) = (seq, root, was_empty);
        }
        self.read_old_disk_record(node, cx);
    }

    /// Her last block has come from the guard, and is no sign of an old disk.
    pub(crate) fn count_last_block_as_on_disk(&mut self, node: &Node<D>) {
        if let (Some(account), Some(last)) = (&mut self.account, node.role.view().last_block()) {
            account.earlier_finality.seq_at_start = last.seq;
        }
    }

    pub(crate) fn poll_earlier_finality(&mut self, node: &mut Node<D>, cx: &mut Context<D>) {
        let (may_sign, Some(account)) = (self.may_sign(node), &self.account) else { return };
        let mut at_ready = account.earlier_finality.at_ready;
        if !may_sign && !account.owner.has_signed() || is_restoring_stand_in(node) {
            at_ready = None;
        } else if at_ready.is_none() {
            at_ready = Some(AtReady { highest_signed: node.highest_held(), first_new: next_new(node) });
        }
        if let Some(at_ready) = at_ready {
            self.poll_other_role(node, cx, at_ready.first_new);
        }
        self.poll_claimed_checkpoints(node, cx);
        let (last_repeat, was_withholding) = (node.last_repeat(), self.lacks_earlier_finality(node, cx));
        let Some(Account { earlier_finality: earlier, owner, .. }) = &mut self.account else { return };
        // She has no head while there is a gap in her chain, but the blocks beyond it are stored, and the next start will have them.
        if !owner.has_signed()
            && let Some(last) = node.role.view().last_block()
            && last.seq > earlier.seq_at_start
        {
            (earlier.is_old_disk, earlier.seq_at_start) = (true, last.seq);
            earlier.awaits_income = Some(returned_claims::Wait::default());
            // She may have been ready already. What has come back is no new payment, and no verdict so far was about it.
            // If she has signed in this run it is a rival of hers, and she may not be ready again for minutes.
            if !earlier.has_signed {
                (at_ready, earlier.has_verdicts) = (None, false);
            }
        }
        earlier.has_signed |= owner.has_signed();
        earlier.at_ready = at_ready;
        let Some(Account { earlier_finality: earlier, .. }) = &self.account else { return };
        let awaited = earlier.root_of_first_verdicts(node);
        let Some(Account { earlier_finality: earlier, .. }) = &mut self.account else { return };
        if let (Some(wallet), Some(at_ready), false) = (node.role.wallet(), at_ready, earlier.has_verdicts) {
            let has_repeats = !earlier.is_judging_again || wallet.has_settled_again(last_repeat);
            let is_level = wallet.certified_root() >= awaited;
            earlier.has_verdicts = has_repeats && is_level && wallet.has_first_verdicts(&cx.clock, at_ready.first_new);
            if earlier.has_verdicts && was_withholding {
                earlier.unproved = wallet.unproved_finals();
            }
        }
        if let Some(wallet) = node.role.wallet_mut() {
            wallet.await_root(if earlier.has_verdicts { 0 } else { awaited });
        }
        self.poll_lost_names(node, cx);
        self.poll_awaited_root(node, cx);
        self.poll_awaited_income(node, cx);
        self.update_old_disk_record(node, cx);
        let lacks_finality = self.lacks_earlier_finality(node, cx)
            || node.is_behind_other_role()
            || self.lacks_guarded_waiver(node)
            || self.news.is_lost();
        if let Some(account) = &mut self.account {
            account.owner.set_lacks_finality(lacks_finality);
        }
    }

    /// Any neighbour can give named winners back, so a village that is cut off need not wait for their checkpoint.
    fn poll_lost_names(&mut self, node: &Node<D>, cx: &Context<D>) {
        let is_level = self.has_compared_chain(node) && !self.lacks_earlier_finality(node, cx);
        if (is_level || self.has_lost_names_back(node))
            && let Some(account) = &mut self.account
        {
            account.earlier_finality.guarded.names = 0;
        }
    }

    /// Walkers may be all that ever reach an old disk. Her leaf then does in place of a certified node's report.
    fn poll_awaited_root(&mut self, node: &Node<D>, cx: &Context<D>) {
        let Some(Account { earlier_finality: earlier, .. }) = &self.account else { return };
        let is_waiting =
            earlier.awaits_any_root() && self.has_compared_chain(node) && self.lacks_earlier_finality(node, cx);
        let awaited = earlier.highest_signed(node).max(earlier.certified_root);
        let wallet = node.role.wallet().zip(earlier.at_ready).filter(|_| is_waiting);
        let has_leaf = wallet.is_some_and(|(wallet, at_ready)| wallet.has_settled_to(awaited, at_ready.first_new));
        let Some(Account { earlier_finality: earlier, .. }) = &mut self.account else { return };
        if has_leaf {
            earlier.forget_old_disk();
        } else if is_waiting {
            earlier.awaits_root.get_or_insert_default().poll(&cx.clock);
        } else {
            earlier.awaits_root = None;
        }
    }

    fn poll_claimed_checkpoints(&mut self, node: &Node<D>, cx: &Context<D>) {
        let Some(counted) = node.full().map(|full| full.lattice.last_checkpoint().0) else { return };
        let (is_waiting, clock) = (self.has_compared_chain(node) && self.lacks_earlier_finality(node, cx), &cx.clock);
        let Some(Account { earlier_finality: earlier, .. }) = &mut self.account else { return };
        if !is_waiting || earlier.ignores_claims {
            return;
        }
        earlier.stalled.take_if(|(number, _)| *number != counted);
        let (_, since) = *earlier.stalled.get_or_insert((counted, clock.now()));
        earlier.ignores_claims = clock.expired(Timer::ClaimedCheckpoints, since);
    }

    /// The owner has gone over to another store, which numbers payments in its own way.
    pub(crate) fn renumber_new_payments(&mut self, node: &Node<D>) {
        let (first_new, is_judging_again) = (next_new(node), lacks_repeated_leaf(node));
        let unproved = node.role.wallet().map(|wallet| wallet.unproved_finals()).unwrap_or_default();
        let reported_root = node.role.wallet().map_or(0, |wallet| wallet.certified_root());
        if let Some(Account { earlier_finality: earlier, .. }) = &mut self.account {
            earlier.at_ready = earlier.at_ready.map(|at_ready| AtReady { first_new, ..at_ready });
            // A stand-in has had its first verdicts before it serves her, but perhaps from a node that is behind the guard.
            earlier.is_judging_again = is_judging_again;
            earlier.has_verdicts = !is_judging_again && reported_root >= earlier.guarded.root();
            earlier.unproved = unproved;
        }
    }

    /// Whether it is a full node whose lattice has caught up, and lacks no checkpoint that it may have counted before.
    pub(crate) fn is_level(&self, node: &Node<D>, cx: &Context<D>) -> bool {
        node.full().is_some_and(|full| node.role.is_caught_up() && !self.lacks_earlier_checkpoints(node, cx, full))
    }

    /// Until the owner's first comparison after a start, the disk may be an old one. It is known to be while she waits for a
    /// later block of hers.
    fn has_compared_chain(&self, node: &Node<D>) -> bool {
        // A new ledger key can void the leaf that the last blocks in her wallet log follow.
        let lacks_logged_blocks = node.role.wallet().is_some() && self.owner().is_some_and(|it| it.has_unheld_blocks());
        self.owner().is_none_or(|owner| owner.has_compared())
            && !lacks_logged_blocks
            && !self.can_overrule_signing(node)
            && !is_restoring_stand_in(node)
    }

    fn lacks_earlier_finality(&self, node: &Node<D>, cx: &Context<D>) -> bool {
        let Some(Account { earlier_finality: earlier, .. }) = &self.account else {
            return node.has_gone_back_in_time();
        };
        if let (None, Some(full)) = (node.role.wallet(), node.full()) {
            return self.lacks_earlier_checkpoints(node, cx, full);
        }
        let has_news = earlier.root_of_first_verdicts(node) > 0;
        // A walker may bring the leaf, and no node may ever report.
        let lacks_leaf = earlier.is_judging_again && lacks_repeated_leaf(node);
        (has_news || lacks_leaf) && !earlier.has_verdicts
    }

    fn lacks_earlier_checkpoints(&self, node: &Node<D>, cx: &Context<D>, full: &Full<D>) -> bool {
        let Some(earlier) = self.account.as_ref().map(|account| &account.earlier_finality) else { return false };
        // No checkpoint counts after an equivocation, and nothing is sure then in any case.
        if full.lattice.equivocation().is_some() {
            return false;
        }
        let signed = earlier.highest_signed(node);
        let awaited =
            if earlier.awaits_any_root() { signed } else { signed.min(highest_offered(node, cx, full, earlier)) };
        full.lattice.last_checkpoint().0 < awaited.max(earlier.certified_root)
    }

    /// Her receive of it has come back, or her guard names it. Its send may come back much later.
    fn was_accepted_on_lost_disk(&self, node: &Node<D>, send: &BlockId) -> bool {
        let (Some(owner), view) = (self.owner(), node.role.view()) else { return false };
        let is_claimed = view.payment(send).is_some_and(|it| it.payee == owner.address() && it.claimed_at.is_some());
        is_claimed && owner.own_claims().rank(send).is_none() || self.lost_batch().contains(send)
    }

    /// Whether a payment has come since the owner became ready, and not as part of the settled past.
    fn is_new_payment(&self, node: &Node<D>, send: &BlockId) -> bool {
        let Some(at_ready) = self.account.as_ref().and_then(|account| account.earlier_finality.at_ready) else {
            return false;
        };
        if self.was_accepted_on_lost_disk(node, send) {
            return false;
        }
        if let Some(wallet) = node.role.wallet() {
            let is_later = wallet.view().number_of(send).is_some_and(|number| number >= at_ready.first_new);
            return is_later && !wallet.is_called_final(send) && !wallet.is_reopened(send);
        }
        let lattice = node.lattice();
        // Settled blocks travel without their signatures, and go in before their checkpoints.
        let is_signed = |at: Ref| lattice.stored_proof(at).is_some() || !node.is_admitting() && lattice.is_provable(at);
        lattice.find(send).is_some_and(|at| at.0 >= at_ready.first_new && is_signed(at))
    }
}

/// See [`EarlierFinality::is_judging_again`].
fn lacks_repeated_leaf<D: Disk>(node: &Node<D>) -> bool {
    node.role.wallet().is_some_and(|wallet| wallet.own_leaf_number() < node.last_repeat())
}

/// See [`AtReady::first_new`].
fn next_new<D: Disk>(node: &Node<D>) -> u32 {
    match (node.role.wallet(), node.full()) {
        (None, Some(full)) => full.lattice.len(),
        _ => node.role.view().next_number(),
    }
}

fn is_restoring_stand_in<D: Disk>(node: &Node<D>) -> bool {
    node.has_stand_in() && !node.role.view().is_caught_up()
}

/// The highest checkpoint that some node in reach says that it has.
fn highest_offered<D: Disk>(node: &Node<D>, cx: &Context<D>, full: &Full<D>, earlier: &EarlierFinality) -> u64 {
    if node.is_admitting() {
        return u64::MAX;
    }
    if earlier.ignores_claims {
        return 0;
    }
    let tips = cx.neighbours.keys().filter_map(|peer| full.gossip.tip(*peer));
    let on_route = if cx.transport.router.next_hop().is_some() { earlier.claimed_root } else { 0 };
    tips.fold(on_route, u64::max)
}
