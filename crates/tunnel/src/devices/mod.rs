//! The programs that encrypt.

pub mod ipsec;
pub mod vici;
pub mod wireguard;

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, anyhow};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep_until};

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
