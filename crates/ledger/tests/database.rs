//! What the databases refuse, and how a mirror makes up for a bad disk.

use std::fs;
use std::path::Path;

use crate::rig::*;
use kestrel_lattice::fixture::{Fixture, mint, send};
use kestrel_lattice::{Block, StoredProof};
use kestrel_ledger::*;

fn settle(economy: &mut Economy, database: &mut dyn Database) -> Process {
    let mut process = Process::new(&economy.fixture);
    economy.grow(10);
    economy.show(&mut process.lattice);
    process.finish(database);
    process
}

#[test]
fn the_schema_forbids_a_repeat_a_gap_an_overdraft_and_rewriting() {
    let mut economy = Economy::new(1);
    for place in Place::all(&economy.fixture.network) {
        let process = settle(&mut economy, &mut *place.connect());
        let post = |seq: &str, change: &str| {
            format!(
                "INSERT INTO postings SELECT (SELECT max(position) + 1 FROM postings), 1, account, {seq},
                 (SELECT hash FROM checkpoints WHERE number = 1), {change}, NULL, 0, 0 FROM balances ORDER BY account LIMIT 1"
            )
        };
        // The richest account pays one cent to itself, and so much of it is credited and forfeited.
        let late = |credit: &str| {
            format!(
                "INSERT INTO postings SELECT (SELECT max(position) + 1 FROM postings), 1, account, height,
                 (SELECT hash FROM checkpoints WHERE number = 1), -1, account, {credit} FROM balances
                 ORDER BY balance DESC LIMIT 1"
            )
        };
        // Two postings in one statement.
        let nobody = "nullif(account, account)";
        let pair = |second_seq: &str, first: &str, second: &str| {
            format!(
                "INSERT INTO postings WITH one AS (SELECT * FROM balances ORDER BY account LIMIT 1),
                 last AS (SELECT position, hash FROM postings ORDER BY position DESC LIMIT 1)
                 SELECT position + 1, 1, account, height, hash, {first}, {nobody}, 0, 0 FROM one, last UNION ALL
                 SELECT position + 2, 1, account, {second_seq}, hash, {second}, {nobody}, 0, 0 FROM one, last"
            )
        };
        let checkpoint = |number: &str, prev: &str| {
            format!(
                "INSERT INTO checkpoints SELECT {number}, {prev}, hash, entry FROM checkpoints ORDER BY number DESC LIMIT 1"
            )
        };
        for (sql, complaint) in [
            (post("height - 1", "0"), "repeat or gap"),
            (post("0", "0"), "repeat or gap"),
            (pair("height", "0", "0"), "repeat or gap"),
            (pair("height + 2", "0", "0"), "repeat or gap"),
            (pair("height + 1", "-balance - 1", "1"), "overdraft"),
            (post("height + 1", "0"), "repeat or gap"),
            (post("height", "-balance - 1"), "overdraft"),
            (late("2, 0"), "late_credit"),
            (late("0, 0"), "late_credit"),
            (late("1, 1"), "late_credit"),
            (late("2, -1"), "late_credit"),
            (late("-1, 2"), "late_credit"),
            (checkpoint("number", "prev"), "out of turn"),
            (checkpoint("number + 2", "hash"), "out of turn"),
            (checkpoint("number + 1", "prev"), "out of turn"),
            ("UPDATE postings SET change = 1".into(), "append only"),
            ("DELETE FROM postings".into(), "append only"),
            ("UPDATE checkpoints SET hash = prev".into(), "append only"),
            ("DELETE FROM checkpoints".into(), "append only"),
        ] {
            let error = place.execute(&sql).expect_err(&sql);
            assert!(error.contains(complaint), "{sql}: {error}");
        }
        let mut database = place.connect();
        let first = database.entry(1).unwrap();
        assert_eq!(database.append(&first), Err(DatabaseError::Overtaken));
        audit(&mut *database, &process.lattice);
        assert_eq!(place.execute(&late("1, 0")), Ok(()));
        assert_eq!(place.execute(&late("0, 1")), Ok(()));
        assert_eq!(place.execute(&pair("height + 1", "-balance", "1")), Ok(()));
        assert_eq!(place.execute(&post("height", "-balance")), Ok(()));
        assert_eq!(place.execute(&checkpoint("number + 1", "hash")), Ok(()));
        let forged = database.tip().unwrap().number;
        assert!(matches!(database.entry(forged), Err(DatabaseError::Corrupt(_))));
    }
}

#[test]
fn a_ledger_is_made_once_and_only_on_request() {
    let (root, network) = (tempfile::tempdir().unwrap(), Fixture::new(1).network);
    let (dir, mirror) = (root.path().join("main"), root.path().join("mirror"));
    assert!(matches!(open(&dir, None, &network), Err(DatabaseError::Missing(_))));
    assert!(matches!(open(&dir, Some(&mirror), &network), Err(DatabaseError::Missing(_))));
    assert!(!dir.exists() && !mirror.exists());
    create(&dir, &network).unwrap();
    assert!(matches!(create(&dir, &network), Err(DatabaseError::Exists(_))));
    assert!(matches!(open(&dir, None, &Fixture::new(2).network), Err(DatabaseError::Foreign(_))));
    assert!(open(&dir, Some(&dir), &network).is_err());
}

#[test]
fn one_old_empty_or_corrupt_copy_is_refilled_from_the_other() {
    let faults: [fn(&Path, &[u8]); 5] = [
        |file, old| fs::write(file, old).unwrap(),
        |file, _| fs::write(file, []).unwrap(),
        |file, _| fs::write(file, [7; 5000]).unwrap(),
        |file, _| fs::write(file, &fs::read(file).unwrap()[..9000]).unwrap(),
        |file, _| fs::remove_dir_all(file.parent().unwrap()).unwrap(),
    ];
    for (fault, victim) in faults.iter().flat_map(|fault| [(fault, "main"), (fault, "mirror")]) {
        let (root, mut economy) = (tempfile::tempdir().unwrap(), Economy::new(2));
        let (dir, mirror) = (root.path().join("main"), root.path().join("mirror"));
        let network = economy.fixture.network.clone();
        let reopen = || open(&dir, Some(&mirror), &network).unwrap();
        create(&dir, &network).unwrap();
        settle(&mut economy, &mut *reopen());
        let file = root.path().join(victim).join("ledger.sqlite");
        let old = fs::read(&file).unwrap();
        let released = settle(&mut economy, &mut *reopen()).checkpoints();

        fault(&file, &old);
        let process = settle(&mut economy, &mut *reopen());
        assert!(process.checkpoints().starts_with(&released) && process.lattice.provisional() == 0);
        for copy in [&dir, &mirror] {
            audit(&mut Sqlite::in_folder(copy).unwrap(), &process.lattice);
        }
    }
}

#[test]
fn copies_that_disagree_are_refused() {
    let (root, network) = (tempfile::tempdir().unwrap(), Fixture::new(1).network);
    let dirs = ["main", "mirror"].map(|name| root.path().join(name));
    for (seed, dir) in dirs.iter().enumerate() {
        create(dir, &network).unwrap();
        settle(&mut Economy::new(seed as u64), &mut Sqlite::in_folder(dir).unwrap());
    }
    assert!(matches!(open(&dirs[0], Some(&dirs[1]), &network), Err(DatabaseError::Diverged(_))));
}

#[test]
fn the_main_copy_takes_nothing_that_the_mirror_refused() {
    let network = Fixture::new(1).network;
    let [main, mut other, mut mirror] = [(); 3].map(|()| Sqlite::create(Path::new(":memory:"), &network).unwrap());
    settle(&mut Economy::new(1), &mut mirror);
    settle(&mut Economy::new(2), &mut other);
    let mut database = Mirrored { main, mirror };
    assert_eq!(database.append(&other.entry(1).unwrap()), Err(DatabaseError::Overtaken));
    assert_eq!(database.main.tip(), Ok(Tip::default()));
}

#[test]
fn a_mirror_that_has_given_up_a_gateway_does_not_end_a_restores_wait_for_it() {
    let fixture = Fixture::new(1);
    let [named, gone] = [1, 2].map(|account| fixture.address(account));
    for is_main_restored in [true, false] {
        let [mut restored, mut stale] = [(); 2].map(|()| in_memory(&fixture.network));
        stale.write_notes(&[(Note::Gateway(named), Some(3)), (Note::Gateway(gone), Some(1))].into()).unwrap();
        assert_eq!(restore(&mut restored, None, Some(&[named])), Ok(vec![named]));
        let (main, mirror) = if is_main_restored { (restored, stale) } else { (stale, restored) };
        let mut database = Mirrored { main, mirror };
        assert_eq!(Vec::from_iter(gateways(&database.notes().unwrap())), [named]);
        database.write_notes(&[(Note::Restored, None)].into()).unwrap();
        assert_eq!(Vec::from_iter(gateways(&database.notes().unwrap())), [named], "later starts wait for it too");
    }
}

#[test]
fn a_database_in_another_format_is_refused_and_left_as_it_was() {
    let network = Fixture::new(1).network;
    for (file, format) in [("books.sqlite", 1), ("ledger.sqlite", 2), ("ledger.sqlite", 7)] {
        let root = tempfile::tempdir().unwrap();
        let (dir, mirror) = (root.path().join("main"), root.path().join("mirror"));
        create(&mirror, &network).unwrap();
        fs::create_dir(&dir).unwrap();
        let sql = format!("CREATE TABLE network (agency, ledger); PRAGMA user_version = {format}");
        rusqlite::Connection::open(dir.join(file)).unwrap().execute_batch(&sql).unwrap();
        let before = fs::read(dir.join(file)).unwrap();
        for mirror in [None, Some(mirror.as_path())] {
            assert_eq!(
                open(&dir, mirror, &network).err(),
                Some(DatabaseError::Format(dir.display().to_string(), format))
            );
        }
        assert!(back_up(&mut in_memory(&network), &dir).is_err());
        assert!(restore_folder(&dir, &mut in_memory(&network), Some(&[Fixture::new(1).address(1)])).is_err());
        assert_eq!((fs::read(dir.join(file)).unwrap(), dir.read_dir().unwrap().count()), (before, 1));
    }
    let Some(schema) = Schema::new() else { return };
    sql_on(&schema.url, "CREATE TABLE network AS SELECT ''::bytea AS agency, ''::bytea AS ledger").unwrap();
    assert!(matches!(Postgres::open(&schema.url, Replication::Waived), Err(DatabaseError::Format(_, 1))));
}

#[test]
fn a_database_of_format_3_is_read_as_it_is_and_relabelled_by_its_first_write() {
    for place in Place::all(&Fixture::new(1).network) {
        let mut economy = Economy::new(1);
        let mut process = settle(&mut economy, &mut *place.connect());
        let has_format = |format: u32| match &place {
            Place::Postgres(schema) => {
                sql_on(&schema.url, &format!("SELECT FROM network WHERE format = {format}")) == Ok(1)
            }
            Place::Sqlite(dir) => {
                let connection = rusqlite::Connection::open(dir.path().join("ledger.sqlite")).unwrap();
                connection.pragma_query_value(None, "user_version", |row| row.get(0)) == Ok(format)
            }
        };
        let is_sqlite = matches!(place, Place::Sqlite(_));
        place.execute(if is_sqlite { "PRAGMA user_version = 3" } else { "UPDATE network SET format = 3" }).unwrap();
        audit(&mut *place.connect(), &process.lattice);
        assert!(has_format(3));

        economy.grow(10);
        economy.show(&mut process.lattice);
        process.finish(&mut *place.connect());
        audit(&mut *place.connect(), &process.lattice);
        assert!(has_format(6));
    }
}

/// SQLite cannot open a database that has a write-ahead log without making files beside it.
#[test]
fn reading_a_backup_makes_no_file_so_it_may_be_on_a_read_only_disk() {
    let (mut economy, saved) = (Economy::new(1), tempfile::tempdir().unwrap());
    let mut source = in_memory(&economy.fixture.network);
    for _backup in 0..2 {
        let process = settle(&mut economy, &mut source);
        back_up(&mut source, saved.path()).unwrap();
        let before = fs::read(saved.path().join("ledger.sqlite")).unwrap();
        let mut backup = Sqlite::in_folder(saved.path()).unwrap();
        audit(&mut backup, &process.lattice);
        assert_eq!(saved.path().read_dir().unwrap().count(), 1);
        assert!(fs::read(saved.path().join("ledger.sqlite")).unwrap() == before);
    }
}

#[test]
fn a_backup_is_restored_into_any_kind_of_database() {
    let mut economy = Economy::new(1);
    let (network, saved) = (economy.fixture.network.clone(), tempfile::tempdir().unwrap());
    let gateway = economy.fixture.address(1);
    let mut source = Place::all(&network).pop().map(|place| (place.connect(), place)).unwrap();
    let notes = [(Note::Gateway(gateway), Some(0)), (Note::Restored, Some(7))];
    source.0.write_notes(&notes.into()).unwrap();
    source.0.write_notes(&[(Note::Restored, None)].into()).unwrap();
    let process = settle(&mut economy, &mut *source.0);
    assert_eq!(back_up(&mut *source.0, saved.path()), source.0.tip());
    for place in Place::all(&network) {
        let (mut database, mut backup) = (place.connect(), Sqlite::in_folder(saved.path()).unwrap());
        assert_eq!(restore(&mut *database, Some(&mut backup), Some(&[])), Ok(vec![gateway]));
        assert!(database.notes().unwrap().contains_key(&Note::Restored));
        assert_eq!(database.operator_notes(), Ok([(Note::Gateway(gateway), 0)].into()));
        audit(&mut *database, &process.lattice);
    }
}

#[test]
fn a_restore_that_is_refused_has_written_nothing() {
    let mut economy = Economy::new(1);
    let (network, gateway) = (economy.fixture.network.clone(), economy.fixture.address(1));
    let (root, mut backup) = (tempfile::tempdir().unwrap(), in_memory(&network));
    let dir = root.path().join("restored");
    assert_eq!(restore_folder(&dir, &mut backup, Some(&[])), Err(DatabaseError::NoGateways));
    backup.write_notes(&[(Note::Gateway(gateway), Some(0))].into()).unwrap();
    let unconfirmed = Err(DatabaseError::UnconfirmedGateways(vec![gateway]));
    assert_eq!(restore_folder(&dir, &mut backup, None), unconfirmed);
    assert!(!dir.exists());
    if let Some(schema) = Schema::new() {
        assert_eq!(restore_postgres(&schema.url, &mut backup, None), unconfirmed);
        assert!(matches!(Postgres::open(&schema.url, Replication::Waived), Err(DatabaseError::Missing(_))));
        assert_eq!(restore_postgres(&schema.url, &mut backup, Some(&[])), Ok(vec![gateway]));
    }
    for place in Place::all(&network) {
        let mut database = place.connect();
        assert_eq!(restore(&mut *database, Some(&mut backup), None), unconfirmed);
        settle(&mut economy, &mut *database);
        assert!(matches!(restore(&mut *database, Some(&mut backup), Some(&[])), Err(DatabaseError::Newer(..))));
        assert!(!database.notes().unwrap().contains_key(&Note::Restored));
    }
}

/// PostgreSQL is given, and gives back, anything large in pieces.
#[test]
fn an_entry_postings_and_notes_of_many_pieces_are_read_back_whole() {
    let economy = Economy::new(0);
    let fixture = &economy.fixture;
    let (mut process, mut source) = (Process::new(fixture), in_memory(&fixture.network));
    let settings = Settings { most: Settings::DEFAULT.most, ..SETTINGS };
    process.restart(fixture, settings);
    economy.show(&mut process.lattice);
    let (mut head, mut notes) = (economy.blocks[ACCOUNTS as usize].0, NoteChanges::new());
    let payee = fixture.address(1);
    // Only a backlog that is too long for the feed gets checkpoints of the full size.
    for turn in 0..66_000 {
        let block = Block::after(&head, if turn % 2 == 0 { mint(1) } else { send(payee, 1) });
        head = fixture.network.id(&block);
        process.lattice.insert(&head, &block, Some(&StoredProof::default()));
        if turn < 16_000 {
            notes.insert(Note::Waiting(head), Some(turn));
        }
    }
    process.lattice.update();
    while process.lattice.last_checkpoint().0 == 0 {
        process.step(&mut source).unwrap();
    }
    assert_eq!(source.postings(0, 50_000).unwrap().len(), settings.most);
    notes.insert(Note::Notaries, Some(1));
    source.write_notes(&notes).unwrap();
    for place in Place::all(&fixture.network) {
        let mut database = place.connect();
        database.append(&source.entry(1).unwrap()).unwrap();
        database.write_notes(&notes).unwrap();
        assert!(database.entry(1) == source.entry(1) && database.notes() == source.notes());
        for (skip, most) in [(0, 50_000), (7, 4000), (7, 4001)] {
            assert!(database.postings(skip, most) == source.postings(skip, most), "{skip} {most}");
        }
    }
}

#[test]
fn a_burst_is_anchored_in_checkpoints_that_each_fit_a_step_of_the_feed() {
    let economy = Economy::new(0);
    let fixture = &economy.fixture;
    let (mut process, mut database) = (Process::new(fixture), in_memory(&fixture.network));
    process.restart(fixture, Settings { most: Settings::DEFAULT.most, ..SETTINGS });
    economy.show(&mut process.lattice);
    let mut head = economy.blocks[ACCOUNTS as usize].0;
    for _ in 0..9000 {
        let block = Block::after(&head, mint(1));
        head = fixture.network.id(&block);
        process.lattice.insert(&head, &block, Some(&StoredProof::default()));
    }
    process.lattice.update();
    process.finish(&mut database);
    let postings = database.postings(0, 50_000).unwrap();
    let largest = postings.chunk_by(|a, b| a.checkpoint == b.checkpoint).map(<[_]>::len).max();
    assert!(postings.len() > 9000 && largest == Some(kestrel_lattice::STEP_BLOCKS), "{largest:?}");
}

/// SQLite has no checksums, so its own check passes a changed number.
#[test]
fn a_restore_sets_aside_a_database_whose_postings_or_balances_have_rotted() {
    for rot in [
        "SELECT 1",
        "DROP TRIGGER postings_never_change; UPDATE postings SET change = change + 1 WHERE position = 2",
        "UPDATE balances SET balance = balance + 1 WHERE account = 1",
        "UPDATE balances SET height = height + 1 WHERE account = 1",
    ] {
        let (mut economy, saved) = (Economy::new(1), tempfile::tempdir().unwrap());
        let place = Place::Sqlite(tempfile::tempdir().unwrap());
        let Place::Sqlite(dir) = &place else { unreachable!() };
        create(dir.path(), &economy.fixture.network).unwrap();
        let process = settle(&mut economy, &mut *place.connect());
        back_up(&mut *place.connect(), saved.path()).unwrap();
        place.execute(rot).unwrap();

        let mut backup = Sqlite::in_folder(saved.path()).unwrap();
        restore_folder(dir.path(), &mut backup, Some(&[economy.fixture.address(1)])).unwrap();
        let names = Vec::from_iter(dir.path().read_dir().unwrap().map(|file| file.unwrap().file_name()));
        let is_set_aside = names.iter().any(|name| name.to_string_lossy().starts_with("corrupt-"));
        assert_eq!(is_set_aside, rot != "SELECT 1", "{rot}");
        audit(&mut *place.connect(), &process.lattice);
    }
}

#[test]
fn a_repeated_backup_mends_an_old_entry_that_has_rotted() {
    let mut economy = Economy::new(1);
    let (network, gateway) = (economy.fixture.network.clone(), economy.fixture.address(1));
    let (mut source, place) = (in_memory(&network), Place::Sqlite(tempfile::tempdir().unwrap()));
    let Place::Sqlite(saved) = &place else { unreachable!() };
    let process = settle(&mut economy, &mut source);
    assert!(back_up(&mut source, saved.path()).unwrap().number > 2);
    place.connect().write_notes(&[(Note::Gateway(gateway), Some(0))].into()).unwrap();
    let rot = "DROP TRIGGER checkpoints_never_change; UPDATE checkpoints SET entry = zeroblob(length(entry)) WHERE number = 1";
    place.execute(rot).unwrap();

    let older = back_up(&mut in_memory(&network), saved.path());
    assert!(matches!(older, Err(DatabaseError::Newer(..))), "it is not replaced by less");
    assert_eq!(back_up(&mut source, saved.path()), source.tip());
    let (mut restored, mut backup) = (in_memory(&network), Sqlite::in_folder(saved.path()).unwrap());
    assert_eq!(restore(&mut restored, Some(&mut backup), Some(&[])), Ok(vec![gateway]));
    audit(&mut restored, &process.lattice);
}

#[test]
fn a_repeated_backup_mends_a_flipped_bit_in_the_format_or_the_schema() {
    let (mut economy, saved) = (Economy::new(1), tempfile::tempdir().unwrap());
    let network = economy.fixture.network.clone();
    let mut source = in_memory(&network);
    let process = settle(&mut economy, &mut source);
    back_up(&mut source, saved.path()).unwrap();
    let sound = fs::read(saved.path().join("ledger.sqlite")).unwrap();
    let find = |text: &str| sound.windows(text.len()).position(|it| it == text.as_bytes()).unwrap();
    let in_schema = ["handover   BLOB", "entry  BLOB", "zeroblob(32)", "+ NEW.change", "subject TEXT"].map(find);
    // SQLite's own format ends at byte 47, and ours is bytes 60 to 63.
    for (at, bit) in [47, 60, 63].into_iter().chain(in_schema).flat_map(|at| [2, 4, 0x80].map(|bit| (at, bit))) {
        let (mut rotten, saved) = (sound.clone(), tempfile::tempdir().unwrap());
        rotten[at] ^= bit;
        fs::write(saved.path().join("ledger.sqlite"), rotten).unwrap();
        if at == 63 {
            assert!(matches!(back_up(&mut in_memory(&network), saved.path()), Err(DatabaseError::Newer(..))));
        }
        assert_eq!(back_up(&mut source, saved.path()), source.tip(), "bit {bit} of byte {at}");
        audit(&mut Sqlite::in_folder(saved.path()).unwrap(), &process.lattice);
    }
}

#[test]
fn a_ledger_goes_on_when_its_mirror_fails_and_the_next_start_refills_that() {
    for table in ["checkpoints", "notes"] {
        let (root, mut economy) = (tempfile::tempdir().unwrap(), Economy::new(2));
        let (dir, mirror, network) =
            (root.path().join("main"), root.path().join("mirror"), economy.fixture.network.clone());
        create(&dir, &network).unwrap();
        let mut database = open(&dir, Some(&mirror), &network).unwrap();
        let on_mirror =
            |sql: &str| rusqlite::Connection::open(mirror.join("ledger.sqlite")).unwrap().execute_batch(sql).unwrap();
        on_mirror(&format!("CREATE TRIGGER full BEFORE INSERT ON {table} BEGIN SELECT abs(-9223372036854775808); END"));
        let process = settle(&mut economy, &mut *database);
        assert_eq!(process.lattice.provisional(), 0);
        drop(database);

        on_mirror("DROP TRIGGER full");
        open(&dir, Some(&mirror), &network).unwrap();
        audit(&mut Sqlite::in_folder(&mirror).unwrap(), &process.lattice);
    }
}

#[test]
fn a_ledger_starts_though_its_mirror_can_be_neither_opened_nor_made() {
    let (root, mut economy) = (tempfile::tempdir().unwrap(), Economy::new(2));
    let (dir, network) = (root.path().join("main"), economy.fixture.network.clone());
    create(&dir, &network).unwrap();
    fs::create_dir_all(root.path().join("unreadable/ledger.sqlite")).unwrap();
    fs::write(root.path().join("file"), []).unwrap();
    for mirror in ["unreadable", "file/mirror"] {
        let process = settle(&mut economy, &mut *open(&dir, Some(&root.path().join(mirror)), &network).unwrap());
        audit(&mut Sqlite::in_folder(&dir).unwrap(), &process.lattice);
    }
}

#[test]
fn a_backup_of_a_range_reads_only_that_and_leaves_no_gap() {
    let mut economy = Economy::new(1);
    let (mut source, saved) = (in_memory(&economy.fixture.network), tempfile::tempdir().unwrap());
    let process = settle(&mut economy, &mut source);
    let last = source.tip().unwrap().number;
    let mut tip_and_reads = |range| {
        let reads = std::cell::Cell::new(0);
        let tip = back_up_range(&mut source, saved.path(), range, &|_, _| reads.set(reads.get() + 1));
        (tip.unwrap().number, reads.get())
    };
    assert_eq!(tip_and_reads(1..=1), (1, 1));
    assert_eq!(tip_and_reads(2..=2), (2, 1));
    assert_eq!(tip_and_reads(1..=1), (2, 2));
    assert_eq!(tip_and_reads(last + 5..=u64::MAX), (last, last - 2));
    audit(&mut Sqlite::in_folder(saved.path()).unwrap(), &process.lattice);
}

#[test]
fn a_backup_whose_last_entry_has_rotted_is_not_replaced_by_less() {
    let mut economy = Economy::new(1);
    let (network, gateway) = (economy.fixture.network.clone(), economy.fixture.address(1));
    let (mut source, place) = (in_memory(&network), Place::Sqlite(tempfile::tempdir().unwrap()));
    let Place::Sqlite(saved) = &place else { unreachable!() };
    let process = settle(&mut economy, &mut source);
    let last = back_up(&mut source, saved.path()).unwrap().number;
    place.connect().write_notes(&[(Note::Gateway(gateway), Some(0))].into()).unwrap();
    let rot = "DROP TRIGGER checkpoints_never_change; UPDATE checkpoints SET entry = zeroblob(length(entry))";
    place.execute(&format!("{rot} WHERE number = {last}")).unwrap();

    assert_eq!(back_up(&mut in_memory(&network), saved.path()), Err(DatabaseError::Newer(last, 0)));
    assert_eq!(back_up(&mut source, saved.path()), source.tip());
    let (mut restored, mut backup) = (in_memory(&network), Sqlite::in_folder(saved.path()).unwrap());
    assert_eq!(restore(&mut restored, Some(&mut backup), Some(&[])), Ok(vec![gateway]), "nor are its gateways lost");
    audit(&mut restored, &process.lattice);
}

#[test]
fn a_backup_whose_last_page_has_rotted_is_not_replaced_by_less() {
    let mut economy = Economy::new(1);
    let (mut source, saved) = (in_memory(&economy.fixture.network), tempfile::tempdir().unwrap());
    settle(&mut economy, &mut source);
    let hash = back_up(&mut source, saved.path()).unwrap().hash;
    let file = saved.path().join("ledger.sqlite");
    let mut bytes = std::fs::read(&file).unwrap();
    for page in bytes.chunks_mut(4096).filter(|page| page.windows(32).any(|it| it == hash.0)) {
        page.fill(0);
    }
    std::fs::write(&file, bytes).unwrap();
    assert!(Sqlite::in_folder(saved.path()).unwrap().tip().is_err());

    let older = back_up(&mut in_memory(&economy.fixture.network), saved.path());
    assert!(matches!(older, Err(DatabaseError::Newer(..))), "{older:?}");
    assert_eq!(back_up(&mut source, saved.path()), source.tip());
}
