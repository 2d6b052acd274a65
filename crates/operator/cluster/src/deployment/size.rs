//! No CRL entry ever leaves the map or the edition, so each makes every later change slower.

use anyhow::{Result, ensure};
use keybraid_config::SharedFile;
use keybraid_tls::is_from_a_crl;

use super::Deployment;

const MIB: usize = 1 << 20;
/// About 130,000 entries.
const MAX_ENTRIES_BYTES: usize = 12 * MIB;

impl Deployment {
    /// Only a new CRL in `ca` is refused. Settling a race does not count, since no other change can be made until then.
    pub(super) fn check_crl_entries(&self, ca: &str) -> Result<()> {
        let bytes: usize =
            self.map.revoked_certs.iter().filter(|name| is_from_a_crl(name)).map(String::len).sum();
        if bytes <= MAX_ENTRIES_BYTES || !self.editions.aside.is_empty() {
            return Ok(());
        }
        let saved = self.last_saved_map()?;
        ensure!(
            self.last_saved(SharedFile::Ca).as_deref() == Some(ca)
                || !self.map.revoked_certs.difference(&saved.revoked_certs).any(|name| is_from_a_crl(name)),
            "nothing was changed, since the entries of CRLs would come to {:.1} MiB, and the limit is {} MiB. \
             Of a long CRL, trust one that lists only this network's certificates",
            bytes as f64 / MIB as f64,
            MAX_ENTRIES_BYTES / MIB
        );
        Ok(())
    }
}
