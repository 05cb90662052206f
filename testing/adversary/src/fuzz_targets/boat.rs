//! Boat files. An enrolled cheat signs each input too, so that its changes get past the checksum and the signature.

use std::io::Cursor;
use std::time::Duration;

use kestrel_device::boat::{self, BoatFile, Error, Position, Reading};
use kestrel_node::Device;
use kestrel_store::MemoryDisk;

use crate::world::{CHEAT, VICTIM, WORLD};

/// The checksum and the signature.
const TRAILER: usize = 96;

pub fn file(bytes: &[u8]) {
    let mut victim = WORLD.device(VICTIM, MemoryDisk::default(), WORLD.shared);
    victim.flush(Duration::ZERO).unwrap();
    let before = victim.lattice().fingerprint();
    assert!(read(&mut victim, bytes).is_err() && victim.lattice().fingerprint() == before, "nobody has signed it");

    _ = read(&mut victim, &boat::seal(&WORLD.fixture.network, &WORLD.people[CHEAT].key, bytes));
    assert!(!victim.is_admitting() && victim.permit_for_file().is_ok(), "a reading that has ended holds the node up");
    WORLD.check(victim.lattice(), &[VICTIM]);
}

fn read(victim: &mut Device<MemoryDisk>, bytes: &[u8]) -> Result<(), Error> {
    let file = BoatFile::open(Cursor::new(bytes), &WORLD.fixture.network)?;
    victim.begin_boat_file(std::slice::from_ref(file.position()), Vec::new())?;
    let mut reading = Reading::new(file, victim.permit_for_file()?);
    while !reading.has_ended() {
        victim.read_boat_file(&mut reading)?;
        victim.flush(Duration::ZERO).unwrap();
        reading.work()?;
    }
    Ok(())
}

pub fn seeds() -> Vec<Vec<u8>> {
    let seed = |blocks: usize| {
        let mut cheat = WORLD.device(CHEAT, MemoryDisk::default(), blocks);
        let mut writing = cheat.begin_boat_file(&[Position::default()], Vec::new()).unwrap();
        while !writing.has_ended() {
            cheat.write_boat_file(&mut writing).unwrap();
            writing.work().unwrap();
        }
        let mut file = writing.finish(Some(b"a list".to_vec())).unwrap();
        let mut victim = WORLD.device(VICTIM, MemoryDisk::default(), WORLD.shared);
        read(&mut victim, &file).expect("a seed gets all the way");
        file.truncate(file.len() - TRAILER);
        file
    };
    [WORLD.shared, WORLD.shared + 9, WORLD.shared + 30, usize::MAX].map(seed).into()
}
