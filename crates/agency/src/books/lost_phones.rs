//! The phones that are reported lost. Nothing is ordered closed until two people agree, but a thief must not be paid meanwhile.
//!
//! The agency's chain keeps each report too: see [`kestrel_wallet::lost_phones`].
//!
//! Invariant: a report ends only by a person's act that came after it, and that the books recorded as ending it when it was made.
//! Books that are old, or were filled again from the kiosks' lists, can lack the reason for a report. Neither that nor a later
//! change for another purpose may pass for its end.

use std::collections::{BTreeMap, BTreeSet};

use kestrel_lattice::Address;
use kestrel_wallet::lost_phones::{LostPhones, Report};
use rusqlite::params;

use super::households::parse;
use super::index::{self, Entry};
use super::likeness::Likeness;
use super::statuses::Statuses;
use super::{Books, Result, Status};

const IS_CLOSING: &str =
    "(target = '/v1/closings' OR target GLOB '/v1/closings[?]*') AND json_type(summary, '$.account') = 'text'";

impl Books {
    /// The accounts whose closing waits for approval, and those that have a replacement. `recorded` are the chain's reports.
    pub fn lost_phones(&self, recorded: &[Report]) -> Result<LostPhones> {
        let _reading = self.one_moment()?;
        let (mut open, mut ended) = (BTreeSet::new(), BTreeSet::new());
        for (old, new) in self.replaced_phones()? {
            open.insert(self.report(&old, &new)?);
        }
        for (report, is_waiting) in self.proposed_closings()? {
            if is_waiting {
                open.insert(report);
            } else if recorded.contains(&report) {
                ended.insert(report);
            }
        }
        let still_open = BTreeSet::from_iter(open.iter().map(|report| (report.account, report.source)));
        let lapsed = Vec::from_iter(recorded.iter().filter(|it| !still_open.contains(&(it.account, it.source))));
        ended.extend(self.ended_by_a_person(&lapsed)?);
        for report in lapsed {
            if self.is_ended(&report.account.to_string(), &source_text(report), report)? {
                ended.insert(*report);
            }
        }
        Ok(LostPhones { open, ended })
    }

    /// A person has declined this proposal. If it was to close an account, that also ends those of the chain's reports of that
    /// phone which the books have no reason for, such as one from an earlier proposal that they have lost.
    pub fn end_lost_reports(&self, proposal: u32, recorded: &[Report]) -> Result<()> {
        let query = format!("SELECT summary ->> 'account' FROM proposals WHERE id = ? AND {IS_CLOSING}");
        let open = self.lost_phones(recorded)?.open;
        for account in self.list(&query, [proposal], |row| row.get::<_, String>(0))? {
            for report in recorded.iter().filter(|report| account.trim().parse().ok() == Some(report.account)) {
                if !open.iter().any(|it| (it.account, it.source) == (report.account, report.source)) {
                    self.end_report(&report.account.to_string(), &source_text(report), u64::from(report.revision) + 1)?;
                }
            }
        }
        Ok(())
    }

    fn is_ended(&self, old: &str, source: &str, report: &Report) -> Result<bool> {
        let query = "SELECT 1 FROM ended_reports WHERE replacement = ? AND account IN (?, '') AND revision > ?";
        Ok(self.db.prepare_cached(query)?.exists(params![source, old, report.revision])?)
    }

    /// Whether a household has enrolled a replacement for this account's phone.
    pub fn has_replacement(&self, account: &Address) -> Result<bool> {
        let (_reading, account) = (self.one_moment()?, account.to_string());
        Ok(self.replaced_phones()?.iter().any(|(old, _)| *old == account))
    }

    /// Each with whether it still waits.
    fn proposed_closings(&self) -> Result<Vec<(Report, bool)>> {
        let query = format!(
            "SELECT summary ->> 'account', id || ' ' || time,
                 state = 'waiting' OR id IN (SELECT proposal FROM jobs WHERE state = 'running')
             FROM proposals WHERE {IS_CLOSING}"
        );
        let mut reports = Vec::new();
        for (account, source, is_waiting) in self.list(&query, [], |row| <(String, String, _)>::try_from(row))? {
            // A proposal is not checked until it is approved, so its address may be mistyped.
            if let Ok(account) = account.trim().parse() {
                reports.push((Report::new(account, &source), is_waiting));
            }
        }
        Ok(reports)
    }

    /// Of reports that the register no longer gives, those that a person has ended since, or whose household has had
    /// another phone closed to the replacement. The two records may come in different kiosks' lists.
    fn ended_by_a_person(&self, lapsed: &[&Report]) -> Result<Vec<Report>> {
        if lapsed.is_empty() {
            return Ok(Vec::new());
        }
        let query =
            "SELECT address FROM records WHERE lost_phone UNION SELECT address FROM corrections WHERE lost_phone
                     UNION SELECT address FROM households WHERE lost_phone";
        let replacements = self.list(query, [], |row| row.get::<_, String>(0))?;
        let replacements = BTreeMap::from_iter(replacements.iter().map(|it| (Report::source_of(it), it)));
        let mut ended = Vec::new();
        for report in lapsed {
            let old = index::entry(&self.db, &report.account.to_string())?;
            let (Some(old), Some(new)) = (old, replacements.get(&report.source)) else { continue };
            let is_ended = self.is_ended(&old.address, new, report)?;
            // A phone that is itself a replacement may have been lost in its turn.
            if is_ended || (!old.details.lost_phone && self.has_inherited_from_its_household(new)?) {
                ended.push(**report);
            }
        }
        Ok(ended)
    }

    /// Makes a person's `change` to the register, and records the reports that held just before it and no longer do.
    pub(super) fn change_register(&self, change: impl FnOnce() -> Result<()>) -> Result<()> {
        let writing = self.db.unchecked_transaction()?;
        let before = self.replaced_phones()?;
        change()?;
        for (old, new) in before.difference(&self.replaced_phones()?) {
            self.end_report(old, new, self.report(old, new)?.revision.into())?;
        }
        Ok(writing.commit()?)
    }

    /// A person has excluded a replacement, or said that it replaces no phone. That ends its reports, also those that these books lack.
    pub(super) fn end_reports_of(&self, replacement: &str, time: u64) -> Result<()> {
        self.end_report("", replacement, time)
    }

    fn end_report(&self, old: &str, new: &str, revision: u64) -> Result<()> {
        self.db.execute("INSERT OR IGNORE INTO ended_reports VALUES (?, ?, ?)", params![new, old, revision])?;
        Ok(())
    }

    fn has_inherited_from_its_household(&self, new: &str) -> Result<bool> {
        let Some(heir) = index::entry(&self.db, new)? else { return Ok(false) };
        let likeness = Likeness::of(&heir.details);
        for closed in self.list("SELECT address FROM closings WHERE heir = ?", [new], |row| row.get::<_, String>(0))? {
            if index::entry(&self.db, &closed)?.is_some_and(|closed| names_one_person(&likeness, &closed)) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Its revision is the time of the last change to either record, or more if changes share a second. So a change in books that
    /// have lost the earlier ones still counts as later.
    fn report(&self, old: &str, new: &str) -> Result<Report> {
        let query = "SELECT time FROM decisions WHERE address IN (?1, ?2) UNION ALL
                     SELECT time FROM corrections WHERE address IN (?1, ?2)
                     AND coalesce(name, id_number, phone, lost_phone) IS NOT NULL ORDER BY time";
        let mut report = Report::new(parse(old)?, new);
        for time in self.list(query, [old, new], |row| row.get::<_, i64>(0))? {
            report.revision = report.revision.saturating_add(1).max(time.try_into().unwrap_or(0));
        }
        Ok(report)
    }

    /// Each lost phone, with a replacement that reports it.
    fn replaced_phones(&self) -> Result<BTreeSet<(String, String)>> {
        let (statuses, mut replacements) = (self.statuses()?, BTreeMap::<String, Vec<&Entry>>::new());
        for new in statuses.with(Status::Doubtful).chain(statuses.with(Status::Ok)).filter(|it| it.details.lost_phone) {
            for old in self.phones_replaced_by(&statuses, new)? {
                replacements.entry(old).or_default().push(new);
            }
        }
        let mut reports = BTreeSet::new();
        for (old, mut replacements) in replacements {
            replacements.sort_by_key(|new| new.enrolled());
            for new in &replacements {
                reports.insert((old.clone(), new.address.clone()));
            }
            // A household that has replaced one phone twice has lost the first replacement too.
            for (first, second) in replacements.iter().zip(&replacements[1..]) {
                reports.insert((first.address.clone(), second.address.clone()));
            }
        }
        Ok(reports)
    }

    /// A village may share a phone number. So of a replacement's twins, those with its name or its ID number count, or else the first.
    /// A decision to pay it as a household of its own frees only those with neither.
    fn phones_replaced_by(&self, statuses: &Statuses, new: &Entry) -> Result<Vec<String>> {
        // The phone that it has replaced is closed already, or its own is.
        if self.db.prepare_cached("SELECT 1 FROM closings WHERE heir = ?1 OR address = ?1")?.exists([&new.address])? {
            return Ok(Vec::new());
        }
        let (likeness, mut twins) = (Likeness::of(&new.details), Vec::new());
        for twin in statuses.twins_of(&new.address) {
            twins.extend(index::entry(&self.db, twin)?);
        }
        let is_decided = statuses.of(&new.address) == Status::Ok;
        // An erased twin may have had its name or its ID number.
        let is_alike = |twin: &Entry| names_one_person(&likeness, twin) || twin.details.are_erased();
        if is_decided || twins.iter().any(is_alike) {
            twins.retain(is_alike);
        } else {
            twins.truncate(1);
        }
        let mut replaced = Vec::new();
        for twin in twins {
            replaced.extend(self.replacement(statuses, new, &twin)?.map(|closing| closing.account));
        }
        Ok(replaced)
    }
}

/// What stands for a replacement's address in `ended_reports`, if the books know a report's source only by its hash.
fn source_text(report: &Report) -> String {
    u64::from_be_bytes(report.source).to_string()
}

fn names_one_person(likeness: &Likeness, other: &Entry) -> bool {
    let [has_name, has_id_number, _] = likeness.closeness(&Likeness::of(&other.details));
    has_name || has_id_number
}
