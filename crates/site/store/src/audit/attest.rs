//! A node's signature on an export, and the check that a file holds only whole, signed exports.
//!
//! Each block's hash covers the block before, so one signature covers all before it. Every line names the node, so an export
//! that has lost its last line is still known to have had one. Each page is signed, since the node may have dropped it by
//! the time of the next. A hole in the trail is then a gap between two exports.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use keybraid_tls::{Credentials, Identity, Role, Signature, Trust};
use serde::{Deserialize, Serialize};
use uuid::Uuid;

use super::{Block, Entry, ExportPage, ExportQuery, Finding};

/// The query of a URL whose caller takes an export in signed parts.
pub const IN_PARTS: &str = "in-parts";

fn purpose(more: bool) -> &'static str {
    if more { "part of an audit export" } else { "audit export" }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Attestation {
    /// The number of the export's first entry.
    pub start: u64,
    pub unix_ms: u64,
    /// Every node's name, by the number that paths give it.
    pub names: Vec<String>,
    /// The node's other machine. Each has a trail, which lacks what the other did while it was away.
    pub partner: Option<String>,
    /// The export goes on after this line.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub more: bool,
    pub signature: Signature,
}

fn document(last: &Block, start: u64, unix_ms: u64, names: &[String], partner: &Option<String>) -> Vec<u8> {
    let signed = (last.trail, start, last.end(), last.hash.0, &last.node, unix_ms, names, partner);
    serde_json::to_vec(&signed).expect("plain data serialises")
}

impl ExportPage {
    /// Names the node in each block, and signs the page and what precedes any hole in it. Unless the caller
    /// `takes_parts`, only an export's last line is signed.
    pub fn attest(
        &mut self,
        query: &ExportQuery,
        takes_parts: bool,
        names: Vec<String>,
        partner: Option<String>,
        node: &Credentials,
    ) -> Result<(), keybraid_tls::Error> {
        self.blocks.iter_mut().for_each(|block| block.node = Some(node.identity.name.to_string()));
        let end = self.blocks.last().map(Block::end).filter(|_| self.next.is_none());
        for unbroken in self.blocks.chunk_by_mut(|block, next| block.end() == next.first) {
            let first = unbroken[0].first;
            let start = query.start.filter(|_| first <= query.from).unwrap_or(first);
            let last = unbroken.last_mut().expect("no chunk is empty");
            let (more, unix_ms) = (Some(last.end()) != end, crate::unix_ms());
            if takes_parts || !more {
                let signature =
                    node.sign(purpose(more), &document(last, start, unix_ms, &names, &partner))?;
                let (names, partner) = (names.clone(), partner.clone());
                last.attestation = Some(Attestation { start, unix_ms, names, partner, more, signature });
            }
        }
        Ok(())
    }
}

/// An export whose signature holds.
pub struct Signed {
    pub by: Identity,
    pub attestation: Attestation,
}

/// Between two blocks: the node, trail, entry number and hash.
type Point = (String, Uuid, u64, [u8; 32]);

/// The lines since the last signature.
struct Run {
    start: u64,
    /// That of the run before, if this one begins inside it.
    earlier_start: Option<u64>,
    /// What the next new line must follow.
    tip: Point,
    /// The ends of its unsigned lines. An export that resumes after a crash repeats some.
    passed: HashSet<Point>,
    is_whole: bool,
}

/// A run that its file ended in.
struct Unfinished {
    run: Run,
    /// The ends of its lines that no later signature has covered.
    unsigned: HashSet<Point>,
}

/// Takes the lines of one file after another, since an export can go on in a later one.
/// It leaves each block's own hash to a [`Verifier`](super::Verifier).
#[derive(Default)]
pub struct Signatures<'a> {
    /// Without it, any certificate of a node will do.
    trust: Option<&'a Trust>,
    allow_unsigned: bool,
    run: Option<Run>,
    unfinished: Vec<Unfinished>,
    /// By machine.
    last_signed: HashMap<String, Run>,
    /// The machines whose latest signature says that more follows, each with its end and its time.
    continued: BTreeMap<String, (u64, u64)>,
    is_reported: bool,
    pub signed: Vec<Signed>,
    /// Some lines were taken for those of release 0.1.0, which did not sign.
    pub has_unsigned: bool,
}

impl<'a> Signatures<'a> {
    pub fn new(trust: Option<&'a Trust>, allow_unsigned: bool) -> Self {
        Self { trust, allow_unsigned, ..Self::default() }
    }

    pub fn check(&mut self, block: &Block) -> Option<Finding> {
        let Some(node) = &block.node else { return self.check_unsigned(block) };
        let follows = (node.clone(), block.trail, block.first, block.previous.0);
        let end = (node.clone(), block.trail, block.end(), block.hash.0);
        let resume = || Some(self.unfinished.extract_if(.., |it| it.run.tip == follows).next()?.run);
        let mut run = self.run.take().or_else(resume).unwrap_or_else(|| {
            let earlier = self.last_signed.get(node).filter(|earlier| earlier.passed.contains(&follows));
            let (earlier_start, tip) = (earlier.map(|earlier| earlier.start), follows.clone());
            let passed = HashSet::from_iter(earlier_start.map(|_| follows.clone()));
            Run { start: block.first, earlier_start, tip, passed, is_whole: true }
        });
        if block.attestation.is_some() || run.passed.insert(end.clone()) {
            run.is_whole &= std::mem::replace(&mut run.tip, end) == follows;
        }
        let Some(attestation @ &Attestation { start, .. }) = block.attestation.as_ref() else {
            self.run = Some(run);
            return None;
        };
        match self.signer(block, attestation) {
            Err(cause) => Some(Finding::BadSignature { cause }),
            Ok(_) if !run.is_whole || run.start != start && run.earlier_start != Some(start) => {
                Some(Finding::NotAsSigned)
            }
            Ok(by) => {
                self.unfinished.retain_mut(|Unfinished { unsigned, .. }| {
                    unsigned.retain(|end| !run.passed.contains(end) && *end != run.tip);
                    !unsigned.is_empty()
                });
                let (end, unix_ms) = (block.end(), attestation.unix_ms);
                // A trail can lose its end, and a clock can go back.
                self.continued.retain(|other, last| other != node || end < last.0 && unix_ms < last.1);
                if attestation.more {
                    self.continued.entry(node.clone()).or_insert((end, unix_ms));
                    run.passed.insert(run.tip.clone());
                }
                self.signed.push(Signed { by, attestation: attestation.clone() });
                self.last_signed.insert(node.clone(), Run { start, ..run });
                None
            }
        }
    }

    /// A later file may go on from its last line, or repeat the part that it ends in.
    pub fn end_file(&mut self) {
        self.is_reported = false;
        self.unfinished.extend(self.run.take().map(|run| Unfinished { unsigned: run.passed.clone(), run }));
    }

    /// After the last file. Each finding comes with its machine.
    pub fn finish(mut self) -> impl Iterator<Item = (String, Finding)> {
        self.end_file();
        let unfinished = self.unfinished.into_iter().map(|it| it.run.tip.0);
        let cut = BTreeSet::from_iter(self.continued.into_keys().chain(unfinished));
        cut.into_iter().map(|machine| (machine, Finding::CutShort))
    }

    fn check_unsigned(&mut self, block: &Block) -> Option<Finding> {
        let is_newer = |entry| matches!(entry, &Entry::Event(_));
        let was_signed = block.attestation.is_some() || block.entries.iter().any(is_newer);
        self.has_unsigned = true;
        let is_wrong = was_signed || !self.allow_unsigned;
        (is_wrong && !std::mem::replace(&mut self.is_reported, true))
            .then_some(Finding::Unsigned { was_signed })
    }

    fn signer(&self, last: &Block, attestation: &Attestation) -> Result<Identity, String> {
        let Attestation { start, unix_ms, names, partner, more, signature } = attestation;
        let signer = signature.verify(purpose(*more), &document(last, *start, *unix_ms, names, partner));
        let signer = signer.map_err(|cause| cause.to_string())?;
        if signer.role != Role::Node || Some(&*signer.name) != last.node.as_deref() {
            return Err(format!("{signer} signed it, and only the node itself may"));
        }
        // An export must outlive the certificate that signed it.
        let trusted = self.trust.map(|trust| trust.check_at(&signer, (unix_ms / 1000) as i64));
        trusted.transpose().map_err(|cause| cause.to_string())?;
        Ok(signer)
    }
}
