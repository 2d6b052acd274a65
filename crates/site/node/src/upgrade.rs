//! Keys from before store format 5 do not say which holder of a name they were issued to, so they count as the last
//! holders' at the upgrade. A machine can take changes and restart before it first runs its node and stores that,
//! so its data folder keeps the revocation counts with which it was upgraded.

use std::io::ErrorKind;
use std::path::Path;

use anyhow::{Context, Result};
use keybraid_core::Revocations;

const FILE: &str = "revocations-at-upgrade.json";

/// `now` are those with which the process has started.
pub fn last_holders(data: &Path, is_upgrade: bool, now: &Revocations) -> Result<Revocations> {
    let (path, present) = (data.join(FILE), now.of_last_holders());
    if is_upgrade {
        // A full disk must not keep the node from starting.
        if let Err(cause) = keybraid_tls::replace_file(&path, &serde_json::to_string(&present)?) {
            tracing::warn!("cannot note the revocations at the upgrade: {cause}");
        }
        return Ok(present);
    }
    let read = || match std::fs::read_to_string(&path) {
        Err(cause) if cause.kind() == ErrorKind::NotFound => anyhow::Ok(present),
        noted => Ok(serde_json::from_str(&noted?)?),
    };
    read().with_context(|| path.display().to_string())
}
