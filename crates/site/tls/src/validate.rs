//! Whether a holder's certificate is good under a [`Trust`].

use std::cell::RefCell;
use std::time::Duration;

use rustls::CertificateError;
use rustls::pki_types::UnixTime;
use webpki::{EndEntityCert, KeyUsage, VerifiedPath};

use crate::config::CERTIFICATE_SIGNATURES;
use crate::constraints::is_bare;
use crate::path::{self, Fault, Purpose};
use crate::{Certificate, Error, Identity, Role, Trust, now_unix_s};

impl Trust {
    /// Whether the certificate is good now. Use it on open connections after a change.
    pub fn accepts(&self, holder: &Identity) -> bool {
        self.check(holder).is_ok()
    }

    /// The same, but as things stood before it expired.
    pub fn once_accepted(&self, holder: &Identity) -> bool {
        self.check_at(holder, self.first_to_expire(holder).not_after_unix_s.saturating_sub(1)).is_ok()
    }

    /// The same, with the reason if it is not. Use it on a certificate before installing it.
    pub fn check(&self, holder: &Identity) -> Result<(), Error> {
        self.check_at(holder, now_unix_s())
    }

    pub fn check_at(&self, holder: &Identity, unix_s: i64) -> Result<(), Error> {
        let refused = |why: &str| Error::invalid(format!("the certificate of {holder} {why}"));
        if holder.is_revoked(self.revoked()) {
            return Err(refused("is revoked, or its key or its CA is"));
        }
        holder.certificate().check_dates(unix_s)?;
        holder.role.purposes().iter().try_for_each(|purpose| {
            let valid = self.validate(&holder.chain, holder.role, *purpose, unix_s);
            valid.map(drop).map_err(|fault| refused(&format!("is refused: {}", fault.words)))
        })
    }

    /// Whether the CAs above an application let it go by `id`, which is one of its certificate's names. A handshake
    /// cannot tell which of those will be used.
    ///
    /// A CA that may certify operators controls the network, so it may certify any bare word too, and any ID if its
    /// constraints speak of none.
    pub fn check_id(&self, caller: &Identity, id: &str) -> Result<(), Error> {
        let leads_to = |ca: &Certificate| caller.chain.iter().any(|link| link.issuer == ca.subject);
        for line in self.lines().iter().filter(|line| leads_to(&line[0])) {
            let is_in_control = self.is_in_control(&line[0]);
            if is_bare(id) && is_in_control {
                continue;
            }
            if self.needs_ids(line)
                && !self.is_listed(&line[0], id)
                && is_bare(id)
                && self.authority_of(caller).is_none_or(|own| *own == line[0])
            {
                return Err(Error::invalid(format!(
                    "{} may not certify {id:?}; to let it, use `keybraid admin trust-ca --id`",
                    line[0]
                )));
            }
            if let Some(ca) = caller.chain[1..]
                .iter()
                .chain(line)
                .flat_map(|ca| self.terms_of(ca))
                .find(|ca| !ca.allows_id(id, is_in_control))
                && self.authority_of(caller).is_none_or(|own| *own == line[0])
            {
                return Err(Error::invalid(format!("{ca} has name constraints that do not allow {id:?}")));
            }
        }
        Ok(())
    }

    fn is_in_control(&self, ca: &Certificate) -> bool {
        self.roles_of(ca).is_none_or(|roles| roles.contains(&Role::Operator))
    }

    fn needs_ids(&self, line: &[Certificate]) -> bool {
        !self.is_in_control(&line[0])
            && line.iter().flat_map(|ca| self.terms_of(ca)).any(Certificate::is_kept_to_subjects)
    }

    /// The trusted CAs that only a list of [`Ids`](crate::Ids) keeps from certifying any bare word.
    pub fn kept_to_subjects(&self) -> impl Iterator<Item = &Certificate> {
        self.lines().iter().filter(|line| self.needs_ids(line)).map(|line| &line[0])
    }

    /// Fails if one of those that are `wanted` has been given none.
    pub fn check_ids_are_listed(&self, wanted: impl Fn(&Certificate) -> bool) -> Result<(), Error> {
        match self.kept_to_subjects().find(|ca| wanted(ca) && self.ids_of(&ca.key_id).is_none()) {
            Some(ca) => Err(Error::invalid(format!(
                "{ca} is kept only to some subjects, so it could certify any ID that is a bare word. Name those that \
                 are its own: `keybraid admin trust-ca FILE --id alice --id bob`"
            ))),
            None => Ok(()),
        }
    }

    /// The trusted CA by which a caller is let in.
    pub fn authority_of(&self, caller: &Identity) -> Option<&Certificate> {
        match self.authorities() {
            [only] => Some(only),
            _ => self.validate(&caller.chain, caller.role, Purpose::Client, now_unix_s()).ok(),
        }
    }

    /// The certificate whose expiry will end the holder's: its own, or a CA's above it.
    pub fn first_to_expire<'a>(&'a self, holder: &'a Identity) -> &'a Certificate {
        let own = holder.certificate();
        let cas = holder.chain[1..].iter().chain(self.certificates());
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
        let mut involved = holder.chain.iter().chain(self.certificates());
        involved.any(|certificate| (since_unix_s..now_unix_s).contains(&certificate.not_after_unix_s))
            && self.check_at(holder, now_unix_s).is_err()
    }

    /// The first second after `now_unix_s` in which a certificate that the holder may depend on begins or has ended.
    pub fn next_date(&self, holder: &Identity, now_unix_s: i64) -> i64 {
        let involved = holder.chain.iter().chain(self.certificates());
        let dates = involved.flat_map(|it| [it.not_before_unix_s, it.not_after_unix_s.saturating_add(1)]);
        dates.filter(|date| *date > now_unix_s).min().unwrap_or(i64::MAX)
    }

    /// Looks for a path from the first of `shown` by which it may act in `role`. Returns its trusted CA.
    pub(crate) fn validate(
        &self,
        shown: &[Certificate],
        role: Role,
        purpose: Purpose,
        unix_s: i64,
    ) -> Result<&Certificate, Fault> {
        Certificate::check_shown(shown)?;
        let own = &shown[0];
        own.require_version_3()?;
        self.check_pin(own, role)?;
        // Devices often sign their own certificate, which is then trusted as it stands.
        if let Some(line) = self.lines().iter().find(|line| role == Role::Device && line[0] == *own) {
            self.check_path(&[], line, role, purpose, unix_s)?;
            return Ok(&line[0]);
        }
        let line_of = |path: &VerifiedPath| {
            let place = self.anchors().iter().position(|anchor| std::ptr::eq(anchor, path.anchor()));
            &self.lines()[place.expect("webpki was given these anchors")]
        };
        // webpki goes on to other paths after one is turned down, and cannot carry our words.
        let turned_down = RefCell::new(None);
        let check_path = |path: &VerifiedPath| {
            let between = path.intermediate_certificates();
            let between =
                between.map(|ca| shown.iter().find(|link| link.der == ca.der()).expect("it was shown"));
            let below: Vec<_> = [own].into_iter().chain(between).collect();
            self.check_path(&below, line_of(path), role, purpose, unix_s).map_err(|words| {
                turned_down.borrow_mut().get_or_insert(words);
                webpki::Error::UnknownIssuer
            })
        };
        let between: Vec<_> = shown[1..].iter().map(|ca| ca.der.clone()).collect();
        let time = UnixTime::since_unix_epoch(Duration::from_secs(unix_s.max(0) as u64));
        let usage =
            if purpose == Purpose::Client { KeyUsage::client_auth() } else { KeyUsage::server_auth() };
        let holder = EndEntityCert::try_from(&own.der).map_err(|cause| explain(cause, purpose))?;
        let found = holder
            .verify_for_usage(
                *CERTIFICATE_SIGNATURES,
                self.anchors(),
                &between,
                time,
                usage,
                None,
                Some(&check_path),
            )
            .map(|path| &line_of(&path)[0]);
        found.map_err(|cause| turned_down.take().map_or_else(|| explain(cause, purpose), Fault::from))
    }

    /// `below` is what was shown of the path, and `line` the trusted CA with those above it.
    fn check_path(
        &self,
        below: &[&Certificate],
        line: &[Certificate],
        role: Role,
        purpose: Purpose,
        unix_s: i64,
    ) -> Result<(), Error> {
        let path: Vec<_> = below.iter().copied().chain(line).collect();
        // A limit on a CA holds even where a path leads through it to a CA that has none.
        let mut up_to_trusted = path[..=below.len()].iter();
        if let Some(ca) =
            up_to_trusted.find(|ca| self.roles_of(ca).is_some_and(|roles| !roles.contains(&role)))
        {
            return Err(Error::invalid(format!(
                "{ca} may not certify the {role} role; to let it, use `keybraid admin trust-ca --role {role}`"
            )));
        }
        self.check_lists(&path)?;
        path::check(&path, purpose, unix_s)?;
        [0, 1].into_iter().try_for_each(|nth| {
            let cas = path[1..].iter().map(|ca| self.terms_of(ca)[nth]);
            let renewed = Vec::from_iter([path[0]].into_iter().chain(cas));
            if renewed == path { Ok(()) } else { path::check_terms(&renewed, purpose) }
        })
    }
}

fn explain(cause: webpki::Error, purpose: Purpose) -> Fault {
    use webpki::Error as Cause;
    let date = |time: UnixTime| crate::date(time.as_secs() as i64);
    let (words, kind) = match cause {
        Cause::UnknownIssuer => (
            "it is not from a trusted CA, or lacks the CAs between".into(),
            Some(CertificateError::UnknownIssuer),
        ),
        Cause::InvalidSignatureForPublicKey => (
            "it is not from a trusted CA, but from one of the same name".into(),
            Some(CertificateError::BadSignature),
        ),
        Cause::CertExpired { time, not_after } => (
            format!("it, or a CA above it, expired on {}", date(not_after)),
            Some(CertificateError::ExpiredContext { time, not_after }),
        ),
        Cause::CertNotValidYet { time, not_before } => (
            format!("it, or a CA above it, is not valid until {}", date(not_before)),
            Some(CertificateError::NotValidYetContext { time, not_before }),
        ),
        Cause::RequiredEkuNotFoundContext(_) => {
            let side = if purpose == Purpose::Client { "client" } else { "server" };
            let words = format!("its key usage, or a CA's above it, does not allow {side} authentication");
            (words, Some(CertificateError::InvalidPurpose))
        }
        Cause::NameConstraintViolation => {
            let words = "a CA's name constraints do not allow it. If they are on URIs, email addresses or \
                         directory names, give that CA itself to `trust-ca`";
            (words.into(), None)
        }
        Cause::UnsupportedSignatureAlgorithmContext(_) => {
            ("it, or a CA above it, is signed in a weak or unusual way, such as with SHA-1".into(), None)
        }
        Cause::CaUsedAsEndEntity => {
            ("it is a CA's: have it signed again with basicConstraints=CA:FALSE".into(), None)
        }
        cause => (format!("it is not valid: {cause}"), None),
    };
    Fault { words: Error::Invalid(words), kind }
}
