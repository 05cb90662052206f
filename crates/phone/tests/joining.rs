//! Joining, restoring, and the PIN, as an app would use them.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use anyhow::{Result, ensure};
use kestrel_phone::enrolment::EnrolmentText;
use kestrel_phone::{
    Applicant, Config, Error, JoinError, NewKey, Order, Phone, PinAuthority, PinRefusal, Recovered, Running,
};

use crate::embedding::TestClock;
use crate::village::{AGENCY, Village, await_balance, grant, pay, radio, until};

fn confirmed(key: &NewKey) -> Applicant {
    key.confirm(&Vec::from_iter(key.asked().iter().map(|at| key.phrase()[at - 1].to_uppercase()))).unwrap()
}

async fn voucher(agency: &Running, applicant: &Applicant) -> EnrolmentText {
    let EnrolmentText::Key(key) = applicant.application() else { unreachable!() };
    EnrolmentText::Voucher(agency.phone().handle().with(move |device| device.enrol(key)).await.unwrap().unwrap().into())
}

fn refusal<T>(result: Result<T, Error>) -> Option<PinRefusal> {
    if let Err(Error::Pin(refusal)) = result { Some(refusal) } else { None }
}

#[tokio::test]
async fn a_new_key_may_sign_at_once_and_a_restored_one_waits_for_the_ledger() -> Result<()> {
    let (village, folder) = (Village::new()?, tempfile::tempdir()?);
    let (agency, key) = (village.start_agency().await?, NewKey::generate());
    let wrong = vec!["kestrel".to_owned(); 3];
    assert_eq!(key.confirm(&wrong).err(), Some(JoinError::WrongWord(key.asked()[0])));
    assert!(key.confirm(&[]).is_err());

    let restored = Applicant::restore(&key.phrase().join(" "))?;
    for (number, mut applicant, waits_for, limit) in
        [(1, confirmed(&key), None, 10_000), (2, restored, Some("ledger"), 0)]
    {
        let config = Config { limit_copy: Some(folder.path().join(number.to_string())), ..village.enrol() };
        let strangers = voucher(&agency, &confirmed(&NewKey::generate())).await;
        assert_eq!(applicant.accept(&config.network, strangers), Err(JoinError::NotOurs));
        applicant.accept(&config.network, voucher(&agency, &applicant).await)?;
        let phone = village.switch_on(number, applicant.open(config)?)?;
        phone.peers().add(radio(AGENCY))?;
        until("the wait", async || {
            let summary = phone.phone().summary().await?;
            ensure!((summary.peers, summary.waits_for, summary.limit) == (1, waits_for, limit), "{summary:?}");
            Ok(())
        })
        .await?;
        phone.stop().await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_pin_allows_one_payment_and_guessing_it_is_slow() -> Result<()> {
    let (village, key, clock) = (Village::new()?, NewKey::generate(), Arc::new(TestClock::default()));
    let (agency, mut applicant) = (village.start_agency().await?, confirmed(&key));
    let config = Config { clock: clock.clone(), ..village.enrol() };
    applicant.accept(&config.network, voucher(&agency, &applicant).await)?;
    let config = Config { identity: applicant.identity().clone(), ..config };
    let running = village.switch_on(1, applicant.open(config.clone())?)?;
    running.peers().add(radio(AGENCY))?;
    let (phone, payee) = (running.phone(), agency.phone().address());
    grant(agency.phone(), phone, 5000).await?;
    let order = |key: &'static str, cents: u64| Order::new(key.as_bytes(), payee, cents.try_into().unwrap());
    let unlock = async |phone: &Phone, pin: &str| refusal(phone.unlock(pin.into()).await);

    let set = |pin: &str| phone.set_pin(PinAuthority::Pin(String::new()), Some(pin.into()));
    assert_eq!(refusal(set("12a4").await), Some(PinRefusal::Malformed));
    set("2468").await?;
    assert_eq!(refusal(set("1111").await), Some(PinRefusal::Wrong));

    // An unlock that a refused order has left unspent allows no other order.
    assert_eq!(unlock(phone, "2468").await, None);
    assert!(matches!(phone.pay(order("too much", 9999)).await, Err(Error::Refused(_))));
    let Some(PinRefusal::Needed(locked)) = refusal(phone.pay(order("first", 100)).await) else { panic!("no PIN") };

    // It allows the order that it names, once. A retry needs no PIN.
    phone.unlock_order("2468".into(), locked).await?;
    for other in [order("second", 100), order("first", 101)] {
        assert!(matches!(refusal(phone.pay(other).await), Some(PinRefusal::Needed(_))));
    }
    let first = pay(phone, "first", payee, 100).await?;
    assert_eq!(phone.pay(order("first", 100)).await?.id, first);
    assert!(matches!(refusal(phone.pay(order("second", 100)).await), Some(PinRefusal::Needed(_))));
    assert!(matches!(refusal(phone.repay(first).await), Some(PinRefusal::Needed(_))));

    phone.set_limit(0).await?;
    assert!(matches!(refusal(phone.set_limit(1).await), Some(PinRefusal::Needed(_))));
    assert_eq!(unlock(phone, "2468").await, None);
    phone.set_limit(1).await?;
    await_balance(phone, 4900).await?;

    assert_eq!(unlock(phone, "2468").await, None);
    clock.slept_seconds.fetch_add(61, Ordering::SeqCst);
    assert!(phone.pay(order("late", 100)).await.is_err());
    assert!(!matches!(phone.find_order(order("late", 100)).await, Ok(Some(_))));

    for guess in ["0000", "1111", "1234", "2222", "4321"] {
        assert_eq!(unlock(phone, guess).await, Some(PinRefusal::Wrong));
    }
    running.stop().await?;
    let running = village.switch_on(1, Recovered::open(config)?)?;
    let phone = running.phone();
    assert!(matches!(unlock(phone, "2468").await, Some(PinRefusal::Wait(..=30))));
    clock.slept_seconds.fetch_add(31, Ordering::SeqCst);
    assert_eq!(unlock(phone, "3333").await, Some(PinRefusal::Wrong));
    assert!(matches!(unlock(phone, "2468").await, Some(PinRefusal::Wait(31..=60))));

    let reset = |key: &NewKey| phone.set_pin(PinAuthority::Phrase(key.phrase().join(" ")), Some("1357".into()));
    assert_eq!(refusal(reset(&NewKey::generate()).await), Some(PinRefusal::WrongPhrase));
    reset(&key).await?;
    assert_eq!(unlock(phone, "1357").await, None);
    phone.set_pin(PinAuthority::Pin("1357".into()), None).await?;
    assert!(!phone.has_pin());
    Ok(())
}

#[tokio::test]
async fn flipped_bit_in_the_count_of_wrong_pins_allows_no_guess_until_the_phrase_is_given() -> Result<()> {
    let (village, key, folder) = (Village::new()?, NewKey::generate(), tempfile::tempdir()?);
    let (agency, mut applicant, file) = (village.start_agency().await?, confirmed(&key), folder.path().join("pin"));
    let config = Config { pin_file: Some(file.clone()), ..village.enrol() };
    applicant.accept(&config.network, voucher(&agency, &applicant).await)?;
    let config = Config { identity: applicant.identity().clone(), ..config };
    let running = village.switch_on(1, applicant.open(config.clone())?)?;
    running.phone().set_pin(PinAuthority::Pin(String::new()), Some("2468".into())).await?;
    assert_eq!(refusal(running.phone().unlock("0000".into()).await), Some(PinRefusal::Wrong));
    running.stop().await?;
    std::fs::write(&file, std::fs::read_to_string(&file)?.replace("1 $argon2", "0 $argon2"))?;

    let running = village.switch_on(1, Recovered::open(config)?)?;
    let phone = running.phone();
    assert_eq!(refusal(phone.unlock("1111".into()).await), Some(PinRefusal::Damaged));
    phone.set_pin(PinAuthority::Phrase(key.phrase().join(" ")), Some("1357".into())).await?;
    assert_eq!(refusal(phone.unlock("1357".into()).await), None);
    Ok(())
}
