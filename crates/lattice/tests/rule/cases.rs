//! The cases that shaped the rule and the ledger's policy, each as small as it can be.

use kestrel_lattice::fixture::{Fixture, mint, send};
use kestrel_lattice::{Address, Block, BlockId, Body, Forcing, Hash, Lattice, MemoryStore, Verdict, plain};

use super::{anchor, empty};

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

    /// Signs one checkpoint, and returns the sends that it forced.
    fn settle(&mut self, forcing: Forcing) -> Vec<BlockId> {
        self.settle_by(|_| forcing)
    }

    fn settle_by(&mut self, forcing: impl Fn(BlockId) -> Forcing) -> Vec<BlockId> {
        let proposal = self.lattice.propose_forcing(1000, |send| forcing(self.lattice.id(send)));
        anchor(&self.fixture, &mut self.lattice, proposal.heads);
        let (said, due) = plain::said_and_due(&self.lattice);
        assert_eq!(said, due);
        proposal.forced.iter().map(|at| self.lattice.id(*at)).collect()
    }

    /// A block's verdict, what it moved, and whether that is final.
    fn result(&self, id: BlockId) -> (Verdict, u64, bool) {
        let at = self.lattice.find(&id).unwrap();
        (self.lattice.status(at).verdict, self.lattice.moved(at), self.lattice.status(at).is_final)
    }

    fn forfeited(&self, id: BlockId) -> u64 {
        self.lattice.forfeited(self.lattice.find(&id).unwrap())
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
    town.settle(Forcing::NotYet);
    town.heads[CHEAT] = fork;
    town.pay(CHEAT, FRIEND, 1);
    let purchase = town.pay(FRIEND, STALL, 5001);
    town.settle(Forcing::NotYet);
    assert_eq!(town.result(purchase), (Verdict::Unfunded, 5000, true));
    assert_eq!([FRIEND, STALL].map(|account| town.balance(account)), [0, 5000]);
}

#[test]
fn a_source_that_never_comes_holds_up_nothing_that_other_money_covers() {
    let mut town = Town::new(&[(STALL, 50)]);
    let claim = town.claim_invented(STALL);
    town.settle(Forcing::NotYet);
    assert!(!town.lattice.is_anchored(town.lattice.find(&claim).unwrap()), "nothing decided follows it yet");
    let payment = town.pay(STALL, FRIEND, 50);
    town.settle(Forcing::NotYet);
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
    town.settle(Forcing::NotYet);
    assert_eq!([rival, payment].map(|id| town.result(id)), [(Verdict::Waiting, 0, false), (Verdict::Lost, 0, true)]);
}

#[test]
fn a_send_waits_for_slow_money_and_is_not_rejected() {
    let mut town = Town::new(&[(STALL, 5)]);
    let (source, slow) = town.sign(AGENCY, town.send(STALL, 70));
    town.add(STALL, Body::Receive { source });
    let payments = [5, 70].map(|cents| town.pay(STALL, FRIEND, cents));
    town.settle(Forcing::NotYet);
    assert_eq!(payments.map(|id| town.result(id)), [(Verdict::Applied, 5, true), (Verdict::Waiting, 0, false)]);
    town.deliver([slow]);
    town.settle(Forcing::NotYet);
    assert_eq!((town.result(payments[1]), town.lattice.provisional()), ((Verdict::Applied, 70, true), 0));
}

#[test]
fn a_payer_forfeits_money_that_comes_after_her_send_was_forced() {
    let mut town = Town::new(&[(FRIEND, 5000)]);
    let (source, slow) = town.sign(FRIEND, town.send(CHEAT, 5000));
    town.add(CHEAT, Body::Receive { source });
    let purchase = town.pay(CHEAT, STALL, 5000);
    assert_eq!(town.settle(Forcing::WithUpstream), [purchase]);
    town.deliver([slow]);
    town.settle(Forcing::NotYet);
    assert_eq!(town.result(purchase), (Verdict::Unfunded, 0, true));
    assert_eq!([FRIEND, CHEAT, STALL].map(|account| town.balance(account)), [0, 0, 0]);
    assert_eq!(town.forfeited(purchase), 5000);
}

#[test]
fn late_money_pays_only_the_later_short_sends_in_order_and_the_rest_is_kept() {
    let mut town = Town::new(&[(CHEAT, 5), (FRIEND, 100)]);
    let earlier = town.pay(CHEAT, STALL, 8);
    let slow = [25, 40].map(|cents| town.sign(FRIEND, town.send(CHEAT, cents)));
    slow.iter().for_each(|(source, _)| _ = town.add(CHEAT, Body::Receive { source: *source }));
    let later = [10, 20].map(|cents| town.pay(CHEAT, STALL, cents));
    town.settle(Forcing::WithUpstream);
    let state = |town: &Town| ([earlier, later[0], later[1]].map(|id| town.forfeited(id)), town.balance(CHEAT));
    let [(_, first), (_, second)] = slow;
    town.deliver([first]);
    assert_eq!(state(&town), ([0, 10, 15], 0));
    town.deliver([second]);
    assert_eq!(state(&town), ([0, 10, 20], 35));

    let postings = town.lattice.propose(1000).postings;
    let late = postings.iter().filter_map(|(_, posting)| posting.late).map(|late| (late.cents, late.forfeited));
    assert_eq!(late.collect::<Vec<_>>(), [(0, 25), (35, 5)]);
    town.settle(Forcing::NotYet);
    assert_eq!(state(&town), ([0, 10, 20], 35));
}

/// A cheat has many waiting receives and short sends anchored, and then replaces one large source again and again.
#[test]
fn late_money_that_comes_and_goes_costs_no_walk_along_the_short_sends() {
    const COUNT: u64 = 20_000;
    let mut town = Town::new(&[(FRIEND, 10 * COUNT)]);
    let fork = town.heads[FRIEND];
    let rival = |cents| Block::after(&fork, town.send(CHEAT, 2 * COUNT + cents));
    let mut rivals: Vec<Block> = (0..COUNT).map(rival).collect();
    rivals.sort_by_cached_key(|rival| std::cmp::Reverse(town.fixture.network.id(rival)));
    for rival in &rivals {
        town.add(CHEAT, Body::Receive { source: town.fixture.network.id(rival) });
    }
    let sends: Vec<BlockId> = (0..COUNT).map(|_| town.add(CHEAT, town.send(STALL, 1))).collect();
    let proposal = town.lattice.propose_forcing(usize::MAX, |_| Forcing::WithUpstream);
    anchor(&town.fixture, &mut town.lattice, proposal.heads);
    for rival in rivals {
        let Body::Send { amount, .. } = rival.body else { unreachable!() };
        town.deliver([rival]);
        assert_eq!(town.balance(CHEAT), amount.cents() - COUNT);
    }
    assert!(sends.iter().all(|send| town.forfeited(*send) == 1));
    assert!(town.lattice.visits() < 20 * u64::from(town.lattice.len()), "{} visits", town.lattice.visits());
}

/// Each of a cheat's receives names an invented rival of the block before it, so each checkpoint ends a few of the waits.
#[test]
fn a_checkpoint_that_ends_the_first_waits_of_a_long_chain_does_not_replay_the_rest() {
    let mut town = Town::new(&[(CHEAT, 10)]);
    let mut claims = Vec::new();
    for _ in 0..2000 {
        claims.push(town.add(CHEAT, Body::Receive { source: BlockId { hash: Hash::MAX, ..town.heads[CHEAT] } }));
    }
    let payment = town.add(CHEAT, town.send(STALL, 20));
    for head in claims.into_iter().skip(9).step_by(10) {
        assert_eq!(town.result(payment), (Verdict::Waiting, 0, false));
        anchor(&town.fixture, &mut town.lattice, vec![head]);
    }
    assert_eq!(town.result(payment), (Verdict::Unfunded, 10, false));
    assert!(town.lattice.visits() < 20 * u64::from(town.lattice.len()), "{} visits", town.lattice.visits());
}

/// The cheat's send waits for an invented source, the friend's for the cheat's, and the stall's for the friend's.
fn waiting_in_a_row() -> (Town, [BlockId; 3]) {
    let mut town = Town::new(&[(CHEAT, 30)]);
    town.claim_invented(CHEAT);
    let sends = [town.pay(CHEAT, FRIEND, 100), town.pay(FRIEND, STALL, 40), town.pay(STALL, AGENCY, 20)];
    (town, sends)
}

#[test]
fn the_sends_upstream_of_an_overdue_one_are_forced_first_in_the_same_checkpoint() {
    let (mut town, sends) = waiting_in_a_row();
    let forced = town.settle_by(|send| if send == sends[2] { Forcing::WithUpstream } else { Forcing::NotYet });
    assert_eq!(forced, sends);
    let due = [(Verdict::Unfunded, 30, true), (Verdict::Unfunded, 30, true), (Verdict::Applied, 20, true)];
    assert_eq!(sends.map(|id| town.result(id)), due);
}

/// The friend can pay the stall without the cheat's money, so the stall's send does not wait for that.
#[test]
fn an_overdue_send_forces_nothing_behind_a_payment_that_is_decided() {
    let mut town = Town::new(&[(FRIEND, 5)]);
    town.claim_invented(CHEAT);
    let recent = town.pay(CHEAT, FRIEND, 100);
    town.pay(FRIEND, STALL, 5);
    town.claim_invented(STALL);
    let overdue = town.pay(STALL, AGENCY, 20);
    let forced = town.settle_by(|send| if send == overdue { Forcing::WithUpstream } else { Forcing::NotYet });
    assert_eq!(forced, [overdue]);
    assert_eq!(
        [recent, overdue].map(|id| town.result(id)),
        [(Verdict::Waiting, 0, false), (Verdict::Unfunded, 5, true)]
    );
}

#[test]
fn a_send_that_is_forced_alone_leaves_those_upstream_waiting() {
    let (mut town, sends) = waiting_in_a_row();
    assert_eq!(town.settle_by(|send| if send == sends[2] { Forcing::Alone } else { Forcing::NotYet }), [sends[2]]);
    let due = [(Verdict::Waiting, 0, false), (Verdict::Waiting, 0, false), (Verdict::Unfunded, 0, true)];
    assert_eq!(sends.map(|id| town.result(id)), due);
}

#[test]
fn two_receives_of_a_dead_id_prove_a_cheat_whenever_it_died() {
    for receives_before_it_died in 0..=2 {
        let mut town = Town::new(&[]);
        let source = BlockId { seq: town.heads[FRIEND].seq + 1, hash: Hash::MAX, ..town.heads[FRIEND] };
        (0..receives_before_it_died).for_each(|_| _ = town.add(CHEAT, Body::Receive { source }));
        town.pay(AGENCY, FRIEND, 1);
        town.settle(Forcing::NotYet);
        (receives_before_it_died..2).for_each(|_| _ = town.add(CHEAT, Body::Receive { source }));
        assert_eq!(town.lattice.conflicted().len(), 1);
    }
}

#[test]
fn sends_forced_alone_go_one_a_checkpoint_and_causes_first() {
    let mut town = Town::new(&[(CHEAT, 30)]);
    town.claim_invented(CHEAT);
    let (source, uncovered) = town.sign(CHEAT, town.send(FRIEND, 100));
    town.add(FRIEND, Body::Receive { source });
    let onward = [20, 20].map(|cents| town.pay(FRIEND, STALL, cents));
    town.deliver([uncovered]);
    assert_eq!(
        [Forcing::NotYet, Forcing::Alone, Forcing::Alone].map(|it| town.settle(it)),
        [vec![], vec![source], vec![]]
    );
    let results = [source, onward[0], onward[1]].map(|id| town.result(id));
    assert_eq!(results, [(Verdict::Unfunded, 30, true), (Verdict::Applied, 20, true), (Verdict::Unfunded, 10, true)]);
}

#[test]
fn a_second_receive_of_one_send_brings_nothing_and_proves_a_cheat() {
    let mut town = Town::new(&[]);
    let source = town.pay(AGENCY, CHEAT, 10);
    assert_eq!(town.lattice.conflicted().len(), 0);
    let again = town.add(CHEAT, Body::Receive { source });
    assert_eq!((town.result(again), town.lattice.conflicted().len()), ((Verdict::BadSource, 0, false), 1));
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
