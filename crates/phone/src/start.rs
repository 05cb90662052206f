//! Recovering a device from its folder, running it, and stopping it.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::thread::JoinHandle;

use kestrel_device::Device;
use kestrel_lattice::{Network, NodeCertificate};
use kestrel_link::{Clock, Links, SystemClock, Transports};
use kestrel_store::{Folder, wallet_log_file};
use kestrel_wallet::Identity;

use crate::calls::limit::LimitFile;
use crate::calls::pin::PinLock;
use crate::notice::NoticeCopy;
use crate::restore::Returning;
use crate::{Peers, Phone, driver, gate, guard_folder};

/// What a device starts from.
#[derive(Clone)]
pub struct Config {
    /// The network.
    pub network: Network,
    /// This device's key.
    pub identity: Identity,
    /// The agency's certificate for this key, which makes a full node a certified node. A light wallet ignores it.
    pub certificate: Option<NodeCertificate>,
    /// Its data folder, which is created if it is missing.
    pub data: PathBuf,
    /// A file for a copy of the owner's limit, which should be kept with the key and outside the data folder. Without one, a lost
    /// folder sets the limit to 0. For a key that is restored from its phrase, see [`crate::mark_limit_unknown`].
    pub limit_copy: Option<PathBuf>,
    /// A file for a copy of the agency's notice, which should be kept with the key too. Without one, an old or lost data folder
    /// lacks the latest notice until the device meets a peer.
    pub notice_copy: Option<PathBuf>,
    /// The file for the owner's PIN, which should be kept with the key too. Without one, the PIN goes with a lost data folder.
    pub pin_file: Option<PathBuf>,
    /// The file for the addresses that have dialled this device, which should be kept with the key too. Without one, the owner signs
    /// nothing for 40 s after each restart, since a peer that rests may take so long to notice it.
    pub callers_file: Option<PathBuf>,
    /// The folder for the guard, by which a restored data folder is noticed. No backup should have it, so Android's
    /// `noBackupFilesDir` suits. Without one, or if it cannot be used, the guard is `DATA.guard`, beside the data folder.
    pub guard_folder: Option<PathBuf>,
    /// Whether to run as a light wallet.
    pub light: bool,
    /// The sizes at which the protocol and the store change their ways.
    pub sizes: kestrel_sync::Config,
    /// The clock of the device and its links.
    pub clock: Arc<dyn Clock>,
}

impl Config {
    /// A light wallet on the system's clock.
    pub fn new(network: Network, identity: Identity, data: PathBuf) -> Self {
        let (sizes, clock) = (kestrel_sync::Config::DEFAULT, Arc::new(SystemClock));
        Self {
            network,
            identity,
            certificate: None,
            limit_copy: None,
            notice_copy: None,
            pin_file: None,
            callers_file: None,
            guard_folder: None,
            data,
            light: true,
            sizes,
            clock,
        }
    }
}

/// Why a device could not start.
#[derive(Debug, thiserror::Error)]
pub enum StartError {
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
    /// That folder cannot be the guard's.
    #[error("{}: the guard must be outside the data folder, or a restore would put it back too", .0.display())]
    GuardInDataFolder(PathBuf),
    /// No default folder can be the guard's.
    #[error(
        "nothing can be written beside the key or the data folder, so a restored data folder would go unnoticed: name a \
         folder for the guard with --guard"
    )]
    NoGuard,
    /// Links cannot be started.
    #[error(transparent)]
    Links(#[from] kestrel_link::Error),
    /// A thread or the disk failed.
    #[error("the system failed")]
    System(#[from] io::Error),
}

/// A device that has locked its folder and recovered its state. It has no links yet.
pub struct Recovered {
    device: Device<Folder>,
    config: Config,
    limit: LimitFile,
    has_guard: bool,
}

impl Recovered {
    /// Reads the data folder. This blocks, and on a full node it can take seconds.
    pub fn open(config: Config) -> Result<Self, StartError> {
        if !config.identity.belongs_to(&config.network) {
            return Err(StartError::NotEnrolled);
        }
        let certificate = checked_certificate(&config)?;
        let owner = config.identity.address();
        let had_wallet_log = config.data.join(wallet_log_file(&owner)).exists();
        let open = if config.light { Device::open_light } else { Device::open };
        let mut device = Folder::create(&config.data)
            .and_then(|folder| open(folder, &config.network, config.identity.clone(), rand::random()))
            .map_err(|error| StartError::Store(config.data.clone(), error))?;
        device.set_config(config.sizes);
        if let Some(certificate) = certificate {
            device.certify(certificate);
        }
        // A start on an empty folder may have been killed before it got this far.
        let is_folder_empty =
            device.owner().is_some_and(|owner| !had_wallet_log || owner.has_lost_chain() && !owner.has_logged_block());
        let limit =
            LimitFile::read(config.data.join(format!("limit-{owner}")), config.limit_copy.clone(), is_folder_empty);
        Ok(Self { device, config, limit, has_guard: false })
    }

    /// What was recovered.
    pub fn device(&self) -> &Device<Folder> {
        &self.device
    }

    /// Records that this key has never signed, so that its empty folder is not taken for a lost one.
    ///
    /// Call it at most once in a key's life. For a key that has signed elsewhere, it could fork the account.
    pub fn declare_new_key(&mut self) -> io::Result<()> {
        tracing::info!("this is the first start of a new key");
        self.limit.declare_new_key()?;
        self.device.declare_new_key()
    }

    /// Gives it the notice that came with its voucher.
    pub(crate) fn take_notice(&mut self, notice: kestrel_device::notice::SignedNotice) {
        self.device.take_notice(notice);
    }

    /// See [`Device::declare_first_start`].
    pub fn declare_first_start(&mut self) {
        self.device.declare_first_start();
    }

    /// Keeps the guard in this folder in place of [`Config::guard_folder`], and fails if it cannot.
    pub fn open_guard(&mut self, folder: &std::path::Path) -> Result<(), StartError> {
        guard_folder::open(&mut self.device, &self.config, folder)?;
        self.has_guard = true;
        Ok(())
    }

    /// Starts the device's thread and its links. Call it inside a tokio runtime, on which a full node's links then run.
    /// A light wallet's need it only while its disk is slow.
    pub fn start(mut self, transports: Transports) -> Result<Running, StartError> {
        if !self.has_guard {
            guard_folder::open_default(&mut self.device, &self.config)?;
        }
        let Self {
            mut device,
            config: Config { network, identity, data, pin_file, callers_file, notice_copy, sizes, clock, .. },
            limit,
            ..
        } = self;
        let owner = identity.address();
        let pin = PinLock::read(pin_file.unwrap_or(data.join(format!("pin-{owner}"))), clock.clone());
        let (returning, look_ups) = Returning::new();
        let reset_salt = std::fs::read(data.join(gate::RESET_SALT_FILE)).unwrap_or_default();
        let gate = gate::Enrolled { reset_salt, network, identity, returning, versions: gate::versions(&sizes) };
        let thread = driver::DeviceThread::start()?;
        let (links, events) = if driver::shares_thread(&device) {
            let _inside = thread.enter();
            Links::start_on(transports.move_to_this_runtime()?, clock.clone(), gate)?
        } else {
            Links::start_on(transports, clock.clone(), gate)?
        };
        let callers = driver::Callers::recall(callers_file, &data, &links);
        let dates = driver::CheckpointDates::open(&data);
        let files = driver::Files { callers, dates, notice: NoticeCopy::open(notice_copy, &mut device) };
        let (handle, thread) = driver::spawn(thread, device, links.clone(), events, clock.clone(), files)?;
        tokio::spawn(look_ups.run(handle.clone()));
        Ok(Running {
            phone: Phone::new(handle, clock, limit, pin, owner),
            peers: Peers::new(links.clone()),
            links,
            thread,
        })
    }
}

/// A device that is running.
pub struct Running {
    phone: Phone,
    peers: Peers,
    links: Links,
    thread: JoinHandle<io::Result<()>>,
}

impl Running {
    /// Its calls.
    pub fn phone(&self) -> &Phone {
        &self.phone
    }

    /// Where the host reports peers and its radio's datagrams.
    pub fn peers(&self) -> &Peers {
        &self.peers
    }

    /// Its links, for a host that dials by name or runs its own discovery.
    pub fn links(&self) -> &Links {
        &self.links
    }

    /// Says goodbye to the peers, makes everything durable and unlocks the folder. If a failure of the disk has stopped
    /// the device already, this returns it.
    pub async fn stop(self) -> io::Result<()> {
        let Self { phone, links, thread, .. } = self;
        phone.handle().stop();
        links.shutdown().await;
        tokio::task::spawn_blocking(|| thread.join().expect("a panic on the device's thread is a bug")).await?
    }
}

/// The certificate to run with. One that seems to have expired is kept, since wallets judge that by the ledger's clock.
fn checked_certificate(config: &Config) -> Result<Option<NodeCertificate>, StartError> {
    let Some(certificate) = config.certificate else { return Ok(None) };
    if config.light {
        return Ok(None);
    }
    if !certificate.is_signed_for(&config.network, &config.identity.address()) {
        return Err(StartError::BadCertificate);
    }
    let now = crate::minute();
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
