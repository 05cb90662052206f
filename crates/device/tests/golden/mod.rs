//! The bytes of every kind of message, and of record in a wallet's logs. `docs/versions.md` says what to do when they change.

mod samples;
mod tables;

use kestrel_device::Message;
use kestrel_light::Record;
use kestrel_store::FORMAT;
use kestrel_sync::Config;
use kestrel_wallet::LogEntry;
use serde::Serialize;
use serde::de::DeserializeOwned;

#[test]
fn golden_messages() {
    let mut text = String::new();
    for (shape, message) in samples::of_every_variant::<Message>() {
        let bytes = message.encode();
        assert_eq!(Message::decode(&bytes), Some(message));
        text += &format!("{shape}\n    {}\n", hex::encode(bytes));
    }
    expect_test::expect_file![format!("messages-{}.txt", Config::DEFAULT.newest_version)].assert_eq(&text);
}

#[test]
fn golden_records() {
    let text = records::<LogEntry>() + &records::<Record>();
    expect_test::expect_file![format!("records-{FORMAT}.txt")].assert_eq(&text);
}

#[test]
fn every_record_of_formats_7_to_11_keeps_its_meaning() {
    fn survives<T: Serialize + DeserializeOwned>(bytes: &[u8]) -> bool {
        postcard::from_bytes::<T>(bytes).is_ok_and(|record| postcard::to_stdvec(&record).unwrap() == bytes)
    }
    let formats = [
        include_str!("records-7.txt"),
        include_str!("records-9.txt"),
        include_str!("records-10.txt"),
        include_str!("records-11.txt"),
    ];
    for line in formats.into_iter().flat_map(str::lines).filter_map(|line| line.strip_prefix("    ")) {
        let bytes = hex::decode(line).unwrap();
        assert!(survives::<LogEntry>(&bytes) || survives::<Record>(&bytes), "{line}");
    }
}

fn records<T: Serialize + DeserializeOwned>() -> String {
    let mut text = String::new();
    for (shape, record) in samples::of_every_variant::<T>() {
        let bytes = postcard::to_stdvec(&record).unwrap();
        assert_eq!(postcard::to_stdvec(&postcard::from_bytes::<T>(&bytes).unwrap()).unwrap(), bytes);
        text += &format!("{shape}\n    {}\n", hex::encode(bytes));
    }
    text
}

#[test]
fn fields_that_a_later_build_appends_are_ignored() {
    for (_, message) in samples::of_every_variant::<Message>() {
        assert_eq!(Message::decode(&[message.encode(), vec![1, 2, 3]].concat()), Some(message));
    }
}
