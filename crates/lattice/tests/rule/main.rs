//! The incremental rule against the plain one, on fork graphs with no structure, in any order, with gaps and repeats.

#![allow(clippy::unwrap_used)]

use kestrel_lattice::fixture::{Fixture, mint, send};
use kestrel_lattice::{Amount, Block, BlockId, Body, Checkpoint, Hash, Lattice, MemoryStore, Verdict, plain};
use proptest::prelude::{ProptestConfig, prop_assert, prop_assert_eq, proptest};
use rand::prelude::*;

enum Item {
    Block(Block),
    Checkpoint(Checkpoint),
}

fn empty(fixture: &Fixture) -> Lattice<MemoryStore> {
    Lattice::new(fixture.network.clone(), MemoryStore::default())
}

fn insert(lattice: &mut Lattice<MemoryStore>, item: &Item) {
    match item {
        Item::Block(block) => _ = lattice.insert(&lattice.network().id(block), block, None),
        Item::Checkpoint(checkpoint) => _ = lattice.insert_checkpoint(checkpoint),
    }
}

/// Blocks that fork anywhere and claim anything, and the checkpoints of a ledger that hears some of them, late.
fn tangle(fixture: &Fixture, rng: &mut StdRng, settling: &[f64]) -> Vec<Item> {
    let accounts = rng.random_range(1..5);
    let (forking, huge) = (rng.random_range(0.0..0.5), rng.random_bool(0.2));
    let mut blocks: Vec<Block> = (0..accounts).map(|n| fixture.open(n)).collect();
    let addresses: Vec<_> = blocks.iter().map(|open| open.account).collect();
    let (mut ledger, mut checkpoints) = (empty(fixture), Vec::new());
    let id = |block: &Block| fixture.network.id(block);

    // Without money to begin with, most sends are unfunded, and few receives have anything to lose.
    if rng.random_bool(0.7) {
        let mut agency = Block::after(&id(&blocks[0]), mint(1000 * accounts));
        for payee in 1..accounts as usize {
            let grant = Block::after(&id(&agency), send(addresses[payee], 60));
            blocks.extend([agency, Block::after(&id(&blocks[payee]), Body::Receive { source: id(&grant) })]);
            agency = grant;
        }
        blocks.push(agency);
    }
    let settling = *settling.choose(rng).unwrap();

    for _ in 0..rng.random_range(5..70) {
        let account = *addresses.choose(rng).unwrap();
        let own: Vec<&Block> = blocks.iter().filter(|block| block.account == account).collect();
        let prev = id(if rng.random_bool(forking) { own.choose(rng) } else { own.last() }.unwrap());
        let cents = if huge { Amount::MOST / rng.random_range(1..4) } else { rng.random_range(1..20) };
        let paid = blocks.iter().filter(|block| matches!(block.body, Body::Send { to, .. } if to == account));
        let mut unclaimed = paid.clone().filter(|paid| own.iter().all(|block| block.source_id() != Some(id(paid))));
        let paid = if rng.random_bool(0.7) { unclaimed.next() } else { paid.choose(rng) };
        let body = match (rng.random_range(0..20), paid) {
            (0..3, _) if account == addresses[0] => mint(cents),
            (8, _) => Body::Receive { source: id(blocks.choose(rng).unwrap()) },
            (9, _) => Body::Receive { source: BlockId { hash: Hash(rng.random()), ..id(blocks.choose(rng).unwrap()) } },
            (10.., Some(paid)) => Body::Receive { source: id(paid) },
            _ => send(*addresses.choose(rng).unwrap(), cents),
        };
        blocks.push(Block::after(&prev, body));

        if rng.random_bool(settling) {
            for block in blocks.iter().filter(|_| rng.random_bool(0.7)) {
                ledger.insert(&id(block), block, None);
            }
            ledger.update();
            let most = if rng.random() { rng.random_range(1..30) } else { 1 };
            let proposal = ledger.propose(most);
            assert!(proposal.blocks.len() <= 3 * most);
            let verdicts: Vec<_> = proposal.blocks.iter().map(|at| ledger.status(*at).verdict).collect();
            let (number, prev) = ledger.last_checkpoint();
            checkpoints.push(Checkpoint::sign(&fixture.network, &fixture.ledger, number + 1, prev, proposal.heads));
            ledger.insert_checkpoint(checkpoints.last().unwrap());
            ledger.update();
            assert_eq!(ledger.last_checkpoint().0, number + 1);
            for ((at, verdict), change) in proposal.blocks.iter().zip(verdicts).zip(proposal.changes) {
                let cuts_a_knot = verdict == Verdict::Lost && proposal.blocks.len() == 1;
                assert!(ledger.status(*at).is_final && (ledger.status(*at).verdict == verdict || cuts_a_knot));
                assert_eq!(ledger.change(*at), change);
                assert!(ledger.source(*at, &ledger.record(*at)).is_none_or(|source| ledger.status(source).is_final));
            }
        }
    }
    blocks.into_iter().map(Item::Block).chain(checkpoints.into_iter().map(Item::Checkpoint)).collect()
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(3_000))]

    #[test]
    fn any_order_gives_the_plain_rule_s_verdicts(seed: u64) {
        let (fixture, mut rng) = (Fixture::new(seed), StdRng::seed_from_u64(seed));
        let mut items = tangle(&fixture, &mut rng, &[0.0, 0.03, 0.1]);
        let gaps = *[0.0, 0.0, 0.05].choose(&mut rng).unwrap();
        items.retain(|_| !rng.random_bool(gaps));

        let mut in_order = empty(&fixture);
        items.iter().for_each(|item| insert(&mut in_order, item));
        in_order.update();

        let mut arrivals: Vec<&Item> = items.iter().chain(items.choose_multiple(&mut rng, 5)).collect();
        let disorder = rng.random_range(1..=arrivals.len());
        arrivals.chunks_mut(disorder).for_each(|chunk| chunk.shuffle(&mut rng));
        let (mut shuffled, mut finals) = (empty(&fixture), plain::Outcome::default().statuses);
        for batch in arrivals.chunks(rng.random_range(1..8)) {
            batch.iter().for_each(|item| insert(&mut shuffled, item));
            shuffled.update();
            let (said, due) = plain::said_and_due(&shuffled);
            prop_assert_eq!(&said, &due);
            prop_assert!(finals.iter().all(|(id, status)| said.statuses[id] == *status), "final is for ever");
            finals = said.statuses.into_iter().filter(|(_, status)| status.is_final).collect();
            prop_assert_eq!(shuffled.provisional() as usize, shuffled.len() as usize - finals.len());
        }

        let restarted = Lattice::new(fixture.network.clone(), shuffled.store().clone());
        for other in [&in_order, &restarted] {
            prop_assert_eq!(plain::said_and_due(other).0, plain::said_and_due(&shuffled).0);
            prop_assert_eq!(other.digest(), shuffled.digest());
        }
    }
}

/// The agency's open, and two mints that compete to follow it, the lower hash first.
fn fork(fixture: &Fixture) -> (Lattice<MemoryStore>, [BlockId; 2]) {
    let (mut lattice, open) = (empty(fixture), fixture.open(0));
    let blocks = [1, 2].map(|cents| Block::after(&fixture.network.id(&open), mint(cents)));
    let mut ids = blocks.each_ref().map(|block| fixture.network.id(block));
    ids.sort();
    [open].into_iter().chain(blocks).for_each(|block| insert(&mut lattice, &Item::Block(block)));
    lattice.update();
    (lattice, ids)
}

#[test]
fn an_anchor_outranks_a_lower_hash() {
    let fixture = Fixture::new(1);
    let (mut lattice, ids @ [_, high]) = fork(&fixture);
    let verdicts = |lattice: &Lattice<_>| ids.map(|id| lattice.status(lattice.find(&id).unwrap()).verdict);
    assert_eq!(verdicts(&lattice), [Verdict::Applied, Verdict::Lost]);
    lattice.insert_checkpoint(&Checkpoint::sign(&fixture.network, &fixture.ledger, 1, Hash::default(), vec![high]));
    lattice.update();
    assert_eq!(verdicts(&lattice), [Verdict::Lost, Verdict::Applied]);
    assert_eq!(lattice.provisional(), 0);
}

#[test]
fn a_losing_branch_takes_back_all_that_was_claimed_before_it_arrived() {
    let fixture = Fixture::new(1);
    let id = |block: &Block| fixture.network.id(block);
    let (agency, payee) = (fixture.open(0), fixture.open(1));
    let minted = Block::after(&id(&agency), mint(100));
    let mut rivals = [1, 2].map(|cents| Block::after(&id(&minted), send(payee.account, cents)));
    rivals.sort_by_key(id);
    let [winner, first] = rivals;
    let second = Block::after(&id(&first), send(payee.account, 10));
    let claim = Block::after(&id(&payee), Body::Receive { source: id(&first) });
    let next_claim = Block::after(&id(&claim), Body::Receive { source: id(&second) });

    let mut lattice = empty(&fixture);
    for block in [agency, payee, minted, claim, next_claim, first, second, winner] {
        insert(&mut lattice, &Item::Block(block));
        lattice.update();
    }
    let (said, due) = plain::said_and_due(&lattice);
    assert_eq!(said, due);
}

#[test]
fn two_checkpoints_with_one_number_are_both_kept_and_nothing_later_counts() {
    let fixture = Fixture::new(1);
    let (mut lattice, [low, high]) = fork(&fixture);
    let sign = |number, prev, heads| Checkpoint::sign(&fixture.network, &fixture.ledger, number, prev, heads);
    let first = sign(1, Hash::default(), vec![high]);
    for checkpoint in [&first, &sign(1, Hash::default(), vec![low]), &sign(2, first.hash(&fixture.network), vec![])] {
        assert!(lattice.insert_checkpoint(checkpoint));
        lattice.update();
    }
    for lattice in [&lattice, &Lattice::new(fixture.network.clone(), lattice.store().clone())] {
        assert_eq!((lattice.schism(), lattice.last_checkpoint().0), (Some(1), 1));
        assert_eq!(lattice.checkpoints_numbered(1).count(), 2);
    }
}

/// The smallest stranded account, as `docs/promises.md` tells it.
#[test]
fn a_receive_of_a_send_that_nobody_holds_stops_its_account_until_the_owner_forks() {
    let fixture = Fixture::new(1);
    let (mut lattice, id) = (empty(&fixture), |block: &Block| fixture.network.id(block));
    let gone = Block::after(&id(&fixture.open(1)), send(fixture.address(0), 1));
    let funded = Block::after(&id(&fixture.open(0)), mint(9));
    let claim = Block::after(&id(&funded), Body::Receive { source: id(&gone) });
    let [stuck, rival] = [&claim, &funded].map(|prev| Block::after(&id(prev), send(fixture.address(1), 5)));
    let mut verdicts_after = |blocks: &[&Block]| {
        blocks.iter().for_each(|block| _ = lattice.insert(&id(block), block, None));
        lattice.update();
        let ((number, prev), heads) = (lattice.last_checkpoint(), lattice.propose(100).heads);
        lattice.insert_checkpoint(&Checkpoint::sign(&fixture.network, &fixture.ledger, number + 1, prev, heads));
        lattice.update();
        [&stuck, &rival].map(|block| lattice.find(&id(block)).map(|at| lattice.status(at).verdict))
    };
    let held = [&fixture.open(0), &fixture.open(1), &funded, &claim, &stuck];
    assert_eq!(verdicts_after(&held), [Some(Verdict::Waiting), None]);
    assert_eq!(verdicts_after(&[&rival]), [Some(Verdict::Lost), Some(Verdict::Applied)]);
}
