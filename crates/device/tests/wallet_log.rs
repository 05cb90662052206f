//! No peer can give a wallet log back, so its bytes change only on purpose, and with the store's `FORMAT`.

use expect_test::expect_file;
use kestrel_lattice::fixture::{Fixture, mint, send};
use kestrel_lattice::{Block, Body, Hash};
use kestrel_store::{FORMAT, MemoryDisk, WalletLog};
use kestrel_wallet::LogEntry;

#[test]
fn golden_wallet_log() {
    let (fixture, mut disk) = (Fixture::new(1), MemoryDisk::default());
    let (owner, witness, open) = (fixture.key(0), fixture.key(1), fixture.network.id(&fixture.open(0)));
    let signed = |(body, request, recovered)| {
        let block = Block::after(&open, body);
        LogEntry::Signed { signature: owner.sign_block(&fixture.network.id(&block)), block, request, recovered }
    };
    let entries = [
        signed((mint(900), Some(Hash([1; 32])), None)),
        signed((send(fixture.address(1), 300), Some(Hash([2; 32])), None)),
        signed((Body::Receive { source: open }, None, Some(7))),
        LogEntry::Saved { id: open, except: vec![open], witness: witness.public().address() },
        LogEntry::Neighbours(vec![witness.public().address().prefix()]),
    ];
    let (mut log, _) = WalletLog::open::<LogEntry>(&mut disk, &open.account).unwrap();
    entries.iter().for_each(|entry| log.write(entry).unwrap());

    let mut text = String::new();
    disk.tamper(|_, bytes, _| text.extend(bytes.chunks(64).map(|line| hex::encode(line) + "\n")));
    expect_file![format!("golden/wallet-log-{FORMAT}.txt")].assert_eq(&text);
    assert_eq!(WalletLog::open::<LogEntry>(&mut disk, &open.account).unwrap().1, entries);
}
