//! What accounts owe for their rejected sends.
//!
//! Debts are a pure function of the set held, and change no verdict. Nothing is kept up as blocks arrive: a [`Debts`]
//! reads an account when it is first asked about it, and that is nearly free unless the account has a loser or a short
//! send. `docs/debts.md` has the definitions, and `tests/debts/model/debts.py` is the model that this must agree with.
//!
//! | Module | Works out |
//! |---|---|
//! | `sends` | what a send lacks, and whether it makes another send good |
//! | [`lost`] | how the order of each lost send stands. Light wallets use it too. |
//! | `declarations` | what payees and the agency have said of them |
//! | `book` | one account's lost and short debts |
//! | `excuses` | how much of a short debt is excused |
//! | `early_top_ups` | what is topped up while the lien may yet take it |
//! | `heirs` | what an heir owes for a closed account |
//! | `agency` | what the agency has paid for other accounts |
//! | `returns` | what a payee gives back of the agency's grant for a send |
//! | `write_off` | which rejections are from before the network had debts |
//! | `set_aside` | how much of those an earlier version left unpaid |

mod agency;
mod book;
mod declarations;
mod earlier_grants;
mod early_top_ups;
mod excuses;
mod heirs;
pub mod lost;
mod returns;
mod sends;
mod set_aside;
mod write_off;

use std::cell::{Cell, OnceCell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use book::Book;
pub use earlier_grants::earlier_grants;
pub use heirs::MOST_HEIRS;
pub use returns::{GrantForSend, is_return};
pub(crate) use sends::debtor_prefix;
pub use sends::{DEEPEST_REPAYMENT, forfeit_name, is_forfeit_payout, reimbursement_name};
use serde::{Deserialize, Serialize};
pub use write_off::WriteOff;

use crate::{Acct, Address, Amount, BlockId, BlockStore, Body, Lattice, Purpose, Ref};

/// An account with more losers than this is in arrears, and its lost debts are not worked out.
pub const MOST_LOSERS: u32 = 1 << 14;

/// Cents that are owed for one rejected send.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Debt {
    /// The send.
    pub send: Ref,
    /// Its payee.
    pub to: Acct,
    /// The amount of the original order.
    pub face: Amount,
    /// How much.
    pub cents: u64,
}

/// How far a rejected send has been made good, in cents.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Owing {
    /// What its payee has yet to get.
    pub owed: u64,
    /// The part of `owed` that the payer must pay now. The rest is excused, or is not final yet.
    pub due: u64,
    /// What later sends have moved in its place: repayments, or a retry.
    pub repaid: u64,
}

/// A rejected send, and what an owner's wallet may repay of it now.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Liability {
    /// The rejected send.
    pub send: BlockId,
    /// Its payee.
    pub to: Address,
    /// The amount of the original order.
    pub face: Amount,
    /// Why it was rejected, and whose it is.
    pub kind: LiabilityKind,
    /// The cents that the wallet pays unasked.
    pub due: u64,
    /// The further cents that it pays only if its owner says so.
    pub optional: u64,
    /// The cents that the owner's winners have already signed for it.
    pub signed: u64,
}

/// See [`Liability::kind`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum LiabilityKind {
    /// Her own lost send. It is optional if it is discharged, or her wallet cannot tell whether it was retried.
    Lost,
    /// Her own short send. It is optional as far as it is excused.
    Short,
    /// A lost send of a closed account that she is heir to. All is optional, since a thief may have signed it.
    InheritedLost,
    /// A short send of such an account, which is optional beyond the money that came with the account. Or a lost one that the
    /// agency has given her the money for, which is due.
    InheritedShort,
    /// A lost send of her account that only a checkpoint vouches for. All is optional, since a stolen ledger key may have forged it.
    UnsignedLost,
    /// Her own lost send, which the agency has ruled to be still owed. A light wallet has no proof of that, so there it is optional.
    Upheld,
    /// On a light wallet, the due part of an inherited debt. It has no proof of that either, so she is in arrears until she pays it.
    InheritedDue,
    /// The agency's grant for a missing send, which has brought her money since. An heir's is optional beyond what she inherited.
    Return,
}

/// The agency's payments for one account, by purpose and payee.
type Payouts = BTreeMap<(Option<Purpose>, Acct), Vec<Ref>>;

/// The debts in one state of a lattice.
pub struct Debts<'a, S> {
    lattice: &'a Lattice<S>,
    /// Whether it reads only the blocks that are anchored, or have lost for good.
    is_settled: bool,
    most_losers: u32,
    books: RefCell<BTreeMap<Acct, Rc<Book>>>,
    payouts: RefCell<BTreeMap<Acct, Payouts>>,
    waived_bearers: RefCell<BTreeMap<Acct, Rc<BTreeSet<Ref>>>>,
    settled: OnceCell<Box<Self>>,
    reads: Cell<u64>,
}

impl Liability {
    /// A short send that is still owed, and of which the wallet can pay nothing now.
    pub fn unpayable(send: BlockId, to: Address, face: Amount) -> Self {
        Self { send, to, face, kind: LiabilityKind::Short, due: 0, optional: 0, signed: 0 }
    }

    /// Whether it is a lost send of her own that she may yet discharge.
    pub fn may_be_retried(&self) -> bool {
        matches!(self.kind, LiabilityKind::Lost | LiabilityKind::UnsignedLost)
    }

    /// Whether its optional part is owed only if the owner says so.
    pub fn is_question(&self) -> bool {
        use LiabilityKind::{InheritedLost, Lost, UnsignedLost};
        self.optional > 0 && matches!(self.kind, Lost | InheritedLost | UnsignedLost)
    }

    /// The cents that are owed whatever the owner says.
    pub fn owed(&self) -> u64 {
        if self.is_question() { self.due } else { self.due + self.optional }
    }
}

impl Owing {
    /// How a send stands that was to pay so many of these cents.
    pub fn of_part(self, cents: u64) -> Self {
        let owed = self.owed.min(cents);
        Self { owed, due: self.due.min(owed), repaid: cents - owed }
    }
}

impl Debt {
    /// The body of a send that repays so much of it.
    pub fn repayment(&self, lattice: &Lattice<impl BlockStore>, amount: Amount, minute: u32) -> Body {
        let purpose = Purpose::Repays { send: lattice.id(self.send), face: self.face };
        Body::send(lattice.address(self.to), amount, minute).with_purpose(purpose)
    }
}

impl<'a, S: BlockStore> Debts<'a, S> {
    /// The debts in all that a lattice holds. It must be up to date.
    pub fn new(lattice: &'a Lattice<S>) -> Self {
        let (books, payouts, waived_bearers, settled, reads) = Default::default();
        Self { lattice, is_settled: false, most_losers: MOST_LOSERS, books, payouts, waived_bearers, settled, reads }
    }

    /// The debts in its anchored blocks and final losers alone.
    pub fn settled(lattice: &'a Lattice<S>) -> Self {
        Self { is_settled: true, ..Self::new(lattice) }
    }

    /// The same without the bound of [`MOST_LOSERS`].
    pub fn unbounded(self) -> Self {
        Self { is_settled: self.is_settled, most_losers: u32::MAX, ..Self::new(self.lattice) }
    }

    /// How many blocks it has read so far: the measure of its work.
    pub fn reads(&self) -> u64 {
        self.reads.get() + self.settled.get().map_or(0, |settled| settled.reads.get())
    }

    /// What an account owes for its lost sends. The agency's named sends are left out: it signs those again.
    pub fn lost(&self, account: Acct) -> Vec<Debt> {
        let book = self.book(account);
        let owed = book.lost.iter().filter(|loser| loser.owed() > 0 && !loser.send.has_name());
        owed.map(|loser| loser.send.debt(loser.owed())).collect()
    }

    /// The part of [`Debts::lost`] that is owed even if all that may be retries are. A closed account can sign no discharge,
    /// so only this is paid for it without a person's decision.
    pub fn surely_lost(&self, account: Acct) -> Vec<Debt> {
        let (mut debts, (mut orders, declared)) = (self.lost(account), self.orders_and_declarations(account));
        orders.hear_payees(&declared.retried);
        for loser in self.book(account).lost.iter().filter(|loser| loser.is_upheld || self.repaid(loser.send.at) > 0) {
            orders.presume_repaid(&self.lattice.id(loser.send.at));
        }
        debts.retain(|debt| !orders.presume_retried(&self.lattice.id(debt.send)));
        debts
    }

    /// What it owes for the short sends that neither a flip nor the lien can change. Only these may be topped up.
    pub fn short(&self, account: Acct) -> Vec<Debt> {
        self.book(account).payable().iter().map(|(send, cents)| send.debt(*cents)).collect()
    }

    /// What it owes for its other short sends. Beyond [`Debts::early_top_ups`] only the agency may pay these, since it can keep a later forfeit.
    pub fn stuck(&self, account: Acct) -> Vec<Debt> {
        self.book(account).stuck().iter().map(|(send, cents)| send.debt(*cents)).collect()
    }

    /// The part of [`Debts::short`] that is not excused.
    pub fn due_short(&self, account: Acct) -> Vec<Debt> {
        let mut debts = self.short(account);
        for debt in &mut debts {
            debt.cents = debt.cents.saturating_sub(self.settled_view().excused(account, debt.send));
        }
        debts.retain(|debt| debt.cents > 0);
        debts
    }

    /// All that an account must pay or discharge now.
    pub fn due(&self, account: Acct) -> Vec<Debt> {
        [self.lost(account), self.due_short(account), self.inherited(account)].concat()
    }

    /// What is due from an account, and what its stand-ins lack or it was refunded, even if that cannot be topped up yet.
    pub fn arrears(&self, account: Acct) -> u64 {
        let book = self.book(account);
        let stuck = book.stuck().iter();
        let stuck =
            stuck.map(|(send, cents)| if book.is_stand_in(send) { *cents } else { self.refunded(send).min(*cents) });
        total(self.due(account).iter().map(|debt| debt.cents).chain(stuck))
    }

    /// Whether an account's provisional money is risky because of what it owes. The agency's never is.
    pub fn is_in_arrears(&self, account: Acct) -> bool {
        let is_agency = self.lattice.address(account) == self.lattice.network().agency_address();
        !is_agency && (self.lattice.losers_of(account) > self.most_losers || self.arrears(account) > 0)
    }

    /// The short debts that would be due if all that is provisional became final. A wallet does not spend that money.
    ///
    /// A waiting send is left out. A light wallet that has seen its money has already taken it from the balance.
    pub fn held_back(&self, account: Acct) -> u64 {
        let book = self.book(account);
        let rejected = book.shortfalls.iter().filter(|(send, _)| self.is_rejected(send.at));
        total(rejected.map(|(send, cents)| cents.saturating_sub(self.excused(account, send.at))))
    }

    /// What the winners of a rejected send's account, and of the heirs, have signed to repay it.
    pub fn repaid(&self, send: Ref) -> u64 {
        self.book(self.lattice.fields(send).account).repaid(send)
    }

    /// Whether a send has lost, and another bears its order or it is waived.
    pub fn is_discharged(&self, send: Ref) -> bool {
        let book = self.book(self.lattice.fields(send).account);
        book.loser(send).is_some_and(|loser| loser.discharged_for.is_some() || loser.is_waived)
    }

    /// How far a send has been made good. All is zero unless it is rejected.
    pub fn owing(&self, send: Ref) -> Owing {
        let Some(send) = self.send(send).filter(|send| self.is_rejected(send.at)) else { return Owing::default() };
        if !self.has_lost(&send) || send.repays().is_none() {
            return self.owing_for(send);
        }
        // A lost repayment is no debt of its own, and stands as the send that it names does.
        let original = self.named_by(&send).filter(|named| self.is_rejected(named.at));
        original.map_or(Owing::default(), |named| self.owing_for(named)).of_part(send.amount.cents())
    }

    fn owing_for(&self, send: sends::Send) -> Owing {
        let (book, missing) = (self.book(send.account), self.missing(&send));
        if self.is_waived(send.at) {
            return Owing { owed: 0, due: 0, repaid: missing };
        }
        let own = book.owed_for(&send);
        let bounced = self.bounced_for(&send);
        let owed = total([own, bounced, self.unpaid_forfeit(&book, &send)]).min(missing);
        let due = if self.has_lost(&send) {
            own
        } else if send.seq < book.payable_below {
            own.saturating_sub(self.settled_view().excused(send.account, send.at))
        } else {
            0
        };
        Owing { owed, due: due.saturating_add(bounced).min(owed), repaid: missing - owed }
    }

    /// All that an account's wallet may repay now, in the order in which it pays.
    pub fn liabilities(&self, account: Acct) -> Vec<Liability> {
        // The agency is the heir of cheats, and a person decides how much of their debts it pays.
        let is_heir = self.lattice.address(account) != self.lattice.network().agency_address();
        let (predecessors, inherited) =
            if is_heir { (self.predecessors(account), self.inherited(account)) } else { Default::default() };
        let (book, mut liabilities) = (self.book(account), Vec::new());
        let mut add = |kind, most: Debt, due: u64| {
            let (send, to) = (self.lattice.id(most.send), self.lattice.address(most.to));
            let signed = self.book(self.lattice.fields(most.send).account).repaid_by(account, most.send);
            liabilities.push(Liability { send, to, face: most.face, kind, due, optional: most.cents - due, signed });
        };
        let signed_losers = OnceCell::new();
        for loser in book.lost.iter().filter(|loser| loser.unrepaid > 0 && !loser.is_waived && !loser.send.has_name()) {
            let debt = loser.send.debt(loser.unrepaid);
            if loser.is_upheld {
                add(LiabilityKind::Upheld, debt, debt.cents);
            } else if signed_losers.get_or_init(|| signed_losers_of(self.lattice, account)).contains(&debt.send) {
                add(LiabilityKind::Lost, debt, loser.owed());
            } else if loser.owed() > 0 {
                add(LiabilityKind::UnsignedLost, debt, 0);
            }
        }
        let due = self.due_short(account).into_iter().chain(inherited);
        let due = BTreeMap::from_iter(due.map(|debt| (debt.send, debt.cents)));
        let due_of = |debt: &Debt| due.get(&debt.send).copied().unwrap_or(0);
        // No repayment counts for a named send, so the agency's wallet would top one up without end.
        let is_unnamed = |debt: &Debt| self.send(debt.send).is_some_and(|send| !send.has_name());
        for debt in self.short(account).into_iter().filter(is_unnamed) {
            add(LiabilityKind::Short, debt, due_of(&debt));
        }
        for debt in self.early_top_ups(account).into_iter().filter(is_unnamed) {
            add(LiabilityKind::Short, debt, debt.cents);
        }
        for closed in predecessors {
            for debt in self.short(closed) {
                add(LiabilityKind::InheritedShort, debt, due_of(&debt));
            }
            let sure = BTreeSet::from_iter(self.surely_lost(closed).iter().map(|debt| debt.send));
            for debt in self.lost(closed).into_iter().filter(|debt| sure.contains(&debt.send) || due_of(debt) > 0) {
                let kind = if due_of(&debt) > 0 { LiabilityKind::InheritedShort } else { LiabilityKind::InheritedLost };
                add(kind, debt, due_of(&debt));
            }
        }
        liabilities.extend(self.returns(account));
        liabilities
    }

    /// An account's short sends whose payees still lack money, whether or not its wallet may repay them.
    pub fn unsettled_short(&self, account: Acct) -> Vec<Debt> {
        let Some(first) = self.lattice.first_short_send(account) else { return Vec::new() };
        let short = self.winners_from(account, first).filter(|at| self.is_rejected(*at)).filter_map(|at| self.send(at));
        short.map(|send| send.debt(self.outstanding(&send))).filter(|debt| debt.cents > 0).collect()
    }

    /// Whether a send must be final before its money counts: it tops up a short send, pays out a forfeit, is an heir's
    /// repayment, or is a repayment that no held loser of its account justifies. A node that lacks a checkpoint could
    /// otherwise show a send and its top-up both applied.
    pub fn needs_finality(&self, send: Ref) -> bool {
        let Some(send) = self.send(send) else { return false };
        if send.repays().is_none() {
            return send.is_forfeit_payout();
        }
        let Some(named) = self.named_by(&send) else { return true };
        let is_her_loser = named.account == send.account && self.has_lost(&named) && named.repays().is_none();
        !is_her_loser || named.price() != send.price() || self.repaid(named.at) > named.amount.cents()
    }

    fn settled_view(&self) -> &Self {
        if self.is_settled {
            return self;
        }
        self.settled.get_or_init(|| Box::new(Self { most_losers: self.most_losers, ..Self::settled(self.lattice) }))
    }
}

/// An account's losers that are under its own signature. One that only a checkpoint names may have been forged with the ledger's key.
pub fn signed_losers_of(lattice: &Lattice<impl BlockStore>, account: Acct) -> BTreeSet<Ref> {
    let mut signed = BTreeSet::new();
    for at in lattice.others(account).rev() {
        if signed.contains(&at) || lattice.stored_proof(at).is_some() {
            signed.insert(at);
            signed.extend(lattice.prev(at, &lattice.record(at)));
        }
    }
    signed
}

/// The first `most` cents of some debts.
pub fn up_to(mut most: u64, debts: impl IntoIterator<Item = Debt>) -> Vec<Debt> {
    let mut covered = Vec::new();
    for debt in debts {
        let cents = debt.cents.min(most);
        if cents > 0 {
            most -= cents;
            covered.push(Debt { cents, ..debt });
        }
    }
    covered
}

/// A cheat can owe more than all the money there is.
fn total(cents: impl IntoIterator<Item = u64>) -> u64 {
    cents.into_iter().fold(0, u64::saturating_add)
}
