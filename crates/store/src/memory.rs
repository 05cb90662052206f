//! A disk in memory that can lose power, fill up and rot, for tests and the deterministic simulation.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::io;
use std::rc::Rc;

use kestrel_sync::transfer::{BundleId, PieceStore};

use crate::{Disk, File};

/// Clones are handles on one disk.
#[derive(Clone, Default)]
pub struct MemoryDisk(Rc<RefCell<State>>);

#[derive(Clone, Default)]
struct State {
    files: BTreeMap<String, Content>,
    room: Option<usize>,
    /// How many more changes it takes before it fails.
    fuse: Option<u32>,
    has_failed: bool,
}

#[derive(Clone, Default)]
struct Content {
    bytes: Vec<u8>,
    synced: usize,
}

impl State {
    fn burn_fuse(&mut self) -> io::Result<()> {
        self.has_failed |= self.fuse == Some(0);
        if let Some(fuse) = &mut self.fuse {
            *fuse = fuse.checked_sub(1).ok_or(io::ErrorKind::Interrupted)?;
        }
        Ok(())
    }
}

impl MemoryDisk {
    /// Another disk with the same content, as a backup is.
    pub fn copy(&self) -> Self {
        Self(Rc::new(RefCell::new(self.0.borrow().clone())))
    }

    /// Lets only so many more bytes be written, or any number.
    pub fn set_room(&self, room: Option<usize>) {
        self.0.borrow_mut().room = room;
    }

    /// Lets only so many more changes and syncs happen, or any number. Those after fail and change nothing,
    /// so the disk is left as a crash at that very point would leave it.
    pub fn set_fuse(&self, fuse: Option<u32>) {
        let mut state = self.0.borrow_mut();
        (state.fuse, state.has_failed) = (fuse, false);
    }

    /// Whether a change has failed because of the fuse.
    pub fn has_failed(&self) -> bool {
        self.0.borrow().has_failed
    }

    /// Hands `change` each file's name, its bytes, and how many of them were synced. What it leaves is durable.
    /// Files that are open do not see the change.
    pub fn tamper(&self, mut change: impl FnMut(&str, &mut Vec<u8>, usize)) {
        for (name, content) in &mut self.0.borrow_mut().files {
            change(name, &mut content.bytes, content.synced);
            content.synced = content.bytes.len();
        }
    }
}

impl Disk for MemoryDisk {
    type File = MemoryFile;
    type Pieces = Self;

    fn pieces(&self) -> Self {
        self.clone()
    }

    fn names(&self) -> io::Result<Vec<String>> {
        Ok(self.0.borrow().files.keys().cloned().collect())
    }

    fn open(&mut self, name: &str) -> io::Result<MemoryFile> {
        let cache = self.0.borrow_mut().files.entry(name.into()).or_default().bytes.clone();
        Ok(MemoryFile { disk: self.clone(), name: name.into(), cache })
    }

    fn rename(&mut self, from: &str, to: &str) -> io::Result<()> {
        self.0.borrow_mut().burn_fuse()?;
        let files = &mut self.0.borrow_mut().files;
        let content = files.remove(from).ok_or(io::ErrorKind::NotFound)?;
        files.insert(to.into(), content);
        Ok(())
    }

    fn overwrite(&mut self, name: &str, offset: usize, bytes: &[u8]) -> io::Result<()> {
        let state = &mut *self.0.borrow_mut();
        state.burn_fuse()?;
        let file = state.files.get_mut(name).ok_or(io::ErrorKind::NotFound)?;
        file.bytes[offset..][..bytes.len()].copy_from_slice(bytes);
        Ok(())
    }

    fn remove(&mut self, name: &str) {
        let state = &mut *self.0.borrow_mut();
        if state.files.contains_key(name) && state.burn_fuse().is_ok() {
            state.files.remove(name);
        }
    }
}

/// Each bundle is a file that is never synced.
impl PieceStore for MemoryDisk {
    fn ids(&self) -> Vec<BundleId> {
        let state = self.0.borrow();
        state.files.keys().filter_map(|file| hex::FromHex::from_hex(file).ok().map(BundleId)).collect()
    }

    fn read(&self, name: BundleId, offset: usize, length: usize) -> Option<Vec<u8>> {
        Some(self.0.borrow().files.get(&hex::encode(name.0))?.bytes.get(offset..offset + length)?.to_vec())
    }

    fn write(&mut self, name: BundleId, offset: usize, bytes: &[u8]) -> bool {
        let state = &mut *self.0.borrow_mut();
        if state.room.is_some_and(|room| room < bytes.len()) {
            return false;
        }
        state.room = state.room.map(|room| room - bytes.len());
        let file = &mut state.files.entry(hex::encode(name.0)).or_default().bytes;
        file.resize(file.len().max(offset + bytes.len()), 0);
        file[offset..offset + bytes.len()].copy_from_slice(bytes);
        true
    }

    fn sync(&mut self, name: BundleId) {
        if let Some(file) = self.0.borrow_mut().files.get_mut(&hex::encode(name.0)) {
            file.synced = file.bytes.len();
        }
    }

    fn remove(&mut self, name: BundleId) {
        self.0.borrow_mut().files.remove(&hex::encode(name.0));
    }
}

/// An open file on a [`MemoryDisk`].
pub struct MemoryFile {
    disk: MemoryDisk,
    name: String,
    cache: Vec<u8>,
}

impl MemoryFile {
    fn on_disk(&self, change: impl FnOnce(&mut Content)) -> io::Result<()> {
        let mut state = self.disk.0.borrow_mut();
        state.burn_fuse()?;
        state.files.get_mut(&self.name).map(change);
        Ok(())
    }
}

impl File for MemoryFile {
    fn bytes(&self) -> &[u8] {
        &self.cache
    }

    fn append(&mut self, bytes: &[u8]) -> io::Result<()> {
        if let Some(room) = &mut self.disk.0.borrow_mut().room {
            *room = room.checked_sub(bytes.len()).ok_or(io::ErrorKind::StorageFull)?;
        }
        self.on_disk(|content| content.bytes.extend(bytes))?;
        self.cache.extend(bytes);
        Ok(())
    }

    fn truncate(&mut self, len: usize) -> io::Result<()> {
        self.on_disk(|content| {
            content.bytes.truncate(len);
            content.synced = content.synced.min(len);
        })?;
        self.cache.truncate(len);
        self.sync()
    }

    fn sync(&mut self) -> io::Result<()> {
        self.on_disk(|content| content.synced = content.bytes.len())
    }
}
