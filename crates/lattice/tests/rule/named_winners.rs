//! A named winner kills its rivals and does nothing else, in any order of arrival and across restarts, until a new ledger key voids it.

use kestrel_lattice::{BlockStatus, Handover, SecretKey, Successor};

use super::*;

const DEAD: BlockStatus = BlockStatus { verdict: Verdict::Lost, is_final: true };
const APPLIED: BlockStatus = BlockStatus { verdict: Verdict::Applied, is_final: false };

/// Batches that name some of the blocks which these checkpoints anchor, whether or not those have rivals.
fn true_batches(fixture: &Fixture, items: &[Item], rng: &mut StdRng) -> Vec<WinnerBatch> {
    let (mut ledger, mut batches) = (empty(fixture), Vec::new());
    for item in items {
        insert(&mut ledger, item);
        ledger.update();
        let anchored = ledger.refs(0..ledger.len()).filter(|at| ledger.is_anchored(*at)).map(|at| ledger.id(at));
        let winners = Vec::from_iter(anchored.filter(|id| id.seq > 0 && rng.random_bool(0.4)).take(WinnerBatch::MOST));
        if !winners.is_empty() {
            batches.push(WinnerBatch::sign(&fixture.network, &fixture.ledger, ledger.last_checkpoint(), winners));
        }
    }
    batches
}

fn restarted(lattice: &Lattice<MemoryStore>) -> Lattice<MemoryStore> {
    Lattice::new(lattice.network().with_handover(None), lattice.store().clone())
}

fn restarted_from_snapshot(lattice: &mut Lattice<MemoryStore>) -> Lattice<MemoryStore> {
    let mut bytes = lattice.begin_snapshot();
    bytes.extend(lattice.continue_snapshot(usize::MAX).unwrap().0);
    lattice.store_mut().snapshot = Some(bytes);
    restarted(lattice)
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2_000))]

    #[test]
    fn any_order_gives_the_plain_rule_s_verdicts(seed: u64) {
        check_any_order(seed)?;
    }
}

fn check_any_order(seed: u64) -> Result<(), TestCaseError> {
    let (fixture, mut rng) = (Fixture::new(seed), StdRng::seed_from_u64(seed));
    let mut items = tangle(&fixture, &mut rng, IN_GRACE);
    let batches = true_batches(&fixture, &items, &mut rng);
    let gaps = *[0.0, 0.05, 0.2].choose(&mut rng).unwrap();
    items.retain(|_| !rng.random_bool(gaps));
    items.extend(batches.iter().cloned().map(Item::Winners));

    let mut in_order = empty(&fixture);
    items.iter().for_each(|item| insert(&mut in_order, item));
    in_order.update();

    items.shuffle(&mut rng);
    let (mut shuffled, mut finals, mut named) = (empty(&fixture), BTreeMap::new(), Vec::new());
    for item in &items {
        insert(&mut shuffled, item);
        shuffled.update();
        shuffled = match rng.random_range(0..30) {
            0 => restarted(&shuffled),
            1 => restarted_from_snapshot(&mut shuffled),
            _ => shuffled,
        };
        if let Item::Winners(batch) = item {
            named.extend(&batch.winners);
        }
        let is_anchored = |id: &BlockId| shuffled.find(id).is_some_and(|at| shuffled.is_anchored(at));
        let due = BTreeSet::from_iter(named.iter().copied().filter(|id| !is_anchored(id)));
        prop_assert!(shuffled.enforced_winners().eq(due));
        let (said, due) = plain::said_and_due(&shuffled);
        prop_assert_eq!(&said, &due);
        prop_assert_eq!(shuffled.equivocation(), None);
        prop_assert!(finals.iter().all(|(id, status)| said.statuses[id] == *status), "final is for ever");
        finals = said.statuses.into_iter().filter(|(_, status)| status.is_final).collect();
    }
    check_postings(&shuffled);
    prop_assert_eq!(plain::said_and_due(&in_order).0, plain::said_and_due(&shuffled).0);
    prop_assert_eq!((in_order.digest(), cheats(&in_order)), (shuffled.digest(), cheats(&shuffled)));
    Ok(())
}

/// The agency's `open`, three rival mints with the lowest hash first, and a lattice that holds only the `open` and the lowest.
struct Rivals {
    fixture: Fixture,
    blocks: [Block; 3],
    ids: [BlockId; 3],
    lattice: Lattice<MemoryStore>,
}

impl Rivals {
    fn new() -> Self {
        let fixture = Fixture::new(1);
        let (mut lattice, open) = (empty(&fixture), fixture.open(0));
        let mut blocks = [1, 2, 3].map(|cents| Block::after(&fixture.network.id(&open), mint(cents)));
        blocks.sort_by_key(|block| fixture.network.id(block));
        for block in [&open, &blocks[0]] {
            let id = fixture.network.id(block);
            lattice.insert(&id, block, Some(&kestrel_lattice::StoredProof::Signed(fixture.key(0).sign_block(&id))));
        }
        lattice.update();
        Self { ids: blocks.each_ref().map(|block| fixture.network.id(block)), fixture, blocks, lattice }
    }

    fn add(&mut self, item: Item) {
        insert(&mut self.lattice, &item);
        self.lattice.update();
    }

    fn add_block(&mut self, rival: usize) {
        self.add(Item::Block(self.blocks[rival].clone()));
    }

    /// The first checkpoint of a ledger that has anchored this rival.
    fn checkpoint(&self, rival: usize) -> Checkpoint {
        Checkpoint::sign(&self.fixture.network, &self.fixture.ledger, 1, Hash::default(), vec![self.ids[rival]])
    }

    fn name(&mut self, key: &SecretKey, checkpoint: &Checkpoint, rival: usize) {
        let network = &self.fixture.network;
        let batch =
            WinnerBatch::sign(network, key, (checkpoint.number, checkpoint.hash(network)), vec![self.ids[rival]]);
        assert!(batch.is_authentic(self.lattice.network()));
        self.add(Item::Winners(batch));
    }

    fn name_truly(&mut self, rival: usize) {
        self.name(&self.fixture.ledger.clone(), &self.checkpoint(rival), rival);
    }

    /// It must be the same after a restart.
    fn status(&self, rival: usize) -> BlockStatus {
        let [now, later] = [&self.lattice, &restarted(&self.lattice)]
            .map(|lattice| (lattice.status(lattice.find(&self.ids[rival]).unwrap()), lattice.equivocation()));
        assert_eq!(now, later);
        now.0
    }
}

#[test]
fn a_name_kills_earlier_and_later_rivals_and_anchors_nothing() {
    let mut rivals = Rivals::new();
    let digest = rivals.lattice.digest();
    rivals.name_truly(2);
    assert_eq!(rivals.status(0), DEAD);
    assert_ne!(rivals.lattice.digest(), digest);
    rivals.add_block(1);
    assert_eq!(rivals.status(1), DEAD);
    rivals.add_block(2);
    assert_eq!(rivals.status(2), APPLIED);
    rivals.add(Item::Checkpoint(rivals.checkpoint(2)));
    assert_eq!(rivals.status(2), BlockStatus { is_final: true, ..APPLIED });
    assert_eq!((rivals.lattice.enforced_winners().count(), rivals.lattice.equivocation()), (0, None));
}

#[test]
fn a_name_is_in_the_digest_even_if_it_kills_nothing() {
    let mut rivals = Rivals::new();
    let digest = rivals.lattice.digest();
    rivals.name_truly(0);
    assert_eq!(rivals.status(0), APPLIED);
    assert_ne!(rivals.lattice.digest(), digest);
}

#[test]
fn two_names_for_one_place_are_an_equivocation_and_the_first_stands() {
    let mut rivals = Rivals::new();
    rivals.name_truly(0);
    let second = Checkpoint { number: 2, ..rivals.checkpoint(1) };
    rivals.name(&rivals.fixture.ledger.clone(), &second, 1);
    assert_eq!((rivals.status(0), rivals.lattice.equivocation()), (APPLIED, Some(2)));
    assert_eq!(rivals.lattice.named_winners().batches().len(), 2, "both are the proof");
}

#[test]
fn a_name_and_a_checkpoint_that_contradict_each_other_are_an_equivocation_in_either_order() {
    for number in [1, 2] {
        let named_by = Checkpoint { number, ..Rivals::new().checkpoint(1) };

        let mut rivals = Rivals::new();
        rivals.name(&rivals.fixture.ledger.clone(), &named_by, 1);
        rivals.add(Item::Checkpoint(rivals.checkpoint(0)));
        assert_eq!((rivals.status(0), rivals.lattice.equivocation()), (DEAD, Some(1)));

        let mut rivals = Rivals::new();
        rivals.add(Item::Checkpoint(rivals.checkpoint(0)));
        rivals.name(&rivals.fixture.ledger.clone(), &named_by, 1);
        assert_eq!(rivals.status(0), BlockStatus { is_final: true, ..APPLIED });
        assert_eq!(rivals.lattice.equivocation(), Some(number));
    }
}

#[test]
fn a_name_that_its_checkpoint_has_not_anchored_is_an_equivocation() {
    let mut rivals = Rivals::new();
    let Fixture { network, ledger, .. } = rivals.fixture.clone();
    let checkpoint = Checkpoint::sign(&network, &ledger, 1, Hash::default(), Vec::new());
    rivals.name(&ledger, &checkpoint, 1);
    rivals.add(Item::Checkpoint(checkpoint));
    assert_eq!((rivals.status(0), rivals.lattice.equivocation()), (DEAD, Some(1)));
}

#[test]
fn a_new_ledger_key_voids_a_name_once_its_repeats_count() {
    let mut rivals = Rivals::new();
    rivals.name_truly(2);
    let (network, key) = (rivals.fixture.network.clone(), SecretKey::from_seed([7; 32]));
    let successor = Successor { key: key.public(), after: 0, repeats_to: 2 };
    let handover = Some(Box::new(Handover::sign(&network, &rivals.fixture.key(0), 1, successor)));
    let carrier = Checkpoint { handover, ..Checkpoint::sign(&network, &key, 1, Hash::default(), Vec::new()) };
    let repeat = Checkpoint::sign(&network, &key, 2, carrier.hash(&network), Vec::new());

    rivals.add(Item::Checkpoint(carrier));
    assert!(rivals.lattice.is_switching() && rivals.lattice.named_winners().batches().is_empty());
    assert_eq!(rivals.status(0), DEAD);
    rivals.add(Item::Checkpoint(repeat.clone()));
    assert_eq!(rivals.status(0), APPLIED);

    rivals.name(&key, &Checkpoint::sign(&network, &key, 3, repeat.hash(&network), vec![rivals.ids[1]]), 1);
    assert_eq!((rivals.status(0), rivals.lattice.equivocation()), (DEAD, None));
}
