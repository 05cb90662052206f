//! The bytes on disk change only on purpose, and a folder in another format is refused and left as it was.
//!
//! If a golden file has to change, raise `FORMAT`, and keep the old file here as one more to be read or refused. A
//! change to `lattice.snapshot` alone needs only a new `VERSION` in the lattice.

use std::fmt::Write;

use expect_test::expect_file;
use kestrel_lattice::fixture::Fixture;
use kestrel_store::{Disk, Error, FORMAT, File, Log, MemoryDisk, UPGRADE_MARKER, WalletLog, mark_upgraded};

use super::world::*;

const STEPS: u32 = 130;

/// Each file's name, and then its bytes in hex.
fn to_text(disk: &MemoryDisk) -> String {
    let mut text = String::new();
    for (name, bytes) in files(disk) {
        writeln!(text, "# {name}").unwrap();
        bytes.chunks(64).for_each(|line| writeln!(text, "{}", hex::encode(line)).unwrap());
    }
    text
}

fn from_text(text: &str) -> MemoryDisk {
    let mut disk = MemoryDisk::default();
    for (name, lines) in text.split("# ").filter_map(|file| file.split_once('\n')) {
        disk.open(name).unwrap().append(&hex::decode(lines.replace('\n', "")).unwrap()).unwrap();
    }
    disk
}

#[test]
fn golden_folder() {
    let fixture = Fixture::new(1);
    let items = history(&fixture, 1, STEPS);
    let mut disk = filled(&fixture, &items);
    WalletLog::open::<u64>(&mut disk, &fixture.address(1)).unwrap().0.write(&70_000_u64).unwrap();
    let golden = expect_file![format!("../golden/format-{FORMAT}.txt")];
    golden.assert_eq(&to_text(&disk));

    let mut disk = from_text(&golden.data());
    let lattice = open(&mut disk, &fixture);
    assert_eq!(assert_holds_a_prefix(&fixture, &lattice, &items), items.len());
    assert!(lattice.evicted() > 0 && lattice.store().dropped() == 0);
    assert_eq!(WalletLog::open::<u64>(&mut disk, &fixture.address(1)).unwrap().1, [70_000]);
}

#[test]
fn a_folder_of_format_5_to_11_is_read_and_marked_so_that_its_version_refuses_it() {
    let fixture = Fixture::new(1);
    let items = history(&fixture, 1, STEPS);
    let folders = [
        (5, include_str!("../golden/format-5.txt")),
        (6, include_str!("../golden/format-6.txt")),
        (7, include_str!("../golden/format-7.txt")),
        (9, include_str!("../golden/format-9.txt")),
        (10, include_str!("../golden/format-10.txt")),
        (11, include_str!("../golden/format-11.txt")),
    ];
    for ((older, folder), fuse) in folders.into_iter().flat_map(|it| (0..5).map(move |fuse| (it, fuse))) {
        let mut disk = from_text(folder);
        let format = open(&mut disk, &fixture).store().format();
        disk.set_fuse(Some(fuse));
        _ = mark_upgraded(&mut disk, format);
        disk.set_fuse(None);
        mark_upgraded(&mut disk, format).unwrap();
        disk.tamper(|name, bytes, synced| assert!(name != UPGRADE_MARKER || synced == bytes.len()));
        // A wallet log's record: its mark, length and CRC, and then the version.
        let marker = disk.open(UPGRADE_MARKER).unwrap();
        assert_eq!(hex::encode(&marker.bytes()[..9]), "d1580100a6a3b4db0c");

        let lattice = open(&mut disk, &fixture);
        assert_eq!((format, lattice.store().dropped()), (older, 0));
        assert_eq!(assert_holds_a_prefix(&fixture, &lattice, &items), items.len());
        assert_eq!(WalletLog::open::<u64>(&mut disk, &fixture.address(1)).unwrap().1, [70_000]);
    }
}

#[test]
fn a_folder_of_format_2_is_refused_and_left_as_it_was() {
    // The log is as that version wrote it. The wallet log has one record in its framing.
    let whole = from_text(include_str!("../golden/format-2.txt"));
    let names = whole.names().unwrap();
    assert_eq!(names.len(), 2);
    for missing in names.iter().map(String::as_str).chain(["none"]) {
        let mut disk = whole.copy();
        disk.remove(missing);
        let before = files(&disk);
        assert!(matches!(Log::open(&mut disk, &Fixture::new(1).network), Err(Error::OtherFormat(2))));
        assert!(matches!(Log::inspect(&mut disk), Err(Error::OtherFormat(2))));
        assert!(files(&disk) == before);
    }
}

#[test]
fn a_folder_of_format_4_is_refused_and_left_as_it_was() {
    let fixture = Fixture::new(1);
    let mut disk = from_text(include_str!("../golden/format-4.txt"));
    let before = files(&disk);
    assert!(matches!(Log::open(&mut disk, &fixture.network), Err(Error::OtherFormat(4))));
    assert!(matches!(Log::inspect(&mut disk), Err(Error::OtherFormat(4))));
    assert!(files(&disk) == before);
}

#[test]
fn an_archive_of_a_later_format_is_refused_and_left_as_it_was() {
    let fixture = Fixture::new(1);
    let mut disk = filled(&fixture, &history(&fixture, 1, STEPS));
    disk.tamper(|name, bytes, _| {
        if name == "000000.archive" {
            // A file of one chunk is its content twice, and then that content's CRC twice.
            let mut content = bytes[..bytes.len() / 2 - 4].to_vec();
            content[0] += 1;
            *bytes = [content.repeat(2), crc32fast::hash(&content).to_le_bytes().repeat(2)].concat();
        }
    });
    let before = files(&disk);
    assert!(matches!(Log::open(&mut disk, &fixture.network), Err(Error::OtherFormat(it)) if it == FORMAT + 1));
    assert!(files(&disk) == before);
}
