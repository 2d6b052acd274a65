//! Calls that reach a standby only because their callers have waited 50 ms in the active machine's queue.
//!
//! Passing them on would double that queue, so they are refused. But they look like the calls that follow the active
//! machine's death, which must be served. So each waits until that machine has told of its queue once more.

use std::sync::Mutex;
use std::time::Duration;

use tokio::time::{Instant, sleep};

/// So many are passed on in each period. They add little to the queue, and may come from callers that know no other machine.
const FEW: u32 = 8;
const PERIOD: Duration = Duration::from_millis(100);
/// A machine that has a queue tells of it about this often.
const LOOK_EVERY: Duration = Duration::from_millis(15);
const LOOKS: u32 = 3;

/// When the period began, and how many it has had.
#[derive(Default)]
pub(super) struct SecondTries(Mutex<Option<(Instant, u32)>>);

impl SecondTries {
    /// `queue_told_at` gives when the active machine last told of a queue, unless that has lapsed or this one has taken over.
    pub async fn refuses(&self, queue_told_at: impl Fn() -> Option<std::time::Instant>) -> bool {
        let Some(before) = queue_told_at().filter(|_| self.are_many()) else { return false };
        for _ in 0..LOOKS {
            sleep(LOOK_EVERY).await;
            match queue_told_at() {
                Some(at) if at == before => {}
                later => return later.is_some(),
            }
        }
        false
    }

    fn are_many(&self) -> bool {
        let (now, mut counted) = (Instant::now(), self.0.lock().expect("no holder panics"));
        counted.take_if(|(began, _)| now >= *began + PERIOD);
        let (_, count) = counted.get_or_insert((now, 0));
        *count += 1;
        *count > FEW
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Of twenty that come together, while the active machine tells of a queue until `dies_after`.
    async fn refused(dies_after: Duration) -> u32 {
        let (tries, began, mut refused) = (SecondTries::default(), Instant::now(), 0);
        let told_at = || Some(Instant::now().min(began + dies_after).into_std());
        for is_refused in futures_util::future::join_all((0..20).map(|_| tries.refuses(told_at))).await {
            refused += u32::from(is_refused);
        }
        refused
    }

    #[tokio::test(start_paused = true)]
    async fn all_but_a_few_are_refused_unless_the_active_machine_has_died() {
        assert_eq!(refused(PERIOD).await, 20 - FEW);
        assert_eq!(refused(Duration::ZERO).await, 0);
    }
}
