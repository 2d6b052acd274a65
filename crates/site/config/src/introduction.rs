//! An operator's word that some CAs may certify operators or nodes. Editions carry the last few, so that whoever
//! has missed a change of CA can get from the CAs that they know to the one that has signed.

use anyhow::{Result, ensure};
use keybraid_tls::{CaRoles, Certificate, Credentials, Role, Signature, Trust};
use serde::{Deserialize, Serialize};

use super::revocations::Revocations;
use super::withdrawn::Marks;

const PURPOSE: &str = "introduction";
pub(super) const MAX_INTRODUCTIONS: usize = 8;
const POWERS: [Role; 2] = [Role::Operator, Role::Node];

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Introduction {
    /// Drawn for a network's first, since one operator may run several with one certificate.
    pub(super) network: u32,
    /// As in `ca.pem`.
    cas: String,
    /// The withdrawals of roles that its signer knew of. Any other ends it, so it cannot be replayed.
    pub known: Marks,
    signature: Signature,
}

impl Introduction {
    /// `None` if `last` already introduces every CA that may certify operators or nodes.
    pub(super) fn after(
        last: Option<&Self>,
        operator: &Credentials,
        trust: &Trust,
        revoked: &Revocations,
    ) -> Result<Option<Self>> {
        let powers = |trust: &Trust| {
            let ca_roles = trust.ca_roles();
            let all = trust.authorities().iter().flat_map(|ca| POWERS.map(|role| (ca.clone(), role)));
            Vec::from_iter(all.filter(|(ca, role)| ca_roles.contains(&(ca.key_id.clone(), *role))))
        };
        let now = powers(trust);
        let before =
            last.and_then(|last| last.trust(revoked).ok()).map_or(Vec::new(), |trust| powers(&trust));
        if now.iter().all(|power| before.contains(power)) {
            return Ok(None);
        }
        // A CA beneath one of them brings its own limits.
        let all = Vec::from_iter(trust.certificates().cloned());
        let matters = |ca: &Certificate| ca.lineage(&all).any(|above| now.iter().any(|(it, _)| it == above));
        let (cas, known) =
            (trust.only(matters)?.without_lists()?.to_pem(), revoked.withdrawn.ca_roles.clone());
        let network = last.map_or_else(rand::random, |last| last.network);
        let signature = operator.sign(PURPOSE, &serde_json::to_vec(&(network, &cas, &known))?)?;
        Ok(Some(Self { network, cas, known, signature }))
    }

    /// Whether or not they have been withdrawn since.
    pub fn ca_roles(&self) -> CaRoles {
        Trust::from_pem(&self.cas).map(|trust| trust.ca_roles()).unwrap_or_default()
    }

    fn trust(&self, revoked: &Revocations) -> Result<Trust> {
        revoked.narrow(&Trust::from_pem(&self.cas)?, &self.known)
    }

    /// For one that something already believed has vouched for.
    pub fn added_to(&self, trust: Trust, revoked: &Revocations) -> Trust {
        self.trust(revoked).and_then(|added| Ok(trust.widened_by(&added)?)).unwrap_or(trust)
    }

    pub(super) fn check_signer(&self, trust: &Trust) -> Result<()> {
        let signer =
            self.signature.verify(PURPOSE, &serde_json::to_vec(&(self.network, &self.cas, &self.known))?)?;
        ensure!(signer.role == Role::Operator, "{signer} is no operator");
        Ok(trust.check(&signer)?)
    }
}
