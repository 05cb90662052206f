//! The bytes of an entry. If their encoding changes, `FORMAT` in `src/database/mod.rs` must too.
//!
//! `entries.txt` has those that the oldest format that can be read had, and never changes. `written.txt` has this build's.

use crate::rig::*;
use kestrel_lattice::fixture::{Fixture, mint, send};
use kestrel_lattice::{Block, Body, StoredProof};
use kestrel_ledger::{Database, Sqlite};

/// Every kind of block, a loser as evidence, and a late credit.
#[test]
fn golden_entries() {
    let (fixture, dir) = (Fixture::new(1), tempfile::tempdir().unwrap());
    kestrel_ledger::create(dir.path(), &fixture.network).unwrap();
    let (mut process, mut database) = (Process::new(&fixture), Sqlite::in_folder(dir.path()).unwrap());
    let mut settle = |account: u64, block: Block| {
        let id = fixture.network.id(&block);
        process.lattice.insert(&id, &block, Some(&StoredProof::Signed(fixture.key(account).sign_block(&id))));
        process.lattice.update();
        process.finish(&mut database);
        id
    };
    let [agency, payee] = [0, 1].map(|account| settle(account, fixture.open(account)));
    let minted = settle(0, Block::after(&agency, mint(1000)));
    let [slow, loser] = [300, 400].map(|cents| Block::after(&minted, send(payee.account, cents)));
    let early = settle(1, Block::after(&payee, Body::Receive { source: fixture.network.id(&slow) }));
    let decided = settle(1, Block::after(&early, Body::Receive { source: fixture.network.id(&slow) }));
    settle(0, slow);
    let source = settle(0, loser);
    settle(1, Block::after(&decided, Body::Receive { source }));

    let connection = rusqlite::Connection::open(dir.path().join("ledger.sqlite")).unwrap();
    let count = |sql| connection.query_row(sql, [], |row| row.get::<_, u32>(0)).unwrap();
    assert_eq!(count("SELECT sum(late) FROM postings"), 300);
    let mut select = connection.prepare("SELECT lower(hex(entry)) FROM checkpoints ORDER BY number").unwrap();
    let entries: Vec<String> = select.query_map([], |row| row.get(0)).unwrap().map(Result::unwrap).collect();
    let text = format!("format {}\n{}\n", count("PRAGMA user_version"), entries.join("\n"));
    expect_test::expect_file!["golden/written.txt"].assert_eq(&text);

    let mut released = include_str!("golden/entries.txt").lines();
    assert_eq!(released.next(), Some("format 3"));
    assert_eq!(released.clone().count(), entries.len());
    connection.execute_batch("DROP TRIGGER checkpoints_never_change; PRAGMA user_version = 3").unwrap();
    for (number, hex) in (1..).zip(released) {
        connection.execute_batch(&format!("UPDATE checkpoints SET entry = x'{hex}' WHERE number = {number}")).unwrap();
        // An entry is read only if it encodes again to the bytes that were signed.
        database.entry(number).unwrap();
    }
    audit(&mut database, &process.lattice);
}
