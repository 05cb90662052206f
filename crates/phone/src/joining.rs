//! Joining a network: making or restoring a key, and taking its voucher.
//!
//! Two rules protect the owner. A new key is not shown to a kiosk until its owner has shown that she has its recovery
//! phrase. And only a key that was made here may skip the wait after a lost disk: a restored one may have signed elsewhere.

use std::collections::BTreeSet;

use kestrel_device::notice::SignedNotice;
use kestrel_lattice::{Certificate, Enrolment, Network, NodeCertificate, PublicKey, SecretKey};
use kestrel_wallet::Identity;
use kestrel_wallet::keystore::{self, BadPhrase};

use crate::enrolment::{BadEnrolmentText, EnrolmentText};
use crate::{Config, Recovered, StartError, minute};

const WORDS_ASKED: usize = 3;

/// A key whose owner has yet to show that she has written down its phrase.
pub struct NewKey {
    key: SecretKey,
    asked: BTreeSet<usize>,
}

/// Where a key has come from.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum KeyOrigin {
    /// It was made here, and has never run.
    New,
    /// It came from its phrase.
    Restored,
    /// It came from the host's storage, and may have run.
    Stored,
}

/// A key that can be enrolled. Store it before a kiosk sees it.
pub struct Applicant {
    identity: Identity,
    certificate: Option<NodeCertificate>,
    notice: Option<SignedNotice>,
    origin: KeyOrigin,
}

/// Why a step of joining failed. Nothing has changed.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum JoinError {
    /// The owner has given the wrong word for this position, counted from 1.
    #[error("that is not word {0} of the recovery phrase: compare your paper with the screen again")]
    WrongWord(usize),
    /// Those words restore no key.
    #[error(transparent)]
    Phrase(#[from] BadPhrase),
    /// That text is no answer to an applicant.
    #[error(transparent)]
    Text(#[from] BadEnrolmentText),
    /// It is another applicant's key.
    #[error("that is a public key: give it to `kestrel enrol` at a kiosk, and accept the answer")]
    NotAnAnswer,
    /// It answers somebody else.
    #[error("that is for another key, or another network")]
    NotOurs,
    /// The certificate is no use any more.
    #[error("by this machine's clock that has expired: ask the agency for a new one")]
    Expired,
}

impl NewKey {
    /// A random key.
    pub fn generate() -> Self {
        Self::of(SecretKey::from_seed(rand::random()))
    }

    /// A key that has never run.
    pub fn of(key: SecretKey) -> Self {
        let positions = rand::seq::index::sample(&mut rand::rng(), keystore::phrase(&key).len(), WORDS_ASKED);
        Self { key, asked: positions.into_iter().map(|index| index + 1).collect() }
    }

    /// The words to write down.
    pub fn phrase(&self) -> Vec<&'static str> {
        keystore::phrase(&self.key)
    }

    /// The positions, counted from 1, of the words that the owner must give back.
    pub fn asked(&self) -> Vec<usize> {
        self.asked.iter().copied().collect()
    }

    /// Checks the owner's words for those positions.
    pub fn confirm(&self, words: &[String]) -> Result<Applicant, JoinError> {
        let phrase = self.phrase();
        for (index, &position) in self.asked.iter().enumerate() {
            if !words.get(index).is_some_and(|word| word.trim().eq_ignore_ascii_case(phrase[position - 1])) {
                return Err(JoinError::WrongWord(position));
            }
        }
        Ok(Applicant::of(self.key.clone(), KeyOrigin::New))
    }
}

impl Applicant {
    /// The key of a recovery phrase. It needs its voucher again, from a kiosk or from [`crate::fetch_voucher`].
    pub fn restore(phrase: &str) -> Result<Self, JoinError> {
        Ok(Self::of(keystore::recover(phrase)?, KeyOrigin::Restored))
    }

    /// A key that the host has stored earlier.
    pub fn stored(identity: Identity, certificate: Option<NodeCertificate>) -> Self {
        Self { identity, certificate, notice: None, origin: KeyOrigin::Stored }
    }

    fn of(key: SecretKey, origin: KeyOrigin) -> Self {
        Self { identity: Identity { key, enrolment: None }, certificate: None, notice: None, origin }
    }

    /// The key, with its voucher once it has one.
    pub fn identity(&self) -> &Identity {
        &self.identity
    }

    /// Its node certificate, if it has been given one.
    pub fn certificate(&self) -> Option<NodeCertificate> {
        self.certificate
    }

    /// The agency's notice, if one came with its voucher.
    pub fn notice(&self) -> Option<&SignedNotice> {
        self.notice.as_ref()
    }

    /// Where it has come from.
    pub fn origin(&self) -> KeyOrigin {
        self.origin
    }

    /// What to show a kiosk, or the agency.
    pub fn application(&self) -> EnrolmentText {
        EnrolmentText::Key(self.identity.key.public())
    }

    /// Takes a kiosk's voucher, or the agency's certificates.
    pub fn accept(&mut self, network: &Network, answer: EnrolmentText) -> Result<(), JoinError> {
        let (key, notice) = (&self.identity.key, answer.notice().cloned());
        let (enrolment, certificate) = check_answer(network, &key.public(), answer, |certificate| {
            Ok::<_, JoinError>(network.enrol(key, Some(certificate), key.public()))
        })?;
        self.identity.enrolment = enrolment.or(self.identity.enrolment.take());
        self.certificate = certificate.or(self.certificate);
        self.notice = notice.or(self.notice.take());
        Ok(())
    }

    /// The key's first start. Later ones use [`Recovered::open`].
    ///
    /// A new key may sign at once. A restored one waits for the ledger, and its owner's limit is 0 until she sets it.
    pub fn open(self, config: Config) -> Result<Recovered, StartError> {
        if let (KeyOrigin::Restored, Some(copy)) = (self.origin, &config.limit_copy) {
            crate::mark_limit_unknown(copy)?;
        }
        let mut recovered =
            Recovered::open(Config { identity: self.identity, certificate: self.certificate, ..config })?;
        if self.origin == KeyOrigin::New {
            recovered.declare_new_key()?;
        }
        if let Some(notice) = self.notice {
            recovered.take_notice(notice);
        }
        Ok(recovered)
    }
}

/// The voucher and the node certificate that an answer gives this key. A registrar's voucher is its own, under its
/// certificate, so only then is the secret key needed, by `enrol_self`.
pub fn check_answer<E: From<JoinError>>(
    network: &Network,
    key: &PublicKey,
    answer: EnrolmentText,
    enrol_self: impl FnOnce(Certificate) -> Result<Enrolment, E>,
) -> Result<(Option<Enrolment>, Option<NodeCertificate>), E> {
    let (enrolment, certificate) = match answer {
        EnrolmentText::Key(_) => return Err(JoinError::NotAnAnswer.into()),
        EnrolmentText::WithNotice(_, notice) if !notice.is_authentic(network) => return Err(JoinError::NotOurs.into()),
        EnrolmentText::WithNotice(answer, _) => return check_answer(network, key, *answer, enrol_self),
        EnrolmentText::Voucher(enrolment) => (Some(*enrolment), None),
        EnrolmentText::ShortVoucher(registrar, voucher) => {
            (Some(Enrolment { key: *key, registrar: registrar.map(|it| *it), voucher }), None)
        }
        EnrolmentText::Certificate(registrar) => (Some(enrol_self(registrar)?), None),
        EnrolmentText::NodeCertificate(node) => (None, Some(node)),
        EnrolmentText::Kiosk(registrar, node) => (Some(enrol_self(*registrar)?), Some(node)),
    };
    if enrolment.as_ref().is_some_and(|enrolment| enrolment.key != *key || !network.enrols(enrolment))
        || certificate.is_some_and(|certificate| !certificate.is_signed_for(network, &key.address()))
    {
        return Err(JoinError::NotOurs.into());
    }
    if certificate.is_some_and(|certificate| certificate.expires <= minute()) {
        return Err(JoinError::Expired.into());
    }
    Ok((enrolment, certificate))
}
