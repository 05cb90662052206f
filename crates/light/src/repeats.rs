//! Keeps the same bytes from crossing a link twice.
//!
//! A signer's key and certificate are half of a report that has no evidence. And the circuits that share a road all carry the
//! same feed. So each end of a link remembers the last few signers and cells of one ordered lane, and a repeat is sent as its
//! place among those. The receiver's lists always have all that the sender's have. See `journal/whole-catchment.md`.
//!
//! The leaves that [can wait](crate::Report::can_wait) come in the order of the state tree. So each has the state root of the last, and
//! the upper half of its path. See `journal/finality-on-the-phones.md`.

use std::collections::VecDeque;

use kestrel_lattice::{BlockId, Hash, Network, NodeCertificate, PublicKey};
use kestrel_proof::{AccountProof, Base, Evidence, StateRoot};
use serde::{Deserialize, Serialize};

use crate::circuit::{Cell, Data, Stream};
use crate::query::UnattributedReport;
use crate::{Message, Report, URGENT_LABELS};

/// A shorter cell, such as one with only a signature, is not remembered.
const LEAST_CELL_BYTES: usize = 80;
/// A longer path is not remembered, so a few bytes cannot stand for many. No state tree is so deep.
const MOST_SIBLINGS: usize = 64;

/// What has lately crossed a link in one direction.
#[derive(Default)]
pub struct Repeats {
    signers: Latest<(PublicKey, Option<NodeCertificate>), 8>,
    cells: Latest<Data, 32>,
    /// The root and the path of the last leaf that could wait.
    leaf: Option<(StateRoot, Vec<Hash>)>,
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
    head: Head,
}

/// The asker's head in a report.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
enum Head {
    None,
    Block(BlockId),
    /// That of this leaf, which is all of the report's evidence.
    OfLeaf(ShortLeaf),
}

/// A leaf under the same root as the last.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
struct ShortLeaf {
    /// How many siblings the two paths share. The proof has only the others.
    shared: usize,
    proof: Box<AccountProof>,
}

impl ShortReport {
    /// The report's evidence.
    pub fn evidence_mut(&mut self) -> &mut Evidence {
        &mut self.report.evidence
    }
}

impl Repeats {
    /// The message to send in place of this one, if there is a shorter.
    pub fn shorten(&mut self, message: &Message) -> Option<Message> {
        let leaf = if let Message::Report(_, report) = message { self.shorten_leaf(report) } else { None };
        let place = self.remember(message)?;
        match message {
            Message::Report(label, report) => {
                let mut head = report.signed.confirmation.head.map_or(Head::None, Head::Block);
                let mut report = report.without_signer();
                if let Some(leaf) = leaf {
                    (head, report.evidence) = (Head::OfLeaf(leaf), Evidence::default());
                }
                let short = ShortReport { label: *label, signer: place, report, head };
                Some(Message::ShortReport(Box::new(short)))
            }
            Message::Circuit(id, _) => Some(Message::Circuit(*id, Cell::Repeat(place))),
            _ => None,
        }
    }

    /// The message that the sender meant. One that names an empty place stays as it is.
    pub fn lengthen(&mut self, network: &Network, message: Message) -> Message {
        let message = match message {
            Message::ShortReport(short) => match self.lengthen_report(network, &short) {
                Some(report) => Message::Report(short.label, Box::new(report)),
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

    fn shorten_leaf(&self, report: &Report) -> Option<ShortLeaf> {
        let ((root, proof), (last_root, last_path)) = (report.leaf_without_key()?, self.leaf.as_ref()?);
        if root != last_root || report.signed.confirmation.head != Some(proof.leaf.head) {
            return None;
        }
        let shared = last_path.iter().zip(&proof.path).take_while(|(one, other)| one == other).count();
        let proof = AccountProof { path: proof.path[shared..].to_vec(), ..proof.clone() };
        Some(ShortLeaf { shared, proof: Box::new(proof) })
    }

    fn lengthen_report(&self, network: &Network, short: &ShortReport) -> Option<Report> {
        let (&(key, certificate), mut report) = (self.signers.get(short.signer)?, short.report.clone());
        let head = match &short.head {
            Head::None => None,
            Head::Block(head) => Some(*head),
            Head::OfLeaf(ShortLeaf { shared, proof }) => {
                let (root, last_path) = self.leaf.as_ref()?;
                let path = [last_path.get(..*shared)?, &proof.path].concat();
                let base = Base::Leaf(Box::default(), Box::new(AccountProof { path, ..*proof.clone() }));
                report.evidence = Evidence { roots: vec![*root], bases: vec![base], runs: Vec::new() };
                Some(proof.leaf.head)
            }
        };
        Some(report.signed_by(network, key, certificate, head))
    }

    /// Returns the place that the message's signer or cell had, if it had one.
    fn remember(&mut self, message: &Message) -> Option<u8> {
        match message {
            Message::Report(..URGENT_LABELS, report) => {
                if let Some((root, proof)) = report.leaf_without_key().filter(|(_, it)| it.path.len() <= MOST_SIBLINGS)
                {
                    self.leaf = Some((*root, proof.path.clone()));
                }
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
