//! A host for several devices in one process: a new network, its agency, and a radio made of memory.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result};
use kestrel_device::SettlementState;
use kestrel_phone::{
    Address, Config, Identity, Network, Order, PeerAddress, Peers, Phone, Radio, RadioId, Recovered, Running,
    SecretKey, Transports, hash_of_key, minute,
};
use kestrel_wallet::names::NamedOrder;
use tempfile::TempDir;

pub const AGENCY: u64 = 0;
const LEDGER: u64 = 99;

/// The devices whose radios are on.
type Air = Arc<Mutex<BTreeMap<RadioId, Peers>>>;

/// What carries each datagram to its listener.
pub type Medium = Arc<dyn Fn(Datagram) + Send + Sync>;

pub struct Datagram {
    pub from: RadioId,
    pub to: RadioId,
    pub bytes: Vec<u8>,
    air: Air,
}

impl Datagram {
    pub fn deliver(self) {
        if let Some(listener) = self.air.lock().expect("no radio panics").get(&self.to) {
            listener.receive(self.from, &self.bytes);
        }
    }
}

struct MemoryRadio {
    id: RadioId,
    air: Air,
    medium: Medium,
}

impl Radio for MemoryRadio {
    fn send(&self, to: RadioId, datagram: &[u8]) {
        (self.medium)(Datagram { from: self.id, to, bytes: datagram.into(), air: self.air.clone() });
    }
}

pub fn radio(number: u64) -> PeerAddress {
    PeerAddress::Radio(RadioId(number))
}

pub struct Village {
    network: Network,
    agency_key: SecretKey,
    ledger_key: SecretKey,
    folder: TempDir,
    air: Air,
    medium: Medium,
}

impl Village {
    pub fn new() -> Result<Self> {
        Self::over(Arc::new(Datagram::deliver))
    }

    pub fn over(medium: Medium) -> Result<Self> {
        let [agency_key, ledger_key] = rand::random::<[_; 2]>().map(SecretKey::from_seed);
        let network = Network::new(agency_key.public(), ledger_key.public());
        Ok(Self { network, agency_key, ledger_key, folder: tempfile::tempdir()?, air: Air::default(), medium })
    }

    /// Makes a key and enrols it, as a kiosk would. Its device is a light wallet.
    pub fn enrol(&self) -> Config {
        self.config_of(SecretKey::from_seed(rand::random()))
    }

    fn config_of(&self, key: SecretKey) -> Config {
        let data = self.folder.path().join(key.public().address().to_string());
        let enrolment = Some(self.network.enrol(&self.agency_key, None, key.public()));
        let callers_file = Some(data.with_extension("callers"));
        Config { callers_file, ..Config::new(self.network.clone(), Identity { key, enrolment }, data) }
    }

    /// The first start of a key.
    pub fn start(&self, number: u64, config: Config) -> Result<Running> {
        let mut recovered = Recovered::open(config)?;
        recovered.declare_new_key()?;
        self.switch_on(number, recovered)
    }

    pub fn switch_on(&self, number: u64, recovered: Recovered) -> Result<Running> {
        let id = RadioId(number);
        let radio = Box::new(MemoryRadio { id, air: self.air.clone(), medium: self.medium.clone() });
        let running = recovered.start(Transports { udp: None, radio: Some(radio) })?;
        self.air.lock().expect("no radio panics").insert(id, running.peers().clone());
        Ok(running)
    }

    /// Starts the agency's full node, and mints 100.00. A new network's first full node must meet the ledger's once.
    pub async fn start_agency(&self) -> Result<Running> {
        let identity = Identity { key: self.ledger_key.clone(), enrolment: None };
        let ledger =
            self.start(LEDGER, Config { identity, light: false, ..self.config_of(self.ledger_key.clone()) })?;
        ledger.phone().handle().with(|device| device.set_settlement(SettlementState::Signing)).await?;
        let agency = self.start(AGENCY, Config { light: false, ..self.config_of(self.agency_key.clone()) })?;
        ledger.peers().add(radio(AGENCY))?;

        let (to, amount) = (agency.phone().address(), 10_000.try_into()?);
        let order = kestrel_wallet::Order { request: hash_of_key(b"mint"), to, amount, minute: minute() };
        let mint = [NamedOrder::new(order.request.into(), order)];
        until("the mint", async || Ok(agency.phone().handle().with(move |device| device.pay_named(&mint)).await??))
            .await?;
        ledger.stop().await?;
        Ok(agency)
    }
}

/// The agency pays a phone that is in its range.
pub async fn grant(agency: &Phone, resident: &Phone, cents: u64) -> Result<()> {
    pay(agency, "grant", resident.address(), cents).await?;
    await_balance(resident, cents).await
}

/// Repeats one order until its payment is saved. The key makes sure that it is paid only once.
pub async fn pay(payer: &Phone, key: &str, to: Address, cents: u64) -> Result<kestrel_phone::BlockId> {
    let order = Order::new(key.as_bytes(), to, cents.try_into()?);
    until(key, async || {
        let payment = payer.pay(order.clone()).await?;
        anyhow::ensure!(payment.saved == Some(true), "it has no witness");
        Ok(payment.id)
    })
    .await
}

pub async fn await_balance(phone: &Phone, cents: u64) -> Result<()> {
    until("the balance", async || {
        let summary = phone.summary().await?;
        anyhow::ensure!(summary.money.as_ref().is_some_and(|money| money.balance == cents), "{summary:?}");
        Ok(())
    })
    .await
}

/// Tries for a minute, and then returns the last error.
pub async fn until<T>(what: &str, attempt: impl AsyncFn() -> Result<T>) -> Result<T> {
    let deadline = tokio::time::Instant::now() + Duration::from_secs(60);
    loop {
        let result = attempt().await;
        if result.is_ok() || tokio::time::Instant::now() > deadline {
            return result.with_context(|| format!("waiting for {what}"));
        }
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}
