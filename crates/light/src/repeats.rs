//! Keeps the same bytes from crossing a link twice.
//!
//! A signer's key and certificate are half of a report that has no evidence. And the circuits that share a road all carry the
//! same feed. So each end of a link remembers the last few signers and cells of one ordered lane, and a repeat is sent as its
//! place among those. The receiver's lists always have all that the sender's have. See `journal/whole-catchment.md`.

use std::collections::VecDeque;

use kestrel_lattice::{Network, NodeCertificate, PublicKey};
use serde::{Deserialize, Serialize};

use crate::circuit::{Cell, Data, Stream};
use crate::query::UnattributedReport;
use crate::{Message, URGENT_LABELS};

/// A shorter cell, such as one with only a signature, is not remembered.
const LEAST_CELL_BYTES: usize = 80;

/// What has lately crossed a link in one direction.
#[derive(Default)]
pub struct Repeats {
    signers: Latest<(PublicKey, Option<NodeCertificate>), 8>,
    cells: Latest<Data, 32>,
}

/// At most `MOST` different items, the latest first.
struct Latest<T, const MOST: usize>(VecDeque<T>);

/// A report whose signer has lately crossed the link.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShortReport {
    label: u32,
    /// Its place among the link's latest.
    signer: u8,
    report: UnattributedReport,
}

impl ShortReport {
    /// The report's evidence.
    pub fn evidence_mut(&mut self) -> &mut kestrel_proof::Evidence {
        &mut self.report.evidence
    }
}

impl Repeats {
    /// The message to send in place of this one, if there is a shorter.
    pub fn shorten(&mut self, message: &Message) -> Option<Message> {
        let place = self.remember(message)?;
        match message {
            Message::Report(label, report) => {
                let short = ShortReport { label: *label, signer: place, report: report.without_signer() };
                Some(Message::ShortReport(Box::new(short)))
            }
            Message::Circuit(id, _) => Some(Message::Circuit(*id, Cell::Repeat(place))),
            _ => None,
        }
    }

    /// The message that the sender meant. One that names an empty place stays as it is.
    pub fn lengthen(&mut self, network: &Network, message: Message) -> Message {
        let message = match message {
            Message::ShortReport(short) => match self.signers.get(short.signer) {
                Some(&(key, certificate)) => {
                    Message::Report(short.label, Box::new(short.report.signed_by(network, key, certificate)))
                }
                None => Message::ShortReport(short),
            },
            Message::Circuit(id, Cell::Repeat(place)) => {
                Message::Circuit(id, self.cells.get(place).cloned().map_or(Cell::Repeat(place), Cell::Data))
            }
            _ => message,
        };
        self.remember(&message);
        message
    }

    /// Returns the place that the message's signer or cell had, if it had one.
    fn remember(&mut self, message: &Message) -> Option<u8> {
        match message {
            Message::Report(..URGENT_LABELS, report) => {
                self.signers.put_first(&(report.signed.key, report.signed.certificate))
            }
            Message::Circuit(_, Cell::Data(data @ Data { stream: Stream::Control, bytes, .. }))
                if bytes.len() >= LEAST_CELL_BYTES =>
            {
                self.cells.put_first(data)
            }
            _ => None,
        }
    }
}

impl<T, const MOST: usize> Default for Latest<T, MOST> {
    fn default() -> Self {
        Self(VecDeque::new())
    }
}

impl<T: Clone + PartialEq, const MOST: usize> Latest<T, MOST> {
    fn get(&self, place: u8) -> Option<&T> {
        self.0.get(usize::from(place))
    }

    /// Returns the place that the item had.
    fn put_first(&mut self, item: &T) -> Option<u8> {
        let place = self.0.iter().position(|known| known == item);
        self.0.retain(|known| known != item);
        self.0.truncate(MOST - 1);
        self.0.push_front(item.clone());
        place.map(|place| place as u8)
    }
}
