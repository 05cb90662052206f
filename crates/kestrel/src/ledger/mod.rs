//! `kestrel ledger`, `kestrel create-ledger` and `kestrel postings`. See `docs/ledger.md`.

pub mod backup;
pub mod notaries;
pub mod replace;
pub mod settlement;

use std::io::{BufWriter, Write};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use kestrel_lattice::{Network, Posting};
use kestrel_ledger::{BEGAN_EMPTY, Database, DatabaseError, Note, Postgres, Replication, Settings, Sqlite, Survey};
use kestrel_node::{files, unused_key};
use kestrel_store::Folder;

use crate::node::DeviceArgs;

/// A ledger that starts while the database has no primary waits this long for one.
const FAILOVER_WITHIN: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    device: DeviceArgs,
    // Gains a ledger that loses no checkpoint with one disk; what that saves in downtime was not measured. Off because
    // it needs a second disk, which only the operator can name. It is also slower: 46,000 to 55,000 blocks a second
    // with both copies on one disk, against 72,000 to 89,000. Turn it on for any real ledger that is not on PostgreSQL.
    // See journal/ledger.md.
    /// Keep a second copy of the database in this folder, which should be on another disk
    #[arg(long, value_name = "DIR")]
    mirror: Option<PathBuf>,
    // Gains a ledger that outlives its machine: in one failover a payment was final about 25 s after the kill. Off
    // because it needs a cluster that somebody runs, and settles 42,000 to 52,000 blocks a second on three servers,
    // against SQLite's 72,000 to 89,000. Turn it on where there is such a cluster. See journal/ledger.md and
    // journal/b21-failover.md.
    /// Keep the database in PostgreSQL instead: postgres://USER@HOST1,HOST2,HOST3/NAME, with PGPASSWORD if need be
    #[arg(long, value_name = "URL", conflicts_with = "mirror")]
    database: Option<String>,
    // Gains a ledger on one PostgreSQL server, at 50,000 to 56,000 blocks a second against 42,000 to 52,000 on three.
    // Off because a lost server then takes checkpoints with it that phones already call final. Turn it on only for
    // trials and tests. See journal/ledger.md.
    /// Use that database even if its commits wait for no standby
    #[arg(long, requires = "database")]
    unreplicated: bool,
    /// The roster from `kestrel appoint-notaries`, which is read again when it changes [default: notaries.json beside
    /// the network's file]
    #[arg(long, value_name = "FILE")]
    notaries: Option<PathBuf>,
    // Gains an end to the wait of a send whose money was invented, with no word from the agency; that was not measured.
    // Off because honest money can be weeks on its way, and a forced send is rejected for good. Turn it on only if no
    // part of the mesh can be cut off for that long. See journal/b12-deadline.md.
    /// Anchor a send whose money has not come after this long, which rejects it for good even if it is honest. By
    /// default only `kestrel settlement force` does that
    #[arg(long, value_name = "SECONDS")]
    deadline: Option<u32>,
    /// Anchor a proven cheat's waiting send, or one that keeps a double spend undecided, after this long
    #[arg(long, value_name = "SECONDS", default_value_t = Settings::DEFAULT.cheat_deadline.as_secs() as u32)]
    cheat_deadline: u32,
    /// Close at most so many accounts in any 24 hours. It bounds what a thief of the agency's key can take
    #[arg(long, value_name = "ACCOUNTS", default_value_t = Settings::DEFAULT.daily_closings)]
    daily_closings: usize,
}

/// Where the database is. A place on the command line wins over any in the configuration file.
pub struct Place {
    data: Option<PathBuf>,
    database: Option<String>,
}

#[derive(clap::Args)]
struct PlaceFlags {
    /// The ledger's data folder, for a database in SQLite
    #[arg(long, value_name = "DIR")]
    data: Option<PathBuf>,
    /// The URL of a database in PostgreSQL
    #[arg(long, value_name = "URL")]
    database: Option<String>,
}

impl clap::Args for Place {
    fn augment_args(command: clap::Command) -> clap::Command {
        PlaceFlags::augment_args(command)
    }

    fn augment_args_for_update(command: clap::Command) -> clap::Command {
        PlaceFlags::augment_args_for_update(command)
    }
}

impl clap::FromArgMatches for Place {
    fn from_arg_matches(matches: &clap::ArgMatches) -> Result<Self, clap::Error> {
        let PlaceFlags { data, database } = PlaceFlags::from_arg_matches(matches)?;
        let is_typed = |flag| matches.value_source(flag) == Some(clap::parser::ValueSource::CommandLine);
        if is_typed("data") {
            Ok(Self { data, database: if is_typed("database") { database } else { None } })
        } else if database.is_some() {
            Ok(Self { data: None, database })
        } else if data.is_some() {
            Ok(Self { data, database })
        } else {
            let kind = clap::error::ErrorKind::MissingRequiredArgument;
            Err(clap::Error::raw(kind, "say where the database is, with --data DIR or --database URL"))
        }
    }

    fn update_from_arg_matches(&mut self, matches: &clap::ArgMatches) -> Result<(), clap::Error> {
        *self = Self::from_arg_matches(matches)?;
        Ok(())
    }
}

pub fn run(args: Args) -> Result<()> {
    let Args { device, mirror, database, unreplicated, notaries, deadline, cheat_deadline, daily_closings } = args;
    let roster_file = notaries::roster_file(notaries, &device.network);
    let is_shared = database.is_some();
    let mut config = device.config(Vec::new())?;
    let network = &config.network;
    // Opening the database may repair it, which must not happen under a process that is using it.
    if config.data.exists() {
        Folder::lock(&config.data).with_context(|| config.data.display().to_string())?;
    }
    let lock_mirror = || {
        let dir = mirror.as_ref().filter(|dir| dir.is_dir());
        dir.map(|dir| Folder::lock(dir).with_context(|| dir.display().to_string())).transpose()
    };
    lock_mirror()?;
    // Before the database is opened, so that the earlier release can go on until the notaries are ready.
    let roster = notaries::read(&roster_file.context(notaries::NONE_APPOINTED)?, network)?;
    let mut database = match database {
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
    // It exists by now. No backup or restore may write to it while the ledger runs.
    let _mirror = lock_mirror()?;
    // The network's file names only the first ledger key. If the database is lost, the notaries know of a later one.
    let key = config.identity.key.public();
    if key != *database.network().ledger() && database.tip()?.number == 0 {
        let survey = Survey::take(network, &config.identity, Some(roster.rosters.clone()), Vec::new());
        let later = survey.network().filter(|later| *later.ledger() == key).context(
            "that is not the key of this network's ledger, as far as its empty database and the notaries in reach know",
        )?;
        database.follow_key(later)?;
    }
    config.network = config.network.with_handover(database.network().handover());
    ensure!(
        config.identity.key.public() == *config.network.ledger(),
        "that is not the key of this network's ledger, as far as its database knows. If that database is from before the \
         key was named, restore a later backup, or make an empty one with `kestrel create-ledger` for the notaries to fill"
    );
    // The file of the network's keys names only the first ledger key, so gateways know a later one by its voucher alone.
    ensure!(
        config.network.handover().is_none() || config.identity.enrolment.is_some(),
        "this ledger key has replaced an earlier one, and has no voucher, so no gateway would link to it. Give what \
         `kestrel key public` prints to `kestrel enrol` at the agency's node or a kiosk, and its answer to `kestrel key accept`"
    );
    // A forged network has no folder of the agency's to show that it is new, but its ledger has never run.
    if config.key_file.as_deref().is_some_and(unused_key::is_forged)
        && database.notes()?.get(&Note::Restored) == Some(&BEGAN_EMPTY)
    {
        database.write_notes(&[(Note::Restored, None)].into())?;
    }
    if is_shared {
        make_reset_salt(&config.data).with_context(|| config.data.display().to_string())?;
    }
    let seconds = |seconds: u32| Duration::from_secs(seconds.into());
    let settings = Settings {
        deadline: deadline.map(seconds),
        cheat_deadline: seconds(cheat_deadline),
        daily_closings,
        ..Settings::DEFAULT
    };
    let console = |handle| {
        _ = crate::client::offer_page(&config.data);
        kestrel_web::page("console").merge(kestrel_web::console::site(handle, None, &config, 0))
    };
    Ok(kestrel_ledger::run(&config, database, settings, roster, console)?)
}

/// Two processes that share a database have one key. The salt is kept, so that gateways notice a restart at once.
fn make_reset_salt(data: &Path) -> Result<()> {
    let (_lock, file) = (Folder::create(data)?, data.join(kestrel_node::RESET_SALT_FILE));
    if !file.exists() {
        files::replace(&file, 0o600, &rand::random::<[u8; 16]>())?;
    }
    Ok(())
}

fn open_database(url: &str, replication: Replication, network: &Network) -> Result<Box<dyn Database + Send>> {
    let deadline = Instant::now() + FAILOVER_WITHIN;
    let database = loop {
        match Postgres::open(url, replication) {
            Err(error @ DatabaseError::Failed(_)) if Instant::now() < deadline => {
                tracing::warn!("{error}; trying again")
            }
            opened => break opened?,
        }
        std::thread::sleep(Duration::from_secs(1));
    };
    ensure!(database.network() == network, DatabaseError::Foreign("that database".into()));
    if replication == Replication::Waived {
        tracing::warn!(
            "commits need no standby (--unreplicated): if the database goes back in time, the notaries must refill it"
        );
    }
    Ok(Box::new(database))
}

pub fn create(network: &Path, place: &Place) -> Result<()> {
    let network = files::read_network(network)?;
    let created = match (&place.database, &place.data) {
        (Some(url), None) => Postgres::create_replacement(url, &network),
        (None, Some(dir)) => kestrel_ledger::create_replacement(dir, &network),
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
    // The ledger has signed the entries, while damage to the table of postings would go unnoticed.
    for number in 1..=database.tip()?.number {
        let entry = database.entry(number)?;
        entry.postings(database.network()).try_for_each(|posting| writeln!(out, "{posting}"))?;
    }
    Ok(out.flush()?)
}
