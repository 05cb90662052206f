//! Every signature that the transport needs made or checked.
//!
//! **Invariant.** Nothing passes that a closed key has signed, and no full node passes back an answer that names an earlier
//! head than it holds.

use std::collections::BTreeSet;

use kestrel_lattice::{Address, Domain, Enrolment, Hash, Network, Signature};
use kestrel_light::{Destination, wire};
use kestrel_mesh::{Answer, Ask, Digest, Heartbeat, Kind, LinkId, Question, Renewal, Tier};
use kestrel_store::Disk;
use kestrel_sync::Peer;

use crate::Device;

/// So many checked vouchers are remembered. That is more than a catchment has.
const MOST_ENROLLED: usize = 1 << 13;

pub(super) struct Host<'a, D: Disk> {
    pub device: &'a mut Device<D>,
    pub enrolled: &'a mut BTreeSet<Address>,
    pub certificates: &'a mut kestrel_light::CheckedCertificates,
}

impl<D: Disk> Host<'_, D> {
    fn is_enrolled(&mut self, address: Address, enrolment: &Enrolment) -> bool {
        if self.enrolled.contains(&address) {
            return true;
        }
        if !self.device.role.network().enrols_address(&address, enrolment.registrar.as_ref(), &enrolment.voucher) {
            return false;
        }
        if self.enrolled.len() == MOST_ENROLLED {
            self.enrolled.pop_first();
        }
        self.enrolled.insert(address)
    }

    /// The kind of node that has signed this answer to this question.
    fn answerer(&mut self, question: &Question, answer: &Answer) -> Option<Destination> {
        let device = &mut *self.device;
        if device.is_closed(&wire::signer_of(&answer.signer)?.0.address()) {
            return None;
        }
        let digest = wire::query_of(question)?.digest(device.role.network());
        if answer.is_held {
            return wire::held_by(device.role.network(), answer, &digest, device.ledger_minute());
        }
        let mut report = wire::report_of(device.role.network(), answer)?;
        device.check_handover(&mut report);
        report.verify_with(device.role.network(), &digest, device.ledger_minute(), self.certificates)
    }
}

impl<D: Disk> kestrel_mesh::Host for Host<'_, D> {
    fn seal(&mut self, subject: &Digest) -> Vec<u8> {
        let identity = &self.device.cx.identity;
        let signature = identity.key.sign(Domain::FloodedQuery, &ask_subject(self.device.role.network(), subject));
        identity.enrolment.as_ref().map_or(Vec::new(), |enrolment| encode(&(enrolment, signature)))
    }

    fn is_authentic(&mut self, ask: &Ask) -> bool {
        let Ok((enrolment, signature)) = postcard::from_bytes::<(Enrolment, Signature)>(&ask.seal) else {
            return false;
        };
        let (asker, subject) = (Address(ask.question.asker.0), ask_subject(self.device.role.network(), &ask.subject()));
        enrolment.key.address() == asker
            && !self.device.is_closed(&asker)
            && wire::query_of(&ask.question).is_some()
            && enrolment.key.signed(Domain::FloodedQuery, &subject, &signature)
            && self.is_enrolled(asker, &enrolment)
    }

    fn is_good(&mut self, question: &Question, answer: &Answer) -> bool {
        let Some(by) = self.answerer(question, answer) else { return false };
        let cx = &mut self.device.cx;
        if let Some(nearest) = &mut cx.router.nearest {
            nearest.note_answer(&cx.clock, by);
        }
        Tier::from(by) >= question.needs
    }

    fn amend(&mut self, link: LinkId, question: &Question, answer: Answer) -> Option<Answer> {
        let device = &mut *self.device;
        if answer.is_held || device.full().is_none() || !matches!(question.kind, Kind::Head | Kind::LostChain) {
            return Some(answer);
        }
        let (query, report) = (wire::query_of(question)?, wire::report_of(device.role.network(), &answer)?);
        let digest = query.digest(device.role.network());
        let report = device.correct_head_report(Peer(link.0), Some((query.question, digest)), Box::new(report))?;
        Some(wire::answer_of(device.role.network(), &report))
    }

    fn is_good_renewal(&mut self, renewal: &Renewal) -> bool {
        wire::is_good_renewal(self.device.role.network(), renewal)
    }

    fn is_good_heartbeat(&mut self, heartbeat: &Heartbeat) -> bool {
        let network = self.device.role.network();
        postcard::from_bytes::<(u64, Signature)>(&heartbeat.body).is_ok_and(|(checkpoint, signature)| {
            let subject = network.subject(&encode(&(heartbeat.minute, heartbeat.serial, checkpoint)));
            network.ledger().signed(Domain::Heartbeat, &subject, &signature)
        })
    }

    fn sign_heartbeat(&mut self, minute: u64, serial: u32) -> Vec<u8> {
        let checkpoint = self.device.lattice().last_checkpoint().0;
        let subject = self.device.role.network().subject(&encode(&(minute, serial, checkpoint)));
        encode(&(checkpoint, self.device.cx.identity.key.sign(Domain::Heartbeat, &subject)))
    }
}

/// The number of the ledger's last checkpoint.
pub(super) fn checkpoint_of(heartbeat: &Heartbeat) -> Option<u64> {
    postcard::from_bytes(&heartbeat.body).ok()
}

fn ask_subject(network: &Network, subject: &Digest) -> Hash {
    network.subject(subject)
}

fn encode(value: &impl serde::Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("plain data always serialises")
}
