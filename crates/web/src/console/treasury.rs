//! What the device must know of the books, since it decides every send of the agency's, and signs lost grants again by itself.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use kestrel_agency::books::{Books, Error, FILE};
use kestrel_agency::grants::Fault;
use kestrel_lattice::Address;
use kestrel_node::api::Problem;
use kestrel_node::{BookRecordState, Device};
use kestrel_store::Folder;
use kestrel_wallet::exclusions::{ExclusionStep, RecordedExclusions};
use kestrel_wallet::lost_phones::{LostPhones, Report};

use super::{Console, has_history, now};

/// A change waits so many times so long until another device has its record.
const LOOKS: usize = 60;
const LOOK_EVERY: Duration = Duration::from_millis(50);
const FOLLOW_EVERY: Duration = Duration::from_secs(1);

/// What a round needs of the register.
#[derive(Clone, Default)]
pub(super) struct Register {
    pub twins: Arc<BTreeMap<Address, Vec<Address>>>,
    pub held_back: Arc<BTreeMap<Address, Fault>>,
    /// How many closings it takes into account, since those can change a household's status.
    pub closings: usize,
}

/// The latest reading of it. It is replaced and read on the device's thread, so no change falls between a check and a signature.
#[derive(Clone, Default)]
pub(super) struct SharedRegister(Arc<Mutex<Register>>);

impl SharedRegister {
    pub fn get(&self) -> Register {
        self.0.lock().unwrap_or_else(PoisonError::into_inner).clone()
    }
}

/// That, and what the chain is to keep.
struct Reading {
    register: Register,
    lost_phones: LostPhones,
    exclusions: BTreeMap<Address, ExclusionStep>,
}

impl Reading {
    fn of(
        books: &Books,
        reports: &[Report],
        recorded: RecordedExclusions,
        closings: Option<usize>,
    ) -> Result<Self, Error> {
        // A status is not yet right in books that have not been told of the closings.
        // Neither a full disk nor damage to the steps may keep a change from a running round. The next reading tries again.
        if closings.is_some() {
            _ = books.number_exclusions();
        }
        let closings = closings.unwrap_or(0);
        let (exclusions, mut held_back) = (books.exclusion_steps().unwrap_or_default(), books.held_back()?);
        // These books may have lost the household's record too.
        for (account, _) in recorded.excluded.iter().filter(|(account, step)| exclusions.get(account) < Some(step)) {
            held_back.insert(*account, Fault::ExcludedHousehold);
        }
        let register = Register { twins: Arc::new(books.twins()?), held_back: Arc::new(held_back), closings };
        Ok(Self { register, lost_phones: books.lost_phones(reports)?, exclusions })
    }

    fn tell(self, device: &mut Device<Folder>, shared: &SharedRegister) {
        device.set_twins(BTreeMap::clone(&self.register.twins));
        device.set_lost_phones(self.lost_phones);
        device.set_exclusions(self.exclusions);
        *shared.0.lock().unwrap_or_else(PoisonError::into_inner) = self.register;
    }
}

impl Console {
    /// Call it after a change of the register or of the closings that wait for approval. The change stands, so a failure is not
    /// its caller's answer. It means damaged books or a node that is stopping, and either stops every round anyway.
    pub(super) async fn share_changed_register(&self) {
        _ = self.share_register().await;
    }

    /// The same after a person's change. If a neighbour is in reach, it waits until that has the record.
    pub(super) async fn save_changed_register(&self) {
        self.share_changed_register().await;
        for _ in 0..LOOKS {
            if !matches!(self.handle.with(|device| device.book_record_state()).await, Ok(BookRecordState::Saving)) {
                return;
            }
            tokio::time::sleep(LOOK_EVERY).await;
        }
    }

    /// Gives the books the exclusions and erasures that they have lost.
    pub(super) async fn restore_exclusions(&self) -> Result<(), Problem> {
        let recorded = self.handle.with(|device| device.recorded_exclusions()).await?;
        if !recorded.steps.is_empty()
            && self.office.books(move |books, _| books.restore_exclusions(&recorded, now())).await?
        {
            self.office.wipe().await;
        }
        Ok(())
    }

    async fn share_register(&self) -> Result<(), Problem> {
        let _sharing = self.sharing.lock().await;
        _ = self.restore_exclusions().await;
        let (reports, recorded) =
            self.handle.with(|device| (device.recorded_lost_phones(), device.recorded_exclusions())).await?;
        let closings = self.recorded_closings.lock().await.as_ref().map(BTreeMap::len);
        let reading = self.office.books(move |books, _| Reading::of(books, &reports, recorded, closings)).await?;
        let shared = self.register.clone();
        Ok(self.handle.with(move |device| reading.tell(device, &shared)).await?)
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
        let read = console.office.if_readable(|books| {
            Ok((Reading::of(books, &[], RecordedExclusions::default(), None)?, books.bank_files()?))
        });
        let Some((reading, files)) = read else { return };
        let shared = console.register.clone();
        _ = console.handle.blocking_with(move |device| {
            reading.tell(device, &shared);
            device.set_bank_files(files);
        });
    });
}

/// Keeps the books and the chain in step although nobody looks at the register. After a start an old disk may have erased details
/// again, and a closing can begin or end an exclusion. It runs until the node stops.
pub(super) async fn follow_chain(console: Arc<Console>) {
    let mut seen = None;
    let look = |device: &mut Device<Folder>| Some(device.agency_record().ok()?.lattice.closed_accounts().count());
    while let Ok(closings) = console.handle.with(look).await {
        if closings.is_some() && closings != seen {
            // A full disk may have room in a moment.
            let has_books = console.office.folder.join(FILE).exists();
            if !has_books || console.share_current_register().await.is_ok() {
                seen = closings;
            }
        }
        tokio::time::sleep(FOLLOW_EVERY).await;
    }
}
