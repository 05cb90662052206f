//! Attacks that need the ledger's checkpoints in an exact order. The rest are in `kestrel/tests/light_attacks.rs`.

use kestrel_lattice::town::Town;
use kestrel_lattice::{Address, Aggregate, BlockId, BlsSignature, Body, Keyring, MemoryStore, Proof, Run, Verdict};
use kestrel_light::{Item, LightWallet, Question, Record, Request, Want, WatchRequest};
use kestrel_proof::{
    Base, Builder, Evidence, FullProver, Judgement, MerkleProof, PartialLattice, Prover, Sources, State, StateRoot,
};
use kestrel_sync::Clock;
use kestrel_wallet::{Check, Payment, View};

const OWNER: usize = 1;
const PAYER: usize = 2;

fn tree(town: &Town) -> (State, StateRoot) {
    let (mut state, number) = (State::new(&town.lattice), town.lattice.last_checkpoint().0);
    let hash = state.update(&town.lattice, 1000).unwrap();
    (state, StateRoot::sign(&town.fixture.network, &town.fixture.ledger, number, hash, 0))
}

/// What a full node can show now. `choose` is given the number of the last root.
fn evidence(town: &Town, choose: impl FnOnce(&mut Builder<FullProver<MemoryStore>>, u64)) -> Evidence {
    let (state, root) = tree(town);
    let prover = FullProver::new(&town.lattice, Some((&state, root)));
    let mut builder = Builder::new(&prover, Evidence::MOST_BYTES);
    choose(&mut builder, root.number);
    builder.finish()
}

fn show(wallet: &mut LightWallet, liar: Address, evidence: Evidence) {
    wallet.admit(&Clock::default(), liar, evidence).unwrap();
}

/// Her receive was anchored before its send, and she has lost her disk. A liar gives her the leaf of that time with its
/// waiting receives hidden, then a later one that no longer has them, and then the payment's old proof.
#[test]
fn a_restored_wallet_does_not_claim_again_what_her_first_leaf_was_waiting_for() {
    let mut town = Town::new(&[100, 100]);
    let (me, paid) = (town.heads[OWNER].account, town.pay(PAYER, OWNER, 10));
    // A restored wallet gets back its last 64 blocks, and the receive is not among them.
    (0..70).for_each(|_| _ = town.send(OWNER, PAYER, 1));
    town.anchor_only([OWNER]);
    let mut first = evidence(&town, |builder, number| {
        builder.add_base((me, number), &[], 0).unwrap();
        builder.add_tail(&town.heads[OWNER], 64).unwrap();
    });
    let Base::Leaf(_, proof) = &mut first.bases[0] else { panic!("she has a leaf") };
    proof.leaf.waiting = MerkleProof::Hidden(proof.leaf.waiting.root());
    let old = evidence(&town, |builder, _| builder.add_payment(&me, &paid, Sources::Fewest).unwrap());
    town.anchor();
    let later = evidence(&town, |builder, number| builder.add_base((me, number), &[], 0).unwrap());
    let new = town.send(PAYER, OWNER, 20);
    let newest = evidence(&town, |builder, _| builder.add_payment(&me, &new, Sources::Fewest).unwrap());

    let (key, enrolment) = (town.keys[OWNER].clone(), town.fixture.enrolment(OWNER as u64));
    let mut wallet = LightWallet::open(&town.fixture.network, key, enrolment, Vec::new(), &[], [0; 32]);
    let liar = town.heads[PAYER].account;
    [first, later, old].into_iter().for_each(|evidence| show(&mut wallet, liar, evidence));
    let would_claim = |wallet: &LightWallet, send: &BlockId| {
        let view = wallet.view();
        let is_unclaimed = |it: Payment| it.judgement.verdict == Verdict::Applied && it.claimed_at.is_none();
        view.payment(send).is_some_and(is_unclaimed) && view.trace(send).check != Check::MaybeClaimed
    };
    assert!(!would_claim(&wallet, &paid));
    show(&mut wallet, liar, newest);
    assert!(would_claim(&wallet, &new));
}

/// A proof can take no bytes if the asker says that it holds the chain, so only the length of the lists bounds the work.
#[test]
fn a_question_that_asks_too_much_is_not_read() {
    let id = BlockId::FIRST;
    let is_read = |blocks, wants, payees| {
        let request = Request::Watch(WatchRequest {
            blocks: vec![id; blocks],
            wants: vec![Want { item: Item::Payment(id), known: Some(id) }; wants],
            payees: vec![id.account; payees],
            ..WatchRequest::default()
        });
        let question = Question { challenge: [0; 16], asker: id.account, request };
        postcard::from_bytes::<Question>(&postcard::to_stdvec(&question).unwrap()).is_ok()
    };
    assert!(is_read(64, 16, 16));
    assert!(!is_read(65, 16, 16) && !is_read(64, 17, 16) && !is_read(64, 16, 17));
}

/// Whether evidence has signed blocks of another account than the payer's.
fn has_proof_of_funds(evidence: &Evidence, send: &BlockId) -> bool {
    evidence.runs.iter().any(|run| run.account != send.account && run.proof.is_some())
}

fn supply(town: &Town, send: BlockId, cap: usize) -> Evidence {
    let (state, root) = tree(town);
    Want { item: Item::Payment(send), known: None }.evidence(&FullProver::new(&town.lattice, Some((&state, root))), cap)
}

/// Fetches the payer's chain page by page, and returns the most steps that a page took. Each must be the same as a walk
/// from the chain's end finds.
fn most_steps_for_a_page(town: &Town) -> u64 {
    let ((state, root), last) = (tree(town), town.heads[PAYER]);
    let (mut known, mut most) = (None, 0);
    while known != Some(last) {
        let prover = FullProver::new(&town.lattice, Some((&state, root)));
        let page = Want { item: Item::Chain(last), known }.evidence(&prover, 0);
        most = most.max(prover.steps());

        let mut builder = Builder::new(&prover, Evidence::MOST_BYTES);
        builder.skip(move |id| Some(*id) == known);
        known = Some(builder.add_chain_page(&last).unwrap());
        assert_eq!(page, builder.finish_message());
    }
    most
}

/// The payer signs so many pages of blocks. The first of them has a rival, for which the branch may lose.
fn long_branch(pages: u32, wins: bool, is_fork_anchored: bool) -> Town {
    let mut town = Town::new(&[100, 100]);
    let first = town.send(PAYER, OWNER, 1);
    town.fork(PAYER, &first, !wins);
    if is_fork_anchored {
        town.anchor();
    }
    town.heads[PAYER] = first;
    (0..pages * Run::PAGE).for_each(|_| _ = town.send(PAYER, OWNER, 1));
    town
}

#[test]
fn a_page_of_a_long_chain_takes_no_more_work_than_one_of_a_short_chain() {
    for (wins, is_fork_anchored) in [(false, true), (false, false), (true, true), (true, false)] {
        let [short, long] = [2, 8].map(|pages| most_steps_for_a_page(&long_branch(pages, wins, is_fork_anchored)));
        assert!(long <= short, "{long} steps for {short}, where it wins: {wins}, and is anchored: {is_fork_anchored}");
    }
}

#[test]
fn a_page_is_of_the_branch_that_was_asked_for_where_others_run_beside_it() {
    for wins in [false, true] {
        let mut town = long_branch(4, wins, false);
        let last = town.heads[PAYER];
        let branch = Vec::from_iter(town.lattice.lineage(town.at(&last)).map(|at| town.lattice.id(at)));
        town.fork(PAYER, &branch[branch.len() - 500], false);
        (0..2 * Run::PAGE).for_each(|_| _ = town.send(PAYER, OWNER, 2));
        most_steps_for_a_page(&town);
        town.heads[PAYER] = last;
        most_steps_for_a_page(&town);
    }
}

#[test]
fn a_dead_branch_that_starts_with_a_receive_brings_no_proof_of_funds() {
    let mut town = Town::new(&[100, 100]);
    let fork = town.heads[PAYER];
    town.send(PAYER, OWNER, 1);
    town.anchor();
    (0..50).for_each(|_| _ = town.send(0, OWNER, 1));
    let source = town.send(0, PAYER, 1);
    town.heads[PAYER] = fork;
    town.sign(PAYER, Body::Receive { source });
    let send = town.send(PAYER, OWNER, 1);

    let evidence = supply(&town, send, 2000);
    assert!(!has_proof_of_funds(&evidence, &send));
    let mut reader = PartialLattice::new(town.fixture.network.clone());
    reader.insert(&reader.verify(evidence).unwrap());
    assert_eq!(reader.judge_block(&send), Judgement::DEAD);
}

#[test]
fn leaves_with_long_lists_do_not_take_a_proof_over_its_cap() {
    let mut town = Town::new(&[100, 100]);
    for account in [0, PAYER] {
        for seq in 1000..1040 {
            town.send(OWNER, account, 1);
            town.sign(account, Body::Receive { source: BlockId { seq, ..town.heads[OWNER] } });
            town.sign(account, Body::Receive { source: town.fixture.network.open_id(town.heads[OWNER].account) });
        }
    }
    town.anchor();
    town.pay(0, PAYER, 500);
    let send = town.send(PAYER, OWNER, 550);

    let whole = supply(&town, send, Evidence::MOST_BYTES);
    assert!(has_proof_of_funds(&whole, &send));
    assert!(!has_proof_of_funds(&supply(&town, send, whole.bytes() - 1), &send));
}

/// Damage to the log has taken the record with the other signer's enrolment, and left the one with the run.
#[test]
fn a_block_under_an_aggregate_is_read_back_only_with_all_its_signers() {
    let mut town = Town::new(&[100, 100, 100]);
    let mut signed = [PAYER, 3].map(|payer| (town.send(payer, OWNER, 1), payer));
    let send = signed[0].0;
    signed.sort();
    let shares = signed.iter().map(|(head, payer)| town.keys[*payer].sign_block(head).bls.unwrap());
    let aggregate = Aggregate { sum: BlsSignature::sum(shares).unwrap(), heads: signed.map(|(head, _)| head).into() };
    let mut run = evidence(&town, |builder, _| _ = builder.add_tail(&send, send.seq)).runs.remove(0);
    run.proof = Some(Proof::Aggregated(aggregate));

    for (signers, is_held) in [(vec![PAYER, 3], true), (vec![PAYER], false)] {
        let bases = signers.into_iter().map(|it| Base::Open(town.fixture.enrolment(it as u64).into())).collect();
        let log = vec![Record::Evidence(Evidence { bases, ..Evidence::of_run(run.clone()) })];
        let (key, enrolment) = (town.keys[OWNER].clone(), town.fixture.enrolment(OWNER as u64));
        let wallet = LightWallet::open(&town.fixture.network, key, enrolment, log, &[], [0; 32]);
        assert_eq!(wallet.held().holds(&send), is_held);
    }
}
