//! Attacks that need the ledger's checkpoints in an exact order. The rest are in `kestrel/tests/light_attacks.rs`.
#![allow(clippy::unwrap_used)]

use std::time::Duration;

use kestrel_lattice::town::Town;
use kestrel_lattice::{BlockId, MemoryStore, Verdict};
use kestrel_light::{LightWallet, Message, Purpose, Update};
use kestrel_proof::{Base, Builder, Evidence, FullProver, MerkleProof, State, StateRoot};
use kestrel_sync::{Clock, Peer};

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
    let mut builder = Builder::new(&prover);
    choose(&mut builder, root.number);
    builder.finish()
}

fn show(wallet: &mut LightWallet, evidence: Evidence) {
    let update = Update { purpose: Purpose::Owners, evidence, positions: Vec::new() };
    wallet.receive(&Clock::at(Duration::ZERO), Peer(0), Message::Update(update.into()), 0).unwrap();
    wallet.review();
}

/// Her receive was anchored before its send, and she has lost her disk. A liar gives her the leaf of that time with its
/// waiting receives hidden, then a later one that no longer has them, and then the payment's old proof.
#[test]
fn a_restored_wallet_does_not_claim_again_what_her_first_leaf_was_waiting_for() {
    let mut town = Town::new(&[100, 100]);
    let (me, paid) = (town.heads[OWNER].account, town.pay(PAYER, OWNER, 10));
    town.anchor_only([OWNER]);
    let mut first = evidence(&town, |builder, number| builder.add_base((me, number), &[], 0));
    let Base::Leaf(_, proof) = &mut first.bases[0] else { panic!("she has a leaf") };
    proof.leaf.waiting = MerkleProof::Hidden(proof.leaf.waiting.root());
    let old = evidence(&town, |builder, _| builder.add_payment(&paid, 1 << 20).unwrap());
    town.anchor();
    let later = evidence(&town, |builder, number| builder.add_base((me, number), &[], 0));
    let new = town.send(PAYER, OWNER, 20);
    let newest = evidence(&town, |builder, _| builder.add_payment(&new, 1 << 20).unwrap());

    let (key, enrolment) = (town.keys[OWNER].clone(), town.fixture.enrolment(OWNER as u64));
    let mut wallet = LightWallet::open(&town.fixture.network, key, enrolment, Vec::new(), &[], [0; 32]);
    wallet.link_up(Peer(0), town.heads[PAYER].account);
    [first, later, old].into_iter().for_each(|evidence| show(&mut wallet, evidence));
    let would_claim = |wallet: &LightWallet, send: &BlockId| {
        let entry = wallet.owner().entry(send).unwrap();
        entry.judgement.verdict == Verdict::Applied
            && entry.claim.is_none()
            && wallet.owner().is_fresh(wallet.held(), send)
    };
    assert!(!would_claim(&wallet, &paid));
    show(&mut wallet, newest);
    assert!(would_claim(&wallet, &new));
}

/// The asker says that he holds a long chain, so its proofs take no bytes. A node once read it again for each send.
#[test]
fn a_page_of_proofs_ends_even_if_it_takes_no_bytes() {
    let mut town = Town::new(&[100, 1 << 20]);
    let sends: Vec<BlockId> = (0..3000).map(|_| town.send(PAYER, OWNER, 1)).collect();
    let (state, root) = tree(&town);
    let prover = FullProver::new(&town.lattice, Some((&state, root)));
    let mut builder = Builder::new(&prover);
    builder.skip_chain(town.heads[PAYER]);
    builder.add_page(&sends[3000 - 32..], 24 << 10, 1 << 20);
    assert!(builder.finish_page().1.has_more());
}
