//! Order tags, due dates and purposes in evidence and leaves.

use kestrel_lattice::town::Town;
use kestrel_lattice::{Purpose, Run, Verdict};
use kestrel_proof::{Builder, Evidence, FullProver, PackedEvidence, PartialLattice, State, StateRoot};

#[test]
fn packed_evidence_keeps_every_optional_field() {
    let mut town = Town::new(&[50]);
    for id in town.send_with_optional_fields(1) {
        let evidence = Evidence::of_run(Run::with_proof(town.lattice.block(town.at(&id)), None));
        let bytes = postcard::to_stdvec(&evidence.pack(&town.fixture.network).unwrap()).unwrap();
        assert_eq!(postcard::from_bytes::<PackedEvidence>(&bytes).unwrap().unpack(), Some(evidence));
    }
}

#[test]
fn a_leaf_keeps_a_due_date_and_the_send_is_final_all_the_same() {
    let mut town = Town::new(&[50]);
    let mut sends = town.send_with_optional_fields(1);
    sends.retain(|send| !town.lattice.block(town.at(send)).body.is_declaration());
    town.anchor();
    let (payee, number) = (town.heads[0].account, town.lattice.last_checkpoint().0);
    let mut state = State::at(&town.lattice, number);
    let hash = state.work(&town.lattice, usize::MAX).unwrap();
    let root = StateRoot::sign(&town.fixture.network, &town.fixture.ledger, number, hash, 0);
    let prover = FullProver::new(&town.lattice, Some((&state, root)));
    let mut builder = Builder::new(&prover, usize::MAX);
    builder.add_base((payee, number), &sends, 16).unwrap();

    let evidence = postcard::from_bytes(&postcard::to_stdvec(&builder.finish()).unwrap()).unwrap();
    let mut wallet = PartialLattice::new(town.fixture.network.clone());
    wallet.insert(&wallet.verify(evidence).unwrap());
    let leaf = &wallet.leaves(&payee).next().unwrap().leaf;
    for send in &sends {
        let listed = leaf.unclaimed.items().find(|item| item.send == *send).unwrap();
        assert_eq!(listed.due, town.lattice.due(town.at(send)));
        let is_refund = matches!(town.lattice.purpose(town.at(send)), Some(Purpose::Refunds(_)));
        assert_eq!(listed.purpose, town.lattice.purpose(town.at(send)).filter(|_| is_refund && listed.due.is_none()));
        let judgement = wallet.judge_payment(&payee, send);
        assert_eq!((judgement.verdict, judgement.moved, judgement.is_final), (Verdict::Applied, 1, true));
    }
    assert_eq!(leaf.unclaimed.items().filter(|item| item.due.is_some()).count(), 3);
}
