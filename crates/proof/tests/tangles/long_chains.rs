//! Chains of more than a page, with as few signatures as a light wallet accepts.

use kestrel_lattice::fixture::{mint, send};
use kestrel_lattice::{Block, BlockId, Body, Hash, Keyring, Run, Verdict};
use kestrel_proof::{Base, Builder, Evidence, PartialLattice, Prover, Sources, State, StateRoot, TooLarge, prove};

use super::mesh::Wallet;
use super::properties::hand_over;
use super::world::*;

const PAGE: usize = Run::PAGE as usize;

/// The agency mints `count` times after `prev`, and signs only the last. `cents` tells branches apart.
fn extend(world: &mut World, prev: BlockId, count: usize, cents: u64) -> Vec<BlockId> {
    let mut prev = prev;
    let mut add = |index| {
        prev = world.add(Block::after(&prev, mint(cents)), index + 1 == count);
        prev
    };
    (0..count).map(&mut add).collect()
}

fn run_of(world: &World, ids: &[BlockId]) -> Evidence {
    Evidence::of_run(Run::ending_at(&world.full, world.full.find(ids.last().unwrap()).unwrap(), ids[0].seq))
}

/// A world, the agency's head there, and a wallet that holds that.
fn start() -> (World, BlockId, Wallet) {
    let (world, mut wallet) = (World::quiet(), Wallet::new());
    let (head, _) = *world.blocks.last().unwrap();
    show_from_full(&world, &mut wallet, |builder| builder.add_chain(&head));
    (world, head, wallet)
}

fn show_from_full(world: &World, wallet: &mut Wallet, add: impl FnOnce(&mut FullBuilder) -> Result<(), TooLarge>) {
    let prover = world.prover();
    let mut builder = Builder::new(&prover, ANY_SIZE);
    add(&mut builder).unwrap();
    wallet.show(&builder.finish());
}

type FullBuilder<'a, 'b> = Builder<'a, kestrel_proof::FullProver<'b, kestrel_lattice::MemoryStore>>;

/// The wallet can hand the send to a full node, prove it to another wallet, and keep it when it compacts.
fn check_kept(world: &World, held: &PartialLattice, send: &BlockId) {
    let judged = held.judge_payment(&address(1), send);
    assert_ne!(judged.verdict, Verdict::Waiting);
    assert!(hand_over(held, send, &mut world.anchored_node()).is_ok());

    let mut reader = Wallet::new();
    reader.show(&prove(held, send, ANY_SIZE).unwrap());
    let mut builder = Builder::new(held, usize::MAX).keeping_signatures();
    builder.add_payment(&address(1), send, Sources::Fewest).unwrap();
    for other in [reader, Wallet::rebuilt(builder.finish())] {
        assert_eq!(other.held.judge_payment(&address(1), send), judged);
        assert_eq!(hand_over(&other.held, send, &mut world.anchored_node()).err(), None);
    }
}

#[test]
fn a_long_chain_is_handed_over_a_page_at_a_time() {
    let (mut world, mut head, mut wallet) = start();
    for count in [PAGE, 1, PAGE - 1, PAGE, 5] {
        let ids = extend(&mut world, head, count, 1);
        wallet.show(&run_of(&world, &ids));
        head = ids[count - 1];
    }
    let paid = world.add(Block::after(&head, send(address(1), 5)), true);
    wallet.show(&run_of(&world, &[paid]));
    assert_eq!(hand_over(&wallet.held, &paid, &mut empty_node()), Ok(5));
    check_kept(&world, &wallet.held, &paid);
}

#[test]
fn a_chain_whose_pages_were_signed_only_on_other_branches_can_be_passed_on() {
    let (mut world, mut prev, mut wallet) = start();
    for cents in 1..4 {
        let ids = extend(&mut world, prev, 900, cents);
        wallet.show(&run_of(&world, &ids));
        prev = ids[850];
    }
    let paid = world.add(Block::after(&prev, send(address(1), 5)), true);
    wallet.show(&run_of(&world, &[paid]));
    check_kept(&world, &wallet.held, &paid);
}

#[test]
fn a_block_in_the_middle_of_a_run_goes_in_pages_that_have_one_proof_each() {
    let (mut world, head, mut wallet) = start();
    let first = extend(&mut world, head, PAGE - 100, 1);
    let second = extend(&mut world, first[first.len() - 1], PAGE, 1);
    [&first, &second].into_iter().for_each(|ids| _ = wallet.show(&run_of(&world, ids)));
    assert_eq!(hand_over(&wallet.held, &second[0], &mut empty_node()), Ok(2));
}

#[test]
fn roots_that_come_without_a_leaf_are_not_kept() {
    let (_, _, mut wallet) = start();
    let roots = vec![StateRoot::sign(network(), &FIXTURE.ledger, 1, Hash::MAX, 0)];
    wallet.show(&Evidence { roots, ..Evidence::default() });
    assert_eq!(wallet.held.root(1), None);
}

#[test]
fn a_chain_that_is_judged_from_an_older_base_is_handed_over_from_its_newest_leaf() {
    let (mut world, mut head, mut wallet) = start();
    head = world.add(Block::after(&head, send(address(2), 100)), true);
    let mut source = world.add(Block::after(&world.blocks[2].0, Body::Receive { source: head }), true);
    for _ in 0..2 {
        source = world.add(Block::after(&source, send(address(0), 25)), true);
        head = world.add(Block::after(&head, Body::Receive { source }), true);
    }
    show_from_full(&world, &mut wallet, |builder| builder.add_payment(&address(0), &source, Sources::Fewest));
    // The leaf lets the lien take up to 30 cents of each late payment, and the chain before it shows that 20 are left.
    head = world.add(Block::after(&head, send(address(3), 230)), false);
    head = *extend(&mut world, head, PAGE + 100, 1).last().unwrap();
    world.anchor(vec![head]);
    show_from_full(&world, &mut wallet, |builder| builder.add_links(&world.blocks[ACCOUNTS].0));
    let paid = world.add(Block::after(&head, send(address(1), PAGE as u64 + 120)), true);
    wallet.show(&run_of(&world, &[paid]));
    assert_eq!(wallet.held.start_before(&paid).unwrap().number, 0);
    check_kept(&world, &wallet.held, &paid);
}

#[test]
fn a_dead_branch_that_leaves_a_long_anchored_chain_can_be_passed_on() {
    let (mut world, head, mut wallet) = start();
    let ids = extend(&mut world, head, 2 * PAGE + 100, 1);
    let dead = world.add(Block::after(&ids[PAGE + 500], send(address(1), 5)), true);
    world.anchor(vec![ids[ids.len() - 1]]);
    show_from_full(&world, &mut wallet, |builder| builder.add_links(&head).and(builder.add_chain(&dead)));
    assert!(ids.iter().all(|id| wallet.held.holds(id)));
    check_kept(&world, &wallet.held, &dead);
}

#[test]
fn an_open_is_kept_though_its_key_is_also_under_an_aggregate() {
    let (mut world, head, _) = start();
    let paid = Block::after(&head, send(address(1), 5));
    let (id, other) = (network().id(&paid), world.add(Block::after(&world.blocks[1].0, send(address(0), 1)), true));
    world.full.insert_with_proof(&id, &paid, Some(&aggregate(vec![id, other])));
    world.full.update();
    for is_wanted in [false, true] {
        let mut wallet = Wallet::new();
        show_from_full(&world, &mut wallet, |builder| {
            builder.add_chain(&id)?;
            if is_wanted { builder.add_base((address(1), 0), &[], 0) } else { Ok(()) }
        });
        assert!(wallet.held.holds(&id));
        assert_eq!(matches!(wallet.held.base((address(1), 0), &[], 0), Some((Base::Open(_), _))), is_wanted);
    }
}

#[test]
fn a_chain_of_receives_of_receives_waits_for_its_first_and_is_resolved_in_linear_work() {
    const RECEIVES: usize = 100;
    let (mut world, agency_head, _) = start();
    let payment = Block::after(&agency_head, send(address(1), 5));
    let mut heads = [1, 2].map(|account| network().open_id(address(account)));
    let mut state = State::new(&world.full);
    let mut slices_to_follow = |world: &World| (1..).find(|_| state.update(&world.full, 1).is_some()).unwrap();

    // Two cheats name each other's receives, and the ledger anchors each in a checkpoint of its own.
    let mut source = network().id(&payment);
    for index in 0..RECEIVES {
        source = world.add(Block::after(&heads[index % 2], Body::Receive { source }), true);
        heads[index % 2] = source;
        world.anchor(vec![source]);
        assert!(slices_to_follow(&world) < 10);
    }
    let overdraft = world.add(Block::after(&source, send(address(3), 1)), true);
    let read = |world: &World| {
        let mut reader = Wallet::new();
        reader.show(&prove(&world.prover(), &overdraft, ANY_SIZE).unwrap());
        reader.held.judge_payment(&address(3), &overdraft).verdict
    };
    assert_eq!((world.truth(&overdraft).verdict, read(&world)), (Verdict::Waiting, Verdict::Waiting));

    let payment = world.add(payment, true);
    assert_eq!((world.truth(&overdraft).verdict, read(&world)), (Verdict::Unfunded, Verdict::Unfunded));
    world.anchor(vec![payment]);
    assert!(slices_to_follow(&world) < RECEIVES);
    assert!(world.prover().newest(&overdraft.account).unwrap().waiting.is_empty());
    assert_eq!(read(&world), Verdict::Unfunded);
}

#[test]
fn a_proof_of_funds_goes_whole_or_not_at_all() {
    let mut world = World::quiet();
    let mut paid = world.add(Block::after(&world.blocks[ACCOUNTS].0, send(address(1), 5)), true);
    for account in 1..ACCOUNTS - 1 {
        let claim = world.add(Block::after(&world.blocks[account].0, Body::Receive { source: paid }), true);
        paid = world.add(Block::after(&claim, send(address(account + 1), 5)), true);
    }
    let prover = world.prover();
    let whole = prove(&prover, &paid, ANY_SIZE).unwrap();
    assert!(prove(&prover, &paid, 5000).is_ok());
    for room in (0..5000).step_by(50) {
        let mut builder = Builder::new(&prover, ANY_SIZE);
        let added = builder.whole(room, |builder| builder.add_payment(&address(ACCOUNTS - 1), &paid, Sources::Fewest));
        assert_eq!(builder.proved().is_empty(), added.is_err());
        assert!(added.is_err() || whole.bytes() <= room);
        assert_eq!(builder.finish(), if added.is_ok() { whole.clone() } else { Evidence::default() });
    }
}
