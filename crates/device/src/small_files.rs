//! What a device does with the outcome of writing a [small file](kestrel_store::Stored).

use std::io;

use kestrel_store::Written;
use kestrel_sync::Timer;

use crate::Context;

impl<D> Context<D> {
    /// Says whether the file has what was written. A full disk books a flush in which the caller can try again, and any
    /// other failure stops the device.
    pub(crate) fn note_written(&mut self, written: io::Result<Written>) -> bool {
        match written {
            Ok(Written::Done) => return true,
            Ok(Written::NoRoom) => self.clock.wake_after(Timer::Retry),
            Err(error) => {
                self.has_news = true;
                self.note_sync(Err(error));
            }
        }
        false
    }
}
