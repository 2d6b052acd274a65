//! An edition's head: a few kilobytes that prove that an operator has signed it, however large it is.

use std::sync::Arc;

use anyhow::{Result, ensure};
use keybraid_tls::{Credentials, Identity, Role, Signature};
use serde::{Deserialize, Serialize, Serializer};
use serde_json::value::RawValue;

use super::approvals::signers_of;
use super::introduction::{Introduction, MAX_INTRODUCTIONS};
use super::piece::Piece;
use super::revocations::Revocations;
use super::text::is_default;
use super::vouched::Vouched;

const PURPOSE: &str = "head";
const APPROVAL: &str = "approval";

/// Each member is the edition's.
#[derive(Debug, Serialize, Deserialize)]
pub struct Contents {
    pub id: String,
    pub number: u64,
    pub unix_ms: u64,
    #[serde(default, skip_serializing_if = "is_default")]
    pub chain: Option<String>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub pieces: Vec<Piece>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub(super) introductions: Vec<Introduction>,
    /// In place of those two.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub delta: Option<OfDelta>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct OfDelta {
    pub(super) network: Option<u32>,
    /// The ID of the last whole edition before it.
    pub base: String,
    /// Here they hold even at a node that lacks the deltas before it.
    #[serde(default, skip_serializing_if = "is_default")]
    pub revocations: Revocations,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Signed {
    head: Box<RawValue>,
    signature: Signature,
    /// Of the head, whose pieces have whole digests. Whoever writes two editions could give them one ID.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    approvals: Vec<Signature>,
}

/// Its signature is sound, and an operator's.
#[derive(Clone, Debug, Deserialize)]
#[serde(try_from = "Signed")]
pub struct Head(Arc<(Contents, Identity, Signed, Vec<Identity>)>);

impl Head {
    pub fn revokes(&self) -> bool {
        self.delta.as_ref().is_some_and(|delta| !is_default(&delta.revocations))
    }

    pub(super) fn sign(operator: &Credentials, contents: &Contents) -> Result<Self> {
        let head = serde_json::value::to_raw_value(contents)?;
        Signed { signature: operator.sign(PURPOSE, head.get().as_bytes())?, head, approvals: Vec::new() }
            .try_into()
    }

    pub(super) fn approved_by(&self, operator: &Credentials) -> Result<Self> {
        let mut signed = self.0.2.clone();
        signed.approvals.push(operator.sign(APPROVAL, signed.head.get().as_bytes())?);
        signed.try_into()
    }
}

impl TryFrom<Signed> for Head {
    type Error = anyhow::Error;

    fn try_from(signed: Signed) -> Result<Self> {
        let signer = operator_of(&signed.signature, PURPOSE, &signed.head)?;
        let contents: Contents = serde_json::from_str(signed.head.get())?;
        ensure!(contents.introductions.len() <= MAX_INTRODUCTIONS, "it introduces CAs too many times");
        ensure!(
            contents.delta.iter().all(|it| it.revocations.are_of_applications()),
            "a delta revokes only applications"
        );
        let approvers = signers_of(&signed.approvals, APPROVAL, &signed.head)?;
        Ok(Self(Arc::new((contents, signer, signed, approvers))))
    }
}

pub(super) fn operator_of(signature: &Signature, purpose: &str, document: &RawValue) -> Result<Identity> {
    let signer = signature.verify(purpose, document.get().as_bytes())?;
    ensure!(signer.role == Role::Operator, "{signer} signed it, but only an operator may");
    Ok(signer)
}

impl Vouched for Head {
    fn signer(&self) -> &Identity {
        &self.0.1
    }

    fn approvers(&self) -> &[Identity] {
        &self.0.3
    }

    fn introductions(&self) -> &[Introduction] {
        &self.introductions
    }

    fn network(&self) -> Option<u32> {
        self.introductions.last().map(|last| last.network).or_else(|| self.delta.as_ref()?.network)
    }
}

impl Serialize for Head {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.0.2.serialize(serializer)
    }
}

impl std::ops::Deref for Head {
    type Target = Contents;

    fn deref(&self) -> &Contents {
        &self.0.0
    }
}
