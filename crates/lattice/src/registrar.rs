//! The agency's word that a kiosk may enrol people.

use serde::{Deserialize, Serialize};

use crate::{PublicKey, Signature};

const MINUTES_A_DAY: u32 = 24 * 60;
const MOST_DAYS: u32 = 36_500;

/// Makes a key a registrar.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Certificate {
    /// The registrar's key.
    pub key: PublicKey,
    /// The agency's signature on its address and its terms.
    pub signature: Signature,
    /// A certificate of an earlier version has none.
    pub terms: Option<KioskTerms>,
}

/// What bounds the harm that a thief of a registrar's key can do.
///
/// Neither term decides whether an `open` is admitted. A voucher has no date and no number that a thief could not repeat, and all
/// nodes must admit the same blocks.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KioskTerms {
    /// How many keys it may enrol in all. See [`crate::Lattice::is_beyond_quota`].
    pub quota: u32,
    /// In minutes since 1970. After that the kiosk enrols nobody, and the agency doubts every household that it reports.
    pub ends: u32,
}

impl KioskTerms {
    /// Terms that last so many days from this minute. None for a quota of 0, or for days outside 1 to 36,500.
    pub fn new(quota: u32, minute: u32, days: u32) -> Option<Self> {
        if quota == 0 || !(1..=MOST_DAYS).contains(&days) {
            return None;
        }
        Some(Self { quota, ends: minute.saturating_add(days * MINUTES_A_DAY) })
    }
}

/// Who vouched, as it is stored and sent. The first two variants are the bytes of an `Option` of a certificate with no terms.
pub(crate) mod encoded {
    use serde::{Deserializer, Serializer};

    use super::*;

    #[derive(Serialize, Deserialize)]
    enum Registrar {
        Agency,
        Kiosk { key: PublicKey, signature: Signature },
        KioskWithTerms { key: PublicKey, signature: Signature, terms: KioskTerms },
    }

    pub fn serialize<S: Serializer>(registrar: &Option<Certificate>, out: S) -> Result<S::Ok, S::Error> {
        let registrar = match *registrar {
            None => Registrar::Agency,
            Some(Certificate { key, signature, terms: None }) => Registrar::Kiosk { key, signature },
            Some(Certificate { key, signature, terms: Some(terms) }) => {
                Registrar::KioskWithTerms { key, signature, terms }
            }
        };
        registrar.serialize(out)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(input: D) -> Result<Option<Certificate>, D::Error> {
        Ok(match Registrar::deserialize(input)? {
            Registrar::Agency => None,
            Registrar::Kiosk { key, signature } => Some(Certificate { key, signature, terms: None }),
            Registrar::KioskWithTerms { key, signature, terms } => {
                Some(Certificate { key, signature, terms: Some(terms) })
            }
        })
    }
}
