//! A differential fuzzer for "one admission": given the same rooted past, a light wallet takes a run if and only if a
//! full node's gossip does.
//!
//! A light wallet asks two things more of a message, whoever signed it: a run has at most a page of blocks, and an
//! aggregate comes with its signers' enrolments. Evidence without those it must refuse, and so too a message with a
//! forged leaf, which a full node has no use for.

use std::collections::BTreeSet;
use std::sync::LazyLock;

use kestrel_lattice::fixture::{Fixture, mint, send};
use kestrel_lattice::{
    Address, Aggregate, Block, BlockId, BlsSignature, Body, Domain, Enrolment, Hash, Keyring, Proof, Run, SecretKey,
    Signature, Signed,
};
use kestrel_proof::{Base, Builder, Evidence, PartialLattice, Prover, StateRoot};
use proptest::prelude::proptest;
use rand::prelude::*;

use super::cases;
use super::mesh::Wallet;
use super::world::*;

/// The order of Ed25519's group, in little-endian bytes.
const GROUP_ORDER: [u8; 32] = [
    0xed, 0xd3, 0xf5, 0x5c, 0x1a, 0x63, 0x12, 0x58, 0xd6, 0x9c, 0xf7, 0xa2, 0xde, 0xf9, 0xde, 0x14, 0, 0, 0, 0, 0, 0,
    0, 0, 0, 0, 0, 0, 0, 0, 0, 0x10,
];

/// What both devices know already. Accounts 0 and 1 have anchored blocks and later ones, and 2 has only later ones.
/// Neither device has heard of the rest.
struct Past {
    node: Node,
    evidence: Evidence,
    /// The blocks that a run may follow.
    ids: Vec<BlockId>,
    leaf: Option<(Base, Option<StateRoot>)>,
    /// An honest run, beside which another is checked in a batch.
    companion: Run,
}

static PAST: LazyLock<Past> = LazyLock::new(|| {
    let mut world = World::quiet();
    let mut heads = [world.blocks[ACCOUNTS].0, world.blocks[1].0, world.blocks[2].0];
    for round in 0..4 {
        heads = heads.map(|head| world.add(Block::after(&head, send(address(1), 1)), true));
        if round == 1 {
            world.anchor(heads[..2].to_vec());
        }
    }
    let prover = world.prover();
    let mut builder = Builder::new(&prover, ANY_SIZE);
    heads.iter().for_each(|head| builder.add_chain(head).unwrap());
    heads[..2].iter().for_each(|head| builder.add_links(&network().open_id(head.account)).unwrap());

    let (mut node, mut ids) = (world.anchored_node(), Vec::new());
    for (id, block) in world.blocks.iter().filter(|(id, _)| number(&id.account) < heads.len()) {
        node.insert_with_proof(id, block, prover.proof(id).map(|(proof, _)| proof).as_ref());
        ids.push(*id);
    }
    node.update();
    let block = Block::after(&heads[2], send(address(0), 77));
    let companion = Run::of_block(block.clone(), key_of(&block.account).sign_block(&network().id(&block)));
    Past { node, evidence: builder.finish(), ids, leaf: prover.base((address(0), 1), &[], 0), companion }
});

/// Every key that may sign: the accounts', and last one that nobody has enrolled.
static SIGNERS: LazyLock<Vec<(SecretKey, Enrolment)>> = LazyLock::new(|| {
    let enrolled = (0..ACCOUNTS as u64).map(|n| (FIXTURE.key(n), FIXTURE.enrolment(n)));
    let stranger = FIXTURE.key(99);
    enrolled.chain([(stranger.clone(), network().enrol(&stranger, None, stranger.public()))]).collect()
});

fn signer(account: &Address) -> &'static (SecretKey, Enrolment) {
    SIGNERS.iter().find(|(key, _)| key.public().address() == *account).unwrap()
}

/// A run with its bases. Its owner can sign it again after any change, so mutations get past the signature too.
struct Case {
    rng: StdRng,
    roots: Vec<StateRoot>,
    bases: Vec<Base>,
    run: Run,
    /// The other heads under its aggregate, if it has one.
    others: Option<Vec<BlockId>>,
}

impl Case {
    fn honest(seed: u64) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        let newcomer = network().open_id(address(3));
        let prev = if rng.random_bool(0.25) { newcomer } else { *PAST.ids.choose(&mut rng).unwrap() };
        let run = Run { account: prev.account, seq: prev.seq + 1, prev: prev.hash, bodies: Vec::new(), proof: None };
        let mut case = Self { rng, roots: Vec::new(), bases: Vec::new(), run, others: None };
        for _ in 0..case.rng.random_range(1..4) {
            let body = match case.rng.random() {
                true => send(address(case.rng.random_range(0..ACCOUNTS)), case.rng.random_range(1..4)),
                false => Body::Receive { source: *PAST.ids.choose(&mut case.rng).unwrap() },
            };
            case.run.bodies.push(body);
        }
        if prev == newcomer {
            case.bases.push(Base::Open(Box::new(signer(&prev.account).1.clone())));
        }
        if case.rng.random_bool(0.4) {
            case.others = Some(Vec::new());
            case.show_signer(prev.account);
            for _ in 0..case.rng.random_range(0..3) {
                let account = address(case.rng.random_range(0..ACCOUNTS));
                if case.heads().iter().all(|head| head.account != account) {
                    case.add_signer(account);
                }
            }
        }
        case.sign();
        case
    }

    fn last(&self) -> BlockId {
        self.run.blocks(network()).last().map_or(BlockId { account: self.run.account, ..BlockId::FIRST }, |(id, _)| id)
    }

    fn heads(&self) -> Vec<BlockId> {
        let mut heads = Vec::from_iter(self.others.iter().flatten().copied().chain([self.last()]));
        heads.sort();
        heads
    }

    fn add_signer(&mut self, account: Address) {
        self.others.get_or_insert_default().push(BlockId { account, seq: 7, hash: Hash(self.rng.random()) });
        self.show_signer(account);
    }

    fn show_signer(&mut self, account: Address) {
        self.bases.push(Base::Signer(Box::new(signer(&account).1.clone())));
    }

    fn sign(&mut self) {
        let share = |id: &BlockId| signer(&id.account).0.sign_block(id);
        self.run.proof = Some(match self.others {
            None => Proof::Signed(share(&self.last())),
            Some(_) => {
                let sum = BlsSignature::sum(self.heads().iter().map(|head| share(head).bls.unwrap())).unwrap();
                Proof::Aggregated(Aggregate { heads: self.heads(), sum })
            }
        });
    }

    fn mutate(&mut self) {
        match self.rng.random_range(0..11) {
            0..3 => self.mutate_blocks(),
            3..5 => self.mutate_signers(),
            5..7 => return self.mutate_bases(),
            7 => return self.forge_leaf(),
            _ => return self.mutate_proof(),
        }
        if self.rng.random_bool(0.8) {
            self.sign();
        }
    }

    fn mutate_blocks(&mut self) {
        let (rng, run) = (&mut self.rng, &mut self.run);
        let (anywhere, (key, enrolment)) = (rng.random_range(0..=run.bodies.len()), SIGNERS.choose(rng).unwrap());
        match rng.random_range(0..12) {
            0 | 1 => run.bodies.insert(anywhere, mint(*[1, i64::MAX as u64].choose(rng).unwrap())),
            2 => run.bodies.insert(anywhere, send(Address(rng.random()), i64::MAX as u64)),
            3 => run.bodies.insert(anywhere, Body::Open(Box::new(enrolment.clone()))),
            4 => run.bodies.insert(anywhere, Body::Receive { source: BlockId { seq: u32::MAX, ..BlockId::FIRST } }),
            5 => run.bodies.truncate(anywhere),
            6 => run.bodies.resize(*[1023, 1024, 1025, 4096, 4097].choose(rng).unwrap(), send(address(0), 1)),
            7 => run.seq = *[0, run.seq.wrapping_sub(1), run.seq.wrapping_add(1), u32::MAX].choose(rng).unwrap(),
            8 => run.prev = *[Hash::default(), PAST.ids.choose(rng).unwrap().hash].choose(rng).unwrap(),
            9 => run.account = key.public().address(),
            10 => {
                // Another key's first blocks, enrolled or not.
                let open = network().open_id(key.public().address());
                (run.account, run.seq, run.prev) = (open.account, 1, open.hash);
                self.bases.push(Base::Open(Box::new(enrolment.clone())));
            }
            _ => {
                // Blocks that are held already.
                let last = PAST.node.find(PAST.ids.choose(rng).unwrap()).unwrap();
                *run = Run { proof: run.proof.take(), ..Run::ending_at(&PAST.node, last, rng.random_range(1..3)) };
            }
        }
    }

    fn mutate_signers(&mut self) {
        if self.others.is_none() {
            self.show_signer(self.run.account);
        }
        // It may be a stranger, or a key that is there already.
        let account = SIGNERS.choose(&mut self.rng).unwrap().0.public().address();
        self.add_signer(account);
        if self.rng.random_bool(0.3) {
            self.bases.pop();
        }
    }

    fn mutate_bases(&mut self) {
        let rng = &mut self.rng;
        let opens = (0..self.bases.len()).filter(|at| self.bases[*at].enrolment().is_some());
        let Some(at) = opens.choose(rng) else { return };
        let mut enrolment = self.bases.remove(at).enrolment().unwrap().clone();
        let (kiosk, key) = (&SIGNERS[ACCOUNTS].0, enrolment.key);
        match rng.random_range(0..8) {
            0 => return,
            1 => flip(&mut enrolment.voucher.0, rng),
            2 => make_non_canonical(&mut enrolment.voucher),
            3 => flip(&mut enrolment.key.0, rng),
            4 => enrolment = Fixture::new(2).network.enrol(&SIGNERS[0].0, None, key),
            5 => enrolment = network().enrol(kiosk, Some(network().certify(kiosk, kiosk.public())), key),
            6 => enrolment = network().enrol(kiosk, Some(network().certify(&SIGNERS[0].0, kiosk.public())), key),
            _ => enrolment = SIGNERS.choose(rng).unwrap().1.clone(),
        }
        self.bases.push(Base::Open(Box::new(enrolment)));
    }

    /// A leaf that would vouch for the run's key, or stand in for its signature.
    fn forge_leaf(&mut self) {
        let Some((Base::Leaf(mut key, mut proof), Some(mut root))) = PAST.leaf.clone() else { unreachable!() };
        let choice = self.rng.random_range(0..3);
        if choice == 0 {
            *key = SIGNERS[ACCOUNTS].0.public();
        } else {
            (*key, proof.leaf.head) = (signer(&self.run.account).0.public(), self.last());
            proof.leaf.balance += 1;
            self.run.proof = None;
        }
        if choice == 2 {
            root = StateRoot::sign(network(), &SIGNERS[0].0, root.number, proof.root().unwrap(), 0);
        }
        self.roots = vec![root];
        self.bases.push(Base::Leaf(key, proof));
    }

    fn mutate_proof(&mut self) {
        let (last, rng) = (self.last(), &mut self.rng);
        let (owner, anybody) = (&signer(&last.account).0, &SIGNERS.choose(rng).unwrap().0);
        match (&mut self.run.proof, rng.random_range(0..9)) {
            (proof, 0) | (proof @ None, _) => *proof = None,
            (Some(Proof::Signed(Signed { signature, bls })), choice) => match choice {
                1 => flip(&mut signature.0, rng),
                2 => make_non_canonical(signature),
                3 => *signature = owner.sign(Domain::Receipt, &last.hash),
                4 => *signature = anybody.sign(Domain::Block, &last.hash),
                5 => *signature = Signature(std::array::from_fn(|at| u8::from(at == 0))),
                6 => *bls = None,
                7 => *bls = Some(BlsSignature(rng.random())),
                _ => (*signature, *bls) = (Signature::default(), owner.sign_block(&last).bls),
            },
            (Some(Proof::Aggregated(Aggregate { heads, sum })), choice) => match choice {
                1 => flip(&mut sum.0, rng),
                2 => sum.0 = std::array::from_fn(|at| if at == 0 { 0xc0 } else { 0 }),
                3 => *sum = anybody.sign_block(&last).bls.unwrap(),
                4 => heads.reverse(),
                5 => _ = heads.pop(),
                6 => heads.iter_mut().take(1).for_each(|head| head.seq ^= 1),
                7 => heads.resize(Aggregate::MOST_HEADS + 1, last),
                _ => {
                    // A true aggregate that does not name the run.
                    let other = BlockId { hash: Hash(rng.random()), ..last };
                    (*heads, *sum) = (vec![other], owner.sign_block(&other).bls.unwrap());
                }
            },
        }
    }

    /// Whether it has all that a light wallet asks for, and no forged leaf. A new account's `open` must come as a base.
    fn is_fit_for_a_wallet(&self) -> bool {
        let shown: BTreeSet<Address> = self.bases.iter().map(|base| base.key().address()).collect();
        let has_signers = match &self.run.proof {
            Some(Proof::Aggregated(aggregate)) => aggregate.heads.iter().all(|head| shown.contains(&head.account)),
            _ => true,
        };
        let is_own_open = |base: &Base| matches!(base, Base::Open(it) if it.key.address() == self.run.account);
        let has_base = PAST.node.key_of(&self.run.account).is_some() || self.bases.iter().any(is_own_open);
        self.roots.is_empty() && self.run.bodies.len() <= Run::PAGE as usize && has_signers && has_base
    }
}

fn flip(bytes: &mut [u8], rng: &mut StdRng) {
    bytes[rng.random_range(0..bytes.len())] ^= 1 << rng.random_range(0..8);
}

/// Adds the group's order to the scalar, which a lax verifier would accept.
fn make_non_canonical(signature: &mut Signature) {
    let mut carry = 0;
    for (byte, order) in signature.0[32..].iter_mut().zip(GROUP_ORDER) {
        let sum = u16::from(*byte) + u16::from(order) + carry;
        (*byte, carry) = (sum as u8, sum >> 8);
    }
}

/// A full node that has been pushed these runs one by one, as gossip takes them. A bad one ends the link.
fn gossip(runs: impl IntoIterator<Item = Run>) -> Node {
    let mut node = Node::new(network().clone(), PAST.node.store().clone());
    for run in runs {
        let Ok(run) = postcard::from_bytes::<Run>(&postcard::to_stdvec(&run).unwrap()) else { break };
        let Some(Ok(run)) = Run::verify_all(&node, vec![run], |_| false).pop() else { break };
        if run.missing_parent(&node).is_none() {
            run.insert(&mut node);
        }
    }
    node
}

fn run_of_open(enrolment: &Enrolment) -> Run {
    let Block { account, seq, prev, body } = Block::open(enrolment.clone());
    Run { account, seq, prev, bodies: vec![body], proof: None }
}

/// How a light wallet takes in a message.
type Admit = fn(&mut PartialLattice, Evidence);

fn admit(held: &mut PartialLattice, evidence: Evidence) {
    if let Ok(verified) = held.verify(evidence) {
        held.insert(&verified);
    }
}

/// Returns whether both took new blocks, or how they differ.
fn compare(seed: u64, admit: Admit) -> Result<bool, String> {
    let mut case = Case::honest(seed);
    let mutations = case.rng.random_range(0..4);
    (0..mutations).for_each(|_| case.mutate());
    let mut evidence = Evidence { roots: case.roots.clone(), bases: case.bases.clone(), runs: vec![case.run.clone()] };
    if case.rng.random() {
        evidence.runs.push(PAST.companion.clone());
    }

    let mut held = Wallet::rebuilt(PAST.evidence.clone()).held;
    if let Ok(evidence) = postcard::from_bytes(&postcard::to_stdvec(&evidence).unwrap()) {
        admit(&mut held, evidence);
    }
    let opens = case.bases.iter().filter_map(Base::enrolment).map(run_of_open);
    let node = gossip(opens.chain([case.run.clone()]));

    let ids = case.run.blocks(network()).map(|(id, _)| id);
    let new: Vec<BlockId> = ids.filter(|id| id.seq > 0 && !PAST.node.holds(id)).collect();
    let [light, full] = [&held as &dyn Keyring, &node].map(|it| new.iter().filter(|id| it.holds(id)).count());
    // An `open` reaches a light wallet only as a base.
    let expected = if case.is_fit_for_a_wallet() && case.run.seq > 0 { full } else { 0 };
    if light != expected || mutations == 0 && light != new.len() {
        return Err(format!("of {} new blocks, a light wallet took {light} and a full node {full}", new.len()));
    }
    if held.addresses().any(|account| node.key_of(&account).is_none()) {
        return Err("only the light wallet took an `open`".into());
    }
    // What it has taken it can pass on, in a form that gossip takes too.
    if let Some(last) = new.last().filter(|_| light > 0) {
        let mut builder = Builder::new(&held, ANY_SIZE);
        builder.add_chain(last).map_err(|_| "it cannot pass on what it took")?;
        let Evidence { bases, runs, .. } = builder.finish().for_full_node();
        if !gossip(bases.iter().filter_map(Base::enrolment).map(run_of_open).chain(runs)).holds(last) {
            return Err("a full node refuses what it passes on".into());
        }
    }
    Ok(light > 0)
}

proptest! {
    #![proptest_config(cases(3000))]

    #[test]
    fn a_light_wallet_and_a_full_node_take_the_same_runs(seed: u64) {
        compare(seed, admit).unwrap();
    }
}

#[test]
fn the_fuzzer_makes_both_runs_that_are_taken_and_runs_that_are_not() {
    let taken = (0..300).filter(|seed| compare(*seed, admit).unwrap()).count();
    assert!((100..200).contains(&taken), "{taken}");
}

/// A wallet that checks each proof itself, as it once did, and forgets one of the other rules.
fn admit_laxly(held: &mut PartialLattice, evidence: Evidence, is_forgotten: impl Fn(&Evidence) -> bool) {
    let run = &evidence.runs[0];
    let key_of = |account: &Address| signer(account).0.public();
    let is_signed = match (run.blocks(network()).last(), &run.proof) {
        (Some((id, _)), Some(Proof::Signed(it))) => key_of(&id.account).signed(Domain::Block, &id.hash, &it.signature),
        (Some((id, _)), Some(Proof::Aggregated(it))) => {
            it.heads.contains(&id) && it.holds(&Vec::from_iter(it.heads.iter().map(|head| key_of(&head.account))))
        }
        _ => false,
    };
    if is_signed && is_forgotten(&evidence) {
        held.insert(&evidence.trusted(network()));
    } else {
        admit(held, evidence);
    }
}

#[test]
fn the_fuzzer_catches_planted_differences() {
    let planted: [(&str, Admit); 4] = [
        ("an aggregate's signer need not be enrolled", |held, evidence| {
            admit_laxly(held, evidence, |it| it.bases.contains(&Base::Signer(Box::new(SIGNERS[ACCOUNTS].1.clone()))))
        }),
        ("anybody may mint", |held, evidence| admit_laxly(held, evidence, |it| it.runs[0].bodies.contains(&mint(1)))),
        ("a scalar need not be canonical", |held, mut evidence| {
            if let Some(Proof::Signed(signed)) = &mut evidence.runs[0].proof
                && signed.signature.0[63] >= GROUP_ORDER[31]
            {
                let mut borrow = 0;
                for (byte, order) in signed.signature.0[32..].iter_mut().zip(GROUP_ORDER) {
                    let difference = i16::from(*byte) - i16::from(order) - borrow;
                    (*byte, borrow) = (difference as u8, i16::from(difference < 0));
                }
            }
            admit(held, evidence)
        }),
        ("a plain signature needs its BLS part", |held, evidence| {
            if !matches!(evidence.runs[0].proof, Some(Proof::Signed(Signed { bls: None, .. }))) {
                admit(held, evidence)
            }
        }),
    ];
    for (bug, admit) in planted {
        assert!((0..3000).any(|seed| compare(seed, admit).is_err()), "not caught: {bug}");
    }
}
