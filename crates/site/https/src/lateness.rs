//! How far behind the server's runtime and its handler's queue are, for the door to slow down by.
//!
//! Finding out takes longer than a handshake. So the door goes on meanwhile, and judges by the probe that is under way
//! and the one before.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use tokio::runtime::Handle;
use tokio::time::Instant;

use crate::lock;

const PROBE_EVERY: Duration = Duration::from_millis(1);
const RESULT_LASTS: Duration = Duration::from_millis(20);

#[derive(Clone, Default)]
pub(crate) struct Lateness(Arc<Mutex<Probes>>);

#[derive(Default)]
struct Probes {
    running_since: Option<Instant>,
    /// When it ended, and how long it took.
    last: Option<(Instant, Duration)>,
}

impl Lateness {
    /// `probe` ends once the work that was queued before it has been done.
    pub fn measure(&self, runtime: &Handle, probe: impl Future<Output = ()> + Send + 'static) -> Duration {
        let (now, mut probes) = (Instant::now(), lock(&self.0));
        let within = |age| probes.last.filter(|(ended, _)| now < *ended + age).map(|(_, took)| took);
        let (last, is_due) = (within(RESULT_LASTS).unwrap_or_default(), within(PROBE_EVERY).is_none());
        if is_due && probes.running_since.is_none() {
            probes.running_since = Some(now);
            let shared = self.0.clone();
            runtime.spawn(async move {
                probe.await;
                *lock(&shared) = Probes { running_since: None, last: Some((Instant::now(), now.elapsed())) };
            });
        }
        probes.running_since.map_or(last, |since| last.max(now.saturating_duration_since(since)))
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_slow_probe_shows_before_it_ends_and_not_for_long_after() {
        let (lateness, ms) = (Lateness::default(), Duration::from_millis);
        let mut seen = Vec::new();
        for (probe_ms, then_ms) in [(50, 30), (0, 25), (0, 5), (0, 0)] {
            seen.push(lateness.measure(&Handle::current(), sleep(ms(probe_ms))).as_millis());
            sleep(ms(then_ms)).await;
        }
        assert_eq!(seen, [0, 30, 50, 0]);
    }
}
