//! The pieces of one bundle that are on this device's disk.
//!
//! A bundle's file is its manifest, its index and its bytes, with holes where pieces are missing. Only a carried one
//! is synced, and nothing records which pieces are there: every piece is checked against its hash whenever it is read.

use std::collections::BTreeMap;
use std::ops::Range;

use kestrel_lattice::Network;
use serde::{Deserialize, Serialize};

use super::pieces::Pieces;
use super::{BundleId, Manifest, SignedBundle};
use crate::bundle::slices;

/// The room for the manifest and the memo at the start of the file, and where the memo is.
const HEAD: usize = 2048;
const MEMO: usize = HEAD - 16;
/// The byte after the longest memo. It is 1 while a bundle that an earlier run left whole is being unpacked.
const RETRYING: usize = HEAD - 1;
/// A bundle has at most eight blocks for each byte, so one with fewer bytes than this cannot exhaust a phone's memory.
pub const HEAVY: usize = 32 << 10;

/// One file for each large bundle. It may lose or spoil anything, at the cost of fetching it again.
pub trait PieceStore {
    /// The files that there are.
    fn ids(&self) -> Vec<BundleId>;
    /// Reads exactly `length` bytes, if it can.
    fn read(&self, id: BundleId, offset: usize, length: usize) -> Option<Vec<u8>>;
    /// Writes anywhere in a file, which is made or grown as needed. Returns whether that worked.
    fn write(&mut self, id: BundleId, offset: usize, bytes: &[u8]) -> bool;
    /// Makes a file durable, if it can.
    fn sync(&mut self, id: BundleId);
    /// Deletes a file, if it is there.
    fn remove(&mut self, id: BundleId);
}

/// A store on the heap, for tests and tools.
impl PieceStore for BTreeMap<BundleId, Vec<u8>> {
    fn ids(&self) -> Vec<BundleId> {
        self.keys().copied().collect()
    }

    fn read(&self, id: BundleId, offset: usize, length: usize) -> Option<Vec<u8>> {
        Some(self.get(&id)?.get(offset..offset + length)?.to_vec())
    }

    fn write(&mut self, id: BundleId, offset: usize, bytes: &[u8]) -> bool {
        let file = self.entry(id).or_default();
        file.resize(file.len().max(offset + bytes.len()), 0);
        file[offset..offset + bytes.len()].copy_from_slice(bytes);
        true
    }

    fn sync(&mut self, _: BundleId) {}

    fn remove(&mut self, id: BundleId) {
        BTreeMap::remove(self, &id);
    }
}

/// Why a piece was not kept.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum Unkept {
    Forged,
    NoIndex,
    NoRoom,
}

/// What this device would like to remember of a bundle. If it is lost, that costs only time.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Memo {
    /// It was fetched for its blocks, and they are not known to be all in the log.
    pub is_due: bool,
    /// The mark of the reconciliation that it answered, if that was ours.
    pub requested_at: Option<u32>,
    /// The mark of the reconciliation that it answered, if it was packed here.
    pub packed_at: Option<u32>,
}

pub(super) struct PieceFile {
    pub memo: Memo,
    pub id: BundleId,
    pub manifest: Manifest,
    pub held: Pieces,
    /// How many pieces it had when it was last synced.
    pub synced: u32,
    /// Where its slices are, if piece 1 has arrived and shows that it has some.
    slices: Vec<Range<usize>>,
    /// It is heavy, and its first slice or all of it was here at the start. So the last run may have died of it.
    is_left_over: bool,
    /// Empty until piece 0 has arrived.
    index: Vec<u8>,
}

impl PieceFile {
    pub fn empty(manifest: Manifest) -> Self {
        Self {
            memo: Memo::default(),
            id: manifest.id(),
            manifest,
            held: Pieces::default(),
            synced: 0,
            slices: Vec::new(),
            is_left_over: false,
            index: Vec::new(),
        }
    }

    /// Whatever is sound in a file that an earlier run left. None if a second run has died while it unpacked the bundle.
    pub fn recover(store: &impl PieceStore, network: &Network, id: BundleId) -> Option<Self> {
        if store.read(id, RETRYING, 1)? == [1] {
            tracing::error!("the last start died while it unpacked a bundle, so that is dropped");
            return None;
        }
        let manifest: Manifest = postcard::from_bytes(&store.read(id, 0, HEAD)?).ok()?;
        let mut file = (manifest.id() == id && manifest.is_authentic(network)).then(|| Self::empty(manifest))?;
        file.memo = postcard::from_bytes(&store.read(id, MEMO, HEAD - MEMO)?).unwrap_or_default();
        file.index = file.read(store, 0)?;
        for piece in 0..file.manifest.pieces() {
            if let Some(bytes) = file.read(store, piece) {
                file.note_held(piece, &bytes);
            }
        }
        file.is_left_over = file.has_slice(0) && file.manifest.size as usize >= HEAVY;
        Some(file)
    }

    /// Notes that the bundle is being unpacked, or is no longer.
    pub fn set_unpacking(&self, store: &mut impl PieceStore, is_unpacking: bool) {
        if self.is_left_over {
            store.write(self.id, RETRYING, &[is_unpacking.into()]);
        }
    }

    pub fn remember(&mut self, store: &mut impl PieceStore, memo: Memo) {
        if std::mem::replace(&mut self.memo, memo) != memo && !self.index.is_empty() {
            store.write(self.id, MEMO, &postcard::to_stdvec(&memo).expect("a memo is plain data"));
        }
    }

    pub fn is_complete(&self) -> bool {
        self.held.count() == self.manifest.pieces()
    }

    pub fn fill(&mut self, store: &mut impl PieceStore, signed: &SignedBundle) -> Result<(), Unkept> {
        self.keep(store, 0, &signed.index)?;
        (1..)
            .zip(signed.bundle.chunks(signed.manifest.piece as usize))
            .try_for_each(|(piece, bytes)| self.keep(store, piece, bytes))
    }

    pub fn keep(&mut self, store: &mut impl PieceStore, piece: u32, bytes: &[u8]) -> Result<(), Unkept> {
        if piece > 0 && self.index.is_empty() {
            return Err(Unkept::NoIndex);
        }
        if !self.is_sound(piece, bytes) {
            return Err(Unkept::Forged);
        }
        if self.held.contains(piece) {
            return Ok(());
        }
        if piece == 0 {
            let mut head = postcard::to_stdvec(&self.manifest).expect("a manifest is plain data");
            assert!(head.len() <= MEMO, "an authentic manifest is bounded");
            head.resize(MEMO, 0);
            head.extend(postcard::to_stdvec(&self.memo).expect("a memo is plain data"));
            head.resize(HEAD, 0);
            store.write(self.id, 0, &head).then_some(()).ok_or(Unkept::NoRoom)?;
            self.index = bytes.to_vec();
        }
        store.write(self.id, HEAD + self.manifest.place(piece).start, bytes).then_some(()).ok_or(Unkept::NoRoom)?;
        self.note_held(piece, bytes);
        Ok(())
    }

    fn note_held(&mut self, piece: u32, bytes: &[u8]) {
        self.held.insert(piece);
        if piece == 1 && self.manifest.label.is_none() {
            self.slices = slices::places(bytes, self.manifest.size as usize).unwrap_or_default();
        }
    }

    /// A bundle that is not sliced is one slice.
    pub fn slices(&self) -> usize {
        self.slices.len().max(1)
    }

    /// The pieces that have any of a slice's bytes.
    pub fn pieces_of(&self, slice: usize) -> Range<u32> {
        let Some(place) = self.slices.get(slice) else { return 0..self.manifest.pieces() };
        let size = self.manifest.piece as usize;
        (1 + place.start / size) as u32..(1 + place.end.div_ceil(size)) as u32
    }

    pub fn has_slice(&self, slice: usize) -> bool {
        self.is_complete() || !self.slices.is_empty() && self.pieces_of(slice).all(|piece| self.held.contains(piece))
    }

    /// A piece, if it is there and sound. If not, it no longer counts as held.
    pub fn read(&mut self, store: &impl PieceStore, piece: u32) -> Option<Vec<u8>> {
        let place = self.manifest.place(piece);
        let bytes = store.read(self.id, HEAD + place.start, place.len()).filter(|bytes| self.is_sound(piece, bytes));
        if bytes.is_none() {
            self.held.remove(piece);
        }
        bytes
    }

    pub fn read_slice(&mut self, store: &impl PieceStore, slice: usize) -> Option<Vec<u8>> {
        let place = self.slices.get(slice).cloned().unwrap_or(0..self.manifest.size as usize);
        let (pieces, skipped) = (self.pieces_of(slice), place.start % self.manifest.piece as usize);
        let mut bytes = Vec::with_capacity(place.len() + 2 * self.manifest.piece as usize);
        for piece in pieces.start.max(1)..pieces.end {
            bytes.extend(self.read(store, piece).unwrap_or_default());
        }
        if !self.has_slice(slice) {
            return None;
        }
        bytes.drain(..skipped);
        bytes.truncate(place.len());
        Some(bytes)
    }

    fn is_sound(&self, piece: u32, bytes: &[u8]) -> bool {
        let expected = match piece as usize {
            0 => Some(&self.manifest.index.0),
            piece => self.index.as_chunks().0.get(piece - 1),
        };
        expected == Some(&BundleId::of(bytes).0) && bytes.len() == self.manifest.place(piece).len()
    }
}
