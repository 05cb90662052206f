//! Phones that part in the middle of a payment.

use std::time::Duration;

use anyhow::{Result, ensure};
use kestrel_phone::{Advice, HistoryFilter, Order, RadioId, Verdict};

use crate::bluetooth::{Bluetooth, Profile};
use crate::village::{AGENCY, Village, await_balance, grant, radio, until};

const BUYER: u64 = 1;
const STALL: u64 = 2;

/// Each meeting lasts one packet longer than the last, so they part at every point of the handshake and of the payment.
#[tokio::test]
async fn strangers_who_part_at_any_packet_pay_once_when_they_meet_again() -> Result<()> {
    let bluetooth = Bluetooth::new([BUYER, STALL].map(RadioId), Profile { payload: 247, packets: 4 });
    let village = Village::over(bluetooth.medium())?;
    let agency = village.start_agency().await?;
    let (buyer, stall) = (village.start(BUYER, village.enrol())?, village.start(STALL, village.enrol())?);
    buyer.peers().add(radio(AGENCY))?;
    stall.peers().add(radio(AGENCY))?;
    grant(agency.phone(), buyer.phone(), 5000).await?;
    await_balance(stall.phone(), 0).await?;
    agency.stop().await?;
    let order = Order::new(b"rice", stall.phone().address(), 1250.try_into()?);
    buyer.phone().read_request(&stall.phone().request(None, None).await?).await?;
    let send = until("the order", async || Ok(buyer.phone().pay(order.clone()).await?)).await?.id;

    let mut partings_before_the_receipt = 0;
    for packets in 1.. {
        bluetooth.meet(packets);
        buyer.peers().add(radio(STALL))?;
        let is_saved = async || anyhow::Ok(buyer.phone().payment(send).await?.unwrap().saved == Some(true));
        until("the parting", async || {
            ensure!(bluetooth.carried().packets == packets || is_saved().await?);
            Ok(())
        })
        .await?;
        buyer.peers().remove(radio(STALL));
        stall.peers().remove(radio(BUYER));
        tokio::time::sleep(Duration::from_millis(30)).await;
        let is_saved = is_saved().await?;
        let is_at_stall = stall.phone().history_entry(send).await?.is_some();
        assert!(is_at_stall || !is_saved, "it is saved on one phone");
        if is_saved {
            break;
        }
        partings_before_the_receipt += usize::from(is_at_stall);
    }
    assert!(partings_before_the_receipt > 0);
    assert_eq!(buyer.phone().pay(order).await?.id, send);
    let entry = stall.phone().history_entry(send).await?.unwrap();
    assert_eq!(entry.verdict, Some(Verdict::Applied), "the payer has left with a receipt, and the stall has no proof");
    await_balance(stall.phone(), 1250).await?;
    await_balance(buyer.phone(), 3750).await?;
    let sales = stall.phone().history(HistoryFilter::default()).await?.payments;
    assert_eq!(Vec::from_iter(sales.iter().map(|sale| (sale.id, sale.advice))), [(send, Some(Advice::Accept))]);
    Ok(())
}
