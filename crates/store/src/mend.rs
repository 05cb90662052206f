//! Finding one flipped bit in a closed segment, or in a file that is written once.
//!
//! A pruned log is of no use without all its segments, and holds history that no other phone keeps. But a CRC can do
//! more than notice one flipped bit: how it differs says where that is.

use crate::File;
use crate::entry::{self, Entry, Tag, UNIT};
use crate::segment::{COMMIT_MARKS, Segment, commit, crc};

/// Of CRC-32, with the lowest power in the highest bit.
const POLYNOMIAL: u32 = 0xedb8_8320;
/// A peer can put what looks like a commit in a block, so a few ends are tried.
const MOST_ENDS: usize = 8;

/// The bit of the file that spoils its first bad group, if it is only one.
pub fn flipped_bit<F: File>(segment: &Segment<F>) -> Option<usize> {
    let rest = segment.rubbish();
    let is_like_commit = |unit: &[u8; UNIT]| COMMIT_MARKS.iter().any(|mark| differences(&unit[8..], mark).count() <= 1);
    let ends = (0..).step_by(UNIT).zip(rest.as_chunks().0).filter(|(_, unit)| is_like_commit(unit));
    let found = ends.take(MOST_ENDS).find_map(|(end, unit)| {
        let (group, sum) = (&rest[..end], crc(segment.committed.1, &rest[..end]));
        let in_commit = [false, true].into_iter().find_map(|is_partial| {
            let mut due = Vec::new();
            entry::write(&mut due, Tag::Commit, &[&commit(sum, is_partial)]);
            let bits: Vec<usize> = differences(unit, &due).collect();
            (bits.len() == 1).then(|| 8 * end + bits[0])
        });
        in_commit.or_else(|| in_group(group, sum ^ u32::from_le_bytes(std::array::from_fn(|i| unit[4 + i]))))
    });
    found.map(|bit| 8 * segment.written + bit)
}

/// The contents of a file that is written once: these bytes and their CRC.
pub fn frame(mut body: Vec<u8>) -> Vec<u8> {
    body.extend(crc32fast::hash(&body).to_le_bytes());
    body
}

/// Those bytes, and whether they were intact. If not, one bit is mended, but worse damage may look like that by chance.
pub fn unframe(file: &[u8]) -> Option<(Vec<u8>, bool)> {
    let (body, crc) = file.split_last_chunk()?;
    let (difference, mut body) = (crc32fast::hash(body) ^ u32::from_le_bytes(*crc), body.to_vec());
    if difference.count_ones() > 1 {
        let bit = locate(body.len(), difference)?;
        body[bit / 8] ^= 1 << (bit % 8);
    }
    Some((body, difference == 0))
}

/// The bit, among so many bytes, that makes their CRC differ so.
fn locate(len: usize, difference: u32) -> Option<usize> {
    let shifted = |sum: &u32| Some(sum >> 1 ^ if sum & 1 == 1 { POLYNOMIAL } else { 0 });
    let from_end = std::iter::successors(Some(POLYNOMIAL), shifted).take(8 * len).position(|it| it == difference)?;
    Some(8 * len - 1 - from_end)
}

/// Worse damage may point at one bit by chance, so every entry's parity must agree.
fn in_group(group: &[u8], difference: u32) -> Option<usize> {
    let (bit, mut mended) = (locate(group.len(), difference)?, group.to_vec());
    mended[bit / 8] ^= 1 << (bit % 8);
    let mut at = 0;
    while at < mended.len() {
        at += Entry::at(&mended[at..]).filter(Entry::is_intact)?.bytes.len();
    }
    Some(bit)
}

fn differences(a: &[u8], b: &[u8]) -> impl Iterator<Item = usize> {
    let bytes = (0..).step_by(8).zip(a.iter().zip(b)).filter(|(_, (a, b))| a != b);
    bytes.flat_map(|(start, (a, b))| (0..8).filter(move |bit| (a ^ b) >> bit & 1 == 1).map(move |bit| start + bit))
}
