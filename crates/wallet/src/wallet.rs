//! One account's signing: paying, claiming, and knowing which payments are saved.

use std::collections::{BTreeMap, BTreeSet};

use kestrel_lattice::{
    Acct, Address, Amount, Block, BlockId, BlockStore, Body, Domain, Hash, Lattice, PublicKey, Ref, SecretKey, Signed,
    StoredProof, Verdict,
};
use serde::{Deserialize, Serialize};

use crate::Receipt;
use crate::forgotten::Forgotten;
use crate::inbox::Inbox;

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

/// Why nothing was signed.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    /// Signing now could fork the account. It is worth asking again.
    #[error("this wallet has not yet caught up with another device, so it may not sign")]
    NotReady,
    /// A light wallet has asked a neighbour about the payee, or for proof of its own money. It is worth asking again.
    #[error("this wallet is waiting for a neighbour's answer; nothing was paid")]
    Checking,
    /// The block could not be made durable.
    #[error("this device's storage is full; nothing was paid")]
    StorageFull,
    /// That key has signed for another payee or amount.
    #[error("this idempotency key was used for a different payment")]
    KeyReused,
    /// The key is unknown, but may be that of this earlier payment, which was made from a disk that is since lost.
    #[error(
        "this wallet has paid that payee this amount before, in {0}, and has lost its record of which request that \
         was for; nothing was paid now"
    )]
    MaybePaid(BlockId),
    /// The send would be `waiting`, and nobody could say for how long.
    #[error("an earlier payment from this account is waiting for its money to arrive, and so would this one")]
    Waiting,
    /// The payee's `open` is not held.
    #[error("no enrolled account with that address is known here")]
    UnknownPayee,
    /// The mint would be `unfunded`.
    #[error("that would take all the money there is past 2^63-1 cents")]
    TooMuch,
    /// The send would be `unfunded`.
    #[error("too little money: the balance is {balance} cents")]
    TooLittle {
        /// What there is.
        balance: u64,
    },
}

/// Something that the wallet must never forget.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum LogEntry {
    /// It signed a block.
    Signed {
        /// The block.
        block: Block,
        /// Its signatures.
        signature: Signed,
        /// For a payment, the [`Order::request`].
        request: Option<Hash>,
        /// For a receive of a send that was already rejected, the cents that it recovered.
        recovered: Option<u64>,
    },
    /// A witness has a payment.
    Saved {
        /// Who.
        witness: PublicKey,
        /// Their word.
        receipt: Receipt,
    },
}

/// What one key has signed, and what it would sign next.
pub struct Wallet {
    key: SecretKey,
    account: Acct,
    orders: BTreeMap<Hash, (BlockId, Address, Amount)>,
    saved: BTreeSet<BlockId>,
    unsaved: BTreeSet<BlockId>,
    /// Own blocks whose predecessor the log has lost, until a peer gives it back.
    unplaced: BTreeMap<BlockId, (Block, Signed)>,
    /// The sends that were already rejected when they were claimed, and what each recovered then.
    recovered: BTreeMap<BlockId, u64>,
    inbox: Inbox,
    forgotten: Forgotten,
}

impl Wallet {
    /// The wallet of `key`, whose account must be open in the lattice.
    pub fn new(key: SecretKey, account: Acct) -> Self {
        Self {
            key,
            account,
            orders: BTreeMap::new(),
            saved: BTreeSet::new(),
            unsaved: BTreeSet::new(),
            unplaced: BTreeMap::new(),
            recovered: BTreeMap::new(),
            inbox: Inbox::default(),
            forgotten: Forgotten::default(),
        }
    }

    /// Its account.
    pub fn account(&self) -> Acct {
        self.account
    }

    /// The block that was signed for this order before, if one was.
    pub fn already_paid(&self, order: &Order) -> Result<Option<BlockId>, Refusal> {
        match self.orders.get(&order.request) {
            Some((_, to, amount)) if (*to, *amount) != (order.to, order.amount) => Err(Refusal::KeyReused),
            paid => Ok(paid.map(|(id, ..)| *id)),
        }
    }

    /// The latest payment that an order with an unknown key could be a retry of: one in this account's chain, with the
    /// same payee and amount, that the wallet has no entry for.
    pub fn maybe_paid(&mut self, lattice: &Lattice<impl BlockStore>, order: &Order) -> Option<BlockId> {
        let is_remembered = |id: &BlockId| self.saved.contains(id) || self.unsaved.contains(id);
        self.forgotten.find(lattice, self.account, (order.to, order.amount), is_remembered)
    }

    /// All the cents that were signed for the requests that start with these bytes.
    pub fn paid_under(&self, prefix: &[u8]) -> u64 {
        let padded = |fill| Hash(std::array::from_fn(|i| prefix.get(i).copied().unwrap_or(fill)));
        let orders = self.orders.range(padded(0)..=padded(0xff));
        orders.fold(0, |sum, (_, (.., amount))| sum.saturating_add(amount.cents()))
    }

    /// Proposes the send for an order that is not paid already.
    pub fn pay(&self, lattice: &Lattice<impl BlockStore>, order: &Order) -> Result<LogEntry, Refusal> {
        Ok(self.sign(lattice, self.send(lattice, order)?, Some(order.request), None))
    }

    /// [`Wallet::pay`] without the BLS signature, which is most of the work. That saves bytes only where many
    /// accounts have a head to prove, and all grants are in one.
    pub fn grant(&self, lattice: &Lattice<impl BlockStore>, order: &Order) -> Result<LogEntry, Refusal> {
        let block = self.send(lattice, order)?;
        let signature = self.key.sign(Domain::Block, &lattice.network().id(&block).hash);
        let signature = Signed { signature, bls: None };
        Ok(LogEntry::Signed { block, signature, request: Some(order.request), recovered: None })
    }

    /// Proposes a mint, which is remembered and saved as a payment from the agency to itself would be.
    pub fn mint(&self, lattice: &Lattice<impl BlockStore>, order: &Order) -> Result<LogEntry, Refusal> {
        assert!(!self.orders.contains_key(&order.request), "one request never signs two blocks");
        let block = Block::after(&self.head(lattice).ok_or(Refusal::NotReady)?, Body::Mint { amount: order.amount });
        assert!(order.to == block.account && lattice.network().admits(&block).is_ok(), "only the agency mints");
        if order.amount.cents() > Amount::MOST - lattice.minted() {
            return Err(Refusal::TooMuch);
        }
        Ok(self.sign(lattice, block, Some(order.request), None))
    }

    fn send(&self, lattice: &Lattice<impl BlockStore>, order: &Order) -> Result<Block, Refusal> {
        assert!(!self.orders.contains_key(&order.request), "one request never signs two blocks");
        let head = self.head(lattice).ok_or(Refusal::NotReady)?;
        if lattice.enrolled(&order.to).is_none() {
            return Err(Refusal::UnknownPayee);
        }
        if lattice.has_waiting_send(self.account) {
            return Err(Refusal::Waiting);
        }
        let balance = lattice.balance(self.account);
        if order.amount.cents() > balance {
            return Err(Refusal::TooLittle { balance });
        }
        Ok(Block::after(&head, Body::Send { to: order.to, amount: order.amount, minute: order.minute }))
    }

    /// Proposes a receive for the next send that this account should claim, from a payer that `has_turn`. No send is
    /// claimed twice in one chain, since the first receive gets whatever its send moves later too.
    pub fn claim(
        &mut self,
        lattice: &Lattice<impl BlockStore>,
        has_turn: impl FnMut(Address) -> bool,
    ) -> Option<LogEntry> {
        let head = self.head(lattice)?;
        let send = self.inbox.next(lattice, self.account, has_turn)?;
        let recovered = (lattice.status(send).verdict != Verdict::Applied).then(|| lattice.moved(send));
        Some(self.sign(lattice, Block::after(&head, Body::Receive { source: lattice.id(send) }), None, recovered))
    }

    /// What a send recovered when the wallet claimed it, if it was already rejected then.
    pub fn recovered_when_claimed(&self, send: &BlockId) -> Option<u64> {
        self.recovered.get(send).copied()
    }

    /// Takes in an entry that is on the disk. Returns the payments that it saves.
    pub fn record(&mut self, lattice: &mut Lattice<impl BlockStore>, entry: LogEntry) -> Vec<BlockId> {
        match entry {
            LogEntry::Signed { block, signature, request, recovered } => {
                self.recovered.extend(block.source_id().zip(recovered));
                let id = lattice.network().id(&block);
                let paid = match block.body {
                    Body::Send { to, amount, .. } => Some((id, to, amount)),
                    Body::Mint { amount } => Some((id, id.account, amount)),
                    Body::Open(_) | Body::Receive { .. } => None,
                };
                if let Some((request, paid)) = request.zip(paid) {
                    self.orders.insert(request, paid);
                    self.unsaved.insert(id);
                }
                self.unplaced.insert(id, (block, signature));
                self.place(lattice);
                Vec::new()
            }
            LogEntry::Saved { receipt, .. } => {
                // A receipt covers what is before its block too. Among winners, that is all with a lower number.
                let wins =
                    |id: &BlockId| lattice.find(id).is_some_and(|at| lattice.winner(self.account, id.seq) == Some(at));
                let covered = |id: &BlockId| *id == receipt.id || wins(id) && wins(&receipt.id);
                let saved: Vec<BlockId> = self.unsaved.extract_if(..=receipt.id, covered).collect();
                self.saved.extend(&saved);
                saved
            }
        }
    }

    /// Puts back into the lattice the own blocks whose predecessor is there.
    pub fn place(&mut self, lattice: &mut Lattice<impl BlockStore>) {
        self.unplaced.retain(|id, (block, signature)| {
            let rooted = block.prev_id().is_some_and(|prev| lattice.find(&prev).is_some());
            if rooted {
                lattice.insert(id, block, Some(&StoredProof::Signed(*signature)));
            }
            !rooted
        });
    }

    /// Whether a witness has this payment, if the wallet remembers making it.
    pub fn is_saved(&self, id: &BlockId) -> Option<bool> {
        (self.saved.contains(id) || self.unsaved.contains(id)).then(|| self.saved.contains(id))
    }

    /// The payments that no witness has yet, oldest first.
    pub fn unsaved(&self) -> &BTreeSet<BlockId> {
        &self.unsaved
    }

    /// The block to sign after, unless this account is known to have a later one: signing then would be a fork.
    pub fn head(&self, lattice: &Lattice<impl BlockStore>) -> Option<BlockId> {
        let head = lattice.id(lattice.winner(self.account, lattice.height(self.account).checked_sub(1)?)?);
        let mut later = lattice.others(self.account).rev().take_while(|at| lattice.record(*at).seq > head.seq);
        let is_past_a_gap = |at: Ref| lattice.status(at).verdict == Verdict::Waiting;
        (self.unplaced.is_empty() && !later.any(is_past_a_gap)).then_some(head)
    }

    fn sign(
        &self,
        lattice: &Lattice<impl BlockStore>,
        block: Block,
        request: Option<Hash>,
        recovered: Option<u64>,
    ) -> LogEntry {
        LogEntry::Signed { signature: self.key.sign_block(&lattice.network().id(&block)), block, request, recovered }
    }
}
