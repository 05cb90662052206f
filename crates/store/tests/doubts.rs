//! A stale lattice adopts a snapshot, and must end with exactly the losers that it held.
#![allow(clippy::unwrap_used)]

use std::collections::BTreeSet;
use std::time::Duration;

use kestrel_lattice::fixture::{Fixture, send};
use kestrel_lattice::{
    Block, BlockId, Census, Checkpoint, Hash, Lattice, MemoryShelf, Proof, Pruning, Snapshot, Stamp, Verdict,
};
use kestrel_store::{Dockets, MemoryDisk};
use kestrel_sync::doubt::{Docket, Ruling};
use kestrel_sync::gossip::{Gossip, Item};
use kestrel_sync::merge::{Appeal, Health, Merge, Message};
use kestrel_sync::{Peer, Policy};

const PEOPLE: u64 = 200;
const HEALTH: Health =
    Health { caught_up: true, vouches: true, has_room: true, has_room_for_doubts: true, is_fed: false, is_new: None };

struct Scene {
    fixture: Fixture,
    full: Lattice<MemoryShelf>,
    stale: Lattice<MemoryShelf>,
    stamp: Stamp,
    losers: BTreeSet<BlockId>,
}

/// All share five blocks. Then every tenth forks, the first of them far beyond what one question can name.
fn scene() -> Scene {
    let fixture = Fixture::new(1);
    let [mut full, mut stale] = [(); 2].map(|()| Lattice::new(fixture.network.clone(), MemoryShelf::default()));
    let (mut heads, mut losers) = (Vec::new(), BTreeSet::new());
    let grow = |lattice: &mut Lattice<MemoryShelf>, mut head: BlockId, blocks: u32, cents| -> Vec<BlockId> {
        let next = |left: u32| {
            let block = Block::after(&head, send(head.account, cents));
            head = fixture.network.id(&block);
            lattice.insert(&head, &block, left.is_multiple_of(50).then(Proof::default).as_ref());
            head
        };
        (0..blocks).rev().map(next).collect()
    };
    for who in 0..PEOPLE {
        let open = fixture.open(who);
        let id = fixture.network.id(&open);
        let [shared, _] = [&mut full, &mut stale].map(|lattice| {
            lattice.insert(&id, &open, None);
            grow(lattice, id, 5, 1)[4]
        });
        let length = if who == 0 { 3000 } else { 1 + who as u32 % 7 };
        heads.extend(grow(&mut full, shared, length + who as u32 % 3, 2).pop());
        losers.extend(grow(&mut stale, shared, if who % 10 == 0 { length + who as u32 % 4 } else { 0 }, 3));
    }
    heads.sort_unstable();
    full.insert_checkpoint(&Checkpoint::sign(&fixture.network, &fixture.ledger, 1, Hash::default(), heads));
    [&mut full, &mut stale].into_iter().for_each(Lattice::update);
    Scene { stamp: Stamp::sign(&full, &fixture.ledger, 1).unwrap(), fixture, full, stale, losers }
}

#[test]
fn rulings_give_back_every_loser_with_its_proof_and_nothing_else() {
    let Scene { fixture, full, mut stale, stamp, losers } = scene();
    let snapshot = Snapshot::take(&full, &stamp).unwrap();
    let mut dockets: Vec<Docket> = Docket::below(&stale, &snapshot).collect();
    let (doubtful, network) = (dockets.iter().map(Docket::blocks).sum::<usize>(), &fixture.network);
    assert!(postcard::to_stdvec(&dockets[0].question(network)).unwrap().len() < doubtful, "only heads are named");
    assert_eq!(Ruling::sign(&stale, &fixture.ledger, &dockets[0].question(network)), None, "it could not know");
    Pruning::adopt(&mut stale, snapshot, None);

    while let Some(docket) = dockets.pop() {
        let question = docket.question(network);
        assert!(!Ruling::sign(&full, &fixture.key(1), &question).unwrap().is_authentic(network));
        let ruling = Ruling::sign(&full, &fixture.ledger, &question).unwrap();
        assert!(ruling.is_authentic(network) && ruling.question() == question.name(network));
        docket.insert_losers(&mut stale, &ruling);
        dockets.extend(docket.suspects(&ruling));
    }
    let lost: Vec<_> = stale.refs(0..stale.len()).filter(|at| stale.standing(*at).verdict == Verdict::Lost).collect();
    assert_eq!(lost.iter().map(|at| stale.id(*at)).collect::<BTreeSet<_>>(), losers);
    assert!(lost.iter().all(|at| stale.is_provable(*at)) && stale.digest() == full.digest());
}

#[test]
fn a_walker_carries_a_question_to_the_ledger_and_back_and_cannot_answer_it_himself() {
    let Scene { fixture, mut full, stale, stamp, .. } = scene();
    let docket = Docket::below(&stale, &Snapshot::take(&full, &stamp).unwrap()).next().unwrap();
    let (question, mut gossip, mut now) =
        (docket.question(&fixture.network), Gossip::new(Policy::MESH), Duration::ZERO);
    let (name, keys) = (question.name(&fixture.network), [fixture.key(1), fixture.key(2), fixture.ledger.clone()]);
    let mut nodes = keys.clone().map(|key| Merge::open(&full, MemoryDisk::default(), key, None, &[0; 32]));
    let (phone, walker, ledger) = (0, 1, 2);
    nodes[phone].seek_ruling(name, question.clone());

    let forged = Message::Appeal(Appeal::Ruling(Ruling::sign(&full, &keys[walker], &question).unwrap()));
    nodes[phone].link_up(now, Peer(9), fixture.address(2));
    nodes[phone].receive(now, &mut full, &mut gossip, Peer(9), forged).unwrap();
    nodes[phone].link_down(now, Peer(9));
    assert_eq!(nodes[phone].ruling(name), None);

    for (other, link) in [phone, ledger, phone].into_iter().zip((0..).map(Peer)) {
        let ways = [(walker, other), (other, walker)];
        ways.iter().for_each(|(near, far)| nodes[*near].link_up(now, link, keys[*far].public().address()));
        for (from, to) in ways.into_iter().cycle().take(20) {
            now += Duration::from_millis(100);
            for (_, message) in nodes[from].poll(now, &full, &mut gossip, HEALTH) {
                nodes[to].receive(now, &mut full, &mut gossip, link, message).unwrap();
            }
        }
        ways.iter().for_each(|(near, _)| nodes[*near].link_down(now, link));
    }
    assert_eq!(nodes[phone].ruling(name), Ruling::sign(&full, &fixture.ledger, &question));
}

#[test]
fn a_dead_branch_that_has_grown_is_not_fetched_whole_again() {
    let Scene { fixture, full, mut stale, stamp, losers } = scene();
    let dockets: Vec<Docket> = Docket::below(&stale, &Snapshot::take(&full, &stamp).unwrap()).collect();
    let head = losers.iter().rfind(|id| id.account == fixture.address(0)).unwrap();
    Pruning::adopt(&mut stale, Snapshot::take(&full, &stamp).unwrap(), None);
    for (id, block) in dockets.iter().flat_map(|docket| docket.contents(&fixture.network)) {
        losers.contains(&id).then(|| stale.insert_dead(&id, &block, None));
    }
    let (mut gossip, now) = (Gossip::new(Policy::MESH), Duration::ZERO);
    let mut merge = Merge::open(&stale, MemoryDisk::default(), fixture.key(1), None, &[0; 32]);
    merge.link_up(now, Peer(0), fixture.address(2));

    let account = head.account.prefix().to_be_bytes();
    let later = Item::Head { account, seq: head.seq + 2, hash: [0; 4] };
    merge.receive(now, &mut stale, &mut gossip, Peer(0), Message::Strays(vec![(later, 6)])).unwrap();
    let said = merge.poll(now, &stale, &mut gossip, HEALTH);
    assert!(said.contains(&(Peer(0), Message::WantStrays(vec![(later, head.seq + 1)]))), "{said:?}");
}

#[test]
fn a_docket_shows_the_owner_her_payments_and_outlives_a_flipped_bit() {
    let Scene { fixture, full, stale, stamp, losers } = scene();
    let (mut disk, network) = (MemoryDisk::default(), &fixture.network);
    let docket = Docket::below(&stale, &Snapshot::take(&full, &stamp).unwrap()).next().unwrap();
    let mut dockets = Dockets::open(&mut disk, network, Some(fixture.address(10))).unwrap();
    dockets.add(&mut disk, &docket).unwrap();
    let shown: BTreeSet<_> = losers.iter().filter(|id| dockets.payment(id).is_some()).map(|id| id.account).collect();
    assert_eq!(shown, [fixture.address(10)].into());
    let blocks_after = |damage: &dyn Fn(&mut Vec<u8>)| {
        let mut disk = disk.copy();
        disk.tamper(|_, bytes, _| damage(bytes));
        Dockets::open(&mut disk, network, Some(fixture.address(10))).unwrap().blocks() as usize
    };
    for from_end in [0, 3, 4, 1000, 100_000] {
        assert_eq!(blocks_after(&|bytes| *bytes.iter_mut().nth_back(from_end).unwrap() ^= 16), docket.blocks());
    }
    assert_eq!(blocks_after(&|bytes| bytes.truncate(5000)), 0, "a crash left it unfinished");
}

#[test]
fn an_extract_proves_one_height_and_no_other() {
    let Scene { fixture, full, stamp, .. } = scene();
    let (census, network) = (Census::take(&full, 1).unwrap(), &fixture.network);
    for address in (0..PEOPLE).step_by(9).map(|who| fixture.address(who)) {
        let extract = census.extract(&full, &address).unwrap();
        assert!(extract.is_of(network, &stamp, &address));
        assert_eq!(extract.height(&address), full.anchored(full.account(&address).unwrap()));
        let mut bytes = postcard::to_stdvec(&extract).unwrap();
        let height = 32 + bytes.windows(32).position(|window| window == address.0).unwrap();
        bytes[height] += 1;
        assert!(!postcard::from_bytes::<kestrel_lattice::Extract>(&bytes).unwrap().is_of(network, &stamp, &address));
    }
}
