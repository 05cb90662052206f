//! What a ledger's device knows of its database, which the crate above keeps.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use kestrel_lattice::{Address, Lattice};
use kestrel_store::{Disk, Log};

use super::Full;
use super::age::Unstamped;
use super::signature_requests::SignatureRequests;
use crate::node::gateways::DepartedGateways;
use crate::{Context, EncodedRoster, GatewayAnswer, GatewayList, Node};

/// Whether the ledger is signing, and if not, why.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum SettlementState {
    /// It has not yet heard from enough of its witnesses whether it has forgotten any checkpoint.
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

/// One of the ledger's notaries, as the ledger sees it.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct NotaryReport {
    /// The address of its key.
    pub address: Address,
    /// Where the ledger dials it.
    pub host: String,
    /// False while the roster that appoints it has yet to take over.
    pub is_in_force: bool,
    /// Whether it answers.
    pub is_present: bool,
    /// Whether the ledger signs nothing until it, or another that is awaited, has been heard.
    pub is_awaited: bool,
    /// The last checkpoint that it knows to be released.
    pub checkpoint: Option<u64>,
    /// How many earlier entries it has yet to be sent.
    pub missing_entries: Option<u64>,
}

/// What a ledger is doing, and what it waits for.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct SettlementReport {
    /// Whether it is signing.
    pub state: SettlementState,
    /// The gateways that it has yet to hear before it signs.
    pub awaited_gateways: Vec<Address>,
    /// Whether it has lost its list of them, and waits for any certified one that holds a checkpoint.
    pub awaits_any_gateway: bool,
    /// Whether it wants to hear from its gateways.
    pub is_listening: bool,
    /// Its list of them.
    pub gateways: GatewayList,
    /// Its notaries.
    pub notaries: Vec<NotaryReport>,
    /// Their roster, once that is in force alone, and no earlier one is left to hear.
    pub roster: Option<Arc<EncodedRoster>>,
    /// Whether it holds all that its database has, and the gateways in reach have had time to bring what that lacks.
    pub is_caught_up: bool,
    /// Whether its database is marked as having gone back in time, or its notaries have yet to say that it has not.
    pub may_be_restored: bool,
    /// If another process may sign with the same notaries: how many of [`Node::questions_about_heads`] had come
    /// before this one last made sure that it lacks nothing. No clock can stand in for that, since a memory image's stands still.
    pub confirmed_questions: Option<u64>,
    /// The orders to close accounts that its entries hold.
    pub closing_orders: Arc<BTreeMap<Address, crate::HeldOrder>>,
    /// The list of rejections from before the upgrade, once an entry has it.
    pub write_off: Option<Arc<kestrel_lattice::debts::WriteOff>>,
    /// Whether its daily quota is holding up orders to close accounts.
    pub is_over_quota: bool,
    /// How many sends it cannot anchor, because their money has not come.
    pub waiting_sends: usize,
    /// How long the oldest of those has waited.
    pub longest_wait: Duration,
    /// The payers whose sends have waited for as long as a cheat's hour, the longest first. Their payees may need somebody to act.
    pub overdue_payers: Arc<Vec<WaitingPayer>>,
}

/// An account with sends that the ledger cannot anchor, because their money has not come.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct WaitingPayer {
    /// The account.
    pub address: Address,
    /// How many such sends it has.
    pub sends: usize,
    /// Their sum.
    pub cents: u64,
    /// How long the oldest has waited.
    pub longest_wait: Duration,
}

impl SettlementReport {
    /// The notaries that do not answer.
    pub fn absent_notaries(&self) -> impl Iterator<Item = &NotaryReport> {
        self.notaries.iter().filter(|notary| !notary.is_present)
    }

    /// Whether it signs nothing because too few gateways have been heard.
    pub fn awaits_gateways(&self) -> bool {
        self.awaits_any_gateway || !self.awaited_gateways.is_empty()
    }

    /// Whether it signs nothing because too few notaries have been heard.
    pub fn awaits_notaries(&self) -> bool {
        self.notaries.iter().any(|notary| notary.is_awaited)
    }
}

impl From<SettlementState> for SettlementReport {
    fn from(state: SettlementState) -> Self {
        Self {
            state,
            awaited_gateways: Vec::new(),
            awaits_any_gateway: false,
            is_listening: state == SettlementState::Listening,
            gateways: GatewayList::new(),
            notaries: Vec::new(),
            roster: None,
            is_caught_up: state == SettlementState::Signing,
            may_be_restored: false,
            confirmed_questions: None,
            closing_orders: Arc::default(),
            write_off: None,
            is_over_quota: false,
            waiting_sends: 0,
            longest_wait: Duration::ZERO,
            overdue_payers: Arc::default(),
        }
    }
}

pub(super) struct Ledger {
    pub report: SettlementReport,
    signature_requests: SignatureRequests,
    departed_gateways: DepartedGateways,
    /// The rosters that gateways have shown, until the settlement takes them. A link brings one at most.
    kept_rosters: Vec<EncodedRoster>,
    /// The database has been read to its end since the start. Until then, the log may be an old one.
    has_read_database: bool,
    pub unstamped: Option<Unstamped>,
}

impl Ledger {
    pub fn new() -> Self {
        Self {
            report: SettlementState::Restoring.into(),
            signature_requests: SignatureRequests::default(),
            departed_gateways: DepartedGateways::default(),
            kept_rosters: Vec::new(),
            has_read_database: false,
            unstamped: None,
        }
    }

    pub fn is_cut_off_from_shared_database(&self) -> bool {
        self.report.confirmed_questions.is_some() && self.report.state == SettlementState::Unavailable
    }
}

impl<D: Disk> Node<D> {
    /// On a ledger, what its settlement is doing.
    pub fn settlement(&self) -> Option<&SettlementReport> {
        self.full()?.settlement()
    }

    /// On a ledger, the rosters that gateways have shown since the last call. Its next report must take account of them.
    pub fn take_kept_rosters(&mut self) -> Vec<EncodedRoster> {
        let ledger = self.full_mut().and_then(|full| full.ledger.as_mut());
        ledger.map(|ledger| std::mem::take(&mut ledger.kept_rosters)).unwrap_or_default()
    }

    /// Whether it is a ledger that knows that it has gone back in time, and so may have shown more as final than it holds.
    /// That lasts until it has heard its gateways, or the operator has overruled.
    pub fn has_gone_back_in_time(&self) -> bool {
        self.settlement().is_some_and(|report| report.may_be_restored)
            || self.full().is_some_and(Full::has_lost_checkpoints)
    }

    /// On a ledger, how often it has been asked where owners' chains end. See [`SettlementReport::confirmed_questions`].
    pub fn questions_about_heads(&self) -> u64 {
        self.full().map_or(0, |full| full.serving.head_queries.questions())
    }

    /// On a ledger, has the notaries asked whether another process has released more than this one holds.
    /// Returns the question's number.
    pub fn ask_whether_level(&mut self) -> Option<u64> {
        self.settlement()?;
        Some(self.full_mut()?.serving.head_queries.count_question())
    }

    /// Whether it holds every checkpoint that had been released when that question was asked.
    pub fn is_level_since(&self, question: u64) -> bool {
        self.full().is_some_and(|full| full.serving.head_queries.is_confirmed(question))
    }

    /// Changes its report. A ledger that waits for a gateway still answers for what it holds, or that gateway's absence
    /// would stop every owner who must compare her chain with the ledger's.
    pub fn set_settlement(&mut self, cx: &mut Context<D>, report: impl Into<SettlementReport>) {
        cx.has_news = true;
        let full = self.full_mut().expect("only the ledger settles");
        let ledger = full.ledger.as_mut().expect("only the ledger settles");
        ledger.report = report.into();
        ledger.departed_gateways.forget_listed(&ledger.report.gateways);
        let SettlementReport { state, is_caught_up, confirmed_questions, .. } = ledger.report;
        full.serving.head_queries.confirm(confirmed_questions);
        // An empty database looks whole until its witnesses have been heard.
        let is_caught_up = is_caught_up && !ledger.report.awaits_notaries() && !ledger.report.awaits_any_gateway;
        ledger.has_read_database |= is_caught_up || matches!(state, SettlementState::Equivocation(_));
        if is_caught_up {
            full.lattice.store_mut().set_caught_up(true);
        }
    }
}

impl<D: Disk> Full<D> {
    pub(crate) fn settlement(&self) -> Option<&SettlementReport> {
        Some(&self.ledger.as_ref()?.report)
    }

    pub(crate) fn add_kept_roster(&mut self, roster: EncodedRoster) {
        if let Some(ledger) = &mut self.ledger {
            ledger.kept_rosters.push(roster);
        }
    }

    /// A gateway forgets its roster for this one, so there is none until the settlement has seen all that they have shown.
    pub(crate) fn roster_for_gateways(&self) -> Option<&EncodedRoster> {
        let ledger = self.ledger.as_ref()?;
        if ledger.kept_rosters.is_empty() { ledger.report.roster.as_deref() } else { None }
    }

    pub(crate) fn departed_gateways(&self) -> Option<&DepartedGateways> {
        Some(&self.ledger.as_ref()?.departed_gateways)
    }

    pub(crate) fn add_departed_gateway(&mut self, gateway: Address, answer: Option<GatewayAnswer>) {
        if let Some(ledger) = &mut self.ledger {
            ledger.departed_gateways.add(gateway, answer);
            ledger.departed_gateways.forget_listed(&ledger.report.gateways);
        }
    }

    pub(crate) fn signature_requests(&mut self) -> Option<(&mut SignatureRequests, &Lattice<Log<D::File>>)> {
        Some((&mut self.ledger.as_mut()?.signature_requests, &self.lattice))
    }

    /// Whether it is a ledger that has been shown a checkpoint, or the state root of one, which it has yet to get back.
    pub(super) fn has_lost_checkpoints(&self) -> bool {
        let Some(report) = self.settlement() else { return false };
        let has_later_root = self.roots.newest().is_some_and(|root| root.number > self.lattice.last_checkpoint().0);
        report.state == SettlementState::Behind || report.state != SettlementState::Signing && has_later_root
    }

    /// A state root uses up no number. So a ledger that only waits for a gateway signs the root of its last checkpoint too,
    /// since nothing else can prove to a light wallet what that has anchored.
    pub(super) fn may_sign_roots(&self) -> bool {
        self.settlement().is_some_and(|report| match report.state {
            SettlementState::Signing => true,
            SettlementState::Listening => report.is_caught_up && !self.has_lost_checkpoints(),
            _ => false,
        })
    }

    /// Until it signs checkpoints, it may lack the losers or the repayments that a standing would speak of. So it may while a
    /// bundle is partly in.
    pub(crate) fn may_sign_standings(&self) -> bool {
        self.may_name_winners() && !self.sessions.is_admitting()
    }

    /// A checkpoint counts on a ledger that is signing only once the notaries have stored it.
    pub(crate) fn may_name_winners(&self) -> bool {
        let is_signing = self.settlement().is_some_and(|report| report.state == SettlementState::Signing);
        is_signing && self.next_network.is_none() && !self.lattice.is_changing_key()
    }

    /// Whether peers may take it that what this device lacks, nobody had when it last caught up.
    pub(super) fn can_claim_caught_up(&self) -> bool {
        self.lattice.store().is_caught_up() && self.ledger.as_ref().is_none_or(|ledger| ledger.has_read_database)
    }
}
