//! What a host can do with the crate alone: no socket, no HTTP and no key file.

use std::io;
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Result, ensure};
use kestrel_phone::{
    Advice, Alarm, Awaited, Clock, Config, Error, HistoryFilter, Order, PeerAddress, PeerError, Phone, RadioId,
    Recovered, SystemClock, Verdict,
};

use crate::village::{AGENCY, Village, await_balance, grant, pay, radio, until};

const BUYER: u64 = 1;
const STALL: u64 = 2;
const NOON: u64 = 1_800_014_400;

/// The system's clock, plus the time for which a test says that the phone has slept.
#[derive(Default)]
pub struct TestClock {
    pub slept_seconds: AtomicU64,
}

impl Clock for TestClock {
    fn now(&self) -> Instant {
        SystemClock.now() + Duration::from_secs(self.slept_seconds.load(Ordering::SeqCst))
    }

    fn calendar(&self) -> SystemTime {
        SystemTime::UNIX_EPOCH + Duration::from_secs(NOON)
    }

    fn alarm(&self) -> io::Result<Box<dyn Alarm>> {
        SystemClock.alarm()
    }
}

async fn await_peers(phone: &Phone, wanted: usize) -> Result<()> {
    until("the links", async || {
        let peers = phone.summary().await?.peers;
        ensure!(peers == wanted, "{peers} links are up");
        Ok(())
    })
    .await
}

#[tokio::test]
async fn two_phones_pay_each_other_over_the_hosts_radio() -> Result<()> {
    let village = Village::new()?;
    let buyers_config = Config { clock: Arc::new(TestClock::default()), ..village.enrol() };
    let (agency, buyer) = (village.start_agency().await?, village.start(BUYER, buyers_config.clone())?);
    let stall = village.start(STALL, village.enrol())?;
    buyer.peers().add(radio(AGENCY))?;
    grant(agency.phone(), buyer.phone(), 5000).await?;
    agency.stop().await?;

    buyer.peers().add(radio(STALL))?;
    await_balance(stall.phone(), 0).await?;
    let cursor = stall.phone().changes(None).await?.cursor;
    let send = pay(buyer.phone(), "rice", stall.phone().address(), 1250).await?;
    await_balance(stall.phone(), 1250).await?;
    let changes = stall.phone().changes(Some(cursor)).await?;
    let sales = Vec::from_iter(changes.changed.iter().map(|it| (it.payment.id, it.payment.advice, it.payment.time)));
    assert_eq!(sales, [(send, Some(Advice::Accept), Some(NOON))]);
    pay(stall.phone(), "change", buyer.phone().address(), 250).await?;
    await_balance(buyer.phone(), 4000).await?;

    // After a restart the disk may be an old one, so nothing provisional is shown until a peer has answered.
    buyer.stop().await?;
    let buyer = village.switch_on(BUYER, Recovered::open(buyers_config)?)?;
    assert_eq!(buyer.phone().summary().await?.money, None);
    assert!(matches!(buyer.phone().history(HistoryFilter::default()).await, Err(Error::NotCaughtUp)));
    stall.peers().add(radio(BUYER))?;
    assert_eq!(pay(buyer.phone(), "rice", stall.phone().address(), 1250).await?, send);
    await_balance(buyer.phone(), 4000).await?;
    await_balance(stall.phone(), 1000).await?;
    buyer.stop().await?;
    Ok(stall.stop().await?)
}

#[tokio::test]
async fn a_waiting_call_ends_with_the_payment() -> Result<()> {
    const LONG: Duration = Duration::from_secs(600);
    let village = Village::new()?;
    let (agency, buyer) = (village.start_agency().await?, village.start(BUYER, village.enrol())?);
    let stall = village.start(STALL, village.enrol())?;
    for phone in [&buyer, &stall] {
        phone.peers().add(radio(AGENCY))?;
    }
    grant(agency.phone(), buyer.phone(), 5000).await?;
    await_balance(stall.phone(), 0).await?;
    buyer.peers().remove(radio(AGENCY));
    await_peers(buyer.phone(), 0).await?;
    let order = Order::new(b"rice", stall.phone().address(), 1250.try_into()?);
    buyer.phone().read_request(&stall.phone().request(None, None).await?).await?;
    let send = until("the order", async || Ok(buyer.phone().pay(order.clone()).await?)).await?.id;

    let cursor = Some(stall.phone().changes(None).await?.cursor);
    let quiet = stall.phone().await_changes(cursor.clone(), Duration::from_millis(300)).await?;
    assert_eq!(Some(quiet.cursor), cursor);
    assert!(stall.phone().await_payment(send, Awaited::Verdict, Duration::from_millis(300)).await?.is_none());
    let (payment, changes, ()) = tokio::join!(
        stall.phone().await_payment(send, Awaited::Verdict, LONG),
        stall.phone().await_changes(cursor.clone(), LONG),
        async { buyer.peers().add(radio(STALL)).unwrap() },
    );
    assert_eq!(payment?.map(|it| (it.verdict, it.moved)), Some((Verdict::Applied, 1250)));
    assert_ne!(Some(changes?.cursor), cursor);
    assert!(stall.phone().await_payment(send, Awaited::Final, Duration::from_millis(300)).await?.is_none());
    Ok(())
}

#[tokio::test]
async fn peers_come_and_go_while_the_phone_runs() -> Result<()> {
    let village = Village::new()?;
    let (buyer, stall) = (village.start(BUYER, village.enrol())?, village.start(STALL, village.enrol())?);
    for _ in 0..2 {
        stall.peers().receive(RadioId(BUYER), &rand::random::<[u8; 1200]>());
        stall.peers().receive(RadioId(BUYER), &[]);
        buyer.peers().add(radio(STALL))?;
        buyer.peers().add(radio(STALL))?;
        await_peers(stall.phone(), 1).await?;
        buyer.peers().remove(radio(STALL));
        await_peers(stall.phone(), 0).await?;
        tokio::time::sleep(Duration::from_millis(500)).await;
        assert_eq!(buyer.phone().summary().await?.peers, 0);
    }

    assert_eq!(buyer.peers().add(PeerAddress::Udp(([127, 0, 0, 1], 9).into())), Err(PeerError::Unreachable));
    (100..164).try_for_each(|number| buyer.peers().add(radio(number)))?;
    assert_eq!(buyer.peers().add(radio(STALL)), Err(PeerError::TooMany));
    buyer.peers().remove(radio(100));
    buyer.peers().add(radio(STALL))?;
    await_peers(stall.phone(), 1).await?;
    buyer.stop().await?;
    Ok(stall.stop().await?)
}

#[test]
fn the_crate_links_no_server_ledger_or_simulator_and_no_signals_or_child_processes() {
    let arguments = ["tree", "--offline", "-p", "kestrel-phone", "-e", "normal", "--prefix", "none", "-f", "{p} {f}"];
    let output = Command::new(env!("CARGO")).args(arguments).output().unwrap();
    let tree = String::from_utf8(output.stdout).unwrap();
    let tokio = tree.lines().find(|line| line.starts_with("tokio "));
    let tokio = tokio.unwrap_or_else(|| panic!("{}", String::from_utf8_lossy(&output.stderr)));
    assert!(!tokio.contains("signal") && !tokio.contains("process"), "{tokio}");
    for unwanted in ["axum ", "hyper ", "kestrel-agency ", "kestrel-ledger ", "kestrel-sim ", "kestrel-web "] {
        assert!(!tree.lines().any(|line| line.starts_with(unwanted)), "it links {unwanted}");
    }
}
