//! A change travels as one request, so none is saved that nodes could not be sent.

use anyhow::{Result, ensure};
use keybraid_config::{Edition, SharedFile, Update};
use keybraid_tls::is_from_a_crl;

use super::Deployment;
use crate::snapshot::Files;

const MIB: usize = 1 << 20;
/// For a node's settings, certificates and keys, which share the request.
const OWN_FILES_BYTES: usize = MIB;
/// What new CRL entries, applications and nodes must leave free.
const REVOCATIONS_BYTES: usize = 15 * MIB;
/// The quotes and spaces around a CRL entry's two copies.
const ENTRY_OVERHEAD: usize = 16;

impl Deployment {
    /// As for a node that has none of the files.
    pub(super) fn check_can_be_sent(&self, edition: &Edition, shared: &Files) -> Result<()> {
        let bytes = serde_json::to_vec(&Update::shared(vec![edition.clone()], shared.clone()))?.len();
        let most = Update::max_bytes() - OWN_FILES_BYTES;
        let roomy = most - REVOCATIONS_BYTES;
        // No entry leaves the map or the edition, and a race could bring as many again.
        let entries = self.map.revoked_certs.iter().filter(|name| is_from_a_crl(name));
        let raced = bytes + entries.map(|name| 2 * name.len() + ENTRY_OVERHEAD).sum::<usize>();
        let (bytes, limit, why) = match raced > roomy && self.grows(shared)? {
            true => (
                raced,
                roomy,
                "for a change that adds CRL entries, applications or nodes, where each entry counts twice. The rest \
                 is kept for revocations",
            ),
            false => (bytes, most, "for any change"),
        };
        ensure!(
            bytes <= limit,
            "nothing was changed, since nodes would have to be sent {:.1} MiB, and the limit is {} MiB {why}. \
             Of a long CRL, trust one that lists only this network's certificates",
            bytes as f64 / MIB as f64,
            limit / MIB
        );
        Ok(())
    }

    /// Settling a race does not count, since no other change can be made until then.
    fn grows(&self, shared: &Files) -> Result<bool> {
        let saved = self.last_saved_map()?;
        let has_new_crl = self.last_saved(SharedFile::Ca).as_ref() != Some(&shared[&SharedFile::Ca])
            && self.map.revoked_certs.difference(&saved.revoked_certs).any(|name| is_from_a_crl(name));
        let applications = self.last_saved(SharedFile::Directory).unwrap_or_default().lines().count();
        let adds =
            has_new_crl || self.applications.len() > applications || self.map.nodes.len() > saved.nodes.len();
        Ok(adds && self.editions.aside.is_empty())
    }
}
