//! What a wallet with an old disk is told of its own chain.

use std::time::Duration;

use kestrel_device::{Action, Device, Message};
use kestrel_lattice::fixture::{Fixture, send};
use kestrel_lattice::{Aggregate, Block, BlockId, Checkpoint, Proof, Run, StoredProof};
use kestrel_proof::{Base, Evidence};
use kestrel_store::MemoryDisk;
use kestrel_sync::Peer;
use kestrel_wallet::Identity;
use kestrel_wallet::Message::{HeadReply, HeadRequest};

const LINK: Peer = Peer(0);

fn start(fixture: &Fixture, who: u64, disk: &MemoryDisk, other: u64) -> Device<MemoryDisk> {
    let identity = Identity { key: fixture.key(who), enrolment: Some(fixture.enrolment(who)) };
    let mut device = Device::open(disk.clone(), &fixture.network, identity, [0; 32]).unwrap();
    // This stands for a disk that was never lost, though it may be old.
    device.declare_new_key().unwrap();
    device.admit(|lattice| {
        lattice.insert(&fixture.network.id(&fixture.open(other)), &fixture.open(other), None);
        lattice.store_mut().set_caught_up(true);
    });
    assert!(device.keep_all());
    device.link_up(LINK, fixture.key(other).public());
    device
}

/// The answer of a neighbour that has caught up, and names no head.
fn answer(evidence: Evidence, checkpoints: Vec<Checkpoint>) -> Vec<u8> {
    let reply = kestrel_wallet::HeadReply { is_caught_up: true, head: None, evidence, checkpoints };
    Message::Owner(HeadReply(reply)).encode()
}

/// Passes on only the questions and answers about a chain.
fn talk(from: &mut Device<MemoryDisk>, to: &mut Device<MemoryDisk>, seconds: u64) {
    let now = Duration::from_secs(seconds);
    for action in from.flush(now).unwrap() {
        if let Action::Send(_, message @ Message::Owner(HeadRequest(_) | HeadReply(_))) = action {
            to.receive(LINK, &message.encode(), now);
        }
    }
}

#[test]
fn blocks_that_only_a_full_disk_knew_of_outlive_its_power_cut() {
    for is_aggregated in [false, true] {
        let (fixture, disk) = (Fixture::new(1), MemoryDisk::default());
        let (mut wallet, mut witness) = (start(&fixture, 1, &MemoryDisk::default(), 2), start(&fixture, 2, &disk, 1));
        disk.set_room(Some(0));
        let mut head = fixture.network.id(&fixture.open(1));
        witness.admit(|lattice| {
            for cents in 1..=3 {
                let block = Block::after(&head, send(fixture.address(2), cents));
                head = fixture.network.id(&block);
                let signed = fixture.key(1).sign_block(&head);
                let aggregate = Aggregate { heads: vec![head], sum: signed.bls.unwrap() };
                let proof =
                    if is_aggregated { lattice.insert_aggregate(&aggregate) } else { StoredProof::Signed(signed) };
                lattice.insert(&head, &block, Some(&proof));
            }
        });
        talk(&mut wallet, &mut witness, 0);
        talk(&mut witness, &mut wallet, 0);

        disk.set_room(None);
        let mut witness = start(&fixture, 2, &disk, 1);
        assert_eq!(witness.lattice().find(&head), None);
        wallet.link_down(LINK);
        wallet.link_up(LINK, fixture.key(2).public());
        for seconds in 1..15 {
            talk(&mut wallet, &mut witness, seconds);
            talk(&mut witness, &mut wallet, seconds);
        }
        assert!(wallet.may_sign() && wallet.lattice().find(&head).is_some());
    }
}

#[test]
fn a_false_aggregate_as_evidence_ends_the_link() {
    let fixture = Fixture::new(1);
    let mut wallet = start(&fixture, 1, &MemoryDisk::default(), 2);
    let block = Block::after(&fixture.network.id(&fixture.open(1)), send(fixture.address(2), 1));
    let id @ BlockId { account, seq, .. } = fixture.network.id(&block);
    let aggregate = Aggregate { heads: vec![id], sum: fixture.key(2).sign_block(&id).bls.unwrap() };
    let run =
        Run { account, seq, prev: block.prev, bodies: vec![block.body], proof: Some(Proof::Aggregated(aggregate)) };
    let evidence = Evidence { bases: vec![Base::Open(Box::new(fixture.enrolment(1)))], ..Evidence::of_run(run) };
    wallet.receive(LINK, &answer(evidence, Vec::new()), Duration::ZERO);
    assert!(wallet.flush(Duration::ZERO).unwrap().contains(&Action::Close(LINK)));
    assert_eq!(wallet.lattice().find(&id), None);
}

#[test]
fn an_unsigned_checkpoint_is_evidence_only_together_with_the_one_that_covers_it() {
    let fixture = Fixture::new(1);
    let Fixture { network, ledger, .. } = &fixture;
    let block = Block::after(&network.id(&fixture.open(1)), send(fixture.address(2), 1));
    let first = Checkpoint::sign(network, ledger, 1, Default::default(), vec![network.id(&block)]);
    let first = Checkpoint { signature: Default::default(), ..first };
    let second = Checkpoint::sign(network, ledger, 2, first.hash(network), vec![network.id(&fixture.open(2))]);

    let [mut believer, mut doubter] = [(); 2].map(|()| start(&fixture, 1, &MemoryDisk::default(), 2));
    let mut witness = start(&fixture, 2, &MemoryDisk::default(), 1);
    witness.admit(|lattice| {
        lattice.insert(&network.id(&block), &block, None);
        [&first, &second].into_iter().for_each(|checkpoint| _ = lattice.insert_checkpoint(checkpoint));
    });
    talk(&mut believer, &mut witness, 0);
    talk(&mut witness, &mut believer, 0);
    // Nobody answers on this link, and she would wait for that too.
    doubter.link_down(LINK);
    for (wallet, checkpoints, may_sign) in [(&mut believer, Vec::new(), false), (&mut doubter, vec![first], true)] {
        // Another neighbour knows of nothing, which would be enough.
        wallet.link_up(Peer(1), fixture.key(3).public());
        wallet.receive(Peer(1), &answer(Evidence::default(), checkpoints), Duration::ZERO);
        (1..30).for_each(|seconds| _ = wallet.flush(Duration::from_secs(seconds)).unwrap());
        assert_eq!(wallet.may_sign(), may_sign);
    }
}

#[test]
fn a_question_that_comes_twice_is_answered_with_proof_both_times() {
    let fixture = Fixture::new(1);
    let mut witness = start(&fixture, 2, &MemoryDisk::default(), 1);
    let block = Block::after(&fixture.network.id(&fixture.open(1)), send(fixture.address(2), 1));
    let id = fixture.network.id(&block);
    witness.admit(|lattice| lattice.insert(&id, &block, Some(&StoredProof::Signed(fixture.key(1).sign_block(&id)))));
    for _ in 0..2 {
        witness.receive(LINK, &Message::Owner(HeadRequest(1)).encode(), Duration::ZERO);
        let is_proof = |action: &Action| matches!(action, Action::Send(_, Message::Owner(HeadReply(it))) if !it.evidence.is_empty());
        assert!(witness.flush(Duration::ZERO).unwrap().iter().any(is_proof));
    }
}

#[test]
fn a_neighbour_with_four_links_may_come_and_go_thirty_times_but_not_without_end() {
    let fixture = Fixture::new(1);
    let mut device = start(&fixture, 1, &MemoryDisk::default(), 2);
    let mut is_refused = |contact: u64| {
        let links = [1, 2, 3, 4].map(|link| Peer(4 * contact + link));
        for peer in links {
            device.link_up(peer, fixture.key(3).public());
        }
        let actions = device.flush(Duration::ZERO).unwrap();
        links.into_iter().for_each(|peer| device.link_down(peer));
        actions.iter().any(|action| matches!(action, Action::Close(_)))
    };
    assert_eq!((1..100).find(|contact| is_refused(*contact)), Some(33));
}
