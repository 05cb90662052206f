//! What a disk gives back.

use kestrel_lattice::Ref;
use kestrel_node::files::{self, KeyFile};
use kestrel_store::MemoryDisk;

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
