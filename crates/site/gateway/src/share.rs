//! A bounded share of a machine's or a peer's time, for work that no caller awaits.

use std::pin::pin;
use std::time::Duration;

use tokio::sync::Mutex;
use tokio::time::{Instant, sleep_until, timeout};

/// A job that takes longer is waiting for a silent machine, so it goes on without holding up the others.
const LONGEST_TURN: Duration = Duration::from_millis(100);

/// Jobs run one at a time, in the order that they came, and for at most half of the time. So pairs that each bring one
/// small job at a time take turns.
#[derive(Default)]
pub struct Share {
    next_turn: Mutex<Option<Instant>>,
}

impl Share {
    pub async fn run<T>(&self, job: impl Future<Output = T>) -> T {
        self.run_spaced(Duration::ZERO, job).await
    }

    /// The next job begins no sooner than `spacing` after this one has begun.
    pub async fn run_spaced<T>(&self, spacing: Duration, job: impl Future<Output = T>) -> T {
        let mut next_turn = self.next_turn.lock().await;
        if let Some(turn) = next_turn.filter(|turn| *turn > Instant::now()) {
            sleep_until(turn).await;
        }
        let (began, mut job) = (Instant::now(), pin!(job));
        let outcome = timeout(LONGEST_TURN, &mut job).await;
        *next_turn = Some(began + spacing.max(2 * began.elapsed()));
        drop(next_turn);
        match outcome {
            Ok(outcome) => outcome,
            Err(_) => job.await,
        }
    }
}

#[cfg(test)]
mod tests {
    use futures_util::future::join_all;
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn jobs_take_half_of_the_time_and_a_silent_one_holds_up_no_other() {
        let (share, began) = (Share::default(), Instant::now());
        let job = |ms| {
            share.run(async move {
                let waited = began.elapsed();
                sleep(Duration::from_millis(ms)).await;
                waited.as_millis()
            })
        };
        assert_eq!(join_all([10, 20, 2000, 10].map(job)).await, [0, 20, 60, 260]);
    }
}
