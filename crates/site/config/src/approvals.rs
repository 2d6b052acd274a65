//! Two-person control: the rule in the map, and what a node checks under it.
//!
//! Whoever has the CA's key can make any certificate. So the rule knows each holder by a public key.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use keybraid_tls::{Identity, Pins, Role, Signature, Trust};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

use super::head::operator_of;
use super::map::STANDBY_SUFFIX;
use super::settings::NodeSettings;
use super::text::Fingerprint;
use super::update::Update;
use super::vouched::Vouched;

/// Bounds the signatures that one document makes a node check.
pub const MAX_APPROVALS: usize = 8;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Approvals {
    /// How many of the operators must sign a change.
    pub needed: usize,
    /// Each one's key, by name.
    pub operators: BTreeMap<String, Fingerprint>,
    pub machines: Pins,
    pub applications: Pins,
    /// Release 0.3.0 pinned none, and any passes until the first change since.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub auditors: Option<Pins>,
}

impl Approvals {
    /// Whether the certificate has a key of the holder that it stands for, which is `name`.
    pub fn knows(&self, identity: &Identity, name: &str) -> bool {
        let is_among = |pins: &Pins| pins.get(name).is_some_and(|keys| keys.contains(&identity.key_id));
        match identity.role {
            Role::Operator => self.operators.get(name) == Some(&identity.key_id),
            Role::Node => is_among(&self.machines),
            Role::Application => is_among(&self.applications),
            Role::Auditor => self.auditors.as_ref().is_none_or(is_among),
            // It can ask a node nothing.
            Role::Device => true,
        }
    }

    /// Whether it is a listed operator's revocation of applications. That holds once their certificate has expired, since
    /// only the nodes have it, and the rule knows its signer by key.
    pub fn outlasts_its_signer(&self, edition: &impl Vouched, trust: &Trust) -> bool {
        let signer = edition.signer();
        edition.only_revokes_applications()
            && self.knows(signer, &signer.name)
            && edition.was_signed_under(trust)
    }

    /// How many more operators must sign what these have.
    pub fn lacking<'a>(
        &self,
        signers: impl IntoIterator<Item = &'a Identity>,
        revoked: &BTreeSet<Fingerprint>,
    ) -> usize {
        let counts =
            |it: &&Identity| it.role == Role::Operator && self.knows(it, &it.name) && !it.is_revoked(revoked);
        let keys = BTreeSet::from_iter(
            signers.into_iter().filter(counts).map(|it| it.certificate().key_ids().min()),
        );
        self.needed.saturating_sub(keys.len())
    }
}

/// The operators who made these signatures, all of which must be sound.
pub(super) fn signers_of(
    signatures: &[Signature],
    purpose: &str,
    document: &RawValue,
) -> Result<Vec<Identity>> {
    ensure!(signatures.len() <= MAX_APPROVALS, "it has more than {MAX_APPROVALS} approvals");
    signatures.iter().map(|signature| operator_of(signature, purpose, document)).collect()
}

/// Fails unless each of the machine's own files in `update` is as an approved edition's `records` have it.
pub(super) fn check_own_files(update: &Update, machine: &str, records: &str) -> Result<()> {
    ensure!(
        update.key.is_none(),
        "this network needs approvals, so a machine takes no private key of its own"
    );
    let records: BTreeMap<PathBuf, String> = serde_json::from_str(records)?;
    let bundle_of = |name: &str| {
        let mut all = records.iter().filter(|(path, _)| path.ends_with("node.toml"));
        let found = all.find_map(|(path, text)| {
            Some((path.parent()?, text, NodeSettings::parse(text).ok().filter(|it| it.name == name)?))
        });
        found.with_context(|| format!("no settings of {name:?} have been approved"))
    };
    let (folder, text, settings) = bundle_of(machine)?;
    ensure!(update.settings.iter().all(|sent| sent == text), "this node.toml has not been approved");
    let is_recorded = |path: PathBuf, sent: &str| {
        records
            .get(&path)
            .and_then(|text| public_blocks(text))
            .is_some_and(|it| Some(it) == public_blocks(sent))
    };
    let is_own = |sent: &String| is_recorded(folder.join("node.pem"), sent);
    ensure!(update.cert.iter().all(is_own), "this certificate has not been approved");
    // A standby has copies of the first machine's.
    let (folder, ..) = bundle_of(machine.strip_suffix(STANDBY_SUFFIX).unwrap_or(machine))?;
    for (name, sent) in &update.device_files {
        let is_named = |path: &Option<PathBuf>| path.as_deref() == Some(Path::new(name));
        // Any other is a key, which is loaded only if it fits its certificate.
        let is_public = settings.devices.iter().any(|it| is_named(&it.ca) || is_named(&it.cert));
        let is_key = settings.devices.iter().any(|it| is_named(&it.key));
        ensure!(
            if is_public { is_recorded(folder.join(name), sent) } else { is_key },
            "{name:?} has not been approved"
        );
    }
    Ok(())
}

fn public_blocks(text: &str) -> Option<Vec<pem::Pem>> {
    let blocks = pem::parse_many(text).ok()?.into_iter();
    Some(blocks.filter(|block| !block.tag().ends_with("PRIVATE KEY")).collect())
}
