//! The database in PostgreSQL, which several ledger processes may share, and which outlives any one machine.

use std::time::Duration;

use kestrel_lattice::{Address, BlockId, Hash, LateCredit, Network, Posting};
use tokio::runtime::{Builder, Runtime};
use tokio_postgres::Row;

use super::notes::rewrite;
use super::primary::{Primary, Servers};
use super::{
    Database, DatabaseError, FORMAT, Note, NoteChanges, Notes, OLDEST_FORMAT, Tip, decode_network, encode_handover,
};
use crate::Entry;

/// A server that is frozen, or waits for a standby that has gone, never answers. By then another may be the primary.
const ANSWER_WITHIN: Duration = Duration::from_secs(10);
/// An unusually large entry gets longer, or else it could never be committed.
const PER_BLOCK: Duration = Duration::from_micros(200);

/// Nothing larger is sent or fetched at once, and each piece starts the time-out again. The server ends a transaction
/// that has waited 5 s for one message, so any entry can be committed over a line of half a megabit a second.
const PIECE_BYTES: usize = 256 << 10;
const PIECE_ROWS: usize = 2000;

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

    /// The same, for a network that may have had a ledger.
    pub fn create_replacement(url: &str, network: &Network) -> Result<(), DatabaseError> {
        Self::create_with(url, network, &[(Note::Restored, super::BEGAN_EMPTY)].into())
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
            if !(OLDEST_FORMAT..=FORMAT).contains(&format) {
                return Err(DatabaseError::Format("that database".into(), format));
            }
            primary.require_fsync().await?;
            if replication == Replication::Required && !primary.is_replicated().await? {
                return Err(DatabaseError::Unreplicated);
            }
            read_network(primary).await
        })?;
        Ok(Self { session, network, replication, safe: Tip::default() })
    }
}

impl Database for Postgres {
    fn network(&self) -> &Network {
        &self.network
    }

    /// A commit whose wait for the standby was cut short can be read, yet is lost if the primary dies. So a new tip
    /// is confirmed.
    fn tip(&mut self) -> Result<Tip, DatabaseError> {
        let tip = self.session.run(ANSWER_WITHIN, tip)?;
        if tip == self.safe { Ok(tip) } else { self.confirmed_tip() }
    }

    /// The read is followed by a write on the same server. The log is replicated in order, so a standby that confirms one
    /// confirms both, and no standby follows a deposed primary.
    fn confirmed_tip(&mut self) -> Result<Tip, DatabaseError> {
        // A lone server cannot have been deposed, and it may answer reads while every write hangs.
        if self.replication != Replication::Required {
            let tip = self.session.run(ANSWER_WITHIN, tip)?;
            if tip == self.safe {
                return Ok(tip);
            }
        }
        self.safe = self.session.run(ANSWER_WITHIN, async |primary| {
            let tip = tip(primary).await?;
            // A backup of another ledger key's may have been restored since. An empty database takes this one's with its first entry.
            if tip.number > 0 && read_network(primary).await?.ledger() != self.network.ledger() {
                return Err(DatabaseError::OtherKey("PostgreSQL".into()));
            }
            primary.client.batch_execute("BEGIN; UPDATE network SET agency = agency").await?;
            primary.commit(self.replication == Replication::Required).await?;
            Ok(tip)
        })?;
        Ok(self.safe)
    }

    fn entry(&mut self, number: u64) -> Result<Entry, DatabaseError> {
        self.session.run(ANSWER_WITHIN, async |primary| {
            let select = "SELECT substring(entry FROM $2 FOR $3) FROM checkpoints WHERE number = $1";
            let mut bytes = Vec::new();
            loop {
                let (start, most) = (bytes.len() as i32 + 1, PIECE_BYTES as i32);
                let row = primary.client.query_one(select, &[&(number as i64), &start, &most]).await?;
                let piece: &[u8] = row.try_get(0)?;
                bytes.extend_from_slice(piece);
                if piece.len() < PIECE_BYTES {
                    return Entry::decode(&bytes, number, &self.network);
                }
                primary.note_progress();
            }
        })
    }

    fn append(&mut self, entry: &Entry) -> Result<(), DatabaseError> {
        let (checkpoint, new) = (entry.checkpoint(), entry.tip(&self.network));
        let postings: Vec<Posting> = entry.postings(&self.network).collect();
        let encoded = entry.encode();

        let within = ANSWER_WITHIN + PER_BLOCK * entry.weight() as u32;
        let is_added = self.session.run(within, async |primary| {
            begin_write(primary).await?;
            if tip(primary).await? != (Tip { number: checkpoint.number - 1, hash: checkpoint.prev }) {
                primary.client.batch_execute("ROLLBACK").await?;
                return Ok(false);
            }
            // `create-ledger` knows only the first ledger key, and may have run since this process opened the database.
            if checkpoint.number == 1 {
                let [ours, none] = [&self.network, &self.network.with_handover(None)].map(encode_handover);
                primary.client.execute("UPDATE network SET handover = $1 WHERE handover = $2", &[&ours, &none]).await?;
            }
            insert_checkpoint(primary, new, &checkpoint.prev, &encoded).await?;
            for piece in postings.chunks(PIECE_ROWS) {
                insert_postings(primary, checkpoint.number as i64, piece).await?;
                primary.note_progress();
            }
            primary.commit(self.replication == Replication::Required).await.map(|()| true)
        })?;
        if !is_added {
            return Err(DatabaseError::Overtaken);
        }
        self.safe = new;
        Ok(())
    }

    fn postings(&mut self, skip: u64, most: u32) -> Result<Vec<Posting>, DatabaseError> {
        let posting = |row: &Row| -> Result<Posting, DatabaseError> {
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
            let mut postings = Vec::new();
            loop {
                let (after, limit) = (skip as usize + postings.len(), PIECE_ROWS.min(most as usize - postings.len()));
                let rows = primary.client.query(select, &[&(after as i64), &(limit as i64)]).await?;
                for row in &rows {
                    postings.push(posting(row)?);
                }
                if rows.len() < PIECE_ROWS {
                    return Ok(postings);
                }
                primary.note_progress();
            }
        })
    }

    fn notes(&mut self) -> Result<Notes, DatabaseError> {
        self.session.run(ANSWER_WITHIN, async |primary| read_notes(primary, "true").await)
    }

    fn operator_notes(&mut self) -> Result<Notes, DatabaseError> {
        self.session
            .run(ANSWER_WITHIN, async |primary| read_notes(primary, "kind IN ('gateway', 'notaries', 'forced')").await)
    }

    fn follow_key(&mut self, network: &Network) -> Result<(), DatabaseError> {
        self.session.run(ANSWER_WITHIN, async |primary| {
            begin_write(primary).await?;
            primary.client.execute("UPDATE network SET handover = $1", &[&encode_handover(network)]).await?;
            primary.commit(self.replication == Replication::Required).await
        })?;
        self.network = network.clone();
        Ok(())
    }

    fn write_notes(&mut self, changes: &NoteChanges) -> Result<(), DatabaseError> {
        self.session.run(ANSWER_WITHIN + PER_BLOCK * changes.len() as u32, async |primary| {
            begin_write(primary).await?;
            write_notes(primary, changes).await?;
            primary.commit(self.replication == Replication::Required).await
        })
    }
}

async fn read_network(primary: &Primary) -> Result<Network, DatabaseError> {
    let row = primary.client.query_one("SELECT agency, ledger, handover FROM network", &[]).await?;
    decode_network(bytes(&row, 0)?, bytes(&row, 1)?, row.try_get(2)?)
}

/// Starts a transaction under the writers' lock, in which a database of an earlier format is relabelled.
async fn begin_write(primary: &Primary) -> Result<(), DatabaseError> {
    let relabel = format!("UPDATE network SET format = {FORMAT} WHERE format < {FORMAT}");
    Ok(primary.client.batch_execute(&format!("BEGIN; SELECT FROM network FOR UPDATE; {relabel}")).await?)
}

async fn insert_checkpoint(primary: &Primary, tip: Tip, prev: &Hash, entry: &[u8]) -> Result<(), DatabaseError> {
    let (client, number, prev, hash) = (&primary.client, tip.number as i64, &prev.0[..], &tip.hash.0[..]);
    if entry.len() <= PIECE_BYTES {
        client.execute("INSERT INTO checkpoints VALUES ($1, $2, $3, $4)", &[&number, &prev, &hash, &entry]).await?;
    } else {
        client.batch_execute("CREATE TEMPORARY TABLE pieces (position bigint, bytes bytea) ON COMMIT DROP").await?;
        let stage = client.prepare("INSERT INTO pieces VALUES ($1, $2)").await?;
        for (position, piece) in (0_i64..).zip(entry.chunks(PIECE_BYTES)) {
            client.execute(&stage, &[&position, &piece]).await?;
            primary.note_progress();
        }
        let insert = "INSERT INTO checkpoints SELECT $1, $2, $3, string_agg(bytes, '' ORDER BY position) FROM pieces";
        client.execute(insert, &[&number, &prev, &hash]).await?;
    }
    primary.note_progress();
    Ok(())
}

async fn insert_postings(primary: &Primary, number: i64, postings: &[Posting]) -> Result<(), DatabaseError> {
    let accounts: Vec<&[u8]> = postings.iter().map(|posting| &posting.id.account.0[..]).collect();
    let seqs: Vec<i64> = postings.iter().map(|posting| posting.id.seq.into()).collect();
    let hashes: Vec<&[u8]> = postings.iter().map(|posting| &posting.id.hash.0[..]).collect();
    let changes: Vec<i64> = postings.iter().map(|posting| posting.change).collect();
    let late = || postings.iter().map(|posting| posting.late.as_ref());
    let payees: Vec<Option<&[u8]>> = late().map(|late| Some(&late?.payee.0[..])).collect();
    let credits: Vec<i64> = late().map(|late| late.map_or(0, |late| late.cents as i64)).collect();
    let forfeits: Vec<i64> = late().map(|late| late.map_or(0, |late| late.forfeited as i64)).collect();
    let insert = "INSERT INTO postings
        SELECT (SELECT coalesce(max(position), 0) FROM postings) + turn, $1,
               account, seq, hash, change, late_payee, late, forfeited
        FROM unnest($2::bytea[], $3::bigint[], $4::bytea[], $5::bigint[], $6::bytea[], $7::bigint[],
                    $8::bigint[])
        WITH ORDINALITY AS posting (account, seq, hash, change, late_payee, late, forfeited, turn)";
    primary
        .client
        .execute(insert, &[&number, &accounts, &seqs, &hashes, &changes, &payees, &credits, &forfeits])
        .await?;
    Ok(())
}

/// The notes that meet a condition in SQL.
async fn read_notes(primary: &Primary, condition: &str) -> Result<Notes, DatabaseError> {
    let select = format!(
        "SELECT kind, subject, value FROM notes WHERE {condition} AND (kind, subject) > ($1, $2)
         ORDER BY kind, subject LIMIT $3"
    );
    let (mut notes, mut last) = (Notes::new(), (String::new(), String::new()));
    loop {
        let rows = primary.client.query(&select, &[&last.0, &last.1, &(PIECE_ROWS as i64)]).await?;
        for row in &rows {
            last = (row.try_get(0)?, row.try_get(1)?);
            notes.insert(Note::decode(&last.0, &last.1)?, row.try_get::<_, i64>(2)? as u64);
        }
        if rows.len() < PIECE_ROWS {
            return Ok(notes);
        }
        primary.note_progress();
    }
}

async fn write_notes(primary: &Primary, changes: &NoteChanges) -> Result<(), DatabaseError> {
    for piece in Vec::from_iter(changes).chunks(PIECE_ROWS) {
        write_some_notes(primary, piece).await?;
        primary.note_progress();
    }
    Ok(())
}

async fn write_some_notes(primary: &Primary, changes: &[(&Note, &Option<u64>)]) -> Result<(), DatabaseError> {
    let (kinds, subjects): (Vec<&str>, Vec<String>) = changes.iter().map(|(note, _)| note.encode()).unzip();
    let values: Vec<Option<i64>> = changes.iter().map(|(_, value)| value.map(|value| value as i64)).collect();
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

    /// Does some work on the primary, which must make progress `within` this time. Any failure ends the connection, so the next work looks for the primary again.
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
            let result = primary.unless_stalled(within, work(&primary)).await;
            self.servers.last_failed =
                if matches!(result, Err(DatabaseError::Failed(_))) { Some(primary.server) } else { None };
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
