//! A lattice that prunes, or adopts a snapshot, against one that keeps everything.

use kestrel_lattice::{Acct, Deed, Pruning, Ref, Shelf, Snapshot, Stamp};
use proptest::test_runner::TestCaseError;

use super::*;

type Small = Lattice<MemoryShelf>;

/// As a node does, which takes no block below a root.
fn offer(lattice: &mut Small, item: &Item) {
    if !matches!(item, Item::Block(block) if lattice.is_pruned(&lattice.network().id(block))) {
        insert(lattice, item);
    }
}

fn agree(pruned: &Small, full: &Small) -> Result<(), TestCaseError> {
    prop_assert_eq!(pruned.last_checkpoint(), full.last_checkpoint());
    prop_assert_eq!((pruned.digest(), pruned.provisional()), (full.digest(), full.provisional()));
    prop_assert_eq!((pruned.minted(), pruned.last_milestone()), (full.minted(), full.last_milestone()));
    for theirs in (0..full.shelf().addresses()).map(Acct) {
        let state = |lattice: &Small, account| {
            (lattice.balance(account), lattice.final_balance(account), lattice.height(account))
        };
        let ours = pruned.account(&full.address(theirs)).map(|ours| state(pruned, ours));
        prop_assert_eq!(ours.unwrap_or_default(), state(full, theirs));
    }
    for theirs in (0..full.len()).map(Ref) {
        let Some(ours) = pruned.find(&full.id(theirs)) else {
            prop_assert!(pruned.is_pruned(&full.id(theirs)) && full.standing(theirs).is_final);
            continue;
        };
        prop_assert_eq!(pruned.standing(ours), full.standing(theirs));
        if pruned.is_whole(ours) {
            prop_assert_eq!(pruned.block(ours), full.block(theirs));
            // Only a stale lattice can keep a receive and never have seen its send.
            let is_blind = pruned.record(ours).deed == Deed::Receive { source: None, offered: 0 };
            prop_assert!(pruned.change(ours) == full.change(theirs) || is_blind && pruned.era() == 1);
        }
    }
    Ok(())
}

/// Pruning in place must leave what a restart finds.
fn restart(lattice: &Small) -> Result<Small, TestCaseError> {
    let read = Lattice::new(lattice.network().clone(), lattice.shelf().clone());
    let all = |it: &Small| it.refs(0..it.len()).map(|at| (at, it.record(at), it.standing(at))).collect::<Vec<_>>();
    prop_assert_eq!(
        (all(&read), read.len(), read.dead_checksum()),
        (all(lattice), lattice.len(), lattice.dead_checksum())
    );
    Ok(read)
}

/// The owner's blocks, the payments to her, and all that was rejected.
fn keepsakes(lattice: &Small, owner: Option<Acct>) -> Vec<BlockId> {
    let matters = |at: &Ref| {
        let record = lattice.record(*at);
        let is_paid = matches!(record.deed, Deed::Send { to, .. } if Some(to) == owner);
        Some(record.account) == owner || is_paid || lattice.standing(*at).verdict != Verdict::Applied
    };
    lattice.refs(0..lattice.len()).filter(|at| lattice.is_whole(*at)).filter(matters).map(|at| lattice.id(at)).collect()
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(1_000))]

    #[test]
    fn pruning_changes_no_verdict_balance_or_digest_whatever_turns_up_later(seed: u64) {
        let (fixture, mut rng) = (Fixture::new(seed), StdRng::seed_from_u64(seed));
        let items = tangle(&fixture, &mut rng, &[0.2, 0.4]);
        // Checkpoints come as soon as they can count, and many blocks long after.
        let mut arrivals: Vec<&Item> = items.iter().collect();
        arrivals.sort_by_cached_key(|item| (matches!(item, Item::Block(_)), rng.random_bool(0.15)));

        let (mut full, mut pruned, mut stamps) = (empty(&fixture), empty(&fixture), Vec::new());
        let (owner, mut stale) = (fixture.address(rng.random_range(0..3)), empty(&fixture));
        let (away_from, mut pruning) = (rng.random_range(0..arrivals.len()), None::<Pruning>);
        for (turn, item) in arrivals.iter().enumerate() {
            offer(&mut full, item);
            offer(&mut pruned, item);
            if turn < away_from {
                offer(&mut stale, item);
            }
            [&mut full, &mut pruned, &mut stale].into_iter().for_each(Lattice::update);
            agree(&pruned, &full)?;

            stamps.extend(Stamp::sign(&full, &fixture.ledger, full.last_milestone().0));
            let stamp = stamps.choose(&mut rng).filter(|stamp| stamp.number > pruned.floor() && rng.random_bool(0.3));
            if let (None, Some(stamp)) = (&pruning, stamp) {
                let wrong = Stamp { state: Hash::MAX, ..*stamp };
                prop_assert!(Pruning::begin(&pruned, wrong, None).finish(&mut pruned).is_err());
                pruning = Some(Pruning::begin(&pruned, *stamp, pruned.account(&owner)));
            }
            if let Some(ready) = pruning.take_if(|pruning| pruning.step(&mut pruned, rng.random_range(1..12))) {
                let kept = keepsakes(&pruned, pruned.account(&owner));
                prop_assert!(ready.finish(&mut pruned).is_ok(), "every device computes the state that was stamped");
                prop_assert!(kept.iter().all(|id| pruned.find(id).is_some_and(|at| pruned.is_whole(at))));
                agree(&pruned, &full)?;
                let read = restart(&pruned)?;
                agree(&read, &full)?;
                if rng.random_bool(0.3) {
                    pruned = read;
                }
            }
        }

        if let Some(stamp) = stamps.last().filter(|stamp| stamp.number > stale.last_checkpoint().0) {
            let mut bytes = Snapshot::take(&pruned, stamp).unwrap().into_bytes();
            let account = stale.account(&owner);
            Pruning::adopt(&mut stale, Snapshot::read(&fixture.network, bytes.clone()).unwrap(), account);
            items.iter().for_each(|item| offer(&mut stale, item));
            stale.update();
            agree(&stale, &full)?;
            let key = |lattice: &Small, address| lattice.key(lattice.account(&address)?);
            prop_assert!((0..3).map(|who| fixture.address(who)).all(|address| key(&stale, address) == key(&full, address)));
            restart(&stale)?;

            *bytes.choose_mut(&mut rng).unwrap() ^= 1 << rng.random_range(0..8);
            prop_assert!(Snapshot::read(&fixture.network, bytes).is_none());
        }
    }
}

#[test]
fn keys_outlive_a_pruning_whenever_they_came() {
    let (fixture, people) = (Fixture::new(1), 4);
    let mut full = empty(&fixture);
    let mut heads = Vec::new();
    for open in (0..people).map(|who| fixture.open(who)) {
        let pay = Block::after(&fixture.network.id(&open), send(open.account, 1));
        heads.push(fixture.network.id(&pay));
        [open, pay].into_iter().for_each(|block| insert(&mut full, &Item::Block(block)));
    }
    heads.sort_unstable();
    let mut head = heads[0];
    full.insert_checkpoint(&Checkpoint::sign(&fixture.network, &fixture.ledger, 1, Hash::default(), heads));
    full.update();
    let stamp = Stamp::sign(&full, &fixture.ledger, 1).unwrap();

    // A key comes with its `open` before the snapshot, or after it, or alone.
    let mut phone = empty(&fixture);
    insert(&mut phone, &Item::Block(fixture.open(0)));
    Pruning::adopt(&mut phone, Snapshot::take(&full, &stamp).unwrap(), None);
    insert(&mut phone, &Item::Block(fixture.open(1)));
    assert!(phone.learn_key(&fixture.key(2).public()));

    // Then the phone prunes by itself, past all three.
    for _ in 0..2 * people {
        let pay = Block::after(&head, send(head.account, 1));
        head = fixture.network.id(&pay);
        [&mut full, &mut phone].into_iter().for_each(|lattice| insert(lattice, &Item::Block(pay.clone())));
    }
    let checkpoint = Checkpoint::sign(&fixture.network, &fixture.ledger, 2, full.last_checkpoint().1, vec![head]);
    for lattice in [&mut full, &mut phone] {
        lattice.insert_checkpoint(&checkpoint);
        lattice.update();
    }
    let mut pruning = Pruning::begin(&phone, Stamp::sign(&full, &fixture.ledger, 2).unwrap(), None);
    while !pruning.step(&mut phone, 1) {}
    assert!(pruning.finish(&mut phone).is_ok() && phone.floor() == 2);

    let mut phone = restart(&phone).unwrap();
    assert!(!phone.learn_key(&fixture.key(people).public()), "it is not enrolled");
    let key = |who| phone.key(phone.account(&fixture.address(who)).unwrap());
    assert!((0..people).all(|who| key(who) == (who < 3).then(|| fixture.key(who).public())));
}

#[test]
fn an_adoption_keeps_a_waiting_block_that_follows_a_loser() {
    let fixture = Fixture::new(1);
    let (network, open) = (&fixture.network, fixture.open(1));
    let pay = |prev: &Block, cents| Block::after(&network.id(prev), send(open.account, cents));
    let (first, loser) = (pay(&open, 1), pay(&open, 2));
    let second = pay(&first, 1);
    let third = pay(&second, 1);
    let invented = fixture.network.id(&pay(&fixture.open(2), 1));
    let waiting = Block::after(&network.id(&loser), Body::Receive { source: invented });
    let ids = [network.id(&loser), network.id(&waiting)];
    let early = Checkpoint::sign(network, &fixture.ledger, 1, Hash::default(), vec![network.id(&first)]);
    let late = Checkpoint::sign(network, &fixture.ledger, 2, early.hash(network), vec![network.id(&third)]);

    let (mut stale, mut full) = (empty(&fixture), empty(&fixture));
    for shared in [Item::Block(open), Item::Block(first), Item::Checkpoint(early)] {
        [&mut stale, &mut full].into_iter().for_each(|lattice| insert(lattice, &shared));
    }
    [loser, waiting].into_iter().for_each(|block| insert(&mut stale, &Item::Block(block)));
    [Item::Block(second), Item::Block(third), Item::Checkpoint(late)].iter().for_each(|item| insert(&mut full, item));
    [&mut stale, &mut full].into_iter().for_each(Lattice::update);
    let verdicts = |lattice: &Small| ids.map(|id| lattice.find(&id).map(|at| lattice.standing(at).verdict));
    assert_eq!(verdicts(&stale), [Some(Verdict::Lost), Some(Verdict::Waiting)]);

    let stamp = Stamp::sign(&full, &fixture.ledger, 2).unwrap();
    Pruning::adopt(&mut stale, Snapshot::take(&full, &stamp).unwrap(), None);
    assert_eq!(verdicts(&stale), [Some(Verdict::Lost); 2]);
}
