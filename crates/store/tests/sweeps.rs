//! A log that is pruned and swept: a power cut at any step, a flip of any bit, and a file that is lost.
#![allow(clippy::unwrap_used)]

use kestrel_lattice::fixture::{Fixture, mint, send};
use kestrel_lattice::{Acct, Block, BlockId, Body, Checkpoint, Hash, Lattice, Proof, Pruning, Shelf, Stamp};
use kestrel_store::{Disk, Error, Folder, Guesses, Log, MemoryDisk, MemoryFile, Plan, Sweep};

const PEOPLE: u32 = 4;
const OWNER: Option<Acct> = Some(Acct(1));
const SEGMENT: u64 = 16_000;

type Phone = Lattice<Log<MemoryFile>>;

/// What must survive, once it has been synced.
fn state(phone: &Phone) -> (u32, Hash, Vec<u64>) {
    (phone.len(), phone.digest(), (0..phone.shelf().addresses()).map(|n| phone.balance(Acct(n))).collect())
}

/// Every block that it holds can be rebuilt, and proved.
fn open(disk: &mut MemoryDisk, fixture: &Fixture) -> Result<Phone, Error> {
    let phone = Lattice::new(fixture.network.clone(), Log::open(disk, &fixture.network)?);
    for at in phone.refs(0..phone.len()).filter(|at| phone.is_whole(*at)) {
        assert!(fixture.network.id(&phone.block(at)) == phone.id(at) && phone.is_provable(at));
    }
    let mut checkpoints = phone.shelf().stored_checkpoints().map(|index| phone.shelf().checkpoint(index));
    assert!(checkpoints.all(|checkpoint| checkpoint.is_authentic(&fixture.network)));
    drop(checkpoints);
    Ok(phone)
}

fn append(phone: &mut Phone, account: u32, body: Body) -> BlockId {
    let block = Block::after(&phone.id(*phone.winners(Acct(account)).last().unwrap()), body);
    let id = phone.network().id(&block);
    phone.insert(&id, &block, Some(&Proof::default()));
    id
}

/// Pays, settles all but the latest, prunes and sweeps, until the disk fails. Notes each state before it is synced.
fn live(
    disk: &mut MemoryDisk,
    fixture: &Fixture,
    rounds: u32,
    states: &mut Vec<(u32, Hash, Vec<u64>)>,
) -> Result<(), Error> {
    let mut phone = open(disk, fixture)?;
    *states = vec![state(&phone)];
    if phone.is_empty() {
        for block in (0..PEOPLE).map(|person| fixture.open(person.into())) {
            phone.insert(&fixture.network.id(&block), &block, None);
        }
        append(&mut phone, 0, mint(1_000_000));
        phone.shelf_mut().set_caught_up(true);
    }
    for round in 0..rounds {
        for payee in [2, 3, 2, 3, 2, 3, round % PEOPLE] {
            let body = send(phone.address(Acct(payee)), 5);
            let source = append(&mut phone, 0, body);
            append(&mut phone, payee, Body::Receive { source });
        }
        append(&mut phone, 3, send(fixture.address(0), if round % 7 == 0 { 9_999_999 } else { 1 }));
        phone.update();
        let ((number, prev), heads) = (phone.last_checkpoint(), phone.propose(phone.provisional() as usize / 3).heads);
        phone.insert_checkpoint(&Checkpoint::sign(&fixture.network, &fixture.ledger, number + 1, prev, heads));
        phone.update();
        if round % 4 == 3 {
            let stamp = Stamp::sign(&phone, &fixture.ledger, phone.last_milestone().0).unwrap();
            Pruning::begin(&phone, stamp, OWNER).finish(&mut phone).unwrap();
        }
        states.push(state(&phone));
        phone.shelf_mut().commit()?;
        phone.shelf_mut().sync()?;
        states.remove(0);
        phone.shelf_mut().roll(disk, 2000)?;
        while let Some(plan) =
            Plan::best(&phone, OWNER, u32::MAX, SEGMENT, &mut Guesses::default()).filter(|plan| plan.gain > 10)
        {
            let mut sweep = Sweep::begin(disk, &phone, plan)?;
            while !sweep.step(&phone, 500)? {}
            sweep.finish(disk, phone.shelf_mut())?;
        }
    }
    Ok(())
}

fn used(fixture: &Fixture, rounds: u32) -> (MemoryDisk, Phone) {
    let mut disk = MemoryDisk::default();
    live(&mut disk, fixture, rounds, &mut Vec::new()).unwrap();
    (disk.copy(), open(&mut disk, fixture).unwrap())
}

#[test]
fn only_keepsakes_stay_and_their_files_are_merged() {
    let (disk, phone) = used(&Fixture::new(1), 200);
    assert_eq!(phone.history(Acct(1)).count(), 51);
    assert!(phone.len() > 3000 && phone.held() < 400, "{} of {}", phone.held(), phone.len());
    let (size, files) = (phone.shelf().size(), disk.names().unwrap().len());
    assert!(size < 100_000 && files < 60, "{size} bytes in {files} files");
}

#[test]
fn a_power_cut_at_any_step_loses_nothing_that_was_synced() {
    let fixture = Fixture::new(1);
    for fuse in 0.. {
        let (mut disk, mut states) = (MemoryDisk::default(), Vec::new());
        disk.set_fuse(Some(fuse));
        if live(&mut disk, &fixture, 13, &mut states).is_ok() && !disk.has_failed() {
            return assert!(fuse > 150, "there were only {fuse} steps");
        }
        disk.set_fuse(None);
        disk.tamper(|_, bytes, synced| {
            bytes.truncate(if fuse % 2 == 0 { synced } else { synced.midpoint(bytes.len()) })
        });
        assert!(states.contains(&state(&open(&mut disk, &fixture).unwrap())), "at step {fuse}");
        live(&mut disk, &fixture, 4, &mut states).unwrap();
        assert_eq!([state(&open(&mut disk, &fixture).unwrap())], *states);
    }
}

#[test]
fn a_flipped_bit_in_a_closed_segment_is_mended() {
    let fixture = Fixture::new(1);
    let (sound, phone) = used(&fixture, 9);
    let mut files = Vec::new();
    sound.tamper(|name, bytes, _| files.extend((name != "blocks.log").then(|| (name.to_string(), bytes.clone()))));
    assert!(files.len() > 3 && phone.floor() > 0);
    for (name, bytes) in files {
        for bit in (0..8 * bytes.len()).filter(|bit| bit % 61 == 0 || bit / 8 + 16 >= bytes.len()) {
            let mut disk = sound.copy();
            disk.tamper(|file, bytes, _| {
                bytes.iter_mut().skip(bit / 8).take(usize::from(file == name)).for_each(|byte| *byte ^= 1 << (bit % 8))
            });
            let mended = open(&mut disk, &fixture).unwrap();
            assert!(state(&mended) == state(&phone) && mended.shelf().is_caught_up(), "bit {bit} of {name}");
            disk.tamper(|file, now, _| assert!(file != name || *now == bytes));
        }
    }
}

#[test]
fn worse_damage_leaves_a_sound_log_that_knows_it_is_behind() {
    let fixture = Fixture::new(1);
    let sound = used(&fixture, 11).0;
    for name in sound.names().unwrap() {
        for (how, fuse) in (0..3).flat_map(|how| (0..12).map(move |fuse| (how, fuse))) {
            let mut disk = sound.copy();
            match how {
                0 => disk.remove(&name),
                1 => disk.tamper(|file, bytes, _| bytes.truncate(if file == name { 100 } else { usize::MAX })),
                _ => disk.tamper(|file, bytes, _| {
                    bytes.iter_mut().skip(40).take(if file == name { 9 } else { 0 }).for_each(|byte| *byte ^= 0x55)
                }),
            }
            // The power may fail again while it is being cut.
            disk.set_fuse(Some(fuse));
            drop(open(&mut disk, &fixture));
            disk.set_fuse(None);
            disk.tamper(|_, bytes, synced| bytes.truncate(synced));
            assert!(!open(&mut disk, &fixture).unwrap().shelf().is_caught_up(), "{name}, {how}, {fuse}");
            let mut states = Vec::new();
            live(&mut disk, &fixture, 4, &mut states).unwrap();
            assert_eq!([state(&open(&mut disk, &fixture).unwrap())], *states);
        }
    }
}

#[test]
fn closed_segments_take_no_descriptors_and_can_still_be_cut() {
    let (fixture, folder) = (Fixture::new(1), tempfile::tempdir().unwrap());
    let mut disk = Folder::lock(folder.path()).unwrap();
    let mut log = Log::open(&mut disk, &fixture.network).unwrap();
    for person in 0..5 {
        log.push_address(&fixture.address(person));
        log.commit().unwrap();
        log.roll(&mut disk, 0).unwrap();
    }
    let descriptors = std::fs::read_dir("/proc/self/fd").into_iter().flatten().flatten();
    let paths = descriptors.filter_map(|descriptor| std::fs::read_link(descriptor.path()).ok());
    assert!(paths.filter(|path| path.parent() == Some(folder.path())).count() <= 1);
    assert_eq!(log.address(Acct(2)), fixture.address(2));

    drop(log);
    let third = std::fs::File::options().write(true).open(folder.path().join("blocks.2")).unwrap();
    third.set_len(third.metadata().unwrap().len() - 20).unwrap();
    assert_eq!(Log::open(&mut disk, &fixture.network).unwrap().addresses(), 2);
    assert_eq!(Log::open(&mut disk, &fixture.network).unwrap().dropped(), 0);
}
