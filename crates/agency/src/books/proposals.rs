//! Calls that one person has prepared for another to approve, and the log of who did what.

use rusqlite::{OptionalExtension, params};
use serde::Serialize;
use utoipa::ToSchema;

use super::{Books, Error, JobOrder, Member, Result, Role, jobs};
use crate::grants::SeenReasons;
use crate::spreadsheet::{self, Spreadsheet};

const MOST_WAITING: usize = 200;
const GONE: Error = Error::Refused("not-waiting", "that proposal no longer waits, or is for another call");

/// A call of the HTTP API.
#[derive(Debug, Clone)]
pub struct Call {
    /// Such as `POST`.
    pub method: String,
    /// Its path and its query.
    pub target: String,
}

/// A call that waits for approval.
#[derive(Debug, Clone, Serialize, ToSchema)]
pub struct Proposal {
    /// Its number.
    pub id: u32,
    /// In seconds since 1970.
    pub time: u64,
    /// Who prepared it.
    pub prepared_by: String,
    /// The call's method.
    pub method: String,
    /// Its path and its query.
    pub target: String,
    /// Its body, if that is JSON.
    pub summary: Option<String>,
}

/// One line of the log.
#[derive(Debug, Clone, Serialize, ToSchema)]
pub struct LogLine {
    /// In seconds since 1970.
    pub time: u64,
    /// The person's name.
    pub who: String,
    /// `did`, `prepared`, `approved` or `declined`; or `failed`, for a call that was then refused.
    pub action: String,
    /// The call's method and target.
    pub call: String,
    /// The proposal that it is about.
    pub proposal: Option<u32>,
    /// That proposal's body, if it is JSON.
    pub summary: Option<String>,
}

impl Books {
    /// Stores a call for approval, unless the same one waits already, and returns its number.
    /// `shown` is the digest of what it would pay now, and `seen` is what its confirmed rows override.
    pub fn propose(
        &mut self,
        who: &Member,
        call: &Call,
        (body, summary): (&[u8], Option<&str>),
        (shown, seen): (&str, Option<&SeenReasons>),
        time: u64,
    ) -> Result<u32> {
        let db = self.db.transaction()?;
        let seen = seen.map(|seen| serde_json::to_string(seen).expect("plain data always serialises"));
        let same = "SELECT id FROM proposals
                    WHERE state = 'waiting' AND method = ? AND target = ? AND body = ? AND seen_reasons IS ?";
        if let Some(id) =
            db.query_row(same, params![call.method, call.target, body, seen], |row| row.get(0)).optional()?
        {
            return Ok(id);
        }
        let waiting = "SELECT count(*) FROM proposals WHERE state = 'waiting'";
        if db.query_row(waiting, [], |row| row.get::<_, usize>(0))? >= MOST_WAITING {
            return Err(Error::Refused("too-many-waiting", "too many proposals wait: approve or decline some first"));
        }
        let id = db.query_row(
            "INSERT INTO proposals VALUES (NULL, ?, ?, ?, ?, 'waiting', ?, ?, ?, ?) RETURNING id",
            params![time, who.name, call.method, call.target, summary, body, shown, seen],
            |row| row.get(0),
        )?;
        log(&db, (who, time), "prepared", call, Some(id))?;
        db.commit()?;
        Ok(id)
    }

    /// Those that wait, the earliest first.
    pub fn proposals(&self) -> Result<Vec<Proposal>> {
        let query =
            "SELECT id, time, prepared_by, method, target, summary FROM proposals WHERE state = 'waiting' ORDER BY id";
        self.list(query, [], |row| {
            let (id, time, prepared_by, method, target, summary) = row.try_into()?;
            Ok(Proposal { id, time, prepared_by, method, target, summary })
        })
    }

    /// The body of one of those. What is shown to a person must be a file, since JSON may hold a password's hash.
    pub fn proposed_body(&self, id: u32, is_shown: bool) -> Result<Vec<u8>> {
        self.check_integrity("proposals")?;
        let query = "SELECT body FROM proposals WHERE id = ? AND state = 'waiting' AND NOT (? AND summary IS NOT NULL)";
        self.db.query_row(query, params![id, is_shown], |row| row.get(0)).optional()?.ok_or(GONE)
    }

    /// What the confirmed rows of a proposed round override.
    pub fn seen_reasons(&self, id: u32) -> Result<Option<SeenReasons>> {
        let query = "SELECT seen_reasons FROM proposals WHERE id = ?";
        let json: Option<String> = self.db.query_row(query, [id], |row| row.get(0)).optional()?.ok_or(GONE)?;
        json.map(|json| serde_json::from_str(&json).map_err(|_| Error::Damaged)).transpose()
    }

    /// Makes a proposal a running job, if `who` may approve it and it is for this very call. It may pay what she was `shown`,
    /// or else what it was prepared for.
    pub fn approve(
        &mut self,
        who: &Member,
        id: u32,
        call: &Call,
        shown: Option<String>,
        time: u64,
    ) -> Result<JobOrder> {
        self.check_integrity("proposals")?;
        let db = self.db.transaction()?;
        let update =
            "UPDATE proposals SET state = 'approved' WHERE id = ? AND state = 'waiting' AND method = ? AND target = ?
                      RETURNING prepared_by, body, shown";
        let row = db.query_row(update, params![id, call.method, call.target], |row| <(String, _, _)>::try_from(row));
        let (prepared_by, body, prepared_for) = row.optional()?.ok_or(GONE)?;
        if who.role < Role::Approver || prepared_by == who.name {
            return Err(Error::Refused("second-person", "an approver who did not prepare it must approve it"));
        }
        log(&db, (who, time), "approved", call, Some(id))?;
        let (approved_by, shown) = (who.name.clone(), shown.unwrap_or(prepared_for));
        let order = JobOrder { call: call.clone(), body, approved_by, shown, mandate: None };
        jobs::start(&db, id, &order, time)?;
        db.commit()?;
        Ok(order)
    }

    /// Records that a call which needs only one person was refused.
    pub fn record_failure(&self, who: &Member, call: &Call, time: u64) -> Result<()> {
        log(&self.db, (who, time), "failed", call, None)
    }

    /// Ends a proposal without making its call.
    pub fn decline(&mut self, who: &Member, id: u32, time: u64) -> Result<()> {
        let db = self.db.unchecked_transaction()?;
        let update = "UPDATE proposals SET state = 'declined', body = x'' WHERE id = ? AND state = 'waiting' RETURNING method, target";
        let call = db.query_row(update, [id], |row| Ok(Call { method: row.get(0)?, target: row.get(1)? }));
        log(&db, (who, time), "declined", &call.optional()?.ok_or(GONE)?, Some(id))?;
        self.discard_file_if_any_erased(id)?;
        Ok(db.commit()?)
    }

    /// Records a call that needs only one person, before it is made.
    pub fn record_call(&self, who: &Member, call: &Call, time: u64) -> Result<()> {
        log(&self.db, (who, time), "did", call, None)
    }

    /// The last lines of the log, the latest first.
    pub fn log(&self, most: u32) -> Result<Vec<LogLine>> {
        let query = "SELECT log.time, who, action, call, proposal, summary FROM log LEFT JOIN proposals ON proposal = proposals.id
                     ORDER BY log.id DESC LIMIT ?";
        self.list(query, [most], |row| {
            let (time, who, action, call, proposal, summary) = row.try_into()?;
            Ok(LogLine { time, who, action, call, proposal, summary })
        })
    }

    /// The whole log as a file, the earliest first.
    pub fn log_report(&self) -> Result<Vec<u8>> {
        ["log", "proposals"].into_iter().try_for_each(|table| self.check_integrity(table))?;
        let mut sheet = Spreadsheet::new(&[
            ("date", "#date"),
            ("who", "#contact+name"),
            ("action", "#status"),
            ("call", "#description+call"),
            ("proposal", "#meta+id"),
            ("details", "#description"),
        ]);
        for LogLine { time, who, action, call, proposal, summary } in self.log(u32::MAX)?.into_iter().rev() {
            let proposal = proposal.map(|id| id.to_string()).unwrap_or_default();
            sheet.row([spreadsheet::date(time), who, action, call, proposal, summary.unwrap_or_default()]);
        }
        Ok(sheet.finish())
    }
}

fn log(
    db: &rusqlite::Connection,
    (who, time): (&Member, u64),
    action: &str,
    call: &Call,
    proposal: Option<u32>,
) -> Result<()> {
    let call = format!("{} {}", call.method, call.target);
    db.execute("INSERT INTO log VALUES (NULL, ?, ?, ?, ?, ?)", params![time, who.name, action, call, proposal])?;
    Ok(())
}
