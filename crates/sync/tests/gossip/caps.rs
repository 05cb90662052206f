//! An account's caps, against blocks that another key brings.

use kestrel_lattice::fixture::send;
use kestrel_lattice::{Address, BlockId, BlockStore, Body, Hash};
use kestrel_sync::Run;
use kestrel_sync::cap::{LONGEST_CLAIMED_BRANCH, MOST_LOSERS, MOST_NEW_PAYEES, MOST_UNANCHORED, MOST_UNHELD_CLAIMS};
use kestrel_sync::gossip::{Message, Name};

use super::Node;
use super::fetch::{CHEAT, GIVER, Pair};

const MULE: u64 = 5;

/// Adds so many of the cheat's blocks, with a signature on each page. Returns the last.
fn pages(node: &mut Node, mut head: BlockId, count: u32, body: impl Fn(u32) -> Body) -> BlockId {
    for first in (0..count).step_by(Run::PAGE as usize) {
        head = *node.extend(head, (first..count.min(first + Run::PAGE)).map(&body), Some(CHEAT)).last().unwrap();
    }
    head
}

fn invented(number: u32) -> Body {
    Body::Receive { source: BlockId { account: Address([9; 32]), seq: number, hash: Hash([7; 32]) } }
}

/// Whether the taker gets a block within so many seconds.
fn fetches(pair: &mut Pair, id: BlockId, seconds: u32) -> bool {
    pair.taker.gossip.fetch(GIVER, id);
    pair.run(seconds, |taker| taker.find(&id).is_some())
}

/// Both have anchored one block of the cheat's, and the taker holds all the losers of his that it may.
fn with_losers_at_the_cap() -> Pair {
    let mut pair = Pair::new();
    let (open, [one, two]) = (pair.giver.open(CHEAT), [1, 2].map(|cents| pair.pay(cents)));
    for node in [&mut pair.giver, &mut pair.taker] {
        let winner = node.extend(open, [one.clone()], Some(CHEAT));
        node.anchor(winner);
    }
    pages(&mut pair.taker, open, MOST_LOSERS, |_| two.clone());
    pair
}

#[test]
fn claims_of_invented_sends_stop_at_the_cap_and_leave_no_block_without_a_proof() {
    for is_one_stretch in [false, true] {
        let mut pair = Pair::new();
        let (open, count) = (pair.giver.open(CHEAT), MOST_UNHELD_CLAIMS + 1);
        let head = match is_one_stretch {
            true => *pair.giver.extend(open, (0..count).map(invented), Some(CHEAT)).last().unwrap(),
            false => pages(&mut pair.giver, open, count, invented),
        };
        assert!(!fetches(&mut pair, head, 40));
        assert_eq!(pair.taker.lattice.len() - 8, if is_one_stretch { 0 } else { MOST_UNHELD_CLAIMS });

        let before = pair.bytes;
        pair.taker.hear(GIVER, &Message::Have(vec![(Name::short(&head, 0), 0)]));
        pair.run(10, |_| false);
        assert!(pair.bytes - before < 1000, "it still asks for pages");
    }
}

#[test]
fn a_refusal_is_passed_on_and_a_rival_that_is_too_short_for_that_is_taken() {
    for length in [1, MOST_UNHELD_CLAIMS] {
        let mut pair = Pair::new();
        let open = pair.giver.open(CHEAT);
        pages(&mut pair.taker, open, MOST_UNHELD_CLAIMS, invented);
        let rival = *pair.giver.extend(open, (1..=length).map(invented), Some(CHEAT)).last().unwrap();
        assert_eq!(fetches(&mut pair, rival, 40), length == 1);
        let account = pair.giver.lattice.account(&open.account).unwrap();
        assert_eq!(pair.giver.lattice.is_refused(account), length > 1);
    }
}

#[test]
fn an_account_at_its_cap_of_losers_may_still_add_winners() {
    let mut pair = with_losers_at_the_cap();
    let (open, cent) = (pair.giver.open(CHEAT), pair.pay(3));
    let loser = pair.giver.extend(open, [cent.clone()], Some(CHEAT))[0];
    let account = pair.giver.lattice.account(&open.account).unwrap();
    let head = pair.giver.lattice.id(pair.giver.lattice.winners(account).last().unwrap());
    let winner = pair.giver.extend(head, [cent], Some(CHEAT))[0];
    assert!(!fetches(&mut pair, loser, 5));
    assert!(fetches(&mut pair, winner, 5));
}

#[test]
fn what_a_checkpoint_names_comes_past_the_caps() {
    let mut pair = Pair::new();
    let open = pair.giver.open(CHEAT);
    let head = pages(&mut pair.giver, open, MOST_UNHELD_CLAIMS + 5000, invented);
    let checkpoint = pair.giver.anchor(vec![head]);
    pair.taker.hear(GIVER, &Message::Checkpoints(vec![checkpoint]));
    assert!(pair.run(40, |taker| taker.lattice.last_checkpoint().0 == 1));
}

#[test]
fn a_mule_s_claims_bring_no_more_than_its_reserve_past_the_caps() {
    let mut pair = with_losers_at_the_cap();
    let (open, mut mule, before) = (pair.giver.open(CHEAT), pair.giver.open(MULE), pair.taker.lattice.len());
    let mut taken = Vec::new();
    for cents in 3..6 {
        let cent = pair.pay(cents);
        let source = pages(&mut pair.giver, open, LONGEST_CLAIMED_BRANCH, |_| cent.clone());
        mule = pair.taker.extend(mule, [Body::Receive { source }], Some(MULE))[0];
        taken.push(fetches(&mut pair, source, 20));
    }
    assert_eq!(taken, [true, false, false]);
    assert!(pair.taker.lattice.len() - before < LONGEST_CLAIMED_BRANCH + 2 * Run::PAGE);
}

#[test]
fn valid_payments_stop_at_the_cap_while_nothing_anchors_them() {
    let mut pair = Pair::new();
    let (open, cent) = (pair.giver.open(CHEAT), pair.pay(1));
    let head = pages(&mut pair.giver, open, MOST_UNANCHORED + 5000, |_| cent.clone());
    assert!(!fetches(&mut pair, head, 120));
    assert!(pair.taker.lattice.len() - 8 <= MOST_UNANCHORED);
}

#[test]
fn payments_to_invented_addresses_stop_at_the_cap() {
    let mut pair = Pair::new();
    let (open, before) = (pair.giver.open(CHEAT), pair.taker.lattice.store().addresses());
    let payment = |number: u32| send(Address(blake3::hash(&number.to_le_bytes()).into()), 1);
    let head = pages(&mut pair.giver, open, MOST_NEW_PAYEES + 1, payment);
    assert!(!fetches(&mut pair, head, 40));
    assert_eq!(pair.taker.lattice.store().addresses() - before, MOST_NEW_PAYEES);
}

#[test]
fn two_keys_cannot_grow_the_history_once_their_account_is_closed() {
    assert_second_flood_is_refused(true);
}

/// B27 in docs/known-issues.md.
#[test]
#[should_panic(expected = "it took them all")]
fn two_keys_cannot_grow_the_history_with_payments_that_the_ledger_anchors() {
    assert_second_flood_is_refused(false);
}

/// The taker stands for the ledger, which may close the account once it has anchored the first flood.
fn assert_second_flood_is_refused(closes: bool) {
    let mut pair = Pair::new();
    let (mut head, cent) = (pair.giver.open(CHEAT), pair.pay(1));
    let close = pair.giver.fixture.close(head.account, pair.giver.fixture.address(0));
    let mut took_all = true;
    for round in 0..2 {
        head = pages(&mut pair.giver, head, MOST_UNANCHORED / 2, |_| cent.clone());
        took_all &= fetches(&mut pair, head, 60);
        let heads = pair.taker.lattice.propose(usize::MAX).heads;
        assert_eq!(heads.iter().any(|it| it.account == head.account), round == 0 || !closes);
        pair.taker.anchor(heads);
        if round == 0 && closes {
            let closed = pair.taker.extend(head, [close.clone()], None);
            pair.taker.anchor(closed);
        }
    }
    assert!(!took_all, "it took them all");
}

/// B27. Each checkpoint makes room under the cap again.
#[test]
#[should_panic(expected = "it took them all")]
fn two_keys_cannot_grow_the_history_before_anybody_closes_them() {
    let mut pair = Pair::new();
    let (mut head, cent) = (pair.giver.open(CHEAT), pair.pay(1));
    let mut took_all = true;
    for _ in 0..3 {
        head = pages(&mut pair.giver, head, MOST_UNANCHORED / 2, |_| cent.clone());
        took_all &= fetches(&mut pair, head, 60);
        let heads = pair.taker.lattice.propose(usize::MAX).heads;
        pair.taker.anchor(heads);
    }
    assert!(!took_all, "it took them all");
}
