//! The cases that shaped the rule and the ledger's policy, each as small as it can be.

use kestrel_lattice::fixture::{Fixture, mint, send};
use kestrel_lattice::{Address, Block, BlockId, Body, Hash, Lattice, MemoryStore, Verdict, plain};

use crate::{anchor, empty};

const AGENCY: usize = 0;
const CHEAT: usize = 1;
const FRIEND: usize = 2;
const STALL: usize = 3;

/// Four accounts. Signing a block and delivering it are separate steps.
struct Town {
    fixture: Fixture,
    lattice: Lattice<MemoryStore>,
    heads: Vec<BlockId>,
}

impl Town {
    fn new(grants: &[(usize, u64)]) -> Self {
        let fixture = Fixture::new(1);
        let opens: Vec<Block> = (0..4).map(|n| fixture.open(n)).collect();
        let heads = opens.iter().map(|open| fixture.network.id(open)).collect();
        let mut town = Self { lattice: empty(&fixture), fixture, heads };
        town.deliver(opens);
        town.add(AGENCY, mint(1_000_000));
        grants.iter().for_each(|(payee, cents)| _ = town.pay(AGENCY, *payee, *cents));
        town
    }

    fn sign(&mut self, account: usize, body: Body) -> (BlockId, Block) {
        let block = Block::after(&self.heads[account], body);
        self.heads[account] = self.fixture.network.id(&block);
        (self.heads[account], block)
    }

    fn deliver(&mut self, blocks: impl IntoIterator<Item = Block>) {
        blocks.into_iter().for_each(|block| _ = self.lattice.insert(&self.fixture.network.id(&block), &block, None));
        self.lattice.update();
    }

    fn add(&mut self, account: usize, body: Body) -> BlockId {
        let (id, block) = self.sign(account, body);
        self.deliver([block]);
        id
    }

    fn send(&self, payee: usize, cents: u64) -> Body {
        send(self.heads[payee].account, cents)
    }

    fn pay(&mut self, payer: usize, payee: usize, cents: u64) -> BlockId {
        let source = self.add(payer, self.send(payee, cents));
        self.add(payee, Body::Receive { source });
        source
    }

    fn claim_invented(&mut self, account: usize) -> BlockId {
        self.add(account, Body::Receive { source: BlockId { seq: 999, hash: Hash::MAX, ..self.heads[AGENCY] } })
    }

    /// Signs one checkpoint, and returns the send that it forced.
    fn settle(&mut self, is_overdue: bool) -> Option<BlockId> {
        let proposal = self.lattice.propose_forcing(1000, |_| is_overdue);
        anchor(&self.fixture, &mut self.lattice, proposal.heads);
        let (said, due) = plain::said_and_due(&self.lattice);
        assert_eq!(said, due);
        proposal.forced.map(|at| self.lattice.id(at))
    }

    /// A block's verdict, what it moved, and whether that is final.
    fn result(&self, id: BlockId) -> (Verdict, u64, bool) {
        let at = self.lattice.find(&id).unwrap();
        (self.lattice.status(at).verdict, self.lattice.moved(at), self.lattice.status(at).is_final)
    }

    fn balance(&self, account: usize) -> u64 {
        self.lattice.balance(self.lattice.account(&self.heads[account].account).unwrap())
    }
}

#[test]
fn a_double_spend_of_one_cent_costs_the_stall_one_cent() {
    let mut town = Town::new(&[(CHEAT, 1), (FRIEND, 5000)]);
    let fork = town.heads[CHEAT];
    town.pay(CHEAT, AGENCY, 1);
    town.settle(false);
    town.heads[CHEAT] = fork;
    town.pay(CHEAT, FRIEND, 1);
    let purchase = town.pay(FRIEND, STALL, 5001);
    town.settle(false);
    assert_eq!(town.result(purchase), (Verdict::Unfunded, 5000, true));
    assert_eq!([FRIEND, STALL].map(|account| town.balance(account)), [0, 5000]);
}

#[test]
fn a_source_that_never_comes_holds_up_nothing_that_other_money_covers() {
    let mut town = Town::new(&[(STALL, 50)]);
    let claim = town.claim_invented(STALL);
    town.settle(false);
    assert!(!town.lattice.is_anchored(town.lattice.find(&claim).unwrap()), "nothing decided follows it yet");
    let payment = town.pay(STALL, FRIEND, 50);
    town.settle(false);
    assert_eq!(
        [claim, payment].map(|id| town.result(id)),
        [(Verdict::Waiting, 0, false), (Verdict::Applied, 50, true)]
    );
    assert_eq!(town.lattice.missing_sources().count(), 1);
}

#[test]
fn a_rival_that_waits_for_ever_does_not_keep_the_loser_provisional() {
    let mut town = Town::new(&[(CHEAT, 5000)]);
    let fork = town.heads[CHEAT];
    let rival = town.claim_invented(CHEAT);
    let loses = |cents: &u64| town.fixture.network.id(&Block::after(&fork, town.send(STALL, *cents))) > rival;
    let cents = (1..=5000).find(loses).expect("some hash is higher");
    town.heads[CHEAT] = fork;
    let payment = town.pay(CHEAT, STALL, cents);
    town.settle(false);
    assert_eq!([rival, payment].map(|id| town.result(id)), [(Verdict::Waiting, 0, false), (Verdict::Lost, 0, true)]);
}

#[test]
fn a_send_waits_for_slow_money_and_is_not_rejected() {
    let mut town = Town::new(&[(STALL, 5)]);
    let (source, slow) = town.sign(AGENCY, town.send(STALL, 70));
    town.add(STALL, Body::Receive { source });
    let payments = [5, 70].map(|cents| town.pay(STALL, FRIEND, cents));
    town.settle(false);
    assert_eq!(payments.map(|id| town.result(id)), [(Verdict::Applied, 5, true), (Verdict::Waiting, 0, false)]);
    town.deliver([slow]);
    town.settle(false);
    assert_eq!((town.result(payments[1]), town.lattice.provisional()), ((Verdict::Applied, 70, true), 0));
}

/// This is the exception to promise 7. The ledger forces a proven cheat's send without waiting for the deadline.
#[test]
fn a_payer_keeps_money_that_comes_after_her_send_was_forced() {
    let mut town = Town::new(&[(FRIEND, 5000)]);
    let (source, slow) = town.sign(FRIEND, town.send(CHEAT, 5000));
    town.add(CHEAT, Body::Receive { source });
    let purchase = town.pay(CHEAT, STALL, 5000);
    assert_eq!(town.settle(true), Some(purchase));
    town.deliver([slow]);
    town.settle(false);
    assert_eq!(town.result(purchase), (Verdict::Unfunded, 0, true));
    assert_eq!([FRIEND, CHEAT, STALL].map(|account| town.balance(account)), [0, 5000, 0]);
}

#[test]
fn overdue_sends_are_forced_one_a_checkpoint_and_causes_first() {
    let mut town = Town::new(&[(CHEAT, 30)]);
    town.claim_invented(CHEAT);
    let (source, uncovered) = town.sign(CHEAT, town.send(FRIEND, 100));
    town.add(FRIEND, Body::Receive { source });
    let onward = [20, 20].map(|cents| town.pay(FRIEND, STALL, cents));
    town.deliver([uncovered]);
    assert_eq!([town.settle(false), town.settle(true), town.settle(true)], [None, Some(source), None]);
    let results = [source, onward[0], onward[1]].map(|id| town.result(id));
    assert_eq!(results, [(Verdict::Unfunded, 30, true), (Verdict::Applied, 20, true), (Verdict::Unfunded, 10, true)]);
}

#[test]
fn a_second_receive_of_one_send_brings_nothing_and_proves_a_cheat() {
    let mut town = Town::new(&[]);
    let source = town.pay(AGENCY, CHEAT, 10);
    assert_eq!(town.lattice.cheats().len(), 0);
    let again = town.add(CHEAT, Body::Receive { source });
    assert_eq!((town.result(again), town.lattice.cheats().len()), ((Verdict::BadSource, 0, false), 1));
}

/// Three keys pass money round a ring, deliver one whole chain after another, and then the money that starts it.
#[test]
fn the_worst_order_of_arrival_costs_work_in_proportion_to_the_blocks() {
    const LAPS: u64 = 2000;
    let mut town = Town::new(&[]);
    let (mut source, start) = town.sign(AGENCY, town.send(CHEAT, 10));
    let mut blocks = Vec::new();
    for (holder, next) in (0..LAPS).flat_map(|_| [(CHEAT, FRIEND), (FRIEND, STALL), (STALL, CHEAT)]) {
        blocks.push(town.sign(holder, Body::Receive { source }).1);
        let (id, block) = town.sign(holder, town.send(next, 10));
        blocks.push(block);
        source = id;
    }
    blocks.sort_by_key(|block| block.account);
    town.deliver(blocks);
    town.deliver([start]);
    assert_eq!(town.result(source), (Verdict::Applied, 10, false));
    assert!(town.lattice.visits() < 20 * u64::from(town.lattice.len()), "{} visits", town.lattice.visits());
}

#[test]
fn payees_that_a_cheat_invents_are_not_searched_by_prefix() {
    let mut town = Town::new(&[]);
    let stall = town.heads[STALL].account;
    let alike = |n| Address(std::array::from_fn(|i| if i < 8 { stall.0[i] } else { n }));
    (0..=255).for_each(|n| _ = town.add(CHEAT, send(alike(n), 1)));
    for lattice in [&town.lattice, &Lattice::new(town.fixture.network.clone(), town.lattice.store().clone())] {
        assert!(lattice.accounts_starting(&stall.0[..8]).eq(lattice.account(&stall)));
        assert!((0..=255).all(|n| lattice.account(&alike(n)).is_some_and(|payee| lattice.address(payee) == alike(n))));
    }
}
