//! What the device must know of the books, since it decides every send of the agency's, and signs lost grants again by itself.

use std::collections::BTreeMap;
use std::sync::Arc;

use kestrel_agency::books::{Books, Error};
use kestrel_lattice::Address;
use kestrel_node::Device;
use kestrel_node::api::Problem;
use kestrel_store::Folder;
use kestrel_wallet::lost_phones::{LostPhones, Report};

use super::{Console, has_history};

/// The register's duplicates, and the phones that are reported lost.
struct Register {
    twins: BTreeMap<Address, Vec<Address>>,
    lost_phones: LostPhones,
}

impl Register {
    fn read(books: &Books, recorded: &[Report]) -> Result<Self, Error> {
        Ok(Self { twins: books.twins()?, lost_phones: books.lost_phones(recorded)? })
    }

    fn tell(self, device: &mut Device<Folder>) {
        device.set_twins(self.twins);
        device.set_lost_phones(self.lost_phones);
    }
}

impl Console {
    /// Call it after a change of the register or of the closings that wait for approval. The change stands, so a failure is not
    /// its caller's answer. It means damaged books or a node that is stopping, and either stops every round anyway.
    pub(super) async fn share_changed_register(&self) {
        _ = self.share_register().await;
    }

    async fn share_register(&self) -> Result<(), Problem> {
        let _sharing = self.sharing.lock().await;
        let recorded = self.handle.with(|device| device.recorded_lost_phones()).await?;
        let register = self.office.books(move |books, _| Register::read(books, &recorded)).await?;
        Ok(self.handle.with(move |device| register.tell(device)).await?)
    }

    /// The same before a payment is planned, when the register may lack the latest closings.
    pub(super) async fn share_current_register(&self) -> Result<(), Problem> {
        self.record_closings().await?;
        self.share_register().await
    }

    /// What the agency can pay grants and compensation from, in cents.
    pub(super) async fn reserve(&self) -> Result<u64, Problem> {
        let files = self.bank_files().await?;
        let reserve = self.with_cash(move |device, _| {
            has_history(device)?;
            device.set_bank_files(files);
            Ok(device.spendable())
        });
        reserve.await?
    }
}

/// Does both before there is a runtime. If the books are damaged, their restore does it.
pub(super) fn share_books_at_start(console: Arc<Console>) {
    std::thread::spawn(move || {
        let _sharing = console.sharing.blocking_lock();
        let read = console.office.if_readable(|books| Ok((Register::read(books, &[])?, books.bank_files()?)));
        let Some((register, files)) = read else { return };
        _ = console.handle.blocking_with(move |device| {
            register.tell(device);
            device.set_bank_files(files);
        });
    });
}
