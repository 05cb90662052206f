//! A small lattice whose accounts sign whatever a test tells them to.

use crate::fixture::{Fixture, mint, send};
use crate::{Acct, Block, BlockId, Body, Checkpoint, Lattice, MemoryStore, Ref, SecretKey, StoredProof};

/// Accounts are numbered, and 0 is the agency.
pub struct Town {
    /// Its network.
    pub fixture: Fixture,
    /// Each account's key.
    pub keys: Vec<SecretKey>,
    /// The block after which each account signs next. To make a fork, put an earlier one back.
    pub heads: Vec<BlockId>,
    /// All that has been signed, with the verdicts up to date.
    pub lattice: Lattice<MemoryStore>,
}

impl Town {
    /// Accounts from 1 on have these balances, all anchored, and the agency has 1,000 cents left.
    pub fn new(balances: &[u64]) -> Self {
        let fixture = Fixture::new(1);
        let mut lattice = Lattice::new(fixture.network.clone(), MemoryStore::default());
        let keys: Vec<SecretKey> = (0..=balances.len() as u64).map(|account| fixture.key(account)).collect();
        let open = |key| {
            let open = Block::open(fixture.vouch(key));
            let id = fixture.network.id(&open);
            lattice.insert(&id, &open, None);
            id
        };
        let mut town = Self { heads: keys.iter().map(open).collect(), keys, fixture, lattice };
        town.sign(0, mint(1000 + balances.iter().sum::<u64>()));
        for (account, cents) in (1..).zip(balances).filter(|(_, cents)| **cents > 0) {
            town.pay(0, account, *cents);
        }
        town.anchor();
        town
    }

    /// Signs an account's next block.
    pub fn sign(&mut self, account: usize, body: Body) -> BlockId {
        let block = Block::after(&self.heads[account], body);
        let id = self.fixture.network.id(&block);
        self.lattice.insert(&id, &block, Some(&StoredProof::Signed(self.keys[account].sign_block(&id))));
        self.lattice.update();
        self.heads[account] = id;
        id
    }

    /// Signs a send.
    pub fn send(&mut self, payer: usize, payee: usize, cents: u64) -> BlockId {
        self.sign(payer, send(self.heads[payee].account, cents))
    }

    /// Signs a send and its receive, and returns the send.
    pub fn pay(&mut self, payer: usize, payee: usize, cents: u64) -> BlockId {
        let source = self.send(payer, payee, cents);
        self.sign(payee, Body::Receive { source });
        source
    }

    /// Signs a rival of a block, with a lower hash if it `wins`. It pays the agency a cent, and becomes the head.
    pub fn fork(&mut self, account: usize, rival_of: &BlockId, wins: bool) -> BlockId {
        let prev = self.lattice.block(self.at(rival_of)).prev_id().expect("an open has no rivals");
        let (to, amount) = (self.heads[0].account, 1.try_into().expect("a cent is an amount"));
        let fits =
            |body: &Body| (self.fixture.network.id(&Block::after(&prev, body.clone())).hash < rival_of.hash) == wins;
        let body = (1..u32::MAX).map(|minute| Body::send(to, amount, minute)).find(fits).expect("some hash fits");
        self.heads[account] = prev;
        self.sign(account, body)
    }

    /// Signs each of [`crate::fixture::sends_with_optional_fields`].
    pub fn send_with_optional_fields(&mut self, payer: usize) -> Vec<BlockId> {
        let agency = self.heads[0];
        let bodies = crate::fixture::sends_with_optional_fields(self.heads[payer].account, agency.account, agency);
        bodies.into_iter().map(|body| self.sign(payer, body)).collect()
    }

    /// Anchors every winner.
    pub fn anchor(&mut self) {
        self.anchor_only(0..self.heads.len());
    }

    /// Anchors the winners of these accounts.
    pub fn anchor_only(&mut self, accounts: impl IntoIterator<Item = usize>) {
        let lattice = &self.lattice;
        let accounts = accounts.into_iter().map(|account| self.account(account));
        let advanced = accounts.filter(|account| lattice.height(*account) > lattice.anchored(*account));
        let heads = advanced.filter_map(|account| lattice.winner(account, lattice.height(account) - 1));
        let mut heads: Vec<BlockId> = heads.map(|head| lattice.id(head)).collect();
        heads.sort();
        self.anchor_heads(heads);
    }

    /// Closes an account after its anchored head, and forwards its settled balance. Returns the last of those blocks.
    pub fn close(&mut self, account: usize, heir: usize) -> BlockId {
        let (number, heir) = (self.account(account), self.heads[heir].account);
        let anchored = self.lattice.winner(number, self.lattice.anchored(number) - 1).expect("its open is anchored");
        let mut head = self.lattice.id(anchored);
        let mut bodies = vec![self.fixture.close(head.account, heir)];
        if self.lattice.final_balance(number) > 0 {
            bodies.push(send(heir, self.lattice.final_balance(number)));
        }
        for body in bodies {
            let block = Block::after(&head, body);
            head = self.fixture.network.id(&block);
            self.lattice.insert(&head, &block, None);
        }
        self.anchor_heads(vec![head]);
        self.heads[account] = head;
        head
    }

    fn anchor_heads(&mut self, heads: Vec<BlockId>) {
        let (Fixture { network, ledger, .. }, (number, prev)) = (&self.fixture, self.lattice.last_checkpoint());
        self.lattice.insert_checkpoint(&Checkpoint::sign(network, ledger, number + 1, prev, heads));
        self.lattice.update();
    }

    /// An account's number in the lattice.
    pub fn account(&self, account: usize) -> Acct {
        self.lattice.account(&self.heads[account].account).expect("every account is open")
    }

    /// Where a block is held.
    pub fn at(&self, id: &BlockId) -> Ref {
        self.lattice.find(id).expect("a test asks only for what it has signed")
    }
}
