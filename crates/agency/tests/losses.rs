//! Losses, and the audit of an export, on lattices that are built by hand.
#![allow(clippy::unwrap_used)]

use kestrel_agency::audit::{Audit, Finding};
use kestrel_agency::{Evidence, Fate, Money, Postings, Trail, losses_csv};
use kestrel_lattice::fixture::{Fixture, mint, send};
use kestrel_lattice::{Block, BlockId, Body, Checkpoint, Lattice, MemoryStore, Posting, SecretKey, StoredProof};

const CHEAT: usize = 1;

struct Town {
    fixture: Fixture,
    keys: Vec<SecretKey>,
    heads: Vec<BlockId>,
    lattice: Lattice<MemoryStore>,
}

impl Town {
    /// The cheat has 100 and account 3 has 50. She pays 2 the 100, which is anchored, and is about to sign again.
    fn new() -> Self {
        let fixture = Fixture::new(1);
        let mut lattice = Lattice::new(fixture.network.clone(), MemoryStore::default());
        let opens: Vec<Block> = (0..7).map(|n| fixture.open(n)).collect();
        let heads: Vec<BlockId> = opens.iter().map(|open| fixture.network.id(open)).collect();
        heads.iter().zip(&opens).for_each(|(id, open)| _ = lattice.insert(id, open, None));
        let mut town = Self { keys: (0..7).map(|n| fixture.key(n)).collect(), fixture, heads, lattice };
        town.sign(0, mint(1000));
        town.pay(0, CHEAT, 100);
        town.pay(0, 3, 50);
        let before = town.heads[CHEAT];
        town.pay(CHEAT, 2, 100);
        town.anchor();
        town.heads[CHEAT] = before;
        town
    }

    fn sign(&mut self, account: usize, body: Body) -> BlockId {
        let block = Block::after(&self.heads[account], body);
        let id = self.fixture.network.id(&block);
        self.lattice.insert(&id, &block, Some(&StoredProof::Signed(self.keys[account].sign_block(&id))));
        self.lattice.update();
        self.heads[account] = id;
        id
    }

    fn pay(&mut self, payer: usize, payee: usize, cents: u64) {
        let source = self.sign(payer, send(self.heads[payee].account, cents));
        self.sign(payee, Body::Receive { source });
    }

    fn anchor(&mut self) {
        let lattice = &self.lattice;
        let accounts = self.heads.iter().map(|head| lattice.account(&head.account).unwrap());
        let advanced = accounts.filter(|account| lattice.winners(*account).len() > lattice.anchored(*account) as usize);
        let mut heads: Vec<BlockId> =
            advanced.map(|account| lattice.id(*lattice.winners(account).last().unwrap())).collect();
        heads.sort();
        let (number, prev) = lattice.last_checkpoint();
        self.lattice.insert_checkpoint(&Checkpoint::sign(
            &self.fixture.network,
            &self.fixture.ledger,
            number + 1,
            prev,
            heads,
        ));
        self.lattice.update();
    }

    /// The file of losses as (account, cents). The search must give the same in the smallest steps.
    fn payable(&self) -> Vec<(usize, u64)> {
        let mut trail = Trail::start(&self.lattice);
        while !trail.step(&self.lattice, 1) {}
        let spends = trail.finish();
        assert_eq!(spends, Trail::whole(&self.lattice));
        let row = |line: &str| {
            let account = self.heads.iter().position(|head| line.starts_with(&head.account.to_string()));
            (account.unwrap(), line.split(',').nth(1).unwrap().parse().unwrap())
        };
        let mut rows: Vec<_> = losses_csv(&spends).lines().skip(1).map(row).collect();
        rows.sort_unstable();
        rows
    }

    fn evidence(&self) -> Vec<u8> {
        let mut evidence = Evidence::start(&self.lattice);
        std::iter::from_fn(|| evidence.step(&self.lattice, 500)).flatten().collect()
    }
}

#[test]
fn a_loss_moves_on_with_the_money_and_is_payable_once_final() {
    let mut town = Town::new();
    town.pay(CHEAT, 4, 100);
    town.pay(4, 5, 70);
    town.pay(5, 6, 70);
    assert_eq!((Trail::whole(&town.lattice)[0].lost(), town.payable()), (100, vec![]));
    town.anchor();
    assert_eq!(town.payable(), [(4, 30), (6, 70)]);
    town.pay(6, 5, 10);
    assert_eq!(town.payable(), [(4, 30)]);
    town.anchor();
    assert_eq!(town.payable(), [(4, 30), (5, 10), (6, 60)]);
}

#[test]
fn a_payment_that_mixed_good_money_with_bad_is_lost_whole() {
    let mut town = Town::new();
    town.pay(CHEAT, 3, 100);
    town.pay(3, 2, 20);
    town.pay(3, 4, 120);
    town.anchor();
    assert_eq!(town.payable(), [(4, 120)]);
}

#[test]
fn a_cheat_cannot_sign_a_loss_that_no_phone_would_have_believed() {
    let mut town = Town::new();
    town.pay(CHEAT, 4, 1_000_000);
    town.pay(CHEAT, CHEAT, 30);
    town.sign(CHEAT, send(town.heads[2].account, 10));
    town.pay(CHEAT, 5, 40);
    town.pay(CHEAT, 6, 60);
    town.pay(5, 6, 41);
    town.anchor();
    assert_eq!(town.payable(), [(5, 40)]);
    let fates: Vec<Fate> = Trail::whole(&town.lattice)[0].flows.iter().map(|flow| flow.fate).collect();
    use Fate::*;
    assert_eq!(fates, [Uncovered, Unclaimed, Unclaimed, Taken, Uncovered, Uncovered]);
}

#[test]
fn the_parts_of_the_money_add_up() {
    let mut town = Town::new();
    town.pay(2, 3, 30);
    town.sign(0, send(town.heads[4].account, 7));
    assert_eq!(
        Money::of(&town.lattice),
        Money { issued: 1000, reserve: 843, settled: 120, provisional: 30, unclaimed: 7 }
    );
}

#[test]
fn an_audit_passes_an_export_and_no_doctored_one() {
    let mut town = Town::new();
    town.pay(CHEAT, 4, 100);
    town.anchor();
    town.pay(2, 3, 5);
    let (evidence, network) = (town.evidence(), &town.fixture.network);
    let mut reader = Postings::start(&town.lattice);
    let rows = std::iter::from_fn(|| reader.step(&town.lattice)).flatten().map(|row| row.to_string());
    let rows: Vec<String> = [Posting::HEADER.into()].into_iter().chain(rows).collect();
    let losses = losses_csv(&Trail::whole(&town.lattice));

    let audit = Audit::of(network, &evidence[..]).unwrap();
    let check = |rows: &[String]| audit.check_postings(rows.join("\n").as_bytes());
    assert_eq!((check(&rows), audit.check_losses(&losses)), (Ok(15), Ok(())));
    for at in 1..rows.len() {
        let (mut changed, mut dropped, mut repeated) = (rows.clone(), rows.clone(), rows.clone());
        changed[at].push('0');
        dropped.remove(at);
        repeated.insert(at, rows[at].clone());
        assert!([changed, dropped, repeated].iter().all(|rows| check(rows).is_err()), "line {at}");
    }
    let mut swapped = rows.clone();
    swapped.swap(8, 9);
    assert!(check(&swapped).is_err());
    for doctored in [losses.replace(",100,", ",900,"), losses.repeat(2), losses_csv(&[])] {
        assert!(audit.check_losses(&doctored).is_err());
    }

    assert_eq!(Audit::of(&Fixture::new(2).network, &evidence[..]).err(), Some(Finding::Forged(1)));
    assert_eq!(Audit::of(network, &evidence[..evidence.len() - 5]).err(), Some(Finding::Garbled));
    for at in (0..evidence.len()).step_by(7) {
        let mut flipped = evidence.clone();
        flipped[at] ^= 1;
        assert!(Audit::of(network, &flipped[..]).is_err(), "byte {at}");
    }
}

#[test]
fn an_audit_refuses_a_fork_that_the_account_did_not_sign() {
    let mut town = Town::new();
    town.keys[CHEAT] = town.keys[4].clone();
    town.pay(CHEAT, 4, 100);
    let finding = Audit::of(&town.fixture.network, &town.evidence()[..]).err();
    assert_eq!(finding, Some(Finding::Unproved(town.heads[CHEAT])));
}
