//! Encrypting to the agency, and signing a file.
//!
//! Encryption is HPKE (RFC 9180) to the X25519 form of the agency's Ed25519 key. So a kiosk needs only `network.json`, and the
//! agency's recovery phrase opens everything.

use std::io::{Read, Write};

use curve25519_dalek::edwards::CompressedEdwardsY;
use hpke::aead::ChaCha20Poly1305;
use hpke::kdf::HkdfSha256;
use hpke::kem::X25519HkdfSha256;
use hpke::{Deserializable, OpModeR, OpModeS, Serializable};
use kestrel_lattice::{Domain, Hash, Network, PublicKey, SecretKey, Signature};
use serde::Serialize;
use serde::de::DeserializeOwned;
use sha2::{Digest, Sha512};

use super::{Error, Result};

/// A long text is sealed in parts of this many bytes. Only the last is shorter, so one that is cut off does not open.
const PART: usize = 1 << 20;
const TAG: usize = 16;

pub const UNREADABLE: Error =
    Error::Refused("bad-file", "that file is incomplete, has been changed, or is of another kind or network");

/// Encrypts all of `plain`. `kind` must be the same when it is opened.
pub fn seal(network: &Network, kind: &str, mut plain: impl Read, mut out: impl Write) -> Result<()> {
    let point = CompressedEdwardsY(std::array::from_fn(|at| network.agency().0[at])).decompress();
    let key = Deserializable::from_bytes(&point.ok_or(UNREADABLE)?.to_montgomery().0).map_err(|_| UNREADABLE)?;
    let (encapsulated, mut sender) = hpke::setup_sender::<ChaCha20Poly1305, HkdfSha256, X25519HkdfSha256>(
        &OpModeS::Base,
        &key,
        &info(network, kind),
    )
    .map_err(|_| UNREADABLE)?;
    out.write_all(&encapsulated.to_bytes())?;
    loop {
        let part = read_up_to(&mut plain, PART)?;
        out.write_all(&sender.seal(&part, &[]).expect("a part is short, and there are few"))?;
        if part.len() < PART {
            return Ok(());
        }
    }
}

/// Decrypts that. After an error, what it has written must be thrown away.
pub fn open(
    network: &Network,
    agency: &SecretKey,
    kind: &str,
    mut sealed: impl Read,
    mut out: impl Write,
) -> Result<()> {
    // This is the scalar that Ed25519 makes of a seed.
    let key = Deserializable::from_bytes(&Sha512::digest(agency.seed())[..32]).map_err(|_| UNREADABLE)?;
    let encapsulated = Deserializable::from_bytes(&read_up_to(&mut sealed, 32)?).map_err(|_| UNREADABLE)?;
    let mut receiver = hpke::setup_receiver::<ChaCha20Poly1305, HkdfSha256, X25519HkdfSha256>(
        &OpModeR::Base,
        &key,
        &encapsulated,
        &info(network, kind),
    )
    .map_err(|_| UNREADABLE)?;
    loop {
        let part = receiver.open(&read_up_to(&mut sealed, PART + TAG)?, &[]).map_err(|_| UNREADABLE)?;
        out.write_all(&part)?;
        if part.len() < PART {
            return Ok(());
        }
    }
}

/// What is signed for a file. Anybody can encrypt to the agency, so only this says who made it.
pub fn subject(network: &Network, file: impl Read) -> Result<Hash> {
    Ok(network.subject(blake3::Hasher::new().update_reader(file)?.finalize().as_bytes()))
}

/// A file that starts with `magic`, which says what kind it is, and ends with a signature of all the rest.
pub fn signed_file(network: &Network, signer: &SecretKey, magic: &[u8], contents: &impl Serialize) -> Vec<u8> {
    let mut file = postcard::to_extend(contents, magic.to_vec()).expect("plain data always serialises");
    let subject = subject(network, &file[..]).expect("bytes in memory can always be read");
    file.extend(signer.sign(Domain::Books, &subject).0);
    file
}

/// Reads that. `signer` says whose signature it must have.
pub fn read_signed_file<T: DeserializeOwned>(
    network: &Network,
    magic: &[u8],
    file: &[u8],
    signer: impl FnOnce(&T) -> PublicKey,
) -> Result<T> {
    let (signed, signature) = file.split_last_chunk().ok_or(UNREADABLE)?;
    let contents = postcard::from_bytes(signed.strip_prefix(magic).ok_or(UNREADABLE)?).map_err(|_| UNREADABLE)?;
    if !signer(&contents).signed(Domain::Books, &subject(network, signed)?, &Signature(*signature)) {
        return Err(UNREADABLE);
    }
    Ok(contents)
}

fn info(network: &Network, kind: &str) -> Vec<u8> {
    [&network.name().0, kind.as_bytes()].concat()
}

fn read_up_to(from: &mut impl Read, most: usize) -> Result<Vec<u8>> {
    let mut bytes = Vec::new();
    from.take(most as u64).read_to_end(&mut bytes)?;
    Ok(bytes)
}

#[cfg(test)]
mod tests {
    use kestrel_lattice::fixture::Fixture;

    use super::*;

    #[test]
    fn only_the_agency_opens_a_text_and_only_a_whole_one() {
        let fixture = Fixture::new(1);
        for length in [0, 5, PART, 2 * PART + 1] {
            let (plain, mut sealed) = (vec![7; length], Vec::new());
            seal(&fixture.network, "test", &plain[..], &mut sealed).unwrap();
            let read = |key, kind, sealed: &[u8]| {
                let mut out = Vec::new();
                open(&fixture.network, &fixture.key(key), kind, sealed, &mut out).ok().map(|()| out)
            };
            assert_eq!(read(0, "test", &sealed), Some(plain));
            assert_eq!((read(1, "test", &sealed), read(0, "other", &sealed)), (None, None));
            assert_eq!(read(0, "test", &sealed[..sealed.len() - TAG - length % PART]), None);
        }
    }
}
