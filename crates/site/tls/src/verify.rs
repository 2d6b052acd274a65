//! Checks the far end's certificate in a handshake.

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::verify_server_name;
use rustls::crypto::{WebPkiSupportedAlgorithms, verify_tls12_signature, verify_tls13_signature};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::ParsedCertificate;
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::{CertificateError, DigitallySignedStruct, DistinguishedName, SignatureScheme};

use crate::{Certificate, Error, Identity, Role, Trust};

/// The same in both of rustls's traits.
macro_rules! check_handshake_signatures {
    () => {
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
    };
}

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
        for shown in [certificate].into_iter().chain(intermediates) {
            let shown = Certificate::from_der(shown).map_err(refusal)?;
            if shown.is_among(self.trust.revoked()) {
                return Err(refusal(Error::invalid(format!("its certificate is revoked: {shown}"))));
            }
        }
        require_version_3(certificate)?;
        let parsed = ParsedCertificate::try_from(certificate)?;
        let identity = Identity::from_der(certificate).ok();
        let is_device = matches!(self.expected, Expected::Host(Role::Device));

        // Devices often sign their own certificate, and name themselves in the common name alone.
        let pinned = is_device && self.trust.authorities().iter().any(|own| own.der == *certificate);
        if !pinned {
            self.trust.verify_server(certificate, intermediates, now)?;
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
            return Err(refusal(Error::invalid(format!(
                "it belongs to {holder}, not to {:?}",
                self.expected
            ))));
        }
        Ok(ServerCertVerified::assertion())
    }

    check_handshake_signatures!();
}

#[derive(Debug)]
pub(crate) struct ClientVerifier {
    pub trust: Trust,
    pub hints: Vec<DistinguishedName>,
    pub algorithms: WebPkiSupportedAlgorithms,
}

impl ClientCertVerifier for ClientVerifier {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &self.hints
    }

    fn verify_client_cert(
        &self,
        certificate: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        now: UnixTime,
    ) -> Result<ClientCertVerified, rustls::Error> {
        let verified = self.trust.verify_client(certificate, intermediates, now);
        verified.or_else(|cause| require_version_3(certificate).and(Err(cause)))?;
        Ok(ClientCertVerified::assertion())
    }

    check_handshake_signatures!();
}

/// rustls refuses older ones too, but does not say what to do.
fn require_version_3(certificate: &CertificateDer<'_>) -> Result<(), rustls::Error> {
    Certificate::from_der(certificate).and_then(|shown| shown.require_version_3()).map_err(refusal)
}

fn refusal(cause: Error) -> rustls::Error {
    CertificateError::Other(rustls::OtherError(std::sync::Arc::new(cause))).into()
}
