//! What a node or a proxy tells its unit.

use std::path::PathBuf;

pub fn report_ready() {
    if let Err(cause) = sd_notify::notify(&[sd_notify::NotifyState::Ready]) {
        tracing::warn!("cannot tell systemd that the start is over: {cause}");
    }
}

/// A signal has no answer, so the unit's `ExecReload` reads the outcome from a file.
pub async fn report_reload<T>(outcome: Result<T, impl std::fmt::Display>) {
    let outcome = outcome.map_or_else(|refused| format!("{refused}\n"), |_| "done\n".into());
    if let Some(folder) = std::env::var_os("RUNTIME_DIRECTORY")
        && let Err(cause) = tokio::fs::write(PathBuf::from(folder).join("reload"), outcome).await
    {
        tracing::warn!("cannot report the reload: {cause}");
    }
}
