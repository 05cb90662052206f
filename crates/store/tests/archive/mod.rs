//! Compaction must change no answer, whatever the disk does meanwhile or afterwards.

mod formats;
mod purposes_and_closing;
mod world;

use kestrel_lattice::fixture::Fixture;
use kestrel_lattice::{BlockStore, Lattice};
use kestrel_store::{Compactor, Disk, Log, MemoryDisk};
use world::*;

#[test]
fn an_archive_gives_every_answer_before_and_after_a_restart() {
    for seed in 0..20 {
        let (fixture, mut disk) = (Fixture::new(seed), MemoryDisk::default());
        let (items, mut lattice) = (history(&fixture, seed, 600), open(&mut disk, &fixture));
        fill(&mut disk, &mut lattice, &items);
        assert!(lattice.evicted() > 400, "{}", lattice.evicted());
        let proofs = lattice.refs(0..lattice.evicted()).filter(|at| lattice.proof(*at).is_some());
        // A few were anchored only after their segment had settled.
        let needless =
            proofs.filter(|at| lattice.is_anchored(*at) && !lattice.has_conflict(lattice.fields(*at).account));
        assert!(needless.count() < 20);

        let (restarted, mut without_snapshot) = (open(&mut disk.copy(), &fixture), disk.copy());
        without_snapshot.remove("lattice.snapshot");
        let replayed = open(&mut without_snapshot, &fixture);
        assert!(restarted.visits() * 5 < replayed.visits(), "a start replays only what came after the snapshot");
        let inspected = Lattice::new(fixture.network.clone(), Log::inspect(&mut disk).unwrap().1);
        for lattice in [lattice, restarted, replayed, inspected] {
            assert_eq!(assert_holds_a_prefix(&fixture, &lattice, &items), items.len());
            assert_provable(&lattice);
            assert!(lattice.store().is_caught_up() && lattice.store().dropped() == 0);
        }
    }
}

#[test]
fn a_start_after_a_clean_stop_replays_nothing() {
    let (fixture, mut disk) = (Fixture::new(1), MemoryDisk::default());
    let (items, mut lattice) = (history(&fixture, 1, 20), open(&mut disk, &fixture));
    fill(&mut disk, &mut lattice, &items);
    assert!(open(&mut disk.copy(), &fixture).visits() > 0);
    Compactor::default().save(&mut disk, &mut lattice, &CONFIG).unwrap();
    let lattice = open(&mut disk, &fixture);
    assert_eq!((lattice.visits(), assert_holds_a_prefix(&fixture, &lattice, &items)), (0, items.len()));
}

#[test]
fn a_power_cut_at_any_step_loses_nothing_that_was_synced() {
    let fixture = Fixture::new(1);
    let items = history(&fixture, 1, 200);
    for fuse in 0.. {
        let mut disk = MemoryDisk::default();
        let mut lattice = open(&mut disk, &fixture);
        disk.set_fuse(Some(fuse));
        let durable = fill(&mut disk, &mut lattice, &items);
        if !disk.has_failed() {
            assert!(lattice.store().archived() > 100);
            break;
        }
        disk.set_fuse(None);
        disk.tamper(|_, bytes, synced| bytes.truncate(synced + (bytes.len() - synced) * (fuse as usize % 3) / 2));
        let mut lattice = open(&mut disk, &fixture);
        let held = assert_holds_a_prefix(&fixture, &lattice, &items);
        assert!(held >= durable, "at step {fuse}");
        assert_provable(&lattice);

        fill(&mut disk, &mut lattice, &items[held..]);
        assert_eq!(assert_holds_a_prefix(&fixture, &open(&mut disk, &fixture), &items), items.len());
        assert!(files(&disk).iter().all(|(name, _)| !name.ends_with(".tmp")));
    }
}

#[test]
fn a_full_disk_only_delays_compaction() {
    let fixture = Fixture::new(1);
    let items = history(&fixture, 1, 300);
    for room in (0..30_000).step_by(500) {
        let (mut disk, mut compactor) = (MemoryDisk::default(), Compactor::default());
        let mut lattice = open(&mut disk, &fixture);
        for (index, item) in items.iter().enumerate() {
            if index % 100 == 0 {
                disk.set_room((index == 100).then_some(room));
            }
            insert(&mut lattice, item);
            _ = lattice.store_mut().commit();
            (0..2).for_each(|_| compactor.step(&mut disk, &mut lattice, &CONFIG).unwrap());
            if index == 199 {
                assert_provable(&open(&mut disk.copy(), &fixture));
            }
        }
        assert!(lattice.store().archived() > 150);
        assert_eq!(assert_holds_a_prefix(&fixture, &open(&mut disk, &fixture), &items), items.len());
    }
}

#[test]
fn a_damaged_spot_in_an_archive_or_the_snapshot_is_repaired_and_reported() {
    let fixture = Fixture::new(1);
    let items = history(&fixture, 1, 200);
    let disk = filled(&fixture, &items);
    for (name, bytes) in files(&disk).into_iter().filter(|(name, _)| name != "blocks.log") {
        for at in (0..bytes.len()).step_by(97).chain([bytes.len() - 1]) {
            let mut damaged = disk.copy();
            damaged.tamper(|other, bytes, _| {
                bytes.iter_mut().skip(at).take(usize::from(other == name)).for_each(|it| *it ^= 0xa5)
            });
            let log = Log::open(&mut damaged, &fixture.network).unwrap();
            assert_eq!((log.repaired(), log.dropped(), log.is_caught_up()), (1, 0, true));
            assert!(files(&damaged) == files(&disk));
        }
    }
}

#[test]
fn worse_damage_is_reported_and_leaves_a_log_that_peers_can_fill() {
    let fixture = Fixture::new(1);
    let items = history(&fixture, 1, 300);
    let (disk, other_folder) = (filled(&fixture, &items), files(&filled(&fixture, &history(&fixture, 2, 300))));
    for (name, _) in files(&disk) {
        for damage in 0..4 {
            let mut damaged = disk.copy();
            damaged.tamper(|other, bytes, _| match damage {
                _ if other != name => {}
                0 => bytes.fill(0),
                1 => bytes.truncate(100),
                _ => *bytes = other_folder.iter().find(|file| file.0 == name).map_or(Vec::new(), |file| file.1.clone()),
            });
            if damage == 3 {
                damaged.remove(&name);
            } else if damage == 2 && name == "000000.archive" {
                // That is a sound log, only a shorter one.
                continue;
            }
            let mut lattice = open(&mut damaged, &fixture);
            let held = assert_holds_a_prefix(&fixture, &lattice, &items);
            let is_cache = name == "lattice.snapshot";
            assert_eq!(lattice.store().is_caught_up(), is_cache, "{name} {damage}");
            assert!(if is_cache { held == items.len() } else { lattice.store().dropped() > 0 || name == "blocks.log" });
            // The same again, in case that start was cut short.
            assert_eq!(open(&mut damaged.copy(), &fixture).store().is_caught_up(), is_cache);

            fill(&mut damaged, &mut lattice, &items[held..]);
            let lattice = open(&mut damaged, &fixture);
            assert_eq!(assert_holds_a_prefix(&fixture, &lattice, &items), items.len());
            assert_provable(&lattice);
        }
    }
}

#[test]
#[should_panic = "corrupted while in use"]
fn a_bit_that_flips_while_the_archive_is_open_stops_the_node() {
    let (fixture, scratch) = (Fixture::new(1), tempfile::tempdir().unwrap());
    let mut folder = kestrel_store::Folder::lock(scratch.path()).unwrap();
    let mut lattice = Lattice::new(fixture.network.clone(), Log::open(&mut folder, &fixture.network).unwrap());
    fill(&mut folder, &mut lattice, &history(&fixture, 1, 200));
    let byte = std::fs::read(scratch.path().join("000001.archive")).unwrap()[40];
    folder.overwrite("000001.archive", 40, &[byte ^ 1]).unwrap();
    lattice.refs(0..lattice.len()).for_each(|at| _ = lattice.record(at));
}
