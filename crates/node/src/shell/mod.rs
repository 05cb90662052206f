//! Runs a device as a process. The device has one thread and HTTP another. A light wallet's links run on the first, and a full
//! node's on the second.

mod nearby;

use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;

use kestrel_lattice::{Network, NodeCertificate};
use kestrel_link::{Socket, Transports};
use kestrel_phone::{Config, Handle, Phone, Recovered, Running, StartError};
use kestrel_store::Folder;
use kestrel_wallet::Identity;
use nearby::Nearby;
use tokio::runtime::Runtime;
use tokio::signal::unix::{Signal, SignalKind, signal};

use crate::files::{self, BadFile};
use crate::lasting_files::LastingFiles;
use crate::{Device, api, limit_copy, unused_key};

/// How to run a node.
#[derive(Clone)]
pub struct Options {
    /// The network.
    pub network: Network,
    /// This device's key.
    pub identity: Identity,
    /// The file that the key came from, which may be [marked as unused](unused_key).
    pub key_file: Option<PathBuf>,
    /// The agency's certificate for this key, which makes a full node a certified node. A light wallet ignores it.
    pub certificate: Option<NodeCertificate>,
    /// Its data folder, which is created if it is missing.
    pub data: PathBuf,
    /// A folder for [`Recovered::open_guard`]. The default is beside the key file.
    pub guard: Option<PathBuf>,
    /// The UDP address for links.
    pub listen: SocketAddr,
    /// The TCP address for HTTP.
    pub api: SocketAddr,
    /// Each `HOST:PORT` to keep a link to.
    pub dial: Vec<String>,
    /// Whether to find this network's other nodes on the local network, by mDNS.
    pub discover: bool,
    /// Whether to run as a light wallet.
    pub light: bool,
    /// The sizes at which the protocol and the store change their ways.
    pub sizes: kestrel_sync::Config,
}

/// Why a node could not start, or had to stop.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// One of the small files in the data folder cannot be used.
    #[error(transparent)]
    File(#[from] BadFile),
    /// The device cannot start.
    #[error(transparent)]
    Start(#[from] StartError),
    /// The check given to [`Node::start_if`] failed.
    #[error("{0}")]
    Refused(String),
    /// Links cannot be started.
    #[error(transparent)]
    Links(#[from] kestrel_link::Error),
    /// The API's address cannot be had.
    #[error("cannot listen on TCP {0}: {1}")]
    Api(SocketAddr, io::Error),
    /// mDNS cannot be started.
    #[error("cannot look for phones nearby")]
    Discovery(#[from] mdns_sd::Error),
    /// A thread, a signal or the disk failed.
    #[error("the system failed")]
    System(#[from] io::Error),
}

/// A node that has recovered its state and opened its sockets.
pub struct Node {
    runtime: Runtime,
    running: Running,
    port: api::Port,
    site: api::Site,
    signals: [Signal; 2],
}

impl Node {
    /// Recovers the device and opens the sockets. No client is answered before [`Node::run`].
    pub fn start(config: &Options) -> Result<Self, Error> {
        Self::start_if(config, |_| Ok(()))
    }

    /// The same, if the recovered device passes `check`. No link is up by then.
    pub fn start_if(
        config: &Options,
        check: impl FnOnce(&Device<Folder>) -> Result<(), String>,
    ) -> Result<Self, Error> {
        Self::open(config, None, check)
    }

    /// [`Node::start`], on the port of a [first run](crate::first_run) that has just ended, if there was one.
    pub fn start_on(config: &Options, port: Option<api::Port>) -> Result<Self, Error> {
        Self::open(config, port, |_| Ok(()))
    }

    fn open(
        config: &Options,
        port: Option<api::Port>,
        check: impl FnOnce(&Device<Folder>) -> Result<(), String>,
    ) -> Result<Self, Error> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let _inside = runtime.enter();
        let signals = [signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?];

        let Options { network, identity, certificate, data, light, sizes, .. } = config.clone();
        let (guard, owner) = (config.guard.as_deref(), identity.address());
        if let Some(folder) = guard {
            // Lasting files can go only into a folder that exists. Opening the guard reports a failure.
            _ = Folder::create(folder);
        }
        let lasting = config.key_file.as_deref().map(|key_file| LastingFiles { key_file, guard, data: &data, owner });
        let limit_copy = lasting.as_ref().map(limit_copy::choose).transpose()?;
        let notice_copy = lasting.as_ref().map(LastingFiles::notice).transpose()?;
        let pin_file = lasting.as_ref().map(LastingFiles::pin).transpose()?;
        let callers_file = lasting.as_ref().map(|lasting| lasting.place("callers")).transpose()?;
        let guard_folder = config.key_file.as_deref().map(|key| files::beside_key(key, ".guard")).transpose()?;
        let mut recovered = Recovered::open(Config {
            certificate,
            limit_copy,
            notice_copy,
            pin_file,
            callers_file,
            guard_folder,
            light,
            sizes,
            ..Config::new(network, identity, data)
        })?;
        check(recovered.device()).map_err(Error::Refused)?;
        if let Some(folder) = &config.guard {
            recovered.open_guard(folder)?;
        }
        let identity = &config.identity;
        tracing::info!(address = %identity.address(), blocks = api::Counts::of(recovered.device()).blocks, "started");

        let port = match port {
            Some(port) => port,
            None => api::Port::open(config.api, &config.data)?,
        };
        let udp = Socket::bind(config.listen)?;
        let (nearby, site) = Nearby::start(&config.network, &identity.key, &udp, config.discover)?;
        let site = site.merge(api::page_storage::site(config.key_file.as_deref(), &config.data)?);
        // This comes late, so that a start that fails keeps the marker. A full node removes it too, since it will sign.
        if let Some(key_file) = &config.key_file
            && unused_key::take(key_file)?
        {
            recovered.declare_new_key()?;
        }
        if config.key_file.as_deref().is_some_and(unused_key::take_forged) {
            recovered.declare_first_start();
        }
        let running = recovered.start(Transports { udp: Some(udp), radio: None })?;
        config.dial.iter().for_each(|address| _ = running.links().dial(address.clone()));
        runtime.spawn(nearby.run(running.links().clone()));
        Ok(Self { runtime, running, port, site, signals })
    }

    /// The device's calls.
    pub fn phone(&self) -> Phone {
        self.running.phone().clone()
    }

    /// A way to reach the device itself from other threads.
    pub fn handle(&self) -> Handle {
        self.running.phone().handle().clone()
    }

    /// Serves until SIGTERM, Ctrl-C, [`Handle::stop`] or a failure of the disk. `more` is served beside its own API.
    pub fn run(self, more: api::Site) -> Result<(), Error> {
        let Self { runtime, running, port, site, signals: [mut terminate, mut interrupt] } = self;
        let stopped = runtime.block_on(async {
            let phone = running.phone();
            tokio::select! {
                served = port.serve(api::of_node(phone, running.peers()).merge(site).merge(more)) => served?,
                () = phone.handle().stopped() => {}
                _ = terminate.recv() => {}
                _ = interrupt.recv() => {}
            }
            running.stop().await
        });
        runtime.shutdown_background();
        Ok(stopped?)
    }
}
