//! Says, for each node's audit trail, who an edit certifies or trusts, and how it changes settings.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::Result;
use keybraid_config::{Fingerprint, NodeSettings, SharedFile};
use keybraid_tls::{Certificate, Identity, Role, Trust};

use super::{Deployment, Records};
use crate::Layout;
use crate::differences::of_relay_only;
use crate::inventory::NodeRecord;

impl Deployment {
    /// A line for each certificate and setting that this edit, or somebody's hand, has changed.
    pub(super) fn rewritten(&self, ca: &str, records: &Records) -> Result<Vec<String>> {
        let (old, inventory) = (self.last_saved_records()?, Layout::relative().inventory());
        let mut texts = self.new_files()?;
        if let Some(old) = &old {
            let is_implied = old.get(&inventory).is_some_and(|old| self.only_notes_revocations_since(old));
            let changed = records.iter().filter(|(path, text)| old.get(*path) != Some(text));
            let changed = changed.filter(|(path, _)| !(is_implied && **path == inventory));
            texts.extend(changed.map(|(path, text)| (path.as_path(), text.as_str())));
        }
        let mut lines = of_trust(self.last_saved(SharedFile::Ca).as_deref(), ca)?;
        for (path, text) in texts {
            let was = old.as_ref().and_then(|old| old.get(path));
            if path == inventory {
                lines.extend(self.new_operators(was));
                lines.extend(self.changed_relays(was));
            }
            lines.push(of_file(path, was, text));
        }
        Ok(lines)
    }

    /// The same, for an edit that only certifies.
    pub(super) fn certified(&self) -> Result<Vec<String>> {
        Ok(self.new_files()?.into_iter().map(|(path, text)| of_file(path, None, text)).collect())
    }

    /// Less private keys and the trusted CAs.
    fn new_files(&self) -> Result<BTreeMap<&Path, &str>> {
        let mut texts = BTreeMap::new();
        for (path, text) in self.unsaved.files.iter().filter(|(_, text)| !text.is_empty()) {
            if path.extension().is_none_or(|extension| extension != "key") && *path != self.layout.ca() {
                texts.insert(path.strip_prefix(self.layout.root())?, text.as_str());
            }
        }
        Ok(texts)
    }

    fn changed_relays(&self, old_inventory: Option<&String>) -> Vec<String> {
        #[derive(Default, serde::Deserialize)]
        struct Known {
            nodes: Vec<NodeRecord>,
        }
        let known: Known = old_inventory.and_then(|text| serde_json::from_str(text).ok()).unwrap_or_default();
        let both = known.nodes.iter().zip(&self.inventory.nodes).zip(&self.map.nodes);
        both.filter_map(|((was, is), node)| {
            Some(of_relay_only(&node.name, was.relay_only, is.relay_only)?.text)
        })
        .collect()
    }

    fn new_operators(&self, old_inventory: Option<&String>) -> Vec<String> {
        #[derive(Default, serde::Deserialize)]
        struct Known {
            operators: BTreeMap<Fingerprint, String>,
        }
        let known: Known = old_inventory.and_then(|text| serde_json::from_str(text).ok()).unwrap_or_default();
        let new = self.inventory.operators.iter().filter(|(key, _)| !known.operators.contains_key(*key));
        new.filter_map(|(_, pem)| Identity::from_pem(pem).ok())
            .map(|new| format!("add {}", holder(&new)))
            .collect()
    }
}

fn holder(identity: &Identity) -> String {
    format!("{identity} (certificate {}, key {:.16})", identity.fingerprint, identity.key_id)
}

fn subject(certificate: &Certificate) -> String {
    format!("{certificate} (certificate {}, key {:.16})", certificate.fingerprint, certificate.key_id)
}

fn of_file(path: &Path, old: Option<&String>, new: &str) -> String {
    let details = || match path.extension()?.to_str()? {
        "toml" => Some(NodeSettings::parse(new).ok()?.changes_since(&NodeSettings::parse(old?).ok()?)),
        "json" | "jsonl" => None,
        _ => Some(Certificate::all_in(new).ok()?.iter().map(subject).collect()),
    };
    match details().filter(|details| !details.is_empty()) {
        Some(details) => format!("write {}: {}", path.display(), details.join(", ")),
        None => format!("write {}", path.display()),
    }
}

fn of_trust(old: Option<&str>, new: &str) -> Result<Vec<String>> {
    if old == Some(new) {
        return Ok(Vec::new());
    }
    let roles_by_ca = |trust: Trust| {
        let ca_roles = trust.ca_roles();
        let roles = |ca: &Certificate| {
            ca_roles.iter().filter(|(key, _)| *key == ca.key_id).map(|(_, role)| *role).collect()
        };
        BTreeMap::from_iter(trust.authorities().iter().map(|ca| (subject(ca), Role::list(&roles(ca)))))
    };
    let before = old.and_then(|old| Trust::from_pem(old).ok()).map(roles_by_ca).unwrap_or_default();
    let after = roles_by_ca(Trust::from_pem(new)?);
    let trusted = after.iter().filter_map(|(ca, roles)| match before.get(ca) {
        None => Some(format!("trust CA {ca} for {roles}")),
        Some(were) => (were != roles).then(|| format!("trust CA {ca} for {roles}, in place of {were}")),
    });
    let dropped =
        before.keys().filter(|ca| !after.contains_key(*ca)).map(|ca| format!("stop trusting CA {ca}"));
    Ok(trusted.chain(dropped).chain([format!("write {}", SharedFile::Ca.name())]).collect())
}
