//! What must hold of every wallet after every piece of evidence.

use std::collections::BTreeSet;

use kestrel_lattice::{Address, BlockId, Keyring, Verdict};
use kestrel_proof::{Builder, Judgement, PartialLattice, Prover, Sources};
use proptest::prelude::proptest;
use rand::prelude::*;

use super::cases;
use super::mesh::{Wallet, recent_send, run};
use super::world::*;

fn outcome(judged: Judgement) -> (Verdict, u64) {
    (judged.verdict, judged.moved)
}

fn report(world: &World, wallets: &[&PartialLattice]) -> String {
    wallets.iter().fold(format!("\n{}", world.describe()), |text, wallet| text + "---\n" + &describe(wallet))
}

fn check_verdicts(world: &World, wallet: &Wallet) {
    let (held, disturbed) = (&wallet.held, world.disturbed());
    let of_blocks = wallet.ids().into_iter().map(|id| (id, held.judge_block(&id)));
    let of_payments = world.sends().into_iter().map(|(payee, send)| (send, held.judge_payment(&payee, &send)));
    let of_first_claims = world.sends().into_iter().map(|(payee, send)| {
        let claims = world.blocks.iter().filter(|(id, it)| id.account == payee && it.source_id() == Some(send));
        (send, held.judge_first_claim(&payee, &send, claims.map(|(id, _)| id.seq).min().unwrap_or(u32::MAX)))
    });
    for (id, judged) in of_blocks.chain(of_payments).chain(of_first_claims) {
        let truth = world.truth(&id);
        let is_right = if judged.is_final {
            judged == truth
        } else {
            judged == Judgement::WAITING || disturbed.contains(&id) || outcome(judged) == outcome(truth)
        };
        assert!(is_right, "{} is not {judged:?}{}", name(&id), report(world, &[held]));
    }
    for account in held.addresses() {
        let at = world.full.account(&account).unwrap();
        let head = world.full.id(world.full.winners(at).last().unwrap());
        if held.head(&account) == Some(head) && !disturbed.contains(&head) {
            let cents = held.balance_after(&head).cents;
            assert!(
                cents <= world.full.balance(at),
                "{} leaves less than {cents}{}",
                name(&head),
                report(world, &[held])
            );
        }
    }
}

/// All that a wallet works out about one block.
fn opinion(held: &PartialLattice, id: &BlockId) -> impl PartialEq + std::fmt::Debug + use<> {
    let start = held.start_before(id).map(|start| start.id());
    let verdict = if held.holds(id) { Some(held.judge_block(id)) } else { None };
    (verdict, held.balance_after(id), held.has_lost(id), start, held.needs_no_sources(id), held.head(&id.account))
}

fn check_same(world: &World, one: &PartialLattice, other: &PartialLattice) {
    for (id, _) in &world.blocks {
        assert_eq!(opinion(one, id), opinion(other, id), "{}{}", name(id), report(world, &[one, other]));
    }
    for (payee, send) in world.sends() {
        let judged = [one, other].map(|held| held.judge_payment(&payee, &send));
        assert_eq!(judged[0], judged[1], "{}{}", name(&send), report(world, &[one, other]));
    }
}

/// A reader who has nothing but the proof of one payment.
fn reader_of(world: &World, prover: &impl Prover, payee: &Address, send: &BlockId) -> PartialLattice {
    let (mut builder, mut reader) = (Builder::new(prover, ANY_SIZE), Wallet::new());
    let added = builder.add_payment(payee, send, Sources::Fewest);
    assert!(added.is_ok(), "{} has no proof{}", name(send), report(world, &[]));
    let evidence = builder.finish();
    if evidence.fits_message() {
        let packed = evidence.pack(reader.held.network()).expect("an honest proof can be packed");
        assert_eq!(packed.unpack().as_ref(), Some(&evidence));
    }
    reader.show(&evidence);
    reader.held
}

pub fn check_proof(world: &World, held: &PartialLattice, payee: &Address, send: &BlockId) {
    let reader = reader_of(world, held, payee, send);
    let judged = [held, &reader].map(|held| held.judge_payment(payee, send));
    assert_eq!(judged[0], judged[1], "{}{}", name(send), report(world, &[held, &reader]));
}

/// Adds to `proved` the sends whose proofs a wallet keeps for these payments.
fn choose_sources(held: &PartialLattice, payments: &[(Address, BlockId)], proved: &mut BTreeSet<BlockId>) {
    for (payee, send) in payments {
        let no_bases = BTreeSet::new();
        let mut builder = Builder::new(held, usize::MAX).keeping_signatures();
        builder.skip_funds(proved, &no_bases);
        builder.add_payment(payee, send, Sources::Fewest).unwrap();
        let more = builder.proved().clone();
        drop(builder);
        proved.extend(more);
    }
}

pub fn check_compaction(world: &World, held: &PartialLattice, payments: &[(Address, BlockId)]) {
    let (mut proved, mut rebuilt) = (BTreeSet::new(), None::<Wallet>);
    choose_sources(held, payments, &mut proved);
    for _ in 0..2 {
        let from = rebuilt.as_ref().map_or(held, |wallet| &wallet.held);
        let mut builder = Builder::new(from, usize::MAX).keeping_signatures();
        for (payee, send) in payments {
            builder.add_payment(payee, send, Sources::Among(&proved)).unwrap();
        }
        proved = builder.proved().clone();
        let next = Wallet::rebuilt(builder.finish());
        for (payee, send) in payments {
            let judged = [from, &next.held].map(|held| held.judge_payment(payee, send));
            assert_eq!(judged[0], judged[1], "{}{}", name(send), report(world, &[from, &next.held]));
            check_proof(world, &next.held, payee, send);
        }
        rebuilt = Some(next);
    }
}

fn check_pledges(world: &World, wallet: &Wallet) {
    let (held, disturbed) = (&wallet.held, world.disturbed());
    let mut builder = Builder::new(held, usize::MAX).keeping_signatures();
    for (payee, send) in &wallet.pledged {
        builder.add_payment(payee, send, Sources::Among(&wallet.proved)).unwrap();
    }
    let rebuilt = Wallet::rebuilt(builder.finish()).held;
    for (payee, send) in wallet.pledged.iter().filter(|(_, send)| !disturbed.contains(send)) {
        let judged = [held, &rebuilt].map(|held| held.judge_payment(payee, send));
        assert_eq!(judged[0], judged[1], "{}{}", name(send), report(world, &[held, &rebuilt]));
    }
}

/// Hands a block to a full node, a page at a time. The wallet knows nothing of the node but the end of the last page.
pub fn hand_over(held: &PartialLattice, id: &BlockId, node: &mut Node) -> Result<usize, String> {
    let (mut known, mut pages) = (None, 0);
    while known != Some(*id) {
        let mut builder = Builder::new(held, kestrel_proof::Evidence::MOST_BYTES * 3 / 4);
        builder.skip(move |id| Some(*id) == known);
        let end = builder.add_chain_page(id).map_err(|_| format!("page {pages} cannot be made"))?;
        assert!(known.is_none_or(|known| known.seq < end.seq), "each page gets further");
        let page = transmit(&builder.finish_message().for_full_node());
        page.verify(node, |_| false).map_err(|why| why.to_string())?.insert_into(node, |_, _| true);
        node.update();
        if node.find(&end).is_none() {
            return Err(format!("page {pages} was not taken"));
        }
        (known, pages) = (Some(end), pages + 1);
    }
    Ok(pages)
}

fn check_handover(world: &World, wallet: &Wallet) {
    let anchored = world.anchored_node();
    let opens = wallet.held.addresses().map(|account| network().open_id(account));
    for id in opens.chain(wallet.ids()).filter(|id| anchored.find(id).is_none()) {
        let mut node = Node::new(network().clone(), anchored.store().clone());
        if let Err(why) = hand_over(&wallet.held, &id, &mut node) {
            panic!("{}: {why}{}", name(&id), report(world, &[&wallet.held]));
        }
        assert!(node.refs(0..node.len()).all(|at| node.is_provable(at)));
    }
}

proptest! {
    #![proptest_config(cases(150))]

    #[test]
    fn a_verdict_is_wrong_only_as_promise_6_allows_and_a_final_one_never(seed: u64) {
        run(seed, |world, wallet, evidence, _| {
            wallet.show(evidence);
            check_verdicts(world, wallet);
        });
    }

    #[test]
    fn more_evidence_takes_a_verdict_back_only_as_promise_6_allows(seed: u64) {
        run(seed, |world, wallet, evidence, _| {
            let (sends, disturbed) = (world.sends(), world.disturbed());
            let before: Vec<_> = sends.iter().map(|(payee, send)| wallet.held.judge_payment(payee, send)).collect();
            wallet.show(evidence);
            for ((payee, send), before) in sends.iter().zip(before) {
                let after = wallet.held.judge_payment(payee, send);
                let may_change = before == Judgement::WAITING || disturbed.contains(send);
                let is_kept = if before.is_final { after == before } else { may_change || outcome(after) == outcome(before) };
                assert!(is_kept, "{} was {before:?}{}", name(send), report(world, &[&wallet.held]));
            }
        });
    }

    #[test]
    fn cached_verdicts_are_those_of_a_wallet_that_judges_afresh(seed: u64) {
        run(seed, |world, wallet, evidence, _| {
            let held = world.sends().into_iter().filter(|(_, send)| wallet.held.holds(send));
            let before: Vec<_> = held.map(|(payee, send)| (payee, send, wallet.held.judge_payment(&payee, &send))).collect();
            let changes = wallet.show(evidence);
            for (payee, send, before) in before {
                assert!(changes.blocks.contains(&send) || wallet.held.judge_payment(&payee, &send) == before);
            }
            let mut fresh = empty_wallet();
            wallet.log.iter().for_each(|evidence| _ = fresh.insert(evidence));
            check_same(world, &wallet.held, &fresh);
        });
    }

    #[test]
    fn the_order_in_which_evidence_came_does_not_matter(seed: u64) {
        run(seed, |world, wallet, evidence, rng| {
            wallet.show(evidence);
            if rng.random_bool(0.2) {
                let [one, other] = [(); 2].map(|()| {
                    let (mut held, mut log) = (empty_wallet(), wallet.log.clone());
                    log.shuffle(rng);
                    // What was not rooted when it came is offered again.
                    while log.iter().filter(|evidence| !held.insert(evidence).accounts.is_empty()).count() > 0 {}
                    held
                });
                check_same(world, &one, &other);
            }
        });
    }

    #[test]
    fn a_full_nodes_proof_gives_an_empty_reader_its_verdict(seed: u64) {
        let mut world = World::new(seed);
        let mut rng = StdRng::seed_from_u64(seed);
        for _ in 0..60 {
            world.step();
            if let Some((payee, send)) = recent_send(&world, &mut rng) {
                let reader = reader_of(&world, &world.prover(), &payee, &send);
                let (read, truth) = (reader.judge_payment(&payee, &send), world.truth(&send));
                let knows_less = read == Judgement::WAITING && !truth.is_final && world.under_lien().contains(&send);
                assert!(read == truth || knows_less, "{} is not {read:?}{}", name(&send), report(&world, &[&reader]));
            }
        }
    }

    #[test]
    fn a_wallets_proof_gives_an_empty_reader_its_verdict(seed: u64) {
        check_wallets_proofs(seed);
    }

    #[test]
    fn compaction_keeps_the_verdicts_of_the_payments_that_it_keeps(seed: u64) {
        run(seed, |world, wallet, evidence, rng| {
            wallet.show(evidence);
            if rng.random_bool(0.15) {
                let payments: Vec<_> = decided(world, &wallet.held).choose_multiple(rng, 3).copied().collect();
                check_compaction(world, &wallet.held, &payments);
            }
        });
    }

    #[test]
    fn the_sources_that_were_chosen_still_prove_a_payment_after_more_evidence(seed: u64) {
        run(seed, |world, wallet, evidence, rng| {
            wallet.show(evidence);
            if rng.random_bool(0.3) {
                check_pledges(world, wallet);
                let payments = Vec::from_iter(decided(world, &wallet.held).choose(rng).copied());
                choose_sources(&wallet.held, &payments, &mut wallet.proved);
                wallet.pledged.extend(payments);
            }
        });
    }

    #[test]
    fn every_held_block_can_be_handed_to_a_full_node(seed: u64) {
        run(seed, |world, wallet, evidence, rng| {
            wallet.show(evidence);
            if rng.random_bool(0.1) {
                check_handover(world, wallet);
            }
        });
    }
}

#[test]
fn a_receive_on_the_branch_of_a_settled_send_does_not_repeat_one_on_its_rivals() {
    check_wallets_proofs(3796832796094677681);
}

fn check_wallets_proofs(seed: u64) {
    run(seed, |world, wallet, evidence, rng| {
        wallet.show(evidence);
        for (payee, send) in decided(world, &wallet.held).choose_multiple(rng, 2) {
            check_proof(world, &wallet.held, payee, send);
        }
    });
}

/// The payments that a wallet has a verdict on.
pub fn decided(world: &World, held: &PartialLattice) -> Vec<(Address, BlockId)> {
    world.sends().into_iter().filter(|(payee, send)| held.judge_payment(payee, send) != Judgement::WAITING).collect()
}
