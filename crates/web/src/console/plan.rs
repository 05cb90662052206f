//! Works out what paying a file would do, and signs nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use axum::body::Bytes;
use kestrel_agency::books::{Books, RoundRow};
use kestrel_agency::grants::{
    Concern, Fault, Grant, GrantFile, Kind, KioskPayments, Layout, Median, Name, Outcome, Repeated, Round, Warnings,
};
use kestrel_agency::paid_ahead::day_of;
use kestrel_agency::returns;
use kestrel_lattice::{Address, Amount, BlockId};
use kestrel_node::api::{Problem, minute};
use kestrel_store::{Disk, Folder, Log};
use kestrel_wallet::names::{AgencyRecord, NamedOrder};

use super::grants::Terms;
use super::programmes::{is_new, parse_name, record};
use super::{Console, SLICE, days, paid_ahead, refuse};

type NodeRecord<'a> = AgencyRecord<'a, Log<<Folder as Disk>::File>>;

/// What paying a file would do, as of the moment when it was checked.
pub(super) struct Plan {
    /// None if no sound row belongs to it.
    pub programme: Option<Name>,
    pub is_new_programme: bool,
    pub due: Vec<NamedOrder>,
    /// If those are paid ahead, the minute in which their day begins, and that day.
    pub due_on: Option<(u32, String)>,
    /// The line of each of those.
    pub due_lines: Vec<u64>,
    /// The payees of those whose phones a thief may have. A person has confirmed their rows.
    pub despite_stop: BTreeSet<Address>,
    /// The kiosks' sends for which those rows would be held back, had a person not confirmed them.
    pub decided_kiosk_payments: Vec<BlockId>,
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
    pub round: Option<Arc<Round>>,
}

impl Plan {
    pub async fn of(console: &Console, terms: &Terms, file: Bytes) -> Result<Self, Problem> {
        console.require_agency()?;
        let programme = parse_name(Kind::Programme, &terms.programme)?;
        let unnamed_payments = console.handle.with(|device| record(device).map(|it| it.unnamed_count())).await??;
        let (name, asked) = (programme.clone(), terms.due_on.clone());
        let due_on = console.handle.with(move |device| {
            let date = paid_ahead::due_date(device, &name, asked.as_deref());
            date.map(|date| date.map(|minute| (minute, day_of(minute, &days::time_zone(device)))))
        });
        let due_on = due_on.await??;

        let (network, name) = (console.office.network.clone(), terms.programme.clone());
        let currency = console.office.books(|books, _| books.currency()).await?;
        let is_from_register = Books::is_grants_file(&file);
        let file = super::aside(move || GrantFile::read(&network, &name, &currency, &file)).await?;
        let GrantFile { grants, faults, warnings, layout } = file.map_err(|why| refuse(&why, why.code()))?;
        let mut plan = Self {
            programme: None,
            is_new_programme: false,
            due: Vec::new(),
            due_on,
            due_lines: Vec::new(),
            despite_stop: BTreeSet::new(),
            decided_kiosk_payments: Vec::new(),
            paid: Vec::new(),
            paid_days: BTreeSet::new(),
            rows: faults.iter().map(|(line, fault)| RoundRow::unread(*line, *fault)).collect(),
            faults: faults.into_iter().map(|(line, fault)| (line, vec![fault])).collect(),
            warnings,
            layout,
            unnamed_payments,
            has_lost_records: false,
            round: None,
        };
        if !grants.is_empty() {
            plan.is_new_programme = is_new(&console.catalogue().await?, &programme, &console.chain_totals().await?)?;
            plan.programme = Some(programme.clone());
        }
        let mut judge = Judge::new(console, programme, (&terms.confirm, terms.even_if_doubtful), grants).await?;
        plan.has_lost_records = judge.has_lost_records(console, is_from_register).await?;
        Arc::make_mut(&mut judge.round).has_lost_records = plan.has_lost_records;
        Arc::make_mut(&mut judge.round).due = plan.due_on.as_ref().map(|(minute, _)| *minute);
        judge.look_for_mistakes(console, terms.even_if_repeated).await?;
        plan.round = Some(judge.round.clone());
        plan.add(console, judge).await?;
        plan.faults.sort_by_key(|(line, _)| *line);
        Ok(plan)
    }

    /// Of the rows that are paid or due. So it stays the same while an interrupted run is finished.
    pub fn digest(&self) -> String {
        let mut rows = Vec::from_iter(self.rows.iter().filter(|row| row.fault.is_none()).filter_map(|row| row.grant));
        rows.sort_unstable();
        let digest = super::shown::digest(rows);
        match &self.due_on {
            Some((_, day)) => super::shown::digest([&digest, day]),
            None => digest,
        }
    }

    /// Refuses a day that would reach no grant, since those that are signed keep theirs.
    pub fn check_day_applies(&self) -> Result<(), Problem> {
        let day = self.due_on.clone().filter(|(date, _)| *date > minute()).map(|(_, day)| day);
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
        let due = self.due_lines.iter().copied().zip(self.due.iter().copied());
        (self.due_lines, self.due) = due.filter(|(line, _)| lines.contains(line)).unzip();
        self.faults.iter().filter(|(line, _)| lines.contains(line)).count()
    }

    pub fn due_amounts(&self) -> impl Iterator<Item = Amount> {
        self.due.iter().map(|due| due.order.amount)
    }

    async fn add(&mut self, console: &Console, mut judge: Judge) -> Result<(), Problem> {
        let (mut due, mut paid_dates) = (Vec::new(), BTreeSet::new());
        while let Some(slice) = judge.next_slice(console, |_, outcome| outcome).await? {
            for (grant, outcome) in slice {
                match outcome {
                    Outcome::Paid(payment) => {
                        self.paid.push(grant.amount);
                        // A grant for a send is due at once, whatever day is given.
                        if payment.for_send.is_none() {
                            paid_dates.insert(payment.due.filter(|date| *date > judge.round.minute));
                        }
                    }
                    Outcome::Due(order) => due.push((grant.line, order)),
                    _ => self.faults.push((grant.line, outcome.faults().to_vec())),
                }
                self.rows.push(RoundRow::judged(grant, &outcome));
            }
        }
        let zone = console.handle.with(|device| days::time_zone(device)).await?;
        self.paid_days = paid_dates.into_iter().map(|date| date.map(|date| day_of(date, &zone))).collect();
        // Grants with the same name go together, since a bundle then codes that name once.
        due.sort_unstable_by_key(|(line, due)| (due.name.ordinal, due.name.approved, *line));
        (self.due_lines, self.due) = due.into_iter().unzip();

        if !judge.round.confirmed.is_empty() {
            let (round, payees) = (judge.round.clone(), Vec::from_iter(self.due.iter().map(|due| due.order.to)));
            let overridden = console.handle.with(move |device| {
                let lattice = device.lattice();
                let by_kiosks = payees.iter().flat_map(|payee| round.paid_by_kiosks(lattice, payee));
                let sends = by_kiosks.map(|(send, _)| send).collect();
                (payees.into_iter().filter(|payee| round.stopped.of(lattice, payee).is_some()).collect(), sends)
            });
            (self.despite_stop, self.decided_kiosk_payments) = overridden.await?;
        }
        if self.faults.iter().any(|(_, reasons)| reasons.contains(&Fault::Repeat)) {
            self.warnings.add(Concern::Repeat, None);
        }
        Ok(())
    }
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
        let in_books = console.office.books(|books, _| Ok((books.catalogue()?, books.held_back()?, books.twins()?)));
        let (catalogue, held_back, twins) = in_books.await?;
        let is_all_named = even_if_doubtful || catalogue.began_after_upgrade(&programme);
        let unnamed_from = if is_all_named { None } else { Some(console.forged_blocks) };
        let by_account = super::aside(move || {
            grants.sort_unstable_by_key(|grant| (grant.to, grant.line));
            (grants.iter().map(|grant| (grant.to, grant.line)).collect(), grants)
        });
        let (payees, grants): (BTreeMap<_, _>, _) = by_account.await?;
        let on_device = console.handle.with(|device| {
            device.stopped_phones().map(|stopped| (Vec::from_iter(device.unconfirmed_closings()), stopped))
        });
        let (mut closings, stopped) = on_device.await??;
        let returned = console.handle.with(|device| record(device).map(|it| returns::heirs(&it)));
        closings.extend(returned.await??);
        let round = Round {
            kiosk_payments: kiosk_payments(console, programme.clone()).await?,
            programme,
            confirmed,
            is_screened: held_back.keys().chain(twins.keys()).any(|account| payees.contains_key(account)),
            payees,
            held_back,
            twins,
            has_lost_records: false,
            unnamed_from,
            closings: closings.into_iter().collect(),
            stopped,
            median: None,
            repeated: Repeated::default(),
            minute: minute(),
            due: None,
        };
        Ok(Self { round: Arc::new(round), grants })
    }

    /// Has it hold back unusual amounts too, and the rows that repeat another programme's. It must have the whole file.
    async fn look_for_mistakes(&mut self, console: &Console, even_if_repeated: bool) -> Result<(), Problem> {
        Arc::make_mut(&mut self.round).median = Median::of(&self.grants);
        if !even_if_repeated {
            let (round, sample) = (self.round.clone(), Repeated::sample(&self.grants, &self.round.held_back));
            let find = move |device: &mut _| record(device).map(|it| Repeated::find(&it, &round, &sample));
            let repeated = console.handle.with(find).await??;
            Arc::make_mut(&mut self.round).repeated = repeated;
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
        read: fn(&NodeRecord, Outcome) -> T,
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
            Ok(Some(outcomes.map(|(row, outcome)| (row.clone(), read(&record, outcome))).collect()))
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
