//! The wallet and its payments, in the shapes that clients get.

use std::cell::RefCell;

use kestrel_lattice::LocalBody;
use kestrel_node::Device;
use kestrel_store::{Disk, Folder, Log};
use kestrel_wallet::history::{Advice, AdviceContext, Direction, Entry, History};
use kestrel_wallet::provenance::{Horizon, Origin, Provenance};
use serde::Serialize;
use utoipa::ToSchema;

use super::Limit;

/// The blocks that one call may read to find where money comes from. `journal/provenance.md` has what trade needs.
const TRACE_BUDGET: u32 = 200_000;

/// A device, and its owner's history as of the same moment.
pub struct View<'a> {
    pub device: &'a Device<Folder>,
    pub history: &'a History,
    limit: Limit,
    provenance: RefCell<Provenance<'a, Log<<Folder as Disk>::File>>>,
}

#[derive(Clone, PartialEq, Serialize, ToSchema)]
#[schema(as = Wallet)]
pub struct Summary {
    address: String,
    /// Whose payments are grants.
    agency: String,
    /// Missing until this device has caught up, since it would be wrong.
    money: Option<Money>,
    /// How much provisional money the owner will hold, in cents.
    limit: u64,
    /// How many payments the history has.
    payments: usize,
    /// False after each start, until another device has confirmed the owner's last block.
    may_sign: bool,
    /// Whether one of the owner's payments waits for its money to arrive. She cannot pay until that is decided.
    waiting: bool,
    /// Whether the owner's own key has signed two blocks with one sequence number.
    forked: bool,
    peers: usize,
    /// How many phones nearby are too old to link to this one.
    older_peers: usize,
    /// How many this one is too old to link to.
    newer_peers: usize,
    storage_full: bool,
    /// Whether the ledger has contradicted itself.
    equivocation: bool,
}

/// In cents.
#[derive(Clone, PartialEq, Serialize, ToSchema)]
struct Money {
    /// What can be spent: `final` and `provisional` together.
    balance: u64,
    /// What is left whichever of the owner's payments flip. Unlike an account's `final_balance`, it
    /// leaves out what she has spent since the last checkpoint.
    #[serde(rename = "final")]
    safe: u64,
    provisional: u64,
    /// Paid to the owner, and not yet in the balance. A known cheat's payments are left out until they are final.
    unclaimed: u64,
    /// What flips have taken from her, less what was recovered. Setting the limit writes off the part that is final.
    lost: u64,
    /// `provisional`, what can flip of `unclaimed`, and `lost`. This is held against the limit.
    at_risk: u64,
}

#[derive(Serialize, ToSchema)]
#[schema(as = HistoryEntry)]
pub struct Payment {
    /// The id of its send.
    pub id: String,
    /// Counts payments as they reach this device, from 0.
    pub number: usize,
    /// Where it falls in the owner's own chain. The history is in the order of this, and then of `number`.
    pub turn: u32,
    /// `in`, `out` or `mint`.
    pub direction: &'static str,
    /// The address at its other end.
    pub with: String,
    amount: u64,
    /// The cents that it took from the payer: all of `amount`, or of a rejected payment what was recovered for the payee.
    moved: u64,
    /// The payer's clock, in seconds since 1970. A mint has none.
    time: Option<u64>,
    /// `sending` (on one disk), `saved` (on two, not yet claimed), `provisional`, `final` or `rejected`.
    pub stage: &'static str,
    /// `waiting`, `applied`, or the reason for a rejection: `lost` or `unfunded`.
    verdict: &'static str,
    /// Whether the verdict can still change, in either direction.
    can_flip: bool,
    /// Whether it is durable on two devices, this one among them. Unknown if it was made on a phone since lost.
    saved: Option<bool>,
    /// Whether `moved` is in the payee's balance.
    claimed: bool,
    /// Whether the payer is known to have signed two blocks with one sequence number, or two receives of one send, ever.
    payer_forked: bool,
    /// For a payment to the owner, the cents of it that the payer's settled money covers, after her earlier payments.
    covered: Option<u64>,
    /// For a payment to the owner, what is known of the rest: `clean`; `cheat` if it depends on money that has passed
    /// through a known cheat; or `untraced`. The payments of one answer share a bound on that search, so if a list says
    /// `untraced`, ask for the one payment.
    origin: Option<&'static str>,
    /// For a payment to the owner, whether to hand over the goods: `accept`, `wait`, `risky` or `refuse`.
    advice: Option<&'static str>,
}

impl<'a> View<'a> {
    pub fn new(device: &'a Device<Folder>, history: &'a History, limit: Limit) -> Self {
        let provenance = Provenance::new(device.lattice(), Horizon::Checkpoint, TRACE_BUDGET).into();
        Self { device, history, limit, provenance }
    }

    pub fn summary(&self) -> Summary {
        let (lattice, money, context) = (self.device.lattice(), self.history.money(), self.context());
        Summary {
            address: lattice.address(self.history.account()).to_string(),
            agency: lattice.network().agency().address().to_string(),
            money: context.caught_up.then_some(Money {
                balance: money.balance,
                safe: money.balance - money.provisional,
                provisional: money.provisional,
                unclaimed: money.unclaimed,
                lost: money.lost - self.written_off(),
                at_risk: context.at_risk,
            }),
            limit: self.limit.cents,
            payments: self.history.entries().len(),
            may_sign: self.device.may_sign(),
            waiting: lattice.has_waiting_send(self.history.account()),
            forked: lattice.is_forked(self.history.account()),
            peers: self.device.peers().len(),
            older_peers: self.device.incompatible_peers().older,
            newer_peers: self.device.incompatible_peers().newer,
            storage_full: self.device.is_storage_full(),
            equivocation: context.equivocation,
        }
    }

    pub fn payment(&self, number: usize) -> Payment {
        let lattice = self.device.lattice();
        let Entry { at, turn, direction, other, cents, state, .. } = self.history.entries()[number];
        let payer = if direction == Direction::In { other } else { self.history.account() };
        let funds = (direction == Direction::In).then(|| self.provenance.borrow_mut().of(at));
        Payment {
            id: lattice.id(at).to_string(),
            number,
            turn,
            direction: DIRECTIONS[direction as usize],
            with: lattice.address(other).to_string(),
            amount: cents,
            moved: state.moved,
            time: match lattice.record(at).body {
                LocalBody::Send { minute, .. } => Some(u64::from(minute) * 60),
                _ => None,
            },
            stage: STAGES[state.stage() as usize],
            verdict: state.status.verdict.name(),
            can_flip: !state.status.is_final,
            saved: state.saved,
            // The history stops following a payment once it is final, and these two can change later.
            claimed: state.claimed || state.moved > 0 && lattice.claim(at).is_some(),
            payer_forked: lattice.is_cheat(payer),
            covered: funds.map(|funds| funds.settled),
            origin: funds.map(|funds| match funds.origin {
                Origin::Clean => "clean",
                Origin::Untraced => "untraced",
                Origin::Cheat => "cheat",
            }),
            advice: funds.map(|funds| match self.context().advise(&state, funds.origin) {
                Advice::Accept => "accept",
                Advice::Wait => "wait",
                Advice::Risky => "risky",
                Advice::Refuse => "refuse",
            }),
        }
    }

    fn written_off(&self) -> u64 {
        self.limit.written_off.min(self.history.money().lost_for_good)
    }

    fn context(&self) -> AdviceContext {
        let lattice = self.device.lattice();
        AdviceContext {
            caught_up: lattice.store().is_caught_up(),
            equivocation: lattice.is_disputed(),
            at_risk: self.history.money().at_risk - self.written_off(),
            limit: self.limit.cents,
        }
    }
}

/// In the order of their enums.
pub const STAGES: [&str; 5] = ["sending", "saved", "provisional", "final", "rejected"];
pub const DIRECTIONS: [&str; 3] = ["out", "in", "mint"];
