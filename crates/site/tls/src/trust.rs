//! The CAs whose certificates are accepted, and the file that lists them.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::Arc;

use rustls::pki_types::TrustAnchor;
use rustls::{DistinguishedName, RootCertStore};

use crate::certificate::MAX_CHAIN;
use crate::crl::{RevocationList, serial_name};
use crate::{Certificate, Error, Identity, Ids, Role, constraints, joined, now_unix_s, path, read_pem};

/// Stands before a certificate that we do not trust. OpenSSL needs a chain to end in a root, and
/// passes over this line, so one file serves both.
const CHAIN_ONLY: &str = "# Keybraid does not trust the next certificate. It only completes the chain.";
/// Likewise, and a list of roles follows it. A CA without it may certify every role.
const ONLY_FOR: &str = "# Keybraid trusts the next certificate only for these roles:";
/// Begins a file in which a key has several certificates. Without it their order says nothing, so the newest binds.
const IN_ORDER: &str = "# Of several certificates for one key, Keybraid obeys the last.";
/// There are several ways up from a CA once those above it have been renewed, or have signed one another.
const MAX_LINES_OF_A_CA: usize = 16;
/// With these, a request for a certificate still fits one TLS record of 16 KiB. Java reads no message over 32 KiB, and
/// TLS cannot list over 64 KiB.
const MAX_HINT_BYTES: usize = 15_000;

pub type Roles = BTreeSet<Role>;
/// Each is a CA's key, and a role that it may certify.
pub type CaRoles = BTreeSet<(String, Role)>;
/// By a holder's name, the IDs of its only keys.
pub type Pins = BTreeMap<String, BTreeSet<String>>;

/// Cheap to clone.
#[derive(Clone, Debug)]
pub struct Trust(Arc<Anchors>);

#[derive(Clone, Debug, Default)]
struct Contents {
    /// This and the next are in the order in which they were given.
    trusted: Vec<Certificate>,
    /// The CAs above the trusted ones.
    above: Vec<Certificate>,
    /// By a trusted CA's key, all that it may certify.
    limits: BTreeMap<String, Roles>,
    /// Likewise, if it is kept to some subjects.
    ids: BTreeMap<String, Ids>,
    /// Such a CA with no list may certify any bare word, and otherwise none.
    spares_unlisted: bool,
    lists: Vec<Arc<RevocationList>>,
    revoked: BTreeSet<String>,
    machines: Option<Arc<Pins>>,
}

#[derive(Debug)]
struct Anchors {
    contents: Contents,
    /// Each is a trusted CA, then the CA whose key signed that, and so on up.
    lines: Vec<Vec<Certificate>>,
    /// One for each line.
    roots: RootCertStore,
}

fn has_renewals(cas: &[Certificate]) -> bool {
    BTreeSet::from_iter(cas.iter().map(|ca| &ca.key_id)).len() < cas.len()
}

impl Trust {
    /// Each file holds one CA or several.
    pub fn load(paths: impl IntoIterator<Item = impl AsRef<Path>>) -> Result<Self, Error> {
        let mut all = Self::new(Contents::default())?;
        for path in paths {
            let path = path.as_ref();
            all = all.and(&Self::from_pem(&read_pem(path)?).map_err(|cause| Error::file(path, cause))?)?;
        }
        Ok(all)
    }

    /// Every certificate, on the terms that [`to_pem`](Self::to_pem) has marked it with, and every CRL.
    pub fn from_pem(pem: &str) -> Result<Self, Error> {
        let mut contents = Contents { lists: lists_in(pem)?, ..Contents::default() };
        // The whole file first, for its limits and for the words that name another format.
        Certificate::all_in(pem)?;
        for text in pem.split_inclusive("-----END CERTIFICATE-----") {
            let Some(ca) = Certificate::each_in(text).next().transpose()? else { continue };
            if let Some((_, rest)) = text.split_once(ONLY_FOR) {
                // A role that a later release has added is one that nobody has here.
                let listed: Vec<_> = rest.lines().take(1).flat_map(|line| line.split([' ', ','])).collect();
                let roles = Role::ALL.into_iter().filter(|role| listed.contains(&role.to_string().as_str()));
                contents.limits.insert(ca.key_id.clone(), roles.collect());
            }
            contents.ids.extend(Ids::find_in(text).map(|ids| (ca.key_id.clone(), ids)));
            if text.contains(CHAIN_ONLY) { contents.above.push(ca) } else { contents.trusted.push(ca) }
        }
        if contents.trusted.is_empty() {
            return Err(Error::invalid("none of its certificates is marked as trusted"));
        }
        for cas in [&mut contents.trusted, &mut contents.above] {
            if !pem.contains(IN_ORDER) && has_renewals(cas) {
                cas.sort_by_key(|ca| {
                    (ca.not_before_unix_s, matches!(ca.parsed().name_constraints(), Ok(Some(_))))
                });
            }
        }
        Self::new(contents)
    }

    /// The CAs that a user names with this file: of a chain, only the lowest. All must be in date.
    pub fn named_by(pem: &str) -> Result<Self, Error> {
        let ([trusted, above], lists) = (Certificate::named_in(pem)?, lists_in(pem)?);
        let all = [&trusted[..], &above].concat();
        check_signers(&lists, &all)?;
        all.iter().try_for_each(|ca| ca.check_dates(now_unix_s()))?;
        Self::new(Contents { trusted, above, lists, ..Contents::default() })
    }

    /// In the first of a chain alone, with the CRLs in `pem`.
    pub(crate) fn in_first_of(chain: &[Certificate], pem: &str) -> Result<Self, Error> {
        let (trusted, above, lists) = (chain[..1].into(), chain[1..].into(), lists_in(pem)?);
        check_signers(&lists, chain)?;
        Self::new(Contents { trusted, above, lists, ..Contents::default() })
    }

    /// Fails if one of the CAs could certify nobody in this role.
    pub fn check_can_certify(&self, role: Role) -> Result<(), Error> {
        let check = |line: &[Certificate]| {
            self.check_lists(&Vec::from_iter(line))?;
            role.purposes().iter().try_for_each(|purpose| path::check_authority(line, *purpose))
        };
        self.authorities().iter().try_for_each(|ca| {
            let lines = self.lines().iter().filter(|line| line[0] == *ca);
            lines.map(|line| check(line)).reduce(Result::or).unwrap_or(Ok(()))
        })
    }

    /// Fails if a CRL revokes any certificate of this path, which runs upward.
    pub(crate) fn check_lists(&self, path: &[&Certificate]) -> Result<(), Error> {
        let is_listed = |own: &Certificate, issuer| {
            self.lists().any(|list| {
                list.lists(own, issuer)
                    && list.speaks_for(issuer, self.certificates().chain(path.iter().copied()))
            }) || !self.revoked().is_empty()
                && self.revoked().contains(&serial_name(issuer, own.parsed().raw_serial()))
        };
        match path.windows(2).find(|pair| is_listed(pair[0], pair[1])) {
            Some(pair) => Err(Error::invalid(format!("{} is revoked by the CRL of {}", pair[0], pair[1]))),
            None => Ok(()),
        }
    }

    fn new(mut contents: Contents) -> Result<Self, Error> {
        let mut seen = BTreeSet::new();
        contents.trusted.retain(|ca| seen.insert(ca.fingerprint.clone()));
        contents.above.retain(|ca| seen.insert(ca.fingerprint.clone()));
        contents.limits.retain(|key_id, _| contents.trusted.iter().any(|ca| ca.key_id == *key_id));
        contents.ids.retain(|key_id, _| contents.trusted.iter().any(|ca| ca.key_id == *key_id));
        let all: Vec<_> = contents.trusted.iter().chain(&contents.above).collect();
        let issuers =
            |below: &&Certificate| (0..all.len()).filter(|above| below.is_beneath(all[*above])).collect();
        let issuers: Vec<Vec<usize>> = all.iter().map(issuers).collect();

        let (mut lines, mut roots) = (Vec::new(), RootCertStore::empty());
        for (place, ca) in contents.trusted.iter().enumerate() {
            for line in lines_from(place, &issuers) {
                lines.push(line.into_iter().map(|place| all[place].clone()).collect());
                roots.add(ca.der.clone())?;
                // webpki would refuse all that these touch, so they are left to `path`.
                if ca
                    .parsed()
                    .name_constraints()
                    .ok()
                    .flatten()
                    .is_some_and(|it| !constraints::are_of_hosts(it.value))
                {
                    roots.roots.last_mut().expect("just added").name_constraints = None;
                }
            }
        }
        Ok(Self(Arc::new(Anchors { contents, lines, roots })))
    }

    fn edited(&self, edit: impl FnOnce(&mut Contents)) -> Result<Self, Error> {
        let mut contents = self.0.contents.clone();
        edit(&mut contents);
        Self::new(contents)
    }

    pub fn to_pem(&self) -> String {
        let trusted = self.authorities().iter().map(|ca| {
            let roles = self.roles_of(ca).map(|roles| format!("{ONLY_FOR} {}\n", Role::list(roles)));
            String::from_iter(
                [roles, self.ids_of(&ca.key_id).map(Ids::to_line), Some(ca.to_pem())].into_iter().flatten(),
            )
        });
        let above = self.0.contents.above.iter().map(|ca| format!("{CHAIN_ONLY}\n{}", ca.to_pem()));
        let is_ordered = has_renewals(self.authorities()) || has_renewals(&self.0.contents.above);
        let head = is_ordered.then(|| format!("{IN_ORDER}\n"));
        head.into_iter().chain(trusted).chain(above).chain(self.lists().map(RevocationList::to_pem)).collect()
    }

    pub fn authorities(&self) -> &[Certificate] {
        &self.0.contents.trusted
    }

    /// The trusted CAs, then those above them.
    pub fn certificates(&self) -> impl Iterator<Item = &Certificate> {
        self.authorities().iter().chain(&self.0.contents.above)
    }

    /// The same, less those whose expiry ends nothing because they have been renewed with their own key.
    pub fn latest_certificates(&self) -> impl Iterator<Item = &Certificate> {
        self.certificates().filter(|ca| {
            let mut fit_to_replace = self.certificates().filter(|new| new.renews(ca));
            !fit_to_replace.any(|new| self.authorities().contains(new) || !self.authorities().contains(ca))
        })
    }

    /// All that a CA may certify, if it is limited.
    pub fn roles_of(&self, ca: &Certificate) -> Option<&Roles> {
        self.0.contents.limits.get(&ca.key_id)
    }

    /// With these limits, by each CA's key, in place of its own.
    pub fn limited(&self, limits: BTreeMap<String, Roles>) -> Result<Self, Error> {
        self.edited(|contents| contents.limits = limits)
    }

    /// The list that the CA with this key has been given.
    pub fn ids_of(&self, key_id: &str) -> Option<&Ids> {
        self.0.contents.ids.get(key_id)
    }

    /// With this list in place of the CA's own.
    pub fn with_ids(&self, ca: &Certificate, ids: Ids) -> Result<Self, Error> {
        self.edited(|contents| _ = contents.ids.insert(ca.key_id.clone(), ids))
    }

    /// As release 0.4.0 had it, whose CAs were given no IDs.
    pub fn sparing_unlisted(&self) -> Result<Self, Error> {
        self.edited(|contents| contents.spares_unlisted = true)
    }

    pub(crate) fn is_listed(&self, ca: &Certificate, id: &str) -> bool {
        self.ids_of(&ca.key_id).map_or(self.0.contents.spares_unlisted, |ids| ids.contains(id))
    }

    /// Takes nobody for a node's machine who lacks one of its keys, whatever a CA says.
    pub fn pinning(&self, machines: &Pins) -> Result<Self, Error> {
        self.edited(|contents| contents.machines = Some(Arc::new(machines.clone())))
    }

    /// For fetching signed documents from a machine whose key may have been approved since.
    pub fn unpinned(&self) -> Result<Self, Error> {
        self.edited(|contents| contents.machines = None)
    }

    pub(crate) fn check_pin(&self, own: &Certificate, role: Role) -> Result<(), Error> {
        let Some(pins) = self.0.contents.machines.as_ref().filter(|_| role == Role::Node) else {
            return Ok(());
        };
        let name = Identity::from_chain(vec![own.clone()])?.name;
        match pins.get(&*name).is_some_and(|keys| keys.contains(&own.key_id)) {
            true => Ok(()),
            false => Err(Error::invalid(format!("its key has not been approved for {name:?}"))),
        }
    }

    pub fn limits(&self) -> &BTreeMap<String, Roles> {
        &self.0.contents.limits
    }

    pub fn ca_roles(&self) -> CaRoles {
        let may = |ca, role: &Role| self.roles_of(ca).is_none_or(|roles| roles.contains(role));
        let all = self.authorities().iter().flat_map(|ca| Role::ALL.map(|role| (ca, role)));
        all.filter(|(ca, role)| may(ca, role)).map(|(ca, role)| (ca.key_id.clone(), role)).collect()
    }

    /// Its CAs with exactly these roles, and without those that are given none.
    pub fn with_ca_roles(&self, ca_roles: &CaRoles) -> Result<Self, Error> {
        let mut limits = BTreeMap::<String, Roles>::new();
        ca_roles
            .iter()
            .for_each(|(key_id, role)| _ = limits.entry(key_id.clone()).or_default().insert(*role));
        let kept = self.only(|ca| limits.contains_key(&ca.key_id))?;
        limits.retain(|_, roles| roles.len() < Role::ALL.len());
        kept.limited(limits)
    }

    /// Also trusts `other`'s CAs for `other`'s roles, unless it has been told to refuse them.
    pub fn widened_by(&self, other: &Self) -> Result<Self, Error> {
        self.and(other)?.with_ca_roles(&(&self.ca_roles() | &other.ca_roles()))?.refusing(self.revoked())
    }

    /// All that its CRLs revoke, by names that [`refusing`](Self::refusing) takes.
    pub fn listed(&self) -> impl Iterator<Item = String> {
        self.lists().flat_map(|list| {
            self.certificates()
                .filter(|ca| list.speaks_for(ca, self.certificates()))
                .flat_map(|issuer| list.names(issuer))
        })
    }

    pub fn without_lists(&self) -> Result<Self, Error> {
        self.edited(|contents| contents.lists.clear())
    }

    /// Trusts the CAs of both, and obeys the CRLs of both. A CA that both trust is on `other`'s terms.
    pub fn and(&self, other: &Self) -> Result<Self, Error> {
        let added = other.0.contents.clone();
        self.edited(|contents| {
            contents.limits.retain(|key_id, _| !added.trusted.iter().any(|ca| ca.key_id == *key_id));
            contents.limits.extend(added.limits);
            contents.ids.extend(added.ids);
            contents.lists.retain(|old| !other.lists().any(|new| new.covers(old, other.certificates())));
            contents.lists.extend(added.lists);
            contents.trusted.extend(added.trusted);
            contents.above.extend(added.above);
            contents.revoked.extend(added.revoked);
        })
    }

    /// The same, and `other`'s certificates count as given last, even those that were known.
    pub fn updated_by(&self, other: &Self) -> Result<Self, Error> {
        self.and(other)?.edited(|contents| {
            for cas in [&mut contents.trusted, &mut contents.above] {
                cas.sort_by_key(|ca| {
                    other.certificates().find(|new| *new == ca).map(|new| new.not_before_unix_s)
                });
            }
        })
    }

    /// A CA's key is held to the terms of the certificate for it that was given last: as a trusted CA, and as one above.
    /// Earlier ones stay, since what they signed may name them by serial number.
    pub(crate) fn terms_of<'a>(&'a self, ca: &'a Certificate) -> [&'a Certificate; 2] {
        let Contents { trusted, above, .. } = &self.0.contents;
        let [trusted, above] = [trusted, above].map(|cas| cas.iter().rfind(|it| it.key_id == ca.key_id));
        [trusted.or(above), above.or(trusted)].map(|last| last.unwrap_or(ca))
    }

    /// Only the CAs that are `wanted`, with what is above them.
    pub fn only(&self, wanted: impl Fn(&Certificate) -> bool) -> Result<Self, Error> {
        self.edited(|contents| self.keep_lines(contents, |line| wanted(&line[0])))
    }

    /// Also knows those of `cas` that are above a trusted CA, without trusting them. A key that is known keeps its terms.
    pub fn completed_by(&self, cas: &[Certificate]) -> Result<Self, Error> {
        let new = cas.iter().filter(|ca| self.certificates().all(|known| known.key_id != ca.key_id));
        self.edited(|contents| contents.above.extend(new.cloned()))?.only(|_| true)
    }

    /// Refuses these certificates, and all that are beneath them. A server still finishes its
    /// handshake with a revoked caller, so that it can say why it refuses.
    pub fn refusing(&self, revoked: &BTreeSet<String>) -> Result<Self, Error> {
        self.edited(|contents| {
            self.keep_lines(contents, |line| !line.iter().any(|ca| ca.is_among(revoked)));
            contents.revoked.extend(revoked.iter().cloned());
        })
    }

    /// The same, but it fails if no CA is left.
    pub fn without(&self, revoked: &BTreeSet<String>) -> Result<Self, Error> {
        let kept = self.refusing(revoked)?;
        if kept.authorities().is_empty() {
            Err(Error::invalid("every trusted CA is revoked"))
        } else {
            Ok(kept)
        }
    }

    fn keep_lines(&self, contents: &mut Contents, is_kept: impl Fn(&[Certificate]) -> bool) {
        let kept: Vec<_> = self.lines().iter().filter(|line| is_kept(line)).collect();
        let (trusted, others): (_, Vec<_>) =
            contents.trusted.drain(..).partition(|ca| kept.iter().any(|line| line[0] == *ca));
        contents.trusted = trusted;
        contents.above.extend(others);
        contents.above.retain(|ca| kept.iter().any(|line| line[1..].contains(ca)));
    }

    /// With the CAs between it and the root, which a CA may not send and OpenSSL's clients need.
    pub fn with_chain(&self, holder: Identity) -> Identity {
        let all: Vec<_> = holder.chain.iter().chain(self.certificates()).cloned().collect();
        let between = all[0].lineage(&all).skip(1).filter(|ca| !ca.is_root());
        Identity::from_chain(all[..1].iter().chain(between).cloned().collect()).unwrap_or(holder)
    }

    /// All that it has been told to refuse.
    pub fn revoked(&self) -> &BTreeSet<String> {
        &self.0.contents.revoked
    }

    pub(crate) fn lists(&self) -> impl Iterator<Item = &RevocationList> {
        self.0.contents.lists.iter().map(|list| &**list)
    }

    pub(crate) fn lines(&self) -> &[Vec<Certificate>] {
        &self.0.lines
    }

    pub(crate) fn anchors(&self) -> &[TrustAnchor<'static>] {
        &self.0.roots.roots
    }

    /// The names of the CAs, for a caller that has several certificates to choose from. If they are too many there are
    /// none, which asks for any certificate: a caller shows none whose CA is missing from a list.
    pub(crate) fn hints(&self) -> Vec<DistinguishedName> {
        let names: BTreeSet<_> = self.authorities().iter().map(|ca| ca.subject.clone()).collect();
        if names.iter().map(|name| size_of::<u16>() + name.len()).sum::<usize>() > MAX_HINT_BYTES {
            return Vec::new();
        }
        names.into_iter().map(Into::into).collect()
    }
}

/// A list only shuts people out, so even a stored file's is taken wherever it lies.
fn lists_in(pem: &str) -> Result<Vec<Arc<RevocationList>>, Error> {
    Ok(RevocationList::all_in(&joined::separated(pem)?)?.into_iter().map(Arc::new).collect())
}

/// A CRL for some other CA is a slip, and would revoke nothing.
fn check_signers(lists: &[Arc<RevocationList>], cas: &[Certificate]) -> Result<(), Error> {
    match lists.iter().find(|list| !cas.iter().any(|ca| list.is_from(ca))) {
        Some(list) => {
            Err(Error::invalid(format!("no CA in this file signed the CRL of {:?}", list.issuer())))
        }
        None => Ok(()),
    }
}

/// The ways up from one certificate, given each one's issuers.
fn lines_from(first: usize, issuers: &[Vec<usize>]) -> Vec<Vec<usize>> {
    let (mut whole, mut partial) = (Vec::new(), vec![vec![first]]);
    while let Some(line) = partial.pop().filter(|_| whole.len() < MAX_LINES_OF_A_CA) {
        let next = issuers[line[line.len() - 1]].iter().filter(|above| !line.contains(above));
        let longer: Vec<_> = next.map(|above| [&line[..], &[*above]].concat()).collect();
        if longer.is_empty() || line.len() == MAX_CHAIN { whole.push(line) } else { partial.extend(longer) }
    }
    whole
}
