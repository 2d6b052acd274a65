//! Bounds one class's large calls that the engine has at once.
//!
//! Every reply waits for the next commit, and the line is paced by the engine and not by the disk. So a burst of
//! large calls would make that commit tens of megabytes, and hold up every class.
//!
//! A call has its room until it is answered, however slow the disk is. Calls that wait for a hung node could so hold all
//! of it. So each destination also has a seat of its own, for one call.
//!
//! On a slow disk or a busy host even that much makes others late. So while urgent calls are slow, only the seats are used.

use std::collections::HashMap;
use std::hash::Hash;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use keybraid_core::{AppName, NodeId};
use keybraid_https::Turn;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, timeout};

/// The bytes of key, for all masters and for each.
const ALL_BYTES: usize = 2 << 20;
const LARGEST_BYTES: usize = 128 << 10;
const MASTERS_BYTES: usize = ALL_BYTES / 2;
/// A smaller call costs the disk little beside its work, which the line bounds.
const LARGE_BYTES: u32 = 8 << 10;
/// From this wait on, normal calls are shed too.
const LONGEST_WAIT: Duration = Duration::from_millis(90);

/// Large calls can make a commit four times as long, and a rekey waits for two. So once an urgent call has taken this long,
/// they give way, for so long.
const URGENT_IS_SLOW: Duration = Duration::from_millis(20);
const GIVE_WAY_FOR: Duration = Duration::from_secs(5);

/// A small call needs none.
#[derive(Default)]
pub(super) struct Room {
    _permits: Option<[OwnedSemaphorePermit; 2]>,
}

pub(super) struct LargeCalls {
    shared: Arc<Semaphore>,
    /// So that one master's flood is not ahead of another's call. Only enrolled names enter.
    by_master: Shares<AppName, MASTERS_BYTES>,
    seats: Shares<NodeId, LARGEST_BYTES>,
    give_way_until: Mutex<Instant>,
}

impl Default for LargeCalls {
    fn default() -> Self {
        let shared = Semaphore::new(ALL_BYTES - LARGEST_BYTES).into();
        Self {
            shared,
            by_master: Shares(Mutex::default()),
            seats: Shares(Mutex::default()),
            give_way_until: Instant::now().into(),
        }
    }
}

impl LargeCalls {
    /// A critical call, or one within a guarantee, has spent this long with the engine.
    pub fn note_urgent(&self, took: Duration) {
        if took >= URGENT_IS_SLOW {
            *self.give_way_until.lock().expect("no holder panics") = Instant::now() + GIVE_WAY_FOR;
        }
    }

    /// `None` if the call must be refused. Its wait is added to its `turn`.
    pub async fn enter(&self, master: &AppName, to: NodeId, bytes: u32, turn: &mut Turn) -> Option<Room> {
        if bytes < LARGE_BYTES {
            return Some(Room::default());
        }
        let (own, began) = (self.by_master.of(master), Instant::now());
        let gives_way = began < *self.give_way_until.lock().expect("no holder panics");
        let both = async {
            let own = own.acquire_many_owned(bytes).await.ok()?;
            let place = tokio::select! {
                biased;
                seat = self.seats.of(&to).acquire_many_owned(bytes) => seat,
                shared = self.shared.clone().acquire_many_owned(bytes), if !gives_way => shared,
            };
            Some([own, place.ok()?])
        };
        let room = timeout(LONGEST_WAIT.saturating_sub(turn.waited), Box::pin(both)).await.ok().flatten();
        turn.waited += began.elapsed();
        room.map(|permits| Room { _permits: Some(permits) })
    }
}

struct Shares<K, const BYTES: usize>(Mutex<HashMap<K, Arc<Semaphore>>>);

impl<K: Clone + Eq + Hash, const BYTES: usize> Shares<K, BYTES> {
    fn of(&self, holder: &K) -> Arc<Semaphore> {
        let mut all = self.0.lock().expect("no holder panics");
        all.entry(holder.clone()).or_insert_with(|| Semaphore::new(BYTES).into()).clone()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_a_few_large_calls_are_unanswered_at_once_and_one_master_has_at_most_half() {
        let calls = LargeCalls::default();
        let enter = async |master: &str, bytes| {
            calls.enter(&master.into(), NodeId(1), bytes, &mut Turn::default()).await
        };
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

    /// P410.
    #[tokio::test(start_paused = true)]
    async fn while_urgent_calls_are_slow_each_destination_has_one_large_call() {
        let calls = LargeCalls::default();
        let at_once = async || {
            let mut held = Vec::new();
            for to in [1, 1, 2, 2] {
                held.extend(calls.enter(&"a".into(), NodeId(to), 128 << 10, &mut Turn::default()).await);
            }
            held.len()
        };
        calls.note_urgent(URGENT_IS_SLOW / 2);
        assert_eq!(at_once().await, 4);
        calls.note_urgent(URGENT_IS_SLOW);
        assert_eq!(at_once().await, 2);
        tokio::time::sleep(GIVE_WAY_FOR).await;
        assert_eq!(at_once().await, 4);
    }

    #[tokio::test(start_paused = true)]
    async fn calls_that_wait_for_a_hung_node_shut_nobody_out() {
        let calls = LargeCalls::default();
        let enter = async |master: &str, to| {
            calls.enter(&master.into(), NodeId(to), 128 << 10, &mut Turn::default()).await
        };
        let (mut held, began) = (Vec::new(), Instant::now());
        for master in ["a", "b"].repeat(8) {
            held.push(enter(master, 1).await.unwrap());
        }
        assert!(enter("c", 2).await.is_some());
        assert_eq!(began.elapsed(), Duration::ZERO, "it had to wait");
    }
}
