//! A signer's key and certificate are half of a report that has no evidence, so they cross a link only once.
//!
//! Each end of a link remembers the last few signers of the reports in one ordered lane. The receiver's list always has all
//! that the sender's has.

use std::collections::VecDeque;

use kestrel_lattice::{Network, NodeCertificate, PublicKey};
use serde::{Deserialize, Serialize};

use crate::query::UnattributedReport;
use crate::{Message, URGENT_LABELS};

const REMEMBERED: usize = 8;

type Signer = (PublicKey, Option<NodeCertificate>);

/// The latest signers in one direction of a link, the latest first.
#[derive(Default)]
pub struct Signers(VecDeque<Signer>);

/// A report whose signer has lately crossed the link.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShortReport {
    label: u32,
    /// Its place in the [`Signers`].
    signer: u8,
    report: UnattributedReport,
}

impl ShortReport {
    /// The report's evidence.
    pub fn evidence_mut(&mut self) -> &mut kestrel_proof::Evidence {
        &mut self.report.evidence
    }
}

impl Signers {
    /// The message to send in place of this one, if there is a shorter.
    pub fn shorten(&mut self, message: &Message) -> Option<Message> {
        let Message::Report(label @ ..URGENT_LABELS, report) = message else { return None };
        let signer = self.put_first((report.signed.key, report.signed.certificate))? as u8;
        Some(Message::ShortReport(Box::new(ShortReport { label: *label, signer, report: report.without_signer() })))
    }

    /// The message that the sender meant. A short report of an unknown signer stays as it is.
    pub fn lengthen(&mut self, network: &Network, message: Message) -> Message {
        match message {
            Message::ShortReport(short) if usize::from(short.signer) < self.0.len() => {
                let (key, certificate) = self.0[usize::from(short.signer)];
                self.put_first((key, certificate));
                Message::Report(short.label, Box::new(short.report.signed_by(network, key, certificate)))
            }
            Message::Report(..URGENT_LABELS, ref report) => {
                self.put_first((report.signed.key, report.signed.certificate));
                message
            }
            _ => message,
        }
    }

    /// Returns the place that the signer had.
    fn put_first(&mut self, signer: Signer) -> Option<usize> {
        let place = self.0.iter().position(|known| *known == signer);
        self.0.retain(|known| *known != signer);
        self.0.push_front(signer);
        self.0.truncate(REMEMBERED);
        place
    }
}
