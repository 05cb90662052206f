//! The incremental rule against the plain one, on fork graphs with no structure, in any order, with gaps and repeats.

mod archived;
mod cases;
mod lien;
mod named_winners;
mod roll_ups;

use std::collections::{BTreeMap, BTreeSet};

use kestrel_lattice::fixture::{Fixture, mint, send};
use kestrel_lattice::{
    Address, Amount, Block, BlockId, BlockStore, Body, Checkpoint, Forcing, Hash, Lattice, MemoryStore, Posting,
    PostingHistory, Ref, StoredWinners, Verdict, WinnerBatch, plain,
};
use proptest::prelude::{ProptestConfig, TestCaseError, prop_assert, prop_assert_eq, proptest};
use rand::prelude::*;

enum Item {
    Block(Block),
    Checkpoint(Checkpoint),
    Winners(WinnerBatch),
}

/// What a ledger draws its treatment of a send from, until a cheat's grace has ended.
const IN_GRACE: &[Forcing] = &[Forcing::NotYet, Forcing::Alone, Forcing::Alone, Forcing::WithUpstream];
/// The same, afterwards.
const PAST_GRACE: &[Forcing] =
    &[Forcing::NotYet, Forcing::Alone, Forcing::WithUpstream, Forcing::AtOnce, Forcing::AtOnce];

fn empty(fixture: &Fixture) -> Lattice<MemoryStore> {
    Lattice::new(fixture.network.clone(), MemoryStore::default())
}

fn insert(lattice: &mut Lattice<MemoryStore>, item: &Item) {
    match item {
        Item::Block(block) => _ = lattice.insert(&lattice.network().id(block), block, None),
        Item::Checkpoint(checkpoint) => _ = lattice.insert_checkpoint(checkpoint),
        Item::Winners(batch) => {
            lattice.update();
            let (ledger, was_enforced) = (lattice.network().ledger().address(), lattice.would_enforce(batch));
            lattice.store_mut().named_winners.push(StoredWinners { ledger, was_enforced, batch: batch.clone() });
            lattice.insert_winners(batch);
        }
    }
}

/// Blocks that fork anywhere and claim anything, and the checkpoints of a ledger that hears some of them, late.
fn tangle(fixture: &Fixture, rng: &mut StdRng, choices: &[Forcing]) -> Vec<Item> {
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
    let settling = *[0.0, 0.03, 0.1, 0.3].choose(rng).unwrap();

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
            checkpoints.push(match rng.random_bool(0.8) {
                true => anchor_by_policy(fixture, &mut ledger, rng, choices),
                false => anchor_anything(fixture, &mut ledger, rng),
            });
        }
    }
    blocks.into_iter().map(Item::Block).chain(checkpoints.into_iter().map(Item::Checkpoint)).collect()
}

fn anchor(fixture: &Fixture, ledger: &mut Lattice<MemoryStore>, heads: Vec<BlockId>) -> Checkpoint {
    let (number, prev) = ledger.last_checkpoint();
    let checkpoint = Checkpoint::sign(&fixture.network, &fixture.ledger, number + 1, prev, heads);
    ledger.insert_checkpoint(&checkpoint);
    ledger.update();
    assert_eq!(ledger.last_checkpoint().0, number + 1);
    checkpoint
}

/// Anchors a proposal, which must foretell its own postings. It must change no decided outcome, unless it forces a
/// postponed send that then moves less.
fn anchor_by_policy(
    fixture: &Fixture,
    ledger: &mut Lattice<MemoryStore>,
    rng: &mut StdRng,
    choices: &[Forcing],
) -> Checkpoint {
    let most = *[1, 3, 10, 1000].choose(rng).unwrap();
    let forcings: [Forcing; 3] = std::array::from_fn(|_| *choices.choose(rng).unwrap());
    let forcing = |send: Ref| forcings[send.0 as usize % 3];
    let proposal = ledger.propose_forcing(most, forcing);
    let overdue: Vec<Ref> = ledger.waiting_sends().filter(|send| forcing(*send) == Forcing::WithUpstream).collect();
    let (waited, overruled): (Vec<Ref>, Vec<Ref>) =
        proposal.forced.iter().partition(|send| ledger.status(**send).verdict == Verdict::Waiting);
    assert!(!overdue.is_empty() || waited.len() <= 1 || waited.iter().all(|send| forcing(*send) == Forcing::AtOnce));
    assert!(overruled.iter().all(|send| forcing(*send) == Forcing::AtOnce), "it is not due");
    assert!(overruled.iter().all(|send| rests_on_open_loser(ledger, *send)), "it would not have been postponed");
    assert!(proposal.postings.len() <= most);
    let outcome = |ledger: &Lattice<_>, at| (ledger.status(at).verdict, ledger.moved(at));
    let before: BTreeMap<_, _> = ledger.refs(0..ledger.len()).map(|at| (at, outcome(ledger, at))).collect();
    let checkpoint = anchor(fixture, ledger, proposal.heads);

    let short = Vec::from_iter(overruled.iter().copied().filter(|send| ledger.moved(*send) < before[send].1));
    let is_at_or_after_short = |at: Ref| short.iter().any(|send| is_in_past(ledger, *send, at));
    let is_send = |at: Ref| matches!(ledger.block(at).body, Body::Send { .. });
    if !proposal.is_partial {
        for send in overdue.iter().filter(|send| !proposal.forced.contains(send)) {
            assert!(rests_on_open_loser(ledger, *send), "an overdue send is left");
        }
        for (_, account) in ledger.accounts_in(0..=u64::MAX) {
            let next = ledger.unanchored(account).iter().copied().find(|at| is_send(*at));
            // One that waited behind a send that was forced for another reason goes into the next checkpoint.
            let is_behind_other =
                |send| ledger.lineage(send).any(|at| waited.contains(&at) && forcing(at) != Forcing::AtOnce);
            let is_due = |send| forcing(send) == Forcing::AtOnce && !is_behind_other(send);
            assert!(!next.is_some_and(is_due), "a send that is due at once is left");
        }
    }
    for (&at, &was) in &before {
        let (now, is_posted) = (outcome(ledger, at), proposal.postings.iter().any(|(posted, _)| *posted == at));
        let is_rejected = was.0 == Verdict::Unfunded && is_posted && !overruled.contains(&at);
        assert!(!is_rejected || !follows_claim_of_open_loser(ledger, at), "a rejection rests on an open fork");
        if now != was && was.0 != Verdict::Waiting {
            assert!(is_at_or_after_short(at) && was.0 != Verdict::Lost, "a decided outcome has changed");
            assert!(!is_send(at) || !is_posted || short.contains(&at), "a send is anchored short, and was not forced");
            assert!(now.1 <= was.1, "it has gained by a send that moved less");
        }
        if waited.contains(&at) {
            // What it waited for may have been forced before it, and may cover it.
            let follows_another = waited.iter().any(|other| *other != at && is_in_past(ledger, *other, at));
            assert!(follows_another || now.0 == Verdict::Unfunded, "a forced send is applied");
        }
    }
    let mut proposed = proposal.postings;
    let mut posted = check_postings(ledger);
    proposed.sort_by_key(|(at, _)| *at);
    posted.sort_by_key(|(at, _)| *at);
    assert_eq!(proposed, posted);
    checkpoint
}

fn sources_before(ledger: &Lattice<MemoryStore>, at: Ref) -> impl Iterator<Item = Ref> {
    ledger.lineage(at).filter_map(|at| ledger.source(at, &ledger.record(at)))
}

/// Whether a block is another, or is in its past by way of chains and sources.
fn is_in_past(ledger: &Lattice<MemoryStore>, earlier: Ref, later: Ref) -> bool {
    let (mut queue, mut seen) = (vec![later], std::collections::BTreeSet::from([later]));
    while let Some(at) = queue.pop() {
        let record = ledger.record(at);
        let before = ledger.prev(at, &record).into_iter().chain(ledger.source(at, &record));
        queue.extend(before.filter(|it| seen.insert(*it)));
    }
    seen.contains(&earlier)
}

/// Whether this is a send after a receive whose source has lost, but not for good.
fn follows_claim_of_open_loser(ledger: &Lattice<MemoryStore>, at: Ref) -> bool {
    let is_open_loser = |at| ledger.status(at).verdict == Verdict::Lost && !ledger.status(at).is_final;
    matches!(ledger.block(at).body, Body::Send { .. }) && sources_before(ledger, at).any(is_open_loser)
}

/// Whether a block's past has such a send that is rejected and is not anchored.
fn rests_on_open_loser(ledger: &Lattice<MemoryStore>, at: Ref) -> bool {
    let (mut queue, mut seen) = (vec![at], std::collections::BTreeSet::new());
    while let Some(at) = queue.pop() {
        let is_rejected = ledger.status(at).verdict == Verdict::Unfunded && !ledger.is_anchored(at);
        if is_rejected && follows_claim_of_open_loser(ledger, at) {
            return true;
        }
        let record = ledger.record(at);
        queue.extend(
            ledger.prev(at, &record).into_iter().chain(ledger.source(at, &record)).filter(|it| seen.insert(*it)),
        );
    }
    false
}

/// Anchors any branches, lost and waiting ones too, with no regard for their sources.
fn anchor_anything(fixture: &Fixture, ledger: &mut Lattice<MemoryStore>, rng: &mut StdRng) -> Checkpoint {
    let is_possible = |at: &_| {
        !ledger.status(*at).is_final
            && !ledger.is_anchored(*at)
            && ledger.lineage(*at).last().is_some_and(|first| ledger.record(first).seq == 0)
    };
    let chosen = ledger.refs(0..ledger.len()).filter(is_possible).filter(|_| rng.random_bool(0.2));
    let heads: BTreeMap<_, _> = chosen.map(|at| (ledger.id(at).account, ledger.id(at))).collect();
    let checkpoint = anchor(fixture, ledger, heads.into_values().collect());
    check_postings(ledger);
    checkpoint
}

/// All postings must add up to the settled balances, in each account's order and never below zero. Returns the last.
fn check_postings(lattice: &Lattice<impl BlockStore>) -> Vec<(Ref, Posting)> {
    let (mut history, mut accounts, mut last) =
        (PostingHistory::default(), BTreeMap::<_, (u32, u64)>::new(), Vec::new());
    while let Some(next) = history.next(lattice) {
        last = history.postings(lattice, &next);
        for (_, posting) in &last {
            let (height, balance) = accounts.entry(posting.id.account).or_default();
            assert_eq!(*height, posting.id.seq);
            (*height, *balance) = (*height + 1, balance.checked_add_signed(posting.change).unwrap());
            assert!(posting.late.is_none_or(|late| late.cents + late.forfeited == posting.change.unsigned_abs()));
            posting.late.iter().for_each(|late| accounts.get_mut(&late.payee).unwrap().1 += late.cents);
        }
        history.pass(lattice, &next);
    }
    for (_, account) in lattice.accounts_in(0..=u64::MAX) {
        let posted = accounts.get(&lattice.address(account)).copied().unwrap_or_default();
        assert_eq!(posted, (lattice.anchored(account), lattice.final_balance(account)));
    }
    last
}

fn cheats(lattice: &Lattice<MemoryStore>) -> BTreeSet<Address> {
    lattice.conflicted().map(|cheat| lattice.address(cheat)).collect()
}

/// Whether a block of an account repeats the source of one before it on its branch.
fn has_second_receive(lattice: &Lattice<MemoryStore>, account: kestrel_lattice::Acct) -> bool {
    lattice.refs(0..lattice.len()).filter(|at| lattice.fields(*at).account == account).any(|at| {
        let source = lattice.block(at).source_id();
        source.is_some() && lattice.lineage(at).skip(1).any(|earlier| lattice.block(earlier).source_id() == source)
    })
}

/// The accounts with two blocks for one sequence number, or with two winning receives that name one id.
fn provable_cheats(lattice: &Lattice<MemoryStore>) -> BTreeSet<Address> {
    let (mut cheats, mut places, mut named) = (BTreeSet::new(), BTreeSet::new(), BTreeSet::new());
    for at in lattice.refs(0..lattice.len()) {
        let block = lattice.block(at);
        let mut is_first = places.insert((block.account, block.seq));
        if let Some(source) = block.source_id()
            && lattice.is_winner(at)
        {
            is_first &= named.insert((block.account, source));
        }
        if !is_first {
            cheats.insert(block.account);
        }
    }
    cheats
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(3_000))]

    #[test]
    fn any_order_gives_the_plain_rule_s_verdicts(seed: u64) {
        check_any_order(seed, IN_GRACE)?;
    }

    #[test]
    fn any_order_gives_the_plain_rule_s_verdicts_if_sends_are_forced_at_once(seed: u64) {
        check_any_order(seed, PAST_GRACE)?;
    }
}

fn check_any_order(seed: u64, choices: &[Forcing]) -> Result<(), TestCaseError> {
    let (fixture, mut rng) = (Fixture::new(seed), StdRng::seed_from_u64(seed));
    let mut items = tangle(&fixture, &mut rng, choices);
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
        let waiting = shuffled.refs(0..shuffled.len()).filter(|at| shuffled.status(*at).verdict == Verdict::Waiting);
        prop_assert!(shuffled.waiting().eq(waiting));
        prop_assert_eq!(shuffled.provisional() as usize, shuffled.len() as usize - finals.len());
    }

    check_postings(&shuffled);
    prop_assert_eq!(cheats(&shuffled), provable_cheats(&shuffled));
    for (_, account) in shuffled.accounts_in(0..=u64::MAX) {
        prop_assert_eq!(shuffled.has_claimed_twice(account), has_second_receive(&shuffled, account));
        prop_assert_eq!(shuffled.second_receive(account).is_some(), shuffled.has_claimed_twice(account));
    }
    let restarted = Lattice::new(fixture.network.clone(), shuffled.store().clone());
    for other in [&in_order, &restarted] {
        prop_assert_eq!(plain::said_and_due(other).0, plain::said_and_due(&shuffled).0);
        prop_assert_eq!(other.digest(), shuffled.digest());
        prop_assert_eq!(cheats(other), cheats(&shuffled));
    }
    Ok(())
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
        assert_eq!((lattice.equivocation(), lattice.last_checkpoint().0), (Some(1), 1));
        assert_eq!(lattice.checkpoints_numbered(1).count(), 2);
    }
}
