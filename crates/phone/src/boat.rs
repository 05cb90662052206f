//! Writing and reading [boat files](kestrel_device::boat) while the device runs. These calls block, and do the heavy work on
//! threads of their own, so the device goes on serving between its brief turns.

use std::fs::File;
use std::io::Seek;
use std::path::Path;
use std::time::Duration;

use kestrel_device::Device;
use kestrel_device::boat::Reading;
pub use kestrel_device::boat::{BoatFile, Error, LARGEST_FILE, Position, Summary};
use kestrel_store::Folder;

use crate::{Handle, Stopped};

const PAUSE: Duration = Duration::from_millis(100);
/// A large merge gets so many pauses to end, and so do the single checkpoints that follow its roll-ups.
const PAUSES_FOR_MERGE: u32 = 300;
/// The state root of a checkpoint that has just come gets so many. Light wallets see nothing as final without it.
const PAUSES_FOR_ROOT: u32 = 30;

/// Why a call has failed.
#[derive(Debug, thiserror::Error)]
pub enum Failure {
    /// See there.
    #[error(transparent)]
    Refused(#[from] Error),
    /// See there.
    #[error(transparent)]
    Stopped(#[from] Stopped),
}

/// Writes a file that these nodes can read, with no name, in `folder`. `progress` hears how far it has got, from 0 to 1.
pub fn write(
    handle: &Handle,
    folder: &Path,
    readers: &[Position],
    households: Option<Vec<u8>>,
    progress: impl Fn(f32) + Send,
) -> Result<File, Failure> {
    await_root(handle)?;
    let mut writing = once_free(|| {
        let (readers, out) = (readers.to_vec(), tempfile::tempfile_in(folder).map_err(Error::Io)?);
        Ok(handle.blocking_with(move |device| device.begin_boat_file(&readers, out))??)
    })?;
    on_own_threads(move || {
        while !writing.has_ended() {
            writing = take_turn(handle, writing, Device::write_boat_file)?;
            progress(writing.progress());
            writing.work()?;
        }
        let mut file = writing.finish(households)?;
        file.rewind().map_err(Error::Io)?;
        Ok(file)
    })
}

/// Reads a file. Once this has succeeded, all that it has brought is durable.
pub fn read(handle: &Handle, file: BoatFile<File>, progress: impl Fn(f32) + Send) -> Result<Summary, Failure> {
    let permit = once_free(|| Ok(handle.blocking_with(|device| device.permit_for_file())??))?;
    let mut reading = Reading::new(file, permit);
    on_own_threads(move || {
        while !reading.has_ended() {
            reading = take_turn(handle, reading, Device::read_boat_file)?;
            progress(reading.progress());
            reading.work()?;
        }
        Ok(reading.finish())
    })
}

/// Lends a task to the device's thread for one call, which a flush follows.
fn take_turn<T: Send + 'static>(
    handle: &Handle,
    mut task: T,
    turn: fn(&mut Device<Folder>, &mut T) -> Result<(), Error>,
) -> Result<T, Failure> {
    Ok(handle.blocking_with(move |device| turn(device, &mut task).map(|()| task))??)
}

fn once_free<T>(mut attempt: impl FnMut() -> Result<T, Failure>) -> Result<T, Failure> {
    for _ in 0..PAUSES_FOR_MERGE {
        match attempt() {
            Err(Failure::Refused(Error::Busy | Error::LacksCheckpoints)) => std::thread::sleep(PAUSE),
            result => return result,
        }
    }
    attempt()
}

fn await_root(handle: &Handle) -> Result<(), Stopped> {
    let counted = handle.blocking_with(|device| device.lattice_if_full().map_or(0, |it| it.last_checkpoint().0))?;
    let is_coming = move |device: &mut Device<Folder>| {
        device.is_fed() && device.state_root().map_or(0, |root| root.number) < counted
    };
    for _ in 0..PAUSES_FOR_ROOT {
        if !handle.blocking_with(is_coming)? {
            break;
        }
        std::thread::sleep(PAUSE);
    }
    Ok(())
}

/// A shared pool would keep a thread for each core for good.
fn on_own_threads<T: Send>(work: impl FnOnce() -> T + Send) -> T {
    match rayon::ThreadPoolBuilder::new().build() {
        Ok(pool) => pool.install(work),
        Err(_) => work(),
    }
}
