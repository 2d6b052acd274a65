//! An edition: one state of the files that all nodes share, with its place in their history, signed by
//! an operator. It holds no secret, and can be checked whoever passes it on.

use std::collections::BTreeMap;
use std::io;
use std::ops::Deref;
use std::sync::{Arc, OnceLock};

use anyhow::{Context, Result, ensure};
use keybraid_tls::{Credentials, Identity, Signature, Trust, is_from_a_crl};
use rpds::VectorSync;
use serde::{Deserialize, Serialize, Serializer};
use serde_json::value::RawValue;

use super::chains::{Chains, chain_after, note_signed};
use super::delta::{Delta, deltas_text};
use super::head::{self, Head, operator_of};
use super::introduction::{Introduction, MAX_INTRODUCTIONS};
use super::map::NetworkMap;
use super::piece::{Piece, WHOLE_BYTES};
use super::revocations::Revocations;
use super::text::{is_default, sha256_hex};
use super::vouched::Vouched;
use super::withdrawn::Marks;

/// Nodes skip members that they do not know. A release raises this only for one that must not be skipped.
pub const FORMAT: u32 = WITH_APPROVALS;
const WITH_APPROVALS: u32 = 3;
/// Keeps an operator's signature on anything else from passing for one on an edition.
const PURPOSE: &str = "edition";
/// Neither limit touches a change that the audit trails may still lack.
const MAX_HISTORY: usize = 1000;
/// Earlier changes keep their descriptions, newest first, until they come to this much.
const MAX_DESCRIPTION_BYTES: usize = 128 << 10;
/// A longer one goes as soon as the audit trails have it, since an edition must fit in a pod's Secret.
const MAX_KEPT_DESCRIPTION_BYTES: usize = 256 << 10;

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
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Change {
    /// One more than that of any edition that it follows.
    pub number: u64,
    pub by: String,
    pub unix_ms: u64,
    pub what: Vec<String>,
    /// Another change raced with it and won, so only its revocations hold.
    #[serde(default, skip_serializing_if = "is_default")]
    pub lost: bool,
    /// The [chain](super::chains) that it goes on with, if it begins none.
    #[serde(default, skip_serializing_if = "is_default")]
    pub chain: Option<String>,
    /// Only in a later edition's history. Its own are in its head.
    #[serde(default, skip_serializing_if = "is_default")]
    pub approvers: Vec<String>,
}

impl Change {
    pub(super) fn by(operator: &Credentials, number: u64, what: Vec<String>, last: Option<&Edition>) -> Self {
        let unix_ms = std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        let chain = last.and_then(|last| chain_after(last.id()));
        Self { number, by: signer_name(&operator.identity), unix_ms, what, chain, ..Self::default() }
    }

    fn description_bytes(&self) -> usize {
        self.what.iter().map(String::len).sum()
    }

    /// Whether later editions leave its description out, once the audit trails have it.
    pub fn is_long(&self) -> bool {
        self.description_bytes() > MAX_KEPT_DESCRIPTION_BYTES
    }

    /// Who made it, as `operator "name"`, and how the ID of their key begins.
    pub fn signer(&self) -> Option<(&str, &str)> {
        self.by.strip_suffix(')')?.rsplit_once(" (")
    }
}

/// What the signature covers.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Contents {
    pub format: u32,
    pub change: Change,
    /// Each [`SharedFile`]'s SHA-256, by its name.
    files: BTreeMap<String, String>,
    /// Likewise.
    #[serde(default)]
    pieces: BTreeMap<String, Vec<Piece>>,
    /// Also in the files. Here they hold even at a node that cannot take the files.
    pub revocations: Revocations,
    /// The editions that it follows, with their IDs, newest first.
    pub history: Vec<(String, Change)>,
    /// The highest number of those that have left `history`.
    forgotten: u64,
    /// Which those are. Earlier releases left it out.
    #[serde(default, skip_serializing_if = "is_default")]
    chains: Option<Chains>,
    /// Of the signer's certificate and CAs. Or whoever passes it on could swap in a revoked CA, and have it
    /// count for nothing. Earlier releases left it out.
    #[serde(default)]
    chain_sha256: Option<String>,
    /// Oldest first.
    #[serde(default)]
    pub introductions: Vec<Introduction>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Signed {
    edition: Box<RawValue>,
    signature: Signature,
    /// Its pieces are those of the two members above. Earlier releases made none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    head: Option<Head>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    deltas: Vec<Delta>,
}

impl Signed {
    fn headless_text(&self) -> String {
        let signature = serde_json::to_string(&self.signature).expect("a signature is plain data");
        format!(r#"{{"edition":{},"signature":{signature}}}"#, self.edition)
    }
}

#[derive(Debug)]
struct Parsed {
    id: String,
    contents: Contents,
    signer: Identity,
    signed: Signed,
}

/// The deltas that lead from a whole edition to a later one.
#[derive(Debug)]
struct Tail {
    deltas: VectorSync<Delta>,
    /// Of their text.
    bytes: usize,
    /// The last one's.
    head: Head,
    /// What a whole edition would have in its place, but with the files of the base. A node seldom needs it.
    contents: OnceLock<Contents>,
}

/// A whole edition, and any deltas since. Its signatures are sound. Whether to believe the signer is for [`Vouched`].
#[derive(Clone, Debug, Deserialize)]
#[serde(try_from = "Signed")]
pub struct Edition(Arc<Parsed>, Option<Arc<Tail>>);

impl Edition {
    /// Makes the edition that follows all of `parents`. It builds on the first, and the rest have lost to that.
    pub fn sign(
        operator: &Credentials,
        parents: &[Edition],
        what: Vec<String>,
        files: &BTreeMap<SharedFile, String>,
        revocations: Revocations,
    ) -> Result<Self> {
        Self::sign_abridged(operator, parents, what, files, revocations, 0)
    }

    /// The same, but it may leave out changes up to the number `entered`, which the audit trails have.
    pub fn sign_abridged(
        operator: &Credentials,
        parents: &[Edition],
        what: Vec<String>,
        files: &BTreeMap<SharedFile, String>,
        revocations: Revocations,
        entered: u64,
    ) -> Result<Self> {
        let (mut history, mut forgotten) = (Vec::<(String, Change)>::new(), 0);
        let mut chains = Chains::default();
        for (parent, place) in parents.iter().zip(0..) {
            let marked = |change: &Change| Change { lost: change.lost || place > 0, ..change.clone() };
            if place > 0 && parent.has_signer_in(&revocations) {
                // It is named so that nodes let go of it. Its number and history may be made up.
                let (number, what) = (parents[0].number(), vec!["(signed by a revoked operator)".into()]);
                history.push((
                    parent.id().into(),
                    Change { number, what, chain: None, ..marked(&parent.change) },
                ));
            } else {
                let approvers = parent.approvers().iter().map(ToString::to_string).collect();
                history.push((parent.id().into(), Change { approvers, ..marked(&parent.change) }));
                let earlier =
                    parent.history.iter().filter(|(id, it)| place == 0 || !parents[0].has_made(id, it));
                history.extend(earlier.map(|(id, change)| (id.clone(), marked(change))));
                chains.add(parent.chains.as_ref().unwrap_or(&Chains::untold(parent.forgotten)));
                forgotten = forgotten.max(parent.forgotten);
            }
        }
        // Both keep the first parent's copy of a change.
        history.sort_by(|a, b| (b.1.number, &b.0).cmp(&(a.1.number, &a.0)));
        history.dedup_by(|a, b| a.0 == b.0);
        let unentered = history.partition_point(|(_, change)| change.number > entered);
        for (id, change) in history.drain(MAX_HISTORY.clamp(unentered, history.len())..) {
            forgotten = forgotten.max(change.number);
            chains.insert(&id, change.number, change.chain.as_deref());
        }
        let mut bytes = 0;
        for (_, change) in &mut history {
            if change.number <= entered && (bytes > MAX_DESCRIPTION_BYTES || change.is_long()) {
                change.what = Vec::new();
            } else {
                bytes += change.description_bytes();
            }
        }
        let change = Change::by(
            operator,
            history.first().map_or(1, |(_, newest)| newest.number.saturating_add(1)),
            what,
            parents.first(),
        );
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
        let map = files.get(&SharedFile::Map).and_then(|text| NetworkMap::parse(text).ok());
        let format = if map.is_some_and(|map| map.approvals.is_some()) {
            WITH_APPROVALS
        } else {
            1 + u32::from(limits_callers)
        };
        let pieces = files.iter().map(|(file, text)| (file.name().into(), Piece::all_of(text))).collect();
        let files = files.iter().map(|(file, text)| (file.name().into(), sha256_hex(text))).collect();
        let chain_sha256 = Some(sha256_hex(&operator.identity.to_pem()));
        let contents = Contents {
            format,
            change,
            files,
            pieces,
            revocations,
            history,
            forgotten,
            chains: Some(chains).filter(|_| forgotten > 0),
            chain_sha256,
            introductions,
        };
        Self::sign_contents(operator, contents)
    }

    /// One with no files that stands for editions which nobody has any more, so that nodes stop waiting for them.
    /// It keeps what their heads revoke.
    pub fn giving_up(operator: &Credentials, lost: &[Head]) -> Result<Self> {
        let what = vec!["give up editions that no node has".into()];
        let mut revocations = Revocations::default();
        lost.iter().flat_map(|head| &head.delta).for_each(|delta| revocations.add(&delta.revocations));
        let mut contents = Self::sign(operator, &[], what, &BTreeMap::new(), revocations)?.clone_contents();
        for head in lost {
            let (by, what) = (signer_name(head.signer()), vec!["(only its head is known)".into()]);
            contents.history.push((
                head.id.clone(),
                Change { number: head.number, by, what, lost: true, ..Change::default() },
            ));
            contents.change.number = contents.change.number.max(head.number.saturating_add(1));
        }
        Self::sign_contents(operator, contents)
    }

    /// One that [needs no approval](Vouched::only_revokes_applications). Nodes pass on only so many editions, so it
    /// should repeat its signer's earlier ones, and then takes their place.
    pub fn revoking_alone(operator: &Credentials, what: Vec<String>, revoked: Revocations) -> Result<Self> {
        let contents = Self::sign(operator, &[], what, &BTreeMap::new(), revoked)?.clone_contents();
        let edition = Self::sign_contents(operator, Contents { format: WITH_APPROVALS, ..contents })?;
        // Its pieces would travel under its head, which no node believes.
        ensure!(!edition.is_large(), "one operator can revoke no more until a change has been approved");
        Ok(edition)
    }

    fn clone_contents(&self) -> Contents {
        self.0.contents.clone()
    }

    fn sign_contents(operator: &Credentials, contents: Contents) -> Result<Self> {
        let edition = serde_json::value::to_raw_value(&contents)?;
        let signature = operator.sign(PURPOSE, edition.get().as_bytes())?;
        let signed = Signed { edition, signature, head: None, deltas: Vec::new() };
        let head = head::Contents {
            id: id_of(signed.edition.get()),
            number: contents.change.number,
            unix_ms: contents.change.unix_ms,
            chain: contents.change.chain,
            pieces: Piece::all_of(&signed.headless_text()),
            introductions: contents.introductions,
            delta: None,
        };
        note_signed(&head.id, head.chain.as_deref());
        Signed { head: Some(Head::sign(operator, &head)?), ..signed }.try_into()
    }

    /// The same edition, with one more operator's signature. A delta takes none.
    pub fn approved_by(&self, operator: &Credentials) -> Result<Self> {
        let head = self.0.signed.head.as_ref().filter(|head| self.1.is_none() && head.delta.is_none());
        let head = head.context("only a whole edition can be approved")?.approved_by(operator)?;
        Signed { head: Some(head), ..self.0.signed.clone() }.try_into()
    }

    pub fn parse(text: &str) -> Result<Self> {
        Ok(serde_json::from_str(text)?)
    }

    /// `text` is what the head's pieces come to.
    pub fn parse_under(head: Option<Head>, text: &str) -> Result<Self> {
        let signed: Signed = serde_json::from_str(text)?;
        Signed { head: head.or(signed.head), ..signed }.try_into()
    }

    pub fn head(&self) -> Option<&Head> {
        self.1.as_ref().map(|tail| &tail.head).or(self.0.signed.head.as_ref())
    }

    /// The whole edition whose files it has.
    pub fn base(&self) -> Self {
        Self(self.0.clone(), None)
    }

    /// Oldest first.
    pub fn deltas(&self) -> impl DoubleEndedIterator<Item = &Delta> {
        self.1.iter().flat_map(|tail| tail.deltas.iter())
    }

    /// The size of their text.
    pub fn deltas_bytes(&self) -> usize {
        self.1.as_ref().map_or(0, |tail| tail.bytes)
    }

    /// `None` unless this is the ID of its base or of one of its deltas.
    pub fn deltas_after(&self, id: &str) -> Option<Vec<Delta>> {
        let count = if id == self.id() {
            0
        } else {
            1 + self.deltas().rev().position(|delta| delta.after() == id)?
        };
        let mut later = Vec::from_iter(self.deltas().rev().take(count).cloned());
        later.reverse();
        Some(later)
    }

    /// Those of these deltas that it lacks. `None` if they do not follow it.
    pub fn news_among<'a>(&self, deltas: &'a [Delta]) -> Option<&'a [Delta]> {
        let is_held =
            |delta: &&Delta| delta.number() <= self.number() && self.has_made(delta.id(), delta.change());
        let news = &deltas[deltas.iter().take_while(is_held).count()..];
        news.first().is_none_or(|first| first.after() == self.id()).then_some(news)
    }

    /// The first delta follows it, its base or any delta of its own, whose later ones then give way.
    pub fn extended(&self, more: &[Delta]) -> Result<Self> {
        let [first, ..] = more else { return Ok(self.clone()) };
        let (mut deltas, mut bytes) =
            (self.1.as_ref().map(|tail| tail.deltas.clone()).unwrap_or_default(), self.deltas_bytes());
        while let Some(last) = deltas.last().filter(|last| last.id() != first.after()) {
            bytes -= last.text().len() + 1;
            deltas.drop_last_mut();
        }
        for delta in more {
            let (id, number) = deltas
                .last()
                .map_or((&*self.0.id, self.0.contents.change.number), |it| (it.id(), it.number()));
            ensure!(
                (delta.after(), delta.number()) == (id, number.saturating_add(1)),
                "a delta is out of its order"
            );
            bytes += delta.text().len() + 1;
            deltas.push_back_mut(delta.clone());
        }
        let head = more[more.len() - 1].head()?;
        ensure!(
            head.delta.as_ref().is_some_and(|delta| delta.base == self.0.id),
            "its head names another base"
        );
        ensure!(
            !head.has_signer_in(&self.0.contents.revocations),
            "the certificate of {} is revoked",
            head.signer()
        );
        Ok(Self(self.0.clone(), Some(Arc::new(Tail { deltas, bytes, head, contents: OnceLock::new() }))))
    }

    /// The same, but it checks every head, since each may be the last that a third machine is sent.
    pub(super) fn extended_by_others(&self, more: &[Delta]) -> Result<Self> {
        more.iter()
            .rev()
            .skip(1)
            .try_fold(self.extended(more)?, |edition, delta| delta.head().map(|_| edition))
    }

    pub fn pieces(&self, file: SharedFile) -> Vec<Piece> {
        let whole = || vec![Piece { sha256: self.digest(file).into(), bytes: WHOLE_BYTES }];
        self.0.contents.pieces.get(file.name()).cloned().unwrap_or_else(whole)
    }

    /// Whether it or any of its files has several pieces.
    pub fn is_large(&self) -> bool {
        let Parsed { contents, signed, .. } = &*self.0;
        signed
            .head
            .as_ref()
            .is_some_and(|head| contents.pieces.values().chain([&head.pieces]).any(|it| it.len() > 1))
    }

    /// One of its base's pieces by its digest, or all of it by its ID. `ID AFTER` names the deltas that lead to that ID
    /// and beyond, from the edition `AFTER` if it has that, and otherwise from its base.
    pub fn piece(&self, name: &str) -> Option<String> {
        if name == self.id() {
            return Some(self.to_text());
        }
        if let Some((id, after)) = name.split_once(' ') {
            self.deltas_after(id)?;
            return Some(
                self.deltas_after(after).map_or_else(|| deltas_text(self.deltas()), |it| deltas_text(&it)),
            );
        }
        let pieces = &self.0.signed.head.as_ref()?.pieces;
        Piece::locate(pieces, name)?;
        Piece::cut(&self.0.signed.headless_text(), pieces, name).map(Into::into)
    }

    pub fn to_text(&self) -> String {
        serde_json::to_string(self).expect("an edition is plain data") + "\n"
    }

    /// Whether this is its text, with no newline. It makes no copy of that.
    pub(super) fn has_text(&self, text: &str) -> bool {
        struct Rest<'a>(&'a [u8]);
        impl io::Write for Rest<'_> {
            fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
                self.0 = self.0.strip_prefix(bytes).ok_or(io::ErrorKind::InvalidData)?;
                Ok(bytes.len())
            }

            fn flush(&mut self) -> io::Result<()> {
                Ok(())
            }
        }
        let mut rest = Rest(text.as_bytes());
        serde_json::to_writer(&mut rest, self).is_ok() && rest.0.is_empty()
    }

    /// A digest of the contents alone, since one message has many valid signatures.
    pub fn id(&self) -> &str {
        self.1.as_ref().map_or(&self.0.id, |tail| &tail.head.id)
    }

    pub fn number(&self) -> u64 {
        self.1.as_ref().map_or(self.0.contents.change.number, |tail| tail.head.number)
    }

    /// Its own change and those before it, newest first, each with its edition's ID.
    pub fn changes(&self) -> impl Iterator<Item = (&str, &Change)> {
        let earlier = self.history.iter().map(|(id, change)| (id.as_str(), change));
        [(self.id(), &self.change)].into_iter().chain(earlier)
    }

    pub fn digest(&self, file: SharedFile) -> &str {
        self.0.contents.files.get(file.name()).map_or("", String::as_str)
    }

    pub fn has(&self, file: SharedFile, text: &str) -> bool {
        self.digest(file) == sha256_hex(text)
    }

    /// Whether it is the head's edition, or comes after that.
    pub fn covers(&self, head: &Head) -> bool {
        self.has_reached(&head.id, head.number, head.chain.as_deref())
    }

    /// The same, for the edition with this ID and change.
    pub fn has_made(&self, id: &str, change: &Change) -> bool {
        self.has_reached(id, change.number, change.chain.as_deref())
    }

    /// Without its `chain`, an edition that has left the history may be missed.
    pub fn has_reached(&self, id: &str, number: u64, chain: Option<&str>) -> bool {
        let Contents { forgotten, chains, .. } = &self.0.contents;
        number <= *forgotten && chains.as_ref().is_none_or(|it| it.has(id, number, chain))
            || self.has_passed(id)
    }

    /// Whether this is its ID, or is in its history.
    pub fn has_passed(&self, id: &str) -> bool {
        self.deltas().rev().any(|delta| delta.id() == id)
            || self.0.id == id
            || self.0.contents.history.iter().any(|(known, _)| known == id)
    }

    /// Whether it is `other`, or comes after it.
    pub fn follows(&self, other: &Self) -> bool {
        self.has_made(other.id(), other.deltas().next_back().map_or(&other.0.contents.change, Delta::change))
    }

    /// Whether `other` can be forgotten for it. Only a revoked operator's revocations may be dropped.
    pub fn supersedes(&self, other: &Self) -> bool {
        if self.only_revokes_applications() && other.only_revokes_applications() {
            let keeps = |a: &Self, b: &Self| b.revocations.check_kept_by(&a.revocations).is_ok();
            return self.signer().key_id == other.signer().key_id
                && keeps(self, other)
                && (!keeps(other, self) || self.id() >= other.id());
        }
        if other.only_revokes_applications() && other.revocations.check_kept_by(&self.revocations).is_ok() {
            return true;
        }
        self.follows(other)
            // Deltas only add revocations, and gathering them all is slow.
            && (self.deltas_after(other.id()).is_some() || other.revocations.check_kept_by(&self.revocations).is_ok()
                || other.has_signer_in(&self.revocations))
    }
}

impl Vouched for Edition {
    fn signer(&self) -> &Identity {
        self.1.as_ref().map_or(&self.0.signer, |tail| tail.head.signer())
    }

    fn approvers(&self) -> &[Identity] {
        self.head().filter(|_| self.1.is_none()).map_or(&[], Head::approvers)
    }

    /// It has no place in history either, so it can neither hold up nor displace an approved one.
    fn only_revokes_applications(&self) -> bool {
        let Contents { format, change, files, history, introductions, revocations, .. } = &self.0.contents;
        (*format, change.number) == (WITH_APPROVALS, 1)
            && self.1.is_none()
            && files.is_empty()
            && history.is_empty()
            && introductions.is_empty()
            && revocations.are_of_applications()
    }

    fn introductions(&self) -> &[Introduction] {
        &self.0.contents.introductions
    }
}

pub(super) fn id_of(contents: &str) -> String {
    sha256_hex(contents)[..32].to_owned()
}

pub(super) fn signer_name(signer: &Identity) -> String {
    format!("{signer} ({:.16})", signer.key_id)
}

impl TryFrom<Signed> for Edition {
    type Error = anyhow::Error;

    fn try_from(mut signed: Signed) -> Result<Self> {
        let text = signed.edition.get();
        let signer = operator_of(&signed.signature, PURPOSE, &signed.edition)?;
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
        let id = id_of(text);
        let fits = |head: &Head| {
            (&head.id, head.number, head.signer().to_pem()) == (&id, contents.change.number, signer.to_pem())
                && (head.unix_ms, &head.chain) == (contents.change.unix_ms, &contents.change.chain)
                && head.pieces == Piece::all_of(&signed.headless_text())
        };
        ensure!(signed.head.iter().all(fits), "its head is another edition's");
        let deltas = std::mem::take(&mut signed.deltas);
        Self(Arc::new(Parsed { id, contents, signer, signed }), None).extended(&deltas)
    }
}

impl Serialize for Edition {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self.1 {
            None => self.0.signed.serialize(serializer),
            Some(_) => Signed { deltas: self.deltas().cloned().collect(), ..self.0.signed.clone() }
                .serialize(serializer),
        }
    }
}

impl Deref for Edition {
    type Target = Contents;

    fn deref(&self) -> &Contents {
        let Some(tail) = &self.1 else { return &self.0.contents };
        tail.contents.get_or_init(|| {
            let mut contents = self.0.contents.clone();
            contents.history.reverse();
            for delta in self.deltas() {
                let before = std::mem::replace(&mut contents.change, delta.change().clone());
                contents.history.push((delta.after().into(), before));
                contents.revocations.add(delta.revocations());
            }
            contents.history.reverse();
            contents
        })
    }
}

impl std::fmt::Display for Edition {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "edition {} ({:.8}) by {}", self.number(), self.id(), self.change.by)
    }
}
