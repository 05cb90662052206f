//! The texts that go between a phone, a kiosk and the agency, by any means. None of them is secret.

use std::fmt;
use std::str::FromStr;

use kestrel_device::notice::SignedNotice;
use kestrel_lattice::{Certificate, Enrolment, NodeCertificate, PublicKey, Signature};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::digits;

const CHECK: usize = 4;

/// One line of text: a name, a colon, and hex that ends in a checksum.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum EnrolmentText {
    /// A public key that asks to be enrolled or certified.
    Key(PublicKey),
    /// A kiosk's answer to a phone.
    Voucher(Box<Enrolment>),
    /// The same without the key, which the phone has. Its QR code has a quarter fewer modules.
    ShortVoucher(Option<Box<Certificate>>, Signature),
    /// The agency's answer to a kiosk.
    Certificate(Certificate),
    /// The agency's answer to a full node.
    NodeCertificate(NodeCertificate),
    /// Both of the agency's answers, for a kiosk that is a gateway.
    Kiosk(Box<Certificate>, NodeCertificate),
    /// One of the others, a full stop, and the agency's notice. A short voucher is then in decimal digits, so that its QR code is no larger.
    WithNotice(Box<EnrolmentText>, Box<SignedNotice>),
}

/// Text that is no [`EnrolmentText`], or whose checksum fails.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error(
    "that is not a whole kestrel-key, kestrel-voucher, kestrel-certificate or kestrel-node-certificate: copy all of it again"
)]
pub struct BadEnrolmentText;

impl EnrolmentText {
    /// Adds the agency's notice, if there is one.
    pub fn with_notice(self, notice: Option<SignedNotice>) -> Self {
        match notice {
            Some(notice) => Self::WithNotice(self.into(), notice.into()),
            None => self,
        }
    }

    /// The notice that it brings.
    pub fn notice(&self) -> Option<&SignedNotice> {
        if let Self::WithNotice(_, notice) = self { Some(notice) } else { None }
    }
}

impl fmt::Display for EnrolmentText {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Key(key) => write!(f, "kestrel-key:{}", encode(key)),
            Self::Voucher(voucher) => write!(f, "kestrel-voucher:{}", encode(voucher)),
            Self::ShortVoucher(registrar, voucher) => write!(f, "kestrel-pass:{}", encode(&(registrar, voucher))),
            Self::Certificate(certificate) => write!(f, "kestrel-certificate:{}", encode(certificate)),
            Self::NodeCertificate(certificate) => write!(f, "kestrel-node-certificate:{}", encode(certificate)),
            Self::Kiosk(registrar, node) => write!(f, "kestrel-kiosk:{}", encode(&(registrar, node))),
            Self::WithNotice(text, notice) => match &**text {
                Self::ShortVoucher(registrar, voucher) => {
                    write!(f, "kestrel-code:{}", digits::encode(&seal(&(registrar, voucher, notice))))
                }
                _ => write!(f, "{text}.{}", encode(notice)),
            },
        }
    }
}

impl FromStr for EnrolmentText {
    type Err = BadEnrolmentText;

    /// Spaces and line breaks are ignored, since messengers add them.
    fn from_str(text: &str) -> Result<Self, BadEnrolmentText> {
        let text = text.split_whitespace().collect::<String>().to_lowercase();
        if let Some(rest) = text.strip_prefix("kestrel-code:") {
            let (registrar, voucher, notice) =
                digits::decode(rest).and_then(|it| unseal(&it)).ok_or(BadEnrolmentText)?;
            return Ok(Self::WithNotice(Self::ShortVoucher(registrar, voucher).into(), notice));
        }
        let (text, notice) = match text.split_once('.') {
            Some((text, notice)) => (text, Some(decode(notice).ok_or(BadEnrolmentText)?)),
            None => (text.as_str(), None),
        };
        let read = match text.split_once(':') {
            Some(("kestrel-key", rest)) => decode(rest).filter(PublicKey::is_sound).map(Self::Key),
            Some(("kestrel-voucher", rest)) => decode(rest).map(Self::Voucher),
            Some(("kestrel-pass", rest)) => {
                decode(rest).map(|(registrar, voucher)| Self::ShortVoucher(registrar, voucher))
            }
            Some(("kestrel-certificate", rest)) => decode(rest).or_else(|| decode_earlier(rest)).map(Self::Certificate),
            Some(("kestrel-node-certificate", rest)) => decode(rest).map(Self::NodeCertificate),
            Some(("kestrel-kiosk", rest)) => decode(rest).map(|(registrar, node)| Self::Kiosk(registrar, node)),
            _ => None,
        };
        Ok(read.ok_or(BadEnrolmentText)?.with_notice(notice))
    }
}

pub(crate) fn encode(value: &impl Serialize) -> String {
    hex::encode(seal(value))
}

pub(crate) fn decode<T: DeserializeOwned>(text: &str) -> Option<T> {
    unseal(&hex::decode(text).ok()?)
}

/// Its bytes and their checksum.
fn seal(value: &impl Serialize) -> Vec<u8> {
    let bytes = postcard::to_stdvec(value).expect("plain data always serialises");
    [&bytes, &blake3::hash(&bytes).as_bytes()[..CHECK]].concat()
}

fn unseal<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    let (bytes, check) = bytes.split_last_chunk::<CHECK>()?;
    blake3::hash(bytes).as_bytes().starts_with(check).then(|| postcard::from_bytes(bytes).ok())?
}

/// A certificate that an earlier version has printed.
fn decode_earlier(text: &str) -> Option<Certificate> {
    decode(text).map(|(key, signature)| Certificate { key, signature, terms: None })
}

#[cfg(test)]
mod tests {
    use kestrel_lattice::fixture::Fixture;

    use super::*;

    #[test]
    fn a_voucher_survives_wrapping_and_not_a_mistyped_character() {
        let voucher = EnrolmentText::Voucher(Fixture::new(1).enrolment(1).into());
        let text = voucher.to_string();
        assert_eq!(format!(" {}\r\n{}\n", &text[..70], &text[70..]).parse(), Ok(voucher));
        for (at, right) in text.char_indices() {
            let mut mistyped = text.clone();
            mistyped.replace_range(at..=at, if right == '0' { "1" } else { "0" });
            assert_eq!(mistyped.parse::<EnrolmentText>(), Err(BadEnrolmentText));
        }
    }
}
