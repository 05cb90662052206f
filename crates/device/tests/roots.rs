//! Which root a full node proves at, and which roots it passes on.

use std::time::Duration;

use kestrel_device::{FullNeighbour, Roots};
use kestrel_lattice::town::Town;
use kestrel_lattice::{Checkpoint, Domain, Handover, Hash, RollUpSigner, SecretKey, Successor};
use kestrel_proof::{Base, Prover, State, StateRoot};
use kestrel_store::{Disk, MemoryDisk};
use kestrel_sync::{Clock, Peer};

struct Node {
    town: Town,
    disk: MemoryDisk,
    roots: Roots<<MemoryDisk as Disk>::File>,
    now: Duration,
}

impl Node {
    /// It has counted checkpoint 1, and has no root.
    fn new() -> Self {
        let (town, mut disk) = (Town::new(&[1000, 1000]), MemoryDisk::default());
        let roots = Roots::open(&mut disk, &town.lattice).unwrap();
        Self { town, disk, roots, now: Duration::ZERO }
    }

    /// The true root of the last checkpoint.
    fn last_root(&self) -> StateRoot {
        let lattice = &self.town.lattice;
        let hash = State::new(lattice).update(lattice, usize::MAX).unwrap();
        StateRoot::sign(lattice.network(), &self.town.fixture.ledger, lattice.last_checkpoint().0, hash, 0)
    }

    fn any_root(&self, number: u64) -> StateRoot {
        StateRoot::sign(self.town.lattice.network(), &self.town.fixture.ledger, number, Hash::MAX, 0)
    }

    /// Counts a checkpoint with one more payment, and returns its root.
    fn count(&mut self) -> StateRoot {
        self.town.pay(1, 2, 1);
        self.town.anchor();
        self.last_root()
    }

    fn receive(&mut self, root: StateRoot) {
        self.roots.receive(&self.town.lattice, Peer(0), root);
    }

    /// Works for as long as it asks to be woken, and returns the number of the root at which it then proves.
    fn run(&mut self, ledger_key: Option<&SecretKey>) -> Option<u64> {
        let lattice = &self.town.lattice;
        loop {
            let clock = Clock::at(self.now);
            if self.roots.wants_saving() {
                self.roots.save(&mut self.disk).unwrap();
            }
            self.roots.update(lattice, &clock, ledger_key);
            let Some(wake_at) = clock.wake_at() else { break };
            self.now = wake_at;
        }
        assert!(!self.roots.is_busy(lattice));
        let root = self.roots.proving_root()?;
        let base = self.roots.prover(lattice).base((self.town.heads[1].account, root.number), &[], 0);
        assert!(matches!(base, Some((Base::Leaf(_, proof), _)) if proof.root() == Some(root.hash)));
        Some(root.number)
    }

    fn cut_power(&mut self) {
        self.disk.tamper(|_, bytes, synced| bytes.truncate(synced));
        self.roots = Roots::open(&mut self.disk, &self.town.lattice).unwrap();
    }

    /// The numbers of the roots that a neighbour is sent in a minute.
    fn sent_to(&mut self, peer: u64, counted: u64) -> Vec<u64> {
        let mut sent = Vec::new();
        for _ in 0..60 {
            self.now += Duration::from_secs(1);
            let neighbour = FullNeighbour { peer: Peer(peer), counted, is_fed: false };
            let due = self.roots.poll(&self.town.lattice, &Clock::at(self.now), [neighbour].into_iter());
            sent.extend(due.iter().map(|(_, root)| root.number));
        }
        sent
    }
}

#[test]
fn a_node_proves_at_its_newest_root_however_many_checkpoints_follow_and_after_a_power_cut() {
    let mut node = Node::new();
    assert_eq!(node.run(None), None);
    node.receive(node.last_root());
    assert_eq!(node.run(None), Some(1));
    let roots: Vec<StateRoot> = (2..=100).map(|_| node.count()).collect();
    assert_eq!(node.run(None), Some(1));
    node.cut_power();
    assert_eq!(node.run(None), Some(1));

    // A root that is older than the last checkpoint is still news.
    node.receive(roots[48]);
    assert_eq!(node.run(None), Some(50));
    node.receive(roots[8]);
    assert_eq!(node.run(None), Some(50));
}

#[test]
fn a_recent_root_ends_the_scan_for_an_old_one() {
    let mut node = Node::new();
    // One slice of work scans fewer checkpoints than this.
    (0..70_000).for_each(|_| node.town.anchor());
    node.receive(node.last_root());
    (0..300).for_each(|_| node.town.anchor());
    node.roots.update(&node.town.lattice, &Clock::default(), None);
    assert!(node.roots.is_busy(&node.town.lattice));
    let recent = node.count();
    node.receive(recent);
    node.roots.update(&node.town.lattice, &Clock::default(), None);
    assert_eq!(node.roots.proving_root(), Some(recent));
}

#[test]
fn a_flood_of_roots_that_are_ahead_does_not_displace_the_one_in_use() {
    let mut node = Node::new();
    node.receive(node.last_root());
    (2..3000).for_each(|number| node.receive(node.any_root(number)));
    assert_eq!(node.run(None), Some(1));
    node.cut_power();
    assert_eq!(node.run(None), Some(1));
}

#[test]
fn after_false_roots_it_goes_back_to_the_last_true_one() {
    let mut node = Node::new();
    node.receive(node.last_root());
    for number in 2..40 {
        node.count();
        node.receive(node.any_root(number));
        assert_eq!((node.run(None), node.roots.false_root()), (Some(1), Some(number)));
    }
    node.cut_power();
    assert_eq!((node.run(None), node.roots.false_root()), (Some(1), Some(39)));
    assert_eq!(node.sent_to(1, 39), [1]);
    let root = node.count();
    node.receive(root);
    assert_eq!(node.run(None), Some(40));
}

#[test]
fn the_ledger_proves_between_its_signatures() {
    let mut node = Node::new();
    let key = node.town.fixture.ledger.clone();
    assert_eq!(node.run(Some(&key)), Some(1));
    let root = node.count();
    node.roots.update(&node.town.lattice, &Clock::at(node.now), Some(&key));
    assert_eq!(node.roots.proving_root().map(|root| root.number), Some(1));
    node.run(Some(&key));
    assert_eq!(node.roots.proving_root(), Some(root));
}

#[test]
fn a_neighbour_gets_the_newest_root_that_it_can_use() {
    let mut node = Node::new();
    let root = node.count();
    node.count();
    node.receive(root);
    node.receive(node.any_root(9));
    node.run(None);
    assert_eq!(node.sent_to(1, 3), [2], "the root in use is not that of the last checkpoint");
    assert_eq!(node.sent_to(2, 10), [9], "the neighbour has counted more");
    assert_eq!([node.sent_to(3, 1), node.sent_to(3, 2), node.sent_to(3, 2)], [vec![2], vec![2], vec![]]);
    node.roots.receive(&node.town.lattice, Peer(4), node.any_root(50));
    assert_eq!(node.sent_to(4, 3), [2], "the neighbour's own root is of no use to it yet");
}

#[test]
fn a_new_ledger_key_voids_only_the_roots_after_its_handover() {
    for has_void_root in [false, true] {
        let mut node = Node::new();
        node.receive(node.last_root());
        let (_, stands) = node.town.lattice.last_checkpoint();
        let void = node.count();
        if has_void_root {
            node.receive(void);
        }
        node.run(None);

        let (network, key) = (node.town.fixture.network.clone(), SecretKey::from_seed([5; 32]));
        let successor = Successor { key: key.public(), after: 1, repeats_to: 3 };
        let handover = Some(Box::new(Handover::sign(&network, &node.town.keys[0], 1, successor)));
        let unsigned = Checkpoint { handover, ..Checkpoint::sign(&network, &key, 2, stands, Vec::new()) };
        let carrier = Checkpoint { signature: key.sign(Domain::Checkpoint, &unsigned.hash(&network)), ..unsigned };
        node.town.lattice.insert_checkpoint(&carrier);
        node.town.lattice.update();
        assert!(node.town.lattice.is_switching() && !node.roots.is_ready(&node.town.lattice));
        assert_eq!(node.run(None), if has_void_root { None } else { Some(1) });

        // The repeat anchors the send but not its receive, so the new state differs from the void one.
        let repeat = Checkpoint::sign(&network, &key, 3, carrier.hash(&network), vec![node.town.heads[1]]);
        node.town.lattice.insert_checkpoint(&repeat);
        node.town.lattice.update();
        node.town.fixture.ledger = key;
        node.receive(node.last_root());
        assert_eq!((node.run(None), node.roots.false_root()), (Some(3), None));
    }
}

/// The node has counted a thief's checkpoint 2. The new key follows the true checkpoint 2, so that number is not void.
#[test]
fn a_thief_s_root_raises_no_alarm_once_the_key_is_replaced() {
    let mut node = Node::new();
    let (_, shared) = node.town.lattice.last_checkpoint();
    let first = node.town.lattice.checkpoints_numbered(1).next().unwrap();
    let stolen = node.count();
    node.receive(stolen);
    assert_eq!(node.run(None), Some(2));

    let (network, key) = (node.town.fixture.network.clone(), SecretKey::from_seed([5; 32]));
    let last = Checkpoint::sign(&network, &node.town.fixture.ledger, 2, shared, Vec::new());
    let successor = Successor { key: key.public(), after: 2, repeats_to: 3 };
    let milestones = vec![(1, shared), (2, last.hash(&network))];
    let handover = Some(Handover::sign_with_milestones(&network, &node.town.keys[0], 1, successor, milestones).into());
    let carrier = Checkpoint { handover, ..Checkpoint::sign(&network, &key, 3, last.hash(&network), Vec::new()) };
    for checkpoint in [&carrier, &first, &last] {
        node.town.lattice.insert_checkpoint(checkpoint);
        node.town.lattice.update();
    }
    assert_eq!(node.town.lattice.last_checkpoint().0, 3);
    assert_eq!((node.run(None), node.roots.false_root()), (None, None));

    node.town.fixture.ledger = key;
    node.receive(node.any_root(3));
    assert_eq!((node.run(None), node.roots.false_root()), (None, Some(3)), "the new key's roots are still checked");
}

#[test]
fn a_root_inside_a_gap_is_not_checked_and_the_one_at_its_end_is() {
    let mut ledger = Node::new();
    let roots = Vec::from_iter((2..=64).map(|_| ledger.count()));
    let (source, key) = (&ledger.town.lattice, &ledger.town.fixture.ledger);
    let roll_up = RollUpSigner::new(64).advance(source, key, usize::MAX)[0];
    let mut heads = Vec::from_iter(source.last_heads(1..=64).into_iter().map(|at| source.id(at)));
    heads.sort();

    let mut node = Node::new();
    source.refs(0..source.len()).for_each(|at| _ = node.town.lattice.insert(&source.id(at), &source.block(at), None));
    node.town.lattice.insert_roll_up(&roll_up, &heads);
    node.town.lattice.update();
    node.receive(roots[30]);
    assert_eq!((node.run(None), node.roots.false_root()), (None, None));
    node.receive(roots[62]);
    assert_eq!((node.run(None), node.roots.false_root()), (Some(64), None));
}
