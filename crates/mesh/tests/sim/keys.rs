//! Stand-ins for signatures, of the real sizes. A signature is a hash that only its honest owner computes here.

use kestrel_mesh::{Answer, Ask, Asker, Digest, Heartbeat, Host, Question, Renewal, Tier};

use super::Conduct;

/// A key, a voucher and a signature.
pub const SEAL_BYTES: usize = 256;
/// A key and a certificate.
const SIGNER_BYTES: usize = 208;
pub const HELD_BYTES: usize = 100;

/// One device's host.
pub struct Keys {
    pub me: usize,
    pub conduct: Conduct,
}

pub fn asker(device: usize) -> Asker {
    Asker(*blake3::hash(&device.to_le_bytes()).as_bytes())
}

fn sign(parts: &[&[u8]], bytes: usize) -> Vec<u8> {
    let mut signature = blake3::hash(&parts.concat()).as_bytes().to_vec();
    signature.resize(bytes, 0);
    signature
}

pub fn seal(asker: Asker, subject: &Digest) -> Vec<u8> {
    sign(&[&asker.0, subject], SEAL_BYTES)
}

fn signer(node: usize, tier: Tier) -> Vec<u8> {
    [vec![tier as u8], sign(&[&node.to_le_bytes()], SIGNER_BYTES - 1)].concat()
}

/// An answer of so many bytes, which ends with its version.
pub fn answer(node: usize, tier: Tier, question: &Question, is_held: bool, version: u8, bytes: usize) -> Answer {
    let signer = signer(node, tier);
    let mut body = sign(&[&signer, &question.digest(), &[is_held.into(), version]], bytes - 1);
    body.push(version);
    Answer { is_held, follows: 0, signer, body }
}

pub fn is_signed(question: &Digest, answer: &Answer) -> bool {
    let Some((version, body)) = answer.body.split_last() else { return false };
    body == sign(&[&answer.signer, question, &[answer.is_held.into(), *version]], body.len().max(32))
}

pub fn renewal(node: usize, tier: Tier, serial: u8) -> Renewal {
    let signer = signer(node, tier);
    Renewal { body: [vec![serial], sign(&[&signer, &[serial]], 64)].concat(), signer }
}

fn heartbeat_body(minute: u64, serial: u32) -> Vec<u8> {
    sign(&[&minute.to_le_bytes(), &serial.to_le_bytes()], 68)
}

pub fn is_ledgers(heartbeat: &Heartbeat) -> bool {
    heartbeat.body == heartbeat_body(heartbeat.minute, heartbeat.serial)
}

impl Host for Keys {
    fn seal(&mut self, subject: &Digest) -> Vec<u8> {
        seal(asker(self.me), subject)
    }

    fn is_authentic(&mut self, ask: &Ask) -> bool {
        let is_shunned = matches!(self.conduct, Conduct::Shuns(victim) if asker(victim) == ask.question.asker);
        !is_shunned && ask.seal == seal(ask.question.asker, &ask.subject())
    }

    fn is_good(&mut self, question: &Question, answer: &Answer) -> bool {
        let is_withheld = self.conduct == Conduct::PassesOnlyHeld && !answer.is_held;
        !is_withheld && answer.signer.first() >= Some(&(question.needs as u8)) && is_signed(&question.digest(), answer)
    }

    fn is_good_renewal(&mut self, renewal: &Renewal) -> bool {
        renewal.body.split_first().is_some_and(|(serial, rest)| rest == sign(&[&renewal.signer, &[*serial]], 64))
    }

    fn is_good_heartbeat(&mut self, heartbeat: &Heartbeat) -> bool {
        is_ledgers(heartbeat)
    }

    fn sign_heartbeat(&mut self, minute: u64, serial: u32) -> Vec<u8> {
        heartbeat_body(minute, serial)
    }
}
