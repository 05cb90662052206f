//! Settlement under crashes, rivals and forgetful books, on every database to hand.

mod rig;

use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;

use kestrel_lattice::fixture::{Fixture, send};
use kestrel_lattice::*;
use kestrel_ledger::*;
use rand::Rng;
use rig::*;

/// Books whose every append reports failure, whether or not it `lands`.
struct Doubtful<'a> {
    books: &'a mut dyn Books,
    lands: bool,
}

impl Books for Doubtful<'_> {
    fn network(&self) -> &Network {
        self.books.network()
    }

    fn tip(&mut self) -> Result<Tip, BooksError> {
        self.books.tip()
    }

    fn entry(&mut self, number: u64) -> Result<Entry, BooksError> {
        self.books.entry(number)
    }

    fn append(&mut self, entry: &Entry) -> Result<(), BooksError> {
        if self.lands {
            self.books.append(entry)?;
        }
        Err(BooksError::Failed("the connection broke".into()))
    }

    fn postings(&mut self, skip: u64, most: u32) -> Result<Vec<Posting>, BooksError> {
        self.books.postings(skip, most)
    }
}

fn in_memory(network: &Network) -> Sqlite {
    Sqlite::create(Path::new(":memory:"), network).expect("there is memory")
}

/// Two processes share the books. Each may crash between any two steps, lose its log, or not hear of its commit.
fn two_processes_settle(seed: u64, books: &mut dyn Books) {
    let mut economy = Economy::new(seed);
    let fixture = economy.fixture.clone();
    let mut processes = [(); 2].map(|()| (Process::new(&fixture), None::<Errand>, None::<Outcome>));
    let mut released = BTreeMap::<u64, Checkpoint>::new();
    for _ in 0..400 {
        let (process, errand, outcome) = &mut processes[economy.rng.random_range(0..2)];
        match economy.rng.random_range(0..40) {
            0 => (*process, *errand, *outcome) = (Process::new(&fixture), None, None),
            1 => {
                let lattice = Lattice::new(fixture.network.clone(), process.lattice.store().clone());
                (*process, *errand, *outcome) = (Process { lattice, ..Process::new(&fixture) }, None, None);
            }
            2..8 => {
                economy.grow(2);
                economy.show(&mut process.lattice);
            }
            8..10 => {
                released.values().for_each(|checkpoint| _ = process.lattice.insert_checkpoint(checkpoint));
                process.lattice.update();
            }
            draw => match (errand.take(), outcome.take()) {
                (Some(errand), _) if draw < 14 => {
                    *outcome = Some(errand.run(&mut Doubtful { books, lands: draw < 12 }));
                }
                (Some(errand), _) => *outcome = Some(errand.run(books)),
                (_, Some(outcome)) => _ = process.settlement.release(&mut process.lattice, outcome),
                (None, None) => *errand = process.prepare(),
            },
        }
        let committed = books.tip().expect("the books answer").number;
        for checkpoint in process.checkpoints() {
            assert!(checkpoint.number <= committed && !checkpoint.heads.is_empty(), "seed {seed}");
            assert_eq!(*released.entry(checkpoint.number).or_insert(checkpoint.clone()), checkpoint, "seed {seed}");
        }
    }
    let mut last = Process::new(&fixture);
    economy.show(&mut last.lattice);
    last.finish(books);
    assert!(released.values().zip(last.checkpoints()).all(|(early, late)| *early == late), "seed {seed}");
    assert!(last.lattice.propose(1).heads.is_empty() && last.lattice.provisional() == 0, "seed {seed}");
    audit(books, &last.lattice);
}

#[test]
fn each_number_is_released_once_and_everything_settles() {
    let network = Economy::new(0).fixture.network;
    (0..100).for_each(|seed| two_processes_settle(seed, &mut in_memory(&network)));
    for seed in 100..103 {
        Place::all(&network).iter().for_each(|place| two_processes_settle(seed, &mut *place.connect()));
    }
}

/// A process that has settled a growing economy.
fn settled(economy: &mut Economy, books: &mut dyn Books) -> Process {
    let mut process = Process::new(&economy.fixture);
    for _ in 0..4 {
        economy.grow(15);
        economy.show(&mut process.lattice);
        process.finish(books);
    }
    process
}

#[test]
fn a_ledger_shown_checkpoints_that_it_forgot_signs_nothing_until_they_are_in_its_books() {
    for seed in 0..4 {
        let mut economy = Economy::new(seed);
        let network = economy.fixture.network.clone();
        let checkpoints = settled(&mut economy, &mut in_memory(&network)).checkpoints();
        economy.grow(10);
        for place in Place::all(&network) {
            let (mut process, mut books) = (Process::new(&economy.fixture), place.connect());
            economy.show(&mut process.lattice);
            process.lattice.insert_checkpoint(&checkpoints[checkpoints.len() - 1]);
            process.finish(&mut *books);
            assert_eq!((process.settlement.state(), books.tip()), (State::Behind, Ok(Tip::default())));

            process.lattice.insert_checkpoint(&Checkpoint { signature: Default::default(), ..checkpoints[0].clone() });
            checkpoints.iter().for_each(|checkpoint| _ = process.lattice.insert_checkpoint(checkpoint));
            process.lattice.update();
            process.finish(&mut *books);
            assert_eq!((process.settlement.state(), process.lattice.provisional()), (State::Signing, 0));
            assert_eq!(books.entry(1).unwrap().checkpoint(), &checkpoints[0], "it is signed again");
            audit(&mut *books, &process.lattice);
        }
    }
}

#[test]
fn a_ledger_listens_before_it_first_signs() {
    let economy = Economy::new(0);
    let (mut process, mut books) = (Process::new(&economy.fixture), in_memory(&economy.fixture.network));
    process.settlement = Settlement::new(economy.fixture.ledger.clone(), Pace::ALONE, Duration::ZERO);
    economy.show(&mut process.lattice);
    while process.now < Pace::ALONE.listen {
        assert_eq!(books.tip(), Ok(Tip::default()));
        process.step(&mut books).unwrap();
    }
    assert_eq!(process.lattice.provisional(), 0);
}

#[test]
fn a_commit_that_meets_a_rival_is_never_released_and_signing_stops() {
    let economy = Economy::new(0);
    let Economy { fixture, blocks, .. } = &economy;
    let rival = Checkpoint::sign(&fixture.network, &fixture.ledger, 1, Default::default(), vec![blocks[0].0]);
    let (mut process, mut books) = (Process::new(fixture), in_memory(&fixture.network));
    economy.show(&mut process.lattice);
    process.step(&mut books).unwrap();
    let outcome = process.prepare().unwrap().run(&mut books);
    process.lattice.insert_checkpoint(&rival);
    process.lattice.update();
    process.settlement.release(&mut process.lattice, outcome).unwrap();
    process.finish(&mut books);
    assert_eq!((process.settlement.state(), process.checkpoints()), (State::Schism(1), vec![rival]));
    assert_eq!(books.tip().unwrap().number, 1);
}

#[test]
fn nothing_is_signed_during_a_schism() {
    let mut economy = Economy::new(0);
    let mut books = in_memory(&economy.fixture.network);
    let mut process = settled(&mut economy, &mut books);
    let (tip, Economy { fixture, blocks, .. }) = (books.tip(), &economy);
    let rival = Checkpoint::sign(&fixture.network, &fixture.ledger, 1, Default::default(), vec![blocks[0].0]);
    process.lattice.insert_checkpoint(&rival);
    economy.grow(10);
    economy.show(&mut process.lattice);
    process.finish(&mut books);
    assert_eq!((process.settlement.state(), books.tip()), (State::Schism(1), tip));
}

/// Adds a signed block to a ledger's lattice.
fn add(process: &mut Process, fixture: &Fixture, account: u64, after: BlockId, body: Body) -> BlockId {
    let block = Block::after(&after, body);
    let id = fixture.network.id(&block);
    process.lattice.insert(&id, &block, Some(&StoredProof::Signed(fixture.key(account).sign_block(&id))));
    process.lattice.update();
    id
}

/// The cheat pays, the money goes round and round, and the cheat then wins the old fork by claiming the last of it.
#[test]
fn a_fork_won_by_a_block_that_descends_from_the_loser_makes_no_large_checkpoint() {
    let economy = Economy::new(0);
    let (fixture, to) = (&economy.fixture, |account| economy.fixture.address(account));
    let (mut process, mut books) = (Process::new(fixture), in_memory(&fixture.network));
    economy.show(&mut process.lattice);
    let mut heads: Vec<BlockId> = economy.blocks[..3].iter().map(|(id, ..)| *id).collect();
    let fork = economy.blocks[ACCOUNTS as usize].0;
    let loser = add(&mut process, fixture, 0, fork, send(to(1), 10));
    let mut source = loser;
    for (payee, next) in (0..100).flat_map(|_| [(1, 2), (2, 1)]) {
        let receive = add(&mut process, fixture, payee, heads[payee as usize], Body::Receive { source });
        source = add(&mut process, fixture, payee, receive, send(to(next), 1));
        heads[payee as usize] = source;
    }
    let claim = |cents| Body::Receive { source: fixture.network.id(&Block::after(&heads[2], send(to(0), cents))) };
    let cents = (1..).find(|cents| fixture.network.id(&Block::after(&fork, claim(*cents))).hash < loser.hash).unwrap();
    add(&mut process, fixture, 2, heads[2], send(to(0), cents));
    add(&mut process, fixture, 0, fork, claim(cents));

    process.finish(&mut books);
    let postings = books.postings(0, 1000).unwrap();
    assert!(postings.chunk_by(|a, b| a.checkpoint == b.checkpoint).all(|one| one.len() <= PACE.most));
    assert_eq!(process.lattice.status(process.lattice.find(&loser).unwrap()).verdict, Verdict::Lost);
    assert_eq!(process.lattice.provisional(), 0);
    audit(&mut books, &process.lattice);
}

#[test]
fn money_that_comes_after_its_receive_is_credited_late_in_every_database() {
    let economy = Economy::new(0);
    let (fixture, to) = (&economy.fixture, |account| economy.fixture.address(account));
    for place in Place::all(&fixture.network) {
        let (mut process, mut books) = (Process::new(fixture), place.connect());
        economy.show(&mut process.lattice);
        let grant = add(&mut process, fixture, 0, economy.blocks[ACCOUNTS as usize].0, send(to(1), 5));
        let slow = fixture.network.id(&Block::after(&grant, send(to(1), 70)));
        let early = add(&mut process, fixture, 1, economy.blocks[1].0, Body::Receive { source: slow });
        let head = add(&mut process, fixture, 1, early, Body::Receive { source: grant });
        let spend = add(&mut process, fixture, 1, head, send(to(2), 75));
        process.finish(&mut *books);
        let lattice = &process.lattice;
        assert!(lattice.is_anchored(lattice.find(&early).unwrap()) && lattice.waiting().len() == 2);

        add(&mut process, fixture, 0, grant, send(to(1), 70));
        process.finish(&mut *books);
        let postings = books.postings(0, 1000).unwrap();
        let last = postings[postings.len() - 2..].iter().map(|it| (it.id, it.change, it.late.map(|late| late.cents)));
        assert_eq!(last.collect::<Vec<_>>(), [(slow, -70, Some(70)), (spend, -75, None)]);
        audit(&mut *books, &process.lattice);
    }
}

/// The winning rival cannot be anchored, because it waits. Yet a send has been rejected on its strength.
#[test]
fn a_loser_does_not_win_at_a_ledger_that_has_lost_its_block_log() {
    let economy = Economy::new(0);
    let (fixture, to) = (&economy.fixture, |account| economy.fixture.address(account));
    let (mut process, mut books) = (Process::new(fixture), in_memory(&fixture.network));
    economy.show(&mut process.lattice);
    let fork = economy.blocks[ACCOUNTS as usize].0;
    let loser = add(&mut process, fixture, 0, fork, send(to(1), 10));
    let invented = |seq| Body::Receive { source: BlockId { seq, ..economy.blocks[2].0 } };
    let rival = (1..).map(invented).find(|body| fixture.network.id(&Block::after(&fork, body.clone())) < loser);
    add(&mut process, fixture, 0, fork, rival.unwrap());
    let claim = add(&mut process, fixture, 1, economy.blocks[1].0, Body::Receive { source: loser });
    let bounced = add(&mut process, fixture, 1, claim, send(to(2), 10));
    process.finish(&mut books);

    let mut restored = Process::new(fixture);
    restored.finish(&mut books);
    add(&mut restored, fixture, 0, fork, send(to(1), 10));
    restored.finish(&mut books);
    let status = |id| restored.lattice.status(restored.lattice.find(&id).unwrap());
    assert_eq!((status(bounced).verdict, status(bounced).is_final), (Verdict::Unfunded, true));
    assert_eq!(status(loser).verdict, Verdict::Lost);
}

#[test]
fn an_entry_waits_for_the_slice_that_proves_its_loser() {
    let Economy { fixture, blocks, .. } = Economy::new(0);
    let (mut books, mut ledger) = (in_memory(&fixture.network), Process::new(&fixture));
    let insert = |ledger: &mut Process, block: Block, is_signed: bool| {
        let id = fixture.network.id(&block);
        ledger.lattice.insert(&id, &block, is_signed.then(StoredProof::default).as_ref());
        ledger.lattice.update();
        id
    };
    let [cheat, payee] = [1, 2].map(|who| insert(&mut ledger, blocks[who].1.clone(), true));
    insert(&mut ledger, Block::after(&cheat, send(payee.account, 1)), true);
    ledger.finish(&mut books);

    ledger.is_admitting = true;
    let loser = insert(&mut ledger, Block::after(&cheat, send(payee.account, 2)), false);
    let claim = insert(&mut ledger, Block::after(&payee, Body::Receive { source: loser }), true);
    ledger.finish(&mut books);
    insert(&mut ledger, Block::after(&loser, send(payee.account, 3)), true);
    ledger.finish(&mut books);

    let mut restored = Process::new(&fixture);
    restored.finish(&mut books);
    let [loser, claim] = [loser, claim].map(|id| restored.lattice.find(&id).expect("the books have it"));
    assert!(restored.lattice.status(claim).is_final && restored.lattice.is_provable(loser));
}
