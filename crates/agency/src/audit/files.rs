//! The files of an export's folder.

use std::fs::File;
use std::io::{self, BufReader, Read};
use std::path::Path;

/// The blocks and checkpoints from which all the other files follow.
pub const EVIDENCE: &str = "evidence.bin";
/// One row for each anchored block.
pub const POSTINGS: &str = "postings.csv";
/// See [`crate::PaymentTable`].
pub const PAYMENTS: &str = "payments.csv";
/// See [`crate::Labels`].
pub const LABELS: &str = "labels.json";

/// Is told, now and then, how many bytes of a file have been read, and how many it has.
pub type Progress<'a> = &'a dyn Fn(u64, u64);

/// Opens one. An error names it.
pub fn open(dir: &Path, name: &str) -> io::Result<BufReader<File>> {
    File::open(dir.join(name)).map(BufReader::new).map_err(|error| named(dir, name, &error))
}

/// Makes one.
pub fn create(dir: &Path, name: &str) -> io::Result<File> {
    File::create(dir.join(name)).map_err(|error| named(dir, name, &error))
}

/// Opens the evidence, and reports how far it has been read.
pub fn open_evidence<'a>(dir: &Path, progress: Progress<'a>) -> io::Result<impl Read + use<'a>> {
    let file = open(dir, EVIDENCE)?.into_inner();
    let length = file.metadata()?.len();
    Ok(BufReader::with_capacity(1 << 18, Watched { file, read: 0, length, progress }))
}

fn named(dir: &Path, name: &str, error: &io::Error) -> io::Error {
    io::Error::new(error.kind(), format!("{}: {error}", dir.join(name).display()))
}

struct Watched<'a> {
    file: File,
    read: u64,
    length: u64,
    progress: Progress<'a>,
}

impl Read for Watched<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let count = self.file.read(buffer)?;
        self.read += count as u64;
        (self.progress)(self.read, self.length);
        Ok(count)
    }
}
