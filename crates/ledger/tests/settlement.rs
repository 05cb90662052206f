//! Settlement under crashes, rivals and forgetful databases, on every database to hand.

use std::collections::BTreeMap;

use crate::rig::*;
use kestrel_lattice::fixture::{Fixture, send};
use kestrel_lattice::*;
use kestrel_ledger::*;
use rand::Rng;

/// A database whose every append reports failure, whether or not it `lands`.
struct Doubtful<'a> {
    database: &'a mut dyn Database,
    lands: bool,
}

impl Database for Doubtful<'_> {
    fn network(&self) -> &Network {
        self.database.network()
    }

    fn tip(&mut self) -> Result<Tip, DatabaseError> {
        self.database.tip()
    }

    fn entry(&mut self, number: u64) -> Result<Entry, DatabaseError> {
        self.database.entry(number)
    }

    fn append(&mut self, entry: &Entry) -> Result<(), DatabaseError> {
        if self.lands {
            self.database.append(entry)?;
        }
        Err(DatabaseError::Failed("the connection broke".into()))
    }

    fn postings(&mut self, skip: u64, most: u32) -> Result<Vec<Posting>, DatabaseError> {
        self.database.postings(skip, most)
    }

    fn notes(&mut self) -> Result<Notes, DatabaseError> {
        self.database.notes()
    }

    fn write_notes(&mut self, changes: &NoteChanges) -> Result<(), DatabaseError> {
        self.database.write_notes(changes)
    }
}

/// Two processes share the database. Each may crash between any two steps, lose its log, or not hear of its commit.
fn two_processes_settle(seed: u64, database: &mut dyn Database) {
    let mut economy = Economy::new(seed);
    let fixture = economy.fixture.clone();
    let mut processes = [(); 2].map(|()| (Process::new(&fixture), None::<Request>, None::<Response>));
    let mut released = BTreeMap::<u64, Checkpoint>::new();
    for _ in 0..400 {
        let (process, request, response) = &mut processes[economy.rng.random_range(0..2)];
        match economy.rng.random_range(0..40) {
            0 => (*process, *request, *response) = (Process::new(&fixture), None, None),
            1 => {
                let lattice = Lattice::new(fixture.network.clone(), process.lattice.store().clone());
                (*process, *request, *response) = (Process { lattice, ..Process::new(&fixture) }, None, None);
            }
            2..8 => {
                economy.grow(2);
                economy.show(&mut process.lattice);
            }
            8..10 => {
                released.values().for_each(|checkpoint| _ = process.lattice.insert_checkpoint(checkpoint));
                process.lattice.update();
            }
            draw => match (request.take(), response.take()) {
                (Some(request), _) if draw < 14 => {
                    *response = Some(request.run(&mut Doubtful { database, lands: draw < 12 }));
                }
                (Some(request), _) => *response = Some(request.run(database)),
                (_, Some(response)) => _ = process.settlement.release(&mut process.lattice, response),
                (None, None) => *request = process.prepare(),
            },
        }
        let committed = database.tip().expect("the database answers").number;
        for checkpoint in process.checkpoints() {
            assert!(checkpoint.number <= committed && !checkpoint.heads.is_empty(), "seed {seed}");
            assert_eq!(*released.entry(checkpoint.number).or_insert(checkpoint.clone()), checkpoint, "seed {seed}");
        }
    }
    let mut last = Process::new(&fixture);
    economy.show(&mut last.lattice);
    last.finish(database);
    assert!(released.values().zip(last.checkpoints()).all(|(early, late)| *early == late), "seed {seed}");
    assert!(last.lattice.propose(1).heads.is_empty() && last.lattice.provisional() == 0, "seed {seed}");
    audit(database, &last.lattice);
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
fn settled(economy: &mut Economy, database: &mut dyn Database) -> Process {
    let mut process = Process::new(&economy.fixture);
    for _ in 0..4 {
        economy.grow(15);
        economy.show(&mut process.lattice);
        process.finish(database);
    }
    process
}

/// An owner on an old disk needs the signature of her last block.
#[test]
fn a_ledger_that_is_rebuilt_from_its_database_or_a_backup_has_each_last_signature() {
    let last_signatures = |lattice: &Lattice<MemoryStore>| {
        let last = |(_, account)| lattice.winners(account).take(lattice.anchored(account)).last();
        let heads = lattice.accounts_in(0..=u64::MAX).filter_map(last);
        BTreeMap::from_iter(heads.filter_map(|at| Some((lattice.id(at), lattice.signed(at)?.signature))))
    };
    for seed in 0..8 {
        for place in Place::all(&Fixture::new(1).network) {
            let (mut economy, mut database) = (Economy::new(seed), place.connect());
            let signed = last_signatures(&settled(&mut economy, &mut *database).lattice);
            assert!(!signed.is_empty());
            let dir = tempfile::tempdir().unwrap();
            back_up(&mut *database, dir.path()).unwrap();
            for mut source in [database, Box::new(Sqlite::in_folder(dir.path()).unwrap())] {
                let mut rebuilt = Process::new(&economy.fixture);
                rebuilt.finish(&mut *source);
                assert_eq!(last_signatures(&rebuilt.lattice), signed, "seed {seed}");
            }
        }
    }
}

/// A bundle proves its heads by aggregates, and they are anchored in many entries.
#[test]
fn a_rebuilt_ledger_has_aggregate_signatures_too_and_the_database_has_each_once() {
    let (fixture, dir) = (Fixture::new(1), tempfile::tempdir().unwrap());
    kestrel_ledger::create(dir.path(), &fixture.network).unwrap();
    let (mut process, mut database) = (Process::new(&fixture), Sqlite::in_folder(dir.path()).unwrap());
    let mut heads = Vec::new();
    for account in 1..=40 {
        let open = fixture.open(account);
        let opened = fixture.network.id(&open);
        process.lattice.insert(&opened, &open, None);
        let block = Block::after(&opened, fixture::send(fixture.address(1), 1));
        let id = fixture.network.id(&block);
        heads.push((id, block, fixture.key(account).sign_block(&id).bls.unwrap()));
    }
    heads.sort_by_key(|(id, ..)| id.account);
    let sum = BlsSignature::sum(heads.iter().map(|(.., share)| *share)).unwrap();
    let proof = Proof::Aggregated(Aggregate { heads: heads.iter().map(|(id, ..)| *id).collect(), sum });
    for (id, block, _) in &heads {
        process.lattice.insert_with_proof(id, block, Some(&proof));
    }
    process.lattice.update();
    process.finish(&mut database);
    assert!(database.tip().unwrap().number > 8 && process.lattice.provisional() == 0);

    let mut rebuilt = Process::new(&fixture);
    rebuilt.finish(&mut database);
    let found = find_signatures(&mut database, heads.iter().map(|(id, ..)| *id).collect()).unwrap();
    for (id, ..) in &heads {
        assert_eq!(rebuilt.lattice.proof(rebuilt.lattice.find(id).unwrap()).as_ref(), Some(&proof));
        assert_eq!(*found[id], proof);
    }
    let connection = rusqlite::Connection::open(dir.path().join("ledger.sqlite")).unwrap();
    let select = "SELECT count(*) FROM checkpoints WHERE instr(entry, ?)";
    assert_eq!(connection.query_row(select, [sum.0], |row| row.get::<_, u32>(0)).unwrap(), 1);
}

#[test]
fn a_ledger_shown_checkpoints_that_it_forgot_signs_nothing_until_they_are_in_its_database() {
    for seed in 0..4 {
        let mut economy = Economy::new(seed);
        let network = economy.fixture.network.clone();
        let checkpoints = settled(&mut economy, &mut in_memory(&network)).checkpoints();
        economy.grow(10);
        for place in Place::all(&network) {
            let (mut process, mut database) = (Process::new(&economy.fixture), place.connect());
            economy.show(&mut process.lattice);
            process.lattice.insert_checkpoint(&checkpoints[checkpoints.len() - 1]);
            process.finish(&mut *database);
            assert_eq!((process.settlement.state(), database.tip()), (State::Behind, Ok(Tip::default())));

            process.lattice.insert_checkpoint(&Checkpoint { signature: Default::default(), ..checkpoints[0].clone() });
            checkpoints.iter().for_each(|checkpoint| _ = process.lattice.insert_checkpoint(checkpoint));
            process.lattice.update();
            process.finish(&mut *database);
            assert_eq!((process.settlement.state(), process.lattice.provisional()), (State::Signing, 0));
            assert_eq!(database.entry(1).unwrap().checkpoint(), &checkpoints[0], "it is signed again");
            audit(&mut *database, &process.lattice);
        }
    }
}

/// A backup has been restored. Its last checkpoint is also the gateway's last, and only an old disk has later ones.
struct Forgotten {
    economy: Economy,
    database: Sqlite,
    /// The number of the backup's last checkpoint.
    shared: u64,
    old_disk: MemoryStore,
}

impl Forgotten {
    fn new(seed: u64, lost_checkpoints: u64) -> Self {
        let mut economy = Economy::new(seed);
        let (mut whole, mut database) = (in_memory(&economy.fixture.network), in_memory(&economy.fixture.network));
        let old_disk = settled(&mut economy, &mut whole).lattice.store().clone();
        let shared = whole.tip().expect("the database answers").number - lost_checkpoints;
        for number in 1..=shared {
            database.append(&whole.entry(number).expect("it has the entry")).expect("it is the next");
        }
        restore(&mut database, None, Some(&[economy.fixture.address(0)])).expect("a gateway is named");
        Self { economy, database, shared, old_disk }
    }

    /// Runs a ledger process on this disk until it rests.
    fn run(&mut self, disk: MemoryStore) -> Process {
        let fixture = &self.economy.fixture;
        let mut process = Process { lattice: Lattice::new(fixture.network.clone(), disk), ..Process::new(fixture) };
        process.settlement.hear([holding(fixture.address(0), self.shared)]);
        process.finish(&mut self.database);
        process
    }
}

#[test]
fn a_ledger_adopts_checkpoints_that_only_its_old_disk_has() {
    for (seed, lost_checkpoints) in [(0, 1), (1, 1), (2, 3), (3, 3)] {
        let mut case = Forgotten::new(seed, lost_checkpoints);
        assert_eq!(case.run(MemoryStore::default()).settlement.state(), State::Signing);
        assert_eq!(case.database.tip().unwrap().number, case.shared);

        let old_log = Lattice::new(case.economy.fixture.network.clone(), case.old_disk.clone());
        assert_eq!(check_log(&mut case.database, &old_log), Ok(()));
        let mut process = case.run(case.old_disk.clone());
        assert_eq!(case.database.tip().unwrap().number, case.shared + lost_checkpoints);
        for old in (0..case.old_disk.checkpoints()).map(|index| case.old_disk.checkpoint(index)) {
            assert_eq!(case.database.entry(old.number).unwrap().checkpoint(), &old);
        }
        case.economy.grow(10);
        case.economy.show(&mut process.lattice);
        process.finish(&mut case.database);
        assert_eq!((process.settlement.state(), process.lattice.provisional()), (State::Signing, 0));
        audit(&mut case.database, &process.lattice);
    }
}

/// The database may by then be behind the old disk, level with it, or ahead of it.
#[test]
fn an_old_log_whose_number_has_been_signed_again_is_refused_before_anybody_sees_it() {
    for (lost_checkpoints, signed_again) in [(1, 1), (3, 1), (3, 2), (3, 3), (1, 2), (1, 8), (3, 8)] {
        let mut case = Forgotten::new(0, lost_checkpoints);
        let (fixture, mut process) = (case.economy.fixture.clone(), case.run(MemoryStore::default()));
        let mut head = None;
        for cents in 1..=signed_again {
            let block =
                head.map_or(fixture.open(ACCOUNTS), |head| Block::after(&head, send(fixture.address(1), cents)));
            let id = fixture.network.id(&block);
            process.lattice.insert(&id, &block, Some(&StoredProof::Signed(fixture.key(ACCOUNTS).sign_block(&id))));
            process.lattice.update();
            process.finish(&mut case.database);
            head = Some(id);
        }
        let tip = case.database.tip().unwrap();
        assert_eq!(tip.number, case.shared + signed_again);

        let refusal = check_log(&mut case.database, &Lattice::new(fixture.network.clone(), case.old_disk.clone()));
        let twice = case.shared + 1..=case.shared + lost_checkpoints;
        let is_refused = matches!(refusal, Err(DatabaseError::ContradictsLog(number)) if twice.contains(&number));
        assert!(is_refused, "{refusal:?}, with {lost_checkpoints} lost and {signed_again} signed again");
        assert_eq!(case.database.tip(), Ok(tip));

        // With that log set aside, settlement goes on under the same key.
        let mut process = case.run(MemoryStore::default());
        case.economy.grow(10);
        case.economy.show(&mut process.lattice);
        process.finish(&mut case.database);
        assert_eq!((process.settlement.state(), process.lattice.provisional()), (State::Signing, 0));
    }
}

#[test]
fn a_ledger_listens_before_it_first_signs() {
    let economy = Economy::new(0);
    let (mut process, mut database) = (Process::new(&economy.fixture), in_memory(&economy.fixture.network));
    process.restart(&economy.fixture, Settings::DEFAULT);
    economy.show(&mut process.lattice);
    while process.now < Settings::DEFAULT.listen {
        assert_eq!(database.tip(), Ok(Tip::default()));
        process.step(&mut database).unwrap();
    }
    assert_eq!(process.lattice.provisional(), 0);
}

#[test]
fn a_commit_that_meets_a_rival_is_never_released_and_signing_stops() {
    let economy = Economy::new(0);
    let Economy { fixture, blocks, .. } = &economy;
    let rival = Checkpoint::sign(&fixture.network, &fixture.ledger, 1, Default::default(), vec![blocks[0].0]);
    let (mut process, mut database) = (Process::new(fixture), in_memory(&fixture.network));
    economy.show(&mut process.lattice);
    process.step(&mut database).unwrap();
    let response = process.prepare().unwrap().run(&mut database);
    process.lattice.insert_checkpoint(&rival);
    process.lattice.update();
    process.settlement.release(&mut process.lattice, response).unwrap();
    process.finish(&mut database);
    assert_eq!((process.settlement.state(), process.checkpoints()), (State::Equivocation(1), vec![rival]));
    assert_eq!(database.tip().unwrap().number, 1);
}

#[test]
fn nothing_is_signed_during_an_equivocation() {
    let mut economy = Economy::new(0);
    let mut database = in_memory(&economy.fixture.network);
    let mut process = settled(&mut economy, &mut database);
    let (tip, Economy { fixture, blocks, .. }) = (database.tip(), &economy);
    let rival = Checkpoint::sign(&fixture.network, &fixture.ledger, 1, Default::default(), vec![blocks[0].0]);
    process.lattice.insert_checkpoint(&rival);
    economy.grow(10);
    economy.show(&mut process.lattice);
    process.finish(&mut database);
    assert_eq!((process.settlement.state(), database.tip()), (State::Equivocation(1), tip));
}

/// The cheat pays, the money goes round and round, and the cheat then wins the old fork by claiming the last of it.
#[test]
fn a_fork_won_by_a_block_that_descends_from_the_loser_makes_no_large_checkpoint() {
    let economy = Economy::new(0);
    let (fixture, to) = (&economy.fixture, |account| economy.fixture.address(account));
    let (mut process, mut database) = (Process::new(fixture), in_memory(&fixture.network));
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

    process.finish(&mut database);
    let postings = database.postings(0, 1000).unwrap();
    assert!(postings.chunk_by(|a, b| a.checkpoint == b.checkpoint).all(|one| one.len() <= SETTINGS.most));
    assert_eq!(process.lattice.status(process.lattice.find(&loser).unwrap()).verdict, Verdict::Lost);
    assert_eq!(process.lattice.provisional(), 0);
    audit(&mut database, &process.lattice);
}

#[test]
fn money_that_comes_after_its_receive_is_credited_late_in_every_database() {
    let economy = Economy::new(0);
    let (fixture, to) = (&economy.fixture, |account| economy.fixture.address(account));
    for place in Place::all(&fixture.network) {
        let (mut process, mut database) = (Process::new(fixture), place.connect());
        economy.show(&mut process.lattice);
        let grant = add(&mut process, fixture, 0, economy.blocks[ACCOUNTS as usize].0, send(to(1), 5));
        let slow = fixture.network.id(&Block::after(&grant, send(to(1), 70)));
        let early = add(&mut process, fixture, 1, economy.blocks[1].0, Body::Receive { source: slow });
        let head = add(&mut process, fixture, 1, early, Body::Receive { source: grant });
        let spend = add(&mut process, fixture, 1, head, send(to(2), 75));
        process.finish(&mut *database);
        let lattice = &process.lattice;
        assert!(lattice.is_anchored(lattice.find(&early).unwrap()) && lattice.waiting().len() == 2);

        add(&mut process, fixture, 0, grant, send(to(1), 70));
        process.finish(&mut *database);
        let postings = database.postings(0, 1000).unwrap();
        let last = postings[postings.len() - 2..].iter().map(|it| (it.id, it.change, it.late.map(|late| late.cents)));
        assert_eq!(last.collect::<Vec<_>>(), [(slow, -70, Some(70)), (spend, -75, None)]);
        audit(&mut *database, &process.lattice);
    }
}

#[test]
fn money_that_comes_after_a_forced_send_is_forfeited_in_every_database() {
    let economy = Economy::new(0);
    let (fixture, to) = (&economy.fixture, |account| economy.fixture.address(account));
    for (place, cents) in
        [50, 70].into_iter().flat_map(|cents| Place::all(&fixture.network).into_iter().map(move |it| (it, cents)))
    {
        let (mut process, mut database) = (Process::new(fixture), place.connect());
        economy.show(&mut process.lattice);
        let minted = economy.blocks[ACCOUNTS as usize].0;
        let slow = fixture.network.id(&Block::after(&minted, send(to(1), 70)));
        let early = add(&mut process, fixture, 1, economy.blocks[1].0, Body::Receive { source: slow });
        let spend = add(&mut process, fixture, 1, early, send(to(2), cents));
        assert!(process.settlement.force(&process.lattice, spend));
        process.finish(&mut *database);

        add(&mut process, fixture, 0, minted, send(to(1), 70));
        process.finish(&mut *database);
        let last = database.postings(0, 1000).unwrap().pop().unwrap();
        assert_eq!((last.id, last.late.map(|late| (late.cents, late.forfeited))), (slow, Some((70 - cents, cents))));
        audit(&mut *database, &process.lattice);
    }
}

/// The winning rival cannot be anchored, because it waits. Yet a send has been rejected on its strength.
#[test]
fn a_loser_does_not_win_at_a_ledger_that_has_lost_its_block_log() {
    let economy = Economy::new(0);
    let (fixture, to) = (&economy.fixture, |account| economy.fixture.address(account));
    let (mut process, mut database) = (Process::new(fixture), in_memory(&fixture.network));
    economy.show(&mut process.lattice);
    let fork = economy.blocks[ACCOUNTS as usize].0;
    let loser = add(&mut process, fixture, 0, fork, send(to(1), 10));
    let invented = |seq| Body::Receive { source: BlockId { seq, ..economy.blocks[2].0 } };
    let rival = (1..).map(invented).find(|body| fixture.network.id(&Block::after(&fork, body.clone())) < loser);
    add(&mut process, fixture, 0, fork, rival.unwrap());
    let claim = add(&mut process, fixture, 1, economy.blocks[1].0, Body::Receive { source: loser });
    let bounced = add(&mut process, fixture, 1, claim, send(to(2), 10));
    process.finish(&mut database);

    let mut restored = Process::new(fixture);
    restored.finish(&mut database);
    add(&mut restored, fixture, 0, fork, send(to(1), 10));
    restored.finish(&mut database);
    let status = |id| restored.lattice.status(restored.lattice.find(&id).unwrap());
    assert_eq!((status(bounced).verdict, status(bounced).is_final), (Verdict::Unfunded, true));
    assert_eq!(status(loser).verdict, Verdict::Lost);
}

/// A ledger with an empty block log, to which a gateway has brought so many checkpoints and the blocks that they anchor.
fn brought_by_gateway(fixture: &Fixture, old: &Process, database: &mut dyn Database, checkpoints: usize) -> Process {
    let mut process = Process::new(fixture);
    let postings = database.postings(0, 1000).expect("the database answers");
    for posting in postings.iter().filter(|posting| posting.checkpoint <= checkpoints as u64) {
        let at = old.lattice.find(&posting.id).expect("it was anchored");
        process.lattice.insert(&posting.id, &old.lattice.block(at), None);
    }
    for checkpoint in &old.checkpoints()[..checkpoints] {
        process.lattice.insert_checkpoint(checkpoint);
    }
    process.lattice.update();
    process
}

/// Anchors these heads as an earlier version did, which rejected a send before the fork behind that was anchored.
fn anchor_as_before(process: &mut Process, fixture: &Fixture, database: &mut dyn Database, head: BlockId) {
    let (number, prev) = process.lattice.last_checkpoint();
    process.lattice.insert_checkpoint(&Checkpoint::sign(
        &fixture.network,
        &fixture.ledger,
        number + 1,
        prev,
        vec![head],
    ));
    process.lattice.update();
    process.finish(database);
    assert!(database.tip().expect("the database answers").number > number);
    assert_eq!(process.settlement.state(), State::Signing);
}

/// The cheat shows the winning rival only to the ledger. That rival may be a waiting send, or may find no room in the
/// checkpoint. The ledger then loses both its disks, after any checkpoint, and a gateway brings back what is anchored.
#[test]
fn a_rejected_send_s_money_never_wins_after_the_ledger_has_lost_both_its_disks() {
    for rival_waits in [false, true] {
        let economy = Economy::new(0);
        let (fixture, to) = (&economy.fixture, |account| economy.fixture.address(account));
        let (mut process, mut database) = (Process::new(fixture), in_memory(&fixture.network));
        economy.show(&mut process.lattice);
        let invented = Body::Receive { source: BlockId { seq: 9, ..economy.blocks[2].0 } };
        let fork = add(&mut process, fixture, 0, economy.blocks[ACCOUNTS as usize].0, invented);
        process.finish(&mut database);
        let loser = add(&mut process, fixture, 0, fork, send(to(1), 10));
        let claim = add(&mut process, fixture, 1, economy.blocks[1].0, Body::Receive { source: loser });
        let mut spent = claim;
        for _ in 0..SETTINGS.most {
            spent = add(&mut process, fixture, 1, spent, send(to(2), 1));
        }
        let rivals = (if rival_waits { 2000.. } else { 11.. }).map(|cents| send(to(3), cents));
        let rival = rivals.into_iter().find(|body| fixture.network.id(&Block::after(&fork, body.clone())) < loser);
        let rival = add(&mut process, fixture, 0, fork, rival.unwrap());
        process.finish(&mut database);
        assert_eq!(process.settlement.force(&process.lattice, rival), rival_waits);
        process.finish(&mut database);
        assert!(process.lattice.status(process.lattice.find(&spent).unwrap()).is_final);
        audit(&mut database, &process.lattice);

        for checkpoints in 0..=process.checkpoints().len() {
            let mut restored = brought_by_gateway(fixture, &process, &mut database, checkpoints);
            for (id, block, signature) in &economy.blocks {
                restored.lattice.insert(id, block, signature.as_ref());
            }
            for id in [fork, loser] {
                let block = process.lattice.block(process.lattice.find(&id).unwrap());
                add(&mut restored, fixture, 0, block.prev_id().unwrap(), block.body);
            }
            restored.finish(&mut in_memory(&fixture.network));
            let lattice = &restored.lattice;
            let has_rejected = lattice.refs(0..lattice.len()).any(|at| lattice.status(at).verdict == Verdict::Unfunded);
            let has_won = lattice.is_anchored(lattice.find(&loser).unwrap());
            assert!(!(has_rejected && has_won), "after {checkpoints} checkpoints; the rival waits: {rival_waits}");
        }
    }
}

/// Account 1 is the victim. Its later payment is good, and waits behind the rejected one.
#[test]
fn a_rival_that_waits_holds_up_only_the_sends_that_need_money_from_behind_it_and_only_for_the_cheat_s_hour() {
    let economy = Economy::new(0);
    let (fixture, to) = (&economy.fixture, |account| economy.fixture.address(account));
    let (mut process, mut database) = (Process::new(fixture), in_memory(&fixture.network));
    economy.show(&mut process.lattice);
    let mut heads: Vec<BlockId> = economy.blocks[..ACCOUNTS as usize].iter().map(|(id, ..)| *id).collect();
    heads[0] = economy.blocks[ACCOUNTS as usize].0;
    let mut extend = |process: &mut Process, account: u64, body| {
        heads[account as usize] = add(process, fixture, account, heads[account as usize], body);
        heads[account as usize]
    };
    let grants = [1, 2].map(|payee| extend(&mut process, 0, send(to(payee), 50)));
    let fork = extend(&mut process, 5, Body::Receive { source: BlockId { seq: 99, ..grants[0] } });
    let loser =
        [10, 20].map(|cents| add(&mut process, fixture, 5, fork, send(to(1), cents))).into_iter().max().unwrap();
    extend(&mut process, 1, Body::Receive { source: loser });
    let bounced = extend(&mut process, 1, send(to(3), 10));
    extend(&mut process, 1, Body::Receive { source: grants[0] });
    let good = extend(&mut process, 1, send(to(2), 30));
    extend(&mut process, 2, Body::Receive { source: good });
    extend(&mut process, 2, Body::Receive { source: grants[1] });
    let covered = extend(&mut process, 2, send(to(3), 50));
    let dependent = extend(&mut process, 2, send(to(3), 30));
    // More blocks wait than a checkpoint has room for, and they are older than the last.
    (0..3 * SETTINGS.most).for_each(|_| _ = extend(&mut process, 1, send(to(4), 1)));
    let unrelated = extend(&mut process, 0, send(to(4), 1));
    process.finish(&mut database);
    let status = |process: &Process, id| process.lattice.status(process.lattice.find(&id).unwrap());
    let finality = [bounced, good, covered, dependent, unrelated].map(|id| status(&process, id).is_final);
    assert_eq!(finality, [false, false, true, false, true]);

    (0..SETTINGS.cheat_deadline.as_secs()).for_each(|_| process.step(&mut database).unwrap());
    process.finish(&mut database);
    let outcomes = [bounced, good, dependent].map(|id| (status(&process, id).verdict, status(&process, id).is_final));
    assert_eq!(outcomes, [(Verdict::Unfunded, true), (Verdict::Applied, true), (Verdict::Applied, true)]);
    audit(&mut database, &process.lattice);
}

/// Two entries each keep a fork of one chain, and only the first has the chain's start. A later checkpoint decides the
/// first fork. A ledger that does not count that checkpoint yet still needs the first entry to read the second.
#[test]
fn a_loser_does_not_win_however_many_checkpoints_a_gateway_brings_first() {
    let economy = Economy::new(0);
    let (fixture, to) = (&economy.fixture, |account| economy.fixture.address(account));
    let (mut process, mut database) = (Process::new(fixture), in_memory(&fixture.network));
    economy.show(&mut process.lattice);
    let mut heads: Vec<BlockId> = economy.blocks[..ACCOUNTS as usize].iter().map(|(id, ..)| *id).collect();
    let mut extend = |process: &mut Process, account: u64, body| {
        heads[account as usize] = add(process, fixture, account, heads[account as usize], body);
        heads[account as usize]
    };
    let mut fork = extend(&mut process, 1, Body::Receive { source: BlockId { seq: 9, ..economy.blocks[0].0 } });
    let mut forks = Vec::new();
    process.finish(&mut database);
    for _ in 0..2 {
        let mut rivals = [10, 20].map(|cents| add(&mut process, fixture, 1, fork, send(to(2), cents)));
        rivals.sort();
        let [winner, loser] = rivals;
        extend(&mut process, 2, Body::Receive { source: loser });
        let bounced = extend(&mut process, 2, send(to(3), 10));
        anchor_as_before(&mut process, fixture, &mut database, bounced);
        extend(&mut process, 3, send(to(4), 1));
        process.finish(&mut database);
        forks.push((winner, loser));
        fork = winner;
    }
    assert!(process.settlement.force(&process.lattice, forks[0].0));
    process.finish(&mut database);
    extend(&mut process, 3, send(to(4), 1));
    process.finish(&mut database);

    let mut adopted = in_memory(&fixture.network);
    let lattice = Lattice::new(fixture.network.clone(), process.lattice.store().clone());
    Process { lattice, ..Process::new(fixture) }.finish(&mut adopted);
    assert_eq!(adopted.tip(), database.tip());

    let (loser, block) = (forks[1].1, process.lattice.block(process.lattice.find(&forks[1].1).unwrap()));
    for (name, database) in [("signed", &mut database), ("adopted", &mut adopted)] {
        for checkpoints in 0..=process.checkpoints().len() {
            let mut restored = brought_by_gateway(fixture, &process, database, checkpoints);
            restored.finish(database);
            add(&mut restored, fixture, 1, forks[0].0, block.body.clone());
            let verdict = restored.lattice.status(restored.lattice.find(&loser).unwrap()).verdict;
            assert_eq!(verdict, Verdict::Lost, "with {name} entries, after {checkpoints} checkpoints");
        }
    }
}

/// The database has a block as the rival that beat a loser. A third block then beats that one too.
#[test]
fn a_rival_that_loses_in_its_turn_does_not_win_at_a_ledger_that_has_lost_its_block_log() {
    let economy = Economy::new(0);
    let (fixture, to) = (&economy.fixture, |account| economy.fixture.address(account));
    let (mut process, mut database) = (Process::new(fixture), in_memory(&fixture.network));
    economy.show(&mut process.lattice);
    let invented = Body::Receive { source: BlockId { seq: 9, ..economy.blocks[0].0 } };
    let fork = add(&mut process, fixture, 1, economy.blocks[1].0, invented);
    let mut rivals = [10, 20, 30].map(|cents| send(to(2), cents));
    rivals.sort_by_key(|body| std::cmp::Reverse(fixture.network.id(&Block::after(&fork, body.clone()))));
    let (mut payee, mut losers) = (economy.blocks[2].0, Vec::new());
    process.finish(&mut database);
    for pair in rivals.windows(2) {
        let [loser, _] = [0, 1].map(|side| add(&mut process, fixture, 1, fork, pair[side].clone()));
        let claim = add(&mut process, fixture, 2, payee, Body::Receive { source: loser });
        payee = add(&mut process, fixture, 2, claim, send(to(3), 10));
        anchor_as_before(&mut process, fixture, &mut database, payee);
        losers.push(loser);
    }

    let mut restored = Process::new(fixture);
    restored.finish(&mut database);
    let status = |id| restored.lattice.status(restored.lattice.find(id).unwrap());
    assert_eq!((status(&payee).verdict, status(&payee).is_final), (Verdict::Unfunded, true));
    assert!(losers.iter().all(|loser| status(loser).verdict == Verdict::Lost));
}

#[test]
fn an_entry_waits_for_the_slice_that_proves_its_loser() {
    let Economy { fixture, blocks, .. } = Economy::new(0);
    let (mut database, mut ledger) = (in_memory(&fixture.network), Process::new(&fixture));
    let insert = |ledger: &mut Process, block: Block, is_signed: bool| {
        let id = fixture.network.id(&block);
        ledger.lattice.insert(&id, &block, is_signed.then(StoredProof::default).as_ref());
        ledger.lattice.update();
        id
    };
    let [cheat, payee] = [1, 2].map(|who| insert(&mut ledger, blocks[who].1.clone(), true));
    insert(&mut ledger, Block::after(&cheat, send(payee.account, 1)), true);
    ledger.finish(&mut database);

    ledger.is_admitting = true;
    let loser = insert(&mut ledger, Block::after(&cheat, send(payee.account, 2)), false);
    let claim = insert(&mut ledger, Block::after(&payee, Body::Receive { source: loser }), true);
    ledger.finish(&mut database);
    insert(&mut ledger, Block::after(&loser, send(payee.account, 3)), true);
    ledger.finish(&mut database);

    let mut restored = Process::new(&fixture);
    restored.finish(&mut database);
    let [loser, claim] = [loser, claim].map(|id| restored.lattice.find(&id).expect("the database has it"));
    assert!(restored.lattice.status(claim).is_final && restored.lattice.is_provable(loser));
}

/// An entry that is written afterwards, as for a new ledger key, may find that the rival has given up its signature.
#[test]
fn an_entry_has_no_block_that_only_a_later_checkpoint_proves() {
    let Economy { fixture, blocks, .. } = Economy::new(0);
    let (network, mut old) = (&fixture.network, Process::new(&fixture));
    let [cheat, payee] = [1, 2].map(|who| blocks[who].0);
    for (id, open, _) in &blocks[1..=2] {
        old.lattice.insert(id, open, None);
    }
    let rival = Block::after(&cheat, send(payee.account, 1));
    old.lattice.insert(&network.id(&rival), &rival, None);
    let loser = add(&mut old, &fixture, 1, cheat, send(payee.account, 2));
    let claim = add(&mut old, &fixture, 2, payee, Body::Receive { source: loser });
    for heads in [vec![cheat, claim], vec![network.id(&rival)]] {
        let (number, prev) = old.lattice.last_checkpoint();
        old.lattice.insert_checkpoint(&Checkpoint::sign(network, &fixture.ledger, number + 1, prev, heads));
        old.lattice.update();
    }
    let (mut whole, mut backup) = (in_memory(network), in_memory(network));
    record_checkpoints(&old.lattice, &fixture.ledger, &mut whole).unwrap();
    backup.append(&whole.entry(1).unwrap()).unwrap();

    let mut restored = Process::new(&fixture);
    while restored.lattice.last_checkpoint().0 == 0 {
        restored.step(&mut backup).unwrap();
    }
    let lattice = &restored.lattice;
    assert!(lattice.find(&loser).is_some());
    assert!(lattice.refs(0..lattice.len()).all(|at| lattice.is_provable(at)));
}

#[test]
fn a_ledger_whose_commits_fail_is_unavailable_until_one_succeeds() {
    let economy = Economy::new(0);
    let (mut process, mut database) = (Process::new(&economy.fixture), in_memory(&economy.fixture.network));
    economy.show(&mut process.lattice);
    while process.step(&mut Doubtful { database: &mut database, lands: false }).is_ok() {}
    for _ in 0..10 {
        let Some(request) = process.prepare() else { continue };
        assert_eq!(process.settlement.state(), State::Unavailable);
        let response = request.run(&mut Doubtful { database: &mut database, lands: false });
        _ = process.settlement.release(&mut process.lattice, response);
    }
    process.finish(&mut database);
    assert_eq!((process.settlement.state(), process.lattice.provisional()), (State::Signing, 0));
}

/// A backup reads only the main copy. A checkpoint that only one copy has may be lost, and its number signed again.
#[test]
fn the_main_copy_has_no_checkpoint_that_the_mirror_lacks() {
    let economy = Economy::new(0);
    let [mut main, mut mirror] = [(); 2].map(|()| in_memory(&economy.fixture.network));
    let mut process = Process::new(&economy.fixture);
    economy.show(&mut process.lattice);
    let mut database = Mirrored {
        main: Doubtful { database: &mut main, lands: true },
        mirror: Doubtful { database: &mut mirror, lands: false },
    };
    while process.step(&mut database).is_ok() {}
    assert_eq!(main.tip(), mirror.tip());
}

#[test]
fn a_backlog_gets_one_checkpoint_in_each_interval_while_the_feed_is_congested() {
    for is_congested in [false, true] {
        let economy = Economy::new(0);
        let (mut process, mut database) = (Process::new(&economy.fixture), in_memory(&economy.fixture.network));
        economy.show(&mut process.lattice);
        process.settlement.set_feed_congested(is_congested);
        while process.lattice.last_checkpoint().0 == 0 {
            process.step(&mut database).unwrap();
        }
        assert_eq!(process.settlement.due() > process.now, is_congested);
    }
}
