//! One account's payments as its owner sees them: those it made, and those made to it, claimed or not.
//!
//! A [`History`] orders them, sums them and notes what has changed.

mod observe;

use std::collections::{BTreeMap, BTreeSet};

use kestrel_lattice::debts::Owing;
use kestrel_lattice::{Address, Amount, BlockStatus, Verdict};
use kestrel_proof::Flag;
pub(crate) use observe::{WithheldRepayments, observe};

pub use crate::advice::Advice;
use crate::{Listing, Loss, Payment, View};

/// Which way the money goes.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Direction {
    /// From the owner.
    Out,
    /// To the owner.
    In,
    /// The owner is the agency, and made it.
    Mint,
}

/// How far a payment has got, in the words that people see.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Stage {
    /// It is on one disk only.
    Sending,
    /// It is on two, and is not yet in the payee's balance.
    Saved,
    /// It counts, and can still flip.
    Provisional,
    /// It counts for good.
    Final,
    /// It does not count, except for what was recovered. [`State::status`] says why, and whether that can flip.
    Rejected,
}

/// All that can change about a payment.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct State {
    /// The verdict on the send.
    pub status: BlockStatus,
    /// Whether that and `moved` rest on a certified node's word. The rule itself then says `waiting`.
    pub is_confirmed: bool,
    /// The cents that it took from its payer. Of a rejected payment, that is what was recovered for the payee.
    pub moved: u64,
    /// If it is rejected, how far it has been made good.
    pub owing: Owing,
    /// For a payment to the owner, the part of what is repaid that she leaves unclaimed until it is final.
    pub repaid_withheld: u64,
    /// Whether it is durable on two devices. For a payment to the owner, this device must be one of them. Unknown for
    /// a payment of the owner's that was made on a device since lost.
    pub saved: Option<bool>,
    /// Whether what it moved is in the payee's balance.
    pub claimed: bool,
    /// Why the payer's provisional money is risky now, if it is.
    pub payer_flag: Option<Flag>,
}

impl State {
    /// The one word for it.
    pub fn stage(&self) -> Stage {
        match (self.status.verdict, self.saved) {
            (Verdict::Lost | Verdict::Unfunded | Verdict::BadSource, _) => Stage::Rejected,
            _ if self.status.is_final => Stage::Final,
            (_, Some(false)) => Stage::Sending,
            (_, Some(true)) if !self.claimed => Stage::Saved,
            _ => Stage::Provisional,
        }
    }
}

/// One payment.
#[derive(Debug, Clone, Copy)]
pub struct Entry {
    /// Where it falls in the owner's own chain: the sequence number of her send or her receive, or until she claims
    /// it, of her last block when it arrived. That is the same on a restored phone, and trusts nobody's clock.
    pub turn: u32,
    /// Which way it goes.
    pub direction: Direction,
    /// How much.
    pub cents: u64,
    /// Its signer's clock. A mint or a repayment has none.
    pub minute: Option<u32>,
    /// How it stood at the last review.
    pub state: State,
    /// For a payment to the owner, the most of it that she has had reason to count on.
    relied_on: u64,
    /// Whether only a lost disk knew if she did.
    is_in_doubt: bool,
    /// The [`History::version`] at which it appeared or last changed.
    pub changed: u64,
    /// The version at which it last went from applied to rejected or back, or 0.
    pub flipped: u64,
    /// Its last verdict other than `waiting`, if it has had one.
    decided: Option<Verdict>,
    /// The version at which its turn last changed, or 0, and its turn until then.
    last_move: (u64, u32),
}

/// What a device sees of one payment now.
pub(crate) struct Observation {
    /// How it stands.
    pub state: State,
    /// See [`Entry::turn`].
    pub turn: u32,
    /// For a payment to the owner, how much of it she has had reason to count on. The history keeps the most.
    pub relied_on: u64,
    /// Whether only a lost disk knew if she did.
    pub is_in_doubt: bool,
    /// Whether the wallet is about to claim it.
    pub is_due: bool,
}

/// The owner's money, in cents.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Money {
    /// What can be spent.
    pub balance: u64,
    /// The part of it that flips could take: by rejecting payments to the owner, or by reviving her rejected ones.
    pub provisional: u64,
    /// What she has claimed on a certified node's word and has not proved, whether or not she has spent it.
    pub confirmed: u64,
    /// Paid to the owner, and about to be claimed. Risky provisional money is not.
    pub unclaimed: u64,
    /// What she has counted on and flips have taken, less what was recovered or repaid.
    pub lost: u64,
    /// The same for the payments of which only a lost disk knew whether she had counted on them.
    pub may_have_lost: u64,
    /// What she has counted on, and that is `waiting` again.
    pub undecided: u64,
    /// The parts of `lost` and `may_have_lost` that are final.
    pub lost_for_good: LostCents,
    /// What a limit is set on: `confirmed`, the proved part of `provisional`, what she counts on that is unclaimed and can flip, the losses and `undecided`.
    pub at_risk: u64,
}

/// What some payments add to [`Money::lost`] and to [`Money::may_have_lost`].
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct LostCents {
    /// To the first.
    pub known: u64,
    /// To the second.
    pub possible: u64,
}

impl LostCents {
    pub(crate) fn of(cents: u64, is_in_doubt: bool) -> Self {
        if is_in_doubt { Self { known: 0, possible: cents } } else { Self { known: cents, possible: 0 } }
    }

    /// Both together.
    pub fn total(self) -> u64 {
        self.known.saturating_add(self.possible)
    }

    pub(crate) fn plus(self, other: Self) -> Self {
        Self { known: self.known.saturating_add(other.known), possible: self.possible.saturating_add(other.possible) }
    }
}

impl std::iter::Sum for LostCents {
    fn sum<I: Iterator<Item = Self>>(parts: I) -> Self {
        parts.fold(Self::default(), Self::plus)
    }
}

/// What one pass over the payments that can change has found.
struct Review {
    money: Money,
    /// Whether one now moves less, or a rejected one has changed. It may have been what made a loss good.
    has_setback: bool,
}

/// A payer and the amount of an order. A send, its retries and its repayments share these.
type Purchase = (Address, Amount);

/// A payment wakes the dormant debt that it names, and so many others for the same purchase.
const MOST_WOKEN: usize = 16;

/// One account's payments, each with a number that counts them in order of arrival.
#[derive(Default)]
pub struct History {
    entries: BTreeMap<u32, Entry>,
    /// The turn and the number of each.
    order: BTreeSet<(u32, u32)>,
    /// The numbers of those that can still change.
    unsettled: Vec<u32>,
    /// The debts to her that are not among those. One is reviewed only when a payment that could make it good changes.
    dormant: BTreeSet<(Purchase, u32)>,
    /// The rejected payments that are not among those, and have been made good. What made them good may yet be rejected.
    repaid: Vec<u32>,
    money: Money,
    version: u64,
    /// The version at which some payment's turn last changed.
    last_move: u64,
}

impl History {
    /// Comes after every payment, for [`History::before`].
    pub const END: (u32, u32) = (u32::MAX, u32::MAX);

    /// Takes in the payments that a store has found. [`History::review`] is then due.
    pub(crate) fn list(&mut self, view: &dyn View, owner: Address, listing: Listing) {
        if listing.is_reset {
            for (number, entry) in self.entries.extract_if(.., |number, _| view.listed(*number).is_none()) {
                self.order.remove(&(entry.turn, number));
            }
            self.unsettled = self.entries.keys().copied().collect();
            self.dormant.clear();
            self.repaid.clear();
        }
        for (number, turn) in listing.payments {
            if self.entries.contains_key(&number) {
                continue;
            }
            let Some(payment) = view.listed(number).filter(|payment| !payment.is_discharge) else { continue };
            let direction = match payment.minute {
                None => Direction::Mint,
                Some(_) if payment.payer == owner => Direction::Out,
                Some(_) => Direction::In,
            };
            let status = BlockStatus { verdict: payment.shown().verdict, is_final: payment.judgement.is_final };
            let state = State {
                status,
                is_confirmed: payment.confirmed.is_some(),
                moved: 0,
                owing: Owing::default(),
                repaid_withheld: 0,
                saved: Some(false),
                claimed: false,
                payer_flag: None,
            };
            let (cents, changed) = (payment.amount.cents(), self.version + 1);
            self.unsettled.push(number);
            self.order.insert((turn, number));
            let (decided, last_move) = (None, (0, turn));
            let entry = Entry {
                turn,
                direction,
                cents,
                minute: if payment.repays.is_some() { None } else { payment.minute },
                state,
                relied_on: 0,
                is_in_doubt: false,
                changed,
                flipped: 0,
                decided,
                last_move,
            };
            self.entries.insert(number, entry);
            let sale = payment.refunds.and_then(|sale| view.number_of(&sale));
            if let Some(sale) = sale.and_then(|number| self.entries.get_mut(&number)) {
                sale.changed = changed;
            }
        }
    }

    /// Brings the payments that can change up to date, and with them the parts of the owner's balance.
    /// `unlisted_losses` are cents that she has lost for good in payments that are not listed, and `batched` those
    /// that she has accepted and not yet claimed.
    pub(crate) fn review(
        &mut self,
        view: &dyn View,
        unlisted_losses: LostCents,
        batched: u64,
        mut observe: impl FnMut(u32, &Entry) -> Observation,
    ) {
        let next = self.version + 1;
        let mut review = self.review_unsettled(view, next, &mut observe);
        if review.has_setback && !self.repaid.is_empty() {
            self.reopen_repaid();
            review = self.review_unsettled(view, next, &mut observe);
        }
        review.money.count_unlisted(view.unlisted_provisional());
        let balance = view.balance().cents.saturating_add(batched);
        self.money = review.money.complete(balance, unlisted_losses);
    }

    /// Has the next review look again at the payments that were made good.
    pub(crate) fn reopen_repaid(&mut self) {
        self.unsettled.append(&mut self.repaid);
    }

    fn review_unsettled(
        &mut self,
        view: &dyn View,
        next: u64,
        mut observe: impl FnMut(u32, &Entry) -> Observation,
    ) -> Review {
        let (mut money, mut incomes, mut has_setback) = (Money::default(), Vec::new(), false);
        self.unsettled.retain(|number| {
            let Some(entry) = self.entries.get_mut(number) else { return false };
            let Observation { state, turn, relied_on, is_in_doubt, is_due } = observe(*number, entry);
            if turn != entry.turn {
                self.order.remove(&(entry.turn, *number));
                self.order.insert((turn, *number));
                (entry.last_move, entry.changed, self.last_move) = ((next, entry.turn), next, next);
            }
            entry.turn = turn;
            entry.rely_on(relied_on, is_in_doubt);
            let is_rejected = state.stage() == Stage::Rejected;
            has_setback |= state.moved < entry.state.moved || is_rejected && state != entry.state;
            entry.update(state, next);
            self.version = self.version.max(entry.changed);

            let is_unclaimed = entry.direction == Direction::In && state.moved > 0 && !state.claimed;
            // A cheat can send her any number of worthless payments, so a debt to her is followed only if she has relied on it.
            let is_owed = state.owing.owed > 0 && (entry.direction == Direction::Out || entry.relied_on > 0);
            let is_open = !state.status.is_final
                || is_unclaimed
                || is_owed
                // A loss that is written off can become a debt again, and a light wallet hears of that in two steps.
                || entry.lost() > 0
                || state.repaid_withheld > 0 && entry.relied_on > 0
                || state.saved == Some(false);
            if entry.direction == Direction::In && entry.changed == next {
                incomes.push(*number);
            }
            if is_open {
                money.count(entry, is_due);
            } else {
                if state.owing.owed > 0 {
                    self.dormant.extend(view.listed(*number).map(|payment| (purchase(&payment), *number)));
                }
                if state.owing.repaid > 0 {
                    self.repaid.push(*number);
                }
            }
            is_open
        });
        for number in self.woken_by(view, &incomes) {
            let Some(entry) = self.entries.get_mut(&number) else { continue };
            let State { owing, repaid_withheld, .. } = observe(number, entry).state;
            entry.update(State { owing, repaid_withheld, ..entry.state }, next);
        }
        Review { money, has_setback }
    }

    /// The dormant debts that these payments could make good.
    fn woken_by(&self, view: &dyn View, incomes: &[u32]) -> BTreeSet<u32> {
        let mut woken = BTreeSet::new();
        if self.dormant.is_empty() {
            return woken;
        }
        for payment in incomes.iter().filter_map(|number| view.listed(*number)) {
            let purchase = purchase(&payment);
            let alike = self.dormant.range((purchase, 0)..=(purchase, u32::MAX));
            woken.extend(alike.rev().take(MOST_WOKEN).map(|(_, number)| number));
            let named = payment.repays.and_then(|repays| view.number_of(&repays.send));
            woken.extend(named.filter(|number| self.dormant.contains(&(purchase, *number))));
        }
        woken
    }

    /// The payments that come before a turn and a number, latest first, with their numbers.
    pub fn before(&self, end: (u32, u32)) -> impl Iterator<Item = (u32, &Entry)> {
        self.order.range(..end).rev().map(|(_, number)| (*number, &self.entries[number]))
    }

    /// The same, in the order that they had at an earlier version, and each with its turn then. A claim moves a payment to a
    /// later turn, so a client that reads page after page would otherwise miss it.
    pub fn before_as_of(&self, end: (u32, u32), version: u64) -> impl Iterator<Item = ((u32, u32), &Entry)> {
        let has_moved = move |entry: &Entry| entry.last_move.0 > version;
        let mut moved = BTreeSet::new();
        if self.last_move > version {
            let entries = self.entries.iter().filter(|(_, entry)| has_moved(entry));
            moved.extend(entries.map(|(number, entry)| (entry.last_move.1, *number)).filter(|place| *place < end));
        }
        let others = self.order.range(..end).rev().filter(move |(_, number)| !has_moved(&self.entries[number]));
        let mut others = others.copied().peekable();
        let places =
            std::iter::from_fn(move || if moved.last() > others.peek() { moved.pop_last() } else { others.next() });
        places.map(|place| (place, &self.entries[&place.1]))
    }

    /// Something that is shown with a payment has changed, such as its note.
    pub fn note_change(&mut self, number: u32) {
        if let Some(entry) = self.entries.get_mut(&number) {
            self.version += 1;
            entry.changed = self.version;
        }
    }

    /// Has the next review work out afresh how much of an unsettled payment the owner has counted on.
    pub(crate) fn forget_reliance(&mut self, number: u32) {
        if let Some(entry) = self.entries.get_mut(&number) {
            entry.relied_on = 0;
        }
        self.note_change(number);
    }

    /// The numbers of the payments that can still change.
    pub fn unsettled(&self) -> impl Iterator<Item = u32> {
        self.unsettled.iter().copied()
    }

    /// The numbers of the lost payments to the owner that she has relied on, and that are not written off.
    pub fn lost_incomes(&self) -> impl Iterator<Item = u32> {
        let is_lost_income = |entry: &Entry| {
            let State { status, owing, .. } = entry.state;
            let is_written_off = status.is_final && owing == Owing::default();
            entry.relied_on > 0 && status.verdict == Verdict::Lost && !is_written_off
        };
        let followed = self.unsettled.iter().chain(&self.repaid).copied();
        followed.filter(move |number| self.entries.get(number).is_some_and(is_lost_income))
    }

    /// The final payments that she has counted on, and that are still missing money or have been made good.
    pub(crate) fn open_losses(&self) -> impl Iterator<Item = (u32, &Entry)> {
        let followed = self.unsettled.iter().chain(&self.repaid);
        let entries = followed.filter_map(|number| Some((*number, self.entries.get(number)?)));
        entries.filter(|(_, entry)| entry.relied_on > entry.state.moved && entry.state.status.is_final)
    }

    /// Every payment, by its number, which never changes.
    pub fn entries(&self) -> &BTreeMap<u32, Entry> {
        &self.entries
    }

    /// As of the last review.
    pub fn money(&self) -> Money {
        self.money
    }

    /// Grows with each review that finds something new.
    pub fn version(&self) -> u64 {
        self.version
    }
}

fn purchase(payment: &Payment) -> Purchase {
    payment.repays.map_or((payment.payer, payment.amount), |repays| (repays.send.account, repays.face))
}

impl Money {
    /// Adds a payment that can still change. `is_due` says whether the wallet is about to claim it.
    fn count(&mut self, entry: &Entry, is_due: bool) {
        let State { status, is_confirmed, moved, claimed, .. } = entry.state;
        let is_provisional = !status.is_final;
        if is_provisional && entry.direction == Direction::Out {
            self.provisional = self.provisional.saturating_add(entry.cents - moved);
        } else if is_confirmed && claimed {
            self.confirmed = self.confirmed.saturating_add(moved);
        } else if is_provisional && claimed {
            self.provisional = self.provisional.saturating_add(moved);
        }
        if is_due {
            self.unclaimed = self.unclaimed.saturating_add(moved);
        }
        let is_relied_on_unclaimed = entry.relied_on > 0 && !claimed;
        if is_provisional && (is_due || is_relied_on_unclaimed) {
            self.at_risk = self.at_risk.saturating_add(moved);
        }
        let missing = match status.verdict {
            Verdict::Waiting => &mut self.undecided,
            _ if entry.is_in_doubt => &mut self.may_have_lost,
            _ => &mut self.lost,
        };
        *missing = missing.saturating_add(entry.lost());
        self.lost_for_good = self.lost_for_good.plus(entry.lost_for_good());
    }

    /// Adds provisional money that she has, though its payments are not shown to bring it. It is therefore not lost.
    fn count_unlisted(&mut self, cents: u64) {
        self.provisional = self.provisional.saturating_add(cents);
        let mut left = cents;
        let LostCents { known, possible } = self.lost_for_good;
        for (missing, for_good) in
            [(&mut self.undecided, 0), (&mut self.lost, known), (&mut self.may_have_lost, possible)]
        {
            let found = left.min(missing.saturating_sub(for_good));
            *missing -= found;
            left -= found;
        }
    }

    fn complete(self, balance: u64, unlisted_losses: LostCents) -> Self {
        let (proved, lost) = (self.provisional.min(balance), self.lost.saturating_add(unlisted_losses.known));
        let may_have_lost = self.may_have_lost.saturating_add(unlisted_losses.possible);
        let provisional = proved.saturating_add(self.confirmed).min(balance);
        let at_risk = self.at_risk.saturating_add(self.undecided);
        let at_risk = [proved, self.confirmed, lost, may_have_lost].into_iter().fold(at_risk, u64::saturating_add);
        let lost_for_good = self.lost_for_good.plus(unlisted_losses);
        Self { balance, provisional, lost, may_have_lost, lost_for_good, at_risk, ..self }
    }
}

impl Entry {
    /// Its part of [`Money::lost_for_good`].
    pub(crate) fn lost_for_good(&self) -> LostCents {
        LostCents::of(if self.state.status.is_final { self.lost() } else { 0 }, self.is_in_doubt)
    }

    /// What she has counted on, and how much of that she has had.
    pub(crate) fn loss(&self) -> Loss {
        Loss { cents: self.relied_on, moved: self.relied_on - self.lost() }
    }

    /// Keeps the most, and of equal sums the one that is not in doubt.
    fn rely_on(&mut self, cents: u64, is_in_doubt: bool) {
        if cents > self.relied_on || cents == self.relied_on && !is_in_doubt {
            (self.relied_on, self.is_in_doubt) = (cents, is_in_doubt);
        }
    }

    fn lost(&self) -> u64 {
        self.relied_on.saturating_sub(self.state.moved + self.state.owing.repaid - self.state.repaid_withheld)
    }

    fn update(&mut self, state: State, version: u64) {
        let (old, new) = (self.state.status.verdict, state.status.verdict);
        if old != Verdict::Waiting {
            self.decided = Some(old);
        }
        // It may have waited between two verdicts.
        let counts = |verdict: Verdict| verdict == Verdict::Applied;
        if old != new && self.decided.is_some_and(|decided| counts(decided) != counts(new)) {
            self.flipped = version;
        }
        if self.state != state {
            (self.state, self.changed) = (state, version);
        }
    }
}
