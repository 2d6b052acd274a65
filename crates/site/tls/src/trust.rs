//! The CAs whose certificates are accepted.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use rustls::client::verify_server_cert_signed_by_trust_anchor;
use rustls::pki_types::{CertificateDer, UnixTime};
use rustls::server::{ParsedCertificate, WebPkiClientVerifier};
use rustls::{CertificateError, RootCertStore};

use crate::config::CALLER_CRYPTO;
use crate::{Certificate, Error, Identity, Role, date, now_unix_s, read_pem};

/// Stands before a certificate that we do not trust. OpenSSL needs a chain to end in a root, and
/// passes over this line, so one file serves both.
const CHAIN_ONLY: &str = "# Keybraid does not trust the next certificate. It only completes the chain.";

/// Cheap to clone.
#[derive(Clone, Debug)]
pub struct Trust(Arc<Anchors>);

#[derive(Debug)]
struct Anchors {
    trusted: Vec<Certificate>,
    /// The CAs above the trusted ones.
    above: Vec<Certificate>,
    revoked: BTreeSet<String>,
    roots: Arc<RootCertStore>,
}

impl Trust {
    /// Each file holds one CA or several.
    pub fn load(paths: impl IntoIterator<Item = impl AsRef<Path>>) -> Result<Self, Error> {
        let mut all = Self::new(Vec::new(), Vec::new(), BTreeSet::new())?;
        for path in paths {
            let path = path.as_ref();
            all = all.and(&Self::from_pem(&read_pem(path)?).map_err(|cause| Error::file(path, cause))?)?;
        }
        Ok(all)
    }

    /// Every certificate, but for those that [`to_pem`](Self::to_pem) has marked.
    pub fn from_pem(pem: &str) -> Result<Self, Error> {
        let mut pieces = pem.split(CHAIN_ONLY);
        let (mut trusted, mut above) = (Certificate::all_in(pieces.next().unwrap_or_default())?, Vec::new());
        for piece in pieces {
            let mut certificates = Certificate::all_in(piece)?.into_iter();
            above.extend(certificates.next());
            trusted.extend(certificates);
        }
        Self::new(trusted, above, BTreeSet::new())
    }

    /// The CAs that a user names with this file: of a chain, only the lowest. All must be in date.
    pub fn named_by(pem: &str) -> Result<Self, Error> {
        let all = Certificate::all_in(pem)?;
        let is_above = |ca: &Certificate| all.iter().any(|below| below.names_as_issuer(ca));
        let (above, trusted): (Vec<_>, Vec<_>) = all.iter().cloned().partition(is_above);
        all.iter().try_for_each(|ca| ca.check_dates(now_unix_s()))?;
        let may_sign = |ca: &&Certificate| {
            ca.parsed().key_usage().is_ok_and(|uses| uses.is_none_or(|uses| uses.value.key_cert_sign()))
        };
        if let Some(ca) = trusted.iter().find(|ca| ca.is_ca() && !may_sign(ca)) {
            return Err(Error::invalid(format!("the key usage of {ca} does not let it sign certificates")));
        }
        // A version 1 root has nowhere to say that it is a CA.
        match trusted.iter().find(|ca| !ca.is_ca() && (ca.require_version_3().is_ok() || !ca.is_root())) {
            Some(holder) => Err(Error::invalid(format!("{holder} is not a CA"))),
            None if trusted.is_empty() => Err(Error::invalid("each of these CAs is above another")),
            None => Self::new(trusted, above, BTreeSet::new()),
        }
    }

    pub(crate) fn new(
        mut trusted: Vec<Certificate>,
        mut above: Vec<Certificate>,
        revoked: BTreeSet<String>,
    ) -> Result<Self, Error> {
        let mut seen = BTreeSet::new();
        trusted.retain(|ca| seen.insert(ca.fingerprint.clone()));
        above.retain(|ca| seen.insert(ca.fingerprint.clone()));
        Ok(Self(Arc::new(Anchors { roots: store(&trusted)?, trusted, above, revoked })))
    }

    pub fn to_pem(&self) -> String {
        let above = self.0.above.iter().map(|ca| format!("{CHAIN_ONLY}\n{}", ca.to_pem()));
        self.0.trusted.iter().map(Certificate::to_pem).chain(above).collect()
    }

    pub fn authorities(&self) -> &[Certificate] {
        &self.0.trusted
    }

    /// The trusted CAs, then those above them.
    pub fn certificates(&self) -> impl Iterator<Item = &Certificate> {
        self.0.trusted.iter().chain(&self.0.above)
    }

    /// Trusts what either does.
    pub fn and(&self, other: &Self) -> Result<Self, Error> {
        let (a, b) = (&*self.0, &*other.0);
        let (trusted, above) = ([&a.trusted[..], &b.trusted].concat(), [&a.above[..], &b.above].concat());
        Self::new(trusted, above, &a.revoked | &b.revoked)
    }

    /// Only the CAs that are `wanted`, with what is above them.
    pub fn only(&self, wanted: impl Fn(&Certificate) -> bool) -> Result<Self, Error> {
        let all: Vec<_> = self.certificates().cloned().collect();
        let trusted: Vec<_> = self.0.trusted.iter().filter(|ca| wanted(ca)).cloned().collect();
        let above = trusted.iter().flat_map(|ca| ca.lineage(&all)).cloned().collect();
        Self::new(trusted, above, self.0.revoked.clone())
    }

    /// Refuses these certificates, and all that are beneath them. A server still finishes its
    /// handshake with a revoked caller, so that it can say why it refuses.
    pub fn without(&self, revoked: &BTreeSet<String>) -> Result<Self, Error> {
        let all: Vec<_> = self.certificates().cloned().collect();
        let kept = self.only(|ca| !ca.lineage(&all).any(|above| above.is_among(revoked)))?;
        if kept.0.trusted.is_empty() {
            return Err(Error::invalid("every trusted CA is revoked"));
        }
        Self::new(kept.0.trusted.clone(), kept.0.above.clone(), &self.0.revoked | revoked)
    }

    /// With the CAs between it and the root, which a CA may not send and OpenSSL's clients need.
    pub fn with_chain(&self, holder: Identity) -> Identity {
        let all: Vec<_> = holder.chain.iter().chain(self.certificates()).cloned().collect();
        let between = all[0].lineage(&all).skip(1).filter(|ca| !ca.is_root());
        let completed =
            Identity { chain: all[..1].iter().chain(between).cloned().collect(), ..holder.clone() };
        // Two CAs may share a name.
        if self.accepts(&completed) { completed } else { holder }
    }

    /// Whether the certificate is good now. Use it on open connections after a change.
    pub fn accepts(&self, holder: &Identity) -> bool {
        self.check(holder).is_ok()
    }

    /// The same, with the reason if it is not. Use it on a certificate before installing it.
    pub fn check(&self, holder: &Identity) -> Result<(), Error> {
        self.check_at(holder, now_unix_s())
    }

    pub fn check_at(&self, holder: &Identity, unix_s: i64) -> Result<(), Error> {
        let refused = |why: &str| Err(Error::invalid(format!("the certificate of {holder} {why}")));
        if holder.is_revoked(&self.0.revoked) {
            return refused("is revoked");
        }
        let (own, time) = (&holder.chain[0], UnixTime::since_unix_epoch(seconds(unix_s)));
        own.require_version_3()?;
        own.check_dates(unix_s)?;
        let above: Vec<_> = holder.chain[1..].iter().map(|ca| ca.der.clone()).collect();
        let (calls, serves) = (holder.role != Role::Device, matches!(holder.role, Role::Node | Role::Device));
        let as_client = if calls { self.verify_client(&own.der, &above, time) } else { Ok(()) };
        match as_client
            .and_then(|()| if serves { self.verify_server(&own.der, &above, time) } else { Ok(()) })
        {
            Ok(()) => Ok(()),
            Err(rustls::Error::InvalidCertificate(cause)) => refused(&match cause {
                CertificateError::UnknownIssuer => {
                    "is not from a trusted CA, or lacks the CAs between".into()
                }
                CertificateError::ExpiredContext { not_after, .. } => {
                    format!("is from a CA that expired on {}", date(not_after.as_secs() as i64))
                }
                cause => format!("is not valid: {cause}"),
            }),
            Err(cause) => Err(cause.into()),
        }
    }

    /// The certificate whose expiry will end the holder's: its own, or a CA's above it.
    pub fn first_to_expire<'a>(&'a self, holder: &'a Identity) -> &'a Certificate {
        let own = &holder.chain[0];
        let cas = holder.chain[1..].iter().chain(self.authorities());
        let earlier =
            cas.filter(|ca| (own.not_before_unix_s..own.not_after_unix_s).contains(&ca.not_after_unix_s));
        let ends_it = |ca: &&Certificate| {
            [0, 1].map(|later| self.check_at(holder, ca.not_after_unix_s + later).is_ok()) == [true, false]
        };
        earlier.filter(ends_it).min_by_key(|ca| ca.not_after_unix_s).unwrap_or(own)
    }

    /// Whether a certificate that was good at `since` has been ended by an expiry. It costs a few
    /// comparisons, unless something did expire meanwhile.
    pub fn has_lapsed(&self, holder: &Identity, since_unix_s: i64, now_unix_s: i64) -> bool {
        let mut involved = holder.chain.iter().chain(self.authorities());
        involved.any(|certificate| (since_unix_s..now_unix_s).contains(&certificate.not_after_unix_s))
            && self.check_at(holder, now_unix_s).is_err()
    }

    pub(crate) fn revoked(&self) -> &BTreeSet<String> {
        &self.0.revoked
    }

    pub(crate) fn roots(&self) -> &RootCertStore {
        &self.0.roots
    }

    pub(crate) fn verify_client(
        &self,
        certificate: &CertificateDer<'_>,
        above: &[CertificateDer<'_>],
        now: UnixTime,
    ) -> Result<(), rustls::Error> {
        self.under_cas_in_date(now, |roots| {
            let verifier = WebPkiClientVerifier::builder_with_provider(roots, CALLER_CRYPTO.clone()).build();
            let verifier = verifier.map_err(|_| CertificateError::UnknownIssuer)?;
            verifier.verify_client_cert(certificate, above, now).map(drop)
        })
    }

    pub(crate) fn verify_server(
        &self,
        certificate: &CertificateDer<'_>,
        above: &[CertificateDer<'_>],
        now: UnixTime,
    ) -> Result<(), rustls::Error> {
        let parsed = ParsedCertificate::try_from(certificate)?;
        let algorithms = crate::config::API_CRYPTO.signature_verification_algorithms.all;
        self.under_cas_in_date(now, |roots| {
            verify_server_cert_signed_by_trust_anchor(&parsed, &roots, above, now, algorithms)
        })
    }

    /// rustls does not look at a trusted CA's own dates.
    fn under_cas_in_date(
        &self,
        now: UnixTime,
        verify: impl Fn(Arc<RootCertStore>) -> Result<(), rustls::Error>,
    ) -> Result<(), rustls::Error> {
        verify(self.0.roots.clone())?;
        let has_expired = |ca: &&Certificate| ca.not_after_unix_s < now.as_secs() as i64;
        let Some(expired) = self.0.trusted.iter().filter(has_expired).map(|ca| ca.not_after_unix_s).max()
        else {
            return Ok(());
        };
        let not_after = UnixTime::since_unix_epoch(seconds(expired));
        verify(store(self.0.trusted.iter().filter(|ca| !has_expired(ca)))?)
            .map_err(|_| CertificateError::ExpiredContext { time: now, not_after }.into())
    }
}

fn store<'a>(cas: impl IntoIterator<Item = &'a Certificate>) -> Result<Arc<RootCertStore>, rustls::Error> {
    let mut roots = RootCertStore::empty();
    cas.into_iter().try_for_each(|ca| roots.add(ca.der.clone()))?;
    Ok(Arc::new(roots))
}

fn seconds(unix_s: i64) -> Duration {
    Duration::from_secs(unix_s.max(0) as u64)
}
