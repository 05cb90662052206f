//! A flip costs what it changes, however much else is held. On the real log, so that its reads are timed too:
//!
//!     cargo test --release -p kestrel-store --test main flips:: -- --ignored --nocapture

use std::time::{Duration, Instant};

use kestrel_lattice::fixture::{Fixture, mint, send};
use kestrel_lattice::{Block, BlockId, Body, Checkpoint, Hash, Lattice, Verdict};
use kestrel_store::{Folder, Log, MappedFile};

const DEPENDENTS: usize = 10_000;
const MERCHANT_BLOCKS: usize = 100_000;
const LOOT: u64 = 1 << 40;
// Accounts. The crowd only ever pays within itself.
const AGENCY: usize = 0;
const CHEAT: usize = 1;
const FENCE: usize = 2;
const REGULAR: usize = 3;
const SECOND_CHEAT: usize = 4;
const VICTIMS: usize = 5;
const CROWD: usize = VICTIMS + DEPENDENTS;
const CROWD_SIZE: usize = 5_000;

#[derive(Debug, Clone, Copy)]
enum Shape {
    Chain,
    FanOut,
    Merchant,
}

struct Town {
    lattice: Lattice<Log<MappedFile>>,
    heads: Vec<BlockId>,
    crowd_payments: usize,
}

impl Town {
    fn add(&mut self, account: usize, body: Body) -> BlockId {
        let block = Block::after(&self.heads[account], body);
        self.heads[account] = self.lattice.network().id(&block);
        self.lattice.insert(&self.heads[account], &block, None);
        self.heads[account]
    }

    fn pay(&mut self, from: usize, to: usize, cents: u64) -> BlockId {
        let source = self.add(from, send(self.heads[to].account, cents));
        self.add(to, Body::Receive { source });
        source
    }

    fn let_crowd_reach(&mut self, payments: usize) {
        for n in self.crowd_payments..payments {
            self.pay(CROWD + n % CROWD_SIZE, CROWD + n * 7 % CROWD_SIZE, 1);
        }
        self.crowd_payments = payments;
    }

    /// The blocks visited and the time taken to absorb one arrival.
    fn cost(&mut self, arrive: impl FnOnce(&mut Lattice<Log<MappedFile>>)) -> (u64, Duration) {
        let (visits, began) = (self.lattice.visits(), Instant::now());
        arrive(&mut self.lattice);
        self.lattice.update();
        (self.lattice.visits() - visits, began.elapsed())
    }
}

/// What it costs to reject a double spend's dependents, to change only the amounts that they recover, and to restore
/// them by an anchor.
fn flip(shape: Shape, unrelated_blocks: usize) -> [(u64, Duration); 3] {
    let (fixture, scratch) = (Fixture::new(1), tempfile::tempdir().unwrap());
    let (network, mut folder) = (&fixture.network, Folder::lock(scratch.path()).unwrap());
    let lattice = Lattice::new(network.clone(), Log::open(&mut folder, network).unwrap());
    let mut town = Town { lattice, heads: Vec::new(), crowd_payments: 0 };
    for open in (0..CROWD + CROWD_SIZE).map(|n| fixture.open(n as u64)) {
        town.heads.push(network.id(&open));
        town.lattice.insert(&network.id(&open), &open, None);
    }
    town.add(AGENCY, mint(4 * LOOT));
    let grant = town.pay(AGENCY, CHEAT, LOOT);
    for account in (CROWD..CROWD + CROWD_SIZE).chain([REGULAR, SECOND_CHEAT]) {
        town.pay(AGENCY, account, 1_000_000);
    }

    let before = [CHEAT, SECOND_CHEAT].map(|cheat| town.heads[cheat]);
    let small_spend = town.pay(SECOND_CHEAT, FENCE, 5);
    let spend = town.pay(CHEAT, FENCE, LOOT);
    let mut dependents = Vec::new();
    for n in 0..DEPENDENTS {
        // The unrelated history lies between the dependents, as it would in life.
        town.let_crowd_reach((n + 1) * unrelated_blocks / 2 / DEPENDENTS);
        dependents.push(match shape {
            Shape::Chain => town.pay(if n == 0 { FENCE } else { VICTIMS + n - 1 }, VICTIMS + n, LOOT),
            Shape::FanOut | Shape::Merchant => town.pay(FENCE, VICTIMS + n, LOOT / DEPENDENTS as u64),
        });
        if let Shape::Merchant = shape {
            (1..MERCHANT_BLOCKS / DEPENDENTS).for_each(|_| _ = town.pay(REGULAR, FENCE, 1));
        }
    }
    town.lattice.store_mut().commit().unwrap();

    let all_are = |town: &Town, verdict| {
        dependents.iter().all(|id| town.lattice.status(town.lattice.find(id).unwrap()).verdict == verdict)
    };
    let [rival, small_rival] = [(before[0], spend), (before[1], small_spend)].map(|(before, spend)| {
        let mut rivals = (1..).map(|cents| Block::after(&before, send(before.account, cents)));
        rivals.find(|rival| network.id(rival).hash < spend.hash).unwrap()
    });
    let recovered =
        |town: &Town| -> u64 { dependents.iter().map(|id| town.lattice.moved(town.lattice.find(id).unwrap())).sum() };
    let mut heads = vec![grant, spend];
    heads.sort();
    let anchor = Checkpoint::sign(network, &fixture.ledger, 1, Hash::default(), heads);

    assert!(all_are(&town, Verdict::Applied));
    let rejected = town.cost(|lattice| _ = lattice.insert(&network.id(&rival), &rival, None));
    assert!(all_are(&town, Verdict::Unfunded));
    let recovered_before = recovered(&town);
    let reduced = town.cost(|lattice| _ = lattice.insert(&network.id(&small_rival), &small_rival, None));
    assert!(all_are(&town, Verdict::Unfunded));
    assert_eq!(recovered_before - recovered(&town), if let Shape::Chain = shape { 5 * DEPENDENTS as u64 } else { 5 });
    let restored = town.cost(|lattice| _ = lattice.insert_checkpoint(&anchor));
    assert!(all_are(&town, Verdict::Applied));
    [rejected, reduced, restored]
}

fn compare(small: usize, large: usize) {
    for shape in [Shape::Chain, Shape::FanOut, Shape::Merchant] {
        let costs = [small, large].map(|unrelated| {
            let costs @ [rejected, reduced, restored] = flip(shape, unrelated);
            println!(
                "{shape:?} among {unrelated} blocks: rejected {rejected:?}, reduced {reduced:?}, restored {restored:?}"
            );
            costs.map(|(visits, _)| visits)
        });
        assert_eq!(costs[0], costs[1]);
    }
}

#[test]
fn a_flip_visits_the_same_blocks_however_long_the_unrelated_history() {
    compare(0, 50_000);
}

#[test]
#[ignore = "a benchmark"]
fn among_five_million_blocks() {
    compare(50_000, 5_000_000);
}
