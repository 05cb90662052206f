//! What a ledger's device knows of its database, which the crate above keeps.

use kestrel_store::Disk;

use super::Device;

/// Whether the ledger is signing, and if not, why.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum SettlementState {
    /// It has only just started.
    Listening,
    /// It anchors whatever wins.
    Signing,
    /// It is reading checkpoints from its database, which an earlier process or a second one wrote.
    Restoring,
    /// It has been shown checkpoints, and has since read its database and not found them.
    Behind,
    /// Its database does not answer.
    Unavailable,
    /// Two different checkpoints have this number. Only people can put that right.
    Equivocation(u64),
}

impl SettlementState {
    /// Its name in the log and over HTTP.
    pub fn name(self) -> &'static str {
        match self {
            Self::Listening => "listening",
            Self::Signing => "signing",
            Self::Restoring => "restoring",
            Self::Behind => "behind",
            Self::Unavailable => "unavailable",
            Self::Equivocation(_) => "equivocation",
        }
    }
}

pub(super) struct Database {
    state: SettlementState,
    /// It has been read to its end since the start. Until then, the log may be an old one.
    are_read: bool,
}

impl Database {
    pub const UNREAD: Self = Self { state: SettlementState::Listening, are_read: false };
}

impl<D: Disk> Device<D> {
    /// On a ledger, what its settlement is doing.
    pub fn settlement(&self) -> Option<SettlementState> {
        self.database.as_ref().map(|database| database.state)
    }

    /// Changes that. A ledger that signs has all that was ever settled, and so is caught up.
    pub fn set_settlement(&mut self, state: SettlementState) {
        let database = self.database.as_mut().expect("only the ledger settles");
        database.state = state;
        database.are_read |= matches!(state, SettlementState::Signing | SettlementState::Equivocation(_));
        if state == SettlementState::Signing {
            self.lattice.store_mut().set_caught_up(true);
        }
    }

    /// Whether peers may take it that what this device lacks, nobody had when it last caught up.
    pub(super) fn vouches(&self) -> bool {
        self.lattice.store().is_caught_up() && self.database.as_ref().is_none_or(|database| database.are_read)
    }
}
