//! Signing: payments when a client asks, and receives by itself.

use kestrel_lattice::{BlockId, Body, LocalBody, Ref};
use kestrel_proof::{FullProver, Judgement, Prover};
use kestrel_store::Disk;
use kestrel_sync::{Meter, Timer};
use kestrel_wallet::{LogEntry, Order, Refusal, Wallet};

use super::Device;

/// The most receives signed in one flush, so that a heap of small payments cannot hold up the rest.
const CLAIMS_A_FLUSH: usize = 64;

/// Every receive must reach a witness before the next payment can be saved. So one payer's payments are claimed no
/// faster than a radio link can carry the claims.
pub(super) fn claims() -> Meter {
    Meter::new(2048, Timer::ClaimRefill.period())
}

impl<D: Disk> Device<D> {
    /// Signs a payment, or finds the one that this request signed before. Tell nobody its id before the next flush.
    pub fn pay(&mut self, order: &Order) -> Result<BlockId, Refusal> {
        self.pay_distinct(order, None)
    }

    /// [`Device::pay`] for a client who was told [`Refusal::MaybePaid`] of `earlier`, and knows that this is another
    /// payment. If this one is forgotten in its turn, it is the latest match, so even a retry of this call is refused.
    pub fn pay_distinct(&mut self, order: &Order, earlier: Option<BlockId>) -> Result<BlockId, Refusal> {
        if self.light.is_some() {
            return self.pay_light(order, earlier);
        }
        if let Some(id) = self.already_paid(order)? {
            return Ok(id);
        }
        if let Some(id) = self.maybe_paid(order)?.filter(|id| Some(*id) != earlier) {
            return Err(Refusal::MaybePaid(id));
        }
        self.sign(self.ready_wallet()?.pay(&self.lattice, order)?)
    }

    /// See [`Wallet::maybe_paid`]. That means nothing until the wallet has its whole chain back.
    pub fn maybe_paid(&mut self, order: &Order) -> Result<Option<BlockId>, Refusal> {
        self.ready_wallet()?;
        Ok(self.owner.as_mut().and_then(|owner| owner.wallet.maybe_paid(&self.lattice, order)))
    }

    /// Its wallet. The ledger has none.
    pub fn wallet(&self) -> Option<&Wallet> {
        self.owner.as_ref().map(|owner| &owner.wallet)
    }

    /// The block that was signed for this order before, if one was.
    pub fn already_paid(&self, order: &Order) -> Result<Option<BlockId>, Refusal> {
        self.owner.as_ref().ok_or(Refusal::NotReady)?.wallet.already_paid(order)
    }

    pub(super) fn ready_wallet(&self) -> Result<&Wallet, Refusal> {
        self.owner.as_ref().filter(|_| self.may_sign()).map(|owner| &owner.wallet).ok_or(Refusal::NotReady)
    }

    /// Whether a witness has this payment, if this wallet remembers making it.
    pub fn is_saved(&self, id: &BlockId) -> Option<bool> {
        match self.light_wallet() {
            Some(light) => light.owner().is_saved(id),
            None => self.owner.as_ref()?.wallet.is_saved(id),
        }
    }

    /// How a send stands, if it is held. A light wallet also remembers its owner's settled payments.
    pub fn payment(&self, id: &BlockId) -> Option<Judgement> {
        if let Some(light) = self.light_wallet() {
            let is_send = || light.held().payment(&self.identity.address(), id).is_some();
            return match light.owner().entry(id) {
                // After a lost disk, her old receives name sends that have long settled, and whose fate she is never told.
                Some(entry) if entry.payment.is_none() && entry.judgement == Judgement::WAITING => None,
                Some(entry) => Some(entry.judgement),
                None => is_send().then(|| light.held().judge(id)),
            };
        }
        let is_send = |at| matches!(self.lattice.fields(at).body, LocalBody::Send { .. });
        self.lattice.find(id).is_some_and(is_send).then(|| FullProver::new(&self.lattice, None).judge(id))
    }

    /// How many of this wallet's payments have no witness yet.
    pub fn unsaved(&self) -> usize {
        let light = self.light_wallet().map(|light| light.owner().unsaved());
        light.or(self.wallet().map(Wallet::unsaved)).map_or(0, |unsaved| unsaved.len())
    }

    /// Makes durable all the blocks held, and says whether that worked.
    pub fn keep_all(&mut self) -> bool {
        self.commit();
        self.sync_log();
        !self.storage_full && self.failure.is_none()
    }

    pub(super) fn claim(&mut self) {
        if let Some(owner) = &mut self.owner {
            owner.wallet.place(&mut self.lattice);
            self.lattice.update();
        }
        for _ in 0..CLAIMS_A_FLUSH {
            let may_sign = self.may_sign();
            let receive = self.owner.as_mut().filter(|_| may_sign).and_then(|owner| {
                owner.wallet.claim(&self.lattice, |payer| {
                    let may_claim = owner.claimed.take(self.clock.now(), payer);
                    if !may_claim {
                        self.clock.wake_after(Timer::FollowUp);
                    }
                    may_claim
                })
            });
            match receive.map(|entry| self.sign(entry)) {
                Some(Ok(_)) => {}
                Some(Err(_)) => return self.clock.wake_after(Timer::Retry),
                None => return,
            }
        }
    }

    pub(super) fn sign(&mut self, entry: LogEntry) -> Result<BlockId, Refusal> {
        let at = self.sign_quietly(entry)?;
        self.gossip.announce(at, None);
        Ok(self.lattice.id(at))
    }

    /// A power cut may keep any write and drop any other, so each of these is durable before the next is written:
    /// the block's past, its entry in the wallet log, and the block in the log. Otherwise recovery could find a receive
    /// without its send, or a payment without the key that stops a retry from paying again.
    pub(super) fn sign_quietly(&mut self, entry: LogEntry) -> Result<Ref, Refusal> {
        let LogEntry::Signed { block, .. } = &entry else { unreachable!("the wallet proposes only blocks") };
        let id = self.lattice.network().id(block);
        let last = self.owner.as_ref().and_then(|owner| owner.last_signed);
        let extends_last = matches!(block.body, Body::Send { .. }) && block.prev_id() == last;
        if !extends_last && self.durable_len < self.lattice.len() {
            self.commit();
            self.sync_log();
        }
        let owner = self.owner.as_mut().expect("only a wallet signs");
        if self.storage_full || self.failure.is_some() || owner.wallet_log.write(&entry).is_err() {
            return Err(Refusal::StorageFull);
        }
        (owner.last_signed, owner.has_signed) = (Some(id), true);
        self.must_sync = true;
        self.durable_len += u32::from(self.durable_len == self.lattice.len());
        owner.wallet.record(&mut self.lattice, entry);
        self.lattice.update();
        Ok(self.lattice.find(&id).expect("a new block follows a held one"))
    }
}
