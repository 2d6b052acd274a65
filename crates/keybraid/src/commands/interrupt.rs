//! SIGINT, SIGTERM and SIGHUP, for the commands that start processes and must end them.

use anyhow::{Context, Result, bail};
use tokio::signal::unix::{SignalKind, signal};

/// Catches them from now on. The future ends with the first, and says which it was.
pub fn interruption() -> Result<impl Future<Output = &'static str>> {
    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    let mut hangup = (!is_under_nohup()?).then(|| signal(SignalKind::hangup())).transpose()?;
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => "interrupted",
            _ = terminate.recv() => "terminated",
            Some(()) = async { hangup.as_mut()?.recv().await } => "hung up",
        }
    })
}

/// Whether SIGHUP is ignored, which catching it would undo.
fn is_under_nohup() -> Result<bool> {
    let status = std::fs::read_to_string("/proc/self/status")?;
    let ignored =
        status.lines().find_map(|line| line.strip_prefix("SigIgn:")).context("no SigIgn in /proc")?;
    Ok(u64::from_str_radix(ignored.trim(), 16)? & 1 << (SignalKind::hangup().as_raw_value() - 1) != 0)
}

/// On any of them the work is dropped, which ends its processes and removes its files.
#[tokio::main(flavor = "current_thread")]
pub async fn until_interrupted<T>(work: impl Future<Output = Result<T>>) -> Result<T> {
    tokio::select! {
        biased;
        how = interruption()? => bail!(how),
        done = work => done,
    }
}
