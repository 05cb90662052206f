//! What only PostgreSQL can get wrong. The tests take turns, because they change the settings of the whole (throw-away) server.
//! For the same reason no other suite may use that server meanwhile, so `./test` runs this one alone, and CI gives each test a server.

mod rig;

use std::io::{Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use kestrel_ledger::*;
use rig::*;

static TURN: Mutex<()> = Mutex::new(());

/// Names a standby that does not exist, so that every commit waits, until this is dropped.
struct AbsentStandby<'a>(&'a str);

impl<'a> AbsentStandby<'a> {
    fn new(url: &'a str) -> Self {
        set_standby(url, "absent");
        Self(url)
    }

    /// Does `work` while cancelling every wait for the standby, as a timeout or an operator might.
    fn cancelling<T: Send>(&self, work: impl FnOnce() -> T + Send) -> T {
        std::thread::scope(|scope| {
            let worker = scope.spawn(work);
            while !worker.is_finished() {
                _ = sql_on(self.0, "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep'");
            }
            worker.join().expect("the work does not panic")
        })
    }
}

impl Drop for AbsentStandby<'_> {
    fn drop(&mut self) {
        set_standby(self.0, "");
    }
}

fn set_standby(url: &str, name: &str) {
    for sql in [&format!("ALTER SYSTEM SET synchronous_standby_names = '{name}'"), "SELECT pg_reload_conf()"] {
        sql_on(url, sql).expect("the tests' user may change settings");
    }
    while sql_on(url, &format!("SELECT WHERE current_setting('synchronous_standby_names') = '{name}'")) != Ok(1) {
        std::thread::sleep(Duration::from_millis(10));
    }
    // Commits start to wait only once the checkpointer has read the setting, which it does before any checkpoint.
    sql_on(url, "CHECKPOINT").expect("the tests' user may ask for a checkpoint");
}

#[test]
fn a_commit_that_no_standby_has_is_never_released() {
    refuses_unconfirmed_commits("notice");
}

#[test]
fn a_commit_that_no_standby_has_is_never_released_even_if_the_server_hides_warnings() {
    refuses_unconfirmed_commits("error");
}

#[test]
fn a_role_that_cannot_see_the_standbys_is_told_what_to_grant() {
    let _turn = TURN.lock();
    let Some(schema) = Schema::new() else { return };
    Postgres::create(&schema.url, &Economy::new(0).fixture.network).unwrap();
    let _standby = AbsentStandby::new(&schema.url);
    let as_plain_reader = format!("{}%20-crole%3Dpg_read_all_data", schema.url);
    assert_eq!(Postgres::open(&as_plain_reader, Replication::Required).err(), Some(DatabaseError::StandbysHidden));
}

#[allow(clippy::unwrap_used)]
fn refuses_unconfirmed_commits(client_min_messages: &str) {
    let _turn = TURN.lock();
    let Some(schema) = Schema::new() else { return };
    let url = &format!("{}%20-cclient_min_messages%3D{client_min_messages}", schema.url);
    let economy = Economy::new(0);
    let network = &economy.fixture.network;
    assert!(matches!(Postgres::open(url, Replication::Waived), Err(DatabaseError::Missing(_))));
    Postgres::create(url, network).unwrap();
    assert!(matches!(Postgres::create(url, network), Err(DatabaseError::Exists(_))));
    assert!(matches!(Postgres::open(url, Replication::Required), Err(DatabaseError::Unreplicated)));

    let standby = AbsentStandby::new(url);
    let [mut writer, mut reader] =
        [(); 2].map(|()| (Process::new(&economy.fixture), Postgres::open(url, Replication::Required).unwrap()));
    economy.show(&mut writer.0.lattice);
    writer.0.step(&mut writer.1).unwrap();
    let unconfirmed = Err(DatabaseError::Failed("no standby confirmed the commit".into()));
    assert_eq!(standby.cancelling(|| writer.0.step(&mut writer.1)), unconfirmed);
    assert_eq!(sql_on(url, "SELECT FROM checkpoints"), Ok(1), "the commit is there for anyone to read");
    for (process, database) in [&mut writer, &mut reader] {
        assert_eq!(standby.cancelling(|| process.step(database)), unconfirmed);
    }

    drop(standby);
    for (process, database) in [&mut writer, &mut reader] {
        assert_eq!(process.step(database), Err(DatabaseError::Unreplicated));
        assert_eq!((process.settlement.state(), process.checkpoints()), (State::Unavailable, vec![]));
    }
}

/// A primary that was paused through a fail-over answers reads until it is demoted, and no standby confirms its writes.
#[test]
fn a_deposed_primary_does_not_pass_for_a_database_that_has_gone_back_in_time() {
    let _turn = TURN.lock();
    let Some(schema) = Schema::new() else { return };
    let (url, economy) = (&schema.url, Economy::new(0));
    let network = &economy.fixture.network;
    Postgres::create(url, network).unwrap();
    let mut woken = Process::new(&economy.fixture);
    woken.finish(&mut Postgres::open(url, Replication::Waived).unwrap());
    let standby = AbsentStandby::new(url);
    let mut deposed = Postgres::open(url, Replication::Required).unwrap();
    woken.finish(&mut deposed);

    let (mut other, mut promoted) = (Process::new(&economy.fixture), in_memory(network));
    economy.show(&mut other.lattice);
    other.finish(&mut promoted);
    // A gateway brings what the other process has signed.
    while catch_up(&mut promoted, &mut woken.lattice, 100).unwrap() {}
    for _ in 0..3 {
        _ = standby.cancelling(|| woken.step(&mut deposed));
    }
    assert!(!woken.settlement.is_restored(), "it believes that its database has gone back in time");
    assert_eq!(woken.settlement.state(), State::Unavailable);
    woken.finish(&mut promoted);
    assert_eq!(woken.settlement.state(), State::Signing);
}

/// A deposed primary answers plain reads, so only the notaries can say that a process lacks nothing.
#[test]
fn a_read_of_the_database_confirms_no_question() {
    let _turn = TURN.lock();
    let mut economy = Economy::new(0);
    economy.grow(1);
    for place in Place::all(&economy.fixture.network) {
        let (mut database, mut process) = (place.connect(), Process::new(&economy.fixture));
        economy.show(&mut process.lattice);
        process.finish(&mut *database);
        process.settlement.set_questions(1);
        for (in_reach, confirmed) in [(0..2, 0), (0..3, 1)] {
            process.notaries.reach_only(in_reach);
            process.finish(&mut *database);
            assert_eq!(process.settlement.report().confirmed_questions, Some(confirmed));
        }
    }
}

/// Another address of the same server, which takes this long to connect. While `hangs` is set, it passes on no `SELECT` of the ledger's tables.
#[allow(clippy::unwrap_used, reason = "it is part of a test")]
fn proxy(server: String, delay: Duration, hangs: Arc<AtomicBool>) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    let serve = move |mut client: TcpStream| {
        std::thread::sleep(delay);
        let mut server = TcpStream::connect(&server).unwrap();
        let (mut from, mut to, hangs) = (server.try_clone().unwrap(), client.try_clone().unwrap(), hangs.clone());
        std::thread::spawn(move || std::io::copy(&mut from, &mut to));
        std::thread::spawn(move || {
            let mut buffer = [0; 4096];
            while let Ok(read @ 1..) = client.read(&mut buffer) {
                let is_work = String::from_utf8_lossy(&buffer[..read]).contains("checkpoints");
                if !(is_work && hangs.load(Ordering::Relaxed)) {
                    _ = server.write_all(&buffer[..read]);
                }
            }
            _ = server.shutdown(Shutdown::Both);
        });
    };
    std::thread::spawn(move || listener.incoming().flatten().for_each(serve));
    address
}

#[test]
fn a_near_server_that_connects_and_then_hangs_is_not_chosen_again_while_another_serves() {
    let _turn = TURN.lock();
    let Some(schema) = Schema::new() else { return };
    Postgres::create(&schema.url, &Economy::new(0).fixture.network).unwrap();
    let (user, rest) = schema.url.split_once('@').unwrap();
    let (server, database) = rest.split_once('/').unwrap();
    let hangs = Arc::new(AtomicBool::new(false));
    let near = proxy(server.into(), Duration::ZERO, hangs.clone());
    let far = proxy(server.into(), Duration::from_millis(200), Arc::default());
    let url = format!("{user}@{near},{far}/{database}&sslmode=disable");
    let mut database = Postgres::open(&url, Replication::Waived).unwrap();
    hangs.store(true, Ordering::Relaxed);
    // On a busy machine either race may go to the other server.
    assert!((0..4).any(|_| database.tip().is_ok()));
}
