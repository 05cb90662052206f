//! TLS 1.3 in which each end's "certificate" is a fresh Ed25519 key, the versions that it speaks, and the gate's proof
//! for that key. This layout and the ALPN name never change, so that any two versions can tell each other apart.
//!
//! So the proofs cost no round trip of their own. TLS shows only that the peer holds the key; the hub then asks the
//! gate about the proof before it reads a byte from the connection.

use std::sync::Arc;

use quinn_proto::Connection;
use quinn_proto::crypto::rustls::{QuicClientConfig, QuicServerConfig};
use ring::signature::{ED25519, Ed25519KeyPair, KeyPair, UnparsedPublicKey};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use rustls::{CertificateError, DigitallySignedStruct, DistinguishedName, Error, SignatureScheme};

use crate::{Gate, Versions};

const PROTOCOL: &[u8] = b"kestrel";

/// Makes a key for this run, and the settings with which to dial and to listen under it.
pub(crate) fn configure(gate: &impl Gate) -> Result<(QuicClientConfig, QuicServerConfig), Error> {
    let (client, server) = settings(identity(gate)?)?;
    Ok((client.try_into().map_err(general)?, server.try_into().map_err(general)?))
}

fn settings(identity: CertifiedKey) -> Result<(rustls::ClientConfig, rustls::ServerConfig), Error> {
    #[allow(deprecated, reason = "it lacks post-quantum key exchange, which would add a datagram each way")]
    let provider = Arc::new(rustls::crypto::ring::default_provider());
    // A listener takes P-384 if that is offered at all, at many times the cost.
    let mut offered = (*provider).clone();
    offered.kx_groups.retain(|group| group.name() == rustls::NamedGroup::X25519);
    let verifier = Arc::new(HoldsKey { own: identity.end_entity_cert()?.clone().into_owned() });
    let identity = Arc::new(SingleCertAndKey::from(identity));

    let mut client = rustls::ClientConfig::builder_with_provider(Arc::new(offered))
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .dangerous()
        .with_custom_certificate_verifier(verifier.clone())
        .with_client_cert_resolver(identity.clone());
    client.alpn_protocols = vec![PROTOCOL.to_vec()];
    client.enable_sni = false;
    client.resumption = rustls::client::Resumption::disabled();

    let mut server = rustls::ServerConfig::builder_with_provider(provider)
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .with_client_cert_verifier(verifier)
        .with_cert_resolver(identity);
    server.alpn_protocols = vec![PROTOCOL.to_vec()];
    server.send_tls13_tickets = 0;
    server.session_storage = Arc::new(rustls::server::NoServerSessionStorage {});

    Ok((client, server))
}

/// What the gate makes of the peer of a connection whose handshake is done, and the versions that the peer speaks.
pub(crate) fn check<G: Gate>(connection: &Connection, gate: &G) -> Option<(G::Peer, Versions)> {
    let chain = connection.crypto_session().peer_identity()?.downcast::<Vec<CertificateDer>>().ok()?;
    let (key, rest) = chain.first()?.split_first_chunk()?;
    let (versions, proof) = rest.split_first_chunk()?;
    Some((gate.check(key, proof)?, Versions::decode(*versions)?))
}

fn identity(gate: &impl Gate) -> Result<CertifiedKey, Error> {
    let secret = Ed25519KeyPair::generate_pkcs8(&ring::rand::SystemRandom::new()).map_err(general)?;
    let pair = Ed25519KeyPair::from_pkcs8(secret.as_ref()).map_err(general)?;
    let key: [u8; 32] = pair.public_key().as_ref().try_into().map_err(general)?;
    let certificate = certificate(gate, &key);
    let signer = rustls::crypto::ring::sign::any_eddsa_type(&secret.as_ref().into())?;
    Ok(CertifiedKey::new(vec![certificate.into()], signer))
}

fn certificate(gate: &impl Gate, key: &[u8; 32]) -> Vec<u8> {
    [&key[..], &gate.versions().encode(), &gate.prove(key)].concat()
}

fn general(error: impl ToString) -> Error {
    Error::General(error.to_string())
}

/// Passes any peer that signs the handshake with the key at the front of its certificate.
#[derive(Debug)]
struct HoldsKey {
    /// A node that has dialled its own address meets this, and must not take itself for a peer.
    own: CertificateDer<'static>,
}

type Verdict = Result<HandshakeSignatureValid, Error>;

fn verify(message: &[u8], certificate: &[u8], signed: &DigitallySignedStruct) -> Verdict {
    let key = certificate.first_chunk::<32>().ok_or(CertificateError::BadEncoding)?;
    match UnparsedPublicKey::new(&ED25519, key).verify(message, signed.signature()) {
        Ok(()) if signed.scheme == SignatureScheme::ED25519 => Ok(HandshakeSignatureValid::assertion()),
        _ => Err(CertificateError::BadSignature.into()),
    }
}

impl ServerCertVerifier for HoldsKey {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer,
        _: &[CertificateDer],
        _: &ServerName,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        if *certificate == self.own {
            return Err(CertificateError::ApplicationVerificationFailure.into());
        }
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(&self, _: &[u8], _: &CertificateDer, _: &DigitallySignedStruct) -> Verdict {
        Err(rustls::PeerIncompatible::Tls13RequiredForQuic.into())
    }

    fn verify_tls13_signature(&self, message: &[u8], cert: &CertificateDer, signed: &DigitallySignedStruct) -> Verdict {
        verify(message, cert, signed)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        vec![SignatureScheme::ED25519]
    }
}

impl ClientCertVerifier for HoldsKey {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        _: &CertificateDer,
        _: &[CertificateDer],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        Ok(ClientCertVerified::assertion())
    }

    fn verify_tls12_signature(&self, _: &[u8], _: &CertificateDer, _: &DigitallySignedStruct) -> Verdict {
        Err(rustls::PeerIncompatible::Tls13RequiredForQuic.into())
    }

    fn verify_tls13_signature(&self, message: &[u8], cert: &CertificateDer, signed: &DigitallySignedStruct) -> Verdict {
        verify(message, cert, signed)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        vec![SignatureScheme::ED25519]
    }
}

#[cfg(test)]
mod tests {
    use rustls::{ClientConnection, ServerConnection};

    use super::*;

    struct Anybody;

    impl Gate for Anybody {
        type Peer = ();

        fn prove(&self, _: &[u8; 32]) -> Vec<u8> {
            b"proof".to_vec()
        }

        fn check(&self, _: &[u8; 32], _: &[u8]) -> Option<()> {
            Some(())
        }

        fn versions(&self) -> Versions {
            Versions { oldest: 2, newest: 259 }
        }
    }

    fn shake(client: CertifiedKey, server: CertifiedKey) -> Result<(), Error> {
        let client = ClientConnection::new(Arc::new(settings(client)?.0), "kestrel".try_into().unwrap())?;
        let server = ServerConnection::new(Arc::new(settings(server)?.1))?;
        let mut ends: [rustls::Connection; 2] = [client.into(), server.into()];
        for from in [0, 1, 0] {
            let mut flight = Vec::new();
            ends[from].write_tls(&mut flight).unwrap();
            ends[1 - from].read_tls(&mut &flight[..]).unwrap();
            ends[1 - from].process_new_packets()?;
        }
        assert!(ends.iter().all(|end| !end.is_handshaking()));
        assert_eq!(ends[0].negotiated_key_exchange_group().map(|group| group.name()), Some(rustls::NamedGroup::X25519));
        Ok(())
    }

    #[test]
    fn the_layout_of_a_certificate_never_changes() {
        assert_eq!(certificate(&Anybody, &[9; 32]), [&[9; 32][..], &[2, 0, 3, 1], b"proof"].concat());
    }

    #[test]
    fn a_copied_proof_is_useless_without_its_key() {
        let honest = || identity(&Anybody).unwrap();
        let thief = || CertifiedKey::new(honest().cert, honest().key);
        assert_eq!(shake(honest(), honest()), Ok(()));
        assert_eq!(shake(thief(), honest()), Err(CertificateError::BadSignature.into()));
        assert_eq!(shake(honest(), thief()), Err(CertificateError::BadSignature.into()));
    }
}
