//! The ledger's list of the rejections from before the network had debts.
//!
//! The list is right only if it is made at the earlier version's last checkpoint. So the first entry after that has it, and
//! no process that has lost its folder makes another.

use std::sync::Arc;

use kestrel_lattice::debts::WriteOff;
use kestrel_lattice::{BlockStore, Lattice};
use serde::{Deserialize, Serialize};

use crate::decisions::DecisionsRead;

/// What one entry says of the list.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum WriteOffRecord {
    #[default]
    Absent,
    Here(WriteOff),
    /// The entry with this number has it.
    In(u64),
}

#[derive(Default)]
pub(crate) struct RecordedWriteOff {
    /// With the number of its entry.
    recorded: Option<(u64, Arc<WriteOff>)>,
    /// The list in the device's folder. A database of format 4 has entries from after it, and no record of it.
    pub on_device: Option<WriteOff>,
}

impl RecordedWriteOff {
    pub fn follow(&mut self, read: &DecisionsRead, tip: u64) {
        self.recorded.take_if(|(number, _)| *number > tip);
        if read.write_off.is_some() {
            self.recorded.clone_from(&read.write_off);
        }
    }

    pub fn list(&self) -> Option<Arc<WriteOff>> {
        self.recorded.as_ref().map(|(_, list)| list.clone())
    }

    /// The record for the next entry.
    pub fn record(&self, lattice: &Lattice<impl BlockStore>) -> WriteOffRecord {
        match (&self.recorded, &self.on_device) {
            (Some((number, _)), _) => WriteOffRecord::In(*number),
            _ if !lattice.network().predates_debts() => WriteOffRecord::Absent,
            (None, Some(list)) => WriteOffRecord::Here(list.clone()),
            (None, None) => WriteOffRecord::Here(WriteOff::of(lattice)),
        }
    }
}
