//! An account of a backlog stays in dispute for just as long as the peer's head is not held.

use kestrel_lattice::{Address, Comparison, NamedHead, Ref, Verdict};
use kestrel_sync::session::{HeadList, Listener, Namer};
use rand::Rng;

use super::tangle;
use super::world::{Device, Wire, World};

/// End 0 notes end 1's backlog, and is told of its heads. Returns the bytes of that list. `meddle` may change each part.
fn describe(ends: &mut [Device; 2], world: &mut World, cut: Option<u32>, meddle: impl Fn(&mut HeadList)) -> usize {
    let mut wire = Wire::new(ends, world.rng.random(), cut);
    while let Some(end) = wire.ready(&mut world.rng) {
        wire.deliver(ends, end).expect("an honest reconciliation succeeds");
    }
    let [ours, theirs] = wire.sides.map(|mut side| side.take_outcome().expect("it is done"));
    let [node, peer] = ends;
    node.note_backlog(Comparison {
        peer: Address([1; 32]),
        peer_blocks: ours.peer_blocks,
        wanted: ours.wanted,
        mark: ours.missing.mark,
        is_untouched: ours.is_untouched,
        key: ours.key,
    });
    let mut namer = Namer::new(peer, theirs.key, theirs.missing.mark, theirs.our_leads);
    let (mut listener, mut bytes) = (Listener::new(ours.key, ours.their_leads), 0);
    loop {
        let (mut list, _) = namer.next_part(peer);
        meddle(&mut list);
        bytes += postcard::to_stdvec(&list).expect("it is plain data").len();
        if !listener.read(node, &list).is_some_and(|part| node.name_heads(&ours.key, part)) {
            return bytes;
        }
    }
}

/// The seeds are fixed, since a rival matches a fingerprint once in 65,536 times.
#[test]
fn a_new_block_is_in_dispute_until_the_peers_head_of_its_account_is_held() {
    let (mut disputed, mut cleared) = (0, 0);
    for seed in 0..400 {
        let mut world = World::new(seed);
        let (mut ends, cut) = tangle(&mut world);
        let mark = ends[0].len();
        describe(&mut ends, &mut world, cut, |_| {});
        let [mut node, peer] = ends;
        let theirs = Vec::from_iter(peer.refs(0..peer.len()).map(|at| (peer.id(at), peer.is_winner(at))));

        for share in [0.0, 0.5, 0.9, 1.0] {
            // Other neighbours bring some of the peer's blocks, and rivals of them.
            world.trade(0..world.accounts.len(), 20, 0.5);
            let brought = Vec::from_iter((0..world.blocks.len()).filter(|_| world.rng.random_bool(share)));
            world.offer(&mut node, brought);
            node.set_merging(false);
            node.review_disputes();

            let lacked = Vec::from_iter(theirs.iter().filter(|(id, _)| node.find(id).is_none()));
            for at in (mark..node.len()).map(Ref).filter(|at| node.status(*at).verdict != Verdict::Lost) {
                let account = node.id(at).account;
                if lacked.iter().any(|(id, is_winner)| id.account == account && *is_winner) {
                    assert!(node.is_in_dispute(at), "seed {seed}");
                    disputed += 1;
                }
                if lacked.iter().all(|(id, _)| NamedHead::start_of(&id.account) != NamedHead::start_of(&account)) {
                    assert!(!node.is_in_dispute(at), "seed {seed}");
                    cleared += 1;
                }
            }
        }
        assert!(node.dispute_revision().is_none(), "seed {seed}");
    }
    assert!(disputed > 1000 && cleared > 1000, "{disputed} and {cleared}");
}

/// End 1 has about 29 more blocks of each of half of the accounts.
fn halves(world: &mut World, accounts: usize) -> [Device; 2] {
    (0..accounts).for_each(|_| world.enrol(false));
    world.trade(0..accounts / 2, 29 * accounts / 2, 0.0);
    [world.device(0..accounts), world.device(0..world.blocks.len())]
}

#[test]
fn a_head_takes_under_three_bytes() {
    let mut world = World::new(1);
    let mut ends = halves(&mut world, 8192);
    let bytes = describe(&mut ends, &mut world, None, |_| {});
    assert!(bytes < 3 * 4096, "{bytes} bytes");
    assert!(ends[0].review_disputes());
    world.offer(&mut ends[0], 0..world.blocks.len());
    assert!(!ends[0].review_disputes());
}

#[test]
fn no_list_makes_the_listener_panic() {
    for seed in 0..300 {
        let mut world = World::new(seed);
        let (mut ends, cut) = tangle(&mut world);
        let (accounts, coded): (u16, [u8; 32]) = (world.rng.random_range(0..60), world.rng.random());
        describe(&mut ends, &mut world, cut, |list| (list.accounts, list.coded) = (accounts, coded.repeat(8)));
        ends[0].review_disputes();
        assert!(ends[0].refs(0..ends[0].len()).all(|at| !ends[0].is_in_dispute(at)));
    }
}

#[test]
fn a_list_that_is_cut_short_ends_no_dispute() {
    let mut world = World::new(2);
    let mut ends = halves(&mut world, 100);
    describe(&mut ends, &mut world, None, |list| list.accounts -= 1);
    world.offer(&mut ends[0], 0..world.blocks.len());
    ends[0].set_merging(false);
    assert!(ends[0].review_disputes() && ends[0].is_in_dispute(Ref(100)));
}

/// Two ledger processes have one key, and the second's backlog must not pass for a later description of the first's.
#[test]
fn backlog_of_one_ledger_process_outlasts_the_other_s() {
    let mut world = World::new(3);
    let mut ends = halves(&mut world, 100);
    describe(&mut ends, &mut world, None, |_| {});
    world.offer(&mut ends[0], [100]);
    assert!(ends[0].is_in_dispute(Ref(100)));

    let others = world.trade(50..100, 2000, 0.0);
    ends[1] = world.device((0..=100).chain(others));
    describe(&mut ends, &mut world, None, |_| {});
    assert!(ends[0].is_in_dispute(Ref(100)), "the first backlog has been forgotten");
}
