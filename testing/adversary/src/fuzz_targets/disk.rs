//! What a disk gives back.

use kestrel_device::{ORDER_TAGS_FILE, STANDINGS_FILE, VOUCHERS_FILE, guard_file};
use kestrel_lattice::Ref;
use kestrel_node::files::{self, KeyFile};
use kestrel_store::{Disk, File, MemoryDisk, RecordLog, WalletLog};
use kestrel_wallet::LogEntry;
use serde::ser::{Serialize, SerializeTuple, Serializer};

use super::peer::Pair;
use crate::input::Input;
use crate::world::{VICTIM, WITNESS, WORLD};

thread_local! {
    /// A phone that has merged and paid: its log, its wallet log, and a bundle in its piece store.
    static USED: MemoryDisk = {
        let disk = MemoryDisk::default();
        let mut pair = Pair::new(disk.clone(), WITNESS);
        for request in 0..4 {
            pair.run(10);
            pair.pay(0, request);
        }
        disk
    };
}

/// A device starts from a damaged folder, and holds nothing that was not written there.
pub fn folder(bytes: &[u8]) {
    let (mut input, disk) = (Input(bytes), USED.with(MemoryDisk::copy));
    while !input.is_empty() {
        disk.tamper(|_, file, _| (1..input.below(3)).for_each(|_| input.mutate(file)));
    }
    let Ok(mut device) = WORLD.open_device(VICTIM, disk) else { return };
    device.flush(std::time::Duration::ZERO).unwrap();
    WORLD.check(device.lattice(), &[VICTIM]);
    let sound = WORLD.open_device(VICTIM, USED.with(MemoryDisk::copy)).unwrap();
    assert!((0..device.lattice().len()).all(|at| sound.lattice().find(&device.lattice().id(Ref(at))).is_some()));
}

/// A record's bytes, as they are.
struct Raw<'a>(&'a [u8]);

impl Serialize for Raw<'_> {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        let mut fields = out.serialize_tuple(self.0.len())?;
        self.0.iter().try_for_each(|byte| fields.serialize_element(byte))?;
        fields.end()
    }
}

/// A device starts with any record under a sound checksum. The first byte chooses the wallet log, or one of the small files.
pub fn records(bytes: &[u8]) {
    let Some((choice, record)) = bytes.split_first() else { return };
    let (mut disk, owner) = (USED.with(MemoryDisk::copy), WORLD.people[VICTIM].address());
    let files = [
        "write-offs.log".into(),
        kestrel_device::notice::NOTICE_FILE.into(),
        "closing-orders.log".into(),
        STANDINGS_FILE.into(),
        format!("notes-{owner}.log"),
        format!("requests-{owner}.log"),
        ORDER_TAGS_FILE.into(),
        VOUCHERS_FILE.into(),
        kestrel_store::WINNERS_FILE.into(),
    ];
    _ = match files.get(usize::from(*choice)) {
        Some(name) => RecordLog::open::<()>(&mut disk, name.clone()).unwrap().0.append(&[Raw(record)]),
        None => WalletLog::open::<LogEntry>(&mut disk, &owner).unwrap().0.write(&Raw(record)),
    };
    let Ok(mut device) = WORLD.open_device(VICTIM, disk) else { return };
    device.flush(std::time::Duration::ZERO).unwrap();
    while !device.review_history() {}
}

pub fn record_seeds() -> Vec<Vec<u8>> {
    let small_files = (0..8).flat_map(|file| [0, 1].map(|byte| [vec![file], vec![byte; 400]].concat()));
    let (network, ledger) = (&WORLD.fixture.network, &WORLD.fixture.ledger);
    let batch = kestrel_lattice::WinnerBatch::sign(network, ledger, (9, Default::default()), vec![WORLD.head(VICTIM)]);
    let winners = postcard::to_stdvec(&(7u8, ledger.public().address(), true, batch)).unwrap();
    let small_files = small_files.chain([winners]);
    let entries = super::RECORDS.iter().filter(|bytes| postcard::from_bytes::<LogEntry>(bytes).is_ok());
    small_files.chain(entries.map(|entry| [&[u8::MAX], &entry[..]].concat())).collect()
}

/// Where a guard's file has the record that its checksum covers.
const GUARD_RECORD: std::ops::Range<usize> = 32..512;

/// A full node and a light wallet start with any bytes as their guard, as they are and under a sound checksum.
pub fn guard(bytes: &[u8]) {
    let mut checksummed = bytes.to_vec();
    checksummed.resize(bytes.len().max(GUARD_RECORD.end), 0);
    let checksum = WORLD.fixture.network.subject(&checksummed[GUARD_RECORD]);
    checksummed[..GUARD_RECORD.start].copy_from_slice(&checksum.0);
    for device in
        [WORLD.open_device(VICTIM, USED.with(MemoryDisk::copy)), WORLD.open_light(VICTIM, MemoryDisk::default())]
    {
        let (mut device, mut disk) = (device.unwrap(), MemoryDisk::default());
        disk.open(&guard_file(&WORLD.people[VICTIM].address())).unwrap().append(&checksummed).unwrap();
        device.open_guard(disk, &[bytes.to_vec()]).unwrap();
        for seconds in [0, 200] {
            device.flush(std::time::Duration::from_secs(seconds)).unwrap();
            device.overrule_wait().unwrap();
        }
    }
}

pub fn guard_seeds() -> Vec<Vec<u8>> {
    let (mut pair, mut disk) = (Pair::new(MemoryDisk::default(), WITNESS), MemoryDisk::default());
    pair.devices[0].open_guard(disk.clone(), &[]).unwrap();
    // The victim pays once, and then claims twice.
    let after_payment = |(payer, request)| {
        pair.run(10);
        pair.pay(payer, request);
        pair.run(10);
        disk.open(&guard_file(&WORLD.people[VICTIM].address())).unwrap().bytes().to_vec()
    };
    [(0, 0), (1, 0x80), (1, 0x81)].map(after_payment).into()
}

/// Any bytes as a key file, as the network's file, as a recovery phrase, and as an entry of the ledger's database.
pub fn file(bytes: &[u8]) {
    if let Some(file) = serde_json::from_slice::<KeyFile>(bytes).ok().filter(|file| !file.is_locked()) {
        file.open("").map(|identity| identity.belongs_to(&WORLD.fixture.network));
    }
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(file.path(), bytes).unwrap();
    _ = files::read_network(file.path());
    _ = kestrel_wallet::keystore::recover(&String::from_utf8_lossy(bytes));
    if let Ok(entry) = postcard::from_bytes::<kestrel_ledger::Entry>(bytes) {
        entry.tip(&WORLD.fixture.network);
        entry.postings(&WORLD.fixture.network).for_each(drop);
    }
}

pub fn file_seeds() -> Vec<Vec<u8>> {
    let (person, folder) = (&WORLD.people[VICTIM], tempfile::tempdir().unwrap());
    files::write_network(&folder.path().join("network"), &WORLD.fixture.network, None).unwrap();
    let blocks = || WORLD.blocks[WORLD.shared..].iter().take(3).map(|(_, block, _)| block);
    let (anchored, evidence): (Vec<_>, Vec<_>) = blocks().map(|block| ((block, -5i64), (block, None::<()>))).unzip();
    let checkpoint = &WORLD.checkpoints[1].1;
    vec![
        serde_json::to_vec(&KeyFile::new(person, None)).unwrap(),
        std::fs::read(folder.path().join("network")).unwrap(),
        kestrel_wallet::keystore::phrase(&person.key).join(" ").into(),
        postcard::to_stdvec(&(checkpoint, anchored, evidence, checkpoint.signature)).unwrap(),
    ]
}
