//! One account's signing: paying, claiming, and knowing which payments are saved.

use std::collections::{BTreeMap, BTreeSet};

use kestrel_lattice::{
    Acct, Address, Amount, Block, BlockId, BlockStore, Body, Domain, Hash, Lattice, LocalBody, PublicKey, Ref,
    SecretKey, Signed, StoredProof, Verdict,
};
use serde::{Deserialize, Serialize};

use crate::Receipt;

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
    /// The block could not be made durable.
    #[error("this device's storage is full; nothing was paid")]
    StorageFull,
    /// That key has signed for another payee or amount.
    #[error("this idempotency key was used for a different payment")]
    KeyReused,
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
pub enum Note {
    /// It signed a block.
    Signed {
        /// The block.
        block: Block,
        /// Its signatures.
        signature: Signed,
        /// For a payment, the [`Order::request`].
        request: Option<Hash>,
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
    /// Every block below this has been looked at for money to claim.
    scanned: u32,
    /// Sends to this account that are, or may yet become, claimable. Each comes with its payer.
    incoming: Vec<(Acct, Ref)>,
    /// Those of them worth a look, as of that many revisions of the lattice.
    due: BTreeSet<(Acct, Ref)>,
    revisions: u64,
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
            scanned: 0,
            incoming: Vec::new(),
            due: BTreeSet::new(),
            revisions: 0,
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

    /// Proposes the send for an order that is not paid already.
    pub fn pay(&self, lattice: &Lattice<impl BlockStore>, order: &Order) -> Result<Note, Refusal> {
        Ok(self.sign(lattice, self.send(lattice, order)?, Some(order.request)))
    }

    /// [`Wallet::pay`] without the BLS share, which is most of the work. A share saves bytes only where many accounts
    /// have a head to prove, and all grants are in one.
    pub fn grant(&self, lattice: &Lattice<impl BlockStore>, order: &Order) -> Result<Note, Refusal> {
        let block = self.send(lattice, order)?;
        let signature = self.key.sign(Domain::Block, &lattice.network().id(&block).hash);
        Ok(Note::Signed { block, signature: Signed { signature, bls: None }, request: Some(order.request) })
    }

    /// Proposes a mint, which is remembered and saved as a payment from the agency to itself would be.
    pub fn mint(&self, lattice: &Lattice<impl BlockStore>, order: &Order) -> Result<Note, Refusal> {
        assert!(!self.orders.contains_key(&order.request), "one request never signs two blocks");
        let block = Block::after(&self.head(lattice).ok_or(Refusal::NotReady)?, Body::Mint { amount: order.amount });
        assert!(order.to == block.account && lattice.network().admits(&block).is_ok(), "only the agency mints");
        if order.amount.cents() > Amount::MOST - lattice.minted() {
            return Err(Refusal::TooMuch);
        }
        Ok(self.sign(lattice, block, Some(order.request)))
    }

    fn send(&self, lattice: &Lattice<impl BlockStore>, order: &Order) -> Result<Block, Refusal> {
        assert!(!self.orders.contains_key(&order.request), "one request never signs two blocks");
        let head = self.head(lattice).ok_or(Refusal::NotReady)?;
        if lattice.enrolled(&order.to).is_none() {
            return Err(Refusal::UnknownPayee);
        }
        let balance = lattice.balance(self.account);
        if order.amount.cents() > balance {
            return Err(Refusal::TooLittle { balance });
        }
        Ok(Block::after(&head, Body::Send { to: order.to, amount: order.amount, minute: order.minute }))
    }

    /// Proposes a receive for the next send that this account can claim, from a payer that `has_turn`.
    pub fn claim(
        &mut self,
        lattice: &Lattice<impl BlockStore>,
        mut has_turn: impl FnMut(Address) -> bool,
    ) -> Option<Note> {
        self.scan(lattice);
        let mut first = Acct(0);
        loop {
            let (payer, send) = *self.due.range((first, Ref(0))..).next()?;
            if !lattice.is_claimable(send) {
                self.due.remove(&(payer, send));
            } else if has_turn(lattice.address(payer)) {
                let body = Body::Receive { source: lattice.id(send) };
                return Some(self.sign(lattice, Block::after(&self.head(lattice)?, body), None));
            } else {
                first = Acct(payer.0 + 1);
            }
        }
    }

    /// Takes in a note that is on the disk. Returns the payments that it saves.
    pub fn record(&mut self, lattice: &mut Lattice<impl BlockStore>, note: Note) -> Vec<BlockId> {
        match note {
            Note::Signed { block, signature, request } => {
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
            Note::Saved { receipt, .. } => {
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
        let head = lattice.id(*lattice.winners(self.account).last()?);
        let mut later = lattice.others(self.account).rev().take_while(|at| lattice.record(*at).seq > head.seq);
        let follows_head =
            |at: Ref| lattice.status(at).verdict == Verdict::Waiting && lattice.block(at).prev == head.hash;
        (self.unplaced.is_empty() && !later.any(follows_head)).then_some(head)
    }

    fn sign(&self, lattice: &Lattice<impl BlockStore>, block: Block, request: Option<Hash>) -> Note {
        Note::Signed { signature: self.key.sign_block(&lattice.network().id(&block)), block, request }
    }

    fn scan(&mut self, lattice: &Lattice<impl BlockStore>) {
        if self.revisions != lattice.revisions() {
            self.revisions = lattice.revisions();
            let is_final = |at| lattice.status(at).is_final;
            let done = |send| is_final(send) && (lattice.moved(send) == 0 || lattice.claim(send).is_some_and(is_final));
            self.incoming.retain(|(_, send)| !done(*send));
            self.due = self.incoming.iter().copied().filter(|(_, send)| lattice.is_claimable(*send)).collect();
        }
        for at in lattice.refs(self.scanned..lattice.len()) {
            let record = lattice.record(at);
            if matches!(record.body, LocalBody::Send { to, .. } if to == self.account) {
                self.incoming.push((record.account, at));
                self.due.insert((record.account, at));
            }
        }
        self.scanned = lattice.len();
    }
}
