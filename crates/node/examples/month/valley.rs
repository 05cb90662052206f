//! The payments, the ledger that follows them days later, and plain books to check the phone against.

use kestrel_lattice::fixture::{Fixture, mint, send};
use kestrel_lattice::{
    Acct, Block, BlockId, Body, Checkpoint, Enrolment, Lattice, Proof, Share, Shelf, Signature, Signed, Verdict,
};
use kestrel_node::Device;
use kestrel_store::{Disk, Log};
use rand::prelude::*;

pub const DAY: u64 = 86_400;
const GRANT: u64 = 1 << 30;
const OWNER: Acct = Acct(0);
/// Of so many payments, ten are never claimed, one is unfunded, and one has a rival that turns up once it is settled.
const MISHAPS: u32 = 100_000;

#[derive(Clone, Copy, PartialEq)]
enum Fate {
    Claimed,
    Unclaimed,
    Unfunded,
    Rivalled,
}

/// The same seed gives the same payments, so the ledger can follow days later without remembering them.
struct Books {
    dice: StdRng,
    a_day: u64,
    /// Each account's height and balance.
    accounts: Vec<(u32, u64)>,
}

pub struct Valley {
    phones: Books,
    ledger: Books,
    /// What the phone must be able to show at the end: the owner's blocks, the payments to her, and the rejected.
    keepsakes: Vec<(BlockId, Verdict)>,
}

impl Books {
    /// Payer, payee, amount and fate. A few accounts are busy, and the phone's owner is the busiest.
    fn second(&mut self, second: u64) -> Vec<(Acct, Acct, u64, Fate)> {
        let count = self.a_day * (second + 1) / DAY - self.a_day * second / DAY;
        (0..count).map(|_| self.payment()).collect()
    }

    fn payment(&mut self) -> (Acct, Acct, u64, Fate) {
        let [payer, payee] =
            [(); 2].map(|()| (self.dice.random::<f64>().powf(1.5) * self.accounts.len() as f64) as usize);
        let (cents, fate) = match (self.dice.random_range(1..1000), self.dice.random_range(0..MISHAPS)) {
            (_, 0) => (GRANT << 20, Fate::Unfunded),
            (cents, 1) => (cents, Fate::Rivalled),
            (cents, 2..12) => (cents, Fate::Unclaimed),
            (cents, _) => (cents, Fate::Claimed),
        };
        self.accounts[payer].0 += 1;
        self.accounts[payer].1 -= if fate == Fate::Unfunded { 0 } else { cents };
        if fate == Fate::Claimed {
            self.accounts[payee] = (self.accounts[payee].0 + 1, self.accounts[payee].1 + cents);
        }
        (Acct(payer as u32), Acct(payee as u32), cents, fate)
    }
}

impl Valley {
    /// Opens the accounts and pays each a grant, and anchors all that.
    pub fn enrol(device: &mut Device<impl Disk>, fixture: &Fixture, accounts: u32, a_day: u64, seed: u64) -> Self {
        let (mut dice, agency) = (StdRng::seed_from_u64(0), Acct(accounts));
        for _ in 1..accounts {
            let mut enrolment = Enrolment { voucher: Signature([1; 64]), ..Enrolment::default() };
            dice.fill(&mut enrolment.key.0);
            let open = Block::open(enrolment);
            arrive(device, |lattice| lattice.insert(&lattice.network().id(&open), &open, None));
        }
        arrive(device, |lattice| lattice.insert(&lattice.network().id(&fixture.open(0)), &fixture.open(0), None));
        arrive(device, |lattice| append(lattice, agency, mint(GRANT * u64::from(accounts))));
        for account in (0..accounts).map(Acct) {
            let source = arrive(device, |lattice| append(lattice, agency, send(lattice.address(account), GRANT)));
            arrive(device, |lattice| append(lattice, account, Body::Receive { source }));
        }
        while device.lattice().provisional() > 0 {
            arrive(device, |lattice| anchor(lattice, lattice.propose(20_000).heads));
        }
        let books =
            || Books { dice: StdRng::seed_from_u64(seed), a_day, accounts: vec![(2, GRANT); accounts as usize] };
        Self { phones: books(), ledger: books(), keepsakes: Vec::new() }
    }

    /// Makes one second's payments.
    pub fn pay(&mut self, lattice: &mut Lattice<impl Shelf>, second: u64) {
        for (payer, payee, cents, fate) in self.phones.second(second) {
            let source = append(lattice, payer, send(lattice.address(payee), cents));
            let claim = (fate == Fate::Claimed).then(|| append(lattice, payee, Body::Receive { source }));
            if fate == Fate::Unfunded {
                self.keepsakes.push((source, Verdict::Unfunded));
            } else if payer == OWNER || payee == OWNER {
                self.keepsakes.push((source, Verdict::Applied));
            }
            self.keepsakes.extend(claim.filter(|_| payee == OWNER).map(|claim| (claim, Verdict::Applied)));
        }
    }

    /// Anchors one second's payments.
    pub fn settle(&mut self, lattice: &mut Lattice<impl Shelf>, second: u64) {
        let payments = self.ledger.second(second);
        let signers = payments
            .iter()
            .flat_map(|&(payer, payee, _, fate)| [Some(payer), (fate == Fate::Claimed).then_some(payee)]);
        let head = |lattice: &Lattice<_>, account: Acct| {
            lattice.winner(account, self.ledger.accounts[account.0 as usize].0 - 1).unwrap()
        };
        let mut heads: Vec<BlockId> = signers.flatten().map(|account| lattice.id(head(lattice, account))).collect();
        heads.sort_unstable();
        heads.dedup();
        anchor(lattice, heads);
        lattice.update();
        for (payer, ..) in payments.into_iter().filter(|(.., fate)| *fate == Fate::Rivalled) {
            let rival = Block { body: send(lattice.address(payer), 1000), ..lattice.block(head(lattice, payer)) };
            self.keepsakes.push((insert(lattice, &rival), Verdict::Lost));
        }
    }

    /// Panics unless the phone agrees with the books, and can show and prove all that it should.
    pub fn check(&self, lattice: &Lattice<impl Shelf>) {
        for (account, books) in (0..).map(Acct).zip(self.phones.accounts.iter().zip(&self.ledger.accounts)) {
            let now = (lattice.height(account), lattice.balance(account));
            assert_eq!((&now, &(lattice.anchored(account), lattice.final_balance(account))), books, "{account:?}");
            let unsettled = lattice.winners_from(account, lattice.anchored(account));
            assert!(unsettled.last().is_none_or(|head| lattice.proof(*head).is_some()), "every head has its proof");
        }
        assert_eq!(lattice.minted(), GRANT * self.phones.accounts.len() as u64, "no money was made or lost");
        assert_eq!(lattice.history(OWNER).count(), lattice.height(OWNER) as usize, "the owner's history is whole");
        for (id, verdict) in &self.keepsakes {
            let at = lattice.find(id).unwrap();
            assert_eq!((lattice.network().id(&lattice.block(at)), lattice.standing(at).verdict), (*id, *verdict));
        }
    }

    /// How many keepsakes there are, and how many of them are rejected.
    pub fn keepsakes(&self) -> (usize, usize) {
        (self.keepsakes.len(), self.keepsakes.iter().filter(|(_, verdict)| *verdict != Verdict::Applied).count())
    }
}

fn arrive<D: Disk, T>(device: &mut Device<D>, insert: impl FnOnce(&mut Lattice<Log<D::File>>) -> T) -> T {
    if device.lattice().len().is_multiple_of(1000) || device.lattice().last_checkpoint().0 > 0 {
        device.flush(std::time::Duration::ZERO).unwrap();
    }
    device.admit(insert)
}

fn append(lattice: &mut Lattice<impl Shelf>, account: Acct, body: Body) -> BlockId {
    insert(lattice, &Block::after(&lattice.id(*lattice.winners(account).last().unwrap()), body))
}

fn insert(lattice: &mut Lattice<impl Shelf>, block: &Block) -> BlockId {
    let (id, signed) =
        (lattice.network().id(block), Signed { signature: Signature([1; 64]), share: Some(Share([1; 48])) });
    lattice.insert(&id, block, Some(&Proof::Signed(signed)));
    id
}

fn anchor(lattice: &mut Lattice<impl Shelf>, heads: Vec<BlockId>) {
    let (number, prev) = lattice.last_checkpoint();
    lattice.insert_checkpoint(&Checkpoint { number: number + 1, prev, heads, signature: Signature([1; 64]) });
}
