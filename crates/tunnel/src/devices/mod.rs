//! The programs that encrypt.

mod allowed_ips;
pub(crate) mod charon;
mod connections;
pub(crate) mod firewall;
pub mod ipsec;
pub(crate) mod rules;
pub mod selectors;
mod table;
pub mod vici;
pub mod wireguard;
pub mod wireguard_file;
pub(crate) mod wireguard_setup;

use std::collections::BTreeSet;
use std::process::Stdio;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use tokio::io::AsyncWriteExt;
use tokio::process::Command;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep_until, timeout};
use zeroize::Zeroizing;

use crate::protocol::{Key, Trial};

/// A device that says nothing for this long has failed.
const TIMEOUT: Duration = Duration::from_secs(5);
/// Calls to one device at a time.
const MAX_CALLS: usize = 4;
const LEAST_REST: Duration = Duration::from_millis(50);
const LONGEST_REST: Duration = Duration::from_millis(500);

/// One end of one tunnel. Each method is the [`Job`](crate::protocol::Job) of that name.
pub(crate) trait Device: Send + Sync + 'static {
    /// How many tunnels to one peer may have a [turn](crate::protocol::End::needs_turn) at once.
    const MAX_ROUNDS: usize;

    fn load(&self, trial: &Trial) -> impl Future<Output = Result<()>> + Send;
    fn try_out(&self, trial: &Trial) -> impl Future<Output = Result<bool>> + Send;
    fn settle(&self, keep: Option<&Key>, withdrawn: Option<&Key>) -> impl Future<Output = Result<()>> + Send;
    fn audit(&self, keep: Option<&Key>) -> impl Future<Output = Result<bool>> + Send;
    fn is_stalled(&self) -> impl Future<Output = Result<bool>> + Send;

    /// The IPsec children that are up under the key in use.
    fn children_in_use(&self) -> BTreeSet<rules::Flow> {
        BTreeSet::new()
    }
}

/// The cause of a failure that shows the tunnel to be passing nothing.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub(crate) struct Absent(String);

/// Added to a failure that came after every stale session had ended.
#[derive(Debug, thiserror::Error)]
#[error("strongSwan did not take its guard")]
pub(crate) struct Unguarded;

/// Returns what the program prints. An error quotes its first two arguments.
async fn run(program: &str, words: &[&str], input: &str) -> Result<Zeroizing<String>> {
    let mut command = Command::new(program);
    command.args(words).kill_on_drop(true);
    command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
    let mut child = command.spawn().with_context(|| format!("cannot run `{program}`"))?;
    let converse = async {
        // If it has ended already, it says why.
        let _ = child.stdin.take().expect("it is piped").write_all(input.as_bytes()).await;
        child.wait_with_output().await
    };
    let output =
        timeout(TIMEOUT, converse).await.with_context(|| format!("`{program}` does not answer"))??;
    let complaint = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "{program} {}: {}", words[..2].join(" "), complaint.trim());
    Ok(Zeroizing::new(String::from_utf8(output.stdout)?))
}

struct Look<T> {
    began: Instant,
    next_not_before: Instant,
    seen: Result<Arc<T>, String>,
}

/// A device lists all its tunnels at once, so those that ask together share the answer.
struct SharedLook<T>(Mutex<Option<Look<T>>>);

impl<T> SharedLook<T> {
    fn new() -> Self {
        Self(Mutex::new(None))
    }

    /// The result of a look that began after this call.
    async fn get(&self, look: impl Future<Output = Result<T>>) -> Result<Arc<T>> {
        let asked = Instant::now();
        let mut last = self.0.lock().await;
        let Look { seen, .. } = match &*last {
            Some(last) if last.began > asked => last,
            earlier => {
                sleep_until(earlier.as_ref().map_or(asked, |earlier| earlier.next_not_before)).await;
                let began = Instant::now();
                let seen = look.await.map(Arc::new).map_err(|cause| format!("{cause:#}"));
                // The device has at least half its time for other work.
                let rest = began.elapsed().clamp(LEAST_REST, LONGEST_REST);
                last.insert(Look { began, next_not_before: Instant::now() + rest, seen })
            }
        };
        seen.clone().map_err(|cause| anyhow!(cause))
    }
}
