//! Approved proposals. Each becomes a job in the transaction that approves it, and stays `running` until its call has ended.

use rusqlite::{OptionalExtension, params};
use serde::Serialize;
use serde_json::{Value, json};
use utoipa::ToSchema;

use super::{Books, Call, Error, Result};

/// So many that have ended are listed.
const LATEST: u32 = 10;

/// All that it takes to make a running job's call, or to make it again.
#[derive(Debug, Clone)]
pub struct JobOrder {
    /// The call.
    pub call: Call,
    /// Its body.
    pub body: Vec<u8>,
    /// Its approver's name.
    pub approved_by: String,
    /// The digest of what she was shown.
    pub shown: String,
    /// See [`Books::save_mandate`].
    pub mandate: Option<Vec<u8>>,
}

/// An approved proposal, and what has become of it.
#[derive(Debug, Clone, Serialize, ToSchema)]
#[schema(as = ApprovedOrder)]
pub struct JobReport {
    /// The proposal's number.
    pub proposal: u32,
    /// When it was approved, in seconds since 1970.
    pub time: u64,
    /// By whom.
    pub approved_by: String,
    /// The call's method and target.
    pub call: String,
    /// How it stands.
    pub state: JobState,
    /// For a round or compensation, `due`, `signed`, `held` and `unsaved`, as in the lines of `POST /v1/grants`.
    /// `problem` says why it has failed, and `waits_for` why it is put off.
    #[schema(value_type = Object)]
    pub progress: Value,
}

/// How a job stands.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, ToSchema)]
#[schema(as = ApprovedOrderState)]
#[serde(rename_all = "lowercase")]
pub enum JobState {
    /// The node is at work on it, or waits until it can go on.
    Running,
    /// It is carried out.
    Done,
    /// Its call, or the rest of it, was refused. The proposal waits for approval again.
    Failed,
}

pub(super) fn start(db: &rusqlite::Connection, id: u32, order: &JobOrder, time: u64) -> Result<()> {
    db.execute(
        "INSERT OR REPLACE INTO jobs VALUES (?, ?, ?, 'running', ?, ?, NULL, NULL)",
        params![id, time, order.approved_by, order.shown, blake3::hash(&order.body).as_bytes()],
    )?;
    Ok(())
}

impl Books {
    /// Those that run, and the last few that have ended. The latest comes first.
    pub fn jobs(&self) -> Result<Vec<JobReport>> {
        let query = "SELECT proposal, jobs.time, approved_by, method || ' ' || target, jobs.state, outcome
                     FROM jobs JOIN proposals ON id = proposal
                     WHERE jobs.state = 'running' OR proposal IN (SELECT proposal FROM jobs ORDER BY time DESC, proposal DESC LIMIT ?)
                     ORDER BY jobs.time DESC, proposal DESC";
        self.list(query, [LATEST], |row| {
            let (proposal, time, approved_by, call, state, outcome): (_, _, _, _, String, Option<String>) =
                row.try_into()?;
            let state = match state.as_str() {
                "running" => JobState::Running,
                "done" => JobState::Done,
                _ => JobState::Failed,
            };
            let progress = outcome.and_then(|text| serde_json::from_str(&text).ok()).unwrap_or(json!({}));
            Ok(JobReport { proposal, time, approved_by, call, state, progress })
        })
    }

    /// None if it does not run.
    pub fn running_job(&self, id: u32) -> Result<Option<JobOrder>> {
        ["jobs", "proposals"].into_iter().try_for_each(|table| self.check_integrity(table))?;
        let query = "SELECT method, target, body, approved_by, jobs.shown, mandate, body_hash
                     FROM jobs JOIN proposals ON id = proposal WHERE proposal = ? AND jobs.state = 'running'";
        let row = self.db.query_row(query, [id], |row| <(_, _, Vec<u8>, _, _, _, [u8; 32])>::try_from(row));
        let Some((method, target, body, approved_by, shown, mandate, hash)) = row.optional()? else { return Ok(None) };
        if blake3::hash(&body) != hash {
            return Err(Error::Damaged);
        }
        Ok(Some(JobOrder { call: Call { method, target }, body, approved_by, shown, mandate }))
    }

    /// Records what a job's call is about to do, so that after a restart it does the rest of that, and nothing else.
    pub fn save_mandate(&self, id: u32, mandate: &[u8]) -> Result<()> {
        self.db
            .execute("UPDATE jobs SET mandate = ? WHERE proposal = ? AND state = 'running'", params![mandate, id])?;
        Ok(())
    }

    /// Records that a job is carried out.
    pub fn finish_job(&self, id: u32, progress: &Value) -> Result<()> {
        let update =
            "UPDATE jobs SET state = 'done', mandate = NULL, outcome = ? WHERE proposal = ? AND state = 'running'";
        let db = self.db.unchecked_transaction()?;
        if db.execute(update, params![progress.to_string(), id])? > 0 {
            self.discard_file_if_any_erased(id)?;
        }
        Ok(db.commit()?)
    }

    /// Records that a job's call was refused. Its proposal waits again.
    pub fn fail_job(&mut self, id: u32, progress: &Value, time: u64) -> Result<()> {
        let db = self.db.transaction()?;
        let update =
            "UPDATE jobs SET state = 'failed', mandate = NULL, outcome = ? WHERE proposal = ? AND state = 'running'";
        if db.execute(update, params![progress.to_string(), id])? > 0 {
            db.execute("UPDATE proposals SET state = 'waiting' WHERE id = ? AND state = 'approved'", [id])?;
            db.execute(
                "INSERT INTO log SELECT NULL, ?, approved_by, 'failed', method || ' ' || target, proposal
                 FROM jobs JOIN proposals ON id = proposal WHERE proposal = ?",
                params![time, id],
            )?;
        }
        Ok(db.commit()?)
    }

    /// A backup may be weeks old, and a later order may have undone one that was running then. So each is approved again, or not.
    pub(super) fn fail_restored_jobs(&mut self, time: u64) -> Result<()> {
        let detail =
            "the books were restored from a backup that was made while this ran, so it may have been carried out";
        let progress = json!({"problem": {"status": 409, "code": "books-restored", "detail": detail}});
        let running = self.list("SELECT proposal FROM jobs WHERE state = 'running'", [], |row| row.get(0))?;
        running.into_iter().try_for_each(|id| self.fail_job(id, &progress, time))
    }
}
