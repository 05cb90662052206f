//! The bytes of every kind of message. `docs/versions.md` says what to do when they change.
#![allow(clippy::unwrap_used)]

mod samples;

use kestrel_device::Message;
use kestrel_sync::Config;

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
fn an_optional_message_has_the_same_bytes_in_every_version() {
    assert_eq!(Message::Optional { kind: 300, body: vec![7, 8] }.encode(), [0, 0xac, 2, 2, 7, 8]);
}

#[test]
fn fields_that_a_later_build_appends_are_ignored() {
    for (_, message) in samples::of_every_variant::<Message>() {
        assert_eq!(Message::decode(&[message.encode(), vec![1, 2, 3]].concat()), Some(message));
    }
}
