//! The payments that an owner has made: for which request, and whether each is saved.
//!
//! Idempotency keys are only in the wallet log, so they go with a lost or old disk, while peers give the chain back. A
//! retry then looks like a new order. All that it shares with the earlier payment is the payee and the amount, so an order
//! with an unknown key that matches such a payment is not signed until the client says that it is a different one.
//!
//! Forgotten losers match too, and so does every repayment. A client who is told that a payment has lost may well order it
//! again, when the wallet has already repaid it.

use std::collections::{BTreeMap, BTreeSet};

use kestrel_lattice::{Address, Amount, BlockId, Hash};

use crate::order_tag::ShortHash;
use crate::{Payment, View};

/// A client's wish to pay.
#[derive(Debug, Clone, Copy)]
pub struct Order {
    /// The hash of its idempotency key.
    pub request: Hash,
    /// The payee.
    pub to: Address,
    /// How much.
    pub amount: Amount,
    /// This device's clock, in minutes since 1970.
    pub minute: u32,
}

impl Order {
    /// The first 64 bits of its key's hash.
    pub fn tag(&self) -> u64 {
        u64::from_le_bytes(ShortHash::from(self.request).0)
    }
}

/// Why nothing was signed.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    /// Signing now could fork the account. It is worth asking again.
    #[error("this wallet has not yet caught up with another device, so it may not sign")]
    NotReady,
    /// A wallet has asked a new neighbour about its chain, or for proof of its own money. It is worth asking again.
    #[error("this wallet is waiting for a neighbour's answer; nothing was paid")]
    Checking,
    /// A light wallet is asking whether the payee is enrolled. It is worth asking again.
    #[error("this wallet is still asking whether the payee is enrolled, which can take a minute; nothing was paid")]
    CheckingPayee,
    /// The agency has closed the account.
    #[error("the agency has closed this account, and its money has gone to its heir; nothing was paid")]
    Closed,
    /// The payer is the agency, which may be paying a thief.
    #[error("nothing was paid, since {0}")]
    PayeeStopped(crate::succession::Stop),
    /// The block could not be made durable.
    #[error("this device's storage is full; nothing was paid")]
    StorageFull,
    /// That key has signed for another payee or amount.
    #[error("this idempotency key was used for a different payment")]
    KeyReused,
    /// The key is unknown, but may be that of this earlier payment, which was made from a disk that is since lost.
    /// Or that payment is short, and will be made good.
    #[error(
        "this wallet has paid that payee this amount before, in {0}, and this order may repeat that \
         one. A rejected payment is repaid without a new order; nothing was paid now"
    )]
    MaybePaid(BlockId),
    /// The owner has paid the order's request in full. This is her last payment towards it.
    #[error("this wallet has already paid that request, in {0}; nothing was paid now")]
    RequestPaid(BlockId),
    /// The owner has made this payment towards the order's request, and this disk does not know what the request asks for.
    #[error(
        "this wallet has paid {0} towards that request, and must read it to know what is left; nothing was paid now"
    )]
    RequestUnread(BlockId),
    /// The order is for more than is left of its request.
    #[error("that is more than the {left} cents that are left to pay of that request; nothing was paid now")]
    OverRequest {
        /// In cents.
        left: u64,
        /// The owner's last payment towards it.
        earlier: Option<BlockId>,
    },
    /// The send would be `waiting`, and nobody could say for how long.
    #[error("an earlier payment from this account is waiting for its money to arrive, and so would this one")]
    Waiting,
    /// The payee's `open` is not held.
    #[error("no enrolled account with that address is known here")]
    UnknownPayee,
    /// A light wallet has no proof that the payee is enrolled, and no certified node answers. It is worth asking again.
    #[error(
        "nobody in reach can show that this address is enrolled: read the payee's request, or try again when the payee or a kiosk is in reach; nothing was paid"
    )]
    UncheckedPayee,
    /// The payee is a light wallet in range, and has said so. The payment would be `waiting` there until it was final.
    #[error(
        "the payee's phone has no room to check this payment until earlier ones have reached the ledger; nothing was paid"
    )]
    PayeeHasNoRoom,
    /// The payee is a full node in range that is cut off, and lacks settled blocks that the money comes from.
    #[error(
        "the payee's phone is cut off, and has not yet heard of the payments that this money comes from; nothing was paid"
    )]
    PayeeIsBehind,
    /// A receive of it would bring nothing, or might be a second one.
    #[error("that payment cannot be claimed now")]
    NotClaimable,
    /// The mint would be `unfunded`.
    #[error("that would take all the money there is past 2^63-1 cents")]
    TooMuch,
    /// The send would be `unfunded`.
    #[error("too little money: the balance is {balance} cents")]
    TooLittle {
        /// What there is.
        balance: u64,
    },
    /// The rest of the balance is a repayment that the wallet must pass on.
    #[error(
        "too little money: part of the balance is kept to repay a rejected payment, and {available} cents are left"
    )]
    HeldBack {
        /// What may be spent.
        available: u64,
    },
    /// Only final money pays a debt that is not due.
    #[error("too little final money: {available} cents are final and free; nothing was paid")]
    TooLittleFinal {
        /// What there is.
        available: u64,
    },
    /// The send has been repaid, is not rejected for good, or is not the owner's to repay.
    #[error("this wallet owes nothing for that payment that it could pay now; nothing was paid")]
    NothingOwed,
    /// Only a payment to the owner that has lost for good can be waived or contested.
    #[error("that is no purchase from this wallet's owner that has lost for good; nothing was changed")]
    NoLostIncome,
    /// A waiver ends the whole order, so it would also cancel what has been repaid, if that then bounced.
    #[error("part of that is repaid, but not for good; it can be waived once that part is final; nothing was changed")]
    RepaymentNotFinal,
    /// Only a customer's payment to the owner can be refunded.
    #[error("that is no purchase from this wallet's owner that has gone through; nothing was paid")]
    NoSale,
    /// A refund of money that can still flip would turn a losing payment into a real one.
    #[error("that sale can be refunded only once it is final; nothing was paid")]
    SaleNotFinal,
    /// The owner has signed this refund of the sale. If it is rejected, her wallet repays it.
    #[error("that sale has been refunded already, in {0}; nothing was paid now")]
    AlreadyRefunded(BlockId),
}

#[derive(Default)]
pub(crate) struct Orders {
    by_request: BTreeMap<Hash, (BlockId, Address, Amount)>,
    /// The same the other way round, for [order tags](crate::order_tag).
    by_send: BTreeMap<ShortHash, ShortHash>,
    /// The requests whose payees were not known to be enrolled.
    pub unchecked: BTreeSet<Hash>,
    /// The payees of all the others.
    pub payees: BTreeSet<Address>,
    saved: BTreeSet<BlockId>,
    /// Each with its payee.
    unsaved: BTreeMap<BlockId, Address>,
    /// The repayments among those. No client has a key for them.
    repayments: BTreeSet<BlockId>,
    /// Of the payments in her chain that have no key in the wallet log, the latest for each payee and face amount.
    forgotten: BTreeMap<(Address, Amount), BlockId>,
    /// The head up to which her chain has been searched for those.
    searched_to: Option<BlockId>,
}

impl Orders {
    pub fn add(&mut self, request: Hash, id: BlockId, to: Address, amount: Amount) {
        if !self.unchecked.contains(&request) {
            self.payees.insert(to);
        }
        self.by_request.insert(request, (id, to, amount));
        self.by_send.insert(id.hash.into(), request.into());
        self.unsaved.insert(id, to);
    }

    /// The idempotency key for which a send was signed on this disk.
    pub fn key_of(&self, send: &BlockId) -> Option<ShortHash> {
        self.by_send.get(&send.hash.into()).copied()
    }

    /// A repayment needs a witness as a payment does.
    pub fn add_repayment(&mut self, id: BlockId, to: Address) {
        if self.is_saved(&id).is_none() {
            self.repayments.insert(id);
            self.unsaved.insert(id, to);
        }
    }

    pub fn already_paid(&self, order: &Order) -> Result<Option<BlockId>, Refusal> {
        match self.by_request.get(&order.request) {
            Some((_, to, amount)) if (*to, *amount) != (order.to, order.amount) => Err(Refusal::KeyReused),
            paid => Ok(paid.map(|(id, ..)| *id)),
        }
    }

    /// The latest payment up to `head` that an order with an unknown key could be a retry of, or else such a loser.
    pub fn maybe_paid(&mut self, view: &dyn View, head: BlockId, order: &Order) -> Option<BlockId> {
        self.search(view, head);
        let price = (order.to, order.amount);
        let is_match =
            |id: &BlockId| !self.has_key(id) && view.payment(id).is_some_and(|lost| price_of(&lost) == Some(price));
        self.forgotten.get(&price).copied().or_else(|| view.lost_sends().into_iter().rfind(is_match))
    }

    pub fn recorded(&self) -> &BTreeMap<Hash, (BlockId, Address, Amount)> {
        &self.by_request
    }

    fn search(&mut self, view: &dyn View, head: BlockId) {
        let from = match self.searched_to {
            Some(searched) if view.leads_to(&searched, &head) => searched.seq + 1,
            _ => {
                self.forgotten.clear();
                0
            }
        };
        for (id, to, amount) in view.payments_from(from) {
            if !self.has_key(&id)
                && let Some(price) = view.payment(&id).as_ref().map_or(Some((to, amount)), price_of)
            {
                self.forgotten.insert(price, id);
            }
        }
        self.searched_to = Some(head);
    }

    fn has_key(&self, id: &BlockId) -> bool {
        self.is_saved(id).is_some() && !self.repayments.contains(id)
    }

    pub fn is_saved(&self, id: &BlockId) -> Option<bool> {
        if self.saved.contains(id) {
            Some(true)
        } else if self.unsaved.contains_key(id) {
            Some(false)
        } else {
            None
        }
    }

    pub fn unsaved(&self) -> &BTreeMap<BlockId, Address> {
        &self.unsaved
    }

    /// The unsaved payments below a block that are not on its branch. None if no payment is on it.
    pub fn uncovered_by(&self, view: &dyn View, id: &BlockId) -> Option<Vec<BlockId>> {
        let (mut covered, mut except) = (None, Vec::new());
        for payment in self.unsaved.range(..=id).rev().map(|(payment, _)| *payment) {
            // Each is compared with the last one found, so that a long chain is walked once.
            if payment == *id || view.leads_to(&payment, &covered.unwrap_or(*id)) {
                covered = Some(payment);
            } else {
                except.push(payment);
            }
        }
        if covered.is_some() { Some(except) } else { None }
    }

    /// Returns the payments that become saved.
    pub fn save(&mut self, id: &BlockId, except: &[BlockId]) -> Vec<BlockId> {
        let saved = self.unsaved.extract_if(..=id, |payment, _| !except.contains(payment));
        let saved: Vec<BlockId> = saved.map(|(payment, _)| payment).collect();
        self.saved.extend(&saved);
        saved
    }
}

/// All that a retry shares with a payment. A debt may be repaid in parts, so a repayment counts by its face amount.
/// No order with a key signs a declaration, a refund, or a return, which names a send of its own payee's.
fn price_of(payment: &Payment) -> Option<(Address, Amount)> {
    match payment.repays {
        _ if payment.is_discharge || payment.refunds.is_some() => None,
        Some(repays) if repays.send.account == payment.payee => None,
        Some(repays) => Some((payment.payee, repays.face)),
        None => Some((payment.payee, payment.amount)),
    }
}
