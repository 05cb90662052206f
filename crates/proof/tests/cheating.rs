//! A wallet that knows of a fork or a second receive hands on proofs that give a stranger its own verdicts.

use kestrel_lattice::fixture::mint;
use kestrel_lattice::town::Town;
use kestrel_lattice::{Amount, BlockId, Body, Run, Verdict};
use kestrel_proof::{
    Base, Builder, Evidence, Flag, Flags, FullProver, MerkleProof, PartialLattice, Standings, State, StateRoot, prove,
};

const AGENCY: usize = 0;
const CHEAT: usize = 1;
const PAYEE: usize = 2;
const OTHER: usize = 3;

/// An account's leaf at the last checkpoint. Its lists speak of `sends`.
fn leaf(town: &Town, account: usize, sends: &[BlockId]) -> Evidence {
    let (mut state, number) = (State::new(&town.lattice), town.lattice.last_checkpoint().0);
    let hash = state.update(&town.lattice, usize::MAX).unwrap();
    let root = StateRoot::sign(&town.fixture.network, &town.fixture.ledger, number, hash, 0);
    let prover = FullProver::new(&town.lattice, Some((&state, root)));
    let mut builder = Builder::new(&prover, usize::MAX);
    builder.add_base((town.heads[account].account, number), sends, 0).unwrap();
    builder.finish()
}

/// The same leaf, which shows nothing of its rejected blocks.
fn hide_rejected(mut evidence: Evidence) -> Evidence {
    let Base::Leaf(_, proof) = &mut evidence.bases[0] else { unreachable!() };
    proof.leaf.rejected = MerkleProof::Hidden(proof.leaf.rejected.root());
    evidence
}

/// The blocks from sequence number `first` to `last`, with their account's `open`.
fn chain(town: &Town, first: u32, last: &BlockId) -> Evidence {
    let enrolment = town.lattice.enrolment(town.lattice.account(&last.account).unwrap()).unwrap();
    let run = Run::ending_at(&town.lattice, town.at(last), first);
    Evidence { bases: vec![Base::Open(Box::new(enrolment))], ..Evidence::of_run(run) }
}

fn wallet(town: &Town, shown: impl IntoIterator<Item = Evidence>) -> PartialLattice {
    let mut wallet = PartialLattice::new(town.fixture.network.clone());
    for evidence in shown {
        wallet.insert(&wallet.verify(evidence).unwrap());
    }
    wallet
}

#[track_caller]
fn assert_proves(town: &Town, held: &PartialLattice, send: &BlockId, verdict: Verdict) {
    let stranger = wallet(town, [prove(held, send, usize::MAX).unwrap()]);
    let [ours, theirs] = [held, &stranger].map(|held| held.judge_block(send));
    assert_eq!(ours.verdict, verdict);
    assert_eq!(ours, theirs);
}

#[test]
fn a_proof_shows_the_first_receive_that_a_later_one_repeats() {
    let mut town = Town::new(&[0, 0]);
    let source = town.pay(AGENCY, CHEAT, 100);
    town.anchor();
    let base = leaf(&town, CHEAT, &[]);
    // The payer's leaf is the newer, so the base says nothing of the source by not listing it.
    town.send(AGENCY, PAYEE, 1);
    town.anchor();
    let payer = leaf(&town, AGENCY, &[]);
    town.sign(CHEAT, Body::Receive { source });
    let send = town.send(CHEAT, PAYEE, 150);
    let held = wallet(&town, [base, payer, chain(&town, 1, &town.heads[AGENCY]), chain(&town, 1, &send)]);
    assert_proves(&town, &held, &send, Verdict::Unfunded);
}

#[test]
fn a_proof_shows_a_leaf_from_before_the_earliest_repeated_receive() {
    let mut town = Town::new(&[0, 0]);
    let source = town.pay(AGENCY, CHEAT, 100);
    (0..64).for_each(|_| _ = town.send(AGENCY, CHEAT, 1));
    town.anchor();
    let (payer, older) = (leaf(&town, AGENCY, &[]), leaf(&town, CHEAT, &[source]));
    let second = town.sign(CHEAT, Body::Receive { source });
    let send = town.send(CHEAT, PAYEE, 150);
    town.anchor();
    let newer = hide_rejected(leaf(&town, CHEAT, &[source]));
    let third = town.sign(CHEAT, Body::Receive { source });
    let held = wallet(&town, [payer, older, newer, chain(&town, 1, &source), chain(&town, second.seq, &third)]);
    assert_proves(&town, &held, &send, Verdict::Unfunded);
}

#[test]
fn a_send_that_a_payees_leaf_has_settled_decides_the_forks_before_it() {
    let mut town = Town::new(&[100, 0, 0]);
    let (funds, first) = (town.heads[AGENCY], town.send(CHEAT, OTHER, 10));
    let settled = town.send(CHEAT, PAYEE, 10);
    town.anchor();
    let later = town.send(CHEAT, OTHER, 10);
    let rival = town.fork(CHEAT, &first, true);
    let after_rival = town.send(CHEAT, OTHER, 99);
    let chains = [funds, later, after_rival].map(|last| chain(&town, 1, &last));
    let mut held = wallet(&town, chains);
    assert_proves(&town, &held, &after_rival, Verdict::Applied);

    held.insert(&held.verify(leaf(&town, PAYEE, &[settled])).unwrap());
    assert_eq!(held.head(&later.account), Some(later));
    for (send, verdict) in [(first, Verdict::Applied), (later, Verdict::Applied), (rival, Verdict::Lost)] {
        assert_proves(&town, &held, &send, verdict);
    }
    assert_proves(&town, &held, &after_rival, Verdict::Lost);
}

#[test]
fn a_fork_before_a_settled_send_does_not_hide_a_second_receive_after_it() {
    let mut town = Town::new(&[0, 0]);
    let source = town.pay(AGENCY, CHEAT, 100);
    let (first, settled) = (town.heads[CHEAT], town.send(CHEAT, PAYEE, 100));
    town.anchor();
    town.sign(CHEAT, Body::Receive { source });
    let send = town.send(CHEAT, PAYEE, 100);
    let rival = town.fork(CHEAT, &first, true);
    let chains = [source, send, rival].map(|last| chain(&town, 1, &last));
    let held = wallet(&town, chains.into_iter().chain([leaf(&town, PAYEE, &[settled])]));
    assert_proves(&town, &held, &send, Verdict::Unfunded);
}

#[test]
fn a_second_receive_settles_a_send_if_the_leaves_hide_the_first() {
    let mut town = Town::new(&[0, 100]);
    let (funds, send) = (town.heads[AGENCY], town.pay(PAYEE, CHEAT, 150));
    (0..40).for_each(|_| _ = town.sign(CHEAT, Body::Receive { source: send }));
    town.anchor();
    let mut shown = leaf(&town, CHEAT, &[]);
    let Base::Leaf(_, proof) = &mut shown.bases[0] else { unreachable!() };
    proof.leaf.rejected = proof.leaf.rejected.showing(vec![kestrel_proof::Leaf::key_of_place(4)]);
    let chains = [funds, send, town.heads[CHEAT]].map(|last| chain(&town, 1, &last));
    let held = wallet(&town, chains.into_iter().chain([shown]));
    assert!(held.judge_block(&send).is_final);
    assert_proves(&town, &held, &send, Verdict::Unfunded);
}

/// A branch that a leaf has overtaken, with the blocks between unknown, spends money from after that leaf. Each has a
/// receive of one send.
#[test]
fn receives_of_one_send_on_both_sides_of_a_leaf_do_not_wait_for_each_other() {
    let mut town = Town::new(&[100, 0]);
    let (fork, source) = (town.heads[CHEAT], town.send(AGENCY, CHEAT, 5));
    (0..5).for_each(|_| _ = town.send(CHEAT, PAYEE, 1));
    town.anchor();
    let claim = town.sign(CHEAT, Body::Receive { source });
    let lent = town.send(CHEAT, CHEAT, 1);
    town.heads[CHEAT] = fork;
    let rival = town.sign(CHEAT, Body::Receive { source: lent });
    town.sign(CHEAT, Body::Receive { source });
    let tip = town.send(CHEAT, PAYEE, 1);
    let held = wallet(&town, [leaf(&town, CHEAT, &[]), chain(&town, claim.seq, &lent), chain(&town, 1, &tip)]);
    assert!(!held.has_lost(&rival) && !held.has_lost(&lent));
    assert_eq!(Builder::new(&held, usize::MAX).add_chain(&tip), Ok(()));
}

#[test]
fn a_rejected_mint_does_not_stand_in_for_a_source() {
    let mut town = Town::new(&[100, 0]);
    let (source, rejected) = (town.send(CHEAT, AGENCY, 100), town.sign(AGENCY, mint(Amount::MOST)));
    let balance = wallet(&town, [chain(&town, 1, &rejected)]).balance_after(&rejected).cents;
    town.sign(AGENCY, Body::Receive { source });
    let send = town.send(AGENCY, PAYEE, balance + 1);
    let held = wallet(&town, [send, source].map(|last| chain(&town, 1, &last)));
    assert_eq!(held.judge_block(&rejected).verdict, Verdict::Unfunded);
    assert_proves(&town, &held, &send, Verdict::Applied);

    let from_full_node = prove(&FullProver::new(&town.lattice, None), &send, usize::MAX).unwrap();
    assert_eq!(wallet(&town, [from_full_node]).judge_block(&send).verdict, Verdict::Applied);
}

/// An account that is only short is flagged later. Overdrafts of over 2^64 cents in all must not hide a double spend from that.
#[test]
fn huge_overdrafts_neither_clear_an_account_nor_hide_its_double_spend() {
    let sums_to_2_to_the_64 = [Amount::MOST, Amount::MOST, 2];
    for (overdrafts, has_forked, is_only_short) in [
        ([9, 9, 9], false, true),
        ([9, 9, 9], true, false),
        (sums_to_2_to_the_64, true, false),
        ([Amount::MOST; 3], true, false),
    ] {
        let mut town = Town::new(&[1, 0, 0]);
        let first = town.pay(CHEAT, PAYEE, 1);
        if has_forked {
            town.fork(CHEAT, &first, true);
        }
        overdrafts.into_iter().for_each(|cents| _ = town.send(CHEAT, OTHER, cents));
        town.anchor();
        let (standings, cheat) = (Standings::default(), town.account(CHEAT));
        let flags = Flags::new(&town.lattice, &standings);
        assert_eq!(
            (flags.of(cheat), flags.is_only_short(cheat)),
            (Some(Flag::Arrears), is_only_short),
            "{overdrafts:?}"
        );
    }
}
