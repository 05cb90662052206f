//! Light wallets against a full node, in economies where evidence of every age is passed from hand to hand.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use kestrel_lattice::fixture::{Fixture, mint, send};
use kestrel_lattice::town::Town;
use kestrel_lattice::{
    Block, BlockId, BlockStore, Body, Checkpoint, Domain, Forcing, Hash, Lattice, MemoryStore, Run, SecretKey, Signed,
    StoredProof, Verdict,
};
use kestrel_proof::{
    Base, Builder, Evidence, Forged, FullProver, Judgement, PartialLattice, Prover, State, StateRoot, prove,
};
use proptest::prelude::{ProptestConfig, proptest};
use rand::prelude::*;

const ACCOUNTS: usize = 6;
const CHEATS: [usize; 3] = [0, 4, 5];
const ANY_SIZE: usize = 1 << 20;

static FIXTURE: LazyLock<(Fixture, Vec<(SecretKey, Block)>)> = LazyLock::new(|| {
    let fixture = Fixture::new(1);
    let accounts = (0..ACCOUNTS as u64).map(|n| (fixture.key(n), fixture.open(n))).collect();
    (fixture, accounts)
});

/// A full node that holds all that was signed, and a ledger that hears of it late and in part.
struct World {
    rng: StdRng,
    /// The chance that the next block forks, overspends or claims what it should not.
    cheating: f64,
    full: Lattice<MemoryStore>,
    state: State,
    root: Option<StateRoot>,
    ledger: Lattice<MemoryStore>,
    blocks: Vec<(BlockId, Block)>,
}

impl World {
    fn new(seed: u64, cheating: f64) -> Self {
        let [full, ledger] = [(); 2].map(|()| Lattice::new(FIXTURE.0.network.clone(), MemoryStore::default()));
        let (rng, state) = (StdRng::seed_from_u64(seed), State::new(&full));
        let mut world = Self { rng, cheating, full, state, root: None, ledger, blocks: Vec::new() };
        (0..ACCOUNTS).for_each(|account| world.add(account, FIXTURE.1[account].1.clone()));
        world.add(0, Block::after(&world.blocks[0].0, mint(200)));
        world
    }

    fn add(&mut self, account: usize, block: Block) {
        let id = self.full.network().id(&block);
        let signed = Signed { signature: FIXTURE.1[account].0.sign(Domain::Block, &id.hash), bls: None };
        self.full.insert(&id, &block, Some(&StoredProof::Signed(signed)));
        self.full.update();
        self.blocks.push((id, block));
    }

    fn trade(&mut self) {
        let (rng, full) = (&mut self.rng, &self.full);
        let who = rng.random_range(0..ACCOUNTS);
        let cheats = CHEATS.contains(&who) && rng.random_bool(self.cheating);
        let address = FIXTURE.1[who].1.account;
        let account = full.account(&address).unwrap();
        let back = if cheats && rng.random() { rng.random_range(0..3).min(full.height(account) - 1) } else { 0 };
        let prev = full.id(full.winner(account, full.height(account) - 1 - back).unwrap());
        let is_hers = |body: &Body| matches!(body, Body::Send { to, .. } if *to == address);
        let mut offers = self.blocks.iter().filter(|(id, block)| {
            is_hers(&block.body) && full.is_claimable(full.find(id).unwrap()) || cheats && rng.random_bool(0.1)
        });
        let (offer, balance) = (offers.next().map(|(id, _)| *id), full.balance(account));
        let body = match offer.filter(|_| rng.random_bool(0.7)) {
            Some(source) if cheats && rng.random_bool(0.2) => {
                Body::Receive { source: BlockId { seq: source.seq + 2, ..source } }
            }
            Some(source) => Body::Receive { source },
            None if balance == 0 && !cheats => return,
            None => {
                send(FIXTURE.1.choose(rng).unwrap().1.account, rng.random_range(1..=if cheats { 99 } else { balance }))
            }
        };
        self.add(who, Block::after(&prev, body));
    }

    /// The ledger hears some accounts' blocks up to some point, so receives are anchored before their sources too.
    fn settle(&mut self) {
        for account in FIXTURE.1.iter().map(|(_, open)| open.account) {
            let heard = self.blocks.len().saturating_sub(self.rng.random_range(0..30));
            for (id, block) in self.blocks[..heard].iter().filter(|(id, _)| id.account == account) {
                self.ledger.insert(id, block, None);
            }
        }
        self.ledger.update();
        let forces = self.rng.random_bool(self.cheating);
        let (heads, (number, prev)) = (
            self.ledger.propose_forcing(20, |_| if forces { Forcing::Alone } else { Forcing::NotYet }).heads,
            self.ledger.last_checkpoint(),
        );
        let checkpoint = Checkpoint::sign(&FIXTURE.0.network, &FIXTURE.0.ledger, number + 1, prev, heads);
        for lattice in [&mut self.ledger, &mut self.full] {
            lattice.insert_checkpoint(&checkpoint);
            lattice.update();
        }
        let hash = root_of(&mut self.state, &self.full);
        assert_eq!(
            hash,
            root_of(&mut State::new(&self.ledger), &self.ledger),
            "the root is of the anchored blocks alone"
        );
        self.root = Some(StateRoot::sign(&FIXTURE.0.network, &FIXTURE.0.ledger, number + 1, hash, 0));
    }

    fn prover(&self) -> FullProver<'_, MemoryStore> {
        FullProver::new(&self.full, self.root.map(|root| (&self.state, root)))
    }

    fn sends(&self) -> Vec<(BlockId, kestrel_lattice::Address)> {
        let to = |block: &Block| if let Body::Send { to, .. } = block.body { Some(to) } else { None };
        self.blocks.iter().filter_map(|(id, block)| Some((*id, to(block)?))).collect()
    }
}

fn root_of(state: &mut State, lattice: &Lattice<impl BlockStore>) -> Hash {
    std::iter::repeat_with(|| state.update(lattice, 2)).flatten().next().unwrap()
}

fn wallet() -> PartialLattice {
    PartialLattice::new(FIXTURE.0.network.clone())
}

fn show(wallet: &mut PartialLattice, evidence: &Evidence) {
    let evidence = postcard::from_bytes(&postcard::to_stdvec(evidence).unwrap()).unwrap();
    wallet.insert(&wallet.verify(evidence).unwrap());
}

fn decided(judged: Judgement) -> (Verdict, u64) {
    (judged.verdict, judged.moved)
}

/// Passes evidence about at random, and checks every verdict of whoever got it.
fn run(seed: u64, cheating: f64) {
    let (mut world, mut wallets) = (World::new(seed, cheating), Vec::from_iter((0..ACCOUNTS).map(|_| wallet())));
    let mut said: BTreeMap<(usize, BlockId), Judgement> = BTreeMap::new();
    let settling = *[0.0, 0.05, 0.3].choose(&mut world.rng).unwrap();
    for _ in 0..100 {
        world.trade();
        if world.rng.random_bool(settling) {
            world.settle();
        }
        let sends = world.sends();
        let recent = &sends[sends.len().saturating_sub(world.rng.random_range(1..20))..];
        let Some(&(send, payee)) = recent.choose(&mut world.rng) else { continue };
        let [from, to] = [(); 2].map(|()| world.rng.random_range(0..ACCOUNTS));
        let (is_relayed, full) = (world.rng.random(), world.prover());
        let (evidence, claimed) = match is_relayed {
            true => (prove(&wallets[from], &send, ANY_SIZE), wallets[from].judge_payment(&payee, &send)),
            false => (prove(&full, &send, ANY_SIZE), full.judge(&payee, &send)),
        };
        let Ok(evidence) = evidence else {
            assert!(is_relayed || cheating > 0.0, "a full node proves every honest payment");
            continue;
        };
        show(&mut wallets[to], &evidence);

        // Whoever calls an unsettled payment applied can convince a stranger.
        if claimed.verdict == Verdict::Applied && !claimed.is_final && cheating == 0.0 {
            let mut stranger = PartialLattice::new(FIXTURE.0.network.clone());
            show(&mut stranger, &evidence);
            assert_eq!(decided(stranger.judge_payment(&payee, &send)), decided(claimed));
        }
        for (id, _) in world.blocks.iter().filter(|(id, _)| wallets[to].block(id).is_some()) {
            let (judged, at) = (wallets[to].judge_block(id), world.full.find(id).unwrap());
            assert!(!judged.is_final || judged.moved == world.full.moved(at), "{id:?} did not move {}", judged.moved);
        }
        for (send, payee) in &sends {
            let (judged, truth) = (wallets[to].judge_payment(payee, send), full.judge(payee, send));
            assert!(!judged.is_final || decided(judged) == decided(truth), "{send:?} is {truth:?}, not {judged:?}");
            let before = said.insert((to, *send), judged).unwrap_or(Judgement::WAITING);
            if cheating == 0.0 {
                assert!(judged == Judgement::WAITING || decided(judged) == decided(truth));
                assert!(before == Judgement::WAITING || decided(judged) == decided(before), "promise 6 for {send:?}");
                assert!(!judged.is_final || truth.is_final);
            }
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(300))]

    #[test]
    fn with_no_cheat_a_wallet_may_know_less_but_is_never_wrong(seed: u64) {
        run(seed, 0.0);
    }

    #[test]
    fn among_cheats_what_a_wallet_calls_final_is(seed: u64) {
        run(seed, 0.3);
    }
}

#[test]
fn a_settled_source_is_proved_across_a_gap_between_two_leaves() {
    run(9133499247780763234, 0.0);
}

/// The branch with the lower hash spends money from the other, on which the payee's leaf has settled a send. Each
/// branch has a receive of one send.
#[test]
fn receives_of_one_send_on_two_branches_do_not_wait_for_each_other() {
    let (mut town, cheat, payee) = (Town::new(&[100, 0]), 1, 2);
    let (fork, source) = (town.heads[cheat], town.send(0, cheat, 5));
    let settled = town.send(cheat, payee, 1);
    town.anchor();
    town.send(cheat, payee, 1);
    let claim = town.sign(cheat, Body::Receive { source });
    let lent = loop {
        town.heads[cheat] = claim;
        let lent = town.send(cheat, cheat, town.lattice.len().into());
        if town.fixture.network.id(&Block::after(&fork, Body::Receive { source: lent })) < settled {
            break lent;
        }
    };
    town.heads[cheat] = fork;
    let rival = town.sign(cheat, Body::Receive { source: lent });
    town.sign(cheat, Body::Receive { source });
    let tip = town.send(cheat, payee, 1);

    let (Fixture { network, ledger, .. }, lattice) = (&town.fixture, &town.lattice);
    let (mut state, number) = (State::new(lattice), lattice.last_checkpoint().0);
    let root = StateRoot::sign(network, ledger, number, root_of(&mut state, lattice), 0);
    let prover = FullProver::new(lattice, Some((&state, root)));
    let mut builder = Builder::new(&prover, ANY_SIZE);
    builder.add_base((fork.account, 0), &[], 0).unwrap();
    builder.add_base((town.heads[payee].account, number), &[settled], 0).unwrap();
    let runs = [lent, tip].map(|last| Run::ending_at(lattice, town.at(&last), 1)).to_vec();
    let mut wallet = wallet();
    show(&mut wallet, &Evidence { runs, ..builder.finish() });
    assert!(wallet.has_lost(&rival));
    assert_eq!(Builder::new(&wallet, ANY_SIZE).add_chain(&tip), Ok(()));
}

#[test]
fn nothing_that_a_liar_changes_in_a_proof_is_believed() {
    let mut world = World::new(1, 0.0);
    for _ in 0..5 {
        (0..20).for_each(|_| world.trade());
        world.settle();
    }
    let (send, _) = *world.sends().last().unwrap();
    let honest = prove(&world.prover(), &send, ANY_SIZE).unwrap();
    fn leaf(evidence: &mut Evidence) -> &mut kestrel_proof::AccountProof {
        evidence
            .bases
            .iter_mut()
            .find_map(|base| if let Base::Leaf(_, proof) = base { Some(proof) } else { None })
            .unwrap()
    }
    type Lie = fn(&mut Evidence);
    let lies: [(Lie, Forged); 7] = [
        (|it| it.roots[0].minute += 1, Forged::Root),
        (|it| it.roots.clear(), Forged::Base),
        (|it| leaf(it).leaf.balance += 1, Forged::Base),
        (|it| leaf(it).leaf.waiting = kestrel_proof::MerkleProof::Hidden(Hash::MAX), Forged::Base),
        (|it| leaf(it).path = vec![Hash::MAX; 300], Forged::Base),
        (|it| it.runs[0].bodies[0] = mint(1), Forged::Run),
        (|it| it.runs[0].prev = Hash::MAX, Forged::Run),
    ];
    assert!(wallet().verify(honest.clone()).is_ok());
    for (lie, finding) in lies {
        let mut evidence = honest.clone();
        lie(&mut evidence);
        assert_eq!(wallet().verify(evidence).err(), Some(finding));
    }
}
