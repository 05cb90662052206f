//! `kestrel ledger`, `kestrel create-ledger` and `kestrel postings`. See `docs/ledger.md`.

pub mod backup;
pub mod replace;
pub mod settlement;

use std::io::{BufWriter, Write};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use kestrel_lattice::{Network, Posting};
use kestrel_ledger::{Database, DatabaseError, Postgres, Replication, Settings, Sqlite};
use kestrel_node::files;
use kestrel_store::Folder;

use crate::node::DeviceArgs;

const PAGE: u32 = 50_000;
/// A ledger that starts while the database has no primary waits this long for one.
const FAILOVER_WITHIN: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    device: DeviceArgs,
    /// Keep a second copy of the database in this folder, which should be on another disk
    #[arg(long, value_name = "DIR")]
    mirror: Option<PathBuf>,
    /// Keep the database in PostgreSQL instead: postgres://USER@HOST1,HOST2,HOST3/NAME, with PGPASSWORD if need be
    #[arg(long, value_name = "URL", conflicts_with = "mirror")]
    database: Option<String>,
    /// Use that database even if its commits wait for no standby
    #[arg(long, requires = "database")]
    unreplicated: bool,
    /// After a start, wait this long at most for the gateways to say which checkpoints they have. A ledger whose
    /// database has been restored waits without a limit
    #[arg(long, value_name = "SECONDS", default_value_t = Settings::ALONE.wait_for_gateways.as_secs() as u32)]
    wait_for_gateways: u32,
    /// Anchor a send whose money has not come after this long. The default is 14 days
    #[arg(long, value_name = "SECONDS", default_value_t = Settings::ALONE.deadline.as_secs() as u32)]
    deadline: u32,
    /// The same for a send of a proven cheat
    #[arg(long, value_name = "SECONDS", default_value_t = Settings::ALONE.cheat_deadline.as_secs() as u32)]
    cheat_deadline: u32,
}

/// Where the database is.
#[derive(clap::Args)]
#[group(required = true)]
pub struct Place {
    /// The ledger's data folder, for a database in SQLite
    #[arg(long, value_name = "DIR")]
    data: Option<PathBuf>,
    /// The URL of a database in PostgreSQL
    #[arg(long, value_name = "URL")]
    database: Option<String>,
}

pub fn run(args: Args) -> Result<()> {
    let Args { device, mirror, database, unreplicated, wait_for_gateways, deadline, cheat_deadline } = args;
    let mut config = device.config(Vec::new())?;
    let network = &config.network;
    // Opening the database may repair it, which must not happen under a process that is using it.
    if config.data.exists() {
        Folder::lock(&config.data).with_context(|| config.data.display().to_string())?;
    }
    let (database, settings) = match database {
        None => kestrel_ledger::open(&config.data, mirror.as_deref(), network)?,
        Some(url) => {
            let has_own = !matches!(Sqlite::in_folder(&config.data), Err(DatabaseError::Missing(_)));
            ensure!(
                !has_own,
                "{} has a database of its own, and a network must have only one ledger",
                config.data.display()
            );
            open_database(&url, if unreplicated { Replication::Waived } else { Replication::Required }, network)?
        }
    };
    // Only the database knows whether it belongs to the network's first ledger key or a later one.
    config.network = database.network().clone();
    ensure!(config.identity.key.public() == *config.network.ledger(), "that is not the key of this network's ledger");
    let [wait_for_gateways, deadline, cheat_deadline] =
        [wait_for_gateways, deadline, cheat_deadline].map(|seconds| Duration::from_secs(seconds.into()));
    let settings = Settings { wait_for_gateways, deadline, cheat_deadline, ..settings };
    let console = |handle| {
        _ = crate::client::offer_page(&config.data);
        kestrel_web::page("console").merge(kestrel_web::console::site(handle, &config, 0))
    };
    Ok(kestrel_ledger::run(&config, database, settings, console)?)
}

fn open_database(
    url: &str,
    replication: Replication,
    network: &Network,
) -> Result<(Box<dyn Database + Send>, Settings)> {
    let deadline = Instant::now() + FAILOVER_WITHIN;
    let mut database = loop {
        match Postgres::open(url, replication) {
            Err(error @ DatabaseError::Failed(_)) if Instant::now() < deadline => {
                tracing::warn!("{error}; trying again")
            }
            opened => break opened?,
        }
        std::thread::sleep(Duration::from_secs(1));
    };
    ensure!(database.network() == network, DatabaseError::Foreign("that database".into()));
    database.check_for_copy()?;
    if replication == Replication::Required {
        return Ok((Box::new(database), Settings::REDUNDANT));
    }
    tracing::warn!(
        "commits need no standby (--unreplicated): if the database goes back in time, only a gateway can tell"
    );
    Ok((Box::new(database), Settings::ALONE))
}

pub fn create(network: &Path, place: &Place) -> Result<()> {
    let network = files::read_network(network)?;
    let created = match (&place.database, &place.data) {
        (Some(url), None) => Postgres::create(url, &network),
        (None, Some(dir)) => kestrel_ledger::create(dir, &network),
        _ => bail!("a ledger is in one place: give either --data or --database"),
    };
    Ok(created?)
}

/// Opens a database only to read it.
pub fn read(data: Option<&Path>, database: Option<&str>) -> Result<Box<dyn Database>, DatabaseError> {
    Ok(match database {
        Some(url) => Box::new(Postgres::open(url, Replication::Waived)?),
        None => Box::new(Sqlite::in_folder(data.expect("the command line names a folder or a database"))?),
    })
}

pub fn postings(place: &Place) -> Result<()> {
    let mut database = read(place.data.as_deref(), place.database.as_deref())?;
    let mut out = BufWriter::with_capacity(1 << 16, std::io::stdout().lock());
    writeln!(out, "{}", Posting::HEADER)?;
    let mut printed = 0;
    while let page @ [_, ..] = &database.postings(printed, PAGE)?[..] {
        page.iter().try_for_each(|posting| writeln!(out, "{posting}"))?;
        printed += page.len() as u64;
    }
    Ok(out.flush()?)
}
