//! A crash at any byte, a flip of any bit, and a full disk.

use kestrel_lattice::fixture::{Fixture, mint, send};
use kestrel_lattice::{Address, Aggregate, Block, Body, Checkpoint, Hash, Lattice, Proof, Ref};
use kestrel_store::{Disk, Error, File, Folder, Log, MemoryDisk, RecordLog, ReplaceError, WalletLog};

fn open<D: Disk>(disk: &mut D, fixture: &Fixture) -> Lattice<Log<D::File>> {
    Lattice::new(fixture.network.clone(), Log::open(disk, &fixture.network).unwrap())
}

/// Every kind of entry, a commit after each. Returns the digest at each commit.
fn fill(disk: &mut impl Disk, fixture: &Fixture) -> Vec<Hash> {
    let (mut lattice, id) = (open(disk, fixture), |block: &Block| fixture.network.id(block));
    let minted = Block::after(&id(&fixture.open(0)), mint(9));
    let sent = Block::after(&id(&minted), send(fixture.address(1), 4));
    let received = Block::after(&id(&fixture.open(1)), Body::Receive { source: id(&sent) });
    let mut digests = vec![lattice.digest()];
    lattice.store_mut().set_caught_up(true);
    for block in [&fixture.open(0), &fixture.open(1), &received, &minted, &sent] {
        let signed = fixture.key(0).sign_block(&id(block));
        let aggregate = Aggregate { heads: vec![id(block)], sum: signed.bls.unwrap() };
        let proof = if block == &minted { Proof::Aggregated(aggregate) } else { Proof::Signed(signed) };
        let at = lattice.insert_with_proof(&id(block), block, Some(&proof));
        if block == &sent {
            let heads = vec![id(&minted)];
            lattice.insert_checkpoint(&Checkpoint::sign(&fixture.network, &fixture.ledger, 1, Hash::default(), heads));
        }
        lattice.update();
        lattice.store_mut().commit().unwrap();
        assert_eq!((&lattice.block(at), lattice.proof(at)), (block, Some(proof)));
        digests.push(lattice.digest());
    }
    digests
}

fn size(disk: &MemoryDisk) -> usize {
    let mut size = 0;
    disk.tamper(|_, bytes, _| size += bytes.len());
    size
}

#[test]
fn a_crash_at_any_byte_leaves_a_committed_state_that_can_be_added_to() {
    let (fixture, mut disk) = (Fixture::new(1), MemoryDisk::default());
    let digests = fill(&mut disk, &fixture);
    let mut reached = 0;
    for len in 0..=size(&disk) {
        let mut torn = disk.copy();
        torn.tamper(|_, bytes, _| bytes.truncate(len));
        let recovered = open(&mut torn, &fixture).digest();
        reached += digests[reached..].iter().position(|digest| *digest == recovered).unwrap();
        fill(&mut torn, &fixture);
        assert_eq!(Some(&open(&mut torn, &fixture).digest()), digests.last());
    }
    assert_eq!(reached, digests.len() - 1);
}

#[test]
fn any_flipped_bit_is_noticed() {
    let (fixture, mut disk) = (Fixture::new(1), MemoryDisk::default());
    let digests = fill(&mut disk, &fixture);
    for bit in 0..size(&disk) * 8 {
        let mut damaged = disk.copy();
        damaged.tamper(|_, bytes, _| bytes[bit / 8] ^= 1 << (bit % 8));
        let lattice = open(&mut damaged, &fixture);
        assert!(digests[..digests.len() - 1].contains(&lattice.digest()) && lattice.store().dropped() > 0);
        assert!(!lattice.store().is_caught_up() || bit / 8 >= size(&disk) - 8, "only the last mark looks like a tear");
    }
}

#[test]
fn a_crash_right_after_recovery_does_not_hide_that_the_log_was_corrupt() {
    let (fixture, mut disk) = (Fixture::new(1), MemoryDisk::default());
    fill(&mut disk, &fixture);
    let middle = size(&disk) / 2;
    disk.tamper(|_, bytes, _| bytes[middle] ^= 1);
    assert!(!open(&mut disk, &fixture).store().is_caught_up());
    disk.tamper(|_, bytes, synced| bytes.truncate(synced));
    assert!(!open(&mut disk, &fixture).store().is_caught_up());
}

#[test]
fn a_full_disk_keeps_blocks_in_memory_until_there_is_room() {
    let (fixture, mut disk) = (Fixture::new(1), MemoryDisk::default());
    let mut lattice = open(&mut disk, &fixture);
    disk.set_room(Some(0));
    for block in [fixture.open(0), fixture.open(1)] {
        lattice.insert(&fixture.network.id(&block), &block, None);
        assert!(lattice.store_mut().commit().is_err());
    }
    assert_eq!(lattice.block(Ref(1)), fixture.open(1));
    disk.set_room(None);
    lattice.store_mut().commit().unwrap();
    assert_eq!(open(&mut disk, &fixture).len(), 2);
}

#[test]
fn a_wallet_log_loses_nothing_to_a_flipped_bit_or_a_torn_note() {
    let (owner, mut disk) = (Fixture::new(1).address(1), MemoryDisk::default());
    let (mut log, _) = WalletLog::open::<u64>(&mut disk, &owner).unwrap();
    [1u64, 300, 70_000].iter().for_each(|note| log.write(note).unwrap());
    for bit in 0..size(&disk) * 8 {
        let mut damaged = disk.copy();
        damaged.tamper(|_, bytes, _| {
            bytes[bit / 8] ^= 1 << (bit % 8);
            bytes.extend_from_within(..bit % 9);
        });
        WalletLog::open::<u64>(&mut damaged, &owner).unwrap().0.write(&5u64).unwrap();
        assert_eq!(WalletLog::open::<u64>(&mut damaged, &owner).unwrap().1, [1, 300, 70_000, 5]);
    }
}

#[test]
fn a_wallet_log_replaces_a_copy_that_it_has_lost() {
    let (owner, mut disk) = (Fixture::new(1).address(1), MemoryDisk::default());
    WalletLog::open::<u8>(&mut disk, &owner).unwrap().0.write(&7u8).unwrap();
    disk.tamper(|_, bytes, _| bytes.truncate(bytes.len() - 1));
    WalletLog::open::<u8>(&mut disk, &owner).unwrap();
    disk.tamper(|_, bytes, _| bytes[0] ^= 1);
    assert_eq!(WalletLog::open::<u8>(&mut disk, &owner).unwrap().1, [7]);
}

#[test]
fn a_wallet_log_ends_at_a_hole_unless_it_had_been_synced() {
    for (is_synced, left) in [(false, vec![1, 4]), (true, vec![1, 3, 4])] {
        let (owner, mut disk) = (Fixture::new(1).address(1), MemoryDisk::default());
        let (mut log, _) = WalletLog::open::<u8>(&mut disk, &owner).unwrap();
        let mut ends = Vec::new();
        for note in [1u8, 2, 3] {
            log.write(&note).unwrap();
            is_synced.then(|| log.sync().unwrap());
            ends.push(size(&disk));
        }
        disk.tamper(|_, bytes, _| bytes[ends[0]..ends[1]].fill(0));
        WalletLog::open::<u8>(&mut disk, &owner).unwrap().0.write(&4u8).unwrap();
        assert_eq!(WalletLog::open::<u8>(&mut disk, &owner).unwrap().1, left);
    }
}

#[test]
fn a_wallet_log_loses_nothing_to_any_two_damaged_bytes() {
    let (owner, mut disk) = (Fixture::new(1).address(1), MemoryDisk::default());
    let (mut log, _) = WalletLog::open::<u64>(&mut disk, &owner).unwrap();
    [1u64, 300].iter().for_each(|note| log.write(note).unwrap());
    log.sync().unwrap();
    // Of the padding, the ends and a sample.
    let mut places = Vec::new();
    disk.tamper(|_, bytes, _| {
        let is_near_a_record = |at: &usize| bytes.iter().skip(at.saturating_sub(16)).take(33).any(|byte| *byte != 0);
        places.extend((0..bytes.len()).filter(|at| is_near_a_record(at) || at % 31 == 0));
    });
    for (first, second) in places.iter().flat_map(|first| places.iter().map(move |second| (*first, *second))) {
        if first <= second {
            continue;
        }
        let mut damaged = disk.copy();
        damaged.tamper(|_, bytes, _| [first, second].iter().for_each(|at| bytes[*at] ^= 1));
        assert_eq!(WalletLog::open::<u64>(&mut damaged, &owner).unwrap().1, [1, 300]);
    }
}

/// A log whose entries 0 to 19 were each synced alone.
fn padded_wallet_log() -> (Address, MemoryDisk, WalletLog<<MemoryDisk as Disk>::File>) {
    let (owner, mut disk) = (Fixture::new(1).address(1), MemoryDisk::default());
    let (mut log, _) = WalletLog::open::<u64>(&mut disk, &owner).unwrap();
    for entry in 0..20u64 {
        log.write(&entry).unwrap();
        log.sync().unwrap();
    }
    (owner, disk, log)
}

fn even(entries: Vec<u64>) -> Vec<u64> {
    entries.into_iter().filter(|entry| entry % 2 == 0).collect()
}

#[test]
fn a_power_cut_at_any_step_of_a_wallet_log_s_compaction_leaves_the_old_entries_or_the_new() {
    let old = Vec::from_iter(0..20);
    for steps in 0.. {
        let (owner, mut disk, mut log) = padded_wallet_log();
        disk.set_fuse(Some(steps));
        let is_done = log.compact(&mut disk, &owner, even).is_ok();
        disk.set_fuse(None);
        disk.tamper(|_, bytes, synced| bytes.truncate(synced));
        let entries = WalletLog::open::<u64>(&mut disk, &owner).unwrap().1;
        assert!(entries == even(old.clone()) || !is_done && entries == old, "after {steps} steps: {entries:?}");
        if is_done {
            return assert!(steps > 0);
        }
    }
}

#[test]
fn a_wallet_log_with_no_room_to_be_compacted_stays_in_use() {
    let (owner, mut disk, mut log) = padded_wallet_log();
    disk.set_room(Some(1000));
    assert!(matches!(log.compact(&mut disk, &owner, even), Err(ReplaceError::Harmless(_))));
    assert!(!log.is_overgrown(0));
    log.write(&20u64).unwrap();
    log.sync().unwrap();
    assert_eq!(WalletLog::open::<u64>(&mut disk, &owner).unwrap().1, Vec::from_iter(0..=20));
}

#[test]
fn a_compacted_wallet_log_loses_nothing_to_any_two_bad_pages() {
    let (owner, mut disk, mut log) = padded_wallet_log();
    log.compact(&mut disk, &owner, even).unwrap();
    for pages in [[0, 1], [0, 2], [1, 2]] {
        let mut damaged = disk.copy();
        damaged.tamper(|_, bytes, _| {
            assert_eq!(bytes.len().div_ceil(4096), 3);
            pages.iter().for_each(|page| bytes.chunks_mut(4096).nth(*page).unwrap().fill(0));
        });
        WalletLog::open::<u64>(&mut damaged, &owner).unwrap().0.write(&20u64).unwrap();
        assert_eq!(WalletLog::open::<u64>(&mut damaged, &owner).unwrap().1, even(Vec::from_iter(0..=20)));
    }
}

/// A payee chooses the 32 bytes of its address, and reading looks for a record at every byte after damage.
#[test]
fn an_entry_that_holds_a_record_of_its_own_cannot_spoil_a_torn_wallet_log() {
    let (owner, mut scratch) = (Fixture::new(1).address(1), MemoryDisk::default());
    WalletLog::open::<u8>(&mut scratch, &owner).unwrap().0.write(&7u8).unwrap();
    let mut forged = [1u8; 32];
    scratch.tamper(|_, bytes, _| forged[..bytes.len() / 3].copy_from_slice(&bytes[..bytes.len() / 3]));

    for address in [[1; 32], forged] {
        let mut disk = MemoryDisk::default();
        let (mut log, _) = WalletLog::open::<[u8; 32]>(&mut disk, &owner).unwrap();
        log.write(&[2u8; 32]).unwrap();
        log.sync().unwrap();
        let synced = size(&disk);
        assert!(log.write(&address).is_ok() || address == forged);
        for len in synced..=size(&disk) {
            let mut torn = disk.copy();
            torn.tamper(|_, bytes, _| bytes.truncate(len));
            assert_eq!(WalletLog::open::<[u8; 32]>(&mut torn, &owner).unwrap().1[0], [2; 32]);
        }
    }
}

#[test]
fn a_real_folder_serves_one_process_and_one_network() {
    let (fixture, scratch) = (Fixture::new(1), tempfile::tempdir().unwrap());
    let mut folder = Folder::create(&scratch.path().join("data")).unwrap();
    let digests = fill(&mut folder, &fixture);
    assert!(matches!(Folder::lock(&scratch.path().join("data")), Err(Error::InUse)));
    assert!(matches!(Log::open(&mut folder, &Fixture::new(2).network), Err(Error::OtherNetwork)));
    assert_eq!(Some(&open(&mut folder, &fixture).digest()), digests.last());
}

/// Returns the pages of a wallet log that it cannot lose without losing a record, and how many it has.
fn indispensable_pages() -> (Vec<usize>, usize) {
    let (owner, mut disk) = (Fixture::new(1).address(1), MemoryDisk::default());
    let (mut log, _) = WalletLog::open::<Vec<u8>>(&mut disk, &owner).unwrap();
    let notes = Vec::from_iter((0..60).map(|note| vec![note; 200]));
    for note in &notes {
        log.write(note).unwrap();
        log.sync().unwrap();
    }
    let loses_a_record = |page: &usize| {
        let mut damaged = disk.copy();
        damaged.tamper(|_, bytes, _| bytes.chunks_mut(4096).nth(*page).unwrap().fill(0));
        WalletLog::open::<Vec<u8>>(&mut damaged, &owner).unwrap().1 != notes
    };
    let pages = size(&disk).div_ceil(4096);
    ((0..pages).filter(loses_a_record).collect(), pages)
}

#[test]
fn a_wallet_log_loses_nothing_to_one_bad_page_before_its_last() {
    let (indispensable, pages) = indispensable_pages();
    assert!(indispensable.iter().all(|page| *page == pages - 1), "{indispensable:?} of {pages}");
}

#[test]
fn a_wallet_log_loses_nothing_to_its_last_page() {
    assert!(indispensable_pages().0.is_empty(), "the newest records were on one page");
}

/// The damage need not be aligned, and may come again after the next start. Some records share a sync.
#[test]
fn a_wallet_log_loses_nothing_to_any_4_kib_at_each_start() {
    let (owner, mut disk) = (Fixture::new(1).address(1), MemoryDisk::default());
    let (mut log, _) = WalletLog::open::<Vec<u8>>(&mut disk, &owner).unwrap();
    let notes = Vec::from_iter((0..9).map(|note| vec![note; 200]));
    for batch in [&notes[..1], &notes[1..8], &notes[8..]] {
        batch.iter().for_each(|note| log.write(note).unwrap());
        log.sync().unwrap();
    }
    for from_end in (0..size(&disk) - 4096).step_by(97) {
        let mut damaged = disk.copy();
        for _ in 0..3 {
            damaged.tamper(|_, bytes, _| bytes.iter_mut().rev().skip(from_end).take(4096).for_each(|byte| *byte = 0));
            assert_eq!(WalletLog::open::<Vec<u8>>(&mut damaged, &owner).unwrap().1, notes, "{from_end} from the end");
        }
    }
}

#[test]
fn a_stray_file_with_a_segment_s_name_costs_no_block_and_is_not_deleted() {
    for stray in ["20270105.log", "7.archive", "000000.log", "000000.archive", "0.log"] {
        let (fixture, mut disk) = (Fixture::new(1), MemoryDisk::default());
        let digests = fill(&mut disk, &fixture);
        disk.open(stray).unwrap().append(b"notes").unwrap();
        let lattice = open(&mut disk, &fixture);
        assert_eq!((Some(&lattice.digest()), lattice.store().is_caught_up()), (digests.last(), true), "{stray}");
        let mut is_kept = false;
        disk.tamper(|_, bytes, _| is_kept |= bytes == b"notes");
        assert!(is_kept, "{stray}");
    }
}

#[test]
fn a_crash_while_a_corrupt_log_is_cut_does_not_leave_it_passing_for_whole() {
    let (fixture, mut disk) = (Fixture::new(1), MemoryDisk::default());
    fill(&mut disk, &fixture);
    let last_bytes = disk.open("blocks.log").unwrap().bytes().last_chunk::<100>().copied().unwrap();
    disk.tamper(|_, bytes, _| *bytes.iter_mut().nth_back(200).unwrap() ^= 1);
    for steps in 0..12 {
        let mut crashed = disk.copy();
        crashed.set_fuse(Some(steps));
        _ = Log::open(&mut crashed, &fixture.network);
        let has_crashed = crashed.has_failed();
        crashed.set_fuse(None);
        crashed.tamper(|_, bytes, synced| bytes.truncate(synced));
        assert!(!open(&mut crashed, &fixture).store().is_caught_up(), "after {steps} steps");
        let mut is_set_aside = false;
        crashed.tamper(|_, bytes, _| is_set_aside |= bytes.ends_with(&last_bytes));
        assert!(is_set_aside || has_crashed);
    }
}

#[test]
fn a_record_log_tells_damage_from_a_torn_write() {
    let mut disk = MemoryDisk::default();
    let (mut log, _) = RecordLog::open::<u8>(&mut disk, "log".into()).unwrap();
    log.append(&[1u8, 2, 3]).unwrap();
    log.sync().unwrap();
    log.append(&[4u8, 5]).unwrap();
    // A frame takes nine bytes, and a mark eight.
    for (byte, sound, after_damage) in [(26, vec![1], Some(vec![3])), (52, vec![1, 2, 3], None)] {
        let mut damaged = disk.copy();
        damaged.tamper(|_, bytes, _| bytes[byte] ^= 1);
        let records = RecordLog::read::<u8>(&mut damaged, "log").unwrap();
        assert_eq!((records.sound, records.after_damage, size(&damaged)), (sound, after_damage, size(&disk)));
    }
}

#[test]
fn a_torn_append_leaves_none_of_its_records() {
    let mut disk = MemoryDisk::default();
    let (mut log, _) = RecordLog::open::<u8>(&mut disk, "log".into()).unwrap();
    log.append(&[1u8, 2]).unwrap();
    log.sync().unwrap();
    log.append(&[3u8, 4]).unwrap();
    let before = size(&disk);
    log.append(&[5u8, 6, 7]).unwrap();
    for len in before..size(&disk) {
        let mut torn = disk.copy();
        torn.open("log").unwrap().truncate(len).unwrap();
        let (mut log, records) = RecordLog::open::<u8>(&mut torn, "log".into()).unwrap();
        assert_eq!(records, [1, 2, 3, 4], "cut at {len}");
        log.append(&[8u8]).unwrap();
        assert_eq!(RecordLog::read::<u8>(&mut torn, "log").unwrap().sound, [1, 2, 3, 4, 8], "cut at {len}");
    }
}

/// Between its fork and its exec, a child process shares every open file, and with it the folder's lock.
#[test]
fn a_folder_is_free_once_it_is_dropped_though_another_thread_starts_processes() {
    let scratch = tempfile::tempdir().unwrap();
    std::thread::scope(|scope| {
        let starter = scope.spawn(|| (0..300).for_each(|_| _ = std::process::Command::new("true").status()));
        while !starter.is_finished() {
            assert!(Folder::lock(scratch.path()).is_ok(), "the folder is still locked");
        }
    });
}
