//! The phones that are reported lost. Nothing is ordered closed until two people agree, but a thief must not be paid meanwhile.

use std::collections::BTreeSet;

use kestrel_lattice::Address;

use super::likeness::Likeness;
use super::{Books, Error, Result, Status, index};

impl Books {
    /// The accounts whose closing waits for approval, and those whose replacement waits for a decision.
    pub fn lost_phones(&self) -> Result<BTreeSet<Address>> {
        let _reading = self.one_moment()?;
        let query = "SELECT summary ->> 'account' FROM proposals
                     WHERE (state = 'waiting' OR id IN (SELECT proposal FROM jobs WHERE state = 'running'))
                     AND (target = '/v1/closings' OR target GLOB '/v1/closings[?]*')
                     AND json_type(summary, '$.account') = 'text'";
        let proposed = self.list(query, [], |row| row.get::<_, String>(0))?;
        // A proposal is not checked until it is approved, so its address may be mistyped.
        let mut lost = BTreeSet::from_iter(proposed.iter().filter_map(|account| account.trim().parse().ok()));
        for account in self.replaced_phones()? {
            lost.insert(account.parse().map_err(|_| Error::Damaged)?);
        }
        Ok(lost)
    }

    /// A village may share a phone number. So of a replacement's twins, those with its name or its ID number count, or else the first.
    fn replaced_phones(&self) -> Result<Vec<String>> {
        let (statuses, mut replaced) = (self.statuses()?, Vec::new());
        for report in statuses.with(Status::Doubtful).filter(|entry| entry.details.lost_phone) {
            // The phone that it has replaced is closed already, or its own is.
            if self
                .db
                .prepare_cached("SELECT 1 FROM closings WHERE heir = ?1 OR address = ?1")?
                .exists([&report.address])?
            {
                continue;
            }
            let (likeness, mut twins) = (Likeness::of(&report.details), Vec::new());
            for twin in statuses.twins_of(&report.address) {
                twins.extend(index::entry(&self.db, twin)?);
            }
            let is_alike = |twin: &index::Entry| {
                let [has_name, has_id_number, _] = likeness.closeness(&Likeness::of(&twin.details));
                has_name || has_id_number
            };
            if twins.iter().any(is_alike) {
                twins.retain(is_alike);
            } else {
                twins.truncate(1);
            }
            for twin in twins {
                replaced.extend(self.replacement(&statuses, report, &twin)?.map(|closing| closing.account));
            }
        }
        Ok(replaced)
    }
}
