//! An edition: one state of the files that all nodes share, with its place in their history, signed by
//! an operator. It holds no secret, and can be checked whoever passes it on.

use std::collections::BTreeMap;
use std::ops::Deref;
use std::sync::Arc;

use anyhow::{Result, ensure};
use keybraid_tls::{Credentials, Identity, Role, Signature, Trust, is_from_a_crl};
use serde::{Deserialize, Serialize, Serializer};
use serde_json::value::RawValue;

use super::introduction::{Introduction, MAX_INTRODUCTIONS};
use super::revocations::Revocations;
use super::text::{is_default, sha256_hex};
use super::withdrawn::Marks;

/// Nodes skip members that they do not know. A release raises this only for one that must not be skipped.
pub const FORMAT: u32 = 2;
/// Keeps an operator's signature on anything else from passing for one on an edition.
const PURPOSE: &str = "edition";
const MAX_HISTORY: usize = 1000;
/// Earlier changes keep their descriptions, newest first, until they come to this much.
const MAX_DESCRIPTION_BYTES: usize = 128 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum SharedFile {
    Map,
    Directory,
    Ca,
    /// The rest of the operator's directory, less its keys. Nodes only keep it for other operators.
    Records,
}

impl SharedFile {
    pub const ALL: [Self; 4] = [Self::Map, Self::Directory, Self::Ca, Self::Records];

    /// Its name in a bundle.
    pub const fn name(self) -> &'static str {
        match self {
            Self::Map => "map.json",
            Self::Directory => "applications.jsonl",
            Self::Ca => "ca.pem",
            Self::Records => "records.json",
        }
    }
}

/// Who made an edition, and what it changed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Change {
    /// One more than that of any edition that it follows.
    pub number: u64,
    pub by: String,
    pub unix_ms: u64,
    pub what: Vec<String>,
    /// Another change raced with it and won, so only its revocations hold.
    #[serde(default, skip_serializing_if = "is_default")]
    pub lost: bool,
}

impl Change {
    /// Who made it, as `operator "name"`, and how the ID of their key begins.
    pub fn signer(&self) -> Option<(&str, &str)> {
        self.by.strip_suffix(')')?.rsplit_once(" (")
    }
}

/// What the signature covers.
#[derive(Debug, Serialize, Deserialize)]
pub struct Contents {
    pub format: u32,
    pub change: Change,
    /// Each [`SharedFile`]'s SHA-256, by its name.
    files: BTreeMap<String, String>,
    /// Also in the files. Here they hold even at a node that cannot take the files.
    pub revocations: Revocations,
    /// The editions that it follows, with their IDs, newest first.
    pub history: Vec<(String, Change)>,
    /// It follows every edition up to this number, though they have left `history`.
    forgotten: u64,
    /// Of the signer's certificate and CAs. Or whoever passes it on could swap in a revoked CA, and have it
    /// count for nothing. Earlier releases left it out.
    #[serde(default)]
    chain_sha256: Option<String>,
    /// Oldest first.
    #[serde(default)]
    pub introductions: Vec<Introduction>,
}

#[derive(Debug, Serialize, Deserialize)]
struct Signed {
    edition: Box<RawValue>,
    signature: Signature,
}

#[derive(Debug)]
struct Parsed {
    id: String,
    contents: Contents,
    signer: Identity,
    signed: Signed,
}

/// Its signature is sound. Whether to believe the signer is for [`is_signed_under`](Self::is_signed_under).
#[derive(Clone, Debug, Deserialize)]
#[serde(try_from = "Signed")]
pub struct Edition(Arc<Parsed>);

impl Edition {
    /// Makes the edition that follows all of `parents`. It builds on the first, and the rest have lost to that.
    pub fn sign(
        operator: &Credentials,
        parents: &[Edition],
        what: Vec<String>,
        files: &BTreeMap<SharedFile, String>,
        revocations: Revocations,
    ) -> Result<Self> {
        let (mut history, mut forgotten) = (Vec::<(String, Change)>::new(), 0);
        for (parent, place) in parents.iter().zip(0..) {
            let marked = |change: &Change| Change { lost: change.lost || place > 0, ..change.clone() };
            if place > 0 && parent.has_signer_in(&revocations) {
                // It is named so that nodes let go of it. Its number and history may be made up.
                let (number, what) = (parents[0].number(), vec!["(signed by a revoked operator)".into()]);
                history.push((parent.id().into(), Change { number, what, ..marked(&parent.change) }));
            } else {
                history.extend(parent.changes().map(|(id, change)| (id.into(), marked(change))));
                forgotten = forgotten.max(parent.forgotten);
            }
        }
        // Both keep the first parent's copy of a change.
        history.sort_by(|a, b| (b.1.number, &b.0).cmp(&(a.1.number, &a.0)));
        history.dedup_by(|a, b| a.0 == b.0);
        let forgotten = forgotten.max(history.get(MAX_HISTORY).map_or(0, |(_, change)| change.number));
        history.truncate(MAX_HISTORY);
        let mut bytes = 0;
        for (_, change) in &mut history {
            if bytes > MAX_DESCRIPTION_BYTES {
                change.what.clear();
            }
            bytes += change.what.iter().map(String::len).sum::<usize>();
        }
        let change = Change {
            number: history.first().map_or(1, |(_, newest)| newest.number.saturating_add(1)),
            by: signer_name(&operator.identity),
            unix_ms: std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64,
            what,
            lost: false,
        };
        let trust = files.get(&SharedFile::Ca).and_then(|text| Trust::from_pem(text).ok());
        let mut introductions = parents.first().map_or(Vec::new(), |parent| parent.introductions.clone());
        if let Some(trust) = &trust {
            introductions.extend(Introduction::after(introductions.last(), operator, trust, &revocations)?);
            introductions.drain(..introductions.len().saturating_sub(MAX_INTRODUCTIONS));
        }
        // An edition has the lowest format that covers it. A node that skipped one of these would let someone in.
        let limits_callers = trust.is_some_and(|trust| !trust.limits().is_empty())
            || revocations.certs.iter().any(|name| is_from_a_crl(name))
            || revocations.withdrawn.auditors != Marks::default();
        let format = if limits_callers { 2 } else { 1 };
        let files = files.iter().map(|(file, text)| (file.name().into(), sha256_hex(text))).collect();
        let chain_sha256 = Some(sha256_hex(&operator.identity.to_pem()));
        let contents =
            Contents { format, change, files, revocations, history, forgotten, chain_sha256, introductions };
        let edition = serde_json::value::to_raw_value(&contents)?;
        let signature = operator.sign(PURPOSE, edition.get().as_bytes())?;
        Signed { edition, signature }.try_into()
    }

    pub fn parse(text: &str) -> Result<Self> {
        Ok(serde_json::from_str(text)?)
    }

    pub fn to_text(&self) -> String {
        serde_json::to_string(self).expect("an edition is plain data") + "\n"
    }

    /// A digest of the contents alone, since one message has many valid signatures.
    pub fn id(&self) -> &str {
        &self.0.id
    }

    pub fn number(&self) -> u64 {
        self.change.number
    }

    /// Its own change and those before it, newest first, each with its edition's ID.
    pub fn changes(&self) -> impl Iterator<Item = (&str, &Change)> {
        let earlier = self.history.iter().map(|(id, change)| (id.as_str(), change));
        [(self.id(), &self.change)].into_iter().chain(earlier)
    }

    pub fn digest(&self, file: SharedFile) -> &str {
        self.files.get(file.name()).map_or("", String::as_str)
    }

    pub fn has(&self, file: SharedFile, text: &str) -> bool {
        self.digest(file) == sha256_hex(text)
    }

    /// Whether the signer's certificate is in date and from one of these CAs.
    pub fn is_signed_under(&self, trust: &Trust) -> bool {
        trust.accepts(&self.0.signer)
    }

    /// The same, but as things stood before the signer's certificate expired.
    pub fn was_signed_under(&self, trust: &Trust) -> bool {
        let expiry = trust.first_to_expire(&self.0.signer).not_after_unix_s;
        trust.check_at(&self.0.signer, expiry.saturating_sub(1)).is_ok()
    }

    /// `trust`, with the CAs that operators whom it accepts have introduced, and those that theirs have.
    /// Only introductions to the network of the edition `own` count.
    pub fn leads_on_from(&self, own: Option<&Self>, trust: &Trust, revoked: &Revocations) -> Trust {
        let network = own.and_then(|own| own.introductions.last()).map(|last| last.network);
        self.introductions.iter().filter(|next| network.is_none_or(|own| own == next.network)).fold(
            trust.clone(),
            |trust, next| match next.check_signer(&trust) {
                Ok(()) => next.added_to(trust, revoked),
                Err(_) => trust,
            },
        )
    }

    /// `trust`, with every CA that it introduces. Only for an edition that is believed.
    pub fn widen(&self, trust: Trust, revoked: &Revocations) -> Trust {
        self.introductions.iter().fold(trust, |trust, next| next.added_to(trust, revoked))
    }

    pub fn signer(&self) -> &Identity {
        &self.0.signer
    }

    pub fn has_signer_in(&self, revoked: &Revocations) -> bool {
        self.0.signer.is_revoked(&revoked.certs)
    }

    /// Whether it is `other`, or comes after it.
    pub fn follows(&self, other: &Self) -> bool {
        self.changes().any(|(id, _)| id == other.id()) || other.number() <= self.forgotten
    }

    /// Whether `other` can be forgotten for it. Only a revoked operator's revocations may be dropped.
    pub fn supersedes(&self, other: &Self) -> bool {
        self.follows(other)
            && (other.revocations.check_kept_by(&self.revocations).is_ok()
                || other.has_signer_in(&self.revocations))
    }
}

fn signer_name(signer: &Identity) -> String {
    format!("{signer} ({:.16})", signer.key_id)
}

impl TryFrom<Signed> for Edition {
    type Error = anyhow::Error;

    fn try_from(signed: Signed) -> Result<Self> {
        let text = signed.edition.get();
        let signer = signed.signature.verify(PURPOSE, text.as_bytes())?;
        ensure!(signer.role == Role::Operator, "{signer} signed it, but only an operator may");
        let contents: Contents = serde_json::from_str(text)?;
        ensure!(contents.change.by == signer_name(&signer), "{signer} signed it in another's name");
        let is_as_signed = |digest: &String| *digest == sha256_hex(&signed.signature.certificate);
        ensure!(
            contents.chain_sha256.iter().all(is_as_signed),
            "its certificates are not those that {signer} sent"
        );
        ensure!(!signer.is_revoked(&contents.revocations.certs), "the certificate of {signer} is revoked");
        let earlier = contents.history.iter().map(|(_, change)| change.number).chain([contents.forgotten]);
        ensure!(earlier.max() < Some(contents.change.number), "it is numbered below an edition before it");
        ensure!(contents.introductions.len() <= MAX_INTRODUCTIONS, "it introduces CAs too many times");
        let id = sha256_hex(text)[..32].to_owned();
        Ok(Self(Arc::new(Parsed { id, contents, signer, signed })))
    }
}

impl Serialize for Edition {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.0.signed.serialize(serializer)
    }
}

impl Deref for Edition {
    type Target = Contents;

    fn deref(&self) -> &Contents {
        &self.0.contents
    }
}

impl std::fmt::Display for Edition {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "edition {} ({:.8}) by {}", self.number(), self.id(), self.change.by)
    }
}
