//! What differs on a phone: larger pages, and few addresses.

use std::io;

use kestrel_lattice::Address;
use kestrel_store::{Disk, File, Folder, MemoryDisk, WalletLog};

const LARGE_PAGE: usize = 16 << 10;

/// A disk or a file of a system with pages of so many bytes.
struct Paged<T>(T, usize);

impl<D: Disk> Disk for Paged<D> {
    type File = Paged<D::File>;
    type Pieces = D::Pieces;

    fn pieces(&self) -> D::Pieces {
        self.0.pieces()
    }

    fn names(&self) -> io::Result<Vec<String>> {
        self.0.names()
    }

    fn open(&mut self, name: &str) -> io::Result<Self::File> {
        Ok(Paged(self.0.open(name)?, self.1))
    }

    fn rename(&mut self, from: &str, to: &str) -> io::Result<()> {
        self.0.rename(from, to)
    }

    fn overwrite(&mut self, name: &str, offset: usize, bytes: &[u8]) -> io::Result<()> {
        self.0.overwrite(name, offset, bytes)
    }

    fn remove(&mut self, name: &str) {
        self.0.remove(name);
    }
}

impl<F: File> File for Paged<F> {
    fn bytes(&self) -> &[u8] {
        self.0.bytes()
    }

    fn append(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.0.append(bytes)
    }

    fn truncate(&mut self, len: usize) -> io::Result<()> {
        self.0.truncate(len)
    }

    fn page_size(&self) -> usize {
        self.1
    }

    fn sync(&mut self) -> io::Result<()> {
        self.0.sync()
    }
}

/// The entries that are left of ten, written for pages of `page_size`, once the first 16 KB are lost.
fn entries_after_losing_a_large_page(page_size: usize) -> Vec<u32> {
    let (mut disk, owner) = (Paged(MemoryDisk::default(), page_size), Address([1; 32]));
    let (mut log, _) = WalletLog::open::<u32>(&mut disk, &owner).unwrap();
    for entry in 0..10u32 {
        log.write(&entry).unwrap();
        log.sync().unwrap();
    }
    drop(log);
    disk.overwrite(&format!("wallet-{owner}.log"), 0, &[0; LARGE_PAGE]).unwrap();
    WalletLog::open(&mut disk, &owner).unwrap().1
}

#[test]
fn a_wallet_log_survives_the_loss_of_a_16_kb_page() {
    assert_eq!(entries_after_losing_a_large_page(LARGE_PAGE), Vec::from_iter(0..10));
    assert!(entries_after_losing_a_large_page(4096).len() < 10, "the damage is too little to show anything");
}

#[test]
fn a_closed_file_is_mapped_only_at_its_length() {
    let folder = tempfile::tempdir().unwrap();
    let mapped_bytes = || {
        let maps = std::fs::read_to_string("/proc/self/maps").unwrap();
        let line = maps.lines().find(|line| line.ends_with("/closed-segment")).unwrap();
        let (start, end) = line.split(' ').next().unwrap().split_once('-').unwrap();
        usize::from_str_radix(end, 16).unwrap() - usize::from_str_radix(start, 16).unwrap()
    };
    let (mut file, content) = (Folder::lock(folder.path()).unwrap().open("closed-segment").unwrap(), vec![7; 1 << 20]);
    file.append(&content).unwrap();
    assert!(mapped_bytes() > content.len());
    file.close();
    assert_eq!(mapped_bytes(), content.len());
    assert!(file.bytes() == content);
}
