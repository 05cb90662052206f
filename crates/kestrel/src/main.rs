//! The command line: parse, call, print.

mod dump;
mod forge;
mod ledger;

use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use clap::{Args, Parser, Subcommand};
use kestrel_node::{Config, Node};

/// An offline payment mesh for flood relief.
#[derive(Parser)]
#[command(version)]
struct Cli {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Run a phone, or with --ledger a gateway
    Node {
        #[command(flatten)]
        device: DeviceArgs,
        /// Keep a link to this node; may be repeated
        #[arg(long, value_name = "HOST:PORT")]
        peer: Vec<String>,
        /// Keep an uplink to this ledger; may be repeated
        #[arg(long, value_name = "HOST:PORT")]
        ledger: Vec<String>,
    },
    /// Run the settlement ledger
    Ledger(ledger::Args),
    /// Make a network's ledger. Do this once only: a second would sign every checkpoint's number again
    CreateLedger {
        /// The network's public keys
        #[arg(long, value_name = "FILE")]
        network: PathBuf,
        #[command(flatten)]
        books: ledger::Place,
    },
    /// Print a ledger's postings as CSV, in the order applied
    Postings(ledger::Place),
    /// Start a whole mesh of processes, load it, and check the promises
    Sim(kestrel_sim::Args),
    /// Sign a trace of payments into a test network
    Forge(forge::Args),
    /// Print every block of a stopped node as CSV
    Dump {
        /// The node's data folder
        #[arg(long, value_name = "DIR")]
        data: PathBuf,
        /// If it is a ledger whose books are in PostgreSQL, their URL
        #[arg(long, value_name = "URL")]
        database: Option<String>,
    },
}

#[derive(Args)]
struct DeviceArgs {
    /// The network's public keys
    #[arg(long, value_name = "FILE")]
    network: PathBuf,
    /// This device's key
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// Where it keeps its blocks
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
    /// The UDP address for links to other nodes
    #[arg(long, value_name = "IP:PORT")]
    listen: SocketAddr,
    /// The TCP address for the HTTP API
    #[arg(long, value_name = "IP:PORT")]
    api: SocketAddr,
}

impl DeviceArgs {
    fn config(self, dial: Vec<String>) -> Config {
        let Self { network, key, data, listen, api } = self;
        Config { network, key, data, listen, api, dial }
    }
}

fn main() -> ExitCode {
    tracing_subscriber::fmt().with_writer(std::io::stderr).with_target(false).init();
    match run(Cli::parse().command) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("kestrel: {error:#}");
            ExitCode::FAILURE
        }
    }
}

fn run(command: Command) -> Result<()> {
    match command {
        Command::Node { device, peer, ledger } => Ok(Node::start(&device.config([peer, ledger].concat()))?.run()?),
        Command::Ledger(args) => ledger::run(args),
        Command::CreateLedger { network, books } => ledger::create(&network, &books),
        Command::Postings(books) => ledger::postings(&books),
        Command::Sim(args) => kestrel_sim::run(args),
        Command::Forge(args) => forge::run(&args),
        Command::Dump { data, database } => dump::run(&data, database.as_deref()),
    }
}
