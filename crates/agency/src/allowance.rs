//! How many more keys a kiosk may enrol, and until when.

use kestrel_lattice::{BlockStore, Certificate, KioskTerms, Lattice};
use serde::Serialize;
use utoipa::ToSchema;

/// A certificate's terms, and how much of its quota is used.
#[derive(Debug, Clone, Copy, Serialize, ToSchema)]
pub struct Allowance {
    /// How many keys the kiosk may enrol in all.
    pub quota: u32,
    /// How many this node knows of.
    pub used: u32,
    /// In seconds since 1970.
    pub ends: u64,
}

/// Why a kiosk enrols no new key.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum Exhausted {
    /// Other full nodes would not hear that key.
    #[error("this kiosk has enrolled as many keys as its certificate allows: ask the agency to renew it")]
    Quota,
    /// The agency would hold back that household.
    #[error("by this machine's clock the kiosk's certificate has ended: ask the agency to renew it")]
    Ended,
}

impl Allowance {
    /// None for a certificate of an earlier version, which has no terms.
    pub fn of(lattice: &Lattice<impl BlockStore>, certificate: &Certificate) -> Option<Self> {
        let KioskTerms { quota, ends } = certificate.terms?;
        Some(Self { quota, used: lattice.enrolled_by(&certificate.key.address()), ends: u64::from(ends) * 60 })
    }

    /// Whether the kiosk may enrol a new key at this time.
    pub fn check(&self, now: u64) -> Result<(), Exhausted> {
        if now >= self.ends {
            return Err(Exhausted::Ended);
        }
        if self.used >= self.quota {
            return Err(Exhausted::Quota);
        }
        Ok(())
    }
}
