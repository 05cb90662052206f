//! Which accounts of the register are paid. It is a pure function of their details, the closings and people's decisions.
//!
//! 1. Closings join accounts into *successions*: the phones that one household has had. An account can be closed to a
//!    neighbour's phone too, so only some closings do (see `heirs`). About the others a person is asked.
//! 2. The successions are judged from the most senior on. One that looks like a more senior one is doubtful, until a person
//!    who was shown that twin has decided. So nobody can stop a neighbour's grant by giving her number.
//! 3. A detail that only a later phone has is as senior as that phone. So a replacement cannot stop a neighbour's grant either.

use std::collections::{BTreeMap, BTreeSet};

use kestrel_lattice::debts::MOST_HEIRS;

use super::index::{Entry, Seniority};
use super::likeness::{Key, Likeness};
use super::{Household, Status};

/// A record is compared with so many of the paid ones that share a key, with as many that are excluded or closed, and with any that
/// shares its name too. A whole village may give one phone number, and each comparison takes a decision.
const MOST_COMPARED: usize = 4;

/// All that the statuses depend on.
pub(super) struct Facts {
    /// By address. An account that is like no other, and is in no closing or decision, may be left out.
    pub entries: BTreeMap<String, Entry>,
    /// Each closed account, with its heir unless that is the agency.
    pub closings: BTreeMap<String, Option<String>>,
    /// The closed accounts that are one household with their heirs.
    pub merged: BTreeSet<String>,
    /// By address, the earliest first.
    pub decisions: BTreeMap<String, Vec<Decision>>,
    /// By address, the erased accounts whose hashes it matches.
    pub erased_twins: BTreeMap<String, Vec<String>>,
}

#[derive(Clone, PartialEq)]
pub(super) struct Decision {
    pub is_paid: bool,
    /// The accounts that its account was known to look like. One that reverses an exclusion names its own account too.
    pub twins: Vec<String>,
    /// It is the status that version 4 had stored, in view of all the closings until then.
    pub is_migrated: bool,
}

/// The outcome for each account in [`Facts::entries`]. All others are in order.
#[derive(Clone, Default)]
pub(super) struct Statuses {
    accounts: BTreeMap<String, (Entry, Verdict)>,
    /// By paid account, the unpaid ones that may be the same household.
    pub duplicates: BTreeMap<String, BTreeSet<String>>,
    /// Every account of each household that is doubtful or excluded. A grant to a closed one would reach the latest.
    pub held_back: BTreeMap<String, Status>,
}

#[derive(Clone)]
struct Verdict {
    status: Status,
    doubt: Option<&'static str>,
    /// The one to show a person comes first.
    twins: Vec<String>,
}

/// The accounts of one household: its latest, and then those that were closed to it, the nearest first.
struct Succession<'a> {
    accounts: Vec<&'a Entry>,
    /// If the latest is closed too, to another household's phone: that phone.
    host: Option<&'a Entry>,
}

/// The successions, by seniority, as they are judged one after another. Each is known by its position.
struct Judging<'a> {
    facts: &'a Facts,
    successions: &'a [Succession<'a>],
    /// By the phone that they are closed to, the accounts of other successions that may yet be its household's.
    guests: BTreeMap<&'a str, Vec<&'a Entry>>,
    statuses: Vec<Status>,
    /// For each, the successions that had one of its details first.
    twins: Vec<Vec<usize>>,
    /// The later phones of those that have been judged, until it is their turn.
    later_phones: BTreeMap<Seniority<'a>, (usize, &'a Entry)>,
    /// For each, the paid successions that it is, or may be a duplicate of.
    originals: Vec<BTreeSet<usize>>,
    /// For each, the most senior of its unpaid twins, of theirs, and so on.
    unpaid_lines: Vec<Vec<usize>>,
    /// A stall's owner may have a household too, so the keys of stalls are kept apart.
    first_with: BTreeMap<(Kind, Key), Vec<usize>>,
    first_paid_with: BTreeMap<(Kind, Key), Vec<usize>>,
    first_barred_with: BTreeMap<(Kind, Key), Vec<usize>>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Kind {
    Household,
    Stall,
}

impl Statuses {
    pub fn derive(facts: &Facts) -> Self {
        let mut successions = facts.successions();
        successions.sort_by_key(Succession::seniority);
        let mut judging = Judging {
            facts,
            successions: &successions,
            guests: facts.guests(&successions),
            statuses: vec![Status::Ok; successions.len()],
            twins: vec![Vec::new(); successions.len()],
            later_phones: BTreeMap::new(),
            originals: vec![BTreeSet::new(); successions.len()],
            unpaid_lines: vec![Vec::new(); successions.len()],
            first_with: BTreeMap::new(),
            first_paid_with: BTreeMap::new(),
            first_barred_with: BTreeMap::new(),
        };
        let mut outcome = Self::default();
        for (at, succession) in successions.iter().enumerate() {
            judging.judge_later_phones(succession.seniority(), &mut outcome);
            judging.judge(at, &mut outcome);
        }
        judging.judge_later_phones(None, &mut outcome);
        for account in facts.closings.keys().filter(|account| !facts.entries.contains_key(*account)) {
            if let Some(&status) = facts.recorded_heir(account).and_then(|heir| outcome.held_back.get(heir)) {
                outcome.held_back.insert(account.clone(), status);
            }
        }
        outcome
    }

    /// These, with all that concerns some accounts taken from `part`.
    pub fn with_replaced(&self, accounts: &BTreeSet<&str>, part: Self) -> Self {
        let mut whole = self.clone();
        for &account in accounts {
            whole.accounts.remove(account);
            whole.duplicates.remove(account);
            whole.held_back.remove(account);
        }
        whole.accounts.extend(part.accounts);
        whole.duplicates.extend(part.duplicates);
        whole.held_back.extend(part.held_back);
        whole
    }

    pub fn of(&self, address: &str) -> Status {
        self.accounts.get(address).map_or(Status::Ok, |(_, verdict)| verdict.status)
    }

    /// The accounts with a status other than [`Status::Ok`].
    pub fn with(&self, status: Status) -> impl Iterator<Item = &Entry> {
        self.accounts.values().filter(move |(_, verdict)| verdict.status == status).map(|(entry, _)| entry)
    }

    pub fn twins_of(&self, address: &str) -> &[String] {
        self.accounts.get(address).map_or(&[], |(_, verdict)| &verdict.twins)
    }

    pub fn household(&self, Entry { address, shared_account, kiosk, time, details, .. }: Entry) -> Household {
        let doubt = self.accounts.get(&address).and_then(|(_, verdict)| verdict.doubt).map(str::to_owned);
        let (status, twin) = (self.of(&address), self.twins_of(&address).first().cloned());
        Household { address, shared_account, kiosk, time, status, doubt, twin, erased: details.are_erased(), details }
    }
}

impl Facts {
    fn likeness(&self, entry: &Entry) -> Likeness {
        let mut likeness = Likeness::of(&entry.details);
        likeness.erased_twins = self.erased_twins.get(&entry.address).cloned().unwrap_or_default();
        if entry.details.are_erased() {
            likeness.erased_as = Some(entry.address.clone());
        }
        likeness
    }

    fn successions(&self) -> Vec<Succession<'_>> {
        let (mut closed_to, mut unread) = (BTreeMap::<&str, Vec<_>>::new(), Vec::new());
        for entry in self.entries.values() {
            match self.closings.get(&entry.address) {
                Some(Some(heir)) if self.entries.contains_key(heir) => closed_to.entry(heir).or_default().push(entry),
                _ => unread.push(Succession { accounts: vec![entry], host: None }),
            }
        }
        let mut successions = Vec::new();
        while let Some(mut succession) = unread.pop() {
            let host = succession.host.unwrap_or(succession.latest());
            let mut next = 0;
            while let Some(&heir) = succession.accounts.get(next) {
                for old in closed_to.remove(heir.address.as_str()).unwrap_or_default() {
                    if self.merged.contains(&old.address) {
                        succession.accounts.push(old);
                    } else {
                        unread.push(Succession { accounts: vec![old], host: Some(host) });
                    }
                }
                next += 1;
            }
            successions.push(succession);
        }
        successions
    }

    /// A host answers for an excluded guest's details. If it has reported a lost phone, it does so until the guest is set apart.
    fn guests<'a>(&self, successions: &[Succession<'a>]) -> BTreeMap<&'a str, Vec<&'a Entry>> {
        let mut guests = BTreeMap::<_, Vec<_>>::new();
        for guest in successions.iter().filter(|it| Kind::of(it.latest()) == Kind::Household) {
            let Some(host) = guest.host else { continue };
            let may_be_lost_phone = host.details.lost_phone && !self.are_distinct(&guest.accounts, &[host]);
            if may_be_lost_phone || self.decision(guest) == Some(false) {
                guests.entry(host.address.as_str()).or_default().extend(&guest.accounts);
            }
        }
        guests
    }

    /// An account with no record belongs to its first heir that has one.
    fn recorded_heir<'a>(&'a self, account: &'a String) -> Option<&'a String> {
        let line = std::iter::successors(Some(account), |account| self.closings.get(*account)?.as_ref());
        line.take(MOST_HEIRS + 1).find(|heir| self.entries.contains_key(*heir))
    }

    /// The account at which a programme may have paid a household.
    fn paid_at<'a>(&self, entry: &'a Entry) -> Option<&'a String> {
        let Some(account) = &entry.shared_account else { return Some(&entry.address) };
        let was_let_in = self.decisions.get(&entry.address)?.iter().any(|decision| decision.is_paid);
        if was_let_in { Some(account) } else { None }
    }

    fn decisions_about(&self, succession: &Succession) -> impl Iterator<Item = &Decision> {
        succession.accounts.iter().filter_map(|entry| self.decisions.get(&entry.address)).flatten()
    }

    /// Whether a person has decided that it is paid, or that it is not. Telling a later account from another household
    /// ends no exclusion of an earlier one.
    fn decision(&self, succession: &Succession) -> Option<bool> {
        let mut outcome = None;
        for entry in &succession.accounts {
            let Some(decision) = self.decision_for_successor(entry, succession) else { continue };
            if decision.is_paid {
                outcome = Some(true);
                if decision.is_migrated || decision.twins.is_empty() || self.is_let_in(entry, succession) {
                    break;
                }
            } else if !self.is_joined_duplicate(entry, succession) {
                return Some(false);
            }
        }
        outcome
    }

    /// An erasure excludes its account, as its last decision. That does not bar a household which has come back with a new
    /// phone, though an earlier exclusion does.
    fn decision_for_successor(&self, entry: &Entry, succession: &Succession) -> Option<&Decision> {
        if entry.details.are_erased() && !succession.latest().details.are_erased() {
            return self.decisions.get(&entry.address)?.iter().rev().nth(1);
        }
        self.latest_decision(entry)
    }

    /// Whether a person has decided to pay an account in view of one of its own household's.
    fn is_let_in(&self, entry: &Entry, succession: &Succession) -> bool {
        self.decisions.get(&entry.address).into_iter().flatten().any(|it| it.is_paid && succession.has_any(&it.twins))
    }

    /// Whether an account was excluded as a duplicate, and then joined to its original, whose status it has.
    /// It may name that only by way of other excluded accounts, but two exclusions that only name each other both stand.
    fn is_joined_duplicate(&self, excluded: &Entry, succession: &Succession) -> bool {
        let (mut unread, mut seen) = (vec![excluded], BTreeSet::from([&excluded.address]));
        while let Some(entry) = unread.pop() {
            let position = succession.accounts.iter().position(|it| it.address == entry.address);
            let exclusion = match self.latest_decision(entry) {
                Some(decision) if !decision.is_paid => decision,
                _ if position.is_some() => return true,
                _ => continue,
            };
            for twin in exclusion.twins.iter().filter_map(|twin| self.entries.get(twin)) {
                let may_have_joined_since = match position {
                    Some(at) if exclusion.is_migrated => has(&succession.accounts[..at], &twin.address),
                    _ => succession.accounts.len() > 1,
                };
                if may_have_joined_since && seen.insert(&twin.address) {
                    unread.push(twin);
                }
            }
        }
        false
    }

    /// Whether a person has said that any two of their accounts are two households. A later exclusion may have other reasons,
    /// so it takes that back only if they have one name or one ID number.
    pub fn are_distinct(&self, one: &[&Entry], other: &[&Entry]) -> bool {
        let is_cleared = |decided: &Entry, twin: &Entry| {
            let decisions = self.decisions.get(&decided.address).into_iter().flatten();
            let answers = Vec::from_iter(decisions.filter(|it| it.twins.contains(&twin.address)).map(|it| it.is_paid));
            if !answers.contains(&true) {
                return false;
            }
            let [has_name, has_id_number, _] = Likeness::of(&decided.details).closeness(&Likeness::of(&twin.details));
            answers.last() == Some(&true) || !(has_name || has_id_number)
        };
        one.iter().any(|one| other.iter().any(|other| is_cleared(one, other) || is_cleared(other, one)))
    }

    pub fn latest_decision(&self, entry: &Entry) -> Option<&Decision> {
        self.decisions.get(&entry.address)?.last()
    }

    /// Whether a person has decided about either, in view of the other. An exclusion names twins that nobody was shown, so it
    /// counts only while it is in force.
    fn were_compared(&self, one: &Succession, other: &Succession) -> bool {
        [(one, other), (other, one)].into_iter().any(|(decided, twin)| {
            let is_excluded = self.decision(decided) == Some(false);
            self.decisions_about(decided).any(|it| (it.is_paid || is_excluded) && twin.has_any(&it.twins))
        })
    }
}

pub(super) fn has(accounts: &[&Entry], address: &str) -> bool {
    accounts.iter().any(|entry| entry.address == address)
}

/// What two records have in common, as a person who is shown them can see.
pub(super) fn shared_detail(one: &Entry, twin: &Entry) -> Option<&'static str> {
    let filed_under = Likeness::of(&twin.details).filed_under();
    Likeness::of(&one.details).looks_for().iter().find(|key| filed_under.contains(key)).map(Key::doubt)
}

impl<'a> Succession<'a> {
    fn latest(&self) -> &'a Entry {
        self.accounts[0]
    }

    fn seniority(&self) -> Option<Seniority<'a>> {
        self.accounts.iter().map(|entry| entry.seniority()).min()
    }

    /// Its first phone, and any other that is as senior once it no longer counts as a replacement.
    fn is_early(&self, entry: &Entry) -> bool {
        Some(entry.seniority_once_joined()) <= self.seniority()
    }

    fn has_any(&self, addresses: &[String]) -> bool {
        self.accounts.iter().any(|entry| addresses.contains(&entry.address))
    }

    /// Why it is shown beside a twin. They may be alike only by way of accounts that are closed to them.
    fn doubt_beside(&self, twin: &Self) -> &'static str {
        match shared_detail(self.latest(), twin.latest()) {
            Some(detail) => detail,
            None if twin.latest().details.are_erased() => "erased",
            None if twin.host.is_some_and(|host| has(&self.accounts, &host.address)) => "heir",
            None => "closed-account",
        }
    }

    /// Why it needs a decision even if it is like no other.
    fn own_doubt(&self) -> Option<&'static str> {
        if self.accounts.iter().all(|entry| entry.is_doubted) {
            return Some("closed-kiosk");
        }
        if self.accounts.iter().all(|entry| entry.details.lost_phone) { Some("lost-phone") } else { None }
    }
}

impl Judging<'_> {
    fn judge(&mut self, at: usize, outcome: &mut Statuses) {
        let succession = &self.successions[at];
        let guests = self.guests.get(succession.latest().address.as_str()).into_iter().flatten();
        let likenesses =
            Vec::from_iter(succession.accounts.iter().chain(guests).map(|entry| self.facts.likeness(entry)));
        self.twins[at] = self.holders(at, likenesses.iter().flat_map(Likeness::looks_for));
        self.conclude(at, outcome);
        // Its seniority is not its guests', who are filed by themselves.
        for (&entry, likeness) in succession.accounts.iter().zip(&likenesses) {
            if succession.is_early(entry) {
                self.file(at, likeness);
            } else {
                self.later_phones.insert(entry.seniority_once_joined(), (at, entry));
            }
        }
    }

    /// Compares the new details of later phones with all who have enrolled meanwhile. With no `next` succession, it does so for all.
    fn judge_later_phones(&mut self, next: Option<Seniority>, outcome: &mut Statuses) {
        while let Some(first) = self.later_phones.first_entry()
            && next.is_none_or(|next| *first.key() < next)
        {
            let (at, entry) = first.remove();
            let (succession, likeness) = (&self.successions[at], self.facts.likeness(entry));
            let early = succession.accounts.iter().filter(|entry| succession.is_early(entry));
            let known = BTreeSet::from_iter(early.flat_map(|entry| self.facts.likeness(entry).looks_for()));
            let mut twins = self.holders(at, likeness.looks_for().into_iter().filter(|key| !known.contains(key)));
            twins.retain(|twin| *twin != at && !self.twins[at].contains(twin) && !self.twins[*twin].contains(&at));
            if !twins.is_empty() {
                self.twins[at].extend(twins);
                self.conclude(at, outcome);
            }
            self.file(at, &likeness);
        }
    }

    /// Gives a succession the status that follows from its twins.
    fn conclude(&mut self, at: usize, outcome: &mut Statuses) {
        let succession = &self.successions[at];
        let verdict = self.verdict(succession, &self.twins[at]);
        let status = if self.facts.decision(succession) == Some(false) { Status::Excluded } else { verdict.status };
        self.statuses[at] = status;
        self.note_duplicates(at, outcome);
        if matches!(status, Status::Doubtful | Status::Excluded) {
            outcome.held_back.extend(succession.accounts.iter().map(|entry| (entry.address.clone(), status)));
        }
        let verdicts = std::iter::once(verdict).chain(std::iter::repeat(Verdict::REPLACED));
        for (&entry, verdict) in succession.accounts.iter().zip(verdicts) {
            outcome.accounts.insert(entry.address.clone(), (entry.clone(), verdict));
        }
    }

    /// Lets those that follow find a succession by the details of one of its phones.
    fn file(&mut self, at: usize, likeness: &Likeness) {
        let (kind, status) = (Kind::of(self.successions[at].latest()), self.statuses[at]);
        for key in likeness.filed_under() {
            if status != Status::Doubtful {
                let holders =
                    if status == Status::Ok { &mut self.first_paid_with } else { &mut self.first_barred_with };
                let holders = holders.entry((kind, key.clone())).or_default();
                if holders.len() < MOST_COMPARED && !holders.contains(&at) {
                    holders.push(at);
                }
            }
            self.first_with.entry((kind, key)).or_insert_with(|| vec![at]);
        }
    }

    /// The successions of one's own kind that have been filed under these keys. Those that are paid come first.
    fn holders(&self, at: usize, keys: impl Iterator<Item = Key>) -> Vec<usize> {
        let kind = Kind::of(self.successions[at].latest());
        let keys = Vec::from_iter(keys.map(|key| (kind, key)));
        let mut twins = Vec::new();
        for holders in [&self.first_paid_with, &self.first_with, &self.first_barred_with] {
            for key in &keys {
                for &twin in holders.get(key).into_iter().flatten() {
                    if !twins.contains(&twin) {
                        twins.push(twin);
                    }
                }
            }
        }
        twins
    }

    fn verdict(&self, succession: &Succession, twins: &[usize]) -> Verdict {
        if self.facts.closings.contains_key(&succession.latest().address) {
            return self.verdict_of_closed(succession);
        }
        let twins = twins.iter().map(|twin| &self.successions[*twin]);
        let (compared, mut twins): (Vec<_>, Vec<_>) =
            twins.partition(|twin| self.facts.were_compared(succession, twin));
        let own_doubt = succession.own_doubt();
        let shared_account = self.undecided_shared_account(succession);
        let status = match self.facts.decision(succession) {
            Some(false) => Status::Excluded,
            _ if !twins.is_empty() || shared_account.is_some() => Status::Doubtful,
            None if own_doubt.is_some() => Status::Doubtful,
            _ => Status::Ok,
        };
        twins.extend(compared);
        let doubt = match twins.first() {
            _ if own_doubt == Some("closed-kiosk") => own_doubt,
            _ if shared_account.is_some() => Some("same-key"),
            Some(twin) => Some(succession.doubt_beside(twin)),
            None => own_doubt,
        };
        let twins = shared_account.into_iter().chain(twins.iter().map(|twin| &twin.latest().address));
        Verdict { status, doubt, twins: twins.cloned().collect() }
    }

    /// The account whose key a second household has shown, until a person has decided to pay both households there.
    fn undecided_shared_account<'a>(&self, succession: &Succession<'a>) -> Option<&'a String> {
        let account = succession.latest().shared_account.as_ref()?;
        let is_decided = self.facts.decisions_about(succession).any(|it| it.is_paid && it.twins.contains(account));
        if is_decided { None } else { Some(account) }
    }

    /// A household whose money goes to another household's phone stays in the register, and a person says whether it is paid.
    fn verdict_of_closed(&self, succession: &Succession) -> Verdict {
        let (Some(host), Kind::Household) = (succession.host, Kind::of(succession.latest())) else {
            return Verdict::REPLACED;
        };
        let is_decided = self.facts.decisions_about(succession).any(|decision| decision.twins.contains(&host.address));
        let status = match self.facts.decision(succession) {
            Some(false) => Status::Excluded,
            _ if is_decided => Status::Ok,
            _ => Status::Doubtful,
        };
        Verdict { status, doubt: Some("shared-phone"), twins: vec![host.address.clone()] }
    }

    /// A programme may have paid a duplicate before the original's list came, or before a person decided.
    fn note_duplicates(&mut self, at: usize, outcome: &mut Statuses) {
        let twins = &self.twins[at];
        let mut note = |original: usize, duplicate: usize| {
            for account in &self.successions[original].accounts {
                let known = outcome.duplicates.entry(account.address.clone()).or_default();
                let paid_at = self.successions[duplicate].accounts.iter().filter_map(|it| self.facts.paid_at(it));
                known.extend(paid_at.filter(|address| **address != account.address).cloned());
            }
        };
        let mut line = BTreeSet::new();
        for &twin in twins.iter().filter(|twin| self.statuses[**twin] != Status::Ok) {
            line.insert(twin);
            line.extend(&self.unpaid_lines[twin]);
        }
        let mut originals = BTreeSet::new();
        if self.statuses[at] == Status::Ok {
            originals.insert(at);
            // A person has let it be paid beside its twins, but may have meant in their place. Another name and ID number
            // do not rule that out, since a spouse has those too.
            for &twin in line.iter().filter(|twin| matches!(self.statuses[**twin], Status::Excluded | Status::Doubtful))
            {
                note(at, twin);
            }
        } else {
            // One original of each twin will do, and keeps a long chain of duplicates from taking quadratic time.
            originals.extend(twins.iter().filter_map(|&twin| self.originals[twin].first()));
            originals.iter().for_each(|original| note(*original, at));
        }
        self.originals[at] = originals;
        self.unpaid_lines[at] = line.into_iter().take(MOST_COMPARED).collect();
    }
}

impl Verdict {
    const REPLACED: Self = Self { status: Status::Replaced, doubt: None, twins: Vec::new() };
}

impl Kind {
    pub fn of(entry: &Entry) -> Self {
        if entry.details.members > 0 { Self::Household } else { Self::Stall }
    }
}
