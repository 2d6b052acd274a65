//! Certificate revocation lists, which travel in the same file as their CAs.
//!
//! webpki's own reader refuses version 1, which is what `openssl ca -gencrl` writes by default.

use std::collections::HashSet;

use rustls::pki_types::CertificateRevocationListDer;
use rustls::pki_types::pem::PemObject;
use x509_parser::parse_x509_crl;
use x509_parser::x509::ReasonCode;

use crate::{Certificate, Error, der, formats};

#[derive(Debug)]
pub(crate) struct RevocationList {
    der: CertificateRevocationListDer<'static>,
    /// The name in DER, and as text.
    issuer: (Vec<u8>, String),
    serials: HashSet<Vec<u8>>,
}

/// Names a certificate that nobody here need have seen, for a list that outlasts the CRL.
pub(crate) fn serial_name(issuer: &Certificate, serial: &[u8]) -> String {
    format!("{:.32}/{}", issuer.key_id, hex::encode(serial))
}

/// Whether a revoked certificate is named as a CRL names it, and not by a key or a fingerprint.
pub fn is_from_a_crl(name: &str) -> bool {
    name.contains('/')
}

impl RevocationList {
    pub fn all_in(pem: &str) -> Result<Vec<Self>, Error> {
        let read = |der: Result<CertificateRevocationListDer<'static>, _>| {
            let der = der.map_err(formats::damaged)?;
            let damaged = |cause| Error::invalid(format!("the CRL is damaged: {cause}"));
            let (_, list) = parse_x509_crl(&der).map_err(damaged)?;
            let revoked = list.iter_revoked_certificates();
            let revoked = revoked
                .filter(|entry| entry.reason_code().is_none_or(|(_, why)| why != ReasonCode::RemoveFromCRL));
            let serials = revoked.map(|entry| entry.raw_serial().to_vec()).collect();
            let issuer = (list.issuer().as_raw().into(), list.issuer().to_string());
            Ok(Self { der, issuer, serials })
        };
        CertificateRevocationListDer::pem_slice_iter(pem.as_bytes()).map(read).collect()
    }

    pub fn to_pem(&self) -> String {
        formats::encode("X509 CRL", &self.der)
    }

    pub fn issuer(&self) -> &str {
        &self.issuer.1
    }

    /// One whose signature cannot be checked goes by name: a list can only shut people out.
    pub fn is_from(&self, ca: &Certificate) -> bool {
        self.issuer.0 == ca.subject && der::is_signed_by(&self.der, &ca.parsed()) != Some(false)
    }

    /// Whether that CA signed it, perhaps with another of its keys (RFC 5280, section 6.3.3). Two certificates among `known`
    /// are one CA's if they have one name and one root, or with no root at hand, the same name above them.
    pub fn speaks_for<'a>(&self, ca: &Certificate, known: impl Iterator<Item = &'a Certificate>) -> bool {
        self.issuer.0 == ca.subject
            && (self.is_from(ca) || {
                let known = Vec::from_iter(known.cloned());
                let top = |ca: &Certificate| ca.lineage(&known).last().unwrap_or(ca).clone();
                let own = top(ca);
                let mut tops = known.iter().filter(|signer| self.is_from(signer)).map(top);
                tops.any(|it| {
                    it.key_id == own.key_id || it.issuer == own.issuer && !it.is_root() && !own.is_root()
                })
            })
    }

    pub fn lists(&self, certificate: &Certificate, issuer: &Certificate) -> bool {
        self.issuer.0 == issuer.subject && self.serials.contains(certificate.parsed().raw_serial())
    }

    /// Each certificate that it lists, by its [`serial_name`].
    pub fn names<'a>(&'a self, issuer: &'a Certificate) -> impl Iterator<Item = String> + 'a {
        self.serials.iter().map(|serial| serial_name(issuer, serial))
    }

    /// Whether one of `cas` signed both, and `other` revokes nothing that this does not.
    pub fn covers<'a>(&self, other: &Self, mut cas: impl Iterator<Item = &'a Certificate>) -> bool {
        self.der == other.der
            || self.issuer == other.issuer
                && self.serials.is_superset(&other.serials)
                && cas.any(|ca| self.is_from(ca) && other.is_from(ca))
    }
}
