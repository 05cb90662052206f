//! The phones that are reported lost. Nothing is ordered closed until two people agree, but a thief must not be paid meanwhile.
//!
//! The agency's chain keeps each report too: see [`kestrel_wallet::lost_phones`].

use std::collections::{BTreeMap, BTreeSet};

use kestrel_wallet::lost_phones::{LostPhones, Report};

use super::households::parse;
use super::index::{self, Entry};
use super::likeness::Likeness;
use super::statuses::Statuses;
use super::{Books, Result, Status};

impl Books {
    /// The accounts whose closing waits for approval, and those that have a replacement. `recorded` are the chain's reports.
    pub fn lost_phones(&self, recorded: &[Report]) -> Result<LostPhones> {
        let _reading = self.one_moment()?;
        let (mut open, mut known) = (self.replaced_phones()?, BTreeSet::new());
        for (report, is_waiting) in self.proposed_closings()? {
            known.insert(report);
            if is_waiting {
                open.insert(report);
            }
        }
        known.extend(self.reports_in_register(recorded)?);
        let ended = recorded.iter().filter(|report| known.contains(report) && !open.contains(report));
        Ok(LostPhones { ended: ended.copied().collect(), open })
    }

    /// Each with whether it still waits.
    fn proposed_closings(&self) -> Result<Vec<(Report, bool)>> {
        let query = "SELECT summary ->> 'account', id || ' ' || time,
                         state = 'waiting' OR id IN (SELECT proposal FROM jobs WHERE state = 'running')
                     FROM proposals WHERE (target = '/v1/closings' OR target GLOB '/v1/closings[?]*')
                     AND json_type(summary, '$.account') = 'text'";
        let mut reports = Vec::new();
        for (account, source, is_waiting) in self.list(query, [], |row| <(String, String, _)>::try_from(row))? {
            // A proposal is not checked until it is approved, so its address may be mistyped.
            if let Ok(account) = account.trim().parse() {
                reports.push((Report::new(account, &source), is_waiting));
            }
        }
        Ok(reports)
    }

    /// Those of which the register has both the phone and its replacement. The two may come in different kiosks' lists.
    fn reports_in_register(&self, reports: &[Report]) -> Result<Vec<Report>> {
        if reports.is_empty() {
            return Ok(Vec::new());
        }
        let query =
            "SELECT address FROM records WHERE lost_phone UNION SELECT address FROM corrections WHERE lost_phone
                     UNION SELECT address FROM households WHERE lost_phone";
        let replacements = self.list(query, [], |row| row.get::<_, String>(0))?;
        let sources = BTreeSet::from_iter(replacements.iter().map(|address| Report::source_of(address)));
        let mut known = Vec::new();
        for report in reports.iter().filter(|report| sources.contains(&report.source)) {
            if index::entry(&self.db, &report.account.to_string())?.is_some() {
                known.push(*report);
            }
        }
        Ok(known)
    }

    fn replaced_phones(&self) -> Result<BTreeSet<Report>> {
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
                reports.insert(Report::new(parse(&old)?, &new.address));
            }
            // A household that has replaced one phone twice has lost the first replacement too.
            for (first, second) in replacements.iter().zip(&replacements[1..]) {
                reports.insert(Report::new(parse(&first.address)?, &second.address));
            }
        }
        Ok(reports)
    }

    /// A village may share a phone number. So of a replacement's twins, those with its name or its ID number count, or else the first.
    /// A decision to pay it as a household of its own frees all but those with its ID number.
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
        let is_alike = |twin: &Entry| {
            let [has_name, has_id_number, _] = likeness.closeness(&Likeness::of(&twin.details));
            has_id_number || (has_name && !is_decided)
        };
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
