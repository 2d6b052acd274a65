//! Checks a server's certificate: rustls's own checks, and then its role.

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{verify_server_cert_signed_by_trust_anchor, verify_server_name};
use rustls::crypto::{WebPkiSupportedAlgorithms, verify_tls12_signature, verify_tls13_signature};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::ParsedCertificate;
use rustls::{CertificateError, DigitallySignedStruct, SignatureScheme};

use crate::{Identity, Role, Trust};

#[derive(Debug)]
pub(crate) enum Expected {
    /// The host that was dialled, with this role or with none marked.
    Host(Role),
    /// The node of this name.
    Node(String),
}

#[derive(Debug)]
pub(crate) struct ServerVerifier {
    pub trust: Trust,
    pub expected: Expected,
    pub algorithms: WebPkiSupportedAlgorithms,
}

impl ServerCertVerifier for ServerVerifier {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        host: &ServerName<'_>,
        _ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        let parsed = ParsedCertificate::try_from(certificate)?;
        let identity = Identity::from_der(certificate).ok();
        let is_device = matches!(self.expected, Expected::Host(Role::Device));

        // Devices often sign their own certificate, and name themselves in the common name alone.
        let pinned = is_device && self.trust.certificates.contains(certificate);
        if !pinned {
            let (roots, algorithms) = (&self.trust.roots, self.algorithms.all);
            verify_server_cert_signed_by_trust_anchor(&parsed, roots, intermediates, now, algorithms)?;
        }
        let impostor = match &self.expected {
            Expected::Node(name) => {
                !identity.as_ref().is_some_and(|is| is.role == Role::Node && *is.name == **name)
            }
            Expected::Host(role) => {
                if !(is_device && identity.as_ref().is_some_and(|is| *is.name == host.to_str())) {
                    verify_server_name(&parsed, host)?;
                }
                identity.as_ref().is_some_and(|is| ![*role, Role::Application].contains(&is.role))
            }
        };
        if impostor {
            let holder = identity.map_or("nobody".into(), |identity| identity.to_string());
            let cause = crate::Error::Invalid(format!("it belongs to {holder}, not to {:?}", self.expected));
            return Err(CertificateError::Other(rustls::OtherError(std::sync::Arc::new(cause))).into());
        }
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        verify_tls12_signature(message, certificate, signature, &self.algorithms)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        verify_tls13_signature(message, certificate, signature, &self.algorithms)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.algorithms.supported_schemes()
    }
}
