//! What the agency pays for the debts of closed accounts, and for forfeits.
//!
//! It repays an account's own payees, whose wallets pass that on. Every payment names the send that it is for, and a plan counts
//! those on the agency's winning chain. So the agency needs no other record, and no crash, restore or fork pays anything twice.

use std::collections::{BTreeMap, BTreeSet};

use kestrel_lattice::debts::{Debt, Debts, forfeit_name, reimbursement_name};
use kestrel_lattice::{Acct, Address, Amount, BlockId, BlockStore, Body, Lattice, Purpose};
use kestrel_wallet::succession::{Stop, StoppedPhones};
use serde::{Deserialize, Serialize};

use crate::paid_ahead::NotDue;
use crate::{Caps, Forfeit, sum};

/// Unless a person sets a budget, it is this fraction of the money that the agency has issued.
const DEFAULT_BUDGET_DIVISOR: u64 = 100;
/// A repayment has no date, so a restored agency signs the very same block again.
const MINUTE: u32 = 0;

/// What a person has decided for one run.
#[derive(Debug, Clone, Default)]
pub struct Terms {
    /// The most that the agency is ever to pay, in cents, beyond what it has inherited.
    pub budget: Option<u64>,
    /// Pay only for this account.
    pub account: Option<Address>,
    /// Sends of closed accounts that are to be repaid in full, whatever the cap. If somebody else is the heir, she is
    /// given the money and her wallet repays them, since two payers could not be kept from both paying.
    pub approved: BTreeSet<BlockId>,
    /// The time for [`Case::not_due`], in minutes since 1970.
    pub today: u32,
    /// See [`crate::returns::given_back`]. Only the agency can read that from its chain.
    pub given_back: BTreeMap<Address, u64>,
}

/// One closed account. All figures are in cents.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Case {
    /// The account.
    pub account: Address,
    /// What the ledger has forwarded from it to the agency, or through heirs, less what those heirs' own debts take, and what has been given back.
    pub inherited: u64,
    /// What the ledger has forwarded from it in grants that were paid ahead, and are not due yet.
    pub not_due: u64,
    /// How much more the agency pays for it without an approval.
    pub cap: u64,
    /// What the agency has paid for it.
    pub paid: u64,
    /// What is still due from it.
    pub due: u64,
    /// The part of that which the plan pays.
    pub payable: u64,
}

/// What to pay in one state of a lattice.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Plan {
    /// The closed accounts that owe something, or have been paid for.
    pub cases: Vec<Case>,
    /// The cents of forfeits to pay out. No account has that money, so it does not count against the budget.
    pub forfeits: u64,
    /// See [`Terms::budget`].
    pub budget: u64,
    /// How much of the budget is spent.
    pub spent: u64,
    /// How much more these payments would spend.
    pub cost: u64,
    /// The sends to sign. If only some are signed, the next plan has the rest.
    pub payments: Vec<Body>,
}

impl Plan {
    /// Plans every payment that is due, whether or not the budget and the reserve cover them.
    pub fn of(lattice: &Lattice<impl BlockStore>, caps: &Caps, terms: &Terms) -> Self {
        let debts = Debts::new(lattice).unbounded();
        let budget = terms.budget.unwrap_or(lattice.minted() / DEFAULT_BUDGET_DIVISOR);
        let mut plan = Self { budget, ..Self::default() };
        let is_chosen = |account: &Address| terms.account.is_none_or(|chosen| chosen == *account);
        let closed = BTreeMap::from_iter(lattice.closed_accounts().map(|account| (lattice.address(account), account)));
        // An account's own debts come first. What is then left of its money pays those of the accounts that were closed to it.
        let (mut closed, mut unspent) = (Vec::from_iter(closed), BTreeMap::new());
        closed.sort_by_cached_key(|(_, account)| debts.heirs(*account).len());
        for (address, account) in closed {
            let mut estate = Estate::of(&debts, account, caps.get(&address).copied().unwrap_or(0));
            let due = estate.due(lattice, &debts, &terms.approved);
            if debts.has_passed_to_agency(account) {
                let last = debts.heirs(account).into_iter().rev().nth(1).unwrap_or(account);
                let given_back = terms.given_back.get(&lattice.address(last)).copied().unwrap_or(0);
                let left = unspent.entry(last).or_insert_with(|| lattice.forwarded(last).saturating_sub(given_back));
                estate.inherited = *left;
                *left = left.saturating_sub(sum(due.iter().map(|debt| debt.cents).chain([estate.paid])));
            }
            let own_money = estate.inherited.saturating_sub(estate.paid);
            plan.spent = plan.spent.saturating_add(estate.paid.saturating_sub(estate.inherited));
            if !is_chosen(&address) {
                continue;
            }
            let repayments = estate.repayments(&due, |debt| terms.approved.contains(&lattice.id(debt.send)));
            let [due, payable] = [&due, &repayments].map(|debts| sum(debts.iter().map(|debt| debt.cents)));
            plan.cost = plan.cost.saturating_add(payable.saturating_sub(own_money));
            plan.payments.extend(repayments.iter().filter_map(|debt| estate.payment(lattice, debt)));
            if due > 0 || estate.paid > 0 {
                let Estate { inherited, cap, paid, .. } = estate;
                let not_due = NotDue::cents_forwarded_from(lattice, account, terms.today);
                plan.cases.push(Case { account: address, inherited, not_due, cap, paid, due, payable });
            }
        }
        for forfeit in Forfeit::all(lattice).into_iter().filter(|forfeit| is_chosen(&forfeit.send.account)) {
            let Some(payer) = lattice.account(&forfeit.send.account) else { continue };
            let Some((send, payee)) = lattice.find(&forfeit.send).zip(lattice.account(&forfeit.payee)) else {
                continue;
            };
            let refund = debts.refundable_forfeit(send);
            for (to, cents) in [(debts.forfeit_recipient(payer, payee), debts.payable_forfeit(send)), (payer, refund)] {
                if let Ok(amount) = Amount::try_from(cents)
                    && can_be_paid(lattice, &lattice.address(to))
                {
                    let name = Purpose::Name(forfeit_name(lattice.network(), &forfeit.send));
                    plan.payments.push(Body::send(lattice.address(to), amount, MINUTE).with_purpose(name));
                    plan.forfeits += cents;
                }
            }
        }
        plan
    }

    /// Leaves out the payments to phones that a thief may have, and returns their payees, each with its reason and its cents.
    /// The cases and the cost still count them, since they stay due.
    pub fn hold_back(
        &mut self,
        lattice: &Lattice<impl BlockStore>,
        stopped: &StoppedPhones,
    ) -> BTreeMap<Address, (Stop, u64)> {
        let mut held = BTreeMap::new();
        for (payee, cents) in self.payees() {
            held.extend(stopped.of(lattice, &payee).map(|stop| (payee, (stop, cents))));
        }
        self.payments.retain(|payment| !matches!(payment, Body::Send { to, .. } if held.contains_key(to)));
        held
    }

    /// The sum of its payments.
    pub fn total(&self) -> u64 {
        sum(self.payees().into_values())
    }

    /// Whether it would take the spending past the budget.
    pub fn is_over_budget(&self) -> bool {
        self.cost > self.budget.saturating_sub(self.spent)
    }

    /// The cents that it pays each payee.
    pub fn payees(&self) -> BTreeMap<Address, u64> {
        let mut payees = BTreeMap::<Address, u64>::new();
        for ((payee, _), cents) in Mandate::of(self).0 {
            let total = payees.entry(payee).or_default();
            *total = total.saturating_add(cents);
        }
        payees
    }
}

/// What is left to pay of a plan that a person has approved, in cents by payee and purpose. It bounds each later plan of that run.
#[derive(Clone, Serialize, Deserialize)]
pub struct Mandate(BTreeMap<(Address, Option<Purpose>), u64>);

impl Mandate {
    /// All of a plan.
    pub fn of(plan: &Plan) -> Self {
        let mut left = BTreeMap::<_, u64>::new();
        for payment in &plan.payments {
            if let Body::Send { to, amount, .. } = payment {
                let cents = left.entry((*to, payment.purpose())).or_default();
                *cents = cents.saturating_add(amount.cents());
            }
        }
        Self(left)
    }

    /// Leaves only those of a later plan's payments that it covers, once the agency's blocks `from` this one on are taken off it.
    /// The chain is the record of those, so this holds after a restart too.
    pub fn restrict(mut self, plan: &mut Plan, lattice: &Lattice<impl BlockStore>, from: u32) {
        let agency = lattice.account(&lattice.network().agency_address());
        for at in agency.into_iter().flat_map(|agency| lattice.winners(agency).iter_from(from)) {
            let body = lattice.block(at).body;
            if let Body::Send { to, amount, .. } = body
                && let Some(left) = self.0.get_mut(&(to, body.purpose()))
            {
                *left = left.saturating_sub(amount.cents());
            }
        }
        plan.payments.retain(|payment| self.spend(std::slice::from_ref(payment)));
    }

    /// Takes these payments off it. Returns false if it does not cover them all.
    pub fn spend(&mut self, payments: &[Body]) -> bool {
        for payment in payments {
            let Body::Send { to, amount, .. } = payment else { return false };
            match self.0.get_mut(&(*to, payment.purpose())) {
                Some(left) if *left >= amount.cents() => *left -= amount.cents(),
                _ => return false,
            }
        }
        true
    }
}

/// A closed account, as the agency's chain has it.
struct Estate {
    account: Acct,
    /// Its last heir, unless that is the agency. Only the last heir ever repays a closed account's sends.
    other_heir: Option<Acct>,
    inherited: u64,
    cap: u64,
    paid: u64,
    paid_by_payee: BTreeMap<Acct, u64>,
}

impl Estate {
    fn of<S: BlockStore>(debts: &Debts<S>, account: Acct, cap: u64) -> Self {
        let paid_by_payee = totals_by_payee(&debts.paid_by_agency(account));
        let other_heir = debts.heirs(account).pop().filter(|_| !debts.has_passed_to_agency(account));
        Self { account, other_heir, inherited: 0, cap, paid: sum(paid_by_payee.values().copied()), paid_by_payee }
    }

    /// The debts that the agency may pay. If somebody else is the heir, those are only the approved ones.
    fn due<S: BlockStore>(&self, lattice: &Lattice<S>, debts: &Debts<S>, approved: &BTreeSet<BlockId>) -> Vec<Debt> {
        let mut due = Vec::new();
        if debts.has_passed_to_agency(self.account) {
            let sure = BTreeSet::from_iter(debts.surely_lost(self.account).iter().map(|debt| debt.send));
            due = debts.lost(self.account);
            due.retain(|debt| sure.contains(&debt.send) || approved.contains(&lattice.id(debt.send)));
            due.extend([debts.due_short(self.account), debts.stuck(self.account)].concat());
        } else if self.other_heir.is_some() && approved.iter().any(|send| send.account == lattice.address(self.account))
        {
            let reimbursed = BTreeSet::from_iter(debts.reimbursed(self.account, |_| true).iter().map(|it| it.send));
            due = debts.lost(self.account);
            due.retain(|debt| approved.contains(&lattice.id(debt.send)) && !reimbursed.contains(&debt.send));
        }
        due.retain(|debt| debt.to != self.account && can_be_paid(lattice, &lattice.address(debt.to)));
        due.retain(|debt| !lattice.has_void_voucher(debt.to) || approved.contains(&lattice.id(debt.send)));
        due
    }

    /// The agency's send for one of [`Estate::repayments`].
    fn payment(&self, lattice: &Lattice<impl BlockStore>, debt: &Debt) -> Option<Body> {
        let amount = Amount::try_from(debt.cents).ok()?;
        let Some(heir) = self.other_heir else { return Some(debt.repayment(lattice, amount, MINUTE)) };
        let name = Purpose::Name(reimbursement_name(lattice.network(), &lattice.id(debt.send)));
        Some(Body::send(lattice.address(heir), amount, MINUTE).with_purpose(name))
    }

    /// Each payee's share, and then the rest of the approved debts. An heir gets the whole of each in one payment.
    fn repayments(&self, due: &[Debt], is_approved: impl Fn(&Debt) -> bool) -> Vec<Debt> {
        if self.other_heir.is_some() {
            return due.to_vec();
        }
        let (mut shares, mut repayments, mut above_cap) = (self.shares(due), Vec::new(), Vec::new());
        for debt in due {
            let share = shares.entry(debt.to).or_default();
            let cents = debt.cents.min(*share);
            *share -= cents;
            repayments.push(Debt { cents, ..*debt });
            if cents < debt.cents && is_approved(debt) {
                above_cap.push(Debt { cents: debt.cents - cents, ..*debt });
            }
        }
        [repayments, above_cap].concat()
    }

    /// Shares out what is left so that all payees have had the same, except those who are owed less. Shares in proportion to
    /// the debts would let one accomplice take nearly all.
    fn shares(&self, due: &[Debt]) -> BTreeMap<Acct, u64> {
        let (left, owed) = (self.inherited.saturating_add(self.cap).saturating_sub(self.paid), totals_by_payee(due));
        let shares_at = |level: u64| {
            owed.iter().map(move |(payee, owed)| {
                (*payee, level.saturating_sub(self.paid_by_payee.get(payee).copied().unwrap_or(0)).min(*owed))
            })
        };
        let mut level = 0;
        for bit in (0..u64::BITS).rev() {
            if sum(shares_at(level | 1 << bit).map(|(_, cents)| cents)) <= left {
                level |= 1 << bit;
            }
        }
        shares_at(level).collect()
    }
}

fn totals_by_payee(debts: &[Debt]) -> BTreeMap<Acct, u64> {
    let mut totals = BTreeMap::<Acct, u64>::new();
    for debt in debts {
        let total = totals.entry(debt.to).or_default();
        *total = total.saturating_add(debt.cents);
    }
    totals
}

pub(crate) fn can_be_paid(lattice: &Lattice<impl BlockStore>, payee: &Address) -> bool {
    *payee != lattice.network().agency_address() && lattice.enrolled(payee).is_some()
}
