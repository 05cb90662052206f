//! What a ledger's device knows of its database, which the crate above keeps.

use std::time::Duration;

use kestrel_lattice::Address;
use kestrel_store::Disk;

use super::Full;
use crate::Device;

/// Whether the ledger is signing, and if not, why.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum SettlementState {
    /// It has not yet heard from its gateways whether it has forgotten any checkpoint.
    Listening,
    /// It anchors whatever wins.
    Signing,
    /// It is reading checkpoints from its database, which an earlier process or a second one wrote.
    Restoring,
    /// It has been shown checkpoints, and has since read its database and not found them.
    Behind,
    /// Its database does not answer.
    Unavailable,
    /// Two different checkpoints have this number. The agency must name a new ledger key.
    Equivocation(u64),
    /// The agency has named another ledger key.
    Replaced,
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
            Self::Replaced => "replaced",
        }
    }
}

/// What a ledger is doing, and what it waits for.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct SettlementReport {
    /// Whether it is signing.
    pub state: SettlementState,
    /// The gateways that it has yet to hear before it signs.
    pub awaited_gateways: Vec<Address>,
    /// How many sends it cannot anchor, because their money has not come.
    pub waiting_sends: usize,
    /// How long the oldest of those has waited.
    pub longest_wait: Duration,
}

impl From<SettlementState> for SettlementReport {
    fn from(state: SettlementState) -> Self {
        Self { state, awaited_gateways: Vec::new(), waiting_sends: 0, longest_wait: Duration::ZERO }
    }
}

pub(super) struct Ledger {
    pub report: SettlementReport,
    /// The database has been read to its end since the start. Until then, the log may be an old one.
    has_read_database: bool,
}

impl Ledger {
    pub fn new() -> Self {
        Self { report: SettlementState::Listening.into(), has_read_database: false }
    }
}

impl<D: Disk> Device<D> {
    /// On a ledger, what its settlement is doing.
    pub fn settlement(&self) -> Option<&SettlementReport> {
        Some(&self.full()?.ledger.as_ref()?.report)
    }

    /// Changes that. A ledger that signs has all that was ever settled, and so is caught up.
    pub fn set_settlement(&mut self, report: impl Into<SettlementReport>) {
        self.sleep.has_news = true;
        let full = self.full_mut().expect("only the ledger settles");
        let ledger = full.ledger.as_mut().expect("only the ledger settles");
        ledger.report = report.into();
        let state = ledger.report.state;
        ledger.has_read_database |= matches!(state, SettlementState::Signing | SettlementState::Equivocation(_));
        if state == SettlementState::Signing {
            full.lattice.store_mut().set_caught_up(true);
        }
    }

    /// Each neighbour that has said how many checkpoints it has, and that number. A restarted ledger waits for these.
    ///
    /// The far end of a circuit is no neighbour. It has no uplink of its own, and its next circuit may well end at a gateway.
    pub fn peer_checkpoints(&self) -> impl Iterator<Item = (Address, u64)> {
        let neighbours = self.cx.neighbours.iter().filter(|(peer, _)| !peer.is_circuit());
        neighbours.filter_map(|(peer, it)| Some((it.address, self.full()?.gossip.tip(*peer)?)))
    }
}

impl<D: Disk> Full<D> {
    /// Whether peers may take it that what this device lacks, nobody had when it last caught up.
    pub(super) fn can_claim_caught_up(&self) -> bool {
        self.lattice.store().is_caught_up() && self.ledger.as_ref().is_none_or(|ledger| ledger.has_read_database)
    }
}
