//! Evicting archived blocks, and starting from a snapshot, must change no answer.

use kestrel_lattice::{Acct, LocalBody};

use super::*;

/// Takes a snapshot a slice at a time, and puts it in the store once it is whole.
#[derive(Default)]
struct Snapshots(Option<Vec<u8>>);

impl Snapshots {
    fn step(&mut self, lattice: &mut Lattice<MemoryStore>) {
        let Some(bytes) = &mut self.0 else { return self.0 = Some(lattice.begin_snapshot()) };
        let (more, is_last) = lattice.continue_snapshot(1).unwrap();
        bytes.extend(more);
        if is_last {
            lattice.store_mut().snapshot = self.0.take();
        }
    }
}

fn evict_below(lattice: &mut Lattice<MemoryStore>, archived: u32) {
    lattice.store_mut().archived = archived;
    lattice.evict(usize::MAX);
}

/// The two have had the same blocks in the same order, and `whole` has evicted none.
fn assert_same(lattice: &Lattice<MemoryStore>, whole: &Lattice<MemoryStore>) {
    assert_eq!(plain::said_and_due(lattice).0, plain::said_and_due(whole).0);
    assert_eq!((lattice.digest(), lattice.minted()), (whole.digest(), whole.minted()));
    assert!(lattice.waiting().eq(whole.waiting()));
    assert!(lattice.conflicted().eq(whole.conflicted()));
    assert_eq!(lattice.settled_minted(), whole.settled_minted());
    assert!(lattice.missing_sources().eq(whole.missing_sources()));
    assert_eq!(lattice.propose(100).postings, whole.propose(100).postings);
    // Whether a lost send's claim is listed depends on whether the send was dead when that arrived.
    let is_winner = |at: &Ref| whole.is_winner(*at);
    for at in whole.refs(0..whole.len()) {
        assert!(lattice.claim(at) == whole.claim(at) || !is_winner(&at));
        assert_eq!(lattice.is_claimable(at), whole.is_claimable(at));
        assert_eq!(lattice.find(&whole.id(at)), Some(at));
    }
    let is_unclaimed =
        |at: &Ref| matches!(whole.fields(*at).body, LocalBody::Send { .. }) && whole.claim(*at).is_none();
    let due = whole.refs(0..whole.len()).filter(is_unclaimed).filter(is_winner);
    assert!(lattice.unclaimed_sends().filter(is_winner).eq(due));
    for account in (0..whole.store().addresses()).map(Acct) {
        let due: Vec<Ref> = whole.winners(account).iter().collect();
        for len in (0..=due.len()).rev().step_by(1 + due.len() / 40) {
            let (winners, due) = (lattice.winners(account).take(len as u32), &due[..len]);
            for seq in (0..=len).step_by(1 + len / 40) {
                assert_eq!(winners.get(seq as u32), due.get(seq).copied());
                assert!(winners.iter_from(seq as u32).rev().eq(due[seq..].iter().rev().copied()));
                assert_eq!(winners.partition_point(|at| due[..seq].contains(&at)), seq as u32);
            }
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(500))]

    #[test]
    fn eviction_and_snapshots_change_no_answer(seed: u64) {
        check_eviction(seed, IN_GRACE);
    }

    #[test]
    fn eviction_and_snapshots_change_no_answer_if_sends_are_forced_at_once(seed: u64) {
        check_eviction(seed, PAST_GRACE);
    }
}

fn check_eviction(seed: u64, choices: &[Forcing]) {
    let (fixture, mut rng) = (Fixture::new(seed), StdRng::seed_from_u64(seed));
    let mut items = tangle(&fixture, &mut rng, choices);
    // Checkpoints and some blocks come early, so that there is something to evict while others still arrive.
    for _ in 0..rng.random_range(0..3) {
        let (from, to) = (rng.random_range(0..items.len()), rng.random_range(0..items.len()));
        items.swap(from, to);
    }
    items.sort_by_key(|item| matches!(item, Item::Block(_)));
    let (mut lattice, mut whole, mut snapshots) = (empty(&fixture), empty(&fixture), Snapshots::default());
    for batch in items.chunks(rng.random_range(1..8)) {
        for lattice in [&mut lattice, &mut whole] {
            batch.iter().for_each(|item| insert(lattice, item));
            lattice.update();
        }
        evict_below(&mut lattice, rng.random_range(0..=whole.len()));
        snapshots.step(&mut lattice);
        if rng.random_bool(0.1) {
            (lattice, snapshots.0) = (Lattice::new(fixture.network.clone(), lattice.store().clone()), None);
        }
        assert_same(&lattice, &whole);
    }
}

#[test]
fn an_old_send_s_claim_is_found_however_late_it_came_and_a_second_one_is_cheating() {
    let fixture = Fixture::new(1);
    let (mut lattice, id) = (empty(&fixture), |block: &Block| fixture.network.id(block));
    let opens = [0, 1].map(|n| fixture.open(n));
    let mut heads = opens.each_ref().map(id);
    opens.iter().for_each(|open| _ = lattice.insert(&id(open), open, None));
    let mut add = |lattice: &mut Lattice<_>, account: usize, body| {
        let block = Block::after(&heads[account], body);
        heads[account] = id(&block);
        lattice.insert(&heads[account], &block, None);
        heads[account]
    };
    add(&mut lattice, 0, mint(1000));
    let sends: Vec<BlockId> = (0..600).map(|_| add(&mut lattice, 0, send(opens[1].account, 1))).collect();
    sends[1..].iter().for_each(|source| _ = add(&mut lattice, 1, Body::Receive { source: *source }));
    lattice.update();
    let proposal = lattice.propose(usize::MAX);
    anchor(&fixture, &mut lattice, proposal.heads);

    let whole = Lattice::new(fixture.network.clone(), lattice.store().clone());
    evict_below(&mut lattice, whole.len());
    assert!(lattice.evicted() == whole.len() && lattice.winners(Acct(1)).archived() > 500);
    assert_same(&lattice, &whole);

    for (source, verdict) in [(0, Verdict::Applied), (7, Verdict::BadSource), (590, Verdict::BadSource)] {
        let receive = add(&mut lattice, 1, Body::Receive { source: sends[source] });
        lattice.update();
        assert_eq!(lattice.status(lattice.find(&receive).unwrap()).verdict, verdict);
        assert_eq!(lattice.has_claimed_twice(Acct(1)), source > 0);
    }
    let rival = Block::after(&sends[20], send(opens[0].account, 5));
    let rival = lattice.insert(&id(&rival), &rival, None);
    assert_eq!((lattice.status(rival).verdict, lattice.status(rival).is_final), (Verdict::Lost, true));
}
