//! The lien against the plain rule, in histories where most sources are late and many sends are forced.
//!
//! The general fork graphs of `main` seldom give one account more than one or two short sends.

use super::*;

/// Three accounts pay one another. The ledger hears one account's blocks at a time, so sources lag behind receives.
fn history(fixture: &Fixture, rng: &mut StdRng, choices: &[Forcing]) -> Vec<Item> {
    let id = |block: &Block| fixture.network.id(block);
    let mut blocks: Vec<Block> = (0..3).map(|n| fixture.open(n)).collect();
    let mut heads: Vec<BlockId> = blocks.iter().map(id).collect();
    let (mut ledger, mut checkpoints) = (empty(fixture), Vec::new());
    let hearing: [f64; 3] = [rng.random_range(0.0..0.1), 0.5, rng.random_range(0.0..0.5)];
    let mut add = |heads: &mut Vec<BlockId>, account: usize, body| {
        blocks.push(Block::after(&heads[account], body));
        heads[account] = id(blocks.last().unwrap());
        blocks.clone()
    };
    add(&mut heads, 0, mint(1000));
    for _ in 0..40 {
        let (payer, payee) = (rng.random_range(0..3), rng.random_range(1..3));
        let body = send(heads[payee].account, rng.random_range(1..30));
        if rng.random_bool(0.05) {
            add(&mut heads.clone(), payer, send(heads[0].account, 1));
        }
        add(&mut heads, payer, body);
        let source = heads[payer];
        let signed = add(&mut heads, payee, Body::Receive { source });
        for (head, chance) in heads.iter().zip(hearing) {
            if rng.random_bool(chance) {
                for block in signed.iter().filter(|block| block.account == head.account) {
                    ledger.insert(&id(block), block, None);
                }
                ledger.update();
                checkpoints.push(match rng.random_bool(0.8) {
                    true => anchor_by_policy(fixture, &mut ledger, rng, choices),
                    false => anchor_anything(fixture, &mut ledger, rng),
                });
            }
        }
    }
    blocks.into_iter().map(Item::Block).chain(checkpoints.into_iter().map(Item::Checkpoint)).collect()
}

#[test]
fn forfeits_are_the_plain_rule_s_in_any_order() {
    check_forfeits(IN_GRACE);
}

#[test]
fn forfeits_are_the_plain_rule_s_if_sends_are_forced_at_once() {
    check_forfeits(PAST_GRACE);
}

fn check_forfeits(choices: &[Forcing]) {
    let mut most_forfeits = 0;
    for seed in 0..300 {
        let (fixture, mut rng) = (Fixture::new(seed), StdRng::seed_from_u64(seed));
        let mut items = history(&fixture, &mut rng, choices);
        items.shuffle(&mut rng);
        if rng.random_bool(0.7) {
            // The agency's blocks come last, after the checkpoints that forced sends for want of them.
            let agency = fixture.open(0).account;
            items.sort_by_key(|item| matches!(item, Item::Block(block) if block.account == agency && block.seq > 3));
        }
        let mut lattice = empty(&fixture);
        for batch in items.chunks(rng.random_range(1..8)) {
            batch.iter().for_each(|item| insert(&mut lattice, item));
            lattice.update();
            let (said, due) = plain::said_and_due(&lattice);
            assert_eq!(said, due, "seed {seed}");
            let listed: BTreeMap<_, _> = lattice.forfeits().map(|(at, cents)| (lattice.id(at), cents)).collect();
            assert_eq!(listed, due.forfeited, "seed {seed}");
            most_forfeits = most_forfeits.max(listed.len());
        }
        check_postings(&lattice);

        let mut snapshot = lattice.begin_snapshot();
        snapshot.extend(lattice.continue_snapshot(usize::MAX).unwrap().0);
        lattice.store_mut().snapshot = Some(snapshot);
        let restarted = Lattice::new(fixture.network.clone(), lattice.store().clone());
        assert_eq!(plain::said_and_due(&restarted).0, plain::said_and_due(&lattice).0, "seed {seed}");
        check_postings(&restarted);
    }
    assert!(most_forfeits > 16, "the histories reach only {most_forfeits} forfeits");
}
