//! What a ledger's device knows of its books, which the crate above keeps.

use kestrel_store::Disk;

use super::Device;

/// Whether the ledger is signing, and if not, why.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum SettlementState {
    /// It has only just started.
    Listening,
    /// It anchors whatever wins.
    Signing,
    /// It is reading checkpoints from its books, which an earlier process or a second one wrote.
    Restoring,
    /// It has been shown checkpoints, and has since read its books and not found them.
    Behind,
    /// Its books do not answer.
    Unavailable,
    /// Two different checkpoints have this number. Only people can put that right.
    Schism(u64),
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
            Self::Schism(_) => "schism",
        }
    }
}

pub(super) struct Books {
    state: SettlementState,
    /// They have been read to their end since the start. Until then, the log may be an old one.
    are_read: bool,
}

impl Books {
    pub const UNREAD: Self = Self { state: SettlementState::Listening, are_read: false };
}

impl<D: Disk> Device<D> {
    /// On a ledger, what its settlement is doing.
    pub fn settlement(&self) -> Option<SettlementState> {
        self.books.as_ref().map(|books| books.state)
    }

    /// Changes that. A ledger that signs has all that was ever settled, and so is caught up.
    pub fn set_settlement(&mut self, state: SettlementState) {
        let books = self.books.as_mut().expect("only the ledger settles");
        books.state = state;
        books.are_read |= matches!(state, SettlementState::Signing | SettlementState::Schism(_));
        if state == SettlementState::Signing {
            self.lattice.store_mut().set_caught_up(true);
        }
    }

    /// Whether peers may take it that what this device lacks, nobody had when it last caught up.
    pub(super) fn vouches(&self) -> bool {
        self.lattice.store().is_caught_up() && self.books.as_ref().is_none_or(|books| books.are_read)
    }
}
