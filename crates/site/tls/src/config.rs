//! The rustls configurations. All demand a certificate from both ends, and none resumes sessions,
//! so that a change of trusted CAs applies to the very next connection.

use std::sync::{Arc, LazyLock};

use rustls::NamedGroup::X25519;
use rustls::client::Resumption;
use rustls::crypto::{CryptoProvider, aws_lc_rs};
use rustls::pki_types::SignatureVerificationAlgorithm;
use rustls::server::NoServerSessionStorage;
use rustls::sign::SingleCertAndKey;
use rustls::version::{TLS12, TLS13};
use rustls::{ClientConfig, DistinguishedName, ServerConfig, SupportedProtocolVersion};

use crate::remember::remembering;
use crate::verify::{ClientVerifier, Expected, ServerVerifier};
use crate::{Credentials, Error, Role, Trust};

pub(crate) static API_CRYPTO: LazyLock<Arc<CryptoProvider>> = LazyLock::new(|| {
    let mut crypto = aws_lc_rs::default_provider();
    // A client also sends a share for its first classical group. X25519's comes free with the hybrid's.
    crypto.kx_groups.sort_by_key(|group| (!group.name().post_quantum_secure(), group.name() != X25519));
    Arc::new(crypto)
});

static PEER_CRYPTO: LazyLock<Arc<CryptoProvider>> = LazyLock::new(|| {
    let kx_groups = vec![aws_lc_rs::kx_group::X25519MLKEM768];
    Arc::new(CryptoProvider { kx_groups, ..aws_lc_rs::default_provider() })
});

/// The ways in which a CA may sign.
pub(crate) static CERTIFICATE_SIGNATURES: LazyLock<&[&dyn SignatureVerificationAlgorithm]> =
    LazyLock::new(|| remembering(API_CRYPTO.signature_verification_algorithms.all));

type Versions = &'static [&'static SupportedProtocolVersion];
static API_VERSIONS: Versions = &[&TLS13, &TLS12];
static PEER_VERSIONS: Versions = &[&TLS13];

/// For serving HTTPS, with TLS 1.2 and 1.3. The server decides what each caller's role allows.
pub fn api_server(own: &Credentials, trust: &Trust) -> Result<Arc<ServerConfig>, Error> {
    server(own, trust, trust.hints(), &API_CRYPTO, API_VERSIONS)
}

/// For calling a node or a device over HTTPS. The server's certificate must name the host, and must
/// not be marked with a role other than `server`.
pub fn api_client(own: &Credentials, trust: &Trust, server: Role) -> Result<Arc<ClientConfig>, Error> {
    client(own, trust, Expected::Host(server), &API_CRYPTO, API_VERSIONS)
}

/// For fetching signed documents from a server whose CA is not known yet. It takes any certificate, so
/// the caller must send no secret, and believe nothing for having come this way.
pub fn api_client_of_strangers(own: &Credentials, trust: &Trust) -> Result<Arc<ClientConfig>, Error> {
    client(own, trust, Expected::Anyone, &API_CRYPTO, API_VERSIONS)
}

/// For accepting other nodes: TLS 1.3 with the hybrid post-quantum exchange only. The server must
/// check that [`Identity::of_peer`](crate::Identity::of_peer) is a [`Role::Node`] that it knows.
pub fn peer_server(own: &Credentials, trust: &Trust) -> Result<Arc<ServerConfig>, Error> {
    // Each caller has one certificate, so it needs no hints.
    server(own, trust, Vec::new(), &PEER_CRYPTO, PEER_VERSIONS)
}

/// For dialling the node called `peer`, at any address: the `ServerName` is not checked. It is cheap
/// enough to make one for each connection.
pub fn peer_client(own: &Credentials, trust: &Trust, peer: &str) -> Result<Arc<ClientConfig>, Error> {
    client(own, trust, Expected::Node(peer.into()), &PEER_CRYPTO, PEER_VERSIONS)
}

/// For dialling the application called `peer`, which listens with [`peer_server`] under the certificate that it
/// shows its node.
pub fn application_client(own: &Credentials, trust: &Trust, peer: &str) -> Result<Arc<ClientConfig>, Error> {
    client(own, trust, Expected::Application(peer.into()), &PEER_CRYPTO, PEER_VERSIONS)
}

/// For serving another operator's key manager. ETSI GS QKD 020 allows only TLS 1.3.
pub fn gateway_server(own: &Credentials, trust: &Trust) -> Result<Arc<ServerConfig>, Error> {
    server(own, trust, trust.hints(), &API_CRYPTO, PEER_VERSIONS)
}

/// For calling one. Its certificate must name the host, and be a node's or have no role marked.
pub fn gateway_client(own: &Credentials, trust: &Trust) -> Result<Arc<ClientConfig>, Error> {
    client(own, trust, Expected::Host(Role::Node), &API_CRYPTO, PEER_VERSIONS)
}

fn server(
    own: &Credentials,
    trust: &Trust,
    hints: Vec<DistinguishedName>,
    crypto: &Arc<CryptoProvider>,
    versions: Versions,
) -> Result<Arc<ServerConfig>, Error> {
    let verifier =
        ClientVerifier { trust: trust.clone(), hints, algorithms: crypto.signature_verification_algorithms };
    let mut config = ServerConfig::builder_with_provider(crypto.clone())
        .with_protocol_versions(versions)?
        .with_client_cert_verifier(Arc::new(verifier))
        .with_cert_resolver(Arc::new(SingleCertAndKey::from(own.certified.clone())));
    config.session_storage = Arc::new(NoServerSessionStorage {});
    config.send_tls13_tickets = 0;
    Ok(Arc::new(config))
}

fn client(
    own: &Credentials,
    trust: &Trust,
    expected: Expected,
    crypto: &Arc<CryptoProvider>,
    versions: Versions,
) -> Result<Arc<ClientConfig>, Error> {
    let algorithms = crypto.signature_verification_algorithms;
    let verifier = ServerVerifier { trust: trust.clone(), expected, algorithms };
    let mut config = ClientConfig::builder_with_provider(crypto.clone())
        .with_protocol_versions(versions)?
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(verifier))
        .with_client_cert_resolver(Arc::new(SingleCertAndKey::from(own.certified.clone())));
    config.resumption = Resumption::disabled();
    Ok(Arc::new(config))
}
