//! What `openssl verify` checks along a path and webpki does not. webpki finds the path and checks its
//! signatures. But it takes only a name and a key from the trusted CA, never sees the CAs above that, and
//! ignores key usage.

use std::collections::HashSet;

use rustls::CertificateError;
use x509_parser::extensions::ParsedExtension;
use x509_parser::prelude::{X509Certificate, X509Version};

use crate::constraints::{is_same_name, name_outside};
use crate::{Certificate, Error};

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Purpose {
    Client,
    Server,
}

/// Why a certificate is refused.
pub(crate) struct Fault {
    pub words: Error,
    /// Chooses the TLS alert, where there is one more telling than `certificate_unknown`.
    pub kind: Option<CertificateError>,
}

impl From<Error> for Fault {
    fn from(words: Error) -> Self {
        Self { words, kind: None }
    }
}

impl From<Fault> for rustls::Error {
    fn from(Fault { words, kind }: Fault) -> Self {
        kind.unwrap_or_else(|| CertificateError::Other(rustls::OtherError(std::sync::Arc::new(words)))).into()
    }
}

/// `path` runs from the holder's certificate up, and each is signed by the next.
pub(crate) fn check(path: &[&Certificate], purpose: Purpose, unix_s: i64) -> Result<(), Error> {
    path.iter().try_for_each(|link| link.check_dates(unix_s))?;
    check_terms(path, purpose)?;
    match path.windows(2).find(|pair| !is_named_by(&pair[1].parsed(), &pair[0].parsed())) {
        Some(pair) => Err(Error::invalid(format!(
            "{} is not the CA certificate that the one beneath it names by its identifier",
            pair[1]
        ))),
        None => Ok(()),
    }
}

/// What each certificate allows itself and those beneath it.
pub(crate) fn check_terms(path: &[&Certificate], purpose: Purpose) -> Result<(), Error> {
    let parsed: Vec<_> = path.iter().map(|link| link.parsed()).collect();
    for (depth, (link, own)) in path.iter().zip(&parsed).enumerate() {
        check_extensions(own, purpose, depth == 0)
            .and_then(|()| check_above(own, &parsed[..depth], depth + 1 == path.len()))
            .map_err(|why| Error::invalid(format!("{link} {why}")))?;
    }
    Ok(())
}

/// Whether the first of `line`, under the CAs that follow it, could certify anyone for this purpose.
pub(crate) fn check_authority(line: &[Certificate], purpose: Purpose) -> Result<(), Error> {
    let parsed: Vec<_> = line.iter().map(Certificate::parsed).collect();
    for (depth, (ca, own)) in line.iter().zip(&parsed).enumerate() {
        check_extensions(own, purpose, false)
            .and_then(|()| check_may_sign(own, &parsed[..depth], depth + 1 == line.len()))
            .map_err(|why| Error::invalid(format!("{ca} {why}")))?;
    }
    Ok(())
}

fn check_extensions(own: &X509Certificate, purpose: Purpose, is_holder: bool) -> Result<(), String> {
    const PROXY_CERTIFICATE: &[u8] = &[0x2b, 6, 1, 5, 5, 7, 1, 14];
    let (is_client, mut seen) = (purpose == Purpose::Client, HashSet::new());
    for extension in own.extensions() {
        use ParsedExtension as Kind;
        let oid = extension.oid.as_bytes();
        let fits = match extension.parsed_extension() {
            _ if !seen.insert(oid) => return Err(format!("has extension {} twice", extension.oid)),
            Kind::ExtendedKeyUsage(uses) => [uses.server_auth, uses.client_auth][usize::from(is_client)],
            Kind::KeyUsage(uses) if is_holder => {
                uses.digital_signature() || uses.key_agreement() || !is_client && uses.key_encipherment()
            }
            Kind::NSCertType(kind) if is_holder => [kind.ssl_server(), kind.ssl_client()][usize::from(is_client)],
            Kind::KeyUsage(_)
            | Kind::NSCertType(_)
            | Kind::BasicConstraints(_)
            | Kind::NameConstraints(_)
            | Kind::SubjectAlternativeName(_)
            | Kind::CRLDistributionPoints(_)
            // Like OpenSSL, we ask for no policy, so any will do.
            | Kind::CertificatePolicies(_)
            | Kind::PolicyMappings(_)
            | Kind::PolicyConstraints(_)
            | Kind::InhibitAnyPolicy(_) => true,
            // Those under 2.5.29 that a decision rests on.
            Kind::ParseError { .. } if matches!(oid, [0x55, 0x1d, 14 | 15 | 17 | 19 | 30 | 31 | 35 | 37]) => {
                return Err(format!("has a damaged extension, {}", extension.oid));
            }
            _ if extension.critical || oid == PROXY_CERTIFICATE => {
                return Err(format!("has a critical extension that is not known here, {}", extension.oid));
            }
            _ => true,
        };
        if !fits {
            let side = if is_client { "client" } else { "server" };
            return Err(format!("has a key usage that does not allow {side} authentication"));
        }
    }
    Ok(())
}

/// `below` begins with the holder's certificate.
fn check_above(ca: &X509Certificate, below: &[X509Certificate], is_top: bool) -> Result<(), String> {
    let [_, cas_below @ ..] = below else { return Ok(()) };
    check_may_sign(ca, cas_below, is_top)?;
    let Ok(Some(constraints)) = ca.name_constraints() else { return Ok(()) };
    let mut bound = below.iter().enumerate().filter(|(depth, link)| *depth == 0 || !is_self_issued(link));
    match bound.find_map(|(depth, link)| name_outside(constraints.value, link, depth == 0)) {
        Some(name) => Err(format!("has name constraints that do not allow {name}")),
        None => Ok(()),
    }
}

fn check_may_sign(ca: &X509Certificate, cas_below: &[X509Certificate], is_top: bool) -> Result<(), String> {
    let (basic, uses) = (ca.basic_constraints().ok().flatten(), ca.key_usage().ok().flatten());
    // An old root says that it is a CA by its key usage or Netscape type, or has nowhere to say so.
    let is_netscape_ca = ca.extensions().iter().any(|extension| {
        matches!(extension.parsed_extension(), ParsedExtension::NSCertType(kind) if kind.ssl_ca())
    });
    let says_so = uses.is_some() || is_netscape_ca || ca.version() == X509Version::V1;
    let is_old_root = is_top && says_so && is_self_issued(ca);
    if !basic.as_ref().map_or(is_old_root, |basic| basic.value.ca) {
        return Err("is not a CA".into());
    }
    if uses.is_some_and(|uses| !uses.value.key_cert_sign()) {
        return Err("has a key usage that does not let it sign certificates".into());
    }
    let count = cas_below.iter().filter(|below| !is_self_issued(below)).count();
    match basic.and_then(|basic| basic.value.path_len_constraint) {
        Some(most) if count > most as usize => {
            Err(format!("allows {most} CAs beneath it, and there are {count}"))
        }
        _ => Ok(()),
    }
}

/// Whether `issued` has no authority key identifier that points elsewhere.
pub(crate) fn is_named_by(ca: &X509Certificate, issued: &X509Certificate) -> bool {
    let own_id = ca.extensions().iter().find_map(|extension| match extension.parsed_extension() {
        ParsedExtension::SubjectKeyIdentifier(id) => Some(id),
        _ => None,
    });
    issued.extensions().iter().all(|extension| match extension.parsed_extension() {
        ParsedExtension::AuthorityKeyIdentifier(named) => {
            named.key_identifier.as_ref().zip(own_id).is_none_or(|(named, own)| named == own)
                && named.authority_cert_serial.is_none_or(|serial| serial == ca.raw_serial())
        }
        _ => true,
    })
}

fn is_self_issued(certificate: &X509Certificate) -> bool {
    is_same_name(certificate.subject(), certificate.issuer())
}
