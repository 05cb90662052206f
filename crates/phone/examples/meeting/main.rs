//! Two strangers meet over a model of Bluetooth, out of reach of any full node. How long until one has paid the other?
//!
//!     cargo run -p kestrel-phone --example meeting

mod bluetooth;
#[allow(dead_code, reason = "the other example uses the rest")]
#[path = "../two_phones/village.rs"]
mod village;

use std::time::{Duration, Instant};

use anyhow::Result;
use bluetooth::{Bluetooth, Profile};
use kestrel_phone::{Advice, Order, Phone, RadioId};
use village::{AGENCY, Village, await_balance, grant, radio, until};

const BUYER: u64 = 1;
const MEETINGS: u64 = 5;
const PRICE: u64 = 125;
const PROFILES: [(&str, Profile); 3] = [
    ("4.2, 33 KB/s", Profile { payload: 247, packets: 4 }),
    ("4.2 in a crowd, 8 KB/s", Profile { payload: 247, packets: 1 }),
    ("4.0, 4.6 KB/s", Profile { payload: 23, packets: 6 }),
];

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let runs = tokio::task::LocalSet::new();
    let mut tasks = Vec::new();
    for (name, profile) in PROFILES {
        tasks.extend((0..MEETINGS).map(|_| (name, runs.spawn_local(meet(profile)))));
    }
    runs.await;
    println!(
        "radio; seconds until linked, until accepted, until saved; bytes from the payer, to the payer; packets; flights"
    );
    for (name, task) in tasks {
        println!("{name}; {}", task.await??);
    }
    Ok(())
}

/// The payer has scanned the stall's code, and taps Pay as soon as the phones have linked.
async fn meet(profile: Profile) -> Result<String> {
    const STALL: u64 = 2;
    let bluetooth = Bluetooth::new([BUYER, STALL].map(RadioId), profile);
    let village = Village::over(bluetooth.medium())?;
    let agency = village.start_agency().await?;
    let (buyer, stall) = (village.start(BUYER, village.enrol())?, village.start(STALL, village.enrol())?);
    buyer.peers().add(radio(AGENCY))?;
    stall.peers().add(radio(AGENCY))?;
    grant(agency.phone(), buyer.phone(), 5000).await?;
    await_balance(stall.phone(), 0).await?;
    agency.stop().await?;
    // The meetings must not wait for each other's processor time.
    tokio::time::sleep(Duration::from_secs(15) + Duration::from_millis(rand::random_range(0..15_000))).await;

    let (amount, peers) = (Some(PRICE.try_into()?), buyer.peers());
    let (buyer, stall) = (buyer.phone(), stall.phone());
    stall.open_request(b"rice", amount).await?;
    let request = stall.request(Some(b"rice"), amount).await?.name;
    let order = Order { request, ..Order::new(b"rice", stall.address(), PRICE.try_into()?) };

    bluetooth.meet(usize::MAX);
    let began = Instant::now();
    peers.add(radio(STALL))?;
    let pay = async {
        soon(async || Ok(buyer.summary().await?.peers > 0)).await?;
        let linked = began.elapsed();
        until("the receipt", async || is_saved(buyer, &order).await).await?;
        anyhow::Ok((linked, began.elapsed()))
    };
    let sell = async {
        soon(async || Ok(stall.open_request(b"rice", amount).await?.advice == Some(Advice::Accept))).await?;
        Ok(began.elapsed())
    };
    let ((linked, saved), accepted) = tokio::try_join!(pay, sell)?;
    let [linked, accepted, saved] = [linked, accepted, saved].map(|time| time.as_secs_f64());
    let bluetooth::Carried { bytes: [out, back], packets, flights } = bluetooth.carried();
    Ok(format!("{linked:.2}, {accepted:.2}, {saved:.2}; {out}, {back}; {packets}; {flights}"))
}

async fn is_saved(payer: &Phone, order: &Order<'_>) -> Result<()> {
    anyhow::ensure!(payer.pay(order.clone()).await?.saved == Some(true), "it has no witness");
    Ok(())
}

async fn soon(is_so: impl AsyncFn() -> Result<bool>) -> Result<()> {
    let began = Instant::now();
    while !is_so().await? {
        anyhow::ensure!(began.elapsed() < Duration::from_secs(60), "it never happened");
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
    Ok(())
}
