//! The PIN, which stops somebody who picks up the phone from paying.
//!
//! The right PIN allows one order, once and within a minute, and no other order can use that unlock.
//!
//! Wrong PINs are counted on the disk before they are judged, and after
//! five each try must wait. That wait runs on the monotonic clock and begins again at each start, so neither a restart nor
//! a change of date shortens it. The recovery phrase replaces a forgotten PIN.

use std::path::PathBuf;
use std::str::FromStr;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};
use std::{fmt, fs};

use argon2::{Argon2, PasswordHasher, PasswordVerifier};
use kestrel_wallet::{Refusal, keystore};
use serde::Serialize;

use crate::checked_file::{self, Stored};
use crate::{Clock, Error, Phone, atomic_file};

const DIGITS: std::ops::RangeInclusive<usize> = 4..=12;
const UNLOCKED_FOR: Duration = Duration::from_secs(60);
const FREE_TRIES: u32 = 5;
/// It doubles with each further wrong try.
const FIRST_WAIT: Duration = Duration::from_secs(30);
const LONGEST_WAIT: Duration = Duration::from_secs(6 * 3600);
/// Stands for the hash in a damaged file.
const LOST_HASH: &str = "";

/// Names one order that needs the PIN: a payment, a repayment, a new limit or a call of the console.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct LockedOrder(blake3::Hash);

impl LockedOrder {
    /// `terms` must have all that the order would do.
    pub fn new(kind: &str, terms: &impl Serialize) -> Self {
        Self(blake3::hash(&postcard::to_stdvec(&(kind, terms)).expect("plain data always serialises")))
    }
}

impl fmt::Display for LockedOrder {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl FromStr for LockedOrder {
    type Err = blake3::HexError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        text.parse().map(Self)
    }
}

/// Why the PIN stands in the way. Nothing was signed or changed.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum PinRefusal {
    /// Call [`Phone::unlock_order`] with this, and then try again.
    #[error("this wallet needs its PIN for that; nothing was done")]
    Needed(LockedOrder),
    /// It has been counted.
    #[error("that is not the PIN")]
    Wrong,
    /// No PIN can be judged.
    #[error("the PIN's file is damaged: set a new PIN with the recovery phrase")]
    Damaged,
    /// No PIN is judged for so many seconds.
    #[error("too many wrong PINs: try again in {0} s, or set a new one with the recovery phrase")]
    Wait(u64),
    /// A new PIN is too short, too long, or not made of digits.
    #[error("a PIN has 4 to 12 digits")]
    Malformed,
    /// The words are not this wallet's.
    #[error("that is not this wallet's recovery phrase")]
    WrongPhrase,
}

/// What shows that the owner herself is changing the PIN.
#[derive(Debug, Clone)]
pub enum PinAuthority {
    /// The present PIN. Any text will do if there is none.
    Pin(String),
    /// The recovery phrase.
    Phrase(String),
}

/// The PIN's file, which has the count of wrong tries and then the Argon2id hash.
pub struct PinLock {
    path: PathBuf,
    clock: Arc<dyn Clock>,
    /// Held while a PIN is judged, so that tries at one moment are counted one by one.
    judging: Mutex<()>,
    state: Mutex<State>,
}

#[derive(Clone)]
struct State {
    hash: Option<String>,
    wrong_tries: u32,
    last_try: Instant,
    unlock: Option<Unlock>,
    /// The last order that was refused for want of the PIN, and when, until the PIN is given.
    last_refused: Option<(LockedOrder, Instant)>,
}

#[derive(Clone, Copy)]
struct Unlock {
    /// None if the PIN was given before any order asked for it. The next order then takes it for its own.
    order: Option<LockedOrder>,
    until: Instant,
}

/// Allows one order. If it is dropped unspent, only a retry of that order may use it.
pub(crate) struct Permit<'a> {
    lock: &'a PinLock,
    unlock: Option<Unlock>,
}

impl PinLock {
    /// A file that cannot be read locks the wallet until the recovery phrase is given.
    pub fn read(path: PathBuf, clock: Arc<dyn Clock>) -> Self {
        let (wrong_tries, hash) = match checked_file::read(&path, parse) {
            Stored::Absent => (0, None),
            Stored::Value((wrong_tries, hash)) => (wrong_tries, Some(hash)),
            Stored::Damaged(_) => (0, Some(LOST_HASH.to_owned())),
        };
        let state = State { hash, wrong_tries, last_try: clock.now(), unlock: None, last_refused: None };
        Self { path, clock, judging: Mutex::default(), state: Mutex::new(state) }
    }

    /// None if the order needs the PIN.
    pub(crate) fn try_permit(&self, order: LockedOrder) -> Option<Permit<'_>> {
        let mut state = self.state();
        if state.hash.is_none() {
            return Some(Permit { lock: self, unlock: None });
        }
        let unlock = state.unlock?;
        if self.clock.now() >= unlock.until || unlock.order.is_some_and(|unlocked| unlocked != order) {
            return None;
        }
        state.unlock = None;
        Some(Permit { lock: self, unlock: Some(Unlock { order: Some(order), ..unlock }) })
    }

    pub(crate) fn refuse(&self, order: LockedOrder) -> PinRefusal {
        self.state().last_refused = Some((order, self.clock.now()));
        PinRefusal::Needed(order)
    }

    pub(crate) fn permit(&self, order: LockedOrder) -> Result<Permit<'_>, PinRefusal> {
        self.try_permit(order).ok_or_else(|| self.refuse(order))
    }

    fn judge(&self, pin: &str) -> Result<(), Error> {
        let _judging = self.judging.lock().unwrap_or_else(PoisonError::into_inner);
        let State { hash, wrong_tries, last_try, .. } = self.state().clone();
        let Some(hash) = hash else { return Ok(()) };
        if hash == LOST_HASH {
            return Err(PinRefusal::Damaged.into());
        }
        if let Some(excess) = wrong_tries.checked_sub(FREE_TRIES) {
            let wait = FIRST_WAIT.saturating_mul(2u32.saturating_pow(excess)).min(LONGEST_WAIT);
            let left = (last_try + wait).saturating_duration_since(self.clock.now());
            if !left.is_zero() {
                return Err(PinRefusal::Wait(left.as_secs() + 1).into());
            }
        }
        self.write(Some(hash.clone()), wrong_tries.saturating_add(1))?;
        if Argon2::default().verify_password(pin.as_bytes(), hash.as_str()).is_err() {
            return Err(PinRefusal::Wrong.into());
        }
        self.write(Some(hash), 0)
    }

    fn replace(&self, pin: Option<&str>) -> Result<(), Error> {
        let _judging = self.judging.lock().unwrap_or_else(PoisonError::into_inner);
        let hash = |pin: &str| Argon2::default().hash_password_with_salt(pin.as_bytes(), &rand::random::<[u8; 16]>());
        self.write(pin.map(|pin| hash(pin).expect("the lengths are in range").to_string()), 0)
    }

    fn write(&self, hash: Option<String>, wrong_tries: u32) -> Result<(), Error> {
        let written = match &hash {
            Some(hash) => checked_file::write(&self.path, format!("{wrong_tries} {hash}").as_bytes()),
            None if self.path.exists() => {
                fs::remove_file(&self.path).and_then(|()| atomic_file::sync_parent(&self.path))
            }
            None => Ok(()),
        };
        written.map_err(Error::NotWritten)?;
        let mut state = self.state();
        *state =
            State { hash, wrong_tries, last_try: self.clock.now(), unlock: None, last_refused: state.last_refused };
        Ok(())
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

fn parse(bytes: &[u8]) -> Option<(u32, String)> {
    let (wrong_tries, hash) = str::from_utf8(bytes).ok()?.split_once(' ')?;
    Some((wrong_tries.parse().ok()?, hash.to_owned()))
}

impl Permit<'_> {
    /// Spends it on a call that signs, unless the wallet refuses. A caller who hangs up half way has spent it too.
    pub async fn use_for<T, E>(
        &mut self,
        signing: impl Future<Output = Result<Result<T, Refusal>, E>>,
    ) -> Result<Result<T, Refusal>, E> {
        let unlock = self.unlock.take();
        let signed = signing.await?;
        if signed.is_err() {
            self.unlock = unlock;
        }
        Ok(signed)
    }
}

impl Drop for Permit<'_> {
    fn drop(&mut self) {
        let mut state = self.lock.state();
        state.unlock = state.unlock.or(self.unlock);
    }
}

impl Phone {
    /// Whether paying needs a PIN.
    pub fn has_pin(&self) -> bool {
        self.pin.state().hash.is_some()
    }

    /// Allows the order that [`PinRefusal::Needed`] has named, once and within a minute, if this is the PIN.
    pub async fn unlock_order(&self, pin: String, order: LockedOrder) -> Result<(), Error> {
        self.unlock_for(pin, Some(order)).await
    }

    /// The same for the last order that needed the PIN. If none has in the last minute and since the last unlock, it
    /// is for the next order.
    pub async fn unlock(&self, pin: String) -> Result<(), Error> {
        let refused = self.pin.state().last_refused.filter(|(_, at)| self.pin.clock.now() < *at + UNLOCKED_FOR);
        let order = refused.map(|(order, _)| order);
        self.unlock_for(pin, order).await
    }

    async fn unlock_for(&self, pin: String, order: Option<LockedOrder>) -> Result<(), Error> {
        self.with_lock(move |lock| {
            lock.judge(&pin)?;
            let mut state = lock.state();
            state.unlock = Some(Unlock { order, until: lock.clock.now() + UNLOCKED_FOR });
            state.last_refused = None;
            Ok(())
        })
        .await
    }

    /// Spends an order's unlock, if the wallet has a PIN. Call it before moving money through [`Phone::handle`].
    pub fn spend_unlock(&self, order: LockedOrder) -> Result<(), PinRefusal> {
        self.pin.permit(order)?.unlock = None;
        Ok(())
    }

    /// Sets or changes the PIN, or with None removes it.
    pub async fn set_pin(&self, authority: PinAuthority, pin: Option<String>) -> Result<(), Error> {
        if pin.as_ref().is_some_and(|pin| !DIGITS.contains(&pin.len()) || !pin.bytes().all(|it| it.is_ascii_digit())) {
            return Err(PinRefusal::Malformed.into());
        }
        let owner = self.owner;
        self.with_lock(move |lock| {
            match authority {
                PinAuthority::Pin(present) => lock.judge(&present)?,
                PinAuthority::Phrase(phrase) => {
                    if !keystore::recover(&phrase).is_ok_and(|key| key.public().address() == owner) {
                        return Err(PinRefusal::WrongPhrase.into());
                    }
                }
            }
            lock.replace(pin.as_deref())
        })
        .await
    }

    async fn with_lock(&self, work: impl FnOnce(&PinLock) -> Result<(), Error> + Send + 'static) -> Result<(), Error> {
        let lock = self.pin.clone();
        let done = tokio::task::spawn_blocking(move || work(&lock)).await;
        done.unwrap_or_else(|stopped| Err(Error::NotWritten(stopped.into())))
    }
}
