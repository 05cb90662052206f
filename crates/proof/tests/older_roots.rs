//! The state tree and the full prover at an older root, against a lattice that has no later checkpoint.

use std::collections::BTreeSet;
use std::sync::LazyLock;

use kestrel_lattice::fixture::{Fixture, mint, send};
use kestrel_lattice::{
    Acct, Address, Block, BlockId, Body, Checkpoint, Domain, Hash, Lattice, MemoryStore, Purpose, SecretKey, Signed,
    StoredProof, Verdict,
};
use kestrel_proof::{
    Base, Builder, FullProver, Leaf, MerkleMap, PartialLattice, Prover, Rejected, Sources, State, StateRoot, Unclaimed,
    Waiting, prove,
};
use proptest::prelude::{ProptestConfig, proptest};
use rand::prelude::*;

const ACCOUNTS: usize = 5;
const ANY_SIZE: usize = 1 << 20;

static FIXTURE: LazyLock<(Fixture, Vec<(SecretKey, Block)>)> = LazyLock::new(|| {
    let fixture = Fixture::new(1);
    let accounts = (0..ACCOUNTS as u64).map(|n| (fixture.key(n), fixture.open(n))).collect();
    (fixture, accounts)
});

type Node = Lattice<MemoryStore>;

fn address(account: usize) -> Address {
    FIXTURE.1[account].1.account
}

fn empty_lattice() -> Node {
    Lattice::new(FIXTURE.0.network.clone(), MemoryStore::default())
}

/// Everything that was signed. `ledger` gets it in order, and `node` gets blocks late and shuffled.
struct World {
    rng: StdRng,
    /// If not, payers fork, overspend and claim what they should not, and the ledger anchors anything in any order.
    is_honest: bool,
    blocks: Vec<(BlockId, Block, StoredProof)>,
    checkpoints: Vec<Checkpoint>,
    /// For each checkpoint from 0 on, the leaves that it gave.
    leaves: Vec<Vec<Leaf>>,
    ledger: Node,
    node: Node,
    /// How many of `blocks` the node has.
    delivered: usize,
}

impl World {
    fn new(seed: u64, is_honest: bool) -> Self {
        let mut world = Self {
            rng: StdRng::seed_from_u64(seed),
            is_honest,
            blocks: Vec::new(),
            checkpoints: Vec::new(),
            leaves: vec![Vec::new()],
            ledger: empty_lattice(),
            node: empty_lattice(),
            delivered: 0,
        };
        (0..ACCOUNTS).for_each(|account| world.sign(account, FIXTURE.1[account].1.clone()));
        world.sign(0, Block::after(&world.blocks[0].0, mint(200)));
        world
    }

    fn sign(&mut self, account: usize, block: Block) {
        let id = self.ledger.network().id(&block);
        let signature = FIXTURE.1[account].0.sign(Domain::Block, &id.hash);
        let proof = StoredProof::Signed(Signed { signature, bls: None });
        self.ledger.insert(&id, &block, Some(&proof));
        self.ledger.update();
        self.blocks.push((id, block, proof));
    }

    fn trade(&mut self) {
        let (rng, ledger) = (&mut self.rng, &self.ledger);
        let who = rng.random_range(0..ACCOUNTS);
        let cheats = !self.is_honest && rng.random_bool(0.3);
        let account = ledger.account(&address(who)).unwrap();
        let back = if cheats && rng.random() { rng.random_range(0..3) } else { 0 };
        let prev = ledger.id(ledger.winner(account, (ledger.height(account) - 1).saturating_sub(back)).unwrap());
        let offer = self.blocks.iter().find(|(id, block, _)| {
            matches!(block.body, Body::Send { to, .. } if to == address(who))
                && ledger.is_claimable(ledger.find(id).unwrap())
        });
        let (recent, _, _) = self.blocks.iter().rev().take(12).choose(rng).unwrap();
        let payee = address(rng.random_range(0..ACCOUNTS));
        let body = match (cheats, rng.random_range(0..10), offer) {
            (true, 0..3, _) => Body::Receive { source: *recent },
            (true, 3, _) => Body::Receive { source: BlockId { seq: recent.seq + 2, ..*recent } },
            (true, ..) => send(payee, rng.random_range(1..99)),
            (false, 0..7, Some((source, ..))) => Body::Receive { source: *source },
            (false, 9, _) if who == 0 => mint(30),
            (false, ..) if ledger.balance(account) == 0 => return,
            (false, ..) => send(payee, rng.random_range(1..=ledger.balance(account))),
        };
        self.sign(who, Block::after(&prev, body));
    }

    /// A block of this account that could be anchored next, on any branch.
    fn any_head(&mut self, account: usize) -> Option<BlockId> {
        let (ledger, account) = (&self.ledger, self.ledger.account(&address(account))?);
        let losers = ledger.others(account).filter(|at| !ledger.status(*at).is_final);
        ledger.unanchored(account).iter().copied().chain(losers).choose(&mut self.rng).map(|at| ledger.id(at))
    }

    fn settle(&mut self) {
        let mut heads = Vec::new();
        if self.is_honest {
            heads = self.ledger.propose(self.rng.random_range(1..12)).heads;
        } else {
            for account in 0..ACCOUNTS {
                if self.rng.random_bool(0.35) {
                    heads.extend(self.any_head(account));
                }
            }
            heads.sort();
        }
        let (number, prev) = self.ledger.last_checkpoint();
        let checkpoint = Checkpoint::sign(&FIXTURE.0.network, &FIXTURE.0.ledger, number + 1, prev, heads);
        self.ledger.insert_checkpoint(&checkpoint);
        self.ledger.update();
        assert_eq!(self.ledger.last_checkpoint().0, number + 1);
        self.leaves.push((0..ACCOUNTS).filter_map(|account| naive_leaf(&self.ledger, address(account))).collect());

        // The node may hold a checkpoint before its blocks, and a receive before its source.
        self.node.insert_checkpoint(&checkpoint);
        self.checkpoints.push(checkpoint);
        if self.rng.random_bool(0.7) {
            self.deliver();
        }
    }

    fn deliver(&mut self) {
        let (mut late, first) = (self.blocks[self.delivered..].to_vec(), address(self.rng.random_range(0..ACCOUNTS)));
        late.sort_by_key(|(id, ..)| id.account != first);
        for (id, block, proof) in late {
            self.node.insert(&id, &block, Some(&proof));
        }
        self.node.update();
        self.delivered = self.blocks.len();
    }

    fn archive(&mut self) {
        self.node.update();
        self.node.store_mut().archived = self.node.len();
        self.node.evict(usize::MAX);
    }

    fn restart_node(&mut self) {
        self.node.update();
        if self.rng.random() {
            let mut snapshot = self.node.begin_snapshot();
            snapshot.extend(self.node.continue_snapshot(usize::MAX).unwrap().0);
            self.node.store_mut().snapshot = Some(snapshot);
        }
        self.node = Lattice::new(FIXTURE.0.network.clone(), self.node.store().clone());
    }

    /// A lattice with the node's blocks, and no checkpoint after `number`.
    fn without_later_checkpoints(&self, number: u64) -> Node {
        let mut lattice = empty_lattice();
        for (id, block, proof) in &self.blocks[..self.delivered] {
            lattice.insert(id, block, Some(proof));
        }
        for checkpoint in &self.checkpoints[..number as usize] {
            lattice.insert_checkpoint(checkpoint);
        }
        lattice.update();
        lattice
    }

    fn naive_root(&self, number: u64) -> Hash {
        let mut tree = MerkleMap::default();
        self.leaves[number as usize].iter().for_each(|leaf| tree.insert(leaf, ()));
        tree.root()
    }

    /// Checks all that a prover says at the tree's root.
    fn check_prover(&self, state: &State) {
        let (number, network) = (state.number(), &FIXTURE.0.network);
        let root = StateRoot::sign(network, &FIXTURE.0.ledger, number, self.naive_root(number), 0);
        let prover = FullProver::new(&self.node, Some((state, root)));
        let leaves = &self.leaves[number as usize];
        for leaf in leaves {
            let start = prover.newest(&leaf.head.account).unwrap();
            assert_eq!((start.number, start.head, start.balance), (number, leaf.head, leaf.balance));
            let waiting: BTreeSet<_> = leaf.waiting.items().map(|it| (it.source, leaf.lien_on(it))).collect();
            assert_eq!(BTreeSet::from_iter(start.waiting), waiting);
            let Some((Base::Leaf(_, proof), _)) = prover.base((leaf.head.account, number), &[], 1000) else {
                panic!("no leaf for {:?}", leaf.head)
            };
            assert_eq!((&proof.leaf, proof.root()), (leaf, Some(root.hash)));
        }

        let earlier = self.without_later_checkpoints(number);
        let mut earlier_state = State::new(&earlier);
        earlier_state.update(&earlier, usize::MAX).unwrap();
        let earlier_prover = FullProver::new(&earlier, Some((&earlier_state, root)));
        for (id, block, _) in &self.blocks[..self.delivered] {
            let (judged, due) = (prover.judge(&id.account, id), earlier_prover.judge(&id.account, id));
            assert!(!judged.is_final || judged == due, "{block:?} was {due:?} by then, not {judged:?}");
            let start = |prover: &FullProver<_>| prover.start_before(id).map(|start| (start.number, start.head));
            assert_eq!(start(&prover), start(&earlier_prover));
            let Body::Send { to, .. } = block.body else { continue };
            assert!(judged.is_final || !due.is_final || due.verdict == Verdict::Lost);
            let lists = |leaf: &Leaf| leaf.head.account == to && leaf.unclaimed.items().any(|it| it.send == *id);
            assert_eq!(prover.listed_at(&to, id), leaves.iter().find(|leaf| lists(leaf)).map(|_| number));
        }

        for (id, block, _) in self.blocks[..self.delivered].iter().rev().step_by(3).take(6) {
            let Body::Send { to, .. } = block.body else { continue };
            let is_undisturbed = past(&prover, id).iter().all(|id| is_judged_alike(&prover, &earlier_prover, id));
            assert!(is_undisturbed || !self.is_honest);
            if is_undisturbed {
                assert_eq!(prove(&prover, id, ANY_SIZE), prove(&earlier_prover, id, ANY_SIZE));
            }
            let mut builder = Builder::new(&prover, ANY_SIZE);
            assert!(builder.add_payment(&to, id, Sources::Fewest).is_ok() || !self.is_honest);
            let mut wallet = PartialLattice::new(network.clone());
            wallet.insert(&wallet.verify(builder.finish()).unwrap());
            let (judged, truth) = (wallet.judge_payment(&to, id), prover.judge(&id.account, id));
            assert!(!judged.is_final || (judged.verdict, judged.moved) == (truth.verdict, truth.moved));
        }
    }
}

/// A block, the blocks before it in its account, the sources that those name, and so on, as far as they are held.
fn past(prover: &impl Prover, id: &BlockId) -> BTreeSet<BlockId> {
    let (mut found, mut queue) = (BTreeSet::new(), vec![*id]);
    while let Some(id) = queue.pop() {
        if let Some(block) = prover.block(&id)
            && found.insert(id)
        {
            queue.extend(block.prev_id().into_iter().chain(block.source_id()));
        }
    }
    found
}

/// Whether the later checkpoints have changed nothing that a proof of funds reads of this block.
///
/// One that forces a send or picks another winner gives a verdict that the older root cannot prove.
fn is_judged_alike(prover: &impl Prover, earlier_prover: &impl Prover, id: &BlockId) -> bool {
    let (judged, due) = (prover.judge(&id.account, id), earlier_prover.judge(&id.account, id));
    (judged.verdict, judged.moved, prover.rival(id)) == (due.verdict, due.moved, earlier_prover.rival(id))
}

/// Whether the rule, on the anchored blocks alone, has a first receive of this id wait.
fn is_awaited(lattice: &Node, id: &BlockId) -> bool {
    let account = lattice.account(&id.account).unwrap();
    if id.seq >= lattice.anchored(account) {
        return true;
    }
    let anchored = lattice.find(id).filter(|at| lattice.is_anchored(*at));
    let Some(source) = anchored.and_then(|at| lattice.block(at).source_id()) else { return false };
    let is_first = lattice.winners(account).take(id.seq).iter().all(|at| lattice.block(at).source_id() != Some(source));
    is_first && is_awaited(lattice, &source)
}

/// An account's leaf at a lattice's last checkpoint, straight from its definition, with nothing hidden.
fn naive_leaf(lattice: &Node, owner: Address) -> Option<Leaf> {
    let account: Acct = lattice.account(&owner)?;
    let chain: Vec<_> = lattice.winners(account).take(lattice.anchored(account)).iter().collect();
    let head = lattice.id(*chain.last()?);
    let (mut shortfall, mut minted, mut named) = (0, 0, BTreeSet::new());
    let (mut waiting, mut rejected, mut unclaimed) = (Vec::new(), Vec::new(), Vec::new());
    for at in chain {
        let (BlockId { seq, hash, .. }, verdict) = (lattice.id(at), lattice.status(at).verdict);
        // The verdict on the send that this block is, or names, and what that moved.
        let outcome = match lattice.block(at).body {
            Body::Open(_) | Body::Close(_) => continue,
            Body::Mint { .. } => {
                minted += lattice.moved(at);
                continue;
            }
            Body::Send { amount, .. } => {
                shortfall += u128::from(amount.cents() - lattice.moved(at));
                (verdict, lattice.moved(at))
            }
            Body::Receive { source } => {
                let is_first = named.insert(source);
                if is_awaited(lattice, &source) {
                    if is_first {
                        waiting.push(Waiting { source, shortfall_before: shortfall });
                    }
                    continue;
                }
                match lattice.find(&source).filter(|source| lattice.is_anchored(*source)) {
                    Some(send) if matches!(lattice.block(send).body, Body::Send { .. }) => {
                        (lattice.status(send).verdict, lattice.moved(send))
                    }
                    Some(_) => (Verdict::BadSource, 0),
                    None => (Verdict::Lost, 0),
                }
            }
        };
        if verdict != Verdict::Applied {
            rejected.push(Rejected { seq, hash, verdict: outcome.0, moved: outcome.1 });
        }
    }
    for at in lattice.refs(0..lattice.len()).filter(|at| lattice.is_anchored(*at) && lattice.moved(*at) > 0) {
        if let Body::Send { to, amount, minute, .. } = lattice.block(at).body
            && to == owner
            && !named.contains(&lattice.id(at))
        {
            let repays = lattice.purpose(at).filter(|purpose| matches!(purpose, Purpose::Repays { .. }));
            unclaimed.push(Unclaimed {
                send: lattice.id(at),
                amount,
                minute,
                moved: lattice.moved(at),
                purpose: repays,
                due: lattice.due(at),
            });
        }
    }
    macro_rules! whole_list {
        ($items:ident) => {{
            let mut list = MerkleMap::default();
            $items.iter().for_each(|item| list.insert(item, *item));
            list.root();
            list.prove(list.keys().collect(), |item| item)
        }};
    }
    Some(Leaf {
        head,
        balance: lattice.final_balance(account),
        shortfall,
        minted,
        is_closed: false,
        unclaimed: whole_list!(unclaimed),
        waiting: whole_list!(waiting),
        rejected: whole_list!(rejected),
    })
}

/// The lattice goes on, archives and restarts between any two slices of the tree's work.
fn run(seed: u64, is_honest: bool) {
    let mut world = World::new(seed, is_honest);
    let mut state = State::new(&world.node);
    for _ in 0..250 {
        world.trade();
        if world.rng.random_bool(0.4) {
            world.settle();
        }
        if world.rng.random_bool(0.05) {
            world.archive();
        }
        if world.rng.random_bool(0.02) {
            world.restart_node();
            state = State::at(&world.node, world.rng.random_range(0..=world.node.last_checkpoint().0));
        }
        world.node.update();
        let Some(root) = state.work(&world.node, world.rng.random_range(1..6)) else { continue };
        assert_eq!(root, world.naive_root(state.number()));
        if state.number() > 0 && world.rng.random_bool(0.05) {
            world.check_prover(&state);
        }
        if world.rng.random_bool(0.2) {
            state.advance_to(&world.node, world.rng.random_range(state.number()..=world.node.last_checkpoint().0));
        }
    }

    // These go back both less and more than the lattice remembers.
    world.deliver();
    for number in 0..=world.node.last_checkpoint().0 {
        assert_eq!(State::at(&world.node, number).work(&world.node, usize::MAX), Some(world.naive_root(number)));
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(150))]

    #[test]
    fn later_checkpoints_change_no_proof_of_an_honest_payment(seed: u64) {
        run(seed, true);
    }

    #[test]
    fn later_checkpoints_change_no_leaf_among_forks_forced_sends_and_late_money(seed: u64) {
        run(seed, false);
    }
}
