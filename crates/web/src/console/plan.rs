//! Works out what paying a file would do, and signs nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use axum::body::Bytes;
use kestrel_agency::books::{Books, RoundRow};
use kestrel_agency::grants::{
    Concern, Fault, Grant, GrantFile, Kind, KioskPayments, Layout, Median, Name, Outcome, RepeatSearch, Repeated,
    Round, SeenReasons, Warnings,
};
use kestrel_agency::paid_ahead::day_of;
use kestrel_agency::returns;
use kestrel_lattice::{Address, Amount, BlockId};
use kestrel_node::Device;
use kestrel_node::api::{Problem, minute};
use kestrel_store::{Disk, Folder, Log};
use kestrel_wallet::names::AgencyRecord;

use super::grants::Terms;
use super::programmes::{is_new, parse_name, record};
use super::treasury::Register;
use super::{Console, SLICE, days, paid_ahead, refuse};

type NodeRecord<'a> = AgencyRecord<'a, Log<<Folder as Disk>::File>>;

/// What people have agreed to already, in a proposal or by an approval that has begun to be carried out.
#[derive(Default)]
pub(super) struct Agreed {
    /// See [`Round::seen_reasons`].
    pub seen_reasons: Option<SeenReasons>,
    /// See [`Round::due`]. Without it, the call's day is checked and used.
    pub due: Option<Option<u32>>,
}

/// A row that is to be paid.
pub(super) struct DueRow {
    pub line: u64,
    pub to: Address,
    pub amount: Amount,
}

/// What paying a file would do, as of the moment when it was checked.
pub(super) struct Plan {
    /// None if no sound row belongs to it.
    pub programme: Option<Name>,
    pub is_new_programme: bool,
    /// By line.
    pub due: Vec<DueRow>,
    /// If those are paid ahead, the minute in which their day begins, and that day.
    pub due_on: Option<(u32, String)>,
    /// By line, the reasons for which those would be held back, had a person not confirmed them.
    pub overridden: BTreeMap<u64, Vec<Fault>>,
    /// The kiosks' sends among those reasons.
    pub decided_kiosk_payments: Vec<BlockId>,
    /// Every row of each account that has one due, with the account at which its money ends.
    pub unsigned: Vec<(Address, Grant)>,
    pub paid: Vec<Amount>,
    /// The days on which those fall due. None stands for any that are due already.
    pub paid_days: BTreeSet<Option<String>>,
    /// By line. A row that is held back may have several.
    pub faults: Vec<(u64, Vec<Fault>)>,
    /// Every row, for the books.
    pub rows: Vec<RoundRow>,
    pub warnings: Warnings,
    pub layout: Option<Layout>,
    /// How many payments earlier versions had made. If a peer brings back more, any of them may be one of these rows.
    pub unnamed_payments: usize,
    /// See [`Books::have_lost_any`].
    pub has_lost_records: bool,
    /// The terms on which its rows were judged.
    pub round: Arc<Round>,
}

impl Plan {
    pub async fn of(console: &Console, terms: &Terms, agreed: Agreed, file: Bytes) -> Result<Self, Problem> {
        console.require_agency()?;
        let programme = parse_name(Kind::Programme, &terms.programme)?;
        console.handle.with(|device| days::sure_minute(device)).await??;
        let unnamed_payments = console.handle.with(|device| record(device).map(|it| it.unnamed_count())).await??;
        let (name, asked) = (programme.clone(), terms.due_on.clone());
        let due_on = console.handle.with(move |device| {
            let date = agreed.due.map_or_else(|| paid_ahead::due_date(device, &name, asked.as_deref()), Ok);
            date.map(|date| date.map(|minute| (minute, day_of(minute, &days::time_zone(device)))))
        });
        let due_on = due_on.await??;

        let (network, name) = (console.office.network.clone(), terms.programme.clone());
        let currency = console.office.books(|books, _| books.currency()).await?;
        let is_from_register = Books::is_grants_file(&file);
        let file = super::aside(move || GrantFile::read(&network, &name, &currency, &file)).await?;
        let GrantFile { grants, faults, warnings, layout } = file.map_err(|why| refuse(&why, why.code()))?;
        let has_rows = !grants.is_empty();
        let mut judge =
            Judge::new(console, programme.clone(), (&terms.confirm, terms.even_if_doubtful), grants).await?;
        let has_lost_records = judge.has_lost_records(console, is_from_register).await?;
        let round = Arc::make_mut(&mut judge.round);
        round.has_lost_records = has_lost_records;
        round.due = due_on.as_ref().map(|(minute, _)| *minute);
        round.seen_reasons = agreed.seen_reasons;
        judge.look_for_mistakes(console, faults.len(), terms.even_if_repeated).await?;
        let mut plan = Self {
            programme: None,
            is_new_programme: false,
            due: Vec::new(),
            due_on,
            overridden: BTreeMap::new(),
            unsigned: Vec::new(),
            decided_kiosk_payments: Vec::new(),
            paid: Vec::new(),
            paid_days: BTreeSet::new(),
            rows: faults.iter().map(|(line, fault)| RoundRow::unread(*line, *fault)).collect(),
            faults: faults.into_iter().map(|(line, fault)| (line, vec![fault])).collect(),
            warnings,
            layout,
            unnamed_payments,
            has_lost_records,
            round: judge.round.clone(),
        };
        if has_rows {
            plan.is_new_programme = is_new(&console.catalogue().await?, &programme, &console.chain_totals().await?)?;
            plan.programme = Some(programme);
        }
        plan.add(console, judge).await?;
        plan.faults.sort_by_key(|(line, _)| *line);
        Ok(plan)
    }

    /// Of the rows that are paid or due, so that it stays the same while an interrupted run is finished, and of what they override.
    pub fn digest(&self) -> String {
        let mut rows = Vec::from_iter(self.rows.iter().filter(|row| row.fault.is_none()).filter_map(|row| row.grant));
        rows.sort_unstable();
        let mut digest = super::shown::digest(rows);
        if !self.overridden.is_empty() {
            digest = super::shown::digest([(digest, SeenReasons::of(&self.overridden))]);
        }
        match &self.due_on {
            Some((_, day)) => super::shown::digest([&digest, day]),
            None => digest,
        }
    }

    /// Refuses a day that would reach no grant, since those that are signed keep theirs.
    pub fn check_day_applies(&self) -> Result<(), Problem> {
        let day = self.due_on.clone().filter(|(date, _)| *date > self.round.minute).map(|(_, day)| day);
        if !self.due.is_empty() || self.paid_days.is_empty() || self.paid_days.contains(&day) {
            return Ok(());
        }
        let days = Vec::from_iter(self.paid_days.iter().map(|day| day.as_deref().unwrap_or("now"))).join(" or ");
        Err(refuse(
            format!("these grants are paid already, and their day cannot change: they are due {days}"),
            "due-day-fixed",
        ))
    }

    /// Leaves out what is due on any other line. Returns how many of these lines are neither paid nor due.
    pub fn keep_to(&mut self, lines: &BTreeSet<u64>) -> usize {
        self.due.retain(|row| lines.contains(&row.line));
        self.faults.iter().filter(|(line, _)| lines.contains(line)).count()
    }

    pub fn due_amounts(&self) -> impl Iterator<Item = Amount> {
        self.due.iter().map(|due| due.amount)
    }

    async fn add(&mut self, console: &Console, mut judge: Judge) -> Result<(), Problem> {
        let mut paid_dates = BTreeSet::new();
        while let Some(slice) = judge.next_slice(console, with_recipient).await? {
            for rows in slice.chunk_by(|(one, _), (other, _)| one.to == other.to) {
                if let Some(recipient) = rows.iter().find_map(|(_, (_, recipient))| *recipient) {
                    self.unsigned.extend(rows.iter().map(|(grant, _)| (recipient, grant.clone())));
                }
            }
            for (grant, (outcome, _)) in slice {
                match &outcome {
                    Outcome::Paid(payment) => {
                        self.paid.push(grant.amount);
                        // A grant for a send is due at once, whatever day is given.
                        if payment.for_send.is_none() {
                            paid_dates.insert(payment.due.filter(|date| *date > judge.round.minute));
                        }
                    }
                    Outcome::Due(_, overridden) => {
                        self.due.push(DueRow { line: grant.line, to: grant.to, amount: grant.amount });
                        if !overridden.is_empty() {
                            self.overridden.insert(grant.line, overridden.clone());
                        }
                    }
                    _ => self.faults.push((grant.line, outcome.faults().to_vec())),
                }
                self.rows.push(RoundRow::judged(grant, &outcome));
            }
        }
        let zone = console.handle.with(|device| days::time_zone(device)).await?;
        self.paid_days = paid_dates.into_iter().map(|date| date.map(|date| day_of(date, &zone))).collect();
        self.due.sort_unstable_by_key(|row| row.line);
        if !self.due.is_empty() {
            let due = self.round.due;
            console.handle.with(move |device| paid_ahead::require_selling(device, due)).await??;
        }
        if !self.overridden.is_empty() {
            let confirmed = self.due.iter().filter(|row| self.overridden.contains_key(&row.line));
            let (round, payees) = (self.round.clone(), Vec::from_iter(confirmed.map(|row| row.to)));
            let sends = console.handle.with(move |device| {
                let by_kiosks = payees.iter().flat_map(|payee| round.paid_by_kiosks(device.lattice(), payee));
                by_kiosks.map(|(send, _)| send).collect()
            });
            self.decided_kiosk_payments = sends.await?;
        }
        if self.faults.iter().any(|(_, reasons)| reasons.contains(&Fault::Repeat)) {
            self.warnings.add(Concern::Repeat, None);
        }
        Ok(())
    }
}

fn with_recipient(record: &NodeRecord, round: &Round, outcome: Outcome) -> (Outcome, Option<Address>) {
    let Outcome::Due(due, _) = &outcome else { return (outcome, None) };
    let recipient = round.recipient(record.lattice, &due.order.to);
    (outcome, Some(recipient))
}

/// Brings all that can change while a round is checked or paid up to date. Call it in the turn that judges.
pub(super) fn refresh(round: &mut Round, device: &mut Device<Folder>, register: Register) -> Result<(), Problem> {
    let returned = returns::heirs(&record(device)?);
    round.closings = device.unconfirmed_closings().chain(returned).collect();
    round.stopped = device.stopped_phones()?;
    round.kiosk_payments.update(device.lattice());
    (round.held_back, round.twins) = (register.held_back, register.twins);
    Ok(())
}

/// Judges a programme's rows, a slice of its accounts in each turn on the device's thread.
pub(super) struct Judge {
    round: Arc<Round>,
    /// Those that are left, by account.
    grants: Vec<Grant>,
}

impl Judge {
    /// For `confirm` and `even_if_doubtful`, see [`Terms`].
    pub async fn new(
        console: &Console,
        programme: Name,
        (confirm, even_if_doubtful): (&str, bool),
        mut grants: Vec<Grant>,
    ) -> Result<Self, Problem> {
        let confirmed = confirm.parse().map_err(|why| refuse(why, "bad-lines"))?;
        console.share_current_register().await?;
        let (catalogue, register) = (console.catalogue().await?, console.register.get());
        let is_all_named = even_if_doubtful || catalogue.began_after_upgrade(&programme);
        let unnamed_from = if is_all_named { None } else { Some(console.forged_blocks) };
        let by_account = super::aside(move || {
            grants.sort_unstable_by_key(|grant| (grant.to, grant.line));
            (grants.iter().map(|grant| (grant.to, grant.line)).collect(), grants)
        });
        let (payees, grants): (BTreeMap<_, _>, _) = by_account.await?;
        let mut round = Round {
            kiosk_payments: kiosk_payments(console, programme.clone()).await?,
            programme,
            confirmed,
            seen_reasons: None,
            is_screened: register.held_back.keys().chain(register.twins.keys()).any(|it| payees.contains_key(it)),
            payees,
            held_back: Arc::default(),
            twins: Arc::default(),
            has_lost_records: false,
            unnamed_from,
            closings: Default::default(),
            stopped: Default::default(),
            median: None,
            repeated: Repeated::default(),
            minute: minute(),
            due: None,
        };
        let round = console.handle.with(move |device| refresh(&mut round, device, register).map(|()| round)).await??;
        Ok(Self { round: Arc::new(round), grants })
    }

    /// Has it hold back unusual amounts too, and the rows that repeat another programme's. It must have the whole file,
    /// apart from so many `unread` rows.
    async fn look_for_mistakes(
        &mut self,
        console: &Console,
        unread: usize,
        even_if_repeated: bool,
    ) -> Result<(), Problem> {
        Arc::make_mut(&mut self.round).median = Median::of(&self.grants);
        if !even_if_repeated {
            let rows = self.grants.len() + unread;
            let cents = self.grants.iter().map(|grant| grant.amount.cents()).fold(0, u64::saturating_add);
            let equal = console.office.books(move |books, _| books.programmes_with_round(rows, cents)).await?;
            let (mut search, mut found) = (RepeatSearch::new(&self.round, &self.grants, equal), None);
            while found.is_none() {
                let round = self.round.clone();
                let turn = console
                    .handle
                    .with(move |device| record(device).map(|it| (search.step(&it, &round, SLICE), search)));
                (found, search) = turn.await??;
            }
            Arc::make_mut(&mut self.round).repeated = found.unwrap_or_default();
        }
        Ok(())
    }

    async fn has_lost_records(&self, console: &Console, is_from_register: bool) -> Result<bool, Problem> {
        let (round, programme) = (self.round.clone(), self.round.programme.clone());
        let on_chain = console.handle.with(move |device| {
            record(device).map(|it| (Vec::from_iter(it.payees(&round.programme.series())), round.was_screened(&it)))
        });
        let (paid, was_screened) = on_chain.await??;
        let needs_register = is_from_register || was_screened;
        let listed = Vec::from_iter(self.grants.iter().map(|grant| grant.to));
        let has_lost = console.office.books(move |books, _| {
            if was_screened && books.may_have_lost_duplicate(&programme, &paid, listed)? {
                return Ok(true);
            }
            books.have_lost_any(&programme, paid, needs_register)
        });
        has_lost.await
    }

    /// The next rows, each with what `read` makes of its outcome.
    pub async fn next_slice<T: Send + 'static>(
        &mut self,
        console: &Console,
        read: fn(&NodeRecord, &Round, Outcome) -> T,
    ) -> Result<Option<Vec<(Grant, T)>>, Problem> {
        let Some(first) = self.grants.get(self.grants.len().saturating_sub(SLICE)).map(|grant| grant.to) else {
            return Ok(None);
        };
        let slice = self.grants.split_off(self.grants.partition_point(|grant| grant.to < first));
        let round = self.round.clone();
        let turn = console.handle.with(move |device| {
            super::has_history(device)?;
            let record = device.agency_record()?;
            let outcomes = slice.chunk_by(|a, b| a.to == b.to).flat_map(|rows| round.judge(&record, rows));
            Ok(Some(outcomes.map(|(row, outcome)| (row.clone(), read(&record, &round, outcome))).collect()))
        });
        turn.await?
    }
}

/// Reads one kiosk's chain in each turn.
async fn kiosk_payments(console: &Console, programme: Name) -> Result<KioskPayments, Problem> {
    let in_books =
        console.office.books(move |books, _| Ok((books.kiosks()?, books.kiosk_payments_decided_before(&programme)?)));
    let (named, decided) = in_books.await?;
    let mut kiosks = console.handle.with(|device| BTreeSet::from_iter(device.lattice().registrars())).await?;
    kiosks.extend(named.iter().filter_map(|kiosk| kiosk.address.parse::<Address>().ok()));
    let mut next = Some(0);
    while let Some(from) = next {
        let turn = console.handle.with(move |device| KioskPayments::find_kiosks(device.lattice(), from, SLICE));
        let (found, rest) = turn.await?;
        kiosks.extend(found);
        next = rest;
    }
    kiosks.remove(&console.agency);
    let (mut payments, decided) = (KioskPayments::default(), Arc::new(decided));
    for kiosk in kiosks {
        let decided = decided.clone();
        let turn = console.handle.with(move |device| {
            payments.read(device.lattice(), &kiosk, &decided);
            payments
        });
        payments = turn.await?;
    }
    Ok(payments)
}
