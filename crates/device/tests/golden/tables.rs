//! `docs/messages-and-timers.md` is made from the comments on the messages and the timers. `UPDATE_EXPECT=1` rewrites it.

use std::collections::BTreeSet;

use kestrel_device::Message;
use kestrel_sync::Config;
use syn::{Attribute, Expr, ExprLit, Item, ItemEnum, Lit};

const PREFACE: &str = "# Messages and timers

Generated from the code by `UPDATE_EXPECT=1 cargo test -p kestrel-device golden`. [protocol.md](protocol.md) and
[light-wallets.md](light-wallets.md) explain them. Each message is listed with its usual lane; `Message::lane` has the exceptions.
";

/// Each variant that only wraps an enum of messages, with that enum's file and name.
const GROUPS: [(&str, &str, &str); 13] = [
    ("Owner", "wallet/src/message.rs", "Message"),
    ("Gossip", "sync/src/gossip/message.rs", "Message"),
    ("Feed", "sync/src/feed.rs", "Message"),
    ("Session", "sync/src/session/message.rs", "Message"),
    ("Session::Frame", "sync/src/session/message.rs", "Frame"),
    ("Session::Transfer", "sync/src/transfer/message.rs", "Message"),
    ("Light", "light/src/message.rs", "Message"),
    ("Gateway", "device/src/message/gateway.rs", "GatewayMessage"),
    ("Age", "device/src/message/age.rs", "AgeMessage"),
    ("Note", "device/src/message/note.rs", "NoteMessage"),
    ("WriteOff", "device/src/message/write_off.rs", "WriteOffMessage"),
    ("Notice", "device/src/message/notice.rs", "NoticeMessage"),
    ("Closing", "device/src/message/closing.rs", "ClosingMessage"),
];

fn read(file: &str) -> String {
    std::fs::read_to_string(format!("{}/../{file}", env!("CARGO_MANIFEST_DIR"))).expect(file)
}

fn items(file: &str) -> Vec<Item> {
    syn::parse_file(&read(file)).expect(file).items
}

/// The golden messages, each after the names of its variants and fields.
fn samples() -> Vec<(String, Message)> {
    let text = read(&format!("device/tests/golden/messages-{}.txt", Config::DEFAULT.newest_version));
    let sample = |pair: &[&str]| Some((pair[0].to_owned(), Message::decode(&hex::decode(pair.get(1)?.trim()).ok()?)?));
    Vec::from_iter(text.lines()).chunks(2).filter_map(sample).collect()
}

/// A doc comment on one line, with each link reduced to its text.
fn comment(attributes: &[Attribute]) -> String {
    let lines = attributes.iter().filter_map(|attribute| match &attribute.meta.require_name_value().ok()?.value {
        Expr::Lit(ExprLit { lit: Lit::Str(line), .. }) => Some(line.value()),
        _ => None,
    });
    let link = regex::Regex::new(r"\[([^\]]*)\](\([^)]*\))?").unwrap();
    link.replace_all(String::from_iter(lines).trim(), "$1").replace("Timer::", "")
}

/// The rows for one enum of messages. `path` has the variants that lead to it.
fn message_rows(path: &[&str], file: &str, name: &str, samples: &[(String, Message)]) -> String {
    let variants = items(file).into_iter().find_map(|item| match item {
        Item::Enum(item) if item.ident == name => Some(item.variants),
        _ => None,
    });
    let mut rows = String::new();
    for variant in variants.expect(name) {
        let name = variant.ident.to_string();
        let path = [path, &[&name]].concat();
        if let Some((_, file, inner)) = GROUPS.iter().find(|(wrapper, ..)| *wrapper == path.join("::")) {
            rows += &message_rows(&path, file, inner, samples);
            continue;
        }
        let alike = samples.iter().filter(|(shape, _)| Vec::from_iter(shape.split(' ')).starts_with(&path));
        let lanes = BTreeSet::from_iter(alike.map(|(_, message)| format!("{:?}", message.lane()).to_lowercase()));
        let lanes = Vec::from_iter(lanes).join(", ");
        rows += &format!("| `{}` | {lanes} | {} |\n", path.join("::"), comment(&variant.attrs));
    }
    rows
}

fn timer_rows() -> String {
    let table = items("sync/src/timer.rs").into_iter().find_map(|item| match item {
        Item::Macro(item) if item.mac.path.is_ident("timers") => Some(item.mac.tokens),
        _ => None,
    });
    let timers: ItemEnum = syn::parse_str(&format!("enum Timer {{ {} }}", table.unwrap())).unwrap();
    let mut rows = String::new();
    for timer in timers.variants {
        let Some((_, Expr::Lit(ExprLit { lit: Lit::Int(millis), .. }))) = &timer.discriminant else {
            panic!("{} is not a plain number", timer.ident)
        };
        let seconds = millis.base10_parse::<f64>().unwrap() / 1000.0;
        rows += &format!("| `{}` | {seconds} | {} |\n", timer.ident, comment(&timer.attrs));
    }
    rows
}

#[test]
fn the_documented_messages_and_timers_are_those_of_the_code() {
    let messages = message_rows(&[], "device/src/message.rs", "Message", &samples());
    let mut text = String::from(PREFACE);
    text += &format!("\n## Messages\n| Message | Lane | Says |\n|---|---|---|\n{messages}");
    text += &format!("\n## Timers\n| Timer | Seconds | Meaning |\n|---|---|---|\n{}", timer_rows());
    expect_test::expect_file!["../../../../docs/messages-and-timers.md"].assert_eq(&text);
}
