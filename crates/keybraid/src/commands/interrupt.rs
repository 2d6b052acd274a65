//! SIGINT and SIGTERM, for the commands that start processes and must end them.

use anyhow::{Result, bail};
use tokio::signal::unix::{SignalKind, signal};

/// Catches both signals from now on. The future ends with the first, and says which it was.
pub fn interruption() -> Result<impl Future<Output = &'static str>> {
    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => "interrupted",
            _ = terminate.recv() => "terminated",
        }
    })
}

/// On either signal the work is dropped, which ends its processes and removes its files.
#[tokio::main(flavor = "current_thread")]
pub async fn until_interrupted<T>(work: impl Future<Output = Result<T>>) -> Result<T> {
    tokio::select! {
        biased;
        how = interruption()? => bail!(how),
        done = work => done,
    }
}
