//! What a node or a proxy tells its unit.

use std::path::PathBuf;

use crate::DiskFailure;

pub fn report_ready() {
    if let Err(cause) = sd_notify::notify(&[sd_notify::NotifyState::Ready]) {
        tracing::warn!("cannot tell systemd that the start is over: {cause}");
    }
}

/// A signal has no answer, so the unit's `ExecReload` reads the outcome from a file.
pub async fn report_reload<T>(outcome: Result<T, impl std::fmt::Display>) {
    let outcome = outcome.map_or_else(|refused| format!("{refused}\n"), |_| "done\n".into());
    if let Some(file) = runtime_file("reload")
        && let Err(cause) = tokio::fs::write(file, outcome).await
    {
        tracing::warn!("cannot report the reload: {cause}");
    }
}

/// Runs a node, unless an earlier process in the same runtime folder ended on a [`DiskFailure`].
///
/// A container is restarted whatever its exit code, and its folder lasts until an operator deletes it. Systemd erases a
/// unit's as that stops, and does not restart it.
pub fn unless_disk_has_failed(run: impl FnOnce() -> anyhow::Result<()>) -> anyhow::Result<()> {
    let Some(mark) = runtime_file("disk-failure") else { return run() };
    if let Ok(failure) = std::fs::read_to_string(&mark) {
        anyhow::bail!(
            "the last process ended with \"{failure}\". Check the disk, and then delete the pod or container, or {}",
            mark.display()
        );
    }
    run().inspect_err(|error| {
        if error.is::<DiskFailure>()
            && let Err(cause) = std::fs::write(&mark, error.to_string())
        {
            tracing::warn!(
                "cannot write {}, so nothing keeps this node from a restart: {cause}",
                mark.display()
            );
        }
    })
}

fn runtime_file(name: &str) -> Option<PathBuf> {
    std::env::var_os("RUNTIME_DIRECTORY").map(|folder| PathBuf::from(folder).join(name))
}
