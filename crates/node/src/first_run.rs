//! A node whose key file is missing, or has no voucher yet. It has no device and no links, and only serves a page.
//!
//! The key file is written as soon as there is an [`Applicant`], so a restart goes on from the kiosk's step.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use kestrel_lattice::{Network, SecretKey};
use kestrel_phone::enrolment::EnrolmentText;
use kestrel_phone::{Applicant, JoinError, KeyOrigin, NewKey};
use kestrel_store::Folder;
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

    /// Serves `site` until the key has its voucher. It calls `is_up` once clients can connect.
    ///
    /// The port is never let go of, so the page's token stays good for [`crate::Node::start_on`].
    pub fn run(&self, api: SocketAddr, data: &Path, site: Site, is_up: impl FnOnce()) -> Result<Port, Error> {
        // A second process must not replace this one's token.
        let _lock = Folder::create(data).map_err(|error| kestrel_phone::StartError::Store(data.into(), error))?;
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let port = runtime.block_on(async {
            let port = Port::open(api, data, &SecretKey::from_seed(rand::random()))?;
            is_up();
            let joined = async {
                self.joined.notified().await;
                #[expect(clippy::disallowed_methods, reason = "a sleep only puts off the wallet's start")]
                tokio::time::sleep(LAST_ANSWER).await;
            };
            tokio::select! {
                served = port.serve(site) => served?,
                () = joined => {}
                () = self.enrolled_elsewhere() => {}
            }
            self.has_ended.store(true, Ordering::SeqCst);
            Ok(port)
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

    /// Makes a key in memory, unless it has one. Returns its phrase, and the positions of the words to give back.
    pub fn new_key(&self) -> Result<(Vec<&'static str>, Vec<usize>), StepError> {
        let Stage::NoKey(key) = &mut *self.stage() else { return Err(StepError::OtherStep) };
        let key = key.get_or_insert_with(|| NewKey::generate().into());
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
        let applicant = Applicant::restore(phrase)?;
        let (key, this) = (applicant.identity().key.clone(), self.clone());
        self.store(&mut stage, applicant)?;
        std::thread::spawn(move || this.fetch_voucher(&key));
        Ok(())
    }

    /// Stores a kiosk's voucher, or the agency's certificates. With a voucher, the first run ends.
    pub fn accept(&self, answer: EnrolmentText) -> Result<(), StepError> {
        let Stage::HasKey(applicant) = &mut *self.stage() else { return Err(StepError::OtherStep) };
        // The node may have started by now, and must not have its key file changed under it.
        if !self.has_ended.load(Ordering::SeqCst) {
            applicant.accept(&self.network, answer)?;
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

    fn store(&self, stage: &mut Stage, applicant: Applicant) -> Result<(), StepError> {
        KeyFile::new(applicant.identity(), self.passphrase.as_deref()).create(&self.key_file)?;
        let origin = applicant.origin();
        *stage = Stage::HasKey(applicant.into());
        if origin == KeyOrigin::New {
            Ok(unused_key::mark(&self.key_file)?)
        } else {
            Ok(limit_copy::mark_unknown(&self.key_file)?)
        }
    }

    fn fetch_voucher(&self, key: &SecretKey) {
        while !self.peers.is_empty() && !self.has_ended.load(Ordering::SeqCst) {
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
    (file.enrolment, file.node_certificate) = (applicant.identity().enrolment.clone(), applicant.certificate());
    unused_key::rewrite(key_file, &file)
}
