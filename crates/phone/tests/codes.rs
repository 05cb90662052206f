//! Phones with no radio, which show each other QR codes.

use anyhow::{Result, bail, ensure};
use kestrel_phone::code::{Content, Reading};
use kestrel_phone::{
    Advice, BadCode, BlockId, Check, Config, Error, HistoryEntry, Order, Phone, Recovered, Running, Scanned, Summary,
    Transports,
};

use crate::village::{AGENCY, Village, await_balance, grant, radio, until};

const BUYER: u64 = 1;
const STALL: u64 = 2;

fn without_radio(config: Config) -> Result<Running> {
    Ok(Recovered::open(config)?.start(Transports::default())?)
}

async fn await_summary(phone: &Phone, is_wanted: fn(&Summary) -> bool) -> Result<()> {
    until("the summary", async || {
        let summary = phone.summary().await?;
        ensure!(is_wanted(&summary), "{summary:?}");
        Ok(())
    })
    .await
}

/// Starts a phone that the agency pays 50.00, and that then goes out of range.
async fn funded(village: &Village, agency: &Running, number: u64, config: Config) -> Result<Running> {
    let running = village.start(number, config)?;
    running.peers().add(radio(AGENCY))?;
    let key = format!("grant {number}");
    crate::village::pay(agency.phone(), &key, running.phone().address(), 5000).await?;
    await_balance(running.phone(), 5000).await?;
    running.peers().remove(radio(AGENCY));
    await_summary(running.phone(), |summary| summary.peers == 0).await?;
    Ok(running)
}

/// Shows the frames one by one, as a camera would see them.
async fn scan(phone: &Phone, frames: &[String]) -> Result<Scanned, Error> {
    for seen in 1..frames.len() {
        match phone.take_code(frames[..seen].to_vec()).await? {
            Scanned::Partly { .. } => {}
            scanned => return Ok(scanned),
        }
    }
    phone.take_code(frames.to_vec()).await
}

async fn refusal(phone: &Phone, frames: &[String]) -> BadCode {
    match scan(phone, frames).await {
        Err(Error::BadCode(bad)) => bad,
        other => panic!("{other:?}"),
    }
}

async fn catch_up(phone: &Phone, other: &Phone) -> Result<Vec<String>> {
    let Scanned::Question { reply, .. } = scan(other, &phone.catch_up_code().await?).await? else {
        bail!("no question")
    };
    assert!(matches!(scan(phone, &reply).await?, Scanned::Answer { .. }));
    await_summary(phone, |summary| summary.may_sign).await?;
    Ok(reply)
}

async fn sign(payer: &Phone, payee: &Phone, order: Order<'_>) -> Result<BlockId> {
    payer.read_request(&payee.request(None, None).await?).await?;
    let payment = until("the payment", async || Ok(payer.pay(order.clone()).await?)).await?;
    assert_eq!(payment.saved, Some(false));
    Ok(payment.id)
}

async fn decided(phone: &Phone, id: BlockId) -> Result<HistoryEntry> {
    until("advice", async || match phone.history_entry(id).await? {
        Some(entry) if entry.advice != Some(Advice::Wait) => Ok(entry),
        entry => bail!("{entry:?}"),
    })
    .await
}

#[tokio::test]
async fn a_sale_is_made_and_saved_by_codes_between_any_two_roles() -> Result<()> {
    let sale = async |is_buyer_light: bool, is_stall_light: bool| -> Result<()> {
        let village = Village::new()?;
        let agency = village.start_agency().await?;
        let stall = funded(&village, &agency, STALL, Config { light: is_stall_light, ..village.enrol() }).await?;
        let buyer = funded(&village, &agency, BUYER, Config { light: is_buyer_light, ..village.enrol() }).await?;
        let (buyer, stall, amount) = (buyer.phone(), stall.phone(), Some(1250.try_into()?));
        stall.set_limit(100_000).await?;
        if !is_buyer_light {
            until("the stall's enrolment", async || Ok(buyer.check_payee(stall.address()).await?)).await?;
        }

        stall.open_request(b"rice", amount).await?;
        let order = Order::new(b"rice", stall.address(), 1250.try_into()?);
        let send =
            sign(buyer, stall, Order { request: stall.request(Some(b"rice"), amount).await?.name, ..order }).await?;
        let frames = buyer.payment_code(send).await?;
        let Scanned::Payment { id, was_known: false, reply, asks: false } = scan(stall, &frames).await? else {
            bail!("not new")
        };
        assert_eq!(id, send);
        assert_eq!(decided(stall, send).await?.advice, Some(Advice::Accept));
        assert_eq!(stall.open_request(b"rice", amount).await?.advice, Some(Advice::Accept));
        assert_eq!(buyer.payment(send).await?.unwrap().saved, Some(false));
        assert_eq!(scan(buyer, &reply).await?, Scanned::Receipt { id, reply: Vec::new() });
        assert_eq!(buyer.payment(send).await?.unwrap().saved, Some(true));
        await_balance(stall, 6250).await?;

        // The same code again gets a receipt again, and buys nothing.
        stall.open_request(b"oil", amount).await?;
        assert!(matches!(scan(stall, &frames).await?, Scanned::Payment { was_known: true, .. }));
        assert_eq!(stall.open_request(b"oil", amount).await?.advice, None);
        assert_eq!(stall.summary().await?.peers, 0);
        Ok(())
    };
    let (light, full_stall, full_buyer) = tokio::join!(sale(true, true), sale(true, false), sale(false, true));
    light.and(full_stall).and(full_buyer)
}

#[tokio::test]
async fn a_restarted_phone_catches_up_by_a_fresh_code_only() -> Result<()> {
    let village = Village::new()?;
    let (agency, config) = (village.start_agency().await?, village.enrol());
    let stall = funded(&village, &agency, STALL, village.enrol()).await?;
    funded(&village, &agency, BUYER, config.clone()).await?.stop().await?;
    let old_disk = tempfile::tempdir()?;
    for file in std::fs::read_dir(&config.data)?.flatten().filter(|file| file.path().is_file()) {
        std::fs::copy(file.path(), old_disk.path().join(file.file_name()))?;
    }

    let buyer = without_radio(config.clone())?;
    assert_eq!(buyer.phone().summary().await?.waits_for, Some("neighbours"));
    let old_answer = catch_up(buyer.phone(), stall.phone()).await?;
    let first =
        sign(buyer.phone(), stall.phone(), Order::new(b"rice", stall.phone().address(), 1250.try_into()?)).await?;
    scan(stall.phone(), &buyer.phone().payment_code(first).await?).await?;
    buyer.stop().await?;

    // The old answer would let an old disk sign that payment's number again. A new one gives the payment back.
    let buyer = without_radio(Config { data: old_disk.path().into(), ..config })?;
    assert_eq!(refusal(buyer.phone(), &old_answer).await, BadCode::NotForThisPhone);
    assert!(!buyer.phone().summary().await?.may_sign);
    catch_up(buyer.phone(), stall.phone()).await?;
    let second =
        sign(buyer.phone(), stall.phone(), Order::new(b"oil", stall.phone().address(), 300.try_into()?)).await?;
    assert_eq!(second.seq, first.seq + 1);
    Ok(())
}

#[tokio::test]
async fn two_restarted_phones_catch_up_in_one_exchange_of_codes() -> Result<()> {
    let village = Village::new()?;
    let agency = village.start_agency().await?;
    let mut phones = Vec::new();
    for number in [BUYER, STALL] {
        let config = village.enrol();
        funded(&village, &agency, number, config.clone()).await?.stop().await?;
        phones.push(without_radio(config)?);
    }
    let (buyer, stall) = (phones[0].phone(), phones[1].phone());
    let Scanned::Question { reply, asks: true } = scan(stall, &buyer.catch_up_code().await?).await? else {
        bail!("no question")
    };
    let Scanned::Answer { reply } = scan(buyer, &reply).await? else { bail!("no answer") };
    assert_eq!(scan(stall, &reply).await?, Scanned::Answer { reply: Vec::new() });
    for phone in [buyer, stall] {
        await_summary(phone, |summary| summary.may_sign).await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_stall_is_warned_of_a_double_spend_and_of_her_limit_as_over_a_link() -> Result<()> {
    let village = Village::new()?;
    let (agency, config) = (village.start_agency().await?, village.enrol());
    let stall = funded(&village, &agency, STALL, village.enrol()).await?;
    funded(&village, &agency, BUYER, config.clone()).await?.stop().await?;
    let copy = tempfile::tempdir()?;
    for file in std::fs::read_dir(&config.data)?.flatten().filter(|file| file.path().is_file()) {
        std::fs::copy(file.path(), copy.path().join(file.file_name()))?;
    }
    let twins = [without_radio(config.clone())?, without_radio(Config { data: copy.path().into(), ..config })?];
    let mut codes = Vec::new();
    for (twin, cents) in twins.iter().zip([4000, 4500]) {
        catch_up(twin.phone(), stall.phone()).await?;
        let send =
            sign(twin.phone(), stall.phone(), Order::new(b"all", stall.phone().address(), cents.try_into()?)).await?;
        codes.push((send, twin.phone().payment_code(send).await?));
    }

    let stall = stall.phone();
    stall.set_limit(1000).await?;
    scan(stall, &codes[0].1).await?;
    assert_eq!(decided(stall, codes[0].0).await?.advice, Some(Advice::Risky));
    stall.set_limit(100_000).await?;
    let first = decided(stall, codes[0].0).await?;
    assert_eq!((first.advice, first.check), (Some(Advice::Accept), Some(Check::Unchecked)));
    scan(stall, &codes[1].1).await?;
    for (send, _) in codes {
        let entry = decided(stall, send).await?;
        assert!(entry.payer_forked && entry.advice != Some(Advice::Accept), "{entry:?}");
    }
    Ok(())
}

#[tokio::test]
async fn each_wrong_code_has_its_own_error_and_leaves_no_payment() -> Result<()> {
    let (village, elsewhere) = (Village::new()?, Village::new()?);
    let (agency, config) = (village.start_agency().await?, village.enrol());
    let (buyer, stall) = (village.start(BUYER, config.clone())?, village.start(STALL, village.enrol())?);
    let (bystander, foreigner) = (village.start(3, village.enrol())?, elsewhere.start(1, elsewhere.enrol())?);
    buyer.peers().add(radio(AGENCY))?;
    grant(agency.phone(), buyer.phone(), 5000).await?;
    agency.stop().await?;
    let (buyer, stall, bystander) = (buyer.phone(), stall.phone(), bystander.phone());
    catch_up(stall, buyer).await?;
    let send = sign(buyer, stall, Order::new(b"rice", stall.address(), 1250.try_into()?)).await?;
    let frames = buyer.payment_code(send).await?;

    for text in
        ["", "https://example.org", "ur:bytes/hdcx", "UR:KESTRELé", &stall.request(None, None).await?.to_string()]
    {
        assert_eq!(refusal(stall, &[text.into()]).await, BadCode::NotACode, "{text}");
    }
    let (start, end) = frames[0].split_at(frames[0].len() - 40);
    for text in [start.into(), format!("{start}AEAE{end}"), frames[0].replace("/1-", "/2-"), "UR:KESTREL/".into()] {
        assert_eq!(refusal(stall, &[text]).await, BadCode::Damaged);
    }
    assert_eq!(refusal(stall, &[format!("UR:KESTREL/4294967295-4294967294/{end}")]).await, BadCode::TooLarge);
    assert_eq!(refusal(stall, &foreigner.phone().catch_up_code().await?).await, BadCode::OtherNetwork);
    assert_eq!(refusal(bystander, &frames).await, BadCode::NotForThisPhone);
    assert_eq!(refusal(buyer, &frames).await, BadCode::NotForThisPhone);

    // The payer lies about whom the send pays, and then leaves the send out.
    let Reading::Whole(_, content) = Content::read(&config.network, &frames)? else { bail!("frames are missing") };
    let Content::Payment { chain: None, to, mut keep, note } = *content else { bail!("it is no payment") };
    let lie = Content::Payment { chain: None, to: bystander.address(), keep: keep.clone(), note: None };
    assert_eq!(refusal(bystander, &lie.frames(&config.network, &config.identity)?).await, BadCode::NotKept);
    keep.evidence.runs.clear();
    let lie = Content::Payment { chain: None, to, keep, note };
    assert_eq!(refusal(stall, &lie.frames(&config.network, &config.identity)?).await, BadCode::NotKept);
    assert_eq!(stall.summary().await?.payments, 0);

    let Scanned::Payment { reply, .. } = scan(stall, &frames).await? else { bail!("it is no payment") };
    assert_eq!(refusal(bystander, &reply).await, BadCode::NotForThisPhone);
    assert!(matches!(stall.payment_code(send).await, Err(Error::BadCode(BadCode::Unavailable))));
    Ok(())
}
