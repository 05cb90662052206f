//! A node whose key file is missing, or has no voucher yet. It has no device and no links, and only serves a page.
//!
//! The key file is written as soon as there is an [`Applicant`], so a restart goes on from the kiosk's step. Until
//! then a new key is kept in `KEY.draft`, so that a restart shows the words that its owner may have written down.

use std::fs;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use kestrel_lattice::{Network, SecretKey};
use kestrel_phone::enrolment::EnrolmentText;
use kestrel_phone::{Applicant, JoinError, KeyOrigin, NewKey};
use kestrel_store::Folder;
use kestrel_wallet::Identity;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::Notify;

use crate::api::{Port, Site};
use crate::files::{self, BadFile, KeyFile};
use crate::{Error, limit_copy, unused_key};

/// A restored key asks its peers for its voucher for so long at a time.
const ASK_PEERS_FOR: Duration = Duration::from_secs(5);
const LOOK_AT_FILE_EVERY: Duration = Duration::from_secs(1);
/// The last answer gets this long to leave.
const LAST_ANSWER: Duration = Duration::from_millis(100);

/// The steps of joining, each made durable in the key file.
pub struct FirstRun {
    network: Network,
    key_file: PathBuf,
    /// What a new key file is locked under, if anything.
    passphrase: Option<String>,
    peers: Vec<String>,
    stage: Mutex<Stage>,
    has_ended: AtomicBool,
    joined: Notify,
}

enum Stage {
    NoKey(Option<Box<NewKey>>),
    HasKey(Box<Applicant>),
}

/// Why a step was not taken.
#[derive(Debug, thiserror::Error)]
pub enum StepError {
    /// The owner's input is wrong.
    #[error(transparent)]
    Join(#[from] JoinError),
    /// Another page has gone further, or the process has restarted.
    #[error("this phone is at another step now: reload the page")]
    OtherStep,
    /// The key file could not be written.
    #[error(transparent)]
    File(#[from] BadFile),
}

impl FirstRun {
    /// `applicant` is what the key file holds, if it exists. `peers` may have a restored key's voucher.
    pub fn new(
        network: Network,
        (key_file, passphrase): (&Path, Option<String>),
        applicant: Option<Applicant>,
        peers: Vec<String>,
    ) -> Arc<Self> {
        let stage = Mutex::new(applicant.map_or(Stage::NoKey(None), |it| Stage::HasKey(it.into())));
        Arc::new(Self {
            network,
            key_file: key_file.into(),
            passphrase,
            peers,
            stage,
            has_ended: AtomicBool::new(false),
            joined: Notify::new(),
        })
    }

    /// Serves `site` until the key has its voucher. It calls `is_up` once clients can connect. None if SIGTERM or
    /// Ctrl-C has come first.
    ///
    /// The port is never let go of, so the page's token stays good for [`crate::Node::start_on`].
    pub fn run(
        self: &Arc<Self>,
        api: SocketAddr,
        data: &Path,
        site: Site,
        is_up: impl FnOnce(),
    ) -> Result<Option<Port>, Error> {
        // A second process must not replace this one's token.
        let _lock = Folder::create(data).map_err(|error| kestrel_phone::StartError::Store(data.into(), error))?;
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let port = runtime.block_on(async {
            let (mut terminate, mut interrupt) = (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
            let port = Port::open(api, data)?;
            is_up();
            self.ask_peers();
            let joined = async {
                self.joined.notified().await;
                #[expect(clippy::disallowed_methods, reason = "a sleep only puts off the wallet's start")]
                tokio::time::sleep(LAST_ANSWER).await;
            };
            tokio::select! {
                served = port.serve(site) => served?,
                () = joined => {}
                () = self.enrolled_elsewhere() => {}
                _ = terminate.recv() => return Ok(None),
                _ = interrupt.recv() => return Ok(None),
            }
            self.has_ended.store(true, Ordering::SeqCst);
            Ok(Some(port))
        });
        runtime.shutdown_background();
        port
    }

    /// Looks at the key, if there is one yet.
    pub fn applicant<T>(&self, look: impl FnOnce(&Applicant) -> T) -> Option<T> {
        match &*self.stage() {
            Stage::HasKey(applicant) => Some(look(applicant)),
            Stage::NoKey(_) => None,
        }
    }

    /// Makes a key, unless it has one. Returns its phrase, and the positions of the words to give back.
    pub fn new_key(&self) -> Result<(Vec<&'static str>, Vec<usize>), StepError> {
        let Stage::NoKey(key) = &mut *self.stage() else { return Err(StepError::OtherStep) };
        let key = match key {
            Some(key) => key,
            None => key.insert(self.draft()?.into()),
        };
        Ok((key.phrase(), key.asked()))
    }

    /// Stores that key, if these are the words.
    pub fn confirm(&self, words: &[String]) -> Result<(), StepError> {
        let mut stage = self.stage();
        let Stage::NoKey(Some(key)) = &*stage else { return Err(StepError::OtherStep) };
        let applicant = key.confirm(words)?;
        self.store(&mut stage, applicant)
    }

    /// Stores the key of a phrase, and asks the peers for its voucher until it has one.
    pub fn restore(self: &Arc<Self>, phrase: &str) -> Result<(), StepError> {
        let mut stage = self.stage();
        let Stage::NoKey(_) = &*stage else { return Err(StepError::OtherStep) };
        self.store(&mut stage, Applicant::restore(phrase)?)?;
        drop(stage);
        self.ask_peers();
        Ok(())
    }

    /// Whether the stored key may have been enrolled before, so that the peers are asked for its voucher.
    pub fn is_restoring(&self) -> bool {
        self.applicant(|_| !unused_key::is_marked(&self.key_file)).unwrap_or(false)
    }

    /// Goes back to the first step. A kiosk may have enrolled the key by now, so it is kept as `KEY.ADDRESS`.
    pub fn start_again(&self) -> Result<(), StepError> {
        let mut stage = self.stage();
        let Stage::HasKey(applicant) = &*stage else { return Ok(()) };
        let _lock = files::lock(&self.key_file)?;
        if KeyFile::read(&self.key_file)?.enrolment.is_some() {
            return Err(StepError::OtherStep);
        }
        let (limit, address) = (limit_copy::path(&self.key_file)?, applicant.identity().address());
        files::at(&self.key_file, || fs::rename(&self.key_file, self.beside_key(&address.to_string())))?;
        _ = fs::rename(limit, self.beside_key(&format!("{address}.limit")));
        *stage = Stage::NoKey(None);
        Ok(())
    }

    /// Stores a kiosk's voucher, or the agency's certificates. With a voucher, the first run ends.
    pub fn accept(&self, answer: EnrolmentText) -> Result<(), StepError> {
        let Stage::HasKey(applicant) = &mut *self.stage() else { return Err(StepError::OtherStep) };
        // The node may have started by now, and must not have its key file changed under it.
        if !self.has_ended.load(Ordering::SeqCst) {
            applicant.accept(&self.network, answer)?;
            if let Some(notice) = applicant.notice() {
                files::store_notice(&self.key_file, &self.network, notice)?;
            }
            store_answers(&self.key_file, applicant)?;
        }
        if applicant.identity().enrolment.is_some() {
            self.has_ended.store(true, Ordering::SeqCst);
            self.joined.notify_one();
        }
        Ok(())
    }

    /// Ends once the key file has a voucher from elsewhere, as from `kestrel key accept` or a disk that was mounted late.
    async fn enrolled_elsewhere(&self) {
        loop {
            #[expect(clippy::disallowed_methods, reason = "a sleep only puts off the next look")]
            tokio::time::sleep(LOOK_AT_FILE_EVERY).await;
            let is_ours = self.has_ended.load(Ordering::SeqCst);
            if !is_ours && KeyFile::read(&self.key_file).is_ok_and(|file| file.enrolment.is_some()) {
                return;
            }
        }
    }

    fn beside_key(&self, extension: &str) -> PathBuf {
        self.key_file.with_added_extension(extension)
    }

    /// The new key of an earlier run, or else a fresh one.
    fn draft(&self) -> Result<NewKey, BadFile> {
        let (path, passphrase) = (self.beside_key("draft"), self.passphrase.as_deref());
        if let Some(identity) = KeyFile::read(&path).ok().and_then(|file| file.open(passphrase.unwrap_or_default()))
            && unused_key::is_marked(&path)
        {
            return Ok(NewKey::of(identity.key));
        }
        let identity = Identity { key: SecretKey::from_seed(rand::random()), enrolment: None };
        _ = fs::remove_file(&path);
        KeyFile::new(&identity, passphrase).create(&path)?;
        // A draft that comes back from a backup may have run since.
        unused_key::mark(&path)?;
        Ok(NewKey::of(identity.key))
    }

    fn store(&self, stage: &mut Stage, applicant: Applicant) -> Result<(), StepError> {
        KeyFile::new(applicant.identity(), self.passphrase.as_deref()).create(&self.key_file)?;
        for extension in ["draft.unused", "draft"] {
            _ = fs::remove_file(self.beside_key(extension));
        }
        let origin = applicant.origin();
        *stage = Stage::HasKey(applicant.into());
        if origin == KeyOrigin::New {
            unused_key::mark(&self.key_file)?;
            Ok(limit_copy::mark_default(&self.key_file)?)
        } else {
            Ok(limit_copy::mark_unknown(&self.key_file)?)
        }
    }

    fn ask_peers(self: &Arc<Self>) {
        if let Some(key) = self.applicant(|applicant| applicant.identity().key.clone())
            && self.is_restoring()
        {
            let this = self.clone();
            std::thread::spawn(move || this.fetch_voucher(&key));
        }
    }

    fn fetch_voucher(&self, key: &SecretKey) {
        let is_stored = || self.applicant(|applicant| applicant.identity().key.public()) == Some(key.public());
        while !self.peers.is_empty() && is_stored() && !self.has_ended.load(Ordering::SeqCst) {
            let failure = match kestrel_phone::fetch_voucher(&self.network, key, &self.peers, ASK_PEERS_FOR) {
                Ok(None) => continue,
                Ok(Some(voucher)) => self.accept(EnrolmentText::Voucher(voucher.into())).err().map(|it| it.to_string()),
                Err(error) => Some(error.to_string()),
            };
            if let Some(failure) = failure {
                tracing::warn!("cannot get this key's voucher from a peer, so a kiosk must give it: {failure}");
            }
            return;
        }
    }

    fn stage(&self) -> MutexGuard<'_, Stage> {
        self.stage.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Writes a key's voucher and its node certificate into its file.
pub fn store_answers(key_file: &Path, applicant: &Applicant) -> Result<(), BadFile> {
    let _lock = files::lock(key_file)?;
    let mut file = KeyFile::read(key_file)?;
    // `kestrel key accept` may have stored either since the applicant was read.
    file.enrolment = applicant.identity().enrolment.clone().or(file.enrolment);
    let certificates = [file.node_certificate, applicant.certificate()];
    file.node_certificate = certificates.into_iter().flatten().max_by_key(|certificate| certificate.expires);
    unused_key::rewrite(key_file, &file)
}
