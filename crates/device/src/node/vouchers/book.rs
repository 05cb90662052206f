//! The vouchers that a light wallet keeps for others: those of the phones that it has linked to, or has asked about.
//!
//! The file is never synced for a voucher's sake, and a full disk is ignored. The next link to that phone brings it again.

use std::io;

use kestrel_lattice::{Address, Enrolment};
use kestrel_store::{Disk, File, ListFile};

/// The file of vouchers.
pub const VOUCHERS_FILE: &str = "vouchers.log";
/// When it has more than the first number of vouchers, it keeps the second.
const MOST_VOUCHERS: usize = 512;
const KEPT_VOUCHERS: usize = 384;

pub(super) struct VoucherBook<F> {
    file: ListFile<Enrolment, F>,
    /// Oldest first.
    vouchers: Vec<Enrolment>,
}

impl<F: File> VoucherBook<F> {
    pub fn read(disk: &mut impl Disk<File = F>) -> Self {
        let vouchers = ListFile::read(disk, VOUCHERS_FILE).readable().unwrap_or_default();
        Self { file: ListFile::named(VOUCHERS_FILE), vouchers }
    }

    pub fn get(&self, account: &Address) -> Option<&Enrolment> {
        self.vouchers.iter().find(|voucher| voucher.key.address() == *account)
    }

    /// After an error the device must stop.
    pub fn keep(&mut self, disk: &mut impl Disk<File = F>, voucher: Enrolment) -> io::Result<()> {
        if self.vouchers.iter().any(|kept| kept.key == voucher.key) {
            return Ok(());
        }
        _ = self.file.append(disk, &[&voucher])?;
        self.vouchers.push(voucher);
        if self.vouchers.len() <= MOST_VOUCHERS {
            return Ok(());
        }
        self.vouchers.drain(..self.vouchers.len() - KEPT_VOUCHERS);
        _ = self.file.replace(disk, &self.vouchers)?;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use kestrel_lattice::fixture::Fixture;
    use kestrel_store::MemoryDisk;

    use super::*;

    #[test]
    fn the_latest_vouchers_outlast_a_restart() {
        let (mut disk, fixture) = (MemoryDisk::default(), Fixture::new(1));
        let mut book = VoucherBook::read(&mut disk);
        for resident in 1..=600 {
            book.keep(&mut disk, fixture.enrolment(resident)).unwrap();
        }
        let book = VoucherBook::read(&mut disk);
        let has = |resident| book.get(&fixture.enrolment(resident).key.address()).is_some();
        assert!(has(600) && has(300) && !has(1));
    }
}
