//! The database in PostgreSQL, which several ledger processes may share, and which outlives any one machine.

use std::time::Duration;

use kestrel_lattice::{Address, BlockId, Hash, LateCredit, Network, Posting};
use tokio::runtime::{Builder, Runtime};
use tokio_postgres::Row;

use super::notes::rewrite;
use super::primary::{Primary, Servers};
use super::{Database, DatabaseError, FORMAT, Note, NoteChanges, Notes, Tip, decode_network, encode_handover};
use crate::Entry;

/// A server that is frozen, or waits for a standby that has gone, never answers. By then another may be the primary.
const ANSWER_WITHIN: Duration = Duration::from_secs(10);
/// An unusually large entry gets longer, or else it could never be committed.
const PER_BLOCK: Duration = Duration::from_micros(200);

/// Whether a commit is safe before a standby has it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Replication {
    /// It is not: nothing is committed while the primary has no synchronous standby to wait for.
    Required,
    /// The operator accepts that losing the server's disk can lose released checkpoints.
    Waived,
}

/// The database in PostgreSQL. Its methods block, so call them outside any async runtime.
pub struct Postgres {
    session: Session,
    network: Network,
    replication: Replication,
    /// The last tip known to be on a standby.
    safe: Tip,
}

struct Session {
    servers: Servers,
    primary: Option<Primary>,
    runtime: Runtime,
}

impl Postgres {
    /// Makes a new, empty ledger in a database. Do this once in a network's life.
    pub fn create(url: &str, network: &Network) -> Result<(), DatabaseError> {
        Self::create_with(url, network, &Notes::new())
    }

    /// The same, with notes that it is never without.
    pub(super) fn create_with(url: &str, network: &Network, notes: &Notes) -> Result<(), DatabaseError> {
        Session::new(url)?.run(ANSWER_WITHIN, async |primary| {
            primary.client.batch_execute(concat!("BEGIN;", include_str!("postgres.sql"))).await?;
            let (agency, ledger) = (&network.agency().0[..], &network.ledger_for(0).0[..]);
            primary
                .client
                .execute(
                    "INSERT INTO network VALUES ($1, $2, $3, $4)",
                    &[&(FORMAT as i32), &agency, &ledger, &encode_handover(network)],
                )
                .await?;
            write_notes(primary, &rewrite(notes)).await?;
            primary.commit(false).await
        })
    }

    /// Opens a database that exists. The URL may name several servers; whichever is the primary at any time is used.
    pub fn open(url: &str, replication: Replication) -> Result<Self, DatabaseError> {
        let mut session = Session::new(url)?;
        let network = session.run(ANSWER_WITHIN, async |primary| {
            let select = "SELECT coalesce((to_jsonb(network) -> 'format')::integer, 1) FROM network";
            let format = primary.client.query_one(select, &[]).await?.try_get::<_, i32>(0)? as u32;
            if format != FORMAT {
                return Err(DatabaseError::Format("that database".into(), format));
            }
            let row = primary.client.query_one("SELECT agency, ledger, handover FROM network", &[]).await?;
            if replication == Replication::Required && !primary.is_replicated().await? {
                return Err(DatabaseError::Unreplicated);
            }
            decode_network(bytes(&row, 0)?, bytes(&row, 1)?, row.try_get(2)?)
        })?;
        Ok(Self { session, network, replication, safe: Tip::default() })
    }
}

impl Database for Postgres {
    fn network(&self) -> &Network {
        &self.network
    }

    /// A commit whose wait for the standby was cut short can be read, yet is lost if the primary dies. So a new tip
    /// is followed by a write on the same server: the log is replicated in order, and confirming one confirms both.
    fn tip(&mut self) -> Result<Tip, DatabaseError> {
        self.safe = self.session.run(ANSWER_WITHIN, async |primary| {
            let tip = tip(primary).await?;
            if tip != self.safe {
                primary.client.batch_execute("BEGIN; UPDATE network SET agency = agency").await?;
                primary.commit(self.replication == Replication::Required).await?;
            }
            Ok(tip)
        })?;
        Ok(self.safe)
    }

    fn entry(&mut self, number: u64) -> Result<Entry, DatabaseError> {
        self.session.run(ANSWER_WITHIN, async |primary| {
            let select = "SELECT entry FROM checkpoints WHERE number = $1";
            let row = primary.client.query_one(select, &[&(number as i64)]).await?;
            Entry::decode(row.try_get(0)?, number, &self.network)
        })
    }

    fn append(&mut self, entry: &Entry) -> Result<(), DatabaseError> {
        let (checkpoint, new) = (entry.checkpoint(), entry.tip(&self.network));
        let postings: Vec<Posting> = entry.postings(&self.network).collect();
        let accounts: Vec<&[u8]> = postings.iter().map(|posting| &posting.id.account.0[..]).collect();
        let seqs: Vec<i64> = postings.iter().map(|posting| posting.id.seq.into()).collect();
        let hashes: Vec<&[u8]> = postings.iter().map(|posting| &posting.id.hash.0[..]).collect();
        let changes: Vec<i64> = postings.iter().map(|posting| posting.change).collect();
        let late = || postings.iter().map(|posting| posting.late.as_ref());
        let payees: Vec<Option<&[u8]>> = late().map(|late| Some(&late?.payee.0[..])).collect();
        let credits: Vec<i64> = late().map(|late| late.map_or(0, |late| late.cents as i64)).collect();
        let forfeits: Vec<i64> = late().map(|late| late.map_or(0, |late| late.forfeited as i64)).collect();
        let (number, encoded) = (checkpoint.number as i64, entry.encode());

        let within = ANSWER_WITHIN + PER_BLOCK * entry.weight() as u32;
        let is_added = self.session.run(within, async |primary| {
            let client = &primary.client;
            client.batch_execute("BEGIN; SELECT FROM network FOR UPDATE").await?;
            if tip(primary).await? != (Tip { number: checkpoint.number - 1, hash: checkpoint.prev }) {
                client.batch_execute("ROLLBACK").await?;
                return Ok(false);
            }
            let insert = "INSERT INTO checkpoints VALUES ($1, $2, $3, $4)";
            client.execute(insert, &[&number, &&checkpoint.prev.0[..], &&new.hash.0[..], &encoded]).await?;
            let insert = "INSERT INTO postings
                SELECT (SELECT coalesce(max(position), 0) FROM postings) + turn, $1,
                       account, seq, hash, change, late_payee, late, forfeited
                FROM unnest($2::bytea[], $3::bigint[], $4::bytea[], $5::bigint[], $6::bytea[], $7::bigint[],
                            $8::bigint[])
                WITH ORDINALITY AS posting (account, seq, hash, change, late_payee, late, forfeited, turn)";
            client
                .execute(insert, &[&number, &accounts, &seqs, &hashes, &changes, &payees, &credits, &forfeits])
                .await?;
            primary.commit(self.replication == Replication::Required).await.map(|()| true)
        })?;
        if !is_added {
            return Err(DatabaseError::Overtaken);
        }
        self.safe = new;
        Ok(())
    }

    fn postings(&mut self, skip: u64, most: u32) -> Result<Vec<Posting>, DatabaseError> {
        let posting = |row: &Row| {
            let seq = row.try_get::<_, i64>(2)? as u32;
            let id = BlockId { account: Address(bytes(row, 1)?), seq, hash: Hash(bytes(row, 3)?) };
            let late = match (row.try_get::<_, i64>(6)? as u64, row.try_get::<_, i64>(7)? as u64) {
                (0, 0) => None,
                (cents, forfeited) => Some(LateCredit { payee: Address(bytes(row, 5)?), cents, forfeited }),
            };
            Ok(Posting { checkpoint: row.try_get::<_, i64>(0)? as u64, id, change: row.try_get(4)?, late })
        };
        self.session.run(ANSWER_WITHIN, async |primary| {
            let select = "SELECT checkpoint, account, seq, hash, change, late_payee, late, forfeited FROM postings
                WHERE position > $1 ORDER BY position LIMIT $2";
            primary.client.query(select, &[&(skip as i64), &i64::from(most)]).await?.iter().map(posting).collect()
        })
    }

    fn notes(&mut self) -> Result<Notes, DatabaseError> {
        let note = |row: &Row| Ok((Note::decode(row.try_get(0)?, row.try_get(1)?)?, row.try_get::<_, i64>(2)? as u64));
        self.session.run(ANSWER_WITHIN, async |primary| {
            primary.client.query("SELECT kind, subject, value FROM notes", &[]).await?.iter().map(note).collect()
        })
    }

    fn write_notes(&mut self, changes: &NoteChanges) -> Result<(), DatabaseError> {
        self.session.run(ANSWER_WITHIN + PER_BLOCK * changes.len() as u32, async |primary| {
            primary.client.batch_execute("BEGIN; SELECT FROM network FOR UPDATE").await?;
            write_notes(primary, changes).await?;
            primary.commit(self.replication == Replication::Required).await
        })
    }
}

async fn write_notes(primary: &Primary, changes: &NoteChanges) -> Result<(), DatabaseError> {
    let (kinds, subjects): (Vec<&str>, Vec<String>) = changes.keys().map(Note::encode).unzip();
    let values: Vec<Option<i64>> = changes.values().map(|value| value.map(|value| value as i64)).collect();
    let delete = "DELETE FROM notes WHERE (kind, subject) IN (SELECT * FROM unnest($1::text[], $2::text[]))";
    primary.client.execute(delete, &[&kinds, &subjects]).await?;
    let insert = "INSERT INTO notes SELECT * FROM unnest($1::text[], $2::text[], $3::bigint[])
        AS note (kind, subject, value) WHERE value IS NOT NULL";
    primary.client.execute(insert, &[&kinds, &subjects, &values]).await?;
    Ok(())
}

impl Session {
    fn new(url: &str) -> Result<Self, DatabaseError> {
        let runtime = Builder::new_current_thread().enable_all().build()?;
        Ok(Self { servers: Servers::parse(url)?, primary: None, runtime })
    }

    /// Does some work on the primary. Any failure ends the connection, so the next work looks for the primary again.
    fn run<T>(
        &mut self,
        within: Duration,
        work: impl AsyncFnOnce(&Primary) -> Result<T, DatabaseError>,
    ) -> Result<T, DatabaseError> {
        self.runtime.block_on(async {
            let primary = match self.primary.take() {
                Some(primary) => primary,
                None => self.servers.primary().await?,
            };
            let result = tokio::time::timeout(within, work(&primary)).await;
            let result = result.unwrap_or_else(|_| Err(DatabaseError::Failed("the primary did not answer".into())));
            self.primary = result.is_ok().then_some(primary);
            // Lets the socket close now, and with it any lock, since nothing drives it between calls.
            tokio::task::yield_now().await;
            result
        })
    }
}

async fn tip(primary: &Primary) -> Result<Tip, DatabaseError> {
    let select = "SELECT number, hash FROM checkpoints ORDER BY number DESC LIMIT 1";
    let Some(row) = primary.client.query_opt(select, &[]).await? else { return Ok(Tip::default()) };
    Ok(Tip { number: row.try_get::<_, i64>(0)? as u64, hash: Hash(bytes(&row, 1)?) })
}

fn bytes<const N: usize>(row: &Row, column: usize) -> Result<[u8; N], DatabaseError> {
    let bytes: &[u8] = row.try_get(column)?;
    bytes.try_into().map_err(|_| DatabaseError::Corrupt("a hash or key has the wrong length".into()))
}
