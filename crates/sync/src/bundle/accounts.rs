//! The accounts that a bundle mentions, and how they are written.

use kestrel_coder::{Bit, Coder, Number};
use kestrel_lattice::{Address, Certificate, Enrolment, KioskTerms, PublicKey};

use super::format::{Budget, bytes};
use super::{Error, heap};

/// Accounts are numbered through the three lists, each of which is in order of address.
#[derive(Debug, Default)]
pub(super) struct AccountTable {
    /// Those whose `open` the reader holds.
    pub known: Vec<Prefix>,
    /// Those whose `open` is news.
    pub opens: Vec<Enrolment>,
    /// Those that are not enrolled, as far as the packer knows, and those that no prefix tells apart.
    pub full: Vec<Address>,
}

/// The first `len` bits of an address. It means the account that was enrolled first among those that start so.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct Prefix {
    pub bits: u64,
    /// From 1 to 64.
    pub len: u32,
}

impl Prefix {
    /// The values of [`Address::prefix`] that start so.
    pub fn range(self) -> std::ops::RangeInclusive<u64> {
        let first = self.bits << (64 - self.len);
        first..=first | ((1 << (64 - self.len)) - 1)
    }
}

impl AccountTable {
    pub fn len(&self) -> usize {
        self.known.len() + self.opens.len() + self.full.len()
    }

    pub fn code(&mut self, coder: &mut impl Coder, budget: &mut Budget) -> Result<(), Error> {
        let mut prefixes = Prefixes::new(coder, &self.known);
        budget.list(coder, &mut self.known, heap::ACCOUNT, |coder, _, prefix| prefixes.code(coder, prefix))?;
        let mut registrars = Registrars::default();
        budget.list(coder, &mut self.opens, heap::OPEN, |coder, _, enrolment| {
            bytes(coder, &mut enrolment.key.0);
            bytes(coder, &mut enrolment.voucher.0);
            registrars.code(coder, &mut enrolment.registrar);
            Ok(())
        })?;
        budget.list(coder, &mut self.full, heap::FULL_ADDRESS, |coder, _, address| {
            bytes(coder, &mut address.0);
            Ok(())
        })
    }
}

/// Each prefix is its length, and its distance from the end of the one before.
struct Prefixes {
    /// The list has about 2^config of them, so the bits of a distance below 2^-config are noise.
    config: u32,
    usual_len: i64,
    last: Option<Prefix>,
    /// Two close neighbours need the same length, and the first of them ends in 0.
    lens: [[Number; 2]; CLASSES],
    gaps: [[Number; 2]; CLASSES],
}

const CLASSES: usize = 7;

impl Prefixes {
    fn new(coder: &mut impl Coder, given: &[Prefix]) -> Self {
        let total_len: u64 = given.iter().map(|prefix| u64::from(prefix.len)).sum();
        let usual_len = coder.below(65, total_len / given.len().max(1) as u64) as i64;
        let config = coder.below(32, given.len().max(1).ilog2().into()) as u32;
        Self { config, usual_len, last: None, lens: Default::default(), gaps: Default::default() }
    }

    fn class(&self, len: u32) -> usize {
        (i64::from(len) - self.usual_len + 2).clamp(0, CLASSES as i64 - 1) as usize
    }

    fn code(&mut self, coder: &mut impl Coder, prefix: &mut Prefix) -> Result<(), Error> {
        let last = self.last.unwrap_or_default();
        let lens = &mut self.lens[self.class(last.len)][last.bits as usize & 1];
        let len = lens.code_signed(coder, i64::from(prefix.len) - self.usual_len).saturating_add(self.usual_len);
        let len = u32::try_from(len).ok().filter(|len| (1..=64).contains(len)).ok_or(Error::Corrupt)?;

        let lowest = self.last.map_or(0, |last| u128::from(last.range().end() >> (64 - len)) + 1);
        let gap = u128::from(prefix.bits).saturating_sub(lowest) as u64;
        let noise = len.saturating_sub(self.config + 2);
        let may_be_twin = last.len == len && last.bits & 1 == 0;
        let gaps = &mut self.gaps[self.class(len)][usize::from(may_be_twin)];
        let high = gaps.code(coder, (gap >> noise).wrapping_add(u64::from(gap > 0)));
        let gap = match high.checked_sub(1) {
            None => 0,
            Some(high) => u128::from(high) << noise | u128::from(coder.below(1 << noise, gap & ((1 << noise) - 1))),
        };
        if (lowest + gap) >> len != 0 {
            return Err(Error::Corrupt);
        }
        *prefix = Prefix { bits: (lowest + gap) as u64, len };
        self.last = Some(*prefix);
        Ok(())
    }
}

/// A kiosk enrols many people, so its certificate is written once.
#[derive(Default)]
struct Registrars {
    seen: Vec<Certificate>,
    has_one: Bit,
    is_new: Bit,
}

impl Registrars {
    /// Past this many the rest are written each time, so that a search is short.
    const MOST: usize = 256;

    /// A key of zeros, which is not sound, says that terms and the real key follow. So a certificate with no terms has the
    /// same bytes as in a bundle that an earlier version has stored.
    fn code_certificate(coder: &mut impl Coder, certificate: &mut Certificate) {
        let mut first = if certificate.terms.is_some() { PublicKey::default() } else { certificate.key };
        bytes(coder, &mut first.0);
        if first == PublicKey::default() {
            let KioskTerms { quota, ends } = certificate.terms.unwrap_or_default();
            let mut terms = [quota, ends].map(u32::to_le_bytes);
            bytes(coder, terms.as_flattened_mut());
            let [quota, ends] = terms.map(u32::from_le_bytes);
            certificate.terms = Some(KioskTerms { quota, ends });
            bytes(coder, &mut certificate.key.0);
        } else {
            certificate.key = first;
        }
        bytes(coder, &mut certificate.signature.0);
    }

    fn code(&mut self, coder: &mut impl Coder, registrar: &mut Option<Certificate>) {
        if !self.has_one.code(coder, registrar.is_some()) {
            return;
        }
        let index = registrar.as_ref().and_then(|given| self.seen.iter().position(|seen| seen == given));
        if self.seen.is_empty() || self.is_new.code(coder, index.is_none()) {
            let certificate = registrar.get_or_insert_default();
            Self::code_certificate(coder, certificate);
            self.seen.extend((self.seen.len() < Self::MOST).then(|| certificate.clone()));
        } else {
            let index = coder.below(self.seen.len() as u64, index.unwrap_or(0) as u64);
            *registrar = Some(self.seen[index as usize].clone());
        }
    }
}
