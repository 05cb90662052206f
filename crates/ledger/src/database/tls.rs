//! TLS to PostgreSQL, as `sslmode` and `sslrootcert` ask for it. The driver knows only some modes, and no environment.

use std::sync::{Arc, LazyLock};

use percent_encoding::percent_decode_str;
use regex::{Captures, Regex};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{verify_server_cert_signed_by_trust_anchor, verify_server_name};
use rustls::crypto::{WebPkiSupportedAlgorithms, verify_tls12_signature, verify_tls13_signature};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::ParsedCertificate;
use rustls::{ClientConfig, DigitallySignedStruct, RootCertStore, SignatureScheme};
use tokio_postgres::config::SslMode;
use tokio_postgres_rustls::MakeRustlsConnect;

use super::DatabaseError;

/// A setting in a URL's query, and one in a string such as `host=one sslrootcert='my roots.pem'`.
static IN_QUERY: LazyLock<Regex> = LazyLock::new(|| Regex::new(r"(\w+)=([^&]*)&?").expect("it is valid"));
static IN_WORDS: LazyLock<Regex> =
    LazyLock::new(|| Regex::new(r"(\w+)\s*=\s*(?:'((?:[^'\\]|\\.)*)'|((?:[^\s\\]|\\.)*))").expect("it is valid"));
static ESCAPE: LazyLock<Regex> = LazyLock::new(|| Regex::new(r"\\(.)").expect("it is valid"));

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Mode {
    Disable,
    /// Encrypts if the server can, and takes any certificate. That stops an eavesdropper, but not an impostor.
    Prefer,
    VerifyCa,
    VerifyFull,
}

#[derive(Debug, PartialEq, Eq)]
pub(super) struct Tls {
    mode: Mode,
    /// The file of trusted certificates, unless they are the system's.
    roots: Option<String>,
}

#[derive(Debug)]
struct Verifier {
    mode: Mode,
    roots: RootCertStore,
    algorithms: WebPkiSupportedAlgorithms,
}

impl Tls {
    /// Returns the URL without its settings for TLS, and those. What it leaves unsaid comes from the environment.
    pub fn take_from(url: &str, variable: impl Fn(&str) -> Option<String>) -> Result<(String, Self), DatabaseError> {
        let (mut mode, mut roots) = (variable("PGSSLMODE"), variable("PGSSLROOTCERT"));
        let mut take = |found: &Captures, value: String| {
            match &found[1] {
                "sslmode" => mode = Some(value),
                "sslrootcert" => roots = Some(value),
                _ => return found[0].to_string(),
            }
            String::new()
        };
        let rest = if url.starts_with("postgres://") || url.starts_with("postgresql://") {
            // As the driver reads it, all before the first `@` is the user and the password.
            let host = url.find('@').unwrap_or(0);
            let (place, query) = url.split_at(url[host..].find('?').map_or(url.len(), |at| host + at));
            let query = IN_QUERY.replace_all(query, |found: &Captures| {
                take(found, percent_decode_str(&found[2]).decode_utf8_lossy().into())
            });
            format!("{place}{}", query.trim_end_matches(['?', '&']))
        } else {
            let words = IN_WORDS.replace_all(url, |found: &Captures| {
                let value = found.get(2).or(found.get(3)).map_or("", |value| value.as_str());
                take(found, ESCAPE.replace_all(value, "$1").into())
            });
            words.into()
        };
        let roots = roots.filter(|roots| !roots.is_empty());
        let mode = match mode.as_deref().unwrap_or("") {
            // To name whom to trust is to ask for a check.
            "" if roots.is_some() => Mode::VerifyFull,
            "disable" => Mode::Disable,
            "" | "allow" | "prefer" => Mode::Prefer,
            "verify-ca" => Mode::VerifyCa,
            "require" | "verify-full" => Mode::VerifyFull,
            other => {
                let known = "disable, allow, prefer, require, verify-ca or verify-full";
                return Err(DatabaseError::BadTls(format!("sslmode is `{other}`, and must be {known}")));
            }
        };
        Ok((rest, Self { mode, roots: roots.filter(|roots| roots != "system") }))
    }

    pub fn ssl_mode(&self) -> SslMode {
        match self.mode {
            Mode::Disable => SslMode::Disable,
            Mode::Prefer => SslMode::Prefer,
            Mode::VerifyCa | Mode::VerifyFull => SslMode::Require,
        }
    }

    pub fn connector(&self) -> Result<MakeRustlsConnect, DatabaseError> {
        #[allow(
            deprecated,
            reason = "the links use this provider too, and one with post-quantum key exchange needs more to build"
        )]
        let provider = Arc::new(rustls::crypto::ring::default_provider());
        let roots = if self.ssl_mode() == SslMode::Require { self.read_roots()? } else { RootCertStore::empty() };
        let verifier = Verifier { mode: self.mode, roots, algorithms: provider.signature_verification_algorithms };
        let builder = ClientConfig::builder_with_provider(provider).with_safe_default_protocol_versions();
        let builder = builder.expect("the provider has the default versions").dangerous();
        Ok(MakeRustlsConnect::new(builder.with_custom_certificate_verifier(Arc::new(verifier)).with_no_client_auth()))
    }

    fn read_roots(&self) -> Result<RootCertStore, DatabaseError> {
        let certificates = match &self.roots {
            Some(file) => CertificateDer::pem_file_iter(file)
                .and_then(Iterator::collect)
                .map_err(|error| DatabaseError::BadTls(format!("{file}: {error}")))?,
            None => rustls_native_certs::load_native_certs().certs,
        };
        let mut roots = RootCertStore::empty();
        roots.add_parsable_certificates(certificates);
        if roots.is_empty() {
            let place = self.roots.as_deref().unwrap_or("the system");
            return Err(DatabaseError::BadTls(format!(
                "{place} has no trusted certificate; name some with sslrootcert"
            )));
        }
        Ok(roots)
    }
}

impl ServerCertVerifier for Verifier {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer,
        intermediates: &[CertificateDer],
        name: &ServerName,
        _ocsp_response: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        if self.mode != Mode::Prefer {
            let certificate = ParsedCertificate::try_from(certificate)?;
            verify_server_cert_signed_by_trust_anchor(
                &certificate,
                &self.roots,
                intermediates,
                now,
                self.algorithms.all,
            )?;
            if self.mode != Mode::VerifyCa {
                verify_server_name(&certificate, name)?;
            }
        }
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        self.unless_unchecked(|| verify_tls12_signature(message, certificate, signature, &self.algorithms))
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        self.unless_unchecked(|| verify_tls13_signature(message, certificate, signature, &self.algorithms))
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.algorithms.supported_schemes()
    }
}

impl Verifier {
    /// A signature under an unchecked certificate proves nothing, and a server's own certificate may be too old to parse.
    fn unless_unchecked(
        &self,
        verify: impl FnOnce() -> Result<HandshakeSignatureValid, rustls::Error>,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        if self.mode == Mode::Prefer { Ok(HandshakeSignatureValid::assertion()) } else { verify() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_url_goes_before_the_environment_and_keeps_its_other_settings() {
        let cases = [
            ("postgres://u@h/d", None, "postgres://u@h/d", Mode::Prefer, None),
            ("postgres://u@h/d", Some("require"), "postgres://u@h/d", Mode::VerifyFull, None),
            ("postgres://u@h/d?sslmode=disable", Some("require"), "postgres://u@h/d", Mode::Disable, None),
            ("postgres://u:a?sslmode=b@h/d", None, "postgres://u:a?sslmode=b@h/d", Mode::Prefer, None),
            ("postgres://u@h?sslmode=verify-ca&a=b@c", None, "postgres://u@h?a=b@c", Mode::VerifyCa, None),
            ("postgres://h?a=1&sslrootcert=my%20ca&b=2", None, "postgres://h?a=1&b=2", Mode::VerifyFull, Some("my ca")),
            ("postgres://h?sslmode=verify-full&sslrootcert=system", None, "postgres://h", Mode::VerifyFull, None),
            (r"host=h sslrootcert = 'o\'s ca' sslmode=verify-ca", None, "host=h  ", Mode::VerifyCa, Some("o's ca")),
            ("host=h password='x sslmode=disable'", None, "host=h password='x sslmode=disable'", Mode::Prefer, None),
        ];
        for (url, variable, rest, mode, roots) in cases {
            let variable = |name: &str| if name == "PGSSLMODE" { variable.map(String::from) } else { None };
            let wanted = (rest.to_string(), Tls { mode, roots: roots.map(String::from) });
            assert_eq!(Tls::take_from(url, variable), Ok(wanted), "{url}");
        }
        assert!(matches!(Tls::take_from("host=h sslmode=verify", |_| None), Err(DatabaseError::BadTls(_))));
    }
}
