//! A connection to whichever PostgreSQL server is the primary now.

use std::cell::Cell;
use std::error::Error;
use std::future::poll_fn;
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncWrite};
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::Instant;
use tokio_postgres::config::{Host, SslMode, TargetSessionAttrs};
use tokio_postgres::error::{Severity, SqlState};
use tokio_postgres::{AsyncMessage, Client, Config, Connection};
use tokio_postgres_rustls::MakeRustlsConnect;

use super::DatabaseError;
use super::tls::Tls;

const CONNECT_WITHIN: Duration = Duration::from_secs(3);
const HEAD_START: Duration = Duration::from_secs(1);
/// A standby that has refused is asked again this soon, since it may be about to be promoted.
const ASK_AGAIN: Duration = Duration::from_millis(250);

/// A frozen process must not keep the other from its turn, and one that has given up must not queue for ever.
/// Compiling a query costs more than it saves here.
const SETTINGS: &str = "SET synchronous_commit = on; SET idle_in_transaction_session_timeout = '5s';
    SET lock_timeout = '8s'; SET default_transaction_isolation = 'read committed'; SET jit = off";

/// The position of the log that is given, or else the present one, and whether the synchronous standbys have flushed it.
/// The setting begins with how many must, as in `ANY 2 (a, b, c)`, unless that is one.
const STANDBYS_HAVE_FLUSHED: &str = r"
    SELECT wanted::text,
           (SELECT count(*) FROM pg_stat_replication WHERE sync_state IN ('sync', 'quorum') AND flush_lsn >= wanted)
           >= coalesce(substring(current_setting('synchronous_standby_names')
                                 FROM '(?i)^\s*(?:any|first)?\s*(\d+)\s*\(')::bigint, 1)
    FROM coalesce($1::text::pg_lsn, pg_current_wal_flush_lsn()) AS wanted";
/// The standby normally has a commit when that returns. But the position may include another session's later writes.
const FLUSHED_WITHIN: Duration = Duration::from_secs(3);
const ASK_STANDBY_AGAIN: Duration = Duration::from_millis(5);

/// The servers that a URL names.
pub struct Servers {
    each: Vec<Config>,
    connector: MakeRustlsConnect,
    /// The one that last failed as the primary. It may have been deposed, and still take connections.
    pub last_failed: Option<usize>,
}

/// A session on the primary. Dropping it closes the socket, even if the server never answers again.
pub struct Primary {
    pub client: Client,
    /// Its position in the URL.
    pub server: usize,
    driver: AbortHandle,
    /// When the present work began, or last finished a piece.
    progress_at: Cell<Instant>,
}

impl Servers {
    pub fn parse(url: &str) -> Result<Self, DatabaseError> {
        let (url, tls) = Tls::take_from(url, |name| std::env::var(name).ok())?;
        let all = url.parse::<Config>().ok().filter(|all| !all.get_hosts().is_empty()).ok_or(DatabaseError::BadUrl)?;
        let servers = all.get_hosts().iter().enumerate().map(|(index, host)| {
            let mut one = Config::new();
            match host {
                Host::Tcp(name) => one.host(name).ssl_mode(tls.ssl_mode()),
                #[cfg(unix)]
                Host::Unix(path) => one.host_path(path).ssl_mode(SslMode::Disable),
            };
            all.get_ports().get(index).or(all.get_ports().first()).map(|port| one.port(*port));
            all.get_hostaddrs().get(index).map(|address| one.hostaddr(*address));
            all.get_user().map(|user| one.user(user));
            // A password in the environment does not show in a list of processes.
            let password = all.get_password().map(Vec::from).or(std::env::var("PGPASSWORD").ok().map(Vec::from));
            password.map(|password| one.password(password));
            all.get_dbname().map(|name| one.dbname(name));
            all.get_options().map(|options| one.options(options));
            one.channel_binding(all.get_channel_binding());
            one.application_name("kestrel").target_session_attrs(TargetSessionAttrs::ReadWrite);
            one
        });
        Ok(Self { each: servers.collect(), connector: tls.connector()?, last_failed: None })
    }

    /// Asks all at once, so that one that is frozen delays nothing. The others get a head start on one that has just failed.
    pub async fn primary(&self) -> Result<Primary, DatabaseError> {
        let deadline = Instant::now() + CONNECT_WITHIN;
        let last = if self.each.len() > 1 { self.last_failed } else { None };
        let attempt = |index: usize, server: Config, connector: MakeRustlsConnect| async move {
            let mut deadline = deadline;
            if last == Some(index) {
                tokio::time::sleep(HEAD_START).await;
                deadline += HEAD_START;
            }
            loop {
                match tokio::time::timeout_at(deadline, Primary::connect(index, &server, connector.clone())).await {
                    Ok(Err(_)) if Instant::now() + 2 * ASK_AGAIN < deadline => tokio::time::sleep(ASK_AGAIN).await,
                    outcome => return outcome,
                }
            }
        };
        let mut attempts: JoinSet<_> = self
            .each
            .iter()
            .enumerate()
            .map(|(index, server)| attempt(index, server.clone(), self.connector.clone()))
            .collect();
        let mut refusals = Vec::new();
        while let Some(attempt) = attempts.join_next().await {
            match attempt {
                Ok(Ok(Ok(primary))) => return Ok(primary),
                Ok(Ok(Err(error))) => refusals.push(describe(&error)),
                _ => refusals.push("no answer".into()),
            }
        }
        Err(DatabaseError::Failed(format!("no server is the primary ({})", refusals.join("; "))))
    }
}

impl Primary {
    async fn connect(
        index: usize,
        server: &Config,
        connector: MakeRustlsConnect,
    ) -> Result<Self, tokio_postgres::Error> {
        let mut connected = server.connect(connector.clone()).await;
        // As in libpq, `prefer` also serves a server that offers TLS, and then fails the handshake or admits this client only without.
        if let Err(error) = &connected
            && server.get_ssl_mode() == SslMode::Prefer
            && may_be_due_to_tls(error)
            && let Ok(plain) = server.clone().ssl_mode(SslMode::Disable).connect(connector).await
        {
            connected = Ok(plain);
        }
        let primary = Self::drive(index, connected?);
        primary.client.batch_execute(SETTINGS).await?;
        Ok(primary)
    }

    fn drive<S, T>(server: usize, (client, mut connection): (Client, Connection<S, T>)) -> Self
    where
        S: AsyncRead + AsyncWrite + Unpin + Send + 'static,
        T: AsyncRead + AsyncWrite + Unpin + Send + 'static,
    {
        let driver = tokio::spawn(async move {
            while let Some(Ok(message)) = poll_fn(|context| connection.poll_message(context)).await {
                if let AsyncMessage::Notice(notice) = message
                    && notice.parsed_severity() == Some(Severity::Warning)
                {
                    tracing::warn!("PostgreSQL says: {notice}");
                }
            }
        });
        Self { client, server, driver: driver.abort_handle(), progress_at: Cell::new(Instant::now()) }
    }

    /// Runs `work`, and gives it up once it has not called [`Primary::note_progress`] for the time `within`.
    pub async fn unless_stalled<T>(
        &self,
        within: Duration,
        work: impl Future<Output = Result<T, DatabaseError>>,
    ) -> Result<T, DatabaseError> {
        let mut work = std::pin::pin!(work);
        self.note_progress();
        while self.progress_at.get().elapsed() < within {
            if let Ok(result) = tokio::time::timeout_at(self.progress_at.get() + within, &mut work).await {
                return result;
            }
        }
        Err(DatabaseError::Failed("the primary did not answer".into()))
    }

    pub fn note_progress(&self) {
        self.progress_at.set(Instant::now());
    }

    /// Whether commits wait for a standby. If they do, this role must be allowed to see how far that has got.
    pub async fn is_replicated(&self) -> Result<bool, DatabaseError> {
        let select =
            "SELECT current_setting('synchronous_standby_names') <> '', pg_has_role('pg_read_all_stats', 'USAGE')";
        let row = self.client.query_one(select, &[]).await?;
        match (row.try_get(0)?, row.try_get(1)?) {
            (true, false) => Err(DatabaseError::StandbysHidden),
            (is_replicated, _) => Ok(is_replicated),
        }
    }

    /// The setting can change while the server runs, so each commit asks again.
    pub async fn require_fsync(&self) -> Result<(), DatabaseError> {
        let row = self.client.query_typed_one("SELECT current_setting('fsync')::boolean", &[]).await?;
        if row.try_get(0)? { Ok(()) } else { Err(DatabaseError::Unsynced) }
    }

    /// Commits. If commits wait for a standby, as they must where one is `required`, it succeeds only once that has it.
    pub async fn commit(&self, required: bool) -> Result<(), DatabaseError> {
        self.require_fsync().await?;
        let is_replicated = self.is_replicated().await?;
        if required && !is_replicated {
            return Err(DatabaseError::Unreplicated);
        }
        self.client.batch_execute("COMMIT").await?;
        if is_replicated { self.confirm_from_standbys().await } else { Ok(()) }
    }

    /// COMMIT also succeeds if its wait for the standby is cancelled or switched off. So only the standby's own position
    /// proves that it has the commit.
    async fn confirm_from_standbys(&self) -> Result<(), DatabaseError> {
        self.note_progress();
        let (deadline, mut position) = (Instant::now() + FLUSHED_WITHIN, None::<String>);
        loop {
            let row = self.client.query_one(STANDBYS_HAVE_FLUSHED, &[&position]).await?;
            if row.try_get(1)? {
                return Ok(());
            }
            if Instant::now() >= deadline {
                return Err(DatabaseError::Failed("no standby confirmed the commit".into()));
            }
            position = row.try_get(0)?;
            tokio::time::sleep(ASK_STANDBY_AGAIN).await;
        }
    }
}

impl Drop for Primary {
    fn drop(&mut self) {
        self.driver.abort();
    }
}

impl From<tokio_postgres::Error> for DatabaseError {
    fn from(error: tokio_postgres::Error) -> Self {
        match error.code() {
            Some(&SqlState::UNDEFINED_TABLE) => Self::Missing("that database".into()),
            Some(&SqlState::DUPLICATE_TABLE) => Self::Exists("that database".into()),
            _ => Self::Failed(describe(&error)),
        }
    }
}

/// A refusal by `pg_hba.conf`, or a handshake that has failed. The driver tells the second only by its words.
fn may_be_due_to_tls(error: &tokio_postgres::Error) -> bool {
    match error.code() {
        Some(code) => *code == SqlState::INVALID_AUTHORIZATION_SPECIFICATION,
        None => error.to_string().contains("TLS"),
    }
}

fn describe(error: &dyn Error) -> String {
    error.source().map_or_else(|| error.to_string(), |cause| format!("{error}: {cause}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_server_keeps_its_own_address() {
        let servers = Servers::parse("host=one,two hostaddr=127.0.0.2,127.0.0.3").unwrap().each;
        let addresses = Vec::from_iter(servers.iter().map(|server| format!("{:?}", server.get_hostaddrs())));
        assert_eq!(addresses, ["[127.0.0.2]", "[127.0.0.3]"]);
    }
}
