//! What a certificate says about its holder.

use std::fmt;

use aws_lc_rs::digest::{SHA256, digest};
use rustls::pki_types::CertificateDer;
use serde::{Deserialize, Serialize};

use crate::Error;

/// What a certificate's holder may do. It is written in the subject as an organisational unit. A
/// certificate with no such mark is an application's, so a customer's existing ones work as they are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    Application,
    Node,
    Device,
    Operator,
}

impl Role {
    const ALL: [Self; 4] = [Self::Application, Self::Node, Self::Device, Self::Operator];

    /// The organisational unit that marks this role.
    pub fn mark(self) -> &'static str {
        match self {
            Self::Application => "keybraid-application",
            Self::Node => "keybraid-node",
            Self::Device => "keybraid-device",
            Self::Operator => "keybraid-operator",
        }
    }
}

impl fmt::Display for Role {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.mark().trim_start_matches("keybraid-"))
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Identity {
    pub role: Role,
    /// The common name: an SAE ID, or the name of a node, device or operator.
    pub name: std::sync::Arc<str>,
    /// The certificate's SHA-256 in lower-case hex, which tells one certificate from its renewal.
    pub fingerprint: String,
    pub not_before_unix_s: i64,
    pub not_after_unix_s: i64,
    /// The certificate, then any intermediate CAs that came with it.
    pub(crate) chain: Vec<CertificateDer<'static>>,
}

impl Identity {
    /// The identity at the far end of a connection whose handshake has finished.
    pub fn of_peer(connection: &rustls::CommonState) -> Result<Self, Error> {
        let chain = connection.peer_certificates().unwrap_or_default();
        let first = chain.first().ok_or_else(|| Error::invalid("the peer showed no certificate"))?;
        Ok(Self { chain: chain.to_vec(), ..Self::from_der(first)? })
    }

    /// Reads the first certificate of a PEM file without verifying it.
    pub fn from_pem(pem: &str) -> Result<Self, Error> {
        let chain = crate::files::certificates(pem)?;
        let identity = Self::from_der(&chain[0])?;
        Ok(Self { chain, ..identity })
    }

    /// Reads a certificate without verifying it.
    pub fn from_der(der: &[u8]) -> Result<Self, Error> {
        let (_, certificate) = x509_parser::parse_x509_certificate(der).map_err(Error::invalid)?;
        let subject = certificate.subject();

        // With two names or two roles, the CA and we might each go by a different one.
        let names: Vec<_> = subject.iter_common_name().map(|name| name.as_str()).collect();
        let [Ok(name)] = names[..] else {
            return Err(Error::invalid("the certificate needs exactly one common name"));
        };
        let units: Vec<_> = subject.iter_organizational_unit().flat_map(|unit| unit.as_str()).collect();
        let mut roles = Role::ALL.into_iter().filter(|role| units.contains(&role.mark()));
        let role = roles.next().unwrap_or(Role::Application);
        if roles.next().is_some() {
            return Err(Error::invalid("the certificate has more than one role"));
        }

        Ok(Self {
            role,
            name: name.into(),
            fingerprint: hex::encode(digest(&SHA256, der)),
            not_before_unix_s: certificate.validity().not_before.timestamp(),
            not_after_unix_s: certificate.validity().not_after.timestamp(),
            chain: vec![der.to_vec().into()],
        })
    }
}

impl fmt::Display for Identity {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} {:?}", self.role, self.name)
    }
}
