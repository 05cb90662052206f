//! The agency's notice as clients get it, and its copy beside the key.

use std::io;
use std::path::{Path, PathBuf};

use kestrel_device::Device;
use kestrel_device::notice::{LastDay, SignedNotice, Version};
use kestrel_store::Folder;
use serde::Serialize;
use utoipa::ToSchema;

use crate::{atomic_file, enrolment};

/// What the agency has told every device.
#[derive(Debug, Clone, PartialEq, Serialize, ToSchema)]
pub struct Notice {
    /// A later notice has a higher one.
    pub serial: u64,
    /// When it was signed, by the agency's clock, in seconds since 1970.
    pub time: u64,
    /// The currency's code.
    pub currency: String,
    /// In cents, the limit of every owner who has never set one.
    pub first_limit: Option<u64>,
    /// The agency's time zone, in which the last days end.
    pub time_zone: String,
    /// As `2027-06-30`.
    pub last_selling_day: Option<String>,
    /// Whether that is over, by this device's clock or the ledger's. Every new payment to the owner is then `risky`.
    pub selling_has_ended: bool,
    /// As `2027-07-15`.
    pub last_cash_out_day: Option<String>,
    /// Whether that is over.
    pub cashing_out_has_ended: bool,
    /// The agency's words, to be shown as plain text. A phone that has the notice from its voucher lacks them until it meets a peer.
    pub text: Option<String>,
}

impl Notice {
    /// The one that this device holds.
    pub fn of(device: &Device<Folder>) -> Option<Self> {
        let signed = device.notice()?;
        let terms = signed.terms();
        let date = |LastDay { date: (year, month, day), .. }| format!("{year:04}-{month:02}-{day:02}");
        Some(Self {
            serial: signed.serial(),
            time: u64::from(signed.minute()) * 60,
            currency: terms.currency.clone(),
            first_limit: terms.first_limit,
            time_zone: terms.time_zone.clone(),
            last_selling_day: terms.last_selling_day.map(date),
            selling_has_ended: terms.last_selling_day.is_some_and(|day| device.is_over(day)),
            last_cash_out_day: terms.last_cash_out_day.map(date),
            cashing_out_has_ended: terms.last_cash_out_day.is_some_and(|day| device.is_over(day)),
            text: signed.text().map(str::to_owned),
        })
    }
}

/// Puts a notice in a [`crate::Config::notice_copy`], unless that has a later one.
pub fn store_notice(copy: &Path, network: &kestrel_lattice::Network, notice: &SignedNotice) -> io::Result<()> {
    if read(copy).is_some_and(|held| held.version() >= notice.version() && held.is_authentic(network)) {
        return Ok(());
    }
    atomic_file::replace(copy, 0o644, enrolment::encode(notice).as_bytes())
}

fn read(copy: &Path) -> Option<SignedNotice> {
    enrolment::decode(&std::fs::read_to_string(copy).ok()?)
}

/// Keeps that copy up to date, so that an old data folder brings back no earlier notice.
pub(crate) struct NoticeCopy {
    path: Option<PathBuf>,
    written: Option<Version>,
}

impl NoticeCopy {
    /// Gives the device the notice in the copy.
    pub fn open(path: Option<PathBuf>, device: &mut Device<Folder>) -> Self {
        if let Some(notice) = path.as_deref().and_then(read) {
            device.take_notice(notice);
        }
        Self { path, written: None }
    }

    pub fn follow(&mut self, device: &Device<Folder>) {
        let (Some(path), Some(notice)) = (&self.path, device.notice()) else { return };
        if self.written != Some(notice.version()) {
            self.written = Some(notice.version());
            if let Err(error) = store_notice(path, device.network(), notice) {
                tracing::warn!("cannot copy the agency's notice, so only the data folder has it: {error}");
            }
        }
    }
}
