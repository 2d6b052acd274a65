//! Bounds one class's large calls that the engine has at once.
//!
//! Every reply waits for the next commit, and the line is paced by the engine and not by the disk. So a burst of
//! large calls would make that commit tens of megabytes, and hold up every class.

use std::collections::HashMap;
use std::pin::Pin;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use keybraid_core::AppName;
use keybraid_https::Turn;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, timeout};

/// The bytes of key, for all masters and for each. The largest call has 128 KiB.
const ALL_BYTES: usize = 2 << 20;
const MASTERS_BYTES: usize = ALL_BYTES / 2;
/// A smaller call costs the disk little beside its work, which the line bounds.
const LARGE_BYTES: u32 = 8 << 10;
/// From this wait on, normal calls are shed too.
const LONGEST_WAIT: Duration = Duration::from_millis(90);
/// A call that takes longer is waiting for key or for a peer, which costs the disk nothing. Under [`LONGEST_WAIT`], so
/// that such calls shut nobody out.
const ROOM_LASTS: Duration = Duration::from_millis(80);

/// A small call needs none.
#[derive(Default)]
pub(super) struct Room(Option<[OwnedSemaphorePermit; 2]>);

impl Room {
    pub async fn hold_for<F: Future>(self, mut call: Pin<&mut F>) -> F::Output {
        if self.0.is_some()
            && let Ok(answer) = Box::pin(timeout(ROOM_LASTS, call.as_mut())).await
        {
            return answer;
        }
        drop(self);
        call.await
    }
}

pub(super) struct LargeCalls {
    all: Arc<Semaphore>,
    /// So that one master's flood is not ahead of another's call. Only enrolled names enter.
    by_master: Mutex<HashMap<AppName, Arc<Semaphore>>>,
}

impl Default for LargeCalls {
    fn default() -> Self {
        Self { all: Semaphore::new(ALL_BYTES).into(), by_master: Mutex::default() }
    }
}

impl LargeCalls {
    /// `None` if the call must be refused. Its wait is added to its `turn`.
    pub async fn enter(&self, master: &AppName, bytes: u32, turn: &mut Turn) -> Option<Room> {
        if bytes < LARGE_BYTES {
            return Some(Room::default());
        }
        let (own, began) = (self.of(master), Instant::now());
        let both = async {
            let own = own.acquire_many_owned(bytes).await.ok()?;
            Some([own, self.all.clone().acquire_many_owned(bytes).await.ok()?])
        };
        let room = timeout(LONGEST_WAIT.saturating_sub(turn.waited), both).await.ok().flatten();
        turn.waited += began.elapsed();
        room.map(|permits| Room(Some(permits)))
    }

    fn of(&self, master: &AppName) -> Arc<Semaphore> {
        let mut by_master = self.by_master.lock().expect("no holder panics");
        by_master.entry(master.clone()).or_insert_with(|| Semaphore::new(MASTERS_BYTES).into()).clone()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_a_few_large_calls_are_unanswered_at_once_and_one_master_has_at_most_half() {
        let calls = LargeCalls::default();
        let enter =
            async |master: &str, bytes| calls.enter(&master.into(), bytes, &mut Turn::default()).await;
        let mut held = Vec::new();
        for (master, expected) in [("a", 8), ("b", 16), ("c", 16)] {
            for _ in 0..20 {
                held.extend(enter(master, 128 << 10).await);
            }
            assert_eq!(held.len(), expected);
        }
        assert!(enter("c", 32).await.is_some());
        held.remove(0);
        assert!(enter("c", 128 << 10).await.is_some());
    }

    #[tokio::test(start_paused = true)]
    async fn calls_that_wait_for_a_hung_node_shut_nobody_out() {
        let calls = LargeCalls::default();
        let enter = async |master: &str| calls.enter(&master.into(), 128 << 10, &mut Turn::default()).await;
        for master in ["a", "b"].repeat(8) {
            let room = enter(master).await.unwrap();
            tokio::spawn(async { room.hold_for(std::pin::pin!(std::future::pending::<()>())).await });
        }
        assert!(enter("c").await.is_some());
    }
}
