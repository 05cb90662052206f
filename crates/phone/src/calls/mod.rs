//! The calls. Each runs on the device's thread, and answers only once whatever it signed or calls final is durable.

pub mod account;
pub mod calendar;
pub mod changes;
pub mod codes;
pub mod debts;
pub mod history;
pub mod limit;
pub mod overrule;
pub mod pay;
pub mod payee;
pub mod pin;
pub mod refund;
pub mod request;
pub mod serving;
pub mod standings;
pub mod takings;
pub mod till;
pub mod wait;

use std::sync::{Arc, Mutex};

use kestrel_device::Device;
use kestrel_lattice::Address;
use kestrel_store::Folder;
use limit::LimitFile;
use pin::PinLock;

use crate::advice_changes::AdviceChanges;
use crate::view::View;
use crate::{Clock, Error, Handle, Summary};

/// The calls of a running device. It is cheap to clone, and any thread may use it.
#[derive(Clone)]
pub struct Phone {
    owner: Address,
    handle: Handle,
    clock: Arc<dyn Clock>,
    /// Tells this run of the device from every other.
    run: u64,
    limit: Arc<LimitFile>,
    pin: Arc<PinLock>,
    advice: Arc<Mutex<AdviceChanges>>,
}

impl Phone {
    pub(crate) fn new(handle: Handle, clock: Arc<dyn Clock>, limit: LimitFile, pin: PinLock, owner: Address) -> Self {
        let (limit, pin) = (Arc::new(limit), Arc::new(pin));
        Self { owner, handle, clock, run: rand::random(), limit, pin, advice: Arc::default() }
    }

    /// The owner's address.
    pub fn address(&self) -> Address {
        self.owner
    }

    /// The owner's money, and whether the wallet can pay.
    pub async fn summary(&self) -> Result<Summary, Error> {
        self.look(|view| view.summary()).await
    }

    /// The device itself, for the ledger, the console and diagnostics. It applies none of the rules about what may be
    /// shown, so a wallet's screens must not read it.
    pub fn handle(&self) -> &Handle {
        &self.handle
    }

    /// Brings the history up to date, and lets `read` see it beside the device.
    async fn look<T, F>(&self, read: F) -> Result<T, Error>
    where
        T: Send + 'static,
        F: FnOnce(View<'_>) -> T + Send + 'static,
    {
        let limit = self.limit.get();
        let read = move |device: &mut Device<Folder>| {
            if device.keep_final() { Ok(read(View::of(device, &limit))) } else { Err(Error::NotDurable) }
        };
        self.reviewed(read).await?
    }

    /// Brings the history up to date, a slice at a time, and then at once does `work`.
    async fn reviewed<T, F>(&self, mut work: F) -> Result<T, Error>
    where
        T: Send + 'static,
        F: FnOnce(&mut Device<Folder>) -> T + Send + 'static,
    {
        loop {
            let turn = self.handle.with(|device| if device.review_history() { Ok(work(device)) } else { Err(work) });
            match turn.await? {
                Ok(done) => return Ok(done),
                Err(unfinished) => work = unfinished,
            }
        }
    }
}
