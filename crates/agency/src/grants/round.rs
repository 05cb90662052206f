//! Which rows of a programme's file are paid, which are due, and which need a person's word.
//!
//! An account's rows are judged together. Each is first matched with a payment that the programme has made to the account.
//! If the programme has made any, a row that matches none is held back, whatever its reference: it may be a second
//! household on the same phone, or the same household after a spreadsheet has turned `00101` into `101`.
//! A closed account and its heir share their money, so a payment to either holds back a row for the other.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::str::FromStr;
use std::sync::Arc;

use kestrel_lattice::debts::GrantForSend;
use kestrel_lattice::{Address, Amount, BlockId, BlockStore, Lattice};
use kestrel_wallet::Order;
use kestrel_wallet::names::{AgencyPayment, AgencyRecord, NamedOrder, PaymentName, Series};
use kestrel_wallet::succession::{OrderedClosings, StoppedPhones, Succession};
use serde::{Deserialize, Serialize};

use super::{Concern, Fault, Grant, KioskPayments, Median, Name, Repeated, for_sends};
use crate::paid_ahead::MOST_AHEAD;

/// A spreadsheet keeps so many digits of a number.
const SPREADSHEET_DIGITS: usize = 15;
/// This bit of a grant's [`PaymentName::approved`] says that the register held back a row of its file. It outlasts the books.
const SCREENED: u32 = 1 << 31;

/// By line, the reasons for holding a row back that a person was shown when she confirmed it.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SeenReasons(BTreeMap<u64, BTreeSet<String>>);

/// The terms on which a file is paid.
#[derive(Debug, Clone)]
pub struct Round {
    /// Its programme.
    pub programme: Name,
    /// The rows that a person wants paid even if they would be held back.
    pub confirmed: ConfirmedLines,
    /// Once they are known, a confirmed row is still held back for any other reason.
    pub seen_reasons: Option<SeenReasons>,
    /// Every account in the file, with one of its lines.
    pub payees: BTreeMap<Address, u64>,
    /// The accounts that the register gives no grant, and why.
    pub held_back: Arc<BTreeMap<Address, Fault>>,
    /// Whether the register has a doubt about any account in the file.
    pub is_screened: bool,
    /// See [`crate::books::Books::twins`].
    pub twins: Arc<BTreeMap<Address, Vec<Address>>>,
    /// See [`crate::books::Books::have_lost_any`].
    pub has_lost_records: bool,
    /// The first sequence number at which an unnamed payment could be this programme's. None if none could be.
    pub unnamed_from: Option<u32>,
    /// They count as if they were carried out. So does each of [`crate::returns::heirs`].
    pub closings: OrderedClosings,
    /// The phones that a thief may have.
    pub stopped: StoppedPhones,
    /// Those that may have been made in place of this programme's grants.
    pub kiosk_payments: KioskPayments,
    /// That of the file.
    pub median: Option<Median>,
    /// Who has just paid the same file, unless a person has said that this is a new round.
    pub repeated: Repeated,
    /// This device's clock.
    pub minute: u32,
    /// See [`NamedOrder::due`]. A grant for a send is due at once.
    pub due: Option<u32>,
}

/// What to do with a row.
#[derive(Debug, Clone)]
pub enum Outcome {
    /// Nothing: it has been paid.
    Paid(AgencyPayment),
    /// Sign this, although there are these reasons to hold it back, which a person has overridden.
    Due(NamedOrder, Vec<Fault>),
    /// Report this.
    Fault(Fault),
    /// Report all these reasons, since confirming the row overrides them all. There is at least one.
    HeldBack(Vec<Fault>),
}

impl Outcome {
    /// Why the row is not paid. The chief reason comes first.
    pub fn faults(&self) -> &[Fault] {
        match self {
            Self::Paid(_) | Self::Due(..) => &[],
            Self::Fault(fault) => std::slice::from_ref(fault),
            Self::HeldBack(reasons) => reasons,
        }
    }
}

/// Line numbers, written as `5,9-12`.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct ConfirmedLines(Vec<RangeInclusive<u64>>);

impl Round {
    /// Judges all the rows that a file has for one account. The outcomes are in no particular order.
    ///
    /// This alone decides whether a row is paid. It is called for the dry run, and again in the turn that signs.
    pub fn judge<'a>(&self, record: &AgencyRecord<impl BlockStore>, rows: &'a [Grant]) -> Vec<(&'a Grant, Outcome)> {
        let Some(to) = rows.first().map(|row| row.to) else { return Vec::new() };
        let payments = record.payments(&self.programme.series(), &to);
        let mut matching = Matching { unmatched: payments.clone(), ..Matching::default() };
        let rows = matching.by_send(record, rows);
        matching.by_reference(record, self.programme.series(), rows);
        // A confirmed row that has been paid must find its payment before a row that is still held back takes it.
        matching.unpaid.sort_by_key(|row| (!self.confirmed.contains(row.line), row.amount));
        matching.by_amount(record);
        if matching.unpaid.is_empty() {
            return matching.outcomes;
        }

        let programmes_holds = self.reasons_to_hold_back(record, &payments, &matching);
        let accounts_holds = self.holds_on_account(record, &to);
        let is_enrolled = record.lattice.enrolled(&to).is_some();
        let has_void_voucher = record.lattice.enrolled(&to).is_some_and(|payee| record.lattice.has_void_voucher(payee));
        let (mut outcomes, mut due) = (matching.outcomes, Vec::new());
        for row in matching.unpaid {
            if let Some(fault) = for_sends::fault_of(record, row) {
                outcomes.push((row, Outcome::Fault(fault)));
                continue;
            }
            let mut holds = programmes_holds.clone();
            holds.extend(self.possible_grant_for_send(record, row).filter(|hold| !programmes_holds.contains(hold)));
            holds.extend(&accounts_holds);
            holds.extend(self.holds_on_row(record, row));
            match holds.first() {
                _ if !is_enrolled => outcomes.push((row, Outcome::Fault(Fault::UnknownPayee))),
                _ if has_void_voucher => outcomes.push((row, Outcome::Fault(Fault::VoidVoucher))),
                _ if self.held_back.contains_key(&to) => outcomes.push((row, Outcome::Fault(self.held_back[&to]))),
                Some(_) if !self.is_confirmed(row, &holds) => outcomes.push((row, Outcome::HeldBack(holds))),
                _ => match row.keys.send {
                    Some(send) => {
                        let grant = GrantForSend { send, face: row.amount };
                        outcomes.push((row, Outcome::Due(NamedOrder::for_send(grant, self.order(row)), holds)));
                    }
                    None => due.push((row, holds)),
                },
            }
        }
        let paid_ahead = payments.values().filter(|payment| payment.due > Some(self.minute)).count();
        if self.due.is_some() && paid_ahead + due.len() > MOST_AHEAD {
            outcomes.extend(due.into_iter().map(|(row, _)| (row, Outcome::Fault(Fault::TooManyAhead))));
            return outcomes;
        }
        let approved = (payments.len() + due.len()) as u32 | if self.is_screened { SCREENED } else { 0 };
        for ((row, holds), ordinal) in due.into_iter().zip((0..).filter(|ordinal| !payments.contains_key(ordinal))) {
            let name = PaymentName { series: self.programme.series(), ordinal, approved };
            outcomes.push((
                row,
                Outcome::Due(NamedOrder { due: self.due, ..NamedOrder::new(name, self.order(row)) }, holds),
            ));
        }
        outcomes
    }

    fn is_confirmed(&self, row: &Grant, holds: &[Fault]) -> bool {
        self.confirmed.contains(row.line) && self.seen_reasons.as_ref().is_none_or(|seen| seen.cover(row.line, holds))
    }

    fn order(&self, row: &Grant) -> Order {
        Order { request: row.keys.current, to: row.to, amount: row.amount, minute: self.minute }
    }

    /// Whether the chain shows that this programme has relied on the register.
    pub fn was_screened(&self, record: &AgencyRecord<impl BlockStore>) -> bool {
        record.totals().get(&self.programme.series()).is_some_and(|total| total.most_approved >= SCREENED)
    }

    /// The sends of kiosks to a payee, to the accounts that share its money, and to its twins, each with its cents.
    pub fn paid_by_kiosks(&self, lattice: &Lattice<impl BlockStore>, to: &Address) -> Vec<(BlockId, u64)> {
        if self.kiosk_payments.is_empty() {
            return Vec::new();
        }
        let mut accounts = Succession::of(lattice, &self.closings, to).others;
        accounts.extend(self.twins.get(to).into_iter().flatten().chain([to]));
        accounts.iter().flat_map(|account| self.kiosk_payments.to(account)).copied().collect()
    }

    /// The account at which a payee's money ends, unless that is the agency.
    pub fn recipient(&self, lattice: &Lattice<impl BlockStore>, to: &Address) -> Address {
        Succession::of(lattice, &self.closings, to).heirs.pop().unwrap_or(*to)
    }

    /// What makes a row look like a mistake.
    fn holds_on_row(&self, record: &AgencyRecord<impl BlockStore>, row: &Grant) -> Vec<Fault> {
        let mut holds = Vec::new();
        if let Some(median) = self.median
            && median.concern(row.amount) == Some(Concern::Large)
        {
            holds.push(Fault::UnusualAmount(median.0));
        }
        if self.repeated.includes(record, &self.closings, &row.to, row.amount) {
            holds.push(Fault::Repeat);
        }
        holds
    }

    /// What holds back any programme's rows for an account. A closing that is only ordered may yet lapse.
    fn holds_on_account(&self, record: &AgencyRecord<impl BlockStore>, to: &Address) -> Vec<Fault> {
        let (lattice, mut holds) = (record.lattice, Vec::new());
        let heirs = Succession::of(lattice, &OrderedClosings::default(), to).heirs;
        let recipient = heirs.last().unwrap_or(to);
        let last_heir = lattice.account(recipient).and_then(|account| lattice.heir(account));
        if last_heir.is_some_and(|heir| lattice.address(heir) == lattice.network().agency_address()) {
            holds.push(Fault::ClosedToAgency);
        }
        holds.extend(self.stopped.of(lattice, to).map(Fault::Stopped));
        let by_kiosks = self.paid_by_kiosks(lattice, to);
        if !by_kiosks.is_empty() {
            holds.push(Fault::PaidByKiosk(crate::sum(by_kiosks.iter().map(|(_, cents)| *cents))));
        }
        holds
    }

    /// Another account of the payee's may have had it. And only the wallet log says which send an earlier version's grant made
    /// good, so once that is lost, any of those may be the one.
    fn possible_grant_for_send(&self, record: &AgencyRecord<impl BlockStore>, row: &Grant) -> Option<Fault> {
        let send = row.keys.send?;
        let (all_series, mut paid) = (record.totals(), Vec::new());
        for payee in Succession::of(record.lattice, &self.closings, &row.to).others.iter().chain([&row.to]) {
            let named = all_series.keys().flat_map(|series| record.payments_in_clear(series, payee));
            paid.extend(named.chain(record.unnamed_payments(payee)).filter(|payment| !record.knows_request(payment)));
            let in_log = || record.signed_for(&self.programme.keys(payee, &send.to_string()).current);
            paid.extend(record.find(&PaymentName::for_send(&send), payee).or_else(in_log));
        }
        if paid.is_empty() { None } else { Some(Fault::PaidBefore(total_cents(&paid))) }
    }

    fn reasons_to_hold_back(
        &self,
        record: &AgencyRecord<impl BlockStore>,
        payments: &BTreeMap<u32, AgencyPayment>,
        matching: &Matching,
    ) -> Vec<Fault> {
        // A run was interrupted between two rows of this account, and the file still has the rows that were paid.
        let approved = payments.values().filter_map(|payment| payment.name).map(|name| name.approved & !SCREENED).max();
        let rows = payments.len() + matching.unpaid.len();
        if matching.unmatched.is_empty() && approved.is_some_and(|approved| rows <= approved as usize) {
            return Vec::new();
        }

        let (to, mut reasons) = (matching.unpaid[0].to, Vec::new());
        let mut paid = Vec::from_iter(payments.values().chain(&matching.unnamed).copied());
        let last_unnamed = record.unnamed_payments(&to).map(|payment| payment.seq).max();
        if paid.is_empty() && last_unnamed.is_some() {
            // An earlier version may have paid the row before the file had references, or before a spreadsheet changed them.
            let mut references = matching.unpaid.iter().flat_map(|row| respellings(&row.reference));
            paid.extend(
                references.find_map(|it| self.programme.keys(&to, &it).all().find_map(|key| record.signed_for(key))),
            );
        }
        if !paid.is_empty() {
            reasons.push(Fault::PaidBefore(total_cents(&paid)));
        }

        let Succession { heirs, others } = Succession::of(record.lattice, &self.closings, &to);
        let paid =
            Vec::from_iter(others.iter().flat_map(|it| record.payments(&self.programme.series(), it).into_values()));
        if !paid.is_empty() {
            reasons.push(Fault::PaidOtherAccount(total_cents(&paid)));
        }
        let twins = self.twins.get(&to).map_or(&[][..], Vec::as_slice);
        if twins.iter().any(|twin| !record.payments(&self.programme.series(), twin).is_empty()) {
            reasons.push(Fault::PaidTwin);
        }
        let unnamed = others.iter().chain(twins).flat_map(|other| record.unnamed_payments(other)).map(|it| it.seq);
        if let (Some(last), Some(first)) = (unnamed.chain(last_unnamed).max(), self.unnamed_from)
            && last >= first
        {
            reasons.push(Fault::PaidBeforeUpgrade);
        }
        if self.has_lost_records {
            reasons.push(Fault::LostRecords);
        }
        if !heirs.is_empty() {
            let line = self.line_of_any(&heirs).or_else(|| self.earlier_line_for_same_heir(record, &to, &others));
            reasons.extend(line.map(Fault::HeirListed));
        }
        reasons
    }

    fn line_of_any(&self, accounts: &[Address]) -> Option<u64> {
        accounts.iter().find_map(|account| self.payees.get(account).copied())
    }

    /// Of several closed accounts whose money ends at one heir, the first in the file is paid, unless its own heir has a row.
    fn earlier_line_for_same_heir(
        &self,
        record: &AgencyRecord<impl BlockStore>,
        to: &Address,
        others: &BTreeSet<Address>,
    ) -> Option<u64> {
        let own_line = self.payees.get(to)?;
        let listed = BTreeMap::from_iter(others.iter().filter_map(|other| Some((*self.payees.get(other)?, other))));
        let has_no_listed_heir =
            |other| self.line_of_any(&Succession::of(record.lattice, &self.closings, other).heirs).is_none();
        listed.range(..own_line).find(|(_, other)| has_no_listed_heir(other)).map(|(line, _)| *line)
    }
}

/// What a reference may have been in an earlier copy of its file: missing, or a number with more or fewer leading zeros.
fn respellings(reference: &str) -> Vec<String> {
    let mut all = vec![String::new()];
    if !reference.is_empty() && reference.bytes().all(|byte| byte.is_ascii_digit()) {
        let digits = reference.trim_start_matches('0');
        all.extend((digits.len()..=SPREADSHEET_DIGITS).map(|width| format!("{digits:0>width$}")));
    }
    all
}

fn total_cents(payments: &[AgencyPayment]) -> u64 {
    payments.iter().map(|payment| payment.amount.cents()).fold(0, u64::saturating_add)
}

/// One account's rows, as they are paired with its payments.
#[derive(Default)]
struct Matching<'a> {
    outcomes: Vec<(&'a Grant, Outcome)>,
    /// The rows that have no payment so far.
    unpaid: Vec<&'a Grant>,
    /// The named payments that have no row so far, by ordinal.
    unmatched: BTreeMap<u32, AgencyPayment>,
    /// The payments that an earlier version made for some of the rows.
    unnamed: Vec<AgencyPayment>,
}

impl<'a> Matching<'a> {
    /// Pairs the rows whose sends the chain shows to be made good, and returns the others.
    fn by_send(&mut self, record: &AgencyRecord<impl BlockStore>, rows: &'a [Grant]) -> Vec<&'a Grant> {
        let mut others = Vec::new();
        for row in rows {
            match for_sends::payment_of(record, row) {
                Some(payment) if payment.for_send.is_some_and(|grant| grant.face == payment.amount) => {
                    self.pair(record, row, Some(payment))
                }
                _ => others.push(row),
            }
        }
        others
    }

    fn by_reference(&mut self, record: &AgencyRecord<impl BlockStore>, series: Series, rows: Vec<&'a Grant>) {
        let mut displaced = Vec::new();
        for row in rows {
            let signed = row.keys.all().find_map(|key| record.signed_for(key));
            let payment = match signed {
                // If that block has lost, another has taken over its name.
                Some(AgencyPayment { name: Some(name), amount, .. }) if name.series == series => {
                    if self.unmatched.get(&name.ordinal).is_none_or(|winner| winner.amount != amount) {
                        displaced.push((row, name.ordinal, amount));
                        continue;
                    }
                    self.unmatched.remove(&name.ordinal)
                }
                _ => {
                    self.unnamed.extend(signed);
                    signed
                }
            };
            self.pair(record, row, payment);
        }

        // Two branches may number an account's rows differently, so a lost grant may be paid under another ordinal.
        let mut changed = Vec::new();
        for (row, ordinal, amount) in displaced {
            let found = self.unmatched.iter().find(|(_, paid)| paid.amount == amount && !record.knows_request(paid));
            match found.map(|(ordinal, _)| *ordinal).and_then(|ordinal| self.unmatched.remove(&ordinal)) {
                None => changed.push((row, ordinal)),
                payment => self.pair(record, row, payment),
            }
        }
        for (row, ordinal) in changed {
            let payment = self.unmatched.remove(&ordinal);
            self.pair(record, row, payment);
        }
    }

    /// The references of some payments went with a lost disk. Each of those pays one row of the same amount.
    fn by_amount(&mut self, record: &AgencyRecord<impl BlockStore>) {
        if self.unpaid.is_empty() {
            return;
        }
        let forgotten = self.unmatched.iter().filter(|(_, payment)| !record.knows_request(payment));
        let mut forgotten: BTreeSet<(Amount, u32)> = forgotten.map(|(ordinal, it)| (it.amount, *ordinal)).collect();
        for row in std::mem::take(&mut self.unpaid) {
            let found = forgotten.range((row.amount, 0)..=(row.amount, u32::MAX)).next().copied();
            let payment = found.and_then(|found| {
                forgotten.remove(&found);
                self.unmatched.remove(&found.1)
            });
            self.pair(record, row, payment);
        }
    }

    fn pair(&mut self, record: &AgencyRecord<impl BlockStore>, row: &'a Grant, payment: Option<AgencyPayment>) {
        let Some(payment) = payment else { return self.unpaid.push(row) };
        let fault = if payment.amount == row.amount {
            Fault::of_verdict(record.lattice.status(payment.at).verdict)
        } else {
            Some(Fault::Changed)
        };
        self.outcomes.push((row, fault.map_or(Outcome::Paid(payment), Outcome::Fault)));
    }
}

impl SeenReasons {
    /// Those of these lines.
    pub fn of(reasons: &BTreeMap<u64, Vec<Fault>>) -> Self {
        Self(reasons.iter().map(|(line, holds)| (*line, holds.iter().map(Self::text).collect())).collect())
    }

    fn cover(&self, line: u64, holds: &[Fault]) -> bool {
        self.0.get(&line).is_some_and(|seen| holds.iter().all(|hold| seen.contains(&Self::text(hold))))
    }

    /// A sum is part of the reason, since a further payment to the household is news.
    fn text(hold: &Fault) -> String {
        format!("{} {}", hold.code(), hold.cents_paid().unwrap_or(0))
    }
}

impl ConfirmedLines {
    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether a person has confirmed this line.
    pub fn contains(&self, line: u64) -> bool {
        let earlier = &self.0[..self.0.partition_point(|lines| *lines.start() <= line)];
        earlier.last().is_some_and(|lines| lines.contains(&line))
    }
}

impl FromStr for ConfirmedLines {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let mut ranges = Vec::<RangeInclusive<u64>>::new();
        for range in text.split_terminator(',') {
            let (first, last) = range.split_once('-').unwrap_or((range, range));
            match (first.trim().parse(), last.trim().parse()) {
                (Ok(first), Ok(last)) if first <= last => ranges.push(first..=last),
                _ => return Err("give the lines to confirm by their numbers, as in 5,9-12"),
            }
        }
        ranges.sort_unstable_by_key(|lines| *lines.start());
        ranges.dedup_by(|next, lines| {
            let overlaps = next.start() <= lines.end();
            if overlaps {
                *lines = *lines.start()..=*lines.end().max(next.end());
            }
            overlaps
        });
        Ok(Self(ranges))
    }
}
