//! The small files that are found by their paths, such as those beside the key. Like those of the store, each reads as
//! [`Stored`].
//!
//! The first line has a checksum of the rest. It comes first so that a file which is cut short cannot pass for one of folder
//! format 11 or earlier, which had no such line. Those are given one when they are read.

use std::path::Path;
use std::{fs, io};

pub use kestrel_store::Stored;

use crate::atomic_file;

const LABEL: &str = "checksum ";

/// Reads a file. `parse` must refuse whatever no release has written, since it alone judges a file with no checksum.
pub fn read<T>(path: &Path, parse: impl FnOnce(&[u8]) -> Option<T>) -> Stored<T> {
    let bytes = match fs::read(path) {
        Ok(bytes) => bytes,
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Stored::Absent,
        Err(error) => {
            tracing::error!(file = %path.display(), "a file is damaged, or cannot be read: {error}");
            return Stored::Damaged(None);
        }
    };
    let has_checksum = bytes.starts_with(LABEL.as_bytes());
    let body = if has_checksum { checked_body(&bytes) } else { Some(&bytes[..]) };
    let Some(value) = body.and_then(parse) else {
        tracing::error!(file = %path.display(), "a file is damaged");
        return Stored::Damaged(None);
    };
    if !has_checksum {
        // If the disk refuses, the file is as good as it was, and the next start tries again.
        _ = write(path, &bytes);
    }
    Stored::Value(value)
}

/// Replaces a file as [`atomic_file::replace`] does. Only its owner can read it.
pub fn write(path: &Path, body: &[u8]) -> io::Result<()> {
    atomic_file::replace(path, 0o600, &with_checksum(body))
}

/// The bytes of a file with this body.
pub(crate) fn with_checksum(body: &[u8]) -> Vec<u8> {
    [format!("{LABEL}{}\n", &blake3::hash(body).to_hex()[..16]).as_bytes(), body].concat()
}

fn checked_body(bytes: &[u8]) -> Option<&[u8]> {
    let body = bytes.splitn(2, |byte| *byte == b'\n').nth(1)?;
    if with_checksum(body) == bytes { Some(body) } else { None }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn number(bytes: &[u8]) -> Option<u64> {
        str::from_utf8(bytes).ok()?.parse().ok()
    }

    #[test]
    fn file_with_no_checksum_is_read_and_then_shows_every_flipped_bit_and_cut() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("file");
        assert_eq!(read(&path, number), Stored::Absent);
        fs::write(&path, "500").unwrap();
        assert_eq!([read(&path, number), read(&path, number)], [Stored::Value(500), Stored::Value(500)]);
        let sound = fs::read(&path).unwrap();
        for bit in 0..8 * sound.len() {
            let mut flipped = sound.clone();
            flipped[bit / 8] ^= 1 << (bit % 8);
            for damaged in [&flipped[..], &sound[..bit / 8]] {
                fs::write(&path, damaged).unwrap();
                assert_eq!(read(&path, number), Stored::Damaged(None), "{bit}");
            }
        }
    }
}
