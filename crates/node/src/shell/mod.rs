//! Runs a device as a process. The device has a thread to itself; links and HTTP share another.

mod drive;
mod fair_queue;
mod gate;
mod inbox;
mod nearby;
mod restore;

use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::thread::JoinHandle;

pub use drive::{Handle, Stopped, lane};
use kestrel_lattice::{Network, NodeCertificate};
use kestrel_link::{Links, Versions};
use kestrel_store::Folder;
use kestrel_wallet::Identity;
pub use restore::fetch_voucher;
use tokio::net::{TcpListener, TcpSocket};
use tokio::runtime::Runtime;
use tokio::signal::unix::{Signal, SignalKind, signal};

use crate::files::{self, BadFile};
use crate::{Device, api, unused_key};

/// The versions of the protocol that this build speaks.
pub const VERSIONS: Versions = versions(&kestrel_sync::Config::DEFAULT);

const fn versions(config: &kestrel_sync::Config) -> Versions {
    Versions { oldest: config.oldest_version, newest: config.newest_version }
}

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
    /// No peer would accept its identity.
    #[error("that key is not enrolled in this network: a kiosk must enrol it first")]
    NotEnrolled,
    /// No wallet would accept its certificate.
    #[error(
        "this network's agency did not sign that node certificate for this key: ask it to run `kestrel certify-node`"
    )]
    BadCertificate,
    /// That data folder cannot be opened.
    #[error("{}: {}", .0.display(), .1)]
    Store(PathBuf, kestrel_store::Error),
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
    handle: Handle,
    device: JoinHandle<io::Result<()>>,
    links: Links,
    listener: TcpListener,
    token: api::Token,
    signals: [Signal; 2],
}

impl Node {
    /// Recovers the device and opens the sockets. Nothing is heard or answered before [`Node::run`].
    pub fn start(config: &Options) -> Result<Self, Error> {
        Self::start_if(config, |_| Ok(()))
    }

    /// The same, if the recovered device passes `check`. No link is up by then.
    pub fn start_if(
        config: &Options,
        check: impl FnOnce(&Device<Folder>) -> Result<(), String>,
    ) -> Result<Self, Error> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let _inside = runtime.enter();
        let signals = [signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?];

        let (network, identity) = (config.network.clone(), config.identity.clone());
        if !identity.belongs_to(&network) {
            return Err(Error::NotEnrolled);
        }
        let certificate = checked_certificate(config)?;
        let open = if config.light { Device::open_light } else { Device::open };
        let mut device = Folder::create(&config.data)
            .and_then(|folder| open(folder, &network, identity.clone(), rand::random()))
            .map_err(|error| Error::Store(config.data.clone(), error))?;
        check(&device).map_err(Error::Refused)?;
        device.set_config(config.sizes);
        if let Some(certificate) = certificate {
            device.certify(certificate);
        }
        tracing::info!(address = %identity.address(), blocks = api::Counts::of(&device).blocks, "started");

        // A client that can connect must find the token and the address written. For their order, see `files::read_api`.
        let socket = bind(config.api).map_err(|error| Error::Api(config.api, error))?;
        files::write_api_address(&config.data, socket.local_addr()?)?;
        let token = files::write_token(&config.data, &identity.key, socket.local_addr()?.port())?;
        let listener =
            runtime.block_on(async { socket.listen(API_BACKLOG) }).map_err(|error| Error::Api(config.api, error))?;
        let (returning, look_ups) = restore::Returning::new();
        let (links, events) = Links::start(
            config.listen,
            gate::Enrolled { network, identity, returning, versions: versions(&config.sizes) },
        )?;
        config.dial.iter().for_each(|address| _ = links.dial(address.clone()));
        if config.discover {
            runtime.spawn(nearby::Nearby::start(&config.network, &config.identity.address(), links.clone())?.run());
        }
        // This comes late, so that a start that fails keeps the marker. A full node removes it too, since it will sign.
        if let Some(key_file) = &config.key_file {
            let is_unused = unused_key::take(key_file)?;
            if is_unused {
                tracing::info!("this is the first start of a new key");
                device.declare_new_key()?;
            }
        }
        let (handle, device) = drive::spawn(device, links.clone(), events)?;
        runtime.spawn(look_ups.run(handle.clone()));
        Ok(Self { runtime, handle, device, links, listener, token, signals })
    }

    /// A way to reach the device from other threads.
    pub fn handle(&self) -> Handle {
        self.handle.clone()
    }

    /// Serves until SIGTERM, Ctrl-C, [`Handle::stop`] or a failure of the disk. `more` is served beside its own API.
    pub fn run(self, more: api::Site) -> Result<(), Error> {
        let Self { runtime, handle, device, links, listener, token, signals: [mut terminate, mut interrupt] } = self;
        runtime.block_on(async {
            tokio::select! {
                served = api::of_node(handle.clone()).merge(more).serve(listener, token) => served?,
                () = handle.stopped() => {}
                _ = terminate.recv() => {}
                _ = interrupt.recv() => {}
            }
            handle.stop();
            links.shutdown().await;
            io::Result::Ok(())
        })?;
        runtime.shutdown_background();
        Ok(device.join().expect("a panic on the device's thread is a bug")?)
    }
}

/// The certificate to run with. One that seems to have expired is kept, since wallets judge that by the ledger's clock.
fn checked_certificate(config: &Options) -> Result<Option<NodeCertificate>, Error> {
    let Some(certificate) = config.certificate else { return Ok(None) };
    if config.light {
        return Ok(None);
    }
    if !certificate.is_signed_for(&config.network, &config.identity.address()) {
        return Err(Error::BadCertificate);
    }
    let now = api::minute();
    if now < certificate.expires {
        tracing::info!(days_left = (certificate.expires - now) / (24 * 60), "this is a certified node");
    } else {
        tracing::warn!(
            "this node's certificate has expired, so light wallets will not rely on it: ask the agency to run \
             `kestrel certify-node` again, install the answer with `kestrel key accept`, and restart"
        );
    }
    Ok(Some(certificate))
}

/// The connections that may wait for the API to accept them.
const API_BACKLOG: u32 = 1024;

/// A socket that has its port, and accepts no connections yet.
fn bind(address: SocketAddr) -> std::io::Result<TcpSocket> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4()? } else { TcpSocket::new_v6()? };
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    Ok(socket)
}
