//! An edition's head: a few kilobytes that prove that an operator has signed it, however large it is.

use std::sync::Arc;

use anyhow::{Result, ensure};
use keybraid_tls::{Credentials, Identity, Role, Signature};
use serde::{Deserialize, Serialize, Serializer};
use serde_json::value::RawValue;

use super::introduction::{Introduction, MAX_INTRODUCTIONS};
use super::piece::Piece;
use super::vouched::Vouched;

const PURPOSE: &str = "head";

/// Each member is the edition's.
#[derive(Debug, Serialize, Deserialize)]
pub struct Contents {
    pub id: String,
    pub number: u64,
    pub unix_ms: u64,
    pub pieces: Vec<Piece>,
    pub(super) introductions: Vec<Introduction>,
}

#[derive(Debug, Serialize, Deserialize)]
struct Signed {
    head: Box<RawValue>,
    signature: Signature,
}

/// Its signature is sound, and an operator's.
#[derive(Clone, Debug, Deserialize)]
#[serde(try_from = "Signed")]
pub struct Head(Arc<(Contents, Identity, Signed)>);

impl Head {
    pub(super) fn sign(operator: &Credentials, contents: &Contents) -> Result<Self> {
        let head = serde_json::value::to_raw_value(contents)?;
        Signed { signature: operator.sign(PURPOSE, head.get().as_bytes())?, head }.try_into()
    }
}

impl TryFrom<Signed> for Head {
    type Error = anyhow::Error;

    fn try_from(signed: Signed) -> Result<Self> {
        let signer = operator_of(&signed.signature, PURPOSE, &signed.head)?;
        let contents: Contents = serde_json::from_str(signed.head.get())?;
        ensure!(contents.introductions.len() <= MAX_INTRODUCTIONS, "it introduces CAs too many times");
        Ok(Self(Arc::new((contents, signer, signed))))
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

    fn introductions(&self) -> &[Introduction] {
        &self.introductions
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
