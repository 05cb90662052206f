//! What the owner waits for before she signs: keeping that across restarts, telling her of it, and letting her overrule it.

use std::io;
use std::time::Duration;

use kestrel_store::Disk;
use kestrel_sync::Timer;
use kestrel_wallet::{LogEntry, Readiness};

use crate::{Context, Node, Wallet};

/// What a client can ask for.
impl<D: Disk> Wallet<D> {
    /// Whether its owner may sign, and if not, what she waits for. The ledger has no owner.
    pub fn readiness(&self, node: &Node<D>) -> Option<Readiness> {
        Some(self.owner()?.readiness(&*node.role.view()))
    }

    /// Whether a peer that has caught up has answered since the start.
    pub fn has_met_peer(&self) -> bool {
        self.owner().is_none_or(|owner| owner.has_met_peer())
    }

    /// Whether its owner waits for something that may never come, before she may sign or is told her balance.
    pub fn can_overrule(&self, node: &Node<D>, cx: &Context<D>) -> bool {
        self.can_overrule_signing(node) && !self.awaits_earlier_blocks(node)
            || self.can_give_up_income(node)
            || self.can_give_up_warnings(node)
            || self.is_stranded_by_closed_relays(node, cx)
    }

    /// Whether she may sign, and can decide to go on without [lost warnings](Wallet::has_lost_warnings).
    pub fn can_give_up_warnings(&self, node: &Node<D>) -> bool {
        self.has_lost_warnings(node) && self.may_sign(node)
    }

    /// Whether its owner has long waited for a neighbour's answer, and has only closed keys' links, which carry none.
    fn is_stranded_by_closed_relays(&self, node: &Node<D>, cx: &Context<D>) -> bool {
        cx.neighbours.is_empty()
            && !cx.closed_links.is_empty()
            && self.owner().is_some_and(|owner| owner.is_answer_overdue(&cx.clock, &*node.role.view()))
    }

    /// Whether her wallet log has blocks that follow some which the device lacks. No overrule ends that wait, since her next
    /// block would be sure to fork her account.
    fn awaits_earlier_blocks(&self, node: &Node<D>) -> bool {
        self.readiness(node) == Some(Readiness::MissingBlocks) && self.owner().is_some_and(|it| it.has_unheld_blocks())
    }

    /// Whether its owner waits for the ledger, for a certified node, for a block or a signature of hers that nobody has given back,
    /// or for the repeats of a new ledger key.
    pub(crate) fn can_overrule_signing(&self, node: &Node<D>) -> bool {
        self.awaits_certified_node(node) || self.owner().is_some_and(|owner| owner.can_overrule(&*node.role.view()))
    }

    /// Whether a light wallet has not lost its owner's chain, and must yet hear of it from a certified node. That is so after
    /// a new ledger key, and after the loss of its own log. No such node may ever come to her village.
    fn awaits_certified_node(&self, node: &Node<D>) -> bool {
        let (Some(owner), Some(_)) = (self.owner(), node.role.wallet()) else { return false };
        let is_set_back = owner.has_logged_block() || node.role.network().handover().is_some();
        is_set_back && !is_store_caught_up(node) && !owner.has_lost_chain() && !owner.has_overruled()
    }

    /// Durably ends the first of those waits, and says whether there was one. If she has signed a block that no device in
    /// reach holds, her next block then forks her account. So only she may decide this, after seeing her last known payment.
    pub fn overrule_wait(&mut self, node: &mut Node<D>, cx: &mut Context<D>) -> io::Result<bool> {
        if self.can_give_up_income(node) {
            return self.give_up_income(node, cx).map(|()| true);
        }
        if self.can_give_up_warnings(node) {
            return self.overrule_lost_warnings(node, cx).map(|()| true);
        }
        if self.awaits_earlier_blocks(node) {
            return Ok(false);
        }
        if self.is_stranded_by_closed_relays(node, cx)
            && let Some(account) = &mut self.account
        {
            account.owner.waive_answer();
            tracing::warn!("the owner has overruled the wait for a neighbour's answer");
            cx.has_news = true;
            return Ok(true);
        }
        let is_caught_up = is_store_caught_up(node);
        let (awaits_certified_node, Some(account)) = (self.awaits_certified_node(node), &mut self.account) else {
            return Ok(false);
        };
        let acceptance = account.owner.acceptance_entry(&*node.role.view());
        let is_doubted = account.owner.doubted_head(&*node.role.view()).is_some();
        if let Some(entry) = if awaits_certified_node { Some(LogEntry::Overruled(true)) } else { acceptance } {
            let awaited = if awaits_certified_node { "a certified node" } else { "proof that her last block is hers" };
            account.write(node.role.network(), entry)?;
            cx.note_sync(account.sync());
            tracing::warn!("the owner has overruled the wait for {awaited}");
            cx.has_news = true;
            // A doubted block also begins a wait for the ledger. She has seen that block, so one answer ends both.
            if !is_doubted || !account.owner.has_lost_chain() || cx.failure.is_some() {
                return cx.failure.as_ref().map_or(Ok(true), |failure| Err(failure.kind().into()));
            }
        }
        let (had_lost_chain, later) = (account.owner.has_lost_chain(), account.owner.later_block());
        if had_lost_chain && !is_caught_up {
            account.write(node.role.network(), LogEntry::Overruled(true))?;
        }
        if !account.owner.overrule(&*node.role.view()) {
            return Ok(false);
        }
        if had_lost_chain || later.is_none() {
            account.earlier_finality.has_overruled = true;
            tracing::warn!("the owner has overruled the wait for the ledger");
            node.overrule_lost_closing_orders(cx);
        } else {
            tracing::warn!(block = ?later, "the owner has overruled the wait for a later block of hers");
            if let Some(wallet) = node.role.asking_wallet() {
                wallet.abandon_own_block();
            }
        }
        cx.has_news = true;
        self.log_chain_state(node, cx)?;
        Ok(true)
    }
}

/// Whether the store that she reads has caught up: a stand-in if one serves her, and otherwise the role's own.
fn is_store_caught_up<D: Disk>(node: &Node<D>) -> bool {
    if node.has_stand_in() { node.role.view().is_caught_up() } else { node.role.is_caught_up() }
}

impl<D: Disk> Wallet<D> {
    pub(crate) fn poll_waits(&mut self, node: &mut Node<D>, cx: &mut Context<D>) {
        self.retry_redo(node, cx);
        self.restore_guarded_receives(node, cx);
        self.keep_returned_blocks(node, cx);
        self.restore_from_neighbours(node, cx);
        self.end_overrule(node, cx);
        self.retry_chain_state(node, cx);
        self.log_authorship(node, cx);
        let (readiness, Some(account)) = (self.readiness(node), &mut self.account) else { return };
        account.listened_at = None;
        if readiness == Some(Readiness::Ready) {
            account.long_pauses = 0;
        }
        if readiness == Some(Readiness::Listening) || account.is_gathering {
            account.listened_at = Some(cx.clock.now());
            cx.clock.wake_by(cx.clock.now() + cx.start_up.longest_sleep());
        }
        if let (Some(later), Some(wallet)) = (account.owner.later_block(), node.role.wallet_mut()) {
            wallet.seek_own_block(&cx.clock, later);
        }
        if account.reported == readiness {
            return;
        }
        account.reported = readiness;
        match readiness {
            Some(Readiness::AwaitingLedger) => tracing::warn!(
                "this device may lack its owner's last block, so it signs nothing until the ledger has answered; \
                 the owner can overrule that on her page, or with `kestrel overrule`"
            ),
            Some(Readiness::MissingBlocks) if account.owner.has_unheld_blocks() => tracing::warn!(
                "this device lacks the blocks before its owner's last, so it signs nothing until a node that has them is in reach"
            ),
            Some(Readiness::MissingBlocks) if account.owner.later_block().is_some() => tracing::warn!(
                "the owner has signed a later block than this device holds, so it signs nothing until it has that back; \
                 the owner can overrule that on her page, or with `kestrel overrule`"
            ),
            Some(Readiness::MissingBlocks) if account.owner.doubted_head(&*node.role.view()).is_some() => {
                tracing::warn!(
                    "only the ledger's key vouches for the owner's last block, so this device signs nothing until it has seen her \
                 signature on that; if she did make it, she can overrule that on her page, or with `kestrel overrule`"
                )
            }
            Some(Readiness::MissingBlocks) => tracing::info!("fetching the rest of the owner's chain"),
            Some(Readiness::Asking) => tracing::info!("waiting for a peer that knows the owner's chain"),
            Some(Readiness::Listening) => tracing::info!("waiting for other peers and routes to answer"),
            Some(Readiness::Ready) => tracing::info!("the owner may sign"),
            None => {}
        }
    }

    /// A time-out that ran while the device did not is no sign that nobody knows better, so that time does not count. After a
    /// long pause the wait begins again.
    pub(crate) fn notice_pause(&mut self, node: &Node<D>, cx: &mut Context<D>) {
        let Some(account) = &mut self.account else { return };
        let (now, Some(listened_at)) = (cx.clock.now(), account.listened_at) else { return };
        let longer_sleep = cx.start_up.longest_sleep() - Timer::Awake.period();
        if now - listened_at >= longer_sleep + Timer::Paused.backoff(Timer::Hearsay, account.long_pauses) {
            account.long_pauses += 1;
            account.answered_since = None;
            return self.compare_again(node, cx);
        }
        let overslept = (now - listened_at).saturating_sub(Timer::Awake.period());
        let postpone = |since: &mut Duration| *since = now.min(*since + overslept);
        account.answered_since.iter_mut().for_each(postpone);
        account.head_queries.postpone(postpone);
        account.owner.postpone_waits(postpone);
    }

    /// An owner who has overruled the wait for the ledger may have only light wallets in reach. They get as long as any hearsay
    /// to pass on what they know of her chain, and a full node gets as long to answer. She then goes by what has come.
    fn restore_from_neighbours(&mut self, node: &mut Node<D>, cx: &Context<D>) {
        let Some(account) = &mut self.account else { return };
        account.is_gathering = false;
        if account.owner.has_signed() {
            return;
        }
        let is_answered = cx.neighbours.values().any(|neighbour| neighbour.head_exchange.is_caught_up);
        let (clock, has_overruled) = (&cx.clock, account.owner.has_overruled());
        // Her errand must have time to cross the village that knows her. Time alone, or among strangers, does nothing for that.
        // While the village is starting up, she has sent none.
        if is_answered && node.role.has_some_of_chain() && !cx.start_up.is_village_starting(clock) {
            account.answered_since.get_or_insert(clock.now());
        } else if let Some(since) = account.answered_since.take()
            && has_overruled
        {
            account.answered_for += clock.now() - since;
        }
        if !has_overruled || !is_answered || node.role.view().is_caught_up() {
            return;
        }
        let left = Timer::Hearsay.period().saturating_sub(account.answered_for);
        let left = left.max(Timer::HeadRepliesAfterLoss.period());
        let has_waited = account.answered_since.is_some_and(|since| clock.reached(since + left))
            && account.head_queries.has_asked_for_lost_chain(clock);
        account.is_gathering = account.answered_since.is_some() && !has_waited;
        if has_waited || account.owner.has_logged_block() {
            node.role.restore_from_neighbours(account.owner.later_block().is_some());
            if node.role.view().is_caught_up() {
                cx.clock.wake_after(Timer::NextSlice);
            }
        }
    }

    /// An overrule is spent once her store has caught up. It must not end the wait that a new ledger key begins.
    fn end_overrule(&mut self, node: &mut Node<D>, cx: &mut Context<D>) {
        if self.owner().is_some_and(|owner| owner.has_overruled())
            && is_store_caught_up(node)
            && self.keep_all(node, cx)
        {
            let account = self.account.as_mut().expect("it was just read");
            if account.write(node.role.network(), LogEntry::Overruled(false)).is_ok() {
                cx.note_sync(account.sync());
            }
        }
    }

    /// Her blocks that have come back are in no wallet log until she signs, and a power cut must not make her forget them again.
    fn keep_returned_blocks(&mut self, node: &mut Node<D>, cx: &mut Context<D>) {
        let Some(account) = self.account.as_ref().filter(|account| !account.owner.has_signed()) else { return };
        let head = node.role.view().last_block();
        if head != account.synced_head && self.keep_all(node, cx) {
            self.account.as_mut().expect("it was just read").synced_head = head;
        }
    }

    /// Records that a head which has come back is hers. While the disk is full, each flush tries again.
    fn log_authorship(&mut self, node: &Node<D>, cx: &mut Context<D>) {
        let Some(account) = &mut self.account else { return };
        let Some(entry) = account.owner.authorship_entry(&*node.role.view()) else { return };
        if account.write(node.role.network(), entry).is_ok() {
            cx.note_sync(account.sync());
        }
    }

    /// Brings the wallet log up to date with what the owner knows that she lacks. While the disk is full, each flush tries again.
    pub(crate) fn retry_chain_state(&mut self, node: &mut Node<D>, cx: &mut Context<D>) {
        if self.owner().is_some_and(|owner| owner.chain_entry().is_some()) && self.write_chain_state(node, cx).is_err()
        {
            cx.clock.wake_after(Timer::Retry);
        }
    }

    /// The same for a caller who must know that it has worked.
    pub(crate) fn log_chain_state(&mut self, node: &mut Node<D>, cx: &mut Context<D>) -> io::Result<()> {
        self.write_chain_state(node, cx)?;
        match &cx.failure {
            // The next flush must still report it.
            Some(failure) => Err(failure.kind().into()),
            None => Ok(()),
        }
    }

    /// A lost chain is recorded before the role writes anything that could pass for it. Any other entry may end a wait for
    /// what the role has just taken, so that is made durable first.
    fn write_chain_state(&mut self, node: &mut Node<D>, cx: &mut Context<D>) -> io::Result<()> {
        if !self.owner().is_some_and(|owner| owner.has_lost_chain()) && !self.keep_all(node, cx) {
            return Err(io::ErrorKind::StorageFull.into());
        }
        let Some(account) = &mut self.account else { return Ok(()) };
        let Some(entry) = account.owner.chain_entry() else { return Ok(()) };
        account.write(node.role.network(), entry)?;
        cx.note_sync(account.sync());
        Ok(())
    }
}
