//! Logs what the device has sent, by kind of message, if `KESTREL_LOG` has `tally=debug`. `bench/catchment.py --tally` adds it up.

use std::collections::BTreeMap;
use std::fmt::{self, Write};
use std::time::Duration;

use kestrel_device::Message;

const PERIOD: Duration = Duration::from_secs(2);
/// A kind is so many words of a message's `Debug` form, such as `Light.Route.Some`.
const WORDS: usize = 3;

#[derive(Default)]
pub struct Tally {
    /// Messages and bytes.
    sent: BTreeMap<String, (u64, usize)>,
    logged_at: Duration,
}

impl Tally {
    pub fn count(&mut self, message: &Message, bytes: usize) {
        if tracing::enabled!(target: "tally", tracing::Level::DEBUG) {
            let sent = self.sent.entry(kind(message)).or_default();
            *sent = (sent.0 + 1, sent.1 + bytes);
        }
    }

    pub fn add(&mut self, kind: &str, n: usize) {
        let sent = self.sent.entry(kind.into()).or_default();
        *sent = (sent.0 + 1, sent.1 + n);
    }

    pub fn poll(&mut self, now: Duration) {
        if !self.sent.is_empty() && now >= self.logged_at + PERIOD {
            let sent = std::mem::take(&mut self.sent).into_iter();
            let words = Vec::from_iter(sent.map(|(kind, (messages, bytes))| format!("{kind}={messages}/{bytes}")));
            tracing::debug!(target: "tally", "sent {}", words.join(" "));
            self.logged_at = now;
        }
    }
}

fn kind(message: &Message) -> String {
    let mut words = FirstWords(Vec::new());
    _ = match message {
        Message::Light(kestrel_light::Message::Query { query, .. }) => {
            write!(words, "Query{:?}{:?}", query.way, query.question.request)
        }
        _ => write!(words, "{message:?}"),
    };
    words.0.join(".")
}

/// Keeps the first names of types and variants, and then ends the formatting.
struct FirstWords(Vec<String>);

impl Write for FirstWords {
    fn write_str(&mut self, text: &str) -> fmt::Result {
        if text.starts_with(|first: char| first.is_ascii_uppercase()) {
            self.0.push(text.into());
        } else if text != "(" {
            return Err(fmt::Error);
        }
        if self.0.len() < WORDS { Ok(()) } else { Err(fmt::Error) }
    }
}
