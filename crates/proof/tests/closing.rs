//! A closed account in leaves and proofs.

use kestrel_lattice::fixture::send;
use kestrel_lattice::town::Town;
use kestrel_lattice::{Block, BlockId, Body, Keyring, Proof, Run, Verdict};
use kestrel_proof::{Builder, Evidence, FullProver, PartialLattice, State, StateRoot};

const OWNER: usize = 1;
const HEIR: usize = 2;
const STALL: usize = 3;

/// A light wallet with the owner's and the heir's leaves at a checkpoint, as they are after crossing a link.
fn wallet_at(town: &Town, number: u64) -> PartialLattice {
    let mut state = State::at(&town.lattice, number);
    let hash = state.work(&town.lattice, usize::MAX).unwrap();
    let root = StateRoot::sign(&town.fixture.network, &town.fixture.ledger, number, hash, 0);
    let prover = FullProver::new(&town.lattice, Some((&state, root)));
    let mut builder = Builder::new(&prover, usize::MAX);
    for who in [OWNER, HEIR] {
        builder.add_base((town.heads[who].account, number), &[], 8).unwrap();
    }
    let evidence = postcard::from_bytes(&postcard::to_stdvec(&builder.finish()).unwrap()).unwrap();
    let mut wallet = PartialLattice::new(town.fixture.network.clone());
    wallet.insert(&wallet.verify(evidence).unwrap());
    wallet
}

/// Whether a light wallet and a full node take these blocks under the owner's signature.
fn takes(town: &mut Town, wallet: &mut PartialLattice, prev: BlockId, bodies: Vec<Body>) -> [bool; 2] {
    let mut run = Run { bodies, ..Run::with_proof(Block::after(&prev, send(prev.account, 1)), None) };
    let last = run.last_id(&town.fixture.network).unwrap();
    run.proof = Some(Proof::Signed(town.keys[OWNER].sign_block(&last)));
    let verified = wallet.verify(Evidence::of_run(run)).unwrap();
    wallet.insert(&verified);
    verified.insert_into(&mut town.lattice, |_, _| true);
    [wallet.holds(&last), town.lattice.holds(&last)]
}

#[test]
fn a_leaf_says_closed_from_the_checkpoint_that_anchors_the_close() {
    let mut town = Town::new(&[50, 0]);
    let forwarded = town.close(OWNER, HEIR);
    let (before, after) = (wallet_at(&town, 1), wallet_at(&town, 2));
    assert!(!before.is_closed(&forwarded.account) && after.is_closed(&forwarded.account));
    assert!(!after.is_closed(&town.heads[HEIR].account));
    let inherited = after.judge_payment(&town.heads[HEIR].account, &forwarded);
    assert_eq!((inherited.verdict, inherited.moved, inherited.is_final), (Verdict::Applied, 50, true));
}

#[test]
fn no_proof_rests_on_a_signature_of_a_close_or_of_a_block_after_one() {
    let mut town = Town::new(&[50, 0, 0]);
    let (head, payment) = (town.heads[OWNER], send(town.heads[STALL].account, 5));
    let close = town.fixture.close(head.account, town.heads[HEIR].account);
    let mut wallet = wallet_at(&town, 1);
    assert_eq!(takes(&mut town, &mut wallet, head, vec![close, payment.clone()]), [false; 2]);
    assert_eq!(takes(&mut town, &mut wallet, head, vec![payment.clone()]), [true; 2]);

    let forwarded = town.close(OWNER, HEIR);
    let mut wallet = wallet_at(&town, 2);
    assert_eq!(takes(&mut town, &mut wallet, forwarded, vec![payment]), [false; 2]);
}
