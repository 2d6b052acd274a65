//! Checks the far end's certificate in a handshake.

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::verify_server_name;
use rustls::crypto::{WebPkiSupportedAlgorithms, verify_tls12_signature, verify_tls13_signature};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::ParsedCertificate;
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::{DigitallySignedStruct, DistinguishedName, SignatureScheme};
use unicode_normalization::UnicodeNormalization;

use crate::constraints::{alternative_names, is_host};
use crate::path::{Fault, Purpose};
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
    /// The application of this name, whose certificate is a client's.
    Application(String),
    /// Under any CA.
    Anyone,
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
        let shown = read_chain(certificate, intermediates)?;
        if let Some(revoked) = shown.iter().find(|link| link.is_among(self.trust.revoked())) {
            return Err(refusal(Error::invalid(format!("its certificate is revoked: {revoked}"))));
        }
        // Its CA must be trusted for the role that it is taken in, whatever the certificate says.
        let (role, purpose) = match self.expected {
            Expected::Host(role) => (role, Purpose::Server),
            Expected::Application(_) => (Role::Application, Purpose::Client),
            Expected::Node(_) | Expected::Anyone => (Role::Node, Purpose::Server),
        };
        if !matches!(self.expected, Expected::Anyone) {
            self.trust.validate(&shown, role, purpose, now.as_secs() as i64)?;
        }

        // Devices often name themselves in the common name alone.
        let goes_by_common_name =
            role == Role::Device && !alternative_names(&shown[0].parsed()).iter().any(is_host);
        let identity = Identity::from_chain(shown).ok();
        let impostor = match &self.expected {
            Expected::Anyone => false,
            Expected::Node(name) | Expected::Application(name) => {
                !identity.as_ref().is_some_and(|is| is.role == role && is.name.nfc().eq(name.nfc()))
            }
            Expected::Host(role) => {
                if !(goes_by_common_name && identity.as_ref().is_some_and(|is| *is.name == host.to_str())) {
                    verify_server_name(&ParsedCertificate::try_from(certificate)?, host)?;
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

/// Whether an [`api_client`](crate::api_client) with this trust would now accept the server of an open connection.
pub fn accepts_server(
    trust: &Trust,
    role: Role,
    host: &ServerName,
    connection: &rustls::CommonState,
) -> bool {
    let algorithms = crate::config::API_CRYPTO.signature_verification_algorithms;
    let verifier = ServerVerifier { trust: trust.clone(), expected: Expected::Host(role), algorithms };
    let chain = connection.peer_certificates().and_then(<[_]>::split_first);
    chain.is_some_and(|(own, cas)| verifier.verify_server_cert(own, cas, host, &[], UnixTime::now()).is_ok())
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
        // A certificate that names nobody is refused here, where the caller still gets an alert.
        let caller = Identity::from_chain(read_chain(certificate, intermediates)?).map_err(refusal)?;
        self.trust.validate(&caller.chain, caller.role, Purpose::Client, now.as_secs() as i64)?;
        Ok(ClientCertVerified::assertion())
    }

    check_handshake_signatures!();
}

fn read_chain(own: &CertificateDer, cas: &[CertificateDer]) -> Result<Vec<Certificate>, rustls::Error> {
    Certificate::shown([own].into_iter().chain(cas).map(|der| Certificate::from_der(der))).map_err(refusal)
}

fn refusal(cause: Error) -> rustls::Error {
    Fault::from(cause).into()
}
