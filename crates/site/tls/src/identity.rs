//! What a certificate says about its holder.

use std::collections::BTreeSet;
use std::fmt;
use std::sync::Arc;

use rustls::client::verify_server_name;
use rustls::pki_types::ServerName;
use rustls::server::ParsedCertificate;
use serde::{Deserialize, Serialize};
use x509_parser::prelude::{GeneralName, X509Name};

use crate::path::Purpose;
use crate::{Certificate, Error, Roles};

/// What a certificate's holder may do. It is written in the subject as an organisational unit. A
/// certificate with no such mark is an application's, so a customer's existing ones work as they are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    Application,
    Node,
    Device,
    Operator,
    /// May read what an operator may, and change nothing.
    Auditor,
}

impl Role {
    pub const ALL: [Self; 5] = [Self::Application, Self::Node, Self::Device, Self::Operator, Self::Auditor];

    /// The organisational unit that marks this role.
    pub fn mark(self) -> &'static str {
        match self {
            Self::Application => "keybraid-application",
            Self::Node => "keybraid-node",
            Self::Device => "keybraid-device",
            Self::Operator => "keybraid-operator",
            Self::Auditor => "keybraid-auditor",
        }
    }

    /// Such as `application, auditor`.
    pub fn list(roles: &Roles) -> String {
        roles.iter().map(Self::to_string).collect::<Vec<_>>().join(", ")
    }

    /// The sides that its holder takes in a handshake.
    pub(crate) fn purposes(self) -> &'static [Purpose] {
        match self {
            Self::Application | Self::Operator | Self::Auditor => &[Purpose::Client],
            Self::Node => &[Purpose::Client, Purpose::Server],
            Self::Device => &[Purpose::Server],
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
    /// An SAE ID, or the name of a node, device or person: the common name, or without one the first
    /// alternative name.
    pub name: Arc<str>,
    /// The DNS names, URIs and email addresses among its subject alternative names.
    pub alternative_names: Vec<Arc<str>>,
    /// These three are the [`Certificate`]'s.
    pub fingerprint: String,
    pub key_id: String,
    pub not_after_unix_s: i64,
    /// Until then none of the chain is due, so most requests need not look at it.
    first_due_unix_s: i64,
    /// The certificate, then any CAs that came with it.
    pub(crate) chain: Vec<Certificate>,
}

impl Identity {
    /// The identity at the far end of a connection whose handshake has finished.
    pub fn of_peer(connection: &rustls::CommonState) -> Result<Self, Error> {
        let chain = connection.peer_certificates().unwrap_or_default();
        Self::from_chain(chain.iter().map(|der| Certificate::from_der(der)).collect::<Result<_, _>>()?)
    }

    /// Reads a certificate and its CAs, in any order, without verifying them.
    pub fn from_pem(pem: &str) -> Result<Self, Error> {
        let mut chain = Certificate::all_in(pem)?;
        let lowest = Certificate::lowest(&chain);
        let own = chain.iter().position(|certificate| certificate == lowest).unwrap_or(0);
        chain[..=own].rotate_right(1);
        Self::from_chain(chain)
    }

    /// Reads a certificate without verifying it.
    pub fn from_der(der: &[u8]) -> Result<Self, Error> {
        Self::from_chain(vec![Certificate::from_der(der)?])
    }

    pub(crate) fn from_chain(chain: Vec<Certificate>) -> Result<Self, Error> {
        let own = chain.first().ok_or_else(|| Error::invalid("no certificate was shown"))?;
        let parsed = own.parsed();
        let alternatives = parsed.subject_alternative_name().map_err(Error::invalid)?;
        let alternatives = alternatives.iter().flat_map(|extension| &extension.value.general_names);
        let alternative_names: Vec<Arc<str>> = alternatives
            .filter_map(|name| match *name {
                GeneralName::DNSName(name) | GeneralName::URI(name) | GeneralName::RFC822Name(name) => {
                    Some(name.into())
                }
                _ => None,
            })
            .collect();
        let name =
            common_name(parsed.subject())?.map(Into::into).or_else(|| alternative_names.first().cloned());
        Ok(Self {
            role: marked_role(parsed.subject())?,
            name: name.ok_or_else(|| Error::invalid("the certificate has no common or alternative name"))?,
            alternative_names,
            fingerprint: own.fingerprint.clone(),
            key_id: own.key_id.clone(),
            not_after_unix_s: own.not_after_unix_s,
            first_due_unix_s: chain.iter().map(Certificate::due_unix_s).fold(i64::MAX, i64::min),
            chain,
        })
    }

    pub fn certificate(&self) -> &Certificate {
        &self.chain[0]
    }

    /// The certificate, then any CAs that came with it.
    pub fn chain(&self) -> &[Certificate] {
        &self.chain
    }

    /// Whether `revoked` names the certificate, or a CA that came with it. A CA that need not come
    /// with it is a trusted one, which [`Trust::without`](crate::Trust::without) sees to.
    pub fn is_revoked(&self, revoked: &BTreeSet<String>) -> bool {
        !revoked.is_empty() && self.chain.iter().any(|certificate| certificate.is_among(revoked))
    }

    /// The certificate, or a CA's that came with it, if that should be renewed or has expired.
    pub fn due_certificate(&self, now_unix_s: i64) -> Option<&Certificate> {
        let mut chain = self.chain.iter().take_while(|_| now_unix_s > self.first_due_unix_s);
        chain.find(|link| now_unix_s > link.due_unix_s())
    }

    /// Whether a client that dials this DNS name or IP address would accept the certificate.
    pub fn names_host(&self, host: &str) -> bool {
        let (certificate, host) =
            (ParsedCertificate::try_from(&self.chain[0].der), ServerName::try_from(host));
        certificate.ok().zip(host.ok()).is_some_and(|(own, host)| verify_server_name(&own, &host).is_ok())
    }

    /// The certificate and the CAs that came with it.
    pub fn to_pem(&self) -> String {
        self.chain.iter().map(Certificate::to_pem).collect()
    }
}

// With two names or two roles, the CA and we might each go by a different one.

pub(crate) fn common_name<'a>(subject: &'a X509Name) -> Result<Option<&'a str>, Error> {
    match subject.iter_common_name().map(|name| name.as_str()).collect::<Vec<_>>()[..] {
        [] => Ok(None),
        [Ok(name)] => Ok(Some(name)),
        _ => Err(Error::invalid("the subject needs one common name, in UTF-8")),
    }
}

pub(crate) fn marked_role(subject: &X509Name) -> Result<Role, Error> {
    let units: Vec<_> = subject.iter_organizational_unit().flat_map(|unit| unit.as_str()).collect();
    let mut roles = Role::ALL.into_iter().filter(|role| units.contains(&role.mark()));
    let role = roles.next().unwrap_or(Role::Application);
    if roles.next().is_some() { Err(Error::invalid("the subject has more than one role")) } else { Ok(role) }
}

impl fmt::Display for Identity {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} {:?}", self.role, self.name)
    }
}
