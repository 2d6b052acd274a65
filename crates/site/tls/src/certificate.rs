//! One certificate, a CA's or a holder's, and the names by which it can be revoked.

use std::collections::BTreeSet;
use std::fmt;
use std::sync::OnceLock;

use aws_lc_rs::digest::{SHA256, digest};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use x509_parser::prelude::{X509Certificate, X509Version, parse_x509_certificate};

use crate::{Error, constraints, der, formats, joined, path};

/// Finding which signed which compares each with all the rest. A system's whole store has about 150.
const MAX_IN_FILE: usize = 1000;
/// And checks a signature for each that has its issuer's name.
const MAX_OF_ONE_NAME: usize = 32;
/// The most in a path, since CAs that have signed one another would go round for ever, and the most that a holder may show.
pub(crate) const MAX_CHAIN: usize = 8;
/// A CA may be shown renewed or cross-signed. The search for a path tries every order of those with one name.
const MAX_SHOWN_OF_ONE_NAME: usize = 3;
const DAY_S: i64 = 86_400;
const WARNING_S: i64 = 30 * DAY_S;

#[derive(Clone, Debug)]
pub struct Certificate {
    pub(crate) der: CertificateDer<'static>,
    /// The SHA-256 of the whole certificate in lower-case hex, which tells it from its renewal.
    pub fingerprint: String,
    /// The SHA-256 of its public key, likewise. Revocations go by it, since every certificate for that key has one of
    /// its [few forms](Self::key_ids).
    pub key_id: String,
    other_key_ids: OnceLock<Vec<String>>,
    /// The fingerprint that it would have with the other ECDSA signature that anyone can work out.
    twin: OnceLock<Option<String>>,
    /// In DER.
    pub(crate) subject: Vec<u8>,
    pub(crate) issuer: Vec<u8>,
    /// Few have, so most calls need no certificate parsed again.
    has_name_constraints: bool,
    pub not_before_unix_s: i64,
    pub not_after_unix_s: i64,
}

impl Certificate {
    pub fn from_der(der: &[u8]) -> Result<Self, Error> {
        let unreadable = |cause| Error::invalid(format!("the certificate is damaged: {cause}"));
        let (_, parsed) = parse_x509_certificate(der).map_err(unreadable)?;
        Ok(Self {
            fingerprint: sha256_hex(der),
            key_id: sha256_hex(parsed.public_key().raw),
            other_key_ids: OnceLock::new(),
            twin: OnceLock::new(),
            not_before_unix_s: parsed.validity().not_before.timestamp(),
            not_after_unix_s: parsed.validity().not_after.timestamp(),
            subject: parsed.subject().as_raw().into(),
            issuer: parsed.issuer().as_raw().into(),
            has_name_constraints: matches!(parsed.name_constraints(), Ok(Some(_))),
            der: der.to_vec().into(),
        })
    }

    /// Every certificate in a PEM file, and never none. Keys and other text are passed over.
    pub fn all_in(pem: &str) -> Result<Vec<Self>, Error> {
        let all: Vec<_> = Self::each_in(pem).collect::<Result<_, _>>()?;
        if all.len() > MAX_IN_FILE {
            return Err(Error::invalid(format!("a file may hold {MAX_IN_FILE} certificates at most")));
        }
        let namesakes = |one: &Self| all.iter().filter(|other| other.subject == one.subject).count();
        if let Some(one) = all.iter().find(|one| namesakes(one) > MAX_OF_ONE_NAME) {
            return Err(Error::invalid(format!(
                "a file may hold {MAX_OF_ONE_NAME} certificates for {one} at most"
            )));
        }
        if all.is_empty() { Err(formats::no_certificate(pem)) } else { Ok(all) }
    }

    /// What a user names with this file, which of a chain is only the lowest, and then the CAs above those.
    pub fn named_in(pem: &str) -> Result<[Vec<Self>; 2], Error> {
        let all = Self::all_in(&joined::whole(pem)?)?;
        let is_lowest = |ca: &Self| !all.iter().any(|below| below.is_beneath(ca));
        let (named, above): (Vec<_>, _) = all.iter().cloned().partition(is_lowest);
        if named.is_empty() {
            return Err(Error::invalid("each of these CAs is above another"));
        }
        Ok([named, above])
    }

    /// What a holder shows, which nobody has vouched for yet. It is bounded before any of it is worked on.
    pub(crate) fn shown(chain: impl Iterator<Item = Result<Self, Error>>) -> Result<Vec<Self>, Error> {
        let shown: Vec<Self> = chain.take(MAX_CHAIN + 1).collect::<Result<_, _>>()?;
        Self::check_shown(&shown).map(|()| shown)
    }

    pub(crate) fn check_shown(shown: &[Self]) -> Result<(), Error> {
        let namesakes = |one: &Self| shown.iter().filter(|other| other.subject == one.subject).count();
        if shown.len() > MAX_CHAIN || shown.iter().any(|one| namesakes(one) > MAX_SHOWN_OF_ONE_NAME) {
            return Err(Error::invalid(format!(
                "a chain may have {MAX_CHAIN} certificates at most, and {MAX_SHOWN_OF_ONE_NAME} of one name"
            )));
        }
        Ok(())
    }

    pub(crate) fn each_in(pem: &str) -> impl Iterator<Item = Result<Self, Error>> {
        CertificateDer::pem_slice_iter(pem.as_bytes())
            .map(|der| Self::from_der(&der.map_err(formats::damaged)?))
    }

    pub fn to_pem(&self) -> String {
        formats::encode("CERTIFICATE", &self.der)
    }

    /// Whether `list` has its key, or the fingerprint of either it or its twin.
    pub fn is_among(&self, list: &BTreeSet<String>) -> bool {
        let twin = || self.twin.get_or_init(|| der::ecdsa_twin(&self.der).as_deref().map(sha256_hex));
        !list.is_empty()
            && self.key_ids().chain([&self.fingerprint]).chain(twin()).any(|name| list.contains(name))
    }

    /// Each ID that its key can have, as it has one for each way of writing it.
    pub fn key_ids(&self) -> impl Iterator<Item = &String> {
        let others = self.other_key_ids.get_or_init(|| {
            let forms = der::point_forms(self.parsed().public_key().raw).into_iter().flatten();
            forms.map(|form| sha256_hex(&form)).filter(|id| *id != self.key_id).collect()
        });
        [&self.key_id].into_iter().chain(others)
    }

    pub fn is_ca(&self) -> bool {
        self.parsed().is_ca()
    }

    /// Whether its name constraints let a holder beneath it have this SAE ID.
    pub(crate) fn allows_id(&self, id: &str, is_in_control: bool) -> bool {
        !self.has_name_constraints
            || matches!(self.parsed().name_constraints(), Ok(Some(own)) if constraints::allow_id(own.value, id, is_in_control))
    }

    pub(crate) fn is_kept_to_subjects(&self) -> bool {
        self.has_name_constraints
            && matches!(self.parsed().name_constraints(), Ok(Some(own)) if constraints::are_of_subjects(own.value))
    }

    /// Of a chain in any order, the one that is not above another.
    pub fn lowest(chain: &[Self]) -> &Self {
        // By name, since a stranger's chain comes this way, and nothing is trusted for it.
        let is_above =
            |ca: &Self| chain.iter().any(|below| below.issuer == ca.subject && below.issuer != below.subject);
        let holder = chain.iter().find(|certificate| !certificate.is_ca() && !is_above(certificate));
        holder.or_else(|| chain.iter().find(|ca| !is_above(ca))).unwrap_or(&chain[0])
    }

    /// When its last 30 days begin, or the last third of a life too short for that.
    pub fn due_unix_s(&self) -> i64 {
        // Certificates are often dated a day back.
        let life_s = self.not_after_unix_s - self.not_before_unix_s;
        self.not_after_unix_s - ((life_s - DAY_S).max(life_s.min(DAY_S)) / 3).min(WARNING_S)
    }

    /// What to tell an operator, once it is due.
    pub fn warning(&self, now_unix_s: i64) -> Option<String> {
        let tense = if now_unix_s > self.not_after_unix_s { "expired" } else { "expires" };
        (now_unix_s > self.due_unix_s()).then(|| format!("{self} {tense} on {}", date(self.not_after_unix_s)))
    }

    pub(crate) fn check_dates(&self, now_unix_s: i64) -> Result<(), Error> {
        let (from, to) = (self.not_before_unix_s, self.not_after_unix_s);
        if now_unix_s > to {
            return Err(Error::invalid(format!("{self} expired on {}", date(to))));
        }
        if now_unix_s < from {
            return Err(Error::invalid(format!("{self} is not valid until {}", date(from))));
        }
        Ok(())
    }

    pub(crate) fn require_version_3(&self) -> Result<(), Error> {
        if self.parsed().version() == X509Version::V3 {
            return Ok(());
        }
        Err(Error::invalid(format!(
            "{self} is an X.509 version 1 certificate, and version 3 is needed. Have it signed again \
             with an extension: `openssl x509 -req -in REQUEST -CA CA.pem -CAkey CA.key \
             -extfile <(echo basicConstraints=CA:FALSE)`, or with CA:TRUE for a CA"
        )))
    }

    /// Whether that CA's key signed it. Two CAs may share a name. A root is not beneath itself.
    pub(crate) fn is_beneath(&self, ca: &Self) -> bool {
        self.issuer == ca.subject && self.key_id != ca.key_id && self.is_signed_by(ca) && !self.is_root()
    }

    pub fn is_root(&self) -> bool {
        self.subject == self.issuer && self.is_signed_by(self)
    }

    fn is_signed_by(&self, ca: &Self) -> bool {
        let ca = ca.parsed();
        der::is_signed_by(&self.der, &ca).unwrap_or_else(|| path::is_named_by(&ca, &self.parsed()))
    }

    /// Whether it is for the same subject as `old`, and ends after it without beginning before it.
    pub fn succeeds(&self, old: &Self) -> bool {
        self.subject == old.subject
            && self.not_before_unix_s >= old.not_before_unix_s
            && self.not_after_unix_s > old.not_after_unix_s
    }

    /// Whether it has the name and key of `old`, and outlasts it.
    pub(crate) fn renews(&self, old: &Self) -> bool {
        (&self.subject, &self.key_id) == (&old.subject, &old.key_id)
            && self.not_after_unix_s > old.not_after_unix_s
    }

    /// It, then its issuer if that is among `all`, and so on up. Of a CA that was renewed, the latest.
    pub fn lineage<'a>(&'a self, all: &'a [Self]) -> impl Iterator<Item = &'a Self> {
        let issuer =
            |below: &&Self| all.iter().filter(|ca| below.is_beneath(ca)).max_by_key(|ca| ca.not_after_unix_s);
        std::iter::successors(Some(self), issuer).take(MAX_CHAIN)
    }

    pub(crate) fn parsed(&self) -> X509Certificate<'_> {
        parse_x509_certificate(&self.der).expect("it was parsed when it was read").1
    }
}

impl PartialEq for Certificate {
    fn eq(&self, other: &Self) -> bool {
        self.der == other.der
    }
}

impl Eq for Certificate {}

/// Its subject, quoted.
impl fmt::Display for Certificate {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?}", self.parsed().subject().to_string())
    }
}

pub(crate) fn sha256_hex(bytes: &[u8]) -> String {
    hex::encode(digest(&SHA256, bytes))
}

pub fn now_unix_s() -> i64 {
    time::OffsetDateTime::now_utc().unix_timestamp()
}

/// Such as `2027-01-05 07:40 UTC`.
pub fn date(unix_s: i64) -> String {
    let at = time::OffsetDateTime::from_unix_timestamp(unix_s);
    at.map_or(unix_s.to_string(), |at| format!("{} {:02}:{:02} UTC", at.date(), at.hour(), at.minute()))
}
