//! Operators' joint word on what no node can check, in a network that needs [approvals](crate::Approvals).

use std::collections::BTreeMap;

use anyhow::Result;
use keybraid_tls::{Credentials, Identity, Signature};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

use super::approvals::signers_of;

const PURPOSE: &str = "order";

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case", deny_unknown_fields)]
pub enum Act {
    Thaw { run: u64, discard: bool },
    TakeOver,
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Terms {
    /// What was true when they signed may not stay so.
    pub until_unix_s: i64,
    /// By name, each with its [ticket](crate::admin_api::ORDER_PATH).
    pub machines: BTreeMap<String, (u64, Act)>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Order {
    terms: Box<RawValue>,
    signatures: Vec<Signature>,
}

impl Order {
    pub fn sign(operator: &Credentials, terms: &Terms) -> Result<Self> {
        Self { terms: serde_json::value::to_raw_value(terms)?, signatures: Vec::new() }.approved_by(operator)
    }

    pub fn approved_by(mut self, operator: &Credentials) -> Result<Self> {
        self.signatures.push(operator.sign(PURPOSE, self.terms.get().as_bytes())?);
        Ok(self)
    }

    /// What it says, and who has signed that.
    pub fn open(&self) -> Result<(Terms, Vec<Identity>)> {
        Ok((serde_json::from_str(self.terms.get())?, signers_of(&self.signatures, PURPOSE, &self.terms)?))
    }
}
